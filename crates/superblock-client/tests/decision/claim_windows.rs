//! Who is asked, for how long, and how many must answer.

use std::time::Duration;

use superblock_client_core::sync::{PeerOutcome, UndecidedReason};
use superblock_simulator::SimulatedPeer;

use super::setup::*;
use crate::fixture::*;

#[test]
fn only_the_first_eight_peers_are_asked_while_all_answer() {
    for record in run_both_clients(list_peers(&HONEST, 40)) {
        assert_adopts_honest_tip(&record);
        assert!(record.peers[..8].iter().all(|peer| peer.claims.len() == 1));
        assert_eq!(record.count_asked_peers(), 8);
    }
}

#[test]
fn the_first_answers_do_not_decide_before_the_window_closes() {
    for index in [0, 7] {
        for start_time in [2000, 3900].map(to_duration) {
            let mut peers = list_peers(&LIGHTER, 40);
            peers[index] = start_late(&HONEST, start_time);
            run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
        }
    }
}

#[test]
fn a_replacement_has_a_whole_window_of_its_own() {
    let mut peers = [list_silent_peers(1), list_peers(&LIGHTER, 39)].concat();
    let asked_time = set_up_new_client(peers.clone()).run_sync().peers[8].asked_time.unwrap();
    peers[8] = start_late(&HONEST, asked_time + to_duration(3900));
    assert_adopts_honest_tip(&set_up_new_client(peers).run_sync());
}

#[test]
fn a_closed_port_is_retried_for_one_second() {
    for outage in [100, 400, 950].map(to_duration) {
        let peers = oppose_peer(SimulatedPeer::from_prover(&HONEST).add_outage(Duration::ZERO..outage), 39);
        assert_adopts_honest_tip(&set_up_new_client(peers).run_sync());
    }
}

#[test]
fn one_or_two_silent_peers_are_replaced_within_their_window() {
    for (peer, time_limit) in [(SimulatedPeer::new_silent(), 4400), (SimulatedPeer::new_unreachable(), 4400)]
    {
        for silent_count in [1, 2] {
            let peers = [vec![peer.clone(); silent_count], list_peers(&HONEST, 38)].concat();
            let record = set_up_new_client(peers).run_sync();
            assert_adopts_honest_tip(&record);
            assert_eq!(
                list_outcomes(&record),
                [vec![PeerOutcome::Silent; silent_count], vec![PeerOutcome::Agreed; 8]].concat()
            );
            assert_ends_within(&record, time_limit);
        }
    }
}

#[test]
fn three_silent_peers_widen_the_sample_to_32() {
    for (list_length, expected_count) in [(20, 20), (40, 32)] {
        for peer in [SimulatedPeer::new_silent(), SimulatedPeer::new_unreachable()] {
            let peers = [
                vec![peer; 3],
                list_peers(&LIGHTER, expected_count - 4),
                list_peers(&HONEST, list_length - expected_count + 1),
            ];
            let record = set_up_new_client(peers.concat()).run_sync();
            assert_adopts_honest_tip(&record);
            assert_eq!(record.count_asked_peers(), expected_count);
        }
    }
}

#[test]
fn seven_silent_peers_cost_one_window() {
    for peer in [SimulatedPeer::new_silent(), SimulatedPeer::new_unreachable()] {
        let record = set_up_new_client([vec![peer; 7], list_peers(&HONEST, 13)].concat()).run_sync();
        assert_adopts_honest_tip(&record);
        assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::Silent; 7]);
        // This is the ceiling of `links::seven_silent_peers_cost_less_than_5_s`.
        assert_ends_within(&record, if record.outcome.has_datagram_answer { 6000 } else { 5000 });
    }
}

#[test]
fn more_than_half_of_the_asked_peers_must_answer() {
    let set_up = |silent_count, list_length| {
        set_up_new_client(
            [list_silent_peers(silent_count), list_peers(&HONEST, list_length - silent_count)].concat(),
        )
    };
    for list_length in [8, 32] {
        assert_adopts_honest_tip(&set_up(list_length / 2 - 1, list_length).run_sync());
        let expected =
            UndecidedReason::TooFewPeers { completed_count: list_length / 2, tried_count: list_length };
        assert_eq!(
            assert_refuses(&set_up(list_length / 2, list_length).run_sync(), "too_few_peers"),
            &expected
        );
    }
    let mut setup = set_up(7, 8);
    setup.options.minimum_peers = Some(1);
    assert_adopts_honest_tip(&setup.run_sync());
}

#[test]
fn eight_complete_answers_are_no_quorum_among_many_silent_peers() {
    let peers = [list_peers(&LIGHTER, 5), list_silent_peers(20), list_peers(&LIGHTER, 7)].concat();
    assert_refuses(&set_up_new_client(peers).run_sync(), "too_few_peers");
}

#[test]
fn a_client_that_gets_no_answer_paces_its_requests() {
    let record = set_up_new_client(list_silent_peers(40)).run_sync();
    assert_refuses(&record, "no_verifiable_proof");
    let is_early = |time: Duration| time < WINDOW / 2;
    let early_count = record.peers.iter().filter(|peer| peer.asked_time.is_some_and(is_early)).count();
    assert!(early_count <= 12, "{early_count} peers were asked within 2 s");
}

#[test]
fn a_remembered_peer_has_its_whole_window_unless_12_others_support_the_tip() {
    for (round_trip, hostile_count) in [(100, 7), (100, 11), (600, 7), (1500, 11)] {
        let round_trip = to_duration(round_trip);
        let peer = SimulatedPeer { is_remembered: true, round_trip, ..SimulatedPeer::from_prover(&HONEST) };
        for others in [Vec::new(), list_silent_peers(4), list_peers(&build_fork(2000, 100), 4)] {
            let peers = [oppose_peer(peer.clone(), hostile_count), others].concat();
            run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
        }
    }
}

#[test]
fn a_remembered_peer_that_has_recovered_prevents_a_lighter_tip() {
    for (round_trip, hostile_count) in [(100, 7), (100, 19), (150, 7), (150, 19)] {
        let round_trip = to_duration(round_trip);
        let peer = SimulatedPeer { is_remembered: true, round_trip, ..SimulatedPeer::from_prover(&HONEST) };
        for setup in set_up_both_clients(oppose_peer(peer, hostile_count)) {
            assert_adopts_honest_tip(&setup.with_supporter_count(None).run_sync());
        }
    }
}

#[test]
fn skipped_peers_count_as_silent_in_the_supporter_quorum() {
    let remembered = SimulatedPeer { is_remembered: true, ..SimulatedPeer::from_prover(&HONEST) };
    let run_sync = |count| set_up_new_client([vec![remembered.clone(); count], list_peers(&LIGHTER, 12)].concat()).run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&run_sync(9));
    let record = run_sync(8);
    assert_adopts(&record, &LIGHTER);
    assert!(record.peers[..8].iter().all(|peer| peer.asked_time.is_none()));
}
