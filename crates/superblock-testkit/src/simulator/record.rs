//! What the network saw of one sync. Only [`SyncRecord::outcome`] comes from the client.

use std::time::Duration;

use superblock_client::sync::SyncOutcome;
use superblock_wire::{Claim, ClaimDetails, Request, datagram::DatagramRequest};

/// An authentic claim that the network delivered to the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveredClaim {
    /// The time of the delivery.
    pub time: Duration,
    /// The claim.
    pub claim: Claim,
    /// Its details, unless a stream sent the claim without them.
    pub details: Option<ClaimDetails>,
}

/// What passed between the client and one candidate, over all its replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerRecord {
    /// The time of the client's first datagram or connect.
    pub asked_time: Option<Duration>,
    /// The claims, in order.
    pub claims: Vec<DeliveredClaim>,
    /// The connections that the client started.
    pub connection_count: usize,
    /// The datagrams that the client sent, lost ones included, each with its time.
    pub datagrams: Vec<(Duration, DatagramRequest)>,
    /// The messages that the client sent on streams.
    pub message_count: usize,
    /// The requests in those messages, with batches unpacked.
    pub requests: Vec<Request>,
    /// The bytes that the client read, framing included.
    pub byte_count: usize,
    /// The time that TCP retransmissions have cost this peer.
    pub retransmission_delay: Duration,
}

/// The result of one simulated sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncRecord {
    /// The client's result.
    pub outcome: SyncOutcome,
    /// The virtual time until the result.
    pub elapsed: Duration,
    /// One record per candidate.
    pub peers: Vec<PeerRecord>,
}

impl SyncRecord {
    /// Returns the bytes that the client read from all peers, framing included.
    pub fn count_bytes(&self) -> usize {
        self.peers.iter().map(|peer| peer.byte_count).sum()
    }

    /// Returns the number of peers to which the client sent anything.
    pub fn count_asked_peers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.asked_time.is_some()).count()
    }
}
