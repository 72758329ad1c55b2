//! Replicas, and the memory of silent, overruled and wrong peers.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use superblock_client::{PeerOutcome, SyncReport};
use superblock_wire::Request;
use superblock_wire::datagram::DatagramRequest;

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);
const DAY_SECONDS: i64 = 86_400;

/// Opens the state file anew for each sync.
async fn sync_repeatedly(network: &TestNetwork, sync_count: usize) -> Vec<SyncReport> {
    let mut reports = Vec::new();
    for _ in 0..sync_count {
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert_eq!(report.result.as_ref().map(|verified| verified.tip.height), Ok(TIP_HEIGHT), "{report:?}");
        reports.push(report);
    }
    reports
}

fn count_slow_syncs(reports: &[SyncReport]) -> usize {
    reports.iter().filter(|report| report.elapsed >= Duration::from_secs(1)).count()
}

/// Makes `peer` claim more work and serve nothing.
fn stall_heavier_claim(peer: &MockPeer) {
    peer.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 100, TIP_HEIGHT + 100)));
    peer.set_behavior(|request| match request {
        Request::Claim | Request::Details => Reaction::Answer,
        _ => Reaction::Ignore,
    });
    peer.set_datagram_filter(|_, reply| Some(remove_stripe(&reply)));
}

#[tokio::test(start_paused = true)]
async fn dead_replica_costs_one_hedge_and_a_key_counts_once() {
    let mut network = TestNetwork::new(8).with_quorum();
    (0..8).for_each(|index| network.add_replica(index));
    network.disable_relays();
    network.set_round_trip(ROUND_TRIP);
    network.peers[..4].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
    let count_hellos = || {
        network
            .list_datagrams()
            .iter()
            .filter(|request| matches!(request, DatagramRequest::Hello { .. }))
            .count() as u32
    };
    for _ in 0..10 {
        let (earlier_count, report) = (count_hellos(), sync_repeatedly(&network, 1).await.remove(0));
        assert_eq!(
            report.peers.iter().map(|peer| peer.outcome).collect::<Vec<_>>(),
            [PeerOutcome::Agreed; 8]
        );
        assert!(report.peers.iter().all(|peer| peer.peer.port > 4), "{report:?}");
        // The pauses between silent hellos double, and the third step sends two, and the fourth three.
        let hello_duration =
            [1, 7, 19, 19, 43, 43, 43][(count_hellos() - earlier_count - 1) as usize] * ROUND_TRIP;
        assert!(report.elapsed <= hello_duration + 6 * ROUND_TRIP, "{:?}", report.elapsed);
    }
    network.assert_default_syncs_are_safe(0).await;
}

#[tokio::test(start_paused = true)]
async fn payment_request_moves_to_another_replica() {
    for reaction in [|| Reaction::Disconnect, || Reaction::Ignore] {
        let mut network = TestNetwork::new(1);
        network.add_replica(0);
        network.peers[0].set_behavior(move |request| match request {
            Request::Inclusion { .. } => reaction(),
            _ => Reaction::Answer,
        });
        for _ in 0..16 {
            let report =
                network.open_client().confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await;
            assert!(report.unwrap().confirmation.is_some());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dead_peer_is_waited_for_once_and_again_when_its_fault_has_expired() {
    let network = TestNetwork::new(13).with_quorum();
    network.set_round_trip(ROUND_TRIP);
    network.peers[0].set_behavior(|_| Reaction::Ignore);
    network.clock.offset_seconds.store(-DAY_SECONDS / 2, Ordering::Relaxed);
    assert_eq!(count_slow_syncs(&sync_repeatedly(&network, 30).await), 1);
    network.clock.offset_seconds.store(DAY_SECONDS / 2, Ordering::Relaxed);
    assert_eq!(count_slow_syncs(&sync_repeatedly(&network, 30).await), 1);
    network.assert_default_syncs_are_safe(0).await;
}

#[tokio::test(start_paused = true)]
async fn stallers_are_overruled_and_then_not_waited_for() {
    let network = TestNetwork::new(20).with_quorum();
    network.set_round_trip(ROUND_TRIP);
    network.peers[..7].iter().for_each(|peer| stall_heavier_claim(peer));
    let reports = sync_repeatedly(&network, 20).await;
    assert_eq!(
        count_slow_syncs(&reports),
        1,
        "{:?}",
        reports.iter().map(|report| report.elapsed).collect::<Vec<_>>()
    );
    network.assert_default_syncs_are_safe(7).await;
}

#[tokio::test(start_paused = true)]
async fn refusal_names_the_stallers_and_remembers_nobody() {
    for network in TestNetwork::create_twins(|| TestNetwork::new(8)) {
        stall_heavier_claim(&network.peers[2]);
        for _ in 0..2 {
            let json = serde_json::to_value(network.open_client().sync(TIMEOUT).await.unwrap()).unwrap();
            assert_eq!(json["reason"], "silent_higher_claim");
            assert_eq!(json["stalled_peers"], serde_json::json!([network.network_file.peers[2]]));
            assert!(json["message"].as_str().unwrap().ends_with("; stalled: 127.0.0.1:3"), "{json}");
            assert!(json["elapsed_ms"].as_f64().unwrap() >= 5000.0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn peer_whose_key_was_replaced_gets_few_connections_in_a_sync() {
    // An exponential backoff from 100 ms makes 6 attempts in the 4 s for which a sync waits. The peer may be the first entry too.
    const MAXIMUM_CONNECTION_COUNT: u64 = 8;
    for build_options in TRANSPORTS {
        let mut network = TestNetwork::new(8);
        network.peers[0] = Arc::new(MockPeer::new(100, &build_main_prover(TIP_HEIGHT)));
        network.set_round_trip(Duration::from_millis(1));
        expect_verified(&network.open_with_options(build_options(&network))).await;
        let connection_count = network.peers[0].connection_count.load(Ordering::Relaxed);
        assert!(
            connection_count <= MAXIMUM_CONNECTION_COUNT,
            "T14: {connection_count} connections in one sync"
        );
    }
}
