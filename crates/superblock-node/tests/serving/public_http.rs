//! The HTTP listener for the public, with a WebSocket client.

mod nginx;

use std::{net::SocketAddr, time::Duration};

use futures_util::{SinkExt, StreamExt};
use superblock_chain::{Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_net::transport::{self, ByteCounter, Connection};
use superblock_node::server::{ServerLimits, ServerSockets, bind_listener};
use superblock_wire::{
    MAXIMUM_WEBSOCKET_MESSAGE_BYTES, Request, Response, StreamHello, decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    net::TcpStream,
    time::timeout,
};
use tokio_tungstenite::{
    WebSocketStream, client_async,
    tungstenite::{Error, Message, client::IntoClientRequest},
};

use crate::{admission::fetch_ticket, datagrams::Client, fixture::*};

fn start_node(limits: ServerLimits, trusted_proxies: &[&str]) -> (Fixture, SocketAddr) {
    let (mut sockets, listener) =
        (ServerSockets::bind(FREE_ADDRESS).unwrap(), bind_listener(FREE_ADDRESS).unwrap());
    let address = listener.local_addr().unwrap();
    sockets.add_public_listener(listener, trusted_proxies.iter().map(|text| text.parse().unwrap()).collect());
    (Fixture::start_with_sockets(limits, sockets), address)
}

async fn upgrade_stream<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    forwarded_ip: &str,
) -> WebSocketStream<S> {
    let mut request = "ws://entry.example/superblock".into_client_request().unwrap();
    request.headers_mut().insert("x-forwarded-for", forwarded_ip.parse().unwrap());
    client_async(request, stream).await.unwrap().0
}

/// Returns the HTTP status with which the upgrade of `stream` is refused.
async fn fetch_refusal_status(stream: impl AsyncRead + AsyncWrite + Unpin) -> u16 {
    match client_async("ws://entry.example/superblock", stream).await.err() {
        Some(Error::Http(response)) => response.status().as_u16(),
        error => panic!("expected an HTTP error, got {error:?}"),
    }
}

async fn open_websocket(address: SocketAddr, forwarded_ip: &str) -> WebSocketStream<TcpStream> {
    upgrade_stream(TcpStream::connect(address).await.unwrap(), forwarded_ip).await
}

/// Runs the Noise handshake on `socket`, in messages of up to `message_length` bytes. Returns the first response too.
async fn connect_wallet(
    node: &Fixture,
    mut socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
    message_length: usize,
    request: &Request,
) -> (Connection<DuplexStream>, Vec<u8>) {
    let (stream, mut bridge) = tokio::io::duplex(1 << 20);
    tokio::spawn(async move {
        let mut buffer = vec![0; message_length];
        loop {
            tokio::select! {
                Ok(length @ 1..) = bridge.read(&mut buffer) => {
                    socket.send(Message::binary(buffer[..length].to_vec())).await.ok();
                }
                message = socket.next() => {
                    let Some(Ok(Message::Binary(bytes))) = message else { return };
                    assert!(bytes.len() <= MAXIMUM_WEBSOCKET_MESSAGE_BYTES, "{}", bytes.len());
                    bridge.write_all(&bytes).await.ok();
                }
            }
        }
    });
    let (genesis_hash, counter) = (node.consensus.genesis().hash, ByteCounter::default());
    transport::connect(
        stream,
        &genesis_hash,
        &node.address.key,
        &encode(request),
        MAXIMUM_MESSAGE_BYTES,
        counter,
    )
    .await
    .unwrap()
}

/// Checks that `socket` gives the proof that TCP gives, and accepts the largest transaction.
async fn check_proof_and_send(
    node: &Fixture,
    socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin + Send + 'static>,
    message_length: usize,
) {
    let (mut connection, mut message) =
        connect_wallet(node, socket, message_length, &FULL_PROOF_REQUEST).await;
    let (mut tcp_connection, mut expected_message) = node.connect(&FULL_PROOF_REQUEST).await.unwrap();
    while !matches!(decode(&expected_message).unwrap(), Response::Segment { is_last: true, .. }) {
        assert_eq!(message, expected_message);
        message = connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await.unwrap();
        expected_message = tcp_connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await.unwrap();
    }
    assert_eq!(message, expected_message);
    assert!(
        connection.reader.get_byte_counter().received_byte_count() > MAXIMUM_WEBSOCKET_MESSAGE_BYTES as u64
    );
    let transaction = Transaction(vec![message_length as u8; MAXIMUM_TRANSACTION_BYTES]);
    connection.writer.write_messages(&[&encode(&Request::OfferTransaction), &transaction.0]).await.unwrap();
    let receipt = connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await.unwrap();
    assert_eq!(receipt, encode(&Response::Receipt(Ok(transaction.compute_id()))));
}

/// Returns a request with a ticket of 127.0.0.1 that is not due.
async fn build_early_request(node: &Fixture) -> Request {
    StreamHello { cookie: Some(fetch_ticket(&Client::connect(node).await).await.ticket.cookie) }.to_request()
}

/// Returns all that the node sends before it closes the connection.
async fn exchange_text(address: SocketAddr, request: &str) -> String {
    let (mut stream, mut bytes) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    timeout(TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap().ok();
    String::from_utf8(bytes).unwrap()
}

async fn wait_for_close(mut socket: WebSocketStream<TcpStream>) {
    let message = timeout(TIMEOUT, socket.next()).await.unwrap();
    assert!(!matches!(message, Some(Ok(_))), "{message:?}");
}

#[tokio::test]
async fn a_websocket_carries_the_stream_however_it_is_split() {
    let (node, address) = start_node(create_limits(), &[]);
    for message_length in [7, MAXIMUM_WEBSOCKET_MESSAGE_BYTES] {
        let mut socket = open_websocket(address, "").await;
        socket.send(Message::Ping("a".into())).await.unwrap();
        assert_eq!(socket.next().await.unwrap().unwrap(), Message::Pong("a".into()));
        socket.send(Message::binary(Vec::new())).await.unwrap();
        check_proof_and_send(&node, socket, message_length).await;
    }
}

#[tokio::test]
async fn only_the_probes_are_served_and_each_connection_has_one_request() {
    let (node, address) = start_node(create_limits(), &[]);
    let check_reply = async |request_line: &str, expected_status: &str, expected_end: &str| {
        let reply = exchange_text(address, &format!("{request_line} HTTP/1.1\r\n\r\n").repeat(2)).await;
        assert!(reply.starts_with(&format!("HTTP/1.1 {expected_status}")), "{request_line}: {reply}");
        assert!(reply.ends_with(expected_end) && reply.matches("HTTP/1.1").count() == 1, "{reply}");
    };
    check_reply("GET /health", "200", "\nready\n").await;
    node.node.set_draining(true);
    check_reply("GET /health", "503", "\nsyncing\n").await;
    check_reply("GET /live", "200", "\nlive\n").await;
    for request_line in ["GET /", "GET /metrics", "GET /v1/status", "POST /v1/transactions", "POST /live"] {
        check_reply(request_line, "404", "GET /live\n").await;
    }
    let reply =
        exchange_text(address, "GET / HTTP/1.1\r\nUpgrade: websocket\r\nConnection: upgrade\r\n\r\n").await;
    assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
}

#[tokio::test]
async fn an_unready_machine_refuses_the_upgrade_and_closes_its_websockets() {
    let (node, address) = start_node(ServerLimits { idle_timeout: 2 * TIMEOUT, ..create_limits() }, &[]);
    let socket = open_websocket(address, "").await;
    node.node.set_draining(true);
    let stream = TcpStream::connect(address).await.unwrap();
    assert_eq!(fetch_refusal_status(stream).await, 503);
    wait_for_close(socket).await;
    node.node.set_draining(false);
    check_proof_and_send(&node, open_websocket(address, "").await, MAXIMUM_WEBSOCKET_MESSAGE_BYTES).await;
}

#[tokio::test]
async fn a_terminating_machine_refuses_the_upgrade_and_serves_its_websockets() {
    let (node, address) = start_node(ServerLimits { idle_timeout: 2 * TIMEOUT, ..create_limits() }, &[]);
    let socket = open_websocket(address, "").await;
    node.node.begin_termination();
    let stream = TcpStream::connect(address).await.unwrap();
    assert_eq!(fetch_refusal_status(stream).await, 503);
    // An otherwise unready machine closes it after 1.5 s.
    tokio::time::sleep(Duration::from_secs(3)).await;
    check_proof_and_send(&node, socket, MAXIMUM_WEBSOCKET_MESSAGE_BYTES).await;
}

#[tokio::test]
async fn excess_headers_large_or_text_messages_and_peers_end_a_connection() {
    let long_timeout = 2 * TIMEOUT;
    let limits =
        ServerLimits { idle_timeout: long_timeout, upgrade_timeout: long_timeout, ..create_limits() };
    let (mut node, address) = start_node(limits, &[]);
    exchange_text(address, &format!("GET /live HTTP/1.1\r\nCookie: {}", "a".repeat(73 << 10))).await;
    node.wait_for_refusals("invalid", 1).await;
    // The header of a binary frame with 4,097 bytes, and an empty text frame.
    for frame in [&[0x82, 0xfe, 0x10, 0x01, 0, 0, 0, 0][..], &[0x81, 0x80, 0, 0, 0, 0]] {
        let mut socket = open_websocket(address, "").await;
        socket.get_mut().write_all(frame).await.unwrap();
        wait_for_close(socket).await;
    }
    let _peer =
        connect_wallet(&node, open_websocket(address, "").await, 100, &Request::JoinPeerNetwork).await;
    node.wait_for_refusals("invalid", 2).await;
    assert!(node.inbox.inbound_peers.try_recv().is_err());
}

#[tokio::test]
async fn an_unfinished_request_and_a_websocket_with_only_pings_time_out() {
    let short_timeout = Duration::from_millis(100);
    let (node, address) = start_node(ServerLimits { upgrade_timeout: short_timeout, ..create_limits() }, &[]);
    assert_eq!(exchange_text(address, "GET /live HTTP/1.1\r\n").await, "");
    node.wait_for_refusals("timeout", 1).await;
    let (node, address) = start_node(ServerLimits { idle_timeout: short_timeout, ..create_limits() }, &[]);
    let mut socket = open_websocket(address, "").await;
    let send_pings = async {
        while socket.send(Message::Ping("a".into())).await.is_ok() {
            tokio::task::yield_now().await;
        }
    };
    timeout(TIMEOUT, send_pings).await.unwrap();
    node.wait_for_refusals("timeout", 1).await;
}

#[tokio::test]
async fn idle_connections_share_the_table_with_tcp_and_evict_only_their_own_source() {
    let long_timeout = 2 * TIMEOUT;
    let limits = ServerLimits { connection_count: 4, upgrade_timeout: long_timeout, ..create_limits() };
    let (node, address) = start_node(limits, &["127.0.0.1/32"]);
    let socket = open_websocket(address, "192.0.2.1").await;
    let (mut wallet, claim) = connect_wallet(&node, socket, 100, &Request::Claim).await;
    let mut idle_streams = Vec::new();
    for _ in 0..10 {
        idle_streams.extend([TcpStream::connect(address).await.unwrap(), node.connect_tcp().await]);
    }
    node.wait_for_refusals("evicted", 17).await;
    wallet.writer.write_message(&encode(&Request::Claim)).await.unwrap();
    assert_eq!(wallet.reader.read_message(MAXIMUM_MESSAGE_BYTES).await.unwrap(), claim);
    assert!(exchange_text(address, "GET /live HTTP/1.1\r\n\r\n").await.ends_with("live\n"));
}

#[tokio::test]
async fn only_the_request_of_a_trusted_proxy_bypasses_the_scheduler() {
    let limits = ServerLimits { handshake_queue_timeout: Duration::ZERO, ..create_limits() };
    let request = "GET /live HTTP/1.1\r\n\r\n";
    let (node, address) = start_node(limits, &[]);
    assert_eq!(exchange_text(address, request).await, "");
    node.wait_for_refusals("overload", 1).await;
    let (_node, address) = start_node(limits, &["127.0.0.1/32"]);
    assert!(exchange_text(address, request).await.ends_with("live\n"));
}

#[tokio::test]
async fn admission_uses_the_forwarded_address_only_from_a_trusted_proxy() {
    for (trusted_proxy, is_deferred) in [("127.0.0.2/32", true), ("127.0.0.1/32", false)] {
        let (node, address) = start_node(create_limits(), &[trusted_proxy]);
        let socket = open_websocket(address, "192.0.2.1").await;
        let (_, message) = connect_wallet(&node, socket, 100, &build_early_request(&node).await).await;
        let response: Response = decode(&message).unwrap();
        assert_eq!(matches!(response, Response::Wait(_)), is_deferred, "{trusted_proxy}: {response:?}");
    }
}

#[tokio::test]
async fn a_request_with_64_kib_of_cookies_opens_a_websocket() {
    let (node, address) = start_node(create_limits(), &[]);
    let mut request = "ws://entry.example/superblock".into_client_request().unwrap();
    request.headers_mut().insert("cookie", "a".repeat(64 << 10).parse().unwrap());
    let (socket, _) = client_async(request, TcpStream::connect(address).await.unwrap()).await.unwrap();
    check_proof_and_send(&node, socket, MAXIMUM_WEBSOCKET_MESSAGE_BYTES).await;
}

#[tokio::test]
async fn long_unfinished_requests_share_the_limit_on_buffered_bytes() {
    let limits = ServerLimits { unsent_byte_count: 100_000, upgrade_timeout: 2 * TIMEOUT, ..create_limits() };
    let ((node, address), mut streams) = (start_node(limits, &[]), Vec::new());
    for _ in 0..2 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream
            .write_all(format!("GET / HTTP/1.1\r\nCookie: {}", "a".repeat(40_000)).as_bytes())
            .await
            .unwrap();
        streams.push(stream);
    }
    node.wait_for_refusals("evicted", 1).await;
}
