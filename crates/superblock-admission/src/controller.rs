//! Finds the rate of packets that the node and its links can carry.
//!
//! It has two signals: the delay that the node measures itself, and the part of the admitted sessions' requests that follow
//! a loss, which shows a link that the node cannot observe. Under congestion the *measured throughput* is the capacity, so the
//! rate starts from it and follows it. The first rate is thus right at any scale, and traffic that the gate cannot refuse causes no spiral.
//! Where the cores are the bottleneck, their idle time gives the capacity sooner, and lets the rate leave room for hellos.

use crate::{SESSION_PACKETS, forecast::Forecast, processor::Processor, ramp::Ramp};

/// A longer delay closes the gate. A block stalls a loaded core for about this long.
const CONGESTED_DELAY_SECONDS: f64 = 0.1;
/// The delay at which the rate is the capacity.
const TARGET_DELAY_SECONDS: f64 = 0.05;
/// A longer delay makes the node busy.
const BUSY_DELAY_SECONDS: f64 = 0.012;
/// The delay is a mean over about this time.
const DELAY_SECONDS: f64 = 0.3;
/// A sample counts as at most this, so a pause of the process is no congestion.
const MAXIMUM_DELAY_SECONDS: f64 = 0.3;
/// The rate is set to remove the delay's difference from its target in this time.
const DRAIN_SECONDS: f64 = 0.6;
/// A higher part of repeats closes the gate. Links that lose 20% of the packets in each direction cause about 0.3.
const CONGESTED_LOSS: f64 = 0.36;
/// A higher part makes the node busy. While the gate is closed, this much above the lowest recent loss is congestion.
const EXCESS_LOSS: f64 = 0.05;
/// An open gate closes for such an excess over the usual loss too, if the throughput has risen by this factor.
const LOAD_RISE_FACTOR: f64 = 1.3;
const USUAL_SECONDS: f64 = 30.0;
/// The rise per second of that lowest loss.
const BASE_LOSS_GROWTH: f64 = 0.005;
/// The loss is a mean over about this time, and at least over [`LOSS_REQUEST_COUNT`] requests.
const LOSS_SECONDS: f64 = 1.0;
const LOSS_REQUEST_COUNT: f64 = 60.0;
/// The requests a second of light sources from which only those count.
const LIGHT_REQUEST_RATE: f64 = 4.0;
/// A wallet reports a loss up to this much later.
const LOSS_LAG_SECONDS: f64 = 1.5;
const THROUGHPUT_SECONDS: f64 = 0.5;
/// The growth per second after congestion. It doubles with each [`DOUBLING_SECONDS`] in which an idle node defers sessions.
const FIRST_GROWTH: f64 = 0.02;
const DOUBLING_SECONDS: f64 = 1.0;
const MAXIMUM_GROWTH: f64 = 2.0;
/// The additive growth per second, with which nodes that share a core or a link converge to equal rates.
const FAIR_GROWTH_PACKETS: f64 = 0.2 * SESSION_PACKETS;
const MINIMUM_RATE: f64 = 3.0 * SESSION_PACKETS;
/// The sessions get this part of the rate, however many hellos and claim requests arrive.
const MINIMUM_GATED_SHARE: f64 = 0.1;
/// The sessions' part takes this long to rise to the whole rate. A session causes its last packets a second after its admission.
const RISE_SECONDS: f64 = 3.0;
/// The capacity follows a lower rate within about this time.
const CAPACITY_SECONDS: f64 = 4.0;
/// The same after a queue. A starved node does not see most of its packets, and would book its whole calendar at that rate.
const STARVED_CAPACITY_SECONDS: f64 = 30.0;
/// While the idle time sets the rate, the capacity follows it within about this time, without and with a queue. A node that has
/// been kept from running reads many packets at once.
const CPU_CAPACITY_SECONDS: [f64; 2] = [0.7, 2.0];
/// The target delay then. Due tickets arrive however slow the node is, and are repeated like hellos.
const SHORT_TARGET_DELAY_SECONDS: f64 = 0.02;
/// A lack of idle time lowers the rate at most to this part of the peak throughput, because other work may have taken it.
const LOWEST_PEAK_SHARE: f64 = 0.4;
/// Hellos *saturate* cores of a high usage if they ask for this multiple of the rate.
const SATURATION_FACTOR: f64 = 2.0;
/// Fewer hellos a second cannot, and the usage is that of other work.
const SATURATION_HELLO_RATE: f64 = 80.0;
/// The rate then leaves this many packets unused for each hello. An unanswered one causes several more.
const HEADROOM_PACKETS: f64 = 0.8;
/// The longest waits during a ramp, and after a long growth without congestion.
const RAMP_WAIT_SECONDS: f64 = 0.3;
const SEARCH_WAIT_SECONDS: f64 = 2.0;
/// The gate opens after this time without congestion or a deferral. Wallets of 0.4.0 back off for up to 16 s.
const LIMIT_SECONDS: f64 = 16.0;

/// What the gate has observed since the last update.
#[derive(Default)]
pub(crate) struct Samples {
    pub packet_count: f64,
    /// The part of `packet_count` that took no tokens.
    pub ungated_packet_count: f64,
    /// For light sources and for heavy ones: the requests that followed a loss, and all requests.
    pub request_counts: [(f64, f64); 2],
    pub has_deferral: bool,
    pub has_tickets: bool,
    /// The first hellos of calls, and the packets that each asks for.
    pub hello_count: f64,
    pub session_packets: f64,
    /// The busy part of the cores' time since the last such sample.
    pub cpu_usage: Option<f64>,
}

/// Packets a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rates {
    pub total: f64,
    /// The part for sessions.
    pub gated: f64,
}

/// A mean whose weights decay with time. It has no bias towards 0 at its start.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mean {
    sum: f64,
    weight: f64,
}

impl Mean {
    pub fn add_samples(&mut self, sum: f64, weight: f64, decay_exponent: f64) {
        let factor = (-decay_exponent).exp();
        (self.sum, self.weight) = (factor * self.sum + sum, factor * self.weight + weight);
    }

    pub fn get_weight(self) -> f64 {
        self.weight
    }

    pub fn get_value(self) -> f64 {
        if self.weight > 0.0 { self.sum / self.weight } else { 0.0 }
    }

    /// Returns whether a mean of events a second exceeds `limit` by two standard deviations.
    fn exceeds_rate(self, limit: f64) -> bool {
        self.sum > limit * self.weight + 2.0 * (limit * self.weight).sqrt() + 2.0
    }

    /// Returns whether a mean of zeros and ones exceeds `limit` by two standard deviations.
    fn exceeds_share(self, limit: f64) -> bool {
        self.sum > limit * self.weight + 2.0 * (limit * (1.0 - limit) * self.weight).sqrt() + 2.0
    }
}

/// The state while the gate is closed, which means that it admits at a rate.
#[derive(Clone, Copy)]
struct Limit {
    /// The rate at the target delay.
    rate: f64,
    /// What follows from `rate` at the current delay.
    rates: Rates,
    /// Like `rate`, but it falls slowly.
    capacity: f64,
    /// The time since the last congestion in which the node has deferred sessions without a queue.
    growth_seconds: f64,
    /// The loss that a lower rate does not remove.
    base_loss: f64,
    /// The highest throughput under congestion.
    peak_throughput: f64,
    has_had_queue: bool,
    /// Whether hellos have saturated the cores, and no loss has lowered the rate lately.
    is_cpu_bound: bool,
    /// The time for which losses have been reported.
    congested_seconds: f64,
    /// When a loss last lowered the rate.
    loss_time: f64,
    /// When a session was last deferred, or congestion measured.
    active_time: f64,
}

#[derive(Default)]
pub(crate) struct Controller {
    pub samples: Samples,
    limit: Option<Limit>,
    ramp: Ramp,
    processor: Processor,
    /// Whether the cores have a high usage while tickets wait, and whether hellos saturate them.
    lacks_cpu_time: bool,
    is_saturated: bool,
    is_starved: bool,
    delay: f64,
    /// Since the last decrease for a loss.
    loss: Mean,
    recent_loss: Mean,
    /// Means over [`USUAL_SECONDS`] in which the node had clients and no strain.
    usual_loss: Mean,
    usual_throughput: Mean,
    light_request_rate: Mean,
    throughput: Mean,
    ungated_rate: Mean,
    hello_rate: Mean,
}

impl Controller {
    /// Returns `None` while the gate is open.
    pub fn get_rates(&self) -> Option<Rates> {
        self.limit
            .map(|limit| limit.rates)
            .or(self.ramp.get_rate().map(|rate| Rates { total: rate, gated: rate }))
    }

    /// Returns `None` while the gate is open.
    pub fn get_forecast(&self) -> Option<Forecast> {
        let capacity = self.limit.map(|limit| limit.capacity).or(self.ramp.get_rate())?;
        let hello_rate =
            f64::from(self.is_saturated) * (2.0 + HEADROOM_PACKETS) * self.hello_rate.get_value();
        Some(Forecast::new(capacity, self.get_reserved_rate(), hello_rate))
    }

    /// Returns whether hellos saturate the cores.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns whether the node has a long queue and mostly hellos. It then answers, and so counts, too few for [`Self::is_saturated`].
    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// Returns the longest wait that is reasonable. It is short while no congestion has shown the capacity.
    pub fn get_wait_limit(&self) -> f64 {
        match self.limit {
            None => RAMP_WAIT_SECONDS,
            Some(limit) if !limit.is_cpu_bound && limit.growth_seconds > 5.0 * DOUBLING_SECONDS => {
                SEARCH_WAIT_SECONDS
            }
            // Only the node's own delay cannot be forged.
            Some(limit) if !limit.has_had_queue => SEARCH_WAIT_SECONDS + 4.0 * limit.congested_seconds,
            Some(_) => f64::INFINITY,
        }
    }

    /// Returns whether congestion has closed the gate.
    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_ramping(&self) -> bool {
        self.ramp.get_rate().is_some()
    }

    /// Returns whether a ramp has started, which it does only at an open gate.
    pub fn start_ramp(&mut self, now: f64) -> bool {
        let is_open = self.get_rates().is_none();
        if is_open {
            self.ramp.start_ramp(now);
        }
        is_open
    }

    /// Returns whether queues, losses or a lack of CPU time have begun.
    pub fn is_strained(&self) -> bool {
        self.lacks_cpu_time || self.delay > BUSY_DELAY_SECONDS || self.loss.exceeds_share(EXCESS_LOSS)
    }

    /// Returns whether the losses that wallets report at `now` can have occurred at the current rate.
    fn is_loss_current(&self, now: f64) -> bool {
        self.limit.is_none_or(|limit| now >= limit.loss_time + LOSS_LAG_SECONDS)
    }

    pub fn has_had_queue(&self) -> bool {
        self.limit.is_some_and(|limit| limit.has_had_queue)
    }

    pub fn is_congested(&self) -> bool {
        self.delay > CONGESTED_DELAY_SECONDS
    }

    pub fn has_queue(&self) -> bool {
        self.delay > TARGET_DELAY_SECONDS
    }

    /// Returns the packets a second that sessions cannot have.
    fn get_reserved_rate(&self) -> f64 {
        self.ungated_rate.get_value()
            + f64::from(self.is_saturated) * HEADROOM_PACKETS * self.hello_rate.get_value()
    }

    pub fn get_delay(&self) -> f64 {
        self.delay
    }

    /// Returns the loss above which there is congestion. Lossy access links lose as much at any load.
    fn get_loss_limit(&self) -> f64 {
        let has_load_risen =
            self.throughput.get_value() > LOAD_RISE_FACTOR * self.usual_throughput.get_value();
        CONGESTED_LOSS.min(match self.limit {
            Some(limit) => limit.base_loss + EXCESS_LOSS,
            None if has_load_risen && self.usual_loss.get_weight() > LOSS_REQUEST_COUNT / 2.0 => {
                self.usual_loss.get_value() + EXCESS_LOSS
            }
            None => CONGESTED_LOSS,
        })
    }

    fn add_samples(&mut self, now: f64, duration: f64, delay: f64, samples: &Samples) {
        self.delay += (duration / DELAY_SECONDS).min(0.25) * (delay.min(MAXIMUM_DELAY_SECONDS) - self.delay);
        // A few addresses can report any loss, so heavy sources count only where there are hardly any others.
        let [light_counts, heavy_counts] = samples.request_counts;
        self.light_request_rate.add_samples(light_counts.1, duration, duration / LOSS_SECONDS);
        let weight = f64::from(self.light_request_rate.get_value() < LIGHT_REQUEST_RATE);
        let (loss_count, request_count) =
            (light_counts.0 + weight * heavy_counts.0, light_counts.1 + weight * heavy_counts.1);
        let exponent = (duration / LOSS_SECONDS).min(duration / 8.0 + request_count / LOSS_REQUEST_COUNT);
        self.recent_loss.add_samples(loss_count, request_count, exponent.max(duration / 3.0));
        if self.limit.is_none() && samples.packet_count > 0.0 {
            // A strain still counts a little, so that lossy links become the usual state.
            let weight = if self.is_strained() { 0.1 } else { 1.0 };
            let (exponent, duration) = (weight * duration.min(1.0) / USUAL_SECONDS, duration.min(1.0));
            self.usual_loss.add_samples(weight * loss_count, weight * request_count, exponent);
            self.usual_throughput.add_samples(weight * samples.packet_count, weight * duration, exponent);
        }
        if self.is_loss_current(now) {
            self.loss.add_samples(loss_count, request_count, exponent);
        }
        if samples.packet_count > 0.0 || self.limit.is_some() {
            let exponent = duration / THROUGHPUT_SECONDS;
            self.throughput.add_samples(samples.packet_count, duration, exponent);
            self.ungated_rate.add_samples(samples.ungated_packet_count, duration, 2.0 * exponent);
            self.hello_rate.add_samples(samples.hello_count, duration, exponent);
        } else {
            (self.throughput, self.ungated_rate, self.hello_rate) = Default::default();
        }
        self.processor.record_packets(samples.packet_count, duration);
        if let Some(usage) = samples.cpu_usage {
            self.processor.record_usage(usage, self.get_rates().is_some());
        }
    }

    /// Takes the samples of the last `duration`, at whose end the node's delay was `delay`. Returns whether the gate has
    /// just closed, or there is a queue or a loss.
    pub fn update_rate(&mut self, now: f64, duration: f64, delay: f64) -> bool {
        let samples = std::mem::take(&mut self.samples);
        // A surge leaves no time to tell a queue from a stall.
        let ends_ramp = self.is_ramping()
            && samples.has_deferral
            && delay.min(self.delay + BUSY_DELAY_SECONDS * 4.0) > TARGET_DELAY_SECONDS;
        if ends_ramp {
            self.delay = delay.min(MAXIMUM_DELAY_SECONDS);
            self.throughput.add_samples(0.0, 0.0, 1.0);
        }
        self.add_samples(now, duration, delay, &samples);
        let (throughput, loss, step) =
            (self.throughput.get_value(), self.loss.get_value(), duration.min(0.25));
        let loss_limit = self.get_loss_limit();
        let is_lossy = self.loss.exceeds_share(loss_limit);
        let (cpu_capacity, has_high_usage) =
            (self.processor.estimate_capacity(), self.processor.has_high_usage());
        let offered_rate = self.hello_rate.get_value() * samples.session_packets;
        let has_many_hellos = self.hello_rate.exceeds_rate(SATURATION_HELLO_RATE);
        let is_exceeded = |rate: &f64| has_many_hellos && offered_rate > SATURATION_FACTOR * rate;
        let ramp_capacity = cpu_capacity.filter(|rate| self.is_ramping() && is_exceeded(rate));
        let is_congested = (is_lossy
            || ends_ramp
            || (has_high_usage && ramp_capacity.is_some())
            || self.delay.min(delay) > CONGESTED_DELAY_SECONDS)
            && throughput > MINIMUM_RATE;
        let carried_rate = if self.is_strained() { 0.0 } else { throughput - self.ungated_rate.get_value() };
        self.ramp.update_rate(now, duration, delay.max(self.delay), &samples, carried_rate);
        if let Some(rate) = ramp_capacity {
            let reserved_rate =
                self.ungated_rate.get_value() + HEADROOM_PACKETS * self.hello_rate.get_value();
            self.ramp.limit_rate((rate - reserved_rate).max(MINIMUM_GATED_SHARE * rate).max(MINIMUM_RATE));
        }
        if is_congested && self.limit.is_none() {
            self.ramp.end_ramp();
            let (rate, base_loss) = (
                cpu_capacity.filter(|_| has_high_usage && has_many_hellos && !is_lossy).unwrap_or(throughput),
                loss_limit,
            );
            self.limit = Some(Limit {
                rate,
                rates: Rates { total: rate, gated: rate },
                capacity: rate,
                growth_seconds: 0.0,
                base_loss,
                peak_throughput: rate,
                has_had_queue: false,
                is_cpu_bound: false,
                congested_seconds: 0.0,
                loss_time: f64::MIN,
                active_time: now,
            });
        }
        self.is_saturated = has_high_usage && self.limit.is_some_and(|limit| is_exceeded(&limit.rate));
        self.is_starved = has_high_usage
            && self.has_limit()
            && self.is_congested()
            && offered_rate > SATURATION_FACTOR * throughput;
        self.lacks_cpu_time =
            self.is_saturated || (has_high_usage && samples.has_tickets && self.has_limit());
        let reserved_rate = self.get_reserved_rate();
        let Some(limit) = &mut self.limit else { return false };
        if is_congested || self.is_saturated {
            limit.peak_throughput = limit.peak_throughput.max(throughput);
        } else if throughput > 2.0 * limit.peak_throughput
            && self.delay < TARGET_DELAY_SECONDS
            && !(limit.is_cpu_bound && samples.has_tickets)
        {
            // That congestion was not the load's: a client has reported false losses, or another process has had the core.
            (self.limit, self.loss) = Default::default();
            return false;
        }
        if is_congested || samples.has_deferral {
            limit.active_time = now;
        }
        if self.loss.get_weight() > LOSS_REQUEST_COUNT / 2.0 {
            limit.base_loss =
                (limit.base_loss + BASE_LOSS_GROWTH * step).min(loss + 1.0 / self.loss.weight.sqrt());
        }
        // About half of the throughput is replies, of which the node cannot know whether they arrived.
        let delivered_rate = throughput
            * (1.0
                - 0.5 * (self.recent_loss.get_value() - limit.base_loss.min(CONGESTED_LOSS / 3.0)).max(0.0));
        limit.is_cpu_bound =
            (limit.is_cpu_bound || self.is_saturated) && now > limit.loss_time + LIMIT_SECONDS;
        let cpu_capacity =
            cpu_capacity.filter(|rate| limit.is_cpu_bound && (has_high_usage || *rate > limit.rate));
        if is_lossy {
            (limit.rate, limit.loss_time, limit.growth_seconds) = (0.9 * delivered_rate, now, 0.0);
            limit.capacity = limit.capacity.min(limit.rate.max(0.7 * limit.capacity));
            limit.congested_seconds += LOSS_LAG_SECONDS;
            self.loss = Mean::default();
        } else if self.delay > TARGET_DELAY_SECONDS {
            limit.rate += step / THROUGHPUT_SECONDS * (delivered_rate - limit.rate);
            (limit.growth_seconds, limit.has_had_queue) = (0.0, true);
        } else if let Some(rate) = cpu_capacity {
            limit.rate += step / THROUGHPUT_SECONDS
                * (rate.max(LOWEST_PEAK_SHARE * limit.peak_throughput) - limit.rate)
                + step * FAIR_GROWTH_PACKETS;
            limit.growth_seconds = 0.0;
        } else if limit.rate < 1.2 * throughput && now < limit.active_time + 1.0 {
            let idleness = 1.0 - self.delay / TARGET_DELAY_SECONDS;
            limit.growth_seconds += step * idleness;
            let growth =
                (FIRST_GROWTH * (limit.growth_seconds / DOUBLING_SECONDS).exp2()).min(MAXIMUM_GROWTH);
            let recovery = (limit.capacity - limit.rate).max(0.0);
            limit.rate += step * idleness * (growth * limit.rate + recovery + FAIR_GROWTH_PACKETS);
        } else {
            limit.growth_seconds = (limit.growth_seconds - step).max(0.0);
        }
        limit.rate = limit.rate.max(MINIMUM_RATE);
        limit.has_had_queue |= self.is_saturated;
        let has_queue = self.delay > TARGET_DELAY_SECONDS;
        let seconds = match (limit.rate > limit.capacity, cpu_capacity) {
            (true, None) => step,
            (true, Some(_)) if has_queue => CPU_CAPACITY_SECONDS[1],
            (_, Some(_)) if !has_queue => CPU_CAPACITY_SECONDS[0],
            _ if limit.has_had_queue => STARVED_CAPACITY_SECONDS,
            _ => CAPACITY_SECONDS,
        };
        limit.capacity += step / seconds * (limit.rate - limit.capacity);
        let target_delay = cpu_capacity.map_or(TARGET_DELAY_SECONDS, |_| SHORT_TARGET_DELAY_SECONDS);
        let total = limit.rate * (1.0 + (target_delay - self.delay) / DRAIN_SECONDS);
        let gated = (total - reserved_rate).max(MINIMUM_GATED_SHARE * total);
        limit.rates = Rates { total, gated: gated.min(limit.rates.gated + step / RISE_SECONDS * total) };
        self.limit.take_if(|limit| !samples.has_tickets && now >= limit.active_time + LIMIT_SECONDS);
        is_congested
    }
}
