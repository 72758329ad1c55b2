//! Disk space and a descriptor that are allocated in advance, so that a node that lacks either can still save its pool.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};
use superblock_net::FileAccess;
use superblock_store::DataDirectory;

pub(super) const FILE_NAME: &str = "pool.reserved";
/// The unit of allocation, and the margin for concurrent insertions.
const STEP_BYTES: usize = 512 << 10;

pub(super) struct FileReservation {
    directory: DataDirectory,
    file: Option<File>,
    byte_count: usize,
    has_failed: bool,
}

impl FileReservation {
    /// Replaces the file of a killed run. Each later call repeats a failed attempt.
    pub fn new(directory: DataDirectory) -> Self {
        let mut reservation = Self { directory, file: None, byte_count: 0, has_failed: false };
        reservation.open_file().ok();
        reservation
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join(FILE_NAME)
    }

    fn open_file(&mut self) -> io::Result<&File> {
        match &mut self.file {
            Some(file) => Ok(file),
            empty => {
                Ok(empty.insert(self.directory.recreate_file(FILE_NAME, FileAccess::Private.to_mode())?))
            }
        }
    }

    /// Allocates more than `byte_count` bytes. The error is the size that remains allocated.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), usize> {
        let (old_byte_count, required_byte_count) =
            (self.byte_count, (byte_count + STEP_BYTES).next_multiple_of(STEP_BYTES));
        if required_byte_count <= old_byte_count {
            return Ok(());
        }
        let result = self.directory.check_lock().and_then(|()| self.open_file()).and_then(|file| {
            // A failed call can keep a partial allocation, which commits may need.
            extend_file(file, old_byte_count, required_byte_count)
                .inspect_err(|_| drop(file.set_len(old_byte_count as u64)))
        });
        if let Err(error) = result {
            if !std::mem::replace(&mut self.has_failed, true) {
                tracing::warn!(path = ?self.get_path(), %error, "cannot reserve disk space for the pool");
            }
            return Err(old_byte_count);
        }
        (self.byte_count, self.has_failed) = (required_byte_count, false);
        Ok(())
    }

    /// Durably writes `bytes` into the reserved space, where the next start finds them after a crash.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.directory.check_lock()?;
        if bytes.len() > self.byte_count {
            self.reserve_bytes(bytes.len()).map_err(|_| io::ErrorKind::StorageFull)?;
        }
        let file = self.open_file()?;
        file.write_all_at(bytes, 0)?;
        file.sync_data()?;
        self.directory.flush()
    }

    /// Writes `bytes` into the reserved space, which then atomically and durably replaces the file `name`.
    /// It can be repeated after a failure.
    pub fn replace_file(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.directory.check_lock()?;
        // Closing a file that another program has removed frees its space and its descriptor.
        self.file.take_if(|file| matches!(self.directory.contains_file(FILE_NAME, file), Ok(false)));
        let file = self.open_file()?;
        file.write_all_at(bytes, 0)?;
        // The format permits unused space at the end.
        file.set_len(bytes.len() as u64).ok();
        file.sync_all()?;
        self.directory.rename_file(FILE_NAME, name)?;
        self.directory.flush()
    }

    pub fn remove_file(self) {
        self.directory.remove_file(FILE_NAME).ok();
    }
}

/// Allocates the bytes from `old_length` to `length`. Without `fallocate` it writes them, as `posix_fallocate` does.
fn extend_file(file: &File, old_length: usize, length: usize) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), 0, length as u64) {
        Ok(()) => Ok(()),
        Err(errno @ (Errno::NOSPC | Errno::DQUOT | Errno::FBIG)) => Err(errno.into()),
        Err(_) => {
            // Zeros would take no space on a file system that compresses.
            let mut bytes = vec![0u8; length - old_length];
            rand::fill(&mut bytes[..]);
            file.write_all_at(&bytes, old_length as u64)?;
            // A network file system reports a full disk only now.
            file.sync_data()
        }
    }
}
