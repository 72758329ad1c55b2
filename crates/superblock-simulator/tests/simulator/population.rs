//! Many phones against nodes of finite capacity.

use indicatif::ProgressBar;
use superblock_simulator::experiments::population::{
    PopulationCase, PopulationOptions, PopulationReport, run_population,
};

/// Returns the share of the offered load that is verified during `phase`, and whether every sync verifies in the end.
fn run_phase(case: PopulationCase, phase: (u32, u32), has_relays: bool) -> (f64, bool) {
    let (load_share, verified_share) = run_scaled_phase(case, phase, has_relays, 50);
    (load_share, verified_share == 1.0)
}

/// Returns the share of the offered load that is verified during `phase`, and the share of syncs that verify in the end.
fn run_scaled_phase(case: PopulationCase, phase: (u32, u32), has_relays: bool, scale: u32) -> (f64, f64) {
    let options = PopulationOptions {
        seed: 1,
        cases: vec![case],
        phases: vec![phase],
        scale,
        has_relays,
        direct_peer_count: 8,
    };
    let report = run_population(&options, &ProgressBar::hidden());
    let row = &report.rows[0];
    println!("{report}");
    assert!(row.sync_count > 300 && row.wrong_tip_count == 0);
    (row.verified_rate / f64::from(row.offered_rate), row.verified_count as f64 / row.sync_count as f64)
}

#[test]
fn relays_carry_an_overload_that_collapses_the_network_without_them() {
    let [with_relays, control] =
        [true, false].map(|has_relays| run_phase(PopulationCase::Overload, (18_000, 10), has_relays));
    assert!(matches!((with_relays, control), ((0.6.., true), (..0.2, _))));
}

#[test]
fn every_sync_of_a_burst_of_five_times_the_capacity_verifies() {
    assert!(run_phase(PopulationCase::Burst, (60_000, 2), true).1);
}

#[test]
fn power_losses_a_fork_and_hostile_sources_cause_no_collapse() {
    use PopulationCase::*;
    for (case, phase) in [(PowerLoss, (6000, 20)), (Fork, (2500, 15)), (HostileSources, (8000, 10))] {
        assert!(matches!(run_phase(case, phase, true), (0.6.., true)));
    }
}

/// Each `phase` is a load of a network that carries the target of about 20,000 syncs a second. The model carries 12,000.
/// `floors` has a lower bound for each share of [`run_scaled_phase`], which holds even if the target is missed.
fn assert_target_load_is_served(
    case: PopulationCase,
    phase: (u32, u32),
    floors: (f64, f64),
    target_load_share: f64,
) {
    let shares @ (load_share, verified_share) = run_scaled_phase(case, phase, true, 200);
    assert!(
        load_share >= floors.0 && verified_share >= floors.1,
        "shares {shares:?} are below the floors {floors:?}"
    );
    assert!(
        load_share >= target_load_share && verified_share == 1.0,
        "C7a: the model does not carry its target load: {shares:?}"
    );
}

#[test]
#[should_panic(expected = "C7a: ")]
fn an_overload_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(PopulationCase::Overload, (30_000, 10), (0.0, 0.99), 0.6);
}

#[test]
fn a_burst_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(PopulationCase::Burst, (100_000, 2), (0.0, 0.99), 0.0);
}

#[test]
fn power_loss_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(PopulationCase::PowerLoss, (10_000, 20), (0.4, 0.99), 0.6);
}

#[test]
fn a_fork_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(PopulationCase::Fork, (5000, 15), (0.4, 0.99), 0.6);
}

#[test]
fn a_hostile_source_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(PopulationCase::HostileSources, (14_000, 10), (0.0, 0.93), 0.6);
}

fn run_overload_during_fork() -> PopulationReport {
    let options = PopulationOptions {
        seed: 1,
        cases: vec![PopulationCase::Fork],
        phases: vec![(10_000, 5), (2000, 10)],
        scale: 50,
        has_relays: true,
        direct_peer_count: 8,
    };
    run_population(&options, &ProgressBar::hidden())
}

#[test]
fn phones_that_meet_an_overload_during_a_fork_send_few_requests() {
    let report = run_overload_during_fork();
    for (row, request_limit) in report.rows.iter().zip([33.0, 24.0]) {
        assert!(!row.is_violation() && row.requests_per_sync < request_limit, "{report}");
    }
}

#[test]
fn phones_that_meet_an_overload_during_a_fork_make_few_connects() {
    let report = run_overload_during_fork();
    assert!(report.rows.iter().all(|row| row.connections_per_sync < 0.4), "{report}");
}

/// Returns the rows of half of the capacity without monitors: before one node's outage, during it, for the next 10 s, and then.
fn run_outage(outage_seconds: u32) -> PopulationReport {
    let options = PopulationOptions {
        seed: 1,
        cases: vec![PopulationCase::Outage],
        phases: [5, outage_seconds, 10, 10].map(|seconds| (9000, seconds)).to_vec(),
        scale: 200,
        has_relays: true,
        direct_peer_count: 8,
    };
    let report = run_population(&options, &ProgressBar::hidden());
    assert!(report.rows.iter().all(|row| row.verified_count == row.sync_count), "{report}");
    report
}

#[test]
fn a_node_serves_again_after_a_short_outage() {
    let report = run_outage(3);
    assert!(
        report.rows[2..].iter().all(|row| row.p99_seconds < 3.0 && row.connections_per_sync < 0.02),
        "{report}"
    );
}

/// The full attempts at the dead node take all of its time for receiving when it returns, so no relay hears it.
#[test]
#[should_panic(expected = "L10: ")]
fn a_node_serves_again_after_a_long_outage() {
    let report = run_outage(15);
    assert!(
        report.rows[3].p99_seconds < 3.0,
        "L10: the full attempts keep a node down that has returned: {report}"
    );
}
