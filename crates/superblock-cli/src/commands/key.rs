//! `superblock key`.

use std::path::PathBuf;

use serde_json::json;
use superblock_wire::KeyPair;

use crate::output::{ExitStatus, Output};

/// Create a node's key file, or print its public key.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock key generate node.key\n  superblock key show node.key")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new private key that only its owner can read, and print the public key.
    #[command(after_help = "Example:\n  superblock key generate node.key")]
    Generate {
        /// The key file, which must not exist.
        file: PathBuf,
    },
    /// Print the public key of a key file.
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
    let key = key_pair.public_key();
    output.print_result(&json!({ "key": key }), key)?;
    Ok(ExitStatus::Success)
}
