//! A returning phone's wait for admission.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_client::{Client, PeerOutcome, UndecidedReason};
use superblock_wire::transport::datagram::{Admission, DatagramRequest, Probe};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Returns a network that is 40 blocks ahead of the client, with empty records.
async fn create_returning_phone() -> (TestNetwork, Client) {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    network.set_prover(&build_main_prover(TIP_HEIGHT + 40));
    for peer in &network.peers {
        peer.datagrams.lock().unwrap().clear();
        peer.handshakes.lock().unwrap().clear();
    }
    (network, client)
}

/// Makes the peers answer "busy" to the next `busy_count` probes.
fn refuse_probes(network: &TestNetwork, busy_count: usize) {
    let probe_count = Arc::new(AtomicUsize::new(0));
    for peer in &network.peers {
        let probe_count = probe_count.clone();
        peer.set_datagram_filter(move |request, reply| {
            let is_busy = matches!(request, DatagramRequest::Probe(_))
                && probe_count.fetch_add(1, Ordering::Relaxed) < busy_count;
            Some(if is_busy { Admission::Busy.encode().to_vec() } else { reply })
        });
    }
}

fn count_handshakes(network: &TestNetwork) -> usize {
    network.peers.iter().map(|peer| peer.handshakes.lock().unwrap().len()).sum()
}

/// Returns the numbers of first, repeated and explicit probes.
fn count_probes(network: &TestNetwork) -> [usize; 3] {
    let datagrams = network.list_datagrams();
    [Probe::First, Probe::Repeated, Probe::Explicit]
        .map(|probe| datagrams.iter().filter(|datagram| **datagram == DatagramRequest::Probe(probe)).count())
}

#[tokio::test(start_paused = true)]
async fn seven_busy_peers_are_still_asked_after_the_eighth_admits() {
    let (network, client) = create_returning_phone().await;
    refuse_probes(&network, 8);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT + 40);
    assert_eq!(report.peers.iter().filter(|peer| peer.outcome == PeerOutcome::Agreed).count(), 8);
    // The first probe, one round of probes, the connect and the update, with no wait.
    assert_eq!((report.elapsed, report.round_trip_count, count_handshakes(&network)), (Duration::ZERO, 4, 1));
    assert_eq!(count_probes(&network), [1, 8, 0]);
    for peer in &network.peers {
        let datagrams = peer.datagrams.lock().unwrap();
        let claim_count =
            datagrams.iter().filter(|datagram| matches!(datagram, DatagramRequest::Claim(_))).count();
        assert!(matches!(datagrams[0], DatagramRequest::Probe(_)), "{datagrams:?}");
        assert_eq!(claim_count + peer.handshakes.lock().unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn busy_peers_cause_no_refusal_while_another_answers_no_probe() {
    let (network, client) = create_returning_phone().await;
    refuse_probes(&network, usize::MAX);
    network.peers[3].set_datagram_filter(|_, _| None);
    assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT + 40);
}

#[tokio::test(start_paused = true)]
async fn busy_peers_get_only_a_few_probes_before_the_refusal() {
    let (network, client) = create_returning_phone().await;
    refuse_probes(&network, usize::MAX);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result, Err(UndecidedReason::Overloaded));
    // Four rounds of 26 s in all, each shortened by up to a quarter. The last ends with its replies.
    let expected_duration = Duration::from_millis(19_500)..Duration::from_millis(26_010);
    assert!(expected_duration.contains(&report.elapsed), "{:?}", report.elapsed);
    // A real node answers no repeated probe while it is busy, so the last round must be explicit.
    assert_eq!(count_probes(&network), [1, 4 * 8, 8]);
    assert_eq!(network.list_datagrams().len(), 1 + 5 * 8);
    assert_eq!((count_handshakes(&network), network.count_open_connections()), (0, 0));
    refuse_probes(&network, 0);
    assert_eq!(expect_verified(&client).await.previous_tip.unwrap().height, TIP_HEIGHT);
}

#[tokio::test(start_paused = true)]
async fn suspension_during_the_admission_does_not_use_up_the_deadline() {
    for suspended_seconds in [TIMEOUT.as_secs() - 1, TIMEOUT.as_secs() + 1, 3600] {
        let (network, client) = create_returning_phone().await;
        refuse_probes(&network, 9);
        let (verified, ()) = tokio::join!(expect_verified(&client), async {
            sleep(Duration::from_millis(1)).await;
            assert_eq!(count_handshakes(&network), 0);
            network.clock.suspend_for(suspended_seconds);
        });
        assert_eq!(verified.tip.height, TIP_HEIGHT + 40);
    }
}

#[tokio::test(start_paused = true)]
async fn cancellation_during_the_admission_closes_the_stream_and_stops_the_probes() {
    let (network, client) = create_returning_phone().await;
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    let mut call = Box::pin(client.sync(TIMEOUT));
    timeout(Duration::from_millis(10), &mut call).await.unwrap_err();
    assert_eq!(network.count_open_connections(), 1);
    drop(call);
    sleep(TIMEOUT).await;
    assert_eq!((network.count_open_connections(), network.list_datagrams().len()), (0, 1));
    assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT + 40);
}
