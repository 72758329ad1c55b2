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

    /// Adds the updates' transactions to the queue of `origin`, and keeps the unknown ids until they are due. May block.
    pub fn apply_updates(&self, handle: &NodeHandle, origin: Origin, missing: &MissingOffers) {
        let (mut updates, mut freed_byte_count) = (std::mem::take(&mut self.state.lock().updates), 0);
        updates.retain_mut(|QueuedUpdate { update, byte_count, due_time }| {
            for (class, transaction) in std::mem::take(&mut update.transactions) {
                let id = ShortId::from(&transaction.compute_id());
                // The request is repeated until the chain can be searched.
                update.offers.extend(
                    insert_transaction(handle, transaction, origin, class).err().map(|_| (class, id)),
                );
            }
            handle.pool().add_short_offers(&mut update.offers, origin);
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
        state.updates.splice(..0, updates);
    }
}
