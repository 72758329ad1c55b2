//! Commits, reorgs and merges against the reference chain.

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{ChainState, ChainView, ReadError, Transaction, payload};
use superblock_store::{
    Limits, Store, StoreError,
    simulation::{Operation, PowerLoss, SimulatedDirectory},
};

use crate::model::{
    Model, SMALL_LIMITS, build_consensus, create_directory, list_segments, open_store, populate_store,
};

#[test]
fn random_reorgs_match_the_reference_and_preserve_old_views() {
    let consensus = build_consensus();
    let (mut merge_count, mut index_count) = (0, 0);
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let limits = Limits {
            segment_block_count: [16, 200][seed as usize % 2],
            segment_transaction_byte_count: 1 << (10 + seed % 8),
            ..SMALL_LIMITS
        };
        let mut directory = SimulatedDirectory::default();
        let mut store = directory.open_store(&consensus, limits).unwrap();
        let mut model = Model::new(consensus.clone());
        let mut snapshots = Vec::new();
        for _ in 0..60 {
            let maximum_depth = [0, 0, 0, 0, 3, 3, 20, model.tip_height()][random.random_range(0..8)];
            let fork_height = model.tip_height().saturating_sub(random.random_range(0..=maximum_depth));
            let maximum_block_count = [2, 8, 40][random.random_range(0..3)];
            let new_model =
                model.mine_branch(fork_height, random.random_range(0..=maximum_block_count), random.random());
            let view = new_model.commit_to(&store).unwrap();
            for height in fork_height + 1..=model.tip_height() {
                let record = model.chain.read_record(height).unwrap();
                let is_mined_again = new_model.chain.read_record(height) == Ok(record);
                assert_eq!(view.find_height(&record.hash), Ok(is_mined_again.then_some(height)));
            }
            model = new_model;
            match random.random_range(0..6) {
                0 => {
                    directory = directory.copy_after_power_loss(PowerLoss::Tear(random.random()));
                    store = directory.open_store(&consensus, limits).unwrap();
                }
                1 => merge_count += usize::from(store.merge_segments().unwrap()),
                2 | 3 => index_count += usize::from(store.index_segments().unwrap()),
                _ => {}
            }
            snapshots.push((model.clone(), store.view()));
        }
        snapshots.iter().for_each(|(model, view)| model.assert_matches(view));
        let verification = store.view().verify_chain(|_| {});
        assert_eq!(
            (verification.defects, verification.verified_block_count),
            (vec![], model.tip_height() + 1)
        );
    }
    assert!(merge_count > 0, "the workload never merged segments");
    assert!(index_count > 20, "the workload extended the index only {index_count} times");
}

#[test]
fn small_append_and_deep_reorg_cost_one_write_and_one_flush() {
    let directory = SimulatedDirectory::default();
    let store = directory.open_store(&build_consensus(), SMALL_LIMITS).unwrap();
    let model = populate_store(&store).mine_blocks(1, 7);
    for model in [model.clone(), model.mine_branch(35, 1, 8)] {
        directory.set_fault(None);
        model.commit_to(&store).unwrap();
        assert_eq!(directory.list_operations(), [Operation::Write, Operation::FlushFile]);
    }
}

#[test]
fn view_outlives_its_removed_files_and_its_store() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let old_view = store.view();
    model.mine_branch(0, 1, 9).commit_to(&store).unwrap();
    drop(store);
    assert_eq!(list_segments(&directory).len(), 1, "only the genesis segment remains");
    model.assert_matches(&old_view);
    assert_eq!(old_view.read_record(45), Err(ReadError::AboveTip { height: 45, tip_height: 44 }));
}

#[test]
fn staged_branch_commits_after_the_tip_moved_and_was_sealed() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let staged_model = model.mine_branch(42, 50, 10);
    let mut branch = store.begin_branch(42).unwrap();
    staged_model.blocks.iter().for_each(|block| branch.append_block(block.clone()).unwrap());
    model.mine_blocks(30, 11).commit_to(&store).unwrap();
    let view =
        std::thread::scope(|scope| scope.spawn(|| store.commit_branch(branch)).join()).unwrap().unwrap();
    staged_model.assert_matches(&view);
    assert_eq!(list_segments(&directory).len(), view.segment_count());
}

#[test]
fn stale_and_dropped_branches_leave_nothing() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let segment_paths = list_segments(&directory);
    let stage_branch = || {
        let mut branch = store.begin_branch(44).unwrap();
        model.mine_blocks(50, 12).blocks.into_iter().for_each(|block| branch.append_block(block).unwrap());
        branch
    };
    drop(stage_branch());
    let branch = stage_branch();
    let winner = model.mine_branch(43, 2, 13);
    winner.commit_to(&store).unwrap();
    assert!(matches!(store.commit_branch(branch), Err(StoreError::StaleBranch { height: 44, .. })));
    winner.assert_matches(&store.view());
    assert_eq!(list_segments(&directory), segment_paths);
}

#[test]
fn disconnected_blocks_change_nothing() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let next_model = model.mine_blocks(50, 14);
    let mut blocks = next_model.blocks.clone();
    blocks.remove(45);
    assert!(matches!(
        store.commit(44, blocks),
        Err(StoreError::Disconnected { height: 91, parent_height: 89 })
    ));
    assert!(matches!(store.commit(45, []), Err(StoreError::Read(ReadError::AboveTip { .. }))));
    model.assert_matches(&store.view());
    next_model.assert_matches(&next_model.commit_to(&store).unwrap());
}

#[test]
fn merging_bounds_the_segment_count() {
    let consensus = build_consensus();
    let limits = Limits { tail_byte_count: 0, segment_count: 16, ..Limits::default() };
    let store = SimulatedDirectory::default().open_store(&consensus, limits).unwrap();
    let mut model = Model::new(consensus);
    for seed in 0..300 {
        model = model.mine_blocks(1, seed);
        model.commit_to(&store).unwrap();
        while store.merge_segments().unwrap() {}
        assert!(store.view().segment_count() <= 24, "{} segments", store.view().segment_count());
    }
    model.assert_matches(&store.view());
}

#[test]
fn segment_of_maximum_length_is_indexed_completely() {
    let directory = tempfile::tempdir().unwrap();
    let consensus = build_consensus();
    let store = Store::open(&directory, &consensus).unwrap();
    let mut state = ChainState::new(consensus);
    let block_count = (1 << 18) + 5;
    let blocks = (0..block_count).map(|_| {
        (state.mine_block(state.tip().header.timestamp + 600, Default::default()), Vec::new()).into()
    });
    let view = store.commit(0, blocks).unwrap();
    assert_eq!(view.find_segment_heights(1), Some(1..(1 << 18) + 1));
    let verification = view.verify_chain(|_| {});
    assert_eq!((verification.defects, verification.verified_block_count), (vec![], block_count + 1));
}

#[test]
fn segments_of_which_eight_exceed_the_maximum_length_are_merged() {
    let limits =
        Limits { tail_byte_count: 0, segment_block_count: 32, segment_count: 4, ..Limits::default() };
    let store = SimulatedDirectory::default().open_store(&build_consensus(), limits).unwrap();
    let mut model = Model::new(build_consensus());
    for seed in 0..60 {
        model = model.mine_blocks(5, seed);
        model.commit_to(&store).unwrap();
    }
    while store.merge_segments().unwrap() {}
    assert!(store.view().segment_count() <= 12, "{} segments", store.view().segment_count());
    model.assert_matches(&store.view());
}

#[test]
fn every_merge_of_segments_with_small_transactions_lowers_the_segment_count() {
    let limits = Limits { tail_byte_count: 0, ..SMALL_LIMITS };
    let store = SimulatedDirectory::default().open_store(&build_consensus(), limits).unwrap();
    let mut state = ChainState::new(build_consensus());
    for block_index in 0..24 {
        let transactions = Vec::from_iter((0..20).map(|index| Transaction(vec![block_index, index])));
        let connected = state.mine_block(0, payload::compute_root(&transactions));
        store.commit(block_index.into(), [(connected, transactions).into()]).unwrap();
    }
    let mut segment_count = store.view().segment_count();
    while store.merge_segments().unwrap() {
        let previous_count = std::mem::replace(&mut segment_count, store.view().segment_count());
        assert!(segment_count < previous_count, "a merge left {segment_count} of {previous_count} segments");
    }
    assert!(segment_count <= 12, "{segment_count} segments");
}
