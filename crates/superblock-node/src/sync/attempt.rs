//! One attempt to adopt the chain that a peer announced.
//!
//! Nothing is stored until validated headers show more work than the local chain. A fork that needs
//! several batches to show it is downloaded twice: the first pass keeps one hash per batch, and the
//! second must match those hashes. A low-work flood therefore costs no disk and almost no memory.

use std::{
    ops::ControlFlow,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use superblock_chain::{BlockRecord, BlockReference, ChainState, ChainView, Hash, Work};
use tokio::time::{Instant, sleep};

use super::{
    SyncContext, SyncError,
    active_downloads::{QueuePosition, Registration, SharedDownload},
    download::Download,
    fork::find_fork_height,
    import::{ImportPlan, import_blocks},
    validate::{ValidatedBatch, check_claim, check_unknown, validate_batch},
};
use crate::{
    chain_service::contains_block,
    peer::{
        Peer,
        protocol::{Announcement, HeaderBatch},
    },
};

/// How long an attempt delays the others for the same tip.
const STAGGER_DELAY: Duration = Duration::from_secs(1);
/// The delays of an attempt whose first headers are still arriving.
const MAXIMUM_STAGGER_COUNT: u32 = 4;
/// How long an inbound peer's attempt lets an outbound peer announce the same blocks. An outbound
/// attempt never defers to an inbound one, so both would download them. There is no delay if the announcement's
/// own headers orphan the stored tip, because wallets would adopt that tip meanwhile.
const INBOUND_DELAY: Duration = Duration::from_millis(200);

pub(super) async fn adopt_chain(context: &SyncContext, peer: &Arc<Peer>) -> Result<(), SyncError> {
    let announcement = peer.announcement.borrow().clone();
    let is_overtaken = || context.get_stored_work() >= announcement.tip.work;
    let recent = connect_recent_headers(context, &announcement.recent, announcement.tip)?;
    let is_proven_reorg =
        recent.as_ref().is_some_and(|(fork, _)| fork.header.work < context.get_stored_work());
    let needs_requests = recent
        .is_none_or(|(_, batch)| batch.blocks.iter().any(|block| block.record.payload_root != Hash::ZERO));
    let mut position = QueuePosition::new(context, peer);
    if !needs_requests {
        return import_chain(context, &position.create_registration(), &announcement).await;
    }
    if !peer.is_outbound()
        && !is_proven_reorg
        && context.chain.handle.list_connections().iter().any(|peer| peer.is_outbound())
    {
        sleep(INBOUND_DELAY).await;
    }
    while !is_overtaken() {
        match run_in_turn(context, &position).await {
            ControlFlow::Break(result) => return result,
            ControlFlow::Continue(download) => position.defer_to(download, is_overtaken).await,
        }
    }
    Err(SyncError::Overtaken)
}

/// Imports the peer's chain, or returns the download that makes this one redundant.
async fn run_in_turn(
    context: &SyncContext,
    position: &QueuePosition<'_>,
) -> ControlFlow<Result<(), SyncError>, SharedDownload> {
    let registration = position.create_registration();
    let peer = &registration.status.leader;
    let run_attempt = async {
        let claim = peer.announcement.borrow().tip;
        let guard = wait_for_turn(context, peer, claim).await;
        let mut attempt = pin!(async {
            if let Some(download) = position.find_shared_download(&registration).await {
                return ControlFlow::Continue(download);
            }
            let announcement = peer.announcement.borrow().clone();
            ControlFlow::Break(import_chain(context, &registration, &announcement).await)
        });
        tokio::select! {
            outcome = &mut attempt => return outcome,
            () = wait_for_start(&registration) => drop(guard),
        }
        attempt.await
    };
    tokio::select! {
        biased;
        outcome = run_attempt => outcome,
        download = position.wait_for_shared_download(&registration) => ControlFlow::Continue(download),
    }
}

/// Returns when the next attempt for the same tip may start.
async fn wait_for_start(registration: &Registration<'_>) {
    for _ in 0..MAXIMUM_STAGGER_COUNT {
        sleep(STAGGER_DELAY).await;
        if !registration.status.is_starting() {
            return;
        }
    }
}

async fn import_chain(
    context: &SyncContext,
    registration: &Registration<'_>,
    announcement: &Announcement,
) -> Result<(), SyncError> {
    let (peer, claim) = (&registration.status.leader, announcement.tip);
    if context.get_stored_work() >= claim.work {
        return Err(SyncError::Overtaken);
    }
    let download = Download::new(context, registration);
    let Some((fork, batch)) = connect_recent_headers(context, &announcement.recent, claim)? else {
        return download_chain(context, peer, &download).await;
    };
    *peer.proven_tip.lock() = batch.blocks.last().map(|block| block.record.to_reference());
    download.report_headers(&batch.blocks);
    let plan = ImportPlan { fork, claim, proven_tip: fork };
    import_blocks(context, plan, &download, download.stream_blocks(stream::iter([Ok(batch)]))).await
}

async fn wait_for_turn(context: &SyncContext, peer: &Peer, claim: BlockReference) -> impl Send + use<> {
    let guard = context.start_locks.lock_key((claim.hash, peer.is_outbound())).await;
    loop {
        let remaining_time = context.saturation.get_remaining_time(Instant::now());
        if remaining_time.is_zero() {
            return guard;
        }
        sleep(remaining_time.min(STAGGER_DELAY / 10)).await;
    }
}

/// Returns the announced headers that are not stored, with their parent, if `recent` starts on the
/// stored chain.
fn connect_recent_headers(
    context: &SyncContext,
    recent: &HeaderBatch,
    claim: BlockReference,
) -> Result<Option<(BlockRecord, ValidatedBatch)>, SyncError> {
    let view = context.chain.store.view();
    if recent.last_hash != claim.hash || !contains_block(&view, recent.parent_height, recent.parent_hash) {
        return Ok(None);
    }
    let mut unknown = recent.clone();
    while unknown.parent_height < view.tip_height()
        && let Ok(record) = view.read_record(unknown.parent_height + 1)
        && unknown.headers.first() == Some(&record.to_compact_header())
        && contains_block(&view, record.header.height, record.hash)
    {
        unknown.parent_height += 1;
        unknown.headers.remove(0);
    }
    let state = ChainState::load(&*view, unknown.parent_height)?;
    let fork = *state.tip();
    let (state, batch) = validate_batch(state, &unknown, context.get_latest_timestamp())
        .map_err(|error| SyncError::Violation(error.into()))?;
    check_claim(claim, state.tip())?;
    Ok(Some((fork, batch)))
}

async fn download_chain(
    context: &SyncContext,
    peer: &Peer,
    download: &Download<'_>,
) -> Result<(), SyncError> {
    let claim = peer.announcement.borrow().tip;
    let view = context.chain.store.view();
    let state = view.load_parent_state(find_fork_height(&view, peer, claim.height).await? + 1)?;
    drop(view);
    let fork = *state.tip();

    let mut batches = Box::pin(download.stream_headers(state.clone(), claim.height, Vec::new()));
    let (mut checkpoints, mut proven_tip) = (Vec::new(), fork);
    let last_batch = loop {
        let Some(batch) = batches.try_next().await? else {
            return check_claim(claim, &proven_tip).and(Err(SyncError::Overtaken));
        };
        if let Some(block) = batch.blocks.last() {
            proven_tip = block.record;
            check_unknown(context, &proven_tip)?;
        }
        if proven_tip.header.work >= get_required_work(context) {
            break batch;
        }
        if let Some(timestamp) = batch.deferred_timestamp {
            return Err(SyncError::Deferred { timestamp });
        }
        if peer.is_outbound() && proven_tip.header.work > context.get_stored_work() {
            context.saturation.record_progress(download.take_validation_time(), Instant::now());
        }
        checkpoints.push(proven_tip.hash);
    };

    *peer.proven_tip.lock() = Some(proven_tip.to_reference());
    let plan = ImportPlan { fork, claim, proven_tip };
    if checkpoints.is_empty() {
        let batches = stream::iter([Ok(last_batch)]).chain(batches);
        return import_blocks(context, plan, download, download.stream_blocks(batches)).await;
    }
    drop(batches);
    checkpoints.push(proven_tip.hash);
    import_proven_fork(context, plan, download, state, checkpoints).await?;
    if proven_tip.header.height >= claim.height {
        return check_claim(claim, &proven_tip);
    }
    let view = context.chain.store.view();
    if !contains_block(&view, proven_tip.header.height, proven_tip.hash) {
        return Err(SyncError::Overtaken);
    }
    let state = ChainState::load(&*view, proven_tip.header.height)?;
    drop(view);
    let blocks = download.stream_blocks(download.stream_headers(state, claim.height, Vec::new()));
    import_blocks(context, ImportPlan { fork: proven_tip, ..plan }, download, blocks).await
}

/// Runs the second pass, which ends at `plan.proven_tip`. `checkpoints` identify all of its batches, so
/// any source can serve them, and the leader cannot stall it.
async fn import_proven_fork(
    context: &SyncContext,
    plan: ImportPlan,
    download: &Download<'_>,
    state: ChainState,
    checkpoints: Vec<Hash>,
) -> Result<(), SyncError> {
    let claim = plan.proven_tip.to_reference();
    check_unknown(context, &plan.proven_tip)?;
    let blocks = download.stream_blocks(download.stream_headers(state, claim.height, checkpoints));
    import_blocks(context, ImportPlan { claim, ..plan }, download, blocks).await
}

/// Returns the work that headers must show before their blocks are stored.
fn get_required_work(context: &SyncContext) -> Work {
    let is_limit_reached = context.unproven_payload_bytes.load(Relaxed) >= context.unproven_payload_limit;
    (context.get_stored_work() + 1).max(if is_limit_reached { context.minimum_work } else { 0 })
}
