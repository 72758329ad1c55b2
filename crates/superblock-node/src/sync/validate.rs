//! Full validation of a batch of headers.

use superblock_chain::{ChainState, ConnectedBlock, ValidationError};

use super::MAXIMUM_CLOCK_DRIFT;
use crate::{chain_service::read_clock, peer::protocol::HeaderBatch};

/// Valid consecutive headers.
pub(super) struct ValidatedBatch {
    pub blocks: Vec<ConnectedBlock>,
    /// The timestamp of the next header, if it is beyond the clock drift limit.
    pub deferred_timestamp: Option<u64>,
}

/// Validates `batch`, whose parent is the tip of `state`, and returns the state after it. A batch
/// with future blocks is cut before the first of them, and no batch may follow it.
pub(super) fn validate_batch(
    mut state: ChainState,
    batch: &HeaderBatch,
) -> Result<(ChainState, ValidatedBatch), ValidationError> {
    let mut blocks = Vec::with_capacity(batch.headers.len());
    for (index, header) in batch.headers.iter().enumerate() {
        let expected_hash = (index + 1 == batch.headers.len()).then_some(batch.last_hash);
        blocks.push(state.connect_header(header, expected_hash)?);
    }
    let latest_timestamp = (read_clock() + MAXIMUM_CLOCK_DRIFT).as_secs();
    let present_count = batch.headers.partition_point(|header| header.timestamp <= latest_timestamp);
    blocks.truncate(present_count);
    let deferred_timestamp = batch.headers.get(present_count).map(|header| header.timestamp);
    Ok((state, ValidatedBatch { blocks, deferred_timestamp }))
}
