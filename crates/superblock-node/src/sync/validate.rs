//! Full validation of a batch of headers, and the checks of a peer's claimed tip.

use superblock_chain::{BlockRecord, BlockReference, ChainState, ConnectedBlock, ValidationError};

use super::{SyncContext, SyncError};
use crate::{
    chain_service::contains_block,
    peer::{Violation, protocol::HeaderBatch},
};

/// Valid consecutive headers.
pub(super) struct ValidatedBatch {
    pub blocks: Vec<ConnectedBlock>,
    /// The timestamp of the next header, if it is beyond the clock drift limit.
    pub deferred_timestamp: Option<u64>,
}

/// Validates `batch`, whose parent is the tip of `state`, and returns the state after it. A batch
/// with blocks after `latest_timestamp` is cut before the first of them, and no batch may
/// follow it.
pub(super) fn validate_batch(
    mut state: ChainState,
    batch: &HeaderBatch,
    latest_timestamp: u64,
) -> Result<(ChainState, ValidatedBatch), ValidationError> {
    let mut blocks = Vec::with_capacity(batch.headers.len());
    for (index, header) in batch.headers.iter().enumerate() {
        let expected_hash = (index + 1 == batch.headers.len()).then_some(batch.last_hash);
        blocks.push(state.connect_header(header, expected_hash)?);
    }
    let present_count = batch.headers.partition_point(|header| header.timestamp <= latest_timestamp);
    blocks.truncate(present_count);
    let deferred_timestamp = batch.headers.get(present_count).map(|header| header.timestamp);
    Ok((state, ValidatedBatch { blocks, deferred_timestamp }))
}

/// Checks that `record`, the last validated block, is the claimed tip.
pub(super) fn check_claim(claim: BlockReference, record: &BlockRecord) -> Result<(), SyncError> {
    let (claimed_work, work) = (claim.work, record.header.work);
    match (record.hash == claim.hash, work >= claimed_work) {
        (_, true) => Ok(()),
        (true, false) => Err(SyncError::Violation(Violation::InflatedClaim { claimed_work, work })),
        (false, false) => Err(SyncError::Undelivered),
    }
}

/// Fails if the stored chain already holds `record`.
pub(super) fn check_unknown(context: &SyncContext, record: &BlockRecord) -> Result<(), SyncError> {
    match contains_block(&context.chain.store.view(), record.header.height, record.hash) {
        true => Err(SyncError::Overtaken),
        false => Ok(()),
    }
}
