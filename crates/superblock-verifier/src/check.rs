//! The conditions of an adoption.

use superblock_chain::Work;
use superblock_proof::{Proof, compute_limited_score};

use crate::{
    AdvisoryGap, ClaimState, Endpoint, Evidence, FORK_SAMPLE_COUNT, FloorGap, PeerIndex, RequestId,
    StoredTipRelation, TipIndex, UnbeatenTip, UndecidedReason, VerifiedChain,
    chain::compute_recent_difficulty,
};

/// The first condition of [`Evidence::check_adoption`] that a tip does not meet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Missing {
    /// The tip fails a check of its own, or the sync has exceeded its budget.
    Eligibility(UndecidedReason),
    /// Its proof, or the ancestry proof for the stored tip.
    Proof,
    /// Answers to its samples, or its audit against the stored chain or a sparse span.
    Audit,
    /// These tips are heavier or have not been beaten, and not all of them can be overruled.
    Comparison(Vec<TipIndex>),
    /// The supporter quorum, to overrule claims or because a peer was skipped.
    Support {
        /// The tips to overrule.
        unserved: Vec<TipIndex>,
        /// The first request whose answer counts.
        fresh_from: RequestId,
    },
    /// It has not beaten these tips, which unready peers know of, and lacks the supporter quorum to overrule them.
    KnownTips(Vec<UnbeatenTip>),
    /// It has not beaten the tips of a majority of the monitors.
    Floor(Vec<FloorGap>),
    /// A drawn machine is unheard or unready, and too few monitors have been heard to replace it.
    Attestations,
    /// Further peers must be drawn, or a window is open.
    Claims,
    /// Too few peers have answered.
    Quorum(UndecidedReason),
    /// It has not beaten the tips of these undrawn machines, whose deadlines have not passed.
    Advisory(Vec<(Endpoint, AdvisoryGap)>),
}

fn require_condition(is_met: bool, missing: Missing) -> Result<(), Missing> {
    is_met.then_some(()).ok_or(missing)
}

impl Evidence {
    /// Returns the chain of `winner` if it may be adopted. `unix_time` can prevent that, but never selects a tip.
    ///
    /// The chain has at least the real work of each claim that has arrived and is not refuted, except with
    /// probability `2^-security_bits`, unless it is a recent ancestor of that claim or the claim was overruled.
    /// With monitors, it also has the work that a majority of them has attested, or else every drawn machine has been heard.
    pub fn check_adoption(&self, winner: TipIndex, unix_time: u64) -> Result<VerifiedChain, Missing> {
        let tip = self.get_tip(winner);
        require_condition(!self.is_over_budget, Missing::Eligibility(UndecidedReason::HeaderBudget))?;
        self.check_floor(winner).map_err(Missing::Eligibility)?;
        let is_claimed = self.list_claims(winner).next().is_some();
        let proof =
            tip.proof().filter(|_| is_claimed && !self.lacks_ancestry(winner)).ok_or(Missing::Proof)?;
        require_condition(
            tip.unanswered_points.is_empty()
                && self
                    .find_stored_requirement(winner)
                    .is_none_or(|stored| self.meets_stored_requirement(winner, stored))
                && self
                    .find_sparse_requirement(proof)
                    .is_none_or(|sparse| self.meets_requirement(winner, &sparse)),
            Missing::Audit,
        )?;

        let (mut audits, mut unserved) = (Vec::new(), Vec::new());
        for other in self.rank_tips().into_iter().filter(|other| *other != winner) {
            if self.get_tip(other).block.work > tip.block.work {
                unserved.extend((!self.is_recent_ancestor(winner, other)).then_some(other));
            } else if !self.is_settled(winner, other) && !self.is_audit_remembered(winner, other) {
                match self.find_audited_tip(winner, other) {
                    Some(audited) => audits.push((audited, other)),
                    None => unserved.push(other),
                }
            }
        }
        unserved.retain(|tip| {
            !self.is_superseded(*tip, |heavier| audits.iter().any(|(_, rival)| *rival == heavier))
        });
        require_condition(self.has_ready_peer(winner), Missing::Eligibility(UndecidedReason::NoReadyPeer))?;
        self.check_clock(proof, unix_time).map_err(Missing::Eligibility)?;
        let Some(fresh_from) = self.find_last_stall(&unserved, proof) else {
            return Err(Missing::Comparison(unserved));
        };
        let needs_support =
            !unserved.is_empty() || self.list_drawn_peers().any(|(_, peer)| peer.is_skipped());
        if needs_support && !self.count_support(winner, &unserved, fresh_from).is_quorum(&self.policy) {
            return Err(Missing::Support { unserved, fresh_from });
        }
        let unbeaten = self.list_unbeaten_tips(winner, proof);
        if !unbeaten.is_empty() && !self.count_support(winner, &unserved, fresh_from).is_quorum(&self.policy)
        {
            return Err(Missing::KnownTips(unbeaten));
        }
        if self.is_attested() {
            let gaps = self.list_floor_gaps(winner, proof);
            require_condition(gaps.is_empty(), Missing::Floor(gaps))?;
        }
        require_condition(
            self.list_awaited_machines(Some(winner)).next().is_none()
                && self.count_missing_peers(|_| true) == 0,
            Missing::Claims,
        )?;
        require_condition(
            !self.has_monitors()
                || self.is_attested()
                || (self.has_heard_all_machines(winner) && !self.has_unready_peer()),
            Missing::Attestations,
        )?;
        self.check_quorum().map_err(Missing::Quorum)?;
        let gaps = self.list_advisory_gaps(winner);
        require_condition(gaps.is_empty(), Missing::Advisory(gaps))?;

        let inherited_audit =
            self.stored().and_then(|stored| stored.audit).filter(|_| !self.is_reorg(winner));
        let audit = self.summarize_audits(&audits).or(inherited_audit);
        let mut chain =
            VerifiedChain::new(self, unix_time, proof, self.find_stored_tip_relation(winner), audit);
        chain.overruled_peers = self.list_claimants(&unserved);
        chain.overruled_peers.extend(unbeaten.iter().map(|tip| tip.peer));
        chain.overruled_peers.sort_unstable();
        chain.overruled_peers.dedup();
        Ok(chain)
    }

    /// Checks that `tip` reaches the stored chain and the network's minimum.
    pub fn check_floor(&self, tip: TipIndex) -> Result<(), UndecidedReason> {
        let (work, minimum_work) = (self.get_tip(tip).block.work, self.policy.minimum_work);
        let stored_work = self.stored().map_or(0, |stored| stored.shown_work);
        if work < stored_work {
            Err(UndecidedReason::BelowStoredWork { work, stored_work })
        } else if work < minimum_work {
            Err(UndecidedReason::BelowMinimumWork { work, minimum_work })
        } else {
            Ok(())
        }
    }

    /// Returns whether `tip` needs an ancestry proof. The merge drops old headers whether or not the stored
    /// tip survived, so below the last k blocks only the history shows which is the case.
    pub fn lacks_ancestry(&self, tip: TipIndex) -> bool {
        let tip = self.get_tip(tip);
        tip.contains_stored_tip.is_none()
            && self
                .get_stored_height()
                .is_some_and(|height| height < self.consensus.get_stable_height(tip.block.height))
    }

    /// Returns `None` without a stored chain, and while the proof or the ancestry is missing.
    pub(crate) fn find_stored_tip_relation(&self, index: TipIndex) -> Option<StoredTipRelation> {
        let (tip, stored) = (self.get_tip(index), &self.stored()?.proof);
        let proof = tip.proof().filter(|_| !self.lacks_ancestry(index))?;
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

    pub(crate) fn is_reorg(&self, tip: TipIndex) -> bool {
        matches!(self.find_stored_tip_relation(tip), Some(StoredTipRelation::Reorged { .. }))
    }

    /// Returns whether the stored audit beats `rival`. Without the rival's own opening of the anchor, a hostile
    /// leader and a hostile rival could have agreed on one that follows unmined blocks.
    pub fn is_audit_remembered(&self, leader: TipIndex, rival: TipIndex) -> bool {
        let opened_blocks = &self.get_tip(rival).opened_blocks;
        self.find_remembered_audit(leader, rival)
            .is_some_and(|audit| opened_blocks.get(&audit.anchor.height) == Some(&audit.anchor))
    }

    /// A peer that is catching up defeats lighter chains, but does not vouch for its own.
    pub fn has_ready_peer(&self, winner: TipIndex) -> bool {
        self.list_valid_claims()
            .filter(|claim| !self.peers[claim.peer.0].is_delisted)
            .any(|claim| claim.ready_request.is_some() && self.is_near(winner, claim))
    }

    fn check_clock(&self, proof: &Proof, unix_time: u64) -> Result<(), UndecidedReason> {
        let timestamp = proof.get_stable_header(&self.consensus).header.timestamp;
        match unix_time.abs_diff(timestamp) {
            seconds if seconds <= self.policy.clock_tolerance_seconds => Ok(()),
            age_seconds if timestamp < unix_time => Err(UndecidedReason::StaleChain { age_seconds }),
            lead_seconds => Err(UndecidedReason::FutureChain { lead_seconds }),
        }
    }

    /// Returns the first request after the last stall, if supporters may overrule the `unserved` tips: all their
    /// claims have stalled, and none has a higher score than `winner`.
    fn find_last_stall(&self, unserved: &[TipIndex], winner: &Proof) -> Option<RequestId> {
        let mut states = unserved.iter().flat_map(|tip| self.list_claims(*tip)).map(|claim| claim.state);
        let last_stall = states.try_fold(RequestId::default(), |last, state| match state {
            ClaimState::Standing => None,
            ClaimState::Stalled { fresh_from } => Some(last.max(fresh_from)),
        });
        last_stall.filter(|_| !unserved.iter().any(|tip| self.has_higher_score(*tip, winner)))
    }

    /// The comparison at the fork level: returns whether the proof of `tip`, if it has arrived, scores above the
    /// winner's committed work by k / 2 of the winner's recent blocks. Scores are in work, and a header's own work
    /// is capped, so neither cheap blocks nor one lucky block can prevent a decision. Superblocks can be ground,
    /// so they count only for a tip that has answered samples.
    fn has_higher_score(&self, tip: TipIndex, winner: &Proof) -> bool {
        let (consensus, tip) = (&self.consensus, self.get_tip(tip));
        let Some(proof) = tip.proof() else { return false };
        let (fork_point, difficulty) =
            (winner.find_common_header(proof).to_reference(), compute_recent_difficulty(consensus, winner));
        let points = Vec::from_iter(tip.samples.list_points_after(fork_point.work));
        let unanswered_count = tip.unanswered_points.iter().filter(|point| points.contains(point)).count();
        let is_score_supported = proof.compute_fork_level(fork_point.height) == 0
            || points.len() >= FORK_SAMPLE_COUNT + unanswered_count;
        let headers = proof.get_headers_after(fork_point.height);
        let score =
            compute_limited_score(consensus, headers, tip.block.work - fork_point.work, 2 * difficulty);
        is_score_supported
            && fork_point.work + score.get_capped_weight()
                > winner.tip().header.work + difficulty * Work::from(consensus.suffix_length()) / 2
    }

    /// Returns the peers that claim any of `tips`, in the order of the draw.
    pub fn list_claimants(&self, tips: &[TipIndex]) -> Vec<PeerIndex> {
        let mut peers: Vec<_> =
            tips.iter().flat_map(|tip| self.list_claims(*tip)).map(|claim| claim.peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}
