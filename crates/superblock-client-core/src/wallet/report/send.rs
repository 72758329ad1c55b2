//! The result of sending a transaction.

use std::time::Duration;

use serde::{Serialize, Serializer};
use superblock_chain::Hash;
use superblock_wire::{PeerAddress, SendRefusal};

use super::NetworkFailure;
use crate::{serialize_fields, state::SendStatus, sync::UndecidedReason};

/// One peer's refusal of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Refusal {
    /// The peer.
    pub peer: PeerAddress,
    /// The reason that it stated.
    pub reason: SendRefusal,
}

/// The result of [`Wallet::send`](crate::wallet::Wallet::send). It serializes to the object that
/// `superblock send --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "no peer may have accepted the transaction"]
#[non_exhaustive]
pub struct SendReport {
    /// The transaction id.
    pub id: Hash,
    /// The transaction's status after this attempt and all stored ones. It is confirmed if the last sync proved that.
    pub status: SendStatus,
    /// Whether it is withdrawn. It is then not stored, and is not transmitted until `resume_send`.
    pub is_withdrawn: bool,
    /// [`UndecidedReason::Overloaded`] if no peer accepted it because the nodes admit the call only after its timeout.
    pub reason: Option<UndecidedReason>,
    /// If no peer accepted it and it is not withdrawn, the time to wait before the next call.
    pub retry_after: Option<Duration>,
    /// Set, with the cause, if the state file was corrupt, deleted or restored, or lacks a cancelled send.
    pub state_recovery: Option<String>,
    /// Set if the state could not be written. `status` is valid, but the transaction may be unsent and unstored,
    /// so send the same bytes again.
    pub save_error: Option<String>,
    /// The peers that were contacted.
    pub asked_peer_count: usize,
    /// The peers that stated that they have it. Even with 0, it can have reached one.
    pub accepted_peer_count: usize,
    /// The peers that refused it.
    pub refusals: Vec<Refusal>,
    /// Set if no peer answered and the cause is on this device's side.
    pub network_failure: Option<NetworkFailure>,
    /// The bytes sent to and received from all peers, handshakes included.
    pub byte_count: u64,
    /// The part of `elapsed` spent waiting for admission by loaded nodes.
    pub queued_duration: Duration,
    /// The duration of the call.
    pub elapsed: Duration,
}

impl SendReport {
    /// Returns the report of an attempt that has contacted no peer.
    pub(crate) fn new(id: Hash) -> Self {
        Self {
            id,
            status: SendStatus::Unknown,
            is_withdrawn: false,
            reason: None,
            retry_after: None,
            state_recovery: None,
            save_error: None,
            asked_peer_count: 0,
            accepted_peer_count: 0,
            refusals: Vec::new(),
            network_failure: None,
            byte_count: 0,
            queued_duration: Duration::ZERO,
            elapsed: Duration::ZERO,
        }
    }
}

impl Serialize for Refusal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields!(serializer, { peer: self.peer, reason: self.reason.get_code(), message: self.reason.to_string(), })
    }
}

impl Serialize for SendReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields!(serializer, {
            status: match self.status {
                _ if self.accepted_peer_count > 0 => "accepted",
                SendStatus::NotSent => "not_accepted",
                _ => "unknown",
            },
            payment_status: self.status,
            is_withdrawn: self.is_withdrawn,
            reason: self.reason.as_ref().map(UndecidedReason::get_code),
            retry_after_ms: self.retry_after.map(|delay| delay.as_millis() as u64),
            state_recovery: self.state_recovery,
            save_error: self.save_error,
            id: self.id,
            accepted_peer_count: self.accepted_peer_count,
            asked_peer_count: self.asked_peer_count,
            refusals: self.refusals,
            network_failure: self.network_failure.as_ref().map(NetworkFailure::get_code),
            byte_count: self.byte_count,
            queued_ms: self.queued_duration.as_micros() as f64 / 1000.0,
            elapsed_ms: self.elapsed.as_micros() as f64 / 1000.0,
        })
    }
}
