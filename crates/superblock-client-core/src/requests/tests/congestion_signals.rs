//! What the table records about overload and loss. All times are in milliseconds.

use superblock_wire::datagram::set_overload_mark;

use super::*;

/// Completes a request on a new connection to `endpoint`.
fn run_handshake(driver: &mut Driver, endpoint: Endpoint, connect_duration: u64, answer_duration: u64) {
    let id = driver.open_request(endpoint, None);
    let connection = driver.send_attempt(id);
    driver.advance_clock(connect_duration);
    driver.handle_input(Input::Connected(connection));
    driver.advance_clock(answer_duration);
    driver.answer_attempt(connection, b"last");
    driver.fail_connection(connection, ConnectionFailure::Reset);
}

#[test]
fn the_last_claim_of_a_machine_gives_its_overload_mark() {
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    assert!(!driver.table.has_datagram_answer());
    for has_mark in [true, false] {
        let mut datagram = build_claim_reply(driver.send_flight(id)[0].get_tag()).encode();
        assert_eq!(Vec::from_iter(driver.table.list_unanswered_machines()), [MACHINE]);
        if has_mark {
            set_overload_mark(&mut datagram);
        }
        driver.handle_input(Input::Datagram(&datagram));
        let states = [MACHINE, OTHER_MACHINE].map(|endpoint| {
            (driver.table.get_overload_mark(endpoint), driver.table.has_spare_capacity(endpoint))
        });
        assert_eq!(states, [(Some(has_mark), !has_mark), (None, false)]);
        assert!(driver.table.has_datagram_answer());
        assert_eq!(Vec::from_iter(driver.table.list_answering_machines()), [MACHINE]);
    }
}

#[test]
fn a_handshake_is_prompt_within_two_round_trips_and_150_ms() {
    for (answer_duration, is_prompt) in [(250, true), (251, false)] {
        let mut driver = Driver::new();
        driver.obtain_cookie(OTHER_MACHINE, 100);
        run_handshake(&mut driver, MACHINE, 100, answer_duration);
        assert_eq!(
            [driver.table.has_prompt_handshake(), driver.table.has_spare_capacity(MACHINE)],
            [is_prompt; 2]
        );
        assert_eq!(driver.table.slow_handshake_count(), usize::from(!is_prompt));
    }
}

#[test]
fn connects_have_losses_if_the_last_one_of_most_machines_took_280_ms_longer_than_its_answer() {
    let mut driver = Driver::new();
    for (replica, connect_duration, expected) in
        [(0, 379, false), (0, 380, true), (1, 100, false), (2, 100, false), (1, 1000, true)]
    {
        run_handshake(&mut driver, Endpoint { peer: 0, replica }, connect_duration, 100);
        assert_eq!(driver.table.has_connect_losses(), expected, "replica {replica}, {connect_duration} ms");
    }
}

#[test]
fn only_new_chunks_that_answer_no_relay_request_are_counted() {
    let relay = Part::Relay(RelayRequest { nonce: NONCE, peers: vec![Default::default()] });
    for (part, expected_count) in [(QUERY, 2), (relay, 0)] {
        let mut driver = Driver::new();
        driver.obtain_cookie(MACHINE, 100);
        let id = driver.open_data_request(MACHINE, &[part]);
        let chunks = list_chunks(&driver.send_flight(id)[0]);
        [0, 1, 1].into_iter().for_each(|index| driver.receive_reply(&chunks[index]));
        assert_eq!(driver.table.round_chunk_count(), expected_count);
        assert_eq!(driver.table.list_unanswered_machines().count(), 0);
    }
}

#[test]
fn an_answered_datagram_is_not_reported_as_lost() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_data_request(MACHINE, &[QUERY]);
    let chunks = list_chunks(&driver.send_flight(id)[0]);
    driver.receive_reply(&chunks[0]);
    driver.advance_clock(2000);
    driver.table.send(&mut driver.protocol, id, Carrier::Datagram);
    let [Action::SendDatagram { datagram, .. }] = &driver.drain_actions()[..] else {
        panic!("expected one datagram")
    };
    assert!(!DatagramRequest::decode_with_flags(datagram).unwrap().1.follows_loss);
}

#[test]
fn a_local_failure_is_not_counted_as_remote() {
    let mut driver = Driver::new();
    let id = driver.open_request(MACHINE, None);
    for (failure, expected_count) in [(ConnectionFailure::Local, 0), (ConnectionFailure::Reset, 1)] {
        let connection = driver.send_attempt(id);
        driver.fail_connection(connection, failure);
        assert_eq!(driver.get_entry(id).remote_failure_count, expected_count);
    }
}
