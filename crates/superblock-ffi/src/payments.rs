//! The results of confirming and checking blocks.

use superblock_client::{BlockStatus, BlocksReport, PaymentReport, PaymentStatus, PaymentsReport};

use crate::{
    common_types::{Block, BlockId, convert_all},
    results::SyncResult,
};

/// A transaction that is proved to be in the verified chain.
#[derive(uniffi::Record)]
pub struct Confirmation {
    /// The block that contains it.
    block: Block,
    /// The Unix time that the miner of `block` stated.
    block_timestamp: u64,
    /// The number of blocks from `block` to the tip, both included. It is lower if they show less than
    /// half the usual work.
    confirmation_count: u64,
}

impl From<superblock_client::Confirmation> for Confirmation {
    fn from(confirmation: superblock_client::Confirmation) -> Self {
        Self {
            block: confirmation.block.into(),
            block_timestamp: confirmation.block_timestamp,
            confirmation_count: confirmation.confirmation_count,
        }
    }
}

/// What a call found out about a payment.
#[uniffi::remote(Enum)]
pub enum PaymentStatus {
    /// A peer proved it.
    Confirmed,
    /// Most peers answered, and none proved it. That is no proof of its absence.
    NotFound,
    /// The sync was undecided, or too few peers answered. Keep what an earlier call found.
    Unknown,
    /// A peer says that its pool has it, which nothing proves. Or its block shows too little work for one
    /// confirmation.
    Pending,
}

/// The result of `confirm`.
#[derive(uniffi::Record)]
pub struct PaymentResult {
    /// Set if `status` is confirmed.
    confirmation: Option<Confirmation>,
    /// The sync that the confirmation refers to.
    pub(crate) sync: SyncResult,
    /// Whether the payment is confirmed, pending, not found or unknown.
    status: PaymentStatus,
}

impl From<PaymentReport> for PaymentResult {
    fn from(report: PaymentReport) -> Self {
        let status = report.get_status();
        Self { confirmation: report.confirmation.map(Into::into), status, sync: report.sync.into() }
    }
}

/// One of several payments.
#[derive(uniffi::Record)]
pub struct Payment {
    /// The transaction id.
    id: String,
    /// Whether the payment is confirmed, pending, not found or unknown.
    status: PaymentStatus,
    /// Set if `status` is confirmed.
    confirmation: Option<Confirmation>,
    /// The peers that were selected for it. They are asked in turn, only while it is unproven.
    asked_peer_count: u64,
    /// Those of them that answered.
    answered_peer_count: u64,
}

impl From<superblock_client::Payment> for Payment {
    fn from(payment: superblock_client::Payment) -> Self {
        Self {
            id: payment.id.to_string(),
            status: payment.status,
            confirmation: payment.confirmation.map(Into::into),
            asked_peer_count: payment.asked_peer_count as u64,
            answered_peer_count: payment.answered_peer_count as u64,
        }
    }
}

/// The result of `confirm_many`.
#[derive(uniffi::Record)]
pub struct PaymentsResult {
    /// In the order of the ids.
    payments: Vec<Payment>,
    /// The sync that they refer to, with the whole call's bytes.
    pub(crate) sync: SyncResult,
}

impl From<PaymentsReport> for PaymentsResult {
    fn from(report: PaymentsReport) -> Self {
        Self { payments: convert_all(report.payments), sync: report.sync.into() }
    }
}

/// What a call found out about a block.
#[uniffi::remote(Enum)]
pub enum BlockStatus {
    /// The verified chain contains it.
    OnChain,
    /// The verified chain does not contain it. Confirm its payments again.
    Orphaned,
    /// The sync was undecided, its tip is lower, or no peer gave a proof. Keep what an earlier call found.
    Unknown,
}

/// One checked block.
#[derive(uniffi::Record)]
pub struct BlockCheck {
    /// The block that was asked about.
    block: BlockId,
    /// Whether it is on the chain, orphaned or unknown.
    status: BlockStatus,
    /// Set if it is on the chain.
    confirmation_count: Option<u64>,
}

/// The result of `check_blocks`.
#[derive(uniffi::Record)]
pub struct BlocksResult {
    /// In the order of the arguments.
    blocks: Vec<BlockCheck>,
    /// The sync that they refer to, with the whole call's bytes.
    pub(crate) sync: SyncResult,
}

impl From<BlocksReport> for BlocksResult {
    fn from(report: BlocksReport) -> Self {
        let blocks = report.blocks.into_iter().map(|check| BlockCheck {
            block: check.block.into(),
            status: check.status,
            confirmation_count: check.confirmation_count,
        });
        Self { blocks: blocks.collect(), sync: report.sync.into() }
    }
}
