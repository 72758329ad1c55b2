//! What a follower's poll passes to the sync that it starts.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use superblock_client::ClientOptions;
use superblock_responder::TipSource;
use superblock_wire::{KnownTip, Request, datagram::DatagramRequest};
use tokio::time::timeout;

use crate::support::*;

const INTERVAL: Duration = Duration::from_secs(5);

#[tokio::test(start_paused = true)]
async fn polled_claim_stands_in_the_sync_that_it_starts() {
    for build_options in TRANSPORTS {
        assert_poll_blocks_fork(build_options, |peer| peer.set_prover(&build_main_prover(TIP_HEIGHT + 100)))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn polled_known_tip_stands_in_the_sync_that_it_starts() {
    for build_options in TRANSPORTS {
        assert_poll_blocks_fork(build_options, |peer| {
            let work = build_main_prover(TIP_HEIGHT + 100).tip().work;
            peer.set_prover(&build_main_prover(TIP_HEIGHT + 1));
            peer.is_ready.store(false, Ordering::Relaxed);
            peer.known_tips.lock().unwrap().push(KnownTip { work, ancestor: None });
        })
        .await;
    }
}

/// `advance_peer` makes the polled peer know of more work than the fork of the others has.
async fn assert_poll_blocks_fork(
    build_options: fn(&TestNetwork) -> ClientOptions,
    advance_peer: fn(&MockPeer),
) {
    let network = TestNetwork::new(8);
    network.set_prover(&build_prover(build_branch("fork", 2000, 2200)));
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT));
    let client = network.open_with_options(build_options(&network));
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());

    // Only `peers[0]` is polled. It answers once.
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 40)));
    advance_peer(&network.peers[0]);
    let has_answered = AtomicBool::new(false);
    network.peers[0].set_behavior(move |request| {
        match has_answered.fetch_or(*request == Request::Claim, Ordering::Relaxed) {
            true => Reaction::Ignore,
            false => Reaction::Answer,
        }
    });
    let report = follower.wait_for_update().await.unwrap();
    let result = report.result.map(|verified| verified.tip.height).map_err(|reason| reason.get_code());
    assert_eq!(result, Err("silent_higher_claim"));
    assert_eq!(report.stalled_peers, network.network_file.peers[..1]);
}

#[tokio::test(start_paused = true)]
async fn peer_that_returns_unready_is_still_polled() {
    let network = TestNetwork::new(1);
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());
    network.set_behavior(|_| Reaction::Ignore);
    assert!(follower.wait_for_update().await.unwrap().result.is_err());
    network.peers[0].is_ready.store(false, Ordering::Relaxed);
    network.set_behavior(|_| Reaction::Answer);
    assert_eq!(follower.wait_for_update().await.unwrap().result.unwrap_err().get_code(), "no_ready_peer");
    network.peers[0].is_ready.store(true, Ordering::Relaxed);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());

    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    let report =
        timeout(INTERVAL, follower.wait_for_update()).await.expect("the peer is not polled").unwrap();
    assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT + 1);
}

#[tokio::test(start_paused = true)]
async fn polled_claim_that_waits_in_a_socket_stands_after_an_interruption() {
    // Without a suspension, the network changes.
    for suspension_seconds in [Some(6), Some(120), None] {
        let network = TestNetwork::new(8);
        network.set_prover(&build_prover(build_branch("fork", 2000, 2200)));
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT));
        network.disable_relays();
        let client = std::sync::Arc::new(network.open_client());
        let mut follower = client.follow(INTERVAL, TIMEOUT);
        assert!(follower.wait_for_update().await.unwrap().result.is_ok());

        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 40)));
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 100));
        let has_answered = AtomicBool::new(false);
        network.peers[0].set_behavior(move |_| match has_answered.swap(true, Ordering::Relaxed) {
            true => Reaction::Ignore,
            false => Reaction::Answer,
        });
        let (shared_client, clock) = (std::sync::Arc::downgrade(&client), network.clock.clone());
        network.peers[0].set_datagram_filter(move |_, reply| {
            match suspension_seconds {
                Some(seconds) => clock.suspend_for(seconds),
                None => shared_client.upgrade()?.notify_network_change(),
            }
            Some(reply)
        });
        let report = follower.wait_for_update().await.unwrap();
        assert_eq!(report.stalled_peers, network.network_file.peers[..1], "{suspension_seconds:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn claim_that_only_a_poll_gets_is_forwarded_to_the_monitors() {
    for build_options in TRANSPORTS {
        let network = TestNetwork::new(8).with_monitors(3);
        network.peers[1..8]
            .iter()
            .for_each(|peer| peer.set_prover(&build_prover(build_branch("fork", 2000, 2200))));
        let client = network.open_with_options(build_options(&network));
        let mut follower = client.follow(INTERVAL, TIMEOUT);
        assert!(follower.wait_for_update().await.unwrap().result.is_ok());

        // Only `peers[0]` is polled. It answers once.
        network.set_prover(&build_main_prover(TIP_HEIGHT));
        let (liar, address) = (&network.peers[0], &network.network_file.peers[0]);
        liar.set_prover(&build_main_prover(TIP_HEIGHT + 100));
        let has_answered = AtomicBool::new(false);
        liar.set_behavior(move |_| {
            if has_answered.swap(true, Ordering::Relaxed) { Reaction::Ignore } else { Reaction::Answer }
        });
        assert_eq!(follower.wait_for_update().await.unwrap().stalled_peers, std::slice::from_ref(address));
        for monitor in network.get_monitors() {
            let complaint = monitor.complaints.lock().unwrap().pop().unwrap();
            let claim =
                complaint.verify(&liar.get_genesis_hash(), &address.key, &address.signing_key.unwrap());
            assert_eq!(claim.unwrap().0.tip.header.height, TIP_HEIGHT + 100);
            assert!(complaint.seed.challenges.contains(&monitor.build_attestation().unwrap().challenge));
        }
    }
}

/// Returns the claim requests that each machine gets from a follower in the 45 s after each of 10 syncs.
async fn count_polls(network: &TestNetwork) -> Vec<usize> {
    let mut counts = vec![0; network.peers.len()];
    for _ in 0..10 {
        let mut follower = network.open_client().follow(Duration::from_secs(1), TIMEOUT);
        assert!(follower.wait_for_update().await.unwrap().result.is_ok());
        network.peers.iter().for_each(|peer| peer.datagrams.lock().unwrap().clear());
        timeout(Duration::from_secs(45), follower.wait_for_update()).await.unwrap_err();
        for (count, peer) in counts.iter_mut().zip(&network.peers) {
            let datagrams = peer.datagrams.lock().unwrap();
            *count +=
                datagrams.iter().filter(|request| matches!(request, DatagramRequest::Claim { .. })).count();
        }
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn polls_go_to_the_listed_entries_even_if_one_is_dead() {
    let mut network = TestNetwork::new(10);
    network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
    for is_dead in [false, true] {
        network.peers[9].set_behavior(move |_| if is_dead { Reaction::Ignore } else { Reaction::Answer });
        let counts = count_polls(&network).await;
        assert!(counts[..8] == [0; 8] && counts[8] > 100, "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stale_answer_of_an_entry_sends_only_one_poll_to_the_peers() {
    let mut network = TestNetwork::new(9);
    network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
    // One of the four machines behind the entry's address is stale.
    let (entry, claim_count) = (network.peers[8].clone(), std::sync::atomic::AtomicU64::new(0));
    let provers = [TIP_HEIGHT, TIP_HEIGHT - 1].map(build_main_prover);
    network.peers[8].set_datagram_filter(move |request, reply| {
        if matches!(request, DatagramRequest::Claim { .. }) {
            entry.set_prover(&provers[usize::from(claim_count.fetch_add(1, Ordering::Relaxed) % 4 == 0)]);
        }
        Some(reply)
    });
    let counts = count_polls(&network).await;
    assert!(3 * counts[..8].iter().sum::<usize>() < counts[8], "W96: {counts:?}");
}

#[tokio::test(start_paused = true)]
async fn follower_whose_entries_are_dead_polls_the_peers() {
    let mut network = TestNetwork::new(10);
    network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
    network.peers[8..].iter().for_each(|entry| entry.set_behavior(|_| Reaction::Ignore));
    let counts = count_polls(&network).await;
    assert!(counts[..8].iter().sum::<usize>() > 300 && counts[8] + counts[9] <= 20, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn polls_do_not_concentrate_on_the_only_peer_with_the_winner_of_a_short_fork() {
    let network = TestNetwork::new(8);
    network.peers[0].set_prover(&build_prover(build_branch("sibling", TIP_HEIGHT - 1, TIP_HEIGHT + 1)));
    let counts = count_polls(&network).await;
    assert!(4 * counts[0] < counts.iter().sum(), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn only_entry_is_still_polled_after_a_refusal_or_a_false_poll() {
    for is_refused in [false, true] {
        let mut network = TestNetwork::new(9);
        network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
        let mut follower = network.open_client().follow(INTERVAL, TIMEOUT);
        assert!(follower.wait_for_update().await.unwrap().result.is_ok());
        let entry = network.peers[8].clone();
        entry.set_prover(&build_main_prover(TIP_HEIGHT + 1));
        network.peers[8].set_datagram_filter(move |request, reply| {
            if matches!(request, DatagramRequest::Claim { .. }) {
                entry.set_prover(&build_main_prover(TIP_HEIGHT));
            }
            Some(reply)
        });
        network.peers.iter().for_each(|peer| peer.is_ready.store(!is_refused, Ordering::Relaxed));
        assert_eq!(timeout(4 * INTERVAL, follower.wait_for_update()).await.is_ok(), is_refused);
        network.peers[8].set_datagram_filter(|_, reply| Some(reply));
        network.peers.iter().for_each(|peer| peer.is_ready.store(true, Ordering::Relaxed));
        for height in TIP_HEIGHT + 1..TIP_HEIGHT + 5 {
            network.set_prover(&build_main_prover(height));
            let report = timeout(2 * INTERVAL, follower.wait_for_update()).await.expect("W82").unwrap();
            assert_eq!(report.result.unwrap().tip.height, height);
        }
    }
}
