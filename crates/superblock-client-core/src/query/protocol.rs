//! The messages of a round.
//!
//! A connection's first message has no forward secrecy, so it only selects a tip and asks for its claim.
//! Every request, and so every transaction and id, follows the handshake.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use superblock_chain::Hash;
use superblock_verifier::{Endpoint, RequestId, Timeouts};
use superblock_wire::{
    Claim, KnownTip, MARKED_DETAILS_REQUEST, Request, Response,
    datagram::{Nonce, SignedClaim},
    decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, ShortHash, encode_batch, encode_signed_batch, shorten_hash},
};

use crate::requests::Protocol;

/// Covers a claim with its details, a receipt, or the path in a block of 1,024 transactions with a history root.
const SHORT_READ_LIMIT: usize = 512;

/// The unanswered requests to one peer. Without any, a round asks only for the claim.
#[derive(Default)]
pub(super) struct Round {
    /// The tip to answer for. A peer that does not serve it answers for its own.
    pub(super) tip: Option<Hash>,
    pub(super) requests: VecDeque<Request>,
    /// One for each request if those are [`Request::OfferTransaction`], and otherwise none.
    pub(super) transactions: VecDeque<Vec<u8>>,
    /// Added to the timeout, for the upload of `transactions`.
    pub(super) upload_duration: Duration,
    /// Whether a new connection asks for the known tips with its claim.
    pub(super) requests_known_tips: bool,
}

/// What the connection of an [`Attempt`] is doing.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    AwaitingKnownTips,
    AwaitingClaim,
    /// It has the claim for which it answers, and no request.
    Ready(Claim),
    AwaitingResponses(Claim),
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
    Response(Claim, Box<(Request, Response)>),
    Invalid,
}

#[derive(Default)]
pub(super) struct RoundProtocol {
    pub(super) timeouts: Timeouts,
    /// By peer.
    pub(super) rounds: BTreeMap<usize, Round>,
    pub(super) attempts: BTreeMap<RequestId, Attempt>,
    /// The requests that the handler has ended, each with the timeouts since then. Their connections stay open for a
    /// whole read pass, because a claim that has arrived must stand.
    pub(super) draining_requests: BTreeMap<RequestId, u8>,
    /// The nonce of each attempt by datagram, and the last answer to one with its nonce.
    pub(super) nonces: BTreeMap<RequestId, Nonce>,
    pub(super) signed_claim: Option<(SignedClaim, Nonce)>,
    /// The known tips that have arrived over Noise.
    pub(super) known_tips: Vec<KnownTip>,
    /// The size limit of a response without one of its own.
    pub(super) response_bytes: usize,
    /// If it is set, a peer must sign for it each claim of another tip than the round's.
    pub(super) claim_nonce: Option<Nonce>,
    /// The reply in the last input.
    pub(super) reply: Option<(RequestId, Reply)>,
}

fn encode_selection(tip: Option<ShortHash>, nonce: Option<Nonce>, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    match tip.zip(nonce) {
        Some((tip, nonce)) => encode_signed_batch(nonce, tip, requests),
        None => encode_batch(tip, requests),
    }
}

impl Round {
    /// Several requests go in batches, whose responses a node writes together.
    fn encode_requests(&self, claim: &Claim, nonce: Option<Nonce>) -> Vec<Vec<u8>> {
        let mut requests: Vec<_> = self.requests.iter().map(encode).collect();
        if !self.transactions.is_empty() {
            let pairs = requests.into_iter().zip(self.transactions.iter().cloned());
            return pairs.flat_map(<[Vec<u8>; 2]>::from).collect();
        }
        let mut messages = Vec::new();
        while requests.len() > 1 {
            messages.push(encode_selection(
                Some(shorten_hash(&claim.tip.compute_hash())),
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
            return round.encode_requests(&claim, self.claim_nonce);
        }
        let mut requests = Vec::from_iter(round.requests_known_tips.then(|| MARKED_DETAILS_REQUEST.to_vec()));
        let nonce = self.claim_nonce.filter(|_| round.tip.is_none());
        requests.push(encode(&nonce.map_or(Request::Claim, |nonce| Request::SignedClaim { nonce })));
        attempt.stage =
            if round.requests_known_tips { Stage::AwaitingKnownTips } else { Stage::AwaitingClaim };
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
            (Stage::AwaitingResponses(claim), Some(Request::Opening(request))) => {
                request.compute_byte_limit(&claim.tip.header).min(MAXIMUM_MESSAGE_BYTES)
            }
            _ => self.response_bytes,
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
                attempt.stage = Stage::Ready(claim);
                Reply::Claim(claim)
            }
            (Stage::AwaitingClaim, Ok(Response::SignedClaim { signed, .. }))
                if self.claim_nonce.is_some() =>
            {
                let claim = signed.get_unverified_claim().0;
                attempt.stage = Stage::Ready(claim);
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

    /// Only a poll asks by datagram. It checks the signature itself, because an unsigned claim is still a hint.
    fn accept_claim(&mut self, id: RequestId, signed: &SignedClaim) -> bool {
        self.signed_claim = self.nonces.get(&id).map(|nonce| (signed.clone(), *nonce));
        self.reply =
            self.attempts.contains_key(&id).then(|| (id, Reply::Claim(signed.get_unverified_claim().0)));
        true
    }
}
