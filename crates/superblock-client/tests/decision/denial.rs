//! Peers without hash power that try to exhaust the deadline or the header budget.

use std::sync::Arc;

use superblock_proof::Prover;
use superblock_testkit::adversary::Action;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;
use superblock_testkit::chains::build_false_claim;
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

/// Returns a peer that claims `chains[i]` on its i-th connection, answers just in time, and closes the
/// connection when it is asked for a proof or a sample.
fn build_reconnecting_peer(chains: Vec<Arc<Prover>>) -> SimulatedPeer {
    let peer = SimulatedPeer::from_prover_sequence(chains).withhold_datagram_data();
    let peer = peer.alter_responses(|_, request, actions| {
        if is_sample_request(request) || matches!(request, Request::Proof { .. }) {
            vec![Action::Close]
        } else {
            actions
        }
    });
    let peer = peer.delay_messages(|message, _| {
        to_duration(if matches!(message, Request::Batch { tip: None, .. }) { 3300 } else { 4700 })
    });
    SimulatedPeer { round_trip: to_duration(50), ..peer }
}

/// Returns `count` false claims, each heavier than the one before.
fn list_rising_claims(depth: u64, count: u64) -> Vec<Arc<Prover>> {
    (0..count).map(|index| build_false_claim(&HONEST, depth + 100 * index, 2.0)).collect()
}

#[track_caller]
fn sync_with_honest_peers(hostile_peers: Vec<SimulatedPeer>, honest_count: usize) {
    let peers = [hostile_peers, list_peers(&HONEST, honest_count)].concat();
    for seed in 0..3 {
        let record = SyncSetup { seed, ..set_up_new_client(peers.clone()) }.run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 20_000);
    }
}

#[test]
fn impostors_that_reconnect_with_higher_claims_cost_less_than_20_s() {
    for hostile_count in [1, 2, 3, 7] {
        let build_peer = |index: u64| {
            build_reconnecting_peer(
                [vec![HONEST.clone()], list_rising_claims(3000 + 200 * index, 2)].concat(),
            )
        };
        sync_with_honest_peers((0..hostile_count).map(build_peer).collect(), 25);
    }
}

#[test]
fn slow_forgers_that_change_their_claims_cost_less_than_20_s() {
    for hostile_count in [1, 2, 3, 7] {
        let build_peer = |index: u64| build_reconnecting_peer(list_rising_claims(3000 + 300 * index, 3));
        sync_with_honest_peers((0..hostile_count).map(build_peer).collect(), 25);
    }
}

#[test]
fn new_claims_and_connections_buy_no_time() {
    let run_sync = |claim_count| {
        let peers =
            [vec![build_reconnecting_peer(list_rising_claims(3000, claim_count))], list_peers(&HONEST, 31)];
        set_up_new_client(peers.concat()).run_with_quorum(&HONEST)
    };
    let [one_claim, many_claims] = [1, 8].map(run_sync);
    [&one_claim, &many_claims].into_iter().for_each(assert_adopts_honest_tip);
    assert_ends_within(&many_claims, one_claim.elapsed.as_millis() as u64 + 500);
}

#[test]
fn one_peer_cannot_spend_the_deadline_on_a_400_ms_link() {
    for delay in [4400, 6000, 9000].map(to_duration) {
        let hostile =
            SimulatedPeer::from_prover_sequence(list_rising_claims(3000, 3)).withhold_datagram_data();
        let hostile =
            hostile.alter_responses(
                |_, request, actions| if is_sample_request(request) { vec![Action::Close] } else { actions },
            );
        let mut peers = [
            list_peers(&HONEST, 3),
            vec![hostile.delay_messages(move |_, _| delay)],
            list_peers(&HONEST, 28),
        ]
        .concat();
        peers.iter_mut().for_each(|peer| peer.round_trip = to_duration(400));
        let record = set_up_new_client(peers).run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 30_000);
    }
}

#[test]
fn unscreened_rivals_at_many_depths_do_not_exhaust_the_header_budget() {
    let (least_depth, greatest_depth) = (130.0, HONEST.tip().height as f64 * 0.99);
    let build_rival = |index| {
        let depth = least_depth * (greatest_depth / least_depth).powf(f64::from(index) / 6.0);
        SimulatedPeer::from_prover(&build_false_claim(&HONEST, depth as u64, 0.56))
    };
    sync_with_honest_peers((0..7).map(build_rival).collect(), 1);
}
