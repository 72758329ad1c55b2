//! Assigns each peer with a heavier chain to a download.
//!
//! A peer joins the oldest download that is on its chain, and otherwise founds one. As a source it cannot be kept from its
//! blocks. It leaves when the download has left its chain. After such failures it founds its own, so no other chain can detain it.

use std::time::Duration;

use superblock_chain::{ChainState, ChainView, Hash};
use tokio::time::Instant;

use super::{
    Context, DownloadId, PeerId, PeerState, Table, download::Download, fork::ForkSearch, sources::Sources,
};
use crate::{
    chain_service::contains_block,
    peer::{
        PeerError,
        protocol::{MAXIMUM_HASH_COUNT, PeerRequest},
    },
    sync::validate::{AnnouncedBranch, validate_announcement},
};

/// The time between two comparisons of a source's chain with the downloads.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// The consecutive failures to deliver a heavier chain after which a peer is disconnected.
const MAXIMUM_FAILURE_COUNT: u32 = 5;
/// The failures after which a peer joins no download. An outbound peer joins an inbound one's only without any.
const JOINING_FAILURE_COUNT: u32 = 3;
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
/// How often a deferred block is compared with the clock, which may step.
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl PeerState {
    /// Returns when the peer must be assigned next.
    pub(super) fn get_assignment_time(&self, context: &Context) -> Option<Instant> {
        let is_deferred =
            self.deferred_timestamp > context.latest_timestamp && self.announcement.tip == self.failed_claim;
        let is_backing_off = self.failed_claim.work > context.stored_work;
        let time = match is_deferred {
            true => context.now + DEFERRAL_POLL_INTERVAL,
            false if is_backing_off => self.assignment_time.max(self.retry_time),
            false => self.assignment_time,
        };
        (context.is_heavier(self) && self.comparison.is_none()).then_some(time)
    }

    fn can_join(&self, download: &Download) -> bool {
        let limit =
            if self.is_outbound && !download.has_outbound_founder { 1 } else { JOINING_FAILURE_COUNT };
        self.failure_count < limit && self.download_id.is_none_or(|id| download.id < id)
    }
}

impl Table {
    /// Assigns the peers that are due. The lowest tip comes first, because the peers above it can join its download.
    pub(super) fn assign_peers(&mut self) {
        let (context, mut due_peers, mut satisfied_ids) = (&self.context, Vec::new(), Vec::new());
        for (id, peer) in &context.peers {
            let tip = peer.announcement.tip;
            if peer.get_assignment_time(context).is_some_and(|time| time <= context.now) {
                due_peers.push((!peer.is_outbound, tip.height, *id));
            } else if peer.download_id.is_some()
                && !context.is_heavier(peer)
                && contains_block(&context.view, tip.height, tip.hash)
            {
                satisfied_ids.push(*id);
            }
        }
        satisfied_ids.into_iter().for_each(|id| self.release_peer(id, true));
        due_peers.sort_unstable();
        due_peers.into_iter().for_each(|(_, _, id)| self.assign_peer(id, None));
    }

    /// Returns whether `download` is on the chain of the peer, or `None` if only the peer knows.
    fn compare_chains(
        &self,
        peer_id: PeerId,
        branch: Option<&AnnouncedBranch>,
        download: &Download,
    ) -> Option<bool> {
        let (peers, position) = (&self.context.peers, download.get_position());
        let (peer, tip) = (&peers[&peer_id], peers[&peer_id].announcement.tip);
        let is_member = peer.download_id == Some(download.id);
        if download
            .find_needed_request()
            .is_some_and(|request| !download.sources.can_answer(peers, peer_id, &request))
        {
            return Some(false);
        }
        let is_validated =
            tip == download.headers.validated_tip || download.blocks.contains_block(tip.height, tip.hash);
        match branch {
            _ if is_validated => Some(true),
            Some(branch) => Some(branch.blocks.contains(&download.goal)),
            None if tip.height < position.height => Some(false),
            None if tip == position || (tip == download.goal && !is_member && peer.failure_count == 0) => {
                Some(true)
            }
            // Its responses show whether it has the chain.
            None => (is_member && download.sources.requests.iter().any(|sent| sent.peer_id == peer_id))
                .then_some(true),
        }
    }

    /// `matching_ids` are the downloads that a comparison has just found on the peer's chain.
    pub(super) fn assign_peer(&mut self, peer_id: PeerId, matching_ids: Option<Vec<DownloadId>>) {
        let context = &mut self.context;
        let peer = context.peers.get_mut(&peer_id).expect("the caller has found the peer");
        if matching_ids.is_none() {
            peer.assignment_time = context.now + COMPARISON_INTERVAL;
        }
        if peer.failed_claim.work <= context.stored_work {
            peer.failure_count = 0;
        }
        let branch = match validate_announcement(&context.view, &peer.announcement) {
            Ok(branch) => branch,
            Err(error) => return context.ban_peer(peer_id, error),
        };
        if let Some(AnnouncedBranch { fork_state, blocks }) = &branch {
            context.check_claim(peer_id, blocks.last().copied().unwrap_or(fork_state.tip().to_reference()));
        }
        let peer = &self.context.peers[&peer_id];
        if peer.close_reason.is_some() {
            return;
        }
        let (own_id, mut match_id, mut questions) = (peer.download_id, None, Vec::new());
        let is_open =
            |download: &&Download| !download.is_repair() && !download.is_ending && peer.can_join(download);
        for download in
            self.downloads.values().filter(|download| Some(download.id) == own_id || is_open(download))
        {
            let answer = matching_ids.as_ref().map(|ids| ids.contains(&download.id));
            match self.compare_chains(peer_id, branch.as_ref(), download).or(answer) {
                Some(true) => match_id = match_id.or(Some(download.id)),
                None if match_id.is_none() => questions.push((download.id, download.get_position())),
                _ => {}
            }
        }
        questions.truncate(MAXIMUM_HASH_COUNT);
        if !questions.is_empty() && (own_id.is_some() || match_id.is_none()) {
            let request = PeerRequest::Hashes(questions.iter().map(|(_, block)| block.height).collect());
            self.context.send_request(peer_id, None, request);
            let questions = questions.into_iter().map(|(id, block)| (id, block.hash));
            return self.context.get_peer_mut(peer_id).comparison =
                Some(Vec::<(_, Hash)>::from_iter(questions));
        }
        match (own_id, match_id) {
            (Some(own_id), Some(id)) if own_id == id => {}
            (Some(_), None) => self.release_peer(peer_id, branch.is_some()),
            (_, Some(id)) => self.join_download(peer_id, id),
            (None, None) => self.found_download(peer_id, branch),
        }
    }

    fn found_download(&mut self, peer_id: PeerId, branch: Option<AnnouncedBranch>) {
        let (id, context) = (self.context.take_id(), &self.context);
        let (peer, view) = (&context.peers[&peer_id], &context.view);
        let search =
            branch.is_none().then(|| ForkSearch::new(view.tip_height().min(peer.announcement.tip.height)));
        let state =
            branch.map_or_else(|| ChainState::new(view.consensus().clone()), |branch| branch.fork_state);
        let mut download =
            Download::new(id, state, peer.announcement.tip, Sources::new(Some(peer_id), false), context.now);
        (download.search, download.has_outbound_founder) = (search, peer.is_outbound);
        self.downloads.insert(id, download);
        self.join_download(peer_id, id);
    }

    fn join_download(&mut self, peer_id: PeerId, download_id: DownloadId) {
        self.leave_download(peer_id);
        let download = self.downloads.get_mut(&download_id).expect("the caller has found it");
        // An inbound peer could otherwise end the wait by joining and leaving.
        download.suspension_deadline.take_if(|_| self.context.peers[&peer_id].is_outbound);
        let (stored_work, sources) = (self.context.stored_work, &mut download.sources);
        let needs_leader = sources.leader_id.is_none() || !sources.has_outbound_member(&self.context.peers);
        let peer = self.context.get_peer_mut(peer_id);
        (peer.download_id, peer.initial_work) = (Some(download_id), stored_work);
        if needs_leader && peer.is_outbound {
            sources.leader_id = Some(peer_id);
        }
        sources.members.entry(peer_id).or_default();
    }

    /// Returns whether the peer has refused a request of its download.
    fn leave_download(&mut self, peer_id: PeerId) -> bool {
        let id = self.context.get_peer_mut(peer_id).download_id.take();
        id.and_then(|id| self.downloads.get_mut(&id))
            .is_some_and(|download| download.remove_source(&self.context.peers, peer_id))
    }

    /// Ends the peer's part in its download. If its chain is still heavier, and the stored one unchanged, that is a failure unless `is_excused`.
    pub(super) fn release_peer(&mut self, peer_id: PeerId, is_excused: bool) {
        let download =
            &self.downloads[&self.context.peers[&peer_id].download_id.expect("the peer has a download")];
        let (claim, retry_delay) = (self.context.peers[&peer_id].announcement.tip, download.retry_delay);
        let deferral = download
            .deferral
            .as_ref()
            .filter(|it| it.source_id == Some(peer_id) || it.last_hash == claim.hash);
        let deferred_timestamp = deferral.map_or(0, |deferral| deferral.timestamp);
        let (has_refused, now, stored_work) =
            (self.leave_download(peer_id), self.context.now, self.context.stored_work);
        let peer = self.context.get_peer_mut(peer_id);
        (peer.assignment_time, peer.deferred_timestamp) = (now, deferred_timestamp);
        let backoff = if let Some(delay) = retry_delay {
            delay
        } else if deferred_timestamp > 0 {
            peer.failure_count = 0;
            INITIAL_BACKOFF
        } else if claim.work > stored_work
            && (has_refused || (!is_excused && stored_work == peer.initial_work))
        {
            peer.failure_count += 1;
            INITIAL_BACKOFF * (1 << (peer.failure_count - 1))
        } else {
            return peer.failure_count *= u32::from(stored_work == peer.initial_work);
        };
        (peer.failed_claim, peer.retry_time) = (claim, now + backoff);
        if peer.failure_count >= MAXIMUM_FAILURE_COUNT {
            peer.close_reason.get_or_insert(PeerError::UnprovenClaim { attempt_count: peer.failure_count });
        }
    }
}
