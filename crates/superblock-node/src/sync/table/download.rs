//! One chain or segment on its way from headers over bodies to the disk.

use std::time::Duration;

use superblock_chain::{BlockRecord, BlockReference, ChainState, ChainView, Hash, Work};
use superblock_store::Block;
use tokio::time::Instant;

use super::{
    Action, Commit, Context, DownloadId, PeerId, WriteJob,
    blocks::BlockQueue,
    fork::ForkSearch,
    headers::{BATCH_LENGTH, HeaderQueue},
    pacing::Pacer,
    sources::Sources,
};
use crate::{
    chain_service::{contains_block, get_retry_delay, is_replaced},
    peer::{
        Violation,
        protocol::{Announcement, HeaderBatch, MAXIMUM_RECENT_COUNT, PeerRequest},
    },
    readiness::{ChainEvent, ProvenChain},
    sync::{
        pending_headers::ReleasedHeaders,
        validate::{PendingBatch, ValidationJob, ValidationResult},
    },
};

/// A long download is committed after this time, or after one full segment of the store.
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const COMMIT_BLOCK_COUNT: u64 = 1 << 18;
/// The most batches in one job.
const VALIDATION_LENGTH: usize = 48;
const WRITE_LENGTH: usize = 16;

/// The first block of a chain that is too far in the future.
pub(super) struct Deferral {
    pub timestamp: u64,
    /// The end and the sender of its batch.
    pub last_hash: Hash,
    pub source_id: Option<PeerId>,
}

pub(super) struct Download {
    pub id: DownloadId,
    /// The block that it leads to, as a peer claims it or the log records it.
    pub goal: BlockReference,
    /// For a repair, the heights and payload roots of the intact bodies, in order.
    pub stored_bodies: Option<Vec<(u64, Hash)>>,
    pub has_outbound_founder: bool,
    pub sources: Sources,
    pub pacer: Pacer,
    /// Until it ends, `headers` is a placeholder.
    pub search: Option<ForkSearch>,
    pub headers: HeaderQueue,
    pub blocks: BlockQueue,
    /// The bound on each of its blocks, its bodies and its held headers, in bytes.
    pub memory_limit: u64,
    is_validating: bool,
    is_writing: bool,
    /// The stored block that the staged ones follow, and the last of those.
    pub base: BlockReference,
    pub staged_tip: BlockReference,
    pub staged_byte_count: u64,
    pub commit_time: Instant,
    /// A validated block that replaces a stable one.
    replacing_block: Option<BlockReference>,
    /// The first validated block that is not stored.
    first_new_block: Option<BlockReference>,
    pub deferral: Option<Deferral>,
    /// When it ends unless a source joins, after one was lost.
    pub suspension_deadline: Option<Instant>,
    /// The work of `staged_tip` when that was set.
    pub suspended_work: Work,
    pub has_lost_outbound_source: bool,
    /// Whether only the commit of the staged blocks remains.
    pub is_ending: bool,
    /// Set after an error of the store, which is no failure of the sources.
    pub retry_delay: Option<Duration>,
}

/// Returns the announced headers above `parent_height`, if those are all.
fn slice_announcement(announcement: &Announcement, parent_height: u64) -> Option<HeaderBatch> {
    let Announcement { tip, recent, .. } = announcement;
    let headers = recent.headers.get(parent_height.checked_sub(recent.parent_height)? as usize..)?.to_vec();
    (parent_height + headers.len() as u64 == tip.height).then_some(HeaderBatch {
        parent_height,
        parent_hash: Hash::ZERO,
        last_hash: tip.hash,
        headers,
    })
}

impl Download {
    /// Returns the download of the blocks after the tip of `state`.
    pub fn new(
        id: DownloadId,
        state: ChainState,
        goal: BlockReference,
        sources: Sources,
        now: Instant,
    ) -> Self {
        let base = state.tip().to_reference();
        Self {
            id,
            goal,
            stored_bodies: None,
            has_outbound_founder: false,
            sources,
            pacer: Pacer::new(now),
            search: None,
            headers: HeaderQueue::new(state),
            blocks: BlockQueue::default(),
            memory_limit: 0,
            is_validating: false,
            is_writing: false,
            base,
            staged_tip: base,
            staged_byte_count: 0,
            commit_time: now,
            replacing_block: None,
            first_new_block: None,
            deferral: None,
            suspension_deadline: None,
            suspended_work: base.work,
            has_lost_outbound_source: false,
            is_ending: false,
            retry_delay: None,
        }
    }

    pub fn is_repair(&self) -> bool {
        self.stored_bodies.is_some()
    }

    /// Returns whether a header is validated.
    pub fn has_started(&self) -> bool {
        self.headers.validated_tip != self.headers.fork
    }

    /// Returns a block by which a peer can tell whether the download is on its chain.
    pub fn get_position(&self) -> BlockReference {
        let header_position = if self.has_started() { self.headers.validated_tip } else { self.goal };
        self.blocks.find_incomplete_block().map_or(header_position, BlockRecord::to_reference)
    }

    /// Returns the heights whose hashes are needed next, to find the fork or to plan ranges.
    pub fn list_needed_heights(&self) -> Vec<u64> {
        match &self.search {
            Some(search) => search.heights.clone(),
            None if self.deferral.is_some() => Vec::new(),
            None => self.headers.list_checkpoint_heights(self.goal.height),
        }
    }

    fn find_needed_headers(&self) -> Option<PeerRequest> {
        match self.headers.count_ranges() {
            0 => Some(self.list_needed_heights())
                .filter(|heights| !heights.is_empty())
                .map(PeerRequest::Hashes),
            _ => self.headers.get_missing_range().map(PeerRequest::Headers),
        }
    }

    /// Returns the request without whose response no further block is written.
    pub fn find_needed_request(&self) -> Option<PeerRequest> {
        let request_body =
            |record: &BlockRecord| PeerRequest::Bodies(vec![(record.header.height, record.payload_root)]);
        self.blocks.find_incomplete_block().map(request_body).or_else(|| self.find_needed_headers())
    }

    /// Starts the jobs that can run, and returns false once the download has ended.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if let Some(search) = self.search.take_if(|search| search.heights.is_empty()) {
            match context.view.load_parent_state(search.common_height + 1) {
                Ok(state) => self.headers = HeaderQueue::new(state),
                Err(error) => {
                    let error = error.into();
                    (self.is_ending, self.retry_delay) = (true, Some(get_retry_delay(&error)));
                    context.actions.push(Action::ReportError(error));
                }
            }
            (self.base, self.staged_tip) = (self.headers.fork, self.headers.fork);
        }
        self.is_ending |= !self.is_writing && self.is_obsolete(context);
        while !self.is_ending && !self.is_validating {
            self.plan_ranges(context);
            if !self.start_validation(context) {
                break;
            }
        }
        self.start_write(context);
        if !self.is_validating && !self.is_writing {
            let request = self.find_needed_request();
            let is_suspended = self.suspension_deadline.is_some_and(|time| context.now < time)
                && self.has_uncommittable_progress(context);
            self.is_ending |= request
                .is_none_or(|request| !is_suspended && !self.sources.has_source(&context.peers, &request));
            self.start_write(context);
        }
        !self.is_ending || self.is_writing
    }

    /// Returns whether it has blocks or a deep fork's headers that are too light to be committed, so that its end would lose them.
    pub fn has_uncommittable_progress(&self, context: &Context) -> bool {
        (self.staged_tip != self.base || self.replacing_block.is_some())
            && self.staged_tip.work <= context.stored_work
    }

    /// Returns whether the store has obtained the blocks in another way, or has lost their parent in a reorg.
    fn is_obsolete(&self, context: &Context) -> bool {
        let (view, tip) = (&context.view, self.headers.validated_tip);
        match self.is_repair() {
            true => {
                !view.is_in_damaged_segment(self.goal.height)
                    || view.find_segment_last_hash(self.goal.height) != Some(self.goal.hash)
            }
            false => {
                (tip != self.base && contains_block(view, tip.height, tip.hash))
                    || is_replaced(view, self.base.height, self.base.hash)
            }
        }
    }

    /// Continues towards a source's tip when the goal is reached or unavailable. A repair splits what no source has in full.
    fn plan_ranges(&mut self, context: &Context) {
        let (peers, needed) = (&context.peers, self.find_needed_headers());
        if self.is_repair() {
            let is_refused = |request: &PeerRequest| {
                self.sources.list_candidates(peers, request).next().is_none()
                    && self.sources.members.keys().any(|id| !self.sources.can_answer(peers, *id, request))
            };
            if needed.as_ref().is_some_and(is_refused) {
                self.headers.split_next_range();
            }
            return;
        }
        if self.search.is_some() || self.deferral.is_some() {
            return;
        }
        let is_reached =
            self.headers.count_ranges() == 0 && self.headers.get_planned_height() >= self.goal.height;
        if is_reached || needed.is_some_and(|request| !self.sources.has_source(peers, &request)) {
            let tip = self.headers.validated_tip;
            let sources = self.sources.members.iter().filter(|(_, source)| !source.has_refused());
            let claims = sources.map(|(id, _)| (peers[id].is_outbound, peers[id].announcement.tip, *id));
            let claims = claims.filter(|(_, claim, _)| {
                claim.height > tip.height && claim.work > tip.work.max(context.stored_work)
            });
            if let Some((_, claim, id)) =
                claims.max_by_key(|(is_outbound, claim, _)| (*is_outbound, claim.work))
            {
                self.headers.discard_plan();
                (self.goal, self.sources.leader_id) = (claim, Some(id));
            }
        }
        let height = self.headers.get_planned_height();
        if (height + 1..=height + BATCH_LENGTH).contains(&self.goal.height) {
            let leader = self
                .sources
                .leader_id
                .and_then(|id| peers.get(&id))
                .filter(|leader| leader.announcement.tip == self.goal);
            let batch = leader.and_then(|leader| slice_announcement(&leader.announcement, height));
            let batch = batch.map(|batch| PendingBatch::new(batch, self.sources.leader_id));
            // Without a hash, the range needs no further round trip, and a leader can serve it after a reorg.
            self.headers.push_range(self.goal.height, None, batch);
        }
    }

    /// Returns true if the headers were so few that they are already validated.
    fn start_validation(&mut self, context: &mut Context) -> bool {
        let block_limit = (self.memory_limit as usize / size_of::<Block>()).max(1);
        let batch_count =
            block_limit.saturating_sub(self.blocks.count_blocks()).div_ceil(BATCH_LENGTH as usize);
        let batches =
            Vec::from_iter(self.headers.list_ready_batches().take(batch_count.min(VALIDATION_LENGTH)));
        let header_count: usize = batches.iter().map(|pending| pending.batch.headers.len()).sum();
        if header_count == 0 {
            return false;
        }
        let latest_timestamp = if self.is_repair() { u64::MAX } else { context.latest_timestamp };
        let job = ValidationJob { state: self.headers.state.clone(), batches, latest_timestamp };
        self.is_validating = header_count > MAXIMUM_RECENT_COUNT;
        if self.is_validating {
            let is_outbound = self.is_repair() || self.sources.has_outbound_member(&context.peers);
            context.actions.push(Action::Validate { download_id: self.id, job: Box::new(job), is_outbound });
        } else {
            self.record_validation(context, job.validate_batches());
        }
        !self.is_validating
    }

    pub fn record_validation(&mut self, context: &mut Context, results: Vec<ValidationResult>) {
        self.is_validating = false;
        for result in results {
            let (range, pending) = self.headers.take_next_batch();
            let validated = match (result, pending.source_id) {
                (Ok(validated), _) => validated,
                (Err(_), None) => return self.is_ending = true,
                (Err(error), Some(source_id)) => {
                    self.record_refusal(context, source_id, &PeerRequest::Headers(range));
                    // Parts of the range would not connect either.
                    if self.is_repair() {
                        self.remove_source(&context.peers, source_id);
                    }
                    return error.into_iter().for_each(|error| context.ban_peer(source_id, error));
                }
            };
            let (last_hash, source_id) = (pending.batch.last_hash, pending.source_id);
            let deferral =
                validated.deferred_timestamp.map(|timestamp| Deferral { timestamp, last_hash, source_id });
            let last_block = validated.blocks.last().map(|block| block.connected.record.to_reference());
            let (is_proof, held_byte_limit) = match self.is_repair() {
                true => (last_hash == self.goal.hash, u64::MAX),
                false => (
                    last_block.is_some_and(|block| block.work >= context.get_required_work()),
                    self.memory_limit,
                ),
            };
            if let Some(last_block) = last_block.filter(|_| !self.is_repair()) {
                self.report_headers(context, &validated.blocks, last_block);
            }
            let parent = (range.parent_height, self.headers.state.tip().hash);
            if let Some(mut blocks) =
                self.headers.record_validation(pending, validated, is_proof, held_byte_limit)
            {
                self.skip_stored_blocks(context, &mut blocks);
                self.share_headers(context, parent, &blocks);
                let stored_bodies = self.stored_bodies.as_deref().unwrap_or_default();
                self.blocks.push_blocks(blocks, |record| {
                    stored_bodies.binary_search(&(record.header.height, record.payload_root)).is_ok()
                });
            }
            if deferral.is_some() {
                self.deferral = deferral;
                return self.headers.discard_plan();
            }
            // The validation has returned to the held ranges.
            if self.headers.state.tip().hash != last_hash {
                return;
            }
        }
    }

    /// `blocks` are released. They follow `parent`, a height and a hash, unless their stored ones were skipped.
    fn share_headers(&self, context: &mut Context, parent: (u64, Hash), blocks: &[Block]) {
        let Some(last_block) = blocks.last().filter(|_| !self.is_repair()) else { return };
        context.actions.push(Action::ShareHeaders(ReleasedHeaders {
            download_id: self.id,
            parent: parent.max((self.base.height, self.base.hash)),
            headers: blocks.iter().map(|block| block.connected.record.to_compact_header()).collect(),
            last_block: last_block.connected.record.to_reference(),
            base: self.base,
            proven_work: self.headers.proven_tip.work,
        }));
    }

    /// A false fork point must not make the sources send the bodies of stored blocks.
    fn skip_stored_blocks(&mut self, context: &Context, blocks: &mut Vec<Block>) {
        if self.is_repair() || self.staged_tip != self.base || self.blocks.count_blocks() > 0 {
            return;
        }
        let mut records = blocks.iter().map(|block| &block.connected.record);
        if let Some(index) =
            records.rposition(|record| contains_block(&context.view, record.header.height, record.hash))
        {
            self.base = blocks[index].connected.record.to_reference();
            self.staged_tip = self.base;
            blocks.drain(..=index);
        }
    }

    /// Tells the readiness that `blocks` are valid, and bans the sources that claim more work for the last one.
    fn report_headers(&mut self, context: &mut Context, blocks: &[Block], last_block: BlockReference) {
        for id in self.sources.members.keys() {
            context.check_claim(*id, last_block);
        }
        // The fork point does not show whether a stable block is replaced, because a peer chooses it.
        let stable_height = context.view.consensus().get_stable_height(context.view.tip_height());
        let stable_blocks =
            &blocks[..blocks.partition_point(|block| block.connected.record.header.height <= stable_height)];
        self.replacing_block =
            stable_blocks.last().map(|block| block.connected.record.to_reference()).or(self.replacing_block);
        let is_stored = |block: &BlockReference| contains_block(&context.view, block.height, block.hash);
        if self.first_new_block.is_none_or(|block| is_stored(&block)) {
            let get_reference = |block: &Block| block.connected.record.to_reference();
            self.first_new_block = blocks
                .get(blocks.partition_point(|block| is_stored(&get_reference(block))))
                .map(get_reference);
        }
        let tip = std::cmp::max_by_key(self.headers.validated_tip, last_block, |block| block.work);
        let (chain, is_outbound) =
            (self.build_proven_chain(context, tip), self.sources.has_outbound_member(&context.peers));
        context.actions.push(Action::Report(ChainEvent::HeadersValidated { chain, is_outbound }));
    }

    fn build_proven_chain(&mut self, context: &Context, tip: BlockReference) -> ProvenChain {
        let view = &context.view;
        self.replacing_block.take_if(|block| contains_block(view, block.height, block.hash));
        let chain = ProvenChain::from_fork(view, tip, self.first_new_block);
        ProvenChain { replacing_block: self.replacing_block.or(chain.replacing_block), ..chain }
    }

    /// Returns when the staged blocks must be committed, although more follow.
    pub fn get_commit_time(&self, context: &Context) -> Option<Instant> {
        let is_long = self.staged_tip.height - self.base.height > context.view.consensus().suffix_length();
        (is_long && !self.is_writing && !self.is_repair() && self.staged_tip.work > context.stored_work)
            .then_some(self.commit_time + COMMIT_INTERVAL)
    }

    fn choose_commit(&self, context: &Context) -> Option<Commit> {
        let (tip, stored_work) = (self.staged_tip, context.stored_work);
        if tip == self.base || self.is_repair() || tip.work <= stored_work {
            return (tip != self.base && self.is_repair() && tip.hash == self.goal.hash)
                .then_some(Commit::Final);
        }
        // No source can delay the chain of another by claiming that more blocks follow.
        let mut claims = self.sources.members.keys().map(|id| context.peers[id].announcement.tip.work);
        let is_due = claims.any(|work| stored_work < work && work <= tip.work)
            || tip.height - self.base.height >= COMMIT_BLOCK_COUNT
            || self.get_commit_time(context).is_some_and(|time| time <= context.now);
        if self.is_ending || tip.height >= self.goal.height {
            Some(Commit::Final)
        } else {
            is_due.then_some(Commit::Intermediate)
        }
    }

    fn start_write(&mut self, context: &mut Context) {
        if self.is_writing {
            return;
        }
        let (mut chunks, is_unproven) =
            (Vec::new(), !self.is_repair() && self.headers.proven_tip.work < context.limits.minimum_work);
        let is_outbound = self.sources.has_outbound_member(&context.peers);
        let segment_count = (self.staged_tip.height - self.base.height) / COMMIT_BLOCK_COUNT + 1;
        while !self.is_ending
            && chunks.len() < WRITE_LENGTH
            && let Some(blocks) =
                self.blocks.take_complete_blocks(self.base.height + segment_count * COMMIT_BLOCK_COUNT)
        {
            let tip = blocks[blocks.len() - 1].connected.record.to_reference();
            let count_bytes = |counts_empty_blocks: bool| -> u64 {
                let blocks =
                    blocks.iter().filter(|block| counts_empty_blocks || !block.transactions.is_empty());
                blocks.map(|block| block.estimate_size() as u64).sum()
            };
            if is_unproven {
                if context.unproven_byte_count >= context.limits.unproven_payload_limit {
                    self.is_ending = true;
                    break;
                }
                // An outbound peer's heavier blocks are about to become the one stored chain, whose length the
                // difficulty rule bounds. Counting its empty blocks would double the time of a catch-up.
                context.unproven_byte_count += count_bytes(!is_outbound || tip.work <= context.stored_work);
            }
            (self.staged_tip, self.staged_byte_count) = (tip, self.staged_byte_count + count_bytes(true));
            chunks.push(blocks);
        }
        if !chunks.is_empty() && !self.is_repair() {
            let chain = self.build_proven_chain(context, self.headers.validated_tip);
            context
                .actions
                .push(Action::Report(ChainEvent::BlocksReceived { chain, work: self.staged_tip.work }));
        }
        let commit = self.choose_commit(context);
        self.is_writing = !chunks.is_empty() || commit.is_some();
        if self.is_writing {
            let job = WriteJob { base: self.base, chunks, commit, is_repair: self.is_repair() };
            context.actions.push(Action::Write { download_id: self.id, job });
        }
    }

    /// Records the end of a write job, which has made the staged blocks part of the store if `is_committed`.
    pub fn record_write(&mut self, is_committed: bool, now: Instant) {
        self.is_writing = false;
        if is_committed {
            (self.base, self.staged_byte_count, self.commit_time) = (self.staged_tip, 0, now);
        }
    }

    /// Ends the download without a commit.
    pub fn discard_staged_blocks(&mut self) {
        (self.staged_tip, self.staged_byte_count, self.is_ending) = (self.base, 0, true);
    }
}

impl Context {
    /// Bans the peer if it claims more work for `block` than that has.
    pub(super) fn check_claim(&mut self, peer_id: PeerId, block: BlockReference) {
        let claim = self.peers[&peer_id].announcement.tip;
        if claim.hash == block.hash && claim.work > block.work {
            self.ban_peer(peer_id, Violation::InflatedClaim { claimed_work: claim.work, work: block.work });
        }
    }
}
