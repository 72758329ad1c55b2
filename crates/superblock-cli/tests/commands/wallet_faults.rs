//! Kills the wallet's commands at each operation on the state's files, and fails each one, before a reorg.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Command, Output},
};

use rustix::process::Signal;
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

/// Gives the lock file in `directory` the stamp of the copied state. A copy would never permit another payment.
fn update_stamp(directory: &Path) {
    let [state_path, lock_path] = ["state", "state.lock"].map(|name| directory.join(name));
    let (metadata, mut record) = (fs::metadata(state_path).unwrap(), fs::read(&lock_path).unwrap());
    let fields = [metadata.ino(), metadata.ctime() as u64, metadata.ctime_nsec() as u64];
    record[9..33].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    fs::write(lock_path, record).unwrap();
}

/// Runs `command_line` with the state in the directory `name`, and a clock that makes every resend due.
fn run_with_fault(
    workspace: &Workspace,
    command_line: &str,
    name: &str,
    (errno, count): (i32, i32),
    index: u32,
) -> Output {
    let directory = workspace.get_path(name).canonicalize().unwrap();
    let mut command =
        workspace.build_command(&format!("{command_line} {NETWORK} --state {name}/state --json"));
    command.env("LD_PRELOAD", workspace.get_path("file_faults.so")).env("FAULT_DIRECTORY", directory);
    command
        .envs([("FAULT_ERRNO", errno), ("FAULT_COUNT", count)].map(|(key, value)| (key, value.to_string())));
    command.env("FAULT_INDEX", index.to_string()).output().unwrap()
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
    update_stamp(&directory);
    workspace.write_file("payment", &name);
    let output = run_with_fault(workspace, command_line, &name, (errno, count), index);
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
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/file_faults.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source_path, "-ldl", "-o"]).arg(workspace.get_path("file_faults.so"));
    assert!(compiler.status().unwrap().success());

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
        assert_eq!(file_count, 2, "{name} has more than the state and its lock");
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
fn faulty_send_is_stored_unless_it_permits_another_payment() {
    assert!(check_faults("send --file payment", check_send).iter().any(|trial| trial.has_error));
}

#[test]
fn faulty_offline_send_is_stored_unless_it_permits_another_payment() {
    let trials = check_faults("send --file payment --timeout 0s", check_send);
    assert!(trials.iter().any(|trial| trial.report["payment_status"] == "not_sent"));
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
        assert!(run_with_fault(&workspace, "sync", name, (0, 0), 0).status.success(), "{name}");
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
