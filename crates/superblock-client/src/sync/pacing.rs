//! The pace of requests for claims while many peers are silent.
//!
//! Silence has two causes that need opposite reactions. If the peers are dead, others must be asked and
//! TCP must be tried. If the network is overloaded, both would keep it so. From three silent peers on, a
//! sync therefore sends one request per answer or per backoff, until the path is shown to be clear.

use std::time::Duration;

use rand::Rng;

use super::clock::LinkClock;

/// From this many peers that owe a datagram, requests are paced.
const SILENT_PEER_COUNT: usize = 3;
const LONGEST_BACKOFF: Duration = Duration::from_secs(3);
/// At these ages, a sync that is still paced asks the peers that have answered once more.
const PROBE_TIMES: [Duration; 2] = [Duration::from_secs(6), Duration::from_secs(10)];
/// This many answers in a row from one peer show a clear path.
pub(super) const PROBE_COUNT: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// The end of the current backoff, and its length. Set once pacing has begun.
    backoff: Option<(Duration, Duration)>,
    backoff_count: u32,
    has_new_answer: bool,
    is_path_clear: bool,
    probe_round_count: usize,
    /// The repeated requests that may be sent.
    retry_allowance: usize,
    /// The further peers that may be asked.
    widening_allowance: usize,
}

impl Pacer {
    /// Returns whether many peers have been silent at some time, so that loss is likely.
    pub(super) fn has_begun(&self) -> bool {
        self.backoff.is_some()
    }

    pub(super) fn is_active(&self) -> bool {
        self.backoff.is_some() && !self.is_path_clear
    }

    /// Ends pacing for the rest of the sync.
    pub(super) fn record_clear_path(&mut self) {
        self.is_path_clear = true;
    }

    /// An answer pays for one request: from a further peer that answered at once, for the next such peer.
    pub(super) fn record_answer(&mut self, is_from_widening: bool) {
        self.has_new_answer = true;
        *(if is_from_widening { &mut self.widening_allowance } else { &mut self.retry_allowance }) += 1;
    }

    /// Starts pacing if `silent_count` calls for it, and adds the allowance of a backoff that has ended.
    pub(super) fn update(
        &mut self,
        clock: &mut LinkClock,
        silent_count: usize,
        has_answer: bool,
        first_backoff: Duration,
        generator: &mut impl Rng,
    ) {
        if silent_count >= SILENT_PEER_COUNT {
            self.backoff.get_or_insert((
                clock.now() + if has_answer { first_backoff } else { Duration::ZERO },
                first_backoff,
            ));
        }
        while let Some((_, length)) =
            self.backoff.filter(|(end, _)| !self.is_path_clear && clock.has_reached(*end))
        {
            let length = if std::mem::take(&mut self.has_new_answer) {
                length
            } else {
                (2 * length).min(LONGEST_BACKOFF)
            };
            self.backoff = Some((clock.now() + length.mul_f64(generator.random_range(0.75..1.25)), length));
            self.retry_allowance = self.retry_allowance.max(1);
            // With no answer at all, most of the list may be gone, and one live peer must be found.
            let widening_count = if has_answer { self.backoff_count.min(1) } else { self.backoff_count * 2 };
            self.widening_allowance = self.widening_allowance.max(widening_count as usize);
            self.backoff_count += 1;
        }
    }

    /// Returns whether a round of probes is due.
    pub(super) fn take_probe_round(&mut self, clock: &mut LinkClock) -> bool {
        let is_due = self.is_active()
            && PROBE_TIMES.get(self.probe_round_count).is_some_and(|time| clock.has_reached(*time));
        self.probe_round_count += usize::from(is_due);
        is_due
    }

    /// Returns whether a silent peer may be asked again now.
    pub(super) fn take_retry(&mut self) -> bool {
        !self.is_active() || take_allowance(&mut self.retry_allowance)
    }

    /// Returns whether a further peer may be asked now.
    pub(super) fn take_widening(&mut self) -> bool {
        !self.is_active() || take_allowance(&mut self.widening_allowance)
    }
}

fn take_allowance(allowance: &mut usize) -> bool {
    allowance.checked_sub(1).map(|rest| *allowance = rest).is_some()
}
