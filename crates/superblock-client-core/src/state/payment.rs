//! The parts of results that the state stores.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Hash};

/// What a wallet stores of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockId {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: Hash,
}

impl From<BlockReference> for BlockId {
    fn from(BlockReference { height, hash, .. }: BlockReference) -> Self {
        Self { height, hash }
    }
}

/// What the wallet knows about a transaction that the app gave to `send`.
// The state file stores a variant's position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStatus {
    /// A first attempt that did not leave the device, and is not stored. Only this status rules out that it is mined.
    NotSent,
    /// It may have left the device, but no peer says that it has it. Or its block has not been checked since a reorg.
    Unknown,
    /// A peer says that it has it, which nothing proves. Or its block shows too little work for one confirmation.
    Pending,
    /// It is proved to be in the verified chain.
    Confirmed,
    /// The verified chain has replaced its block, and no peer has been seen with it since.
    Orphaned,
}

/// One stored send. It is resent while it has no block.
// The state file stores these fields, so a change needs a new format version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct SentPayment {
    /// The transaction id.
    pub id: Hash,
    /// The last status that a call found. Never [`SendStatus::NotSent`].
    pub status: SendStatus,
    /// The block that is proved to contain it.
    pub block: Option<BlockId>,
    /// As in a payment's `Confirmation`. Set exactly if `status` is [`SendStatus::Confirmed`].
    pub confirmation_count: Option<u64>,
    /// Whether `block` is at or below the stable tip, with at least k confirmations. It is then checked and counted
    /// again only after a reorg that deep.
    pub is_stable: bool,
    /// The number of times that the wallet has tried to send it.
    pub attempt_count: u32,
}

impl SentPayment {
    pub(super) fn new(id: Hash) -> Self {
        let status = SendStatus::Unknown;
        Self { id, status, block: None, confirmation_count: None, is_stable: false, attempt_count: 0 }
    }
}
