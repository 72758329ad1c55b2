//! The five rules and the search for an entry, against machines whose replies each test writes.

use superblock_verifier::{Candidate, TimeLimit};
use superblock_wire::{
    EntryStatus, KeyPair, Request, Response, StreamHello, Ticket,
    datagram::{DatagramReply, DatagramRequest},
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
            let key = KeyPair::from_private_key([index; 32]).public_key();
            Candidate { key, signing_key: None, replica_count: 1, is_remembered: false }
        };
        let list = CandidateList::from(Vec::from_iter((0..24).map(create_candidate)));
        let table = RequestTable::new([1; 32], &list.peers, budget, Allowance::Queries);
        let profile = LinkProfile { has_used_datagrams: true, ..LinkProfile::default() };
        Self {
            client: Client { table, protocol: OneResponseProtocol::default() },
            scheduler: Scheduler::new(profile, [2; 32]),
            search: EntrySearch::new(&list, true, &mut StdRng::from_seed([3; 32])),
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
        let (_, endpoint, request) = self.list_datagrams().pop().unwrap();
        let reply = DatagramReply::Hello { tag: request.get_tag(), status: build_status(wait_ms) };
        self.handle_input(Input::Datagram(&reply.encode()));
        endpoint
    }
}

fn build_status(wait_ms: u32) -> EntryStatus {
    let ticket = Ticket { cookie: decode(&[7; 8]).unwrap(), wait_ms };
    EntryStatus { ticket, is_busy: wait_ms > 0, is_ready: true, ..EntryStatus::default() }
}

#[test]
fn a_repeat_follows_a_doubling_timeout_and_the_third_loss_adds_a_connection() {
    let mut driver = Driver::new(TrafficBudget::default());
    let id = driver.client.open_request(0, true);
    driver.serve_each(2600, &[id], Priority::Normal);
    let [0, 300, third, fourth] = driver.list_datagram_times()[..] else { panic!("{:?}", driver.actions) };
    assert!(
        (450..750).contains(&(third - 300)) && (900..1500).contains(&(fourth - third)),
        "{third}, {fourth}"
    );
    assert_eq!(driver.list_connect_times(), [fourth]);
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
    assert_eq!(driver.list_datagram_times()[..8], [0, 600, 1800, 1800, 4200, 9000, 18_600, 28_200]);
    assert_eq!(machines.len(), datagrams.len());
    assert!(datagrams.len() <= 9 && driver.list_connect_times().len() <= 3, "{:?}", driver.actions);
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
