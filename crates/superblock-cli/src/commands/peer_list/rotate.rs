//! `superblock peer-list rotate`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{bail, ensure};
use superblock_net::StoredFile;
use superblock_wire::KeyPair;

use super::draft::{Draft, ListArguments, NewList, has_retired};
use crate::{
    file_copies::has_entry,
    output::{ExitStatus, Output},
};

/// Create the publisher's next key, and sign a list that retires the current one.
///
/// The list keeps its peers, monitors and entries. Whoever adopts it refuses the current key afterwards.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock peer-list rotate --network network.toml --key-file publisher.key --new-key-file next.key --output peers.toml")]
pub struct Arguments {
    /// The key that has signed the last list, or the network file's publisher if there is none.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The file to create for the next key. It must not exist.
    #[arg(long, value_name = "FILE")]
    new_key_file: PathBuf,
    #[command(flatten)]
    list: ListArguments,
}

/// The key is durable before any list names it, and is removed only if none does.
fn write_files(draft: &Draft, new_list: &NewList, key_pair: &KeyPair, key_path: &Path) -> anyhow::Result<()> {
    key_pair.save(key_path)?;
    if fs::canonicalize(draft.get_output_path()).ok() == Some(fs::canonicalize(key_path)?) {
        fs::remove_file(key_path)?;
        bail!("--new-key-file and --output are both {}", key_path.display());
    }
    draft.write_list(new_list).inspect_err(|_| {
        if !draft.may_have_written(&key_pair.signing_key()) {
            fs::remove_file(key_path).ok();
        }
    })
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Arguments { key_file, new_key_file, list } = arguments;
    ensure!(
        !has_entry(&new_key_file)?,
        "--new-key-file {} exists, but rotate creates it: give the current key as --key-file, and a new name",
        new_key_file.display()
    );
    let (key_pair, new_key_pair) = (KeyPair::load(&key_file)?, KeyPair::generate());
    let key = key_pair.signing_key();
    let draft = Draft::load(list, &[key])?;
    draft.check_signer(key, "give it as --key-file")?;
    // Wallets that have followed the first rotation would refuse a second one from the same key.
    if let Some((path, _)) = draft.find_nearby_lists().iter().find(|(_, list)| has_retired(list, &key)) {
        bail!(
            "{} has already retired --key-file: continue that list with its key, or delete it if it was never published",
            path.display()
        );
    }
    let new_list = draft.sign_list(&key_file, &new_key_pair, Some(&key_pair))?;
    write_files(&draft, &new_list, &new_key_pair, &new_key_file)?;
    output.print_text(format_args!(
        "Created {}. Back it up: only it can sign the next list.",
        new_key_file.display()
    ))?;
    draft.print_changes(&new_list, output)
}
