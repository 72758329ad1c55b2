//! The table against a protocol that records what it is given. `scripts/check-mutants` runs only these tests on it.

mod admission;
mod budget;
mod datagrams;
mod reported_traffic;
mod schedule;
mod streams;

use superblock_responder::split_body;
use superblock_verifier::{ConnectionFailure, TimeLimit};
use superblock_wire::datagram::{CHUNK_LENGTH, Cookie, DatagramReply, DatagramRequest, Tag};

use super::*;
use crate::scheduler::{LinkProfile, Need, Priority, Scheduler, find_due_time};

const MACHINE: Endpoint = Endpoint { peer: 0, replica: 0 };
const OTHER_MACHINE: Endpoint = Endpoint { peer: 0, replica: 1 };
const TIMEOUT: Duration = Duration::from_secs(5);
const NONCE: Nonce = [7; 16];
const QUERY: Part = Part::Query(Request::Details);
const UPDATE: Part = Part::Update { rounded_height: 16, checksum: None, header_limit: 100 };
/// A response that ends its attempt and leaves its request open.
const UNKNOWN_TIP: &[u8] = b"unknown tip";

fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// An attempt has two responses.
#[derive(Default)]
struct RecordingProtocol {
    timeouts: Timeouts,
    pending_response_counts: LiteMap<RequestId, usize>,
    rejects_datagrams: bool,
    messages: Vec<(RequestId, Vec<u8>)>,
    claim_ids: Vec<RequestId>,
    bodies: Vec<(RequestId, Part, Vec<u8>)>,
}

impl Protocol for RecordingProtocol {
    fn timeouts_mut(&mut self) -> &mut Timeouts {
        &mut self.timeouts
    }

    fn start_attempt(&mut self, id: RequestId, is_new_connection: bool) -> Vec<Vec<u8>> {
        self.pending_response_counts.insert(id, 2);
        vec![vec![is_new_connection.into()]]
    }

    fn get_read_limit(&self, id: RequestId) -> usize {
        100 * self.pending_response_counts[&id]
    }

    fn accept_message(&mut self, id: RequestId, message: &[u8]) {
        self.messages.push((id, message.to_vec()));
        *self.pending_response_counts.get_mut(&id).unwrap() -= 1;
        if self.get_read_limit(id) == 0 && message != UNKNOWN_TIP {
            self.timeouts.record_answer(id);
        }
    }

    fn accept_claim(&mut self, id: RequestId, _: &SignedClaim) -> bool {
        self.claim_ids.push(id);
        !self.rejects_datagrams
    }

    fn accept_body(&mut self, id: RequestId, part: &Part, body: &[u8]) -> bool {
        self.bodies.push((id, part.clone(), body.to_vec()));
        !self.rejects_datagrams
    }
}

struct Driver {
    table: RequestTable,
    protocol: RecordingProtocol,
    scheduler: Scheduler,
}

impl Driver {
    fn new() -> Self {
        let table = RequestTable::new([1; 32], [], TrafficBudget::default(), Allowance::Sync);
        let mut driver = Self {
            table,
            protocol: RecordingProtocol::default(),
            scheduler: Scheduler::new(LinkProfile::default(), [2; 32]),
        };
        driver.advance_clock(1000);
        driver
    }

    fn timeouts(&self) -> &Timeouts {
        &self.protocol.timeouts
    }

    fn now(&self) -> Duration {
        self.timeouts().clock().now()
    }

    fn get_entry(&self, id: RequestId) -> &Entry {
        &self.table.entries()[&id]
    }

    /// Takes steps that the clock does not treat as a pause of the process.
    fn advance_clock(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let now = self.timeouts().clock().elapsed() + to_duration(1);
            self.table.handle_input(&mut self.protocol, now, &Input::Timeout);
        }
    }

    fn handle_input(&mut self, input: Input<'_>) {
        let now = self.timeouts().clock().elapsed();
        self.table.handle_input(&mut self.protocol, now, &input);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        std::iter::from_fn(|| self.table.poll_action()).collect()
    }

    fn open_request(&mut self, endpoint: Endpoint, form: Option<DatagramForm>) -> RequestId {
        let limit = TimeLimit { window: TIMEOUT, attempt_duration: TIMEOUT };
        let id = self.protocol.timeouts.open_request(endpoint, limit, form.is_some());
        self.table.insert(&self.protocol.timeouts, id, endpoint, form);
        id
    }

    fn open_claim_request(&mut self, endpoint: Endpoint) -> RequestId {
        self.open_request(endpoint, Some(DatagramForm { nonce: Some(NONCE), data: None }))
    }

    fn open_data_request(&mut self, endpoint: Endpoint, parts: &[Part]) -> RequestId {
        self.open_request(
            endpoint,
            Some(DatagramForm { nonce: Some(NONCE), data: Some((ShortHash::default(), parts.to_vec())) }),
        )
    }

    fn send_flight(&mut self, id: RequestId) -> Vec<DatagramRequest> {
        self.table.send(&mut self.protocol, id, Carrier::Datagram);
        let expected_endpoint = self.get_entry(id).endpoint;
        let decode_action = |action| match action {
            Action::SendDatagram { endpoint, datagram } if endpoint == expected_endpoint => {
                DatagramRequest::decode(&datagram).unwrap()
            }
            _ => panic!("{action:?} is no datagram to {expected_endpoint:?}"),
        };
        self.drain_actions().into_iter().map(decode_action).collect()
    }

    /// Sends what is due of the full attempt at `id`. Returns the time at which more is due.
    fn send_full_attempt(&mut self, id: RequestId) -> Duration {
        let requester = &mut (&mut self.table, &mut self.protocol);
        self.scheduler.serve_requests(requester, Need::new(&[id], Priority::Timed));
        self.scheduler.finish_step(requester)
    }

    fn find_due_time(&self, id: RequestId, carrier: Carrier) -> Option<Duration> {
        find_due_time(&self.table, self.timeouts(), id, carrier)
    }

    fn send_attempt(&mut self, id: RequestId) -> ConnectionId {
        self.table.send(&mut self.protocol, id, Carrier::Stream);
        match self.drain_actions().pop() {
            Some(Action::Send { connection, .. }) => connection,
            action => panic!("the last action is {action:?}, expected a message"),
        }
    }

    fn answer_attempt(&mut self, connection: ConnectionId, last_message: &[u8]) {
        self.handle_input(Input::Message(connection, b"first"));
        self.handle_input(Input::Message(connection, last_message));
    }

    fn open_idle_connection(&mut self, endpoint: Endpoint) -> ConnectionId {
        let id = self.open_request(endpoint, None);
        let connection = self.send_attempt(id);
        self.answer_attempt(connection, b"last");
        connection
    }

    fn fail_connection(&mut self, connection: ConnectionId, failure: ConnectionFailure) {
        self.handle_input(Input::Disconnect { connection, failure, cause: String::new() });
    }

    fn receive_reply(&mut self, reply: &DatagramReply) {
        self.handle_input(Input::Datagram(&reply.encode()));
    }

    /// Completes a request for the claim of `endpoint`, which takes `milliseconds`.
    fn obtain_cookie(&mut self, endpoint: Endpoint, milliseconds: u64) {
        let id = self.open_claim_request(endpoint);
        let tag = self.send_flight(id)[0].get_tag();
        self.advance_clock(milliseconds);
        self.receive_reply(&build_claim_reply(tag));
        self.table.cancel(&mut self.protocol, id);
    }
}

/// Only the protocol reads a claim, so its bytes are all zero.
fn build_claim_reply(tag: Tag) -> DatagramReply {
    let signed = (0..400).find_map(|length| superblock_wire::decode(&vec![0; length]).ok()).unwrap();
    DatagramReply::Claim { tag, signed, cookie: Cookie::default(), stripe: None }
}

/// Returns a body of four chunks, of which the last is short.
fn build_body() -> Vec<u8> {
    (0..3 * CHUNK_LENGTH + 10).map(|index| (index % 251) as u8).collect()
}

fn list_chunks(request: &DatagramRequest) -> Vec<DatagramReply> {
    split_body(request.get_tag(), &build_body(), 0, u32::MAX).collect()
}
