//! The bounded pool of unconfirmed transactions. Its space, each block and the relay to peers are
//! shared equally between sources. `journal/fair-pool.md` compares the alternatives.

mod announcements;
mod eviction_index;
mod file;
mod format;
mod journal;
mod mined_ids;
mod overflow;
mod queues;
mod rank_class;
mod ranking;
mod reservation;
mod short_id;
mod source;
#[cfg(test)]
mod tests;
mod update_timer;

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::AtomicBool},
    time::Instant,
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use superblock_chain::{
    ChainView, Hash, ReadError, Transaction, ValidationError,
    payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT},
};

use self::{
    announcements::{ANNOUNCED_BLOCK_COUNT, AnnouncedId, Announcements},
    journal::Journal,
    mined_ids::MinedIds,
    overflow::OverflowFiles,
    queues::SourceQueues,
    ranking::rank_entries,
    reservation::FileReservation,
    update_timer::UpdateTimer,
};
pub(crate) use self::{file::PoolFile, overflow::Recovery, source::Origin};
pub use self::{
    file::prepare_pool_for_downgrade,
    rank_class::RankClass,
    short_id::{Offer, SaltedId, ShortId},
};
use crate::NodeMetrics;

/// A transaction was not queued.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The transaction is empty or too large.
    #[error(transparent)]
    Invalid(#[from] ValidationError),
    /// The sender has used its whole share of a full pool, or the disk has no space to save the pool.
    #[error("the transaction pool has reached its limit of {byte_limit} bytes; retry after the next block")]
    PoolFull {
        /// The space for transactions of this origin.
        byte_limit: usize,
    },
    /// The disk refused a local transaction, for the given cause.
    #[error("cannot save the transaction in pool.journal: {0}")]
    Save(String),
    /// The chain could not be searched for the transaction.
    #[error(transparent)]
    Read(#[from] ReadError),
}

#[derive(Default)]
struct State {
    queues: SourceQueues,
    mined_ids: MinedIds,
    announcements: Announcements,
    /// The secret seed of the ranking. Each tip change increments it.
    epoch: u64,
    overflow_transaction_count: usize,
    /// The transactions of an unfinished reorg that only the reserved file has.
    replaced_transactions: Vec<Transaction>,
    unlogged_eviction_count: usize,
    /// Set once the pool is saved, after which a new transaction would be lost. Recovered ones are on the disk already.
    is_closed: bool,
}

impl State {
    fn find_short_transaction(&self, id: ShortId) -> Option<&Transaction> {
        self.queues.find_short_key(id).map(|key| &self.queues.get_entry(key).transaction)
    }
}

pub(crate) struct TransactionPool {
    state: Mutex<State>,
    /// This and `reservation` are set by [`PoolFile::restore_pool`], and never locked while `state` is.
    overflow_files: Mutex<Option<OverflowFiles>>,
    reservation: Mutex<Option<FileReservation>>,
    /// Also set there, and locked before all others.
    journal: Mutex<Option<Journal>>,
    /// Local transactions queue here, so that a reorg or a stop waits for at most one of their flushes.
    submission_lock: Mutex<()>,
    /// See [`Self::run_submission`].
    submission_thread: Arc<tokio::sync::Mutex<()>>,
    eviction_counter: Counter,
    /// Expires when [`Self::update_announced_ids`] has work.
    pub update_timer: UpdateTimer,
    /// Whether the node mines.
    pub is_mined_locally: AtomicBool,
    transaction_gauge: Gauge,
    byte_gauge: Gauge,
    local_gauge: Gauge,
}

/// Returns the length of the longest prefix of `slots` whose transactions fit one block, and those transactions.
fn clone_block_prefix<'a>(slots: impl Iterator<Item = Option<&'a Transaction>>) -> (usize, Vec<Transaction>) {
    let mut byte_count = 0;
    let prefix = Vec::from_iter(slots.take_while(|slot| {
        byte_count += slot.map_or(0, |transaction| transaction.0.len());
        byte_count <= MAXIMUM_PAYLOAD_BYTES
    }));
    (prefix.len(), prefix.into_iter().flatten().cloned().collect())
}

/// Returns those of `ids` that `view` holds, and the first error of a search. A successful search hashes a whole block, so
/// each match also settles the other ids in its block.
fn find_confirmed_ids(view: &dyn ChainView, ids: &[Hash]) -> (HashSet<Hash>, Result<(), ReadError>) {
    let (mut pending_ids, mut confirmed_ids) = (HashSet::<&Hash>::from_iter(ids), HashSet::new());
    let search_id = |id| {
        if pending_ids.contains(id)
            && let Some(height) = view.find_transaction(id)?
        {
            let block_ids = view.read_transactions(height)?.into_iter().map(|item| item.compute_id());
            confirmed_ids.extend(block_ids.filter(|id| pending_ids.remove(id)));
        }
        Ok(())
    };
    let first_error = ids.iter().map(search_id).filter_map(Result::err).reduce(|first, _| first);
    (confirmed_ids, first_error.map_or(Ok(()), Err))
}

impl TransactionPool {
    pub fn new(metrics: &NodeMetrics, seed: u64) -> Self {
        metrics.pool_byte_limit.set(source::SHARED_BYTE_LIMIT as i64);
        Self {
            state: Mutex::new(State { epoch: seed, ..State::default() }),
            overflow_files: Mutex::default(),
            reservation: Mutex::default(),
            journal: Mutex::default(),
            submission_lock: Mutex::default(),
            submission_thread: Arc::default(),
            eviction_counter: metrics.pool_eviction_count.clone(),
            update_timer: UpdateTimer::default(),
            is_mined_locally: AtomicBool::new(false),
            transaction_gauge: metrics.pool_transaction_count.clone(),
            byte_gauge: metrics.pool_byte_count.clone(),
            local_gauge: metrics.pool_local_percent.clone(),
        }
    }

    fn change_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = change(&mut state);
        for id in std::mem::take(&mut state.queues.evicted_ids) {
            tracing::debug!(%id, "evicted a transaction");
            self.eviction_counter.inc();
            state.unlogged_eviction_count += 1;
            state.announcements.record_removal(&id);
        }
        for id in std::mem::take(&mut state.queues.offered_ids) {
            state.announcements.record_offer(id);
        }
        self.transaction_gauge
            .set((state.queues.count_transactions() + state.overflow_transaction_count) as i64);
        self.byte_gauge.set(state.queues.count_shared_bytes() as i64);
        let local_byte_count = state.queues.count_group_bytes(source::Group::Local);
        self.local_gauge.set((100 * local_byte_count / source::LOCAL_BYTE_LIMIT) as i64);
        if state.announcements.needs_update() {
            self.update_timer.schedule_update(tokio::time::Instant::now());
        }
        output
    }

    /// Logs the evictions since the last call in one line, so that a flood cannot fill the log.
    pub fn log_evictions(&self) {
        let transaction_count = std::mem::take(&mut self.state.lock().unlogged_eviction_count);
        if transaction_count > 0 {
            tracing::warn!(transaction_count, byte_limit = source::SHARED_BYTE_LIMIT, "evicted transactions");
        }
    }

    /// Reserves the disk space to save the transactions that the start did not find on the disk, and `added_byte_count` more.
    fn reserve_disk_space(&self, added_byte_count: usize) -> Result<(), SubmitError> {
        let byte_count = self.state.lock().queues.count_unsaved_bytes() + added_byte_count;
        let result = self.reservation.lock().as_mut().map_or(Ok(()), |file| file.reserve_bytes(byte_count));
        result.map_err(|byte_limit| SubmitError::PoolFull { byte_limit })
    }

    /// Queues `transaction` unless the chain from `load_view` holds it. `class` is what a peer stated.
    pub fn insert(
        &self,
        transaction: Transaction,
        origin: Origin,
        class: RankClass,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) -> Result<Hash, SubmitError> {
        transaction.check_size()?;
        let id = transaction.compute_id();
        loop {
            let epoch = self.state.lock().epoch;
            if self.add_offer(&id, origin, class) || load_view().find_transaction(&id)?.is_some() {
                return Ok(id);
            }
            // A recovered transaction is already accepted, and a full disk has no space for its overflow file.
            if let Err(error) = self.reserve_disk_space(transaction.0.len())
                && !matches!(origin, Origin::Recovered)
            {
                return Err(error);
            }
            // The search ran without the lock, and missed any block that has arrived since.
            let result = self.change_state(|state| {
                if state.is_closed && !matches!(origin, Origin::Recovered) {
                    return Some(Err(SubmitError::PoolFull { byte_limit: 0 }));
                }
                (state.epoch == epoch)
                    .then(|| state.queues.insert(id, transaction.clone(), origin.into(), class))
            });
            if let Some(result) = result {
                return result.map(|()| id);
            }
        }
    }

    /// Returns whether the pool has the transaction with `id`, which can then use the share of `origin` too.
    fn add_offer(&self, id: &Hash, origin: Origin, class: RankClass) -> bool {
        self.change_state(|state| state.queues.add_offer(id, origin.into(), class))
    }

    /// Lets the pool's transactions in `offers` use the share of `origin` too, and keeps in that list those that are not pending.
    pub fn add_short_offers(&self, offers: &mut Vec<Offer>, origin: Origin) {
        let source = origin.into();
        self.change_state(|state| {
            offers.retain(|&(class, short_id)| {
                let Some(key) = state.queues.find_short_key(short_id) else {
                    return !state.mined_ids.contains_short_id(short_id);
                };
                state.queues.add_entry_offer(key, source, class);
                false
            });
        });
    }

    /// Removes the transactions of the blocks above `fork_height` in `view`, which is already published.
    pub fn remove_mined(&self, view: &dyn ChainView, fork_height: u64) -> Result<(), ReadError> {
        self.begin_epoch();
        for height in fork_height + 1..=view.tip_height() {
            if self.state.lock().queues.count_transactions() == 0 {
                break;
            }
            self.remove_ids(view.read_transactions(height)?.iter().map(Transaction::compute_id).collect());
        }
        self.change_state(|state| state.announcements.record_block());
        Ok(())
    }

    /// Removes the transactions of all blocks in `view`, at the cost of one search per pooled transaction.
    pub fn remove_confirmed(&self, view: &dyn ChainView) -> Result<(), ReadError> {
        self.begin_epoch();
        let ids = self.state.lock().queues.list_ids();
        let (confirmed_ids, result) = find_confirmed_ids(view, &ids);
        for batch in Vec::from_iter(confirmed_ids).chunks(MAXIMUM_TRANSACTION_COUNT) {
            self.remove_ids(batch.to_vec());
        }
        result
    }

    fn begin_epoch(&self) {
        let mut state = self.state.lock();
        state.epoch = state.epoch.wrapping_add(1);
    }

    fn remove_ids(&self, ids: Vec<Hash>) {
        let now = Instant::now();
        self.change_state(|state| {
            for id in ids {
                if state.queues.find_transaction(&id).is_some() {
                    state.queues.remove(&id);
                    state.announcements.record_removal(&id);
                    state.mined_ids.insert(id, now);
                }
            }
        });
    }

    /// Returns the transactions of lowest rank that fit one block and that `view` does not hold.
    pub fn select_payload(&self, view: &dyn ChainView) -> Result<Vec<Transaction>, ReadError> {
        let ranked_ids: Vec<_> = {
            let state = self.state.lock();
            let entries = rank_entries(&state.queues, ANNOUNCED_BLOCK_COUNT, state.epoch);
            entries.iter().map(|ranked| ranked.entry.id).collect()
        };
        let mut ids = Vec::new();
        for id in ranked_ids {
            if ids.len() < MAXIMUM_TRANSACTION_COUNT && view.find_transaction(&id)?.is_none() {
                ids.push(id);
            }
        }
        Ok(self.read_transactions(&ids).1)
    }

    /// Makes the transactions of lowest rank the ones that [`Self::list_ids`] returns. One that it
    /// did not return before gets a new sequence number, which states its [`RankClass`].
    pub fn update_announced_ids(&self) {
        let State { queues, announcements, epoch, .. } = &mut *self.state.lock();
        announcements.update_ids(queues, *epoch);
    }

    /// Returns whether so many transactions arrive that peers should request them.
    pub fn is_busy(&self) -> bool {
        self.state.lock().announcements.is_busy()
    }

    /// Keeps those of `offers` whose transactions the pool has.
    pub fn retain_pooled(&self, offers: &mut Vec<Offer>) {
        let state = self.state.lock();
        offers.retain(|(_, id)| state.queues.find_short_key(*id).is_some());
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.state.lock().announcements.last_sequence
    }

    /// Calls `visit` for the announced transactions above `after_sequence`, with the sequence number, the id and the bytes
    /// of one that may be pushed. Stops and returns false when `visit` does.
    pub fn visit_announced(
        &self,
        after_sequence: u64,
        mut visit: impl FnMut(u64, &AnnouncedId, Option<&Transaction>) -> bool,
    ) -> bool {
        let state = self.state.lock();
        state.announcements.ids.range(after_sequence.saturating_add(1)..).all(|(sequence, announced)| {
            let pushed = announced.is_pushed.then(|| state.queues.find_transaction(&announced.id));
            visit(*sequence, announced, pushed.flatten())
        })
    }

    /// Returns up to `limit` announced ids with their sequence numbers, which are above `after_sequence`.
    pub fn list_ids(&self, after_sequence: u64, limit: usize) -> Vec<(u64, Hash)> {
        let state = self.state.lock();
        let later_ids = state.announcements.ids.range(after_sequence.saturating_add(1)..);
        later_ids.take(limit).map(|(sequence, announced)| (*sequence, announced.id)).collect()
    }

    /// Returns the length of the longest prefix of `ids` whose transactions fit one block, and
    /// those of its transactions that the pool holds.
    pub fn read_transactions(&self, ids: &[Hash]) -> (usize, Vec<Transaction>) {
        let state = self.state.lock();
        clone_block_prefix(ids.iter().map(|id| state.queues.find_transaction(id)))
    }

    /// Acts as [`Self::read_transactions`] for short ids.
    pub fn read_short_transactions(&self, ids: &[ShortId]) -> (usize, Vec<Transaction>) {
        let state = self.state.lock();
        clone_block_prefix(ids.iter().map(|id| state.find_short_transaction(*id)))
    }

    /// Returns the pool's transaction for each of `ids` that names exactly one, or `None` if those exceed one block.
    pub fn find_transactions(&self, ids: &[SaltedId], salt: u128) -> Option<Vec<Option<Transaction>>> {
        let (state, mut byte_count, mut matches) = (self.state.lock(), 0, HashMap::new());
        for id in state.queues.list_ids() {
            matches.entry(SaltedId::new(&id, salt)).and_modify(|found| *found = None).or_insert(Some(id));
        }
        let find_transaction = |id: &SaltedId| {
            let transaction =
                matches.get(id).and_then(|found| state.queues.find_transaction(found.as_ref()?));
            byte_count += transaction.map_or(0, |transaction| transaction.0.len());
            (byte_count <= MAXIMUM_PAYLOAD_BYTES).then(|| transaction.cloned())
        };
        ids.iter().map(find_transaction).collect()
    }

    /// Returns whether the pool has the transaction with `id`, or a recent block has removed it.
    pub fn is_pending(&self, id: &Hash) -> bool {
        let mut state = self.state.lock();
        state.queues.find_transaction(id).is_some() || state.mined_ids.contains(id, Instant::now())
    }

    /// Returns for how many of `ids` [`Self::is_pending`] holds.
    pub fn count_pending(&self, ids: &[ShortId]) -> usize {
        let state = self.state.lock();
        ids.iter()
            .filter(|id| {
                state.queues.find_short_key(**id).is_some() || state.mined_ids.contains_short_id(**id)
            })
            .count()
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.state.lock().queues.find_transaction(id).is_some()
    }
}
