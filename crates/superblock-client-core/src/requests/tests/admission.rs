//! What the table records about hellos, tickets and losses. All times are in milliseconds.

use superblock_wire::{
    EntryStatus, KeyPair, MARKED_DETAILS_REQUEST, StreamHello, Ticket,
    datagram::set_overload_mark,
    decode, encode,
    message::{MAXIMUM_BATCH_LENGTH, encode_batch},
};

use super::{super::admission::insert_stream_hello, *};

fn build_ticket(byte: u8, wait_ms: u32) -> Ticket {
    Ticket { cookie: decode(&[byte; 8]).unwrap(), wait_ms }
}

/// Returns a driver whose table starts at `start_time`, with a list of one node.
fn create_driver(budget: &TrafficBudget, start_time: u64) -> Driver {
    let key = KeyPair::from_private_key([1; 32]).public_key();
    let node = Candidate { key, signing_key: None, replica_count: 2, is_remembered: false };
    let table =
        RequestTable::new([1; 32], [&node], budget.clone_at(to_duration(start_time)), Allowance::Sync);
    Driver { table, protocol: RecordingProtocol::default(), ..Driver::new() }
}

impl Driver {
    fn greet_machine(&mut self, ticket: Ticket) {
        let hello = PlainRequest::Hello { wait_limit: None, witnesses: Default::default() };
        let id = self.table.insert_plain(&mut self.protocol.timeouts, MACHINE, hello, true);
        let (tag, status) =
            (self.send_flight(id)[0].get_tag(), EntryStatus { ticket, is_busy: true, ..Default::default() });
        self.receive_reply(&DatagramReply::Hello { tag, status });
        assert!(!self.timeouts().is_open(id));
    }

    fn open_gated_request(&mut self) -> RequestId {
        let id = self.open_data_request(MACHINE, &[QUERY]);
        self.table.entries.get_mut(&id).unwrap().needs_admission = true;
        id
    }
}

#[test]
fn the_last_claim_of_a_machine_says_whether_it_is_busy() {
    let mut driver = Driver::new();
    let id = driver.open_claim_request(MACHINE);
    for has_mark in [true, false] {
        let mut datagram = build_claim_reply(driver.send_flight(id)[0].get_tag()).encode();
        if has_mark {
            set_overload_mark(&mut datagram);
        }
        driver.handle_input(Input::Datagram(&datagram));
        assert_eq!(
            [MACHINE, OTHER_MACHINE].map(|endpoint| driver.table.get_machine(endpoint).is_busy),
            [has_mark, false]
        );
    }
}

#[test]
fn a_claim_neither_waits_for_a_ticket_nor_replaces_it() {
    let mut driver = Driver::new();
    driver.greet_machine(build_ticket(7, 2000));
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_gated_request();
    driver.advance_clock(1899);
    assert_eq!(driver.send_flight(id), []);
    driver.advance_clock(1);
    assert_eq!(driver.send_flight(id)[0].get_cookie(), Some(build_ticket(7, 0).cookie));
}

#[test]
fn a_wait_stops_the_timer_and_repeated_waits_double() {
    let mut driver = Driver::new();
    driver.obtain_cookie(MACHINE, 100);
    let id = driver.open_gated_request();
    for expected_wait in [1, 100, 200, 400] {
        let [.., requests] = [(); 3].map(|()| driver.send_flight(id));
        let connection = driver.send_attempt(id);
        assert!(driver.timeouts().find_next_expiry().is_some());
        driver.receive_reply(&DatagramReply::Wait { tag: requests[0].get_tag(), ticket: build_ticket(7, 1) });
        assert_eq!(driver.drain_actions(), [Action::Close { connection }]);
        assert_eq!(driver.timeouts().find_next_expiry(), None);
        let due_time = driver.timeouts().clock().elapsed() + to_duration(expected_wait);
        assert_eq!(driver.table.get_due_time(driver.timeouts(), id), Some(due_time));
        driver.advance_clock(expected_wait);
    }
}

#[test]
fn a_later_call_inherits_a_ticket_only_until_it_is_used() {
    let (tickets, ticket) = (Tickets::default(), build_ticket(7, 5000));
    create_driver(&TrafficBudget::new(tickets.clone()), 1000).greet_machine(ticket);

    let budget = TrafficBudget::new(tickets.clone());
    let mut driver = create_driver(&budget, 5500);
    let id = driver.open_gated_request();
    assert_eq!(driver.table.get_due_time(driver.timeouts(), id), Some(to_duration(500)));
    assert!(!driver.table.has_cookie(OTHER_MACHINE));
    assert!(driver.table.get_machine(MACHINE).accepts_bundles);
    driver.advance_clock(500);
    let chunks = list_chunks(&driver.send_flight(id)[0]);
    driver.receive_reply(&chunks[0]);

    assert_eq!(create_driver(&budget, 7000).table.get_machine(MACHINE).get_cookie(), Some(ticket.cookie));
    assert!(!create_driver(&TrafficBudget::new(tickets), 7000).table.has_cookie(MACHINE));
}

#[test]
fn an_inherited_cookie_that_its_machine_rejects_is_replaced() {
    let budget = TrafficBudget::default();
    create_driver(&budget, 0).greet_machine(build_ticket(7, 0));
    let mut driver = create_driver(&budget, 1000);
    let id = driver.open_gated_request();
    let tag = driver.send_flight(id)[0].get_tag();
    driver.receive_reply(&DatagramReply::Unavailable { tag });
    assert!(matches!(driver.send_flight(id)[..], [DatagramRequest::Claim { .. }]));
    assert!(!create_driver(&budget, 28_000).table.has_cookie(MACHINE));
}

#[test]
fn a_hello_precedes_the_requests_of_a_batch_that_has_room_and_asks_for_no_known_tips() {
    let (hello, claim) = (StreamHello::default(), encode(&Request::Claim));
    let insert_hello = |mut requests| insert_stream_hello(&encode_batch(None, &mut requests), hello);
    let expected = encode_batch(None, &mut vec![encode(&hello.to_request()), claim.clone()]);
    assert_eq!(insert_hello(vec![claim.clone()]), Some(expected));
    for requests in
        [vec![claim; MAXIMUM_BATCH_LENGTH], vec![vec![0; 2020]], vec![MARKED_DETAILS_REQUEST.to_vec()]]
    {
        assert_eq!(insert_hello(requests), None);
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

#[test]
fn only_a_hello_reply_with_a_cookie_makes_a_data_request_due() {
    for (cookie_byte, expected_is_due) in [(0, false), (7, true)] {
        let mut driver = Driver::new();
        let form = DatagramForm { nonce: None, data: Some((ShortHash::default(), vec![QUERY])) };
        let id = driver.open_request(MACHINE, Some(form));
        let [DatagramRequest::Hello { tag, .. }] = driver.send_flight(id)[..] else {
            panic!("expected one hello for the cookie");
        };
        driver.advance_clock(10);
        let status = EntryStatus { ticket: build_ticket(cookie_byte, 0), ..Default::default() };
        driver.receive_reply(&DatagramReply::Hello { tag, status });
        let is_due = driver.find_due_time(id, Carrier::Datagram).unwrap() <= driver.now();
        assert_eq!(is_due, expected_is_due, "cookie_byte is {cookie_byte}");
    }
}

#[test]
fn only_first_requests_to_a_machine_that_has_sent_a_hello_reply_share_a_packet() {
    let count_requests = |driver: &mut Driver, id| {
        driver.table.send(&mut driver.protocol, id, Carrier::Datagram);
        Vec::from_iter(driver.drain_actions().iter().map(|action| match action {
            Action::SendDatagram { datagram, .. } => {
                superblock_wire::datagram::split_bundle(datagram).count()
            }
            _ => panic!("{action:?} is no datagram"),
        }))
    };
    let mut driver = Driver::new();
    driver.greet_machine(build_ticket(1, 0));
    driver.obtain_cookie(OTHER_MACHINE, 100);
    let [id, other_id] =
        [MACHINE, OTHER_MACHINE].map(|endpoint| driver.open_data_request(endpoint, &[QUERY; 6]));
    assert_eq!(count_requests(&mut driver, id), [4, 2]);
    assert_eq!(count_requests(&mut driver, id), [1; 6]);
    assert_eq!(count_requests(&mut driver, other_id), [1; 6]);
}
