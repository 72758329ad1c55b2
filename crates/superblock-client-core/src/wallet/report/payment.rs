//! The results of the calls about payments and blocks.

use serde::{Serialize, Serializer};
use superblock_chain::Hash;

use super::sync::SyncReport;
use crate::{
    query::{BlockStatus, Confirmation, Payment, PaymentEvent, PaymentStatus},
    serialize_fields,
    state::BlockId,
};

/// The result of [`Wallet::confirm`](crate::wallet::Wallet::confirm). It serializes to the object that
/// `superblock confirm --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct PaymentReport {
    /// The transaction id.
    pub id: Hash,
    payment: Payment,
    /// If this is `None`, [`Self::get_status`] tells whether the peers lack the payment or failed.
    pub confirmation: Option<Confirmation>,
    /// The peers that were asked for a proof; 0 if the sync was undecided.
    pub asked_peer_count: usize,
    /// The peers that answered before the query ended.
    pub answered_peer_count: usize,
    /// The sync that the confirmation refers to.
    pub sync: SyncReport,
}

impl PaymentReport {
    pub(crate) fn new(payment: Payment, sync: SyncReport) -> Self {
        let Payment { id, confirmation, asked_peer_count, answered_peer_count, .. } = payment;
        Self { id, payment, confirmation, asked_peer_count, answered_peer_count, sync }
    }

    /// Returns the report without its sync.
    pub fn to_payment(&self) -> Payment {
        self.payment
    }

    /// Returns whether the payment is confirmed, pending, not found or unknown.
    pub fn get_status(&self) -> PaymentStatus {
        self.payment.status
    }
}

impl Serialize for PaymentReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let payment_status = self.get_status();
        let reason = match (&self.sync.result, payment_status) {
            (_, PaymentStatus::Confirmed) => None,
            (_, PaymentStatus::NotFound | PaymentStatus::Pending) => Some("no_payment_proof"),
            (Ok(_), PaymentStatus::Unknown) => Some("too_few_payment_answers"),
            (Err(reason), PaymentStatus::Unknown) => Some(reason.get_code()),
        };
        serialize_fields!(serializer, {
            status: if self.confirmation.is_some() { "confirmed" } else { "unconfirmed" },
            payment_status: payment_status,
            reason: reason,
            block: self.confirmation.map(|confirmation| confirmation.block),
            block_timestamp: self.confirmation.map(|confirmation| confirmation.block_timestamp),
            confirmation_count: self.confirmation.map(|confirmation| confirmation.confirmation_count),
            proof_byte_count: self.confirmation.map(|confirmation| confirmation.proof_byte_count),
            asked_peer_count: self.asked_peer_count,
            answered_peer_count: self.answered_peer_count,
            payments: [self.to_payment()],
            byte_count: self.sync.byte_count,
            sync: self.sync,
        })
    }
}

/// The result of [`Wallet::confirm_many`](crate::wallet::Wallet::confirm_many).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct PaymentsReport {
    /// One for each id, in order.
    pub payments: Vec<Payment>,
    /// The sync that the payments refer to, with the costs of the whole call.
    pub sync: SyncReport,
}

/// One checked block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct BlockCheck {
    /// The block, as given.
    pub block: BlockId,
    /// What the call found out.
    pub status: BlockStatus,
    /// As in [`Confirmation`]. Set exactly if `status` is [`BlockStatus::OnChain`].
    pub confirmation_count: Option<u64>,
}

/// The result of [`Wallet::check_blocks`](crate::wallet::Wallet::check_blocks).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct BlocksReport {
    /// One for each block, in order.
    pub blocks: Vec<BlockCheck>,
    /// The sync that the blocks refer to, with the costs of the whole call.
    pub sync: SyncReport,
}

/// The result of [`Follower::wait_for_payments`](crate::wallet::Follower::wait_for_payments). It serializes to the
/// object of `sync` with two more fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use = "the update may carry a reorg notice"]
#[non_exhaustive]
pub struct FollowUpdate {
    /// The sync, with the costs of the payments.
    #[serde(flatten)]
    pub sync: SyncReport,
    /// Every watched payment, ordered by id.
    pub payments: Vec<Payment>,
    /// The changes since the last update. A payment's reorg precedes its new confirmation.
    pub events: Vec<PaymentEvent>,
}
