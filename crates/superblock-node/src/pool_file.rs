//! Keeps the transaction pool from a shutdown until the next start.

use std::{
    error::Error,
    fs, io,
    path::{Path, PathBuf},
};

use superblock_chain::{ChainView, Hash, Transaction, payload};
use superblock_wire::{FileAccess, FileError, decode, encode, read_bounded_file, write_atomically};

use crate::{NodeHandle, pool::Origin};

/// The file holds the transactions' Merkle root, as a checksum, and then the transactions.
pub(crate) struct PoolFile(PathBuf);

impl PoolFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("pool.transactions"))
    }

    /// Replaces the file, or removes it if the pool is empty.
    pub fn save_pool(&self, node: &NodeHandle) -> Result<(), FileError> {
        let transactions = node.pool().list_transactions();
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

    /// Queues the saved transactions that `view` lacks. The file remains, in case this run crashes. A
    /// corrupt one is renamed, so that the next shutdown does not replace it.
    pub fn restore_pool(&self, node: &NodeHandle, view: &dyn ChainView) {
        if let Err(error) = self.queue_transactions(node) {
            let new_path = self.0.with_extension("corrupt");
            let is_renamed = fs::rename(&self.0, &new_path).is_ok();
            tracing::error!(%error, ?new_path, is_renamed, "cannot restore the queued transactions");
        }
        node.pool().remove_confirmed(view).unwrap_or_else(|error| node.report_read_error(&error));
    }

    fn queue_transactions(&self, node: &NodeHandle) -> Result<(), Box<dyn Error>> {
        let bytes = match read_bounded_file(&self.0, Origin::OrphanedBlock.get_byte_limit()) {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let (expected_root, transactions): (Hash, Vec<Transaction>) = decode(&bytes)?;
        let root = payload::compute_root(&transactions);
        if root != expected_root {
            return Err(format!("the transactions have the root {root}, expected {expected_root}").into());
        }
        Ok(transactions.into_iter().try_for_each(|transaction| node.pool().restore(transaction))?)
    }
}
