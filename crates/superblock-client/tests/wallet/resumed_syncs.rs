//! A sync that continues after its queries, while the state, the names and the network change.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_chain::MemoryChain;
use superblock_client::{
    Carrier, Client, ClientOptions, Hash, PaymentStatus, Phase, Progress, SendStatus, SyncReport,
};
use superblock_wire::{Request, Response, datagram::DatagramRequest};
use tokio::time::sleep;

use crate::{hostile_peers::split_network, payment::set_inclusion_reaction, support::*};

const QUERY_DELAY: Duration = Duration::from_millis(500);

/// Returns a client before each of whose searches the first peer changes to the next of `chains`.
fn open_with_later_claims(network: &TestNetwork, chains: impl IntoIterator<Item = MemoryChain>) -> Client {
    let peer = network.peers[0].clone();
    let provers = Mutex::new(VecDeque::from_iter(chains.into_iter().map(build_prover)));
    let on_progress = Some(Arc::new(move |progress: Progress| {
        if progress.phase == Phase::Confirming {
            provers.lock().unwrap().pop_front().inspect(|prover| peer.set_prover(prover));
        }
    }) as _);
    network.open_with_options(ClientOptions { on_progress, ..network.build_options() })
}

/// Confirms a payment at the height after [`TIP_HEIGHT`]. The first peer claims `later_height` in its query, during which
/// another client of the same state syncs with `other_network`.
async fn confirm_beside_other_process(
    network: &TestNetwork,
    later_height: u64,
    other_network: &TestNetwork,
) -> SyncReport {
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    network.peers.iter().for_each(|peer| set_inclusion_reaction(peer, || Reaction::AnswerAfter(QUERY_DELAY)));
    let app = open_with_later_claims(network, [build_branch("main", later_height, later_height)]);
    let extension = network.open_with_options(other_network.build_options());
    let (report, _) = tokio::join!(app.confirm(Hash::ZERO, TIMEOUT), async {
        sleep(QUERY_DELAY / 2).await;
        expect_verified(&extension).await
    });
    report.unwrap().sync
}

#[tokio::test(start_paused = true)]
async fn resumed_sync_keeps_the_heavier_chain_of_another_process() {
    let (network, other_network) = (TestNetwork::new(8), TestNetwork::new(8));
    expect_verified(&network.open_client()).await;
    other_network.set_prover(&build_main_prover(TIP_HEIGHT + 10));
    let _ = confirm_beside_other_process(&network, TIP_HEIGHT + 5, &other_network).await;
    assert_eq!(network.open_client().get_stored_tip().unwrap().unwrap().tip.height, TIP_HEIGHT + 10);
}

#[tokio::test(start_paused = true)]
async fn resumed_sync_orphans_the_fork_that_another_process_has_stored() {
    let (network, fork_network) = (TestNetwork::new(8), TestNetwork::new(8));
    let fork = build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 40));
    fork_network.set_prover(&fork);
    expect_verified(&network.open_client()).await;
    let _ = network.open_client().send(&build_transaction("fork", TIP_HEIGHT + 1).0, TIMEOUT).await.unwrap();
    let report = confirm_beside_other_process(&network, TIP_HEIGHT + 200, &fork_network).await;
    let verified = report.result.unwrap();
    assert_eq!(verified.tip.height, TIP_HEIGHT + 200);
    assert_eq!(network.open_client().list_sends().unwrap()[0].status, SendStatus::Orphaned);
    assert_eq!(verified.reorg.map(|reorg| reorg.orphaned_tip), Some(fork.tip()));
}

/// Each fork's claim names only blocks below the fork point, so it looks like an extension of the verified tip.
#[tokio::test(start_paused = true)]
async fn heavier_fork_in_each_search_stands_and_the_fourth_causes_a_refusal() {
    for (fork_count, expected) in [(1, Ok(3)), (2, Ok(5)), (3, Ok(7)), (4, Err("deadline"))] {
        let network = TestNetwork::new(8);
        let forks = (1..=fork_count)
            .map(|index| build_branch(&format!("fork {index}"), TIP_HEIGHT - 1, TIP_HEIGHT + 1 + 2 * index));
        let client = open_with_later_claims(&network, forks);
        let result = client.confirm(Hash::ZERO, TIMEOUT).await.unwrap().sync.result;
        let result = result.map(|verified| verified.tip.height - TIP_HEIGHT);
        assert_eq!(result.map_err(|reason| reason.get_code()), expected);
        assert_eq!(client.get_stored_tip().unwrap().is_some(), expected.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn close_race_in_a_query_causes_the_same_refusal_as_in_the_sync_and_proves_no_payment() {
    let network = TestNetwork::new(8);
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 500));
    let client = open_with_later_claims(&network, [build_branch("fork", 0, TIP_HEIGHT - 500)]);
    let id = build_transaction("fork", 7).compute_id();
    // The second sync has the fork as the peer's first claim.
    for _ in 0..2 {
        let report = client.confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(
            (report.get_status(), report.sync.result.unwrap_err().get_code()),
            (PaymentStatus::Unknown, "close_race")
        );
    }
}

#[tokio::test(start_paused = true)]
async fn datagram_that_is_queued_when_the_queries_reach_their_deadline_stands() {
    let (network, reply_delay) = (TestNetwork::new(8), Duration::from_millis(5500));
    split_network(&network, 0..1, reply_delay);
    network.disable_relays();
    network.peers[1..].iter().for_each(|peer| set_inclusion_reaction(peer, || Reaction::Ignore));
    let client = network.open_client();
    let (report, ()) = tokio::join!(client.confirm(Hash::ZERO, Duration::from_secs(7)), async {
        // If the slow peer is the first entry, the draw follows a hedge.
        let is_claim_request = |request: &DatagramRequest| matches!(request, DatagramRequest::Claim { .. });
        while !network.peers[0].datagrams.lock().unwrap().iter().any(is_claim_request) {
            sleep(Duration::from_millis(1)).await;
        }
        // A pause that is too short for a suspension passes the deadline.
        sleep(reply_delay - Duration::from_millis(2)).await;
        network.clock.suspend_for(2);
    });
    let result = report.unwrap().sync.result;
    assert!(result.is_err(), "{result:?}");
    assert_eq!(client.get_stored_tip().unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn message_that_is_queued_when_the_queries_reach_their_deadline_stands() {
    let (network, round_trip) = (TestNetwork::new(8), Duration::from_millis(100));
    network.set_round_trip(round_trip);
    let client = open_with_later_claims(&network, [build_branch("fork", TIP_HEIGHT - 50, TIP_HEIGHT + 200)]);
    let count_handshakes = || network.peers[0].handshakes.lock().unwrap().len();
    let (report, ()) = tokio::join!(client.confirm(Hash::ZERO, Duration::from_secs(2)), async {
        while count_handshakes() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        // A pause that is too short for a suspension passes the deadline.
        network.clock.suspend_for(2);
    });
    assert_eq!(report.unwrap().sync.result.map_err(|reason| reason.get_code()), Err("deadline"));
}

/// The first peer that is asked denies the payment. The proofs of the others arrive together with the claim of `peers[0]`.
#[tokio::test(start_paused = true)]
async fn claim_that_is_queued_when_other_peers_complete_a_query_stands() {
    let id = build_transaction("main", TIP_HEIGHT).compute_id();
    for _ in 0..24 {
        let (network, has_denied) = (TestNetwork::new(8), Arc::new(AtomicBool::new(false)));
        for peer in &network.peers[1..] {
            let has_denied = has_denied.clone();
            set_inclusion_reaction(peer, move || match has_denied.swap(true, Ordering::Relaxed) {
                false => Reaction::Replace(Response::Inclusion(None).into()),
                true => Reaction::AnswerAfter(QUERY_DELAY / 2),
            });
        }
        // Its connect and its handshake take as long as those proofs.
        *network.peers[0].round_trip.lock().unwrap() = QUERY_DELAY / 4;
        let client =
            open_with_later_claims(&network, [build_branch("fork", TIP_HEIGHT - 50, TIP_HEIGHT + 200)]);
        let report = client.confirm_many(&[id], TIMEOUT).await.unwrap();
        assert_eq!(report.sync.result.unwrap().tip.height, TIP_HEIGHT + 200);
    }
}

/// The claim of `peers[0]` arrives after its window, at the time at which a sync without it adopts the others' fork.
#[tokio::test(start_paused = true)]
async fn late_claim_that_is_queued_when_a_sync_decides_stands() {
    let (round_trip, fork) =
        (Duration::from_millis(100), build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 50)));
    let run_sync = async |arrival_time: Duration| {
        let network = TestNetwork::new(8);
        network.set_round_trip(round_trip);
        network.set_prover(&fork);
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 200));
        network.peers[0].set_behavior(move |request| match request {
            Request::Claim => Reaction::AnswerAfter(arrival_time - 2 * round_trip),
            _ => Reaction::Answer,
        });
        let report = network.open_with_options(network.build_tcp_options()).sync(TIMEOUT).await.unwrap();
        (report.result.map(|verified| verified.tip) == Ok(fork.tip()), report.elapsed)
    };
    for _ in 0..24 {
        let (is_fork, decision_time) = run_sync(2 * TIMEOUT).await;
        assert!(is_fork);
        let (is_fork, elapsed) = run_sync(decision_time).await;
        assert!(!is_fork || elapsed < decision_time);
    }
}

/// The sync draws one of two peers. If that is the lagging one, only the resend resolves the other one's name.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn resumed_sync_asks_each_address_of_a_name_that_a_query_has_resolved() {
    use crate::sockets::{bind_sockets, build_socket_options, listen_as};
    let mut network = TestNetwork::new(2);
    network.disable_relays();
    listen_as(&mut network, 0, bind_sockets("127.0.0.1").await.unwrap(), "node.test");
    listen_as(&mut network, 1, bind_sockets("127.0.0.1").await.unwrap(), "127.0.0.1");
    network.peers[1].set_prover(&build_main_prover(TIP_HEIGHT - 100));
    network.peers[1].set_behavior(|request| match request {
        Request::OfferTransaction => Reaction::Disconnect,
        _ => Reaction::Answer,
    });
    let mut options = build_socket_options(&network, None).0;
    // The first address is dead. A session uses them in random order.
    options.environment.resolver = Arc::new(|_| Ok(vec![[127, 0, 0, 2].into(), [127, 0, 0, 1].into()]));
    (options.sync.peer_count, options.sync.direct_peer_count) = (1, 1);
    let syncs = (0..24).map(|_| async {
        let client = Client::new(network.network_file.clone(), None, options.clone()).unwrap();
        client.resume_send(b"payment").await.unwrap();
        assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT);
    });
    futures_util::future::join_all(syncs).await;
}

#[tokio::test(start_paused = true)]
async fn resumed_sync_does_not_forget_the_reply_to_a_udp_probe() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(50));
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    let client = open_with_later_claims(&network, [build_branch("main", TIP_HEIGHT, TIP_HEIGHT + 5)]);
    expect_verified(&client).await;
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, reply| Some(reply)));
    let report = client.confirm(Hash::ZERO, TIMEOUT).await.unwrap().sync;
    assert_eq!((report.result.unwrap().tip.height, report.carrier), (TIP_HEIGHT + 5, Some(Carrier::Tcp)));
    assert_eq!(client.sync(TIMEOUT).await.unwrap().carrier, Some(Carrier::Udp));
}
