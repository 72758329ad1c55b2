//! The relays of a population: each asks a named node once per batch, however many phones wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    time::Duration,
};

use superblock_client_core::sync::ConnectionId;
use superblock_responder::split_body;
use superblock_testkit::adversary::Action;
use superblock_wire::{
    Claim, ClaimDetails, Response, SignedAttestation,
    datagram::{Nonce, SignedClaim, Subject, Tag},
    encode,
    relay::{PENDING_DURATION, RelayBatch, RelayRequest, shorten_key},
};

use super::{Event, Population, node::JobKind, service::Job};
use crate::{SimulatedMonitor, relay::RELAY_TIMEOUT};

/// The least time between two batches of one relay.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The one-way delay between two nodes.
const NODE_DELAY: Duration = Duration::from_millis(25);
/// The monitors mark a peer as down from this time after the start of an outage, until this time after its end.
const MARK_DELAYS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(10));

#[derive(Clone, Copy)]
pub(super) enum Route {
    Datagram(Tag),
    Stream(ConnectionId),
}

struct WaitingPhone {
    phone: usize,
    route: Route,
    subject: Subject,
    nonce: Nonce,
    /// The named nodes, each after its position in the request.
    nodes: Vec<(usize, usize)>,
}

struct Batch {
    tree: RelayBatch,
    /// The phones that have no reply yet, by the index of their nonce.
    phones: BTreeMap<usize, WaitingPhone>,
    claims: BTreeMap<usize, SignedClaim>,
    /// Those of the monitors in `claims`.
    attestations: BTreeMap<usize, SignedAttestation>,
    asked_nodes: BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct Relay {
    waiting_phones: Vec<WaitingPhone>,
    next_batch_time: Duration,
    /// By root.
    batches: BTreeMap<Nonce, Batch>,
    /// The nodes that no reply waits for, because their last request timed out.
    silent_nodes: BTreeSet<usize>,
    /// By node, the time of the first request since its last claim.
    silence_times: BTreeMap<usize, Duration>,
    /// The last claim of any node, which the marks of pending claims need.
    filler: Option<(Claim, ClaimDetails)>,
}

pub(super) enum RelayEvent {
    StartBatch,
    /// The request of the relay `origin` arrives.
    Request {
        origin: usize,
        root: Nonce,
    },
    Claim {
        signer: usize,
        root: Nonce,
        signed: Box<(SignedClaim, Option<SignedAttestation>)>,
    },
    Timeout {
        root: Nonce,
    },
}

impl Population<'_> {
    pub(super) fn queue_relay_request(
        &mut self,
        node: usize,
        phone: usize,
        route: Route,
        (subject, request): &(Subject, RelayRequest),
    ) {
        let setup = self.setup;
        let nodes = request.peers.iter().map(|prefix| {
            let has_prefix = |node: &usize| shorten_key(&setup.get_key_pair(*node).public_key()) == *prefix;
            (0..setup.count_nodes()).find(has_prefix).expect("phones name listed nodes")
        });
        let relay = &mut self.nodes[node].relay;
        if relay.waiting_phones.is_empty() {
            self.queue
                .schedule_event(relay.next_batch_time, Event::Relay { node, event: RelayEvent::StartBatch });
        }
        relay.waiting_phones.push(WaitingPhone {
            phone,
            route,
            subject: *subject,
            nonce: request.nonce,
            nodes: nodes.enumerate().collect(),
        });
    }

    /// Returns the attestation of `node` for `root`, if it is a monitor. Its marks follow the outages, whatever the load.
    fn sign_attestation(&self, node: usize, signed: &SignedClaim, root: &Nonce) -> Option<SignedAttestation> {
        let (setup, now) = (self.setup, self.queue.now);
        let index = node.checked_sub(setup.peers.len())?;
        let is_marked = |outage: &Range<Duration>| {
            outage.start + MARK_DELAYS.0 <= outage.end.min(now) && now < outage.end + MARK_DELAYS.1
        };
        let down_keys =
            (0..setup.peers.len()).filter(|peer| setup.peers[*peer].outages.iter().any(is_marked));
        let monitor =
            SimulatedMonitor { down_keys: down_keys.collect(), ..setup.monitors.get(index)?.clone() };
        let (claim, details) = signed.get_unverified_claim();
        let attestation = monitor.build_attestation(index, claim, details);
        Some(attestation.sign(&setup.consensus.genesis().hash, setup.get_key_pair(node), root))
    }

    /// Sends the claim of `node` for `root` to the relay `origin`.
    pub(super) fn answer_relay(&mut self, node: usize, origin: usize, root: Nonce) {
        if let Some((_, signed)) = self.setup.get_node(node).request_claim(self.draw_context(node), root) {
            let attestation = self.sign_attestation(node, &signed, &root);
            let event = RelayEvent::Claim { signer: node, root, signed: Box::new((signed, attestation)) };
            self.queue.schedule_event(self.queue.now + NODE_DELAY, Event::Relay { node: origin, event });
        }
    }

    pub(super) fn handle_relay_event(&mut self, index: usize, event: RelayEvent) {
        let (node, now) = (&mut self.nodes[index], self.queue.now);
        let (relay, is_lost) =
            (&mut node.relay, self.setup.get_node(index).is_down(now) || node.core.is_ring_full(now));
        match event {
            RelayEvent::StartBatch if relay.waiting_phones.is_empty() => {}
            RelayEvent::StartBatch => {
                let phones = mem::take(&mut relay.waiting_phones);
                let tree = RelayBatch::new(&Vec::from_iter(phones.iter().map(|phone| phone.nonce)));
                let (root, asked_nodes) = (
                    tree.root(),
                    BTreeSet::from_iter(
                        phones.iter().flat_map(|phone| phone.nodes.iter().map(|(_, node)| *node)),
                    ),
                );
                for &node in &asked_nodes {
                    relay.silence_times.entry(node).or_insert(now);
                    self.queue.schedule_event(
                        now + NODE_DELAY,
                        Event::Relay { node, event: RelayEvent::Request { origin: index, root } },
                    );
                }
                self.queue.schedule_event(
                    now + RELAY_TIMEOUT,
                    Event::Relay { node: index, event: RelayEvent::Timeout { root } },
                );
                let phones = phones.into_iter().enumerate().collect();
                let (claims, attestations) = Default::default();
                relay.batches.insert(root, Batch { tree, phones, claims, attestations, asked_nodes });
                relay.next_batch_time = now + BATCH_INTERVAL;
            }
            RelayEvent::Request { .. } | RelayEvent::Claim { .. } if is_lost => {}
            RelayEvent::Request { origin, root } => {
                node.core.queue_job(now, JobKind::Peer, origin, Job::Peer { origin, root })
            }
            RelayEvent::Claim { signer, root, signed } => {
                relay.silent_nodes.remove(&signer);
                let (claim, attestation) = *signed;
                relay.silence_times.remove(&signer);
                relay.filler = Some(claim.get_unverified_claim());
                if let Some(batch) = relay.batches.get_mut(&root) {
                    batch.claims.insert(signer, claim);
                    batch.attestations.extend(attestation.map(|attestation| (signer, attestation)));
                }
                self.queue_replies(index, root);
            }
            RelayEvent::Timeout { root } => {
                let Some(batch) = relay.batches.get(&root) else { return };
                relay
                    .silent_nodes
                    .extend(batch.asked_nodes.iter().filter(|node| !batch.claims.contains_key(node)));
                self.queue_replies(index, root);
                self.nodes[index].relay.batches.remove(&root);
            }
        }
        self.schedule_work(index);
    }

    /// Queues the reply to each phone of a batch that waits for no further claim.
    fn queue_replies(&mut self, node: usize, root: Nonce) {
        let node = &mut self.nodes[node];
        let Some(Batch { tree, phones, claims, attestations, .. }) = node.relay.batches.get_mut(&root) else {
            return;
        };
        let is_resolved = |(_, named): &(usize, usize)| {
            claims.contains_key(named) || node.relay.silent_nodes.contains(named)
        };
        for (index, WaitingPhone { phone, route, subject, nodes, .. }) in
            phones.extract_if(.., |_, phone| phone.nodes.iter().all(is_resolved))
        {
            let named_nodes = nodes.iter().map(|(position, node)| (*position, node));
            let (body, response) = if subject == Subject::Attestation {
                let named =
                    named_nodes.filter_map(|(position, node)| Some((position, attestations.get(node)?)));
                let reply = tree.build_attestation_reply(index, named);
                (encode(&reply), Response::Attestations(reply))
            } else {
                let mut reply = tree.build_reply(
                    index,
                    named_nodes.clone().filter_map(|(position, node)| Some((position, claims.get(node)?))),
                );
                for (position, named) in named_nodes.filter(|(_, named)| !claims.contains_key(named)) {
                    let silence_time = node.relay.silence_times.get(named);
                    if let Some(filler) = node.relay.filler
                        && silence_time.is_none_or(|time| self.queue.now < *time + PENDING_DURATION)
                    {
                        reply.mark_pending(position, filler);
                    }
                }
                (encode(&reply), Response::RelayedClaims(reply))
            };
            let (id, messages) = match route {
                Route::Datagram(tag) => {
                    (None, split_body(tag, &body, 0, u32::MAX).map(|reply| reply.encode()).collect())
                }
                Route::Stream(id) => (Some(id), vec![encode(&response)]),
            };
            let actions = messages.into_iter().map(Action::Send).collect();
            node.core.queue_job(self.queue.now, JobKind::Message, phone, Job::Reply { phone, id, actions });
        }
    }
}
