//! The transmissions and failures that the table reports to the timers and to the budget.

use super::*;

/// Exhausts `allowance`, and returns the number of packets that had been deducted from it.
fn exhaust_allowance(driver: &Driver, allowance: Allowance) -> usize {
    let deduct_packet = || driver.table.budget.deduct_traffic(allowance, Traffic::from_datagrams(1));
    (0..allowance.get_limit(0, false).packet_count).filter(|_| !deduct_packet()).count()
}

#[test]
fn an_answer_by_either_carrier_after_an_outage_closes_the_connection_of_a_timed_request() {
    for (carrier, outage_milliseconds) in
        [(Carrier::Datagram, 0), (Carrier::Datagram, 3000), (Carrier::Stream, 0), (Carrier::Stream, 3000)]
    {
        let mut driver = Driver::new();
        driver.protocol.timeouts = Timeouts::with_controls(1, to_duration(4000));
        driver.obtain_cookie(OTHER_MACHINE, 100);
        let id = driver.open_claim_request(MACHINE);
        driver.protocol.timeouts.require_controls(id, true);
        (0..3).for_each(|_| _ = driver.send_flight(id));
        driver.send_attempt(id);
        driver.advance_clock(outage_milliseconds);
        match carrier {
            Carrier::Datagram => driver.obtain_cookie(OTHER_MACHINE, 100),
            Carrier::Stream => _ = driver.open_idle_connection(OTHER_MACHINE),
        }
        assert_eq!(driver.get_entry(id).has_connection(), outage_milliseconds == 0, "{carrier:?}");
    }
}

#[test]
fn only_the_reply_to_a_control_request_is_refundable() {
    for (carrier, is_control) in [
        (Carrier::Datagram, false),
        (Carrier::Datagram, true),
        (Carrier::Stream, false),
        (Carrier::Stream, true),
    ] {
        let mut driver = Driver::new();
        driver.obtain_cookie(OTHER_MACHINE, 100);
        let id = driver.open_claim_request(MACHINE);
        driver.table.entries.get_mut(&id).unwrap().is_control = is_control;
        driver.advance_clock(100);
        if carrier == Carrier::Datagram {
            let tag = driver.send_flight(id)[0].get_tag();
            driver.receive_reply(&build_claim_reply(tag));
        } else {
            let connection = Some(driver.send_attempt(id));
            driver.handle_input(Input::Bytes { connection, byte_count: 100 });
        }
        assert_eq!(driver.timeouts().clock().refundable_duration().is_zero(), !is_control, "{carrier:?}");
    }
}

#[test]
fn an_unsent_request_restarts_its_timer() {
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    let connection = driver.send_attempt(id);
    let first_expiry = driver.timeouts().find_next_expiry().unwrap();
    driver.advance_clock(500);
    driver.handle_input(Input::UnsentRequest(connection));
    assert_eq!(driver.timeouts().find_next_expiry(), Some(first_expiry + to_duration(500)));
}

#[test]
fn a_reset_counts_as_corrupt_only_if_its_own_excess_reads_exceed_the_remaining_allowance() {
    let mut driver = Driver::new();
    for (read_count, is_corrupt) in [(60, false), (4, false), (1, true), (0, false)] {
        let id = driver.open_request(MACHINE, None);
        let connection = driver.send_attempt(id);
        for _ in 0..read_count {
            driver.handle_input(Input::Bytes { connection: Some(connection), byte_count: 1 });
        }
        driver.fail_connection(connection, ConnectionFailure::Reset);
        let expected_delay = if is_corrupt { TIMEOUT / 2 } else { to_duration(100) };
        assert_eq!(driver.timeouts().get_retry_time(id), driver.now() + expected_delay, "{read_count} reads");
    }
}

#[test]
fn a_flight_deducts_one_packet_for_each_datagram() {
    for (has_cookie, is_data_request, expected_count) in [(false, true, 1), (true, false, 1), (true, true, 2)]
    {
        let mut driver = Driver::new();
        driver.obtain_cookie(if has_cookie { MACHINE } else { OTHER_MACHINE }, 100);
        let id = match is_data_request {
            true => driver.open_data_request(MACHINE, &[QUERY, UPDATE]),
            false => driver.open_claim_request(MACHINE),
        };
        driver.table.send_with_allowance(&mut driver.protocol, id, Carrier::Datagram, Allowance::Poll);
        assert_eq!(
            [driver.drain_actions().len(), exhaust_allowance(&driver, Allowance::Poll)],
            [expected_count; 2]
        );
    }
}

#[test]
fn a_sync_uses_the_parallel_allowance_from_16_requests_to_4_machines_of_one_peer() {
    use Allowance::*;
    for (allowance, request_count, machine_count, expected) in
        [(Sync, 16, 4, ParallelAttempts), (Sync, 15, 4, Sync), (Sync, 16, 3, Sync), (Queries, 16, 4, Queries)]
    {
        let mut driver = Driver::new();
        driver.table.allowance = allowance;
        driver.open_claim_request(Endpoint { peer: 1, replica: 0 });
        let endpoints = (0..request_count).map(|index| Endpoint { peer: 0, replica: index % machine_count });
        let ids = Vec::from_iter(endpoints.map(|endpoint| driver.open_claim_request(endpoint)));
        assert_eq!(
            driver.table.select_attempt_allowance(ids[0]),
            expected,
            "{request_count}, {machine_count}"
        );
    }
}

#[test]
fn only_a_new_list_raises_the_limit_of_syncs() {
    let limits = [false, true].map(|has_new_list| Allowance::Sync.get_limit(0, has_new_list));
    assert_eq!(limits.map(|limit| limit.packet_count), [1632, 1888]);
}

#[test]
fn after_a_send_error_and_an_answer_only_a_claim_request_repeats_its_datagram_until_it_expires() {
    for has_answer in [false, true] {
        let mut driver = Driver::new();
        if has_answer {
            driver.obtain_cookie(OTHER_MACHINE, 100);
        }
        let ids = [driver.open_claim_request(MACHINE), driver.open_data_request(MACHINE, &[QUERY])];
        ids.iter().for_each(|id| _ = driver.send_flight(*id));
        driver.handle_input(Input::DatagramError(MACHINE));
        assert_eq!(ids.map(|id| !driver.send_flight(id).is_empty()), [true, !has_answer]);
        driver.send_attempt(ids[0]);
        driver.advance_clock(10_000);
        assert_eq!(driver.protocol.timeouts.expire_requests(), ids[..1]);
        driver.send_full_attempt(ids[0]);
        assert_eq!(driver.drain_actions(), []);
    }
}
