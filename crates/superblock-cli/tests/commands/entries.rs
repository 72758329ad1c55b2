//! Several machines with the key of one entry, as processes.

use std::{net::UdpSocket, process::Stdio, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};
use superblock_wire::{
    PeerAddress,
    datagram::{ByteRange, DatagramReply, DatagramRequest, Tag},
};

use crate::support::{Process, Workspace, fetch_body, fetch_tip, read_metric, wait_until};

/// Starts a devnet with `flags`, whose last node is the entry. Returns its nodes too.
fn start_devnet(workspace: &Workspace, flags: &str) -> (Process, Vec<Value>) {
    let (devnet, manifest) =
        workspace.start_server(&format!("devnet --directory net --blocks 100 --entries 1 {flags}"));
    (devnet, manifest["nodes"].as_array().unwrap().clone())
}

/// Starts another machine of the entry among `nodes`, with an empty data directory, and waits until it is ready.
fn start_machine(workspace: &Workspace, nodes: &[Value], index: usize) -> (Process, Value) {
    let (process, machine) = workspace.start_server(&format!(
        "node --network net/network.toml --key-file net/node-{:02}/node.key --data-directory machine-{index} \
         --listen 127.0.0.1:0 --http 127.0.0.1:0 --public-http 127.0.0.1:0",
        nodes.len() - 1
    ));
    wait_until("the machine is ready", || fetch_body(&json!({ "http": machine["public_http"] }), "/health"));
    (process, machine)
}

#[test]
fn each_machine_follows_the_chain_and_relays_and_one_stops_under_load() {
    let workspace = Workspace::new();
    let (_devnet, nodes) = start_devnet(&workspace, "--nodes 3 --monitors 1 --mining-interval 2s");
    let mut machines = [0, 1, 2].map(|index| start_machine(&workspace, &nodes, index));
    let flags = String::from_iter(
        machines.iter().map(|(_, machine)| format!(" --entry {}", machine["peer"].as_str().unwrap())),
    );
    workspace.run_command(&format!("network-file --network net/network.toml --output wallet.toml{flags}"), 0);
    let mut command =
        workspace.build_command("load --json --network wallet.toml --rate 30 --duration 6s --seed 1");
    let mut load = Process::spawn(command.stdout(Stdio::piped()));
    for (_, machine) in &machines {
        wait_until("the machine relays", || (read_metric(machine, "relay_answers_total") > 0).then_some(()));
        assert_eq!(read_metric(machine, "relay_is_entry"), 1);
    }
    assert!(machines[0].0.stop_with_signal(Signal::TERM).success());
    let report: Value = serde_json::from_str(&load.read_line()).unwrap();
    assert!(report["attested_count"].as_u64().unwrap() > 0 && report["undecided_count"] == 0, "{report}");

    let height = wait_until("the peer is ready", || fetch_tip(&nodes[0]))["height"].as_u64();
    for (_, machine) in &machines[1..] {
        wait_until("a new block", || fetch_tip(machine).filter(|tip| tip["height"].as_u64() > height));
    }
}

#[test]
fn a_terminating_machine_is_unready_and_serves_only_the_admitted_wallet() {
    let workspace = Workspace::new();
    let (_devnet, nodes) = start_devnet(&workspace, "--nodes 1 --no-mine");
    let (mut process, machine) = start_machine(&workspace, &nodes, 0);
    let address: PeerAddress = machine["peer"].as_str().unwrap().parse().unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address.to_socket_address().unwrap()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let exchange_request = |request: &DatagramRequest| {
        let mut buffer = [0; 2048];
        socket.send(&request.encode()).unwrap();
        let length = socket.recv(&mut buffer).unwrap();
        DatagramReply::decode(&buffer[..length]).unwrap()
    };
    let hello =
        DatagramRequest::Hello { tag: Tag::default(), nonce: [0; 16], wait_limit_ms: None, attest: None };
    let DatagramReply::Hello { status, .. } = exchange_request(&hello) else {
        panic!("expected a hello reply")
    };
    let range = ByteRange { rounded_height: 0, offset: 0, length: 10 };
    let request = DatagramRequest::Data {
        tag: Tag::default(),
        tip: status.tip,
        range,
        cookie: status.ticket.cookie,
        checksum: None,
    };

    process.send_signal(Signal::TERM);
    let public = json!({ "http": machine["public_http"] });
    wait_until("the machine is unready", || fetch_body(&public, "/health").is_none().then_some(()));
    socket.send(&hello.encode()).unwrap();
    // These last longer than an idle machine would.
    for _ in 0..12 {
        let reply = exchange_request(&request);
        assert!(matches!(reply, DatagramReply::Data { .. }), "{reply:?}");
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(fetch_body(&public, "/live").unwrap(), b"live\n");
    assert!(process.wait_for_exit().success());
}
