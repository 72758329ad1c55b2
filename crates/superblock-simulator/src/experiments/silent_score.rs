//! Refusals that the score of a false higher claim causes when its peer goes silent, for clients with a `supporter_count`.

use std::fmt;

use indicatif::{HumanCount, ProgressBar};
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;
use superblock_client_core::sync::SyncOptions;
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, Strategy, check_hash_share},
    chains::build_history,
    table::format_markdown_table,
};

use super::{compute_fraction, format_percent};
use crate::{SimulatedPeer, SyncSetup, random::derive_random};

/// The depths of the forks, one per row.
pub const FORK_DEPTHS: [u64; 4] = [100, 300, 1000, 10_000];
/// The strategies that claim more work than the honest chain within their hash budget.
const STRATEGIES: [Strategy; 2] = [Strategy::InflatedWork, Strategy::ChainSewing];
const PREFIX_BLOCK_COUNT: u64 = 1000;

/// The result for one depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SilentScoreRow {
    /// The honest blocks after the fork point.
    pub fork_depth: u64,
    /// The forks of each strategy, each with one sync.
    pub fork_count: u64,
    /// The refusals against `inflated-work`.
    pub inflated_work_count: u64,
    /// The refusals against `chain-sewing`.
    pub chain_sewing_count: u64,
}

/// The result of [`run_silent_score`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SilentScoreReport {
    /// One row per depth.
    pub rows: Vec<SilentScoreRow>,
}

/// Returns, for each strategy, whether a new fork makes a sync refuse. Its one peer answers
/// until a response would refute its claim.
fn run_fork(fork_depth: u64, hash_share: f64, random: &mut impl Rng) -> [bool; 2] {
    let honest = build_history(PREFIX_BLOCK_COUNT + fork_depth, random.random());
    STRATEGIES.map(|strategy| {
        let options = AdversaryOptions {
            fork_depth,
            hash_share,
            fault: Some(Fault::Silence),
            client_timeout: SyncOptions::default().request_timeout,
            ..AdversaryOptions::new(strategy, random.random())
        };
        let adversary = Adversary::build(options, honest.view().clone()).expect("the options are in range");
        let mut peers = vec![SimulatedPeer::from_prover(&honest); 20];
        peers[random.random_range(0..8)] = SimulatedPeer::from_adversary(&adversary);
        SyncSetup { seed: random.random(), ..SyncSetup::new(&honest, peers) }
            .with_quorum()
            .run_sync()
            .outcome
            .result
            .is_err()
    })
}

/// Mines `fork_count` forks for each depth and strategy, and advances `progress` by one per history.
pub fn run_silent_score(
    seed: u64,
    hash_share: f64,
    fork_count: u64,
    progress: &ProgressBar,
) -> anyhow::Result<SilentScoreReport> {
    check_hash_share(hash_share)?;
    let rows = FORK_DEPTHS.map(|fork_depth| {
        let depth_seed = derive_random(seed, fork_depth).random();
        let refusals = (0..fork_count)
            .into_par_iter()
            .map(|index| run_fork(fork_depth, hash_share, &mut derive_random(depth_seed, index)));
        let refusals: Vec<[bool; 2]> = refusals.inspect(|_| progress.inc(1)).collect();
        let [inflated_work_count, chain_sewing_count] =
            [0, 1].map(|index| refusals.iter().filter(|is_refused| is_refused[index]).count() as u64);
        SilentScoreRow { fork_depth, fork_count, inflated_work_count, chain_sewing_count }
    });
    Ok(SilentScoreReport { rows: rows.to_vec() })
}

impl fmt::Display for SilentScoreReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().map(|row| {
            let format_rate = |count| format_percent(compute_fraction(count, row.fork_count));
            [
                HumanCount(row.fork_depth).to_string(),
                format_rate(row.inflated_work_count),
                format_rate(row.chain_sewing_count),
            ]
        });
        formatter.write_str(&format_markdown_table(
            ["fork depth", "refused: inflated-work", "refused: chain-sewing"],
            rows,
        ))
    }
}
