//! The result of one sync.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Level, Work};
use superblock_proof::{Proof, Score};

/// What a client keeps between syncs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChain {
    /// The proof of the last adopted tip.
    pub proof: Proof,
    /// No later sync adopts less work. This is the tip's work, less any part that neither
    /// superblocks nor an audit have shown.
    pub shown_work: Work,
}

/// What became of the stored tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredTipRelation {
    /// The adopted chain contains it.
    Extended,
    /// The adopted chain does not contain it.
    Reorged {
        /// A block that both chains contain, not necessarily the last one.
        common_block: BlockReference,
    },
}

/// A verified chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdoptedChain {
    /// The state to store.
    pub chain: StoredChain,
    /// The tip.
    pub tip: BlockReference,
    /// The block k deep.
    pub stable_tip: BlockReference,
    /// `None` if the sync had no stored chain.
    pub stored_tip_relation: Option<StoredTipRelation>,
}

/// Why a sync adopted no tip.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum UndecidedReason {
    #[error("no peer gave a verifiable proof; {tried_count} tried")]
    NoVerifiableProof { tried_count: usize },
    #[error("only {completed_count} of the {tried_count} peers tried completed the sync")]
    TooFewPeers { completed_count: usize, tried_count: usize },
    #[error(
        "a peer claimed work {claimed_work}, at least the best verified chain's {work}, and then stopped answering"
    )]
    SilentHigherClaim { claimed_work: Work, work: Work },
    #[error(
        "two chains fork at height {fork_height} and have similar work after it: {leader_work} and {rival_work}"
    )]
    CloseRace { fork_height: u64, leader_work: Work, rival_work: Work },
    #[error("the best chain offered has work {work}, below the stored chain's {stored_work}")]
    BelowStoredWork { work: Work, stored_work: Work },
    #[error("the best chain offered has work {work}, below the network's minimum_work {minimum_work}")]
    BelowMinimumWork { work: Work, minimum_work: Work },
    #[error("the best chain is held only by peers that are still catching up")]
    NoReadyPeer,
    #[error(
        "the best chain's stable block is {age_seconds} s old: the peers are behind or the clock is wrong"
    )]
    StaleChain { age_seconds: u64 },
    #[error("the best chain's stable block is {lead_seconds} s in the future: the clock may be wrong")]
    FutureChain { lead_seconds: u64 },
    #[error("a decision would take more than {} headers", super::HEADER_BUDGET)]
    HeaderBudget,
    #[error("the deadline passed before a tip was verified")]
    Deadline,
    #[error("the process was suspended during the sync, so the peers' claims expired")]
    Suspended,
    #[error("the peers are overloaded: none admitted the sync")]
    Overloaded,
}

impl UndecidedReason {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::NoVerifiableProof { .. } => "no_verifiable_proof",
            Self::TooFewPeers { .. } => "too_few_peers",
            Self::SilentHigherClaim { .. } => "silent_higher_claim",
            Self::CloseRace { .. } => "close_race",
            Self::BelowStoredWork { .. } => "below_stored_work",
            Self::BelowMinimumWork { .. } => "below_minimum_work",
            Self::NoReadyPeer => "no_ready_peer",
            Self::StaleChain { .. } => "stale_chain",
            Self::FutureChain { .. } => "future_chain",
            Self::HeaderBudget => "header_budget",
            Self::Deadline => "deadline",
            Self::Suspended => "suspended",
            Self::Overloaded => "overloaded",
        }
    }

    /// Returns whether other peers or a later attempt can help. If not, check the clock first.
    pub fn can_retry(&self) -> bool {
        !matches!(self, Self::StaleChain { .. } | Self::FutureChain { .. })
    }
}

/// How one peer's part in a sync ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerOutcome {
    /// It claimed the adopted tip.
    Agreed,
    /// It claimed an ancestor of the adopted tip.
    Behind,
    /// It claimed another branch, with no more work than the adopted tip.
    Lighter,
    /// It gave a reply that no honest node gives.
    WrongReply,
    /// It was unreachable or stopped answering.
    Silent,
    /// It was still catching up.
    Syncing,
    /// The sync adopted no tip, and the peer was not at fault.
    Undecided,
}

/// How a peer's chain compares with the adopted one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ForkReport {
    /// The last header of the adopted proof that is known to be on the peer's chain.
    pub fork_point: BlockReference,
    /// The lowest level of which the adopted proof has every superblock after the fork point.
    pub fork_level: Level,
    /// The adopted chain's best argument after the fork point.
    pub adopted_score: Score,
    /// The peer's best argument, if it was requested and verified.
    pub peer_score: Option<Score>,
}

/// One contacted peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerReport {
    /// The index in the caller's candidate list.
    pub peer: usize,
    /// The last tip that it claimed.
    pub tip: Option<BlockReference>,
    /// How its part ended.
    pub outcome: PeerOutcome,
    /// The cause, for [`PeerOutcome::WrongReply`] and [`PeerOutcome::Silent`].
    pub cause: Option<String>,
    /// Set if its tip differs from the adopted one and their fork point was located.
    pub fork: Option<ForkReport>,
    /// The audit samples drawn for its tip.
    pub sample_count: usize,
    /// The headers downloaded from it.
    pub header_count: usize,
}

/// The result of one sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncOutcome {
    /// The verified chain, or why there is none.
    pub result: Result<AdoptedChain, UndecidedReason>,
    /// The contacted peers, in candidate order.
    pub peers: Vec<PeerReport>,
    /// The headers downloaded from all peers, duplicates included.
    pub header_count: usize,
    /// The length of the longest sequence of dependent round trips, TCP's connect included.
    pub round_trip_count: usize,
}
