//! Lookups that fail, hang or are slow. None of them counts against a peer.

use std::{
    collections::BTreeSet,
    io,
    net::Ipv4Addr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
        mpsc,
    },
    time::Duration,
};

use superblock_client::{Client, ClientOptions, Environment, PartialLookup, dial_tcp};
use superblock_wire::{EntryAddress, datagram::DatagramRequest};

use crate::{
    sockets::{bind_sockets, build_socket_options, listen_as},
    support::*,
};

/// Returns one honest peer that is listed by name, and seven on a lighter fork.
async fn create_network_with_honest_name() -> TestNetwork {
    let mut network = TestNetwork::new(8);
    network.disable_relays();
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 600, TIP_HEIGHT - 500)));
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT));
    for index in 0..8 {
        let host = if index == 0 { "slow.test" } else { "127.0.0.1" };
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), host);
    }
    network
}

/// Returns options whose lookups all fail with `create_error`, and the number of those lookups.
fn build_failing_options(
    network: &TestNetwork,
    create_error: fn() -> io::Error,
) -> (ClientOptions, Arc<AtomicUsize>) {
    let (mut options, lookup_count) = (build_socket_options(network, None).0, Arc::new(AtomicUsize::new(0)));
    let shared_count = lookup_count.clone();
    options.environment.resolver = Arc::new(move |_| {
        shared_count.fetch_add(1, Ordering::Relaxed);
        Err(create_error())
    });
    (options, lookup_count)
}

/// A refusal at the deadline has another reason.
async fn assert_first_peer_is_unresolved(network: &TestNetwork, options: ClientOptions) {
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    assert_eq!(report.stalled_peers, network.network_file.peers[..1], "{report:?}");
    assert!(report.describe_refusal().unwrap().contains("unresolved: slow.test:"), "{report:?}");
    assert!(report.retry_after.is_some());
    assert_eq!(report.result.unwrap_err().get_code(), "unresolved_name");
}

#[tokio::test]
async fn each_failure_of_a_lookup_causes_an_early_refusal_that_names_the_peer() {
    let errors: [fn() -> io::Error; 4] = [
        || io::Error::other("failed to lookup address information: Name or service not known"),
        || io::ErrorKind::NotFound.into(),
        || io::ErrorKind::TimedOut.into(),
        || io::ErrorKind::OutOfMemory.into(),
    ];
    let syncs = errors.map(async |create_error| {
        let network = create_network_with_honest_name().await;
        let (options, lookup_count) = build_failing_options(&network, create_error);
        let start_time = std::time::Instant::now();
        assert_first_peer_is_unresolved(&network, options).await;
        let limit = 1 + start_time.elapsed().as_millis() as usize / 500;
        assert!((2..=limit).contains(&lookup_count.load(Ordering::Relaxed)), "{lookup_count:?} lookups");
    });
    futures_util::future::join_all(syncs).await;
}

#[tokio::test]
async fn a_supporter_count_does_not_make_a_failed_lookup_silence() {
    let network = create_network_with_honest_name().await;
    let mut options = build_failing_options(&network, || io::ErrorKind::NotFound.into()).0;
    options.sync.supporter_count = 12;
    assert_first_peer_is_unresolved(&network, options).await;
}

#[tokio::test]
async fn a_failed_lookup_in_a_dialer_is_no_silence() {
    let network = create_network_with_honest_name().await;
    let mut options = build_failing_options(&network, || io::ErrorKind::TimedOut.into()).0;
    let environment = options.environment.clone();
    options.environment.dialer = Some(Arc::new(move |peer| {
        let (environment, peer): (Environment, _) = (environment.clone(), peer.clone());
        Box::pin(async move { Ok(Box::new(dial_tcp(&environment, &peer).await?) as _) })
    }));
    assert_first_peer_is_unresolved(&network, options).await;
}

#[tokio::test]
async fn a_lookup_that_never_ends_holds_one_thread_and_causes_a_refusal_that_names_the_peer() {
    let network = create_network_with_honest_name().await;
    let (mut options, lookup_count) = (build_socket_options(&network, None).0, Arc::new(AtomicUsize::new(0)));
    // The lookup ends with the test, when `_sender` is dropped.
    let (_sender, receiver) = mpsc::channel::<()>();
    let shared = (lookup_count.clone(), Mutex::new(receiver));
    options.environment.resolver = Arc::new(move |_| {
        shared.0.fetch_add(1, Ordering::Relaxed);
        shared.1.lock().unwrap().recv().map(|()| Vec::new()).map_err(io::Error::other)
    });
    assert_first_peer_is_unresolved(&network, options.clone()).await;
    let report = network.open_with_options(options).sync(Duration::from_secs(5)).await.unwrap();
    assert_eq!(report.stalled_peers, network.network_file.peers[..1], "{report:?}");
    assert_eq!(report.result.unwrap_err().get_code(), "deadline");
    assert_eq!(lookup_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn a_name_that_resolves_after_a_failure_is_heard() {
    let network = create_network_with_honest_name().await;
    let (mut options, lookup_count) = (build_socket_options(&network, None).0, AtomicUsize::new(0));
    options.environment.resolver = Arc::new(move |_| match lookup_count.fetch_add(1, Ordering::Relaxed) {
        0 => Err(io::ErrorKind::NotFound.into()),
        _ => Ok(vec![Ipv4Addr::LOCALHOST.into()]),
    });
    assert_eq!(expect_verified(&network.open_with_options(options)).await.tip.height, TIP_HEIGHT);
}

fn create_partial_error(address: [u8; 4]) -> io::Error {
    io::Error::other(PartialLookup { addresses: vec![address.into()], cause: io::ErrorKind::TimedOut.into() })
}

/// Nothing listens at 127.0.0.2, so that machine is dead.
#[tokio::test]
async fn a_partial_lookup_lets_no_fork_win_whether_the_known_machine_is_dead_or_lags() {
    let errors: [fn() -> io::Error; 2] =
        [|| create_partial_error([127, 0, 0, 2]), || create_partial_error([127, 0, 0, 1])];
    let syncs = errors.map(async |create_error| {
        let network = create_network_with_honest_name().await;
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 600));
        let options = build_failing_options(&network, create_error).0;
        let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
        assert_eq!(report.result.unwrap_err().get_code(), "unresolved_name");
    });
    futures_util::future::join_all(syncs).await;
}

#[tokio::test]
async fn the_machine_of_a_partial_lookup_is_asked_and_a_later_lookup_adds_the_others() {
    for (known_address, other_address) in [([127, 0, 0, 2], [127, 0, 0, 1]), ([127, 0, 0, 1], [127, 0, 0, 2])]
    {
        let network = create_network_with_honest_name().await;
        let (mut options, lookup_count) = (build_socket_options(&network, None).0, AtomicUsize::new(0));
        options.environment.resolver =
            Arc::new(move |_| match lookup_count.fetch_add(1, Ordering::Relaxed) {
                0 | 1 => Err(create_partial_error(known_address)),
                _ => Ok(vec![other_address.into()]),
            });
        assert_eq!(expect_verified(&network.open_with_options(options)).await.tip.height, TIP_HEIGHT);
    }
}

#[tokio::test]
async fn a_removed_name_blocks_no_call_once_the_signed_list_lacks_it() {
    let (mut network, publisher) =
        (TestNetwork::new(4), superblock_wire::KeyPair::from_private_key([200; 32]));
    network.disable_relays();
    network.network_file.publisher = Some(publisher.signing_key());
    for index in 0..4 {
        let host = if index == 3 { "removed.test" } else { "127.0.0.1" };
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), host);
    }
    publish_first_three_peers(&network, &publisher);
    let options = build_failing_options(&network, || io::ErrorKind::NotFound.into()).0;
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    assert_eq!((report.list_version, report.result.map(|verified| verified.tip.height)), (5, Ok(TIP_HEIGHT)));
}

#[tokio::test]
async fn a_send_needs_only_the_peers_whose_names_resolve() {
    let network = create_network_with_honest_name().await;
    let options = build_failing_options(&network, || io::ErrorKind::NotFound.into()).0;
    let client = Client::new(network.network_file.clone(), None, options).unwrap();
    assert!(client.send(b"payment", TIMEOUT).await.unwrap().accepted_peer_count > 0);
}

fn publish_first_three_peers(network: &TestNetwork, publisher: &superblock_wire::KeyPair) {
    let list = superblock_wire::PeerList::new(5, network.network_file.peers[..3].to_vec());
    let list = list.sign(network.network_file.genesis_hash(), publisher);
    let bytes = list.unwrap().to_toml();
    network.peers.iter().for_each(|peer| *peer.peer_list.lock().unwrap() = (5, Some(bytes.clone())));
}

/// A resolver repeats a lost query after 5 s.
#[tokio::test]
async fn time_of_a_lookup_does_not_count_against_its_peer() {
    for delay_seconds in [0, 5, 12] {
        let network = create_network_with_honest_name().await;
        let mut options = build_socket_options(&network, None).0;
        options.environment.resolver = Arc::new(move |_| {
            std::thread::sleep(Duration::from_secs(delay_seconds));
            Ok(vec![Ipv4Addr::LOCALHOST.into()])
        });
        let height = expect_verified(&network.open_with_options(options)).await.tip.height;
        let datagram_count = network.peers[0].datagrams.lock().unwrap().len();
        assert_eq!(height, TIP_HEIGHT, "delay_seconds {delay_seconds}, datagram_count {datagram_count}");
    }
}

/// The sync restarts once the entry has answered, and the next lookup of its name takes 2.5 s.
#[tokio::test]
async fn slow_lookup_after_a_restart_hides_no_heavier_entry() {
    let mut network = TestNetwork::new(9);
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 600, TIP_HEIGHT - 500)));
    network.peers[8].set_prover(&build_main_prover(TIP_HEIGHT));
    for index in 0..9 {
        let host = if index == 8 { "entry.test" } else { "127.0.0.1" };
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), host);
    }
    let file = &mut network.network_file;
    file.roles.entries = vec![EntryAddress { node: file.peers.remove(8), websocket: None }];
    // On a busy host, a sync can end without an answer of the entry.
    for _ in 0..20 {
        let (mut options, has_restarted) =
            (build_socket_options(&network, None).0, Arc::new(AtomicBool::new(false)));
        let is_slow = has_restarted.clone();
        options.environment.resolver = Arc::new(move |_| {
            std::thread::sleep(Duration::from_millis(2500) * u32::from(is_slow.load(Ordering::Relaxed)));
            Ok(vec![Ipv4Addr::LOCALHOST.into()])
        });
        let client = Arc::new(network.open_with_options(options));
        let (shared_client, shared_flag) = (Arc::downgrade(&client), has_restarted.clone());
        network.peers[8].set_datagram_filter(move |request, reply| {
            if matches!(request, DatagramRequest::Data { .. }) && !shared_flag.swap(true, Ordering::Relaxed) {
                shared_client.upgrade()?.notify_network_change();
            }
            Some(reply)
        });
        let height = expect_verified(&client).await.tip.height;
        if has_restarted.load(Ordering::Relaxed) {
            return assert_eq!(height, TIP_HEIGHT, "W109");
        }
    }
    panic!("no sync has asked the entry for data");
}

/// Each of two silent name servers takes 5 s.
#[tokio::test]
async fn send_waits_for_a_slow_lookup() {
    let mut network = TestNetwork::new(1);
    listen_as(&mut network, 0, bind_sockets("127.0.0.1").await.unwrap(), "slow.test");
    let mut options = build_socket_options(&network, None).0;
    options.environment.resolver = Arc::new(|_| {
        std::thread::sleep(Duration::from_secs(12));
        Ok(vec![Ipv4Addr::LOCALHOST.into()])
    });
    let report = network.open_with_options(options).send(b"payment", TIMEOUT).await.unwrap();
    assert_eq!(report.accepted_peer_count, 1, "{report:?}");
}

#[tokio::test]
async fn call_does_not_wait_for_a_lookup_from_before_a_network_change() {
    let mut network = TestNetwork::new(1);
    listen_as(&mut network, 0, bind_sockets("127.0.0.1").await.unwrap(), "node.test");
    let (mut options, lookup_start) =
        (build_socket_options(&network, None).0, Arc::new(tokio::sync::Notify::new()));
    // The first lookup ends with the test, when `_sender` is dropped.
    let (_sender, receiver) = mpsc::channel::<()>();
    let shared = (lookup_start.clone(), Mutex::new(Some(receiver)));
    options.environment.resolver = Arc::new(move |_| {
        let Some(receiver) = shared.1.lock().unwrap().take() else {
            return Ok(vec![Ipv4Addr::LOCALHOST.into()]);
        };
        shared.0.notify_one();
        receiver.recv().map(|()| Vec::new()).map_err(io::Error::other)
    });
    let client = network.open_with_options(options);
    let (report, ()) = tokio::join!(client.send(b"payment", TIMEOUT), async {
        lookup_start.notified().await;
        client.notify_network_change();
    });
    let report = report.unwrap();
    assert_eq!(report.accepted_peer_count, 1, "{report:?}");
    assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn list_is_requested_during_a_sync_from_a_name_with_two_addresses() {
    let mut network = TestNetwork::new(16);
    network.disable_relays();
    network.network_file.publisher = Some(network.peers[0].key_pair.signing_key());
    for index in 0..16 {
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), "node.test");
        network.peers[index].peer_list.lock().unwrap().0 = 5;
    }
    // The window of the dead address outlasts the delay of the request for the list.
    let mut options = build_socket_options(&network, None).0;
    options.environment.resolver = Arc::new(|_| Ok(vec![Ipv4Addr::LOCALHOST.into(), [127, 0, 0, 2].into()]));
    (options.sync.peer_count, options.sync.direct_peer_count) = (16, 16);
    options.sync.claim_timeout = TIMEOUT;
    let report = network.open_with_options(options).sync(Duration::from_secs(6)).await.unwrap();
    assert_eq!(report.result.unwrap_err().get_code(), "deadline");
}

/// Each lookup of the last name, and each repeated one, ends only with the test.
#[tokio::test]
async fn list_is_fetched_during_a_sync_without_another_lookup() {
    let (mut network, publisher) =
        (TestNetwork::new(4), superblock_wire::KeyPair::from_private_key([200; 32]));
    network.disable_relays();
    network.network_file.publisher = Some(publisher.signing_key());
    for index in 0..4 {
        listen_as(&mut network, index, bind_sockets("127.0.0.1").await.unwrap(), &format!("n{index}.test"));
    }
    publish_first_three_peers(&network, &publisher);
    let mut options = build_socket_options(&network, None).0;
    let (_sender, receiver) = mpsc::channel::<()>();
    let (names, receiver) = (Mutex::new(BTreeSet::from(["n3.test".to_owned()])), Mutex::new(receiver));
    options.environment.resolver = Arc::new(move |name| {
        if !names.lock().unwrap().insert(name.to_owned()) {
            receiver.lock().unwrap().recv().map_err(io::Error::other)?;
        }
        Ok(vec![Ipv4Addr::LOCALHOST.into()])
    });
    let _ = network.open_with_options(options).sync(Duration::from_secs(10)).await.unwrap();
    let report =
        network.open_with_options(build_socket_options(&network, None).0).sync(TIMEOUT).await.unwrap();
    assert_eq!(report.peers.len(), 3, "the first sync stored no list");
}

/// The inputs are those of a resolver that fails for the only honest peer's name, so no fix is known.
#[tokio::test]
#[should_panic(expected = "K36")]
async fn a_removed_name_blocks_no_sync_without_monitors() {
    let network = create_network_with_honest_name().await;
    network.set_prover(&build_main_prover(TIP_HEIGHT));
    let options = build_failing_options(&network, || io::ErrorKind::NotFound.into()).0;
    let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok(), "K36: {report:?}");
}
