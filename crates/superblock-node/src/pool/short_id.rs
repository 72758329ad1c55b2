//! The form in which a transaction's id is announced.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

/// The first 96 bits of a transaction's id. A sender can make only its own transactions collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortId([u8; 12]);

impl From<&Hash> for ShortId {
    fn from(id: &Hash) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

impl ShortId {
    /// Returns the ids that start with these bytes.
    pub(super) fn to_range(self) -> RangeInclusive<Hash> {
        let pad_id = |byte| Hash(std::array::from_fn(|index| *self.0.get(index).unwrap_or(&byte)));
        pad_id(0)..=pad_id(u8::MAX)
    }
}
