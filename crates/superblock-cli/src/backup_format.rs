//! A backup is a data directory with the node's key, a manifest and a checksum file.
//!
//! Each of the last two shows that the other is missing or altered, so no single lost file makes a backup look like
//! one of an earlier release, which has neither.

use std::{
    collections::BTreeMap,
    path::{Component, Path},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::{BlockReference, Hash};
use superblock_node::{KEPT_CHAIN_PREFIX, PEER_LIST_FILE_NAMES};
use superblock_store::{
    CHECKSUMS_FILE_NAME, INCOMPLETE_BACKUP_FILE_NAME, LOCK_FILE_NAME, MANIFEST_FILE_NAME,
};

use crate::{
    commands::{IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME, PUBLIC_KEYS_FILE_NAME},
    file_copies::{FileDigest, SourceFile, has_entry, list_directory, read_regular_file, write_copy},
};

const FORMAT_VERSION: u32 = 1;
/// Enough for 100,000 files.
const MAXIMUM_MANIFEST_BYTES: usize = 32 << 20;
pub const PRIVATE_MODE: u32 = 0o600;
pub const PUBLIC_MODE: u32 = 0o666;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format_version: u32,
    pub genesis_hash: Hash,
    pub tip: BlockReference,
    /// Every other file, by its relative path.
    pub files: BTreeMap<String, FileDigest>,
}

impl Manifest {
    pub fn new(genesis_hash: Hash, tip: BlockReference, files: BTreeMap<String, FileDigest>) -> Self {
        Self { format_version: FORMAT_VERSION, genesis_hash, tip, files }
    }

    /// Returns `None` for a directory that `superblock backup` has not written.
    pub fn read(directory: &Path) -> anyhow::Result<Option<Self>> {
        let has_file = |name| has_entry(&directory.join(name));
        ensure!(
            !has_file(INCOMPLETE_BACKUP_FILE_NAME)?,
            "the backup was interrupted, or is still being written"
        );
        if !has_file(MANIFEST_FILE_NAME)? && !has_file(CHECKSUMS_FILE_NAME)? {
            return Ok(None);
        }
        let read_file = |name| read_regular_file(&directory.join(name), MAXIMUM_MANIFEST_BYTES);
        let (bytes, checksums) = (read_file(MANIFEST_FILE_NAME)?, read_file(CHECKSUMS_FILE_NAME)?);
        let manifest: Self =
            serde_json::from_slice(&bytes).with_context(|| format!("{MANIFEST_FILE_NAME} is malformed"))?;
        ensure!(
            checksums == manifest.format_checksums(&bytes).as_bytes(),
            "{MANIFEST_FILE_NAME} and {CHECKSUMS_FILE_NAME} differ: one of them is truncated or altered"
        );
        ensure!(
            manifest.format_version <= FORMAT_VERSION,
            "{MANIFEST_FILE_NAME} has format_version {}, but this release reads versions up to {FORMAT_VERSION}",
            manifest.format_version
        );
        for name in manifest.files.keys() {
            let is_relative = Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
            ensure!(is_relative, "{MANIFEST_FILE_NAME} lists {name:?}, expected a path within the backup");
        }
        Ok(Some(manifest))
    }

    pub fn write(&self, directory: &Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        let checksums = self.format_checksums(text.as_bytes());
        for (name, text) in [(MANIFEST_FILE_NAME, text), (CHECKSUMS_FILE_NAME, checksums)] {
            write_copy(text.as_bytes(), Path::new(name), directory, name, PUBLIC_MODE)?;
        }
        Ok(())
    }

    /// Returns the input of `sha256sum --check`.
    fn format_checksums(&self, manifest_bytes: &[u8]) -> String {
        let digests = self.files.iter().map(|(name, digest)| (name.as_str(), digest.sha256));
        digests
            .chain([(MANIFEST_FILE_NAME, Sha256::digest(manifest_bytes).into())])
            .map(|(name, sha256)| format!("{}  {name}\n", hex::encode(sha256)))
            .collect()
    }

    /// Checks `digest`, that of the listed file `name`.
    pub fn check_file(&self, name: &str, digest: FileDigest) -> anyhow::Result<()> {
        check_digest(name, digest, self.files[name])
    }
}

/// Checks `digest`, that of the file `name`.
pub fn check_digest(name: &str, digest: FileDigest, expected: FileDigest) -> anyhow::Result<()> {
    ensure!(
        digest.byte_count == expected.byte_count,
        "{name} has {} bytes, expected {}: it is truncated, or another program has written to it",
        digest.byte_count,
        expected.byte_count
    );
    ensure!(digest == expected, "{name} is altered: its SHA-256 digest differs from the recorded one");
    Ok(())
}

/// Returns the relative paths of the files in `directory` that a backup holds beside the stored chain and the key: the
/// node's records, the signed list, and the chains that were set aside.
pub fn list_node_files(directory: &Path) -> anyhow::Result<Vec<String>> {
    let mut paths = Vec::new();
    for name in list_directory(directory)? {
        if name.starts_with(KEPT_CHAIN_PREFIX) {
            let file_names = list_directory(&directory.join(&name))?.into_iter();
            paths.extend(
                file_names.filter(|file| file != LOCK_FILE_NAME).map(|file| format!("{name}/{file}")),
            );
        } else if PEER_LIST_FILE_NAMES.contains(&&*name)
            || name.starts_with("node.") && !name.ends_with(".key") && !name.ends_with(".tmp")
        {
            paths.push(name);
        }
    }
    Ok(paths)
}

/// Opens the files `names` of a data directory or a backup for copying.
///
/// An operator's own `node.*` file may hold a key that only its directory protects, so only its owner can read the copy.
pub fn open_sources(
    directory: &Path,
    names: impl IntoIterator<Item = String>,
) -> anyhow::Result<BTreeMap<String, SourceFile>> {
    let mut files = SourceFile::open_entries(directory, names)?;
    for (name, file) in &mut files {
        let mut public_names = [IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME, PUBLIC_KEYS_FILE_NAME]
            .into_iter()
            .chain(PEER_LIST_FILE_NAMES);
        if name.starts_with("node.") && !public_names.any(|public_name| public_name == name) {
            file.mode &= PRIVATE_MODE;
        }
    }
    Ok(files)
}
