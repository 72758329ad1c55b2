//! Requests for claims: retransmissions, replicas, the fallback to Noise, and each peer's window.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{HeardClaim, Hearing, PeerIndex, Service};
use superblock_wire::{
    Claim, ClaimDetails, SigningKey,
    datagram::{Cookie, DatagramRequest, Nonce, SignedClaim},
    message::list_named_ancestors,
};

use super::{
    Endpoint, SyncMachine, Transport,
    datagrams::{Purpose, SentDatagram},
    pacing::PROBE_COUNT,
    rounds::Assignment,
    timing::{CLOSED_PORT_DURATION, Timing},
};

/// The datagrams to a peer before a sync that is paced tries Noise too.
const PACED_DATAGRAM_COUNT: u32 = 6;

/// One asked peer.
#[derive(Debug, Default)]
pub(super) struct Contact {
    pub(super) nonce: Nonce,
    asked_at: Duration,
    has_datagram_error: bool,
    datagram_count: u32,
    last_datagram_at: Duration,
    stream_count: u32,
    first_stream_at: Option<Duration>,
    next_stream_at: Duration,
    /// The start of the current series of refused connects, and its length.
    refusals: Option<(Duration, usize)>,
    /// The machine that gave its last claim, and the cookie of the last machine that gave one.
    pub(super) replica: usize,
    pub(super) cookie: Option<(usize, Cookie)>,
    pub(super) signing_key: Option<SigningKey>,
    pub(super) list_version: u64,
    /// The rounds that it has answered with a new claim.
    pub(super) substitution_count: u32,
    pub(super) last_error: Option<String>,
}

impl SyncMachine {
    /// Asks up to `peer_count` further peers, and repeats the requests that are due.
    pub(super) fn contact_peers(&mut self, peer_count: usize) {
        let mut silent_peers = Vec::new();
        for peer in (0..self.contacts.len()).filter(|peer| self.is_window_open(*peer)).collect::<Vec<_>>() {
            let (contact, delay) = (&self.contacts[peer], self.timing.get_retransmission_delay());
            if !self.can_use_datagrams(peer) {
                self.open_claim_stream(peer);
            } else if self.clock.has_reached(contact.asked_at + delay) {
                silent_peers.push(peer);
            }
        }
        let answer_count =
            (0..self.contacts.len()).filter(|peer| self.get_hearing(*peer) == Hearing::Answered).count();
        if answer_count >= self.options.peer_count.max(self.contacts.len() / 2 + 1)
            && !self.pacer.is_congested()
        {
            self.pacer.record_clear_path();
        }
        let first_backoff = self.timing.get_retransmission_delay();
        self.pacer.update(&mut self.clock, silent_peers.len(), first_backoff, &mut self.generator);
        silent_peers
            .sort_by_key(|peer| self.contacts[*peer].datagram_count + self.contacts[*peer].stream_count);
        silent_peers.into_iter().for_each(|peer| self.repeat_request(peer));
        for _ in 0..if self.is_fallback_imminent() { 0 } else { peer_count } {
            if self.pacer.take_widening() {
                self.ask_next_peer();
            }
        }
        self.ask_other_replicas();
        if self.pacer.take_probe_round(&mut self.clock) {
            for peer in 0..self.contacts.len() {
                self.contacts[peer].cookie.inspect(|(replica, _)| {
                    self.send_claim_request(Endpoint { peer, replica: *replica }, PROBE_COUNT)
                });
            }
        }
    }

    /// Asks the next machine of each peer whose answer was unready or lighter than another peer's.
    fn ask_other_replicas(&mut self) {
        let heaviest_work = self.evidence.claims().iter().map(|heard| heard.claim.tip.header.work).max();
        for peer in 0..self.contacts.len() {
            let Contact { datagram_count, stream_count, .. } = self.contacts[peer];
            let is_lagging = |heard: &HeardClaim| {
                !heard.claim.is_ready || Some(heard.claim.tip.header.work) < heaviest_work
            };
            if (datagram_count.max(stream_count) as usize) < self.candidates[peer].replica_count
                && self.evidence.get_wrong_reply(PeerIndex(peer)).is_none()
                && self.evidence.find_heaviest_claim(PeerIndex(peer)).is_some_and(is_lagging)
            {
                if self.contacts[peer].cookie.is_some() {
                    self.send_next_datagram(peer);
                } else {
                    self.contacts[peer].next_stream_at = Duration::ZERO;
                    self.open_claim_stream(peer);
                }
            }
        }
    }

    /// Returns whether a remembered peer would only now answer if it had recovered.
    pub(super) fn is_remembered_peer_awaited(&mut self) -> bool {
        (0..self.contacts.len()).any(|peer| {
            let delay = self.timing.get_retransmission_delay().mul_f64(if self.can_use_datagrams(peer) {
                1.0
            } else {
                1.25
            });
            self.get_hearing(peer) == Hearing::Remembered
                && !self.clock.has_reached(self.contacts[peer].asked_at + delay)
        })
    }

    /// Returns whether another machine of some peer may be about to answer.
    pub(super) fn is_replica_awaited(&mut self) -> bool {
        let delay = 2 * self.timing.get_replacement_delay();
        let mut contacts = self.contacts.iter().zip(&self.candidates);
        contacts.any(|(contact, candidate)| {
            candidate.replica_count > 1 && !self.clock.has_reached(contact.asked_at + delay)
        })
    }

    fn get_hearing(&self, peer: usize) -> Hearing {
        self.evidence.get_hearing(PeerIndex(peer))
    }

    fn is_window_open(&self, peer: usize) -> bool {
        matches!(self.get_hearing(peer), Hearing::Awaited | Hearing::Overdue)
    }

    /// Returns whether the first request to `peer` is unanswered, but not yet late.
    pub(super) fn is_answer_imminent(&mut self, peer: usize) -> bool {
        self.get_hearing(peer) == Hearing::Awaited
            && self.can_use_datagrams(peer)
            && !self.clock.has_reached(self.contacts[peer].asked_at + self.timing.get_retransmission_delay())
    }

    /// Returns whether UDP seems blocked, and the peers that are late for that reason have only just been
    /// asked over Noise. Their silence so far is no reason to ask others.
    fn is_fallback_imminent(&mut self) -> bool {
        let has_stream_answer = !self.has_datagram_answer && !self.evidence.claims().is_empty();
        let drawn = 0..self.contacts.len().min(self.options.peer_count);
        let fallbacks =
            drawn.filter(|peer| self.get_hearing(*peer) == Hearing::Overdue && self.can_use_datagrams(*peer));
        let last_start = fallbacks.filter_map(|peer| self.contacts[peer].first_stream_at).max();
        let delay = 2 * self.timing.get_retransmission_delay();
        has_stream_answer && last_start.is_some_and(|start| !self.clock.has_reached(start + delay))
    }

    fn can_use_datagrams(&self, peer: usize) -> bool {
        self.options.transport == Transport::Datagrams
            && self.candidates[peer].signing_key.is_some()
            && !self.contacts[peer].has_datagram_error
    }

    fn select_endpoint(&self, peer: usize, attempt_index: u32) -> Endpoint {
        Endpoint { peer, replica: attempt_index as usize % self.candidates[peer].replica_count.max(1) }
    }

    fn ask_next_peer(&mut self) {
        let peer = self.evidence.add_peer(self.candidates[self.contacts.len()].is_remembered).0;
        self.contacts.push(Contact {
            nonce: self.generator.random(),
            asked_at: self.clock.now(),
            ..Contact::default()
        });
        if self.can_use_datagrams(peer) {
            self.send_next_datagram(peer);
        } else {
            self.open_claim_stream(peer);
        }
    }

    /// Repeats the datagram to `peer` if that is due. After a few, it tries Noise too, unless the network is
    /// congested. While no peer has answered by datagram, Noise comes sooner, because UDP may be blocked.
    fn repeat_request(&mut self, peer: usize) {
        let Contact { asked_at, datagram_count, last_datagram_at, stream_count, .. } = self.contacts[peer];
        let (replica_count, is_paced) =
            (self.candidates[peer].replica_count.max(1) as u32, self.pacer.is_active());
        let attempt_count = datagram_count.div_ceil(replica_count);
        let delay = if self.pacer.is_congested() {
            self.timing.get_congested_delay(attempt_count)
        } else if is_paced || !datagram_count.is_multiple_of(replica_count) {
            self.timing.get_retransmission_delay()
        } else {
            self.timing.get_repetition_delay(attempt_count)
        };
        let is_due = self.clock.has_reached(last_datagram_at + delay);
        let is_fallback_due = if !self.has_datagram_answer {
            is_due && self.pacer.is_fallback_turn(self.evidence.stored().is_some())
        } else if is_paced {
            is_due && !self.pacer.is_congested() && datagram_count >= PACED_DATAGRAM_COUNT
        } else {
            stream_count == 0 && self.clock.has_reached(asked_at + self.timing.get_fallback_delay())
        };
        let is_fallback = is_fallback_due && self.pacer.take_retry();
        if is_fallback || stream_count > 0 {
            self.open_claim_stream(peer);
        }
        if is_due && (is_fallback || self.pacer.take_retry()) {
            self.send_next_datagram(peer);
        }
    }

    fn send_next_datagram(&mut self, peer: usize) {
        self.send_claim_request(self.select_endpoint(peer, self.contacts[peer].datagram_count), 0);
    }

    /// `probe_count` is the number of answers in a row that would show a clear path, or 0.
    fn send_claim_request(&mut self, endpoint: Endpoint, probe_count: u32) {
        let contact = &mut self.contacts[endpoint.peer];
        let (nonce, is_first) = (contact.nonce, contact.datagram_count == 0);
        contact.datagram_count += 1;
        contact.last_datagram_at = self.clock.now();
        let stripe = self.select_stripe(endpoint.peer);
        let purpose = Purpose::Claim { is_first, probe_count };
        self.send_datagram(endpoint, purpose, stripe, |tag| DatagramRequest::Claim { tag, nonce, stripe });
    }

    /// Requests the claim over Noise from the next machine of `peer`, unless that one is being asked.
    fn open_claim_stream(&mut self, peer: usize) {
        let endpoint = self.select_endpoint(peer, self.contacts[peer].stream_count);
        if self.find_stream(endpoint).is_none() && self.clock.has_reached(self.contacts[peer].next_stream_at)
        {
            let (contact, now) = (&mut self.contacts[peer], self.clock.now());
            contact.stream_count += 1;
            contact.first_stream_at.get_or_insert(now);
            contact.next_stream_at = now + self.timing.get_retransmission_delay();
            self.request_claim_by_stream(endpoint);
        }
    }

    /// Marks the peers that are overdue, and those whose window has closed. A window stays open until
    /// Noise has had its share of it, however long pacing delays that.
    pub(super) fn expire_windows(&mut self) {
        for peer in (0..self.contacts.len()).filter(|peer| self.is_window_open(*peer)).collect::<Vec<_>>() {
            let (contact, timing, clock) = (&self.contacts[peer], &self.timing, &mut self.clock);
            let is_port_closed = contact.refusals.is_some_and(|(start, count)| {
                count >= self.candidates[peer].replica_count.max(2)
                    && clock.has_reached(start + CLOSED_PORT_DURATION)
            });
            let window_end = contact.first_stream_at.filter(|_| !self.pacer.is_congested()).map(|start| {
                (start + timing.get_stream_window()).max(contact.asked_at + timing.get_window())
            });
            if (is_port_closed && !self.has_stream(peer))
                || window_end.is_some_and(|end| self.clock.has_reached(end))
            {
                self.evidence.set_hearing(PeerIndex(peer), Hearing::Silent);
            } else if contact.refusals.is_some()
                || self.clock.has_reached(contact.asked_at + timing.get_replacement_delay())
            {
                self.evidence.set_hearing(PeerIndex(peer), Hearing::Overdue);
            }
        }
    }

    pub(super) fn record_datagram_error(&mut self, Endpoint { peer, .. }: Endpoint) {
        if let Some(contact) = self.contacts.get_mut(peer) {
            contact.has_datagram_error |=
                contact.datagram_count as usize >= self.candidates[peer].replica_count;
        }
    }

    pub(super) fn record_stream_failure(&mut self, peer: usize, is_unreachable: bool, cause: String) {
        let (contact, now) = (&mut self.contacts[peer], self.clock.now());
        let (start, count) = contact.refusals.unwrap_or((now, 0));
        contact.refusals = is_unreachable.then_some((start, count + 1));
        contact.next_stream_at =
            now + Timing::get_backoff(contact.stream_count.saturating_sub(1), is_unreachable);
        contact.last_error = Some(cause);
        if is_unreachable && !self.has_datagram_answer {
            self.pacer.record_clear_path();
        }
    }

    /// Returns false if `signed` is not the answer of the peer to which `sent` went.
    pub(super) fn accept_signed_claim(
        &mut self,
        sent: &SentDatagram,
        signed: &SignedClaim,
        cookie: Cookie,
    ) -> bool {
        let endpoint = sent.endpoint;
        let (candidate, genesis_hash) =
            (&self.candidates[endpoint.peer], self.evidence.consensus().genesis().hash);
        let nonce = &self.contacts[endpoint.peer].nonce;
        let verified = candidate
            .signing_key
            .and_then(|signing_key| signed.verify(&genesis_hash, &candidate.key, &signing_key, nonce));
        let Some((claim, details)) = verified else { return false };
        self.has_datagram_answer = true;
        let due_at = self.contacts[endpoint.peer].asked_at + self.timing.get_retransmission_delay();
        self.contacts[endpoint.peer].cookie = Some((endpoint.replica, cookie));
        self.timing.record_round_trip(self.clock.get_run_time() - sent.run_time);
        match sent.purpose {
            Purpose::Claim { is_first, probe_count: 0 } => {
                if self.is_window_open(endpoint.peer) && (!is_first || self.clock.now() > due_at) {
                    self.pacer.record_late_answer();
                }
                self.pacer
                    .record_answer(self.clock.now(), is_first && endpoint.peer >= self.options.peer_count);
            }
            Purpose::Claim { probe_count: 1, .. } => self.pacer.record_clear_path(),
            Purpose::Claim { probe_count, .. } => self.send_claim_request(endpoint, probe_count - 1),
            Purpose::LinkCheck => self.end_link_check(sent),
            Purpose::Download(_) => {}
        }
        self.accept_claim(endpoint, claim, details, Some(sent.run_time));
        true
    }

    /// Adds an authenticated claim, and returns its index unless it adds nothing. `requested_at` is the run
    /// time of the request for it: a peer that the client asks again has a window for that answer too.
    pub(super) fn accept_claim(
        &mut self,
        Endpoint { peer, replica }: Endpoint,
        claim: Claim,
        details: ClaimDetails,
        requested_at: Option<Duration>,
    ) -> Option<usize> {
        let window = self.timing.get_window();
        let is_timely_reply = requested_at.is_some_and(|time| self.clock.get_run_time() < time + window)
            && self
                .evidence
                .find_heaviest_claim(PeerIndex(peer))
                .is_some_and(|heard| heard.service < Service::Stalled);
        let contact = &mut self.contacts[peer];
        (contact.replica, contact.list_version) = (replica, contact.list_version.max(details.list_version));
        let service = match self.evidence.get_hearing(PeerIndex(peer)) {
            Hearing::Awaited => Service::Prompt,
            Hearing::Overdue => Service::Slow,
            Hearing::Answered if is_timely_reply || self.clock.now() < contact.asked_at + window => {
                Service::Slow
            }
            Hearing::Remembered if self.clock.now() < contact.asked_at + window => Service::Slow,
            Hearing::Answered | Hearing::Silent | Hearing::Remembered => Service::Stalled,
        };
        let index = self.evidence.claims().len();
        let ancestors = list_named_ancestors(self.evidence.consensus(), &claim, &details);
        let claim = superblock_verifier::Claim { tip: claim.tip, is_ready: claim.is_ready, ancestors };
        self.evidence.add_claim(PeerIndex(peer), claim, service);
        (self.evidence.claims().len() > index).then(|| {
            self.assignments.push(Assignment::new(replica));
            index
        })
    }
}
