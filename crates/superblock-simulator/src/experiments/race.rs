//! Syncs at random times against a miner that forks continuously, for each k and close-race ratio. The list has
//! monitors on the honest branch. The miner shows its fork only to the client, and they have not marked its peer yet.

use std::{fmt, sync::Arc};

use indicatif::ProgressBar;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;
use superblock_chain::Parameters;
use superblock_client_core::sync::SyncOptions;
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{Action, check_hash_share},
    chains::{build_branch, build_history_options, build_prover, build_stored_chain},
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan},
    table::format_markdown_table,
};
use superblock_wire::Request;

use super::{
    compute_fraction, format_percent,
    race_policy::{RacePolicy, RaceState},
};
use crate::{SimulatedPeer, SyncSetup, random::derive_random};

const BASE_BLOCK_COUNT: u64 = 2000;
/// High enough that the integer difficulties of the two branches differ by a few percent at most.
const HASH_RATE: f64 = 64.0;
/// The age in blocks of a returning client's stored tip.
const STORED_AGE: u64 = 500;
/// The blocks between two syncs. It exceeds the lifetime of a fork, so that syncs are independent.
const STEPS_PER_SYNC: usize = 1000;
const SYNCS_PER_HISTORY: u64 = 500;

/// Describes the experiment.
#[derive(Clone, Debug)]
pub struct RaceOptions {
    /// Determines every chain and sync.
    pub seed: u64,
    /// The miner's fraction of all hash power.
    pub hash_share: f64,
    /// The values of k.
    pub suffix_lengths: Vec<u32>,
    /// The values of `close_race_ratio`.
    pub close_race_ratios: Vec<f64>,
    /// The syncs for each k, ratio and goal.
    pub sync_count: u64,
}

/// What the miner's policy maximizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Goal {
    /// The client adopts the fork more than k blocks deep.
    DeepAdoption,
    /// The client refuses, because of a close race.
    CloseRace,
    /// The client refuses, because of a close race or because the peer of a leading fork over k deep sends its proof
    /// and then stays silent.
    SilentFork,
}

/// The number of goals, each with its own syncs.
pub const GOAL_COUNT: u64 = 3;

/// How often a miner reached one goal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct GoalResult {
    /// The syncs that ended as the miner intended.
    pub success_count: u64,
    /// The share of time in the intended states, by the block-count model.
    pub model_rate: f64,
}

/// The result for one k and ratio.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RaceRow {
    /// The suffix length.
    pub k: u32,
    /// The client's close-race threshold.
    pub close_race_ratio: f64,
    /// The syncs for each goal.
    pub sync_count: u64,
    /// Adopted tips whose block k deep is not on the honest chain.
    pub deep_adoption: GoalResult,
    /// Refusals while the fork's peers answer.
    pub close_race: GoalResult,
    /// Refusals if the peer of a leading fork also withholds the ancestry proof.
    pub silent_fork: GoalResult,
}

/// The result of [`run_race`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RaceReport {
    /// One row per k and ratio.
    pub rows: Vec<RaceRow>,
}

#[derive(Clone, Copy)]
struct Race {
    k: u32,
    close_race_ratio: f64,
    goal: Goal,
}

/// Returns a peer that passes the screen and sends its proof, and withholds the ancestry proof.
fn build_withholding_peer(fork: &Arc<Prover>) -> SimulatedPeer {
    SimulatedPeer::from_prover(fork).withhold_datagram_data().alter_responses(|_, request, mut actions| {
        if matches!(request, Request::Update { .. } | Request::Ancestry { .. }) {
            actions.pop();
            actions.push(Action::StaySilent);
        }
        actions
    })
}

impl Race {
    fn is_rewarded(self, state: RaceState) -> bool {
        let RaceState { honest_count, hostile_count } = state;
        let (leader_count, rival_count) = (honest_count.max(hostile_count), honest_count.min(hostile_count));
        let is_deep = leader_count > self.k as usize;
        let is_close = rival_count as f64 > self.close_race_ratio * leader_count as f64;
        match self.goal {
            Goal::DeepAdoption => is_deep && !is_close && hostile_count > honest_count,
            Goal::CloseRace => is_deep && is_close,
            Goal::SilentFork => is_deep && (is_close || hostile_count > honest_count),
        }
    }

    /// Mines both branches of `state` and returns whether one sync ends as the miner intends.
    fn run_sync(self, base: &Prover, stored: &Prover, state: RaceState, random: &mut impl Rng) -> bool {
        let [honest, fork] = [state.honest_count, state.hostile_count]
            .map(|count| build_branch(base, BASE_BLOCK_COUNT, count as u64, random.random()));
        let hostile_peer = match self.goal {
            // Only a leader's proof is downloaded, so a rival gains nothing by silence. Stalling a shallow fork is a denial
            // like any other, which needs no hash power.
            Goal::SilentFork
                if fork.tip().work > honest.tip().work && state.hostile_count > self.k as usize =>
            {
                build_withholding_peer(&fork)
            }
            _ => SimulatedPeer::from_prover(&fork),
        };
        let mut peers = vec![SimulatedPeer::from_prover(&honest); 24];
        peers[random.random_range(0..8)] = hostile_peer;
        let setup = SyncSetup {
            options: SyncOptions { close_race_ratio: self.close_race_ratio, ..SyncOptions::default() },
            stored: Some(build_stored_chain(stored)),
            seed: random.random(),
            ..SyncSetup::new(&honest, peers).with_monitors(&honest)
        };
        match (self.goal, setup.run_sync().outcome.result) {
            (Goal::DeepAdoption, Ok(adopted)) => {
                adopted.tip() != honest.tip() && adopted.stable_tip().height > BASE_BLOCK_COUNT
            }
            (goal, result) => goal != Goal::DeepAdoption && result.is_err(),
        }
    }

    fn count_successes(
        self,
        policy: &RacePolicy,
        sync_count: u64,
        random: &mut impl Rng,
    ) -> anyhow::Result<u64> {
        let plan = HistoryPlan::new(HistoryOptions {
            schedule: HashRateSchedule::from_points([(0.0, HASH_RATE)]),
            parameters: Parameters { k: self.k, ..Parameters::default() },
            ..build_history_options(BASE_BLOCK_COUNT, random.random())
        })?;
        let base = build_prover(plan.build_memory_chain(|_, _| true));
        let stored = build_branch(&base, BASE_BLOCK_COUNT - STORED_AGE, 0, 0);
        let mut state = RaceState::default();
        let successes = (0..sync_count).filter(|_| {
            state = (0..STEPS_PER_SYNC).fold(state, |state, _| policy.draw_next_state(state, random));
            self.run_sync(&base, &stored, state, random)
        });
        Ok(successes.count() as u64)
    }

    fn measure_goal(self, options: &RaceOptions, progress: &ProgressBar) -> anyhow::Result<GoalResult> {
        let policy =
            RacePolicy::solve(options.hash_share, 4 * self.k as usize + 100, |state| self.is_rewarded(state));
        let counts =
            (0..options.sync_count.div_ceil(SYNCS_PER_HISTORY)).into_par_iter().map(|history_index| {
                let sync_count =
                    SYNCS_PER_HISTORY.min(options.sync_count - history_index * SYNCS_PER_HISTORY);
                progress.inc(sync_count);
                self.count_successes(&policy, sync_count, &mut derive_random(options.seed, history_index))
            });
        Ok(GoalResult { success_count: counts.sum::<anyhow::Result<u64>>()?, model_rate: policy.gain })
    }
}

/// Runs the experiment, and advances `progress` by one for each sync.
pub fn run_race(options: &RaceOptions, progress: &ProgressBar) -> anyhow::Result<RaceReport> {
    check_hash_share(options.hash_share)?;
    let mut rows = Vec::new();
    for &k in &options.suffix_lengths {
        for &close_race_ratio in &options.close_race_ratios {
            anyhow::ensure!(
                (0.0..=1.0).contains(&close_race_ratio),
                "close-race ratio is {close_race_ratio}, expected 0 to 1"
            );
            superblock_chain::Consensus::new(Parameters { k, ..Parameters::default() })?;
            let measure_goal = |goal| Race { k, close_race_ratio, goal }.measure_goal(options, progress);
            rows.push(RaceRow {
                k,
                close_race_ratio,
                sync_count: options.sync_count,
                deep_adoption: measure_goal(Goal::DeepAdoption)?,
                close_race: measure_goal(Goal::CloseRace)?,
                silent_fork: measure_goal(Goal::SilentFork)?,
            });
        }
    }
    Ok(RaceReport { rows })
}

impl fmt::Display for RaceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().map(|row| {
            let format_rate =
                |result: GoalResult| format_percent(compute_fraction(result.success_count, row.sync_count));
            [
                row.k.to_string(),
                row.close_race_ratio.to_string(),
                format_rate(row.deep_adoption),
                format_percent(row.deep_adoption.model_rate),
                format_rate(row.close_race),
                format_percent(row.close_race.model_rate),
                format_rate(row.silent_fork),
                format_percent(row.silent_fork.model_rate),
            ]
        });
        let header = [
            "k",
            "threshold",
            "adopted beyond k",
            "(model)",
            "refused: close race",
            "(model)",
            "refused: also silent",
            "(model)",
        ];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
