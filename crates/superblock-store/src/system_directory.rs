//! The [`Directory`] on the operating system's file system.

use std::{
    fs,
    fs::{File, TryLockError},
    io,
    io::Write,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use crate::{
    StoreError,
    directory::{AppendFile, Directory, FileStamp, MappedFile, add_context},
    format::{LOCK_FILE_NAME, LOG_FILE_NAME},
    mapping::Mapping,
};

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
    /// An empty file without a name, and the bytes that are preallocated for it.
    reserved_file: Mutex<Option<(File, u64)>>,
}

impl SystemDirectory {
    pub(crate) fn open_unlocked(path: &Path) -> Self {
        Self { path: path.to_owned(), lock_file: None, reserved_file: Mutex::default() }
    }

    /// Creates `path` if it is missing, and locks it until the result is dropped. The directory may
    /// have just been created, copied or renamed, so the entries that lead to it are made durable.
    pub(crate) fn open_exclusive(path: &Path) -> Result<Self, StoreError> {
        Self::open_with_flush(path, flush_path)
    }

    fn open_with_flush(
        path: &Path,
        flush: impl FnMut(&Path) -> Result<(), StoreError>,
    ) -> Result<Self, StoreError> {
        fs::create_dir_all(path).map_err(add_context("create directory", path))?;
        flush_ancestors(path, flush)?;
        let lock_path = path.join(LOCK_FILE_NAME);
        let lock_file = File::create(&lock_path).map_err(add_context("create", &lock_path))?;
        match lock_file.try_lock() {
            Ok(()) => Ok(Self {
                path: path.to_owned(),
                lock_file: Some(lock_file),
                reserved_file: Mutex::default(),
            }),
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

    #[cfg(target_os = "linux")]
    fn reserve_space(&self, byte_count: u64) -> Result<(), StoreError> {
        use std::os::unix::fs::OpenOptionsExt;

        let mut reserved_file = self.reserved_file.lock().unwrap_or_else(|error| error.into_inner());
        let mut preallocate_file = || {
            let (file, reserved_byte_count) = match &mut *reserved_file {
                Some(reserved_file) => reserved_file,
                None => {
                    let mut options = File::options();
                    options.read(true).append(true).custom_flags(libc::O_TMPFILE);
                    reserved_file.insert((options.open(&self.path)?, 0))
                }
            };
            if byte_count > *reserved_byte_count {
                rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, byte_count)?;
                *reserved_byte_count = byte_count;
            }
            Ok(())
        };
        match preallocate_file().map_err(add_context("reserve space for", &self.path.join(LOG_FILE_NAME))) {
            Err(error) if error.is_disk_full() => Err(error),
            _ => Ok(()),
        }
    }

    /// Without `/proc`, closing the reserved file frees its space for an ordinary one.
    #[cfg(target_os = "linux")]
    fn create_reserved_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        use std::os::fd::AsRawFd;

        use rustix::fs::{AtFlags, CWD, linkat};

        if let Some((file, _)) = self.reserved_file.lock().unwrap_or_else(|error| error.into_inner()).take() {
            let (source_path, path) = (format!("/proc/self/fd/{}", file.as_raw_fd()), self.path.join(name));
            if linkat(CWD, source_path, CWD, &path, AtFlags::SYMLINK_FOLLOW).is_ok() {
                return Ok(Box::new(SystemFile { file, path }));
            }
        }
        self.create_file(name)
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

    fn flush_file(&self, name: &str) -> Result<(), StoreError> {
        let path = self.path.join(name);
        match ignore_not_found(fs::metadata(&path)).map_err(add_context("examine", &path))? {
            Some(metadata) if metadata.is_file() => flush_path(&path),
            _ => Ok(()),
        }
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

    fn release_excess_space(&mut self) {
        self.file.metadata().and_then(|metadata| self.file.set_len(metadata.len())).ok();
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
    fn ancestors_of_a_new_or_copied_directory_are_flushed() {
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
        assert_eq!(list_flushed_paths()[..2], [root.join("parent"), root.clone()]);
    }
}
