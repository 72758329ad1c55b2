//! One connection of an adversary, without I/O.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_client_core::sync::SyncOptions;
use superblock_responder::{RespondError, StreamResponder, TipSource, build_status, build_unknown_tip};
use superblock_wire::{
    KeyPair, RelayedAttestations, Request, Response, StreamHello, Ticket, decode, encode, message::ShortHash,
    relay::RelayRequest,
};

use super::{
    Action, Adversary, DatagramFault, Fault, behaviour::Trigger, fault::FaultContext, source::HostileSource,
};

/// The part of the client's request timeout after which a late response is sent.
const RESPONSE_DELAY_SHARE: f64 = 0.9;
/// The part of the client's window after which a late claim is sent. The rest covers the client's
/// wait for a datagram, and the handshake.
const CLAIM_DELAY_SHARE: f64 = 0.7;

fn names_tip(request: &Request) -> bool {
    matches!(request, Request::Batch { tip: Some(_), .. } | Request::SignedBatch { .. })
}

/// Returns the request for attestations that `message` is or ends with.
pub(super) fn find_attest_request(message: &Request) -> Option<RelayRequest> {
    match message {
        Request::Attest(request) => Some(request.clone()),
        Request::Batch { requests, .. } => find_attest_request(&decode(requests.last()?).ok()?),
        _ => None,
    }
}

/// The state of one connection.
pub struct Session {
    source: HostileSource,
    responder: StreamResponder,
    first_faulty_index: u64,
    /// The responses so far, without claims.
    response_count: u64,
    has_started: bool,
    has_ended: bool,
    random: Pcg64Mcg,
}

impl Session {
    /// Starts a connection to the node with `key_pair`. `connection_seed` should differ between connections.
    pub fn new(adversary: Arc<Adversary>, key_pair: KeyPair, connection_seed: u64) -> Self {
        Self::from_source(HostileSource::new(vec![adversary]), key_pair, connection_seed)
    }

    pub(super) fn from_source(mut source: HostileSource, key_pair: KeyPair, connection_seed: u64) -> Self {
        let adversary = source.adversary().clone();
        let mut random = Pcg64Mcg::seed_from_u64(adversary.options.seed.rotate_left(32) ^ connection_seed);
        let first_faulty_index = match adversary.behaviour.trigger {
            Trigger::Refutation => u64::MAX,
            Trigger::FromResponse(index) => index,
            // Early indexes are likelier, because a client asks most peers for few responses.
            Trigger::FromRandomResponse(last_index) => {
                random.random_range(1..=last_index).min(random.random_range(1..=last_index))
            }
        };
        if adversary.fault() == Fault::Reset {
            source.tip_index = random.random_range(0..adversary.tips.len());
        }
        let responder = StreamResponder::new(key_pair);
        Self {
            source,
            responder,
            first_faulty_index,
            response_count: 0,
            has_started: false,
            has_ended: false,
            random,
        }
    }

    /// Returns the script for `request`, which may be a batch. It is empty after a final action.
    pub fn respond(&mut self, request: &Request) -> Vec<Action> {
        if self.has_ended {
            return Vec::new();
        }
        if let Some(attest) = find_attest_request(request) {
            return self.relay_attestations(request, Some(self.source.relay_attestations(&attest)));
        }
        // A fault in this response would only show a client that the node is hostile before the draw.
        if StreamHello::from_request(request).is_some() {
            return Vec::from_iter(self.build_hello_action(request));
        }
        let mut actions = self.build_actions(request.clone()).unwrap_or_else(|_| vec![Action::Close]);
        let is_first = !std::mem::replace(&mut self.has_started, true);
        if let Some(first_action) = self.choose_first_action(request).filter(|_| is_first) {
            // A second wait for the same response would exceed the client's timeout.
            let prompt_actions = actions.into_iter().filter_map(|action| match action {
                Action::Delay(_) => None,
                Action::Drip { message, chunk_length: 2.., .. } => Some(Action::Send(message)),
                action => Some(action),
            });
            actions = [first_action].into_iter().chain(prompt_actions).collect();
        }
        if let Some(index) = actions.iter().position(Action::is_final) {
            actions.truncate(index + 1);
            self.has_ended = true;
        }
        actions
    }

    fn build_hello_action(&self, message: &Request) -> Option<Action> {
        let response = Response::Hello(build_status(&self.source, Ticket::default()));
        StreamHello::find_in_request(message).map(|_| Action::Send(encode(&response)))
    }

    /// Returns the script for a `message` with a request for attestations, whose answer is `relayed` or silence.
    pub(super) fn relay_attestations(
        &self,
        message: &Request,
        relayed: Option<RelayedAttestations>,
    ) -> Vec<Action> {
        let answer = relayed
            .map_or(Action::StaySilent, |relayed| Action::Send(encode(&Response::Attestations(relayed))));
        self.build_hello_action(message).into_iter().chain([answer]).collect()
    }

    /// Returns the script for one query, of which the node keeps no state. Where a stream's fault begins at a
    /// random response, the query takes a random position in that stream.
    pub(super) fn respond_to_query(mut self, tip: ShortHash, request: &Request) -> Vec<Action> {
        if let Trigger::FromRandomResponse(last_index) = self.source.adversary().behaviour.trigger {
            self.response_count = self.random.random_range(0..last_index / 2);
        }
        let batch = Request::Batch { tip: Some(tip), requests: vec![encode(request)] };
        self.build_actions(batch).unwrap_or_else(|_| vec![Action::Close])
    }

    fn compute_delay(&self, is_claim: bool) -> Duration {
        match is_claim {
            true => SyncOptions::default().claim_timeout.mul_f64(CLAIM_DELAY_SHARE),
            false => self.source.adversary().options.client_timeout.mul_f64(RESPONSE_DELAY_SHARE),
        }
    }

    /// Returns the step that the datagram fault puts before a connection's first response.
    fn choose_first_action(&self, request: &Request) -> Option<Action> {
        let is_claim = !names_tip(request);
        match (self.source.adversary().datagram_fault(), is_claim) {
            (DatagramFault::RefuseStream, _) | (DatagramFault::ResetStream, false) => Some(Action::Close),
            (DatagramFault::SilentStream, false) => Some(Action::StaySilent),
            (DatagramFault::LateFallback | DatagramFault::LateClaim, true)
            | (DatagramFault::LateStream, false) => Some(Action::Delay(self.compute_delay(is_claim))),
            _ => None,
        }
    }

    fn build_actions(&mut self, request: Request) -> Result<Vec<Action>, RespondError> {
        let names_tip = names_tip(&request);
        let nonce = if let Request::SignedBatch { nonce, .. } = request { Some(nonce) } else { None };
        let Some(requests) = self.responder.unpack_request(&self.source, request)? else {
            return Ok(vec![Action::Send(encode(&build_unknown_tip(&self.source)))]);
        };
        let adversary = self.source.adversary().clone();
        let (fault, tip) =
            (adversary.fault(), self.source.get_tip(self.responder.get_prover(&self.source)).clone());
        let mut responses = Vec::new();
        for mut request in requests {
            if let (Fault::Overrun, Request::Proof { after_height, header_limit, .. }) = (fault, &mut request)
            {
                (*after_height, *header_limit) = (0, u16::MAX);
            }
            for mut response in self.responder.build_responses(&self.source, &request)? {
                if matches!(response, Response::Hello(_)) {
                    responses.push((response, false, false));
                    continue;
                }
                tip.adapt_response(&request, &mut response)?;
                let is_claim = matches!(
                    response,
                    Response::Claim(_) | Response::SignedClaim { .. } | Response::Details { .. }
                );
                self.response_count += u64::from(!is_claim);
                let index = if is_claim { 0 } else { self.response_count };
                let is_refuting = fault != Fault::None && tip.is_refuting(&request, &response);
                let is_faulty = fault != Fault::None && (is_refuting || index >= self.first_faulty_index);
                responses.push((response, is_faulty, is_refuting));
            }
        }
        let delay = self.compute_delay(!names_tip && self.first_faulty_index == 0);
        let is_withdrawn = responses.iter().any(|&(_, is_faulty, is_refuting)| match fault {
            Fault::UnknownTip => is_faulty,
            Fault::ClaimsInTurn => is_refuting,
            _ => false,
        });
        if is_withdrawn && names_tip && self.source.advance_past(&tip.prover.tip().hash) {
            let delay = (fault == Fault::ClaimsInTurn).then_some(Action::Delay(delay));
            let response = match nonce {
                Some(nonce) => {
                    self.responder.build_responses(&self.source, &Request::SignedClaim { nonce })?.remove(0)
                }
                None => build_unknown_tip(&self.source),
            };
            return Ok(delay.into_iter().chain([Action::Send(encode(&response))]).collect());
        }
        let mut context = FaultContext {
            prover: &tip.prover,
            decoy: adversary.decoy.as_ref().map(|decoy| decoy.prover.proof()),
            delay,
            response_count: responses.len() as u32,
            is_refuting: false,
            random: &mut self.random,
        };
        let (mut actions, mut is_first) = (Vec::new(), true);
        for (response, is_faulty, is_refuting) in responses {
            if is_faulty {
                context.is_refuting = is_refuting;
                actions.extend(fault.build_actions(response, std::mem::take(&mut is_first), &mut context));
            } else {
                if matches!(response, Response::RelayedClaims(_)) {
                    actions.push(self.source.get_relay_delay().map_or(Action::StaySilent, Action::Delay));
                }
                actions.push(Action::Send(encode(&response)));
            }
        }
        Ok(actions)
    }
}
