//! The state of one contacted peer.

use std::{collections::VecDeque, time::Duration};

use superblock_wire::Claim;

/// Something that any peer of a tip can answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    Claim,
    Proof,
    /// The start of a proof, down to the block k deep.
    Suffix,
    Ancestry,
    Argument,
    /// An index into the tip's opening requests.
    Opening(usize),
}

impl Job {
    /// Returns whether a request for `other` makes one for this job unnecessary for now.
    fn overlaps(self, other: Self) -> bool {
        self == other || [self, other].iter().all(|job| matches!(job, Self::Proof | Self::Suffix))
    }
}

/// A request whose response has not fully arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingRequest {
    pub(super) job: Job,
    pub(super) sent_at: Duration,
    /// The number of round trips that its response completes.
    pub(super) round_trip_count: usize,
    /// The most headers in its next message.
    pub(super) header_limit: usize,
    /// The most bytes in its next message.
    pub(super) byte_limit: usize,
    /// For a proof, the number of proof headers that are newer than its next segment.
    pub(super) position: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum PeerState {
    Connected,
    /// Disconnected. Its claim stands, and it is reconnected on demand.
    Idle,
    /// Its connection failed, and it is reconnected at this time.
    Backoff(Duration),
    /// Timed out or unreachable, with the cause.
    Silent(&'static str),
    /// Eliminated for this wrong reply.
    Eliminated(String),
}

#[derive(Debug)]
pub(super) struct Peer {
    pub(super) state: PeerState,
    /// Numbers its connections, so that events of an earlier one are ignored.
    pub(super) generation: u32,
    pub(super) failure_count: u32,
    /// Whether its next response waits for a stream to open, which takes a round trip.
    pub(super) needs_stream: bool,
    /// Whether its connection has answered on a stream, so that no handshake is outstanding.
    pub(super) has_handshake: bool,
    /// The number of reconnects after which it claimed another tip.
    pub(super) tip_change_count: u32,
    /// Its last claim, with the index of the tip.
    pub(super) claim: Option<(usize, Claim)>,
    /// The position of its last claim among all claims; lower for faster peers.
    pub(super) claim_rank: usize,
    pub(super) pending: VecDeque<PendingRequest>,
    /// When it last completed a response. The timeout of a pipelined request starts no earlier.
    pub(super) answered_at: Duration,
    /// Set once a request outlasts the hedge delay or a connection fails.
    pub(super) was_late: bool,
    /// The number of proof requests that it has answered for its tip.
    pub(super) proof_request_count: usize,
    pub(super) header_count: usize,
    /// The part of `header_count` that is from openings and suffixes.
    pub(super) probe_header_count: usize,
}

impl Peer {
    pub(super) fn new() -> Self {
        Self {
            state: PeerState::Idle,
            generation: 0,
            failure_count: 0,
            needs_stream: true,
            has_handshake: false,
            tip_change_count: 0,
            claim: None,
            claim_rank: 0,
            pending: VecDeque::new(),
            answered_at: Duration::ZERO,
            was_late: false,
            proof_request_count: 0,
            header_count: 0,
            probe_header_count: 0,
        }
    }

    /// Returns its claim, unless it is silent or eliminated.
    pub(super) fn get_live_claim(&self) -> Option<&(usize, Claim)> {
        self.claim.as_ref().filter(|_| !matches!(self.state, PeerState::Silent(_) | PeerState::Eliminated(_)))
    }

    pub(super) fn is_claimant(&self, tip: usize) -> bool {
        self.get_live_claim().is_some_and(|(claimed_tip, _)| *claimed_tip == tip)
    }

    pub(super) fn is_syncing(&self) -> bool {
        self.get_live_claim().is_some_and(|(_, claim)| !claim.is_ready)
    }

    /// Returns whether a claim can still arrive from it.
    pub(super) fn is_awaited(&self) -> bool {
        matches!(self.state, PeerState::Backoff(_)) || self.find_request(Job::Claim).is_some()
    }

    /// Returns whether it is neither silent nor catching up. Once nothing is awaited from it, it
    /// has completed.
    pub(super) fn is_completing(&self) -> bool {
        !matches!(self.state, PeerState::Silent(_)) && !self.is_syncing()
    }

    pub(super) fn find_request(&self, job: Job) -> Option<&PendingRequest> {
        self.pending.iter().find(|request| job.overlaps(request.job))
    }
}
