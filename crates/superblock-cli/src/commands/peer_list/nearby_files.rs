//! Finds the network file and the signed lists near a command's arguments.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use superblock_chain::Hash;
use superblock_net::{StoredFile, read_bounded_file};
use superblock_wire::{MAXIMUM_PEER_LIST_BYTES, NetworkFile, SignedPeerList, SigningKey};

const NETWORK_FILE_NAME: &str = "network.toml";

fn is_toml_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "toml") && path.is_file()
}

/// Returns the file of the only nearby network whose publisher is among `keys`. `generate` and `devnet`
/// write it into a subdirectory.
pub(super) fn find_network_file(keys: &[SigningKey]) -> anyhow::Result<PathBuf> {
    let entries = fs::read_dir(".").context("cannot list the working directory; give --network")?;
    let mut paths = Vec::from_iter(
        entries.flatten().flat_map(|entry| [entry.path(), entry.path().join(NETWORK_FILE_NAME)]),
    );
    paths.sort();
    let mut matches =
        [NETWORK_FILE_NAME.into()].into_iter().chain(paths).filter(|path| is_toml_file(path)).filter_map(
            |path| {
                let network = NetworkFile::load(&path).ok()?;
                keys.contains(&network.publisher?).then(|| (path, network.genesis_hash()))
            },
        );
    let (path, genesis_hash) = matches.next().context(
        "a list must name its network, and no network file here has --key-file as its publisher; give --network",
    )?;
    if let Some((other_path, _)) = matches.find(|(_, other_hash)| *other_hash != genesis_hash) {
        bail!(
            "{} and {} are different networks with this publisher; give --network",
            path.display(),
            other_path.display()
        );
    }
    Ok(path)
}

/// Returns the validly signed lists of the network among the `*.toml` files in the working directory and beside `paths`.
pub(super) fn find_lists(paths: [&Path; 2], genesis_hash: &Hash) -> Vec<(PathBuf, SignedPeerList)> {
    let read_list = |path: PathBuf| {
        let list = SignedPeerList::parse(&read_bounded_file(&path, MAXIMUM_PEER_LIST_BYTES).ok()?).ok()?;
        list.verify_any_format(genesis_hash, &list.publisher()?).is_ok().then_some((path, list))
    };
    let directories = paths.into_iter().filter_map(Path::parent).chain([Path::new(".")]);
    let entries = directories.flat_map(|directory| fs::read_dir(directory).into_iter().flatten().flatten());
    entries.map(|entry| entry.path()).filter(|path| is_toml_file(path)).filter_map(read_list).collect()
}
