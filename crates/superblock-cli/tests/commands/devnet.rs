use std::{
    fs,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{Process, Workspace, fetch_body, fetch_tip, wait_until};

const SYNC_COMMAND: &str = "sync --network net/network.toml";

fn list_nodes(manifest: &Value) -> &[Value] {
    manifest["nodes"].as_array().unwrap()
}

fn wait_until_stopped(node: &Value) {
    wait_until("the node stops", || fetch_body(node, "/v1/status").is_none().then_some(()));
}

#[test]
fn one_honest_node_defeats_seven_hostile_ones() {
    for strategy in ["private-fork", "superblock-fork", "inflated-work"] {
        let workspace = Workspace::new();
        let (_devnet, manifest) = workspace.start_server(&format!(
            "devnet --directory net --blocks 8000 --nodes 8 --hostile 7 --strategy {strategy} --fork-depth 2000 --no-mine"
        ));
        let (honest, hostile): (Vec<_>, Vec<_>) =
            list_nodes(&manifest).iter().partition(|node| node["role"] == "honest");
        assert_eq!((honest.len(), hostile.len()), (1, 7));
        let expected_tip = fetch_tip(honest[0]).unwrap();
        assert_ne!(fetch_tip(hostile[0]).unwrap(), expected_tip);
        for _ in ["new client", "returning client"] {
            let report = workspace.run_json(&format!("{SYNC_COMMAND} --state phone.state"), 0);
            assert_eq!(report["tip"], expected_tip, "{strategy}: {report}");
        }
        let hostile_peer = hostile[0]["peer"].as_str().unwrap();
        let report =
            workspace.run_json(&format!("{SYNC_COMMAND} --state phone.state --peer {hostile_peer}"), 3);
        assert_eq!(report["tip"], Value::Null);
        if strategy != "inflated-work" {
            let control = workspace.run_json(&format!("{SYNC_COMMAND} --peer {hostile_peer}"), 0);
            assert_eq!(control["tip"], fetch_tip(hostile[0]).unwrap(), "{strategy}");
        }
    }
}

#[test]
fn higher_claimants_that_disconnect_are_set_aside_only_after_eight_peers_complete() {
    let workspace = Workspace::new();
    let (_devnet, manifest) = workspace.start_server(
        "devnet --directory net --blocks 8000 --nodes 20 --hostile 7 --strategy inflated-work --fork-depth 2000 --fault reset --no-mine",
    );
    let nodes = list_nodes(&manifest);
    assert_eq!(
        workspace.run_json(&format!("{SYNC_COMMAND} --supporter-count 12"), 0)["tip"],
        fetch_tip(&nodes[0]).unwrap()
    );
    let flags: String =
        nodes[12..].iter().map(|node| format!(" --peer {}", node["peer"].as_str().unwrap())).collect();
    for option in ["", " --supporter-count 12"] {
        let report = workspace.run_json(&format!("{SYNC_COMMAND}{option}{flags}"), 3);
        assert_eq!(report["reason"], "silent_higher_claim");
    }
    let output = workspace.build_command(&format!("{SYNC_COMMAND} --json")).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let is_honest_tip = report["tip"] == fetch_tip(&nodes[0]).unwrap();
    assert!(is_honest_tip || report["reason"] == "silent_higher_claim", "with default settings: {report}");
}

#[test]
fn monitors_and_entries_attest_a_sync_and_a_load() {
    let workspace = Workspace::new();
    let (_devnet, manifest) = workspace
        .start_server("devnet --directory net --blocks 100 --nodes 3 --monitors 3 --entries 1 --no-mine");
    let roles = Vec::from_iter(list_nodes(&manifest).iter().map(|node| node["role"].as_str().unwrap()));
    assert_eq!(roles, ["honest", "honest", "honest", "monitor", "monitor", "monitor", "entry"]);
    wait_until("a sync is attested", || {
        (workspace.run_json(SYNC_COMMAND, 0)["is_attested"] == true).then_some(())
    });
    let report = workspace.run_json("load --network net/network.toml --rate 20 --duration 1s --seed 1", 0);
    assert!(report["attested_count"].as_u64().unwrap() > 0 && report["undecided_count"] == 0, "{report}");
    workspace
        .assert_error("devnet --directory other --monitors 8", &["monitor count is 8, expected at most 7"]);
}

#[test]
fn a_wallet_uses_a_websocket_entry_only_if_it_reaches_no_peer() {
    let workspace = Workspace::new();
    let (_devnet, manifest) = workspace
        .start_server("devnet --directory net --blocks 100 --nodes 3 --entries 1 --websocket --no-mine");
    let entry = &list_nodes(&manifest)[3];
    let url = entry["public_http"].as_str().unwrap();
    let network_text = String::from_utf8(workspace.read_file("net/network.toml")).unwrap();
    assert!(network_text.contains(&format!("@{}\"", url.replace("http", "ws"))), "{network_text}");
    assert_eq!(fetch_body(&serde_json::json!({ "http": url }), "/live").unwrap(), b"live\n");
    assert_eq!(workspace.run_json(SYNC_COMMAND, 0)["tip"], fetch_tip(entry).unwrap());
    workspace.run_command("peer-list check --network net/network.toml", 0);
    // These peers refuse every request, and the entry relays their claims from its own list.
    let text = String::from_iter(network_text.lines().map(|line| match line.contains("ws://") {
        true => format!("{line}\n"),
        false => format!("{}\n", line.replace("@127.0.0.1:", "@127.0.0.2:")),
    }));
    fs::write(workspace.get_path("firewall.toml"), text).unwrap();
    let report = workspace.run_json("sync --network firewall.toml", 0);
    assert_eq!((&report["tip"], &report["carrier"]), (&fetch_tip(entry).unwrap(), &"websocket".into()));
    let report = workspace
        .run_json("load --network net/network.toml --rate 20 --duration 1s --seed 1 --websocket-share 1", 0);
    assert_eq!(report["undecided_count"], 0, "{report}");
    for line in ["superblock_listed 1", "superblock_refused_connections_total{reason=\"invalid\"} 0"] {
        assert!(crate::support::has_metric(entry, line), "{line}");
    }
    workspace.assert_error("devnet --directory other --entries 0 --websocket", &["at least 1 entry"]);
}

#[test]
fn nodes_relay_for_more_than_their_seeds_and_reload_the_network_file() {
    let workspace = Workspace::new();
    let (_devnet, manifest) =
        workspace.start_server("devnet --directory net --blocks 100 --nodes 4 --no-mine");
    let wait_for_metric = |node: &Value, name: &str, is_expected: fn(f64) -> bool| {
        wait_until(name, || {
            let text = String::from_utf8(fetch_body(node, "/metrics")?).unwrap();
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))?;
            is_expected(value.parse().unwrap()).then_some(())
        });
    };
    for node in list_nodes(&manifest) {
        wait_for_metric(node, "superblock_relay_peers", |count| count == 3.0);
        wait_for_metric(node, "superblock_relay_opened_links_total", |count| count >= 3.0);
    }
    let node = &list_nodes(&manifest)[0];
    fs::copy(workspace.get_path("net/history/network.toml"), workspace.get_path("net/node-00/network.toml"))
        .unwrap();
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    wait_for_metric(node, "superblock_relay_peers", |count| count == 2.0);
}

#[test]
fn killed_node_restarts_from_its_command_with_an_erased_data_directory() {
    let workspace = Workspace::new();
    let (_devnet, manifest) =
        workspace.start_server("devnet --directory net --blocks 3000 --nodes 3 --no-mine");
    let saved_manifest = fs::read(workspace.get_path("net/devnet.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&saved_manifest).unwrap(), manifest);
    let node = &list_nodes(&manifest)[0];
    let expected_tip = fetch_tip(node).unwrap();
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    wait_until_stopped(node);
    fs::remove_dir_all(node["data_directory"].as_str().unwrap()).unwrap();
    assert_eq!(workspace.run_json(SYNC_COMMAND, 0)["tip"], expected_tip);

    let words: Vec<String> = serde_json::from_value(node["command"].clone()).unwrap();
    let _process =
        Process::spawn(Command::new(&words[0]).args(&words[1..]).stdout(Stdio::null()).stderr(Stdio::null()));
    assert_eq!(wait_until("the restarted node is ready", || fetch_tip(node)), expected_tip);
    let peer = node["peer"].as_str().unwrap();
    assert_eq!(workspace.run_json(&format!("{SYNC_COMMAND} --peer {peer}"), 0)["tip"], expected_tip);
}

#[test]
fn signals_stop_every_node_and_the_next_run_keeps_the_mined_blocks() {
    let workspace = Workspace::new();
    let command_line = "devnet --directory net --blocks 500 --nodes 2";
    let (mut devnet, manifest) = workspace.start_server(&format!("{command_line} --mining-interval 100ms"));
    workspace.assert_error(command_line, &["in use by another devnet"]);
    let get_height = |node: &Value| fetch_tip(node)?["height"].as_u64();
    let height =
        wait_until("blocks are mined", || get_height(&manifest["nodes"][0]).filter(|height| *height >= 505));
    assert!(devnet.stop_with_signal(Signal::INT).success());
    assert!(list_nodes(&manifest).iter().all(|node| fetch_body(node, "/v1/status").is_none()));
    assert!(!workspace.get_path("net/devnet.json").exists());

    let (mut devnet, manifest) = workspace.start_server(&format!("{command_line} --no-mine"));
    assert!(list_nodes(&manifest).iter().all(|node| get_height(node) >= Some(height)));
    devnet.stop_with_signal(Signal::KILL);
    list_nodes(&manifest).iter().for_each(wait_until_stopped);
}

#[test]
fn reused_history_is_extended_to_the_current_time() {
    let workspace = Workspace::new();
    let end_time = superblock_testkit::generator::get_unix_time() - 3 * 86_400;
    workspace.run_command(&format!("generate --blocks 500 --end-time {end_time} --output-directory old"), 0);
    let _devnet =
        workspace.start_server("devnet --directory net --history-directory old --nodes 2 --no-mine");
    assert!(workspace.run_json(SYNC_COMMAND, 0)["tip"]["height"].as_u64() > Some(4000));
}

#[test]
fn invalid_options_are_refused() {
    let workspace = Workspace::new();
    workspace.assert_error("devnet --directory net --nodes 3 --hostile 4", &["--hostile is 4"]);
    workspace.run_command("devnet --directory net --nodes 0", 2);
    let stderr = workspace.run_command("devnet --directory net --hostile 1 --strategy unknown", 2).stderr;
    assert!(stderr.contains("superblock-fork"));
    assert!(!workspace.get_path("net").exists());
    workspace.write_file("network.toml", "contents");
    workspace.assert_error("devnet --directory .", &["not a devnet directory"]);
}
