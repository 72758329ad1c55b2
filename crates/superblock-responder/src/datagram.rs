//! The honest replies to datagrams.

use std::{net::SocketAddr, time::Duration};

use superblock_chain::Hash;
use superblock_wire::{
    EntryStatus, KeyPair, Ticket,
    datagram::{
        CHUNK_LENGTH, Chunk, Cookie, CookieFields, CookieKey, CookieKind, DatagramReply, DatagramRequest,
        LARGE_CHUNK_LENGTH, MAXIMUM_BODY_LENGTH, MAXIMUM_WAIT, STRIPE_LENGTH, Tag, set_overload_mark,
        split_bundle,
    },
    encode,
    message::shorten_hash,
};

use crate::{AdmissionStage, TipSource, build_status, claims::sign_current_claims, query::find_body};

/// Answers batches of datagrams. It keeps nothing about a client.
#[derive(Clone)]
pub struct DatagramResponder {
    genesis: Hash,
    key_pair: KeyPair,
    cookie_key: CookieKey,
}

/// Returns up to `length` bytes of `body` from `offset`, except for its last `tail_length`, in one or more chunks.
fn split_into_chunks(body: &[u8], offset: u32, length: u32, tail_length: u16) -> impl Iterator<Item = Chunk> {
    let body_length = body.len() as u32;
    let start = offset.min(body_length);
    let end = start.saturating_add(length).min(body_length.saturating_sub(tail_length.into())).max(start);
    let chunk_length =
        if length.is_multiple_of(LARGE_CHUNK_LENGTH) { LARGE_CHUNK_LENGTH } else { CHUNK_LENGTH };
    (start..end.max(start + 1)).step_by(chunk_length as usize).map(move |offset| {
        let bytes = body[offset as usize..end.min(offset + chunk_length) as usize].to_vec();
        Chunk { body_length, offset, bytes }
    })
}

/// Returns the one or more [`DatagramReply::Data`] that carry up to `length` bytes of `body` from `offset`.
pub fn split_body(tag: Tag, body: &[u8], offset: u32, length: u32) -> impl Iterator<Item = DatagramReply> {
    split_body_without_tail(tag, body, offset, length, 0)
}

/// Like [`split_body`], but omits the last `tail_length` bytes of `body`.
pub fn split_body_without_tail(
    tag: Tag,
    body: &[u8],
    offset: u32,
    length: u32,
    tail_length: u16,
) -> impl Iterator<Item = DatagramReply> {
    split_into_chunks(body, offset, length, tail_length).map(move |chunk| DatagramReply::Data { tag, chunk })
}

/// Returns the one datagram with `body` that a hello has paid for.
pub fn build_single_reply(tag: Tag, body: &[u8]) -> DatagramReply {
    let reply = split_body(tag, body, 0, CHUNK_LENGTH).next().filter(|_| body.len() <= CHUNK_LENGTH as usize);
    reply.unwrap_or(DatagramReply::Unavailable { tag })
}

impl DatagramResponder {
    /// `cookie_secret` must be random, and new at each start of a node.
    pub fn new(genesis: Hash, key_pair: KeyPair, cookie_secret: [u8; 16]) -> Self {
        Self { genesis, key_pair, cookie_key: CookieKey(cookie_secret) }
    }

    /// Returns whether this responder gave `cookie` to `address` recently.
    pub fn verify_cookie(&self, cookie: Cookie, address: SocketAddr, now: Duration) -> bool {
        self.cookie_key.read_cookie(cookie, address, now).is_some()
    }

    fn create_ticket(&self, address: SocketAddr, now: Duration, wait: Duration) -> Ticket {
        let kind = if wait.is_zero() { CookieKind::Hello } else { CookieKind::Ticket };
        let fields = CookieFields { kind, time: now + wait.min(MAXIMUM_WAIT), serial: 0 };
        Ticket::new(self.cookie_key.create_cookie(fields, address), wait)
    }

    /// Returns the reply to a `request` that accepts waits, if its ticket is not due or [`TipSource::get_wait`] defers it.
    pub fn build_wait_reply(
        &self,
        source: &dyn TipSource,
        now: Duration,
        address: SocketAddr,
        request: &DatagramRequest,
    ) -> Option<DatagramReply> {
        let fields = self.cookie_key.read_cookie(request.get_cookie()?, address, now)?;
        let wait = match fields.kind.is_ticket() {
            true if now < fields.time => fields.time - now,
            true => source.get_wait(AdmissionStage::DueTicket),
            false => source.get_wait(AdmissionStage::Request),
        };
        let tag = request.get_tag();
        (!wait.is_zero()).then(|| DatagramReply::Wait { tag, ticket: self.create_ticket(address, now, wait) })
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
        let nonces = requests.iter().filter_map(|(_, request)| match request {
            DatagramRequest::Claim { nonce, .. } => Some(*nonce),
            _ => None,
        });
        let (genesis, key_pair) = (&self.genesis, &self.key_pair);
        let mut signed_claims =
            sign_current_claims(genesis, key_pair, source, &Vec::from_iter(nonces)).into_iter();
        for (index, &(address, ref request)) in requests.iter().enumerate() {
            let tag = request.get_tag();
            let cookie_fields = CookieFields { kind: CookieKind::Claim, time: now, serial: 0 };
            let create_cookie = || self.cookie_key.create_cookie(cookie_fields, address);
            let mut send_body = |body: Option<&[u8]>, offset, length| match body {
                Some(body) => {
                    split_body(tag, body, offset, length).for_each(|reply| send_reply(index, reply))
                }
                None => send_reply(index, DatagramReply::Unavailable { tag }),
            };
            match *request {
                DatagramRequest::Claim { stripe, .. } => {
                    let signed = signed_claims.next().expect("each nonce was signed");
                    let stripe = stripe.filter(|_| signed.known_tips().is_empty()).and_then(|range| {
                        let tip = shorten_hash(&signed.get_unverified_claim().0.tip.compute_hash());
                        let update = source.find_update(&tip, range.rounded_height, None)?;
                        split_into_chunks(&update, range.offset, range.length.min(STRIPE_LENGTH), 0).next()
                    });
                    send_reply(index, DatagramReply::Claim { tag, signed, cookie: create_cookie(), stripe });
                }
                DatagramRequest::Hello { wait_limit_ms, ref attest, .. } => {
                    let ticket = self.create_ticket(address, now, source.get_wait(AdmissionStage::Hello));
                    if wait_limit_ms.is_none_or(|limit| ticket.wait_ms <= limit) {
                        let attest = attest.as_ref().filter(|_| ticket.wait_ms == 0);
                        let status =
                            EntryStatus { is_attesting: attest.is_some(), ..build_status(source, ticket) };
                        send_reply(index, DatagramReply::Hello { tag, status });
                        if let Some(request) = attest {
                            send_reply(
                                index,
                                build_single_reply(
                                    tag,
                                    &source.relay_attestations(request).encode_within(CHUNK_LENGTH as usize),
                                ),
                            );
                        }
                    }
                }
                DatagramRequest::Attestation { nonce, .. } => {
                    let signed = source.build_attestation().map(|own| own.sign(genesis, key_pair, &nonce));
                    let reply = signed.map(|signed| DatagramReply::Attestation {
                        tag,
                        signed,
                        cookie: create_cookie(),
                    });
                    send_reply(index, reply.unwrap_or(DatagramReply::Unavailable { tag }));
                }
                DatagramRequest::Complaint { ref complaint, .. } => source.add_complaint(complaint),
                DatagramRequest::Data { cookie, .. }
                | DatagramRequest::Query { cookie, .. }
                | DatagramRequest::Relay { cookie, .. }
                | DatagramRequest::Attest { cookie, .. }
                    if !self.verify_cookie(cookie, address, now) =>
                {
                    send_reply(index, DatagramReply::Unavailable { tag });
                }
                DatagramRequest::Relay { ref request, .. } => {
                    send_body(Some(&encode(&source.relay_claims(request))), 0, MAXIMUM_BODY_LENGTH)
                }
                DatagramRequest::Attest { ref request, .. } => {
                    send_body(Some(&encode(&source.relay_attestations(request))), 0, MAXIMUM_BODY_LENGTH)
                }
                DatagramRequest::Data { tip, range, checksum, .. } => {
                    let update = source.find_update(&tip, range.rounded_height, checksum);
                    send_body(update.as_deref(), range.offset, range.length);
                }
                DatagramRequest::Query { tip, offset, length, ref request, .. } => {
                    send_body(find_body(source, &tip, request).as_deref(), offset, length);
                }
            }
        }
    }

    /// Returns the encoded replies to one `datagram` from `address`: none if it is neither a request nor a bundle.
    pub fn respond_to_datagram(
        &self,
        source: &dyn TipSource,
        now: Duration,
        address: SocketAddr,
        datagram: &[u8],
    ) -> Vec<Vec<u8>> {
        split_bundle(datagram)
            .flat_map(|request| self.respond_to_request(source, now, address, request))
            .collect()
    }

    fn respond_to_request(
        &self,
        source: &dyn TipSource,
        now: Duration,
        address: SocketAddr,
        datagram: &[u8],
    ) -> Vec<Vec<u8>> {
        let Some((request, flags)) = DatagramRequest::decode_with_flags(datagram) else { return Vec::new() };
        if flags.accepts_wait
            && let Some(reply) = self.build_wait_reply(source, now, address, &request)
        {
            return vec![reply.encode()];
        }
        let mut replies = Vec::new();
        self.respond(source, now, &[(address, request)], |_, reply| replies.push(reply.encode()));
        if flags.accepts_overload_mark && source.is_busy() {
            replies.iter_mut().for_each(|reply| set_overload_mark(reply));
        }
        replies
    }
}
