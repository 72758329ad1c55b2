//! Commands on a file system that lacks an optional operation.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    process::Command,
};

use libc::{ENOSYS, EOPNOTSUPP, EPERM, c_long};
use rustix::process::Signal;

use crate::{
    node_operations::{NODE_COMMAND, assert_saved_transaction_count, create_workspace, post_payments},
    restrictions::{build_restricted_command, install_seccomp_filter, refuse_system_calls},
    support::{Process, Workspace, fetch_tip, has_metric, wait_until},
};

const OPTIONAL_CALLS: [c_long; 8] = [
    libc::SYS_fchmod,
    libc::SYS_fchown,
    libc::SYS_linkat,
    libc::SYS_renameat2,
    libc::SYS_fallocate,
    libc::SYS_ftruncate,
    libc::SYS_madvise,
    libc::SYS_statfs,
];

/// Returns `command_line` without the flush of a directory, shared mappings and [`OPTIONAL_CALLS`], which fail with `errno`.
fn build_limited_command(workspace: &Workspace, command_line: &str, errno: i32) -> Command {
    let mut command = build_restricted_command(workspace, command_line, "NO_DIRECTORY_FLUSH", 1);
    command.env("NO_FILE_MAPPING", libc::MAP_SHARED.to_string());
    refuse_system_calls(&mut command, &OPTIONAL_CALLS, errno);
    command
}

#[test]
fn files_are_created_and_replaced_without_optional_operations() {
    for errno in [EPERM, EOPNOTSUPP, ENOSYS] {
        let workspace = create_workspace();
        let run_command =
            |command_line| build_limited_command(&workspace, command_line, errno).output().unwrap();
        let output = run_command("key generate node.key");
        assert!(output.status.success(), "{output:?}");
        assert_eq!(workspace.run_command("key show node.key", 0).stdout.into_bytes(), output.stdout);
        let key = workspace.read_file("node.key");
        assert_eq!(run_command("key generate node.key").status.code(), Some(1));
        assert_eq!(workspace.read_file("node.key"), key);

        let path = workspace.get_path("history/network.toml");
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        let old_inode = path.metadata().unwrap().ino();
        let output = run_command("network-file --network history/network.toml --output history/network.toml");
        assert!(output.status.success(), "{output:?}");
        assert_ne!(path.metadata().unwrap().ino(), old_inode);
        for path in [path, workspace.get_path("node.key")] {
            assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600, "{path:?}");
        }
    }
}

#[test]
fn node_is_ready_and_keeps_its_pool_without_optional_operations() {
    for errno in [EPERM, EOPNOTSUPP, ENOSYS] {
        let workspace = Workspace::new();
        let expected = workspace.run_json("generate --blocks 5000 --output-directory history", 0);
        for run_index in 0..2 {
            let command_line = format!("{NODE_COMMAND} --data-directory history --json");
            let (mut process, node) =
                Process::spawn_server(&mut build_limited_command(&workspace, &command_line, errno));
            assert_eq!(wait_until("the node is ready", || fetch_tip(&node)), expected["tip"]);
            assert!(has_metric(&node, &format!("superblock_pool_transactions {}", 5 * run_index)));
            post_payments(&node, 5 * run_index..5 * (run_index + 1));
            assert!(
                workspace.get_path("history/pool.reserved").metadata().unwrap().blocks() * 512 >= 512 << 10
            );
            assert!(process.stop_with_signal(Signal::TERM).success());
        }
        assert_saved_transaction_count(&workspace, "history", 10);
    }
}

#[test]
fn node_does_not_start_without_locks_or_mappings() {
    let workspace = create_workspace();
    let command_line = format!("{NODE_COMMAND} --data-directory data");
    let mut without_locks = workspace.build_command(&command_line);
    refuse_system_calls(&mut without_locks, &[libc::SYS_flock], libc::ENOLCK);
    let without_mappings = build_restricted_command(
        &workspace,
        &command_line,
        "NO_FILE_MAPPING",
        libc::MAP_SHARED | libc::MAP_PRIVATE,
    );
    for (mut command, expected_phrase) in
        [(without_locks, "cannot lock data/chain.lock"), (without_mappings, "cannot map data/chain.log")]
    {
        let mut process = Process::spawn(command.stderr(workspace.create_file("log")));
        assert_eq!(process.wait_for_exit().code(), Some(1));
        let log = String::from_utf8(workspace.read_file("log")).unwrap();
        assert!(log.contains(expected_phrase), "{log}");
    }
}

#[test]
fn nothing_counts_as_saved_if_neither_the_directory_nor_its_file_system_can_be_flushed() {
    let workspace = create_workspace();
    for command_line in [
        &format!("{NODE_COMMAND} --data-directory history"),
        "backup --data-directory history --output-directory backup",
        "key generate node.key",
    ] {
        let mut command = build_restricted_command(&workspace, command_line, "NO_DIRECTORY_FLUSH", 1);
        refuse_system_calls(&mut command, &[libc::SYS_syncfs], EPERM);
        let mut process = Process::spawn(command.stdout(std::process::Stdio::piped()));
        assert_eq!(process.read_line(), "", "{command_line}");
        assert_eq!(process.wait_for_exit().code(), Some(1), "{command_line}");
    }
}

/// A node needs this to set its future blocks aside.
#[test]
fn history_is_shared_without_hard_links() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 5000 --output-directory history", 0);
    let share_history = || {
        for system_call in OPTIONAL_CALLS {
            install_seccomp_filter(system_call, libc::SECCOMP_RET_ERRNO | EPERM as u32).unwrap();
        }
        superblock_store::share_history(workspace.get_path("history"), workspace.get_path("copy"))
    };
    std::thread::scope(|scope| scope.spawn(share_history).join()).unwrap().unwrap();
    assert_eq!(workspace.run_json("verify-store --data-directory copy", 0)["verified_block_count"], 5001);
}
