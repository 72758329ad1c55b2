//! The open requests of a sync, and how each machine has answered.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, rngs::StdRng};
use superblock_verifier::{
    ATTEMPT_DATAGRAM_COUNT, ClaimKind, ClaimRecord, ClaimState, Endpoint, Evidence, LinkClock, PeerIndex,
    RequestId, Round, Timeouts, TipIndex, Verifier, WIDE_SAMPLE_SIZE, Window,
};
use superblock_wire::{Request, datagram::SignedClaim, decode, message::shorten_hash};

use super::{Input, SyncOptions, Transport, plan::ProofExtent, retry::is_in_flight};
use crate::requests::{DatagramForm, Entry, Part, Protocol, RequestTable};

/// The round-trip time that is assumed before any answer, and at least behind a proxy.
const INITIAL_ROUND_TRIP: Duration = Duration::from_secs(1);
const PROXY_ROUND_TRIP: Duration = Duration::from_millis(2500);
/// Once unrequested bytes have stopped the clock for this long without a prompt answer, more peers are asked.
const UNANSWERED_FLOOD_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Claim(ClaimKind),
    Relay,
    /// A claim whose delay shows whether a flood fills the link.
    Probe,
    Round {
        tip: TipIndex,
        extent: Option<ProofExtent>,
    },
}

/// How the claimants of a tip serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Service {
    Prompt,
    /// All their machines have been slow. Lighter tips are examined meanwhile.
    Slow,
    /// Supporters can overrule it.
    Stalled,
}

#[derive(Debug, Default)]
pub(super) struct MachineStatus {
    /// Whether a request to it has been overdue.
    pub(super) is_overdue: bool,
    /// Whether that was a round, or a claim whose delay lost datagrams do not explain.
    pub(super) is_slow: bool,
    /// The longest time for which one has been open after its first connection attempt.
    pub(super) longest_delay: Duration,
    /// The latest request for its claim, and the time at which that was opened.
    pub(super) claim_request: Option<(RequestId, Duration)>,
    pub(super) answered_rounds: Vec<(TipIndex, Option<ProofExtent>)>,
    /// The time of the last of those.
    pub(super) answered_at: Duration,
    /// The time of the last request to it that was lost. It is no source unless it has answered since.
    failed_at: Option<Duration>,
    pub(super) last_error: Option<String>,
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

    start_unix_time: u64,
    purposes: BTreeMap<RequestId, (Endpoint, Purpose)>,
    machines: BTreeMap<Endpoint, MachineStatus>,
}

impl SyncState {
    pub(super) fn new(
        verifier: Verifier,
        options: SyncOptions,
        unix_time: u64,
        mut generator: StdRng,
    ) -> Self {
        Self {
            options,
            verifier,
            table: RequestTable::new(generator.random()),
            generator,
            first_download: None,

            race_checks: BTreeMap::new(),
            start_unix_time: unix_time,
            purposes: BTreeMap::new(),
            machines: BTreeMap::new(),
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

    pub(super) fn get_machine(&self, endpoint: Endpoint) -> &MachineStatus {
        static UNUSED: MachineStatus = MachineStatus {
            is_overdue: false,
            is_slow: false,
            longest_delay: Duration::ZERO,
            claim_request: None,
            answered_rounds: Vec::new(),
            answered_at: Duration::ZERO,
            failed_at: None,
            last_error: None,
        };
        self.machines.get(&endpoint).unwrap_or(&UNUSED)
    }

    pub(super) fn list_machines(&self, PeerIndex(peer): PeerIndex) -> impl Iterator<Item = Endpoint> + use<> {
        (0..self.evidence().peers()[peer].windows.len()).map(move |replica| Endpoint { peer, replica })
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

    /// Returns whether `endpoint` has answered directly, can be asked again at once, and has not failed since.
    pub(super) fn is_source(&self, endpoint: Endpoint) -> bool {
        (self.table.has_cookie(endpoint) || self.table.has_idle_connection(endpoint))
            && self.table.get_answer_time(endpoint) > self.get_machine(endpoint).failed_at
            && self.evidence().peers()[endpoint.peer].wrong_reply.is_none()
    }

    pub(super) fn mark_failed_source(&mut self, endpoint: Endpoint, sent_at: Duration) {
        let failed_at = &mut self.machines.entry(endpoint).or_default().failed_at;
        *failed_at = (*failed_at).max(Some(sent_at));
    }

    /// Returns false if `endpoint` was overdue already.
    pub(super) fn mark_overdue(&mut self, endpoint: Endpoint) -> bool {
        !std::mem::replace(&mut self.machines.entry(endpoint).or_default().is_overdue, true)
    }

    /// Returns whether half of a widened sample is known not to serve `tip`. A stall of any other tip could not let
    /// supporters overrule it. Unheard peers count for `tip`, because under overload the hostile ones are heard first.
    pub(super) fn is_minority_tip(&self, tip: TipIndex) -> bool {
        let evidence = self.evidence();
        let others = evidence.list_drawn_peers().filter(|(index, peer)| {
            let is_resolved =
                peer.has_answered() || peer.is_skipped() || !peer.windows.contains(&Window::Open);
            let is_served =
                |claim: &ClaimRecord| claim.tip == tip || evidence.is_recent_ancestor(tip, claim.tip);
            peer.wrong_reply.is_some() || (is_resolved && !evidence.list_peer_claims(*index).any(is_served))
        });
        2 * others.count() >= evidence.peers().len().min(WIDE_SAMPLE_SIZE)
    }

    pub(super) fn is_flooded(&self) -> bool {
        self.clock().refundable_duration() >= UNANSWERED_FLOOD_DURATION
    }

    pub(super) fn is_slow(&self, peer: PeerIndex) -> bool {
        self.list_machines(peer).all(|endpoint| self.get_machine(endpoint).is_slow)
    }

    fn has_overdue_round(&self, peer: PeerIndex) -> bool {
        self.list_requests().any(|(_, entry, purpose)| {
            entry.endpoint.peer == peer.0
                && matches!(purpose, Purpose::Round { .. })
                && self.is_overdue(entry, purpose)
        })
    }

    /// Returns the best service of the claimants of `tip`.
    pub(super) fn get_service(&self, tip: TipIndex) -> Service {
        let services = self.evidence().list_claims(tip).map(|claim| match claim.state {
            _ if !self.is_slow(claim.peer) => Service::Prompt,
            ClaimState::Standing => Service::Slow,
            // A late claim that has lost its timeouts is still examined for as long as it is served promptly.
            _ if !self.evidence().has_expired(claim) && !self.has_overdue_round(claim.peer) => {
                Service::Prompt
            }
            ClaimState::Stalled { .. } => Service::Stalled,
        });
        services.min().unwrap_or(Service::Stalled)
    }

    /// Returns the wait for a request, its connect included, before others are asked too.
    pub(super) fn get_hedge_delay(&self) -> Duration {
        let minimum =
            if self.options.transport == Transport::Proxy { PROXY_ROUND_TRIP } else { Duration::ZERO };
        let round_trip = self.verifier.timeouts().round_trip().unwrap_or(INITIAL_ROUND_TRIP).max(minimum);
        self.options.hedge_delay.max(4 * round_trip)
    }

    /// Returns the time from which `entry` is overdue. One that the retry policy holds back never is.
    fn find_overdue_time(&self, entry: &Entry, purpose: Purpose) -> Option<Duration> {
        let delay = self.get_hedge_delay();
        match purpose {
            Purpose::Probe | Purpose::Relay => None,
            _ if entry.failed_attempt_count > 0 => Some(Duration::ZERO),
            Purpose::Claim { .. }
                if entry.flight_count >= ATTEMPT_DATAGRAM_COUNT && self.has_datagram_answer() =>
            {
                Some(entry.flight_at)
            }
            Purpose::Claim { .. } => {
                Some(entry.first_attempt_at?.saturating_add(delay).saturating_add(delay / 2))
            }
            Purpose::Round { .. } if entry.has_datagram_failure && entry.flight_count == 1 => {
                Some(entry.first_attempt_at?.saturating_add(delay))
            }
            Purpose::Round { .. } => Some(entry.pending_since.saturating_add(delay)),
        }
    }

    pub(super) fn is_overdue(&self, entry: &Entry, purpose: Purpose) -> bool {
        self.find_overdue_time(entry, purpose).is_some_and(|time| time <= self.now())
    }

    /// Returns the next time at which a request is overdue or expires.
    pub(super) fn find_next_change(&self) -> Duration {
        let times = self.list_requests().filter_map(|(_, entry, purpose)| {
            self.find_overdue_time(entry, purpose)
                .filter(|time| *time > self.now() || !self.get_machine(entry.endpoint).is_overdue)
        });
        times.chain(self.verifier.timeouts().find_next_expiry()).min().unwrap_or(Duration::MAX)
    }

    /// Records the delays of the open requests.
    pub(super) fn update_machines(&mut self) {
        let overdue = self.list_requests().filter(|(_, entry, purpose)| self.is_overdue(entry, *purpose));
        let delays = overdue.map(|(_, entry, purpose)| {
            let delay = entry.first_attempt_at.map_or(Duration::ZERO, |time| self.now().saturating_sub(time));
            (
                entry.endpoint,
                delay,
                matches!(purpose, Purpose::Round { .. }) || delay >= self.get_hedge_delay() / 2,
            )
        });
        let lost = self.list_requests().filter(|(id, entry, purpose)| {
            matches!(purpose, Purpose::Round { .. })
                && entry.flight_count > 0
                && entry.progress_at.is_none()
                && !is_in_flight(self, *id)
        });
        let (delays, lost): (Vec<_>, Vec<_>) =
            (delays.collect(), lost.map(|(_, entry, _)| (entry.endpoint, entry.flight_at)).collect());
        lost.into_iter().for_each(|(endpoint, time)| self.mark_failed_source(endpoint, time));
        for (endpoint, delay, is_slow) in delays {
            let machine = self.machines.entry(endpoint).or_default();
            (machine.is_overdue, machine.is_slow) = (true, machine.is_slow || is_slow);
            machine.longest_delay = machine.longest_delay.max(delay);
        }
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

        match input {
            Input::Datagram(_) | Input::Bytes { .. } | Input::Connected(_) => {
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
        let form = DatagramForm { nonce: self.verifier.get_nonce(id), data };
        let form = self.evidence().uses_datagrams(PeerIndex(endpoint.peer)).then_some(form);
        self.table.insert(self.verifier.timeouts(), id, endpoint, form);
        self.purposes.insert(id, (endpoint, purpose));
    }

    /// `purpose` is [`Purpose::Claim`] or [`Purpose::Probe`].
    pub(super) fn open_claim_request(&mut self, endpoint: Endpoint, purpose: Purpose) -> RequestId {
        let kind = if let Purpose::Claim(kind) = purpose { kind } else { ClaimKind::Refresh };
        let id = self.verifier.open_claim_request(endpoint, kind);
        self.insert_request(id, endpoint, purpose, Vec::new());
        if purpose != Purpose::Probe {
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
