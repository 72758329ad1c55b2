//! Probes and claims over UDP, and connections that resume a claimed tip.

use std::{
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use futures_util::future::join_all;
use superblock_node::server::{ServerLimits, ServerSockets};
use superblock_wire::{
    KeyPair, Request, Response, build_claim, decode, encode,
    message::{Claim, shorten_hash},
    respond,
    transport::datagram::{Admission, ClaimRequest, Probe},
};
use tokio::{net::UdpSocket, time::timeout};

use crate::{fixture::*, requests::list_requests};

/// A node drops a request that has waited too long, which a loaded test machine can cause.
const RETRANSMISSION_DELAY: Duration = Duration::from_secs(2);

/// Returns a socket that receives only from `address`.
async fn connect_udp(address: SocketAddr) -> UdpSocket {
    let local_ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    let socket = UdpSocket::bind((local_ip, 0)).await.unwrap();
    socket.connect(address).await.unwrap();
    socket
}

async fn exchange_datagram(socket: &UdpSocket, request: &[u8]) -> Vec<u8> {
    let mut reply = [0; 2048];
    for _ in 0..TIMEOUT.as_secs() / RETRANSMISSION_DELAY.as_secs() {
        socket.send(request).await.unwrap();
        if let Ok(length) = timeout(RETRANSMISSION_DELAY, socket.recv(&mut reply)).await {
            return reply[..length.unwrap()].to_vec();
        }
    }
    panic!("no reply within {TIMEOUT:?}");
}

/// Checks that the next datagram on `socket` is the current claim, and returns it.
async fn request_claim_on(fixture: &Fixture, socket: &UdpSocket) -> Claim {
    let (request, key) =
        ClaimRequest::create(&fixture.consensus.genesis().hash, &fixture.address.key).unwrap();
    let reply = key.decrypt_reply(&exchange_datagram(socket, &request.encode()).await).unwrap();
    let snapshot = fixture.node.load_snapshot();
    let expected = build_claim(snapshot.prover(), snapshot.is_ready());
    assert_eq!(decode(&reply), Ok(Response::Claim(expected)));
    expected
}

async fn request_claim(fixture: &Fixture) -> Claim {
    request_claim_on(fixture, &connect_udp(fixture.address.to_socket_address().unwrap()).await).await
}

fn build_resumption(claim: &Claim, requests: &[Request]) -> Request {
    let tip = shorten_hash(&claim.tip.compute_hash());
    Request::Resume { tip, requests: requests.iter().map(encode).collect() }
}

async fn count_datagrams(fixture: &Fixture, outcome: &str) -> usize {
    fixture.read_metric(&format!("superblock_datagrams_total{{outcome=\"{outcome}\"}}")).await as usize
}

#[tokio::test]
async fn probes_and_claims_are_answered_from_the_requested_address() {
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
        for probe in [Probe::First, Probe::Repeated, Probe::Explicit] {
            let reply = exchange_datagram(&connect_udp(address).await, &probe.encode()).await;
            assert_eq!(Admission::decode(&reply), Some(Admission::Admitted));
        }
        for is_ready in [false, true] {
            fixture.node.publish_snapshot(fixture.node.load_snapshot().with_readiness(is_ready));
            assert_eq!(request_claim_on(&fixture, &connect_udp(address).await).await.is_ready, is_ready);
        }
        assert!(count_datagrams(&fixture, "admitted").await >= 2);
        assert!(count_datagrams(&fixture, "claim").await >= 2);
        assert_eq!(count_datagrams(&fixture, "busy").await + count_datagrams(&fixture, "invalid").await, 0);
        assert_eq!(fixture.metrics.served_connection_count(), 0);
    }
}

#[tokio::test]
async fn invalid_and_oversized_datagrams_get_no_reply() {
    let fixture = Fixture::start(create_limits());
    let encode_request =
        |key| ClaimRequest::create(&fixture.consensus.genesis().hash, &key).unwrap().0.encode();
    let valid_request = encode_request(fixture.address.key);
    let datagrams = [
        Vec::new(),
        Admission::Busy.encode().to_vec(),
        vec![0x01; 2],
        valid_request[..valid_request.len() - 1].to_vec(),
        [&valid_request[..], &[0]].concat(),
        [&valid_request[..], &[0; 9000]].concat(),
        encode_request(KeyPair::generate().public_key()),
    ];
    let socket = connect_udp(fixture.address.to_socket_address().unwrap()).await;
    for datagram in &datagrams {
        socket.send(datagram).await.unwrap();
    }
    // Requests are answered in order, so any other reply would precede this one.
    request_claim_on(&fixture, &socket).await;
    let (invalid_count, dropped_count) =
        (count_datagrams(&fixture, "invalid").await, count_datagrams(&fixture, "dropped").await);
    assert!((invalid_count..=invalid_count + dropped_count).contains(&datagrams.len()), "{invalid_count}");
}

/// The burst exceeds one batch of reads and starts workers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_burst_of_claim_requests_is_served_completely() {
    let fixture = Fixture::start(create_limits());
    join_all((0..200).map(|_| request_claim(&fixture))).await;
    assert!(count_datagrams(&fixture, "claim").await >= 200);
}

#[tokio::test]
async fn a_resumed_connection_answers_every_request_for_the_claimed_tip_across_reorgs() {
    let fixture = Fixture::start(create_limits());
    let (claim, requests) = (request_claim(&fixture).await, list_requests());
    let snapshot = fixture.node.load_snapshot();
    let respond_from_old = |request| respond(snapshot.prover(), true, request).unwrap();
    let expected: Vec<_> = requests.iter().chain(&requests[..1]).flat_map(respond_from_old).collect();
    for (branch_id, depth) in [(1, 6), (2, BLOCK_COUNT)] {
        fixture.publish_reorg(branch_id, depth);
        assert_ne!(request_claim(&fixture).await, claim);
        let (mut connection, first) = fixture.connect(&build_resumption(&claim, &requests)).await.unwrap();
        let rest = exchange_messages(&mut connection, &requests[0], expected.len() - 1);
        assert_eq!([vec![first], timeout(TIMEOUT, rest).await.unwrap().unwrap()].concat(), expected);
    }
}

#[tokio::test]
async fn a_resumption_of_an_unknown_tip_is_refused() {
    let fixture = Fixture::start(create_limits());
    let mut claim = request_claim(&fixture).await;
    claim.tip.header.nonce += 1;
    assert!(fixture.connect(&build_resumption(&claim, &[Request::Claim])).await.is_err());
    fixture.wait_for_refusals("unknown_tip", 1).await;
}

#[tokio::test]
async fn an_empty_nested_or_late_resumption_is_invalid() {
    let fixture = Fixture::start(create_limits());
    let claim = request_claim(&fixture).await;
    let resumption = build_resumption(&claim, &[Request::Claim]);
    for requests in [vec![], vec![resumption.clone()], vec![Request::JoinPeerNetwork]] {
        assert!(fixture.connect(&build_resumption(&claim, &requests)).await.is_err(), "{requests:?}");
    }
    assert!(exchange_messages(&mut fixture.connect_with_claim().await, &resumption, 1).await.is_err());
    fixture.wait_for_refusals("invalid", 4).await;
}

#[tokio::test]
async fn the_requests_of_a_resumption_count_towards_the_quota() {
    let fixture = Fixture::start(ServerLimits { request_count: 4, ..create_limits() });
    let resumption = build_resumption(&request_claim(&fixture).await, &vec![Request::Claim; 5]);
    let (mut connection, _) = fixture.connect(&resumption).await.unwrap();
    read_messages(&mut connection, 3).await.unwrap();
    assert!(read_messages(&mut connection, 1).await.is_err());
    fixture.wait_for_refusals("quota", 1).await;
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

#[tokio::test]
async fn probes_beyond_the_admission_rate_are_refused_and_claims_are_still_answered() {
    let fixture = Fixture::start(ServerLimits { admission_rate: 1.try_into().ok(), ..create_limits() });
    let socket = connect_udp(fixture.address.to_socket_address().unwrap()).await;
    let send_probe =
        async |probe: Probe| Admission::decode(&exchange_datagram(&socket, &probe.encode()).await);
    wait_until(async || send_probe(Probe::First).await == Some(Admission::Busy)).await;
    // The repeated probe gets no reply, so the explicit one's is the only datagram to read.
    socket.send(&Probe::Repeated.encode()).await.unwrap();
    assert_eq!(send_probe(Probe::Explicit).await, Some(Admission::Busy));
    request_claim(&fixture).await;
    assert!(socket.try_recv(&mut [0]).is_err());
}
