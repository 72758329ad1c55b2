//! What a tip must show before it can be adopted.

use superblock_chain::Work;
use superblock_proof::Proof;

use crate::{
    HEADER_BUDGET, Hearing, ProofExtent, Service, StoredTipRelation, TipIndex, UndecidedReason,
    VerifiedChain,
    audit::Requirement,
    chain::compute_dense_work,
    needs::{Halt, Step, wait_until},
    rule::Rule,
};

/// While few peers have answered, a download starts only if the sync has fewer headers than this, and
/// pauses at half the budget, so that fast liars cannot spend the budget before a slow honest peer is heard.
const EARLY_DOWNLOAD_HEADER_LIMIT: usize = 100;

impl<'a> Rule<'a> {
    /// Returns the chain of `leader` once it is shown to be at least as heavy as all `lighter` tips,
    /// apart from the returned ones, which stalled before they could be compared.
    pub(crate) fn verify_tip(
        &mut self,
        leader: TipIndex,
        lighter: &[TipIndex],
    ) -> Step<(VerifiedChain, Vec<TipIndex>)> {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(leader));
        self.check_floor(tip.block.work).map_err(Halt::Refuse)?;
        // Each round of a slow claimant takes seconds, so it is asked at once for all that can expose it,
        // and for its proof together with its screen. A wrong opening ends the round before the proof.
        let is_slow = self.get_service(leader) > Service::Prompt;
        self.needs.get_query(leader);
        if is_slow {
            self.request_suffix(leader);
        }
        let rival_requirements = self.list_rival_requirements(leader, lighter);
        if rival_requirements.is_err() && is_slow && tip.sample_count() > 0 {
            self.request_proof(leader);
        }
        let (mut requirements, unserved) = rival_requirements?;
        let proof = self.request_proof(leader).ok_or(Halt::Pending)?;
        requirements.extend(self.find_stored_requirement(leader, proof)?);
        requirements.extend(self.find_sparse_requirement(proof));
        let mut has_passed = tip.unanswered_points.is_empty();
        for requirement in &requirements {
            has_passed &= self.require_audit(leader, proof, requirement).map_err(Halt::Refuse)?;
        }
        wait_until(has_passed)?;
        self.check_readiness(leader).and_then(|()| self.check_clock(proof)).map_err(Halt::Refuse)?;
        let inherited_audit =
            evidence.stored().and_then(|stored| stored.audit).filter(|_| !self.is_reorg(leader));
        let audit = self.summarize_audit(leader, &requirements).or(inherited_audit);
        let relation = self.find_stored_tip_relation(leader);
        Ok((VerifiedChain::new(evidence, self.policy, self.unix_time, proof, relation, audit), unserved))
    }

    /// Requests the last k blocks of `tip`, unless they are known or all its claimants have sent as many
    /// headers already. A peer's further claims thus add no allowance.
    pub(crate) fn request_suffix(&mut self, tip: TipIndex) {
        let evidence = self.evidence;
        let has_allowance =
            |peer| evidence.get_header_count(peer) as u64 <= evidence.consensus.suffix_length();
        if evidence.get_tip(tip).walk().headers().is_empty()
            && evidence.list_claims(tip).any(|heard| has_allowance(heard.peer))
        {
            self.needs.get_query(tip).proof = Some(ProofExtent::Suffix);
        }
    }

    fn check_floor(&self, work: Work) -> Result<(), UndecidedReason> {
        let stored_work = self.evidence.stored().map_or(0, |stored| stored.shown_work);
        let minimum_work = self.policy.minimum_work;
        if work < stored_work {
            Err(UndecidedReason::BelowStoredWork { work, stored_work })
        } else if work < minimum_work {
            Err(UndecidedReason::BelowMinimumWork { work, minimum_work })
        } else {
            Ok(())
        }
    }

    /// Returns the proof of `leader`, once it is also known whether its chain contains the stored tip.
    /// Until then, it requests what is missing.
    fn request_proof(&mut self, leader: TipIndex) -> Option<&'a Proof> {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(leader));
        let needs_ancestry = self.lacks_ancestry(leader);
        if let Some(proof) = tip.proof().filter(|_| !needs_ancestry) {
            return Some(proof);
        }
        let has_started = tip.walk().headers().len() as u64 > evidence.consensus.suffix_length() + 1;
        let header_limit = if has_started { HEADER_BUDGET / 2 } else { EARLY_DOWNLOAD_HEADER_LIMIT };
        let may_download = !evidence.has_open_window()
            || evidence.count_peers(&[Hearing::Answered]) >= self.policy.peer_count
            || (evidence.count_peers(&[Hearing::Awaited]) == 0 && evidence.count_headers() < header_limit);
        if may_download {
            let query = self.needs.get_query(leader);
            query.proof = tip.proof().is_none().then_some(ProofExtent::Whole);
            query.needs_ancestry = needs_ancestry && !evidence.has_unchecked_ancestry(leader);
        }
        None
    }

    /// The merge drops old headers whether or not the stored tip survived, so below the last k blocks
    /// only the history shows which is the case.
    fn lacks_ancestry(&self, leader: TipIndex) -> bool {
        let tip = self.evidence.get_tip(leader);
        let stable_height = self.evidence.consensus.get_stable_height(tip.block.height);
        tip.contains_stored_tip.is_none()
            && self.evidence.stored().is_some_and(|stored| stored.proof.tip().header.height < stable_height)
    }

    /// Returns `None` without a stored chain, and while the proof or the ancestry is missing.
    fn find_stored_tip_relation(&self, leader: TipIndex) -> Option<StoredTipRelation> {
        let (tip, stored) = (self.evidence.get_tip(leader), &self.evidence.stored()?.proof);
        let proof = tip.proof().filter(|_| !self.lacks_ancestry(leader))?;
        // A fork can commit to the stored tip's history while its proof bypasses that chain.
        let predecessor = proof.find_at_or_below(stored.tip().header.height);
        let is_extended = stored.contains_block(&predecessor.to_reference())
            && tip.contains_stored_tip.unwrap_or(predecessor.hash == stored.tip().hash);
        Some(if is_extended {
            StoredTipRelation::Extended
        } else {
            StoredTipRelation::Reorged { common_block: proof.find_common_header(stored).to_reference() }
        })
    }

    pub(crate) fn is_reorg(&self, leader: TipIndex) -> bool {
        matches!(self.find_stored_tip_relation(leader), Some(StoredTipRelation::Reorged { .. }))
    }

    /// A stored chain that the leader does not extend is a rival, up to the start of any sparse span.
    /// If it is a close race that the leader's supporters have left, the audit stops at that ratio.
    fn find_stored_requirement(&mut self, leader: TipIndex, proof: &Proof) -> Step<Option<Requirement>> {
        let (evidence, tip) = (self.evidence, proof.tip().to_reference());
        let (Some(stored), Some(StoredTipRelation::Reorged { common_block: start })) =
            (evidence.stored(), self.find_stored_tip_relation(leader))
        else {
            return Ok(None);
        };
        let work = stored.shown_work.min(compute_dense_work(&evidence.consensus, &stored.proof));
        let mut requirement = Requirement { start, work, rival: None };
        if self.find_close_race(tip, &requirement).is_some() && !self.is_affordable(leader, &requirement) {
            self.widen_sample();
            if evidence.count_support(leader, &[]).is_sufficient(self.policy) {
                requirement.work =
                    start.work + ((tip.work - start.work) as f64 * self.policy.close_race_ratio) as Work;
            } else {
                wait_until(self.needs.peer_count == 0 && !evidence.has_open_window())?;
            }
        }
        Ok(Some(requirement))
    }

    /// New headers with too few superblocks for their committed work must show half of that work.
    fn find_sparse_requirement(&self, proof: &Proof) -> Option<Requirement> {
        let stored = self.evidence.stored();
        let checked_height = stored.map_or(0, |stored| proof.find_common_header(&stored.proof).header.height);
        let start = proof.find_sparse_span(&self.evidence.consensus, checked_height)?.to_reference();
        Some(Requirement {
            start,
            work: start.work + (proof.tip().header.work - start.work).div_ceil(2),
            rival: None,
        })
    }

    /// A peer that is catching up defeats lighter chains, but does not vouch for its own.
    fn check_readiness(&self, leader: TipIndex) -> Result<(), UndecidedReason> {
        let evidence = self.evidence;
        let mut claims =
            evidence.claims.iter().filter(|heard| evidence.get_wrong_reply(heard.peer).is_none());
        let has_ready_peer = claims.any(|heard| heard.claim.is_ready && evidence.is_near(leader, heard));
        has_ready_peer.then_some(()).ok_or(UndecidedReason::NoReadyPeer)
    }

    fn check_clock(&self, proof: &Proof) -> Result<(), UndecidedReason> {
        let timestamp = proof.get_stable_header(&self.evidence.consensus).header.timestamp;
        match self.unix_time.abs_diff(timestamp) {
            seconds if seconds <= self.policy.clock_tolerance_seconds => Ok(()),
            age_seconds if timestamp < self.unix_time => Err(UndecidedReason::StaleChain { age_seconds }),
            lead_seconds => Err(UndecidedReason::FutureChain { lead_seconds }),
        }
    }
}
