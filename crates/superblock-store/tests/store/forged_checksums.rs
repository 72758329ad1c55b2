//! Regression tests for the fuzzer's findings: wrong contents under a right checksum.

use std::{fs, ops::Range, sync::Arc};

use superblock_chain::{ChainView, ReadError};
use superblock_store::{StoreError, StoreView};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::model::{create_directory, list_segments};

const FRAME_HEADER_LENGTH: usize = 24;

#[test]
fn malformed_log_frames_are_refused_or_verified_without_a_panic() {
    let (directory, _) = create_directory();
    let path = directory.path().join("chain.log");
    let log = fs::read(&path).unwrap();
    let (mut start, mut causes) = (0, Vec::new());
    while start < log.len() {
        let body_length = u64::from_le_bytes(log[start + 16..][..8].try_into().unwrap()) as usize;
        let checksum_offset = start + FRAME_HEADER_LENGTH + body_length;
        for offset in start + FRAME_HEADER_LENGTH..checksum_offset {
            // The reader takes the first intact copy of a frame.
            let mut bytes = log.clone();
            bytes[offset] ^= 2;
            let checksum = xxh3_64(&bytes[start..checksum_offset]);
            bytes[checksum_offset..][..8].copy_from_slice(&checksum.to_le_bytes());
            fs::remove_file(&path).unwrap();
            fs::write(&path, bytes).unwrap();
            match StoreView::open(&directory) {
                Ok(view) => drop(view.verify_chain(|_| {})),
                Err(StoreError::CorruptLog { cause, .. }) => causes.push(cause),
                Err(error) => assert!(matches!(error, StoreError::NewerFormat { .. }), "{error}"),
            }
        }
        start += 2 * (checksum_offset + 8 - start);
    }
    for expected_prefix in ["the segment from height", "the commit from height"] {
        assert!(causes.iter().any(|cause| cause.starts_with(expected_prefix)), "{causes:?}");
    }
}

/// Returns a chain in which the bytes `field` of the record at `height`, 0 or 1, are all ones.
fn forge_record(height: usize, field: Range<usize>) -> Arc<StoreView> {
    let (directory, _) = create_directory();
    let path = &list_segments(&directory)[height];
    let (_, id) = path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
    let (mut bytes, record) = (fs::read(path).unwrap(), 16..172);
    bytes[record.clone()][field].fill(0xff);
    let seed = u64::from_str_radix(id, 16).unwrap() ^ record.start as u64;
    let checksum = xxh3_64_with_seed(&bytes[record.clone()], seed) as u32;
    bytes[record.end..][..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, bytes).unwrap();
    StoreView::open(&directory).unwrap()
}

#[test]
fn payload_offset_that_overflows_is_a_corrupt_read() {
    let view = forge_record(1, 144..156);
    view.read_record(1).unwrap();
    view.prefetch_blocks(1..3);
    assert!(matches!(view.read_transactions(1), Err(ReadError::Corrupt { height: 1, .. })));
}

#[test]
fn record_that_would_make_the_prover_loop_is_a_corrupt_read() {
    for (height, field, expected_text) in [(0, 40..72, "genesis"), (1, 136..144, "higher_level_height")] {
        let error = forge_record(height, field).read_record(height as u64).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
}
