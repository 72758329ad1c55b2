//! Damage to files that were flushed, and its repair.

use std::{fs, path::Path};

use superblock_chain::{ChainView, Hash, ReadError, Transaction, payload};
use superblock_store::{Block, Store, StoreError, StoreView, share_history};

use crate::model::{Model, build_consensus, create_directory, list_segments, open_store};

/// Calls `check` once per byte of `path`, with one bit of that byte flipped.
pub fn flip_every_byte(path: &Path, check: impl Fn(usize)) {
    let bytes = fs::read(path).unwrap();
    for offset in 0..bytes.len() {
        flip_bit(path, offset);
        check(offset);
        flip_bit(path, offset);
    }
}

pub fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (offset % 8);
    std::io::Write::write_all(&mut fs::File::options().write(true).open(path).unwrap(), &bytes).unwrap();
}

#[test]
fn flipped_bit_anywhere_in_a_segment_is_detected_and_never_served() {
    let (directory, model) = create_directory();
    let path = &list_segments(&directory)[2];
    flip_every_byte(path, |offset| {
        let view = StoreView::open(&directory).unwrap();
        for error in model.compare_reads(&view) {
            assert!(matches!(error, ReadError::Corrupt { height: 17..33, .. }), "offset {offset}: {error}");
        }
        let defects = view.verify_chain(|_| {}).defects;
        assert!(
            matches!(&defects[..], [defect] if path.ends_with(&defect.file_name)),
            "offset {offset}: {defects:?}"
        );
    });
}

#[test]
fn flipped_bit_anywhere_in_the_log_loses_nothing() {
    let (directory, model) = create_directory();
    flip_every_byte(&directory.path().join("chain.log"), |_| {
        model.assert_matches(&StoreView::open(&directory).unwrap());
    });
}

#[test]
fn lost_frame_in_the_middle_of_the_log_is_an_error_and_not_a_truncation() {
    let (directory, model) = create_directory();
    let path = directory.path().join("chain.log");
    let hash = model.chain.read_record(42).unwrap().hash;
    let bytes = fs::read(&path).unwrap();
    (0..bytes.len())
        .filter(|offset| bytes[*offset..].starts_with(&hash.0))
        .for_each(|offset| flip_bit(&path, offset));
    let damaged_bytes = fs::read(&path).unwrap();
    let error = open_store(&directory).unwrap_err();
    assert!(error.to_string().contains("both copies of frame 3 are unreadable"), "{error}");
    assert_eq!(fs::read(&path).unwrap(), damaged_bytes);
}

#[test]
fn log_frames_inside_a_torn_transaction_are_ignored() {
    let (directory, model) = create_directory();
    let path = directory.path().join("chain.log");
    let foreign_log = fs::read(&path).unwrap();
    let store = superblock_store::Store::open(&directory, &build_consensus()).unwrap();
    let acknowledged_length = fs::read(&path).unwrap().len();
    let mut block = model.mine_blocks(1, 1).blocks.remove(0);
    block.transactions = vec![Transaction(foreign_log)];
    store.commit(44, [block]).unwrap();
    drop(store);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..acknowledged_length.midpoint(bytes.len()) - 1]).unwrap();
    model.assert_matches(&open_store(&directory).unwrap().view());
}

#[test]
fn repair_replaces_the_file_and_keeps_the_tip_and_other_directories() {
    let (source, model) = create_directory();
    let directory = tempfile::tempdir().unwrap();
    share_history(&source, &directory).unwrap();
    let shared_path = &list_segments(&source)[2];
    flip_bit(shared_path, 100);
    let damaged_bytes = fs::read(shared_path).unwrap();

    let store = open_store(&directory).unwrap();
    let model = model.mine_blocks(1, 1);
    let view = model.commit_to(&store).unwrap();
    assert!(matches!(view.read_record(17), Err(ReadError::Corrupt { height: 17, .. })));
    assert_eq!(view.find_segment_heights(17), Some(17..33));
    model.assert_matches(&store.repair_segment(17, model.list_peer_blocks(17)).unwrap());
    drop(store);
    model.assert_matches(&open_store(&directory).unwrap().view());
    assert_eq!(fs::read(shared_path).unwrap(), damaged_bytes);
}

#[test]
fn repair_rejects_blocks_of_another_chain() {
    let (directory, model) = create_directory();
    let segment_paths = list_segments(&directory);
    let store = open_store(&directory).unwrap();
    let blocks = model.list_peer_blocks(17);
    let fork_blocks = model.mine_branch(31, 5, 1).list_peer_blocks(17);
    for blocks in [fork_blocks, blocks[..15].to_vec()] {
        assert!(matches!(
            store.repair_segment(17, blocks),
            Err(StoreError::WrongBlocks { expected_height: 32, .. })
        ));
    }
    let mut forged_blocks = blocks.clone();
    forged_blocks[3].1.push(Transaction(vec![1]));
    assert!(matches!(store.repair_segment(17, forged_blocks), Err(StoreError::Invalid(_))));
    assert!(matches!(store.repair_segment(44, blocks), Err(StoreError::NotSealed { height: 44 })));
    assert_eq!(list_segments(&directory), segment_paths);
    model.assert_matches(&store.view());
}

#[test]
fn repair_with_validated_blocks_writes_the_same_blocks_and_rejects_a_gap_and_a_wrong_end() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let repair_segment = |heights: &[u64]| {
        let mut repair = store.begin_repair(17)?;
        heights
            .iter()
            .try_for_each(|height| repair.append_block(&store.view().read_block(*height).unwrap()))?;
        store.finish_repair(repair)
    };
    let heights = Vec::from_iter(17..34);
    assert!(matches!(repair_segment(&[17, 19]), Err(StoreError::Disconnected { height: 19, .. })));
    assert!(matches!(repair_segment(&heights), Err(StoreError::Disconnected { height: 33, .. })));
    assert!(matches!(repair_segment(&heights[..15]), Err(StoreError::WrongBlocks { height: 31, .. })));
    model.assert_matches(&repair_segment(&heights[..16]).unwrap());
}

#[test]
fn missing_truncated_and_cut_segments_are_repaired_oldest_first() {
    let (directory, model) = create_directory();
    let model = model.mine_branch(36, 2, 1);
    model.commit_to(&open_store(&directory).unwrap()).unwrap();
    let paths = list_segments(&directory);
    fs::remove_file(&paths[0]).unwrap();
    fs::remove_file(&paths[1]).unwrap();
    fs::write(&paths[2], []).unwrap();
    fs::write(&paths[3], &fs::read(&paths[3]).unwrap()[..300]).unwrap();

    let store = open_store(&directory).unwrap();
    let result = store.repair_segment(17, model.list_peer_blocks(17));
    assert!(matches!(result, Err(StoreError::Read(ReadError::Corrupt { height: ..17, .. }))));
    let defects = store.view().verify_chain(|_| {}).defects;
    assert_eq!(defects.iter().map(|defect| defect.last_height).collect::<Vec<_>>(), [0, 16, 32, 36]);
    for defect in defects {
        store.repair_segment(defect.last_height, model.list_peer_blocks(defect.first_height)).unwrap();
    }
    model.assert_matches(&store.view());
}

#[test]
fn verification_finds_invalid_blocks_with_valid_checksums() {
    let mutations: [fn(&mut Block); 5] = [
        |block| block.connected.record.header.nonce += 1,
        |block| block.connected.record.header.work += 1,
        |block| block.connected.record.higher_level_height ^= 1,
        |block| block.connected.inner_nodes[0] = Hash::ZERO,
        |block| block.transactions.push(Transaction(vec![1])),
    ];
    let model = Model::new(build_consensus()).mine_blocks(20, 1);
    for (mutate, block_count) in mutations.into_iter().flat_map(|mutate| [(mutate, 4), (mutate, 20)]) {
        let directory = tempfile::tempdir().unwrap();
        let mut blocks = model.blocks[..block_count].to_vec();
        mutate(&mut blocks[2]);
        let view = open_store(&directory).unwrap().commit(0, blocks).unwrap();
        let defects = view.verify_chain(|_| {}).defects;
        assert!(
            defects.first().is_some_and(|defect| (defect.first_height..=defect.last_height).contains(&3))
        );
    }
}

#[test]
fn verification_after_a_shared_history_still_finds_a_damaged_copy() {
    let (source, model) = create_directory();
    let verified = StoreView::open(&source).unwrap();
    let directory = tempfile::tempdir().unwrap();
    share_history(&source, &directory).unwrap();
    let view = model.mine_branch(36, 30, 1).commit_to(&open_store(&directory).unwrap()).unwrap();
    assert_eq!(view.verify_chain_after(&verified), view.verify_chain(|_| {}));

    let path = &list_segments(&directory)[1];
    let bytes = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    fs::write(path, bytes).unwrap();
    flip_bit(path, 100);
    let defects = StoreView::open(&directory).unwrap().verify_chain_after(&verified).defects;
    assert_eq!(defects.iter().map(|defect| defect.first_height).collect::<Vec<_>>(), [1]);
}

#[test]
fn segment_and_index_that_cannot_be_opened_count_as_lost() {
    let (directory, model) = create_directory();
    let segment_path = list_segments(&directory).remove(2);
    fs::remove_file(&segment_path).unwrap();
    // Opening a link to itself fails with ELOOP.
    for path in [segment_path, directory.path().join("00000000000000ff.index")] {
        std::os::unix::fs::symlink(&path, &path).unwrap();
    }
    assert_eq!(StoreView::open(&directory).unwrap().verify_chain(|_| {}).defects[0].first_height, 17);
    let store = open_store(&directory).unwrap();
    assert_eq!(Vec::from_iter(store.view().list_damage().iter().map(|defect| defect.first_height)), [17]);
    model.assert_matches(&store.repair_segment(17, model.list_peer_blocks(17)).unwrap());
}

#[test]
fn repair_writes_segments_of_at_most_16_mib_of_transactions() {
    let (directory, consensus) = (tempfile::tempdir().unwrap(), build_consensus());
    let store = Store::open(&directory, &consensus).unwrap();
    let mut state = store.view().load_parent_state(1).unwrap();
    let blocks = Vec::from_iter((0..160).map(|height| {
        let transactions = Vec::from_iter((0..16).map(|index| Transaction([height, index].repeat(8192))));
        let timestamp = state.tip().header.timestamp + 60;
        Block { connected: state.mine_block(timestamp, payload::compute_root(&transactions)), transactions }
    }));
    let heights = store.commit(0, blocks.clone()).unwrap().find_segment_heights(100).unwrap();
    assert!(heights.end - heights.start >= 160, "{heights:?}");
    let view = store.rewrite_segment(100).unwrap();
    for block in &blocks {
        let heights = view.find_segment_heights(block.connected.record.header.height).unwrap();
        assert!(heights.end - heights.start <= 65, "{heights:?}");
        assert_eq!(view.read_transactions(block.connected.record.header.height).unwrap(), block.transactions);
    }
    drop(store);
    assert_eq!(Store::open(&directory, &consensus).unwrap().view().get_tip(), view.get_tip());
}

#[test]
fn concurrent_branches_share_the_memory_of_one_segment() {
    let (directory, consensus) = (tempfile::tempdir().unwrap(), build_consensus());
    let limits = superblock_store::Limits {
        tail_byte_count: 0,
        segment_transaction_byte_count: 4 << 20,
        ..Default::default()
    };
    let store = Store::open_with_limits(&directory, &consensus, limits).unwrap();
    let mut state = store.view().load_parent_state(1).unwrap();
    let mut branches = Vec::from_iter((0..8).map(|_| store.begin_branch(0).unwrap()));
    for height in 0..200 {
        let transactions = vec![Transaction(vec![height; 16 << 10])];
        let timestamp = state.tip().header.timestamp + 60;
        let block = Block {
            connected: state.mine_block(timestamp, payload::compute_root(&transactions)),
            transactions,
        };
        branches.iter_mut().for_each(|branch| branch.append_block(block.clone()).unwrap());
        let paths = crate::model::list_segments(&directory);
        let written_byte_count: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
        let byte_count = (8 * (u64::from(height) + 1) * (16 << 10)).saturating_sub(written_byte_count);
        assert!(byte_count <= 6 << 20, "{byte_count} bytes are unwritten at height {height}");
    }
    let view = store.commit_branch(branches.remove(0)).unwrap();
    assert_eq!(view.verify_chain(|_| {}).defects, []);
}
