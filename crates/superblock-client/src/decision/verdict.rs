//! The conditions under which the leader is adopted.

use std::task::{Poll, ready};

use superblock_chain::{BlockReference, Work};
use superblock_proof::{MINIMUM_SAMPLE_COUNT, Proof, ProofError, compute_score};

use super::{
    AdoptedChain, HEADER_BUDGET, StoredChain, StoredTipRelation, SyncMachine, UndecidedReason,
    disputes::compute_work_ratio,
    peer::{Job, Peer, PeerState},
    responses::WrongReply,
};

/// The samples that a rival must pass before it can force "cannot decide".
const CLOSE_RACE_SAMPLE_COUNT: usize = 48;
/// Further best arguments, which only explain the result, are requested below this header count.
const EXPLANATION_HEADER_LIMIT: usize = 440;

type Verdict<T> = Poll<Result<T, UndecidedReason>>;

/// The leader must be shown to have at least `work`, given that `fork_point` is real.
#[derive(Clone, Copy)]
struct Requirement {
    /// A header of the leader's own proof.
    fork_point: BlockReference,
    work: Work,
    /// Whether the fork point is known to be common only through the leader's history, which must
    /// then be shown to contain it even if no sample is needed.
    is_from_history: bool,
}

/// Returns the work up to which an audit of the sparse span from `start` to `tip_work` vouches.
fn compute_sparse_span_work(start: &BlockReference, tip_work: Work) -> Work {
    start.work + (tip_work - start.work).div_ceil(2)
}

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
        if self.peers.iter().any(Peer::is_awaited) {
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

    fn require_proof(&mut self, leader: usize) -> Poll<Proof> {
        // While a stream is on time, the pool must not advance the walk past that stream.
        if self.tips[leader].proof.is_none() && !self.is_job_on_time(leader, Job::Proof) {
            match self.extend_proof(leader) {
                Err(error) => self.eliminate_claimants(leader, &error.into()),
                Ok(()) if self.tips[leader].proof.is_none() => self.dispatch_job(leader, Job::Proof),
                Ok(()) => self.check_claims(),
            }
        }
        let proof = self.tips[leader].proof.clone();
        if self.needs_ancestry(leader) && self.tips[leader].unchecked_ancestry.is_none() {
            self.dispatch_job(leader, Job::Ancestry);
        }
        proof.map_or(Poll::Pending, Poll::Ready)
    }

    fn needs_ancestry(&self, leader: usize) -> bool {
        let tip = &self.tips[leader];
        let stable_height = self.consensus.get_stable_height(tip.header.height);
        tip.contains_stored_tip.is_none()
            && self.stored.as_ref().is_some_and(|stored| stored.proof.tip().header.height < stable_height)
    }

    /// The merge drops old headers whether or not the stored tip survived, so below the suffix
    /// only the history shows which is the case.
    fn require_stored_tip_relation(
        &mut self,
        leader: usize,
        proof: &Proof,
    ) -> Poll<Option<StoredTipRelation>> {
        let Some(stored_proof) = self.stored.as_ref().map(|stored| stored.proof.clone()) else {
            return Poll::Ready(None);
        };
        if self.needs_ancestry(leader) {
            let Some((peer, ancestry)) = self.tips[leader].unchecked_ancestry.take() else {
                return Poll::Pending;
            };
            match ancestry.verify(&self.consensus, proof, stored_proof.tip()) {
                Ok(is_ancestor) => self.tips[leader].contains_stored_tip = Some(is_ancestor),
                Err(error) => {
                    self.eliminate_peer(peer, &error.into());
                    self.dispatch_job(leader, Job::Ancestry);
                    return Poll::Pending;
                }
            }
        }
        let is_extended = self.tips[leader]
            .contains_stored_tip
            .unwrap_or_else(|| proof.contains_block(&stored_proof.tip().to_reference()));
        Poll::Ready(Some(if is_extended {
            StoredTipRelation::Extended
        } else {
            StoredTipRelation::Reorged {
                common_block: proof.find_common_header(&stored_proof).to_reference(),
            }
        }))
    }

    fn find_close_race(&self, proof: &Proof, requirement: &Requirement) -> Option<UndecidedReason> {
        let (Requirement { fork_point, work, .. }, tip) = (requirement, &proof.tip().header);
        let is_deep = tip.height - fork_point.height > self.consensus.suffix_length();
        (is_deep && compute_work_ratio(fork_point, tip.work, *work) > self.options.close_race_ratio).then(
            || UndecidedReason::CloseRace {
                fork_height: fork_point.height,
                leader_work: tip.work - fork_point.work,
                rival_work: work - fork_point.work,
            },
        )
    }

    /// Returns what the remaining rivals require. A rival in a close race is audited first.
    fn require_no_close_race(&mut self, ranking: &[usize], proof: &Proof) -> Verdict<Vec<Requirement>> {
        let mut requirements = Vec::new();
        for rival in self.find_rivals(ranking) {
            let search = self.find_fork_search(ranking[0], rival).filter(|search| search.is_complete());
            let Some(anchor) = search.and_then(|search| search.anchor()) else { return Poll::Pending };
            let fork_point = proof.find_at_or_below(anchor.height).to_reference();
            let requirement =
                Requirement { fork_point, work: self.tips[rival].header.work, is_from_history: true };
            let is_ancestor = anchor.hash == self.tips[rival].hash;
            if let Some(reason) = self.find_close_race(proof, &requirement).filter(|_| !is_ancestor) {
                let rival = &mut self.tips[rival];
                let missing_count =
                    CLOSE_RACE_SAMPLE_COUNT.saturating_sub(rival.samples.count_samples_after(anchor.work));
                let has_passed = rival.require_samples(&anchor, missing_count, &mut self.rng);
                return if has_passed { Poll::Ready(Err(reason)) } else { Poll::Pending };
            }
            requirements.push(requirement);
        }
        Poll::Ready(Ok(requirements))
    }

    /// A silent peer whose proof has verified stays a rival, with its score as its work.
    fn list_silent_requirements(&self, proof: &Proof) -> Result<Vec<Requirement>, UndecidedReason> {
        let silent_tips = self.list_silent_tips().filter(|tip| self.get_claims(*tip).next().is_none());
        let requirements = silent_tips.filter_map(|tip| self.tips[tip].proof.as_ref()).map(|silent_proof| {
            let fork_point = proof.find_common_header(silent_proof).to_reference();
            let (claimed_work, leader_work) = (silent_proof.tip().header.work, proof.tip().header.work);
            let score = compute_score(
                &self.consensus,
                silent_proof.get_headers_after(fork_point.height),
                claimed_work - fork_point.work,
            );
            let requirement = Requirement {
                fork_point,
                work: fork_point.work + score.get_capped_weight(),
                is_from_history: false,
            };
            if requirement.work > leader_work {
                return Err(UndecidedReason::SilentHigherClaim { claimed_work, work: leader_work });
            }
            self.find_close_race(proof, &requirement).map_or(Ok(requirement), Err)
        });
        requirements.collect()
    }

    fn list_silent_tips(&self) -> impl Iterator<Item = usize> {
        self.peers
            .iter()
            .filter(|peer| matches!(peer.state, PeerState::Silent(_)))
            .filter_map(|peer| peer.claim)
            .map(|(tip, _)| tip)
    }

    /// Returns what the stored chain requires, and what too few new superblocks require.
    fn list_own_requirements(&self, proof: &Proof, relation: Option<StoredTipRelation>) -> Vec<Requirement> {
        let mut requirements = Vec::new();
        if let (Some(stored), Some(StoredTipRelation::Reorged { common_block })) = (&self.stored, relation) {
            requirements.push(Requirement {
                fork_point: common_block,
                work: stored.shown_work,
                is_from_history: false,
            });
        }
        let checked_height =
            self.stored.as_ref().map_or(0, |stored| proof.find_common_header(&stored.proof).header.height);
        if let Some(start) =
            proof.find_sparse_span(&self.consensus, checked_height).map(|header| header.to_reference())
        {
            let work = compute_sparse_span_work(&start, proof.tip().header.work);
            requirements.push(Requirement { fork_point: start, work, is_from_history: false });
        }
        requirements
    }

    /// Ready once the leader has answered enough samples for every requirement.
    fn require_audit(
        &mut self,
        leader: usize,
        proof: &Proof,
        mut requirements: Vec<Requirement>,
    ) -> Verdict<()> {
        let is_exact =
            |requirement: &Requirement| proof.compute_fork_level(requirement.fork_point.height) == 0;
        requirements.retain(|requirement| requirement.is_from_history || !is_exact(requirement));
        if requirements.is_empty() {
            return Poll::Ready(Ok(()));
        }
        // Samples of a longer span also serve the shorter ones.
        requirements.sort_unstable_by_key(|requirement| requirement.fork_point.height);
        let mut has_passed = match self.require_consistency(leader, proof, !requirements.iter().all(is_exact))
        {
            Ok(is_bound) => is_bound,
            Err(error) => {
                self.eliminate_claimants(leader, &WrongReply::Audit(error));
                return Poll::Pending;
            }
        };
        let security_bits = self.assign_security_bits(leader);
        let remaining_budget = HEADER_BUDGET.saturating_sub(self.count_headers());
        let tip = &mut self.tips[leader];
        for requirement in &requirements {
            let fork_point = &requirement.fork_point;
            has_passed &= tip.require_block(fork_point.height).is_some();
            if !is_exact(requirement) {
                let missing_count =
                    tip.samples.count_missing_samples(fork_point.work, requirement.work, security_bits).max(
                        MINIMUM_SAMPLE_COUNT.saturating_sub(tip.samples.count_samples_after(fork_point.work)),
                    );
                if tip.count_required_blocks(fork_point, missing_count) > remaining_budget {
                    return Poll::Ready(Err(UndecidedReason::HeaderBudget));
                }
                has_passed &= tip.require_samples(fork_point, missing_count, &mut self.rng);
            }
        }
        if has_passed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Checks the proof against the opened blocks and, before sampling, binds the history to it.
    fn require_consistency(
        &mut self,
        leader: usize,
        proof: &Proof,
        is_sampled: bool,
    ) -> Result<bool, ProofError> {
        let tip = &mut self.tips[leader];
        tip.cross_check_proof(&self.consensus, proof)?;
        Ok(!is_sampled || tip.require_bound_history(&self.consensus, proof)?)
    }

    /// The i-th audited leader gets the share `1 / (i * (i + 1))` of the error probability, and
    /// those shares sum to less than 1.
    fn assign_security_bits(&mut self, leader: usize) -> f64 {
        *self.tips[leader].security_bits.get_or_insert_with(|| {
            self.audited_leader_count += 1;
            let ordinal = f64::from(self.audited_leader_count);
            f64::from(self.options.security_bits) + (ordinal * (ordinal + 1.0)).log2()
        })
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
            if self.tips[rival].argument_height.is_some() {
                self.dispatch_job(rival, Job::Argument);
            }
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
