//! Keeps the transactions that nobody resends through a crash: the local ones, and those of replaced blocks.
//!
//! The file has the [format](super::format) of a saved pool, with one record for each transaction. A start discards its mined
//! transactions, and a clean stop replaces it with the saved pool.

use std::{collections::HashSet, fs::File, io, os::unix::fs::FileExt, sync::Arc};

use superblock_chain::{ChainView, Hash, Transaction};
use superblock_net::FileAccess;

use super::{
    Origin, RankClass, SubmitError, TransactionPool, format::PoolDirectory, overflow::split_batches,
    queues::count_entry_bytes, source::TOTAL_BYTE_LIMIT,
};
use crate::blocking::run_blocking;

pub(super) const FILE_NAME: &str = "pool.journal";
const TEMPORARY_FILE_NAME: &str = ".pool.journal.tmp";
/// The file is written again once it exceeds twice its initial length by this.
const SLACK_BYTES: u64 = 1 << 20;
/// It is written again at this length even during a reorg, so that it stays readable.
const MAXIMUM_LENGTH: u64 = TOTAL_BYTE_LIMIT as u64 * 3 / 2;
/// The free space that the transactions of replaced blocks leave for commits.
const COMMIT_RESERVE_BYTES: u64 = 8 << 20;

pub(super) struct Journal {
    directory: PoolDirectory,
    /// `None` until the first append, and after a failure.
    file: Option<Arc<File>>,
    length: u64,
    initial_length: u64,
    /// The file's transactions, in order.
    ids: Vec<Hash>,
    id_set: HashSet<Hash>,
    /// Whether the file has the transactions of an unfinished reorg, which are not yet in the pool.
    is_recovering: bool,
}

impl Journal {
    /// `ids` are the transactions in the file of a killed run.
    pub fn new(directory: PoolDirectory, ids: Vec<Hash>) -> Self {
        let id_set = ids.iter().copied().collect();
        Self { directory, file: None, length: 0, initial_length: 0, ids, id_set, is_recovering: false }
    }

    /// Returns the file to append to. One that is missing or long is first replaced with those of its transactions that `pool` has.
    fn open_file(&mut self, pool: &TransactionPool) -> io::Result<Arc<File>> {
        let directory = &self.directory.directory;
        directory.check_lock()?;
        let length_limit = if self.is_recovering { u64::MAX } else { 2 * self.initial_length + SLACK_BYTES };
        if let Some(file) = &self.file
            && self.length <= length_limit.min(MAXIMUM_LENGTH)
            && directory.contains_file(FILE_NAME, file)?
        {
            return Ok(file.clone());
        }
        let (ids, transactions): (Vec<_>, Vec<_>) = {
            let queues = &pool.state.lock().queues;
            self.ids.iter().filter_map(|id| Some((*id, queues.find_transaction(id)?.clone()))).unzip()
        };
        let bytes = [self.directory.encode_file(&[]), self.directory.encode_records(&transactions)].concat();
        let write_file = || {
            let file = directory.recreate_file(TEMPORARY_FILE_NAME, FileAccess::Private.to_mode())?;
            file.write_all_at(&bytes, 0)?;
            file.sync_all()?;
            directory.rename_file(TEMPORARY_FILE_NAME, FILE_NAME).map(|()| Arc::new(file))
        };
        let file = write_file().inspect_err(|_| drop(directory.remove_file(TEMPORARY_FILE_NAME)))?;
        self.file = None;
        directory.flush()?;
        let length = bytes.len() as u64;
        let journal = Self::new(self.directory.clone(), ids);
        *self = Self {
            file: Some(file.clone()),
            length,
            initial_length: length,
            is_recovering: self.is_recovering,
            ..journal
        };
        Ok(file)
    }

    /// Writes those of `transactions` that `file` lacks, and keeps them only if `confirm_batch` then returns true.
    fn append_batch(
        &mut self,
        file: &File,
        mut transactions: Vec<Transaction>,
        confirm_batch: impl FnOnce() -> io::Result<bool>,
    ) -> io::Result<()> {
        let mut ids = Vec::new();
        transactions.retain(|transaction| {
            let id = transaction.compute_id();
            (!self.id_set.contains(&id)).then(|| ids.push(id)).is_some()
        });
        let bytes = self.directory.encode_records(&transactions);
        let result = file.write_all_at(&bytes, self.length).and_then(|()| {
            // After a failed flush the file's contents are unknown.
            confirm_batch().inspect_err(|_| self.file = None)
        });
        if matches!(result, Ok(true)) {
            self.length += bytes.len() as u64;
            self.id_set.extend(&ids);
            self.ids.extend(ids);
        } else {
            if file.set_len(self.length).and_then(|()| file.sync_data()).is_err() {
                self.file = None;
            }
        }
        result.map(drop)
    }

    pub fn remove_file(self) {
        // The next start discards the duplicates of a file that remains.
        self.directory.directory.remove_file(FILE_NAME).ok();
    }
}

impl TransactionPool {
    /// Runs `job`, which inserts a local transaction, on a thread that may block, once the earlier ones have ended. So waiting
    /// callers take no thread, and a cancelled one leaves no job.
    pub async fn run_submission<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let guard = self.submission_thread.clone().lock_owned().await;
        run_blocking(move || (job(), guard).0).await
    }

    /// Like [`Self::insert`] for [`Origin::Local`], but returns only once `transaction` survives a power loss.
    pub fn insert_durably(
        &self,
        transaction: Transaction,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) -> Result<Hash, SubmitError> {
        self.insert_after_flush(transaction, load_view, File::sync_data)
    }

    pub(super) fn insert_after_flush(
        &self,
        transaction: Transaction,
        load_view: impl Fn() -> Arc<dyn ChainView>,
        flush_file: impl FnOnce(&File) -> io::Result<()>,
    ) -> Result<Hash, SubmitError> {
        transaction.check_size()?;
        let insert = |transaction| self.insert(transaction, Origin::Local, RankClass::default(), &load_view);
        let _submission_guard = self.submission_lock.lock();
        let mut guard = self.journal.lock();
        let Some(journal) = guard.as_mut() else { return insert(transaction) };
        let mut result = Ok(transaction.compute_id());
        // The write and the flush come first, so that a transaction that the disk refuses is not mined.
        let save_result = journal.open_file(self).and_then(|file| {
            journal.append_batch(&file, vec![transaction.clone()], || {
                flush_file(&file)?;
                result = insert(transaction);
                Ok(result.as_ref().is_ok_and(|id| self.state.lock().queues.find_key(id).is_some()))
            })
        });
        if let Err(error) = save_result {
            tracing::warn!(file = FILE_NAME, %error, "refused a transaction that cannot be saved");
            return Err(SubmitError::Save(error.to_string()));
        }
        result
    }

    /// After a failure the file's contents are unknown, so the next append replaces it.
    fn flush_journal(&self, file: &File) -> io::Result<()> {
        file.sync_data()
            .inspect_err(|_| self.journal.lock().iter_mut().for_each(|journal| journal.file = None))
    }

    /// Durably records the `transactions` of a reorg, which [`Self::recover_transactions`] is about to get. Reorgs must not overlap.
    /// If the journal fails, they go into the pool's reserved space.
    pub(super) fn begin_recovery(
        &self,
        transactions: Vec<Transaction>,
        reserved_byte_count: u64,
    ) -> io::Result<()> {
        let is_journaled = self.append_recovered_transactions(&transactions, Some(reserved_byte_count));
        if is_journaled
            .inspect_err(|error| tracing::warn!(file = FILE_NAME, %error, "cannot append"))
            .unwrap_or(false)
        {
            return Ok(());
        }
        self.state.lock().replaced_transactions = transactions;
        self.write_reservation()
    }

    /// Durably records `transactions`, which the pool has already.
    pub(super) fn save_recovered_transactions(&self, transactions: &[Transaction]) -> io::Result<()> {
        if self.append_recovered_transactions(transactions, None)? {
            Ok(())
        } else {
            self.write_reservation()
        }
    }

    /// Durably appends `transactions` to the journal, or returns false if that would leave too little space for commits.
    /// `reorg_byte_count` is the further space that their reorg needs, or `None` if the pool has them already.
    fn append_recovered_transactions(
        &self,
        transactions: &[Transaction],
        reorg_byte_count: Option<u64>,
    ) -> io::Result<bool> {
        let mut guard = self.journal.lock();
        let Some(journal) = guard.as_mut().filter(|_| !transactions.is_empty()) else { return Ok(true) };
        let byte_count: u64 =
            transactions.iter().map(|transaction| count_entry_bytes(transaction) as u64).sum();
        if !journal
            .directory
            .has_free_space(byte_count + reorg_byte_count.unwrap_or(0) + COMMIT_RESERVE_BYTES)
        {
            return Ok(false);
        }
        let file = journal.open_file(self)?;
        journal.is_recovering |= reorg_byte_count.is_some();
        split_batches(transactions.iter().cloned())
            .try_for_each(|batch| journal.append_batch(&file, batch, || Ok(true)))?;
        drop(guard);
        self.flush_journal(&file).map(|()| true)
    }

    /// Durably writes into the reserved space the transactions that the start did not find on the disk.
    pub(super) fn write_reservation(&self) -> io::Result<()> {
        let mut reservation = self.reservation.lock();
        let transactions = {
            let state = self.state.lock();
            let mut transactions = state.queues.list_unsaved_transactions();
            let is_absent = |item: &&Transaction| state.queues.find_key(&item.compute_id()).is_none();
            transactions.extend(state.replaced_transactions.iter().filter(is_absent).cloned());
            transactions
        };
        let file = reservation.as_mut().filter(|_| !transactions.is_empty());
        file.map_or(Ok(()), |file| file.write_records(&transactions))
    }

    /// Lets the files drop the transactions of [`Self::begin_recovery`] that the pool does not have.
    pub(super) fn end_recovery(&self) {
        self.journal.lock().iter_mut().for_each(|journal| journal.is_recovering = false);
        self.state.lock().replaced_transactions = Vec::new();
    }
}
