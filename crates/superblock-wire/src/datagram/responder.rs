//! The honest replies to datagrams.

use std::{net::SocketAddr, time::Duration};

use superblock_chain::Hash;

use super::{
    ByteRange, CHUNK_LENGTH, Chunk, Cookie, DatagramReply, DatagramRequest, MAXIMUM_UPDATE_LENGTH,
    PADDED_RANGE_LENGTH, STRIPE_LENGTH, SignedClaim,
};
use crate::{KeyPair, TipSource, message::shorten_hash};

/// Answers batches of datagrams. It keeps nothing about a client.
#[derive(Clone)]
pub struct DatagramResponder {
    genesis: Hash,
    key_pair: KeyPair,
    cookie_secret: [u8; 16],
}

/// Returns up to `length_limit` bytes of `range` in one or more chunks.
fn split_update(update: &[u8], range: ByteRange, length_limit: u32) -> impl Iterator<Item = Chunk> {
    let update_length = update.len() as u32;
    let start = range.offset.min(update_length);
    let end = (start + range.length.min(length_limit)).min(update_length);
    (start..end.max(start + 1)).step_by(CHUNK_LENGTH as usize).map(move |offset| {
        let bytes = update[offset as usize..end.min(offset + CHUNK_LENGTH) as usize].to_vec();
        Chunk { update_length, offset, bytes }
    })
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
        let nonces = requests.iter().filter_map(|(_, request)| match request {
            DatagramRequest::Claim { nonce, .. } => Some(*nonce),
            DatagramRequest::Data { .. } => None,
        });
        let nonces: Vec<_> = nonces.collect();
        let mut signed_claims =
            SignedClaim::sign_batch(&self.genesis, &self.key_pair, claim, details, &nonces).into_iter();
        for (index, &(address, request)) in requests.iter().enumerate() {
            match request {
                DatagramRequest::Claim { tag, stripe, .. } => {
                    let signed = signed_claims.next().expect("each nonce was signed");
                    let stripe = stripe.and_then(|range| {
                        let update = source.find_update(&current_tip, range.rounded_height)?;
                        split_update(&update, range, STRIPE_LENGTH).next()
                    });
                    let cookie = Cookie::create(&self.cookie_secret, address, now);
                    send_reply(index, DatagramReply::Claim { tag, signed, cookie, stripe });
                }
                DatagramRequest::Data { tag, tip, range, cookie } => {
                    let is_paid = cookie.is_none_or(|cookie| self.verify_cookie(cookie, address, now));
                    let length_limit = cookie.map_or(PADDED_RANGE_LENGTH, |_| MAXIMUM_UPDATE_LENGTH);
                    let tip = Some(tip.unwrap_or(current_tip)).filter(|_| is_paid);
                    match tip.and_then(|tip| source.find_update(&tip, range.rounded_height)) {
                        Some(update) => split_update(&update, range, length_limit)
                            .for_each(|chunk| send_reply(index, DatagramReply::Data { tag, chunk })),
                        None => send_reply(index, DatagramReply::Unavailable { tag }),
                    }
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
