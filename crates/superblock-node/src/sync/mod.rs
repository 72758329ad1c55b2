//! Follows peers' chains and repairs the stored one. One task runs all downloads, as [`table`] decides.

mod driver;
#[cfg(test)]
mod fault_tests;
mod future_chains;
mod maintenance;
mod peer_downloads;
mod pending_headers;
mod repair;
mod table;
#[cfg(test)]
mod tests;
mod validate;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::Work;
use tokio::sync::{Semaphore, mpsc};

pub use self::future_chains::{KEPT_CHAIN_PREFIX, verify_kept_chains};
use self::{driver::Event, table::DiskLimits};
pub(crate) use self::{
    driver::run_downloads,
    future_chains::{record_kept_work, remove_future_blocks},
    maintenance::maintain_store,
    peer_downloads::follow_peer_download,
    pending_headers::{PendingHeaders, read_pending_batch},
};
use crate::{
    NodeConfig,
    chain_service::ChainService,
    peer::{Peer, Responder},
    readiness::ChainEvent,
};

/// How far a block's timestamp may be ahead of the local clock. A later block is deferred.
pub const MAXIMUM_CLOCK_DRIFT: Duration = Duration::from_secs(2 * 60 * 60);
const EVENT_QUEUE_LENGTH: usize = 128;

/// What the downloads share with the peer network and the readiness.
pub(crate) struct SyncContext {
    pub chain: Arc<ChainService>,
    pub responder: Responder,
    disk_limits: DiskLimits,
    /// The only output to the readiness.
    events: mpsc::UnboundedSender<ChainEvent>,
    download_sender: mpsc::Sender<Event>,
    /// Until [`run_downloads`] takes it.
    download_events: Mutex<Option<mpsc::Receiver<Event>>>,
    /// The headers of peers' downloads are validated on one thread, in turn.
    peer_download_thread: Semaphore,
}

impl SyncContext {
    pub fn new(
        chain: Arc<ChainService>,
        config: &NodeConfig,
        events: mpsc::UnboundedSender<ChainEvent>,
    ) -> Self {
        let (download_sender, download_events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let disk_limits = DiskLimits {
            minimum_work: config.network.minimum_work,
            unproven_payload_limit: config.peers.unproven_payload_limit,
            inbound_staging_limit: config.peers.inbound_staging_limit,
        };
        let (responder, download_events) = (Responder::new(chain.clone()), Mutex::new(Some(download_events)));
        Self {
            chain,
            responder,
            disk_limits,
            events,
            download_sender,
            download_events,
            peer_download_thread: Semaphore::new(1),
        }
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

/// Makes `peer` and its announcements known to the downloads, until its connection ends.
pub(crate) async fn follow_peer(context: &SyncContext, peer: &Arc<Peer>) {
    let (mut announcements, mut event) = (peer.announcement.subscribe(), Event::Connected(peer.clone()));
    loop {
        let is_last = matches!(event, Event::Disconnected(_));
        if context.download_sender.send(event).await.is_err() || is_last {
            return;
        }
        event = tokio::select! {
            () = peer.wait_until_closed() => Event::Disconnected(peer.id),
            _ = announcements.changed() => Event::Announced(peer.id),
        };
    }
}
