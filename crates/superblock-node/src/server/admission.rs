//! Decides whether a probing client may start its sync.
//!
//! A sync needs answers from 8 nodes, so work for one that never completes is wasted on all of them.
//! Overload is therefore refused before the sync starts, and requests are not dropped after that.
//! `journal/overload.md` has the measurements.

use std::{
    ops::Range,
    sync::atomic::{AtomicI32, Ordering},
    time::Duration,
};

use superblock_wire::transport::datagram::{Admission, Probe};

/// Over this range of queue delays, the share of admitted first probes falls from all to none.
const FIRST_PROBE_DELAYS: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(80);
/// Repeated probes get only spare capacity, so that their backlog does not delay new syncs.
const REPEATED_PROBE_DELAYS: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(25);
/// Real syncs send 7 datagrams per connection. More than this many are taken for a flood.
const FLOOD_DATAGRAMS_PER_CONNECTION: i32 = 32;
/// Bounds the history that the comparison of datagrams and connections remembers.
const BALANCE_LIMIT: i32 = 4096;

#[derive(Default)]
pub(super) struct AdmissionControl {
    /// Positive during a flood of datagrams.
    flood_balance: AtomicI32,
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
        draw: f64,
    ) -> Admission {
        let is_flooded = self.flood_balance.load(Ordering::Relaxed) > 0;
        let delay = if is_flooded { connection_delay } else { connection_delay.max(datagram_delay) };
        let Range { start, end } = if probe.is_repeated { REPEATED_PROBE_DELAYS } else { FIRST_PROBE_DELAYS };
        if delay <= start + (end - start).mul_f64(draw) { Admission::Admitted } else { Admission::Busy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentages of admitted first and repeated probes.
    fn count_admitted(
        control: &AdmissionControl,
        datagram_delay_ms: u64,
        connection_delay_ms: u64,
    ) -> [usize; 2] {
        let [datagram_delay, connection_delay] =
            [datagram_delay_ms, connection_delay_ms].map(Duration::from_millis);
        [false, true].map(|is_repeated| {
            let decide = |percent| {
                let draw = (f64::from(percent) + 0.5) / 100.0;
                control.decide_admission(Probe { is_repeated }, datagram_delay, connection_delay, draw)
            };
            (0..100).map(decide).filter(|admission| *admission == Admission::Admitted).count()
        })
    }

    #[test]
    fn admissions_fall_with_the_longer_delay_and_repeated_probes_first() {
        let control = AdmissionControl::default();
        assert_eq!(count_admitted(&control, 5, 0), [100, 100]);
        assert_eq!(count_admitted(&control, 15, 0), [100, 50]);
        assert_eq!(count_admitted(&control, 20, 50), [50, 0]);
        assert_eq!(count_admitted(&control, 80, 0), [0, 0]);
    }

    #[test]
    fn a_flood_of_datagrams_refuses_no_sync() {
        let control = AdmissionControl::default();
        let serve_syncs = |datagram_count| {
            for _ in 0..1000 {
                control.record_connection();
                (0..datagram_count).for_each(|_| control.record_datagram());
            }
        };
        serve_syncs(100);
        assert_eq!(count_admitted(&control, 250, 0), [100, 100]);
        assert_eq!(count_admitted(&control, 250, 80), [0, 0]);
        serve_syncs(7);
        assert_eq!(count_admitted(&control, 250, 0), [0, 0]);
    }
}
