//! One random honest history with its hostile forks.

use std::{ops::RangeInclusive, sync::Arc};

use clap::ValueEnum;
use rand::{Rng, seq::IndexedRandom};
use superblock_client_core::sync::SyncOptions;
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, DatagramFault, Strategy, build_suppression_filter},
    chains::{build_branch, build_false_claim, build_history_options, build_prover},
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan},
};

use super::{
    ChainFacts, KnownChains, Oracle,
    phone::{SyncRun, run_plan},
    random::{derive_random, draw_log_uniform},
};

const HASH_SHARES: RangeInclusive<f64> = 0.10..=0.49;
/// The number of stored chains of each kind in one trial.
const STORED_VARIANT_COUNT: usize = 3;
/// The first stored chains, which honest nodes have mined.
pub(super) const HONEST_STORED_COUNT: usize = 3 * STORED_VARIANT_COUNT;

/// A trial's syncs come in groups of this size, each of one phone or of independent clients.
const GROUP_LENGTH: u64 = 10;
/// The share of the groups that are one phone's.
const PHONE_SHARE: f64 = 0.3;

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
    pub(super) description: Arc<str>,
}

impl MeasuredAdversary {
    /// Mines the adversary of `options` against `honest`, which is the base chain of `oracle`.
    pub(super) fn build(options: AdversaryOptions, honest: &Prover, oracle: &Oracle) -> Self {
        let adversary = Adversary::build(options, honest.view().clone()).expect("the options are in range");
        let AdversaryOptions { strategy, fork_depth, hash_share, .. } = adversary.options();
        let description =
            format!("{strategy} depth={fork_depth} hash_share={hash_share:.2} {}", adversary.variant());
        let facts = adversary.provers().map(|prover| oracle.measure_chain(&**prover.view())).collect();
        Self { adversary, facts, description: description.into() }
    }

    pub(super) fn insert_chains(&self, chains: &mut KnownChains) {
        self.adversary
            .provers()
            .zip(&self.facts)
            .for_each(|(prover, facts)| chains.insert_chain(prover, *facts));
    }
}

/// The chains of one trial. No two trials share a block.
pub struct Trial {
    pub(super) seed: u64,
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
    /// [`SyncSetup::uses_random_policy`](super::SyncSetup::uses_random_policy) of its syncs; false by default.
    pub uses_random_policy: bool,
    /// The `supporter_count` of the clients; `None` is the default.
    pub supporter_count: Option<usize>,
    /// Whether half of its syncs have monitors; false by default.
    pub has_monitors: bool,
    /// A false claim of a thousand times the honest work, for compromised monitors.
    pub(super) huge_claim: Arc<Prover>,
    /// All of the chains above.
    pub chains: Arc<KnownChains>,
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

/// Gives some adversaries of every strategy a datagram fault.
fn draw_datagram_behaviour(options: AdversaryOptions) -> AdversaryOptions {
    let random = &mut derive_random(options.seed, 0);
    let datagram_fault = DatagramFault::value_variants().choose(random).copied();
    AdversaryOptions { datagram_fault: datagram_fault.filter(|_| random.random_bool(0.25)), ..options }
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
            MeasuredAdversary::build(draw_datagram_behaviour(options), &prover, &oracle)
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
        let honest_variants: Vec<MeasuredChain> = honest_shapes.into_iter().map(&mut build_variant).collect();
        let mut stored_chains: Vec<MeasuredChain> = stored_shapes.into_iter().map(build_variant).collect();
        // A client that once reached only hostile peers has stored part of their valid fork.
        let first = &adversaries[0];
        if first.facts[0].real_work == first.facts[0].tip.work {
            let height = random.random_range(first.facts[0].fork_height..=first.facts[0].tip.height);
            stored_chains.push(measure(build_branch(first.adversary.prover(), height, 0, 0)));
        }
        let honest = measure(prover.clone());
        let mut chains = KnownChains::default();
        adversaries.iter().for_each(|hostile| hostile.insert_chains(&mut chains));
        for chain in [&honest].into_iter().chain(&honest_variants).chain(&stored_chains) {
            chains.insert_chain(&chain.prover, chain.facts);
        }
        let chains = Arc::new(chains);
        Self {
            seed: random.random(),
            strategy,
            honest,
            honest_variants,
            stored_chains,
            adversaries,
            uses_random_policy: false,
            supporter_count: None,
            has_monitors: false,
            huge_claim: build_false_claim(&prover, block_count - 1, 1000.0),
            chains,
        }
    }

    /// Runs the syncs from `first_index` on. Each has the same result whatever `first_index` is.
    pub(super) fn run_syncs(&self, first_index: u64) -> impl Iterator<Item = SyncRun> {
        let run_group = move |group: u64| {
            let mut random = derive_random(!self.seed, group);
            let mut phone_syncs = random.random_bool(PHONE_SHARE).then(|| self.run_phone(random));
            (group * GROUP_LENGTH..(group + 1) * GROUP_LENGTH).map(move |index| {
                phone_syncs
                    .as_mut()
                    .and_then(Iterator::next)
                    .unwrap_or_else(|| run_plan(self.build_sync(index)))
            })
        };
        (first_index / GROUP_LENGTH..).flat_map(run_group).skip((first_index % GROUP_LENGTH) as usize)
    }
}
