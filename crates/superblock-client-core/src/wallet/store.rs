//! Drives a [`StateTracker`] on a [`Storage`], for all threads of one client.

use std::{
    io,
    path::Path,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
};

use rand::Rng;
use superblock_chain::Consensus;

use super::{ClientError, DeadlineCheck, ProcessLocal, Storage, create_generator, process_local::lock_mutex};
use crate::{
    state::{FORMAT_VERSION, FormatError, ListPublisher, SendLedger, SignedList, State, StateTracker},
    sync::StoredChain,
};

/// A write fails if so many others overtake it.
const MAXIMUM_CONFLICT_COUNT: usize = 10_000;

type Update<'a> = dyn Fn(&mut State, &mut SendLedger) + Send + 'a;

pub(crate) enum FileContents {
    Missing,
    Corrupt,
    Valid(Box<State>),
}

pub(crate) struct Store<S> {
    pub(crate) storage: Arc<S>,
    consensus: Consensus,
    pub(crate) publisher: Option<ListPublisher>,
    /// It stays locked during a load, so that it never returns to older contents.
    memory: ProcessLocal<Mutex<Memory>>,
}

#[derive(Clone)]
struct Memory {
    tracker: StateTracker,
    /// The list of this client's last save, which may have failed.
    peer_list: Option<SignedList>,
    /// Whether the storage may have the bytes of a failed swap. They need not be durable, and a second flush proves nothing.
    needs_rewrite: bool,
}

/// The result of a load that a write may replace.
struct Loaded {
    bytes: Option<Vec<u8>>,
    index_bytes: Option<Vec<u8>>,
    /// The cause, if `bytes` are corrupt.
    corruption: Option<String>,
}

impl Memory {
    fn new(path: &Path, consensus: &Consensus) -> Self {
        let storage_name = format!("state file {}", path.display());
        Self {
            tracker: StateTracker::new(consensus.clone(), storage_name, create_generator().random()),
            peer_list: None,
            needs_rewrite: false,
        }
    }
}

impl<S: Storage> Store<S> {
    pub(crate) fn new(storage: Arc<S>, consensus: Consensus, publisher: Option<ListPublisher>) -> Self {
        let memory = ProcessLocal::new(Mutex::new(Memory::new(storage.get_path(), &consensus)));
        Self { storage, consensus, publisher, memory }
    }

    fn lock_memory(&self) -> MutexGuard<'_, Memory> {
        let memory = self.memory.get_or_inherit(|parent| {
            let memory = parent.try_lock().map(|memory| memory.clone());
            Mutex::new(memory.unwrap_or_else(|_| Memory::new(self.storage.get_path(), &self.consensus)))
        });
        lock_mutex(memory)
    }

    pub(crate) fn create_access_error(&self, cause: io::Error) -> ClientError {
        ClientError::StateAccess { path: self.storage.get_path().to_owned(), cause }
    }

    fn load_into(&self, tracker: &mut StateTracker) -> Result<Loaded, ClientError> {
        let index_bytes = self.storage.load_index().map_err(|cause| self.create_access_error(cause))?;
        let bytes = self.storage.load().map_err(|cause| self.create_access_error(cause))?;
        let (path, expected_genesis_hash) =
            (self.storage.get_path().to_owned(), self.consensus.genesis().hash);
        match tracker.handle_load(bytes.as_deref(), index_bytes.as_deref()) {
            Ok(()) => Ok(Loaded { bytes, index_bytes, corruption: None }),
            Err(FormatError::Corrupt(cause)) => Ok(Loaded { bytes, index_bytes, corruption: Some(cause) }),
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
            Loaded { corruption: Some(_), .. } => FileContents::Corrupt,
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
            Some(cause) => Err(ClientError::StateCorrupt { path: self.storage.get_path().to_owned(), cause }),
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
        let memory = self.lock_memory();
        memory.needs_rewrite || memory.tracker.has_unsaved_changes()
    }

    /// Stores `state` with the changes that other processes have made since the file held `base`, and
    /// returns what it stored.
    pub(crate) async fn save_state(
        self: &Arc<Self>,
        state: State,
        base: State,
        check_deadline: DeadlineCheck,
    ) -> Result<State, ClientError> {
        self.lock_memory().peer_list.clone_from(&state.peer_list);
        let publisher = self.publisher;
        let merge_state = move |current: &mut State, _: &mut SendLedger| {
            let mut merged = state.clone();
            merged.merge_changes(&base, current, publisher);
            current.clone_from(&merged);
            merged
        };
        self.run_write(check_deadline, merge_state).await
    }

    /// Runs [`Self::update_contents`] by [`Storage::run_write`].
    pub(crate) async fn run_write<R: Send + 'static>(
        self: &Arc<Self>,
        check_deadline: DeadlineCheck,
        update: impl Fn(&mut State, &mut SendLedger) -> R + Send + 'static,
    ) -> Result<R, ClientError> {
        let result = Arc::new(Mutex::new(None));
        let (store, check, slot) = (self.clone(), check_deadline.clone(), result.clone());
        let update: Box<Update<'_>> =
            Box::new(move |state, ledger| *lock_mutex(&slot) = Some(update(state, ledger)));
        let write = self
            .storage
            .clone()
            .run_write(check_deadline, async move || store.update_contents(check, &update).await);
        write.await.map_err(|cause| self.create_access_error(cause))??;
        Ok(lock_mutex(&result).take().expect("the write has applied the update"))
    }

    /// Runs [`Self::update_contents`] by [`Storage::run_write_now`].
    pub(crate) fn run_write_now(
        self: &Arc<Self>,
        check_deadline: DeadlineCheck,
        update: impl Fn(&mut State, &mut SendLedger) + Send + 'static,
    ) {
        let (store, check) = (self.clone(), check_deadline.clone());
        self.storage
            .clone()
            .run_write_now(check_deadline, async move || _ = store.update_contents(check, &update).await);
    }

    /// Like [`Self::stage_update`], once the earlier writes have ended. It then tries to store any change.
    pub(crate) fn stage_after_writes(
        self: &Arc<Self>,
        update: impl FnOnce(&mut SendLedger) + Send + 'static,
    ) {
        let (store, check_deadline): (_, DeadlineCheck) = (self.clone(), Arc::new(|| Ok(())));
        self.storage.clone().run_write_now(check_deadline.clone(), async move || {
            store.stage_update(update);
            if store.has_unsaved_changes() {
                let _ = store.update_contents(check_deadline, &|_, _| ()).await;
            }
        });
    }

    /// Applies the unsaved changes and `update` to the current contents, so that no process can undo another's change.
    /// After an error, later reads show the update if the storage has it.
    #[expect(clippy::await_holding_lock, reason = "the guard is dropped before the await")]
    async fn update_contents(
        &self,
        check_deadline: DeadlineCheck,
        mut update: &Update<'_>,
    ) -> Result<(), ClientError> {
        let create_error = |cause| self.create_access_error(cause);
        for _ in 0..MAXIMUM_CONFLICT_COUNT {
            let mut memory = self.lock_memory();
            let Loaded { bytes: old_bytes, index_bytes, corruption } = self.load_into(&mut memory.tracker)?;
            if let Some(corrupt_bytes) = corruption.and(old_bytes.as_ref()) {
                self.storage.back_up_corruption(corrupt_bytes).map_err(create_error)?;
            }
            let (snapshot, ()) = memory.tracker.prepare_write(update);
            let (expected, bytes) = (old_bytes.as_deref(), snapshot.get_bytes());
            let result = if expected == Some(bytes) && !memory.needs_rewrite {
                self.storage.flush_state().map(|()| true)
            } else {
                // A blocking storage is ready at once, so no other thread loads the new bytes before `finish_write`.
                let mut swap = pin!(self.storage.compare_and_swap(expected, bytes));
                match swap.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Ready(result) => result,
                    Poll::Pending => {
                        drop(memory);
                        let result = swap.await;
                        memory = self.lock_memory();
                        result
                    }
                }
            };
            memory.needs_rewrite |= result.is_err()
                && self.storage.load().ok().is_none_or(|stored| stored.as_deref() == Some(bytes));
            if result.map_err(create_error)? {
                memory.needs_rewrite = false;
                memory.tracker.finish_write(snapshot);
                let Some(index) = memory.tracker.prepare_index() else { return Ok(()) };
                drop(memory);
                if self.storage.swap_index(index_bytes.as_deref(), &index).await.map_err(create_error)? {
                    return Ok(());
                }
                // The index that has won can be that of an older state.
                update = &|_, _| ();
            }
            check_deadline().map_err(create_error)?;
        }
        Err(create_error(io::Error::other(format!(
            "other processes overtook {MAXIMUM_CONFLICT_COUNT} writes"
        ))))
    }
}

/// Stores `chain` as if a client had adopted and reported it, unless `storage` holds a heavier chain.
pub async fn import_chain(
    storage: Arc<impl Storage>,
    consensus: &Consensus,
    chain: StoredChain,
) -> Result<(), ClientError> {
    let replace_chain = |state: &mut State, ledger: &mut SendLedger| {
        if !ledger.is_heavier_than(Some(&chain)) {
            ledger.replace_chain(&chain, None);
            (state.chain, ledger.tip_notice) = (Some(chain.clone()), None);
        }
    };
    Store::new(storage, consensus.clone(), None).update_contents(Arc::new(|| Ok(())), &replace_chain).await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use futures_lite::future::{Boxed, block_on, poll_once, ready, yield_now};
    use superblock_chain::Parameters;

    use super::*;

    /// Its swaps are asynchronous.
    #[derive(Default)]
    struct TestStorage {
        bytes: Mutex<Option<Vec<u8>>>,
        /// Whether it loses each swap to another process.
        is_contended: AtomicBool,
        /// Whether each swap fails after it has replaced the bytes.
        fails_flush: AtomicBool,
    }

    impl Storage for TestStorage {
        fn get_path(&self) -> &Path {
            Path::new("test")
        }

        fn load(&self) -> io::Result<Option<Vec<u8>>> {
            Ok(self.bytes.lock().unwrap().clone())
        }

        async fn compare_and_swap(&self, _: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
            yield_now().await;
            yield_now().await;
            let is_contended = self.is_contended.load(Ordering::Relaxed);
            if !is_contended {
                *self.bytes.lock().unwrap() = Some(bytes.to_vec());
            }
            match self.fails_flush.load(Ordering::Relaxed) {
                true => Err(io::Error::other("the flush has failed")),
                false => Ok(!is_contended),
            }
        }

        fn load_index(&self) -> io::Result<Option<Vec<u8>>> {
            Ok(None)
        }

        async fn swap_index(&self, _: Option<&[u8]>, _: &[u8]) -> io::Result<bool> {
            unreachable!("it has no sends")
        }

        fn back_up_corruption(&self, _: &[u8]) -> io::Result<()> {
            unreachable!("its bytes are valid")
        }

        fn run_write<R: Send + 'static>(
            self: Arc<Self>,
            _: DeadlineCheck,
            write: impl AsyncFnOnce() -> R,
        ) -> Boxed<io::Result<R>> {
            Box::pin(ready(Ok(block_on(write()))))
        }

        fn run_write_now(self: Arc<Self>, _: DeadlineCheck, write: impl AsyncFnOnce()) {
            block_on(write());
        }
    }

    fn create_store() -> Arc<Store<TestStorage>> {
        Arc::new(Store::new(Arc::default(), Consensus::new(Parameters::default()).unwrap(), None))
    }

    #[test]
    fn deadline_or_conflict_limit_ends_a_contended_write() {
        let store = create_store();
        let describe_write = |check: DeadlineCheck| {
            block_on(store.run_write(check, |_, _| ()))
                .map_or_else(|error| error.to_string(), |()| "ok".into())
        };
        let expired: DeadlineCheck = Arc::new(|| Err(io::Error::other("strict timeout")));
        store.storage.is_contended.store(true, Ordering::Relaxed);
        assert!(describe_write(expired.clone()).ends_with("strict timeout"));
        assert!(describe_write(Arc::new(|| Ok(()))).ends_with("overtook 10000 writes"));
        store.storage.is_contended.store(false, Ordering::Relaxed);
        assert_eq!(describe_write(expired), "ok");
    }

    #[test]
    fn bytes_of_a_failed_flush_are_written_again() {
        let store = create_store();
        for fails_flush in [true, true, false] {
            store.storage.fails_flush.store(fails_flush, Ordering::Relaxed);
            let result = block_on(store.run_write(Arc::new(|| Ok(())), |_, _| ()));
            assert_eq!((result.is_err(), store.has_unsaved_changes()), (fails_flush, fails_flush));
        }
    }

    #[test]
    fn update_that_is_staged_during_an_asynchronous_swap_remains_unsaved() {
        let store = create_store();
        store.stage_update(|ledger| ledger.state_recovery = Some("before".into()));
        let mut write = pin!(store.update_contents(Arc::new(|| Ok(())), &|_, _| ()));
        assert!(block_on(poll_once(&mut write)).is_none());
        store.stage_update(|ledger| ledger.state_recovery = None);
        block_on(write).unwrap();
        assert_eq!((store.read_ledger().unwrap().state_recovery, store.has_unsaved_changes()), (None, true));
    }
}
