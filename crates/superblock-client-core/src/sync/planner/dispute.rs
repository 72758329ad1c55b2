//! What to ask about the lighter tips.

use std::cmp::Reverse;

use litemap::LiteMap;
use superblock_verifier::{FORK_SAMPLE_COUNT, HEADER_BUDGET, Requirement, TipIndex};

use super::{
    Halt, Planner, Step,
    audit::{FIRST_SAMPLE_COUNT, SCREEN_SAMPLE_COUNT},
    fork_search::{EXPENSIVE_RATIO, ForkSearch},
    wait_until,
};
use crate::sync::{
    dispatch::Service,
    plan::{ProofExtent, has_passed_screen},
};

/// The samples that both sides of a close race pass before it causes a refusal.
pub(super) const CLOSE_RACE_SAMPLE_COUNT: usize = 48;
/// Below this share, a rival adds hardly more than the fewest samples of any audit.
const NEGLIGIBLE_RATIO: f64 = 0.1;
/// With more rivals than this, their audits could add up to the header budget, so all answer a few samples.
const UNSCREENED_RIVAL_COUNT: usize = 2;
/// Among more rivals than that, the most samples that the leader answers to save the wait for a slow one.
const SLOW_RIVAL_SAMPLE_LIMIT: usize = 128;

/// What the examination of one rival needs to know about the others.
struct OtherRivals {
    are_many: bool,
    /// Whether an audit against a prompt one, which the sync cannot do without, is to come first.
    has_open_audit: bool,
    /// For each service, the heaviest one that is in a close race.
    race_rivals: LiteMap<Service, TipIndex>,
}

impl Planner<'_> {
    /// Returns what the tips among `lighter` require of `leader`, apart from those that stalled before they could say,
    /// and whether that list is complete.
    pub(super) fn list_rival_requirements(
        &mut self,
        leader: TipIndex,
        lighter: &[TipIndex],
    ) -> Step<(Vec<Requirement>, bool)> {
        let evidence = self.evidence;
        let mut rivals = evidence.list_unsettled_tips(leader, lighter);
        rivals.retain(|&rival| !evidence.is_audit_remembered(leader, rival));
        // A peer that is catching up claims a heavier tip in each answer, and only the last one needs an audit.
        let candidates = rivals.clone();
        let may_be_beaten = |heavier| {
            candidates.contains(&heavier)
                && (self.get_service(heavier) < Service::Stalled
                    || evidence.find_audited_tip(leader, heavier).is_some())
        };
        rivals.retain(|&rival| {
            !(self.has_only_unready_claimants(rival) && evidence.is_superseded(rival, may_be_beaten))
        });
        let are_many = rivals.len() > UNSCREENED_RIVAL_COUNT;
        rivals.retain(|&rival| evidence.find_audited_tip(leader, rival).is_none());
        let is_complete = rivals.extract_if(.., |rival| self.request_anchor(leader, *rival)).count() == 0;
        if self.get_service(leader) > Service::Prompt {
            wait_until(self.screen_against_one(leader, &rivals))?;
        } else if !rivals.is_empty() {
            wait_until(!self.request_extension(leader, lighter))?;
            // Among many rivals, a probable forger answers the samples for one before those for all the others.
            let is_suspect = self.has_misbehaviour
                && rivals.len() > UNSCREENED_RIVAL_COUNT
                && self.find_common_tip().is_some_and(|tip| rivals.contains(&tip));
            wait_until(self.screen_against_one(leader, &rivals) || !is_suspect)?;
        }
        let rivals: Vec<_> =
            rivals.into_iter().map(|rival| (rival, self.search_fork(leader, rival))).collect();
        // A rival is sampled only for a leader that has passed its own screen.
        let tip = evidence.get_tip(leader);
        let has_passed_before = tip.proof().is_some()
            && tip.sample_count() >= SCREEN_SAMPLE_COUNT + tip.unanswered_points().len();
        wait_until(
            rivals.iter().filter(|(_, fork)| !self.screen_tip(leader, fork)).count() == 0
                || has_passed_before,
        )?;
        let (mut requirements, mut unresolved, mut race) = (Vec::new(), Vec::new(), None);
        let has_open_audit = rivals.iter().any(|(rival, fork)| {
            self.get_service(*rival) == Service::Prompt && fork.ratio <= evidence.policy().close_race_ratio
        });
        let mut others =
            OtherRivals { are_many, has_open_audit: has_open_audit && are_many, race_rivals: LiteMap::new() };
        for (rival, fork) in &rivals {
            match self.examine_rival(leader, *rival, fork, &mut others) {
                Ok(requirement) => requirements.push(requirement),
                Err(Halt::Pending) => unresolved.push(*rival),
                Err(refusal) => race = race.or(Some((*rival, refusal))),
            }
        }
        for &rival in others.race_rivals.values().filter(|_| race.is_none()) {
            self.prepare_race_check(rival, lighter);
        }
        if let Some((rival, refusal)) = race {
            // Two forged tips can share their unmined blocks, which only a third tip's fork point exposes.
            let have_passed = [leader, rival].map(|side| self.screen_against_all(side, lighter));
            if have_passed == [true; 2] {
                return self.refresh_race(leader, rival).and(Err(refusal));
            }
            wait_until(have_passed[0])?;
            unresolved.push(rival);
        }
        if unresolved.iter().any(|rival| self.has_slow_claimants(*rival)) {
            self.draw_supporters();
        }
        // A rival that has no open question waits for the leader, and is not set aside for that.
        let is_slow =
            |rival: &TipIndex| self.get_service(*rival) > Service::Prompt && self.is_queried(*rival);
        let slow: Vec<_> = unresolved.iter().copied().filter(is_slow).collect();
        if !slow.is_empty() && self.get_service(leader) == Service::Prompt {
            self.record_blockers(leader, &slow);
        }
        let have_stalled =
            slow == unresolved && slow.iter().all(|rival| self.get_service(*rival) == Service::Stalled);
        let is_early = slow == unresolved
            && !requirements.is_empty()
            && (has_passed_screen(tip) || tip.proof().is_some());
        wait_until(is_complete && (have_stalled || is_early))?;
        Ok((requirements, have_stalled))
    }

    /// Returns the work that `rival` requires the leader to show, or the refusal for a close race.
    /// A rival whose claim is expensive must first answer samples itself, unless it is slow and
    /// the leader can afford the audit without that.
    fn examine_rival(
        &mut self,
        leader: TipIndex,
        rival: TipIndex,
        fork: &ForkSearch,
        others: &mut OtherRivals,
    ) -> Step<Requirement> {
        let requirement = self.evidence.build_requirement(leader, rival);
        let is_screened = fork.is_bracketed()
            && match fork.ratio {
                ratio if ratio > EXPENSIVE_RATIO => self.require_screen(rival, &fork.start),
                ratio if ratio > NEGLIGIBLE_RATIO && others.are_many => {
                    let has_samples = self.evidence.get_tip(rival).count_samples_after(&fork.start)
                        >= FIRST_SAMPLE_COUNT / 2;
                    self.require_samples(rival, &fork.start, if has_samples { 0 } else { FIRST_SAMPLE_COUNT })
                }
                _ => true,
            };
        let (is_examined, is_slow) =
            (is_screened && fork.is_located(), self.get_service(rival) > Service::Prompt);
        if let Some(reason) = self.evidence.find_close_race(leader, &requirement) {
            // One close race suffices for a refusal, and none matters while a heavier tip stands.
            let is_first = fork.is_bracketed()
                && !self.is_outranked(leader)
                && *others.race_rivals.entry(self.get_service(rival)).or_insert(rival) == rival;
            if is_slow && !fork.is_bracketed() {
                self.start_rival_screen(rival, leader);
            } else if is_slow && is_first {
                // Each of its rounds takes seconds, so it gets all its samples in one.
                self.require_samples(rival, &fork.start, CLOSE_RACE_SAMPLE_COUNT);
            }
            wait_until(is_examined && is_first && self.require_block(leader, fork.common_height))?;
            let have_passed =
                [leader, rival].map(|tip| self.require_samples(tip, &fork.start, CLOSE_RACE_SAMPLE_COUNT));
            wait_until(have_passed == [true; 2])?;
            return Err(Halt::Refuse(reason));
        }
        let is_cheap = self.evidence.is_affordable(leader, &requirement)
            && !others.has_open_audit
            && (!others.are_many
                || self.evidence.count_missing_samples(leader, &requirement) <= SLOW_RIVAL_SAMPLE_LIMIT);
        wait_until(is_examined || (is_slow && is_cheap))?;
        Ok(requirement)
    }

    pub(super) fn is_queried(&self, tip: TipIndex) -> bool {
        self.plan.queries.get(&tip).is_some_and(|query| {
            let point_count = self.evidence.get_tip(tip).unanswered_points().len();
            query.draw.is_some()
                || query.round.prefix_sizes.len() + query.round.heights.len() + point_count > 0
        })
    }

    /// Returns whether `rival` is being asked for the anchor of a remembered audit, which would replace a new one.
    pub(super) fn request_anchor(&mut self, leader: TipIndex, rival: TipIndex) -> bool {
        self.evidence.find_remembered_audit(leader, rival).is_some_and(|audit| {
            audit.anchor.height <= self.evidence.get_tip(rival).block().height
                && self.get_service(rival) == Service::Prompt
                && !self.require_block(rival, audit.anchor.height)
        })
    }

    /// Returns false while `tip` lacks the samples that expose most forgers before their proof is
    /// downloaded. It opens the block before them too, so that the pair check bounds the work after it.
    fn screen_tip(&mut self, tip: TipIndex, fork: &ForkSearch) -> bool {
        let has_proof = self.evidence.get_tip(tip).proof().is_some();
        let is_audit_next = has_proof
            && self.state.first_download.is_some()
            && self.get_service(tip) == Service::Prompt
            && fork.ratio <= EXPENSIVE_RATIO
            && self
                .evidence
                .get_tip(tip)
                .proof()
                .is_some_and(|proof| self.evidence.find_sparse_requirement(proof).is_none());
        is_audit_next
            || !fork.is_bracketed()
            || (self.require_block(tip, fork.start.height) || has_proof)
                & self.require_screen(tip, &fork.start)
    }

    /// Locates the forks of `rival` with the lighter ones of `others` while its close race is examined, and adds the
    /// screens against those to the race's samples. In sequence, they would take three more rounds.
    fn prepare_race_check(&mut self, rival: TipIndex, others: &[TipIndex]) {
        if self.evidence.get_tip(rival).sample_count() >= CLOSE_RACE_SAMPLE_COUNT {
            self.screen_against_all(rival, others);
            return;
        }
        for other in self.list_lighter_rivals(rival, others) {
            self.search_fork(rival, other);
        }
    }

    fn list_lighter_rivals(&self, tip: TipIndex, others: &[TipIndex]) -> Vec<TipIndex> {
        let is_rival = |other: &TipIndex| {
            *other != tip
                && self.get_work(*other) <= self.get_work(tip)
                && !self.evidence.is_settled(tip, *other)
        };
        others.iter().copied().filter(is_rival).collect()
    }

    /// Returns whether `tip` has passed a screen after its fork point with each of `others` that is lighter.
    fn screen_against_all(&mut self, tip: TipIndex, others: &[TipIndex]) -> bool {
        let mut has_passed = true;
        for other in self.list_lighter_rivals(tip, others) {
            let fork = self.search_fork(tip, other);
            has_passed &= match fork.is_bracketed() {
                true => self.require_screen(tip, &fork.start),
                false => self.get_service(other) == Service::Stalled,
            };
        }
        has_passed
    }

    /// Once any peer has misbehaved, screens the tips after the first of `ranking` in parallel, so that
    /// several forgers cost the time of one. It stops at a tip that has shown its last blocks, or after the
    /// one with the most claimants.
    pub(super) fn screen_lighter_tips(&mut self, ranking: &[TipIndex]) {
        let (evidence, has_misbehaviour) = (self.evidence, self.has_misbehaviour);
        let is_unproven =
            |tip: &&TipIndex| has_misbehaviour && evidence.get_tip(**tip).walk().headers().is_empty();
        // Honest peers that are slow and mine have many sibling tips, whose suffixes would use up the budget.
        let is_suffix_needed = evidence.list_drawn_peers().any(|(_, peer)| peer.wrong_reply.is_some())
            || evidence.count_headers() <= HEADER_BUDGET / 5;
        let common_tip = self.find_common_tip();
        let tip_count =
            ranking.iter().position(|tip| Some(*tip) == common_tip).map_or(ranking.len(), |index| index + 1);
        for (rank, &tip) in ranking[..tip_count].iter().take_while(is_unproven).enumerate().skip(1) {
            let rivals = evidence.list_unsettled_tips(tip, &ranking[rank + 1..]);
            if rivals.len() < ranking[rank + 1..].len() && is_suffix_needed {
                self.request_suffix(tip);
            }
            self.screen_against_one(tip, &rivals);
        }
    }

    /// Screens a tip that has neither a proof nor a screen against the one of `rivals` that is most likely honest, which
    /// costs less than a search for each. Returns whether the others can follow.
    fn screen_against_one(&mut self, index: TipIndex, rivals: &[TipIndex]) -> bool {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(index));
        let rival = rivals
            .iter()
            .max_by_key(|rival| (Reverse(self.get_service(**rival)), evidence.list_claims(**rival).count()));
        let is_screened =
            tip.proof().is_some() || tip.sample_count() >= FORK_SAMPLE_COUNT + tip.unanswered_points().len();
        let Some(&rival) = rival.filter(|rival| !is_screened && self.get_service(**rival) < Service::Stalled)
        else {
            return true;
        };
        self.start_screen(index, self.get_work(rival));
        let fork = self.search_fork(index, rival);
        self.screen_tip(index, &fork) && fork.is_bracketed()
    }

    /// Returns whether the last blocks of `leader` are being fetched, because they may extend one of `lighter` that
    /// has been audited.
    fn request_extension(&mut self, leader: TipIndex, lighter: &[TipIndex]) -> bool {
        let (evidence, height) = (self.evidence, self.evidence.get_tip(leader).block().height);
        let heights = evidence.consensus().get_stable_height(height)..height;
        let mut bases = lighter.iter().map(|tip| evidence.get_tip(*tip));
        let is_requested = evidence.get_tip(leader).walk().headers().is_empty()
            && bases.any(|base| {
                heights.contains(&base.block().height) && base.proof().is_some() && base.sample_count() > 0
            });
        if is_requested {
            self.get_query(leader).extent = Some(ProofExtent::Suffix);
        }
        is_requested
    }
}
