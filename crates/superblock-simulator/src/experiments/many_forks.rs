//! The headers of a sync when a third of 100 peers serve distinct forks and lies.

use std::{fmt, iter};

use indicatif::ProgressBar;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_client_core::sync::UndecidedReason;
use superblock_testkit::adversary::Strategy;

use super::{
    hostile_pool::{ChainKind, HostilePool},
    summary::{Outcome, OutcomeSummary, format_summaries},
};
use crate::{
    SyncPlan,
    phone::run_plan,
    random::{derive_random, draw_duration},
    timing::TimingKind,
    watchdog::watch_sync,
};

/// The number of rows of a report.
pub const MANY_FORKS_ROW_COUNT: usize = ForkMix::VARIANTS.len();
const HOSTILE_COUNT: usize = 33;
const LIST_LENGTH: usize = 100;

/// What the hostile peers serve. No two serve the same chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "kebab-case")]
pub enum ForkMix {
    /// Valid, lighter forks.
    ValidForks,
    /// Claims of work that was not mined.
    FalseClaims,
    /// Both of them.
    ForksAndClaims,
    /// The same, and a fifth of the hostile peers ignore samples, which makes the client ask more peers.
    WithStalls,
    /// Every strategy with its faults, except the one that causes a real close race.
    Strategies,
}

impl ForkMix {
    fn contains_kind(self, kind: ChainKind) -> bool {
        match kind {
            ChainKind::ValidFork => {
                matches!(self, Self::ValidForks | Self::ForksAndClaims | Self::WithStalls)
            }
            ChainKind::FalseClaim | ChainKind::ForgedRace => {
                matches!(self, Self::FalseClaims | Self::ForksAndClaims | Self::WithStalls)
            }
            ChainKind::Strategy(strategy) => self == Self::Strategies && strategy != Strategy::CloseRace,
        }
    }

    /// Returns sync number `index`, with a uniform draw.
    pub(super) fn build_sync(self, pool: &HostilePool, index: u64) -> SyncPlan {
        let random = &mut derive_random(pool.seed, index);
        let choices = pool.list_peers(|kind| self.contains_kind(kind));
        let hostile = choices.choose_multiple(random, HOSTILE_COUNT).map(|peer| {
            let is_stalling = self == Self::WithStalls && random.random_bool(0.2);
            peer.build_peer(is_stalling.then(|| TimingKind::StallOnSamples.draw_timing(random)))
        });
        let mut list =
            Vec::from_iter(hostile.chain(iter::repeat(pool.build_honest_peer())).take(LIST_LENGTH));
        list.shuffle(random);
        list.iter_mut().for_each(|(peer, _)| peer.round_trip = draw_duration(random, 50..=150));
        pool.draw_plan(list, random)
    }
}

/// The result for one mix.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ManyForksRow {
    /// What the hostile peers serve.
    pub mix: ForkMix,
    /// The outcomes, measured in headers.
    pub headers: OutcomeSummary,
}

/// The result of [`run_many_forks`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ManyForksReport {
    /// One row per mix.
    pub rows: Vec<ManyForksRow>,
}

impl ManyForksRow {
    /// Returns whether a sync adopted a wrong tip or refused needlessly, or the headers exceed their limits.
    pub fn is_violation(&self) -> bool {
        self.headers.is_violation()
            || self.headers.exceeds_header_limits()
            || self.headers.refusal_counts.contains_key(UndecidedReason::HeaderBudget.get_code())
    }
}

/// Runs `sync_count` syncs for each mix on a chain of `block_count` blocks, at least 30,000, and advances
/// `progress` by one for each sync.
pub fn run_many_forks(
    seed: u64,
    supporter_count: Option<usize>,
    block_count: u64,
    sync_count: u64,
    progress: &ProgressBar,
) -> ManyForksReport {
    let pool = HostilePool::build(seed, supporter_count, block_count);
    let rows = (0..).zip(ForkMix::VARIANTS).map(|(row_index, &mix)| {
        let outcomes = (0..sync_count).into_par_iter().inspect(|_| progress.inc(1)).map(|index| {
            let plan = mix.build_sync(&pool, index);
            let run = watch_sync(row_index, index, || run_plan(plan));
            Outcome::new(index as usize, &run, |record| record.outcome.header_count as f64)
        });
        ManyForksRow { mix, headers: OutcomeSummary::new(outcomes.collect()) }
    });
    ManyForksReport { rows: rows.collect() }
}

impl fmt::Display for ManyForksReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows =
            self.rows.iter().enumerate().map(|(index, row)| (index, row.mix.to_string(), &row.headers));
        format_summaries(formatter, "many-forks", "headers", rows)
    }
}
