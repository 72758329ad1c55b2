//! The parameters of the rule.

use superblock_chain::Work;

/// The limit on the headers of one sync, over all peers.
pub const HEADER_BUDGET: usize = 999;
/// The limit on the peers that one sync asks.
pub const MAXIMUM_ASKED_PEERS: usize = 96;

/// The parameters of the rule. The defaults give the promises in `docs/security.md`.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    /// The number of peers to draw.
    pub peer_count: usize,
    /// The answers that make a quorum. By default, more than half of the asked peers.
    pub minimum_peers: Option<usize>,
    /// The supporters without which no unserved claim is overruled. Values below 12 count as 12.
    pub supporter_count: usize,
    /// No tip with less work is adopted.
    pub minimum_work: Work,
    /// The difficulty of the block at `minimum_work`. By default, the mean up to that work.
    pub reference_difficulty: Option<Work>,
    /// An audit passes a tip with less real work than its rival with probability `2^-security_bits`.
    pub security_bits: u32,
    /// A rival that forks deeper than k with more than this share of the leader's work after the
    /// fork point prevents a decision.
    pub close_race_ratio: f64,
    /// The largest accepted difference between the clock and the timestamp of the block k deep.
    pub clock_tolerance_seconds: u64,
}

impl Policy {
    pub(crate) const MINIMUM_SUPPORTER_COUNT: usize = 12;
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            peer_count: 8,
            minimum_peers: None,
            supporter_count: Self::MINIMUM_SUPPORTER_COUNT,
            minimum_work: 0,
            reference_difficulty: None,
            security_bits: 64,
            close_race_ratio: 0.8,
            clock_tolerance_seconds: 86_400,
        }
    }
}
