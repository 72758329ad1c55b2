//! Requests by datagram. Replies are unauthenticated, so invalid bytes only move a request to Noise.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{Endpoint, RequestId, Timeouts};
use superblock_wire::datagram::{
    ByteRange, CHUNK_LENGTH, Chunk, DatagramReply, DatagramRequest, RequestFlags, Tag, has_overload_mark,
};

use super::{Action, Carrier, Entry, Part, Protocol, RequestTable, body::Insertion};

/// After this many flights, one that follows no reply asks for at most one chunk. A machine that is merely
/// slow answers every flight, and would fill the link with duplicates.
const FULL_FLIGHT_COUNT: u32 = 1;

/// A datagram that can still be answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentDatagram {
    tag: Tag,
    id: RequestId,
    endpoint: Endpoint,
    /// `None` for a claim.
    part_index: Option<usize>,
    run_time: Duration,
    has_reply: bool,
    /// Whether a later datagram has reported its loss.
    is_reported: bool,
    /// The number of round trips that its reply completes.
    round_trip_count: usize,
}

impl Entry {
    fn stop_datagrams(&mut self, timeouts: &mut Timeouts, id: RequestId) {
        (self.uses_datagrams, self.has_datagram_failure) = (false, true);
        timeouts.record_datagram_failure(id);
    }
}

impl RequestTable {
    /// Returns the number of datagrams that [`Self::send_flight`] sends for `entry`.
    pub(super) fn count_flight_datagrams(&self, entry: &Entry) -> usize {
        if entry.is_data_request() && self.has_cookie(entry.endpoint) { entry.bodies.len() } else { 1 }
    }

    /// Sends one datagram for each unanswered part, or the request for a claim and its cookie.
    pub(super) fn send_flight(&mut self, timeouts: &mut Timeouts, id: RequestId) {
        let timeout = self.get_retransmission_timeout();
        let entry = self.entries.get_mut(&id).expect("the caller has found the entry");
        let (endpoint, run_time, round_trip_count) =
            (entry.endpoint, timeouts.clock().run_time(), self.round_trip_count + 1);
        let is_full = entry.progress_at.take().is_some() || entry.flight_count < FULL_FLIGHT_COUNT;
        (entry.flight_count, entry.flight_at) = (entry.flight_count + 1, timeouts.clock().now());
        let mut send_datagram = |part_index, build_request: &dyn Fn(Tag) -> DatagramRequest| {
            let tag = Tag { session: self.session, request: self.generator.random() };
            let lost = self.sent_datagrams.iter_mut().find(|sent| {
                sent.endpoint == endpoint
                    && !sent.has_reply
                    && !sent.is_reported
                    && sent.run_time + timeout <= run_time
            });
            let follows_loss = lost.map(|sent| sent.is_reported = true).is_some();
            let datagram = build_request(tag).encode_with_flags(RequestFlags {
                accepts_overload_mark: true,
                follows_loss,
                accepts_wait: false,
            });
            timeouts.clock_mut().uplink_mut().record_send(id, datagram.len());
            self.actions.push_back(Action::SendDatagram { endpoint, datagram });
            self.sent_datagrams.push(SentDatagram {
                tag,
                id,
                endpoint,
                part_index,
                run_time,
                has_reply: false,
                is_reported: false,
                round_trip_count,
            });
        };
        let Some((tip, &(cookie, _))) = entry.tip.zip(self.cookies.get(&endpoint)) else {
            return send_datagram(None, &|tag| DatagramRequest::Claim {
                tag,
                nonce: entry.nonce,
                stripe: None,
            });
        };
        for (index, (part, body)) in &entry.bodies {
            let range = body.find_missing_range();
            // An empty chunk shows that the machine answers, and hardly any query fits in one chunk.
            let is_probe = matches!(part, Part::Query(_)) && body.bytes.is_empty();
            let length = if is_full { range.end - range.start } else { CHUNK_LENGTH * u32::from(!is_probe) };
            let offset = range.start;
            send_datagram(Some(*index), &|tag| match part.clone() {
                Part::Update { rounded_height, .. } => DatagramRequest::Data {
                    tag,
                    tip,
                    range: ByteRange { rounded_height, offset, length },
                    cookie,
                },
                Part::Relay(request) => DatagramRequest::Relay { tag, cookie, request },
                Part::Query(request) => DatagramRequest::Query { tag, tip, cookie, offset, length, request },
            });
        }
    }

    /// Returns whether the send error of `entry` may be that of a device without a network. Its datagrams are then
    /// repeated, because the network that returns may carry only UDP. After an answer, only the requests for claims
    /// need that, since their timeouts permit an adoption.
    pub(super) fn may_be_offline(&self, entry: &Entry) -> bool {
        entry.has_send_error && (self.answer_times.is_empty() || !entry.is_data_request())
    }

    /// Sends a flight that asks for all that is missing of `id`, even if the earlier ones have had no reply.
    pub(crate) fn send_whole_flight(&mut self, protocol: &mut impl Protocol, id: RequestId) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.uses_datagrams) {
            entry.progress_at = Some(entry.flight_at);
            self.send(protocol, id, Carrier::Datagram);
        }
    }

    /// Returns the machine of each datagram without any reply.
    pub(crate) fn list_unanswered_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.sent_datagrams.iter().filter(|sent| !sent.has_reply).map(|sent| sent.endpoint)
    }

    pub(super) fn record_send_error(&mut self, timeouts: &mut Timeouts, endpoint: Endpoint) {
        for (id, entry) in &mut self.entries {
            if entry.endpoint == endpoint && entry.flight_count > 0 {
                entry.has_send_error = true;
                entry.stop_datagrams(timeouts, *id);
            }
        }
    }

    /// A datagram that answers no request occupies the link like any other.
    pub(super) fn receive_datagram(&mut self, protocol: &mut impl Protocol, datagram: &[u8]) {
        protocol.timeouts_mut().clock_mut().record_read(datagram.len());
        if DatagramReply::decode(datagram)
            .and_then(|reply| self.accept_reply(protocol, reply, has_overload_mark(datagram)))
            .is_none()
        {
            protocol.timeouts_mut().clock_mut().mark_read_unrequested();
        }
    }

    fn accept_reply(
        &mut self,
        protocol: &mut impl Protocol,
        reply: DatagramReply,
        has_mark: bool,
    ) -> Option<()> {
        let tag = reply.get_tag();
        let index = self.sent_datagrams.iter().rposition(|sent| sent.tag == tag)?;
        let sent = self.sent_datagrams[index];
        self.sent_datagrams[index].has_reply = true;
        match (reply, sent.part_index) {
            (DatagramReply::Claim { signed, cookie, .. }, None) => {
                if !protocol.accept_claim(sent.id, &signed) {
                    self.entries.get_mut(&sent.id)?.has_datagram_failure = true;
                    return None;
                }
                let timeouts = protocol.timeouts_mut();
                self.sent_datagrams.remove(index);
                self.record_round_trip(timeouts, timeouts.clock().run_time() - sent.run_time);
                self.overload_marks.insert(sent.endpoint, has_mark);
                if self.cookies.insert(sent.endpoint, (cookie, timeouts.clock().run_time())).is_none() {
                    let waiting = self.entries.values_mut().filter(|entry| entry.endpoint == sent.endpoint);
                    waiting
                        .filter(|entry| entry.is_data_request())
                        .for_each(|entry| entry.progress_at = Some(Duration::ZERO));
                }
            }
            (DatagramReply::Data { chunk, .. }, Some(part_index)) => {
                self.accept_chunk(protocol, sent.id, part_index, &chunk)?
            }
            (DatagramReply::Unavailable { .. }, Some(_)) => {
                self.entries.get_mut(&sent.id)?.stop_datagrams(protocol.timeouts_mut(), sent.id);
                self.round_trip_count = self.round_trip_count.max(sent.round_trip_count);
                return None;
            }
            _ => return None,
        }
        self.answer_times.insert(sent.endpoint, protocol.timeouts_mut().clock().now());
        self.round_trip_count = self.round_trip_count.max(sent.round_trip_count);
        Some(())
    }

    /// Returns `None` if `chunk` adds nothing.
    fn accept_chunk(
        &mut self,
        protocol: &mut impl Protocol,
        id: RequestId,
        part_index: usize,
        chunk: &Chunk,
    ) -> Option<()> {
        let entry = self.entries.get_mut(&id)?;
        let (part, body) = entry.bodies.get_mut(&part_index)?;
        let is_valid = match body.insert_chunk(chunk) {
            Insertion::Duplicate => return None,
            Insertion::Partial => None,
            Insertion::Complete => Some(protocol.accept_body(id, part, &body.bytes)),
            Insertion::Invalid => Some(false),
        };
        self.round_chunk_count += usize::from(!matches!(part, Part::Relay(_)));
        entry.progress_at = Some(protocol.timeouts_mut().clock().now());
        if is_valid.is_some() {
            entry.bodies.remove(&part_index);
        }
        if is_valid == Some(false) {
            entry.stop_datagrams(protocol.timeouts_mut(), id);
        }
        Some(())
    }
}
