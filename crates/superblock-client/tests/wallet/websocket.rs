//! Calls behind a firewall that passes only an entry's WebSocket.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::SinkExt;
use superblock_client::{Carrier, Client, ClientOptions, PaymentStatus, SendStatus, Stream};
use superblock_net::websocket::{accept_websocket, connect_websocket};
use superblock_wire::{EntryAddress, KeyPair, PeerList, WebSocketTarget};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional, duplex},
    time::timeout,
};
use tokio_tungstenite::{accept_async, tungstenite::Message};

use crate::support::*;

const PEER_COUNT: usize = 8;

/// Returns the client's end of a WebSocket that carries `node_stream`.
pub fn serve_websocket(mut node_stream: Box<dyn Stream>) -> Box<dyn Stream> {
    let (stream, mut server_stream) = duplex(1 << 16);
    tokio::spawn(async move {
        accept_async(&mut server_stream).await.ok()?;
        let mut socket = accept_websocket(server_stream, Vec::new(), 1024).await;
        copy_bidirectional(&mut socket, &mut node_stream).await.ok()
    });
    Box::new(stream)
}

struct Firewall {
    network: TestNetwork,
    is_closed: Arc<AtomicBool>,
}

impl Firewall {
    /// The node after the peers is the entry.
    fn new(monitor_count: u8) -> Self {
        let mut network = TestNetwork::new(PEER_COUNT as u8 + 1).with_monitors(monitor_count);
        let (node, websocket) = (
            network.network_file.peers.remove(PEER_COUNT),
            Some(WebSocketTarget { uses_tls: false, path: String::new() }),
        );
        network.network_file.roles.entries.push(EntryAddress { node, websocket });
        network.set_round_trip(Duration::from_millis(100));
        Self { network, is_closed: Arc::new(true.into()) }
    }

    fn open_client(&self) -> Client {
        self.network.open_with_options(self.build_options())
    }

    fn build_options(&self) -> ClientOptions {
        let (mut options, is_closed) = (self.network.build_tcp_options(), self.is_closed.clone());
        let (dialer, entry_key) = (
            options.environment.dialer.take().unwrap(),
            self.network.peers[PEER_COUNT].key_pair.public_key(),
        );
        options.environment.dialer = Some(Arc::new(move |address| {
            let connect = dialer(address);
            if address.key != entry_key {
                return if is_closed.load(Relaxed) { Box::pin(pending()) } else { connect };
            }
            Box::pin(async move { Ok(serve_websocket(connect.await?)) })
        }));
        options
    }
}

#[tokio::test(start_paused = true)]
async fn wallet_remembers_the_websocket_until_a_peer_answers() {
    for firewall in [0, 3].map(Firewall::new) {
        let first = firewall.open_client().sync(TIMEOUT).await.unwrap();
        let second = firewall.open_client().sync(TIMEOUT).await.unwrap();
        for report in [&first, &second] {
            assert!(report.result.is_ok() && report.carrier == Some(Carrier::WebSocket), "{report:?}");
        }
        assert!(second.elapsed + Duration::from_millis(900) <= first.elapsed, "{first:?} {second:?}");

        firewall.is_closed.store(false, Relaxed);
        assert_eq!(firewall.open_client().sync(TIMEOUT).await.unwrap().carrier, Some(Carrier::Tcp));
        let count_connections = || firewall.network.peers[PEER_COUNT].connection_count.load(Relaxed);
        let connection_count = count_connections();
        expect_verified(&firewall.open_client()).await;
        assert_eq!(count_connections(), connection_count);
    }
}

#[tokio::test(start_paused = true)]
async fn entry_takes_sends_and_proves_payments_but_cannot_deny_one() {
    for firewall in [0, 3].map(Firewall::new) {
        let client = firewall.open_client();
        let [first, second] =
            [client.send(b"a", TIMEOUT).await.unwrap(), client.send(b"b", TIMEOUT).await.unwrap()];
        for report in [&first, &second] {
            assert_eq!((report.status, report.accepted_peer_count), (SendStatus::Pending, 1), "{report:?}");
        }
        assert!(second.elapsed < Duration::from_millis(900), "{second:?}");
        let ids = ["main", "other"].map(|branch| build_transaction(branch, 1000).compute_id());
        let report = client.confirm_many(&ids, TIMEOUT).await.unwrap();
        let statuses = Vec::from_iter(report.payments.iter().map(|payment| payment.status));
        assert_eq!(statuses, [PaymentStatus::Confirmed, PaymentStatus::Unknown]);
        assert!(report.sync.elapsed < Duration::from_secs(2), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn send_that_the_entry_has_lost_is_unknown_and_is_resent_after_2_s() {
    for firewall in [0, 3].map(Firewall::new) {
        let (client, pool) = (firewall.open_client(), &firewall.network.peers[PEER_COUNT].transactions);
        let _ = client.send(b"a", TIMEOUT).await.unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;
        let send = client.sync(TIMEOUT).await.unwrap().sends[0];
        assert_eq!((send.status, send.attempt_count), (SendStatus::Pending, 1));
        pool.lock().unwrap().clear();
        crate::stored_sends::withhold_receipts(&firewall.network);
        let send = client.sync(TIMEOUT).await.unwrap().sends[0];
        assert_eq!((send.status, send.attempt_count), (SendStatus::Unknown, 2), "W127");
    }
}

#[tokio::test(start_paused = true)]
async fn follower_polls_the_entry() {
    for firewall in [0, 3].map(Firewall::new) {
        let (client, interval) = (firewall.open_client(), Duration::from_secs(10));
        let mut follower = client.follow(interval, TIMEOUT);
        follower.wait_for_update().await.unwrap().result.unwrap();
        let byte_count = follower.count_bytes();
        timeout(5 * interval, follower.wait_for_update()).await.unwrap_err();
        assert!(follower.count_bytes() - byte_count < 4000, "it has synced instead of polling");
        firewall.network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
        let report = timeout(2 * interval, follower.wait_for_update()).await.unwrap().unwrap();
        assert_eq!((report.result.unwrap().tip.height, report.peers.len()), (TIP_HEIGHT + 1, PEER_COUNT));
    }
}

#[tokio::test(start_paused = true)]
async fn entry_delivers_a_new_list_unless_the_peers_have_a_newer_one() {
    for (monitor_count, entry_version, expected_version) in [(0, 5, 5), (3, 5, 5), (0, 4, 0), (3, 4, 0)] {
        let (mut firewall, publisher) = (Firewall::new(monitor_count), KeyPair::from_private_key([200; 32]));
        firewall.network.network_file.publisher = Some(publisher.signing_key());
        let file = &firewall.network.network_file;
        for (index, node) in firewall.network.peers.iter().enumerate() {
            let version = if index == PEER_COUNT { entry_version } else { 5 };
            let list = PeerList { version, peers: file.peers.clone(), roles: file.roles.clone() };
            let text = list.sign(file.genesis_hash(), &publisher).unwrap().to_toml();
            *node.peer_list.lock().unwrap() = (version, Some(text));
        }
        let client = firewall.open_client();
        expect_verified(&client).await;
        assert_eq!(
            client.sync(TIMEOUT).await.unwrap().list_version,
            expected_version,
            "{monitor_count} monitors"
        );
    }
}

#[tokio::test]
async fn endless_frames_without_data_end_the_connection() {
    let entry = Firewall::new(0).network.network_file.roles.entries.remove(0);
    for message in [Message::Pong(vec![0; 100].into()), Message::binary(Vec::new())] {
        let (stream, server_stream) = duplex(1 << 16);
        tokio::spawn(async move {
            let mut socket = accept_async(server_stream).await.unwrap();
            while socket.send(message.clone()).await.is_ok() {}
        });
        let error = connect_websocket(Box::new(stream), &entry).await.unwrap().read_u8().await.unwrap_err();
        assert!(error.to_string().contains("carry no data"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn send_reaches_the_peers_although_the_entry_has_answered_first() {
    let firewall = Firewall::new(0);
    let client = firewall.open_client();
    let (report, ()) = tokio::join!(client.send(b"a", TIMEOUT), async {
        // The first hellos get no answer, and the WebSocket's follows at 900 ms.
        tokio::time::sleep(Duration::from_millis(899)).await;
        firewall.is_closed.store(false, Relaxed);
    });
    let report = report.unwrap();
    assert!(report.accepted_peer_count > PEER_COUNT / 2, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn send_returns_to_the_peers_although_the_remembered_entry_is_nearer() {
    let firewall = Firewall::new(0);
    *firewall.network.peers[PEER_COUNT].round_trip.lock().unwrap() = Duration::from_millis(20);
    let client = firewall.open_client();
    assert_eq!(client.send(b"a", TIMEOUT).await.unwrap().accepted_peer_count, 1);
    firewall.is_closed.store(false, Relaxed);
    let report = client.send(b"b", TIMEOUT).await.unwrap();
    assert!(report.accepted_peer_count > PEER_COUNT / 2, "{report:?}");
}

/// The proxy answers each connection to a peer or a monitor with an HTTP error.
#[tokio::test(start_paused = true)]
async fn filtering_proxy_is_no_captive_portal_while_an_entry_answers() {
    let firewall = Firewall::new(7);
    let open_client = || {
        let mut options = firewall.build_options();
        let dialer = options.environment.dialer.take().unwrap();
        options.environment.dialer = Some(Arc::new(move |address| {
            if usize::from(address.port) == PEER_COUNT + 1 {
                return dialer(address);
            }
            Box::pin(async {
                let (stream, mut proxy_stream) = duplex(1024);
                proxy_stream.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n").await?;
                tokio::spawn(async move { tokio::io::copy(&mut proxy_stream, &mut tokio::io::sink()).await });
                Ok(Box::new(stream) as Box<dyn Stream>)
            })
        }));
        Client::new(firewall.network.network_file.clone(), None, options).unwrap()
    };
    assert_eq!(open_client().sync(TIMEOUT).await.unwrap().carrier, Some(Carrier::WebSocket), "W74");
    assert_eq!(open_client().send(b"a", TIMEOUT).await.unwrap().status, SendStatus::Pending, "W74");
}

/// The network file has two retired monitors, and either half of the peers or only retired ones.
#[tokio::test(start_paused = true)]
async fn entry_delivers_a_list_that_has_replaced_the_monitors_or_all_nodes() {
    for (retired_peer_count, minimum_list_version) in [(4, 0), (PEER_COUNT, 0), (PEER_COUNT, 2)] {
        let (mut firewall, publisher) = (Firewall::new(3), KeyPair::from_private_key([200; 32]));
        let file = &mut firewall.network.network_file;
        let list = PeerList { version: 5, peers: file.peers.clone(), roles: file.roles.clone() };
        let text = list.sign(file.genesis_hash(), &publisher).unwrap().to_toml();
        (file.publisher, file.minimum_list_version) = (Some(publisher.signing_key()), minimum_list_version);
        let retired_nodes = file.peers[..retired_peer_count].iter_mut().chain(&mut file.roles.monitors[..2]);
        for (key_byte, node) in (100..).zip(retired_nodes) {
            let key_pair = KeyPair::from_private_key([key_byte; 32]);
            (node.key, node.signing_key) = (key_pair.public_key(), Some(key_pair.signing_key()));
        }
        firewall
            .network
            .peers
            .iter()
            .for_each(|node| *node.peer_list.lock().unwrap() = (5, Some(text.clone())));
        let report = firewall.open_client().sync(TIMEOUT).await.unwrap();
        assert!(
            report.result.is_ok() && report.list_version == 5 && report.elapsed < Duration::from_secs(10),
            "W73: {retired_peer_count} retired peers: {report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn shipped_entry_replaces_a_list_whose_entry_is_wrong_or_missing() {
    for (has_entry, is_send) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut firewall, publisher) = (Firewall::new(3), KeyPair::from_private_key([200; 32]));
        let file = &mut firewall.network.network_file;
        (file.publisher, file.minimum_list_version) = (Some(publisher.signing_key()), 1);
        let list = PeerList { version: 5, peers: file.peers.clone(), roles: file.roles.clone() };
        let mut wrong_list = PeerList { version: 4, ..list.clone() };
        wrong_list.roles.entries[0].node.key = KeyPair::from_private_key([100; 32]).public_key();
        wrong_list.roles.entries.truncate(has_entry.into());
        let [text, wrong_text] =
            [list, wrong_list].map(|list| list.sign(file.genesis_hash(), &publisher).unwrap().to_toml());
        firewall
            .network
            .peers
            .iter()
            .for_each(|node| *node.peer_list.lock().unwrap() = (5, Some(text.clone())));
        let client = firewall.open_client();
        assert!(client.import_peer_list(&wrong_text).await.unwrap());
        if is_send {
            let report = client.send(b"a", TIMEOUT).await.unwrap();
            assert_eq!(report.status, SendStatus::Pending, "W103: has_entry {has_entry}: {report:?}");
        }
        let report = client.sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok() && report.list_version == 5, "W103: has_entry {has_entry}: {report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn entry_gets_the_complaint_about_a_staller() {
    let firewall = Firewall::new(3);
    firewall.network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 100));
    assert!(firewall.open_client().sync(TIMEOUT).await.unwrap().result.is_err());
    let complaints = firewall.network.peers[PEER_COUNT].complaints.lock().unwrap().clone();
    let staller = superblock_wire::relay::shorten_key(&firewall.network.network_file.peers[0].key);
    assert!(complaints.iter().any(|complaint| complaint.peer == staller), "W60");
}
