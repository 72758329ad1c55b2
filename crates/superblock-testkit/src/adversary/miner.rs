//! Mines a hostile chain with real hashes, within a hash budget.

use std::{iter::repeat_n, ops::RangeInclusive, sync::Arc};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::Serialize;
use superblock_chain::{
    BlockTemplate, ChainView, Consensus, Hash, Header, Level, MemoryChain, ReadError, Transaction, Work,
    payload,
};

use crate::generator::BlockTimeModel;

/// The puzzle hashes that an adversary has computed, those of discarded blocks included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HashMeter {
    /// The hashes that the hash share allows while the honest chain grows from the fork point.
    pub budget: u64,
    /// The hashes charged to `budget`, which they never exceed.
    pub spent_count: u64,
    /// The hashes beyond the budget, which model luck.
    #[serde(rename = "waived_count")]
    pub unbudgeted_count: u64,
}

impl HashMeter {
    pub(super) fn get_remaining_count(&self) -> u64 {
        self.budget - self.spent_count
    }

    pub(super) fn get_spent_fraction(&self) -> f64 {
        self.spent_count as f64 / self.budget.max(1) as f64
    }
}

/// Superblocks that are granted evenly over a fork, outside the budget.
#[derive(Clone, Copy, Debug, Default)]
struct SuperblockGrant {
    level: Level,
    count: u64,
    granted_count: u64,
}

/// Appends valid and invalid blocks to a fork.
#[derive(Clone)]
pub(super) struct Miner {
    pub chain: MemoryChain,
    pub meter: HashMeter,
    /// The timestamp at which the budget runs out.
    pub end_time: u64,
    /// [`Self::mine_block`] keeps the cumulative work at or below this.
    pub work_limit: Work,
    /// Unbudgeted hashes that the next solved block spends on raising its level.
    pub bonus_hash_count: u64,
    grant: SuperblockGrant,
    /// The payload of the next block. A transaction in the first block makes each fork distinct.
    pub transactions: Vec<Transaction>,
    random: Pcg64Mcg,
}

impl Miner {
    /// Starts a fork after the tip of `chain`.
    pub fn new(chain: MemoryChain, budget: u64, end_time: u64, seed: u64) -> Self {
        Self {
            chain,
            meter: HashMeter { budget, ..HashMeter::default() },
            end_time,
            work_limit: Work::MAX,
            bonus_hash_count: 0,
            grant: SuperblockGrant::default(),
            transactions: vec![Transaction(format!("hostile payment seed={seed}").into_bytes())],
            random: Pcg64Mcg::seed_from_u64(seed),
        }
    }

    /// Continues on `base` at `height` with the same meter, and returns the chain mined so far.
    pub fn switch_chain(&mut self, base: Arc<dyn ChainView>, height: u64) -> Result<MemoryChain, ReadError> {
        Ok(std::mem::replace(&mut self.chain, MemoryChain::fork(base, height)?))
    }

    pub fn consensus(&self) -> &Consensus {
        self.chain.consensus()
    }

    pub fn tip(&self) -> Header {
        self.chain.state().tip().header
    }

    pub fn compute_next_difficulty(&self) -> Work {
        let tip = self.tip();
        self.consensus().compute_difficulty(tip.height + 1, tip.timestamp)
    }

    /// Grants between m and 2m superblocks of one level, whose total weight exceeds `weight`.
    pub fn grant_superblocks(&mut self, weight: Work) {
        let m = Work::from(self.consensus().parameters().m);
        let count_superblocks = |level| weight / self.consensus().compute_level_work(level) + 1;
        let level = (0..Level::MAX).find(|level| count_superblocks(*level) <= 2 * m).unwrap_or(0);
        // The next level needs only m blocks, which a short fork may just have.
        let is_short = Work::from(self.meter.budget) < 4 * m * self.compute_next_difficulty();
        let level = level + Level::from(is_short);
        let count = count_superblocks(level).max(m) as u64;
        self.grant = SuperblockGrant { level, count, granted_count: 0 };
    }

    /// Returns the valid next block with `timestamp`, unsolved.
    pub fn build_template(&self, timestamp: u64) -> BlockTemplate {
        self.chain.state().build_template(timestamp, payload::compute_root(&self.transactions))
    }

    /// Returns the valid next block, dated so that the budget lasts until `end_time`.
    pub fn draw_template(&mut self) -> BlockTemplate {
        let parent = self.tip();
        let remaining_seconds = self.end_time.saturating_sub(parent.timestamp).max(1);
        let remaining_intervals =
            remaining_seconds as f64 / self.consensus().parameters().block_interval as f64;
        let hash_rate = self.meter.get_remaining_count().max(1) as f64 / remaining_intervals;
        let mut model = BlockTimeModel::new(self.random.random(), parent.timestamp);
        let timestamp = model.draw_timestamp(self.consensus(), &parent, hash_rate);
        self.build_template(timestamp.min(parent.timestamp + remaining_seconds))
    }

    /// Mines one valid block. Returns false if the budget or `work_limit` does not allow it.
    pub fn mine_block(&mut self) -> bool {
        let template = self.draw_template();
        template.header.work <= self.work_limit && self.solve_metered(template)
    }

    /// Mines valid blocks until the budget or `work_limit` is reached.
    pub fn mine_remaining_blocks(&mut self) {
        while self.mine_block() {}
    }

    /// Solves and appends `template`. Returns false if the budget runs out first.
    pub fn solve_metered(&mut self, mut template: BlockTemplate) -> bool {
        let difficulty = self.consensus().compute_block_work(&template.header);
        let nonces = 0..self.meter.get_remaining_count();
        let Some(hash) = template.find_nonce(nonces, |hash| hash.meets_difficulty(difficulty)) else {
            self.meter.spent_count = self.meter.budget;
            return false;
        };
        self.meter.spent_count += template.header.nonce + 1;
        self.append_solution(template, hash);
        true
    }

    /// Solves and appends `template` outside the budget.
    pub fn solve_unbudgeted(&mut self, mut template: BlockTemplate) {
        let difficulty = self.consensus().compute_block_work(&template.header);
        let hash = search_from(&mut template, 0, |hash| hash.meets_difficulty(difficulty));
        self.meter.unbudgeted_count += template.header.nonce + 1;
        self.append_solution(template, hash);
    }

    /// Solves and appends `template`, outside the budget only if that runs out.
    pub fn solve_ignoring_budget(&mut self, template: BlockTemplate) {
        if !self.solve_metered(template) {
            self.solve_unbudgeted(template);
        }
    }

    /// Mines one block of one of `levels`, or of the lowest level that its difficulty allows, and
    /// discards every other solution. Returns false if the budget runs out first.
    pub fn mine_block_of_level(&mut self, levels: RangeInclusive<Level>) -> bool {
        let mut template =
            self.build_template(self.tip().timestamp + self.consensus().parameters().block_interval);
        let consensus = self.consensus();
        let difficulty = consensus.compute_block_work(&template.header);
        let lowest_level = (difficulty / consensus.parameters().minimum_difficulty).ilog2() as Level;
        let levels = *levels.start()..=lowest_level.max(*levels.end());
        let is_solution = |hash: &Hash| {
            hash.meets_difficulty(difficulty) && levels.contains(&consensus.compute_level(hash))
        };
        let is_solved = template.find_nonce(0..self.meter.get_remaining_count(), is_solution).is_some();
        if is_solved {
            self.meter.spent_count += template.header.nonce + 1;
            self.append_block(&template);
        } else {
            self.meter.spent_count = self.meter.budget;
        }
        is_solved
    }

    /// Returns the highest level for which the budget pays [`Self::mine_level_windows`].
    pub fn find_affordable_level(&self) -> Level {
        let window_length = Work::from(3 * self.consensus().parameters().m);
        // A hash has exactly one level half as often as it reaches it, and all lower levels double the cost.
        let compute_cost = |level| 5 * window_length * self.consensus().compute_level_work(level);
        (0..64).take_while(|level| compute_cost(*level) <= self.meter.budget.into()).last().unwrap_or(0)
    }

    /// Mines 3m blocks of exactly each level from `top_level` down, then k of level 0, which gives
    /// the largest proof for its cost.
    pub fn mine_level_windows(&mut self, top_level: Level) {
        let parameters = self.consensus().parameters();
        let (window_length, suffix_length) = (3 * parameters.m as usize, parameters.k as usize);
        let levels = (0..=top_level).rev().flat_map(|level| repeat_n(level, window_length));
        for level in levels.chain(repeat_n(0, suffix_length)) {
            self.mine_block_of_level(level..=level);
        }
    }

    /// Raises the level of the solved `template` by the bonus hashes and the grant, and appends it.
    fn append_solution(&mut self, mut template: BlockTemplate, mut hash: Hash) {
        let first_nonce = template.header.nonce + 1;
        let mut end_nonce = first_nonce + std::mem::take(&mut self.bonus_hash_count);
        while let Some(lower_hash) = template.find_nonce(template.header.nonce + 1..end_nonce, |candidate| {
            candidate.get_puzzle_value() < hash.get_puzzle_value()
        }) {
            hash = lower_hash;
        }
        let SuperblockGrant { level, count, granted_count } = self.grant;
        let due_count = (2.0 * count as f64 * self.meter.get_spent_fraction()).ceil() as u64;
        if granted_count < due_count.min(count) {
            self.grant.granted_count += 1;
            let consensus = self.chain.consensus();
            if consensus.compute_level(&hash) < level {
                search_from(&mut template, end_nonce, |hash| consensus.compute_level(hash) >= level);
                end_nonce = template.header.nonce + 1;
            }
        }
        self.meter.unbudgeted_count += end_nonce - first_nonce;
        self.append_block(&template);
    }

    /// Appends `template` with a hash that misses the easiest target, so that it has level 0 and
    /// no proof shows it above that level. It is free: an attacker would invent the leaf.
    pub fn append_padding(&mut self, mut template: BlockTemplate) {
        let difficulty = self.consensus().parameters().minimum_difficulty.max(2);
        search_from(&mut template, 0, |hash| !hash.meets_difficulty(difficulty));
        self.append_block(&template);
    }

    /// Appends one padding block, `step_seconds` after the tip, that commits to at least `work`.
    pub fn pad_to_work(&mut self, work: Work, step_seconds: u64) {
        let mut template = self.build_template(self.tip().timestamp + step_seconds);
        template.header.work = work.max(self.tip().work);
        self.append_padding(template);
    }

    fn append_block(&mut self, template: &BlockTemplate) {
        self.chain.append_unchecked(template, std::mem::take(&mut self.transactions));
    }
}

fn search_from(
    template: &mut BlockTemplate,
    first_nonce: u64,
    is_solution: impl FnMut(&Hash) -> bool,
) -> Hash {
    template.find_nonce(first_nonce..u64::MAX, is_solution).expect("searching 2^64 nonces takes centuries")
}
