//! The signed list of peers.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use superblock_client::{ClientOptions, PeerAddress, SyncReport};
use superblock_wire::{KeyPair, MAXIMUM_PEER_LIST_BYTES, PeerList, Request};

use crate::support::*;

const PUBLISHER_KEY_BYTE: u8 = 200;

struct ListedNetwork {
    network: TestNetwork,
    addresses: Vec<PeerAddress>,
}

impl ListedNetwork {
    /// Returns 32 peers, of which the network file lists the first `shipped_count`.
    fn new(shipped_count: usize) -> Self {
        let mut network = TestNetwork::new(32);
        network.set_round_trip(Duration::from_millis(100));
        let addresses = network.network_file.peers.clone();
        network.network_file.peers.truncate(shipped_count);
        network.network_file.publisher =
            Some(KeyPair::from_private_key([PUBLISHER_KEY_BYTE; 32]).signing_key());
        Self { network, addresses }
    }

    fn sign_list(&self, key_byte: u8, version: u64, listed: Range<usize>) -> Vec<u8> {
        PeerList { version, peers: self.addresses[listed].to_vec() }
            .sign(&KeyPair::from_private_key([key_byte; 32]))
    }

    fn serve_list(&self, servers: Range<usize>, named_version: u64, bytes: &[u8]) {
        for peer in &self.network.peers[servers] {
            *peer.peer_list.lock().unwrap() = (named_version, Some(bytes.to_vec()));
        }
    }

    fn publish_list(&self, version: u64, listed: Range<usize>) {
        self.serve_list(0..32, version, &self.sign_list(PUBLISHER_KEY_BYTE, version, listed));
    }

    fn stop_peers(&self, stopped: Range<usize>) {
        self.network.peers[stopped].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
    }

    /// Opens the state file anew, and asserts a verified sync with the peers `expected`. Returns its duration.
    async fn expect_peers(&self, expected: Range<usize>) -> Duration {
        let report = self.network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok(), "{report:?}");
        assert_eq!(list_indexes(&report), expected.collect());
        report.elapsed
    }

    fn count_list_requests(&self) -> usize {
        self.network.count_requests(|request| *request == Request::PeerList)
    }
}

fn list_indexes(report: &SyncReport) -> BTreeSet<usize> {
    report.peers.iter().map(|peer| usize::from(peer.peer.port) - 1).collect()
}

#[tokio::test(start_paused = true)]
async fn newer_list_is_fetched_once_and_replaces_the_shipped_peers() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    let request_count = listed.count_list_requests();
    listed.expect_peers(8..16).await;
    assert_eq!((request_count, listed.count_list_requests()), (2, 2));
    listed.publish_list(6, 12..20);
    listed.expect_peers(8..16).await;
    listed.expect_peers(12..20).await;
}

#[tokio::test(start_paused = true)]
async fn one_live_peer_of_twenty_is_enough_within_one_call() {
    for _ in 0..8 {
        let listed = ListedNetwork::new(20);
        listed.publish_list(5, 20..28);
        listed.stop_peers(1..20);
        listed.expect_peers(20..28).await;
        assert!(listed.expect_peers(20..28).await < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn sync_that_uses_up_its_timeout_still_stores_the_list() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 20..28);
    listed.stop_peers(1..8);
    let report = listed.network.open_client().sync(Duration::from_secs(3)).await.unwrap();
    assert_eq!((report.result.unwrap_err().get_code(), report.elapsed.as_secs()), ("deadline", 3));
    listed.expect_peers(20..28).await;
}

#[tokio::test(start_paused = true)]
async fn replayed_unsigned_altered_and_oversized_lists_are_refused() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    let genuine = String::from_utf8(listed.sign_list(PUBLISHER_KEY_BYTE, 4, 16..24)).unwrap();
    let newer = listed.sign_list(PUBLISHER_KEY_BYTE, 9, 16..24);
    let bad_lists = [
        genuine.clone().into_bytes(),
        listed.sign_list(PUBLISHER_KEY_BYTE, 5, 16..24),
        listed.sign_list(PUBLISHER_KEY_BYTE + 1, 9, 16..24),
        genuine.replace("version = 4", "version = 9").into_bytes(),
        [newer, vec![b'\n'; MAXIMUM_PEER_LIST_BYTES]].concat(),
        Vec::new(),
    ];
    for (bytes, day) in bad_lists.iter().zip([1, 0].into_iter().cycle()) {
        // A peer that failed to deliver is asked again when the clock has moved by a day.
        listed
            .network
            .clock
            .offset_seconds
            .store(day * 100_000 - 50_000, std::sync::atomic::Ordering::Relaxed);
        let request_count = listed.count_list_requests();
        listed.serve_list(8..16, 9, bytes);
        listed.expect_peers(8..16).await;
        assert!(listed.count_list_requests() > request_count);
    }
    listed.expect_peers(8..16).await;
}

#[tokio::test(start_paused = true)]
async fn false_version_delays_one_sync_and_hides_no_list() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 0..7);
    listed.serve_list(0..1, u64::MAX, &[]);
    listed.network.peers[0].set_behavior(|request| {
        if *request == Request::PeerList { Reaction::Ignore } else { Reaction::Answer }
    });
    assert!(listed.expect_peers(0..8).await < Duration::from_secs(3));
    assert!(listed.expect_peers(0..7).await < Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn list_does_not_apply_to_given_peers_or_another_publisher() {
    let mut listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    let options =
        ClientOptions { peers: listed.addresses[20..23].to_vec(), ..listed.network.build_options() };
    let report = listed.network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    assert_eq!(list_indexes(&report), (20..23).collect());

    listed.network.network_file.publisher = Some(KeyPair::from_private_key([201; 32]).signing_key());
    listed.serve_list(0..32, 2, &listed.sign_list(201, 2, 24..32));
    listed.expect_peers(0..8).await;
    listed.expect_peers(24..32).await;
}

#[tokio::test(start_paused = true)]
async fn peers_of_an_updated_app_replace_a_stored_list_that_is_all_dead() {
    let mut listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    listed.publish_list(6, 16..24);
    listed.stop_peers(0..16);
    listed.network.network_file.peers = listed.addresses[16..24].to_vec();
    listed.expect_peers(16..24).await;
}

#[tokio::test(start_paused = true)]
async fn lists_of_many_false_versions_are_bounded_and_stop_the_timeouts_while_they_arrive() {
    let mut durations = Vec::new();
    for byte_count in [0, MAXIMUM_PEER_LIST_BYTES] {
        let listed = ListedNetwork::new(20);
        (1..20).for_each(|index| listed.serve_list(index..index + 1, index as u64, &vec![0; byte_count]));
        // The sync waits for this peer's window, and a list is fetched from half the timeout on.
        listed.stop_peers(0..1);
        let mut options = listed.network.build_options();
        (options.sync.peer_count, options.sync.claim_timeout) = (20, Duration::from_secs(10));
        let report = listed.network.open_with_options(options).sync(Duration::from_secs(16)).await.unwrap();
        assert_eq!((report.result.is_ok(), listed.count_list_requests()), (true, 8), "{report:?}");
        durations.push(report.elapsed);
    }
    assert!(durations[1] > durations[0] + Duration::from_millis(300), "{durations:?}");
}
