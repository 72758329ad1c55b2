//! The server's [`OverloadDetector`], for its threads, clock and source addresses.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    time::Instant,
};

use parking_lot::Mutex;

use super::OverloadDetector;

pub(super) struct OverloadMonitor {
    detector: Mutex<OverloadDetector>,
    /// Its keys are random, so that nobody can aim at another source's slot.
    hasher: RandomState,
    start_time: Instant,
}

impl OverloadMonitor {
    pub(super) fn new() -> Self {
        Self { detector: Mutex::default(), hasher: RandomState::new(), start_time: Instant::now() }
    }

    pub(super) fn record_request(
        &self,
        now: Instant,
        source: IpAddr,
        has_valid_cookie: bool,
        follows_loss: bool,
    ) {
        let source_hash = self.hasher.hash_one(source);
        self.detector.lock().record_request(
            now - self.start_time,
            source_hash,
            has_valid_cookie,
            follows_loss,
        );
    }

    pub(super) fn record_drop(&self, now: Instant, source: IpAddr) {
        let source_hash = self.hasher.hash_one(source);
        self.detector.lock().record_drop(now - self.start_time, source_hash);
    }

    pub(super) fn is_overloaded(&self, now: Instant, source: IpAddr) -> bool {
        let source_hash = self.hasher.hash_one(source);
        self.detector.lock().is_overloaded(now - self.start_time, source_hash)
    }
}
