//! Relayed claims and attestations in one simulated sync. A node's own responder omits them all, and this completes that reply.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use superblock_client_core::sync::{Endpoint, SyncMachine};
use superblock_responder::split_body;
use superblock_testkit::adversary::{Action, AttestationFault, RelayFault};
use superblock_wire::{
    Attestation, Marks, RelayedAttestations, Request, Response,
    datagram::{Chunk, DatagramReply, DatagramRequest, Nonce, SignedClaim, Subject, Tag},
    decode, encode,
    relay::{KeyPrefix, PENDING_DURATION, RelayRequest, RelayedClaims, shorten_key},
};

use super::{
    DatagramService, DeliveredAttestation, DeliveredClaim, PeerContext, PeerRecord, SimulatedPeer, SyncSetup,
    alteration::unpack_requests, random::derive_random,
};

/// The longest that a relay waits for a claim.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_millis(400);

/// One nonce of the client, however often it is sent.
struct SentRequest {
    time: Duration,
    /// By peer, the machine whose claim the relay has fetched.
    replicas: BTreeMap<usize, usize>,
    /// The chunks of its reply that have reached the client, by offset.
    chunks: BTreeMap<u32, Vec<u8>>,
}

pub(super) struct Relays<'a> {
    setup: &'a SyncSetup,
    random: Pcg64Mcg,
    requests: BTreeMap<Nonce, SentRequest>,
    /// Each relay with the peers that it does not wait for, because their last request timed out.
    silent_peers: BTreeSet<(Endpoint, usize)>,
    pub attestations: Vec<DeliveredAttestation>,
}

/// Returns the request for relayed claims or attestations in `message`.
pub(super) fn find_relay_request(message: &Request) -> Option<(Subject, RelayRequest)> {
    unpack_requests(message).into_iter().find_map(|request| match request {
        Request::Relay(request) => Some((Subject::Claim, request)),
        Request::Attest(request) => Some((Subject::Attestation, request)),
        _ => None,
    })
}

/// The same for a `datagram`.
pub(super) fn find_relay_datagram(datagram: &DatagramRequest) -> Option<(Subject, RelayRequest)> {
    match datagram {
        DatagramRequest::Relay { request, .. } => Some((Subject::Claim, request.clone())),
        DatagramRequest::Attest { request, .. } | DatagramRequest::Hello { attest: Some(request), .. } => {
            Some((Subject::Attestation, request.clone()))
        }
        _ => None,
    }
}

fn create_omission(subject: Subject) -> Response {
    match subject {
        Subject::Claim => Response::RelayedClaims(RelayedClaims::default()),
        Subject::Attestation => Response::Attestations(RelayedAttestations::default()),
    }
}

/// Returns the body in which datagrams carry `response`.
fn encode_body(response: &Response) -> Vec<u8> {
    match response {
        Response::RelayedClaims(reply) => encode(reply),
        Response::Attestations(reply) => encode(reply),
        _ => unreachable!("a relay sends claims or attestations"),
    }
}

impl SyncSetup {
    pub(super) fn find_peer(&self, prefix: &KeyPrefix) -> Option<usize> {
        (0..self.count_nodes()).find(|index| self.has_key(*index, prefix))
    }

    fn find_monitor(&self, prefix: &KeyPrefix) -> Option<usize> {
        (0..self.monitors.len()).find(|monitor| self.has_key(self.peers.len() + monitor, prefix))
    }

    fn has_key(&self, index: usize, prefix: &KeyPrefix) -> bool {
        shorten_key(&self.get_key_pair(index).public_key()) == *prefix
    }
}

impl SimulatedPeer {
    /// Returns its first claim for `nonce`, with the wait before it.
    pub(super) fn request_claim(
        &self,
        context: PeerContext,
        nonce: Nonce,
    ) -> Option<(Duration, SignedClaim)> {
        let request = DatagramRequest::Claim { tag: Tag::default(), nonce, stripe: None };
        let mut delay = Duration::ZERO;
        for action in (self.answer_datagram)(context, &request.encode()) {
            match (action.get_message().and_then(DatagramReply::decode), action) {
                (Some(DatagramReply::Claim { signed, .. }), _) => return Some((delay, signed)),
                (_, Action::Delay(wait)) => delay += wait,
                _ => {}
            }
        }
        None
    }
}

impl<'a> Relays<'a> {
    pub fn new(setup: &'a SyncSetup) -> Self {
        Self {
            setup,
            random: derive_random(setup.seed, 0),
            requests: BTreeMap::new(),
            silent_peers: BTreeSet::new(),
            attestations: Vec::new(),
        }
    }

    /// Records that the client sends `request`, which asks each drawn peer that it names.
    pub fn record_request(
        &mut self,
        records: &mut [PeerRecord],
        now: Duration,
        request: &RelayRequest,
        machine: &SyncMachine,
    ) {
        self.requests.entry(request.nonce).or_insert(SentRequest {
            time: now,
            replicas: BTreeMap::new(),
            chunks: BTreeMap::new(),
        });
        let peers = request.peers.iter().filter_map(|prefix| self.setup.find_peer(prefix));
        for peer in peers.filter(|peer| machine.is_drawn(Endpoint { peer: *peer, replica: 0 })) {
            records[peer].asked_time.get_or_insert(now);
        }
    }

    /// Returns the claim of one machine and its delay. Nodes are half as far from each other as from the client.
    fn fetch_claim(
        &mut self,
        relay: Endpoint,
        endpoint: Endpoint,
        now: Duration,
        nonce: Nonce,
    ) -> Option<(Duration, SignedClaim)> {
        let machine = self.setup.get_machine(endpoint);
        let arrival_time = now + machine.round_trip / 4;
        if machine.datagrams != DatagramService::Answered
            || !machine.is_reachable(arrival_time)
            || machine.side != self.setup.get_machine(relay).side
        {
            return None;
        }
        let time = machine.draw_service_time(arrival_time, &mut self.random);
        let (delay, signed) = machine
            .request_claim(self.setup.build_context(endpoint, time, 1, self.random.random()), nonce)?;
        Some((time + delay + machine.round_trip / 4 - now, signed))
    }

    /// Returns the reply of `relay` to a `request` that it starts to serve at `now`, with its delay.
    fn build_response(
        &mut self,
        relay: Endpoint,
        now: Duration,
        (subject, request): &(Subject, RelayRequest),
    ) -> Option<(Duration, Response)> {
        match subject {
            Subject::Claim => self
                .relay_claims(relay, now, request)
                .map(|(delay, reply)| (delay, Response::RelayedClaims(reply))),
            Subject::Attestation => self
                .relay_attestations(relay, now, request)
                .map(|(delay, reply)| (delay, Response::Attestations(reply))),
        }
    }

    /// Returns what the monitor with `prefix` attests to `relay`, and raises `wait` to the time that this takes.
    fn fetch_attestation(
        &mut self,
        relay: Endpoint,
        now: Duration,
        prefix: &KeyPrefix,
        wait: &mut Duration,
    ) -> Option<(usize, Attestation)> {
        let (setup, nonce) = (self.setup, Nonce::default());
        let index = setup.find_monitor(prefix).expect("the client asks only for listed monitors");
        let peer = setup.peers.len() + index;
        let mut fetch_claim = |time| {
            self.fetch_claim(relay, Endpoint { peer, replica: 0 }, time, nonce)
                .filter(|(delay, _)| *delay <= RELAY_TIMEOUT)
        };
        let Some((delay, signed)) = fetch_claim(now) else {
            // A relay probes the monitors, and does not wait for one that failed before the sync.
            if fetch_claim(Duration::ZERO).is_some() && self.silent_peers.insert((relay, peer)) {
                *wait = RELAY_TIMEOUT;
            }
            return None;
        };
        self.silent_peers.remove(&(relay, peer));
        *wait = delay.max(*wait);
        let (claim, details) = setup.verify_claim(peer, &signed, &nonce)?;
        Some((peer, setup.monitors[index].build_attestation(index, claim, details)))
    }

    fn relay_attestations(
        &mut self,
        relay: Endpoint,
        now: Duration,
        request: &RelayRequest,
    ) -> Option<(Duration, RelayedAttestations)> {
        let (setup, fault) = (self.setup, self.setup.get_machine(relay).attestation_fault);
        let (delay, mut wait) = (fault.get_delay()?, Duration::ZERO);
        let reply = fault.build_reply(request, |position, nonce| {
            let (monitor, mut attestation) =
                self.fetch_attestation(relay, now, &request.peers[position.unwrap_or(0)], &mut wait)?;
            // A client that accepted these would have no floor and no marks.
            if matches!(fault, AttestationFault::Forge | AttestationFault::Replay) {
                (attestation.claim.tip.header.work, attestation.claim.is_ready, attestation.marks) =
                    (0, true, Marks::default());
            }
            let signer = setup.get_key_pair(if position.is_some() { monitor } else { relay.peer });
            Some(attestation.sign(&setup.consensus.genesis().hash, signer, &nonce))
        });
        Some((delay + wait, reply))
    }

    fn relay_claims(
        &mut self,
        relay: Endpoint,
        now: Duration,
        request: &RelayRequest,
    ) -> Option<(Duration, RelayedClaims)> {
        let setup = self.setup;
        let machine = setup.get_machine(relay);
        let (delay, mut wait) = (machine.relay_fault.get_delay()?, Duration::ZERO);
        let mut reply = machine.relay_fault.build_reply(request, |position, nonce| {
            let peer =
                position.map_or(Some(relay.peer), |position| setup.find_peer(&request.peers[position]))?;
            let first = if peer == relay.peer {
                let claim =
                    machine.request_claim(setup.build_context(relay, now, 1, self.random.random()), nonce);
                claim.map(|(_, signed)| (relay.replica, (Duration::ZERO, signed)))
            } else {
                let replicas = 0..=setup.peers[peer].replicas.len();
                let claims = replicas.filter_map(|replica| {
                    Some((replica, self.fetch_claim(relay, Endpoint { peer, replica }, now, nonce)?))
                });
                claims.min_by_key(|(_, (delay, _))| *delay)
            };
            let Some((replica, (delay, signed))) = first.filter(|(_, (delay, _))| *delay <= RELAY_TIMEOUT)
            else {
                wait = wait.max(RELAY_TIMEOUT * u32::from(self.silent_peers.insert((relay, peer))));
                return None;
            };
            self.silent_peers.remove(&(relay, peer));
            self.requests.get_mut(&request.nonce)?.replicas.insert(peer, replica);
            wait = wait.max(delay);
            Some(signed)
        });
        let claims = BTreeMap::from_iter(reply.list_claims());
        for (position, prefix) in request.peers.iter().enumerate() {
            let is_ready = |signed: &SignedClaim| signed.get_unverified_claim().0.is_ready;
            let filler = match (machine.relay_fault, claims.get(&position)) {
                (_, Some(signed)) if is_ready(signed) => None,
                _ if machine.marks_all_pending => self.find_recent_claim(relay.peer, now),
                (RelayFault::None, claim) => (setup.find_peer(prefix))
                    .and_then(|peer| self.find_recent_claim(peer, now))
                    .filter(|recent| claim.is_none() || is_ready(recent)),
                _ => None,
            };
            filler.into_iter().for_each(|signed| reply.mark_pending(position, signed.get_unverified_claim()));
        }
        Some((delay + wait, reply))
    }

    /// Returns the claim that a relay has got from the first machine of `peer`, [`PENDING_DURATION`] before `now` or at the start.
    fn find_recent_claim(&self, peer: usize, now: Duration) -> Option<SignedClaim> {
        let (endpoint, time) = (Endpoint { peer, replica: 0 }, now.saturating_sub(PENDING_DURATION));
        let machine = self.setup.get_machine(endpoint);
        // A busy relay asks often, so it hears a peer that loses most requests too.
        let mut contexts = (0..8).map(|seed| self.setup.build_context(endpoint, time, 1, seed));
        let (delay, signed) =
            contexts.find_map(|context| machine.request_claim(context, Nonce::default()))?;
        (machine.datagrams == DatagramService::Answered
            && machine.is_running(time)
            && delay + machine.response_delay + machine.round_trip / 2 <= RELAY_TIMEOUT)
            .then_some(signed)
    }

    /// Returns the `actions` of `relay` for a datagram, with what it relays in its reply.
    pub fn complete_datagrams(
        &mut self,
        relay: Endpoint,
        now: Duration,
        request: &(Subject, RelayRequest),
        actions: Vec<Action>,
    ) -> Vec<Action> {
        let complete_action = |action: Action| match action.get_message().and_then(DatagramReply::decode) {
            Some(DatagramReply::Data { tag, chunk })
                if chunk.bytes == encode_body(&create_omission(request.0)) =>
            {
                let Some((delay, reply)) = self.build_response(relay, now, request) else {
                    return Vec::new();
                };
                Action::schedule_datagrams(
                    split_body(tag, &encode_body(&reply), 0, u32::MAX).map(|reply| (delay, reply.encode())),
                )
            }
            _ => vec![action],
        };
        actions.into_iter().flat_map(complete_action).collect()
    }

    /// Returns the `actions` of `relay` on a stream, with what it relays in its reply.
    pub fn complete_messages(
        &mut self,
        relay: Endpoint,
        now: Duration,
        request: &(Subject, RelayRequest),
        actions: Vec<Action>,
    ) -> Vec<Action> {
        let omission = Action::Send(encode(&create_omission(request.0)));
        let complete_action =
            |action| match (action == omission).then(|| self.build_response(relay, now, request)) {
                Some(Some((delay, reply))) => {
                    vec![Action::Delay(delay), Action::Send(encode(&reply))]
                }
                Some(None) => vec![Action::StaySilent],
                None => vec![action],
            };
        actions.into_iter().flat_map(complete_action).collect()
    }

    /// Records a `chunk` of the reply to `request` that has reached the client.
    pub fn record_chunk(
        &mut self,
        records: &mut [PeerRecord],
        now: Duration,
        (subject, request): &(Subject, RelayRequest),
        chunk: Chunk,
    ) {
        let chunks = &mut self.requests.get_mut(&request.nonce).expect("the request was recorded").chunks;
        chunks.insert(chunk.offset, chunk.bytes);
        let body = Vec::from_iter(chunks.values().flatten().copied());
        if body.len() != chunk.body_length as usize {
            return;
        }
        if let (Subject::Claim, Ok(reply)) = (subject, decode(&body)) {
            chunks.clear();
            self.record_reply(records, now, request, &reply);
        } else if let (Subject::Attestation, Ok(reply)) = (subject, decode(&body)) {
            chunks.clear();
            self.record_attestations(now, request, &reply);
        }
    }

    /// Records the authentic attestations in a `reply` to `request` that has reached the client.
    pub fn record_attestations(
        &mut self,
        now: Duration,
        request: &RelayRequest,
        reply: &RelayedAttestations,
    ) {
        let (setup, root) = (self.setup, reply.compute_root(&request.nonce));
        for (position, signed) in reply.list_attestations() {
            if let Some((monitor, root)) =
                request.peers.get(position).and_then(|prefix| setup.find_monitor(prefix)).zip(root)
                && let key_pair = setup.get_key_pair(setup.peers.len() + monitor)
                && let Some(attestation) = signed.verify(
                    &setup.consensus.genesis().hash,
                    &key_pair.public_key(),
                    &key_pair.signing_key(),
                    &root,
                )
            {
                self.attestations.push(DeliveredAttestation {
                    time: now,
                    monitor,
                    attestation: attestation.clone(),
                });
            }
        }
    }

    /// Records the authentic claims in a `reply` to `request` that has reached the client.
    pub fn record_reply(
        &self,
        records: &mut [PeerRecord],
        now: Duration,
        request: &RelayRequest,
        reply: &RelayedClaims,
    ) {
        let (sent, root) = (&self.requests[&request.nonce], reply.compute_root(&request.nonce));
        for (position, signed) in reply.list_claims() {
            if let Some((peer, root)) =
                request.peers.get(position).and_then(|prefix| self.setup.find_peer(prefix)).zip(root)
                && let Some((claim, details)) = self.setup.verify_claim(peer, &signed, &root)
            {
                let replica = sent.replicas.get(&peer).copied().unwrap_or(0);
                records[peer].claims.push(DeliveredClaim {
                    time: now,
                    request_time: sent.time,
                    replica,
                    claim,
                    details: Some(details),
                });
            }
        }
    }
}
