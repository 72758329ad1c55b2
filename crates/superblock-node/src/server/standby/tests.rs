use std::{net::UdpSocket, sync::mpsc};

use superblock_chain::{Consensus, Parameters};
use superblock_net::transport::{self, ByteCounter};
use superblock_store::Store;
use superblock_wire::{
    KeyPair, Request, Response,
    datagram::{DatagramReply, DatagramRequest, Tag},
    decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
};
use tokio::{net::TcpStream, sync::oneshot, time::timeout};

use super::*;
use crate::{
    NodeHandle, Snapshot,
    server::{ServerLimits, ServerMetrics, ServerSockets, start_server, workers::DISK_THREADS_PER_CORE},
};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Starts an admitted job that blocks its thread until the returned sender is dropped.
async fn block_thread(server: &Server) -> mpsc::Sender<()> {
    let ((sender, receiver), (start_sender, start_receiver)) = (mpsc::channel(), oneshot::channel());
    tokio::spawn(server.scheduler.run_connection([127, 0, 0, 9].into(), async move |promotion| {
        promotion.promote_connection().await;
        start_sender.send(()).unwrap();
        receiver.recv().ok();
    }));
    timeout(TIMEOUT, start_receiver).await.expect("no thread runs an admitted job").unwrap();
    sender
}

#[tokio::test]
async fn claims_are_answered_by_udp_and_tcp_while_jobs_block_the_worker_and_all_disk_threads() {
    let (directory, consensus) =
        (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
    let store = Store::open(&directory, &consensus).unwrap();
    let (node, _inbox) = NodeHandle::new(Snapshot::new(store.view(), true).unwrap());
    let (sockets, key_pair) = (ServerSockets::bind(([127, 0, 0, 1], 0).into()).unwrap(), KeyPair::generate());
    let (address, key) = (sockets.address(), key_pair.public_key());
    let server =
        Server::new(key_pair, node, ServerMetrics::default(), ServerLimits::default(), sockets.source_ip);
    tokio::spawn(start_server(server.clone(), sockets).unwrap());
    let mut senders = Vec::new();
    for _ in 0..=DISK_THREADS_PER_CORE {
        senders.push(block_thread(&server).await);
    }

    // This blocks the node's runtime too, as its event log can.
    let (socket, mut datagram) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 2000]);
    let request =
        DatagramRequest::Claim { tag: Tag { session: 1, request: 1 }, nonce: [1; 16], stripe: None };
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.send_to(&request.encode(), address).unwrap();
    let length = socket.recv(&mut datagram).expect("no claim by UDP");
    assert!(matches!(DatagramReply::decode(&datagram[..length]), Some(DatagramReply::Claim { .. })));

    let (stream, request) =
        (TcpStream::connect(address).await.unwrap(), encode(&Request::Update { stored_height: 0 }));
    let connect = transport::connect(
        stream,
        &server.genesis_hash,
        &key,
        &request,
        MAXIMUM_MESSAGE_BYTES,
        ByteCounter::default(),
    );
    let (mut connection, response) = timeout(TIMEOUT, connect).await.expect("no claim by TCP").unwrap();
    assert!(matches!(decode(&response), Ok(Response::Claim(_))));

    drop(senders);
    let response =
        timeout(TIMEOUT, connection.reader.read_message(MAXIMUM_MESSAGE_BYTES)).await.unwrap().unwrap();
    assert!(matches!(decode(&response), Ok(Response::Segment { .. })));
    timeout(TIMEOUT, server.stalls.wait_for_state(false)).await.unwrap();
}
