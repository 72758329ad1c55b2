//! When a hostile peer answers, whatever its chain.

use std::time::Duration;

use rand::Rng;
use strum::VariantArray;
use superblock_checker::adoption::{CLAIM_WINDOW, ROUND_TIMEOUT};
use superblock_testkit::adversary::{Action, RelayFault};
use superblock_wire::{Request, datagram::DatagramRequest};

use super::{
    FOREVER, SimulatedPeer,
    random::{draw_duration, draw_element},
};

/// A steady flood has 25 KB/s for 48 s, which outlasts a sync.
const FLOOD_DATAGRAM_BYTES: usize = 250;
const FLOOD_INTERVAL: Duration = Duration::from_millis(10);
const FLOOD_DATAGRAM_COUNT: usize = 4800;

/// What a peer does with one kind of request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, VariantArray)]
enum Reaction {
    #[default]
    Answer,
    /// It says "unavailable", or closes the connection.
    Refuse,
    Ignore,
}

/// When a hostile peer answers. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// The datagrams that it ignores before it answers one.
    ignored_count: usize,
    connect_delay: Duration,
    claim_delay: Duration,
    /// The wait before any answer but a claim.
    round_delay: Duration,
    /// The messages of a connection, or the rounds of queries, that it answers before it begins to wait.
    prompt_count: usize,
    /// Its reaction to datagrams that ask for data.
    datagram_reaction: Reaction,
    sample_reaction: Reaction,
    /// Replaces its own.
    relay_fault: Option<RelayFault>,
    /// Whether unrequested datagrams follow the client's first one.
    has_flood: bool,
}

/// Returns no delay, any delay below `timeout`, one that almost reaches it, or one of up to three times it.
fn draw_delay(random: &mut impl Rng, timeout: Duration) -> Duration {
    let limit = timeout.as_millis() as u64;
    let range =
        draw_element(random, &[0..=0, 0..=limit, limit - 1200..=limit, limit - 400..=limit, 0..=3 * limit]);
    draw_duration(random, range)
}

/// A family of timings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum TimingKind {
    /// Every field is random.
    Random,
    /// It answers at once until it is asked for samples, and ignores those.
    StallOnSamples,
    /// Like `StallOnSamples`, and it answers only over Noise, just before each timeout.
    JustInTime,
    /// Like `JustInTime`, and its connects take most of a timeout too.
    SlowConnect,
    /// Like `JustInTime`, with a claim by datagram around the end of its window or after it.
    LateClaim,
    /// It never claims, and sends unrequested datagrams.
    Flood,
}

impl TimingKind {
    pub fn draw_timing(self, random: &mut impl Rng) -> Timing {
        let staller = Timing { sample_reaction: Reaction::Ignore, ..Timing::default() };
        let just_in_time = Timing {
            ignored_count: usize::MAX,
            claim_delay: draw_duration(random, 3000..=3250),
            round_delay: draw_duration(random, 4600..=4850),
            datagram_reaction: Reaction::Ignore,
            ..staller
        };
        match self {
            Self::Random => Timing {
                ignored_count: draw_element(random, &[0, 0, 0, 1, 2, 3, 4, usize::MAX]),
                connect_delay: draw_delay(random, CLAIM_WINDOW) * u32::from(random.random_bool(0.2)),
                claim_delay: draw_delay(random, CLAIM_WINDOW),
                round_delay: draw_delay(random, ROUND_TIMEOUT),
                prompt_count: draw_element(random, &[0, 0, 0, 1, 2]),
                datagram_reaction: draw_element(random, Reaction::VARIANTS),
                sample_reaction: draw_element(random, Reaction::VARIANTS),
                relay_fault: Some(draw_element(random, RelayFault::VARIANTS)),
                has_flood: false,
            },
            Self::StallOnSamples => staller,
            Self::JustInTime => just_in_time,
            Self::SlowConnect => Timing { connect_delay: draw_duration(random, 2500..=3200), ..just_in_time },
            Self::LateClaim => {
                Timing { ignored_count: 0, claim_delay: draw_duration(random, 3500..=5500), ..just_in_time }
            }
            Self::Flood => {
                Timing { ignored_count: usize::MAX, claim_delay: FOREVER, has_flood: true, ..staller }
            }
        }
    }
}

impl Timing {
    pub(super) fn apply_to(self, mut peer: SimulatedPeer) -> SimulatedPeer {
        peer.connect_delay += self.connect_delay;
        peer.relay_fault = self.relay_fault.unwrap_or(peer.relay_fault);
        if self.datagram_reaction != Reaction::Answer {
            peer = peer.withhold_datagram_data();
        }
        let peer = peer.alter_responses(move |_, request, actions| {
            let has_samples = matches!(request, Request::Opening(opening) if !opening.work_points.is_empty());
            match self.sample_reaction {
                Reaction::Refuse if has_samples => vec![Action::Close],
                Reaction::Ignore if has_samples => vec![Action::StaySilent],
                _ => actions,
            }
        });
        let peer = peer.delay_messages(move |message, index| match message {
            Request::Batch { tip: None, .. } => self.claim_delay,
            Request::Attest(_) => Duration::ZERO,
            _ => self.round_delay * u32::from(index >= self.prompt_count),
        });
        peer.alter_datagrams(move |context, request, mut actions| {
            if context.index < self.ignored_count {
                actions.clear();
            } else if matches!(request, DatagramRequest::Claim { .. }) {
                actions.insert(0, Action::Delay(self.claim_delay));
            } else if self.datagram_reaction == Reaction::Ignore {
                actions.clear();
            }
            for _ in 0..if self.has_flood && context.index == 0 { FLOOD_DATAGRAM_COUNT } else { 0 } {
                actions
                    .extend([Action::Delay(FLOOD_INTERVAL), Action::SendRaw(vec![0; FLOOD_DATAGRAM_BYTES])]);
            }
            actions
        })
    }
}
