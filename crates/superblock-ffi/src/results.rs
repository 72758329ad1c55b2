//! The results of a sync, in types that every language has.

use superblock_client::{Client, Hash, Phase, Progress, SyncReport};

use crate::{
    common_types::{Block, NetworkFailure, convert_all, convert_delay, convert_duration, get_code},
    error::{WalletError, parse_argument},
    sends::SentPayment,
};

/// Tells the wallet to confirm again every payment in a block above `common_block`. A new client repeats it
/// unless a client that returned it has made another call or been closed.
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
    /// The block k deep, or a deeper one after a steep fall of the difficulty.
    stable_tip: Block,
    /// The tip that this client returned last, or else the last that a result had shown when it opened. After a
    /// reorg, it is the orphaned tip.
    previous_tip: Option<Block>,
    /// Set if the chain no longer contains `previous_tip`.
    reorg: Option<Reorg>,
}

/// The last verified tip, as the state has it. The network may since have replaced it.
#[derive(uniffi::Record)]
pub struct StoredTip {
    /// The newest block.
    tip: Block,
    /// The Unix time that the miner of `tip` stated.
    tip_timestamp: u64,
    /// The time since `tip_timestamp` by this device's clock, or 0 if that is in the future.
    age_ms: u64,
}

impl From<superblock_client::StoredTip> for StoredTip {
    fn from(stored: superblock_client::StoredTip) -> Self {
        Self {
            tip: stored.tip.into(),
            tip_timestamp: stored.tip_timestamp,
            age_ms: convert_delay(stored.age),
        }
    }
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
    /// If so, the time to wait before that attempt. After `overloaded`, this client is admitted at that time.
    #[uniffi(default = None)]
    retry_after_ms: Option<u64>,
    /// The peers whose unserved claims caused `silent_higher_claim`, each as `key@host:port`.
    #[uniffi(default = [])]
    stalled_peers: Vec<String>,
}

/// One peer of a sync.
#[derive(uniffi::Record)]
pub struct PeerSummary {
    /// The peer, as `key@host:port`.
    peer: String,
    /// `agreed`, `behind`, `ahead`, `lighter`, `wrong_reply`, `silent`, `syncing`, `undecided` or a later one.
    outcome: String,
    /// The tip that it claimed, which may be false.
    tip: Option<Block>,
    /// Why it counts as wrong or silent, in English.
    cause: Option<String>,
}

impl From<superblock_client::PeerSummary> for PeerSummary {
    fn from(summary: superblock_client::PeerSummary) -> Self {
        Self {
            peer: summary.peer.to_string(),
            outcome: get_code(&summary.outcome),
            tip: summary.tip.map(Block::from),
            cause: summary.cause,
        }
    }
}

/// The result of one sync. Exactly one of `verified` and `undecided` is set.
// An enum would say that by itself, but Python's type checkers cannot see its variants' fields.
#[derive(uniffi::Record)]
pub struct SyncResult {
    /// The verified tip.
    verified: Option<VerifiedTip>,
    /// Why there is none.
    undecided: Option<Undecided>,
    /// Set, with the cause, if the state file was corrupt, deleted or restored, or lacks a cancelled send.
    state_recovery: Option<String>,
    /// Set if the state could not be written. The tip is valid, and the next sync writes again.
    save_error: Option<String>,
    /// The headers downloaded from all peers.
    header_count: u64,
    /// The bytes sent to and received from all peers.
    byte_count: u64,
    /// The duration of the call inside the library.
    elapsed_ms: f64,
    /// The peers that were asked.
    #[uniffi(default = 0)]
    asked_peer_count: u64,
    /// Those of them that answered.
    #[uniffi(default = 0)]
    answered_peer_count: u64,
    /// Set if the sync is undecided because of the device's network.
    #[uniffi(default = None)]
    network_failure: Option<NetworkFailure>,
    /// Each asked peer's outcome.
    #[uniffi(default = [])]
    peers: Vec<PeerSummary>,
    /// What carried the claims, if any arrived: `udp`, `tcp`, `proxy` or a later one.
    #[uniffi(default = None)]
    carrier: Option<String>,
    /// The version of the signed list from which the peers were drawn, or 0.
    #[uniffi(default = 0)]
    list_version: u64,
    /// The stored sends that this call checked.
    #[uniffi(default = [])]
    sends: Vec<SentPayment>,
    /// Whether a majority of the listed monitors was heard, so that the tip has at least their work.
    #[uniffi(default = false)]
    is_attested: bool,
    /// The keys of the peers that the monitors' marks left out of the draw.
    #[uniffi(default = [])]
    excluded_peers: Vec<String>,
    /// The part of `elapsed_ms` spent waiting for admission by loaded nodes.
    #[uniffi(default = 0.0)]
    queued_ms: f64,
}

impl SyncResult {
    /// Returns its notices to `client`, and the ids of its sends to the caller.
    pub(crate) fn restore_notices(self, client: &Client) -> Result<Vec<Hash>, WalletError> {
        let send_ids: Vec<_> =
            self.sends.iter().map(|send| parse_argument("sends", &send.id)).collect::<Result<_, _>>()?;
        let reorg = match self.verified.and_then(|verified| verified.reorg) {
            Some(reorg) => Some(superblock_client::Reorg {
                orphaned_tip: reorg.orphaned_tip.parse("orphaned_tip")?,
                common_block: reorg.common_block.parse("common_block")?,
            }),
            None => None,
        };
        client.restore_notices(reorg, &send_ids, self.state_recovery);
        Ok(send_ids)
    }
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
                retry_after_ms: report.retry_after.map(convert_delay),
                stalled_peers: report.stalled_peers.iter().map(ToString::to_string).collect(),
            }),
            asked_peer_count: report.peers.len() as u64,
            answered_peer_count: report.count_answered_peers() as u64,
            network_failure: report.network_failure.map(Into::into),
            state_recovery: report.state_recovery,
            save_error: report.save_error,
            header_count: report.header_count as u64,
            byte_count: report.byte_count,
            elapsed_ms: convert_duration(report.elapsed),
            queued_ms: convert_duration(report.queued_duration),
            peers: convert_all(report.peers),
            carrier: report.carrier.as_ref().map(get_code),
            list_version: report.list_version,
            sends: convert_all(report.sends),
            is_attested: report.is_attested,
            excluded_peers: report.excluded_peers.iter().map(ToString::to_string).collect(),
        }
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
    /// The likely cause, while no peer has answered for 5 s.
    #[uniffi(default = None)]
    network_failure: Option<NetworkFailure>,
    /// Set when loaded nodes have told the call to wait for so long.
    #[uniffi(default = None)]
    expected_wait_ms: Option<u64>,
}

impl From<Progress> for SyncProgress {
    fn from(progress: Progress) -> Self {
        let Progress { phase, answered_peer_count, received_byte_count, network_failure, expected_wait } =
            progress;
        Self {
            phase,
            answered_peer_count: answered_peer_count as u64,
            received_byte_count,
            network_failure: network_failure.map(Into::into),
            expected_wait_ms: expected_wait.map(convert_delay),
        }
    }
}
