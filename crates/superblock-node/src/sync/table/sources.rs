//! The peers that serve one download, and their unanswered requests.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use superblock_chain::payload::MAXIMUM_PAYLOAD_BYTES;
use tokio::time::Instant;

use super::{PeerId, Peers, pacing::SAMPLE_BYTE_COUNT};
use crate::peer::protocol::{MAXIMUM_PENDING_WEIGHT, PeerRequest};

pub(super) const RESPONSE_LIMIT: u64 = MAXIMUM_PAYLOAD_BYTES as u64;
/// The least by which an inbound source must be faster than an outbound one to get a request.
const INBOUND_HANDICAP: Duration = Duration::from_secs(1);
/// A source gets no further request while its responses are expected to take this long, or exceed its sample by this factor.
const MAXIMUM_QUEUE_DURATION: Duration = Duration::from_secs(1);
const MAXIMUM_QUEUE_FACTOR: u64 = 16;
/// A source at one of its limits is awaited if the others are this many times slower. They would hold up the later blocks.
const BUSY_FACTOR: u32 = 2;
/// A source loses its requests once an idle one could answer all of them this many times in the time that it has taken or needs.
const OVERTAKING_FACTOR: u32 = 2;
/// A repair does not know which peers have its blocks, so it asks inbound ones last.
const REPAIR_HANDICAP: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Source {
    /// The result of [`get_refusal_key`] for each request that it has refused.
    refusals: BTreeSet<(u64, u64, bool)>,
    /// The time of its refused, short and stalled responses.
    wasted_time: Duration,
    /// Its latest responses: their bytes, up to [`RESPONSE_LIMIT`], their time besides round trips, and their end.
    sample_byte_count: u64,
    sample_duration: Duration,
    response_time: Option<Instant>,
}

impl Source {
    pub fn has_refused(&self) -> bool {
        !self.refusals.is_empty()
    }

    fn estimate_duration(&self, byte_count: u64) -> Duration {
        self.sample_duration.mul_f64(byte_count as f64 / self.sample_byte_count.max(1) as f64)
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

    /// Returns the source that should send the `byte_count` bytes for `request` soonest, or `None` to wait for one.
    pub fn choose_source(
        &self,
        peers: &Peers,
        request: &PeerRequest,
        byte_count: u64,
        now: Instant,
    ) -> Option<PeerId> {
        let names_chain = match request {
            PeerRequest::Headers(range) => range.last_hash.is_none(),
            request => matches!(request, PeerRequest::Hashes(_)),
        };
        // The next bodies can be larger than the last ones.
        let byte_count = if matches!(request, PeerRequest::Bodies(_)) { RESPONSE_LIMIT } else { byte_count };
        let rate_source = |id: PeerId| {
            let (peer, source) = (&peers[&id], &self.members[&id]);
            let queue = self.requests.iter().filter(|sent| sent.peer_id == id);
            let queued_byte_count: u64 = queue.map(|sent| sent.expected_byte_count).sum();
            let is_busy = peer.pending_weight + request.get_weight(peer.has_marker) > MAXIMUM_PENDING_WEIGHT
                || queued_byte_count > MAXIMUM_QUEUE_FACTOR * source.sample_byte_count
                || source.estimate_duration(queued_byte_count) > MAXIMUM_QUEUE_DURATION;
            let waiting_time = self
                .requests
                .iter()
                .find(|sent| sent.peer_id == id)
                .map_or(Duration::ZERO, |sent| now - sent.time);
            let delay =
                waiting_time.max(peer.round_trip + source.estimate_duration(queued_byte_count + byte_count));
            let handicap = if peer.is_outbound { Duration::ZERO } else { self.inbound_handicap };
            let is_leader = names_chain && self.leader_id == Some(id);
            (
                !is_leader,
                delay * if is_busy { BUSY_FACTOR } else { 1 } + source.wasted_time + handicap,
                is_busy,
                id,
            )
        };
        let (_, _, is_busy, id) = self.list_candidates(peers, request).map(rate_source).min()?;
        (!is_busy).then_some(id)
    }

    pub fn list_awaited_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter().filter(|sent| !sent.is_abandoned)
    }

    /// Returns the oldest awaited request, if its source works off a long queue much more slowly than an idle one would.
    /// Its responses may be just frequent enough to prevent a stall.
    pub fn find_overtaken_request(&self, peers: &Peers, now: Instant) -> Option<&SentRequest> {
        let oldest = self.list_awaited_requests().next()?;
        let slow_source = self.members.get(&oldest.peer_id)?;
        slow_source.response_time.filter(|time| *time > oldest.time + MAXIMUM_QUEUE_DURATION)?;
        let queue = self.list_awaited_requests().filter(|sent| sent.peer_id == oldest.peer_id);
        let byte_count = queue.map(|sent| sent.expected_byte_count).sum();
        let duration = (now - oldest.time).max(slow_source.estimate_duration(byte_count));
        let is_faster = |id: PeerId| {
            let (peer, source) = (&peers[&id], &self.members[&id]);
            peer.pending_weight == 0
                && source.sample_byte_count >= SAMPLE_BYTE_COUNT
                && duration > OVERTAKING_FACTOR * (peer.round_trip + source.estimate_duration(byte_count))
        };
        self.list_candidates(peers, &oldest.request).any(is_faster).then_some(oldest)
    }

    /// Records that the response to `sent` had `byte_count` bytes.
    pub fn record_transfer(&mut self, peers: &Peers, sent: &SentRequest, byte_count: u64, now: Instant) {
        let Some(source) = self.members.get_mut(&sent.peer_id) else { return };
        let start_time = source
            .response_time
            .replace(now)
            .unwrap_or(sent.time)
            .max(sent.time + peers[&sent.peer_id].round_trip);
        let total_count = source.sample_byte_count + byte_count;
        source.sample_byte_count = total_count.min(RESPONSE_LIMIT);
        let share = source.sample_byte_count as f64 / total_count.max(1) as f64;
        source.sample_duration = (source.sample_duration + (now - start_time)).mul_f64(share);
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
