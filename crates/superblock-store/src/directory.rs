//! The file-system boundary. Every read and write of a store passes through [`Directory`].

use std::{fs, io, ops::Range, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use crate::StoreError;

/// The metadata that changes when a file is replaced or written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileStamp {
    /// The device and the inode.
    pub(crate) id: (u64, u64),
    pub(crate) length: u64,
    /// Unix seconds and nanoseconds.
    pub(crate) modification_time: (i64, i64),
}

impl From<fs::Metadata> for FileStamp {
    fn from(metadata: fs::Metadata) -> Self {
        Self {
            id: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

/// One flat directory. A change of its entries is durable only after [`Self::flush`].
pub(crate) trait Directory: Send + Sync {
    fn path(&self) -> &Path;
    fn list_files(&self) -> Result<Vec<String>, StoreError>;
    /// Returns `None` if the file does not exist.
    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError>;
    /// Returns `None` if the file does not exist.
    fn read_stamp(&self, name: &str) -> Result<Option<FileStamp>, StoreError>;
    /// Returns `None` if the file system does not state its free space.
    fn count_free_bytes(&self) -> Option<u64>;
    /// Fails if another process may own the directory now.
    fn check_lock(&self) -> Result<(), StoreError>;
    /// Maps an immutable file, which stays readable after its removal. Returns `None` if the file
    /// does not exist.
    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn MappedFile>>, StoreError>;
    /// Fails if the file exists, so that no write can pass through a hard link.
    fn create_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError>;
    fn rename_file(&self, name: &str, new_name: &str) -> Result<(), StoreError>;
    fn remove_file(&self, name: &str) -> Result<(), StoreError>;
    fn flush(&self) -> Result<(), StoreError>;
    /// Makes the content of `name` durable, whichever process wrote it. Ignores all but regular files.
    fn flush_file(&self, name: &str) -> Result<(), StoreError>;

    /// Preallocates at least `byte_count` bytes for [`Self::create_reserved_file`], if the file system can.
    /// Fails only on a full disk.
    fn reserve_space(&self, _byte_count: u64) -> Result<(), StoreError> {
        Ok(())
    }

    /// Like [`Self::create_file`], but the file takes over the space of [`Self::reserve_space`].
    fn create_reserved_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        self.create_file(name)
    }

    /// Removes a file that the chain does not use. After a failure the next open removes it.
    fn remove_unused_file(&self, name: &str) {
        if let Err(error) = self.remove_file(name) {
            tracing::warn!(%error, "an unused file remains on disk");
        }
    }
}

/// A file whose appended bytes are durable only after [`Self::flush`].
pub(crate) trait AppendFile: Send {
    fn append(&mut self, bytes: &[u8]) -> Result<(), StoreError>;
    fn flush(&mut self) -> Result<(), StoreError>;
    /// Frees the preallocated space beyond the file's end, if it can.
    fn release_excess_space(&mut self) {}
    /// Returns the stamp of the open file, whichever name it has.
    fn read_stamp(&self) -> Result<FileStamp, StoreError>;
    /// Returns the first `length` bytes of the open file.
    fn read_bytes(&self, length: usize) -> Result<Vec<u8>, StoreError>;
}

/// The content of an immutable file.
pub(crate) trait MappedFile: AsRef<[u8]> + Send + Sync {
    /// Starts to read `offsets`, which lie within the file, in the background.
    fn prefetch_bytes(&self, _offsets: Range<usize>) {}
    /// Removes the file's pages from the process's resident memory. They stay in the page cache.
    fn release_pages(&self) {}
}

impl MappedFile for Vec<u8> {}

/// Returns a function that adds `operation` and `path` to an I/O error.
pub(crate) fn add_context(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |cause| StoreError::Io { operation, path: path.to_owned(), cause }
}
