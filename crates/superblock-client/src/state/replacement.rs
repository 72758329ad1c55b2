//! One read-modify-write of a file that several processes share, any of which can be suspended or killed.
//!
//! A writer creates a temporary file with a unique name, deletes all others, and only then reads. Of two writers
//! that overlap, the later one thus either reads the result of the earlier one or makes its rename fail. The lock
//! only makes such conflicts rare, so it can be taken from a holder that makes no progress.
//! A takeover replaces the lock file by the same protocol, so that its copy has the stamp of every committed write.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use fs4::{FileExt, TryLockError};
use rand::Rng;
use superblock_net::copy_file_access;

use super::send_record::{NO_SEND_TAG, get_inode_and_change_time, read_record_bytes};
use crate::environment::create_generator;

/// The lock is held for one write. A process that holds it longer has probably been suspended. The time doubles
/// with each conflict of the holder or the waiter, so that writers on a slow disk stop interrupting each other.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const MAXIMUM_CONFLICT_COUNT: u32 = 6;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The hexadecimal digits in the name of a temporary file. The first is the number of its writer's conflicts.
const TOKEN_LENGTH: usize = 16;

pub(super) enum CommitError {
    /// Another writer has deleted the temporary file. The file is unchanged by this one.
    Conflict,
    /// The file is unchanged.
    Unwritten(io::Error),
    /// Readers may see the new contents, but a power failure can restore the old ones.
    Unflushed(io::Error),
}

struct Lock(File);

impl Lock {
    /// Replaces the lock file of `path` with a copy if one writer has held it for too long.
    fn acquire(path: &Path, conflict_count: u32, wait_deadline: Option<Instant>) -> io::Result<Self> {
        let lock_path = path.with_added_extension("lock");
        let (mut start, mut holder_files) = (Instant::now(), None);
        let mut timeout = Duration::ZERO;
        let record_bytes = Vec::from_iter(matches!(lock_path.try_exists(), Ok(false)).then_some(NO_SEND_TAG));
        loop {
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(&lock_path);
            // Another user may own it. It is then replaced, because a write must update its record.
            let is_read_only = file.as_ref().is_err_and(is_permission_error);
            let file = match if is_read_only { File::open(&lock_path).or(file) } else { file } {
                Err(cause) if is_permission_error(&cause) => return Self::replace_file(path, conflict_count),
                file => file?,
            };
            // The standard library's method of this name always fails on Android.
            match FileExt::try_lock(&file) {
                Ok(()) if is_read_only => match Self::replace_file(path, conflict_count) {
                    Err(cause) if cause.kind() == io::ErrorKind::NotFound => wait_for_retry(wait_deadline)?,
                    result => return result,
                },
                Ok(()) => {
                    if !record_bytes.is_empty() && file.metadata().is_ok_and(|metadata| metadata.len() == 0) {
                        let _ = (&file).write_all(&record_bytes);
                    }
                    return Ok(Self(file));
                }
                Err(TryLockError::Error(cause)) => return Err(cause),
                Err(TryLockError::WouldBlock) => wait_for_retry(wait_deadline)?,
            }
            if start.elapsed() >= timeout {
                let files = list_temporary_files(path)?;
                timeout = LOCK_TIMEOUT * (1 << files.values().copied().fold(conflict_count, u32::max));
                let mut current_files = Some(files);
                if current_files == holder_files {
                    match Self::replace_file(path, conflict_count) {
                        // Another writer has deleted the copy.
                        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                            current_files = Some(BTreeMap::new());
                        }
                        result => return result,
                    }
                }
                (start, holder_files) = (Instant::now(), current_files);
            }
        }
    }

    /// Renames a locked copy over the lock file of `path`. The previous holder cannot commit once the copy is read.
    fn replace_file(path: &Path, conflict_count: u32) -> io::Result<Self> {
        let temporary_path = generate_temporary_path(path, conflict_count);
        let lock = Self(File::create_new(&temporary_path)?);
        let lock_path = path.with_added_extension("lock");
        let rename_copy = || {
            FileExt::try_lock(&lock.0)?;
            copy_file_access(&lock_path, &lock.0)?;
            remove_other_temporary_files(path, &temporary_path)?;
            match read_record_bytes(path) {
                // An empty record says that the state may have held any send.
                Err(cause) if is_permission_error(&cause) => {}
                bytes => (&lock.0).write_all(&bytes?)?,
            }
            fs::rename(&temporary_path, &lock_path)
        };
        rename_copy().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        Ok(lock)
    }

    /// Returns whether the locked file is no longer the lock file of `path`.
    fn is_replaced(&self, path: &Path) -> io::Result<bool> {
        let get_inode = |metadata| get_inode_and_change_time(&metadata)[0];
        match fs::metadata(path.with_added_extension("lock")) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(true),
            metadata => Ok(get_inode(metadata?) != get_inode(self.0.metadata()?)),
        }
    }
}

impl Drop for Lock {
    /// Closing the file does not release the lock while a forked child has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = FileExt::unlock(&self.0);
    }
}

pub(super) struct Replacement<'a> {
    path: &'a Path,
    temporary_path: PathBuf,
    temporary_file: File,
    lock: Lock,
}

impl<'a> Replacement<'a> {
    /// The caller must read the file at the absolute `path` only after this.
    pub(super) fn begin(
        path: &'a Path,
        conflict_count: u32,
        wait_deadline: Option<Instant>,
    ) -> io::Result<Self> {
        Self::begin_with_lock(path, conflict_count, Lock::acquire(path, conflict_count, wait_deadline)?)
    }

    fn begin_with_lock(path: &'a Path, conflict_count: u32, lock: Lock) -> io::Result<Self> {
        let temporary_path = generate_temporary_path(path, conflict_count);
        let temporary_file = File::create_new(&temporary_path)?;
        let replacement = Self { path, temporary_path, temporary_file, lock };
        remove_other_temporary_files(path, &replacement.temporary_path)?;
        if replacement.lock.is_replaced(path)? {
            // The stamp would go to an unlinked lock file, so `commit` must return `Conflict`.
            remove_if_present(&replacement.temporary_path)?;
        }
        Ok(replacement)
    }

    pub(super) fn get_lock_file(&self) -> &File {
        &self.lock.0
    }

    /// Returns the metadata of the new file, also after its rename.
    pub(super) fn read_metadata(&self) -> io::Result<fs::Metadata> {
        self.temporary_file.metadata()
    }

    pub(super) fn commit(&self, contents: &[u8]) -> Result<(), CommitError> {
        let directory = self.prepare_rename(contents).map_err(CommitError::Unwritten)?;
        match fs::rename(&self.temporary_path, self.path) {
            Ok(()) => {
                directory.map_or(Ok(()), |directory| directory.sync_all()).map_err(CommitError::Unflushed)
            }
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Err(CommitError::Conflict),
            Err(cause) if self.temporary_path.exists() => Err(CommitError::Unwritten(cause)),
            // A rename that fails with an I/O error can have taken effect.
            Err(cause) => Err(CommitError::Unflushed(cause)),
        }
    }

    /// Returns the directory to flush. Opening it after the rename could fail for lack of a descriptor.
    fn prepare_rename(&self, contents: &[u8]) -> io::Result<Option<File>> {
        copy_file_access(self.path, &self.temporary_file)?;
        (&self.temporary_file).write_all(contents)?;
        self.temporary_file.sync_all()?;
        self.path.parent().filter(|_| cfg!(unix)).map(File::open).transpose()
    }
}

impl Drop for Replacement<'_> {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.temporary_path);
    }
}

/// Sleeps until the next attempt to take a lock.
pub(super) fn wait_for_retry(wait_deadline: Option<Instant>) -> io::Result<()> {
    if wait_deadline.is_some_and(|deadline| Instant::now() >= deadline) {
        return Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "other writes have used up the call's strict timeout",
        ));
    }
    std::thread::sleep(LOCK_POLL_INTERVAL);
    Ok(())
}

fn is_permission_error(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::PermissionDenied
}

fn generate_temporary_path(path: &Path, conflict_count: u32) -> PathBuf {
    let token = u64::from(conflict_count) << 60 | create_generator().random::<u64>() >> 4;
    path.with_added_extension(format!("tmp{token:0TOKEN_LENGTH$x}"))
}

fn remove_other_temporary_files(path: &Path, temporary_path: &Path) -> io::Result<()> {
    let files = list_temporary_files(path)?;
    files.keys().filter(|path| *path != temporary_path).try_for_each(|path| remove_if_present(path))
}

/// Returns each with its writer's conflicts. Includes the name without a token, which the writers of formats 1 to 3 used.
fn list_temporary_files(path: &Path) -> io::Result<BTreeMap<PathBuf, u32>> {
    let prefix = path.with_added_extension("tmp");
    let mut paths = BTreeMap::new();
    for entry in fs::read_dir(path.parent().unwrap_or(path))? {
        let entry_path = entry?.path();
        let token =
            entry_path.as_os_str().as_encoded_bytes().strip_prefix(prefix.as_os_str().as_encoded_bytes());
        if token.is_some_and(|token| {
            matches!(token.len(), 0 | TOKEN_LENGTH) && token.iter().all(u8::is_ascii_hexdigit)
        }) {
            let conflict_count = token.and_then(|token| char::from(*token.first()?).to_digit(16));
            paths.insert(entry_path, conflict_count.unwrap_or(0).min(MAXIMUM_CONFLICT_COUNT));
        }
    }
    Ok(paths)
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writer_that_has_lost_its_lock_cannot_overwrite_its_successor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let other_path = path.with_added_extension("tmp.backup");
        fs::write(&other_path, "other").unwrap();
        let [suspended, successor] = [(); 2].map(|()| Replacement::begin(&path, 0, None).unwrap());
        assert!(successor.commit(b"new").is_ok());
        assert!(matches!(suspended.commit(b"stale"), Err(CommitError::Conflict)));
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert!(other_path.exists() && list_temporary_files(&path).unwrap().is_empty());
    }

    #[test]
    fn lock_takeover_alone_prevents_the_previous_holders_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let suspended = Replacement::begin(&path, 0, None).unwrap();
        let _successor = Lock::acquire(&path, 0, None).unwrap();
        assert!(matches!(suspended.commit(b"unstamped"), Err(CommitError::Conflict)));
        assert_eq!(read_record_bytes(&path).unwrap(), [NO_SEND_TAG]);
    }

    #[test]
    #[cfg(unix)]
    fn writer_that_begins_with_a_replaced_lock_file_cannot_commit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let [replaced_lock, _successor] = [(); 2].map(|()| Lock::acquire(&path, 0, None).unwrap());
        let writer = Replacement::begin_with_lock(&path, 0, replaced_lock).unwrap();
        assert!(matches!(writer.commit(b"unstamped"), Err(CommitError::Conflict)));
    }

    #[test]
    fn writer_that_has_had_conflicts_keeps_its_lock_longer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let slow_writer = Replacement::begin(&path, 3, None).unwrap();
        assert!(Replacement::begin(&path, 0, Some(Instant::now() + LOCK_TIMEOUT * 3 / 2)).is_err());
        assert!(slow_writer.commit(b"new").is_ok());
    }

    #[cfg(unix)]
    fn create_lock_file(path: &Path, mode: u32) -> File {
        let file = File::create_new(path.with_added_extension("lock")).unwrap();
        (&file).write_all(&[NO_SEND_TAG]).unwrap();
        file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
        file
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn lock_file_without_write_permission_is_replaced_with_a_writable_one() {
        use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
        // Modes then apply to this thread also as root.
        let sets = CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
        set_capabilities(None, sets).unwrap();
        for (mode, expected_length) in [(0o444, 1), (0, 0)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("wallet.state");
            create_lock_file(&path, mode);
            let writer = Replacement::begin(&path, 0, None).unwrap();
            assert_eq!(writer.get_lock_file().metadata().unwrap().len(), expected_length);
            writer.get_lock_file().write_all(b"record").unwrap();
            assert!(writer.commit(b"new").is_ok());
        }
    }

    #[test]
    #[cfg(unix)]
    fn lock_takeover_keeps_the_mode() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let expected_permissions = create_lock_file(&path, 0o760).metadata().unwrap().permissions();
        let lock = Lock::replace_file(&path, 0).unwrap();
        assert_eq!(lock.0.metadata().unwrap().permissions(), expected_permissions);
    }

    #[test]
    fn copy_of_the_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("wallet.state");
        let _inherited_file = Lock::acquire(&path, 0, None).unwrap().0.try_clone().unwrap();
        FileExt::try_lock(&File::open(path.with_added_extension("lock")).unwrap()).unwrap();
    }
}
