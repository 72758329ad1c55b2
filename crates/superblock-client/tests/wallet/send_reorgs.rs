//! A send is confirmed only in a block of the verified chain, whatever interrupts or follows its check.

use std::{fs, io, sync::Arc, time::Duration};

use superblock_chain::ChainView;
use superblock_client::{
    BlockId, Client, Phase,
    SendStatus::{self, *},
    SentPayment, import_chain,
};
use superblock_client_core::sync::StoredChain;
use superblock_wire::Request;
use tokio::time::{sleep, timeout};

use crate::{
    send::count_holders,
    stored_sends::{clear_pools, sync_send, sync_sends, withhold_receipts},
    support::*,
};

/// Sends the transaction of the main chain's block at `height`, and returns its bytes.
async fn send_mined_transaction(network: &TestNetwork, height: u64) -> Vec<u8> {
    let bytes = build_transaction("main", height).0;
    assert_eq!(network.open_client().send(&bytes, TIMEOUT).await.unwrap().status, Pending);
    clear_pools(network);
    bytes
}

/// Returns a network whose state has one confirmed send in the block at `height`, and that send's bytes.
async fn confirm_send(height: u64) -> (TestNetwork, Vec<u8>) {
    let network = TestNetwork::new(8);
    let bytes = send_mined_transaction(&network, height).await;
    assert_eq!(sync_send(&network).await.0, Confirmed);
    (network, bytes)
}

fn reorganize_chain(network: &TestNetwork, fork_height: u64) {
    network.set_prover(&build_prover(build_branch("fork", fork_height, TIP_HEIGHT + 200)));
}

fn list_statuses(sends: &[SentPayment]) -> Vec<SendStatus> {
    sends.iter().map(|send| send.status).collect()
}

fn list_stored_statuses(client: &Client) -> Vec<SendStatus> {
    list_statuses(&client.list_sends().unwrap())
}

/// Cancels a sync while it resends a second transaction, after it has checked the earlier sends.
async fn interrupt_sync(network: &TestNetwork) {
    let _ = network.open_client().send(b"unmined", TIMEOUT).await.unwrap();
    clear_pools(network);
    sleep(Duration::from_secs(2)).await;
    withhold_receipts(network);
    timeout(Duration::from_secs(1), network.open_client().sync(TIMEOUT)).await.unwrap_err();
    network.set_behavior(|_| Reaction::Answer);
}

#[tokio::test(start_paused = true)]
async fn deep_reorg_reaches_a_send_that_an_interrupted_sync_found_stable() {
    let network = TestNetwork::new(8);
    expect_verified(&network.open_client()).await;
    network.set_prover(&build_main_prover(TIP_HEIGHT + 100));
    let bytes = send_mined_transaction(&network, TIP_HEIGHT + 5).await;
    interrupt_sync(&network).await;
    // It has stored neither the status nor its chain. The next sync stores both.
    assert_eq!(list_stored_statuses(&network.open_client())[0], Pending);
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip.unwrap().height, TIP_HEIGHT);
    assert!(network.open_client().list_sends().unwrap()[0].is_stable);
    reorganize_chain(&network, TIP_HEIGHT + 2);
    sync_sends(&network).await;
    assert_eq!(list_stored_statuses(&network.open_client())[0], Orphaned);
    assert_eq!(count_holders(&network, &bytes), 8);
}

#[tokio::test(start_paused = true)]
async fn deep_reorg_directly_after_an_interrupted_sync_resends_its_send() {
    let network = TestNetwork::new(8);
    expect_verified(&network.open_client()).await;
    network.set_prover(&build_main_prover(TIP_HEIGHT + 100));
    let bytes = send_mined_transaction(&network, TIP_HEIGHT + 5).await;
    interrupt_sync(&network).await;
    assert_eq!(count_holders(&network, &bytes), 0);
    reorganize_chain(&network, TIP_HEIGHT + 2);
    assert!(!list_statuses(&sync_sends(&network).await).contains(&Confirmed));
    assert!(!list_stored_statuses(&network.open_client()).contains(&Confirmed));
    assert_eq!(count_holders(&network, &bytes), 8);
}

#[tokio::test(start_paused = true)]
async fn orphaned_send_is_reported_and_resent_although_the_state_cannot_be_saved() {
    for height in [TIP_HEIGHT - 2, TIP_HEIGHT - 100] {
        let (network, bytes) = confirm_send(height).await;
        network.set_state_writable(false);
        reorganize_chain(&network, height - 1);
        let client = network.open_client();
        let report = client.sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok() && report.save_error.is_some(), "{report:?}");
        assert_eq!([list_statuses(&report.sends), list_stored_statuses(&client)], [[Orphaned]; 2]);
        assert_eq!(count_holders(&network, &bytes), 8);

        // The backoff holds in memory, and the next write stores what the failed ones could not.
        assert_eq!(list_statuses(&client.sync(TIMEOUT).await.unwrap().sends), [Pending]);
        assert_eq!(network.peers[0].transactions.lock().unwrap().len(), 1);
        network.set_state_writable(true);
        expect_verified(&client).await;
        let [send] = network.open_client().list_sends().unwrap()[..] else { panic!("expected one send") };
        assert_eq!((send.status, send.attempt_count), (Pending, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn send_above_the_tip_of_a_shorter_and_heavier_chain_is_orphaned() {
    let network = TestNetwork::new(8);
    let [easy_chain, hard_chain] = build_longer_and_heavier_chains();
    let bytes = build_transaction("easy", 18).0;
    network.set_prover(&build_prover(easy_chain));
    let _ = network.open_client().send(&bytes, TIMEOUT).await.unwrap();
    assert_eq!(sync_send(&network).await.0, Confirmed);
    clear_pools(&network);
    network.set_prover(&build_prover(hard_chain));
    assert_eq!(sync_send(&network).await, (Orphaned, None, false));
    assert_eq!(count_holders(&network, &bytes), 8);
}

#[tokio::test(start_paused = true)]
async fn slower_sync_does_not_store_a_status_of_its_lighter_chain() {
    let (network, bytes) = confirm_send(TIP_HEIGHT).await;
    let old_prover = build_main_prover(TIP_HEIGHT + 2);
    network.set_prover(&old_prover);
    let mut fork = build_branch("fork", TIP_HEIGHT - 1, TIP_HEIGHT);
    fork.mine_block(
        fork.read_tip().unwrap().header.timestamp + 60,
        vec![build_transaction("main", TIP_HEIGHT)],
    );
    let block = fork.read_tip().unwrap().to_reference();
    extend_chain(&mut fork, "fork", TIP_HEIGHT + 3);
    let fork = build_prover(fork);
    network.set_round_trip(Duration::from_millis(400));
    let fork_network = TestNetwork::new(8);
    fork_network.set_prover(&fork);
    let (app, extension) = (network.open_client(), network.open_with_options(fork_network.build_options()));
    let (app_tip, extension_tip) = tokio::join!(expect_verified(&app), async {
        sleep(Duration::from_millis(100)).await;
        expect_verified(&extension).await
    });
    assert_eq!((app_tip.tip, extension_tip.tip), (old_prover.tip(), fork.tip()));
    for client in [app, extension, network.open_client()] {
        assert_eq!(client.list_sends().unwrap()[0].block, Some(block.into()));
    }
    assert_eq!(count_holders(&network, &bytes), 0);
}

#[tokio::test(start_paused = true)]
async fn send_whose_block_cannot_be_checked_after_a_reorg_is_unknown() {
    let height = TIP_HEIGHT - 3;
    for (fork_height, expected_status) in [(height - 1, Orphaned), (height, Confirmed)] {
        let (network, _) = confirm_send(height).await;
        reorganize_chain(&network, fork_height);
        let mut options = network.build_options();
        options.environment.dialer =
            Some(Arc::new(|_| Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })));
        for _ in 0..2 {
            let report = network.open_with_options(options.clone()).sync(TIMEOUT).await.unwrap();
            let [send] = report.sends[..] else { panic!("expected one send") };
            assert!(report.result.is_ok());
            assert_eq!((send.status, send.block, send.confirmation_count), (Unknown, None, None));
            assert_eq!(network.open_client().list_sends().unwrap(), [send]);
        }
        assert_eq!(sync_send(&network).await.0, expected_status);
    }
}

#[tokio::test(start_paused = true)]
async fn imported_chain_keeps_no_status_of_the_chain_that_it_replaces() {
    let (network, _) = confirm_send(TIP_HEIGHT - 100).await;
    reorganize_chain(&network, TIP_HEIGHT - 200);
    let fork = build_prover(build_branch("fork", TIP_HEIGHT - 200, TIP_HEIGHT + 200));
    let consensus = &network.network_file.consensus;
    import_chain(&network.get_state_path(), consensus, StoredChain::new(consensus, fork.proof().clone()))
        .unwrap();
    assert_eq!(list_stored_statuses(&network.open_client()), [Unknown]);
    assert_eq!(sync_send(&network).await.0, Orphaned);
}

#[tokio::test(start_paused = true)]
async fn stable_send_needs_no_check_while_the_chain_grows() {
    let (network, _) = confirm_send(1001).await;
    let client = network.open_client();
    for (height, is_writable) in [(TIP_HEIGHT + 400, false), (TIP_HEIGHT + 800, true)] {
        network.set_state_writable(is_writable);
        network.set_prover(&build_main_prover(height));
        assert_eq!(client.sync(TIMEOUT).await.unwrap().sends, []);
    }
    assert!(network.open_client().list_sends().unwrap()[0].is_stable);
}

#[tokio::test(start_paused = true)]
async fn check_blocks_reveals_no_stored_send_and_keeps_no_orphaned_one_confirmed() {
    let (network, _) = confirm_send(TIP_HEIGHT - 100).await;
    let client = network.open_client();
    let _ = client.send(b"unmined", TIMEOUT).await.unwrap();
    sleep(Duration::from_secs(100)).await;
    reorganize_chain(&network, TIP_HEIGHT - 200);
    network.peers.iter().for_each(|peer| peer.requests.lock().unwrap().clear());
    let block = BlockId::from(build_main_prover(1001).tip());
    assert!(client.check_blocks(&[block], TIMEOUT).await.unwrap().sync.result.is_ok());
    let reveals_id = |request: &Request| {
        matches!(request, Request::Inclusion { .. } | Request::Pending { .. } | Request::OfferTransaction)
    };
    assert_eq!(network.count_requests(reveals_id), 0);
    assert_eq!(list_stored_statuses(&client), [Unknown, Pending]);
}

/// Written by the last code with format 3, for the chain that [`reorganize_chain`] forks at `TIP_HEIGHT + 2`.
/// It has a stable send at height 1,001, a withdrawn one, a falsely stable one at `TIP_HEIGHT + 5`, and a pending
/// one. Never regenerate it.
const VERSION_3: &[u8] = include_bytes!("../fixtures/version-3.state");

#[tokio::test(start_paused = true)]
async fn version_3_opens_with_every_send_and_its_falsely_stable_one_is_corrected() {
    let network = TestNetwork::new(8);
    fs::write(network.get_state_path(), VERSION_3).unwrap();
    reorganize_chain(&network, TIP_HEIGHT + 2);
    assert_eq!(list_stored_statuses(&network.open_client()), [Unknown, Unknown, Pending]);
    let tip = expect_verified(&network.open_client()).await;
    assert_eq!(tip.previous_tip, Some(tip.tip));
    let sends = network.open_client().list_sends().unwrap();
    assert_eq!(list_statuses(&sends)[..2], [Confirmed, Orphaned]);
    assert_eq!((sends[0].is_stable, sends[0].attempt_count, sends.len()), (true, 1, 3));
    let holder_counts =
        [1001, TIP_HEIGHT + 5].map(|height| count_holders(&network, &build_transaction("main", height).0));
    assert_eq!(holder_counts, [0, 8]);
    assert!(network.open_client().send(b"withdrawn", Duration::ZERO).await.unwrap().is_withdrawn);
    assert_eq!(network.open_client().send(b"new", Duration::ZERO).await.unwrap().status, Unknown);
}

#[tokio::test(start_paused = true)]
async fn check_blocks_confirms_a_send_again_whose_block_it_proves() {
    let (network, _) = confirm_send(TIP_HEIGHT - 10).await;
    let client = network.open_client();
    let block = client.list_sends().unwrap()[0].block.unwrap();
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 9, TIP_HEIGHT + 1000)));
    assert_eq!(list_statuses(&client.check_blocks(&[], TIMEOUT).await.unwrap().sync.sends), [Unknown]);
    let report = client.check_blocks(&[block], TIMEOUT).await.unwrap();
    assert_eq!([list_statuses(&report.sync.sends), list_stored_statuses(&client)], [[Confirmed]; 2]);
}

#[tokio::test(start_paused = true)]
async fn tip_that_the_claim_of_a_resend_discards_is_not_stored_and_confirms_no_send() {
    let network = TestNetwork::new(8);
    let old_tip = expect_verified(&network.open_client()).await.tip;
    for bytes in [&build_transaction("fork", TIP_HEIGHT + 1).0[..], b"unmined", b"unmined"] {
        let _ = network.open_client().send(bytes, TIMEOUT).await.unwrap();
    }
    clear_pools(&network);
    sleep(Duration::from_secs(100)).await;
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 100)));
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 110));
    network.peers[0].set_behavior(|_| Reaction::Ignore);
    let (late_peer, mut options) = (network.peers[0].clone(), network.build_options());
    options.on_progress = Some(Arc::new(move |progress| {
        if progress.phase == Phase::Confirming {
            late_peer.set_behavior(|_| Reaction::Answer);
        }
    }));
    let client = network.open_with_options(options);
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.unwrap_err().get_code(), "close_race");
    for client in [client, network.open_client()] {
        assert_eq!(list_stored_statuses(&client), [Pending; 2]);
    }
    network.set_prover(&build_main_prover(TIP_HEIGHT + 110));
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip, Some(old_tip));
}

#[tokio::test(start_paused = true)]
async fn confirmed_send_of_a_lost_state_is_resent_after_a_reorg_unless_it_was_withdrawn() {
    for (contents, is_replaced) in
        [(None, false), (None, true), (Some("corrupt"), false), (Some("corrupt"), true)]
    {
        for (is_withdrawn, expected_count) in [(false, 8), (true, 0)] {
            let (network, bytes) = confirm_send(TIP_HEIGHT - 2).await;
            let (app, path) = (network.open_client(), network.get_state_path());
            if is_withdrawn {
                let id = app.list_sends().unwrap()[0].id;
                network.open_client().withdraw_send(id).await.unwrap().unwrap();
            }
            contents.map_or_else(|| fs::remove_file(&path), |contents| fs::write(&path, contents)).unwrap();
            if is_replaced {
                let _ = network.open_client().send(b"other", TIMEOUT).await.unwrap();
            }
            assert!(app.sync(TIMEOUT).await.unwrap().result.is_ok());
            reorganize_chain(&network, TIP_HEIGHT - 3);
            sync_sends(&network).await;
            assert_eq!(count_holders(&network, &bytes), expected_count, "{contents:?}, {is_replaced}");

            clear_pools(&network);
            sleep(Duration::from_secs(100)).await;
            sync_sends(&network).await;
            assert_eq!(count_holders(&network, &bytes), expected_count, "{contents:?}, {is_replaced}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn send_gains_confirmations_until_it_has_k_although_the_difficulty_has_collapsed() {
    let mut network = TestNetwork::new(8);
    // The app was released after the collapse.
    network.network_file.reference_difficulty = Some(2);
    let mut chain = build_branch("main", TIP_HEIGHT, TIP_HEIGHT);
    for _ in 0..132 {
        chain.mine_block(chain.read_tip().unwrap().header.timestamp + 600, Vec::new());
    }
    let start_time = chain.read_tip().unwrap().header.timestamp;
    network.clock.offset_seconds.store(80_000, std::sync::atomic::Ordering::Relaxed);
    let _ = network.open_client().send(&build_transaction("easy", 2).0, TIMEOUT).await.unwrap();
    let mut sends = Vec::new();
    for offsets in [1..30, 30..60, 60..150] {
        for offset in offsets {
            chain.mine_block(start_time + 60 * offset, vec![build_transaction("easy", offset)]);
        }
        network.set_prover(&build_prover(chain.clone()));
        expect_verified(&network.open_client()).await;
        sends.extend(network.open_client().list_sends().unwrap());
    }
    assert!(
        sends.is_sorted_by(|earlier, later| earlier.confirmation_count < later.confirmation_count),
        "{sends:?}"
    );
    assert!(!sends[0].is_stable && sends[2].is_stable && sends[2].confirmation_count >= Some(SUFFIX_LENGTH));
}

#[tokio::test(start_paused = true)]
async fn send_that_stays_stable_in_its_block_after_a_reorg_is_not_reported_again() {
    let (network, _) = confirm_send(TIP_HEIGHT - SUFFIX_LENGTH - 1).await;
    assert!(network.open_client().list_sends().unwrap()[0].is_stable);
    reorganize_chain(&network, TIP_HEIGHT - 3);
    for _ in 0..2 {
        assert_eq!(sync_sends(&network).await, []);
        assert!(network.open_client().list_sends().unwrap()[0].is_stable);
    }
}

#[tokio::test(start_paused = true)]
async fn check_blocks_does_not_call_a_send_orphaned_that_it_has_not_looked_for() {
    let (network, _) = confirm_send(TIP_HEIGHT - 2).await;
    reorganize_chain(&network, TIP_HEIGHT - 3);
    assert_eq!(sync_send(&network).await.0, Orphaned);
    assert_eq!(network.open_client().check_blocks(&[], TIMEOUT).await.unwrap().sync.sends, []);
}
