//! A node process under floods from other loopback addresses, which only Linux has.

#![cfg(target_os = "linux")]

use std::{net::TcpStream, process::Command};

use clap::ValueEnum;
use serde_json::Value;
use superblock_harness::request_flood::{FloodKind, FloodOptions, RequestFlood};
use superblock_store::StoreView;

use crate::support::{Process, Workspace, fetch_body, wait_until};

/// Starts a node with `arguments`, in a shell that first runs `setup_command`.
fn start_node(workspace: &Workspace, setup_command: &str, arguments: &str) -> (Process, Value) {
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

/// Returns the value of the series `superblock_{name}`, or 0 if it has none yet.
fn read_metric(node: &Value, name: &str) -> u64 {
    let text = String::from_utf8(wait_until("the metrics", || fetch_body(node, "/metrics"))).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("superblock_{name} ")));
    value.map_or(0, |value| value.parse().unwrap())
}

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
