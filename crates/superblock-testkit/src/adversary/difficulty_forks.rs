//! Chains that manipulate timestamps and heights to choose their own difficulty.

use superblock_chain::{ReadError, Work};

use super::{
    cheap_forks::count_window_blocks,
    context::{BuildContext, Fork},
    miner::Miner,
    padded_forks::{PaddingLayout, PaddingPlan},
    valid_forks::{finish_valid_fork, start_lighter_miner},
};

const HOUR_SECONDS: u64 = 3600;
/// Just within the clock tolerance of a client.
const LONG_STEP_SECONDS: u64 = 23 * HOUR_SECONDS;

#[derive(Clone, Copy, Debug)]
enum FutureTimestamps {
    /// Valid steps that end this many hours after the honest tip.
    Gradual(u64),
    /// One invalid, long step, followed by k cheap blocks.
    OneStep,
    /// Padding with maximal steps, which a higher claim hides, followed by cheap blocks.
    Padded,
}

pub(super) fn build_easy_fork(context: &mut BuildContext) -> Result<Fork, ReadError> {
    use FutureTimestamps::{Gradual, OneStep, Padded};
    let variant = context.choose_variant("timestamps", &[Gradual(20), Gradual(240), OneStep, Padded]);
    let mut miner = start_lighter_miner(context)?;
    match variant {
        Gradual(hour_count) => {
            miner.end_time += hour_count * HOUR_SECONDS;
            Ok(finish_valid_fork(miner))
        }
        OneStep => {
            let suffix_length = context.consensus().suffix_length();
            let reserve = 4 * miner.compute_next_difficulty() as u64 + 4 * suffix_length;
            while miner.meter.get_remaining_count() > reserve && miner.mine_block() {}
            miner.solve_unbudgeted(miner.build_template(miner.tip().timestamp + LONG_STEP_SECONDS));
            for _ in 0..suffix_length {
                miner.solve_ignoring_budget(miner.build_template(miner.tip().timestamp + 1));
            }
            Ok(miner.into())
        }
        Padded => {
            miner.end_time += 20 * HOUR_SECONDS;
            let deadline = miner.end_time - 2 * HOUR_SECONDS;
            pad_until_easy(&mut miner, context.consensus().parameters().minimum_difficulty, deadline);
            let claimed_work = context.compute_higher_claim(0.01).max(miner.tip().work);
            Ok(PaddingPlan::new(claimed_work, PaddingLayout::Late).mine_fork(context, miner))
        }
    }
}

/// Appends padding with maximal timestamp steps, and the work that those heights require, until the
/// difficulty is at most `difficulty` or the next step would pass `deadline`.
fn pad_until_easy(miner: &mut Miner, difficulty: Work, deadline: u64) {
    let step_seconds = miner.consensus().maximum_timestamp_step();
    while miner.compute_next_difficulty() > difficulty && miner.tip().timestamp + step_seconds <= deadline {
        miner.append_padding(miner.build_template(miner.tip().timestamp + step_seconds));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Justification {
    /// The hard blocks name a parent timestamp far in the past.
    Backdated,
    /// Padding without work raises the height. Every sample passes; only the pair check fails.
    FreeHeights,
    /// Padding with the work that the pair check requires raises the height.
    PaddedHeights,
}

/// Hard blocks, with their hashes unbudgeted, cover the part of a higher claim that the budget does not.
pub(super) fn build_difficulty_raising(context: &mut BuildContext) -> Result<Fork, ReadError> {
    use Justification::{Backdated, FreeHeights, PaddedHeights};
    let justification = context.choose_variant("justification", &[Backdated, FreeHeights, PaddedHeights]);
    let hard_block_count: Work = context.choose_variant("hard_block_count", &[1, 3, 16]);
    let excess = context.choose_variant("claim_excess", &[0.01, 0.5]);
    let claimed_work = context.compute_higher_claim(excess);
    let mut miner = context.start_miner()?;
    let normal_difficulty = miner.compute_next_difficulty();
    let hard_work = (claimed_work - miner.tip().work).saturating_sub(Work::from(miner.meter.budget) * 9 / 10);
    let hard_difficulty = (hard_work / hard_block_count).max(2 * normal_difficulty);
    let append_padding = |miner: &mut Miner, step_seconds| {
        let added_work = if justification == PaddedHeights { miner.compute_next_difficulty() } else { 0 };
        miner.pad_to_work(miner.tip().work + added_work, step_seconds);
    };
    append_padding(&mut miner, 1);
    if justification == Backdated {
        for _ in 0..hard_block_count {
            mine_backdated_block(&mut miner, hard_difficulty);
        }
    } else {
        // With a block interval of 1 s, no valid timestamp raises the difficulty.
        let can_raise = context.consensus().parameters().block_interval > 1;
        while can_raise && miner.compute_next_difficulty() < hard_difficulty {
            append_padding(&mut miner, 1);
        }
        for _ in 0..hard_block_count {
            miner.solve_unbudgeted(miner.build_template(miner.tip().timestamp + 1));
        }
        while miner.compute_next_difficulty() > normal_difficulty {
            append_padding(&mut miner, context.consensus().maximum_timestamp_step());
        }
    }
    miner.mine_remaining_blocks();
    let padded_height = miner.tip().height;
    while miner.tip().height == padded_height || miner.tip().work < claimed_work {
        let template = miner.draw_template();
        miner.solve_unbudgeted(template);
    }
    Ok(miner.into())
}

/// Mines a block whose backdated parent timestamp gives it at least `difficulty`, then a padding
/// block that returns to the present.
fn mine_backdated_block(miner: &mut Miner, difficulty: Work) {
    let (consensus, parent) = (miner.consensus(), miner.tip());
    let step_seconds = consensus.parameters().block_interval as usize;
    let mut timestamps = (0..parent.timestamp).rev().step_by(step_seconds);
    let parent_timestamp = timestamps
        .find(|timestamp| consensus.compute_difficulty(parent.height + 1, *timestamp) >= difficulty)
        .unwrap_or(parent.timestamp);
    let mut template = miner.build_template(parent_timestamp + 1);
    template.header.parent_timestamp = parent_timestamp;
    template.header.work = parent.work + consensus.compute_block_work(&template.header);
    miner.solve_unbudgeted(template);
    miner.pad_to_work(0, parent.timestamp + 1 - parent_timestamp);
}

/// Returns a chain whose proof is as large as the budget allows: 3m blocks of exactly each level,
/// at the minimum difficulty. The claim is just above or just below the honest work.
pub(super) fn build_large_proof(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let is_leader = context.choose_variant("is_leader", &[true, false]);
    let mut miner = context.start_miner()?;
    let consensus = context.consensus();
    pad_until_easy(&mut miner, consensus.parameters().minimum_difficulty, context.honest_tip.timestamp);
    let top_level = miner.find_affordable_level();
    let block_count = count_window_blocks(consensus, top_level);
    let mined_work = Work::from(block_count + 1) * (miner.compute_next_difficulty() + 1);
    let padded_work = match is_leader {
        true => context.compute_higher_claim(0.01),
        false => context.honest_tip.work.saturating_sub(mined_work),
    };
    // Heights and timestamps advance together, which keeps the difficulty and makes the tip recent.
    let interval = consensus.parameters().block_interval;
    while miner.tip().timestamp + (block_count + 1) * interval < context.honest_tip.timestamp {
        miner.append_padding(miner.build_template(miner.tip().timestamp + interval));
    }
    miner.pad_to_work(padded_work, interval);
    miner.mine_level_windows(top_level);
    miner.solve_unbudgeted(miner.build_template(miner.tip().timestamp + interval));
    Ok(miner.into())
}
