//! The file-system boundary. Every read and write of a store passes through [`Directory`].

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{StoreError, log::LOG_FILE_NAME, mapping::Mapping};

const LOCK_FILE_NAME: &str = "chain.lock";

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

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn flush_path(path: &Path) -> Result<(), StoreError> {
    File::open(path).and_then(|file| file.sync_all()).map_err(add_context("flush", path))
}

/// Calls `flush` for each directory above `path` on its file system. Anyone may have created them,
/// so which of their entries are durable is unknown. One that is not readable cannot be flushed.
fn flush_ancestors(
    path: &Path,
    mut flush: impl FnMut(&Path) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let path = fs::canonicalize(path).map_err(add_context("resolve", path))?;
    let read_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
    for ancestor in path.ancestors().skip(1).take_while(|other| read_device(other) == read_device(&path)) {
        match flush(ancestor) {
            Err(StoreError::Io { cause, .. }) if cause.kind() == io::ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    Ok(())
}

/// A directory of the operating system.
pub(crate) struct SystemDirectory {
    path: PathBuf,
    lock_file: Option<File>,
}

impl SystemDirectory {
    pub(crate) fn open_unlocked(path: &Path) -> Self {
        Self { path: path.to_owned(), lock_file: None }
    }

    /// Creates `path` if it is missing, and locks it until the result is dropped. A directory
    /// without a log is new, so the entries that lead to it are made durable.
    pub(crate) fn open_exclusive(path: &Path) -> Result<Self, StoreError> {
        Self::open_with_flush(path, flush_path)
    }

    fn open_with_flush(
        path: &Path,
        flush: impl FnMut(&Path) -> Result<(), StoreError>,
    ) -> Result<Self, StoreError> {
        fs::create_dir_all(path).map_err(add_context("create directory", path))?;
        if !path.join(LOG_FILE_NAME).exists() {
            flush_ancestors(path, flush)?;
        }
        let lock_path = path.join(LOCK_FILE_NAME);
        let lock_file = File::create(&lock_path).map_err(add_context("create", &lock_path))?;
        match lock_file.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), lock_file: Some(lock_file) }),
            Err(TryLockError::WouldBlock) => Err(StoreError::InUse { directory: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(add_context("lock", &lock_path)(cause)),
        }
    }

    /// Adds the file `name` of `source` as a hard link, or as a copy across file systems.
    pub(crate) fn link_file(&self, source: &Path, name: &str) -> Result<(), StoreError> {
        let (source_path, path) = (source.join(name), self.path.join(name));
        match fs::hard_link(&source_path, &path) {
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                fs::copy(&source_path, &path).map_err(add_context("copy", &source_path))?;
                flush_path(&path)
            }
            result => result.map_err(add_context("link", &source_path)),
        }
    }
}

impl Drop for SystemDirectory {
    /// Closing is not enough: a child process shares the descriptor between `fork` and `exec`.
    fn drop(&mut self) {
        if let Some(lock_file) = &self.lock_file {
            let _ = lock_file.unlock();
        }
    }
}

impl Directory for SystemDirectory {
    fn path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> Result<Vec<String>, StoreError> {
        let get_name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.path)
            .and_then(|entries| entries.map(|entry| entry.map(get_name)).collect())
            .map_err(add_context("list", &self.path))
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let path = self.path.join(name);
        ignore_not_found(fs::read(&path)).map_err(add_context("read", &path))
    }

    fn read_stamp(&self, name: &str) -> Result<Option<FileStamp>, StoreError> {
        let path = self.path.join(name);
        ignore_not_found(fs::metadata(&path).map(FileStamp::from)).map_err(add_context("examine", &path))
    }

    fn count_free_bytes(&self) -> Option<u64> {
        let status = rustix::fs::statvfs(&self.path).ok().filter(|status| status.f_blocks > 0)?;
        Some(status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn check_lock(&self) -> Result<(), StoreError> {
        let locked_stamp = self.lock_file.as_ref().and_then(|file| file.metadata().ok()).map(FileStamp::from);
        match (self.read_stamp(LOCK_FILE_NAME)?, locked_stamp) {
            (Some(stamp), Some(locked_stamp)) if stamp.id == locked_stamp.id => Ok(()),
            _ => Err(add_context("write to", &self.path)(io::Error::other(format!(
                "{LOG_FILE_NAME} and {LOCK_FILE_NAME} were both removed or replaced, so another process may be using the directory"
            )))),
        }
    }

    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn MappedFile>>, StoreError> {
        let path = self.path.join(name);
        let result = File::open(&path).and_then(|file| Ok(Arc::new(Mapping::new(&file)?) as _));
        ignore_not_found(result).map_err(add_context("map", &path))
    }

    fn create_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        let path = self.path.join(name);
        // In append mode, a write after a truncation cannot restore the expected length with a hole.
        let result = File::options().read(true).append(true).create_new(true).open(&path);
        let file = result.map_err(add_context("create", &path))?;
        Ok(Box::new(SystemFile { file, path }))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> Result<(), StoreError> {
        let path = self.path.join(name);
        fs::rename(&path, self.path.join(new_name)).map_err(add_context("rename", &path))
    }

    fn remove_file(&self, name: &str) -> Result<(), StoreError> {
        let path = self.path.join(name);
        ignore_not_found(fs::remove_file(&path)).map(drop).map_err(add_context("remove", &path))
    }

    fn flush(&self) -> Result<(), StoreError> {
        flush_path(&self.path)
    }
}

struct SystemFile {
    file: File,
    path: PathBuf,
}

impl AppendFile for SystemFile {
    fn append(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.file.write_all(bytes).map_err(add_context("write", &self.path))
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.file.sync_data().map_err(add_context("flush", &self.path))
    }

    fn read_stamp(&self) -> Result<FileStamp, StoreError> {
        self.file.metadata().map(FileStamp::from).map_err(add_context("examine", &self.path))
    }

    fn read_bytes(&self, length: usize) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, 0).map_err(add_context("read", &self.path))?;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ancestors_of_a_new_directory_are_flushed_whoever_created_it() {
        let directory = tempfile::tempdir().unwrap();
        let root = fs::canonicalize(&directory).unwrap();
        let path = root.join("parent/data");
        fs::create_dir_all(&path).unwrap();
        let list_flushed_paths = || {
            let mut flushed_paths = Vec::new();
            let record_flush = |path: &Path| {
                flushed_paths.push(path.to_owned());
                Ok(())
            };
            SystemDirectory::open_with_flush(&path, record_flush).unwrap();
            flushed_paths
        };
        assert_eq!(list_flushed_paths()[..2], [root.join("parent"), root.clone()]);
        fs::write(path.join(LOG_FILE_NAME), []).unwrap();
        assert_eq!(list_flushed_paths(), Vec::<PathBuf>::new());
    }
}
