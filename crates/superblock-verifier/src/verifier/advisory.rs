//! The requests about [advisory](crate::advisory) tips, and their deadlines.

use std::time::Duration;

use superblock_wire::{ClaimDetails, Complaint, Response, datagram::SignedClaim};

use super::{READ_DELAY, RequestNonce, Verifier};
use crate::{
    ClaimKind, Endpoint, HeardMachine, PeerIndex, RequestId, Round, StatedTip, TipIndex, WrongReply,
    advisory::{AdvisoryMachine, AdvisoryRequest},
    replies::create_unrequested_error,
};

impl Verifier {
    /// Returns `None` if `endpoint` has no advisory tip, because it is drawn.
    fn get_advisory_machine(&mut self, endpoint: Endpoint) -> Option<&mut AdvisoryMachine> {
        let evidence = &mut self.evidence;
        match endpoint.peer < evidence.peers.len() && evidence.find_drawn_peer(endpoint).is_none() {
            true => Some(evidence.advisory_machines.entry(endpoint).or_default()),
            false => evidence.advisory_machines.get_mut(&endpoint),
        }
    }

    /// Records that `endpoint` has answered the call. The winner must beat `tip`, or else that machine's claim.
    pub fn record_answering_machine(&mut self, endpoint: Endpoint, tip: Option<StatedTip>) {
        let evidence = &mut self.evidence;
        if evidence
            .find_drawn_peer(endpoint)
            .zip(tip)
            .is_some_and(|(peer, tip)| evidence.supersedes_claims(peer, tip))
        {
            evidence.advisory_machines.entry(endpoint).or_default();
        }
        if let Some((machine, tip)) = self.get_advisory_machine(endpoint).zip(tip) {
            machine.record_stated_tip(tip);
        }
    }

    /// The same for the `machines` that have answered before this sync. Any machine of such a key may be the one, so each gets the
    /// key's heaviest tip, also if a lookup adds it later.
    pub fn inherit_heard_machines(&mut self, machines: Vec<HeardMachine>) {
        self.evidence.inherited_machines = machines;
        (0..self.evidence.peers.len()).for_each(|peer| self.share_inherited_tip(PeerIndex(peer), 0));
    }

    /// Gives the inherited tip of `peer` to its machines from `first_replica` on.
    pub(super) fn share_inherited_tip(&mut self, PeerIndex(peer): PeerIndex, first_replica: usize) {
        let node = &self.evidence.peers[peer];
        let machines =
            self.evidence.inherited_machines.iter().filter(|heard| heard.key == node.candidate.key);
        // The winner needs no audit against an unready tip, so a lighter ready one keeps that duty.
        let merge_tips = |own: StatedTip, other: StatedTip| StatedTip {
            is_ready: own.is_ready || other.is_ready,
            ..std::cmp::max_by_key(own, other, |tip| tip.work)
        };
        let tip = machines.clone().filter_map(|heard| heard.tip).reduce(merge_tips);
        if machines.count() > 0 {
            for replica in first_replica..node.windows.len() {
                self.record_answering_machine(Endpoint { peer, replica }, tip);
            }
        }
    }

    /// Makes the winner wait for the claim of the undrawn `endpoint`. With `accepts_floor`, the winner needs no audit against a tip
    /// whose work every monitor has attested.
    pub fn await_advisory_claim(&mut self, endpoint: Endpoint, accepts_floor: bool) {
        if let Some(machine) = self.get_advisory_machine(endpoint) {
            machine.accepts_floor = accepts_floor;
        }
    }

    /// Opens a request for the claim of the undrawn `endpoint`. Its deadline runs from now, so it must be sent at once.
    pub fn open_advisory_claim_request(&mut self, endpoint: Endpoint) -> RequestId {
        let id =
            self.open_any_claim_request(endpoint, ClaimKind::Refresh, self.evidence.policy.get_claim_limit());
        self.start_advisory_request(id);
        id
    }

    /// The same for what is unknown of `round`, about its advisory `tip`.
    pub fn open_advisory_round(
        &mut self,
        endpoint: Endpoint,
        tip: TipIndex,
        round: &Round,
    ) -> Option<RequestId> {
        self.open_round(endpoint, tip, round).inspect(|id| self.start_advisory_request(*id))
    }

    fn start_advisory_request(&mut self, id: RequestId) {
        let (state, now) = (&self.requests[&id], self.get_advisory_time());
        // A connect takes one of its own.
        let round_trip_count =
            state.tip.is_none().then_some(1 + u32::from(!self.evidence.policy.uses_datagrams));
        if let Some(machine) = self.get_advisory_machine(state.endpoint) {
            machine.start_request(AdvisoryRequest {
                id,
                start_time: now,
                round_trip_count,
                extension: Duration::ZERO,
                setup_duration: Duration::ZERO,
            });
        }
    }

    /// Returns whether `id` is the open request to a machine whose tip is still advisory.
    pub fn is_advisory_request(&self, id: RequestId) -> bool {
        let machine = self.evidence.advisory_machines.get(&self.requests[&id].endpoint);
        machine.is_some_and(|machine| machine.has_request(id))
    }

    /// Gives the open request to the undrawn `endpoint` `extension` more time, unless it has that already.
    pub fn extend_advisory_deadline(&mut self, endpoint: Endpoint, extension: Duration) {
        if let Some(machine) = self.get_advisory_machine(endpoint) {
            machine.extend_deadline(extension);
        }
    }

    /// Records that the undrawn `endpoint` has answered the client directly. A relayed claim shortens no deadline: until then, a round
    /// has the time of a claim.
    pub fn record_direct_advisory_answer(&mut self, endpoint: Endpoint) {
        let (now, timeout) = (self.get_advisory_time(), self.get_advisory_timeout());
        if let Some(machine) = self.evidence.advisory_machines.get_mut(&endpoint) {
            machine.record_direct_answer(now, timeout);
        }
    }

    /// While `is_paused`, no undrawn machine is late.
    pub fn pause_advisory_deadlines(&mut self, is_paused: bool) {
        self.are_advisory_deadlines_paused = is_paused;
    }

    /// Makes the advisory claims of `tip` stand. That can cause a refusal, but no adoption without all the checks.
    pub fn promote_advisory_claims(&mut self, tip: TipIndex) {
        self.evidence.promote_advisory_claims(tip);
    }

    /// Returns the time for the claim of an undrawn machine: 400 ms by default, or three round trips if that is longer.
    pub fn get_advisory_timeout(&self) -> Duration {
        (self.evidence.policy.claim_timeout / 10).max(3 * self.timeouts.round_trip().unwrap_or_default())
    }

    /// Returns the link time, with the intervals in which unrequested bytes have stopped that. A flood would otherwise be a veto.
    fn get_advisory_time(&self) -> Duration {
        self.timeouts.clock().now() + self.timeouts.clock().refundable_duration()
    }

    /// Stops the timer of `id`, if it concerns an advisory tip.
    pub(super) fn end_advisory_request(&mut self, id: RequestId, is_answered: bool) {
        let (endpoint, now) = (self.requests[&id].endpoint, self.get_advisory_time());
        if is_answered {
            self.record_direct_advisory_answer(endpoint);
        }
        if let Some(machine) = self.evidence.advisory_machines.get_mut(&endpoint) {
            machine.end_request(id, now, is_answered);
        }
    }

    /// Returns the open requests with their deadlines. Without a quorum, silence may be the fault of the client's link.
    fn list_advisory_deadlines(&self) -> impl Iterator<Item = (RequestId, Duration)> {
        let (timeout, machines) = (self.get_advisory_timeout(), self.evidence.advisory_machines.values());
        let round_trip = self.timeouts.round_trip().unwrap_or_default();
        let deadlines = machines.filter_map(move |machine| machine.find_deadline(timeout, round_trip));
        deadlines
            .filter(|_| !self.are_advisory_deadlines_paused && self.evidence.check_quorum().is_ok())
            .map(|(id, time)| (id, time.saturating_add(READ_DELAY)))
    }

    /// Returns the link time of the earliest deadline.
    pub(super) fn find_next_dismissal(&self) -> Option<Duration> {
        let time = self.list_advisory_deadlines().map(|(_, time)| time).min()?;
        Some(time.saturating_sub(self.timeouts.clock().refundable_duration()))
    }

    /// A request that the caller has cancelled makes no machine late.
    pub(super) fn dismiss_late_machines(&mut self) {
        let read_time = self.timeouts.get_read_time() + self.timeouts.clock().refundable_duration();
        let machines = self.evidence.advisory_machines.values();
        for id in Vec::from_iter(machines.filter_map(AdvisoryMachine::get_request)) {
            if !self.timeouts.is_open(id) {
                self.end_advisory_request(id, false);
            }
        }
        for (id, deadline) in
            Vec::from_iter(self.list_advisory_deadlines().filter(|(_, time)| *time <= read_time))
        {
            self.evidence
                .advisory_machines
                .entry(self.requests[&id].endpoint)
                .and_modify(|machine| machine.record_timeout(deadline));
        }
    }

    /// Dismisses the machine of `id`, if that is its open request about an advisory tip.
    pub(super) fn dismiss_advisory_request(&mut self, id: RequestId) {
        if self.is_advisory_request(id) {
            self.evidence
                .advisory_machines
                .entry(self.requests[&id].endpoint)
                .and_modify(AdvisoryMachine::record_wrong_reply);
        }
    }

    /// Adds the claim with which an undrawn machine has answered `id` over Noise. It ends a round about an advisory tip.
    pub(super) fn add_advisory_response(
        &mut self,
        id: RequestId,
        response: &Response,
    ) -> Result<(), WrongReply> {
        let state = &self.requests[&id];
        let (endpoint, nonce, details) = (state.endpoint, state.nonce.clone(), state.details);
        let machine = self.evidence.advisory_machines.get_mut(&endpoint);
        if let Some((machine, tip)) = machine.filter(|machine| machine.has_request(id)).zip(state.tip) {
            machine.record_unknown_tip(tip);
            self.timeouts.cancel_request(id);
        }
        let is_valid = self.add_advisory_claim(endpoint, id, &[nonce], Some(&details), response);
        is_valid.then_some(()).ok_or_else(create_unrequested_error)
    }

    /// Adds the claim in `response`, which Noise has authenticated, and returns whether it is valid. A signature must be for one of
    /// `nonces`. `details` have preceded it.
    pub(super) fn add_advisory_claim(
        &mut self,
        endpoint: Endpoint,
        id: RequestId,
        nonces: &[RequestNonce],
        details: Option<&ClaimDetails>,
        response: &Response,
    ) -> bool {
        let Some(node) = self.evidence.peers.get(endpoint.peer) else { return false };
        let (claim, details) = match (response, self.needs_signature(endpoint)) {
            (Response::SignedClaim { signed, known_tips }, _) if node.candidate.signing_key.is_some() => {
                let signed = signed.clone().with_known_tips(known_tips.clone());
                return nonces
                    .iter()
                    .any(|nonce| self.add_signed_advisory_claim(endpoint, id, nonce, &signed));
            }
            (Response::SignedClaim { signed, .. }, false) => {
                let (claim, details) = signed.get_unverified_claim();
                (claim, Some(details))
            }
            (Response::Claim(claim), false) => (*claim, details.copied()),
            (Response::UnknownTip { claim, details }, false) => (*claim, Some(*details)),
            _ => return false,
        };
        self.evidence.add_advisory_claim(endpoint, id, &claim, details.as_ref(), None)
    }

    /// Adds `signed`, and returns true, if it is a valid claim of `endpoint` for `nonce`.
    pub(super) fn add_signed_advisory_claim(
        &mut self,
        endpoint: Endpoint,
        id: RequestId,
        RequestNonce { value, seed }: &RequestNonce,
        signed: &SignedClaim,
    ) -> bool {
        let evidence = &mut self.evidence;
        evidence.verify_signature(PeerIndex(endpoint.peer), value, signed).is_some_and(|(claim, details)| {
            let key = evidence.peers[endpoint.peer].candidate.key;
            let seed = seed.clone().filter(|_| endpoint.peer < evidence.peers().len());
            let complaint = seed.map(|seed| Complaint::new(&key, seed, None, signed.clone()).into());
            evidence.add_advisory_claim(endpoint, id, &claim, Some(&details), complaint)
        })
    }
}
