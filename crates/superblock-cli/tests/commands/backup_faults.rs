//! Kills `backup` and `restore` at each operation on the files that they write, and fails each one.

use std::fs;

use superblock_chain::{BlockReference, ChainView, MemoryChain};
use superblock_store::{Limits, Store, StoreView};
use superblock_testkit::branch::read_blocks;

use crate::{
    backup::read_tree,
    support::{Workspace, copy_directory},
};

/// Each is an `errno`, or 0 for a kill, and the number of operations that fail in a row.
const FAULTS: [(i32, i32); 3] = [(0, 1), (libc::EIO, 1), (libc::ENOSPC, i32::MAX)];

/// Writes `old` and `new`, which have other chains and keys of one network.
fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.build_fault_library();
    workspace.run_command("generate --blocks 100 --output-directory old", 0);
    copy_directory(&workspace.get_path("old"), &workspace.get_path("new"));
    for (name, block_count) in [("old", 20), ("new", 10)] {
        let view = StoreView::open(workspace.get_path(name)).unwrap();
        let limits = Limits { tail_byte_count: 0, ..Limits::default() };
        let store = Store::open_with_limits(workspace.get_path(name), view.consensus(), limits).unwrap();
        let mut chain = MemoryChain::fork(view, 100).unwrap();
        for _ in 0..block_count {
            chain.mine_block(chain.state().tip().header.timestamp + block_count, Vec::new());
        }
        store.commit(100, read_blocks(&chain, 100).unwrap()).unwrap();
        workspace.run_command(&format!("key generate {name}/node.key"), 0);
    }
    workspace
}

/// Returns the tip of the directory `name`, if its whole chain is valid.
fn verify_chain(workspace: &Workspace, name: &str) -> Option<BlockReference> {
    let view = StoreView::open(workspace.get_path(name)).ok()?;
    view.verify_chain(|_| {}).defects.is_empty().then(|| view.get_tip())
}

/// Runs `command_line` with the directory `target` appended, once for each fault at each operation on that
/// directory. `check_trial` gets whether the command succeeded.
fn run_trials(
    workspace: &Workspace,
    command_line: &str,
    prepare_target: impl Fn(),
    check_trial: impl Fn(bool),
) {
    let path = workspace.get_path("").canonicalize().unwrap().join("target");
    for (errno, count) in FAULTS {
        for index in 0.. {
            fs::remove_dir_all(&path).ok();
            prepare_target();
            let mut command = workspace.build_command(command_line);
            command
                .arg(&path)
                .env("LD_PRELOAD", workspace.get_path("file_faults.so"))
                .env("FAULT_DIRECTORY", &path);
            let values = [
                ("FAULT_ERRNO", errno),
                ("FAULT_COUNT", count),
                ("FAULT_INDEX", index),
                ("RAYON_NUM_THREADS", 1),
            ];
            let output = command.envs(values.map(|(key, value)| (key, value.to_string()))).output().unwrap();
            let stderr = String::from_utf8(output.stderr).unwrap();
            if !stderr.contains("injected a fault") {
                assert!(output.status.success() && index > 20, "{index} operations: {stderr}");
                break;
            }
            println!("errno {errno} at operation {index}: {stderr}");
            assert!(matches!(output.status.code(), None | Some(0 | 1)));
            check_trial(output.status.success());
        }
    }
}

#[test]
fn an_interrupted_or_failed_restore_loses_nothing_and_can_be_repeated() {
    let workspace = &create_workspace();
    workspace.run_command("backup --data-directory new --output-directory backup", 0);
    let [old_tip, new_tip] = ["old", "new"].map(|name| verify_chain(workspace, name));
    assert!(old_tip.is_some() && new_tip.is_some());
    let command_line = "restore --backup-directory backup --data-directory";
    let prepare_target = || copy_directory(&workspace.get_path("old"), &workspace.get_path("target"));
    run_trials(workspace, command_line, prepare_target, |has_succeeded| {
        if !has_succeeded {
            assert!([old_tip, new_tip].contains(&verify_chain(workspace, "target")));
            workspace.run_command(&format!("{command_line} target"), 0);
        }
        assert_eq!(verify_chain(workspace, "target"), new_tip);
        assert!(workspace.get_path("target").join(superblock_node::RESTORE_MARKER_NAME).exists());
        assert_eq!(workspace.read_file("target/node.key"), workspace.read_file("new/node.key"));
        assert!(["target/old.1", "target/old.2"].iter().any(|name| verify_chain(workspace, name) == old_tip));
        let old_key = workspace.read_file("old/node.key");
        assert!(read_tree(&workspace.get_path("target")).into_values().any(|bytes| bytes == old_key));
    });
}

#[test]
fn an_interrupted_or_failed_backup_is_complete_or_refused_and_can_be_repeated() {
    let workspace = &create_workspace();
    let expected_files = read_tree(&workspace.get_path("new"));
    let command_line = "backup --data-directory new --output-directory";
    run_trials(
        workspace,
        command_line,
        || {},
        |has_succeeded| {
            let verify_command = "verify-store --data-directory target";
            if !workspace.build_command(verify_command).output().unwrap().status.success() {
                assert!(!has_succeeded);
                workspace.run_command("restore --backup-directory target --data-directory restored", 1);
                workspace.run_command(&format!("{command_line} target"), 0);
            }
            assert_eq!(workspace.run_json(verify_command, 0)["is_end_verified"], true);
            assert_eq!(workspace.read_file("target/node.key"), workspace.read_file("new/node.key"));
        },
    );
    assert!(read_tree(&workspace.get_path("new")) == expected_files);
}
