//! The [`Directory`] on the operating system's file system.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use rustix::fs::OFlags;

use crate::{
    DataDirectory, DirectoryLock, StoreError,
    data_directory::ignore_not_found,
    directory::{AppendFile, Directory, FileStamp, MappedFile, add_context},
    format::LOG_FILE_NAME,
    mapping::Mapping,
};

/// In append mode, a write after a truncation cannot restore the expected length with a hole.
const APPEND_FLAGS: OFlags = OFlags::RDWR.union(OFlags::APPEND);
const CREATE_FLAGS: OFlags = APPEND_FLAGS.union(OFlags::CREATE).union(OFlags::EXCL);
const FILE_MODE: u16 = 0o666;

/// Opens the file at `path` for reading. It does not wait for the writer of a FIFO, and fails for all but a regular file.
pub fn open_regular_file(path: &Path) -> io::Result<File> {
    check_regular_file(File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open(path)?)
}

/// Returns `file`, unless it is a directory, a FIFO or a device.
pub fn check_regular_file(file: File) -> io::Result<File> {
    match file.metadata()?.is_file() {
        true => Ok(file),
        false => Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file")),
    }
}

/// A directory of the operating system.
pub(crate) struct SystemDirectory {
    directory: DataDirectory,
    _lock: Option<DirectoryLock>,
    /// An empty file without a name, and the bytes that are preallocated for it.
    reserved_file: Mutex<Option<(File, u64)>>,
}

impl SystemDirectory {
    pub(crate) fn open_unlocked(path: &Path) -> Self {
        Self { directory: DataDirectory::without_lock(path), _lock: None, reserved_file: Mutex::default() }
    }

    /// Keeps `lock` until the result is dropped.
    pub(crate) fn from_lock(lock: DirectoryLock) -> Self {
        Self { directory: lock.to_directory(), _lock: Some(lock), reserved_file: Mutex::default() }
    }

    /// Adds the file `name` of `source` as a hard link, or as a copy if the file system refuses that.
    pub(crate) fn link_file(&self, source: &Path, name: &str) -> Result<(), StoreError> {
        let source_path = source.join(name);
        let copy_file = |_| {
            let mut source_file = open_regular_file(&source_path)?;
            let mut file = self.directory.recreate_file(name, FILE_MODE)?;
            io::copy(&mut source_file, &mut file)?;
            file.sync_all()
        };
        self.directory
            .link_file(&source_path, name)
            .or_else(copy_file)
            .map_err(add_context("copy", &source_path))
    }
}

impl Directory for SystemDirectory {
    fn path(&self) -> &Path {
        self.directory.path()
    }

    fn list_files(&self) -> Result<Vec<String>, StoreError> {
        let get_name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(self.path())
            .and_then(|entries| entries.map(|entry| entry.map(get_name)).collect())
            .map_err(add_context("list", self.path()))
    }

    fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let path = self.path().join(name);
        let mut bytes = Vec::new();
        let result = open_regular_file(&path).and_then(|mut file| file.read_to_end(&mut bytes));
        ignore_not_found(result.map(|_| bytes)).map_err(add_context("read", &path))
    }

    fn read_stamp(&self, name: &str) -> Result<Option<FileStamp>, StoreError> {
        let path = self.path().join(name);
        ignore_not_found(fs::metadata(&path).map(FileStamp::from)).map_err(add_context("examine", &path))
    }

    fn count_free_bytes(&self) -> Option<u64> {
        let status = rustix::fs::statvfs(self.path()).ok().filter(|status| status.f_blocks > 0)?;
        Some(status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn check_lock(&self) -> Result<(), StoreError> {
        self.directory.check_lock().map_err(add_context("write to", self.path()))
    }

    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn MappedFile>>, StoreError> {
        let path = self.path().join(name);
        let result = open_regular_file(&path).and_then(|file| Ok(Arc::new(Mapping::new(&file)?) as _));
        ignore_not_found(result).map_err(add_context("map", &path))
    }

    fn create_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        let path = self.path().join(name);
        let result = self.directory.open_file(name, CREATE_FLAGS, FILE_MODE);
        let file = result.map_err(add_context("create", &path))?;
        Ok(Box::new(SystemFile { file, path }))
    }

    #[cfg(target_os = "linux")]
    fn reserve_space(&self, byte_count: u64) -> Result<(), StoreError> {
        let mut reserved_file = self.reserved_file.lock().unwrap_or_else(|error| error.into_inner());
        let mut preallocate_file = || {
            let (file, reserved_byte_count) = match &mut *reserved_file {
                Some(reserved_file) => reserved_file,
                None => {
                    let file = self.directory.open_file(".", APPEND_FLAGS | OFlags::TMPFILE, FILE_MODE)?;
                    reserved_file.insert((file, 0))
                }
            };
            if byte_count > *reserved_byte_count {
                rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, byte_count)?;
                *reserved_byte_count = byte_count;
            }
            Ok(())
        };
        match preallocate_file().map_err(add_context("reserve space for", &self.path().join(LOG_FILE_NAME))) {
            Err(error) if error.is_disk_full() => Err(error),
            _ => Ok(()),
        }
    }

    /// Without `/proc`, closing the reserved file frees its space for an ordinary one.
    #[cfg(target_os = "linux")]
    fn create_reserved_file(&self, name: &str) -> Result<Box<dyn AppendFile>, StoreError> {
        use std::os::fd::AsRawFd;

        if let Some((file, _)) = self.reserved_file.lock().unwrap_or_else(|error| error.into_inner()).take() {
            let (source_path, path) = (format!("/proc/self/fd/{}", file.as_raw_fd()), self.path().join(name));
            if self.directory.link_file(source_path.as_ref(), name).is_ok() {
                return Ok(Box::new(SystemFile { file, path }));
            }
        }
        self.create_file(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> Result<(), StoreError> {
        self.directory.rename_file(name, new_name).map_err(add_context("rename", &self.path().join(name)))
    }

    fn remove_file(&self, name: &str) -> Result<(), StoreError> {
        self.directory.remove_file(name).map_err(add_context("remove", &self.path().join(name)))
    }

    fn flush(&self) -> Result<(), StoreError> {
        self.directory.flush().map_err(add_context("flush", self.path()))
    }

    fn flush_file(&self, name: &str) -> Result<(), StoreError> {
        let path = self.path().join(name);
        match ignore_not_found(fs::metadata(&path)).map_err(add_context("examine", &path))? {
            Some(metadata) if metadata.is_file() => {
                File::open(&path).and_then(|file| file.sync_all()).map_err(add_context("flush", &path))
            }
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
