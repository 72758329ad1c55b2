//! Downloads the unreadable blocks of one segment, from peers that may be damaged too.
//!
//! No body is requested and nothing is written until the headers end in the hash that the log records,
//! so a repair uses no more disk space than its segment. Any peer may be asked, whichever tip it
//! announces, because a damaged node announces less than it stores.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, future::join, stream};
use rand::seq::SliceRandom;
use superblock_chain::{ChainState, ChainView, CompactHeader, Hash, Transaction, payload::check_payload};
use superblock_store::{StoreError, StoreView};
use superblock_wire::PublicKey;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::{SyncContext, SyncError, validate::validate_batch};
use crate::{
    blocking::run_blocking,
    peer::{
        Peer, Violation,
        protocol::{HeaderRange, MAXIMUM_BATCH_LENGTH, PeerRequest, PeerResponse},
    },
};

/// The time for the headers of one attempt. It doubles whenever it runs out.
const INITIAL_HEADER_TIMEOUT: Duration = Duration::from_secs(10);
const MAXIMUM_HEADER_TIMEOUT: Duration = Duration::from_secs(320);
/// The time after which a source of bodies yields to the next.
const TURN_DURATION: Duration = Duration::from_secs(10);
/// Ever shorter requests approach a peer's first unreadable header.
const BATCH_LENGTHS: [usize; 3] = [MAXIMUM_BATCH_LENGTH, 32, 1];
const PENDING_REQUEST_COUNT: usize = 8;
const INBOUND_SOURCES_PER_TURN: usize = 4;

/// The turns that each outbound key has led. Inbound peers cost nothing, so they share the key `None`.
#[derive(Default)]
struct SourceRotation(HashMap<Option<PublicKey>, u32>);

impl SourceRotation {
    /// Returns the leader's turn count, and the peers to ask in order. Each key leads one turn before any
    /// leads another, and otherwise outbound peers come first.
    fn begin_turn(&mut self, context: &SyncContext) -> Result<(u32, Vec<Arc<Peer>>), SyncError> {
        let mut peers = context.chain.handle.list_connections();
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| !peer.is_outbound());
        peers.truncate(peers.partition_point(|peer| peer.is_outbound()) + INBOUND_SOURCES_PER_TURN);
        let leader_index = (0..peers.len()).min_by_key(|index| self.0.get(&peers[*index].get_key()));
        peers[..=leader_index.ok_or(SyncError::Undelivered)?].rotate_right(1);
        let turn_count = self.0.entry(peers[0].get_key()).or_default();
        *turn_count += 1;
        Ok((*turn_count, peers))
    }
}

/// The first headers of a segment, and the state after them.
struct HeaderPrefix {
    state: ChainState,
    /// Each with its hash.
    headers: Vec<(CompactHeader, Hash)>,
    last_height: u64,
}

impl HeaderPrefix {
    fn get_height(&self) -> u64 {
        self.state.tip().header.height
    }

    fn extend_from_view(mut self, view: &StoreView) -> Self {
        while self.get_height() < self.last_height
            && let Ok(record) = view.read_record(self.get_height() + 1)
            && self.state.connect_header(&record.to_compact_header(), Some(record.hash)).is_ok()
        {
            self.headers.push((record.to_compact_header(), record.hash));
        }
        self
    }

    /// Adds the headers of `peer` up to `last_height` or the first that it lacks. Returns whether it added any.
    async fn extend_from_peer(&mut self, context: &SyncContext, peer: &Peer, last_height: u64) -> bool {
        let initial_height = self.get_height();
        'lengths: for batch_length in BATCH_LENGTHS {
            let request_batch = |parent_height: u64| {
                let last_height = last_height.min(parent_height + batch_length as u64);
                peer.send_request(PeerRequest::Headers(HeaderRange {
                    parent_height,
                    last_height,
                    last_hash: None,
                }))
            };
            let parent_heights = (self.get_height()..last_height).step_by(batch_length);
            let mut responses =
                stream::iter(parent_heights).map(request_batch).buffered(PENDING_REQUEST_COUNT);
            while let Some(PeerResponse::Headers(batch)) = responses.next().await {
                let has_parent = batch.parent_hash != Hash::ZERO;
                if has_parent && batch.parent_hash != self.state.tip().hash {
                    break 'lengths;
                }
                let state = self.state.clone();
                let validate = move || validate_batch(state, &batch, u64::MAX);
                match context.run_for_peer(peer, validate).await {
                    Ok((state, batch)) => {
                        self.state = state;
                        let records = batch.blocks.iter().map(|block| &block.record);
                        self.headers.extend(records.map(|record| (record.to_compact_header(), record.hash)));
                    }
                    // The headers may be valid on another chain.
                    Err(_) if !has_parent => break 'lengths,
                    Err(error) => {
                        peer.close(Violation::from(error).into());
                        break 'lengths;
                    }
                }
            }
        }
        self.get_height() > initial_height
    }
}

/// The state that the attempts to repair one segment share.
pub(super) struct SegmentDownload<'a> {
    context: &'a SyncContext,
    header_sources: SourceRotation,
    header_timeout: Duration,
    /// The headers that the last attempt had when its time ran out.
    unfinished_prefix: Option<HeaderPrefix>,
}

impl<'a> SegmentDownload<'a> {
    pub fn new(context: &'a SyncContext) -> Self {
        Self {
            context,
            header_sources: SourceRotation::default(),
            header_timeout: INITIAL_HEADER_TIMEOUT,
            unfinished_prefix: None,
        }
    }

    /// Makes one attempt to replace the segment from `first_height` to `last_height`.
    pub async fn replace_segment(&mut self, first_height: u64, last_height: u64) -> Result<(), SyncError> {
        let view = self.context.chain.store.view();
        let headers = self.fetch_headers(&view, first_height, last_height).await?;
        let read_body = move |height: u64, payload_root: Hash| match payload_root == Hash::ZERO {
            true => Some(Vec::new()),
            false => {
                view.read_transactions(height).ok().filter(|body| check_payload(body, payload_root).is_ok())
            }
        };
        let (missing_payloads, headers, read_body) = run_blocking(move || {
            let payloads = (first_height.max(1)..).zip(headers.iter().map(|(header, _)| header.payload_root));
            let missing_payloads = payloads.filter(|(height, root)| read_body(*height, *root).is_none());
            (Arc::<[_]>::from_iter(missing_payloads), headers, read_body)
        })
        .await;
        let (sender, mut receiver) = mpsc::channel::<Vec<Vec<Transaction>>>(1);
        let (chain, payloads) = (self.context.chain.clone(), missing_payloads.clone());
        let write = run_blocking(move || {
            let mut received_bodies = std::iter::from_fn(|| receiver.blocking_recv()).flatten();
            let blocks = (first_height.max(1)..).zip(headers).map_while(|(height, (header, hash))| {
                let body = match payloads.binary_search_by_key(&height, |(height, _)| *height) {
                    Ok(_) => received_bodies.next(),
                    Err(_) => read_body(height, header.payload_root),
                };
                Some((header, Some(hash), body?))
            });
            chain.store.repair_with_hashes(first_height, blocks).map(drop)
        });
        let (fetched, written) = join(fetch_bodies(self.context, &missing_payloads, sender), write).await;
        fetched.and(written.map_err(SyncError::from))
    }

    /// Returns the segment's authenticated headers. Local records repair a segment whose last blocks are
    /// orphaned. Every second turn of a leader omits them, because a wrong one can have a valid checksum.
    async fn fetch_headers(
        &mut self,
        view: &Arc<StoreView>,
        first_height: u64,
        last_height: u64,
    ) -> Result<Vec<(CompactHeader, Hash)>, SyncError> {
        let last_hash =
            view.find_segment_last_hash(last_height).ok_or(StoreError::NotSealed { height: last_height })?;
        let mut prefix =
            HeaderPrefix { state: view.load_parent_state(first_height)?, headers: Vec::new(), last_height };
        let (turn_count, sources) = self.header_sources.begin_turn(self.context)?;
        let deadline = Instant::now() + self.header_timeout;
        // The unfinished headers may be another chain's, so they are kept only if the new leader has them too.
        if let Some(unfinished) = self.unfinished_prefix.take() {
            let request = PeerRequest::Hashes(vec![unfinished.get_height()]);
            let expected_response = PeerResponse::Hashes(vec![unfinished.state.tip().hash]);
            if timeout_at(deadline, sources[0].send_request(request)).await == Ok(expected_response) {
                prefix = unfinished;
            }
        }
        loop {
            let mut requested_height = last_height;
            if !turn_count.is_multiple_of(2) {
                let view = view.clone();
                (prefix, requested_height) = run_blocking(move || {
                    let prefix = prefix.extend_from_view(&view);
                    let mut heights = prefix.get_height() + 1..last_height;
                    (
                        prefix,
                        heights.find(|height| view.read_record(height + 1).is_ok()).unwrap_or(last_height),
                    )
                })
                .await;
            }
            if prefix.get_height() == last_height {
                return (prefix.state.tip().hash == last_hash)
                    .then_some(prefix.headers)
                    .ok_or(SyncError::Undelivered);
            }
            let mut sources = sources.iter();
            loop {
                let source = sources.next().ok_or(SyncError::Undelivered)?;
                match timeout_at(deadline, prefix.extend_from_peer(self.context, source, requested_height))
                    .await
                {
                    Ok(true) => break,
                    Ok(false) => {}
                    Err(_) => {
                        self.header_timeout = (self.header_timeout * 2).min(MAXIMUM_HEADER_TIMEOUT);
                        self.unfinished_prefix = Some(prefix);
                        return Err(SyncError::Undelivered);
                    }
                }
            }
        }
    }
}

/// Sends the verified bodies of `payloads`, which are heights with payload roots, until `sender` closes.
async fn fetch_bodies(
    context: &SyncContext,
    mut payloads: &[(u64, Hash)],
    sender: mpsc::Sender<Vec<Vec<Transaction>>>,
) -> Result<(), SyncError> {
    let (mut rotation, mut request_length) = (SourceRotation::default(), MAXIMUM_BATCH_LENGTH);
    while !payloads.is_empty() {
        let (initial_count, mut sources) = (payloads.len(), rotation.begin_turn(context)?.1.into_iter());
        while payloads.len() == initial_count {
            let (source, deadline) =
                (sources.next().ok_or(SyncError::Undelivered)?, Instant::now() + TURN_DURATION);
            while !payloads.is_empty() && Instant::now() < deadline {
                let request = PeerRequest::Bodies(payloads.iter().copied().take(request_length).collect());
                let PeerResponse::Bodies(bodies) = source.send_request(request).await else { break };
                let result =
                    bodies.iter().zip(payloads).try_for_each(|(body, (_, root))| check_payload(body, *root));
                if let Err(error) = result {
                    source.close(Violation::from(error).into());
                    break;
                }
                payloads = &payloads[bodies.len()..];
                request_length = (16 * bodies.len()).min(MAXIMUM_BATCH_LENGTH);
                if sender.send(bodies).await.is_err() {
                    return Ok(());
                }
            }
        }
    }
    Ok(())
}
