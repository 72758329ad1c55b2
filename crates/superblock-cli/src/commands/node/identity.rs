//! Selects the node's key, and announces every change of it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use superblock_net::{FileAccess, MAXIMUM_TEXT_BYTES, StoredFile, decode_text_file, read_bounded_file};
use superblock_node::{NodeHandle, Problem, replace_data_file};
use superblock_store::DataDirectory;
use superblock_wire::{KeyPair, PublicKey, SigningKey, TextFile, parse_keys};

use crate::{
    file_copies::{has_entry, read_regular_file},
    owned_directory::OwnedDirectory,
};

pub const DEFAULT_KEY_FILE_NAME: &str = "node.key";
/// Holds the public key that last used a data directory.
pub const IDENTITY_FILE_NAME: &str = "node.identity";
/// Holds both public keys, because private keys that differ in the bits that X25519 ignores share the first. Releases up to 0.5.0
/// do not update it.
pub const PUBLIC_KEYS_FILE_NAME: &str = "node.public-keys";
/// Holds the path of that key's file, which is relative only for the default one. Builds before 0.4.0 do not write it.
pub const KEY_PATH_FILE_NAME: &str = "node.key-path";
/// Holds the message of a change of the key, from the change until a start has succeeded and so reported it.
const CHANGE_FILE_NAME: &str = "identity-change.txt";

/// The key of this run, and what the data directory says about earlier runs.
pub struct Identity {
    pub key_pair: KeyPair,
    /// Where a generated key must be saved.
    new_key_path: Option<PathBuf>,
    directory: DataDirectory,
    /// The contents of [`KEY_PATH_FILE_NAME`].
    key_path_line: String,
    previous_key: Option<PublicKeys>,
    has_chain: bool,
}

impl Identity {
    /// Loads `key_file`, or else the data directory's key. A missing one is generated, unless the
    /// directory is known to have had a key.
    pub fn load(key_file: Option<&Path>, directory: DataDirectory) -> anyhow::Result<Self> {
        let data_directory = directory.path();
        let identity_path = data_directory.join(IDENTITY_FILE_NAME);
        let previous_key = identity_path.exists().then(|| read_identity(&identity_path)).transpose()?;
        let default_path = data_directory.join(DEFAULT_KEY_FILE_NAME);
        // The links stay unresolved, because an update of a Kubernetes secret deletes their targets.
        let external_path = key_file
            .filter(|path| fs::canonicalize(path).ok() != fs::canonicalize(&default_path).ok())
            .map(|path| std::path::absolute(path).unwrap_or_else(|_| Path::new("/").join(path)));
        let key_path_line = format!("{}\n", external_path.unwrap_or(DEFAULT_KEY_FILE_NAME.into()).display());
        let (key_pair, new_key_path) = match (key_file, previous_key) {
            (Some(path), _) => (KeyPair::load(path)?, None),
            _ if default_path.symlink_metadata().is_ok() => (KeyPair::load(&default_path)?, None),
            (None, None) => (KeyPair::generate(), Some(default_path)),
            (None, Some(PublicKeys { key, .. })) => bail!(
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
        let change = match self.previous_key {
            Some(previous_keys) => previous_keys
                .find_difference(PublicKeys::from(&self.key_pair))
                .map(|(previous_key, key)| format!("the node's key changed from {previous_key} to {key}")),
            None => (self.new_key_path.is_some() && self.has_chain).then(|| {
                format!("the data directory had a chain but no key, so the node has the new key {key}")
            }),
        };
        if let Some(message) = &change {
            self.write_record(CHANGE_FILE_NAME, message)?;
        }
        if let Ok(file) = read_text_file(&self.directory.path().join(CHANGE_FILE_NAME)) {
            node.problems().report_problem(Problem::IdentityChanged, file.get_trimmed_text());
        }
        if let Some(path) = &self.new_key_path {
            self.directory.check_lock().with_context(|| format!("cannot write {}", path.display()))?;
            self.key_pair.save(path)?;
            tracing::warn!(%key, ?path, "created a new key: back it up");
        }
        self.write_record(PUBLIC_KEYS_FILE_NAME, &format!("{}\n", self.key_pair.format_public_keys()))?;
        self.write_record(IDENTITY_FILE_NAME, &format!("{key}\n"))?;
        self.write_record(KEY_PATH_FILE_NAME, &self.key_path_line)
    }

    fn write_record(&self, name: &str, text: &str) -> anyhow::Result<()> {
        let path = self.directory.path().join(name);
        if fs::read(&path).is_ok_and(|bytes| bytes == text.as_bytes()) {
            return Ok(());
        }
        replace_data_file(&self.directory, name, text.as_bytes(), FileAccess::Public)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Call this once the node serves its warnings, so that the next start does not repeat that of a changed key.
    pub fn finish_start(&self) {
        // A file that remains only repeats the warning.
        self.directory.remove_file(CHANGE_FILE_NAME).ok();
    }
}

/// The keys by which wallets know a node.
#[derive(Clone, Copy)]
pub struct PublicKeys {
    pub key: PublicKey,
    signing_key: Option<SigningKey>,
}

impl From<&KeyPair> for PublicKeys {
    fn from(key_pair: &KeyPair) -> Self {
        Self { key: key_pair.public_key(), signing_key: Some(key_pair.signing_key()) }
    }
}

impl PublicKeys {
    /// Returns these keys and `other` as text if they differ, with the signing keys if only those do.
    pub fn find_difference(self, other: Self) -> Option<(String, String)> {
        if self.key != other.key {
            return Some((self.key.to_string(), other.key.to_string()));
        }
        let (key, (first, second)) = (self.key, self.signing_key.zip(other.signing_key)?);
        (first != second).then(|| (format!("{key}{first}"), format!("{key}{second}")))
    }
}

/// A valid key file.
pub struct KeyFile {
    pub path: PathBuf,
    pub bytes: Vec<u8>,
    pub keys: PublicKeys,
}

impl KeyFile {
    pub fn parse(path: &Path, bytes: Vec<u8>) -> anyhow::Result<Self> {
        let keys = PublicKeys::from(&KeyPair::parse(&decode_text_file(path, &bytes)?)?);
        Ok(Self { path: path.to_owned(), bytes, keys })
    }

    /// Reads a regular file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::parse(path, read_regular_file(path, MAXIMUM_TEXT_BYTES)?)
    }

    /// Reads `path`, the value of --key-file for `directory`. It may be a pipe, unless the directory's owner controls it.
    pub fn load_argument(path: &Path, directory: &OwnedDirectory) -> anyhow::Result<Self> {
        if directory.can_owner_redirect(path) {
            return directory.run_as_owner(|_| Self::load(path));
        }
        Self::parse(path, read_bounded_file(path, MAXIMUM_TEXT_BYTES)?)
    }
}

fn read_text_file(path: &Path) -> anyhow::Result<TextFile> {
    Ok(decode_text_file(path, &read_regular_file(path, MAXIMUM_TEXT_BYTES)?)?)
}

/// Reads the file [`IDENTITY_FILE_NAME`] at `path`, and [`PUBLIC_KEYS_FILE_NAME`] beside it if that is current.
pub fn read_identity(path: &Path) -> anyhow::Result<PublicKeys> {
    let file = read_text_file(path)?;
    let key = file.get_trimmed_text().parse().map_err(|cause| file.create_error(0..0, cause))?;
    let record = read_text_file(&path.with_file_name(PUBLIC_KEYS_FILE_NAME)).ok();
    let keys = record.and_then(|file| parse_keys(file.get_trimmed_text()).ok());
    Ok(PublicKeys { key, signing_key: keys.filter(|keys| keys.0 == key).and_then(|keys| keys.1) })
}

/// Reads the file [`KEY_PATH_FILE_NAME`] at `path`.
pub fn read_key_path(path: &Path) -> anyhow::Result<String> {
    let text = read_text_file(path)?.get_trimmed_text().to_owned();
    ensure!(text == DEFAULT_KEY_FILE_NAME || Path::new(&text).is_absolute(), "it does not name a key file");
    Ok(text)
}

/// Returns the file with the key that last used `data_directory`: `key_file`, or else the recorded or the default
/// one. Returns `None` if the directory has never had a key.
pub fn find_key_file(
    data_directory: &Path,
    key_file: Option<anyhow::Result<KeyFile>>,
) -> anyhow::Result<Option<KeyFile>> {
    let (identity_path, default_path) =
        (data_directory.join(IDENTITY_FILE_NAME), data_directory.join(DEFAULT_KEY_FILE_NAME));
    if !has_entry(&identity_path)? {
        let has_default_key = has_entry(&default_path)?;
        return key_file.or_else(|| has_default_key.then(|| KeyFile::load(&default_path))).transpose();
    }
    let expected_keys = read_identity(&identity_path)?;
    let check_key = |file: KeyFile| match file.keys.find_difference(expected_keys) {
        Some((key, _)) => bail!("{} has the key {key}", file.path.display()),
        None => Ok(Some(file)),
    };
    let load_key = |path: &Path| KeyFile::load(path).and_then(check_key);
    let result = match (key_file, read_key_path(&data_directory.join(KEY_PATH_FILE_NAME))) {
        (Some(file), _) => file.and_then(check_key),
        (None, Ok(path)) => {
            load_key(&data_directory.join(path)).or_else(|error| load_key(&default_path).or(Err(error)))
        }
        (None, Err(_)) => load_key(&default_path),
    };
    result.with_context(|| {
        format!("wallets know the node as {}; give the file of that key as --key-file", expected_keys.key)
    })
}
