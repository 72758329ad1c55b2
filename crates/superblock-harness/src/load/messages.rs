//! Records a sync's streams between its sockets and its state machine. The link sees them only encrypted,
//! and so cannot tell where a response ends.

use std::{collections::VecDeque, time::Duration};

use foldhash::{HashMap, HashSet};
use superblock_checker::recording::{StreamEvent, get_unix_micros};
use superblock_client_core::sync::{Action, ConnectionId, Input, StateMachine};
use superblock_wire::{
    PublicKey, Request, Response, datagram::Nonce, decode, message::ShortHash, relay::RelayRequest,
};

use super::contacts::{SyncTraffic, get_stated_tip};

/// What a request asks of the machine that gets it, in ascending order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Demand {
    /// Admission, a complaint's receipt, or what other nodes have signed.
    #[default]
    EntryService,
    /// What an entry serves too, although it need not be drawn.
    Data,
    Claim,
}

/// A request whose responses have not all arrived.
#[derive(Default)]
struct OpenRequest {
    time_us: u64,
    demand: Demand,
    /// `None` until a request for the node's current tip is answered by a claim.
    tip: Option<ShortHash>,
    /// A series of segments counts as one.
    response_count: usize,
    relay_requests: VecDeque<RelayRequest>,
    attestation_request: Option<RelayRequest>,
    /// For which a signed claim answers it.
    nonce: Option<Nonce>,
    is_complaint: bool,
}

impl OpenRequest {
    fn add_request(&mut self, request: Request) {
        let demand = match request {
            Request::Batch { tip, requests } => {
                self.tip = tip;
                return requests
                    .iter()
                    .flat_map(|request| decode(request))
                    .for_each(|request| self.add_request(request));
            }
            Request::SignedBatch { nonce, tip, requests } => {
                self.nonce = Some(nonce);
                return self.add_request(Request::Batch { tip: Some(tip), requests });
            }
            Request::Claim => Demand::Claim,
            Request::SignedClaim { nonce } => {
                self.nonce = Some(nonce);
                Demand::Claim
            }
            Request::Update { .. } => {
                self.response_count += 2;
                if self.tip.is_none() { Demand::Claim } else { Demand::Data }
            }
            Request::Relay(request) => {
                self.relay_requests.push_back(request);
                Demand::EntryService
            }
            Request::Attest(request) => {
                self.attestation_request = Some(request);
                Demand::EntryService
            }
            Request::Complaint(_) => {
                self.is_complaint = true;
                Demand::EntryService
            }
            Request::Pending { .. } => Demand::EntryService,
            _ => Demand::Data,
        };
        (self.demand, self.response_count) = (self.demand.max(demand), self.response_count + 1);
    }
}

struct StreamObserver<'a> {
    traffic: &'a SyncTraffic,
    /// Each candidate's index in the address book. Monitors, listed entries and peers that a newer list has added have none.
    indexes: &'a [Option<usize>],
    /// The key of each candidate, with the monitors and the entries.
    keys: &'a [PublicKey],
    /// By the connection's serial number.
    open_requests: HashMap<u32, VecDeque<OpenRequest>>,
    /// A connect, with its time, until the next action shows whom it is for.
    last_connect: Option<(ConnectionId, u64)>,
    /// The serial numbers of the connections that have used their machine only as an entry. Their time counts against no peer.
    entry_connections: HashSet<u32>,
}

impl<'a> StreamObserver<'a> {
    fn new(traffic: &'a SyncTraffic, indexes: &'a [Option<usize>], keys: &'a [PublicKey]) -> Self {
        let (open_requests, entry_connections) = Default::default();
        Self { traffic, indexes, keys, open_requests, last_connect: None, entry_connections }
    }

    /// Returns the peer that `connection` asks as a drawn one.
    fn find_asked_peer(&self, connection: ConnectionId) -> Option<usize> {
        let peer = self.indexes[connection.endpoint.peer];
        peer.filter(|_| !self.entry_connections.contains(&connection.serial))
    }

    fn record_event(&self, connection: ConnectionId, event: StreamEvent, time_us: u64) {
        if let Some(peer) = self.find_asked_peer(connection) {
            self.traffic.contacts.lock().record_stream_event(peer, connection.serial, event, time_us);
        }
    }

    fn record_connect(&mut self) {
        if let Some((connection, time_us)) = self.last_connect.take() {
            self.record_event(connection, StreamEvent::Requested, time_us);
        }
    }

    fn observe_request(&mut self, connection: ConnectionId, request: Request, time_us: u64) {
        let mut open = OpenRequest { time_us, ..OpenRequest::default() };
        open.add_request(request);
        open.relay_requests.iter().for_each(|request| self.traffic.add_relay_request(request, time_us));
        let peer = self.indexes[connection.endpoint.peer];
        let is_asked = peer.is_some_and(|peer| self.traffic.contacts.lock().has_contact(peer));
        if open.demand >= if is_asked { Demand::Data } else { Demand::Claim } {
            self.entry_connections.remove(&connection.serial);
        } else if self.last_connect.is_some_and(|(last, _)| last == connection) {
            self.entry_connections.insert(connection.serial);
        }
        self.record_connect();
        self.open_requests.entry(connection.serial).or_default().push_back(open);
        self.record_event(connection, StreamEvent::Requested, time_us);
    }

    fn observe_action(&mut self, action: &Action, time_us: u64) {
        if let Action::Send { connection, request } = action
            && let Ok(request) = decode(request)
        {
            return self.observe_request(*connection, request, time_us);
        }
        self.record_connect();
        match *action {
            Action::Connect { connection } => self.last_connect = Some((connection, time_us)),
            Action::Close { connection } => self.record_event(connection, StreamEvent::Settled, time_us),
            Action::Send { .. } | Action::SendDatagram { .. } => {}
        }
    }

    fn observe_input(&mut self, input: &Input<'_>, time_us: u64) {
        let (connection, event) = match *input {
            Input::Connected(connection) if self.is_idle(connection) => {
                (connection, StreamEvent::ConnectedIdle)
            }
            Input::Connected(connection) => (connection, StreamEvent::Connected),
            Input::Message(connection, message) => {
                let response = decode(message).ok();
                let stated_tip = self.find_stated_tip(connection, response.as_ref());
                // A monitor confirms a complaint, and serves no proof.
                let is_answer = self
                    .open_requests
                    .get(&connection.serial)
                    .and_then(VecDeque::front)
                    .is_none_or(|request| !request.is_complaint);
                self.observe_message(connection, response, time_us);
                if is_answer {
                    self.traffic.add_answer(self.keys[connection.endpoint.peer], stated_tip, time_us);
                }
                if !self.is_idle(connection) {
                    return;
                }
                (connection, StreamEvent::Settled)
            }
            Input::Disconnect { connection, .. } => (connection, StreamEvent::Reset),
            _ => return,
        };
        self.record_event(connection, event, time_us);
    }

    fn is_idle(&self, connection: ConnectionId) -> bool {
        self.open_requests.get(&connection.serial).is_none_or(VecDeque::is_empty)
    }

    /// Returns the tip in `response`, unless that is a claim which the contact of a peer will have.
    fn find_stated_tip(
        &self,
        connection: ConnectionId,
        response: Option<&Response>,
    ) -> Option<(ShortHash, bool)> {
        match response? {
            Response::Hello(status) | Response::Wait(status) => Some((status.tip, status.is_ready)),
            _ if self.find_asked_peer(connection).is_some() => None,
            Response::Claim(claim) | Response::UnknownTip { claim, .. } => Some(get_stated_tip(claim)),
            Response::SignedClaim { signed, .. } => Some(get_stated_tip(&signed.get_unverified_claim().0)),
            _ => None,
        }
    }

    fn observe_message(
        &mut self,
        connection: ConnectionId,
        response: Option<Response>,
        time_us: u64,
    ) -> Option<()> {
        let asked_peer = self.find_asked_peer(connection);
        let requests = self.open_requests.get_mut(&connection.serial)?;
        let request = requests.front_mut()?;
        let SyncTraffic { observer, replies, contacts, .. } = self.traffic;
        // Admission is no claim: the floor applies if a peer sends nothing else.
        if let Some(peer) = asked_peer
            && !matches!(response, Some(Response::Hello(_) | Response::Wait(_) | Response::Pending(_)))
        {
            contacts.lock().record_message(peer, time_us);
        }
        let request_us = request.time_us;
        let add_claim =
            |claim| asked_peer.map(|peer| self.traffic.add_claim(peer, &claim, request_us, time_us));
        request.response_count -= match response? {
            Response::Claim(claim) => {
                request.tip = add_claim(claim).or(request.tip);
                1
            }
            Response::UnknownTip { claim, .. } => {
                add_claim(claim);
                request.response_count
            }
            Response::SignedClaim { signed, known_tips } => {
                if let Some(peer) = asked_peer {
                    let signed = signed.with_known_tips(known_tips);
                    add_claim(self.traffic.authenticate_claim(peer, &request.nonce?, &signed)?);
                }
                request.response_count
            }
            Response::Wait(_) => request.response_count,
            Response::Attestations(relayed) => {
                self.traffic.add_attestations(request.attestation_request.as_ref()?, &relayed);
                1
            }
            Response::RelayedClaims(relayed) => {
                self.traffic.add_relayed_claims(
                    &request.relay_requests.pop_front()?,
                    &relayed,
                    request.time_us,
                    time_us,
                );
                1
            }
            Response::Segment { segment, is_last } => {
                if let Some((peer, tip)) = self.indexes[connection.endpoint.peer].zip(request.tip) {
                    replies.lock().add_segment(observer, peer, &tip, &segment);
                }
                usize::from(is_last)
            }
            _ => 1,
        };
        requests.pop_front_if(|request| request.response_count == 0).map(drop)
    }
}

/// Passes every input and action of `machine` on unchanged.
pub(super) struct ObservedMachine<'a, M> {
    /// A future holds two copies of its argument.
    machine: Box<M>,
    observer: StreamObserver<'a>,
}

impl<'a, M> ObservedMachine<'a, M> {
    pub(super) fn new(
        machine: M,
        traffic: &'a SyncTraffic,
        indexes: &'a [Option<usize>],
        keys: &'a [PublicKey],
    ) -> Self {
        Self { machine: Box::new(machine), observer: StreamObserver::new(traffic, indexes, keys) }
    }
}

impl<M: StateMachine> StateMachine for ObservedMachine<'_, M> {
    type Outcome = M::Outcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.observer.observe_input(&input, get_unix_micros());
        self.machine.handle_input(now, input);
    }

    fn poll_action(&mut self) -> Option<Action> {
        let action = self.machine.poll_action();
        match &action {
            Some(action) => self.observer.observe_action(action, get_unix_micros()),
            None => self.observer.record_connect(),
        }
        action
    }

    fn poll_timeout(&self) -> Duration {
        self.machine.poll_timeout()
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        self.machine.poll_outcome()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.machine.get_read_limit(connection)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use superblock_checker::recording::{AnswerRecord, ContactRecord, Recorder};
    use superblock_client_core::sync::Endpoint;
    use superblock_proof::{Prover, Update};
    use superblock_testkit::chains::build_history;
    use superblock_wire::{EntryStatus, StreamHello, encode};

    use super::{
        super::{observer::Observer, peers::AddressBook},
        *,
    };

    const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    fn create_traffic(prover: &Prover) -> SyncTraffic {
        let file = tempfile::NamedTempFile::new().unwrap();
        let observer =
            Observer::new(prover.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        SyncTraffic::new(
            Arc::new(AddressBook::new(Vec::new(), &Default::default()).unwrap()),
            Arc::new(observer),
        )
    }

    /// Returns the contacts at 100 us. Each exchange has a connection to `peer`, and its response takes 10 us.
    fn record_exchanges(peer: usize, exchanges: &[(Request, Option<Response>)]) -> Vec<ContactRecord> {
        let traffic = create_traffic(&build_history(10, 1));
        let mut observer = StreamObserver::new(&traffic, &[Some(0), None], &KEYS);
        for (serial, (request, response)) in (0..).zip(exchanges) {
            let connection = ConnectionId { endpoint: Endpoint { peer, replica: 0 }, serial };
            let batch = Request::Batch {
                tip: None,
                requests: vec![encode(&StreamHello::default().to_request()), encode(request)],
            };
            let time_us = 10 * u64::from(serial);
            observer.observe_action(&Action::Connect { connection }, time_us);
            observer.observe_action(&Action::Send { connection, request: encode(&batch) }, time_us);
            if let Some(response) = response {
                observer.observe_input(&Input::Message(connection, &encode(response)), time_us + 10);
            }
        }
        traffic.contacts.into_inner().finish_contacts(100)
    }

    #[test]
    fn only_a_request_for_its_claim_asks_a_peer() {
        let data = (Request::Ancestry { stored_height: 1 }, None);
        let claim = (Request::Claim, Some(Response::Wait(EntryStatus::default())));
        assert_eq!(record_exchanges(0, std::slice::from_ref(&data)), []);
        assert_eq!(record_exchanges(1, std::slice::from_ref(&claim)), []);
        let contact = &record_exchanges(0, &[data.clone(), claim, data])[0];
        assert_eq!((contact.asked_us, contact.longest_wait_us), (10, 80));
    }

    #[test]
    fn ticket_of_an_entry_is_an_answer_with_its_tip() {
        let traffic = create_traffic(&build_history(10, 1));
        let mut observer = StreamObserver::new(&traffic, &[Some(0), None], &KEYS);
        let connection = ConnectionId { endpoint: Endpoint { peer: 1, replica: 0 }, serial: 0 };
        let status = EntryStatus { tip: [7; 20], is_ready: true, ..EntryStatus::default() };
        observer.observe_action(
            &Action::Send { connection, request: encode(&StreamHello::default().to_request()) },
            0,
        );
        observer.observe_input(&Input::Message(connection, &encode(&Response::Wait(status))), 10);
        let expected = AnswerRecord { node: KEYS[1], time_us: 10, stated_tip: Some(([7; 20], true)) };
        assert_eq!(traffic.answers.into_inner(), [expected]);
    }

    #[test]
    fn admission_is_neither_a_claim_nor_a_timeout() {
        let wait = (Request::Claim, Some(Response::Wait(EntryStatus::default())));
        let contact = &record_exchanges(0, &[wait, (StreamHello::default().to_request(), None)])[0];
        assert_eq!(
            (contact.longest_wait_us, contact.answered_us, contact.has_other_reply),
            (10, None, false)
        );
    }

    #[test]
    fn wait_ends_with_the_last_message_of_the_last_response() {
        let prover = build_history(200, 1);
        let traffic = create_traffic(&prover);
        let mut observer = StreamObserver::new(&traffic, &[Some(0), None], &KEYS);
        let connection = ConnectionId { endpoint: Endpoint { peer: 0, replica: 0 }, serial: 0 };
        let proof_request = Request::Proof { after_height: 0, before_height: 200, header_limit: 999 };
        for request in [proof_request.clone(), proof_request] {
            observer.observe_action(&Action::Send { connection, request: encode(&request) }, 0);
        }
        let segment = Update::build(&prover, 0).unwrap().segment;
        for (time_us, is_last) in [(10, false), (20, true), (30, false), (40, true)] {
            let message = encode(&Response::Segment { segment: segment.clone(), is_last });
            observer.observe_input(&Input::Message(connection, &message), time_us);
        }
        assert_eq!(traffic.contacts.into_inner().finish_contacts(100)[0].longest_wait_us, 40);
    }
}
