//! The state file.

use std::{fs, sync::atomic::Ordering, time::Duration};

use sha2::{Digest, Sha256};
use superblock_client::{
    Client, ClientError, ClientOptions, Clock, NetworkFile, SendStatus, compute_transaction_id, import_chain,
};
use superblock_client_core::sync::StoredChain;
use superblock_net::StoredFile;

use crate::support::*;

/// Written by the first release for the main chain's block at [`TIP_HEIGHT`], with one learned peer
/// and one wrong reply. Never regenerate it: every later release must open it.
const VERSION_1: &[u8] = include_bytes!("../fixtures/version-1.state");

fn try_open(network: &TestNetwork, network_file: NetworkFile) -> Result<Client, ClientError> {
    Client::new(network_file, Some(&network.get_state_path()), network.build_options())
}

#[tokio::test(start_paused = true)]
async fn version_1_opens() {
    let mut network = TestNetwork::new(4);
    network.network_file.peers.truncate(3);
    fs::write(network.get_state_path(), VERSION_1).unwrap();
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    // The learned peer is dropped.
    assert_eq!((report.state_recovery, report.peers.len()), (None, 3));
    assert_eq!(report.result.unwrap().previous_tip, Some(build_main_prover(TIP_HEIGHT).tip()));
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    expect_verified(&network.open_client()).await;
    assert_eq!(fs::read(network.get_state_path()).unwrap()[..5], *b"SBWS\x05");
}

#[tokio::test(start_paused = true)]
async fn state_of_a_release_without_stored_sends_never_reports_not_sent() {
    let network = TestNetwork::new(8);
    let network_file = include_bytes!("../fixtures/release-0.3.0.toml");
    let path = network.directory.path().join("version-2.state");
    fs::write(&path, include_bytes!("../fixtures/release-0.3.0.state")).unwrap();
    fs::write(network.get_state_path(), VERSION_1).unwrap();
    let options = ClientOptions { peers: network.network_file.peers.clone(), ..network.build_options() };
    // The first send converts each file, and the second reads the converted one.
    for bytes in [b"pay 5", b"pay 6"] {
        let version_2_client = Client::open_with_network_bytes(network_file, Some(&path), options.clone());
        for client in [version_2_client.unwrap(), network.open_client()] {
            assert_eq!(client.send(bytes, Duration::ZERO).await.unwrap().status, SendStatus::Unknown);
        }
        expect_verified(&network.open_client()).await;
    }
}

/// Written by release 0.4.0 after these sends: "stable", "withdrawn" with its withdrawal, "pending", "interrupted", and
/// "killed", whose process was killed during its first attempt. Never regenerate it.
const VERSION_4: &[u8] = include_bytes!("../fixtures/release-0.4.0.state");

#[tokio::test(start_paused = true)]
async fn version_4_opens_with_its_tip_its_sends_and_its_withdrawal() {
    use SendStatus::*;
    let network = TestNetwork::new(1);
    fs::write(network.get_state_path(), VERSION_4).unwrap();
    let expected_sends =
        [("stable", Confirmed), ("pending", Pending), ("interrupted", Pending), ("killed", Unknown)]
            .map(|(text, status)| (compute_transaction_id(text.as_bytes()), status, status == Confirmed, 1));
    for expected_version in [4, 5] {
        assert_eq!(fs::read(network.get_state_path()).unwrap()[4], expected_version);
        let (network_bytes, path) =
            (include_bytes!("../fixtures/release-0.4.0.toml"), network.get_state_path());
        let client =
            Client::open_with_network_bytes(network_bytes, Some(&path), network.build_options()).unwrap();
        assert_eq!(client.get_stored_tip().unwrap().unwrap().tip.height, 1590);
        let sends = client.list_sends().unwrap();
        let summaries = sends.iter().map(|send| (send.id, send.status, send.is_stable, send.attempt_count));
        assert_eq!(Vec::from_iter(summaries), expected_sends);
        let report = client.send(b"withdrawn", Duration::ZERO).await.unwrap();
        assert_eq!((report.is_withdrawn, report.state_recovery), (true, None));
    }
}

#[tokio::test(start_paused = true)]
async fn lock_file_of_version_4_reveals_a_restore_and_keeps_its_withdrawal() {
    for is_restored in [false, true] {
        let network = TestNetwork::new(1);
        let (network_bytes, path) =
            (include_bytes!("../fixtures/release-0.4.0.toml"), network.get_state_path());
        fs::write(&path, VERSION_4).unwrap();
        // A tag, two stamps, no newest send, and one withdrawal. It is outdated unless it is that of a later state.
        let mut lock_bytes = [&[2][..], &[0; 96], &compute_transaction_id(b"pending").0].concat();
        lock_bytes[1..9].copy_from_slice(if is_restored {
            &[7; 8]
        } else {
            VERSION_4.last_chunk::<8>().unwrap()
        });
        fs::write(path.with_added_extension("lock"), lock_bytes).unwrap();
        for is_first in [true, false] {
            let client =
                Client::open_with_network_bytes(network_bytes, Some(&path), network.build_options()).unwrap();
            let report = client.send(b"pending", Duration::ZERO).await.unwrap();
            let actual = (report.is_withdrawn, report.state_recovery.is_some(), report.save_error);
            assert_eq!(actual, (is_restored, is_restored && is_first, None), "W65");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lock_file_of_version_4_keeps_the_withdrawal_of_a_corrupt_state() {
    let mut flipped_bytes = VERSION_4.to_vec();
    flipped_bytes[20] ^= 1;
    for state_bytes in [Vec::new(), flipped_bytes] {
        let network = TestNetwork::new(1);
        let path = network.get_state_path();
        fs::write(&path, state_bytes).unwrap();
        let mut lock_bytes = [&[2][..], &[0; 96], &compute_transaction_id(b"pending").0].concat();
        lock_bytes[1..9].copy_from_slice(VERSION_4.last_chunk::<8>().unwrap());
        fs::write(path.with_added_extension("lock"), lock_bytes).unwrap();
        assert!(network.open_client().send(b"pending", Duration::ZERO).await.unwrap().is_withdrawn, "W141");
    }
}

#[tokio::test(start_paused = true)]
async fn lock_file_of_version_4_revives_no_withdrawal_of_a_resumed_send() {
    let network = TestNetwork::new(1);
    let path = network.get_state_path();
    let lock_bytes = [&[2][..], &[0; 96], &compute_transaction_id(b"pending").0].concat();
    fs::write(path.with_added_extension("lock"), lock_bytes).unwrap();
    network.open_client().resume_send(b"pending").await.unwrap();
    fs::remove_file(path.with_added_extension("send-index")).unwrap();
    fs::remove_file(path).unwrap();
    assert!(!network.open_client().send(b"pending", Duration::ZERO).await.unwrap().is_withdrawn, "W97");
}

/// Release 0.5.0 changes only the state, so its deletion leaves the files of a withdrawal that still holds.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "W97")]
async fn lock_file_of_version_4_revives_no_withdrawal_that_release_0_5_has_resumed() {
    let network = TestNetwork::new(1);
    let lock_bytes = [&[2][..], &[0; 96], &compute_transaction_id(b"pending").0].concat();
    fs::write(network.get_state_path().with_added_extension("lock"), lock_bytes).unwrap();
    assert!(!network.open_client().send(b"pending", Duration::ZERO).await.unwrap().is_withdrawn, "W97");
}

#[tokio::test(start_paused = true)]
async fn send_keeps_a_lock_file_of_the_app() {
    let network = TestNetwork::new(1);
    let path = network.get_state_path().with_added_extension("lock");
    for contents in ["", "1234"] {
        fs::write(&path, contents).unwrap();
        let _ = network.open_client().send(format!("pay {contents}").as_bytes(), TIMEOUT).await.unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), contents);
    }
}

#[tokio::test(start_paused = true)]
async fn stored_tip_is_the_last_verified_one_with_its_age() {
    let network = TestNetwork::new(8);
    let memory_client = Client::new(network.network_file.clone(), None, network.build_options()).unwrap();
    let clients = [memory_client, network.open_client()];
    assert!(clients.iter().all(|client| client.get_stored_tip().unwrap().is_none()));
    let verified = expect_verified(&clients[0]).await;
    expect_verified(&network.open_client()).await;
    network.set_behavior(|_| Reaction::Ignore);
    for client in &clients {
        assert!(client.sync(TIMEOUT).await.unwrap().result.is_err());
    }
    let elapsed_seconds = network.clock.get_elapsed_time().as_secs();
    for (offset_seconds, expected_seconds) in [(86_400, 86_400 + elapsed_seconds), (-3600, 0)] {
        network.clock.offset_seconds.store(offset_seconds, Ordering::Relaxed);
        for client in &clients {
            let stored = client.get_stored_tip().unwrap().unwrap();
            assert_eq!((stored.tip, stored.tip_timestamp), (verified.tip, verified.tip_timestamp));
            assert_eq!(stored.age.as_secs(), expected_seconds);
        }
    }
    fs::write(network.get_state_path(), "corrupt").unwrap();
    assert!(matches!(clients[1].get_stored_tip(), Err(ClientError::StateCorrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn newer_version_and_other_network_are_refused_and_kept() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let content = b"SBWS\x06any later layout";
    let newer_file = [&content[..], &Sha256::digest(content)].concat();
    fs::write(network.get_state_path(), &newer_file).unwrap();
    for error in [try_open(&network, network.network_file.clone()).err(), client.sync(TIMEOUT).await.err()] {
        assert!(
            error
                .unwrap()
                .to_string()
                .ends_with("has format version 6, but this release reads only versions up to 5")
        );
    }
    assert_eq!(fs::read(network.get_state_path()).unwrap(), newer_file);

    fs::write(network.get_state_path(), VERSION_1).unwrap();
    let other_network = NetworkFile { consensus: build_consensus("other"), ..network.network_file.clone() };
    assert!(matches!(try_open(&network, other_network), Err(ClientError::StateNetwork { .. })));
}

#[tokio::test(start_paused = true)]
async fn network_file_is_refused_as_the_state_path() {
    let network = TestNetwork::new(1);
    network.network_file.save(&network.get_state_path()).unwrap();
    let result = Client::open(network.get_state_path(), network.get_state_path());
    assert!(matches!(result, Err(ClientError::StateIsNetworkFile { .. })));
}

#[tokio::test(start_paused = true)]
async fn corrupt_state_is_reported_once_kept_aside_and_replaced() {
    let network = TestNetwork::new(8);
    let flip_bit = |index: usize| {
        let mut bytes = VERSION_1.to_vec();
        bytes[index] ^= 2;
        bytes
    };
    let truncated = [0, 4, 100, VERSION_1.len() - 1].map(|length| VERSION_1[..length].to_vec());
    let flipped = [0, 4, 5, 40, 2000, VERSION_1.len() - 1].map(flip_bit);
    for contents in truncated.into_iter().chain(flipped).chain([vec![0; 5 << 20]]) {
        fs::write(network.get_state_path(), &contents).unwrap();
        let client = network.open_client();
        let report = client.sync(TIMEOUT).await.unwrap();
        assert!(report.state_recovery.unwrap().contains("was corrupt"));
        assert_eq!(report.result.unwrap().previous_tip, None);
        assert_eq!(fs::read(network.get_state_path().with_added_extension("corrupt")).unwrap(), contents);
        expect_verified(&client).await;
        assert!(expect_verified(&network.open_client()).await.previous_tip.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn writer_killed_before_its_rename_leaves_the_old_state() {
    let network = TestNetwork::new(8);
    let old_tip = expect_verified(&network.open_client()).await.tip;
    let temporary_path = network.get_state_path().with_added_extension("tmp");
    fs::write(&temporary_path, vec![7; 100_000]).unwrap();
    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip, Some(old_tip));
    assert!(!temporary_path.exists());
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip.unwrap().height, TIP_HEIGHT + 1);
}

#[tokio::test(start_paused = true)]
async fn failed_write_keeps_the_tip_and_the_floor_stays_in_memory() {
    let network = TestNetwork::new(8);
    network.set_state_writable(false);
    let client = network.open_client();
    let report = client.sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok() && report.save_error.unwrap().contains("cannot access state file"));
    network.set_state_writable(true);
    network.set_prover(&build_main_prover(TIP_HEIGHT - 100));
    for client in [Some(client), None] {
        let result = client.unwrap_or_else(|| network.open_client()).sync(TIMEOUT).await.unwrap().result;
        assert_eq!(result.unwrap_err().get_code(), "below_stored_work");
    }
}

#[tokio::test(start_paused = true)]
async fn slower_writer_keeps_the_heavier_chain() {
    let network = TestNetwork::new(8);
    let tip = expect_verified(&network.open_client()).await.tip;
    let lighter = build_main_prover(TIP_HEIGHT - 1);
    let chain = StoredChain::new(&network.network_file.consensus, lighter.proof().clone());
    import_chain(&network.get_state_path(), &network.network_file.consensus, chain).unwrap();
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip, Some(tip));
}

#[tokio::test(start_paused = true)]
async fn each_of_two_clients_on_one_file_learns_the_status_of_its_own_tip() {
    for (fork_depth, lead) in [(0, 1), (0, 900), (4, 1), (4, 900)] {
        let network = TestNetwork::new(8);
        let clients = [network.open_client(), network.open_client()];
        let (first, second) = tokio::join!(expect_verified(&clients[0]), expect_verified(&clients[1]));
        assert_eq!(first, second);
        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - fork_depth, TIP_HEIGHT + lead)));
        for client in &clients {
            let verified = expect_verified(client).await;
            assert_eq!((verified.previous_tip, verified.reorg.is_some()), (Some(first.tip), fork_depth > 0));
        }
    }
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn saved_file_keeps_its_symbolic_link_and_its_mode() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let network = TestNetwork::new(8);
    let target = network.directory.path().join("shared/real.state");
    symlink("shared/real.state", network.get_state_path()).unwrap();
    expect_verified(&network.open_client()).await;
    assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, 0o600);
    for (mode, height) in [0o600, 0o400, 0o664].into_iter().zip(TIP_HEIGHT + 1..) {
        fs::set_permissions(&target, fs::Permissions::from_mode(mode)).unwrap();
        network.set_prover(&build_main_prover(height));
        assert_eq!(expect_verified(&network.open_client()).await.previous_tip.unwrap().height, height - 1);
        assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, mode);
        assert!(network.get_state_path().is_symlink());
    }
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
#[should_panic(expected = "W61")]
async fn sync_ends_at_its_timeout_while_the_state_file_stalls() {
    let network = TestNetwork::new(1);
    let (client, path) = (network.open_client(), network.get_state_path().with_added_extension("send-index"));
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let fifo = fs::File::options().read(true).write(true).open(&path).unwrap();
    let fifo_path = path.clone();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(3));
        let _ = fs::remove_file(fifo_path);
        drop(fifo);
    });
    let _ = client.sync(Duration::ZERO).await;
    assert!(path.exists(), "W61: the call has waited for the end of the stall");
}
