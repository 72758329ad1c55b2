//! Decides whether a probing client may start its sync.
//!
//! A sync needs answers from 8 nodes, so work for one that never completes is wasted on all of them.
//! Overload is therefore refused before the sync starts, and requests are not dropped after that.
//! `journal/overload.md` has the measurements.

use std::{
    ops::Range,
    sync::atomic::{AtomicI32, Ordering},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_wire::transport::datagram::{Admission, Probe};

/// Over this range of queue delays, the share of admitted first probes falls from all to none.
const FIRST_PROBE_DELAYS: Range<Duration> = Duration::from_millis(30)..Duration::from_millis(90);
/// Repeated probes get only spare capacity, so that their backlog does not delay new syncs: a
/// longer queue delay than this stops their admission.
const REPEATED_PROBE_DELAY: Duration = Duration::from_millis(15);
/// After that, their admitted share is the square of the elapsed part of this time. It rises slowly,
/// because the load of an admitted sync arrives only a round trip later.
const REPEATED_PROBE_RAMP: Duration = Duration::from_secs(1);
/// Real syncs send 7 datagrams per connection. More than this many are taken for a flood.
const FLOOD_DATAGRAMS_PER_CONNECTION: i32 = 32;
/// Bounds the history that the comparison of datagrams and connections remembers.
const BALANCE_LIMIT: i32 = 4096;

#[derive(Default)]
pub(super) struct AdmissionControl {
    /// Positive during a flood of datagrams.
    flood_balance: AtomicI32,
    /// When a probe last found a delay above [`REPEATED_PROBE_DELAY`].
    congested_at: Mutex<Option<Instant>>,
}

impl AdmissionControl {
    pub(super) fn record_datagram(&self) {
        self.add_to_balance(1);
    }

    pub(super) fn record_connection(&self) {
        self.add_to_balance(-FLOOD_DATAGRAMS_PER_CONNECTION);
    }

    fn add_to_balance(&self, amount: i32) {
        let add_amount = |balance: i32| (balance + amount).clamp(-BALANCE_LIMIT, BALANCE_LIMIT);
        self.flood_balance.update(Ordering::Relaxed, Ordering::Relaxed, add_amount);
    }

    /// The delays are the ages of the oldest waiting requests, and `draw` is uniform in 0 to 1.
    ///
    /// Datagrams can have forged sources, so a flood of them must not refuse the clients that TCP
    /// can still serve.
    pub(super) fn decide_admission(
        &self,
        probe: Probe,
        datagram_delay: Duration,
        connection_delay: Duration,
        now: Instant,
        draw: f64,
    ) -> Admission {
        let is_flooded = self.flood_balance.load(Ordering::Relaxed) > 0;
        let delay = if is_flooded { connection_delay } else { connection_delay.max(datagram_delay) };
        let mut congested_at = self.congested_at.lock();
        if delay > REPEATED_PROBE_DELAY {
            *congested_at = Some(now);
        }
        let admitted_share = if probe.is_repeated {
            congested_at.map_or(1.0, |time| (now - time).div_duration_f64(REPEATED_PROBE_RAMP).powi(2))
        } else {
            let Range { start, end } = FIRST_PROBE_DELAYS;
            end.saturating_sub(delay).div_duration_f64(end - start)
        };
        if draw < admitted_share { Admission::Admitted } else { Admission::Busy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentages of admitted first and repeated probes, for the datagrams' and the
    /// connections' delays.
    fn count_admitted(control: &AdmissionControl, delays_ms: [u64; 2], now: Instant) -> [usize; 2] {
        let [datagram_delay, connection_delay] = delays_ms.map(Duration::from_millis);
        [false, true].map(|is_repeated| {
            let decide = |percent| {
                let draw = (f64::from(percent) + 0.5) / 100.0;
                control.decide_admission(Probe { is_repeated }, datagram_delay, connection_delay, now, draw)
            };
            (0..100).map(decide).filter(|admission| *admission == Admission::Admitted).count()
        })
    }

    #[test]
    fn admissions_fall_with_the_longer_delay_and_repeated_probes_return_last() {
        let (control, now) = (AdmissionControl::default(), Instant::now());
        assert_eq!(count_admitted(&control, [15, 0], now), [100, 100]);
        assert_eq!(count_admitted(&control, [30, 0], now), [100, 0]);
        assert_eq!(count_admitted(&control, [20, 60], now), [50, 0]);
        assert_eq!(count_admitted(&control, [90, 0], now), [0, 0]);
        assert_eq!(count_admitted(&control, [0, 0], now + REPEATED_PROBE_RAMP / 2), [100, 25]);
        assert_eq!(count_admitted(&control, [0, 0], now + REPEATED_PROBE_RAMP), [100, 100]);
    }

    #[test]
    fn a_flood_of_datagrams_refuses_no_sync() {
        let (control, now) = (AdmissionControl::default(), Instant::now());
        let serve_syncs = |datagram_count| {
            for _ in 0..1000 {
                control.record_connection();
                (0..datagram_count).for_each(|_| control.record_datagram());
            }
        };
        serve_syncs(100);
        assert_eq!(count_admitted(&control, [200, 0], now), [100, 100]);
        assert_eq!(count_admitted(&control, [200, 90], now), [0, 0]);
        serve_syncs(7);
        assert_eq!(count_admitted(&control, [200, 0], now + REPEATED_PROBE_RAMP), [0, 0]);
    }
}
