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
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// Without any answer, the backoffs after which an overload has had time to pass. They take about 9 s.
const SILENT_BACKOFF_COUNT: u32 = 4;
/// The repeated requests that an answer pays for under congestion. Nodes have begun to answer this session.
const CONGESTED_ANSWER_ALLOWANCE: usize = 3;
/// Pacing that begins later than this is no sign of an overload.
const EARLY_PACING_TIME: Duration = Duration::from_secs(4);
/// The time from the first answer until the peers that have answered are probed, and between later probes.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// The time until the first probe if several answers were late, so that dead peers are the unlikely cause.
const CONGESTED_PROBE_DELAY: Duration = Duration::from_secs(2);
/// This many answers in a row from one peer show a clear path.
pub(super) const PROBE_COUNT: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// The end of the current backoff, and its length. Set once pacing has begun.
    backoff: Option<(Duration, Duration)>,
    backoff_count: u32,
    has_begun_early: bool,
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
        self.is_active() && self.has_late_answer()
    }

    /// Returns whether congestion, and not a peer, explains the sync's age. Hostile peers cannot prolong this
    /// beyond the first probe of an honest one.
    pub(super) fn is_congested_since_start(&self) -> bool {
        self.is_congested() && self.has_begun_early
    }

    /// Returns whether a sync without an answer by datagram may try Noise now. It does so once in case UDP
    /// is blocked, and one backoff later if it `is_returning`, because datagrams have probably worked before.
    pub(super) fn is_fallback_turn(&self, is_returning: bool) -> bool {
        !self.is_active()
            || self.first_answer_at.is_some()
            || self.backoff_count == 1 + u32::from(is_returning)
            || self.backoff_count > SILENT_BACKOFF_COUNT
    }

    /// Ends pacing for the rest of the sync.
    pub(super) fn record_clear_path(&mut self) {
        self.is_path_clear = true;
    }

    pub(super) fn record_late_answer(&mut self) {
        self.late_answer_count += 1;
    }

    /// An answer pays for one request: from a further peer that answered at once, for the next such peer.
    pub(super) fn record_answer(&mut self, now: Duration, is_from_widening: bool) {
        self.first_answer_at.get_or_insert(now);
        self.has_new_answer = true;
        match (self.is_congested(), is_from_widening) {
            (true, _) => self.retry_allowance += CONGESTED_ANSWER_ALLOWANCE,
            (false, true) => self.widening_allowance += 1,
            (false, false) => self.retry_allowance += 1,
        }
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
            self.has_begun_early |= clock.now() < EARLY_PACING_TIME;
            self.backoff.get_or_insert((clock.now() + first_backoff * u32::from(has_answer), first_backoff));
        }
        while let Some((_, length)) =
            self.backoff.filter(|(end, _)| !self.is_path_clear && clock.has_reached(*end))
        {
            let has_progress = std::mem::take(&mut self.has_new_answer) && !self.is_congested();
            let length = if has_progress { length } else { (2 * length).min(LONGEST_BACKOFF) };
            self.backoff = Some((clock.now() + length.mul_f64(generator.random_range(0.75..1.25)), length));
            // Without any answer, most of the list may be gone. One live peer must be found, or the sync must end.
            let excess_count = (self.backoff_count + 1).saturating_sub(SILENT_BACKOFF_COUNT);
            let (retry_count, widening_count) = match has_answer {
                true => (1, u32::from((1..=2).contains(&self.backoff_count))),
                false => ((8 * excess_count.saturating_sub(1).pow(2)).max(1), 8 * excess_count),
            };
            self.retry_allowance = self.retry_allowance.max(retry_count as usize);
            self.widening_allowance = self.widening_allowance.max(widening_count as usize);
            self.backoff_count += 1;
        }
    }

    /// Returns whether a round of probes is due.
    pub(super) fn take_probe_round(&mut self, clock: &mut LinkClock) -> bool {
        let Some(first_answer_at) = self.first_answer_at.filter(|_| self.is_active()) else { return false };
        let delay = if self.late_answer_count > 1 { CONGESTED_PROBE_DELAY } else { FIRST_PROBE_DELAY };
        let repetition_time = self.last_probe_at.map(|time| time + PROBE_INTERVAL);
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
