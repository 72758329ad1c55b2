//! The result of one sync, with an account of each peer's part in it.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, Level};
use superblock_proof::{Proof, Score, compute_score};
use superblock_verifier::{HeardClaim, Hearing, PeerIndex, Service, UndecidedReason, VerifiedChain};
use superblock_wire::SigningKey;

use super::SyncMachine;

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
    /// Whether supporters overruled a claim that it did not serve. A newer tip that a timely peer mentioned
    /// after its window does not count.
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
    /// The asked peers, in candidate order.
    pub peers: Vec<PeerReport>,
    /// The headers downloaded from all peers, duplicates included.
    pub header_count: usize,
    /// The length of the longest sequence of dependent round trips, TCP's connect included.
    pub round_trip_count: usize,
    /// Whether any claim came in a datagram.
    pub has_datagram_answer: bool,
    /// After a refusal that a later sync can overcome, the randomized time to wait before that sync.
    pub retry_after: Option<std::time::Duration>,
}

impl SyncMachine {
    pub(super) fn build_outcome(&self, result: Result<VerifiedChain, UndecidedReason>) -> SyncOutcome {
        SyncOutcome {
            peers: (0..self.contacts.len())
                .map(|peer| self.build_peer_report(PeerIndex(peer), result.as_ref().ok()))
                .collect(),
            result,
            header_count: self.evidence.count_headers(),
            round_trip_count: self.round_trip_count,
            has_datagram_answer: self.has_datagram_answer,
            retry_after: None,
        }
    }

    fn build_peer_report(&self, peer: PeerIndex, adopted: Option<&VerifiedChain>) -> PeerReport {
        let (evidence, contact) = (&self.evidence, &self.contacts[peer.0]);
        let heard = evidence.find_heaviest_claim(peer);
        let (tip, adopted_tip) =
            (heard.map(|heard| evidence.get_tip(heard.tip)), adopted.map(VerifiedChain::tip));
        let common_height =
            adopted.zip(heard).and_then(|(adopted, heard)| self.find_common_height(adopted.proof(), heard));
        let is_overruled = adopted.is_some_and(|adopted| adopted.overruled_peers().contains(&peer));
        let describe_silence = |cause: &str| {
            let cause = contact
                .last_error
                .as_ref()
                .map_or_else(|| cause.to_owned(), |error| format!("{cause}; last error: {error}"));
            (PeerOutcome::Silent, Some(cause))
        };
        let (outcome, cause) = match (evidence.get_wrong_reply(peer), heard.zip(tip.map(|tip| tip.block()))) {
            (Some(wrong_reply), _) => (PeerOutcome::WrongReply, Some(wrong_reply.to_string())),
            (_, None) if evidence.get_hearing(peer) == Hearing::Silent => {
                describe_silence("it did not answer within its window")
            }
            (_, None) => describe_silence("it had not answered when the sync ended"),
            (_, Some((heard, _))) if !heard.claim.is_ready => (PeerOutcome::Syncing, None),
            (_, Some((heard, block))) => match adopted_tip {
                None if heard.service < Service::Stalled => (PeerOutcome::Undecided, None),
                Some(adopted_tip) if block == adopted_tip => (PeerOutcome::Agreed, None),
                Some(_) if common_height == Some(block.height) => (PeerOutcome::Behind, None),
                Some(adopted_tip) if block.work <= adopted_tip.work && !is_overruled => {
                    (PeerOutcome::Lighter, None)
                }
                Some(_) if !is_overruled => (PeerOutcome::Ahead, None),
                _ => describe_silence("it did not serve its claim in time"),
            },
        };
        PeerReport {
            peer: peer.0,
            replica: contact.replica,
            tip: tip.map(|tip| tip.block()),
            outcome,
            cause,
            fault: match outcome {
                PeerOutcome::WrongReply => Some(PeerFault::WrongReply),
                PeerOutcome::Silent if heard.is_some() => Some(PeerFault::Stall),
                PeerOutcome::Silent => adopted.map(|_| PeerFault::Silence),
                _ => None,
            },
            is_overruled: is_overruled
                && evidence
                    .claims()
                    .iter()
                    .find(|heard| heard.peer == peer)
                    .is_some_and(|first| first.service == Service::Stalled),
            fork: adopted
                .zip(heard)
                .zip(common_height)
                .map(|((adopted, heard), height)| self.build_fork_report(adopted.proof(), heard, height)),
            sample_count: tip.map_or(0, |tip| tip.sample_count()),
            header_count: evidence.get_header_count(peer),
            signing_key: contact.signing_key,
            list_version: contact.list_version,
        }
    }

    /// Returns the highest height known to be on the chain of `proof` and on the different one of `heard`.
    fn find_common_height(&self, proof: &Proof, heard: &HeardClaim) -> Option<u64> {
        let (evidence, tip) = (&self.evidence, self.evidence.get_tip(heard.tip));
        let is_winner = |other: &&HeardClaim| evidence.get_tip(other.tip).block().hash == proof.tip().hash;
        let winner = evidence.claims().iter().find(is_winner).filter(|winner| winner.tip != heard.tip)?.tip;
        let is_in_proof = |(height, short_hash): &(u64, [u8; 20])| {
            proof.find_header(*height).is_some_and(|header| header.hash.0.starts_with(short_hash))
        };
        (heard.claim.ancestors.into_iter().filter(is_in_proof).map(|(height, _)| height))
            .chain(proof.contains_block(&tip.block()).then_some(tip.block().height))
            .chain(Some(evidence.find_common_height(winner, heard.tip)).filter(|height| *height > 0))
            .chain(tip.proof().map(|other| proof.find_common_header(other).header.height))
            .max()
    }

    fn build_fork_report(&self, proof: &Proof, heard: &HeardClaim, common_height: u64) -> ForkReport {
        let fork_point = proof.find_at_or_below(common_height).to_reference();
        let compute_score_after_fork = |proof: &Proof| {
            let committed_work = proof.tip().header.work.saturating_sub(fork_point.work);
            compute_score(
                self.evidence.consensus(),
                proof.get_headers_after(fork_point.height),
                committed_work,
            )
        };
        ForkReport {
            fork_point,
            fork_level: proof.compute_fork_level(fork_point.height),
            adopted_score: compute_score_after_fork(proof),
            peer_score: self.evidence.get_tip(heard.tip).proof().map(compute_score_after_fork),
        }
    }
}
