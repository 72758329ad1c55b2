//! The node's settings, from flags and the configuration file.

use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use superblock_chain::Hash;
use superblock_net::{StoredFile, read_text_file};
use superblock_node::{MinerConfig, NodeConfig, PeerConfig};
use superblock_wire::{NetworkFile, PeerAddress};

use super::logging::LogLevel;
use crate::argument_values::ProxyNetwork;

/// The flags, which are also the keys of the configuration file.
#[derive(clap::Args, Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The network file.
    #[arg(long, value_name = "FILE", required_unless_present = "config")]
    pub network: Option<PathBuf>,
    /// Where the chain is stored. It is created if it is missing.
    #[arg(long, value_name = "DIRECTORY", required_unless_present = "config")]
    pub data_directory: Option<PathBuf>,
    /// The IP address and port for clients and peers.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "config")]
    pub listen: Option<SocketAddr>,
    /// A seed, as key@host:port. Replaces the network file's address book.
    #[arg(long = "peer", value_name = "PEER")]
    pub peers: Vec<PeerAddress>,
    /// Serve the HTTP API, which has no authentication [without a value: 127.0.0.1:7401].
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:7401")]
    pub http: Option<SocketAddr>,
    /// Serve the public a WebSocket for wallets, /health and /live, and nothing else.
    #[arg(long, value_name = "ADDRESS")]
    pub public_http: Option<SocketAddr>,
    /// The IP address or network of a proxy in front of --public-http. Its X-Forwarded-For header then names
    /// the wallet. Without this, all wallets behind a proxy have one address's share.
    #[arg(long = "trusted-proxy", value_name = "CIDR")]
    pub trusted_proxies: Vec<ProxyNetwork>,
    /// A key from `superblock key generate` [default: node.key in the data directory, created if missing].
    #[arg(long, value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// The IP address and port that other nodes should dial, if they differ from --listen.
    #[arg(long, value_name = "ADDRESS")]
    pub advertise: Option<SocketAddr>,
    /// The local IP address of outbound connections, on a host that has several.
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,
    /// Dial only the seeds, and exchange no addresses.
    #[arg(long)]
    pub no_discovery: bool,
    /// No other machine has this key, so the node is ready alone if its only seed is itself.
    #[arg(long)]
    pub no_replicas: bool,
    /// Serve this list from `superblock peer-list sign` to wallets, and pass it to other nodes.
    #[arg(long, value_name = "FILE")]
    pub peer_list: Option<PathBuf>,
    /// Mine while the node is ready, or once a heavier chain's download has stalled for 5 minutes. Without peers, a tip that is
    /// over 10 block intervals old needs --trusted-tip.
    #[arg(long)]
    pub mine: bool,
    /// This miner's mean time per block, until the difficulty has grown 1,024-fold [default: a
    /// constant hash rate that starts at one block per block interval].
    #[arg(long, value_name = "DURATION", value_parser = superblock_node::duration::parse_duration)]
    #[serde(deserialize_with = "superblock_node::duration::deserialize_duration")]
    pub mining_interval: Option<Duration>,
    /// Stay unready, so that wallets and load balancers turn to other nodes before maintenance.
    #[arg(long)]
    pub drain: bool,
    /// Continue from this old tip although known peers do not answer, or a miner knows none. If they have newer blocks, a miner can replace
    /// those. The problem `unheard_peers` states the hash. Any other tip ignores it, and so does the first start with a data directory.
    #[arg(long, value_name = "HASH", value_parser = crate::argument_values::parse_hash)]
    pub trusted_tip: Option<Hash>,
    /// The least severe level that is logged [default: RUST_LOG, or info].
    #[arg(long, value_name = "LEVEL")]
    pub log_level: Option<LogLevel>,
    /// Append the events that `superblock check` reads to this file. Unlike the log, it drops nothing:
    /// the node waits for each write, and stops if one fails.
    #[arg(long, value_name = "FILE")]
    pub event_log: Option<PathBuf>,
}

impl Settings {
    /// Fills the unset flags from the file at `path`.
    fn merge_file(self, path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_text_file(path)?.parse_toml()?;
        let resolve_path = |value: Option<PathBuf>| Some(path.parent()?.join(value?));
        Ok(Self {
            network: self.network.or(resolve_path(file.network)),
            data_directory: self.data_directory.or(resolve_path(file.data_directory)),
            listen: self.listen.or(file.listen),
            peers: if self.peers.is_empty() { file.peers } else { self.peers },
            http: self.http.or(file.http),
            public_http: self.public_http.or(file.public_http),
            trusted_proxies: if self.trusted_proxies.is_empty() {
                file.trusted_proxies
            } else {
                self.trusted_proxies
            },
            key_file: self.key_file.or(resolve_path(file.key_file)),
            advertise: self.advertise.or(file.advertise),
            source_ip: self.source_ip.or(file.source_ip),
            no_discovery: self.no_discovery || file.no_discovery,
            no_replicas: self.no_replicas || file.no_replicas,
            peer_list: self.peer_list.or(resolve_path(file.peer_list)),
            mine: self.mine || file.mine,
            mining_interval: self.mining_interval.or(file.mining_interval),
            drain: self.drain || file.drain,
            trusted_tip: self.trusted_tip.or(file.trusted_tip),
            log_level: self.log_level.or(file.log_level),
            event_log: self.event_log.or(resolve_path(file.event_log)),
        })
    }
}

/// Returns the settings, and the configuration that they describe with a random key.
pub fn load_config(flags: &Settings, config_path: Option<&Path>) -> anyhow::Result<(Settings, NodeConfig)> {
    let settings = match config_path {
        Some(path) => flags.clone().merge_file(path)?,
        None => flags.clone(),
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
        public_http_address: settings.public_http,
        trusted_proxies: settings.trusted_proxies.iter().map(|network| network.0).collect(),
        peers: PeerConfig {
            is_discovery_enabled: !settings.no_discovery,
            advertised_address: settings.advertise,
            can_have_replicas: !settings.no_replicas,
            source_ip: settings.source_ip,
            ..PeerConfig::default()
        },
        miner: settings.mine.then_some(MinerConfig { block_interval: settings.mining_interval }),
        is_draining: settings.drain,
        trusted_tip: settings.trusted_tip,
        ..NodeConfig::new(network, data_directory)
    };
    Ok((settings, config))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trusted_proxy_is_a_network_or_one_address() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, r#"trusted_proxies = ["127.0.0.1", "::1", "10.0.0.0/8"]"#).unwrap();
        let networks = Settings::default().merge_file(&path).unwrap().trusted_proxies;
        let texts = Vec::from_iter(networks.iter().map(|network| network.0.to_string()));
        assert_eq!(texts, ["127.0.0.1/32", "::1/128", "10.0.0.0/8"]);
    }
}
