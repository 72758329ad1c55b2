//! Lets a miner learn of a heavier chain from a peer that still downloads it, and so cannot announce it.

use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

use superblock_chain::{BlockReference, ChainState, ChainView, CompactHeader};
use superblock_store::StoreView;
use tokio::time::{Instant, sleep};

use super::{SyncContext, table::ForkSearch};
use crate::{
    blocking::run_blocking,
    chain_service::contains_block,
    claim_audit::LocalTip,
    peer::{
        Peer, PeerError,
        protocol::{HeaderRange, MAXIMUM_BATCH_LENGTH, PeerRequest, PeerResponse, PendingRange, SyncStatus},
    },
    readiness::{ChainEvent, ProvenChain},
};

/// The time between two requests to a peer that is behind.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A miner whose own download has advanced within this time needs no further proof.
const RECENT_ADVANCE_AGE: Duration = Duration::from_secs(60);

/// A chain whose headers the miner has validated.
#[derive(Clone, Copy)]
struct ValidatedFork {
    first_new_block: BlockReference,
    tip: BlockReference,
}

/// Asks `peer` which chain it downloads, for as long as it is behind and the node mines.
pub(crate) async fn follow_peer_download(
    context: &SyncContext,
    peer: &Peer,
) -> Result<Infallible, PeerError> {
    let (handle, mut announcements) = (&context.chain.handle, peer.announcement.subscribe());
    let mut fork = None;
    while handle.pool().is_mined_locally.load(Relaxed)
        && announcements.wait_for(|announcement| announcement.status == SyncStatus::Behind).await.is_ok()
    {
        if let PeerResponse::PendingChain(pending) = peer.send_request(PeerRequest::ask_pending_chain()).await
        {
            *peer.pending_work.lock() = pending.map_or(0, |pending| pending.get_advancing_work());
            handle.progress().request_decision();
            let (response_time, range) = (Instant::now(), pending.and_then(|pending| pending.range));
            if let Some(range) = range
                && find_distant_chain(context, fork).is_none()
                && fork.is_none_or(|fork: ValidatedFork| fork.tip != range.last_block)
            {
                fork = validate_fork(context, peer, range).await;
            }
            if let Some((pending, (chain, block_count))) = pending.zip(find_distant_chain(context, fork)) {
                let advance_time = response_time.checked_sub(pending.get_advance_age());
                context.report_event(ChainEvent::PeerDownloading {
                    chain,
                    block_count,
                    advance_time,
                    key: peer.get_key(),
                });
            }
        }
        sleep(REQUEST_INTERVAL).await;
    }
    std::future::pending().await
}

/// Returns the chain of `fork` and the number of its blocks after the fork point, if it must stop the miner.
fn find_distant_chain(context: &SyncContext, fork: Option<ValidatedFork>) -> Option<(ProvenChain, u64)> {
    let (ValidatedFork { first_new_block, tip }, snapshot) = (fork?, context.chain.handle.load_snapshot());
    let chain = ProvenChain::from_fork(snapshot.view(), tip, Some(first_new_block));
    chain
        .is_distant(LocalTip::from(snapshot.prover()))
        .then_some((chain, tip.height + 1 - first_new_block.height))
}

/// Downloads and validates the headers up to the end of `range` that the stored chain lacks. Returns `None` if they have become
/// needless, or `peer` does not have them. It can change its chain between two requests, so that is no violation.
async fn validate_fork(context: &SyncContext, peer: &Peer, range: PendingRange) -> Option<ValidatedFork> {
    let is_needed = || {
        let own_chain = *context.chain.pending_chain.lock();
        range.last_block.work > context.get_stored_work()
            && own_chain.is_none_or(|chain| chain.get_advance_age() >= RECENT_ADVANCE_AGE)
    };
    let view = is_needed().then(|| context.chain.store.view())?;
    let mut search = ForkSearch::new(range.parent_height.min(view.tip_height()));
    while !search.heights.is_empty() {
        let PeerResponse::Hashes(hashes) =
            peer.send_request(PeerRequest::Hashes(search.heights.clone())).await
        else {
            return None;
        };
        search.record_hashes(&view, hashes);
    }
    let (mut state, mut first_new_block) = (view.load_parent_state(search.common_height + 1).ok()?, None);
    // A view keeps replaced files on the disk, and the peer decides how long this takes.
    drop(view);
    while let parent_height = state.tip().header.height
        && parent_height < range.last_block.height
        && is_needed()
    {
        let last_height = range.last_block.height.min(parent_height + MAXIMUM_BATCH_LENGTH as u64);
        let request =
            PeerRequest::PendingHeaders(HeaderRange { parent_height, last_height, last_hash: None });
        let PeerResponse::Headers(batch) = peer.send_request(request).await else { return None };
        let _permit = context.peer_download_thread.acquire().await;
        let (view, latest_timestamp) = (context.chain.store.view(), context.get_latest_timestamp());
        (state, first_new_block) = run_blocking(move || {
            connect_headers(&view, state, first_new_block, &batch.headers, latest_timestamp)
        })
        .await?;
    }
    let tip = Some(state.tip().to_reference()).filter(|tip| *tip == range.last_block)?;
    Some(ValidatedFork { first_new_block: first_new_block?, tip })
}

/// Returns the state after `headers`, and `first_new_block` or else the first of them that `view` lacks.
fn connect_headers(
    view: &StoreView,
    mut state: ChainState,
    mut first_new_block: Option<BlockReference>,
    headers: &[CompactHeader],
    latest_timestamp: u64,
) -> Option<(ChainState, Option<BlockReference>)> {
    for header in headers {
        let block = state.connect_header(header, None).ok()?.record.to_reference();
        first_new_block = first_new_block
            .or_else(|| Some(block).filter(|_| !contains_block(view, block.height, block.hash)));
    }
    (state.tip().header.timestamp <= latest_timestamp).then_some((state, first_new_block))
}
