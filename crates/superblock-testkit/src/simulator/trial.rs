//! One random honest history with its hostile forks, and random syncs against them.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use clap::ValueEnum;
use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_chain::Work;
use superblock_client::decision::SyncOptions;
use superblock_proof::Prover;

use super::{
    ChainFacts, DatagramService, Oracle, SimulatedPeer, SyncSetup, Transport, build_branch,
    build_stored_chain,
    chains::{build_history_options, build_prover},
};
use crate::{
    adversary::{Adversary, AdversaryOptions, DatagramFault, Strategy, build_suppression_filter},
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan},
};

const HASH_SHARES: RangeInclusive<f64> = 0.10..=0.49;
const FIRST_PEER_COUNT: usize = 8;
const ADDRESS_BOOK_LENGTH: usize = 20;
/// The number of stored chains of each kind in one trial.
const STORED_VARIANT_COUNT: usize = 3;

/// A chain with the oracle's measurement.
#[derive(Clone)]
pub struct MeasuredChain {
    /// The chain.
    pub prover: Arc<Prover>,
    /// What it really contains.
    pub facts: ChainFacts,
}

/// An adversary with the oracle's measurement of each of its tips.
pub struct MeasuredAdversary {
    /// The adversary.
    pub adversary: Arc<Adversary>,
    /// One entry per tip; the first is the main one.
    pub facts: Vec<ChainFacts>,
}

/// The chains of one trial. No two trials share a block.
pub struct Trial {
    seed: u64,
    /// The strategy of all adversaries.
    pub strategy: Strategy,
    /// The chain that the adversaries fork from.
    pub honest: MeasuredChain,
    /// Other states of honest nodes: one block ahead, slightly behind, and on orphaned branches.
    pub honest_variants: Vec<MeasuredChain>,
    /// The chains that a returning client may have stored.
    pub stored_chains: Vec<MeasuredChain>,
    /// The adversaries.
    pub adversaries: Vec<MeasuredAdversary>,
}

/// What a candidate of a sync is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// An honest node with at most one reset or lost snapshot. The promise covers its work.
    Dependable {
        /// The real work of its first tip.
        initial_work: Work,
    },
    /// An honest node that restarts or is catching up.
    Unstable,
    /// A peer of the adversary with this index.
    Hostile(usize),
}

/// One sync with what only the oracle may know about it.
pub struct TrialSync {
    /// The sync.
    pub setup: SyncSetup,
    /// One role per candidate.
    pub roles: Vec<PeerRole>,
    /// The stored chain of a returning client.
    pub stored: Option<ChainFacts>,
    /// Whether the address book has no honest node beyond the first eight candidates.
    pub is_eclipsed: bool,
}

/// Returns a generator that depends on `seed` and `index`, and is independent of those for other pairs.
pub(super) fn derive_random(seed: u64, index: u64) -> Pcg64Mcg {
    Pcg64Mcg::seed_from_u64(Pcg64Mcg::seed_from_u64(seed).random::<u64>() ^ index)
}

fn draw_log_uniform(random: &mut impl Rng, range: RangeInclusive<u64>) -> u64 {
    let (start, end) = (*range.start(), *range.end().max(range.start()));
    let ratio = (end + 1) as f64 / start as f64;
    ((start as f64 * libm::pow(ratio, random.random())) as u64).min(end)
}

fn draw_duration(random: &mut impl Rng, milliseconds: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(random.random_range(milliseconds))
}

/// Returns the default schedule, a constant rate, or steps and ramps by factors of up to 16.
fn draw_schedule(random: &mut impl Rng) -> HashRateSchedule {
    let point_count = match random.random_range(0..4) {
        0 => return HashRateSchedule::default(),
        1 => 1,
        _ => 6,
    };
    let mut positions: Vec<f64> = (0..point_count).map(|_| random.random_range(0..=8) as f64 / 8.0).collect();
    positions.sort_by(f64::total_cmp);
    HashRateSchedule::from_points(
        positions.into_iter().map(|position| (position, draw_log_uniform(random, 4..=64) as f64)),
    )
}

/// Gives some adversaries of every strategy a datagram fault or "busy" replies.
fn draw_datagram_behaviour(options: AdversaryOptions) -> AdversaryOptions {
    let random = &mut derive_random(options.seed, 0);
    let datagram_fault = DatagramFault::value_variants().choose(random).copied();
    AdversaryOptions {
        datagram_fault: datagram_fault.filter(|_| random.random_bool(0.25)),
        is_busy: random.random_bool(0.1),
        ..options
    }
}

/// Makes some clients use a proxy or a network that blocks UDP, and some honest nodes TCP-only or
/// unable to resume a claim. A dependable peer still has at most one failure.
fn draw_transport(setup: &mut SyncSetup, random: &mut impl Rng) {
    let blocks_udp = random.random_bool(0.05);
    if random.random_bool(0.2) {
        setup.transport = Transport::Tcp;
    }
    for peer in &mut setup.peers {
        peer.datagrams = match (&peer.datagrams, random.random_range(0..20)) {
            _ if blocks_udp => DatagramService::Dropped,
            (DatagramService::Answered, 0..2) => DatagramService::Dropped,
            (DatagramService::Answered, 2) => DatagramService::Refused,
            (DatagramService::Answered, 3) if peer.outages.is_empty() => DatagramService::NotResumed,
            (service, _) => service.clone(),
        };
    }
}

impl Trial {
    /// Mines trial number `index`. Strategies take turns, and fork depths are log-uniform from 2 to
    /// `maximum_depth`, as is the history before the fork.
    pub fn build(seed: u64, index: u64, maximum_depth: u64) -> Self {
        let random = &mut derive_random(seed, index);
        let strategy = Strategy::ALL[(index % Strategy::ALL.len() as u64) as usize];
        let fork_depth = draw_log_uniform(random, 2..=maximum_depth);
        let block_count = fork_depth + draw_log_uniform(random, 30..=maximum_depth);
        let schedule = draw_schedule(random);
        let options = HistoryOptions { schedule, ..build_history_options(block_count, random.random()) };
        let plan = HistoryPlan::new(options).expect("the drawn options are in range");
        let mut is_kept = build_suppression_filter(&plan, fork_depth);
        let prover =
            build_prover(plan.build_memory_chain(|height, level| {
                strategy != Strategy::Suppression || is_kept(height, level)
            }));
        let oracle = Oracle::new(&**prover.view());
        let measure =
            |prover: Arc<Prover>| MeasuredChain { facts: oracle.measure_chain(&**prover.view()), prover };

        let adversary_count =
            if strategy == Strategy::Mixed { 7 } else { *[1, 1, 1, 2, 7].choose(random).unwrap_or(&1) };
        let adversaries = (0..adversary_count).map(|adversary_index| {
            let options = AdversaryOptions {
                fork_depth: if adversary_index == 0 {
                    fork_depth
                } else {
                    draw_log_uniform(random, 2..=block_count.min(maximum_depth))
                },
                hash_share: random.random_range(HASH_SHARES),
                may_outmine: random.random(),
                client_timeout: SyncOptions::default().request_timeout,
                ..AdversaryOptions::new(strategy, random.random())
            };
            let adversary = Adversary::build(draw_datagram_behaviour(options), prover.view().clone())
                .expect("the drawn options are in range");
            let facts: Vec<ChainFacts> =
                adversary.provers().map(|prover| oracle.measure_chain(&**prover.view())).collect();
            MeasuredAdversary { facts, adversary }
        });
        let adversaries: Vec<MeasuredAdversary> = adversaries.collect();

        let reorg_depth = random.random_range(2..=6);
        let honest_shapes = [(0, 1), (1, 0), (random.random_range(2..=4), 0), (reorg_depth, reorg_depth - 1)];
        let mut stored_shapes = Vec::new();
        for _ in 0..STORED_VARIANT_COUNT {
            let orphan_depth = draw_log_uniform(random, 8..=block_count.min(2000));
            stored_shapes.push((orphan_depth, random.random_range(1..=orphan_depth / 2)));
            stored_shapes.extend([(); 2].map(|()| (draw_log_uniform(random, 1..=block_count) - 1, 0)));
        }
        let mut build_variant = |(depth, length): (u64, u64)| {
            measure(build_branch(&prover, block_count - depth, length, random.random()))
        };
        let honest_variants = honest_shapes.into_iter().map(&mut build_variant).collect();
        let mut stored_chains: Vec<MeasuredChain> = stored_shapes.into_iter().map(build_variant).collect();
        // A client that once reached only hostile peers has stored part of their valid fork.
        let first = &adversaries[0];
        if first.facts[0].real_work == first.facts[0].tip.work {
            let height = random.random_range(first.facts[0].fork_height..=first.facts[0].tip.height);
            stored_chains.push(measure(build_branch(first.adversary.prover(), height, 0, 0)));
        }
        let honest = measure(prover.clone());
        Self { seed: random.random(), strategy, honest, honest_variants, stored_chains, adversaries }
    }

    fn draw_honest_chain(&self, random: &mut impl Rng) -> &MeasuredChain {
        let is_variant = random.random_bool(0.25);
        self.honest_variants.choose(random).filter(|_| is_variant).unwrap_or(&self.honest)
    }

    /// Returns an honest node, which may adopt a heavier tip, reset its connections or restart.
    fn draw_honest_peer(&self, random: &mut impl Rng, may_be_unstable: bool) -> (SimulatedPeer, PeerRole) {
        let mut chains = [(); 2].map(|()| self.draw_honest_chain(random));
        chains.sort_by_key(|chain| chain.facts.real_work);
        let change_time = draw_duration(random, 0..=1500);
        let [old, new] = chains;
        let mut peer = SimulatedPeer::from_tip_change(&old.prover, change_time, &new.prover);
        let mut role = PeerRole::Dependable { initial_work: old.facts.real_work };
        match random.random_range(0..20) {
            0..4 => peer.outages.push(change_time..change_time),
            4..6 if may_be_unstable => {
                peer.outages.push(change_time..change_time + draw_duration(random, 50..=5000));
                role = PeerRole::Unstable;
            }
            6 if may_be_unstable => {
                let stored = self.stored_chains.first().unwrap_or(old);
                (peer, role) = (SimulatedPeer::from_syncing_prover(&stored.prover), PeerRole::Unstable);
            }
            _ => {}
        }
        (peer, role)
    }

    fn draw_hostile_peer(&self, random: &mut impl Rng) -> (SimulatedPeer, PeerRole) {
        let index = random.random_range(0..self.adversaries.len());
        (SimulatedPeer::from_adversary(&self.adversaries[index].adversary), PeerRole::Hostile(index))
    }

    /// Returns sync number `index`: 1 to 7 hostile peers and at least one dependable peer among the
    /// first eight candidates, on a random link, for a new or a returning client.
    pub fn build_sync(&self, index: u64) -> TrialSync {
        let random = &mut derive_random(self.seed, index);
        let hostile_count = random.random_range(1..=10).min(FIRST_PEER_COUNT - 1);
        let is_slow_link = random.random_bool(0.15);
        let mut candidates = vec![self.draw_honest_peer(random, false)];
        if !is_slow_link && random.random_bool(0.1) {
            candidates[0].0.first_response_delay = Duration::from_secs(2);
        }
        candidates.extend((0..hostile_count).map(|_| self.draw_hostile_peer(random)));
        candidates.resize_with(FIRST_PEER_COUNT, || self.draw_honest_peer(random, true));
        candidates.shuffle(random);
        let is_eclipsed = random.random_bool(0.25);
        if !is_eclipsed {
            candidates.resize_with(ADDRESS_BOOK_LENGTH, || self.draw_honest_peer(random, true));
        } else if random.random() {
            candidates.resize_with(ADDRESS_BOOK_LENGTH, || self.draw_hostile_peer(random));
        }
        for (peer, _) in &mut candidates {
            peer.round_trip = draw_duration(random, if is_slow_link { 400..=400 } else { 10..=300 });
            peer.jitter = draw_duration(random, 0..=50);
        }
        let is_returning = random.random_bool(0.6);
        let stored = self.stored_chains.choose(random).filter(|_| is_returning);
        let (peers, roles) = candidates.into_iter().unzip();
        let mut setup = SyncSetup {
            stored: stored.map(|stored| build_stored_chain(&stored.prover)),
            clock_offset_seconds: random.random_range(-3600..=3600),
            link_bits_per_second: if is_slow_link {
                400_000
            } else {
                draw_log_uniform(random, 1_000_000..=100_000_000)
            },
            loss_probability: if is_slow_link { 0.02 } else { random.random_range(0.0..0.005) },
            seed: random.random(),
            ..SyncSetup::new(&self.honest.prover, peers)
        };
        draw_transport(&mut setup, random);
        TrialSync { setup, roles, stored: stored.map(|stored| stored.facts), is_eclipsed }
    }
}
