//! The open requests of a sync.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
    time::Duration,
};

use rand::{Rng, rngs::StdRng};
use superblock_verifier::{
    ClaimKind, Endpoint, Evidence, LinkClock, PeerIndex, RequestId, Round, Timeouts, TipIndex, Verifier,
};
use superblock_wire::{Request, datagram::SignedClaim, decode, message::shorten_hash};

use super::{Input, SyncOptions, machines::MachineStatus, plan::ProofExtent};
use crate::requests::{
    Allowance, ConnectionId, DatagramForm, Entry, Part, Protocol, RequestTable, TrafficBudget,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Claim(ClaimKind),
    Relay,
    /// A claim whose delay shows whether a flood fills the link.
    Probe,
    /// A claim whose arrival shows that the link works.
    LinkProbe,
    Round {
        tip: TipIndex,
        extent: Option<ProofExtent>,
    },
}

impl Protocol for Verifier {
    fn timeouts_mut(&mut self) -> &mut Timeouts {
        self.timeouts_mut()
    }

    fn start_attempt(&mut self, id: RequestId, _: bool) -> Vec<Vec<u8>> {
        vec![self.start_attempt(id)]
    }

    fn get_read_limit(&self, id: RequestId) -> usize {
        self.get_read_limit(id)
    }

    fn accept_message(&mut self, id: RequestId, message: &[u8]) {
        self.add_message(id, message)
    }

    fn accept_claim(&mut self, id: RequestId, signed: &SignedClaim) -> bool {
        self.add_signed_claim(id, signed)
    }

    fn accept_body(&mut self, id: RequestId, part: &Part, body: &[u8]) -> bool {
        match part {
            Part::Update { header_limit, .. } => self.add_update(id, body, *header_limit),
            Part::Relay(_) => decode(body).map(|relayed| self.add_relayed_claims(id, &relayed)).is_ok(),
            Part::Attest(_) => false,
            Part::Query(request) => self.add_body(id, request, body),
        }
    }
}

#[derive(Debug)]
pub(super) struct SyncState {
    pub(super) options: SyncOptions,
    pub(super) verifier: Verifier,
    pub(super) table: RequestTable,
    /// For delays and for the choice among machines.
    pub(super) generator: StdRng,
    /// The first round for a proof.
    pub(super) first_download: Option<RequestId>,
    /// For each rival in a close race, the first request with which both sides were asked again.
    pub(super) race_checks: BTreeMap<TipIndex, RequestId>,
    /// Whether the nodes [report an overload](super::congestion).
    pub(super) is_congested: bool,
    /// By peer, the time at which it last failed the stall check of a congested sync.
    pub(super) stall_times: BTreeMap<usize, Duration>,

    start_unix_time: u64,
    purposes: BTreeMap<RequestId, (Endpoint, Purpose)>,
    pub(super) machines: BTreeMap<Endpoint, MachineStatus>,
    /// The results of [`Self::is_minority_tip`] for the present evidence. Each open round needs its tip's.
    pub(super) minority_cache: Mutex<BTreeMap<TipIndex, bool>>,
}

impl SyncState {
    pub(super) fn new(
        verifier: Verifier,
        options: SyncOptions,
        unix_time: u64,
        mut generator: StdRng,
        budget: TrafficBudget,
    ) -> Self {
        Self {
            options,
            verifier,
            table: RequestTable::new(generator.random(), [], budget, Allowance::SingleRequests),
            generator,
            first_download: None,

            race_checks: BTreeMap::new(),
            is_congested: false,
            stall_times: BTreeMap::new(),
            start_unix_time: unix_time,
            purposes: BTreeMap::new(),
            machines: BTreeMap::new(),
            minority_cache: Mutex::default(),
        }
    }

    pub(super) fn evidence(&self) -> &Evidence {
        self.verifier.evidence()
    }

    pub(super) fn clock(&self) -> &LinkClock {
        self.verifier.timeouts().clock()
    }

    pub(super) fn now(&self) -> Duration {
        self.clock().now()
    }

    pub(super) fn get_unix_time(&self) -> u64 {
        self.start_unix_time.saturating_add(self.clock().elapsed().as_secs())
    }

    pub(super) fn list_requests(&self) -> impl Iterator<Item = (RequestId, &Entry, Purpose)> + Clone {
        self.table
            .entries()
            .iter()
            .zip(self.purposes.values())
            .map(|((id, entry), (_, purpose))| (*id, entry, *purpose))
    }

    pub(super) fn get_request(&self, id: RequestId) -> Option<(Endpoint, Purpose)> {
        self.purposes.get(&id).copied()
    }

    pub(super) fn has_datagram_answer(&self) -> bool {
        self.table.has_datagram_answer()
    }

    /// Returns false if `input` cannot change the plan, like a part of a reply.
    pub(super) fn handle_input(&mut self, now: Duration, input: Input<'_>) -> bool {
        let summarize = |state: &Self| {
            let failure_count =
                state.table.entries().values().filter(|entry| entry.has_datagram_failure).count();
            (state.table.entries().len(), failure_count, state.evidence().count_headers(), state.is_flooded())
        };
        let summary = summarize(self);
        self.table.handle_input(&mut self.verifier, now, &input);
        for (_, (endpoint, purpose)) in
            self.purposes.extract_if(.., |id, _| !self.table.entries().contains_key(id))
        {
            if let Purpose::Round { tip, extent } = purpose {
                let machine = self.machines.entry(endpoint).or_default();
                machine.answered_rounds.push((tip, extent));
                machine.answered_at = self.verifier.timeouts().clock().now();
            }
        }

        // A prompt answer refunds the time for which the probe's own reply has stopped the clock.
        if let Input::Bytes { connection: Some(connection), .. } = input
            && let Some(id) = self.table.find_request(connection)
            && self.purposes[&id].1 == Purpose::LinkProbe
        {
            self.verifier.timeouts_mut().clock_mut().mark_read_unrequested();
        }
        match input {
            Input::NoAddress(endpoint) => self.verifier.record_failed_lookup(endpoint),
            // A proxy or a dialer shows only by a connect that it has found an address.
            Input::Lookup { endpoint, is_pending: false }
            | Input::Connected(ConnectionId { endpoint, .. }) => self.verifier.record_address(endpoint),
            _ => {}
        }
        match input {
            Input::Datagram(_)
            | Input::Bytes { .. }
            | Input::Connected(_)
            | Input::UnsentRequest(_)
            | Input::ReadPass { .. } => {
                return summarize(self) != summary;
            }
            Input::ReplicaCount { peer, count } => self.verifier.add_replicas(PeerIndex(peer), count),
            Input::Disconnect { connection, cause, .. } => {
                self.machines.entry(connection.endpoint).or_default().last_error = Some(cause)
            }
            _ => {}
        }
        true
    }

    fn insert_request(&mut self, id: RequestId, endpoint: Endpoint, purpose: Purpose, parts: Vec<Part>) {
        let data = match purpose {
            Purpose::Round { tip, .. } => {
                Some((shorten_hash(&self.evidence().get_tip(tip).block().hash), parts))
            }
            Purpose::Relay => Some((Default::default(), parts)),
            _ => None,
        };
        let form = DatagramForm { nonce: Some(self.verifier.get_nonce(id)), data };
        let form = self.evidence().uses_datagrams(PeerIndex(endpoint.peer)).then_some(form);
        self.table.insert(self.verifier.timeouts(), id, endpoint, form);
        self.purposes.insert(id, (endpoint, purpose));
    }

    /// `purpose` is [`Purpose::Claim`] or a probe.
    pub(super) fn open_claim_request(&mut self, endpoint: Endpoint, purpose: Purpose) -> RequestId {
        let kind = if let Purpose::Claim(kind) = purpose { kind } else { ClaimKind::Refresh };
        let id = self.verifier.open_claim_request(endpoint, kind);
        self.insert_request(id, endpoint, purpose, Vec::new());
        if matches!(purpose, Purpose::Claim(_)) {
            self.machines.entry(endpoint).or_default().claim_request =
                Some((id, self.verifier.timeouts().clock().now()));
        }
        id
    }

    pub(super) fn open_relay_request(&mut self, source: Endpoint, peers: &BTreeSet<PeerIndex>) -> RequestId {
        let id = self.verifier.open_relay_request(source, peers);
        let requests = self.verifier.list_questions(id).filter_map(|request| match request {
            Request::Relay(request) => Some(Part::Relay(request.clone())),
            _ => None,
        });
        self.insert_request(id, source, Purpose::Relay, requests.collect());
        id
    }

    /// By datagram, `update` replaces the questions for the proof and the ancestry.
    pub(super) fn open_round(
        &mut self,
        endpoint: Endpoint,
        tip: TipIndex,
        round: &Round,
        extent: Option<ProofExtent>,
        update: Option<Part>,
    ) -> Option<RequestId> {
        let id = self.verifier.open_round(endpoint, tip, round)?;
        let is_query = |request: &&Request| update.is_none() || matches!(request, Request::Opening(_));
        let queries = self.verifier.list_questions(id).filter(is_query).cloned().map(Part::Query);
        self.insert_request(
            id,
            endpoint,
            Purpose::Round { tip, extent },
            queries.chain(update.clone()).collect(),
        );
        Some(id)
    }

    pub(super) fn cancel_requests(&mut self, is_selected: impl Fn(&Self, RequestId, Purpose) -> bool) {
        let selected = self.list_requests().filter(|(id, _, purpose)| is_selected(self, *id, *purpose));
        for id in selected.map(|(id, ..)| id).collect::<Vec<_>>() {
            self.purposes.remove(&id);
            self.table.cancel(&mut self.verifier, id);
        }
    }
}
