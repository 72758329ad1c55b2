//! The updates that one peer has sent, until the pool has their transactions or they are requested.

use std::{collections::HashSet, time::Duration};

use parking_lot::Mutex;
use superblock_chain::Transaction;
use tokio::time::Instant;

use super::{insert_transaction, pull::MissingOffers};
use crate::{
    NodeHandle,
    peer::protocol::{MAXIMUM_BATCH_LENGTH, PoolUpdate},
    pool::{Offer, Origin, RankClass, ShortId, TransactionPool},
};

/// How long an announced transaction may take to arrive on a push link.
const PUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// The memory for one peer. The transactions of an update that does not fit are requested instead.
const BYTE_LIMIT: usize = 96 << 10;
/// The memory that is charged for an update, for a transaction besides its bytes, and for an id.
const UPDATE_OVERHEAD: usize = 256;
const TRANSACTION_OVERHEAD: usize = 64;
const ID_BYTES: usize = 16;
/// How much later a peer's next turn is, per unit of the time of its last. It exceeds the number of peers times the ratio of
/// a batch's interval to its duration, so that costly peers come last.
const TURN_DELAY_FACTOR: u32 = 2048;

struct QueuedUpdate {
    update: PoolUpdate,
    byte_count: usize,
    /// When the transactions that are still unknown are requested.
    due_time: Instant,
}

#[derive(Default)]
struct State {
    updates: Vec<QueuedUpdate>,
    /// Includes the updates that are being applied.
    byte_count: usize,
    turn_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Inbox {
    state: Mutex<State>,
    /// The transactions that the peer has pushed or announced on a push link since the last update to it.
    pub received_ids: Mutex<HashSet<ShortId>>,
}

fn convert_to_offer((class, transaction): &(RankClass, Transaction)) -> Offer {
    (*class, ShortId::from(&transaction.compute_id()))
}

impl Inbox {
    /// Starts a batch at once only if `update` has news from a push link.
    pub fn queue_update(&self, pool: &TransactionPool, mut update: PoolUpdate, missing: &MissingOffers) {
        if update.offers.is_empty() && update.transactions.is_empty() {
            return;
        }
        let transaction_bytes =
            update.transactions.iter().map(|(_, body)| body.0.len() + TRANSACTION_OVERHEAD);
        let byte_count = UPDATE_OVERHEAD + update.offers.len() * ID_BYTES + transaction_bytes.sum::<usize>();
        if self.state.lock().byte_count + byte_count > BYTE_LIMIT {
            return missing.add_offers(update.transactions.iter().map(convert_to_offer).chain(update.offers));
        }
        let mut due_time = Instant::now() + PUSH_TIMEOUT;
        if update.is_push_link {
            let offers =
                update.transactions.iter().map(convert_to_offer).chain(update.offers.iter().copied());
            let ids = Vec::from_iter(offers.map(|(_, id)| id));
            if pool.count_pending(&ids) < ids.len() {
                due_time = Instant::now();
            }
            let mut received_ids = self.received_ids.lock();
            let free_count = MAXIMUM_BATCH_LENGTH - received_ids.len();
            received_ids.extend(ids.into_iter().take(free_count));
        }
        update.offers.shrink_to_fit();
        let mut state = self.state.lock();
        state.byte_count += byte_count;
        state.updates.push(QueuedUpdate { update, byte_count, due_time });
        pool.update_timer.schedule_update(due_time);
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        self.state.lock().updates.iter().map(|queued| queued.due_time).min()
    }

    /// Returns the key by which a batch orders the peers.
    pub fn get_turn_time(&self) -> Option<Instant> {
        self.state.lock().turn_time
    }

    /// Adds the updates' transactions to the queue of `origin`, and keeps the unknown ids until they are due. It stops
    /// at `deadline`, because each transaction can take a read of a block.
    pub fn apply_updates(
        &self,
        handle: &NodeHandle,
        origin: Origin,
        missing: &MissingOffers,
        deadline: Instant,
    ) {
        let (mut updates, mut freed_byte_count) = (std::mem::take(&mut self.state.lock().updates), 0);
        if updates.is_empty() {
            return;
        }
        let (start_time, mut is_late) = (Instant::now(), false);
        updates.retain_mut(|QueuedUpdate { update, byte_count, due_time }| {
            let mut transactions = std::mem::take(&mut update.transactions).into_iter();
            while !is_late && let Some(pushed) = transactions.next() {
                let (offer, (class, transaction)) = (convert_to_offer(&pushed), pushed);
                // The request is repeated until the chain can be searched.
                update
                    .offers
                    .extend(insert_transaction(handle, transaction, origin, class).err().map(|_| offer));
                is_late = Instant::now() > deadline;
            }
            if is_late {
                update.transactions.extend(transactions);
                return true;
            }
            handle.pool().add_short_offers(&mut update.offers, origin);
            is_late = Instant::now() > deadline;
            if !update.offers.is_empty() {
                if *due_time > Instant::now() {
                    return true;
                }
                missing.add_offers(update.offers.drain(..));
            }
            freed_byte_count += *byte_count;
            false
        });
        let mut state = self.state.lock();
        state.byte_count -= freed_byte_count;
        state.turn_time = Some(start_time + start_time.elapsed() * TURN_DELAY_FACTOR);
        state.updates.splice(..0, updates);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_network::{MemoryNode, create_genesis};

    #[tokio::test]
    async fn a_turn_ends_at_its_deadline_and_the_next_ones_add_the_rest() {
        let node = MemoryNode::start(&create_genesis(1), 1, |_| {});
        let (handle, inbox, missing) =
            (&node.context.chain.handle, Inbox::default(), MissingOffers::default());
        let transactions = (0..3).map(|byte| (RankClass::default(), Transaction(vec![byte]))).collect();
        inbox.queue_update(handle.pool(), PoolUpdate { transactions, ..PoolUpdate::default() }, &missing);
        let deadline = Instant::now() - Duration::from_millis(1);
        let transaction_counts = [(); 4].map(|()| {
            inbox.apply_updates(handle, Origin::Local, &missing, deadline);
            handle.metrics().pool_transaction_count.get()
        });
        assert_eq!(transaction_counts, [1, 2, 3, 3]);
        assert_eq!(inbox.get_due_time(), None);
        assert_eq!(inbox.state.lock().byte_count, 0);
    }
}
