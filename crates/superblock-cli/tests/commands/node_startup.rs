//! A node under the restrictions and signals of a service manager, before it serves.

#![cfg(target_os = "linux")]
#![expect(unsafe_code, reason = "seccomp and ptrace have no safe wrappers")]

use std::{
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{Command, Stdio},
};

use crate::{
    restrictions::{add_seccomp_filter, check_return_value},
    support::{Process, Workspace},
};

fn build_node_command(workspace: &Workspace) -> Command {
    workspace.run_json("generate --blocks 100 --output-directory history", 0);
    let mut command = workspace.build_command(
        "node --network history/network.toml --data-directory history --listen 127.0.0.1:0 --json",
    );
    command.stdout(Stdio::piped());
    // A service manager resets the signal, whereas a test run under `nohup` inherits it as ignored.
    let reset_sighup = || {
        // SAFETY: the call is async-signal-safe, and installs no handler.
        unsafe { libc::signal(libc::SIGHUP, libc::SIG_DFL) };
        Ok(())
    };
    // SAFETY: the closure makes one system call.
    unsafe { command.pre_exec(reset_sighup) };
    command
}

#[test]
fn a_node_serves_under_a_filter_that_kills_on_io_uring() {
    for system_call in [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter] {
        let (workspace, action) = (Workspace::new(), libc::SECCOMP_RET_KILL_PROCESS);
        let (mut process, node) = Process::spawn_server(add_seccomp_filter(
            &mut build_node_command(&workspace),
            system_call,
            action,
        ));
        let peer = node["peer"].as_str().unwrap();
        workspace.run_json(&format!("sync --network history/network.toml --peer {peer}"), 0);
        assert!(process.stop_with_signal(rustix::process::Signal::TERM).success());
    }
}

/// The read of a FIFO blocks like one from a disk that has stalled.
#[test]
fn sigterm_ends_a_node_that_is_blocked_in_a_read() {
    let workspace = Workspace::new();
    let (mut command, path) = (build_node_command(&workspace), workspace.get_path("node.toml"));
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut process =
        Process::spawn(command.args(["--config", "node.toml"]).stderr(workspace.create_file("log")));
    let _writer = std::fs::File::options().write(true).open(&path).unwrap();
    assert_eq!(process.stop_with_signal(rustix::process::Signal::TERM).code(), Some(1));
    assert!(String::from_utf8(workspace.read_file("log")).unwrap().contains("did not stop within 8 s"));
}

#[test]
fn a_node_starts_under_a_filter_that_fails_io_uring_calls() {
    for system_call in [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter] {
        let (workspace, action) = (Workspace::new(), libc::SECCOMP_RET_ERRNO | libc::EPERM as u32);
        Process::spawn_server(add_seccomp_filter(&mut build_node_command(&workspace), system_call, action));
    }
}

/// A traced process stops after `execve`, which is when a unit of `Type=exec` accepts its first reload.
/// No program can handle a signal there, so the unit's reload has to wait for the handler.
#[test]
#[should_panic(expected = "K23")]
fn a_node_survives_sighup_directly_after_execve() {
    let workspace = Workspace::new();
    let mut command = build_node_command(&workspace);
    // SAFETY: the closure makes one system call, which takes no pointer.
    unsafe { command.pre_exec(|| check_return_value(libc::ptrace(libc::PTRACE_TRACEME, 0, 0usize, 0usize))) };
    let mut process = Process::spawn(&mut command);
    let pid = process.get_pid();
    rustix::process::waitpid(Some(pid), rustix::process::WaitOptions::empty()).unwrap();
    // SAFETY: the call takes no pointer. Its last argument is the signal to deliver.
    let result = unsafe {
        libc::ptrace(libc::PTRACE_DETACH, pid.as_raw_nonzero().get(), 0usize, libc::SIGHUP as usize)
    };
    check_return_value(result).unwrap();
    if process.read_line().is_empty() {
        assert_eq!(process.wait_for_exit().signal(), Some(libc::SIGHUP));
        panic!("K23: SIGHUP ended the starting node");
    }
}

#[test]
fn a_node_survives_the_units_reload_directly_after_execve() {
    let workspace = Workspace::new();
    let mut command = build_node_command(&workspace);
    // SAFETY: the closure makes one system call, which takes no pointer.
    unsafe { command.pre_exec(|| check_return_value(libc::ptrace(libc::PTRACE_TRACEME, 0, 0usize, 0usize))) };
    let mut process = Process::spawn(&mut command);
    let pid = process.get_pid().as_raw_nonzero().get();
    rustix::process::waitpid(Some(process.get_pid()), rustix::process::WaitOptions::empty()).unwrap();
    let unit = include_str!("../../../../deploy/superblock.service").replace("/bin/kill", "kill");
    let script = Vec::from_iter(unit.lines().filter_map(|line| line.strip_prefix("ExecReload="))).join("\n");
    let mut reload =
        Process::spawn(Command::new("sh").args(["-ec", &script]).env("MAINPID", pid.to_string()));
    std::thread::sleep(std::time::Duration::from_secs(1));
    // SAFETY: the call takes no pointer.
    check_return_value(unsafe { libc::ptrace(libc::PTRACE_DETACH, pid, 0usize, 0usize) }).unwrap();
    assert!(reload.wait_for_exit().success());
    assert_ne!(process.read_line(), "", "the reload ended the starting node");
    assert!(process.stop_with_signal(rustix::process::Signal::TERM).success());
}
