use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use rustix::process::Signal;
use superblock_net::StoredFile;
use superblock_wire::NetworkFile;

use crate::support::{Workspace, fetch_tip, wait_until};

#[test]
fn key_file_is_private_and_is_never_replaced() {
    let workspace = Workspace::new();
    let key = workspace.run_command("key generate node.key", 0).stdout;
    assert_eq!(fs::metadata(workspace.get_path("node.key")).unwrap().permissions().mode() & 0o777, 0o600);
    workspace.assert_error("key generate node.key", &["node.key", "exists"]);
    assert_eq!(workspace.run_command("key show node.key", 0).stdout, key);
}

#[test]
fn network_file_updates_addresses_and_never_lowers_the_minimum_work() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 100 --output-directory history", 0)["tip"].clone();
    let [first_key, second_key] =
        [0; 2].map(|_| superblock_wire::KeyPair::generate().public_key().to_string());
    workspace.write_file("first.pub", &first_key);
    workspace.write_file("second.pub", &second_key);
    let command = "network-file --output wallet.toml --data-directory history --network";
    let peers = format!("--peer {first_key}@a.example:1 --peer {second_key}@b.example:2");
    workspace.run_command(&format!("{command} history/network.toml --depth 0 {peers}"), 0);
    workspace.run_command(&format!("{command} wallet.toml --peer {first_key}@c.example:3"), 0);
    workspace.assert_error(&format!("{command} wallet.toml {peers} {peers}"), &[&first_key, "twice"]);
    let network = NetworkFile::load(&workspace.get_path("wallet.toml")).unwrap();
    let addresses = Vec::from_iter(network.peers.iter().map(ToString::to_string));
    assert_eq!(addresses, [format!("{second_key}@b.example:2"), format!("{first_key}@c.example:3")]);
    assert_eq!(network.minimum_work.to_string(), tip["work"]);
}

#[test]
fn example_configuration_runs_as_saved_on_windows_and_flags_override_it() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 100 --output-directory etc", 0)["tip"].clone();
    let key = workspace.run_command("key generate etc/node.key", 0).stdout;
    let example =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/node.toml")).unwrap();
    workspace.write_file("etc/node.toml", format!("\u{feff}{}", example.replace('\n', "\r\n")));
    let (mut process, node) = workspace.start_server(
        "node --config etc/node.toml --data-directory etc --listen 127.0.0.1:0 --http 127.0.0.1:0",
    );
    assert!(node["peer"].as_str().unwrap().starts_with(&format!("{}@127.0.0.1:", key.trim())));
    assert_eq!(wait_until("the node is ready", || fetch_tip(&node)), tip);
    assert!(process.stop_with_signal(Signal::INT).success());
}

#[test]
fn configuration_errors_name_the_file_the_line_and_the_cause() {
    let workspace = Workspace::new();
    for (text, expected_phrases) in [
        ("mine = true\n\nlisen = 1", ["node.toml, line 3", "lisen"]),
        ("peers = [\n\"a.example:7400\"]", ["node.toml, line 2", "key@host:port"]),
        ("listen = \"7400\"", ["node.toml, line 1", "socket address"]),
        ("\nmining_interval = \"often\"", ["node.toml, line 2", "duration"]),
        ("network = \"network.toml\"", ["node.toml", "`data_directory`"]),
    ] {
        workspace.write_file("node.toml", text);
        workspace.assert_error("node --config node.toml", &expected_phrases);
    }
}
