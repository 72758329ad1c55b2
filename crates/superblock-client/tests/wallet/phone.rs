//! Suspension, network changes, slow links and wrong clocks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_client::{BlockStatus, Client, ClientOptions, PeerOutcome, Phase, Progress, UndecidedReason};
use tokio::time::sleep;

use crate::support::*;

/// Shipped fault: a slow link made honest peers look faulty.
#[tokio::test(start_paused = true)]
async fn slow_link_blames_no_peer() {
    for build_options in TRANSPORTS {
        let network = TestNetwork::new(8);
        network.set_behavior(|_| Reaction::AnswerAfter(Duration::from_secs(3)));
        let report = network.open_with_options(build_options(&network)).sync(TIMEOUT).await.unwrap();
        assert!(report.peers.iter().all(|peer| peer.outcome == PeerOutcome::Agreed), "{report:?}");
    }
}

/// Shipped fault: a wrong clock made honest peers look faulty.
#[tokio::test(start_paused = true)]
async fn wrong_clock_blames_no_peer_and_adopts_no_fork() {
    let network = TestNetwork::new(8);
    let stale_height = TIP_HEIGHT - 2000;
    network.peers[0].set_prover(&build_prover(build_branch("fork", stale_height - 100, stale_height)));
    let client = network.open_client();
    for (offset_seconds, expected_code) in [(-2000 * 60, "future_chain"), (365 * 86_400, "stale_chain")] {
        network.clock.offset_seconds.store(offset_seconds, Ordering::Relaxed);
        let report = client.sync(TIMEOUT).await.unwrap();
        assert!(report.peers.iter().all(|peer| peer.outcome == PeerOutcome::Undecided));
        let reason = report.result.unwrap_err();
        assert_eq!((reason.get_code(), reason.can_retry()), (expected_code, false));
    }
    network.clock.offset_seconds.store(-12 * 3600, Ordering::Relaxed);
    assert_eq!(expect_verified(&client).await.tip.height, TIP_HEIGHT);
}

/// Shipped fault: after a phone resumed, the client waited on dead sockets.
#[tokio::test(start_paused = true)]
async fn dead_sockets_are_replaced_after_a_suspension_or_a_network_change() {
    for (suspended_seconds, build_options) in [0, 0, 3600, 3600].into_iter().zip(TRANSPORTS.iter().cycle()) {
        let network = TestNetwork::new(8);
        network.set_behavior(|_| Reaction::Ignore);
        let client = network.open_with_options(build_options(&network));
        let (report, ()) = tokio::join!(client.sync(TIMEOUT), async {
            sleep(Duration::from_millis(100)).await;
            network.set_behavior(|_| Reaction::Answer);
            match suspended_seconds {
                0 => client.notify_network_change(),
                _ => network.clock.suspend_for(suspended_seconds),
            }
        });
        let report = report.unwrap();
        assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT);
        assert!(report.elapsed < Duration::from_secs(suspended_seconds + 1), "{:?}", report.elapsed);
    }
}

#[tokio::test(start_paused = true)]
async fn suspension_in_any_phase_returns_the_tip_after_it() {
    for phase in [Phase::Connecting, Phase::Verifying, Phase::Confirming, Phase::Saving] {
        let network = TestNetwork::new(8);
        let (clock, peers, has_suspended) =
            (network.clock.clone(), network.peers.clone(), AtomicBool::new(false));
        let later_prover = build_prover(build_branch("fork", TIP_HEIGHT - 2, TIP_HEIGHT + 60));
        let expected_tip = later_prover.tip();
        let on_progress = Some(Arc::new(move |progress: Progress| {
            if progress.phase == phase && !has_suspended.swap(true, Ordering::Relaxed) {
                clock.suspend_for(3600);
                peers.iter().for_each(|peer| peer.set_prover(&later_prover));
            }
        }) as _);
        let client = network.open_with_options(ClientOptions { on_progress, ..network.build_options() });
        let report =
            client.confirm(build_transaction("main", TIP_HEIGHT).compute_id(), TIMEOUT).await.unwrap();
        assert_eq!(report.sync.result.map(|verified| verified.tip), Ok(expected_tip), "{phase:?}");
        assert_eq!(report.confirmation, None);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_suspensions_end_undecided() {
    let network = TestNetwork::new(8);
    let clock = network.clock.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| {
        clock.suspend_for(if progress.phase == Phase::Verifying { 600 } else { 0 });
    }) as _);
    let client = network.open_with_options(ClientOptions { on_progress, ..network.build_options() });
    assert_eq!(client.sync(TIMEOUT).await.unwrap().result, Err(UndecidedReason::Suspended));
}

#[tokio::test(start_paused = true)]
async fn reorg_that_a_suspended_call_found_reaches_its_client_and_the_block_check_of_a_new_one() {
    let network = TestNetwork::new(8);
    let clock = network.clock.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| {
        clock.suspend_for(600 * u64::from(progress.phase == Phase::Confirming));
    }) as _);
    let client = network.open_with_options(ClientOptions { on_progress, ..network.build_options() });
    let old_tip = expect_verified(&client).await.tip;
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 2, TIP_HEIGHT + 60)));
    let report = client.check_blocks(&[old_tip.into()], TIMEOUT).await.unwrap();
    assert_eq!(report.sync.result, Err(UndecidedReason::Suspended));

    let report = network.open_client().check_blocks(&[old_tip.into()], TIMEOUT).await.unwrap();
    assert_eq!(report.blocks[0].status, BlockStatus::Orphaned);
    assert_eq!(expect_verified(&client).await.reorg.map(|reorg| reorg.orphaned_tip), Some(old_tip));
}

#[tokio::test(start_paused = true)]
async fn short_stall_expires_no_peer_whose_reply_is_waiting() {
    for (build_options, expected_connection_count) in TRANSPORTS.into_iter().zip([0, 8]) {
        let network = TestNetwork::new(8);
        let (clock, has_stalled) = (network.clock.clone(), AtomicBool::new(false));
        let on_progress = Some(Arc::new(move |progress: Progress| {
            if progress.phase == Phase::Verifying && !has_stalled.swap(true, Ordering::Relaxed) {
                clock.suspend_for(5);
            }
        }) as _);
        expect_verified(&network.open_with_options(ClientOptions { on_progress, ..build_options(&network) }))
            .await;
        assert_eq!(network.count_connections(), expected_connection_count);
    }
}

/// A new Tor circuit can take this long.
#[tokio::test(start_paused = true)]
async fn proxy_that_needs_eight_seconds_for_each_connect_confirms_a_payment() {
    let network = TestNetwork::new(8);
    let mut options = network.build_tcp_options();
    let dialer = options.environment.dialer.take().unwrap();
    options.environment.dialer = Some(Arc::new(move |address| {
        let stream = dialer(address);
        Box::pin(async move {
            sleep(Duration::from_secs(8)).await;
            stream.await
        })
    }));
    options.sync.transport = superblock_client_core::sync::Transport::Proxy;
    let id = build_transaction("main", 7).compute_id();
    let report = network.open_with_options(options).confirm(id, TIMEOUT).await.unwrap();
    assert!(report.sync.peers.iter().all(|peer| peer.outcome == PeerOutcome::Agreed), "{report:?}");
    assert_eq!(report.confirmation.unwrap().confirmation_count, TIP_HEIGHT - 6);
}

/// At 16 kbit/s, connects wait this long behind what the sync has left in the link's queue.
#[tokio::test(start_paused = true)]
async fn payment_is_confirmed_when_the_queue_delays_each_round_trip_by_seconds() {
    let network = TestNetwork::new(8);
    let peers = network.peers.clone();
    let on_progress = Some(Arc::new(move |progress: Progress| {
        if progress.phase == Phase::Confirming {
            peers.iter().for_each(|peer| *peer.round_trip.lock().unwrap() = Duration::from_secs(5));
        }
    }) as _);
    let client = network.open_with_options(ClientOptions { on_progress, ..network.build_options() });
    let report = client.confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await.unwrap();
    assert_eq!(report.confirmation.map(|found| found.confirmation_count), Some(TIP_HEIGHT - 6));
}

#[tokio::test(start_paused = true)]
async fn calls_can_run_in_a_spawned_task() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let task = tokio::spawn(async move {
        let id = client.send(b"payment", TIMEOUT).await?.id;
        let _ = client.confirm(id, TIMEOUT).await?;
        let _ = client.follow(TIMEOUT, TIMEOUT).wait_for_payments().await?;
        client.withdraw_send(id).await
    });
    assert_eq!(task.await.unwrap().unwrap().unwrap().attempt_count, 1);
}

/// A phone that wakes up usually reports a network change too.
#[tokio::test(start_paused = true)]
async fn suspension_with_a_network_change_restarts_the_timeout() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let id = build_transaction("main", 7).compute_id();
    for milliseconds in (50..400).step_by(100) {
        let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
        let (report, ()) = tokio::join!(client.confirm(id, TIMEOUT), async {
            sleep(Duration::from_millis(milliseconds)).await;
            network.clock.suspend_for(60);
            client.notify_network_change();
        });
        let report = report.unwrap();
        assert!(report.confirmation.is_some(), "after {milliseconds} ms: {:?}", report.sync.result);
    }
}

#[tokio::test(start_paused = true)]
async fn suspension_with_a_network_change_restarts_the_timeout_of_a_send() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let client = network.open_client();
    let (report, ()) = tokio::join!(client.send(b"payment", TIMEOUT), async {
        sleep(Duration::from_millis(50)).await;
        network.clock.suspend_for(60);
        client.notify_network_change();
    });
    assert_eq!(report.unwrap().accepted_peer_count, 8);
}

#[tokio::test(start_paused = true)]
async fn network_changes_alone_restart_no_timeout() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_secs(2));
    let client = network.open_client();
    let notify_changes = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            client.notify_network_change();
        }
    };
    let timeout = Duration::from_millis(5500);
    let calls = async { tokio::join!(client.sync(timeout), client.send(b"payment", timeout)) };
    let (synced, sent) = tokio::select! {
        reports = calls => reports,
        never = notify_changes => never,
    };
    assert_eq!([synced.unwrap().elapsed, sent.unwrap().elapsed], [timeout; 2]);
}
