//! The recent history of the monitor's own chain, with which it compares claims.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use superblock_chain::{Consensus, Work};
use superblock_proof::Prover;
use superblock_wire::{
    Claim, ClaimDetails,
    message::{ShortHash, list_named_ancestors, shorten_hash},
};

/// How long a block is remembered after it has left the last k. A complaint is about half as old at most.
const MEMORY_DURATION: Duration = Duration::from_secs(60);
/// The time that a block may take from the monitor to an honest peer.
const PROPAGATION_DELAY: Duration = Duration::from_secs(1);

/// A block's height and hash.
pub(super) type NamedBlock = (u64, ShortHash);

pub(super) fn name_tip(claim: &Claim) -> NamedBlock {
    (claim.tip.header.height, shorten_hash(&claim.tip.compute_hash()))
}

/// How a claimed tip relates to the monitor's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Position {
    /// It has more work than the monitor's tip.
    Ahead,
    /// It is near, and was ahead when the monitor asked. The monitor has reached its work on another branch.
    Overtaken,
    /// It is near, with at least the work that the monitor had when it asked.
    Current,
    /// It lacks only blocks that may still be on their way.
    Propagating,
    /// It is near, and lacks older blocks.
    Behind,
    /// It names no recent block: a fork, or a stale chain.
    Distant,
}

pub(super) struct RecentChain {
    consensus: Consensus,
    /// The last k + 1 blocks of the tip, the oldest first.
    suffix: Vec<NamedBlock>,
    /// The blocks of earlier suffixes, each with the last time at which it was in one.
    earlier_blocks: HashMap<NamedBlock, Duration>,
    /// The work of each tip, with the time at which it became the tip.
    works: VecDeque<(Duration, Work)>,
    /// When the tip last moved by over k blocks. The blocks in between are unknown.
    jump_time: Duration,
}

impl RecentChain {
    pub fn new(prover: &Prover, now: Duration) -> Self {
        let mut chain = Self {
            consensus: prover.view().consensus().clone(),
            suffix: Vec::new(),
            earlier_blocks: HashMap::new(),
            works: VecDeque::new(),
            jump_time: now,
        };
        chain.update_tip(prover, now);
        chain
    }

    /// Returns whether the tip has moved by over k blocks.
    pub fn update_tip(&mut self, prover: &Prover, now: Duration) -> bool {
        let tip = prover.tip();
        if self.suffix.last() == Some(&(tip.height, shorten_hash(&tip.hash))) {
            return false;
        }
        let stable_height = self.consensus.get_stable_height(tip.height);
        let headers = prover.proof().headers().iter().filter(|entry| entry.header.height >= stable_height);
        let suffix = headers.map(|entry| (entry.header.height, shorten_hash(&entry.hash))).collect();
        let previous_suffix = std::mem::replace(&mut self.suffix, suffix);
        let has_jumped = !previous_suffix.iter().any(|block| self.suffix.contains(block));
        if has_jumped {
            self.jump_time = now;
        }
        self.earlier_blocks.retain(|_, time| now < *time + MEMORY_DURATION);
        self.earlier_blocks.extend(previous_suffix.into_iter().map(|block| (block, now)));
        while self.works.get(1).is_some_and(|(time, _)| now >= *time + MEMORY_DURATION) {
            self.works.pop_front();
        }
        self.works.push_back((now, tip.work));
        has_jumped
    }

    pub fn get_work(&self) -> Work {
        self.works.back().map_or(0, |(_, work)| *work)
    }

    /// Returns 0 for a `time` before the oldest remembered tip.
    fn get_work_at(&self, time: Duration) -> Work {
        let count = self.works.partition_point(|(start_time, _)| *start_time <= time);
        count.checked_sub(1).map_or(0, |index| self.works[index].1)
    }

    /// Returns whether the monitor has validated `block` lately.
    pub fn contains_block(&self, block: &NamedBlock) -> bool {
        self.suffix.contains(block) || self.earlier_blocks.contains_key(block)
    }

    /// Compares a claim that was signed after `earliest_time` with the chain of that time and of all later ones.
    pub fn locate_claim(&self, claim: &Claim, details: &ClaimDetails, earliest_time: Duration) -> Position {
        let (work, due_time) = (claim.tip.header.work, earliest_time.saturating_sub(PROPAGATION_DELAY));
        let mut blocks =
            list_named_ancestors(&self.consensus, claim, details).into_iter().chain([name_tip(claim)]);
        let is_near = blocks.any(|block| self.contains_block(&block));
        let is_late = work < self.get_work_at(due_time);
        match is_near {
            _ if work > self.get_work() => Position::Ahead,
            true if work > self.get_work_at(earliest_time) && !self.contains_block(&name_tip(claim)) => {
                Position::Overtaken
            }
            true if work >= self.get_work_at(earliest_time) => Position::Current,
            true if is_late => Position::Behind,
            false if is_late || self.jump_time < due_time => Position::Distant,
            _ => Position::Propagating,
        }
    }
}
