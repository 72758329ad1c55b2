//! Detects that a download is limited by the local CPU or disk, where a second one only adds load.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The idle time permitted per unit of busy time. A peer that slows its download below a quarter
/// of the local speed cannot delay the others.
const IDLE_RATIO: u32 = 3;
/// The longest delay after the last progress.
const MAXIMUM_DELAY: Duration = Duration::from_secs(2);

/// Returns the output of `job` and its wall-clock time.
pub(super) fn measure_duration<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (job(), start_time.elapsed())
}

/// The time until which the machine counts as saturated.
pub(super) struct SaturationTimer(Mutex<Instant>);

impl SaturationTimer {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(now))
    }

    /// Records that validating and staging blocks of a heavier chain took `busy_time`.
    pub fn record_progress(&self, busy_time: Duration, now: Instant) {
        let mut deadline = self.0.lock();
        *deadline = (now.max(*deadline) + busy_time * IDLE_RATIO).min(now + MAXIMUM_DELAY);
    }

    pub fn reset(&self, now: Instant) {
        *self.0.lock() = now;
    }

    /// Returns zero if a new download may start.
    pub fn get_remaining_time(&self, now: Instant) -> Duration {
        self.0.lock().saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_download_near_the_local_speed_delays_others() {
        let busy_time = Duration::from_millis(10);
        for (idle_time, expected) in [(Duration::ZERO, MAXIMUM_DELAY), (4 * busy_time, Duration::ZERO)] {
            let mut now = Instant::now();
            let timer = SaturationTimer::new(now);
            for _ in 0..1000 {
                now += busy_time;
                timer.record_progress(busy_time, now);
                now += idle_time;
            }
            assert_eq!(timer.get_remaining_time(now), expected);
        }
    }
}
