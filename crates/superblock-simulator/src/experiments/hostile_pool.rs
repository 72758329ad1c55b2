//! One honest chain with many hostile peers, for the experiments whose honest peers have no fault.

use std::sync::Arc;

use rand::Rng;
use rayon::prelude::*;
use superblock_client_core::sync::StoredChain;
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{AdversaryOptions, Fault, Strategy},
    chains::{build_branch, build_false_claim, build_forged_race, build_history, build_stored_chain},
    client_state::OFFLINE_BLOCK_COUNT,
};

use crate::{
    KnownChains, MachinePlan, MeasuredAdversary, Oracle, PeerRole, SimulatedPeer, SyncPlan, SyncSetup,
    Timing,
    random::{derive_random, draw_element, draw_log_uniform},
};

/// The length of the honest chain, where an experiment does not count headers.
pub(super) const SHORT_BLOCK_COUNT: u64 = 30_000;
const SEEDS_PER_STRATEGY: u64 = 6;
/// The number of false claims, and of valid forks.
const FORK_COUNT: usize = 48;

/// What a peer of the pool serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChainKind {
    Strategy(Strategy),
    /// One false claim, or several in turn.
    FalseClaim,
    /// A valid fork with 10% to 60% of the honest blocks after its fork point.
    ValidFork,
    /// One of two cheap tips that are in a close race with each other.
    ForgedRace,
}

#[derive(Clone)]
pub(super) struct HostilePeer {
    kind: ChainKind,
    peer: SimulatedPeer,
    description: Arc<str>,
}

impl HostilePeer {
    pub fn build_peer(&self, timing: Option<Timing>) -> (SimulatedPeer, PeerRole) {
        let peer = timing.into_iter().fold(self.peer.clone(), |peer, timing| timing.apply_to(peer));
        (peer, PeerRole::Hostile(self.description.clone(), timing))
    }
}

pub(super) struct HostilePool {
    pub seed: u64,
    supporter_count: Option<usize>,
    pub honest: Arc<Prover>,
    stored: StoredChain,
    peers: Vec<HostilePeer>,
    chains: Arc<KnownChains>,
}

/// Returns the chains of the peers that follow the protocol for them, each with its description.
fn draw_served_chains(honest: &Prover, random: &mut impl Rng) -> Vec<(ChainKind, Vec<Arc<Prover>>, String)> {
    let mut served = Vec::new();
    for _ in 0..FORK_COUNT {
        let depth = draw_log_uniform(random, 4..=20_000);
        let ratio = draw_element(random, &[0.56, 0.95, 1.05, 2.0]);
        let ratios = &[ratio, 3.0, 4.0, 5.0][..draw_element(random, &[1, 4])];
        let claims = ratios.iter().map(|ratio| build_false_claim(honest, depth, *ratio)).collect();
        served.push((
            ChainKind::FalseClaim,
            claims,
            format!("false claims depth={depth} work_ratios={ratios:?}"),
        ));

        let depth = draw_log_uniform(random, 40..=20_000);
        let block_count = depth * random.random_range(10..=60) / 100;
        let fork = build_branch(honest, honest.tip().height - depth, block_count, random.random());
        served.push((
            ChainKind::ValidFork,
            vec![fork],
            format!("valid fork depth={depth} blocks={block_count}"),
        ));
    }
    served.extend(
        build_forged_race(honest, 3000)
            .map(|tip| (ChainKind::ForgedRace, vec![tip], "forged race".to_owned())),
    );
    served
}

impl HostilePool {
    /// Mines every [`ChainKind`] against an honest chain of `block_count` blocks, at least [`SHORT_BLOCK_COUNT`].
    pub fn build(seed: u64, supporter_count: Option<usize>, block_count: u64) -> Self {
        let (honest, random) = (build_history(block_count, seed), &mut derive_random(seed, 0));
        let oracle = Oracle::new(&**honest.view());
        let variants =
            Strategy::ALL.iter().flat_map(|strategy| (0..SEEDS_PER_STRATEGY).map(|index| (*strategy, index)));
        let options = variants.map(|(strategy, index)| AdversaryOptions {
            fork_depth: draw_log_uniform(random, 100..=10_000),
            fault: (index % 2 == 0).then_some(Fault::None),
            ..AdversaryOptions::new(strategy, random.random())
        });
        let build_adversary = |options: AdversaryOptions| {
            (options.strategy, MeasuredAdversary::build(options, &honest, &oracle))
        };
        let adversaries: Vec<_> = Vec::from_iter(options).into_par_iter().map(build_adversary).collect();
        let (mut peers, mut chains) = (Vec::new(), KnownChains::default());
        for (strategy, hostile) in adversaries {
            hostile.insert_chains(&mut chains);
            let peer = SimulatedPeer::from_adversary(&hostile.adversary);
            peers.push(HostilePeer {
                kind: ChainKind::Strategy(strategy),
                peer,
                description: hostile.description,
            });
        }
        let mut insert_chain =
            |prover: &Arc<Prover>| chains.insert_chain(prover, oracle.measure_chain(&**prover.view()));
        insert_chain(&honest);
        for (kind, provers, description) in draw_served_chains(&honest, random) {
            provers.iter().for_each(&mut insert_chain);
            let peer = SimulatedPeer::from_prover_sequence(provers);
            peers.push(HostilePeer { kind, peer, description: description.into() });
        }
        let stored = build_stored_chain(&build_branch(&honest, block_count - OFFLINE_BLOCK_COUNT, 0, 0));
        Self { seed, supporter_count, honest, stored, peers, chains: Arc::new(chains) }
    }

    pub fn list_peers(&self, is_selected: impl Fn(ChainKind) -> bool) -> Vec<&HostilePeer> {
        self.peers.iter().filter(|peer| is_selected(peer.kind)).collect()
    }

    pub fn build_honest_peer(&self) -> (SimulatedPeer, PeerRole) {
        (SimulatedPeer::from_prover(&self.honest), PeerRole::new_honest(self.honest.tip()))
    }

    /// Returns a hostile peer that serves the honest chain.
    pub fn build_colluder(&self) -> (SimulatedPeer, PeerRole) {
        (SimulatedPeer::from_prover(&self.honest), PeerRole::Colluder(MachinePlan::new(self.honest.tip())))
    }

    /// Returns a sync of `list` by a new client, or by one that was offline for three days.
    pub fn draw_plan(&self, list: Vec<(SimulatedPeer, PeerRole)>, random: &mut impl Rng) -> SyncPlan {
        let (peers, roles) = list.into_iter().unzip();
        let stored = random.random_bool(0.5).then(|| self.stored.clone());
        let setup = SyncSetup { stored, seed: random.random(), ..SyncSetup::new(&self.honest, peers) };
        SyncPlan {
            setup: setup.with_supporter_count(self.supporter_count),
            roles,
            chains: self.chains.clone(),
        }
    }
}
