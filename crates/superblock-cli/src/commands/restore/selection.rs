//! Decides whether a backup fits a data directory, and which of its files beside the chain the directory gets.

use std::{io::ErrorKind, path::Path};

use anyhow::{Context, bail};
use superblock_chain::{ChainView, Consensus};
use superblock_net::read_opened_file;
use superblock_node::{PEER_LIST_FILE_NAMES, RESTORE_MARKER_NAME, find_previous_network, rank_list_copy};
use superblock_store::{StoreError, StoreView, is_access_or_resource_error};
use superblock_wire::{FileError, MAXIMUM_PEER_LIST_BYTES, PeerListError, SignedPeerList};

use super::Backup;
use crate::{
    commands::node::identity::{
        DEFAULT_KEY_FILE_NAME, IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME, PUBLIC_KEYS_FILE_NAME,
    },
    file_copies::{SourceFile, has_entry},
};

/// A well-formed list, and the permission bits of its file.
#[derive(Clone)]
pub(super) struct SavedList {
    pub list: SignedPeerList,
    pub mode: u32,
}

/// Returns the lists in those files of `directory` whose names pass `is_included`.
fn read_lists(directory: &Path, is_included: impl Fn(&str) -> bool) -> anyhow::Result<Vec<SavedList>> {
    let mut lists = Vec::new();
    for name in PEER_LIST_FILE_NAMES.into_iter().filter(|name| is_included(name)) {
        let path = directory.join(name);
        if path.metadata().map_or_else(|error| error.kind() == ErrorKind::NotFound, |entry| !entry.is_file())
        {
            continue;
        }
        // A list that cannot be read now may be the newest.
        let file = SourceFile::open(&path)?;
        match read_opened_file(Ok(file.start_reading()?), &path, MAXIMUM_PEER_LIST_BYTES) {
            Err(FileError::Read { cause, .. }) if cause.kind() == ErrorKind::FileTooLarge => {}
            result => {
                lists.extend(SignedPeerList::parse(&result?).map(|list| SavedList { list, mode: file.mode }));
            }
        }
    }
    Ok(lists)
}

/// Refuses a directory of another network than `consensus`. Without a readable log, its signed list or its cached
/// proof names the network.
pub(super) fn check_network(data_directory: &Path, consensus: &Consensus) -> anyhow::Result<()> {
    const ADVICE: &str = "the backup is of another network; give an empty --data-directory";
    match StoreView::open_for_network(data_directory, consensus) {
        Ok(_) => return Ok(()),
        Err(StoreError::NotFound { .. } | StoreError::CorruptLog { .. } | StoreError::NewerFormat { .. }) => {
        }
        Err(StoreError::Io { cause, .. }) if !is_access_or_resource_error(&cause) => {}
        Err(error @ StoreError::OtherNetwork { .. }) => return Err(error).context(ADVICE),
        Err(error) => return Err(error.into()),
    }
    for SavedList { list, .. } in read_lists(data_directory, |_| true)? {
        if let Some(Err(error @ PeerListError::WrongNetwork { .. })) =
            list.publisher().map(|publisher| list.verify_any_format(&consensus.genesis().hash, &publisher))
        {
            return Err(error).context(ADVICE);
        }
    }
    if let Some(genesis_hash) = find_previous_network(data_directory, consensus) {
        bail!(
            "{ADVICE}: the network with the genesis hash {genesis_hash} last ran in {}",
            data_directory.display()
        );
    }
    Ok(())
}

/// Returns whether a node that serves `current` loses no rotation and no newer version through `list`.
fn is_successor(list: &SignedPeerList, current: &SignedPeerList) -> bool {
    let keys = list.list_publishers();
    current.list_publishers().iter().all(|key| keys.contains(key))
        && rank_list_copy(list) > rank_list_copy(current)
}

/// Returns the newest of [`read_lists`] whose signatures are valid.
pub(super) fn find_newest_list(
    directory: &Path,
    consensus: &Consensus,
    is_included: impl Fn(&str) -> bool,
) -> anyhow::Result<Option<SavedList>> {
    let is_valid = |SavedList { list, .. }: &SavedList| {
        list.publisher().is_none_or(|key| list.verify_any_format(&consensus.genesis().hash, &key).is_ok())
    };
    let lists = read_lists(directory, is_included)?.into_iter();
    Ok(lists.filter(is_valid).max_by_key(|saved| rank_list_copy(&saved.list)))
}

/// Returns the list that the restored node serves: that of `data_directory`, unless the backup's succeeds it.
pub(super) fn select_list(backup: &Backup, data_directory: &Path) -> anyhow::Result<Option<SavedList>> {
    let current = find_newest_list(data_directory, backup.view.consensus(), |_| true)?;
    let is_newer =
        |saved: &SavedList| current.as_ref().is_none_or(|current| is_successor(&saved.list, &current.list));
    Ok(backup.list.clone().filter(is_newer).or(current))
}

/// Returns the names of the backup's files, beside the chain and the list, that `data_directory` gets.
///
/// The key and its records come from the backup if it has the key, and so does a chain that was set aside. Any other file that the node
/// has is at least as recent as the backup's.
pub(super) fn select_node_files(backup: &Backup, data_directory: &Path) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for name in &backup.node_file_names {
        let is_selected = match name.as_str() {
            DEFAULT_KEY_FILE_NAME | IDENTITY_FILE_NAME | KEY_PATH_FILE_NAME | PUBLIC_KEYS_FILE_NAME
                if backup.key_file.is_some() =>
            {
                true
            }
            name if PEER_LIST_FILE_NAMES.contains(&name) || name == RESTORE_MARKER_NAME => false,
            name => name.contains('/') || !has_entry(&data_directory.join(name))?,
        };
        names.extend(is_selected.then(|| name.clone()));
    }
    Ok(names)
}
