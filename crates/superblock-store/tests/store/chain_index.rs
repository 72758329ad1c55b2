//! The chain's transaction index: growth, damage, faults and sharing.

use std::fs;

use superblock_chain::{ChainView, Hash, ReadError};
use superblock_store::{
    StoreError, StoreView, share_history,
    simulation::{Fault, PowerLoss, SimulatedDirectory},
};

use crate::{
    corruption::{flip_bit, flip_every_byte},
    file_changes::scrub_store,
    model::{Model, SMALL_LIMITS, build_consensus, list_files, list_segments, open_store},
};

/// Returns a closed data directory with genesis, 5 further segments and one index file.
fn create_indexed_directory() -> (tempfile::TempDir, Model) {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory).unwrap();
    let model = Model::new(build_consensus()).mine_blocks(80, 1);
    model.commit_to(&store).unwrap();
    assert!(store.index_segments().unwrap());
    assert!(!store.index_segments().unwrap());
    (directory, model)
}

#[test]
fn lookup_of_an_unknown_id_reads_no_indexed_segment() {
    let (source, _) = create_indexed_directory();
    let directory = tempfile::tempdir().unwrap();
    share_history(&source, &directory).unwrap();
    list_segments(&directory).iter().for_each(|path| fs::remove_file(path).unwrap());
    let find_unknown_id = || open_store(&directory).unwrap().view().find_transaction(&Hash::ZERO);
    assert_eq!(find_unknown_id(), Ok(None));
    fs::remove_file(&list_files(&directory, "index")[0]).unwrap();
    assert!(matches!(find_unknown_id(), Err(ReadError::Corrupt { .. })));
}

#[test]
fn file_count_stays_logarithmic_and_a_reorg_removes_unused_files() {
    let (directory, mut model) = create_indexed_directory();
    let store = open_store(&directory).unwrap();
    let mut maximum_file_count = 0;
    for seed in 0..24 {
        model = model.mine_blocks(64, seed);
        model.commit_to(&store).unwrap();
        assert!(store.index_segments().unwrap());
        maximum_file_count = maximum_file_count.max(list_files(&directory, "index").len());
    }
    assert!((2..=3).contains(&maximum_file_count), "{maximum_file_count} index files");
    model.assert_matches(&store.view());
    assert_eq!(store.view().verify_chain(|_| {}).defects, []);
    model.mine_branch(0, 1, 1).commit_to(&store).unwrap();
    assert_eq!(list_files(&directory, "index").len(), 0);
}

#[test]
fn flipped_bit_anywhere_in_an_index_file_changes_no_answer() {
    let (directory, model) = create_indexed_directory();
    let path = &list_files(&directory, "index")[0];
    flip_every_byte(path, |_| model.assert_matches(&StoreView::open(&directory).unwrap()));
}

#[test]
fn damaged_bucket_is_reported_and_replaced_after_a_lookup_or_a_merge() {
    for is_merged in [false, true] {
        let (directory, mut model) = create_indexed_directory();
        let path = &list_files(&directory, "index")[0];
        flip_bit(path, 130);
        let defects = StoreView::open(&directory).unwrap().verify_chain(|_| {}).defects;
        assert!(matches!(&defects[..], [defect] if path.ends_with(&defect.file_name)), "{defects:?}");

        let store = open_store(&directory).unwrap();
        if is_merged {
            model = model.mine_blocks(64, 2);
            model.commit_to(&store).unwrap();
        } else {
            model.assert_matches(&store.view());
        }
        assert!(store.index_segments().unwrap());
        assert!(!path.exists());
        assert_eq!(list_files(&directory, "index").len(), 1);
        assert_eq!(store.view().verify_chain(|_| {}).defects, []);
        model.assert_matches(&store.view());
    }
}

#[test]
fn damaged_payload_is_never_indexed() {
    let (directory, model) = create_indexed_directory();
    fs::remove_file(&list_files(&directory, "index")[0]).unwrap();
    let transaction =
        (17..33).find_map(|height| model.chain.read_transactions(height).unwrap().pop()).unwrap();
    let path = &list_segments(&directory)[2];
    let entry = [&[transaction.0.len() as u8], &transaction.0[..]].concat();
    let offset = fs::read(path).unwrap().windows(entry.len()).position(|bytes| bytes == entry).unwrap();
    flip_bit(path, offset + 1);
    let store = open_store(&directory).unwrap();
    assert!(matches!(store.index_segments(), Err(StoreError::Read(ReadError::Corrupt { height: 17, .. }))));
    store.repair_segment(17, model.list_peer_blocks(17)).unwrap();
    assert!(store.index_segments().unwrap());
    model.assert_matches(&store.view());
}

#[test]
fn fault_at_every_operation_of_a_merge_changes_no_answer_and_permits_commits() {
    let old_model = Model::new(build_consensus()).mine_blocks(80, 1);
    let model = old_model.mine_blocks(64, 2);
    // A merge creates, writes and flushes the new file, and removes the old one.
    for fault in (0..5).flat_map(|index| [Fault::CrashAt(index), Fault::FailAt(index)]) {
        let directory = SimulatedDirectory::default();
        let store = directory.open_store(&build_consensus(), SMALL_LIMITS).unwrap();
        old_model.commit_to(&store).unwrap();
        store.index_segments().unwrap();
        model.commit_to(&store).unwrap();
        directory.set_fault(Some(fault));
        let is_failed = store.index_segments().is_err();
        assert_eq!(is_failed, matches!(fault, Fault::CrashAt(..3) | Fault::FailAt(..3)), "{fault:?}");
        directory.set_fault(None);
        for power_loss in (0..12).map(PowerLoss::Tear).chain([PowerLoss::Discard]) {
            let directory = directory.copy_after_power_loss(power_loss);
            let store = directory.open_store(&build_consensus(), SMALL_LIMITS).unwrap();
            model.assert_matches(&store.view());
            store.index_segments().unwrap();
            model.assert_matches(&store.view());
        }
        let next_model = model.mine_blocks(1, 3);
        next_model.assert_matches(&next_model.commit_to(&store).unwrap());
    }
}

#[test]
fn scrub_finds_a_damaged_bucket_without_a_lookup() {
    for byte_limit in [1, 300, 1 << 20] {
        let (directory, model) = create_indexed_directory();
        let path = &list_files(&directory, "index")[0];
        flip_bit(path, 400);
        let store = open_store(&directory).unwrap();
        scrub_store(&store, byte_limit);
        assert!(store.index_segments().unwrap() && !path.exists());
        model.assert_matches(&store.view());
    }
}
