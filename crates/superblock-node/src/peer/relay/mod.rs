//! The relay of transactions. `journal/transaction-relay.md` compares the alternatives.
//!
//! Each node selects two random peers, and a connection that either end has selected is a *push link*. New transactions
//! cross those at once, in batches. All other connections carry only short ids, in place of their keepalive messages. A
//! node that still lacks such a transaction after a second requests it, so a peer that withholds one only delays it.
//!
//! A node with a slow downlink has one push link, to its *supplier*. Its other peers offer only what it still lacks later.

mod deferred_offers;
mod feed;
mod inbox;
mod link_speed;
mod pull;
mod requested_ids;
mod short_body;
#[cfg(test)]
mod tests;
mod worker;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::Transaction;
use tokio::{sync::Notify, time::Instant};

pub(crate) use self::short_body::request_block_data;
use self::{
    deferred_offers::DeferredOffers,
    inbox::Inbox,
    link_speed::{SpeedEvidence, shows_slow_link},
    pull::MissingOffers,
    worker::ThrottledWorker,
};
pub(super) use self::{
    feed::PoolFeed,
    link_speed::time_arrival,
    pull::TransactionRelay,
    short_body::{select_transactions, shorten_body},
};
use super::{
    Peer,
    protocol::{POOL_UPDATE_MARKER, PoolUpdate, REPAIRS_MARKER, Subscription},
};
use crate::{
    NodeHandle, SubmitError,
    pool::{Origin, RankClass, ShortId},
};

/// The least time between two batches, which bounds a node's packets and wake-ups at any rate of transactions.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// With two, a random network is connected, and a node has four push links on average.
const SELECTED_PEER_COUNT: usize = 2;
/// The time of one batch for one peer, and for all inbound peers. Those cost nothing, so they must not delay outbound ones.
const PEER_TIME_LIMIT: Duration = Duration::from_millis(2);
const INBOUND_TIME_LIMIT: Duration = Duration::from_millis(5);

/// The relay's state of one connection.
pub(crate) struct RelayState {
    /// The peers with the lowest of these random numbers are selected.
    selection_order: u64,
    /// False for a node of 0.4.0, which requests every list of ids.
    pub(super) accepts_updates: AtomicBool,
    is_selected: AtomicBool,
    is_selected_by_peer: AtomicBool,
    /// What this node asks to receive, and what the peer does.
    own_subscription: Mutex<Subscription>,
    peer_subscription: Mutex<Subscription>,
    /// Whether an update with [`Subscription::Repairs`] has arrived since the feed last woke.
    has_repairs_update: AtomicBool,
    speed_evidence: Mutex<SpeedEvidence>,
    deferred_offers: Mutex<DeferredOffers>,
    /// Wakes the connection's [`PoolFeed`].
    feed_changes: Notify,
    inbox: Inbox,
    missing_offers: MissingOffers,
}

impl RelayState {
    pub fn new() -> Self {
        Self {
            selection_order: rand::random(),
            accepts_updates: AtomicBool::new(false),
            is_selected: AtomicBool::new(false),
            is_selected_by_peer: AtomicBool::new(false),
            own_subscription: Mutex::default(),
            peer_subscription: Mutex::default(),
            has_repairs_update: AtomicBool::new(false),
            speed_evidence: Mutex::default(),
            deferred_offers: Mutex::default(),
            feed_changes: Notify::new(),
            inbox: Inbox::default(),
            missing_offers: MissingOffers::default(),
        }
    }

    fn is_push_link(&self) -> bool {
        let subscriptions = [*self.own_subscription.lock(), *self.peer_subscription.lock()];
        subscriptions.contains(&Subscription::Exclusive)
            || (!subscriptions.contains(&Subscription::Repairs)
                && (self.is_selected.load(Relaxed) || self.is_selected_by_peer.load(Relaxed)))
    }

    pub fn is_peer_slow(&self) -> bool {
        *self.peer_subscription.lock() != Subscription::Full
    }

    /// Records a result of [`time_arrival`].
    pub(super) fn record_speed_sample(&self, handle: &NodeHandle, is_slow: bool) {
        if self.speed_evidence.lock().record_sample(is_slow) {
            select_push_links(handle);
        }
    }

    pub fn receive_sequence(&self, sequence: u64) {
        if !self.accepts_updates.load(Relaxed) {
            match sequence {
                POOL_UPDATE_MARKER => self.accepts_updates.store(true, Relaxed),
                REPAIRS_MARKER => {
                    *self.peer_subscription.lock() = Subscription::Repairs;
                    self.accepts_updates.store(true, Relaxed);
                }
                _ => self.missing_offers.record_sequence(sequence),
            }
            self.feed_changes.notify_one();
        }
    }

    pub fn receive_update(&self, handle: &NodeHandle, update: PoolUpdate) {
        let is_new_selection =
            !self.is_selected_by_peer.swap(update.is_selected, Relaxed) && update.is_selected;
        let old_subscription = std::mem::replace(&mut *self.peer_subscription.lock(), update.subscription);
        let is_for_repairs = update.subscription == Subscription::Repairs;
        self.has_repairs_update.store(is_for_repairs, Relaxed);
        if is_new_selection || is_for_repairs || old_subscription != update.subscription {
            self.feed_changes.notify_one();
        }
        if update.subscription != Subscription::Full {
            let pushed_ids = update.transactions.iter().map(|(_, body)| ShortId::from(&body.compute_id()));
            let ids = pushed_ids.chain(update.offers.iter().map(|(_, id)| *id));
            self.deferred_offers.lock().record_received_ids(ids);
        }
        self.inbox.queue_update(handle.pool(), update, &self.missing_offers);
    }
}

/// Adds what peers have sent to the pool, and passes the pool's new transactions on.
pub(crate) async fn relay_transactions(handle: NodeHandle) {
    let (worker, mut earliest_time) = (ThrottledWorker::default(), Instant::now());
    loop {
        handle.pool().update_timer.wait_for_update(earliest_time).await;
        earliest_time = Instant::now() + BATCH_INTERVAL;
        let job_handle = handle.clone();
        worker.run_job(move || run_batch(&job_handle)).await;
        for peer in handle.list_connections() {
            if peer.relay.is_push_link() || !peer.relay.accepts_updates.load(Relaxed) {
                peer.relay.feed_changes.notify_one();
            }
        }
    }
}

fn run_batch(handle: &NodeHandle) {
    let (pool, mut peers) = (handle.pool(), handle.list_connections());
    peers.sort_by_cached_key(|peer| (!peer.is_outbound(), peer.relay.inbox.get_turn_time()));
    let mut inbound_start_time = None;
    for peer in &peers {
        let now = Instant::now();
        if peer.is_outbound() || now < *inbound_start_time.get_or_insert(now) + INBOUND_TIME_LIMIT {
            peer.relay.inbox.apply_updates(
                handle,
                get_origin(peer),
                &peer.relay.missing_offers,
                now + PEER_TIME_LIMIT,
            );
        }
    }
    // What arrives after this call schedules its own batch.
    pool.update_timer.cancel_update();
    pool.update_announced_ids();
    if let Some(time) =
        handle.list_connections().iter().filter_map(|peer| peer.relay.inbox.get_due_time()).min()
    {
        pool.update_timer.schedule_update(time);
    }
}

/// Selects outbound peers if there are enough, because anyone can open many inbound connections.
fn select_push_links(handle: &NodeHandle) {
    let (mut peers, is_slow) = (handle.list_connections(), needs_supplier(handle));
    peers.retain(|peer| peer.relay.accepts_updates.load(Relaxed));
    peers.sort_by_cached_key(|peer| {
        (!peer.is_outbound(), peer.relay.is_peer_slow(), peer.relay.selection_order)
    });
    for (index, peer) in peers.iter().enumerate() {
        let (is_selected, subscription) = match (is_slow, index) {
            (false, _) => (index < SELECTED_PEER_COUNT, Subscription::Full),
            (true, 0) => (true, Subscription::Exclusive),
            (true, _) => (false, Subscription::Repairs),
        };
        let was_selected = peer.relay.is_selected.swap(is_selected, Relaxed);
        let old_subscription = std::mem::replace(&mut *peer.relay.own_subscription.lock(), subscription);
        if (was_selected, old_subscription) != (is_selected, subscription) {
            peer.relay.feed_changes.notify_one();
        }
    }
}

/// Returns whether the link is slow, and an outbound peer whose link is not could be the supplier. A miner has none,
/// because its blocks are fair only if it gets every peer's offers.
fn needs_supplier(handle: &NodeHandle) -> bool {
    let peers = handle.list_connections();
    let outbound_peers = || peers.iter().filter(|peer| peer.is_outbound());
    let evidence = Vec::from_iter(outbound_peers().map(|peer| *peer.relay.speed_evidence.lock()));
    let has_supplier = peers.iter().any(|peer| *peer.relay.own_subscription.lock() != Subscription::Full);
    shows_slow_link(&evidence, has_supplier)
        && outbound_peers().any(|peer| peer.has_marker() && !peer.relay.is_peer_slow())
        && !handle.pool().is_mined_locally.load(Relaxed)
}

fn get_origin(peer: &Peer) -> Origin {
    match peer.get_key() {
        Some(key) => Origin::OutboundPeer(peer.socket_address.ip(), key),
        None => Origin::InboundPeer(peer.socket_address.ip()),
    }
}

/// Skips a transaction that exceeds the share of `origin`: the peer announces it again after the next block.
fn insert_transaction(
    handle: &NodeHandle,
    transaction: Transaction,
    origin: Origin,
    class: RankClass,
) -> Result<(), SubmitError> {
    match handle.pool().insert(transaction, origin, class, || handle.load_snapshot().view().clone()) {
        Ok(_) | Err(SubmitError::PoolFull { .. } | SubmitError::Save(_)) => Ok(()),
        Err(error) => Err(error),
    }
}
