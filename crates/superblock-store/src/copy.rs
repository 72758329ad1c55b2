//! What a backup and a restore need from a data directory.

use std::{
    io::{self, Read},
    path::Path,
};

use crate::{
    DataDirectory, DirectoryLock, StoreError, StoreView,
    directory::Directory,
    format::LOCK_FILE_NAME,
    log::Log,
    segment::{ScrubPosition, Segment, is_segment_file},
    system_directory::SystemDirectory,
};

impl DataDirectory {
    /// Returns the names of all segment files, whether or not the log names them.
    pub fn list_segment_files(&self) -> Result<Vec<String>, StoreError> {
        let names = SystemDirectory::open_unlocked(self.path()).list_files()?;
        Ok(names.into_iter().filter(|name| is_segment_file(name)).collect())
    }
}

/// The bytes of one segment of a [`StoreView`]. They stay readable after a merge or a reorg has removed the file.
pub struct SegmentReader {
    segment: Segment,
    offset: usize,
}

impl SegmentReader {
    /// Returns the file's name in a data directory.
    pub fn format_file_name(&self) -> String {
        self.segment.descriptor.format_file_name()
    }

    /// Verifies the checksum of each entry of the chain in the copy of this segment in `directory`.
    pub fn verify_copy(&self, directory: &Path) -> Result<(), StoreError> {
        let copy = Segment::open(&SystemDirectory::open_unlocked(directory), self.segment.descriptor)?;
        copy.scrub_entries(ScrubPosition::default(), u64::MAX)?;
        Ok(())
    }
}

impl Read for SegmentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.segment.read_sequentially(self.offset, buffer);
        self.offset += byte_count;
        Ok(byte_count)
    }
}

impl StoreView {
    /// Returns a reader for each segment, by ascending height.
    pub fn create_segment_readers(&self) -> Vec<SegmentReader> {
        self.segments.iter().map(|segment| SegmentReader { segment: segment.clone(), offset: 0 }).collect()
    }

    /// Durably writes a log for this chain into `directory`, which has copies of its segments.
    pub fn write_log(&self, directory: &Path) -> Result<(), StoreError> {
        let directory = SystemDirectory::from_lock(DirectoryLock::acquire(directory)?);
        Log::create(&directory, self)?;
        directory.remove_file(LOCK_FILE_NAME)
    }
}
