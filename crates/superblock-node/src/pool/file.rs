//! Keeps the transaction pool from a shutdown until the next start.

use std::{
    error::Error,
    fs, io,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use superblock_chain::{Hash, Transaction, payload};
use superblock_wire::{FileAccess, FileError, decode, encode, read_bounded_file, write_atomically};

use super::{Origin, RankClass, TransactionPool, ranking::rank_entries, source::TOTAL_BYTE_LIMIT};

/// The file holds the transactions' Merkle root, as a checksum, and then the transactions by ascending
/// rank. That order keeps a flood behind other transactions, without a record of who sent them.
pub(crate) struct PoolFile(PathBuf);

impl PoolFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("pool.transactions"))
    }

    /// Replaces the file, or removes it if the pool is empty.
    pub fn save_pool(&self, pool: &TransactionPool) -> Result<(), FileError> {
        let state = pool.state.lock();
        let entries = rank_entries(&state.queues, usize::MAX, state.epoch);
        let transactions: Vec<_> = entries.iter().map(|(_, entry)| entry.transaction.clone()).collect();
        if transactions.is_empty() {
            // A file that remains holds only confirmed transactions, which the next start discards.
            fs::remove_file(&self.0).ok();
            return Ok(());
        }
        write_atomically(
            &self.0,
            &encode(&(payload::compute_root(&transactions), transactions)),
            FileAccess::Private,
        )
        .map_err(|cause| FileError::Write { path: self.0.clone(), cause })
    }

    /// Queues the saved transactions, without searching a chain that may be corrupt. The file remains, in
    /// case this run crashes. A corrupt one is renamed, so that the next shutdown does not replace it.
    pub fn restore_pool(&self, pool: &TransactionPool) {
        if let Err(error) = self.queue_transactions(pool) {
            let new_path = self.0.with_extension("corrupt");
            let is_renamed = fs::rename(&self.0, &new_path).is_ok();
            tracing::error!(%error, ?new_path, is_renamed, "cannot restore the queued transactions");
        }
    }

    fn queue_transactions(&self, pool: &TransactionPool) -> Result<(), Box<dyn Error>> {
        let bytes = match read_bounded_file(&self.0, TOTAL_BYTE_LIMIT) {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let (expected_root, transactions): (Hash, Vec<Transaction>) = decode(&bytes)?;
        let root = payload::compute_root(&transactions);
        if root != expected_root {
            return Err(format!("the transactions have the root {root}, expected {expected_root}").into());
        }
        for transaction in transactions {
            transaction.check_size()?;
            let insert = |origin: Origin| {
                let (id, transaction) = (transaction.compute_id(), transaction.clone());
                pool.change_state(|state| {
                    state.queues.insert(id, transaction, origin.into(), RankClass::default())
                })
            };
            // Only the three spaces together hold a whole pool.
            insert(Origin::Recovered)
                .or_else(|_| insert(Origin::Wallet(Ipv4Addr::UNSPECIFIED.into())))
                .or_else(|_| insert(Origin::Local))?;
        }
        Ok(())
    }
}
