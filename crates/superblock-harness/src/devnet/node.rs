//! One node process of a devnet.

use std::{
    fmt,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use superblock_chain::BlockReference;
use superblock_net::{StoredFile, load_or_generate_key};
use superblock_testkit::{
    adversary::Schedule, generator::NETWORK_FILE_NAME, interrupt::Interrupt, port::ReservedPort,
};
use superblock_wire::{EntryAddress, NetworkFile, PeerAddress, WebSocketTarget};

use super::{log_pipe::LogPipe, process_group::ProcessGroup};
use crate::http::{fetch_body, find_metric_value, put_json};

pub(super) const KEY_FILE_NAME: &str = "node.key";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a node gets between SIGTERM and SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of log lines quoted in an error.
const LOG_TAIL_LINE_COUNT: usize = 5;

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A `superblock node` process that is listed as a peer.
    Honest,
    /// A `superblock hostile-node` process, however it is listed.
    Hostile,
    /// A `superblock node` process that is listed as a monitor.
    Monitor,
    /// A `superblock node` process that is listed as an entry.
    Entry,
    /// An unlisted `superblock node` process with the key of a hostile node, which forwards to it while it acts honestly.
    Backend,
}

impl Role {
    /// Returns whether the node's key follows the protocol.
    pub fn is_honest(self) -> bool {
        !matches!(self, Self::Hostile | Self::Backend)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The reply to `GET /v1/status`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct NodeStatus {
    /// Whether the node vouches for its tip.
    pub ready: bool,
    /// The node's tip.
    pub tip: BlockReference,
}

/// The reply to `GET /v1/peers`.
#[derive(Clone, Debug, Deserialize)]
pub struct MonitorStatus {
    /// Whether the monitor's attestations are ready.
    pub ready: bool,
    /// Every listed peer.
    pub peers: Vec<PeerStatus>,
}

/// One peer in a [`MonitorStatus`].
#[derive(Clone, Debug, Deserialize)]
pub struct PeerStatus {
    /// The peer's key and address.
    pub peer: PeerAddress,
    /// `healthy`, `down` or `faulty`.
    pub status: String,
}

/// A node whose key, addresses and files persist across restarts. Dropping it kills its process.
#[derive(Debug)]
pub struct DevnetNode {
    /// What the node is.
    pub role: Role,
    /// The executable and its arguments without `peers`. A change applies at the next start.
    pub arguments: Vec<String>,
    /// The node's `--peer` values, which may be proxies. A change applies at the next start.
    pub peers: Vec<PeerAddress>,
    /// The node's network file, which lists the peers whose claims it relays. Each start writes it.
    pub network: Option<NetworkFile>,
    pub(super) log_pipe: Option<LogPipe>,
    /// The first and the last height that the segment which no other node shares can hold.
    pub(crate) private_segment_heights: Option<(u64, u64)>,
    directory: PathBuf,
    peer_address: PeerAddress,
    ports: [ReservedPort; 2],
    public_port: Option<ReservedPort>,
    process: Option<Child>,
    process_group: Arc<ProcessGroup>,
}

fn reserve_port() -> anyhow::Result<ReservedPort> {
    ReservedPort::reserve().context("cannot reserve a loopback port")
}

impl DevnetNode {
    /// Creates `directory` and its key if they are missing, reserves two ports, and appends the
    /// flags for the key and the ports to `arguments`.
    pub(super) fn prepare(
        role: Role,
        mut arguments: Vec<String>,
        directory: PathBuf,
        process_group: Arc<ProcessGroup>,
    ) -> anyhow::Result<Self> {
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let key_path = directory.join(KEY_FILE_NAME);
        let key_pair = load_or_generate_key(&key_path)?;
        let ports = [reserve_port()?, reserve_port()?];
        arguments.extend(["--key-file".to_owned(), key_path.display().to_string()]);
        for (flag, port) in ["--listen", "--http"].into_iter().zip(&ports) {
            arguments.extend([flag.to_owned(), port.address().to_string()]);
        }
        let peer_address = PeerAddress::from_key_pair(&key_pair, ports[0].address());
        Ok(Self {
            role,
            arguments,
            peers: Vec::new(),
            network: None,
            log_pipe: None,
            private_segment_heights: None,
            directory,
            peer_address,
            ports,
            public_port: None,
            process: None,
            process_group,
        })
    }

    /// Reserves a port for `--public-http`, and appends that flag.
    pub(super) fn add_public_listener(&mut self) -> anyhow::Result<()> {
        let port = self.public_port.insert(reserve_port()?);
        self.arguments.extend(["--public-http".to_owned(), port.address().to_string()]);
        Ok(())
    }

    /// Returns the base URL of the listener for the public, if the node has one.
    pub fn get_public_http_url(&self) -> Option<String> {
        self.public_port.as_ref().map(|port| format!("http://{}", port.address()))
    }

    /// Returns the address of the node's WebSocket if it has one, and otherwise [`Self::peer_address`].
    pub(super) fn to_entry_address(&self) -> EntryAddress {
        let node = self.peer_address.clone();
        let Some(public_port) = &self.public_port else { return node.into() };
        EntryAddress {
            node: PeerAddress { port: public_port.address().port(), ..node },
            websocket: Some(WebSocketTarget { uses_tls: false, path: String::new() }),
        }
    }

    /// Saves two descriptors. A client's UDP socket can then take the node's port while it is down.
    pub fn release_udp_ports(&mut self) {
        self.ports.iter_mut().for_each(ReservedPort::release_udp_port);
    }

    /// Returns the key and address that the node listens on.
    pub fn peer_address(&self) -> &PeerAddress {
        &self.peer_address
    }

    /// Returns the base URL of the node's HTTP API.
    pub fn get_http_url(&self) -> String {
        format!("http://{}", self.ports[1].address())
    }

    /// Returns the data directory. A hostile node leaves its own empty.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the file to which every run of the node appends its standard output and error.
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub(super) fn open_log_file(&self) -> anyhow::Result<File> {
        let path = self.get_log_path();
        File::options()
            .create(true)
            .append(true)
            .open(&path)
            .with_context(|| format!("cannot open {}", path.display()))
    }

    /// Returns the process id, unless the node is known to have exited.
    pub fn get_pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Returns the complete command line.
    pub fn build_command(&self) -> Vec<String> {
        let peer_arguments = self.peers.iter().flat_map(|peer| ["--peer".to_owned(), peer.to_string()]);
        self.arguments.iter().cloned().chain(peer_arguments).collect()
    }

    /// Starts the process without waiting until it is ready.
    pub fn start(&mut self) -> anyhow::Result<()> {
        self.check_stopped()?;
        if let Some(mut network) = self.network.clone() {
            // Without a `--peer` value, the listed nodes would become seeds.
            network.peers.retain(|_| !self.peers.is_empty() || !network.roles.is_empty());
            network.save(&self.directory.join(NETWORK_FILE_NAME))?;
        }
        let words = self.build_command();
        let mut command = Command::new(&words[0]);
        let open_output = || match &self.log_pipe {
            Some(pipe) => anyhow::Ok(Stdio::from(pipe.clone_writer()?)),
            None => Ok(self.open_log_file()?.into()),
        };
        command.args(&words[1..]).stdin(Stdio::null()).stdout(open_output()?).stderr(open_output()?);
        let process = self.process_group.spawn_member(&mut command);
        self.process = Some(process.with_context(|| format!("cannot start {}", words[0]))?);
        Ok(())
    }

    /// Returns the exit status if the process has exited since the last call.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.process.as_mut().map(Child::try_wait).transpose()?.flatten();
        self.process.take_if(|_| status.is_some());
        Ok(status)
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the node is not running.
    pub fn kill(&mut self) -> io::Result<()> {
        self.send_signal(Signal::KILL)?;
        self.process.take().map(|mut process| process.wait()).transpose().map(drop)
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> io::Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Waits until [`Self::pause`] has stopped every thread, or the process has exited.
    pub(crate) fn wait_until_paused(&self) -> io::Result<()> {
        use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
        let Some(process) = &self.process else { return Ok(()) };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(process)), options))?;
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> io::Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGTERM to all `nodes`, waits for their exits, and kills those that exceed the timeout.
    pub(crate) fn terminate_all(nodes: &mut [Self]) -> io::Result<()> {
        nodes.iter().try_for_each(|node| node.send_signal(Signal::TERM).and_then(|()| node.resume()))?;
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        for node in nodes {
            while node.poll_exit()?.is_none() && node.process.is_some() && Instant::now() < deadline {
                thread::sleep(POLL_INTERVAL);
            }
            node.kill()?;
        }
        Ok(())
    }

    /// The process id cannot have been reused, because `process` is cleared when it is reaped.
    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        self.process.as_ref().map_or(Ok(()), |process| Ok(kill_process(Pid::from_child(process), signal)?))
    }

    fn check_stopped(&mut self) -> anyhow::Result<()> {
        self.poll_exit()?;
        ensure!(self.process.is_none(), "the node in {} is running", self.directory.display());
        Ok(())
    }

    /// Removes the data directory of this stopped node. The key remains.
    pub fn erase_disk(&mut self) -> anyhow::Result<()> {
        self.check_stopped()?;
        remove_directory(&self.get_data_directory())
    }

    /// Returns the body of a successful `GET` of `path`, such as `/v1/proof`.
    pub fn fetch_body(&self, path: &str) -> anyhow::Result<Vec<u8>> {
        fetch_body(&(self.get_http_url() + path), HTTP_TIMEOUT)
    }

    /// Queries the node's readiness and tip.
    pub fn fetch_status(&self) -> anyhow::Result<NodeStatus> {
        Ok(serde_json::from_slice(&self.fetch_body("/v1/status")?)?)
    }

    /// Queries a monitor's readiness and marks.
    pub fn fetch_marks(&self) -> anyhow::Result<MonitorStatus> {
        Ok(serde_json::from_slice(&self.fetch_body("/v1/peers")?)?)
    }

    /// Sets when a hostile node with a backend is hostile.
    pub fn set_schedule(&self, schedule: &Schedule) -> anyhow::Result<()> {
        put_json(&(self.get_http_url() + "/v1/schedule"), schedule, HTTP_TIMEOUT)
    }

    /// Queries the value of the metric series `name`.
    pub fn fetch_metric(&self, name: &str) -> anyhow::Result<f64> {
        find_metric_value(&String::from_utf8(self.fetch_body("/metrics")?)?, name)
    }

    /// Polls until the node is ready and its status satisfies `condition`.
    ///
    /// # Errors
    /// Fails, quoting the end of the log, if the process exits or `timeout` passes.
    pub fn wait_until(
        &mut self,
        condition: impl Fn(&NodeStatus) -> bool,
        timeout: Duration,
        interrupt: &Interrupt,
    ) -> anyhow::Result<NodeStatus> {
        let start = Instant::now();
        loop {
            interrupt.check()?;
            if let Some(exit_status) = self.poll_exit()? {
                bail!("a node ended with {exit_status}; {}", self.read_log_tail());
            }
            match self.fetch_status() {
                Ok(status) if status.ready && condition(&status) => return Ok(status),
                result if start.elapsed() > timeout => {
                    let status =
                        result.map_or_else(|error| format!("{error:#}"), |status| format!("{status:?}"));
                    bail!(
                        "timeout after {timeout:?} while a node's status is {status}; {}",
                        self.read_log_tail()
                    );
                }
                _ => thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// Returns the last lines of the log, for an error message.
    pub(crate) fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        format!("{} ends with:\n{last_lines}", self.get_log_path().display())
    }
}

impl Drop for DevnetNode {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}

/// Removes `directory` recursively if it exists.
pub(super) fn remove_directory(directory: &Path) -> anyhow::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory).with_context(|| format!("cannot remove {}", directory.display()))?;
    }
    Ok(())
}
