//! Which peers to draw, to skip and to ask again.

use superblock_verifier::{ClaimState, Peer, PeerIndex, RequestId, Support, TipIndex, WIDE_SAMPLE_SIZE};

use super::{Planner, Step, known_tips::REFRESHED_CLAIMANT_COUNT, wait_until};
use crate::sync::dispatch::Service;

/// The most close races of one sync that are checked with new claims.
const RACE_CHECK_LIMIT: usize = 3;
/// The fewest peers that are drawn to overrule a claim.
const NARROW_SAMPLE_SIZE: usize = 18;

impl Planner<'_> {
    /// Returns whether `peer` is replaced as if it were silent, although its window may be open.
    fn is_overdue(&self, peer: PeerIndex) -> bool {
        !self.evidence.nodes()[peer.0].has_answered()
            && self.state.list_machines(peer).any(|endpoint| self.state.get_machine(endpoint).is_overdue)
    }

    /// Returns whether any peer has not answered yet, and is not overdue.
    pub(super) fn is_claim_expected(&self) -> bool {
        self.evidence
            .list_drawn_peers()
            .any(|(index, peer)| !peer.is_skipped() && !peer.has_answered() && !self.is_overdue(index))
    }

    /// Returns whether each asked peer has answered or had its window. Further replicas do not count: which of
    /// them are asked depends on the expected winner.
    pub(super) fn has_heard_each_peer(&self) -> bool {
        self.evidence
            .list_awaited_machines(None)
            .all(|endpoint| self.evidence.nodes()[endpoint.peer].has_answered())
    }

    /// Returns the prompt tip with the most claimants, if it has several. It is only a guess at the winner.
    pub(super) fn find_common_tip(&self) -> Option<TipIndex> {
        let counts = self
            .ranking
            .iter()
            .copied()
            .filter(|tip| self.get_service(*tip) == Service::Prompt)
            .map(|tip| (self.evidence.list_claims(tip).count(), tip));
        counts.max_by_key(|(count, _)| *count).filter(|(count, _)| *count > 1).map(|(_, tip)| tip)
    }

    fn draw_peers(&mut self, peer_count: usize) {
        self.plan.draw_count = self.plan.draw_count.max(peer_count.min(self.evidence.count_undrawn_peers()));
    }

    pub(super) fn widen_sample(&mut self) {
        self.draw_peers(self.evidence.count_widening_peers());
    }

    /// Draws the peers that may overrule a slow claim. Each further hostile one can add an audit, so a long list is
    /// drawn only as far as the quorum needs, while few peers are slow. Returns whether that is the case.
    pub(super) fn draw_supporters(&mut self) -> bool {
        let peers = self.evidence.list_drawn_peers();
        let slow_peers = peers.clone().filter(|(index, peer)| {
            peer.wrong_reply.is_none()
                && (peer.is_skipped() || self.state.is_slow(*index) || self.is_overdue(*index))
        });
        let slow_count = slow_peers.count();
        // Their tips get a full attempt only once half of a widened sample does not serve them.
        let sample_size = NARROW_SAMPLE_SIZE.max(WIDE_SAMPLE_SIZE / 2 + slow_count);
        let is_narrow = self.evidence.count_eligible_peers() > WIDE_SAMPLE_SIZE
            && self.evidence.count_widening_peers() > 0
            && slow_count <= NARROW_SAMPLE_SIZE / 4;
        let common_tip = self.find_common_tip().filter(|tip| is_narrow && !self.has_slow_claimants(*tip));
        let count = common_tip.and_then(|tip| self.count_quorum_draws(Some(tip)));
        match count {
            Some(count) => self.draw_peers(count.max(sample_size.saturating_sub(peers.count()))),
            None => self.widen_sample(),
        }
        count.is_some()
    }

    /// Returns the number of peers to draw until the supporter quorum is within reach, for `tip` or for any, if a
    /// widened sample allows that.
    fn count_quorum_draws(&self, tip: Option<TipIndex>) -> Option<usize> {
        let (evidence, mut support) = (self.evidence, Support::default());
        let drawn_count = evidence.list_drawn_peers().count();
        let mut peers = evidence.nodes()[..drawn_count + evidence.count_widening_peers()].iter().enumerate();
        let last_index = peers.position(|(index, peer): (usize, &Peer)| {
            let may_support = evidence.list_peer_claims(PeerIndex(index)).any(|claim| {
                claim.ready_request.is_some() && tip.is_none_or(|tip| evidence.is_near(tip, claim))
            });
            if peer.wrong_reply.is_none() && (may_support || !peer.has_answered()) {
                support.sample_size += 1;
                support.supporter_count +=
                    usize::from(!peer.is_skipped() && !self.is_overdue(PeerIndex(index)));
            }
            index + 1 >= drawn_count && support.is_quorum(evidence.policy())
        })?;
        Some(last_index + 1 - drawn_count)
    }

    /// A sync that skips a peer needs the supporter quorum, so it draws until that is within reach. If the list
    /// cannot give it, the skipped peers are asked instead.
    pub(super) fn draw_missing_peers(&mut self) {
        let evidence = self.evidence;
        // A flood stops the clock until a prompt answer, so silent peers are not replaced as overdue.
        // A peer that prolongs its window will probably have to be overruled, so the other windows start now.
        if self.state.is_flooded() || self.state.has_prolonged_window() {
            self.widen_sample();
        }
        if evidence.list_drawn_peers().any(|(_, peer)| peer.is_skipped()) {
            if self.count_quorum_draws(None).is_none() {
                return self.asks_skipped_peers = true;
            }
            self.draw_peers(
                self.count_quorum_draws(self.find_common_tip()).unwrap_or(evidence.count_widening_peers()),
            );
        }
        let counts_silence = !self.lacks_only_relays();
        self.draw_peers(evidence.count_missing_peers(|peer| counts_silence && self.is_overdue(peer)));
    }

    /// Returns whether a sync without UDP has no relayed claim and no overdue request. An omission then shows nothing about
    /// a peer, and a wider draw would include a peer that blocks the sync in each retry.
    fn lacks_only_relays(&self) -> bool {
        let state = &self.state;
        state.options.defers_datagrams
            && self.evidence.claims().iter().all(|claim| claim.replica.is_some())
            && !state.has_overdue_request()
    }

    /// While even stale answers would not make a quorum for `winner`, draws in place of the peers that have left
    /// the sample, and then asks the skipped ones.
    pub(super) fn seek_supporters(&mut self, winner: TipIndex, unserved: &[TipIndex]) {
        // Each further peer can add an audit, and without a `supporter_count` no number of them overrules a claim.
        if !self.evidence.policy().allows_overruling() {
            return self.widen_sample();
        }
        let support = self.evidence.count_support(winner, unserved, RequestId::default());
        if support.is_quorum(self.evidence.policy()) {
            return;
        }
        if !unserved.is_empty() && self.draw_supporters() {
            let missing_count =
                self.evidence.policy().supporter_count.saturating_sub(support.supporter_count);
            self.draw_peers(missing_count.max(1) * usize::from(!self.is_claim_expected()));
        } else {
            self.draw_peers(
                WIDE_SAMPLE_SIZE.saturating_sub(support.sample_size)
                    * usize::from(!unserved.is_empty() || !self.is_claim_expected()),
            );
            self.asks_skipped_peers |= self.plan.draw_count == 0 && !self.is_claim_expected();
        }
    }

    /// Asks the peers whose support for `winner` is missing or stale. Continues once all have had their chance.
    pub(super) fn refresh_support(
        &mut self,
        winner: TipIndex,
        unserved: &[TipIndex],
        fresh_from: RequestId,
    ) -> Step<()> {
        let evidence = self.evidence;
        let peers = evidence.list_drawn_peers().filter(|(index, peer)| {
            let mut claims = evidence.list_peer_claims(*index);
            peer.is_asked
                && peer.wrong_reply.is_none()
                && !claims.any(|claim| {
                    unserved.contains(&claim.tip) || evidence.is_support(claim, winner, fresh_from)
                })
        });
        let (slow, prompt): (Vec<_>, Vec<_>) =
            peers.map(|(index, _)| index).partition(|peer| self.state.is_slow(*peer));
        // A slow peer would hold up a relay, and could answer with one more false claim, so it is asked last.
        let mut support = evidence.count_support(winner, unserved, fresh_from);
        let has_supported = |peer: &&PeerIndex| {
            evidence
                .list_peer_claims(**peer)
                .any(|claim| evidence.is_support(claim, winner, RequestId::default()))
        };
        support.supporter_count += prompt.iter().filter(has_supported).count();
        let prompt_step = self.refresh_claims(prompt, fresh_from);
        wait_until(prompt_step.is_ok() || !support.is_quorum(evidence.policy()))?;
        self.refresh_claims(slow, fresh_from).and(prompt_step)
    }

    /// Asks each prompt peer for its claim once more, after a round about one of the `slow` tips has been pending for
    /// a fifth of its timeout. A peer that has changed its claim then times out concurrently, and not after the request for fresh support.
    pub(super) fn refresh_claims_early(&mut self, slow: &[TipIndex]) {
        let (state, evidence) = (self.state, self.evidence);
        let delay = evidence.policy().request_timeout / 5;
        let has_stall = evidence.claims().iter().any(|claim| claim.state != ClaimState::Standing);
        if has_stall || !evidence.policy().allows_overruling() {
            return;
        }
        let rounds = state.list_rounds().filter(|round| slow.contains(&round.tip));
        let start_times = rounds.filter_map(|round| round.first_attempt_at);
        let Some(due_time) = start_times.min().map(|time| time.saturating_add(delay)) else { return };
        // Each further round of a slow claimant would otherwise cost a request to every peer.
        if state.now() < due_time || due_time > delay.saturating_mul(7) {
            return;
        }
        let is_due = |peer: &PeerIndex| {
            let mut requests =
                state.list_machines(*peer).filter_map(|endpoint| state.get_machine(endpoint).claim_request);
            !state.is_slow(*peer)
                && evidence.nodes()[peer.0].wrong_reply.is_none()
                && evidence
                    .list_peer_claims(*peer)
                    .map(|claim| claim.request)
                    .max()
                    .is_some_and(|answered_id| requests.all(|(id, time)| time < due_time || answered_id < id))
        };
        self.plan.refreshed_peers.extend(evidence.list_drawn_peers().map(|(index, _)| index).filter(is_due));
    }

    /// Asks some claimants of `winner` again while only stalled tips near it block it. Such a tip may be the last block of a miner
    /// that has died, and their next blocks beat it.
    pub(super) fn refresh_against_orphans(&mut self, winner: TipIndex, unserved: &[TipIndex]) {
        let evidence = self.evidence;
        let may_be_orphan = |tip: &TipIndex| {
            self.get_service(*tip) == Service::Stalled
                && evidence.list_claims(*tip).all(|claim| evidence.is_near(winner, claim))
        };
        if !evidence.policy().allows_overruling() && unserved.iter().all(may_be_orphan) {
            self.plan
                .refreshed_peers
                .extend(evidence.list_claimants(&[winner]).into_iter().take(REFRESHED_CLAIMANT_COUNT));
        }
    }

    /// The claims of a close race may be from before and after a reorg, so both sides are asked again.
    pub(super) fn refresh_race(&mut self, leader: TipIndex, rival: TipIndex) -> Step<()> {
        let (evidence, checks) = (self.evidence, &self.state.race_checks);
        wait_until(self.has_heard_each_peer())?;
        if checks.len() >= RACE_CHECK_LIMIT && !checks.contains_key(&rival) {
            return Ok(());
        }
        let fresh_from = checks.get(&rival).copied().unwrap_or(self.state.verifier.timeouts().next_id());
        let mut peers = evidence.list_claimants(&[leader, rival]);
        peers.retain(|peer| evidence.list_peer_claims(*peer).all(|claim| claim.request < fresh_from));
        self.plan.race_checks.insert(rival, fresh_from);
        self.refresh_claims(peers, fresh_from)
    }

    pub(super) fn refresh_claims(&mut self, peers: Vec<PeerIndex>, fresh_from: RequestId) -> Step<()> {
        let timeouts = self.state.verifier.timeouts();
        let has_ended = |endpoint| {
            let request = self.state.get_machine(endpoint).claim_request;
            request.is_some_and(|(id, _)| {
                id >= fresh_from && (timeouts.has_expired(id) || !timeouts.is_open(id))
            })
        };
        let is_complete = peers.iter().all(|peer| {
            let is_fresh = self.evidence.list_peer_claims(*peer).any(|claim| claim.request >= fresh_from);
            (is_fresh && self.state.list_machines(*peer).count() == 1)
                || self.state.list_machines(*peer).all(has_ended)
        });
        self.plan.refreshed_peers.extend(peers);
        self.plan.fresh_from = self.plan.fresh_from.max(fresh_from);
        wait_until(is_complete)
    }

    /// Until the expected winner's headers arrive, a ready peer that is near it is assumed to support it.
    pub(super) fn list_awaited_machines(&mut self) {
        let evidence = self.evidence;
        let unproven = self.expected_winner.filter(|tip| evidence.get_tip(*tip).proof().is_none());
        let machines = evidence.list_awaited_machines(self.expected_winner).filter(|endpoint| {
            let mut claims = evidence.list_peer_claims(PeerIndex(endpoint.peer));
            !evidence.accepts_any_machine(PeerIndex(endpoint.peer))
                || !unproven.is_some_and(|tip| {
                    claims.any(|claim| claim.ready_request.is_some() && evidence.is_near(tip, claim))
                })
        });
        let skipped =
            evidence.list_drawn_peers().filter(|(_, peer)| self.asks_skipped_peers && peer.is_skipped());
        let mut machines =
            Vec::from_iter(machines.chain(skipped.flat_map(|(index, _)| self.state.list_machines(index))));
        for endpoint in std::mem::take(&mut self.plan.awaited_machines) {
            if !machines.contains(&endpoint) {
                machines.push(endpoint);
            }
        }
        self.plan.awaited_machines = machines;
    }
}
