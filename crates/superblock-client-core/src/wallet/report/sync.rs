//! The result of a sync.

use std::time::Duration;

use rand::Rng;
use serde::{Serialize, Serializer};
use superblock_chain::BlockReference;
use superblock_wire::{PeerAddress, PublicKey};

use super::NetworkFailure;
use crate::{
    serialize_fields,
    state::{Reorg, SentPayment},
    sync::{Endpoint, ForkReport, PeerOutcome, PeerReport, SyncOutcome, UndecidedReason},
    wallet::{NetworkMonitor, Session, create_generator},
};

/// Returns the delay after a failure for which no sync has chosen one. It is random, so that phones that
/// failed together do not return together.
pub(crate) fn draw_retry_delay() -> Duration {
    Duration::from_millis(create_generator().random_range(1000..4000))
}

/// A tip that this sync verified. A stored tip is never returned without a new verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedTip {
    /// The newest block.
    pub tip: BlockReference,
    /// The Unix time that the miner of `tip` stated.
    pub tip_timestamp: u64,
    /// The block k deep, or a deeper one after a steep fall of the difficulty.
    pub stable_tip: BlockReference,
    /// The tip that this client returned last, or else the last that a result had shown when it opened. After a
    /// reorg, it is the orphaned tip.
    pub previous_tip: Option<BlockReference>,
    /// Set if the chain no longer contains `previous_tip`.
    pub reorg: Option<Reorg>,
}

/// The last verified tip, as the state has it. The network may since have replaced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct StoredTip {
    /// The newest block.
    pub tip: BlockReference,
    /// The Unix time that the miner of `tip` stated.
    pub tip_timestamp: u64,
    /// The time since `tip_timestamp` by this device's clock, or zero if that is in the future.
    pub age: Duration,
}

/// What carried the claims of a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Carrier {
    /// At least one claim came in a datagram.
    Udp,
    /// All came over direct connections.
    Tcp,
    /// All came through the SOCKS5 proxy.
    Proxy,
    /// All were relayed by entries over `ws://` or `wss://`, and no peer could be reached.
    #[serde(rename = "websocket")]
    WebSocket,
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
    pub(crate) fn new(report: &PeerReport, session: &impl Session) -> Self {
        let PeerReport { peer, replica, tip, outcome, fork, sample_count, header_count, .. } = *report;
        let peer = session.get_address(Endpoint { peer, replica }).clone();
        Self { peer, outcome, tip, cause: report.cause.clone(), fork, sample_count, header_count }
    }
}

/// The result of one sync. It serializes to the object that `superblock sync --json` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the report may carry a reorg notice"]
#[non_exhaustive]
pub struct SyncReport {
    /// The verified tip, or why the client cannot decide.
    pub result: Result<VerifiedTip, UndecidedReason>,
    /// After a refusal that a later call can overcome, the time to wait before that call. It is random, except after
    /// [`UndecidedReason::Overloaded`]: this client is then admitted at that time. A confirmation also has it with a verified
    /// tip, if busy peers have deferred its search beyond the timeout.
    pub retry_after: Option<Duration>,
    /// The stored sends that this call checked, and that are not stable. It also has each stable one that this client
    /// has not returned with that block, unless a result had shown it before the client opened.
    pub sends: Vec<SentPayment>,
    /// `None` if no peer answered.
    pub carrier: Option<Carrier>,
    /// The version of the signed list from which the peers were drawn, or 0.
    pub list_version: u64,
    /// Set if no peer answered and the cause is on this device's side.
    pub network_failure: Option<NetworkFailure>,
    /// Set, with the cause, if the state file was corrupt, deleted or restored, or lacks a cancelled send. Unless this client
    /// had read it before, the earlier tip is lost, so a reorg could not be detected.
    pub state_recovery: Option<String>,
    /// Set if the state could not be written. The tip is valid, and the next sync writes again.
    pub save_error: Option<String>,
    /// The peers whose unserved claims caused `silent_higher_claim`, or whose missing addresses caused
    /// `unresolved_name` or `deadline`. Report them to the list's publisher.
    pub stalled_peers: Vec<PeerAddress>,
    /// Whether a majority of the listed monitors was heard, so that the tip has at least their work.
    pub is_attested: bool,
    /// The peers that the monitors' marks left out of the draw.
    pub excluded_peers: Vec<PublicKey>,
    /// The contacted peers.
    pub peers: Vec<PeerSummary>,
    /// The headers downloaded from all peers, duplicates included.
    pub header_count: usize,
    /// The bytes sent to and received from all peers, handshakes included.
    pub byte_count: u64,
    /// The longest sequence of dependent round trips, TCP's connect included.
    pub round_trip_count: usize,
    /// The part of `elapsed` spent waiting for admission by loaded nodes.
    pub queued_duration: Duration,
    /// The duration of the call.
    pub elapsed: Duration,
}

impl SyncReport {
    pub(crate) fn new_undecided(reason: UndecidedReason) -> Self {
        Self {
            retry_after: reason.can_retry().then(draw_retry_delay),
            result: Err(reason),
            sends: Vec::new(),
            carrier: None,
            list_version: 0,
            network_failure: None,
            state_recovery: None,
            save_error: None,
            stalled_peers: Vec::new(),
            is_attested: false,
            excluded_peers: Vec::new(),
            peers: Vec::new(),
            header_count: 0,
            byte_count: 0,
            round_trip_count: 0,
            queued_duration: Duration::ZERO,
            elapsed: Duration::ZERO,
        }
    }

    /// Takes the peers and costs of a sync that ran on `session` for `duration`.
    pub(crate) fn record_outcome(
        &mut self,
        outcome: &SyncOutcome,
        session: &impl Session,
        duration: Duration,
    ) {
        self.is_attested = outcome.is_attested;
        self.excluded_peers = outcome.excluded_peers.iter().map(|peer| session.get_key(*peer)).collect();
        self.excluded_peers.sort_unstable();
        self.header_count = outcome.header_count;
        self.round_trip_count = outcome.round_trip_count;
        self.peers = outcome.peers.iter().map(|peer| PeerSummary::new(peer, session)).collect();
        if let Err(UndecidedReason::SilentHigherClaim { peers, .. }) = &outcome.result {
            let stalled = outcome.peers.iter().filter(|report| peers.contains(&report.peer));
            self.stalled_peers = stalled.map(|report| PeerSummary::new(report, session).peer).collect();
        }
        if let Err(UndecidedReason::UnresolvedName { machines }) = &outcome.result {
            self.stalled_peers =
                machines.iter().map(|machine| session.get_address(*machine).clone()).collect();
        }
        if outcome.result == Err(UndecidedReason::Deadline) && self.count_answered_peers() > 0 {
            self.stalled_peers = session.list_unresolved_addresses();
        }
        match self.count_answered_peers() {
            0 => self.network_failure = session.create_monitor().diagnose_network(duration),
            _ if !outcome.query_entries.is_empty() => self.carrier = Some(Carrier::WebSocket),
            _ if outcome.has_datagram_answer => self.carrier = Some(Carrier::Udp),
            _ => self.carrier = Some(session.get_stream_carrier()),
        }
        // A portal ends a sync by shortening its deadline.
        if self.network_failure == Some(NetworkFailure::CaptivePortal)
            && self.result == Err(UndecidedReason::Deadline)
        {
            self.result = Err(UndecidedReason::NoVerifiableProof { tried_count: self.peers.len() });
        }
    }

    pub(crate) fn set_result(&mut self, result: Result<VerifiedTip, UndecidedReason>) {
        self.retry_after = result.as_ref().is_err_and(UndecidedReason::can_retry).then(draw_retry_delay);
        self.result = result;
    }

    pub(crate) fn discard_result(&mut self, reason: UndecidedReason) {
        self.set_result(Err(reason));
        self.network_failure = None;
        self.stalled_peers.clear();
    }

    /// Returns how many of `peers` claimed a tip or gave a wrong reply.
    pub fn count_answered_peers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.tip.is_some() || peer.outcome == PeerOutcome::WrongReply).count()
    }

    /// Returns why the client cannot decide, in English, with the addresses of `stalled_peers`.
    pub fn describe_refusal(&self) -> Option<String> {
        let reason = self.result.as_ref().err()?;
        if let Some(failure) = self.network_failure {
            return Some(format!("{reason}; {failure}"));
        }
        let addresses: Vec<_> =
            self.stalled_peers.iter().map(|peer| format!("{}:{}", peer.host, peer.port)).collect();
        Some(match addresses.is_empty() {
            true => reason.to_string(),
            false if matches!(reason, UndecidedReason::Deadline | UndecidedReason::UnresolvedName { .. }) => {
                format!("{reason}; unresolved: {}", addresses.join(", "))
            }
            false => format!("{reason}; stalled: {}", addresses.join(", ")),
        })
    }
}

impl Serialize for SyncReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (verified, reason) = (self.result.as_ref().ok(), self.result.as_ref().err());
        serialize_fields!(serializer, {
            status: if verified.is_some() { "verified" } else { "undecided" },
            reason: reason.map(UndecidedReason::get_code),
            message: self.describe_refusal(),
            can_retry: reason.map(UndecidedReason::can_retry),
            retry_after_ms: self.retry_after.map(|delay| delay.as_millis() as u64),
            network_failure: self.network_failure.as_ref().map(NetworkFailure::get_code),
            stalled_peers: self.stalled_peers,
            tip: verified.map(|verified| verified.tip),
            tip_timestamp: verified.map(|verified| verified.tip_timestamp),
            stable_tip: verified.map(|verified| verified.stable_tip),
            previous_tip: verified.and_then(|verified| verified.previous_tip),
            reorg: verified.and_then(|verified| verified.reorg),
            state_recovery: self.state_recovery,
            save_error: self.save_error,
            header_count: self.header_count,
            byte_count: self.byte_count,
            round_trip_count: self.round_trip_count,
            queued_ms: self.queued_duration.as_micros() as f64 / 1000.0,
            elapsed_ms: self.elapsed.as_micros() as f64 / 1000.0,
            asked_peer_count: self.peers.len(),
            answered_peer_count: self.count_answered_peers(),
            carrier: self.carrier,
            list_version: self.list_version,
            is_attested: self.is_attested,
            excluded_peers: self.excluded_peers,
            peers: self.peers,
            sends: self.sends,
        })
    }
}
