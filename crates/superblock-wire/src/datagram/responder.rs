//! The honest replies to datagrams.

use std::{net::SocketAddr, time::Duration};

use superblock_chain::Hash;

use super::{
    CHUNK_LENGTH, Chunk, Cookie, DatagramReply, DatagramRequest, MAXIMUM_BODY_LENGTH, Nonce, STRIPE_LENGTH,
    SignedClaim, Tag,
};
use crate::{
    KeyPair, TipSource, encode,
    known_tip::{build_known_tips, is_marked_nonce},
    message::shorten_hash,
};

/// Answers batches of datagrams. It keeps nothing about a client.
#[derive(Clone)]
pub struct DatagramResponder {
    genesis: Hash,
    key_pair: KeyPair,
    cookie_secret: [u8; 16],
}

/// Returns up to `length` bytes of `body` from `offset`, in one or more chunks.
fn split_into_chunks(body: &[u8], offset: u32, length: u32) -> impl Iterator<Item = Chunk> {
    let body_length = body.len() as u32;
    let start = offset.min(body_length);
    let end = start.saturating_add(length).min(body_length);
    (start..end.max(start + 1)).step_by(CHUNK_LENGTH as usize).map(move |offset| {
        let bytes = body[offset as usize..end.min(offset + CHUNK_LENGTH) as usize].to_vec();
        Chunk { body_length, offset, bytes }
    })
}

/// Returns the one or more [`DatagramReply::Data`] that carry up to `length` bytes of `body` from `offset`.
pub fn split_body(tag: Tag, body: &[u8], offset: u32, length: u32) -> impl Iterator<Item = DatagramReply> {
    split_into_chunks(body, offset, length).map(move |chunk| DatagramReply::Data { tag, chunk })
}

impl DatagramResponder {
    /// `cookie_secret` must be random, and new at each start of a node.
    pub fn new(genesis: Hash, key_pair: KeyPair, cookie_secret: [u8; 16]) -> Self {
        Self { genesis, key_pair, cookie_secret }
    }

    /// Returns whether this responder gave `cookie` to `address` recently.
    pub fn verify_cookie(&self, cookie: Cookie, address: SocketAddr, now: Duration) -> bool {
        cookie.is_valid(&self.cookie_secret, address, now)
    }

    /// Passes each reply to `send_reply` with the index of its request, in the order of `requests`.
    /// Those come from [`DatagramRequest::decode`], which checks that they paid for their replies.
    /// `now` is the time on any monotonic clock.
    pub fn respond(
        &self,
        source: &dyn TipSource,
        now: Duration,
        requests: &[(SocketAddr, DatagramRequest)],
        mut send_reply: impl FnMut(usize, DatagramReply),
    ) {
        let (claim, details) = source.get_claim();
        let current_tip = shorten_hash(&claim.tip.compute_hash());
        let byte_limit = SignedClaim::count_free_bytes(&claim, &details);
        let known_tips = build_known_tips(source, claim.tip.header.work, claim.is_ready, byte_limit);
        let needs_known_tips = |nonce: &Nonce| !known_tips.is_empty() && is_marked_nonce(nonce);
        let nonces = requests.iter().filter_map(|(_, request)| match request {
            DatagramRequest::Claim { nonce, .. } => Some(*nonce),
            _ => None,
        });
        let (marked_nonces, nonces): (Vec<_>, Vec<_>) = nonces.partition(needs_known_tips);
        let (genesis, key_pair) = (&self.genesis, &self.key_pair);
        let mut signed_claims =
            SignedClaim::sign_batch(genesis, key_pair, claim, details, &nonces).into_iter();
        let mut claims_with_known_tips =
            SignedClaim::sign_with_known_tips(genesis, key_pair, claim, details, &known_tips, &marked_nonces)
                .into_iter();
        for (index, &(address, ref request)) in requests.iter().enumerate() {
            let tag = request.get_tag();
            let mut send_body = |body: Option<&[u8]>, offset, length| match body {
                Some(body) => {
                    split_body(tag, body, offset, length).for_each(|reply| send_reply(index, reply))
                }
                None => send_reply(index, DatagramReply::Unavailable { tag }),
            };
            match *request {
                DatagramRequest::Claim { nonce, .. } if needs_known_tips(&nonce) => {
                    let signed = claims_with_known_tips.next().expect("each nonce was signed");
                    let cookie = Cookie::create(&self.cookie_secret, address, now);
                    send_reply(index, DatagramReply::Claim { tag, signed, cookie, stripe: None });
                }
                DatagramRequest::Claim { stripe, .. } => {
                    let signed = signed_claims.next().expect("each nonce was signed");
                    let stripe = stripe.and_then(|range| {
                        let update = source.find_update(&current_tip, range.rounded_height)?;
                        split_into_chunks(&update, range.offset, range.length.min(STRIPE_LENGTH)).next()
                    });
                    let cookie = Cookie::create(&self.cookie_secret, address, now);
                    send_reply(index, DatagramReply::Claim { tag, signed, cookie, stripe });
                }
                DatagramRequest::Data { cookie, .. }
                | DatagramRequest::Query { cookie, .. }
                | DatagramRequest::Relay { cookie, .. }
                    if !self.verify_cookie(cookie, address, now) =>
                {
                    send_reply(index, DatagramReply::Unavailable { tag });
                }
                DatagramRequest::Relay { ref request, .. } => {
                    send_body(Some(&encode(&source.relay_claims(request))), 0, MAXIMUM_BODY_LENGTH)
                }
                DatagramRequest::Data { tip, range, .. } => {
                    let update = source.find_update(&tip, range.rounded_height);
                    send_body(update.as_deref(), range.offset, range.length);
                }
                DatagramRequest::Query { tip, offset, length, ref request, .. } => {
                    send_body(source.find_query_body(&tip, request).as_deref(), offset, length);
                }
            }
        }
    }

    /// Returns the encoded replies to one `datagram` from `address`: none if it is not a request.
    pub fn respond_to_datagram(
        &self,
        source: &dyn TipSource,
        now: Duration,
        address: SocketAddr,
        datagram: &[u8],
    ) -> Vec<Vec<u8>> {
        let mut replies = Vec::new();
        if let Some(request) = DatagramRequest::decode(datagram) {
            self.respond(source, now, &[(address, request)], |_, reply| replies.push(reply.encode()));
        }
        replies
    }
}
