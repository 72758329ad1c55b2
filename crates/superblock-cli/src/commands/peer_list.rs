//! `superblock peer-list`.

mod check;
mod probe;
mod sign;

use std::path::Path;

use anyhow::{Context, ensure};
use superblock_node::AdoptListError;
use superblock_wire::{
    MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerList, SignedPeerList, SigningKey, read_bounded_file,
};

use crate::output::{ExitStatus, Output};

/// Sign or check the list of peers that replaces the network file's in every wallet.
#[derive(clap::Args)]
#[command(after_help = sign::EXAMPLE)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Sign(sign::Arguments),
    Check(check::Arguments),
}

/// Returns the list in `bytes` and its signer, if a new wallet with `network` accepts it.
fn verify_list(bytes: &[u8], network: &NetworkFile) -> anyhow::Result<(PeerList, SigningKey)> {
    let (signed, publisher) =
        (SignedPeerList::parse(bytes)?, network.publisher.ok_or(AdoptListError::NoPublisher)?);
    let list = signed.verify(&network.genesis_hash(), &publisher)?;
    ensure!(
        list.version >= network.minimum_list_version,
        "the peer list has version {}, but the network file's minimum_list_version is {}",
        list.version,
        network.minimum_list_version
    );
    Ok((list, signed.publisher().unwrap_or(publisher)))
}

/// Like [`verify_list`], for the file that `--peer-list` names.
pub(super) fn read_list(path: &Path, network: &NetworkFile) -> anyhow::Result<(PeerList, SigningKey)> {
    verify_list(&read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES)?, network)
        .with_context(|| format!("cannot use --peer-list {}", path.display()))
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    match arguments.action {
        Action::Sign(arguments) => sign::run(arguments, output),
        Action::Check(arguments) => check::run(arguments, output),
    }
}
