//! The choice of the peer that is asked for each job, with hedging.

use superblock_proof::{MAXIMUM_ARGUMENT_HEADERS, OpeningRequest};
use superblock_wire::{
    Request, encode,
    message::{MAXIMUM_CLAIM_BYTES, MAXIMUM_MESSAGE_BYTES, SEGMENT_HEADER_LIMIT},
};

use super::{
    Action, SyncMachine,
    peer::{Job, Peer, PeerState, PendingRequest},
    tip::EXCERPT_BLOCK_COUNT,
};

/// A job with at most this many headers is cheap enough to be answered more than once.
const SMALL_JOB_HEADERS: usize = 16;
/// Further openings of a tip are queued while this many are unanswered.
const PIPELINED_OPENING_LIMIT: usize = 2;
/// The limit of a second proof request, when the first one ended too early for a merge.
const MERGE_RETRY_HEADERS: u16 = 2 * SEGMENT_HEADER_LIMIT as u16;
/// A peer's proof request with this index asks for all remaining headers.
pub(super) const LAST_PROOF_REQUEST_INDEX: usize = 2;

/// Covers an interlink of 129 entries, or a history path, with the other fields of its message.
const MAXIMUM_PATH_BYTES: usize = 4300;
const MAXIMUM_PROOF_HEADER_BYTES: usize = 80;

impl SyncMachine {
    /// Records that a response is due.
    pub(super) fn expect_response(&mut self, index: usize, job: Job, header_limit: usize) {
        let tip = self.peers[index].claim.map(|(tip, _)| &self.tips[tip]);
        let byte_limit = match (job, tip) {
            (Job::Claim, _) => MAXIMUM_CLAIM_BYTES,
            (Job::Opening(opening), Some(tip)) => tip
                .get_opening_request(opening)
                .map_or(0, |request| request.compute_byte_limit(&tip.header))
                .min(MAXIMUM_MESSAGE_BYTES),
            _ => MAXIMUM_PATH_BYTES + header_limit * MAXIMUM_PROOF_HEADER_BYTES,
        };
        let request = PendingRequest {
            job,
            sent_at: self.clock.now(),
            round_trip_count: self.round_trip_count + 1 + usize::from(self.peers[index].needs_stream),
            header_limit,
            byte_limit,
            position: tip.map_or(0, |tip| tip.walk.headers().len()),
        };
        self.peers[index].pending.push_back(request);
    }

    pub(super) fn find_largest_header_limit(&self) -> usize {
        self.peers
            .iter()
            .flat_map(|peer| &peer.pending)
            .map(|request| request.header_limit)
            .max()
            .unwrap_or(0)
    }

    /// Sends the openings and arguments that the disputes have queued, to prompt peers first.
    pub(super) fn dispatch_disputes(&mut self) {
        let mut tips = self.rank_live_tips();
        tips.sort_by_key(|tip| !self.has_prompt_claimant(*tip));
        for tip in tips {
            if self.is_batch_due(tip) {
                self.tips[tip].flush_openings();
            }
            for opening in self.tips[tip].list_unanswered_openings() {
                self.dispatch_opening(tip, opening);
            }
            self.dispatch_argument(tip);
        }
    }

    /// An argument only explains the result, so it is not worth a suspect peer's timeout.
    pub(super) fn dispatch_argument(&mut self, tip: usize) {
        let evidence = &self.tips[tip];
        if evidence.argument_height.is_some() && evidence.argument.is_none() && !self.is_suspect(tip) {
            self.dispatch_job(tip, Job::Argument);
        }
    }

    fn has_prompt_claimant(&self, tip: usize) -> bool {
        self.peers.iter().any(|peer| peer.is_claimant(tip) && !peer.was_late)
    }

    /// Returns whether a peer that claimed `tip` has been late or has given a wrong reply.
    pub(super) fn is_suspect(&self, tip: usize) -> bool {
        self.tips[tip].has_wrong_reply
            || self.peers.iter().any(|peer| peer.was_late && peer.claim.is_some_and(|claim| claim.0 == tip))
    }

    /// Each request has its own timeout, so few and full requests bound the time that a slow liar
    /// gets. A tip whose claimants are all late waits for what the prompt peers' answers will add.
    fn is_batch_due(&self, tip: usize) -> bool {
        let unanswered_count = self.tips[tip].list_unanswered_openings().len();
        if self.has_prompt_claimant(tip) {
            return unanswered_count < PIPELINED_OPENING_LIMIT;
        }
        let is_opening = |request: &PendingRequest| matches!(request.job, Job::Opening(_));
        unanswered_count == 0
            && !self.peers.iter().any(|peer| !peer.was_late && peer.pending.iter().any(is_opening))
    }

    /// Returns the number of claimants of `tip` that work on `job` and are on time, and late.
    fn count_workers(&self, tip: usize, job: Job) -> (usize, usize) {
        let claimants = self.peers.iter().filter(|peer| peer.is_claimant(tip));
        let requests = claimants.filter_map(|peer| peer.find_request(job));
        let late_count = requests.clone().filter(|request| self.is_late(request)).count();
        (requests.count() - late_count, late_count)
    }

    /// Returns whether a claimant of `tip` is working on `job` and is not late.
    pub(super) fn is_job_on_time(&self, tip: usize, job: Job) -> bool {
        self.count_workers(tip, job).0 > 0
    }

    /// After a failure, a small part of the request goes to all other claimants at once, so that
    /// liars neither fail one by one nor each send a large wrong response.
    fn dispatch_opening(&mut self, tip: usize, opening: usize) {
        let job = Job::Opening(opening);
        if !self.is_job_on_time(tip, job)
            && self.list_available_peers(tip, job).count() > 1
            && let Some(excerpt) = self.tips[tip].add_excerpt(opening)
        {
            self.dispatch_job(tip, Job::Opening(excerpt));
        }
        self.dispatch_job(tip, job);
    }

    fn list_available_peers(&self, tip: usize, job: Job) -> impl Iterator<Item = (usize, &Peer)> {
        let can_reconnect = self.reconnects_at_once();
        let is_available = move |peer: &Peer| {
            peer.is_claimant(tip)
                && !peer.is_awaited()
                && peer.find_request(job).is_none()
                && (can_reconnect || peer.state == PeerState::Connected)
        };
        self.peers.iter().enumerate().filter(move |(_, peer)| is_available(peer))
    }

    /// Unless a claimant of `tip` is answering `job` on time, asks one more, or as many more as are
    /// late. Once a claimant has failed, the cheapest jobs go to all others.
    pub(super) fn dispatch_job(&mut self, tip: usize, job: Job) {
        let header_limit = self.get_header_limit(tip, job);
        let asks_all = header_limit <= EXCERPT_BLOCK_COUNT && self.is_suspect(tip);
        let request_count = match self.count_workers(tip, job) {
            _ if asks_all => self.peers.len(),
            (0, late_count) => late_count.max(1),
            _ => 0,
        };
        for _ in 0..request_count {
            let available = self.list_available_peers(tip, job);
            let best = available.min_by_key(|(_, peer)| {
                (
                    peer.was_late,
                    peer.state == PeerState::Idle,
                    peer.proof_request_count,
                    peer.needs_stream,
                    peer.claim_rank,
                )
            });
            let Some((index, peer)) = best else { return };
            if peer.state == PeerState::Idle {
                if !asks_all && self.is_job_on_time(tip, Job::Claim) {
                    return;
                }
                self.connect_peer(index);
                continue;
            }
            let request = encode(&self.build_request(index, tip, job));
            self.actions.push_back(Action::Send { connection: self.get_connection(index), request });
            self.expect_response(index, job, header_limit);
        }
    }

    fn get_header_limit(&self, tip: usize, job: Job) -> usize {
        match job {
            Job::Claim => 1,
            Job::Proof | Job::Suffix => SEGMENT_HEADER_LIMIT,
            Job::Ancestry => 0,
            Job::Argument => MAXIMUM_ARGUMENT_HEADERS,
            Job::Opening(index) => {
                self.tips[tip].get_opening_request(index).map_or(0, OpeningRequest::count_blocks)
            }
        }
    }

    fn build_request(&mut self, index: usize, tip: usize, job: Job) -> Request {
        match job {
            Job::Claim => Request::Claim,
            Job::Proof => self.build_proof_request(index, tip),
            Job::Suffix => Request::Proof {
                after_height: 0,
                before_height: u64::MAX,
                header_limit: self.consensus.suffix_length() as u16 + 1,
            },
            Job::Ancestry => Request::Ancestry { stored_height: self.get_stored_height().unwrap_or(0) },
            Job::Argument => Request::Argument { after_height: self.tips[tip].argument_height.unwrap_or(0) },
            Job::Opening(opening) => Request::Opening(self.tips[tip].start_attempt(opening)),
        }
    }

    /// Asks first for the headers above the highest proof that the pool probably shares with this
    /// one. If the merge fails, after a deep reorg for example, it asks for more and then for all.
    fn build_proof_request(&mut self, index: usize, tip: usize) -> Request {
        let before_height =
            self.tips[tip].walk.headers().last().map_or(u64::MAX, |oldest| oldest.header.height);
        let get_shared_height =
            |height: u64| self.consensus.get_stable_height(height.min(self.tips[tip].header.height));
        let stored_height = self.get_stored_height().map(get_shared_height);
        let other_heights =
            (0..self.tips.len()).filter(|other| self.tips[*other].proof.is_some()).map(|other| {
                let search = self.find_fork_search(tip, other);
                search.map_or(get_shared_height(self.tips[other].header.height), |search| {
                    search.get_common_height()
                })
            });
        let shared_height = other_heights.chain(stored_height).max().unwrap_or(0);
        let request_index = &mut self.peers[index].proof_request_count;
        if shared_height == 0 {
            *request_index = LAST_PROOF_REQUEST_INDEX;
        }
        let (after_height, header_limit) = match (*request_index, stored_height) {
            (0, _) if shared_height < before_height - 1 => (shared_height, u16::MAX),
            (0 | 1, Some(height)) if height < shared_height.min(before_height - 1) => (height, u16::MAX),
            (0 | 1, _) => (0, MERGE_RETRY_HEADERS),
            _ => (0, u16::MAX),
        };
        Request::Proof { after_height, before_height, header_limit }
    }

    /// Disconnects peers whose next large response has become redundant, so that it is not
    /// downloaded twice. They keep their claims.
    pub(super) fn cancel_redundant_requests(&mut self, tip: usize) {
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let evidence = &self.tips[tip];
            let is_redundant = |request: &PendingRequest| match request.job {
                Job::Claim | Job::Suffix | Job::Ancestry => false,
                Job::Proof => evidence.walk.is_complete() || request.position < evidence.walk.headers().len(),
                Job::Argument => evidence.argument.is_some(),
                Job::Opening(opening) => {
                    request.header_limit > SMALL_JOB_HEADERS
                        && evidence.get_opening_request(opening).is_none()
                }
            };
            if peer.is_claimant(tip) && peer.pending.iter().any(is_redundant) {
                self.disconnect_peer(index, PeerState::Idle);
            }
        }
    }
}
