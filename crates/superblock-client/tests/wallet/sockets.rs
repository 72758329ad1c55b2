//! Host names, IPv6 and SOCKS5 over loopback sockets.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
};

use superblock_client::{ClientOptions, Environment, PeerOutcome};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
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
        Environment { resolver, socks5_proxy, dialer: None, ..network.build_options().environment };
    (ClientOptions { environment, ..ClientOptions::default() }, names)
}

/// Makes the peer at `index` listen on `listener`, and lists it under `host`.
fn listen_as(network: &mut TestNetwork, index: usize, listener: TcpListener, host: &str) {
    let address = &mut network.network_file.peers[index];
    (address.host, address.port) = (host.parse().unwrap(), listener.local_addr().unwrap().port());
    let peer = network.peers[index].clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(peer.clone().serve_stream(listener.accept().await.unwrap().0));
        }
    });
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
    listen_as(&mut network, 0, TcpListener::bind("127.0.0.1:0").await.unwrap(), "node.test");
    match TcpListener::bind("[::1]:0").await {
        Ok(listener) => listen_as(&mut network, 1, listener, "[::1]"),
        // Some containers have no IPv6 loopback address.
        Err(_) => network.network_file.peers.truncate(1),
    }
    let (options, names) = build_socket_options(&network, None);
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    let outcomes: Vec<_> = report.peers.iter().map(|peer| peer.outcome).collect();
    assert_eq!(outcomes, vec![PeerOutcome::Agreed; network.network_file.peers.len()]);
    assert!(names.lock().unwrap().contains(&"node.test".to_owned()));
}

#[tokio::test]
async fn proxy_carries_everything_and_its_failure_causes_no_direct_connection() {
    let mut network = TestNetwork::new(2);
    let direct_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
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
    let report = tokio::select! {
        report = client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT) => report.unwrap(),
        () = serve_proxy => unreachable!(),
    };
    assert!(report.confirmation.is_some() && report.asked_peer_count == 2);

    let refuse_connections = async { while proxy.accept().await.is_ok() {} };
    tokio::select! {
        report = client.sync(TIMEOUT) => assert!(report.unwrap().result.is_err()),
        () = refuse_connections => unreachable!(),
    }
    direct_listener.set_nonblocking(true).unwrap();
    assert_eq!(direct_listener.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert!(names.lock().unwrap().is_empty());
}
