//! What a search says about a payment or a block.

use serde::{Serialize, Serializer};
use superblock_chain::{BlockReference, Hash};

use crate::{serialize_fields, state::BlockId};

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

/// What a call found out about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// A peer proved it, with at least one confirmation.
    Confirmed,
    /// Every asked peer denied it, at least one for the verified tip. That is no proof of its absence.
    NotFound,
    /// The sync was undecided, an asked peer did not answer, or none had the verified tip. Keep what an earlier call found.
    Unknown,
    /// A peer says that its pool has it, which nothing proves. Or its block shows too little work for one
    /// confirmation.
    Pending,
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
    /// The peers that were selected for it. They are asked in turn, until one proves it in a stable block.
    pub asked_peer_count: usize,
    /// The peers that proved it or had no proof.
    pub answered_peer_count: usize,
}

impl Payment {
    pub(super) fn new_unknown(id: Hash) -> Self {
        Self {
            id,
            status: PaymentStatus::Unknown,
            confirmation: None,
            asked_peer_count: 0,
            answered_peer_count: 0,
        }
    }
}

impl Serialize for Payment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, status, confirmation, asked_peer_count, answered_peer_count } = *self;
        serialize_fields!(serializer, {
            id: id,
            status: status,
            block: confirmation.map(|found| found.block),
            block_timestamp: confirmation.map(|found| found.block_timestamp),
            confirmation_count: confirmation.map(|found| found.confirmation_count),
            asked_peer_count: asked_peer_count,
            answered_peer_count: answered_peer_count,
        })
    }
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
