//! Checks the files beside the chain that a restored node needs: its key and its peer list.

use std::path::Path;

use anyhow::bail;
use serde::Serialize;
use superblock_chain::Hash;
use superblock_node::PEER_LIST_FILE_NAMES;
use superblock_wire::{MAXIMUM_PEER_LIST_BYTES, PublicKey, SignedPeerList};

use crate::{
    commands::node::identity::{
        DEFAULT_KEY_FILE_NAME, IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME, KeyFile, PublicKeys, read_identity,
        read_key_path,
    },
    file_copies::read_regular_file,
};

/// The path of a key file that replaces a directory's own, and the result of reading it.
pub type GivenKey<'a> = (&'a Path, anyhow::Result<KeyFile>);

/// A defect of a file that holds no blocks.
#[derive(Serialize)]
pub struct FileDefect {
    pub file_name: String,
    pub cause: String,
}

#[derive(Default)]
pub struct NodeFiles {
    pub defects: Vec<FileDefect>,
    /// The node's key, if its file was read and is right.
    pub verified_key: Option<PublicKey>,
    /// The key file that the node used, if it is outside the directory.
    external_key_path: Option<String>,
}

fn verify_key(file: anyhow::Result<KeyFile>, expected_keys: Option<PublicKeys>) -> anyhow::Result<PublicKey> {
    let keys = file?.keys;
    if let Some((key, expected_key)) = expected_keys.and_then(|expected| keys.find_difference(expected)) {
        bail!(
            "it has the key {key}, but wallets know the node as {expected_key}; give the node's key file as --key-file"
        );
    }
    Ok(keys.key)
}

/// The network file is not needed: the signatures of a named list show whether it is complete.
fn verify_saved_list(path: &Path, genesis_hash: &Hash) -> anyhow::Result<()> {
    let list = SignedPeerList::parse(&read_regular_file(path, MAXIMUM_PEER_LIST_BYTES)?)?;
    list.publisher().map(|publisher| list.verify_any_format(genesis_hash, &publisher)).transpose()?;
    Ok(())
}

impl NodeFiles {
    /// `key_file` replaces the key in `directory`.
    pub fn verify_directory(directory: &Path, key_file: Option<GivenKey>, genesis_hash: &Hash) -> Self {
        let mut files = Self::default();
        let expected_key = files.verify_optional_file(directory, IDENTITY_FILE_NAME, read_identity);
        let key_path = files.verify_optional_file(directory, KEY_PATH_FILE_NAME, read_key_path);
        let verify_node_key = |path: &Path| verify_key(KeyFile::load(path), expected_key);
        let default_path = directory.join(DEFAULT_KEY_FILE_NAME);
        files.verified_key = match (key_file, key_path.as_deref()) {
            (Some((path, file)), _) => {
                files.record_result(&path.display().to_string(), verify_key(file, expected_key))
            }
            (None, Some(DEFAULT_KEY_FILE_NAME)) => {
                files.record_result(DEFAULT_KEY_FILE_NAME, verify_node_key(&default_path))
            }
            // The directory can have a copy of the external key, or a key from before `key_file` was set.
            (None, Some(_)) => files
                .verify_optional_file(directory, DEFAULT_KEY_FILE_NAME, KeyFile::load)
                .filter(|_| expected_key.is_some())
                .and_then(|file| verify_key(Ok(file), expected_key).ok()),
            (None, None) => files.verify_optional_file(directory, DEFAULT_KEY_FILE_NAME, verify_node_key),
        };
        files.external_key_path = key_path.filter(|path| path != DEFAULT_KEY_FILE_NAME);
        for name in PEER_LIST_FILE_NAMES {
            files.verify_optional_file(directory, name, |path| verify_saved_list(path, genesis_hash));
        }
        files
    }

    /// Returns a line that says whether a node can be restored with its key.
    pub fn describe_key(&self) -> String {
        match (self.verified_key, &self.external_key_path) {
            (Some(key), _) => format!("Verified the node's key {key}."),
            (None, Some(path)) => {
                format!(
                    "The directory does not hold the node's key: back up {path} too, and check it with --key-file."
                )
            }
            (None, None) => "The directory does not hold a usable node key.".to_owned(),
        }
    }

    fn verify_optional_file<T>(
        &mut self,
        directory: &Path,
        file_name: &str,
        verify_file: impl FnOnce(&Path) -> anyhow::Result<T>,
    ) -> Option<T> {
        let path = directory.join(file_name);
        path.symlink_metadata().ok()?;
        self.record_result(file_name, verify_file(&path))
    }

    fn record_result<T>(&mut self, file_name: &str, result: anyhow::Result<T>) -> Option<T> {
        let create_defect =
            |error| FileDefect { file_name: file_name.to_owned(), cause: format!("{error:#}") };
        result.map_err(|error| self.defects.push(create_defect(error))).ok()
    }
}
