//! The table of all downloads and their requested ranges. It performs no I/O besides reads of a [`StoreView`], and reads no clock.
//!
//! A *download* obtains one chain or one damaged segment from all peers that have it, its *sources*. Its ranges of headers are
//! validated in order, then get their bodies, and are then written. Downloads share no window and no buffer, so none can stall another.
//!
//! The caller passes the time to [`Table::set_environment`], then its events to the `record_` methods, and then calls [`Table::poll_actions`].

mod assignment;
mod blocks;
mod download;
mod fork;
mod headers;
mod pacing;
mod requests;
mod sources;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use superblock_chain::{BlockReference, ChainState, Hash, Work};
use superblock_store::{Block, StoreError, StoreView};
use tokio::time::Instant;

pub(super) use self::fork::ForkSearch;
use self::{download::Download, pacing::MinimumRate, sources::Sources};
use super::{
    pending_headers::ReleasedHeaders,
    validate::{PendingBatch, ValidationJob, ValidationResult},
};
use crate::{
    chain_service::get_retry_delay,
    peer::{
        PeerError, Violation,
        protocol::{Announcement, HeaderBatch, MAXIMUM_MESSAGE_BYTES, PeerRequest, PeerResponse},
    },
    readiness::ChainEvent,
};

/// The memory limits that the downloads with an outbound source share, and the others, in bytes.
const OUTBOUND_MEMORY_LIMIT: u64 = 24 << 20;
const INBOUND_MEMORY_LIMIT: u64 = 8 << 20;
/// How long a fork's download outlasts an outage of the link.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(180);

pub(super) type PeerId = u64;
/// A lower one is older.
pub(super) type DownloadId = u64;
type Peers = BTreeMap<PeerId, PeerState>;

/// The bounds on the disk space that peers can use. [`crate::PeerConfig`] describes them.
#[derive(Clone, Copy)]
pub(super) struct DiskLimits {
    pub minimum_work: Work,
    pub unproven_payload_limit: u64,
    pub inbound_staging_limit: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct RequestTag {
    pub peer_id: PeerId,
    /// `None` for a comparison of the peer's chain with the downloads.
    download_id: Option<DownloadId>,
    index: u64,
    time: Instant,
    weight: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Commit {
    /// More blocks follow.
    Intermediate,
    Final,
}

/// Appends blocks to those that a download has staged after `base`. A body of a repair that is empty despite its root is stored.
pub(super) struct WriteJob {
    pub base: BlockReference,
    pub chunks: Vec<Vec<Block>>,
    pub commit: Option<Commit>,
    pub is_repair: bool,
}

pub(super) enum Action {
    Send {
        tag: RequestTag,
        request: PeerRequest,
    },
    Validate {
        download_id: DownloadId,
        job: Box<ValidationJob>,
        is_outbound: bool,
    },
    Write {
        download_id: DownloadId,
        job: WriteJob,
    },
    /// The download has ended, and its staged blocks must be discarded.
    End(DownloadId),
    Close(PeerId, PeerError),
    ShareHeaders(ReleasedHeaders),
    Report(ChainEvent),
    ReportError(StoreError),
}

/// One attempt to repair the segment between the tip of `state` and the last range.
pub(super) struct RepairPlan {
    pub state: ChainState,
    pub last_hash: Hash,
    /// The last height of each range, and its headers if they are readable.
    pub ranges: Vec<(u64, Option<HeaderBatch>)>,
    /// The heights and payload roots of the intact bodies, in order.
    pub stored_bodies: Vec<(u64, Hash)>,
    /// The inbound peers that may be asked. All outbound ones may.
    pub inbound_ids: Vec<PeerId>,
    pub leader_id: Option<PeerId>,
}

/// What the rest of the node learns of a peer's download.
#[derive(Default)]
pub(super) struct PeerStatus {
    pub is_leader: bool,
    pub proven_tip: Option<BlockReference>,
    pub deferred_timestamp: u64,
}

struct PeerState {
    is_outbound: bool,
    announcement: Announcement,
    /// The moving average of its response times, and the least.
    latency: Duration,
    round_trip: Duration,
    /// Whether it accepts the requests that 0.4.0 does not.
    has_marker: bool,
    pending_weight: u32,
    /// The connection's bytes that are recorded, and their limit until the next response.
    byte_count: u64,
    byte_limit: u64,
    download_id: Option<DownloadId>,
    /// The stored work when it joined that download.
    initial_work: Work,
    assignment_time: Instant,
    /// The hash that each download expects in the response to the pending comparison.
    comparison: Option<Vec<(DownloadId, Hash)>>,
    failure_count: u32,
    /// The probes since the last one that it answered in time.
    failed_probe_count: u32,
    /// The claim that failed or was deferred last, and the end of its backoff.
    failed_claim: BlockReference,
    retry_time: Instant,
    deferred_timestamp: u64,
    close_reason: Option<PeerError>,
}

/// The state that all downloads share.
struct Context {
    view: Arc<StoreView>,
    stored_work: Work,
    now: Instant,
    /// The Unix time after which a block is deferred.
    latest_timestamp: u64,
    limits: DiskLimits,
    /// The bytes stored for chains that were not shown to reach the minimum work.
    unproven_byte_count: u64,
    minimum_rate: MinimumRate,
    peers: Peers,
    actions: Vec<Action>,
    last_id: u64,
}

impl Context {
    fn take_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn get_peer_mut(&mut self, peer_id: PeerId) -> &mut PeerState {
        self.peers.get_mut(&peer_id).expect("a removed peer is no source")
    }

    fn is_heavier(&self, peer: &PeerState) -> bool {
        peer.announcement.tip.work >= self.limits.minimum_work.max(self.stored_work + 1)
    }

    /// Returns the work that headers must show before their blocks are stored.
    fn get_required_work(&self) -> Work {
        let is_limit_reached = self.unproven_byte_count >= self.limits.unproven_payload_limit;
        (self.stored_work + 1).max(if is_limit_reached { self.limits.minimum_work } else { 0 })
    }

    fn send_request(
        &mut self,
        peer_id: PeerId,
        download_id: Option<DownloadId>,
        request: PeerRequest,
    ) -> u64 {
        let weight = request.get_weight(self.peers[&peer_id].has_marker);
        self.get_peer_mut(peer_id).pending_weight += weight;
        let tag = RequestTag { peer_id, download_id, index: self.take_id(), time: self.now, weight };
        self.actions.push(Action::Send { tag, request });
        tag.index
    }

    fn ban_peer(&mut self, peer_id: PeerId, violation: Violation) {
        self.peers.get_mut(&peer_id).map(|peer| peer.close_reason.get_or_insert(violation.into()));
    }
}

pub(super) struct Table {
    context: Context,
    downloads: BTreeMap<DownloadId, Download>,
}

impl Table {
    pub fn new(limits: DiskLimits, view: Arc<StoreView>, now: Instant) -> Self {
        let context = Context {
            stored_work: view.get_tip().work,
            view,
            now,
            latest_timestamp: 0,
            limits,
            unproven_byte_count: 0,
            minimum_rate: MinimumRate::default(),
            peers: Peers::new(),
            actions: Vec::new(),
            last_id: 0,
        };
        Self { context, downloads: BTreeMap::new() }
    }

    /// `view` must include each commit whose write is recorded next. `now` must not decrease.
    pub fn set_environment(&mut self, view: Arc<StoreView>, now: Instant, latest_timestamp: u64) {
        let context = &mut self.context;
        (context.stored_work, context.now, context.latest_timestamp) =
            (view.get_tip().work, now, latest_timestamp);
        context.view = view;
    }

    pub fn record_announcement(&mut self, peer_id: PeerId, announcement: Announcement) {
        if let Some(peer) = self.context.peers.get_mut(&peer_id) {
            (peer.announcement, peer.assignment_time) = (announcement, self.context.now);
        }
    }

    /// Adds a peer whose round trip takes `latency`.
    pub fn record_connection(
        &mut self,
        peer_id: PeerId,
        is_outbound: bool,
        latency: Duration,
        announcement: Announcement,
    ) {
        let now = self.context.now;
        let peer = PeerState {
            is_outbound,
            failed_claim: BlockReference { work: 0, ..announcement.tip },
            announcement,
            latency,
            round_trip: latency,
            has_marker: false,
            pending_weight: 0,
            byte_count: 0,
            byte_limit: 0,
            download_id: None,
            initial_work: 0,
            assignment_time: now,
            comparison: None,
            failure_count: 0,
            failed_probe_count: 0,
            retry_time: now,
            deferred_timestamp: 0,
            close_reason: None,
        };
        self.context.peers.insert(peer_id, peer);
        for repair in self.downloads.values_mut().filter(|download| download.is_repair() && is_outbound) {
            repair.sources.members.entry(peer_id).or_default();
        }
    }

    pub fn record_marker(&mut self, peer_id: PeerId) {
        self.context.peers.entry(peer_id).and_modify(|peer| peer.has_marker = true);
    }

    /// `has_withheld_response` means that the link still worked.
    pub fn record_disconnection(&mut self, peer_id: PeerId, has_withheld_response: bool) {
        let Some(&PeerState { is_outbound, download_id, .. }) = self.context.peers.get(&peer_id) else {
            return;
        };
        self.remove_peer(peer_id);
        if let Some(download) = download_id.and_then(|id| self.downloads.get_mut(&id))
            && !download.sources.has_outbound_member(&self.context.peers)
            && download.has_uncommittable_progress(&self.context)
            // An inbound peer costs nothing, so it must have proved more work, and have sent new blocks.
            && (is_outbound
                || (!has_withheld_response
                    && download.headers.validated_tip.work > self.context.stored_work
                    && download.staged_tip.work > download.suspended_work))
        {
            download.suspended_work = download.staged_tip.work;
            download.has_lost_outbound_source |= is_outbound;
            download.suspension_deadline = Some(self.context.now + SUSPENSION_TIMEOUT);
            // Each holds memory and disk space, so only one waits: that with the most blocks, of outbound peers first.
            let mut suspended =
                Vec::from_iter(self.downloads.values_mut().filter(|it| it.suspension_deadline.is_some()));
            suspended.sort_by_key(|download| {
                (
                    download.has_lost_outbound_source,
                    download.staged_byte_count,
                    download.headers.validated_tip.work,
                )
            });
            suspended.into_iter().rev().skip(1).for_each(|download| download.suspension_deadline = None);
        }
    }

    fn remove_peer(&mut self, peer_id: PeerId) {
        for download in self.downloads.values_mut() {
            download.remove_source(&self.context.peers, peer_id);
        }
        self.context.peers.remove(&peer_id);
    }

    /// Records that `total_count` bytes have arrived on the peer's connection. Call it before each poll and each response.
    /// They may be other messages, so those beyond the size of a response are no progress.
    pub fn record_bytes(&mut self, peer_id: PeerId, total_count: u64) {
        let Context { peers, minimum_rate, now, .. } = &mut self.context;
        let Some(peer) = peers.get_mut(&peer_id) else { return };
        let byte_count = total_count
            .min(peer.byte_limit)
            .saturating_sub(std::mem::replace(&mut peer.byte_count, total_count));
        if peer.pending_weight == 0 {
            return peer.byte_limit = total_count + MAXIMUM_MESSAGE_BYTES as u64;
        }
        for download in self.downloads.values_mut() {
            if download.sources.requests.iter().any(|sent| sent.peer_id == peer_id) {
                download.pacer.record_bytes(byte_count, peer.is_outbound, minimum_rate, *now);
            }
        }
    }

    /// Records a response that its request accepts. Each request needs one, which is `Unavailable` after a disconnection.
    pub fn record_response(&mut self, tag: RequestTag, response: PeerResponse) {
        let context = &mut self.context;
        if let Some(peer) = context.peers.get_mut(&tag.peer_id) {
            let duration = context.now - tag.time;
            peer.latency = (3 * peer.latency + duration) / 4;
            peer.round_trip = peer.round_trip.min(duration);
            (peer.pending_weight, peer.byte_limit) =
                (peer.pending_weight - tag.weight, peer.byte_count + MAXIMUM_MESSAGE_BYTES as u64);
            if let Some(questions) = peer.comparison.take_if(|_| tag.download_id.is_none()) {
                let hashes = if let PeerResponse::Hashes(hashes) = response { hashes } else { Vec::new() };
                let matches =
                    questions.into_iter().zip(hashes).filter(|((_, expected), hash)| expected == hash);
                if context.is_heavier(&context.peers[&tag.peer_id]) {
                    self.assign_peer(tag.peer_id, Some(matches.map(|((id, _), _)| id).collect()));
                }
                return;
            }
        }
        if let Some(download) = tag.download_id.and_then(|id| self.downloads.get_mut(&id)) {
            download.record_response(context, tag, response);
        }
    }

    pub fn record_validation(&mut self, download_id: DownloadId, results: Vec<ValidationResult>) {
        let Some(download) = self.downloads.get_mut(&download_id) else { return };
        let had_started = download.has_started();
        download.record_validation(&mut self.context, results);
        // Peers that could not be compared with its goal may have founded another download of the same chain.
        if !had_started {
            self.context.peers.values_mut().for_each(|peer| peer.assignment_time = self.context.now);
        }
    }

    /// Records whether a write job has committed, and the disk space that is free after it.
    pub fn record_write(
        &mut self,
        download_id: DownloadId,
        result: Result<bool, StoreError>,
        free_byte_count: u64,
    ) {
        let download = self.downloads.get_mut(&download_id).expect("a download outlasts its write");
        download.record_write(matches!(result, Ok(true)), self.context.now);
        if let Err(error) = result {
            download.retry_delay =
                (!matches!(error, StoreError::StaleBranch { .. })).then(|| get_retry_delay(&error));
            if matches!(error, StoreError::NoSpaceForFork { .. }) {
                self.context.actions.push(Action::Report(ChainEvent::DiskFull));
            }
            download.discard_staged_blocks();
            self.context.actions.push(Action::ReportError(error));
        }
        self.limit_staging(true, free_byte_count);
        self.limit_staging(false, free_byte_count.min(self.context.limits.inbound_staging_limit));
    }

    /// One branch may have any size, because a reorg may have any depth. While the others of its class exceed
    /// `byte_limit`, the slowest is discarded, so a peer cannot hold the space by stalling.
    fn limit_staging(&mut self, is_outbound: bool, byte_limit: u64) {
        let (context, tail_byte_count) =
            (&self.context, superblock_store::Limits::default().tail_byte_count as u64);
        // A smaller branch, such as a new block, is only in memory.
        let mut rivals = Vec::from_iter(self.downloads.values_mut().filter(|download| {
            download.staged_byte_count > tail_byte_count
                && !download.is_repair()
                && download.sources.has_outbound_member(&context.peers) == is_outbound
        }));
        let get_rate = |download: &Download| {
            download.staged_byte_count as f64 / (context.now - download.commit_time).as_secs_f64()
        };
        rivals.sort_by(|left, right| get_rate(right).total_cmp(&get_rate(left)));
        while let sizes = rivals.iter().map(|download| download.staged_byte_count)
            && sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0) > byte_limit
            && let Some(slowest) = rivals.pop()
        {
            slowest.discard_staged_blocks();
        }
    }

    pub fn has_download(&self, download_id: DownloadId) -> bool {
        self.downloads.contains_key(&download_id)
    }

    pub fn begin_repair(&mut self, plan: RepairPlan) -> DownloadId {
        let (id, height) = (self.context.take_id(), plan.ranges.last().map_or(0, |(height, _)| *height));
        let goal = BlockReference { hash: plan.last_hash, height, work: 0 };
        let mut repair =
            Download::new(id, plan.state, goal, Sources::new(plan.leader_id, true), self.context.now);
        repair.stored_bodies = Some(plan.stored_bodies);
        for (last_height, batch) in plan.ranges {
            repair.headers.push_range(last_height, None, batch.map(|batch| PendingBatch::new(batch, None)));
        }
        let sources =
            self.context.peers.iter().filter(|(id, peer)| peer.is_outbound || plan.inbound_ids.contains(id));
        repair.sources.members.extend(sources.map(|(id, _)| (*id, Default::default())));
        self.downloads.insert(id, repair);
        id
    }

    /// Returns what must be done now, and the time of the next call unless an event precedes it.
    pub fn poll_actions(&mut self) -> (Vec<Action>, Option<Instant>) {
        self.close_peers();
        self.assign_peers();
        self.close_peers();
        let is_outbound =
            |download: &Download, peers| download.is_repair() || download.sources.has_outbound_member(peers);
        let classes = Vec::from_iter(
            self.downloads.values().map(|download| (download.id, is_outbound(download, &self.context.peers))),
        );
        for &(id, is_outbound) in &classes {
            let download = self.downloads.get_mut(&id).expect("only this loop removes downloads");
            let limit = if is_outbound { OUTBOUND_MEMORY_LIMIT } else { INBOUND_MEMORY_LIMIT };
            download.memory_limit =
                limit / classes.iter().filter(|(_, other)| *other == is_outbound).count() as u64;
            if download.advance(&mut self.context) {
                download.send_requests(&mut self.context);
                continue;
            }
            let member_ids =
                Vec::from_iter(download.sources.members.keys().copied().filter(|_| !download.is_repair()));
            member_ids.into_iter().for_each(|peer_id| self.release_peer(peer_id, false));
            self.downloads.remove(&id);
            self.context.actions.push(Action::End(id));
        }
        let context = &self.context;
        let stall_times = self.downloads.values().filter_map(|download| download.get_stall_time(context));
        let commit_times = self.downloads.values().filter_map(|download| download.get_commit_time(context));
        let probe_times =
            self.downloads.values().filter_map(|download| Some(download.plan_probe(context)?.0));
        let suspension_times = self.downloads.values().filter_map(|download| download.suspension_deadline);
        let get_peer_time = |peer: &PeerState| {
            peer.close_reason.as_ref().map(|_| context.now).or(peer.get_assignment_time(context))
        };
        let next_time = context
            .peers
            .values()
            .filter_map(get_peer_time)
            .chain(stall_times)
            .chain(commit_times)
            .chain(probe_times)
            .chain(suspension_times.filter(|time| *time > context.now))
            .min();
        (std::mem::take(&mut self.context.actions), next_time)
    }

    fn close_peers(&mut self) {
        let peers = self.context.peers.iter_mut();
        for (peer_id, reason) in
            Vec::from_iter(peers.filter_map(|(id, peer)| Some((*id, peer.close_reason.take()?))))
        {
            self.remove_peer(peer_id);
            self.context.actions.push(Action::Close(peer_id, reason));
        }
    }

    pub fn get_peer_status(&self, peer_id: PeerId) -> PeerStatus {
        let Some(peer) = self.context.peers.get(&peer_id) else { return PeerStatus::default() };
        let download =
            peer.download_id.map(|id| &self.downloads[&id]).filter(|download| download.has_started());
        PeerStatus {
            is_leader: download.is_some_and(|download| download.sources.leader_id == Some(peer_id)),
            proven_tip: download
                .map(|download| &download.headers)
                .filter(|it| it.proven_tip != it.fork)
                .map(|it| it.proven_tip),
            deferred_timestamp: if self.context.is_heavier(peer) { peer.deferred_timestamp } else { 0 },
        }
    }
}
