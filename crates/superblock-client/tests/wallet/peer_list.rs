//! The signed list of peers. `early_lists.rs` has the download before the draw.

use std::{
    collections::BTreeSet,
    fs, io,
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use superblock_client::{Client, ClientOptions, Hash, PeerAddress, SyncReport};
use superblock_wire::{
    EntryStatus, KeyPair, KeyRotation, MAXIMUM_PEER_LIST_BYTES, PeerList, Request, datagram::DatagramReply,
};

use crate::{monitor_lists::starts_list_download, support::*};

pub const PUBLISHER_KEY_BYTE: u8 = 200;

pub struct ListedNetwork {
    pub network: TestNetwork,
    pub addresses: Vec<PeerAddress>,
}

impl ListedNetwork {
    /// Like [`Self::new_with_hellos`], but every entry hides its list's version, so a wallet learns of a list only after its draw.
    fn new(shipped_count: usize) -> Self {
        let listed = Self::new_with_hellos(shipped_count);
        listed
            .network
            .peers
            .iter()
            .for_each(|peer| peer.set_datagram_filter(|_, reply| Some(remove_list_version(reply))));
        listed
    }

    /// Returns 32 peers, of which the network file lists the first `shipped_count`.
    pub fn new_with_hellos(shipped_count: usize) -> Self {
        let mut network = TestNetwork::new(32);
        network.set_round_trip(Duration::from_millis(100));
        let addresses = network.network_file.peers.clone();
        network.network_file.peers.truncate(shipped_count);
        network.network_file.publisher = Some(create_key_pair(PUBLISHER_KEY_BYTE).signing_key());
        Self { network, addresses }
    }

    pub fn sign_list(&self, key_byte: u8, version: u64, listed: Range<usize>) -> Vec<u8> {
        self.sign_rotated_list(&[key_byte], version, listed)
    }

    /// Each of `key_bytes` succeeds the one before it, and the last signs.
    fn sign_rotated_list(&self, key_bytes: &[u8], version: u64, listed: Range<usize>) -> Vec<u8> {
        let genesis_hash = self.network.network_file.genesis_hash();
        let keys = Vec::from_iter(key_bytes.iter().copied().map(create_key_pair));
        let rotations =
            keys.windows(2).map(|pair| KeyRotation::sign(&genesis_hash, &pair[0], &pair[1].signing_key()));
        let list = PeerList::new(version, self.addresses[listed].to_vec());
        list.sign_with_rotations(genesis_hash, keys.last().unwrap(), rotations.collect()).unwrap().to_toml()
    }

    pub fn delay_lists(&self, servers: Range<usize>, delay: Duration) {
        for peer in &self.network.peers[servers] {
            peer.set_behavior(move |request| match request {
                Request::NamedPeerList => Reaction::AnswerAfter(delay),
                _ => Reaction::Answer,
            });
        }
    }

    /// Lets `peers` offer each of `lists` as version 9, and asserts that it is fetched and not used.
    async fn expect_refusals(&self, peers: Range<usize>, lists: &[Vec<u8>]) {
        for bytes in lists {
            let request_count = self.count_list_requests();
            self.serve_list(peers.clone(), 9, bytes);
            self.expire_list_failures();
            self.expect_peers(peers.clone()).await;
            assert!(self.count_list_requests() > request_count);
        }
        self.expect_peers(peers).await;
    }

    /// A peer that failed to deliver is asked again when the clock has moved by a day.
    pub fn expire_list_failures(&self) {
        let offset = &self.network.clock.offset_seconds;
        offset.store(if offset.load(Ordering::Relaxed) > 0 { -50_000 } else { 50_000 }, Ordering::Relaxed);
    }

    pub fn serve_list(&self, servers: Range<usize>, named_version: u64, bytes: &[u8]) {
        for peer in &self.network.peers[servers] {
            *peer.peer_list.lock().unwrap() = (named_version, Some(bytes.to_vec()));
        }
    }

    pub fn publish_list(&self, version: u64, listed: Range<usize>) {
        self.serve_list(0..32, version, &self.sign_list(PUBLISHER_KEY_BYTE, version, listed));
    }

    pub fn stop_peers(&self, stopped: Range<usize>) {
        self.network.peers[stopped].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
    }

    /// Opens the state file anew, and asserts a verified sync with the peers `expected`. Returns its duration.
    pub async fn expect_peers(&self, expected: Range<usize>) -> Duration {
        let report = self.network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok(), "{report:?}");
        assert_eq!(list_indexes(&report), expected.collect());
        report.elapsed
    }

    pub fn count_list_requests(&self) -> usize {
        self.network.count_requests(|request| *request == Request::NamedPeerList)
    }
}

fn remove_list_version(reply: Vec<u8>) -> Vec<u8> {
    match DatagramReply::decode(&reply) {
        Some(DatagramReply::Hello { tag, status }) => {
            DatagramReply::Hello { tag, status: EntryStatus { list_version: 0, ..status } }.encode()
        }
        _ => reply,
    }
}

fn create_key_pair(key_byte: u8) -> KeyPair {
    KeyPair::from_private_key([key_byte; 32])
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
    assert_eq!((request_count, listed.count_list_requests()), (1, 1));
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
async fn sync_with_a_minority_leaves_time_for_the_newer_list() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 20..28);
    listed.stop_peers(1..8);
    let report = listed.network.open_client().sync(Duration::from_secs(3)).await.unwrap();
    assert_eq!((report.result.as_ref().err(), report.list_version), (None, 5), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn sync_that_would_use_up_its_timeout_leaves_time_for_the_list_that_most_peers_name() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 20..28);
    listed.stop_peers(5..8);
    let report = listed.network.open_client().sync(Duration::from_secs(3)).await.unwrap();
    assert_eq!((report.result.err(), report.list_version), (None, 5));
    listed.expect_peers(20..28).await;
}

#[tokio::test(start_paused = true)]
async fn replayed_unsigned_altered_and_oversized_lists_are_refused() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    let valid_list = String::from_utf8(listed.sign_list(PUBLISHER_KEY_BYTE, 4, 16..24)).unwrap();
    let newer = listed.sign_list(PUBLISHER_KEY_BYTE, 9, 16..24);
    let foreign = PeerList::new(9, listed.addresses[16..24].to_vec());
    let bad_lists = [
        foreign.sign(Hash([1; 32]), &create_key_pair(PUBLISHER_KEY_BYTE)).unwrap().to_toml(),
        str::from_utf8(&newer).unwrap().split_once("[network]").unwrap().0.into(),
        listed.sign_list(PUBLISHER_KEY_BYTE, 8, 16..24),
        valid_list.clone().into_bytes(),
        listed.sign_list(PUBLISHER_KEY_BYTE, 5, 16..24),
        listed.sign_list(PUBLISHER_KEY_BYTE + 1, 9, 16..24),
        valid_list.replace("version = 4", "version = 9").into_bytes(),
        [newer, vec![b'\n'; MAXIMUM_PEER_LIST_BYTES]].concat(),
        Vec::new(),
    ];
    listed.expect_refusals(8..16, &bad_lists).await;
}

#[tokio::test(start_paused = true)]
async fn false_version_delays_one_sync_and_hides_no_list() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 0..7);
    listed.serve_list(0..1, u64::MAX, &[]);
    listed.network.peers[0].set_behavior(|request| {
        if *request == Request::NamedPeerList { Reaction::Ignore } else { Reaction::Answer }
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

    listed.network.network_file.publisher = Some(create_key_pair(201).signing_key());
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
async fn lists_of_many_false_versions_are_bounded() {
    let listed = ListedNetwork::new(20);
    (1..20).for_each(|index| {
        listed.serve_list(index..index + 1, index as u64, &vec![0; MAXIMUM_PEER_LIST_BYTES])
    });
    listed.stop_peers(0..1);
    let mut options = listed.network.build_options();
    (options.sync.peer_count, options.sync.claim_timeout) = (20, Duration::from_secs(10));
    let report = listed.network.open_with_options(options).sync(Duration::from_secs(16)).await.unwrap();
    assert!(report.result.is_ok() && (4..=8).contains(&listed.count_list_requests()), "{report:?}");
}

/// The adversary has a third of the 24 shipped peers, and every key of list 1, with which it serves a fork.
#[tokio::test(start_paused = true)]
async fn superseded_list_leads_no_new_wallet_to_a_fork() {
    let (earlier, later) = (build_main_prover(TIP_HEIGHT), build_main_prover(TIP_HEIGHT + 300));
    let fork = build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 100));
    // The last case is the control: with no honest peer and no minimum version, the fork wins.
    for (minimum_version, hostile_count, named_version, expected) in
        [(0, 8, 5, &later), (5, 8, 5, &later), (5, 24, 1, &later), (0, 24, 5, &later), (0, 24, 1, &fork)]
    {
        let mut listed = ListedNetwork::new(24);
        listed.network.network_file.minimum_list_version = minimum_version;
        listed.publish_list(5, 0..24);
        listed.serve_list(
            24 - hostile_count..32,
            named_version,
            &listed.sign_list(PUBLISHER_KEY_BYTE, 1, 24..32),
        );
        let network = &listed.network;
        for _ in 0..if hostile_count == 8 { 60 } else { 2 } {
            let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
            network.set_prover(&earlier);
            expect_verified(&client).await;
            network.set_prover(&later);
            network.peers[24..].iter().for_each(|peer| peer.set_prover(&fork));
            assert_eq!(expect_verified(&client).await.tip, expected.tip());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_honest_peer_prevents_a_superseded_list_although_others_take_its_requests() {
    for _ in 0..12 {
        let listed = ListedNetwork::new(8);
        listed.publish_list(5, 8..16);
        listed.delay_lists(0..1, Duration::from_secs(1));
        listed.serve_list(1..4, 5, &[]);
        listed.serve_list(4..8, 3, &listed.sign_list(PUBLISHER_KEY_BYTE, 3, 24..32));
        listed.expect_peers(0..8).await;
        listed.expect_peers(8..16).await;
    }
}

#[tokio::test(start_paused = true)]
async fn majority_that_names_a_newer_list_blocks_only_one_that_may_predate_the_shipped_peers() {
    for (minimum_version, slow_count, expected) in
        [(0, 5, 0..8), (0, 4, 24..32), (3, 5, 24..32), (4, 4, 0..8)]
    {
        let mut listed = ListedNetwork::new(8);
        listed.network.network_file.minimum_list_version = minimum_version;
        listed.publish_list(5, 8..16);
        listed.delay_lists(0..slow_count, 2 * TIMEOUT);
        listed.serve_list(slow_count..8, 3, &listed.sign_list(PUBLISHER_KEY_BYTE, 3, 24..32));
        listed.expect_peers(0..8).await;
        listed.expect_peers(expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn surviving_peers_of_a_stored_list_do_not_hide_an_updated_app() {
    // The survivors are too few, have fallen behind, or still give a verified sync.
    for (survivor_count, survivor_height, minimum_version) in
        [(1, TIP_HEIGHT, 0), (8, 1000, 0), (8, TIP_HEIGHT, 6)]
    {
        let mut listed = ListedNetwork::new(8);
        listed.publish_list(5, 0..8);
        listed.expect_peers(0..8).await;
        listed.serve_list(16..24, 6, &listed.sign_list(PUBLISHER_KEY_BYTE, 6, 16..24));
        listed.stop_peers(survivor_count..8);
        let prover = build_main_prover(survivor_height);
        listed.network.peers[..8].iter().for_each(|peer| peer.set_prover(&prover));
        listed.network.network_file.peers = listed.addresses[16..24].to_vec();
        listed.network.network_file.minimum_list_version = minimum_version;
        listed.expect_peers(16..24).await;
    }
}

#[tokio::test(start_paused = true)]
async fn app_with_the_first_key_follows_rotations_and_then_refuses_the_retired_keys() {
    let mut listed = ListedNetwork::new(8);
    listed.serve_list(0..32, 5, &listed.sign_rotated_list(&[200, 201, 202], 5, 8..16));
    listed.expect_peers(0..8).await;
    let key_chains: [&[u8]; 6] = [&[202], &[200], &[201], &[200, 201], &[200, 210], &[200, 201, 210]];
    let bad_lists = key_chains.map(|key_bytes| listed.sign_rotated_list(key_bytes, 9, 24..32));
    listed.expect_refusals(8..16, &bad_lists).await;
    listed.network.network_file.minimum_list_version = 6;
    listed.expect_refusals(0..8, &bad_lists).await;
    listed.serve_list(0..32, 10, &listed.sign_rotated_list(&[200, 201, 202, 203], 10, 16..24));
    listed.expire_list_failures();
    listed.expect_peers(0..8).await;
    listed.expect_peers(16..24).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_client_does_not_store_a_list_of_the_retired_key_over_a_rotation() {
    let mut listed = ListedNetwork::new(8);
    listed.publish_list(9, 24..32);
    listed.delay_lists(0..8, Duration::from_secs(1));
    listed.serve_list(8..24, 5, &listed.sign_rotated_list(&[200, 201], 5, 16..24));
    let slow_client = listed.network.open_client();
    listed.network.network_file.peers = listed.addresses[8..16].to_vec();
    tokio::join!(expect_verified(&slow_client), listed.expect_peers(8..16));
    listed.expect_peers(16..24).await;
}

#[tokio::test(start_paused = true)]
async fn unnamed_list_that_release_0_3_0_stored_stays_in_use() {
    let network = TestNetwork::new(0);
    fs::write(network.get_state_path(), include_bytes!("../fixtures/release-0.3.0.state")).unwrap();
    let network_text = include_str!("../fixtures/release-0.3.0.toml").replace(":740", ":840");
    let mut options = network.build_tcp_options();
    options.environment.dialer =
        Some(Arc::new(|_| Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })));
    let client =
        Client::open_with_network_bytes(network_text.as_bytes(), Some(&network.get_state_path()), options);
    let report = client.unwrap().sync(TIMEOUT).await.unwrap();
    assert_eq!(BTreeSet::from_iter(report.peers.iter().map(|peer| peer.peer.port)), (7400..7408).collect());
}

#[tokio::test(start_paused = true)]
async fn six_live_peers_of_twenty_four_leave_time_for_the_newer_list() {
    let listed = ListedNetwork::new(24);
    listed.publish_list(5, 24..32);
    listed.stop_peers(6..24);
    listed.expect_peers(24..32).await;
}

#[tokio::test(start_paused = true)]
async fn shipped_peers_deliver_a_rollback_that_the_listed_peers_lack() {
    let mut listed = ListedNetwork::new(8);
    listed.network.network_file.minimum_list_version = 4;
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    listed.serve_list(0..8, 6, &listed.sign_list(PUBLISHER_KEY_BYTE, 6, 0..8));
    let prover = build_main_prover(1000);
    listed.network.peers[8..16].iter().for_each(|peer| peer.set_prover(&prover));
    listed.expect_peers(0..8).await;
}

#[tokio::test(start_paused = true)]
async fn slow_downloads_do_not_exclude_the_sources_of_a_list_that_most_peers_name() {
    for peer_count in [2, 8] {
        let listed = ListedNetwork::new(peer_count);
        listed.publish_list(5, 8..16);
        for delay in [2 * TIMEOUT, Duration::from_secs(5)] {
            listed.delay_lists(0..8, delay);
            listed.expect_peers(0..peer_count).await;
        }
        listed.expect_peers(8..16).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peers_that_all_deliver_an_unusable_list_are_each_asked_once() {
    let listed = ListedNetwork::new(8);
    listed.serve_list(0..8, 5, &listed.sign_list(PUBLISHER_KEY_BYTE + 1, 5, 8..16));
    for _ in 0..12 {
        listed.expect_peers(0..8).await;
    }
    assert_eq!(listed.count_list_requests(), 8);
}

#[tokio::test(start_paused = true)]
async fn sync_that_a_staller_leaves_undecided_stores_the_list_without_it() {
    // The staller is the first source of the list in one of 8 draws.
    for timeout in [Duration::from_secs(3); 48].into_iter().chain([TIMEOUT]) {
        let listed = ListedNetwork::new(8);
        listed.publish_list(5, 1..9);
        let staller = &listed.network.peers[0];
        staller.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 500, TIP_HEIGHT + 500)));
        staller.set_datagram_filter(|_, reply| Some(remove_list_version(remove_stripe(&reply))));
        staller.set_behavior(
            |request| if *request == Request::Claim { Reaction::Answer } else { Reaction::Ignore },
        );
        let report = listed.network.open_client().sync(timeout).await.unwrap();
        assert_eq!(report.stalled_peers, listed.addresses[..1], "{report:?}");
        listed.expect_peers(1..9).await;
    }
}

#[tokio::test(start_paused = true)]
async fn claim_of_a_delisted_peer_stands_until_the_call_ends() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 100));
    listed.network.peers[0].set_behavior(|request| match request {
        Request::Claim | Request::Details => Reaction::Answer,
        _ => Reaction::Ignore,
    });
    let report = listed.network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!((report.list_version, &report.stalled_peers[..]), (5, &listed.addresses[..1]));
    listed.expect_peers(8..16).await;
}

#[tokio::test(start_paused = true)]
async fn delisted_peers_make_no_quorum() {
    let mut listed = ListedNetwork::new(12);
    listed.network.sync_options.peer_count = 12;
    listed.publish_list(5, 12..16);
    listed.stop_peers(6..16);
    let report = listed.network.open_client().sync(2 * TIMEOUT).await.unwrap();
    assert_eq!((report.list_version, report.result.ok()), (5, None));
}

#[tokio::test(start_paused = true)]
async fn source_of_a_list_is_asked_for_no_claim() {
    let mut listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.expect_peers(0..8).await;
    listed.publish_list(6, 17..25);
    listed.stop_peers(0..16);
    listed.network.network_file.peers = listed.addresses[16..17].to_vec();
    listed.expect_peers(17..25).await;
    assert_eq!(*listed.network.peers[16].requests.lock().unwrap(), [Request::NamedPeerList]);
    assert!(listed.network.peers[16].datagrams.lock().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn send_fetches_a_newer_list_from_the_shipped_peers_if_the_stored_ones_are_gone() {
    let mut listed = ListedNetwork::new(8);
    listed.publish_list(1, 0..8);
    for _ in 0..2 {
        listed.expect_peers(0..8).await;
    }
    listed.stop_peers(0..8);
    listed.publish_list(2, 16..24);
    listed.network.network_file.peers = listed.addresses[8..16].to_vec();
    for asked_peer_count in [16, 8] {
        let report = listed.network.open_client().send(b"pay 5", TIMEOUT).await.unwrap();
        assert_eq!(
            (report.accepted_peer_count, report.asked_peer_count),
            (8, asked_peer_count),
            "{report:?}"
        );
    }
    // The shipped peers are not in the newer list.
    assert!(listed.network.peers[8..16].iter().all(|peer| peer.transactions.lock().unwrap().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn list_that_cannot_be_downloaded_delays_only_the_first_syncs() {
    for is_tcp_blocked in [true, false] {
        let listed = ListedNetwork::new(8);
        listed.publish_list(5, 8..16);
        listed.delay_lists(0..8, 2 * TIMEOUT);
        let mut options = listed.network.build_options();
        if is_tcp_blocked {
            options.environment.dialer = Some(Arc::new(|_| Box::pin(std::future::pending())));
        }
        let mut seconds = Vec::new();
        for _ in 0..8 {
            let report = listed.network.open_with_options(options.clone()).sync(TIMEOUT).await.unwrap();
            assert!(report.result.is_ok(), "{report:?}");
            seconds.push(report.elapsed.as_secs());
        }
        assert_eq!(seconds[7], 0, "{seconds:?}");
        assert!(!is_tcp_blocked || seconds.iter().sum::<u64>() <= 16, "{seconds:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn list_arrives_an_hour_after_the_link_on_which_every_download_failed_has_recovered() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.delay_lists(0..8, 2 * TIMEOUT);
    for _ in 0..8 {
        listed.expect_peers(0..8).await;
    }
    listed.delay_lists(0..8, Duration::ZERO);
    tokio::time::sleep(Duration::from_secs(3600)).await;
    listed.expect_peers(0..8).await;
    let report = listed.network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!(report.list_version, 5, "O6: every source of the list is still excluded");
}

#[tokio::test(start_paused = true)]
async fn open_client_does_not_store_a_list_of_the_replaced_publisher_over_the_new_one() {
    // The old list has a rotation, a higher version, or a rotation to the new publisher.
    for (key_bytes, old_version) in [(&[200, 201][..], 10), (&[200], 99), (&[200, 210], 10)] {
        let mut listed = ListedNetwork::new(8);
        listed.serve_list(0..8, old_version, &listed.sign_rotated_list(key_bytes, old_version, 0..8));
        listed.expect_peers(0..8).await;
        listed.network.network_file.publisher = Some(create_key_pair(210).signing_key());
        let app = listed.network.open_client();
        listed.serve_list(0..8, 30, &listed.sign_list(210, 30, 8..16));
        listed.expect_peers(0..8).await;
        listed.serve_list(0..8, 20, &listed.sign_list(210, 20, 16..24));
        assert_eq!(app.sync(TIMEOUT).await.unwrap().list_version, 30);
        listed.expect_peers(8..16).await;
    }
}

#[tokio::test(start_paused = true)]
async fn excluded_sources_are_retried_one_at_a_time_and_only_if_most_peers_name_the_list() {
    for (source_count, retry_count) in [(8, 1), (4, 0)] {
        let listed = ListedNetwork::new(8);
        listed.serve_list(0..source_count, 5, &[]);
        for period in 0..3 {
            for _ in 0..12 {
                listed.expect_peers(0..8).await;
            }
            assert_eq!(listed.count_list_requests(), source_count + period * retry_count);
            tokio::time::sleep(Duration::from_secs(1000)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn send_uses_a_newer_list_whose_save_has_failed() {
    let listed = ListedNetwork::new(8);
    let (network, client) = (&listed.network, listed.network.open_client());
    expect_verified(&client).await;
    listed.publish_list(1, 8..16);
    network.set_state_writable(false);
    assert!(client.sync(TIMEOUT).await.unwrap().save_error.is_some());
    network.set_state_writable(true);
    assert_eq!(client.send(b"pay 5", TIMEOUT).await.unwrap().accepted_peer_count, 8);
    let holders = (0..32).filter(|&index| !network.peers[index].transactions.lock().unwrap().is_empty());
    assert_eq!(Vec::from_iter(holders), Vec::from_iter(8..16));
}

#[tokio::test(start_paused = true)]
async fn delisted_peer_that_has_heard_no_seed_does_not_block_the_call() {
    let listed = ListedNetwork::new(8);
    listed.publish_list(5, 8..16);
    listed.network.peers[0].is_ready.store(false, std::sync::atomic::Ordering::Relaxed);
    listed.network.peers[0].known_tips.lock().unwrap().push(superblock_wire::KnownTip::UNHEARD);
    let report = listed.network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!(report.list_version, 5);
    listed.expect_peers(8..16).await;
    assert!(report.result.is_ok(), "T38: a delisted peer without a heavier tip blocked the call");
}

#[tokio::test(start_paused = true)]
async fn listed_entry_that_lacks_a_new_list_sends_no_wallet_to_the_peers_for_a_minute() {
    for is_withheld in [false, true] {
        let mut listed = ListedNetwork::new(8);
        listed.network.network_file.roles.entries = vec![listed.addresses[31].clone().into()];
        let (client, bytes) = (listed.network.open_client(), listed.sign_list(PUBLISHER_KEY_BYTE, 5, 0..8));
        listed.serve_list(0..8, 5, &bytes);
        let count_peer_downloads = || {
            let peers = listed.network.peers[..31].iter();
            let datagrams = peers.flat_map(|peer| peer.datagrams.lock().unwrap().clone());
            datagrams.filter(starts_list_download).count() as u64 + listed.network.count_connections()
                - listed.network.peers[31].connection_count.load(Ordering::Relaxed)
        };
        for _ in 0..4 {
            expect_verified(&client).await;
            assert_eq!(count_peer_downloads(), 0);
            tokio::time::sleep(Duration::from_secs(16)).await;
        }
        if !is_withheld {
            listed.serve_list(31..32, 5, &bytes);
        }
        expect_verified(&client).await;
        assert_eq!(client.sync(TIMEOUT).await.unwrap().list_version, 5);
        assert_eq!(count_peer_downloads(), u64::from(is_withheld));
    }
}
