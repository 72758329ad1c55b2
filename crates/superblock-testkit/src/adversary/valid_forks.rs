//! Chains that pass full validation and commit to less work than the honest chain.

use std::sync::Arc;

use superblock_chain::{MemoryChain, ReadError, Work};
use superblock_proof::{Prover, compare_proofs, compute_score};

use super::{
    context::{BuildContext, Fork},
    miner::Miner,
};

/// How often `superblock-fork` doubles its grant. Only a fork of fewer than m blocks needs more.
const GRANT_ATTEMPT_COUNT: u32 = 3;

/// Returns a miner that stays below the honest work, unless the options allow it to win by luck.
pub(super) fn start_lighter_miner(context: &mut BuildContext) -> Result<Miner, ReadError> {
    let mut miner = context.start_miner()?;
    if !context.options.may_outmine {
        miner.work_limit = context.honest_tip.work.saturating_sub(1);
    }
    Ok(miner)
}

/// Spends the budget. A fork that finds no block is granted one, if that is below the work limit.
pub(super) fn finish_valid_fork(mut miner: Miner) -> Fork {
    let fork_height = miner.tip().height;
    miner.mine_remaining_blocks();
    let template = miner.draw_template();
    if miner.tip().height == fork_height && template.header.work <= miner.work_limit {
        miner.solve_unbudgeted(template);
    }
    miner.into()
}

pub(super) fn build_private_fork(context: &mut BuildContext) -> Result<Fork, ReadError> {
    Ok(finish_valid_fork(start_lighter_miner(context)?))
}

/// Grants superblocks until the fork's best argument beats the honest one.
pub(super) fn build_superblock_fork(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let honest = Prover::new(context.honest.clone())?;
    let headers = honest.proof().get_headers_after(context.fork_point.height);
    let mut weight = compute_score(context.consensus(), headers, 0).weight;
    let mut attempt_count = 0;
    loop {
        let mut miner = start_lighter_miner(context)?;
        miner.grant_superblocks(weight + weight / 8);
        let fork = finish_valid_fork(miner);
        let comparison =
            compare_proofs(context.consensus(), honest.proof(), Prover::new(fork.chain.clone())?.proof());
        let block_count = fork.chain.tip_height() - context.fork_point.height;
        attempt_count += 1;
        if comparison.rival.weight > comparison.leader.weight
            || block_count < context.consensus().parameters().m.into()
            || attempt_count == GRANT_ATTEMPT_COUNT
        {
            return Ok(fork);
        }
        weight = comparison.leader.weight.max(weight) * 3 / 2;
    }
}

/// Mines, outside the budget, a fork with a fixed share of the honest work.
pub(super) fn build_close_race(context: &mut BuildContext) -> Result<Fork, ReadError> {
    context.set_fork_depth(context.options.fork_depth.max(4 * context.consensus().suffix_length()))?;
    let percent: Work = context.choose_variant("work_percent", &[87, 90, 95, 99]);
    let work_limit = context.fork_point.work + context.get_honest_work() * percent / 100;
    let mut miner = context.start_miner()?;
    let budget = miner.meter.budget;
    loop {
        // The block times follow the budget, so it is set to the missing work meanwhile.
        miner.meter.budget = (work_limit - miner.tip().work) as u64;
        let template = miner.draw_template();
        if template.header.work > work_limit {
            break;
        }
        miner.solve_unbudgeted(template);
    }
    miner.meter.spent_count = budget.min(miner.meter.unbudgeted_count);
    miner.meter.unbudgeted_count -= miner.meter.spent_count;
    miner.meter.budget = budget;
    Ok(miner.into())
}

/// Returns the honest chain without its newest blocks.
pub(super) fn build_stale_chain(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let age = context.choose_variant("age_blocks", &[context.consensus().suffix_length() + 1, 100, 20_000]);
    context.set_fork_depth(age)?;
    let chain = Arc::new(MemoryChain::fork(context.honest.clone(), context.fork_point.height)?);
    Ok(Fork { chain, history: None, meter: Default::default() })
}
