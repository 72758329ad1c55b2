//! UDP, host names, IPv6 and SOCKS5 over loopback sockets.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use superblock_client::{Client, ClientOptions, Environment, PeerOutcome, SyncReport, dial_tcp};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
};

use crate::{hostile_peers::split_network, support::*};

/// Returns options with real sockets, whose resolver records its names and returns loopback.
pub fn build_socket_options(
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
pub async fn bind_sockets(ip_address: &str) -> Option<(TcpListener, UdpSocket)> {
    for _ in 0..64 {
        let listener = TcpListener::bind((ip_address, 0)).await.ok()?;
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            return Some((listener, socket));
        }
    }
    None
}

/// Makes the peer at `index` serve both sockets, and lists it under `host`.
pub fn listen_as(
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
                    for request in superblock_wire::datagram::split_bundle(&request[..length]) {
                        for reply in peer.answer_datagram(request).await {
                            socket.send_to(&reply, client).await.unwrap();
                        }
                    }
                }
            }
        }
    });
}

/// Reads the socket itself, because the runtime may not have seen its readiness yet.
fn assert_no_datagram(socket: UdpSocket) {
    assert_eq!(socket.into_std().unwrap().recv(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

async fn read_field(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut field = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut field).await.map(|_| field)
}

/// Runs the server's side of a SOCKS5 CONNECT, and returns the credentials, the address bytes and the port.
async fn accept_socks5(
    stream: &mut TcpStream,
    asks_for_password: bool,
    select_reply_code: impl Fn(u16) -> u8,
) -> io::Result<([Vec<u8>; 2], Vec<u8>, u16)> {
    let method = if asks_for_password { 2 } else { 0 };
    assert!(stream.read_u8().await? == 5 && read_field(stream).await?.contains(&method));
    stream.write_all(&[5, method]).await?;
    let mut credentials = [Vec::new(), Vec::new()];
    if asks_for_password {
        stream.read_u8().await?;
        credentials = [read_field(stream).await?, read_field(stream).await?];
        stream.write_all(&[1, 0]).await?;
    }
    let length = match stream.read_u32().await? {
        0x0501_0001 => 4,
        0x0501_0003 => stream.read_u8().await?,
        header => panic!("unexpected SOCKS5 request {header:x}"),
    };
    let mut host = vec![0; length.into()];
    stream.read_exact(&mut host).await?;
    let port = stream.read_u16().await?;
    stream.write_all(&[5, select_reply_code(port), 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    Ok((credentials, host, port))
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
    assert!(network.peers[..outcomes.len()].iter().all(|peer| !peer.datagrams.lock().unwrap().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn custom_dialer_sends_no_datagram() {
    let (mut network, socket) = (TestNetwork::new(8), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let (mut options, listed) = (network.build_tcp_options(), network.network_file.peers.clone());
    let dialer = options.environment.dialer.take().unwrap();
    options.environment.dialer =
        Some(Arc::new(move |address| dialer(listed.iter().find(|peer| peer.key == address.key).unwrap())));
    network.network_file.peers.iter_mut().for_each(|peer| peer.port = socket.local_addr().unwrap().port());
    let client = network.open_with_options(options);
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

    let mut passwords = BTreeSet::new();
    let serve_proxy = async {
        for asks_for_password in [true, true, false].into_iter().cycle() {
            let mut stream = proxy.accept().await.unwrap().0;
            let Ok(([user_name, password], host, requested_port)) =
                accept_socks5(&mut stream, asks_for_password, |_| 0).await
            else {
                continue;
            };
            assert_eq!(requested_port, port);
            passwords.extend(asks_for_password.then_some(password));
            let index =
                [&b"node.test"[..], &[127, 0, 0, 1]].iter().position(|expected| *expected == host).unwrap();
            // Tor isolates streams by this name.
            assert_eq!(
                user_name == network.network_file.peers[index].key.to_string().as_bytes(),
                asks_for_password
            );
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
    assert_eq!(passwords.len(), 2, "each call has one password of its own");

    let refuse_connections = async { while proxy.accept().await.is_ok() {} };
    tokio::select! {
        report = client.sync(TIMEOUT) => assert!(report.unwrap().result.is_err()),
        () = refuse_connections => unreachable!(),
    }
    assert_no_datagram(direct_socket);
    assert_eq!(direct_listener.into_std().unwrap().accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert!(names.lock().unwrap().is_empty());
}

/// A carrier's NAT64 maps every name into one prefix, and a hostile resolver can do the same.
#[tokio::test]
async fn names_with_one_address_are_all_asked() {
    let mut network = TestNetwork::new(8);
    network.peers[1..].iter().for_each(|peer| {
        peer.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 600, TIP_HEIGHT - 500)))
    });
    for index in 0..8 {
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), "same.test");
    }
    let report =
        network.open_with_options(build_socket_options(&network, None).0).sync(TIMEOUT).await.unwrap();
    assert_eq!((report.peers.len(), report.result.unwrap().tip.height), (8, TIP_HEIGHT));
}

/// Only Linux has all of 127.0.0.0/8.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn name_with_a_dead_address_answers_at_its_other_one() {
    let mut network = TestNetwork::new(1);
    listen_as(&mut network, 0, bind_sockets("127.0.0.1").await.unwrap(), "node.test");
    let dead_address = (Ipv4Addr::new(127, 0, 0, 2), network.network_file.peers[0].port);
    let _dead_sockets =
        (TcpListener::bind(dead_address).await.unwrap(), UdpSocket::bind(dead_address).await.unwrap());
    let mut options = build_socket_options(&network, None).0;
    options.environment.resolver =
        Arc::new(move |_| Ok(vec![dead_address.0.into(), Ipv4Addr::LOCALHOST.into()]));
    // The addresses are tried in random order. Each client waits for the dead one's timeouts, so they run concurrently.
    let clients = (0..8).map(|_| async {
        let client = Client::new(network.network_file.clone(), None, options.clone()).unwrap();
        let report = client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await.unwrap();
        assert!(report.confirmation.is_some(), "{report:?}");
        assert_eq!(client.send(b"payment", TIMEOUT).await.unwrap().accepted_peer_count, 1);
    });
    futures_util::future::join_all(clients).await;
    assert!(network.list_datagrams().len() >= 8);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn relayed_claim_of_a_lagging_machine_does_not_answer_for_the_other_address_of_its_name() {
    assert_each_machine_is_heard(TIP_HEIGHT - 10).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn relayed_claim_of_the_winner_does_not_answer_for_an_unresolved_name() {
    assert_each_machine_is_heard(TIP_HEIGHT - 5).await;
}

/// Seven peers serve a short fork. A relay asks the honest peer's lagging machine, which has that fork up to `lagging_height`.
#[cfg(target_os = "linux")]
async fn assert_each_machine_is_heard(lagging_height: u64) {
    let mut network = TestNetwork::new(8);
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 10, TIP_HEIGHT - 5)));
    network.peers[0].set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 10, lagging_height)));
    network.add_replica(0);
    for index in 0..8 {
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), "127.0.0.1");
    }
    let address = (Ipv4Addr::new(127, 0, 0, 2), network.network_file.peers[0].port);
    let sockets = (TcpListener::bind(address).await.unwrap(), UdpSocket::bind(address).await.unwrap());
    listen_as(&mut network, 8, sockets, "127.0.0.2");
    let mut options = build_socket_options(&network, None).0;
    options.environment.resolver = Arc::new(move |_| Ok(vec![Ipv4Addr::LOCALHOST.into(), address.0.into()]));
    // A phone whose network blocks UDP uses this count by default.
    options.sync.direct_peer_count = 1;
    // The first case is the control: without the current machine, the fork wins.
    for (host, address_count, expected_height) in
        [("127.0.0.1", 8, TIP_HEIGHT - 5), ("127.0.0.1", 9, TIP_HEIGHT), ("node.test", 8, TIP_HEIGHT)]
    {
        let (mut network_file, mut heights) = (network.network_file.clone(), Vec::new());
        network_file.peers.truncate(address_count);
        network_file.peers[0].host = host.parse().unwrap();
        for _ in 0..8 {
            let client = Client::new(network_file.clone(), None, options.clone()).unwrap();
            heights.push(expect_verified(&client).await.tip.height);
        }
        assert_eq!(heights, [expected_height; 8], "host {host}, address_count {address_count}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn peer_sends_no_segment_above_the_smallest_path() {
    let mut network = TestNetwork::new(1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.network_file.peers[0].port = listener.local_addr().unwrap().port();
    let _stream = dial_tcp(&Environment::default(), &network.network_file.peers[0]).await.unwrap();
    let accepted = listener.accept().await.unwrap().0;
    assert!(socket2::SockRef::from(&accepted).tcp_mss().unwrap() <= 1280 - 60);
}

/// Seven peers serve a lighter fork, and the proxy answers each CONNECT to the honest one at `host` with `reply_code`.
async fn sync_behind_failing_proxy(host: &str, reply_code: u8, timeout: Duration) -> SyncReport {
    let mut network = TestNetwork::new(8);
    split_network(&network, 0..1, Duration::ZERO);
    network.disable_relays();
    network.network_file.peers[0].host = host.parse().unwrap();
    let ports = Vec::from_iter(network.network_file.peers.iter().map(|peer| peer.port));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = build_socket_options(&network, Some(proxy.local_addr().unwrap())).0;
    // Behind a proxy, a window is five times as long.
    options.sync.claim_timeout = Duration::from_millis(600);
    let serve_proxy = async {
        loop {
            let mut stream = proxy.accept().await.unwrap().0;
            let (ports, peers) = (ports.clone(), network.peers.clone());
            tokio::spawn(async move {
                let select_reply_code = |port| if port == ports[0] { reply_code } else { 0 };
                let Ok((_, _, port)) = accept_socks5(&mut stream, false, select_reply_code).await else {
                    return;
                };
                if let Some(index @ 1..) = ports.iter().position(|other| *other == port) {
                    peers[index].clone().serve_stream(stream).await;
                }
            });
        }
    };
    let client = network.open_with_options(options);
    tokio::select! {
        report = client.sync(timeout) => report.unwrap(),
        never = serve_proxy => never,
    }
}

#[tokio::test]
async fn a_peer_that_the_proxy_has_not_contacted_does_not_time_out() {
    let syncs = [1, 2, 3, 8].map(|reply_code| async move {
        let report = sync_behind_failing_proxy("127.0.0.1", reply_code, Duration::from_secs(8)).await;
        assert!(
            report.result.is_err() && report.stalled_peers.is_empty(),
            "reply_code {reply_code}: {report:?}"
        );
    });
    futures_util::future::join_all(syncs).await;
}

#[tokio::test]
async fn a_name_that_the_proxy_cannot_resolve_is_named_in_the_refusal() {
    let report = sync_behind_failing_proxy("honest.test", 4, TIMEOUT).await;
    assert!(report.describe_refusal().unwrap().contains("unresolved: honest.test:"), "{report:?}");
    assert_eq!(report.result.unwrap_err().get_code(), "unresolved_name");
}
