//! `superblock node`.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use serde_json::json;
use superblock_node::{MinerConfig, Node, NodeConfig, NodeHandle, PeerConfig, server::ServerLimits};
use superblock_wire::{KeyPair, NetworkFile, PeerAddress, TextFile};
use tokio::signal::unix::{SignalKind, signal};

use crate::output::{ExitStatus, Output};

const DEFAULT_KEY_FILE_NAME: &str = "node.key";

/// Run one full node until SIGINT or SIGTERM.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock node --network history/network.toml --data-directory history --listen 127.0.0.1:7400 --mine\n  \
    superblock node --config /etc/superblock/node.toml")]
pub struct Arguments {
    /// A TOML file with the settings below, spelled with underscores (`peers` for --peer). Flags
    /// override it, and its paths are relative to its own directory.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// For fault tests: a file with the signed number of seconds by which the node's clock is ahead.
    /// It is read every 100 ms.
    #[arg(long, value_name = "FILE", hide = true)]
    clock_offset_file: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
}

/// The flags, which are also the keys of the configuration file.
#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    /// The network file.
    #[arg(long, value_name = "FILE", required_unless_present = "config")]
    network: Option<PathBuf>,
    /// Where the chain is stored. It is created if it is missing.
    #[arg(long, value_name = "DIRECTORY", required_unless_present = "config")]
    data_directory: Option<PathBuf>,
    /// The IP address and port for clients and peers.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "config")]
    listen: Option<SocketAddr>,
    /// A seed, as key@host:port. Replaces the network file's address book.
    #[arg(long = "peer", value_name = "PEER")]
    peers: Vec<PeerAddress>,
    /// Serve the HTTP API, which has no authentication [without a value: 127.0.0.1:7401].
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:7401")]
    http: Option<SocketAddr>,
    /// A key from `superblock key generate` [default: node.key in the data directory, created if missing].
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The IP address and port that other nodes should dial, if they differ from --listen.
    #[arg(long, value_name = "ADDRESS")]
    advertise: Option<SocketAddr>,
    /// The local IP address of outbound connections, on a host that has several.
    #[arg(long, value_name = "IP")]
    source_ip: Option<IpAddr>,
    /// Dial only the seeds, and exchange no addresses.
    #[arg(long)]
    no_discovery: bool,
    /// Admit at most this many syncs per second, and tell other phones to wait. For N nodes, use the
    /// load that the network should carry divided by N [default: only the node's queues limit it].
    #[arg(long, value_name = "RATE")]
    admission_rate: Option<NonZeroU32>,
    /// Mine while the node is ready.
    #[arg(long)]
    mine: bool,
    /// This miner's mean time per block, until the difficulty has grown 1,024-fold [default: a
    /// constant hash rate that starts at one block per block interval].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    mining_interval: Option<Duration>,
}

impl Settings {
    /// Fills the unset flags from the file at `path`.
    fn merge_file(self, path: &Path) -> anyhow::Result<Self> {
        let file: Self = TextFile::read(path)?.parse_toml()?;
        let resolve_path = |value: Option<PathBuf>| Some(path.parent()?.join(value?));
        Ok(Self {
            network: self.network.or(resolve_path(file.network)),
            data_directory: self.data_directory.or(resolve_path(file.data_directory)),
            listen: self.listen.or(file.listen),
            peers: if self.peers.is_empty() { file.peers } else { self.peers },
            http: self.http.or(file.http),
            key_file: self.key_file.or(resolve_path(file.key_file)),
            advertise: self.advertise.or(file.advertise),
            source_ip: self.source_ip.or(file.source_ip),
            no_discovery: self.no_discovery || file.no_discovery,
            admission_rate: self.admission_rate.or(file.admission_rate),
            mine: self.mine || file.mine,
            mining_interval: self.mining_interval.or(file.mining_interval),
        })
    }
}

fn load_config(Arguments { config, settings, .. }: Arguments) -> anyhow::Result<NodeConfig> {
    let config_path = config.as_deref();
    let settings = match config_path {
        Some(path) => settings.merge_file(path)?,
        None => settings,
    };
    let describe_missing_key = |key: &str| {
        let path = config_path.unwrap_or(Path::new("")).display();
        format!("{path} does not set `{key}`, and --{} is not given", key.replace('_', "-"))
    };
    let network_path = settings.network.with_context(|| describe_missing_key("network"))?;
    let data_directory = settings.data_directory.with_context(|| describe_missing_key("data_directory"))?;
    let listen_address = settings.listen.with_context(|| describe_missing_key("listen"))?;
    let mut network = NetworkFile::load(&network_path)?;
    if !settings.peers.is_empty() {
        network.peers = settings.peers;
    }
    let key_pair = match settings.key_file {
        Some(path) => KeyPair::load(&path)?,
        None => {
            fs::create_dir_all(&data_directory)
                .with_context(|| format!("cannot create data directory {}", data_directory.display()))?;
            KeyPair::load_or_generate(&data_directory.join(DEFAULT_KEY_FILE_NAME))?
        }
    };
    Ok(NodeConfig {
        key_pair,
        listen_address,
        http_address: settings.http,
        server_limits: ServerLimits { admission_rate: settings.admission_rate, ..ServerLimits::default() },
        peers: PeerConfig {
            is_discovery_enabled: !settings.no_discovery,
            advertised_address: settings.advertise,
            source_ip: settings.source_ip,
            ..PeerConfig::default()
        },
        miner: settings.mine.then_some(MinerConfig { block_interval: settings.mining_interval }),
        ..NodeConfig::new(network, data_directory)
    })
}

/// After a large block is freed, glibc serves blocks of that size from per-thread arenas and keeps
/// them. A fixed threshold turns that off; see `journal/catch-up.md`.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "mallopt has no safe wrapper")]
fn fix_mmap_threshold() {
    // SAFETY: the call takes no pointer, and no other thread exists yet.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20) };
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    #[cfg(target_env = "gnu")]
    fix_mmap_threshold();
    run_node(arguments, output)
}

/// Returns `None` while the file is missing or being rewritten.
fn read_clock_offset(path: &Path) -> Option<i64> {
    TextFile::read(path).ok()?.get_trimmed_text().parse().ok()
}

async fn follow_clock_offset(path: PathBuf, node: NodeHandle) {
    loop {
        read_clock_offset(&path).inspect(|seconds| node.clock().set_offset(*seconds));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::main]
async fn run_node(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let offset_path = arguments.clock_offset_file.clone();
    let clock_offset_seconds = offset_path.as_deref().and_then(read_clock_offset).unwrap_or(0);
    let node = Node::start(NodeConfig { clock_offset_seconds, ..load_config(arguments)? }).await?;
    offset_path.map(|path| tokio::spawn(follow_clock_offset(path, node.handle().clone())));
    let (peer, tip) = (node.address(), node.handle().load_snapshot().tip());
    let http_url = node.http_address().map(|address| format!("http://{address}"));
    let http_line = http_url.as_ref().map(|url| format!("HTTP API: {url}")).unwrap_or_default();
    output.print_result(
        &json!({ "peer": peer, "http": http_url, "tip": tip }),
        format_args!("Listening as {peer} at height {}\n{http_line}", tip.height),
    )?;
    node.run_until(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
    .await?;
    tracing::info!("stopped");
    Ok(ExitStatus::Success)
}
