use std::{fs, io, net::TcpListener, process::Stdio};

use rustix::process::Signal;
use serde_json::Value;
use superblock_chain::ChainView;
use superblock_store::StoreView;

use crate::{
    list_network::ListNetwork,
    support::{Process, Workspace, fetch_body, fetch_tip, wait_until},
};

const NODE_COMMAND: &str = "node --network history/network.toml --data-directory history --listen";

#[test]
fn node_names_a_busy_port_or_an_unusable_data_directory_and_loses_nothing() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 300 --output-directory history", 0)["tip"].clone();
    workspace.run_command("generate --blocks 200 --output-directory other", 0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    workspace.assert_error(&format!("{NODE_COMMAND} {address}"), &[&address, "in use"]);
    workspace.assert_error(&format!("{NODE_COMMAND} 127.0.0.1:0 --http {address}"), &[&address, "in use"]);
    workspace.assert_error(
        "node --network other/network.toml --data-directory history --listen 127.0.0.1:0",
        &["history", "network"],
    );

    let (mut process, node) =
        workspace.start_server(&format!("{NODE_COMMAND} 127.0.0.1:0 --http 127.0.0.1:0"));
    workspace.assert_error(&format!("{NODE_COMMAND} 127.0.0.1:0"), &["history", "in use"]);
    assert_eq!(wait_until("the node is ready", || fetch_tip(&node)), tip);
    assert!(process.stop_with_signal(Signal::TERM).success());
    assert_eq!(workspace.run_json("verify-store --data-directory history", 0)["tip"], tip);
}

#[test]
fn every_reader_of_a_network_file_names_the_line_of_a_mistake() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 10 --output-directory history", 0);
    let text = fs::read_to_string(workspace.get_path("history/network.toml")).unwrap();
    workspace.write_file("wrong.toml", format!("# Edited\nminimum_wrok = 5\n{text}"));
    for command in ["verify proof", "node --data-directory data --listen 127.0.0.1:0", "sync"] {
        let command_line = format!("{command} --network wrong.toml");
        workspace.assert_error(&command_line, &["wrong.toml, line 2", "minimum_wrok"]);
        let stderr = workspace.run_command(&format!("{command_line} --json"), 1).stderr;
        assert!(serde_json::from_str::<Value>(&stderr).unwrap()["error"].is_string());
    }
    assert!(!workspace.get_path("data").exists());
}

#[test]
fn a_closed_pipe_causes_no_panic_and_does_not_stop_a_node() {
    let workspace = Workspace::new();
    let create_closed_pipe = || Stdio::from(io::pipe().unwrap().1);
    let mut command = workspace.build_command("generate --blocks 10 --output-directory history");
    // The status is 0 only if another test's child briefly holds the read end of the pipe.
    let status = command.stdout(create_closed_pipe()).stderr(create_closed_pipe()).status().unwrap();
    assert!(matches!(status.code(), Some(0 | 1)), "{status}");

    let mut command =
        workspace.build_command(&format!("{NODE_COMMAND} 127.0.0.1:0 --mine --mining-interval 10ms"));
    let mut process = Process::spawn(command.stdout(Stdio::null()).stderr(create_closed_pipe()));
    wait_until("the node has mined blocks", || {
        let view = StoreView::open(workspace.get_path("history")).unwrap();
        (view.tip_height() > 20).then_some(())
    });
    assert!(process.stop_with_signal(Signal::TERM).success());
}

#[test]
fn network_file_does_not_replace_a_key_file() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 10 --output-directory history", 0);
    let public_key = workspace.run_command("key generate node.key", 0).stdout;
    let command_line = "network-file --network history/network.toml --output";
    workspace.assert_error(&format!("{command_line} node.key"), &["not a network file", "node.key"]);
    assert_eq!(workspace.run_command("key show node.key", 0).stdout, public_key);
    workspace.run_command(&format!("{command_line} history/network.toml"), 0);
}

#[test]
fn no_output_flag_changes_a_key_a_network_file_or_a_list() {
    let network = ListNetwork::start(1, "");
    let (workspace, peer) = (&network.workspace, network.get_address(0));
    network.sign_list("--key-file publisher.key", std::slice::from_ref(&peer));
    workspace.write_file("tip.proof", fetch_body(&network.nodes[0].1, "/v1/proof").unwrap());
    let verify_command = "verify --network network.toml tip.proof --svg";
    for command in [
        verify_command,
        "node --network network.toml --data-directory data --listen 127.0.0.1:0 --peer-list missing --event-log",
        &format!("sync --network network.toml --peer {peer} --state"),
    ] {
        for name in ["publisher.key", "history/network.toml", "peers.toml"] {
            let contents = workspace.read_file(name);
            workspace
                .assert_error(&format!("{command} {name}"), &[name, command.rsplit(' ').next().unwrap()]);
            assert_eq!(workspace.read_file(name), contents, "{command} {name}");
        }
    }
    workspace.assert_error(&format!("{verify_command} history/chain.log"), &["not an SVG image"]);
    for _ in 0..2 {
        workspace.run_command(&format!("{verify_command} proof.svg"), 0);
    }
}
