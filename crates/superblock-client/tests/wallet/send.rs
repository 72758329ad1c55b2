//! Sending a transaction.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_chain::{Hash, Transaction};
use superblock_client::{SendRefusal, compute_transaction_id};
use superblock_wire::{Request, Response, StreamHello, encode};

use crate::support::*;

const PAYMENT: &[u8] = b"pay 5 to the bakery";

pub fn set_receipt(peer: &MockPeer, receipt: Result<Hash, SendRefusal>) {
    peer.set_behavior(move |request| match request {
        Request::OfferTransaction => Reaction::Replace(Response::Receipt(receipt).into()),
        _ => Reaction::Answer,
    });
}

pub fn count_holders(network: &TestNetwork, bytes: &[u8]) -> usize {
    let transaction = Transaction(bytes.to_vec());
    network.peers.iter().filter(|peer| peer.transactions.lock().unwrap().contains(&transaction)).count()
}

#[tokio::test(start_paused = true)]
async fn transaction_reaches_eight_peers_and_never_in_a_handshake() {
    for bytes in [PAYMENT, &[7; 16 * 1024]] {
        let network = TestNetwork::new(20);
        let report = network.open_client().send(bytes, TIMEOUT).await.unwrap();
        assert_eq!((report.id, report.asked_peer_count), (compute_transaction_id(bytes), 8));
        assert_eq!((report.accepted_peer_count, count_holders(&network, bytes)), (8, 8));
        for handshake in network.peers.iter().flat_map(|peer| peer.handshakes.lock().unwrap().clone()) {
            let requests = vec![encode(&StreamHello::default().to_request()), encode(&Request::Claim)];
            assert_eq!(
                handshake.len(),
                encode(&Request::Batch { tip: None, requests }).len(),
                "{handshake:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn seven_fast_acceptances_do_not_keep_it_from_a_slow_peer() {
    let network = TestNetwork::new(8);
    *network.peers[0].round_trip.lock().unwrap() = Duration::from_millis(1900);
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().accepted_peer_count, 8);
}

#[tokio::test(start_paused = true)]
async fn refusals_silence_and_wrong_ids_are_no_acceptance_and_lead_to_further_peers() {
    let network = TestNetwork::new(24);
    network.peers[1..8].iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
    network.peers[8..16].iter().for_each(|peer| set_receipt(peer, Ok(Hash::ZERO)));
    network.peers[16..].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
    let report = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    assert_eq!((report.asked_peer_count, report.accepted_peer_count, report.network_failure), (24, 1, None));
    assert_eq!(
        report.refusals.iter().map(|refusal| refusal.reason).collect::<Vec<_>>(),
        [SendRefusal::PoolFull; 7]
    );
}

#[tokio::test(start_paused = true)]
async fn empty_or_long_transaction_is_an_error_without_a_connection() {
    let network = TestNetwork::new(8);
    for length in [0, 16 * 1024 + 1] {
        let error = network.open_client().send(&vec![0; length], TIMEOUT).await.unwrap_err().to_string();
        assert!(error.contains(&length.to_string()) && error.contains("16384"), "{error}");
    }
    assert_eq!(network.count_connections(), 0);
}

#[tokio::test(start_paused = true)]
async fn send_does_not_wait_for_a_running_call_and_survives_a_suspension() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    network.set_behavior(|request| {
        if matches!(request, Request::Inclusion { .. }) { Reaction::Ignore } else { Reaction::Answer }
    });
    let client = network.open_client();
    let (confirmed, sent, ()) =
        tokio::join!(client.confirm(Hash::ZERO, TIMEOUT), client.send(PAYMENT, TIMEOUT), async {
            tokio::time::sleep(Duration::from_millis(150)).await;
            network.clock.suspend_for(100);
        });
    let (confirmed, sent) = (confirmed.unwrap(), sent.unwrap());
    assert_eq!(sent.accepted_peer_count, 8);
    assert!(sent.elapsed < Duration::from_secs(101) && confirmed.sync.elapsed > Duration::from_secs(108));
}

#[tokio::test(start_paused = true)]
async fn hung_peer_of_24_is_replaced_by_12_acceptances() {
    let network = TestNetwork::new(24);
    network.set_round_trip(Duration::from_millis(100));
    network.peers[0].set_behavior(|_| Reaction::Ignore);
    let mut counts = BTreeSet::new();
    for index in 0..60 {
        let report = network.open_client().send(&[index], TIMEOUT).await.unwrap();
        assert!(report.elapsed < Duration::from_secs(1), "{report:?}");
        counts.insert((report.asked_peer_count, report.accepted_peer_count));
    }
    assert_eq!(counts, [(8, 8), (13, 12)].into());
}

#[tokio::test(start_paused = true)]
async fn hung_peer_of_a_short_list_delays_only_the_first_send() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    network.peers[0].set_behavior(|_| Reaction::Ignore);
    for is_slow in [true, false, false] {
        let report = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
        assert_eq!((report.accepted_peer_count, report.elapsed > Duration::from_secs(1)), (7, is_slow));
    }
}

/// Makes the first 4 peers that are asked ignore the requests that `is_ignored` selects.
fn silence_first_peers(network: &TestNetwork, is_ignored: fn(&Request) -> bool) {
    let silent_peers = Arc::new(Mutex::new(BTreeSet::new()));
    for (index, peer) in network.peers.iter().enumerate() {
        let silent_peers = silent_peers.clone();
        peer.set_behavior(move |request| {
            let mut silent_peers = silent_peers.lock().unwrap();
            if silent_peers.len() < 4 {
                silent_peers.insert(index);
            }
            if silent_peers.contains(&index) && is_ignored(request) {
                Reaction::Ignore
            } else {
                Reaction::Answer
            }
        });
    }
}

/// A peer is silent from the start, or from the upload on.
const IGNORED_REQUESTS: [fn(&Request) -> bool; 2] =
    [|_| true, |request| *request == Request::OfferTransaction];

#[tokio::test(start_paused = true)]
async fn large_send_asks_further_peers_if_half_are_silent() {
    for is_ignored in IGNORED_REQUESTS {
        let network = TestNetwork::new(20);
        network.set_round_trip(Duration::from_millis(100));
        silence_first_peers(&network, is_ignored);
        let report = network.open_client().send(&[7; 16 * 1024], TIMEOUT).await.unwrap();
        assert!(report.accepted_peer_count > 4 && report.elapsed < Duration::from_secs(10), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_resend_with_a_silent_peer_does_not_use_up_the_timeout_of_a_sync() {
    for is_ignored in IGNORED_REQUESTS {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(100));
        let client = network.open_client();
        for _ in 0..2 {
            let _ = client.send(&[7; 16 * 1024], TIMEOUT).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(200)).await;
        network.peers[0].set_behavior(
            move |request| if is_ignored(request) { Reaction::Ignore } else { Reaction::Answer },
        );
        let report = client.sync(TIMEOUT).await.unwrap();
        // The hello of the resend takes one round trip.
        let time_limit = Duration::from_millis(20_100);
        assert!(report.sends[0].attempt_count == 3 && report.elapsed < time_limit, "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_send_awaits_slow_uploads_although_three_peers_accept_at_once() {
    let network = TestNetwork::new(8);
    for (peer, seconds) in network.peers[3..].iter().zip(20..) {
        peer.set_behavior(move |request| match request {
            Request::OfferTransaction => Reaction::AnswerAfter(Duration::from_secs(seconds)),
            _ => Reaction::Answer,
        });
    }
    assert_eq!(network.open_client().send(&[7; 16 * 1024], TIMEOUT).await.unwrap().accepted_peer_count, 8);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "K42")]
async fn large_send_asks_further_peers_if_its_first_group_stalls_after_the_handshake() {
    let network = TestNetwork::new(20);
    network.set_round_trip(Duration::from_millis(100));
    let offer_count = Arc::new(AtomicUsize::new(0));
    network.set_behavior(move |request| match request {
        Request::OfferTransaction if offer_count.fetch_add(1, Ordering::Relaxed) < 8 => Reaction::Ignore,
        _ => Reaction::Answer,
    });
    let report = network.open_client().send(&[7; 16 * 1024], TIMEOUT).await.unwrap();
    assert!(report.accepted_peer_count > 4 && report.elapsed < TIMEOUT, "K42: {report:?}");
}
