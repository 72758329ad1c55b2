//! The table of open requests, for claims, data, audits, payments, polls and lists.
//!
//! The table carries requests by datagram and over Noise, and matches the replies. It never decides
//! when to send: [`RequestTable::send_with_allowance`] is the only function that transmits, and it reports each
//! transmission to the [`Timeouts`]. A request has a connection to itself, so none waits behind another.
//! Each transmission is deducted from the call's [`TrafficBudget`].

mod attempt;
mod body;
mod budget;
mod datagrams;
mod interface;
mod round_trip;
mod streams;
#[cfg(test)]
mod tests;
mod untracked;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

pub use budget::{Allowance, Traffic, TrafficBudget};
pub use interface::{Action, ConnectionId, Input, StateMachine};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_verifier::{ConnectionFailure, Endpoint, RequestId, Timeouts};
use superblock_wire::{
    Request,
    datagram::{Cookie, Nonce, SignedClaim},
    message::ShortHash,
    relay::RelayRequest,
};

pub(crate) use self::body::{Body, Insertion};
use self::{datagrams::SentDatagram, round_trip::RoundTripEstimate, streams::Connection};

/// A node accepts a cookie for at least 30 s.
const COOKIE_LIFETIME: Duration = Duration::from_secs(27);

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
        header_limit: u16,
    },
    Query(Request),
    /// The claims of other peers, which concern no tip. A node cannot repeat a part of its answer.
    Relay(RelayRequest),
}

/// How a request travels by datagram.
#[derive(Clone, Debug)]
pub(crate) struct DatagramForm {
    /// For a claim: the request itself, or the way to the cookie that `data` needs.
    pub(crate) nonce: Nonce,
    pub(crate) data: Option<(ShortHash, Vec<Part>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Carrier {
    Datagram,
    Stream,
}

/// One open request. All times are link times.
#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) endpoint: Endpoint,
    pub(crate) pending_since: Duration,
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
    /// Whether the budget has denied a repeat after its timeout.
    has_denied_repeat: bool,
    nonce: Nonce,
    tip: Option<ShortHash>,
    /// The unanswered parts, by their index in the [`DatagramForm`].
    bodies: BTreeMap<usize, (Part, Body)>,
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
        self.flight_count > 0 || self.first_attempt_at.is_some()
    }

    pub(crate) fn is_data_request(&self) -> bool {
        self.tip.is_some()
    }
}

/// The open requests of one state machine, with their connections and cookies.
#[derive(Debug)]
pub(crate) struct RequestTable {
    entries: BTreeMap<RequestId, Entry>,
    sent_datagrams: Vec<SentDatagram>,
    /// Each with the run time of its arrival.
    cookies: BTreeMap<Endpoint, (Cookie, Duration)>,
    /// The time of the last valid reply of each machine.
    answer_times: BTreeMap<Endpoint, Duration>,
    idle_connections: Vec<ConnectionId>,
    /// By peer, the reads of its failed connections that their bytes do not account for.
    wasted_read_counts: BTreeMap<usize, u32>,
    /// For each machine that has answered by datagram, whether its last claim had an overload mark.
    overload_marks: BTreeMap<Endpoint, bool>,
    /// The machines that have answered a new connection without the delay of a lost packet.
    prompt_machines: BTreeSet<Endpoint>,
    /// The other new connections that have been answered.
    slow_handshake_count: usize,
    /// For each machine that has answered a new connection, whether the last such connect had lost a packet.
    connect_losses: BTreeMap<Endpoint, bool>,
    /// Whether the client itself has failed to send a request.
    has_local_failure: bool,
    /// The new chunks of all answers but those of relays.
    round_chunk_count: usize,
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
    pub(crate) fn new(seed: [u8; 32], budget: TrafficBudget, allowance: Allowance) -> Self {
        let mut generator = StdRng::from_seed(seed);
        Self {
            entries: BTreeMap::new(),
            sent_datagrams: Vec::new(),
            cookies: BTreeMap::new(),
            answer_times: BTreeMap::new(),
            overload_marks: BTreeMap::new(),
            prompt_machines: BTreeSet::new(),
            slow_handshake_count: 0,
            idle_connections: Vec::new(),
            wasted_read_counts: BTreeMap::new(),
            connect_losses: BTreeMap::new(),
            has_local_failure: false,
            round_chunk_count: 0,
            connection_count: 0,
            session: generator.random(),
            generator,
            round_trip: RoundTripEstimate::default(),
            round_trip_count: 0,
            actions: VecDeque::new(),
            budget,
            allowance,
            is_over_budget: false,
        }
    }

    /// Returns whether the budget has denied a request that had not timed out. The state machine must then end before
    /// it expires another request, because that request's timer may still run.
    pub(crate) fn is_over_budget(&self) -> bool {
        self.is_over_budget
    }

    pub(crate) fn entries(&self) -> &BTreeMap<RequestId, Entry> {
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

    /// Returns the machines that have answered by datagram.
    pub(crate) fn list_datagram_sources(&self) -> impl Iterator<Item = Endpoint> + Clone {
        self.cookies.keys().copied()
    }

    pub(crate) fn has_datagram_answer(&self) -> bool {
        !self.overload_marks.is_empty()
    }

    /// Returns whether the last claim datagram of `endpoint` had an overload mark.
    pub(crate) fn get_overload_mark(&self, endpoint: Endpoint) -> Option<bool> {
        self.overload_marks.get(&endpoint).copied()
    }

    /// Returns whether `endpoint` has answered without an overload mark, or promptly on a new connection.
    pub(crate) fn has_spare_capacity(&self, endpoint: Endpoint) -> bool {
        self.get_overload_mark(endpoint) == Some(false) || self.prompt_machines.contains(&endpoint)
    }

    pub(crate) fn has_prompt_handshake(&self) -> bool {
        !self.prompt_machines.is_empty()
    }

    pub(crate) fn slow_handshake_count(&self) -> usize {
        self.slow_handshake_count
    }

    /// Returns whether the connects to most of the machines that have answered over Noise had lost a packet.
    pub(crate) fn has_connect_losses(&self) -> bool {
        2 * self.connect_losses.values().filter(|has_loss| **has_loss).count() > self.connect_losses.len()
    }

    pub(crate) fn has_local_failure(&self) -> bool {
        self.has_local_failure
    }

    pub(crate) fn round_chunk_count(&self) -> usize {
        self.round_chunk_count
    }

    pub(crate) fn has_cookie(&self, endpoint: Endpoint) -> bool {
        self.cookies.contains_key(&endpoint)
    }

    /// Returns the machines that have answered by any carrier.
    pub(crate) fn list_answering_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.answer_times.keys().copied()
    }

    pub(crate) fn get_answer_time(&self, endpoint: Endpoint) -> Option<Duration> {
        self.answer_times.get(&endpoint).copied()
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
    ) {
        let (uses_datagrams, now) = (form.is_some(), timeouts.clock().now());
        let DatagramForm { nonce, data } =
            form.unwrap_or(DatagramForm { nonce: Nonce::default(), data: None });
        let (tip, parts) = data.unzip();
        let entry = Entry {
            endpoint,
            pending_since: now,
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
            has_denied_repeat: false,
            nonce,
            tip,
            bodies: parts.into_iter().flatten().map(|part| (part, Body::default())).enumerate().collect(),
            connection: None,
        };
        self.entries.insert(id, entry);
    }

    /// Transmits what is unanswered of `id`, unless it has a connection already or cannot use `carrier`.
    pub(crate) fn send(&mut self, protocol: &mut impl Protocol, id: RequestId, carrier: Carrier) {
        self.send_with_allowance(protocol, id, carrier, self.allowance);
    }

    /// Like [`Self::send`], but deducts the traffic from `allowance` until `id` has timed out.
    pub(crate) fn send_with_allowance(
        &mut self,
        protocol: &mut impl Protocol,
        id: RequestId,
        carrier: Carrier,
        allowance: Allowance,
    ) {
        let has_expired = protocol.timeouts_mut().has_expired(id);
        let allowance = if has_expired { Allowance::OptionalRequests } else { allowance };
        match (self.entries.get(&id), carrier) {
            // A second answer could hold other claims, and would arrive after the request has ended.
            (Some(entry), _)
                if entry.is_sent()
                    && entry.bodies.values().any(|(part, _)| matches!(part, Part::Relay(_))) => {}
            (Some(entry), Carrier::Datagram) if entry.uses_datagrams || self.may_be_offline(entry) => {
                let traffic = Traffic::from_datagrams(self.count_flight_datagrams(entry));
                if self.deduct_traffic(id, allowance, traffic) {
                    self.send_flight(protocol.timeouts_mut(), id);
                    protocol.timeouts_mut().record_datagram(id);
                }
            }
            (Some(entry), Carrier::Stream) if !entry.has_connection() => {
                self.send_attempt(protocol, id, allowance)
            }
            _ => {}
        }
    }

    /// Returns whether `id` may send `traffic`.
    fn deduct_traffic(&mut self, id: RequestId, allowance: Allowance, traffic: Traffic) -> bool {
        let is_permitted = self.budget.deduct_traffic(allowance, traffic);
        if allowance == Allowance::OptionalRequests {
            self.entries.entry(id).and_modify(|entry| entry.has_denied_repeat |= !is_permitted);
        } else {
            self.is_over_budget |= !is_permitted;
        }
        is_permitted
    }

    /// Returns whether `id` has timed out and is no longer repeated. It can still be answered.
    pub(crate) fn has_stopped_repeats(&self, timeouts: &Timeouts, id: RequestId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.has_denied_repeat) && timeouts.has_expired(id)
    }

    /// Ends `id` without an answer.
    pub(crate) fn cancel(&mut self, protocol: &mut impl Protocol, id: RequestId) {
        protocol.timeouts_mut().cancel_request(id);
        self.remove_ended_requests(protocol.timeouts_mut());
    }

    /// A connection that such a request still has owes responses, so it cannot carry another.
    fn remove_ended_requests(&mut self, timeouts: &Timeouts) {
        let ended = self.entries.extract_if(.., |id, _| !timeouts.is_open(*id));
        let connections = ended.filter_map(|(_, entry)| entry.connection);
        self.actions.extend(connections.map(|connection| Action::Close { connection: connection.id }));
    }

    /// Advances the clock to the driver's time `now`, and passes the reply in `input` to `protocol`.
    pub(crate) fn handle_input(&mut self, protocol: &mut impl Protocol, now: Duration, input: &Input<'_>) {
        protocol.timeouts_mut().clock_mut().advance_to(now);
        let run_time = protocol.timeouts_mut().clock().run_time();
        self.cookies.retain(|_, (_, time)| run_time - *time < COOKIE_LIFETIME);
        self.has_local_failure |= matches!(
            input,
            Input::UnsentDatagram(_)
                | Input::UnsentRequest(_)
                | Input::Disconnect { failure: ConnectionFailure::Local, .. }
        );
        match *input {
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

    fn record_round_trip(&mut self, timeouts: &mut Timeouts, round_trip: Duration) {
        self.round_trip.record_sample(round_trip);
        timeouts.record_round_trip(round_trip);
    }
}
