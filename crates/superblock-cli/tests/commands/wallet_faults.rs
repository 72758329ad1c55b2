//! Kills, suspends and fails the wallet's commands at each operation on the state's files.

use std::{
    fs,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use superblock_client::compute_transaction_id;

use crate::support::{Workspace, copy_directory, fetch_body, fetch_tip, wait_until};

const NETWORK: &str = "--network net/network.toml";
const DEVNET: &str = "devnet --directory net --blocks 2000 --nodes 1";
/// Each is an `errno`, or 0 for a kill, and the number of operations that fail in a row.
const FAULTS: [(i32, i32); 4] = [(0, 1), (libc::EIO, 1), (libc::ENOSPC, 1), (libc::ENOSPC, i32::MAX)];

/// One faulty command with its own copy of the state.
struct Trial {
    /// The state's directory, and the bytes of the transaction that the command sends, if any.
    name: String,
    /// Null if the command was killed or failed.
    report: Value,
    has_error: bool,
}

fn find_send<'a>(report: &'a Value, transaction: &str) -> Option<&'a Value> {
    let id = compute_transaction_id(transaction.as_bytes()).to_string();
    report["sends"].as_array().unwrap().iter().find(|send| send["id"] == id)
}

fn send_transaction(workspace: &Workspace, transaction: &str) -> String {
    workspace.write_file("payment", transaction);
    let report = workspace.run_json(&format!("send {NETWORK} --state base/state --file payment"), 0);
    report["id"].as_str().unwrap().to_owned()
}

/// Returns `command_line` with the state in the directory `name`, and a clock that makes every resend due.
fn build_faulty_command(
    workspace: &Workspace,
    command_line: &str,
    name: &str,
    (errno, count): (i32, i32),
    index: u32,
) -> Command {
    let directory = workspace.get_path(name).canonicalize().unwrap();
    let mut command =
        workspace.build_command(&format!("{command_line} {NETWORK} --state {name}/state --json"));
    command.env("LD_PRELOAD", workspace.get_path("file_faults.so")).env("FAULT_DIRECTORY", directory);
    command
        .envs([("FAULT_ERRNO", errno), ("FAULT_COUNT", count)].map(|(key, value)| (key, value.to_string())));
    command.env("FAULT_INDEX", index.to_string());
    command
}

/// Returns `None` if the command has at most `index` file operations.
fn run_trial(
    workspace: &Workspace,
    command_line: &str,
    (errno, count): (i32, i32),
    index: u32,
) -> Option<Trial> {
    let name = format!("errno{errno}-count{count}-index{index}");
    let directory = workspace.get_path(&name);
    copy_directory(&workspace.get_path("base"), &directory);
    workspace.write_file("payment", &name);
    let output =
        build_faulty_command(workspace, command_line, &name, (errno, count), index).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    let has_fault = stderr.contains("injected a fault");
    match output.status.code() {
        Some(code) => assert!(matches!(code, 0 | 3) || (code == 1 && has_fault), "{name}: {stderr}"),
        None => assert!(errno == 0 && has_fault, "{name}: {}", output.status),
    }
    let report = serde_json::from_slice(&output.stdout).unwrap_or_default();
    has_fault.then_some(Trial { name, report, has_error: output.status.code() == Some(1) })
}

/// Builds the fault library, and a state with a send that a sync would find stable. Returns that send's height.
fn prepare_state(workspace: &Workspace) -> u64 {
    workspace.build_fault_library();
    let (mut devnet, manifest) = workspace.start_server(&format!("{DEVNET} --mining-interval 20ms"));
    workspace.run_json(&format!("sync {NETWORK} --state base/state"), 0);
    let (node, path) =
        (&manifest["nodes"][0], format!("/v1/transactions/{}", send_transaction(workspace, "mined")));
    let mined: Value =
        serde_json::from_slice(&wait_until("it is mined", || fetch_body(node, &path))).unwrap();
    let height = mined["block"]["height"].as_u64().unwrap();
    wait_until("it is stable", || fetch_tip(node).filter(|tip| tip["height"].as_u64() > Some(height + 40)));
    devnet.stop_with_signal(Signal::TERM);
    height
}

fn orphan_block(workspace: &Workspace, manifest: &Value, height: u64) {
    let node = &manifest["nodes"][0];
    let depth = fetch_tip(node).unwrap()["height"].as_u64().unwrap() + 1 - height;
    let [peer, directory] = ["peer", "data_directory"].map(|key| node[key].as_str().unwrap());
    let reorg =
        workspace.run_json(&format!("reorg --peer {peer} --data-directory {directory} --depth {depth}"), 0);
    wait_until("the node serves the branch", || {
        fetch_tip(node).filter(|tip| tip["hash"] == reorg["tip"]["hash"])
    });
}

/// Runs `command_line` with each fault at each operation. The state has a send that a sync finds stable, and an
/// unmined one. A reorg then orphans the first, and `check_trial` gets each trial with its sends after a sync.
fn check_faults(command_line: &str, check_trial: impl Fn(&Workspace, &Trial, &Value)) -> Vec<Trial> {
    let workspace = Workspace::new();
    let height = prepare_state(&workspace);
    let (_devnet, manifest) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    send_transaction(&workspace, "unmined");

    let mut trials = Vec::new();
    for fault in FAULTS {
        let old_count = trials.len();
        trials.extend((0..).map_while(|index| run_trial(&workspace, command_line, fault, index)));
        assert!(
            trials.len() > old_count + 10,
            "only {} operations were intercepted",
            trials.len() - old_count
        );
    }

    orphan_block(&workspace, &manifest, height);
    for trial @ Trial { name, .. } in &trials {
        let report = workspace.run_json(&format!("sync {NETWORK} --state {name}/state"), 0);
        assert!(report["state_recovery"].is_null() && report["save_error"].is_null(), "{name}: {report}");
        let list = workspace.run_json(&format!("send {NETWORK} --state {name}/state --list"), 0);
        let send = find_send(&list, "mined").unwrap();
        assert!(send["status"] != "confirmed" && send["block"].is_null(), "{name}: {send}");
        check_trial(&workspace, trial, &list);
        let file_count = fs::read_dir(workspace.get_path(name)).unwrap().count();
        assert_eq!(file_count, 2, "{name} has more than the state and its send index");
    }
    trials
}

fn check_send(workspace: &Workspace, Trial { name, report, has_error }: &Trial, list: &Value) {
    assert!(find_send(list, "unmined").is_some(), "{name}: {list}");
    let id = compute_transaction_id(name.as_bytes());
    let has_left = wait_until("the node answers", || {
        let status =
            &workspace.run_json(&format!("confirm {NETWORK} --transaction {id}"), 3)["payment_status"];
        (status != "unknown").then(|| status != "not_found")
    });
    let is_stored = find_send(list, name).is_some();
    if *has_error || report["payment_status"] == "not_sent" {
        assert!(!has_left && !is_stored, "{name} may be paid again, but has left or is stored: {report}");
    } else if has_left || (!report.is_null() && report["save_error"].is_null()) {
        assert!(is_stored, "{name} is lost: {report}");
    }
}

#[test]
fn faulty_first_attempt_is_stored_unless_it_permits_another_payment() {
    assert!(
        check_faults("send --file payment --first-attempt", check_send).iter().any(|trial| trial.has_error)
    );
}

#[test]
fn faulty_offline_first_attempt_is_stored_unless_it_permits_another_payment() {
    let trials = check_faults("send --file payment --first-attempt --timeout 0s", check_send);
    assert!(trials.iter().any(|trial| trial.report["payment_status"] == "not_sent"));
}

#[test]
fn faulty_send_is_stored_or_has_a_save_error_and_permits_no_other_payment() {
    let trials = check_faults("send --file payment", check_send);
    assert!(trials.iter().all(|trial| trial.report["payment_status"] != "not_sent"));
    assert!(trials.iter().any(|trial| trial.report["save_error"].is_string()));
}

/// Returns whether the child with `process_id` has stopped, or else has exited.
fn wait_for_stop(process_id: u32) -> bool {
    wait_until("the command stops or exits", || {
        let status = fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap();
        let state = status.rsplit_once(") ").unwrap().1.chars().next().unwrap();
        matches!(state, 'T' | 'Z').then_some(state == 'T')
    })
}

#[test]
fn suspended_command_holds_no_lock_and_neither_fails_nor_overwrites_another_send() {
    let workspace = Workspace::new();
    prepare_state(&workspace);
    let (_devnet, _) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    workspace.write_file("suspended", "suspended");
    workspace.write_file("payment", "other");
    for (kind, command_line) in [("sync", "sync"), ("send", "send --file suspended --first-attempt")] {
        let run_suspended = |index: &u32| {
            let name = format!("{kind}{index}");
            copy_directory(&workspace.get_path("base"), &workspace.get_path(&name));
            let mut command = build_faulty_command(&workspace, command_line, &name, (-1, 1), *index);
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            if !wait_for_stop(child.id()) {
                return !child.wait().unwrap().success();
            }
            let descriptors = fs::read_dir(format!("/proc/{}/fdinfo", child.id())).unwrap();
            let details = String::from_iter(descriptors.flat_map(|entry| fs::read_to_string(entry?.path())));
            let other = workspace
                .build_command(&format!("send {NETWORK} --state {name}/state --file payment"))
                .output();
            kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
            assert!(child.wait().unwrap().success() && other.unwrap().status.success(), "{name}");
            assert!(!details.contains("lock:"), "iOS would end {name}: {details}");
            let list = workspace.run_json(&format!("send {NETWORK} --state {name}/state --list"), 0);
            let are_stored = ["mined", "other", "suspended"].map(|text| find_send(&list, text).is_some());
            assert_eq!(are_stored, [true, true, kind == "send"], "{name}: {list}");
            true
        };
        assert!((0..).take_while(run_suspended).count() > 10, "too few operations were intercepted");
    }
}

#[test]
fn wallet_needs_no_lock_no_chmod_and_no_flush_of_a_directory() {
    use std::os::unix::fs::PermissionsExt;
    let workspace = Workspace::new();
    prepare_state(&workspace);
    let (_devnet, _) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    for errno in [libc::EPERM, libc::EINVAL, libc::ENOSYS, libc::EOPNOTSUPP] {
        let name = format!("errno{errno}");
        copy_directory(&workspace.get_path("base"), &workspace.get_path(&name));
        let path = workspace.get_path(&name).join("state");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        for (command_line, is_corrupt) in [("sync", false), ("send --file payment", false), ("sync", true)] {
            if is_corrupt {
                fs::write(&path, "corrupt").unwrap();
            }
            let mut command = build_faulty_command(&workspace, command_line, &name, (errno, i32::MAX), 0);
            let output = command.env("FAULT_OPTIONAL", "1").output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            assert!(output.status.success() && report["save_error"].is_null(), "W46: {output:?}");
            assert!(String::from_utf8(output.stderr).unwrap().contains("injected a fault"));
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
}

#[test]
fn lack_of_descriptors_causes_no_panic() {
    let workspace = Workspace::new();
    let (_devnet, _) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    workspace.write_file("payment", "pay 5");
    let run_send = |limit| {
        let script = format!(
            "ulimit -n {limit}; exec \"$0\" send {NETWORK} --state state --file payment --timeout 2s"
        );
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_superblock")]).current_dir(workspace.get_path("."));
        command.output().unwrap()
    };
    for output in (4..12).map(run_send) {
        assert_ne!(output.status.code(), Some(101), "{output:?}");
    }
    assert!(run_send(64).status.success());
}

#[test]
fn reorg_that_a_command_cannot_print_is_repeated() {
    let workspace = Workspace::new();
    let (_devnet, manifest) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    let sync = format!("sync {NETWORK} --state state");
    let confirm =
        format!("confirm {NETWORK} --state state --transaction {}", compute_transaction_id(b"absent"));
    for command_line in [&sync, &format!("{sync} --follow"), &confirm] {
        let shown_tip = &workspace.run_json(&sync, 0)["tip"];
        orphan_block(&workspace, &manifest, shown_tip["height"].as_u64().unwrap());
        let (_, writer) = std::io::pipe().unwrap();
        assert!(!workspace.build_command(command_line).stdout(writer).output().unwrap().status.success());
        let stored = workspace.run_json(&format!("{sync} --stored-tip"), 0);
        assert!(stored["tip"] != *shown_tip && stored["age_ms"].is_u64(), "{stored}");
        assert_eq!(workspace.run_json(&sync, 0)["reorg"]["orphaned_tip"], *shown_tip, "{command_line}");
    }
}

#[test]
fn faulty_sync_loses_no_send_and_keeps_no_false_status() {
    check_faults("sync", |_, Trial { name, report, .. }, list| {
        assert!(find_send(list, "unmined").is_some(), "{name}: {list}");
        if !report.is_null() {
            assert_eq!(find_send(report, "mined").unwrap()["is_stable"], true, "{name}: {report}");
            assert_eq!(find_send(report, "unmined").unwrap()["attempt_count"], 2, "{name}: {report}");
        }
    });
}

#[test]
fn killed_sync_before_deep_reorg() {
    let workspace = Workspace::new();
    let height = prepare_state(&workspace);
    let (_devnet, manifest) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    send_transaction(&workspace, "unmined");
    let list_sends =
        |name: &str| workspace.run_json(&format!("send {NETWORK} --state {name}/state --list"), 0);
    let mut trials = Vec::from_iter((0..).map_while(|index| run_trial(&workspace, "sync", (0, 1), index)));
    // These were killed during or after the resend of the second transaction.
    trials.retain(|trial| find_send(&list_sends(&trial.name), "unmined").unwrap()["attempt_count"] == 2);
    assert!(trials.len() > 10, "only {} kills followed the start of the resend", trials.len());
    orphan_block(&workspace, &manifest, height);
    for Trial { name, .. } in &trials {
        assert!(
            build_faulty_command(&workspace, "sync", name, (0, 0), 0).output().unwrap().status.success(),
            "{name}"
        );
        let list = list_sends(name);
        let send = find_send(&list, "mined").unwrap();
        assert!(send["status"] != "confirmed" && send["attempt_count"] == 2, "{name} was not resent: {send}");
    }
}

#[test]
fn faulty_withdrawal_succeeds_only_if_it_is_stored() {
    let command_line = format!("send --withdraw {}", compute_transaction_id(b"unmined"));
    check_faults(&command_line, |workspace, Trial { name, report, .. }, list| {
        assert!(report.is_null() || find_send(list, "unmined").is_none(), "{name}: {list}");
        workspace.write_file("payment", "unmined");
        let repeat = workspace
            .run_json(&format!("send {NETWORK} --state {name}/state --file payment --timeout 0s"), 3);
        assert_ne!(repeat["payment_status"], "not_sent", "{name}");
        assert_eq!(repeat["is_withdrawn"], find_send(list, "unmined").is_none(), "{name}");
        let resumed =
            workspace.run_json(&format!("send {NETWORK} --state {name}/state --file payment --resume"), 0);
        assert_eq!(resumed["is_withdrawn"], false, "{name}");
    });
}

#[test]
fn accepted_send_succeeds_although_it_has_no_thread_or_no_output() {
    let workspace = Workspace::new();
    let (_devnet, _) = workspace.start_server(&format!("{DEVNET} --no-mine"));
    workspace.write_file("payment", "pay 5");
    let command_line = format!("send {NETWORK} --state state --file payment");
    // No thread can get a stack of this size.
    let output = workspace
        .build_command(&command_line)
        .env("RUST_MIN_STACK", (1_u64 << 60).to_string())
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(0), "{output:?}");

    let (_, writer) = std::io::pipe().unwrap();
    let output = workspace.build_command(&command_line).stdout(writer).output().unwrap();
    assert_eq!(output.status.code(), Some(0), "{output:?}");
    assert!(String::from_utf8(output.stderr).unwrap().contains("Pending"));
}
