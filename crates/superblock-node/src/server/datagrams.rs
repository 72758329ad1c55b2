//! Queues and answers the requests on the UDP socket.

use std::{
    cell::Cell,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_admission::{Decision, Traffic};
use superblock_responder::{
    DatagramResponder, build_single_reply, build_status, is_query_request, split_body,
    split_body_without_tail,
};
use superblock_wire::{
    EntryStatus, Request, Ticket,
    datagram::{
        DatagramReply, DatagramRequest, LARGE_CHUNKS_LENGTH, LOSS_BIT, MAXIMUM_BODY_LENGTH, PeerRequest,
        Subject, find_joint_tail_length, pack_reply, set_overload_mark, split_bundle,
    },
};

use super::{
    Server,
    connection_table::get_source,
    datagram_socket::{DatagramSocket, JointUpdate, ReplyPath, count_datagrams},
    metrics::{DatagramOutcome, Event},
    relay::InboundLinks,
    repeat_counter::RepeatCounter,
    scheduler::{Class, Datagram, DatagramJob, DeferredReply},
    source::NodeSource,
};
use crate::monitor::Sender;

/// The datagrams that a turn reads. They cost far less than their replies, so a backlog forms in the
/// scheduler, where requests have a class and a source, and not in the socket.
const DATAGRAMS_PER_TURN: usize = 2048;

thread_local! {
    static REPLY_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) struct DatagramService {
    pub server: Arc<Server>,
    pub socket: DatagramSocket,
    responder: DatagramResponder,
    start_time: Instant,
    links: InboundLinks,
    repeat_counter: RepeatCounter,
}

/// Moves the data request of a joint bundle into the path of its relay request, if the gate has admitted both.
fn join_requests(requests: &mut [(Class, IpAddr, Datagram)], tail_length: u16) -> bool {
    let [
        (
            Class::Admitted,
            _,
            (DatagramRequest::Data { tag, tip, range, checksum, .. }, ReplyPath { ticket: None, .. }),
        ),
        (Class::Admitted, _, (_, ref mut path @ ReplyPath { ticket: None, .. })),
    ] = *requests
    else {
        return false;
    };
    path.joint_update = Some(JointUpdate { tag, tip, range, checksum, tail_length });
    true
}

impl DatagramService {
    pub(super) fn new(server: Arc<Server>, socket: DatagramSocket) -> Self {
        let responder = DatagramResponder::new(
            server.genesis_hash,
            server.key_pair.clone(),
            server.admission.cookie_key.0,
        );
        let start_time = server.admission.start_time;
        let links = InboundLinks { server: server.clone(), responder: responder.clone(), start_time };
        Self { server, socket, responder, start_time, links, repeat_counter: RepeatCounter::default() }
    }

    /// Moves requests from the socket to the scheduler. Returns whether the socket may hold more.
    pub(super) fn receive_datagrams(&self, now: Instant) -> bool {
        self.server.admission.update_if_due(now);
        let (mut datagram_count, mut has_unread) = (0, true);
        while has_unread && datagram_count < DATAGRAMS_PER_TURN {
            let (mut requests, first_count) = (Vec::new(), datagram_count);
            has_unread = self.socket.receive_batch(|datagram, path| {
                if self.links.open_link(&self.socket, datagram, path).is_some() {
                    return;
                }
                let first_index = requests.len();
                for request in split_bundle(datagram) {
                    datagram_count += 1;
                    requests.extend(self.classify_datagram(now, request, path));
                }
                if find_joint_tail_length(datagram)
                    .is_some_and(|length| join_requests(&mut requests[first_index..], length))
                {
                    requests.remove(first_index);
                    datagram_count -= 1;
                }
            });
            // A request that is served counts with its replies.
            let is_served = |(class, _, (_, path)): &&(_, _, Datagram)| {
                *class == Class::Admitted && path.ticket.is_none()
            };
            let ungated_count = datagram_count - first_count - requests.iter().filter(is_served).count();
            self.server.admission.record_traffic(Traffic::Ungated, ungated_count);
            self.server.scheduler.queue_datagrams(requests, now);
        }
        self.links.record_turn(&self.socket, datagram_count);
        has_unread
    }

    /// Returns the job for `datagram`, unless it gets no reply.
    fn classify_datagram(
        &self,
        now: Instant,
        datagram: &[u8],
        mut path: ReplyPath,
    ) -> Option<(Class, IpAddr, Datagram)> {
        let (server, source) = (&*self.server, get_source(path.client));
        let reject_datagram = |outcome| {
            server.socket_load.record_invalid(source, datagram);
            server.metrics.record_datagrams(outcome, 1);
            None
        };
        let Some((mut request, flags)) = DatagramRequest::decode_with_flags(datagram) else {
            return reject_datagram(DatagramOutcome::Invalid);
        };
        path.flags = flags;
        if self.socket.has_small_mtu() {
            request.reduce_chunk_length();
        }
        // The kernel's filter reads only this bit.
        if request.get_cookie().is_none() && datagram.last().is_some_and(|byte| byte & LOSS_BIT != 0) {
            server.socket_load.record_priority_claim(source);
            server.admission.record_unproven_loss(now, source);
        }
        let class = match &request {
            DatagramRequest::Claim { tag, nonce, .. } => {
                if let Some(request) = PeerRequest::decode(datagram) {
                    server.metrics.clients().exclude_session(path.client, tag.session, now);
                    path.is_monitor = server.relay.is_from_monitor(server, &request);
                }
                if self.repeat_counter.record_request(source, nonce) {
                    Class::RepeatedClaim
                } else {
                    Class::Claim
                }
            }
            DatagramRequest::Complaint { .. } if !server.node.monitor().is_active() => {
                return reject_datagram(DatagramOutcome::Invalid);
            }
            DatagramRequest::Hello { .. } => Class::Hello,
            _ if request.get_cookie().is_none() => Class::Claim,
            _ => match server.admission.admit_datagram(now, path.client, &request, flags) {
                Decision::Serve => Class::Admitted,
                Decision::Wait(ticket) => {
                    path.ticket = Some(ticket);
                    Class::Admitted
                }
                Decision::Drop => return reject_datagram(DatagramOutcome::Deferred),
                Decision::Invalid => {
                    server.socket_load.record_invalid(source, datagram);
                    Class::Claim
                }
            },
        };
        // A decoded request can be 24 times as large as its datagram, so one without a body is not kept.
        if let DatagramRequest::Query { request, .. } = &mut request
            && (class == Class::Claim || !is_query_request(request))
        {
            *request = Request::Claim;
        }
        Some((class, source, (request, path)))
    }

    /// Returns the expected CPU time of sending its replies.
    pub(super) fn run_job(&self, job: DatagramJob) -> Duration {
        match job {
            DatagramJob::Requests(class, datagrams) => self.answer_datagrams(class, datagrams),
            DatagramJob::Reply(reply) => self.send_deferred_reply(reply),
        }
    }

    fn send_deferred_reply(&self, DeferredReply { tag, path, build_body }: DeferredReply) -> Duration {
        let body = build_body();
        if path.is_unverified {
            let datagram = build_single_reply(tag, &body).encode();
            self.server.metrics.record_events(Event::DatagramBytes, datagram.len());
            self.server.admission.record_traffic(Traffic::Ungated, 1);
            return self.socket.queue_unverified_datagrams(&datagram, path);
        }
        let is_large = path.tail_request.is_some_and(|tail| tail.allows_large_chunk);
        let mut datagrams =
            split_body(tag, &body, 0, if is_large { LARGE_CHUNKS_LENGTH } else { MAXIMUM_BODY_LENGTH })
                .fold(Vec::new(), |bytes, reply| reply.append_to(bytes));
        self.server.metrics.record_events(Event::DatagramBytes, datagrams.len());
        let (mut update_cost, mut packet_count) = (Duration::ZERO, count_datagrams(&datagrams));
        if let Some(update) = path.joint_update {
            let mut replies = self.build_update_replies(update);
            self.server.metrics.record_events(Event::DatagramBytes, replies.len());
            self.server.admission.record_traffic(Traffic::Data, count_datagrams(&replies));
            if packet_count == 1 && pack_reply(&mut replies, &datagrams) {
                (datagrams, packet_count) = (replies, 0);
            } else {
                update_cost = self.socket.queue_datagrams(&replies, path);
            }
        }
        self.server.admission.record_traffic(Traffic::Relay, 1 + packet_count);
        update_cost + self.socket.queue_datagrams(&datagrams, path)
    }

    fn build_update_replies(
        &self,
        JointUpdate { tag, tip, range, checksum, tail_length }: JointUpdate,
    ) -> Vec<u8> {
        let (source, metrics) = (NodeSource::load(&self.server), &self.server.metrics);
        let Some(update) = source.fetch_update(tip, range.rounded_height, checksum) else {
            metrics.record_datagrams(DatagramOutcome::Unavailable, 1);
            return DatagramReply::Unavailable { tag }.encode();
        };
        metrics.record_datagrams(DatagramOutcome::Data, 1);
        split_body_without_tail(tag, &update, range.offset, range.length, tail_length)
            .fold(Vec::new(), |bytes, reply| reply.append_to(bytes))
    }

    fn send_wait(&self, request: &DatagramRequest, ticket: Ticket, path: ReplyPath) -> Duration {
        let datagram = DatagramReply::Wait { tag: request.get_tag(), ticket }.encode();
        self.server.metrics.record_datagrams(DatagramOutcome::Wait, 1);
        self.server.metrics.record_events(Event::DatagramBytes, datagram.len());
        self.server.admission.record_traffic(Traffic::Ungated, 1);
        self.socket.queue_datagrams(&datagram, path)
    }

    /// Answers the hellos among `datagrams`, and removes them.
    fn answer_hellos(&self, source: &NodeSource, now: Instant, datagrams: &mut Vec<Datagram>) -> Duration {
        let (server, mut cost, mut status) = (&*self.server, Duration::ZERO, None);
        // A backlog may be of forged hellos. A client can ask for the attestations with its cookie instead.
        let relays_attestations = !server.scheduler.has_job(&[Class::Hello]);
        datagrams.retain_mut(|(request, path)| {
            let DatagramRequest::Hello { tag, nonce, wait_limit_ms, ref mut attest } = *request else {
                return true;
            };
            let is_referred = wait_limit_ms.is_none() && server.relay.draw_referral(&nonce);
            let answer_hello = || server.admission.answer_hello(now, path.client, wait_limit_ms, is_referred);
            let Some((ticket, is_busy)) = (!server.node.is_terminating()).then(answer_hello).flatten() else {
                server.metrics.record_datagrams(DatagramOutcome::Deferred, 1);
                return false;
            };
            let attest = attest.take().filter(|_| relays_attestations && ticket.wait_ms == 0);
            let is_attesting = attest.is_some_and(|request| {
                let path = ReplyPath { is_unverified: true, ..*path };
                server.relay.queue_datagram(get_source(path.client), Subject::Attestation, request, tag, path)
            });
            let status = EntryStatus {
                ticket,
                is_busy,
                is_attesting,
                ..*status.get_or_insert_with(|| build_status(source, ticket))
            };
            let mut datagram = DatagramReply::Hello { tag, status }.encode();
            if ticket.wait_ms > 0 && !is_referred {
                datagram = server.relay.append_load_reports(datagram, &nonce);
            }
            server.metrics.clients().record_datagram(path.client, tag.session, now);
            server.metrics.record_datagrams(DatagramOutcome::Hello, 1);
            server.metrics.record_events(Event::DatagramBytes, datagram.len());
            server.admission.record_traffic(Traffic::Ungated, 1);
            cost += self.socket.queue_unverified_datagrams(&datagram, *path);
            false
        });
        cost
    }

    fn answer_datagrams(&self, class: Class, mut datagrams: Vec<Datagram>) -> Duration {
        // An admitted job is one datagram with a valid cookie.
        if let [(ref request, path @ ReplyPath { ticket: Some(ticket), .. })] = datagrams[..] {
            return self.send_wait(request, ticket, path);
        }
        let is_relayed = |(request, _): &mut Datagram| {
            class == Class::Admitted
                && matches!(request, DatagramRequest::Relay { .. } | DatagramRequest::Attest { .. })
        };
        let (subject, tag, request, path) = match datagrams.pop_if(is_relayed) {
            Some((DatagramRequest::Relay { tag, request, .. }, path)) => (Subject::Claim, tag, request, path),
            Some((DatagramRequest::Attest { tag, request, tail, .. }, path)) => {
                (Subject::Attestation, tag, request, ReplyPath { tail_request: tail, ..path })
            }
            _ => return self.send_replies(class, datagrams),
        };
        let is_queued =
            self.server.relay.queue_datagram(get_source(path.client), subject, request, tag, path);
        let outcome = if is_queued { DatagramOutcome::Relay } else { DatagramOutcome::Dropped };
        self.server.metrics.record_datagrams(outcome, 1);
        Duration::ZERO
    }

    fn send_replies(&self, class: Class, mut datagrams: Vec<Datagram>) -> Duration {
        let (source, metrics, now) = (NodeSource::load(&self.server), &self.server.metrics, Instant::now());
        let (admission, mut cost) =
            (&self.server.admission, self.answer_hellos(&source, now, &mut datagrams));
        // With a backlog or a stalled disk, no update is built for a stripe: its client can ask for that with its cookie.
        let builds_stripes = Class::CLAIMS.contains(&class)
            && !self.server.scheduler.has_job(&Class::CLAIMS)
            && !self.server.stalls.is_stalled();
        for (request, path) in &datagrams {
            let result = match *request {
                DatagramRequest::Claim { stripe: Some(range), .. }
                    if builds_stripes && source.is_recent(range.rounded_height) =>
                {
                    source.load_update(source.get_current_tip(), range.rounded_height, None)
                }
                DatagramRequest::Data { tip, range, checksum, .. } if class == Class::Admitted => {
                    source.load_update(tip, range.rounded_height, checksum)
                }
                DatagramRequest::Complaint { ref complaint, .. } => {
                    self.server
                        .node
                        .monitor()
                        .add_complaint(Sender::Datagram(get_source(path.client)), complaint);
                    metrics.record_datagrams(DatagramOutcome::Complaint, 1);
                    Ok(())
                }
                _ => Ok(()),
            };
            result.unwrap_or_else(|error| self.server.node.report_read_error(&error));
        }
        let (requests, paths): (Vec<_>, Vec<_>) =
            datagrams.into_iter().map(|(request, path)| ((path.client, request), path)).unzip();
        let has_claim = requests.iter().any(|(_, request)| matches!(request, DatagramRequest::Claim { .. }));
        metrics.record_events(Event::Signature, has_claim.into());
        // The replies to one request leave in one write.
        let (mut bytes, mut current_index) = (REPLY_BUFFER.take(), None);
        let mut send_replies = |bytes: &mut Vec<u8>, index: Option<usize>| {
            metrics.record_events(Event::DatagramBytes, bytes.len());
            let packet_count = count_datagrams(bytes);
            cost += index.map_or(Duration::ZERO, |index| {
                if class != Class::Admitted {
                    admission.record_traffic(Traffic::Ungated, packet_count);
                    return self.socket.queue_unverified_datagrams(bytes, paths[index]);
                }
                let is_query = matches!(requests[index].1, DatagramRequest::Query { .. });
                admission
                    .record_traffic(if is_query { Traffic::Query } else { Traffic::Data }, 1 + packet_count);
                self.socket.queue_datagrams(bytes, paths[index])
            });
            bytes.clear();
        };
        self.responder.respond(&source, now - self.start_time, &requests, |index, mut reply| {
            if paths[index].is_monitor
                && let DatagramReply::Claim { cookie, .. } = &mut reply
            {
                *cookie = admission.create_monitor_cookie(now, paths[index].client);
            }
            let is_first = current_index != Some(index);
            if is_first {
                send_replies(&mut bytes, current_index.replace(index));
            }
            bytes = reply.append_to(std::mem::take(&mut bytes));
            if !is_first {
                return;
            }
            let outcome = match reply {
                DatagramReply::Claim { stripe, .. } => {
                    if admission.has_overload_mark(now, paths[index].client, paths[index].flags) {
                        set_overload_mark(&mut bytes);
                        metrics.record_events(Event::OverloadMark, 1);
                    }
                    if stripe.is_none()
                        && matches!(requests[index].1, DatagramRequest::Claim { stripe: Some(_), .. })
                    {
                        metrics.record_events(Event::MissingStripe, 1);
                    }
                    let (client, request) = &requests[index];
                    metrics.clients().record_datagram(*client, request.get_tag().session, now);
                    DatagramOutcome::Claim
                }
                DatagramReply::Hello { .. } => DatagramOutcome::Hello,
                DatagramReply::Wait { .. } => DatagramOutcome::Wait,
                DatagramReply::Attestation { .. } => DatagramOutcome::Attestation,
                DatagramReply::Data { .. } => DatagramOutcome::Data,
                DatagramReply::Unavailable { .. } => DatagramOutcome::Unavailable,
            };
            metrics.record_datagrams(outcome, 1);
        });
        send_replies(&mut bytes, current_index);
        REPLY_BUFFER.set(bytes);
        cost
    }
}
