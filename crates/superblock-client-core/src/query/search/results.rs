//! What a search has proved.

use std::collections::{BTreeMap, BTreeSet};

use superblock_chain::{BlockReference, Hash};

use super::payment::{BlockStatus, Confirmation, Payment, PaymentEvent, PaymentEventKind, PaymentStatus};
use crate::state::{BlockId, SendStatus, StoredSend};

/// A block of the verified chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenBlock {
    /// The block and its depth.
    pub confirmation: Confirmation,
    /// A proof header that commits to the block, or the block itself.
    pub(super) anchor: BlockReference,
}

/// The result of a search. By default, everything is unknown.
#[derive(Clone, Default)]
pub struct SearchResults {
    pub(super) stable_height: u64,
    /// A stable send needs so many confirmations too, because its count no longer changes.
    pub(super) stable_confirmation_count: u64,
    /// By height.
    pub(super) blocks: BTreeMap<u64, ProvenBlock>,
    /// The blocks above the verified tip that an earlier chain of this client contained.
    pub(super) removed_hashes: BTreeSet<Hash>,
    pub(super) payments: BTreeMap<Hash, Payment>,
    /// For each denied payment, whether any denial was for the verified tip. Another tip lacks blocks of the verified chain.
    pub(super) denials: BTreeMap<Hash, bool>,
    /// Whether WebSocket entries have replaced the peers. Their denials give no `NotFound`, and only end a send's `Pending`.
    pub(super) is_from_entries: bool,
    /// The transactions that a peer says its pool has.
    pub(super) pooled_ids: BTreeSet<Hash>,
}

impl SearchResults {
    /// Returns `block` if it is proved to be on the verified chain.
    pub fn find_block(&self, block: BlockId) -> Option<ProvenBlock> {
        self.blocks.get(&block.height).filter(|proven| proven.confirmation.block.hash == block.hash).copied()
    }

    /// A block above the verified tip is unknown unless it is in `removed_hashes`: that tip may be its ancestor.
    pub fn get_block_status(&self, block: BlockId) -> BlockStatus {
        match self.find_block(block) {
            Some(_) => BlockStatus::OnChain,
            None if self.blocks.contains_key(&block.height) => BlockStatus::Orphaned,
            None if self.removed_hashes.contains(&block.hash) => BlockStatus::Orphaned,
            None => BlockStatus::Unknown,
        }
    }

    /// Returns what is known of the payment with `id`.
    pub fn get_payment(&self, id: Hash) -> Payment {
        self.describe_payment(self.payments.get(&id).copied().unwrap_or(Payment::new_unknown(id)))
    }

    pub(super) fn is_stable(&self, confirmation: &Confirmation) -> bool {
        confirmation.block.height <= self.stable_height
            && confirmation.confirmation_count >= self.stable_confirmation_count
    }

    /// Every asked peer must have answered, because any one may be the only honest one. At least one must have
    /// denied it for the verified tip.
    fn is_denied(&self, payment: &Payment) -> bool {
        payment.answered_peer_count >= payment.asked_peer_count
            && self.denials.get(&payment.id) == Some(&true)
    }

    /// A block with too little work for one confirmation is cheap to forge, so its payment is only pending.
    fn describe_payment(&self, payment: Payment) -> Payment {
        let confirmation = payment.confirmation.filter(|found| found.confirmation_count > 0);
        let status = match confirmation {
            Some(_) => PaymentStatus::Confirmed,
            None if payment.confirmation.is_some() || self.pooled_ids.contains(&payment.id) => {
                PaymentStatus::Pending
            }
            None if !self.is_from_entries && self.is_denied(&payment) => PaymentStatus::NotFound,
            None => PaymentStatus::Unknown,
        };
        Payment { status, confirmation, ..payment }
    }

    /// Updates the `stored_block` of the payment with `id`, and returns the payment with its changes.
    pub fn track_payment(
        &self,
        id: Hash,
        stored_block: &mut Option<BlockId>,
    ) -> (Payment, Vec<PaymentEvent>) {
        let (mut payment, mut events) = (self.get_payment(id), Vec::new());
        if let Some(block) =
            stored_block.take_if(|block| self.get_block_status(*block) == BlockStatus::Orphaned)
        {
            events.push(PaymentEvent { id, kind: PaymentEventKind::Reorged, block });
        }
        if let Some(block) = *stored_block {
            let confirmation = self.find_block(block).map(|proven| proven.confirmation);
            payment = self.describe_payment(Payment { confirmation, ..Payment::new_unknown(id) });
        } else if let Some(confirmation) = payment.confirmation {
            let block = *stored_block.insert(confirmation.block.into());
            events.push(PaymentEvent { id, kind: PaymentEventKind::Confirmed, block });
        }
        (payment, events)
    }

    /// Updates the status and the block of `send`.
    pub(in crate::query) fn update_send(&self, send: &mut StoredSend) {
        let mut block = send.get_last_block();
        let block_status = block.map(|block| self.get_block_status(block));
        let (payment, _) = self.track_payment(send.payment.id, &mut block);
        match block_status {
            Some(BlockStatus::OnChain) | None => {}
            Some(BlockStatus::Orphaned) => send.record_orphaning(),
            Some(BlockStatus::Unknown) => return,
        }
        let sent = &mut send.payment;
        sent.status = match payment.status {
            PaymentStatus::Confirmed => SendStatus::Confirmed,
            _ if block_status == Some(BlockStatus::Orphaned) => SendStatus::Orphaned,
            PaymentStatus::Pending => SendStatus::Pending,
            _ if sent.status == SendStatus::Pending && self.is_denied(&payment) => SendStatus::Unknown,
            _ => sent.status,
        };
        (sent.block, send.unchecked_block) = (block, None);
        sent.confirmation_count = payment.confirmation.map(|found| found.confirmation_count);
        sent.is_stable = payment.confirmation.is_some_and(|found| self.is_stable(&found));
        send.is_unreported = sent.is_stable;
    }
}
