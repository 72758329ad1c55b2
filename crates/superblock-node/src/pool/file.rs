//! Keeps the transaction pool from a shutdown until the next start.

use std::io;

use superblock_chain::{Hash, Transaction};
use superblock_store::{DataDirectory, DirectoryLock};
use superblock_wire::FileError;

use super::{
    TransactionPool,
    format::PoolDirectory,
    journal::{self, Journal},
    overflow::{OverflowFiles, split_batches},
    queues::count_entry_bytes,
    ranking::rank_entries,
    reservation::{self, FileReservation},
    source::{SHARED_BYTE_LIMIT, TOTAL_BYTE_LIMIT},
};

const FILE_NAME: &str = "pool.transactions";

/// Rewrites the queued transactions of the network with `genesis_hash` in `directory`, so that every release reads them. The next
/// start of this release names their network again.
pub fn prepare_pool_for_downgrade(directory: DataDirectory, genesis_hash: Hash) -> Result<(), FileError> {
    let file = PoolFile::new(directory, genesis_hash);
    file.keep_reserved_transactions()?;
    let is_own = |name: &str| match file.0.read_genesis_hash(name) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(FileError::Read { path: file.0.get_path(name), cause })
        }
        result => Ok(result.is_ok_and(|hash| hash == Some(genesis_hash))),
    };
    if is_own(journal::FILE_NAME)? {
        let mut files = OverflowFiles::open(file.0.clone())?;
        for batch in split_batches(file.0.load_file(journal::FILE_NAME)?.transactions.into_iter()) {
            file.0.write_file(&files.allocate_name(batch.len()), &batch)?;
        }
        Journal::new(file.0.clone(), Vec::new()).remove_file();
    }
    for name in &file.list_names()? {
        let transactions = if is_own(name)? { file.0.load_file(name)?.transactions } else { Vec::new() };
        if !transactions.is_empty() {
            file.0.write_unnamed_file(name, &transactions)?;
        }
    }
    Ok(())
}

/// The file holds the transactions by ascending rank. That order keeps a flood behind other transactions, without a record
/// of who sent them.
pub(crate) struct PoolFile(PoolDirectory);

impl PoolFile {
    pub fn new(directory: DataDirectory, genesis_hash: Hash) -> Self {
        Self(PoolDirectory { directory, genesis_hash })
    }

    /// Records this network in the files of a release before 0.5, which name none.
    pub fn name_network(&self) -> Result<(), FileError> {
        self.list_names()?.iter().try_for_each(|name| self.0.name_network(name))
    }

    /// Returns the names of the saved pool and the overflow files.
    fn list_names(&self) -> Result<Vec<String>, FileError> {
        Ok([vec![FILE_NAME.to_owned()], OverflowFiles::list_names(&self.0)?].concat())
    }

    /// Closes `pool` to new transactions, and makes all others survive a forced exit. An unfinished job can still use the pool's
    /// files, so [`Self::save_pool`] must follow it.
    pub fn save_pool_early(&self, pool: &TransactionPool) {
        pool.state.lock().is_closed = true;
        if let Err(error) = pool.write_reservation() {
            tracing::warn!(%error, "a forced exit would lose queued transactions");
        }
    }

    /// Closes `pool` to new transactions. Replaces the file, or removes it if the pool is empty.
    /// Transactions beyond [`TOTAL_BYTE_LIMIT`] go to overflow files.
    pub fn save_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        let mut byte_count = 0;
        let (transactions, excess): (Vec<_>, Vec<_>) = pool.change_state(|state| {
            state.is_closed = true;
            let entries = rank_entries(&state.queues, usize::MAX, state.epoch);
            entries.iter().map(|ranked| ranked.entry.transaction.clone()).partition(|transaction| {
                byte_count += count_entry_bytes(transaction);
                byte_count <= TOTAL_BYTE_LIMIT
            })
        });
        pool.log_evictions();
        let directory = &self.0.directory;
        // An insertion can outlast the node's tasks, and its reservation would change the length of the saved file.
        // A local one can wait for its flush beyond a forced exit.
        let wait_for_journal = || {
            self.save_pool_early(pool);
            pool.journal.lock()
        };
        let journal = pool.journal.try_lock().unwrap_or_else(wait_for_journal).take();
        let mut reservation =
            pool.reservation.lock().take().unwrap_or_else(|| FileReservation::new(self.0.clone()));
        if transactions.is_empty() {
            // A file that remains holds only confirmed transactions, which the next start discards.
            directory.remove_file(FILE_NAME).ok();
            journal.into_iter().for_each(Journal::remove_file);
            reservation.remove_file();
            return Ok(());
        }
        // The reserved file may have the only copy of a reorg's transactions, which a torn write must not destroy.
        let write_result = match reservation.has_records() {
            true => self.0.write_file(FILE_NAME, &transactions).map_err(io::Error::other),
            false => reservation.replace_file(FILE_NAME, &self.0.encode_file(&transactions)),
        };
        let result = match write_result {
            Err(cause) if directory.check_lock().is_err() => self
                .append_with_new_lock(transactions.into_iter().chain(excess))
                .map_err(|error| io::Error::other(format!("{cause}; {error}"))),
            Err(cause) => {
                let result =
                    self.save_new_transactions(pool, reservation, transactions.into_iter().chain(excess));
                result.map_err(|_| cause)
            }
            Ok(()) => {
                let eviction_count = pool.eviction_counter.get();
                pool.spill_transactions(excess);
                if pool.eviction_counter.get() == eviction_count {
                    journal.into_iter().for_each(Journal::remove_file);
                    reservation.remove_file();
                }
                Ok(())
            }
        };
        result.map_err(|cause| FileError::Write { path: self.0.get_path(FILE_NAME), cause })
    }

    /// Without space for the whole pool, the files that the start has read remain. The reserved space becomes an overflow file
    /// with the other `transactions`, at the next start if it has records already.
    fn save_new_transactions(
        &self,
        pool: &TransactionPool,
        mut reservation: FileReservation,
        transactions: impl Iterator<Item = Transaction>,
    ) -> io::Result<()> {
        let is_new =
            |transaction: &Transaction| !pool.state.lock().queues.is_restored(&transaction.compute_id());
        let transactions = Vec::from_iter(transactions.filter(is_new));
        if transactions.is_empty() {
            reservation.remove_file();
            return Ok(());
        }
        if reservation.has_records() {
            return reservation.write_records(&transactions);
        }
        let name = pool.overflow_files.lock().as_mut().map(|files| files.allocate_name(transactions.len()));
        reservation.replace_file(&name.ok_or(io::ErrorKind::NotFound)?, &self.0.encode_file(&transactions))
    }

    /// Locks the directory that the path leads to now, and adds `transactions` to those that its last owner has saved.
    fn append_with_new_lock(
        &self,
        transactions: impl Iterator<Item = Transaction>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let path = self.0.directory.path();
        // A removed directory is not created again.
        path.metadata()?;
        let lock = DirectoryLock::acquire(path)?;
        let mut files = OverflowFiles::open(PoolDirectory { directory: lock.to_directory(), ..self.0 })?;
        Ok(split_batches(transactions).try_for_each(|batch| files.append_file(&batch))?)
    }

    /// Turns the reserved file into overflow files, if a killed run has written transactions to it.
    fn keep_reserved_transactions(&self) -> Result<(), FileError> {
        let name = reservation::FILE_NAME;
        match self.0.load_reserved_file(name)? {
            saved if saved.transactions.is_empty() => Ok(()),
            saved => OverflowFiles::open(self.0.clone())?.add_split_file(name, saved),
        }
    }

    /// Makes `pool` use the data directory, and queues the saved transactions without searching a chain
    /// that may be corrupt. The files remain, in case this run crashes. One of another network becomes one of
    /// that network's overflow files.
    pub fn restore_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        self.keep_reserved_transactions()?;
        let mut files = OverflowFiles::open(self.0.clone())?;
        let mut load_transactions = |name| {
            let mut saved = self.0.load_file(name)?;
            if self.0.is_other_network(name, saved.genesis_hash) {
                files.add_ignored_file(name, std::mem::take(&mut saved.transactions).len())?;
            }
            Ok::<_, FileError>(saved.transactions)
        };
        let (saved, mut journaled) = (load_transactions(FILE_NAME)?, load_transactions(journal::FILE_NAME)?);
        let journal = Journal::new(self.0.clone(), journaled.iter().map(Transaction::compute_id).collect());
        pool.change_state(|state| {
            state.overflow_transaction_count = files.count_transactions();
            saved.into_iter().for_each(|transaction| state.queues.restore_transaction(transaction));
            // Each killed run can add a full share of local transactions.
            journaled.retain_mut(|transaction| {
                let is_excess = state.queues.count_bytes() > TOTAL_BYTE_LIMIT - SHARED_BYTE_LIMIT;
                if !is_excess {
                    state.queues.restore_transaction(Transaction(std::mem::take(&mut transaction.0)));
                }
                is_excess
            });
        });
        *pool.overflow_files.lock() = Some(files);
        *pool.reservation.lock() = Some(FileReservation::new(self.0.clone()));
        pool.spill_transactions(journaled);
        *pool.journal.lock() = Some(journal);
        Ok(())
    }
}
