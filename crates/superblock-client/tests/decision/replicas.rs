//! Peers on several machines, and peers that the client remembers as silent.

use superblock_testkit::adversary::RelayFault;
use superblock_simulator::SimulatedPeer;

use super::setup::*;
use crate::fixture::*;

fn add_replica(first: SimulatedPeer, second: SimulatedPeer) -> SimulatedPeer {
    SimulatedPeer { replicas: vec![second], ..first }
}

#[test]
fn a_dead_replica_costs_one_hedge() {
    for dead in [SimulatedPeer::new_silent(), SimulatedPeer::new_unreachable()] {
        let peer = add_replica(dead, SimulatedPeer::from_prover(&HONEST));
        for record in run_both_with_quorum([vec![peer], list_peers(&HONEST, 19)].concat()) {
            assert_adopts_honest_tip(&record);
            assert_eq!(record.outcome.peers[0].replica, 1);
            assert_ends_within(&record, 1000);
        }
    }
}

#[test]
fn dead_first_addresses_need_no_backoff_although_sources_omit_their_peers() {
    let live = SimulatedPeer { relay_fault: RelayFault::OmitAll, ..SimulatedPeer::from_prover(&HONEST) };
    for record in run_both_with_quorum(vec![add_replica(SimulatedPeer::new_silent(), live); 8]) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 2000);
    }
}

#[test]
fn another_replica_is_asked_after_an_unready_or_lighter_answer() {
    let behind = build_fork(2000, 0);
    for first in [SimulatedPeer::from_syncing_prover(&behind), SimulatedPeer::from_prover(&behind)] {
        let peers = oppose_peer(add_replica(first, SimulatedPeer::from_prover(&HONEST)), 7);
        run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
    }
}

#[test]
fn another_replica_serves_the_claim_of_one_that_fails() {
    let peers = oppose_peer(add_replica(stop_after_claim(&HONEST), SimulatedPeer::from_prover(&HONEST)), 31);
    run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn replicas_count_once_in_every_quorum() {
    let replicated =
        SimulatedPeer { replicas: list_peers(&LIGHTER, 3), ..SimulatedPeer::from_prover(&LIGHTER) };
    let set_up = |others| set_up_new_client([others, vec![replicated.clone(); 4]].concat());
    assert_blocked_by(&set_up(vec![stop_after_claim(&HONEST)]).run_sync(), [0]);
    assert_refuses(&set_up(list_silent_peers(4)).run_sync(), "too_few_peers");
}

#[test]
fn a_remembered_peer_is_skipped_for_12_supporters() {
    let remembered = SimulatedPeer { is_remembered: true, ..SimulatedPeer::new_silent() };
    let record = set_up_new_client([vec![remembered], list_peers(&HONEST, 19)].concat()).run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    assert_eq!(record.count_asked_peers(), 12);
    assert_ends_within(&record, 500);
}

#[test]
fn the_claim_of_a_remembered_peer_stands() {
    let set_up = |peer| set_up_new_client(oppose_peer(SimulatedPeer { is_remembered: true, ..peer }, 11));
    assert_adopts_honest_tip(&set_up(SimulatedPeer::from_prover(&HONEST)).run_sync());
    assert_blocked_by(&set_up(stop_after_claim(&HONEST)).run_sync(), [0]);
}

#[test]
fn further_addresses_take_no_time_from_a_machine_that_meets_its_timeouts() {
    let distant = SimulatedPeer { round_trip: to_duration(450), ..SimulatedPeer::from_prover(&HONEST) };
    for machine in [distant, delay_rounds(&HONEST, to_duration(1000)), delay_rounds(&HONEST, to_duration(4300))] {
        for replicas in [list_silent_peers(1), list_silent_peers(3), vec![machine.clone()]] {
            for record in run_both_clients(oppose_peer(SimulatedPeer { replicas, ..machine.clone() }, 19)) { assert_adopts_honest_tip(&record); }
        }
    }
}

#[test]
fn the_heaviest_replica_is_heard_after_any_number_of_lagging_ones() {
    let lagging = (0..6).map(|index| SimulatedPeer::from_prover(&build_fork(1600 - 100 * index, 0)));
    let mut replicas: Vec<_> = lagging.chain(list_peers(&HONEST, 1)).collect();
    let first = replicas.remove(0);
    let record = set_up_new_client(oppose_peer(SimulatedPeer { replicas, ..first }, 7)).run_sync();
    let is_heard = record.peers[0].claims.iter().any(|delivered| delivered.claim.tip == *HONEST.sealed_tip());
    assert!(is_heard, "{:?}", record.peers[0].claims);
    assert_adopts_honest_tip(&record);
}

#[test]
fn a_ready_replica_vouches_for_the_tip_of_an_unready_one() {
    let peer = add_replica(SimulatedPeer::from_syncing_prover(&HONEST), SimulatedPeer::from_prover(&HONEST));
    assert_adopts_honest_tip(&set_up_new_client(vec![peer; 8]).run_sync());
}

#[test]
fn a_dead_replica_does_not_take_the_retry_after_a_reset() {
    for time in (0..1500).step_by(50).map(|offset| CLAIMED_TIME + to_duration(offset)) {
        let machine = delay_rounds(&HONEST, to_duration(200)).add_outage(time..time);
        let peers = oppose_peer(add_replica(machine, SimulatedPeer::new_silent()), 19);
        run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
    }
}

#[test]
fn a_round_returns_from_a_dead_replica_after_any_interruption() {
    for round_trip in [100, 230, 300].map(to_duration) {
        for time in (600..2000).step_by(100).map(to_duration) {
            let machine = SimulatedPeer { round_trip, ..delay_rounds(&HONEST, to_duration(400)) };
            for outage in [time..time, time..time + to_duration(500)] {
                let peer = add_replica(machine.clone().add_outage(outage), SimulatedPeer::new_silent());
                let late_rival = start_late(&build_fork(500, 100), time);
                let peers = [vec![peer, late_rival], list_peers(&LIGHTER, 19)].concat();
                assert_adopts_honest_tip(&set_up_new_client(peers).run_sync());
            }
        }
    }
}
