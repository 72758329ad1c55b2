//! Estimates the node's capacity from the idle time of its cores.
//!
//! Where the kernel's packet processing precedes the node, a delay appears only when no time is left, and the node then cannot
//! answer hellos either. The idle time shows the capacity before that.

use crate::controller::Mean;

/// The usage is a mean over about this time.
const USAGE_SECONDS: f64 = 0.3;
/// The same for the usage while the gate is open, which is also the interval of those samples.
pub(crate) const BASELINE_SECONDS: f64 = 0.4;
/// A smaller rise of the usage above the baseline may be noise, or other work has had the cores before.
const MINIMUM_USAGE_RISE: f64 = 0.2;
const HIGH_USAGE: f64 = 0.65;

/// The part of the time in which the cores were busy, and the packets a second.
#[derive(Default)]
struct Load {
    usage: Mean,
    throughput: Mean,
}

impl Load {
    fn add_samples(&mut self, usage: f64, packet_count: f64, duration: f64, time_constant: f64) {
        self.usage.add_samples(usage * duration, duration, duration / time_constant);
        self.throughput.add_samples(packet_count, duration, duration / time_constant);
    }
}

#[derive(Default)]
pub(crate) struct Processor {
    /// The packets and the time since the last sample, and whether the gate was closed at that sample.
    packet_count: f64,
    duration: f64,
    was_closed: bool,
    baseline: Load,
    /// Since the gate has closed.
    recent: Load,
}

impl Processor {
    pub fn record_packets(&mut self, packet_count: f64, duration: f64) {
        self.packet_count += packet_count;
        self.duration += duration;
    }

    /// `usage` is that since the last call.
    pub fn record_usage(&mut self, usage: f64, is_closed: bool) {
        let (packet_count, duration) =
            (std::mem::take(&mut self.packet_count), std::mem::take(&mut self.duration));
        if !std::mem::replace(&mut self.was_closed, is_closed) && (!is_closed || duration > USAGE_SECONDS) {
            self.baseline.add_samples(usage, packet_count, duration, BASELINE_SECONDS);
            self.recent = Load::default();
        } else {
            self.recent.add_samples(usage, packet_count, duration, USAGE_SECONDS);
        }
    }

    pub fn has_high_usage(&self) -> bool {
        self.recent.usage.get_value() > HIGH_USAGE
    }

    /// Returns the packets a second that would leave no idle time, extrapolated from the baseline.
    pub fn estimate_capacity(&self) -> Option<f64> {
        let (usage, throughput) = (self.recent.usage.get_value(), self.recent.throughput.get_value());
        let usage_rise = usage - self.baseline.usage.get_value();
        let throughput_rise = throughput - self.baseline.throughput.get_value();
        (usage_rise > MINIMUM_USAGE_RISE && throughput_rise > 0.0)
            .then(|| throughput + throughput_rise * (1.0 - usage) / usage_rise)
    }
}
