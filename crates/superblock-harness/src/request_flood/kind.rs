//! The requests of each kind of flood, each as expensive as its limits permit.

use rand::{random, random_range, seq::IndexedRandom};
use serde::Deserialize;
use superblock_chain::{Hash, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_proof::{MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, OpeningRequest};
use superblock_testkit::adversary::DEFAULT_FORK_DEPTH;
use superblock_wire::{
    Claim, MAXIMUM_PEER_LIST_BYTES, Request,
    datagram::{ByteRange, Cookie, DatagramRequest, Tag},
    encode,
    message::{MAXIMUM_PENDING_IDS, shorten_hash},
    relay::{KeyPrefix, RelayRequest},
};

/// What a flood requests. The kinds without `udp` in their name use connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FloodKind {
    /// Claims with a stripe.
    UdpClaim,
    /// Updates with an invalid cookie.
    UdpWrongCookie,
    /// The whole update of a new phone.
    UdpUpdate,
    /// Updates for random heights, which are rarely cached.
    UdpOldUpdate,
    /// Whole proofs.
    UdpProof,
    /// Ancestry proofs for random heights.
    UdpAncestry,
    /// Openings of 32 blocks among about the last 50,000.
    UdpRecentOpening,
    /// Openings of 32 blocks of the whole chain.
    UdpOpening,
    /// Relayed claims of up to 32 listed peers.
    UdpRelay,
    /// One claim per connection.
    Handshake,
    /// Connections that join the peer network and send nothing more.
    JoinPeerNetwork,
    /// Claims.
    Claim,
    /// The details of claims.
    Details,
    /// Updates for random heights.
    Update,
    /// Whole proofs.
    Proof,
    /// Ancestry proofs for random heights.
    Ancestry,
    /// Best arguments.
    Argument,
    /// Openings of 32 blocks and 64 prefixes of the whole chain.
    Opening,
    /// The inclusion proof of one transaction.
    RepeatedInclusion,
    /// Inclusion proofs in many blocks.
    Inclusion,
    /// Whether 63 transactions are pending.
    Pending,
    /// The signed list of peers.
    PeerList,
    /// Batches for tips that do not exist.
    UnknownTip,
    /// Invalid lists of peers of the largest size.
    OfferPeerList,
    /// One transaction of the largest size, again and again.
    OfferTransaction,
    /// Relayed claims of up to 32 listed peers.
    Relay,
}

/// What a flood's requests can name.
pub(super) struct KnownIds {
    pub transaction_ids: Vec<Hash>,
    pub peers: Vec<KeyPrefix>,
}

impl FloodKind {
    /// Returns whether the requests are datagrams.
    pub fn is_datagram(self) -> bool {
        (self as usize) < Self::Handshake as usize
    }

    /// Returns a new request about the chain of `claim`.
    pub(super) fn draw_request(
        self,
        claim: &Claim,
        KnownIds { transaction_ids, peers }: &KnownIds,
    ) -> Request {
        let tip = claim.tip.header;
        let draw_height = || random_range(0..=tip.height);
        let draw_opening = |block_count: u64, prefix_count| {
            let work = tip.work / u128::from(tip.height.max(1)) * u128::from(block_count.min(tip.height));
            Request::Opening(OpeningRequest {
                // Scattered further, the prefixes would exceed the size limit of a response.
                prefix_sizes: (0..prefix_count).map(|_| draw_height() / 4).collect(),
                heights: Vec::new(),
                work_points: (0..MAXIMUM_OPENED_BLOCKS).map(|_| tip.work - random_range(0..=work)).collect(),
            })
        };
        let request_inclusion = |id: Option<&Hash>| Request::Inclusion {
            id: *id.unwrap_or(&Hash::ZERO),
            stable_height: tip.height,
        };
        match self {
            Self::UdpClaim | Self::UdpWrongCookie | Self::UdpUpdate => Request::Update { stored_height: 0 },
            Self::UdpOldUpdate | Self::Update => Request::Update { stored_height: draw_height() },
            Self::UdpProof | Self::Proof => {
                Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: u16::MAX }
            }
            Self::UdpAncestry | Self::Ancestry => Request::Ancestry { stored_height: draw_height() },
            Self::UdpRecentOpening => draw_opening(DEFAULT_FORK_DEPTH, 0),
            Self::UdpOpening => draw_opening(tip.height, 0),
            Self::Opening => draw_opening(tip.height, MAXIMUM_PREFIX_SIZES),
            Self::Handshake | Self::Claim => Request::Claim,
            Self::JoinPeerNetwork => Request::JoinPeerNetwork,
            Self::UdpRelay | Self::Relay => {
                Request::Relay(RelayRequest { nonce: random(), peers: peers.clone() })
            }
            Self::Details => Request::Details,
            Self::Argument => Request::Argument { after_height: 0 },
            Self::RepeatedInclusion => request_inclusion(transaction_ids.first()),
            Self::Inclusion => request_inclusion(transaction_ids.choose(&mut rand::rng())),
            Self::Pending => {
                Request::Pending { ids: (0..MAXIMUM_PENDING_IDS).map(|_| Hash(random())).collect() }
            }
            Self::PeerList => Request::PeerList,
            Self::UnknownTip => {
                Request::Batch { tip: Some(random()), requests: vec![encode(&Request::Claim)] }
            }
            Self::OfferPeerList => Request::OfferPeerList,
            Self::OfferTransaction => Request::OfferTransaction,
        }
    }

    /// Returns the message that follows each request of an offer.
    pub(super) fn create_attachment(self) -> Option<Vec<u8>> {
        match self {
            // The node parses the whole list before it finds the missing fields.
            Self::OfferPeerList => {
                Some(format!("peers = [{}]", "1,".repeat(MAXIMUM_PEER_LIST_BYTES / 2 - 5)).into())
            }
            Self::OfferTransaction => Some(vec![1; MAXIMUM_TRANSACTION_BYTES]),
            _ => None,
        }
    }

    pub(super) fn draw_datagram(self, claim: &Claim, ids: &KnownIds, cookie: Cookie) -> DatagramRequest {
        let (tag, tip) = (Tag::default(), shorten_hash(&claim.tip.compute_hash()));
        let stored_height = match self.draw_request(claim, ids) {
            Request::Update { stored_height } => stored_height,
            Request::Relay(request) => return DatagramRequest::Relay { tag, cookie, request },
            request => {
                return DatagramRequest::Query { tag, tip, cookie, offset: 0, length: u32::MAX, request };
            }
        };
        let range = ByteRange { rounded_height: stored_height, offset: 0, length: u32::MAX };
        match self {
            Self::UdpClaim => DatagramRequest::Claim { tag, nonce: random(), stripe: Some(range) },
            Self::UdpWrongCookie => {
                DatagramRequest::Data { tag, tip, range, cookie: Cookie::default(), checksum: None }
            }
            _ => DatagramRequest::Data { tag, tip, range, cookie, checksum: None },
        }
    }
}
