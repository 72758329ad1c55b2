//! Connects the requests with the evidence: a reply adds facts, and a timeout closes a window or stalls a claim.

mod advisory;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use litemap::LiteMap;
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, Work};
use superblock_proof::Update;
use superblock_wire::{
    ClaimDetails, Complaint, KnownTip, NonceSeed, RelayedAttestations, Request, Response,
    datagram::{Nonce, SignedClaim},
    decode, mark_nonce,
    message::MAXIMUM_SIGNED_CLAIM_BYTES,
    relay::{MAXIMUM_RELAYED_PEERS, RelayRequest, RelayedClaims, shorten_key},
};

use crate::{
    Candidate, ClaimKind, Endpoint, Evidence, Peer, PeerIndex, Policy, RequestId, Round, StandingClaim,
    StoredChain, TimeLimit, Timeouts, TipIndex, Window, WrongReply,
    evidence::Origin,
    monitors::Monitor,
    replies::create_unrequested_error,
    request::{Expected, Question, encode_questions, list_claim_questions},
};

/// A pause of the process that ends at a timeout is invisible to the clock. So a timeout takes effect only after
/// this delay, in which the replies that wait in the sockets are read.
const READ_DELAY: Duration = Duration::from_millis(20);

/// The nonce of a request for a claim.
#[derive(Clone, Debug)]
struct RequestNonce {
    value: Nonce,
    /// Set if it derives from attestations.
    seed: Option<NonceSeed>,
}

#[derive(Debug)]
struct RequestState {
    endpoint: Endpoint,
    /// `None` if that was not drawn when the request was opened. Its own claims are then advisory, and neither its replies
    /// nor their absence count against any peer.
    peer: Option<PeerIndex>,
    nonce: RequestNonce,
    /// Whether it is the first request for the machine's claim.
    ends_window: bool,
    /// Whether it has been opened without the datagrams that its machine must get before its window closes.
    lacks_datagrams: bool,
    /// The peers that a relay is asked for.
    relayed_peers: Vec<PeerIndex>,
    /// The subject of a round.
    tip: Option<TipIndex>,
    /// The claim that a round's timeout stalls. It arrived before the round began.
    claim: Option<usize>,
    /// The questions that have no answer yet.
    questions: Vec<Question>,
    /// The responses that the current attempt over Noise still lacks, with the questions that they answer.
    pending: VecDeque<(Request, Expected)>,
    /// The parts of a claim that this attempt has brought.
    details: ClaimDetails,
    known_tips: Vec<KnownTip>,
    claimed_tip: Option<TipIndex>,
    /// Whether the machine has answered "unknown tip".
    is_tip_unknown: bool,
}

impl RequestState {
    fn get_origin(&self) -> Origin {
        Origin::Machine { replica: self.endpoint.replica, ends_window: self.ends_window }
    }
}

/// The trusted part of one sync.
#[derive(Debug)]
pub struct Verifier {
    evidence: Evidence,
    timeouts: Timeouts,
    requests: LiteMap<RequestId, RequestState>,
    /// The requests that have just timed out, each with the link time at which that takes effect.
    expired_requests: Vec<(Duration, RequestId)>,
    /// The nonces of the unanswered requests for attestations.
    attestation_nonces: Vec<Nonce>,
    /// The nonces of the queries beside and after the sync.
    query_nonces: Vec<RequestNonce>,
    /// Whether an attested sync has heard its peers only through WebSocket entries.
    lacks_path: bool,
    defers_datagrams: bool,
    overload_deadline: Duration,
    are_advisory_deadlines_paused: bool,
    /// Draws the nonces and the samples.
    generator: StdRng,
    /// Draws the nonces of control requests, so that their number does not change the samples.
    control_generator: StdRng,
}

impl Verifier {
    /// Starts a sync with `candidates`, the whole list in uniformly random order. `seed` determines the
    /// nonces and the samples, so no peer may be able to predict it.
    pub fn new(
        consensus: Consensus,
        policy: Policy,
        candidates: &[Candidate],
        stored: Option<StoredChain>,
        seed: [u8; 32],
    ) -> Self {
        Self {
            timeouts: Timeouts::with_controls(candidates.len(), policy.claim_timeout),
            evidence: Evidence::new(consensus, policy, candidates, stored),
            requests: LiteMap::new(),
            expired_requests: Vec::new(),
            attestation_nonces: Vec::new(),
            query_nonces: Vec::new(),
            lacks_path: false,
            defers_datagrams: false,
            overload_deadline: Duration::ZERO,
            are_advisory_deadlines_paused: false,
            generator: StdRng::from_seed(seed),
            control_generator: StdRng::from_seed(seed.map(|byte| !byte)),
        }
    }

    /// Adds the `monitors` of the list to a new sync. With any, only signed claims count, and no claim can be overruled.
    pub fn with_monitors(mut self, monitors: &[Candidate]) -> Self {
        self.evidence.monitors = monitors.iter().copied().map(Monitor::new).collect();
        if !monitors.is_empty() {
            self.evidence.policy.supporter_count = usize::MAX;
            self.evidence.peers.iter_mut().for_each(|peer| peer.candidate.is_remembered = false);
        }
        self
    }

    /// Adds the other `nodes` of the list to a new sync, in the order of their [`Endpoint`] indexes. They are never drawn.
    pub fn with_other_nodes(mut self, nodes: impl IntoIterator<Item = Candidate>) -> Self {
        self.evidence.peers.extend(nodes.into_iter().map(Peer::new));
        self
    }

    /// Returns a new request for the attestations of all monitors. Any node can relay it.
    pub fn create_attestation_request(&mut self) -> RelayRequest {
        let nonce = self.generator.random();
        self.attestation_nonces.push(nonce);
        let keys = self.evidence.monitors.iter().map(|monitor| shorten_key(&monitor.candidate.key));
        RelayRequest { nonce, peers: keys.collect() }
    }

    /// Adds those attestations of `relayed` that are valid for the request with `nonce`, unless that has had its answer.
    pub fn add_attestations(&mut self, nonce: Nonce, relayed: &RelayedAttestations) {
        let request = self.attestation_nonces.extract_if(.., |other| *other == nonce).next();
        let Some(root) = request.and_then(|nonce| relayed.compute_root(&nonce)) else { return };
        let genesis = self.evidence.consensus.genesis().hash;
        for (index, signed) in relayed.list_attestations() {
            if let Some(Monitor { candidate: Candidate { key, signing_key: Some(signing_key), .. }, .. }) =
                self.evidence.monitors.get(index)
                && let Some(attestation) = signed.verify(&genesis, key, signing_key, &root)
            {
                self.evidence.add_attestation(index, attestation);
            }
        }
        if self.evidence.is_attested() {
            self.timeouts.record_floor();
        }
    }

    /// Leaves the peers that a majority of the monitors marks out of all further draws. Only the first call has an effect,
    /// so that nobody who sees the draw can still change it.
    pub fn exclude_marked_peers(&mut self) {
        self.evidence.exclude_marked_peers();
    }

    /// Ends the exclusions, and draws the excluded peers that precede a drawn one. Returns whether any peer was excluded.
    pub fn include_marked_peers(&mut self) -> bool {
        let peers = &mut self.evidence.peers;
        let end_index = peers.iter().rposition(|peer| peer.is_drawn).unwrap_or(0);
        let draw_count = peers[..end_index].iter().filter(|peer| peer.is_excluded).count();
        let has_exclusion = peers.iter().any(|peer| peer.is_excluded);
        peers.iter_mut().for_each(|peer| peer.is_excluded = false);
        (0..draw_count).for_each(|_| _ = self.draw_peer());
        has_exclusion
    }

    /// Returns what the sync has learned.
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// Returns the timers of the requests.
    pub fn timeouts(&self) -> &Timeouts {
        &self.timeouts
    }

    /// Returns the timers, to report transmissions and failures.
    pub fn timeouts_mut(&mut self) -> &mut Timeouts {
        &mut self.timeouts
    }

    /// Draws the next candidate, if any is left. It must be heard, unless it is remembered and never asked.
    pub fn draw_peer(&mut self) -> Option<PeerIndex> {
        let index = self.evidence.peers().iter().position(|peer| !peer.is_drawn && !peer.is_excluded);
        let index = index.filter(|_| self.evidence.count_undrawn_peers() > 0)?;
        self.evidence.mark_drawn(PeerIndex(index));
        Some(PeerIndex(index))
    }

    /// Adds `claim`, and draws the candidates up to its claimant. The winner must beat it like any other claim, but it
    /// is no answer in this sync: it ends no window and vouches for no tip.
    ///
    /// # Panics
    ///
    /// Panics if a drawn claimant is no candidate.
    pub fn inherit_claim(&mut self, claim: &StandingClaim) {
        self.evidence.inherit_claim(claim);
    }

    /// Records that the current list lacks `peer`. Its claims stand, but it counts for no quorum and vouches for no tip.
    pub fn mark_delisted(&mut self, peer: PeerIndex) {
        self.evidence.peers[peer.0].is_delisted = true;
    }

    /// Records that the machines of `peer` are unknown until [`Self::add_replicas`].
    pub fn mark_unresolved(&mut self, peer: PeerIndex) {
        self.evidence.peers[peer.0].is_unresolved = true;
    }

    /// Records that `peer` has `replica_count` machines, if that is more than was known.
    pub fn add_replicas(&mut self, peer: PeerIndex, replica_count: usize) {
        self.evidence.peers[peer.0].is_unresolved = false;
        let windows = &mut self.evidence.peers[peer.0].windows;
        let known_count = windows.len();
        if replica_count > known_count {
            windows.resize(replica_count, Window::Open);
            self.share_inherited_tip(peer, known_count);
            self.evidence.share_attested_claim(peer);
        }
        // A claim has not stalled while any machine has had no round.
        self.stall_claims();
    }

    /// Records that a lookup has given `endpoint` no address. None of its requests expires before [`Self::record_address`].
    pub fn record_failed_lookup(&mut self, endpoint: Endpoint) {
        self.timeouts.record_lookup(endpoint, true);
        if self.timeouts.has_lookup_expired(endpoint, self.evidence.policy.claim_timeout) {
            self.evidence.peers[endpoint.peer].addressless_replicas.insert(endpoint.replica);
        }
    }

    /// Records that `endpoint` has an address. If it had none, its window starts now.
    pub fn record_address(&mut self, endpoint: Endpoint) {
        self.timeouts.record_lookup(endpoint, false);
        self.evidence.peers[endpoint.peer].addressless_replicas.remove(&endpoint.replica);
    }

    /// Draws `count` samples of `tip` above `start_work`. It cannot be adopted until it has answered them.
    pub fn draw_samples(&mut self, tip: TipIndex, start_work: Work, count: usize) {
        let tip = &mut self.evidence.tips[tip.0];
        tip.unanswered_points.extend(tip.samples.draw_points(start_work, count, &mut self.generator));
    }

    /// Continues the proof of `tip` with the headers of other proofs. Returns whether that added a fact.
    pub fn merge_known_headers(&mut self, index: TipIndex) -> bool {
        let Evidence { consensus, tips, pool, .. } = &mut self.evidence;
        let has_changed = tips[index.0].merge_headers(consensus, pool);
        self.evidence.update_tip(index);
        has_changed
    }

    fn create_nonce(&mut self) -> RequestNonce {
        let (salt, challenges) = (self.generator.random(), self.evidence.list_challenges());
        let seed = (!challenges.is_empty()).then_some(NonceSeed { salt, challenges });
        RequestNonce { value: seed.as_ref().map_or(mark_nonce(salt), NonceSeed::derive_nonce), seed }
    }

    /// Returns whether UDP applies to a request to `endpoint` that is opened now.
    pub fn uses_datagrams(&self, endpoint: Endpoint) -> bool {
        let peer = self.evidence.find_drawn_peer(endpoint);
        peer.map_or(self.evidence.policy.uses_datagrams, |peer| self.evidence.uses_datagrams(peer))
    }

    fn open_request(
        &mut self,
        endpoint: Endpoint,
        tip: Option<TipIndex>,
        questions: Vec<Question>,
        limit: TimeLimit,
    ) -> RequestId {
        let id = self.timeouts.open_request(endpoint, limit, self.uses_datagrams(endpoint));
        let peer = self.evidence.find_drawn_peer(endpoint);
        peer.inspect(|peer| self.evidence.peers[peer.0].is_asked = true);
        let state = RequestState {
            endpoint,
            peer,
            nonce: self.create_nonce(),
            ends_window: false,
            lacks_datagrams: false,
            relayed_peers: Vec::new(),
            tip,
            claim: peer.zip(tip).and_then(|(peer, tip)| self.evidence.find_claim(peer, tip)),
            questions,
            pending: VecDeque::new(),
            details: ClaimDetails::default(),
            known_tips: Vec::new(),
            claimed_tip: None,
            is_tip_unknown: false,
        };
        self.requests.insert(id, state);
        id
    }

    /// Opens a request for the claim of `endpoint`, a machine of a drawn peer.
    pub fn open_claim_request(&mut self, endpoint: Endpoint, kind: ClaimKind) -> RequestId {
        assert!(self.evidence.find_drawn_peer(endpoint).is_some(), "{endpoint:?} has not been drawn");
        let ends_window = kind != ClaimKind::Refresh;
        let lacks_datagrams = ends_window
            && self.defers_datagrams
            && !self.evidence.policy.uses_datagrams
            && self.evidence.peers[endpoint.peer].candidate.signing_key.is_some();
        let mut limit = self.evidence.policy.get_claim_limit();
        if lacks_datagrams {
            limit = TimeLimit { window: limit.window / 2, attempt_duration: limit.attempt_duration / 2 };
        }
        let id = self.open_any_claim_request(endpoint, kind, limit);
        if ends_window && !lacks_datagrams {
            self.timeouts.set_overload_deadline(id, self.overload_deadline);
            self.timeouts.require_controls(id, true);
        }
        let state = self.get_request_mut(id);
        (state.ends_window, state.lacks_datagrams) = (ends_window, lacks_datagrams);
        id
    }

    /// Returns whether the claims of `endpoint` over Noise must be signed. Only an entry can be listed beside monitors without
    /// a signing key.
    fn needs_signature(&self, endpoint: Endpoint) -> bool {
        let lacks_key = |node: &Peer| node.candidate.signing_key.is_none();
        self.evidence.has_monitors()
            && (endpoint.peer < self.evidence.peers().len()
                || !self.evidence.peers.get(endpoint.peer).is_some_and(lacks_key))
    }

    fn open_any_claim_request(&mut self, endpoint: Endpoint, kind: ClaimKind, limit: TimeLimit) -> RequestId {
        let stored_height = self.evidence.get_stored_height().filter(|_| kind == ClaimKind::FirstWithUpdate);
        let id = self.open_request(endpoint, None, list_claim_questions(stored_height), limit);
        if self.needs_signature(endpoint) {
            let state = self.get_request_mut(id);
            let request = Request::SignedClaim { nonce: state.nonce.value };
            state.questions = vec![Question { request, responses: vec![Expected::SignedClaim] }];
        }
        id
    }

    /// Opens a request for the claim of `endpoint` whose only purpose is to show that the link works.
    pub fn open_control_request(&mut self, endpoint: Endpoint) -> RequestId {
        std::mem::swap(&mut self.generator, &mut self.control_generator);
        let id = self.open_claim_request(endpoint, ClaimKind::Refresh);
        std::mem::swap(&mut self.generator, &mut self.control_generator);
        id
    }

    /// By default, keeps the window of a machine that replies or completes connects open for `deadline` after the first
    /// answer, and for almost as long after a late full attempt.
    pub fn set_overload_deadline(&mut self, deadline: Duration) {
        self.overload_deadline = deadline;
    }

    /// Records that UDP may work although the policy has none. The first requests for claims then get half of their time,
    /// and their timeout turns UDP on instead of closing a window.
    pub fn defer_datagrams(&mut self) {
        self.defers_datagrams = true;
    }

    /// Turns UDP on for further requests, if it has been deferred.
    pub fn resume_datagrams(&mut self) {
        self.evidence.policy.uses_datagrams |= self.defers_datagrams;
    }

    /// Returns whether `id` has timed out in that way, so that a new request must replace it.
    pub fn needs_datagrams(&self, id: RequestId) -> bool {
        self.requests[&id].lacks_datagrams
            && self.evidence.policy.uses_datagrams
            && self.timeouts.has_expired(id)
    }

    /// Opens a request with which any `endpoint` relays the claims of up to 32 drawn `peers` whose signing keys are
    /// known, and of those with advisory tips. Its timeout has no effect.
    pub fn open_relay_request(&mut self, endpoint: Endpoint, peers: &BTreeSet<PeerIndex>) -> RequestId {
        let id = self.open_request(endpoint, None, Vec::new(), self.evidence.policy.get_claim_limit());
        let peers: Vec<_> = peers
            .iter()
            .filter(|peer| {
                let is_advisory =
                    (self.evidence.find_relayed_machine(endpoint, **peer)).is_some_and(|machine| {
                        machine == endpoint || self.evidence.advisory_machines.contains_key(&machine)
                    });
                (self.evidence.peers[peer.0].is_drawn || is_advisory)
                    && self.evidence.peers[peer.0].candidate.signing_key.is_some()
            })
            .take(MAXIMUM_RELAYED_PEERS)
            .copied()
            .collect();
        for peer in &peers {
            let peer = &mut self.evidence.peers[peer.0];
            peer.is_asked |= peer.is_drawn;
        }
        let keys = peers.iter().map(|peer| shorten_key(&self.evidence.peers[peer.0].candidate.key)).collect();
        let state = self.get_request_mut(id);
        let request = Request::Relay(RelayRequest { nonce: state.nonce.value, peers: keys });
        (state.relayed_peers, state.questions) =
            (peers, vec![Question { request, responses: vec![Expected::RelayedClaims] }]);
        id
    }

    /// Opens a request to any `endpoint` for what is unknown of `round`, if anything.
    pub fn open_round(&mut self, endpoint: Endpoint, tip: TipIndex, round: &Round) -> Option<RequestId> {
        let questions =
            Some(self.evidence.list_questions(tip, round)).filter(|questions| !questions.is_empty())?;
        let id = self.open_request(endpoint, Some(tip), questions, self.evidence.policy.get_round_limit());
        if self.requests[&id].claim.is_some() {
            self.timeouts.require_controls(id, self.evidence.policy.allows_overruling());
        }
        Some(id)
    }

    /// Returns the nonce with which `id` asks for a signed claim.
    pub fn get_nonce(&self, id: RequestId) -> Nonce {
        self.requests[&id].nonce.value
    }

    /// Returns the unanswered questions of `id`.
    pub fn list_questions(&self, id: RequestId) -> impl Iterator<Item = &Request> {
        self.requests[&id].questions.iter().map(|question| &question.request)
    }

    /// Returns the number of proof headers that are newer than the next segment which `id` expects.
    pub fn get_proof_position(&self, id: RequestId) -> Option<usize> {
        let RequestState { questions, pending, .. } = &self.requests[&id];
        let mut responses = pending
            .iter()
            .map(|(_, expected)| expected)
            .chain(questions.iter().flat_map(|question| &question.responses));
        responses.find_map(|expected| {
            if let Expected::Segment(segment) = expected { Some(segment.position) } else { None }
        })
    }

    fn get_request_mut(&mut self, id: RequestId) -> &mut RequestState {
        self.requests.get_mut(&id).expect("this verifier has opened the request")
    }

    /// Starts an attempt over Noise at the open request `id`, and returns its message.
    pub fn start_attempt(&mut self, id: RequestId) -> Vec<u8> {
        let RequestState { questions, pending, .. } = self.get_request_mut(id);
        pending.clear();
        for Question { request, responses } in questions {
            pending.extend(responses.iter().map(|expected| (request.clone(), expected.clone())));
        }
        let RequestState { endpoint, tip, questions, nonce, .. } = &self.requests[&id];
        let nonce = self.needs_signature(*endpoint).then_some(nonce.value);
        encode_questions(tip.map(|tip| self.evidence.get_tip(tip)), nonce, questions).0
    }

    /// Returns the size limit of the next response of that attempt, or 0 if it has had all of them.
    pub fn get_read_limit(&self, id: RequestId) -> usize {
        let RequestState { tip, pending, .. } = &self.requests[&id];
        let signed_claim_limit = if self.evidence.has_monitors() { MAXIMUM_SIGNED_CLAIM_BYTES } else { 0 };
        pending.front().map_or(0, |(_, expected)| {
            expected.compute_byte_limit(tip.map(|tip| self.evidence.get_tip(tip))).max(signed_claim_limit)
        })
    }

    fn record_answer(&mut self, id: RequestId, is_answered: impl Fn(&Request) -> bool) {
        let questions = &mut self.get_request_mut(id).questions;
        questions.retain(|question| !is_answered(&question.request));
        if questions.is_empty() {
            self.timeouts.record_answer(id);
            self.end_advisory_request(id, true);
        }
    }

    /// Adds the next response of that attempt, which Noise has authenticated. A wrong one refutes its peer. At an undrawn
    /// machine it ends the attempt, and the examination of that machine's tip if it is a part of that.
    pub fn add_message(&mut self, id: RequestId, message: &[u8]) {
        if let Err(wrong_reply) = self.add_response(id, message) {
            match self.requests[&id].peer {
                Some(peer) => {
                    self.evidence.refute_peer(peer, wrong_reply);
                    self.timeouts.cancel_request(id);
                }
                None => {
                    self.get_request_mut(id).pending.clear();
                    self.dismiss_advisory_request(id);
                }
            }
        }
        self.record_first_answer();
    }

    /// Until an unrefuted peer has answered, nobody can show that the client has a network. So the timeouts before that can
    /// cause a refusal, but count for no adoption.
    fn record_first_answer(&mut self) {
        let has_peer =
            self.evidence.peers.iter().any(|peer| peer.has_answered() && peer.wrong_reply.is_none());
        if self.timeouts.await_controls(has_peer) {
            self.timeouts.restart_timers(!self.evidence.policy.allows_overruling());
            self.expired_requests.clear();
            self.evidence.discard_timeouts();
        }
    }

    /// Returns whether any authenticated reply has arrived.
    pub fn has_answer(&self) -> bool {
        self.evidence.peers.iter().any(Peer::has_answered)
    }

    fn add_response(&mut self, id: RequestId, message: &[u8]) -> Result<(), WrongReply> {
        let needs_signature = self.needs_signature(self.requests[&id].endpoint);
        let (state, evidence) =
            (self.requests.get_mut(&id).expect("this verifier has opened the request"), &mut self.evidence);
        let Some((request, expected)) = state.pending.pop_front() else { return Ok(()) };
        let origin = state.get_origin();
        match (
            &expected,
            decode(message).map_err(|error| WrongReply::Malformed(error.to_string()))?,
            state.peer,
        ) {
            (Expected::Details, Response::Details { details, signing_key }, _) => {
                (state.details, state.known_tips) = (details, Vec::new());
                evidence.peers[state.endpoint.peer].stated_signing_key = Some(signing_key);
            }
            (Expected::Details, Response::KnownTips { details, signing_key, known_tips }, _) => {
                (state.details, state.known_tips) = (details, known_tips);
                evidence.peers[state.endpoint.peer].stated_signing_key = Some(signing_key);
            }
            (Expected::Claim, Response::Claim(claim), Some(peer)) => {
                let tip = evidence.add_claim(peer, origin, id, &claim, Some(&state.details))?;
                match claim.is_ready {
                    true => evidence.expire_known_tips(peer, origin, id, &state.known_tips),
                    false => {
                        evidence.add_known_tips(peer, tip, origin, &state.known_tips, self.timeouts.next_id())
                    }
                }
                state.claimed_tip = Some(tip);
            }
            (
                Expected::Claim | Expected::SignedClaim,
                response @ (Response::Claim(_) | Response::SignedClaim { .. }),
                None,
            ) => {
                self.add_advisory_response(id, &response)?;
                self.record_answer(id, |_| true);
                return Ok(());
            }
            (_, response @ (Response::SignedClaim { .. } | Response::UnknownTip { .. }), None)
                if state.tip.is_some() =>
            {
                state.pending.clear();
                return self.add_advisory_response(id, &response);
            }
            (Expected::RelayedClaims, Response::RelayedClaims(relayed), _) => {
                self.add_relayed_claims(id, &relayed);
                return Ok(());
            }
            (_, Response::SignedClaim { signed, known_tips }, Some(peer))
                if needs_signature && (state.tip.is_some() || matches!(expected, Expected::SignedClaim)) =>
            {
                let tip = self.verify_claim(peer, id, None, &signed.with_known_tips(known_tips));
                let tip =
                    tip.ok_or_else(|| WrongReply::Malformed("it sent an invalid signed claim".to_owned()))?;
                match expected {
                    Expected::SignedClaim => self.record_answer(id, |_| true),
                    _ => self.record_unknown_tip(id, tip),
                }
                return Ok(());
            }
            (_, Response::UnknownTip { claim, details }, Some(peer))
                if state.tip.is_some() && !needs_signature =>
            {
                let new_tip = evidence.add_claim(peer, origin, id, &claim, Some(&details))?;
                self.record_unknown_tip(id, new_tip);
                return Ok(());
            }
            (_, response, peer) => {
                let tip = state.tip.or(state.claimed_tip).ok_or_else(create_unrequested_error)?;
                if let Some(next) = evidence.add_response(peer, tip, &expected, response)? {
                    state.pending.push_front((request, next));
                    return Ok(());
                }
            }
        }
        // The parts of a claim are about one tip only within one attempt, so they are answered together.
        let (is_round, is_complete) = (state.tip.is_some(), state.pending.is_empty());
        self.record_answer(id, |other| is_complete || (is_round && *other == request));
        Ok(())
    }

    /// Ends the attempt at the round `id`, whose machine has claimed `new_tip` in place of the round's tip.
    fn record_unknown_tip(&mut self, id: RequestId, new_tip: TipIndex) {
        let state = self.get_request_mut(id);
        state.pending.clear();
        state.is_tip_unknown = true;
        if let (Some(claim_index), replica) = (state.claim, state.endpoint.replica) {
            self.evidence.record_unknown_tip(claim_index, replica, new_tip);
        }
    }

    /// Adds `signed`, and returns true, if it is a valid claim of the machine of `id` for that request's nonce.
    /// The request may have ended.
    pub fn add_signed_claim(&mut self, id: RequestId, signed: &SignedClaim) -> bool {
        let state = &self.requests[&id];
        let is_claim_request = state.tip.is_none();
        let is_valid = match state.peer {
            Some(peer) => self.verify_claim(peer, id, None, signed).is_some(),
            None => self.add_signed_advisory_claim(state.endpoint, id, &state.nonce.clone(), signed),
        };
        self.record_answer(id, |_| is_valid && is_claim_request);
        is_valid
    }

    /// Adds those claims of `relayed` that are valid for the relay request `id`, which it answers. Any other claim
    /// is an omission, and an omission has no effect.
    pub fn add_relayed_claims(&mut self, id: RequestId, relayed: &RelayedClaims) {
        let root = relayed.compute_root(&self.requests[&id].nonce.value);
        let (source, peers) =
            (self.requests[&id].endpoint, std::mem::take(&mut self.get_request_mut(id).relayed_peers));
        let mut unseen_peers = Vec::from_iter(peers.iter().copied().map(Some));
        for (position, signed) in relayed.list_claims() {
            let Some((peer, root)) = unseen_peers.get_mut(position).and_then(Option::take).zip(root) else {
                continue;
            };
            let nonce = RequestNonce { value: root, seed: None };
            let is_valid = match self.evidence.find_drawn_peer(Endpoint { peer: peer.0, replica: 0 }) {
                Some(_) => self.verify_claim(peer, id, Some((relayed, root)), &signed).is_some(),
                None => (self.evidence.find_relayed_machine(source, peer))
                    .is_some_and(|machine| self.add_signed_advisory_claim(machine, id, &nonce, &signed)),
            };
            if is_valid && signed.get_unverified_claim().0.is_ready {
                self.evidence.peers[peer.0].pending_relays.clear();
            }
        }
        for (position, peer) in peers.into_iter().enumerate() {
            let relays = &mut self.evidence.peers[peer.0].pending_relays;
            _ = if relayed.is_pending(position) { relays.insert(source) } else { relays.remove(&source) };
        }
        self.record_answer(id, |_| true);
    }

    /// Adds `signed`, and returns its tip, if it is a valid claim of `peer` for the request `id`. A relayed one comes with
    /// its `relay`'s reply and the root of that.
    fn verify_claim(
        &mut self,
        peer: PeerIndex,
        id: RequestId,
        relay: Option<(&RelayedClaims, Nonce)>,
        signed: &SignedClaim,
    ) -> Option<TipIndex> {
        let state = &self.requests[&id];
        let origin = if relay.is_some() { Origin::AnyMachine } else { state.get_origin() };
        self.add_verified_claim(peer, origin, id, &state.nonce.clone(), relay, signed)
    }

    fn add_verified_claim(
        &mut self,
        peer: PeerIndex,
        origin: Origin,
        id: RequestId,
        RequestNonce { value, seed }: &RequestNonce,
        relay: Option<(&RelayedClaims, Nonce)>,
        signed: &SignedClaim,
    ) -> Option<TipIndex> {
        let (evidence, nonce) = (&mut self.evidence, relay.map_or(*value, |(_, root)| root));
        let (claim, details) = evidence.verify_signature(peer, &nonce, signed)?;
        let key = evidence.peers[peer.0].candidate.key;
        let tip = evidence.add_claim(peer, origin, id, &claim, Some(&details)).ok()?;
        match claim.is_ready {
            true => evidence.expire_known_tips(peer, origin, id, signed.known_tips()),
            false => evidence.add_known_tips(peer, tip, origin, signed.known_tips(), self.timeouts.next_id()),
        }
        let index = evidence.find_claim(peer, tip).expect("the claim has been added");
        let is_peer = peer.0 < evidence.peers().len();
        let complaint = &mut evidence.claims[index].complaint;
        // Only a direct, unready claim has known tips. They can outlast a ready claim, which a monitor would discard.
        if let Some(seed) = seed
            && is_peer
            && (complaint.is_none() || (!claim.is_ready && relay.is_none()))
        {
            let relayed = relay.map(|(relayed, _)| relayed);
            *complaint = Some(Complaint::new(&key, seed.clone(), relayed, signed.clone()).into());
        }
        self.record_first_answer();
        Some(tip)
    }

    /// Returns the nonce for which the claims in further queries must be signed, if the list has monitors.
    pub fn create_query_nonce(&mut self) -> Option<Nonce> {
        let nonce = self.evidence.has_monitors().then(|| self.create_nonce())?;
        Some(self.query_nonces.push_mut(nonce).value)
    }

    /// Adds the claim in `response`, with which `endpoint` has answered a query over Noise. With monitors, it must be signed. A peer
    /// is drawn for that, and the claim of any other node is advisory.
    ///
    /// It ends no window, and counts as no fresh support. If it is the peer's first and unready, the peer's machines must be
    /// asked for their known tips.
    pub fn add_query_response(&mut self, endpoint: Endpoint, response: &Response) {
        if endpoint.peer >= self.evidence.peers().len() {
            // A node serves its earlier tips as unready ones, and does not name its current tip then.
            if matches!(response, Response::Claim(claim) if !claim.is_ready) {
                return self.record_answering_machine(endpoint, None);
            }
            self.add_advisory_claim(
                endpoint,
                RequestId::default(),
                &self.query_nonces.clone(),
                None,
                response,
            );
            return;
        }
        let peer = PeerIndex(endpoint.peer);
        let (id, origin, had_answered) =
            (RequestId::default(), Origin::AnyMachine, self.evidence.peers[peer.0].has_answered());
        let tip = match (response, self.evidence.has_monitors()) {
            (Response::Claim(claim), false) => self.evidence.add_claim(peer, origin, id, claim, None).ok(),
            (Response::UnknownTip { claim, details }, false) => {
                self.evidence.add_claim(peer, origin, id, claim, Some(details)).ok()
            }
            (Response::SignedClaim { signed, known_tips }, true) => {
                let signed = signed.clone().with_known_tips(known_tips.clone());
                self.query_nonces
                    .clone()
                    .iter()
                    .rev()
                    .find_map(|nonce| self.add_verified_claim(peer, origin, id, nonce, None, &signed))
            }
            _ => None,
        };
        if tip.is_some() && !had_answered {
            self.evidence.mark_drawn(peer);
            let is_ready = self.evidence.list_peer_claims(peer).any(|claim| claim.ready_request.is_some());
            let peer = &mut self.evidence.peers[peer.0];
            peer.is_asked = true;
            if !is_ready {
                peer.windows.fill(Window::Open);
            }
        }
    }

    /// Adds the unauthenticated `body`, and returns true, if it answers `request`, a question of the round `id`.
    pub fn add_body(&mut self, id: RequestId, request: &Request, body: &[u8]) -> bool {
        let RequestState { peer, tip: Some(tip), questions, .. } = &self.requests[&id] else {
            return false;
        };
        let Some(question) = questions.iter().find(|question| question.request == *request) else {
            return false;
        };
        let is_valid = decode::<Vec<Response>>(body)
            .is_ok_and(|responses| self.evidence.add_body(*peer, *tip, &question.responses[0], &responses));
        self.record_answer(id, |other| is_valid && other == request);
        is_valid
    }

    /// Adds the unauthenticated `body`, and returns true, if it is an update of at most `header_limit`
    /// headers for the tip of the round `id`. That answers the round's questions for the proof and the ancestry.
    pub fn add_update(&mut self, id: RequestId, body: &[u8], header_limit: u16) -> bool {
        let RequestState { peer, tip: Some(tip), .. } = self.requests[&id] else { return false };
        let is_valid = self.add_update_body(peer, tip, body, header_limit);
        self.record_answer(id, |request| is_valid && !matches!(request, Request::Opening(_)));
        is_valid
    }

    /// Like [`Self::add_update`], for a `body` that `endpoint` has sent before `tip` was claimed.
    pub fn add_prefetched_update(
        &mut self,
        endpoint: Endpoint,
        tip: TipIndex,
        body: &[u8],
        header_limit: u16,
    ) -> bool {
        self.add_update_body(self.evidence.find_drawn_peer(endpoint), tip, body, header_limit)
    }

    fn add_update_body(
        &mut self,
        peer: Option<PeerIndex>,
        tip: TipIndex,
        body: &[u8],
        header_limit: u16,
    ) -> bool {
        decode(body).is_ok_and(|mut update: Update| {
            self.evidence.stored().inspect(|stored| update.restore_interlink(&stored.proof));
            update.segment.header_count <= header_limit.into() && self.evidence.add_update(peer, tip, update)
        })
    }

    /// Returns the earliest link time at which [`Self::expire_requests`] has work, if nothing else happens.
    pub fn find_next_expiry(&self) -> Option<Duration> {
        let times = self.expired_requests.iter().map(|(time, _)| *time);
        times.chain(self.timeouts.find_next_expiry()).chain(self.find_next_dismissal()).min()
    }

    /// Closes the windows, and stalls the claims, whose time is up.
    pub fn expire_requests(&mut self) {
        self.record_first_answer();
        let now = self.timeouts.clock().now();
        self.mark_unreachable_machines();
        self.dismiss_late_machines();
        self.expired_requests
            .extend(self.timeouts.expire_requests().into_iter().map(|id| (now + READ_DELAY, id)));
        let read_time = self.timeouts.get_read_time();
        for (_, id) in self.expired_requests.extract_if(.., |(time, _)| *time <= read_time) {
            let Some(request) =
                self.requests.get(&id).filter(|request| request.peer.is_some() && self.timeouts.is_open(id))
            else {
                continue;
            };
            let (peer, replica) = (&mut self.evidence.peers[request.endpoint.peer], request.endpoint.replica);
            if let Some(claim) = request.claim {
                self.evidence.record_expired_round(claim, replica, request.is_tip_unknown);
            } else if request.lacks_datagrams {
                self.evidence.policy.uses_datagrams = true;
            } else if request.ends_window && peer.windows[replica] == Window::Open {
                peer.windows[replica] = Window::Closed;
            }
        }
        self.stall_claims();
    }

    /// While only WebSocket entries answer, the client may have no path to any peer. No window closes then, so after its time the floor replaces it.
    fn mark_unreachable_machines(&mut self) {
        let lacks_path =
            self.evidence.is_attested() && self.has_answer() && !self.timeouts.has_direct_answer();
        if std::mem::replace(&mut self.lacks_path, lacks_path) && !lacks_path {
            self.evidence.peers.iter_mut().for_each(|peer| peer.addressless_replicas.clear());
        }
        for (id, RequestState { endpoint, .. }) in
            self.requests.iter().filter(|(_, request)| lacks_path && request.ends_window)
        {
            if self.timeouts.has_completed_attempt(*id) {
                self.evidence.peers[endpoint.peer].addressless_replicas.insert(endpoint.replica);
            }
        }
    }

    fn stall_claims(&mut self) {
        self.evidence.stall_claims(self.timeouts.clock().run_time(), self.timeouts.next_id());
    }
}
