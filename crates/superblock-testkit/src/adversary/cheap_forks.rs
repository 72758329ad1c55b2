//! Forgeries near the honest tip, whose unmined blocks lower the difficulty of the mined ones.

use std::sync::Arc;

use superblock_chain::{ChainView, Consensus, Level, ReadError, Work};

use super::{
    ForgedChain,
    context::{BuildContext, Fork},
};

/// Just within the clock tolerance of a client.
const FUTURE_SECONDS: u64 = 22 * 3600;

/// Returns how many maximal timestamp steps a client's clock tolerance allows.
pub fn count_future_steps(consensus: &Consensus) -> u64 {
    FUTURE_SECONDS / consensus.maximum_timestamp_step()
}

/// Returns the honest chain, 22 hours of unmined blocks and 2k cheap ones.
pub(super) fn build_cheap_extension(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let skips_interlink = context.choose_variant("skips_interlink", &[false, true]);
    let depth = context.choose_variant("fork_depth", &[0, 0, 1, 2, 40]);
    let has_padding_work = context.choose_variant("has_padding_work", &[true, true, false]);
    context.set_fork_depth(depth)?;
    let (consensus, fork_height) = (context.consensus(), context.fork_point.height);
    let skipped_depth = if skips_interlink { fork_height } else { 0 };
    let mut chain = ForgedChain::with_skipped_depth(
        context.honest.clone(),
        fork_height,
        skipped_depth,
        context.options.seed,
    )?;
    let work = (!has_padding_work).then_some(context.honest_tip.work);
    chain.append_padding(count_future_steps(consensus), consensus.maximum_timestamp_step(), work);
    chain.mine_blocks(2 * consensus.suffix_length(), consensus.parameters().block_interval);
    Ok(chain.into())
}

/// Returns a chain with the honest tip's height and twice its work, whose proof has 3m new headers
/// for each level up to `top_level`.
pub fn build_cheap_tip(
    honest: Arc<dyn ChainView>,
    top_level: Level,
    seed: u64,
) -> Result<ForgedChain, ReadError> {
    let (consensus, tip) = (honest.consensus(), honest.read_tip()?.header);
    let padding_count = count_future_steps(consensus);
    let fork_height = tip.height.saturating_sub(padding_count + count_window_blocks(consensus, top_level));
    let mut chain = ForgedChain::with_skipped_depth(honest.clone(), fork_height, 0, seed)?;
    chain.append_padding(padding_count, consensus.maximum_timestamp_step(), Some(2 * tip.work));
    chain.miner.mine_level_windows(top_level);
    Ok(chain)
}

/// Returns the number of blocks that [`super::miner::Miner::mine_level_windows`] mines.
pub(super) fn count_window_blocks(consensus: &Consensus, top_level: Level) -> u64 {
    3 * u64::from(consensus.parameters().m) * (u64::from(top_level) + 1) + consensus.suffix_length()
}

/// The seeds 2n and 2n + 1 give the same chain.
pub(super) fn build_shared_cheap_tip(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let top_level = context.start_miner()?.find_affordable_level();
    let chain = build_cheap_tip(context.honest.clone(), top_level, context.options.seed / 2)?;
    context.set_fork_depth(context.honest_tip.height - chain.fork_height)?;
    Ok(chain.into())
}

/// Returns a fork that commits to more than `work`. Its proof verifies, and it
/// mines only the blocks that the proof shows without a gap.
pub(super) fn build_false_claim(context: &BuildContext, work: Work) -> Result<Fork, ReadError> {
    let fork_height = context.fork_point.height;
    let interval = context.consensus().parameters().block_interval;
    let mined_count = context.get_contiguous_length();
    let padding_count = (context.honest_tip.height - fork_height).saturating_sub(mined_count);
    let mut chain =
        ForgedChain::with_skipped_depth(context.honest.clone(), fork_height, 0, context.options.seed)?;
    chain.append_padding(padding_count, interval, None);
    let work = work.max(chain.tip().work) + 2 * chain.miner.compute_next_difficulty();
    chain.append_padding(1, interval, Some(work));
    chain.mine_blocks(mined_count, interval);
    Ok(chain.into())
}
