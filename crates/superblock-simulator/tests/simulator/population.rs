//! Many phones against nodes of finite capacity.

use std::ops::RangeInclusive;

use indicatif::ProgressBar;
use rayon::prelude::*;
use superblock_simulator::experiments::population::{
    PopulationCase::{self, *},
    PopulationOptions, PopulationRow, run_population,
};

const SEEDS: RangeInclusive<u64> = 1..=8;
/// A p99 at half of the capacity is below this. One simulated packet takes as long as 200 real ones.
const NORMAL_P99_SECONDS: f64 = 3.0;

/// What the rows of a run must show, with the start of the message if they do not.
type Requirement<'a> = (&'a str, &'a (dyn Fn(&[PopulationRow]) -> bool + Sync));

fn create_options(case: PopulationCase, phases: &[(u32, u32)], scale: u32) -> PopulationOptions {
    PopulationOptions {
        seed: 0,
        cases: vec![case],
        phases: phases.to_vec(),
        scale,
        has_relays: true,
        has_monitors: false,
        has_entries: false,
        direct_peer_count: 8,
    }
}

/// Runs `options` with each of `seeds`. It panics with the first of `requirements` that any run misses, so an expected
/// failure must be the last.
fn assert_requirements(
    options: &PopulationOptions,
    seeds: RangeInclusive<u64>,
    requirements: &[Requirement],
) {
    let run_seed =
        |seed| (seed, run_population(&PopulationOptions { seed, ..options.clone() }, &ProgressBar::hidden()));
    let reports: Vec<_> = seeds.into_par_iter().map(run_seed).collect();
    let is_valid = |rows: &[PopulationRow]| {
        rows.iter().map(|row| row.sync_count).sum::<u64>() > 300
            && rows.iter().all(|row| row.wrong_tip_count == 0)
    };
    let validity: Requirement = ("a wrong tip, or too few syncs", &is_valid);
    for (message, is_met) in [validity].iter().chain(requirements) {
        for (seed, report) in &reports {
            assert!(is_met(&report.rows), "{message}, with seed {seed} of {options:?}:\n{report}");
        }
    }
}

/// Returns the share of the offered load that is verified during the phase of `row`.
fn compute_load_share(row: &PopulationRow) -> f64 {
    row.verified_rate / f64::from(row.offered_rate)
}

const NO_REFUSAL: Requirement =
    ("a sync refused", &|rows| rows.iter().all(|row| row.verified_count == row.sync_count));
const NO_COLLAPSE: Requirement = ("the goodput collapsed", &|rows| compute_load_share(&rows[0]) >= 0.6);

#[test]
fn relays_carry_an_overload_that_collapses_the_network_without_them() {
    let options = create_options(Overload, &[(18_000, 10)], 50);
    assert_requirements(&options, SEEDS, &[NO_REFUSAL, NO_COLLAPSE]);
    let control = PopulationOptions { has_relays: false, ..options };
    assert_requirements(&control, SEEDS, &[("the control held", &|rows| compute_load_share(&rows[0]) < 0.2)]);
}

#[test]
fn every_sync_of_a_burst_of_five_times_the_capacity_verifies() {
    assert_requirements(&create_options(Burst, &[(60_000, 2)], 50), SEEDS, &[NO_REFUSAL]);
}

#[test]
fn power_losses_a_fork_and_hostile_sources_cause_no_collapse() {
    for (case, phase) in [(PowerLoss, (6000, 20)), (Fork, (2500, 15)), (HostileSources, (8000, 10))] {
        assert_requirements(&create_options(case, &[phase], 50), SEEDS, &[NO_REFUSAL, NO_COLLAPSE]);
    }
}

/// Each `phase` is a load of a network that carries the target of about 20,000 syncs a second. The model carries 12,000.
/// `floors` has lower bounds for the share of the load that is verified during it and for the share of the syncs that verify,
/// which hold even if the target is missed.
fn assert_target_load_is_served(
    case: PopulationCase,
    phase: (u32, u32),
    floors: (f64, f64),
    target_load_share: f64,
) {
    let has_shares = |row: &PopulationRow, (load_share, verified_share): (f64, f64)| {
        compute_load_share(row) >= load_share
            && row.verified_count as f64 >= verified_share * row.sync_count as f64
    };
    assert_requirements(
        &create_options(case, &[phase], 200),
        SEEDS,
        &[
            ("a share is below its floor", &|rows| has_shares(&rows[0], floors)),
            ("C7a: the model does not carry its target load", &|rows| {
                has_shares(&rows[0], (target_load_share, 1.0))
            }),
        ],
    );
}

#[test]
#[should_panic(expected = "C7a: ")]
fn an_overload_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(Overload, (30_000, 10), (0.0, 0.99), 0.6);
}

#[test]
fn a_burst_at_the_target_capacity_causes_no_collapse() {
    assert_requirements(&create_options(Burst, &[(100_000, 2)], 200), SEEDS, &[NO_REFUSAL]);
}

#[test]
fn power_loss_at_the_target_capacity_causes_no_collapse() {
    assert_requirements(&create_options(PowerLoss, &[(10_000, 20)], 200), SEEDS, &[NO_REFUSAL, NO_COLLAPSE]);
}

#[test]
fn a_fork_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(Fork, (5000, 15), (0.4, 0.99), 0.6);
}

#[test]
fn a_hostile_source_at_the_target_capacity_causes_no_collapse() {
    assert_target_load_is_served(HostileSources, (14_000, 10), (0.0, 0.93), 0.6);
}

#[test]
fn phones_that_meet_an_overload_during_a_fork_send_few_requests_and_make_few_connects() {
    assert_requirements(
        &create_options(Fork, &[(10_000, 5), (2000, 10)], 50),
        SEEDS,
        &[
            ("over 1% refused", &|rows| !rows.iter().any(PopulationRow::is_violation)),
            ("too many requests", &|rows| {
                rows[0].requests_per_sync < 33.0 && rows[1].requests_per_sync < 24.0
            }),
            ("too many connects", &|rows| rows.iter().all(|row| row.connections_per_sync < 0.4)),
        ],
    );
}

/// Its phases have a constant `rate`: before the event, during its `seconds`, for the next 10 s, and then.
fn create_event_options(case: PopulationCase, seconds: u32, rate: u32) -> PopulationOptions {
    create_options(case, &[5, seconds, 10, 10].map(|seconds| (rate, seconds)), 200)
}

#[test]
fn a_node_serves_again_after_a_short_outage() {
    let is_normal =
        |row: &PopulationRow| row.p99_seconds < NORMAL_P99_SECONDS && row.connections_per_sync < 0.02;
    let recovery: Requirement = ("the network has not recovered", &|rows| rows[2..].iter().all(is_normal));
    assert_requirements(&create_event_options(Outage, 3, 9000), SEEDS, &[NO_REFUSAL, recovery]);
}

/// The full attempts at the dead node take all of its time for receiving when it returns, so no relay hears it.
#[test]
#[should_panic(expected = "L10: ")]
fn a_node_serves_again_after_a_long_outage() {
    let recovery: Requirement = ("L10: the full attempts keep a node down that has returned", &|rows| {
        rows[3].p99_seconds < NORMAL_P99_SECONDS
    });
    assert_requirements(&create_event_options(Outage, 15, 9000), SEEDS, &[NO_REFUSAL, recovery]);
}

/// The monitors and entries of a network at half of its capacity.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Roles {
    Monitors,
    Entries,
    Both,
}

const P99_MESSAGE: &str = "the p99 is not normal again";

/// An event overloads no other node and causes no refusal. `p99_message` is that of an effect 10 s after its end.
fn list_event_requirements(p99_message: &str) -> [Requirement<'_>; 3] {
    [
        ("another node was overloaded", &|rows| rows.iter().all(|row| row.dropped_packet_count == 0)),
        NO_REFUSAL,
        (p99_message, &|rows| rows[3].p99_seconds < NORMAL_P99_SECONDS),
    ]
}

fn assert_event_is_contained(case: PopulationCase, seconds: u32, roles: Roles, p99_message: &str) {
    let (has_monitors, has_entries) = (roles != Roles::Entries, roles != Roles::Monitors);
    let options = create_event_options(case, seconds, if has_entries { 32_000 } else { 6000 });
    let options = PopulationOptions { has_monitors, has_entries, ..options };
    assert_requirements(&options, SEEDS, &list_event_requirements(p99_message));
}

#[test]
fn a_restart_is_contained() {
    for roles in [Roles::Monitors, Roles::Entries, Roles::Both] {
        assert_event_is_contained(Outage, 3, roles, P99_MESSAGE);
    }
}

#[test]
fn a_tie_is_contained() {
    for roles in [Roles::Monitors, Roles::Entries, Roles::Both] {
        assert_event_is_contained(Tie, 1, roles, P99_MESSAGE);
    }
}

#[test]
fn a_crash_is_contained_with_monitors() {
    assert_event_is_contained(Outage, 15, Roles::Monitors, P99_MESSAGE);
}

#[test]
#[should_panic(expected = "L10: ")]
fn a_crash_is_contained_with_entries() {
    assert_event_is_contained(Outage, 15, Roles::Entries, "L10: the full attempts keep the peer down");
}

#[test]
#[should_panic(expected = "L32: ")]
fn a_crash_is_contained_with_monitors_and_entries() {
    assert_event_is_contained(Outage, 15, Roles::Both, "L32: the requests to a marked peer keep it down");
}

#[test]
#[should_panic(expected = "L33: ")]
fn a_new_list_is_contained_with_monitors() {
    let options = PopulationOptions { has_monitors: true, ..create_event_options(NewList, 1, 6000) };
    let has_earlier_p99: Requirement = ("L33: the downloads of a list take the spare capacity", &|rows| {
        rows[3].p99_seconds < NORMAL_P99_SECONDS.min(1.5 * rows[0].p99_seconds)
    });
    let requirements = [&list_event_requirements(P99_MESSAGE)[..2], &[has_earlier_p99]].concat();
    assert_requirements(&options, SEEDS, &requirements);
}

#[test]
fn a_new_list_is_contained_with_monitors_and_entries() {
    assert_event_is_contained(NewList, 1, Roles::Both, P99_MESSAGE);
}

/// Without monitors a phone draws from its old list, so it needs the claim of the delisted peer.
#[test]
fn a_new_list_is_contained_with_entries() {
    assert_event_is_contained(NewList, 1, Roles::Entries, P99_MESSAGE);
}
