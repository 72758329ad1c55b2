//! The messages between a client and a node.
//!
//! A connection answers for the tip that its last [`Request::Batch`] selected, and before that for
//! the node's tip at its first request. Requests may be pipelined, and responses arrive in order.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;
use superblock_proof::{AncestryProof, InclusionProof, Opening, OpeningRequest, Segment};

use crate::{
    Complaint, EntryStatus, KnownTip, RelayedAttestations, SigningKey,
    datagram::{Nonce, SignedClaim},
    relay::{RelayRequest, RelayedClaims},
};
pub use crate::{
    claim::{
        Claim, ClaimDetails, ShortHash, get_ancestor_heights, get_parent_heights, list_named_ancestors,
        names_recent_block, shorten_hash,
    },
    encoding::{DecodeError, decode, encode},
};

/// The size limit of an encoded message.
pub const MAXIMUM_MESSAGE_BYTES: usize = 60_000;
/// The size limit of an encoded [`Request`].
pub const MAXIMUM_REQUEST_BYTES: usize = 2048;
/// The size limit of an encoded [`Response::SignedClaim`].
pub const MAXIMUM_SIGNED_CLAIM_BYTES: usize = SignedClaim::MAXIMUM_SIZE + 2;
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
    /// Answered by an empty [`Response::PeerList`]. A node of release 0.4.0 sends it before [`Self::NamedPeerList`].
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
    /// Like [`Self::NamedPeerList`], with the list's [`Roles`](crate::Roles), which release 0.4.0 cannot read.
    PeerListWithRoles,
    /// Answered by [`Response::Attestations`], for at most [`MAXIMUM_MONITOR_COUNT`](crate::MAXIMUM_MONITOR_COUNT) monitors.
    Attest(RelayRequest),
    /// Answered by [`Response::SignedClaim`] for the node's current tip, whichever tip the connection has selected.
    SignedClaim {
        /// Fresh for each request.
        nonce: Nonce,
    },
    /// Like a [`Self::Batch`] with a tip, but an unknown tip is answered like [`Self::SignedClaim`].
    SignedBatch {
        /// Fresh for each request.
        nonce: Nonce,
        /// The tip to select.
        tip: ShortHash,
        /// As in a batch.
        requests: Vec<Vec<u8>>,
    },
    /// To a monitor. Answered like [`Self::Details`].
    Complaint(Box<Complaint>),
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
    /// Replaces [`Self::Details`] for a client that has sent [`MARKED_DETAILS_REQUEST`](crate::MARKED_DETAILS_REQUEST), if the
    /// node is unready, or is ready and withdraws the tips that it has named.
    KnownTips {
        /// The details of the connection's tip.
        details: ClaimDetails,
        /// The key of the node's signed claims.
        signing_key: SigningKey,
        /// The tips with more work than the connection's, and the entry with the node's [`ProcessId`](crate::ProcessId).
        known_tips: Vec<KnownTip>,
    },
    /// The attestations that the node has fetched from the named monitors.
    Attestations(RelayedAttestations),
    /// The node's current tip.
    SignedClaim {
        /// The claim. Its signature covers `known_tips`.
        signed: SignedClaim,
        /// The argument of [`SignedClaim::with_known_tips`].
        known_tips: Vec<KnownTip>,
    },
    /// Answers the [`StreamHello`](crate::StreamHello) of an admitted connection. Its wait is 0.
    Hello(EntryStatus),
    /// Replaces all responses to a message with a [`StreamHello`](crate::StreamHello). The node then closes the connection.
    Wait(EntryStatus),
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

/// Returns a [`Request::Batch`] with the first of the encoded `requests` and as many more as fit
/// in one request, and removes those from `requests`, which must not be empty.
pub fn encode_batch(tip: Option<ShortHash>, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    encode_longest_batch(requests, |requests| Request::Batch { tip, requests })
}

/// Like [`encode_batch`], for a [`Request::SignedBatch`].
pub fn encode_signed_batch(nonce: Nonce, tip: ShortHash, requests: &mut Vec<Vec<u8>>) -> Vec<u8> {
    encode_longest_batch(requests, |requests| Request::SignedBatch { nonce, tip, requests })
}

fn encode_longest_batch(
    requests: &mut Vec<Vec<u8>>,
    create_batch: impl Fn(Vec<Vec<u8>>) -> Request,
) -> Vec<u8> {
    let encode_first = |count: usize| encode(&create_batch(requests[..count].to_vec()));
    let counts = 2..=requests.len().min(MAXIMUM_BATCH_LENGTH);
    let count = counts.take_while(|count| encode_first(*count).len() <= MAXIMUM_REQUEST_BYTES).last();
    encode(&create_batch(requests.drain(..count.unwrap_or(1)).collect()))
}
