//! The results of the wallet API and their JSON form.

use std::time::Duration;

use serde::{Serialize, Serializer};
use superblock_chain::BlockReference;
use superblock_wire::PeerAddress;

use crate::{
    io::Session,
    sync::{Endpoint, ForkReport, PeerOutcome, PeerReport, UndecidedReason},
};

/// A tip that this sync verified. A stored tip is never returned without a new verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedTip {
    /// The newest block.
    pub tip: BlockReference,
    /// The Unix time that the miner of `tip` stated.
    pub tip_timestamp: u64,
    /// The block k deep, or a deeper one after a steep fall of the difficulty.
    pub stable_tip: BlockReference,
    /// The tip that this client returned last, or else the one that was stored when it opened.
    pub previous_tip: Option<BlockReference>,
    /// Set if the chain no longer contains `previous_tip`.
    pub reorg: Option<Reorg>,
}

/// Tells the wallet to confirm again every payment in a block above `common_block`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reorg {
    /// The earlier tip.
    pub orphaned_tip: BlockReference,
    /// A block that both chains contain, not necessarily the last one.
    pub common_block: BlockReference,
}

/// One contacted peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PeerSummary {
    /// Its address. For a peer with replicas, that of the one that answered.
    pub peer: PeerAddress,
    /// How its part ended.
    pub outcome: PeerOutcome,
    /// The last tip that it claimed, which may be false.
    pub tip: Option<BlockReference>,
    /// Why it counts as wrong or silent.
    pub cause: Option<String>,
    /// Where its chain leaves the adopted one.
    pub fork: Option<ForkReport>,
    /// The audit samples drawn for its tip.
    pub sample_count: usize,
    /// The headers downloaded from it.
    pub header_count: usize,
}

impl PeerSummary {
    pub(crate) fn new(report: &PeerReport, session: &Session) -> Self {
        let PeerReport { peer, replica, tip, outcome, fork, sample_count, header_count, .. } = *report;
        let peer = session.get_address(Endpoint { peer, replica }).clone();
        Self { peer, outcome, tip, cause: report.cause.clone(), fork, sample_count, header_count }
    }
}

/// The result of one sync. It serializes to the object that `superblock sync --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the report may carry a reorg notice"]
pub struct SyncReport {
    /// The verified tip, or why the client cannot decide.
    pub result: Result<VerifiedTip, UndecidedReason>,
    /// Set, with the cause, if the state file was corrupt and has been replaced. Unless this client
    /// had read it before, the earlier tip is lost, so a reorg could not be detected.
    pub state_recovery: Option<String>,
    /// Set if the state could not be written. The tip is valid, and the next sync writes again.
    pub save_error: Option<String>,
    /// The peers whose unserved claims caused `silent_higher_claim`. Report them to the list's publisher.
    pub stalled_peers: Vec<PeerAddress>,
    /// The contacted peers.
    pub peers: Vec<PeerSummary>,
    /// The headers downloaded from all peers, duplicates included.
    pub header_count: usize,
    /// The bytes sent to and received from all peers, handshakes included.
    pub byte_count: u64,
    /// The longest sequence of dependent round trips, TCP's connect included.
    pub round_trip_count: usize,
    /// The duration of the call.
    pub elapsed: Duration,
}

impl SyncReport {
    /// Returns why the client cannot decide, in English, with the addresses of `stalled_peers`.
    pub fn describe_refusal(&self) -> Option<String> {
        let reason = self.result.as_ref().err()?;
        let addresses: Vec<_> =
            self.stalled_peers.iter().map(|peer| format!("{}:{}", peer.host, peer.port)).collect();
        Some(match addresses.is_empty() {
            true => reason.to_string(),
            false => format!("{reason}; stalled: {}", addresses.join(", ")),
        })
    }
}

#[derive(Serialize)]
struct SyncJson<'a> {
    status: &'static str,
    reason: Option<&'static str>,
    message: Option<String>,
    can_retry: Option<bool>,
    stalled_peers: &'a [PeerAddress],
    tip: Option<BlockReference>,
    tip_timestamp: Option<u64>,
    stable_tip: Option<BlockReference>,
    previous_tip: Option<BlockReference>,
    reorg: Option<Reorg>,
    state_recovery: &'a Option<String>,
    save_error: &'a Option<String>,
    header_count: usize,
    byte_count: u64,
    round_trip_count: usize,
    elapsed_ms: f64,
    peers: &'a [PeerSummary],
}

impl Serialize for SyncReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (verified, reason) = (self.result.as_ref().ok(), self.result.as_ref().err());
        let json = SyncJson {
            status: if verified.is_some() { "verified" } else { "undecided" },
            reason: reason.map(UndecidedReason::get_code),
            message: self.describe_refusal(),
            can_retry: reason.map(UndecidedReason::can_retry),
            stalled_peers: &self.stalled_peers,
            tip: verified.map(|verified| verified.tip),
            tip_timestamp: verified.map(|verified| verified.tip_timestamp),
            stable_tip: verified.map(|verified| verified.stable_tip),
            previous_tip: verified.and_then(|verified| verified.previous_tip),
            reorg: verified.and_then(|verified| verified.reorg),
            state_recovery: &self.state_recovery,
            save_error: &self.save_error,
            header_count: self.header_count,
            byte_count: self.byte_count,
            round_trip_count: self.round_trip_count,
            elapsed_ms: self.elapsed.as_micros() as f64 / 1000.0,
            peers: &self.peers,
        };
        json.serialize(serializer)
    }
}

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
    /// The size of the payment proof.
    pub proof_byte_count: usize,
}

/// The result of [`Client::confirm`](crate::Client::confirm). It serializes to the object that
/// `superblock confirm --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the report may carry a reorg notice"]
pub struct PaymentReport {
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
    /// A peer proved it.
    Confirmed,
    /// More than half of the asked peers answered, and none proved it. That is no proof of its absence.
    NotFound,
    /// The sync was undecided, or too few peers answered. Keep what an earlier call found.
    Unknown,
}

impl PaymentReport {
    pub(crate) fn new_undecided(reason: UndecidedReason) -> Self {
        let sync = SyncReport {
            result: Err(reason),
            state_recovery: None,
            save_error: None,
            stalled_peers: Vec::new(),
            peers: Vec::new(),
            header_count: 0,
            byte_count: 0,
            round_trip_count: 0,
            elapsed: Duration::ZERO,
        };
        Self { confirmation: None, asked_peer_count: 0, answered_peer_count: 0, sync }
    }

    pub(crate) fn discard_result(&mut self, reason: UndecidedReason) {
        (self.sync.result, self.confirmation) = (Err(reason), None);
        self.sync.stalled_peers.clear();
    }

    /// Returns whether the payment is confirmed, not found or unknown.
    pub fn get_status(&self) -> PaymentStatus {
        if self.confirmation.is_some() {
            PaymentStatus::Confirmed
        } else if self.sync.result.is_ok() && 2 * self.answered_peer_count > self.asked_peer_count {
            PaymentStatus::NotFound
        } else {
            PaymentStatus::Unknown
        }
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
    sync: &'a SyncReport,
}

impl Serialize for PaymentReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let payment_status = self.get_status();
        let reason = match (&self.sync.result, payment_status) {
            (_, PaymentStatus::Confirmed) => None,
            (_, PaymentStatus::NotFound) => Some("no_payment_proof"),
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
            sync: &self.sync,
        };
        json.serialize(serializer)
    }
}

/// A step of a running sync. It never carries a tip, because none is verified yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The current phase. A restart begins again at [`Phase::Connecting`].
    pub phase: Phase,
    /// The peers that have answered.
    pub answered_peer_count: usize,
    /// The bytes of their messages.
    pub received_byte_count: u64,
}

/// The phases of a sync, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
