//! Commands on a file system that lacks an optional operation.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    process::Command,
};

use libc::{ENOSYS, EOPNOTSUPP, EPERM, c_long};

use crate::{
    node_operations::create_workspace,
    restrictions::{build_restricted_command, refuse_system_calls},
    support::Workspace,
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
