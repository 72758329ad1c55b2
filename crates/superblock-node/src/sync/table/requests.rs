//! Sends the requests of one download, and takes their responses.

use superblock_chain::{ChainView, payload::check_payload};
use tokio::time::Instant;

use super::{
    Context, PeerId, Peers, RequestTag,
    blocks::count_body_bytes,
    download::Download,
    headers::BATCH_LENGTH,
    sources::{RESPONSE_LIMIT, SentRequest},
};
use crate::{
    peer::protocol::{MAXIMUM_HASH_COUNT, PeerRequest, PeerResponse},
    sync::validate::PendingBatch,
};

/// The batches of a lane, whose summary adds about 2% to their bytes.
const LANE_LENGTH: u64 = 6;
/// While so many requests for bodies are in flight, a further one waits until it can fill a response.
const PARTIAL_REQUEST_COUNT: usize = 6;

/// Asks a peer with the marker for the state before each range that begins a lane.
fn add_summary(request: PeerRequest, has_marker: bool) -> PeerRequest {
    let get_lane = |height: u64| height / (LANE_LENGTH * BATCH_LENGTH);
    match request {
        PeerRequest::Headers(range)
            if has_marker && get_lane(range.parent_height) < get_lane(range.last_height) =>
        {
            PeerRequest::SummarizedHeaders(range)
        }
        request => request,
    }
}

impl Download {
    /// Returns the requests that are needed and not awaited, the most urgent first.
    fn list_open_requests(&self, context: &Context) -> impl Iterator<Item = PeerRequest> + use<> {
        let is_for_bodies = |sent: &&SentRequest| matches!(sent.request, PeerRequest::Bodies(_));
        let body_request_count = self.sources.list_awaited_requests().filter(is_for_bodies).count();
        let bodies = self.blocks.list_unrequested_bodies(body_request_count >= PARTIAL_REQUEST_COUNT);
        let byte_count = self.blocks.body_byte_count + (body_request_count as u64 + 1) * RESPONSE_LIMIT;
        let needs_bodies = bodies
            .first()
            .is_some_and(|(height, _)| byte_count <= self.memory_limit || self.blocks.is_blocked_by(*height));
        let range_count = (self.memory_limit / RESPONSE_LIMIT).max(2) as usize;
        let heights = if self.headers.count_ranges() < 2 * range_count {
            self.list_needed_heights()
        } else {
            Vec::new()
        };
        let hashes = (!heights.is_empty()).then_some(PeerRequest::Hashes(heights));
        let hashes = hashes
            .filter(|request| self.sources.list_awaited_requests().all(|sent| sent.request != *request));
        let headers = self.headers.find_unrequested_range(range_count).map(PeerRequest::Headers);
        // The hashes must arrive before the planned ranges run out, unless those are too few to fill the window.
        let (early_hashes, late_hashes) =
            if self.pacer.window > RESPONSE_LIMIT { (hashes, None) } else { (None, hashes) };
        let mut requests =
            [needs_bodies.then_some(PeerRequest::Bodies(bodies)), early_hashes, headers, late_hashes];
        // Until a fork is committed, only its headers stop miners. So they precede the bodies, up to a lead of one batch.
        if !self.is_repair()
            && self.has_uncommittable_progress(context)
            && self.headers.validated_tip.height <= context.view.tip_height() + BATCH_LENGTH
        {
            requests.rotate_left(1);
        }
        requests.into_iter().flatten()
    }

    /// Abandons all requests after a stall, or those of a much slower source, and fills the window.
    pub fn send_requests(&mut self, context: &mut Context) {
        if self.get_stall_time(context).is_some_and(|time| time <= context.now) {
            self.pacer.record_stall(context.now);
            while let Some(&SentRequest { peer_id, time, .. }) =
                { self.sources.list_awaited_requests().next() }
            {
                self.sources.record_wasted_time(&context.peers, peer_id, context.now - time);
                self.abandon_requests(peer_id);
            }
        }
        if let Some((_, peer_id)) = self.plan_probe(context).filter(|(time, _)| *time <= context.now) {
            // The short response updates the peer's round trip.
            let [_, index] = [1, MAXIMUM_HASH_COUNT].map(|count| {
                context.send_request(peer_id, Some(self.id), PeerRequest::Hashes(vec![0; count]))
            });
            self.pacer.record_probe(index, context.now);
            context.get_peer_mut(peer_id).failed_probe_count += 1;
        }
        self.fill_window(context);
        if let Some(&SentRequest { peer_id, time, .. }) =
            self.sources.find_overtaken_request(&context.peers, context.now)
        {
            self.sources.record_wasted_time(&context.peers, peer_id, context.now - time);
            self.abandon_requests(peer_id);
            self.fill_window(context);
        }
    }

    fn fill_window(&mut self, context: &mut Context) {
        while !self.is_ending {
            let choose_source = |request| {
                let byte_count = match &request {
                    PeerRequest::Bodies(bodies) => self.blocks.estimate_response_bytes(bodies.len()),
                    PeerRequest::Headers(range) => {
                        (range.last_height - range.parent_height) * self.headers.header_byte_count
                    }
                    _ => 1,
                };
                Some((
                    self.sources.choose_source(&context.peers, &request, byte_count, context.now)?,
                    request,
                    byte_count,
                ))
            };
            let Some((peer_id, request, expected_byte_count)) =
                self.list_open_requests(context).find_map(choose_source)
            else {
                return;
            };
            let awaited_byte_count: u64 =
                self.sources.list_awaited_requests().map(|sent| sent.expected_byte_count).sum();
            if awaited_byte_count > 0 && awaited_byte_count + expected_byte_count > self.pacer.window {
                return;
            }
            self.pacer.record_request(
                awaited_byte_count == 0,
                context.peers[&peer_id].is_outbound,
                context.now,
            );
            self.set_requested(&request, true);
            let wire_request = add_summary(request.clone(), context.peers[&peer_id].has_marker);
            let index = context.send_request(peer_id, Some(self.id), wire_request);
            let (time, initial_byte_count) = (context.now, self.pacer.received_byte_count);
            self.sources.requests.push(SentRequest {
                index,
                peer_id,
                request,
                time,
                initial_byte_count,
                expected_byte_count,
                is_abandoned: false,
            });
        }
    }

    /// Returns when the download stalls unless more bytes arrive, if it has several sources.
    pub fn get_stall_time(&self, context: &Context) -> Option<Instant> {
        let latency =
            self.sources.list_awaited_requests().map(|sent| context.peers[&sent.peer_id].latency).min()?;
        (self.sources.members.len() > 1).then(|| self.pacer.get_stall_time(latency, &context.minimum_rate))
    }

    /// Returns the time of the next probe, and the idle outbound source for it, while an outbound one owes bodies. Sources that
    /// have failed fewer probes come first, because the nearest may collude with the slow one.
    pub fn plan_probe(&self, context: &Context) -> Option<(Instant, PeerId)> {
        let is_suspect = |sent: &&SentRequest| {
            matches!(sent.request, PeerRequest::Bodies(_)) && context.peers[&sent.peer_id].is_outbound
        };
        let request_time = self.sources.list_awaited_requests().find(is_suspect)?.time;
        let time = self.pacer.get_probe_time(request_time, &context.minimum_rate)?;
        let is_idle = |id: &&PeerId| context.peers[id].is_outbound && context.peers[id].pending_weight == 0;
        let peer_id = self
            .sources
            .members
            .keys()
            .filter(is_idle)
            .min_by_key(|id| (context.peers[id].failed_probe_count, context.peers[id].round_trip))?;
        Some((time, *peer_id))
    }

    fn set_requested(&mut self, request: &PeerRequest, is_requested: bool) {
        match request {
            PeerRequest::Bodies(bodies) => self.blocks.set_requested(bodies, is_requested),
            PeerRequest::Headers(range) => self.headers.set_requested(*range, is_requested),
            _ => {}
        }
    }

    /// Lets other sources answer what is awaited from the peer.
    fn abandon_requests(&mut self, peer_id: PeerId) {
        let mut requests = std::mem::take(&mut self.sources.requests);
        for sent in requests.iter_mut().filter(|sent| sent.peer_id == peer_id && !sent.is_abandoned) {
            sent.is_abandoned = true;
            self.set_requested(&sent.request, false);
        }
        self.sources.requests = requests;
    }

    /// Returns whether the peer has refused a request.
    pub fn remove_source(&mut self, peers: &Peers, peer_id: PeerId) -> bool {
        self.abandon_requests(peer_id);
        let (source, sources) = (self.sources.members.remove(&peer_id), &mut self.sources);
        if sources.leader_id == Some(peer_id) {
            sources.leader_id = sources.members.keys().copied().min_by_key(|id| !peers[id].is_outbound);
        }
        source.is_some_and(|source| source.has_refused())
    }

    pub fn record_refusal(&mut self, context: &mut Context, peer_id: PeerId, request: &PeerRequest) {
        self.sources.record_refusal(peer_id, request);
        if let Some(peer) = context.peers.get_mut(&peer_id).filter(|peer| peer.download_id == Some(self.id)) {
            peer.assignment_time = context.now;
        }
    }

    pub fn record_response(&mut self, context: &mut Context, tag: RequestTag, response: PeerResponse) {
        let index = tag.index;
        if let (Some(peer), PeerResponse::Hashes(_)) = (context.peers.get_mut(&tag.peer_id), &response)
            && self.pacer.record_probe_response(
                index,
                peer.round_trip,
                &mut context.minimum_rate,
                context.now,
            )
        {
            peer.failed_probe_count = 0;
        }
        let Some(sent) = self.sources.requests.extract_if(.., |sent| sent.index == index).next() else {
            return;
        };
        let (peer_id, duration) = (sent.peer_id, context.now - sent.time);
        if !sent.is_abandoned {
            self.set_requested(&sent.request, false);
        }
        let (response, summary) = match response {
            PeerResponse::SummarizedHeaders(batch, summary) => (PeerResponse::Headers(batch), Some(summary)),
            response => (response, None),
        };
        let byte_count = self.pacer.received_byte_count - sent.initial_byte_count;
        if matches!(response, PeerResponse::Headers(_) | PeerResponse::Bodies(_)) {
            self.pacer.record_sample(byte_count, duration, &mut context.minimum_rate, context.now);
        }
        let is_useful = match (&sent.request, response) {
            (PeerRequest::Hashes(heights), PeerResponse::Hashes(hashes)) => {
                let is_needed = *heights == self.list_needed_heights();
                match &mut self.search {
                    _ if !is_needed => {}
                    Some(search) => search.record_hashes(&context.view, hashes),
                    None => heights
                        .iter()
                        .zip(hashes)
                        .for_each(|(height, hash)| self.headers.push_range(*height, Some(hash), None)),
                }
                is_needed
            }
            (PeerRequest::Headers(range), PeerResponse::Headers(batch)) => {
                self.sources.record_transfer(&context.peers, &sent, sent.expected_byte_count, context.now);
                self.headers
                    .insert_batch(*range, PendingBatch { summary, ..PendingBatch::new(batch, Some(peer_id)) })
            }
            (PeerRequest::Bodies(request), PeerResponse::Bodies(bodies)) => {
                if let Err(error) =
                    bodies.iter().zip(request).try_for_each(|(body, (_, root))| check_payload(body, *root))
                {
                    return context.ban_peer(peer_id, error.into());
                }
                let byte_count: u64 = bodies.iter().map(|body| count_body_bytes(body)).sum();
                self.sources.record_transfer(&context.peers, &sent, byte_count, context.now);
                if bodies.len() < request.len() && byte_count < RESPONSE_LIMIT / 2 {
                    self.sources.record_wasted_time(&context.peers, peer_id, duration);
                }
                self.blocks.insert_bodies(request, bodies, 2 * self.memory_limit)
            }
            _ => {
                self.sources.record_wasted_time(&context.peers, peer_id, duration);
                return self.record_refusal(context, peer_id, &sent.request);
            }
        };
        if is_useful {
            self.pacer.record_useful_response(context.now);
        }
    }
}
