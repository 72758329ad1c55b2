//! The search for the last block that two tips' histories share.
//!
//! Both tips open the roots of the same prefixes. The roots are authenticated by the tips' hashes,
//! so neither side can move the fork point by lying.

use superblock_chain::BlockReference;

use super::tip::Tip;

/// The search ends when the uncertainty is at most this fraction of the fork's depth. It is also
/// the number of parts into which each later round divides the uncertain range.
const PRECISION: u64 = 16;

#[derive(Debug)]
pub(super) struct ForkSearch {
    /// The number of blocks in the shorter chain.
    end_size: u64,
    /// The longest prefix known to be equal. Genesis is always common.
    common_size: u64,
    /// The shortest prefix known to differ, or one more than `end_size`.
    different_size: u64,
    /// The prefixes of the current round, ascending. Empty when the search has ended.
    sizes: Vec<u64>,
    /// The highest common block whose header is known.
    anchor: Option<BlockReference>,
}

impl ForkSearch {
    /// The first round has two prefixes for each doubling of the depth. They are aligned, which
    /// makes them cheap to open and equal for tips of similar height.
    pub(super) fn new(first: &Tip, second: &Tip) -> Self {
        let end_size = first.header.height.min(second.header.height) + 1;
        let aligned_sizes = (0..u64::BITS)
            .flat_map(|shift| [2, 3].map(|count| (end_size >> shift).saturating_sub(count) << shift));
        let mut sizes: Vec<u64> =
            aligned_sizes.chain([end_size - 1, end_size]).filter(|size| *size > 1).collect();
        sizes.sort_unstable();
        sizes.dedup();
        Self { end_size, common_size: 1, different_size: end_size + 1, sizes, anchor: None }
    }

    /// Uses what the tips have opened, and queues what the next round needs.
    pub(super) fn advance(&mut self, first: &mut Tip, second: &mut Tip) {
        self.require_anchor(first, second);
        while !self.sizes.is_empty()
            && (first.require_prefix_roots(&self.sizes) & second.require_prefix_roots(&self.sizes))
        {
            for size in std::mem::take(&mut self.sizes) {
                if first.prefix_roots[&size] != second.prefix_roots[&size] {
                    self.different_size = size;
                    break;
                }
                self.common_size = size;
            }
            let gap = self.different_size - self.common_size;
            if gap > 1 && gap * PRECISION > self.end_size - self.common_size {
                let step = (gap.next_power_of_two() / PRECISION).max(1);
                let start = (self.common_size + 1).next_multiple_of(step);
                self.sizes = (start..self.different_size).step_by(step as usize).collect();
            }
        }
        self.require_anchor(first, second);
    }

    /// Either tip's answer suffices, so a slow peer does not delay its own screening.
    fn require_anchor(&mut self, first: &mut Tip, second: &mut Tip) {
        let height = self.get_common_height();
        if self.has_bounds() && self.anchor.is_none_or(|anchor| anchor.height < height) {
            self.anchor =
                second.require_block(height).or_else(|| first.require_block(height)).or(self.anchor);
        }
    }

    /// Returns the highest height known to be on both chains.
    pub(super) fn get_common_height(&self) -> u64 {
        self.common_size - 1
    }

    /// Returns the highest common block whose header is known.
    pub(super) fn anchor(&self) -> Option<BlockReference> {
        self.anchor
    }

    /// Returns whether the first round has ended.
    pub(super) fn has_bounds(&self) -> bool {
        self.common_size > 1 || self.different_size <= self.end_size || self.is_narrowed()
    }

    /// Returns whether the common height is final.
    pub(super) fn is_narrowed(&self) -> bool {
        self.sizes.is_empty()
    }

    /// Returns whether the common height is final and the anchor is at that height.
    pub(super) fn is_complete(&self) -> bool {
        self.is_narrowed() && self.anchor.is_some_and(|anchor| anchor.height == self.get_common_height())
    }
}
