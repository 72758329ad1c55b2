//! Files that another program removes, replaces, shrinks or overwrites under an open store.

use std::{fs, path::Path};

use superblock_chain::{ChainView, ReadError};
use superblock_store::{Limits, ScrubCursor, Store, StoreError, StoreView};

use crate::{
    corruption::flip_bit,
    model::{Model, build_consensus, create_directory, list_files, list_segments, open_store},
};

fn truncate_file(path: &Path, length: u64) {
    fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap();
}

fn replace_file(path: &Path, bytes: &[u8]) {
    fs::remove_file(path).unwrap();
    fs::write(path, bytes).unwrap();
}

/// Keeps the modification time, as a fault of the disk does.
fn flip_bit_silently(path: &Path, offset: usize) {
    let time = path.metadata().unwrap().modified().unwrap();
    flip_bit(path, offset);
    fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
}

/// Returns the byte count of each step of one pass.
pub fn scrub_store(store: &Store, byte_limit: u64) -> Vec<u64> {
    let (mut cursor, mut byte_counts) = (ScrubCursor::default(), Vec::new());
    loop {
        let step = store.scrub_next(&mut cursor, byte_limit).unwrap();
        byte_counts.push(step.byte_count);
        if step.is_pass_complete {
            return byte_counts;
        }
    }
}

fn list_damaged_heights(store: &Store) -> Vec<u64> {
    store.view().list_damage().iter().map(|defect| defect.first_height).collect()
}

#[test]
fn the_tip_is_known_without_its_segment_after_a_seal_or_a_rewind_and_a_restart() {
    let model = Model::new(build_consensus()).mine_blocks(100, 1);
    for tip_height in [100, 90] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory).unwrap();
        model.commit_to(&store).unwrap();
        if tip_height < 100 {
            store.commit(tip_height, []).unwrap();
        }
        drop(store);
        list_segments(&directory).iter().for_each(|path| fs::remove_file(path).unwrap());
        for _ in 0..2 {
            let view = open_store(&directory).unwrap().view();
            assert!(matches!(view.read_tip(), Err(ReadError::Corrupt { .. })));
            assert_eq!(view.get_tip(), model.chain.read_record(tip_height).unwrap().to_reference());
        }
    }
}

#[test]
fn files_truncated_during_reads_give_errors_and_never_wrong_values() {
    let model = Model::new(build_consensus()).mine_blocks(1000, 1);
    let limits = Limits { tail_byte_count: 0, segment_block_count: 200, ..Limits::default() };
    for length in [0, 1, 4096, 10_000] {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_with_limits(&directory, &build_consensus(), limits).unwrap();
        model.commit_to(&store).unwrap();
        assert!(store.index_segments().unwrap());
        let view = store.view();
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| while model.compare_reads(&view).is_empty() {});
            }
            model.assert_matches(&view);
            truncate_file(&list_files(&directory, "index")[0], 0);
            truncate_file(&list_segments(&directory)[2], length);
        });
        for error in model.compare_reads(&view) {
            assert!(matches!(error, ReadError::Corrupt { height: 201..401, .. }), "{error}");
        }
        assert_eq!(list_damaged_heights(&store), [201]);
        model.assert_matches(&store.repair_segment(201, model.list_peer_blocks(201)).unwrap());
        assert_eq!(list_damaged_heights(&store), [0; 0]);
    }
}

#[test]
fn changed_segment_is_found_without_a_read() {
    type Change = fn(&Path);
    let cases: [(Change, &str, bool); 5] = [
        (|path| fs::remove_file(path).unwrap(), "is missing", true),
        (|path| replace_file(path, &fs::read(path).unwrap()), "was replaced", true),
        (|path| truncate_file(path, path.metadata().unwrap().len() - 1), "bytes, expected", true),
        (|path| truncate_file(path, 100), "has 100 bytes, expected", false),
        (|path| flip_bit(path, 100), "was modified", false),
    ];
    for (change_file, expected_cause, has_all_blocks) in cases {
        let (directory, model) = create_directory();
        let path = &list_segments(&directory)[2];
        // The change must not fall into the same tick of the file system's clock.
        fs::File::options().write(true).open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        let (backup, store) = (fs::read(path).unwrap(), open_store(&directory).unwrap());
        store.check_files().unwrap();
        assert_eq!(store.view().list_damage(), []);
        change_file(path);
        store.check_files().unwrap();
        let defects = store.view().list_damage();
        assert!(matches!(&defects[..], [defect] if defect.cause.contains(expected_cause)), "{defects:?}");
        if !has_all_blocks {
            let result = store.rewrite_segment(17);
            assert!(matches!(result, Err(StoreError::Read(ReadError::Corrupt { height: 17, .. }))));
            replace_file(path, &backup);
        }
        assert_eq!(store.rewrite_segment(17).unwrap().list_damage(), []);
        model.assert_matches(&StoreView::open(&directory).unwrap());
    }
}

#[test]
fn missing_and_short_segments_are_known_on_opening() {
    let (directory, _) = create_directory();
    let paths = list_segments(&directory);
    fs::remove_file(&paths[1]).unwrap();
    truncate_file(&paths[3], paths[3].metadata().unwrap().len() - 1);
    assert_eq!(list_damaged_heights(&open_store(&directory).unwrap()), [1, 33]);
}

#[test]
fn scrub_finds_a_flipped_bit_in_every_byte_of_a_segment() {
    let (directory, _) = create_directory();
    let path = &list_segments(&directory)[3];
    let file_length = path.metadata().unwrap().len() as usize;
    for offset in 0..file_length {
        flip_bit(path, offset);
        let store = open_store(&directory).unwrap();
        assert_eq!(list_damaged_heights(&store), [0; 0]);
        scrub_store(&store, 1 + offset as u64 % 700);
        assert_eq!(list_damaged_heights(&store), [33], "offset {offset}");
        flip_bit(path, offset);
    }
}

#[test]
fn scrub_steps_are_bounded_and_survive_a_reorg() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let byte_counts = scrub_store(&store, 500);
    // A step ends with the block that reaches the limit. The last one reads the log.
    assert!(byte_counts[..byte_counts.len() - 1].iter().all(|count| *count < 1000), "{byte_counts:?}");
    let mut cursor = ScrubCursor::default();
    for seed in 0..40 {
        store.scrub_next(&mut cursor, 500).unwrap();
        model.mine_branch(3, 1 + seed % 3 * 20, seed).commit_to(&store).unwrap();
        store.check_files().unwrap();
        assert_eq!(store.view().list_damage(), []);
    }
}

#[test]
fn commit_after_any_change_of_the_log_survives_a_restart() {
    let changes: [fn(&Path, &[u8]); 5] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, _| truncate_file(path, 10),
        replace_file,
        |path, _| replace_file(path, &fs::read(path).unwrap()),
        |path, old_log| fs::write(path, old_log).unwrap(),
    ];
    for (change_log, block_count) in
        changes.into_iter().flat_map(|change| [0, 1, 30].map(|count| (change, count)))
    {
        let (directory, model) = create_directory();
        let (store, path) = (open_store(&directory).unwrap(), directory.path().join("chain.log"));
        let old_log = fs::read(&path).unwrap();
        let model = model.mine_blocks(1, 1);
        model.commit_to(&store).unwrap();
        change_log(&path, &old_log);
        let model = model.mine_blocks(block_count, 2);
        match block_count {
            0 => store.check_files().unwrap(),
            _ => drop(model.commit_to(&store).unwrap()),
        }
        drop(store);
        model.assert_matches(&open_store(&directory).unwrap().view());
    }
}

#[test]
fn scrub_restores_a_log_whose_content_changed_silently() {
    let (directory, model) = create_directory();
    let (store, path) = (open_store(&directory).unwrap(), directory.path().join("chain.log"));
    (0..path.metadata().unwrap().len() as usize)
        .step_by(20)
        .for_each(|offset| flip_bit_silently(&path, offset));
    store.check_files().unwrap();
    assert!(matches!(StoreView::open(&directory), Err(StoreError::CorruptLog { .. })));
    scrub_store(&store, 1 << 20);
    model.assert_matches(&StoreView::open(&directory).unwrap());
}

#[test]
fn store_whose_directory_has_a_new_owner_acknowledges_nothing() {
    for block_count in [1, 30] {
        let (directory, model) = create_directory();
        let store = open_store(&directory).unwrap();
        fs::remove_file(directory.path().join("chain.lock")).unwrap();
        let new_owner = open_store(&directory).unwrap();
        let error = model.mine_blocks(block_count, 1).commit_to(&store).unwrap_err();
        assert!(error.to_string().contains("another process may be using the directory"), "{error}");
        let model = model.mine_blocks(1, 2);
        model.commit_to(&new_owner).unwrap();
        model.assert_matches(&StoreView::open(&directory).unwrap());
    }
}

#[test]
fn branch_whose_staged_segment_was_removed_is_refused() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let next_model = model.mine_blocks(40, 1);
    let mut branch = store.begin_branch(44).unwrap();
    next_model.blocks.iter().for_each(|block| branch.append_block(block.clone()).unwrap());
    fs::remove_file(&list_segments(&directory)[4]).unwrap();
    let error = store.commit_branch(branch).unwrap_err();
    assert!(error.to_string().contains("is missing"), "{error}");
    assert_eq!(store.view().tip_height(), 44);
    next_model.commit_to(&store).unwrap();
    next_model.assert_matches(&StoreView::open(&directory).unwrap());
}

#[test]
fn the_segments_of_a_backup_repair_a_segment_that_was_merged_since() {
    let directory = tempfile::tempdir().unwrap();
    let limits = Limits { tail_byte_count: 0, segment_count: 1, ..Limits::default() };
    let store = Store::open_with_limits(&directory, &build_consensus(), limits).unwrap();
    let mut model = Model::new(build_consensus());
    // The third commit cuts the second segment, whose file keeps the orphaned blocks.
    for (fork_height, seed) in [(0, 1), (7, 2), (12, 3)] {
        model = model.mine_branch(fork_height, 7, seed);
        model.commit_to(&store).unwrap();
    }
    let backup =
        Vec::from_iter(list_segments(&directory).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    model = model.mine_blocks(12, 4);
    model.commit_to(&store).unwrap();
    while store.merge_segments().unwrap() {}
    let heights = store.view().find_segment_heights(16).unwrap();
    assert!(heights.start <= 8 && heights.end > 20, "{heights:?}");
    // A record takes about 196 bytes, so this destroys the blocks up to about height 17, which the backup has.
    let path =
        list_segments(&directory).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    (20..196 * (18 - heights.start as usize)).step_by(50).for_each(|offset| flip_bit(&path, offset));
    assert!(matches!(store.rewrite_segment(16), Err(StoreError::Read(_))));
    for (bytes, path) in backup.iter().filter(|(_, path)| !path.exists()) {
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(store.rewrite_segment(16).unwrap().list_damage(), []);
    model.assert_matches(&StoreView::open(&directory).unwrap());
}

#[test]
fn a_segment_that_changed_while_the_store_was_closed_is_scrubbed_first() {
    let (directory, _) = create_directory();
    let paths = list_segments(&directory);
    for path in &paths {
        fs::File::options().write(true).open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    flip_bit(&paths[3], 500);
    let store = open_store(&directory).unwrap();
    let byte_count: u64 = std::iter::from_fn(|| store.scrub_changed_segments(100)).sum();
    assert_eq!(list_damaged_heights(&store), [33]);
    assert!(byte_count < paths[3].metadata().unwrap().len(), "{byte_count}");
}

#[test]
fn a_prefixed_copy_repairs_the_segment_of_its_name() {
    let (directory, model) = create_directory();
    let (store, path) = (open_store(&directory).unwrap(), list_segments(&directory).remove(3));
    let copy = path.with_file_name(format!("backup-{}", path.file_name().unwrap().display()));
    fs::copy(&path, &copy).unwrap();
    flip_bit(&path, 500);
    assert_eq!(store.rewrite_segment(33).unwrap().list_damage(), []);
    drop(store);
    model.assert_matches(&open_store(&directory).unwrap().view());
    assert!(!copy.exists());
}

/// On a full disk, the next reservation needs that space.
#[test]
fn restored_log_keeps_no_excess_space() {
    use std::os::unix::fs::MetadataExt;

    let (directory, _) = create_directory();
    let (store, path) = (open_store(&directory).unwrap(), directory.path().join("chain.log"));
    let expected_block_count = path.metadata().unwrap().blocks();
    fs::remove_file(&path).unwrap();
    store.check_files().unwrap();
    assert_eq!(path.metadata().unwrap().blocks(), expected_block_count);
}
