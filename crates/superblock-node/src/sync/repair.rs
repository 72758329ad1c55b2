//! Replaces damaged segments, each in a task of its own, from local data or with blocks from peers.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, future::join, stream::FuturesUnordered};
use superblock_chain::{ChainState, ChainView};
use superblock_store::{Block, Defect, StoreError, StoreView};
use superblock_wire::PublicKey;
use tokio::{
    sync::{Notify, Semaphore, mpsc},
    time::{sleep, timeout},
};

use super::{SyncContext, SyncError, download::Download};
use crate::{blocking::run_blocking, peer::Peer};

/// How often the store's record of damage is read, which needs no I/O.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(4);
/// The time for the first download of one segment. It doubles whenever it runs out.
const INITIAL_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory and the disk rate. Attempts take turns in first-in, first-out order.
const CONCURRENT_ATTEMPT_COUNT: usize = 2;

/// The downloads of one segment by outbound key. Inbound peers cost nothing, so they share the key `None`.
type AttemptCounts = HashMap<Option<PublicKey>, u32>;

struct Repairs<'a> {
    context: &'a SyncContext,
    attempt_permits: Semaphore,
    /// Validating a segment needs some older blocks, so one repair can enable another.
    completions: Notify,
}

/// Reports and repairs all damage that the store records. `corrupt_heights` only ends the wait for
/// the next poll, because a height can stem from an old snapshot whose segment is already replaced.
pub(super) async fn repair_segments(context: &SyncContext, mut corrupt_heights: mpsc::Receiver<u64>) {
    let attempt_permits = Semaphore::new(CONCURRENT_ATTEMPT_COUNT);
    let repairs = &Repairs { context, attempt_permits, completions: Notify::new() };
    let (mut tasks, mut active_names) = (FuturesUnordered::new(), HashSet::new());
    loop {
        context.chain.report_damage();
        for Defect { file_name, first_height, cause, .. } in context.chain.store.view().list_damage() {
            if active_names.insert(file_name.clone()) {
                tracing::error!(
                    height = first_height,
                    cause,
                    "sealed history is corrupt; repairing its segment"
                );
                tasks.push(async move {
                    repairs.repair_file(&file_name).await;
                    file_name
                });
            }
        }
        tokio::select! {
            Some(file_name) = tasks.next() => drop(active_names.remove(&file_name)),
            Some(_) = corrupt_heights.recv() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

impl Repairs<'_> {
    /// Returns once the chain no longer has the damaged file `file_name`.
    async fn repair_file(&self, file_name: &str) {
        let chain = &self.context.chain;
        let (mut backoff, mut download_timeout) = (INITIAL_BACKOFF, INITIAL_DOWNLOAD_TIMEOUT);
        let mut attempt_counts = AttemptCounts::new();
        let find_defect =
            || chain.store.view().list_damage().into_iter().find(|defect| defect.file_name == file_name);
        loop {
            let permit = self.attempt_permits.acquire().await.expect("the semaphore is never closed");
            let Some(Defect { first_height, last_height, .. }) = find_defect() else { break };
            let completion = self.completions.notified();
            let result = self
                .attempt_repair(first_height, last_height, &mut download_timeout, &mut attempt_counts)
                .await;
            drop(permit);
            match result {
                Ok(()) if find_defect().is_none() => {
                    chain.handle.metrics().repair_count.inc();
                    tracing::info!(first_height, end_height = last_height + 1, "repaired a segment");
                    break;
                }
                Err(SyncError::Store(StoreError::Read(_))) => drop(timeout(backoff, completion).await),
                Err(SyncError::Store(error)) => {
                    chain.report_error(&error);
                    sleep(backoff).await;
                }
                _ => sleep(backoff).await,
            }
            backoff = (backoff * 2).min(MAXIMUM_BACKOFF);
        }
        self.completions.notify_waiters();
        let chain = chain.clone();
        run_blocking(move || chain.republish_chain()).await;
    }

    /// Tries the local data, and then one peer.
    async fn attempt_repair(
        &self,
        first_height: u64,
        last_height: u64,
        download_timeout: &mut Duration,
        attempt_counts: &mut AttemptCounts,
    ) -> Result<(), SyncError> {
        let chain = self.context.chain.clone();
        match run_blocking(move || chain.store.rewrite_segment(first_height)).await {
            Err(StoreError::Read(_)) => {}
            result => return Ok(result.map(drop)?),
        }
        let leader = self.choose_leader(last_height, attempt_counts).ok_or(SyncError::Undelivered)?;
        let attempt_count = attempt_counts.entry(leader.get_key()).or_default();
        *attempt_count += 1;
        let keeps_local_blocks = attempt_count.is_multiple_of(2);
        let download = download_segment(self.context, &leader, first_height, last_height, keeps_local_blocks);
        match timeout(*download_timeout, download).await {
            Ok(Err(SyncError::Violation(violation))) => leader.close(violation.into()),
            Ok(result) => return result,
            Err(_) => *download_timeout *= 2,
        }
        Err(SyncError::Undelivered)
    }

    /// A peer that stalls costs a timeout, so each key gets one attempt before any gets another, and
    /// outbound peers come first.
    fn choose_leader(&self, last_height: u64, attempt_counts: &AttemptCounts) -> Option<Arc<Peer>> {
        let peers = self.context.chain.handle.list_connections().into_iter();
        peers.filter(|peer| peer.announcement.borrow().tip.height >= last_height).min_by_key(|peer| {
            let attempt_count = attempt_counts.get(&peer.get_key()).copied().unwrap_or(0);
            (attempt_count, !peer.is_outbound(), rand::random::<u32>())
        })
    }
}

/// With `keeps_local_blocks`, the peer supplies only the unreadable blocks. That repairs a segment whose
/// last blocks are orphaned, but not one with a wrong block that has a valid checksum.
async fn download_segment(
    context: &SyncContext,
    leader: &Arc<Peer>,
    first_height: u64,
    last_height: u64,
    keeps_local_blocks: bool,
) -> Result<(), SyncError> {
    let view: Arc<StoreView> = context.chain.store.view();
    let state = match first_height {
        0 => ChainState::new(view.consensus().clone()),
        _ => ChainState::load(&*view, first_height - 1)?,
    };
    let (sender, mut receiver) = mpsc::channel::<Vec<Block>>(1);
    let chain = context.chain.clone();
    let write = run_blocking(move || {
        let blocks = std::iter::from_fn(|| receiver.blocking_recv()).flatten().map(|block| {
            let height = block.connected.record.header.height;
            if keeps_local_blocks { view.read_block(height).unwrap_or(block) } else { block }
        });
        let blocks = blocks.map(|block| (block.connected.record.to_compact_header(), block.transactions));
        chain.store.repair_segment(first_height, blocks).map(drop)
    });
    let fetch = async move {
        let download = Download::new(context, leader);
        let mut chunks =
            pin!(download.stream_blocks(download.stream_headers(state, last_height, Vec::new())));
        while let Some(blocks) = chunks.try_next().await?
            && sender.send(blocks).await.is_ok()
        {}
        Ok::<_, SyncError>(())
    };
    let (fetched, written) = join(fetch, write).await;
    fetched.and(written.map_err(SyncError::from))
}
