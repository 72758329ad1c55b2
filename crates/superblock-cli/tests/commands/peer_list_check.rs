//! `superblock peer-list check` against node processes.

use std::time::Duration;

use serde_json::{Value, json};
use superblock_node::peer::submit_chain;
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_testkit::{chains::build_branch, port::ReservedPort};
use superblock_wire::{KeyPair, PeerAddress};
use tokio::{io::copy_bidirectional, net::TcpListener, runtime::Runtime};

use crate::{
    list_network::ListNetwork,
    support::{Process, fetch_body, wait_until},
};

const KEY_FLAG: &str = "--key-file publisher.key";

fn list_statuses(report: &Value) -> Vec<(&str, &str)> {
    let machines = report["machines"].as_array().unwrap().iter();
    machines.map(|machine| (machine["peer"].as_str().unwrap(), machine["status"].as_str().unwrap())).collect()
}

/// Returns an address of the node at `address` that forwards only TCP.
fn start_tcp_proxy(runtime: &Runtime, address: &str) -> String {
    let peer: PeerAddress = address.parse().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let proxy_address = PeerAddress { port: listener.local_addr().unwrap().port(), ..peer.clone() };
    runtime.spawn(async move {
        while let (Ok((mut client, _)), Ok(mut node)) = (listener.accept().await, peer.connect_tcp().await) {
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut node).await });
        }
    });
    proxy_address.to_string()
}

#[test]
fn check_passes_a_mining_network_and_finds_its_newest_list() {
    let network = ListNetwork::start(3, "--mine --mining-interval 1s");
    let peers = [0, 1, 2].map(|index| network.get_address(index).replace("127.0.0.1", "localhost"));
    network.write_app_file(&peers[..1]);
    let command = "peer-list check --network app.toml";
    assert!(network.workspace.run_command(command, 0).stdout.ends_with("1 of 1 machines are healthy.\n"));
    let version = network.publish_list(KEY_FLAG, &peers[1..]);
    let report = network.workspace.run_json(command, 0);
    assert_eq!(list_statuses(&report), [(&*peers[1], "healthy"), (&*peers[2], "healthy")]);
    assert_eq!([&report["version"], &report["machines"][0]["list_version"]], [version; 2]);
    network.workspace.assert_error("peer-list check --network network.toml", &["lists no peer"]);
}

#[test]
fn check_passes_nodes_with_different_tips_of_equal_work() {
    let (mut network, runtime) = (ListNetwork::start(1, ""), Runtime::new().unwrap());
    let peers = [network.get_address(0), network.start_node("")];
    let base = Prover::new(StoreView::open(network.workspace.get_path("history")).unwrap()).unwrap();
    for (seed, peer) in (0..).zip(&peers) {
        let (branch, timeout) = (build_branch(&base, base.tip().height, 1, seed), Duration::from_secs(120));
        runtime.block_on(submit_chain(&peer.parse().unwrap(), &**branch.view(), timeout)).unwrap();
    }
    network.write_app_file(&peers);
    let report = network.workspace.run_json("peer-list check --network app.toml", 0);
    assert_ne!(report["machines"][0]["tip"], report["machines"][1]["tip"]);
}

#[test]
fn check_names_the_fault_of_each_machine() {
    let (mut network, runtime) = (ListNetwork::start(2, ""), Runtime::new().unwrap());
    let (first, second) = (network.get_address(0), network.get_address(1));
    let unready = network.start_node("--drain");
    let mut hostile_nodes = Vec::new();
    let mut start_hostile_node = |key_file: &str, flags: &str| {
        let ports = [0; 2].map(|_| ReservedPort::reserve().unwrap());
        let [address, http_address] = ports.each_ref().map(ReservedPort::address);
        let command = format!(
            "hostile-node --network network.toml --history-directory history --fork-depth 200 \
             --listen {address} --http {http_address} --key-file {key_file} --strategy {flags}"
        );
        let process = Process::spawn(network.workspace.build_command(&command).env("RUST_LOG", "error"));
        hostile_nodes.push((process, ports));
        let node = json!({ "http": format!("http://{http_address}") });
        wait_until("the hostile node listens", || fetch_body(&node, "/v1/status"));
        format!(
            "{}@{address}",
            network.workspace.run_command(&format!("key show {key_file}"), 0).stdout.trim()
        )
    };
    // The seeds select a chain that is only k + 1 blocks behind, and a fault on every connection.
    let expected = [
        (start_hostile_node("data-0/node.key", "private-fork --fault none"), "forked"),
        (start_hostile_node("stall.key", "stall --fault claim-only"), "stalling"),
        (start_hostile_node("stale.key", "stale --fault none --seed 10"), "lagging"),
        (start_hostile_node("payment.key", "impostor --fault withhold-ancestry"), "stalling"),
        (start_hostile_node("opening.key", "impostor --fault wrong-opening --seed 3"), "stalling"),
        (start_hostile_node("garbage.key", "garbage --fault random-message"), "wrong_reply"),
        (unready, "unready"),
        (start_tcp_proxy(&runtime, &first), "dead"),
        (
            format!("{}{}", KeyPair::generate().public_key(), &start_tcp_proxy(&runtime, &first)[128..]),
            "dead",
        ),
        (second.replace(&second[64..128], &first[64..128]), "wrong_signing_key"),
        (first, "healthy"),
    ];
    network.sign_list(KEY_FLAG, &expected.clone().map(|(peer, _)| peer));
    let report =
        network.workspace.run_json("peer-list check --network network.toml --peer-list peers.toml", 3);
    assert_eq!(
        list_statuses(&report),
        expected.each_ref().map(|(peer, status)| (peer.as_str(), *status)),
        "{report:#}"
    );
    assert_eq!(
        ["udp", "tcp"].map(|transport| &report["machines"][7][transport]["status"]),
        ["dead", "healthy"]
    );
    assert_eq!([3, 4].map(|index| &report["machines"][index]["tcp"]["status"]), ["stalling"; 2]);
    assert_eq!((&report["peer_count"], &report["tip"]), (&9.into(), &network.nodes[0].1["tip"]));
}
