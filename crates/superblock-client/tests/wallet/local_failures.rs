//! Failures and delays of the phone, which must not count against a peer.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};

use superblock_client::{Client, ClientOptions, Clock, DatagramSocket, PaymentStatus, PeerAddress};
use tokio::time::Instant;

use crate::{
    hostile_peers::{FORK_HEIGHT, HONEST_HEIGHT, split_network},
    peer_list::{ListedNetwork, PUBLISHER_KEY_BYTE},
    support::*,
};

const EMFILE: i32 = 24;

/// Adds computing time to a clock.
struct BusyClock(Arc<TestClock>, Mutex<Duration>);

impl Clock for BusyClock {
    fn get_elapsed_time(&self) -> Duration {
        self.0.get_elapsed_time() + *self.1.lock().unwrap()
    }

    fn get_unix_time(&self) -> u64 {
        self.0.get_unix_time()
    }
}

/// Has no datagram until the phone has computed for a second.
struct DelayedSocket(Box<dyn DatagramSocket>, Arc<BusyClock>);

impl DatagramSocket for DelayedSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        self.0.send_datagram(peer, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let has_arrived = *self.1.1.lock().unwrap() >= Duration::from_secs(1);
        if has_arrived { self.0.poll_datagram(context) } else { Poll::Pending }
    }
}

/// Sends nothing before `end_time`, with an error if it `reports_errors`.
struct OfflineSocket {
    inner: Box<dyn DatagramSocket>,
    end_time: Instant,
    reports_errors: bool,
}

impl DatagramSocket for OfflineSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        match (Instant::now() < self.end_time, self.reports_errors) {
            (true, true) => Err(io::ErrorKind::NetworkUnreachable.into()),
            (true, false) => Ok(()),
            (false, _) => self.inner.send_datagram(peer, datagram),
        }
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.inner.poll_datagram(context)
    }
}

/// Removes the network for `duration` from now on. If that `reports_errors`, it has no route, and otherwise it holds back connects.
fn start_outage(options: &mut ClientOptions, duration: Duration, reports_errors: bool) {
    let (environment, end_time) = (&mut options.environment, Instant::now() + duration);
    if let Some(open_socket) = environment.datagram_socket.take() {
        environment.datagram_socket = Some(Arc::new(move || {
            Box::new(OfflineSocket { inner: open_socket(), end_time, reports_errors })
        }));
    }
    let dialer = environment.dialer.take().unwrap();
    environment.dialer = Some(Arc::new(move |peer| {
        let (dialer, peer) = (dialer.clone(), peer.clone());
        Box::pin(async move {
            if reports_errors && Instant::now() < end_time {
                return Err(io::ErrorKind::NetworkUnreachable.into());
            }
            tokio::time::sleep_until(end_time).await;
            dialer(&peer).await
        })
    }));
}

/// Returns peers of which only the first serves the heavier chain.
fn create_split_network(peer_count: u8) -> TestNetwork {
    let network = TestNetwork::new(peer_count);
    split_network(&network, 0..1, Duration::ZERO);
    network.disable_relays();
    network
}

fn fail_connects(
    options: &mut ClientOptions,
    ports: Vec<u16>,
    create_error: impl Fn() -> io::Error + Send + Sync + 'static,
) {
    let dialer = options.environment.dialer.take().unwrap();
    let create_error = Arc::new(create_error);
    options.environment.dialer = Some(Arc::new(move |peer| match ports.contains(&peer.port) {
        true => {
            let create_error = create_error.clone();
            Box::pin(async move { Err(create_error()) })
        }
        false => dialer(peer),
    }));
}

async fn find_adopted_height(network: &TestNetwork, options: ClientOptions) -> Option<u64> {
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    report.result.ok().map(|verified| verified.tip.height)
}

async fn sync_without_honest_connection(create_error: fn() -> io::Error) -> Option<u64> {
    let network = create_split_network(8);
    let mut options = network.build_tcp_options();
    fail_connects(&mut options, vec![network.network_file.peers[0].port], create_error);
    find_adopted_height(&network, options).await
}

#[tokio::test(start_paused = true)]
async fn a_peer_without_a_descriptor_does_not_time_out() {
    assert_eq!(sync_without_honest_connection(|| io::Error::from_raw_os_error(EMFILE)).await, None);
}

/// An honest peer from which nothing arrives looks like a dead one.
#[tokio::test(start_paused = true)]
async fn an_unreachable_honest_peer_prevents_a_lighter_fork_only_with_monitors() {
    let create_error = || io::ErrorKind::HostUnreachable.into();
    assert_eq!(sync_without_honest_connection(create_error).await, Some(FORK_HEIGHT));
    let network = create_split_network(8).with_monitors(3);
    network.get_monitors().iter().for_each(|monitor| monitor.set_prover(&build_main_prover(HONEST_HEIGHT)));
    let mut options = network.build_tcp_options();
    fail_connects(&mut options, vec![network.network_file.peers[0].port], create_error);
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.err().map(|reason| reason.get_code()), Some("below_attested_work"));
}

#[tokio::test(start_paused = true)]
async fn closing_connections_hide_no_queued_claim() {
    let mut network = create_split_network(20);
    network.network_file.peers[1..].iter_mut().for_each(|peer| peer.signing_key = None);
    let clock = Arc::new(BusyClock(network.clock.clone(), Mutex::default()));
    let mut options = network.build_options();
    options.environment.clock = clock.clone();
    let (open_socket, socket_clock) = (options.environment.datagram_socket.take().unwrap(), clock.clone());
    options.environment.datagram_socket =
        Some(Arc::new(move || Box::new(DelayedSocket(open_socket(), socket_clock.clone()))));
    options.sync.peer_count = 20;
    let ports =
        [0, 12, 13, 14, 15, 16, 17, 18, 19].map(|index| network.network_file.peers[index].port).into();
    fail_connects(&mut options, ports, move || {
        *clock.1.lock().unwrap() += Duration::from_millis(60);
        io::ErrorKind::ConnectionReset.into()
    });
    assert_eq!(find_adopted_height(&network, options).await, Some(HONEST_HEIGHT));
}

#[tokio::test(start_paused = true)]
async fn a_peer_without_tcp_is_heard_after_a_network_that_blocked_udp() {
    for _ in 0..8 {
        let network = TestNetwork::new(8);
        network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
        expect_verified(&network.open_client()).await;
        // The hostile peers keep ignoring datagrams, so no probe need be answered.
        split_network(&network, 0..1, Duration::ZERO);
        network.disable_relays();
        network.peers[0].set_datagram_filter(|_, reply| Some(reply));
        let mut options = network.build_options();
        fail_connects(&mut options, vec![network.network_file.peers[0].port], || {
            io::ErrorKind::TimedOut.into()
        });
        assert_eq!(find_adopted_height(&network, options).await, Some(HONEST_HEIGHT));
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_before_the_first_answer_counts_against_no_peer() {
    for (transport, reports_errors, blocks_tcp) in
        [(0, true, false), (0, false, false), (0, true, true), (1, true, false), (1, false, false)]
    {
        for milliseconds in [3500, 5000, 6500, 7500] {
            let network = create_split_network(8);
            *network.peers[0].round_trip.lock().unwrap() = Duration::from_secs(1);
            let mut options = TRANSPORTS[transport](&network);
            let ports = network.network_file.peers[..usize::from(blocks_tcp)].iter().map(|peer| peer.port);
            fail_connects(&mut options, ports.collect(), || io::ErrorKind::ConnectionRefused.into());
            start_outage(&mut options, Duration::from_millis(milliseconds), reports_errors);
            let height = find_adopted_height(&network, options).await;
            // Lost datagrams look like an overload, whose backoff can outlast the call.
            let may_refuse = transport == 0 && !reports_errors;
            assert_eq!(
                height.or(may_refuse.then_some(HONEST_HEIGHT)),
                Some(HONEST_HEIGHT),
                "transport {transport}, reports_errors {reports_errors}, blocks_tcp {blocks_tcp}, {milliseconds} ms"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sync_that_starts_offline_is_verified_on_a_network_without_tcp() {
    for error_kind in [io::ErrorKind::ConnectionRefused, io::ErrorKind::TimedOut] {
        for milliseconds in [300, 3500] {
            let network = create_split_network(8);
            let mut options = network.build_options();
            let ports = network.network_file.peers.iter().map(|peer| peer.port).collect();
            fail_connects(&mut options, ports, move || error_kind.into());
            start_outage(&mut options, Duration::from_millis(milliseconds), true);
            let height = find_adopted_height(&network, options).await;
            assert_eq!(height, Some(HONEST_HEIGHT), "{error_kind}, {milliseconds} ms");
        }
    }
}

/// Fails each datagram to a port while that `is_denied`.
struct FirewalledSocket<F> {
    inner: Box<dyn DatagramSocket>,
    is_denied: F,
}

impl<F: Fn(u16) -> bool + Send> DatagramSocket for FirewalledSocket<F> {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        match (self.is_denied)(peer.port) {
            true => Err(io::ErrorKind::PermissionDenied.into()),
            false => self.inner.send_datagram(peer, datagram),
        }
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.inner.poll_datagram(context)
    }
}

fn deny_datagrams(
    options: &mut ClientOptions,
    is_denied: impl Fn(u16) -> bool + Copy + Send + Sync + 'static,
) {
    let open_socket = options.environment.datagram_socket.take().unwrap();
    options.environment.datagram_socket =
        Some(Arc::new(move || Box::new(FirewalledSocket { inner: open_socket(), is_denied })));
}

#[tokio::test(start_paused = true)]
async fn a_firewall_that_blocks_the_wallet_after_the_first_answer_counts_against_no_peer() {
    for (milliseconds, has_tcp) in [(600, false), (6000, false), (600, true), (6000, true)] {
        let network = create_split_network(8);
        let start_time = Instant::now() + Duration::from_millis(1);
        let end_time = start_time + Duration::from_millis(milliseconds);
        // The honest peer has one carrier. Its first reply is lost, and so is each SYN before `end_time`.
        network.peers[0]
            .set_datagram_filter(move |_, reply| (!has_tcp && Instant::now() >= end_time).then_some(reply));
        let mut options = network.build_options();
        deny_datagrams(&mut options, move |_| (start_time..end_time).contains(&Instant::now()));
        let dialer = options.environment.dialer.take().unwrap();
        options.environment.dialer =
            Some(Arc::new(move |peer| match has_tcp && Instant::now() >= end_time {
                true => dialer(peer),
                false => Box::pin(std::future::pending()),
            }));
        let height = find_adopted_height(&network, options).await;
        assert_eq!(height, Some(HONEST_HEIGHT), "has_tcp {has_tcp}, {milliseconds} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_denied_reconnect_does_not_time_a_peer_out() {
    let (network, start_time) = (create_split_network(8), Instant::now());
    let mut options = network.build_tcp_options();
    fail_connects(&mut options, vec![network.network_file.peers[0].port], move || {
        match start_time.elapsed() < Duration::from_secs(1) {
            true => io::ErrorKind::ConnectionAborted.into(),
            false => io::ErrorKind::PermissionDenied.into(),
        }
    });
    assert_eq!(find_adopted_height(&network, options).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_dead_peer_times_out_behind_a_firewall_that_always_denies_one_carrier() {
    for denies_udp in [true, false] {
        let network = TestNetwork::new(8);
        network.peers[0].set_behavior(|_| Reaction::Ignore);
        let mut options = network.build_options();
        deny_datagrams(&mut options, move |_| denies_udp);
        let ports = network.network_file.peers.iter().filter(|_| !denies_udp).map(|peer| peer.port);
        fail_connects(&mut options, ports.collect(), || io::ErrorKind::PermissionDenied.into());
        assert_eq!(find_adopted_height(&network, options).await, Some(TIP_HEIGHT), "denies_udp {denies_udp}");
    }
}

/// Denies all packets to the first peer for `duration`. A connect then fails if it `reports_errors`, and otherwise stays pending.
fn deny_first_peer(network: &TestNetwork, duration: Duration, reports_errors: bool) -> ClientOptions {
    let (mut options, port) = (network.build_options(), network.network_file.peers[0].port);
    let end_time = Instant::now() + duration;
    let is_denied = move |other| other == port && Instant::now() < end_time;
    deny_datagrams(&mut options, is_denied);
    let dialer = options.environment.dialer.take().unwrap();
    options.environment.dialer = Some(Arc::new(move |peer| match (is_denied(peer.port), reports_errors) {
        (false, _) => dialer(peer),
        (true, true) => Box::pin(async { Err(io::ErrorKind::PermissionDenied.into()) }),
        (true, false) => Box::pin(std::future::pending()),
    }));
    options
}

#[tokio::test(start_paused = true)]
async fn a_passing_denial_of_only_the_honest_peer_lets_no_fork_win() {
    for (round_trip_ms, longest_denial_ms, has_tcp) in
        [(2500, 4000, true), (100, 12_000, true), (100, 12_000, false)]
    {
        for (denial_ms, reports_errors) in
            (500..=longest_denial_ms).step_by(250).zip([false, true].into_iter().cycle())
        {
            let network = create_split_network(8);
            *network.peers[0].round_trip.lock().unwrap() = Duration::from_millis(round_trip_ms);
            let mut options = deny_first_peer(&network, Duration::from_millis(denial_ms), reports_errors);
            let ports = Vec::from_iter((!has_tcp).then_some(network.network_file.peers[0].port));
            fail_connects(&mut options, ports, || io::ErrorKind::ConnectionRefused.into());
            let height = find_adopted_height(&network, options).await;
            assert_ne!(height, Some(FORK_HEIGHT), "{denial_ms} ms, has_tcp {has_tcp}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_peer_causes_a_refusal_if_only_udp_becomes_denied_during_the_sync() {
    let (network, start_time) = (TestNetwork::new(8), Instant::now());
    network.peers[0].set_behavior(|_| Reaction::Ignore);
    let mut options = network.build_options();
    deny_datagrams(&mut options, move |_| start_time.elapsed() >= Duration::from_millis(100));
    let client = network.open_with_options(options);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!((report.result.unwrap_err().get_code(), report.stalled_peers), ("deadline", Vec::new()));
    // The next sync meets the denial from its start.
    assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT);
}

/// Until UDP is permitted again, the inputs are those of the previous test. A rule that adopts there fails this one.
#[tokio::test(start_paused = true)]
async fn a_peer_that_answers_only_datagrams_is_heard_after_a_denial_of_udp() {
    let (network, start_time) = (create_split_network(8), Instant::now());
    let (denial_start, denial_end) = (Duration::from_millis(100), Duration::from_secs(20));
    network.peers[0]
        .set_datagram_filter(move |_, reply| (start_time.elapsed() >= denial_end).then_some(reply));
    let mut options = network.build_options();
    deny_datagrams(&mut options, move |_| (denial_start..denial_end).contains(&start_time.elapsed()));
    let (dialer, honest_port) =
        (options.environment.dialer.take().unwrap(), network.network_file.peers[0].port);
    options.environment.dialer = Some(Arc::new(move |peer| match peer.port == honest_port {
        true => Box::pin(async {
            let (stream, mut peer_stream) = tokio::io::duplex(1024);
            tokio::spawn(async move { tokio::io::copy(&mut peer_stream, &mut tokio::io::sink()).await });
            Ok(Box::new(stream) as _)
        }),
        false => dialer(peer),
    }));
    assert_eq!(find_adopted_height(&network, options).await, Some(HONEST_HEIGHT));
}

#[tokio::test(start_paused = true)]
async fn a_payment_is_unknown_if_the_connects_to_one_peer_fail_in_any_way() {
    for error_kind in [io::ErrorKind::OutOfMemory, io::ErrorKind::NotFound, io::ErrorKind::ConnectionRefused]
    {
        let network = TestNetwork::new(8);
        network.peers[1..].iter().for_each(|peer| crate::payment::set_inclusion_proof(peer, None));
        let mut options = network.build_options();
        fail_connects(&mut options, vec![network.network_file.peers[0].port], move || error_kind.into());
        let id = build_transaction("main", 7).compute_id();
        let report = network.open_with_options(options).confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.get_status(), PaymentStatus::Unknown);
    }
}

/// Has no route from its time on.
struct FailingSocket(Box<dyn DatagramSocket>, Instant);

impl DatagramSocket for FailingSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        if Instant::now() >= self.1 {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        self.0.send_datagram(peer, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.0.poll_datagram(context)
    }
}

#[tokio::test(start_paused = true)]
async fn a_local_failure_after_the_claims_names_no_peer() {
    let (network, failure_time) = (TestNetwork::new(8), Instant::now() + Duration::from_millis(250));
    network.set_round_trip(Duration::from_millis(20));
    split_network(&network, 0..4, Duration::from_millis(300));
    let mut options = network.build_options();
    let open_socket = options.environment.datagram_socket.take().unwrap();
    options.environment.datagram_socket =
        Some(Arc::new(move || Box::new(FailingSocket(open_socket(), failure_time))));
    let ports = network.network_file.peers.iter().map(|peer| peer.port).collect();
    fail_connects(&mut options, ports, || io::Error::from_raw_os_error(EMFILE));
    let report = network.open_with_options(options).sync(Duration::from_secs(10)).await.unwrap();
    assert!(report.result.is_err());
    assert_eq!(report.stalled_peers, []);
}

/// Returns a client whose connects to its only listed entry, the last peer, fail as if the device were at fault.
fn open_with_failing_entry(listed: &mut ListedNetwork) -> Client {
    let (entry, network) = (listed.addresses[31].clone(), &mut listed.network);
    let mut options = network.build_options();
    fail_connects(&mut options, vec![entry.port], || io::Error::from_raw_os_error(EMFILE));
    network.network_file.roles.entries = vec![entry.into()];
    network.open_with_options(options)
}

#[tokio::test(start_paused = true)]
async fn local_failure_at_a_listed_entry_delays_a_new_list_by_only_a_minute() {
    let mut listed = ListedNetwork::new_with_hellos(8);
    let client = open_with_failing_entry(&mut listed);
    listed.serve_list(0..8, 5, &listed.sign_list(PUBLISHER_KEY_BYTE, 5, 0..8));
    // A higher version discards the list only if a peer has not been asked.
    listed.serve_list(0..1, 6, &[]);
    for _ in 0..2 {
        expect_verified(&client).await;
        tokio::time::sleep(Duration::from_secs(61)).await;
    }
    assert_eq!(client.sync(TIMEOUT).await.unwrap().list_version, 5, "W93");
}

#[tokio::test(start_paused = true)]
async fn local_failure_at_a_listed_entry_discards_no_denial() {
    let mut listed = ListedNetwork::new_with_hellos(8);
    let client = open_with_failing_entry(&mut listed);
    let report = client.confirm(build_transaction("absent", 7).compute_id(), TIMEOUT).await.unwrap();
    assert_eq!(report.get_status(), PaymentStatus::NotFound, "W93");
}
