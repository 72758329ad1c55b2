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
    /// The unfinished recoveries, whose transactions are in the file and not yet in the pool.
    recovery_count: usize,
}

impl Journal {
    /// `ids` are the transactions in the file of a killed run.
    pub fn new(directory: PoolDirectory, ids: Vec<Hash>) -> Self {
        let id_set = ids.iter().copied().collect();
        Self { directory, file: None, length: 0, initial_length: 0, ids, id_set, recovery_count: 0 }
    }

    /// Returns the file to append to. One that is missing or long is first replaced with those of its transactions that `pool` has.
    fn open_file(&mut self, pool: &TransactionPool) -> io::Result<Arc<File>> {
        let directory = &self.directory.directory;
        directory.check_lock()?;
        let length_limit =
            if self.recovery_count > 0 { u64::MAX } else { 2 * self.initial_length + SLACK_BYTES };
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
            recovery_count: self.recovery_count,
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

    /// Durably records `transactions`, which [`Self::recover_transactions`] is about to get. If the journal would leave too little
    /// space for commits and `reserved_byte_count` more, they go into the pool's reserved space.
    pub(super) fn begin_recovery(&self, transactions: Vec<Transaction>, reserved_byte_count: u64) {
        let mut guard = self.journal.lock();
        let Some(journal) = guard.as_mut().filter(|_| !transactions.is_empty()) else { return };
        let byte_count: u64 =
            transactions.iter().map(|transaction| count_entry_bytes(transaction) as u64).sum();
        let required_byte_count = byte_count + reserved_byte_count + COMMIT_RESERVE_BYTES;
        let status = rustix::fs::statvfs(journal.directory.directory.path());
        if status.is_ok_and(|status| {
            status.f_blocks > 0 && status.f_bavail.saturating_mul(status.f_frsize) < required_byte_count
        }) {
            let mut unsaved =
                Vec::from_iter(transactions.into_iter().filter(|item| !self.contains(&item.compute_id())));
            unsaved.extend(self.state.lock().queues.list_unsaved_transactions());
            let bytes = journal.directory.encode_records(&unsaved);
            if let Some(Err(error)) = self.reservation.lock().as_mut().map(|file| file.write_bytes(&bytes)) {
                tracing::warn!(%error, "a crash would lose the transactions of replaced blocks");
            }
            return;
        }
        let write_result = journal.open_file(self).and_then(|file| {
            journal.recovery_count += 1;
            split_batches(transactions.into_iter())
                .try_for_each(|batch| journal.append_batch(&file, batch, || Ok(true)))?;
            Ok(file)
        });
        drop(guard);
        if let Err(error) = write_result.and_then(|file| self.flush_journal(&file)) {
            tracing::warn!(file = FILE_NAME, %error, "a crash would lose the transactions of replaced blocks");
        }
    }

    /// Lets the journal drop the transactions of [`Self::begin_recovery`] that the pool does not have.
    pub(super) fn end_recovery(&self) {
        self.journal
            .lock()
            .iter_mut()
            .for_each(|journal| journal.recovery_count = journal.recovery_count.saturating_sub(1));
    }
}
