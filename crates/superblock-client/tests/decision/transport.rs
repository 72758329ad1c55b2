//! What only the datagram path and the proxy have.

use clap::ValueEnum;
use superblock_client_core::sync::{PeerOutcome, Transport};
use superblock_simulator::{DatagramService, SimulatedPeer, SyncSetup};
use superblock_testkit::adversary::{Action, Adversary, AdversaryOptions, DatagramFault, Fault, Strategy};
use superblock_wire::Request;

use crate::{
    datagrams::setup::{run_both_clients, run_both_with_quorum, set_up_both_clients},
    fixture::*,
};

#[test]
fn agreeing_peers_cost_no_stream_and_at_most_two_round_trips() {
    for record in run_both_clients(list_peers(&HONEST, 20)) {
        assert_adopts_honest_tip(&record);
        assert!(record.peers.iter().all(|peer| peer.connection_count == 0));
        assert_ends_within(&record, 220);
    }
}

#[test]
fn the_only_honest_peer_is_heard_without_udp_or_its_signing_key() {
    let honest = SimulatedPeer::from_prover(&HONEST);
    for peer in [
        SimulatedPeer { datagrams: DatagramService::Dropped, ..honest.clone() },
        SimulatedPeer { datagrams: DatagramService::Refused, ..honest.clone() },
        SimulatedPeer { is_signing_key_known: false, ..honest.clone() },
        honest.withhold_datagram_data(),
    ] {
        for record in run_both_clients(oppose_peer(peer, 7)) {
            assert_adopts_honest_tip(&record);
            assert_eq!(
                (record.outcome.peers[0].outcome, record.peers[0].connection_count),
                (PeerOutcome::Agreed, 1)
            );
        }
    }
}

#[test]
fn a_client_whose_network_blocks_udp_syncs_within_two_seconds() {
    for setup in set_up_both_clients(list_peers(&HONEST, 20)) {
        let record = SyncSetup { blocks_udp: true, ..setup }.run_sync();
        assert_adopts_honest_tip(&record);
        assert!(!record.outcome.has_datagram_answer);
        assert_ends_within(&record, 2000);
    }
}

#[test]
fn lost_datagrams_are_retransmitted_within_the_window() {
    let lossy = SimulatedPeer::from_prover(&HONEST)
        .alter_datagrams(|context, _, actions| if context.index < 2 { Vec::new() } else { actions });
    let peers = [list_peers(&build_fork(1, 0), 7), vec![SimulatedPeer { accepts_streams: false, ..lossy }]];
    for record in run_both_clients(peers.concat()) {
        assert_adopts_honest_tip(&record);
        assert!(record.peers[7].claims[0].time < WINDOW);
    }
}

#[test]
fn a_peer_that_drops_datagrams_has_the_rest_of_its_window_over_tcp() {
    let peer =
        SimulatedPeer { datagrams: DatagramService::Dropped, ..start_late(&HONEST, to_duration(3900)) };
    run_both_clients(oppose_peer(peer, 31)).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_late_stream_has_time_for_the_rest_of_its_first_response() {
    let peer = SimulatedPeer::from_prover(&HONEST).withhold_datagram_data().alter_responses(
        |_, request, mut actions| {
            if matches!(request, Request::Proof { .. }) {
                actions.insert(1, Action::Delay(to_duration(600)));
                actions.insert(0, Action::Delay(to_duration(4000)));
            }
            actions
        },
    );
    let peers = [vec![peer], list_peers(&build_fork(5, 4), 19)].concat();
    assert_adopts_honest_tip(&create_setup(&HONEST, peers).run_sync());
}

#[test]
fn timeouts_scale_with_a_proxy() {
    let mut peers = oppose_peer(SimulatedPeer::from_prover(&HONEST), 31);
    peers.iter_mut().for_each(|peer| peer.round_trip = to_duration(1500));
    peers[0] = peers[0].clone().add_pause(to_duration(0)..to_duration(8000));
    let mut setup = create_setup(&HONEST, peers);
    (setup.options.transport, setup.options.deadline) = (Transport::Proxy, to_duration(120_000));
    let record = setup.run_sync();
    assert_adopts_honest_tip(&record);
    assert!(record.peers.iter().all(|peer| peer.datagrams.is_empty()));
}

#[test]
fn no_datagram_fault_prevents_the_honest_tip() {
    for strategy in [Strategy::InflatedWork, Strategy::NearClaim, Strategy::Impostor, Strategy::Stall] {
        for (&fault, seed) in DatagramFault::value_variants().iter().zip(0..) {
            let options = AdversaryOptions {
                fork_depth: FORK_DEPTH,
                fault: Some(Fault::None),
                datagram_fault: Some(fault),
                ..AdversaryOptions::new(strategy, seed)
            };
            let peer =
                SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap());
            for record in
                run_both_with_quorum([outnumber_honest_peer(peer), list_peers(&HONEST, 12)].concat())
            {
                let tip = record.outcome.result.map(|adopted| adopted.tip());
                assert_eq!(tip, Ok(HONEST.tip()), "{strategy} with {fault}");
                assert_eq!(record.outcome.peers[7].outcome, PeerOutcome::Agreed, "{strategy} with {fault}");
            }
        }
    }
}

#[test]
fn two_claims_of_one_peer_do_not_use_up_each_others_timeout() {
    // A block arrives between a datagram and its retransmission, and both are answered.
    let parent = build_fork(1, 0);
    let peer = SimulatedPeer::from_tip_change(&parent, to_duration(500), &HONEST).withhold_datagram_data();
    for delay in (2000..4500).step_by(400).map(to_duration) {
        let peer = SimulatedPeer {
            response_delay: to_duration(250),
            ..peer.clone().delay_messages(move |_, _| delay)
        };
        let record = create_setup(&HONEST, oppose_peer(peer, 19)).run_sync();
        assert_ne!(record.peers[0].claims[0].claim, record.peers[0].claims[1].claim);
        if !record.outcome.result.as_ref().is_ok_and(|adopted| adopted.tip() == parent.tip()) {
            assert_adopts_honest_tip(&record);
        }
    }
}

#[test]
fn a_claim_that_crosses_the_fallback_to_noise_leaves_the_first_round_its_timeout() {
    for claim_delay in (0..1500).step_by(100).map(to_duration) {
        let peer = SimulatedPeer::from_prover(&HONEST)
            .withhold_datagram_data()
            .delay_messages(|_, _| to_duration(3000));
        let peer =
            peer.alter_datagrams(move |_, _, actions| [vec![Action::Delay(claim_delay)], actions].concat());
        run_both_clients(oppose_peer(peer, 19)).iter().for_each(assert_adopts_honest_tip);
    }
}

#[test]
fn pacing_withholds_no_second_connection_within_the_window() {
    let (honest, reset_time) = (SimulatedPeer::from_prover(&HONEST), to_duration(420));
    for peer in [
        SimulatedPeer { replicas: vec![honest.clone()], ..SimulatedPeer::new_silent() },
        SimulatedPeer { outages: vec![reset_time..reset_time], ..honest },
    ] {
        for response_delay in [0, 300, 550, 900].map(to_duration) {
            let hostile = SimulatedPeer { response_delay, ..SimulatedPeer::from_prover(&LIGHTER) };
            for setup in set_up_both_clients([vec![peer.clone()], vec![hostile; 7]].concat()) {
                assert_adopts_honest_tip(&SyncSetup { blocks_udp: true, ..setup }.run_sync());
            }
        }
    }
}

#[test]
fn a_timely_answer_to_a_repeated_request_has_its_own_timeout() {
    // The first datagram is answered with the old tip, and the third, after the first window, with the new one.
    let peer = SimulatedPeer::from_tip_change(&LIGHTER, to_duration(100), &HONEST)
        .withhold_datagram_data()
        .alter_datagrams(|context, _, actions| match context.index {
            0 => [vec![Action::Delay(to_duration(3000))], actions].concat(),
            2 => [vec![Action::Delay(to_duration(3700))], actions].concat(),
            _ => Vec::new(),
        })
        .delay_messages(|message, _| {
            to_duration(if matches!(message, Request::Batch { tip: None, .. }) { 60_000 } else { 1000 })
        });
    let peers = [oppose_peer(peer, 7), list_silent_peers(1), list_peers(&LIGHTER, 11)].concat();
    assert_adopts_honest_tip(&create_setup(&HONEST, peers).run_sync());
}

/// A connection's reader can stop at what it requested, but a datagram has used the link before the client can discard it.
#[test]
#[should_panic(expected = "T13: unrequested datagrams exceed 100 KB")]
fn the_client_reads_only_what_it_requested() {
    let byte_count = crate::streams::limits::measure_flooded_sync(|peer| peer);
    assert!(byte_count < 100_000, "{byte_count}");
    let byte_count = crate::datagrams::limits::measure_flooded_sync(|peer| peer);
    assert!(byte_count < 500_000, "byte_count is {byte_count}, above its ceiling");
    assert!(byte_count < 100_000, "T13: unrequested datagrams exceed 100 KB: {byte_count}");
}
