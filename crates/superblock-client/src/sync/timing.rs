//! Every delay and timeout of a sync, as a function of the link's round-trip time.

use std::time::Duration;

use super::{SyncOptions, Transport};

/// Timeouts grow in proportion to a round-trip time above this.
const NOMINAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// The circuits of a proxy differ, so a fast peer shows nothing about the others.
const PROXY_ROUND_TRIP: Duration = Duration::from_millis(2500);
const SHORTEST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(300);
/// The most that slow peers add to the retransmission delay.
const LONGEST_SPREAD_ALLOWANCE: Duration = Duration::from_millis(300);
const LONGEST_CONGESTED_DELAY: Duration = Duration::from_secs(4);
/// A closed port is retried for this long.
pub(super) const CLOSED_PORT_DURATION: Duration = Duration::from_secs(1);

/// The delays of one sync. No peer can shorten a timeout below its option.
#[derive(Debug)]
pub(super) struct Timing {
    claim_timeout: Duration,
    request_timeout: Duration,
    hedge_delay: Duration,
    transport: Transport,
    /// The lowest that any peer has shown, so that slow peers cannot lengthen their own timeouts.
    round_trip: Option<Duration>,
    /// The highest that any peer has shown.
    longest_round_trip: Duration,
}

impl Timing {
    pub(super) fn new(options: &SyncOptions) -> Self {
        let SyncOptions { claim_timeout, request_timeout, hedge_delay, transport, .. } = *options;
        Self {
            claim_timeout,
            request_timeout,
            hedge_delay,
            transport,
            round_trip: None,
            longest_round_trip: Duration::ZERO,
        }
    }

    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |known| known.min(round_trip)));
        self.longest_round_trip = self.longest_round_trip.max(round_trip);
    }

    /// Before any answer, the link is assumed to be slow.
    fn get_round_trip(&self) -> Duration {
        let minimum = if self.transport == Transport::Proxy { PROXY_ROUND_TRIP } else { Duration::ZERO };
        self.round_trip.unwrap_or(2 * NOMINAL_ROUND_TRIP).max(minimum)
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        let factor = self.get_round_trip().div_duration_f64(NOMINAL_ROUND_TRIP).max(1.0);
        Duration::try_from_secs_f64(timeout.as_secs_f64() * factor)
            .unwrap_or(Duration::MAX)
            .min(Duration::from_secs(u32::MAX.into()))
    }

    /// The wait for a datagram before the next attempt. It grows with the spread of the round trips, because
    /// repeating what only waits in a busy node's queue doubles that node's load.
    pub(super) fn get_retransmission_delay(&self) -> Duration {
        self.round_trip.map_or(FIRST_RETRANSMISSION_DELAY, |round_trip| {
            (2 * round_trip).max(SHORTEST_RETRANSMISSION_DELAY)
                + (4 * (self.longest_round_trip - round_trip)).min(LONGEST_SPREAD_ALLOWANCE)
        })
    }

    /// The wait after the last of `attempt_count` datagrams to a machine. Three overcome a lossy link, and
    /// more would keep an overloaded machine from recovering.
    pub(super) fn get_repetition_delay(&self, attempt_count: u32) -> Duration {
        self.get_retransmission_delay().mul_f64([1.0, 1.25, 10.0][attempt_count.clamp(1, 3) as usize - 1])
    }

    /// The same wait while the network is congested.
    pub(super) fn get_congested_delay(&self, attempt_count: u32) -> Duration {
        let delay = self.get_retransmission_delay().max(self.longest_round_trip.mul_f64(1.5));
        (delay * (1 << (attempt_count.clamp(1, 3) - 1))).min(LONGEST_CONGESTED_DELAY)
    }

    /// The wait for a claim before Noise is tried too.
    pub(super) fn get_fallback_delay(&self) -> Duration {
        4 * self.get_retransmission_delay()
    }

    /// The wait for a claim before its peer is replaced.
    pub(super) fn get_replacement_delay(&self) -> Duration {
        let is_paced = self.transport == Transport::Datagrams;
        (3 * self.get_retransmission_delay()).max(if is_paced {
            Duration::ZERO
        } else {
            6 * self.get_round_trip()
        })
    }

    /// The time from the first request for a claim until its peer is silent.
    pub(super) fn get_window(&self) -> Duration {
        self.scale_timeout(self.claim_timeout)
    }

    /// The part of the window that must follow the first attempt over Noise.
    pub(super) fn get_stream_window(&self) -> Duration {
        self.get_window().mul_f64(0.85)
    }

    /// The wait for a round, its connect included, before its claimant is slow.
    pub(super) fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay.max(4 * self.get_round_trip())
    }

    /// The wait for a round before its claimant has stalled.
    pub(super) fn get_request_timeout(&self) -> Duration {
        self.scale_timeout(self.request_timeout)
    }

    /// The age of a sync at which it refuses for claims that block it: 12 s by default if they have all
    /// stalled, and 19.5 s if they meet their timeouts. A slower link adds up to 15 s.
    pub(super) fn get_refusal_time(&self, has_stalled: bool) -> Duration {
        let link_allowance = 40 * self.get_round_trip().saturating_sub(Duration::from_millis(110));
        self.get_request_timeout().mul_f64(if has_stalled { 2.4 } else { 3.9 })
            + link_allowance.min(3 * self.request_timeout)
    }

    /// The wait before a connection is tried again after `failure_count` failures. A refused connect costs
    /// nothing, and its node may be restarting, so it is repeated sooner. Any other failure can cost a whole frame.
    pub(super) fn get_backoff(failure_count: u32, is_unreachable: bool) -> Duration {
        let milliseconds = match (failure_count, is_unreachable) {
            (0, _) => 100,
            (1, _) | (_, true) => 250,
            (_, false) => 2400,
        };
        Duration::from_millis(milliseconds)
    }
}
