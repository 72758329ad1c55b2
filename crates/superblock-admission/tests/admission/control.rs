//! The controller, from a cold start. Goodputs are multiples of what the bottleneck carries if no phone waits.

use crate::model::{Model, Scenario};

/// Syncs a second for each node. The nodes of the first two share their bottleneck.
const CAPACITIES: [f64; 3] = [10.0, 50.0, 1000.0];

fn assert_goodput(scenario: &Scenario, minimum: f64) {
    let model = Model::run(scenario);
    let goodput = model.compute_goodput(0.0, model.get_end_time(0.95));
    assert!(goodput > minimum, "{goodput} at {:?} and {:?}", scenario.capacities, scenario.loads);
    assert!(model.phones.iter().all(|phone| phone.end_time.is_some()));
}

/// Only the ramp of the first seconds may defer a phone noticeably.
fn assert_no_wait(scenario: &Scenario) {
    let model = Model::run(scenario);
    let waits = [model.get_wait(0.0, 1.0), model.get_wait(3.0, 1.0)];
    assert!(
        waits[0] < 0.7 && waits[1] < 0.1,
        "{waits:?} at {:?} and a loss of {}",
        scenario.capacities,
        scenario.loss
    );
}

#[test]
fn no_phone_waits_below_the_capacity() {
    for capacity in CAPACITIES.into_iter().chain([5000.0]) {
        for is_hidden in [false, true] {
            let scenario = Scenario { is_hidden, ..Scenario::new(capacity, &[(10.0, 0.9)]) };
            assert_no_wait(&scenario);
        }
    }
}

#[test]
fn a_stall_at_each_block_delays_no_phone() {
    for capacity in [50.0, 1000.0] {
        let scenario = Scenario { stall_seconds: 0.15, ..Scenario::new(capacity, &[(20.0, 0.85)]) };
        assert_no_wait(&scenario);
    }
}

#[test]
fn lossy_access_links_delay_no_phone() {
    for (capacity, loss) in CAPACITIES.into_iter().flat_map(|capacity| [(capacity, 0.1), (capacity, 0.2)]) {
        let scenario = Scenario { loss, ..Scenario::new(capacity, &[(30.0, 0.4)]) };
        assert_no_wait(&scenario);
    }
}

/// From 5.5 times the capacity on, the hellos alone fill the bottleneck, which then drops their replies too.
#[test]
fn an_overload_keeps_the_goodput_at_any_scale() {
    for capacity in CAPACITIES {
        for (load, minimum) in
            [((20.0, 1.0), 0.8), ((20.0, 2.0), 0.65), ((8.0, 5.0), 0.55), ((4.0, 10.0), 0.5)]
        {
            assert_goodput(&Scenario::new(capacity, &[load]), minimum);
        }
    }
    assert_goodput(&Scenario::new(5000.0, &[(10.0, 2.0)]), 0.75);
}

#[test]
fn one_address_gets_the_whole_capacity() {
    assert_goodput(&Scenario { nat_share: 1.0, ..Scenario::new(400.0, &[(20.0, 2.0)]) }, 0.8);
}

#[test]
fn a_bottleneck_that_only_loses_packets_causes_no_collapse() {
    for capacity in [50.0, 400.0] {
        assert_goodput(&Scenario { is_hidden: true, ..Scenario::new(capacity, &[(20.0, 2.0)]) }, 0.5);
    }
}

#[test]
#[should_panic(expected = "L14: ")]
fn losses_that_begin_with_a_higher_load_close_the_gate_early() {
    let model = Model::run(&Scenario { is_hidden: true, ..Scenario::new(50.0, &[(10.0, 0.5), (20.0, 1.2)]) });
    let (time, _) =
        model.statuses.iter().find(|(time, status)| *time > 5.0 && status.wait.as_secs_f64() > 0.5).unwrap();
    assert!((10.0..25.0).contains(time), "{time}");
    assert!(*time < 17.0, "L14: the gate closes at {time} s, expected before 17 s");
}

#[test]
fn the_rate_follows_a_capacity_that_halves_and_returns() {
    let capacities = vec![(0.0, 400.0), (25.0, 200.0), (45.0, 400.0)];
    let model = Model::run(&Scenario { capacities, ..Scenario::new(400.0, &[(20.0, 3.0)]) });
    let goodputs = [model.compute_goodput(30.0, 45.0), model.compute_goodput(52.0, 67.0)];
    assert!(goodputs[0] > 0.35 && goodputs[1] > 0.85, "{goodputs:?}");
}

#[test]
fn tickets_that_are_never_used_neither_idle_the_node_nor_outlast_the_overload() {
    for capacity in [50.0, 400.0] {
        let model = Model::run(&Scenario {
            deadline_seconds: 10.0,
            ..Scenario::new(capacity, &[(40.0, 2.0), (40.0, 0.6)])
        });
        let (goodput, wait) = (model.compute_goodput(5.0, 40.0), model.get_wait(55.0, 0.99));
        assert!(goodput > 0.5 && wait < 0.5, "{capacity}: {goodput}, {wait} s");
        assert_eq!(model.statuses.last().unwrap().1.session_rate, None);
    }
}
