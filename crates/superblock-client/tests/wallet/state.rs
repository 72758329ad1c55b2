//! The state file.

use std::{fs, time::Duration};

use sha2::{Digest, Sha256};
use superblock_client::{Client, ClientError, ClientOptions, NetworkFile, SendStatus, import_chain};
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
    assert_eq!(fs::read(network.get_state_path()).unwrap()[..5], *b"SBWS\x04");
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

#[tokio::test(start_paused = true)]
async fn newer_version_and_other_network_are_refused_and_kept() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let content = b"SBWS\x05any later layout";
    let newer_file = [&content[..], &Sha256::digest(content)].concat();
    fs::write(network.get_state_path(), &newer_file).unwrap();
    for error in [try_open(&network, network.network_file.clone()).err(), client.sync(TIMEOUT).await.err()] {
        assert!(
            error
                .unwrap()
                .to_string()
                .ends_with("has format version 5, but this release reads only versions up to 4")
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
async fn sync_saves_its_tip_although_a_suspended_process_holds_the_lock() {
    let network = TestNetwork::new(8);
    let _lock = network.lock_state();
    let tip = expect_verified(&network.open_client()).await.tip;
    assert_eq!(expect_verified(&network.open_client()).await.previous_tip, Some(tip));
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
    for (mode, height) in [0o600, 0o400, 0o664].into_iter().zip(TIP_HEIGHT + 1..) {
        fs::set_permissions(&target, fs::Permissions::from_mode(mode)).unwrap();
        network.set_prover(&build_main_prover(height));
        assert_eq!(expect_verified(&network.open_client()).await.previous_tip.unwrap().height, height - 1);
        assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, mode);
        assert!(network.get_state_path().is_symlink());
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_state_of_an_earlier_release_never_reports_not_sent_while_its_lock_file_remains() {
    for is_converted in [false, true] {
        let network = TestNetwork::new(8);
        fs::write(network.get_state_path(), VERSION_1).unwrap();
        fs::write(network.get_state_path().with_added_extension("lock"), "").unwrap();
        if is_converted {
            expect_verified(&network.open_client()).await;
        }
        fs::remove_file(network.get_state_path()).unwrap();
        let report = network.open_client().send(b"pay 5", Duration::ZERO).await.unwrap();
        assert_eq!(report.status, SendStatus::Unknown, "is_converted is {is_converted}");
    }
}
