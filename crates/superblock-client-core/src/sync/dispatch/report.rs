//! The result of one sync, with an account of each peer's part in it.

use std::{ops::RangeInclusive, time::Duration};

use rand::Rng;
use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Level};
use superblock_proof::{Proof, Score, compute_score};
use superblock_verifier::{
    ClaimRecord, Endpoint, Evidence, PeerIndex, UndecidedReason, VerifiedChain, Window,
};
use superblock_wire::SigningKey;

use super::state::SyncState;
use crate::sync::plan::Plan;

/// The connects that a closed port refuses within the timeout of one round.
const TIMEOUT_FAILURE_COUNT: u32 = 20;
/// More bytes than this, on connections that then failed, are a flood.
const FLOOD_BYTE_COUNT: u32 = 8192;
/// The range of [`SyncOutcome::retry_after`].
const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(16);

/// How one peer's part in a sync ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerOutcome {
    /// It claimed the adopted tip.
    Agreed,
    /// It claimed an ancestor of the adopted tip.
    Behind,
    /// It claimed a descendant of the adopted tip, which did not arrive in time.
    Ahead,
    /// It claimed another branch, with no more work than the adopted tip.
    Lighter,
    /// It gave a reply that no honest node gives.
    WrongReply,
    /// It was unreachable, or did not serve its claim.
    Silent,
    /// It was still catching up.
    Syncing,
    /// The sync adopted no tip, and the peer was not at fault.
    Undecided,
}

/// Why later syncs may skip a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerFault {
    /// It did not answer within its window, in a sync that verified a tip.
    Silence,
    /// It gave a reply that no honest node gives.
    WrongReply,
    /// It did not serve its claim within the timeout.
    Stall,
    /// It sent many bytes that answered no request.
    Flood,
    /// It met its timeouts, but held up the sync for seconds, or until the deadline.
    Delay,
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
    /// The peer's best argument, if its headers were downloaded.
    pub peer_score: Option<Score>,
}

/// One asked peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerReport {
    /// The index among the candidates.
    pub peer: usize,
    /// The machine that gave its last claim.
    pub replica: usize,
    /// The heaviest tip that it claimed.
    pub tip: Option<BlockReference>,
    /// How its part ended.
    pub outcome: PeerOutcome,
    /// The cause, for [`PeerOutcome::WrongReply`] and [`PeerOutcome::Silent`].
    pub cause: Option<String>,
    /// Whether supporters overruled a claim that it did not serve.
    pub is_overruled: bool,
    /// Set if it is to be remembered.
    pub fault: Option<PeerFault>,
    /// Set if its tip differs from the adopted one and their fork point was located.
    pub fork: Option<ForkReport>,
    /// The audit samples drawn for its tip.
    pub sample_count: usize,
    /// The headers downloaded from it.
    pub header_count: usize,
    /// The key of its signed claims, if it stated one over Noise.
    pub signing_key: Option<SigningKey>,
    /// The version of its signed list, or 0.
    pub list_version: u64,
}

/// The result of one sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncOutcome {
    /// The verified chain, or why there is none.
    pub result: Result<VerifiedChain, UndecidedReason>,
    /// The asked peers, and the undrawn nodes that have proved a heavier tip, in candidate order.
    pub peers: Vec<PeerReport>,
    /// Whether a majority of the listed monitors gave a ready attestation.
    pub is_attested: bool,
    /// The indexes of the candidates that their marks left out of the draw.
    pub excluded_peers: Vec<usize>,
    /// The headers downloaded from all peers, duplicates included.
    pub header_count: usize,
    /// The length of the longest sequence of dependent round trips, TCP's connect included.
    pub round_trip_count: usize,
    /// The time spent waiting for admission.
    pub queued_duration: Duration,
    /// Whether any claim came in a datagram.
    pub has_datagram_answer: bool,
    /// After a refusal that a later sync can overcome, the time to wait before that sync. It is random, unless the client has a ticket.
    pub retry_after: Option<Duration>,
    /// A machine that has admitted the sync.
    pub entry: Option<Endpoint>,
    /// If the sync has reached only WebSocket entries, the machines that replace the peers for its queries.
    pub query_entries: Vec<Endpoint>,
}

pub(super) fn build_outcome(
    state: &mut SyncState,
    result: Result<VerifiedChain, UndecidedReason>,
    due_time: Option<Duration>,
) -> SyncOutcome {
    let entry = state.list_entries().next();
    let asked = state.evidence().list_participants().filter(|(_, peer)| peer.is_asked);
    let peers = state.evidence().peers();
    SyncOutcome {
        is_attested: state.evidence().is_attested(),
        excluded_peers: (0..peers.len()).filter(|index| peers[*index].is_excluded).collect(),
        peers: asked.map(|(index, _)| build_peer_report(state, index, result.as_ref().ok())).collect(),
        retry_after: match &result {
            Err(UndecidedReason::Overloaded) => {
                due_time.map(|time| time.saturating_sub(state.clock().elapsed()))
            }
            Err(reason) if reason.can_retry() => Some(state.generator.random_range(RETRY_DELAYS)),
            _ => None,
        },
        entry,
        query_entries: match state.reaches_only_websockets() {
            true => state.entries.list_query_entries(&state.table),
            false => Vec::new(),
        },
        queued_duration: Duration::ZERO,
        result,
        header_count: state.evidence().count_headers(),
        round_trip_count: state.table.round_trip_count(),
        has_datagram_answer: state.has_datagram_answer(),
    }
}

impl SyncState {
    /// Returns the reason for a sync whose time or budget has run out.
    ///
    /// With load, a local failure, an outage, no budget or only recent requests, a slow peer may be honest. It then names only the
    /// peers that have timed out, have failed as many connects as in a timeout, have given only tickets, or have named a known tip.
    pub(in crate::sync) fn explain_deadline(&self, plan: &Plan) -> UndecidedReason {
        let (mut reason, evidence) =
            (plan.explain_deadline(self.evidence(), self.clock().elapsed()), self.evidence());
        let UndecidedReason::SilentHigherClaim { peers, .. } = &mut reason else { return reason };
        let timeout = evidence.policy().request_timeout;
        let answer_count = evidence.list_drawn_peers().filter(|(_, peer)| peer.has_answered()).count();
        let minimum_delay = match 2 * peers.len() > answer_count {
            // One near machine sets the expected round trip, so all distant ones seem slow.
            true => timeout,
            false => timeout.min(self.options.deadline.saturating_sub(timeout) / 4),
        };
        let mut machines = peers
            .iter()
            .flat_map(|peer| self.list_machines(PeerIndex(*peer)))
            .map(|endpoint| self.get_machine(endpoint));
        let has_held_requests = machines.all(|machine| machine.longest_delay < minimum_delay)
            || self.is_loaded()
            || self.table.is_over_budget()
            || self.table.has_local_failure()
            || self.verifier.timeouts().has_unconfirmed_link();
        if !has_held_requests {
            return reason;
        }
        peers.retain(|&index| {
            let (peer, entries) = (PeerIndex(index), self.table.entries().values());
            let failure_counts =
                entries.filter(|entry| entry.endpoint.peer == index).map(|entry| entry.remote_failure_count);
            evidence.list_peer_claims(peer).any(|claim| {
                evidence.has_expired(claim) || (self.has_lasting_wait(claim) && self.is_disputed(claim.tip))
            }) || failure_counts.sum::<u32>() >= TIMEOUT_FAILURE_COUNT
                || plan.known_tip_peers.contains(&peer)
        });
        if peers.is_empty() { UndecidedReason::Deadline } else { reason }
    }
}

/// Unless a quorum has answered, silence and delay may be the fault of the phone's own network.
fn find_fault(
    state: &SyncState,
    index: PeerIndex,
    outcome: PeerOutcome,
    adopted: Option<&VerifiedChain>,
) -> Option<PeerFault> {
    let (evidence, peer) = (state.evidence(), &state.evidence().nodes()[index.0]);
    // The sync goes on without a slow peer of another tip, which thus never gets as far as a connection.
    let is_stale = |claim: &ClaimRecord| {
        adopted.is_some_and(|chain| {
            evidence.get_tip(claim.tip).block().height
                < evidence.consensus().get_stable_height(chain.tip().height)
        })
    };
    let has_other_tip = matches!(outcome, PeerOutcome::Lighter | PeerOutcome::Ahead)
        || evidence.list_peer_claims(index).any(is_stale);
    let has_delayed = |endpoint| {
        let machine = state.get_machine(endpoint);
        machine.longest_delay >= state.get_hedge_delay() / 4 || (has_other_tip && machine.is_overdue)
    };
    if peer.wrong_reply.is_some() {
        Some(PeerFault::WrongReply)
    } else if evidence.list_peer_claims(index).any(|claim| evidence.has_expired(claim)) {
        Some(PeerFault::Stall)
    } else if state
        .list_machines(index)
        .any(|endpoint| state.verifier.timeouts().get_wasted_byte_count(endpoint) > FLOOD_BYTE_COUNT)
    {
        Some(PeerFault::Flood)
    } else if !peer.has_answered() {
        adopted.map(|_| PeerFault::Silence)
    } else {
        (evidence.check_quorum().is_ok() && state.list_machines(index).all(has_delayed))
            .then_some(PeerFault::Delay)
    }
}

fn build_peer_report(state: &SyncState, index: PeerIndex, adopted: Option<&VerifiedChain>) -> PeerReport {
    let (evidence, peer) = (state.evidence(), &state.evidence().nodes()[index.0]);
    let claim = evidence.list_peer_claims(index).max_by_key(|claim| evidence.get_tip(claim.tip).block().work);
    // An inherited claim is no answer in this sync.
    let claim = claim.filter(|_| peer.has_answered());
    let tip = claim.map(|claim| evidence.get_tip(claim.tip));
    let fork =
        adopted.zip(claim).and_then(|(adopted, claim)| compare_chains(evidence, adopted.proof(), claim));
    let is_overruled = adopted.is_some_and(|adopted| adopted.overruled_peers().contains(&index));
    let describe_silence = |cause: &str| {
        let last_error =
            state.list_machines(index).find_map(|endpoint| state.get_machine(endpoint).last_error.as_ref());
        (
            PeerOutcome::Silent,
            Some(
                last_error.map_or_else(|| cause.to_owned(), |error| format!("{cause}; last error: {error}")),
            ),
        )
    };
    let (outcome, cause) = match (&peer.wrong_reply, claim.zip(tip.map(|tip| tip.block()))) {
        (Some(wrong_reply), _) => (PeerOutcome::WrongReply, Some(wrong_reply.to_string())),
        (_, None) if peer.windows.contains(&Window::Open) => {
            describe_silence("it had not answered when the sync ended")
        }
        (_, None) => describe_silence(&format!(
            "it did not answer within its window (claim_timeout {:?})",
            state.options.claim_timeout
        )),
        (_, Some((claim, _))) if claim.ready_request.is_none() => (PeerOutcome::Syncing, None),
        (_, Some((claim, block))) => match adopted.map(VerifiedChain::tip) {
            None if !evidence.has_expired(claim) => (PeerOutcome::Undecided, None),
            Some(adopted_tip) if block == adopted_tip => (PeerOutcome::Agreed, None),
            Some(_) if fork.is_some_and(|(common_height, _)| common_height == block.height) => {
                (PeerOutcome::Behind, None)
            }
            Some(adopted_tip) if block.work <= adopted_tip.work && !is_overruled => {
                (PeerOutcome::Lighter, None)
            }
            Some(_) if !is_overruled => (PeerOutcome::Ahead, None),
            _ => describe_silence(&format!(
                "it did not serve the data of its tip at height {} in time",
                block.height
            )),
        },
    };
    PeerReport {
        peer: index.0,
        replica: claim.and_then(|claim| claim.replica).unwrap_or(0),
        tip: tip.map(|tip| tip.block()),
        outcome,
        cause,
        is_overruled,
        fault: find_fault(state, index, outcome, adopted),
        fork: fork.map(|(_, report)| report),
        sample_count: tip.map_or(0, |tip| tip.sample_count()),
        header_count: peer.header_count,
        signing_key: peer.stated_signing_key,
        list_version: peer.list_version,
    }
}

/// Returns the highest height that is proved to be on the chain of `proof` and on the different one of `claim`,
/// and the comparison after it. The ancestors that a claim names prove nothing.
fn compare_chains(evidence: &Evidence, proof: &Proof, claim: &ClaimRecord) -> Option<(u64, ForkReport)> {
    let tip = evidence.get_tip(claim.tip);
    let is_winner = |other: &&ClaimRecord| evidence.get_tip(other.tip).block().hash == proof.tip().hash;
    let winner = evidence.claims().iter().find(is_winner).filter(|winner| winner.tip != claim.tip)?.tip;
    let heights = [
        proof.contains_block(&tip.block()).then_some(tip.block().height),
        Some(evidence.locate_fork(winner, claim.tip).common_height).filter(|height| *height > 0),
        tip.proof().map(|other| proof.find_common_header(other).header.height),
    ];
    let common_height = heights.into_iter().max()??;
    let fork_point = proof.find_at_or_below(common_height).to_reference();
    let compute_score_after_fork = |proof: &Proof| {
        let committed_work = proof.tip().header.work.saturating_sub(fork_point.work);
        compute_score(evidence.consensus(), proof.get_headers_after(fork_point.height), committed_work)
    };
    let report = ForkReport {
        fork_point,
        fork_level: proof.compute_fork_level(fork_point.height),
        adopted_score: compute_score_after_fork(proof),
        peer_score: tip.proof().map(compute_score_after_fork),
    };
    Some((common_height, report))
}
