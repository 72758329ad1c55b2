//! Peers without hash power that try to exhaust the deadline or the header budget.

use std::{sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_testkit::{
    adversary::Action,
    simulator::{SimulatedPeer, SyncSetup, build_honest_actions},
};
use superblock_wire::Request;

use super::setup::*;
use crate::{
    fixture::{HONEST, assert_adopts_honest_tip},
    forgery::ForgedChain,
};

/// Returns a chain that forks `fork_depth` blocks deep, has one solved block, and commits to
/// `work_ratio` times the honest work after the fork point.
fn build_false_claim(fork_depth: u64, work_ratio: f64) -> Arc<Prover> {
    let fork = HONEST.view().read_record(HONEST.tip().height - fork_depth).unwrap().header;
    let work = fork.work + ((HONEST.tip().work - fork.work) as f64 * work_ratio) as u128;
    let mut chain = ForgedChain::new(fork.height);
    chain.append_padding((fork_depth / 2).min(300), 600, work);
    chain.mine_blocks(1);
    chain.into_prover()
}

fn has_samples(request: &Request) -> bool {
    matches!(request, Request::Opening(opening) if !opening.work_points.is_empty())
}

/// Returns a peer that claims `chains[i]` on its i-th connection and closes that connection when it is
/// asked for a proof or a sample. For a chain other than the honest one, it answers just in time.
fn build_reconnecting_peer(chains: Vec<Arc<Prover>>) -> SimulatedPeer {
    let peer = SimulatedPeer::from_function(move |context, request| {
        let chain = &chains[context.connection_index.min(chains.len() - 1)];
        let delay_milliseconds = match request {
            _ if chain.tip() == HONEST.tip() => 0,
            Request::Claim => 3200,
            _ => 2300,
        };
        let actions = if has_samples(request) || matches!(request, Request::Proof { .. }) {
            vec![Action::Close]
        } else {
            build_honest_actions(chain, true, request)
        };
        [vec![Action::Delay(Duration::from_millis(delay_milliseconds))], actions].concat()
    });
    SimulatedPeer { round_trip: Duration::from_millis(50), ..peer }
}

fn sync_with_honest_peers(hostile_peers: Vec<SimulatedPeer>, honest_count: usize) {
    let peers = [hostile_peers, vec![SimulatedPeer::from_prover(&HONEST); honest_count]].concat();
    for seed in 0..3 {
        assert_adopts_honest_tip(&SyncSetup { seed, ..set_up_sync(&HONEST, peers.clone()) }.run_sync());
    }
}

#[test]
fn impostors_that_reconnect_with_higher_claims_do_not_exhaust_the_deadline() {
    for hostile_count in [1, 2, 3, 7] {
        let build_peer = |index: u64| {
            let [second, third] =
                [0, 1].map(|offset| build_false_claim(3000 + 200 * index + 100 * offset, 2.0));
            build_reconnecting_peer(vec![HONEST.clone(), second, third])
        };
        sync_with_honest_peers((0..hostile_count).map(build_peer).collect(), 25);
    }
}

#[test]
fn slow_liars_that_change_their_claims_do_not_exhaust_the_deadline() {
    for hostile_count in [1, 2, 7] {
        let build_peer = |index: u64| {
            build_reconnecting_peer(
                (0..3).map(|offset| build_false_claim(3000 + 300 * index + 100 * offset, 2.0)).collect(),
            )
        };
        sync_with_honest_peers((0..hostile_count).map(build_peer).collect(), 25);
    }
}

#[test]
fn unscreened_rivals_at_many_depths_do_not_exhaust_the_header_budget() {
    let (least_depth, greatest_depth) = (130.0, HONEST.tip().height as f64 * 0.99);
    let build_rival = |index| {
        let depth = least_depth * (greatest_depth / least_depth).powf(f64::from(index) / 6.0);
        SimulatedPeer::from_prover(&build_false_claim(depth as u64, 0.56))
    };
    sync_with_honest_peers((0..7).map(build_rival).collect(), 1);
}
