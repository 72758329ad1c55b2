//! Superblock suppression, which changes the honest history.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_chain::Level;

use crate::generator::HistoryPlan;

/// The share of the targeted superblocks that stays in the honest chain.
const SURVIVAL_PROBABILITY: f64 = 0.08;

/// Returns the `is_kept` argument of [`HistoryPlan::mine_blocks`] that orphans most superblocks of
/// the levels that decide a fork of `fork_depth`: those with at most 8m blocks after the fork point.
/// A `fork_depth` of 0 keeps every block.
pub fn build_suppression_filter(
    plan: &HistoryPlan,
    fork_depth: u64,
) -> impl FnMut(u64, Level) -> bool + use<> {
    let (options, consensus) = (plan.options(), plan.consensus());
    let fork_height = options.block_count.saturating_sub(fork_depth);
    let hash_rates = (fork_height..options.block_count)
        .map(|height| options.schedule.compute_hash_rate(height, options.block_count));
    let level_work = hash_rates.sum::<f64>() / f64::from(8 * consensus.parameters().m);
    let lowest_level =
        (0..Level::MAX).find(|level| consensus.compute_level_work(*level) as f64 >= level_work);
    let mut random = Pcg64Mcg::seed_from_u64(options.seed);
    move |height, level| {
        height <= fork_height || Some(level) < lowest_level || random.random_bool(SURVIVAL_PROBABILITY)
    }
}
