//! Selects the node's key, and announces every change of it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use superblock_net::{FileAccess, StoredFile, read_text_file};
use superblock_node::{NodeHandle, Problem, replace_data_file};
use superblock_store::DataDirectory;
use superblock_wire::{KeyPair, PublicKey};

use crate::file_copies::has_entry;

pub const DEFAULT_KEY_FILE_NAME: &str = "node.key";
/// Holds the public key that last used a data directory.
pub const IDENTITY_FILE_NAME: &str = "node.identity";
/// Holds the path of that key's file, which is relative only for the default one. Builds before 0.4.0 do not write it.
pub const KEY_PATH_FILE_NAME: &str = "node.key-path";

/// The key of this run, and what the data directory says about earlier runs.
pub struct Identity {
    pub key_pair: KeyPair,
    /// Where a generated key must be saved.
    new_key_path: Option<PathBuf>,
    directory: DataDirectory,
    /// The contents of [`KEY_PATH_FILE_NAME`].
    key_path_line: String,
    previous_key: Option<PublicKey>,
    has_chain: bool,
}

impl Identity {
    /// Loads `key_file`, or else the data directory's key. A missing one is generated, unless the
    /// directory is known to have had a key.
    pub fn load(key_file: Option<&Path>, directory: DataDirectory) -> anyhow::Result<Self> {
        let data_directory = directory.path();
        let identity_path = data_directory.join(IDENTITY_FILE_NAME);
        let previous_key = identity_path.exists().then(|| read_public_key(&identity_path)).transpose()?;
        let default_path = data_directory.join(DEFAULT_KEY_FILE_NAME);
        let external_path =
            key_file.map(|path| fs::canonicalize(path).unwrap_or_else(|_| Path::new("/").join(path)));
        let external_path =
            external_path.filter(|path| fs::canonicalize(&default_path).ok().as_ref() != Some(path));
        let key_path_line = format!("{}\n", external_path.unwrap_or(DEFAULT_KEY_FILE_NAME.into()).display());
        let (key_pair, new_key_path) = match (key_file, previous_key) {
            (Some(path), _) => (KeyPair::load(path)?, None),
            _ if default_path.symlink_metadata().is_ok() => (KeyPair::load(&default_path)?, None),
            (None, None) => (KeyPair::generate(), Some(default_path)),
            (None, Some(key)) => bail!(
                "{0} is missing, and wallets know this node as {key}: restore the file, set --key-file, \
                 or start a new identity with `superblock key generate {0}`",
                default_path.display()
            ),
        };
        let has_chain = data_directory.join(superblock_store::LOG_FILE_NAME).exists();
        Ok(Self { key_pair, new_key_path, directory, key_path_line, previous_key, has_chain })
    }

    /// Writes the files once `node` has opened the chain in the data directory.
    pub fn save(&self, node: &NodeHandle) -> anyhow::Result<()> {
        let key = self.key_pair.public_key();
        if let Some(path) = &self.new_key_path {
            self.directory.check_lock().with_context(|| format!("cannot write {}", path.display()))?;
            self.key_pair.save(path)?;
            tracing::warn!(%key, ?path, "created a new key: back it up");
            if self.has_chain {
                let message =
                    format!("the data directory had a chain but no key, so the node has the new key {key}");
                node.problems().report_problem(Problem::IdentityChanged, message);
            }
        }
        if let Some(previous_key) = self.previous_key.filter(|previous_key| *previous_key != key) {
            let message = format!("the node's key changed from {previous_key} to {key}");
            node.problems().report_problem(Problem::IdentityChanged, message);
        }
        for (name, line) in
            [(IDENTITY_FILE_NAME, &format!("{key}\n")), (KEY_PATH_FILE_NAME, &self.key_path_line)]
        {
            let path = self.directory.path().join(name);
            if !fs::read(&path).is_ok_and(|bytes| bytes == line.as_bytes()) {
                replace_data_file(&self.directory, name, line.as_bytes(), FileAccess::Public)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        Ok(())
    }
}

/// Reads the file [`IDENTITY_FILE_NAME`] at `path`.
pub fn read_public_key(path: &Path) -> anyhow::Result<PublicKey> {
    let file = read_text_file(path)?;
    Ok(file.get_trimmed_text().parse().map_err(|cause| file.create_error(0..0, cause))?)
}

/// Reads the file [`KEY_PATH_FILE_NAME`] at `path`.
pub fn read_key_path(path: &Path) -> anyhow::Result<String> {
    let text = read_text_file(path)?.get_trimmed_text().to_owned();
    ensure!(text == DEFAULT_KEY_FILE_NAME || Path::new(&text).is_absolute(), "it does not name a key file");
    Ok(text)
}

/// Returns the file with the key that last used `data_directory`: `key_file`, or else the recorded or the default
/// one. Returns `None` if the directory has never had a key.
pub fn find_key_file(data_directory: &Path, key_file: Option<&Path>) -> anyhow::Result<Option<PathBuf>> {
    let (identity_path, default_path) =
        (data_directory.join(IDENTITY_FILE_NAME), data_directory.join(DEFAULT_KEY_FILE_NAME));
    if !has_entry(&identity_path)? {
        return Ok(key_file.map(Path::to_owned).or(has_entry(&default_path)?.then_some(default_path)));
    }
    let expected_key = read_public_key(&identity_path)?;
    let check_key = |path: &Path| {
        let key = KeyPair::load(path)?.public_key();
        ensure!(key == expected_key, "{} has the key {key}", path.display());
        Ok(Some(path.to_owned()))
    };
    let result = match (key_file, read_key_path(&data_directory.join(KEY_PATH_FILE_NAME))) {
        (Some(path), _) => check_key(path),
        (None, Ok(path)) => {
            check_key(&data_directory.join(path)).or_else(|error| check_key(&default_path).or(Err(error)))
        }
        (None, Err(_)) => check_key(&default_path),
    };
    result.with_context(|| {
        format!("wallets know the node as {expected_key}; give the file of that key as --key-file")
    })
}
