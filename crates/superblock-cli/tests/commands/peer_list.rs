use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use superblock_wire::{KeyPair, NetworkFile, PeerList};

use crate::support::{Workspace, fetch_body, wait_until};

/// Writes `network.toml`, which names `publisher.key`, and returns the public keys of `node.key`.
fn create_network(workspace: &Workspace) -> String {
    workspace.run_command("generate --blocks 100 --output-directory history", 0);
    let publisher = workspace.run_command("key generate publisher.key", 0).stdout;
    let command = "network-file --network history/network.toml --output network.toml --publisher";
    let output = workspace.run_command(&format!("{command} {}", &publisher[..64]), 2);
    assert!(output.stderr.contains("128 hexadecimal digits"), "{}", output.stderr);
    workspace.run_command(&format!("{command} {publisher}"), 0);
    workspace.run_command("key generate node.key", 0).stdout.trim().to_owned()
}

#[test]
fn network_file_lists_replicas_and_keeps_the_signing_key_of_a_moved_peer() {
    let workspace = Workspace::new();
    let keys = create_network(&workspace);
    let (command, key) = ("network-file --network network.toml --output network.toml", &keys[..64]);
    workspace.run_command(&format!("{command} --peer {keys}@a.example:1"), 0);
    workspace.run_command(&format!("{command} --peer {key}@b.example:1 --peer {key}@c.example:1"), 0);
    let conflict = format!("{command} --peer {keys}@a.example:1 --peer {key}{key}@b.example:1");
    workspace.assert_error(&conflict, &[key, "two signing keys"]);
    let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
    let addresses = Vec::from_iter(network.peers.iter().map(ToString::to_string));
    assert_eq!(addresses, ["b", "c"].map(|host| format!("{keys}@{host}.example:1")));
    let publisher = KeyPair::load(&workspace.get_path("publisher.key")).unwrap();
    assert_eq!(network.publisher, Some(publisher.signing_key()));
    assert!(network.reference_difficulty.is_some());
}

#[test]
fn a_signed_list_verifies_and_replaces_only_a_list() {
    let workspace = Workspace::new();
    let peer = format!("{}@a.example:1", create_network(&workspace));
    let command = format!("peer-list sign --key-file publisher.key --peer {peer} --output");
    let publisher = NetworkFile::load(&workspace.get_path("network.toml")).unwrap().publisher.unwrap();
    let [first, second] = [0; 2].map(|_| {
        workspace.run_command(&format!("{command} peers.toml"), 0);
        PeerList::verify(&fs::read(workspace.get_path("peers.toml")).unwrap(), &publisher).unwrap()
    });
    assert!(first.version < second.version);
    assert_eq!(second.peers, [peer.parse().unwrap()]);
    workspace.assert_error(&format!("{command} publisher.key"), &["publisher.key", "not a peer list"]);
    let many_peers: String = (2..400).map(|port| format!(" --peer {peer}{port}")).collect();
    workspace.assert_error(&format!("{command} peers.toml{many_peers}"), &["the limit is 50000"]);
}

#[test]
fn a_node_loads_its_list_at_the_start_and_on_sighup_and_keeps_it_after_a_bad_one() {
    let workspace = Workspace::new();
    let peer = format!("{}@a.example:1", create_network(&workspace));
    let sign_list = |key_file: &str| {
        workspace.run_command(
            &format!("peer-list sign --key-file {key_file} --peer {peer} --output peers.toml"),
            0,
        );
        fs::read(workspace.get_path("peers.toml")).unwrap()
    };
    let read_saved_list = || fs::read(workspace.get_path("history/peer-list.toml")).unwrap();
    let command = "node --data-directory history --key-file node.key --listen 127.0.0.1:0 --http 127.0.0.1:0 \
        --peer-list peers.toml --network";
    sign_list("node.key");
    workspace
        .assert_error(&format!("{command} network.toml"), &["peers.toml", "not signed by the publisher"]);
    let first_list = sign_list("publisher.key");
    workspace.assert_error(&format!("{command} history/network.toml"), &["names no publisher"]);

    let (mut process, node) = workspace.start_server(&format!("{command} network.toml"));
    assert_eq!(read_saved_list(), first_list);
    let second_list = sign_list("publisher.key");
    process.send_signal(Signal::HUP);
    wait_until("the node adopts the list", || (read_saved_list() == second_list).then_some(()));
    sign_list("node.key");
    process.send_signal(Signal::HUP);
    let fetch_status = || String::from_utf8(fetch_body(&node, "/v1/status")?).ok();
    wait_until("the node warns", || {
        fetch_status().filter(|status| status.contains("not signed by the publisher"))
    });
    assert!(process.stop_with_signal(Signal::INT).success());

    workspace.write_file("peers.toml", first_list);
    let (_process, node) = workspace.start_server(&format!("{command} network.toml"));
    let status: Value = serde_json::from_slice(&fetch_body(&node, "/v1/status").unwrap()).unwrap();
    let version_line = format!("version = {}\n", status["peer_list_version"]);
    assert!(second_list.starts_with(version_line.as_bytes()), "{status}");
    assert_eq!(read_saved_list(), second_list);
}
