//! The operator's limit on admitted syncs, for a bottleneck that the node's own queues do not show:
//! its link, or slower nodes that its clients ask too.

use std::{
    num::NonZeroU32,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_wire::transport::datagram::Probe;

/// Admissions may run ahead of the rate by this much, and by at least [`MINIMUM_BURST_COUNT`].
const BURST_DURATION: Duration = Duration::from_millis(200);
const MINIMUM_BURST_COUNT: u32 = 16;
/// Later probes get this fraction of the burst, so that their backlog does not delay new syncs.
const LATER_PROBE_DIVISOR: u32 = 4;

pub(super) struct AdmissionRate {
    interval: Duration,
    /// When the next admission would be due if all had kept to the rate.
    due_time: Mutex<Instant>,
}

impl AdmissionRate {
    pub(super) fn new(syncs_per_second: NonZeroU32, now: Instant) -> Self {
        Self { interval: Duration::from_secs(1) / syncs_per_second.get(), due_time: Mutex::new(now) }
    }

    /// Counts one admission and returns true, unless that would exceed the rate.
    pub(super) fn try_admit(&self, probe: Probe, now: Instant) -> bool {
        let burst = BURST_DURATION.max(self.interval * MINIMUM_BURST_COUNT);
        let burst = if probe == Probe::First { burst } else { burst / LATER_PROBE_DIVISOR };
        let mut due_time = self.due_time.lock();
        let is_admitted = *due_time < now + burst;
        if is_admitted {
            *due_time = now.max(*due_time) + self.interval;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_holds_and_first_probes_keep_a_reserve() {
        let start = Instant::now();
        let rate = AdmissionRate::new(NonZeroU32::new(1000).unwrap(), start);
        let count_admitted = |probe, elapsed_ms| {
            (0..1000).filter(|_| rate.try_admit(probe, start + Duration::from_millis(elapsed_ms))).count()
        };
        assert_eq!([Probe::Repeated, Probe::First].map(|probe| count_admitted(probe, 0)), [50, 150]);
        assert_eq!([Probe::Explicit, Probe::First].map(|probe| count_admitted(probe, 100)), [0, 100]);
        assert_eq!(count_admitted(Probe::First, 60_000), 200);
    }
}
