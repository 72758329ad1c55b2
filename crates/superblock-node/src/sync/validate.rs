//! Full validation of consecutive batches of headers.
//!
//! Each hash depends on all earlier ones. A *lane* of batches can still be validated in parallel with those before it,
//! from a state that its source has stated. Its results count only if the previous lane ends in that state.

use std::sync::Arc;

use futures_util::future::join_all;
use superblock_chain::{BlockReference, ChainState, ChainView, Hash, StateSummary};
use superblock_store::{Block, StoreView};

use crate::{
    blocking::run_blocking,
    chain_service::contains_block,
    peer::{
        Violation,
        protocol::{Announcement, HeaderBatch},
    },
};

/// Headers that await their validation.
pub(super) struct PendingBatch {
    pub batch: HeaderBatch,
    /// The peer that sent them.
    pub source_id: Option<u64>,
    /// Their hashes, if they have been validated before.
    pub hashes: Vec<Hash>,
    /// The unverified state before them.
    pub summary: Option<Box<StateSummary>>,
}

impl PendingBatch {
    pub fn new(batch: HeaderBatch, source_id: Option<u64>) -> Self {
        Self { batch, source_id, hashes: Vec::new(), summary: None }
    }
}

/// Valid headers, as blocks without transactions.
pub(super) struct ValidatedBatch {
    /// The state after all headers, deferred ones included.
    pub state: ChainState,
    pub blocks: Vec<Block>,
    /// The timestamp of the first header that is beyond the clock drift limit. `blocks` end before it.
    pub deferred_timestamp: Option<u64>,
}

/// The error is `None` if the headers may be valid on another chain.
pub(super) type ValidationResult = Result<ValidatedBatch, Option<Violation>>;

/// The batches after the tip of `state`.
pub(super) struct ValidationJob {
    pub state: ChainState,
    pub batches: Vec<Arc<PendingBatch>>,
    pub latest_timestamp: u64,
}

impl ValidationJob {
    /// Like [`Self::validate_batches`], with a thread for each lane, however many cores there are. A download thereby
    /// outweighs the one thread per core that serves wallets.
    pub async fn validate_lanes(self) -> Vec<ValidationResult> {
        let lanes = Vec::from_iter(self.batches.chunk_by(|_, next| next.summary.is_none()));
        let start_lane = |(index, lane): (usize, &&[Arc<PendingBatch>])| {
            let PendingBatch { batch, summary, .. } = &*lane[0];
            let state = summary.as_ref().filter(|_| index > 0).map_or_else(
                || Some(self.state.clone()),
                |summary| {
                    ChainState::from_summary(self.state.consensus().clone(), batch.parent_height, summary)
                },
            );
            let job = state.map(|state| Self { state, batches: lane.to_vec(), ..self });
            run_blocking(|| job.map_or_else(Vec::new, Self::validate_batches))
        };
        let mut results = Vec::<ValidationResult>::new();
        for (lane, lane_results) in lanes.iter().zip(join_all(lanes.iter().enumerate().map(start_lane)).await)
        {
            let PendingBatch { batch, summary, .. } = &*lane[0];
            match results.last() {
                Some(Err(_)) => break,
                Some(Ok(previous)) if summary.as_deref() != Some(&previous.state.to_summary()) => {
                    let violation = Violation::WrongSummary { height: batch.parent_height };
                    results.push(Err((previous.state.tip().hash == batch.parent_hash).then_some(violation)));
                }
                _ => results.extend(lane_results),
            }
        }
        results
    }

    /// Returns the results up to the first error.
    pub fn validate_batches(mut self) -> Vec<ValidationResult> {
        let mut results = Vec::new();
        for pending in &self.batches {
            results.push(validate_batch(
                &mut self.state,
                &pending.batch,
                &pending.hashes,
                self.latest_timestamp,
            ));
            if results.last().is_some_and(Result::is_err) {
                break;
            }
        }
        results
    }
}

fn validate_batch(
    state: &mut ChainState,
    batch: &HeaderBatch,
    hashes: &[Hash],
    latest_timestamp: u64,
) -> ValidationResult {
    let has_parent = batch.parent_hash != Hash::ZERO;
    if has_parent && batch.parent_hash != state.tip().hash {
        return Err(None);
    }
    let mut blocks = Vec::with_capacity(batch.headers.len());
    for (index, header) in batch.headers.iter().enumerate() {
        let expected_hash = (index + 1 == batch.headers.len()).then_some(batch.last_hash);
        let connected = match hashes.get(index) {
            Some(hash) => state.reconnect_header(header, *hash),
            None => state
                .connect_header(header, expected_hash)
                .map_err(|error| has_parent.then_some(error.into()))?,
        };
        blocks.push(Block { connected, transactions: Vec::new() });
    }
    let present_count = batch.headers.partition_point(|header| header.timestamp <= latest_timestamp);
    blocks.truncate(present_count);
    let deferred_timestamp = batch.headers.get(present_count).map(|header| header.timestamp);
    Ok(ValidatedBatch { state: state.clone(), blocks, deferred_timestamp })
}

/// The part of a peer's chain that its announcement proves.
pub(super) struct AnnouncedBranch {
    /// The state at the last stored block of that chain.
    pub fork_state: ChainState,
    /// The blocks after it, up to the announced tip.
    pub blocks: Vec<BlockReference>,
}

/// Returns `None` unless the announced headers start on the chain of `view`.
pub(super) fn validate_announcement(
    view: &StoreView,
    announcement: &Announcement,
) -> Result<Option<AnnouncedBranch>, Violation> {
    let mut unknown = announcement.recent.clone();
    if unknown.last_hash != announcement.tip.hash
        || !contains_block(view, unknown.parent_height, unknown.parent_hash)
    {
        return Ok(None);
    }
    while let Ok(record) = view.read_record(unknown.parent_height + 1)
        && unknown.headers.first() == Some(&record.to_compact_header())
        && contains_block(view, record.header.height, record.hash)
    {
        (unknown.parent_height, unknown.parent_hash) = (record.header.height, record.hash);
        unknown.headers.remove(0);
    }
    let Ok(fork_state) = ChainState::load(view, unknown.parent_height) else { return Ok(None) };
    match validate_batch(&mut fork_state.clone(), &unknown, &[], u64::MAX) {
        Ok(ValidatedBatch { blocks, .. }) => {
            let blocks = Vec::from_iter(blocks.iter().map(|block| block.connected.record.to_reference()));
            Ok(Some(AnnouncedBranch { fork_state, blocks }))
        }
        Err(error) => error.map_or(Ok(None), Err),
    }
}
