//! Downloads one peer's chain from several peers.
//!
//! The *leader*, whose claim is followed, names the last hash of each batch. Any outbound peer may
//! then serve that batch, or a body, which the header identifies. A slow request is hedged.
//! So may the inbound peers whose attempts defer to this download.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use superblock_chain::{
    BlockRecord, BlockReference, ChainState, ChainView, ConnectedBlock, Hash, Transaction, ValidationError,
    Work, payload,
};
use superblock_store::Block;
use tokio::time::sleep;

use super::{
    SyncContext, SyncError,
    active_downloads::Registration,
    header_window::HeaderWindow,
    saturation::measure_duration,
    sources::{Delivery, Sources},
    validate::{ValidatedBatch, validate_batch},
};
use crate::{
    chain_service::contains_block,
    peer::{
        Peer, Violation,
        protocol::{
            HeaderBatch, HeaderRange, MAXIMUM_BATCH_LENGTH, MAXIMUM_HASH_COUNT, PeerRequest, PeerResponse,
        },
    },
    readiness::{ChainEvent, ProvenChain},
};

const BATCH_LENGTH: u64 = MAXIMUM_BATCH_LENGTH as u64;
/// After a slower response with bodies, or before the first, only the next bodies are requested.
/// Concurrent requests would delay those on a slow link.
const PREFETCH_DURATION_LIMIT: Duration = Duration::from_secs(2);
const PREFETCH_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One leader's chain.
pub(super) struct Download<'a> {
    context: &'a SyncContext,
    leader: &'a Arc<Peer>,
    registration: &'a Registration<'a>,
    sources: Sources<'a>,
    can_prefetch: AtomicBool,
    validation_time: Mutex<Duration>,
    /// The state after the last validated batch.
    last_state: Mutex<Option<ChainState>>,
    /// What the validated headers have shown.
    proven_chain: Mutex<Option<ProvenChain>>,
}

impl<'a> Download<'a> {
    pub fn new(context: &'a SyncContext, registration: &'a Registration<'a>) -> Self {
        Self {
            context,
            leader: &registration.status.leader,
            registration,
            sources: Sources::new(context, registration.status.clone()),
            can_prefetch: AtomicBool::new(false),
            validation_time: Mutex::default(),
            last_state: Mutex::default(),
            proven_chain: Mutex::default(),
        }
    }

    pub fn is_outbound(&self) -> bool {
        self.leader.is_outbound()
    }

    /// Tells the readiness that the headers of `blocks` are valid. The fork point does not show whether they replace a stable
    /// block, because the leader chooses it.
    pub fn report_headers(&self, blocks: &[ConnectedBlock]) {
        let Some(tip) = blocks.last().map(|block| block.record.to_reference()) else { return };
        let view = self.context.chain.store.view();
        let stable_height = view.consensus().get_stable_height(view.tip_height());
        let stable_block = blocks
            .iter()
            .map(|block| block.record.to_reference())
            .rfind(|block| block.height <= stable_height);
        let mut proven_chain = self.proven_chain.lock();
        // A second pass repeats headers below the proven ones.
        let chain = proven_chain.get_or_insert(ProvenChain { tip, replacing_block: None });
        chain.tip = std::cmp::max_by_key(chain.tip, tip, |block| block.work);
        if let Some(proven_tip) = &mut *self.leader.proven_tip.lock() {
            *proven_tip = chain.tip;
        }
        chain.replacing_block = stable_block
            .or(chain.replacing_block)
            .filter(|block| !contains_block(&view, block.height, block.hash));
        self.context
            .report_event(ChainEvent::HeadersValidated { chain: *chain, is_outbound: self.is_outbound() });
    }

    /// Tells the readiness that the leader's chain has arrived, with its bodies, up to the block with `work`.
    pub fn report_blocks(&self, work: Work) {
        let (view, mut proven_chain) = (self.context.chain.store.view(), self.proven_chain.lock());
        if let Some(chain) = &mut *proven_chain {
            chain.replacing_block.take_if(|block| contains_block(&view, block.height, block.hash));
            self.context.report_event(ChainEvent::BlocksReceived { chain: *chain, work });
        }
    }

    /// Returns the tip that the leader announces now.
    pub fn get_claim(&self) -> BlockReference {
        self.leader.announcement.borrow().tip
    }

    /// Returns the state after the block with `hash`, if that ends the last validated batch.
    pub fn take_state(&self, hash: Hash) -> Option<ChainState> {
        self.last_state.lock().take_if(|state| state.tip().hash == hash)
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
        let (window, mut range_count) = (Arc::new(HeaderWindow::new()), 0);
        let responses = self
            .stream_ranges(state.tip().header.height, last_height, checkpoints)
            .map_ok(move |range| {
                let (window, index) = (window.clone(), range_count);
                range_count += 1;
                async move {
                    let request_count = window.wait_for_slot(index).await;
                    let (source, batch, duration) = self.fetch_headers(range).await?;
                    window.record_response(&batch, request_count, duration);
                    Ok((range, (source, batch)))
                }
            })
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

    async fn fetch_headers(
        &self,
        range: HeaderRange,
    ) -> Result<(Arc<Peer>, HeaderBatch, Duration), SyncError> {
        let required_height = range.last_hash.map(|_| range.last_height);
        match self.sources.fetch_response(PeerRequest::Headers(range), required_height).await? {
            Delivery { source, response: PeerResponse::Headers(batch), duration } => {
                Ok((source, batch, duration))
            }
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
                let parent_state = state.clone();
                let latest_timestamp = self.context.get_latest_timestamp();
                let validate =
                    move || measure_duration(|| validate_batch(parent_state, &batch, latest_timestamp));
                let (result, duration) = self.context.run_for_peer(self.leader, validate).await;
                *self.validation_time.lock() += duration;
                match result {
                    Ok(result) => {
                        result
                            .1
                            .blocks
                            .last()
                            .inspect(|block| self.registration.record_block(block.record.to_reference()));
                        self.report_headers(&result.1.blocks);
                        *self.last_state.lock() = Some(result.0.clone());
                        return Ok(result);
                    }
                    Err(error) => self.penalize_source(&source, error)?,
                }
            } else if source.id == self.leader.id {
                return Err(SyncError::Undelivered);
            } else {
                self.sources.exclude_source(&source);
            }
            (source, batch, _) = self.fetch_headers(range).await?;
        }
    }

    /// Ends the attempt if `source` is the leader, and otherwise only its connection.
    fn penalize_source(&self, source: &Peer, error: ValidationError) -> Result<(), SyncError> {
        if source.id == self.leader.id {
            return Err(SyncError::Violation(error.into()));
        }
        self.sources.exclude_source(source);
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
        let mut bodies = self.fetch_bodies(records.collect()).await?.into_iter();
        let mut blocks = Vec::with_capacity(headers.len());
        while let Some(header) = headers.front() {
            let body =
                if header.record.payload_root == Hash::ZERO { Some(Vec::new()) } else { bodies.next() };
            let Some(transactions) = body else { break };
            blocks.extend(headers.pop_front().map(|connected| Block { connected, transactions }));
        }
        Ok(Some(blocks).filter(|blocks| !blocks.is_empty()))
    }

    /// Returns the verified bodies of a prefix of `records`, which is empty only if they are.
    async fn fetch_bodies(&self, records: Vec<&BlockRecord>) -> Result<Vec<Vec<Transaction>>, SyncError> {
        let Some(first_block) = records.first().map(|record| record.to_reference()) else {
            return Ok(Vec::new());
        };
        let awaited_block = self.registration.await_block(first_block);
        while !self.can_prefetch.load(Relaxed) && !awaited_block.is_lowest() {
            sleep(PREFETCH_POLL_INTERVAL).await;
        }
        loop {
            let request = PeerRequest::Bodies(
                records.iter().map(|record| (record.header.height, record.payload_root)).collect(),
            );
            let Delivery { source, response: PeerResponse::Bodies(bodies), duration } =
                self.sources.fetch_response(request, Some(first_block.height)).await?
            else {
                return Err(SyncError::Undelivered);
            };
            self.can_prefetch.store(duration < PREFETCH_DURATION_LIMIT, Relaxed);
            let byte_count: usize = bodies.iter().flatten().map(|transaction| transaction.0.len()).sum();
            if bodies.len() < records.len() && byte_count < payload::MAXIMUM_PAYLOAD_BYTES / 2 {
                self.sources.record_wasted_time(&source, duration);
            }
            match bodies
                .iter()
                .zip(&records)
                .try_for_each(|(body, record)| payload::check_payload(body, record.payload_root))
            {
                Ok(()) => return Ok(bodies),
                Err(error) => self.penalize_source(&source, error)?,
            }
        }
    }
}
