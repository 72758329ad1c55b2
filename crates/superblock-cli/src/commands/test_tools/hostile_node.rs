//! `superblock hostile-node`.

use std::{net::SocketAddr, path::PathBuf};

use superblock_net::{StoredFile, load_or_generate_key};
use superblock_testkit::adversary::{
    AdversaryOptions, AttestationFault, Audience, DEFAULT_FORK_DEPTH, DEFAULT_HASH_SHARE, DatagramFault,
    Fault, HostileNodeOptions, MonitorFault, Strategy, run_hostile_node,
};
use superblock_wire::NetworkFile;

use crate::output::{ExitStatus, Output};

/// Run a test node on loopback that tries to mislead or delay light clients.
///
/// `devnet --hostile` starts these. docs/adversaries.md has their measured effects.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock hostile-node --network history/network.toml --history-directory history \\\n    \
    --key-file hostile.key --listen 127.0.0.1:7400 --http 127.0.0.1:7401 --strategy inflated-work")]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The output of `superblock generate` to fork from. It is only read.
    #[arg(long, value_name = "DIRECTORY")]
    history_directory: PathBuf,
    /// Keep up with the chain in this running honest node's data directory. It is only read.
    #[arg(long, value_name = "DIRECTORY")]
    honest_directory: Option<PathBuf>,
    /// The node's private key, which is created if it is missing.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The loopback address for clients.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The loopback address of /v1/status and /v1/proof.
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// What the node does.
    #[arg(long, value_name = "NAME")]
    strategy: Strategy,
    /// Selects the fork and the strategy's variant. Nodes with equal seeds serve the same fork.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of honest blocks after the fork point.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_FORK_DEPTH)]
    fork_depth: u64,
    /// The adversary's fraction of all hash power.
    #[arg(long, value_name = "FRACTION", default_value_t = DEFAULT_HASH_SHARE)]
    hash_share: f64,
    /// What replaces the responses that the node does not send properly [default: chosen by the seed].
    #[arg(long, value_name = "NAME")]
    fault: Option<Fault>,
    /// What happens to datagrams and the streams that follow them [default: chosen by the seed, or none with --fault].
    #[arg(long, value_name = "NAME")]
    datagram_fault: Option<DatagramFault>,
    /// Whether claims name honest blocks as their ancestors, which the node's own proof refutes [default:
    /// false for a valid chain, and otherwise chosen by the seed].
    #[arg(long = "forged-ancestors", value_name = "BOOLEAN")]
    has_forged_ancestors: Option<bool>,
    /// What the node does as an entry [default: chosen by the seed].
    #[arg(long, value_name = "NAME")]
    attestation_fault: Option<AttestationFault>,
    /// What the node attests if the network file lists it as a monitor.
    #[arg(long, value_name = "NAME", default_value_t = MonitorFault::Mixed)]
    monitor_fault: MonitorFault,
    /// Send the monitors forged and replayed complaints about the other peers.
    #[arg(long = "forge-complaints")]
    forges_complaints: bool,
    /// The loopback address of a `superblock node` with the same key. It answers all but --audience.
    #[arg(long, value_name = "ADDRESS")]
    backend: Option<SocketAddr>,
    /// To whom the node is hostile.
    #[arg(long, value_name = "NAME", default_value = "everyone", requires = "backend")]
    audience: Audience,
}

pub fn run(arguments: Arguments, _: Output) -> anyhow::Result<ExitStatus> {
    let Arguments { strategy, seed, fork_depth, hash_share, fault, datagram_fault, .. } = arguments;
    let has_valid_chain = strategy.resolve(seed as u32 as usize).has_valid_chain();
    let options = HostileNodeOptions {
        adversary: AdversaryOptions {
            fork_depth,
            hash_share,
            fault,
            datagram_fault,
            has_forged_ancestors: arguments.has_forged_ancestors.or(has_valid_chain.then_some(false)),
            attestation_fault: arguments.attestation_fault,
            monitor_fault: arguments.monitor_fault,
            forges_complaints: arguments.forges_complaints,
            ..AdversaryOptions::new(strategy, seed)
        },
        network: NetworkFile::load(&arguments.network)?,
        key_pair: load_or_generate_key(&arguments.key_file)?,
        history_directory: arguments.history_directory,
        honest_directory: arguments.honest_directory,
        listen_address: arguments.listen,
        http_address: arguments.http,
        backend_address: arguments.backend,
        audience: arguments.audience,
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(run_hostile_node(options))?;
    Ok(ExitStatus::Success)
}
