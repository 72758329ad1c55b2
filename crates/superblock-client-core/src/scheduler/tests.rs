//! The five rules and the search for an entry, against machines whose replies each test writes.

use superblock_verifier::{Candidate, TimeLimit};
use superblock_wire::{
    EntryStatus, KeyPair, Request, Response, StreamHello, Ticket,
    datagram::{DatagramReply, DatagramRequest, LoadReport, append_load_reports, get_witness_id},
    decode, encode,
    message::encode_batch,
};

use super::*;
use crate::{
    Action, Allowance, Input, Tickets, TrafficBudget,
    entries::{Admission, EntrySearch},
    requests::DatagramForm,
    sync::CandidateList,
};

const DEADLINE: Duration = Duration::from_secs(45);
const UNIX_TIME: u64 = 1_800_000_000;

#[derive(Default)]
struct OneResponseProtocol(Timeouts);

impl Protocol for OneResponseProtocol {
    fn timeouts_mut(&mut self) -> &mut Timeouts {
        &mut self.0
    }

    fn start_attempt(&mut self, _: RequestId, _: bool) -> Vec<Vec<u8>> {
        vec![encode_batch(None, &mut vec![encode(&Request::Claim)])]
    }

    fn get_read_limit(&self, id: RequestId) -> usize {
        100 * usize::from(self.0.is_open(id))
    }

    fn accept_message(&mut self, id: RequestId, _: &[u8]) {
        self.0.record_answer(id);
    }
}

struct Client {
    table: RequestTable,
    protocol: OneResponseProtocol,
}

impl Requester for Client {
    type Protocol = OneResponseProtocol;

    fn split_mut(&mut self) -> (&mut RequestTable, &mut Self::Protocol) {
        (&mut self.table, &mut self.protocol)
    }
}

impl Client {
    fn open_request(&mut self, peer: usize, uses_datagrams: bool) -> RequestId {
        let (endpoint, window) = (Endpoint { peer, replica: 0 }, Duration::from_secs(4));
        let limit = TimeLimit { window, attempt_duration: window };
        let id = self.protocol.0.open_request(endpoint, limit, uses_datagrams);
        let form = uses_datagrams.then_some(DatagramForm { nonce: Some([1; 16]), data: None });
        self.table.insert(&self.protocol.0, id, endpoint, form).needs_admission = !uses_datagrams;
        id
    }
}

struct Driver {
    client: Client,
    scheduler: Scheduler,
    search: EntrySearch,
    now: Duration,
    /// Each action with its time in milliseconds.
    actions: Vec<(u128, Action)>,
}

impl Driver {
    fn new(budget: TrafficBudget) -> Self {
        let create_candidate = |index| {
            let key_pair = KeyPair::from_private_key([index; 32]);
            let (key, signing_key) = (key_pair.public_key(), Some(key_pair.signing_key()));
            Candidate { key, signing_key, replica_count: 1, is_remembered: false }
        };
        let list = CandidateList::from(Vec::from_iter((0..24).map(create_candidate)));
        let table = RequestTable::new([1; 32], &list.peers, budget, Allowance::Queries);
        let profile = LinkProfile { has_used_datagrams: true, ..LinkProfile::default() };
        Self {
            client: Client { table, protocol: OneResponseProtocol::default() },
            scheduler: Scheduler::new(profile, [2; 32]),
            search: EntrySearch::new(&list, true, Some(UNIX_TIME), &mut StdRng::from_seed([3; 32])),
            now: Duration::ZERO,
            actions: Vec::new(),
        }
    }

    fn handle_input(&mut self, input: Input<'_>) {
        self.client.table.handle_input(&mut self.client.protocol, self.now, &input);
        self.client.protocol.0.expire_requests();
    }

    /// Runs `serve_needs` now, and whenever the scheduler asks for a step within `milliseconds`.
    fn run_steps(&mut self, milliseconds: u64, mut serve_needs: impl FnMut(&mut Self)) {
        let end_time = self.now + Duration::from_millis(milliseconds);
        loop {
            serve_needs(self);
            let wake_time = self.scheduler.finish_step(&mut self.client);
            let actions = std::iter::from_fn(|| self.client.table.poll_action());
            self.actions.extend(actions.map(|action| (self.now.as_millis(), action)));
            assert!(
                wake_time > self.client.protocol.0.clock().now(),
                "the scheduler spins at {:?}",
                self.now
            );
            while self.client.protocol.0.clock().now() < wake_time && self.now < end_time {
                self.client.protocol.0.clock_mut().set_timer(wake_time);
                self.now = self.client.protocol.0.clock().wake_time().min(end_time);
                self.handle_input(Input::Timeout);
            }
            if self.now == end_time {
                return;
            }
        }
    }

    fn serve_each(&mut self, milliseconds: u64, ids: &[RequestId], priority: Priority) {
        self.run_steps(milliseconds, |driver| {
            for id in ids {
                driver.scheduler.serve_requests(&mut driver.client, Need::new(&[*id], priority));
            }
        });
    }

    fn seek_entry(&mut self, milliseconds: u64) -> Admission {
        let mut admission = Admission::Pending;
        self.run_steps(milliseconds, |driver| {
            admission = driver.search.seek_entry(&mut driver.client, &mut driver.scheduler, DEADLINE);
        });
        admission
    }

    fn list_datagrams(&self) -> Vec<(u128, Endpoint, DatagramRequest)> {
        let datagrams = self.actions.iter().filter_map(|(time, action)| match action {
            Action::SendDatagram { endpoint, datagram } => {
                Some((*time, *endpoint, DatagramRequest::decode(datagram).unwrap()))
            }
            _ => None,
        });
        datagrams.collect()
    }

    fn list_datagram_times(&self) -> Vec<u128> {
        self.list_datagrams().into_iter().map(|(time, ..)| time).collect()
    }

    fn list_connect_times(&self) -> Vec<u128> {
        let connects = self.actions.iter().filter(|(_, action)| matches!(action, Action::Connect { .. }));
        connects.map(|(time, _)| *time).collect()
    }

    /// Answers the last hello with a wait of `wait_ms`, and returns its machine.
    fn answer_hello(&mut self, wait_ms: u32) -> Endpoint {
        self.answer_hello_with_reports(wait_ms, |_, _| None)
    }

    /// Like [`Self::answer_hello`]. `create_report` gets the index and the keys of each witness.
    fn answer_hello_with_reports(
        &mut self,
        wait_ms: u32,
        create_report: impl Fn(usize, &KeyPair) -> Option<LoadReport>,
    ) -> Endpoint {
        let Some((_, endpoint, DatagramRequest::Hello { tag, nonce, .. })) = self.list_datagrams().pop()
        else {
            panic!("{:?} does not end with a hello", self.actions)
        };
        let (reply, mut indexes) =
            (DatagramReply::Hello { tag, status: build_status(wait_ms) }.encode(), 0..);
        let reply = append_load_reports(reply, &nonce, |id| {
            let mut key_pairs = (0..24).map(|index| KeyPair::from_private_key([index; 32]));
            create_report(indexes.next()?, &key_pairs.find(|keys| get_witness_id(&keys.public_key()) == *id)?)
        });
        self.handle_input(Input::Datagram(&reply));
        endpoint
    }
}

fn sign_report(key_pair: &KeyPair, wait_seconds: u64) -> Option<LoadReport> {
    Some(LoadReport::sign(key_pair, UNIX_TIME, Duration::from_secs(wait_seconds)))
}

fn build_status(wait_ms: u32) -> EntryStatus {
    let ticket = Ticket { cookie: decode(&[7; 8]).unwrap(), wait_ms };
    EntryStatus { ticket, is_busy: wait_ms > 0, is_ready: true, ..EntryStatus::default() }
}

#[test]
fn a_repeat_follows_a_doubling_timeout_and_the_third_loss_adds_a_connection() {
    let mut driver = Driver::new(TrafficBudget::default());
    let id = driver.client.open_request(0, true);
    driver.serve_each(3200, &[id], Priority::Normal);
    let [0, 300, third, fourth, ..] = driver.list_datagram_times()[..] else {
        panic!("{:?}", driver.actions)
    };
    assert!(
        (450..750).contains(&(third - 300)) && (900..1500).contains(&(fourth - third)),
        "{third}, {fourth}"
    );
    assert_eq!(driver.list_connect_times(), [fourth + 600]);
}

#[test]
fn a_timed_request_gets_a_full_attempt_although_the_bucket_is_empty() {
    let budget = TrafficBudget::default();
    budget.bucket.remove_tokens(Duration::ZERO, 100);
    let mut driver = Driver::new(budget);
    let id = driver.client.open_request(0, true);
    driver.serve_each(20_000, &[id], Priority::Timed);
    assert_eq!(driver.list_datagram_times()[..5], [0, 300, 600, 1600, 2600]);
    assert_eq!(driver.list_connect_times(), [600]);
    assert!(driver.client.protocol.0.has_expired(id));
}

#[test]
fn all_needs_of_a_call_share_one_bucket() {
    let budget = TrafficBudget::default();
    let mut driver = Driver::new(budget.clone());
    let ids = Vec::from_iter((0..20).map(|peer| driver.client.open_request(peer, true)));
    driver.serve_each(2900, &ids, Priority::Normal);
    assert_eq!(driver.list_datagrams().len(), ids.len() + bucket::CAPACITY as usize);

    let mut driver = Driver::new(budget.clone_at(driver.now));
    let id = driver.client.open_request(0, true);
    driver.serve_each(1000, &[id], Priority::Fallback);
    assert_eq!(driver.list_datagram_times(), [400]);
}

#[test]
fn an_answer_refills_the_bucket() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(100);
    driver.client.table.budget().bucket.remove_tokens(driver.now, bucket::CAPACITY);
    let (count, id) = (driver.list_datagrams().len(), driver.client.open_request(0, true));
    driver.serve_each(0, &[id], Priority::Fallback);
    assert_eq!(driver.list_datagrams().len(), count);
    driver.answer_hello(0);
    driver.serve_each(0, &[id], Priority::Fallback);
    assert_eq!(driver.list_datagrams().len(), count + 1);
}

#[test]
fn silence_moves_the_hello_to_other_machines_and_costs_few_packets() {
    let mut driver = Driver::new(TrafficBudget::default());
    assert_eq!(driver.seek_entry(45_000), Admission::Pending);
    let datagrams = driver.list_datagrams();
    let machines = std::collections::BTreeSet::from_iter(datagrams.iter().map(|(_, endpoint, _)| *endpoint));
    let times = driver.list_datagram_times();
    assert_eq!(times[..2], [0, 600]);
    for (time, expected) in times[2..].iter().zip([1800, 3600, 8400, 17_700, 33_000]) {
        assert!(time.abs_diff(expected) <= expected / 4, "{times:?}");
    }
    assert_eq!(machines.len(), datagrams.len());
    assert!(datagrams.len() <= 8 && driver.list_connect_times().len() <= 2, "{:?}", driver.actions);
}

#[test]
fn the_answer_to_a_hedge_cancels_its_connect() {
    let mut driver = Driver::new(TrafficBudget::default());
    while driver.list_datagrams().len() < 4 {
        driver.seek_entry(100);
    }
    driver.answer_hello(900_000);
    driver.seek_entry(700);
    assert_eq!(driver.list_connect_times(), []);
}

#[test]
fn an_unserved_call_gains_its_tokens_at_doubling_intervals() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(0);
    driver.answer_hello(0);
    driver.seek_entry(0);
    driver.client.table.budget().bucket.remove_tokens(driver.now, bucket::CAPACITY);
    let ids = Vec::from_iter((0..20).map(|peer| driver.client.open_request(peer, true)));
    driver.serve_each(20_000, &ids, Priority::Fallback);
    assert_eq!(driver.list_datagram_times(), [0, 3000, 9000]);
}

#[test]
fn silent_machines_count_among_those_that_are_asked_for_a_shorter_wait() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(700);
    driver.answer_hello(20_000);
    driver.seek_entry(19_000);
    assert_eq!(driver.actions.len(), 3);
}

#[test]
fn load_reports_replace_all_further_hellos() {
    for (wait_ms, is_refused) in [(20_000, false), (50_000, true)] {
        let mut driver = Driver::new(TrafficBudget::default());
        driver.seek_entry(100);
        driver.answer_hello_with_reports(wait_ms, |_, keys| sign_report(keys, u64::from(wait_ms) / 1000));
        let due_time = Duration::from_millis(u64::from(wait_ms) + 100);
        let expected =
            if is_refused { Admission::Overloaded { due_time } } else { Admission::Queued { due_time } };
        assert_eq!((driver.seek_entry(0), driver.actions.len()), (expected, 1));
    }
}

/// Lets `entry` defer its due ticket by `wait_ms`. Returns the state 2 s later, and whether each new hello has a limit.
fn defer_ticket(driver: &mut Driver, entry: Endpoint, wait_ms: u32) -> (Admission, Vec<bool>) {
    let ticket = build_status(wait_ms).ticket;
    driver.client.table.record_ticket(&mut driver.client.protocol.0, entry, ticket);
    driver.actions.clear();
    let admission = driver.seek_entry(2000);
    let has_limit =
        |(_, _, request)| matches!(request, DatagramRequest::Hello { wait_limit_ms: Some(_), .. });
    (admission, driver.list_datagrams().into_iter().map(has_limit).collect())
}

#[test]
fn a_further_wait_that_the_witnesses_have_confirmed_costs_at_most_one_hello_with_a_limit() {
    let due_time = |wait_ms: u64| Duration::from_millis(30_100 + wait_ms);
    for (report_seconds, wait_ms, expected) in [
        (30, 5000, (Admission::Queued { due_time: due_time(5000) }, vec![])),
        (30, 10_000, (Admission::Queued { due_time: due_time(10_000) }, vec![true])),
        (30, 20_000, (Admission::Overloaded { due_time: due_time(20_000) }, vec![true])),
        (30, 70_000, (Admission::Pending, vec![false, false])),
        (8, 5000, (Admission::Queued { due_time: due_time(5000) }, vec![true])),
    ] {
        let mut driver = Driver::new(TrafficBudget::default());
        driver.seek_entry(100);
        let entry = driver.answer_hello_with_reports(30_000, |index, keys| {
            sign_report(keys, report_seconds).filter(|_| index < 2)
        });
        driver.seek_entry(30_000);
        assert_eq!(defer_ticket(&mut driver, entry, wait_ms), expected, "{report_seconds} s, {wait_ms} ms");
    }
}

#[test]
fn silence_and_short_reports_do_not_let_a_further_wait_cause_a_refusal() {
    for report_seconds in [None, Some(12)] {
        let mut driver = Driver::new(TrafficBudget::default());
        driver.seek_entry(100);
        let entry = driver.answer_hello_with_reports(38_000, |index, keys| {
            sign_report(keys, report_seconds?).filter(|_| index < 2)
        });
        driver.seek_entry(38_000);
        let (admission, limits) = defer_ticket(&mut driver, entry, 5900);
        assert_eq!((admission, limits[0]), (Admission::Pending, false), "{report_seconds:?}");
    }
}

#[test]
fn a_retry_keeps_the_confirmation_only_for_a_further_wait() {
    let tickets = Tickets::default();
    let mut driver = Driver::new(TrafficBudget::new(tickets.clone()));
    driver.seek_entry(100);
    let entry = driver.answer_hello_with_reports(50_000, |_, keys| sign_report(keys, 50));
    let Admission::Overloaded { due_time } = driver.seek_entry(0) else { panic!("{:?}", driver.actions) };

    let mut driver = Driver::new(TrafficBudget::new(tickets.clone()).clone_at(due_time / 2));
    assert_eq!((driver.seek_entry(0), driver.actions.len()), (Admission::Pending, 1));
    let mut driver = Driver::new(TrafficBudget::new(tickets).clone_at(due_time));
    assert_eq!(driver.seek_entry(0), Admission::Admitted(entry));
    let due_time = Duration::from_secs(5);
    assert_eq!(defer_ticket(&mut driver, entry, 5000), (Admission::Queued { due_time }, vec![]));
}

#[test]
fn a_witness_is_asked_unless_its_report_is_authentic_current_and_long() {
    let wait = Duration::from_secs(60);
    type CreateReport<'a> = &'a dyn Fn(&KeyPair) -> Option<LoadReport>;
    let create_reports: [CreateReport<'_>; 5] = [
        &|_| None,
        // A report confirms three times its wait and `REPORT_LAG` more, so one of 4 s would confirm 20 s.
        &|keys| sign_report(keys, 3),
        &|keys| Some(LoadReport::sign(keys, UNIX_TIME - 16, wait)),
        &|keys| Some(LoadReport::sign(keys, UNIX_TIME + 16, wait)),
        &|keys| {
            let mut report = sign_report(&KeyPair::from_private_key([99; 32]), 60)?;
            report.witness = get_witness_id(&keys.public_key());
            Some(report)
        },
    ];
    for (create_report, wait_ms) in
        create_reports.iter().flat_map(|create| [(create, 20_000), (create, 60_000)])
    {
        for honest_index in 0..2 {
            let (mut driver, honest_id) = (Driver::new(TrafficBudget::default()), std::cell::Cell::new(None));
            driver.seek_entry(100);
            driver.answer_hello_with_reports(wait_ms, |index, keys| {
                if index != honest_index {
                    return sign_report(keys, 60);
                }
                honest_id.set(Some(get_witness_id(&keys.public_key())));
                create_report(keys)
            });
            assert_eq!(driver.seek_entry(0), Admission::Pending);
            let entry = driver.answer_hello(0);
            assert_eq!(Some(driver.client.table.get_witness_id(entry.peer)), honest_id.get());
        }
    }
}

#[test]
fn after_a_long_wait_an_unanswered_request_is_repeated_rarely() {
    for (wait_ms, expected_counts) in [(400, 6..20), (20_000, 3..6)] {
        let mut driver = Driver::new(TrafficBudget::default());
        driver.seek_entry(100);
        let entry = driver.answer_hello(wait_ms);
        assert_eq!(driver.seek_entry(u64::from(wait_ms) + 1), Admission::Admitted(entry));
        driver.actions.clear();
        let ids = Vec::from_iter((0..2).map(|peer| driver.client.open_request(peer, true)));
        driver.serve_each(9000, &ids, Priority::Normal);
        let count = driver.list_datagram_times().len();
        assert!(expected_counts.contains(&count), "{count} datagrams after a wait of {wait_ms} ms");
    }
}

#[test]
fn a_long_wait_costs_two_hellos_with_a_limit_and_then_nothing() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(100);
    let entry = driver.answer_hello(20_000);
    assert_eq!(driver.seek_entry(19_900), Admission::Queued { due_time: Duration::from_millis(20_100) });
    assert_eq!(driver.list_datagram_times(), [0, 100, 300]);
    assert_eq!(driver.actions.len(), 3);
    for (.., request) in &driver.list_datagrams()[1..] {
        assert!(
            matches!(request, DatagramRequest::Hello { wait_limit_ms: Some(..=10_000), .. }),
            "{request:?}"
        );
    }
    assert_eq!(driver.seek_entry(101), Admission::Admitted(entry));
}

#[test]
fn a_short_wait_costs_no_further_hello() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(100);
    let entry = driver.answer_hello(400);
    assert_eq!((driver.seek_entry(401), driver.actions.len()), (Admission::Admitted(entry), 1));
}

#[test]
fn a_rejected_entry_leaves_the_call_its_ticket() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(100);
    driver.answer_hello(20_000);
    driver.seek_entry(100);
    let lure = driver.answer_hello(0);
    assert_eq!(driver.seek_entry(0), Admission::Admitted(lure));
    driver.search.reject_entry(lure);
    assert_eq!(driver.seek_entry(5000), Admission::Queued { due_time: Duration::from_millis(20_100) });
    assert_eq!(driver.actions.len(), 3);
}

#[test]
fn one_ticket_and_silence_are_no_overload() {
    let mut driver = Driver::new(TrafficBudget::default());
    driver.seek_entry(100);
    driver.answer_hello(900_000);
    assert_eq!(driver.seek_entry(30_000), Admission::Pending);
}

#[test]
fn the_retry_of_an_overloaded_call_keeps_its_ticket() {
    let tickets = Tickets::default();
    let mut driver = Driver::new(TrafficBudget::new(tickets.clone()));
    driver.seek_entry(100);
    let (entry, due_time) = (driver.answer_hello(60_000), Duration::from_millis(60_100));
    for _ in 0..3 {
        assert_eq!(driver.seek_entry(100), Admission::Pending);
        driver.answer_hello(900_000);
    }
    assert_eq!(driver.seek_entry(0), Admission::Overloaded { due_time });

    let mut driver = Driver::new(TrafficBudget::new(tickets).clone_at(due_time));
    assert_eq!((driver.seek_entry(0), driver.actions.len()), (Admission::Admitted(entry), 0));
}

#[test]
fn a_wait_on_a_connection_stops_the_timer_and_the_next_connection_has_the_ticket() {
    let mut driver = Driver::new(TrafficBudget::default());
    let (id, status) = (driver.client.open_request(0, false), build_status(30_000));
    let find_message = |driver: &Driver| match driver.actions.last() {
        Some((_, Action::Send { connection, request })) => {
            (*connection, StreamHello::find_in_request(&decode(request).unwrap()).unwrap().cookie)
        }
        action => panic!("the last action is {action:?}, expected a message"),
    };
    driver.serve_each(200, &[id], Priority::Timed);
    let (connection, None) = find_message(&driver) else { panic!("the first hello has a cookie") };
    driver.handle_input(Input::Message(connection, &encode(&Response::Wait(status))));
    driver.serve_each(30_100, &[id], Priority::Timed);
    assert_eq!(driver.list_connect_times(), [0, 30_200]);
    assert!(!driver.client.protocol.0.has_expired(id));
    let (connection, cookie) = find_message(&driver);
    assert_eq!(cookie, Some(status.ticket.cookie));
    driver.handle_input(Input::Message(connection, &encode(&Response::Hello(build_status(0)))));
    assert!(driver.client.protocol.0.is_open(id));
    driver.handle_input(Input::Message(connection, b"response"));
    assert!(!driver.client.protocol.0.is_open(id));
}
