//! Requests by datagram. Replies are unauthenticated, so invalid bytes only move a request to Noise.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{Endpoint, RequestId, SendStamp, StatedTip, Timeouts};
use superblock_wire::{
    Request,
    datagram::{
        ByteRange, Chunk, Cookie, DatagramReply, DatagramRequest, LARGE_CHUNK_LENGTH, RequestFlags, Tag,
        extend_bundle, has_overload_mark, mark_joint_bundle, read_load_reports, split_replies,
    },
    message::shorten_hash,
    relay::RelayRequest,
};

use super::{Action, Carrier, Entry, Greeting, Part, PlainRequest, Protocol, RequestTable, body::Insertion};

/// After this many flights, one that follows no reply asks for at most one chunk. A machine that is merely
/// slow answers every flight, and would fill the link with duplicates.
const FULL_FLIGHT_COUNT: u32 = 1;

/// What a datagram asks for.
#[derive(Clone, Debug)]
enum Subject {
    Claim,
    /// With its link time, and its request for attestations.
    Hello(Duration, Option<RelayRequest>),
    /// The part with this index.
    Part(usize),
}

/// A datagram that can still be answered.
#[derive(Clone, Debug)]
pub(super) struct SentDatagram {
    tag: Tag,
    id: RequestId,
    endpoint: Endpoint,
    subject: Subject,
    run_time: Duration,
    stamp: SendStamp,
    has_reply: bool,
    /// Whether a later datagram has reported its loss.
    is_reported: bool,
    /// The number of round trips that its reply completes.
    round_trip_count: usize,
}

impl Entry {
    fn is_list_request(&self) -> bool {
        let mut parts = self.bodies.values().map(|(part, _)| part);
        parts.any(|part| matches!(part, Part::Query(Request::NamedPeerList | Request::PeerListWithRoles)))
    }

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
    pub(super) fn send_flight(
        &mut self,
        timeouts: &mut Timeouts,
        id: RequestId,
        attachment: Option<RelayRequest>,
    ) {
        let timeout = self.get_retransmission_timeout();
        let joint_body = self.joint_request.and_then(|id| self.entries.get(&id)?.bodies.get(&0));
        let tail_length = joint_body.map_or(0, |(_, body)| body.count_tail_bytes());
        let entry = self.entries.get_mut(&id).expect("the caller has found the entry");
        let (endpoint, run_time, round_trip_count) =
            (entry.endpoint, timeouts.clock().run_time(), self.round_trip_count + 1);
        let is_repair = entry.progress_at.is_some();
        let is_full = entry.progress_at.take().is_some() || entry.flight_count < FULL_FLIGHT_COUNT;
        (entry.flight_count, entry.flight_at) = (entry.flight_count + 1, timeouts.clock().now());
        entry.record_transmission(entry.flight_at);
        let cookie = self.machines.get(&endpoint).and_then(|machine| machine.get_cookie());
        let cookie = cookie.or(entry.is_complaint().then(Cookie::default));
        let is_repeat = entry.has_sent_part && entry.can_repeat();
        if is_repeat {
            self.passes_large_chunks.get_or_insert(false);
        }
        let allows_large_chunks = self.passes_large_chunks != Some(false);
        entry.has_sent_part |= cookie.is_some();
        // A repeat starts a new packet, because release 0.4.0 may have replaced the machine.
        let is_bundled =
            !is_repeat && self.machines.get(&endpoint).is_some_and(|machine| machine.accepts_bundles);
        let mut send_datagram = |subject, build_request: &dyn Fn(Tag) -> DatagramRequest| {
            let tag = Tag { session: self.session, request: self.generator.random() };
            let lost = self.sent_datagrams.iter_mut().find(|sent| {
                sent.endpoint == endpoint
                    && !is_repair
                    && !sent.has_reply
                    && !sent.is_reported
                    && sent.run_time + timeout <= run_time
            });
            let follows_loss = lost.map(|sent| sent.is_reported = true).is_some();
            let datagram = build_request(tag).encode_with_flags(RequestFlags {
                accepts_overload_mark: true,
                follows_loss,
                accepts_wait: entry.needs_admission || matches!(subject, Subject::Claim),
            });
            // Only the last packet can take it, because an answer shows that all earlier packets have left.
            if let Some(Action::SendDatagram { endpoint: other, datagram: packet }) = self.actions.back_mut()
                && *other == endpoint
                && is_bundled
                && let Some(bundle) = extend_bundle(packet, &datagram)
            {
                *packet = bundle;
                if self.sent_datagrams.last().map(|sent| sent.id) == self.joint_request {
                    mark_joint_bundle(packet, tail_length);
                }
            } else {
                self.actions.push_back(Action::SendDatagram { endpoint, datagram });
            }
            self.sent_datagrams.push(SentDatagram {
                tag,
                id,
                endpoint,
                subject,
                run_time,
                stamp: timeouts.stamp_transmission(),
                has_reply: false,
                is_reported: false,
                round_trip_count,
            });
        };
        let Some((tip, cookie)) = entry.tip.zip(cookie) else {
            let (wait_limit, witnesses) = match entry.plain {
                Some(PlainRequest::Hello { wait_limit, witnesses }) => (wait_limit, witnesses),
                _ => Default::default(),
            };
            let wait_limit_ms = wait_limit.map(|limit| limit.as_millis().try_into().unwrap_or(u32::MAX));
            return match entry.nonce {
                Some(nonce) => {
                    send_datagram(Subject::Claim, &|tag| DatagramRequest::Claim { tag, nonce, stripe: None })
                }
                // Release 0.4.0 answers with a claim. For a predictable nonce that is no claim of this sync.
                None => send_datagram(Subject::Hello(entry.flight_at, attachment.clone()), &|tag| {
                    DatagramRequest::Hello {
                        tag,
                        nonce: witnesses,
                        wait_limit_ms,
                        attest: attachment.clone(),
                    }
                }),
            };
        };
        for (index, (part, body)) in &entry.bodies {
            let (range, chunk_length) = body.find_missing_range(allows_large_chunks);
            // An empty chunk shows that the machine answers, and hardly any query fits in one chunk.
            let is_probe = matches!(part, Part::Query(_)) && body.bytes.is_empty();
            let length = if is_full { range.end - range.start } else { chunk_length * u32::from(!is_probe) };
            let offset = range.start;
            send_datagram(Subject::Part(*index), &|tag| match part.clone() {
                Part::Update { rounded_height, checksum, .. } => DatagramRequest::Data {
                    tag,
                    tip,
                    range: ByteRange { rounded_height, offset, length },
                    cookie,
                    checksum,
                },
                Part::Relay(request) => DatagramRequest::Relay { tag, cookie, request },
                Part::Attest(request, tail) => DatagramRequest::Attest { tag, cookie, request, tail },
                Part::Complaint(complaint) => DatagramRequest::Complaint { tag, complaint },
                Part::Query(request) => DatagramRequest::Query { tag, tip, cookie, offset, length, request },
            });
        }
    }

    /// Lets the unsent request `id` for an update be answered together with a relay request in its packet, and without `tail`.
    pub(crate) fn mark_joint_request(&mut self, id: RequestId, tail: Option<Chunk>) {
        self.joint_request = Some(id);
        if let Some((_, body)) = self.entries.get_mut(&id).and_then(|entry| entry.bodies.get_mut(&0)) {
            body.tail = tail;
        }
    }

    pub(crate) fn allows_large_chunks(&self) -> bool {
        self.passes_large_chunks != Some(false)
    }

    /// Records the loss of a reply that may have had a large chunk.
    pub(crate) fn record_large_chunk_loss(&mut self) {
        self.passes_large_chunks.get_or_insert(false);
    }

    /// Returns the machines whose hellos by datagram have had no reply.
    pub(crate) fn list_unanswered_hellos(&self) -> impl Iterator<Item = Endpoint> {
        let hellos = self.sent_datagrams.iter().filter(|sent| matches!(sent.subject, Subject::Hello(..)));
        hellos.filter(|sent| !sent.has_reply).map(|sent| sent.endpoint)
    }

    /// Returns whether the send error of `entry` may be that of a device without a network. Its datagrams are then
    /// repeated, because the network that returns may carry only UDP. After an answer, only the requests for claims
    /// need that, since their timeouts permit an adoption.
    pub(crate) fn may_be_offline(&self, entry: &Entry) -> bool {
        entry.has_send_error && (self.list_answering_machines().next().is_none() || !entry.is_data_request())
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
    pub(super) fn receive_datagram(&mut self, protocol: &mut impl Protocol, packet: &[u8]) {
        for datagram in split_replies(packet) {
            self.record_read(protocol.timeouts_mut(), datagram.len());
            if DatagramReply::decode(datagram)
                .and_then(|reply| self.accept_reply(protocol, reply, has_overload_mark(datagram)))
                .is_none()
            {
                protocol.timeouts_mut().clock_mut().mark_read_foreign();
            } else {
                self.load_reports.extend(read_load_reports(datagram));
            }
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
        let sent = self.sent_datagrams[index].clone();
        self.sent_datagrams[index].has_reply = true;
        let (endpoint, now) = (sent.endpoint, protocol.timeouts_mut().clock().elapsed());
        if self.entries.get(&sent.id).is_some_and(|entry| entry.is_control) {
            protocol.timeouts_mut().clock_mut().mark_read_unrequested();
        }
        match (reply, sent.subject.clone()) {
            (DatagramReply::Claim { signed, cookie, .. }, Subject::Claim) => {
                if !protocol.accept_claim(sent.id, &signed) {
                    self.entries.get_mut(&sent.id)?.has_datagram_failure = true;
                    return None;
                }
                self.record_claim_cookie(endpoint, cookie, has_mark, now);
            }
            (DatagramReply::Claim { signed, cookie, .. }, Subject::Hello(..)) => {
                let (claim, details) = signed.get_unverified_claim();
                self.record_claim_cookie(endpoint, cookie, has_mark, now);
                let machine = self.machines.entry(endpoint).or_default();
                machine.stated_tip = Some(StatedTip::from_claim(&claim));
                machine.greeting = Some(Greeting {
                    list_version: details.list_version,
                    tip: claim
                        .is_ready
                        .then(|| (shorten_hash(&claim.tip.compute_hash()), claim.tip.header.work)),
                    is_catching_up: !claim.is_ready,
                });
            }
            (DatagramReply::Hello { status, .. }, Subject::Hello(sent_at, attachment)) => {
                let had_cookie = self.has_cookie(endpoint);
                self.record_status(protocol.timeouts_mut(), endpoint, &status);
                // Without a cookie, a released request would repeat its hello once per round trip.
                if !had_cookie && self.has_cookie(endpoint) {
                    self.release_data_requests(endpoint);
                }
                if let Some(request) = attachment.filter(|_| status.is_attesting) {
                    let id = self.insert_attachment(
                        protocol.timeouts_mut(),
                        endpoint,
                        request,
                        Carrier::Datagram,
                        sent_at,
                    );
                    self.sent_datagrams.push(SentDatagram { id, subject: Subject::Part(0), ..sent.clone() });
                }
            }
            (DatagramReply::Data { chunk, .. }, Subject::Part(part_index)) => {
                self.accept_chunk(protocol, sent.id, part_index, &chunk)?;
                self.record_admission(endpoint, now);
                if chunk.bytes.len() == LARGE_CHUNK_LENGTH as usize {
                    self.passes_large_chunks = Some(true);
                }
            }
            (DatagramReply::Wait { ticket, .. }, Subject::Part(_)) => {
                self.entries.get(&sent.id).filter(|entry| entry.needs_admission)?;
                self.sent_datagrams.remove(index);
                self.record_ticket(protocol.timeouts_mut(), endpoint, ticket);
                self.defer_request(protocol.timeouts_mut(), sent.id);
                self.machines.entry(endpoint).or_default().has_datagram_answer = true;
                return Some(());
            }
            (DatagramReply::Unavailable { .. }, Subject::Part(_)) => {
                self.round_trip_count = self.round_trip_count.max(sent.round_trip_count);
                // An older release serves no list by datagram. The connection needs the cookie for its admission.
                if !self.entries.get(&sent.id).is_some_and(Entry::is_list_request)
                    && self.machines.entry(endpoint).or_default().remove_inherited_cookie()
                {
                    self.defer_request(protocol.timeouts_mut(), sent.id);
                } else {
                    self.entries.get_mut(&sent.id)?.stop_datagrams(protocol.timeouts_mut(), sent.id);
                }
                return None;
            }
            _ => return None,
        }
        let timeouts = protocol.timeouts_mut();
        if !matches!(sent.subject, Subject::Part(_)) {
            self.sent_datagrams.remove(index);
            self.record_round_trip(timeouts, timeouts.clock().run_time() - sent.run_time);
        }
        self.record_control(timeouts, endpoint, Carrier::Datagram, sent.stamp);
        if self.entries.get(&sent.id).is_some_and(Entry::is_hello) {
            timeouts.record_answer(sent.id);
        }
        let machine = self.machines.entry(endpoint).or_default();
        (machine.answered_at, machine.has_datagram_answer) = (Some(timeouts.clock().now()), true);
        // A cookie is no progress for a request that needs it.
        let is_cookie = self.entries.get(&sent.id).is_some_and(Entry::is_data_request)
            && !matches!(sent.subject, Subject::Part(_));
        self.answer_count += u32::from(!sent.has_reply && !is_cookie);
        self.is_served |= !matches!(sent.subject, Subject::Hello(..));
        self.round_trip_count = self.round_trip_count.max(sent.round_trip_count);
        Some(())
    }

    fn record_claim_cookie(&mut self, endpoint: Endpoint, cookie: Cookie, has_mark: bool, now: Duration) {
        let machine = self.machines.entry(endpoint).or_default();
        machine.is_busy = has_mark;
        if machine.add_claim_cookie(cookie, now) {
            self.release_data_requests(endpoint);
        }
    }

    /// Makes the requests that have waited for a cookie of `endpoint` due.
    fn release_data_requests(&mut self, endpoint: Endpoint) {
        let waiting = self.entries.iter_mut().filter(|(_, entry)| entry.endpoint == endpoint);
        waiting
            .filter(|(_, entry)| entry.is_data_request())
            .for_each(|(_, entry)| entry.progress_at = Some(Duration::ZERO));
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
            Insertion::Complete => Some(entry.plain.is_some() || protocol.accept_body(id, part, &body.bytes)),
            Insertion::Invalid => Some(false),
        };
        entry.progress_at = Some(protocol.timeouts_mut().clock().now());
        let ended = is_valid.and_then(|_| entry.bodies.remove(&part_index));
        if is_valid == Some(false) {
            entry.stop_datagrams(protocol.timeouts_mut(), id);
        } else if let Some((_, body)) = ended.filter(|_| entry.plain.is_some()) {
            self.record_plain_reply(protocol.timeouts_mut(), id, Carrier::Datagram, body.bytes);
        }
        Some(())
    }
}
