//! A state file that several processes may share. Readers take no lock.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError, TryLockError},
    time::Instant,
};

use superblock_chain::{Consensus, Hash};
use superblock_net::follow_links;

use super::{
    LedgerChanges, ListPublisher, SendLedger, Sends, SignedList, State,
    chain_fields::FormatError,
    format::{FORMAT_VERSION, decode_state, encode_state, is_same_version},
    replacement::{CommitError, MAXIMUM_CONFLICT_COUNT, Replacement, remove_if_present, wait_for_retry},
    send_record::{FileStamp, SendRecord, has_empty_record, read_send_record, write_send_record},
};
use crate::{ClientError, ProcessLocal, SendStatus};

/// A longer file is read only this far, and so fails its checksum.
const MAXIMUM_READ_BYTES: u64 = 4 << 20;
/// A file counts as a copy if other writers overtake so many reads in a row.
const MAXIMUM_READ_COUNT: usize = 16;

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
    pub(crate) publisher: Option<ListPublisher>,
    locks: ProcessLocal<Locks>,
}

#[derive(Debug, Default)]
struct Locks {
    /// The writers of this client wait here, and not for the lock file.
    writer: Mutex<()>,
    /// It stays locked during a read, so that it never returns to older contents.
    memory: Mutex<Memory>,
}

#[derive(Clone, Debug, Default)]
struct Memory {
    cache: Option<Cache>,
    /// The cause, if the last read found the file corrupt.
    corruption: Option<String>,
    /// Whether the last read found no file, although there has been one.
    is_deleted: bool,
    /// Whether the last read found only the lock file of an earlier release.
    may_be_deleted: bool,
    /// The stamp of the last file that was known to be the result of the latest write.
    stamp: Option<FileStamp>,
    /// The lock file's record, if the last file that was read does not match it, and so may be an older copy.
    mismatched_record: Option<SendRecord>,
    /// What this client has learned, and the next write stores.
    unsaved: LedgerChanges,
    /// The list of this client's last save, which may have failed.
    peer_list: Option<SignedList>,
}

/// The last valid bytes read or written, so that an unchanged file's proof is verified only once, and the
/// sends survive the loss of the file.
#[derive(Clone, Debug)]
struct Cache {
    bytes: Vec<u8>,
    /// Whether the file has lost some of `sends`.
    needs_save: bool,
    state: State,
    sends: Sends,
}

impl StateFile {
    /// Creates the file's directory if it is missing.
    pub(crate) fn open(
        path: &Path,
        consensus: Consensus,
        publisher: Option<ListPublisher>,
    ) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::StateAccess { path: path.to_owned(), cause };
        let path = follow_links(path).map_err(create_error)?;
        create_parent_directory(&path).map_err(create_error)?;
        Ok(Self { path, consensus, publisher, locks: ProcessLocal::new(Locks::default()) })
    }

    pub(crate) fn read_contents(&self) -> Result<FileContents, ClientError> {
        self.read_into_memory(&mut self.lock_memory())
    }

    /// Returns the last valid contents, with this client's list if that is newer.
    pub(crate) fn read_latest_state(&self) -> State {
        let mut memory = self.lock_memory();
        let _ = self.read_into_memory(&mut memory);
        let mut state = memory.cache.as_ref().map(|cache| cache.state.clone()).unwrap_or_default();
        let lists = [memory.peer_list.clone(), state.peer_list].into_iter().flatten();
        state.peer_list = lists.max_by_key(|list| list.get_rank(self.publisher));
        state
    }

    fn read_into_memory(&self, memory: &mut Memory) -> Result<FileContents, ClientError> {
        let mut bytes = Vec::new();
        let read = self.read_and_check_stamp(&mut bytes, memory);
        (memory.corruption, memory.is_deleted) = (None, false);
        let contents = match read {
            Ok(()) => self.decode_with_cache(&bytes, memory)?,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => FileContents::Missing,
            Err(cause) => return Err(self.create_access_error(cause)),
        };
        // Another process may have written its first state and the record since the read.
        memory.is_deleted = matches!(contents, FileContents::Missing)
            && (memory.cache.is_some()
                || (read_send_record(&self.path).has_held_send && !self.path.exists()));
        memory.may_be_deleted = matches!(contents, FileContents::Missing) && has_empty_record(&self.path);
        let is_lost = !matches!(contents, FileContents::Valid(_));
        if let Some(cache) = memory.cache.as_mut().filter(|_| is_lost) {
            if is_same_version(&cache.bytes, &bytes) {
                cache.sends.prevent_discards(|_| true);
            } else {
                cache.sends.evict_discardable_sends();
                cache.sends.disable_resends(&read_send_record(&self.path).withdrawn_ids);
            }
            cache.needs_save = true;
        }
        Ok(contents)
    }

    /// Reads the file into `bytes`. A mismatch with the lock file counts once it repeats, because a write can come
    /// between the reads of the two files.
    fn read_and_check_stamp(&self, bytes: &mut Vec<u8>, memory: &mut Memory) -> io::Result<()> {
        let mut mismatch = None;
        for _ in 0..MAXIMUM_READ_COUNT {
            bytes.clear();
            let metadata = File::open(&self.path).and_then(|file| {
                (&file).take(MAXIMUM_READ_BYTES).read_to_end(bytes)?;
                file.metadata()
            })?;
            let stamp = Some(FileStamp::new(bytes, &metadata));
            let record = (memory.stamp != stamp).then(|| read_send_record(&self.path)).filter(|record| {
                record.stamp != stamp
                    && record.provisional_stamp != Some(FileStamp::new_provisional(bytes, &metadata))
            });
            let Some(record) = record else {
                (memory.stamp, memory.mismatched_record) = (stamp, None);
                return Ok(());
            };
            if mismatch.replace((stamp, record)) == mismatch {
                break;
            }
        }
        (memory.stamp, memory.mismatched_record) = (None, mismatch.map(|(_, record)| record));
        Ok(())
    }

    fn get_locks(&self) -> &Locks {
        self.locks.get_or_inherit(|parent| Locks {
            memory: Mutex::new(parent.memory.try_lock().map(|memory| memory.clone()).unwrap_or_default()),
            ..Locks::default()
        })
    }

    fn lock_writer(&self, wait_deadline: Option<Instant>) -> io::Result<MutexGuard<'_, ()>> {
        let writer = &self.get_locks().writer;
        while wait_deadline.is_some() {
            match writer.try_lock() {
                Ok(guard) => return Ok(guard),
                Err(TryLockError::Poisoned(error)) => return Ok(error.into_inner()),
                Err(TryLockError::WouldBlock) => wait_for_retry(wait_deadline)?,
            }
        }
        Ok(writer.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn lock_memory(&self) -> MutexGuard<'_, Memory> {
        self.get_locks().memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn decode_with_cache(&self, bytes: &[u8], memory: &mut Memory) -> Result<FileContents, ClientError> {
        let cache = &mut memory.cache;
        // With `needs_save`, the cached sends may have been changed for a loss that has ended.
        if let Some(Cache { state, needs_save: false, .. }) =
            cache.as_ref().filter(|cache| cache.bytes == bytes)
        {
            return Ok(FileContents::Valid(state.clone().into()));
        }
        let path = self.path.clone();
        match decode_state(bytes, &self.consensus) {
            Ok((state, mut sends)) => {
                let read_withdrawn_ids = || read_send_record(&self.path).withdrawn_ids;
                let needs_save = cache
                    .as_ref()
                    .is_some_and(|cache| sends.restore_lost_sends(&cache.sends, read_withdrawn_ids));
                if needs_save {
                    sends.state_recovery = Some(self.describe_loss());
                }
                *cache = Some(Cache { bytes: bytes.to_vec(), needs_save, state: state.clone(), sends });
                Ok(FileContents::Valid(state.into()))
            }
            Err(FormatError::Corrupt(cause)) => {
                Ok(FileContents::Corrupt(self.describe_corruption(memory.corruption.insert(cause))))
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

    fn describe_corruption(&self, cause: &str) -> String {
        format!("state file {} was corrupt: {cause}", self.path.display())
    }

    fn describe_loss(&self) -> String {
        format!("state file {} was deleted or damaged", self.path.display())
    }

    /// Returns the ledger of the last valid contents.
    fn build_saved_ledger(&self, memory: &Memory) -> SendLedger {
        let create_ledger =
            |cache: &Cache| SendLedger { chain: cache.state.chain.clone(), sends: cache.sends.clone() };
        let mut ledger = memory.cache.as_ref().map(create_ledger).unwrap_or_default();
        ledger.sends.has_lost_ids |= memory.may_be_deleted;
        if let Some(cause) = &memory.corruption {
            ledger.sends.record_corruption(self.describe_corruption(cause));
        } else if memory.is_deleted {
            ledger.sends.record_corruption(self.describe_loss());
        } else if memory.mismatched_record.as_ref().is_some_and(|record| ledger.sends.record_copy(record)) {
            let description = format!("state file {} may be an older copy", self.path.display());
            ledger.sends.state_recovery.get_or_insert(description);
        }
        ledger
    }

    /// Returns that ledger with the unsaved changes.
    fn build_ledger(&self, memory: &Memory) -> SendLedger {
        let mut ledger = self.build_saved_ledger(memory);
        memory.unsaved.apply_to(&mut ledger);
        ledger
    }

    /// Returns the file's ledger with the unsaved changes. Fails if the file is corrupt.
    pub(crate) fn read_ledger(&self) -> Result<SendLedger, ClientError> {
        let mut memory = self.lock_memory();
        self.read_into_memory(&mut memory)?;
        match memory.corruption.clone() {
            Some(cause) => Err(ClientError::StateCorrupt { path: self.path.clone(), cause }),
            None => Ok(self.build_ledger(&memory)),
        }
    }

    /// Returns whether the file is readable, and shows that the transaction with `id` has never left.
    pub(crate) fn is_unsent(&self, id: Hash) -> bool {
        self.read_ledger().is_ok_and(|ledger| !ledger.sends.may_have_sent(id))
    }

    /// Returns whether the lock file lists `id` as withdrawn. That entry outlasts an eviction from the state.
    pub(crate) fn has_withdrawal_record(&self, id: Hash) -> bool {
        read_send_record(&self.path).withdrawn_ids.contains(&id)
    }

    /// Applies `update` in memory, to the last valid contents if the file is unreadable. The next write stores it.
    pub(crate) fn stage_update<R>(&self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        let mut memory = self.lock_memory();
        let _ = self.read_into_memory(&mut memory);
        let saved = self.build_saved_ledger(&memory);
        memory.unsaved.add_update(saved, update)
    }

    pub(crate) fn has_unsaved_changes(&self) -> bool {
        let memory = self.lock_memory();
        !memory.unsaved.is_empty() || memory.cache.as_ref().is_some_and(|cache| cache.needs_save)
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

    /// Applies `update` to the file's current sends, so that no process can undo another's change.
    pub(crate) fn update_sends<R>(
        &self,
        wait_deadline: Option<Instant>,
        update: impl Fn(&mut Sends) -> R,
    ) -> Result<R, ClientError> {
        self.update_contents(wait_deadline, |_, sends| update(sends))
    }

    /// Applies the unsaved changes and `update` to the last valid contents, and replaces the file atomically.
    /// After an error, later reads show the update if the file may have it.
    fn update_contents<R>(
        &self,
        wait_deadline: Option<Instant>,
        update: impl Fn(&mut State, &mut Sends) -> R,
    ) -> Result<R, ClientError> {
        let create_error = |cause| self.create_access_error(cause);
        let _writer = self.lock_writer(wait_deadline).map_err(create_error)?;
        for conflict_count in 0..MAXIMUM_CONFLICT_COUNT {
            create_parent_directory(&self.path).map_err(create_error)?;
            let replacement =
                Replacement::begin(&self.path, conflict_count, wait_deadline).map_err(create_error)?;
            let mut memory = self.lock_memory();
            self.read_into_memory(&mut memory)?;
            if memory.corruption.is_some() {
                self.copy_corrupt_file().map_err(create_error)?;
            }
            let mut ledger = self.build_ledger(&memory);
            let mut state = memory.cache.as_ref().map(|cache| cache.state.clone()).unwrap_or_default();
            state.chain.clone_from(&ledger.chain);
            let result = update(&mut state, &mut ledger.sends);
            ledger.replace_chain(state.chain.as_ref(), None);
            ledger.sends.prevent_discards(|send| send.payment.status != SendStatus::Unknown);
            let bytes = encode_state(&state, &ledger.sends, &self.consensus);
            let is_unchanged = memory.mismatched_record.is_none()
                && memory.cache.as_ref().is_some_and(|cache| !cache.needs_save && cache.bytes == bytes);
            let (lock_file, old_record) = (replacement.get_lock_file(), read_send_record(&self.path));
            let mut record =
                SendRecord { stamp: memory.stamp, provisional_stamp: None, ..old_record.clone() };
            record.has_held_send |= ledger.sends.has_lost_ids;
            if !is_unchanged && let Ok(metadata) = replacement.read_metadata() {
                let provisional_stamp = Some(FileStamp::new_provisional(&bytes, &metadata));
                let _ = write_send_record(lock_file, &SendRecord { provisional_stamp, ..record.clone() });
            }
            let result = match if is_unchanged { Ok(()) } else { replacement.commit(&bytes) } {
                Ok(()) => Ok(result),
                Err(CommitError::Conflict) => continue,
                Err(CommitError::Unwritten(cause)) => return Err(create_error(cause)),
                Err(CommitError::Unflushed(cause)) => Err(create_error(cause)),
            };
            if !is_unchanged {
                record.stamp =
                    replacement.read_metadata().ok().map(|metadata| FileStamp::new(&bytes, &metadata));
            }
            record.record_sends(&self.path, lock_file, &ledger.sends);
            if !is_unchanged || record != old_record {
                // The next write repeats this after a failure.
                let _ = write_send_record(lock_file, &record);
            }
            if record.withdrawn_ids != old_record.withdrawn_ids {
                // After a power failure, an outdated id would withdraw a send that the app has repeated.
                let _ = lock_file.sync_data();
            }
            *memory = Memory {
                cache: Some(Cache { bytes, needs_save: false, state, sends: ledger.sends }),
                stamp: record.stamp,
                peer_list: memory.peer_list.take(),
                ..Memory::default()
            };
            return result;
        }
        Err(create_error(io::Error::other(format!(
            "other processes interrupted {MAXIMUM_CONFLICT_COUNT} writes"
        ))))
    }

    /// The path may name some other file by mistake. A rename could remove the valid file of a later writer, and
    /// would hide the corruption if this process were then killed.
    fn copy_corrupt_file(&self) -> io::Result<()> {
        let copy_path = self.path.with_added_extension("corrupt");
        remove_if_present(&copy_path)?;
        fs::copy(&self.path, &copy_path)?;
        File::open(copy_path)?.sync_all()
    }

    pub(crate) fn create_access_error(&self, cause: io::Error) -> ClientError {
        ClientError::StateAccess { path: self.path.clone(), cause }
    }
}

/// Creates the missing ancestors of `path`. Flushing their entries can fail, because a parent need not be readable.
fn create_parent_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().skip(1).take_while(|directory| !directory.is_dir()).count();
    path.parent().filter(|_| missing_count > 0).map_or(Ok(()), fs::create_dir_all)?;
    for directory in path.ancestors().skip(2).take(missing_count) {
        let _ = File::open(directory).and_then(|directory| directory.sync_all());
    }
    Ok(())
}
