//! The bounded first-in, first-out pool of unconfirmed transactions.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use superblock_chain::{
    ChainView, Hash, ReadError, Transaction, ValidationError,
    payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT},
};
use tokio::sync::watch;

/// The memory that the pool charges for one entry, besides the transaction's bytes.
const ENTRY_OVERHEAD: usize = 256;
const MEBIBYTE: usize = 1 << 20;

/// A transaction was not queued.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The transaction is empty or too large.
    #[error(transparent)]
    Invalid(#[from] ValidationError),
    /// The pool has no room until a block is mined.
    #[error("the transaction pool has reached its limit of {byte_limit} bytes; retry after the next block")]
    PoolFull {
        /// The pool size at which transactions of this origin are refused.
        byte_limit: usize,
    },
    /// The chain could not be searched for the transaction.
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// Where a transaction came from. Each origin has room that the previous one cannot fill.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Peer,
    Local,
    OrphanedBlock,
}

impl Origin {
    pub fn get_byte_limit(self) -> usize {
        match self {
            Self::Peer => 6 * MEBIBYTE,
            Self::Local => 8 * MEBIBYTE,
            Self::OrphanedBlock => 16 * MEBIBYTE,
        }
    }
}

#[derive(Default)]
struct Entries {
    queue: BTreeMap<u64, (Hash, Transaction)>,
    sequences: HashMap<Hash, u64>,
    byte_count: usize,
}

/// Transactions in order of arrival. Each gets the next sequence number, starting at 1.
pub(crate) struct TransactionPool {
    entries: Mutex<Entries>,
    last_sequence: watch::Sender<u64>,
    size_gauge: Gauge,
}

impl TransactionPool {
    pub fn new(size_gauge: Gauge) -> Self {
        Self { entries: Mutex::default(), last_sequence: watch::Sender::new(0), size_gauge }
    }

    /// Queues `transaction` unless the pool or the chain from `load_view` holds it.
    pub fn insert(
        &self,
        transaction: Transaction,
        origin: Origin,
        load_view: impl FnOnce() -> Arc<dyn ChainView>,
    ) -> Result<Hash, SubmitError> {
        transaction.check_size()?;
        let id = transaction.compute_id();
        // The view is loaded under the lock, so a later tip's `remove_confirmed` sees this entry.
        let mut entries = self.entries.lock();
        if entries.sequences.contains_key(&id) || load_view().find_transaction(&id)?.is_some() {
            return Ok(id);
        }
        self.append_entry(&mut entries, id, transaction, origin).map(|()| id)
    }

    /// Queues a transaction from an earlier run, without searching a chain that may be corrupt.
    pub fn restore(&self, transaction: Transaction) -> Result<(), SubmitError> {
        transaction.check_size()?;
        let (id, mut entries) = (transaction.compute_id(), self.entries.lock());
        match entries.sequences.contains_key(&id) {
            true => Ok(()),
            false => self.append_entry(&mut entries, id, transaction, Origin::OrphanedBlock),
        }
    }

    /// Returns every transaction, oldest first.
    pub fn list_transactions(&self) -> Vec<Transaction> {
        self.entries.lock().queue.values().map(|(_, transaction)| transaction.clone()).collect()
    }

    fn append_entry(
        &self,
        entries: &mut Entries,
        id: Hash,
        transaction: Transaction,
        origin: Origin,
    ) -> Result<(), SubmitError> {
        let byte_count = entries.byte_count + transaction.0.len() + ENTRY_OVERHEAD;
        let byte_limit = origin.get_byte_limit();
        if byte_count > byte_limit {
            return Err(SubmitError::PoolFull { byte_limit });
        }
        let sequence = *self.last_sequence.borrow() + 1;
        entries.byte_count = byte_count;
        entries.sequences.insert(id, sequence);
        entries.queue.insert(sequence, (id, transaction));
        self.size_gauge.inc();
        self.last_sequence.send_replace(sequence);
        Ok(())
    }

    /// Removes the transactions that `view` holds.
    pub fn remove_confirmed(&self, view: &dyn ChainView) -> Result<(), ReadError> {
        for (_, id) in self.list_ids(0, usize::MAX) {
            if view.find_transaction(&id)?.is_some() {
                self.remove(&id);
            }
        }
        Ok(())
    }

    fn remove(&self, id: &Hash) {
        let mut entries = self.entries.lock();
        let sequence = entries.sequences.remove(id);
        if let Some((_, transaction)) = sequence.and_then(|sequence| entries.queue.remove(&sequence)) {
            entries.byte_count -= transaction.0.len() + ENTRY_OVERHEAD;
            self.size_gauge.dec();
        }
    }

    /// Returns the oldest transactions that fit one block and that `view` does not hold.
    pub fn select_payload(&self, view: &dyn ChainView) -> Result<Vec<Transaction>, ReadError> {
        let mut ids = Vec::new();
        for (_, id) in self.list_ids(0, MAXIMUM_TRANSACTION_COUNT) {
            if view.find_transaction(&id)?.is_none() {
                ids.push(id);
            }
        }
        Ok(self.read_transactions(&ids).1)
    }

    /// Returns up to `limit` ids with their sequence numbers, which are above `after_sequence`.
    pub fn list_ids(&self, after_sequence: u64, limit: usize) -> Vec<(u64, Hash)> {
        let entries = self.entries.lock();
        let later_entries = entries.queue.range(after_sequence.saturating_add(1)..);
        later_entries.take(limit).map(|(sequence, (id, _))| (*sequence, *id)).collect()
    }

    /// Returns the length of the longest prefix of `ids` whose transactions fit one block, and
    /// those of its transactions that the pool holds.
    pub fn read_transactions(&self, ids: &[Hash]) -> (usize, Vec<Transaction>) {
        let entries = self.entries.lock();
        let (mut transactions, mut byte_count) = (Vec::new(), 0);
        for (index, id) in ids.iter().enumerate() {
            if let Some(sequence) = entries.sequences.get(id) {
                let (_, transaction) = &entries.queue[sequence];
                byte_count += transaction.0.len();
                if byte_count > MAXIMUM_PAYLOAD_BYTES {
                    return (index, transactions);
                }
                transactions.push(transaction.clone());
            }
        }
        (ids.len(), transactions)
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.entries.lock().sequences.contains_key(id)
    }

    /// Returns a receiver of the newest sequence number.
    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.last_sequence.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, MemoryChain, Parameters, payload};

    use super::*;

    fn create_chain() -> MemoryChain {
        MemoryChain::new(Consensus::new(Parameters::default()).unwrap())
    }

    fn create_large_transaction(index: usize) -> Transaction {
        Transaction(index.to_le_bytes().repeat(payload::MAXIMUM_TRANSACTION_BYTES / size_of::<usize>()))
    }

    #[test]
    fn peers_cannot_fill_the_room_of_local_and_orphaned_transactions() {
        let (pool, view) = (TransactionPool::new(Gauge::default()), Arc::new(create_chain()));
        let mut transactions = (0..).map(create_large_transaction);
        for origin in [Origin::Peer, Origin::Local, Origin::OrphanedBlock] {
            let mut insert = || pool.insert(transactions.next().unwrap(), origin, || view.clone());
            insert().unwrap();
            let error = (0..2000).find_map(|_| insert().err());
            assert_eq!(error, Some(SubmitError::PoolFull { byte_limit: origin.get_byte_limit() }));
        }
    }

    #[test]
    fn payload_is_the_oldest_unconfirmed_transactions_that_fit() {
        let (pool, mut chain) = (TransactionPool::new(Gauge::default()), create_chain());
        let transactions: Vec<_> = (0..40).map(create_large_transaction).collect();
        for transaction in transactions.iter().chain(&transactions) {
            pool.insert(transaction.clone(), Origin::Local, || Arc::new(chain.clone())).unwrap();
        }
        chain.mine_block(0, transactions[..2].to_vec());
        assert_eq!(pool.select_payload(&chain).unwrap(), transactions[2..18]);
        pool.remove_confirmed(&chain).unwrap();
        pool.insert(transactions[0].clone(), Origin::Local, || Arc::new(chain)).unwrap();
        assert_eq!(pool.size_gauge.get(), 38);
    }
}
