//! Why a sync adopts no tip, and why a peer is refuted.

use superblock_chain::Work;
use superblock_proof::ProofError;

use crate::{Endpoint, HEADER_BUDGET};

/// Why a sync adopted no tip.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum UndecidedReason {
    #[error("no peer gave a verifiable proof; {tried_count} tried")]
    NoVerifiableProof { tried_count: usize },
    #[error("only {completed_count} of the {tried_count} peers asked have answered")]
    TooFewPeers { completed_count: usize, tried_count: usize },
    #[error(
        "{} of the peers {}, so the chain with work {work} may not be the heaviest",
        peers.len(),
        describe_unserved_work(*claimed_work)
    )]
    SilentHigherClaim { claimed_work: Work, work: Work, peers: Vec<usize> },
    #[error(
        "two chains fork at height {fork_height} and have similar work after it: {leader_work} and {rival_work}"
    )]
    CloseRace { fork_height: u64, leader_work: Work, rival_work: Work },
    #[error("the best chain offered has work {work}, below the stored chain's {stored_work}")]
    BelowStoredWork { work: Work, stored_work: Work },
    #[error("the best chain offered has work {work}, below the network's minimum_work {minimum_work}")]
    BelowMinimumWork { work: Work, minimum_work: Work },
    #[error("{} of the drawn machines could not be asked, because a lookup gave no usable address", machines.len())]
    UnresolvedName { machines: Vec<Endpoint> },
    #[error(
        "the best chain offered has work {work}, and has not beaten the monitors' tip with work {attested_work}"
    )]
    BelowAttestedWork { work: Work, attested_work: Work },
    #[error("a drawn machine was unheard or unready, and too few monitors were heard")]
    Unattested,
    #[error("the best chain is held only by peers that are still catching up")]
    NoReadyPeer,
    #[error(
        "the best chain's stable block is {age_seconds} s old: the peers are behind or the clock is wrong"
    )]
    StaleChain { age_seconds: u64 },
    #[error("the best chain's stable block is {lead_seconds} s in the future: the clock may be wrong")]
    FutureChain { lead_seconds: u64 },
    #[error("a decision would take more than {HEADER_BUDGET} headers")]
    HeaderBudget,
    #[error("the deadline passed before a tip was verified")]
    Deadline,
    #[error("the process was suspended during the sync, so the peers' claims expired")]
    Suspended,
    #[error("the nodes are overloaded, and admit this call only after its timeout")]
    Overloaded,
}

/// `claimed_work` is 0 if the peers have named only [`KnownTip::UNHEARD`](superblock_wire::KnownTip::UNHEARD), or are of a release
/// without known tips.
fn describe_unserved_work(claimed_work: Work) -> String {
    match claimed_work {
        0 => "had not heard the network's tip from any seed, or were catching up with a release that does not name it".to_owned(),
        _ => format!("claimed up to work {claimed_work} and did not serve it"),
    }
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
            Self::UnresolvedName { .. } => "unresolved_name",
            Self::BelowAttestedWork { .. } => "below_attested_work",
            Self::Unattested => "unattested",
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

/// An authenticated reply that no honest node gives. It refutes all claims of its peer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum WrongReply {
    #[error("{0}")]
    Malformed(String),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("its audit failed: {0}")]
    Audit(ProofError),
    #[error(
        "its audit failed: the block at height {height} has level {level}, but its proof omits only levels below {tag} there"
    )]
    SkippedSuperblock { height: u64, level: u8, tag: u8 },
    #[error("its claim names an ancestor at height {height} that its proof does not have")]
    FalseAncestor { height: u64 },
}
