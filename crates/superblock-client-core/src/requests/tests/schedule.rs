use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;

use super::*;

/// Runs the full attempt at `id` for 3 s, and returns each transmission with its milliseconds.
fn run_full_attempt(driver: &mut Driver, id: RequestId) -> Vec<(u64, Carrier)> {
    let mut transmissions = Vec::new();
    let mut due_time = driver.now();
    for milliseconds in 0..3000 {
        let is_due = due_time <= driver.now();
        due_time = driver.send_full_attempt(id);
        let actions = driver.drain_actions();
        assert!(milliseconds == 0 || is_due || actions.is_empty(), "wrong due time at {milliseconds} ms");
        transmissions.extend(actions.iter().filter_map(|action| match action {
            Action::SendDatagram { .. } => Some((milliseconds, Carrier::Datagram)),
            Action::Send { .. } => Some((milliseconds, Carrier::Stream)),
            _ => None,
        }));
        driver.advance_clock(1);
    }
    assert_eq!(driver.find_due_time(id, Carrier::Stream), None);
    transmissions
}

#[test]
fn a_full_attempt_connects_with_its_third_flight_and_then_sends_one_each_second() {
    use Carrier::*;
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    assert_eq!(
        run_full_attempt(&mut driver, id),
        [(0, Datagram), (300, Datagram), (600, Datagram), (600, Stream), (1600, Datagram), (2600, Datagram)]
    );
    driver.advance_clock(8000);
    assert_eq!(driver.protocol.timeouts.expire_requests(), [id]);
}

#[test]
fn a_full_attempt_starts_on_an_idle_connection() {
    use Carrier::*;
    let mut driver = Driver::new();
    driver.open_idle_connection(MACHINE);
    driver.obtain_cookie(MACHINE, 10);
    let id = driver.open_claim_request(MACHINE);
    assert_eq!(
        run_full_attempt(&mut driver, id),
        [(0, Stream), (200, Datagram), (300, Datagram), (400, Datagram), (1400, Datagram), (2400, Datagram)]
    );
}

#[test]
fn a_full_attempt_connects_at_once_after_a_forged_claim() {
    let mut driver = Driver::new();
    driver.protocol.rejects_datagrams = true;
    let id = driver.open_claim_request(MACHINE);
    let reply = build_claim_reply(driver.send_flight(id)[0].get_tag());
    driver.receive_reply(&reply);
    assert_eq!(run_full_attempt(&mut driver, id)[0], (0, Carrier::Stream));
}

#[test]
fn a_reset_is_retried_after_100_ms_and_with_a_token_once_its_request_has_expired() {
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    let connection = driver.send_attempt(id);
    driver.fail_connection(connection, ConnectionFailure::Reset);
    assert_eq!(run_full_attempt(&mut driver, id)[0], (100, Carrier::Stream));

    let id = driver.open_request(MACHINE, None);
    assert_eq!(run_full_attempt(&mut driver, id), [(0, Carrier::Stream)]);
    driver.advance_clock(7000);
    assert!(driver.protocol.timeouts.expire_requests().contains(&id));
    driver.fail_connection(ConnectionId { endpoint: MACHINE, serial: 3 }, ConnectionFailure::Reset);
    assert_eq!(run_full_attempt(&mut driver, id), [(0, Carrier::Stream)]);
}

#[test]
fn a_data_flight_is_lost_a_packet_after_the_timeout_and_a_gap_in_its_reply_sooner() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 400);
    let id = driver.open_data_request(MACHINE, &[QUERY]);
    let [.., requests] = [(); 3].map(|()| driver.send_flight(id));
    let compute_packet_time = |driver: &Driver| {
        driver.timeouts().clock().compute_transfer_time(MAXIMUM_DATAGRAM_SIZE).min(to_duration(800))
    };
    let expected_time = driver.now() + to_duration(800) + compute_packet_time(&driver);
    assert_eq!(driver.find_due_time(id, Carrier::Datagram), Some(expected_time));

    driver.receive_reply(&list_chunks(&requests[0])[3]);
    let expected_time = driver.now() + to_duration(100) + 2 * compute_packet_time(&driver);
    assert_eq!(driver.find_due_time(id, Carrier::Datagram), Some(expected_time));
}

#[test]
fn a_reply_beside_a_connection_makes_the_next_flight_due_at_its_loss_time() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_data_request(MACHINE, &[QUERY]);
    let (requests, _) = (driver.send_flight(id), driver.send_attempt(id));
    // On a fast link, a gap counts as lost long before the next periodic flight.
    driver.handle_input(Input::Bytes { connection: None, byte_count: 1_000_000 });
    driver.receive_reply(&list_chunks(&requests[0])[0]);
    let expected_time = driver.table.compute_loss_time(driver.timeouts(), id);
    assert_eq!(driver.find_due_time(id, Carrier::Datagram), Some(expected_time));
}

#[test]
fn a_gap_in_the_reply_to_the_first_flight_is_lost_soon_after_the_last_chunk_of_every_part() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 400);
    let id = driver.open_data_request(MACHINE, &[QUERY, UPDATE]);
    let (requests, body) = (driver.send_flight(id), vec![1; 3 * CHUNK_LENGTH as usize]);
    for (part_index, chunk_index, expected) in [(0, 2, false), (1, 0, false), (1, 2, true)] {
        driver.receive_reply(
            &split_body(requests[part_index].get_tag(), &body, 0, u32::MAX).nth(chunk_index).unwrap(),
        );
        let delay = driver.table.compute_loss_time(driver.timeouts(), id) - driver.now();
        assert_eq!(delay == to_duration(50), expected, "{delay:?}");
    }
}

#[test]
fn the_retransmission_timeout_is_twice_the_lowest_sample_and_a_bounded_allowance_for_the_spread() {
    for (samples, expected_timeout, expected_allowance) in [
        (&[][..], 300, 0),
        (&[50], 200, 0),
        (&[150], 300, 0),
        (&[170, 150, 160], 380, 80),
        (&[150, 1149], 600, 300),
        (&[150, 1150], 300, 0),
    ] {
        let mut driver = Driver::new();
        samples.iter().for_each(|milliseconds| driver.obtain_cookie(MACHINE, *milliseconds));
        let durations = [driver.table.get_retransmission_timeout(), driver.table.get_spread_allowance()];
        assert_eq!(durations, [expected_timeout, expected_allowance].map(to_duration), "{samples:?}");
    }
}
