//! A state file that several processes may share. Readers take no lock.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use fs4::{FileExt, TryLockError};
use superblock_chain::Consensus;
use superblock_wire::follow_links;

use super::{
    Sends, State,
    chain_fields::FormatError,
    format::{FORMAT_VERSION, decode_state, encode_state},
};
use crate::ClientError;

/// A longer file is read only this far, and so fails its checksum.
const MAXIMUM_READ_BYTES: u64 = 4 << 20;
/// The lock is held for one write. A process that holds it longer has been suspended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
pub(crate) enum FileContents {
    Missing,
    /// With the cause.
    Corrupt(String),
    Valid(Box<State>),
}

#[derive(Debug)]
pub(crate) struct StateFile {
    path: PathBuf,
    consensus: Consensus,
    cache: Mutex<Option<Cache>>,
}

/// The last valid bytes read or written, so that an unchanged file's proof is verified only once, and the
/// sends survive the loss of the file.
#[derive(Debug)]
struct Cache {
    bytes: Vec<u8>,
    state: State,
    sends: Sends,
}

impl StateFile {
    /// Creates the file's directory if it is missing.
    pub(crate) fn open(path: &Path, consensus: Consensus) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::StateAccess { path: path.to_owned(), cause };
        let path = follow_links(path).map_err(create_error)?;
        path.parent().map_or(Ok(()), fs::create_dir_all).map_err(create_error)?;
        Ok(Self { path, consensus, cache: Mutex::new(None) })
    }

    pub(crate) fn read_contents(&self) -> Result<FileContents, ClientError> {
        self.read_into_cache(&mut self.lock_cache())
    }

    /// The cache stays locked during the read, so that it never returns to older contents.
    fn read_into_cache(&self, cache: &mut Option<Cache>) -> Result<FileContents, ClientError> {
        let mut bytes = Vec::new();
        match File::open(&self.path).and_then(|file| file.take(MAXIMUM_READ_BYTES).read_to_end(&mut bytes)) {
            Ok(_) => self.decode_with_cache(bytes, cache),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(FileContents::Missing),
            Err(cause) => Err(self.create_access_error(cause)),
        }
    }

    fn lock_cache(&self) -> MutexGuard<'_, Option<Cache>> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn decode_with_cache(
        &self,
        bytes: Vec<u8>,
        cache: &mut Option<Cache>,
    ) -> Result<FileContents, ClientError> {
        if let Some(Cache { state, .. }) = cache.as_ref().filter(|cache| cache.bytes == bytes) {
            return Ok(FileContents::Valid(state.clone().into()));
        }
        let path = self.path.clone();
        match decode_state(&bytes, &self.consensus) {
            Ok((state, sends)) => {
                Ok(FileContents::Valid(cache.insert(Cache { bytes, state, sends }).state.clone().into()))
            }
            Err(FormatError::Corrupt(cause)) => {
                Ok(FileContents::Corrupt(format!("state file {} was corrupt: {cause}", path.display())))
            }
            Err(FormatError::Version(version)) => {
                Err(ClientError::StateVersion { path, version, supported_version: FORMAT_VERSION })
            }
            Err(FormatError::Network(genesis_hash)) => {
                let expected_genesis_hash = self.consensus.genesis().hash;
                Err(ClientError::StateNetwork { path, genesis_hash, expected_genesis_hash })
            }
        }
    }

    pub(crate) fn read_sends(&self) -> Result<Sends, ClientError> {
        self.read_contents()?;
        Ok(self.lock_cache().as_ref().map(|cache| cache.sends.clone()).unwrap_or_default())
    }

    /// Stores `state` with the changes that other processes have made since the file held `base`, and
    /// returns what it stored.
    pub(crate) fn save_state(&self, mut state: State, base: &State) -> Result<State, ClientError> {
        self.update_contents(|current, _| {
            state.merge_changes(base, current);
            current.clone_from(&state);
            state
        })
    }

    /// Applies `update` to the file's current sends, so that no process can undo another's change.
    pub(crate) fn update_sends<R>(&self, update: impl FnOnce(&mut Sends) -> R) -> Result<R, ClientError> {
        self.update_contents(|_, sends| update(sends))
    }

    /// Applies `update` to the last valid contents under the lock, and replaces the file atomically. A corrupt
    /// file is renamed, in case the path named some other file by mistake.
    fn update_contents<R>(&self, update: impl FnOnce(&mut State, &mut Sends) -> R) -> Result<R, ClientError> {
        let create_error = |cause| self.create_access_error(cause);
        let _lock = self.acquire_lock().map_err(create_error)?;
        let permissions = fs::metadata(&self.path).ok().map(|metadata| metadata.permissions());
        let mut cache = self.lock_cache();
        let contents = self.read_into_cache(&mut cache)?;
        if matches!(contents, FileContents::Corrupt(_)) {
            fs::rename(&self.path, self.get_sibling("corrupt")).map_err(create_error)?;
        }
        let (mut state, mut sends) =
            cache.as_ref().map(|cache| (cache.state.clone(), cache.sends.clone())).unwrap_or_default();
        let result = update(&mut state, &mut sends);
        let bytes = encode_state(&state, &sends, &self.consensus);
        if !matches!(contents, FileContents::Valid(_))
            || cache.as_ref().is_none_or(|cache| cache.bytes != bytes)
        {
            self.replace_file(&bytes, permissions).map_err(create_error)?;
            *cache = Some(Cache { bytes, state, sends });
        }
        Ok(result)
    }

    /// The lock ends when the returned file is closed, even if the process is killed.
    fn acquire_lock(&self) -> io::Result<File> {
        let (file, start) = (File::create(self.get_sibling("lock"))?, Instant::now());
        loop {
            // The standard library's method of this name always fails on Android.
            match FileExt::try_lock(&file) {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(cause)) => return Err(cause),
                Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_TIMEOUT => {
                    return Err(io::Error::other(format!(
                        "another process held its lock for {LOCK_TIMEOUT:?}"
                    )));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        }
    }

    /// The temporary name is fixed, unlike `write_atomically`'s, so that killed writers leave at
    /// most one file behind.
    fn replace_file(&self, contents: &[u8], permissions: Option<fs::Permissions>) -> io::Result<()> {
        let temporary_path = self.get_sibling("tmp");
        // A leftover file can be read-only. If it cannot be removed, the next call reports that.
        let _ = fs::remove_file(&temporary_path);
        let mut file = OpenOptions::new().write(true).create_new(true).open(&temporary_path)?;
        permissions.map_or(Ok(()), |permissions| file.set_permissions(permissions))?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.path)?;
        self.path
            .parent()
            .filter(|_| cfg!(unix))
            .map_or(Ok(()), |directory| File::open(directory)?.sync_all())
    }

    fn get_sibling(&self, extension: &str) -> PathBuf {
        self.path.with_added_extension(extension)
    }

    pub(crate) fn create_access_error(&self, cause: io::Error) -> ClientError {
        ClientError::StateAccess { path: self.path.clone(), cause }
    }
}
