//! The event loop of one simulated sync. It moves bytes and time, and holds no policy of the client.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_client_core::sync::{
    self, ConnectionFailure, ConnectionId, Endpoint, Input, StateMachine, SyncMachine,
};
use superblock_testkit::adversary::Action;
use superblock_wire::{
    ClaimDetails, Complaint, Request, Response, StreamHello,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Nonce, Subject, split_bundle},
    decode, enable_signature_cache,
    message::{MAXIMUM_REQUEST_BYTES, ShortHash},
};
use tracing::trace;

use super::{
    DatagramService, DeliveredAnswer, DeliveredClaim, DeliveredComplaint, Exchange, PeerContext, PeerRecord,
    SyncRecord, SyncSetup,
    alteration::{is_round, unpack_requests},
    peer::skip_ranges,
    relay::{Relays, find_relay_datagram, find_relay_request},
    stream::{Content, Loss, Stream},
    watchdog::{OutputCounter, record_event},
};

/// Far above the events of any sync, so that reaching it shows a livelock.
const EVENT_LIMIT: usize = 1_000_000;
/// The same for the timeouts of one sync. A driver that gets this many spins.
pub(super) const TIMEOUT_LIMIT: usize = 50_000;

/// The IPv4 and UDP headers, which even an empty datagram puts on the link.
const UDP_HEADER_BYTES: usize = 28;

/// A datagram on its way to the client.
#[derive(Clone)]
struct Reply {
    endpoint: Endpoint,
    /// The index in [`PeerRecord::datagrams`] of the request that caused it.
    request_index: usize,
    bytes: Vec<u8>,
}

/// The first transmission of a query.
#[derive(Clone)]
struct Query {
    tip: ShortHash,
    request: Request,
    time: Duration,
    round_index: usize,
}

struct Connection<'a> {
    id: ConnectionId,
    stream: Stream<'a>,
    /// The details that precede the next claim.
    details: Option<ClaimDetails>,
    /// The time of the connect, until the first message.
    start_time: Option<Duration>,
    /// The indexes in [`PeerRecord::exchanges`] of its messages, each with that message.
    exchanges: BTreeMap<usize, Request>,
}

/// What the client's link delivers next.
#[derive(Clone, Copy)]
enum Source {
    Datagram,
    Stream { serial: u32 },
}

struct Network<'a> {
    setup: &'a SyncSetup,
    machine: SyncMachine,
    random: Pcg64Mcg,
    now: Duration,
    downlink_free_time: Duration,
    uplink_free_time: Duration,
    longest_queue_delay: Duration,
    /// By the time at which each reaches the client's link, and then by the order of creation.
    replies: BTreeMap<(Duration, usize), Reply>,
    reply_count: usize,
    timeout_count: usize,
    outputs: OutputCounter,
    last_action_time: Duration,
    /// The replies that have reached [`SyncSetup::reply_filter`].
    filtered_count: usize,
    /// The open connections, by serial.
    connections: BTreeMap<u32, Connection<'a>>,
    /// By node: the peers, the monitors and the entries.
    records: Vec<PeerRecord>,
    complaints: Vec<DeliveredComplaint>,
    relays: Relays<'a>,
    /// The reports of the actions that were dropped for lack of an address.
    lookup_failures: VecDeque<Input<'static>>,
    /// By peer.
    queries: Vec<Vec<Query>>,
}

/// Returns the nonce for which a claim in the answer to `message` is signed.
fn find_nonce(message: &Request) -> Option<Nonce> {
    unpack_requests(message).iter().chain([message]).find_map(|request| match request {
        Request::SignedClaim { nonce } | Request::SignedBatch { nonce, .. } => Some(*nonce),
        _ => None,
    })
}

fn is_claim_request(message: &Request) -> bool {
    let is_claim = |request: &Request| {
        matches!(request, Request::Claim | Request::Update { .. } | Request::SignedClaim { .. })
    };
    unpack_requests(message).iter().any(is_claim)
}

pub(super) fn run_network(setup: &SyncSetup) -> SyncRecord {
    enable_signature_cache();
    let mut random = Pcg64Mcg::seed_from_u64(setup.seed);
    let machine = setup.create_machine(setup.list_candidates(), true, Duration::ZERO, &mut random);
    let mut network = Network {
        setup,
        machine,
        random,
        now: Duration::ZERO,
        downlink_free_time: Duration::ZERO,
        uplink_free_time: Duration::ZERO,
        longest_queue_delay: Duration::ZERO,
        replies: BTreeMap::new(),
        reply_count: 0,
        timeout_count: 0,
        outputs: OutputCounter::default(),
        last_action_time: Duration::ZERO,
        filtered_count: 0,
        connections: BTreeMap::new(),
        relays: Relays::new(setup),
        lookup_failures: VecDeque::new(),
        queries: vec![Vec::new(); setup.count_nodes()],
        records: vec![PeerRecord::default(); setup.count_nodes()],
        complaints: Vec::new(),
    };
    for _ in 0..EVENT_LIMIT {
        record_event();
        let idle_duration =
            (network.now - network.last_action_time) * u32::from(network.connections.is_empty());
        network.perform_actions();
        if let Some(outcome) = network.machine.poll_outcome() {
            network.check_liveness(&outcome, idle_duration);
            while let Some(&serial) = network.connections.keys().next() {
                network.close_connection(serial);
            }
            // A peer that has been drawn after its advisory claim needs no further request.
            for (peer, record) in network.records.iter_mut().enumerate() {
                let claim =
                    record.claims.first().filter(|_| network.machine.is_drawn(Endpoint { peer, replica: 0 }));
                record.asked_time = record.asked_time.or(claim.map(|claim| claim.request_time));
            }
            let Network {
                now: elapsed,
                timeout_count,
                longest_queue_delay,
                records: mut peers,
                relays,
                complaints,
                ..
            } = network;
            let entries = peers.split_off(setup.peers.len() + setup.monitors.len());
            let (monitors, attestations) = (peers.split_off(setup.peers.len()), relays.attestations);
            return SyncRecord {
                outcome,
                elapsed,
                timeout_count,
                longest_queue_delay,
                peers,
                monitors,
                entries,
                attestations,
                complaints,
            };
        }
        network.deliver_event();
    }
    panic!("the sync with seed {} has no outcome after {EVENT_LIMIT} events", setup.seed);
}

impl Network<'_> {
    /// Panics if the sync has reached its deadline after `idle_duration` with nothing to send, no connection and no ticket.
    fn check_liveness(&self, outcome: &sync::SyncOutcome, idle_duration: Duration) {
        let SyncSetup { options, seed, uses_random_policy, suspensions, .. } = self.setup;
        // The longest backoff is a third of the deadline, with a jitter.
        let limit = (options.deadline / 2).max(options.claim_timeout.saturating_mul(3));
        let is_stuck =
            self.now >= options.deadline && idle_duration.saturating_sub(outcome.queued_duration) > limit;
        assert!(
            !is_stuck || *uses_random_policy || !suspensions.is_empty(),
            "the sync with seed {seed} has sent nothing for its last {idle_duration:?}, and ends with {:?}",
            outcome.result.as_ref().err()
        );
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.machine.poll_action() {
            self.outputs.record_output(self.now);
            self.last_action_time = self.now;
            self.perform_action(action);
        }
    }

    fn perform_action(&mut self, action: sync::Action) {
        let lacks_address = |endpoint| !self.setup.get_machine(endpoint).has_address;
        match action {
            sync::Action::SendDatagram { endpoint, .. } if lacks_address(endpoint) => {
                self.lookup_failures.extend([Input::NoAddress(endpoint), Input::UnsentDatagram(endpoint)]);
            }
            sync::Action::Connect { connection } if lacks_address(connection.endpoint) => {
                let (failure, cause) = (ConnectionFailure::Local, "the lookup failed".to_owned());
                self.lookup_failures.extend([
                    Input::NoAddress(connection.endpoint),
                    Input::Disconnect { connection, failure, cause },
                ]);
            }
            sync::Action::Send { connection, .. } if lacks_address(connection.endpoint) => {}
            sync::Action::SendDatagram { endpoint, datagram } => self.send_datagram(endpoint, &datagram),
            sync::Action::Connect { connection } => self.open_connection(connection),
            sync::Action::Send { connection, request } => self.send_message(connection, &request),
            sync::Action::Close { connection } => {
                trace!(now = ?self.now, ?connection, "closed");
                self.close_connection(connection.serial);
            }
        }
    }

    /// Records a `complaint` that is sent to `endpoint`, if that is a running monitor which can verify it.
    fn record_complaint(&mut self, endpoint: Endpoint, complaint: &Complaint) {
        let setup = self.setup;
        let monitor =
            endpoint.peer.checked_sub(setup.peers.len()).filter(|index| *index < setup.monitors.len());
        let node_count = setup.peers.len() + setup.monitors.len() + setup.entries.len();
        assert!(
            monitor.is_some() || endpoint.peer >= node_count - setup.websocket_count,
            "the client complains only to monitors and WebSocket entries"
        );
        let peer = setup.find_peer(&complaint.peer).expect("the client complains only about peers");
        let key_pair = setup.get_key_pair(peer);
        let verified = complaint.verify(
            &setup.consensus.genesis().hash,
            &key_pair.public_key(),
            &key_pair.signing_key(),
        );
        let (claim, details) = verified.expect("the client forwards only authentic claims");
        // An entry can drop it.
        let Some(monitor) = monitor else { return };
        let is_known = |index: usize| {
            self.relays.attestations.iter().any(|own| {
                own.monitor == index && complaint.seed.challenges.contains(&own.attestation.challenge)
            })
        };
        let has_majority =
            2 * (0..setup.monitors.len()).filter(|index| is_known(*index)).count() > setup.monitors.len();
        if setup.get_machine(endpoint).is_running(self.now) && (is_known(monitor) || has_majority) {
            self.complaints.push(DeliveredComplaint { monitor, peer, claim, details });
        }
    }

    /// Returns the time at which `byte_count` more bytes have left the client.
    fn occupy_uplink(&mut self, byte_count: usize) -> Duration {
        self.uplink_free_time =
            self.uplink_free_time.max(self.now) + self.setup.compute_transfer_time(byte_count);
        self.uplink_free_time
    }

    fn draw_context(&mut self, endpoint: Endpoint, now: Duration, index: usize) -> PeerContext {
        self.setup.build_context(endpoint, now, index, self.random.random())
    }

    /// Draws no random number for a `probability` of 0.
    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    fn is_datagram_lost(&mut self, endpoint: Endpoint) -> bool {
        let is_lost = !self.setup.blocks_udp && self.random.random_bool(self.setup.loss_probability);
        self.records[endpoint.peer].lost_datagram_count += usize::from(is_lost);
        is_lost || self.setup.blocks_udp
    }

    fn send_datagram(&mut self, endpoint: Endpoint, datagram: &[u8]) {
        assert!(datagram.len() <= MAXIMUM_DATAGRAM_SIZE, "the client sent {} bytes at once", datagram.len());
        let record = &mut self.records[endpoint.peer];
        record.packets.push((record.datagrams.len(), datagram.len()));
        let departure_time =
            Some(self.occupy_uplink(datagram.len())).filter(|_| !self.is_datagram_lost(endpoint));
        split_bundle(datagram).for_each(|request| self.send_request(endpoint, request, departure_time));
    }

    /// A lost `datagram` has no `departure_time`.
    fn send_request(&mut self, endpoint: Endpoint, datagram: &[u8], departure_time: Option<Duration>) {
        let request = DatagramRequest::decode(datagram).expect("the client encodes valid datagrams");
        let (peer, relay_request) = (self.setup.get_machine(endpoint), find_relay_datagram(&request));
        if matches!(request, DatagramRequest::Claim { .. }) && self.machine.is_drawn(endpoint) {
            self.records[endpoint.peer].asked_time.get_or_insert(self.now);
        }
        let request_index = self.records[endpoint.peer].datagrams.len();
        trace!(now = ?self.now, ?endpoint, ?request, "datagram sent");
        let query_round_index = self.record_query(endpoint.peer, &request);
        if let Some((_, request)) = &relay_request {
            self.relays.record_request(&mut self.records, self.now, request, &self.machine);
        }
        self.records[endpoint.peer].datagrams.push((self.now, request.clone()));
        let Some(arrival_time) = departure_time.map(|time| time + peer.round_trip / 2) else { return };
        if peer.datagrams != DatagramService::Answered || !peer.is_reachable(arrival_time) {
            return;
        }
        if let DatagramRequest::Complaint { complaint, .. } = &request {
            self.record_complaint(endpoint, complaint);
        }
        let mut time = peer.draw_service_time(arrival_time, &mut self.random);
        let context = PeerContext { query_round_index, ..self.draw_context(endpoint, time, request_index) };
        let mut actions = (peer.answer_datagram)(context, datagram);
        if let Some(request) = &relay_request {
            actions = self.relays.complete_datagrams(endpoint, time, request, actions);
        }
        for action in actions {
            match action {
                Action::Delay(delay) => time += delay,
                Action::Send(bytes) | Action::SendRaw(bytes) => {
                    self.queue_reply(time + peer.round_trip / 2, Reply { endpoint, request_index, bytes });
                }
                _ => break,
            }
        }
    }

    /// Records `datagram` if it is a new query, and returns its [`PeerContext::query_round_index`].
    fn record_query(&mut self, peer: usize, datagram: &DatagramRequest) -> usize {
        let DatagramRequest::Query { tip, request, .. } = datagram else { return 0 };
        let queries = &mut self.queries[peer];
        if let Some(query) = queries.iter().find(|query| query.tip == *tip && query.request == *request) {
            return query.round_index;
        }
        let round_index =
            queries.last().map_or(0, |last| last.round_index + usize::from(last.time < self.now));
        queries.push(Query { tip: *tip, request: request.clone(), time: self.now, round_index });
        self.records[peer].requests.push(request.clone());
        round_index
    }

    fn queue_reply(&mut self, time: Duration, reply: Reply) {
        let copy_count = 1 + usize::from(self.draw_event(self.setup.duplicate_probability));
        let is_lost = self.is_datagram_lost(reply.endpoint);
        for reply in iter::repeat_n(reply, if is_lost { 0 } else { copy_count }) {
            self.replies.insert((time, self.reply_count), reply);
            self.reply_count += 1;
        }
    }

    fn open_connection(&mut self, id: ConnectionId) {
        let (peer, index) = (self.setup.get_machine(id.endpoint), id.endpoint.peer);
        let context = self.draw_context(id.endpoint, self.now, self.records[index].connection_count);
        let record = &mut self.records[index];
        record.connection_count += 1;
        let mut stream = Stream::connect(peer, context, Loss::new(self.setup, &mut self.random, record));
        if self.draw_event(self.setup.reset_probability) {
            stream.schedule_link_reset(peer.round_trip.mul_f64(self.random.random_range(0.0..1.5)));
        }
        trace!(now = ?self.now, connection = ?id, "connect started");
        let connection =
            Connection { id, stream, details: None, start_time: Some(self.now), exchanges: BTreeMap::new() };
        let replaced = self.connections.insert(id.serial, connection);
        assert!(replaced.is_none(), "the client reused the connection serial {}", id.serial);
    }

    fn close_connection(&mut self, serial: u32) {
        let Some(connection) = self.connections.remove(&serial) else { return };
        for index in connection.exchanges.into_keys() {
            let exchange = &mut self.records[connection.id.endpoint.peer].exchanges[index];
            if !exchange.is_answered {
                exchange.end_time = self.now;
            }
        }
    }

    fn send_message(&mut self, id: ConnectionId, message: &[u8]) {
        assert!(
            message.len() <= MAXIMUM_REQUEST_BYTES,
            "the client sent a request of {} bytes",
            message.len()
        );
        let request: Request = decode(message).expect("the client encodes valid requests");
        let (time, relay_request) = (self.occupy_uplink(message.len()), find_relay_request(&request));
        relay_request.iter().for_each(|(_, request)| {
            self.relays.record_request(&mut self.records, self.now, request, &self.machine)
        });
        if let Request::Complaint(complaint) = &request {
            self.record_complaint(id.endpoint, complaint);
        }
        // The reply to a round can have a claim too.
        if (is_claim_request(&request) || is_round(&request)) && self.machine.is_drawn(id.endpoint) {
            self.records[id.endpoint.peer].asked_time.get_or_insert(self.now);
        }
        let connection =
            self.connections.get_mut(&id.serial).expect("the client sends only on open connections");
        let record = &mut self.records[id.endpoint.peer];
        let exchange_index = record.exchanges.len();
        connection.exchanges.insert(exchange_index, request.clone());
        record.exchanges.push(Exchange {
            replica: id.endpoint.replica,
            is_round: is_round(&request),
            start_time: connection.start_time.take().unwrap_or(self.now),
            end_time: self.now,
            is_answered: false,
        });
        let complete_actions = |now, actions| match &relay_request {
            Some(request) => self.relays.complete_messages(id.endpoint, now, request, actions),
            None => actions,
        };
        let loss = Loss::new(self.setup, &mut self.random, record);
        connection.stream.send_request(time, &request, exchange_index, complete_actions, loss);
        trace!(now = ?self.now, connection = ?id, requests = ?unpack_requests(&request), "message sent");
        record.message_count += 1;
        let requests = unpack_requests(&request).into_iter();
        record.requests.extend(requests.filter(|request| StreamHello::from_request(request).is_none()));
    }

    /// Returns the packet that has waited longest for the client's link, with the time of its last byte.
    fn find_next_packet(&self) -> Option<(Duration, Source)> {
        let datagram = self.replies.first_key_value().map(|((ready_time, _), reply)| {
            let is_passed = self.setup.reply_filter.is_passed(self.filtered_count);
            (
                (*ready_time, if is_passed { reply.bytes.len().max(UDP_HEADER_BYTES) } else { 0 }),
                Source::Datagram,
            )
        });
        let segments = self.connections.iter().filter_map(|(&serial, connection)| {
            Some((connection.stream.peek_packet()?, Source::Stream { serial }))
        });
        let ((ready_time, byte_count), source) =
            datagram.into_iter().chain(segments).min_by_key(|((ready_time, _), _)| *ready_time)?;
        Some((ready_time.max(self.downlink_free_time) + self.setup.compute_transfer_time(byte_count), source))
    }

    /// Delivers the next packet or timeout, whichever is earlier. A process that resumes with both
    /// pending may see either first.
    fn deliver_event(&mut self) {
        if let Some(input) = self.lookup_failures.pop_front() {
            return self.machine.handle_input(self.now, input);
        }
        let timeout = self.machine.poll_timeout();
        let packet = self.find_next_packet();
        let event_time = packet.map_or(timeout, |(time, _)| time.min(timeout)).max(self.now);
        self.now = skip_ranges(&self.setup.suspensions, event_time);
        let is_due = |time: Duration| time <= self.now;
        let packet = packet.filter(|(time, _)| is_due(*time));
        match packet.filter(|_| !is_due(timeout) || self.random.random()) {
            None => {
                self.outputs.record_output(self.now);
                self.timeout_count += 1;
                assert!(
                    self.timeout_count <= TIMEOUT_LIMIT,
                    "the client has set {TIMEOUT_LIMIT} timers by {:?}",
                    self.now
                );
                self.machine.handle_input(self.now, Input::Timeout);
            }
            Some((time, source)) => {
                self.downlink_free_time = time;
                match source {
                    Source::Datagram => self.deliver_datagram(),
                    Source::Stream { serial } => self.deliver_segment(serial, time),
                }
            }
        }
    }

    fn deliver_datagram(&mut self) {
        let ((ready_time, _), Reply { endpoint, request_index, bytes }) =
            self.replies.pop_first().expect("a reply is queued");
        self.longest_queue_delay = self.longest_queue_delay.max(self.downlink_free_time - ready_time);
        self.filtered_count += 1;
        if !self.setup.reply_filter.is_passed(self.filtered_count - 1) {
            self.records[endpoint.peer].lost_datagram_count += 1;
            return;
        }
        trace!(now = ?self.now, ?endpoint, kind = bytes.first(), length = bytes.len(), "datagram received");
        let record = &mut self.records[endpoint.peer];
        let reply = DatagramReply::decode(&bytes);
        record
            .answers
            .extend(reply.iter().filter_map(|reply| DeliveredAnswer::from_datagram(endpoint.replica, reply)));
        record.byte_count += bytes.len();
        record.packets.push((request_index, bytes.len()));
        record.junk_byte_count += if reply.is_none() { bytes.len() } else { 0 };
        // A reply whose tag the path has corrupted is addressed to no request, and so is lost.
        if let DatagramRequest::Claim { nonce, tag, .. } = &record.datagrams[request_index].1
            && let Some(DatagramReply::Claim { signed, tag: reply_tag, .. }) = &reply
            && reply_tag == tag
            && let Some((claim, details)) = self.setup.verify_claim(endpoint.peer, signed, nonce)
        {
            let first_request = record.datagrams.iter().find(
                |(_, request)| matches!(request, DatagramRequest::Claim { nonce: other, .. } if other == nonce),
            );
            record.claims.push(DeliveredClaim {
                time: self.now,
                request_time: first_request.expect("the answered request has this nonce").0,
                replica: endpoint.replica,
                claim,
                details: Some(details),
            });
        } else if let (Some(DatagramReply::Data { tag, chunk }), (_, datagram)) =
            (reply, &record.datagrams[request_index])
            && tag == datagram.get_tag()
            && let Some(request) = find_relay_datagram(datagram)
        {
            self.relays.record_chunk(&mut self.records, self.now, &request, chunk);
        }
        self.machine.handle_input(self.now, Input::Datagram(&bytes));
    }

    fn deliver_segment(&mut self, serial: u32, arrival_time: Duration) {
        let connection = self.connections.get_mut(&serial).expect("the packet is from an open connection");
        let (id, now) = (connection.id, self.now);
        let record = &mut self.records[id.endpoint.peer];
        let packet =
            connection.stream.read_packet(arrival_time, Loss::new(self.setup, &mut self.random, record));
        record.byte_count += packet.byte_count;
        let is_oversized =
            packet.announced_length.is_some_and(|length| length > self.machine.get_read_limit(id));
        if packet.byte_count > 0 {
            self.machine
                .handle_input(now, Input::Bytes { connection: Some(id), byte_count: packet.byte_count });
        }
        let (failure, cause) = match packet.content {
            _ if is_oversized => (ConnectionFailure::Corrupt, "the message exceeds the read limit"),
            Some(Content::Refusal) => (ConnectionFailure::Unreachable, "the connection was refused"),
            Some(Content::Failure) => {
                record.link_reset_count += u32::from(connection.stream.is_reset_by_link());
                (
                    if packet.byte_count > 0 { ConnectionFailure::Corrupt } else { ConnectionFailure::Reset },
                    "the connection failed",
                )
            }
            Some(Content::Connected) => {
                trace!(?now, connection = ?id, "connected");
                return self.machine.handle_input(now, Input::Connected(id));
            }
            Some(Content::Message { bytes: message, exchange_index, is_last }) => {
                trace!(?now, connection = ?id, kind = message.first(), length = message.len(), "message received");
                let answer = decode(&message)
                    .ok()
                    .and_then(|response| DeliveredAnswer::from_response(id.endpoint.replica, &response));
                record.answers.extend(answer);
                let exchange = &mut record.exchanges[exchange_index];
                (exchange.end_time, exchange.is_answered) = (now, is_last);
                let (request_time, request) = (exchange.start_time, &connection.exchanges[&exchange_index]);
                // An entry that is not drawn cannot be refuted.
                let is_drawn =
                    record.asked_time.is_some_and(|time| time <= request_time) || is_claim_request(request);
                record.has_message |= is_drawn
                    && !matches!(
                        decode(&message),
                        Ok(Response::Hello(_) | Response::Wait(_) | Response::Attestations(_))
                    );
                let claimed = match decode(&message) {
                    Ok(Response::RelayedClaims(reply)) => {
                        if let Some((Subject::Claim, request)) = find_relay_request(request) {
                            self.relays.record_reply(&mut self.records, now, &request, &reply);
                        }
                        None
                    }
                    Ok(Response::Attestations(reply)) => {
                        if let Some((Subject::Attestation, request)) = find_relay_request(request) {
                            self.relays.record_attestations(now, &request, &reply);
                        }
                        None
                    }
                    Ok(Response::SignedClaim { signed, known_tips }) => find_nonce(request)
                        .and_then(|nonce| {
                            self.setup.verify_claim(
                                id.endpoint.peer,
                                &signed.with_known_tips(known_tips),
                                &nonce,
                            )
                        })
                        .map(|(claim, details)| (claim, Some(details))),
                    Ok(Response::Details { details, .. } | Response::KnownTips { details, .. }) => {
                        connection.details = Some(details);
                        None
                    }
                    Ok(Response::Claim(claim)) => Some((claim, connection.details.take())),
                    Ok(Response::UnknownTip { claim, details }) => Some((claim, Some(details))),
                    _ => None,
                };
                self.records[id.endpoint.peer].claims.extend(claimed.map(|(claim, details)| {
                    DeliveredClaim { time: now, request_time, replica: id.endpoint.replica, claim, details }
                }));
                return self.machine.handle_input(now, Input::Message(id, &message));
            }
            None => return,
        };
        // The bytes may have started a step, which did not know of the failure.
        self.perform_actions();
        trace!(?now, connection = ?id, cause, "disconnected");
        self.close_connection(serial);
        self.machine
            .handle_input(now, Input::Disconnect { connection: id, failure, cause: cause.to_owned() });
    }
}
