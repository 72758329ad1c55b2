//! Keeps repairs, merges and index updates from using the disk space that commits need.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use crate::{Store, StoreError, context::Context};

/// Holds a full log, in which each frame is written twice, and its seal.
const COMMIT_RESERVE_BYTES: u64 = 8 << 20;

/// Disk space that other maintenance does not count on until this value is dropped.
pub struct SpaceReservation {
    context: Arc<Context>,
    byte_count: u64,
}

impl Store {
    /// Keeps maintenance from using `byte_count` bytes.
    ///
    /// # Errors
    /// [`StoreError::NoSpace`] unless they remain free after the commit of a [flushed](crate::Branch::flush_segments) branch.
    pub fn reserve_space(&self, byte_count: u64) -> Result<SpaceReservation, StoreError> {
        SpaceReservation::new(&self.context, byte_count)
    }
}

impl SpaceReservation {
    pub(crate) fn new(context: &Arc<Context>, byte_count: u64) -> Result<Self, StoreError> {
        let other_byte_count = context.reserved_byte_count.fetch_add(byte_count, Relaxed);
        let reservation = Self { context: context.clone(), byte_count };
        let required_byte_count = reservation.count_required_bytes().saturating_add(other_byte_count);
        match context.directory.count_free_bytes() {
            Some(free_byte_count) if free_byte_count < required_byte_count => Err(reservation.create_error()),
            _ => Ok(reservation),
        }
    }

    /// A quota or another program can still fill the disk, and any write can fail. No log names the unfinished file, so the
    /// chain's state on disk remains known.
    pub(crate) fn convert_error(&self, error: StoreError) -> StoreError {
        match error {
            error if error.is_disk_full() => self.create_error(),
            StoreError::Io { operation, cause, .. } => StoreError::MaintenanceWrite {
                operation,
                directory: self.context.directory.path().to_owned(),
                cause,
            },
            error => error,
        }
    }

    fn count_required_bytes(&self) -> u64 {
        self.byte_count.saturating_add(COMMIT_RESERVE_BYTES)
    }

    fn create_error(&self) -> StoreError {
        let directory = self.context.directory.path().to_owned();
        StoreError::NoSpace { directory, byte_count: self.count_required_bytes() }
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.context.reserved_byte_count.fetch_sub(self.byte_count, Relaxed);
    }
}
