//! Data directories of each format version, which every later release must open.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::BufMut;
use superblock_chain::{ChainView, MemoryChain, Transaction};
use superblock_proof::{Proof, Prover};
use superblock_store::{FORMAT_VERSION, Store, StoreView};

use crate::model::{Model, SMALL_LIMITS, list_files, open_store, populate_store};

fn get_fixture_path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version-{version}"))
}

fn copy_fixture(version: u32) -> tempfile::TempDir {
    copy_directory(&get_fixture_path(version))
}

fn copy_directory(source: &Path) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

#[test]
fn version_1_without_index_files_is_indexed_with_the_same_answers() {
    let directory = copy_fixture(1);
    let chain = Arc::new(MemoryChain::fork(StoreView::open(get_fixture_path(1)).unwrap(), 38).unwrap());
    let model = Model { chain, fork_height: 38, blocks: Vec::new() }.mine_blocks(16, 1);
    let store = Store::open_with_limits(&directory, model.chain.consensus(), SMALL_LIMITS).unwrap();
    model.commit_to(&store).unwrap();
    assert!(store.index_segments().unwrap());
    let view = StoreView::open(&directory).unwrap();
    model.assert_matches(&view);
    assert_eq!(view.verify_chain(|_| {}).defects, []);
}

#[test]
fn version_1_opens_and_accepts_a_commit() {
    let directory = copy_fixture(1);
    let store = Store::open(&directory, StoreView::open(&directory).unwrap().consensus()).unwrap();
    let view = store.view();
    let verification = view.verify_chain(|_| {});
    assert_eq!((verification.defects, verification.verified_block_count), (vec![], 39));
    assert_eq!(
        view.read_tip().unwrap().hash.to_string(),
        "0ede723f2371d077078fb270245fab3a0d58724d66211dd63636f9ee05f4b1a2"
    );
    let new_view = store.commit(37, [view.read_block(38).unwrap()]).unwrap();
    assert_eq!(new_view.read_tip(), view.read_tip());
}

/// The 0.2.0 library sealed the small segments. Its node then mined, and wrote all other files.
#[test]
fn directory_of_release_0_2_0_opens_whole() {
    let directory = copy_directory(&get_fixture_path(1).with_file_name("release-0.2.0"));
    let list_data_files = || ["segment", "index", "cache"].map(|extension| list_files(&directory, extension));
    let expected_files = list_data_files();
    assert_eq!(expected_files.each_ref().map(Vec::len), [21, 1, 1]);
    let store = Store::open(&directory, StoreView::open(&directory).unwrap().consensus()).unwrap();
    store.check_files().unwrap();
    assert!(!store.index_segments().unwrap(), "the index file covers every segment");
    let view = store.view();
    let verification = view.verify_chain(|_| {});
    assert_eq!((verification.defects, verification.verified_block_count), (vec![], 89));
    assert_eq!((view.list_damage(), list_data_files()), (vec![], expected_files));
    assert_eq!(
        view.read_tip().unwrap().hash.to_string(),
        "0589b38245ad17bbe5c3d7fe62cbd482f99e04c969f448a352ce2b89007a1bce"
    );
    for height in 61..=80 {
        let id = Transaction(format!("payment {height}").into_bytes()).compute_id();
        assert_eq!(view.find_transaction(&id), Ok(Some(height)));
    }
    let cache_bytes = fs::read(directory.path().join("proof.cache")).unwrap();
    let cached_proof = Proof::verify_file(view.consensus(), &cache_bytes).unwrap();
    let prover = Prover::with_known_proof(view.clone(), &cached_proof).unwrap();
    assert_eq!(prover.proof().encode_file(), Prover::new(view).unwrap().proof().encode_file());
}

#[test]
fn newer_version_is_refused_and_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let mut frame = b"SBLG".to_vec();
    frame.put_bytes(0, 12);
    frame.put_u64_le(2);
    frame.put_slice(&[FORMAT_VERSION as u8 + 1, 0xff]);
    frame.put_u64_le(xxhash_rust::xxh3::xxh3_64(&frame));
    let path = directory.path().join("chain.log");
    fs::write(&path, &frame).unwrap();
    let message = open_store(&directory).unwrap_err().to_string();
    assert!(message.contains(&format!("has format version {}", FORMAT_VERSION + 1)), "{message}");
    assert_eq!(fs::read(&path).unwrap(), frame);
}

#[test]
#[ignore = "run once for each new format version"]
fn write_current_fixture() {
    let path = get_fixture_path(FORMAT_VERSION);
    assert!(!path.exists(), "{} already exists", path.display());
    let store = open_store(&path).unwrap();
    let view = populate_store(&store).mine_branch(36, 2, 1).commit_to(&store).unwrap();
    fs::remove_file(path.join("chain.lock")).unwrap();
    println!("tip {}", view.read_tip().unwrap().hash);
}
