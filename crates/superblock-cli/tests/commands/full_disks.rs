//! A node process whose writes fail. A limit on its files' size emulates a full disk, and needs no root.

use std::{fs, ops::Range, process::Command};

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::Value;
use superblock_chain::Transaction;
use superblock_node::NodeEvent;

use crate::{
    node_operations::{NODE_COMMAND, create_workspace, get_peer, start_node},
    support::{Process, Workspace, fetch_body, fetch_status, fetch_tip, wait_until},
};

/// Makes the event log the node's largest file.
const PADDING_BYTES: usize = 4 << 20;

/// The node ignores SIGXFSZ, and starts after the shell commands in `prelude`.
fn build_node_command(workspace: &Workspace, prelude: &str, flags: &str) -> Command {
    let script =
        format!("trap '' XFSZ; {prelude} exec \"$0\" {NODE_COMMAND} --data-directory history {flags}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_superblock")]);
    command.current_dir(workspace.get_path("")).env("RUST_LOG", "error");
    command
}

fn limit_file_size(process: &Process, byte_count: u64) {
    let limit = Rlimit { current: Some(byte_count), maximum: Some(byte_count) };
    prlimit(Some(process.get_pid()), Resource::Fsize, limit).unwrap();
}

fn build_transaction(value: u8) -> Transaction {
    Transaction(vec![value; 16 << 10])
}

fn post_transactions(node: &Value, values: Range<u8>) {
    wait_until("the node is ready", || fetch_tip(node));
    for value in values {
        let request = ureq::post(format!("{}/v1/transactions", node["http"].as_str().unwrap()));
        request.config().proxy(None).build().send(build_transaction(value).0).unwrap();
    }
}

/// Posts the transactions with `posted_values` to a miner, and waits until its chain has those and all with lower values.
fn mine_transactions(workspace: &Workspace, posted_values: Range<u8>) {
    let (mut process, node) = start_node(workspace, "history --mine --mining-interval 300ms");
    post_transactions(&node, posted_values.clone());
    for value in 0..posted_values.end {
        let path = format!("/v1/transactions/{}", build_transaction(value).compute_id());
        wait_until(&format!("transaction {value} is mined"), || {
            serde_json::from_slice::<Value>(&fetch_body(&node, &path)?).unwrap()["block"]["height"].as_u64()
        });
    }
    assert!(process.stop_with_signal(Signal::TERM).success());
}

/// Offers `node` a reorg of 100 blocks.
fn spawn_reorg(workspace: &Workspace, node: &Value) -> Process {
    let command_line = format!("reorg --peer {} --data-directory history --depth 100", get_peer(node));
    Process::spawn(&mut workspace.build_command(&command_line))
}

/// Stops `node` once it has adopted the reorg of [`spawn_reorg`]. Returns whether its exit was clean.
fn reorganize_and_stop(workspace: &Workspace, process: &mut Process, node: &Value) -> bool {
    let _reorg = spawn_reorg(workspace, node);
    wait_until("the node reorganizes or exits", || {
        let has_reorganized = fetch_tip(node).is_some_and(|tip| tip != node["tip"]);
        (has_reorganized || fetch_body(node, "/v1/status").is_none()).then_some(())
    });
    process.stop_with_signal(Signal::TERM).success()
}

#[test]
fn reorg_without_space_for_its_orphaned_transactions_loses_none() {
    let workspace = create_workspace();
    mine_transactions(&workspace, 0..40);
    let (mut process, node) = Process::spawn_server(&mut build_node_command(&workspace, "", "--json"));
    post_transactions(&node, 40..140);
    limit_file_size(&process, 2 << 20);
    let (reorg, old_tip) = (spawn_reorg(&workspace, &node), node["tip"].clone());
    wait_until("the node reports the full disk", || {
        fetch_status(&node)["warnings"].to_string().contains("disk_full: a heavier fork").then_some(())
    });
    assert!(process.stop_with_signal(Signal::TERM).success());
    drop(reorg);
    let (mut process, node) = start_node(&workspace, "history");
    assert_eq!(node["tip"], old_tip);
    assert!(reorganize_and_stop(&workspace, &mut process, &node));
    mine_transactions(&workspace, 140..141);
}

#[test]
fn failed_reorg_loses_no_transaction_whichever_chain_the_next_start_finds() {
    // The larger space holds one of the two copies of the log's frame.
    for (free_byte_count, is_chain_replaced) in [(0, false), (22 << 10, true)] {
        let workspace = create_workspace();
        mine_transactions(&workspace, 0..20);
        let (mut process, node) = Process::spawn_server(&mut build_node_command(&workspace, "", "--json"));
        // This reserves the pool's space before the limit applies.
        post_transactions(&node, 20..21);
        let log_length = fs::metadata(workspace.get_path("history/chain.log")).unwrap().len();
        limit_file_size(&process, log_length + free_byte_count);
        assert!(!reorganize_and_stop(&workspace, &mut process, &node));
        assert_eq!(start_node(&workspace, "history").1["tip"] != node["tip"], is_chain_replaced);
        mine_transactions(&workspace, 21..22);
    }
}

#[test]
fn node_without_space_for_a_copy_of_its_restored_pool_accepts_and_saves_transactions() {
    let workspace = create_workspace();
    let (mut process, node) = start_node(&workspace, "history");
    post_transactions(&node, 0..200);
    assert!(process.stop_with_signal(Signal::TERM).success());
    // The unit is 512 or 1,024 bytes, and the pool has 3.3 MB.
    let (mut process, node) =
        Process::spawn_server(&mut build_node_command(&workspace, "ulimit -f 2560;", "--json"));
    post_transactions(&node, 200..210);
    assert!(process.stop_with_signal(Signal::TERM).success());
    // The reserved space alone must suffice, as for a wallet's transactions.
    fs::remove_file(workspace.get_path("history/pool.journal")).unwrap();
    mine_transactions(&workspace, 210..211);
}

#[test]
fn node_stops_if_it_cannot_write_its_event_log() {
    let workspace = create_workspace();
    workspace.write_file("events", "\n".repeat(PADDING_BYTES));
    let output = build_node_command(&workspace, "ulimit -f 2048;", "--event-log events").output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(stderr.contains("cannot write its event log: File too large"), "{stderr}");
}

#[test]
fn incomplete_event_hides_no_served_tip_and_no_later_event() {
    let workspace = create_workspace();
    workspace.write_file("events", "\n".repeat(PADDING_BYTES));
    let mut command =
        build_node_command(&workspace, "", "--json --event-log events --mine --mining-interval 10ms");
    let (mut process, node) = Process::spawn_server(&mut command);
    let mut served_tips = vec![wait_until("the node is ready", || fetch_tip(&node))];
    limit_file_size(&process, workspace.read_file("events").len() as u64 + 5000);
    wait_until("the node exits", || {
        served_tips.extend((0..20).filter_map(|_| fetch_tip(&node)));
        fetch_body(&node, "/v1/status").is_none().then_some(())
    });
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let read_events = || String::from_utf8(workspace.read_file("events").split_off(PADDING_BYTES)).unwrap();
    let events = read_events();
    for tip in served_tips {
        let mut lines = events.lines().filter(|line| line.ends_with('}') && !line.contains("block_mined"));
        assert!(lines.any(|line| line.contains(tip["hash"].as_str().unwrap())), "{tip}");
    }
    drop(start_node(&workspace, "history --event-log events"));
    let events = read_events();
    let lines = events.lines().filter(|line| line.contains("started"));
    assert_eq!(lines.filter_map(NodeEvent::parse_log_line).count(), 2);
}
