//! Finds the last block that a peer's chain shares with the stored one.

use superblock_chain::Hash;
use superblock_store::StoreView;

use crate::{chain_service::contains_block, peer::protocol::MAXIMUM_HASH_COUNT};

/// Probes at doubling depths, then divides the remaining interval by 128 per round trip.
pub(in crate::sync) struct ForkSearch {
    pub common_height: u64,
    last_candidate: u64,
    /// The heights of the next request, which are none once `common_height` is the result.
    pub heights: Vec<u64>,
}

impl ForkSearch {
    pub fn new(last_candidate: u64) -> Self {
        let depths = (0..64).map(|exponent| (1 << exponent) - 1).filter(|depth| *depth < last_candidate);
        Self {
            common_height: 0,
            last_candidate,
            heights: depths.map(|depth| last_candidate - depth).rev().collect(),
        }
    }

    /// Records the peer's hashes at [`Self::heights`].
    pub fn record_hashes(&mut self, view: &StoreView, hashes: Vec<Hash>) {
        // A shared block implies that all older ones are shared, also those that are unreadable here.
        let is_shared = |(height, hash): (&u64, _)| contains_block(view, *height, hash);
        let shared_count = self.heights.iter().zip(hashes).rposition(is_shared).map_or(0, |index| index + 1);
        let (shared_heights, other_heights) = self.heights.split_at(shared_count);
        self.common_height = shared_heights.last().copied().unwrap_or(self.common_height);
        self.last_candidate = other_heights.first().map_or(self.last_candidate, |height| height - 1);
        let step = (self.last_candidate - self.common_height).div_ceil(MAXIMUM_HASH_COUNT as u64).max(1);
        self.heights = (self.common_height + 1..=self.last_candidate).step_by(step as usize).collect();
    }
}
