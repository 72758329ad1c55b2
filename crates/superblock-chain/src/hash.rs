//! Domain-separated SHA-256.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

/// The first byte of every hash input.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Header = 0,
    Content = 1,
    InterlinkEntry = 2,
    HistoryNode = 3,
    HistoryPeak = 4,
    Transaction = 5,
    PayloadNode = 6,
    Parameters = 7,
}

/// A SHA-256 digest. Text formats use hexadecimal; binary formats use the 32 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The root of an empty history or payload.
    pub const ZERO: Self = Self([0; 32]);

    #[inline]
    pub(crate) fn compute(domain: Domain, parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new_with_prefix([domain as u8]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns the first 16 bytes as a big-endian integer, which decides the puzzle and the level.
    pub fn get_puzzle_value(&self) -> u128 {
        u128::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

impl fmt::Display for Hash {
    /// Honours a precision: `{:.12}` prints the first 12 digits.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The text is not a hash.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected a hash of 64 hexadecimal digits: {0}")]
pub struct ParseHashError(hex::FromHexError);

impl FromStr for Hash {
    type Err = ParseHashError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(ParseHashError)
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}
