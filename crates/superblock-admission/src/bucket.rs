//! The token bucket, whose level decides who is admitted.
//!
//! Each class has a threshold, and that of a heavy source is higher by the logarithm of its usage. Under contention the level
//! settles at the threshold of the last claimant that is still served in part. So the order is max-min fair between sources,
//! and whatever the others leave goes to the heaviest.

use crate::{SESSION_PACKETS, controller::Rates, tables::Usage};

/// Levels are in *units*: the tokens of this time, and at least [`MINIMUM_UNIT`].
const UNIT_SECONDS: f64 = 0.04;
const MINIMUM_UNIT: f64 = 1.5 * SESSION_PACKETS;
/// The first doubling of a heavy source's usage puts it behind every class of the light sources.
const FIRST_PENALTY: f64 = 12.0;
const UNITS_PER_DOUBLING: f64 = 1.5;
const MAXIMUM_PENALTY: f64 = 27.0;
const LOWEST_LEVEL: f64 = -12.0;
const HIGHEST_LEVEL: f64 = MAXIMUM_PENALTY + 3.0;
/// The units that a class may use at once after congestion.
const BURST_UNITS: f64 = 3.0;

/// Why a session may precede others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// The first request after a hello without a wait.
    Arrival,
    DueTicket,
    /// The due ticket of a heavy source, such as a carrier's NAT.
    HeavyTicket,
    /// A call that an earlier session has admitted, or a ticket that has been deferred again.
    Continuation,
    /// A call with the cookie of a claim. Another node has admitted it, but that may be a hostile one which admits all.
    Claimant,
    /// A connection without a cookie: a wallet without UDP, or a payment.
    Connection,
    /// A wallet that accepts no waits.
    Legacy,
}

impl Class {
    const ALL: [Self; 7] = [
        Self::Arrival,
        Self::DueTicket,
        Self::HeavyTicket,
        Self::Continuation,
        Self::Claimant,
        Self::Connection,
        Self::Legacy,
    ];

    fn get_threshold(self) -> f64 {
        match self {
            Self::Arrival | Self::Connection => 0.0,
            Self::Legacy | Self::Claimant => -2.0,
            Self::DueTicket | Self::HeavyTicket => -5.0,
            Self::Continuation => -9.0,
        }
    }

    /// Returns the packets a second that the class gets at any level.
    fn get_reserved_rate(self, rates: Rates) -> f64 {
        match self {
            Self::Arrival => 0.0,
            Self::DueTicket | Self::HeavyTicket | Self::Connection => rates.gated / 5.0,
            // These wallets send claim requests until they are served, so their share must not fall with the ungated traffic.
            Self::Legacy => rates.total / 3.0,
            Self::Continuation => rates.total / 5.0,
            Self::Claimant => rates.gated / 5.0,
        }
    }
}

fn compute_penalty(usage: Usage) -> f64 {
    let count = usage.count_doublings();
    (FIRST_PENALTY * count.min(1.0) + UNITS_PER_DOUBLING * count).min(MAXIMUM_PENALTY)
}

#[derive(Default)]
pub(crate) struct Bucket {
    level: f64,
    /// By class.
    share_levels: [f64; Class::ALL.len()],
    rates: Rates,
    refill_time: f64,
    /// The highest threshold that recent sessions have needed.
    recent_threshold: f64,
    /// During a ramp, the level could not rise to a heavy source's threshold in time.
    ignores_usage: bool,
}

impl Bucket {
    fn get_unit(&self) -> f64 {
        MINIMUM_UNIT.max(UNIT_SECONDS * self.rates.gated)
    }

    /// Adds the tokens up to `now`. `rates` apply from then on.
    pub fn refill_tokens(&mut self, now: f64, rates: Rates) {
        let factor = (now - self.refill_time).max(0.0) / self.get_unit();
        self.level = (self.level + factor * self.rates.gated).min(HIGHEST_LEVEL);
        for (level, class) in self.share_levels.iter_mut().zip(Class::ALL) {
            *level = (*level + factor * class.get_reserved_rate(self.rates)).min(HIGHEST_LEVEL);
        }
        (self.refill_time, self.rates) = (now.max(self.refill_time), rates);
    }

    /// Removes the tokens that would let a burst pass, so that a lower rate takes effect at once.
    pub fn discard_surplus(&mut self) {
        let limit = self.recent_threshold + BURST_UNITS;
        self.level = self.level.min(limit);
        self.share_levels.iter_mut().for_each(|level| *level = level.min(limit));
    }

    /// Leaves tokens for one burst, and treats all sources alike.
    pub fn suspend_penalties(&mut self) {
        (self.level, self.share_levels, self.ignores_usage) = (BURST_UNITS, Default::default(), true);
    }

    pub fn restore_penalties(&mut self) {
        (self.level, self.ignores_usage) = (self.level + self.recent_threshold, false);
    }

    fn get_penalty(&self, usage: Usage) -> f64 {
        if self.ignores_usage { 0.0 } else { compute_penalty(usage) }
    }

    /// Fills the bucket. It stands for an open gate.
    pub fn fill_tokens(&mut self) {
        self.ignores_usage = false;
        (self.level, self.share_levels) = (HIGHEST_LEVEL, [HIGHEST_LEVEL; Class::ALL.len()]);
        self.share_levels[Class::Arrival as usize] = 0.0;
    }

    /// Returns the packets that new arrivals of a source with `usage` could take now.
    pub fn count_spare_packets(&self, usage: Usage) -> f64 {
        (self.level - self.get_penalty(usage)) * self.get_unit()
    }

    /// Returns whether the due tickets leave tokens for new arrivals.
    pub fn has_spare_tokens(&self) -> bool {
        self.level > self.recent_threshold - 3.0
    }

    /// Returns whether a session may start, and if so takes its first `packet_count` tokens.
    pub fn admit_session(&mut self, class: Class, usage: Usage, packet_count: f64) -> bool {
        let (penalty, unit_count) = (self.get_penalty(usage), packet_count / self.get_unit());
        self.recent_threshold += (compute_penalty(usage) - self.recent_threshold) / 8.0;
        if self.level < class.get_threshold() + penalty {
            let share_level = &mut self.share_levels[class as usize];
            if *share_level <= penalty {
                return false;
            }
            *share_level -= unit_count;
        }
        self.take_tokens(packet_count);
        true
    }

    pub fn take_tokens(&mut self, packet_count: f64) {
        self.level = (self.level - packet_count / self.get_unit()).max(LOWEST_LEVEL);
    }
}
