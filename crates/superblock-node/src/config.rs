//! The settings of one node.

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use ipnet::IpNet;
use superblock_chain::Hash;
use superblock_wire::{KeyPair, NetworkFile, PeerAddress};

use crate::server::ServerLimits;

pub(crate) const DEFAULT_PEER_TIMEOUT: Duration = Duration::from_secs(10);

/// Everything that [`crate::Node::start`] needs.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The network. Its `peers` are the seeds; a node that knows no other peers is ready alone.
    pub network: NetworkFile,
    /// The peers of wallets that are not seeds. Without a signed list, the node relays their claims and the seeds'.
    pub relayed_peers: Vec<PeerAddress>,
    /// The directory of the chain, which is created if it is missing.
    pub data_directory: PathBuf,
    /// The key that clients and peers expect.
    pub key_pair: KeyPair,
    /// The TCP and UDP address for clients and peers. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The socket of the HTTP API, if any.
    pub http_address: Option<SocketAddr>,
    /// The socket of the WebSocket, `/health` and `/live`. It lets browsers and wallets behind firewalls in, and is off by
    /// default because only an entry with a listed URL or an orchestrator needs it. See `journal/entries.md`.
    pub public_http_address: Option<SocketAddr>,
    /// The proxies in front of that socket, whose `X-Forwarded-For` header names the client.
    pub trusted_proxies: Vec<IpNet>,
    /// The bounds on what clients can cost.
    pub server_limits: ServerLimits,
    /// The settings of the peer network.
    pub peers: PeerConfig,
    /// The settings of the miner, if the node mines.
    pub miner: Option<MinerConfig>,
    /// The initial argument of [`crate::NodeHandle::set_draining`].
    pub is_draining: bool,
    /// The initial argument of [`crate::NodeHandle::set_trusted_tip`].
    pub trusted_tip: Option<Hash>,
    /// The initial argument of [`crate::Clock::set_offset`], which only tests need.
    pub clock_offset_seconds: i64,
}

impl NodeConfig {
    /// Returns a node with a new key on a free loopback port, without HTTP API and miner.
    pub fn new(network: NetworkFile, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            network,
            relayed_peers: Vec::new(),
            data_directory: data_directory.into(),
            key_pair: KeyPair::generate(),
            listen_address: ([127, 0, 0, 1], 0).into(),
            http_address: None,
            public_http_address: None,
            trusted_proxies: Vec::new(),
            server_limits: ServerLimits::default(),
            peers: PeerConfig::default(),
            miner: None,
            is_draining: false,
            trusted_tip: None,
            clock_offset_seconds: 0,
        }
    }
}

/// The settings of the peer network.
#[derive(Clone, Copy, Debug)]
pub struct PeerConfig {
    /// Whether the node exchanges addresses. Without discovery it dials only its seeds.
    pub is_discovery_enabled: bool,
    /// The address that other nodes should dial, if it differs from the listening socket.
    pub advertised_address: Option<SocketAddr>,
    /// Whether other machines may have the node's key. A seed that leads back to the node may then be their load balancer, and
    /// confirms no tip.
    pub can_have_replicas: bool,
    /// The local IP address of outbound connections. By default the routing table selects it.
    pub source_ip: Option<IpAddr>,
    /// The number of connections that the node opens.
    pub outbound_limit: usize,
    /// The number of connections that the node accepts from other nodes.
    pub inbound_limit: usize,
    /// The time after which a silent peer or an unanswered request ends a connection.
    pub timeout: Duration,
    /// The mean time between replacements of one outbound peer, which reconnect partitions.
    pub rotation_interval: Duration,
    /// How long a syncing node waits for a quorum of its seeds, unless a ready peer confirms a recent tip. Also how long a
    /// miner with an old tip that has heard most of the peers that it knows waits for the others.
    pub minority_timeout: Duration,
    /// The bytes of headers and transactions that the node stores for chains not yet shown to reach the
    /// network's minimum work. Below this limit an empty node catches up in one pass.
    pub unproven_payload_limit: u64,
    /// The bytes that the uncommitted branches of all inbound peers may have, besides the largest.
    pub inbound_staging_limit: u64,
}

impl Default for PeerConfig {
    fn default() -> Self {
        Self {
            is_discovery_enabled: true,
            advertised_address: None,
            can_have_replicas: true,
            source_ip: None,
            outbound_limit: 8,
            inbound_limit: 64,
            timeout: DEFAULT_PEER_TIMEOUT,
            rotation_interval: Duration::from_secs(10),
            minority_timeout: Duration::from_secs(60),
            unproven_payload_limit: 256 << 20,
            inbound_staging_limit: 32 << 20,
        }
    }
}

/// The settings of the miner, which waits an exponentially distributed time before each block.
#[derive(Clone, Copy, Debug, Default)]
pub struct MinerConfig {
    /// The mean wait, until the difficulty has grown 1,024-fold. By default the miner keeps a constant
    /// hash rate instead: one block per block interval at its first block's difficulty, or at the one before a recent outage.
    pub block_interval: Option<Duration>,
}
