//! The requests between nodes.

use std::time::Duration;

use superblock_node::server::ServerSockets;
use superblock_wire::{
    KeyPair,
    datagram::{
        Cookie, DatagramReply, LoadReport, PeerAuthenticator, PeerRequest, Subject, Tag, encode_witnesses,
        read_load_reports,
    },
};
use tokio::time::timeout;

use super::{mock_machine::MockMachine, *};

/// Checks that the next datagram is the claim for `request`.
async fn exchange_request(node: &Fixture, client: &Client<'_>, request: PeerRequest) {
    client.socket.send(&request.encode()).await.unwrap();
    let reply = DatagramReply::decode(&client.receive_datagram().await);
    let Some(DatagramReply::Claim { signed, .. }) = reply else { panic!("{reply:?}") };
    let PeerAddress { key, signing_key, .. } = &node.address;
    assert!(
        signed.verify(&node.consensus.genesis().hash, key, &signing_key.unwrap(), &request.nonce).is_some()
    );
}

fn create_peer_request(node: &Fixture, key_byte: u8, cookie: Cookie) -> PeerRequest {
    let key_pair = KeyPair::from_private_key([key_byte; 32]);
    PeerAuthenticator::new(
        &node.consensus.genesis().hash,
        &key_pair,
        &node.address.key,
        node.address.signing_key.as_ref(),
    )
    .create_request(Subject::Claim, Tag::default(), rand::random(), cookie)
}

#[tokio::test]
async fn only_a_listed_key_with_the_cookie_of_its_address_gets_a_link() {
    let node = Fixture::start(create_relay_limits());
    let listed = MockMachine::start(&node, 1).await;
    set_peers(&node, &[&listed.address]).await;
    let (client, other_client) = (Client::connect(&node).await, Client::connect(&node).await);
    let (_, cookie, _) = client.request_claim(None).await;
    let (valid, mut forged) = (create_peer_request(&node, 1, cookie), create_peer_request(&node, 2, cookie));
    exchange_request(&node, &client, forged).await;
    forged.sender = valid.sender;
    exchange_request(&node, &client, forged).await;
    exchange_request(&node, &other_client, valid).await;
    assert_eq!(node.read_counter("relay_opened_links").await, 0);

    exchange_request(&node, &client, valid).await;
    // The clients' socket would answer `forged`. The link does not.
    client.socket.send(&forged.encode()).await.unwrap();
    exchange_request(&node, &client, create_peer_request(&node, 1, cookie)).await;
    other_client.request_claim(None).await;
    assert_eq!(node.read_counter("relay_opened_links").await, 1);
    assert_eq!(node.read_counter("relay_served_requests").await, 2);
    assert_eq!(node.read_metric("superblock_datagrams_total{outcome=\"claim\"}").await, 5.0);
}

#[tokio::test]
async fn a_ticket_comes_with_the_load_report_of_each_named_witness() {
    let node = Fixture::start(create_relay_limits());
    let (named, unnamed) = (MockMachine::start(&node, 1).await, MockMachine::start(&node, 2).await);
    set_peers(&node, &[&named.address, &unnamed.address]).await;
    let link = Client::connect(&node).await;
    let (_, cookie, _) = link.request_claim(None).await;
    let reports = [1, 2].map(|byte| LoadReport::sign(&KeyPair::from_private_key([byte; 32]), 0, TIMEOUT));
    for (key_byte, report) in (1..).zip(reports) {
        let mut request = create_peer_request(&node, key_byte, cookie);
        request.load_report = Some(report);
        exchange_request(&node, &link, request).await;
    }
    let (client, nonce) = (Client::connect(&node).await, encode_witnesses([reports[0].witness]));
    let hello = DatagramRequest::Hello { tag: TAG, nonce, wait_limit_ms: None, attest: None }.encode();
    wait_until(async || {
        crate::admission::fetch_ticket(&client).await;
        client.socket.send(&hello).await.unwrap();
        read_load_reports(&client.receive_datagram().await) == reports[..1]
    })
    .await;
}

#[tokio::test]
async fn a_ticket_has_no_load_report_if_the_first_witness_has_a_far_shorter_queue() {
    let node = Fixture::start(create_relay_limits());
    let witness = MockMachine::start(&node, 1).await;
    set_peers(&node, &[&witness.address]).await;
    let (link, client) = (Client::connect(&node).await, Client::connect(&node).await);
    let (_, cookie, _) = link.request_claim(None).await;
    let report = LoadReport::sign(&KeyPair::from_private_key([1; 32]), 0, Duration::from_millis(100));
    let nonce = encode_witnesses([report.witness]);
    let hello = DatagramRequest::Hello { tag: TAG, nonce, wait_limit_ms: None, attest: None }.encode();
    wait_until(async || {
        // A shorter queue is within the margin of a referral.
        if crate::admission::fetch_ticket(&client).await.ticket.wait_ms < 4000 {
            return false;
        }
        let mut request = create_peer_request(&node, 1, cookie);
        request.load_report = Some(report);
        exchange_request(&node, &link, request).await;
        client.socket.send(&hello).await.unwrap();
        let reply = client.receive_datagram().await;
        matches!(DatagramReply::decode(&reply), Some(DatagramReply::Hello { status, .. }) if status.ticket.wait_ms > 1)
            && read_load_reports(&reply).is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_link_answers_another_listed_key_that_has_taken_its_port() {
    let node = Fixture::start(create_relay_limits());
    let (first, second) = (MockMachine::start(&node, 1).await, MockMachine::start(&node, 2).await);
    set_peers(&node, &[&first.address, &second.address]).await;
    let client = Client::connect(&node).await;
    let (_, cookie, _) = client.request_claim(None).await;
    for key_byte in [1, 2] {
        exchange_request(&node, &client, create_peer_request(&node, key_byte, cookie)).await;
    }
    assert_eq!(node.read_counter("relay_opened_links").await, 1);
    assert_eq!(node.read_counter("relay_served_requests").await, 2);
}

#[tokio::test]
async fn a_closed_link_reopens_for_a_request_without_a_cookie_and_for_a_backlog_of_clients() {
    let node = Fixture::start(ServerLimits { relay_link_timeout: Duration::ZERO, ..create_relay_limits() });
    let listed = MockMachine::start(&node, 1).await;
    set_peers(&node, &[&listed.address]).await;
    let (client, flooding_client) = (Client::connect(&node).await, Client::connect(&node).await);
    let (_, cookie, _) = client.request_claim(None).await;
    let mut forged = create_peer_request(&node, 2, cookie);
    forged.sender = shorten_key(&listed.address.key);
    for (cookie, expected_count) in [(cookie, 1), (Cookie::default(), 2)] {
        exchange_request(&node, &client, create_peer_request(&node, 1, cookie)).await;
        assert_eq!(node.read_counter("relay_served_requests").await, expected_count);
        // Only the clients' socket answers `forged`.
        wait_until(async || {
            client.socket.send(&forged.encode()).await.unwrap();
            timeout(Duration::from_secs(2), client.receive_datagram()).await.is_ok()
        })
        .await;
        assert_eq!(node.read_counter("relay_opened_links").await, expected_count);
    }
    wait_until(async || {
        (0..1000).for_each(|_| drop(flooding_client.socket.try_send(&[0xff])));
        flooding_client.socket.writable().await.unwrap();
        node.read_counter("relay_opened_links").await == 3
    })
    .await;
    for _ in 0..2 {
        client.socket.send(&forged.encode()).await.unwrap();
        exchange_request(&node, &client, create_peer_request(&node, 1, Cookie::default())).await;
    }
    assert_eq!(node.read_counter("relay_opened_links").await, 3);
}

#[tokio::test]
async fn a_node_with_a_long_list_answers_a_new_registration_with_a_probe() {
    let (node, relay) = (Fixture::start(create_relay_limits()), Fixture::start(create_relay_limits()));
    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let silent_peers = Vec::from_iter(
        (0..500)
            .map(|_| PeerAddress::from_key_pair(&KeyPair::generate(), silent_socket.local_addr().unwrap())),
    );
    // The rotation of `node` takes over half an hour.
    set_peers(&node, &Vec::from_iter(silent_peers.iter().chain([&node.address, &relay.address]))).await;
    set_peers(&relay, &[&relay.address, &node.address]).await;
    wait_until(async || relay.read_counter("relay_served_requests").await >= 1).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn probes_open_a_link_to_any_address_of_a_wildcard_socket() {
    let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
    let cases = [("0.0.0.0:0", "127.0.0.5"), ("[::]:0", "127.0.0.5"), ("[::]:0", "[::1]")];
    for (listen_address, host) in &cases[..if has_ipv6 { 3 } else { 1 }] {
        let sockets = ServerSockets::bind(listen_address.parse().unwrap()).unwrap();
        let (node, relay) =
            (Fixture::start_with_sockets(create_limits(), sockets), Fixture::start(create_relay_limits()));
        let address = PeerAddress { host: host.parse().unwrap(), ..node.address.clone() };
        set_peers(&node, &[&relay.address]).await;
        set_peers(&relay, &[&relay.address, &address]).await;
        wait_until(async || node.read_counter("relay_served_requests").await >= 1).await;
        assert_eq!(fetch_presence(&relay, &[&address]).await, [true]);
        assert!(node.read_counter("relay_served_requests").await >= 2, "{listen_address} at {host}");
    }
}

#[tokio::test]
async fn a_restarted_peer_binds_its_port_again_and_is_relayed_without_an_omission() {
    let (relay, directory) = (Fixture::start(create_relay_limits()), tempfile::tempdir().unwrap());
    let mut config =
        superblock_node::NodeConfig::new(NetworkFile::new(relay.consensus.clone()), directory.path());
    let port = superblock_testkit::port::ReservedPort::reserve().unwrap();
    config.listen_address = port.address();
    (config.relayed_peers, config.server_limits) = (vec![relay.address.clone()], create_limits());
    for _ in 0..2 {
        let node = superblock_node::Node::start(config.clone()).await.unwrap();
        config.listen_address = node.address().to_socket_address().unwrap();
        set_peers(&relay, &[node.address()]).await;
        // These get a cookie, open the link and use it.
        for _ in 0..3 {
            assert_eq!(fetch_presence(&relay, &[node.address()]).await, [true]);
        }
        node.shut_down().await.unwrap();
    }
}

#[tokio::test]
async fn forty_machines_of_an_entry_keep_their_links() {
    let node = Fixture::start(create_relay_limits());
    let (entry, peer) = (MockMachine::start(&node, 1).await, MockMachine::start(&node, 2).await);
    let mut network = NetworkFile::new(node.consensus.clone());
    network.roles.entries.push(entry.address.clone().into());
    node.node.peer_list().set_configured_peers(&network, std::slice::from_ref(&peer.address));
    wait_until(async || node.read_metric("superblock_relay_peers").await == 1.0).await;
    let mut links = Vec::new();
    for _ in 0..40 {
        let client = Client::connect(&node).await;
        let request = create_peer_request(&node, 1, client.request_claim(None).await.1);
        links.push((client, request));
    }
    for (client, request) in links.iter().cycle().take(200) {
        exchange_request(&node, client, *request).await;
    }
    assert_eq!(node.read_counter("relay_opened_links").await, 40);
    assert_eq!(node.read_counter("relay_served_requests").await, 200);
}

#[tokio::test]
async fn the_links_of_one_key_are_bounded_and_share_its_rate_limit() {
    let node = Fixture::start(create_relay_limits());
    let listed = MockMachine::start(&node, 1).await;
    set_peers(&node, &[&listed.address]).await;
    let mut links = Vec::new();
    for _ in 0..17 {
        let client = Client::connect(&node).await;
        let request = create_peer_request(&node, 1, client.request_claim(None).await.1);
        exchange_request(&node, &client, request).await;
        links.push((client, request));
    }
    let (node, start_time) = (&node, std::time::Instant::now());
    let exchanges = links[1..].iter().map(|(client, request)| async move {
        for _ in 0..33 {
            exchange_request(node, client, *request).await;
        }
    });
    futures_util::future::join_all(exchanges).await;
    // A slow machine cannot fail this: 400 requests exceed the burst, and take 2 ms each.
    assert!(start_time.elapsed().as_millis() >= 800, "{:?}", start_time.elapsed());
    assert_eq!(node.read_counter("relay_opened_links").await, 17);
    // The first link was closed. A new one needs a token.
    wait_until(async || {
        exchange_request(node, &links[0].0, links[0].1).await;
        node.read_counter("relay_opened_links").await == 18
    })
    .await;
}
