//! What a session reports when the device loses, changes or gains a route, or its receive buffer overflows.

use std::{
    future::{pending, poll_fn},
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use superblock_chain::{Consensus, Parameters};
use superblock_client_core::{
    sync::{Action, ConnectionFailure, ConnectionId, Endpoint, Input},
    wallet::Session as _,
};
use superblock_wire::{Host, PeerAddress, PublicKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    net::{TcpListener, TcpStream, UdpSocket},
};

use super::{DatagramSocket, Session, directory::Directory, routes::RouteMonitor, session::Event};
use crate::Environment;

const ENDPOINT: Endpoint = Endpoint { peer: 0, replica: 0 };
const CONNECTION: ConnectionId = ConnectionId { endpoint: ENDPOINT, serial: 1 };

struct UnroutedSocket;

impl DatagramSocket for UnroutedSocket {
    fn send_datagram(&mut self, _: &PeerAddress, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::NetworkUnreachable.into())
    }

    fn poll_datagram(&mut self, _: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        Poll::Pending
    }
}

/// Returns a session with the peer at `address`, whose connects never complete.
fn create_session(address: SocketAddr, environment: Environment) -> Session {
    let environment = Environment { dialer: Some(Arc::new(|_| Box::pin(pending()))), ..environment };
    let peers = [PeerAddress::new(PublicKey([1; 32]), address)];
    Session::new(&Consensus::new(Parameters::default()).unwrap(), &peers, environment)
}

/// Returns the inputs up to the next timeout, apart from datagrams and passes.
async fn read_inputs(session: &mut Session) -> Vec<Input<'static>> {
    let mut inputs = Vec::new();
    loop {
        match session.read_event(Duration::from_millis(150), |_| 0).await {
            Event::Other(Input::Timeout) => return inputs,
            Event::Other(Input::ReadPass { .. }) | Event::Datagram(_) | Event::Message(..) => {}
            Event::Other(input) => inputs.push(input),
        }
    }
}

#[tokio::test]
async fn a_lost_route_is_a_local_failure_of_a_pending_connect_and_of_a_datagram() {
    for had_route in [true, false] {
        let is_online = Arc::new(AtomicBool::new(had_route));
        let shared = is_online.clone();
        let environment = Environment {
            datagram_socket: Some(Arc::new(|| Box::new(UnroutedSocket))),
            route_lookup: Some(Arc::new(move |_| shared.load(Relaxed).then_some([10, 0, 0, 1].into()))),
            ..Environment::default()
        };
        let mut session = create_session(([192, 0, 2, 7], 1).into(), environment);
        session.perform_action(Action::Connect { connection: CONNECTION });
        assert_eq!(read_inputs(&mut session).await, []);
        is_online.store(false, Relaxed);
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        match &read_inputs(&mut session).await[..] {
            [
                Input::UnsentDatagram(ENDPOINT),
                Input::Disconnect { failure: ConnectionFailure::Local, .. },
            ] if had_route => {}
            [Input::DatagramError(ENDPOINT)] if !had_route => {}
            inputs => panic!("had_route {had_route}: {inputs:?}"),
        }
    }
}

#[test]
fn a_remaining_route_does_not_hide_a_lost_one() {
    let [loopback, local, remote, unroutable]: [SocketAddr; 4] =
        ["127.0.0.1:1", "192.0.2.1:1", "198.51.100.1:1", "[2001:db8::1]:1"].map(|text| text.parse().unwrap());
    let is_online = Arc::new(AtomicBool::new(true));
    let shared = is_online.clone();
    let mut routes = RouteMonitor::new(move |address| {
        address != unroutable && (address != remote || shared.load(Relaxed))
    });
    [loopback, local, remote, unroutable].into_iter().for_each(|address| routes.record_address(address));
    let list_results = || [local, remote, unroutable].map(|address| routes.is_interrupted(Some(address)));
    assert_eq!(list_results(), [false; 3]);
    is_online.store(false, Relaxed);
    assert_eq!(list_results(), [false, true, true]);
}

#[tokio::test]
async fn a_full_receive_buffer_is_a_local_failure() {
    for (datagram_count, expected) in [(8, &[][..]), (4000, &[Input::UnsentDatagram(ENDPOINT)])] {
        let peer = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut session = create_session(peer.local_addr().unwrap(), Environment::with_udp_sockets());
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        let client_address = poll_fn(|context| peer.poll_peek_sender(context)).await.unwrap();
        for _ in 0..datagram_count {
            peer.send_to(&[0; 1200], client_address).await.unwrap();
        }
        assert_eq!(read_inputs(&mut session).await, expected);
    }
}

/// Returns a flag that is false, and a function that reads it.
fn create_flag() -> (Arc<AtomicBool>, impl Fn() -> bool + Send + Sync) {
    let flag = Arc::new(AtomicBool::new(false));
    (flag.clone(), move || flag.load(Relaxed))
}

#[tokio::test]
async fn a_connection_is_read_before_its_lost_route_fails_it() {
    let (mut session, (offline_flag, is_offline)) =
        (create_session(([192, 0, 2, 7], 1).into(), Environment::default()), create_flag());
    let (client_stream, mut peer_stream) = duplex(4096);
    let client_stream = std::sync::Mutex::new(Some(client_stream));
    session.environment.dialer = Some(Arc::new(move |_| {
        let stream: Box<dyn crate::Stream> = Box::new(client_stream.lock().unwrap().take().unwrap());
        Box::pin(async { Ok(stream) })
    }));
    session.routes = RouteMonitor::new(move |_| !is_offline());
    session.perform_action(Action::Connect { connection: CONNECTION });
    session.perform_action(Action::Send { connection: CONNECTION, request: vec![0] });
    assert_eq!(read_inputs(&mut session).await, [Input::Connected(CONNECTION)]);
    peer_stream.write_all(&[0]).await.unwrap();
    offline_flag.store(true, Relaxed);
    // This makes the check due.
    std::thread::sleep(Duration::from_millis(110));
    let inputs = read_inputs(&mut session).await;
    let is_expected = matches!(
        inputs[..],
        [Input::Bytes { byte_count: 1, .. }, Input::Disconnect { failure: ConnectionFailure::Local, .. }]
    );
    assert!(is_expected, "{inputs:?}");
}

#[tokio::test]
async fn a_changed_source_address_is_a_local_failure_of_a_pending_connect() {
    let (mut session, (handover_flag, has_handover)) =
        (create_session(([192, 0, 2, 7], 1).into(), Environment::default()), create_flag());
    session.routes = RouteMonitor::new(|_| true);
    session.routes.find_source_address = Box::new(move |_| Some([10, 0, 0, u8::from(has_handover())].into()));
    session.perform_action(Action::Connect { connection: CONNECTION });
    assert_eq!(read_inputs(&mut session).await, []);
    handover_flag.store(true, Relaxed);
    let inputs = read_inputs(&mut session).await;
    assert!(
        matches!(inputs[..], [Input::Disconnect { failure: ConnectionFailure::Local, .. }]),
        "{inputs:?}"
    );
    session.perform_action(Action::Connect { connection: ConnectionId { serial: 2, ..CONNECTION } });
    assert_eq!(read_inputs(&mut session).await, []);
}

/// Returns a session that has looked up `host` with `resolver`, and sends no packet.
async fn create_resolved_session(host: &str, resolver: crate::Resolver, routes: RouteMonitor) -> Session {
    let address = ([192, 0, 2, 7], 1).into();
    let mut session =
        create_session(address, Environment { datagram_socket: None, ..Environment::default() });
    let peer = PeerAddress { host: host.parse().unwrap(), ..session.get_address(ENDPOINT).clone() };
    (session.directory, session.routes) = (Directory::new(&[peer], Some(resolver)), routes);
    session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
    while session.directory.has_pending_lookup() {
        read_inputs(&mut session).await;
    }
    session
}

#[tokio::test]
async fn an_address_that_gains_its_route_after_the_lookup_becomes_a_machine() {
    let addresses: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
    let (ipv4_flag, has_ipv4) = create_flag();
    let routes = RouteMonitor::new(move |address| address.is_ipv6() || has_ipv4());
    let mut session =
        create_resolved_session("dual.test", Arc::new(move |_| Ok(addresses.into())), routes).await;
    assert_eq!(session.directory.count_replicas(0), 1);
    ipv4_flag.store(true, Relaxed);
    std::thread::sleep(Duration::from_millis(110));
    assert_eq!(read_inputs(&mut session).await, [Input::ReplicaCount { peer: 0, count: 2 }]);
    assert_eq!(session.directory.get_target(Endpoint { peer: 0, replica: 1 }).host, Host::Ip(addresses[0]));
}

/// Repeats a datagram until its machine has an address, and returns that.
async fn wait_for_address(session: &mut Session) -> IpAddr {
    loop {
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        if read_inputs(session).await.contains(&Input::Lookup { endpoint: ENDPOINT, is_pending: false }) {
            return session.directory.find_resolved_address(ENDPOINT).unwrap().ip();
        }
    }
}

/// The first answer of each case lacks the AAAA records, as when only their query fails.
#[tokio::test]
async fn a_host_without_a_routed_address_has_none_until_a_later_lookup_gives_one() {
    for (host, first_answer, second_answer, expected) in [
        ("dual.test", "192.0.2.7", "2001:db8::7", "2001:db8::7"),
        ("192.0.2.7", "192.0.0.170", "64:ff9b::192.0.0.170", "64:ff9b::192.0.2.7"),
    ] {
        let (recovery_flag, has_recovered) = create_flag();
        let resolver = Arc::new(move |_: &str| {
            Ok(vec![if has_recovered() { second_answer } else { first_answer }.parse().unwrap()])
        });
        let routes = RouteMonitor::new(|address| address.is_ipv6());
        let mut session = create_resolved_session(host, resolver, routes).await;
        session.perform_action(Action::Connect { connection: CONNECTION });
        let inputs = read_inputs(&mut session).await;
        let is_local =
            |input: &Input| matches!(input, Input::Disconnect { failure: ConnectionFailure::Local, .. });
        assert!(
            inputs.contains(&Input::NoAddress(ENDPOINT)) && inputs.iter().any(is_local),
            "{host}: {inputs:?}"
        );
        recovery_flag.store(true, Relaxed);
        assert_eq!(wait_for_address(&mut session).await, expected.parse::<IpAddr>().unwrap());
    }
}

#[tokio::test]
async fn a_listed_ipv6_address_becomes_a_new_machine_when_it_gains_its_route() {
    let (route_flag, has_route) = create_flag();
    let routes = RouteMonitor::new(move |_| has_route());
    let mut session = create_resolved_session("[2001:db8::7]", Arc::new(|_| Ok(Vec::new())), routes).await;
    read_inputs(&mut session).await;
    route_flag.store(true, Relaxed);
    std::thread::sleep(Duration::from_millis(110));
    assert_eq!(read_inputs(&mut session).await, [Input::ReplicaCount { peer: 0, count: 2 }]);
    assert_eq!(session.directory.get_target(Endpoint { peer: 0, replica: 1 }), session.get_address(ENDPOINT));
}

#[tokio::test]
async fn a_name_or_an_ipv4_address_is_used_once_it_gains_its_route() {
    let address: IpAddr = [192, 0, 2, 7].into();
    for host in ["single.test", "192.0.2.7"] {
        let (route_flag, has_route) = create_flag();
        let routes = RouteMonitor::new(move |_| has_route());
        let mut session = create_resolved_session(host, Arc::new(move |_| Ok(vec![address])), routes).await;
        assert_eq!(session.directory.find_resolved_address(ENDPOINT), None, "{host}");
        route_flag.store(true, Relaxed);
        assert_eq!(wait_for_address(&mut session).await, address, "{host}");
    }
}

#[tokio::test]
async fn an_ipv4_address_that_gains_its_route_is_reported_without_a_further_action() {
    let (route_flag, has_route) = create_flag();
    let routes = RouteMonitor::new(move |_| has_route());
    let mut session = create_resolved_session("192.0.2.7", Arc::new(|_| Ok(Vec::new())), routes).await;
    read_inputs(&mut session).await;
    route_flag.store(true, Relaxed);
    // This makes the check due.
    std::thread::sleep(Duration::from_millis(110));
    assert_eq!(read_inputs(&mut session).await, [Input::Lookup { endpoint: ENDPOINT, is_pending: false }]);
}

/// Returns a session that sends no packet, with one machine for each key byte and address of `machines`.
fn create_listed_session(
    machines: &[(u8, &str)],
    resolver: crate::Resolver,
    routes: RouteMonitor,
) -> Session {
    let environment = Environment { datagram_socket: None, ..Environment::default() };
    let mut session = create_session(([192, 0, 2, 7], 1).into(), environment);
    let peers = Vec::from_iter(
        machines
            .iter()
            .map(|(byte, address)| format!("{}@{address}", PublicKey([*byte; 32])).parse().unwrap()),
    );
    (session.directory, session.routes) = (Directory::new(&peers, Some(resolver)), routes);
    session
}

/// Returns the address of `endpoint` after its first lookup.
async fn resolve_endpoint(session: &mut Session, endpoint: Endpoint) -> Option<SocketAddr> {
    session.perform_action(Action::SendDatagram { endpoint, datagram: vec![0] });
    while session.directory.has_pending_lookup() {
        read_inputs(session).await;
    }
    session.directory.find_resolved_address(endpoint)
}

/// The lookup of the first name ends only once that of the second has started.
#[tokio::test]
async fn a_slow_lookup_starts_those_of_the_other_peers() {
    let (sender, receiver) = std::sync::mpsc::channel();
    let receiver = Arc::new(std::sync::Mutex::new(receiver));
    let shared_receiver = receiver.clone();
    let resolver = Arc::new(move |name: &str| {
        match name {
            "first.test" => shared_receiver.lock().unwrap().recv().map_err(io::Error::other)?,
            _ => sender.send(()).map_err(io::Error::other)?,
        }
        Ok(vec![[192, 0, 2, 7].into()])
    });
    let machines = [(1, "first.test:1"), (2, "second.test:1")];
    let mut session = create_listed_session(&machines, resolver, RouteMonitor::new(|_| true));
    for peer in 0..2 {
        assert!(resolve_endpoint(&mut session, Endpoint { peer, replica: 0 }).await.is_some(), "peer {peer}");
    }
    assert!(receiver.lock().unwrap().try_recv().is_err(), "the second name had two lookups");
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_lookup_is_reported_only_after_a_stall() {
    for (seconds, expected_count) in [(1, 0), (3, 1)] {
        let (resolver, routes) = (Arc::new(|_: &str| Ok(Vec::new())), RouteMonitor::new(|_| true));
        let mut session = create_listed_session(&[(1, "peer.test:1")], resolver, routes);
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        tokio::time::advance(Duration::from_secs(seconds)).await;
        session.directory.cancel_lookups();
        assert_eq!(session.list_unresolved_addresses().len(), expected_count, "after {seconds} s");
    }
}

/// Returns a session that has had an answer and has a pending connect, and the listener of its proxy.
async fn create_proxy_session() -> (Session, TcpListener) {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap();
    let mut session =
        create_session(address, Environment { socks5_proxy: Some(address), ..Environment::default() });
    (session.environment.dialer, session.has_received_datagram) = (None, true);
    session.perform_action(Action::Connect { connection: CONNECTION });
    (session, proxy)
}

/// Returns the first input that `is_expected` accepts, or `None` after 200 timeouts.
async fn wait_for_input(
    session: &mut Session,
    is_expected: impl Fn(&Input<'_>) -> bool,
) -> Option<Input<'static>> {
    let mut timeout_count = 0;
    while timeout_count < 200 {
        match session.read_event(Duration::from_millis(150), |_| 0).await {
            Event::Other(input) if is_expected(&input) => return Some(input),
            Event::Other(Input::Timeout) => timeout_count += 1,
            _ => {}
        }
    }
    None
}

/// Answers the next greeting at `proxy`, and reads its CONNECT to an IPv4 address.
async fn accept_connect_request(proxy: &TcpListener) -> TcpStream {
    let mut stream = proxy.accept().await.unwrap().0;
    stream.read_exact(&mut [0; 4]).await.unwrap();
    stream.write_all(&[5, 0]).await.unwrap();
    stream.read_exact(&mut [0; 10]).await.unwrap();
    stream
}

#[tokio::test]
async fn a_proxy_that_closes_is_a_local_failure_only_before_the_connect_request() {
    for (reads_request, expected) in [(false, ConnectionFailure::Local), (true, ConnectionFailure::Reset)] {
        let (mut session, proxy) = create_proxy_session().await;
        tokio::spawn(async move {
            drop(if reads_request {
                accept_connect_request(&proxy).await
            } else {
                proxy.accept().await.unwrap().0
            });
        });
        let input =
            wait_for_input(&mut session, |input| !matches!(input, Input::ReadPass { .. } | Input::Timeout))
                .await;
        assert!(matches!(input, Some(Input::Disconnect { failure, .. }) if failure == expected), "{input:?}");
    }
}

#[tokio::test]
async fn a_reply_of_the_proxy_is_a_local_failure_unless_it_shows_an_attempt() {
    for (reply_code, expected) in [
        (1, ConnectionFailure::Local),
        (2, ConnectionFailure::Local),
        (3, ConnectionFailure::Local),
        (4, ConnectionFailure::Unreachable),
        (5, ConnectionFailure::Unreachable),
        (7, ConnectionFailure::Local),
        (8, ConnectionFailure::Local),
    ] {
        let (mut session, proxy) = create_proxy_session().await;
        tokio::spawn(async move {
            let reply = [5, reply_code, 0, 1, 0, 0, 0, 0, 0, 0];
            accept_connect_request(&proxy).await.write_all(&reply).await.unwrap();
        });
        let input = wait_for_input(&mut session, |input| matches!(input, Input::Disconnect { .. })).await;
        assert!(matches!(input, Some(Input::Disconnect { failure, .. }) if failure == expected), "{input:?}");
    }
}

#[tokio::test]
async fn a_proxy_that_does_not_answer_its_greeting_is_a_local_failure() {
    let (mut session, _proxy) = create_proxy_session().await;
    assert_eq!(read_inputs(&mut session).await, []);
    let input = wait_for_input(&mut session, |input| matches!(input, Input::Disconnect { .. })).await;
    assert!(matches!(input, Some(Input::Disconnect { failure: ConnectionFailure::Local, .. })), "{input:?}");
}

#[tokio::test]
async fn a_proxy_has_4_s_for_its_greeting_and_4_s_more_for_the_credentials() {
    for (asks_for_credentials, expected_seconds) in [(false, 4), (true, 8)] {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = proxy.local_addr().unwrap();
        let mut stream = TcpStream::connect(address).await.unwrap();
        let mut proxy_stream = proxy.accept().await.unwrap().0;
        if asks_for_credentials {
            proxy_stream.write_all(&[5, 2]).await.unwrap();
            stream.readable().await.unwrap();
        }
        stream.writable().await.unwrap();
        tokio::time::pause();
        let (start_time, peer) = (tokio::time::Instant::now(), PeerAddress::new(PublicKey([1; 32]), address));
        let error = super::socks::open_tunnel(&mut stream, &peer, 0).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::NetworkUnreachable);
        assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_request_is_unsent_if_the_proxy_hangs_after_the_connect_request() {
    let (mut session, proxy) = create_proxy_session().await;
    let _stream = tokio::select! {
        stream = accept_connect_request(&proxy) => stream,
        _ = wait_for_input(&mut session, |_| false) => panic!("the proxy received no CONNECT"),
    };
    assert!(wait_for_input(&mut session, |input| *input == Input::UnsentRequest(CONNECTION)).await.is_some());
}

/// Returns the result of its function for each datagram.
struct MockSocket<F>(F);

impl<F: FnMut(&PeerAddress) -> io::Result<()> + Send> DatagramSocket for MockSocket<F> {
    fn send_datagram(&mut self, peer: &PeerAddress, _: &[u8]) -> io::Result<()> {
        self.0(peer)
    }

    fn poll_datagram(&mut self, _: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        Poll::Pending
    }
}

#[tokio::test]
async fn a_full_send_buffer_is_a_local_failure() {
    let mut session = create_session(([127, 0, 0, 1], 1).into(), Environment::default());
    session.datagram_socket =
        Some(Box::new(MockSocket(|_: &PeerAddress| Err(io::ErrorKind::WouldBlock.into()))));
    session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
    assert_eq!(read_inputs(&mut session).await, [Input::UnsentDatagram(ENDPOINT)]);
}

#[tokio::test(start_paused = true)]
async fn a_denied_first_packet_is_a_local_failure_only_if_its_address_class_was_permitted() {
    for (uses_datagrams, is_class_permitted) in [(true, true), (true, false), (false, true), (false, false)] {
        let peers = ["127.0.0.1:1", "192.168.0.1:2", "192.0.2.1:3", "192.0.2.2:4"].map(|text| {
            let address: SocketAddr = text.parse().unwrap();
            PeerAddress::new(PublicKey([address.port() as u8; 32]), address)
        });
        // The firewall always permits the loopback address and the private one.
        let check_permission =
            move |peer: &PeerAddress| match peer.port == 4 || (peer.port == 3 && !is_class_permitted) {
                true => Err(io::Error::from(io::ErrorKind::PermissionDenied)),
                false => Ok(()),
            };
        let socket: Box<dyn DatagramSocket> = Box::new(MockSocket(check_permission));
        let dialer: crate::Dialer = Arc::new(move |peer| {
            let result = check_permission(peer).map(|()| Box::new(duplex(1).0) as _);
            Box::pin(async { result })
        });
        let environment = Environment { dialer: Some(dialer), ..Environment::default() };
        let mut session = Session::new(&Consensus::new(Parameters::default()).unwrap(), &peers, environment);
        (session.datagram_socket, session.routes) = (Some(socket), RouteMonitor::new(|_| true));
        let mut inputs = Vec::new();
        for endpoint in (0..4).map(|peer| Endpoint { peer, replica: 0 }) {
            session.perform_action(match uses_datagrams {
                true => Action::SendDatagram { endpoint, datagram: vec![0] },
                false => Action::Connect { connection: ConnectionId { endpoint, ..CONNECTION } },
            });
            inputs = read_inputs(&mut session).await;
        }
        let is_local = matches!(
            inputs[..],
            [Input::UnsentDatagram(_) | Input::Disconnect { failure: ConnectionFailure::Local, .. }]
        );
        assert_eq!(is_local, is_class_permitted, "uses_datagrams {uses_datagrams}: {inputs:?}");
    }
}

#[tokio::test]
async fn a_connect_to_a_resolved_address_makes_no_lookup() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let peer =
        PeerAddress { host: "peer.test".parse().unwrap(), ..PeerAddress::new(PublicKey([1; 32]), address) };
    let resolver: crate::Resolver = Arc::new(|_| Err(io::ErrorKind::NotFound.into()));
    let environment = Environment { resolver, ..Environment::default() };
    for resolved_address in [Some(address), None] {
        let result = super::dial::open_stream(&environment, &peer, resolved_address, 0).await;
        assert_eq!(result.is_ok(), resolved_address.is_some());
    }
}
