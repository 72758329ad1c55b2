//! The search for the last block that the histories of two tips share.

use superblock_chain::{BlockReference, Work};
use superblock_proof::Proof;
use superblock_verifier::{Evidence, Fork, TipIndex, compute_work_ratio};

use super::Planner;

/// Above this share of the leader's work a rival is screened and located closely, because that costs
/// less than the samples that its claim adds to the leader's audit.
pub(super) const EXPENSIVE_RATIO: f64 = 0.6;
/// The parts into which one round divides the uncertain range.
const SPLIT_COUNT: u64 = 32;
/// The prefixes of a guided round. Each is a tenth deeper than the last, up to a close race.
const GUIDED_SIZE_COUNT: i32 = 17;

/// The state of the search for the [`Fork`] of a leader and a rival.
pub(super) struct ForkSearch {
    pub(super) common_height: u64,
    pub(super) start: BlockReference,
    /// The rival's work after `start` divided by the leader's.
    pub(super) ratio: f64,
    uncertainty: u64,
    /// The blocks of the leader after `common_height`.
    depth: u64,
    /// The blocks of the shorter chain, genesis included.
    end_size: u64,
}

impl ForkSearch {
    fn new(evidence: &Evidence, leader: TipIndex, rival: TipIndex) -> Self {
        let Fork { common_height, uncertainty, start } = evidence.locate_fork(leader, rival);
        let (leader, rival) = (evidence.get_tip(leader).block(), evidence.get_tip(rival).block());
        Self {
            common_height,
            start,
            ratio: compute_work_ratio(&start, leader.work, rival.work),
            uncertainty,
            depth: leader.height - common_height,
            end_size: leader.height.min(rival.height) + 1,
        }
    }

    /// Returns whether a further search would save fewer samples than it costs.
    pub(super) fn is_located(&self) -> bool {
        let divisor = if self.ratio > EXPENSIVE_RATIO { SPLIT_COUNT } else { 4 };
        self.uncertainty <= (self.depth / divisor).max(1)
    }

    /// Returns whether most of the work after `start` is after the fork, so that samples are worth drawing.
    pub(super) fn is_bracketed(&self) -> bool {
        self.uncertainty + self.common_height - self.start.height <= (self.depth * 2 / 3).max(1)
    }

    /// Returns the prefixes that narrow the range: two per doubling of the depth while it is wide,
    /// and then an even split. They are aligned, which makes them cheap to open.
    fn list_prefix_sizes(&self) -> Vec<u64> {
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
fn list_guided_sizes(proof: &Proof, rival_work: Work) -> impl Iterator<Item = u64> {
    let tip = proof.tip().header;
    (1..=GUIDED_SIZE_COUNT).map(move |step| {
        let work = tip.work.saturating_sub(((tip.work - rival_work) as f64 * 1.1_f64.powi(step)) as Work);
        let index = proof.headers().partition_point(|header| header.header.work <= work) - 1;
        let height = proof.headers()[index].header.height;
        (height + 1).next_multiple_of(((tip.height - height) / SPLIT_COUNT / 2).next_power_of_two())
    })
}

impl Planner<'_> {
    /// Requests the next round of the search. Returns what is known so far.
    pub(super) fn search_fork(&mut self, leader: TipIndex, rival: TipIndex) -> ForkSearch {
        let (leader_tip, rival_tip) = (self.evidence.get_tip(leader), self.evidence.get_tip(rival));
        let (fork, sides) =
            (ForkSearch::new(self.evidence, leader, rival), [(leader, leader_tip), (rival, rival_tip)]);
        if !fork.is_located() {
            let is_first_round = sides.iter().any(|(_, tip)| !tip.has_prefix(tip.block().height));
            let guide = leader_tip.proof().filter(|_| is_first_round && !self.has_misbehaviour);
            let sizes = guide.map_or_else(
                || fork.list_prefix_sizes(),
                |proof| list_guided_sizes(proof, rival_tip.block().work).collect(),
            );
            for (index, tip) in sides {
                let sizes = sizes.iter().copied().chain([tip.block().height]);
                self.get_query(index)
                    .round
                    .prefix_sizes
                    .extend(sizes.filter(|size| *size <= tip.block().height && !tip.has_prefix(*size)));
            }
            if fork.common_height == 0 && rival_tip.block().height < leader_tip.block().height {
                self.require_block(leader, rival_tip.block().height);
            }
        }
        if fork.start.height < fork.common_height {
            self.require_block(leader, fork.common_height);
            if leader_tip.proof().is_none() {
                // Either answer suffices, so a slow peer does not delay its own screening.
                self.require_block(rival, fork.common_height);
            }
        }
        fork
    }
}
