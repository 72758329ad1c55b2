//! The X25519 keys that identify nodes.

use std::{fmt, io, path::Path, str::FromStr};

use hex::FromHex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use snow::{
    params::DHChoice,
    resolvers::{CryptoResolver, DefaultResolver},
};

use crate::{FileAccess, FileError, TextFile, atomic_file::create_atomically};

/// A node's identity. Text formats use hexadecimal; binary formats use the 32 bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub [u8; 32]);

/// The text is not a key.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected a key of 64 hexadecimal digits: {0}")]
pub struct ParseKeyError(hex::FromHexError);

impl FromStr for PublicKey {
    type Err = ParseKeyError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        FromHex::from_hex(text).map(Self).map_err(ParseKeyError)
    }
}

impl fmt::Display for PublicKey {
    /// Honours a precision: `{:.8}` prints the first 8 digits.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            serde_with::As::<serde_with::DisplayFromStr>::deserialize(deserializer)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}

pub(crate) fn draw_random_bytes<const SIZE: usize>() -> [u8; SIZE] {
    let mut bytes = [0; SIZE];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    bytes
}

/// A node's private key with its public key. A key file holds the private key in hexadecimal.
#[derive(Clone)]
pub struct KeyPair {
    private_key: [u8; 32],
    public_key: PublicKey,
    #[cfg(feature = "aws-lc")]
    pub(crate) imported_key: std::sync::Arc<crate::transport::aws_lc::ImportedKey>,
}

impl KeyPair {
    /// Draws a key from the operating system's generator.
    pub fn generate() -> Self {
        Self::from_private_key(draw_random_bytes())
    }

    /// Derives the public key. Any 32 bytes are a valid private key.
    pub fn from_private_key(private_key: [u8; 32]) -> Self {
        let mut exchange = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("X25519 is compiled in");
        exchange.set(&private_key);
        let public_key = PublicKey(exchange.pubkey().try_into().expect("an X25519 key has 32 bytes"));
        Self {
            private_key,
            public_key,
            #[cfg(feature = "aws-lc")]
            imported_key: crate::transport::aws_lc::ImportedKey::import(private_key),
        }
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub(crate) fn private_key(&self) -> &[u8; 32] {
        &self.private_key
    }

    /// Reads the key file at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let file = TextFile::read(path)?;
        FromHex::from_hex(file.get_trimmed_text())
            .map(Self::from_private_key)
            .map_err(|cause| file.create_error(0..0, ParseKeyError(cause)))
    }

    /// Creates a key file that only its owner can read. Never replaces an existing file.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = hex::encode(self.private_key) + "\n";
        create_atomically(path, text.as_bytes(), FileAccess::Private)
            .map_err(|cause| FileError::Write { path: path.to_owned(), cause })
    }

    /// Reads the key file at `path`, or creates it with a new key if it does not exist.
    pub fn load_or_generate(path: &Path) -> Result<Self, FileError> {
        match Self::load(path) {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                let key_pair = Self::generate();
                key_pair.save(path).map(|()| key_pair)
            }
            result => result,
        }
    }
}

impl fmt::Debug for KeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyPair").field("public_key", &self.public_key).finish_non_exhaustive()
    }
}
