//! The chain in redb. Index keys are 8 bytes of a hash, and collisions are ignored, in redb's favour.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition,
};
use superblock_chain::{
    BlockRecord, ChainView, ConnectedBlock, Consensus, Hash, Header, ReadError, Transaction,
    history::{NodePosition, count_inner_nodes},
};
use superblock_store::Block;

use crate::Backend;

type Record = (u64, u64, u128, u64, [u8; 32], [u8; 32], [u8; 32], u64);

const RECORDS: TableDefinition<u64, Record> = TableDefinition::new("records");
const NODES: TableDefinition<u64, [u8; 32]> = TableDefinition::new("nodes");
const PAYLOADS: TableDefinition<u64, &[u8]> = TableDefinition::new("payloads");
const BLOCK_HEIGHTS: TableDefinition<u64, u64> = TableDefinition::new("block_heights");
const TRANSACTION_HEIGHTS: TableDefinition<u64, u64> = TableDefinition::new("transaction_heights");

fn get_key(hash: &Hash) -> u64 {
    u64::from_le_bytes(hash.0[24..].try_into().unwrap())
}

pub struct ChainDatabase {
    database: Database,
    consensus: Consensus,
}

impl ChainDatabase {
    pub fn open(directory: &Path, consensus: &Consensus, cache_byte_count: usize) -> Result<Self> {
        std::fs::create_dir_all(directory)?;
        let path = directory.join("chain.redb");
        let is_new = !path.exists();
        let database = Database::builder().set_cache_size(cache_byte_count).create(path)?;
        let chain = Self { database, consensus: consensus.clone() };
        if is_new {
            let connected = ConnectedBlock { record: *consensus.genesis(), inner_nodes: Default::default() };
            chain.commit_blocks(0, &mut [Block { connected, transactions: Vec::new() }].into_iter())?;
        }
        Ok(chain)
    }
}

impl Backend for ChainDatabase {
    fn get_view(&self) -> Result<Arc<dyn ChainView>> {
        let transaction = self.database.begin_read()?;
        let records = transaction.open_table(RECORDS)?;
        Ok(Arc::new(DatabaseView {
            consensus: self.consensus.clone(),
            tip_height: records.len()? - 1,
            records,
            nodes: transaction.open_table(NODES)?,
            payloads: transaction.open_table(PAYLOADS)?,
            transaction_heights: transaction.open_table(TRANSACTION_HEIGHTS)?,
        }))
    }

    fn commit_blocks(&self, fork_height: u64, blocks: &mut dyn Iterator<Item = Block>) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        // Without it, the first open after a crash scans the whole file.
        transaction.set_quick_repair(std::env::var_os("NO_QUICK_REPAIR").is_none());
        {
            let mut records = transaction.open_table(RECORDS)?;
            let mut nodes = transaction.open_table(NODES)?;
            let mut payloads = transaction.open_table(PAYLOADS)?;
            let mut block_heights = transaction.open_table(BLOCK_HEIGHTS)?;
            let mut transaction_heights = transaction.open_table(TRANSACTION_HEIGHTS)?;
            for height in fork_height + 1..records.len()? {
                block_heights.remove(get_key(&Hash(records.remove(height)?.unwrap().value().4)))?;
                for index in count_inner_nodes(height)..count_inner_nodes(height + 1) {
                    nodes.remove(index)?;
                }
                if let Some(payload) = payloads.remove(height)? {
                    for item in postcard::from_bytes::<Vec<Transaction>>(payload.value())? {
                        transaction_heights.remove(get_key(&item.compute_id()))?;
                    }
                }
            }
            for Block { connected, transactions } in blocks {
                let BlockRecord { header, hash, payload_root, content_hash, higher_level_height } =
                    connected.record;
                let Header { height, timestamp, parent_timestamp, work, nonce } = header;
                let record = (
                    timestamp,
                    parent_timestamp,
                    work,
                    nonce,
                    hash.0,
                    payload_root.0,
                    content_hash.0,
                    higher_level_height,
                );
                records.insert(height, record)?;
                block_heights.insert(get_key(&hash), height)?;
                for (index, node) in (count_inner_nodes(height)..).zip(connected.inner_nodes) {
                    nodes.insert(index, node.0)?;
                }
                if !transactions.is_empty() {
                    payloads.insert(height, &postcard::to_stdvec(&transactions)?[..])?;
                }
                for item in transactions {
                    transaction_heights.insert(get_key(&item.compute_id()), height)?;
                }
            }
        }
        Ok(transaction.commit()?)
    }
}

struct DatabaseView {
    consensus: Consensus,
    tip_height: u64,
    records: ReadOnlyTable<u64, Record>,
    nodes: ReadOnlyTable<u64, [u8; 32]>,
    payloads: ReadOnlyTable<u64, &'static [u8]>,
    transaction_heights: ReadOnlyTable<u64, u64>,
}

impl ChainView for DatabaseView {
    fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    fn tip_height(&self) -> u64 {
        self.tip_height
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        let (timestamp, parent_timestamp, work, nonce, hash, payload_root, content_hash, higher_level_height) =
            self.records.get(height).unwrap().unwrap().value();
        Ok(BlockRecord {
            header: Header { height, timestamp, parent_timestamp, work, nonce },
            hash: Hash(hash),
            payload_root: Hash(payload_root),
            content_hash: Hash(content_hash),
            higher_level_height,
        })
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        match position.get_inner_index() {
            Some(index) => Ok(Hash(self.nodes.get(index).unwrap().unwrap().value())),
            None => Ok(self.read_record(position.index)?.hash),
        }
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        let payload = self.payloads.get(height).unwrap();
        Ok(payload.map_or(Vec::new(), |bytes| postcard::from_bytes(bytes.value()).unwrap()))
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        Ok(self.transaction_heights.get(get_key(id)).unwrap().map(|height| height.value()))
    }
}
