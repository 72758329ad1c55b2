//! Drives a [`StateTracker`] on a [`Storage`], for all threads of one client.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError, TryLockError},
    time::{Duration, Instant},
};

use superblock_chain::Consensus;
use superblock_client_core::{
    state::{FORMAT_VERSION, FormatError, ListPublisher, SendLedger, SignedList, State, StateTracker},
    sync::StoredChain,
};
use superblock_net::follow_links;

use super::file_storage::{FileStorage, Storage};
use crate::{ClientError, ProcessLocal};

/// A write fails if so many others overtake it.
const MAXIMUM_CONFLICT_COUNT: usize = 10_000;
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) enum FileContents {
    Missing,
    /// With the description.
    Corrupt(String),
    Valid(Box<State>),
}

pub(crate) struct StateFile {
    path: PathBuf,
    storage: Box<dyn Storage>,
    consensus: Consensus,
    pub(crate) publisher: Option<ListPublisher>,
    locks: ProcessLocal<Locks>,
}

struct Locks {
    /// The writers of this client queue here, so that a reader waits for at most one of them.
    writer: Mutex<()>,
    /// It stays locked during a load, so that it never returns to older contents.
    memory: Mutex<Memory>,
}

#[derive(Clone)]
struct Memory {
    tracker: StateTracker,
    /// The list of this client's last save, which may have failed.
    peer_list: Option<SignedList>,
}

/// The result of a load that a write may replace.
struct Loaded {
    bytes: Option<Vec<u8>>,
    /// The cause, if `bytes` are corrupt.
    corruption: Option<String>,
}

impl Locks {
    fn new(memory: Memory) -> Self {
        Self { writer: Mutex::new(()), memory: Mutex::new(memory) }
    }
}

impl Memory {
    fn new(path: &Path, consensus: &Consensus) -> Self {
        let storage_name = format!("state file {}", path.display());
        Self { tracker: StateTracker::new(consensus.clone(), storage_name), peer_list: None }
    }
}

fn check_deadline(wait_deadline: Option<Instant>) -> io::Result<()> {
    if wait_deadline.is_some_and(|deadline| Instant::now() >= deadline) {
        return Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "other writes have used up the call's strict timeout",
        ));
    }
    Ok(())
}

impl StateFile {
    /// Creates the file's directory if it is missing.
    pub(crate) fn open(
        path: &Path,
        consensus: Consensus,
        publisher: Option<ListPublisher>,
    ) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::StateAccess { path: path.to_owned(), cause };
        let storage = FileStorage { path: follow_links(path).map_err(create_error)? };
        storage.create_directory().map_err(create_error)?;
        let locks = ProcessLocal::new(Locks::new(Memory::new(&storage.path, &consensus)));
        Ok(Self { path: storage.path.clone(), storage: Box::new(storage), consensus, publisher, locks })
    }

    fn get_locks(&self) -> &Locks {
        self.locks.get_or_inherit(|parent| {
            let memory = parent.memory.try_lock().map(|memory| memory.clone());
            Locks::new(memory.unwrap_or_else(|_| Memory::new(&self.path, &self.consensus)))
        })
    }

    fn lock_writer(&self, wait_deadline: Option<Instant>) -> io::Result<MutexGuard<'_, ()>> {
        let writer = &self.get_locks().writer;
        while wait_deadline.is_some() {
            match writer.try_lock() {
                Ok(guard) => return Ok(guard),
                Err(TryLockError::Poisoned(error)) => return Ok(error.into_inner()),
                Err(TryLockError::WouldBlock) => check_deadline(wait_deadline)?,
            }
            std::thread::sleep(WRITER_POLL_INTERVAL);
        }
        Ok(writer.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn lock_memory(&self) -> MutexGuard<'_, Memory> {
        self.get_locks().memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn create_access_error(&self, cause: io::Error) -> ClientError {
        ClientError::StateAccess { path: self.path.clone(), cause }
    }

    fn load_into(&self, tracker: &mut StateTracker) -> Result<Loaded, ClientError> {
        let bytes = self.storage.load().map_err(|cause| self.create_access_error(cause))?;
        let (path, expected_genesis_hash) = (self.path.clone(), self.consensus.genesis().hash);
        match tracker.handle_load(bytes.as_deref()) {
            Ok(()) => Ok(Loaded { bytes, corruption: None }),
            Err(FormatError::Corrupt(cause)) => Ok(Loaded { bytes, corruption: Some(cause) }),
            Err(FormatError::Version(version)) => {
                Err(ClientError::StateVersion { path, version, supported_version: FORMAT_VERSION })
            }
            Err(FormatError::Network(genesis_hash)) => {
                Err(ClientError::StateNetwork { path, genesis_hash, expected_genesis_hash })
            }
        }
    }

    pub(crate) fn read_contents(&self) -> Result<FileContents, ClientError> {
        let tracker = &mut self.lock_memory().tracker;
        Ok(match self.load_into(tracker)? {
            Loaded { corruption: Some(cause), .. } => {
                FileContents::Corrupt(tracker.describe_loss(Some(&cause)))
            }
            Loaded { bytes: None, .. } => FileContents::Missing,
            _ => FileContents::Valid(tracker.get_state().into()),
        })
    }

    /// Returns the last valid contents, with this client's list if that is newer.
    pub(crate) fn read_latest_state(&self) -> State {
        let mut memory = self.lock_memory();
        let _ = self.load_into(&mut memory.tracker);
        let mut state = memory.tracker.get_state();
        let lists = [memory.peer_list.clone(), state.peer_list].into_iter().flatten();
        state.peer_list = lists.max_by_key(|list| list.get_rank(self.publisher));
        state
    }

    /// Returns the file's ledger with the unsaved changes. Fails if the file is corrupt.
    pub(crate) fn read_ledger(&self) -> Result<SendLedger, ClientError> {
        let tracker = &mut self.lock_memory().tracker;
        match self.load_into(tracker)?.corruption {
            Some(cause) => Err(ClientError::StateCorrupt { path: self.path.clone(), cause }),
            None => Ok(tracker.build_ledger()),
        }
    }

    /// Applies `update` in memory, to the last valid contents if the file is unreadable. The next write stores it.
    pub(crate) fn stage_update<R>(&self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        let tracker = &mut self.lock_memory().tracker;
        let _ = self.load_into(tracker);
        tracker.stage_update(update)
    }

    pub(crate) fn has_unsaved_changes(&self) -> bool {
        self.lock_memory().tracker.has_unsaved_changes()
    }

    /// Stores `state` with the changes that other processes have made since the file held `base`, and
    /// returns what it stored.
    pub(crate) fn save_state(
        &self,
        state: State,
        base: &State,
        wait_deadline: Option<Instant>,
    ) -> Result<State, ClientError> {
        self.lock_memory().peer_list.clone_from(&state.peer_list);
        self.update_contents(wait_deadline, |current, _| {
            let mut merged = state.clone();
            merged.merge_changes(base, current, self.publisher);
            current.clone_from(&merged);
            merged
        })
    }

    /// Applies the unsaved changes and `update` to the current contents, so that no process can undo another's change.
    /// After an error, later reads show the update if the file has it. `wait_deadline` limits the wait for other writes.
    pub(crate) fn update_contents<R>(
        &self,
        wait_deadline: Option<Instant>,
        update: impl Fn(&mut State, &mut SendLedger) -> R,
    ) -> Result<R, ClientError> {
        let create_error = |cause| self.create_access_error(cause);
        let _writer = self.lock_writer(wait_deadline).map_err(create_error)?;
        for _ in 0..MAXIMUM_CONFLICT_COUNT {
            let tracker = &mut self.lock_memory().tracker;
            let Loaded { bytes: old_bytes, corruption } = self.load_into(tracker)?;
            if let Some(corrupt_bytes) = corruption.and(old_bytes.as_ref()) {
                self.storage.back_up_corruption(corrupt_bytes).map_err(create_error)?;
            }
            let (snapshot, result) = tracker.prepare_write(&update);
            let (expected, bytes) = (old_bytes.as_deref(), snapshot.get_bytes());
            if expected == Some(bytes)
                || self.storage.compare_and_swap(expected, bytes).map_err(create_error)?
            {
                tracker.finish_write(snapshot);
                return Ok(result);
            }
            check_deadline(wait_deadline).map_err(create_error)?;
        }
        Err(create_error(io::Error::other(format!(
            "other processes overtook {MAXIMUM_CONFLICT_COUNT} writes"
        ))))
    }
}

/// Stores `chain` at `path` as if a client had adopted and reported it, unless the file holds a heavier chain.
/// No later sync adopts less work, so `chain` must come from a trusted source.
pub fn import_chain(path: &Path, consensus: &Consensus, chain: StoredChain) -> Result<(), ClientError> {
    StateFile::open(path, consensus.clone(), None)?.update_contents(None, |state, ledger| {
        if !ledger.is_heavier_than(Some(&chain)) {
            ledger.replace_chain(&chain, None);
            (state.chain, ledger.tip_notice) = (Some(chain.clone()), None);
        }
    })
}

#[cfg(test)]
mod tests {
    use superblock_wire::{NetworkFile, TextFile};

    use super::*;

    /// Loses each swap to another process.
    struct ContendedStorage;

    impl Storage for ContendedStorage {
        fn load(&self) -> io::Result<Option<Vec<u8>>> {
            Ok(None)
        }

        fn compare_and_swap(&self, _: Option<&[u8]>, _: &[u8]) -> io::Result<bool> {
            Ok(false)
        }

        fn back_up_corruption(&self, _: &[u8]) -> io::Result<()> {
            unreachable!("it has no bytes")
        }
    }

    #[test]
    fn strict_timeout_ends_the_wait_for_other_writers() {
        let text = include_str!("../../tests/fixtures/release-0.4.0.toml").to_owned();
        let consensus = NetworkFile::parse(&TextFile::new(Path::new("network"), text)).unwrap().consensus;
        let directory = tempfile::tempdir().unwrap();
        let mut file = StateFile::open(&directory.path().join("state"), consensus, None).unwrap();
        let describe_write = |file: &StateFile, wait_deadline| {
            file.update_contents(wait_deadline, |_, _| ())
                .map_or_else(|error| error.to_string(), |()| "ok".into())
        };
        let writer = file.lock_writer(None).unwrap();
        assert!(describe_write(&file, Some(Instant::now())).ends_with("strict timeout"));
        drop(writer);
        assert_eq!(describe_write(&file, Some(Instant::now())), "ok");
        file.storage = Box::new(ContendedStorage);
        assert!(describe_write(&file, Some(Instant::now())).ends_with("strict timeout"));
        assert!(describe_write(&file, None).ends_with("overtook 10000 writes"));
    }
}
