//! Proof data by datagram. It is unauthenticated, so bad or missing bytes only move the download to Noise.

use std::{ops::Range, time::Duration};

use superblock_proof::Update;
use superblock_verifier::{Needs, PeerIndex, ProofExtent, Query, TipIndex};
use superblock_wire::{
    datagram::{ByteRange, Chunk, DatagramRequest, MAXIMUM_UPDATE_LENGTH, STRIPE_LENGTH},
    decode,
    message::shorten_hash,
};

use super::{
    Endpoint, SyncMachine,
    datagrams::{Purpose, SentDatagram},
};

/// Bounds the bytes that bad updates can cost.
const DOWNLOAD_LIMIT: usize = 3;
/// The rounds of requests of one download, before any loss has been seen and after it.
const ATTEMPT_LIMITS: [u32; 2] = [3, 5];
/// The attempts whose source may lack the update, before any loss has been seen.
const REFUSAL_LIMIT: u32 = 2;
/// The bytes of a proof header, and of the rest of a returning client's update, for estimates.
const HEADER_LENGTH: f64 = 43.0;
const UPDATE_OVERHEAD: f64 = 1500.0;

/// The download of one tip's update.
#[derive(Debug)]
pub(super) struct Download {
    tip: TipIndex,
    rounded_height: u64,
    chunks: Vec<(PeerIndex, Chunk)>,
    /// Whether it takes the data that came with the claims, which any claimant can corrupt.
    uses_early_chunks: bool,
    attempt_count: u32,
    refusal_count: u32,
    /// The ranges that the current attempt has asked for.
    requested: Vec<Range<u32>>,
    next_attempt_at: Duration,
    /// Whether it sends no more requests. Chunks that were queued on a slow link can still complete it.
    has_ended: bool,
    is_complete: bool,
}

impl Download {
    /// Ends the current attempt, whose source has answered that it lacks the update.
    pub(super) fn expire_request(&mut self) {
        self.refusal_count += u32::from(!self.next_attempt_at.is_zero());
        self.next_attempt_at = Duration::ZERO;
    }

    /// Returns the ranges that are missing and not among `excluded`. The first chunk tells the update's length.
    fn list_gaps(&self, excluded: &[Range<u32>]) -> Vec<Range<u32>> {
        let length = self.chunks.first().map_or(MAXIMUM_UPDATE_LENGTH, |(_, chunk)| chunk.body_length);
        let mut ranges: Vec<_> = self
            .chunks
            .iter()
            .map(|(_, chunk)| (chunk.offset, chunk.offset + chunk.bytes.len() as u32))
            .collect();
        ranges.extend(excluded.iter().map(|range| (range.start, range.end)).chain([(length, length)]));
        ranges.sort_unstable();
        let mut covered = 0;
        let gaps = ranges.into_iter().map(|(start, end)| {
            let gap = covered..start.min(length);
            covered = covered.max(end);
            gap
        });
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    fn decode_update(&self) -> Option<Update> {
        let mut bytes = vec![0; self.chunks.first()?.1.body_length as usize];
        for (_, chunk) in &self.chunks {
            bytes
                .get_mut(chunk.offset as usize..)?
                .get_mut(..chunk.bytes.len())?
                .copy_from_slice(&chunk.bytes);
        }
        decode(&bytes).ok()
    }
}

impl SyncMachine {
    fn round_stored_height(&self) -> u64 {
        Update::round_height(self.evidence.consensus(), self.get_stored_height().unwrap_or(0))
    }

    /// Estimates the length of the update from the age of the stored tip, or of genesis.
    fn estimate_update_length(&self) -> u32 {
        let (consensus, stored) = (self.evidence.consensus(), self.evidence.stored());
        let known = stored.map_or(consensus.genesis().header, |stored| stored.proof.tip().header);
        let parameters = consensus.parameters();
        let block_count = self.start_unix_time.saturating_sub(known.timestamp) / parameters.block_interval;
        let known_count = known.height - self.round_stored_height() + u64::from(parameters.k);
        let (span, contiguous_count) =
            ((block_count + known_count + 1) as f64, f64::from(parameters.k + 2 * parameters.m));
        let header_count =
            span.min(contiguous_count) + f64::from(parameters.m) * (span / contiguous_count).max(1.0).log2();
        (stored.map_or(0.0, |_| UPDATE_OVERHEAD) + HEADER_LENGTH * header_count) as u32
    }

    /// Returns the part of the update that the claim of `peer` carries. Stripes cost padding and every
    /// node's time, so they are used only if they save the second round trip.
    pub(super) fn select_stripe(&self, peer: usize) -> Option<ByteRange> {
        let (offset, length) = (u32::try_from(peer).ok()? * STRIPE_LENGTH, self.estimate_update_length());
        (self.options.uses_stripes
            && offset < length
            && length.div_ceil(STRIPE_LENGTH) as usize <= self.options.peer_count
            && self.downloads.is_empty()
            && !self.pacer.is_active())
        .then(|| ByteRange { rounded_height: self.round_stored_height(), offset, length: STRIPE_LENGTH })
    }

    pub(super) fn accept_chunk(&mut self, sent: &SentDatagram, chunk: Chunk) {
        let chunks = match sent.purpose {
            Purpose::Download(index) => &mut self.downloads[index].chunks,
            Purpose::Claim { .. } | Purpose::LinkCheck => &mut self.early_chunks,
        };
        chunks.push((PeerIndex(sent.endpoint.peer), chunk));
    }

    /// Returns whether a download is under way that brings all or most of the proof of `tip`.
    pub(super) fn is_downloading(&self, tip: TipIndex) -> bool {
        self.downloads
            .last()
            .is_some_and(|download| !download.has_ended && self.evidence.is_settled(tip, download.tip))
    }

    /// Returns whether the first attempt of a download is under way.
    pub(super) fn is_download_imminent(&self) -> bool {
        self.downloads.last().is_some_and(|download| !download.has_ended && download.attempt_count <= 1)
    }

    /// Starts and continues downloads. Returns true if that added evidence.
    pub(super) fn advance_downloads(&mut self, needs: &Needs) -> bool {
        if self.downloads.last().is_none_or(|download| download.has_ended)
            && let Some(tip) = self.select_download_tip(needs)
        {
            let rounded_height =
                Update::round_height(self.evidence.consensus(), self.find_shared_height(tip));
            self.start_download(tip, rounded_height, rounded_height == self.round_stored_height());
        }
        let Some(download) = self.downloads.last_mut().filter(|download| !download.is_complete) else {
            return false;
        };
        let Download { tip, rounded_height, uses_early_chunks, .. } = *download;
        let is_from_claimant = |(peer, _): &mut (PeerIndex, Chunk)| {
            self.evidence.list_claims(tip).any(|heard| heard.peer == *peer)
        };
        download
            .chunks
            .extend(self.early_chunks.extract_if(.., |chunk| uses_early_chunks && is_from_claimant(chunk)));
        if !download.list_gaps(&[]).is_empty() {
            if !download.has_ended {
                self.request_gaps();
            }
            return false;
        }
        download.has_ended = true;
        let (update, peer) = (download.decode_update(), download.chunks[download.chunks.len() - 1].0);
        let has_one_source = download.chunks.iter().all(|(source, _)| *source == peer);
        let is_needed = |(other, query): (&TipIndex, &Query)| {
            query.proof == Some(ProofExtent::Whole) && self.evidence.is_settled(*other, tip)
        };
        let is_prefetched = !needs.queries.iter().any(is_needed);
        // A liar's long proof would leave too little of the budget for the honest one, so it waits for its screen.
        let (parameters, height) =
            (self.evidence.consensus().parameters(), self.evidence.get_tip(tip).block().height);
        let usual_count = parameters.m * (height.max(1).ilog2() + 2) + parameters.k;
        if is_prefetched && update.as_ref().is_some_and(|update| update.segment.header_count > usual_count) {
            return false;
        }
        download.is_complete = true;
        let is_accepted =
            update.is_some_and(|update| self.evidence.add_update(peer, tip, update, is_prefetched));
        if !is_accepted && !has_one_source && self.downloads.len() < DOWNLOAD_LIMIT {
            self.start_download(tip, rounded_height, false);
        }
        true
    }

    /// Returns a tip whose proof the rule needs. Before that, once the first claims are in, it returns the
    /// heaviest tip if a third of them are near it: a lone liar's proof must wait for its screen.
    fn select_download_tip(&mut self, needs: &Needs) -> Option<TipIndex> {
        if !self.has_datagram_answer || self.downloads.len() >= DOWNLOAD_LIMIT {
            return None;
        }
        let is_needed = |tip: &TipIndex| {
            needs.queries.get(tip).is_some_and(|query| query.proof == Some(ProofExtent::Whole))
        };
        let mut needed = self.evidence.rank_tips().into_iter().filter(is_needed);
        if let Some(tip) = needed.find(|tip| self.is_downloadable(*tip)) {
            return Some(tip);
        }
        if !self.downloads.is_empty()
            || (0..self.contacts.len().min(self.options.peer_count)).any(|peer| self.is_answer_imminent(peer))
        {
            return None;
        }
        let (leader, claims) = (*self.evidence.rank_tips().first()?, self.evidence.claims());
        let near_count = claims.iter().filter(|heard| self.evidence.is_settled(leader, heard.tip)).count();
        let is_stored = self
            .evidence
            .stored()
            .is_some_and(|stored| stored.proof.tip().hash == self.evidence.get_tip(leader).block().hash);
        (3 * near_count >= claims.len().max(self.options.peer_count.min(self.candidates.len()))
            && !is_stored
            && self.is_downloadable(leader))
        .then_some(leader)
    }

    fn is_downloadable(&self, tip: TipIndex) -> bool {
        let walk = self.evidence.get_tip(tip).walk();
        !walk.is_complete()
            && self.evidence.get_tip(tip).unanswered_points().is_empty()
            && walk.headers().len() as u64 <= self.evidence.consensus().suffix_length() + 1
            && self.downloads.iter().all(|download| download.tip != tip)
            && !self.is_streaming_proof()
    }

    fn start_download(&mut self, tip: TipIndex, rounded_height: u64, uses_early_chunks: bool) {
        let (chunks, next_attempt_at) = (Vec::new(), Duration::ZERO);
        self.downloads.push(Download {
            tip,
            rounded_height,
            chunks,
            uses_early_chunks,
            attempt_count: 0,
            refusal_count: 0,
            requested: Vec::new(),
            next_attempt_at,
            has_ended: false,
            is_complete: false,
        });
    }

    /// Returns the ranges that were requested with the claims, until their replies are late.
    fn list_imminent_ranges(&mut self) -> Vec<Range<u32>> {
        if self.downloads.len() > 1 || self.clock.has_reached(self.timing.get_retransmission_delay()) {
            return Vec::new();
        }
        let early = self.sent_datagrams.iter().filter(|sent| !matches!(sent.purpose, Purpose::Download(_)));
        early.filter_map(|sent| sent.range).map(|range| range.offset..range.offset + range.length).collect()
    }

    /// Asks the fastest claimant for the gaps, and after each timeout the next one.
    fn request_gaps(&mut self) {
        if self.pacer.is_congested() && self.evidence.has_open_window() {
            return;
        }
        let (index, mut excluded) = (self.downloads.len() - 1, self.list_imminent_ranges());
        let Download { tip, rounded_height, attempt_count, next_attempt_at, .. } = self.downloads[index];
        let is_new_attempt = self.clock.has_reached(next_attempt_at);
        excluded.extend(self.downloads[index].requested.iter().filter(|_| !is_new_attempt).cloned());
        let gaps = self.downloads[index].list_gaps(&excluded);
        if gaps.is_empty() {
            return;
        }
        let mut peers: Vec<_> = self.evidence.list_claims(tip).map(|heard| heard.peer.0).collect();
        if self.pacer.is_congested() {
            // The other claims may be seconds old, and their peers probably have the tip by now.
            peers.extend((0..self.contacts.len()).filter(|peer| !peers.contains(peer)).collect::<Vec<_>>());
        }
        let sources: Vec<_> = peers
            .into_iter()
            .filter_map(|peer| {
                self.contacts[peer].cookie.map(|(replica, cookie)| (Endpoint { peer, replica }, cookie))
            })
            .collect();
        let download = &mut self.downloads[index];
        let attempt_limit =
            ATTEMPT_LIMITS[usize::from(self.pacer.has_late_answer())].min(1 + sources.len() as u32);
        let is_refused = download.refusal_count >= REFUSAL_LIMIT && !self.pacer.has_late_answer();
        if sources.is_empty() || is_refused || (is_new_attempt && attempt_count >= attempt_limit) {
            download.has_ended = true;
            return;
        }
        if is_new_attempt {
            download.attempt_count += 1;
            download.requested.clear();
        }
        let attempt_index = download.attempt_count - 1;
        let (endpoint, cookie) = sources[(index + attempt_index as usize) % sources.len()];
        download.requested.extend_from_slice(&gaps);
        let factor = if self.pacer.is_congested() { 1 << attempt_index } else { 1 + attempt_index / 3 };
        download.next_attempt_at = self.clock.now() + self.timing.get_retransmission_delay() * factor;
        let tip = shorten_hash(&self.evidence.get_tip(tip).block().hash);
        for gap in gaps.into_iter().take(self.options.peer_count) {
            let range = ByteRange { rounded_height, offset: gap.start, length: gap.end - gap.start };
            self.send_datagram(endpoint, Purpose::Download(index), Some(range), |tag| {
                DatagramRequest::Data { tag, tip, range, cookie }
            });
        }
    }
}
