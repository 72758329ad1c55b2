//! A node process under signals, a blocked log, a wrong clock and a restore.

use std::{
    fs, io,
    os::unix::{fs::FileExt, net::UnixStream},
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::{Value, json};
use superblock_chain::{Hash, Transaction, payload::compute_root};
use superblock_net::StoredFile;
use superblock_node::NodeEvent;
use superblock_wire::{NetworkFile, decode};

use crate::support::{
    Process, Workspace, fetch_body, fetch_status, fetch_tip, has_metric, read_metric, wait_until,
};

pub const NODE_COMMAND: &str = "node --network history/network.toml --listen 127.0.0.1:0 --http 127.0.0.1:0";

pub fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 100 --output-directory history", 0);
    workspace
}

pub fn start_node(workspace: &Workspace, arguments: &str) -> (Process, Value) {
    workspace.start_server(&format!("{NODE_COMMAND} --data-directory {arguments}"))
}

pub fn get_peer(node: &Value) -> &str {
    node["peer"].as_str().unwrap()
}

fn get_key(node: &Value) -> &str {
    &node["peer"].as_str().unwrap()[..64]
}

/// Returns the problem's line in `/v1/status`, once the metrics show it too.
fn wait_for_problem(node: &Value, code: &str) -> String {
    let warning = wait_until(code, || {
        let warnings: Vec<String> = serde_json::from_value(fetch_status(node)["warnings"].take()).unwrap();
        warnings.into_iter().find(|warning| warning.starts_with(&format!("{code}: ")))
    });
    assert!(has_metric(node, &format!("superblock_problem{{code=\"{code}\"}} 1")));
    warning
}

fn wait_for_reason(node: &Value, reason: Option<&str>) {
    wait_until(reason.unwrap_or("the node is ready"), || {
        (fetch_status(node)["reason"] == json!(reason)).then_some(())
    });
}

fn wait_for_line(workspace: &Workspace, name: &str, phrase: &str) {
    wait_until(phrase, || {
        fs::read_to_string(workspace.get_path(name)).unwrap().contains(phrase).then_some(())
    });
}

fn build_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

fn format_url(node: &Value, path: &str) -> String {
    format!("{}{path}", node["http"].as_str().unwrap())
}

/// Queues one transaction for each of `indexes`.
pub fn post_payments(node: &Value, indexes: std::ops::Range<u32>) {
    for index in indexes {
        let response =
            build_agent().post(format_url(node, "/v1/transactions")).send(format!("payment {index}"));
        assert_eq!(response.unwrap().status(), 200);
    }
}

/// Starts a node with `arguments`, asserts the size of its pool, and stops it.
#[track_caller]
pub fn assert_saved_transaction_count(workspace: &Workspace, arguments: &str, expected_count: u32) {
    let (mut process, node) = start_node(workspace, arguments);
    assert!(has_metric(&node, &format!("superblock_pool_transactions {expected_count}")));
    assert!(process.stop_with_signal(Signal::TERM).success());
}

#[test]
fn wrong_clock_appears_in_the_health_check_the_status_the_metrics_and_the_log() {
    let workspace = create_workspace();
    let (_seed_process, seed) = start_node(&workspace, "history");
    let command_line =
        format!("{NODE_COMMAND} --data-directory data --clock-offset-file offset --peer {}", get_peer(&seed));
    let (_process, node) = workspace.start_logged_server(&command_line, workspace.create_file("log").into());
    wait_for_reason(&node, None);
    let block: Value = serde_json::from_slice(&fetch_body(&node, "/v1/blocks/100").unwrap()).unwrap();
    assert_eq!(fetch_status(&node)["tip_timestamp"], block["timestamp"]);

    workspace.write_file("offset", "-18000\n");
    wait_for_reason(&node, Some("clock_skew"));
    let warning = wait_for_problem(&node, "clock_skew");
    assert!(warning.contains("s behind the clocks of 1 seeds"), "{warning}");
    let mut response = build_agent().get(format_url(&node, "/health")).call().unwrap();
    assert_eq!(response.status(), 503);
    assert!(response.body_mut().read_to_string().unwrap().starts_with("syncing\nclock_skew: "));
    wait_for_line(&workspace, "log", r#""message":"problem_reported","code":"clock_skew""#);

    workspace.write_file("offset", "0");
    wait_for_reason(&node, None);
    assert!(has_metric(&node, "superblock_problem{code=\"clock_skew\"} 0"));
}

#[test]
fn node_with_a_blocked_log_follows_the_chain_keeps_its_event_log_and_stops() {
    let workspace = create_workspace();
    let (mut miner_process, miner) = start_node(&workspace, "history --mine --mining-interval 30ms");
    let (_unread_socket, mut full_socket) = UnixStream::pair().unwrap();
    full_socket.set_nonblocking(true).unwrap();
    assert_eq!(
        io::copy(&mut io::repeat(b'\n'), &mut full_socket).unwrap_err().kind(),
        io::ErrorKind::WouldBlock
    );
    full_socket.set_nonblocking(false).unwrap();
    let command_line =
        format!("{NODE_COMMAND} --data-directory data --event-log events --peer {}", get_peer(&miner));
    let (mut process, node) =
        workspace.start_logged_server(&command_line, Stdio::from(std::os::fd::OwnedFd::from(full_socket)));

    wait_for_problem(&node, "log_blocked");
    let get_height = |node| fetch_tip(node)?["height"].as_u64();
    let expected_height = get_height(&miner).unwrap() + 20;
    wait_until("the node follows the miner", || {
        get_height(&node).filter(|height| *height >= expected_height)
    });
    assert!(miner_process.stop_with_signal(Signal::TERM).success());
    let served_hash = fetch_status(&node)["tip"]["hash"].take();
    assert!(process.stop_with_signal(Signal::TERM).success());
    let events = fs::read_to_string(workspace.get_path("events")).unwrap();
    assert!(events.lines().all(|line| NodeEvent::parse_log_line(line).is_some()));
    assert!(events.contains(&format!(r#""message":"tip_changed","hash":{served_hash}"#)));
}

#[test]
#[cfg(target_os = "linux")]
fn files_that_change_just_before_a_stop_lose_no_block() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 4000 --output-directory history", 0);
    let old_log = workspace.read_file("history/chain.log");
    let (mut process, node) = start_node(&workspace, "history");
    workspace.run_command(&format!("reorg --peer {} --data-directory history", get_peer(&node)), 0);
    let expected_tip = wait_until("the reorg", || fetch_tip(&node).filter(|tip| *tip != node["tip"]));
    workspace.write_file("history/chain.log", old_log);
    let mut paths = fs::read_dir(workspace.get_path("history")).unwrap().map(|entry| entry.unwrap().path());
    fs::remove_file(paths.find(|path| path.extension() == Some("segment".as_ref())).unwrap()).unwrap();
    assert!(process.stop_with_signal(Signal::TERM).success());
    workspace.run_command("verify-store --data-directory history", 0);
    assert_eq!(start_node(&workspace, "history").1["tip"], expected_tip);
}

#[test]
fn hangup_reloads_the_seeds_the_log_level_and_the_drain_setting() {
    let workspace = create_workspace();
    let (_seed_process, seed) = start_node(&workspace, "history");
    let dead_seed = format!("{}@127.0.0.1:1", get_key(&seed));
    workspace.write_file("node.toml", format!("peers = [{dead_seed:?}]\nlog_level = \"error\""));
    let command_line = format!("{NODE_COMMAND} --data-directory data --no-discovery --config node.toml");
    let (process, node) = workspace.start_logged_server(&command_line, workspace.create_file("log").into());
    let reload_config = |text: &str| {
        workspace.write_file("node.toml", text);
        process.send_signal(Signal::HUP);
    };
    wait_for_reason(&node, Some("no_peers"));
    assert_eq!(fs::read_to_string(workspace.get_path("log")).unwrap(), "");

    let peers = format!("peers = [{:?}]", get_peer(&seed));
    reload_config(&format!("{peers}\nlog_level = \"debug\""));
    wait_until("the node has the seed's tip", || fetch_tip(&node).filter(|tip| *tip == seed["tip"]));
    wait_for_line(&workspace, "log", "a peer connected");

    reload_config("\npeers = 1");
    assert!(wait_for_problem(&node, "reload_failed").contains("node.toml, line 2"));
    assert_eq!(fetch_status(&node)["ready"], true);

    reload_config(&format!("{peers}\ndrain = true\nmine = true"));
    wait_for_reason(&node, Some("draining"));
    wait_for_line(&workspace, "log", "need a restart");

    reload_config(&format!("peers = [{dead_seed:?}]"));
    wait_for_reason(&node, Some("no_peers"));
    assert!(has_metric(&node, "superblock_problem{code=\"reload_failed\"} 0"));
}

#[test]
fn queued_transactions_survive_a_shutdown_and_a_later_crash() {
    let workspace = create_workspace();
    let (mut process, node) = start_node(&workspace, "history");
    post_payments(&node, 0..100);
    assert!(process.stop_with_signal(Signal::TERM).success());
    let pool_path = workspace.get_path("history/pool.transactions");
    let mut bytes = fs::read(&pool_path).unwrap();
    for _ in 0..2 {
        let (_killed_process, node) = start_node(&workspace, "history");
        assert!(has_metric(&node, "superblock_pool_transactions 100"));
    }
    let (process, node) = start_node(&workspace, "history --mine --mining-interval 30ms");
    wait_until("the transactions are mined", || {
        has_metric(&node, "superblock_pool_transactions 0").then_some(())
    });
    drop(process);
    let (process, node) = start_node(&workspace, "history");
    assert!(has_metric(&node, "superblock_pool_transactions 0"));
    drop(process);

    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&pool_path, &bytes).unwrap();
    let (_process, node) = start_node(&workspace, "history");
    assert!(has_metric(&node, "superblock_pool_transactions 0"));
    assert_eq!(fs::read(pool_path.with_extension("corrupt")).unwrap(), bytes);
}

#[test]
fn accepted_transactions_survive_each_kill() {
    let workspace = create_workspace();
    for run_index in 0..3 {
        let (_killed_process, node) = start_node(&workspace, "history");
        post_payments(&node, 5 * run_index..5 * (run_index + 1));
    }
    assert_saved_transaction_count(&workspace, "history", 15);
    assert!(!workspace.get_path("history/pool.journal").exists());
    assert_saved_transaction_count(&workspace, "history", 15);
}

#[test]
fn restore_leaves_the_queued_transactions_in_the_format_of_release_0_4_0() {
    let workspace = create_workspace();
    workspace.run_command("backup --data-directory history --output-directory backup", 0);
    for (indexes, signal) in [(0..5, Signal::TERM), (5..8, Signal::KILL)] {
        let (mut process, node) = start_node(&workspace, "history");
        post_payments(&node, indexes);
        process.stop_with_signal(signal);
    }
    workspace.run_command("restore --backup-directory backup --data-directory history", 0);
    for (name, expected_count) in [("history/pool.transactions", 5), ("history/0-3.overflow", 3)] {
        let (root, transactions): (Hash, Vec<Transaction>) = decode(&workspace.read_file(name)).unwrap();
        assert_eq!((root, transactions.len()), (compute_root(&transactions), expected_count));
    }
    assert_saved_transaction_count(&workspace, "history", 8);
}

#[test]
fn pool_of_release_0_4_0_is_not_restored_beside_the_chain_of_another_network() {
    let workspace = create_workspace();
    let released_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.4.0/data");
    for (source_name, name) in [
        ("pool.transactions", "pool.transactions"),
        ("pool.transactions", "0-1.overflow"),
        ("proof.cache", "proof.cache"),
    ] {
        workspace.write_file(
            &format!("history/{name}"),
            fs::read(format!("{released_directory}/{source_name}")).unwrap(),
        );
    }
    for _ in 0..2 {
        assert_saved_transaction_count(&workspace, "history", 0);
    }
}

#[test]
fn saved_transactions_are_restored_only_on_their_own_network() {
    let workspace = create_workspace();
    workspace.run_command("generate --blocks 100 --name other --output-directory other", 0);
    let (mut process, node) = start_node(&workspace, "history");
    post_payments(&node, 0..5);
    assert!(process.stop_with_signal(Signal::TERM).success());
    fs::rename(
        workspace.get_path("history/pool.transactions"),
        workspace.get_path("other/pool.transactions"),
    )
    .unwrap();

    for (index, expected_count) in [(5, 1), (6, 2)] {
        let command_line = NODE_COMMAND.replace("history", "other") + " --data-directory other";
        let (mut process, node) = workspace.start_server(&command_line);
        post_payments(&node, index..index + 1);
        assert!(has_metric(&node, &format!("superblock_pool_transactions {expected_count}")));
        assert!(process.stop_with_signal(Signal::TERM).success());
    }
    fs::rename(workspace.get_path("other/0-5.overflow"), workspace.get_path("history/0-5.overflow")).unwrap();
    assert_saved_transaction_count(&workspace, "history", 5);
}

#[test]
fn hangup_reopens_a_rotated_event_log_and_loses_no_event() {
    let workspace = create_workspace();
    fs::create_dir(workspace.get_path("logs")).unwrap();
    let (mut process, node) =
        start_node(&workspace, "history --event-log logs/events --mine --mining-interval 10ms");
    wait_for_line(&workspace, "logs/events", "tip_changed");
    // While the path is unusable, the events go to the previous file.
    fs::rename(workspace.get_path("logs"), workspace.get_path("old-logs")).unwrap();
    process.send_signal(Signal::HUP);
    assert!(wait_for_problem(&node, "reload_failed").contains("cannot open the event log logs/events"));
    fs::create_dir(workspace.get_path("logs")).unwrap();
    workspace.create_file("logs/events");
    process.send_signal(Signal::HUP);
    wait_for_line(&workspace, "logs/events", "tip_changed");
    assert!(process.stop_with_signal(Signal::TERM).success());

    let text =
        String::from_utf8(["old-logs/events", "logs/events"].map(|name| workspace.read_file(name)).concat())
            .unwrap();
    let events = Vec::from_iter(text.lines().map(|line| NodeEvent::parse_log_line(line).unwrap().1));
    let network = NetworkFile::load(&workspace.get_path("history/network.toml")).unwrap();
    assert!(
        matches!(events[0], NodeEvent::Started { genesis_hash, .. } if genesis_hash == Some(network.genesis_hash()))
    );
    let heights = Vec::from_iter(events.iter().filter_map(|event| match event {
        NodeEvent::TipChanged { state, .. } => Some(state.tip.height),
        _ => None,
    }));
    let tip_height = start_node(&workspace, "history").1["tip"]["height"].as_u64().unwrap();
    assert_eq!(heights, Vec::from_iter(101..=tip_height));
}

#[test]
fn identity_never_changes_unannounced() {
    let workspace = create_workspace();
    let (process, node) = start_node(&workspace, "new/data");
    assert!(has_metric(&node, "superblock_problem{code=\"identity_changed\"} 0"));
    drop(process);
    let key = get_key(&node);
    assert_eq!(get_key(&start_node(&workspace, "new/data").1), key);

    fs::rename(workspace.get_path("new/data/node.key"), workspace.get_path("moved.key")).unwrap();
    workspace
        .assert_error(&format!("{NODE_COMMAND} --data-directory new/data"), &["node.key is missing", key]);
    workspace.run_command("key generate new/data/node.key", 0);
    let (_process, node) = start_node(&workspace, "new/data");
    assert!(
        wait_for_problem(&node, "identity_changed").contains(&format!("from {key} to {}", get_key(&node)))
    );

    let (_process, node) = start_node(&workspace, "history");
    assert!(wait_for_problem(&node, "identity_changed").contains("a chain but no key"));
}

#[test]
fn changed_key_is_announced_after_a_failed_start() {
    let workspace = create_workspace();
    drop(start_node(&workspace, "data"));
    workspace.run_command("key generate other.key", 0);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = "node --network history/network.toml --data-directory data --key-file other.key --listen";
    workspace.assert_error(&format!("{command} {}", listener.local_addr().unwrap()), &["cannot listen"]);
    for expected_value in [1, 0] {
        let (_process, node) = start_node(&workspace, "data --key-file other.key");
        assert!(has_metric(
            &node,
            &format!("superblock_problem{{code=\"identity_changed\"}} {expected_value}")
        ));
    }
}

#[test]
fn oversized_files_are_refused_without_being_read() {
    let workspace = create_workspace();
    workspace.create_file("large").set_len(1 << 30).unwrap();
    for command_line in [
        "node --config large",
        "node --network large --data-directory data --listen 127.0.0.1:0",
        &format!("{NODE_COMMAND} --data-directory data --key-file large"),
        "key show large",
    ] {
        workspace.assert_error(command_line, &["cannot read large", "limit of 4194304 bytes"]);
    }
}

#[test]
fn the_status_page_reports_a_node_that_gets_little_cpu_time() {
    let workspace = create_workspace();
    let (process, node) = start_node(&workspace, "history");
    // The node runs for a tenth of the time, and never pauses long enough to count as stalled.
    let page = (0..40).find_map(|_| {
        process.send_signal(Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(900));
        process.send_signal(Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(100));
        String::from_utf8(fetch_body(&node, "/").unwrap())
            .ok()
            .filter(|page| page.contains("waited for CPU time"))
    });
    assert!(!page.expect("the page names the lack of CPU time").contains("<h2>Healthy</h2>"));
}

/// Beside one busy thread, a thread of the lowest priority gets 1.4% of a core.
#[test]
#[cfg(target_os = "linux")]
fn the_first_scrub_has_no_thread_of_the_lowest_priority() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 800000 --output-directory history", 0);
    let (process, node) = start_node(&workspace, "history");
    let read_nice_value = |path: &std::path::Path| {
        fs::read_to_string(path.join("stat"))
            .ok()?
            .rsplit_once(") ")?
            .1
            .split(' ')
            .nth(16)?
            .parse::<i32>()
            .ok()
    };
    let process_directory = std::path::PathBuf::from(format!("/proc/{}", process.get_pid().as_raw_nonzero()));
    wait_until("the first scrub ends", || {
        let has_idle_thread = (0..100).any(|_| {
            let mut threads = fs::read_dir(process_directory.join("task")).unwrap().flatten();
            threads.any(|thread| read_nice_value(&thread.path()) == Some(19))
        });
        let is_first_pass = has_metric(&node, "superblock_scrub_passes_total 0");
        assert!(!(has_idle_thread && is_first_pass) || read_nice_value(&process_directory) == Some(19));
        (!is_first_pass).then_some(())
    });
}

/// Starts a node, and flips a bit in its last segment as the disk itself would. The scrub takes 20 s for this chain.
fn start_node_and_flip_bit() -> (Process, Value, Workspace) {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 400000 --output-directory history", 0);
    let (process, node) = start_node(&workspace, "history");
    wait_until("the first scrub ends", || {
        (!has_metric(&node, "superblock_scrub_passes_total 0")).then_some(())
    });
    let paths = fs::read_dir(workspace.get_path("history")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.filter(|path| path.extension().is_some_and(|name| name == "segment")).max().unwrap();
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    let metadata = file.metadata().unwrap();
    // The node must not see the modification time in between.
    process.send_signal(Signal::STOP);
    file.read_exact_at(&mut byte, metadata.len() - 1).unwrap();
    file.write_all_at(&[byte[0] ^ 1], metadata.len() - 1).unwrap();
    file.set_modified(metadata.modified().unwrap()).unwrap();
    process.send_signal(Signal::CONT);
    (process, node, workspace)
}

fn has_reported_damage(node: &Value) -> bool {
    read_metric(node, "problem{code=\"corrupt_history\"}") > 0 || read_metric(node, "repairs_total") > 0
}

#[test]
#[should_panic(expected = "N16: ")]
fn a_flipped_bit_that_leaves_the_modification_time_is_reported_within_10_s() {
    let (_process, node, _workspace) = start_node_and_flip_bit();
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(has_reported_damage(&node), "N16: the flipped bit was not reported");
}

/// Only a read finds a fault of the disk itself.
#[test]
fn a_flipped_bit_that_leaves_the_modification_time_is_reported_by_the_next_whole_scrub() {
    let (_process, node, _workspace) = start_node_and_flip_bit();
    // The running pass may have read that byte already.
    let end_pass_count = read_metric(&node, "scrub_passes_total") + 2;
    wait_until("the flipped bit is reported", || {
        let pass_count = read_metric(&node, "scrub_passes_total");
        let is_reported = has_reported_damage(&node);
        assert!(is_reported || pass_count < end_pass_count, "pass {pass_count} has ended with no report");
        is_reported.then_some(())
    });
}

/// One thread validates the headers, and gets one of 17 shares of its core. That costs time, and no further download.
#[test]
#[cfg(target_os = "linux")]
fn a_catch_up_on_an_overloaded_core_completes_without_repeating_its_download() {
    use std::{sync::Arc, thread};

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 100000 --output-directory history", 0);
    let (_seed_process, seed) = start_node(&workspace, "history");
    let count_batches_of_catch_up = |directory: &str| {
        let initial_count = read_metric(&seed, "served_header_batches_total");
        let (_process, node) = start_node(&workspace, &format!("{directory} --peer {}", get_peer(&seed)));
        assert_eq!(Some(wait_until("the node is ready", || fetch_tip(&node))), fetch_tip(&seed));
        read_metric(&seed, "served_header_batches_total") - initial_count
    };
    let control_count = count_batches_of_catch_up("control");

    // The node and the busy threads inherit this thread's core.
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).unwrap();
    let test_guard = Arc::new(());
    for _ in 0..16 {
        let test_guard = Arc::downgrade(&test_guard);
        thread::spawn(move || while test_guard.strong_count() > 0 {});
    }
    let batch_count = count_batches_of_catch_up("empty");
    assert!(
        2 * batch_count < 3 * control_count,
        "batch_count is {batch_count}, control_count {control_count}"
    );
}
