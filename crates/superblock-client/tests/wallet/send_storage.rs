//! A send is never lost, and never said to be unsent, whatever happens to the state file.

use std::{fs, time::Duration};

use futures_util::{FutureExt, future::join_all};
use superblock_client::{Client, ClientOptions, SendStatus::*, compute_transaction_id};
use superblock_wire::Request;
use tokio::time::sleep;

use crate::{
    send::count_holders,
    stored_sends::{clear_pools, withhold_receipts},
    support::*,
};

const PAYMENT: &[u8] = b"pay 5 to the bakery";

fn corrupt_state(network: &TestNetwork) -> Vec<u8> {
    let mut bytes = fs::read(network.get_state_path()).unwrap();
    bytes[50] ^= 1;
    fs::write(network.get_state_path(), &bytes).unwrap();
    bytes
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_send_that_has_left_is_no_error_although_the_state_cannot_be_saved() {
    for is_withdrawn in [false, true] {
        let network = TestNetwork::new(8);
        let client = network.open_client();
        let id = client.send(PAYMENT, TIMEOUT).await.unwrap().id;
        if is_withdrawn {
            client.withdraw_send(id).await.unwrap();
        }
        clear_pools(&network);
        network.set_state_writable(false);
        assert_ne!(client.send(PAYMENT, Duration::ZERO).await.unwrap().status, NotSent);
        let report = client.send(PAYMENT, TIMEOUT).await.unwrap();
        assert_eq!((report.status, count_holders(&network, PAYMENT)), (Pending, 8));
        assert!(serde_json::to_value(report).unwrap()["save_error"].is_string());
    }
}

#[tokio::test(start_paused = true)]
async fn evicted_send_is_never_reported_as_not_sent() {
    let network = TestNetwork::new(1);
    let client = network.open_client();
    let id = client.send(PAYMENT, TIMEOUT).await.unwrap().id;
    client.withdraw_send(id).await.unwrap();
    let mut results = Vec::new();
    for index in 0..129 {
        results.push(client.send(&[index; 16 * 1024], TIMEOUT).await.map(|report| report.id));
    }
    // The state is full of unstable sends, which is an error only for a new transaction.
    assert!(results[127].is_ok() && results[128].is_err());
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Unknown);
    client.withdraw_send(*results[0].as_ref().unwrap()).await.unwrap();
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Unknown);
    assert_eq!(client.send(b"new", Duration::ZERO).await.unwrap().status, NotSent);
}

#[tokio::test(start_paused = true)]
async fn corrupt_state_fails_a_list_and_a_withdrawal_until_a_sync_reports_it() {
    let network = TestNetwork::new(8);
    let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
    let bytes = corrupt_state(&network);
    let client = network.open_client();
    for error in [client.list_sends().unwrap_err(), client.withdraw_send(id).await.unwrap_err()] {
        assert!(error.to_string().contains("is corrupt"), "{error}");
    }
    assert_eq!(fs::read(network.get_state_path()).unwrap(), bytes);
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    assert_eq!(client.list_sends().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn send_that_a_corrupt_state_has_lost_is_never_reported_as_not_sent() {
    let network = TestNetwork::new(8);
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    corrupt_state(&network);
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Unknown);
}

#[tokio::test(start_paused = true)]
async fn corruption_that_a_cancelled_send_has_replaced_is_reported_once() {
    let network = TestNetwork::new(8);
    expect_verified(&network.open_client()).await;
    corrupt_state(&network);
    network.set_round_trip(Duration::from_millis(100));
    let client = network.open_client();
    tokio::time::timeout(Duration::from_millis(50), client.send(PAYMENT, TIMEOUT)).await.unwrap_err();
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    expect_verified(&network.open_client()).await;
}

#[test]
fn send_that_is_cancelled_at_its_first_poll_is_stored() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let network = TestNetwork::new(8);
        let client = network.open_client();
        // While the only blocking thread is busy, no write can start on it.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        assert!(client.send(PAYMENT, TIMEOUT).now_or_never().is_none());
        let [send] = network.open_client().list_sends().unwrap()[..] else { panic!("expected one send") };
        assert_eq!((send.id, send.status), (compute_transaction_id(PAYMENT), Unknown));
    });
}

#[tokio::test(start_paused = true)]
async fn send_without_a_state_file_is_stored_before_it_waits_for_a_running_call() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
    tokio::join!(expect_verified(&client), async {
        sleep(Duration::from_millis(10)).await;
        assert!(client.send(PAYMENT, TIMEOUT).now_or_never().is_none());
        assert_eq!(client.list_sends().unwrap().len(), 1);
    });
}

#[tokio::test(start_paused = true)]
async fn concurrent_sends_of_several_clients_are_all_stored() {
    let network = TestNetwork::new(1);
    let clients = [(); 3].map(|()| network.open_client());
    let transactions: Vec<_> = (0..300_u32).map(|index| index.to_le_bytes().repeat(250)).collect();
    let sends =
        transactions.iter().zip(clients.iter().cycle()).map(|(bytes, client)| client.send(bytes, TIMEOUT));
    assert!(join_all(sends).await.into_iter().all(|result| result.unwrap().status == Pending));
    assert_eq!(network.open_client().list_sends().unwrap().len(), transactions.len());
}

#[tokio::test(start_paused = true)]
async fn lock_of_a_suspended_process_does_not_fail_a_send() {
    let network = TestNetwork::new(8);
    let _lock = network.lock_state();
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
    expect_verified(&network.open_client()).await;
}

#[tokio::test(start_paused = true)]
async fn withdrawal_ends_a_running_offer() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(400));
    let (app, extension) = (network.open_client(), network.open_client());
    let (_, withdrawn) = tokio::join!(app.send(PAYMENT, TIMEOUT), async {
        sleep(Duration::from_millis(100)).await;
        extension.withdraw_send(compute_transaction_id(PAYMENT)).await
    });
    assert!(withdrawn.unwrap().is_some());
    assert_eq!(count_holders(&network, PAYMENT), 0);
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
#[ignore = "needs root"]
async fn saved_file_keeps_its_owner_and_group() {
    use std::os::unix::fs::{MetadataExt, chown};
    let network = TestNetwork::new(8);
    expect_verified(&network.open_client()).await;
    chown(network.get_state_path(), Some(1234), Some(5678)).unwrap();
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    let metadata = fs::metadata(network.get_state_path()).unwrap();
    assert_eq!((metadata.uid(), metadata.gid()), (1234, 5678));
}

#[tokio::test(start_paused = true)]
async fn open_client_restores_the_sends_of_a_corrupt_state_that_another_one_has_replaced() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let id = app.send(PAYMENT, TIMEOUT).await.unwrap().id;
    corrupt_state(&network);
    let other_id = network.open_client().send(b"other", TIMEOUT).await.unwrap().id;
    let report = app.sync(TIMEOUT).await.unwrap();
    assert!(report.state_recovery.is_some() && report.save_error.is_none(), "{report:?}");
    report.result.unwrap();
    for client in [app, network.open_client()] {
        assert_eq!(Vec::from_iter(client.list_sends().unwrap().iter().map(|send| send.id)), [other_id, id]);
    }
}

#[tokio::test(start_paused = true)]
async fn open_client_does_not_restore_a_send_that_another_one_has_reported_as_not_sent() {
    for is_deleted in [false, true] {
        let network = TestNetwork::new(8);
        let (app, extension) = (network.open_client(), network.open_client());
        network.set_round_trip(Duration::from_secs(1));
        let (report, ()) = tokio::join!(extension.send(PAYMENT, Duration::from_millis(500)), async {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(app.list_sends().unwrap().len(), 1);
        });
        assert_eq!(report.unwrap().status, NotSent);
        network.set_round_trip(Duration::ZERO);
        if is_deleted {
            fs::remove_file(network.get_state_path())
        } else {
            fs::write(network.get_state_path(), "corrupt")
        }
        .unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(
            (app.sync(TIMEOUT).await.unwrap().sends, count_holders(&network, PAYMENT)),
            (Vec::new(), 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lost_state_does_not_revive_a_send_that_another_client_has_withdrawn() {
    for contents in [None, Some(""), Some("corrupt")] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        let id = app.send(PAYMENT, TIMEOUT).await.unwrap().id;
        network.open_client().withdraw_send(id).await.unwrap().unwrap();
        clear_pools(&network);
        let path = network.get_state_path();
        contents.map_or_else(|| fs::remove_file(&path), |contents| fs::write(&path, contents)).unwrap();
        sleep(Duration::from_secs(100)).await;
        assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
        assert_eq!(count_holders(&network, PAYMENT), 0);

        // A repeat makes calls resend it again.
        let _ = app.send(PAYMENT, Duration::ZERO).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        expect_verified(&app).await;
        assert_eq!(count_holders(&network, PAYMENT), 8);
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_has_read_the_contents_of_a_corrupt_state_goes_on_resending() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let _ = app.send(PAYMENT, TIMEOUT).await.unwrap();
    clear_pools(&network);
    corrupt_state(&network);
    sleep(Duration::from_secs(100)).await;
    assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    assert_eq!(count_holders(&network, PAYMENT), 8);
}

#[tokio::test(start_paused = true)]
async fn corruption_is_reported_after_a_sync_that_was_suspended_and_then_cancelled() {
    let network = TestNetwork::new(8);
    fs::write(network.get_state_path(), "corrupt").unwrap();
    network.set_behavior(|_| Reaction::Ignore);
    let client = network.open_client();
    let (result, ()) =
        tokio::join!(tokio::time::timeout(Duration::from_secs(3), client.sync(TIMEOUT)), async {
            sleep(Duration::from_secs(1)).await;
            network.clock.suspend_for(6);
        });
    assert!(result.is_err());
    network.set_behavior(|_| Reaction::Answer);
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some());
}

#[tokio::test(start_paused = true)]
async fn cancelled_send_is_resent_after_its_timeout_although_the_state_cannot_be_saved() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let client = network.open_client();
    tokio::time::timeout(Duration::from_millis(50), client.send(PAYMENT, TIMEOUT)).await.unwrap_err();
    network.set_state_writable(false);
    // Until then, its first attempt could still be running in another process, and return "not sent".
    for expected_count in [0, 8] {
        sleep(Duration::from_secs(30)).await;
        assert!(network.open_client().sync(TIMEOUT).await.unwrap().result.is_ok());
        assert_eq!(count_holders(&network, PAYMENT), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn send_that_outlasts_its_timeout_is_not_discarded() {
    let network = TestNetwork::new(8);
    network.set_behavior(|_| Reaction::Ignore);
    let client =
        network.open_with_options(ClientOptions { is_timeout_strict: true, ..network.build_options() });
    let (report, ()) = tokio::join!(client.send(PAYMENT, TIMEOUT), async {
        sleep(Duration::from_secs(1)).await;
        network.clock.suspend_for(100);
    });
    assert_eq!((report.unwrap().status, client.list_sends().unwrap().len()), (Unknown, 1));
}

#[tokio::test(start_paused = true)]
async fn strict_timeout_ends_the_wait_for_another_writer() {
    // The tag of a state without sends, and the empty lock file of an earlier release, whose state may have held the send.
    for record in [&[1][..], &[]] {
        let network = TestNetwork::new(8);
        let mut lock = network.lock_state();
        std::io::Write::write_all(&mut lock, record).unwrap();
        let client =
            network.open_with_options(ClientOptions { is_timeout_strict: true, ..network.build_options() });
        let report = client.sync(Duration::from_millis(100)).await.unwrap();
        assert!(report.result.is_ok() && report.save_error.unwrap().contains("timeout"));
        let result = client.send(PAYMENT, Duration::from_millis(100)).await;
        let summary = result.ok().map(|report| (report.status, report.save_error.is_some()));
        assert_eq!(summary, record.is_empty().then_some((Unknown, true)));
        assert_eq!(count_holders(&network, PAYMENT), 0);
        assert_eq!(client.list_sends().unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn open_client_never_reports_a_send_of_a_deleted_state_as_not_sent() {
    // Either the app has not read the send, or another process creates a new state before the app's next call.
    for (is_recreated, expected_status) in [(false, Unknown), (true, Pending)] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        expect_verified(&app).await;
        let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
        if is_recreated {
            app.list_sends().unwrap();
        }
        fs::remove_file(network.get_state_path()).unwrap();
        fs::remove_file(network.get_state_path().with_added_extension("lock")).unwrap();
        if is_recreated {
            expect_verified(&network.open_client()).await;
            assert_eq!(app.list_sends().unwrap().len(), 1);
        }
        let report = app.send(PAYMENT, Duration::ZERO).await.unwrap();
        assert_eq!((report.status, report.state_recovery.is_some()), (expected_status, true));
        expect_verified(&app).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_client_detects_the_deletion_of_a_state_that_has_held_a_send() {
    for (has_send, expected_status) in [(false, NotSent), (true, Unknown)] {
        let network = TestNetwork::new(8);
        expect_verified(&network.open_client()).await;
        if has_send {
            let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
        }
        fs::remove_file(network.get_state_path()).unwrap();
        assert_eq!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some(), has_send);
        let report = network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap();
        assert_eq!((report.status, report.state_recovery), (expected_status, None));
    }
}

#[tokio::test(start_paused = true)]
async fn new_client_never_reports_an_accepted_send_as_not_sent_after_an_older_state_is_restored() {
    let network = TestNetwork::new(8);
    assert_eq!(network.open_client().send(b"earlier", TIMEOUT).await.unwrap().status, Pending);
    let older_state = fs::read(network.get_state_path()).unwrap();
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
    assert_ne!(count_holders(&network, PAYMENT), 0);
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Pending);
    // The lock file stays current, so it shows that the state file is older.
    fs::write(network.get_state_path(), older_state).unwrap();
    let report = network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap();
    assert_ne!(report.status, NotSent, "W24: an accepted send was reported as not_sent");
    assert!(report.state_recovery.unwrap().contains("older copy"));
    expect_verified(&network.open_client()).await;
}

/// Returns a function that restores the present state and lock file with their modification times. Its argument says
/// whether it creates new files.
fn back_up_files(network: &TestNetwork) -> impl Fn(bool) + use<> {
    let files = [network.get_state_path(), network.get_state_path().with_added_extension("lock")]
        .map(|path| (fs::read(&path).unwrap(), fs::metadata(&path).unwrap().modified().unwrap(), path));
    move |creates_files| {
        for (bytes, time, path) in &files {
            if creates_files {
                fs::remove_file(path).unwrap();
            }
            fs::write(path, bytes).unwrap();
            fs::File::options().write(true).open(path).unwrap().set_modified(*time).unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_after_both_files_are_restored_permits_no_other_payment() {
    for (creates_files, is_writable) in [(false, true), (true, true), (false, false)] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        expect_verified(&app).await;
        let restore_files = back_up_files(&network);
        assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
        restore_files(creates_files);
        if !is_writable {
            network.set_state_writable(false);
        }
        for client in [app, network.open_client()] {
            let report = client.send(PAYMENT, Duration::ZERO).await.unwrap();
            assert_eq!((report.status, report.save_error.is_none()), (Unknown, is_writable));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restored_files_do_not_revive_a_send_that_was_reported_as_not_sent() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_secs(1));
    let client = network.open_client();
    let (report, restore_files) = tokio::join!(client.send(PAYMENT, Duration::from_millis(500)), async {
        sleep(Duration::from_millis(100)).await;
        back_up_files(&network)
    });
    assert_eq!(report.unwrap().status, NotSent);
    restore_files(true);
    network.set_round_trip(Duration::ZERO);
    for is_first in [true, false] {
        sleep(Duration::from_secs(100)).await;
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert_eq!((count_holders(&network, PAYMENT), report.state_recovery.is_some()), (0, is_first));
    }
}

#[tokio::test(start_paused = true)]
async fn restored_state_resends_only_what_was_not_withdrawn_since() {
    let network = TestNetwork::new(8);
    let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
    let _ = network.open_client().send(b"other", TIMEOUT).await.unwrap();
    let older_state = fs::read(network.get_state_path()).unwrap();
    network.open_client().withdraw_send(id).await.unwrap().unwrap();
    fs::write(network.get_state_path(), older_state).unwrap();
    clear_pools(&network);
    sleep(Duration::from_secs(100)).await;
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!([PAYMENT, b"other"].map(|bytes| count_holders(&network, bytes)), [0, 8]);
    assert!(report.state_recovery.is_some());
}

#[tokio::test(start_paused = true)]
async fn send_stays_stored_if_older_files_are_restored_during_it() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    let restore_files = back_up_files(&network);
    network.set_round_trip(Duration::from_millis(400));
    let (report, ()) = tokio::join!(client.send(PAYMENT, TIMEOUT), async {
        sleep(Duration::from_millis(100)).await;
        restore_files(true);
    });
    assert_ne!(report.unwrap().status, NotSent);
    assert_eq!(network.open_client().list_sends().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn state_does_not_count_as_a_copy_after_its_lock_is_taken_from_a_suspended_process() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    let lock = fs::File::open(network.get_state_path().with_added_extension("lock")).unwrap();
    fs4::FileExt::lock(&lock).unwrap();
    assert_eq!(client.send(b"new", Duration::ZERO).await.unwrap().status, NotSent);
}

#[tokio::test(start_paused = true)]
async fn send_is_no_error_and_does_not_leave_while_the_state_is_unreadable() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    clear_pools(&network);
    fs::remove_file(network.get_state_path()).unwrap();
    fs::create_dir(network.get_state_path()).unwrap();
    let report = app.send(PAYMENT, TIMEOUT).await.unwrap();
    assert_eq!((report.status, count_holders(&network, PAYMENT)), (Unknown, 0));
    assert!(report.save_error.is_some());
}

#[tokio::test(start_paused = true)]
async fn client_without_a_state_file_never_reports_not_sent() {
    let network = TestNetwork::new(8);
    for (timeout, expected_status) in [(TIMEOUT, Pending), (Duration::ZERO, Unknown)] {
        let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
        assert_eq!(client.send(PAYMENT, timeout).await.unwrap().status, expected_status);
    }
}

/// The new client's inputs equal those of a new wallet.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "W24: an accepted send was reported as not_sent")]
async fn new_client_never_reports_an_accepted_send_as_not_sent_after_both_files_are_deleted() {
    let network = TestNetwork::new(8);
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
    fs::remove_dir_all(network.directory.path()).unwrap();
    let report = network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap();
    assert_ne!(report.status, NotSent, "W24: an accepted send was reported as not_sent");
}

#[tokio::test(start_paused = true)]
async fn open_client_recreates_a_deleted_state_directory() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let _ = app.send(PAYMENT, TIMEOUT).await.unwrap();
    fs::remove_dir_all(network.directory.path()).unwrap();
    let report = app.sync(TIMEOUT).await.unwrap();
    assert_eq!((report.save_error, report.state_recovery.is_some()), (None, true));
    assert_eq!(app.send(b"other", TIMEOUT).await.unwrap().status, Pending);
    assert_eq!(network.open_client().list_sends().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn first_poll_of_a_send_without_time_stores_it_although_its_write_has_ended() {
    let network = TestNetwork::new(8);
    // Without a state file, the write always ends within the first poll.
    let client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
    assert!(client.send(PAYMENT, Duration::ZERO).now_or_never().is_none());
    assert_eq!(client.list_sends().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn open_client_keeps_a_cancelled_send_of_a_corrupt_state_if_no_call_can_have_discarded_it() {
    for is_pending in [false, true] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        withhold_receipts(&network);
        tokio::time::timeout(Duration::from_secs(1), app.send(PAYMENT, TIMEOUT)).await.unwrap_err();
        if is_pending {
            assert_eq!(app.sync(TIMEOUT).await.unwrap().sends[0].status, Pending);
            fs::write(network.get_state_path(), "corrupt").unwrap();
        } else {
            corrupt_state(&network);
        }
        assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
        assert_eq!(app.list_sends().unwrap().len(), 1, "is_pending is {is_pending}");
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawal_ends_an_upload_before_its_reconnect() {
    let network = TestNetwork::new(1);
    network.set_round_trip(Duration::from_millis(400));
    network.set_behavior(|request| match request {
        Request::OfferTransaction => Reaction::Disconnect,
        _ => Reaction::Answer,
    });
    let count_offers = || network.count_requests(|request| *request == Request::OfferTransaction);
    let (app, extension) = (network.open_client(), network.open_client());
    let (report, ()) = tokio::join!(app.send(PAYMENT, TIMEOUT), async {
        sleep(Duration::from_millis(850)).await;
        extension.withdraw_send(compute_transaction_id(PAYMENT)).await.unwrap().unwrap();
    });
    assert_eq!((report.unwrap().status, count_offers()), (Unknown, 1));
}
