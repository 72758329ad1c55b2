//! Phones that arrive in an open loop at 20 nodes of one core each.

use std::{collections::BTreeMap, fmt, ops::Range, sync::Arc, time::Duration};

use indicatif::ProgressBar;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;
use superblock_proof::Prover;
use superblock_responder::TipSource;
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, RelayFault, Strategy},
    chains::{build_branch, build_history, build_stored_chain},
    client_state::OFFLINE_BLOCK_COUNT,
    percentile::compute_percentiles,
    table::format_markdown_table,
};
use superblock_wire::{KeyPair, NetworkFile, PeerAddress, PeerList};

use super::{compute_fraction, hostile_pool::SHORT_BLOCK_COUNT};
use crate::{
    FOREVER, SimulatedMonitor, SimulatedPeer, SyncSetup,
    population::{FIRST_PORT, PhoneResult, PopulationResults, PopulationSetup},
    random::{derive_random, draw_duration},
};

const NODE_COUNT: usize = 20;
const MONITOR_COUNT: usize = 3;
/// The machines of the listed entries, and the cores of each.
const ENTRY_COUNT: usize = 4;
const ENTRY_CORE_COUNT: f64 = 16.0;
/// Peers pass a new list on, whereas monitors and entries ask for it once a claim names it. They have it within this time.
const LIST_DELAY: Duration = Duration::from_millis(400);
const HOSTILE_COUNT: usize = 7;
const FORK_DEPTH: u64 = 10_000;
/// The costs on the fastest and the slowest node, as multiples of those on a core of speed 1.
const COST_FACTORS: Range<f64> = 0.7..1.4;
const POWER_LOSS_DURATION: Duration = Duration::from_secs(5);
/// The share of the syncs of each phase that must verify a tip.
const VERIFIED_SHARE_TARGET: f64 = 0.99;

/// What happens to the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum PopulationCase {
    /// A load below the capacity.
    Steady,
    /// 1.5 times the capacity for 20 s, between two phases of low load.
    Overload,
    /// Five times the capacity for 2 s, between two phases of low load.
    Burst,
    /// During the second phase, a random node loses power for 5 s, every 2 to 3 s.
    PowerLoss,
    /// At the start of the second phase, one node loses power for all of that phase.
    Outage,
    /// From the second phase on, half of the nodes have each of two tips with equal work.
    Tie,
    /// From the second phase on, the nodes have a signed list without one peer. Each phone arrives with the old list.
    NewList,
    /// 7 nodes of unlimited capacity serve a superblock fork.
    Fork,
    /// 7 nodes of unlimited capacity claim the honest tip first, omit every relayed claim and send no data.
    HostileSources,
}

impl PopulationCase {
    /// Returns the syncs per second and the seconds of each phase.
    pub fn list_phases(self) -> &'static [(u32, u32)] {
        match self {
            Self::Steady | Self::HostileSources => &[(6000, 20)],
            Self::Overload => &[(3000, 5), (18_000, 20), (3000, 30)],
            Self::Burst => &[(3000, 5), (60_000, 2), (3000, 30)],
            Self::PowerLoss => &[(6000, 5), (6000, 30), (6000, 30)],
            Self::Outage => &[(9000, 5), (9000, 3), (9000, 10), (9000, 20)],
            Self::Tie | Self::NewList => &[(6000, 5), (6000, 10), (6000, 10)],
            Self::Fork => &[(2500, 10), (5000, 15), (1000, 30)],
        }
    }
}

/// Selects the runs.
#[derive(Clone, Debug)]
pub struct PopulationOptions {
    /// Determines the chains, the arrivals and the draws.
    pub seed: u64,
    /// One run for each.
    pub cases: Vec<PopulationCase>,
    /// Replaces [`PopulationCase::list_phases`] unless it is empty.
    pub phases: Vec<(u32, u32)>,
    /// One simulated phone stands for this many: nodes are that much slower, and arrivals that much rarer.
    pub scale: u32,
    /// If not, every node omits all relayed claims.
    pub has_relays: bool,
    /// Whether 3 monitors are listed.
    pub has_monitors: bool,
    /// Whether 4 entries of 16 cores each are listed.
    pub has_entries: bool,
    /// The peers that a phone asks directly at first.
    pub direct_peer_count: usize,
}

/// One phase of one case. Rates are multiplied by the scale.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PopulationRow {
    /// The case.
    pub case: PopulationCase,
    /// The offered syncs per second.
    pub offered_rate: u32,
    /// The length of the phase.
    pub duration_seconds: u32,
    /// The verified syncs per second that ended during the phase. All other figures are of those that started in it.
    pub verified_rate: f64,
    /// The simulated syncs.
    pub sync_count: u64,
    /// Those that adopted an honest tip.
    pub verified_count: u64,
    /// Those that adopted another one.
    pub wrong_tip_count: u64,
    /// The refusals, by reason.
    pub refusal_counts: BTreeMap<&'static str, u64>,
    /// The median time to the outcome.
    pub median_seconds: f64,
    /// The 99th percentile of that time.
    pub p99_seconds: f64,
    /// The mean number of datagrams and messages from a phone.
    pub requests_per_sync: f64,
    /// The mean number of connects.
    pub connections_per_sync: f64,
    /// The phones' packets that nodes without an outage had no time to receive during the phase.
    pub dropped_packet_count: u64,
}

/// The result of [`run_population`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PopulationReport {
    /// One row per phase of each case.
    pub rows: Vec<PopulationRow>,
}

impl PopulationRow {
    /// Returns whether a sync adopted a wrong tip, or more than 1% were refused.
    pub fn is_violation(&self) -> bool {
        self.wrong_tip_count > 0
            || (self.verified_count as f64) < VERIFIED_SHARE_TARGET * self.sync_count as f64
    }

    fn new(
        case: PopulationCase,
        (offered_rate, times): &(u32, Range<Duration>),
        scale: u32,
        results: &PopulationResults,
        is_verified: impl Fn(&PhoneResult) -> bool,
    ) -> Self {
        let verified = results.syncs.iter().filter(|sync| is_verified(sync));
        let started = Vec::from_iter(results.syncs.iter().filter(|sync| times.contains(&sync.start_time)));
        let durations = started.iter().map(|sync| (sync.end_time - sync.start_time).as_secs_f64());
        let [median_seconds, p99_seconds] =
            if started.is_empty() { [0.0; 2] } else { compute_percentiles(durations, [50, 99]) };
        let mut refusal_counts = BTreeMap::new();
        started
            .iter()
            .filter_map(|sync| sync.result.err())
            .for_each(|code| *refusal_counts.entry(code).or_default() += 1);
        let (sync_count, duration_seconds) = (started.len() as u64, (times.end - times.start).as_secs());
        let sum_counts = |get_count: &dyn Fn(&PhoneResult) -> usize| {
            started.iter().map(|sync| get_count(sync) as u64).sum()
        };
        let ended_count = verified.filter(|sync| times.contains(&sync.end_time)).count() as u64;
        Self {
            case,
            offered_rate: *offered_rate,
            duration_seconds: duration_seconds as u32,
            verified_rate: compute_fraction(ended_count * u64::from(scale), duration_seconds),
            sync_count,
            verified_count: sum_counts(&|sync| is_verified(sync).into()),
            wrong_tip_count: sum_counts(&|sync| (sync.result.is_ok() && !is_verified(sync)).into()),
            refusal_counts,
            median_seconds,
            p99_seconds,
            requests_per_sync: compute_fraction(sum_counts(&|sync| sync.request_count), sync_count),
            connections_per_sync: compute_fraction(sum_counts(&|sync| sync.connection_count), sync_count),
            dropped_packet_count: results.drop_times.iter().filter(|time| times.contains(time)).count()
                as u64,
        }
    }
}

/// Returns the times in `range` that follow each other at the intervals that `draw_interval` returns.
fn draw_times(range: &Range<Duration>, mut draw_interval: impl FnMut() -> Duration) -> Vec<Duration> {
    let times = std::iter::successors(Some(range.start), |time| Some(*time + draw_interval()));
    times.skip(1).take_while(|time| range.contains(time)).collect()
}

fn build_hostile_peer(case: PopulationCase, honest: &Arc<Prover>, seed: u64) -> Option<SimulatedPeer> {
    match case {
        PopulationCase::Fork => {
            let options = AdversaryOptions {
                fork_depth: FORK_DEPTH,
                fault: Some(Fault::None),
                has_forged_ancestors: Some(false),
                ..AdversaryOptions::new(Strategy::SuperblockFork, seed)
            };
            Some(SimulatedPeer::from_adversary(
                &Adversary::build(options, honest.view().clone()).expect("the options are in range"),
            ))
        }
        PopulationCase::HostileSources => {
            let peer = SimulatedPeer::from_prover(honest).withhold_data_from(Duration::ZERO);
            Some(SimulatedPeer { round_trip: peer.round_trip * 9 / 10, ..peer })
        }
        _ => None,
    }
}

/// A node that may have a signed list of version 1.
struct ListSource {
    prover: Arc<Prover>,
    list_bytes: Option<Arc<[u8]>>,
}

impl TipSource for ListSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.prover.clone()
    }

    fn get_list_version(&self) -> u64 {
        self.list_bytes.is_some().into()
    }

    fn get_named_peer_list(&self) -> Option<Vec<u8>> {
        self.list_bytes.as_deref().map(<[u8]>::to_vec)
    }
}

/// Returns the network file with the nodes of `sync`, and a signed list that lacks its last peer.
fn build_lists(sync: &SyncSetup) -> (NetworkFile, Arc<[u8]>) {
    let publisher = KeyPair::from_private_key([1; 32]);
    let mut network =
        NetworkFile { publisher: Some(publisher.signing_key()), ..NetworkFile::new(sync.consensus.clone()) };
    let mut addresses = (0..sync.count_nodes()).map(|node| {
        PeerAddress::from_key_pair(sync.get_key_pair(node), ([192, 0, 2, 1], FIRST_PORT + node as u16).into())
    });
    network.peers = addresses.by_ref().take(sync.peers.len()).collect();
    network.roles.monitors = addresses.by_ref().take(sync.monitors.len()).collect();
    network.roles.entries = addresses.map(Into::into).collect();
    let list = PeerList {
        version: 1,
        peers: network.peers[..sync.peers.len() - 1].to_vec(),
        roles: network.roles.clone(),
    };
    let signed = list.sign(network.genesis_hash(), &publisher).expect("the list is valid");
    (network, signed.to_toml().into())
}

/// Replaces the behaviour of each node of `sync` with that of `build_node` for its index.
fn replace_responders(sync: &mut SyncSetup, mut build_node: impl FnMut(usize) -> SimulatedPeer) {
    let monitors = sync.monitors.iter_mut().map(|monitor| &mut monitor.node);
    for (index, node) in sync.peers.iter_mut().chain(monitors).chain(&mut sync.entries).enumerate() {
        *node = SimulatedPeer { relay_fault: node.relay_fault, ..build_node(index) };
    }
}

fn run_case(options: &PopulationOptions, case: PopulationCase) -> Vec<PopulationRow> {
    let (honest, random) =
        (build_history(SHORT_BLOCK_COUNT, options.seed), &mut derive_random(options.seed, 0));
    let mut end_time = Duration::ZERO;
    let phases = if options.phases.is_empty() { case.list_phases() } else { &options.phases };
    let phases = Vec::from_iter(phases.iter().map(|&(rate, seconds)| {
        let start_time = end_time;
        end_time += Duration::from_secs(seconds.into());
        (rate, start_time..end_time)
    }));
    let mut start_times = Vec::new();
    for (rate, times) in phases.iter().filter(|(rate, _)| *rate > 0) {
        let mean_interval = Duration::from_secs(options.scale.into()) / *rate;
        start_times
            .extend(draw_times(times, || mean_interval.mul_f64(-libm::log1p(-random.random::<f64>()))));
    }
    let relay_fault = if options.has_relays { RelayFault::None } else { RelayFault::OmitAll };
    let node = SimulatedPeer { relay_fault, ..SimulatedPeer::from_prover(&honest) };
    let mut peers = vec![node.clone(); NODE_COUNT];
    let mut cost_factors =
        [(); NODE_COUNT].map(|()| f64::from(options.scale) * random.random_range(COST_FACTORS)).to_vec();
    if let Some(peer) = build_hostile_peer(case, &honest, options.seed) {
        peers[..HOSTILE_COUNT].fill(SimulatedPeer { relay_fault: RelayFault::OmitAll, ..peer });
        cost_factors[..HOSTILE_COUNT].fill(0.0);
    }
    if let (PopulationCase::PowerLoss, [_, (_, times), ..] | [(_, times)]) = (case, &phases[..]) {
        for time in draw_times(times, || draw_duration(random, 2000..=3000)) {
            peers[random.random_range(0..NODE_COUNT)].outages.push(time..time + POWER_LOSS_DURATION);
        }
    }
    if let (PopulationCase::Outage, [_, (_, times), ..]) = (case, &phases[..]) {
        peers[0].outages.push(times.clone());
    }
    let stored = build_stored_chain(&build_branch(&honest, SHORT_BLOCK_COUNT - OFFLINE_BLOCK_COUNT, 0, 0));
    let mut sync =
        SyncSetup { stored: Some(stored), seed: random.random(), ..SyncSetup::new(&honest, peers) };
    (sync.options.has_used_datagrams, sync.options.direct_peer_count) = (true, options.direct_peer_count);
    sync.monitors =
        vec![SimulatedMonitor::new(node.clone()); MONITOR_COUNT * usize::from(options.has_monitors)];
    sync.entries = vec![node; ENTRY_COUNT * usize::from(options.has_entries)];
    cost_factors.extend(sync.monitors.iter().map(|_| f64::from(options.scale)));
    cost_factors.extend(sync.entries.iter().map(|_| f64::from(options.scale) / ENTRY_CORE_COUNT));
    let (event_time, mut network) = (phases[0].1.end, None);
    // Each tip, with the time from which a sync that starts must not adopt it.
    let mut honest_tips = vec![(honest.tip(), FOREVER)];
    if case == PopulationCase::Tie {
        let parent = build_branch(&honest, SHORT_BLOCK_COUNT - 1, 0, 0);
        let mut siblings = (0..).map(|seed| build_branch(&honest, SHORT_BLOCK_COUNT - 1, 1, seed));
        let sibling = siblings
            .find(|sibling| sibling.tip().work == honest.tip().work)
            .expect("there is always a next seed");
        honest_tips.extend([(sibling.tip(), FOREVER), (parent.tip(), event_time)]);
        replace_responders(&mut sync, |index| {
            SimulatedPeer::from_tip_change(&parent, event_time, [&honest, &sibling][index % 2])
        });
    }
    if case == PopulationCase::NewList {
        let (file, bytes) = build_lists(&sync);
        network = Some(file);
        replace_responders(&mut sync, |index| {
            let delay = if index < NODE_COUNT { Duration::ZERO } else { LIST_DELAY.mul_f64(random.random()) };
            let (prover, bytes) = (honest.clone(), bytes.clone());
            SimulatedPeer::from_source(move |context| ListSource {
                prover: prover.clone(),
                list_bytes: (context.now >= event_time + delay).then(|| bytes.clone()),
            })
        });
    }
    let results =
        PopulationSetup { sync, scale: options.scale, cost_factors, start_times, network }.run_syncs();
    let is_verified = |sync: &PhoneResult| {
        honest_tips.iter().any(|(tip, end_time)| sync.result == Ok(*tip) && sync.start_time < *end_time)
    };
    phases.iter().map(|phase| PopulationRow::new(case, phase, options.scale, &results, is_verified)).collect()
}

/// Runs the cases of `options`, and advances `progress` by one for each.
pub fn run_population(options: &PopulationOptions, progress: &ProgressBar) -> PopulationReport {
    let rows = options.cases.par_iter().map(|case| run_case(options, *case)).inspect(|_| progress.inc(1));
    PopulationReport { rows: rows.flatten_iter().collect() }
}

impl fmt::Display for PopulationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().map(|row| {
            [
                row.case.to_string(),
                format!("{} for {} s", row.offered_rate, row.duration_seconds),
                format!("{:.0}", row.verified_rate),
                row.sync_count.to_string(),
                format!("{:.1}%", 100.0 * compute_fraction(row.verified_count, row.sync_count)),
                row.wrong_tip_count.to_string(),
                format!("{:.2}", row.median_seconds),
                format!("{:.2}", row.p99_seconds),
                format!("{:.1}", row.requests_per_sync),
                format!("{:.1}", row.connections_per_sync),
                row.dropped_packet_count.to_string(),
            ]
        });
        let header = [
            "case",
            "offered/s",
            "verified/s",
            "phones",
            "verified",
            "wrong tips",
            "median s",
            "p99 s",
            "requests",
            "connects",
            "drops",
        ];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
