//! The relay of transactions. `journal/transaction-relay.md` compares the alternatives.
//!
//! Each node selects two random peers, and a connection that either end has selected is a *push link*. New transactions
//! cross those at once, in batches. All other connections carry only short ids, in place of their keepalive messages. A
//! node that still lacks such a transaction after a second requests it, so a peer that withholds one only delays it.

mod feed;
mod inbox;
mod pull;
mod requested_ids;
mod short_body;
mod worker;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_chain::Transaction;
use tokio::{sync::Notify, time::Instant};

pub(crate) use self::short_body::request_block_data;
pub(super) use self::{
    feed::PoolFeed,
    pull::TransactionRelay,
    short_body::{select_transactions, shorten_body},
};
use self::{inbox::Inbox, pull::MissingOffers, worker::ThrottledWorker};
use super::{
    Peer,
    protocol::{POOL_UPDATE_MARKER, PoolUpdate},
};
use crate::{
    NodeHandle, SubmitError,
    pool::{Origin, RankClass},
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
            feed_changes: Notify::new(),
            inbox: Inbox::default(),
            missing_offers: MissingOffers::default(),
        }
    }

    fn is_push_link(&self) -> bool {
        self.is_selected.load(Relaxed) || self.is_selected_by_peer.load(Relaxed)
    }

    pub fn receive_sequence(&self, sequence: u64) {
        if !self.accepts_updates.load(Relaxed) {
            match sequence {
                POOL_UPDATE_MARKER => self.accepts_updates.store(true, Relaxed),
                _ => self.missing_offers.record_sequence(sequence),
            }
            self.feed_changes.notify_one();
        }
    }

    pub fn receive_update(&self, handle: &NodeHandle, update: PoolUpdate) {
        if !self.is_selected_by_peer.swap(update.is_selected, Relaxed) && update.is_selected {
            self.feed_changes.notify_one();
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
fn select_push_links(mut peers: Vec<Arc<Peer>>) {
    peers.retain(|peer| peer.relay.accepts_updates.load(Relaxed));
    peers.sort_unstable_by_key(|peer| (!peer.is_outbound(), peer.relay.selection_order));
    for (index, peer) in peers.iter().enumerate() {
        let is_selected = index < SELECTED_PEER_COUNT;
        if peer.relay.is_selected.swap(is_selected, Relaxed) != is_selected {
            peer.relay.feed_changes.notify_one();
        }
    }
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
        Ok(_) | Err(SubmitError::PoolFull { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}
