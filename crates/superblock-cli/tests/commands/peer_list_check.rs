//! `superblock peer-list check` against node processes.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::{Value, json};
use superblock_net::dial::connect_tcp;
use superblock_node::peer::submit_chain;
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_testkit::{chains::build_branch, port::ReservedPort};
use superblock_wire::PeerAddress;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, UdpSocket},
    runtime::Runtime,
};

use crate::{
    list_network::ListNetwork,
    support::{Process, Workspace, copy_directory, fetch_body, wait_until},
};

const KEY_FLAG: &str = "--key-file publisher.key";

fn list_statuses(report: &Value) -> Vec<(&str, &str)> {
    let machines = report["machines"].as_array().unwrap().iter();
    machines.map(|machine| (machine["peer"].as_str().unwrap(), machine["status"].as_str().unwrap())).collect()
}

/// Returns an address that forwards TCP to the node at `address`, and UDP to the one at `udp_address`.
fn start_proxy(runtime: &Runtime, address: &str, udp_address: Option<&str>) -> String {
    let peer: PeerAddress = address.parse().unwrap();
    let (listener, socket) = std::iter::repeat_with(|| {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let socket = runtime.block_on(UdpSocket::bind(listener.local_addr().unwrap())).ok()?;
        Some((listener, Arc::new(socket)))
    })
    .find_map(|sockets| sockets)
    .unwrap();
    let proxy_address = PeerAddress { port: listener.local_addr().unwrap().port(), ..peer.clone() };
    runtime.spawn(async move {
        while let (Ok((mut client, _)), Ok(mut node)) = (listener.accept().await, connect_tcp(&peer).await) {
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut node).await });
        }
    });
    if let Some(address) = udp_address {
        runtime.spawn(forward_datagrams(
            socket,
            address.parse::<PeerAddress>().unwrap().to_socket_address().unwrap(),
        ));
    }
    proxy_address.to_string()
}

/// Gives each client a socket of its own toward `node_address`.
async fn forward_datagrams(socket: Arc<UdpSocket>, node_address: SocketAddr) {
    let (mut upstreams, mut request) = (HashMap::new(), [0; 2048]);
    while let Ok((length, client_address)) = socket.recv_from(&mut request).await {
        if let Entry::Vacant(entry) = upstreams.entry(client_address) {
            let upstream = entry.insert(Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap())).clone();
            let (socket, mut reply) = (socket.clone(), [0; 2048]);
            tokio::spawn(async move {
                while let Ok(length) = upstream.recv(&mut reply).await {
                    socket.send_to(&reply[..length], client_address).await.ok();
                }
            });
        }
        upstreams[&client_address].send_to(&request[..length], node_address).await.ok();
    }
}

/// Keeps hostile nodes running, which fork 200 blocks below the tip of their history.
#[derive(Default)]
struct HostileNodes(Vec<(Process, [ReservedPort; 2])>);

impl HostileNodes {
    /// Returns the address of a new node. `flags` begins with its strategy.
    fn start_node(
        &mut self,
        workspace: &Workspace,
        history_directory: &str,
        key_file: &str,
        flags: &str,
    ) -> String {
        let ports = [0; 2].map(|_| ReservedPort::reserve().unwrap());
        let [address, http_address] = ports.each_ref().map(ReservedPort::address);
        let command = format!(
            "hostile-node --network network.toml --history-directory {history_directory} --fork-depth 200 \
             --listen {address} --http {http_address} --key-file {key_file} --strategy {flags}"
        );
        self.0.push((Process::spawn(workspace.build_command(&command).env("RUST_LOG", "error")), ports));
        let node = json!({ "http": format!("http://{http_address}") });
        wait_until("the hostile node listens", || fetch_body(&node, "/v1/status"));
        format!("{}@{address}", workspace.run_command(&format!("key show {key_file}"), 0).stdout.trim())
    }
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
    let flags = format!("--network app.toml {KEY_FLAG} --peer {} --output next.toml", peers[1]);
    network.workspace.run_command(&format!("peer-list sign {flags}"), 0);
    let stdout = network.workspace.run_command(&format!("{command} --peer-list next.toml"), 0).stdout;
    assert!(stdout.contains("Machines with an older list: 1."), "{stdout}");
}

/// The timeout exceeds that of the test.
#[test]
fn search_for_the_list_does_not_wait_for_a_silent_machine() {
    let (network, listener) =
        (ListNetwork::start(2, ""), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let silent_peer = format!("{}@{}", &network.get_address(1)[..128], listener.local_addr().unwrap());
    network.write_app_file(&[network.get_address(0), silent_peer]);
    let mut command = network.workspace.build_command("peer-list check --network app.toml --timeout 1h");
    let _process = Process::spawn(command.stdout(network.workspace.create_file("report")));
    wait_until("the check has the list", || {
        network.workspace.read_file("report").starts_with(b"Checking 2 peers").then_some(())
    });
}

#[test]
fn check_takes_the_newer_list_of_a_machine_that_answered_too_late_for_the_search() {
    let mut network = ListNetwork::start(1, "");
    let version = network.publish_list(KEY_FLAG, &[network.get_address(0)]);
    let retired_peer = network.start_node("");
    network.write_app_file(&[network.get_address(0), retired_peer]);
    network.nodes[0].0.send_signal(Signal::STOP);
    let mut command = network.workspace.build_command("peer-list check --network app.toml");
    let mut process = Process::spawn(command.stdout(network.workspace.create_file("report")));
    let read_report = || String::from_utf8(network.workspace.read_file("report")).unwrap();
    wait_until("the search has ended", || read_report().starts_with("Checking 2 peers").then_some(()));
    network.nodes[0].0.send_signal(Signal::CONT);
    process.wait_for_exit();
    assert!(read_report().contains(&format!("of list version {version}")), "{}", read_report());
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
    let mut hostile_nodes = HostileNodes::default();
    let mut start_hostile_node =
        |key_file, flags| hostile_nodes.start_node(&network.workspace, "history", key_file, flags);
    let other_key = network.workspace.run_command("key generate other.key", 0).stdout;
    // The seeds select a chain that is only k + 1 blocks behind, and a fault on every connection.
    let expected = [
        (start_hostile_node("data-0/node.key", "private-fork --fault none"), "forked"),
        (start_hostile_node("stall.key", "stall --fault claim-only"), "stalling"),
        (start_hostile_node("stale.key", "stale --fault none --seed 10"), "lagging"),
        (start_hostile_node("payment.key", "impostor --fault withhold-ancestry"), "stalling"),
        (start_hostile_node("opening.key", "impostor --fault wrong-opening --seed 3"), "stalling"),
        (start_hostile_node("garbage.key", "garbage --fault random-message"), "wrong_reply"),
        (unready, "unready"),
        (start_proxy(&runtime, &first, None), "dead"),
        (format!("{}{}", &other_key[..64], &start_proxy(&runtime, &first, None)[128..]), "dead"),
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

#[test]
fn check_compares_the_tips_of_both_transports() {
    let (network, runtime) = (ListNetwork::start(1, ""), Runtime::new().unwrap());
    let (current, mut hostile_nodes) = (network.get_address(0), HostileNodes::default());
    let stale = hostile_nodes.start_node(
        &network.workspace,
        "history",
        "data-0/node.key",
        "stale --fault none --seed 10",
    );
    let peers = [current.clone(), start_proxy(&runtime, &stale, Some(&current))];
    network.write_app_file(&peers);
    let report = network.workspace.run_json("peer-list check --network app.toml", 3);
    assert_eq!(list_statuses(&report), [(&*peers[0], "healthy"), (&*peers[1], "lagging")], "{report:#}");
    assert_eq!(["udp", "tcp"].map(|name| &report["machines"][1][name]["status"]), ["healthy", "lagging"]);
}

/// The staller's proof verifies, so only a dispute shows that it cannot defend its claim.
#[test]
fn check_names_a_staller_and_compares_the_other_machines_without_it() {
    let (network, mut hostile_nodes) = (ListNetwork::start(1, ""), HostileNodes::default());
    let workspace = &network.workspace;
    copy_directory(&workspace.get_path("history"), &workspace.get_path("heavier"));
    let base = Prover::new(StoreView::open(workspace.get_path("history")).unwrap()).unwrap();
    let (_process, node) =
        workspace.start_server("node --network network.toml --data-directory heavier --listen 127.0.0.1:0");
    let (branch, peer) = (
        build_branch(&base, base.tip().height - 300, 320, 1),
        node["peer"].as_str().unwrap().parse().unwrap(),
    );
    Runtime::new()
        .unwrap()
        .block_on(submit_chain(&peer, &**branch.view(), Duration::from_secs(120)))
        .unwrap();
    let expected = [
        (
            hostile_nodes.start_node(
                workspace,
                "heavier",
                "staller.key",
                "impostor --fault withhold-ancestry",
            ),
            "stalling",
        ),
        (hostile_nodes.start_node(workspace, "history", "fork.key", "private-fork --fault none"), "forked"),
        (network.get_address(0), "healthy"),
    ];
    network.write_app_file(&expected.clone().map(|(peer, _)| peer));
    let report = network.workspace.run_json("peer-list check --network app.toml", 3);
    let expected_statuses = expected.each_ref().map(|(peer, status)| (peer.as_str(), *status));
    assert_eq!(list_statuses(&report), expected_statuses, "{report:#}");
    assert_eq!(report["tip"], network.nodes[0].1["tip"]);
}
