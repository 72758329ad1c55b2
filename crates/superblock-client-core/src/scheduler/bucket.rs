//! The token bucket from which a call takes its repeats.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

/// The most tokens. A call starts with these.
pub(super) const CAPACITY: u32 = 8;
/// A call that gets no answer gains one token in this time. It bounds what millions of such calls add to an overload.
pub(super) const TOKEN_INTERVAL: Duration = Duration::from_secs(3);

/// The reading of the client's clock at which the bucket is full. Its clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket(Arc<Mutex<Duration>>);

impl Bucket {
    fn lock_full_time(&self) -> MutexGuard<'_, Duration> {
        self.0.lock().expect("no holder of the lock can panic")
    }

    /// Returns the time from `now` until it has `count` tokens.
    pub(super) fn compute_wait(&self, now: Duration, count: u32) -> Duration {
        self.lock_full_time().saturating_sub(now + TOKEN_INTERVAL * (CAPACITY - count))
    }

    /// The level can become negative, so that cheap transmissions cannot starve a costly one.
    pub(super) fn remove_tokens(&self, now: Duration, count: u32) {
        let mut full_time = self.lock_full_time();
        *full_time = now.max(*full_time) + TOKEN_INTERVAL * count;
    }

    pub(super) fn add_tokens(&self, count: u32) {
        let mut full_time = self.lock_full_time();
        *full_time = full_time.saturating_sub(TOKEN_INTERVAL * count);
    }
}
