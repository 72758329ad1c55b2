//! Hostile chains whose unmined blocks cost nothing.

use std::sync::Arc;

use superblock_chain::{
    BlockRecord, BlockTemplate, ChainView, Consensus, Hash, MemoryChain, ReadError, Transaction, Work,
    history::NodePosition, interlink::Witness,
};
use superblock_proof::Prover;

use crate::fixture::HONEST;

/// A chain whose history has the honest blocks up to `fork_height`, while the interlinks of its
/// later blocks skip all honest blocks after the highest superblock.
pub struct ForgedChain {
    chain: MemoryChain,
    fork_height: u64,
    superblock_height: u64,
}

impl ForgedChain {
    pub fn new(fork_height: u64) -> Self {
        let interlink = HONEST.view().read_interlink(fork_height + 1).unwrap();
        let superblock_height = interlink[interlink.len() - 2].header.height;
        Self {
            chain: MemoryChain::fork(HONEST.view().clone(), fork_height).unwrap(),
            fork_height,
            superblock_height,
        }
    }

    fn build_template(&self, step_seconds: u64) -> BlockTemplate {
        let state = self.chain.state();
        let mut template = state.build_template(state.tip().header.timestamp + step_seconds, Hash::ZERO);
        let interlink = self.read_interlink(template.header.height).unwrap();
        let entries = interlink.iter().map(|record| record.to_interlink_entry(self.consensus()));
        template.interlink_root = Witness::new(template.content_hash).absorb(entries).hash;
        template
    }

    /// Appends `block_count` unsolved blocks of level 0, each with the cumulative work `work`.
    pub fn append_padding(&mut self, block_count: u64, step_seconds: u64, work: Work) {
        for _ in 0..block_count {
            let mut template = self.build_template(step_seconds);
            template.header.work = work;
            template.find_nonce(0..u64::MAX, |hash| !hash.meets_difficulty(2));
            self.chain.append_unchecked(&template, Vec::new());
        }
    }

    /// Appends `block_count` solved blocks, one block interval apart, and returns their work.
    pub fn mine_blocks(&mut self, block_count: u64) -> Work {
        let mine_block = |_| {
            let mut template = self.build_template(self.consensus().parameters().block_interval);
            let difficulty = self.consensus().compute_block_work(&template.header);
            template.find_nonce(0..u64::MAX, |hash| hash.meets_difficulty(difficulty));
            self.chain.append_unchecked(&template, Vec::new());
            difficulty
        };
        (0..block_count).map(mine_block).sum()
    }

    pub fn into_prover(self) -> Arc<Prover> {
        Arc::new(Prover::new(Arc::new(self)).unwrap())
    }
}

impl ChainView for ForgedChain {
    fn consensus(&self) -> &Consensus {
        self.chain.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.chain.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        let mut record = self.chain.read_record(height)?;
        if height > self.fork_height && record.higher_level_height <= self.fork_height {
            record.higher_level_height = self.superblock_height;
        }
        Ok(record)
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.chain.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.chain.read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.chain.find_transaction(id)
    }

    /// A forged block lists its whole interlink, which replaces that of the preceding opened block.
    fn read_partial_interlink(
        &self,
        height: u64,
        minimum_height: u64,
    ) -> Result<Vec<BlockRecord>, ReadError> {
        if height <= self.fork_height {
            return self.chain.read_partial_interlink(height, minimum_height);
        }
        let mut records = vec![self.read_record(height - 1)?];
        while let Some(record) = records.last().filter(|record| record.header.height > 0) {
            records.push(self.read_record(record.higher_level_height)?);
        }
        records.retain(|record| record.header.height >= minimum_height.min(1));
        Ok(records)
    }
}
