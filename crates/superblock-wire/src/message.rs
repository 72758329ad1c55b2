//! The messages between a client and a node.
//!
//! A connection answers for the tip that its last [`Request::Batch`] selected, and before that for
//! the node's tip at its first request. Requests may be pipelined, and responses arrive in order.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use superblock_chain::{Consensus, Hash, SealedHeader};
use superblock_proof::{AncestryProof, InclusionProof, Opening, OpeningRequest, Segment};

use crate::{
    SigningKey,
    relay::{RelayRequest, RelayedClaims},
};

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
/// The most requests in a [`Request::Batch`].
pub const MAXIMUM_BATCH_LENGTH: usize = 64;
/// The most ids with which a [`Request::Pending`] fits one request, also as the only one of a batch.
pub const MAXIMUM_PENDING_IDS: usize = 63;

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
    /// Answered by [`Response::PeerList`] with the unnamed form of the list, which release 0.3.0 reads.
    PeerList,
    /// As a first request, hands the connection to the node's peer network.
    JoinPeerNetwork,
    /// Selects the connection's tip. Answered request by request, or by one [`Response::UnknownTip`].
    Batch {
        /// `None` selects the node's current tip.
        tip: Option<ShortHash>,
        /// From 1 to [`MAXIMUM_BATCH_LENGTH`] encoded requests, none of them a batch.
        requests: Vec<Vec<u8>>,
    },
    /// Answered by [`Response::Details`].
    Details,
    /// Between nodes: the next message is a signed list of peers. Answered like [`Self::Details`].
    OfferPeerList,
    /// The next message is a transaction. Answered by [`Response::Receipt`]. It has a side effect, so it
    /// is invalid as a first request, which can be replayed, and in a batch.
    OfferTransaction,
    /// Answered by [`Response::PeerList`] with a list that names its network.
    NamedPeerList,
    /// Answered by [`Response::Pending`].
    Pending {
        /// At most [`MAXIMUM_PENDING_IDS`] transaction ids.
        ids: Vec<Hash>,
    },
    /// Answered by [`Response::RelayedClaims`].
    Relay(RelayRequest),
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
    /// The newest signed list that the node has, a [`SignedPeerList`](crate::SignedPeerList).
    PeerList(Option<Vec<u8>>),
    /// What a signed claim has beyond a [`Claim`].
    Details {
        /// The details of the connection's tip.
        details: ClaimDetails,
        /// The key of the node's signed claims.
        signing_key: SigningKey,
    },
    /// The node does not serve the tip of a [`Request::Batch`].
    UnknownTip {
        /// The node's current tip.
        claim: Claim,
        /// The details of `claim`.
        details: ClaimDetails,
    },
    /// The id of a transaction that is now in the node's pool or chain, or why it is in neither.
    Receipt(Result<Hash, SendRefusal>),
    /// For each id, whether the node's pool has that transaction now. Nothing proves it.
    Pending(Vec<bool>),
    /// The claims that the node has fetched from the named peers.
    RelayedClaims(RelayedClaims),
}

/// Why a node refused a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum SendRefusal {
    #[error("a transaction must have 1 to {maximum_byte_count} bytes")]
    Size { maximum_byte_count: u32 },
    #[error("this address has sent too much; retry in {retry_seconds} s")]
    RateLimited { retry_seconds: u32 },
    #[error("the node's transaction pool is full; retry after the next block")]
    PoolFull,
}

impl SendRefusal {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Size { .. } => "size",
            Self::RateLimited { .. } => "rate_limited",
            Self::PoolFull => "pool_full",
        }
    }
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

/// The second part of a claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimDetails {
    /// The blocks at [`get_parent_heights`].
    pub parents: [ShortHash; 3],
    /// The version of the node's signed list of peers, or 0.
    pub list_version: u64,
}

/// Returns the three heights below `tip_height`, the highest first, saturating at genesis.
pub fn get_parent_heights(tip_height: u64) -> [u64; 3] {
    [1, 2, 3].map(|depth| tip_height.saturating_sub(depth))
}

/// Returns the height and hash of each ancestor that a claim names: its parents, then its aligned
/// ancestors.
pub fn list_named_ancestors(
    consensus: &Consensus,
    claim: &Claim,
    details: &ClaimDetails,
) -> [(u64, ShortHash); 5] {
    let tip_height = claim.tip.header.height;
    let (parent_heights, aligned_heights) =
        (get_parent_heights(tip_height), get_ancestor_heights(consensus, tip_height));
    std::array::from_fn(|index| match index.checked_sub(parent_heights.len()) {
        None => (parent_heights[index], details.parents[index]),
        Some(index) => (aligned_heights[index], claim.ancestors[index]),
    })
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

/// Returns a [`Request::Batch`] with the first of the encoded `requests` and as many more as fit
/// in one request, and removes those from `requests`, which must not be empty.
pub fn encode_batch(tip: Option<ShortHash>, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    let encode_first = |count: usize| encode(&Request::Batch { tip, requests: requests[..count].to_vec() });
    let counts = 2..=requests.len().min(MAXIMUM_BATCH_LENGTH);
    let count = counts.take_while(|count| encode_first(*count).len() <= MAXIMUM_REQUEST_BYTES).last();
    encode(&Request::Batch { tip, requests: requests.drain(..count.unwrap_or(1)).collect() })
}
