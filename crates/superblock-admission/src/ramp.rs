//! The slow start of a surge. A node that admitted all of it until it measured a queue would already have sent seconds of work into its link.

use crate::{SESSION_PACKETS, TICK_INTERVAL, controller::Samples};

/// The first rate of a node that has carried no load lately.
const FIRST_RATE: f64 = 30.0 * SESSION_PACKETS;
/// Otherwise it is this multiple of the highest rate without a strain, which is forgotten within about [`PROVEN_SECONDS`].
const PROVEN_FACTOR: f64 = 1.5;
const PROVEN_SECONDS: f64 = 600.0;
/// It is at least this part of the surge, which even ten times the capacity does not make harmful.
const OFFERED_SHARE: f64 = 0.12;
/// The growth in each update without any delay. Any surge then passes after 0.2 s.
const GROWTH: f64 = 0.7;
/// At this delay the growth is at its minimum.
const SLOW_DELAY_SECONDS: f64 = 0.02;
const MINIMUM_GROWTH: f64 = 0.08;
/// The ramp ends after this time without a deferral.
const END_SECONDS: f64 = 1.0;

#[derive(Default)]
pub(crate) struct Ramp {
    /// The packets a second for sessions, and the time of the last deferral.
    state: Option<(f64, f64)>,
    proven_rate: f64,
}

impl Ramp {
    pub fn get_rate(&self) -> Option<f64> {
        self.state.map(|(rate, _)| rate)
    }

    pub fn start_ramp(&mut self, now: f64) {
        self.state.get_or_insert((FIRST_RATE.max(PROVEN_FACTOR * self.proven_rate), now));
    }

    pub fn limit_rate(&mut self, limit: f64) {
        self.state.iter_mut().for_each(|(rate, _)| *rate = rate.min(limit));
    }

    pub fn end_ramp(&mut self) {
        self.state = None;
    }

    /// `carried_rate` is the sessions' packets a second, or 0 under a strain.
    pub fn update_rate(&mut self, now: f64, duration: f64, delay: f64, samples: &Samples, carried_rate: f64) {
        self.proven_rate = carried_rate.max(self.proven_rate * (-duration / PROVEN_SECONDS).exp());
        let offered_rate =
            samples.hello_count * samples.session_packets / duration.max(TICK_INTERVAL.as_secs_f64());
        self.state.iter_mut().for_each(|(rate, _)| *rate = rate.max(OFFERED_SHARE * offered_rate));
        if let Some((rate, time)) = self.state.as_mut().filter(|_| samples.has_deferral) {
            *rate *= 1.0 + (GROWTH * (1.0 - delay / SLOW_DELAY_SECONDS)).max(MINIMUM_GROWTH);
            *time = now;
        }
        self.state.take_if(|(_, time)| now >= *time + END_SECONDS);
    }
}
