//! The messages of a round.
//!
//! A connection's first message has no forward secrecy, so every transaction and id follows the handshake.

use std::{collections::VecDeque, time::Duration};

use litemap::LiteMap;
use superblock_chain::Hash;
use superblock_verifier::{Endpoint, RequestId, TimeLimit, Timeouts};
use superblock_wire::{
    Claim, KnownTip, MARKED_DETAILS_REQUEST, MAXIMUM_PEER_LIST_BYTES, Request, Response,
    datagram::{Nonce, SignedClaim},
    decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, ShortHash, encode_batch, encode_signed_batch, shorten_hash},
};

use crate::{
    requests::{DatagramForm, Input, Part, Protocol, RequestTable},
    scheduler::Requester,
    sync::DRAIN_TIMEOUT_COUNT,
};

/// Covers a claim with its details, a receipt, or the path in a block of 1,024 transactions with a history root.
const SHORT_READ_LIMIT: usize = 512;
/// A list and its envelope.
const LIST_READ_LIMIT: usize = MAXIMUM_PEER_LIST_BYTES + 16;
/// Covers an opening of two blocks with interlinks of 129 entries.
const DEFAULT_READ_LIMIT: usize = 16 * 1024;

/// The unanswered requests to one peer. Without any, a round asks only for the claim.
#[derive(Default)]
pub(super) struct Round {
    /// The tip to answer for. A peer that does not serve it answers for its own.
    pub(super) tip: Option<Hash>,
    pub(super) requests: VecDeque<Request>,
    /// One for each request if those are [`Request::OfferTransaction`], and otherwise none.
    pub(super) transactions: VecDeque<Vec<u8>>,
    pub(super) first_message: FirstMessage,
    /// Set if it asks for the claim by datagram.
    pub(super) datagram_nonce: Option<Nonce>,
    /// Whether its only request, which is for a signed list, starts by datagram, and whether a datagram has answered it.
    pub(super) is_datagram_query: bool,
    pub(super) has_datagram_response: bool,
}

/// What a new connection asks for in its handshake.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum FirstMessage {
    #[default]
    Claim,
    ClaimWithKnownTips,
    /// The round's only request, which must not be private.
    Request,
}

/// The answer to a poll.
#[derive(Clone)]
pub(super) struct PolledClaim {
    pub(super) claim: Claim,
    /// Unverified. It is `None` if Noise alone has authenticated the claim.
    pub(super) signed: Option<SignedClaim>,
    pub(super) known_tips: Vec<KnownTip>,
    pub(super) is_busy: bool,
}

/// What the connection of an [`Attempt`] is doing.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    AwaitingKnownTips,
    AwaitingClaim,
    /// It has the claim for which it answers, and no request.
    Ready(Option<Claim>),
    AwaitingResponses(Option<Claim>),
}

/// A round at one machine, which is one entry of the table.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) endpoint: Endpoint,
    pub(super) stage: Stage,
}

/// What a message has brought.
pub(super) enum Reply {
    Claim(Claim),
    Response(Option<Claim>, Box<(Request, Response)>),
    Invalid,
}

#[derive(Default)]
pub(super) struct RoundProtocol {
    pub(super) timeouts: Timeouts,
    /// By peer.
    pub(super) rounds: LiteMap<usize, Round>,
    pub(super) attempts: LiteMap<RequestId, Attempt>,
    /// The requests that the handler has ended, each with the timeouts since then. Their connections stay open for a
    /// whole read pass, because a claim that has arrived must stand.
    pub(super) draining_requests: LiteMap<RequestId, u8>,
    /// The last signed claim.
    pub(super) signed_claim: Option<SignedClaim>,
    /// The known tips that have arrived over Noise.
    pub(super) known_tips: Vec<KnownTip>,
    /// If it is set, a peer must sign for it each claim of another tip than the round's.
    pub(super) claim_nonce: Option<Nonce>,
    /// The reply in the last input.
    pub(super) reply: Option<(RequestId, Reply)>,
}

/// The attempts of all rounds, and the table that carries them.
pub(super) struct RoundRequests {
    pub(super) table: RequestTable,
    pub(super) protocol: RoundProtocol,
}

impl Requester for RoundRequests {
    type Protocol = RoundProtocol;

    fn split_mut(&mut self) -> (&mut RequestTable, &mut RoundProtocol) {
        (&mut self.table, &mut self.protocol)
    }
}

impl RoundRequests {
    pub(super) fn open_attempt(
        &mut self,
        attempt @ Attempt { endpoint, .. }: Attempt,
        timeout: Duration,
    ) -> RequestId {
        let round = &self.protocol.rounds[&endpoint.peer];
        let (nonce, query) =
            (round.datagram_nonce, round.requests.front().filter(|_| round.is_datagram_query));
        let data = query.map(|request| (ShortHash::default(), vec![Part::Query(request.clone())]));
        let limit = TimeLimit { window: timeout, attempt_duration: timeout };
        let id = self.protocol.timeouts.open_request(endpoint, limit, nonce.is_some());
        self.protocol.attempts.insert(id, attempt);
        let form = (nonce.is_some() || data.is_some()).then_some(DatagramForm { nonce, data });
        self.table.insert(&self.protocol.timeouts, id, endpoint, form).needs_admission = nonce.is_none();
        id
    }

    pub(super) fn list_attempts(&self, peer: usize) -> Vec<RequestId> {
        self.protocol
            .attempts
            .iter()
            .filter(|(_, attempt)| attempt.endpoint.peer == peer)
            .map(|(id, _)| *id)
            .collect()
    }

    pub(super) fn cancel(&mut self, id: RequestId) {
        self.table.cancel(&mut self.protocol, id);
    }

    /// Ends the attempts at `peer` that `is_ended` selects.
    pub(super) fn end_attempts(&mut self, peer: usize, is_ended: impl Fn(RequestId) -> bool) {
        for id in self.list_attempts(peer).into_iter().filter(|id| is_ended(*id)) {
            self.protocol.attempts.remove(&id);
            match self.table.entries().get(&id).is_some_and(|entry| entry.has_connection()) {
                true => _ = self.protocol.draining_requests.insert(id, 0),
                false => self.cancel(id),
            }
        }
    }

    /// Returns the attempt whose connection `input` concerns.
    pub(super) fn handle_input(&mut self, now: Duration, input: &Input<'_>) -> Option<Attempt> {
        let id = input.get_connection().and_then(|connection| self.table.find_request(connection));
        self.table.handle_input(&mut self.protocol, now, input);
        let drained = self.protocol.draining_requests.iter_mut().filter_map(|(id, timeout_count)| {
            *timeout_count += u8::from(*input == Input::Timeout);
            (*timeout_count == DRAIN_TIMEOUT_COUNT).then_some(*id)
        });
        for id in Vec::from_iter(drained) {
            self.protocol.draining_requests.remove(&id);
            self.cancel(id);
        }
        self.protocol.attempts.get(&id?).copied()
    }
}

fn encode_selection(tip: Option<ShortHash>, nonce: Option<Nonce>, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    match tip.zip(nonce) {
        Some((tip, nonce)) => encode_signed_batch(nonce, tip, requests),
        None => encode_batch(tip, requests),
    }
}

impl Round {
    /// Several requests go in batches, whose responses a node writes together.
    fn encode_requests(&self, claim: Option<&Claim>, nonce: Option<Nonce>) -> Vec<Vec<u8>> {
        let mut requests: Vec<_> = self.requests.iter().map(encode).collect();
        if !self.transactions.is_empty() {
            let pairs = requests.into_iter().zip(self.transactions.iter().cloned());
            return pairs.flat_map(<[Vec<u8>; 2]>::from).collect();
        }
        let mut messages = Vec::new();
        while requests.len() > 1 {
            messages.push(encode_selection(
                claim.map(|claim| shorten_hash(&claim.tip.compute_hash())),
                nonce,
                &mut requests,
            ));
        }
        messages.append(&mut requests);
        messages
    }
}

impl Protocol for RoundProtocol {
    fn timeouts_mut(&mut self) -> &mut Timeouts {
        &mut self.timeouts
    }

    fn start_attempt(&mut self, id: RequestId, is_new_connection: bool) -> Vec<Vec<u8>> {
        let attempt = self.attempts.get_mut(&id).expect("each entry has an attempt");
        let round = &self.rounds[&attempt.endpoint.peer];
        if let (Stage::Ready(claim), false) = (attempt.stage, is_new_connection) {
            attempt.stage = Stage::AwaitingResponses(claim);
            return round.encode_requests(claim.as_ref(), self.claim_nonce);
        }
        if round.first_message == FirstMessage::Request {
            attempt.stage = Stage::AwaitingResponses(None);
            return vec![encode_batch(None, &mut round.requests.iter().map(encode).collect())];
        }
        let requests_known_tips = round.first_message == FirstMessage::ClaimWithKnownTips;
        let mut requests = Vec::from_iter(requests_known_tips.then(|| MARKED_DETAILS_REQUEST.to_vec()));
        let nonce = self.claim_nonce.filter(|_| round.tip.is_none());
        requests.push(encode(&nonce.map_or(Request::Claim, |nonce| Request::SignedClaim { nonce })));
        attempt.stage = if requests_known_tips { Stage::AwaitingKnownTips } else { Stage::AwaitingClaim };
        vec![encode_selection(round.tip.as_ref().map(shorten_hash), self.claim_nonce, &mut requests)]
    }

    fn get_read_limit(&self, id: RequestId) -> usize {
        let Some(Attempt { endpoint, stage }) = self.attempts.get(&id) else {
            return if self.draining_requests.contains_key(&id) { SHORT_READ_LIMIT } else { 0 };
        };
        match (stage, self.rounds[&endpoint.peer].requests.front()) {
            (Stage::Ready(_), _) => 0,
            (Stage::AwaitingKnownTips | Stage::AwaitingClaim, _)
            | (_, Some(Request::Inclusion { .. } | Request::Pending { .. } | Request::OfferTransaction)) => {
                SHORT_READ_LIMIT
            }
            (Stage::AwaitingResponses(Some(claim)), Some(Request::Opening(request))) => {
                request.compute_byte_limit(&claim.tip.header).min(MAXIMUM_MESSAGE_BYTES)
            }
            (_, Some(Request::NamedPeerList | Request::PeerListWithRoles)) => LIST_READ_LIMIT,
            _ => DEFAULT_READ_LIMIT,
        }
    }

    fn accept_message(&mut self, id: RequestId, message: &[u8]) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        let round = self.rounds.get_mut(&attempt.endpoint.peer).expect("each attempt has a round");
        let reply = match (attempt.stage, decode(message)) {
            (Stage::AwaitingKnownTips, Ok(Response::Details { .. })) => {
                return attempt.stage = Stage::AwaitingClaim;
            }
            (Stage::AwaitingKnownTips, Ok(Response::KnownTips { known_tips, .. })) => {
                self.known_tips.extend(known_tips);
                return attempt.stage = Stage::AwaitingClaim;
            }
            (Stage::AwaitingClaim, Ok(Response::Claim(claim) | Response::UnknownTip { claim, .. }))
                if self.claim_nonce.is_none() || round.tip == Some(claim.tip.compute_hash()) =>
            {
                attempt.stage = Stage::Ready(Some(claim));
                Reply::Claim(claim)
            }
            (Stage::AwaitingClaim, Ok(Response::SignedClaim { signed, known_tips }))
                if self.claim_nonce.is_some() =>
            {
                let claim =
                    self.signed_claim.insert(signed.with_known_tips(known_tips)).get_unverified_claim().0;
                attempt.stage = Stage::Ready(Some(claim));
                Reply::Claim(claim)
            }
            (Stage::AwaitingResponses(claim), Ok(response)) => {
                let request = round.requests.pop_front().expect("this stage ends with the last request");
                round.transactions.pop_front();
                if round.requests.is_empty() {
                    attempt.stage = Stage::Ready(claim);
                }
                Reply::Response(claim, Box::new((request, response)))
            }
            _ => Reply::Invalid,
        };
        self.reply = Some((id, reply));
    }

    /// The handler verifies the list.
    fn accept_body(&mut self, id: RequestId, _: &Part, body: &[u8]) -> bool {
        if let Some(attempt) = self.attempts.get(&id).filter(|_| self.reply.is_none())
            && let Some(round) = self.rounds.get_mut(&attempt.endpoint.peer)
            // The first byte is the number of responses.
            && let [1, response @ ..] = body
            && let Ok(response @ Response::PeerList(_)) = decode(response)
            && let Some(request) = round.requests.pop_front()
        {
            round.has_datagram_response = true;
            self.reply = Some((id, Reply::Response(None, Box::new((request, response)))));
            return true;
        }
        false
    }

    /// Only a poll asks for a claim by datagram. It checks the signature itself, because an unsigned claim is still a hint.
    fn accept_claim(&mut self, id: RequestId, signed: &SignedClaim) -> bool {
        self.signed_claim = Some(signed.clone());
        self.reply =
            self.attempts.contains_key(&id).then(|| (id, Reply::Claim(signed.get_unverified_claim().0)));
        true
    }
}
