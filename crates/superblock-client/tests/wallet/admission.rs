//! A returning phone's wait for admission.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_client::{Client, PeerOutcome, UndecidedReason};
use superblock_wire::transport::datagram::{Admission, DatagramRequest};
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

#[tokio::test(start_paused = true)]
async fn seven_busy_peers_are_still_asked_after_the_eighth_admits() {
    let (network, client) = create_returning_phone().await;
    refuse_probes(&network, 7);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT + 40);
    assert_eq!(report.peers.iter().filter(|peer| peer.outcome == PeerOutcome::Agreed).count(), 8);
    assert!((Duration::from_secs(1)..TIMEOUT / 2).contains(&report.elapsed), "{:?}", report.elapsed);
    assert_eq!((report.round_trip_count, count_handshakes(&network)), (7 + 3, 1));
    let mut repeated_count = 0;
    for peer in &network.peers {
        let datagrams = peer.datagrams.lock().unwrap();
        let [DatagramRequest::Probe(probe), claims @ ..] = &datagrams[..] else { panic!("{datagrams:?}") };
        assert_eq!(claims.len() + peer.handshakes.lock().unwrap().len(), 1);
        repeated_count += usize::from(probe.is_repeated);
    }
    assert_eq!(repeated_count, 7);
}

#[tokio::test(start_paused = true)]
async fn busy_peers_get_only_a_few_probes_until_the_deadline() {
    let (network, client) = create_returning_phone().await;
    refuse_probes(&network, usize::MAX);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!((report.result, report.elapsed), (Err(UndecidedReason::Deadline), TIMEOUT));
    let datagrams = network.list_datagrams();
    assert!((8..32).contains(&datagrams.len()), "{}", datagrams.len());
    assert!(datagrams.iter().all(|datagram| matches!(datagram, DatagramRequest::Probe(_))));
    assert_eq!((count_handshakes(&network), network.count_open_connections()), (0, 0));
    refuse_probes(&network, 0);
    assert_eq!(expect_verified(&client).await.previous_tip.unwrap().height, TIP_HEIGHT);
}

#[tokio::test(start_paused = true)]
async fn suspension_during_the_admission_does_not_use_up_the_deadline() {
    for suspended_seconds in [TIMEOUT.as_secs() - 1, TIMEOUT.as_secs() + 1, 3600] {
        let (network, client) = create_returning_phone().await;
        refuse_probes(&network, 5);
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
