//! What a search has proved.

use std::collections::BTreeMap;

use superblock_chain::{BlockReference, Hash};

use crate::{BlockId, BlockStatus, Confirmation, Payment, PaymentStatus};

/// A block of the verified chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ProvenBlock {
    pub(super) confirmation: Confirmation,
    /// A proof header that commits to the block, or the block itself.
    pub(super) anchor: BlockReference,
}

/// The result of a search. By default, everything is unknown.
#[derive(Default)]
pub(super) struct Findings {
    pub(super) tip_height: Option<u64>,
    /// By height.
    pub(super) blocks: BTreeMap<u64, ProvenBlock>,
    pub(super) payments: BTreeMap<Hash, Payment>,
}

impl Findings {
    pub(super) fn find_block(&self, block: BlockId) -> Option<ProvenBlock> {
        self.blocks.get(&block.height).filter(|proven| proven.confirmation.block.hash == block.hash).copied()
    }

    pub(super) fn get_block_status(&self, block: BlockId) -> BlockStatus {
        let is_above_tip = self.tip_height.is_some_and(|tip_height| block.height > tip_height);
        match self.find_block(block) {
            Some(_) => BlockStatus::OnChain,
            None if is_above_tip || self.blocks.contains_key(&block.height) => BlockStatus::Orphaned,
            None => BlockStatus::Unknown,
        }
    }

    pub(super) fn get_payment(&self, id: Hash) -> Payment {
        let payment = self.payments.get(&id).copied().unwrap_or(Payment::new_unknown(id));
        let Payment { confirmation, asked_peer_count, answered_peer_count, .. } = payment;
        Payment {
            status: PaymentStatus::new(confirmation.is_some(), asked_peer_count, answered_peer_count),
            ..payment
        }
    }
}
