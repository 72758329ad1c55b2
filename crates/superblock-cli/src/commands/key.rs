//! `superblock key`.

use std::path::PathBuf;

use serde_json::json;
use superblock_net::StoredFile;
use superblock_wire::KeyPair;

use crate::output::{ExitStatus, Output};

/// Create a node's key file, or print its public keys.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock key generate node.key\n  superblock key show node.key")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new private key that only its owner can read, and print the public keys.
    #[command(after_help = "Example:\n  superblock key generate node.key")]
    Generate {
        /// The key file, which must not exist.
        file: PathBuf,
    },
    /// Print the public keys of a key file, as they stand before the @ of a peer.
    #[command(after_help = "Example:\n  superblock key show node.key")]
    Show {
        /// The key file.
        file: PathBuf,
    },
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let key_pair = match arguments.action {
        Action::Generate { file } => {
            let key_pair = KeyPair::generate();
            key_pair.save(&file)?;
            key_pair
        }
        Action::Show { file } => KeyPair::load(&file)?,
    };
    let keys = key_pair.format_public_keys();
    output.print_result(
        &json!({ "key": key_pair.public_key(), "signing_key": key_pair.signing_key(), "keys": keys }),
        &keys,
    )?;
    Ok(ExitStatus::Success)
}
