//! A node whose path leads to another directory while it runs. Two renames emulate a late mount, and need no root.

use std::{collections::BTreeMap, ffi::OsString, fs};

use rustix::process::{Signal, WaitOptions, waitpid};

use crate::{
    node_operations::{
        NODE_COMMAND, assert_saved_transaction_count, create_workspace, post_payments, start_node,
    },
    support::{Process, Workspace},
};

/// Saves 5 transactions in `history`, and queues `transaction_count` others in a node at `data`. Then pauses that node
/// and moves `history` to `data`.
fn replace_directory_of_paused_node(workspace: &Workspace, transaction_count: u32) -> Process {
    let (mut process, node) = start_node(workspace, "history");
    post_payments(&node, 0..5);
    assert!(process.stop_with_signal(Signal::TERM).success());
    let (process, node) = start_node(workspace, "data --event-log data/events");
    post_payments(&node, 5..5 + transaction_count);
    process.send_signal(Signal::STOP);
    waitpid(Some(process.get_pid()), WaitOptions::UNTRACED).unwrap();
    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    fs::rename(workspace.get_path("history"), workspace.get_path("data")).unwrap();
    std::os::unix::fs::symlink("data", workspace.get_path("history")).unwrap();
    process
}

fn read_directory(workspace: &Workspace) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(workspace.get_path("data")).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

#[test]
fn node_without_its_lock_changes_no_file() {
    let workspace = create_workspace();
    let mut process = replace_directory_of_paused_node(&workspace, 0);
    let expected_files = read_directory(&workspace);
    process.send_signal(Signal::HUP);
    assert_eq!(process.stop_with_signal(Signal::CONT).code(), Some(1));
    assert!(read_directory(&workspace) == expected_files);
    assert_saved_transaction_count(&workspace, "data", 5);
}

#[test]
fn node_without_its_lock_adds_its_transactions_under_a_new_lock() {
    let workspace = create_workspace();
    let mut process = replace_directory_of_paused_node(&workspace, 3);
    assert_eq!(process.stop_with_signal(Signal::CONT).code(), Some(1));
    assert_saved_transaction_count(&workspace, "data", 8);
}

#[test]
fn node_without_its_lock_changes_no_file_of_a_running_owner() {
    let workspace = create_workspace();
    let mut process = replace_directory_of_paused_node(&workspace, 3);
    let _owner = start_node(&workspace, "data");
    let expected_files = read_directory(&workspace);
    assert_eq!(process.stop_with_signal(Signal::CONT).code(), Some(1));
    assert!(read_directory(&workspace) == expected_files);
}

#[test]
fn node_that_gets_no_lock_does_not_change_the_event_log() {
    let workspace = create_workspace();
    let _owner = start_node(&workspace, "history");
    workspace.write_file("events", "an incomplete line");
    workspace
        .assert_error(&format!("{NODE_COMMAND} --data-directory history --event-log events"), &["is in use"]);
    assert_eq!(workspace.read_file("events"), b"an incomplete line");
}
