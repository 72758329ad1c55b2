//! A network of node processes on loopback.
//!
//! [`Devnet::prepare`] creates the history, keys, ports and data directories. The caller may then
//! change each node's [`peers`](DevnetNode::peers) and [`arguments`](DevnetNode::arguments) before
//! [`Devnet::start_nodes`]. Every call blocks. No process outlives the [`Devnet`].

mod control;
mod faults;
mod history;
mod log_pipe;
mod node;
mod process_group;

use std::{
    fs::{self, File, TryLockError},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
pub use faults::Damage;
use node::KEY_FILE_NAME;
pub use node::{DevnetNode, MonitorStatus, NodeStatus, PeerStatus, Role};
use process_group::ProcessGroup;
use serde::{Deserialize, Serialize};
use superblock_chain::{ChainView, Work};
use superblock_net::{FileAccess, StoredFile, write_atomically};
use superblock_store::{StoreError, StoreView, share_history};
use superblock_testkit::{
    adversary::AdversaryOptions,
    client_state::write_client_state,
    generator::{HistoryOptions, NETWORK_FILE_NAME},
    interrupt::Interrupt,
};
use superblock_wire::{MAXIMUM_MONITOR_COUNT, NetworkFile, PeerAddress, Roles};

/// The name of the file that lists a running devnet's nodes.
pub const MANIFEST_FILE_NAME: &str = "devnet.json";
const LOCK_FILE_NAME: &str = "devnet.lock";
/// The name of the directory with the generated history.
pub const HISTORY_DIRECTORY_NAME: &str = "history";
/// The most nodes in one devnet.
pub const MAXIMUM_DEVNET_SIZE: usize = 2000;
/// A larger devnet's nodes relay only their neighbors' claims, because each pair of nodes takes two UDP ports.
const MAXIMUM_RELAYED_NODE_COUNT: usize = 100;
/// Covers a hostile node's mining and an honest node's catch-up on a loaded machine.
const READINESS_TIMEOUT: Duration = Duration::from_secs(600);
/// A monitor that hears at most half of the peers never attests, so the devnet starts without it after this time.
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(60);
const ATTESTATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Describes a devnet.
#[derive(Clone, Debug)]
pub struct DevnetOptions {
    /// The `superblock` executable.
    pub executable: PathBuf,
    /// Holds every file. An earlier run's history, keys and chains in it are reused.
    pub directory: PathBuf,
    /// The history to generate, unless `directory` has one or `history_directory` is set.
    pub history: HistoryOptions,
    /// The output of `superblock generate` to share instead of generating a history.
    pub history_directory: Option<PathBuf>,
    /// The number of honest peers. They have the lowest indexes.
    pub honest_count: usize,
    /// One entry per hostile peer. With `suppression`, a new history lacks most deciding superblocks.
    pub adversaries: Vec<AdversaryOptions>,
    /// The monitors, which follow the peers.
    pub monitors: RoleOptions,
    /// The entries, which follow the monitors.
    pub entries: RoleOptions,
    /// Whether each entry is listed only by a `ws://` address.
    pub uses_websocket: bool,
    /// The mean time between blocks of all honest peers together; `None` disables mining.
    pub mining_interval: Option<Duration>,
}

/// The nodes of one role, the honest ones first.
#[derive(Clone, Debug, Default)]
pub struct RoleOptions {
    /// The number of honest nodes.
    pub honest_count: usize,
    /// One entry per hostile node.
    pub adversaries: Vec<AdversaryOptions>,
}

impl RoleOptions {
    /// Returns `honest_count` honest nodes.
    pub fn new(honest_count: usize) -> Self {
        Self { honest_count, adversaries: Vec::new() }
    }

    fn count_nodes(&self) -> usize {
        self.honest_count.saturating_add(self.adversaries.len())
    }
}

impl DevnetOptions {
    /// Returns a devnet of honest nodes that do not mine.
    pub fn new(executable: &Path, directory: &Path, history: HistoryOptions, honest_count: usize) -> Self {
        Self {
            executable: executable.to_owned(),
            directory: directory.to_owned(),
            history,
            history_directory: None,
            honest_count,
            adversaries: Vec::new(),
            monitors: RoleOptions::default(),
            entries: RoleOptions::default(),
            uses_websocket: false,
            mining_interval: None,
        }
    }
}

/// The contents of [`MANIFEST_FILE_NAME`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The nodes by index.
    pub nodes: Vec<ManifestNode>,
}

/// One node in a [`Manifest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    /// What the node is.
    pub role: Role,
    /// The node's key and address.
    pub peer: PeerAddress,
    /// The base URL of the listener for the public, if the node has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_http: Option<String>,
    /// The base URL of the HTTP API.
    pub http: String,
    /// The process id when the manifest was built.
    pub pid: Option<u32>,
    /// The node's data directory.
    pub data_directory: PathBuf,
    /// The node's standard output and error.
    pub log_file: PathBuf,
    /// Restarts the node with the same key and addresses, even without its data directory.
    pub command: Vec<String>,
}

/// The nodes of one devnet directory, which is locked until this value is dropped.
#[derive(Debug)]
pub struct Devnet {
    /// The peers, the monitors and the entries. In each of these, the honest nodes come first. Backends follow.
    pub nodes: Vec<DevnetNode>,
    /// The network with every node in its address book or its roles.
    pub network: NetworkFile,
    directory: PathBuf,
    history_directory: PathBuf,
    /// The work of the heaviest honest chain before the start.
    initial_work: Work,
    process_group: Arc<ProcessGroup>,
    lock_file: File,
}

impl Devnet {
    /// Creates or reuses the history and each node's files. Starts no node.
    pub fn prepare(options: &DevnetOptions, interrupt: &Interrupt) -> anyhow::Result<Self> {
        let peers =
            RoleOptions { honest_count: options.honest_count, adversaries: options.adversaries.clone() };
        let groups =
            [(Role::Honest, &peers), (Role::Monitor, &options.monitors), (Role::Entry, &options.entries)];
        let [peer_count, monitor_count, entry_count] = groups.map(|(_, group)| group.count_nodes());
        let node_count = peer_count.saturating_add(monitor_count).saturating_add(entry_count);
        ensure!(
            (1..=MAXIMUM_DEVNET_SIZE).contains(&node_count),
            "node count is {node_count}, expected 1 to {MAXIMUM_DEVNET_SIZE}"
        );
        ensure!(
            monitor_count <= MAXIMUM_MONITOR_COUNT,
            "monitor count is {monitor_count}, expected at most {MAXIMUM_MONITOR_COUNT}"
        );
        ensure!(
            node_count == peer_count || node_count <= MAXIMUM_RELAYED_NODE_COUNT,
            "node count is {node_count}, expected at most {MAXIMUM_RELAYED_NODE_COUNT} with monitors or entries"
        );
        ensure!(
            !options.uses_websocket || (entry_count > 0 && options.entries.adversaries.is_empty()),
            "websocket is set with {entry_count} entries, expected at least 1 entry and no hostile one"
        );
        let directory = std::path::absolute(&options.directory)?;
        ensure!(directory.to_str().is_some(), "devnet directory {} is not valid UTF-8", directory.display());
        let lock_file = lock_directory(&directory)?;
        let _ = fs::remove_file(directory.join(MANIFEST_FILE_NAME));
        let history_directory = directory.join(HISTORY_DIRECTORY_NAME);
        history::prepare_history(options, &history_directory, interrupt)?;
        let network = NetworkFile::load(&history_directory.join(NETWORK_FILE_NAME))?;
        let process_group = Arc::new(ProcessGroup::create().context("cannot start /bin/sh")?);
        let mut devnet = Self {
            nodes: Vec::new(),
            network,
            directory,
            history_directory,
            initial_work: 0,
            process_group,
            lock_file,
        };

        for (role, group) in groups {
            let hostile_nodes = group.adversaries.iter().map(|adversary| (Role::Hostile, Some(adversary)));
            for (role, adversary) in
                std::iter::repeat_n((role, None), group.honest_count).chain(hostile_nodes)
            {
                interrupt.check()?;
                devnet.nodes.push(devnet.prepare_node(options, role, adversary)?);
            }
        }
        devnet.network.peers = devnet.list_addresses(0..peer_count);
        devnet.network.roles = Roles {
            monitors: devnet.list_addresses(peer_count..peer_count + monitor_count),
            entries: devnet.nodes[peer_count + monitor_count..]
                .iter()
                .map(DevnetNode::to_entry_address)
                .collect(),
        };
        let has_list = node_count <= MAXIMUM_RELAYED_NODE_COUNT;
        let peers = if has_list { devnet.network.peers.clone() } else { Vec::new() };
        let network = NetworkFile { peers, ..devnet.network.clone() };
        devnet.nodes.iter_mut().for_each(|node| node.network = Some(network.clone()));
        let ring = devnet.list_honest_nodes();
        for (position, index) in ring.iter().enumerate() {
            let neighbors = list_neighbors(position, ring.len()).map(|neighbor| ring[neighbor]);
            devnet.nodes[*index].peers = devnet.list_addresses(neighbors);
        }
        let honest_nodes = devnet.nodes.iter().filter(|node| node.role.is_honest());
        let data_directories = honest_nodes.map(DevnetNode::get_data_directory);
        let tip = history::extend_heaviest_chain(data_directories, options.history.seed)?;
        devnet.initial_work = tip.map_or(0, |tip| tip.work);
        Ok(devnet)
    }

    /// Prepares a devnet and starts its nodes.
    pub fn start(options: &DevnetOptions, interrupt: &Interrupt) -> anyhow::Result<Self> {
        let mut devnet = Self::prepare(options, interrupt)?;
        devnet.start_nodes(interrupt)?;
        Ok(devnet)
    }

    /// Appends a backend for the stopped hostile node with `index`, which is then honest until [`DevnetNode::set_schedule`].
    pub fn add_backend(&mut self, options: &DevnetOptions, index: usize) -> anyhow::Result<()> {
        let [directory, backend_directory] =
            [index, self.nodes.len()].map(|index| self.get_node_directory(index));
        fs::create_dir_all(&backend_directory)?;
        fs::copy(directory.join(KEY_FILE_NAME), backend_directory.join(KEY_FILE_NAME))?;
        let (mut backend, ring) =
            (self.prepare_node(options, Role::Backend, None)?, self.list_honest_nodes());
        let position = index.checked_rem(ring.len()).context("a backend needs an honest node")?;
        let seeds = list_neighbors(position, ring.len()).chain([position]).map(|neighbor| ring[neighbor]);
        (backend.peers, backend.network) = (self.list_addresses(seeds), self.nodes[index].network.clone());
        let address = backend.peer_address().to_socket_address().expect("a devnet has only IP addresses");
        self.nodes[index].arguments.extend([format!("--backend={address}"), "--audience=nobody".to_owned()]);
        self.nodes.push(backend);
        Ok(())
    }

    fn get_node_directory(&self, index: usize) -> PathBuf {
        self.directory.join(format!("node-{index:02}"))
    }

    fn prepare_node(
        &self,
        options: &DevnetOptions,
        role: Role,
        adversary: Option<&AdversaryOptions>,
    ) -> anyhow::Result<DevnetNode> {
        let format_path = |path: &Path| path.display().to_string();
        let subcommand = if role == Role::Hostile { "hostile-node" } else { "node" };
        let node_directory = self.get_node_directory(self.nodes.len());
        let network_path = format_path(&node_directory.join(NETWORK_FILE_NAME));
        let arguments =
            vec![format_path(&options.executable), subcommand.into(), "--network".into(), network_path];
        let mut node = DevnetNode::prepare(role, arguments, node_directory, self.process_group.clone())?;
        if role == Role::Entry && options.uses_websocket {
            node.add_public_listener()?;
        }
        let data_directory = node.get_data_directory();
        match adversary {
            None => {
                match share_history(&self.history_directory, &data_directory) {
                    Ok(()) | Err(StoreError::AlreadyExists { .. }) => {}
                    Err(error) => return Err(error.into()),
                }
                node.arguments.extend(["--data-directory".into(), format_path(&data_directory)]);
                if let Some(interval) = options.mining_interval.filter(|_| role == Role::Honest) {
                    let node_interval = interval.saturating_mul(options.honest_count as u32);
                    let node_interval = superblock_node::duration::DurationText(node_interval).to_string();
                    node.arguments.extend(["--mine".into(), "--mining-interval".into(), node_interval]);
                }
            }
            Some(adversary) => {
                fs::create_dir_all(&data_directory)?;
                node.arguments.extend(["--history-directory".into(), format_path(&self.history_directory)]);
                if let Some(honest_node) = self.nodes.first().filter(|node| node.role == Role::Honest) {
                    node.arguments.extend([
                        "--honest-directory".into(),
                        format_path(&honest_node.get_data_directory()),
                    ]);
                }
                node.arguments.extend(adversary.build_arguments());
            }
        }
        Ok(node)
    }

    /// Starts every node, waits until all are ready, the honest ones have caught up and the monitors attest, and then
    /// writes the network file and the manifest.
    pub fn start_nodes(&mut self, interrupt: &Interrupt) -> anyhow::Result<()> {
        // Hostile nodes with one seed mine the same fork only if no honest node adds a block meanwhile.
        for (is_hostile, minimum_work) in [(true, 0), (false, self.initial_work)] {
            let is_selected = |node: &&mut DevnetNode| (node.role == Role::Hostile) == is_hostile;
            self.nodes.iter_mut().filter(is_selected).try_for_each(DevnetNode::start)?;
            for node in self.nodes.iter_mut().filter(is_selected) {
                node.wait_until(|status| status.tip.work >= minimum_work, READINESS_TIMEOUT, interrupt)?;
            }
        }
        self.wait_for_attestations(interrupt)?;
        self.network.save(&self.get_network_path())?;
        let manifest_path = self.directory.join(MANIFEST_FILE_NAME);
        write_atomically(
            &manifest_path,
            &serde_json::to_vec_pretty(&self.build_manifest())?,
            FileAccess::Public,
        )
        .with_context(|| format!("cannot write {}", manifest_path.display()))
    }

    fn wait_for_attestations(&self, interrupt: &Interrupt) -> anyhow::Result<()> {
        let deadline = Instant::now() + ATTESTATION_TIMEOUT;
        for (index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Monitor) {
            while !node.fetch_marks().is_ok_and(|status| status.ready) {
                if Instant::now() >= deadline {
                    tracing::warn!("monitor {index} is not ready after {ATTESTATION_TIMEOUT:?}");
                    break;
                }
                interrupt.sleep(ATTESTATION_POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// Waits until every honest monitor marks each of the nodes with `indexes`, but at most for `timeout`.
    pub fn wait_for_marks(
        &self,
        indexes: Range<usize>,
        timeout: Duration,
        interrupt: &Interrupt,
    ) -> anyhow::Result<()> {
        let (deadline, addresses) = (Instant::now() + timeout, self.list_addresses(indexes));
        let has_marks = |status: MonitorStatus| {
            status.peers.iter().all(|peer| peer.status != "healthy" || !addresses.contains(&peer.peer))
        };
        for node in self.nodes.iter().filter(|node| node.role == Role::Monitor) {
            while Instant::now() < deadline && !node.fetch_marks().is_ok_and(has_marks) {
                interrupt.sleep(ATTESTATION_POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// Returns the indexes of the honest peers, monitors and entries.
    pub fn list_honest_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| self.nodes[*index].role.is_honest()).collect()
    }

    /// Returns the addresses of the nodes with `indexes`.
    pub fn list_addresses(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<PeerAddress> {
        indexes.into_iter().map(|index| self.nodes[index].peer_address().clone()).collect()
    }

    /// Returns the path of the network file that lists every node.
    pub fn get_network_path(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE_NAME)
    }

    /// Writes the state file of a client whose last sync was `missed_block_count` blocks before the
    /// history's tip, or at genesis if the history is shorter.
    pub fn write_client_state(&self, missed_block_count: u64, path: &Path) -> anyhow::Result<()> {
        let history = StoreView::open(&self.history_directory)?;
        let height = history.tip_height().saturating_sub(missed_block_count);
        write_client_state(history, height, path)
    }

    /// Returns the absolute path of the devnet's directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the generated history, which no node changes.
    pub fn history_directory(&self) -> &Path {
        &self.history_directory
    }

    /// Returns the description of every node.
    pub fn build_manifest(&self) -> Manifest {
        let describe_node = |node: &DevnetNode| ManifestNode {
            role: node.role,
            peer: node.peer_address().clone(),
            public_http: node.get_public_http_url(),
            http: node.get_http_url(),
            pid: node.get_pid(),
            data_directory: node.get_data_directory(),
            log_file: node.get_log_path(),
            command: node.build_command(),
        };
        Manifest { nodes: self.nodes.iter().map(describe_node).collect() }
    }
}

impl Drop for Devnet {
    /// Stops the nodes and removes the manifest, so that its presence means a running devnet.
    fn drop(&mut self) {
        let _ = fs::remove_file(self.directory.join(MANIFEST_FILE_NAME));
        let _ = DevnetNode::terminate_all(&mut self.nodes);
        // Closing is not enough: another thread's child shares the descriptor until its `exec`.
        let _ = self.lock_file.unlock();
    }
}

/// Creates and locks `directory`. Refuses one in which a devnet would replace other files.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock_path = directory.join(LOCK_FILE_NAME);
    if !lock_path.exists()
        && let Some(name) =
            [NETWORK_FILE_NAME, HISTORY_DIRECTORY_NAME].iter().find(|name| directory.join(name).exists())
    {
        bail!(
            "{} contains {name} but is not a devnet directory; choose another directory, and pass a generated history as --history-directory",
            directory.display()
        );
    }
    let lock_file = fs::create_dir_all(directory)
        .and_then(|()| File::create(&lock_path))
        .with_context(|| format!("cannot use {} as the devnet directory", directory.display()))?;
    match lock_file.try_lock() {
        Ok(()) => Ok(lock_file),
        Err(TryLockError::WouldBlock) => bail!("{} is in use by another devnet", directory.display()),
        Err(TryLockError::Error(cause)) => Err(cause).context(format!("cannot lock {}", lock_path.display())),
    }
}

/// Returns the indexes at distances 1, 2, 4 and so on after `index` on a ring of `node_count` nodes.
fn list_neighbors(index: usize, node_count: usize) -> impl Iterator<Item = usize> {
    let distances = (0..).map(|exponent| 1 << exponent).take_while(move |distance| *distance < node_count);
    distances.map(move |distance| (index + distance) % node_count)
}
