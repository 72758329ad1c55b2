//! The pace of requests for claims while many peers are silent.
//!
//! Silence has two causes that need opposite reactions. If the peers are dead, others must be asked and
//! TCP must be tried. If the network is overloaded, both would keep it so. From three silent peers on, a
//! sync therefore sends one request per answer or per backoff, until the path is shown to be clear.

use std::time::Duration;

use rand::Rng;

use super::{clock::LinkClock, read_switch};

/// From this many peers that owe a datagram, requests are paced.
const SILENT_PEER_COUNT: usize = 3;
/// Without any answer, the first backoff after which further peers are asked.
const BLIND_WIDENING_BACKOFF: u32 = 4;
/// The time from the first answer until the peers that have answered are probed, and between probes.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// The time until the first probe if several answers were late, so that dead peers are the unlikely cause.
const CONGESTED_PROBE_DELAY: Duration = Duration::from_secs(12);
/// This many answers in a row from one peer show a clear path.
pub(super) const PROBE_COUNT: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// The end of the current backoff, and its length. Set once pacing has begun.
    backoff: Option<(Duration, Duration)>,
    backoff_count: u32,
    first_answer_at: Option<Duration>,
    has_new_answer: bool,
    /// The peers that answered after they had seemed silent.
    late_answer_count: u32,
    is_path_clear: bool,
    last_probe_at: Option<Duration>,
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

    pub(super) fn has_late_answer(&self) -> bool {
        self.late_answer_count > 0
    }

    /// Returns whether the silent peers are probably alive, because one of them has answered late.
    pub(super) fn is_congested(&self) -> bool {
        self.is_active() && self.has_late_answer() && read_switch!("QUIET", 1) == 1
    }

    /// Returns whether a sync without any answer may try Noise in this backoff: in the first, because UDP
    /// may be blocked, and then not until an overload has had time to pass.
    pub(super) fn is_fallback_turn(&self) -> bool {
        !self.is_active()
            || self.backoff_count == read_switch!("FIRST_TCP", 1)
            || self.backoff_count > read_switch!("BLIND_TCP", 3)
    }

    /// Ends pacing for the rest of the sync.
    pub(super) fn record_clear_path(&mut self) {
        self.is_path_clear = true;
    }

    pub(super) fn record_late_answer(&mut self) {
        self.late_answer_count += 1;
    }

    /// A peer has dropped a request for its load. That begins pacing, with a long backoff.
    pub(super) fn record_refusal(&mut self, now: Duration, is_new_peer: bool, generator: &mut impl Rng) {
        self.late_answer_count += u32::from(is_new_peer);
        self.retry_allowance = 0;
        let shortest = Duration::from_millis(read_switch!("BUSY", 1500).into());
        if self.backoff.is_none_or(|(_, length)| length < shortest) {
            self.backoff = Some((now + shortest.mul_f64(generator.random_range(0.5..1.5)), shortest));
        }
    }

    /// An answer pays for one request: from a further peer that answered at once, for the next such peer.
    pub(super) fn record_answer(&mut self, now: Duration, is_from_widening: bool) {
        self.first_answer_at.get_or_insert(now);
        self.has_new_answer = true;
        *(if is_from_widening { &mut self.widening_allowance } else { &mut self.retry_allowance }) +=
            if self.is_congested() && !is_from_widening { read_switch!("PAY", 3) as usize } else { 1 };
    }

    /// Starts pacing if `silent_count` calls for it, and adds the allowance of a backoff that has ended.
    pub(super) fn update(
        &mut self,
        clock: &mut LinkClock,
        silent_count: usize,
        first_backoff: Duration,
        generator: &mut impl Rng,
    ) {
        let has_answer = self.first_answer_at.is_some();
        if silent_count >= SILENT_PEER_COUNT {
            self.backoff.get_or_insert((clock.now() + first_backoff * u32::from(has_answer), first_backoff));
        }
        while let Some((_, length)) =
            self.backoff.filter(|(end, _)| !self.is_path_clear && clock.has_reached(*end))
        {
            let has_progress = std::mem::take(&mut self.has_new_answer)
                && (!self.is_congested() || read_switch!("HOLD", 0) == 1);
            let length = if has_progress {
                length
            } else {
                (2 * length).min(Duration::from_secs(read_switch!("BACKOFF", 8).into()))
            };
            self.backoff = Some((clock.now() + length.mul_f64(generator.random_range(0.75..1.25)), length));
            self.retry_allowance = self.retry_allowance.max(1);
            let widening_count = match (has_answer, self.backoff_count) {
                (true, count) => u32::from((1..=read_switch!("WIDEN", 2)).contains(&count)),
                // Most of the list may be gone, and one live peer must be found.
                (false, count) => {
                    8 * (count + 1).saturating_sub(read_switch!("BLIND", BLIND_WIDENING_BACKOFF))
                }
            };
            self.widening_allowance = self.widening_allowance.max(widening_count as usize);
            self.backoff_count += 1;
        }
    }

    /// Returns whether a round of probes is due.
    pub(super) fn take_probe_round(&mut self, clock: &mut LinkClock) -> bool {
        let Some(first_answer_at) = self.first_answer_at.filter(|_| self.is_active()) else { return false };
        let delay = if self.late_answer_count > 1 { CONGESTED_PROBE_DELAY } else { PROBE_INTERVAL }
            * read_switch!("PROBE", 10)
            / 10;
        let repetition_time = self.last_probe_at.map(|time| time + 2 * PROBE_INTERVAL);
        let is_due = clock.has_reached((first_answer_at + delay).max(repetition_time.unwrap_or_default()));
        self.last_probe_at = if is_due { Some(clock.now()) } else { self.last_probe_at };
        is_due
    }

    /// Returns whether a silent peer may be asked again now.
    pub(super) fn take_retry(&mut self) -> bool {
        !self.is_active() || take_allowance(&mut self.retry_allowance)
    }

    /// Returns whether a further peer may be asked now.
    pub(super) fn take_widening(&mut self) -> bool {
        !self.is_active() || (!self.is_congested() && take_allowance(&mut self.widening_allowance))
    }
}

fn take_allowance(allowance: &mut usize) -> bool {
    allowance.checked_sub(1).map(|rest| *allowance = rest).is_some()
}
