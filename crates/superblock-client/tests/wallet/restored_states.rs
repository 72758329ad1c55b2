//! A state file that returns keeps its resends, and undoes no withdrawal.

use std::{fs, time::Duration};

use futures_util::FutureExt;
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
            let _ = network.open_client().send(PAYMENT, TIMEOUT).await.unwrap();
        }
        fs::write(network.get_state_path(), older_state).unwrap();
        assert_eq!(network.open_client().sync(TIMEOUT).await.unwrap().state_recovery.is_some(), is_repeated);
    }
}
