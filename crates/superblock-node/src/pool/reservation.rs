//! Disk space that is allocated in advance, so that a node on a full disk can still save its pool.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

/// The unit of allocation, and the margin for concurrent insertions.
const STEP_BYTES: usize = 512 << 10;

pub(super) struct FileReservation {
    directory: PathBuf,
    byte_count: usize,
    is_disk_full: bool,
}

impl FileReservation {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.to_owned(), byte_count: 0, is_disk_full: false }
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join("pool.reserved")
    }

    fn open_file(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).mode(0o600).open(self.get_path())
    }

    /// Allocates more than `byte_count` bytes. On a full disk, the error is the size that remains allocated.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), usize> {
        let required_byte_count = (byte_count + STEP_BYTES).next_multiple_of(STEP_BYTES);
        if required_byte_count <= self.byte_count {
            return Ok(());
        }
        let result = self.open_file().and_then(|file| {
            let result = fallocate(&file, FallocateFlags::empty(), 0, required_byte_count as u64);
            // A failed call can keep a partial allocation, which commits may need.
            Ok(result.inspect_err(|_| drop(file.set_len(self.byte_count as u64)))?)
        });
        if let Err(error) = result {
            if !self.is_disk_full {
                tracing::warn!(path = ?self.get_path(), %error, "cannot reserve disk space for the pool");
            }
            if matches!(Errno::from_io_error(&error), Some(Errno::NOSPC | Errno::DQUOT | Errno::FBIG)) {
                self.is_disk_full = true;
                return Err(self.byte_count);
            }
        }
        (self.byte_count, self.is_disk_full) = (required_byte_count, false);
        Ok(())
    }

    /// Writes `bytes` into the reserved space, which then atomically and durably replaces `path`.
    pub fn replace_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open_file()?;
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        fs::rename(self.get_path(), path)?;
        File::open(&self.directory)?.sync_all()
    }
}
