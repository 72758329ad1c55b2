//! The interlink walk of `ChainView`.

use superblock_chain::{
    BlockRecord, ChainView, Consensus, Hash, MemoryChain, ReadError, Transaction, history::NodePosition,
};

use crate::{create_chain, extend_chain};

/// A chain with a corrupt index, in which each record's `higher_level_height` is its own height.
struct SelfLinkedChain(MemoryChain);

impl ChainView for SelfLinkedChain {
    fn consensus(&self) -> &Consensus {
        self.0.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.0.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        Ok(BlockRecord { higher_level_height: height, ..self.0.read_record(height)? })
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.0.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.0.read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.0.find_transaction(id)
    }
}

#[test]
fn the_interlink_walk_terminates_on_a_cyclic_index() {
    let records = SelfLinkedChain(extend_chain(create_chain(), 3, 0)).read_interlink(4).unwrap();
    assert_eq!(records.iter().map(|record| record.header.height).collect::<Vec<_>>(), [3, 2, 1, 0]);
}

#[test]
fn a_partial_interlink_has_the_entries_from_the_minimum_height() {
    let chain = extend_chain(create_chain(), 100, 0);
    for minimum_height in 0..=101 {
        let mut expected_records = chain.read_interlink(101).unwrap();
        expected_records.retain(|record| record.header.height >= minimum_height);
        assert_eq!(chain.read_partial_interlink(101, minimum_height), Ok(expected_records));
    }
}
