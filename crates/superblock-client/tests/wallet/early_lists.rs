//! A list that an entry names, and that a wallet without monitors fetches before its draw.

use std::time::Duration;

use superblock_client::{Client, Transport};
use superblock_wire::{Request, datagram::DatagramRequest};

use crate::{
    peer_list::{ListedNetwork, PUBLISHER_KEY_BYTE},
    support::*,
};

#[tokio::test(start_paused = true)]
async fn delisted_staller_blocks_no_call_even_as_its_entry() {
    for _ in 0..48 {
        let listed = ListedNetwork::new_with_hellos(8);
        listed.publish_list(5, 1..9);
        let staller = &listed.network.peers[0];
        staller.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 500, TIP_HEIGHT + 500)));
        staller.set_behavior(|request| match request {
            Request::Claim | Request::Details => Reaction::Answer,
            _ => Reaction::Ignore,
        });
        assert!(listed.expect_peers(1..9).await < Duration::from_secs(1));
        assert!(
            staller
                .datagrams
                .lock()
                .unwrap()
                .iter()
                .all(|request| matches!(request, DatagramRequest::Hello { .. }))
        );
        assert!(listed.expect_peers(1..9).await < Duration::from_millis(300));
        assert_eq!(listed.network.count_connections(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn delisted_staller_blocks_no_call_without_udp() {
    for (transport, round_trip_ms) in
        [(Transport::Streams, 100), (Transport::Proxy, 100), (Transport::Proxy, 1500)].repeat(16)
    {
        let listed = ListedNetwork::new_with_hellos(8);
        listed.network.set_round_trip(Duration::from_millis(round_trip_ms));
        listed.publish_list(5, 1..9);
        let staller = &listed.network.peers[0];
        staller.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 500, TIP_HEIGHT + 500)));
        staller.set_behavior(|request| match request {
            Request::Claim | Request::Details => Reaction::Answer,
            _ => Reaction::Ignore,
        });
        let mut options = listed.network.build_tcp_options();
        options.sync.transport = transport;
        let report = listed.network.open_with_options(options).sync(TIMEOUT).await.unwrap();
        assert!(
            report.result.is_ok() && report.list_version == 5,
            "{transport:?}, {round_trip_ms} ms: {report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_live_peer_of_twenty_is_enough_within_one_call() {
    for _ in 0..8 {
        let listed = ListedNetwork::new_with_hellos(20);
        listed.publish_list(5, 20..28);
        listed.stop_peers(1..20);
        listed.expect_peers(20..28).await;
    }
}

/// The honest peer is healthy, slow, or has no UDP.
#[tokio::test(start_paused = true)]
async fn one_honest_peer_prevents_the_superseded_list_of_an_entry() {
    let faults: [fn(&MockPeer); 3] = [
        |_| (),
        |peer| *peer.round_trip.lock().unwrap() = Duration::from_millis(900),
        |peer| peer.set_datagram_filter(|_, _| None),
    ];
    for set_fault in faults.into_iter().cycle().take(36) {
        let listed = ListedNetwork::new_with_hellos(8);
        listed.publish_list(5, 8..16);
        set_fault(&listed.network.peers[0]);
        listed.serve_list(1..4, 5, &[]);
        listed.serve_list(4..8, 3, &listed.sign_list(PUBLISHER_KEY_BYTE, 3, 24..32));
        listed.expect_peers(8..16).await;
    }
}

/// The adversary has a third of the 24 shipped peers, and every key of list 1, with which it serves a fork.
#[tokio::test(start_paused = true)]
async fn superseded_list_of_an_entry_leads_no_new_wallet_to_a_fork() {
    let listed = ListedNetwork::new_with_hellos(24);
    let (network, fork) =
        (&listed.network, build_prover(build_branch("fork", TIP_HEIGHT - 200, TIP_HEIGHT - 100)));
    listed.publish_list(5, 0..24);
    listed.serve_list(16..32, 1, &listed.sign_list(PUBLISHER_KEY_BYTE, 1, 24..32));
    network.peers[24..].iter().for_each(|peer| peer.set_prover(&fork));
    for _ in 0..60 {
        let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.result.unwrap().tip.height, report.list_version), (TIP_HEIGHT, 5));
    }
}

#[tokio::test(start_paused = true)]
async fn false_version_of_an_entry_delays_one_sync() {
    for _ in 0..24 {
        let listed = ListedNetwork::new_with_hellos(8);
        listed.serve_list(0..1, u64::MAX, &[]);
        listed.delay_lists(0..1, 2 * TIMEOUT);
        let duration = listed.expect_peers(0..8).await;
        assert!(duration < Duration::from_secs(5), "{duration:?}");
        for _ in 0..8 {
            assert!(listed.expect_peers(0..8).await < Duration::from_millis(300));
        }
        assert_eq!(listed.count_list_requests(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn false_version_of_a_listed_entry_delays_one_sync_a_day() {
    let mut listed = ListedNetwork::new_with_hellos(8);
    listed.network.network_file.roles.entries = vec![listed.addresses[31].clone().into()];
    listed.serve_list(31..32, u64::MAX, &[]);
    listed.delay_lists(31..32, 2 * TIMEOUT);
    for _ in 0..3 {
        listed.expire_list_failures();
        assert!(listed.expect_peers(0..8).await < Duration::from_secs(5));
        assert!(listed.expect_peers(0..8).await < Duration::from_secs(1), "W94");
    }
}

/// Many entry machines that are not busy can together overload the peers.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "L34: ")]
async fn list_of_an_idle_listed_entry_causes_no_request_to_a_peer() {
    let mut listed = ListedNetwork::new_with_hellos(8);
    listed.network.network_file.roles.entries = vec![listed.addresses[31].clone().into()];
    listed.publish_list(5, 1..9);
    assert!(listed.network.open_client().sync(TIMEOUT).await.unwrap().result.is_ok());
    let datagrams = listed.network.peers[..8].iter().flat_map(|peer| peer.datagrams.lock().unwrap().clone());
    let hello_count = datagrams.filter(|request| matches!(request, DatagramRequest::Hello { .. })).count();
    assert!(hello_count <= 1, "L34: the peers got {hello_count} hellos for their versions");
}

#[tokio::test(start_paused = true)]
async fn list_that_cannot_be_downloaded_prevents_no_sync() {
    let listed = ListedNetwork::new_with_hellos(8);
    listed.publish_list(5, 8..16);
    listed.delay_lists(0..8, 2 * TIMEOUT);
    for timeout in [Duration::from_secs(3)].into_iter().chain([TIMEOUT; 6]) {
        let report = listed.network.open_client().sync(timeout).await.unwrap();
        assert!(report.result.is_ok() && report.list_version == 0, "{report:?}");
    }
    assert!(listed.expect_peers(0..8).await < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn new_wallet_downloads_only_a_list_that_is_newer_than_its_network_file() {
    for build_options in TRANSPORTS {
        let mut listed = ListedNetwork::new_with_hellos(8);
        listed.network.network_file.minimum_list_version = 5;
        listed.publish_list(5, 0..8);
        let client = listed.network.open_with_options(build_options(&listed.network));
        for _ in 0..2 {
            let report = client.sync(TIMEOUT).await.unwrap();
            assert_eq!(
                (report.result.is_ok(), report.list_version, listed.count_list_requests()),
                (true, 5, 0)
            );
        }
        listed.publish_list(6, 8..16);
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.result.is_ok(), report.list_version), (true, 6));
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_fetches_the_list_with_the_version_of_an_edited_network_file() {
    let mut listed = ListedNetwork::new_with_hellos(8);
    listed.network.network_file.minimum_list_version = 5;
    listed.publish_list(5, 8..16);
    listed.stop_peers(2..8);
    listed.expect_peers(8..16).await;
}

/// One peer of 24 is on the heavier side of a partition.
#[tokio::test(start_paused = true)]
async fn heavier_peer_that_has_named_its_list_version_is_not_forgotten() {
    let fork = build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70));
    for build_options in TRANSPORTS {
        let mut contact_count = 0;
        for _ in 0..60 {
            let listed = ListedNetwork::new_with_hellos(24);
            listed.publish_list(5, 0..24);
            let (network, heavier) = (&listed.network, &listed.network.peers[0]);
            network.peers[1..].iter().for_each(|peer| peer.set_prover(&fork));
            let tip = expect_verified(&network.open_with_options(build_options(network))).await.tip;
            if !heavier.datagrams.lock().unwrap().is_empty() || !heavier.requests.lock().unwrap().is_empty() {
                contact_count += 1;
                assert_eq!(tip.height, TIP_HEIGHT, "T101");
            }
        }
        assert!(contact_count > 0);
    }
}
