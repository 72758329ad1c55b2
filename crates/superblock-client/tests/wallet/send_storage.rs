//! A send is never lost, and never said to be unsent, whatever happens to the state file.

use std::{fs, future::pending, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::join_all};
use superblock_client::{Client, ClientOptions, SendOptions, SendStatus::*, compute_transaction_id};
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
        let expected = if is_withdrawn { (Unknown, 0) } else { (Pending, 8) };
        assert_eq!((report.status, count_holders(&network, PAYMENT)), expected);
        assert_eq!(serde_json::to_value(report).unwrap()["save_error"].is_string(), !is_withdrawn);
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
        results.push(send_first_attempt(&client, &[index; 16 * 1024], TIMEOUT).await.map(|report| report.id));
    }
    // The state is full of unstable sends, which is an error only for a first attempt.
    assert!(results[127].is_ok() && results[128].is_err());
    let report = client.send(b"other", TIMEOUT).await.unwrap();
    assert_eq!(
        (report.status, report.save_error.is_some(), count_holders(&network, b"other")),
        (Unknown, true, 0)
    );
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Unknown);
    client.withdraw_send(*results[0].as_ref().unwrap()).await.unwrap();
    assert_eq!(network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap().status, Unknown);
    assert_eq!(send_first_attempt(&client, b"new", Duration::ZERO).await.unwrap().status, NotSent);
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
    let sends = transactions.iter().zip(clients.iter().cycle()).map(|(bytes, client)| {
        client.send_with_options(bytes, TIMEOUT, SendOptions { is_first_attempt: bytes[0] % 2 == 0 })
    });
    assert!(join_all(sends).await.into_iter().all(|result| result.unwrap().status == Pending));
    assert_eq!(network.open_client().list_sends().unwrap().len(), transactions.len());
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
        let (report, ()) =
            tokio::join!(send_first_attempt(&extension, PAYMENT, Duration::from_millis(500)), async {
                sleep(Duration::from_millis(100)).await;
                assert_eq!(app.list_sends().unwrap(), []);
            });
        assert_eq!(report.unwrap().status, NotSent);
        network.set_round_trip(Duration::ZERO);
        expect_verified(&network.open_client()).await;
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
    let cases = [None, Some(""), Some("corrupt")].map(|contents| [(contents, false), (contents, true)]);
    for (contents, has_index) in cases.concat() {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        let id = app.send(PAYMENT, TIMEOUT).await.unwrap().id;
        network.open_client().withdraw_send(id).await.unwrap().unwrap();
        clear_pools(&network);
        let path = network.get_state_path();
        contents.map_or_else(|| fs::remove_file(&path), |contents| fs::write(&path, contents)).unwrap();
        if !has_index {
            fs::remove_file(path.with_added_extension("send-index")).unwrap();
        }
        sleep(Duration::from_secs(100)).await;
        assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
        assert_eq!(count_holders(&network, PAYMENT), 0);

        // A repeat makes calls resend it again, unless the send index has kept its withdrawal.
        assert_eq!(app.send(PAYMENT, Duration::ZERO).await.unwrap().is_withdrawn, has_index);
        sleep(Duration::from_secs(100)).await;
        expect_verified(&app).await;
        assert_eq!(count_holders(&network, PAYMENT), if has_index { 0 } else { 8 });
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
async fn cancelled_first_attempt_is_resent_although_the_state_cannot_be_saved() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let client = network.open_client();
    tokio::time::timeout(Duration::from_millis(50), send_first_attempt(&client, PAYMENT, TIMEOUT))
        .await
        .unwrap_err();
    network.set_state_writable(false);
    sleep(Duration::from_secs(2)).await;
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().result.is_ok());
    assert_eq!(count_holders(&network, PAYMENT), 8);
}

#[tokio::test(start_paused = true)]
async fn no_other_process_transmits_a_first_attempt_that_outlasts_its_timeout() {
    let network = TestNetwork::new(8);
    let mut options = ClientOptions { is_timeout_strict: true, ..network.build_options() };
    options.environment.dialer = Some(Arc::new(|_| Box::pin(pending())));
    let client = network.open_with_options(options);
    let (report, ()) = tokio::join!(send_first_attempt(&client, PAYMENT, TIMEOUT), async {
        sleep(Duration::from_secs(1)).await;
        network.clock.suspend_for(100);
        expect_verified(&network.open_client()).await;
    });
    assert_eq!(
        (report.unwrap().status, client.list_sends().unwrap(), count_holders(&network, PAYMENT)),
        (NotSent, Vec::new(), 0)
    );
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
        if is_recreated {
            assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some());
            assert_eq!(app.list_sends().unwrap().len(), 1);
        }
        let report = app.send(PAYMENT, Duration::ZERO).await.unwrap();
        assert_eq!((report.status, report.state_recovery.is_some()), (expected_status, true));
        expect_verified(&app).await;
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
    fs::write(network.get_state_path(), older_state).unwrap();
    let report = network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap();
    assert_ne!(report.status, NotSent, "W24: an accepted send was reported as not_sent");
    assert!(report.state_recovery.unwrap().contains("older copy"));
    expect_verified(&network.open_client()).await;
}

/// Returns a function that restores the present state with its modification time. Its argument says whether it creates a
/// new file.
fn back_up_state(network: &TestNetwork) -> impl Fn(bool) + use<> {
    let path = network.get_state_path();
    let (bytes, time) = (fs::read(&path).unwrap(), fs::metadata(&path).unwrap().modified().unwrap());
    move |creates_file| {
        if creates_file {
            fs::remove_file(&path).unwrap();
        }
        fs::write(&path, &bytes).unwrap();
        fs::File::options().write(true).open(&path).unwrap().set_modified(time).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_after_a_restore_permits_no_other_payment() {
    for (creates_file, is_writable) in [(false, true), (true, true), (false, false)] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        expect_verified(&app).await;
        let restore_state = back_up_state(&network);
        assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
        restore_state(creates_file);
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
async fn restored_state_does_not_revive_a_send_that_was_reported_as_not_sent() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    network.set_round_trip(Duration::from_secs(1));
    let (report, restore_state) =
        tokio::join!(send_first_attempt(&client, PAYMENT, Duration::from_millis(500)), async {
            sleep(Duration::from_millis(100)).await;
            back_up_state(&network)
        });
    assert_eq!(report.unwrap().status, NotSent);
    restore_state(true);
    network.set_round_trip(Duration::ZERO);
    sleep(Duration::from_secs(100)).await;
    expect_verified(&network.open_client()).await;
    assert_eq!(count_holders(&network, PAYMENT), 0);
}

#[tokio::test(start_paused = true)]
async fn send_stays_stored_if_an_older_state_is_restored_during_it() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    let restore_state = back_up_state(&network);
    network.set_round_trip(Duration::from_millis(400));
    let (report, ()) = tokio::join!(client.send(PAYMENT, TIMEOUT), async {
        sleep(Duration::from_millis(100)).await;
        restore_state(true);
    });
    assert_ne!(report.unwrap().status, NotSent);
    assert_eq!(network.open_client().list_sends().unwrap().len(), 1);
}

async fn expect_no_upload_with_unreadable_state(network: &TestNetwork, app: &Client) {
    fs::remove_file(network.get_state_path()).unwrap();
    fs::create_dir(network.get_state_path()).unwrap();
    let report = app.send(PAYMENT, TIMEOUT).await.unwrap();
    assert_eq!((report.status, count_holders(network, PAYMENT)), (Unknown, 0));
    assert!(report.save_error.is_some());
}

#[tokio::test(start_paused = true)]
async fn send_is_no_error_and_does_not_leave_while_the_state_is_unreadable() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    clear_pools(&network);
    expect_no_upload_with_unreadable_state(&network, &app).await;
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
async fn new_client_never_reports_an_accepted_send_as_not_sent_after_the_state_is_deleted() {
    let network = TestNetwork::new(8);
    assert_eq!(network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().status, Pending);
    fs::remove_dir_all(network.directory.path()).unwrap();
    let report = network.open_client().send(PAYMENT, Duration::ZERO).await.unwrap();
    assert_ne!(report.status, NotSent, "W24: an accepted send was reported as not_sent");
    assert_eq!(network.open_client().list_sends().unwrap().len(), 1);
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
async fn first_attempt_that_is_cancelled_at_any_time_is_stored_once() {
    for milliseconds in (0..300).step_by(50) {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(100));
        let client = network.open_client();
        let call = send_first_attempt(&client, PAYMENT, TIMEOUT);
        tokio::time::timeout(Duration::from_millis(milliseconds), call).await.unwrap_err();
        let [send] = network.open_client().list_sends().unwrap()[..] else { panic!("expected one send") };
        assert_eq!((send.status, send.attempt_count), (Unknown, 1), "after {milliseconds} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_resumption_undoes_a_withdrawal() {
    for (is_stored, is_first_attempt) in [(false, false), (false, true), (true, false)] {
        let network = TestNetwork::new(8);
        let (app, extension) = (network.open_client(), network.open_client());
        if is_stored {
            let _ = app.send(PAYMENT, Duration::ZERO).await.unwrap();
        }
        let late_send = app.send_with_options(PAYMENT, TIMEOUT, SendOptions { is_first_attempt });
        extension.withdraw_send(compute_transaction_id(PAYMENT)).await.unwrap();
        let report = late_send.await.unwrap();
        assert_eq!((report.status, report.is_withdrawn, report.retry_after), (Unknown, true, None), "W44");
        assert!(app.send(PAYMENT, TIMEOUT).now_or_never().is_none_or(|result| result.unwrap().is_withdrawn));
        sleep(Duration::from_secs(100)).await;
        assert_eq!(
            (app.sync(TIMEOUT).await.unwrap().sends, count_holders(&network, PAYMENT)),
            (Vec::new(), 0)
        );

        assert_eq!(extension.resume_send(PAYMENT).await.unwrap().id, report.id);
        expect_verified(&app).await;
        assert_eq!(count_holders(&network, PAYMENT), 8);
        assert!(!app.send(PAYMENT, TIMEOUT).await.unwrap().is_withdrawn);
    }
}

#[tokio::test(start_paused = true)]
async fn open_client_keeps_a_cancelled_send_of_a_corrupt_state() {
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
        // The hello, the connect and the handshake precede the upload.
        sleep(Duration::from_millis(1250)).await;
        extension.withdraw_send(compute_transaction_id(PAYMENT)).await.unwrap().unwrap();
    });
    assert_eq!((report.unwrap().status, count_offers()), (Unknown, 1));
}

#[tokio::test(start_paused = true)]
async fn cancellation_returns_the_result_of_a_first_attempt_and_of_an_unstored_send() {
    for (is_first_attempt, is_writable) in [(true, true), (true, false), (false, true), (false, false)] {
        for milliseconds in (0..300).step_by(50) {
            let network = TestNetwork::new(8);
            network.set_round_trip(Duration::from_millis(100));
            if !is_writable {
                network.set_state_writable(false);
            }
            let (client, options) = (network.open_client(), SendOptions { is_first_attempt });
            let cancellation = sleep(Duration::from_millis(milliseconds));
            let result = client.send_until_cancelled(PAYMENT, TIMEOUT, options, cancellation).await;
            let outcome =
                result.ok().map(|report| report.map(|sent| (sent.status, sent.save_error.is_some())));
            let expected = match (is_first_attempt, is_writable) {
                (true, true) => Some(Some((Unknown, false))),
                (false, true) => Some(None),
                (_, false) => Some(Some((Unknown, true))),
            };
            assert_eq!(outcome, expected, "W62, after {milliseconds} ms");
            assert_eq!(network.open_client().list_sends().unwrap().len(), usize::from(is_writable));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_send_that_cannot_be_stored_is_reported_by_the_next_result() {
    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let client = network.open_client();
    network.set_state_writable(false);
    assert!(send_first_attempt(&client, PAYMENT, TIMEOUT).now_or_never().is_none());
    network.set_state_writable(true);
    let state_recovery = client.sync(TIMEOUT).await.unwrap().state_recovery.expect("W64");
    assert!(state_recovery.contains(&compute_transaction_id(PAYMENT).to_string()), "{state_recovery}");
    expect_verified(&client).await;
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
        let options = SendOptions { is_first_attempt: !has_send };
        let report = network.open_client().send_with_options(PAYMENT, Duration::ZERO, options).await.unwrap();
        assert_eq!((report.status, report.state_recovery), (expected_status, None));
    }
}

#[tokio::test(start_paused = true)]
async fn each_corruption_is_reported_once_whichever_call_is_first() {
    let network = TestNetwork::new(8);
    fs::write(network.get_state_path(), "corrupt").unwrap();
    let client = network.open_client();
    assert!(client.send(PAYMENT, TIMEOUT).await.unwrap().state_recovery.is_some());
    assert_eq!(client.sync(TIMEOUT).await.unwrap().state_recovery, None, "W81");
    for _ in 0..2 {
        fs::write(network.get_state_path(), "corrupt").unwrap();
        assert!(client.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn next_result_has_the_state_recovery_of_a_cancelled_send() {
    for (is_first_attempt, is_writable) in [(true, true), (true, false), (false, false)] {
        let network = TestNetwork::new(8);
        match is_writable {
            true => fs::write(network.get_state_path(), "corrupt").unwrap(),
            false => network.set_state_writable(false),
        }
        let (client, options) = (network.open_client(), SendOptions { is_first_attempt });
        let _ = client.send_until_cancelled(PAYMENT, TIMEOUT, options, async {}).await;
        if !is_writable {
            network.set_state_writable(true);
        }
        assert!(client.sync(TIMEOUT).await.unwrap().state_recovery.is_some(), "{options:?}, {is_writable}");
        expect_verified(&client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_state_permits_no_upload_of_a_known_send() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let id = app.send(PAYMENT, Duration::ZERO).await.unwrap().id;
    network.open_client().withdraw_send(id).await.unwrap();
    expect_no_upload_with_unreadable_state(&network, &app).await;
}

#[tokio::test(start_paused = true)]
async fn deferred_erasure_keeps_the_state_recovery_of_a_later_loss() {
    let network = TestNetwork::new(8);
    let id = network.open_client().send(b"earlier", Duration::ZERO).await.unwrap().id;
    let restore_state = back_up_state(&network);
    let lose_send = async |bytes| {
        let _ = network.open_client().send(bytes, Duration::ZERO).await.unwrap();
        restore_state(false);
    };
    lose_send(PAYMENT).await;
    let app = network.open_client();
    assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    lose_send(PAYMENT).await;
    network.open_client().withdraw_send(id).await.unwrap();
    assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn send_index_without_access_rights_is_replaced() {
    use std::os::unix::fs::PermissionsExt;
    let network = TestNetwork::new(8);
    let _ = network.open_client().send(b"earlier", Duration::ZERO).await.unwrap();
    let index_path = network.get_state_path().with_added_extension("send-index");
    fs::set_permissions(&index_path, fs::Permissions::from_mode(0o000)).unwrap();
    let report = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    assert_eq!((report.status, report.save_error, report.state_recovery), (Pending, None, None));
    assert_eq!(fs::metadata(index_path).unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test(start_paused = true)]
async fn first_attempt_either_permits_another_payment_or_is_named_by_state_recovery() {
    let mut error_count = 0;
    for milliseconds in (0..500).step_by(25) {
        let network = TestNetwork::new(8);
        network.set_round_trip(Duration::from_millis(100));
        network.set_state_writable(false);
        let (client, options) = (network.open_client(), SendOptions { is_first_attempt: true });
        let cancellation = sleep(Duration::from_millis(milliseconds));
        let result = client.send_until_cancelled(PAYMENT, TIMEOUT, options, cancellation).await;
        network.set_state_writable(true);
        let state_recovery = client.sync(TIMEOUT).await.unwrap().state_recovery;
        assert_eq!(result.is_ok(), state_recovery.is_some(), "W125, after {milliseconds} ms: {result:?}");
        error_count += usize::from(result.is_err());
    }
    assert!((1..20).contains(&error_count), "error_count is {error_count}");
}

/// The send index is a FIFO, whose first read takes 2 s of real time.
#[cfg(unix)]
#[tokio::test(start_paused = true)]
#[should_panic(expected = "W61, K22")]
async fn confirm_ends_within_1_s_of_its_timeout_although_the_state_file_stalls() {
    let network = TestNetwork::new(8);
    let (client, path) = (network.open_client(), network.get_state_path().with_added_extension("send-index"));
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::spawn(move || {
        let _writer = fs::File::options().write(true).open(&path).unwrap();
        fs::remove_file(path).unwrap();
        std::thread::sleep(Duration::from_secs(2));
    });
    let (start, timeout) = (std::time::Instant::now(), Duration::from_millis(100));
    let _ = client.confirm(compute_transaction_id(PAYMENT), timeout).await;
    assert!(start.elapsed() <= timeout + Duration::from_secs(1), "W61, K22: {:?}", start.elapsed());
}
