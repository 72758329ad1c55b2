//! The recent history of the monitor's own chain, with which it compares claims.

use std::{collections::VecDeque, time::Duration};

use superblock_chain::{Consensus, Work};
use superblock_proof::Prover;
use superblock_wire::{
    Claim, ClaimDetails,
    message::{ShortHash, list_named_ancestors, names_recent_block, shorten_hash},
};

/// How long a tip is remembered after the next one has replaced it. A complaint is about half as old at most.
const MEMORY_DURATION: Duration = Duration::from_secs(60);
/// The time that a block may take between the monitor and an honest peer.
pub(super) const PROPAGATION_DELAY: Duration = Duration::from_secs(1);
/// How long a peer may lack a new block after it has claimed the monitor's tip.
pub(super) const LAG_TOLERANCE: Duration = Duration::from_secs(3);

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

/// A tip that the monitor has had.
struct RecentTip {
    /// When it became the tip.
    start_time: Duration,
    height: u64,
    work: Work,
    /// Its last k + 1 blocks, the oldest first.
    suffix: Vec<NamedBlock>,
}

impl RecentTip {
    fn contains_block(&self, block: &NamedBlock) -> bool {
        self.suffix.binary_search(block).is_ok()
    }
}

pub(super) struct RecentChain {
    consensus: Consensus,
    /// The oldest first. It is never empty.
    tips: VecDeque<RecentTip>,
    /// When the tip last moved by over k blocks. The blocks in between are unknown.
    jump_time: Duration,
}

impl RecentChain {
    pub fn new(prover: &Prover, now: Duration) -> Self {
        let mut chain =
            Self { consensus: prover.view().consensus().clone(), tips: VecDeque::new(), jump_time: now };
        chain.update_tip(prover, now);
        chain
    }

    /// Returns whether the tip has moved by over k blocks.
    pub fn update_tip(&mut self, prover: &Prover, now: Duration) -> bool {
        let (tip, previous) = (prover.tip(), self.tips.back());
        if previous.and_then(|own| own.suffix.last()) == Some(&(tip.height, shorten_hash(&tip.hash))) {
            return false;
        }
        let stable_height = self.consensus.get_stable_height(tip.height);
        let headers = prover.proof().headers().iter().filter(|entry| entry.header.height >= stable_height);
        let suffix = Vec::from_iter(headers.map(|entry| (entry.header.height, shorten_hash(&entry.hash))));
        let has_jumped = previous.is_none_or(|own| !suffix.iter().any(|block| own.contains_block(block)));
        if has_jumped {
            self.jump_time = now;
        }
        while self.tips.get(1).is_some_and(|next| now >= next.start_time + MEMORY_DURATION) {
            self.tips.pop_front();
        }
        self.tips.push_back(RecentTip { start_time: now, height: tip.height, work: tip.work, suffix });
        has_jumped
    }

    pub fn get_work(&self) -> Work {
        self.tips.back().map_or(0, |tip| tip.work)
    }

    /// Returns the index of the tip at `time`, or `None` for a time before the oldest remembered one.
    fn find_tip_index(&self, time: Duration) -> Option<usize> {
        self.tips.partition_point(|tip| tip.start_time <= time).checked_sub(1)
    }

    fn get_work_at(&self, time: Duration) -> Work {
        self.find_tip_index(time).map_or(0, |index| self.tips[index].work)
    }

    /// Returns the tip at `time` and all later ones, the newest first.
    fn list_tips_since(&self, time: Duration) -> impl Iterator<Item = &RecentTip> {
        self.tips.range(self.find_tip_index(time).unwrap_or(0)..).rev()
    }

    /// Returns whether the monitor has validated `block` lately.
    pub fn contains_block(&self, block: &NamedBlock) -> bool {
        self.tips.iter().rev().any(|tip| tip.contains_block(block))
    }

    /// Returns whether a claim that was signed after `due_time` needs no audit by a wallet.
    ///
    /// A wallet's winner can be newer than any of the monitor's tips. So a tip that the monitor has not validated must stay near
    /// after k / 3 further blocks, as an honest fork of that depth does by its higher aligned ancestor.
    fn is_near(&self, claim: &Claim, details: &ClaimDetails, due_time: Duration) -> bool {
        let (own_block, ancestors) = (name_tip(claim), list_named_ancestors(&self.consensus, claim, details));
        let stays_near = |tip: &RecentTip| {
            let height = tip.height + self.consensus.suffix_length() / 3;
            names_recent_block(&self.consensus, height, ancestors, |block| tip.contains_block(&block))
        };
        self.list_tips_since(due_time.saturating_sub(LAG_TOLERANCE)).any(|tip| tip.contains_block(&own_block))
            || self.list_tips_since(due_time).any(stays_near)
    }

    /// Compares a claim that was signed after `earliest_time` with the chain of that time and of all later ones.
    pub fn locate_claim(&self, claim: &Claim, details: &ClaimDetails, earliest_time: Duration) -> Position {
        let (work, due_time) = (claim.tip.header.work, earliest_time.saturating_sub(PROPAGATION_DELAY));
        let is_late = work < self.get_work_at(due_time);
        match self.is_near(claim, details, due_time) {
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
