//! The settings of one sync.

use std::time::Duration;

use superblock_chain::Work;

/// The limit on downloaded headers in one sync, over all peers.
pub const HEADER_BUDGET: usize = 999;

/// The settings of one sync. The defaults give the guarantees in `docs/security.md`.
#[derive(Clone, Debug, PartialEq)]
pub struct SyncOptions {
    /// The number of peers to ask, and that must complete before a silent one is set aside.
    pub peer_count: usize,
    /// The completed peers that suffice when no candidates remain. By default, more than half of
    /// those tried.
    pub minimum_peers: Option<usize>,
    /// No tip with less work is adopted.
    pub minimum_work: Work,
    /// The limit on the whole sync.
    pub deadline: Duration,
    /// The time for a peer to connect and announce its tip. Up to twice as long on a slow link.
    pub claim_timeout: Duration,
    /// The time for a peer to answer one request. Up to twice as long on a slow link.
    pub request_timeout: Duration,
    /// The time after which a request is repeated to another peer and replacements are contacted.
    /// On a slow link it is twice the time that the first claim took.
    pub hedge_delay: Duration,
    /// A tip with less real work than an honest peer's is adopted with probability at most
    /// `2^-security_bits` per sync.
    pub security_bits: u32,
    /// A rival that forks deeper than k with more than this share of the leader's work after the
    /// fork point prevents a decision.
    pub close_race_ratio: f64,
    /// The largest accepted difference between the clock and the timestamp of the block k deep.
    pub clock_tolerance: Duration,
    /// Whether a client with a stored chain asks one peer for its update together with its claim.
    /// Turning it off costs a round trip, and saves about 10% of the bytes only when peers disagree;
    /// see `journal/request-timing.md`.
    pub requests_update_first: bool,
    /// The one of the first `peer_count` candidates to which the caller has begun to open a stream.
    /// It is preferred for the update or the proof. A [`crate::driver::Session`] sets it.
    pub early_peer: Option<usize>,
    /// The time at the start of the sync that the caller may spend on datagrams before it asks for
    /// a claim over TCP. No claim's timeout starts earlier. A [`crate::driver::Session`] sets it.
    pub datagram_allowance: Duration,
}

impl Default for SyncOptions {
    fn default() -> Self {
        Self {
            peer_count: 8,
            minimum_peers: None,
            minimum_work: 0,
            deadline: Duration::from_secs(45),
            claim_timeout: Duration::from_millis(3500),
            request_timeout: Duration::from_millis(2500),
            hedge_delay: Duration::from_millis(400),
            security_bits: 64,
            close_race_ratio: 0.8,
            clock_tolerance: Duration::from_secs(24 * 60 * 60),
            requests_update_first: true,
            early_peer: None,
            datagram_allowance: Duration::ZERO,
        }
    }
}
