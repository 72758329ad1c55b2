//! Small versions of the scenarios with monitors. `scripts/check-release` checks their targets.

use serde_json::Value;

use crate::scenario::{run_shipped_scenario, run_small_version};

/// Without marks, 7 stallers of 24 make 97% of the syncs refuse.
#[track_caller]
fn assert_most_syncs_verify(report: &Value) {
    let phase = &report["phases"]["marked"];
    assert!(
        phase["sync_count"].as_u64().unwrap() > 0 && phase["undecided_share"].as_f64().unwrap() < 0.5,
        "{phase}"
    );
}

#[test]
fn peers_that_turn_hostile_and_forge_complaints_are_excluded() {
    assert_most_syncs_verify(&run_small_version("monitors-mixed.toml", 60_000));
}

#[test]
#[cfg(target_os = "linux")]
fn complaints_exclude_peers_that_stall_only_phones() {
    assert_most_syncs_verify(&run_small_version("monitors-phones-only.toml", 5000));
}

#[test]
fn dead_peers_are_excluded_while_a_monitor_is_dead() {
    assert_most_syncs_verify(&run_small_version("monitors-dead-peers.toml", 5000));
}

#[test]
fn one_compromised_monitor_stops_no_phone() {
    assert_most_syncs_verify(&run_small_version("monitors-compromised.toml", 5000));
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
