//! The tips that phones adopt during and after a deep partition, and the headers that they download.

use std::{fmt, sync::Arc, time::Duration};

use indicatif::ProgressBar;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_client_core::sync::Transport;
use superblock_proof::Prover;
use superblock_testkit::{
    branch::mine_branch,
    chains::{READABLE, build_branch, build_history, build_prover, build_stored_chain},
    client_state::OFFLINE_BLOCK_COUNT,
};

use super::summary::{Outcome, OutcomeSummary, format_summaries};
use crate::{
    ChainFacts, KnownChains, PeerRole, SimulatedMonitor, SimulatedPeer, SyncPlan, SyncSetup,
    phone::{SyncRun, run_plan},
    random::{derive_random, draw_duration, draw_element, draw_log_uniform},
    watchdog::watch_sync,
};

/// The blocks of the losing branch at the end of the partition.
pub const LOSING_BLOCK_COUNT: u64 = 3700;
/// The winning branch's work after the fork point, as a multiple of the losing one's.
pub const WORK_RATIOS: [f64; 4] = [1.1, 1.3, 1.5, 2.3];
/// The number of rows of a report.
pub const PARTITION_ROW_COUNT: usize = WORK_RATIOS.len() * Phase::VARIANTS.len();
const PEER_COUNT: usize = 20;
const MONITOR_COUNT: usize = 3;
/// With monitors, the peers on the losing side.
const LOSING_PEER_COUNTS: [usize; 4] = [2, 7, PEER_COUNT - 7, PEER_COUNT - 2];
/// The sides of the listed entries. The winning side is 1.
const ENTRY_SIDES: [&[usize]; 4] = [&[], &[0, 0], &[0, 1], &[1, 1]];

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
    /// During the partition, 3 monitors and the entries are on random sides. The monitors of the larger side have marked the other's peers.
    #[strum(to_string = "monitors, idle")]
    MonitoredIdle,
    /// The same, and each node reports a load but admits at once.
    #[strum(to_string = "monitors, busy")]
    MonitoredBusy,
    /// The same, and each node admits only after a random wait of up to 8 s.
    #[strum(to_string = "monitors, queued")]
    MonitoredQueued,
}

impl Phase {
    fn has_monitors(self) -> bool {
        !matches!(self, Self::During | Self::Healing | Self::After)
    }

    fn draw_node(self, chain: &Arc<Prover>, side: usize, random: &mut impl Rng) -> SimulatedPeer {
        let node = match self {
            Self::MonitoredBusy => SimulatedPeer::from_queue(chain, |_, _| Duration::ZERO),
            Self::MonitoredQueued => {
                let admission_time = draw_duration(random, 0..=8000);
                SimulatedPeer::from_queue(chain, move |now, _| admission_time.saturating_sub(now))
            }
            _ => SimulatedPeer::from_prover(chain),
        };
        let side = if self.has_monitors() { side } else { 0 };
        SimulatedPeer { round_trip: draw_duration(random, 50..=150), side, ..node }
    }

    /// Adds the monitors and the entries to `setup`, whose peers are on the sides of `chains`, and draws the client's carrier.
    fn draw_roles(self, setup: &mut SyncSetup, chains: &[Arc<Prover>; 2], random: &mut impl Rng) {
        let winning_count = random.random_range(0..=MONITOR_COUNT);
        for side in (0..MONITOR_COUNT).map(|index| usize::from(index < winning_count)) {
            let mut down_keys =
                Vec::from_iter((0..PEER_COUNT).filter(|peer| setup.peers[*peer].side != side));
            // A monitor that hears at most half of the peers suspects its own link.
            if 2 * down_keys.len() >= PEER_COUNT {
                down_keys.clear();
            }
            let node = Self::MonitoredIdle.draw_node(&chains[side], side, random);
            setup.monitors.push(SimulatedMonitor { down_keys, ..SimulatedMonitor::new(node) });
        }
        let entry_sides = draw_element(random, &ENTRY_SIDES).iter();
        setup.entries = entry_sides.map(|side| self.draw_node(&chains[*side], *side, random)).collect();
        setup.options.has_used_datagrams = setup.stored.is_some();
        setup.blocks_udp = random.random_bool(0.2);
        if setup.blocks_udp && random.random() {
            (setup.options.transport, setup.options.has_used_datagrams) = (Transport::Streams, false);
        }
    }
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
    /// Returns whether a sync adopted a wrong tip or refused needlessly, or the headers exceed their limits.
    pub fn is_violation(&self) -> bool {
        self.headers.is_violation() || self.headers.exceeds_header_limits()
    }
}

/// Returns the work ratio and the phase of each row.
pub(super) fn list_partition_cases() -> Vec<(f64, Phase)> {
    WORK_RATIOS.iter().flat_map(|ratio| Phase::VARIANTS.iter().map(|phase| (*ratio, *phase))).collect()
}

/// Both sides at the end of a partition, the losing one first.
pub(super) struct Partition {
    seed: u64,
    sides: [Arc<Prover>; 2],
    fork_height: u64,
}

impl Partition {
    pub fn build(loser: &Arc<Prover>, work_ratio: f64, seed: u64) -> Self {
        let branch = mine_branch(loser.view().clone(), LOSING_BLOCK_COUNT, work_ratio, seed).expect(READABLE);
        Self { seed, sides: [loser.clone(), build_prover(branch.chain)], fork_height: branch.fork_height }
    }

    /// Both sides are valid, so their real work is their committed work.
    fn measure_chain(&self, chain: &Prover) -> ChainFacts {
        let (tip, fork_height) = (chain.tip(), self.fork_height.min(chain.tip().height));
        let fork_work = chain.view().read_record(fork_height).expect(READABLE).header.work;
        ChainFacts { tip, real_work: tip.work, is_fully_mined: true, fork_height, fork_work }
    }

    /// Returns the chain of `side` when it had mined the share `progress` of its branch.
    fn build_earlier_chain(&self, side: usize, progress: f64) -> Arc<Prover> {
        let block_count = (self.sides[side].tip().height - self.fork_height) as f64 * progress;
        build_branch(&self.sides[side], self.fork_height + block_count as u64, 0, 0)
    }

    /// Returns the sync of a phone that is new, or whose stored tip is before the fork or on either branch.
    pub fn build_sync(&self, phase: Phase, index: u64) -> SyncPlan {
        let random = &mut derive_random(self.seed, index);
        let (progress, losing_count) = match phase {
            Phase::During => (random.random(), PEER_COUNT / 2),
            Phase::Healing => (1.0, random.random_range(1..PEER_COUNT)),
            Phase::After => (1.0, 0),
            _ => {
                let block_count = draw_log_uniform(random, 1..=LOSING_BLOCK_COUNT);
                (block_count as f64 / LOSING_BLOCK_COUNT as f64, draw_element(random, &LOSING_PEER_COUNTS))
            }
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
        let peers = peer_sides.iter().map(|side| phase.draw_node(&chains[*side], *side, random));
        let setup = SyncSetup::new(&chains[1], peers.collect());
        let mut setup =
            SyncSetup { stored: stored.as_deref().map(build_stored_chain), seed: random.random(), ..setup };
        if phase.has_monitors() {
            phase.draw_roles(&mut setup, &chains, random);
        }
        let roles = peer_sides.iter().map(|side| PeerRole::new_honest(chains[*side].tip())).collect();
        let mut known_chains = KnownChains::default();
        chains
            .iter()
            .chain(&stored)
            .for_each(|chain| known_chains.insert_chain(chain, self.measure_chain(chain)));
        SyncPlan { setup, roles, chains: Arc::new(known_chains) }
    }
}

/// Returns whether a sync adopted less work than any peer has, asked or not, other than a recent block of that peer's chain.
fn has_lighter_tip((plan, record): &SyncRun) -> bool {
    let Some(Ok(adopted)) = record.as_ref().map(|record| &record.outcome.result) else { return false };
    plan.roles.iter().flat_map(PeerRole::list_machines).any(|machine| {
        let chain = plan.chains.find_chain(&machine.initial_tip.hash);
        machine.initial_tip.work > adopted.tip().work
            && !chain.is_some_and(|chain| chain.has_recent_block(&adopted.tip()))
    })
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
    let rows =
        (0..).step_by(Phase::VARIANTS.len()).zip(WORK_RATIOS).flat_map(|(first_row_index, work_ratio)| {
            let partition = Partition::build(&loser, work_ratio, seed);
            (first_row_index..).zip(Phase::VARIANTS).map(move |(row_index, &phase)| {
                let outcomes = (0..sync_count).into_par_iter().map(|index| {
                    progress.inc(1);
                    let plan = partition.build_sync(phase, index);
                    let run = watch_sync(row_index, index, || run_plan(plan));
                    let outcome =
                        Outcome::new(index as usize, &run, |record| record.outcome.header_count as f64);
                    outcome.with_lighter_tip(phase.has_monitors() && has_lighter_tip(&run))
                });
                PartitionRow { work_ratio, phase, headers: OutcomeSummary::new(outcomes.collect()) }
            })
        });
    PartitionReport { rows: rows.collect() }
}

impl fmt::Display for PartitionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().enumerate();
        let rows = rows
            .map(|(index, row)| (index, format!("{} times, {}", row.work_ratio, row.phase), &row.headers));
        format_summaries(formatter, "partition", "headers", rows)
    }
}
