//! What goes wrong with an honest node during a sync.

use std::time::Duration;

use rand::Rng;
use strum::VariantArray;
use superblock_testkit::adversary::Action;
use superblock_wire::Request;

use super::{
    FOREVER, SimulatedPeer,
    random::{derive_random, draw_element, draw_log_duration},
};

/// The kind of an [`HonestFault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum HonestFaultKind {
    /// Its connections are reset once.
    Reset,
    /// Its ports are closed for the duration.
    Restart,
    /// Its process does not run for the duration.
    Pause,
    /// No packet reaches it for the duration.
    Partition,
    /// Every answer in the whole sync is late by the duration.
    Latency,
    /// Its ports close for good.
    Crash,
    /// It never sends again.
    Freeze,
    /// It sends claims, but no data.
    Overload,
    /// It says "unavailable" or closes the connection when it is asked to open a block.
    Damage,
    /// Someone on the path changes one bit in half of its datagrams.
    Corruption,
}

/// One fault of an honest node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HonestFault {
    /// What happens.
    pub kind: HonestFaultKind,
    /// The time at which it begins.
    pub start: Duration,
    /// Its length, for the kinds that have one.
    pub duration: Duration,
}

impl HonestFault {
    /// Returns a fault that begins before the sync, or after a log-uniform time of up to 15 s.
    pub(super) fn draw(random: &mut impl Rng) -> Self {
        let kind = draw_element(random, HonestFaultKind::VARIANTS);
        let has_begun = kind == HonestFaultKind::Latency || random.random_bool(0.2);
        let start = draw_log_duration(random, 10..=15_000) * u32::from(!has_begun);
        Self { kind, start, duration: draw_log_duration(random, 100..=12_000) }
    }

    /// Returns `peer` with this fault.
    pub fn apply_to(self, peer: SimulatedPeer) -> SimulatedPeer {
        let Self { kind, start, duration } = self;
        match kind {
            HonestFaultKind::Reset => peer.add_outage(start..start),
            HonestFaultKind::Restart => peer.add_outage(start..start + duration),
            HonestFaultKind::Crash => peer.add_outage(start..FOREVER),
            HonestFaultKind::Pause => peer.add_pause(start..start + duration),
            HonestFaultKind::Partition => peer.add_partition(start..start + duration),
            HonestFaultKind::Freeze => peer.add_pause(start..FOREVER),
            HonestFaultKind::Latency => SimulatedPeer { response_delay: duration, ..peer },
            HonestFaultKind::Overload => peer.withhold_data_from(start),
            HonestFaultKind::Damage => peer.alter_responses(move |context, request, actions| {
                let is_unreadable = context.now >= start && matches!(request, Request::Opening(_));
                if is_unreadable { vec![Action::Close] } else { actions }
            }),
            HonestFaultKind::Corruption => peer.alter_datagrams(move |context, _, mut actions| {
                let random = &mut derive_random(context.seed, 0);
                for action in &mut actions {
                    if let Action::Send(bytes) = action
                        && context.now >= start
                        && random.random()
                    {
                        let index = random.random_range(0..bytes.len());
                        bytes[index] ^= 1 << random.random_range(0..8);
                    }
                }
                actions
            }),
        }
    }

    /// Returns the most that this fault adds to the time of one answer. A failed connection costs `retry_duration`.
    pub(super) fn compute_delay(self, retry_duration: Duration) -> Duration {
        use HonestFaultKind::*;
        match self.kind {
            Corruption => Duration::ZERO,
            Reset => retry_duration,
            Restart => self.duration + retry_duration,
            Pause | Latency => self.duration,
            // TCP repeats a connect after 1 s, and then at doubling intervals.
            Partition => 2 * self.duration + Duration::from_secs(1),
            Crash | Freeze | Overload | Damage => FOREVER,
        }
    }
}
