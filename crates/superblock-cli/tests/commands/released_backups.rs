//! Backups that the commands in the manuals of earlier releases make.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::{
    list_network::ListNetwork,
    support::{Workspace, fetch_status, fetch_tip, wait_until},
};

const VERIFY_COMMAND: &str = "verify-store --data-directory backup";
const RESTORE_COMMAND: &str = "restore --backup-directory backup --data-directory restored";

/// Copies the files of `data-0` that the manual of release 0.3.0 names.
fn create_backup(workspace: &Workspace) {
    let _ = fs::remove_dir_all(workspace.get_path("backup"));
    fs::create_dir(workspace.get_path("backup")).unwrap();
    let entries = fs::read_dir(workspace.get_path("data-0")).unwrap();
    for name in entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()) {
        if name == "chain.log" || name.ends_with(".segment") || name.starts_with("node.") {
            workspace.write_file(&format!("backup/{name}"), workspace.read_file(&format!("data-0/{name}")));
        }
    }
}

#[track_caller]
fn assert_defect(workspace: &Workspace, flags: &str, expected_file_name: &str, expected_cause: &str) {
    let report = workspace.run_json(&format!("{VERIFY_COMMAND} {flags}"), 1);
    assert_eq!([&report["status"], &report["defects"][0]["file_name"]], ["corrupt", expected_file_name]);
    assert!(report["defects"][0]["cause"].as_str().unwrap().contains(expected_cause), "{report}");
    if flags.is_empty() {
        workspace.assert_error(RESTORE_COMMAND, &[expected_file_name, expected_cause]);
    }
}

#[test]
fn a_backup_with_a_missing_empty_or_wrong_key_has_a_defect() {
    let network = ListNetwork::start(1, "");
    let workspace = &network.workspace;
    create_backup(workspace);
    workspace.run_command(VERIFY_COMMAND, 0);
    workspace.write_file("backup/node.key", workspace.read_file("publisher.key"));
    assert_defect(workspace, "", "node.key", &network.get_address(0)[..64]);
    workspace.write_file("backup/node.key", "");
    assert_defect(workspace, "", "node.key", "64 hexadecimal digits");
    fs::remove_file(workspace.get_path("backup/node.key")).unwrap();
    assert_defect(workspace, "", "node.key", "cannot read");
    workspace.run_command(&format!("{VERIFY_COMMAND} --key-file data-0/node.key"), 0);
    create_backup(workspace);
    workspace.write_file("backup/node.identity", "");
    assert_defect(workspace, "", "node.identity", "64 hexadecimal digits");
}

#[test]
fn a_key_outside_the_data_directory_is_named_or_checked() {
    let mut network = ListNetwork::start(1, "");
    network.workspace.run_command("key generate external.key", 0);
    network.restart_node(0, "--key-file external.key");
    let workspace = &network.workspace;
    create_backup(workspace);
    let stdout = workspace.run_command(VERIFY_COMMAND, 0).stdout;
    assert!(stdout.contains("does not hold the node's key") && stdout.contains("external.key"), "{stdout}");
    workspace.run_command(&format!("{VERIFY_COMMAND} --key-file external.key"), 0);
    assert_defect(workspace, "--key-file publisher.key", "publisher.key", &network.get_address(0)[..64]);
}

/// Returns a stopped network with a valid backup, whose log has several commits.
fn create_mined_backup() -> ListNetwork {
    let mut network = ListNetwork::start(1, "--mine --mining-interval 10ms");
    wait_until("the node has mined", || {
        fetch_tip(&network.nodes[0].1)?["height"].as_u64().filter(|height| *height > 4010)
    });
    assert!(network.nodes[0].0.stop_with_signal(Signal::TERM).success());
    create_backup(&network.workspace);
    network.workspace.run_command(VERIFY_COMMAND, 0);
    network
}

#[test]
fn a_backup_of_release_0_4_0_restores_unless_its_log_is_cut_between_two_commits() {
    let mut network = create_mined_backup();
    network.workspace.run_command("key generate external.key", 0);
    network.nodes[0] = network.spawn_node(0, "--key-file external.key --mine --mining-interval 10ms");
    let height = network.nodes[0].1["tip"]["height"].as_u64().unwrap();
    wait_until("the node has mined", || {
        (fetch_tip(&network.nodes[0].1)?["height"].as_u64()? > height + 1).then_some(())
    });
    assert!(network.nodes[0].0.stop_with_signal(Signal::TERM).success());
    let workspace = &network.workspace;
    let script =
        format!("superblock() {{ \"$0\" \"$@\"; }}\n{}", include_str!("../fixtures/backup-0.4.0.sh"));
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_superblock")]).current_dir(workspace.get_path(""));
    assert!(command.output().unwrap().status.success());
    let report = workspace.run_json(RESTORE_COMMAND, 0);
    assert_eq!(report["is_end_verified"], true);
    assert_eq!(workspace.run_json("verify-store --data-directory restored", 0)["tip"], report["tip"]);
    assert_eq!(report["tip"], workspace.run_json("verify-store --data-directory data-0", 0)["tip"]);
    assert_eq!(workspace.read_file("restored/node.key"), workspace.read_file("external.key"));
    workspace.write_file("backup/node.key", workspace.read_file("publisher.key"));
    workspace.assert_error(RESTORE_COMMAND, &["node.key", "wallets know the node as"]);
    workspace.write_file("backup/node.key", workspace.read_file("external.key"));
    workspace.run_command(VERIFY_COMMAND, 0);
    let bytes = workspace.read_file("backup/chain.log");
    let mut copy_offsets = (0..bytes.len()).rev().filter(|offset| bytes[*offset..].starts_with(b"SBLG"));
    workspace.write_file("backup/chain.log", &bytes[..copy_offsets.nth(1).unwrap()]);
    assert_defect(workspace, "", "chain.log", &format!("records \"{}\"", bytes.len()));
    // A restored node writes another log.
    drop(workspace.start_server("node --network network.toml --data-directory backup --listen 127.0.0.1:0"));
    workspace.run_command(VERIFY_COMMAND, 0);
}

#[test]
fn a_backup_without_a_chain_that_was_set_aside_has_a_defect() {
    let workspace = &create_mined_backup().workspace;
    let name = "future-chain-1-999999999999-0123456789abcdef";
    workspace.write_file(&format!("data-0/node.{name}"), "");
    create_backup(workspace);
    assert_defect(workspace, "", name, "has no chain.log");
}

/// The cut log equals a copy from before the last commit.
#[test]
fn a_copy_without_a_manifest_restores_and_its_end_is_reported_as_unknown() {
    let workspace = &create_mined_backup().workspace;
    let bytes = workspace.read_file("backup/chain.log");
    let mut copy_offsets = (0..bytes.len()).rev().filter(|offset| bytes[*offset..].starts_with(b"SBLG"));
    for length in [bytes.len(), copy_offsets.nth(1).unwrap()] {
        workspace.write_file("backup/chain.log", &bytes[..length]);
        for command in [VERIFY_COMMAND, RESTORE_COMMAND] {
            assert_eq!(workspace.run_json(command, 0)["is_end_verified"], false);
            assert!(workspace.run_command(command, 0).stdout.contains("cannot know whether the end"));
        }
        let [report, restored_report] = ["backup", "restored"]
            .map(|name| workspace.run_json(&format!("verify-store --data-directory {name}"), 0));
        assert_eq!([&report["tip"], &report["key"]], [&restored_report["tip"], &restored_report["key"]]);
    }
}

/// The cut log equals a copy from before the last commit, and the backup has no `chain.log.length`.
#[test]
#[should_panic(expected = "O12: ")]
fn a_backup_of_a_running_node_whose_log_is_cut_between_two_commits_has_a_defect() {
    let network = ListNetwork::start(1, "--mine --mining-interval 10ms");
    wait_until("the node has mined", || {
        fetch_tip(&network.nodes[0].1)?["height"].as_u64().filter(|height| *height > 4010)
    });
    let workspace = &network.workspace;
    create_backup(workspace);
    let bytes = workspace.read_file("backup/chain.log");
    let mut copy_offsets = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(b"SBLG"));
    workspace.write_file("backup/chain.log", &bytes[..copy_offsets.nth(10).unwrap()]);
    let output = workspace.build_command(VERIFY_COMMAND).output().unwrap();
    assert!(!output.status.success(), "O12: the truncated log passed");
}

#[test]
fn a_backup_with_a_truncated_or_damaged_log_has_a_defect() {
    let workspace = &create_mined_backup().workspace;
    let mut bytes = workspace.read_file("backup/chain.log");
    let last_copy_offset = bytes.windows(4).rposition(|window| window == b"SBLG").unwrap();
    for length in [bytes.len() - 1, last_copy_offset, last_copy_offset - 1] {
        workspace.write_file("backup/chain.log", &bytes[..length]);
        assert_defect(workspace, "", "chain.log", "truncated");
    }
    bytes[30] ^= 1;
    workspace.write_file("backup/chain.log", bytes);
    assert_defect(workspace, "", "chain.log", "damaged");
}

#[test]
fn a_restored_node_keeps_the_rotation_of_the_publisher() {
    let mut network = ListNetwork::start(1, "");
    let peers = [network.get_address(0)];
    network.workspace.run_command("key generate next.key", 0);
    network.sign_list("--key-file publisher.key", &peers);
    let version = network.publish_list("--key-file next.key --previous-key-file publisher.key", &peers);
    // The second backup is of a directory whose list an earlier release has saved.
    for is_upgraded in [false, true] {
        if is_upgraded {
            fs::rename(
                network.workspace.get_path("peers.toml"),
                network.workspace.get_path("data-0/peer-list.toml"),
            )
            .unwrap();
            fs::remove_file(network.workspace.get_path("data-0/node.peer-list")).unwrap();
            network.restart_node(0, "");
        }
        create_backup(&network.workspace);
        network.workspace.run_command(VERIFY_COMMAND, 0);
        let command = "node --network network.toml --data-directory backup --listen 127.0.0.1:0";
        network.workspace.run_command(
            &format!("peer-list sign --network network.toml --key-file publisher.key --output retired.toml --peer {}", peers[0]),
            0,
        );
        let (process, node) = network.workspace.start_server(&format!("{command} --http 127.0.0.1:0"));
        let status = fetch_status(&node);
        assert_eq!(status["peer_list_version"], version);
        drop(process);
        network.workspace.assert_error(&format!("{command} --peer-list retired.toml"), &["not signed by"]);
    }
    let bytes = network.workspace.read_file("backup/node.peer-list");
    network.workspace.write_file("backup/node.peer-list", &bytes[..bytes.len() / 2]);
    assert_defect(&network.workspace, "", "node.peer-list", "peer list");
}
