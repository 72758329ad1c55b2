//! What to ask about the tips of undrawn machines, once a tip has met all other conditions.
//!
//! A heavier one is promoted only after it has shown its real work, so that only an attacker with about the honest hash power can
//! cause a refusal. It answers each stage before the next one costs the honest nodes or the header budget more.

use std::{cmp::Reverse, collections::BTreeSet};

use superblock_chain::Work;
use superblock_verifier::{AdvisoryGap, Endpoint, PeerIndex, TipIndex};

use super::{
    Halt, Planner, Step, dispute::CLOSE_RACE_SAMPLE_COUNT, fork_search::EXPENSIVE_RATIO, wait_until,
};
use crate::sync::{dispatch::Service, plan::ProofExtent};

impl Planner<'_> {
    /// Requests what closes the `gaps` of `winner`. A heavier tip may replace the winner, so the lighter ones wait for it.
    pub(super) fn examine_advisory_tips(
        &mut self,
        winner: TipIndex,
        gaps: Vec<(Endpoint, AdvisoryGap)>,
    ) -> Halt {
        let (mut heavier, mut lighter) = (BTreeSet::new(), BTreeSet::new());
        for (_, gap) in &gaps {
            match *gap {
                AdvisoryGap::Claim => {}
                AdvisoryGap::Heavier(tip) => _ = heavier.insert((Reverse(self.get_work(tip)), tip)),
                AdvisoryGap::Lighter(tip) => _ = lighter.insert(tip),
            }
        }
        let tips = Vec::from_iter(heavier.iter().map(|(_, tip)| *tip).chain(lighter.iter().copied()));
        self.services.extend(tips.iter().map(|tip| (*tip, Service::Prompt)));
        let screened_tips = heavier
            .into_iter()
            .map(|(_, tip)| tip)
            .filter(|tip| self.screen_heavier_tip(winner, *tip).is_ok());
        let screened_tips = Vec::from_iter(screened_tips);
        self.plan.advisory.costly_tips =
            screened_tips.iter().copied().filter(|tip| self.is_costly(winner, *tip)).collect();
        // The tips of one side of a partition differ by a few blocks, and the budget has no room to prove each.
        if let Some(&tip) = screened_tips.first() {
            self.plan.advisory.promoted_tip = self.prove_heavier_tip(winner, tip).ok().map(|()| tip);
        } else {
            lighter.into_iter().for_each(|tip| _ = self.audit_against_lighter_tip(winner, tip));
        }
        let queries = tips.into_iter().filter_map(|tip| Some((tip, self.plan.queries.remove(&tip)?)));
        (self.plan.advisory.queries, self.plan.advisory.gaps) = (queries.collect(), gaps);
        Halt::Pending
    }

    /// Continues unless `leader`, the heaviest drawn tip, is below the stored chain, and an undrawn machine may reach that.
    pub(super) fn seek_stored_work(&mut self, leader: TipIndex) -> Step<()> {
        let evidence = self.evidence;
        if evidence.check_floor(leader).is_ok() {
            return Ok(());
        }
        // A wallet without that chain refuses then, and takes no tip that only the monitors have.
        let is_below_floor =
            evidence.find_attested_header().is_some_and(|header| header.work > self.get_work(leader));
        let mut gaps = evidence.list_advisory_gaps(leader);
        gaps.retain(|(endpoint, gap)| match *gap {
            _ if is_below_floor && evidence.is_monitor(PeerIndex(endpoint.peer)) => false,
            AdvisoryGap::Claim => true,
            AdvisoryGap::Heavier(tip) | AdvisoryGap::Lighter(tip) => evidence.check_floor(tip).is_ok(),
        });
        if gaps.is_empty() { Ok(()) } else { Err(self.examine_advisory_tips(leader, gaps)) }
    }

    /// Starts the first requests about the advisory tips that are far from the attested or the expected one, so that a staller's
    /// deadline runs beside the rest of the sync. They cost the honest nodes nothing.
    pub(super) fn start_advisory_checks(&mut self) {
        let evidence = self.evidence;
        let leader = self
            .expected_winner
            .filter(|_| evidence.check_quorum().is_ok())
            .map(|tip| evidence.get_tip(tip).header());
        let Some(header) = leader.or(evidence.find_attested_header()) else { return };
        for (endpoint, gap) in evidence.list_probable_gaps(header) {
            if let AdvisoryGap::Heavier(tip) = gap {
                if self.ranking.contains(&tip) {
                    continue;
                }
                self.start_advisory_screen(tip, header.work);
                if let Some(query) = self.plan.queries.remove(&tip) {
                    self.plan.advisory.queries.insert(tip, query);
                }
            }
            self.plan.advisory.gaps.push((endpoint, gap));
        }
        // The proof shows which stated tips are not among its last k blocks.
        if let Some(winner) = self.expected_winner {
            let mut gaps = match evidence.get_tip(winner).proof() {
                Some(_) => evidence.list_advisory_gaps(winner),
                None if leader.is_none() => return,
                None => evidence.list_sibling_machines(winner).map(|own| (own, AdvisoryGap::Claim)).collect(),
            };
            gaps.retain(|gap| gap.1 == AdvisoryGap::Claim && !self.plan.advisory.gaps.contains(gap));
            self.plan.advisory.gaps.extend(gaps);
        }
    }

    fn start_advisory_screen(&mut self, tip: TipIndex, rival_work: Work) {
        self.services.insert(tip, Service::Prompt);
        self.get_query(tip);
        self.start_screen(tip, rival_work);
    }

    /// The fork is located relative to the blocks of `winner`, because a forger chooses the number of its own.
    fn screen_heavier_tip(&mut self, winner: TipIndex, tip: TipIndex) -> Step<()> {
        self.start_advisory_screen(tip, self.get_work(winner));
        wait_until(!self.is_queried(tip))?;
        let fork = self.search_fork(winner, tip);
        wait_until(fork.is_bracketed())?;
        let has_passed = self.require_screen(tip, &fork.start);
        wait_until(has_passed && fork.is_located() && fork.start.height == fork.common_height)
    }

    /// Returns whether `winner` is a fork or a distant ancestor of `tip`. A tip up to k blocks on top of it endangers no promise.
    fn is_costly(&self, winner: TipIndex, tip: TipIndex) -> bool {
        let (own, start) = (self.evidence.get_tip(winner), self.evidence.locate_fork(winner, tip).start);
        start.height < own.block().height
            || self.evidence.get_tip(tip).block().height.saturating_sub(start.height)
                > self.evidence.consensus().suffix_length()
    }

    /// Continues once `tip` has answered as many samples as either side of a close race, and needs its machine for no proof.
    fn prove_heavier_tip(&mut self, winner: TipIndex, tip: TipIndex) -> Step<()> {
        let evidence = self.evidence;
        let start = evidence.locate_fork(winner, tip).start;
        wait_until(
            self.require_block(tip, start.height)
                & self.require_samples(tip, &start, CLOSE_RACE_SAMPLE_COUNT),
        )?;
        let (lacks_proof, needs_ancestry) =
            (evidence.get_tip(tip).proof().is_none(), evidence.lacks_ancestry(tip));
        let query = self.get_query(tip);
        (query.extent, query.round.needs_ancestry) =
            (lacks_proof.then_some(ProofExtent::Whole), needs_ancestry);
        wait_until(!lacks_proof && !needs_ancestry)
    }

    fn audit_against_lighter_tip(&mut self, winner: TipIndex, tip: TipIndex) -> Step<()> {
        let evidence = self.evidence;
        wait_until(!self.request_anchor(winner, tip))?;
        let fork = self.search_fork(winner, tip);
        wait_until(
            fork.is_bracketed() && (fork.ratio <= EXPENSIVE_RATIO || self.require_screen(tip, &fork.start)),
        )?;
        wait_until(fork.is_located())?;
        let proof = evidence.get_tip(winner).proof().expect("the winner has met all other conditions");
        let requirement = evidence.find_advisory_requirement(winner, tip);
        let gap = requirement.and_then(|requirement| evidence.find_audit_gap(winner, proof, &requirement));
        wait_until(self.request_gap(winner, gap.unwrap_or_default()))
    }
}
