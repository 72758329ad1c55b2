//! Schedules in which a lighter fork competes with an honest peer that answers.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::Action,
    chains::{build_branch, build_false_claim, build_stored_chain},
};
use superblock_wire::Request;

use crate::fixture::*;

fn set_up_returning_client(peers: Vec<SimulatedPeer>) -> SyncSetup {
    SyncSetup { stored: Some(build_stored_chain(&build_fork(4320, 0))), ..create_setup(&HONEST, peers) }
}

fn run_returning_client(peers: Vec<SimulatedPeer>) -> SyncRecord {
    set_up_returning_client(peers).run_sync()
}

#[test]
fn the_lighter_forks_of_these_tests_win_without_an_honest_peer() {
    for fork in [LIGHTER.clone(), build_fork(20, 9), build_fork(6, 5), build_fork(2, 1)] {
        assert_adopts(&run_returning_client(list_peers(&fork, 8)), &fork);
    }
}

#[test]
fn a_distant_current_replica_has_a_whole_window_after_a_lagging_one() {
    let behind = build_fork(2000, 0);
    for first in [SimulatedPeer::from_syncing_prover(&behind), SimulatedPeer::from_prover(&behind)] {
        for round_trip in [600, 3300].map(to_duration) {
            let replicas = vec![SimulatedPeer { round_trip, ..SimulatedPeer::from_prover(&HONEST) }];
            assert_adopts_honest_tip(&run_returning_client(oppose_peer(
                SimulatedPeer { replicas, ..first.clone() },
                7,
            )));
        }
    }
}

#[test]
fn the_claimants_of_an_overruled_tip_do_not_support_a_shallow_fork() {
    let fork = list_peers(&build_fork(20, 9), 1);
    assert_adopts_honest_tip(&run_returning_client(
        [fork.clone(), vec![delay_rounds(&HONEST, to_duration(8000)); 23]].concat(),
    ));
    assert_blocked_by(&run_returning_client([fork, vec![stop_after_claim(&HONEST); 23]].concat()), 1..24);
}

#[test]
fn support_from_before_a_reorg_overrules_no_claim_of_the_new_branch() {
    let abandoned = build_fork(6, 5);
    // These peers are overloaded from the reorg on, so nobody serves the new branch.
    let moved = SimulatedPeer::from_tip_change(&abandoned, to_duration(3000), &HONEST)
        .withhold_data_from(to_duration(3000));
    let run_sync = |moved_count| {
        set_up_returning_client(
            [
                vec![stop_after_claim(&HONEST)],
                vec![moved.clone(); moved_count],
                list_peers(&abandoned, 19 - moved_count),
            ]
            .concat(),
        )
        .run_with_quorum(&HONEST)
    };
    assert_adopts(&run_sync(0), &abandoned);
    assert_blocked_by(&run_sync(8), 0..9);
}

#[test]
fn blocks_that_arrive_during_a_stall_need_no_second_audit() {
    let extension = build_branch(&HONEST, HONEST_HEIGHT, 5, 1);
    let honest = SimulatedPeer::from_tip_change(&HONEST, to_duration(4000), &extension);
    let hostile =
        vec![stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)), SimulatedPeer::from_prover(&LIGHTER)];
    let record = set_up_returning_client([hostile, vec![honest; 18]].concat()).run_with_quorum(&extension);
    assert_adopts(&record, &extension);
    assert_eq!(record.outcome.peers[2].sample_count, 0);
}

/// Returns an honest peer that closes the connection of its first request for the proof.
fn reset_first_download(delay: Duration) -> SimulatedPeer {
    let is_first = AtomicBool::new(true);
    SimulatedPeer::from_prover(&HONEST).withhold_datagram_data().alter_responses(
        move |_, request, mut actions| {
            if matches!(request, Request::Proof { .. }) {
                actions.insert(
                    0,
                    if is_first.swap(false, Ordering::Relaxed) {
                        Action::Close
                    } else {
                        Action::Delay(delay)
                    },
                );
            }
            actions
        },
    )
}

/// Returns a claimant of the honest tip that sends a valid segment at each `interval`, and garbage for the last.
fn drip_segments(interval: Duration) -> SimulatedPeer {
    SimulatedPeer::from_prover(&HONEST).withhold_datagram_data().alter_responses(
        move |_, request, mut actions| match request {
            Request::Proof { .. } => {
                *actions.last_mut().unwrap() = Action::Send(vec![0xff]);
                actions.into_iter().flat_map(|action| [Action::Delay(interval), action]).collect()
            }
            Request::Opening(_) => vec![Action::StaySilent],
            _ => actions,
        },
    )
}

#[test]
fn an_impostor_that_drips_segments_takes_no_time_from_a_claimant_that_was_reset() {
    for (round_trip, delay) in [(100, 3500), (200, 2000), (280, 0), (400, 0)] {
        for interval in [2, 4, 20].map(|factor| to_duration(factor * round_trip - 15)) {
            let mut peers = oppose_peer(reset_first_download(to_duration(delay)), 13);
            peers[1] = drip_segments(interval);
            peers.iter_mut().for_each(|peer| peer.round_trip = to_duration(round_trip));
            assert_adopts_honest_tip(&create_setup(&HONEST, peers).run_sync());
        }
    }
}

#[test]
fn an_honest_peer_whose_connect_and_answers_each_take_2600_ms_wins_against_12() {
    for blocks_udp in [false, true] {
        let distant = SimulatedPeer { round_trip: to_duration(2700), ..SimulatedPeer::from_prover(&HONEST) };
        assert_adopts_honest_tip(
            &SyncSetup { blocks_udp, ..create_setup(&HONEST, oppose_peer(distant, 12)) }.run_sync(),
        );
    }
}

#[test]
fn an_honest_peer_wins_against_12_on_a_link_that_resets_half_of_all_connections() {
    let mut reset_count = 0;
    for seed in 0..100 {
        let setup = create_setup(&HONEST, oppose_peer(SimulatedPeer::from_prover(&HONEST), 12));
        let record = SyncSetup { seed, blocks_udp: true, reset_probability: 0.5, ..setup }.run_sync();
        assert_adopts_honest_tip(&record);
        reset_count += record.peers[0].link_reset_count;
    }
    assert!(reset_count >= 50, "reset_count is {reset_count}");
}

/// The balancer gives the datagrams and the first connection to a machine on the fork.
#[test]
#[should_panic(expected = "K6: ")]
fn a_heavier_machine_behind_the_same_address_is_heard() {
    let balancer = SimulatedPeer::from_prover_sequence(vec![LIGHTER.clone(), HONEST.clone()]);
    let result = create_setup(&HONEST, oppose_peer(balancer, 7)).run_sync().outcome.result;
    assert!(
        result.map(|chain| chain.tip()) != Ok(LIGHTER.tip()),
        "K6: the sync has not heard the heavier machine"
    );
}
