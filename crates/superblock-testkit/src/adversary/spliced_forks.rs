//! Chains whose interlink and history tree lead to different blocks.

use std::sync::Arc;

use rand::Rng;
use superblock_chain::{BlockRecord, BlockTemplate, ChainView, ReadError};

use super::{
    context::{BuildContext, Fork},
    miner::Miner,
    padded_forks::{PaddingLayout, PaddingPlan},
    spliced_view::SplicedView,
};

/// Which commitment of the first block after the splice leads away from the honest chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SpliceKind {
    /// The history tree has private and pre-mined blocks among the honest ones.
    History,
    /// The interlink leads to a light fork, and the history tree to the honest chain.
    Interlink,
    /// The interlink and the history tree both have honest blocks after private ones.
    Both,
}

/// Appends a light fork with the heights, timestamps and work of the honest blocks up to
/// `last_height`. It solves its last `tail_length` blocks, and others while more than `reserve`
/// hashes remain.
fn copy_honest_headers(
    context: &mut BuildContext,
    miner: &mut Miner,
    last_height: u64,
    tail_length: u64,
    reserve: u64,
) -> Result<(), ReadError> {
    let last_work = context.honest.read_record(last_height)?.header.work;
    let tail_height = last_height.saturating_sub(tail_length);
    let tail_work = last_work - context.honest.read_record(tail_height)?.header.work;
    for height in miner.tip().height + 1..=last_height {
        let template = miner.build_template(context.honest.read_record(height)?.header.timestamp);
        let spare_count = miner.meter.get_remaining_count().saturating_sub(reserve + 2 * tail_work as u64);
        let probability = spare_count as f64 / (last_work - miner.tip().work) as f64;
        let is_attempted = height > tail_height || context.random.random::<f64>() < probability;
        if !(is_attempted && miner.solve_metered(template)) {
            miner.append_padding(template);
        }
    }
    Ok(())
}

/// Appends the blocks of `source` up to `last_height` unchanged, whatever their commitments.
pub(super) fn splice_blocks(
    miner: &mut Miner,
    source: &dyn ChainView,
    last_height: u64,
) -> Result<(), ReadError> {
    for height in miner.tip().height + 1..=last_height {
        let BlockRecord { header, payload_root, content_hash, .. } = source.read_record(height)?;
        let interlink_root = source.read_sealed_header(height)?.interlink_root;
        let template = BlockTemplate { header, payload_root, content_hash, interlink_root };
        miner.chain.append_unchecked(&template, Vec::new());
    }
    Ok(())
}

/// Appends private blocks, then blocks of a discarded fork, then honest blocks up to `last_height`.
fn splice_three_chains(
    context: &mut BuildContext,
    miner: &mut Miner,
    last_height: u64,
    reserve: u64,
) -> Result<(), ReadError> {
    let fork_height = miner.tip().height;
    let run_length = ((last_height - fork_height) / 16).max(1);
    let [private_height, premined_height] =
        [1, 2].map(|count| last_height.min(fork_height + count * run_length));
    copy_honest_headers(context, miner, premined_height, 0, reserve)?;
    let premined = miner.switch_chain(context.honest.clone(), fork_height)?;
    copy_honest_headers(context, miner, private_height, 0, reserve)?;
    splice_blocks(miner, &premined, premined_height)?;
    splice_blocks(miner, &*context.honest, last_height)
}

/// Builds the two chains of `splice` up to `splice_height`, then lets `mine_tip` continue on both.
fn build_spliced_fork(
    context: &mut BuildContext,
    splice: SpliceKind,
    splice_height: u64,
    mine_tip: impl FnOnce(&BuildContext, Miner) -> Fork,
) -> Result<Fork, ReadError> {
    let mut miner = context.start_miner()?;
    let honest = context.honest.clone();
    let tip_work = context.honest_tip.work - honest.read_record(splice_height)?.header.work;
    let reserve =
        (tip_work as f64 * context.get_hash_ratio()) as u64 + 8 * miner.compute_next_difficulty() as u64;
    if splice == SpliceKind::Interlink {
        copy_honest_headers(context, &mut miner, splice_height, context.get_contiguous_length(), reserve)?;
    } else {
        splice_three_chains(context, &mut miner, splice_height, reserve)?;
    }
    let spliced: Arc<dyn ChainView> = Arc::new(miner.switch_chain(honest.clone(), splice_height)?);
    let (linked, history) = match splice {
        SpliceKind::History => (honest, spliced),
        SpliceKind::Interlink => (spliced, honest),
        SpliceKind::Both => (spliced.clone(), spliced),
    };
    miner.switch_chain(SplicedView::new(linked, u64::MAX, history.clone()), splice_height)?;
    // The blocks after the splice can use only the hashes since the honest block there.
    miner.meter.spent_count = miner.meter.spent_count.max(miner.meter.budget.saturating_sub(reserve));
    let fork = mine_tip(context, miner);
    Ok(Fork { history: Some(SplicedView::new(history, splice_height, fork.chain.clone())), ..fork })
}

/// Builds `splice` just deep enough that the budget pays for a proof without visible padding.
fn build_recent_fork(
    context: &mut BuildContext,
    splice: SpliceKind,
    is_leader: bool,
) -> Result<Fork, ReadError> {
    let recent_depth = (2.0 * context.get_contiguous_length() as f64 / context.get_hash_ratio()) as u64;
    let depth = context.honest_tip.height - context.fork_point.height;
    let splice_height = context.honest_tip.height - recent_depth.min(depth / 2);
    let claimed_work =
        if is_leader { context.compute_higher_claim(0.0) } else { context.honest_tip.work.saturating_sub(1) };
    build_spliced_fork(context, splice, splice_height, |context, miner| {
        PaddingPlan::new(claimed_work, PaddingLayout::Late).mine_fork(context, miner)
    })
}

pub(super) fn build_hidden_fork_point(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let splice = context.choose_variant("seam", &[SpliceKind::History, SpliceKind::Interlink]);
    let is_leader = context.choose_variant("is_leader", &[true, false]);
    build_recent_fork(context, splice, is_leader)
}

pub(super) fn build_chain_sewing(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let splice = context.choose_variant(
        "seam",
        &[SpliceKind::History, SpliceKind::Both, SpliceKind::Interlink, SpliceKind::Interlink],
    );
    if splice != SpliceKind::Interlink {
        return build_recent_fork(context, splice, true);
    }
    // Only blocks of the suffix commit to the honest history, so every sample passes.
    let suffix_length = context.consensus().suffix_length();
    let block_count =
        context.choose_variant("sewn_block_count", &[1, suffix_length.div_ceil(2), suffix_length]);
    context.set_fork_depth(context.options.fork_depth.max(2 * suffix_length))?;
    let splice_height =
        (context.honest_tip.height + 1).saturating_sub(block_count).max(context.fork_point.height);
    build_spliced_fork(context, splice, splice_height, |context, mut miner| {
        for height in splice_height + 1..=context.honest_tip.height + 1 {
            let honest_timestamp = context.honest.read_record(height).map(|record| record.header.timestamp);
            let template = miner.build_template(honest_timestamp.unwrap_or(miner.tip().timestamp + 1));
            miner.solve_ignoring_budget(template);
        }
        miner.into()
    })
}
