//! Queues and answers the requests on the UDP socket.

use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_wire::{
    Request,
    datagram::{
        DatagramReply, DatagramRequest, DatagramResponder, LOSS_BIT, MAXIMUM_BODY_LENGTH, PeerRequest,
        Subject, is_query_request, set_overload_mark, split_body,
    },
};

use super::{
    Server,
    connection_table::get_source,
    datagram_socket::{DatagramSocket, ReplyPath},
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

impl DatagramService {
    pub(super) fn new(server: Arc<Server>, socket: DatagramSocket) -> Self {
        let responder = DatagramResponder::new(server.genesis_hash, server.key_pair.clone(), rand::random());
        let start_time = Instant::now();
        let links = InboundLinks { server: server.clone(), responder: responder.clone(), start_time };
        Self { server, socket, responder, start_time, links, repeat_counter: RepeatCounter::default() }
    }

    /// Moves requests from the socket to the scheduler. Returns whether the socket may hold more.
    pub(super) fn receive_datagrams(&self, now: Instant) -> bool {
        let (mut datagram_count, mut has_unread) = (0, true);
        while has_unread && datagram_count < DATAGRAMS_PER_TURN {
            let (mut requests, monitor) = (Vec::new(), &self.server.scheduler.overload_monitor);
            has_unread = self.socket.receive_batch(|datagram, path| {
                datagram_count += 1;
                if self.links.open_link(&self.socket, datagram, path).is_some() {
                    return;
                }
                let source = get_source(path.client);
                let Some((mut request, flags)) = DatagramRequest::decode_with_flags(datagram) else {
                    self.server.socket_load.record_invalid(source, datagram);
                    return self.server.metrics.record_datagrams(DatagramOutcome::Invalid, 1);
                };
                if matches!(request, DatagramRequest::Claim { .. }) && PeerRequest::decode(datagram).is_some()
                {
                    self.server.metrics.clients().exclude_session(
                        path.client,
                        request.get_tag().session,
                        now,
                    );
                }
                // The kernel's filter reads only this bit.
                if request.get_cookie().is_none() && datagram.last().is_some_and(|byte| byte & LOSS_BIT != 0)
                {
                    self.server.socket_load.record_priority_claim(source);
                }
                let is_valid =
                    |cookie| self.responder.verify_cookie(cookie, path.client, now - self.start_time);
                let class = match &request {
                    DatagramRequest::Claim { nonce, .. }
                        if self.repeat_counter.record_request(source, nonce) =>
                    {
                        Class::RepeatedClaim
                    }
                    DatagramRequest::Complaint { .. } if !self.server.node.monitor().is_active() => {
                        self.server.socket_load.record_invalid(source, datagram);
                        return self.server.metrics.record_datagrams(DatagramOutcome::Invalid, 1);
                    }
                    _ if request.get_cookie().is_some_and(is_valid) => Class::Admitted,
                    _ => Class::Claim,
                };
                if class == Class::Claim && request.get_cookie().is_some() {
                    self.server.socket_load.record_invalid(source, datagram);
                }
                // A decoded request can be 24 times as large as its datagram, so one without a body is not kept.
                if let DatagramRequest::Query { request, .. } = &mut request
                    && (class == Class::Claim || !is_query_request(request))
                {
                    *request = Request::Claim;
                }
                monitor.record_request(now, source, class == Class::Admitted, flags.follows_loss);
                let path = ReplyPath { accepts_overload_mark: flags.accepts_overload_mark, ..path };
                requests.push((class, source, (request, path)));
            });
            self.server.scheduler.queue_datagrams(requests, now);
        }
        self.links.record_turn(&self.socket, datagram_count);
        has_unread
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
        let datagrams = split_body(tag, &body, 0, MAXIMUM_BODY_LENGTH)
            .fold(Vec::new(), |bytes, reply| reply.append_to(bytes));
        self.server.metrics.record_events(Event::DatagramBytes, datagrams.len());
        self.socket.queue_datagrams(&datagrams, path)
    }

    fn answer_datagrams(&self, class: Class, mut datagrams: Vec<Datagram>) -> Duration {
        // An admitted job is one datagram with a valid cookie.
        let is_relayed = |(request, _): &mut Datagram| {
            class == Class::Admitted
                && matches!(request, DatagramRequest::Relay { .. } | DatagramRequest::Attest { .. })
        };
        let (subject, tag, request, path) = match datagrams.pop_if(is_relayed) {
            Some((DatagramRequest::Relay { tag, request, .. }, path)) => (Subject::Claim, tag, request, path),
            Some((DatagramRequest::Attest { tag, request, .. }, path)) => {
                (Subject::Attestation, tag, request, path)
            }
            _ => return self.send_replies(class, datagrams),
        };
        let is_queued =
            self.server.relay.queue_datagram(get_source(path.client), subject, request, tag, path);
        let outcome = if is_queued { DatagramOutcome::Relay } else { DatagramOutcome::Dropped };
        self.server.metrics.record_datagrams(outcome, 1);
        Duration::ZERO
    }

    fn send_replies(&self, class: Class, datagrams: Vec<Datagram>) -> Duration {
        let (source, metrics) = (NodeSource::load(&self.server), &self.server.metrics);
        // With a backlog, no update is built for a stripe: its client can ask for that with its cookie.
        let builds_stripes = Class::CLAIMS.contains(&class) && !self.server.scheduler.has_job(&Class::CLAIMS);
        for (request, path) in &datagrams {
            let result = match *request {
                DatagramRequest::Claim { stripe: Some(range), .. }
                    if builds_stripes && source.is_recent(range.rounded_height) =>
                {
                    source.load_update(source.get_current_tip(), range.rounded_height)
                }
                DatagramRequest::Data { tip, range, .. } if class == Class::Admitted => {
                    source.load_update(tip, range.rounded_height)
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
        let mut cost = Duration::ZERO;
        let mut send_replies = |bytes: &mut Vec<u8>, index: Option<usize>| {
            metrics.record_events(Event::DatagramBytes, bytes.len());
            cost += index.map_or(Duration::ZERO, |index| match class {
                Class::Admitted => self.socket.queue_datagrams(bytes, paths[index]),
                _ => self.socket.queue_unverified_datagrams(bytes, paths[index]),
            });
            bytes.clear();
        };
        let now = Instant::now();
        let is_overloaded =
            |client| self.server.scheduler.overload_monitor.is_overloaded(now, get_source(client));
        self.responder.respond(&source, now - self.start_time, &requests, |index, reply| {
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
                    if paths[index].accepts_overload_mark && is_overloaded(paths[index].client) {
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
                DatagramReply::Hello { tag, .. } => {
                    metrics.clients().record_datagram(requests[index].0, tag.session, now);
                    DatagramOutcome::Hello
                }
                DatagramReply::Attestation { .. } => DatagramOutcome::Attestation,
                DatagramReply::Data { .. } => DatagramOutcome::Data,
                DatagramReply::Unavailable { .. } | DatagramReply::Wait { .. } => {
                    DatagramOutcome::Unavailable
                }
            };
            metrics.record_datagrams(outcome, 1);
        });
        send_replies(&mut bytes, current_index);
        REPLY_BUFFER.set(bytes);
        cost
    }
}
