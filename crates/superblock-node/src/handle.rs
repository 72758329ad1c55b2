//! The interface between the node's core and its proof server and HTTP API.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use superblock_chain::{BlockReference, Hash, ReadError, Transaction};
use superblock_net::transport::Connection;
use superblock_wire::{PeerAddress, PublicKey};
use tokio::sync::{Notify, mpsc, watch};

use crate::{
    Clock, NodeMetrics, PeerListStore, Problem, ProblemSet, Snapshot, SubmitError,
    lost_peers::{LostPeers, PeerIdentity},
    monitor::Monitor,
    peer::{Peer, PeerError, protocol::SyncStatus},
    pool::{Origin, RankClass, TransactionPool},
    readiness::{ChainProgress, KnownTips, SeedReports},
};

/// The number of reorgs that [`NodeHandle::list_reorgs`] keeps.
const RECENT_REORG_COUNT: usize = 32;
/// The number of accepted peer connections that can wait for the peer network.
const INBOUND_QUEUE_LENGTH: usize = 64;

/// One connected peer.
#[derive(Clone, Debug, Serialize)]
pub struct PeerInfo {
    /// The remote end of the TCP connection.
    pub socket_address: SocketAddr,
    /// The authenticated address of an outbound peer; `None` for an inbound peer.
    pub peer: Option<PeerAddress>,
    /// The tip that the peer announced last, which is unverified.
    pub tip: BlockReference,
    /// The readiness that the peer announced last.
    pub is_ready: bool,
}

/// A tip change that removed blocks.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reorg {
    /// Unix time in seconds.
    pub timestamp: u64,
    /// The height of the last common block.
    pub fork_height: u64,
    /// The number of removed blocks.
    pub depth: u64,
    /// The tip before the reorg.
    pub old_tip: BlockReference,
    /// The tip after the reorg.
    pub new_tip: BlockReference,
}

/// The queues that the node's core reads.
pub struct NodeInbox {
    /// The connections of other nodes that the proof server has accepted.
    pub inbound_peers: mpsc::Receiver<(Connection, SocketAddr)>,
    /// The heights at which a read found corrupt data.
    pub corrupt_heights: mpsc::Receiver<u64>,
}

struct SharedState {
    snapshot: ArcSwap<Snapshot>,
    snapshot_changes: watch::Sender<()>,
    is_publication_stopped: AtomicBool,
    is_terminating: AtomicBool,
    has_starvation_report: AtomicBool,
    pool: TransactionPool,
    peer_list: PeerListStore,
    peers: Mutex<BTreeMap<u64, Arc<Peer>>>,
    reorgs: Mutex<VecDeque<Reorg>>,
    metrics: NodeMetrics,
    clock: Clock,
    problems: ProblemSet,
    progress: ChainProgress,
    seeds: watch::Sender<Vec<PeerAddress>>,
    trusted_tip: Mutex<Option<Hash>>,
    /// A value of `trusted_tip` that may be older than the data directory, until the setting changes.
    ignored_tip: Mutex<Option<Hash>>,
    seed_reports: Mutex<SeedReports>,
    known_tips: Mutex<KnownTips>,
    lost_peers: Mutex<LostPeers>,
    survey_requests: Notify,
    monitor: Monitor,
    requested_dials: Mutex<BTreeSet<PeerAddress>>,
    dial_requests: Notify,
    inbound_peers: mpsc::Sender<(Connection, SocketAddr)>,
    corrupt_heights: mpsc::Sender<u64>,
}

/// A cheaply cloned reference to a running node. No method blocks on the node's core.
#[derive(Clone)]
pub struct NodeHandle(Arc<SharedState>);

impl NodeHandle {
    /// Returns a handle that serves `snapshot`, with the receiving ends of its queues.
    pub(crate) fn new(snapshot: Snapshot) -> (Self, NodeInbox) {
        let (inbound_sender, inbound_peers) =
            mpsc::channel(crate::descriptors::fit_reserved_count(INBOUND_QUEUE_LENGTH));
        let (corrupt_sender, corrupt_heights) = mpsc::channel(16);
        let metrics = NodeMetrics::default();
        metrics.record_snapshot(&snapshot);
        let state = SharedState {
            snapshot: ArcSwap::from_pointee(snapshot),
            snapshot_changes: watch::Sender::new(()),
            is_publication_stopped: AtomicBool::new(false),
            is_terminating: AtomicBool::new(false),
            has_starvation_report: AtomicBool::new(false),
            pool: TransactionPool::new(&metrics, rand::random()),
            peer_list: PeerListStore::default(),
            peers: Mutex::default(),
            reorgs: Mutex::default(),
            clock: Clock::default(),
            problems: ProblemSet::new(&metrics),
            progress: ChainProgress::default(),
            seeds: watch::Sender::default(),
            trusted_tip: Mutex::default(),
            ignored_tip: Mutex::default(),
            seed_reports: Mutex::default(),
            known_tips: Mutex::new(KnownTips::new(rand::random())),
            lost_peers: Mutex::default(),
            survey_requests: Notify::new(),
            monitor: Monitor::default(),
            requested_dials: Mutex::default(),
            dial_requests: Notify::new(),
            metrics,
            inbound_peers: inbound_sender,
            corrupt_heights: corrupt_sender,
        };
        (Self(Arc::new(state)), NodeInbox { inbound_peers, corrupt_heights })
    }

    /// Returns the current snapshot without taking a lock.
    pub fn load_snapshot(&self) -> Arc<Snapshot> {
        self.0.snapshot.load_full()
    }

    /// Returns whether the node vouches for the tip of `snapshot` now.
    pub(crate) fn is_ready(&self, snapshot: &Snapshot) -> bool {
        // The watchdog ends readiness before it renews an expired lease.
        snapshot.is_ready() && !self.0.progress.lease.is_expired() && self.0.snapshot.load().is_ready()
    }

    /// Returns why the node does not vouch for the tip of `snapshot`, or is about to stop.
    pub(crate) fn find_unready_reason(&self, snapshot: &Snapshot) -> Option<Problem> {
        let is_lease_expired = self.0.progress.lease.is_expired();
        match snapshot.is_ready() && !self.0.problems.has_fault() {
            true => is_lease_expired.then_some(Problem::ChainStalled),
            false => Some(self.0.problems.get_reason()),
        }
    }

    /// Makes `snapshot` current. Its chain must have been flushed.
    pub(crate) fn publish_snapshot(&self, snapshot: Snapshot) {
        if self.0.is_publication_stopped.load(Relaxed) {
            return;
        }
        let snapshot = Arc::new(snapshot);
        self.0.snapshot.store(snapshot.clone());
        self.0.snapshot_changes.send_replace(());
        self.0.metrics.record_snapshot(&snapshot);
    }

    /// Returns a receiver that is notified after each published snapshot.
    pub(crate) fn subscribe_snapshots(&self) -> watch::Receiver<()> {
        self.0.snapshot_changes.subscribe()
    }

    /// Returns the first snapshot, the current one included, that satisfies `predicate`.
    pub async fn wait_for_snapshot(&self, mut predicate: impl FnMut(&Snapshot) -> bool) -> Arc<Snapshot> {
        let mut changes = self.subscribe_snapshots();
        loop {
            let snapshot = self.load_snapshot();
            if predicate(&snapshot) {
                return snapshot;
            }
            changes.changed().await.expect("this handle holds the sender");
        }
    }

    /// Queues `transaction` for relay and mining and returns its id. A transaction that is already
    /// queued or confirmed is not queued again. It waits until the transaction is on the disk.
    pub fn submit_transaction(&self, transaction: Transaction) -> Result<Hash, SubmitError> {
        self.queue_transaction(transaction, Origin::Local)
    }

    pub(crate) fn queue_transaction(
        &self,
        transaction: Transaction,
        origin: Origin,
    ) -> Result<Hash, SubmitError> {
        let load_view = || self.load_snapshot().view().clone() as _;
        let result = match origin {
            Origin::Local => self.0.pool.insert_durably(transaction, load_view),
            _ => self.0.pool.insert(transaction, origin, RankClass::default(), load_view),
        };
        if matches!(
            (&result, origin),
            (Err(SubmitError::PoolFull { .. } | SubmitError::Save(_)), Origin::Local | Origin::Wallet(_))
        ) {
            self.0.metrics.pool_refusal_count.inc();
        }
        result
    }

    /// Passes a connection whose handshake is complete to the peer network, or closes it if
    /// the queue is full.
    pub(crate) fn accept_peer(&self, connection: Connection, remote_address: SocketAddr) {
        self.0.inbound_peers.try_send((connection, remote_address)).ok();
    }

    /// Starts a repair from peers if `error` reports corrupt data.
    pub(crate) fn report_read_error(&self, error: &ReadError) {
        if let ReadError::Corrupt { height, .. } = error {
            // A full queue loses nothing: the next read of that block reports it again.
            self.0.corrupt_heights.try_send(*height).ok();
        }
    }

    /// Returns the connected peers, oldest connection first.
    pub fn list_peers(&self) -> Vec<PeerInfo> {
        let describe_peer = |peer: &Arc<Peer>| {
            let announcement = peer.announcement.borrow();
            PeerInfo {
                socket_address: peer.socket_address,
                peer: peer.address.clone(),
                tip: announcement.tip,
                is_ready: announcement.status == SyncStatus::Ready,
            }
        };
        self.list_connections().iter().map(describe_peer).collect()
    }

    pub(crate) fn list_connections(&self) -> Vec<Arc<Peer>> {
        self.0.peers.lock().values().cloned().collect()
    }

    /// Returns the signed list of peers that the node serves.
    pub fn peer_list(&self) -> &PeerListStore {
        &self.0.peer_list
    }

    /// Returns the latest reorgs since the node started, newest first.
    pub fn list_reorgs(&self) -> Vec<Reorg> {
        self.0.reorgs.lock().iter().copied().collect()
    }

    /// Returns the metrics of the chain, the peer network and the transaction pool.
    pub fn metrics(&self) -> &NodeMetrics {
        &self.0.metrics
    }

    /// Returns the node's wall clock.
    pub fn clock(&self) -> &Clock {
        &self.0.clock
    }

    /// Returns the current problems. Reporting a fault ends the node's readiness.
    pub fn problems(&self) -> &ProblemSet {
        &self.0.problems
    }

    /// Makes `seeds` the node's seeds, and disconnects the previous ones that it lacks.
    pub fn replace_seeds(&self, seeds: Vec<PeerAddress>) {
        self.lock_lost_peers().retain_seeds(&seeds);
        self.0.seeds.send_replace(seeds.into_iter().map(PeerAddress::remove_signing_key).collect());
    }

    /// Discards every later change of the served tip and the readiness. Call it before stopping a node whose events
    /// can no longer be recorded.
    pub fn stop_publication(&self) {
        self.0.is_publication_stopped.store(true, Relaxed);
    }

    /// A draining node follows the chain and serves requests, but is not ready and does not mine.
    pub fn set_draining(&self, is_draining: bool) {
        let cause =
            if self.is_terminating() { "the node is about to stop" } else { "the operator has set `drain`" };
        let message = (is_draining || self.is_terminating()).then(|| cause.to_owned());
        self.0.problems.update_problem(Problem::Draining, message);
    }

    /// Makes the node unready and leaves hellos unanswered, so that new wallets ask another machine.
    pub fn begin_termination(&self) {
        self.0.is_terminating.store(true, Relaxed);
        self.set_draining(true);
    }

    pub(crate) fn is_terminating(&self) -> bool {
        self.0.is_terminating.load(Relaxed)
    }

    /// Lets the node mine on the block with `hash` and vouch for it, although that is old and most known peers do not answer.
    /// The `hash` that was set at the first start with a new, copied or restored data directory counts only after a call with another value.
    pub fn set_trusted_tip(&self, hash: Option<Hash>) {
        let mut ignored_tip = self.0.ignored_tip.lock();
        *ignored_tip = ignored_tip.filter(|_| *ignored_tip == hash);
        *self.0.trusted_tip.lock() = hash.filter(|_| ignored_tip.is_none());
        self.0.progress.request_decision();
    }

    pub(crate) fn ignore_trusted_tip(&self, hash: Option<Hash>) {
        *self.0.ignored_tip.lock() = hash;
    }

    pub(crate) fn get_trusted_tip(&self) -> Option<Hash> {
        *self.0.trusted_tip.lock()
    }

    pub(crate) fn subscribe_seeds(&self) -> watch::Receiver<Vec<PeerAddress>> {
        self.0.seeds.subscribe()
    }

    pub(crate) fn lock_seed_reports(&self) -> MutexGuard<'_, SeedReports> {
        self.0.seed_reports.lock()
    }

    pub(crate) fn lock_known_tips(&self) -> MutexGuard<'_, KnownTips> {
        self.0.known_tips.lock()
    }

    /// Removes the peer with `peer_id`, whose connection ended with `error`.
    pub(crate) fn record_disconnection(&self, peer_id: u64, error: &PeerError) {
        let Some(peer) = self.remove_peer(peer_id) else { return };
        let identity = PeerIdentity::from(&*peer);
        let is_survey = identity.key.is_none() && peer.announcement.borrow().tip.height == 0;
        if !is_survey && !matches!(error, PeerError::Evicted) {
            let (is_seed, now) = (self.is_seed(identity.key), self.clock().read_time().as_secs());
            self.lock_lost_peers().record_disconnection(identity, is_seed, error, now);
        }
    }

    pub(crate) fn record_failed_dial(&self, address: &PeerAddress, error: &PeerError) {
        let (is_seed, now) = (self.is_seed(Some(address.key)), self.clock().read_time().as_secs());
        self.lock_lost_peers().record_failed_dial(address.into(), is_seed, error, now);
    }

    fn is_seed(&self, key: Option<PublicKey>) -> bool {
        self.0.seeds.borrow().iter().any(|seed| Some(seed.key) == key)
    }

    pub(crate) fn lock_lost_peers(&self) -> MutexGuard<'_, LostPeers> {
        self.0.lost_peers.lock()
    }

    pub(crate) fn survey_requests(&self) -> &Notify {
        &self.0.survey_requests
    }

    pub(crate) fn monitor(&self) -> &Monitor {
        &self.0.monitor
    }

    /// Asks the peer network to connect to the listed peer at `address`, beyond the limit on outbound peers.
    pub(crate) fn request_dial(&self, address: &PeerAddress) {
        self.0.requested_dials.lock().insert(address.clone().remove_signing_key());
        self.0.dial_requests.notify_one();
    }

    /// Returns the next arguments of [`Self::request_dial`]. Dropping the future loses none.
    pub(crate) async fn take_requested_dials(&self) -> BTreeSet<PeerAddress> {
        self.0.dial_requests.notified().await;
        std::mem::take(&mut self.0.requested_dials.lock())
    }

    /// Records that the proof server has a backlog, and lacks the CPU time for it.
    pub(crate) fn report_starvation(&self) {
        self.0.has_starvation_report.store(true, Relaxed);
    }

    /// Returns whether [`Self::report_starvation`] has been called since the last call.
    pub(crate) fn take_starvation_report(&self) -> bool {
        self.0.has_starvation_report.swap(false, Relaxed)
    }

    pub(crate) fn progress(&self) -> &ChainProgress {
        &self.0.progress
    }

    pub(crate) fn pool(&self) -> &TransactionPool {
        &self.0.pool
    }

    pub(crate) fn record_reorg(&self, reorg: Reorg) {
        let mut reorgs = self.0.reorgs.lock();
        reorgs.push_front(reorg);
        reorgs.truncate(RECENT_REORG_COUNT);
    }

    pub(crate) fn insert_peer(&self, peer: Arc<Peer>) {
        self.lock_lost_peers().remove_peer(&PeerIdentity::from(&*peer));
        self.0.peers.lock().insert(peer.id, peer);
        self.0.metrics.peer_count.inc();
    }

    pub(crate) fn remove_peer(&self, peer_id: u64) -> Option<Arc<Peer>> {
        let peer = self.0.peers.lock().remove(&peer_id)?;
        self.0.metrics.peer_count.dec();
        Some(peer)
    }
}
