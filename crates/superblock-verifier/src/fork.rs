//! The last block that the histories of two tips share.
//!
//! Both tips open the roots of the same prefixes. Their hashes authenticate the roots, so neither side
//! can move the fork point by lying. The choice of prefixes affects only the cost of an audit.

use superblock_chain::{BlockReference, Work};
use superblock_proof::Proof;

use crate::{Evidence, Tip, TipIndex};

/// Above this share of the leader's work a rival is screened and located closely, because that costs
/// less than the samples that its claim adds to the leader's audit.
pub(crate) const EXPENSIVE_RATIO: f64 = 0.6;
/// The parts into which one round divides the uncertain range.
const SPLIT_COUNT: u64 = 32;
/// The prefixes of a guided round. Each is a tenth deeper than the last, up to a close race.
const GUIDED_SIZE_COUNT: i32 = 17;

/// What is known about the fork of a leader and a rival.
pub(crate) struct Fork {
    /// The highest height known to be in both histories.
    pub(crate) common_height: u64,
    /// The last known block at or below that height, after which samples are drawn. Only once the
    /// leader has opened `common_height` is it certain to be on both chains.
    pub(crate) start: BlockReference,
    /// The rival's work after `start` divided by the leader's.
    pub(crate) ratio: f64,
    /// The number of heights that can still be the last common one.
    uncertainty: u64,
    /// The blocks of the leader after `common_height`.
    depth: u64,
    /// The blocks of the shorter chain, genesis included.
    end_size: u64,
}

/// Returns the rival's work after `start` divided by the leader's.
pub(crate) fn compute_work_ratio(start: &BlockReference, leader_work: Work, rival_work: Work) -> f64 {
    rival_work.saturating_sub(start.work) as f64 / leader_work.saturating_sub(start.work).max(1) as f64
}

impl Fork {
    pub(crate) fn locate(leader: &Tip, rival: &Tip) -> Self {
        let end_size = leader.block.height.min(rival.block.height) + 1;
        // An opened block commits to all leaves before it, so the rival need not open its own prefix.
        let is_ancestor = leader.opened_blocks.get(&rival.block.height) == Some(&rival.block);
        let (mut common_size, mut different_size) = (if is_ancestor { end_size } else { 1 }, end_size + 1);
        for (&size, root) in rival.prefix_roots.range(common_size..different_size) {
            match leader.prefix_roots.get(&size) {
                Some(other_root) if other_root == root => common_size = size,
                Some(_) => different_size = different_size.min(size),
                None => {}
            }
        }
        let common_height = common_size - 1;
        let opened = [leader, rival].map(|tip| tip.opened_blocks.range(..=common_height).next_back());
        let proof_header = leader.proof().map(|proof| proof.find_at_or_below(common_height).to_reference());
        let blocks = proof_header.into_iter().chain(opened.into_iter().flatten().map(|(_, block)| *block));
        let start = blocks.filter(|block| block.work <= leader.block.work).max_by_key(|block| block.height);
        let start = start.expect("every tip has opened genesis");
        Self {
            common_height,
            start,
            ratio: compute_work_ratio(&start, leader.block.work, rival.block.work),
            uncertainty: different_size.saturating_sub(common_size),
            depth: leader.block.height - common_height,
            end_size,
        }
    }

    /// Returns whether a further search would save fewer samples than it costs.
    pub(crate) fn is_located(&self) -> bool {
        let divisor = if self.ratio > EXPENSIVE_RATIO { SPLIT_COUNT } else { 4 };
        self.uncertainty <= (self.depth / divisor).max(1)
    }

    /// Returns whether most of the work after `start` is after the fork, so that samples are worth drawing.
    pub(crate) fn is_bracketed(&self) -> bool {
        self.uncertainty + self.common_height - self.start.height <= (self.depth * 2 / 3).max(1)
    }

    /// Returns the prefixes that narrow the range: two per doubling of the depth while it is wide,
    /// and then an even split. They are aligned, which makes them cheap to open.
    pub(crate) fn list_prefix_sizes(&self) -> Vec<u64> {
        let (first_size, end_size) = (self.common_height + 2, self.common_height + 1 + self.uncertainty);
        let step = (self.uncertainty.next_power_of_two() / SPLIT_COUNT).max(1);
        if self.uncertainty * 3 <= (self.end_size - self.common_height) * 2 || step == 1 {
            return (first_size.next_multiple_of(step)..end_size).step_by(step as usize).collect();
        }
        let shifts = 0..u64::BITS;
        let sizes = shifts
            .flat_map(|shift| [2, 3].map(|count| (self.end_size >> shift).saturating_sub(count) << shift));
        sizes
            .chain([self.end_size - 1, self.end_size])
            .filter(|size| (first_size..end_size).contains(size))
            .collect()
    }
}

/// Returns the prefixes around every fork point at which a rival with `rival_work` is no close race.
/// The leader's work after such a point is one to five times its lead, so its proof shows the heights.
pub(crate) fn list_guided_sizes(proof: &Proof, rival_work: Work) -> impl Iterator<Item = u64> {
    let tip = proof.tip().header;
    (1..=GUIDED_SIZE_COUNT).map(move |step| {
        let work = tip.work.saturating_sub(((tip.work - rival_work) as f64 * 1.1_f64.powi(step)) as Work);
        let index = proof.headers().partition_point(|header| header.header.work <= work) - 1;
        let height = proof.headers()[index].header.height;
        (height + 1).next_multiple_of(((tip.height - height) / SPLIT_COUNT / 2).next_power_of_two())
    })
}

impl Evidence {
    /// Returns the highest height known to be in the histories of both tips.
    pub fn find_common_height(&self, first: TipIndex, second: TipIndex) -> u64 {
        Fork::locate(self.get_tip(first), self.get_tip(second)).common_height
    }
}
