//! `superblock backup` and `superblock restore`.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
};

use rustix::process::Signal;
use superblock_chain::{ChainView, MemoryChain, Transaction};
use superblock_store::{Limits, Store, StoreView, share_history};
use superblock_testkit::{branch::read_blocks, generator::get_unix_time};
use superblock_wire::SignedPeerList;

use crate::{
    list_network::ListNetwork,
    support::{Workspace, copy_directory, fetch_status, fetch_tip, has_metric, wait_until},
};

const BACKUP_COMMAND: &str = "backup --data-directory data-0 --output-directory backup";
const RESTORE_COMMAND: &str = "restore --backup-directory backup --data-directory data-0";
const KEPT_CHAIN_NAME: &str = "future-chain-9999999999-999999999999-0123456789abcdef";

/// Returns the contents of all files below `directory`, by their relative paths.
pub fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), PathBuf::from(entry.file_name()));
        if path.is_dir() {
            files
                .extend(read_tree(&path).into_iter().map(|(file_name, bytes)| (name.join(file_name), bytes)));
        } else {
            files.insert(name, fs::read(path).unwrap());
        }
    }
    files
}

fn wait_for_height(network: &ListNetwork, height: u64) {
    wait_until("the node has mined", || {
        (fetch_tip(&network.nodes[0].1)?["height"].as_u64()? >= height).then_some(())
    });
}

fn stop_node(network: &mut ListNetwork) {
    assert!(network.nodes[0].0.stop_with_signal(Signal::TERM).success());
}

#[test]
fn a_backup_of_a_mining_node_restores_its_key_and_a_tip_that_it_had() {
    let mut network = ListNetwork::start(1, "--mine --mining-interval 5ms");
    wait_for_height(&network, 4010);
    let tip = network.workspace.run_json(BACKUP_COMMAND, 0)["tip"].clone();
    let (height, keys) = (tip["height"].as_u64().unwrap(), network.get_address(0)[..128].to_owned());
    assert!(height >= 4010, "{tip}");
    wait_for_height(&network, height + 10);
    network.workspace.assert_error(RESTORE_COMMAND, &["in use", "stop the node"]);
    stop_node(&mut network);
    let workspace = &network.workspace;
    let view = StoreView::open(workspace.get_path("data-0")).unwrap();
    assert_eq!(tip["hash"], view.read_record(height).unwrap().hash.to_string());
    assert_eq!(workspace.run_json("verify-store --data-directory backup", 0)["is_end_verified"], true);
    let mut command = Command::new("sha256sum");
    command.args(["--check", "--quiet", "manifest.sha256"]).current_dir(workspace.get_path("backup"));
    assert!(command.status().unwrap().success());

    workspace.write_file("data-0/1-1.overflow", "queued transactions");
    workspace.write_file("data-0/node.key", "another key");
    assert!(
        workspace
            .run_command(RESTORE_COMMAND, 0)
            .stdout
            .contains("data-0/old.1. It has the directory's previous key")
    );
    assert_eq!(StoreView::open(workspace.get_path("data-0/old.1")).unwrap().get_tip(), view.get_tip());
    assert_eq!(workspace.read_file("data-0/old.1/node.key"), b"another key");
    assert_eq!(workspace.read_file("data-0/1-1.overflow"), b"queued transactions");
    workspace.run_command("restore --backup-directory backup --data-directory data-1", 0);
    for name in ["backup/node.key", "data-0/node.key"] {
        assert_eq!(workspace.get_path(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
    for (_, node) in [0, 1].map(|index| network.spawn_node(index, "")) {
        assert_eq!(node["tip"], tip);
        assert!(node["peer"].as_str().unwrap().starts_with(&keys), "{node}");
    }
}

#[test]
fn backups_during_reorgs_and_merges_restore_to_committed_tips() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 100 --output-directory data", 0);
    let consensus = StoreView::open(workspace.get_path("data")).unwrap().consensus().clone();
    let limits =
        Limits { tail_byte_count: 3000, segment_block_count: 64, segment_count: 4, ..Limits::default() };
    let store = Store::open_with_limits(workspace.get_path("data"), &consensus, limits).unwrap();
    let (mut hashes, mut merge_count) = (HashSet::from([store.view().get_tip().hash]), 0);
    let create_backup = |index| {
        workspace.run_json(&format!("backup --data-directory data --output-directory backup-{index}"), 0)
    };
    let reports = thread::scope(|scope| {
        let backups = scope.spawn(|| Vec::from_iter((0..20).map(create_backup)));
        for round in (0u64..).take_while(|round| *round < 50 || !backups.is_finished()) {
            // The chain grows by one block in each round, and every other round replaces 10.
            let (view, depth) = (store.view(), round % 2 * 10);
            let fork_height = view.tip_height() - depth;
            let mut chain = MemoryChain::fork(view as Arc<dyn ChainView>, fork_height).unwrap();
            for _ in 0..=depth {
                let transactions = vec![Transaction(round.to_le_bytes().to_vec())];
                chain.mine_block(chain.state().tip().header.timestamp + 60, transactions);
            }
            hashes.insert(
                store.commit(fork_height, read_blocks(&chain, fork_height).unwrap()).unwrap().get_tip().hash,
            );
            merge_count += u32::from(store.merge_segments().unwrap());
        }
        backups.join().unwrap()
    });
    assert!(merge_count > 0);
    for (index, report) in reports.iter().enumerate() {
        workspace
            .run_command(&format!("restore --backup-directory backup-{index} --data-directory restored"), 0);
        assert_eq!(workspace.run_json("verify-store --data-directory restored", 0)["tip"], report["tip"]);
        assert!(hashes.contains(&report["tip"]["hash"].as_str().unwrap().parse().unwrap()), "{report}");
    }
}

#[test]
fn a_backup_with_any_truncated_missing_or_altered_file_is_refused() {
    let mut network = ListNetwork::start(1, "--mine --mining-interval 5ms");
    network.publish_list("--key-file publisher.key", &[network.get_address(0)]);
    wait_for_height(&network, 4010);
    let data_path = network.workspace.get_path("data-0");
    share_history(&data_path, data_path.join(KEPT_CHAIN_NAME)).unwrap();
    network.workspace.run_command(BACKUP_COMMAND, 0);
    stop_node(&mut network);
    let (workspace, expected_files) = (&network.workspace, read_tree(&data_path));
    let files = read_tree(&workspace.get_path("backup"));
    for name in ["node.key", "peer-list.toml", "manifest.json", &format!("{KEPT_CHAIN_NAME}/chain.log")] {
        assert!(files.contains_key(Path::new(name)), "{name}");
    }
    for (name, bytes) in &files {
        let (path, length) = (workspace.get_path("backup").join(name), bytes.len());
        let mut altered = bytes.clone();
        altered[length / 2] ^= 1;
        // The ends of a log's frames and of a text's lines are the cuts that are hardest to detect.
        let is_boundary =
            |offset: &usize| bytes[*offset..].starts_with(b"SBLG") || bytes[*offset - 1] == b'\n';
        let lengths = (1..length).rev().filter(is_boundary).take(2).chain([0, length - 1]);
        let contents =
            lengths.map(|length| bytes[..length].to_vec()).chain([altered, [bytes, &b"\n"[..]].concat()]);
        for content in contents.map(Some).chain([None]) {
            content
                .as_ref()
                .map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content))
                .unwrap();
            for command in [RESTORE_COMMAND, "verify-store --data-directory backup"] {
                let status = workspace.build_command(command).output().unwrap().status;
                assert_eq!(
                    status.code(),
                    Some(1),
                    "{command}: {name:?} has {:?} of {length} bytes",
                    content.map(|bytes| bytes.len())
                );
            }
            assert!(read_tree(&data_path) == expected_files, "{name:?}");
        }
        fs::write(&path, bytes).unwrap();
    }
    workspace.run_command("restore --backup-directory backup --data-directory restored", 0);
    assert!(
        read_tree(&workspace.get_path("restored").join(KEPT_CHAIN_NAME)).contains_key(Path::new("chain.log"))
    );
    workspace.run_command("verify-store --data-directory restored", 0);
}

#[test]
fn a_backup_that_has_lost_both_manifest_files_is_refused_if_its_log_is_cut() {
    let network = ListNetwork::start(1, "--mine --mining-interval 5ms");
    wait_for_height(&network, 4010);
    let workspace = &network.workspace;
    workspace.run_command(BACKUP_COMMAND, 0);
    for name in ["backup/manifest.json", "backup/manifest.sha256"] {
        fs::remove_file(workspace.get_path(name)).unwrap();
    }
    workspace.run_command("verify-store --data-directory backup", 0);
    let bytes = workspace.read_file("backup/chain.log");
    for length in (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(b"SBLG")) {
        workspace.write_file("backup/chain.log", &bytes[..length]);
        workspace.run_command("verify-store --data-directory backup", 1);
    }
}

#[test]
fn a_backup_replaces_nothing_and_fails_on_a_damaged_segment() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 5000 --output-directory data-0", 0);
    workspace.run_command(BACKUP_COMMAND, 0);
    let expected_files = read_tree(&workspace.get_path("backup"));
    workspace.assert_error(BACKUP_COMMAND, &["not empty"]);
    workspace.assert_error("backup --data-directory backup --output-directory backup", &["not empty"]);
    workspace.assert_error("restore --backup-directory backup --data-directory backup/.", &["are both"]);
    assert!(read_tree(&workspace.get_path("backup")) == expected_files);

    fs::create_dir(workspace.get_path("second")).unwrap();
    let command = "backup --data-directory data-0 --output-directory second";
    let lock = fs::File::open(workspace.get_path("second")).unwrap();
    lock.lock().unwrap();
    workspace.assert_error(command, &["another backup"]);
    lock.unlock().unwrap();
    let (name, mut bytes) = expected_files.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let name = name.to_str().unwrap();
    bytes[500_000] ^= 1;
    workspace.write_file(&format!("data-0/{name}"), bytes);
    workspace.assert_error(command, &[name, "damaged"]);
    assert_eq!(read_tree(&workspace.get_path("second")).len(), 0);
    workspace.run_command(RESTORE_COMMAND, 0);
    workspace.run_command(command, 0);
}

#[test]
fn a_backup_fails_if_the_end_of_the_log_is_damaged_or_cut() {
    let mut network = ListNetwork::start(1, "--mine --mining-interval 5ms");
    wait_for_height(&network, 4010);
    stop_node(&mut network);
    let workspace = &network.workspace;
    workspace.run_command(BACKUP_COMMAND, 0);
    let mut bytes = workspace.read_file("data-0/chain.log");
    let mut copy_offsets = (0..bytes.len()).rev().filter(|offset| bytes[*offset..].starts_with(b"SBLG"));
    let last_frame_offset = copy_offsets.nth(1).unwrap();
    // Only the manifest shows this cut.
    workspace.write_file("backup/chain.log", &bytes[..last_frame_offset]);
    workspace.assert_error("backup --data-directory backup --output-directory second", &["chain.log"]);
    bytes[last_frame_offset..].fill(0);
    workspace.write_file("data-0/chain.log", bytes);
    workspace
        .assert_error("backup --data-directory data-0 --output-directory second", &["chain.log", "damaged"]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_restore_replaces_a_log_whose_reads_fail() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 100 --output-directory data-0", 0);
    let tip = workspace.run_json(BACKUP_COMMAND, 0)["tip"].take();
    // The start of a process's memory is not mapped, so each read fails with EIO.
    fs::remove_file(workspace.get_path("data-0/chain.log")).unwrap();
    symlink("/proc/self/mem", workspace.get_path("data-0/chain.log")).unwrap();
    workspace.run_command(RESTORE_COMMAND, 0);
    assert_eq!(workspace.run_json("verify-store --data-directory data-0", 0)["tip"], tip);
}

#[test]
fn a_backup_finds_a_key_whose_link_has_got_another_target() {
    let network = ListNetwork::start(1, "");
    let workspace = &network.workspace;
    workspace.run_command("key generate version-1.key", 0);
    symlink("version-1.key", workspace.get_path("link.key")).unwrap();
    copy_directory(&workspace.get_path("history"), &workspace.get_path("data-1"));
    let _node = network.spawn_node(1, "--key-file link.key");
    fs::rename(workspace.get_path("version-1.key"), workspace.get_path("version-2.key")).unwrap();
    fs::remove_file(workspace.get_path("link.key")).unwrap();
    symlink("version-2.key", workspace.get_path("link.key")).unwrap();
    workspace.run_command("backup --data-directory data-1 --output-directory backup", 0);
    assert_eq!(workspace.read_file("backup/node.key"), workspace.read_file("version-2.key"));
}

/// Release 0.4.0 refuses a list file with any key that it does not know.
#[test]
fn a_node_and_a_restore_leave_a_copy_of_the_newest_list_without_its_roles() {
    let mut network = ListNetwork::start(1, "");
    let peers = [network.get_address(0)];
    network.publish_list("--key-file publisher.key", &peers);
    network.workspace.run_command(BACKUP_COMMAND, 0);
    let entry = network.workspace.run_command("key generate entry.key", 0).stdout;
    let flags = format!("--key-file publisher.key --entry {}@127.0.0.1:1", entry.trim());
    let version = network.publish_list(&flags, &peers);
    stop_node(&mut network);
    let workspace = &network.workspace;
    let check_copies = || {
        let [whole, compatible] = ["peer-list.toml", "node.peer-list"]
            .map(|name| SignedPeerList::parse(&workspace.read_file(&format!("data-0/{name}"))).unwrap());
        assert_eq!([whole.version(), compatible.version()], [version; 2]);
        assert!(!whole.lacks_roles() && compatible.lacks_roles());
    };
    check_copies();
    // Release 0.5.0 saved the whole list twice.
    workspace.write_file("data-0/node.peer-list", workspace.read_file("data-0/peer-list.toml"));
    workspace.run_command(RESTORE_COMMAND, 0);
    check_copies();
}

#[cfg(target_os = "linux")]
#[test]
fn commands_write_to_a_path_that_is_not_utf_8() {
    let network = ListNetwork::start(1, "");
    network.workspace.run_command(BACKUP_COMMAND, 0);
    let sign_command = format!(
        "peer-list sign --network network.toml --key-file publisher.key --peer {} --output",
        network.get_address(0)
    );
    let command_lines = [
        "backup --data-directory data-0 --output-directory",
        "restore --backup-directory backup --data-directory",
        "network-file --network network.toml --output",
        &sign_command,
    ];
    for (index, command_line) in (b'0'..).zip(command_lines) {
        let name: std::ffi::OsString = std::os::unix::ffi::OsStringExt::from_vec(vec![0xe9, index]);
        let output = network.workspace.build_command(command_line).arg(name).arg("--json").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_key_outside_the_data_directory_is_backed_up_and_never_replaced() {
    let mut network = ListNetwork::start(1, "");
    network.workspace.run_command("key generate external.key", 0);
    network.restart_node(0, "--key-file external.key");
    stop_node(&mut network);
    let workspace = &network.workspace;
    let rename_file =
        |name, new_name| fs::rename(workspace.get_path(name), workspace.get_path(new_name)).unwrap();
    rename_file("external.key", "moved.key");
    workspace.assert_error(BACKUP_COMMAND, &["external.key", "--key-file"]);
    workspace
        .assert_error(&format!("{BACKUP_COMMAND} --key-file publisher.key"), &["publisher.key has the key"]);
    rename_file("moved.key", "external.key");
    workspace.run_command(BACKUP_COMMAND, 0);
    rename_file("external.key", "moved.key");
    workspace.assert_error(&format!("{RESTORE_COMMAND} --key-file publisher.key"), &["never replaced"]);
    assert!(workspace.run_command(RESTORE_COMMAND, 0).stdout.contains("repeat this with --key-file"));
    for _ in 0..2 {
        workspace.run_command(&format!("{RESTORE_COMMAND} --key-file external.key"), 0);
        assert_eq!(workspace.read_file("external.key"), workspace.read_file("moved.key"));
    }
}

#[test]
fn a_flipped_bit_that_changes_only_the_signing_key_is_detected() {
    let mut network = ListNetwork::start(1, "");
    stop_node(&mut network);
    let workspace = &network.workspace;
    workspace.run_command(BACKUP_COMMAND, 0);
    // X25519 ignores the three lowest bits of the first byte.
    let mut private_key = hex::decode(workspace.read_file("data-0/node.key").trim_ascii()).unwrap();
    private_key[0] ^= 1;
    workspace.write_file("data-0/node.key", hex::encode(private_key));
    workspace.assert_error("backup --data-directory data-0 --output-directory second", &["has the key"]);
    workspace.run_command("verify-store --data-directory data-0", 1);
    workspace.assert_error(&format!("{RESTORE_COMMAND} --key-file data-0/node.key"), &["never replaced"]);
    let (_process, node) = network.spawn_node(0, "");
    assert!(has_metric(&node, "superblock_problem{code=\"identity_changed\"} 1"));
}

#[test]
fn a_restore_from_a_running_node_fails_or_installs_the_chain_that_it_has_verified() {
    let network = ListNetwork::start(1, "--mine --mining-interval 1ms");
    wait_for_height(&network, 4010);
    let workspace = &network.workspace;
    for _ in 0..5 {
        let command_line = "restore --backup-directory data-0 --data-directory restored --json";
        let output = workspace.build_command(command_line).output().unwrap();
        if output.status.code() != Some(1) {
            let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            assert_eq!(workspace.run_json("verify-store --data-directory restored", 0)["tip"], report["tip"]);
        }
    }
}

#[test]
fn a_restore_does_not_mix_networks() {
    let mut network = ListNetwork::start(1, "");
    network.publish_list("--key-file publisher.key", &[network.get_address(0)]);
    stop_node(&mut network);
    let workspace = &network.workspace;
    workspace.run_command("generate --blocks 10 --output-directory other --name other", 0);
    workspace.run_command("backup --data-directory other --output-directory backup", 0);
    for _ in 0..2 {
        let expected_files = read_tree(&workspace.get_path("data-0"));
        workspace.assert_error(RESTORE_COMMAND, &["another network"]);
        assert!(read_tree(&workspace.get_path("data-0")) == expected_files);
        workspace.write_file("data-0/chain.log", "damaged");
    }
    for name in superblock_node::PEER_LIST_FILE_NAMES {
        fs::remove_file(workspace.get_path("data-0").join(name)).unwrap();
    }
    workspace.assert_error(RESTORE_COMMAND, &["another network"]);
}

#[test]
fn a_restore_keeps_the_newer_of_two_lists_and_every_rotation() {
    let mut network = ListNetwork::start(1, "");
    let peers = [network.get_address(0)];
    network.workspace.run_command("key generate next.key", 0);
    for (name, flags) in [
        ("first", "--key-file publisher.key --version 1"),
        ("second", "--key-file publisher.key --version 2"),
        ("rotated", "--key-file next.key --previous-key-file publisher.key --version 3"),
    ] {
        network.publish_list(flags, &peers);
        network
            .workspace
            .run_command(&format!("backup --data-directory data-0 --output-directory {name}"), 0);
    }
    stop_node(&mut network);
    let workspace = &network.workspace;
    copy_directory(&workspace.get_path("history"), &workspace.get_path("retired"));
    let command =
        "peer-list sign --key-file publisher.key --version 9 --output retired/peer-list.toml --peer";
    workspace.run_command(&format!("{command} {}", peers[0]), 0);
    let steps = [
        ("first", 1),
        ("second", 2),
        ("first", 2),
        ("retired", 9),
        ("rotated", 3),
        ("retired", 3),
        ("first", 3),
    ];
    for (name, expected_version) in steps {
        workspace.run_command(&format!("restore --backup-directory {name} --data-directory data-1"), 0);
        let (_process, node) = network.spawn_node(1, "");
        assert_eq!(fetch_status(&node)["peer_list_version"], expected_version, "{name}");
    }
}

#[test]
fn a_node_that_starts_on_a_copy_of_a_backup_removes_the_manifest() {
    let network = ListNetwork::start(1, "");
    network.workspace.run_command("backup --data-directory data-0 --output-directory data-1", 0);
    drop(network.spawn_node(1, ""));
    assert_eq!(
        network.workspace.run_json("verify-store --data-directory data-1", 0)["is_end_verified"],
        false
    );
}

#[test]
fn a_backup_and_a_restore_need_no_further_thread() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 100 --output-directory data-0", 0);
    let restore_command = "restore --backup-directory backup --data-directory restored";
    for command_line in [BACKUP_COMMAND, "verify-store --data-directory backup", restore_command] {
        // No thread can get a stack of 2^60 bytes.
        let output = workspace
            .build_command(command_line)
            .env("RUST_MIN_STACK", (1u64 << 60).to_string())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_restored_miner_without_seeds_awaits_the_peers_of_its_backup_until_the_operator_trusts_its_tip() {
    let workspace = Workspace::new();
    let end_time = get_unix_time() - 20 * 3600;
    workspace
        .run_command(&format!("generate --blocks 4000 --end-time {end_time} --output-directory data-0"), 0);
    copy_directory(&workspace.get_path("data-0"), &workspace.get_path("data-1"));
    let command = "node --network data-1/network.toml --listen 127.0.0.1:0 --http 127.0.0.1:0";
    let (peer_process, peer) = workspace.start_server(&format!("{command} --data-directory data-1"));
    let seed = peer["peer"].as_str().unwrap();
    let (process, _) = workspace.start_server(&format!("{command} --data-directory data-0 --peer {seed}"));
    wait_until("the node has saved its peers", || {
        workspace.get_path("data-0/node.known-peers").exists().then_some(())
    });
    workspace.run_command(BACKUP_COMMAND, 0);
    drop((process, peer_process));

    workspace.run_command("restore --backup-directory backup --data-directory restored", 0);
    workspace.write_file("node.toml", "");
    let (process, miner) =
        workspace.start_server(&format!("{command} --data-directory restored --mine --config node.toml"));
    let status = wait_until("the miner has decided", || {
        Some(fetch_status(&miner)).filter(|status| status["reason"] != "connecting")
    });
    assert_eq!((&status["reason"], &status["tip"]), (&"unheard_peers".into(), &peer["tip"]));
    workspace.write_file("node.toml", format!("trusted_tip = {}", status["tip"]["hash"]));
    process.send_signal(Signal::HUP);
    wait_until("the miner has mined", || (fetch_tip(&miner)? != status["tip"]).then_some(()));
}
