//! What the server changes while something else, usually the kernel's packet processing, takes most of its CPU time.
//!
//! The work outside the scheduler must then shrink too, or none of the remaining time is left for jobs: turns
//! become longer, and accepts rarer. `journal/relay-load.md` has the gain of each.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A worker runs jobs for this long before it reads the sockets again.
pub(super) const TURN_DURATION: Duration = Duration::from_millis(1);
/// The same for a worker that gets less than half of that time.
const STARVED_TURN_DURATION: Duration = Duration::from_millis(30);
/// How long the server counts as starved after a turn of [`STARVED_TURN_DURATION`].
const STARVATION_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct StarvationMonitor {
    starved_until: Mutex<Option<Instant>>,
}

impl StarvationMonitor {
    /// Returns whether the turn that began at `start_time` runs another job. `get_cpu_time` returns the turn's CPU time.
    pub(super) fn continue_turn(
        &self,
        start_time: Instant,
        now: Instant,
        get_cpu_time: impl FnOnce() -> Duration,
    ) -> bool {
        let duration = now - start_time;
        if duration >= TURN_DURATION && 2 * get_cpu_time() >= duration {
            return false;
        }
        if duration >= STARVED_TURN_DURATION {
            *self.starved_until.lock() = Some(now + STARVATION_DURATION);
        }
        duration < STARVED_TURN_DURATION
    }

    pub(super) fn is_starved(&self, now: Instant) -> bool {
        self.starved_until.lock().is_some_and(|time| now < time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds of a turn with a backlog, in which the worker gets `cpu_share` of the time.
    fn measure_turn(monitor: &StarvationMonitor, start_time: Instant, cpu_share: f64) -> Option<u64> {
        (0..1000).find(|milliseconds| {
            let duration = Duration::from_millis(*milliseconds);
            !monitor.continue_turn(start_time, start_time + duration, || duration.mul_f64(cpu_share))
        })
    }

    #[test]
    fn only_a_preempted_worker_lengthens_turns() {
        let (monitor, now) = (StarvationMonitor::default(), Instant::now());
        assert_eq!(measure_turn(&monitor, now, 0.6), Some(1));
        assert!(!monitor.continue_turn(now, now + STARVED_TURN_DURATION, || STARVED_TURN_DURATION));
        assert!(monitor.continue_turn(now, now + STARVED_TURN_DURATION / 2, || Duration::ZERO));
        assert!(!monitor.is_starved(now));
        assert_eq!(measure_turn(&monitor, now, 0.4), Some(30));
        assert!(monitor.is_starved(now + STARVATION_DURATION));
        assert!(!monitor.is_starved(now + STARVED_TURN_DURATION + STARVATION_DURATION));
    }
}
