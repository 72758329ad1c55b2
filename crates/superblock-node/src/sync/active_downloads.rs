//! Lets one attempt download the blocks that several peers offer.
//!
//! An attempt *defers* to a download that has priority, is making progress, and is at a block of its own peer's
//! chain. That peer is then a source of the download, so the download's leader cannot withhold the blocks.
//! An attempt that has deferred has priority over later ones, so peers cannot take turns to starve it.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::{BlockReference, Hash};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    SyncContext,
    hedging::{ACTIVITY_BYTE_COUNT, MAXIMUM_SILENCE},
};
use crate::{
    chain_service::contains_block,
    peer::{
        Peer,
        protocol::{MAXIMUM_HASH_COUNT, PeerRequest, PeerResponse},
    },
};

/// The time without a response after which a download that awaits no body is not making progress.
const STALL_DURATION: Duration = Duration::from_secs(3);
/// Replaces [`STALL_DURATION`] while bytes arrive.
const RECEIVING_STALL_DURATION: Duration = Duration::from_secs(12);
/// The time between two comparisons of a peer's chain with the downloads.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// The lowest value has priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    /// The `start_index` of the first download to which the attempt deferred, or else its own.
    queue_index: u64,
    is_inbound: bool,
    /// Numbers the downloads in the order of their first validated block.
    start_index: u64,
}

/// The downloads that have validated a block.
#[derive(Default)]
pub(super) struct ActiveDownloads {
    statuses: watch::Sender<Vec<(Priority, Arc<DownloadStatus>)>>,
    next_start_index: AtomicU64,
}

impl ActiveDownloads {
    /// Returns whether an attempt defers to a download that `peer` leads.
    pub fn has_waiters(&self, peer: &Peer) -> bool {
        let statuses = self.statuses.borrow();
        statuses
            .iter()
            .any(|(_, status)| status.leader.id == peer.id && !status.sources.lock().waiter_ids.is_empty())
    }
}

/// The peers that a download asks besides its leader and the outbound peers, and those that it omits.
#[derive(Default)]
pub(super) struct SourceIds {
    pub waiter_ids: HashSet<u64>,
    /// The peers that turned out not to have the chain.
    pub excluded_ids: HashSet<u64>,
}

#[derive(Default)]
struct Progress {
    /// The first block of each unanswered request for bodies, by height.
    awaited_blocks: BTreeMap<u64, BlockReference>,
    last_block: Option<(BlockReference, Instant)>,
    /// The bytes that the sources had sent when data last arrived, and that time.
    reception: Option<(u64, Instant)>,
}

impl Progress {
    fn is_receiving(&self) -> bool {
        self.reception.is_some_and(|(_, time)| time.elapsed() < MAXIMUM_SILENCE)
    }
}

/// What the other attempts know of a download.
pub(super) struct DownloadStatus {
    pub leader: Arc<Peer>,
    pub sources: Mutex<SourceIds>,
    progress: Mutex<Progress>,
}

impl DownloadStatus {
    /// Records that the sources have sent `byte_count` bytes in all.
    pub fn record_reception(&self, byte_count: u64) {
        let reception = &mut self.progress.lock().reception;
        if byte_count >= reception.map_or(0, |(old_count, _)| old_count) + ACTIVITY_BYTE_COUNT {
            *reception = Some((byte_count, Instant::now()));
        }
    }

    /// Returns whether the first headers are arriving.
    pub fn is_starting(&self) -> bool {
        let progress = self.progress.lock();
        progress.last_block.is_none() && progress.is_receiving()
    }

    fn awaits_heavier_block(&self, context: &SyncContext) -> bool {
        let stored_work = context.get_stored_work();
        self.progress.lock().awaited_blocks.values().next().is_some_and(|block| block.work > stored_work)
    }

    /// Returns the height and hash of the block at which the download is, unless it makes no progress.
    fn find_position(&self, context: &SyncContext) -> Option<(u64, Hash)> {
        let progress = self.progress.lock();
        let Some((&height, &BlockReference { hash, .. })) = progress.awaited_blocks.first_key_value() else {
            let (block, time) = progress.last_block?;
            let limit = if progress.is_receiving() { RECEIVING_STALL_DURATION } else { STALL_DURATION };
            return (time.elapsed() < limit).then_some((block.height, block.hash));
        };
        drop(progress);
        // A false fork point makes a download repeat stored blocks.
        (!contains_block(&context.chain.store.view(), height, hash)).then_some((height, hash))
    }
}

/// Lists a download in [`ActiveDownloads`] from its first validated block until it is dropped.
pub(super) struct Registration<'a> {
    downloads: &'a ActiveDownloads,
    pub status: Arc<DownloadStatus>,
    /// Its `start_index` is `u64::MAX` until the download is listed.
    priority: Mutex<Priority>,
}

/// An unanswered request for bodies, until it is dropped.
pub(super) struct AwaitedBlock<'a> {
    status: &'a DownloadStatus,
    block: BlockReference,
}

impl AwaitedBlock<'_> {
    pub fn is_lowest(&self) -> bool {
        self.status.progress.lock().awaited_blocks.keys().next() == Some(&self.block.height)
    }
}

impl Drop for AwaitedBlock<'_> {
    fn drop(&mut self) {
        let mut progress = self.status.progress.lock();
        progress.awaited_blocks.remove(&self.block.height);
        progress.last_block = Some((self.block, Instant::now()));
    }
}

impl Registration<'_> {
    /// Records that the headers up to `block` are valid.
    pub fn record_block(&self, block: BlockReference) {
        self.status.progress.lock().last_block = Some((block, Instant::now()));
        let mut priority = self.priority.lock();
        if priority.start_index == u64::MAX {
            priority.start_index = self.downloads.next_start_index.fetch_add(1, Relaxed);
            priority.queue_index = priority.queue_index.min(priority.start_index);
            self.status.leader.is_leader.store(true, Relaxed);
            self.downloads.statuses.send_modify(|statuses| statuses.push((*priority, self.status.clone())));
        }
    }

    /// Records a request for the bodies from `block` on.
    pub fn await_block(&self, block: BlockReference) -> AwaitedBlock<'_> {
        self.status.progress.lock().awaited_blocks.insert(block.height, block);
        self.record_block(block);
        AwaitedBlock { status: &self.status, block }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.status.leader.is_leader.store(false, Relaxed);
        self.downloads.statuses.send_if_modified(|statuses| {
            statuses.extract_if(.., |(_, status)| Arc::ptr_eq(status, &self.status)).count() > 0
        });
    }
}

/// A download that obtains blocks of a peer's chain.
pub(super) struct SharedDownload {
    priority: Priority,
    status: Arc<DownloadStatus>,
}

/// Makes a peer a source of a download until it is dropped.
struct Waiter<'a>(&'a DownloadStatus, u64);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.sources.lock().waiter_ids.remove(&self.1);
    }
}

/// One attempt's position among the attempts of all peers.
pub(super) struct QueuePosition<'a> {
    context: &'a SyncContext,
    peer: &'a Arc<Peer>,
    priority: Priority,
    /// An inbound peer's attempt defers to one outbound download whatever its priority.
    has_deferred_to_outbound: bool,
    deferral_count: u64,
}

impl<'a> QueuePosition<'a> {
    pub fn new(context: &'a SyncContext, peer: &'a Arc<Peer>) -> Self {
        let priority =
            Priority { queue_index: u64::MAX, is_inbound: !peer.is_outbound(), start_index: u64::MAX };
        Self { context, peer, priority, has_deferred_to_outbound: false, deferral_count: 0 }
    }

    pub fn create_registration(&self) -> Registration<'a> {
        let status = DownloadStatus {
            leader: self.peer.clone(),
            sources: Mutex::default(),
            progress: Mutex::default(),
        };
        Registration {
            downloads: &self.context.downloads,
            status: Arc::new(status),
            priority: Mutex::new(self.priority),
        }
    }

    /// Returns the download to which the one of `registration` must defer now.
    pub async fn find_shared_download(&self, registration: &Registration<'_>) -> Option<SharedDownload> {
        let has_priority = |other: Priority| match (self.priority.is_inbound, other.is_inbound) {
            // Inbound peers cost nothing, so none may delay an outbound one.
            (false, true) => false,
            (true, false) if !self.has_deferred_to_outbound => true,
            _ => other < *registration.priority.lock(),
        };
        let mut candidates = self.context.downloads.statuses.borrow().clone();
        // An inbound peer depends on another's headers only once it has proved more work itself.
        let has_proof = self.peer.proven_tip.lock().is_some();
        // A heavier block is committed when it arrives, so its leader cannot discard it. Another request would only copy it.
        // That counts once, because a leader could announce one block at a time.
        let can_yield = self.deferral_count == 1 && registration.priority.lock().start_index == u64::MAX;
        candidates.retain(|(priority, status)| {
            (has_priority(*priority)
                || (can_yield && !priority.is_inbound && status.awaits_heavier_block(self.context)))
                && (!priority.is_inbound || has_proof || !status.progress.lock().awaited_blocks.is_empty())
        });
        candidates.sort_by_key(|(priority, _)| *priority);
        let index =
            self.find_shared_index(Vec::from_iter(candidates.iter().map(|(_, status)| &**status))).await?;
        let (priority, status) = candidates.swap_remove(index);
        Some(SharedDownload { priority, status })
    }

    /// Returns once the download of `registration` must defer.
    pub async fn wait_for_shared_download(&self, registration: &Registration<'_>) -> SharedDownload {
        let mut changes = self.context.downloads.statuses.subscribe();
        loop {
            timeout(COMPARISON_INTERVAL, changes.changed()).await.ok();
            if let Some(download) = self.find_shared_download(registration).await {
                return download;
            }
        }
    }

    /// Returns the index of the first of `statuses` that is making progress on the peer's chain.
    async fn find_shared_index(&self, statuses: Vec<&DownloadStatus>) -> Option<usize> {
        let tip = self.peer.announcement.borrow().tip;
        let (indexes, positions): (Vec<_>, Vec<_>) = (statuses.into_iter().enumerate())
            .filter_map(|(index, status)| Some((index, status.find_position(self.context)?)))
            .filter(|(_, (height, _))| *height <= tip.height)
            .take(MAXIMUM_HASH_COUNT)
            .unzip();
        if *positions.first()? == (tip.height, tip.hash) {
            return Some(indexes[0]);
        }
        let request = PeerRequest::Hashes(positions.iter().map(|(height, _)| *height).collect());
        let PeerResponse::Hashes(hashes) = self.peer.send_request(request).await else { return None };
        Some(indexes[positions.iter().zip(hashes).position(|((_, hash), peer_hash)| *hash == peer_hash)?])
    }

    /// Serves `download` until it ends, stalls or leaves the peer's chain, or until `is_finished`.
    pub async fn defer_to(&mut self, download: SharedDownload, is_finished: impl Fn() -> bool) {
        let SharedDownload { priority, status } = download;
        if self.priority.queue_index == u64::MAX || !(priority.is_inbound || self.has_deferred_to_outbound) {
            self.priority.queue_index = priority.start_index;
        }
        self.deferral_count += 1;
        self.has_deferred_to_outbound |= !priority.is_inbound;
        let (_waiter, mut statuses) =
            (Waiter(&status, self.peer.id), self.context.downloads.statuses.subscribe());
        let serve_download = async {
            loop {
                {
                    let mut sources = status.sources.lock();
                    sources.waiter_ids.insert(self.peer.id);
                    sources.excluded_ids.remove(&self.peer.id);
                }
                let proven_tip = *status.leader.proven_tip.lock();
                *self.peer.proven_tip.lock() = proven_tip;
                tokio::time::sleep(COMPARISON_INTERVAL).await;
                if is_finished() || self.find_shared_index(vec![&status]).await.is_none() {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            _ = statuses.wait_for(|statuses| statuses.iter().all(|(other, _)| *other != priority)) => {}
            () = serve_download => {}
        }
    }
}
