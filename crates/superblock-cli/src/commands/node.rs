//! `superblock node`.

mod identity;
mod log_queue;
mod logging;

use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_node::{AdoptListError, MinerConfig, Node, NodeConfig, NodeHandle, PeerConfig, Problem};
use superblock_wire::{
    MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, SignedPeerList, TextFile, read_bounded_file,
};
use tokio::signal::unix::{SignalKind, signal};

use self::{
    identity::Identity,
    logging::{LogLevel, NodeLogging},
};
use crate::output::{ExitStatus, Output};

/// Run one full node until SIGINT or SIGTERM. SIGHUP reloads the seeds, the publisher, --peer-list, --log-level and --drain.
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
#[derive(clap::Args, Clone, Default, PartialEq, Deserialize)]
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
    /// Serve this list from `superblock peer-list sign` to wallets, and pass it to other nodes.
    #[arg(long, value_name = "FILE")]
    peer_list: Option<PathBuf>,
    /// Mine while the node is ready.
    #[arg(long)]
    mine: bool,
    /// This miner's mean time per block, until the difficulty has grown 1,024-fold [default: a
    /// constant hash rate that starts at one block per block interval].
    #[arg(long, value_name = "DURATION", value_parser = superblock_node::duration::parse_duration)]
    #[serde(deserialize_with = "superblock_node::duration::deserialize_duration")]
    mining_interval: Option<Duration>,
    /// Stay unready, so that wallets and load balancers turn to other nodes before maintenance.
    #[arg(long)]
    drain: bool,
    /// The least severe level that is logged [default: RUST_LOG, or info].
    #[arg(long, value_name = "LEVEL")]
    log_level: Option<LogLevel>,
    /// Append the events that `superblock check` reads to this file. Unlike the log, it drops nothing:
    /// the node waits for each write, and stops if one fails.
    #[arg(long, value_name = "FILE")]
    event_log: Option<PathBuf>,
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
            peer_list: self.peer_list.or(resolve_path(file.peer_list)),
            mine: self.mine || file.mine,
            mining_interval: self.mining_interval.or(file.mining_interval),
            drain: self.drain || file.drain,
            log_level: self.log_level.or(file.log_level),
            event_log: self.event_log.or(resolve_path(file.event_log)),
        })
    }
}

/// Returns the settings, and the configuration that they describe with a random key.
fn load_config(arguments: &Arguments) -> anyhow::Result<(Settings, NodeConfig)> {
    let config_path = arguments.config.as_deref();
    let settings = match config_path {
        Some(path) => arguments.settings.clone().merge_file(path)?,
        None => arguments.settings.clone(),
    };
    let describe_missing_key = |key: &str| {
        let path = config_path.unwrap_or(Path::new("")).display();
        format!("{path} does not set `{key}`, and --{} is not given", key.replace('_', "-"))
    };
    let network_path = settings.network.as_ref().with_context(|| describe_missing_key("network"))?;
    let data_directory =
        settings.data_directory.as_ref().with_context(|| describe_missing_key("data_directory"))?;
    let listen_address = settings.listen.with_context(|| describe_missing_key("listen"))?;
    let mut network = NetworkFile::load(network_path)?;
    let relayed_peers = network.peers.clone();
    if !settings.peers.is_empty() {
        network.peers = settings.peers.clone();
    }
    let config = NodeConfig {
        relayed_peers,
        listen_address,
        http_address: settings.http,
        peers: PeerConfig {
            is_discovery_enabled: !settings.no_discovery,
            advertised_address: settings.advertise,
            source_ip: settings.source_ip,
            ..PeerConfig::default()
        },
        miner: settings.mine.then_some(MinerConfig { block_interval: settings.mining_interval }),
        is_draining: settings.drain,
        ..NodeConfig::new(network, data_directory)
    };
    Ok((settings, config))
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
    let logging = NodeLogging::start(output)?;
    Ok(run_node(&arguments, output, &logging).unwrap_or_else(|error| {
        logging.print_line(&output.format_error(&error));
        ExitStatus::Failure
    }))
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

/// A file that is older than the node's list is no error, because other nodes pass on newer ones.
fn adopt_peer_list(settings: &Settings, node: &NodeHandle) -> anyhow::Result<()> {
    let Some(path) = &settings.peer_list else { return Ok(()) };
    let bytes = read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES)?;
    let unnamed_bytes = SignedPeerList::parse(&bytes).ok().map(|list| list.to_unnamed().to_toml());
    match node.peer_list().adopt_list(bytes) {
        Err(AdoptListError::Stale { .. }) if unnamed_bytes == node.peer_list().get_bytes() => {}
        Err(error @ AdoptListError::Stale { .. }) => tracing::warn!(path = %path.display(), "{error}"),
        result => result.with_context(|| format!("cannot use --peer-list {}", path.display()))?,
    }
    Ok(())
}

/// Applies the settings that can change while the node runs. An invalid file changes nothing, except that an
/// invalid --peer-list does not keep a replaced publisher trusted.
fn reload_config(
    arguments: &Arguments,
    initial: &Settings,
    node: &NodeHandle,
    logging: &NodeLogging,
) -> anyhow::Result<()> {
    let (settings, config) = load_config(arguments)?;
    let snapshot = node.load_snapshot();
    let (expected_hash, hash) =
        (snapshot.view().consensus().genesis().hash, config.network.consensus.genesis().hash);
    anyhow::ensure!(
        hash == expected_hash,
        "the network file has the genesis hash {hash}, expected {expected_hash}"
    );
    let data_directory = initial.data_directory.as_ref().expect("the node started with a data directory");
    node.peer_list().set_publisher(&config.network, data_directory);
    adopt_peer_list(&settings, node)?;
    logging.set_level(settings.log_level)?;
    tracing::info!(seed_count = config.network.peers.len(), "reloaded the configuration");
    node.peer_list().set_configured_peers(&config.network, &config.relayed_peers);
    node.replace_seeds(config.network.peers);
    node.set_draining(settings.drain);
    let Settings { peers, peer_list, log_level, drain, .. } = initial.clone();
    if (Settings { peers, peer_list, log_level, drain, ..settings }) != *initial {
        tracing::warn!("changes other than `peers`, `peer_list`, `log_level` and `drain` need a restart");
    }
    Ok(())
}

/// Prints the node's addresses from a thread of its own, because standard output can block too.
fn announce_node(node: &Node, output: Output) {
    let (peer, tip) = (node.address().clone(), node.handle().load_snapshot().tip());
    let http_url = node.http_address().map(|address| format!("http://{address}"));
    let http_line = http_url.as_ref().map(|url| format!("HTTP API: {url}")).unwrap_or_default();
    std::thread::spawn(move || {
        let text = format!("Listening as {peer} at height {}\n{http_line}", tip.height);
        if let Err(error) = output.print_result(&json!({ "peer": peer, "http": http_url, "tip": tip }), text)
        {
            tracing::warn!("{error:#}");
        }
    });
}

#[tokio::main]
async fn run_node(
    arguments: &Arguments,
    output: Output,
    logging: &NodeLogging,
) -> anyhow::Result<ExitStatus> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut hangup = signal(SignalKind::hangup())?;
    let (settings, config) = load_config(arguments)?;
    logging.set_level(settings.log_level)?;
    settings.event_log.as_deref().map(|path| logging.open_event_log(path)).transpose()?;
    let identity = Identity::load(settings.key_file.as_deref(), &config.data_directory)?;
    let offset_path = arguments.clock_offset_file.clone();
    let clock_offset_seconds = offset_path.as_deref().and_then(read_clock_offset).unwrap_or(0);
    let node =
        Node::start(NodeConfig { key_pair: identity.key_pair.clone(), clock_offset_seconds, ..config })
            .await?;
    let handle = node.handle().clone();
    identity.save(&handle)?;
    adopt_peer_list(&settings, &handle)?;
    offset_path.map(|path| tokio::spawn(follow_clock_offset(path, handle.clone())));
    announce_node(&node, output);
    let reload_on_hangup = async {
        while hangup.recv().await.is_some() {
            let error = reload_config(arguments, &settings, &handle, logging).err();
            handle.problems().clear_problem(Problem::ReloadFailed);
            error.inspect(|error| {
                handle.problems().report_problem(Problem::ReloadFailed, format_args!("{error:#}"))
            });
        }
    };
    node.run_until(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            () = reload_on_hangup => {}
            () = logging.report_problems(&handle) => {}
        }
    })
    .await?;
    logging.check_event_log()?;
    tracing::info!("stopped");
    Ok(ExitStatus::Success)
}
