//! Block headers and their hash.

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::hash::{Domain, Hash, NONCE_OFFSET, PREIMAGE_LENGTH};

/// An expected number of hash evaluations.
pub type Work = u128;

/// The numeric fields of a header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The number of ancestors.
    pub height: u64,
    /// Unix time in seconds.
    pub timestamp: u64,
    /// The parent's timestamp, which with `height` determines the difficulty.
    pub parent_timestamp: u64,
    /// The sum of the difficulties of this block and its ancestors.
    pub work: Work,
    /// The puzzle solution.
    pub nonce: u64,
}

impl Header {
    /// Returns the block hash of these fields with `interlink_root`.
    pub fn compute_hash(&self, interlink_root: &Hash) -> Hash {
        Hash::compute(Domain::Header, &[&self.encode_preimage(interlink_root)[1..]])
    }

    pub(crate) fn encode_preimage(&self, interlink_root: &Hash) -> [u8; PREIMAGE_LENGTH] {
        let mut bytes = [Domain::Header as u8; PREIMAGE_LENGTH];
        bytes[1..33].copy_from_slice(&interlink_root.0);
        bytes[33..41].copy_from_slice(&self.height.to_be_bytes());
        bytes[41..49].copy_from_slice(&self.timestamp.to_be_bytes());
        bytes[49..57].copy_from_slice(&self.parent_timestamp.to_be_bytes());
        bytes[57..NONCE_OFFSET].copy_from_slice(&self.work.to_be_bytes());
        bytes[NONCE_OFFSET..].copy_from_slice(&self.nonce.to_be_bytes());
        bytes
    }

    /// Returns the reference to the block with these fields and `hash`.
    pub fn to_reference(&self, hash: Hash) -> BlockReference {
        BlockReference { hash, height: self.height, work: self.work }
    }
}

/// A complete header: everything that the block hash covers directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedHeader {
    /// The numeric fields.
    pub header: Header,
    /// The commitment to the interlink, the history and the payload.
    pub interlink_root: Hash,
}

impl SealedHeader {
    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        self.header.compute_hash(&self.interlink_root)
    }
}

/// Identifies a block in results. In JSON, `work` is a decimal string.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockReference {
    /// The block hash.
    pub hash: Hash,
    /// The block height.
    pub height: u64,
    /// The cumulative work that the header commits to.
    #[serde_as(as = "DisplayFromStr")]
    pub work: Work,
}

/// The header fields that cannot be derived from a block's ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactHeader {
    /// Unix time in seconds.
    pub timestamp: u64,
    /// The puzzle solution.
    pub nonce: u64,
    /// The Merkle root of the transactions.
    pub payload_root: Hash,
}

/// What a prover needs to know about one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRecord {
    /// The numeric header fields.
    pub header: Header,
    /// The block hash.
    pub hash: Hash,
    /// The Merkle root of the transactions.
    pub payload_root: Hash,
    /// The commitment to `payload_root` and the history root.
    pub content_hash: Hash,
    /// The height of the latest ancestor with a higher level; 0 for genesis. These links are the
    /// per-level index: followed from a block's parent, they enumerate the block's interlink.
    pub higher_level_height: u64,
}

impl BlockRecord {
    /// Returns the reference to this block.
    pub fn to_reference(&self) -> BlockReference {
        self.header.to_reference(self.hash)
    }

    /// Returns the fields that cannot be derived from the block's ancestors.
    pub fn to_compact_header(&self) -> CompactHeader {
        CompactHeader {
            timestamp: self.header.timestamp,
            nonce: self.header.nonce,
            payload_root: self.payload_root,
        }
    }
}
