//! `superblock network-file`.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::{FileAccess, StoredFile, read_text_file, write_atomically};
use superblock_store::StoreView;
use superblock_wire::{FileError, NetworkFile, PeerAddress, SigningKey, count_peers, parse_keys};

use crate::{
    members::{Member, RoleArguments, list_members, split_members},
    output::{ExitStatus, Output},
    owned_directory::OwnedDirectory,
    peer_addresses::{complete_members, has_same_endpoint, read_list, report_members},
    publisher_history::PublisherHistory,
};

/// Write a network file with a new address book, for wallets and nodes.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock network-file --network history/network.toml --output network.toml \\\n    \
    --peer \"$(superblock key show node.key)@node-a.example:7400\"")]
pub struct Arguments {
    /// The network file to start from. Its peers and roles are kept, unless --peer-list is given.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Take the peers, the roles, the publisher and minimum_list_version from this signed list. Do it before each app release.
    #[arg(long, value_name = "FILE")]
    peer_list: Option<PathBuf>,
    /// Add a node, as key@host:port. It replaces the entries with its key or its host and port. Repeat a key for its replicas.
    #[arg(long = "peer", value_name = "PEER")]
    peers: Vec<PeerAddress>,
    #[command(flatten)]
    roles: RoleArguments,
    /// Let wallets and nodes accept lists of peers that this key signs, as `superblock key show` prints it.
    #[arg(long, value_name = "KEY", value_parser = parse_publisher)]
    publisher: Option<SigningKey>,
    /// Raise minimum_work to the work of this directory's chain at --depth, and set reference_difficulty. Its node may be running.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The number of blocks below the tip at which minimum_work is read.
    #[arg(long, value_name = "BLOCKS", default_value_t = 1440, requires = "data_directory")]
    depth: u64,
    /// The file to write. It may replace a network file, such as --network, but no other contents.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn parse_publisher(text: &str) -> anyhow::Result<SigningKey> {
    let signing_key = parse_keys(text.trim()).ok().and_then(|(_, signing_key)| signing_key);
    signing_key.context("expected the 128 hexadecimal digits that `superblock key show` prints")
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let file = read_text_file(&arguments.network)?;
    let mut network = NetworkFile::parse(&file)?;
    if fs::metadata(&arguments.output).is_ok_and(|metadata| metadata.len() > 0) {
        NetworkFile::load(&arguments.output).context("--output exists and is not a network file")?;
    }
    let (mut history, old_publisher) = (PublisherHistory::parse(&file), network.publisher);
    network.publisher = arguments.publisher.or(network.publisher);
    if let Some(path) = &arguments.peer_list {
        let (list, publisher) = read_list(path, &network)?;
        (network.minimum_list_version, network.peers, network.publisher) =
            (list.version, list.peers, Some(publisher));
        (network.roles, history.list_signer) = (list.roles, Some(publisher));
    }
    history.record_change(old_publisher, network.publisher);
    let directories =
        [arguments.network.parent(), arguments.output.parent(), arguments.data_directory.as_deref()];
    let mut members = list_members(&network.peers, &network.roles);
    let new_members =
        complete_members(&arguments.roles.list_members(&arguments.peers), &members, &directories)?;
    members.retain(|old| {
        new_members.iter().all(|new| (new.role, new.address.node.key) != (old.role, old.address.node.key))
    });
    let is_displaced = |old: &mut Member| {
        new_members.iter().any(|new| {
            new.address.node.key != old.address.node.key && has_same_endpoint(&new.address, &old.address)
        })
    };
    for Member { address, .. } in members.extract_if(.., is_displaced) {
        tracing::warn!("replaced the key {} at {}", address.node.key, address.format_endpoint());
    }
    let had_monitors = !network.roles.monitors.is_empty();
    (network.peers, network.roles) = split_members(&[members, new_members].concat());
    ensure!(
        had_monitors
            || network.roles.monitors.is_empty()
            || network.minimum_list_version == 0
            || arguments.peer_list.is_some(),
        "any signed list above minimum_list_version {} would remove the new monitors from wallets; \
         give the last list with --peer-list",
        network.minimum_list_version
    );
    network.roles.check(&network.peers)?;
    if let Some(directory) = &arguments.data_directory {
        let view = OwnedDirectory::open(directory)?
            .run_as_owner(|path| Ok(StoreView::open_for_network(path, &network.consensus)?))?;
        network.raise_minimum_work(&*view, view.tip_height().saturating_sub(arguments.depth))?;
    }
    let text = history.format_comments() + &network.to_toml();
    write_atomically(&arguments.output, text.as_bytes(), FileAccess::Public)
        .map_err(|cause| FileError::Write { path: arguments.output.clone(), cause })?;
    let (path, NetworkFile { peers, roles, minimum_work, minimum_list_version, .. }) =
        (&arguments.output, &network);
    output.print_result(
        &json!({
            "path": path.to_string_lossy(),
            "peer_count": count_peers(peers),
            "address_count": peers.len(),
            "monitor_count": count_peers(&roles.monitors),
            "entry_count": roles.list_entry_keys().len(),
            "minimum_work": minimum_work.to_string(),
            "minimum_list_version": minimum_list_version,
        }),
        format_args!(
            "Wrote {} with {} and minimum work {minimum_work}",
            path.display(),
            report_members(peers, roles)
        ),
    )?;
    Ok(ExitStatus::Success)
}
