//! Downloads one peer's chain from several peers.
//!
//! The *leader*, whose claim is followed, names the last hash of each batch. Any outbound peer may
//! then serve that batch, or a body, which the header identifies. A slow request is hedged.
//! If the leader is inbound, so may the inbound peers that have proved the same chain.

use std::{
    collections::{HashSet, VecDeque},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use superblock_chain::{ChainState, ConnectedBlock, Hash, Transaction, ValidationError, Work, payload};
use superblock_store::Block;
use tokio::time::sleep;

use super::{
    SyncContext, SyncError,
    saturation::measure_duration,
    validate::{ValidatedBatch, validate_batch},
};
use crate::peer::{
    Peer, Violation,
    protocol::{
        HeaderBatch, HeaderRange, MAXIMUM_BATCH_LENGTH, MAXIMUM_HASH_COUNT, PeerRequest, PeerResponse,
    },
};

const BATCH_LENGTH: u64 = MAXIMUM_BATCH_LENGTH as u64;
const MINIMUM_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MAXIMUM_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// The sources of one leader's chain.
pub(super) struct Download<'a> {
    context: &'a SyncContext,
    leader: &'a Arc<Peer>,
    /// The ids of the peers that turned out not to have this chain, and whether they had proved it by then.
    /// A peer that proves the chain after its exclusion is a source again.
    excluded_ids: Mutex<HashSet<(u64, bool)>>,
    validation_time: Mutex<Duration>,
}

impl<'a> Download<'a> {
    pub fn new(context: &'a SyncContext, leader: &'a Arc<Peer>) -> Self {
        Self { context, leader, excluded_ids: Mutex::default(), validation_time: Mutex::default() }
    }

    pub fn is_outbound(&self) -> bool {
        self.leader.is_outbound()
    }

    /// Records that the leader's chain has arrived, with its bodies, up to the block with `work`.
    pub fn record_staged_work(&self, work: Work) {
        *self.leader.staged_work.lock() = work;
    }

    /// Returns the time spent validating headers since the last call.
    pub fn take_validation_time(&self) -> Duration {
        std::mem::take(&mut self.validation_time.lock())
    }

    /// Returns the number of batches in flight. Inbound peers are many, so each gets less memory.
    fn get_window(&self) -> usize {
        if self.leader.is_outbound() { 12 } else { 2 }
    }

    /// Returns the validated batches after the tip of `state` up to `last_height`. The first batches
    /// must end in `checkpoints`.
    pub fn stream_headers(
        &self,
        state: ChainState,
        last_height: u64,
        checkpoints: Vec<Hash>,
    ) -> impl Stream<Item = Result<ValidatedBatch, SyncError>> + Send + '_ {
        let responses = self
            .stream_ranges(state.tip().header.height, last_height, checkpoints)
            .map_ok(move |range| async move { Ok((range, self.fetch_headers(range).await?)) })
            .try_buffered(self.get_window());
        stream::try_unfold((Box::pin(responses), Some(state)), move |(mut responses, state)| async move {
            let Some(state) = state else { return Ok(None) };
            let Some((range, response)) = responses.try_next().await? else { return Ok(None) };
            let (state, batch) = self.validate_range(state, range, response).await?;
            let next_state = batch.deferred_timestamp.is_none().then_some(state);
            Ok(Some((batch, (responses, next_state))))
        })
    }

    /// Splits the heights into ranges and asks the leader for their last hashes, as they are needed.
    /// The last range gets no hash, so a short download costs no extra round trip.
    fn stream_ranges(
        &self,
        first_parent_height: u64,
        last_height: u64,
        checkpoints: Vec<Hash>,
    ) -> impl Stream<Item = Result<HeaderRange, SyncError>> + Send + '_ {
        let initial = (first_parent_height, VecDeque::from(checkpoints));
        stream::try_unfold(initial, move |(parent_height, mut hashes)| async move {
            if parent_height >= last_height {
                return Ok(None);
            }
            let end_height = last_height.min(parent_height + BATCH_LENGTH);
            if hashes.is_empty() && end_height < last_height {
                let heights =
                    (end_height..last_height).step_by(MAXIMUM_BATCH_LENGTH).take(MAXIMUM_HASH_COUNT);
                match self.leader.send_request(PeerRequest::Hashes(heights.collect())).await {
                    PeerResponse::Hashes(next_hashes) => hashes = next_hashes.into(),
                    _ => return Err(SyncError::Undelivered),
                }
            }
            let range = HeaderRange { parent_height, last_height: end_height, last_hash: hashes.pop_front() };
            Ok(Some((range, (end_height, hashes))))
        })
    }

    async fn fetch_headers(&self, range: HeaderRange) -> Result<(Arc<Peer>, HeaderBatch), SyncError> {
        let required_height = range.last_hash.map(|_| range.last_height);
        match self.fetch_response(PeerRequest::Headers(range), required_height).await? {
            (source, PeerResponse::Headers(batch)) => Ok((source, batch)),
            _ => Err(SyncError::Undelivered),
        }
    }

    /// Validates the response for `range`, and fetches it again while that of a peer other than the leader
    /// is unusable.
    async fn validate_range(
        &self,
        state: ChainState,
        range: HeaderRange,
        (mut source, mut batch): (Arc<Peer>, HeaderBatch),
    ) -> Result<(ChainState, ValidatedBatch), SyncError> {
        loop {
            if batch.parent_hash == state.tip().hash {
                let (parent_state, header_count) = (state.clone(), batch.headers.len());
                let latest_timestamp = self.context.get_latest_timestamp();
                let validate =
                    move || measure_duration(|| validate_batch(parent_state, &batch, latest_timestamp));
                let (result, duration) = self.context.run_for_peer(self.leader, validate).await;
                *self.validation_time.lock() += duration;
                match result {
                    Ok(result) => {
                        self.leader.record_validated_headers(header_count);
                        return Ok(result);
                    }
                    Err(error) => self.penalize_source(&source, error)?,
                }
            } else if source.id == self.leader.id {
                return Err(SyncError::Undelivered);
            } else {
                self.exclude_source(&source);
            }
            (source, batch) = self.fetch_headers(range).await?;
        }
    }

    fn exclude_source(&self, source: &Peer) {
        self.excluded_ids.lock().insert((source.id, self.shares_proven_tip(source)));
    }

    /// Returns whether the attempts to follow `peer` and the leader have proved the same header.
    fn shares_proven_tip(&self, peer: &Peer) -> bool {
        let proven_tip = *self.leader.proven_tip.lock();
        proven_tip.is_some() && proven_tip == *peer.proven_tip.lock()
    }

    /// Ends the attempt if `source` is the leader, and otherwise only its connection.
    fn penalize_source(&self, source: &Peer, error: ValidationError) -> Result<(), SyncError> {
        if source.id == self.leader.id {
            return Err(SyncError::Violation(error.into()));
        }
        self.exclude_source(source);
        source.close(Violation::from(error).into());
        Ok(())
    }

    /// Adds the bodies to `batches`. Each item holds at most one message's transactions.
    pub fn stream_blocks<'b>(
        &'b self,
        batches: impl Stream<Item = Result<ValidatedBatch, SyncError>> + Send + 'b,
    ) -> impl Stream<Item = Result<Vec<Block>, SyncError>> + Send + 'b {
        batches
            .map_ok(move |ValidatedBatch { blocks, deferred_timestamp }| async move {
                // The first bodies of several batches are fetched concurrently, the rest on demand.
                let mut remaining = VecDeque::from(blocks);
                let first_blocks = self.take_blocks(&mut remaining).await?;
                let later_blocks = stream::try_unfold(remaining, move |mut remaining| async move {
                    Ok(self.take_blocks(&mut remaining).await?.map(|blocks| (blocks, remaining)))
                });
                let deferral = deferred_timestamp.map(|timestamp| Err(SyncError::Deferred { timestamp }));
                Ok(stream::iter(first_blocks.map(Ok)).chain(later_blocks).chain(stream::iter(deferral)))
            })
            .try_buffered(self.get_window().div_ceil(2))
            .try_flatten()
    }

    /// Removes a non-empty prefix of `headers` and returns it with its transactions.
    async fn take_blocks(
        &self,
        headers: &mut VecDeque<ConnectedBlock>,
    ) -> Result<Option<Vec<Block>>, SyncError> {
        let records =
            headers.iter().map(|header| &header.record).filter(|record| record.payload_root != Hash::ZERO);
        let payloads: Vec<_> = records.map(|record| (record.header.height, record.payload_root)).collect();
        let mut bodies = self.fetch_bodies(payloads).await?.into_iter();
        let mut blocks = Vec::with_capacity(headers.len());
        while let Some(header) = headers.front() {
            let body =
                if header.record.payload_root == Hash::ZERO { Some(Vec::new()) } else { bodies.next() };
            let Some(transactions) = body else { break };
            blocks.extend(headers.pop_front().map(|connected| Block { connected, transactions }));
        }
        Ok(Some(blocks).filter(|blocks| !blocks.is_empty()))
    }

    /// Returns the verified bodies of a prefix of `payloads`, which is empty only if they are.
    async fn fetch_bodies(&self, payloads: Vec<(u64, Hash)>) -> Result<Vec<Vec<Transaction>>, SyncError> {
        let Some(&(first_height, _)) = payloads.first() else { return Ok(Vec::new()) };
        loop {
            let request = PeerRequest::Bodies(payloads.clone());
            let (source, PeerResponse::Bodies(bodies)) =
                self.fetch_response(request, Some(first_height)).await?
            else {
                return Err(SyncError::Undelivered);
            };
            match bodies
                .iter()
                .zip(&payloads)
                .try_for_each(|(body, (_, root))| payload::check_payload(body, *root))
            {
                Ok(()) => return Ok(bodies),
                Err(error) => self.penalize_source(&source, error)?,
            }
        }
    }

    /// Returns the first available response. Peers other than the leader are asked only if they
    /// announced at least `required_height`.
    async fn fetch_response(
        &self,
        request: PeerRequest,
        required_height: Option<u64>,
    ) -> Result<(Arc<Peer>, PeerResponse), SyncError> {
        let mut asked_ids = Vec::new();
        let mut responses = pin!(FuturesUnordered::new());
        loop {
            let mut hedge_delay = MAXIMUM_HEDGE_DELAY;
            if let Some(source) = self.choose_source(required_height, &asked_ids) {
                hedge_delay = (source.estimate_delay() * 3).clamp(MINIMUM_HEDGE_DELAY, MAXIMUM_HEDGE_DELAY);
                asked_ids.push(source.id);
                let request = request.clone();
                responses.push(async move { (source.send_request(request).await, source) });
            }
            tokio::select! {
                biased;
                next = responses.next() => match next.ok_or(SyncError::Undelivered)? {
                    (PeerResponse::Unavailable, source) => self.exclude_source(&source),
                    (response, source) => return Ok((source, response)),
                },
                () = sleep(hedge_delay) => {}
            }
        }
    }

    /// Returns the peer outside `asked_ids` that should answer soonest.
    fn choose_source(&self, required_height: Option<u64>, asked_ids: &[u64]) -> Option<Arc<Peer>> {
        let (peers, excluded_ids) = (self.context.chain.handle.list_connections(), self.excluded_ids.lock());
        let other_sources = peers.iter().filter(|peer| {
            let shares_proven_tip = self.shares_proven_tip(peer);
            (peer.is_outbound() || (shares_proven_tip && !self.is_outbound()))
                && !excluded_ids.contains(&(peer.id, shares_proven_tip))
                && required_height.is_some_and(|height| peer.announcement.borrow().tip.height >= height)
        });
        let sources =
            [self.leader].into_iter().chain(other_sources).filter(|peer| !asked_ids.contains(&peer.id));
        sources.min_by_key(|peer| peer.estimate_delay()).cloned()
    }
}
