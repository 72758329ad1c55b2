//! Opening, locking and sharing real directories.

use std::fs;

use superblock_chain::{ChainView, Consensus, Parameters};
use superblock_store::{DirectoryLock, Store, StoreError, StoreView, share_history};

use crate::model::{create_directory, list_segments, open_store};

#[test]
fn directory_in_use_is_refused_but_readable() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let error = open_store(&directory).unwrap_err();
    assert!(error.to_string().contains("is in use"), "{error}");
    model.assert_matches(&StoreView::open(&directory).unwrap());
    drop(store);
    model.assert_matches(&open_store(&directory).unwrap().view());
}

#[test]
fn directory_refuses_every_change_once_its_lock_is_dropped_or_lost() {
    for fault in ["drop", "remove", "replace"] {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("data");
        let lock = DirectoryLock::acquire(&path).unwrap();
        let directory = lock.to_directory();
        directory.recreate_file("file", 0o600).unwrap();
        match fault {
            "drop" => drop(lock),
            "remove" => fs::remove_file(path.join("chain.lock")).unwrap(),
            _ => fs::rename(&path, parent.path().join("hidden")).unwrap(),
        }
        let _owner = DirectoryLock::acquire(&path).unwrap();
        fs::write(path.join("file"), "owner").unwrap();
        fs::create_dir(path.join("subdirectory")).unwrap();
        let results = [
            directory.recreate_file("file", 0o600).map(drop),
            directory.rename_file("file", "other"),
            directory.remove_file("file"),
            directory.remove_subdirectory("subdirectory"),
        ];
        assert!(results.iter().all(Result::is_err), "{fault}: {results:?}");
        assert_eq!(fs::read(path.join("file")).unwrap(), b"owner");
        assert!(path.join("subdirectory").exists());
    }
}

/// The next owner may have read the log already, and replaces it without the new commit.
#[test]
fn store_without_its_lock_acknowledges_nothing_although_its_log_is_intact() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    fs::remove_file(directory.path().join("chain.lock")).unwrap();
    let error = model.mine_blocks(1, 1).commit_to(&store).unwrap_err();
    assert!(error.to_string().contains("another process may be using the directory"), "{error}");
    model.assert_matches(&StoreView::open(&directory).unwrap());
}

#[test]
fn other_network_is_refused_and_unchanged() {
    let (directory, model) = create_directory();
    let consensus = Consensus::new(Parameters { name: "other".to_owned(), ..Parameters::default() }).unwrap();
    let message = Store::open(&directory, &consensus).unwrap_err().to_string();
    assert!(
        message.contains(r#"network "superblock""#) && message.contains(r#"expected network "other""#),
        "{message}"
    );
    model.assert_matches(&open_store(&directory).unwrap().view());
}

#[test]
fn segments_without_a_log_are_refused_and_kept() {
    let (directory, _) = create_directory();
    let segment_paths = list_segments(&directory);
    fs::remove_file(directory.path().join("chain.log")).unwrap();
    assert!(matches!(open_store(&directory), Err(StoreError::CorruptLog { .. })));
    assert!(matches!(StoreView::open(&directory), Err(StoreError::NotFound { .. })));
    assert_eq!(list_segments(&directory), segment_paths);
}

#[test]
fn open_creates_parents_and_removes_only_its_own_unused_files() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("a/b");
    assert_eq!(open_store(&directory).unwrap().view().tip_height(), 0);
    let names = ["node.key", "notes.segment", "000000000001-00000000000000ff.segment", "chain.log.tmp"];
    names.iter().for_each(|name| fs::write(directory.join(name), "content").unwrap());
    open_store(&directory).unwrap();
    assert_eq!(names.map(|name| directory.join(name).exists()), [true, true, false, false]);
}

#[test]
fn shared_history_is_linked_and_independent() {
    let (source, model) = create_directory();
    let source_store = open_store(&source).unwrap();
    let destination = tempfile::tempdir().unwrap();
    share_history(&source, &destination).unwrap();
    #[cfg(unix)]
    for path in list_segments(&destination) {
        assert_eq!(std::os::unix::fs::MetadataExt::nlink(&fs::metadata(path).unwrap()), 2);
    }
    assert!(matches!(share_history(&source, &destination), Err(StoreError::AlreadyExists { .. })));

    let source_model = model.mine_branch(10, 60, 1);
    source_model.commit_to(&source_store).unwrap();
    model.assert_matches(&open_store(&destination).unwrap().view());
    let destination_model = model.mine_branch(5, 60, 2);
    destination_model.commit_to(&open_store(&destination).unwrap()).unwrap();
    source_model.assert_matches(&StoreView::open(&source).unwrap());
    destination_model.assert_matches(&StoreView::open(&destination).unwrap());
}

#[test]
fn reader_gets_a_whole_chain_while_the_writer_reorgs() {
    let (directory, model) = create_directory();
    let store = open_store(&directory).unwrap();
    let mut models: Vec<_> = (0..40).map(|seed| model.mine_branch(3, 5 + seed % 2 * 20, seed)).collect();
    models.insert(0, model);
    std::thread::scope(|scope| {
        let writer = scope
            .spawn(|| models[1..].iter().try_for_each(|model| model.commit_to(&store).map(drop)).unwrap());
        while !writer.is_finished() {
            let view = StoreView::open(&directory).unwrap();
            models
                .iter()
                .find(|model| model.chain.read_tip() == view.read_tip())
                .unwrap()
                .assert_matches(&view);
        }
    });
}
