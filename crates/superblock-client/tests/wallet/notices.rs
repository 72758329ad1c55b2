//! A change that a call stores reaches some result, even if that call returns none and its process ends.

use std::{sync::Arc, time::Duration};

use superblock_client::{
    BlockReference, Client, ClientOptions, Phase, Progress, UndecidedReason, VerifiedTip,
};
use tokio::{sync::Notify, time::sleep};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Interruption {
    /// The call is suspended in this phase until its strict timeout has passed.
    Suspension(Phase),
    CancelledSave,
}

const INTERRUPTIONS: [Interruption; 3] = [
    Interruption::Suspension(Phase::Confirming),
    Interruption::Suspension(Phase::Saving),
    Interruption::CancelledSave,
];

/// Makes a new client store the peers' tip without returning it.
async fn store_unreported_tip(network: &TestNetwork, interruption: Interruption) {
    let (clock, save_start) = (network.clock.clone(), Arc::new(Notify::new()));
    let shared_start = save_start.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| match interruption {
        Interruption::Suspension(phase) if progress.phase == phase => clock.suspend_for(60),
        Interruption::CancelledSave if progress.phase == Phase::Saving => shared_start.notify_one(),
        _ => {}
    }) as _);
    let client = network.open_with_options(ClientOptions {
        on_progress,
        is_timeout_strict: true,
        ..network.build_options()
    });
    let old_tip = client.get_stored_tip().unwrap().map(|stored| stored.tip);
    // While the only blocking thread is busy, the save cannot end before the cancellation.
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let _sender = matches!(interruption, Interruption::CancelledSave).then_some(sender);
    tokio::task::spawn_blocking(move || receiver.recv());
    tokio::select! {
        biased;
        () = save_start.notified() => {}
        report = client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT) => {
            assert_eq!(report.unwrap().sync.result, Err(UndecidedReason::Deadline));
        }
    }
    assert_ne!(network.open_client().get_stored_tip().unwrap().map(|stored| stored.tip), old_tip);
}

fn run_with_one_blocking_thread(test: impl Future<Output = ()>) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().max_blocking_threads(1).build().unwrap().block_on(test);
}

fn set_fork(network: &TestNetwork, name: &str, fork_height: u64, tip_height: u64) {
    network.set_prover(&build_prover(build_branch(name, fork_height, tip_height)));
}

/// Asserts that the next result of `client` has a reorg of `orphaned_tip` above `common_height`, and no later one has.
async fn expect_one_reorg(
    network: &TestNetwork,
    client: &Client,
    orphaned_tip: BlockReference,
    common_height: u64,
) {
    let VerifiedTip { tip, previous_tip, reorg, .. } = expect_verified(client).await;
    let summary = reorg.map(|reorg| (reorg.orphaned_tip, reorg.common_block.height));
    assert_eq!((previous_tip, summary), (Some(orphaned_tip), Some((orphaned_tip, common_height))), "W45");
    // The first of these calls erases the stored notice.
    for next in [expect_verified(client).await, expect_verified(&network.open_client()).await] {
        assert_eq!((next.previous_tip, next.reorg), (Some(tip), None));
    }
}

#[test]
fn reorg_that_an_interrupted_call_has_stored_reaches_the_next_process() {
    for interruption in INTERRUPTIONS {
        run_with_one_blocking_thread(async {
            let network = TestNetwork::new(8);
            let shown_tip = expect_verified(&network.open_client()).await.tip;
            set_fork(&network, "first", TIP_HEIGHT - 6, TIP_HEIGHT + 1);
            store_unreported_tip(&network, interruption).await;
            set_fork(&network, "second", TIP_HEIGHT - 3, TIP_HEIGHT + 2);
            store_unreported_tip(&network, interruption).await;
            // Neither a send nor a refusal takes the notice.
            let _ = network.open_client().send(b"payment", TIMEOUT).await.unwrap();
            assert!(network.open_client().sync(Duration::ZERO).await.unwrap().result.is_err());
            expect_one_reorg(&network, &network.open_client(), shown_tip, TIP_HEIGHT - 6).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn previous_tip_is_never_that_of_a_refused_call() {
    let (network, mut shown_tip) = (TestNetwork::new(8), None);
    for (phase, height) in [(Phase::Confirming, TIP_HEIGHT), (Phase::Saving, TIP_HEIGHT + 500)] {
        network.set_prover(&build_main_prover(height));
        store_unreported_tip(&network, Interruption::Suspension(phase)).await;
        let verified = expect_verified(&network.open_client()).await;
        assert_eq!((verified.previous_tip, verified.reorg), (shown_tip, None));
        shown_tip = Some(verified.tip);
    }
    network.set_prover(&build_main_prover(TIP_HEIGHT + 502));
    store_unreported_tip(&network, Interruption::Suspension(Phase::Saving)).await;
    set_fork(&network, "fork", TIP_HEIGHT + 499, TIP_HEIGHT + 504);
    expect_one_reorg(&network, &network.open_client(), shown_tip.unwrap(), TIP_HEIGHT + 499).await;
}

#[test]
fn send_that_a_cancelled_call_found_stable_reaches_the_next_process() {
    run_with_one_blocking_thread(async {
        let network = TestNetwork::new(8);
        let _ = network.open_client().send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap();
        store_unreported_tip(&network, Interruption::CancelledSave).await;
        for expected in [&[true][..], &[]] {
            let sends = network.open_client().follow(TIMEOUT, TIMEOUT).wait_for_update().await.unwrap().sends;
            assert_eq!(Vec::from_iter(sends.iter().map(|send| send.is_stable)), expected, "W45");
        }
    });
}

#[tokio::test(start_paused = true)]
async fn open_client_reports_the_reorg_of_a_tip_that_only_another_process_has_shown() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    expect_verified(&app).await;
    set_fork(&network, "fork", TIP_HEIGHT, TIP_HEIGHT + 2);
    let shown_tip = expect_verified(&network.open_client()).await.tip;
    network.set_prover(&build_main_prover(TIP_HEIGHT + 3));
    expect_one_reorg(&network, &app, shown_tip, TIP_HEIGHT).await;
}

#[tokio::test(start_paused = true)]
async fn tip_that_a_slower_process_has_shown_and_not_stored_gets_its_reorg() {
    let (network, fork_network) = (TestNetwork::new(8), TestNetwork::new(8));
    set_fork(&fork_network, "fork", TIP_HEIGHT - 2, TIP_HEIGHT - 1);
    fork_network.set_round_trip(Duration::from_millis(400));
    let (app, extension) = (network.open_with_options(fork_network.build_options()), network.open_client());
    let (shown, _) = tokio::join!(expect_verified(&app), async {
        sleep(Duration::from_millis(100)).await;
        expect_verified(&extension).await
    });
    expect_one_reorg(&network, &network.open_client(), shown.tip, TIP_HEIGHT - 2).await;
}

#[tokio::test(start_paused = true)]
async fn restored_notices_reach_the_next_process_and_their_own_client() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let shown_tip = expect_verified(&app).await.tip;
    let id = app.send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap().id;
    set_fork(&network, "fork", TIP_HEIGHT - 2, TIP_HEIGHT + 1);
    app.restore_notices(expect_verified(&app).await.reorg, &[id], None);
    for client in [&network.open_client(), &app] {
        let report = client.sync(TIMEOUT).await.unwrap();
        let orphaned_tip = report.result.unwrap().reorg.map(|reorg| reorg.orphaned_tip);
        assert_eq!((orphaned_tip, report.sends.len()), (Some(shown_tip), 1));
    }
}

#[tokio::test(start_paused = true)]
async fn crash_after_a_result_repeats_its_notices() {
    let network = TestNetwork::new(8);
    std::fs::write(network.get_state_path(), "corrupt").unwrap();
    for is_crashed in [true, false] {
        let client = network.open_client();
        assert!(client.sync(TIMEOUT).await.unwrap().state_recovery.is_some(), "W66");
        let _ = is_crashed.then(|| std::mem::forget(client));
    }
    let _ = network.open_client().send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap();
    set_fork(&network, "fork", TIP_HEIGHT - 2, TIP_HEIGHT + 1);
    for (is_crashed, has_notices) in [(true, true), (true, true), (false, true), (false, false)] {
        let client = network.open_client();
        let report = client.sync(TIMEOUT).await.unwrap();
        let actual = (report.result.unwrap().reorg.is_some(), report.sends.len(), report.state_recovery);
        assert_eq!(actual, (has_notices, usize::from(has_notices), None), "W66");
        let _ = is_crashed.then(|| std::mem::forget(client));
    }
}

#[tokio::test(start_paused = true)]
async fn two_open_clients_that_sync_in_turn_each_report_a_reorg_and_a_stable_send_once() {
    for step in [1, 100] {
        let network = TestNetwork::new(8);
        expect_verified(&network.open_client()).await;
        let clients = [network.open_client(), network.open_client()];
        let _ = clients[0].send(&build_transaction("main", 1001).0, TIMEOUT).await.unwrap();
        for (index, client) in (0..6).zip(clients.iter().cycle()) {
            set_fork(&network, "fork", TIP_HEIGHT - 2, TIP_HEIGHT + 1 + step * index);
            let report = client.sync(TIMEOUT).await.unwrap();
            let actual = (report.result.unwrap().reorg.is_some(), report.sends.len());
            assert_eq!(actual, (index < 2, usize::from(index < 2)), "step is {step}, index is {index}");
        }
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert_eq!((report.result.unwrap().reorg, report.sends), (None, Vec::new()));
    }
}
