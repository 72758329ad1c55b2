//! A random search for the longest delay that hostile peers can cause.

use std::{fmt, sync::Arc, time::Duration};

use indicatif::ProgressBar;
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;
use serde::Serialize;
use superblock_client::sync::SyncOptions;
use superblock_proof::Prover;
use superblock_wire::Request;

use super::summary::{Outcome, OutcomeSummary};
use crate::{
    adversary::{Action, Adversary, AdversaryOptions, Fault, Strategy},
    simulator::{
        SimulatedPeer, SyncSetup, build_branch, build_false_claim, build_history, build_stored_chain,
        random::{derive_random, draw_duration, draw_element, draw_log_uniform},
    },
    table::format_markdown_table,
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
const BLOCK_COUNT: u64 = 30_000;
const SEEDS_PER_STRATEGY: u64 = 6;
const FALSE_CLAIM_COUNT: usize = 48;

/// When a hostile peer answers.
#[derive(Clone, Copy, Debug)]
struct Timing {
    /// The datagrams that it ignores before it answers one.
    ignored_count: usize,
    /// The wait before a claim.
    claim_delay: Duration,
    /// The wait before any other answer.
    round_delay: Duration,
    /// The messages of a connection that it answers at once before it begins to wait.
    prompt_count: usize,
    /// What it does when asked for samples: 0 answers, 1 closes the connection, 2 stays silent.
    evasion: usize,
}

/// Returns no delay, any delay below `timeout`, one that almost reaches it, or one of up to three times it.
fn draw_delay(random: &mut impl Rng, timeout: Duration) -> Duration {
    let limit = timeout.as_millis() as u64;
    let range =
        draw_element(random, &[0..=0, 0..=limit, limit - 1200..=limit, limit - 400..=limit, 0..=3 * limit]);
    draw_duration(random, range)
}

impl Timing {
    fn draw(random: &mut impl Rng) -> Self {
        let options = SyncOptions::default();
        Self {
            ignored_count: draw_element(random, &[0, 0, 0, 1, 2, 3, 4, usize::MAX]),
            claim_delay: draw_delay(random, options.claim_timeout),
            round_delay: draw_delay(random, options.request_timeout),
            prompt_count: draw_element(random, &[0, 0, 0, 1, 2]),
            evasion: random.random_range(0..3),
        }
    }

    fn apply_to(self, peer: SimulatedPeer) -> SimulatedPeer {
        let peer = peer.withhold_datagram_data().alter_datagrams(move |context, _, actions| {
            let is_ignored = context.index < self.ignored_count;
            if is_ignored { Vec::new() } else { [vec![Action::Delay(self.claim_delay)], actions].concat() }
        });
        let peer = peer.alter_responses(move |_, request, actions| match (request, self.evasion) {
            (Request::Opening(opening), 1) if !opening.work_points.is_empty() => vec![Action::Close],
            (Request::Opening(opening), 2) if !opening.work_points.is_empty() => vec![Action::StaySilent],
            _ => actions,
        });
        peer.delay_messages(move |message, index| match message {
            Request::Batch { tip: None, .. } => self.claim_delay,
            _ => self.round_delay * u32::from(index >= self.prompt_count),
        })
    }
}

/// An honest chain and the hostile peers that a sync may meet.
pub struct DelaySearch {
    seed: u64,
    /// The honest chain.
    pub honest: Arc<Prover>,
    /// Each hostile behaviour with its description, without a [`Timing`].
    hostile_peers: Vec<(SimulatedPeer, String)>,
}

impl DelaySearch {
    /// Mines the chains: every strategy, and false claims that a peer makes alone or in turn.
    pub fn build(seed: u64) -> Self {
        let (honest, random) = (build_history(BLOCK_COUNT, seed), &mut derive_random(seed, 0));
        let variants =
            Strategy::ALL.iter().flat_map(|strategy| (0..SEEDS_PER_STRATEGY).map(|index| (*strategy, index)));
        let options = variants.map(|(strategy, index)| AdversaryOptions {
            fork_depth: draw_log_uniform(random, 100..=10_000),
            fault: (index % 2 == 0).then_some(Fault::None),
            ..AdversaryOptions::new(strategy, random.random())
        });
        let adversaries = Vec::from_iter(options).into_par_iter().map(|options| {
            let adversary =
                Adversary::build(options, honest.view().clone()).expect("the options are in range");
            let description =
                format!("{} at depth {} {}", options.strategy, options.fork_depth, adversary.variant());
            (SimulatedPeer::from_adversary(&adversary), description)
        });
        let mut hostile_peers: Vec<_> = adversaries.collect();
        for _ in 0..FALSE_CLAIM_COUNT {
            let depth = draw_log_uniform(random, 4..=20_000);
            let ratio = draw_element(random, &[0.56, 0.95, 1.05, 2.0]);
            let ratios = &[ratio, 3.0, 4.0, 5.0][..draw_element(random, &[1, 4])];
            let claims = ratios.iter().map(|ratio| build_false_claim(&honest, depth, *ratio)).collect();
            let description = format!("false claims at depth {depth} with work ratios {ratios:?}");
            hostile_peers.push((SimulatedPeer::from_prover_sequence(claims), description));
        }
        Self { seed, honest, hostile_peers }
    }

    /// Returns sync number `index` of one of [`DELAY_CASES`], and a description of its first hostile peers.
    /// One of the first eight peers is honest. The hostile ones share their chain or their timing, both
    /// or neither, and may be much closer to the client.
    pub fn build_sync(&self, case: (u64, usize, usize), index: u64) -> (SyncSetup, String) {
        let (round_trip, hostile_count, list_length) = (Duration::from_millis(case.0), case.1, case.2);
        let random = &mut derive_random(self.seed, index);
        let common_peer = random.random_bool(0.3).then(|| draw_element(random, &self.hostile_peers));
        let common_timing = random.random_bool(0.5).then(|| Timing::draw(random));
        let hostile_round_trip = draw_element(random, &[round_trip, round_trip / 10]);
        let mut is_hostile: Vec<bool> =
            (0..list_length).map(|index| (1..=hostile_count).contains(&index)).collect();
        if random.random() {
            is_hostile[2..].shuffle(random);
        }
        is_hostile[..8].shuffle(random);
        let mut descriptions = Vec::new();
        let peers = is_hostile.iter().enumerate().map(|(index, is_hostile)| {
            if !is_hostile {
                return SimulatedPeer { round_trip, ..SimulatedPeer::from_prover(&self.honest) };
            }
            let (peer, description) =
                common_peer.clone().unwrap_or_else(|| draw_element(random, &self.hostile_peers));
            let timing = common_timing.unwrap_or_else(|| Timing::draw(random));
            descriptions
                .extend((descriptions.len() < 7).then(|| format!("peer {index}: {description}, {timing:?}")));
            SimulatedPeer { round_trip: hostile_round_trip, ..timing.apply_to(peer) }
        });
        let setup = SyncSetup::new(&self.honest, peers.collect());
        let stored = random
            .random_bool(0.5)
            .then(|| build_stored_chain(&build_branch(&self.honest, BLOCK_COUNT - 4320, 0, 0)));
        (SyncSetup { stored, seed: random.random(), ..setup }, descriptions.join("\n"))
    }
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
    /// Returns whether a sync adopted a wrong tip or reached the limit for its link.
    pub fn is_violation(&self) -> bool {
        let limit = if self.round_trip_ms <= 100 { FAST_LINK_LIMIT } else { SyncOptions::default().deadline };
        self.seconds.wrong_tip_count > 0 || self.seconds.maximum >= limit.as_secs_f64()
    }
}

/// Runs `sync_count` syncs for each of [`DELAY_CASES`], and advances `progress` by one for each sync.
pub fn run_delay(seed: u64, sync_count: u64, progress: &ProgressBar) -> DelayReport {
    let search = DelaySearch::build(seed);
    let rows = DELAY_CASES.map(|case @ (round_trip_ms, hostile_count, list_length)| {
        let outcomes = (0..sync_count).into_par_iter().map(|index| {
            let record = search.build_sync(case, index).0.run_sync();
            progress.inc(1);
            Outcome::new(&record, &[search.honest.tip()], record.elapsed.as_secs_f64())
        });
        DelayRow {
            round_trip_ms,
            hostile_count,
            list_length,
            seconds: OutcomeSummary::new(outcomes.collect()),
        }
    });
    DelayReport { rows: rows.to_vec() }
}

impl fmt::Display for DelayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().map(|row| {
            let names = [
                format!("{} ms", row.round_trip_ms),
                format!("{} of {}", row.hostile_count, row.list_length),
            ];
            row.seconds.format_row(names, 1)
        });
        let header = [
            "round trip",
            "hostile",
            "wrong tips",
            "median s",
            "p99 s",
            "longest s",
            "its index",
            "refusals",
        ];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
