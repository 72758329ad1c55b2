//! What the network saw of one sync. Only [`SyncRecord::outcome`] comes from the client.

use std::time::Duration;

use superblock_chain::BlockReference;
use superblock_client_core::sync::SyncOutcome;
use superblock_wire::{
    Attestation, Claim, ClaimDetails, EntryStatus, Request, Response,
    datagram::{DatagramReply, DatagramRequest},
    message::{ShortHash, shorten_hash},
};

/// An authentic claim that the network delivered to the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveredClaim {
    /// The time of the delivery.
    pub time: Duration,
    /// When its nonce, or its request over Noise, first left the client.
    pub request_time: Duration,
    /// The machine that sent it.
    pub replica: usize,
    /// The claim.
    pub claim: Claim,
    /// Its details, unless a stream sent the claim without them.
    pub details: Option<ClaimDetails>,
}

impl DeliveredClaim {
    /// Returns the claimed tip.
    pub fn compute_tip(&self) -> BlockReference {
        let tip = &self.claim.tip;
        BlockReference { hash: tip.compute_hash(), height: tip.header.height, work: tip.header.work }
    }
}

/// The tip in a machine's own reply that the network delivered to the client, whether or not that machine was drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveredAnswer {
    /// The machine that sent it.
    pub replica: usize,
    /// The tip.
    pub tip: ShortHash,
    /// Whether the machine vouched for it.
    pub is_ready: bool,
}

impl DeliveredAnswer {
    pub(super) fn from_claim(replica: usize, claim: &Claim) -> Self {
        Self { replica, tip: shorten_hash(&claim.tip.compute_hash()), is_ready: claim.is_ready }
    }

    fn from_status(replica: usize, status: &EntryStatus) -> Self {
        Self { replica, tip: status.tip, is_ready: status.is_ready }
    }

    pub(super) fn from_datagram(replica: usize, reply: &DatagramReply) -> Option<Self> {
        match reply {
            DatagramReply::Hello { status, .. } => Some(Self::from_status(replica, status)),
            DatagramReply::Claim { signed, .. } => {
                Some(Self::from_claim(replica, &signed.get_unverified_claim().0))
            }
            _ => None,
        }
    }

    pub(super) fn from_response(replica: usize, response: &Response) -> Option<Self> {
        match response {
            Response::Hello(status) | Response::Wait(status) => Some(Self::from_status(replica, status)),
            Response::Claim(claim) | Response::UnknownTip { claim, .. } => {
                Some(Self::from_claim(replica, claim))
            }
            Response::SignedClaim { signed, .. } => {
                Some(Self::from_claim(replica, &signed.get_unverified_claim().0))
            }
            _ => None,
        }
    }
}

/// An authentic attestation, for a nonce of the client, that the network delivered to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredAttestation {
    /// The time of the delivery.
    pub time: Duration,
    /// The monitor's index.
    pub monitor: usize,
    /// Its statement.
    pub attestation: Attestation,
}

/// An authentic complaint that reached a monitor, and whose nonce that monitor can accept as recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveredComplaint {
    /// The monitor's index.
    pub monitor: usize,
    /// The claimant's index.
    pub peer: usize,
    /// The claim.
    pub claim: Claim,
    /// Its details.
    pub details: ClaimDetails,
}

/// One message that the client sent on a stream, until its answer or the end of that stream or of the sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// The machine to which it was sent.
    pub replica: usize,
    /// Whether it names a tip, as a round of requests does and a request for a claim does not.
    pub is_round: bool,
    /// When the client sent it. For the first message of a stream, when the client started the connect.
    pub start_time: Duration,
    /// When it ended.
    pub end_time: Duration,
    /// Whether a whole answer other than "unknown tip" reached the client.
    pub is_answered: bool,
}

/// What passed between the client and one candidate, over all its replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerRecord {
    /// The time of the client's first request to it as a drawn peer. A hello or a request for attestations is none.
    pub asked_time: Option<Duration>,
    /// The claims, in order.
    pub claims: Vec<DeliveredClaim>,
    /// The tips in its own replies, those to hellos included, in order.
    pub answers: Vec<DeliveredAnswer>,
    /// The datagrams to it and from it that the client's link has dropped.
    pub lost_datagram_count: usize,
    /// The connections that the client started.
    pub connection_count: usize,
    /// The datagrams that the client sent, lost ones included, each with its time.
    pub datagrams: Vec<(Duration, DatagramRequest)>,
    /// The packets that have carried them and their replies: the index of the first request, and the length.
    pub packets: Vec<(usize, usize)>,
    /// The messages that the client sent on streams.
    pub message_count: usize,
    /// Whether any message of a stream, other than attestations, reached the client.
    pub has_message: bool,
    /// One element for each of those messages.
    pub exchanges: Vec<Exchange>,
    /// The requests in those messages, with batches unpacked, and those in queries. A repeated query is
    /// listed once.
    pub requests: Vec<Request>,
    /// The bytes that the client read, framing included.
    pub byte_count: usize,
    /// The part of those bytes in datagrams that are no reply.
    pub junk_byte_count: usize,
    /// The time that TCP retransmissions have cost this peer.
    pub retransmission_delay: Duration,
    /// The connections that the client's link has reset.
    pub link_reset_count: u32,
}

impl PeerRecord {
    /// Returns whether the client's link has dropped one of its packets, or reset one of its connections.
    pub(super) fn has_loss(&self) -> bool {
        self.lost_datagram_count > 0 || self.link_reset_count > 0 || !self.retransmission_delay.is_zero()
    }

    /// Returns the heaviest tip that the machine `replica` has claimed.
    pub(super) fn find_heaviest_tip(&self, replica: usize) -> Option<BlockReference> {
        let claims = self.claims.iter().filter(|delivered| delivered.replica == replica);
        claims.max_by_key(|delivered| delivered.claim.tip.header.work).map(DeliveredClaim::compute_tip)
    }

    /// Returns the longest time for which the client asked for a round over Noise and got no whole answer.
    /// A wait continues across connections only if the client repeats the request within `retry_interval`.
    pub fn measure_longest_wait(&self, retry_interval: Duration) -> Duration {
        let mut rounds = Vec::from_iter(self.exchanges.iter().filter(|exchange| exchange.is_round));
        rounds.sort_by_key(|exchange| exchange.start_time);
        let (mut longest_wait, mut unanswered) = (Duration::ZERO, None);
        for exchange in rounds {
            let previous =
                unanswered.filter(|(_, end_time)| exchange.start_time <= *end_time + retry_interval);
            let (start_time, end_time) = previous.unwrap_or((exchange.start_time, exchange.end_time));
            longest_wait = longest_wait.max(exchange.end_time - start_time);
            if !exchange.is_answered {
                unanswered = Some((start_time, exchange.end_time.max(end_time)));
            }
        }
        longest_wait
    }
}

/// The result of one simulated sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncRecord {
    /// The client's result.
    pub outcome: SyncOutcome,
    /// The virtual time until the result.
    pub elapsed: Duration,
    /// The number of times that the client's timer has fired.
    pub timeout_count: usize,
    /// The longest time for which a packet waited behind others on the client's link.
    pub longest_queue_delay: Duration,
    /// One record per candidate.
    pub peers: Vec<PeerRecord>,
    /// One record per monitor.
    pub monitors: Vec<PeerRecord>,
    /// One record per listed entry.
    pub entries: Vec<PeerRecord>,
    /// The attestations, in order.
    pub attestations: Vec<DeliveredAttestation>,
    /// The complaints, in order.
    pub complaints: Vec<DeliveredComplaint>,
}

impl SyncRecord {
    /// Returns the bytes that the client read from all nodes, framing included.
    pub fn count_bytes(&self) -> usize {
        self.peers.iter().chain(&self.monitors).chain(&self.entries).map(|peer| peer.byte_count).sum()
    }

    /// Returns the number of peers that the client asked.
    pub fn count_asked_peers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.asked_time.is_some()).count()
    }
}
