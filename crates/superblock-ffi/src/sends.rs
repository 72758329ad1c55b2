//! The results of sending.

use std::time::Duration;

use superblock_client::{SendReport, SendStatus};

use crate::{
    common_types::{BlockId, NetworkFailure, convert_delay, convert_duration},
    watchdog::STALL_MESSAGE,
};

/// A peer's refusal of a transaction.
#[derive(uniffi::Record)]
pub struct Refusal {
    /// The peer, as `key@host:port`.
    peer: String,
    /// The stable, machine-readable reason.
    reason: String,
    /// The reason in English.
    message: String,
}

/// What the wallet knows about a transaction that the app gave to `send`.
#[uniffi::remote(Enum)]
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
#[derive(uniffi::Record)]
pub struct SentPayment {
    /// The transaction id.
    pub(crate) id: String,
    /// The last status that a call found.
    status: SendStatus,
    /// The block that is proved to contain it.
    block: Option<BlockId>,
    /// Set if `status` is confirmed.
    confirmation_count: Option<u64>,
    /// Whether `block` is at or below the stable tip, with at least k confirmations. The count then stops growing.
    is_stable: bool,
    /// The number of times that the wallet has tried to send it.
    attempt_count: u32,
}

impl From<superblock_client::SentPayment> for SentPayment {
    fn from(payment: superblock_client::SentPayment) -> Self {
        Self {
            id: payment.id.to_string(),
            status: payment.status,
            block: payment.block.map(Into::into),
            confirmation_count: payment.confirmation_count,
            is_stable: payment.is_stable,
            attempt_count: payment.attempt_count,
        }
    }
}

/// The result of `send`.
#[derive(uniffi::Record)]
pub struct SendResult {
    /// The transaction id.
    id: String,
    /// The peers that were asked.
    asked_peer_count: u64,
    /// The peers that claim to have queued the transaction.
    accepted_peer_count: u64,
    /// The peers that refused it.
    refusals: Vec<Refusal>,
    /// Why no peer was reached, if that is known.
    network_failure: Option<NetworkFailure>,
    /// The bytes sent to and received from all peers.
    byte_count: u64,
    /// The duration of the call inside the library.
    elapsed_ms: f64,
    /// The transaction's status after this attempt and all stored ones.
    pub(crate) status: SendStatus,
    /// If no peer accepted it and it is not withdrawn, the time to wait before the next call.
    #[uniffi(default = None)]
    retry_after_ms: Option<u64>,
    /// Set, with the cause, if the state file was corrupt, deleted or restored, or lacks a cancelled send.
    #[uniffi(default = None)]
    pub(crate) state_recovery: Option<String>,
    /// Set if the state could not be written. `status` is valid, but the transaction may be unsent and unstored,
    /// so send the same bytes again.
    #[uniffi(default = None)]
    pub(crate) save_error: Option<String>,
    /// Whether it is withdrawn. It is then not stored, and is not transmitted until `resume_send`.
    #[uniffi(default = false)]
    is_withdrawn: bool,
    /// `overloaded` if no peer accepted it because the nodes admit the call only after its timeout.
    #[uniffi(default = None)]
    reason: Option<String>,
    /// The part of `elapsed_ms` spent waiting for admission by loaded nodes.
    #[uniffi(default = 0.0)]
    queued_ms: f64,
}

impl SendResult {
    /// Returns the result of a send that continues during a stall of the state file.
    pub(crate) fn new_stalled(id: String, elapsed: Duration) -> Self {
        Self {
            id,
            asked_peer_count: 0,
            accepted_peer_count: 0,
            refusals: Vec::new(),
            network_failure: None,
            byte_count: 0,
            elapsed_ms: convert_duration(elapsed),
            status: SendStatus::Unknown,
            retry_after_ms: Some(1000),
            state_recovery: None,
            save_error: Some(STALL_MESSAGE.to_owned()),
            is_withdrawn: false,
            reason: None,
            queued_ms: 0.0,
        }
    }
}

impl From<SendReport> for SendResult {
    fn from(report: SendReport) -> Self {
        let refusals = report.refusals.iter().map(|refusal| Refusal {
            peer: refusal.peer.to_string(),
            reason: refusal.reason.get_code().to_owned(),
            message: refusal.reason.to_string(),
        });
        Self {
            id: report.id.to_string(),
            asked_peer_count: report.asked_peer_count as u64,
            accepted_peer_count: report.accepted_peer_count as u64,
            refusals: refusals.collect(),
            network_failure: report.network_failure.map(Into::into),
            byte_count: report.byte_count,
            elapsed_ms: convert_duration(report.elapsed),
            status: report.status,
            retry_after_ms: report.retry_after.map(convert_delay),
            state_recovery: report.state_recovery,
            save_error: report.save_error,
            is_withdrawn: report.is_withdrawn,
            reason: report.reason.map(|reason| reason.get_code().to_owned()),
            queued_ms: convert_duration(report.queued_duration),
        }
    }
}
