//! The parameters of the rule.

use std::time::Duration;

use superblock_chain::Work;

use crate::TimeLimit;

/// The limit on the headers of one sync, over all peers.
pub const HEADER_BUDGET: usize = 999;
/// Samples that the rule can do without are drawn only while a sync stays within this many headers.
pub const OPTIONAL_HEADER_LIMIT: usize = 580;
/// The number of peers in a widened sample.
pub const WIDE_SAMPLE_SIZE: usize = 32;
/// The limit on the peers that one sync draws.
pub const MAXIMUM_ASKED_PEERS: usize = 96;

/// The parameters of the rule. The defaults give the promises in `docs/security.md`.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    /// The number of peers to draw.
    pub peer_count: usize,
    /// The answers that make a quorum. By default, more than half of the asked peers.
    pub minimum_peers: Option<usize>,
    /// The supporters that may overrule a stalled claim, and let the draw skip remembered peers. Values below 12
    /// count as 12. The default, `usize::MAX`, means never.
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
    /// The window in which a machine's claim is awaited.
    pub claim_timeout: Duration,
    /// The time for a machine to answer one round.
    pub request_timeout: Duration,
    /// Whether the client's transport has UDP.
    pub uses_datagrams: bool,
}

impl Policy {
    /// The lowest effective value of `supporter_count`.
    pub const MINIMUM_SUPPORTER_COUNT: usize = 12;

    /// Returns whether a sync can draw `supporter_count` peers. If not, it overrules no claim and skips no peer.
    pub fn allows_overruling(&self) -> bool {
        self.supporter_count <= MAXIMUM_ASKED_PEERS
    }

    pub(crate) fn get_claim_limit(&self) -> TimeLimit {
        TimeLimit { window: self.claim_timeout, attempt_duration: self.claim_timeout / 20 * 17 }
    }

    pub(crate) fn get_round_limit(&self) -> TimeLimit {
        TimeLimit { window: self.request_timeout, attempt_duration: self.request_timeout }
    }

    /// Returns the age of a sync from which the late claims of a failed peer have no timeouts.
    pub(crate) fn get_late_claim_limit(&self) -> Duration {
        self.request_timeout.saturating_mul(3)
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            peer_count: 8,
            minimum_peers: None,
            supporter_count: usize::MAX,
            minimum_work: 0,
            reference_difficulty: None,
            security_bits: 64,
            close_race_ratio: 0.8,
            clock_tolerance_seconds: 86_400,
            claim_timeout: Duration::from_secs(4),
            request_timeout: Duration::from_secs(5),
            uses_datagrams: true,
        }
    }
}
