//! A node process under floods from other loopback addresses, which only Linux has.

#![cfg(target_os = "linux")]

use std::{
    net::{TcpStream, UdpSocket},
    process::Command,
};

use clap::ValueEnum;
use rustix::{
    process::Signal,
    thread::{CapabilitySet, remove_capability_from_bounding_set},
};
use serde_json::Value;
use superblock_harness::request_flood::{FloodKind, FloodOptions, RequestFlood};
use superblock_net::StoredFile;
use superblock_node::READINESS_LEASE;
use superblock_store::StoreView;
use superblock_wire::{
    NetworkFile,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE},
    message::MAXIMUM_BATCH_LENGTH,
};

use crate::support::{Process, Workspace, fetch_tip, read_metric, wait_until};

/// Starts a node with `arguments`, in a shell that first runs `setup_command`. As under the shipped unit, the node cannot
/// filter connects on some kernels.
fn start_node(workspace: &Workspace, setup_command: &str, arguments: &str) -> (Process, Value) {
    // Only root may do this, and any other user lacks the capability already.
    remove_capability_from_bounding_set(CapabilitySet::NET_ADMIN).ok();
    workspace.run_command("generate --blocks 1000 --output-directory history", 0);
    let script = format!(
        "{setup_command} && exec \"$0\" node --json --log-level error --network history/network.toml \
         --data-directory history --listen 127.0.0.1:0 --http 127.0.0.1:0 {arguments}"
    );
    let arguments = ["-c", &script, env!("CARGO_BIN_EXE_superblock")];
    Process::spawn_server(Command::new("sh").args(arguments).current_dir(workspace.get_path("")))
}

fn start_flood(workspace: &Workspace, node: &Value, kind: FloodKind, socket_count: u64) -> RequestFlood {
    let options = FloodOptions { kind, address_count: 100, socket_count, thread_count: 1 };
    let chain = StoreView::open(workspace.get_path("history")).unwrap();
    RequestFlood::start(options, &[node["peer"].as_str().unwrap().parse().unwrap()], &[], &*chain).unwrap()
}

/// Waits until the series `superblock_{name}` has grown by `increase`.
fn wait_for_increase(node: &Value, name: &str, increase: u64) {
    let expected = read_metric(node, name) + increase;
    wait_until(name, || (read_metric(node, name) >= expected).then_some(()));
}

#[test]
fn the_node_answers_every_kind_of_flood_and_a_wallet_meanwhile() {
    let workspace = Workspace::new();
    let (_process, node) = start_node(&workspace, "true", "");
    let sync_command =
        format!("sync --network history/network.toml --peer {}", node["peer"].as_str().unwrap());
    for &kind in FloodKind::value_variants() {
        let format_request =
            |label: &str| format!("request_seconds_count{{request=\"{}\"}}", label.replace('-', "_"));
        let metric = match kind {
            FloodKind::UdpClaim => r#"datagrams_total{outcome="claim"}"#.into(),
            FloodKind::UdpWrongCookie => r#"datagrams_total{outcome="unavailable"}"#.into(),
            FloodKind::UdpRelay | FloodKind::Relay => "relay_answers_total".into(),
            _ if kind.is_datagram() => r#"datagrams_total{outcome="data"}"#.into(),
            FloodKind::Handshake => "served_connections_total".into(),
            FloodKind::JoinPeerNetwork => continue,
            FloodKind::UnknownTip => "unknown_tips_total".into(),
            FloodKind::RepeatedInclusion => format_request("inclusion"),
            FloodKind::OfferPeerList => format_request("details"),
            _ => format_request(&kind.to_string()),
        };
        let _flood = start_flood(&workspace, &node, kind, 1);
        wait_for_increase(&node, &metric, 20);
        assert_eq!(workspace.run_json(&sync_command, 0)["tip"]["height"], 1000, "{kind}");
        assert_eq!(read_metric(&node, r#"refused_connections_total{reason="invalid"}"#), 0, "{kind}");
        assert_eq!(read_metric(&node, r#"datagrams_total{outcome="invalid"}"#), 0, "{kind}");
    }
}

#[test]
fn a_wallet_confirms_during_a_flood_of_connects_from_one_address() {
    let workspace = Workspace::new();
    let (_process, node) = start_node(&workspace, "true", "");
    let peer = node["peer"].as_str().unwrap();
    let options =
        FloodOptions { kind: FloodKind::Handshake, address_count: 1, socket_count: 500, thread_count: 1 };
    let chain = StoreView::open(workspace.get_path("history")).unwrap();
    let _flood = RequestFlood::start(options, &[peer.parse().unwrap()], &[], &*chain).unwrap();
    wait_for_increase(&node, "served_connections_total", 1000);
    let id = superblock_testkit::generator::build_payment(1, 500, 0).compute_id();
    let report = workspace
        .run_json(&format!("confirm --network history/network.toml --peer {peer} --transaction {id}"), 0);
    assert_eq!(report["payments"][0]["status"], "confirmed");
}

/// Starts a miner, and a ready node that has no other seed.
fn start_miner_and_follower(workspace: &Workspace) -> [(Process, Value); 2] {
    let miner = start_node(workspace, "true", "--mine --mining-interval 50ms --no-discovery");
    let follower = workspace.start_server(&format!(
        "node --network history/network.toml --data-directory follower --listen 127.0.0.1:0 --http 127.0.0.1:0 --peer {}",
        miner.1["peer"].as_str().unwrap()
    ));
    wait_until("the follower is ready", || fetch_tip(&follower.1));
    [miner, follower]
}

fn fetch_height(node: &Value) -> u64 {
    wait_until("the node is ready", || fetch_tip(node))["height"].as_u64().unwrap()
}

#[test]
fn a_block_overtakes_the_queued_requests_of_a_flood() {
    const CONNECTION_COUNT: u64 = 400;
    let workspace = Workspace::new();
    let [(_miner_process, miner), (_process, node)] = start_miner_and_follower(&workspace);
    let _flood = start_flood(&workspace, &node, FloodKind::Argument, CONNECTION_COUNT);
    wait_until("the flood", || {
        (read_metric(&node, "served_connections_total") >= CONNECTION_COUNT).then_some(())
    });
    let count_answers = || read_metric(&node, r#"request_seconds_count{request="argument"}"#);
    // Each connection has queued 8 batches. A pause of this thread only causes another attempt.
    wait_until("a block arrives before one batch of each connection is answered", || {
        let height = fetch_height(&miner) + 1;
        let first_count = count_answers();
        wait_until("the block", || (fetch_height(&node) >= height).then_some(()));
        (1..CONNECTION_COUNT * MAXIMUM_BATCH_LENGTH as u64)
            .contains(&(count_answers() - first_count))
            .then_some(())
    });
}

#[test]
fn a_node_that_missed_over_k_blocks_for_its_lease_answers_queued_requests_as_unready() {
    let workspace = Workspace::new();
    let [(_miner_process, miner), (process, node)] = start_miner_and_follower(&workspace);
    let network = NetworkFile::load(&workspace.get_path("history/network.toml")).unwrap();
    let (socket, suffix_length) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), network.consensus.suffix_length());
    socket.connect(node["peer"].as_str().unwrap().rsplit('@').next().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let request = DatagramRequest::Claim { tag: Default::default(), nonce: [0; 16], stripe: None }.encode();

    process.send_signal(Signal::STOP);
    // The signal takes effect a little later.
    let least_height = fetch_height(&miner) + suffix_length;
    wait_until("k more blocks", || (fetch_height(&miner) >= least_height + suffix_length).then_some(()));
    std::thread::sleep(READINESS_LEASE);
    (0..10).for_each(|_| assert_eq!(socket.send(&request).unwrap(), request.len()));
    process.send_signal(Signal::CONT);
    let first_ready_height = wait_until("a ready claim", || {
        let mut reply = [0; MAXIMUM_DATAGRAM_SIZE];
        let length = socket.send(&request).and_then(|_| socket.recv(&mut reply)).ok()?;
        let DatagramReply::Claim { signed, .. } = DatagramReply::decode(&reply[..length])? else {
            return None;
        };
        let (claim, _) = signed.get_unverified_claim();
        claim.is_ready.then_some(claim.tip.header.height)
    });
    assert!(first_ready_height >= least_height, "{first_ready_height} < {least_height}");
}

#[test]
fn idle_connections_of_every_kind_leave_the_store_its_descriptors() {
    let workspace = Workspace::new();
    let (_process, node) = start_node(&workspace, "ulimit -n 256", "--mine --mining-interval 50ms");
    let _joining_peers = start_flood(&workspace, &node, FloodKind::JoinPeerNetwork, 250);
    wait_until("the peers", || (read_metric(&node, "accepted_connections_total") >= 250).then_some(()));
    let addresses =
        ["peer", "http"].map(|name| node[name].as_str().unwrap().rsplit(['@', '/']).next().unwrap());
    let _streams =
        Vec::from_iter(addresses.repeat(200).into_iter().map(|address| TcpStream::connect(address).unwrap()));
    let (segment_count, mut index) = (read_metric(&node, "segments"), 0_u64);
    let url = format!("{}/v1/transactions", node["http"].as_str().unwrap());
    wait_until("a new segment", || {
        index += 1;
        ureq::post(&url).config().proxy(None).build().send(index.to_be_bytes().repeat(2000)).unwrap();
        (read_metric(&node, "segments") > segment_count).then_some(())
    });
}
