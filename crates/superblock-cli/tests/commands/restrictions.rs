//! Makes the system refuse a command's calls, without root.

#![expect(unsafe_code, reason = "seccomp has no safe wrapper")]

use std::{io, os::unix::process::CommandExt, process::Command};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_long, c_ulong};

use crate::support::Workspace;

pub fn check_return_value(value: c_long) -> io::Result<()> {
    if value < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Answers `system_call` with `action` in the calling thread and its descendants.
pub fn install_seccomp_filter(system_call: c_long, action: u32) -> io::Result<()> {
    let mut instructions = [
        (BPF_LD | BPF_W | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JEQ, 1, system_call as u32),
        (BPF_RET, 0, action),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ]
    .map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
    rustix::thread::set_no_new_privs(true)?;
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let mode = c_ulong::from(libc::SECCOMP_MODE_FILTER);
    // SAFETY: `program` and `instructions` outlive the call.
    check_return_value(unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program) }.into())
}

/// Makes `command` run under a seccomp filter that answers `system_call` with `action`.
pub fn add_seccomp_filter(command: &mut Command, system_call: c_long, action: u32) -> &mut Command {
    // SAFETY: the closure makes only system calls.
    unsafe { command.pre_exec(move || install_seccomp_filter(system_call, action)) }
}

/// Makes each of `system_calls` fail with `errno` in `command`.
pub fn refuse_system_calls<'a>(
    command: &'a mut Command,
    system_calls: &[c_long],
    errno: i32,
) -> &'a mut Command {
    let action = libc::SECCOMP_RET_ERRNO | errno as u32;
    system_calls
        .iter()
        .fold(command, |command, system_call| add_seccomp_filter(command, *system_call, action))
}

/// Returns `command_line` with the restriction `variable` of `tests/fixtures/restrictions.c`.
pub fn build_restricted_command(
    workspace: &Workspace,
    command_line: &str,
    variable: &str,
    value: impl ToString,
) -> Command {
    let library_path = workspace.get_path("restrictions.so");
    if !library_path.exists() {
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/restrictions.c");
        let mut compiler = Command::new("cc");
        assert!(
            compiler
                .args(["-shared", "-fPIC", source_path, "-ldl", "-o"])
                .arg(&library_path)
                .status()
                .unwrap()
                .success()
        );
    }
    let mut command = workspace.build_command(command_line);
    command.env("LD_PRELOAD", library_path).env(variable, value.to_string()).env("RUST_LOG", "error");
    command
}
