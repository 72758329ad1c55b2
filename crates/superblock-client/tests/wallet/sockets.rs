//! UDP, host names, IPv6 and SOCKS5 over loopback sockets.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
};

use superblock_client::{ClientOptions, Environment, PeerOutcome, driver::exchange_udp};
use superblock_wire::transport::datagram::{Admission, DatagramRequest, Probe};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
};

use crate::support::*;

/// Returns options with real sockets, whose resolver records its names and returns loopback.
fn build_socket_options(
    network: &TestNetwork,
    socks5_proxy: Option<SocketAddr>,
) -> (ClientOptions, Arc<Mutex<Vec<String>>>) {
    let names = Arc::new(Mutex::new(Vec::new()));
    let shared_names = names.clone();
    let resolver = Arc::new(move |name: &str| {
        shared_names.lock().unwrap().push(name.to_owned());
        Ok(vec![IpAddr::from(Ipv4Addr::LOCALHOST)])
    });
    let environment =
        Environment { resolver, socks5_proxy, dialer: None, ..network.build_tcp_options().environment };
    (ClientOptions { environment, ..ClientOptions::default() }, names)
}

/// Returns a listener and a UDP socket on one free port of `ip_address`.
async fn bind_sockets(ip_address: &str) -> Option<(TcpListener, UdpSocket)> {
    for _ in 0..64 {
        let listener = TcpListener::bind((ip_address, 0)).await.ok()?;
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            return Some((listener, socket));
        }
    }
    None
}

/// Makes the peer at `index` serve both sockets, and lists it under `host`.
fn listen_as(
    network: &mut TestNetwork,
    index: usize,
    (listener, socket): (TcpListener, UdpSocket),
    host: &str,
) {
    let address = &mut network.network_file.peers[index];
    (address.host, address.port) = (host.parse().unwrap(), listener.local_addr().unwrap().port());
    let peer = network.peers[index].clone();
    tokio::spawn(async move {
        let mut request = [0; 2048];
        loop {
            tokio::select! {
                Ok((stream, _)) = listener.accept() => drop(tokio::spawn(peer.clone().serve_stream(stream))),
                Ok((length, client)) = socket.recv_from(&mut request) => {
                    let reply = peer.answer_datagram(&request[..length]).await.unwrap();
                    socket.send_to(&reply, client).await.unwrap();
                }
            }
        }
    });
}

/// Reads the socket itself, because the runtime may not have seen its readiness yet.
fn assert_no_datagram(socket: UdpSocket) {
    assert_eq!(socket.into_std().unwrap().recv(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

/// Runs the server's side of a SOCKS5 CONNECT, and returns the requested address bytes and port.
async fn accept_socks5(stream: &mut TcpStream) -> io::Result<(Vec<u8>, u16)> {
    let mut greeting = [0; 3];
    stream.read_exact(&mut greeting).await?;
    stream.write_all(&[5, 0]).await?;
    let length = match stream.read_u32().await? {
        0x0501_0001 => 4,
        0x0501_0003 => stream.read_u8().await?,
        header => panic!("unexpected SOCKS5 request {header:x}"),
    };
    let mut host = vec![0; length.into()];
    stream.read_exact(&mut host).await?;
    let port = stream.read_u16().await?;
    stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    Ok((host, port))
}

#[tokio::test]
async fn host_name_and_ipv6_peers_answer() {
    let mut network = TestNetwork::new(2);
    listen_as(&mut network, 0, bind_sockets("127.0.0.1").await.unwrap(), "node.test");
    match bind_sockets("::1").await {
        Some(sockets) => listen_as(&mut network, 1, sockets, "[::1]"),
        // Some containers have no IPv6 loopback address.
        None => network.network_file.peers.truncate(1),
    }
    let (options, names) = build_socket_options(&network, None);
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    let outcomes: Vec<_> = report.peers.iter().map(|peer| peer.outcome).collect();
    assert_eq!(outcomes, vec![PeerOutcome::Agreed; network.network_file.peers.len()]);
    assert!(names.lock().unwrap().contains(&"node.test".to_owned()));

    let environment = build_socket_options(&network, None).0.environment;
    for address in &network.network_file.peers {
        let reply = exchange_udp(&environment, address, &Probe::First.encode()).await.unwrap();
        assert_eq!(Admission::decode(&reply), Some(Admission::Admitted));
    }
    assert!(network.list_datagrams().iter().any(|datagram| matches!(datagram, DatagramRequest::Claim(_))));
}

#[tokio::test(start_paused = true)]
async fn custom_dialer_sends_no_datagram() {
    let (mut network, socket) = (TestNetwork::new(8), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    network.network_file.peers.iter_mut().for_each(|peer| peer.port = socket.local_addr().unwrap().port());
    let client = network.open_with_options(network.build_tcp_options());
    for expected_round_trip_count in [3, 2] {
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.result.is_ok(), report.round_trip_count), (true, expected_round_trip_count));
    }
    assert_no_datagram(socket);
}

#[tokio::test]
async fn proxy_carries_everything_and_its_failure_causes_no_direct_connection() {
    let mut network = TestNetwork::new(2);
    let (direct_listener, direct_socket) = bind_sockets("127.0.0.1").await.unwrap();
    let port = direct_listener.local_addr().unwrap().port();
    network.network_file.peers[0].host = "node.test".parse().unwrap();
    network.network_file.peers.iter_mut().for_each(|peer| peer.port = port);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (options, names) = build_socket_options(&network, Some(proxy.local_addr().unwrap()));
    let client = network.open_with_options(options);

    let serve_proxy = async {
        loop {
            let mut stream = proxy.accept().await.unwrap().0;
            let (host, requested_port) = accept_socks5(&mut stream).await.unwrap();
            assert_eq!(requested_port, port);
            let index =
                [&b"node.test"[..], &[127, 0, 0, 1]].iter().position(|expected| *expected == host).unwrap();
            tokio::spawn(network.peers[index].clone().serve_stream(stream));
        }
    };
    let sync_and_confirm = async {
        expect_verified(&client).await;
        client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await.unwrap()
    };
    let report = tokio::select! {
        report = sync_and_confirm => report,
        () = serve_proxy => unreachable!(),
    };
    assert!(report.confirmation.is_some() && report.asked_peer_count == 2);

    let refuse_connections = async { while proxy.accept().await.is_ok() {} };
    tokio::select! {
        report = client.sync(TIMEOUT) => assert!(report.unwrap().result.is_err()),
        () = refuse_connections => unreachable!(),
    }
    assert_no_datagram(direct_socket);
    assert_eq!(direct_listener.into_std().unwrap().accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert!(names.lock().unwrap().is_empty());
}
