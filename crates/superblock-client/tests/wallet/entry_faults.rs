//! Each call over each carrier, with one faulty entry machine beside a ready one.

use std::{
    future::pending,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_client::{Client, PaymentStatus, SendStatus, Stream, WebSocketUse};
use superblock_client_core::sync::Transport;
use superblock_wire::{EntryAddress, KeyPair, PeerList, Request, WebSocketTarget};
use tokio::{
    io::{AsyncWriteExt, duplex},
    time::{Instant, sleep},
};

use crate::{support::*, websocket::serve_websocket};

const PEER_COUNT: usize = 8;
/// The indexes of the two entry machines. The first one gets the fault.
const ENTRY_INDEXES: [usize; 2] = [PEER_COUNT, PEER_COUNT + 1];
const INTERVAL: Duration = Duration::from_secs(5);
const MAXIMUM_EXTRA_DURATION: Duration = Duration::from_secs(3);
/// A wallet tries the entries in random order.
const TRIAL_COUNT: usize = 3;

/// What the wallet's network passes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    Udp,
    Tcp,
    WebSocket,
    /// Datagrams, and connections only to the entries' WebSockets.
    UdpAndWebSocket,
    /// The WebSocket, with the options of a browser.
    Browser,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// It refuses connects, and ignores datagrams.
    Dead,
    /// It completes connects, and answers nothing.
    Hung,
    /// The same, but it answers the hello that precedes a request.
    Stalling,
    /// It has the tip but is unready, and refuses the upgrade to a WebSocket.
    Draining,
    /// It answers one request, and is then dead.
    Stopping,
    /// It is unready, has an old tip and no list, and accepts WebSockets as release 0.5.0 does.
    CatchingUp,
}

#[derive(Clone, Copy, Debug)]
struct Layout {
    path: Path,
    monitor_count: u8,
    /// Whether both machines are of one entry.
    shares_key: bool,
}

struct EntryNetwork {
    network: TestNetwork,
    path: Path,
    /// By entry machine.
    faults: Arc<Mutex<[Option<Fault>; 2]>>,
}

fn create_publisher() -> KeyPair {
    KeyPair::from_private_key([200; 32])
}

impl EntryNetwork {
    fn new(Layout { path, monitor_count, shares_key }: Layout) -> Self {
        let mut network = TestNetwork::new(PEER_COUNT as u8 + 2 - u8::from(shares_key));
        if shares_key {
            network.add_replica(PEER_COUNT as u8);
        }
        let mut network = network.with_monitors(monitor_count);
        let websocket = (!matches!(path, Path::Udp | Path::Tcp))
            .then(|| WebSocketTarget { uses_tls: false, path: String::new() });
        let file = &mut network.network_file;
        file.roles.entries = Vec::from_iter(
            file.peers.drain(PEER_COUNT..).map(|node| EntryAddress { node, websocket: websocket.clone() }),
        );
        file.publisher = Some(create_publisher().signing_key());
        network.set_round_trip(Duration::from_millis(100));
        Self { network, path, faults: Arc::default() }
    }

    /// Sets the fault of the machine at `ENTRY_INDEXES[entry_index]`. `None` ends any but [`Fault::CatchingUp`].
    fn set_fault(&self, entry_index: usize, fault: Option<Fault>) {
        let (machine, faults) = (&self.network.peers[ENTRY_INDEXES[entry_index]], self.faults.clone());
        faults.lock().unwrap()[entry_index] = fault;
        machine.is_ready.store(!matches!(fault, Some(Fault::Draining | Fault::CatchingUp)), Relaxed);
        if fault == Some(Fault::CatchingUp) {
            machine.set_prover(&build_main_prover(TIP_HEIGHT - 2000));
        }
        let has_answered = AtomicBool::new(false);
        machine.set_behavior(move |request| match fault {
            Some(Fault::Dead | Fault::Hung | Fault::Stalling) => Reaction::Ignore,
            Some(Fault::Stopping) if has_answered.swap(true, Relaxed) && *request != Request::Details => {
                faults.lock().unwrap()[entry_index] = Some(Fault::Dead);
                Reaction::Disconnect
            }
            Some(Fault::Stopping) if faults.lock().unwrap()[entry_index] != fault => Reaction::Disconnect,
            _ => Reaction::Answer,
        });
    }

    /// Returns the machines that follow the chain and the list.
    fn list_current_machines(&self) -> Vec<&Arc<MockPeer>> {
        let is_lagging = self.faults.lock().unwrap()[0] == Some(Fault::CatchingUp);
        let machines = self.network.peers.iter().enumerate();
        machines.filter(|(index, _)| !is_lagging || *index != ENTRY_INDEXES[0]).map(|(_, own)| own).collect()
    }

    fn add_block(&self) {
        let prover = build_main_prover(TIP_HEIGHT + 1);
        self.list_current_machines().iter().for_each(|machine| machine.set_prover(&prover));
    }

    fn open_client(&self) -> Client {
        let (path, faults) = (self.path, self.faults.clone());
        let mut options = match path {
            Path::Udp | Path::UdpAndWebSocket => self.network.build_options(),
            _ => self.network.build_tcp_options(),
        };
        if path == Path::Browser {
            (options.sync.transport, options.sync.websocket_use) =
                (Transport::Streams, WebSocketUse::Exclusive);
        }
        let (dialer, is_direct) =
            (options.environment.dialer.take().unwrap(), matches!(path, Path::Udp | Path::Tcp));
        options.environment.dialer = Some(Arc::new(move |address| {
            let entry_index = ENTRY_INDEXES.iter().position(|index| index + 1 == usize::from(address.port));
            match (entry_index.map(|index| faults.lock().unwrap()[index]), is_direct) {
                (Some(Some(Fault::Dead)), _) => Box::pin(async {
                    sleep(Duration::from_millis(100)).await;
                    Err(io::ErrorKind::ConnectionRefused.into())
                }),
                (Some(Some(Fault::Hung)), _) => Box::pin(async {
                    let (stream, mut server_stream) = duplex(1024);
                    tokio::spawn(
                        async move { tokio::io::copy(&mut server_stream, &mut tokio::io::sink()).await },
                    );
                    Ok(Box::new(stream) as Box<dyn Stream>)
                }),
                (_, true) => dialer(address),
                (None, false) => Box::pin(pending()),
                (Some(Some(Fault::Draining)), false) => Box::pin(async {
                    let (stream, mut server_stream) = duplex(1024);
                    sleep(Duration::from_millis(200)).await;
                    server_stream.write_all(b"HTTP/1.1 503 Service Unavailable\r\n\r\n").await?;
                    tokio::spawn(
                        async move { tokio::io::copy(&mut server_stream, &mut tokio::io::sink()).await },
                    );
                    Ok(Box::new(stream) as Box<dyn Stream>)
                }),
                (Some(_), false) => {
                    let connect = dialer(address);
                    Box::pin(async move { Ok(serve_websocket(connect.await?)) })
                }
            }
        }));
        Client::new(self.network.network_file.clone(), None, options).unwrap()
    }
}

/// Runs `measure_call` for each layout, without a fault and with each. It returns its duration, or why it has failed.
async fn check_faults(
    measure_call: impl AsyncFn(&EntryNetwork, &Client, Option<Fault>) -> Result<Duration, String>,
) {
    let mut failures = Vec::new();
    for path in [Path::Udp, Path::Tcp, Path::WebSocket, Path::UdpAndWebSocket, Path::Browser] {
        for (monitor_count, shares_key, is_new) in [(3, false, true), (3, true, false), (0, false, false)] {
            let (layout, mut usual_duration) = (Layout { path, monitor_count, shares_key }, Duration::ZERO);
            let faults = [
                Fault::Dead,
                Fault::Hung,
                Fault::Stalling,
                Fault::Draining,
                Fault::Stopping,
                Fault::CatchingUp,
            ];
            for fault in [None].into_iter().chain(faults.map(Some).repeat(TRIAL_COUNT)) {
                let network = EntryNetwork::new(layout);
                let client = network.open_client();
                if !is_new {
                    expect_verified(&client).await;
                }
                match measure_call(&network, &client, fault).await {
                    Ok(duration) if fault.is_none() => usual_duration = duration,
                    Ok(duration) if duration <= usual_duration + MAXIMUM_EXTRA_DURATION => {}
                    result => failures
                        .push(format!("{layout:?}, {fault:?}: {result:?}, usually {usual_duration:?}")),
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} calls failed:\n{}", failures.len(), failures.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn sync_leaves_a_faulty_entry() {
    check_faults(async |network, client, fault| {
        network.set_fault(0, fault);
        network.add_block();
        let report = client.sync(TIMEOUT).await.unwrap();
        match report.result.map(|verified| verified.tip.height) {
            Ok(height) if height == TIP_HEIGHT + 1 => Ok(report.elapsed),
            result => Err(format!("{result:?}")),
        }
    })
    .await;
}

/// All nodes of the network file but the entries are retired. The first entry has list 4, which lacks the second. That one names
/// `named_version`, and has list 5.
#[tokio::test(start_paused = true)]
async fn websocket_wallet_takes_the_highest_list_that_an_entry_delivers() {
    for (named_version, expected_version) in [(5, 5), (1000, 4)].repeat(8) {
        let mut network =
            EntryNetwork::new(Layout { path: Path::WebSocket, monitor_count: 3, shares_key: false });
        let file = &mut network.network.network_file;
        let list = PeerList { version: 5, peers: file.peers.clone(), roles: file.roles.clone() };
        let mut superseded_list = PeerList { version: 4, ..list.clone() };
        superseded_list.roles.entries.truncate(1);
        let [text, superseded_text] = [list, superseded_list]
            .map(|list| list.sign(file.genesis_hash(), &create_publisher()).unwrap().to_toml());
        file.minimum_list_version = 2;
        for (key_byte, node) in (100..).zip(file.peers.iter_mut().chain(&mut file.roles.monitors)) {
            let key_pair = KeyPair::from_private_key([key_byte; 32]);
            (node.key, node.signing_key) = (key_pair.public_key(), Some(key_pair.signing_key()));
        }
        let machines = &network.network.peers;
        machines.iter().for_each(|own| *own.peer_list.lock().unwrap() = (4, Some(superseded_text.clone())));
        *machines[ENTRY_INDEXES[1]].peer_list.lock().unwrap() = (named_version, Some(text));
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(
            report.result.is_ok() && report.list_version == expected_version,
            "W111: named_version {named_version}: {report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn send_leaves_a_faulty_entry() {
    check_faults(async |network, client, fault| {
        network.set_fault(0, fault);
        let report = client.send(b"payment", TIMEOUT).await.unwrap();
        let mut healthy_machines =
            network.network.peers.iter().enumerate().filter(|(index, _)| *index != ENTRY_INDEXES[0]);
        let is_delivered =
            healthy_machines.any(|(_, machine)| !machine.transactions.lock().unwrap().is_empty());
        match (report.status, is_delivered || fault.is_none()) {
            (SendStatus::Pending, true) => Ok(report.elapsed),
            result => Err(format!("{result:?}")),
        }
    })
    .await;
}

/// Datagrams pass. A connect during the outage is repeated as by the kernel, and the upgrade to a WebSocket takes a round trip.
#[tokio::test(start_paused = true)]
async fn send_reaches_the_peers_after_an_outage_of_tcp() {
    for outage_duration in (500..4000).step_by(250).map(Duration::from_millis) {
        let layout = Layout { path: Path::UdpAndWebSocket, monitor_count: 3, shares_key: false };
        let network = EntryNetwork::new(layout).network;
        let mut options = network.build_options();
        let (dialer, end_time) =
            (options.environment.dialer.take().unwrap(), Instant::now() + outage_duration);
        options.environment.dialer = Some(Arc::new(move |address| {
            let is_entry = ENTRY_INDEXES.iter().any(|index| index + 1 == usize::from(address.port));
            let connect = dialer(address);
            Box::pin(async move {
                let mut timeout = Duration::from_secs(1);
                while Instant::now() < end_time {
                    sleep(timeout).await;
                    timeout *= 2;
                }
                sleep(Duration::from_millis(100) * u32::from(is_entry)).await;
                let stream = connect.await?;
                Ok(if is_entry { serve_websocket(stream) } else { stream })
            })
        }));
        let report = network.open_with_options(options).send(b"payment", TIMEOUT).await.unwrap();
        assert!(
            2 * report.accepted_peer_count > PEER_COUNT,
            "W110: outage_duration {outage_duration:?}: {report:?}"
        );
    }
}

/// Every machine is asked about the second payment, which is not mined.
#[tokio::test(start_paused = true)]
async fn confirmation_leaves_a_faulty_entry() {
    let ids = ["main", "other"].map(|branch| build_transaction(branch, 1500).compute_id());
    check_faults(async |network, client, fault| {
        network.set_fault(0, fault);
        let report = client.confirm_many(&ids, TIMEOUT).await.unwrap();
        match report.payments[0].status {
            PaymentStatus::Confirmed => Ok(report.sync.elapsed),
            status => Err(format!("{status:?} with {:?}", report.sync.result)),
        }
    })
    .await;
}

/// Each duration starts with a poll.
#[tokio::test(start_paused = true)]
async fn follower_leaves_a_faulty_entry() {
    check_faults(async |network, client, fault| {
        let mut follower = client.follow(INTERVAL, TIMEOUT);
        follower.wait_for_update().await.unwrap().result.unwrap();
        network.set_fault(0, fault);
        network.add_block();
        sleep(INTERVAL).await;
        let start = Instant::now();
        match follower.wait_for_update().await.unwrap().result.map(|verified| verified.tip.height) {
            Ok(height) if height == TIP_HEIGHT + 1 => Ok(start.elapsed()),
            result => Err(format!("{result:?}")),
        }
    })
    .await;
}

/// The duration is that of two syncs, the second of which must use the list.
#[tokio::test(start_paused = true)]
async fn list_update_leaves_a_faulty_entry() {
    check_faults(async |network, client, fault| {
        network.set_fault(0, fault);
        let file = &network.network.network_file;
        let list = PeerList { version: 5, peers: file.peers.clone(), roles: file.roles.clone() };
        let text = list.sign(file.genesis_hash(), &create_publisher()).unwrap().to_toml();
        for machine in network.list_current_machines() {
            *machine.peer_list.lock().unwrap() = (5, Some(text.clone()));
        }
        let reports = [client.sync(TIMEOUT).await.unwrap(), client.sync(TIMEOUT).await.unwrap()];
        match reports.each_ref().map(|report| (report.result.is_ok(), report.list_version)) {
            [(true, _), (true, 5)] => Ok(reports[0].elapsed.max(reports[1].elapsed)),
            results => Err(format!("{results:?}")),
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn follower_reports_the_loss_of_all_entries_and_their_return_within_10_s() {
    let mut failures = Vec::new();
    for path in [Path::WebSocket, Path::Browser] {
        for fault in [Fault::Dead, Fault::Hung, Fault::Draining] {
            for outage_seconds in [11, 14, 17, 30, 70, 200] {
                let network = EntryNetwork::new(Layout { path, monitor_count: 3, shares_key: false });
                let mut follower = network.open_client().follow(INTERVAL, TIMEOUT);
                follower.wait_for_update().await.unwrap().result.unwrap();
                (0..2).for_each(|entry_index| network.set_fault(entry_index, Some(fault)));
                let (start, outage) = (Instant::now(), Duration::from_secs(outage_seconds));
                let follow_chain = async {
                    let is_refused = follower.wait_for_update().await.unwrap().result.is_err();
                    let refusal_delay = if is_refused { start.elapsed() } else { Duration::MAX };
                    while is_refused && follower.wait_for_update().await.unwrap().result.is_err() {}
                    [refusal_delay, start.elapsed() - outage]
                };
                let (delays, ()) = tokio::join!(follow_chain, async {
                    sleep(outage).await;
                    network.add_block();
                    network.set_fault(1, None);
                });
                if delays.iter().any(|delay| *delay > Duration::from_secs(10)) {
                    failures.push(format!("{path:?}, {fault:?}, {outage:?}: {delays:?}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "O47:\n{}", failures.join("\n"));
}

/// The sync verifies the entry's tip, so the entry is among its reported peers too.
#[tokio::test(start_paused = true)]
async fn slow_entry_that_leads_the_peers_confirms_a_payment() {
    for delay in (100..=900).step_by(100).map(Duration::from_millis) {
        let mut network = TestNetwork::new(PEER_COUNT as u8 + 1);
        network.network_file.roles.entries = vec![network.network_file.peers.remove(PEER_COUNT).into()];
        let entry = &network.peers[PEER_COUNT];
        entry.set_prover(&build_main_prover(TIP_HEIGHT + 100));
        entry.set_behavior(move |request| match request {
            Request::Inclusion { .. } => Reaction::AnswerAfter(delay),
            _ => Reaction::Answer,
        });
        let id = build_transaction("main", TIP_HEIGHT + 50).compute_id();
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert!(report.confirmation.is_some(), "W102: {delay:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W100")]
async fn follower_reports_entries_that_answer_only_hellos_within_10_s() {
    let network = EntryNetwork::new(Layout { path: Path::Browser, monitor_count: 3, shares_key: false });
    let mut follower = network.open_client().follow(INTERVAL, TIMEOUT);
    follower.wait_for_update().await.unwrap().result.unwrap();
    (0..2).for_each(|entry_index| network.set_fault(entry_index, Some(Fault::Stalling)));
    let start = Instant::now();
    follower.wait_for_update().await.unwrap().result.unwrap_err();
    assert!(start.elapsed() <= Duration::from_secs(10), "W100: {:?}", start.elapsed());
}
