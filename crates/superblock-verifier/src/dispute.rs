//! What a lighter claim requires of the leader.

use superblock_chain::BlockReference;

use crate::{
    Service, TipIndex, UndecidedReason,
    audit::{Requirement, SCREEN_SAMPLE_COUNT},
    fork::{EXPENSIVE_RATIO, Fork, compute_work_ratio, list_guided_sizes},
    needs::{Halt, Step, wait_until},
    rule::Rule,
};

/// The samples that both sides of a close race pass before it causes a refusal.
const CLOSE_RACE_SAMPLE_COUNT: usize = 48;
/// Below this share, a rival adds hardly more than the fewest samples of any audit.
pub(crate) const NEGLIGIBLE_RATIO: f64 = 0.1;
/// With more rivals than this, their audits could add up to the header budget, so all are screened.
const UNSCREENED_RIVAL_COUNT: usize = 2;

impl Rule<'_> {
    /// Returns what the unsettled tips among `lighter` require, and the stalled ones that cannot say.
    pub(crate) fn list_rival_requirements(
        &mut self,
        leader: TipIndex,
        lighter: &[TipIndex],
    ) -> Step<(Vec<Requirement>, Vec<TipIndex>)> {
        let (mut rivals, mut is_complete) = (Vec::new(), true);
        for &rival in lighter.iter().filter(|rival| !self.evidence.is_settled(leader, **rival)) {
            match self.is_audit_remembered(leader, rival) {
                Some(true) => {}
                Some(false) => rivals.push((rival, self.search_fork(leader, rival))),
                None => is_complete = false,
            }
        }
        // A rival is sampled only for a leader that has passed its own screen.
        let tip = self.evidence.get_tip(leader);
        let has_passed_before =
            tip.proof().is_some() && tip.sample_count() >= SCREEN_SAMPLE_COUNT + tip.unanswered_points.len();
        wait_until(
            rivals.iter().filter(|(_, fork)| !self.screen_tip(leader, fork)).count() == 0
                || has_passed_before,
        )?;
        let (mut requirements, mut unresolved) = (Vec::new(), Vec::new());
        for (rival, fork) in &rivals {
            match self.examine_rival(leader, *rival, fork, rivals.len()) {
                Ok(requirement) => requirements.push(requirement),
                Err(Halt::Pending) => unresolved.push(*rival),
                Err(refusal) => return Err(refusal),
            }
        }
        // A rival that owes nothing waits for the leader, and is not set aside for that.
        let is_slow =
            |rival: &TipIndex| self.get_service(*rival) > Service::Prompt && self.is_queried(*rival);
        let slow: Vec<_> = unresolved.iter().copied().filter(is_slow).collect();
        if !slow.is_empty() && self.get_service(leader) == Service::Prompt {
            self.record_blocker(leader, &slow, false);
        }
        let have_stalled =
            slow == unresolved && slow.iter().all(|rival| self.get_service(*rival) == Service::Stalled);
        wait_until(is_complete && have_stalled)?;
        Ok((requirements, unresolved))
    }

    fn is_queried(&self, tip: TipIndex) -> bool {
        self.needs.queries.get(&tip).is_some_and(|query| {
            let point_count = self.evidence.get_tip(tip).unanswered_points.len();
            query.draw.is_some() || query.prefix_sizes.len() + query.heights.len() + point_count > 0
        })
    }

    /// Returns false while `tip` owes the few samples that expose most liars before their proof is
    /// downloaded. It opens the block before them too, so that the pair check bounds the work after it.
    fn screen_tip(&mut self, tip: TipIndex, fork: &Fork) -> bool {
        let has_proof = self.evidence.get_tip(tip).proof().is_some();
        let is_audit_next =
            has_proof && self.get_service(tip) == Service::Prompt && fork.ratio <= EXPENSIVE_RATIO;
        is_audit_next
            || !fork.is_bracketed()
            || (self.require_block(tip, fork.start.height) || has_proof)
                & self.require_screen(tip, &fork.start)
    }

    /// Once any peer has misbehaved, screens the tips after the first of `ranking` in parallel, so that
    /// several liars cost the time of one. It stops at a tip that has shown its last blocks.
    pub(crate) fn screen_lighter_tips(&mut self, ranking: &[TipIndex]) {
        let (evidence, has_misbehaviour) = (self.evidence, self.has_misbehaviour());
        let is_unproven =
            |tip: &&TipIndex| has_misbehaviour && evidence.get_tip(**tip).walk().headers().is_empty();
        for (rank, &tip) in ranking.iter().take_while(is_unproven).enumerate().skip(1) {
            for &rival in &ranking[rank + 1..] {
                if evidence.is_settled(tip, rival) {
                    self.request_suffix(tip);
                } else {
                    let fork = self.search_fork(tip, rival);
                    self.screen_tip(tip, &fork);
                }
            }
        }
    }

    /// Returns whether `rival` needs no audit: `leader` extends the stored tip, which was audited for
    /// at least the rival's work after a block that the rival has opened. `None` while the rival is
    /// asked for that block.
    fn is_audit_remembered(&mut self, leader: TipIndex, rival: TipIndex) -> Option<bool> {
        let (audit, tip) =
            (self.evidence.stored().and_then(|stored| stored.audit), self.evidence.get_tip(rival));
        let Some(audit) = audit.filter(|audit| tip.block.work <= audit.work && !self.is_reorg(leader)) else {
            return Some(false);
        };
        let is_expected =
            audit.anchor.height <= tip.block.height && self.get_service(rival) == Service::Prompt;
        (!is_expected || self.require_block(rival, audit.anchor.height))
            .then(|| tip.opened_blocks.get(&audit.anchor.height) == Some(&audit.anchor))
    }

    /// Requests the next round of the search for the fork point. Returns what is known so far.
    fn search_fork(&mut self, leader: TipIndex, rival: TipIndex) -> Fork {
        let (leader_tip, rival_tip) = (self.evidence.get_tip(leader), self.evidence.get_tip(rival));
        let fork = Fork::locate(leader_tip, rival_tip);
        if !fork.is_located() {
            let is_first_round = rival_tip.prefix_roots.is_empty() || leader_tip.prefix_roots.is_empty();
            let guide = leader_tip.proof().filter(|_| is_first_round && !self.has_misbehaviour());
            let sizes = guide.map_or_else(
                || fork.list_prefix_sizes(),
                |proof| list_guided_sizes(proof, rival_tip.block.work).collect(),
            );
            for (index, tip) in [(leader, leader_tip), (rival, rival_tip)] {
                let is_missing =
                    |size: &&u64| **size <= tip.block.height && !tip.prefix_roots.contains_key(size);
                self.needs.get_query(index).prefix_sizes.extend(sizes.iter().filter(is_missing));
                if tip.prefix_roots.is_empty() {
                    self.needs.get_query(index).prefix_sizes.insert(tip.block.height);
                }
            }
            if fork.common_height == 0 && rival_tip.block.height < leader_tip.block.height {
                self.require_block(leader, rival_tip.block.height);
            }
        }
        if fork.start.height < fork.common_height {
            self.require_block(leader, fork.common_height);
            if leader_tip.proof().is_none() {
                // Either answer suffices, so a slow peer does not delay its own screening.
                self.require_block(rival, fork.common_height);
            }
        }
        fork
    }

    /// Returns the work that `rival` requires the leader to show, or the refusal for a close race.
    /// A rival whose claim is expensive must first answer samples itself, unless it is slow and
    /// the leader can afford the audit without that.
    fn examine_rival(
        &mut self,
        leader: TipIndex,
        rival: TipIndex,
        fork: &Fork,
        rival_count: usize,
    ) -> Step<Requirement> {
        let (leader_block, rival_block) =
            (self.evidence.get_tip(leader).block, self.evidence.get_tip(rival).block);
        let requirement = Requirement {
            start: fork.start,
            work: rival_block.work,
            rival: Some((rival, fork.common_height)),
        };
        let screen_ratio =
            if rival_count > UNSCREENED_RIVAL_COUNT { NEGLIGIBLE_RATIO } else { EXPENSIVE_RATIO };
        let is_examined = fork.is_bracketed()
            && (fork.ratio <= screen_ratio || self.require_screen(rival, &fork.start))
            && fork.is_located();
        let is_slow = self.get_service(rival) > Service::Prompt;
        if let Some(reason) = self.find_close_race(leader_block, &requirement) {
            if is_slow && fork.is_bracketed() {
                // Each of its rounds takes seconds, so it gets all its samples in one.
                self.require_samples(rival, &fork.start, CLOSE_RACE_SAMPLE_COUNT);
            }

            wait_until(is_examined && self.require_block(leader, fork.common_height))?;
            let have_passed =
                [leader, rival].map(|tip| self.require_samples(tip, &fork.start, CLOSE_RACE_SAMPLE_COUNT));
            wait_until(have_passed == [true; 2])?;
            return Err(Halt::Refuse(reason));
        }
        let is_affordable = is_slow && self.is_affordable(leader, &requirement);
        wait_until(is_examined || is_affordable)?;
        Ok(requirement)
    }

    /// Returns the refusal if the fork is deeper than k and the two sides have similar work after it.
    pub(crate) fn find_close_race(
        &self,
        leader: BlockReference,
        requirement: &Requirement,
    ) -> Option<UndecidedReason> {
        let Requirement { start, work, .. } = requirement;
        let is_deep = leader.height - start.height > self.evidence.consensus.suffix_length();
        (is_deep && compute_work_ratio(start, leader.work, *work) > self.policy.close_race_ratio).then(|| {
            UndecidedReason::CloseRace {
                fork_height: start.height,
                leader_work: leader.work - start.work,
                rival_work: work - start.work,
            }
        })
    }
}
