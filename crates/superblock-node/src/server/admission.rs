//! Decides whether a probing client may start its sync.
//!
//! A sync needs answers from 8 nodes, so work for one that never completes is wasted on all of them.
//! Overload is therefore refused before the sync starts, and requests are not dropped after that.
//! `journal/overload.md` has the measurements.

use std::{
    mem::take,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_wire::transport::datagram::{Admission, Probe};

/// A queue delay above this starts the limit on admissions.
const LIMIT_START_DELAY: Duration = Duration::from_millis(30);
/// The limit ends when no probe has found a delay above this for [`LIMIT_DURATION`].
const LIMIT_RENEWAL_DELAY: Duration = Duration::from_millis(10);
const LIMIT_DURATION: Duration = Duration::from_millis(600);
/// The syncs admitted per sync served, with empty queues. The load of an admitted sync arrives a
/// round trip later, so a higher value overfills the queues.
const MAXIMUM_GAIN: f64 = 1.25;
/// The gain falls by 1 with this much queue delay.
const GAIN_DELAY: Duration = Duration::from_millis(100);
const KEY_EXCHANGES_PER_SYNC: f64 = 8.0;
const TOKEN_LIMIT: f64 = 16.0;
/// Repeated probes leave this many tokens, so that their backlog does not delay new syncs.
const FIRST_PROBE_RESERVE: f64 = 12.0;
/// Real syncs send 7 datagrams per connection. More than this many are taken for a flood.
const FLOOD_DATAGRAMS_PER_CONNECTION: i64 = 32;
/// The time over which the two are compared. It spans many round trips.
const FLOOD_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// Positive if this period's datagrams exceed their share.
    flood_balance: i64,
    flood_period_start: Option<Instant>,
    /// Whether the last period had a flood of datagrams.
    is_flooded: bool,
    /// The key exchanges since the last probe.
    key_exchange_count: u64,
    /// The syncs that may be admitted while the limit holds.
    token_count: f64,
    limited_until: Option<Instant>,
}

/// Admits every sync while the queues are short, and otherwise about as many as the node serves.
#[derive(Default)]
pub(super) struct AdmissionControl(Mutex<State>);

impl AdmissionControl {
    pub(super) fn record_datagram(&self) {
        self.record_key_exchange(1);
    }

    pub(super) fn record_connection(&self) {
        self.record_key_exchange(-FLOOD_DATAGRAMS_PER_CONNECTION);
    }

    fn record_key_exchange(&self, flood_weight: i64) {
        let mut state = self.0.lock();
        state.flood_balance += flood_weight;
        state.key_exchange_count += 1;
    }

    /// The delays are the ages of the oldest waiting requests.
    ///
    /// Datagrams can have forged sources, so a flood of them must not refuse the clients that TCP
    /// can still serve.
    pub(super) fn decide_admission(
        &self,
        probe: Probe,
        datagram_delay: Duration,
        connection_delay: Duration,
        now: Instant,
    ) -> Admission {
        let mut state = self.0.lock();
        if now >= *state.flood_period_start.get_or_insert(now) + FLOOD_PERIOD {
            (state.is_flooded, state.flood_period_start) = (take(&mut state.flood_balance) > 0, Some(now));
        }
        let delay = if state.is_flooded { connection_delay } else { connection_delay.max(datagram_delay) };
        let gain = (MAXIMUM_GAIN - delay.div_duration_f64(GAIN_DELAY)).max(0.0);
        let served_count = take(&mut state.key_exchange_count) as f64 / KEY_EXCHANGES_PER_SYNC;
        state.token_count = TOKEN_LIMIT.min(state.token_count + gain * served_count);
        let is_limited = state.limited_until.is_some_and(|time| now < time);
        if delay > if is_limited { LIMIT_RENEWAL_DELAY } else { LIMIT_START_DELAY } {
            state.limited_until = Some(now + LIMIT_DURATION);
        } else if !is_limited {
            return Admission::Admitted;
        }
        let has_spare_capacity =
            delay <= LIMIT_RENEWAL_DELAY && state.token_count >= FIRST_PROBE_RESERVE + 1.0;
        if state.token_count < 1.0 || (probe != Probe::First && !has_spare_capacity) {
            return Admission::Busy;
        }
        state.token_count -= 1.0;
        Admission::Admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves 1,000 syncs with `datagram_count` datagrams each, between which two probes arrive.
    /// Returns the number of admitted probes, for the datagrams' and the connections' delays.
    fn count_admitted(
        control: &AdmissionControl,
        datagram_count: usize,
        delays_ms: [u64; 2],
        now: Instant,
    ) -> [usize; 2] {
        let [datagram_delay, connection_delay] = delays_ms.map(Duration::from_millis);
        let mut counts = [0; 2];
        for _ in 0..1000 {
            control.record_connection();
            (0..datagram_count).for_each(|_| control.record_datagram());
            for (index, probe) in [(1, Probe::Repeated), (0, Probe::First)] {
                let admission = control.decide_admission(probe, datagram_delay, connection_delay, now);
                counts[index] += usize::from(admission == Admission::Admitted);
            }
        }
        counts
    }

    #[test]
    fn a_backlog_ties_admissions_to_served_syncs_and_first_probes_have_priority() {
        let (control, now) = (AdmissionControl::default(), Instant::now());
        assert_eq!(count_admitted(&control, 7, [0, 125], now), [0, 0]);
        assert_eq!(count_admitted(&control, 7, [75, 20], now), [500, 0]);
        assert_eq!(count_admitted(&control, 7, [0, 0], now), [1000, 239]);
        assert_eq!(count_admitted(&control, 7, [30, 0], now + LIMIT_DURATION), [1000, 1000]);
    }

    #[test]
    fn a_flood_of_datagrams_refuses_no_sync_after_one_period() {
        let (control, now) = (AdmissionControl::default(), Instant::now());
        assert_eq!(count_admitted(&control, 100, [150, 0], now), [0, 0]);
        assert_eq!(count_admitted(&control, 100, [150, 0], now + FLOOD_PERIOD), [1000, 1000]);
        assert_eq!(
            count_admitted(&control, 7, [150, 125], now + 2 * FLOOD_PERIOD),
            [TOKEN_LIMIT as usize, 0]
        );
        assert_eq!(count_admitted(&control, 7, [150, 0], now + 3 * FLOOD_PERIOD), [0, 0]);
    }
}
