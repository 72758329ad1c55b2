//! `superblock network-file`.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde_json::json;
use superblock_chain::ChainView;
use superblock_store::StoreView;
use superblock_wire::{NetworkFile, NetworkGroup, PeerAddress};

use crate::output::{ExitStatus, Output};

/// Write a network file with a new address book, for wallets and nodes.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock network-file --network history/network.toml --output network.toml \\\n    \
    --peer \"$(superblock key show node.key)@node-a.example:7400\"")]
pub struct Arguments {
    /// The network file to start from. Its peers are kept.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Add a node, as key@host:port, or change the address of a listed key.
    #[arg(long = "peer", value_name = "PEER")]
    peers: Vec<PeerAddress>,
    /// Raise minimum_work to the work of this directory's chain at --depth. Its node may be running.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The number of blocks below the tip at which minimum_work is read.
    #[arg(long, value_name = "BLOCKS", default_value_t = 1440, requires = "data_directory")]
    depth: u64,
    /// The file to write. It may replace a network file, such as --network, but no other contents.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn warn_about_shared_groups(peers: &[PeerAddress]) {
    let mut hosts_by_group = HashMap::new();
    for peer in peers {
        let group = peer.to_socket_address().and_then(|address| NetworkGroup::from_ip_address(address.ip()));
        if let Some(other_host) = group.and_then(|group| hosts_by_group.insert(group, &peer.host)) {
            tracing::warn!(
                "{other_host} and {} are in one network group, so a sync asks only one of them",
                peer.host
            );
        }
    }
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let mut network = NetworkFile::load(&arguments.network)?;
    if fs::metadata(&arguments.output).is_ok_and(|metadata| metadata.len() > 0) {
        NetworkFile::load(&arguments.output).context("--output exists and is not a network file")?;
    }
    let mut keys = HashSet::new();
    for peer in &arguments.peers {
        ensure!(keys.insert(peer.key), "--peer has the key {} twice; every node needs its own key", peer.key);
    }
    network.peers.retain(|peer| !keys.contains(&peer.key));
    network.peers.extend(arguments.peers);
    if let Some(directory) = &arguments.data_directory {
        let view = StoreView::open_for_network(directory, &network.consensus)?;
        let record = view.read_record(view.tip_height().saturating_sub(arguments.depth))?;
        network.minimum_work = network.minimum_work.max(record.header.work);
    }
    warn_about_shared_groups(&network.peers);
    network.save(&arguments.output)?;
    let (path, peer_count, minimum_work) = (&arguments.output, network.peers.len(), network.minimum_work);
    output.print_result(
        &json!({ "path": path, "peer_count": peer_count, "minimum_work": minimum_work.to_string() }),
        format_args!("Wrote {} with {peer_count} peers and minimum work {minimum_work}", path.display()),
    )?;
    Ok(ExitStatus::Success)
}
