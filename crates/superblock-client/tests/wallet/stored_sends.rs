//! The state of a send, from its first attempt until it is stable. Each step opens the state file anew.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_chain::ChainView;
use superblock_client::{
    Client, ClientError, Phase, SendRefusal, SendStatus, SentPayment, compute_transaction_id,
};
use superblock_proof::Prover;
use superblock_wire::Request;
use tokio::time::{sleep, timeout};

use crate::{
    send::{count_holders, set_receipt},
    support::*,
};

const PAYMENT: &[u8] = b"pay 5 to the bakery";
const MINUTE: Duration = Duration::from_secs(60);

pub async fn sync_sends(network: &TestNetwork) -> Vec<SentPayment> {
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!((report.result.err(), report.save_error), (None, None));
    report.sends
}

/// Returns the only send's status, confirmations and stability after a sync.
pub async fn sync_send(network: &TestNetwork) -> (SendStatus, Option<u64>, bool) {
    let [send] = sync_sends(network).await[..] else { panic!("expected one send") };
    (send.status, send.confirmation_count, send.is_stable)
}

pub fn clear_pools(network: &TestNetwork) {
    network.peers.iter().for_each(|peer| peer.transactions.lock().unwrap().clear());
}

pub fn withhold_receipts(network: &TestNetwork) {
    network.set_behavior(|request| match request {
        Request::OfferTransaction => Reaction::Ignore,
        _ => Reaction::Answer,
    });
}

#[tokio::test(start_paused = true)]
async fn send_is_not_sent_only_if_no_peer_can_have_it() {
    let mut results = Vec::new();
    for milliseconds in (0..500).step_by(25) {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(100));
        let report = send_first_attempt(&network.open_client(), PAYMENT, Duration::from_millis(milliseconds))
            .await
            .unwrap();
        sleep(MINUTE).await;
        let is_stored = !sync_sends(&network).await.is_empty();
        let json = serde_json::to_value(&report).unwrap();
        assert_eq!(json["retry_after_ms"].is_u64(), report.accepted_peer_count == 0);
        results.push((
            format!("{} {}", json["status"], json["payment_status"]),
            is_stored,
            count_holders(&network, PAYMENT),
        ));
    }
    results.dedup();
    let expected = [
        (r#""not_accepted" "not_sent""#, false, 0),
        (r#""unknown" "unknown""#, true, 8),
        (r#""accepted" "pending""#, true, 8),
    ];
    assert_eq!(results, expected.map(|(text, is_stored, count)| (text.to_owned(), is_stored, count)));
}

#[tokio::test(start_paused = true)]
async fn transaction_that_has_left_is_never_reported_as_not_sent() {
    let network = TestNetwork::new(8);
    withhold_receipts(&network);
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, SendStatus::Unknown);
    // The state's record of a send or a withdrawal outweighs the app's statement.
    for _ in 0..2 {
        let report = send_first_attempt(&network.open_client(), PAYMENT, Duration::ZERO).await.unwrap();
        assert_eq!(report.status, SendStatus::Unknown);
        network.open_client().withdraw_send(report.id).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_leaves_before_the_transaction_is_saved() {
    let network = TestNetwork::new(8);
    fs::create_dir(network.get_state_path().with_added_extension("tmp")).unwrap();
    let client = network.open_client();
    let report = client.send(PAYMENT, TIMEOUT).await.unwrap();
    assert_eq!(
        (report.status, report.save_error.is_some(), network.count_connections()),
        (SendStatus::Unknown, true, 0)
    );
    let error = send_first_attempt(&client, PAYMENT, TIMEOUT).await.unwrap_err();
    assert!(matches!(error, ClientError::StateAccess { .. }), "{error}");
    sleep(MINUTE).await;
    let offer_count = network.count_requests(|request| *request == Request::OfferTransaction);
    assert_eq!((offer_count, client.list_sends().unwrap()), (0, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn cancelled_or_refused_send_is_resent_after_a_restart() {
    for is_cancelled in [true, false] {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(100));
        network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
        let limit = if is_cancelled { Duration::from_millis(50) } else { TIMEOUT };
        let result = timeout(limit, network.open_client().send(PAYMENT, TIMEOUT)).await;
        assert_eq!(
            result.ok().map(|report| report.unwrap().status),
            (!is_cancelled).then_some(SendStatus::Unknown)
        );
        clear_pools(&network);
        network.set_behavior(|_| Reaction::Answer);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(sync_send(&network).await, (SendStatus::Pending, None, false));
        assert_eq!(count_holders(&network, PAYMENT), 8);
    }
}

#[tokio::test(start_paused = true)]
async fn send_is_followed_through_a_shallow_and_a_deep_reorg() {
    use SendStatus::*;
    let (network, transaction) = (TestNetwork::new(8), build_transaction("main", TIP_HEIGHT + 1));
    assert_eq!(network.open_client().send(&transaction.0, TIMEOUT).await.unwrap().status, Pending);
    assert_eq!(sync_send(&network).await, (Pending, None, false));
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    clear_pools(&network);
    assert_eq!(sync_send(&network).await, (Confirmed, Some(1), false));

    let mut fork = build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 2);
    network.set_prover(&build_prover(fork.clone()));
    assert_eq!(sync_send(&network).await, (Orphaned, None, false));
    assert_eq!(count_holders(&network, &transaction.0), 8);
    assert_eq!(sync_send(&network).await, (Pending, None, false));

    fork.mine_block(fork.read_tip().unwrap().header.timestamp + 60, vec![transaction.clone()]);
    clear_pools(&network);
    for (depth, is_stable) in [(SUFFIX_LENGTH, false), (SUFFIX_LENGTH + 1, true)] {
        extend_chain(&mut fork, "fork", TIP_HEIGHT + 2 + depth);
        network.set_prover(&build_prover(fork.clone()));
        sleep(20 * MINUTE).await;
        assert_eq!(sync_send(&network).await, (Confirmed, Some(depth), is_stable));
    }
    assert_eq!((sync_sends(&network).await, count_holders(&network, &transaction.0)), (Vec::new(), 0));
    assert!(network.open_client().list_sends().unwrap()[0].is_stable);

    network.set_prover(&build_prover(build_branch("deep", TIP_HEIGHT, TIP_HEIGHT + 200)));
    assert_eq!(sync_send(&network).await, (Orphaned, None, false));
    assert_eq!(count_holders(&network, &transaction.0), 8);
}

#[tokio::test(start_paused = true)]
async fn follower_resends_with_backoff_until_the_app_withdraws() {
    let network = TestNetwork::new(8);
    let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
    let id = client.send(PAYMENT, TIMEOUT).await.unwrap().id;
    let mut follower = client.follow(Duration::from_secs(5), TIMEOUT);
    let mut count_copies_after = async |duration| {
        let follow = async { while follower.wait_for_update().await.is_ok() {} };
        timeout(duration, follow).await.unwrap_err();
        network.peers[0].transactions.lock().unwrap().len()
    };
    // After 0, 1, 3, 7, 15, 30 and 45 minutes.
    assert_eq!(count_copies_after(50 * MINUTE).await, 7);
    assert_eq!(client.withdraw_send(id).await.unwrap().unwrap().attempt_count, 7);
    assert_eq!(count_copies_after(30 * MINUTE).await, 7);
    assert_eq!((client.list_sends().unwrap(), client.withdraw_send(id).await.unwrap()), (Vec::new(), None));
}

#[tokio::test(start_paused = true)]
async fn resends_reach_a_slow_peer_behind_12_fast_ones_that_never_mine() {
    let network = TestNetwork::new(13);
    *network.peers[0].round_trip.lock().unwrap() = Duration::from_millis(1500);
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, SendStatus::Pending);
    assert!(network.peers[0].transactions.lock().unwrap().is_empty());
    for _ in 0..20 {
        network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
        sync_sends(&network).await;
    }
    assert!(!network.peers[0].transactions.lock().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn clients_on_one_file_lose_no_send_and_resend_them_together() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let (app, extension) = (network.open_client(), network.open_client());
    let (first, second, _) =
        tokio::join!(app.send(b"first", TIMEOUT), extension.send(b"second", TIMEOUT), expect_verified(&app));
    assert_eq!(
        [first.unwrap().id, second.unwrap().id],
        [&b"first"[..], b"second"].map(compute_transaction_id)
    );
    clear_pools(&network);
    sleep(Duration::from_secs(2)).await;
    let sends = sync_sends(&network).await;
    assert_eq!(
        sends.iter().map(|send| (send.status, send.attempt_count)).collect::<Vec<_>>(),
        [(SendStatus::Pending, 2); 2]
    );
    assert_eq!([count_holders(&network, b"first"), count_holders(&network, b"second")], [8, 8]);
}

#[tokio::test(start_paused = true)]
async fn deep_reorg_reaches_a_stable_send_although_a_suspension_interrupts_its_check() {
    let (network, height) = (TestNetwork::new(8), 1001);
    let _ = network.open_client().send(&build_transaction("main", height).0, TIMEOUT).await.unwrap();
    assert_eq!(sync_send(&network).await, (SendStatus::Confirmed, Some(2000), true));
    network.set_prover(&build_prover(build_branch("deep", 900, TIP_HEIGHT + 1000)));
    let (clock, has_suspended) = (network.clock.clone(), Arc::new(AtomicBool::new(false)));
    let shared_flag = has_suspended.clone();
    network.set_behavior(move |request| {
        let is_check = matches!(request, Request::Opening(opening) if opening.heights.contains(&height));
        clock.suspend_for(if is_check && !shared_flag.swap(true, Ordering::Relaxed) { 60 } else { 0 });
        Reaction::Answer
    });
    assert_eq!(sync_send(&network).await, (SendStatus::Orphaned, None, false));
    assert!(has_suspended.load(Ordering::Relaxed));
}

#[tokio::test(start_paused = true)]
async fn claim_that_a_resend_brings_prevents_a_lighter_fork() {
    // Half of the draws miss the honest peer.
    for _ in 0..16 {
        let network = TestNetwork::new(16);
        network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
        assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().accepted_peer_count, 0);
        clear_pools(&network);
        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 50)));
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 200));
        network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
        let height = expect_verified(&network.open_client()).await.tip.height;
        assert!(
            !network.peers[0].transactions.lock().unwrap().is_empty(),
            "the resend missed the honest peer"
        );
        assert_eq!(height, TIP_HEIGHT + 200);
    }
}

#[tokio::test(start_paused = true)]
async fn known_tip_of_a_peer_that_a_resend_reaches_prevents_a_lighter_fork() {
    // Half of the draws miss the honest peer.
    for _ in 0..16 {
        let network = TestNetwork::new(16);
        network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
        assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().accepted_peer_count, 0);
        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 50)));
        let (honest, work) = (&network.peers[0], build_main_prover(TIP_HEIGHT + 200).tip().work);
        honest.set_prover(&build_main_prover(TIP_HEIGHT));
        honest.is_ready.store(false, Ordering::Relaxed);
        honest.known_tips.lock().unwrap().push(superblock_wire::KnownTip { work, ancestor: None });
        network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        let result = report.result.map(|verified| verified.tip.height).map_err(|reason| reason.get_code());
        assert_eq!(result, Err("silent_higher_claim"));
    }
}

#[tokio::test(start_paused = true)]
async fn winner_is_audited_against_a_lighter_claim_that_a_resend_brings() {
    // Half of the draws miss the peer with the lighter claim.
    for _ in 0..16 {
        let network = TestNetwork::new(16);
        network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
        assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().accepted_peer_count, 0);
        network.set_prover(&build_main_prover(TIP_HEIGHT + 200));
        network.peers[0].set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 50)));
        network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(
            report.result.is_ok() && report.peers.iter().any(|peer| peer.sample_count >= 16),
            "{report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn call_that_the_claim_of_a_resend_has_restarted_leaves_further_resends_to_the_next_call() {
    let network = TestNetwork::new(8);
    network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
    for byte in 0..2 {
        let _ = network.open_client().send(&[byte; 16_384], TIMEOUT).await.unwrap();
    }
    network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
    let (peer, extension) = (std::sync::Arc::downgrade(&network.peers[0]), build_main_prover(TIP_HEIGHT + 1));
    network.peers[0].retained_provers.lock().unwrap().push(build_main_prover(TIP_HEIGHT));
    network.peers[0].set_datagram_filter(move |_, reply| {
        peer.upgrade()?.set_prover(&extension);
        Some(reply)
    });
    network.disable_relays();
    network.set_behavior(|_| Reaction::Answer);
    network.peers[1].transactions.lock().unwrap().clear();
    for expected_count in [1, 2] {
        assert_eq!(expect_verified(&network.open_client()).await.tip.height, TIP_HEIGHT + 1);
        assert_eq!(network.peers[1].transactions.lock().unwrap().len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn send_that_another_call_found_stable_is_reported_once_to_each_client_and_follower() {
    let network = TestNetwork::new(8);
    let (app, other_app) = (network.open_client(), network.open_client());
    let mut follower = app.follow(Duration::from_secs(1), TIMEOUT);
    let _ = app.send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap();
    let sends = sync_sends(&network).await;
    assert!(sends[0].is_stable);
    for (height, expected) in [(TIP_HEIGHT, sends), (TIP_HEIGHT + 1, Vec::new())] {
        network.set_prover(&build_main_prover(height));
        assert_eq!(app.sync(TIMEOUT).await.unwrap().sends, expected);
        assert_eq!(follower.wait_for_update().await.unwrap().sends, expected);
        assert_eq!(other_app.follow(MINUTE, TIMEOUT).wait_for_update().await.unwrap().sends, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_call_reports_the_send_that_its_first_attempt_found_stable() {
    let network = TestNetwork::new(8);
    let _ = network.open_client().send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap();
    let (clock, has_suspended) = (network.clock.clone(), AtomicBool::new(false));
    let mut options = network.build_options();
    options.on_progress = Some(Arc::new(move |progress| {
        if progress.phase == Phase::Saving && !has_suspended.swap(true, Ordering::Relaxed) {
            clock.suspend_for(60);
        }
    }));
    let sends = network.open_with_options(options).sync(TIMEOUT).await.unwrap().sends;
    assert_eq!(Vec::from_iter(sends.iter().map(|send| send.is_stable)), [true]);
}

/// Returns the height that a sync verifies, and whether it has audited a tip. Seven peers are at `TIP_HEIGHT + 200`.
/// The eighth serves `first_prover` for one reply and then `later_prover`, whose claim a resend brings.
async fn sync_with_later_claim(first_prover: &Arc<Prover>, later_prover: &Arc<Prover>) -> (u64, bool) {
    let network = TestNetwork::new(8);
    network.disable_relays();
    network.peers.iter().for_each(|peer| set_receipt(peer, Err(SendRefusal::PoolFull)));
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().accepted_peer_count, 0);
    clear_pools(&network);
    network.set_prover(&build_main_prover(TIP_HEIGHT + 200));
    network.peers[0].set_prover(first_prover);
    network.peers[0].retained_provers.lock().unwrap().push(first_prover.clone());
    let (peer, later_prover) = (Arc::downgrade(&network.peers[0]), later_prover.clone());
    network.peers[0].set_datagram_filter(move |_, reply| {
        peer.upgrade()?.set_prover(&later_prover);
        Some(reply)
    });
    network.clock.offset_seconds.fetch_add(900, Ordering::Relaxed);
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!(count_holders(&network, PAYMENT), 8, "the resend missed a peer");
    (report.result.unwrap().tip.height, report.peers.iter().any(|peer| peer.sample_count > 0))
}

#[tokio::test(start_paused = true)]
async fn winner_is_audited_against_a_later_claim_that_has_gained_at_most_k_blocks() {
    let ancestor = build_main_prover(TIP_HEIGHT + 180);
    let [lighter_fork, heavier_fork] =
        [185, 300].map(|offset| build_prover(build_branch("fork", TIP_HEIGHT + 160, TIP_HEIGHT + offset)));
    // Controls: `lighter_fork` needs an audit as a first claim, and a later claim reaches the client.
    assert_eq!(sync_with_later_claim(&lighter_fork, &lighter_fork).await, (TIP_HEIGHT + 200, true));
    assert_eq!(sync_with_later_claim(&ancestor, &heavier_fork).await.0, TIP_HEIGHT + 300);
    let (height, is_audited) = sync_with_later_claim(&ancestor, &lighter_fork).await;
    assert_eq!(height, TIP_HEIGHT + 200);
    assert!(is_audited, "T30: the winner was not audited against the later claim");
}

#[tokio::test(start_paused = true)]
async fn later_claim_of_a_heavier_fork_of_the_last_k_blocks_stands() {
    let ancestor = build_main_prover(TIP_HEIGHT + 196);
    for offset in [201, 203] {
        let heavier_fork = build_prover(build_branch("fork", TIP_HEIGHT + 196, TIP_HEIGHT + offset));
        assert_eq!(sync_with_later_claim(&ancestor, &heavier_fork).await.0, TIP_HEIGHT + offset);
    }
}
