//! The messages to entries and monitors. Each is sent once. All times are run times.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::Endpoint;
use superblock_wire::{
    Complaint, MAXIMUM_RELAYED_ATTESTATIONS_BYTES, RelayedAttestations, Request, Response,
    datagram::{Cookie, DatagramReply, DatagramRequest, Nonce, Tag, read_tag},
    decode, encode,
};

use crate::{
    requests::{Allowance, Body, Carrier, ConnectionId, Input, Insertion},
    sync::state::SyncState,
};

#[derive(Debug)]
pub(super) enum Stage {
    /// A hello has been sent.
    Greeting,
    /// The entry has given a cookie, and has not been asked yet.
    Greeted(Cookie),
    /// Attestations have been requested by datagram.
    Receiving(Nonce, Body),
    /// A request is on this connection, for attestations if it has a nonce.
    Streaming(ConnectionId, Option<Nonce>),
    Answered,
    Failed,
}

/// One request to one machine.
#[derive(Debug)]
pub(super) struct Exchange {
    pub(super) endpoint: Endpoint,
    pub(super) carrier: Carrier,
    pub(super) stage: Stage,
    /// Whether its hello has been answered, or its connect has completed.
    pub(super) has_reply: bool,
    tag: Tag,
    started_at: Duration,
    /// The time of its last datagram or of its completed connect.
    pub(super) sent_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Exchanges {
    pub(super) items: Vec<Exchange>,
    /// The lowest that a hello or a connect has shown.
    pub(super) round_trip: Option<Duration>,
    /// The time of the first such reply. The phone may have had no network before.
    pub(super) online_since: Option<Duration>,
}

impl Exchange {
    pub(super) fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Answered | Stage::Failed)
    }

    fn get_connection(&self) -> Option<ConnectionId> {
        if let Stage::Streaming(connection, _) = self.stage { Some(connection) } else { None }
    }

    /// Asks for attestations, if the entry has given a cookie.
    pub(super) fn request_attestations(&mut self, state: &mut SyncState) {
        if let Stage::Greeted(cookie) = self.stage {
            let request = state.verifier.create_attestation_request();
            let (tag, stage) = (self.tag, Stage::Receiving(request.nonce, Body::default()));
            self.send_datagram(state, &DatagramRequest::Attest { tag, cookie, request }, stage);
        }
    }

    fn send_datagram(&mut self, state: &mut SyncState, request: &DatagramRequest, stage: Stage) {
        let is_sent = state.table.send_untracked_datagram(self.endpoint, request, Allowance::SingleRequests);
        (self.stage, self.sent_at) = (if is_sent { stage } else { Stage::Failed }, state.clock().run_time());
    }

    fn finish(&mut self, state: &mut SyncState, answer: Option<(Nonce, RelayedAttestations)>) {
        if let Some(connection) = self.get_connection() {
            state.table.close_untracked_connection(connection);
        }
        self.stage = answer.map_or(Stage::Failed, |(nonce, relayed)| {
            state.verifier.add_attestations(nonce, &relayed);
            Stage::Answered
        });
    }

    /// Returns the round-trip time that `input` shows.
    fn handle_input(&mut self, state: &mut SyncState, input: &Input<'_>) -> Option<Duration> {
        let now = state.clock().run_time();
        let reply = if let Input::Datagram(bytes) = input { DatagramReply::decode(bytes) } else { None };
        match (&mut self.stage, input, reply) {
            (Stage::Greeting, _, Some(DatagramReply::Hello { status, .. })) => {
                self.stage = Stage::Greeted(status.ticket.cookie);
                return Some(now - self.started_at);
            }
            (Stage::Streaming(..), Input::Connected(_), _) => {
                self.sent_at = now;
                return Some(now - self.started_at);
            }
            (Stage::Receiving(nonce, body), _, Some(DatagramReply::Data { chunk, .. })) => {
                if matches!(body.insert_chunk(&chunk), Insertion::Complete) {
                    let answer = decode(&body.bytes).ok().map(|relayed| (*nonce, relayed));
                    self.finish(state, answer);
                }
            }
            (Stage::Streaming(_, nonce), Input::Message(_, message), _) => {
                let relayed = match decode(message) {
                    Ok(Response::Attestations(relayed)) => Some(relayed),
                    _ => None,
                };
                let answer = nonce.zip(relayed);
                self.finish(state, answer);
            }
            (Stage::Receiving(..), _, Some(DatagramReply::Unavailable { .. }))
            | (_, Input::Disconnect { .. }, _) => self.finish(state, None),
            _ => {}
        }
        None
    }
}

impl Exchanges {
    fn add_exchange(&mut self, state: &mut SyncState, endpoint: Endpoint, carrier: Carrier) -> &mut Exchange {
        let (tag, now) = (state.table.create_tag(state.generator.random()), state.clock().run_time());
        self.items.push_mut(Exchange {
            endpoint,
            carrier,
            stage: Stage::Failed,
            has_reply: false,
            tag,
            started_at: now,
            sent_at: now,
        })
    }

    fn send_on_stream(
        &mut self,
        state: &mut SyncState,
        endpoint: Endpoint,
        request: &Request,
        allowance: Allowance,
    ) {
        let nonce = if let Request::Attest(request) = request { Some(request.nonce) } else { None };
        let connection = state.table.open_untracked_connection(endpoint, encode(request), allowance);
        self.add_exchange(state, endpoint, Carrier::Stream).stage =
            connection.map_or(Stage::Failed, |connection| Stage::Streaming(connection, nonce));
    }

    /// Sends a hello to the entry at `endpoint`. A connection needs none, and asks for attestations at once.
    pub(super) fn contact_entry(&mut self, state: &mut SyncState, endpoint: Endpoint, carrier: Carrier) {
        if carrier == Carrier::Stream {
            let request = Request::Attest(state.verifier.create_attestation_request());
            return self.send_on_stream(state, endpoint, &request, Allowance::SingleRequests);
        }
        let exchange = self.add_exchange(state, endpoint, carrier);
        exchange.send_datagram(
            state,
            &DatagramRequest::Hello { tag: exchange.tag, nonce: [0; 16], wait_limit_ms: None },
            Stage::Greeting,
        );
    }

    /// Sends `complaint` to the monitor at `endpoint`, by datagram if those have been answered.
    pub(super) fn send_complaint(
        &mut self,
        state: &mut SyncState,
        endpoint: Endpoint,
        complaint: Box<Complaint>,
    ) {
        if state.has_datagram_answer() {
            let request = DatagramRequest::Complaint { tag: state.table.create_tag(0), complaint };
            state.table.send_untracked_datagram(endpoint, &request, Allowance::OptionalRequests);
        } else {
            self.send_on_stream(state, endpoint, &Request::Complaint(complaint), Allowance::OptionalRequests);
        }
    }

    /// Returns whether `input` is a reply or an event of one of its connections.
    pub(super) fn handle_input(&mut self, state: &mut SyncState, input: &Input<'_>) -> bool {
        if let Input::DatagramError(endpoint) = input {
            let greetings =
                self.items.iter_mut().filter(|exchange| matches!(exchange.stage, Stage::Greeting));
            greetings
                .filter(|exchange| exchange.endpoint == *endpoint)
                .for_each(|exchange| exchange.stage = Stage::Failed);
        }
        let tag = if let Input::Datagram(bytes) = input { read_tag(bytes) } else { None };
        let connection = input.get_connection();
        let exchange = self.items.iter_mut().find(|exchange| {
            tag == Some(exchange.tag) || (connection.is_some() && connection == exchange.get_connection())
        });
        let Some(exchange) = exchange else { return false };
        if let Some(round_trip) = exchange.handle_input(state, input) {
            self.round_trip = Some(round_trip.min(self.round_trip.unwrap_or(round_trip)));
            self.online_since.get_or_insert(state.clock().run_time());
            exchange.has_reply = true;
        }
        true
    }

    /// Returns whether entries have replied, and all by `carrier`.
    pub(super) fn has_replies_only_by(&self, carrier: Carrier) -> bool {
        self.online_since.is_some()
            && self.items.iter().all(|exchange| !exchange.has_reply || exchange.carrier == carrier)
    }

    pub(super) fn get_read_limit(&self, connection: ConnectionId) -> Option<usize> {
        let is_own = self.items.iter().any(|exchange| exchange.get_connection() == Some(connection));
        is_own.then_some(MAXIMUM_RELAYED_ATTESTATIONS_BYTES)
    }

    /// Closes the connections that were opened before `time`.
    pub(super) fn close_connections(&mut self, state: &mut SyncState, time: Duration) {
        let old = self.items.iter_mut().filter(|exchange| exchange.started_at < time);
        old.filter(|exchange| exchange.get_connection().is_some())
            .for_each(|exchange| exchange.finish(state, None));
    }

    /// Returns the round trips of an answered request, or 0: a hello or a connect, and the request itself.
    pub(super) fn count_round_trips(&self) -> usize {
        2 * usize::from(self.items.iter().any(|exchange| matches!(exchange.stage, Stage::Answered)))
    }
}
