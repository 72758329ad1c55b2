//! Follows peers' chains: fork choice, headers-first download and repair.
//!
//! Each connection runs its own [`follow_peer`], so no peer can block the chain of another. When
//! several offer the same blocks, one attempt downloads them from all, and the others wait for it.

mod active_downloads;
mod attempt;
mod download;
mod fork;
mod future_chains;
mod header_window;
mod hedging;
mod import;
mod keyed_mutex;
mod maintenance;
mod repair;
mod saturation;
mod segment_download;
mod sources;
mod staging;
mod validate;

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::{Hash, ReadError, Work};
use superblock_store::StoreError;
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, sleep_until},
};

pub use self::future_chains::{KEPT_CHAIN_PREFIX, verify_kept_chains};
use self::{
    active_downloads::ActiveDownloads, hedging::SlowLinkBudget, keyed_mutex::KeyedMutex,
    saturation::SaturationTimer, staging::StagingBudget,
};
pub(crate) use self::{
    future_chains::{record_kept_work, remove_future_blocks},
    maintenance::maintain_store,
};
use crate::{
    NodeConfig,
    blocking::run_blocking,
    chain_service::ChainService,
    peer::{Peer, PeerError, Violation},
    readiness::ChainEvent,
};

/// How far a block's timestamp may be ahead of the local clock. A later block is deferred.
pub const MAXIMUM_CLOCK_DRIFT: Duration = Duration::from_secs(2 * 60 * 60);
/// The consecutive attempts that a peer may fail before it is disconnected.
const MAXIMUM_ATTEMPT_COUNT: u32 = 5;
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(8);
/// How often a deferred block is compared with the clock, which may step.
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAITER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The state that the attempts of all peers share.
pub(crate) struct SyncContext {
    pub chain: Arc<ChainService>,
    minimum_work: Work,
    /// The only output to the readiness.
    events: mpsc::UnboundedSender<ChainEvent>,
    /// Suspends new downloads while one is limited by this machine and not by its peers.
    saturation: SaturationTimer,
    /// The bytes stored for chains that were not shown to reach `minimum_work`.
    unproven_payload_bytes: AtomicU64,
    unproven_payload_limit: u64,
    /// Staggers the downloads of one tip, separately for inbound and outbound peers.
    start_locks: KeyedMutex<(Hash, bool)>,
    downloads: ActiveDownloads,
    slow_link_budget: Mutex<SlowLinkBudget>,
    inbound_staging: StagingBudget,
    /// Limited only by the free space, so that none of these peers cancels the download of another without need.
    outbound_staging: StagingBudget,
    inbound_threads: Arc<Semaphore>,
    outbound_threads: Arc<Semaphore>,
}

/// An attempt to follow a peer ended before its claimed tip.
enum SyncError {
    /// The local chain changed, usually because another peer was faster.
    Overtaken,
    /// The peer's replies do not form its announced chain. A reorg causes this too.
    Undelivered,
    /// The chain continues with a block that has this future timestamp.
    Deferred {
        timestamp: u64,
    },
    Violation(Violation),
    Store(StoreError),
}

impl From<StoreError> for SyncError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::StaleBranch { .. } => Self::Overtaken,
            error => Self::Store(error),
        }
    }
}

impl From<ReadError> for SyncError {
    fn from(error: ReadError) -> Self {
        Self::Store(error.into())
    }
}

impl SyncContext {
    pub fn new(
        chain: Arc<ChainService>,
        config: &NodeConfig,
        events: mpsc::UnboundedSender<ChainEvent>,
    ) -> Self {
        Self {
            chain,
            minimum_work: config.network.minimum_work,
            events,
            saturation: SaturationTimer::new(Instant::now()),
            unproven_payload_bytes: AtomicU64::new(0),
            unproven_payload_limit: config.peers.unproven_payload_limit,
            start_locks: KeyedMutex::default(),
            downloads: ActiveDownloads::default(),
            slow_link_budget: Mutex::default(),
            inbound_staging: StagingBudget::new(config.peers.inbound_staging_limit),
            outbound_staging: StagingBudget::new(u64::MAX),
            inbound_threads: Arc::new(Semaphore::new(1)),
            outbound_threads: Arc::new(Semaphore::new(2)),
        }
    }

    /// Runs `job` on behalf of `peer`. All inbound peers share one thread, and outbound peers two
    /// others, in first-in, first-out order.
    pub async fn run_for_peer<T: Send + 'static>(
        &self,
        peer: &Peer,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let threads = if peer.is_outbound() { &self.outbound_threads } else { &self.inbound_threads };
        let permit = threads.clone().acquire_owned().await.expect("the semaphore is never closed");
        run_blocking(move || {
            let _permit = permit;
            job()
        })
        .await
    }

    /// Returns the Unix time after which a block is deferred.
    pub fn get_latest_timestamp(&self) -> u64 {
        (self.chain.handle.clock().read_time() + MAXIMUM_CLOCK_DRIFT).as_secs()
    }

    /// Returns whether the chain of `peer` continues with a block that is still in the future.
    pub fn is_deferred(&self, peer: &Peer) -> bool {
        peer.deferred_timestamp.load(Relaxed) > self.get_latest_timestamp()
    }

    /// Queues `event` for the readiness. It is dropped while the node stops.
    pub fn report_event(&self, event: ChainEvent) {
        self.events.send(event).ok();
    }

    fn get_stored_work(&self) -> Work {
        self.chain.store.view().get_tip().work
    }
}

/// Adopts the chain of `peer` whenever it has more work, and closes the connection if it misbehaves.
/// A download outlasts the connection while other peers serve it, so that its staged blocks are not lost.
pub(crate) async fn follow_peer(context: &SyncContext, peer: &Arc<Peer>) {
    let wait_until_unused = async {
        peer.wait_until_closed().await;
        context.slow_link_budget.lock().record_fast_response(*peer.fast_response_time.lock());
        while context.downloads.has_waiters(peer) {
            sleep(WAITER_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_until_unused => {}
        Err(error) = follow_announcements(context, peer) => peer.close(error),
    }
}

async fn follow_announcements(context: &SyncContext, peer: &Arc<Peer>) -> Result<Infallible, PeerError> {
    let handle = &context.chain.handle;
    let mut announcements = peer.announcement.subscribe();
    let (mut failure_count, mut backoff) = (0, INITIAL_BACKOFF);
    loop {
        let is_heavier =
            |work: Work| work > handle.load_snapshot().tip().work && work >= context.minimum_work;
        let claim = announcements
            .wait_for(|remote| is_heavier(remote.tip.work))
            .await
            .expect("peer holds the sender")
            .tip;
        let initial_work = context.get_stored_work();
        let result = attempt::adopt_chain(context, peer).await;
        *peer.proven_tip.lock() = None;
        let deferred_timestamp =
            if let Err(SyncError::Deferred { timestamp }) = result { timestamp } else { 0 };
        peer.deferred_timestamp.store(deferred_timestamp, Relaxed);
        let retry_time = Instant::now() + backoff;
        match result {
            // No other peer was faster: this one delivered blocks that were stored before the attempt.
            Err(SyncError::Overtaken)
                if initial_work < claim.work && context.get_stored_work() == initial_work =>
            {
                failure_count += 1;
            }
            Ok(()) | Err(SyncError::Overtaken) => failure_count = 0,
            Err(SyncError::Undelivered) => failure_count += 1,
            Err(SyncError::Violation(violation)) => return Err(violation.into()),
            Err(SyncError::Store(error)) => context.chain.report_error(&error),
            Err(SyncError::Deferred { timestamp }) => {
                tracing::debug!(peer = %peer.socket_address, timestamp, "deferred a block from the future");
                while timestamp > context.get_latest_timestamp() && announcements.borrow().tip == claim {
                    sleep(DEFERRAL_POLL_INTERVAL).await;
                }
            }
        }
        if failure_count >= MAXIMUM_ATTEMPT_COUNT {
            return Err(PeerError::UnprovenClaim { attempt_count: failure_count });
        }
        let is_reached = handle.wait_for_snapshot(|snapshot| snapshot.tip().work >= claim.work);
        tokio::select! {
            biased;
            _ = is_reached => (failure_count, backoff) = (0, INITIAL_BACKOFF),
            () = sleep_until(retry_time) => backoff = (backoff * 2).min(MAXIMUM_BACKOFF),
        }
    }
}
