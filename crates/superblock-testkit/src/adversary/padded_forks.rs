//! Chains that commit to work that nobody did, in blocks that their proofs do not show.

use superblock_chain::{ReadError, Work};

use super::{
    context::{BuildContext, Fork},
    miner::Miner,
    valid_forks::build_private_fork,
};

/// Where the padding blocks are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PaddingLayout {
    /// One block right after the fork point.
    Early,
    /// One block after half of the real blocks.
    Middle,
    /// One block just before the blocks that a proof shows without a gap.
    Late,
    /// One block after each real block.
    Spread,
}

const LAYOUTS: [PaddingLayout; 4] =
    [PaddingLayout::Early, PaddingLayout::Middle, PaddingLayout::Late, PaddingLayout::Spread];

/// The excess of a higher claim, as a multiple of the honest work after the fork point. A small
/// excess maximizes both the real share of the claim and the samples that an audit needs.
const CLAIM_EXCESSES: [f64; 5] = [0.0, 0.01, 0.1, 1.0, 1000.0];

/// Mines a fork whose tip commits to about `claimed_work`.
pub(super) struct PaddingPlan {
    pub claimed_work: Work,
    pub layout: PaddingLayout,
    /// Whether each padded hash is computed, outside the budget, to raise the next block's level.
    pub has_superblocks: bool,
}

impl PaddingPlan {
    /// Returns the plan without extra superblocks.
    pub fn new(claimed_work: Work, layout: PaddingLayout) -> Self {
        Self { claimed_work, layout, has_superblocks: false }
    }

    /// Spends the budget. A claim above the honest work is reached; any other is never exceeded.
    pub fn mine_fork(&self, context: &BuildContext, mut miner: Miner) -> Fork {
        let tail_length = Work::from(context.get_contiguous_length());
        let compute_tail_work = |miner: &Miner| tail_length * miner.compute_next_difficulty();
        let start_work = miner.tip().work;
        let mut is_padded = false;
        miner.work_limit = self.claimed_work;
        while Work::from(miner.meter.get_remaining_count()) > compute_tail_work(&miner) * 3 / 2
            && miner.tip().work + 2 * compute_tail_work(&miner) < self.claimed_work
        {
            let progress = miner.meter.get_spent_fraction();
            let missing_work = (self.claimed_work - miner.tip().work)
                .saturating_sub(miner.meter.get_remaining_count().into());
            let padding_work = match self.layout {
                PaddingLayout::Early if !is_padded => missing_work - missing_work / 16,
                PaddingLayout::Middle if !is_padded && progress >= 0.5 => missing_work - missing_work / 16,
                PaddingLayout::Spread => {
                    let due_work = ((self.claimed_work - start_work) as f64 * progress) as Work;
                    (start_work + due_work).saturating_sub(miner.tip().work).min(missing_work)
                }
                _ => 0,
            };
            if padding_work >= miner.compute_next_difficulty() {
                self.append_padding(&mut miner, padding_work);
                is_padded = true;
            }
            miner.mine_block();
        }
        let affordable_work = Work::from(miner.meter.get_remaining_count()) * 2 / 3;
        // The margin covers the rise of the difficulty during the tail.
        let tail_work = (compute_tail_work(&miner) * 9 / 8).min(affordable_work);
        let tail_work = tail_work.max(miner.compute_next_difficulty() + 1);
        let padding_work = self.claimed_work.saturating_sub(miner.tip().work + tail_work);
        self.append_padding(&mut miner, padding_work);
        let padding_height = miner.tip().height;
        miner.mine_remaining_blocks();
        let is_higher_claim = self.claimed_work > context.honest_tip.work;
        while miner.tip().height == padding_height
            || (is_higher_claim && miner.tip().work < self.claimed_work)
        {
            let template = miner.draw_template();
            miner.solve_unbudgeted(template);
        }
        miner.into()
    }

    fn append_padding(&self, miner: &mut Miner, padding_work: Work) {
        miner.pad_to_work(miner.tip().work + padding_work, 1);
        if self.has_superblocks {
            miner.bonus_hash_count = padding_work as u64;
        }
    }
}

pub(super) fn build_inflated_work(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let excess = context.choose_variant("claim_excess", &CLAIM_EXCESSES);
    build_padded_fork(context, context.compute_higher_claim(excess))
}

pub(super) fn build_near_claim(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let permille: Work = context.choose_variant("deficit_permille", &[0, 10, 100]);
    let deficit = 1 + context.get_honest_work() * permille / 1000;
    build_padded_fork(context, context.honest_tip.work.saturating_sub(deficit))
}

/// A lighter claim needs no real work, unless the client asks its peer for samples.
pub(super) fn build_stalling_rival(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let fork_depth = context.options.fork_depth;
    let depth = context.choose_variant("fork_depth", &[300, fork_depth].map(|depth| depth.min(fork_depth)));
    context.set_fork_depth(depth)?;
    if context.choose_variant("is_valid", &[false, true]) {
        build_private_fork(context)
    } else {
        build_near_claim(context)
    }
}

/// A shallow fork costs almost nothing, and its claim names true ancestors.
pub(super) fn build_stall(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let fork_depth = context.options.fork_depth;
    let depth =
        context.choose_variant("fork_depth", &[2, 300, fork_depth].map(|depth| depth.min(fork_depth)));
    context.set_fork_depth(depth)?;
    build_padded_fork(context, context.compute_higher_claim(0.0))
}

/// Returns a fork with a seeded padding layout that commits to about `claimed_work`.
fn build_padded_fork(context: &mut BuildContext, claimed_work: Work) -> Result<Fork, ReadError> {
    let layout = context.choose_variant("padding", &LAYOUTS);
    let miner = context.start_miner()?;
    Ok(PaddingPlan::new(claimed_work, layout).mine_fork(context, miner))
}

pub(super) fn build_inflated_superblocks(context: &mut BuildContext) -> Result<Fork, ReadError> {
    let excess = context.choose_variant("claim_excess", &CLAIM_EXCESSES[..4]);
    let claimed_work = context.compute_higher_claim(excess);
    let mut miner = context.start_miner()?;
    miner.grant_superblocks((claimed_work - context.fork_point.work) * 9 / 8);
    let plan = PaddingPlan { claimed_work, layout: PaddingLayout::Spread, has_superblocks: true };
    Ok(plan.mine_fork(context, miner))
}
