//! The open requests of a sync.

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use litemap::LiteMap;
use rand::{Rng, rngs::StdRng};
use superblock_verifier::{
    ClaimKind, Endpoint, Evidence, LinkClock, PeerIndex, RequestId, Round, Timeouts, TipIndex, Verifier,
};
use superblock_wire::{
    Request,
    datagram::SignedClaim,
    decode,
    message::{ShortHash, shorten_hash},
    relay::{MAXIMUM_RELAYED_PEERS, RelayRequest},
};

use crate::{
    entries::{Admission, EntrySearch, Fallback, WebSocketUse},
    requests::{
        Action, Allowance, ConnectionId, DatagramForm, Entry, Input, Part, Protocol, RequestTable,
        TrafficBudget,
    },
    scheduler::{Requester, Scheduler},
    sync::{CandidateList, SyncOptions, Transport, plan::ProofExtent},
};

/// With more entries below the stored chain than this, that chain may be ahead of the whole network.
const STALE_ENTRY_LIMIT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Claim(ClaimKind),
    Relay,
    /// A claim whose arrival shows that the link works.
    Control,
    Round {
        tip: TipIndex,
        extent: Option<ProofExtent>,
    },
    /// A round about the `tip` of an undrawn machine, or else the request for its claim.
    Advisory {
        tip: Option<TipIndex>,
        extent: Option<ProofExtent>,
    },
}

#[derive(Debug, Default)]
pub(in crate::sync) struct MachineStatus {
    /// Whether a request to it has been overdue.
    pub(in crate::sync) is_overdue: bool,
    /// Whether that was a round, or a claim whose delay lost datagrams do not explain.
    pub(in crate::sync) is_slow: bool,
    /// The longest time for which one has been open after its first connection attempt.
    pub(super) longest_delay: Duration,
    /// The latest request for its claim, and the time at which that was opened.
    pub(in crate::sync) claim_request: Option<(RequestId, Duration)>,
    /// The number of times that it has been asked again for its known tips.
    pub(in crate::sync) known_tip_refresh_count: u32,
    pub(super) answered_rounds: Vec<(TipIndex, Option<ProofExtent>)>,
    /// The time of the last of those.
    pub(in crate::sync) answered_at: Duration,
    /// The times at which it has lacked a tip that it had not claimed.
    pub(super) unserved_tips: Vec<(TipIndex, Duration)>,
    /// Whether a lookup or a failure of the client has delayed a request to it.
    pub(super) has_local_delay: bool,
    pub(super) last_error: Option<String>,
}

/// The request for the update of the entry's own tip.
#[derive(Clone, Copy, Debug)]
pub(super) struct Prefetch {
    pub(super) id: RequestId,
    pub(super) endpoint: Endpoint,
    pub(super) tip: ShortHash,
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

    fn create_hello_attachment(&mut self) -> Option<RelayRequest> {
        self.evidence().lacks_attestations().then(|| self.create_attestation_request())
    }

    fn accept_claim(&mut self, id: RequestId, signed: &SignedClaim) -> bool {
        self.add_signed_claim(id, signed)
    }

    fn accept_body(&mut self, id: RequestId, part: &Part, body: &[u8]) -> bool {
        match part {
            Part::Update { header_limit, .. } => self.add_update(id, body, *header_limit),
            Part::Relay(_) => decode(body).map(|relayed| self.add_relayed_claims(id, &relayed)).is_ok(),
            Part::Attest(..) | Part::Complaint(_) => false,
            Part::Query(request) => self.add_body(id, request, body),
        }
    }
}

/// What the machines' replies say about the network. None of it is authenticated, so it only delays requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Load {
    #[default]
    Idle,
    /// A machine is busy, and at most two thirds of the draw have said that they are not. The idle side of a fork is heard first.
    Suspected,
    /// Also, a quarter of the machines that have answered are busy and have no disputed tip.
    Reported,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum HoldStage {
    #[default]
    First,
    /// A full attempt has begun before the end of the first hold.
    Interrupted,
    Second,
}

/// The times of a sync's holds, in link time.
#[derive(Debug, Default)]
pub(super) struct HoldTimes {
    /// Set by the first hold.
    pub(super) end: Option<Duration>,
    pub(super) stage: HoldStage,
    /// Set by the first hold for a *down* peer.
    pub(super) down_peer_end: Option<Duration>,
}

#[derive(Debug)]
pub(in crate::sync) struct SyncState {
    pub(in crate::sync) options: SyncOptions,
    pub(in crate::sync) verifier: Verifier,
    /// The first round for a proof.
    pub(in crate::sync) first_download: Option<RequestId>,
    /// For each rival in a close race, the first request with which both sides were asked again.
    pub(in crate::sync) race_checks: LiteMap<TipIndex, RequestId>,

    pub(super) table: RequestTable,
    pub(super) entries: EntrySearch,
    pub(super) prefetch: Option<Prefetch>,
    /// [`CandidateList::version`].
    pub(super) list_version: Option<u64>,
    /// The result of [`Self::compute_load`] at the start of this step.
    pub(super) load: Load,
    pub(super) hold_times: HoldTimes,
    /// The machines that are no entries only because their peers are marked.
    pub(super) marked_entries: Vec<Endpoint>,
    /// For delays and for the choice among machines.
    pub(super) generator: StdRng,
    start_unix_time: u64,
    purposes: LiteMap<RequestId, (Endpoint, Purpose)>,
    pub(super) machines: LiteMap<Endpoint, MachineStatus>,
    /// The machines that are contacted only because they may be the other side of a partition.
    pub(super) down_machines: BTreeSet<Endpoint>,
    /// The results of [`Self::is_minority_tip`] for the present evidence. Each open round needs its tip's.
    pub(super) minority_cache: Mutex<LiteMap<TipIndex, bool>>,
}

impl Requester for SyncState {
    type Protocol = Verifier;

    fn split_mut(&mut self) -> (&mut RequestTable, &mut Verifier) {
        (&mut self.table, &mut self.verifier)
    }
}

impl SyncState {
    pub(in crate::sync) fn new(
        verifier: Verifier,
        mut options: SyncOptions,
        list: &CandidateList,
        unix_time: u64,
        mut generator: StdRng,
        budget: TrafficBudget,
    ) -> Self {
        let table = RequestTable::new(generator.random(), list.list_nodes(), budget, Allowance::Sync)
            .with_websocket_entries(list.get_websocket_indexes());
        let uses_datagrams = options.transport == Transport::Datagrams || options.defers_datagrams;
        // A sync that takes the WebSocket without having tried TCP would ask no peer that is marked as down.
        let peer_hello_count = usize::from(options.websocket_use == WebSocketUse::Fallback);
        let fallback = Fallback::new(&table, options.websocket_use, peer_hello_count, &mut generator);
        let entries = EntrySearch::new(list, uses_datagrams, Some(unix_time), &mut generator)
            .with_fallback(fallback, &mut generator);
        // Listed entries exist so that the peers' load does not grow with the phones.
        if !list.entries.is_empty() {
            options.direct_peer_count = 1;
        }
        Self {
            options,
            verifier,
            first_download: None,
            race_checks: LiteMap::new(),
            table,
            entries,
            prefetch: None,
            list_version: list.version,
            load: Load::Idle,
            hold_times: HoldTimes::default(),
            marked_entries: Vec::new(),
            generator,
            start_unix_time: unix_time,
            purposes: LiteMap::new(),
            machines: LiteMap::new(),
            down_machines: BTreeSet::new(),
            minority_cache: Mutex::default(),
        }
    }

    /// Returns false for a sync that connects to all its peers anyway, and whose list cannot change. A hello would cost that two more round trips.
    pub(super) fn starts_with_hello(&self) -> bool {
        let options = &self.options;
        options.transport == Transport::Datagrams
            || options.direct_peer_count < options.peer_count
            || self.evidence().has_monitors()
            || self.list_version.is_some()
            || self.table.list_websocket_entries().next().is_some()
    }

    /// Rejects the idle entries whose tips are too light to adopt. The lighter side of a fork is idle while the other is busy, so
    /// its phones would ask every peer directly, and bypass the admission.
    fn reject_stale_entries(&mut self) {
        let stored_work = self.evidence().stored().map_or(0, |stored| stored.shown_work);
        let machines = self.table.machines().iter().filter(|(_, machine)| {
            let tip = machine.greeting.and_then(|greeting| greeting.tip);
            tip.is_some_and(|(_, work)| work < stored_work) && machine.has_datagram_answer && !machine.is_busy
        });
        if machines.clone().count() <= STALE_ENTRY_LIMIT {
            machines.for_each(|(endpoint, _)| self.entries.reject_entry(*endpoint));
        }
    }

    pub(super) fn seek_entry(&mut self, scheduler: &mut Scheduler) -> Admission {
        self.reject_stale_entries();
        let requester = &mut (&mut self.table, &mut self.verifier);
        match self.entries.seek_entry(requester, scheduler, self.options.deadline) {
            // An entry is trusted for nothing, so a marked peer is better than none.
            Admission::Exhausted if !self.marked_entries.is_empty() => {
                self.marked_entries.drain(..).for_each(|endpoint| self.entries.restore_entry(endpoint));
                scheduler.wake_at(Duration::ZERO);
                Admission::Pending
            }
            admission => admission,
        }
    }

    /// Sends one hello by datagram, which a machine answers only if it can become a further entry soon.
    pub(super) fn ask_further_machine(&mut self, scheduler: &mut Scheduler) {
        if self.table.has_datagram_answer() {
            self.entries.ask_further_machine(&mut (&mut self.table, &mut self.verifier), scheduler);
        }
    }

    /// Returns whether no peer can be asked, as far as the sync knows.
    pub(super) fn reaches_only_websockets(&self) -> bool {
        self.entries.reaches_only_websockets(&self.table)
    }

    pub(super) fn list_entries(&self) -> impl Iterator<Item = Endpoint> {
        self.entries.list_entries(&self.table, self.verifier.timeouts())
    }

    pub(super) fn has_ticket(&self) -> bool {
        self.entries.find_ticket(&self.table, self.verifier.timeouts()).is_some()
    }

    /// Returns whether the sync has no entry, and a ticket that is not due.
    pub(super) fn is_queued(&self) -> bool {
        self.has_ticket() && self.list_entries().next().is_none()
    }

    /// Returns whether any machine has answered, if only a hello.
    pub(super) fn has_answer(&self) -> bool {
        self.table
            .machines()
            .values()
            .any(|machine| machine.answered_at.is_some() || machine.greeting.is_some())
    }

    pub(super) fn is_offline(&self) -> bool {
        self.entries.is_offline(&self.table)
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.evidence().check_quorum().is_ok()
    }

    pub(in crate::sync) fn is_over_budget(&self) -> bool {
        self.table.is_over_budget()
    }

    pub(in crate::sync) fn count_requests(&self) -> usize {
        self.table.entries().len()
    }

    pub(in crate::sync) fn has_connection(&self) -> bool {
        self.table.entries().values().any(Entry::has_connection)
    }

    pub(in crate::sync) fn poll_action(&mut self) -> Option<Action> {
        self.table.poll_action()
    }

    pub(in crate::sync) fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.table.get_read_limit(&self.verifier, connection)
    }

    /// Forgets the idle connections and the pending actions, after the driver has closed its connections.
    pub(in crate::sync) fn remove_connections(&mut self) {
        self.table.remove_idle_connections();
        while self.poll_action().is_some() {}
    }

    pub(in crate::sync) fn evidence(&self) -> &Evidence {
        self.verifier.evidence()
    }

    pub(in crate::sync) fn clock(&self) -> &LinkClock {
        self.verifier.timeouts().clock()
    }

    pub(in crate::sync) fn now(&self) -> Duration {
        self.clock().now()
    }

    pub(in crate::sync) fn get_unix_time(&self) -> u64 {
        self.start_unix_time.saturating_add(self.clock().elapsed().as_secs())
    }

    pub(super) fn list_requests(&self) -> impl Iterator<Item = (RequestId, &Entry, Purpose)> + Clone {
        // Both maps are ordered by id, so one pass replaces a lookup for each request.
        let mut entries = self.table.entries().iter();
        self.purposes.iter().map(move |(id, (_, purpose))| {
            let (_, entry) = entries.find(|(other, _)| *other == id).expect("each purpose has an entry");
            (*id, entry, *purpose)
        })
    }

    pub(super) fn get_request(&self, id: RequestId) -> Option<(Endpoint, Purpose)> {
        self.purposes.get(&id).copied()
    }

    pub(in crate::sync) fn has_datagram_answer(&self) -> bool {
        self.table.has_datagram_answer()
    }

    /// Returns false if `input` cannot change the plan, like a part of a reply.
    pub(in crate::sync) fn handle_input(&mut self, now: Duration, input: Input<'_>) -> bool {
        let summarize = |state: &Self| {
            let failure_count =
                state.table.entries().values().filter(|entry| entry.has_datagram_failure).count();
            let counts = [
                state.table.entries().len(),
                failure_count,
                state.evidence().count_headers(),
                state.table.status_count(),
            ];
            (counts, state.is_flooded())
        };
        let summary = summarize(self);
        self.table.handle_input(&mut self.verifier, now, &input);
        let ended_ids = self.purposes.keys().copied().filter(|id| !self.table.entries().contains_key(id));
        let ended_purposes = Vec::from_iter(ended_ids).into_iter().filter_map(|id| self.purposes.remove(&id));
        for (endpoint, purpose) in Vec::from_iter(ended_purposes) {
            if let Purpose::Round { tip, extent } | Purpose::Advisory { tip: Some(tip), extent } = purpose {
                self.record_answered_round(endpoint, tip, extent);
            }
        }

        self.record_answering_machines();
        if let Input::Lookup { endpoint, is_pending: true }
        | Input::UnsentDatagram(endpoint)
        | Input::UnsentRequest(ConnectionId { endpoint, .. }) = input
        {
            self.machines.entry(endpoint).or_default().has_local_delay = true;
        }
        if let Input::ReplicaCount { peer, count } = input {
            self.entries.add_replicas(peer, count);
            self.verifier.add_replicas(PeerIndex(peer), count);
        }
        if input.get_peer().is_some_and(|peer| peer >= self.evidence().peers().len()) {
            return true;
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
            Input::Disconnect { connection, cause, .. } => {
                self.machines.entry(connection.endpoint).or_default().last_error = Some(cause)
            }
            _ => {}
        }
        true
    }

    pub(super) fn record_answered_round(
        &mut self,
        endpoint: Endpoint,
        tip: TipIndex,
        extent: Option<ProofExtent>,
    ) {
        let machine = self.machines.entry(endpoint).or_default();
        machine.answered_rounds.push((tip, extent));
        machine.answered_at = self.verifier.timeouts().clock().now();
    }

    fn insert_request(&mut self, id: RequestId, endpoint: Endpoint, purpose: Purpose, parts: Vec<Part>) {
        let data = match purpose {
            Purpose::Round { tip, .. } | Purpose::Advisory { tip: Some(tip), .. } => {
                Some((shorten_hash(&self.evidence().get_tip(tip).block().hash), parts))
            }
            Purpose::Relay => Some((Default::default(), parts)),
            _ => None,
        };
        let is_advisory_claim = matches!(purpose, Purpose::Advisory { tip: None, .. });
        let asks_claim = is_advisory_claim
            || (purpose != Purpose::Relay && self.evidence().find_drawn_peer(endpoint).is_some());
        let (needs_admission, nonce) = (data.is_some(), asks_claim.then(|| self.verifier.get_nonce(id)));
        let uses_datagrams = match is_advisory_claim {
            true => self.evidence().uses_datagrams(PeerIndex(endpoint.peer)),
            false => self.verifier.uses_datagrams(endpoint),
        };
        let form = uses_datagrams.then_some(DatagramForm { nonce, data });
        let entry = self.table.insert(self.verifier.timeouts(), id, endpoint, form);
        (entry.needs_admission, entry.is_control) = (needs_admission, purpose == Purpose::Control);
        self.purposes.insert(id, (endpoint, purpose));
    }

    /// `purpose` is [`Purpose::Claim`] or [`Purpose::Control`].
    pub(super) fn open_claim_request(&mut self, endpoint: Endpoint, purpose: Purpose) -> RequestId {
        let id = match purpose {
            Purpose::Claim(kind) => self.verifier.open_claim_request(endpoint, kind),
            _ => self.verifier.open_control_request(endpoint),
        };
        self.insert_request(id, endpoint, purpose, Vec::new());
        if matches!(purpose, Purpose::Claim(_)) {
            self.machines.entry(endpoint).or_default().claim_request =
                Some((id, self.verifier.timeouts().clock().now()));
        }
        id
    }

    pub(super) fn open_relay_request(&mut self, source: Endpoint, peers: &BTreeSet<PeerIndex>) -> RequestId {
        let undrawn_nodes = self.list_relayed_entries(source).chain(self.list_relayed_down_peers());
        let undrawn_nodes = undrawn_nodes.take(MAXIMUM_RELAYED_PEERS.saturating_sub(peers.len()));
        let nodes = peers.iter().copied().chain(undrawn_nodes).collect();
        let id = self.verifier.open_relay_request(source, &nodes);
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
        self.insert_round(id, endpoint, Purpose::Round { tip, extent }, update);
        Some(id)
    }

    /// Like [`Self::open_round`], about the advisory `tip` of `endpoint`.
    pub(super) fn open_advisory_round(
        &mut self,
        endpoint: Endpoint,
        tip: TipIndex,
        round: &Round,
        extent: Option<ProofExtent>,
        update: Option<Part>,
    ) -> Option<RequestId> {
        let id = self.verifier.open_advisory_round(endpoint, tip, round)?;
        self.insert_round(id, endpoint, Purpose::Advisory { tip: Some(tip), extent }, update);
        Some(id)
    }

    pub(super) fn open_advisory_claim_request(&mut self, endpoint: Endpoint) {
        let id = self.verifier.open_advisory_claim_request(endpoint);
        self.insert_request(id, endpoint, Purpose::Advisory { tip: None, extent: None }, Vec::new());
    }

    fn insert_round(&mut self, id: RequestId, endpoint: Endpoint, purpose: Purpose, update: Option<Part>) {
        let is_query = |request: &&Request| update.is_none() || matches!(request, Request::Opening(_));
        let queries = self.verifier.list_questions(id).filter(is_query).cloned().map(Part::Query);
        self.insert_request(id, endpoint, purpose, queries.chain(update.clone()).collect());
    }

    pub(super) fn cancel_all_requests(&mut self) {
        self.purposes.clear();
        for id in Vec::from_iter(self.table.entries().keys().copied()) {
            self.table.cancel(&mut self.verifier, id);
        }
    }

    pub(super) fn cancel_requests(&mut self, is_selected: impl Fn(&Self, RequestId, Purpose) -> bool) {
        let selected = self.list_requests().filter(|(id, _, purpose)| is_selected(self, *id, *purpose));
        for id in selected.map(|(id, ..)| id).collect::<Vec<_>>() {
            self.purposes.remove(&id);
            self.table.cancel(&mut self.verifier, id);
        }
    }
}
