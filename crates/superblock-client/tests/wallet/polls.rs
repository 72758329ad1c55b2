//! What a follower's poll passes to the sync that it starts.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use superblock_client::ClientOptions;
use superblock_responder::TipSource;
use superblock_wire::{KnownTip, Request};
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
