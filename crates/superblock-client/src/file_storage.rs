//! Compare-and-swap on a file without a lock, because iOS ends an app that is suspended while it holds one.
//!
//! A writer creates a temporary file with a unique name, deletes all others, compares, and renames its own. Of two
//! writers that overlap, the later one thus either compares with the result of the earlier one, or makes its rename
//! fail. A writer that is suspended or killed at any step delays no other.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, TryLockError},
    time::Duration,
};

use futures_lite::future::{Boxed, block_on};
use rand::Rng;
use superblock_client_core::{
    state::LOCK_FILE_TAG,
    wallet::{DeadlineCheck, Storage, create_generator},
};
use superblock_net::{copy_file_access, flush_directory, follow_links};

use crate::{ClientError, ProcessLocal, blocking_write::run_write, storage_timer::StorageTimer};

const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A longer file is read only this far, and so fails its checksum.
const MAXIMUM_READ_BYTES: u64 = 4 << 20;
/// The hexadecimal digits in the name of a temporary file.
const TOKEN_LENGTH: usize = 16;

/// A state file.
pub struct FileStorage {
    /// It is absolute, and no symbolic link.
    path: PathBuf,
    /// The file whose access rights a write copies.
    access_path: PathBuf,
    /// The writers of this client queue here, so that a reader waits for at most one of them.
    writer: ProcessLocal<Mutex<()>>,
    pub(crate) timer: StorageTimer,
}

/// The path of a file that is deleted with this value.
struct TemporaryFile(PathBuf);

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl TemporaryFile {
    /// Returns false if another writer has deleted the file.
    fn rename_to(&self, path: &Path) -> io::Result<bool> {
        Ok(ignore_missing_file(fs::rename(&self.0, path))?.is_some())
    }
}

fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn read_prefix(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(MAXIMUM_READ_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

impl FileStorage {
    fn new(path: PathBuf, access_path: PathBuf) -> Self {
        Self { path, access_path, writer: ProcessLocal::new(Mutex::new(())), timer: StorageTimer::default() }
    }

    fn open_index(&self) -> Self {
        Self::new(self.path.with_added_extension("send-index"), self.path.clone())
    }

    /// Returns the record that release 0.4.0 keeps instead of the index.
    fn read_lock_file(&self) -> Option<Vec<u8>> {
        let bytes = read_prefix(&File::open(self.path.with_added_extension("lock")).ok()?).ok()?;
        bytes.starts_with(&[LOCK_FILE_TAG]).then_some(bytes)
    }

    /// Creates the file's directory if it is missing.
    pub(crate) fn open(path: &Path) -> Result<Arc<Self>, ClientError> {
        let create_error = |cause| ClientError::StateAccess { path: path.to_owned(), cause };
        let path = follow_links(path).map_err(create_error)?;
        let storage = Self::new(path.clone(), path);
        storage.create_directory().map_err(create_error)?;
        Ok(Arc::new(storage))
    }

    fn lock_writer(&self, check_deadline: &DeadlineCheck) -> io::Result<MutexGuard<'_, ()>> {
        let writer = self.writer.get_or_inherit(|_| Mutex::new(()));
        loop {
            match writer.try_lock() {
                Ok(guard) => return Ok(guard),
                Err(TryLockError::Poisoned(error)) => return Ok(error.into_inner()),
                Err(TryLockError::WouldBlock) => check_deadline()?,
            }
            std::thread::sleep(WRITER_POLL_INTERVAL);
        }
    }

    fn get_directory(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    /// Creates the missing ancestors of the file.
    fn create_directory(&self) -> io::Result<()> {
        let directory = self.get_directory();
        let missing_count = directory.ancestors().take_while(|directory| !directory.is_dir()).count();
        if missing_count > 0 {
            fs::create_dir_all(directory)?;
        }
        directory.ancestors().skip(1).take(missing_count).try_for_each(flush_directory)
    }

    /// Writes and flushes `contents`, with the access rights of the state.
    fn write_temporary_file(&self, mut contents: impl Read) -> io::Result<TemporaryFile> {
        let token: u64 = create_generator().random();
        let path = self.path.with_added_extension(format!("tmp{token:0TOKEN_LENGTH$x}"));
        let mut options = OpenOptions::new();
        // If `chmod` is refused, the new file is no more readable than the old one. A new state is private.
        #[cfg(unix)]
        {
            use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
            let metadata = ignore_missing_file(fs::metadata(&self.access_path))?;
            options.mode(metadata.map_or(0o600, |metadata| metadata.mode() & 0o777));
        }
        let (mut file, temporary_file) =
            (options.write(true).create_new(true).open(&path)?, TemporaryFile(path));
        copy_file_access(&self.access_path, &file)?;
        io::copy(&mut contents, &mut file)?;
        file.sync_all()?;
        Ok(temporary_file)
    }

    /// Deletes every temporary file but that at `own_path`. Those of formats 1 to 3 have no token.
    fn remove_temporary_files(&self, own_path: Option<&Path>) -> io::Result<()> {
        let prefix = self.path.with_added_extension("tmp");
        for entry in fs::read_dir(self.get_directory())? {
            let path = entry?.path();
            let token =
                path.as_os_str().as_encoded_bytes().strip_prefix(prefix.as_os_str().as_encoded_bytes());
            let is_temporary = token.is_some_and(|token| {
                matches!(token.len(), 0 | TOKEN_LENGTH) && token.iter().all(u8::is_ascii_hexdigit)
            });
            if is_temporary && Some(path.as_path()) != own_path {
                ignore_missing_file(fs::remove_file(path))?;
            }
        }
        Ok(())
    }

    /// Returns whether `temporary_file` may replace the file: no other writer can, until it has deleted that.
    fn prepare_rename(&self, temporary_file: &TemporaryFile, expected: Option<&[u8]>) -> io::Result<bool> {
        // Writers that have lost would otherwise abort each other's next attempts for ever.
        if !temporary_file.0.try_exists()? {
            return Ok(false);
        }
        self.remove_temporary_files(Some(&temporary_file.0))?;
        Ok(self.load()?.as_deref() == expected)
    }
}

impl Storage for FileStorage {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn run_write<R: Send + 'static>(
        self: Arc<Self>,
        check_deadline: DeadlineCheck,
        write: impl AsyncFnOnce() -> R + Send + 'static,
    ) -> Boxed<io::Result<R>> {
        Box::pin(run_write(move || self.lock_writer(&check_deadline).map(|_writer| block_on(write()))))
    }

    fn run_write_now(self: Arc<Self>, check_deadline: DeadlineCheck, write: impl AsyncFnOnce()) {
        let _ = self.lock_writer(&check_deadline).map(|_writer| block_on(write()));
    }

    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        let _operation = self.timer.start_operation();
        match File::open(&self.path) {
            // The index can lack access rights that the state has gained since. Its next write copies them.
            Err(cause)
                if cause.kind() == io::ErrorKind::PermissionDenied && self.path != self.access_path =>
            {
                Ok(None)
            }
            result => ignore_missing_file(result)?.map(|file| read_prefix(&file)).transpose(),
        }
    }

    async fn compare_and_swap(&self, expected: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
        let _operation = self.timer.start_operation();
        self.create_directory()?;
        // The files of killed writers may have filled the disk.
        let temporary_file =
            self.write_temporary_file(bytes).inspect_err(|_| drop(self.remove_temporary_files(None)))?;
        if !(self.prepare_rename(&temporary_file, expected)? && temporary_file.rename_to(&self.path)?) {
            return Ok(false);
        }
        flush_directory(self.get_directory()).map(|()| true)
    }

    fn flush_state(&self) -> io::Result<()> {
        let _operation = self.timer.start_operation();
        flush_directory(self.get_directory())
    }

    fn load_index(&self) -> io::Result<Option<Vec<u8>>> {
        let _operation = self.timer.start_operation();
        let index = self.open_index();
        let bytes = index
            .load()
            .map_err(|cause| io::Error::new(cause.kind(), format!("{}: {cause}", index.path.display())))?;
        Ok(bytes.or_else(|| self.read_lock_file()))
    }

    async fn swap_index(&self, expected: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
        let _operation = self.timer.start_operation();
        let index = self.open_index();
        // `expected` can be the lock file's bytes.
        let is_swapped = index.compare_and_swap(index.load()?.and(expected), bytes).await?;
        // After a loss of the index, the outdated lock file would undo resumptions. The next swap repeats a failed removal.
        if is_swapped && self.read_lock_file().is_some() {
            let _ = fs::remove_file(self.path.with_added_extension("lock"));
        }
        Ok(is_swapped)
    }

    /// A rename could remove the valid file of a later writer, and would hide the corruption from the next process.
    fn back_up_corruption(&self, corrupt_bytes: &[u8]) -> io::Result<()> {
        let _operation = self.timer.start_operation();
        while let Some(file) = ignore_missing_file(File::open(&self.path))?
            && read_prefix(&file)? == corrupt_bytes
            && !self
                .write_temporary_file(corrupt_bytes.chain(file))?
                .rename_to(&self.path.with_added_extension("corrupt"))?
        {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_storage(directory: &tempfile::TempDir) -> Arc<FileStorage> {
        FileStorage::open(&directory.path().join("wallet.state")).unwrap()
    }

    #[test]
    fn strict_timeout_ends_the_wait_for_other_writers() {
        let directory = tempfile::tempdir().unwrap();
        let storage = create_storage(&directory);
        let expired: DeadlineCheck = Arc::new(|| Err(io::ErrorKind::TimedOut.into()));
        let writer = storage.lock_writer(&expired).unwrap();
        assert_eq!(storage.lock_writer(&expired).unwrap_err().kind(), io::ErrorKind::TimedOut);
        drop(writer);
        assert!(storage.lock_writer(&expired).is_ok());
    }

    #[test]
    fn swap_needs_the_expected_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let storage = create_storage(&directory);
        let swaps: [(Option<&[u8]>, _); 5] =
            [(Some(b""), b"0"), (None, b"1"), (None, b"2"), (Some(b"2"), b"3"), (Some(b"1"), b"4")];
        let results =
            swaps.map(|(expected, bytes)| block_on(storage.compare_and_swap(expected, bytes)).unwrap());
        assert_eq!(
            (results, storage.load().unwrap().unwrap()),
            ([false, true, false, false, true], b"4".to_vec())
        );
    }

    #[test]
    fn suspended_writer_neither_delays_nor_overwrites_its_successor() {
        for has_compared in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let storage = create_storage(&directory);
            fs::write(storage.path.with_added_extension("tmp.backup"), "other").unwrap();
            let suspended = storage.write_temporary_file(&b"stale"[..]).unwrap();
            assert!(!has_compared || storage.prepare_rename(&suspended, None).unwrap());
            assert!(block_on(storage.compare_and_swap(None, b"new")).unwrap());
            assert!(!suspended.rename_to(&storage.path).unwrap());
            assert_eq!(storage.load().unwrap().unwrap(), b"new");
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
        }
    }

    #[test]
    fn writer_that_has_lost_does_not_abort_the_next_one() {
        let directory = tempfile::tempdir().unwrap();
        let storage = create_storage(&directory);
        let loser = storage.write_temporary_file(&b"stale"[..]).unwrap();
        assert!(block_on(storage.compare_and_swap(None, b"1")).unwrap());
        let next = storage.write_temporary_file(&b"2"[..]).unwrap();
        assert!(!storage.prepare_rename(&loser, None).unwrap());
        assert!(storage.prepare_rename(&next, Some(b"1")).unwrap() && next.rename_to(&storage.path).unwrap());
    }

    #[test]
    fn concurrent_increments_are_all_stored() {
        let directory = tempfile::tempdir().unwrap();
        let storage = create_storage(&directory);
        let increment_length = || loop {
            let old = storage.load().unwrap();
            let bytes = vec![0; old.as_ref().map_or(0, Vec::len) + 1];
            if block_on(storage.compare_and_swap(old.as_deref(), &bytes)).unwrap() {
                return;
            }
        };
        std::thread::scope(|scope| {
            (0..8).for_each(|_| drop(scope.spawn(|| (0..25).for_each(|_| increment_length()))));
        });
        assert_eq!(storage.load().unwrap().unwrap().len(), 200);
    }
}
