//! The form in which a transaction's id is announced.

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
