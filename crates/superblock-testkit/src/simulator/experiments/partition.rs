//! The headers that phones download during and after a deep partition.

use std::{fmt, sync::Arc};

use indicatif::ProgressBar;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_client::sync::HEADER_BUDGET;
use superblock_proof::Prover;

use super::summary::{Outcome, OutcomeSummary};
use crate::{
    branch::mine_branch,
    client_state::OFFLINE_BLOCK_COUNT,
    simulator::{
        SimulatedPeer, SyncSetup, build_branch, build_history, build_stored_chain,
        chains::{READABLE, build_prover},
        random::{derive_random, draw_duration},
    },
    table::format_markdown_table,
};

/// The blocks of the losing branch at the end of the partition.
pub const LOSING_BLOCK_COUNT: u64 = 3700;
/// The winning branch's work after the fork point, as a multiple of the losing one's.
pub const WORK_RATIOS: [f64; 4] = [1.1, 1.3, 1.5, 2.3];
/// The number of rows of a report.
pub const PARTITION_ROW_COUNT: usize = WORK_RATIOS.len() * Phase::VARIANTS.len();
const PEER_COUNT: usize = 20;
/// The limit on the 99th percentile of the headers.
const HEADER_TARGET: f64 = 600.0;

/// Which sides a phone reaches, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// At a uniform time of the partition, half of the peers are on each side.
    #[strum(to_string = "during")]
    During,
    /// At its end, 1 to 19 of the 20 peers are still on the losing side.
    #[strum(to_string = "healing")]
    Healing,
    /// All peers are on the winning side.
    #[strum(to_string = "after")]
    After,
}

/// The result for one ratio and phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PartitionRow {
    /// One of [`WORK_RATIOS`].
    pub work_ratio: f64,
    /// The phase.
    pub phase: Phase,
    /// The outcomes, measured in headers.
    pub headers: OutcomeSummary,
}

/// The result of [`run_partition`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PartitionReport {
    /// One row per ratio and phase.
    pub rows: Vec<PartitionRow>,
}

impl PartitionRow {
    /// Returns whether a sync adopted a wrong tip, or the headers exceed the target or the budget.
    pub fn is_violation(&self) -> bool {
        let OutcomeSummary { wrong_tip_count, p99, maximum, .. } = self.headers;
        wrong_tip_count > 0 || p99 > HEADER_TARGET || maximum > HEADER_BUDGET as f64
    }
}

/// Both sides at the end of a partition, the losing one first.
struct Partition {
    sides: [Arc<Prover>; 2],
    fork_height: u64,
}

impl Partition {
    /// Returns the chain of `side` when it had mined the share `progress` of its branch.
    fn build_earlier_chain(&self, side: usize, progress: f64) -> Arc<Prover> {
        let block_count = (self.sides[side].tip().height - self.fork_height) as f64 * progress;
        build_branch(&self.sides[side], self.fork_height + block_count as u64, 0, 0)
    }

    /// Runs the sync of a phone that is new, or whose stored tip is before the fork or on either branch.
    fn run_sync(&self, phase: Phase, random: &mut impl Rng) -> Outcome {
        let (progress, losing_count) = match phase {
            Phase::During => (random.random(), PEER_COUNT / 2),
            Phase::Healing => (1.0, random.random_range(1..PEER_COUNT)),
            Phase::After => (1.0, 0),
        };
        let chains = [0, 1].map(|side| self.build_earlier_chain(side, progress));
        let mut peer_sides: Vec<usize> =
            (0..PEER_COUNT).map(|index| usize::from(index >= losing_count)).collect();
        peer_sides.shuffle(random);
        let stored = match random.random_range(0..4) {
            side @ 0..2 => Some(self.build_earlier_chain(side, progress * random.random::<f64>())),
            2 => {
                let height = self.fork_height.saturating_sub(random.random_range(0..OFFLINE_BLOCK_COUNT));
                Some(build_branch(&self.sides[0], height, 0, 0))
            }
            _ => None,
        };
        let peers = peer_sides.iter().map(|side| SimulatedPeer {
            round_trip: draw_duration(random, 50..=150),
            ..SimulatedPeer::from_prover(&chains[*side])
        });
        let setup = SyncSetup::new(&chains[1], peers.collect());
        let record =
            SyncSetup { stored: stored.as_deref().map(build_stored_chain), seed: random.random(), ..setup }
                .run_sync();
        let asked_sides = peer_sides.iter().zip(&record.peers).filter(|(_, peer)| peer.asked_time.is_some());
        let asked_tips: Vec<_> = asked_sides.map(|(side, _)| chains[*side].tip()).collect();
        let most_work = asked_tips.iter().map(|tip| tip.work).max();
        let expected_tips = Vec::from_iter(asked_tips.into_iter().filter(|tip| Some(tip.work) == most_work));
        Outcome::new(&record, &expected_tips, record.outcome.header_count as f64)
    }
}

/// Runs `sync_count` syncs for each ratio and phase on a chain of `block_count` blocks, and advances
/// `progress` by one for each sync.
pub fn run_partition(
    seed: u64,
    block_count: u64,
    sync_count: u64,
    progress: &ProgressBar,
) -> PartitionReport {
    let loser = build_history(block_count, seed);
    let rows = WORK_RATIOS.into_iter().flat_map(|work_ratio| {
        let branch = mine_branch(loser.view().clone(), LOSING_BLOCK_COUNT, work_ratio, seed).expect(READABLE);
        let partition =
            Partition { sides: [loser.clone(), build_prover(branch.chain)], fork_height: branch.fork_height };
        Phase::VARIANTS.iter().map(move |&phase| {
            let outcomes = (0..sync_count).into_par_iter().map(|index| {
                progress.inc(1);
                partition.run_sync(phase, &mut derive_random(seed, index))
            });
            PartitionRow { work_ratio, phase, headers: OutcomeSummary::new(outcomes.collect()) }
        })
    });
    PartitionReport { rows: rows.collect() }
}

impl fmt::Display for PartitionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self
            .rows
            .iter()
            .map(|row| row.headers.format_row([row.work_ratio.to_string(), row.phase.to_string()], 0));
        let header =
            ["work ratio", "phase", "wrong tips", "median headers", "p99", "most", "its index", "refusals"];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
