//! The choice of the claimants that are asked, with hedging, retries and each claim's timeout.
//!
//! A claimant gets one *round* at a time: all that the rule needs about its tip, in one batch. Its
//! timeout runs from the round's start until the round is answered, across any number of connections.

use std::{cmp::Reverse, time::Duration};

use superblock_verifier::{Needs, PeerIndex, ProofExtent, Query, Service, TipIndex};
use superblock_wire::{Request, message::shorten_hash};

use super::{
    Endpoint, SyncMachine,
    streams::{Expected, Pending},
    timing::Timing,
};

/// A peer that has this often answered a round with a new claim has stalled, and is asked no more.
const SUBSTITUTION_LIMIT: u32 = 3;

/// The state of the requests about one claim.
#[derive(Debug, Default)]
pub(super) struct Assignment {
    replica: usize,
    /// The start of the round that it has not answered.
    owed_since: Option<Duration>,
    /// The time of the last attempt at that round.
    sent_at: Duration,
    /// The time of its last response.
    progress_at: Duration,
    /// The machine that gave the claim or the last answer, at which each new round starts.
    answering_replica: usize,
    failure_count: u32,
    retry_at: Duration,
    answered_round_count: u32,
    /// Whether its current round asks for the whole proof, and the number of such rounds that it has answered.
    is_proof_round: bool,
    proof_round_count: u32,
    /// Whether that round asks for only a few headers, because another claimant of the tip gave a wrong reply.
    is_trial: bool,
}

impl Assignment {
    pub(super) fn new(replica: usize) -> Self {
        Self { replica, answering_replica: replica, ..Self::default() }
    }

    fn end_round(&mut self) {
        (self.owed_since, self.replica) = (None, self.answering_replica);
    }

    pub(super) fn start_round(&mut self, now: Duration) {
        self.owed_since.get_or_insert(now);
        self.sent_at = now;
    }
}

impl SyncMachine {
    fn list_pending(&self, claim: usize) -> impl Iterator<Item = &Pending> {
        self.streams
            .iter()
            .flat_map(|stream| &stream.pending)
            .filter(move |pending| pending.claim == Some(claim))
    }

    fn is_busy(&self, claim: usize) -> bool {
        self.list_pending(claim).next().is_some()
    }

    fn is_on_time(&self, claim: usize) -> bool {
        self.is_busy(claim) && self.find_hedge_time(claim).is_some_and(|time| self.clock.now() < time)
    }

    /// Returns the time from which other claimants are asked too. A round that is arriving postpones it.
    fn find_hedge_time(&self, claim: usize) -> Option<Duration> {
        let Assignment { owed_since, progress_at, .. } = self.assignments[claim];
        owed_since.map(|start| start.max(progress_at) + self.timing.get_hedge_delay())
    }

    fn is_pending_at(&self, claim: usize, endpoint: Endpoint) -> bool {
        self.find_stream(endpoint).is_some_and(|index| {
            self.streams[index].pending.iter().any(|pending| pending.claim == Some(claim))
        })
    }

    /// Returns the claims of the peer of `claim`, that one included, from the lightest to the heaviest.
    fn list_peer_claims(&self, claim: usize) -> Vec<usize> {
        let claims = self.evidence.claims();
        (0..self.assignments.len()).filter(|other| claims[*other].peer == claims[claim].peer).collect()
    }

    /// A peer gets one round at a time, so that none waits behind another. A heavier claim's debt comes first.
    fn can_start_round(&self, claim: usize) -> bool {
        let has_priority = |other: &usize| {
            *other != claim
                && (self.is_busy(*other) || (*other > claim && self.assignments[*other].owed_since.is_some()))
        };
        self.contacts[self.get_endpoint(claim).peer].substitution_count < SUBSTITUTION_LIMIT
            && !self.is_refuted(claim)
            && !self.is_pending_at(claim, self.get_endpoint(claim))
            && !self.list_peer_claims(claim).iter().any(has_priority)
    }

    /// Returns whether any claimant is sending proof headers, and is on time.
    pub(super) fn is_streaming_proof(&self) -> bool {
        (0..self.assignments.len()).any(|claim| {
            let is_whole = |pending: &Pending| matches!(pending.expected, Expected::Segment { minimum_length, .. } if minimum_length == 0 || self.assignments[claim].is_proof_round);
            self.is_on_time(claim) && self.list_pending(claim).any(is_whole)
        })
    }

    fn list_claim_indexes(&self, tip: TipIndex) -> Vec<usize> {
        (0..self.assignments.len()).filter(|claim| self.evidence.claims()[*claim].tip == tip).collect()
    }

    fn is_refuted(&self, claim: usize) -> bool {
        self.evidence.get_wrong_reply(self.evidence.claims()[claim].peer).is_some()
    }

    fn get_endpoint(&self, claim: usize) -> Endpoint {
        Endpoint { peer: self.evidence.claims()[claim].peer.0, replica: self.assignments[claim].replica }
    }

    fn close_round_stream(&mut self, claim: usize) {
        self.close_streams(|stream| stream.pending.iter().any(|pending| pending.claim == Some(claim)));
    }

    /// Lowers the service of the peers whose rounds are late, repeats those rounds to their other machines, and
    /// retries a connection that seems dead.
    pub(super) fn expire_rounds(&mut self) {
        for claim in 0..self.assignments.len() {
            let Assignment { owed_since: Some(start), sent_at, .. } = self.assignments[claim] else {
                continue;
            };
            let (hedge_delay, timeout) = (self.timing.get_hedge_delay(), self.timing.get_request_timeout());
            // A remembered peer regains the whole timeout by answering one round without delay.
            let has_short_timeout = self.candidates[self.get_endpoint(claim).peer].is_remembered
                && self.assignments[claim].answered_round_count == 0;
            let stall_delay = if has_short_timeout { timeout.min(hedge_delay) } else { timeout };
            for (delay, service) in [(hedge_delay, Service::Slow), (stall_delay, Service::Stalled)] {
                if self.clock.has_reached(start + delay) {
                    self.list_peer_claims(claim)
                        .into_iter()
                        .for_each(|other| self.evidence.lower_service(other, service));
                }
            }
            let (endpoint, is_late) = (
                self.get_endpoint(claim),
                self.find_hedge_time(claim).is_some_and(|time| self.clock.has_reached(time)),
            );
            let replica_count = self.candidates[endpoint.peer].replica_count;
            if !is_late || !self.is_pending_at(claim, endpoint) {
                continue;
            }
            let idle_replica = (1..replica_count)
                .map(|offset| (endpoint.replica + offset) % replica_count)
                .find(|&replica| !self.is_pending_at(claim, Endpoint { replica, ..endpoint }));
            if let Some(replica) = idle_replica.filter(|_| self.clock.has_reached(sent_at + hedge_delay)) {
                // The first machine keeps its round and its whole timeout.
                self.assignments[claim].replica = replica;
            } else if self.clock.has_reached(sent_at + 2 * timeout) {
                self.close_round_stream(claim);
                self.fail_round(claim, endpoint, false);
            }
        }
        let refuted_peers: Vec<_> = (0..self.contacts.len())
            .filter(|peer| self.evidence.get_wrong_reply(PeerIndex(*peer)).is_some())
            .collect();
        self.close_streams(|stream| refuted_peers.contains(&stream.id.endpoint.peer));
    }

    /// The round is repeated after a backoff, every second time on the peer's next machine. Its timeout keeps running.
    pub(super) fn fail_round(&mut self, claim: usize, endpoint: Endpoint, is_unreachable: bool) {
        let replica_count = self.candidates[self.get_endpoint(claim).peer].replica_count.max(1);
        let assignment = &mut self.assignments[claim];
        assignment.failure_count += 1;
        assignment.retry_at =
            self.clock.now() + Timing::get_backoff(assignment.failure_count, is_unreachable);
        if endpoint.replica == assignment.replica
            && (is_unreachable || assignment.failure_count.is_multiple_of(2))
        {
            assignment.replica = (assignment.replica + 1) % replica_count;
        }
        self.evidence.lower_service(claim, Service::Slow);
    }

    /// Records that the peer of `claim`, its newest, has given it in place of a tip that it had claimed.
    pub(super) fn record_substitution(&mut self, claim: usize) {
        let contact = &mut self.contacts[self.evidence.claims()[claim].peer.0];
        contact.substitution_count += 1;
        if contact.substitution_count >= SUBSTITUTION_LIMIT {
            self.list_peer_claims(claim)
                .into_iter()
                .for_each(|other| self.evidence.lower_service(other, Service::Stalled));
        }
    }

    /// Ends the round of `claim` if it is answered, and cancels what its answer has made redundant.
    pub(super) fn record_progress(&mut self, claim: usize, endpoint: Endpoint) {
        if self.is_refuted(claim) {
            return;
        }
        let tip = self.evidence.claims()[claim].tip;
        for other in (0..self.assignments.len()).filter(|other| *other != claim) {
            let is_behind = |pending: &Pending| {
                matches!(pending.expected, Expected::Segment { .. }) && self.is_redundant(other, pending)
            };
            if self.list_pending(other).next().is_some_and(is_behind) {
                self.cancel_round(other);
            }
        }
        self.assignments[claim].progress_at = self.clock.now();
        if !self.is_pending_at(claim, endpoint) {
            self.close_round_stream(claim);
            for lighter in self.list_peer_claims(claim).into_iter().filter(|other| *other < claim) {
                if self.assignments[lighter].failure_count == 0 {
                    self.assignments[lighter].end_round();
                }
            }
            let assignment = &mut self.assignments[claim];
            (assignment.replica, assignment.answering_replica) = (endpoint.replica, endpoint.replica);
            assignment.answered_round_count += 1;
            assignment.proof_round_count += u32::from(assignment.is_proof_round && !assignment.is_trial);
            self.forgive_idle_claims(tip);
        }
    }

    fn cancel_round(&mut self, claim: usize) {
        self.close_round_stream(claim);
        self.assignments[claim].end_round();
    }

    fn forgive_idle_claims(&mut self, tip: TipIndex) {
        for claim in self.list_claim_indexes(tip) {
            if !self.is_busy(claim) {
                self.assignments[claim].end_round();
            }
        }
    }

    /// Returns whether the evidence already has all that `pending` would add.
    fn is_redundant(&self, claim: usize, pending: &Pending) -> bool {
        let tip = self.evidence.get_tip(self.evidence.claims()[claim].tip);
        match &pending.expected {
            Expected::Segment { position, .. } => {
                tip.walk().is_complete() || *position < tip.walk().headers().len()
            }
            Expected::Opening(request) => tip.has_answered(request),
            Expected::Ancestry => tip.has_ancestry(),
            Expected::Details | Expected::Claim(_) => false,
        }
    }

    /// Sends the rounds that `needs` calls for.
    pub(super) fn dispatch_rounds(&mut self, needs: &Needs) {
        for claim in 0..self.assignments.len() {
            let (tip, is_proof_round) =
                (self.evidence.claims()[claim].tip, self.assignments[claim].is_proof_round);
            let query = needs.queries.get(&tip);
            // A proof that the rule no longer asks for, as before a screen, costs too many headers.
            let is_withdrawn = is_proof_round
                && query.is_some_and(|query| query.proof.is_none())
                && self.evidence.get_tip(tip).proof().is_none();
            if self.is_busy(claim)
                && (is_withdrawn || self.list_pending(claim).all(|pending| self.is_redundant(claim, pending)))
            {
                self.cancel_round(claim);
            } else if query.is_none() && !self.is_busy(claim) {
                self.assignments[claim].end_round();
            }
        }
        let mut queries: Vec<_> = needs.queries.iter().collect();
        queries.sort_by_key(|(tip, _)| {
            (
                self.evidence.list_claims(**tip).map(|heard| heard.service).min(),
                Reverse(self.evidence.get_tip(**tip).block().work),
            )
        });
        queries.into_iter().for_each(|(tip, query)| self.dispatch_query(*tip, query));
    }

    fn dispatch_query(&mut self, tip: TipIndex, query: &Query) {
        let openings = self.build_openings(tip, query);
        // A claimant whose timeout is running must be asked, whatever else is under way.
        let is_owed = self
            .list_claim_indexes(tip)
            .into_iter()
            .any(|claim| self.assignments[claim].owed_since.is_some() && !self.is_refuted(claim));
        let is_downloading = !is_owed
            && (self.is_downloading(tip)
                || (query.proof == Some(ProofExtent::Whole) && self.is_streaming_proof()));
        let has_wrong_reply = self.list_claim_indexes(tip).into_iter().any(|claim| self.is_refuted(claim));
        let (proof, needs_ancestry) =
            (query.proof.filter(|_| !is_downloading), query.needs_ancestry && !is_downloading);
        if openings.is_empty() && proof.is_none() && !needs_ancestry {
            return self.forgive_idle_claims(tip);
        }
        for (position, claim) in
            self.select_claims(tip, proof == Some(ProofExtent::Whole)).into_iter().enumerate()
        {
            let endpoint = self.get_endpoint(claim);
            // The round must not wait behind a request for a claim that a datagram has answered.
            self.close_streams(|stream| {
                stream.id.endpoint == endpoint && stream.pending.iter().any(|pending| pending.claim.is_none())
            });
            if self.is_download_imminent() && !is_owed {
                // The leader's proof makes the search for a fork shorter, and often needless.
                self.open_stream(endpoint);
                continue;
            }
            let mut requests: Vec<_> =
                openings.iter().take(if position == 0 { usize::MAX } else { 1 }).cloned().collect();
            let assignment = &mut self.assignments[claim];
            assignment.start_round(self.clock.now());
            assignment.is_proof_round = proof == Some(ProofExtent::Whole);
            let is_trial =
                assignment.is_proof_round && has_wrong_reply && assignment.answered_round_count == 0;
            let attempt = if is_trial { None } else { Some(assignment.proof_round_count) };
            assignment.is_trial = is_trial;
            requests.extend(proof.map(|extent| self.build_proof_request(tip, extent, attempt)));
            let stored_height = self.get_stored_height().filter(|_| needs_ancestry);
            requests.extend(
                stored_height
                    .map(|stored_height| (Request::Ancestry { stored_height }, vec![Expected::Ancestry])),
            );
            self.send_batch(
                endpoint,
                Some((claim, shorten_hash(&self.evidence.get_tip(tip).block().hash))),
                requests,
            );
        }
    }

    /// Returns the claims of `tip` to ask now: none while one is on time, one at first, and for each
    /// that has been slow or wrong two, or six if the round is small. A claim whose timeout is running is always asked.
    fn select_claims(&mut self, tip: TipIndex, is_proof_round: bool) -> Vec<usize> {
        let claims = self.list_claim_indexes(tip);
        if claims.iter().any(|claim| self.is_on_time(*claim)) {
            return Vec::new();
        }
        let has_failed = |claim: &usize| {
            self.is_refuted(*claim) || self.evidence.claims()[*claim].service > Service::Prompt
        };
        let failed_count = claims.iter().filter(|claim| has_failed(claim)).count();
        let mut idle: Vec<_> = claims.iter().copied().filter(|claim| self.can_start_round(*claim)).collect();
        idle.sort_by_key(|claim| {
            let is_connected = self.find_stream(self.get_endpoint(*claim)).is_some();
            (has_failed(claim), self.assignments[*claim].answered_round_count == 0, !is_connected)
        });
        let request_count = match idle.first() {
            Some(best) if !has_failed(best) && self.assignments[*best].answered_round_count > 0 => 1,
            // Each round has its own timeout, so a slow claimant waits for what prompt ones will add to it.
            Some(best) if has_failed(best) && self.is_prompt_round_pending() => 0,
            _ => (failed_count * if is_proof_round { 2 } else { 6 }).max(1),
        };
        let mut positions = 0..;
        idle.retain(|claim| {
            let Assignment { owed_since, retry_at, .. } = self.assignments[*claim];
            (positions.next() < Some(request_count) || owed_since.is_some())
                && self.clock.has_reached(retry_at)
        });
        idle
    }

    fn is_prompt_round_pending(&self) -> bool {
        (0..self.assignments.len())
            .any(|claim| self.evidence.claims()[claim].service == Service::Prompt && self.is_busy(claim))
    }
}
