//! `scenario`: small versions of the shipped scenarios, the remaining settings, and bad files.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use superblock_harness::scenario::Scenario;
use superblock_testkit::adversary::Strategy;

use crate::support::Workspace;

/// Runs a shipped scenario with a short chain and a tenth of its load. Its `[expect]` table applies.
pub fn run_small_version(name: &str, block_count: u64) -> Value {
    run_shipped_scenario(name, block_count, 0.1)
}

pub fn run_shipped_scenario(name: &str, block_count: u64, load_factor: f64) -> Value {
    run_scenario_text(
        &read_shipped_scenario(name),
        &format!("--blocks {block_count} --load-factor {load_factor}"),
    )
}

/// Like [`run_shipped_scenario`], with clients whose quorum overrules an honest peer that they time out.
fn run_with_quorum(name: &str, block_count: u64, load_factor: f64) {
    let flags = format!("--blocks {block_count} --load-factor {load_factor} --supporter-count 12");
    run_scenario_text(&read_shipped_scenario(name), &flags);
}

fn read_shipped_scenario(name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)).unwrap()
}

fn run_scenario_text(text: &str, flags: &str) -> Value {
    run_and_count_checks(text, flags, true)
}

/// Only an attested sync has a floor to check. Without `has_attested_sync`, the run need not have one.
fn run_and_count_checks(text: &str, flags: &str, has_attested_sync: bool) -> Value {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", text);
    let report = workspace.run_json(&format!("scenario scenario.toml {flags} --no-targets"), 0);
    for (promise, result) in report["promises"].as_object().unwrap() {
        let is_applicable = match promise.as_str() {
            // These scenarios have no fault that a node must report.
            "cause_reported" => false,
            "monitor_floor" if !has_attested_sync => continue,
            "monitor_floor" | "honest_key_not_faulty" => text.contains("\nmonitors = "),
            _ => true,
        };
        assert_eq!(result["check_count"] != 0, is_applicable, "{promise}: {result}");
    }
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 1, "the run left files");
    report
}

#[test]
fn superblock_fork_loses_against_one_honest_peer() {
    run_small_version("superblock-fork.toml", 110_000);
}

#[test]
fn slow_honest_peer_outweighs_eight_fast_hostile_ones() {
    run_small_version("slow-honest-peer.toml", 50_000);
}

#[test]
fn distant_honest_peer_outweighs_twelve_hostile_ones() {
    run_small_version("distant-honest-peer.toml", 110_000);
    run_with_quorum("distant-honest-peer.toml", 110_000, 0.1);
}

#[test]
fn connection_resets_do_not_overrule_the_honest_peer() {
    run_shipped_scenario("connection-resets.toml", 110_000, 0.5);
    run_with_quorum("connection-resets.toml", 110_000, 0.5);
}

#[test]
fn request_floods_do_not_overrule_the_honest_peer() {
    run_small_version("request-flood.toml", 110_000);
}

#[test]
fn overload_after_a_reorg_gives_no_phone_the_abandoned_branch() {
    run_shipped_scenario("reorg-overload.toml", 5000, 0.5);
    run_with_quorum("reorg-overload.toml", 5000, 0.5);
}

#[test]
fn deep_reorg_with_a_paused_node_is_no_close_race() {
    run_shipped_scenario("paused-node-reorg.toml", 5000, 1.0);
}

#[test]
fn stable_tip_is_deeper_than_k_after_the_hash_rate_falls() {
    run_small_version("falling-hash-rate.toml", 100_000);
}

#[test]
fn burst_during_a_reorg_gets_consistent_proofs() {
    run_small_version("reorg-burst.toml", 5000);
}

/// On the shipped link the burst lasts 0.3 s, so on a loaded machine it can miss the reorg. Here it lasts 4 s,
/// with the reorg in the middle.
#[test]
fn burst_on_a_slow_link_overlaps_the_reorg() {
    let text = read_shipped_scenario("reorg-burst.toml")
        .replace("\"100ms\"", "\"2s\"")
        .replace("4s 120ms", "5s 800ms");
    let burst = &run_scenario_text(&text, "--blocks 5000 --load-factor 0.1")["groups"]["reorg_burst"];
    assert!(burst["reorg_overlap_count"].as_u64().unwrap() >= 90, "{burst}");
}

#[test]
fn restarts_lose_no_block_and_keep_proofs_small() {
    run_small_version("restarts.toml", 5000);
}

#[test]
fn phones_of_the_losing_side_follow_a_healed_partition() {
    run_small_version("partition.toml", 10_000);
}

/// `heavier_side` replaces that of the shipped scenario, in which nodes 16 to 18 are the monitors, and 19 and 20 the entries.
fn run_partition_with_monitors(heavier_side: &str) {
    let text = read_shipped_scenario("partition-with-monitors.toml");
    assert!(text.contains("[[0, 1, 16, 19]]"));
    let is_heavier = |index: usize| heavier_side.split(", ").any(|node| node == index.to_string());
    let has_heavier_majority = (16..=18).filter(|index| is_heavier(*index)).count() >= 2;
    // An entry relays the attestations of only its own side.
    let has_attesting_entry = (19..=20).any(|index| is_heavier(index) == has_heavier_majority);
    run_and_count_checks(
        &text.replace("0, 1, 16, 19", heavier_side),
        "--blocks 5000 --load-factor 0.1",
        has_attesting_entry,
    );
}

#[test]
fn no_lighter_tip_wins_with_most_monitors_on_the_lighter_side_and_an_entry_on_each() {
    run_partition_with_monitors("0, 1, 16, 19");
}

#[test]
fn no_lighter_tip_wins_with_only_two_peers_on_the_heavier_side() {
    run_partition_with_monitors("0, 1");
}

#[test]
fn no_lighter_tip_wins_with_most_monitors_on_the_lighter_side_and_the_entries_on_the_heavier() {
    run_partition_with_monitors("0, 1, 2, 3, 4, 5, 16, 19, 20");
}

#[test]
fn no_lighter_tip_wins_with_most_monitors_on_the_heavier_side_and_the_entries_on_the_lighter() {
    run_partition_with_monitors("0, 1, 16, 17");
}

#[test]
fn no_lighter_tip_wins_with_most_monitors_on_the_heavier_side_and_an_entry_on_each() {
    run_partition_with_monitors("0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 16, 17, 19");
}

#[test]
fn nodes_with_old_empty_and_forked_disks_catch_up() {
    run_small_version("disk-recovery.toml", 60_000);
}

#[test]
#[cfg(target_os = "linux")]
fn a_flood_of_valid_requests_does_not_overrule_the_honest_peer() {
    run_with_quorum("request-flood.toml", 110_000, 0.1);
}

#[test]
fn flooded_nodes_serve_real_clients() {
    run_small_version("connection-flood.toml", 5000);
}

#[test]
fn every_shipped_scenario_is_valid_and_has_a_control_for_its_fork() {
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap() {
        let path = entry.unwrap().path();
        Scenario::load(&path).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        let mut strategies =
            Strategy::ALL.iter().filter(|strategy| strategy.has_adoptable_fork()).chain([&Strategy::Mixed]);
        let has_fork = strategies.any(|strategy| text.contains(&format!("strategy = \"{strategy}\"")));
        let has_control = text.contains("\"groups.no_honest_peer.hostile_tip_count\" = { minimum = 1 }");
        assert_eq!(has_control, has_fork, "{}", path.display());
    }
}

#[test]
fn help_ends_with_a_valid_scenario_file() {
    let output =
        Command::new(env!("CARGO_BIN_EXE_superblock")).args(["scenario", "--help"]).output().unwrap();
    let help = String::from_utf8(output.stdout).unwrap();
    let workspace = Workspace::new();
    workspace.write_file("reference.toml", &help[help.find("# Every key").unwrap()..]);
    let scenario = Scenario::load(&workspace.get_path("reference.toml")).unwrap();
    assert!(!scenario.events.is_empty() && !scenario.targets.is_empty());
}

const NETWORK: &str = "duration = '0s'\n[chain]\nblock_count = 3000\n[nodes]\ncount = 3\n";

/// Returns a burst of 5 clients for each name, with its settings.
fn format_bursts(groups: &[(&str, &str)]) -> String {
    let mut text = String::new();
    for (name, settings) in groups {
        text += &format!("[[clients]]\nname = '{name}'\n{settings}\n");
        text += &format!("[[events]]\nat = '0s'\naction = 'burst'\ngroup = '{name}'\ncount = 5\n");
    }
    text
}

#[test]
fn client_settings_take_effect_and_a_missed_bound_fails_the_run() {
    let groups = [
        ("delayed", "peers = [2]"),
        (
            "wrong_clock",
            "peers = [0, 1]\nclock_offset_seconds = 200_000\nretry_count = 2\nretry_delay = '1ms'",
        ),
        ("abandoned", "peers = [0, 1]\nfresh_share = 0.0\nabandoned_share = 1.0\nmaximum_offline = '1d'"),
        ("short_timeout", "peers = [2]\ntimeout = '50ms'"),
    ];
    let text =
        format!("\u{feff}{NETWORK}delays = [{{ nodes = [2], delay = '300ms' }}]\n{}", format_bursts(&groups));
    let workspace = Workspace::new();
    workspace
        .write_file("s.toml", (text + "[expect]\nundecided_count = { maximum = 9 }").replace('\n', "\r\n"));
    let report = workspace.run_json("scenario s.toml", 1);
    assert_eq!(
        report["missed_expectations"],
        serde_json::json!(["undecided_count is 10, expected at most 9"])
    );
    let groups = &report["groups"];
    assert!(groups["delayed"]["p50_ms"].as_f64().unwrap() >= 600.0);
    assert_eq!(groups["wrong_clock"]["misses"]["stale_chain"], 15);
    assert_eq!(groups["abandoned"]["reorged_stored_tip_count"], 5);
    assert_eq!(groups["short_timeout"]["misses"]["deadline"], 5);
    assert_eq!((&report["sync_count"], &report["violation_count"]), (&20.into(), &0.into()));
}

#[test]
fn relayed_blocked_and_paying_clients_are_served_and_checked() {
    let groups = [
        ("relayed", "direct_peer_count = 1"),
        ("blocked", "blocked_udp_share = 1.0"),
        ("known_blocked", "blocked_udp_share = 1.0\nknown_blocked_share = 1.0"),
        ("sending", "send_share = 1.0"),
        ("confirming", "confirm_share = 1.0"),
    ];
    let workspace = Workspace::new();
    workspace.write_file("s.toml", NETWORK.to_owned() + &format_bursts(&groups));
    let report = workspace.run_json("scenario s.toml", 0);
    assert_eq!(["sync_count", "undecided_count", "unchecked_count"].map(|name| &report[name]), [15, 0, 0]);
    // Each sync has a claim of each of the three nodes.
    assert_eq!(report["promises"]["durable_proof"]["check_count"], 45);
    for name in ["sends", "confirmations"] {
        assert_eq!([&report[name]["call_count"], &report[name]["miss_count"]], [5, 0], "{name}");
    }
}

#[test]
fn no_node_becomes_unready_because_the_run_ends() {
    for _ in 0..5 {
        let workspace = Workspace::new();
        workspace.write_file("s.toml", "duration = '0s'\nchain.block_count = 100\nnodes.count = 2");
        workspace.run_json("scenario s.toml --history run.jsonl", 0);
        let text = fs::read_to_string(workspace.get_path("run.jsonl")).unwrap();
        let mut records = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        assert_eq!(records.rfind(|record| record["type"] == "node").unwrap()["is_ready"], true);
    }
}

#[test]
fn mistakes_are_named_with_their_line_before_anything_starts() {
    let workspace = Workspace::new();
    for (text, expected_phrases) in [
        ("zipf = 1", ["line 6", "unknown field `zipf`"]),
        ("hostile = [{ count = 3, strategy = 'stale' }]", ["[nodes]", "more than the hostile nodes"]),
        ("[[clients]]\nrate = -1", ["line 6", "rate is -1"]),
        ("[[clients]]\nstored_from = 'x'", ["line 6", "no client group is named \"x\""]),
        ("[[clients]]\nhonest_peer_count = 1", ["line 6", "honest_peer_count is 1, expected 3 to 3"]),
        (
            "[[events]]\nat = '0s'\naction = 'kill'\nnodes = [3]",
            ["line 6", "node index is 3, expected 0 to 2"],
        ),
        ("[[events]]\nat = '0s'\naction = 'kill'\nnode = 1", ["line 6", "unknown field `node`"]),
        ("[[events]]\nat = '1s'\naction = 'heal'", ["line 6", "at in seconds is 1, expected 0 to 0"]),
        (
            "[[events]]\nat = '0s'\naction = 'block_log'\nnodes = [1]",
            ["line 6", "at least 10 s before the end"],
        ),
        (
            "[[events]]\nat = '0s'\naction = 'step_clock'\nnodes = [1]\noffset_seconds = -5",
            ["line 6", "offset_seconds is 5, expected 3600 to"],
        ),
        (
            "[[events]]\nat = '0s'\naction = 'misbehave'\nbehaviour = 'false-work'",
            ["line 6", "hostile_peer_count is 0"],
        ),
        ("[targets]\np98_ms = { maximum = 1 }", ["line 7", "no figure \"p98_ms\""]),
    ] {
        workspace.write_file("s.toml", format!("{NETWORK}{text}"));
        workspace.assert_error("scenario s.toml", &expected_phrases);
    }
    workspace.write_file("s.toml", NETWORK);
    workspace.assert_error("scenario s.toml --history s.toml", &["s.toml exists and is not a history"]);
    workspace.assert_error("scenario s.toml --directory .", &["is not empty"]);
}
