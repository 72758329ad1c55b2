//! The settings of one sync.

use std::time::Duration;

use superblock_chain::Work;
use superblock_verifier::Policy;

use super::WebSocketUse;

/// The circuits of a proxy differ, so a fast peer shows nothing about the others.
const PROXY_TIMEOUT_FACTOR: u32 = 5;

/// How peers are reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Transport {
    /// Datagrams, and Noise connections as the fallback.
    #[default]
    Datagrams,
    /// Only Noise connections.
    Streams,
    /// Only Noise connections, with the longer timeouts that a proxy such as Tor needs.
    Proxy,
}

/// The settings of one sync. The defaults give the promises in `docs/security.md`.
#[derive(Clone, Debug, PartialEq)]
pub struct SyncOptions {
    /// The number of peers to draw.
    pub peer_count: usize,
    /// The machines that are asked directly at first, the entry included; the other claims are relayed. 1 costs the nodes about
    /// half as much, and a sync a relay's delay. A busy entry, or a list with entries, has that effect too. See `journal/relayed-claims.md`.
    pub direct_peer_count: usize,
    /// The answers that make a quorum. By default, more than half of the asked peers.
    pub minimum_peers: Option<usize>,
    /// The supporters, at least 12, that may overrule a stalled claim, and let the draw skip remembered peers. That many
    /// hostile peers can then win with a lighter fork against a slow honest one. The default, `usize::MAX`, means never.
    pub supporter_count: usize,
    /// No tip with less work is adopted.
    pub minimum_work: Work,
    /// The difficulty of the block at `minimum_work`. By default, the mean up to that work.
    pub reference_difficulty: Option<Work>,
    /// The limit on the whole sync.
    pub deadline: Duration,
    /// The window in which a peer is awaited. A slow link or a proxy lengthens it.
    pub claim_timeout: Duration,
    /// The time for a peer to answer one round of requests. A slow link or a proxy lengthens it.
    pub request_timeout: Duration,
    /// The time after which a round is repeated to other peers, or four round trips if that is longer.
    pub hedge_delay: Duration,
    /// A tip with less real work than an honest peer's is adopted with probability at most
    /// `2^-security_bits` per sync.
    pub security_bits: u32,
    /// A rival that forks deeper than k with more than this share of the leader's work after the
    /// fork point prevents a decision.
    pub close_race_ratio: f64,
    /// The largest accepted difference between the clock and the timestamp of the block k deep.
    pub clock_tolerance: Duration,
    /// How peers are reached.
    pub transport: Transport,
    /// Whether a datagram has been answered on the phone's network before. If not, a connection is tried as
    /// soon as the first datagrams seem lost.
    pub has_used_datagrams: bool,
    /// Whether [`Transport::Streams`] has been chosen only because UDP was blocked before. A silent machine is then asked by
    /// datagram too before its window closes.
    pub defers_datagrams: bool,
    /// When the `ws://` and `wss://` addresses of listed entries are tried.
    pub websocket_use: WebSocketUse,
    /// How late the driver's timers can be while the process runs, as in a browser's hidden tab. A pause of that length
    /// counts as time, so it must be zero for a driver that can contact a peer.
    #[doc(hidden)]
    pub timer_resolution: Duration,
}

impl Default for SyncOptions {
    fn default() -> Self {
        let policy = Policy::default();
        Self {
            peer_count: policy.peer_count,
            direct_peer_count: policy.peer_count,
            minimum_peers: policy.minimum_peers,
            supporter_count: policy.supporter_count,
            minimum_work: policy.minimum_work,
            reference_difficulty: policy.reference_difficulty,
            deadline: Duration::from_secs(45),
            claim_timeout: policy.claim_timeout,
            request_timeout: policy.request_timeout,
            hedge_delay: Duration::from_millis(400),
            security_bits: policy.security_bits,
            close_race_ratio: policy.close_race_ratio,
            clock_tolerance: Duration::from_secs(policy.clock_tolerance_seconds),
            transport: Transport::default(),
            has_used_datagrams: false,
            defers_datagrams: false,
            websocket_use: WebSocketUse::default(),
            timer_resolution: Duration::ZERO,
        }
    }
}

impl SyncOptions {
    /// The lowest effective value of `supporter_count`.
    pub const MINIMUM_SUPPORTER_COUNT: usize = Policy::MINIMUM_SUPPORTER_COUNT;

    /// Returns the number of answers after which a send or a search for a payment stops waiting for unreliable peers.
    pub fn get_query_quorum(&self) -> usize {
        let configured_count = if self.to_policy().allows_overruling() { self.supporter_count } else { 0 };
        configured_count.max(Self::MINIMUM_SUPPORTER_COUNT)
    }

    pub(super) fn to_policy(&self) -> Policy {
        let factor = if self.transport == Transport::Proxy { PROXY_TIMEOUT_FACTOR } else { 1 };
        Policy {
            peer_count: self.peer_count,
            minimum_peers: self.minimum_peers,
            supporter_count: self.supporter_count,
            minimum_work: self.minimum_work,
            reference_difficulty: self.reference_difficulty,
            security_bits: self.security_bits,
            close_race_ratio: self.close_race_ratio,
            clock_tolerance_seconds: self.clock_tolerance.as_secs(),
            claim_timeout: self.claim_timeout.saturating_mul(factor),
            request_timeout: self.request_timeout.saturating_mul(factor),
            uses_datagrams: self.transport == Transport::Datagrams,
        }
    }
}
