//! A node that the system refuses threads or descriptors.

use std::process::{Command, Stdio};

use rustix::process::{Resource, Rlimit, Signal, prlimit};

use crate::{
    node_operations::{
        NODE_COMMAND, assert_saved_transaction_count, create_workspace, post_payments, start_node,
    },
    restrictions::build_restricted_command,
    support::{Process, Workspace, fetch_tip, has_metric, wait_until},
};

#[test]
fn node_runs_and_saves_its_pool_while_threads_are_refused() {
    let workspace = create_workspace();
    let command_line = format!("{NODE_COMMAND} --data-directory history --json");
    let mut command = build_restricted_command(&workspace, &command_line, "THREAD_REFUSAL_FILE", "refusals");
    let (mut process, node) = Process::spawn_server(command.stderr(workspace.create_file("log")));
    workspace.create_file("refusals");
    wait_until("the node is ready", || fetch_tip(&node));
    post_payments(&node, 0..50);
    assert!(process.stop_with_signal(Signal::TERM).success());
    assert_eq!(String::from_utf8(workspace.read_file("log")).unwrap(), "", "a thread has panicked");
    assert_saved_transaction_count(&workspace, "history", 50);
}

#[test]
fn scrub_continues_while_threads_are_refused() {
    let workspace = Workspace::new();
    // Only the scrub of a segment after the first pass asks for a thread.
    workspace.run_command("generate --blocks 5000 --output-directory history", 0);
    let command_line = format!("{NODE_COMMAND} --data-directory history --json");
    let mut command = build_restricted_command(&workspace, &command_line, "THREAD_REFUSAL_FILE", "refusals");
    let (mut process, node) = Process::spawn_server(&mut command);
    workspace.create_file("refusals");
    let has_pass_count = |count| has_metric(&node, &format!("superblock_scrub_passes_total {count}"));
    wait_until("two passes are complete", || (!(0..2).any(has_pass_count)).then_some(()));
    assert!(!workspace.read_file("refusals").is_empty());
    assert!(process.stop_with_signal(Signal::TERM).success());
}

#[test]
fn store_is_verified_without_threads() {
    let workspace = create_workspace();
    let command_line = "verify-store --data-directory history";
    let output = build_restricted_command(&workspace, command_line, "THREAD_LIMIT", 0).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn node_saves_its_pool_without_a_free_descriptor() {
    let workspace = create_workspace();
    let (mut process, node) = start_node(&workspace, "history");
    post_payments(&node, 0..50);
    prlimit(Some(process.get_pid()), Resource::Nofile, Rlimit { current: Some(0), maximum: Some(0) })
        .unwrap();
    assert!(process.stop_with_signal(Signal::TERM).success());
    assert_saved_transaction_count(&workspace, "history", 50);
}

/// Raises the limit of `build_command` from `first_limit` until the node starts. Each earlier start must fail with an
/// error, and none may lose the saved pool.
fn assert_starts_fail_cleanly(first_limit: u32, build_command: impl Fn(&Workspace, &str, u32) -> Command) {
    let workspace = create_workspace();
    let (mut process, node) = start_node(&workspace, "history");
    post_payments(&node, 0..5);
    assert!(process.stop_with_signal(Signal::TERM).success());
    let is_started = |limit: &u32| {
        let mut command =
            build_command(&workspace, &format!("{NODE_COMMAND} --data-directory history"), *limit);
        command.env("TOKIO_WORKER_THREADS", "2").stdout(Stdio::piped()).stderr(workspace.create_file("log"));
        let mut process = Process::spawn(&mut command);
        let is_started = !process.read_line().is_empty();
        let status =
            if is_started { process.stop_with_signal(Signal::TERM) } else { process.wait_for_exit() };
        let log = String::from_utf8(workspace.read_file("log")).unwrap();
        assert_eq!(status.code(), Some((!is_started).into()), "limit {limit}: {log}");
        assert!(
            is_started || log.contains("os error") || log.contains("Too many open files"),
            "limit {limit}: {log}"
        );
        is_started
    };
    assert!((first_limit..100).find(is_started).unwrap() > first_limit);
    assert_saved_transaction_count(&workspace, "history", 5);
}

#[test]
fn start_with_too_few_threads_fails_cleanly() {
    assert_starts_fail_cleanly(0, |workspace, command_line, limit| {
        build_restricted_command(workspace, command_line, "THREAD_LIMIT", limit)
    });
}

#[test]
fn start_with_too_few_descriptors_fails_cleanly() {
    // The dynamic loader needs one descriptor beside the standard streams, and a test runner can pass on others.
    assert_starts_fail_cleanly(6, |workspace, command_line, limit| {
        let mut command = Command::new("sh");
        let script = format!("ulimit -n {limit}; exec \"$0\" {command_line}");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_superblock")]).current_dir(workspace.get_path(""));
        command
    });
}
