//! The decision: which tip leads, what it must show, and when an unserved claim is set aside.

use superblock_chain::Work;
use superblock_proof::{Proof, compute_limited_score};

use crate::{
    Blocker, Decision, Evidence, Hearing, Needs, PeerIndex, Policy, Service, TipIndex, UndecidedReason,
    VerifiedChain,
    chain::compute_recent_difficulty,
    needs::{Halt, Step, wait_until},
};

/// Decides from `evidence` alone. `unix_time` can prevent a decision, but never selects a tip.
///
/// An adopted tip has at least the real work of each claim that was heard and not refuted, except with
/// probability `2^-security_bits`, unless it is that claim's named ancestor or the claim was overruled.
pub fn decide(evidence: &Evidence, policy: &Policy, unix_time: u64) -> Decision {
    if evidence.is_over_budget {
        return Decision::Refuse(UndecidedReason::HeaderBudget);
    }
    let needs = Needs { peer_count: evidence.count_missing_peers(policy), ..Needs::default() };
    let mut rule = Rule { evidence, policy, unix_time, needs };
    let result = rule.select_winner();
    if let Err(Halt::Refuse(reason)) = &result
        && !matches!(reason, UndecidedReason::CloseRace { .. } | UndecidedReason::HeaderBudget)
    {
        rule.widen_sample();
    }
    let has_heard_all = rule.needs.peer_count == 0 && !evidence.has_open_window();
    match (result, evidence.check_quorum(policy)) {
        _ if !has_heard_all => Decision::Query(rule.needs),
        (Err(Halt::Refuse(reason)), _) | (_, Err(reason)) => Decision::Refuse(reason),
        (Ok(chain), Ok(())) => Decision::Adopt(Box::new(chain)),
        (Err(Halt::Pending), Ok(())) => Decision::Query(rule.needs),
    }
}

/// One evaluation of the rule. Each step that lacks evidence records it in `needs`.
pub(crate) struct Rule<'a> {
    pub(crate) evidence: &'a Evidence,
    pub(crate) policy: &'a Policy,
    pub(crate) unix_time: u64,
    pub(crate) needs: Needs,
}

impl Rule<'_> {
    /// Examines the tips from the heaviest down, for as long as all heavier ones are slow.
    fn select_winner(&mut self) -> Step<VerifiedChain> {
        let evidence = self.evidence;
        wait_until(!evidence.peers.is_empty() || evidence.list_size == 0)?;
        wait_until(self.has_misbehaviour() || evidence.count_peers(&[Hearing::Awaited]) == 0)?;
        let ranking = evidence.rank_tips();
        if ranking.is_empty() {
            return Err(Halt::Refuse(UndecidedReason::NoVerifiableProof {
                tried_count: evidence.peers.len(),
            }));
        }
        for (rank, &tip) in ranking.iter().enumerate() {
            let others = ranking.iter().copied().filter(|other| *other != tip);
            let (heavier, lighter): (Vec<_>, Vec<_>) =
                others.partition(|other| self.get_work(*other) > self.get_work(tip));
            let unwaived: Vec<_> = heavier.into_iter().filter(|other| !self.is_waived(*other, tip)).collect();
            if !unwaived.is_empty() {
                self.widen_sample();
            }
            match self.verify_tip(tip, &lighter) {
                Ok((chain, unserved)) => {
                    return self.overrule_claims(tip, chain, &[unwaived, unserved].concat());
                }
                Err(Halt::Refuse(reason)) if rank == 0 => return Err(Halt::Refuse(reason)),
                Err(Halt::Refuse(_)) => {
                    self.record_blocker(tip, &ranking[..rank], true);
                    return Err(Halt::Pending);
                }
                Err(Halt::Pending) if self.get_service(tip) == Service::Prompt => {
                    self.screen_lighter_tips(&ranking[rank..]);
                    return Err(Halt::Pending);
                }
                Err(Halt::Pending) => {}
            }
        }
        if self.get_service(ranking[0]) == Service::Stalled {
            self.widen_sample();
        }
        Err(Halt::Pending)
    }

    /// Returns whether every claimant of `heavier` names `winner` as an ancestor at most k deep.
    fn is_waived(&self, heavier: TipIndex, winner: TipIndex) -> bool {
        let (evidence, named) = (self.evidence, self.evidence.get_tip(winner).to_named_block());
        named.0 >= evidence.consensus.get_stable_height(evidence.get_tip(heavier).block.height)
            && evidence.list_claims(heavier).all(|heard| heard.claim.ancestors.contains(&named))
    }

    /// Returns `chain`, the verified chain of `winner`, if the claims of the `unserved` tips can be set
    /// aside: all have stalled, none has shown a higher score, and enough peers support the winner.
    fn overrule_claims(
        &mut self,
        winner: TipIndex,
        mut chain: VerifiedChain,
        unserved: &[TipIndex],
    ) -> Step<VerifiedChain> {
        if unserved.is_empty() {
            return Ok(chain);
        }
        let support = self.evidence.count_support(winner, unserved);
        self.record_blocker(winner, unserved, true);
        if !support.is_sufficient(self.policy) {
            self.needs.peer_count =
                self.needs.peer_count.max(self.evidence.count_sample_replacements(&support));
        }
        let can_overrule = |tip: &TipIndex| {
            self.get_service(*tip) == Service::Stalled && !self.has_higher_score(*tip, chain.proof())
        };
        wait_until(support.is_sufficient(self.policy) && unserved.iter().all(can_overrule))?;
        chain.overruled_peers = self.list_claimants(unserved);
        Ok(chain)
    }

    /// The comparison at the fork level: returns whether the proof of `tip`, if it has arrived, scores
    /// above the winner's committed work by k / 2 of the winner's recent blocks. Scores are in work, and
    /// a header's own work is capped, so neither cheap blocks nor one lucky block can prevent a decision.
    fn has_higher_score(&self, tip: TipIndex, winner: &Proof) -> bool {
        let (consensus, tip) = (self.evidence.consensus(), self.evidence.get_tip(tip));
        // A prefetched proof counts from the moment at which it would have been requested: after a screen.
        let has_arrived = !tip.is_prefetched || tip.sample_count() > tip.unanswered_points.len();
        let Some(proof) = tip.proof().filter(|_| has_arrived) else {
            return false;
        };
        let (fork_point, difficulty) =
            (winner.find_common_header(proof).header, compute_recent_difficulty(consensus, winner));
        let (headers, committed_work) =
            (proof.get_headers_after(fork_point.height), proof.tip().header.work - fork_point.work);
        let score =
            compute_limited_score(consensus, headers, committed_work, 2 * difficulty).get_capped_weight();
        fork_point.work + score
            > winner.tip().header.work + difficulty * Work::from(consensus.suffix_length()) / 2
    }

    /// Records that the `slow` tips hold up `winner`. `is_final` is false while it is still being verified.
    pub(crate) fn record_blocker(&mut self, winner: TipIndex, slow: &[TipIndex], is_final: bool) {
        self.widen_sample();
        let reason = UndecidedReason::SilentHigherClaim {
            claimed_work: slow.iter().map(|tip| self.get_work(*tip)).max().unwrap_or(0),
            work: self.get_work(winner),
            peers: self.list_claimants(slow).iter().map(|peer| peer.0).collect(),
        };
        let has_stalled = is_final && slow.iter().all(|tip| self.get_service(*tip) == Service::Stalled);
        self.needs.blocker = Some(Blocker { reason, has_stalled });
    }

    pub(crate) fn widen_sample(&mut self) {
        self.needs.peer_count = self.needs.peer_count.max(self.evidence.count_widening_peers(self.policy));
    }

    /// Returns the best service of the claimants of `tip`.
    pub(crate) fn get_service(&self, tip: TipIndex) -> Service {
        self.evidence.list_claims(tip).map(|heard| heard.service).min().unwrap_or(Service::Stalled)
    }

    /// Returns whether any peer has been refuted or slow.
    pub(crate) fn has_misbehaviour(&self) -> bool {
        self.evidence.peers.iter().any(|peer| peer.wrong_reply.is_some())
            || self.evidence.claims.iter().any(|heard| heard.service > Service::Prompt)
    }

    fn get_work(&self, tip: TipIndex) -> Work {
        self.evidence.get_tip(tip).block.work
    }

    fn list_claimants(&self, tips: &[TipIndex]) -> Vec<PeerIndex> {
        let mut peers: Vec<_> =
            tips.iter().flat_map(|tip| self.evidence.list_claims(*tip)).map(|heard| heard.peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}
