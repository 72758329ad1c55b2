//! A follower's watched payments, and what following costs.

use std::{sync::Arc, time::Duration};

use superblock_chain::{ChainView, Hash};
use superblock_client::{Follower, PaymentEventKind, PaymentStatus};
use superblock_wire::{
    Request,
    datagram::{DatagramReply, DatagramRequest, SignedClaim},
};
use tokio::time::{Instant, timeout};

use crate::{blocks::read_block, payment::set_inclusion_proof, support::*};

const INTERVAL: Duration = Duration::from_secs(5);
const MINUTE: Duration = Duration::from_secs(60);

/// Returns the events with their heights, and the only payment's status and confirmations.
async fn wait_for_payment(
    follower: &mut Follower<'_>,
) -> (Vec<(PaymentEventKind, u64)>, PaymentStatus, Option<u64>) {
    let update = follower.wait_for_payments().await.unwrap();
    let [payment] = update.payments[..] else { panic!("{update:?}") };
    let events = update.events.iter().map(|event| (event.kind, event.block.height)).collect();
    (events, payment.status, payment.confirmation.map(|found| found.confirmation_count))
}

/// Returns the number of updates.
async fn follow_for(follower: &mut Follower<'_>, duration: Duration) -> usize {
    let (end, mut update_count) = (Instant::now() + duration, 0);
    while let Ok(update) = tokio::time::timeout_at(end, follower.wait_for_payments()).await {
        update_count += usize::from(update.is_ok());
    }
    update_count
}

fn count_id_requests(network: &TestNetwork) -> usize {
    network.count_requests(|request| matches!(request, Request::Inclusion { .. }))
}

#[tokio::test(start_paused = true)]
async fn payment_is_confirmed_reorged_and_confirmed_again() {
    use PaymentEventKind as Kind;
    use PaymentStatus::*;
    let (network, transaction) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 1));
    let mut follower = Arc::new(network.open_client()).follow_shared(INTERVAL, TIMEOUT);
    follower.get_watchlist().watch_payment(transaction.compute_id(), None);
    assert_eq!(wait_for_payment(&mut follower).await, (vec![], NotFound, None));
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    let event = (Kind::Confirmed, TIP_HEIGHT + 1);
    assert_eq!(wait_for_payment(&mut follower).await, (vec![event], Confirmed, Some(1)));

    network.set_behavior(|_| Reaction::Disconnect);
    assert_eq!(wait_for_payment(&mut follower).await, (vec![], Unknown, None));
    network.set_behavior(|_| Reaction::Answer);
    let mut fork = build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 2);
    network.set_prover(&build_prover(fork.clone()));
    assert_eq!(
        wait_for_payment(&mut follower).await,
        (vec![(Kind::Reorged, TIP_HEIGHT + 1)], NotFound, None)
    );

    fork.mine_block(fork.read_tip().unwrap().header.timestamp + 60, vec![transaction]);
    network.set_prover(&build_prover(fork.clone()));
    let event = (Kind::Confirmed, TIP_HEIGHT + 3);
    assert_eq!(wait_for_payment(&mut follower).await, (vec![event], Confirmed, Some(1)));
    let request_count = count_id_requests(&network);
    for confirmation_count in [6, 100, 101, 900] {
        extend_chain(&mut fork, "fork", TIP_HEIGHT + 2 + confirmation_count);
        network
            .clock
            .offset_seconds
            .store(60 * confirmation_count as i64, std::sync::atomic::Ordering::Relaxed);
        network.set_prover(&build_prover(fork.clone()));
        assert_eq!(wait_for_payment(&mut follower).await, (vec![], Confirmed, Some(confirmation_count)));
    }
    assert_eq!(count_id_requests(&network), request_count);
}

#[tokio::test(start_paused = true)]
async fn payment_above_the_tip_of_a_shorter_and_heavier_chain_is_reorged() {
    use PaymentEventKind as Kind;
    let (confirmed, reorged) = ((Kind::Confirmed, TIP_HEIGHT + 18), (Kind::Reorged, TIP_HEIGHT + 19));
    for (branch, expected_events, expected_status) in [
        ("hard", vec![reorged], PaymentStatus::NotFound),
        ("easy", vec![reorged, confirmed], PaymentStatus::Confirmed),
    ] {
        let (network, [easy_chain, mut hard_chain]) =
            (TestNetwork::new(8), build_longer_and_heavier_chains());
        network.set_prover(&build_prover(easy_chain));
        let mut follower = Arc::new(network.open_client()).follow_shared(INTERVAL, TIMEOUT);
        follower.get_watchlist().watch_payment(build_transaction("easy", 19).compute_id(), None);
        assert_eq!(wait_for_payment(&mut follower).await.1, PaymentStatus::Confirmed);
        let timestamp = hard_chain.read_tip().unwrap().header.timestamp + 60;
        hard_chain.mine_block(timestamp, vec![build_transaction(branch, 19)]);
        network.set_prover(&build_prover(hard_chain));
        let (events, status, _) = wait_for_payment(&mut follower).await;
        assert_eq!((events, status), (expected_events, expected_status));
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_wallet_learns_of_a_reorg_that_it_missed() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", 1001).compute_id());
    let client = network.open_client();
    let moved = vec![(PaymentEventKind::Reorged, 1005), (PaymentEventKind::Confirmed, 1001)];
    for (block, expected_events, expected_request_count) in [
        (read_block(&build_branch("main", 1001, 1001), 1001), vec![], 0),
        (read_block(&build_branch("orphan", 1000, 1005), 1005), moved, 1),
    ] {
        let mut follower = client.follow(INTERVAL, TIMEOUT);
        follower.get_watchlist().watch_payment(id, Some(block));
        assert_eq!(
            wait_for_payment(&mut follower).await,
            (expected_events, PaymentStatus::Confirmed, Some(2000))
        );
        assert_eq!(count_id_requests(&network), expected_request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_that_is_watched_during_a_wait_gets_an_update_at_once() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT).compute_id());
    let client = network.open_client();
    let mut follower = client.follow(MINUTE, TIMEOUT);
    let watchlist = follower.get_watchlist();
    watchlist.watch_payment(Hash::ZERO, None);
    assert_eq!(wait_for_payment(&mut follower).await.1, PaymentStatus::NotFound);
    let (update, ()) = tokio::join!(timeout(INTERVAL, wait_for_payment(&mut follower)), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        watchlist.unwatch_payment(&Hash::ZERO);
        watchlist.watch_payment(id, None);
    });
    assert_eq!(update.unwrap().2, Some(1));
}

#[tokio::test(start_paused = true)]
async fn seven_peers_only_delay_a_confirmation() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 1).compute_id());
    network.peers[1..].iter().for_each(|peer| set_inclusion_proof(peer, None));
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    follower.get_watchlist().watch_payment(id, None);
    assert_eq!(wait_for_payment(&mut follower).await.1, PaymentStatus::NotFound);
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    let confirmation = async { while wait_for_payment(&mut follower).await.1 != PaymentStatus::Confirmed {} };
    timeout(60 * MINUTE, confirmation).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn idle_follower_polls_one_peer_without_stripes_and_finds_a_block_within_an_interval() {
    for build_options in TRANSPORTS {
        let network = TestNetwork::new(8);
        let client = network.open_with_options(build_options(&network));
        let mut follower = client.follow(INTERVAL, TIMEOUT);
        assert!(follower.wait_for_update().await.unwrap().result.is_ok());
        let (datagram_count, connection_count) =
            (network.list_datagrams().len(), network.count_connections());
        network.peers.iter().for_each(|peer| peer.datagrams.lock().unwrap().clear());
        assert_eq!(follow_for(&mut follower, 10 * MINUTE).await, 0);
        let datagrams = network.list_datagrams();
        assert!(datagrams.iter().all(|request| matches!(
            request,
            DatagramRequest::Claim { stripe: None, .. } | DatagramRequest::Hello { .. }
        )));
        let request_count = datagrams.len() as u64 + network.count_connections() - connection_count;
        assert!((190..250).contains(&request_count), "{request_count} after {datagram_count}");
        network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
        let report = timeout(INTERVAL, follower.wait_for_update()).await.unwrap().unwrap();
        assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn false_polls_give_no_tip_and_few_syncs() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());
    let (prover, key_pair) = (build_main_prover(TIP_HEIGHT + 1), network.peers[1].key_pair.clone());
    let claim = superblock_responder::build_claim(&prover, true);
    let forged =
        SignedClaim::sign_batch(&Hash::ZERO, &key_pair, claim, Default::default(), &[[0; 16]]).remove(0);
    network.peers[0].set_datagram_filter(move |_, reply| match DatagramReply::decode(&reply)? {
        DatagramReply::Claim { tag, cookie, .. } => {
            Some(DatagramReply::Claim { tag, signed: forged.clone(), cookie, stripe: None }.encode())
        }
        _ => None,
    });
    assert_eq!(follow_for(&mut follower, 60 * MINUTE).await, 0);
    // Each sync falls back to one connection to that peer. Without the penalty there are about 140.
    assert!(network.count_connections() < 85, "{}", network.count_connections());
}

#[tokio::test(start_paused = true)]
async fn offline_follower_backs_off_and_recovers_within_an_interval() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert!(follower.wait_for_update().await.unwrap().result.is_ok());
    network.set_behavior(|_| Reaction::Ignore);
    let (start, report) = (Instant::now(), follower.wait_for_update().await.unwrap());
    // The sync starts after three polls and the last one's timeout.
    assert!(
        report.result.is_err() && start.elapsed() - report.elapsed <= 3 * INTERVAL + Duration::from_secs(2)
    );
    assert!(
        start.elapsed() <= 3 * INTERVAL + Duration::from_secs(2 + 20),
        "{:?} {report:?}",
        start.elapsed()
    );
    assert_eq!(follow_for(&mut follower, 20 * MINUTE).await, 4);
    network.set_behavior(|_| Reaction::Answer);
    assert!(timeout(INTERVAL, follower.wait_for_update()).await.unwrap().unwrap().result.is_ok());
}
