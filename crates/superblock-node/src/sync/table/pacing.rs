//! How much one download requests at once, and when it is stalled.
//!
//! A slow source and a slow local link look alike, and on a slow link each repeated request slows the download further.
//! So a download counts as stalled only while all its sources together send far less than the link is known to carry.
//! While that rate is low, a *probe* of 4 KiB from an idle source can show that the link carries more.

use std::time::Duration;

use tokio::time::Instant;

/// The requests in flight are those that the link delivers in this time.
const WINDOW_DURATION: Duration = Duration::from_secs(2);
/// The window's greatest growth per round trip, because one short response can arrive in a burst.
const MAXIMUM_GROWTH: f64 = 8.0;
/// Fewer bytes say little about a link's rate.
pub(super) const SAMPLE_BYTE_COUNT: u64 = 64 << 10;
/// In bytes per second: the range and the initial value of [`MinimumRate`]. A full block takes 2, 11 and 170 s at these.
const HIGHEST_RATE: f64 = 128e3;
const INITIAL_RATE: f64 = 24e3;
const LOWEST_RATE: f64 = 1.5e3;
/// The silence before a stall is at least the time for this many bytes at the minimum rate.
const SILENCE_BYTE_COUNT: f64 = 16e3;
const MINIMUM_SILENCE: Duration = Duration::from_millis(200);
const MAXIMUM_SILENCE: Duration = Duration::from_secs(2);
/// The longest pause that earlier bytes excuse.
const MAXIMUM_CREDIT: Duration = Duration::from_secs(1);
/// A repeated request that is answered within this time shows a slow source, and one that is not shows a slow link.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a download waits for a response before its first probe of the link. Each later wait is eight times as long.
const PROBE_DELAY: Duration = Duration::from_millis(300);
/// The least wait on a link that two sources have shown to be slow, where each probe delays the blocks.
const LIMITED_PROBE_DELAY: Duration = Duration::from_secs(2);
/// The time besides the round trip in which the 4 KiB of a probe show a link with twice [`HIGHEST_RATE`].
const PROBE_DURATION: Duration = Duration::from_millis(16);

/// A quarter of the rate that the node's link has shown, in bytes per second.
#[derive(Debug, Default, PartialEq)]
pub(super) enum MinimumRate {
    #[default]
    Unknown,
    /// The link may carry more.
    Shown(f64),
    /// Two sources together were no faster.
    Limited(f64),
}

impl MinimumRate {
    /// Inbound peers cost nothing, so only a measurement excuses a slow one.
    fn get_rate(&self, is_outbound: bool) -> f64 {
        match self {
            Self::Shown(rate) | Self::Limited(rate) => *rate,
            Self::Unknown if is_outbound => INITIAL_RATE,
            Self::Unknown => HIGHEST_RATE,
        }
    }
}

pub(super) struct Pacer {
    /// The expected bytes of the responses that may be in flight. One always may.
    pub window: u64,
    /// The bytes that the sources have sent while they had requests.
    pub received_byte_count: u64,
    /// The time up to which the download has kept the minimum rate.
    progress_time: Instant,
    /// The stalls since the last useful response.
    stall_count: u32,
    /// When an outbound peer was first asked after such a stall.
    repetition_time: Option<Instant>,
    probe_delay: Duration,
    /// The index and the time of the last probe.
    probe: Option<(u64, Instant)>,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            window: 0,
            received_byte_count: 0,
            progress_time: now,
            stall_count: 0,
            repetition_time: None,
            probe_delay: PROBE_DELAY,
            probe: None,
        }
    }

    /// `is_first` means that no other request is awaited.
    pub fn record_request(&mut self, is_first: bool, is_outbound: bool, now: Instant) {
        if self.stall_count > 0 && is_outbound {
            self.repetition_time.get_or_insert(now);
        }
        if is_first {
            self.progress_time = now;
        }
    }

    pub fn record_bytes(
        &mut self,
        byte_count: u64,
        is_outbound: bool,
        minimum_rate: &MinimumRate,
        now: Instant,
    ) {
        self.received_byte_count += byte_count;
        let own_rate = self.window as f64 / WINDOW_DURATION.as_secs_f64();
        let required_rate = (minimum_rate.get_rate(is_outbound) / 4f64.powi(self.stall_count.min(4) as i32))
            .max(own_rate / 8.0 / f64::from(self.stall_count + 1));
        let credit = Duration::from_secs_f64(byte_count as f64 / required_rate);
        self.progress_time = (self.progress_time + credit).min(now + MAXIMUM_CREDIT);
    }

    /// Records a response with blocks, during whose `duration` all sources together sent `byte_count` bytes.
    pub fn record_sample(
        &mut self,
        byte_count: u64,
        duration: Duration,
        minimum_rate: &mut MinimumRate,
        now: Instant,
    ) {
        let growth = WINDOW_DURATION.div_duration_f64(duration).min(MAXIMUM_GROWTH);
        let window = (byte_count as f64 * growth) as u64;
        self.window = window.max(window.midpoint(self.window));
        let rate = (byte_count as f64 / duration.as_secs_f64() / 4.0).clamp(LOWEST_RATE, HIGHEST_RATE);
        // Only two sources that are slow together show a slow link.
        match self.repetition_time.map(|time| now - time) {
            Some(wait) if wait < REPETITION_TIMEOUT && duration <= wait => {
                *minimum_rate = MinimumRate::Shown(HIGHEST_RATE)
            }
            _ if byte_count < SAMPLE_BYTE_COUNT => {}
            Some(wait) if wait >= REPETITION_TIMEOUT => *minimum_rate = MinimumRate::Limited(rate),
            _ if rate <= minimum_rate.get_rate(true) => {}
            _ if matches!(minimum_rate, MinimumRate::Limited(_)) => {
                *minimum_rate = MinimumRate::Limited(rate)
            }
            _ => *minimum_rate = MinimumRate::Shown(rate),
        }
    }

    pub fn record_useful_response(&mut self, now: Instant) {
        (self.progress_time, self.stall_count, self.repetition_time) = (now, 0, None);
    }

    /// Returns when the download is stalled unless more bytes arrive, if the fastest awaited source has `latency`.
    pub fn get_stall_time(&self, latency: Duration, minimum_rate: &MinimumRate) -> Instant {
        let silence =
            Duration::from_secs_f64(SILENCE_BYTE_COUNT / minimum_rate.get_rate(true)).max(3 * latency);
        self.progress_time + (silence.max(MINIMUM_SILENCE) * (self.stall_count + 1)).min(MAXIMUM_SILENCE)
    }

    /// Returns when another source should send a probe, if the oldest awaited request was sent at `request_time`.
    pub fn get_probe_time(&self, request_time: Instant, minimum_rate: &MinimumRate) -> Option<Instant> {
        let start_time = self.probe.map_or(request_time, |(_, time)| time.max(request_time));
        // Two colluding sources can be slow together, so neither a stall nor a limited rate is final.
        let is_limited = matches!(minimum_rate, MinimumRate::Limited(_));
        let delay = if is_limited { self.probe_delay.max(LIMITED_PROBE_DELAY) } else { self.probe_delay };
        (minimum_rate.get_rate(true) < HIGHEST_RATE || self.stall_count > 0).then(|| start_time + delay)
    }

    pub fn record_probe(&mut self, index: u64, now: Instant) {
        (self.probe, self.probe_delay) = (Some((index, now)), 8 * self.probe_delay);
    }

    /// Raises `minimum_rate` and returns true if `index` is that of the probe, and its response took hardly more than `round_trip`.
    pub fn record_probe_response(
        &mut self,
        index: u64,
        round_trip: Duration,
        minimum_rate: &mut MinimumRate,
        now: Instant,
    ) -> bool {
        let is_timely = self.probe.is_some_and(|(probe_index, time)| {
            probe_index == index && now <= time + round_trip + PROBE_DURATION
        });
        if is_timely {
            // A second slow source gets no time of its own on a link that is known to be fast.
            if self.stall_count > 0 {
                self.progress_time = now - MAXIMUM_SILENCE - MAXIMUM_CREDIT;
            }
            (*minimum_rate, self.probe_delay) = (MinimumRate::Shown(HIGHEST_RATE), PROBE_DELAY);
            (self.stall_count, self.repetition_time) = (0, None);
        }
        is_timely
    }

    pub fn record_stall(&mut self, now: Instant) {
        (self.progress_time, self.stall_count) = (now, self.stall_count + 1);
    }
}

#[test]
fn only_a_repetition_that_has_waited_lowers_the_minimum_rate() {
    for (wait, expected) in [
        (Duration::from_millis(10), MinimumRate::Shown(HIGHEST_RATE)),
        (REPETITION_TIMEOUT, MinimumRate::Limited(4096.0)),
    ] {
        let (now, mut minimum_rate) = (Instant::now(), MinimumRate::Shown(HIGHEST_RATE));
        let mut pacer = Pacer::new(now);
        pacer.record_stall(now);
        pacer.record_request(true, true, now);
        pacer.record_sample(SAMPLE_BYTE_COUNT, Duration::from_secs(4), &mut minimum_rate, now + wait);
        assert_eq!(minimum_rate, expected);
    }
}
