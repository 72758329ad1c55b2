//! `superblock peer-list`.

use std::{fs, path::PathBuf, time::SystemTime};

use anyhow::Context;
use serde_json::json;
use superblock_wire::{FileAccess, KeyPair, PeerAddress, PeerList, TextFile, write_atomically};

use super::network_file::complete_peers;
use crate::output::{ExitStatus, Output};

const EXAMPLE: &str = "Example:\n  \
    superblock peer-list sign --key-file publisher.key --output peers.toml \\\n    \
    --peer \"$(superblock key show node.key)@node-a.example:7400\"";

/// Sign a list of peers that replaces the network file's in every wallet.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a signed list for `superblock node --peer-list`. Its version is the Unix time in milliseconds.
    #[command(after_help = EXAMPLE)]
    Sign {
        /// The key that the network file names as its publisher. Use it for one network only.
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        /// A node, as key@host:port. Repeat a key for its replicas.
        #[arg(long = "peer", value_name = "PEER", required = true, num_args = 1..)]
        peers: Vec<PeerAddress>,
        /// The file to write. It may replace a signed list, but no other contents.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Action::Sign { key_file, peers, output: path } = arguments.action;
    let key_pair = KeyPair::load(&key_file)?;
    if fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 0) {
        PeerList::normalize(TextFile::read(&path)?.get_trimmed_text().as_bytes())
            .with_context(|| format!("--output {} exists and is not a peer list", path.display()))?;
    }
    let version = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    let bytes = PeerList { version, peers: complete_peers(&peers, &[])? }.sign(&key_pair);
    let peer_count = PeerList::verify(&bytes, &key_pair.signing_key())?.peers.len();
    write_atomically(&path, &bytes, FileAccess::Public)
        .with_context(|| format!("cannot write {}", path.display()))?;
    output.print_result(
        &json!({ "path": path, "peer_count": peer_count, "version": version }),
        format_args!("Wrote {} with {peer_count} peers and version {version}", path.display()),
    )?;
    Ok(ExitStatus::Success)
}
