//! What only the datagram path has: lazily opened streams, the early peer and datagram faults.

use std::{sync::Arc, time::Duration};

use clap::ValueEnum;
use superblock_client::decision::PeerOutcome;
use superblock_testkit::{
    adversary::{Action, Adversary, AdversaryOptions, DatagramFault, Fault, Strategy},
    simulator::{
        DatagramService, SimulatedPeer, SyncRecord, SyncSetup, build_honest_actions, build_stored_chain,
    },
};
use superblock_wire::Request;

use crate::fixture::*;

/// Returns the records of a new and of a returning client.
fn run_both_clients(peers: Vec<SimulatedPeer>) -> [SyncRecord; 2] {
    [None, Some(build_stored_chain(&build_fork(1000, 0)))]
        .map(|stored| SyncSetup { stored, ..SyncSetup::new(&HONEST, peers.clone()) }.run_sync())
}

fn build_hostile_peer(options: AdversaryOptions) -> SimulatedPeer {
    let options = AdversaryOptions { fork_depth: FORK_DEPTH, fault: Some(Fault::None), ..options };
    SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap())
}

#[test]
fn agreeing_peers_cost_one_stream_and_two_round_trips() {
    for record in run_both_clients(list_peers(&HONEST, 20)) {
        assert_adopts(&record, &HONEST);
        let stream_counts: Vec<_> = record.peers[..8].iter().map(|peer| peer.stream_count).collect();
        assert_eq!(stream_counts, [1, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(record.outcome.round_trip_count, 2);
    }
}

#[test]
fn the_only_honest_peer_is_heard_without_udp_or_its_claimed_snapshot() {
    let services =
        [(DatagramService::Dropped, 1), (DatagramService::Refused, 1), (DatagramService::NotResumed, 2)];
    for (datagrams, expected_connection_count) in services {
        let mut peers = outnumber_honest_peer(SimulatedPeer::from_prover(&build_fork(500, 150)));
        peers[7].datagrams = datagrams;
        for record in run_both_clients(peers) {
            assert_adopts(&record, &HONEST);
            assert_eq!(record.outcome.peers[7].outcome, PeerOutcome::Agreed);
            assert_eq!(record.peers[7].connection_count, expected_connection_count);
        }
    }
}

#[test]
fn a_restart_between_the_claim_and_the_stream_is_no_wrong_reply() {
    let restart = Duration::from_millis(60)..Duration::from_millis(70);
    let mut peers = outnumber_honest_peer(SimulatedPeer::from_prover(&build_fork(500, 150)));
    peers[7] = SimulatedPeer::from_tip_change(&build_fork(6, 5), restart.start, &HONEST);
    peers[7].outages.push(restart);
    let record = SyncSetup::new(&HONEST, peers).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!((record.outcome.peers[7].outcome, record.peers[7].connection_count), (PeerOutcome::Agreed, 2));
}

#[test]
fn a_late_stream_has_time_for_the_rest_of_its_first_response() {
    let mut peers = list_peers(&build_fork(1, 0), 20);
    peers[7] = SimulatedPeer::from_function(|_, request| {
        let mut actions = build_honest_actions(&HONEST, true, request);
        if matches!(request, Request::Proof { .. }) {
            actions.insert(1, Action::Delay(Duration::from_millis(600)));
            actions.insert(0, Action::Delay(Duration::from_secs(2)));
        }
        actions
    });
    assert_adopts(&SyncSetup::new(&HONEST, peers).run_sync(), &HONEST);
}

#[test]
fn a_peer_that_drops_datagrams_has_the_whole_claim_timeout_over_tcp() {
    let mut peers = list_peers(&build_fork(500, 150), 20);
    peers[7] = SimulatedPeer {
        datagrams: DatagramService::Dropped,
        first_response_delay: Duration::from_millis(3200),
        ..SimulatedPeer::from_prover(&HONEST)
    };
    run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn hostile_peers_cannot_shorten_a_handshake_by_delaying_their_claims() {
    let build_peer = |prover, claim_ms, stream_ms| {
        SimulatedPeer::new(move |_| {
            let (prover, mut delays) = (Arc::clone(&prover), [claim_ms, stream_ms].into_iter());
            Box::new(move |request| {
                let delay = Action::Delay(Duration::from_millis(delays.next().unwrap_or(0)));
                [vec![delay], build_honest_actions(&prover, true, request)].concat()
            })
        })
    };
    let lighter = build_fork(500, 150);
    for hostile_delay_ms in [0, 1000, 3000] {
        for honest_index in [0, 7] {
            let mut peers = vec![build_peer(lighter.clone(), hostile_delay_ms, 0); 32];
            peers[honest_index] = build_peer(HONEST.clone(), 0, 3100);
            assert_adopts(&SyncSetup::new(&HONEST, peers).run_sync(), &HONEST);
        }
    }
}

#[test]
fn busy_peers_are_still_asked_and_the_admitting_peer_sends_the_update() {
    let busy =
        build_hostile_peer(AdversaryOptions { is_busy: true, ..AdversaryOptions::new(Strategy::Stale, 1) });
    let [_, record] = run_both_clients(outnumber_honest_peer(busy));
    assert_adopts(&record, &HONEST);
    assert!(matches!(record.peers[7].requests[0], Request::Update { .. }));
    assert!(record.peers[..7].iter().all(|peer| peer.requests[0] == Request::Claim));
}

#[test]
fn another_peer_admits_the_sync_while_a_distant_first_peer_is_silent() {
    let mut peers = list_peers(&HONEST, 20);
    peers[0].datagrams = DatagramService::Dropped;
    peers[0].round_trip = Duration::from_millis(400);
    peers[5].round_trip = Duration::from_millis(50);
    let [_, record] = run_both_clients(peers);
    assert_adopts(&record, &HONEST);
    assert!(matches!(record.peers[5].requests[0], Request::Update { .. }));
}

#[test]
fn one_busy_peer_delays_the_sync_for_all_rounds_unless_most_udp_ports_are_closed() {
    let options = AdversaryOptions { is_busy: true, ..AdversaryOptions::new(Strategy::Stale, 1) };
    for (datagrams, expected_seconds) in [(DatagramService::Dropped, 29), (DatagramService::Refused, 0)] {
        let mut peers = vec![SimulatedPeer { datagrams, ..SimulatedPeer::from_prover(&HONEST) }; 8];
        peers[0] = build_hostile_peer(options);
        let [_, record] = run_both_clients(peers);
        assert_adopts(&record, &HONEST);
        assert_eq!(record.elapsed.as_secs(), expected_seconds);
    }
}

#[test]
fn no_datagram_fault_prevents_the_honest_tip() {
    for strategy in [Strategy::InflatedWork, Strategy::NearClaim, Strategy::Impostor, Strategy::Stall] {
        for (&fault, seed) in DatagramFault::value_variants().iter().zip(0..) {
            let options =
                AdversaryOptions { datagram_fault: Some(fault), ..AdversaryOptions::new(strategy, seed) };
            let peers =
                [outnumber_honest_peer(build_hostile_peer(options)), list_peers(&HONEST, 12)].concat();
            for record in run_both_clients(peers) {
                let tip = record.outcome.result.map(|adopted| adopted.tip);
                assert_eq!(tip, Ok(HONEST.tip()), "{strategy} with {fault}");
                assert_eq!(record.outcome.peers[7].outcome, PeerOutcome::Agreed, "{strategy} with {fault}");
            }
        }
    }
}
