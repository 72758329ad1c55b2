//! The coarse rank of a transaction.

use serde::{Deserialize, Serialize};
use superblock_chain::payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT};

/// A shorter transaction takes as large a share of a block as one of this size.
pub(super) const MINIMUM_WEIGHT: usize = MAXIMUM_PAYLOAD_BYTES / MAXIMUM_TRANSACTION_COUNT;
/// A longer backlog raises no class further, so that a busy NAT keeps its share beside a few flooding sources.
const BACKLOG_LIMIT: usize = 8;

/// A rank, rounded down to 0 or to `MINIMUM_WEIGHT` times a power of two. With exact ranks, a peer
/// could put ever new transactions at the front of its queue, and have each relayed as its first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u8")]
pub struct RankClass(u8);

impl From<u8> for RankClass {
    /// Returns the class with `number`, or the highest.
    fn from(number: u8) -> Self {
        Self(number.min(Self::COUNT as u8 - 1))
    }
}

impl RankClass {
    pub(super) const COUNT: u64 = 16;
    /// Lower sequence numbers come from a node that states no classes.
    const FIRST_SEQUENCE: u64 = 1 << 48;

    pub(super) fn from_rank(rank: usize) -> Self {
        let class = (rank / MINIMUM_WEIGHT).checked_ilog2().map_or(0, |exponent| exponent + 1);
        Self(u64::from(class).min(Self::COUNT - 1) as u8)
    }

    /// Returns the least class for a source with `other_count` further transactions. At a miner, all sources of a
    /// peer share one queue, in which a single payment must not wait behind the first transaction of each flooding source.
    pub(super) fn from_backlog(other_count: usize) -> Self {
        Self::from_rank(MINIMUM_WEIGHT * other_count.min(BACKLOG_LIMIT))
    }

    /// Returns whether a source with a full backlog can have this class.
    pub(super) fn is_backlogged(self) -> bool {
        self >= Self::from_backlog(BACKLOG_LIMIT)
    }

    pub(super) fn to_index(self) -> usize {
        self.0.into()
    }

    pub(super) fn to_rank(self) -> usize {
        self.0.checked_sub(1).map_or(0, |exponent| MINIMUM_WEIGHT << exponent)
    }

    /// Returns the class that a peer's sequence number states.
    pub(crate) fn from_sequence(sequence: u64) -> Self {
        Self((sequence.saturating_sub(Self::FIRST_SEQUENCE) % Self::COUNT) as u8)
    }

    /// Returns a sequence number above `previous` that states this class.
    pub(super) fn to_sequence(self, previous: u64) -> u64 {
        (previous + 1).next_multiple_of(Self::COUNT).max(Self::FIRST_SEQUENCE) + u64::from(self.0)
    }
}
