//! `sync` and `confirm` against node processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::process::ExitStatusExt,
    process::{Command, Stdio},
};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Workspace, fetch_body, fetch_tip, wait_until};

const SYNC: &str = "sync --network net/network.toml --state wallet.state";

#[test]
fn sync_and_confirm_explain_their_results() {
    let workspace = Workspace::new();
    let (_devnet, manifest) =
        workspace.start_server("devnet --directory net --blocks 3000 --nodes 2 --no-mine");
    let node = &manifest["nodes"][0];
    let tip = fetch_tip(node).unwrap();
    let report = workspace.run_json(&format!("{SYNC} --peer {}", node["peer"].as_str().unwrap()), 0);
    assert_eq!((&report["tip"], &report["peers"][0]["peer"]), (&tip, &node["peer"]));
    let text = workspace.run_command(SYNC, 0).stdout;
    assert!(text.starts_with("Agreed: 2 peers") && text.contains(" 2 round trips,"), "{text}");
    let text = workspace.run_command(&format!("{SYNC} --timeout 0s"), 3).stdout;
    assert!(text.starts_with("Cannot decide (deadline)"), "{text}");
    workspace.run_command("generate --blocks 10 --seed 9 --output-directory other", 0);
    let command_line = format!("sync --network other/network.toml --peer {}", node["peer"].as_str().unwrap());
    let text = workspace.run_command(&command_line, 3).stdout;
    assert!(text.contains("has another key, network or protocol version"), "{text}");
    workspace.assert_error("sync --network net/network.toml --state net", &["state file", "Is a directory"]);

    let block: Value = serde_json::from_slice(&fetch_body(node, "/v1/blocks/100").unwrap()).unwrap();
    let build_command =
        |id: &Value| format!("confirm --network net/network.toml --transaction {}", id.as_str().unwrap());
    let report = workspace.run_json(&build_command(&block["transactions"][0]), 0);
    assert_eq!((&report["status"], &report["block"]["hash"]), (&"confirmed".into(), &block["hash"]));
    assert_eq!(report["confirmation_count"], tip["height"].as_u64().unwrap() - 99);
    assert_eq!(workspace.run_json(&build_command(&block["hash"]), 3)["status"], "unconfirmed");
    assert!(
        workspace
            .run_command(&build_command(&block["hash"]), 3)
            .stdout
            .contains("does not prove that it is absent")
    );
}

#[test]
fn sent_payments_are_followed_and_confirmed_together() {
    let workspace = Workspace::new();
    let (devnet, _) =
        workspace.start_server("devnet --directory net --blocks 3000 --nodes 2 --mining-interval 200ms");
    let send = "send --network net/network.toml --file payment";
    let ids = ["first", "second", "first"].map(|text| {
        workspace.write_file("payment", text);
        let report = workspace.run_json(send, 0);
        assert_eq!((&report["status"], &report["accepted_peer_count"]), (&"accepted".into(), &2.into()));
        report["id"].as_str().unwrap().to_owned()
    });
    assert_eq!(ids[0], superblock_client::compute_transaction_id(b"first").to_string());
    let flags = format!("--transaction {} --transaction {}", ids[1], ids[0]);

    let command_line = format!("{SYNC} --follow --interval 100ms --json {flags}");
    let mut follower = workspace.build_command(&command_line).stdout(Stdio::piped()).spawn().unwrap();
    let updates = BufReader::new(follower.stdout.take().unwrap()).lines().take(500);
    let events: Vec<Value> = updates
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap())
        .flat_map(|update| update["events"].as_array().unwrap().clone())
        .take(2)
        .collect();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!([&events[0]["kind"], &events[1]["kind"]], ["confirmed"; 2]);

    let confirm = format!("confirm --network net/network.toml {flags}");
    let report = wait_until("both are confirmed", || {
        let output = workspace.build_command(&format!("{confirm} --json")).output().unwrap();
        output.status.success().then(|| serde_json::from_slice::<Value>(&output.stdout).unwrap())
    });
    assert_eq!([&report["payments"][0]["id"], &report["payments"][1]["id"]], [&*ids[1], &*ids[0]]);
    assert_eq!(report["byte_count"], report["sync"]["byte_count"]);
    let report = workspace.run_json(&format!("{confirm} --transaction {}", "0".repeat(64)), 3);
    assert_eq!([&report["status"], &report["payments"][2]["status"]], ["unconfirmed", "not_found"]);

    drop(devnet);
    // The command cannot tell this mined transaction from a new one.
    assert_eq!(workspace.run_json(&format!("{send} --timeout 0s"), 3)["status"], "unknown");
    workspace.write_file("payment", "unsent");
    assert_eq!(
        workspace.run_json(&format!("{send} --state new.state --first-attempt --timeout 0s"), 3)["status"],
        "not_accepted"
    );
    workspace.write_file("payment", "");
    workspace.assert_error(send, &["0 bytes"]);
    workspace.write_file("payment", [0; 16 * 1024 + 1]);
    workspace.assert_error(send, &["payment", "16384 bytes"]);
}

#[test]
fn stored_send_is_pending_until_it_is_withdrawn() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_server("devnet --directory net --blocks 3000 --nodes 1 --no-mine");
    let (send, id) =
        (SYNC.replace("sync", "send"), superblock_client::compute_transaction_id(b"first").to_string());
    workspace.write_file("payment", "first");
    assert_eq!(workspace.run_json(&format!("{send} --file payment"), 0)["payment_status"], "pending");
    assert_eq!(workspace.run_json(&format!("{send} --file payment --timeout 0s"), 3)["status"], "unknown");
    let report = workspace.run_json(&format!("confirm --network net/network.toml --transaction {id}"), 3);
    assert_eq!([&report["status"], &report["payment_status"]], ["unconfirmed", "pending"]);
    assert!(workspace.run_command(SYNC, 0).stdout.contains(&format!("Send {id}: Pending")));
    assert_eq!(workspace.run_json(&format!("{send} --list"), 0)["sends"][0]["id"], *id);
    assert_eq!(workspace.run_json(&format!("{send} --withdraw {id}"), 0)["status"], "pending");
    assert_eq!(workspace.run_json(SYNC, 0)["sends"], serde_json::json!([]));
    workspace.assert_error(&format!("{send} --withdraw {id}"), &["no send with id", &id]);
}

#[test]
fn state_survives_concurrent_processes_and_kills_during_the_write() {
    let workspace = Workspace::new();
    let (_devnet, manifest) =
        workspace.start_server("devnet --directory net --blocks 3000 --nodes 1 --mining-interval 200ms");
    let old_tip = workspace.run_json(SYNC, 0)["tip"].clone();
    let old_state = fs::read(workspace.get_path("wallet.state")).unwrap();
    wait_until("a block is mined", || fetch_tip(&manifest["nodes"][0]).filter(|tip| *tip != old_tip));
    let assert_state_is_intact = |report: Value| {
        assert!(report["state_recovery"].is_null() && !report["previous_tip"].is_null(), "{report}");
    };

    for block_limit in [0, 1, 3] {
        // The kernel kills the process when its write passes this many blocks of 512 bytes.
        workspace.write_file("wallet.state", &old_state);
        let script = format!("ulimit -c 0; ulimit -f {block_limit}; exec \"$0\" {SYNC}");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_superblock")]).current_dir(workspace.get_path(""));
        assert_eq!(command.output().unwrap().status.signal(), Some(Signal::XFSZ.as_raw()));
        assert_eq!(fs::read(workspace.get_path("wallet.state")).unwrap(), old_state);
        assert_state_is_intact(workspace.run_json(SYNC, 0));
    }

    let command_line = format!("{SYNC} --follow --interval 100ms --json");
    let followers =
        [0, 1, 2].map(|_| workspace.build_command(&command_line).stdout(Stdio::piped()).spawn().unwrap());
    for mut follower in followers {
        let lines = BufReader::new(follower.stdout.take().unwrap()).lines().take(4);
        let reports: Vec<Value> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
        follower.kill().and_then(|()| follower.wait()).unwrap();
        assert_eq!(reports.len(), 4);
        assert!(
            reports
                .windows(2)
                .all(|pair| pair[1]["previous_tip"] == pair[0]["tip"] && pair[1]["reorg"].is_null())
        );
        reports.into_iter().for_each(assert_state_is_intact);
    }
}
