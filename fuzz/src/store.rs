//! A data directory in which the input replaces one file.
//!
//! With an odd first byte the checksums are recomputed, so that the decoders behind them run.

use std::{
    fs,
    ops::Range,
    path::Path,
    sync::{Arc, LazyLock},
};

use superblock_chain::ChainView;
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_wire::decode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::fixture::{DIRECTORY, write_file};

pub(crate) const FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/superblock-store/tests/fixtures/version-1");
pub(crate) const SEGMENT_NAME: &str = "000000000001-aea19bd2b7fddc69.segment";
const SEGMENT_ID: u64 = 0xaea1_9bd2_b7fd_dc69;

/// The intact chain. The first use copies its files into [`DIRECTORY`].
static ORIGINAL: LazyLock<Arc<StoreView>> = LazyLock::new(|| {
    for entry in fs::read_dir(FIXTURE_PATH).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), DIRECTORY.path().join(entry.file_name())).unwrap();
    }
    StoreView::open(FIXTURE_PATH).unwrap()
});

/// The entries of the intact segment, found by their checksums.
static ENTRY_RANGES: LazyLock<Vec<Range<usize>>> = LazyLock::new(|| {
    let bytes = fs::read(Path::new(FIXTURE_PATH).join(SEGMENT_NAME)).unwrap();
    let find_entry = |start: usize| {
        let is_entry =
            |range: &Range<usize>| bytes[range.end..].starts_with(&compute_checksum(&bytes, range));
        (start..bytes.len()).map(|end| start..end).find(is_entry)
    };
    let ranges: Vec<_> = std::iter::successors(find_entry(0), |range| find_entry(range.end + 4)).collect();
    assert_eq!(ranges.last().unwrap().end + 4, bytes.len());
    ranges
});

fn compute_checksum(bytes: &[u8], range: &Range<usize>) -> [u8; 4] {
    (xxh3_64_with_seed(&bytes[range.clone()], SEGMENT_ID ^ range.start as u64) as u32).to_le_bytes()
}

fn encode_frame((index, body): (usize, &Vec<u8>)) -> Vec<u8> {
    let frame =
        [b"SBLG", &[0; 8][..], &(index as u32).to_le_bytes(), &(body.len() as u64).to_le_bytes(), body];
    let frame = frame.concat();
    [&frame[..], &xxh3_64(&frame).to_le_bytes()].concat().repeat(2)
}

/// Returns the body of each frame of an intact log.
pub(crate) fn split_frames(mut log: &[u8]) -> Vec<&[u8]> {
    let mut bodies = Vec::new();
    while !log.is_empty() {
        let length = u64::from_le_bytes(log[16..24].try_into().unwrap()) as usize;
        bodies.push(&log[24..][..length]);
        log = &log[2 * (length + 32)..];
    }
    bodies
}

/// Reads everything. With `is_authentic`, each read must fail or return the original data.
fn check_directory(name: &str, bytes: &[u8], is_authentic: bool) {
    let original = &*ORIGINAL;
    write_file(name, bytes);
    let Ok(view) = StoreView::open(DIRECTORY.path()) else { return };
    let is_verified = view.verify_chain(|_| {}).defects.is_empty();
    assert!(Prover::new(view.clone()).is_ok() || !is_verified);
    view.prefetch_blocks(0..view.tip_height());
    for height in 0..=original.tip_height().min(view.tip_height()) {
        let expected = original.read_block(height).unwrap();
        let block = view.read_block(height);
        let found_height = view.find_height(&expected.connected.record.hash);
        assert!(block.is_ok() || !is_verified);
        if is_authentic {
            assert!(block.iter().all(|block| *block == expected));
            assert!(found_height.iter().all(|found_height| *found_height == Some(height)));
        }
        let _ = view.find_height_by_work(expected.connected.record.header.work);
        let _ = expected.transactions.first().map(|first| view.find_transaction(&first.compute_id()));
    }
}

/// With an odd first byte, the rest is a list of frame bodies.
pub fn check_store_log(bytes: &[u8]) {
    match bytes.split_first() {
        Some((mode, log)) if mode % 2 == 0 => check_directory("chain.log", log, false),
        Some((_, bodies)) => {
            let bodies: Vec<Vec<u8>> = decode(bodies).unwrap_or_default();
            check_directory(
                "chain.log",
                &bodies.iter().enumerate().flat_map(encode_frame).collect::<Vec<_>>(),
                false,
            );
        }
        None => {}
    }
}

pub fn check_store_segment(bytes: &[u8]) {
    let Some((mode, segment)) = bytes.split_first() else { return };
    let (mut bytes, is_repaired) = (segment.to_vec(), mode % 2 == 1);
    for range in ENTRY_RANGES.iter().filter(|range| is_repaired && range.end + 4 <= segment.len()) {
        bytes[range.end..][..4].copy_from_slice(&compute_checksum(segment, range));
    }
    check_directory(SEGMENT_NAME, &bytes, !is_repaired);
}
