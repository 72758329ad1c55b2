use super::*;

#[test]
fn each_request_has_its_own_connection_and_gets_its_own_messages() {
    let mut driver = Driver::new();
    let ids = [(); 2].map(|()| driver.open_request(MACHINE, None));
    assert!(!driver.get_entry(ids[0]).is_sent() && driver.send_flight(ids[0]).is_empty());
    let connections = [1, 2].map(|serial| ConnectionId { endpoint: MACHINE, serial });
    for (id, connection) in ids.into_iter().zip(connections) {
        (0..2).for_each(|_| driver.table.send(&mut driver.protocol, id, Carrier::Stream));
        assert_eq!(
            driver.drain_actions(),
            [Action::Connect { connection }, Action::Send { connection, request: vec![1] }]
        );
        assert!(driver.get_entry(id).is_sent());
    }
    driver.handle_input(Input::Message(connections[1], b"first"));
    assert_eq!(driver.protocol.messages, [(ids[1], b"first".to_vec())]);
    assert_eq!(
        connections.map(|connection| driver.table.get_read_limit(&driver.protocol, connection)),
        [200, 100]
    );
    assert_eq!(driver.table.get_machine(MACHINE).answered_at, Some(driver.now()));
    assert_eq!(Vec::from_iter(driver.table.list_answering_machines()), [MACHINE]);
}

#[test]
fn an_answered_connection_carries_the_next_request_to_its_machine_and_the_newest_is_first() {
    let mut driver = Driver::new();
    let ids = [(); 2].map(|()| driver.open_request(MACHINE, None));
    let connections = ids.map(|id| driver.send_attempt(id));
    connections.iter().for_each(|connection| driver.answer_attempt(*connection, b"last"));
    assert!(driver.table.entries().is_empty() && driver.drain_actions().is_empty());
    assert_eq!(
        [MACHINE, OTHER_MACHINE].map(|endpoint| driver.table.has_idle_connection(endpoint)),
        [true, false]
    );
    assert_eq!(driver.table.get_read_limit(&driver.protocol, connections[0]), 0);

    let [other_id, id] = [OTHER_MACHINE, MACHINE].map(|endpoint| driver.open_request(endpoint, None));
    assert_eq!(driver.send_attempt(other_id).serial, 3);
    driver.table.send(&mut driver.protocol, id, Carrier::Stream);
    assert_eq!(driver.drain_actions(), [Action::Send { connection: connections[1], request: vec![0] }]);
}

#[test]
fn an_idle_connection_ends_with_an_unrequested_message_or_a_disconnect() {
    let mut driver = Driver::new();
    let [connection, other] = [MACHINE, OTHER_MACHINE].map(|endpoint| driver.open_idle_connection(endpoint));
    driver.fail_connection(connection, ConnectionFailure::Reset);
    assert!(!driver.table.has_idle_connection(MACHINE));
    driver.open_idle_connection(MACHINE);
    driver.protocol.messages.clear();
    driver.handle_input(Input::Message(other, b"unrequested"));
    assert_eq!(driver.drain_actions(), [Action::Close { connection: other }]);
    assert!(!driver.table.has_idle_connection(OTHER_MACHINE) && driver.protocol.messages.is_empty());
}

#[test]
fn a_cancelled_request_closes_its_connection_and_its_timer() {
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    let connection = driver.send_attempt(id);
    driver.table.cancel(&mut driver.protocol, id);
    assert_eq!(driver.drain_actions(), [Action::Close { connection }]);
    assert!(driver.table.entries().is_empty() && !driver.timeouts().is_open(id));
}

#[test]
fn a_timer_starts_with_the_attempt_restarts_with_its_connect_and_stops_with_its_failure() {
    let mut driver = Driver::new();
    let other = driver.open_idle_connection(OTHER_MACHINE);
    let id = driver.open_request(MACHINE, None);
    assert_eq!(driver.timeouts().find_next_expiry(), None);
    let (connection, start_time) = (driver.send_attempt(id), driver.now());
    driver.advance_clock(300);
    driver.handle_input(Input::Connected(other));
    assert_eq!(driver.timeouts().find_next_expiry(), Some(start_time + TIMEOUT));
    driver.handle_input(Input::Connected(connection));
    assert_eq!(driver.timeouts().find_next_expiry(), Some(driver.now() + TIMEOUT));
    driver.fail_connection(connection, ConnectionFailure::Reset);
    assert_eq!(driver.timeouts().find_next_expiry(), None);
}

#[test]
fn a_window_starts_after_the_lookup_of_its_machine() {
    let mut driver = Driver::new();
    driver.open_idle_connection(OTHER_MACHINE);
    let id = driver.open_request(MACHINE, None);
    driver.send_attempt(id);
    driver.handle_input(Input::Lookup { endpoint: MACHINE, is_pending: true });
    driver.advance_clock(300);
    driver.handle_input(Input::Lookup { endpoint: MACHINE, is_pending: false });
    assert_eq!(driver.timeouts().find_next_expiry(), Some(driver.now() + TIMEOUT));
}

#[test]
fn only_a_pending_connect_can_be_abandoned_and_that_stops_its_timer() {
    let abandon_connect =
        |driver: &mut Driver, id| driver.table.abandon_connect(&mut driver.protocol.timeouts, id);
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    let connection = driver.send_attempt(id);
    assert!(abandon_connect(&mut driver, id));
    assert_eq!(driver.drain_actions(), [Action::Close { connection }]);
    assert_eq!((driver.get_entry(id).is_sent(), driver.timeouts().find_next_expiry()), (true, None));

    let connection = driver.send_attempt(id);
    driver.handle_input(Input::Connected(connection));
    assert!(!abandon_connect(&mut driver, id));
    driver.answer_attempt(connection, b"last");
    let next_id = driver.open_request(MACHINE, None);
    assert_eq!(driver.send_attempt(next_id), connection);
    assert!(!abandon_connect(&mut driver, id) && !abandon_connect(&mut driver, next_id));
}

#[test]
fn a_failed_or_unanswered_attempt_is_counted_and_only_a_reset_leaves_its_machine_reachable() {
    use ConnectionFailure::*;
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    for (failure, expected) in [(Unreachable, (1, true)), (Reset, (2, false)), (Corrupt, (3, true))] {
        let connection = driver.send_attempt(id);
        driver.fail_connection(connection, failure);
        let entry = driver.get_entry(id);
        assert_eq!((entry.failed_attempt_count, entry.is_unreachable), expected);
    }
    let connection = driver.send_attempt(id);
    driver.answer_attempt(connection, UNKNOWN_TIP);
    assert_eq!(
        (driver.get_entry(id).failed_attempt_count, driver.get_entry(id).has_connection()),
        (4, false)
    );
}

#[test]
fn bytes_stop_the_clock_and_those_after_the_last_message_of_a_failed_connection_are_wasted() {
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    let connection = driver.send_attempt(id);
    driver.handle_input(Input::Bytes { connection: Some(connection), byte_count: 1000 });
    driver.handle_input(Input::Message(connection, b"first"));
    let start_time = driver.now();
    for (source, byte_count) in [(Some(connection), 200), (None, 400), (Some(connection), 30)] {
        driver.advance_clock(1);
        driver.handle_input(Input::Bytes { connection: source, byte_count });
    }
    driver.fail_connection(connection, ConnectionFailure::Reset);
    assert_eq!((driver.now(), driver.timeouts().get_wasted_byte_count(MACHINE)), (start_time, 230));
}

#[test]
fn a_new_connection_takes_two_round_trips_and_an_idle_one_takes_one_and_gives_no_sample() {
    let mut driver = Driver::new();
    for (milliseconds, expected_count) in [(600, 2), (10, 3)] {
        let id = driver.open_request(MACHINE, None);
        let connection = driver.send_attempt(id);
        driver.advance_clock(milliseconds);
        driver.answer_attempt(connection, b"last");
        assert_eq!(
            (driver.timeouts().round_trip(), driver.table.round_trip_count()),
            (Some(to_duration(300)), expected_count)
        );
    }
}

#[test]
fn a_late_answer_by_any_carrier_does_not_lower_the_round_trip_count() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 0);
    let id = driver.open_data_request(MACHINE, &[QUERY]);
    let (request, connection) = (driver.send_flight(id).remove(0), driver.send_attempt(id));
    (0..2).for_each(|_| _ = driver.open_idle_connection(OTHER_MACHINE));
    driver.receive_reply(&list_chunks(&request)[0]);
    driver.receive_reply(&DatagramReply::Unavailable { tag: request.get_tag() });
    driver.answer_attempt(connection, b"last");
    assert_eq!(driver.table.round_trip_count(), 4);
}

#[test]
fn a_message_in_tiny_segments_ends_its_connection() {
    for (byte_count, expected_read_count) in [(1, Some(66)), (32, Some(129)), (64, None), (536, None)] {
        let mut driver = Driver::new();
        let id = driver.open_request(MACHINE, None);
        let connection = driver.send_attempt(id);
        let read_count = (1..1000).find(|_| {
            driver.handle_input(Input::Bytes { connection: Some(connection), byte_count });
            driver.drain_actions() == [Action::Close { connection }]
        });
        assert_eq!(read_count, expected_read_count, "{byte_count} bytes");
        assert_eq!(driver.get_entry(id).has_connection(), read_count.is_none());
    }
}

#[test]
fn failed_connections_of_all_machines_of_a_peer_share_one_read_allowance() {
    for (failure, expected_read_counts) in
        [(ConnectionFailure::Reset, [None, Some(10), Some(5)]), (ConnectionFailure::Local, [None; 3])]
    {
        let mut driver = Driver::new();
        let read_counts = [MACHINE, OTHER_MACHINE, MACHINE].map(|endpoint| {
            let id = driver.open_request(endpoint, None);
            let connection = driver.send_attempt(id);
            let read_count = (1..=55).find(|_| {
                driver.handle_input(Input::Bytes { connection: Some(connection), byte_count: 1 });
                driver.drain_actions() == [Action::Close { connection }]
            });
            driver.fail_connection(connection, failure);
            read_count
        });
        assert_eq!(read_counts, expected_read_counts, "{failure:?}");
    }
}
