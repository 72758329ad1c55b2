//! The controller of nodes that see the usage of their core. At 3 times the capacity, the hellos take 55% of it.

use std::time::Duration;

use superblock_admission::{Gate, Traffic};
use superblock_wire::datagram::CookieKey;

use crate::model::{Model, Scenario, create_source};

fn create_scenario(capacity: f64, loads: &[(f64, f64)], background_usage: f64) -> Scenario {
    Scenario { background_usage: Some(background_usage), ..Scenario::new(capacity, loads) }
}

fn compute_mean_ticket_count(model: &Model) -> f64 {
    model.phones.iter().map(|phone| phone.ticket_count).sum::<usize>() as f64 / model.phones.len() as f64
}

#[test]
fn a_surge_leaves_idle_time_for_hellos_and_its_drain_leaves_none() {
    for capacity in [200.0, 350.0, 400.0, 2000.0] {
        let model = Model::run(&create_scenario(capacity, &[(20.0, 3.0)], 0.0));
        let end_time = model.get_end_time(0.95);
        let idle_shares = [model.compute_idle_share(3.0, 20.0), model.compute_idle_share(25.0, end_time)];
        let ticket_count = compute_mean_ticket_count(&model);
        assert!(idle_shares[0] > 0.08 && idle_shares[1] < 0.05, "{capacity}: {idle_shares:?}");
        assert!(ticket_count < 1.15, "{capacity}: {ticket_count}");
        assert!(model.compute_goodput(0.0, end_time) > 0.65, "{capacity}: {end_time} s");
    }
}

#[test]
fn no_phone_waits_below_the_capacity_whatever_else_runs() {
    for (capacity, usage) in
        [50.0, 1000.0].into_iter().flat_map(|rate| [0.0, 0.6, 0.9, 1.0].map(|usage| (rate, usage)))
    {
        let model = Model::run(&create_scenario(capacity, &[(10.0, 0.85)], usage));
        let waits = [model.get_wait(0.0, 1.0), model.get_wait(3.0, 1.0)];
        assert!(waits[0] < 0.7 && waits[1] < 0.1, "{waits:?} at {capacity} and a usage of {usage}");
        assert!(model.statuses.iter().all(|(_, status)| status.backlog_length.is_none()));
    }
}

#[test]
fn other_work_that_fills_the_core_does_not_lower_the_goodput() {
    let model = Model::run(&create_scenario(400.0, &[(20.0, 2.0)], 1.0));
    let goodput = model.compute_goodput(0.0, model.get_end_time(0.95));
    assert!(goodput > 0.65, "{goodput}");
}

#[test]
fn the_first_hellos_of_a_surge_get_tickets_a_load_report_and_a_short_backlog() {
    let model = Model::run(&create_scenario(2000.0, &[(5.0, 3.0)], 0.0));
    let (time, status) = model.statuses.iter().find(|(_, status)| !status.hello_wait.is_zero()).unwrap();
    // No request can have arrived before 0.15 s.
    assert!(*time < 0.25 && status.backlog_length.is_some_and(|length| length < 100), "{time}: {status:?}");
    assert_eq!(model.statuses.last().unwrap().1.backlog_length, None);
}

#[test]
fn a_starved_node_keeps_its_backlog_short_although_it_answers_few_hellos() {
    let mut gate = Gate::new(CookieKey([0; 16]));
    let statuses = Vec::from_iter((1..=20).map(|second| {
        let now = Duration::from_secs(second.into());
        for (address, source) in (0..30).map(|index| create_source(30 * second + index)) {
            gate.record_traffic(Traffic::Ungated, 2);
            gate.answer_hello(now, address, source, None);
        }
        gate.sample_cpu_usage(now, || Some(1.0));
        gate.update_rate(now, Duration::from_secs(1))
    }));
    assert!(statuses[5..].iter().all(|status| status.backlog_length == Some(2)), "{statuses:?}");
}

#[test]
fn few_phones_wait_twice_for_the_whole_queue_if_the_drain_is_slower_than_booked() {
    let capacities = vec![(0.0, 1000.0), (20.0, 900.0)];
    let model = Model::run(&Scenario { capacities, ..create_scenario(1000.0, &[(20.0, 3.0)], 0.0) });
    let (wait, end_time) = (model.get_wait(0.0, 0.99), model.get_end_time(1.0));
    assert!(wait < end_time - 12.0, "p99 {wait} s, end_time {end_time} s");
}
