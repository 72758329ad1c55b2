//! Node processes that serve a signed list.

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Process, Workspace, copy_directory, fetch_body, fetch_tip, wait_until};

/// The first node serves `peers.toml`, and is the seed of the others.
pub struct ListNetwork {
    pub nodes: Vec<(Process, Value)>,
    pub workspace: Workspace,
}

impl ListNetwork {
    /// Writes `network.toml`, which names `publisher.key` and no peer, and starts the nodes. The first
    /// gets `first_flags`.
    pub fn start(node_count: usize, first_flags: &str) -> Self {
        let workspace = Workspace::new();
        workspace.run_command("generate --blocks 4000 --output-directory history", 0);
        let publisher = workspace.run_command("key generate publisher.key", 0).stdout;
        workspace.run_command(
            &format!(
                "network-file --network history/network.toml --output network.toml --publisher {publisher}"
            ),
            0,
        );
        workspace.write_file("node.toml", "");
        let mut network = Self { nodes: Vec::new(), workspace };
        network.start_node(&format!("--config node.toml {first_flags}"));
        for _ in 1..node_count {
            network.start_ready_node();
        }
        network
    }

    /// Starts a node with a copy of the history, and returns its address.
    pub fn start_node(&mut self, flags: &str) -> String {
        let directory = self.workspace.get_path(format!("data-{}", self.nodes.len()));
        copy_directory(&self.workspace.get_path("history"), &directory);
        self.nodes.push(self.spawn_node(self.nodes.len(), flags));
        self.get_address(self.nodes.len() - 1)
    }

    /// Stops the node at `index`, and starts it on another port with `flags`.
    pub fn restart_node(&mut self, index: usize, flags: &str) {
        assert!(self.nodes[index].0.stop_with_signal(Signal::TERM).success());
        self.nodes[index] = self.spawn_node(index, flags);
    }

    pub fn spawn_node(&self, index: usize, flags: &str) -> (Process, Value) {
        self.workspace.start_server(&format!(
            "node --network network.toml --listen 127.0.0.1:0 --http 127.0.0.1:0 --data-directory data-{index} {flags}"
        ))
    }

    /// Starts a node that follows the first, and returns its address once it is ready.
    pub fn start_ready_node(&mut self) -> String {
        let address = self.start_node(&format!("--peer {}", self.get_address(0)));
        wait_until("the node is ready", || fetch_tip(&self.nodes.last().unwrap().1));
        address
    }

    pub fn get_address(&self, index: usize) -> String {
        self.nodes[index].1["peer"].as_str().unwrap().to_owned()
    }

    /// Signs `peers.toml`, and returns its version.
    pub fn sign_list(&self, key_flags: &str, peers: &[String]) -> u64 {
        let command = format!(
            "peer-list sign --network network.toml --output peers.toml {key_flags} --peer {}",
            peers.join(" ")
        );
        self.workspace.run_json(&command, 0)["version"].as_u64().unwrap()
    }

    /// Signs a list, gives it to the first node and waits until every node has it.
    pub fn publish_list(&self, key_flags: &str, peers: &[String]) -> u64 {
        let version = self.sign_list(key_flags, peers);
        self.workspace.write_file("node.toml", "peer_list = \"peers.toml\"");
        self.nodes[0].0.send_signal(Signal::HUP);
        self.nodes.iter().for_each(|(_, node)| wait_for_list_version(node, version));
        version
    }

    /// Writes `app.toml`, which is `network.toml` with `peers`.
    pub fn write_app_file(&self, peers: &[String]) {
        let command = format!(
            "network-file --network network.toml --output app.toml --peer {}",
            peers.join(" --peer ")
        );
        self.workspace.run_command(&command, 0);
    }
}

pub fn wait_for_list_version(node: &Value, expected_version: u64) {
    wait_until(&format!("the node has list version {expected_version}"), || {
        let status: Value = serde_json::from_slice(&fetch_body(node, "/v1/status")?).unwrap();
        (status["peer_list_version"] == expected_version).then_some(())
    });
}
