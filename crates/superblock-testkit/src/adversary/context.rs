//! The inputs and the result of every chain builder.

use std::sync::Arc;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use superblock_chain::{ChainView, Consensus, Header, MemoryChain, ReadError, Work};

use super::{AdversaryOptions, HashMeter, miner::Miner};

/// A hostile chain.
pub(super) struct Fork {
    /// The blocks that the tip's interlink leads to.
    pub chain: Arc<dyn ChainView>,
    /// The blocks of the tip's history tree, if they differ from `chain`.
    pub history: Option<Arc<dyn ChainView>>,
    pub meter: HashMeter,
}

impl From<Miner> for Fork {
    fn from(miner: Miner) -> Self {
        Self { chain: Arc::new(miner.chain), history: None, meter: miner.meter }
    }
}

/// The honest chain, the options and the seeded choices made so far.
pub(super) struct BuildContext {
    pub options: AdversaryOptions,
    pub honest: Arc<dyn ChainView>,
    pub honest_tip: Header,
    /// The last block that the fork shares with the honest chain.
    pub fork_point: Header,
    pub random: Pcg64Mcg,
    /// One phrase per choice.
    pub variant: Vec<String>,
}

impl BuildContext {
    pub fn new(options: AdversaryOptions, honest: Arc<dyn ChainView>) -> Result<Self, ReadError> {
        let honest_tip = honest.read_tip()?.header;
        let random = Pcg64Mcg::seed_from_u64(options.seed);
        let mut context =
            Self { options, honest, honest_tip, fork_point: honest_tip, random, variant: Vec::new() };
        context.set_fork_depth(options.fork_depth)?;
        Ok(context)
    }

    pub fn consensus(&self) -> &Consensus {
        self.honest.consensus()
    }

    /// Moves the fork point `depth` blocks below the honest tip, or to genesis on a shorter chain.
    pub fn set_fork_depth(&mut self, depth: u64) -> Result<(), ReadError> {
        self.fork_point = self.honest.read_record(self.honest_tip.height.saturating_sub(depth))?.header;
        Ok(())
    }

    /// Returns one of `choices` and records it under `name`.
    pub fn choose_variant<T: Copy + std::fmt::Debug>(&mut self, name: &str, choices: &[T]) -> T {
        let choice = *choices.choose(&mut self.random).expect("every variant list has an element");
        self.variant.push(format!("{name}={choice:?}"));
        choice
    }

    /// Returns the honest work after the fork point.
    pub fn get_honest_work(&self) -> Work {
        self.honest_tip.work - self.fork_point.work
    }

    /// Returns the most blocks that a proof shows without a gap: the suffix and the window of level 0.
    pub fn get_contiguous_length(&self) -> u64 {
        let parameters = self.consensus().parameters();
        u64::from(parameters.count_uncompressed_headers() + 3 * parameters.m)
    }

    /// Returns the adversary's hashes per honest hash.
    pub fn get_hash_ratio(&self) -> f64 {
        self.options.hash_share / (1.0 - self.options.hash_share)
    }

    /// Returns a miner at the fork point, with the budget of the hash share.
    pub fn start_miner(&mut self) -> Result<Miner, ReadError> {
        let chain = MemoryChain::fork(self.honest.clone(), self.fork_point.height)?;
        let budget = (self.get_honest_work() as f64 * self.get_hash_ratio()).round() as u64;
        Ok(Miner::new(chain, budget, self.honest_tip.timestamp, self.random.random()))
    }

    /// Returns a claim that exceeds the honest work by `excess` times the work after the fork point,
    /// and by at least `minimum_lead_blocks`.
    pub fn compute_higher_claim(&self, excess: f64) -> Work {
        let tip = &self.honest_tip;
        let difficulty = self.consensus().compute_difficulty(tip.height + 1, tip.timestamp);
        let minimum_lead = difficulty * Work::from(self.options.minimum_lead_blocks.max(1));
        tip.work + minimum_lead.max((self.get_honest_work() as f64 * excess) as Work)
    }
}
