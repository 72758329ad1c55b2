//! Honest peers that mine, and hear of each other's blocks late, so that their tips are many siblings.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_proof::Prover;
use superblock_responder::TipSource;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::chains::{build_branch, build_stored_chain};
use superblock_wire::message::{ShortHash, shorten_hash};

use crate::fixture::*;

const PEER_COUNT: usize = 20;
const BLOCK_INTERVAL_MS: u64 = 250;
/// The time of mining before a sync starts.
const WARM_UP_MS: u64 = 5000;

/// The tips that a node has had, the current one last.
struct RetainedTips(Vec<Arc<Prover>>);

impl TipSource for RetainedTips {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.0[self.0.len() - 1].clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        self.0.iter().find(|prover| shorten_hash(&prover.tip().hash) == *tip).cloned()
    }
}

/// Returns the tips among `arrivals` that a node has switched to by `time_ms`.
fn select_tips(arrivals: &[(u64, Arc<Prover>)], time_ms: u64) -> RetainedTips {
    let mut tips = vec![HONEST.clone()];
    for (_, prover) in arrivals.iter().filter(|(time, _)| *time <= time_ms) {
        if prover.tip().work > tips[tips.len() - 1].tip().work {
            tips.push(prover.clone());
        }
    }
    RetainedTips(tips)
}

/// Each block reaches each other peer within `maximum_lag_ms`, and each answer takes up to `jitter` longer.
fn draw_miners(maximum_lag_ms: u64, jitter: Duration, random: &mut StdRng) -> Vec<SimulatedPeer> {
    let mut arrivals = vec![Vec::new(); PEER_COUNT];
    for time in (0..80).map(|index| index * BLOCK_INTERVAL_MS) {
        let miner = random.random_range(0..PEER_COUNT);
        let parent = select_tips(&arrivals[miner], time).get_current_prover();
        let block = build_branch(&parent, parent.tip().height, 1, random.random());
        for (peer, arrivals) in arrivals.iter_mut().enumerate() {
            let lag = if peer == miner { 0 } else { random.random_range(0..maximum_lag_ms) };
            arrivals.push((time + lag, block.clone()));
            arrivals.sort_by_key(|(time, _)| *time);
        }
    }
    let create_peer = |arrivals: Vec<_>| {
        let peer = SimulatedPeer::from_source(move |context| {
            select_tips(&arrivals, WARM_UP_MS + context.now.as_millis() as u64)
        });
        SimulatedPeer { jitter, ..peer }
    };
    arrivals.into_iter().map(create_peer).collect()
}

#[test]
fn slow_peers_on_sibling_tips_cause_no_refusal_after_a_close_race_with_the_stored_chain() {
    let stored = build_stored_chain(&build_fork(3000, 2730));
    for (maximum_lag_ms, jitter_ms) in [(1500, 300), (1500, 1000), (5000, 300)] {
        let find_refusal = |seed| {
            let peers = draw_miners(maximum_lag_ms, to_duration(jitter_ms), &mut StdRng::seed_from_u64(seed));
            let setup = SyncSetup { seed, stored: Some(stored.clone()), ..create_setup(&HONEST, peers) };
            Some((seed, setup.run_sync().outcome.result.err()?.get_code()))
        };
        let refusals = Vec::from_iter((0..100).filter_map(find_refusal));
        assert_eq!(refusals, [], "maximum_lag_ms {maximum_lag_ms}, jitter_ms {jitter_ms}");
    }
}
