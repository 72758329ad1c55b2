//! The search for the last block that the histories of two tips share.

use superblock_chain::{BlockReference, Work};
use superblock_proof::{MAXIMUM_PREFIX_SIZES, Proof};
use superblock_verifier::{ClaimRecord, Fork, Tip, TipIndex, compute_work_ratio};

use super::Planner;
use crate::sync::dispatch::{Service, SyncState};

/// Above this share of the leader's work a rival is screened and located closely, because that costs
/// less than the samples that its claim adds to the leader's audit.
pub(super) const EXPENSIVE_RATIO: f64 = 0.6;
/// Below this share, locating a fork to a quarter of its depth adds at most 15 samples.
const CHEAP_RATIO: f64 = 0.25;
/// The parts into which one round divides the uncertain range.
const SPLIT_COUNT: u64 = 32;
/// A guided round has at least this many prefixes per doubling of the depth, where it expects the fork.
const GUIDED_SPLIT_COUNT: u64 = 16;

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
    /// Whether a further round takes both sides little time.
    is_prompt: bool,
}

impl ForkSearch {
    fn new(state: &SyncState, leader: TipIndex, rival: TipIndex) -> Self {
        let evidence = state.evidence();
        let is_prompt = [leader, rival].map(|tip| state.get_service(tip)) == [Service::Prompt; 2];
        let Fork { common_height, uncertainty, start } = evidence.locate_fork(leader, rival);
        let (leader, rival) = (evidence.get_tip(leader).block(), evidence.get_tip(rival).block());
        Self {
            common_height,
            start,
            ratio: compute_work_ratio(&start, leader.work, rival.work),
            uncertainty,
            depth: leader.height - common_height,
            end_size: leader.height.min(rival.height) + 1,
            is_prompt,
        }
    }

    /// Returns whether a further search would save fewer samples than it costs.
    pub(super) fn is_located(&self) -> bool {
        let divisor = match self.ratio {
            ratio if ratio > EXPENSIVE_RATIO => SPLIT_COUNT,
            ratio if ratio > CHEAP_RATIO && self.is_prompt => 12,
            _ => 4,
        };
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
            return (first_size.div_ceil(step)..end_size.div_ceil(step)).map(|index| index * step).collect();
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

/// Returns prefixes that locate the fork in one round unless `rival` is expensive, and otherwise bracket it. The
/// leader's work after the fork is its lead divided by one minus the ratio, so its proof shows the heights.
fn list_guided_sizes(proof: &Proof, rival: BlockReference) -> Vec<u64> {
    let (tip, headers) = (proof.tip().header, proof.headers());
    let find_index = |work: Work| headers.partition_point(|header| header.header.work < work);
    let expensive_work = ((tip.work - rival.work) as f64 / (1.0 - EXPENSIVE_RATIO)) as Work;
    let expensive_size = headers[find_index(tip.work.saturating_sub(expensive_work))].header.height;
    let find_next_size = |size: &u64| {
        let split_count = if *size >= expensive_size { GUIDED_SPLIT_COUNT } else { 1 };
        let shift = ((tip.height - size) / split_count).max(1).ilog2();
        Some(size.checked_sub(1)? >> shift << shift)
    };
    let end_size = headers[find_index(rival.work)].header.height.min(rival.height);
    std::iter::successors(find_next_size(&end_size), find_next_size).take(MAXIMUM_PREFIX_SIZES / 2).collect()
}

/// Returns false if `block` is not below `tip`, or its work does not fit between the proof's headers.
fn may_contain_block(tip: &Tip, block: BlockReference) -> bool {
    let mut headers = tip.walk().headers().iter().map(|header| header.header);
    block.height < tip.block().height
        && headers.all(|header| header.height.cmp(&block.height) == header.work.cmp(&block.work))
}

/// Returns false if the proof of `leader` shows that it reached the work of `rival` only long after that height.
fn may_be_short_branch(leader: &Tip, rival: BlockReference) -> bool {
    let later_header = leader.proof().and_then(|proof| proof.get_headers_after(rival.height).get(1));
    later_header.is_none_or(|later| later.header.work >= rival.work)
}

impl Planner<'_> {
    /// Requests the next round of the search. Returns what is known so far.
    pub(super) fn search_fork(&mut self, leader: TipIndex, rival: TipIndex) -> ForkSearch {
        let (leader_tip, rival_tip) = (self.evidence.get_tip(leader), self.evidence.get_tip(rival));
        let (fork, sides) =
            (ForkSearch::new(self.state, leader, rival), [(leader, leader_tip), (rival, rival_tip)]);
        // The tip of a peer that is catching up is almost always an ancestor, which one block of the leader shows.
        let is_probable_ancestor = !fork.is_located()
            && may_contain_block(leader_tip, rival_tip.block())
            && self.has_only_unready_claimants(rival);
        if is_probable_ancestor && !self.require_block(leader, rival_tip.block().height) {
            return fork;
        }
        if !fork.is_located() {
            let is_first_round = sides.iter().any(|(_, tip)| !tip.has_prefix(tip.block().height));
            let guide = leader_tip.proof().filter(|_| {
                is_first_round && !self.has_misbehaviour && self.get_work(rival) <= self.get_work(leader)
            });
            let sizes = guide.map_or_else(
                || fork.list_prefix_sizes(),
                |proof| list_guided_sizes(proof, rival_tip.block()),
            );
            for (index, tip) in sides {
                let sizes = sizes.iter().copied().chain([tip.block().height]);
                self.get_query(index)
                    .round
                    .prefix_sizes
                    .extend(sizes.filter(|size| *size <= tip.block().height && !tip.has_prefix(*size)));
            }
            if fork.common_height == 0 && may_contain_block(leader_tip, rival_tip.block()) {
                self.require_block(leader, rival_tip.block().height);
            }
            // The named ancestors locate the fork without the rival, which may have lost its tip or its link.
            let is_unserved = |claim: &&ClaimRecord| match self.get_service(rival) {
                Service::Prompt => false,
                Service::Slow => claim.is_inherited,
                // An honest peer makes few claims, and each costs up to five headers here.
                Service::Stalled => {
                    claim.is_inherited
                        || (self.evidence.list_peer_claims(claim.peer).count() <= 2
                            && may_be_short_branch(leader_tip, rival_tip.block()))
                }
            };
            if let Some(claim) = self.evidence.list_claims(rival).find(is_unserved) {
                for (height, _) in
                    claim.ancestors.into_iter().filter(|(height, _)| *height < leader_tip.block().height)
                {
                    self.require_block(leader, height);
                }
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
