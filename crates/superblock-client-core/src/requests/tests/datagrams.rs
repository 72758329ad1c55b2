use superblock_wire::datagram::{Chunk, LARGE_CHUNK_LENGTH, LARGE_CHUNKS_LENGTH, MAXIMUM_BODY_LENGTH};

use super::*;

/// Returns a driver that has sent the first flight of `parts`, with that request and its datagrams.
fn request_data(parts: &[Part]) -> (Driver, RequestId, Vec<DatagramRequest>) {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_data_request(MACHINE, parts);
    let requests = driver.send_flight(id);
    (driver, id, requests)
}

/// Returns the offset and the length of each datagram of the next flight.
fn send_ranges(driver: &mut Driver, id: RequestId) -> Vec<(u32, u32)> {
    let get_range = |request| match request {
        DatagramRequest::Data { range, .. } => (range.offset, range.length),
        DatagramRequest::Query { offset, length, .. } => (offset, length),
        _ => panic!("{request:?} has no range"),
    };
    driver.send_flight(id).into_iter().map(get_range).collect()
}

/// Delivers `datagram` after an idle millisecond, and returns whether it counted as unrequested.
fn is_unrequested(driver: &mut Driver, datagram: &[u8]) -> bool {
    let earlier_duration = driver.timeouts().clock().refundable_duration();
    driver.advance_clock(1);
    driver.handle_input(Input::Datagram(datagram));
    driver.timeouts().clock().refundable_duration() > earlier_duration
}

#[track_caller]
fn assert_moved_to_noise(driver: &mut Driver, id: RequestId) {
    assert!(driver.get_entry(id).has_datagram_failure && driver.send_flight(id).is_empty());
    driver.send_attempt(id);
    assert!(driver.timeouts().find_next_expiry().is_some(), "the timer still needs datagrams");
}

#[test]
fn a_timer_runs_only_after_three_flights_which_have_one_nonce_and_distinct_tags() {
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    driver.send_attempt(id);
    let mut tags = Vec::new();
    for _ in 0..3 {
        assert_eq!(driver.timeouts().find_next_expiry(), None);
        let requests = driver.send_flight(id);
        let tag = requests[0].get_tag();
        assert_eq!(requests, [DatagramRequest::Claim { tag, nonce: NONCE, stripe: None }]);
        assert!(!tags.contains(&tag));
        tags.push(tag);
    }
    assert!(driver.timeouts().find_next_expiry().is_some());
}

#[test]
fn a_claim_reaches_the_protocol_once_even_after_its_request_has_ended() {
    let mut driver = Driver::new();
    let ids = [MACHINE, OTHER_MACHINE].map(|endpoint| driver.open_claim_request(endpoint));
    let replies = ids.map(|id| build_claim_reply(driver.send_flight(id)[0].get_tag()));
    assert!(driver.get_entry(ids[0]).is_sent() && !driver.table.has_datagram_answer());
    driver.table.cancel(&mut driver.protocol, ids[0]);
    driver.advance_clock(70);
    driver.receive_reply(&replies[0]);
    assert_eq!((driver.timeouts().round_trip(), driver.table.round_trip_count()), (Some(to_duration(70)), 1));
    assert_eq!(driver.table.get_machine(MACHINE).answered_at, Some(driver.now()));
    assert!(driver.table.has_cookie(MACHINE) && !driver.table.has_cookie(OTHER_MACHINE));
    assert!(driver.table.has_datagram_answer() && is_unrequested(&mut driver, &replies[0].encode()));
    assert!(!is_unrequested(&mut driver, &replies[1].encode()));
    assert_eq!(driver.protocol.claim_ids, ids);
}

#[test]
fn a_forged_claim_gives_no_cookie_and_does_not_hide_the_authentic_one() {
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    let reply = build_claim_reply(driver.send_flight(id)[0].get_tag());
    for is_forged in [true, false] {
        driver.protocol.rejects_datagrams = is_forged;
        driver.receive_reply(&reply);
        assert_eq!(driver.table.has_cookie(MACHINE), !is_forged);
        assert!(driver.get_entry(id).has_datagram_failure && driver.get_entry(id).uses_datagrams);
    }
}

#[test]
fn a_reply_with_another_tag_or_of_another_kind_than_its_request_is_discarded() {
    let (mut driver, data_id, requests) = request_data(&[QUERY]);
    let claim_id = driver.open_claim_request(MACHINE);
    let claim_request = driver.send_flight(claim_id).remove(0);
    driver.protocol.claim_ids.clear();
    for datagram in [
        vec![0; 50],
        build_claim_reply(Tag::default()).encode(),
        build_claim_reply(requests[0].get_tag()).encode(),
        list_chunks(&claim_request)[0].encode(),
        DatagramReply::Unavailable { tag: claim_request.get_tag() }.encode(),
    ] {
        assert!(is_unrequested(&mut driver, &datagram));
    }
    assert!(driver.protocol.claim_ids.is_empty() && !driver.get_entry(data_id).has_partial_body());
    assert!(driver.table.entries().values().all(|entry| !entry.has_datagram_failure));
}

#[test]
fn a_data_request_fetches_a_cookie_if_it_has_none_from_the_last_27_seconds() {
    let (mut driver, id, _) = request_data(&[QUERY]);
    driver.advance_clock(26_999);
    assert!(matches!(driver.send_flight(id)[..], [DatagramRequest::Query { .. }]));
    driver.advance_clock(1);
    assert!(matches!(driver.send_flight(id)[..], [DatagramRequest::Claim { .. }]));
}

#[test]
fn only_the_first_cookie_of_a_machine_makes_its_data_requests_due() {
    let mut driver = Driver::new();
    let ids = [
        driver.open_data_request(MACHINE, &[QUERY]),
        driver.open_data_request(OTHER_MACHINE, &[QUERY]),
        driver.open_claim_request(MACHINE),
    ];
    for expected in [Some(Duration::ZERO), None] {
        driver.obtain_cookie(MACHINE, 100);
        assert_eq!(ids.map(|id| driver.get_entry(id).progress_at), [expected, None, None]);
        driver.send_flight(ids[0]);
    }
}

#[test]
fn chunks_in_any_order_form_one_body_and_a_repeated_one_is_unrequested() {
    let (mut driver, id, requests) = request_data(&[QUERY, UPDATE]);
    let chunks = list_chunks(&requests[1]);
    for index in [3, 0, 2, 1] {
        assert!(driver.protocol.bodies.is_empty());
        assert_eq!(driver.get_entry(id).has_partial_body(), index != 3);
        assert_eq!([(); 2].map(|()| is_unrequested(&mut driver, &chunks[index].encode())), [false, true]);
    }
    assert_eq!(driver.protocol.bodies, [(id, UPDATE, build_body())]);
    assert_eq!(driver.table.round_trip_count(), 2);
    assert!(matches!(driver.send_flight(id)[..], [DatagramRequest::Query { .. }]));
}

#[test]
fn a_flight_asks_for_all_missing_bytes_only_at_first_and_after_a_reply() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_data_request(MACHINE, &[QUERY, UPDATE]);
    assert_eq!(send_ranges(&mut driver, id), [(0, LARGE_CHUNKS_LENGTH); 2]);
    assert_eq!(send_ranges(&mut driver, id), [(0, 0), (0, CHUNK_LENGTH)]);
    let chunks = list_chunks(&driver.send_flight(id)[0]);
    [0, 3].into_iter().for_each(|index| driver.receive_reply(&chunks[index]));
    assert_eq!(send_ranges(&mut driver, id), [(CHUNK_LENGTH, 2 * CHUNK_LENGTH), (0, MAXIMUM_BODY_LENGTH)]);
    assert_eq!(send_ranges(&mut driver, id), [(CHUNK_LENGTH, CHUNK_LENGTH), (0, CHUNK_LENGTH)]);
}

#[test]
fn any_loss_is_repaired_in_large_chunks_only_if_a_full_one_has_arrived() {
    let body = Vec::from_iter((0..5 * CHUNK_LENGTH).map(|index| (index % 251) as u8));
    for loss_bits in 0..32 {
        let (mut driver, id, requests) = request_data(&[UPDATE]);
        let tag = requests[0].get_tag();
        for (index, chunk) in split_body(tag, &body, 0, LARGE_CHUNKS_LENGTH).enumerate() {
            if loss_bits >> index & 1 == 0 {
                assert_eq!([(); 2].map(|()| is_unrequested(&mut driver, &chunk.encode())), [false, true]);
            }
        }
        for _ in 0..2 {
            if driver.protocol.bodies.is_empty() {
                let (offset, length) = send_ranges(&mut driver, id)[0];
                let is_large = length.is_multiple_of(LARGE_CHUNK_LENGTH);
                assert_eq!(is_large, loss_bits & 0b1111 != 0b1111, "loss_bits {loss_bits:b}: {length}");
                split_body(tag, &body, offset, length).for_each(|chunk| driver.receive_reply(&chunk));
            }
        }
        assert_eq!(driver.protocol.bodies, [(id, UPDATE, body.clone())], "loss_bits {loss_bits:b}");
    }
}

#[test]
fn after_a_repeat_only_a_link_that_has_passed_a_large_chunk_is_asked_for_more() {
    for (chunk_index, expected_length) in [(0, LARGE_CHUNKS_LENGTH), (2, MAXIMUM_BODY_LENGTH)] {
        let (mut driver, id, requests) = request_data(&[UPDATE]);
        let chunk = split_body(requests[0].get_tag(), &build_body(), 0, LARGE_CHUNKS_LENGTH).nth(chunk_index);
        driver.receive_reply(&chunk.unwrap());
        driver.send_flight(id);
        let id = driver.open_data_request(MACHINE, &[QUERY]);
        assert_eq!(send_ranges(&mut driver, id), [(0, expected_length)]);
    }
}

#[test]
fn only_the_first_empty_chunk_is_a_reply_and_it_discards_no_bytes() {
    let (mut driver, id, requests) = request_data(&[QUERY]);
    let chunk = Chunk { body_length: build_body().len() as u32, offset: 0, bytes: Vec::new() };
    let empty_reply = DatagramReply::Data { tag: requests[0].get_tag(), chunk }.encode();
    for (index, chunk) in list_chunks(&requests[0]).iter().enumerate() {
        assert_eq!(is_unrequested(&mut driver, &empty_reply), index > 0);
        assert!(driver.get_entry(id).has_partial_body());
        driver.receive_reply(chunk);
    }
    assert_eq!(driver.protocol.bodies, [(id, QUERY, build_body())]);
}

#[test]
fn a_chunk_that_no_node_sends_moves_its_request_to_noise() {
    let length = build_body().len() as u32;
    for (is_first, body_length, offset, byte_count) in [
        (true, length, 1, CHUNK_LENGTH),
        (true, length, 0, CHUNK_LENGTH - 1),
        (true, length, 3 * CHUNK_LENGTH, 9),
        (true, CHUNK_LENGTH, CHUNK_LENGTH, 0),
        (true, 0, 0, 0),
        (false, length, CHUNK_LENGTH, 1),
        (false, length + 1, CHUNK_LENGTH, CHUNK_LENGTH),
    ] {
        let (mut driver, id, requests) = request_data(&[QUERY]);
        if !is_first {
            driver.receive_reply(&list_chunks(&requests[0])[0]);
        }
        let chunk = Chunk { body_length, offset, bytes: vec![1; byte_count as usize] };
        driver.receive_reply(&DatagramReply::Data { tag: requests[0].get_tag(), chunk });
        assert_moved_to_noise(&mut driver, id);
        assert!(driver.protocol.bodies.is_empty());
    }
}

#[test]
fn an_invalid_body_or_a_refusal_moves_its_request_to_noise() {
    let (mut driver, id, requests) = request_data(&[QUERY, UPDATE]);
    driver.protocol.rejects_datagrams = true;
    list_chunks(&requests[0]).iter().for_each(|chunk| driver.receive_reply(chunk));
    assert_moved_to_noise(&mut driver, id);

    let (mut driver, id, requests) = request_data(&[QUERY]);
    assert!(is_unrequested(&mut driver, &DatagramReply::Unavailable { tag: requests[0].get_tag() }.encode()));
    assert_eq!(driver.table.round_trip_count(), 2);
    assert_moved_to_noise(&mut driver, id);
}

#[test]
fn a_send_error_moves_only_the_sent_requests_of_its_machine_to_noise() {
    let mut driver = Driver::new();
    let ids = [MACHINE, OTHER_MACHINE, MACHINE].map(|endpoint| driver.open_claim_request(endpoint));
    ids[..2].iter().for_each(|id| _ = driver.send_flight(*id));
    driver.handle_input(Input::DatagramError(MACHINE));
    assert_eq!(ids.map(|id| driver.get_entry(id).uses_datagrams), [false, true, true]);
    assert!(driver.get_entry(ids[0]).has_datagram_failure);
    let due_times = [Carrier::Stream, Carrier::Datagram].map(|carrier| driver.find_due_time(ids[0], carrier));
    assert_eq!(due_times, [Some(Duration::ZERO), Some(driver.now() + Duration::from_secs(1))]);
    driver.send_attempt(ids[0]);
    assert!(driver.timeouts().find_next_expiry().is_some(), "the timer still needs datagrams");

    let (mut driver, id, _) = request_data(&[QUERY]);
    driver.handle_input(Input::DatagramError(MACHINE));
    assert_moved_to_noise(&mut driver, id);
}

#[test]
fn a_relay_request_is_sent_only_once() {
    for first_carrier in [Carrier::Datagram, Carrier::Stream] {
        let mut driver = Driver::new();
        driver.obtain_cookie(MACHINE, 100);
        let id = driver
            .open_data_request(MACHINE, &[Part::Relay(RelayRequest { nonce: NONCE, peers: Vec::new() })]);
        let are_sent = [first_carrier, Carrier::Datagram, Carrier::Stream].map(|carrier| {
            driver.table.send(&mut driver.protocol, id, carrier);
            !driver.drain_actions().is_empty()
        });
        assert_eq!(are_sent, [true, false, false], "{first_carrier:?}");
    }
}

#[test]
fn each_lost_datagram_is_reported_once_and_only_to_its_machine() {
    let mut driver = Driver::new();
    let [id, other_id] = [MACHINE, OTHER_MACHINE].map(|endpoint| driver.open_claim_request(endpoint));
    let reports = [(0, id), (1000, other_id), (0, id), (10, id)].map(|(milliseconds, id)| {
        driver.advance_clock(milliseconds);
        driver.table.send(&mut driver.protocol, id, Carrier::Datagram);
        let [Action::SendDatagram { datagram, .. }] = &driver.drain_actions()[..] else {
            panic!("expected one datagram")
        };
        DatagramRequest::decode_with_flags(datagram).unwrap().1.follows_loss
    });
    assert_eq!(reports, [false, false, true, false]);
}
