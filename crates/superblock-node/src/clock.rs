//! The node's wall clock.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

use crate::readiness::TimeSample;

/// Returns the operating system's Unix time, which labels log events.
pub(crate) fn read_system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The time with which a node validates and mines blocks. Peers never adjust it.
#[derive(Debug, Default)]
pub struct Clock {
    offset_seconds: AtomicI64,
}

impl Clock {
    /// Returns the Unix time.
    pub fn read_time(&self) -> Duration {
        let (time, offset_seconds) = (read_system_time(), self.offset_seconds.load(Relaxed));
        Duration::new(time.as_secs().saturating_add_signed(offset_seconds), time.subsec_nanos())
    }

    pub(crate) fn take_sample(&self) -> TimeSample {
        TimeSample { unix_seconds: self.read_time().as_secs(), instant: Instant::now() }
    }

    /// Steps this clock to `offset_seconds` ahead of the operating system's, to simulate a fault.
    pub fn set_offset(&self, offset_seconds: i64) {
        self.offset_seconds.store(offset_seconds, Relaxed);
    }
}
