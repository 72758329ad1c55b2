//! The results of the calls about payments and blocks.

use serde::{Serialize, Serializer};
use superblock_chain::{BlockReference, Hash};

use super::{BlockId, SyncReport};

/// A transaction that is proved to be in the verified chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The block that contains it.
    pub block: BlockReference,
    /// The Unix time that the miner of `block` stated.
    pub block_timestamp: u64,
    /// The number of blocks from `block` to the tip, both included. It is lower if they show less than
    /// half the usual work.
    pub confirmation_count: u64,
    /// The size of the payment proof, with an equal share of the parts that several payments use.
    pub proof_byte_count: usize,
}

/// The result of [`Client::confirm`](crate::Client::confirm). It serializes to the object that
/// `superblock confirm --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct PaymentReport {
    /// The transaction id.
    pub id: Hash,
    pub(crate) status: PaymentStatus,
    /// If this is `None`, [`Self::get_status`] tells whether the peers lack the payment or failed.
    pub confirmation: Option<Confirmation>,
    /// The peers that were asked for a proof; 0 if the sync was undecided.
    pub asked_peer_count: usize,
    /// The peers that answered before the query ended.
    pub answered_peer_count: usize,
    /// The sync that the confirmation refers to.
    pub sync: SyncReport,
}

/// What a call found out about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// A peer proved it, with at least one confirmation.
    Confirmed,
    /// More than half of the asked peers answered, and most of those on the verified tip denied it. That is no
    /// proof of its absence.
    NotFound,
    /// The sync was undecided, or too few peers on the verified tip answered. Keep what an earlier call found.
    Unknown,
    /// A peer says that its pool has it, which nothing proves. Or its block shows too little work for one
    /// confirmation.
    Pending,
}

impl PaymentReport {
    /// Returns the report without its sync.
    pub fn to_payment(&self) -> Payment {
        let Self { id, confirmation, asked_peer_count, answered_peer_count, .. } = *self;
        Payment { id, status: self.get_status(), confirmation, asked_peer_count, answered_peer_count }
    }

    /// Returns whether the payment is confirmed, pending, not found or unknown.
    pub fn get_status(&self) -> PaymentStatus {
        self.status
    }
}

#[derive(Serialize)]
struct PaymentJson<'a> {
    status: &'static str,
    payment_status: PaymentStatus,
    reason: Option<&'static str>,
    block: Option<BlockReference>,
    block_timestamp: Option<u64>,
    confirmation_count: Option<u64>,
    proof_byte_count: Option<usize>,
    asked_peer_count: usize,
    answered_peer_count: usize,
    payments: [Payment; 1],
    byte_count: u64,
    sync: &'a SyncReport,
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
        let json = PaymentJson {
            status: if self.confirmation.is_some() { "confirmed" } else { "unconfirmed" },
            payment_status,
            reason,
            block: self.confirmation.map(|confirmation| confirmation.block),
            block_timestamp: self.confirmation.map(|confirmation| confirmation.block_timestamp),
            confirmation_count: self.confirmation.map(|confirmation| confirmation.confirmation_count),
            proof_byte_count: self.confirmation.map(|confirmation| confirmation.proof_byte_count),
            asked_peer_count: self.asked_peer_count,
            answered_peer_count: self.answered_peer_count,
            payments: [self.to_payment()],
            byte_count: self.sync.byte_count,
            sync: &self.sync,
        };
        json.serialize(serializer)
    }
}

/// One payment of a call about several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Payment {
    /// The transaction id.
    pub id: Hash,
    /// What the call found out.
    pub status: PaymentStatus,
    /// Set exactly if `status` is [`PaymentStatus::Confirmed`].
    pub confirmation: Option<Confirmation>,
    /// The peers that were selected for it. They are asked in turn, only while it is unproven.
    pub asked_peer_count: usize,
    /// The peers that proved it or had no proof.
    pub answered_peer_count: usize,
}

impl Payment {
    pub(crate) fn new_unknown(id: Hash) -> Self {
        Self {
            id,
            status: PaymentStatus::Unknown,
            confirmation: None,
            asked_peer_count: 0,
            answered_peer_count: 0,
        }
    }
}

#[derive(Serialize)]
struct ListedPaymentJson {
    id: Hash,
    status: PaymentStatus,
    block: Option<BlockReference>,
    block_timestamp: Option<u64>,
    confirmation_count: Option<u64>,
    asked_peer_count: usize,
    answered_peer_count: usize,
}

impl Serialize for Payment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, status, confirmation, asked_peer_count, answered_peer_count } = *self;
        let json = ListedPaymentJson {
            id,
            status,
            block: confirmation.map(|found| found.block),
            block_timestamp: confirmation.map(|found| found.block_timestamp),
            confirmation_count: confirmation.map(|found| found.confirmation_count),
            asked_peer_count,
            answered_peer_count,
        };
        json.serialize(serializer)
    }
}

/// The result of [`Client::confirm_many`](crate::Client::confirm_many).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct PaymentsReport {
    /// One for each id, in order.
    pub payments: Vec<Payment>,
    /// The sync that the payments refer to, with the costs of the whole call.
    pub sync: SyncReport,
}

/// Whether the verified chain contains a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockStatus {
    /// It is proved to contain the block.
    OnChain,
    /// It is proved to have another block at that height.
    Orphaned,
    /// The sync was undecided, its tip is lower, or no peer gave a proof. Keep what an earlier call found.
    Unknown,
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

/// The result of [`Client::check_blocks`](crate::Client::check_blocks).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct BlocksReport {
    /// One for each block, in order.
    pub blocks: Vec<BlockCheck>,
    /// The sync that the blocks refer to, with the costs of the whole call.
    pub sync: SyncReport,
}

/// How a watched payment changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum PaymentEventKind {
    /// It is proved to be in the event's block, for the first time or after a reorg.
    Confirmed,
    /// The event's block, which held it, is orphaned.
    Reorged,
}

impl PaymentEventKind {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Confirmed => "confirmed",
            Self::Reorged => "reorged",
        }
    }
}

/// A change of a watched payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct PaymentEvent {
    /// The transaction id.
    pub id: Hash,
    /// The change.
    pub kind: PaymentEventKind,
    /// The block that the change concerns.
    pub block: BlockId,
}

impl PaymentEvent {
    /// Returns the event whose kind has the code `kind_code`, if there is such a kind.
    #[doc(hidden)]
    pub fn from_code(id: Hash, kind_code: &str, block: BlockId) -> Option<Self> {
        let mut kinds = [PaymentEventKind::Confirmed, PaymentEventKind::Reorged].into_iter();
        kinds.find(|kind| kind.get_code() == kind_code).map(|kind| Self { id, kind, block })
    }
}

/// The result of [`Follower::wait_for_payments`](crate::Follower::wait_for_payments). It serializes to the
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
