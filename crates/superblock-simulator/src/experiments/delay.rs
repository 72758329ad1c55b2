//! A random search for the longest delay that hostile peers can cause.

use std::{fmt, time::Duration};

use indicatif::ProgressBar;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;
use serde::Serialize;
use superblock_client_core::sync::SyncOptions;

use super::{
    hostile_pool::{ChainKind, HostilePool, SHORT_BLOCK_COUNT},
    summary::{Outcome, OutcomeSummary, format_summaries},
};
use crate::{
    SimulatedPeer, SyncPlan,
    phone::run_plan,
    random::{derive_random, draw_element},
    timing::TimingKind,
    watchdog::watch_sync,
};

/// Each row's round trip in milliseconds, hostile peers and length of the list.
pub const DELAY_CASES: [(u64, usize, usize); 8] = [
    (100, 1, 32),
    (100, 7, 32),
    (100, 7, 20),
    (100, 90, 100),
    (400, 1, 32),
    (400, 7, 32),
    (400, 7, 20),
    (400, 90, 100),
];
/// The limit on a sync over links of up to 100 ms. On slower ones it is the deadline.
const FAST_LINK_LIMIT: Duration = Duration::from_secs(20);

/// Returns sync number `index` of one of [`DELAY_CASES`]. One of the first eight peers is honest. The hostile
/// ones share their chain or their timing, both or neither, and may be much closer to the client.
pub(super) fn build_sync(pool: &HostilePool, case: (u64, usize, usize), index: u64) -> SyncPlan {
    let (round_trip, hostile_count, list_length) = (Duration::from_millis(case.0), case.1, case.2);
    let random = &mut derive_random(pool.seed, index);
    let choices = pool.list_peers(|kind| kind != ChainKind::ValidFork);
    let common_peer = random.random_bool(0.3).then(|| draw_element(random, &choices));
    let common_timing = random.random_bool(0.5).then(|| TimingKind::Random.draw_timing(random));
    let hostile_round_trip = draw_element(random, &[round_trip, round_trip / 10]);
    let mut is_hostile: Vec<bool> =
        (0..list_length).map(|index| (1..=hostile_count).contains(&index)).collect();
    if random.random() {
        is_hostile[2..].shuffle(random);
    }
    is_hostile[..8].shuffle(random);
    let list = is_hostile.into_iter().map(|is_hostile| {
        let (round_trip, (peer, role)) = if is_hostile {
            let timing = common_timing.unwrap_or_else(|| TimingKind::Random.draw_timing(random));
            (
                hostile_round_trip,
                common_peer.unwrap_or_else(|| draw_element(random, &choices)).build_peer(Some(timing)),
            )
        } else {
            (round_trip, pool.build_honest_peer())
        };
        (SimulatedPeer { round_trip, ..peer }, role)
    });
    pool.draw_plan(list.collect(), random)
}

/// The result for one of [`DELAY_CASES`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DelayRow {
    /// The round trip to the honest peers.
    pub round_trip_ms: u64,
    /// The hostile peers in the list.
    pub hostile_count: usize,
    /// The length of the list.
    pub list_length: usize,
    /// The outcomes, measured in seconds.
    pub seconds: OutcomeSummary,
}

/// The result of [`run_delay`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DelayReport {
    /// One row per case.
    pub rows: Vec<DelayRow>,
}

impl DelayRow {
    /// Returns the limit on a sync over this row's link, in seconds.
    pub fn get_limit_seconds(&self) -> f64 {
        if self.round_trip_ms <= 100 { FAST_LINK_LIMIT } else { SyncOptions::default().deadline }
            .as_secs_f64()
    }

    /// Returns whether a sync adopted a wrong tip, refused needlessly or reached the limit for its link.
    pub fn is_violation(&self) -> bool {
        self.seconds.is_violation() || self.seconds.maximum >= self.get_limit_seconds()
    }
}

/// Runs `sync_count` syncs for each of [`DELAY_CASES`], and advances `progress` by one for each sync.
pub fn run_delay(
    seed: u64,
    supporter_count: Option<usize>,
    sync_count: u64,
    progress: &ProgressBar,
) -> DelayReport {
    let pool = HostilePool::build(seed, supporter_count, SHORT_BLOCK_COUNT);
    let rows =
        (0..).zip(DELAY_CASES).map(|(row_index, case @ (round_trip_ms, hostile_count, list_length))| {
            let outcomes = (0..sync_count).into_par_iter().map(|index| {
                progress.inc(1);
                let run = watch_sync(row_index, index, || run_plan(build_sync(&pool, case, index)));
                Outcome::new(index as usize, &run, |record| record.elapsed.as_secs_f64())
            });
            DelayRow {
                round_trip_ms,
                hostile_count,
                list_length,
                seconds: OutcomeSummary::new(outcomes.collect()),
            }
        });
    DelayReport { rows: rows.collect() }
}

impl fmt::Display for DelayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().enumerate().map(|(index, row)| {
            let name =
                format!("{} ms, {} of {} hostile", row.round_trip_ms, row.hostile_count, row.list_length);
            (index, name, &row.seconds)
        });
        format_summaries(formatter, "delay", "s", rows)
    }
}
