//! The lock of a data directory, and the only functions that change the directory's entries.
//!
//! A process loses its lock if the path no longer leads to the locked file: after a mount over the directory, a
//! rename of it, or a removal of the file. Each change checks that first. It then acts on the directory's descriptor,
//! so a mount between the check and the change cannot redirect it to the files of another owner.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, linkat, openat, renameat, unlinkat};

use crate::{StoreError, directory::add_context, format::LOCK_FILE_NAME};

#[derive(Debug)]
struct LockedFiles {
    directory: File,
    lock_file: File,
}

impl Drop for LockedFiles {
    /// Closing is not enough: a child process shares the descriptor between `fork` and `exec`.
    fn drop(&mut self) {
        let _ = self.lock_file.unlock();
    }
}

/// Keeps a data directory locked until its last clone is dropped.
#[derive(Clone, Debug)]
pub struct DirectoryLock {
    path: PathBuf,
    files: Arc<LockedFiles>,
}

impl DirectoryLock {
    /// Creates `path` if it is missing, and locks it. The directory may have just been created, copied or renamed, so the
    /// entries that lead to it are made durable.
    ///
    /// # Errors
    /// [`StoreError::InUse`] if another process has the lock, and [`StoreError::Io`] if the file system has no locks.
    pub fn acquire(path: &Path) -> Result<Self, StoreError> {
        Self::acquire_with_flush(path, |path| flush_directory(&File::open(path)?))
    }

    fn acquire_with_flush(
        path: &Path,
        flush: impl FnMut(&Path) -> io::Result<()>,
    ) -> Result<Self, StoreError> {
        fs::create_dir_all(path).map_err(add_context("create directory", path))?;
        let directory = File::open(path).map_err(add_context("open", path))?;
        match flush_ancestors(path, flush) {
            Err(StoreError::Io { cause, .. }) if cause.kind() == io::ErrorKind::PermissionDenied => {
                flush_file_system(&directory, cause).map_err(add_context("flush the ancestors of", path))?;
            }
            result => result?,
        }
        let lock_path = path.join(LOCK_FILE_NAME);
        // The open of a FIFO would wait for a reader.
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NONBLOCK;
        let lock_file = open_entry(&directory, LOCK_FILE_NAME, flags, 0o666)
            .map_err(add_context("create", &lock_path))?;
        match lock_file.try_lock() {
            Ok(()) => {
                Ok(Self { path: path.to_owned(), files: Arc::new(LockedFiles { directory, lock_file }) })
            }
            Err(TryLockError::WouldBlock) => Err(StoreError::InUse { directory: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(add_context("lock", &lock_path)(cause)),
        }
    }

    /// Returns a handle that can change the directory while this lock is held.
    pub fn to_directory(&self) -> DataDirectory {
        DataDirectory { path: self.path.clone(), files: Arc::downgrade(&self.files) }
    }
}

/// A data directory whose changes fail once its [`DirectoryLock`] is dropped or lost.
#[derive(Clone, Debug)]
pub struct DataDirectory {
    path: PathBuf,
    files: Weak<LockedFiles>,
}

impl DataDirectory {
    /// Returns a directory that refuses every change.
    pub(crate) fn without_lock(path: &Path) -> Self {
        Self { path: path.to_owned(), files: Weak::new() }
    }

    /// Returns the path, for reads and messages.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn get_locked_files(&self) -> io::Result<Arc<LockedFiles>> {
        let files = self.files.upgrade();
        let files = files.ok_or_else(|| io::Error::other("this process has unlocked the data directory"))?;
        match is_same_file(&files.lock_file, &self.path.join(LOCK_FILE_NAME))? {
            true => Ok(files),
            false => Err(io::Error::other(format!(
                "{LOCK_FILE_NAME} was removed, replaced or hidden by a mount, so another process may be using the directory"
            ))),
        }
    }

    /// Fails if this process no longer holds the lock. It needs no descriptor.
    pub fn check_lock(&self) -> io::Result<()> {
        self.get_locked_files().map(drop)
    }

    /// Returns whether the entry `name` is `file`.
    pub fn contains_file(&self, name: &str, file: &File) -> io::Result<bool> {
        is_same_file(file, &self.path.join(name))
    }

    pub(crate) fn open_file(&self, name: &str, flags: OFlags, mode: u16) -> io::Result<File> {
        open_entry(&self.get_locked_files()?.directory, name, flags, mode)
    }

    /// Creates the file `name` with the permission bits `mode`, less the umask. It replaces any previous file by an
    /// unlink, so no write can pass through a link.
    pub fn recreate_file(&self, name: &str, mode: u16) -> io::Result<File> {
        self.remove_file(name)?;
        self.open_file(name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode)
    }

    /// Shortens the file `name` to `length` bytes.
    pub fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        self.open_file(name, OFlags::WRONLY | OFlags::NOFOLLOW, 0)?.set_len(length)
    }

    /// Adds the file that `source_path` leads to as the hard link `name`.
    pub(crate) fn link_file(&self, source_path: &Path, name: &str) -> io::Result<()> {
        Ok(linkat(CWD, source_path, &self.get_locked_files()?.directory, name, AtFlags::SYMLINK_FOLLOW)?)
    }

    /// Renames `name` to `new_name`, which it replaces.
    pub fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let directory = &self.get_locked_files()?.directory;
        Ok(renameat(directory, name, directory, new_name)?)
    }

    /// Removes the file `name`, if it exists.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        let result = unlinkat(&self.get_locked_files()?.directory, name, AtFlags::empty());
        ignore_not_found(result.map_err(Into::into)).map(drop)
    }

    /// Removes the subdirectory `name`, which has only files, if it exists.
    pub fn remove_subdirectory(&self, name: &str) -> io::Result<()> {
        let directory = &self.get_locked_files()?.directory;
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        let Some(subdirectory) = ignore_not_found(open_entry(directory, name, flags, 0))? else {
            return Ok(());
        };
        for entry in Dir::read_from(&subdirectory)?.collect::<Result<Vec<_>, _>>()? {
            if ![c".", c".."].contains(&entry.file_name()) {
                unlinkat(&subdirectory, entry.file_name(), AtFlags::empty())?;
            }
        }
        Ok(unlinkat(directory, name, AtFlags::REMOVEDIR)?)
    }

    /// Makes the directory's entries durable. It needs no further descriptor.
    pub fn flush(&self) -> io::Result<()> {
        flush_directory(&self.get_locked_files()?.directory)
    }
}

pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn open_entry(directory: &File, name: &str, flags: OFlags, mode: u16) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(mode.into()))?.into())
}

fn is_same_file(file: &File, path: &Path) -> io::Result<bool> {
    let get_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    match ignore_not_found(fs::metadata(path))? {
        Some(metadata) => Ok(get_id(metadata) == get_id(file.metadata()?)),
        None => Ok(false),
    }
}

/// Makes the entries of `directory` durable. If the system refuses that, it flushes the directory's whole file system.
pub fn flush_directory(directory: &File) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match directory.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => {
            flush_file_system(directory, error)
        }
        result => result,
    }
}

/// Flushes the file system of `file` in place of a flush that ended in `refusal`, which it returns if the system cannot.
fn flush_file_system(file: &File, refusal: io::Error) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if rustix::fs::syncfs(file).is_ok() {
        return Ok(());
    }
    let _ = file;
    Err(refusal)
}

/// Calls `flush` for each directory above `path` on its file system. Anyone may have created them,
/// so which of their entries are durable is unknown.
fn flush_ancestors(path: &Path, mut flush: impl FnMut(&Path) -> io::Result<()>) -> Result<(), StoreError> {
    let path = fs::canonicalize(path).map_err(add_context("resolve", path))?;
    let read_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
    let ancestors = path.ancestors().skip(1);
    ancestors
        .take_while(|ancestor| read_device(ancestor) == read_device(&path))
        .try_for_each(|ancestor| flush(ancestor).map_err(add_context("flush", ancestor)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LOG_FILE_NAME;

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
            DirectoryLock::acquire_with_flush(&path, record_flush).unwrap();
            flushed_paths
        };
        assert_eq!(list_flushed_paths()[..2], [root.join("parent"), root.clone()]);
        fs::write(path.join(LOG_FILE_NAME), []).unwrap();
        assert_eq!(list_flushed_paths()[..2], [root.join("parent"), root.clone()]);
    }
}
