//! The nodes' side of a population: packets become jobs, and the real responders answer them.

use std::time::Duration;

use rand::Rng;
use superblock_admission::{CONNECTION_PACKETS, Decision, Traffic};
use superblock_client_core::sync::{ConnectionId, Endpoint};
use superblock_testkit::adversary::{Action, RelayFault};
use superblock_wire::{
    StreamHello,
    datagram::{
        DatagramReply, DatagramRequest, LoadReport, Nonce, Subject, WitnessId, append_load_reports,
        get_witness_id, split_bundle,
    },
    decode,
    relay::RelayRequest,
};

use super::{
    Connection, Event, Packet, Population, Reply,
    node::{JobKind, LIMITS, PACKET_COST},
    relay::Route,
};
use crate::{
    PeerContext,
    relay::{find_relay_datagram, find_relay_request},
    stream::{CONNECT_RETRANSMISSION_DELAY, PACKET_BYTES, RETRANSMISSION_DELAY},
};

/// The time of any request besides its packets. A claim's signature is shared by a batch.
const REQUEST_COST: Duration = Duration::from_micros(25);
/// A key exchange, with the accept and the close of its connection.
const HANDSHAKE_COST: Duration = Duration::from_micros(500);

pub(super) enum Job {
    Datagram {
        phone: usize,
        datagram: Vec<u8>,
    },
    Message {
        phone: usize,
        id: ConnectionId,
        index: usize,
        arrival_time: Duration,
    },
    /// The gate's reply to a datagram.
    Wait {
        phone: usize,
        reply: Vec<u8>,
    },
    /// The request of the relay `origin`.
    Peer {
        origin: usize,
        root: Nonce,
    },
    /// A reply with relayed claims or attestations, on the connection `id` or by datagram.
    Reply {
        phone: usize,
        id: Option<ConnectionId>,
        actions: Vec<Action>,
    },
}

impl Job {
    /// Returns how a node counts this job's packets, and those that it counts besides the replies.
    fn classify_traffic(&self, kind: JobKind) -> (Traffic, usize) {
        match (self, kind) {
            (Self::Datagram { datagram, .. }, JobKind::Data) => match DatagramRequest::decode(datagram) {
                Some(DatagramRequest::Data { .. }) => (Traffic::Data, 1),
                Some(DatagramRequest::Query { .. }) => (Traffic::Query, 1),
                _ => (Traffic::Other, 1),
            },
            (_, JobKind::Handshake) => (Traffic::Ungated, CONNECTION_PACKETS),
            (Self::Message { .. }, _) => (Traffic::Other, 2),
            (Self::Reply { .. }, _) => (Traffic::Other, 0),
            _ => (Traffic::Ungated, 0),
        }
    }
}

impl Population<'_> {
    fn find_connection(&mut self, phone: usize, id: ConnectionId) -> Option<&mut Connection> {
        self.phones.get_mut(&phone)?.connections.get_mut(&id)
    }

    pub(super) fn draw_context(&mut self, node: usize) -> PeerContext {
        self.setup.build_context(Endpoint { peer: node, replica: 0 }, self.queue.now, 0, self.random.random())
    }

    fn send_reply(&mut self, phone: usize, node: usize, time: Duration, reply: Reply) {
        self.queue
            .schedule_event(time + self.setup.get_node(node).round_trip / 2, Event::Reply { phone, reply });
    }

    pub(super) fn receive_packet(&mut self, phone: usize, node: usize, packet: Packet, loss_count: u32) {
        let (peer, now, context) = (self.setup.get_node(node), self.queue.now, self.draw_context(node));
        let core = &mut self.nodes[node].core;
        if peer.outages.is_empty() && core.is_ring_full(now) {
            self.results.drop_times.push(now);
        }
        let is_received = !peer.is_down(now)
            && core.receive_packet(now)
            && !(matches!(packet, Packet::Connect(_)) && core.is_backlog_full());
        let (id, timeout) = match packet {
            Packet::Datagram(packet) if is_received => {
                for datagram in split_bundle(&packet).map(<[u8]>::to_vec) {
                    let (request, flags) = DatagramRequest::decode_with_flags(&datagram)
                        .expect("the client encodes valid requests");
                    let decision = match (&mut core.admission, request.get_cookie()) {
                        (Some(admission), None) if flags.follows_loss => {
                            admission.record_unproven_loss(now, phone);
                            Decision::Invalid
                        }
                        (_, None) => Decision::Invalid,
                        (None, _) => Decision::Serve,
                        (Some(admission), _) => admission.admit_datagram(now, phone, &request, flags),
                    };
                    if let Some(admission) = core.admission.as_mut().filter(|_| decision != Decision::Serve) {
                        admission.record_traffic(Traffic::Ungated, 1);
                    }
                    match decision {
                        Decision::Serve => {
                            core.queue_job(now, JobKind::Data, phone, Job::Datagram { phone, datagram })
                        }
                        Decision::Invalid => {
                            core.queue_job(now, JobKind::Claim, phone, Job::Datagram { phone, datagram })
                        }
                        Decision::Wait(ticket) => {
                            let reply = DatagramReply::Wait { tag: request.get_tag(), ticket }.encode();
                            core.queue_job(now, JobKind::Data, phone, Job::Wait { phone, reply });
                        }
                        Decision::Drop => {}
                    }
                }
                return self.schedule_work(node);
            }
            Packet::Datagram(_) | Packet::Control => return,
            Packet::Connect(id) => (id, CONNECT_RETRANSMISSION_DELAY),
            Packet::Message(id) => (id, peer.round_trip + RETRANSMISSION_DELAY),
        };
        let Some(connection) = self.find_connection(phone, id) else { return };
        match &connection.responder {
            _ if !is_received => {
                let event = Event::Packet { phone, node, packet, loss_count: loss_count + 1 };
                self.queue.schedule_event(now + timeout * (1 << loss_count), event);
            }
            None => {
                connection.responder = Some(((peer.accept_connection)(context), context.restart_count));
                self.send_reply(phone, node, now, Reply::Connected(id));
            }
            Some((_, restart_count)) if *restart_count != context.restart_count => {
                self.send_reply(phone, node, now, Reply::Reset(id));
            }
            Some(_) => {
                let index = connection.received_count;
                connection.received_count += 1;
                let kind = if index == 0 { JobKind::Handshake } else { JobKind::Message };
                self.nodes[node].core.queue_job(
                    now,
                    kind,
                    phone,
                    Job::Message { phone, id, index, arrival_time: now },
                );
                self.schedule_work(node);
            }
        }
    }

    pub(super) fn schedule_work(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.core.has_jobs() && !node.has_work_event {
            node.has_work_event = true;
            self.queue.schedule_event(node.core.free_time, Event::Work { node: index });
        }
    }

    /// Takes over the last of `actions`, which omits every claim or attestation, if `node` relays properly.
    fn defer_relayed_claims(
        &mut self,
        node: usize,
        phone: usize,
        route: Route,
        request: &(Subject, RelayRequest),
        actions: &mut Vec<Action>,
    ) {
        if self.setup.get_node(node).relay_fault == RelayFault::None {
            actions.pop();
            self.queue_relay_request(node, phone, route, request);
        }
    }

    /// The reports arrive without delay.
    fn sign_load_report(&self, id: &WitnessId) -> Option<LoadReport> {
        let is_witness = |node: &usize| get_witness_id(&self.setup.get_key_pair(*node).public_key()) == *id;
        let node = (0..self.nodes.len()).find(is_witness)?;
        let has_relay = self.setup.get_node(node).relay_fault == RelayFault::None;
        let wait = self.nodes[node].core.admission.as_ref().filter(|_| has_relay)?.get_reported_wait()?;
        Some(LoadReport::sign(
            self.setup.get_key_pair(node),
            self.setup.unix_time + self.queue.now.as_secs(),
            wait,
        ))
    }

    /// Returns the phone, the connection and the script of the reply to `job`, if it has one.
    fn answer_job(&mut self, node: usize, job: Job) -> Option<(usize, Option<ConnectionId>, Vec<Action>)> {
        let context = self.draw_context(node);
        match job {
            Job::Datagram { phone, datagram } => {
                let mut actions = (self.setup.get_node(node).answer_datagram)(context, &datagram);
                let request = DatagramRequest::decode(&datagram)?;
                if let Some(admission) = &mut self.nodes[node].core.admission {
                    admission.complete_datagrams(context.now, phone, &request, &mut actions);
                }
                if let (DatagramRequest::Hello { nonce, .. }, [Action::Send(reply)]) =
                    (&request, &mut actions[..])
                    && matches!(DatagramReply::decode(reply), Some(DatagramReply::Hello { status, .. }) if status.ticket.wait_ms > 0)
                {
                    *reply =
                        append_load_reports(std::mem::take(reply), nonce, |id| self.sign_load_report(id));
                }
                if let Some(relay_request) = find_relay_datagram(&request)
                    && let Some(DatagramReply::Data { .. }) =
                        DatagramReply::decode(actions.last()?.get_message()?)
                {
                    self.defer_relayed_claims(
                        node,
                        phone,
                        Route::Datagram(request.get_tag()),
                        &relay_request,
                        &mut actions,
                    );
                }
                Some((phone, None, actions))
            }
            Job::Message { phone, id, index: 0, arrival_time }
                if arrival_time + LIMITS.handshake_queue_timeout < context.now =>
            {
                Some((phone, Some(id), vec![Action::Close]))
            }
            Job::Message { phone, id, index, .. } => {
                let message = &self.find_connection(phone, id)?.messages[index];
                let mut request = decode(message).expect("the client encodes valid requests");
                let hello = StreamHello::find_in_request(&request).filter(|_| index == 0);
                let admission = self.nodes[node].core.admission.as_mut().zip(hello);
                let ticket =
                    admission.map(|(admission, hello)| admission.admit_connection(context.now, phone, hello));
                if ticket.is_some_and(|ticket| ticket.wait_ms > 0) {
                    request = StreamHello::default().to_request();
                }
                let mut actions = self.find_connection(phone, id)?.responder.as_mut()?.0(context, &request);
                if let Some((admission, ticket)) = self.nodes[node].core.admission.as_ref().zip(ticket) {
                    admission.complete_responses(ticket, &mut actions);
                }
                if let Some(request) = find_relay_request(&request) {
                    self.defer_relayed_claims(node, phone, Route::Stream(id), &request, &mut actions);
                }
                Some((phone, Some(id), actions))
            }
            Job::Peer { origin, root } => {
                self.answer_relay(node, origin, root);
                None
            }
            Job::Wait { phone, reply } => Some((phone, None, vec![Action::Send(reply)])),
            Job::Reply { phone, id, actions } => Some((phone, id, actions)),
        }
    }

    /// Runs the next job of `node`, if it is free. Of a script, only messages and a close have an effect.
    pub(super) fn run_job(&mut self, node: usize) {
        let (now, core) = (self.queue.now, &mut self.nodes[node].core);
        if core.free_time <= now
            && let Some((kind, job)) = core.take_job(now)
        {
            let (traffic, request_packet_count) = job.classify_traffic(kind);
            let (phone, id, actions) = self.answer_job(node, job).unwrap_or_default();
            let lengths = actions.iter().filter_map(Action::get_message).map(<[u8]>::len);
            let packet_count =
                if id.is_some() { lengths.sum::<usize>().div_ceil(PACKET_BYTES) } else { lengths.count() };
            let cost = match kind {
                JobKind::Handshake => HANDSHAKE_COST,
                // Both sides of the exchange. The number of batches does not fall with that of the phones.
                JobKind::Peer => (REQUEST_COST + 4 * PACKET_COST) / self.scale,
                _ => REQUEST_COST,
            };
            self.nodes[node].core.charge_job(now, kind, cost + packet_count as u32 * PACKET_COST);
            if let Some(admission) = &mut self.nodes[node].core.admission {
                admission.record_traffic(traffic, request_packet_count + packet_count);
            }
            for action in actions {
                let reply = match (action, id) {
                    (Action::Send(datagram), None) => Reply::Datagram(datagram),
                    (Action::Send(message), Some(id)) => Reply::Message(id, message),
                    (Action::Close, Some(id)) => Reply::Reset(id),
                    _ => continue,
                };
                self.send_reply(phone, node, self.nodes[node].core.free_time, reply);
            }
        }
        self.nodes[node].has_work_event = false;
        self.schedule_work(node);
    }
}
