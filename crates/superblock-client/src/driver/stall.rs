//! Keeps short stalls of this process from counting against the peers.

use std::time::Duration;

/// A wake-up that is later than this shows that the process did not run.
const SCHEDULING_TOLERANCE: Duration = Duration::from_millis(100);
/// Longer stalls reach the state machine, which treats them as a suspension.
const MAXIMUM_TOTAL_STALL: Duration = Duration::from_secs(10);

/// Removes stalls from the elapsed time. Without it, the first reply that is read after a stall
/// would expire the requests whose replies are waiting in the other sockets.
pub(super) struct StallFilter {
    deadline: Duration,
    total_stall: Duration,
}

impl StallFilter {
    pub(super) fn new(deadline: Duration) -> Self {
        Self { deadline, total_stall: Duration::ZERO }
    }

    /// Returns the state machine's time for a wake-up that was due at `expected_time` or earlier.
    /// Stalls never extend the deadline.
    pub(super) fn convert_time(&mut self, elapsed: Duration, expected_time: Duration) -> Duration {
        let stall = elapsed.saturating_sub(self.total_stall + expected_time);
        if stall > SCHEDULING_TOLERANCE && self.total_stall + stall <= MAXIMUM_TOTAL_STALL {
            self.total_stall += stall;
        }
        let time = elapsed.saturating_sub(self.total_stall);
        if elapsed >= self.deadline { time.max(self.deadline) } else { time }
    }
}
