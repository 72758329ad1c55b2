//! Decides whether a backup fits a data directory, and which of its files beside the chain the directory gets.

use std::{io::ErrorKind, path::Path};

use anyhow::Context;
use superblock_chain::{Consensus, Hash};
use superblock_net::read_bounded_file;
use superblock_node::PEER_LIST_FILE_NAMES;
use superblock_store::{StoreError, StoreView};
use superblock_wire::{FileError, MAXIMUM_PEER_LIST_BYTES, PeerListError, SignedPeerList};

use super::Backup;
use crate::{
    commands::node::identity::{DEFAULT_KEY_FILE_NAME, IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME},
    file_copies::has_entry,
};

/// Returns the well-formed lists in `directory`, with their file names.
fn read_lists(directory: &Path) -> anyhow::Result<Vec<(SignedPeerList, &'static str)>> {
    let mut lists = Vec::new();
    for name in PEER_LIST_FILE_NAMES {
        let path = directory.join(name);
        match read_bounded_file(&path, MAXIMUM_PEER_LIST_BYTES) {
            Err(FileError::Read { cause, .. })
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::FileTooLarge) => {}
            // A list that cannot be read now may be the newest.
            result => lists.extend(SignedPeerList::parse(&result?).ok().map(|list| (list, name))),
        }
    }
    Ok(lists)
}

/// Refuses a directory of another network than `consensus`. Without a readable log, its signed list names the network.
pub(super) fn check_network(data_directory: &Path, consensus: &Consensus) -> anyhow::Result<()> {
    const ADVICE: &str = "the backup is of another network; give an empty --data-directory";
    match StoreView::open_for_network(data_directory, consensus) {
        Ok(_) => return Ok(()),
        Err(StoreError::NotFound { .. } | StoreError::CorruptLog { .. } | StoreError::NewerFormat { .. }) => {
        }
        Err(error @ StoreError::OtherNetwork { .. }) => return Err(error).context(ADVICE),
        Err(error) => return Err(error.into()),
    }
    for (list, _) in read_lists(data_directory)? {
        if let Some(Err(error @ PeerListError::WrongNetwork { .. })) =
            list.publisher().map(|publisher| list.verify_any_format(&consensus.genesis().hash, &publisher))
        {
            return Err(error).context(ADVICE);
        }
    }
    Ok(())
}

/// Returns whether a node that serves `current` loses no rotation and no newer version through `list`.
fn is_successor(list: &SignedPeerList, current: &SignedPeerList) -> bool {
    let (keys, current_keys) = (list.list_publishers(), current.list_publishers());
    current_keys.iter().all(|key| keys.contains(key))
        && (keys.len(), list.version()) > (current_keys.len(), current.version())
}

/// Returns the newest list in `directory` whose signatures are valid.
fn find_newest_list(
    directory: &Path,
    genesis_hash: &Hash,
) -> anyhow::Result<Option<(SignedPeerList, &'static str)>> {
    let mut lists = read_lists(directory)?;
    lists.retain(|(list, _)| {
        list.publisher().is_none_or(|publisher| list.verify_any_format(genesis_hash, &publisher).is_ok())
    });
    Ok(lists.into_iter().max_by_key(|(list, _)| (list.list_publishers().len(), list.version())))
}

/// Returns each file to restore, as its names in the backup and in `data_directory`.
///
/// The key and its records come from the backup if it has the key, and so does a chain that was set aside. Any other file that the node
/// has is at least as recent as the backup's, unless it is a list that the backup's succeeds.
pub(super) fn select_node_files(
    backup: &Backup,
    data_directory: &Path,
    genesis_hash: &Hash,
) -> anyhow::Result<Vec<(String, String)>> {
    let mut copies = Vec::new();
    for name in &backup.node_file_names {
        let is_selected = match name.as_str() {
            DEFAULT_KEY_FILE_NAME | IDENTITY_FILE_NAME | KEY_PATH_FILE_NAME if backup.key.is_some() => true,
            name if PEER_LIST_FILE_NAMES.contains(&name) => false,
            name => name.contains('/') || !has_entry(&data_directory.join(name))?,
        };
        copies.extend(is_selected.then(|| (name.clone(), name.clone())));
    }
    let current = find_newest_list(data_directory, genesis_hash)?;
    if let Some((list, source_name)) = find_newest_list(backup.directory, genesis_hash)?
        && backup.node_file_names.iter().any(|name| name == source_name)
        && current.is_none_or(|(current, _)| is_successor(&list, &current))
    {
        copies.extend(PEER_LIST_FILE_NAMES.map(|name| (source_name.to_owned(), name.to_owned())));
    }
    Ok(copies)
}
