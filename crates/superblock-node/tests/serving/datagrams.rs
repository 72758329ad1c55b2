//! Signed claims and updates over UDP.

use std::{
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use futures_util::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_node::server::{ServerLimits, ServerSockets};
use superblock_proof::{Prover, Update};
use superblock_responder::{build_claim, build_details, build_responses, encode_update, split_body};
use superblock_wire::{
    Claim, Request,
    datagram::*,
    encode,
    message::{ShortHash, shorten_hash},
};
use tokio::{net::UdpSocket, time::timeout};

use crate::fixture::*;

pub const TAG: Tag = Tag { session: 7, request: 9 };
const RETURNING_HEIGHT: u64 = 2000;

/// A socket that receives only from one node.
pub struct Client<'a> {
    fixture: &'a Fixture,
    pub socket: UdpSocket,
}

impl<'a> Client<'a> {
    pub async fn connect(fixture: &'a Fixture) -> Self {
        Self::connect_to(fixture, fixture.address.to_socket_address().unwrap()).await
    }

    pub async fn connect_to(fixture: &'a Fixture, address: SocketAddr) -> Self {
        let local_ip: IpAddr =
            if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
        let socket = UdpSocket::bind((local_ip, 0)).await.unwrap();
        socket.connect(address).await.unwrap();
        Self { fixture, socket }
    }

    pub async fn receive_datagram(&self) -> Vec<u8> {
        let mut datagram = vec![0; 2 * MAXIMUM_DATAGRAM_SIZE];
        let length = timeout(TIMEOUT, self.socket.recv(&mut datagram)).await.unwrap().unwrap();
        datagram.truncate(length);
        datagram
    }

    async fn receive_reply(&self) -> DatagramReply {
        DatagramReply::decode(&self.receive_datagram().await).unwrap()
    }

    /// Checks that the next datagram is the current claim, signed for a new nonce.
    pub async fn request_claim(&self, stripe: Option<ByteRange>) -> (Claim, Cookie, Option<Chunk>) {
        let (nonce, Fixture { consensus, address, node, .. }) = (rand::random(), self.fixture);
        self.socket.send(&DatagramRequest::Claim { tag: TAG, nonce, stripe }.encode()).await.unwrap();
        let reply = self.receive_reply().await;
        let DatagramReply::Claim { tag: TAG, signed, cookie, stripe } = reply else { panic!("{reply:?}") };
        let snapshot = node.load_snapshot();
        let claim = build_claim(snapshot.prover(), snapshot.is_ready());
        assert_eq!(
            signed.verify(&consensus.genesis().hash, &address.key, &address.signing_key.unwrap(), &nonce),
            Some((claim, build_details(snapshot.prover(), node.peer_list().get_version())))
        );
        (claim, cookie, stripe)
    }

    /// Returns the whole update, or `None` if it is unavailable.
    async fn request_update(&self, tip: ShortHash, rounded_height: u64, cookie: Cookie) -> Option<Vec<u8>> {
        let range = ByteRange { rounded_height, offset: 0, length: u32::MAX };
        self.request_body(DatagramRequest::Data { tag: TAG, tip, range, cookie, checksum: None }).await
    }

    pub async fn request_body(&self, request: DatagramRequest) -> Option<Vec<u8>> {
        self.socket.send(&request.encode()).await.unwrap();
        let mut body = Vec::new();
        while let DatagramReply::Data { tag: TAG, chunk } = self.receive_reply().await {
            assert_eq!(chunk.offset as usize, body.len());
            body.extend(chunk.bytes);
            if body.len() == chunk.body_length as usize {
                return Some(body);
            }
        }
        None
    }
}

async fn count_datagrams(fixture: &Fixture, outcome: &str) -> usize {
    fixture.read_metric(&format!("superblock_datagrams_total{{outcome=\"{outcome}\"}}")).await as usize
}

fn get_short_tip(prover: &Prover) -> ShortHash {
    shorten_hash(&prover.tip().hash)
}

#[tokio::test]
async fn claims_are_answered_from_the_requested_address() {
    let mut cases = vec![("127.0.0.1", "127.0.0.1")];
    // Other systems have only one IPv4 loopback address.
    if cfg!(target_os = "linux") {
        cases.push(("0.0.0.0", "127.0.0.2"));
    }
    // Some containers have no IPv6 loopback address.
    if std::net::UdpSocket::bind("[::1]:0").is_ok() {
        cases.push(("::1", "::1"));
    }
    for (listen_ip, requested_ip) in cases {
        let sockets = ServerSockets::bind(SocketAddr::new(listen_ip.parse().unwrap(), 0)).unwrap();
        let address = SocketAddr::new(requested_ip.parse().unwrap(), sockets.address().port());
        let fixture = Fixture::start_with_sockets(create_limits(), sockets);
        let client = Client::connect_to(&fixture, address).await;
        for is_ready in [false, true] {
            fixture.publisher.publish_chain(is_ready).unwrap();
            assert_eq!(client.request_claim(None).await.0.is_ready, is_ready);
        }
        assert_eq!(count_datagrams(&fixture, "claim").await, 2);
        assert_eq!(fixture.metrics.served_connection_count(), 0);
    }
}

#[tokio::test]
async fn stripes_are_parts_of_one_update_that_is_built_once_per_tip() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    for tip_count in 1..=2 {
        let mut update = Vec::new();
        for index in 0..MAXIMUM_UPDATE_LENGTH / STRIPE_LENGTH {
            let range = ByteRange {
                rounded_height: RETURNING_HEIGHT,
                offset: index * STRIPE_LENGTH,
                length: u32::MAX,
            };
            update.extend(client.request_claim(Some(range)).await.2.unwrap().bytes);
        }
        assert_eq!(update, *encode_update(fixture.node.load_snapshot().prover(), RETURNING_HEIGHT).unwrap());
        assert_eq!(fixture.read_counter("update_builds").await, tip_count);
        fixture.publish_reorg(tip_count as u8, 3);
    }
}

#[tokio::test]
async fn an_update_leaves_in_datagrams_of_the_requested_size() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let (cookie, prover) = (client.request_claim(None).await.1, fixture.build_ancestor_prover(0));
    let (tip, update) = (get_short_tip(&prover), encode_update(&prover, 0).unwrap());
    for (length, size) in [(LARGE_CHUNKS_LENGTH, 1372), (MAXIMUM_BODY_LENGTH, 1200)] {
        let range = ByteRange { rounded_height: 0, offset: 0, length };
        client
            .socket
            .send(&DatagramRequest::Data { tag: TAG, tip, range, cookie, checksum: None }.encode())
            .await
            .unwrap();
        let expected = Vec::from_iter(split_body(TAG, &update, 0, length).map(|reply| reply.encode()));
        assert_eq!(expected[1].len(), size);
        for datagram in expected {
            assert_eq!(client.receive_datagram().await, datagram);
        }
    }
}

#[tokio::test]
async fn only_a_matching_checksum_gets_an_incremental_update_and_the_others_share_one() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let (cookie, prover) = (client.request_claim(None).await.1, fixture.build_ancestor_prover(0));
    let stored = fixture.build_ancestor_prover(100);
    let rounded_height = Update::round_height(&fixture.consensus, stored.tip().height);
    let [first, second] = Update::find_checksum(&fixture.consensus, stored.proof(), rounded_height).unwrap();
    let (tip, range) = (get_short_tip(&prover), ByteRange { rounded_height, offset: 0, length: u32::MAX });
    for checksum in [Some([!first, second]), Some([first, second]), Some([first, !second]), None] {
        let body =
            client.request_body(DatagramRequest::Data { tag: TAG, tip, range, cookie, checksum }).await;
        let expected = Update::build_for_checksum(&prover, rounded_height, checksum).unwrap();
        assert_eq!(expected.segment.interlink.is_empty(), checksum == Some([first, second]));
        assert_eq!(body, Some(encode(&expected)));
    }
    assert_eq!(fixture.read_counter("update_builds").await, 2);
}

#[tokio::test]
async fn each_request_of_a_bundle_is_answered() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let (cookie, tip) =
        (client.request_claim(None).await.1, get_short_tip(&fixture.build_ancestor_prover(0)));
    let [first, second] = [1, 2].map(|request| {
        let range = ByteRange { rounded_height: 0, offset: 0, length: 1 };
        DatagramRequest::Data { tag: Tag { request, ..TAG }, tip, range, cookie, checksum: None }.encode()
    });
    client.socket.send(&extend_bundle(&first, &second).unwrap()).await.unwrap();
    let replies = [client.receive_reply().await, client.receive_reply().await];
    assert!(replies.iter().all(|reply| matches!(reply, DatagramReply::Data { .. })), "{replies:?}");
    assert_ne!(replies[0].get_tag(), replies[1].get_tag());
}

#[tokio::test]
async fn a_cookie_fetches_the_updates_of_claimed_tips_and_of_the_last_2k_blocks() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let (cookie, orphaned_prover) = (client.request_claim(None).await.1, fixture.build_ancestor_prover(0));
    fixture.publish_reorg(1, 6);
    let served_depth = 2 * fixture.consensus.suffix_length();
    let provers = [0, 1, served_depth].map(|depth| fixture.build_ancestor_prover(depth));
    for prover in provers.iter().chain([&orphaned_prover]) {
        for height in [0, RETURNING_HEIGHT, u64::MAX] {
            let update = client.request_update(get_short_tip(prover), height, cookie).await;
            assert_eq!(update.unwrap(), *encode_update(prover, height).unwrap());
        }
    }
    let old_tip = get_short_tip(&fixture.build_ancestor_prover(served_depth + 1));
    assert_eq!(client.request_update(old_tip, 0, cookie).await, None);
    let other_client = Client::connect(&fixture).await;
    assert_eq!(other_client.request_update(get_short_tip(&provers[0]), 0, cookie).await, None);
    assert_eq!(count_datagrams(&fixture, "unavailable").await, 2);
    assert_eq!(fixture.read_counter("ancestor_proof_builds").await, 2);
}

#[tokio::test]
async fn a_cookie_fetches_the_responses_to_a_query_about_any_served_tip() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let cookie = client.request_claim(None).await.1;
    for (depth, request, is_answered) in [
        (0, FULL_PROOF_REQUEST, true),
        (3, Request::Ancestry { stored_height: RETURNING_HEIGHT }, true),
        (2 * fixture.consensus.suffix_length() + 1, FULL_PROOF_REQUEST, false),
        (0, Request::Argument { after_height: 0 }, false),
    ] {
        let prover = fixture.build_ancestor_prover(depth);
        let expected = is_answered.then(|| encode(&build_responses(&prover, true, &request).unwrap()));
        let tip = get_short_tip(&prover);
        let query = DatagramRequest::Query { tag: TAG, tip, cookie, offset: 0, length: u32::MAX, request };
        assert_eq!(client.request_body(query).await, expected);
    }
}

#[tokio::test]
async fn heights_above_the_tip_and_unrounded_heights_build_no_further_update() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    for rounded_height in (RETURNING_HEIGHT..RETURNING_HEIGHT + 16).chain((12..64).map(|shift| 1 << shift)) {
        assert!(
            client.request_claim(Some(ByteRange { rounded_height, offset: 0, length: 1 })).await.2.is_some()
        );
    }
    assert_eq!(fixture.read_counter("update_builds").await, 2);
}

#[tokio::test]
async fn a_claim_goes_out_without_a_stripe_that_cannot_be_read() {
    let mut fixture = Fixture::start(create_limits());
    fixture.corrupt_segment(1);
    let range = ByteRange { rounded_height: 16, offset: 0, length: STRIPE_LENGTH };
    assert_eq!(Client::connect(&fixture).await.request_claim(Some(range)).await.2, None);
    assert!(fixture.inbox.corrupt_heights.recv().await.is_some());
    assert_eq!(fixture.read_counter("missing_stripes").await, 1);
}

#[tokio::test]
async fn invalid_unpadded_and_oversized_datagrams_get_no_reply() {
    let fixture = Fixture::start(create_limits());
    let valid_request = DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: None }.encode();
    let datagrams = [
        Vec::new(),
        DatagramReply::Unavailable { tag: TAG }.encode(),
        vec![0x01],
        valid_request[..valid_request.len() - 1].to_vec(),
        [&valid_request[..], &[0; 9000]].concat(),
    ];
    let client = Client::connect(&fixture).await;
    for datagram in &datagrams {
        client.socket.send(datagram).await.unwrap();
    }
    // Requests without a stripe are answered in order, so any other reply would precede this one.
    client.request_claim(None).await;
    assert_eq!(count_datagrams(&fixture, "invalid").await, datagrams.len());
}

/// Returns a request with a forged cookie or none, in which any field or byte may be wrong.
fn create_hostile_datagram(random: &mut StdRng, request: u32, tip: ShortHash) -> Vec<u8> {
    let tag = Tag { session: 0, request };
    let range = ByteRange {
        rounded_height: random.random::<u64>() >> random.random_range(40..64),
        offset: random.random::<u32>() >> random.random_range(16..32),
        length: random.random::<u32>() >> random.random_range(0..32),
    };
    let tip = [tip, tip, random.random()][random.random_range(0..3)];
    let request = match random.random() {
        true => DatagramRequest::Claim { tag, nonce: random.random(), stripe: Some(range) },
        false => DatagramRequest::Data { tag, tip, range, cookie: Cookie::default(), checksum: None },
    };
    let mut datagram = request.encode();
    let index = random.random_range(9..datagram.len());
    match random.random_range(0..4) {
        0 => datagram.truncate(index),
        1 => datagram[index.min(random.random_range(9..50))] = random.random(),
        _ => {}
    }
    datagram
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_forged_datagrams_gets_bounded_work_and_no_amplification() {
    const BURST_COUNT: usize = 400;
    const BURST_LENGTH: usize = 16;
    let (fixture, mut random) = (Fixture::start(create_limits()), StdRng::seed_from_u64(1));
    let (client, tip) =
        (Client::connect(&fixture).await, get_short_tip(fixture.node.load_snapshot().prover()));
    let (mut allowances, mut received_byte_count) = (Vec::new(), 0);
    for _ in 0..BURST_COUNT {
        let mut valid_count = 0;
        let first_request = allowances.len();
        for request in first_request..first_request + BURST_LENGTH {
            let datagram = create_hostile_datagram(&mut random, request as u32, tip);
            allowances.push(AMPLIFICATION_LIMIT * datagram.len());
            valid_count += usize::from(DatagramRequest::decode(&datagram).is_some());
            client.socket.send(&datagram).await.unwrap();
        }
        let mut answered = std::collections::HashSet::new();
        while answered.len() < valid_count {
            let datagram = client.receive_datagram().await;
            let request = u32::from_be_bytes(datagram[5..9].try_into().unwrap()) as usize;
            allowances[request] = allowances[request].checked_sub(datagram.len()).expect("no amplification");
            received_byte_count += datagram.len();
            answered.extend(Some(request).filter(|request| *request >= first_request));
        }
    }
    // Only the later chunks of the last burst are unread.
    let unread_byte_count = fixture.read_counter("datagram_reply_bytes").await as usize - received_byte_count;
    assert!(unread_byte_count <= 2 * BURST_LENGTH * MAXIMUM_DATAGRAM_SIZE, "{unread_byte_count}");
    // Each of the 2 threads can build each rounded height.
    assert!(fixture.read_counter("update_builds").await <= 2 * (BLOCK_COUNT / 16 + 6));
    assert_eq!(fixture.read_counter("ancestor_proof_builds").await, 0);
    Client::connect(&fixture).await.request_claim(None).await;
}

#[tokio::test]
async fn a_burst_of_claim_requests_is_served_completely_with_few_signatures() {
    let fixture = Fixture::start(create_limits());
    let clients = join_all((0..200).map(|_| Client::connect(&fixture))).await;
    join_all(clients.iter().map(|client| client.request_claim(None))).await;
    assert_eq!(count_datagrams(&fixture, "claim").await, 200);
    // The server shares this test's thread, so it finds many requests at once.
    assert!((7..=50).contains(&fixture.read_counter("claim_signatures").await));
}

#[tokio::test]
async fn a_repeated_claim_request_precedes_a_backlog_of_newer_ones_from_its_address() {
    let sockets = ServerSockets::bind(FREE_ADDRESS).unwrap();
    let socket = UdpSocket::bind(FREE_ADDRESS).await.unwrap();
    // The server starts with this backlog. The tag of each request is its index.
    let nonces = [[0; 16]; 3].into_iter().chain((1..=120).map(|byte| [byte; 16]));
    for (request, nonce) in (0..).zip(nonces) {
        let datagram =
            DatagramRequest::Claim { tag: Tag { session: 0, request }, nonce, stripe: None }.encode();
        socket.send_to(&datagram, sockets.address()).await.unwrap();
    }
    let fixture = Fixture::start_with_sockets(create_limits(), sockets);
    let (client, mut position) = (Client { fixture: &fixture, socket }, 0);
    while !matches!(client.receive_reply().await, DatagramReply::Claim { tag: Tag { request: 2, .. }, .. }) {
        position += 1;
    }
    assert!(position <= MAXIMUM_SIGNED_BATCH_LENGTH, "{position} replies preceded that to the third request");
}

#[tokio::test]
async fn a_request_beyond_the_queue_timeout_is_dropped() {
    let fixture = Fixture::start(ServerLimits { datagram_queue_timeout: Duration::ZERO, ..create_limits() });
    let client = Client::connect(&fixture).await;
    client
        .socket
        .send(&DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: None }.encode())
        .await
        .unwrap();
    wait_until(async || count_datagrams(&fixture, "dropped").await == 1).await;
    assert_eq!(count_datagrams(&fixture, "claim").await, 0);
}

#[tokio::test]
async fn a_udp_port_in_use_is_named_in_the_error() {
    // The TCP port with the same number can be in use too, which fails first.
    let bind_occupied_port = |_| {
        let socket = std::net::UdpSocket::bind(FREE_ADDRESS).unwrap();
        ServerSockets::bind(socket.local_addr().unwrap()).err().expect("the UDP port is in use")
    };
    let error = (0..64).map(bind_occupied_port).find(|error| error.to_string().starts_with("UDP: "));
    assert_eq!(error.unwrap().kind(), ErrorKind::AddrInUse);
}
