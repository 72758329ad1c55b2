//! Orphaned transactions return to the pool, and wait in files while it has no space for them.

use std::{collections::BTreeSet, fs, io, sync::Arc};

use superblock_chain::{ChainView, Transaction};
use superblock_store::StoreError;
use superblock_wire::FileError;

use super::{
    Origin, RankClass, SubmitError, TransactionPool, find_confirmed_ids,
    format::{PoolDirectory, SavedTransactions},
    queues::{ENTRY_OVERHEAD, count_entry_bytes},
    reservation::FileReservation,
};

const FILE_EXTENSION: &str = ".overflow";
/// The pool space of one file's transactions, which the last of them may exceed.
const BATCH_BYTES: usize = 1 << 20;
/// With [`BATCH_BYTES`], a limit of 1 GiB. Further transactions are evicted.
const MAXIMUM_FILE_COUNT: usize = 1024;
/// The pool space of the transactions that one search of the chain covers. Miners order the same transactions
/// differently, so a small batch would read each block many times.
const SEARCH_BATCH_BYTES: usize = 8 << 20;

/// The sequence number and the transaction count of a file, which form its name.
type FileKey = (u64, usize);

fn format_file_name((sequence, transaction_count): FileKey) -> String {
    format!("{sequence}-{transaction_count}{FILE_EXTENSION}")
}

fn parse_file_name(name: &str) -> Option<FileKey> {
    let (sequence, count) = name.strip_suffix(FILE_EXTENSION)?.split_once('-')?;
    Some((sequence.parse().ok()?, count.parse().ok()?))
}

/// Divides `transactions` into the contents of files.
pub(super) fn split_batches(
    transactions: impl Iterator<Item = Transaction>,
) -> impl Iterator<Item = Vec<Transaction>> {
    split_by_size(transactions, BATCH_BYTES)
}

fn split_by_size(
    mut transactions: impl Iterator<Item = Transaction>,
    byte_limit: usize,
) -> impl Iterator<Item = Vec<Transaction>> {
    std::iter::from_fn(move || {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < byte_limit
            && let Some(transaction) = transactions.next()
        {
            byte_count += count_entry_bytes(&transaction);
            batch.push(transaction);
        }
        (!batch.is_empty()).then_some(batch)
    })
}

/// A first-in, first-out queue of files. Those of other networks stay in the directory, and are not part of it.
pub(super) struct OverflowFiles {
    directory: PoolDirectory,
    keys: BTreeSet<FileKey>,
    next_sequence: u64,
}

fn list_keys(directory: &PoolDirectory) -> Result<BTreeSet<FileKey>, FileError> {
    let path = directory.directory.path();
    let entries: Vec<_> = fs::read_dir(path)
        .and_then(Iterator::collect)
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    Ok(entries.iter().filter_map(|entry| parse_file_name(entry.file_name().to_str()?)).collect())
}

impl OverflowFiles {
    /// Returns the names of the files of all networks.
    pub fn list_names(directory: &PoolDirectory) -> Result<Vec<String>, FileError> {
        Ok(list_keys(directory)?.into_iter().map(format_file_name).collect())
    }

    pub fn open(directory: PoolDirectory) -> Result<Self, FileError> {
        let mut keys = list_keys(&directory)?;
        let next_sequence = keys.last().map_or(0, |(sequence, _)| sequence.saturating_add(1));
        keys.retain(|key| {
            let name = format_file_name(*key);
            let genesis_hash = directory.read_genesis_hash(&name).ok().flatten();
            if genesis_hash.is_none() {
                // This adds the network to the file. An unreadable one is checked when it is loaded.
                directory.load_file(&name).ok();
            }
            !directory.is_other_network(&name, genesis_hash)
        });
        Ok(Self { directory, keys, next_sequence })
    }

    pub fn count_transactions(&self) -> usize {
        self.keys.iter().map(|(_, transaction_count)| transaction_count).sum()
    }

    fn allocate_key(&mut self, transaction_count: usize) -> FileKey {
        let sequence = self.next_sequence;
        self.next_sequence = sequence.saturating_add(1);
        (sequence, transaction_count)
    }

    /// Returns the name for a last file with `transaction_count` transactions, which only the next start loads.
    pub fn allocate_name(&mut self, transaction_count: usize) -> String {
        format_file_name(self.allocate_key(transaction_count))
    }

    /// Renames the file `name`, which has `transaction_count` transactions, to an overflow file that this queue omits.
    pub fn add_ignored_file(&mut self, name: &str, transaction_count: usize) -> Result<(), FileError> {
        let new_name = self.allocate_name(transaction_count);
        let result = self.directory.directory.rename_file(name, &new_name);
        result.map_err(|cause| FileError::Write { path: self.directory.get_path(name), cause })
    }

    /// Like [`Self::add_ignored_file`], but first moves all batches but one out of the file, whose contents are `saved`. It begins at
    /// the end and shortens the file, so that the free space for one batch suffices, and later for loading them.
    pub fn add_split_file(&mut self, name: &str, saved: SavedTransactions) -> Result<(), FileError> {
        let mut transaction_count = saved.transactions.len();
        let mut batches = Vec::from_iter(split_batches(saved.transactions.into_iter()));
        while let Some(batch) = batches.pop()
            && !batches.is_empty()
            && saved.genesis_hash == Some(self.directory.genesis_hash)
            && self.directory.has_free_space(2 * BATCH_BYTES as u64)
            && self.write_file(&batch, 0).is_ok()
            && let Some(&length) = saved.end_offsets.get(transaction_count - batch.len() - 1)
            && self.directory.directory.truncate_file(name, length).is_ok()
        {
            transaction_count -= batch.len();
        }
        self.add_ignored_file(name, transaction_count)
    }

    pub fn append_file(&mut self, transactions: &[Transaction]) -> Result<(), String> {
        let key = self.write_file(transactions, 0)?;
        self.keys.insert(key);
        Ok(())
    }

    fn is_full(&self, pending_count: usize) -> bool {
        self.keys.len() + pending_count >= MAXIMUM_FILE_COUNT
    }

    /// Writes a file that is not in the queue yet, like `pending_count` others.
    fn write_file(&mut self, transactions: &[Transaction], pending_count: usize) -> Result<FileKey, String> {
        if self.is_full(pending_count) {
            return Err(format!("the limit of {MAXIMUM_FILE_COUNT} overflow files is reached"));
        }
        let key = self.allocate_key(transactions.len());
        self.directory.write_file(&format_file_name(key), transactions).map_err(|error| error.to_string())?;
        Ok(key)
    }
}

/// Where the transactions of the blocks that a reorg is about to replace are saved.
pub(crate) struct Recovery {
    /// The first ones, which fit the pool, are in the journal.
    journaled_count: usize,
    /// The overflow files with the next ones. They are not in the queue yet, because the old chain would confirm them.
    keys: Vec<FileKey>,
}

fn sum_transaction_counts(keys: &[FileKey]) -> usize {
    keys.iter().map(|(_, transaction_count)| transaction_count).sum()
}

impl TransactionPool {
    /// Reserves the disk space to save the pool with as many of `transactions` as it can hold, and passes
    /// the size of the others' overflow files to `reserve_overflow_space`. After a success, all survive a crash.
    pub fn reserve_recovery_space(
        &self,
        transactions: impl Iterator<Item = Transaction> + Clone,
        reserve_overflow_space: impl FnOnce(u64) -> bool,
    ) -> Result<Recovery, StoreError> {
        let (pool_limit, mut byte_count) = (self.state.lock().queues.count_free_recovered_bytes(), 0);
        let mut pooled_transactions = Vec::new();
        for transaction in transactions.clone() {
            byte_count += count_entry_bytes(&transaction);
            pooled_transactions.extend((byte_count <= pool_limit).then_some(transaction));
            if byte_count >= pool_limit + MAXIMUM_FILE_COUNT * BATCH_BYTES {
                break;
            }
        }
        let overflow_byte_count = byte_count.saturating_sub(pool_limit) as u64;
        let mut recovery = Recovery { journaled_count: pooled_transactions.len(), keys: Vec::new() };
        let save_transactions = || {
            if (byte_count > 0 && self.reserve_disk_space(byte_count.min(pool_limit)).is_err())
                || (overflow_byte_count > 0 && !reserve_overflow_space(overflow_byte_count))
            {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.begin_recovery(pooled_transactions, overflow_byte_count)?;
            let excess = (overflow_byte_count > 0).then(|| transactions.skip(recovery.journaled_count));
            for batch in split_batches(excess.into_iter().flatten()) {
                let mut files = self.overflow_files.lock();
                let pending_count = recovery.keys.len();
                let Some(files) = files.as_mut().filter(|files| !files.is_full(pending_count)) else { break };
                recovery.keys.push(files.write_file(&batch, pending_count).map_err(io::Error::other)?);
            }
            Ok(())
        };
        let Err(cause) = save_transactions() else { return Ok(recovery) };
        self.cancel_recovery(recovery);
        Err(StoreError::Io {
            operation: "reserve space for the transactions of replaced blocks in",
            path: self.reservation.lock().as_ref().map(FileReservation::get_path).unwrap_or_default(),
            cause,
        })
    }

    /// Ends `recovery`, whose reorg has not happened.
    pub fn cancel_recovery(&self, recovery: Recovery) {
        self.remove_files(&recovery.keys);
        self.end_recovery();
    }

    fn remove_files(&self, keys: &[FileKey]) {
        if let Some(files) = self.overflow_files.lock().as_ref() {
            // The next start loads a file that remains, and discards its confirmed transactions.
            keys.iter().for_each(|key| drop(files.directory.directory.remove_file(&format_file_name(*key))));
        }
    }

    /// Like [`Self::recover_transactions`], for the `transactions` of `recovery`.
    pub fn finish_recovery(
        &self,
        recovery: Recovery,
        mut transactions: impl Iterator<Item = Transaction>,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) {
        self.recover_transactions(transactions.by_ref().take(recovery.journaled_count), &load_view);
        for keys in recovery.keys.chunks(SEARCH_BATCH_BYTES / BATCH_BYTES) {
            if self.move_unconfirmed(keys, &load_view).is_some() {
                self.remove_files(keys);
            } else {
                self.overflow_files.lock().iter_mut().for_each(|files| files.keys.extend(keys));
                self.change_state(|state| state.overflow_transaction_count += sum_transaction_counts(keys));
            }
        }
        let unsaved = transactions.skip(sum_transaction_counts(&recovery.keys));
        self.spill_transactions(self.queue_unconfirmed(unsaved, load_view));
    }

    /// Moves the unconfirmed transactions of the files with `keys` to the pool and its journal, or to new files. Returns `None` if
    /// those files are still needed.
    fn move_unconfirmed(&self, keys: &[FileKey], load_view: impl Fn() -> Arc<dyn ChainView>) -> Option<()> {
        let directory = self.overflow_files.lock().as_ref()?.directory.clone();
        let mut transactions = Vec::new();
        for key in keys {
            transactions.extend(directory.load_file(&format_file_name(*key)).ok()?.transactions);
        }
        let transaction_count = transactions.len();
        let excess =
            self.queue_durably(transactions, load_view).filter(|excess| excess.len() < transaction_count)?;
        split_batches(excess.into_iter()).try_for_each(|batch| self.append_overflow_file(&batch)).ok()
    }

    /// Like [`Self::queue_unconfirmed`], but returns `None` unless the queued `transactions` survive a crash without their file.
    fn queue_durably(
        &self,
        mut transactions: Vec<Transaction>,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) -> Option<Vec<Transaction>> {
        let excess = Vec::from_iter(self.queue_unconfirmed(transactions.iter().cloned(), load_view));
        transactions.retain(|transaction| self.contains(&transaction.compute_id()));
        let result = self.save_recovered_transactions(&transactions);
        result.inspect_err(|error| tracing::warn!(%error, "cannot remove an overflow file yet")).ok()?;
        Some(excess)
    }

    /// Queues the `transactions` that the chain from `load_view` does not hold. If damage prevents the
    /// search, [`Self::remove_confirmed`] must follow the repair.
    pub(super) fn recover_transactions(
        &self,
        transactions: impl IntoIterator<Item = Transaction>,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) {
        self.spill_transactions(self.queue_unconfirmed(transactions.into_iter(), load_view));
        self.end_recovery();
    }

    /// Returns the unconfirmed `transactions` for which the pool has no space, and queues the others as it is read.
    fn queue_unconfirmed(
        &self,
        transactions: impl Iterator<Item = Transaction>,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) -> impl Iterator<Item = Transaction> {
        let (origin, class) = (Origin::Recovered, RankClass::default());
        split_by_size(transactions, SEARCH_BATCH_BYTES).flat_map(move |mut batch| {
            let ids = Vec::from_iter(batch.iter().map(Transaction::compute_id));
            // The insertion repeats a search that has failed.
            let (confirmed_ids, _) = find_confirmed_ids(&*load_view(), &ids);
            let mut ids = ids.into_iter();
            batch.retain(|transaction| {
                let Some(id) = ids.next().filter(|id| !confirmed_ids.contains(id)) else { return false };
                let result = match self.insert(transaction.clone(), origin, class, &load_view) {
                    Err(SubmitError::Read(_)) => self.change_state(|state| {
                        state.queues.insert(id, transaction.clone(), origin.into(), class).map(|()| id)
                    }),
                    result => result,
                };
                matches!(result, Err(SubmitError::PoolFull { .. }))
            });
            batch
        })
    }

    fn append_overflow_file(&self, batch: &[Transaction]) -> Result<(), String> {
        let mut files = self.overflow_files.lock();
        files.as_mut().ok_or("the pool has no directory")?.append_file(batch)?;
        self.change_state(|state| state.overflow_transaction_count += batch.len());
        Ok(())
    }

    /// Writes `transactions` to overflow files, and evicts those that it cannot write.
    pub(super) fn spill_transactions(&self, transactions: impl IntoIterator<Item = Transaction>) {
        for batch in split_batches(transactions.into_iter()) {
            if let Err(error) = self.append_overflow_file(&batch) {
                self.eviction_counter.inc_by(batch.len() as u64);
                tracing::error!(error, transaction_count = batch.len(), "evicted transactions");
            }
        }
    }

    /// Returns false only if no overflow file exists. It does not wait for a write of one.
    pub fn has_overflow_file(&self) -> bool {
        self.overflow_files
            .try_lock()
            .is_none_or(|files| files.as_ref().is_some_and(|files| !files.keys.is_empty()))
    }

    /// Queues the transactions of the oldest readable overflow file as far as they fit, and returns whether that file is gone.
    /// Calls must not overlap.
    pub fn load_overflow_file(&self, load_view: impl Fn() -> Arc<dyn ChainView>) -> bool {
        let files =
            self.overflow_files.lock().as_ref().map(|files| (files.directory.clone(), files.keys.clone()));
        let Some((directory, keys)) = files else { return false };
        let free_byte_count = self.state.lock().queues.count_free_recovered_bytes();
        if keys.is_empty()
            || free_byte_count < 2 * BATCH_BYTES
            || self.reserve_disk_space(2 * BATCH_BYTES).is_err()
        {
            return false;
        }
        let mut last_error = None;
        // A former reserved file can exceed a batch. Its transactions need that space again before it can be removed.
        let has_disk_space = |key: &FileKey| {
            let length = directory.get_path(&format_file_name(*key)).metadata().map_or(0, |file| file.len());
            let byte_count = (length as usize).saturating_add(key.1.saturating_mul(ENTRY_OVERHEAD));
            byte_count <= 2 * BATCH_BYTES || directory.has_free_space(byte_count.min(free_byte_count) as u64)
        };
        let loaded_file = keys.into_iter().filter(has_disk_space).find_map(|key| {
            Some((
                key,
                directory.load_file(&format_file_name(key)).map_err(|error| last_error = Some(error)).ok()?,
            ))
        });
        if let Some(error) = last_error {
            tracing::warn!(%error, "cannot load an overflow file yet");
        }
        let Some((key, saved)) = loaded_file else { return false };
        let name = format_file_name(key);
        if !directory.is_other_network(&name, saved.genesis_hash) {
            if self.queue_durably(saved.transactions, load_view).is_none_or(|excess| !excess.is_empty()) {
                return false;
            }
            self.remove_files(&[key]);
        }
        self.overflow_files.lock().as_mut().map(|files| files.keys.remove(&key));
        self.change_state(|state| state.overflow_transaction_count -= key.1);
        true
    }
}
