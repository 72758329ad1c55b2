//! Small versions of the scenarios with monitors. `scripts/check-release` checks their targets.

use serde_json::Value;

use crate::scenario::{run_shipped_scenario, run_small_version};

/// A sync that draws a silent peer takes a window of 4 s. The targets' lower limits need idle cores.
const DELAY_LIMIT_MILLISECONDS: f64 = 4000.0;

/// Asserts the scenario's target for refusals. Without marks, one staller of 24 makes 33% of the syncs refuse, and seven 97%.
#[track_caller]
fn assert_refusal_target(report: &Value, share_limit: f64) {
    let phase = &report["phases"]["marked"];
    assert!(phase["sync_count"].as_u64().unwrap() >= 50, "{phase}");
    assert!(phase["undecided_share"].as_f64().unwrap() <= share_limit, "{phase}");
}

#[test]
fn peers_that_turn_hostile_and_forge_complaints_are_excluded() {
    assert_refusal_target(&run_small_version("monitors-mixed.toml", 60_000), 0.01);
}

#[test]
#[cfg(target_os = "linux")]
fn complaints_exclude_peers_that_stall_only_phones() {
    assert_refusal_target(&run_small_version("monitors-phones-only.toml", 5000), 0.01);
}

#[test]
fn dead_peers_are_excluded_while_a_monitor_is_dead() {
    let report = run_small_version("monitors-dead-peers.toml", 5000);
    assert_refusal_target(&report, 0.0);
    // Without marks, 57% of the syncs draw one of the two dead peers.
    let phase = &report["phases"]["marked"];
    assert!(phase["p99_ms"].as_f64().unwrap() < DELAY_LIMIT_MILLISECONDS, "{phase}");
}

#[test]
fn one_compromised_monitor_stops_no_phone() {
    assert_refusal_target(&run_small_version("monitors-compromised.toml", 5000), 0.0);
}

#[test]
fn syncs_verify_without_any_monitor() {
    run_small_version("monitors-down.toml", 5000);
}

#[test]
fn unheard_honest_peer_and_monitors_let_no_fork_win() {
    run_shipped_scenario("monitors-shallow-fork.toml", 5000, 1.0);
}

#[test]
#[cfg(target_os = "linux")]
fn no_honest_fault_makes_a_key_faulty() {
    run_small_version("monitors-honest-faults.toml", 5000);
}
