//! Requests over Noise.

use std::time::Duration;

use superblock_verifier::{ConnectionFailure, RequestId, SendStamp, Timeouts};

use superblock_wire::{Response, StreamHello, decode, relay::RelayRequest};

use super::{
    Action, Allowance, Carrier, ConnectionId, Entry, Protocol, RequestTable, Traffic,
    admission::insert_stream_hello, plain::PLAIN_READ_LIMIT,
};

/// Each read stops the link clock for the time of a packet's headers. So a message may arrive in this many reads,
/// and in one more for each [`MINIMUM_READ_LENGTH`] bytes.
const READ_COUNT_ALLOWANCE: u32 = 64;
const MINIMUM_READ_LENGTH: u32 = 64;
/// The failed connections of all machines of a peer use up its allowance, down to this.
const MINIMUM_READ_COUNT_ALLOWANCE: u32 = 4;

/// The connection of one request.
#[derive(Debug)]
pub(super) struct Connection {
    pub(super) id: ConnectionId,
    is_connected: bool,
    /// The link time of its attempt, of its completed connect, or of its last message.
    active_at: Duration,
    /// The transmission of its request, until the first message of the answer.
    stamp: Option<SendStamp>,
    /// Whether its next message answers a [`StreamHello`].
    awaits_hello: bool,
    /// The request for attestations whose answer follows that.
    attachment: Option<RelayRequest>,
    /// The run time of its connect, until its first message.
    opened_at: Option<Duration>,
    /// The number of round trips that its next message completes.
    round_trip_count: usize,
    /// The bytes since its last message, and their reads.
    unconfirmed_byte_count: u32,
    unconfirmed_read_count: u32,
}

impl Connection {
    /// Returns the reads since its last message, less one for each [`MINIMUM_READ_LENGTH`] bytes.
    fn count_excess_reads(&self) -> u32 {
        self.unconfirmed_read_count.saturating_sub(self.unconfirmed_byte_count / MINIMUM_READ_LENGTH)
    }
}

impl Entry {
    /// Returns the link time of the last event on its connection, and whether the connect has completed.
    pub(crate) fn get_stream_activity(&self) -> Option<(Duration, bool)> {
        self.connection.as_ref().map(|connection| (connection.active_at, connection.is_connected))
    }

    fn uses_connection(&self, connection: ConnectionId) -> bool {
        self.connection.as_ref().is_some_and(|own| own.id == connection)
    }
}

impl RequestTable {
    /// Uses an idle connection to the request's machine, or opens one.
    pub(super) fn send_attempt(&mut self, protocol: &mut impl Protocol, id: RequestId, allowance: Allowance) {
        let entry = &self.entries[&id];
        let is_new_connection = !self.has_idle_connection(entry.endpoint);
        let hello = StreamHello { cookie: self.get_machine(entry.endpoint).get_cookie() };
        let attachment = entry.create_attachment(protocol);
        let mut messages = match &entry.plain {
            Some(plain) => Vec::from_iter(plain.encode_message(hello, attachment.clone())),
            None => protocol.start_attempt(id, is_new_connection),
        };
        let Some(first) = messages.first_mut() else { return };
        let with_hello =
            (is_new_connection && entry.needs_admission).then(|| insert_stream_hello(first, hello));
        let awaits_hello = with_hello.flatten().map(|message| *first = message).is_some() || entry.is_hello();
        if !self.deduct_traffic(allowance, Traffic::from_messages(&messages, is_new_connection)) {
            return;
        }
        let entry = self.entries.get_mut(&id).expect("the caller has found the entry");
        let idle = self.idle_connections.extract_if(.., |idle| idle.endpoint == entry.endpoint).next();
        let connection = idle.unwrap_or_else(|| {
            self.connection_count += 1;
            let connection = ConnectionId { endpoint: entry.endpoint, serial: self.connection_count };
            self.actions.push_back(Action::Connect { connection });
            connection
        });
        let now = protocol.timeouts_mut().clock().now();
        entry.first_attempt_at.get_or_insert(now);
        entry.record_transmission(now);
        entry.has_sent_part = true;
        self.actions.extend(messages.into_iter().map(|request| Action::Send { connection, request }));
        entry.connection = Some(Connection {
            id: connection,
            is_connected: idle.is_some(),
            active_at: now,
            stamp: Some(protocol.timeouts_mut().stamp_transmission()),
            awaits_hello,
            attachment,
            opened_at: idle.is_none().then(|| protocol.timeouts_mut().clock().run_time()),
            round_trip_count: self.round_trip_count + 1 + usize::from(idle.is_none()),
            unconfirmed_byte_count: 0,
            unconfirmed_read_count: 0,
        });
        protocol.timeouts_mut().record_attempt(id);
    }

    /// Forgets the idle connections, which the driver has closed.
    pub(crate) fn remove_idle_connections(&mut self) {
        self.idle_connections.clear();
    }

    /// Returns the request that `connection` carries.
    pub(crate) fn find_request(&self, connection: ConnectionId) -> Option<RequestId> {
        self.entries.iter().find_map(|(id, entry)| entry.uses_connection(connection).then_some(*id))
    }

    /// Returns the size limit of the next message on `connection`.
    pub(crate) fn get_read_limit(&self, protocol: &impl Protocol, connection: ConnectionId) -> usize {
        let get_limit = |id| match self.entries[&id].plain {
            Some(_) => PLAIN_READ_LIMIT,
            None => protocol.get_read_limit(id),
        };
        self.find_request(connection).map_or(0, get_limit)
    }

    fn find_entry(&mut self, connection: ConnectionId) -> Option<(RequestId, &mut Entry)> {
        let mut entries = self.entries.iter_mut().map(|(id, entry)| (*id, entry));
        entries.find(|(_, entry)| entry.uses_connection(connection))
    }

    fn find_connection(&mut self, connection: ConnectionId) -> Option<(RequestId, &mut Connection)> {
        self.find_entry(connection).and_then(|(id, entry)| Some((id, entry.connection.as_mut()?)))
    }

    pub(super) fn receive_bytes(
        &mut self,
        timeouts: &mut Timeouts,
        connection: Option<ConnectionId>,
        byte_count: usize,
    ) {
        self.record_read(timeouts, byte_count);
        let Some((_, entry)) = connection.and_then(|connection| self.find_entry(connection)) else { return };
        if entry.is_control {
            timeouts.clock_mut().mark_read_unrequested();
        }
        let state = entry.connection.as_mut().expect("the entry uses the connection");
        state.unconfirmed_byte_count = state.unconfirmed_byte_count.saturating_add(byte_count as u32);
        state.unconfirmed_read_count += 1;
        let (connection, excess_count) = (state.id, state.count_excess_reads());
        let wasted_count = self.wasted_read_counts.get(&connection.endpoint.peer).copied().unwrap_or(0);
        if excess_count > READ_COUNT_ALLOWANCE.saturating_sub(wasted_count).max(MINIMUM_READ_COUNT_ALLOWANCE)
        {
            self.actions.push_back(Action::Close { connection });
            self.record_disconnect(timeouts, connection, ConnectionFailure::Corrupt);
        }
    }

    pub(super) fn record_connect(&mut self, timeouts: &mut Timeouts, connection: ConnectionId) {
        if let Some((id, connection)) = self.find_connection(connection) {
            (connection.is_connected, connection.active_at) = (true, timeouts.clock().now());
            timeouts.record_connect(id);
        }
    }

    /// Closes the connection of `id` and stops its timer. Returns false if it has no pending connect.
    pub(crate) fn abandon_connect(&mut self, timeouts: &mut Timeouts, id: RequestId) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        let Some(connection) = entry.connection.take_if(|connection| !connection.is_connected) else {
            return false;
        };
        entry.first_attempt_at = None;
        self.actions.push_back(Action::Close { connection: connection.id });
        timeouts.record_closed_connect(id);
        timeouts.record_failure(id, ConnectionFailure::Reset, 0);
        true
    }

    /// Closes the connection of `id`, if it has one, as the client's own failure.
    pub(crate) fn close_connection(&mut self, timeouts: &mut Timeouts, id: RequestId) {
        if let Some(&Connection { id: connection, is_connected, .. }) =
            self.entries.get(&id).and_then(|entry| entry.connection.as_ref())
        {
            if !is_connected {
                timeouts.record_closed_connect(id);
            }
            self.actions.push_back(Action::Close { connection });
            self.record_disconnect(timeouts, connection, ConnectionFailure::Local);
        }
    }

    pub(super) fn receive_message(
        &mut self,
        protocol: &mut impl Protocol,
        connection: ConnectionId,
        message: &[u8],
    ) {
        let Some((id, state)) = self.find_connection(connection) else {
            let unrequested = self.idle_connections.extract_if(.., |idle| *idle == connection);
            return self.actions.extend(unrequested.map(|connection| Action::Close { connection }));
        };
        (state.unconfirmed_byte_count, state.unconfirmed_read_count) = (0, 0);
        state.active_at = protocol.timeouts_mut().clock().now();
        let (awaits_hello, attachment) = (std::mem::take(&mut state.awaits_hello), state.attachment.take());
        let stamp = state.stamp.take();
        let (opened_at, round_trip_count) = (state.opened_at.take(), state.round_trip_count);
        self.round_trip_count = self.round_trip_count.max(round_trip_count);
        if let Some(opened_at) = opened_at {
            let timeouts = protocol.timeouts_mut();
            self.record_round_trip(timeouts, (timeouts.clock().run_time() - opened_at) / 2);
        }
        let (endpoint, entry, timeouts) = (connection.endpoint, &self.entries[&id], protocol.timeouts_mut());
        let (is_hello, is_plain) = (entry.is_hello(), entry.plain.is_some());
        let is_fallback = entry.uses_datagrams || entry.has_send_error;
        self.has_fallback_answer |= is_fallback;
        self.is_served |= !is_hello;
        self.machines.entry(endpoint).or_default().answered_at = Some(timeouts.clock().now());
        match awaits_hello.then(|| decode(message).ok()).flatten() {
            Some(Response::Wait(status)) => {
                self.record_status(timeouts, endpoint, &status);
                self.record_ticket(timeouts, endpoint, status.ticket);
                self.defer_request(timeouts, id);
                return if is_hello {
                    timeouts.record_answer(id)
                };
            }
            Some(Response::Hello(status)) => {
                self.record_status(timeouts, endpoint, &status);
                self.record_admission(endpoint, timeouts.clock().elapsed());
            }
            // That is the response of release 0.4.0.
            Some(Response::Pending(_)) => {
                _ = self.machines.entry(endpoint).or_default().greeting.get_or_insert_default()
            }
            _ if is_hello => {}
            _ if is_plain => self.record_plain_reply(timeouts, id, Carrier::Stream, message.to_vec()),
            _ => protocol.accept_message(id, message),
        }
        let timeouts = protocol.timeouts_mut();
        if is_hello {
            timeouts.record_answer(id);
        }
        if let Some(request) = attachment {
            let (connection, now) =
                (self.end_attempt(connection).map(|(_, state)| state), timeouts.clock().now());
            let id = self.insert_attachment(timeouts, endpoint, request, Carrier::Stream, now);
            self.entries.entry(id).and_modify(|entry| entry.connection = connection);
            self.answer_count += 1 + u32::from(is_fallback);
        } else if if is_plain { !timeouts.is_open(id) } else { protocol.get_read_limit(id) == 0 } {
            // The second count refunds the tokens for the second carrier.
            self.answer_count += 1 + u32::from(is_fallback);
            // Behind a load balancer, the newest connection is the one most likely to serve the newest claim.
            self.idle_connections.insert(0, connection);
            self.end_attempt(connection);
        }
        if let Some(stamp) = stamp {
            self.record_control(protocol.timeouts_mut(), endpoint, Carrier::Stream, stamp);
        }
    }

    pub(super) fn record_disconnect(
        &mut self,
        timeouts: &mut Timeouts,
        connection: ConnectionId,
        failure: ConnectionFailure,
    ) {
        self.idle_connections.retain(|idle| *idle != connection);
        if let Some((_, entry)) = self.find_entry(connection) {
            entry.is_unreachable = !matches!(failure, ConnectionFailure::Reset | ConnectionFailure::WrongKey);
            entry.remote_failure_count += u32::from(failure != ConnectionFailure::Local);
        }
        let Some((id, state)) = self.end_attempt(connection) else { return };
        let excess_count = if failure == ConnectionFailure::Local { 0 } else { state.count_excess_reads() };
        let wasted_count = self.wasted_read_counts.entry(connection.endpoint.peer).or_default();
        *wasted_count = wasted_count.saturating_add(excess_count);
        // Prompt retries would let such a peer stop the clock with a few reads on each connection.
        let is_over_allowance = excess_count > 0 && *wasted_count > READ_COUNT_ALLOWANCE;
        let failure = if is_over_allowance { ConnectionFailure::Corrupt } else { failure };
        timeouts.record_failure(id, failure, state.unconfirmed_byte_count);
    }

    fn end_attempt(&mut self, connection: ConnectionId) -> Option<(RequestId, Connection)> {
        let (id, entry) = self.find_entry(connection)?;
        entry.failed_attempt_count += 1;
        Some((id, entry.connection.take()?))
    }
}
