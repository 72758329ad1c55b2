//! `load` and `check`, with the steps of a run across machines.

use std::{
    fs::{self, File},
    process::Command,
};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Process, Workspace, fetch_tip, wait_until};

/// Starts a mining node on `data` that appends to node.log and events.log, and returns its addresses.
fn start_node(workspace: &Workspace) -> (Process, Value) {
    let log = File::options().create(true).append(true).open(workspace.get_path("node.log")).unwrap();
    let output_path = workspace.get_path("node.json");
    let arguments = "node --json --network chain/network.toml --data-directory data --key-file node.key \
                     --listen 127.0.0.1:0 --http 127.0.0.1:0 --mine --mining-interval 50ms --event-log events.log";
    let mut command = Command::new(env!("CARGO_BIN_EXE_superblock"));
    command.args(arguments.split_whitespace()).current_dir(workspace.get_path("")).env_remove("RUST_LOG");
    let process = Process::spawn(command.stdout(File::create(&output_path).unwrap()).stderr(log));
    let node: Value =
        wait_until("the node listens", || serde_json::from_slice(&fs::read(&output_path).unwrap()).ok());
    let get_height = |tip: &Value| tip["height"].as_u64().unwrap();
    wait_until("the node has mined", || {
        fetch_tip(&node).filter(|tip| get_height(tip) > get_height(&node["tip"]))
    });
    (process, node)
}

fn list_violated_promises(report: &Value) -> Vec<&str> {
    let promises = report["promises"].as_object().unwrap().iter();
    promises.filter(|(_, result)| result["violation_count"] != 0).map(|(name, _)| name.as_str()).collect()
}

#[test]
fn histories_logs_and_disks_merge_and_real_block_loss_is_caught() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 2000 --seed 1 --output-directory chain", 0);
    let restore_chain = || {
        let _ = fs::remove_dir_all(workspace.get_path("data"));
        superblock_store::share_history(workspace.get_path("chain"), workspace.get_path("data")).unwrap();
    };
    restore_chain();
    workspace.run_command("key generate node.key", 0);
    let mut sync_count = 0;
    for seed in 1..=2 {
        let (mut process, node) = start_node(&workspace);
        let [peer, url] = ["peer", "http"].map(|field| node[field].as_str().unwrap());
        let load = format!(
            "load --network chain/network.toml --peer {peer} --metrics {url} --rate 50 --duration 500ms"
        );
        let report = workspace.run_json(&format!("{load} --seed {seed} --history {seed}.jsonl"), 0);
        assert_eq!(report["undecided_count"], 0);
        sync_count += report["sync_count"].as_u64().unwrap();
        process.stop_with_signal(Signal::KILL);
    }
    // A kill loses the queued lines of node.log, so only events.log is complete.
    assert_eq!(workspace.run_json("check node.log --disk data", 0)["restart_count"], 1);
    workspace.run_command("check events.log --disk data --output disk.jsonl", 0);
    let check = "check 1.jsonl 2.jsonl events.log disk.jsonl";
    let report = workspace.run_json(&format!("{check} --chain chain"), 0);
    assert!(sync_count > 20 && report["sync_count"] == sync_count, "{report}");
    for (figure, expected) in [("unchecked_count", 0), ("restart_count", 1), ("disk_count", 1)] {
        assert_eq!(report[figure], expected, "{figure}");
    }
    assert_ne!(workspace.run_json(check, 0)["unchecked_count"], 0);

    // The acknowledged blocks vanish, as if they had never been flushed.
    restore_chain();
    assert_eq!(
        list_violated_promises(&workspace.run_json("check node.log --disk data", 1)),
        ["saved_blocks_survive"]
    );
    drop(start_node(&workspace));
    assert_eq!(list_violated_promises(&workspace.run_json(check, 1)), ["saved_blocks_survive"]);

    workspace.assert_error("check 1.jsonl 1.jsonl", &["1.jsonl, line", "read twice"]);
    workspace.assert_error("check node.log --disk data --output node.log", &["already exists"]);
    workspace.run_command("generate --blocks 10 --seed 2 --output-directory other", 0);
    workspace.assert_error("check 1.jsonl --chain other", &["genesis hash"]);
}

#[test]
fn scenario_history_is_checked_alone_and_a_mixed_fork_proof_in_it_is_caught() {
    let workspace = Workspace::new();
    let scenario = "duration = '0s'
        events = [
            { at = '0s', action = 'reorg', depth = 6 },
            { at = '0s', action = 'burst', group = 'phones', count = 5 },
        ]
        chain.block_count = 1000
        nodes.count = 1
        clients = [{ fresh_share = 1.0 }]";
    workspace.write_file("s.toml", scenario);
    let report = workspace.run_json("scenario s.toml --history run.jsonl", 0);
    assert_eq!(workspace.run_json("check run.jsonl", 0), report);

    // The replaced tip takes the position of the new chain's block 1,000 in the served segments.
    let text = fs::read_to_string(workspace.get_path("run.jsonl")).unwrap();
    let mut records: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let old_hash = records.iter().find(|record| record["event"] == "started").unwrap()["tip"]["hash"].clone();
    let replies = records.iter_mut().filter(|record| record["type"] == "reply");
    let headers = replies.flat_map(|reply| reply["headers"].as_array_mut().unwrap());
    headers.filter(|header| header[0] == 1000).for_each(|header| header[1] = old_hash.clone());
    workspace.write_file(
        "mixed.jsonl",
        records.iter().map(|record| format!("{record}\r\n\r\n")).collect::<String>(),
    );
    assert_eq!(list_violated_promises(&workspace.run_json("check mixed.jsonl", 1)), ["single_chain_proof"]);
}

/// The history has one sync of the 0.2.0 client, whose only honest peer answered 1.9 s late.
#[test]
fn recorded_sync_that_overrules_a_slow_honest_peer_violates_both_promises() {
    let workspace = Workspace::new();
    workspace.write_file("run.jsonl", include_str!("overruled_honest_peer.jsonl"));
    let report = workspace.run_json("check run.jsonl", 1);
    assert_eq!(report["silent_honest_peer_count"], 1);
    assert_eq!(
        list_violated_promises(&report),
        ["lighter_fork_needs_support", "no_lighter_tip", "tip_near_honest_peer"]
    );
}

#[test]
fn equal_proofs_of_an_unready_and_a_ready_node_violate_no_promise() {
    let workspace = Workspace::new();
    let scenario = "duration = '14s'
        events = [
            { at = '0s', action = 'partition', sides = [[2]] },
            { at = '11s', action = 'burst', group = 'isolated', count = 3 },
            { at = '13s', action = 'burst', group = 'ready', count = 3 },
        ]
        chain.block_count = 2000
        nodes.count = 3
        clients = [
            { name = 'isolated', fresh_share = 1.0, peers = [2] },
            { name = 'ready', fresh_share = 1.0, peers = [0] },
        ]";
    workspace.write_file("s.toml", scenario);
    let report = workspace.run_json("scenario s.toml", 0);
    assert_eq!(["isolated", "ready"].map(|name| &report["groups"][name]["undecided_count"]), [3, 0]);
}

#[test]
fn load_opens_more_connections_than_its_descriptor_limit() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_server("devnet --directory net --blocks 2000 --nodes 4 --no-mine");
    // About 200 new clients connect at once. The returning ones follow, and must outwait the slow connect.
    let script = "ulimit -n 96 && exec \"$0\" load --json --network net/network.toml --rate 4000 \
                  --fresh-share 0.5 --duration 100ms --block-udp --round-trip 1s --seed 1";
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_superblock")]).env("RUST_LOG", "info");
    let output =
        command.env("TOKIO_WORKER_THREADS", "2").current_dir(workspace.get_path("")).output().unwrap();
    let (stderr, report) =
        (String::from_utf8(output.stderr).unwrap(), serde_json::from_slice(&output.stdout));
    let report: Value = report.expect(&stderr);
    assert!(stderr.matches("started a worker process").count() >= 2, "{stderr}");
    assert!(report["sync_count"].as_u64().unwrap() > 50, "{report}");
    for figure in ["violation_count", "undecided_count", "silent_honest_peer_count"] {
        assert_eq!(report[figure], 0, "{figure}: {report}");
    }
}

#[test]
fn unusable_input_is_an_error_and_never_a_pass() {
    let workspace = Workspace::new();
    for (text, expected_phrase) in [
        ("", "holds no history record"),
        // A node can print its addresses before the first line of its log.
        (r#"{"http":null,"peer":"","public_http":null,"tip":{}}"#, "holds no history record"),
        ("\nplain text", "line 2: expected a history record"),
        (r#"{"type":"sync","load":1"#, "line 1: EOF while parsing"),
    ] {
        workspace.write_file("bad.jsonl", text);
        workspace.assert_error("check bad.jsonl", &["bad.jsonl", expected_phrase]);
    }
    workspace.assert_error("check missing.jsonl", &["cannot read missing.jsonl"]);
    workspace.run_command("generate --blocks 10 --seed 1 --output-directory chain", 0);
    workspace
        .assert_error("load --network chain/network.toml --rate 1 --duration 1s", &["address book is empty"]);
    workspace.assert_error("load --network chain/network.toml --rate NaN --duration 1s", &["rate is NaN"]);
}

#[test]
fn reorg_replaces_the_newest_blocks_and_records_the_branch() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 2000 --seed 1 --output-directory chain", 0);
    superblock_store::share_history(workspace.get_path("chain"), workspace.get_path("data")).unwrap();
    let (_process, node) = workspace.start_server(
        "node --network chain/network.toml --data-directory data --listen 127.0.0.1:0 --http 127.0.0.1:0",
    );
    let reorg = format!("reorg --peer {} --depth 6", node["peer"].as_str().unwrap());
    let report = workspace.run_json(&format!("{reorg} --data-directory data --history reorg.jsonl"), 0);
    wait_until("the node serves the branch", || {
        fetch_tip(&node).filter(|tip| tip["hash"] == report["tip"]["hash"])
    });
    let history = fs::read_to_string(workspace.get_path("reorg.jsonl")).unwrap();
    let first_block: Value = serde_json::from_str(history.lines().next().unwrap()).unwrap();
    assert_eq!(first_block["block"]["height"], node["tip"]["height"].as_u64().unwrap() - 5);
    workspace.assert_error(&format!("{reorg} --data-directory chain"), &["belongs to another node"]);
}
