//! What one kind of client can take from the others.

use crate::{
    model::{Model, Scenario},
    rival::{Behaviour, Rival},
};

const CAPACITY: f64 = 400.0;

fn run_with_rival(load: f64, behaviour: Behaviour, rival_load: f64, address_count: u32) -> Model {
    let rival = Some(Rival::new(behaviour, rival_load * CAPACITY, address_count));
    Model::run(&Scenario { rival, ..Scenario::new(CAPACITY, &[(20.0, load)]) })
}

#[test]
fn forged_hellos_take_no_token_and_lengthen_no_wait() {
    let control = Model::run(&Scenario::new(CAPACITY, &[(20.0, 2.0)]));
    assert_eq!(run_with_rival(0.8, Behaviour::ForgeHellos, 50.0, 1 << 30).get_wait(0.0, 1.0), 0.0);
    let waits = [&run_with_rival(2.0, Behaviour::ForgeHellos, 50.0, 1 << 30), &control]
        .map(|model| model.get_wait(0.0, 0.9));
    assert!(waits[0] < 1.3 * waits[1], "{waits:?}");
}

#[test]
fn a_few_addresses_that_hoard_replay_or_report_losses_delay_no_phone() {
    for behaviour in [Behaviour::HoardTickets, Behaviour::ReplayTicket, Behaviour::ReportLosses] {
        for address_count in [1, 100] {
            let model = run_with_rival(0.5, behaviour, 20.0, address_count);
            let wait = model.get_wait(5.0, 0.99);
            assert!(wait < 0.5, "{behaviour:?} from {address_count} addresses: {wait} s");
        }
    }
}

#[test]
fn a_few_addresses_that_hoard_or_replay_during_an_overload_lengthen_it_little() {
    let control_wait = Model::run(&Scenario::new(CAPACITY, &[(20.0, 2.0)])).get_wait(0.0, 0.9);
    for behaviour in [Behaviour::HoardTickets, Behaviour::ReplayTicket] {
        for address_count in [1, 100] {
            let model = run_with_rival(2.0, behaviour, 20.0, address_count);
            let (wait, served_count) = (model.get_wait(0.0, 0.9), model.rival.as_ref().unwrap().served_count);
            assert!(
                wait < 1.6 * control_wait && (served_count as f64) < 20.0 * CAPACITY,
                "{behaviour:?} from {address_count} addresses: wait {wait} s, served_count {served_count}"
            );
        }
    }
}

#[test]
fn false_reports_before_a_burst_do_not_lengthen_it() {
    let scenario = Scenario::new(CAPACITY, &[(20.0, 0.01), (20.0, 2.0)]);
    let rival = Some(Rival::new(Behaviour::ReportLosses, 40.0, 1));
    let end_times = [Scenario { rival, ..scenario.clone() }, scenario]
        .map(|scenario| Model::run(&scenario).get_end_time(0.99));
    assert!(end_times[0] < end_times[1] + 10.0, "{end_times:?}");
}

#[test]
fn a_nat_is_served_beside_a_source_that_hoards() {
    let rival = Some(Rival::new(Behaviour::HoardTickets, 50.0 * CAPACITY, 1));
    let model = Model::run(&Scenario { rival, nat_share: 1.0, ..Scenario::new(CAPACITY, &[(20.0, 0.1)]) });
    assert!(model.get_wait(5.0, 0.99) < 0.5, "{} s", model.get_wait(5.0, 0.99));
}

#[test]
fn a_nat_is_served_during_an_overload_by_other_addresses() {
    let model = Model::run(&Scenario { nat_share: 0.1, ..Scenario::new(CAPACITY, &[(30.0, 2.0)]) });
    let count_served = |is_behind_nat| {
        let phones = model.phones.iter().filter(|phone| phone.is_behind_nat == is_behind_nat);
        phones.filter(|phone| phone.end_time.is_some_and(|time| (5.0..50.0).contains(&time))).count() as f64
    };
    let share = count_served(true) / (count_served(true) + count_served(false));
    assert!((0.07..0.3).contains(&share), "{share}");
}

#[test]
fn old_wallets_and_connections_get_a_bounded_share_of_an_overload() {
    for behaviour in [Behaviour::UseOldRelease, Behaviour::UseConnections] {
        let model = run_with_rival(2.0, behaviour, 2.0, 1 << 30);
        let rival_share = model.rival.as_ref().unwrap().served_count as f64 / (20.0 * CAPACITY);
        let phone_share = model.compute_goodput(5.0, 20.0);
        assert!(
            (0.1..0.6).contains(&rival_share) && phone_share > 0.15,
            "{behaviour:?}: {rival_share}, {phone_share}"
        );
    }
}
