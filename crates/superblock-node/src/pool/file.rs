//! Keeps the transaction pool from a shutdown until the next start.

use std::io;

use superblock_chain::{Hash, Transaction};
use superblock_store::{DataDirectory, DirectoryLock};
use superblock_wire::FileError;

use super::{
    TransactionPool,
    format::PoolDirectory,
    overflow::{OverflowFiles, split_batches},
    queues::count_entry_bytes,
    ranking::rank_entries,
    reservation::FileReservation,
    source::TOTAL_BYTE_LIMIT,
};

const FILE_NAME: &str = "pool.transactions";

/// The file holds the transactions by ascending rank. That order keeps a flood behind other transactions, without a record
/// of who sent them.
pub(crate) struct PoolFile(PoolDirectory);

impl PoolFile {
    pub fn new(directory: DataDirectory, genesis_hash: Hash) -> Self {
        Self(PoolDirectory { directory, genesis_hash })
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
        let reservation =
            pool.reservation.lock().take().unwrap_or_else(|| FileReservation::new(directory.clone()));
        if transactions.is_empty() {
            // A file that remains holds only confirmed transactions, which the next start discards.
            directory.remove_file(FILE_NAME).ok();
            reservation.remove_file();
            return Ok(());
        }
        let result = match reservation.replace_file(FILE_NAME, &self.0.encode_file(&transactions)) {
            Err(cause) if directory.check_lock().is_err() => self
                .append_with_new_lock(transactions.into_iter().chain(excess))
                .map_err(|error| io::Error::other(format!("{cause}; {error}"))),
            result => {
                pool.spill_transactions(excess);
                result
            }
        };
        result.map_err(|cause| FileError::Write { path: self.0.get_path(FILE_NAME), cause })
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

    /// Makes `pool` use the data directory, and queues the saved transactions without searching a chain
    /// that may be corrupt. The file remains, in case this run crashes. That of another network becomes one of
    /// that network's overflow files.
    pub fn restore_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        let (mut saved, mut files) = (self.0.load_file(FILE_NAME)?, OverflowFiles::open(self.0.clone())?);
        if self.0.is_other_network(FILE_NAME, saved.genesis_hash) {
            files.add_ignored_file(FILE_NAME, std::mem::take(&mut saved.transactions).len())?;
        }
        pool.change_state(|state| {
            state.overflow_transaction_count = files.count_transactions();
            saved
                .transactions
                .into_iter()
                .for_each(|transaction| state.queues.restore_transaction(transaction));
        });
        *pool.overflow_files.lock() = Some(files);
        *pool.reservation.lock() = Some(FileReservation::new(self.0.directory.clone()));
        // The next save needs space beside the restored file. Each insertion repeats a failed reservation.
        if pool.state.lock().queues.count_transactions() > 0 {
            pool.reserve_disk_space(0).ok();
        }
        Ok(())
    }
}
