//! The peers that serve one download, and their unanswered requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

use super::{PeerId, Peers};
use crate::peer::protocol::{MAXIMUM_PENDING_REQUESTS, PeerRequest};

/// The least by which an inbound source must be faster than an outbound one to get a request.
const INBOUND_HANDICAP: Duration = Duration::from_secs(1);
/// A repair does not know which peers have its blocks, so it asks inbound ones last.
const REPAIR_HANDICAP: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Source {
    /// The result of [`get_refusal_key`] for each request that it has refused.
    refusals: BTreeSet<(u64, u64, bool)>,
    /// The time of its refused, short and stalled responses.
    wasted_time: Duration,
}

impl Source {
    pub fn has_refused(&self) -> bool {
        !self.refusals.is_empty()
    }
}

/// Returns the last and the first height that a source needs to answer `request`, and whether that is for bodies. One body suffices.
fn get_refusal_key(request: &PeerRequest) -> (u64, u64, bool) {
    match request {
        PeerRequest::Hashes(heights) => (heights[heights.len() - 1], heights[0], false),
        PeerRequest::Headers(range) => (range.last_height, range.parent_height + 1, false),
        PeerRequest::Bodies(bodies) => (bodies[0].0, bodies[0].0, true),
        _ => unreachable!("a download requests only blocks"),
    }
}

pub(super) struct SentRequest {
    pub index: u64,
    pub peer_id: PeerId,
    pub request: PeerRequest,
    pub time: Instant,
    /// The bytes that the download had received at that time.
    pub initial_byte_count: u64,
    pub expected_byte_count: u64,
    /// Whether it has stalled. Its response is still used if it is the first.
    pub is_abandoned: bool,
}

pub(super) struct Sources {
    pub members: BTreeMap<PeerId, Source>,
    /// The source that names the chain: it gets the requests that have no single right answer.
    pub leader_id: Option<PeerId>,
    /// In the order in which they were sent.
    pub requests: Vec<SentRequest>,
    /// Inbound peers cost nothing, so the time that one wastes counts against all.
    inbound_handicap: Duration,
    is_repair: bool,
}

impl Sources {
    pub fn new(leader_id: Option<PeerId>, is_repair: bool) -> Self {
        let inbound_handicap = if is_repair { REPAIR_HANDICAP } else { INBOUND_HANDICAP };
        Self { members: BTreeMap::new(), leader_id, requests: Vec::new(), inbound_handicap, is_repair }
    }

    pub fn has_outbound_member(&self, peers: &Peers) -> bool {
        self.members.keys().any(|id| peers[id].is_outbound)
    }

    /// Returns whether the peer, which need not be a member, may be able to answer `request`.
    /// A damaged peer announces less than it stores, and can have blocks above one that it lacks.
    pub fn can_answer(&self, peers: &Peers, peer_id: PeerId, request: &PeerRequest) -> bool {
        let (key, refusals) =
            (get_refusal_key(request), self.members.get(&peer_id).map(|source| &source.refusals));
        match self.is_repair {
            true => refusals.is_none_or(|refusals| !refusals.contains(&key)),
            false => {
                key.0 <= peers[&peer_id].announcement.tip.height
                    && refusals.and_then(BTreeSet::first).is_none_or(|lowest| key.0 < lowest.0)
            }
        }
    }

    pub fn has_source(&self, peers: &Peers, request: &PeerRequest) -> bool {
        self.members.keys().any(|id| self.can_answer(peers, *id, request))
    }

    /// Returns the members that may be able to answer `request`, and owe no response that has stalled.
    pub fn list_candidates(&self, peers: &Peers, request: &PeerRequest) -> impl Iterator<Item = PeerId> {
        let stalled_ids =
            Vec::from_iter(self.requests.iter().filter(|sent| sent.is_abandoned).map(|sent| sent.peer_id));
        self.members
            .keys()
            .copied()
            .filter(move |id| !stalled_ids.contains(id) && self.can_answer(peers, *id, request))
    }

    /// Returns the source that should answer `request` soonest, or `None` to wait for one.
    pub fn choose_source(&self, peers: &Peers, request: &PeerRequest) -> Option<PeerId> {
        let names_chain = match request {
            PeerRequest::Headers(range) => range.last_hash.is_none(),
            request => matches!(request, PeerRequest::Hashes(_)),
        };
        let estimate_delay = |id: &PeerId| {
            let peer = &peers[id];
            let handicap = if peer.is_outbound { Duration::ZERO } else { self.inbound_handicap };
            peer.service_time * (peer.pending_count as u32 + 1) + self.members[id].wasted_time + handicap
        };
        let mut candidates = Vec::from_iter(self.list_candidates(peers, request));
        if names_chain && let Some(leader_id) = self.leader_id.filter(|id| candidates.contains(id)) {
            candidates = vec![leader_id];
        }
        let prefers_outbound = peers[&candidates.iter().copied().min_by_key(estimate_delay)?].is_outbound;
        candidates.retain(|id| {
            peers[id].pending_count < MAXIMUM_PENDING_REQUESTS && (peers[id].is_outbound || !prefers_outbound)
        });
        candidates.into_iter().min_by_key(estimate_delay)
    }

    pub fn list_awaited_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter().filter(|sent| !sent.is_abandoned)
    }

    pub fn record_refusal(&mut self, peer_id: PeerId, request: &PeerRequest) {
        self.members.get_mut(&peer_id).map(|source| source.refusals.insert(get_refusal_key(request)));
    }

    pub fn record_wasted_time(&mut self, peers: &Peers, peer_id: PeerId, duration: Duration) {
        self.members.entry(peer_id).and_modify(|source| source.wasted_time += duration);
        if peers.get(&peer_id).is_some_and(|peer| !peer.is_outbound) {
            self.inbound_handicap += 4 * duration;
        }
    }
}
