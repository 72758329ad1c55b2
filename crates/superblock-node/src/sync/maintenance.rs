//! Replaces corrupt sealed history with blocks from peers, merges small segments and indexes new ones.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::{TryStreamExt, future::join};
use rand::seq::IteratorRandom;
use superblock_chain::{ChainState, ChainView, ReadError};
use superblock_proof::Prover;
use superblock_store::{Block, StoreError, StoreView};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{SyncContext, SyncError, download::Download};
use crate::{
    chain_service::{ChainService, run_blocking},
    peer::Peer,
};

const MERGE_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The time for the first attempt at one segment. It doubles whenever it runs out.
const INITIAL_REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn maintain_store(context: Arc<SyncContext>, mut corrupt_heights: mpsc::Receiver<u64>) {
    // A start from the cached proof reads almost no history. Reading the proof's blocks now finds
    // missing and damaged segments before a client does.
    let view = context.chain.store.view();
    if let Err(error) = run_blocking(move || Prover::new(view)).await {
        context.chain.handle.report_read_error(&error);
    }
    loop {
        let chain = context.chain.clone();
        tokio::select! {
            Some(height) = corrupt_heights.recv() => {
                repair_height(&context, height).await;
                // Reports from before the repair are obsolete. Other damage is reported again.
                while corrupt_heights.try_recv().is_ok() {}
                run_blocking(move || chain.republish_chain()).await;
            }
            () = sleep(MERGE_INTERVAL) => {
                run_blocking(move || {
                    merge_and_index_segments(&chain);
                    chain.save_proof();
                })
                .await;
            }
        }
    }
}

fn merge_and_index_segments(chain: &ChainService) {
    let is_merged = chain.store.merge_segments().inspect_err(|error| chain.report_error(error));
    let is_indexed = chain.store.index_segments().inspect_err(|error| match error {
        StoreError::Io { .. } => tracing::warn!(%error, "cannot extend the transaction index"),
        _ => chain.report_error(error),
    });
    if is_merged.unwrap_or(false) || is_indexed.unwrap_or(false) {
        chain.refresh_view();
    }
}

/// Tries random peers until the segment that holds `height`, or an older corrupt one, is replaced.
async fn repair_height(context: &SyncContext, mut height: u64) {
    tracing::error!(height, "sealed history is corrupt; fetching its segment from peers");
    let mut attempt_timeout = INITIAL_REPAIR_TIMEOUT;
    while let Some(heights) = context.chain.store.view().find_segment_heights(height) {
        let has_segment = |peer: &Arc<Peer>| peer.announcement.borrow().tip.height >= heights.end - 1;
        let leader =
            context.chain.handle.list_connections().into_iter().filter(has_segment).choose(&mut rand::rng());
        if let Some(leader) = leader {
            let repair = repair_segment(context, &leader, heights.start, heights.end - 1);
            match timeout(attempt_timeout, repair).await {
                Ok(Ok(())) => {
                    context.chain.handle.metrics().repair_count.inc();
                    return tracing::info!(
                        first_height = heights.start,
                        end_height = heights.end,
                        "repaired a segment"
                    );
                }
                Ok(Err(SyncError::Store(StoreError::Read(ReadError::Corrupt { height: older, .. })))) => {
                    height = older
                }
                Ok(Err(SyncError::Store(error))) => context.chain.report_error(&error),
                Ok(Err(SyncError::Violation(violation))) => leader.close(violation.into()),
                Ok(Err(_)) => {}
                Err(_) => attempt_timeout *= 2,
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn repair_segment(
    context: &SyncContext,
    leader: &Arc<Peer>,
    first_height: u64,
    last_height: u64,
) -> Result<(), SyncError> {
    let view: Arc<StoreView> = context.chain.store.view();
    let state = match first_height {
        0 => ChainState::new(view.consensus().clone()),
        _ => ChainState::load(&*view, first_height - 1)?,
    };
    let (sender, mut receiver) = mpsc::channel::<Vec<Block>>(1);
    let chain = context.chain.clone();
    let write = run_blocking(move || {
        let blocks = std::iter::from_fn(|| receiver.blocking_recv()).flatten();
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
