//! Ends readiness by itself when the tasks that decide it do not run.

use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use tokio::time::Instant;

/// A claim is ready only for this long after the last decision.
pub const READINESS_LEASE: Duration = Duration::from_secs(3);

/// A lease that was never renewed does not expire.
#[derive(Default)]
pub(crate) struct ReadinessLease {
    /// The monotonic clock excludes a suspended machine, and the wall clock can step back.
    renewal_times: RwLock<Option<(Instant, SystemTime)>>,
}

impl ReadinessLease {
    pub(super) fn renew_lease(&self, renewal_times: (Instant, SystemTime)) {
        *self.renewal_times.write() = Some(renewal_times);
    }

    /// Renews the lease unless it has expired. Only the watchdog renews an expired one, after it has ended the readiness.
    pub(super) fn extend_lease(&self) {
        let renewal_times = (Instant::now(), SystemTime::now());
        if !self.is_expired() {
            self.renew_lease(renewal_times);
        }
    }

    pub fn is_expired(&self) -> bool {
        self.renewal_times.read().is_some_and(|(instant, system_time)| {
            instant.elapsed().max(system_time.elapsed().unwrap_or_default()) >= READINESS_LEASE
        })
    }
}
