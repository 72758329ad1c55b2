//! Decides when a download repeats a request to another source. This module performs no I/O and reads no clock.
//!
//! A slow source and a slow local link look alike, and on a slow link each repetition slows the download further.
//! A request is therefore repeated freely only while nothing arrives. Other repetitions have a budget.

use std::time::Duration;

use tokio::time::Instant;

use crate::peer::protocol::MAXIMUM_MESSAGE_BYTES;

/// The bounds on the silence before a repetition. The upper one applies once a response has begun.
const MINIMUM_SILENCE: Duration = Duration::from_millis(200);
pub(super) const MAXIMUM_SILENCE: Duration = Duration::from_secs(2);
/// Fewer bytes may be only keepalive messages and announcements.
pub(super) const ACTIVITY_BYTE_COUNT: u64 = 1024;
/// The time before a repetition while bytes arrive, with credit, and the least time without it.
const SLOW_DELAY: Duration = Duration::from_secs(3);
const UNBUDGETED_DELAY: Duration = Duration::from_secs(12);
/// The credit that one repetition costs. Each response earns 1.
const HEDGE_COST: u32 = 8;
const MAXIMUM_CREDIT: u32 = 2 * HEDGE_COST;
/// How long a fast response shows that the local link is fast.
const FAST_LINK_LIFETIME: Duration = Duration::from_secs(60 * 60);

/// Why a request is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HedgeReason {
    Silence,
    /// Bytes arrive, and the repetition costs credit.
    SlowResponse,
    /// Bytes arrive, there is no credit, and the response is far slower than the previous ones.
    OverdueResponse,
}

/// The state that all requests of one download share.
pub(super) struct HedgeBudget {
    credit: u32,
    /// The moving average of the responses' durations.
    mean_duration: Option<Duration>,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self { credit: MAXIMUM_CREDIT, mean_duration: None }
    }
}

impl HedgeBudget {
    pub fn record_hedge(&mut self, reason: HedgeReason) {
        if reason == HedgeReason::SlowResponse {
            self.credit = self.credit.saturating_sub(HEDGE_COST);
        }
    }

    /// A repetition that is answered first shows that the link was not the limit, and restores the credit.
    pub fn record_response(&mut self, duration: Duration, reason: Option<HedgeReason>) {
        let is_source_slow = reason.is_some_and(|reason| reason != HedgeReason::Silence);
        self.credit = if is_source_slow { MAXIMUM_CREDIT } else { MAXIMUM_CREDIT.min(self.credit + 1) };
        self.mean_duration = Some(self.mean_duration.map_or(duration, |mean| (mean * 3 + duration) / 4));
    }
}

/// Returns whether `byte_count` bytes in `duration` complete any response before [`UNBUDGETED_DELAY`].
pub(super) fn is_steady_response(byte_count: u64, duration: Duration) -> bool {
    duration <= UNBUDGETED_DELAY.mul_f64(byte_count as f64 / MAXIMUM_MESSAGE_BYTES as f64)
}

/// The steady responses that all downloads may await beyond [`SLOW_DELAY`]. Each new block is a download with its own
/// [`HedgeBudget`], so a slow link would otherwise carry every full block twice.
pub(super) struct SlowLinkBudget {
    wait_count: u32,
    fast_response_time: Option<Instant>,
}

impl Default for SlowLinkBudget {
    fn default() -> Self {
        Self { wait_count: 1, fast_response_time: None }
    }
}

impl SlowLinkBudget {
    pub fn record_fast_response(&mut self, time: Option<Instant>) {
        self.fast_response_time = self.fast_response_time.max(time);
    }

    /// Returns false if the request must be repeated, which also measures the link with another source.
    pub fn take_wait(&mut self, now: Instant) -> bool {
        if self.fast_response_time.is_some_and(|time| now < time + FAST_LINK_LIFETIME) {
            self.wait_count = 0;
            return false;
        }
        let remaining_count = self.wait_count.checked_sub(1);
        self.wait_count = remaining_count.unwrap_or(HEDGE_COST - 1);
        remaining_count.is_some()
    }
}

/// What one request knows of its sources.
#[derive(Clone, Copy)]
pub(super) struct Reception {
    /// The bytes that all sources of the download have sent.
    pub download_byte_count: u64,
    /// The most bytes that one source of this request has sent since it was asked.
    pub request_byte_count: u64,
    /// The delay that was expected of the source that was asked last.
    pub expected_delay: Duration,
    /// The sources that have not answered.
    pub source_count: u32,
    pub last_request_time: Instant,
}

/// The last time at which one request saw the download receive data.
pub(super) struct HedgeTimer {
    byte_count: u64,
    activity_time: Instant,
}

impl HedgeTimer {
    pub fn new(byte_count: u64, now: Instant) -> Self {
        Self { byte_count, activity_time: now }
    }

    /// Returns why the request must be repeated at `now`, if it must.
    pub fn find_reason(
        &mut self,
        budget: &HedgeBudget,
        reception: Reception,
        now: Instant,
    ) -> Option<HedgeReason> {
        if reception.download_byte_count >= self.byte_count + ACTIVITY_BYTE_COUNT {
            *self = Self::new(reception.download_byte_count, now);
        }
        let (mean_duration, delay) =
            (budget.mean_duration.unwrap_or_default(), now - reception.last_request_time);
        let silence_limit = match reception.request_byte_count >= ACTIVITY_BYTE_COUNT {
            true => MAXIMUM_SILENCE,
            false => {
                (reception.expected_delay.max(mean_duration) * 3).max(MINIMUM_SILENCE)
                    * reception.source_count
            }
        };
        if delay.min(now - self.activity_time) >= silence_limit.min(MAXIMUM_SILENCE) {
            Some(HedgeReason::Silence)
        } else if delay >= SLOW_DELAY && budget.credit >= HEDGE_COST {
            Some(HedgeReason::SlowResponse)
        } else {
            (delay >= UNBUDGETED_DELAY.max(mean_duration * 3)).then_some(HedgeReason::OverdueResponse)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds of the repetitions of a request that receives `bytes_per_second` for `seconds`.
    fn list_hedge_times(budget: &mut HedgeBudget, bytes_per_second: u64, seconds: u64) -> Vec<u64> {
        let start_time = Instant::now();
        let (mut timer, mut times) = (HedgeTimer::new(0, start_time), Vec::new());
        for milliseconds in (0..seconds * 1000).step_by(100) {
            let byte_count = bytes_per_second * milliseconds / 1000;
            let reception = Reception {
                download_byte_count: byte_count,
                request_byte_count: byte_count,
                expected_delay: Duration::ZERO,
                source_count: times.len() as u32 + 1,
                last_request_time: start_time + Duration::from_millis(times.last().copied().unwrap_or(0)),
            };
            if let Some(reason) =
                timer.find_reason(budget, reception, start_time + Duration::from_millis(milliseconds))
            {
                budget.record_hedge(reason);
                times.push(milliseconds);
            }
        }
        times
    }

    #[test]
    fn silent_and_dripping_sources_lose_a_request() {
        assert_eq!(list_hedge_times(&mut HedgeBudget::default(), 0, 2), [200, 600, 1200]);
        assert_eq!(list_hedge_times(&mut HedgeBudget::default(), 8000, 31), [3000, 6000, 18_000, 30_000]);
    }

    #[test]
    fn steady_responses_are_awaited_only_until_one_source_was_fast() {
        let (mut budget, now) = (SlowLinkBudget::default(), Instant::now());
        assert_eq!(Vec::from_iter((0..20).filter(|_| !budget.take_wait(now))), [1, 9, 17]);
        budget.record_fast_response(Some(now));
        assert!((0..20).all(|_| !budget.take_wait(now)));
        assert_eq!([(); 2].map(|()| budget.take_wait(now + FAST_LINK_LIFETIME)), [false, true]);
    }

    #[test]
    fn slow_link_repeats_one_request_in_eight() {
        for seconds in [4, 30] {
            let (mut budget, mut hedge_count) = (HedgeBudget::default(), 0);
            for _ in 0..80 {
                hedge_count += list_hedge_times(&mut budget, 262_144 / seconds, seconds).len();
                budget.record_response(Duration::from_secs(seconds), None);
            }
            assert!(hedge_count <= 80 / 8 + 3, "{hedge_count} repetitions of responses of {seconds} s");
        }
    }
}
