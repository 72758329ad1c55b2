//! What goes wrong with an honest node during a sync.

use std::time::Duration;

use rand::Rng;
use strum::VariantArray;
use superblock_wire::Request;

use super::{
    FOREVER, SimulatedPeer,
    random::{derive_random, draw_element, draw_log_duration},
};
use crate::adversary::Action;

/// The time in which a timely peer connects and answers. The rest of the 4 s window is for the wait
/// before the fallback to TCP.
const TOLERATED_DELAY: Duration = Duration::from_millis(3300);
/// The longest restart that is in time: half of the second for which a closed port is retried.
const TOLERATED_OUTAGE: Duration = Duration::from_millis(500);

/// The kind of an [`HonestFault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum HonestFaultKind {
    /// Its connections are reset once.
    Reset,
    /// Its ports are closed for the duration.
    Restart,
    /// Its process does not run for the duration.
    Pause,
    /// Every answer in the whole sync is late by the duration.
    Latency,
    /// Its ports close for good.
    Crash,
    /// It never sends again.
    Freeze,
    /// It sends claims, but no data.
    Overload,
    /// It closes the connection when it is asked to open a block.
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
}

/// Returns whether a peer with `fault` could answer everything in time, in a sync that took `elapsed`.
/// `network_delay` is what its route adds to an answer.
pub(super) fn is_timely(fault: Option<HonestFault>, elapsed: Duration, network_delay: Duration) -> bool {
    use HonestFaultKind::*;
    let delay = match fault.filter(|fault| fault.start <= elapsed) {
        None | Some(HonestFault { kind: Reset | Corruption, .. }) => Duration::ZERO,
        Some(HonestFault { kind: Pause | Latency, duration, .. }) => duration,
        Some(HonestFault { kind: Restart, duration, .. }) if duration <= TOLERATED_OUTAGE => duration,
        Some(_) => return false,
    };
    delay + network_delay <= TOLERATED_DELAY
}
