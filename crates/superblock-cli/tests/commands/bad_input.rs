use std::{fs, net::TcpListener};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Workspace, fetch_tip, wait_until};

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
