//! The table of open requests, for claims, data, audits, payments, polls and lists.
//!
//! The table carries requests by datagram and over Noise, and matches the replies. It never decides
//! when to send: [`RequestTable::send_with_allowance`] is the only function that transmits, and it reports each
//! transmission to the [`Timeouts`]. A request has a connection to itself, so none waits behind another.
//! Each transmission is deducted from the call's [`TrafficBudget`].

mod admission;
mod body;
mod budget;
mod datagrams;
mod interface;
mod loss_times;
mod plain;
mod round_trip;
mod streams;
#[cfg(test)]
mod tests;
mod websockets;

use std::{collections::VecDeque, sync::LazyLock, time::Duration};

pub use admission::Tickets;
pub use budget::{Allowance, Traffic, TrafficBudget};
pub use interface::{Action, ConnectionId, Input, StateMachine};
use litemap::LiteMap;
use rand::{Rng, SeedableRng, rngs::StdRng};
pub(crate) use superblock_verifier::Carrier;
use superblock_verifier::{Candidate, ConnectionFailure, Endpoint, RequestId, SendStamp, Timeouts};
use superblock_wire::{
    Complaint, PublicKey, Request,
    datagram::{BlockChecksum, LoadReport, Nonce, SignedClaim, TailRequest},
    message::ShortHash,
    relay::RelayRequest,
};

pub(crate) use self::{
    admission::{Greeting, Machine},
    loss_times::{BUSY_DELAY, SHORT_WAIT},
    plain::PlainRequest,
};
use self::{body::Body, datagrams::SentDatagram, round_trip::RoundTripEstimate, streams::Connection};

/// A browser receives no datagram, so its module omits their decoding.
pub(crate) const HAS_DATAGRAMS: bool = !cfg!(target_family = "wasm");

/// The content of the requests in a table. It ends a request with [`Timeouts::record_answer`] or
/// [`Timeouts::cancel_request`].
pub(crate) trait Protocol {
    /// Returns the timers of all its requests.
    fn timeouts_mut(&mut self) -> &mut Timeouts;

    /// Starts `id` again on a connection, and returns the messages to send. The first message of a new
    /// connection is the payload of its handshake, which has no forward secrecy.
    fn start_attempt(&mut self, id: RequestId, is_new_connection: bool) -> Vec<Vec<u8>>;

    /// Returns the size limit of the next response of that attempt, or 0 if it has had all of them.
    fn get_read_limit(&self, id: RequestId) -> usize;

    /// Takes the next response of that attempt, which Noise has authenticated.
    fn accept_message(&mut self, id: RequestId, message: &[u8]);

    /// Returns the request for attestations that the next hello carries.
    fn create_hello_attachment(&mut self) -> Option<RelayRequest> {
        None
    }

    /// Takes a claim for the nonce of `id`, which may have ended. Returns whether it is valid.
    fn accept_claim(&mut self, _id: RequestId, _signed: &SignedClaim) -> bool {
        false
    }

    /// Takes the unauthenticated answer to `part` of `id`. Returns whether it is valid.
    fn accept_body(&mut self, _id: RequestId, _part: &Part, _body: &[u8]) -> bool {
        false
    }
}

/// What one datagram with a cookie asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Update {
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
        header_limit: u16,
    },
    Query(Request),
    /// The claims of other peers, which concern no tip. A node cannot repeat a part of its answer.
    Relay(RelayRequest),
    /// The same for the attestations of monitors.
    Attest(RelayRequest, Option<TailRequest>),
    /// It needs no cookie, and has no reply.
    Complaint(Box<Complaint>),
}

/// How a request travels by datagram.
#[derive(Clone, Debug)]
pub(crate) struct DatagramForm {
    /// For a claim: the request itself, or the way to the cookie that `data` needs. Without it, a hello is that way.
    pub(crate) nonce: Option<Nonce>,
    pub(crate) data: Option<(ShortHash, Vec<Part>)>,
}

/// One open request. All times are link times.
#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) endpoint: Endpoint,
    pub(crate) pending_since: Duration,
    /// Whether it tells its machine that it accepts a wait, and is held until that machine's ticket is due.
    pub(crate) needs_admission: bool,
    /// Whether it only tests the link. A prompt answer refunds the time for which its bytes have stopped the clock.
    pub(crate) is_control: bool,
    /// Whether it has been answered with a ticket.
    pub(crate) is_deferred: bool,
    /// The time of its first transmission, whether or not that was deferred.
    pub(crate) first_sent_at: Option<Duration>,
    /// The time of its first transmission since it was last deferred.
    pub(crate) resent_at: Option<Duration>,
    /// The number of transmissions by datagram, and the time of the last.
    pub(crate) flight_count: u32,
    pub(crate) flight_at: Duration,
    /// The time of the last reply to that flight that left the request open.
    pub(crate) progress_at: Option<Duration>,
    /// Whether a further flight can help.
    pub(crate) uses_datagrams: bool,
    /// Whether a datagram could not be sent, or brought invalid bytes.
    pub(crate) has_datagram_failure: bool,
    /// The time of the first attempt over Noise.
    pub(crate) first_attempt_at: Option<Duration>,
    /// The attempts over Noise that have ended without an answer.
    pub(crate) failed_attempt_count: u32,
    /// Whether the last of them failed in a way that overload does not cause.
    pub(crate) is_unreachable: bool,
    /// Its connections that the machine or the path has refused or broken.
    pub(crate) remote_failure_count: u32,
    /// Whether a datagram could not be sent.
    pub(crate) has_send_error: bool,
    /// Whether a connection has carried it, or a datagram with a cookie.
    has_sent_part: bool,
    plain: Option<PlainRequest>,
    nonce: Option<Nonce>,
    tip: Option<ShortHash>,
    /// The unanswered parts, by their index in the [`DatagramForm`].
    bodies: LiteMap<usize, (Part, Body)>,
    connection: Option<Connection>,
}

impl Entry {
    pub(crate) fn has_connection(&self) -> bool {
        self.connection.is_some()
    }

    pub(crate) fn has_partial_body(&self) -> bool {
        self.bodies.values().any(|(_, body)| !body.bytes.is_empty())
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.flight_count > 0 || self.has_sent_part
    }

    pub(crate) fn is_data_request(&self) -> bool {
        self.tip.is_some()
    }

    /// Returns whether it can time out.
    pub(crate) fn is_timed(&self) -> bool {
        self.plain.is_none()
    }

    fn record_transmission(&mut self, now: Duration) {
        self.first_sent_at.get_or_insert(now);
        self.resent_at.get_or_insert(now);
    }

    fn is_complaint(&self) -> bool {
        self.bodies.values().any(|(part, _)| matches!(part, Part::Complaint(_)))
    }

    fn is_hello(&self) -> bool {
        matches!(self.plain, Some(PlainRequest::Hello { .. }))
    }

    /// Returns whether a further transmission is allowed. A relay's second answer could hold other claims.
    pub(crate) fn can_repeat(&self) -> bool {
        !self.bodies.values().any(|(part, _)| matches!(part, Part::Relay(_) | Part::Attest(..)))
            || !self.has_sent_part
    }

    /// Returns whether it has been sent, and neither carrier can bring its answer any more.
    pub(crate) fn has_failed(&self) -> bool {
        let is_datagram_pending = self.uses_datagrams && self.flight_count > 0;
        (self.has_datagram_failure || self.has_sent_part) && !is_datagram_pending && !self.has_connection()
    }
}

/// The open requests of one state machine, with their connections and cookies.
#[derive(Debug)]
pub(crate) struct RequestTable {
    entries: LiteMap<RequestId, Entry>,
    sent_datagrams: Vec<SentDatagram>,
    /// The key and the replica count of each node.
    keys: Vec<(PublicKey, usize)>,
    websocket_entries: std::ops::Range<usize>,
    machines: LiteMap<Endpoint, Machine>,
    plain_replies: LiteMap<RequestId, (Carrier, Vec<u8>)>,
    /// The requests for attestations that machines have accepted with a hello, until the caller takes them.
    accepted_attachments: Vec<(RequestId, Endpoint, Nonce)>,
    /// Whether a request other than a [`PlainRequest`] has been opened.
    has_timed_request: bool,
    /// The datagrams and the attempts that have had a valid reply, other than a ticket.
    answer_count: u32,
    /// Whether one of those was no hello.
    is_served: bool,
    /// The unverified reports that hello replies have brought.
    load_reports: Vec<LoadReport>,
    /// Whether a request that can travel by datagram has been answered over Noise.
    has_fallback_answer: bool,
    /// Whether the client's link carries large chunks. It is false after a repeated request, until one arrives.
    passes_large_chunks: Option<bool>,
    /// The request for an update that may be answered together with a relay request in the same packet.
    pub(crate) joint_request: Option<RequestId>,
    idle_connections: Vec<ConnectionId>,
    /// By peer, the reads of its failed connections that their bytes do not account for.
    wasted_read_counts: LiteMap<usize, u32>,
    /// Whether the client itself has failed to send a request.
    has_local_failure: bool,
    /// The hello replies and the tickets so far.
    status_count: usize,
    connection_count: u32,
    session: u32,
    /// Draws the tags.
    generator: StdRng,
    round_trip: RoundTripEstimate,
    /// The length of the longest sequence of dependent round trips.
    round_trip_count: usize,
    actions: VecDeque<Action>,
    budget: TrafficBudget,
    /// The allowance of the transmissions outside full attempts.
    allowance: Allowance,
    is_over_budget: bool,
}

impl RequestTable {
    /// The indexes of [`Endpoint`] count `nodes`.
    pub(crate) fn new<'a>(
        seed: [u8; 32],
        nodes: impl IntoIterator<Item = &'a Candidate>,
        budget: TrafficBudget,
        allowance: Allowance,
    ) -> Self {
        let mut generator = StdRng::from_seed(seed);
        let mut table = Self {
            entries: LiteMap::new(),
            sent_datagrams: Vec::new(),
            keys: nodes.into_iter().map(|node| (node.key, node.replica_count)).collect(),
            websocket_entries: 0..0,
            machines: LiteMap::new(),
            plain_replies: LiteMap::new(),
            accepted_attachments: Vec::new(),
            has_timed_request: false,
            answer_count: 0,
            is_served: false,
            load_reports: Vec::new(),
            has_fallback_answer: false,
            passes_large_chunks: None,
            joint_request: None,
            idle_connections: Vec::new(),
            wasted_read_counts: LiteMap::new(),
            has_local_failure: false,
            status_count: 0,
            connection_count: 0,
            session: generator.random(),
            generator,
            round_trip: RoundTripEstimate::default(),
            round_trip_count: 0,
            actions: VecDeque::new(),
            budget,
            allowance,
            is_over_budget: false,
        };
        table.inherit_tickets();
        table
    }

    /// Returns whether the budget has denied a transmission. The state machine must then end before
    /// it expires another request, because that request's timer may still run.
    pub(crate) fn is_over_budget(&self) -> bool {
        self.is_over_budget
    }

    pub(crate) fn entries(&self) -> &LiteMap<RequestId, Entry> {
        &self.entries
    }

    pub(crate) fn round_trip_count(&self) -> usize {
        self.round_trip_count
    }

    /// Returns the wait for a reply before a datagram counts as lost.
    pub(crate) fn get_retransmission_timeout(&self) -> Duration {
        self.round_trip.get_retransmission_timeout()
    }

    pub(crate) fn get_spread_allowance(&self) -> Duration {
        self.round_trip.get_spread_allowance()
    }

    pub(crate) fn has_datagram_answer(&self) -> bool {
        self.machines.values().any(|machine| machine.has_datagram_answer)
    }

    /// Returns whether machines have answered, and none of them by datagram.
    pub(crate) fn is_udp_blocked(&self) -> bool {
        self.has_fallback_answer && !self.has_datagram_answer()
    }

    /// Returns whether a connection is the better carrier for `entry`.
    pub(crate) fn prefers_stream(&self, entry: &Entry) -> bool {
        let has_message = !matches!(entry.plain, Some(PlainRequest::Data { message: None, .. }));
        !entry.uses_datagrams
            || entry.has_datagram_failure
            || (has_message && (self.is_udp_blocked() || self.has_idle_connection(entry.endpoint)))
    }

    pub(crate) fn has_fallback_answer(&self) -> bool {
        self.has_fallback_answer
    }

    pub(crate) fn machines(&self) -> &LiteMap<Endpoint, Machine> {
        &self.machines
    }

    pub(crate) fn get_machine(&self, endpoint: Endpoint) -> &Machine {
        static UNKNOWN: LazyLock<Machine> = LazyLock::new(Machine::default);
        self.machines.get(&endpoint).unwrap_or(&UNKNOWN)
    }

    pub(crate) fn answer_count(&self) -> u32 {
        self.answer_count
    }

    pub(crate) fn has_replicas(&self, peer: usize) -> bool {
        self.keys[peer].1 > 1
    }

    pub(crate) fn is_served(&self) -> bool {
        self.is_served
    }

    pub(crate) fn budget(&self) -> &TrafficBudget {
        &self.budget
    }

    pub(crate) fn has_local_failure(&self) -> bool {
        self.has_local_failure
    }

    pub(crate) fn status_count(&self) -> usize {
        self.status_count
    }

    #[cfg(feature = "random-policy")]
    pub(crate) fn count_nodes(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn has_cookie(&self, endpoint: Endpoint) -> bool {
        self.get_machine(endpoint).get_cookie().is_some()
    }

    /// Returns the machines that have answered by any carrier.
    pub(crate) fn list_answering_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.machines
            .iter()
            .filter(|(_, machine)| machine.answered_at.is_some())
            .map(|(endpoint, _)| *endpoint)
    }

    pub(crate) fn has_idle_connection(&self, endpoint: Endpoint) -> bool {
        self.idle_connections.iter().any(|connection| connection.endpoint == endpoint)
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Adds the request `id`, which `timeouts` has opened. Without a `form`, it travels only over Noise.
    pub(crate) fn insert(
        &mut self,
        timeouts: &Timeouts,
        id: RequestId,
        endpoint: Endpoint,
        form: Option<DatagramForm>,
    ) -> &mut Entry {
        self.has_timed_request = true;
        self.insert_entry(timeouts, id, endpoint, form)
    }

    fn insert_entry(
        &mut self,
        timeouts: &Timeouts,
        id: RequestId,
        endpoint: Endpoint,
        form: Option<DatagramForm>,
    ) -> &mut Entry {
        let form = form.filter(|_| !self.is_websocket(endpoint));
        let (uses_datagrams, now) = (form.is_some(), timeouts.clock().now());
        let DatagramForm { nonce, data } = form.unwrap_or(DatagramForm { nonce: None, data: None });
        let (tip, parts) = data.unzip();
        let entry = Entry {
            endpoint,
            pending_since: now,
            needs_admission: false,
            is_control: false,
            is_deferred: false,
            first_sent_at: None,
            resent_at: None,
            flight_count: 0,
            flight_at: now,
            progress_at: None,
            uses_datagrams,
            has_datagram_failure: false,
            first_attempt_at: None,
            failed_attempt_count: 0,
            is_unreachable: false,
            remote_failure_count: 0,
            has_send_error: false,
            has_sent_part: false,
            plain: None,
            nonce,
            tip,
            bodies: parts.into_iter().flatten().map(|part| (part, Body::default())).enumerate().collect(),
            connection: None,
        };
        self.entries.insert(id, entry);
        &mut self.entries[&id]
    }

    /// Transmits what is unanswered of `id`, unless it has a connection already or cannot use `carrier`.
    pub(crate) fn send(&mut self, protocol: &mut impl Protocol, id: RequestId, carrier: Carrier) {
        self.send_with_allowance(protocol, id, carrier, self.allowance);
    }

    /// Like [`Self::send`], but deducts the traffic from `allowance`.
    pub(crate) fn send_with_allowance(
        &mut self,
        protocol: &mut impl Protocol,
        id: RequestId,
        carrier: Carrier,
        allowance: Allowance,
    ) {
        match (self.entries.get(&id), carrier) {
            (Some(entry), _)
                if !entry.can_repeat() || self.get_due_time(protocol.timeouts_mut(), id).is_some() => {}
            (Some(entry), Carrier::Datagram) if entry.uses_datagrams || self.may_be_offline(entry) => {
                let traffic = Traffic::from_datagrams(self.count_flight_datagrams(entry));
                let attachment = entry.create_attachment(protocol);
                if self.deduct_traffic(allowance, traffic) {
                    self.send_flight(protocol.timeouts_mut(), id, attachment);
                    protocol.timeouts_mut().record_datagram(id);
                }
            }
            (Some(entry), Carrier::Stream) if !entry.has_connection() => {
                self.send_attempt(protocol, id, allowance)
            }
            _ => {}
        }
    }

    /// Returns whether `traffic` may be sent.
    fn deduct_traffic(&mut self, allowance: Allowance, traffic: Traffic) -> bool {
        self.is_over_budget |= !self.budget.deduct_traffic(allowance, traffic);
        !self.is_over_budget
    }

    /// Ends `id` without an answer.
    pub(crate) fn cancel(&mut self, protocol: &mut impl Protocol, id: RequestId) {
        protocol.timeouts_mut().cancel_request(id);
        self.remove_ended_requests(protocol.timeouts_mut());
    }

    /// A connection that such a request still has owes responses, so it cannot carry another.
    fn remove_ended_requests(&mut self, timeouts: &Timeouts) {
        self.entries.retain(|id, entry| {
            let is_open = timeouts.is_open(*id);
            if !is_open && let Some(connection) = &entry.connection {
                self.actions.push_back(Action::Close { connection: connection.id });
            }
            is_open
        });
    }

    /// Advances the clock to the driver's time `now`, and passes the reply in `input` to `protocol`.
    pub(crate) fn handle_input(&mut self, protocol: &mut impl Protocol, now: Duration, input: &Input<'_>) {
        protocol.timeouts_mut().clock_mut().advance_to(now);
        self.machines.iter_mut().for_each(|(_, machine)| machine.remove_expired_cookie(now));
        self.has_local_failure |= matches!(
            input,
            Input::UnsentDatagram(_)
                | Input::UnsentRequest(_)
                | Input::Disconnect { failure: ConnectionFailure::Local, .. }
        );
        match *input {
            Input::Datagram(_) if !HAS_DATAGRAMS => {}
            Input::Datagram(datagram) => self.receive_datagram(protocol, datagram),
            Input::DatagramError(endpoint) => self.record_send_error(protocol.timeouts_mut(), endpoint),
            Input::UnsentDatagram(endpoint) => protocol.timeouts_mut().record_unsent_datagram(endpoint),
            Input::UnsentRequest(connection) => {
                if let Some(id) = self.find_request(connection) {
                    protocol.timeouts_mut().record_unsent_request(id);
                }
            }
            Input::ReadPass { has_backlog } => protocol.timeouts_mut().record_read_pass(has_backlog),
            Input::Bytes { connection, byte_count } => {
                self.receive_bytes(protocol.timeouts_mut(), connection, byte_count)
            }
            Input::ForeignBytes(count) => protocol.timeouts_mut().clock_mut().record_foreign_bytes(count),
            Input::Connected(connection) => self.record_connect(protocol.timeouts_mut(), connection),
            Input::Message(connection, message) => self.receive_message(protocol, connection, message),
            Input::Disconnect { connection, failure, .. } => {
                self.record_disconnect(protocol.timeouts_mut(), connection, failure)
            }
            Input::Lookup { endpoint, is_pending } => {
                protocol.timeouts_mut().record_lookup(endpoint, is_pending)
            }
            Input::Interruption => protocol.timeouts_mut().clock_mut().record_interruption(),
            Input::NoAddress(_) | Input::ReplicaCount { .. } | Input::Timeout => {}
        }
        self.remove_ended_requests(protocol.timeouts_mut());
    }

    /// Until a request with a timeout has been opened, the clock would only take the wait for a hello reply for a slow link.
    fn record_read(&self, timeouts: &mut Timeouts, byte_count: usize) {
        if self.has_timed_request || self.entries.is_empty() {
            timeouts.clock_mut().record_read(byte_count);
        }
    }

    /// Reports that `endpoint` has answered the transmission with `stamp`, and closes the connections from before an outage.
    fn record_control(
        &mut self,
        timeouts: &mut Timeouts,
        endpoint: Endpoint,
        carrier: Carrier,
        stamp: SendStamp,
    ) {
        if self.is_websocket(endpoint) {
            return;
        }
        for id in timeouts.record_control(endpoint, carrier, stamp) {
            self.close_connection(timeouts, id);
        }
    }

    fn record_round_trip(&mut self, timeouts: &mut Timeouts, round_trip: Duration) {
        self.round_trip.record_sample(round_trip);
        timeouts.record_round_trip(round_trip);
    }
}
