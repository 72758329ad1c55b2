//! What the proof server does at each of its limits.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use superblock_net::transport::Connection;
use superblock_node::server::{ServerLimits, ServerSockets};
use superblock_responder::respond;
use superblock_wire::{Request, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};

use crate::fixture::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

/// Requests more proofs than the socket buffers hold, and reads none.
async fn connect_stalled_reader(fixture: &Fixture) -> Connection {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let stream = socket.connect(fixture.address.to_socket_address().unwrap()).await.unwrap();
    let (mut connection, _) = fixture.send_first_request(stream, &encode(&Request::Claim)).await.unwrap();
    connection.writer.write_messages(&vec![encode(&FULL_PROOF_REQUEST); 100]).await.unwrap();
    connection
}

async fn check_full_proof(fixture: &Fixture) {
    let expected = respond(fixture.node.load_snapshot().prover(), true, &FULL_PROOF_REQUEST).unwrap();
    let mut connection = fixture.connect_with_claim().await;
    assert_eq!(
        exchange_messages(&mut connection, &FULL_PROOF_REQUEST, expected.len()).await.unwrap(),
        expected
    );
}

#[tokio::test]
async fn idle_connections_are_evicted_for_new_clients() {
    let fixture = Fixture::start(ServerLimits { connection_count: 50, ..create_limits() });
    let mut idle_streams = Vec::new();
    for _ in 0..4 {
        idle_streams.extend(join_all((0..100).map(|_| fixture.connect_tcp())).await);
        check_full_proof(&fixture).await;
        wait_until(async || fixture.metrics.open_connection_count() <= 50).await;
    }
    assert!(fixture.count_refusals("evicted").await >= 350);
    assert!(idle_streams[0].read_u8().await.is_err());
}

#[tokio::test]
async fn stalled_readers_are_evicted_at_the_unsent_byte_limit() {
    let fixture = Fixture::start(ServerLimits { unsent_byte_count: 100_000, ..create_limits() });
    let mut idle_connection = fixture.connect_with_claim().await;
    let mut stalled_readers = Vec::new();
    for _ in 0..100 {
        stalled_readers.push(connect_stalled_reader(&fixture).await);
    }
    fixture.wait_for_refusals("evicted", 80).await;
    check_full_proof(&fixture).await;
    exchange_messages(&mut idle_connection, &Request::Claim, 1).await.unwrap();
}

#[tokio::test]
async fn a_stalled_reader_reaches_the_write_timeout() {
    let fixture = Fixture::start(ServerLimits {
        write_timeout: SHORT_TIMEOUT,
        idle_timeout: Duration::MAX,
        ..create_limits()
    });
    let _connection = connect_stalled_reader(&fixture).await;
    fixture.wait_for_refusals("timeout", 1).await;
}

#[tokio::test]
async fn a_dripped_request_reaches_the_idle_timeout() {
    let fixture = Fixture::start(ServerLimits { idle_timeout: SHORT_TIMEOUT, ..create_limits() });
    let (_silent_stream, mut stream) = (fixture.connect_tcp().await, fixture.connect_tcp().await);
    stream.write_u16(2000).await.unwrap();
    while stream.write_u8(0).await.is_ok() {
        tokio::time::sleep(SHORT_TIMEOUT / 10).await;
    }
    fixture.wait_for_refusals("timeout", 2).await;
}

#[tokio::test]
async fn each_quota_closes_the_connection_and_releases_its_snapshot() {
    for (limits, expected_count) in [
        (ServerLimits { request_count: 4, ..create_limits() }, 3),
        (ServerLimits { response_byte_count: 1, ..create_limits() }, 0),
        (ServerLimits { connection_lifetime: Duration::ZERO, ..create_limits() }, 0),
    ] {
        let fixture = Fixture::start(ServerLimits { tip_retention: Duration::ZERO, ..limits });
        let view = Arc::downgrade(fixture.node.load_snapshot().view());
        let (mut connection, mut answered_count) = (fixture.connect_with_claim().await, 0);
        fixture.publish_reorg(1, 1);
        while exchange_messages(&mut connection, &Request::Claim, 1).await.is_ok() {
            answered_count += 1;
        }
        assert_eq!(answered_count, expected_count);
        fixture.wait_for_refusals("quota", 1).await;
        wait_until(async || view.upgrade().is_none()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_burst_from_one_address_is_served_completely() {
    let fixture = Fixture::start(create_limits());
    join_all((0..300).map(|_| check_full_proof(&fixture))).await;
    assert_eq!(fixture.metrics.served_connection_count(), 300);
    wait_until(async || fixture.metrics.open_connection_count() == 0).await;
}

#[tokio::test]
async fn every_request_beyond_the_queue_timeout_is_shed() {
    // Other nodes may still dial an ephemeral port, whose connections would count too.
    let port = superblock_testkit::port::ReservedPort::reserve().unwrap();
    let limits = ServerLimits { handshake_queue_timeout: Duration::ZERO, ..create_limits() };
    let fixture = Fixture::start_with_sockets(limits, ServerSockets::bind(port.address()).unwrap());
    let results = join_all((0..400).map(|_| fixture.connect(&Request::Claim))).await;
    assert!(results.iter().all(Result::is_err));
    fixture.wait_for_refusals("overload", 400).await;
    assert_eq!(
        (fixture.count_refusals("overload").await, fixture.metrics.served_connection_count()),
        (400, 0)
    );
    wait_until(async || fixture.metrics.open_connection_count() == 0).await;
}
