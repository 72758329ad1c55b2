//! The node's wall clock.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

use crate::readiness::{CLOCK_TOLERANCE, TimeSample};

/// How long a step ahead must last before blocks get the new time.
const STEP_CONFIRMATION_DURATION: Duration = Duration::from_secs(10 * 60);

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

/// The time of new blocks, which follows a large step ahead only after [`STEP_CONFIRMATION_DURATION`].
///
/// The seeds cannot dispute a step that their clocks share, as behind one time server. Blocks with that time would keep every node
/// unready after its correction, whereas blocks with an earlier time are always valid.
#[derive(Default)]
pub(crate) struct MiningClock {
    /// The last sample that was followed.
    accepted_sample: Option<TimeSample>,
    /// Since when the wall clock has been far ahead of it.
    step_time: Option<Instant>,
}

impl MiningClock {
    /// Returns the Unix time for a block that is mined when the wall clock gives `sample`.
    pub fn filter_time(&mut self, sample: TimeSample) -> u64 {
        let skew_seconds = self.accepted_sample.map_or(0, |accepted| accepted.compute_skew_seconds(sample));
        if let Ok(step_seconds) = u64::try_from(skew_seconds)
            && step_seconds > CLOCK_TOLERANCE.as_secs()
            && sample.instant < *self.step_time.get_or_insert(sample.instant) + STEP_CONFIRMATION_DURATION
        {
            return sample.unix_seconds - step_seconds;
        }
        *self = Self { accepted_sample: Some(sample), step_time: None };
        sample.unix_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mining_clock_follows_a_large_step_ahead_only_once_it_has_lasted() {
        let (mut clock, start) = (MiningClock::default(), Instant::now());
        for (seconds, offset_seconds, expected_offset_seconds) in [
            (0, 0, 0),
            (10, 32_400, 0),
            (20, 0, 0),
            (500, 32_400, 0),
            (1099, 32_400, 0),
            (1100, 32_400, 32_400),
            (1110, 0, 0),
            (1120, 1800, 1800),
        ] {
            let instant = start + Duration::from_secs(seconds);
            let time = clock.filter_time(TimeSample { unix_seconds: seconds + offset_seconds, instant });
            assert_eq!(time, seconds + expected_offset_seconds, "after {seconds} s");
        }
    }
}
