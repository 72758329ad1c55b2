//! A state file that returns keeps its resends, and undoes no withdrawal.

use std::{fs, time::Duration};

use futures_util::FutureExt;
use superblock_client::compute_transaction_id;
use tokio::time::sleep;

use crate::{send::count_holders, stored_sends::clear_pools, support::*};

const PAYMENT: &[u8] = b"pay 5 to the bakery";
const CANCELLED_PAYMENT: &[u8] = b"pay 8 to the grocer";

#[tokio::test(start_paused = true)]
async fn state_that_was_missing_during_a_read_keeps_its_resends() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let _ = app.send(PAYMENT, TIMEOUT).await.unwrap();
    assert!(app.send(CANCELLED_PAYMENT, TIMEOUT).now_or_never().is_none());
    clear_pools(&network);
    let other_directory = tempfile::tempdir().unwrap();
    fs::rename(&network.directory, &other_directory).unwrap();
    app.list_sends().unwrap();
    fs::rename(&other_directory, &network.directory).unwrap();
    sleep(Duration::from_secs(100)).await;
    expect_verified(&app).await;
    assert_eq!([PAYMENT, CANCELLED_PAYMENT].map(|bytes| count_holders(&network, bytes)), [8, 8]);
}

#[tokio::test(start_paused = true)]
async fn open_client_keeps_a_withdrawal_through_repeated_restores() {
    // After a deletion, the state lacks the send that the app withdraws.
    for is_deleted in [false, true] {
        let network = TestNetwork::new(8);
        let [id, other_id] = [PAYMENT, b"other"].map(compute_transaction_id);
        for bytes in [PAYMENT, b"other"] {
            let _ = network.open_client().send(bytes, TIMEOUT).await.unwrap();
        }
        let older_state = fs::read(network.get_state_path()).unwrap();
        if is_deleted {
            fs::remove_file(network.get_state_path()).unwrap();
        }
        let app = network.open_client();
        assert_eq!(app.withdraw_send(id).await.unwrap().is_none(), is_deleted);
        for restore_index in 0..3 {
            clear_pools(&network);
            fs::write(network.get_state_path(), &older_state).unwrap();
            sleep(Duration::from_secs(100)).await;
            let report = app.sync(TIMEOUT).await.unwrap();
            let actual = (
                [PAYMENT, b"other"].map(|bytes| count_holders(&network, bytes)),
                report.state_recovery.is_some(),
            );
            assert_eq!(
                actual,
                ([0, 8], true),
                "is_deleted is {is_deleted}, restore_index is {restore_index}"
            );
        }
        // A send that is not listed is not resent after a reorg either.
        assert_eq!(
            Vec::from_iter(network.open_client().list_sends().unwrap().iter().map(|send| send.id)),
            [other_id]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn open_client_reports_a_restore_that_loses_a_resumption() {
    for is_resumed in [false, true] {
        let network = TestNetwork::new(8);
        let app = network.open_client();
        let id = app.send(PAYMENT, TIMEOUT).await.unwrap().id;
        app.withdraw_send(id).await.unwrap().unwrap();
        let older_state = fs::read(network.get_state_path()).unwrap();
        if is_resumed {
            network.open_client().resume_send(PAYMENT).await.unwrap();
        }
        expect_verified(&app).await;
        fs::write(network.get_state_path(), older_state).unwrap();
        assert_eq!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some(), is_resumed);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_restores_do_not_revive_a_withdrawn_send() {
    // After a deletion, the state lacks the send that the app withdraws.
    for is_deleted in [false, true] {
        let network = TestNetwork::new(8);
        let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
        let older_state = fs::read(network.get_state_path()).unwrap();
        if is_deleted {
            fs::remove_file(network.get_state_path()).unwrap();
        }
        assert_eq!(network.open_client().withdraw_send(id).await.unwrap().is_none(), is_deleted);
        clear_pools(&network);
        for restore_index in 0..3 {
            fs::write(network.get_state_path(), &older_state).unwrap();
            sleep(Duration::from_secs(100)).await;
            let report = network.open_client().sync(TIMEOUT).await.unwrap();
            let actual = (count_holders(&network, PAYMENT), report.state_recovery.is_some());
            assert_eq!(actual, (0, true), "is_deleted is {is_deleted}, restore_index is {restore_index}");
        }
        // A send that is not listed is not resent after a reorg either.
        assert_eq!(network.open_client().list_sends().unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_that_loses_the_repeat_of_a_withdrawn_send_is_reported() {
    for is_repeated in [false, true] {
        let network = TestNetwork::new(8);
        let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
        network.open_client().withdraw_send(id).await.unwrap().unwrap();
        let older_state = fs::read(network.get_state_path()).unwrap();
        if is_repeated {
            network.open_client().resume_send(PAYMENT).await.unwrap();
        }
        fs::write(network.get_state_path(), older_state).unwrap();
        assert_eq!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some(), is_repeated);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W126")]
async fn lost_state_keeps_the_last_of_a_resumption_and_a_withdrawal() {
    let mut withdrawn_cases = Vec::new();
    for case in 0..16 {
        let [is_deleted, is_reopened, has_read_last_state, is_withdrawn_again] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let network = TestNetwork::new(8);
        let (mut app, path) = (network.open_client(), network.get_state_path());
        let id = app.send(PAYMENT, Duration::ZERO).await.unwrap().id;
        for id in [id, compute_transaction_id(CANCELLED_PAYMENT)] {
            app.withdraw_send(id).await.unwrap();
        }
        let older_state = fs::read(&path).unwrap();
        network.open_client().resume_send(PAYMENT).await.unwrap();
        if is_withdrawn_again {
            network.open_client().withdraw_send(id).await.unwrap();
        }
        if has_read_last_state {
            app.list_sends().unwrap();
        }
        if is_deleted { fs::remove_file(&path) } else { fs::write(&path, older_state) }.unwrap();
        if is_reopened {
            app = network.open_client();
        }
        assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some(), "case {case}");
        let actual =
            (app.send(PAYMENT, TIMEOUT).await.unwrap().is_withdrawn, count_holders(&network, PAYMENT));
        assert!(
            actual == (true, 0) || (actual == (false, 8) && !is_withdrawn_again),
            "case {case}: {actual:?}"
        );
        withdrawn_cases.extend((actual.0 && !is_withdrawn_again).then_some(case));
        assert!(app.send(CANCELLED_PAYMENT, TIMEOUT).await.unwrap().is_withdrawn, "case {case}");
    }
    assert!(withdrawn_cases.is_empty(), "W126: the resumed send is withdrawn in {withdrawn_cases:?}");
}

#[tokio::test(start_paused = true)]
async fn resumption_of_another_send_after_a_restore_revives_no_withdrawn_send() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    app.withdraw_send(compute_transaction_id(PAYMENT)).await.unwrap();
    let id = app.send(CANCELLED_PAYMENT, Duration::ZERO).await.unwrap().id;
    let paths = [network.get_state_path(), network.get_state_path().with_added_extension("send-index")];
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    app.withdraw_send(id).await.unwrap();
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    network.open_client().resume_send(PAYMENT).await.unwrap();
    assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some());
    assert_eq!(count_holders(&network, CANCELLED_PAYMENT), 0);
}

#[tokio::test(start_paused = true)]
async fn open_client_keeps_a_withdrawal_that_follows_a_restore_of_both_files() {
    let network = TestNetwork::new(8);
    let app = network.open_client();
    let id = app.send(PAYMENT, Duration::ZERO).await.unwrap().id;
    let paths = [network.get_state_path(), network.get_state_path().with_added_extension("send-index")];
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    app.withdraw_send(id).await.unwrap();
    app.resume_send(PAYMENT).await.unwrap();
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    network.open_client().withdraw_send(id).await.unwrap();
    assert!(app.send(PAYMENT, TIMEOUT).await.unwrap().is_withdrawn);
}

#[tokio::test(start_paused = true)]
async fn removals_of_a_restored_state_explain_no_lost_send() {
    let network = TestNetwork::new(8);
    let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
    network.open_client().withdraw_send(id).await.unwrap();
    network.open_client().resume_send(PAYMENT).await.unwrap();
    let backup_directory = tempfile::tempdir().unwrap();
    fs::rename(&network.directory, &backup_directory).unwrap();
    let app = network.open_client();
    assert_eq!(app.send(b"other", Duration::ZERO).await.unwrap().state_recovery, None);
    fs::remove_dir_all(&network.directory).unwrap();
    fs::rename(&backup_directory, &network.directory).unwrap();
    assert!(app.sync(TIMEOUT).await.unwrap().state_recovery.is_some(), "W65");
    assert_eq!(app.list_sends().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn missing_corrupt_or_older_send_index_is_replaced_without_a_report() {
    let network = TestNetwork::new(8);
    let path = network.get_state_path().with_added_extension("send-index");
    let id = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap().id;
    network.open_client().withdraw_send(id).await.unwrap();
    let older_index = fs::read(&path).unwrap();
    network.open_client().resume_send(PAYMENT).await.unwrap();
    let index = fs::read(&path).unwrap();
    for contents in [None, Some(b"corrupt".to_vec()), Some(older_index)] {
        contents.map_or_else(|| fs::remove_file(&path), |contents| fs::write(&path, contents)).unwrap();
        expect_verified(&network.open_client()).await;
        assert_eq!(fs::read(&path).unwrap(), index);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W65")]
async fn deletion_of_the_state_and_its_index_is_reported() {
    let network = TestNetwork::new(8);
    let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
    fs::remove_dir_all(&network.directory).unwrap();
    assert!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some(), "W65");
}
