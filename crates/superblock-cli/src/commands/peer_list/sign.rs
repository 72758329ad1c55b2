//! `superblock peer-list sign`.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::ArgGroup;
use superblock_net::StoredFile;
use superblock_wire::{KeyPair, PeerListError, SigningKey};

use super::draft::{Draft, ListArguments};
use crate::{
    output::{ExitStatus, Output},
    publisher_history::COMMENT_PREFIX,
};

pub(super) const EXAMPLE: &str = "Example:\n  \
    superblock peer-list sign --network network.toml --key-file publisher.key --output peers.toml \\\n    \
    --add \"$(superblock key show node.key)@node-a.example:7400\"";

/// Write a signed list for `superblock node --peer-list`, and print what changes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
#[command(group = ArgGroup::new("changes").required(true).multiple(true).args(["peers", "added_peers", "removals", "monitors", "entries"]))]
pub struct Arguments {
    /// The key that the network file names as its publisher, or its successor.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Retire this key in favour of an existing --key-file. A list that it has signed must confirm the order of the
    /// two. `peer-list rotate` needs no confirmation.
    #[arg(long, value_name = "FILE")]
    previous_key_file: Option<PathBuf>,
    #[command(flatten)]
    list: ListArguments,
}

/// Refuses a new rotation from `previous_key` to `key`, unless the files show that they are in this order.
///
/// The network file's `publisher` alone does not, because it may have been set to the new key. So `previous_key` must be
/// known to have signed a list: the one in `--output`, a nearby one, or the one from which the network file was written.
fn confirm_rotation(draft: &Draft, previous_key: SigningKey, key: SigningKey) -> anyhow::Result<()> {
    ensure!(previous_key != key, "--previous-key-file and --key-file hold the same key");
    ensure!(
        draft.network.publisher != Some(key),
        "a new rotation must start at the network file's publisher, but that is --key-file. Either the key files are \
         swapped, or --network names the new key already: then give the network file that the apps have, and keep \
         the retiring key as --previous-key-file"
    );
    ensure!(
        !draft.history.contains(&key),
        "--key-file is an earlier publisher of the network file, so it and --previous-key-file are probably swapped. To \
         return to that key, delete the line `{COMMENT_PREFIX}{key}` from the file"
    );
    if draft.last_key.is_some() {
        return Ok(());
    }
    let mut is_confirmed = draft.history.list_signer == Some(previous_key);
    for (path, list) in draft.find_nearby_lists() {
        let keys = list.list_publishers();
        if keys.ends_with(&[previous_key]) && !keys.contains(&key) || keys.ends_with(&[previous_key, key]) {
            is_confirmed = true;
        } else if keys.contains(&key) {
            bail!(
                "{} shows that --key-file was already the publisher, so the key files may be swapped",
                path.display()
            );
        }
    }
    ensure!(
        is_confirmed,
        "no list shows that --previous-key-file is the current key, so the key files may be swapped. Use `peer-list rotate`, \
         which creates the new key, or copy the last list to --output"
    );
    Ok(())
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let key_pair = KeyPair::load(&arguments.key_file)?;
    let previous_key_pair = arguments.previous_key_file.as_deref().map(KeyPair::load).transpose()?;
    let key = key_pair.signing_key();
    let keys = Vec::from_iter(previous_key_pair.iter().map(KeyPair::signing_key).chain([key]));
    let draft = Draft::load(arguments.list, &keys)?;
    ensure!(!draft.is_retired(&key), PeerListError::RetiredKey(key));
    let retiring_key_pair = previous_key_pair.filter(|key_pair| !draft.is_retired(&key_pair.signing_key()));
    let retiring_key = retiring_key_pair.as_ref().map(KeyPair::signing_key);
    retiring_key.map(|previous_key| confirm_rotation(&draft, previous_key, key)).transpose()?;
    draft.check_signer(retiring_key.unwrap_or(key), "give it as --previous-key-file")?;
    let new_list = draft.sign_list(&arguments.key_file, &key_pair, retiring_key_pair.as_ref())?;
    draft.write_list(&new_list)?;
    draft.print_changes(&new_list, output)
}
