//! Keeps the transaction pool from a shutdown until the next start.

use std::{
    error::Error,
    fs, io,
    path::{Path, PathBuf},
};

use superblock_chain::{Hash, Transaction, payload};
use superblock_net::read_bounded_file;
use superblock_wire::{FileError, decode, encode};

use super::{
    TransactionPool, overflow::OverflowFiles, queues::count_entry_bytes, ranking::rank_entries,
    reservation::FileReservation, source::TOTAL_BYTE_LIMIT,
};

/// The file holds the transactions' Merkle root, as a checksum, and then the transactions by ascending
/// rank. That order keeps a flood behind other transactions, without a record of who sent them.
pub(crate) struct PoolFile {
    directory: PathBuf,
    path: PathBuf,
}

impl PoolFile {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.to_owned(), path: data_directory.join("pool.transactions") }
    }

    /// Closes `pool` to new transactions. Replaces the file, or removes it if the pool is empty.
    /// Transactions beyond [`TOTAL_BYTE_LIMIT`] go to overflow files.
    pub fn save_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        let mut byte_count = 0;
        let (transactions, excess): (Vec<_>, Vec<_>) = pool.change_state(|state| {
            state.is_closed = true;
            let entries = rank_entries(&state.queues, usize::MAX, state.epoch);
            entries.iter().map(|(_, entry)| entry.transaction.clone()).partition(|transaction| {
                byte_count += count_entry_bytes(transaction);
                byte_count <= TOTAL_BYTE_LIMIT
            })
        });
        pool.log_evictions();
        // An insertion can outlast the node's tasks, and its reservation would change the length of the saved file.
        let reservation =
            pool.reservation.lock().take().unwrap_or_else(|| FileReservation::new(&self.directory));
        if transactions.is_empty() {
            // A file that remains holds only confirmed transactions, which the next start discards.
            fs::remove_file(&self.path).ok();
            fs::remove_file(reservation.get_path()).ok();
            return Ok(());
        }
        let result = reservation.replace_file(&self.path, &encode_transactions(&transactions));
        pool.spill_transactions(excess);
        result.map_err(|cause| FileError::Write { path: self.path.clone(), cause })
    }

    /// Makes `pool` use the data directory, and queues the saved transactions without searching a chain
    /// that may be corrupt. The file remains, in case this run crashes.
    pub fn restore_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        let (transactions, files) = (load_transactions(&self.path)?, OverflowFiles::open(&self.directory));
        pool.change_state(|state| {
            state.overflow_transaction_count = files.count_transactions();
            transactions.into_iter().for_each(|transaction| state.queues.restore_transaction(transaction));
        });
        *pool.overflow_files.lock() = Some(files);
        let reservation = FileReservation::new(&self.directory);
        // A killed run of another user may have left a file that this one cannot open.
        fs::remove_file(reservation.get_path()).ok();
        *pool.reservation.lock() = Some(reservation);
        // The next save needs space beside the restored file. Each insertion repeats a failed reservation.
        if pool.state.lock().queues.count_transactions() > 0 {
            pool.reserve_disk_space(0).ok();
        }
        Ok(())
    }
}

pub(super) fn encode_transactions(transactions: &[Transaction]) -> Vec<u8> {
    encode(&(payload::compute_root(transactions), transactions))
}

/// Returns the transactions in `path`, if it exists.
pub(super) fn load_transactions(path: &Path) -> Result<Vec<Transaction>, FileError> {
    decode_or_rename_file(path, read_bounded_file(path, TOTAL_BYTE_LIMIT))
}

/// A corrupt file is renamed, so that nothing replaces it. After an error, `path` is unchanged and may be intact.
pub(super) fn decode_or_rename_file(
    path: &Path,
    read_result: Result<Vec<u8>, FileError>,
) -> Result<Vec<Transaction>, FileError> {
    let result = match read_result {
        Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        // Even an I/O error can be transient, so only the contents show that a file is corrupt.
        Err(FileError::Read { path, cause }) if cause.kind() != io::ErrorKind::FileTooLarge => {
            return Err(FileError::Read { path, cause });
        }
        Err(error) => Err(error.into()),
        Ok(bytes) => decode_transactions(&bytes),
    };
    Ok(result.unwrap_or_else(|error| {
        let new_path = path.with_extension("corrupt");
        let is_renamed = fs::rename(path, &new_path).is_ok();
        tracing::error!(%error, ?new_path, is_renamed, "cannot restore the queued transactions");
        Vec::new()
    }))
}

fn decode_transactions(bytes: &[u8]) -> Result<Vec<Transaction>, Box<dyn Error>> {
    let (expected_root, transactions): (Hash, Vec<Transaction>) = decode(bytes)?;
    let root = payload::compute_root(&transactions);
    if root != expected_root {
        return Err(format!("the transactions have the root {root}, expected {expected_root}").into());
    }
    transactions.iter().try_for_each(Transaction::check_size)?;
    Ok(transactions)
}
