//! The conditions under which the leader is adopted.

use std::task::{Poll, ready};

use superblock_chain::Work;
use superblock_proof::Proof;

use super::{
    AdoptedChain, StoredChain, StoredTipRelation, SyncMachine, UndecidedReason,
    peer::{Job, Peer},
    requirements::compute_sparse_span_work,
};

/// Further best arguments, which only explain the result, are requested below this header count.
const EXPLANATION_HEADER_LIMIT: usize = 440;

pub(super) type Verdict<T> = Poll<Result<T, UndecidedReason>>;

impl SyncMachine {
    /// Queues whatever the decision still needs. If that eliminates a peer, the result is void.
    pub(super) fn plan_verdict(&mut self) -> Verdict<AdoptedChain> {
        let is_on_time = |peer: &Peer| !peer.was_late && peer.claim.is_none() && peer.is_awaited();
        let has_waited = self.peers.iter().any(|peer| peer.was_late) || !self.fork_searches.is_empty();
        if !has_waited && self.peers.iter().any(is_on_time) {
            return Poll::Pending;
        }
        let ranking = self.rank_live_tips();
        let has_leader_passed = ranking.is_empty() || self.screen_claims(&ranking);
        // No proof is downloaded while a better claim can arrive, so that early liars cannot spend
        // the header budget.
        let is_claim_awaited = self.peers.iter().any(Peer::is_awaited);
        self.screen_suffixes(&ranking, usize::from(!is_claim_awaited));
        if is_claim_awaited {
            return Poll::Pending;
        }
        let Some(&leader) = ranking.first() else {
            return Poll::Ready(Err(UndecidedReason::NoVerifiableProof { tried_count: self.peers.len() }));
        };
        self.check_floor(self.tips[leader].header.work)?;
        if !has_leader_passed {
            return Poll::Pending;
        }
        let proof = ready!(self.require_proof(leader));
        let stored_tip_relation = ready!(self.require_stored_tip_relation(leader, &proof));
        let mut requirements = ready!(self.require_no_close_race(&ranking, &proof))?;
        requirements.extend(self.list_silent_requirements(&proof)?);
        requirements.extend(self.list_own_requirements(&proof, stored_tip_relation));
        let audit = self.require_audit(leader, &proof, requirements);
        let has_explanations = self.require_explanations(&ranking);
        ready!(audit)?;
        if !has_explanations {
            return Poll::Pending;
        }
        self.check_peers(&ranking)?;
        self.check_clock(&proof)?;
        Poll::Ready(Ok(self.adopt_chain(proof, stored_tip_relation)))
    }

    fn check_floor(&self, work: Work) -> Result<(), UndecidedReason> {
        let stored_work = self.stored.as_ref().map_or(0, |stored| stored.shown_work);
        let minimum_work = self.options.minimum_work;
        if work < stored_work {
            Err(UndecidedReason::BelowStoredWork { work, stored_work })
        } else if work < minimum_work {
            Err(UndecidedReason::BelowMinimumWork { work, minimum_work })
        } else {
            Ok(())
        }
    }

    /// Requests one more rival's best argument if that is affordable. Returns false while a
    /// requested argument is on time.
    fn require_explanations(&mut self, ranking: &[usize]) -> bool {
        let rivals = self.find_rivals(ranking);
        let unexplained = rivals.iter().find(|rival| self.tips[**rival].argument_height.is_none());
        let is_auditing = self.tips[ranking[0]].has_open_samples();
        let is_affordable =
            self.count_headers() + self.find_largest_header_limit() < EXPLANATION_HEADER_LIMIT;
        if let Some(&rival) = unexplained.filter(|_| is_auditing && is_affordable) {
            self.request_argument(rival, ranking[0]);
            self.dispatch_argument(rival);
        }
        !rivals.iter().any(|rival| self.is_job_on_time(*rival, Job::Argument))
    }

    /// Applies the rules on silent and syncing peers.
    fn check_peers(&self, ranking: &[usize]) -> Result<(), UndecidedReason> {
        let leader = ranking[0];
        let work = self.tips[leader].header.work;
        let (completed_count, tried_count) =
            (self.peers.iter().filter(|peer| peer.is_completing()).count(), self.peers.len());
        if completed_count < self.options.peer_count {
            let claimed_work =
                self.list_silent_tips().map(|tip| self.tips[tip].header.work).max().unwrap_or(0);
            if claimed_work > work {
                return Err(UndecidedReason::SilentHigherClaim { claimed_work, work });
            }
            if completed_count < self.options.minimum_peers.unwrap_or(tried_count / 2 + 1) {
                return Err(UndecidedReason::TooFewPeers { completed_count, tried_count });
            }
        }
        let survives =
            |tip: usize| tip == leader || (self.tips[tip].header.height > 0 && self.is_settled(leader, tip));
        let has_ready_peer =
            ranking.iter().any(|tip| survives(*tip) && self.get_claims(*tip).any(|claim| claim.is_ready));
        if has_ready_peer { Ok(()) } else { Err(UndecidedReason::NoReadyPeer) }
    }

    /// The clock can prevent a decision, but it never eliminates a peer.
    fn check_clock(&self, proof: &Proof) -> Result<(), UndecidedReason> {
        let now = self.start_unix_time.saturating_add(self.clock.elapsed().as_secs());
        let timestamp = proof.get_stable_header(&self.consensus).header.timestamp;
        match now.abs_diff(timestamp) {
            seconds if seconds <= self.options.clock_tolerance.as_secs() => Ok(()),
            age_seconds if timestamp < now => Err(UndecidedReason::StaleChain { age_seconds }),
            lead_seconds => Err(UndecidedReason::FutureChain { lead_seconds }),
        }
    }

    fn adopt_chain(&self, proof: Proof, stored_tip_relation: Option<StoredTipRelation>) -> AdoptedChain {
        let tip = proof.tip().to_reference();
        let sparse_start = proof.find_sparse_span(&self.consensus, 0);
        let shown_work =
            sparse_start.map_or(tip.work, |start| compute_sparse_span_work(&start.to_reference(), tip.work));
        let shown_work = shown_work.max(self.stored.as_ref().map_or(0, |stored| stored.shown_work));
        let stable_tip = proof.get_stable_header(&self.consensus).to_reference();
        AdoptedChain { chain: StoredChain { proof, shown_work }, tip, stable_tip, stored_tip_relation }
    }
}
