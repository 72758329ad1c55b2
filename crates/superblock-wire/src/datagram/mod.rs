//! Claims, proof data and audits over UDP, with no state on the node.
//!
//! A datagram is a type byte, a [`Tag`] and the postcard encoding of its other fields. A request
//! may end in zeros that pay for its reply. Only the [`SignedClaim`] is authenticated; proof data
//! verifies itself.

mod bundle;
mod cookie;
mod flags;
mod load_report;
mod peer_request;
mod signed_claim;

pub use bundle::{
    MAXIMUM_BUNDLE_LENGTH, extend_bundle, find_joint_tail_length, mark_joint_bundle, pack_reply,
    split_bundle, split_replies,
};
pub use cookie::{
    COOKIE_LIFETIME, Cookie, CookieFields, CookieKey, CookieKind, MAXIMUM_WAIT, TICKET_LIFETIME,
};
pub use flags::{LOSS_BIT, RequestFlags, has_overload_mark, set_overload_mark};
pub use load_report::{
    LoadReport, WITNESS_COUNT, WitnessId, append_load_reports, decode_witnesses, encode_witnesses,
    get_witness_id, read_load_reports,
};
pub use peer_request::{PeerAuthenticator, PeerRequest, Subject};
use serde::{Deserialize, Serialize};
pub(crate) use signed_claim::ClaimSignature;
pub use signed_claim::{MAXIMUM_SIGNED_BATCH_LENGTH, SignedClaim};
pub use superblock_proof::{BlockChecksum, MAXIMUM_UPDATE_LENGTH};

pub use crate::nonce_tree::Nonce;
use crate::{
    Complaint, EntryStatus, MAXIMUM_MONITOR_COUNT, SignedAttestation, Ticket,
    attestation::MAXIMUM_ATTESTATION_BYTES,
    message::{Request, ShortHash},
    relay::{MAXIMUM_RELAYED_PEERS, RelayRequest},
};

/// The size limit of a datagram, which fits any IPv6 path.
pub const MAXIMUM_DATAGRAM_SIZE: usize = 1200;
/// The size limit of a [`DatagramReply::Data`] with a large chunk, which fits an IPv6 path with an MTU of 1,420.
pub const LARGE_DATAGRAM_SIZE: usize = 1372;
/// Without a cookie, the replies to a request have at most this many times its size.
pub const AMPLIFICATION_LIMIT: usize = 3;

/// The type byte and the tag.
const HEADER_SIZE: usize = 9;
const DATA_REPLY_OVERHEAD: usize = HEADER_SIZE + Chunk::OVERHEAD;
/// The size limit of a [`DatagramReply::Claim`] without a stripe.
const CLAIM_REPLY_SIZE: usize = HEADER_SIZE + SignedClaim::MAXIMUM_SIZE + size_of::<Cookie>() + 1;
const _: () = assert!(HEADER_SIZE + EntryStatus::MAXIMUM_SIZE <= CLAIM_REPLY_SIZE);
/// The size limit of a [`DatagramReply::Attestation`].
const ATTESTATION_REPLY_SIZE: usize = HEADER_SIZE + MAXIMUM_ATTESTATION_BYTES + size_of::<Cookie>();
const _: () = assert!(ATTESTATION_REPLY_SIZE <= MAXIMUM_DATAGRAM_SIZE);

/// The most bytes of an update that fit beside the largest claim.
pub const STRIPE_LENGTH: u32 = (MAXIMUM_DATAGRAM_SIZE - CLAIM_REPLY_SIZE - Chunk::OVERHEAD) as u32;
/// The most bytes of a body in one [`DatagramReply::Data`].
pub const CHUNK_LENGTH: u32 = (MAXIMUM_DATAGRAM_SIZE - DATA_REPLY_OVERHEAD) as u32;
/// The same if the request's `length` is a multiple of this. Release 0.4.0 sends the usual chunks.
pub const LARGE_CHUNK_LENGTH: u32 = (LARGE_DATAGRAM_SIZE - DATA_REPLY_OVERHEAD) as u32;
/// The `length` that requests a whole body in chunks of [`LARGE_CHUNK_LENGTH`].
pub const LARGE_CHUNKS_LENGTH: u32 = MAXIMUM_BODY_LENGTH.next_multiple_of(LARGE_CHUNK_LENGTH);
/// The size limit of a body: an encoded update, or the encoded responses to a [`DatagramRequest::Query`].
pub const MAXIMUM_BODY_LENGTH: u32 = 32 * CHUNK_LENGTH;

// No reply is a valid request, so two nodes cannot answer each other.
/// The first byte of a [`DatagramRequest::Claim`]. That of every other request is higher.
pub const CLAIM_REQUEST: u8 = 0x11;
const DATA_REQUEST: u8 = 0x12;
const QUERY_REQUEST: u8 = 0x13;
const RELAY_REQUEST: u8 = 0x14;
const ATTEST_REQUEST: u8 = 0x16;
const ATTESTATION_REQUEST: u8 = 0x17;
const COMPLAINT: u8 = 0x18;
const BUNDLE: u8 = 0x19;
/// The first bytes of the requests that need no cookie.
pub const COOKIELESS_REQUESTS: [u8; 3] = [CLAIM_REQUEST, ATTESTATION_REQUEST, COMPLAINT];
/// The first byte of padding that makes a claim request without a stripe a [`DatagramRequest::Hello`].
const HELLO_MARKER: u8 = 2;
const CLAIM_REPLY: u8 = 0x91;
const DATA_REPLY: u8 = 0x92;
const UNAVAILABLE_REPLY: u8 = 0x93;
/// A [`DatagramReply::Claim`] with known tips, and without a stripe.
const KNOWN_TIPS_REPLY: u8 = 0x94;
const HELLO_REPLY: u8 = 0x95;
/// A [`DatagramReply::Hello`] with [`EntryStatus::is_attesting`].
const ATTESTING_HELLO_REPLY: u8 = 0x9d;
const ATTESTATION_REPLY: u8 = 0x96;
const WAIT_REPLY: u8 = 0x97;

/// Chosen by the client and echoed in each reply. It is not authenticated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tag {
    /// Identifies a sync among those that share a socket.
    pub session: u32,
    /// Identifies a request of that sync.
    pub request: u32,
}

/// A part of an encoded [`Update`](superblock_proof::Update). The node clips it to the update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteRange {
    /// The client's rounded stored height, or 0.
    pub rounded_height: u64,
    /// The first byte.
    pub offset: u32,
    /// The most bytes.
    pub length: u32,
}

/// Lets a relay fill its answer with attestations with an [`UpdateTail`](crate::UpdateTail).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailRequest {
    /// As in [`ByteRange`].
    pub rounded_height: u64,
    /// As in [`DatagramRequest::Data`].
    pub checksum: Option<BlockChecksum>,
    /// Whether the answer may have [`LARGE_CHUNK_LENGTH`] bytes.
    pub allows_large_chunk: bool,
}

/// Bytes of a body. Past the body's end, it is empty and `offset` is `body_length`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The length of the whole body.
    #[serde(with = "postcard::fixint::be")]
    pub body_length: u32,
    /// The offset of `bytes` in the body.
    #[serde(with = "postcard::fixint::be")]
    pub offset: u32,
    /// The bytes.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Chunk {
    /// Its body length, offset and byte count. The first two have a fixed size, so that all full
    /// data replies have one size, which segmentation offload needs.
    pub(crate) const OVERHEAD: usize = 4 + 4 + 2;

    pub(crate) fn is_tail(&self) -> bool {
        self.is_valid()
            && (1..self.body_length).contains(&self.offset)
            && self.offset as usize + self.bytes.len() == self.body_length as usize
    }

    fn is_valid(&self) -> bool {
        self.body_length <= MAXIMUM_BODY_LENGTH
            && u64::from(self.offset) + self.bytes.len() as u64 <= self.body_length.into()
    }
}

/// A client's datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatagramRequest {
    /// Answered by [`DatagramReply::Claim`].
    Claim {
        /// Echoed in the reply.
        tag: Tag,
        /// Fresh for each sync and peer.
        nonce: Nonce,
        /// Up to [`STRIPE_LENGTH`] bytes of the claimed tip's update.
        stripe: Option<ByteRange>,
    },
    /// Answered by one or more [`DatagramReply::Data`], or by [`DatagramReply::Unavailable`].
    Data {
        /// Echoed in the replies.
        tag: Tag,
        /// The tip whose update is requested.
        tip: ShortHash,
        /// The part of the update.
        range: ByteRange,
        /// From a recent claim of the same machine to the same address.
        cookie: Cookie,
        /// Permits an incremental update. Release 0.4.0 reads it as padding.
        checksum: Option<BlockChecksum>,
    },
    /// Answered like [`Self::Data`], with an encoded `Vec<Response>` as the body. The encoded query must fit
    /// in [`MAXIMUM_DATAGRAM_SIZE`].
    Query {
        /// Echoed in the replies.
        tag: Tag,
        /// The tip that `request` is about.
        tip: ShortHash,
        /// From a recent claim of the same machine to the same address.
        cookie: Cookie,
        /// The first byte of the body.
        offset: u32,
        /// The most bytes of the body.
        length: u32,
        /// [`Request::Opening`], [`Request::Proof`] or [`Request::Ancestry`].
        request: Request,
    },
    /// Answered by the [`DatagramReply::Data`] of an encoded [`RelayedClaims`](crate::relay::RelayedClaims), or by
    /// [`DatagramReply::Unavailable`].
    Relay {
        /// Echoed in the replies.
        tag: Tag,
        /// From a recent claim of the same machine to the same address.
        cookie: Cookie,
        /// The nonce and the peers.
        request: RelayRequest,
    },
    /// Answered by [`DatagramReply::Hello`]. Release 0.4.0 reads it as a [`Self::Claim`] without a stripe.
    Hello {
        /// Echoed in the reply.
        tag: Tag,
        /// It [names witnesses](encode_witnesses). Release 0.4.0 signs it.
        nonce: Nonce,
        /// A node whose wait would be longer sends no reply.
        wait_limit_ms: Option<u32>,
        /// If the reply [says so](EntryStatus::is_attesting), one more datagram follows it, as for [`Self::Attest`]. It omits
        /// the largest attestations if all exceed [`CHUNK_LENGTH`].
        attest: Option<RelayRequest>,
    },
    /// Like [`Self::Relay`], answered with an encoded [`RelayedAttestations`](crate::RelayedAttestations).
    Attest {
        /// Echoed in the replies.
        tag: Tag,
        /// From a recent reply of the same machine to the same address.
        cookie: Cookie,
        /// The nonce and at most [`MAXIMUM_MONITOR_COUNT`] monitors.
        request: RelayRequest,
        /// Release 0.5.0 reads it as padding.
        tail: Option<TailRequest>,
    },
    /// From a relay to a monitor. Answered by [`DatagramReply::Attestation`], and by any other node with [`DatagramReply::Unavailable`].
    Attestation {
        /// Echoed in the reply.
        tag: Tag,
        /// The root of the relay's batch.
        nonce: Nonce,
    },
    /// To a monitor. It has no reply.
    Complaint {
        /// Not used.
        tag: Tag,
        /// The claim that has held up the client.
        complaint: Box<Complaint>,
    },
}

/// A node's datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatagramReply {
    /// The node's tip.
    Claim {
        /// The request's tag.
        tag: Tag,
        /// The claim.
        signed: SignedClaim,
        /// Pays for later [`DatagramRequest::Data`] and [`DatagramRequest::Query`].
        cookie: Cookie,
        /// `None` if it was not requested or is unavailable.
        stripe: Option<Chunk>,
    },
    /// A part of the requested range: [`CHUNK_LENGTH`] or [`LARGE_CHUNK_LENGTH`] bytes, except for the last part.
    Data {
        /// The request's tag.
        tag: Tag,
        /// The part.
        chunk: Chunk,
    },
    /// The tip is unknown, the cookie is wrong or expired, the request has no response, or the body
    /// exceeds [`MAXIMUM_BODY_LENGTH`]. An overloaded node sends nothing instead.
    Unavailable {
        /// The request's tag.
        tag: Tag,
    },
    /// The answer to a hello. [Load reports](read_load_reports) can follow its fields.
    Hello {
        /// The request's tag.
        tag: Tag,
        /// The ticket and the node's state.
        status: EntryStatus,
    },
    /// Replaces the replies to a request with a valid cookie and [`RequestFlags::accepts_wait`].
    Wait {
        /// The request's tag.
        tag: Tag,
        /// When to repeat the request, and with which cookie.
        ticket: Ticket,
    },
    /// A monitor's statement.
    Attestation {
        /// The request's tag.
        tag: Tag,
        /// The statement.
        signed: SignedAttestation,
        /// As in [`Self::Claim`].
        cookie: Cookie,
    },
}

fn encode_datagram(kind: u8, tag: Tag, fields: &impl Serialize) -> Vec<u8> {
    append_datagram(Vec::with_capacity(MAXIMUM_DATAGRAM_SIZE), kind, tag, fields)
}

fn append_datagram(mut datagram: Vec<u8>, kind: u8, tag: Tag, fields: &impl Serialize) -> Vec<u8> {
    datagram.push(kind);
    datagram.extend(tag.session.to_be_bytes());
    datagram.extend(tag.request.to_be_bytes());
    postcard::to_extend(fields, datagram).expect("datagrams contain only types that postcard supports")
}

fn get_size_limit(datagram: &[u8]) -> usize {
    if datagram.first() == Some(&DATA_REPLY) { LARGE_DATAGRAM_SIZE } else { MAXIMUM_DATAGRAM_SIZE }
}

/// Returns the size of all but the last of the concatenated `replies` to one request.
pub fn get_segment_size(replies: &[u8]) -> usize {
    let length_bytes = replies.get(DATA_REPLY_OVERHEAD - 2..).filter(|_| replies[0] == DATA_REPLY);
    match length_bytes.and_then(|bytes| postcard::take_from_bytes::<u32>(bytes).ok()) {
        Some((chunk_length, _)) if chunk_length > CHUNK_LENGTH => LARGE_DATAGRAM_SIZE,
        _ => MAXIMUM_DATAGRAM_SIZE,
    }
}

fn split_header(datagram: &[u8]) -> Option<(u8, Tag, &[u8])> {
    let (kind, rest) = datagram.split_first().filter(|_| datagram.len() <= get_size_limit(datagram))?;
    let (session, rest) = rest.split_first_chunk()?;
    let (request, rest) = rest.split_first_chunk()?;
    Some((*kind, Tag { session: u32::from_be_bytes(*session), request: u32::from_be_bytes(*request) }, rest))
}

/// Returns the tag of a request or a reply.
pub fn read_tag(datagram: &[u8]) -> Option<Tag> {
    split_header(datagram).map(|(_, tag, _)| tag)
}

/// Returns the session of a request or a reply.
pub fn read_session(datagram: &[u8]) -> Option<u32> {
    read_tag(datagram).map(|tag| tag.session)
}

impl DatagramRequest {
    /// Returns the tag that the replies echo.
    pub fn get_tag(&self) -> Tag {
        let (Self::Claim { tag, .. }
        | Self::Data { tag, .. }
        | Self::Query { tag, .. }
        | Self::Relay { tag, .. }
        | Self::Hello { tag, .. }
        | Self::Attest { tag, .. }
        | Self::Attestation { tag, .. }
        | Self::Complaint { tag, .. }) = self;
        *tag
    }

    /// Returns `None` for a request that needs none.
    pub fn get_cookie(&self) -> Option<Cookie> {
        match self {
            Self::Claim { .. } | Self::Hello { .. } | Self::Attestation { .. } | Self::Complaint { .. } => {
                None
            }
            Self::Data { cookie, .. }
            | Self::Query { cookie, .. }
            | Self::Relay { cookie, .. }
            | Self::Attest { cookie, .. } => Some(*cookie),
        }
    }

    /// Makes a request for a whole body in large chunks one for the usual chunks.
    pub fn reduce_chunk_length(&mut self) {
        if let Self::Data { range: ByteRange { length, .. }, .. } | Self::Query { length, .. } = self {
            *length = (*length).min(MAXIMUM_BODY_LENGTH);
        } else if let Self::Attest { tail: Some(tail), .. } = self {
            tail.allows_large_chunk = false;
        }
    }

    /// Returns the size below which the replies could exceed [`AMPLIFICATION_LIMIT`].
    fn get_minimum_size(&self) -> usize {
        let reply_size = match self {
            Self::Claim { stripe, .. } => {
                CLAIM_REPLY_SIZE
                    + stripe.map_or(0, |range| Chunk::OVERHEAD + range.length.min(STRIPE_LENGTH) as usize)
            }
            Self::Hello { attest: None, .. } => CLAIM_REPLY_SIZE,
            Self::Hello { .. } => HEADER_SIZE + EntryStatus::MAXIMUM_SIZE + MAXIMUM_DATAGRAM_SIZE,
            Self::Attestation { .. } => ATTESTATION_REPLY_SIZE,
            _ => HEADER_SIZE,
        };
        reply_size.div_ceil(AMPLIFICATION_LIMIT)
    }

    /// Returns the datagram, padded to pay for its replies. It may be sent more than once.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = match *self {
            Self::Claim { tag, nonce, stripe } => encode_datagram(CLAIM_REQUEST, tag, &(nonce, stripe)),
            Self::Data { tag, tip, range, cookie, checksum } => {
                let mut datagram = encode_datagram(DATA_REQUEST, tag, &(Some(tip), range, Some(cookie)));
                // The last byte of padding is read as the flags.
                datagram.extend(checksum.into_iter().flat_map(|[first, second]| [1, first, second, 0]));
                datagram
            }
            Self::Relay { tag, cookie, ref request } => {
                encode_datagram(RELAY_REQUEST, tag, &(cookie, request))
            }
            Self::Hello { tag, nonce, wait_limit_ms, ref attest } => {
                let fields = (nonce, None::<ByteRange>, HELLO_MARKER, wait_limit_ms, attest);
                encode_datagram(CLAIM_REQUEST, tag, &fields)
            }
            Self::Attest { tag, cookie, ref request, tail: None } => {
                encode_datagram(ATTEST_REQUEST, tag, &(cookie, request))
            }
            Self::Attest { tag, cookie, ref request, tail } => {
                encode_datagram(ATTEST_REQUEST, tag, &(cookie, request, tail, 0u8))
            }
            Self::Attestation { tag, nonce } => encode_datagram(ATTESTATION_REQUEST, tag, &nonce),
            Self::Complaint { tag, ref complaint } => encode_datagram(COMPLAINT, tag, complaint),
            Self::Query { tag, tip, cookie, offset, length, ref request } => {
                encode_datagram(QUERY_REQUEST, tag, &(tip, cookie, offset, length, request))
            }
        };
        datagram.resize(datagram.len().max(self.get_minimum_size()), 0);
        datagram
    }

    /// Returns `None` if `datagram` is not a request or lacks its padding. A node does not answer it.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        Self::decode_with_flags(datagram).map(|(request, _)| request)
    }

    /// Like [`Self::decode`], and returns the request's flags too.
    pub fn decode_with_flags(datagram: &[u8]) -> Option<(Self, RequestFlags)> {
        let (request, padding) = match split_header(datagram)? {
            (CLAIM_REQUEST, tag, fields) => {
                let ((nonce, stripe), padding) = postcard::take_from_bytes(fields).ok()?;
                match (stripe, padding) {
                    (None, [HELLO_MARKER, fields @ ..]) => {
                        let ((wait_limit_ms, attest), padding): ((_, Option<RelayRequest>), _) =
                            postcard::take_from_bytes(fields).ok()?;
                        attest
                            .as_ref()
                            .is_none_or(|request| request.peers.len() <= MAXIMUM_MONITOR_COUNT)
                            .then_some((Self::Hello { tag, nonce, wait_limit_ms, attest }, padding))?
                    }
                    _ => (Self::Claim { tag, nonce, stripe }, padding),
                }
            }
            (DATA_REQUEST, tag, fields) => {
                let ((tip, range, cookie), padding): ((Option<_>, _, Option<_>), _) =
                    postcard::take_from_bytes(fields).ok()?;
                let checksum =
                    if let [1, first, second, _, ..] = *padding { Some([first, second]) } else { None };
                (Self::Data { tag, tip: tip?, range, cookie: cookie?, checksum }, padding)
            }
            (QUERY_REQUEST, tag, fields) => {
                let ((tip, cookie, offset, length, request), padding) =
                    postcard::take_from_bytes(fields).ok()?;
                (Self::Query { tag, tip, cookie, offset, length, request }, padding)
            }
            (RELAY_REQUEST, tag, fields) => {
                let ((cookie, request), padding): ((_, RelayRequest), _) =
                    postcard::take_from_bytes(fields).ok()?;
                (request.peers.len() <= MAXIMUM_RELAYED_PEERS)
                    .then_some((Self::Relay { tag, cookie, request }, padding))?
            }
            (ATTEST_REQUEST, tag, fields) => {
                let ((cookie, request), padding): ((_, RelayRequest), _) =
                    postcard::take_from_bytes(fields).ok()?;
                let tail = padding.split_last().and_then(|(_, bytes)| postcard::from_bytes(bytes).ok()?);
                (request.peers.len() <= MAXIMUM_MONITOR_COUNT)
                    .then_some((Self::Attest { tag, cookie, request, tail }, padding))?
            }
            (ATTESTATION_REQUEST, tag, fields) => {
                let (nonce, padding) = postcard::take_from_bytes(fields).ok()?;
                (Self::Attestation { tag, nonce }, padding)
            }
            (COMPLAINT, tag, fields) => {
                let (complaint, padding) = postcard::take_from_bytes(fields).ok()?;
                (Self::Complaint { tag, complaint }, padding)
            }
            _ => return None,
        };
        (datagram.len() >= request.get_minimum_size())
            .then_some((request, RequestFlags::from_padding(padding)))
    }
}

impl DatagramReply {
    /// Returns the tag of its request.
    pub fn get_tag(&self) -> Tag {
        let (Self::Claim { tag, .. }
        | Self::Data { tag, .. }
        | Self::Unavailable { tag }
        | Self::Hello { tag, .. }
        | Self::Wait { tag, .. }
        | Self::Attestation { tag, .. }) = self;
        *tag
    }

    /// Returns the datagram.
    pub fn encode(&self) -> Vec<u8> {
        self.append_to(Vec::with_capacity(LARGE_DATAGRAM_SIZE))
    }

    /// Returns `bytes` followed by the datagram.
    pub fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        match self {
            Self::Claim { tag, signed, cookie, .. } if !signed.known_tips.is_empty() => {
                append_datagram(bytes, KNOWN_TIPS_REPLY, *tag, &(signed, &signed.known_tips, cookie))
            }
            Self::Claim { tag, signed, cookie, stripe } => {
                append_datagram(bytes, CLAIM_REPLY, *tag, &(signed, cookie, stripe))
            }
            Self::Data { tag, chunk } => append_datagram(bytes, DATA_REPLY, *tag, chunk),
            Self::Unavailable { tag } => append_datagram(bytes, UNAVAILABLE_REPLY, *tag, &()),
            Self::Hello { tag, status } if status.is_attesting => {
                append_datagram(bytes, ATTESTING_HELLO_REPLY, *tag, status)
            }
            Self::Hello { tag, status } => append_datagram(bytes, HELLO_REPLY, *tag, status),
            Self::Wait { tag, ticket } => append_datagram(bytes, WAIT_REPLY, *tag, ticket),
            Self::Attestation { tag, signed, cookie } => {
                append_datagram(bytes, ATTESTATION_REPLY, *tag, &(signed, cookie))
            }
        }
    }

    /// Returns `None` if `datagram` is not a reply. A returned chunk lies within its body, whose
    /// length is at most [`MAXIMUM_BODY_LENGTH`].
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (kind, tag, fields) = split_header(datagram)?;
        match (flags::remove_overload_mark(kind), tag, fields) {
            (CLAIM_REPLY, tag, fields) => {
                let (signed, cookie, stripe): (_, _, Option<Chunk>) = crate::decode(fields).ok()?;
                Some(Self::Claim { tag, signed, cookie, stripe: stripe.filter(Chunk::is_valid) })
            }
            (KNOWN_TIPS_REPLY, tag, fields) if datagram.len() <= CLAIM_REPLY_SIZE => {
                let (signed, known_tips, cookie) = crate::decode(fields).ok()?;
                Some(Self::Claim { tag, signed: SignedClaim { known_tips, ..signed }, cookie, stripe: None })
            }
            (DATA_REPLY, tag, fields) => {
                crate::decode(fields).ok().filter(Chunk::is_valid).map(|chunk| Self::Data { tag, chunk })
            }
            (UNAVAILABLE_REPLY, tag, []) => Some(Self::Unavailable { tag }),
            (HELLO_REPLY | ATTESTING_HELLO_REPLY, tag, fields) => {
                let status = EntryStatus {
                    is_attesting: kind == ATTESTING_HELLO_REPLY,
                    ..postcard::from_bytes(fields).ok()?
                };
                Some(Self::Hello { tag, status })
            }
            (WAIT_REPLY, tag, fields) => crate::decode(fields).ok().map(|ticket| Self::Wait { tag, ticket }),
            (ATTESTATION_REPLY, tag, fields) => {
                crate::decode(fields).ok().map(|(signed, cookie)| Self::Attestation { tag, signed, cookie })
            }
            _ => None,
        }
    }
}
