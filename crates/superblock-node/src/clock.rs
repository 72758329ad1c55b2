//! The node's wall clock, and its aligned timers.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, Sleep, sleep_until};

use crate::readiness::TimeSample;

/// Returns the operating system's Unix time, which labels log events.
pub(crate) fn read_system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The granularities of aligned timers, in milliseconds.
const ALIGNMENTS: [u32; 4] = [1000, 500, 250, 100];

/// Returns the time `duration` from now, rounded down to a multiple of the largest of [`ALIGNMENTS`] that divides `duration`.
///
/// The periodic timers of a process then expire together, and a wake-up costs more than what an idle node does in it.
/// See `journal/large-lists.md`.
pub(crate) fn compute_aligned_deadline(duration: Duration) -> Instant {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    let (origin, now) = (Instant::from_std(*ORIGIN), Instant::now());
    let mut alignments = ALIGNMENTS.into_iter().map(|milliseconds| u128::from(milliseconds) * 1_000_000);
    let alignment = alignments.find(|nanoseconds| duration.as_nanos().is_multiple_of(*nanoseconds));
    let phase = alignment.map_or(0, |nanoseconds| (now - origin).as_nanos() % nanoseconds);
    now + duration.saturating_sub(Duration::from_nanos(phase as u64))
}

/// Sleeps until `compute_aligned_deadline`, which is up to 1 s earlier than `duration` from now.
pub fn sleep_aligned(duration: Duration) -> Sleep {
    sleep_until(compute_aligned_deadline(duration))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn aligned_deadlines_coincide_and_are_less_than_one_alignment_early() {
        tokio::time::advance(Duration::from_secs(86_400)).await;
        let reference_time = compute_aligned_deadline(Duration::from_secs(1));
        tokio::time::advance(Duration::from_secs(1)).await;
        for (milliseconds, alignment) in [(5000, 1000), (2500, 500), (250, 250), (200, 100)].repeat(20) {
            tokio::time::advance(Duration::from_millis(137)).await;
            let [duration, alignment] = [milliseconds, alignment].map(Duration::from_millis);
            let deadline = compute_aligned_deadline(duration);
            assert_eq!((deadline - reference_time).as_nanos() % alignment.as_nanos(), 0);
            assert!((Duration::ZERO..alignment).contains(&(Instant::now() + duration - deadline)));
        }
        let odd_duration = Duration::from_millis(1234);
        assert_eq!(compute_aligned_deadline(odd_duration), Instant::now() + odd_duration);
    }
}
