//! The limits and the state that a store shares with its branches.

use std::sync::{Arc, OnceLock, atomic::AtomicU64};

use crate::{StoreError, directory::Directory, segment::MAXIMUM_BLOCK_COUNT};

/// The sizes at which a store seals and merges. They are not part of the file format.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The size of the commits in the log above which the tail is sealed. A block counts as 256
    /// bytes, and a transaction as its length plus 64.
    pub tail_byte_count: usize,
    /// The blocks per segment. Values above 2^18 act as 2^18.
    pub segment_block_count: u64,
    /// The size of its transactions at which a segment ends early. Concurrent branches share it, down to a sixteenth each.
    pub segment_transaction_byte_count: u64,
    /// The number of segments above which [`crate::Store::merge_segments`] acts.
    pub segment_count: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            tail_byte_count: 1 << 20,
            segment_block_count: MAXIMUM_BLOCK_COUNT,
            segment_transaction_byte_count: 64 << 20,
            segment_count: 256,
        }
    }
}

/// What a store shares with its branches.
pub(crate) struct Context {
    pub(crate) directory: Arc<dyn Directory>,
    pub(crate) limits: Limits,
    /// The sum of all [`crate::space::SpaceReservation`]s.
    pub(crate) reserved_byte_count: AtomicU64,
    /// The memory that the transactions of all unfinished segments take.
    pub(crate) buffered_byte_count: AtomicU64,
    /// After a failed write or flush the disk's state is unknown, and a retry can report false success.
    failure: OnceLock<String>,
}

impl Context {
    pub(crate) fn new(directory: Arc<dyn Directory>, limits: Limits) -> Self {
        Self {
            directory,
            limits,
            reserved_byte_count: AtomicU64::new(0),
            buffered_byte_count: AtomicU64::new(0),
            failure: OnceLock::new(),
        }
    }

    pub(crate) fn record_failure<T>(&self, result: Result<T, StoreError>) -> Result<T, StoreError> {
        if let Err(error @ StoreError::Io { .. }) = &result {
            self.failure.get_or_init(|| error.to_string());
        }
        result
    }

    pub(crate) fn check_health(&self) -> Result<(), StoreError> {
        self.failure.get().map_or(Ok(()), |cause| Err(StoreError::Failed { cause: cause.clone() }))
    }
}
