//! The messages between a client and a node.
//!
//! A connection answers for the tip that it first announced. Requests may be pipelined, and their
//! responses arrive in order.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use superblock_chain::{Consensus, Hash, SealedHeader};
use superblock_proof::{AncestryProof, InclusionProof, Opening, OpeningRequest, Segment};

/// The size limit of an encoded message.
pub const MAXIMUM_MESSAGE_BYTES: usize = 60_000;
/// The size limit of an encoded [`Request`].
pub const MAXIMUM_REQUEST_BYTES: usize = 2048;
/// The size limit of an encoded [`Response::Claim`].
pub const MAXIMUM_CLAIM_BYTES: usize = 160;
/// The most headers in one response to [`Request::Proof`]. It bounds what a wrong response costs.
pub const SEGMENT_HEADER_LIMIT: usize = 48;
/// The most headers in the response to [`Request::Update`].
pub const UPDATE_HEADER_LIMIT: usize = 240;
/// The most addresses in [`Response::Addresses`].
pub const MAXIMUM_ADDRESS_COUNT: usize = 16;

/// A client's message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered by [`Response::Claim`].
    Claim,
    /// Answered by a claim, one segment with the newest proof headers above the stored tip's block
    /// k deep, and [`Response::Ancestry`].
    Update {
        /// The height of the client's stored tip.
        stored_height: u64,
    },
    /// Answered by one or more segments, the newest first, with the newest `header_limit` proof
    /// headers strictly between two heights.
    Proof {
        /// The lower bound.
        after_height: u64,
        /// The upper bound.
        before_height: u64,
        /// The most headers in all segments together.
        header_limit: u16,
    },
    /// Answered by [`Response::Ancestry`].
    Ancestry {
        /// The height of the client's stored tip.
        stored_height: u64,
    },
    /// Answered by one segment with the superblocks of the best argument.
    Argument {
        /// The fork point's height.
        after_height: u64,
    },
    /// Answered by [`Response::Opening`].
    Opening(OpeningRequest),
    /// Answered by [`Response::Inclusion`].
    Inclusion {
        /// The transaction id.
        id: Hash,
        /// The height of the block k deep in the client's adopted chain.
        stable_height: u64,
    },
    /// Answered by [`Response::Addresses`].
    Addresses,
    /// As a first request, hands the connection to the node's peer network.
    JoinPeerNetwork,
    /// As a first request, makes the connection answer for a tip that the node recently claimed in
    /// a datagram. A node that no longer holds that tip closes the connection.
    Resume {
        /// The claimed tip.
        tip: ShortHash,
        /// At least one encoded request. They are answered in order.
        requests: Vec<Vec<u8>>,
    },
}

/// A node's message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The node's tip.
    Claim(Claim),
    /// Proof headers.
    Segment {
        /// The headers.
        segment: Segment,
        /// False if another segment answers the same request.
        is_last: bool,
    },
    /// `None` if the stored height is not below the block k deep.
    Ancestry(Option<AncestryProof>),
    /// Parts of the tip's history.
    Opening(Opening),
    /// `None` if the node's chain lacks the transaction.
    Inclusion(Option<InclusionProof>),
    /// Other nodes, each as `key@host:port`.
    Addresses(Vec<String>),
}

/// The first 20 bytes of a block hash.
pub type ShortHash = [u8; 20];

/// Returns the first 20 bytes of `hash`.
pub fn shorten_hash(hash: &Hash) -> ShortHash {
    std::array::from_fn(|index| hash.0[index])
}

/// A node's statement of its tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The tip's header.
    pub tip: SealedHeader,
    /// False while the node is catching up.
    pub is_ready: bool,
    /// The blocks at [`get_ancestor_heights`]. They settle a shallow fork without a round trip.
    pub ancestors: [ShortHash; 2],
}

/// Returns two heights at most k below `tip_height`, the higher first. They are aligned, so tips
/// whose heights differ by at most k/3 share one.
pub fn get_ancestor_heights(consensus: &Consensus, tip_height: u64) -> [u64; 2] {
    let suffix_length = consensus.suffix_length();
    let step = (suffix_length / 3).max(1);
    [1, 2].map(|step_count| (tip_height / step * step).saturating_sub((step_count * step).min(suffix_length)))
}

/// The bytes are not a message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not follow the message's layout.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// More bytes follow a complete message.
    #[error("malformed message: {0} bytes follow its end")]
    TrailingBytes(usize),
    /// A [`Request::Resume`] has nothing to answer.
    #[error("malformed message: a resumption has no request")]
    EmptyResumption,
}

/// Returns the encoding of `message`.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages contain only types that postcard supports")
}

/// Returns the message that `bytes` encode.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (message, []) => Ok(message),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Returns a [`Request::Resume`] with the first of the encoded `requests` and as many more as fit
/// in one request, and removes those from `requests`.
pub fn encode_resumption(tip: ShortHash, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    let encode_first = |count: usize| encode(&Request::Resume { tip, requests: requests[..count].to_vec() });
    let count =
        (2..=requests.len()).take_while(|count| encode_first(*count).len() <= MAXIMUM_REQUEST_BYTES).last();
    encode(&Request::Resume { tip, requests: requests.drain(..count.unwrap_or(1)).collect() })
}

/// The payload of a client's handshake message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirstRequests {
    /// The tip of a [`Request::Resume`].
    pub resumed_tip: Option<ShortHash>,
    /// The request that the handshake's response answers.
    pub first: Request,
    /// The requests that precede those of later messages.
    pub rest: VecDeque<Request>,
}

impl FirstRequests {
    /// Decodes one request, and unpacks it if it is a [`Request::Resume`].
    pub fn decode(message: &[u8]) -> Result<Self, DecodeError> {
        match decode(message)? {
            Request::Resume { tip, requests } => {
                let mut rest: VecDeque<_> =
                    requests.iter().map(|request| decode(request)).collect::<Result<_, _>>()?;
                let first = rest.pop_front().ok_or(DecodeError::EmptyResumption)?;
                Ok(Self { resumed_tip: Some(tip), first, rest })
            }
            first => Ok(Self { resumed_tip: None, first, rest: VecDeque::new() }),
        }
    }
}
