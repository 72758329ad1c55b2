//! Only peers on the verified tip can make a payment `not_found`.

use std::time::Duration;

use superblock_client::{Follower, PaymentStatus};

use crate::{
    payment::{set_inclusion_proof, set_inclusion_reaction},
    support::*,
};

const INTERVAL: Duration = Duration::from_secs(5);

async fn wait_for_confirmation(follower: &mut Follower<'_>) {
    let confirmation = async {
        while follower.wait_for_payments().await.unwrap().payments[0].status != PaymentStatus::Confirmed {}
    };
    tokio::time::timeout(Duration::from_secs(3600), confirmation)
        .await
        .expect("no peer with the proof is sampled");
}

/// `peers[0]` has the heaviest chain, and the other seven a lighter fork.
fn create_forked_network() -> TestNetwork {
    let (network, fork) = (TestNetwork::new(8), build_prover(build_branch("fork", 2000, 2200)));
    network.peers[1..].iter().for_each(|peer| peer.set_prover(&fork));
    network
}

#[tokio::test(start_paused = true)]
async fn denials_for_a_fork_or_an_ancestor_leave_a_payment_unknown() {
    let lagging = TestNetwork::new(8);
    lagging.peers[1..].iter().for_each(|peer| peer.set_prover(&build_main_prover(TIP_HEIGHT - 2)));
    for network in [create_forked_network(), lagging] {
        set_inclusion_reaction(&network.peers[0], || Reaction::Disconnect);
        let id = build_transaction("main", TIP_HEIGHT).compute_id();
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert_eq!((report.get_status(), report.answered_peer_count), (PaymentStatus::Unknown, 7));
        assert_eq!(report.sync.result.unwrap().tip.height, TIP_HEIGHT);
    }
}

#[tokio::test(start_paused = true)]
async fn follower_asks_the_only_peer_on_the_verified_tip() {
    let network = create_forked_network();
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    for height in TIP_HEIGHT + 1..TIP_HEIGHT + 20 {
        let id = build_transaction("main", height).compute_id();
        follower.get_watchlist().watch_payment(id, None);
        for expected in [PaymentStatus::NotFound, PaymentStatus::Confirmed] {
            assert_eq!(follower.wait_for_payments().await.unwrap().payments[0].status, expected);
            network.peers[0].set_prover(&build_main_prover(height));
        }
        follower.get_watchlist().unwatch_payment(&id);
    }
}

#[tokio::test(start_paused = true)]
async fn sample_of_peers_cannot_deny_a_pending_payment() {
    let (network, transaction) = (TestNetwork::new(8), build_transaction("pooled", 1));
    network.peers[0].transactions.lock().unwrap().push(transaction.clone());
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    follower.get_watchlist().watch_payment(transaction.compute_id(), None);
    for height in TIP_HEIGHT..TIP_HEIGHT + 20 {
        network.set_prover(&build_main_prover(height));
        assert_eq!(follower.wait_for_payments().await.unwrap().payments[0].status, PaymentStatus::Pending);
    }
}

#[tokio::test(start_paused = true)]
async fn follower_samples_a_peer_that_was_slow_once() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 1).compute_id());
    network.peers[1..].iter().for_each(|peer| set_inclusion_proof(peer, None));
    set_inclusion_reaction(&network.peers[0], || Reaction::AnswerAfter(Duration::from_secs(4)));
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    follower.get_watchlist().watch_payment(id, None);
    assert_eq!(follower.wait_for_payments().await.unwrap().payments[0].status, PaymentStatus::NotFound);
    set_inclusion_reaction(&network.peers[0], || Reaction::Answer);
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    wait_for_confirmation(&mut follower).await;
}

/// Returns one key with two machines: a near one that lags by five blocks, and a distant one.
fn create_lagging_replica() -> TestNetwork {
    let mut network = TestNetwork::new(1);
    network.add_replica(0);
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 5));
    *network.peers[1].round_trip.lock().unwrap() = Duration::from_millis(800);
    network
}

#[tokio::test(start_paused = true)]
async fn machine_with_the_verified_tip_answers_instead_of_a_nearer_lagging_one() {
    let (network, id) = (create_lagging_replica(), build_transaction("main", TIP_HEIGHT).compute_id());
    for _ in 0..8 {
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.get_status(), PaymentStatus::Confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn lagging_machine_proves_an_older_payment_if_the_other_one_fails() {
    for react in [|| Reaction::Ignore, || Reaction::Disconnect] {
        let (network, id) = (create_lagging_replica(), build_transaction("main", 1000).compute_id());
        set_inclusion_reaction(&network.peers[1], react);
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.get_status(), PaymentStatus::Confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn three_peers_on_the_verified_tip_cannot_hide_what_lagging_ones_prove() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 1).compute_id());
    network.peers[..3].iter().for_each(|peer| set_inclusion_proof(peer, None));
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    follower.get_watchlist().watch_payment(id, None);
    assert_eq!(follower.wait_for_payments().await.unwrap().payments[0].status, PaymentStatus::NotFound);
    network.set_prover(&build_main_prover(TIP_HEIGHT + 9));
    network.peers[..3].iter().for_each(|peer| peer.set_prover(&build_main_prover(TIP_HEIGHT + 10)));
    wait_for_confirmation(&mut follower).await;
}

#[tokio::test(start_paused = true)]
async fn seven_denying_peers_hide_no_mined_payment_from_any_update() {
    let network = TestNetwork::new(8);
    network.peers[1..].iter().for_each(|peer| set_inclusion_proof(peer, None));
    let mut follower = network.open_client().follow(INTERVAL, TIMEOUT);
    for height in TIP_HEIGHT + 1..TIP_HEIGHT + 20 {
        let id = build_transaction("main", height).compute_id();
        follower.get_watchlist().watch_payment(id, None);
        for expected in [PaymentStatus::NotFound, PaymentStatus::Confirmed] {
            assert_eq!(follower.wait_for_payments().await.unwrap().payments[0].status, expected, "W68");
            network.set_prover(&build_main_prover(height));
        }
        follower.get_watchlist().unwatch_payment(&id);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W68")]
async fn mined_payment_that_every_peer_denies_is_not_reported_as_not_found() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", 1000).compute_id());
    network.peers.iter().for_each(|peer| set_inclusion_proof(peer, None));
    let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
    assert_ne!(report.get_status(), PaymentStatus::NotFound, "W68");
}

/// The entry's first machine has no TCP. The second has left the lighter side, whose tip it still serves.
#[tokio::test(start_paused = true)]
async fn entry_machine_that_answers_a_query_for_an_earlier_tip_is_asked_for_its_own() {
    let fork = build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70));
    let id = build_transaction("fork", TIP_HEIGHT - 100).compute_id();
    for monitor_count in [0, 3].repeat(12) {
        let mut network = TestNetwork::new(9);
        network.add_replica(8);
        network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
        let network = network.with_monitors(monitor_count);
        network.set_round_trip(Duration::from_millis(100));
        network.set_prover(&fork);
        set_inclusion_reaction(&network.peers[8], || Reaction::Disconnect);
        let heavier = &network.peers[9];
        heavier.set_prover(&build_main_prover(TIP_HEIGHT));
        heavier.retained_provers.lock().unwrap().push(fork.clone());
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.sync.result.map(|verified| verified.tip.height), Ok(TIP_HEIGHT), "T102");
    }
}

/// Only `peers[0]` has the proof. It ignores the first searches, and answers the later ones after 4 s.
#[tokio::test(start_paused = true)]
async fn follower_waits_only_once_a_minute_for_a_peer_that_leaves_its_payment_unknown() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 5).compute_id());
    network.peers[1..].iter().for_each(|peer| set_inclusion_proof(peer, None));
    set_inclusion_reaction(&network.peers[0], || Reaction::Ignore);
    let mut follower = network.open_client().follow(Duration::from_secs(1), TIMEOUT);
    follower.get_watchlist().watch_payment(id, None);
    for height in TIP_HEIGHT + 1..=TIP_HEIGHT + 5 {
        let update = follower.wait_for_payments().await.unwrap();
        assert_eq!(update.payments[0].status, PaymentStatus::Unknown);
        let elapsed = update.sync.elapsed;
        assert!(height == TIP_HEIGHT + 1 || elapsed < Duration::from_secs(1), "W88: {elapsed:?} at {height}");
        network.set_prover(&build_main_prover(height));
    }
    set_inclusion_reaction(&network.peers[0], || Reaction::AnswerAfter(Duration::from_secs(4)));
    let start_time = tokio::time::Instant::now();
    wait_for_confirmation(&mut follower).await;
    assert!(start_time.elapsed() < Duration::from_secs(80), "{:?}", start_time.elapsed());
}
