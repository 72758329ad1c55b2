//! The unit of a commit.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use superblock_chain::{BlockRecord, ConnectedBlock, Consensus, Transaction};

/// The memory of a block's record, history nodes and index entry, rounded.
const BLOCK_OVERHEAD_BYTES: usize = 256;
/// The memory of a transaction's index entry, rounded.
const TRANSACTION_OVERHEAD_BYTES: usize = 64;

/// A validated block with its body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// The result of [`superblock_chain::ChainState::connect_header`].
    pub connected: ConnectedBlock,
    /// The transactions that the block's payload root commits to.
    pub transactions: Vec<Transaction>,
}

impl Block {
    pub(crate) fn from_genesis(consensus: &Consensus) -> Self {
        let connected = ConnectedBlock { record: *consensus.genesis(), inner_nodes: Default::default() };
        Self { connected, transactions: Vec::new() }
    }

    pub(crate) fn height(&self) -> u64 {
        self.connected.record.header.height
    }

    /// Returns the size that counts toward [`crate::Limits::tail_byte_count`], which exceeds that in a segment.
    pub fn estimate_size(&self) -> usize {
        let sizes =
            self.transactions.iter().map(|transaction| transaction.0.len() + TRANSACTION_OVERHEAD_BYTES);
        BLOCK_OVERHEAD_BYTES + sizes.sum::<usize>()
    }
}

impl From<(ConnectedBlock, Vec<Transaction>)> for Block {
    fn from((connected, transactions): (ConnectedBlock, Vec<Transaction>)) -> Self {
        Self { connected, transactions }
    }
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let BlockRecord { header, hash, payload_root, content_hash, higher_level_height } =
            self.connected.record;
        let inner_nodes = self.connected.inner_nodes.as_slice();
        (header, hash, payload_root, content_hash, higher_level_height, inner_nodes, &self.transactions)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (header, hash, payload_root, content_hash, higher_level_height, inner_nodes, transactions) =
            <(_, _, _, _, _, Vec<_>, _)>::deserialize(deserializer)?;
        let record = BlockRecord { header, hash, payload_root, content_hash, higher_level_height };
        Ok(Self { connected: ConnectedBlock { record, inner_nodes: inner_nodes.into() }, transactions })
    }
}
