//! Stages validated blocks and commits them whenever they have more work than the stored chain.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::{Stream, StreamExt, TryStreamExt, future::join, stream::BoxStream};
use superblock_chain::{BlockRecord, BlockReference, ChainView};
use superblock_store::{Block, StoreError};
use tokio::time::Instant;

use super::{
    SyncContext, SyncError,
    download::Download,
    saturation::measure_duration,
    validate::{check_claim, check_unknown},
};
use crate::{blocking::run_blocking, chain_service::StagedBranch, peer::protocol::MAXIMUM_BATCH_LENGTH};

/// A long download is committed after this time, or after one full segment of the store.
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const COMMIT_BLOCK_COUNT: u64 = 1 << 18;

/// What is known about a chain before its blocks are stored.
#[derive(Clone, Copy)]
pub(super) struct ImportPlan {
    /// The parent of the first block.
    pub fork: BlockRecord,
    pub claim: BlockReference,
    /// The last header that was validated in advance.
    pub proven_tip: BlockRecord,
}

/// Imports `chunks`. If they end early, the heavier blocks among them are still committed.
pub(super) async fn import_blocks(
    context: &SyncContext,
    mut plan: ImportPlan,
    download: &Download<'_>,
    chunks: impl Stream<Item = Result<Vec<Block>, SyncError>> + Send,
) -> Result<(), SyncError> {
    let mut chunks = chunks.boxed();
    let mut branch = context.chain.begin_branch(plan.fork.header.height, plan.fork.hash)?;
    let mut commit_time = Instant::now();
    let budget = if download.is_outbound() { &context.outbound_staging } else { &context.inbound_staging };
    let mut account = budget.open_account(commit_time);
    let mut next_chunk = chunks.try_next().await;
    while let Ok(Some(blocks)) = next_chunk {
        check_chunk(context, &plan, &blocks, download.is_outbound())?;
        budget.charge_account(&account, count_bytes(&blocks), Instant::now(), || {
            context.chain.store.count_free_bytes()
        });
        let last_header = blocks[blocks.len() - 1].connected.record.header;
        download.report_blocks(last_header.work);
        let is_last = last_header.height >= plan.claim.height;
        let append_blocks =
            move || blocks.into_iter().try_for_each(|block| branch.append_block(block)).map(|()| branch);
        let staged = run_blocking(move || measure_duration(append_blocks));
        let staged = async {
            let (result, write_time) = staged.await;
            let branch = result?;
            if is_last || branch.tip().header.work <= context.get_stored_work() {
                return Ok(branch);
            }
            context.saturation.record_progress(write_time + download.take_validation_time(), Instant::now());
            commit_if_due(context, branch, &mut commit_time).await
        };
        let result;
        (result, next_chunk) = tokio::select! {
            biased;
            () = account.wait_for_cancellation() => return Err(SyncError::Overtaken),
            results = join(staged, chunks.try_next()) => results,
        };
        branch = result?;
        if branch.count_blocks() == 0 {
            account = budget.open_account(commit_time);
        }
        if matches!(next_chunk, Ok(None)) {
            let tip = *branch.tip();
            let continue_branch = async {
                let Some(continuation) = prove_continuation(context, plan, download, tip).await? else {
                    return Ok(None);
                };
                (plan, chunks) = continuation;
                chunks.try_next().await
            };
            next_chunk = tokio::select! {
                biased;
                result = continue_branch => result,
                () = account.wait_for_cancellation() => return Err(SyncError::Overtaken),
            };
        }
    }
    let tip = *branch.tip();
    let is_committed = branch.count_blocks() > 0 && run_blocking(move || branch.commit(false)).await?;
    if is_committed {
        context.saturation.reset(Instant::now());
    }
    next_chunk.and_then(|_| check_claim(plan.claim, &tip))
}

/// Returns the blocks after `tip`, the end of `plan`, if the stored chain has overtaken that during the download, and
/// the leader's newer headers show more work again. Otherwise a mining node would download a long fork again and again.
async fn prove_continuation<'a>(
    context: &SyncContext,
    plan: ImportPlan,
    download: &'a Download<'_>,
    tip: BlockRecord,
) -> Result<Option<(ImportPlan, BoxStream<'a, Result<Vec<Block>, SyncError>>)>, SyncError> {
    let (claim, stored_work) = (download.get_claim(), context.get_stored_work());
    let is_overtaken =
        (tip.header.work..claim.work).contains(&stored_work) && check_unknown(context, &tip).is_ok();
    let Some(state) = download.take_state(tip.hash).filter(|_| is_overtaken) else { return Ok(None) };
    check_claim(plan.claim, &tip)?;
    let mut batches = download.stream_headers(state.clone(), claim.height, Vec::new()).boxed();
    let mut checkpoints = Vec::new();
    while let Some(batch) = batches.try_next().await? {
        let (Some(block), None) = (batch.blocks.last(), batch.deferred_timestamp) else { break };
        let proven_tip = block.record;
        checkpoints.push(proven_tip.hash);
        if proven_tip.header.work > context.get_stored_work() {
            let height = proven_tip.header.height;
            let plan = ImportPlan { claim: proven_tip.to_reference(), proven_tip, ..plan };
            let chunks = download.stream_blocks(download.stream_headers(state, height, checkpoints));
            return Ok(Some((plan, chunks.boxed())));
        }
    }
    Ok(None)
}

fn count_bytes<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> u64 {
    blocks.into_iter().map(|block| block.estimate_size() as u64).sum()
}

/// Stops an attempt whose next `blocks` are already stored or would exceed the bounds on disk use.
fn check_chunk(
    context: &SyncContext,
    plan: &ImportPlan,
    blocks: &[Block],
    is_outbound: bool,
) -> Result<(), SyncError> {
    let record = &blocks[blocks.len() - 1].connected.record;
    check_unknown(context, record)?;
    let height_limit = plan.proven_tip.header.height + MAXIMUM_BATCH_LENGTH as u64;
    let is_heavier = record.header.work > context.get_stored_work();
    if record.header.height > height_limit && !is_heavier {
        return Err(SyncError::Overtaken);
    }
    if record.header.work.max(plan.proven_tip.header.work) < context.minimum_work {
        // An outbound peer's heavier blocks are about to become the one stored chain, whose length the
        // difficulty rule bounds. Counting its empty blocks would double the time of a catch-up.
        let is_counted = |block: &&Block| !(is_outbound && is_heavier && block.transactions.is_empty());
        let byte_count = count_bytes(blocks.iter().filter(is_counted));
        if context.unproven_payload_bytes.fetch_add(byte_count, Relaxed) >= context.unproven_payload_limit {
            return Err(SyncError::Overtaken);
        }
    }
    Ok(())
}

/// Commits a heavier part of a long download, and returns the branch that continues it.
async fn commit_if_due(
    context: &SyncContext,
    branch: StagedBranch,
    commit_time: &mut Instant,
) -> Result<StagedBranch, StoreError> {
    let (tip, block_count) = (*branch.tip(), branch.count_blocks());
    let view = context.chain.store.view();
    let suffix_length = view.consensus().suffix_length();
    let is_due = block_count >= COMMIT_BLOCK_COUNT
        || (commit_time.elapsed() >= COMMIT_INTERVAL && block_count > suffix_length);
    if !is_due {
        return Ok(branch);
    }
    // A partial commit suspends readiness, which must cost more than k blocks of new work. `block_count`
    // does not show that: the peer chooses the fork point, so the branch may repeat stored blocks.
    let published_tip = context.chain.handle.load_snapshot().prover().sealed_tip().header;
    let compute_work = |header| view.consensus().compute_block_work(header);
    let block_work = compute_work(&tip.header).min(compute_work(&published_tip));
    let is_partial =
        tip.header.work.saturating_sub(view.get_tip().work) > block_work.saturating_mul(suffix_length.into());
    drop(view);
    run_blocking(move || branch.commit(is_partial)).await?;
    *commit_time = Instant::now();
    context.chain.begin_branch(tip.header.height, tip.hash)
}
