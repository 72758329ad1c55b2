//! A chain in memory, alone or as a branch of another chain.

use std::{collections::HashMap, sync::Arc};

use crate::{
    BlockRecord, BlockTemplate, ChainState, ChainView, ConnectedBlock, Consensus, Hash, ReadError,
    Transaction,
    history::{NodePosition, count_inner_nodes},
    payload,
};

/// A chain whose blocks after the fork point are in memory.
#[derive(Clone)]
pub struct MemoryChain {
    state: ChainState,
    /// Holds the blocks below `first_height`.
    base: Option<Arc<dyn ChainView>>,
    first_height: u64,
    records: Vec<BlockRecord>,
    inner_nodes: Vec<Hash>,
    payloads: HashMap<u64, Vec<Transaction>>,
    transaction_heights: HashMap<Hash, u64>,
}

impl MemoryChain {
    /// Returns a chain that holds only the genesis block.
    pub fn new(consensus: Consensus) -> Self {
        let records = vec![*consensus.genesis()];
        Self::from_parts(ChainState::new(consensus), None, 0, records)
    }

    /// Returns a chain whose tip is the block of `base` at `fork_height`.
    pub fn fork(base: Arc<dyn ChainView>, fork_height: u64) -> Result<Self, ReadError> {
        let state = ChainState::load(&*base, fork_height)?;
        Ok(Self::from_parts(state, Some(base), fork_height + 1, Vec::new()))
    }

    fn from_parts(
        state: ChainState,
        base: Option<Arc<dyn ChainView>>,
        first_height: u64,
        records: Vec<BlockRecord>,
    ) -> Self {
        let (inner_nodes, payloads, transaction_heights) = Default::default();
        Self { state, base, first_height, records, inner_nodes, payloads, transaction_heights }
    }

    /// Returns the state at the tip.
    pub fn state(&self) -> &ChainState {
        &self.state
    }

    /// Mines a block with `transactions` at the valid timestamp nearest to `timestamp`.
    pub fn mine_block(&mut self, timestamp: u64, transactions: Vec<Transaction>) -> BlockRecord {
        let block = self.state.mine_block(timestamp, payload::compute_root(&transactions));
        self.index_block(block, transactions)
    }

    /// Appends `template` without validating it.
    pub fn append_unchecked(
        &mut self,
        template: &BlockTemplate,
        transactions: Vec<Transaction>,
    ) -> BlockRecord {
        let block = self.state.connect_unchecked(template, template.compute_hash());
        self.index_block(block, transactions)
    }

    fn index_block(&mut self, block: ConnectedBlock, transactions: Vec<Transaction>) -> BlockRecord {
        self.records.push(block.record);
        self.inner_nodes.extend(block.inner_nodes);
        let height = self.tip_height();
        for transaction in &transactions {
            self.transaction_heights.entry(transaction.compute_id()).or_insert(height);
        }
        if !transactions.is_empty() {
            self.payloads.insert(height, transactions);
        }
        block.record
    }

    /// Returns the base chain if it holds `height`, and `None` if this branch does.
    fn find_base(&self, height: u64) -> Result<Option<&dyn ChainView>, ReadError> {
        let tip_height = self.tip_height();
        if height > tip_height {
            return Err(ReadError::AboveTip { height, tip_height });
        }
        Ok(self.base.as_deref().filter(|_| height < self.first_height))
    }
}

impl ChainView for MemoryChain {
    fn consensus(&self) -> &Consensus {
        self.state.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.first_height + self.records.len() as u64 - 1
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        match self.find_base(height)? {
            Some(base) => base.read_record(height),
            None => Ok(self.records[(height - self.first_height) as usize]),
        }
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        match (self.find_base(position.get_last_height())?, position.get_inner_index()) {
            (Some(base), _) => base.read_history_node(position),
            (None, Some(index)) => {
                Ok(self.inner_nodes[(index - count_inner_nodes(self.first_height)) as usize])
            }
            (None, None) => Ok(self.read_record(position.index)?.hash),
        }
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        match self.find_base(height)? {
            Some(base) => base.read_transactions(height),
            None => Ok(self.payloads.get(&height).cloned().unwrap_or_default()),
        }
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        let base_height = self.base.as_ref().map(|base| base.find_transaction(id)).transpose()?.flatten();
        Ok(base_height
            .filter(|height| *height < self.first_height)
            .or_else(|| self.transaction_heights.get(id).copied()))
    }
}
