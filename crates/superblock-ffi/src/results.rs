//! The results in types that every language has.

use superblock_client::{BlockReference, PaymentReport, PaymentStatus, Phase, Progress, SyncReport};

/// Identifies a block.
#[derive(uniffi::Record)]
pub struct Block {
    /// The hash in lowercase hexadecimal.
    hash: String,
    /// The number of ancestors.
    height: u64,
    /// The cumulative work in decimal. It can exceed 64 bits.
    work: String,
}

impl From<BlockReference> for Block {
    fn from(block: BlockReference) -> Self {
        Self { hash: block.hash.to_string(), height: block.height, work: block.work.to_string() }
    }
}

/// Tells the wallet to confirm again every payment in a block above `common_block`.
#[derive(uniffi::Record)]
pub struct Reorg {
    /// The earlier tip.
    orphaned_tip: Block,
    /// A block that both chains contain, not necessarily the last one.
    common_block: Block,
}

/// A tip that this sync verified.
#[derive(uniffi::Record)]
pub struct VerifiedTip {
    /// The newest block.
    tip: Block,
    /// The Unix time that the miner of `tip` stated.
    tip_timestamp: u64,
    /// The block k deep.
    stable_tip: Block,
    /// The tip that this client returned last, or else the one that was stored when it opened.
    previous_tip: Option<Block>,
    /// Set if the chain no longer contains `previous_tip`.
    reorg: Option<Reorg>,
}

/// Why the client cannot decide.
#[derive(uniffi::Record)]
pub struct Undecided {
    /// The stable, machine-readable reason.
    reason: String,
    /// The reason in English.
    message: String,
    /// Whether a later attempt can help. If not, check the clock first.
    can_retry: bool,
}

/// The result of one sync. Exactly one of `verified` and `undecided` is set.
// An enum would say that by itself, but Python's type checkers cannot see its variants' fields.
#[derive(uniffi::Record)]
pub struct SyncResult {
    /// The verified tip.
    verified: Option<VerifiedTip>,
    /// Why there is none.
    undecided: Option<Undecided>,
    /// Set, with the cause, if the state file was corrupt and has been replaced.
    state_recovery: Option<String>,
    /// Set if the state could not be written. The tip is valid, and the next sync writes again.
    save_error: Option<String>,
    /// The headers downloaded from all peers.
    header_count: u64,
    /// The bytes sent to and received from all peers.
    byte_count: u64,
    /// The duration of the call inside the library.
    elapsed_ms: f64,
}

impl From<SyncReport> for SyncResult {
    fn from(report: SyncReport) -> Self {
        Self {
            verified: report.result.as_ref().ok().map(|verified| VerifiedTip {
                tip: verified.tip.into(),
                tip_timestamp: verified.tip_timestamp,
                stable_tip: verified.stable_tip.into(),
                previous_tip: verified.previous_tip.map(Block::from),
                reorg: verified.reorg.map(|reorg| Reorg {
                    orphaned_tip: reorg.orphaned_tip.into(),
                    common_block: reorg.common_block.into(),
                }),
            }),
            undecided: report.result.as_ref().err().map(|reason| Undecided {
                reason: reason.get_code().to_owned(),
                message: report.describe_refusal().unwrap_or_default(),
                can_retry: reason.can_retry(),
            }),
            state_recovery: report.state_recovery,
            save_error: report.save_error,
            header_count: report.header_count as u64,
            byte_count: report.byte_count,
            elapsed_ms: report.elapsed.as_secs_f64() * 1e3,
        }
    }
}

/// A transaction that is proved to be in the verified chain.
#[derive(uniffi::Record)]
pub struct Confirmation {
    /// The block that contains it.
    block: Block,
    /// The Unix time that the miner of `block` stated.
    block_timestamp: u64,
    /// The number of blocks from `block` to the tip, both included.
    confirmation_count: u64,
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
}

/// The result of `confirm`.
#[derive(uniffi::Record)]
pub struct PaymentResult {
    /// Set if `status` is confirmed.
    confirmation: Option<Confirmation>,
    /// The sync that the confirmation refers to.
    sync: SyncResult,
    /// Whether the payment is confirmed, not found or unknown.
    status: PaymentStatus,
}

impl From<PaymentReport> for PaymentResult {
    fn from(report: PaymentReport) -> Self {
        let confirmation = report.confirmation.map(|confirmation| Confirmation {
            block: confirmation.block.into(),
            block_timestamp: confirmation.block_timestamp,
            confirmation_count: confirmation.confirmation_count,
        });
        Self { confirmation, status: report.get_status(), sync: report.sync.into() }
    }
}

/// The phases of a sync, in order.
#[uniffi::remote(Enum)]
pub enum Phase {
    /// No peer has answered yet.
    Connecting,
    /// Replies are being downloaded and verified.
    Verifying,
    /// Peers are being asked for a payment proof.
    Confirming,
    /// The state is being written.
    Saving,
}

/// A step of a running sync.
#[derive(uniffi::Record)]
pub struct SyncProgress {
    /// The current phase.
    phase: Phase,
    /// The peers that have answered.
    answered_peer_count: u64,
    /// The bytes of their messages.
    received_byte_count: u64,
}

impl From<Progress> for SyncProgress {
    fn from(progress: Progress) -> Self {
        let Progress { phase, answered_peer_count, received_byte_count } = progress;
        Self { phase, answered_peer_count: answered_peer_count as u64, received_byte_count }
    }
}
