//! The short forms of a transaction's id.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use super::RankClass;

/// An announced transaction, with the class that its sender states.
pub type Offer = (RankClass, ShortId);

/// The first 96 bits of a transaction's id. A sender can make only its own transactions collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortId([u8; 12]);

impl From<&Hash> for ShortId {
    fn from(id: &Hash) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

/// A transaction's id within one block's transfer. The receiver's random salt keeps anyone from preparing a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SaltedId([u8; 4]);

impl SaltedId {
    /// Returns the multiply-shift hash of the first 128 bits of `id`.
    pub fn new(id: &Hash, salt: u128) -> Self {
        let product = u128::from_le_bytes(std::array::from_fn(|index| id.0[index])).wrapping_mul(salt | 1);
        Self(((product >> 96) as u32).to_le_bytes())
    }
}
