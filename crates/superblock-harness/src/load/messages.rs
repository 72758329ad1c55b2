//! Records a sync's streams between its sockets and its state machine. The link sees them only encrypted,
//! and so cannot tell where a response ends.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use superblock_checker::recording::{StreamEvent, get_unix_micros};
use superblock_client_core::sync::{Action, ConnectionId, Input, StateMachine};
use superblock_wire::{Request, Response, datagram::Nonce, decode, message::ShortHash, relay::RelayRequest};

use super::contacts::SyncTraffic;

/// A request whose responses have not all arrived.
#[derive(Default)]
struct OpenRequest {
    time_us: u64,
    /// `None` until a request for the node's current tip is answered by a claim.
    tip: Option<ShortHash>,
    /// A series of segments counts as one.
    response_count: usize,
    relay_requests: VecDeque<RelayRequest>,
    /// For which a signed claim answers it.
    nonce: Option<Nonce>,
}

impl OpenRequest {
    fn add_request(&mut self, request: Request) {
        match request {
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
            Request::SignedClaim { nonce } => self.nonce = Some(nonce),
            Request::Update { .. } => self.response_count += 2,
            Request::Relay(request) => self.relay_requests.push_back(request),
            _ => {}
        }
        self.response_count += 1;
    }
}

struct StreamObserver<'a> {
    traffic: &'a SyncTraffic,
    /// Each candidate's index in the address book.
    indexes: &'a [usize],
    /// By the connection's serial number.
    open_requests: HashMap<u32, VecDeque<OpenRequest>>,
    /// A connect, with its time, until the next action shows whom it is for.
    last_connect: Option<(ConnectionId, u64)>,
    /// By serial number, the connections to an entry or a monitor, with any request for attestations. They ask no peer for its claim.
    entry_connections: HashMap<u32, Option<RelayRequest>>,
}

impl<'a> StreamObserver<'a> {
    fn new(traffic: &'a SyncTraffic, indexes: &'a [usize]) -> Self {
        let (open_requests, entry_connections) = Default::default();
        Self { traffic, indexes, open_requests, last_connect: None, entry_connections }
    }

    fn record_event(&self, connection: ConnectionId, event: StreamEvent, time_us: u64) {
        if !self.entry_connections.contains_key(&connection.serial) {
            let peer = self.indexes[connection.endpoint.peer];
            self.traffic.contacts.lock().record_stream_event(peer, connection.serial, event, time_us);
        }
    }

    fn record_connect(&mut self) {
        if let Some((connection, time_us)) = self.last_connect.take() {
            self.record_event(connection, StreamEvent::Requested, time_us);
        }
    }

    fn observe_action(&mut self, action: &Action, time_us: u64) {
        let request = match action {
            Action::Send { connection, request } => {
                decode(request).ok().map(|request| (connection.serial, request))
            }
            _ => None,
        };
        match &request {
            Some((serial, Request::Attest(request))) => {
                _ = self.entry_connections.insert(*serial, Some(request.clone()))
            }
            Some((serial, Request::Complaint(_))) => _ = self.entry_connections.insert(*serial, None),
            _ => {}
        }
        self.record_connect();
        match *action {
            Action::Connect { connection } => self.last_connect = Some((connection, time_us)),
            Action::Send { connection, .. } => {
                let Some((_, request)) = request else { return };
                let mut open = OpenRequest { time_us, ..OpenRequest::default() };
                open.add_request(request);
                open.relay_requests
                    .iter()
                    .for_each(|request| self.traffic.add_relay_request(request, time_us));
                self.open_requests.entry(connection.serial).or_default().push_back(open);
                self.record_event(connection, StreamEvent::Requested, time_us);
            }
            Action::Close { connection } => self.record_event(connection, StreamEvent::Settled, time_us),
            Action::SendDatagram { .. } => {}
        }
    }

    fn observe_input(&mut self, input: &Input<'_>, time_us: u64) {
        let (connection, event) = match *input {
            Input::Connected(connection) if self.is_idle(connection) => {
                (connection, StreamEvent::ConnectedIdle)
            }
            Input::Connected(connection) => (connection, StreamEvent::Connected),
            Input::Message(connection, message) => {
                self.observe_message(connection, message, time_us);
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

    fn observe_message(&mut self, connection: ConnectionId, message: &[u8], time_us: u64) -> Option<()> {
        if let Some(request) = self.entry_connections.get(&connection.serial) {
            let Response::Attestations(relayed) = decode(message).ok()? else { return None };
            self.traffic.add_attestations(request.as_ref()?, &relayed);
            return Some(());
        }
        let requests = self.open_requests.get_mut(&connection.serial)?;
        let (request, peer) = (requests.front_mut()?, self.indexes[connection.endpoint.peer]);
        let SyncTraffic { observer, replies, contacts, .. } = self.traffic;
        contacts.lock().record_message(peer, time_us);
        request.response_count -= match decode(message).ok()? {
            Response::Claim(claim) => {
                request.tip = Some(self.traffic.add_claim(peer, &claim, request.time_us, time_us));
                1
            }
            Response::UnknownTip { claim, .. } => {
                self.traffic.add_claim(peer, &claim, request.time_us, time_us);
                request.response_count
            }
            Response::SignedClaim { signed, known_tips } => {
                let claim = self.traffic.authenticate_claim(
                    peer,
                    &request.nonce?,
                    &signed.with_known_tips(known_tips),
                )?;
                self.traffic.add_claim(peer, &claim, request.time_us, time_us);
                request.response_count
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
                request.tip.inspect(|tip| replies.lock().add_segment(observer, peer, tip, &segment));
                usize::from(is_last)
            }
            _ => 1,
        };
        requests.pop_front_if(|request| request.response_count == 0).map(drop)
    }
}

/// Passes every input and action of `machine` on unchanged.
pub(super) struct ObservedMachine<'a, M> {
    machine: M,
    observer: StreamObserver<'a>,
}

impl<'a, M> ObservedMachine<'a, M> {
    pub(super) fn new(machine: M, traffic: &'a SyncTraffic, indexes: &'a [usize]) -> Self {
        Self { machine, observer: StreamObserver::new(traffic, indexes) }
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

    use superblock_checker::recording::Recorder;
    use superblock_client_core::sync::Endpoint;
    use superblock_proof::Update;
    use superblock_testkit::chains::build_history;
    use superblock_wire::encode;

    use super::{
        super::{observer::Observer, peers::AddressBook},
        *,
    };

    #[test]
    fn wait_ends_with_the_last_message_of_the_last_response() {
        let (prover, file) = (build_history(200, 1), tempfile::NamedTempFile::new().unwrap());
        let observer =
            Observer::new(prover.view().consensus().clone(), Recorder::create(file.path()).unwrap());
        let traffic = SyncTraffic::new(
            Arc::new(AddressBook::new(Vec::new(), &Default::default()).unwrap()),
            Arc::new(observer),
        );
        let mut observer = StreamObserver::new(&traffic, &[0]);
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
