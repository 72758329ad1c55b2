//! Recomputes every commitment from the whole chain with plain SHA-256.

use std::sync::Arc;

use sha2::{Digest, Sha256};
use superblock_chain::{
    BlockRecord, ChainView, Hash, Header, MemoryChain, ReadError, Transaction,
    history::{Accumulator, NodePosition, cover_range},
};

use crate::{create_chain, extend_chain};

fn hash_parts(parts: &[&[u8]]) -> Hash {
    Hash(Sha256::digest(parts.concat()).into())
}

fn compute_subtree(records: &[BlockRecord]) -> Hash {
    match records.split_at(records.len() / 2) {
        ([], [leaf]) => leaf.hash,
        (left, right) => hash_parts(&[&[3], &compute_subtree(left).0, &compute_subtree(right).0]),
    }
}

fn compute_history_root(records: &[BlockRecord]) -> Hash {
    if records.is_empty() {
        return Hash::ZERO;
    }
    let (older, peak) = records.split_at(records.len() & (records.len() - 1));
    hash_parts(&[&[4], &compute_history_root(older).0, &compute_subtree(peak).0])
}

fn check_commitments(chain: &MemoryChain) {
    let records: Vec<_> = (0..=chain.tip_height()).map(|height| chain.read_record(height).unwrap()).collect();
    assert_eq!(chain.state().history_root(), compute_history_root(&records));
    for (index, record) in records.iter().enumerate().skip(1) {
        let ancestors = &records[..index];
        let mut root = hash_parts(&[&[1], &record.payload_root.0, &compute_history_root(ancestors).0]);
        let mut previous_hash = None;
        for level in 0..=u8::MAX {
            let latest =
                ancestors.iter().rfind(|block| chain.consensus().compute_level(&block.hash) >= level);
            let hash = latest.unwrap().hash;
            if previous_hash.replace(hash) != Some(hash) {
                root = hash_parts(&[&[2, level], &root.0, &hash.0]);
            }
        }
        let Header { height, timestamp, parent_timestamp, work, nonce } = record.header;
        let coordinates = [height, timestamp, parent_timestamp].map(u64::to_be_bytes).concat();
        let hash = hash_parts(&[&[0], &root.0, &coordinates, &work.to_be_bytes(), &nonce.to_be_bytes()]);
        assert_eq!(record.hash, hash, "height {height}");
        assert_eq!(chain.read_sealed_header(height).unwrap().compute_hash(), hash);
        for depth in 0..=(index + 1).trailing_zeros() {
            let node = chain.read_history_node(NodePosition { depth, index: height >> depth });
            assert_eq!(node, Ok(compute_subtree(&records[index + 1 - (1 << depth)..=index])));
        }
    }
}

#[test]
fn commitments_equal_their_definition_across_reorgs() {
    let mut chain = extend_chain(create_chain(), 140, 0);
    check_commitments(&chain);
    for fork_height in [140, 128, 127, 100, 1, 0] {
        chain = extend_chain(MemoryChain::fork(Arc::new(chain), fork_height).unwrap(), 35, fork_height);
        assert_eq!(chain.tip_height(), fork_height + 35);
        check_commitments(&chain);
    }
}

#[test]
fn a_fork_hides_the_abandoned_blocks() {
    let transactions = [1, 2, 3].map(|byte| Transaction(vec![byte]));
    let mut base = create_chain();
    base.mine_block(0, transactions[..1].to_vec());
    base.mine_block(0, transactions[1..2].to_vec());
    let mut fork = MemoryChain::fork(Arc::new(base), 1).unwrap();
    assert_eq!(fork.read_record(2), Err(ReadError::AboveTip { height: 2, tip_height: 1 }));
    fork.mine_block(0, transactions[2..].to_vec());
    let heights = transactions.each_ref().map(|transaction| fork.find_transaction(&transaction.compute_id()));
    assert_eq!(heights, [Ok(Some(1)), Ok(None), Ok(Some(2))]);
    assert_eq!(fork.read_transactions(1).unwrap(), transactions[..1]);
    assert_eq!(fork.read_transactions(2).unwrap(), transactions[2..]);
}

#[test]
fn each_work_point_belongs_to_one_block() {
    let chain = extend_chain(create_chain(), 50, 0);
    for height in 1..=50 {
        let work = chain.read_record(height).unwrap().header.work;
        assert_eq!(chain.find_height_by_work(work), Ok(height));
        assert_eq!(chain.find_height_by_work(work + 1), Ok((height + 1).min(50)));
        assert_eq!(chain.find_heights_by_work(&[work, 1]), Ok(vec![height, 1]));
    }
}

#[test]
fn subtrees_cover_a_range_exactly() {
    for (start, end) in (0..70).flat_map(|start| (0..70).map(move |end| (start, end))) {
        let leaves =
            cover_range(start..end).flat_map(|node| node.index << node.depth..=node.get_last_height());
        assert!(leaves.eq(start..end));
    }
    assert_eq!(cover_range(1..64).count(), 6);
}

#[test]
fn subtrees_on_both_sides_of_any_cut_give_the_history_root() {
    let chain = extend_chain(create_chain(), 44, 0);
    for cut_height in 0..=45 {
        let mut tree = Accumulator::default();
        for position in cover_range(0..cut_height).chain(cover_range(cut_height..45)) {
            tree.append_subtree(position.depth, chain.read_history_node(position).unwrap());
        }
        assert_eq!((tree.leaf_count(), tree.compute_root()), (45, chain.state().history_root()));
    }
}
