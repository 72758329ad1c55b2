//! Calls that busy nodes tell to wait.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, atomic::Ordering},
    task::{Context, Poll},
    time::Duration,
};

use superblock_client::{
    Client, ClientOptions, DatagramSocket, PaymentStatus, PeerAddress, Phase, Progress, SendStatus,
    UndecidedReason,
};
use superblock_wire::{Request, Response, datagram::DatagramRequest};
use tokio::time::{Instant, sleep, timeout};

use crate::{payment::set_inclusion_reaction, send::count_holders, support::*};

const PAYMENT: &[u8] = b"pay 5";
const WAIT: Duration = Duration::from_secs(20);
const SECOND: Duration = Duration::from_secs(1);

fn create_network() -> TestNetwork {
    let network = TestNetwork::new(24);
    network.set_round_trip(Duration::from_millis(100));
    network
}

fn set_wait(peers: &[Arc<MockPeer>], wait: Duration) {
    peers.iter().for_each(|peer| *peer.admission_time.lock().unwrap() = Some(Instant::now() + wait));
}

fn count_traffic(network: &TestNetwork) -> (usize, u64) {
    (network.list_datagrams().len(), network.count_connections())
}

/// Returns a client, and the waits that its progress events name.
fn open_with_waits(network: &TestNetwork, options: ClientOptions) -> (Client, Arc<Mutex<Vec<Duration>>>) {
    let waits = Arc::new(Mutex::new(Vec::new()));
    let shared_waits = waits.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| {
        assert_eq!(progress.network_failure, None);
        shared_waits.lock().unwrap().extend(progress.expected_wait);
    }) as _);
    (network.open_with_options(ClientOptions { on_progress, ..options }), waits)
}

/// Asserts that `call` sends nothing from the third to the last second of [`WAIT`]. Returns its traffic until then too.
async fn run_during_wait<T>(network: &TestNetwork, call: impl Future<Output = T>) -> (T, (usize, u64)) {
    tokio::join!(call, async {
        sleep(3 * SECOND).await;
        let traffic = count_traffic(network);
        sleep(WAIT - 4 * SECOND).await;
        assert_eq!(count_traffic(network), traffic);
        traffic
    })
}

#[track_caller]
fn assert_near(actual: Duration, expected: Duration) {
    assert!(actual.abs_diff(expected) < SECOND, "{actual:?}, expected {expected:?}");
}

#[tokio::test(start_paused = true)]
async fn send_waits_in_silence_and_is_then_served() {
    for (build_options, (datagram_limit, connection_limit)) in TRANSPORTS.into_iter().zip([(4, 0), (0, 8)]) {
        let network = create_network();
        set_wait(&network.peers, WAIT);
        let (client, waits) = open_with_waits(&network, build_options(&network));
        let (report, traffic) = run_during_wait(&network, client.send(PAYMENT, TIMEOUT)).await;
        let report = report.unwrap();
        assert!(traffic.0 <= datagram_limit && traffic.1 <= connection_limit, "{traffic:?}");
        assert_eq!((report.accepted_peer_count, report.asked_peer_count, &report.reason), (8, 8, &None));
        assert_eq!(network.count_connections(), traffic.1 + 8);
        assert_near(report.queued_duration, WAIT);
        assert_near(waits.lock().unwrap()[0], WAIT);
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_send_says_so_at_once_and_stays_stored() {
    for build_options in TRANSPORTS {
        let network = create_network();
        set_wait(&network.peers, WAIT);
        let client = network.open_with_options(build_options(&network));
        let report = client.send(PAYMENT, WAIT / 2).await.unwrap();
        assert_eq!(
            (report.status, &report.reason),
            (SendStatus::Unknown, &Some(UndecidedReason::Overloaded))
        );
        assert!(report.elapsed < 2 * SECOND && network.count_connections() <= 8, "{report:?}");
        assert_near(report.elapsed + report.retry_after.unwrap(), WAIT);
        let json = serde_json::to_value(&report).unwrap();
        assert_eq!((&json["reason"], json["network_failure"].is_null()), (&"overloaded".into(), true));

        sleep(report.retry_after.unwrap() + Duration::from_secs(60)).await;
        expect_verified(&client).await;
        assert_eq!(count_holders(&network, PAYMENT), 8);
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_first_attempt_is_not_sent_and_its_retry_keeps_the_ticket() {
    let network = create_network();
    set_wait(&network.peers, WAIT);
    let client = network.open_client();
    let report = send_first_attempt(&client, PAYMENT, WAIT / 2).await.unwrap();
    assert_eq!((report.status, &report.reason), (SendStatus::NotSent, &Some(UndecidedReason::Overloaded)));
    assert_eq!(client.list_sends().unwrap(), []);

    sleep(report.retry_after.unwrap()).await;
    let datagram_count = network.list_datagrams().len();
    let report = send_first_attempt(&client, PAYMENT, WAIT / 2).await.unwrap();
    assert_eq!((report.accepted_peer_count, network.list_datagrams().len()), (8, datagram_count));
}

#[tokio::test(start_paused = true)]
async fn false_waits_of_two_peers_neither_refuse_nor_hold_a_send_or_a_confirmation() {
    let id = build_transaction("main", 7).compute_id();
    for wait in [WAIT, 10 * TIMEOUT].into_iter().cycle().take(100) {
        let network = create_network();
        set_wait(&network.peers[..2], wait);
        let report = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
        assert!(report.accepted_peer_count >= 6 && report.elapsed < 3 * SECOND, "{report:?}");
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert!(report.confirmation.is_some() && report.sync.elapsed < 12 * SECOND, "{report:?}");
    }
}

/// Returns a client whose searches meet a `wait` at every peer.
fn open_with_search_wait(network: &TestNetwork, wait: Duration) -> Client {
    let peers = network.peers.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| {
        if progress.phase == Phase::Confirming && progress.expected_wait.is_none() {
            set_wait(&peers, wait);
        }
    }) as _);
    network.open_with_options(ClientOptions { on_progress, ..network.build_options() })
}

#[tokio::test(start_paused = true)]
async fn wait_of_a_search_times_no_peer_out_and_denies_nothing() {
    let id = build_transaction("main", 7).compute_id();
    for (wait, expected) in [(WAIT, PaymentStatus::Confirmed), (2 * TIMEOUT, PaymentStatus::Unknown)] {
        let network = create_network();
        let report = open_with_search_wait(&network, wait).confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.get_status(), expected);
        assert_eq!(report.sync.retry_after.map(|delay| delay > TIMEOUT), (wait > TIMEOUT).then_some(true));
        assert_near(report.sync.queued_duration, if wait < TIMEOUT { wait } else { Duration::ZERO });
        assert!(report.sync.elapsed < report.sync.queued_duration + 2 * SECOND, "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn short_waits_of_a_search_add_few_connections() {
    let network = create_network();
    let client = open_with_search_wait(&network, 5 * SECOND);
    let (report, ()) =
        tokio::join!(client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT), async {
            sleep(5 * SECOND).await;
            assert_eq!(network.count_connections(), 3);
        });
    assert_eq!(report.unwrap().get_status(), PaymentStatus::Confirmed);
}

#[tokio::test(start_paused = true)]
async fn slow_answers_of_busy_nodes_add_few_connections() {
    let network = create_network();
    for peer in &network.peers {
        peer.is_busy.store(true, Ordering::Relaxed);
        set_inclusion_reaction(peer, || Reaction::AnswerAfter(4 * SECOND));
    }
    let report =
        network.open_client().confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await.unwrap();
    assert_eq!((report.get_status(), network.count_connections()), (PaymentStatus::Confirmed, 3));
}

#[tokio::test(start_paused = true)]
async fn follower_polls_busy_nodes_rarely_and_resumes_when_they_are_idle() {
    let (network, interval) = (TestNetwork::new(1), Duration::from_secs(1));
    let client = network.open_client();
    let mut follower = client.follow(interval, TIMEOUT);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());
    let mut count_polls = async |is_busy, seconds| {
        network.peers[0].is_busy.store(is_busy, Ordering::Relaxed);
        network.peers[0].datagrams.lock().unwrap().clear();
        timeout(Duration::from_secs(seconds), follower.wait_for_update()).await.unwrap_err();
        network
            .list_datagrams()
            .iter()
            .filter(|request| matches!(request, DatagramRequest::Claim { .. }))
            .count()
    };
    assert!(count_polls(true, 45).await <= 6);
    count_polls(false, 20).await;
    assert!(count_polls(false, 20).await >= 20);
}

/// Builds the options with datagrams, and those of a phone that knows that it has none.
const SYNC_TRANSPORTS: [fn(&TestNetwork) -> ClientOptions; 2] = [TestNetwork::build_options, |network| {
    let mut options = network.build_tcp_options();
    options.sync.direct_peer_count = 1;
    options
}];

fn count_hellos(network: &TestNetwork) -> usize {
    network.list_datagrams().iter().filter(|request| matches!(request, DatagramRequest::Hello { .. })).count()
}

#[tokio::test(start_paused = true)]
async fn sync_reports_its_wait_before_and_after() {
    for build_options in SYNC_TRANSPORTS {
        let network = create_network();
        set_wait(&network.peers, WAIT);
        let (client, waits) = open_with_waits(&network, build_options(&network));
        let report = run_during_wait(&network, client.sync(TIMEOUT)).await.0.unwrap();
        assert!(report.result.is_ok(), "{report:?}");
        assert_near(waits.lock().unwrap()[0], WAIT);
        let queued_ms = serde_json::to_value(&report).unwrap()["queued_ms"].as_f64().unwrap();
        assert_near(Duration::from_secs_f64(queued_ms / 1000.0), WAIT);
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_sync_refuses_at_once_and_its_retry_keeps_the_ticket() {
    for build_options in SYNC_TRANSPORTS {
        let network = create_network();
        set_wait(&network.peers, WAIT);
        let client = network.open_with_options(build_options(&network));
        let report = client.sync(WAIT / 2).await.unwrap();
        assert_eq!((&report.result, report.network_failure), (&Err(UndecidedReason::Overloaded), None));
        assert!(report.elapsed < 3 * SECOND, "{report:?}");
        assert_near(report.elapsed + report.retry_after.unwrap(), WAIT);

        sleep(report.retry_after.unwrap()).await;
        let hello_count = count_hellos(&network);
        let report = client.sync(WAIT / 2).await.unwrap();
        assert!(report.result.is_ok() && report.elapsed < SECOND, "{report:?}");
        assert_eq!(count_hellos(&network), hello_count);
    }
}

/// Records the target of each datagram.
struct RecordingSocket(Box<dyn DatagramSocket>, Arc<Mutex<Vec<PeerAddress>>>);

impl DatagramSocket for RecordingSocket {
    fn send_datagram(&mut self, address: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        self.1.lock().unwrap().push(address.clone());
        self.0.send_datagram(address, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.0.poll_datagram(context)
    }
}

/// Each lookup uses 8 of the name's 32 machines, in random order. Lookups run on a thread, so this needs the real clock.
#[tokio::test]
async fn retry_returns_its_ticket_to_the_same_machine_of_an_entry_name() {
    let mut retry_count = 0;
    for _ in 0..50 {
        let mut network = create_network();
        let entry = network.network_file.peers.pop().unwrap();
        network.network_file.roles.entries =
            vec![PeerAddress { host: "entry.test".parse().unwrap(), ..entry }.into()];
        set_wait(&network.peers, 5 * WAIT);
        set_wait(&network.peers[23..], 3 * WAIT);
        let (mut options, targets) = (network.build_options(), Arc::new(Mutex::new(Vec::new())));
        let (create_socket, shared_targets) = (options.environment.datagram_socket.unwrap(), targets.clone());
        options.environment.datagram_socket =
            Some(Arc::new(move || Box::new(RecordingSocket(create_socket(), shared_targets.clone()))));
        options.environment.dialer = None;
        options.environment.resolver =
            Arc::new(|_| Ok((1..=32).map(|byte| [127, 0, 0, byte].into()).collect()));
        let client = network.open_with_options(options);
        // After a slow lookup, only the peers have given tickets.
        let report = client.sync(TIMEOUT).await.unwrap();
        if report.result != Err(UndecidedReason::Overloaded) || report.retry_after > Some(3 * WAIT) {
            continue;
        }
        network.clock.suspend_for(3 * WAIT.as_secs() + 1);
        set_wait(&network.peers, Duration::ZERO);
        let issuers = std::mem::take(&mut *targets.lock().unwrap());
        assert!(client.sync(TIMEOUT).await.unwrap().result.is_ok());
        if let Some(target) = targets.lock().unwrap().iter().find(|target| target.key == entry.key) {
            assert!(issuers.contains(target), "{:?} has issued no ticket", target.host);
            retry_count += 1;
        }
        if retry_count == 5 {
            return;
        }
    }
    panic!("only {retry_count} of 50 retries have asked the entry");
}

#[tokio::test(start_paused = true)]
async fn suspended_call_keeps_its_ticket() {
    let network = create_network();
    set_wait(&network.peers, WAIT);
    let client = network.open_client();
    let (synced, sent, hello_count) =
        tokio::join!(client.sync(TIMEOUT), client.send(PAYMENT, TIMEOUT), async {
            sleep(5 * SECOND).await;
            network.clock.suspend_for(60);
            set_wait(&network.peers, Duration::ZERO);
            network.peers.iter().for_each(|peer| *peer.start_time.lock().unwrap() -= 60 * SECOND);
            count_hellos(&network)
        });
    assert!(synced.unwrap().result.is_ok() && sent.unwrap().accepted_peer_count == 8);
    assert_eq!(count_hellos(&network), hello_count);
}

#[tokio::test(start_paused = true)]
async fn overloaded_follower_sends_nothing_until_its_ticket_is_due() {
    let network = create_network();
    set_wait(&network.peers, WAIT);
    let client = network.open_client();
    let (mut follower, start) = (client.follow(SECOND, WAIT / 2), Instant::now());
    let updates = async { [follower.wait_for_update().await, follower.wait_for_update().await] };
    let reasons = run_during_wait(&network, updates).await.0.map(|update| update.unwrap().result.err());
    assert_eq!(reasons, [Some(UndecidedReason::Overloaded), None]);
    assert_near(start.elapsed(), WAIT);
}

#[tokio::test(start_paused = true)]
async fn false_long_tickets_postpone_a_retry_by_at_most_two_minutes() {
    for is_send in [false, true] {
        let network = create_network();
        set_wait(&network.peers, 900 * SECOND);
        let client = network.open_client();
        let get_retry_after = async || match is_send {
            true => client.send(PAYMENT, TIMEOUT).await.unwrap().retry_after,
            false => client.sync(TIMEOUT).await.unwrap().retry_after,
        };
        let retry_after = get_retry_after().await.unwrap();
        assert!(retry_after <= 120 * SECOND, "K17: {retry_after:?}");
        // Only the machines that the call has asked are hostile.
        for peer in network.peers.iter().filter(|peer| peer.datagrams.lock().unwrap().is_empty()) {
            *peer.admission_time.lock().unwrap() = None;
        }
        sleep(retry_after).await;
        assert_eq!(get_retry_after().await, None, "K17");
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_asks_no_peer_for_a_stable_payment_if_a_listed_entry_has_admitted_it() {
    let mut network = create_network();
    network.network_file.roles.entries = network.network_file.peers.drain(23..).map(Into::into).collect();
    let confirm = async |height| {
        let id = build_transaction("main", height).compute_id();
        network.open_client().confirm(id, TIMEOUT).await.unwrap().get_status()
    };
    assert_eq!(confirm(7).await, PaymentStatus::Confirmed);
    assert_eq!(
        (network.count_connections(), network.peers[23].connection_count.load(Ordering::Relaxed)),
        (1, 1)
    );
    // The entry is trusted for nothing.
    for react in
        [|| Reaction::Ignore, || Reaction::Disconnect, || Reaction::Replace(Response::Inclusion(None).into())]
    {
        set_inclusion_reaction(&network.peers[23], react);
        assert_eq!(confirm(7).await, PaymentStatus::Confirmed);
        assert_eq!(confirm(TIP_HEIGHT + 1).await, PaymentStatus::NotFound);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_end_at_their_timeouts_despite_tickets_and_stalls() {
    let id = build_transaction("main", 7).compute_id();
    for (wait_seconds, timeout_seconds) in [(0, 3), (0, 30), (2, 3), (8, 10), (20, 30), (27, 30), (29, 30)] {
        for is_send in [false, true] {
            let (network, call_timeout) = (create_network(), timeout_seconds * SECOND);
            network.set_behavior(|request| match request {
                Request::Inclusion { .. } | Request::OfferTransaction => Reaction::Ignore,
                _ => Reaction::Answer,
            });
            let (client, start) = (open_with_search_wait(&network, wait_seconds * SECOND), Instant::now());
            set_wait(&network.peers, wait_seconds * SECOND / 2);
            match is_send {
                true => assert_eq!(client.send(PAYMENT, call_timeout).await.unwrap().accepted_peer_count, 0),
                false => assert_eq!(client.confirm(id, call_timeout).await.unwrap().confirmation, None),
            }
            assert!(start.elapsed() <= call_timeout, "{:?} of {call_timeout:?}", start.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pool_of_a_listed_entry_makes_no_payment_pending() {
    let mut network = create_network();
    network.network_file.roles.entries = network.network_file.peers.drain(23..).map(Into::into).collect();
    let transaction = build_transaction("absent", 7);
    network.peers[23].transactions.lock().unwrap().push(transaction.clone());
    let report = network.open_client().confirm(transaction.compute_id(), TIMEOUT).await.unwrap();
    assert_eq!(report.get_status(), PaymentStatus::NotFound, "W92");
}
