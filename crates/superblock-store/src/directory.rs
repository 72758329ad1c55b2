//! The file-system boundary. Every read and write of a store passes through [`Directory`].

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use memmap2::Mmap;

use crate::StoreError;

const LOCK_FILE_NAME: &str = "chain.lock";

/// One flat directory. A change of its entries is durable only after [`Self::flush`].
pub(crate) trait Directory: Send + Sync {
    fn path(&self) -> &Path;
    fn list_files(&self) -> Result<Vec<String>, StoreError>;
    /// Returns `None` if the file does not exist.
    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError>;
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
}

/// The content of an immutable file.
pub(crate) trait MappedFile: AsRef<[u8]> + Send + Sync {
    /// Starts to read `offsets`, which lie within the file, in the background.
    fn prefetch_bytes(&self, _offsets: Range<usize>) {}
}

impl MappedFile for Vec<u8> {}

impl MappedFile for Mmap {
    #[cfg(unix)]
    fn prefetch_bytes(&self, offsets: Range<usize>) {
        // Linux limits one request to the device's read-ahead window, by default 128 KiB.
        const REQUEST_LENGTH: usize = 128 * 1024;
        for offset in offsets.clone().step_by(REQUEST_LENGTH) {
            // A failed hint only costs time.
            let _ = self.advise_range(
                memmap2::Advice::WillNeed,
                offset,
                REQUEST_LENGTH.min(offsets.end - offset),
            );
        }
    }
}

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

/// A directory of the operating system.
pub(crate) struct SystemDirectory {
    path: PathBuf,
    lock_file: Option<File>,
}

impl SystemDirectory {
    pub(crate) fn open_unlocked(path: &Path) -> Self {
        Self { path: path.to_owned(), lock_file: None }
    }

    /// Creates `path` durably if it is missing, and locks it until the result is dropped.
    pub(crate) fn open_exclusive(path: &Path) -> Result<Self, StoreError> {
        let absolute_path = std::path::absolute(path).map_err(add_context("resolve", path))?;
        let created_count = absolute_path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(path).map_err(add_context("create directory", path))?;
        absolute_path.ancestors().skip(1).take(created_count).try_for_each(flush_path)?;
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

    #[expect(unsafe_code, reason = "memory mapping has no safe interface")]
    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn MappedFile>>, StoreError> {
        let path = self.path.join(name);
        let result = File::open(&path).and_then(|file| {
            // SAFETY: no store writes to or truncates a segment after sealing it.
            let mapping = unsafe { Mmap::map(&file) }?;
            // Read-ahead would multiply the I/O of an audit, whose reads are scattered.
            #[cfg(unix)]
            mapping.advise(memmap2::Advice::Random)?;
            Ok(Arc::new(mapping) as _)
        });
        ignore_not_found(result).map_err(add_context("map", &path))
    }

    fn create_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        let path = self.path.join(name);
        let file = File::create_new(&path).map_err(add_context("create", &path))?;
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
}
