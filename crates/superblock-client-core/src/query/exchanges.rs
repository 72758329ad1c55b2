//! The exchange with each peer: a sequence of rounds, each answered by any one of its machines.
//!
//! A round is one [`Need`] of the scheduler, which alone sends, repeats, holds and hedges its requests.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use litemap::LiteMap;
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Hash, Transaction};
use superblock_verifier::{Endpoint, LinkClock, RequestId};
use superblock_wire::{
    Claim, Request, Response,
    datagram::{Nonce, SignedClaim},
};

use super::protocol::{
    Attempt, FirstMessage, PolledClaim, Reply, Round, RoundProtocol, RoundRequests, Stage,
};
use crate::{
    requests::{Allowance, BUSY_DELAY, Carrier, Input, PlainRequest, RequestTable, TrafficBudget},
    scheduler::{LinkProfile, Need, Priority, Scheduler},
    sync::{Candidate, ConnectionFailure, Transport, WebSocketUse},
};

/// Allows a reconnect on a slow link.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// For a request that the call's result does not depend on. It allows four round trips of 400 ms.
pub const SHORT_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to each timeout behind a proxy, which may have to build a circuit.
const PROXY_ALLOWANCE: Duration = Duration::from_secs(20);
/// How long a node may take for a response, beyond a round trip.
const SERVICE_TIME: Duration = Duration::from_millis(100);
/// A peer whose round takes longer is remembered.
const SLOW_ROUND_DURATION: Duration = Duration::from_secs(2);
/// A WebSocket entry may be late by this much once another has done its part. That other one may be hostile.
const LATE_ENTRY_TIMEOUT: Duration = Duration::from_millis(1200);
/// A round ends after so many failed connections per machine, not counting those in a possible outage.
const MAXIMUM_FAILURE_COUNT: usize = 3;
/// While no peer answers, unreachable machines are retried for so long: the device may be changing networks.
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// What a driver gives to a [`QueryMachine`](super::QueryMachine).
#[derive(Default)]
pub struct QuerySetup {
    /// The peers that the handler's indexes refer to.
    pub candidates: Vec<Candidate>,
    /// The indexes of those that are WebSocket entries, and when an admission tries them.
    pub websocket_entries: Range<usize>,
    /// See `websocket_entries`.
    pub websocket_use: WebSocketUse,
    /// Unless it is empty, the call has reached no peer, and these WebSocket entries get its queries.
    pub entries: Vec<Endpoint>,
    /// See [`SyncOptions::timer_resolution`](crate::sync::SyncOptions::timer_resolution).
    pub timer_resolution: Duration,
    /// The limit on the whole machine.
    pub deadline: Duration,
    /// How peers can be reached. Only hellos, polls and lists travel by datagram.
    pub transport: Transport,
    /// That of the call, cloned for the machine's start.
    pub budget: TrafficBudget,
    /// It determines the nonces, so no peer may be able to predict it.
    pub seed: [u8; 32],
}

/// One response. It is authenticated, unless [`Exchanges::has_datagram_response`] holds.
pub struct Answer {
    pub(super) peer: usize,
    /// The claim for which the peer answered, if it was asked for one.
    pub(super) claim: Option<Claim>,
    pub(super) request: Request,
    pub(super) response: Response,
}

/// The state of the exchange with one peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExchangeState {
    /// The peer owes its claim or a response.
    Pending,
    /// With the claim for which it answers.
    Idle(Option<Claim>),
    /// It was never opened, the handler closed it, or the peer failed.
    Closed,
}

/// How a peer has served its rounds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Service {
    Timely,
    /// It has named a wait that was too long.
    Deferred,
    Slow,
}

struct Exchange {
    state: ExchangeState,
    /// The machine that answered last.
    endpoint: Endpoint,
    start_time: Duration,
    /// Until then, a query by datagram starts no full attempt, whose connect would bypass the machine's admission.
    full_attempt_time: Duration,
    /// The machines that the current round has tried.
    tried_replicas: Vec<usize>,
    /// Whether the round has been answered with a ticket.
    has_waited: bool,
    failure_count: usize,
    first_failure_time: Option<Duration>,
    /// A machine that lacks the round's tip. It gets the round if no other one answers.
    fallback: Option<Endpoint>,
    accepts_any_tip: bool,
}

/// The exchanges of one handler. All times are link times, unless they are called the driver's.
pub struct Exchanges {
    pub(super) requests: RoundRequests,
    pub(super) scheduler: Scheduler,
    pub(super) setup: QuerySetup,
    exchanges: LiteMap<usize, Exchange>,
    hello_ids: Vec<RequestId>,
    timeout: Duration,
    upload_duration: Duration,
    last_reply_time: Option<Duration>,
    /// Whether a round has had a reply or a ticket on a connection, or its response by datagram.
    pub(super) has_reply: bool,
    /// The worst of each peer that has ended a round.
    pub(super) services: LiteMap<usize, Service>,
    /// The peers whose connections have had a failure of the device or its proxy since their last message.
    pub(super) interrupted_peers: BTreeSet<usize>,
    /// The driver's time of the earliest ticket that was not worth its wait.
    pub(super) refused_due_time: Option<Duration>,
    pub(super) generator: StdRng,
}

/// The methods for a handler.
impl Exchanges {
    pub(super) fn get_time(&self) -> Duration {
        self.get_clock().now()
    }

    /// Makes the handler advance at `time` at the latest. Each input clears the timer.
    pub(super) fn set_timer(&mut self, time: Duration) {
        self.scheduler.wake_at(time);
    }

    /// Applies to later rounds.
    pub(super) fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout + PROXY_ALLOWANCE * u32::from(self.setup.transport == Transport::Proxy);
    }

    /// Gives each open and later round with transactions `duration` more, before it is late and before it times out.
    pub(super) fn set_upload_duration(&mut self, duration: Duration) {
        self.upload_duration = duration;
    }

    pub(super) fn get_state(&self, peer: usize) -> ExchangeState {
        self.exchanges.get(&peer).map_or(ExchangeState::Closed, |exchange| exchange.state)
    }

    pub(super) fn list_pending_peers(&self) -> impl Iterator<Item = usize> {
        self.exchanges.keys().copied().filter(|peer| self.get_state(*peer) == ExchangeState::Pending)
    }

    pub(super) fn has_pending_peer(&self) -> bool {
        self.list_pending_peers().next().is_some() || !self.hello_ids.is_empty()
    }

    pub(super) fn has_timely_peer(&self) -> bool {
        self.list_pending_peers().any(|peer| !self.is_late(peer))
    }

    /// Returns whether another peer should get the requests that `peer` owes.
    pub(super) fn is_late(&self, peer: usize) -> bool {
        self.get_state(peer) == ExchangeState::Pending && self.get_time() >= self.find_late_time(peer)
    }

    /// Returns whether the round of `peer` is within its timeout at a machine that has said that it is busy.
    pub(super) fn is_awaiting_busy_node(&self, peer: usize) -> bool {
        self.exchanges.get(&peer).is_some_and(|exchange| {
            self.requests.table.get_machine(exchange.endpoint).is_busy
                && exchange.failure_count == 0
                && self.get_time() < exchange.start_time + self.timeout
        })
    }

    /// Returns whether further connects would probably only add to an overload: several peers name waits, or most are late
    /// while a node is busy. Those peers may be hostile, so that lasts for one timeout.
    pub(super) fn is_queued(&self) -> bool {
        let is_recent = |peer: &usize| self.get_time() < self.exchanges[peer].start_time + self.timeout;
        let recent_peers = Vec::from_iter(self.list_pending_peers().filter(is_recent));
        let late_count = recent_peers.iter().filter(|peer| self.is_late(**peer)).count();
        recent_peers.iter().filter_map(|peer| self.find_due_time(*peer)).count() > 1
            || (self.has_busy_node() && late_count > 1 && 2 * late_count > self.exchanges.len())
    }

    pub(super) fn count_peers(&self, service: Service) -> usize {
        self.services.values().filter(|other| **other == service).count()
    }

    /// Starts an exchange for `tip`. A peer that does not serve it answers for its own. Without a `request`, the exchange is
    /// idle once it has the peer's claim.
    pub(super) fn open(&mut self, endpoint: Endpoint, tip: Option<Hash>, request: Option<Request>) {
        self.start_round(
            endpoint,
            Round { tip, requests: request.into_iter().collect(), ..Round::default() },
        );
    }

    /// Starts a round with `request` in the handshake, which has no forward secrecy, or first by datagram if it `prefers_datagrams`.
    pub(super) fn open_without_claim(
        &mut self,
        endpoint: Endpoint,
        request: Request,
        prefers_datagrams: bool,
    ) {
        let round = Round {
            requests: [request].into(),
            first_message: FirstMessage::Request,
            is_datagram_query: prefers_datagrams && self.setup.transport == Transport::Datagrams,
            ..Round::default()
        };
        self.start_round(endpoint, round);
    }

    /// Like [`Self::open_without_claim`], at the machine of the idle `peer` that has answered.
    pub(super) fn continue_without_claim(&mut self, peer: usize, request: Request, prefers_datagrams: bool) {
        self.open_without_claim(self.exchanges[&peer].endpoint, request, prefers_datagrams);
    }

    /// Returns whether the last response of `peer` is unauthenticated.
    pub(super) fn has_datagram_response(&self, peer: usize) -> bool {
        self.requests.protocol.rounds[&peer].has_datagram_response
    }

    pub(super) fn is_busy(&self, endpoint: Endpoint) -> bool {
        self.requests.table.get_machine(endpoint).is_busy
    }

    /// Asks for a claim and the known tips. By datagram, each machine is asked once, and only the deadline ends the wait.
    pub(super) fn open_poll(&mut self, endpoint: Endpoint, nonce: Nonce, needs_signature: bool) {
        let is_direct = !self.requests.table.is_websocket(endpoint);
        let datagram_nonce = (self.setup.transport == Transport::Datagrams && is_direct).then_some(nonce);
        let first_message =
            if needs_signature { FirstMessage::Claim } else { FirstMessage::ClaimWithKnownTips };
        self.requests.protocol.claim_nonce = needs_signature.then_some(nonce);
        self.start_round(endpoint, Round { first_message, datagram_nonce, ..Round::default() });
    }

    /// Returns the answer to [`Self::open_poll`].
    pub(super) fn get_polled_claim(&self) -> Option<PolledClaim> {
        let Exchange { state: ExchangeState::Idle(Some(claim)), endpoint, .. } =
            *self.exchanges.values().next()?
        else {
            return None;
        };
        let RoundRequests { table, protocol } = &self.requests;
        let signed = protocol.signed_claim.clone();
        let known_tips = signed.as_ref().map_or(&protocol.known_tips[..], SignedClaim::known_tips).to_vec();
        Some(PolledClaim { claim, signed, known_tips, is_busy: table.get_machine(endpoint).is_busy })
    }

    /// Sends one hello to `endpoint`. It counts as a pending peer until it is late.
    pub(super) fn send_hello(&mut self, endpoint: Endpoint, uses_datagrams: bool) {
        let (RoundRequests { table, protocol }, hello) =
            (&mut self.requests, PlainRequest::Hello { wait_limit: None, witnesses: Default::default() });
        self.hello_ids.push(table.insert_plain(&mut protocol.timeouts, endpoint, hello, uses_datagrams));
    }

    /// Returns the version in the reply of `endpoint` to its hello.
    pub(super) fn get_list_version(&self, endpoint: Endpoint) -> Option<u64> {
        let machine = self.requests.table.get_machine(endpoint);
        machine.greeting.filter(|_| machine.has_datagram_answer).map(|greeting| greeting.list_version)
    }

    /// Starts a round of `requests` to the idle `peer`.
    pub(super) fn start_requests(&mut self, peer: usize, requests: Vec<Request>) {
        let Round { tip, first_message, .. } = self.requests.protocol.rounds[&peer];
        let round = Round { tip, first_message, requests: requests.into(), ..Round::default() };
        self.start_round(self.exchanges[&peer].endpoint, round);
    }

    /// Starts a round in which the idle `peer` gets `transactions`.
    pub(super) fn offer_transactions(&mut self, peer: usize, transactions: &[Transaction]) {
        let round = Round {
            requests: vec![Request::OfferTransaction; transactions.len()].into(),
            transactions: transactions.iter().map(|transaction| transaction.0.clone()).collect(),
            ..Round::default()
        };
        self.start_round(self.exchanges[&peer].endpoint, round);
    }

    pub(super) fn close(&mut self, peer: usize) {
        self.end_round(peer, ExchangeState::Closed);
    }

    pub(super) fn close_all(&mut self) {
        Vec::from_iter(self.exchanges.keys().copied()).into_iter().for_each(|peer| self.close(peer));
        self.hello_ids.drain(..).for_each(|id| self.requests.cancel(id));
    }
}

/// The methods for the machine.
impl Exchanges {
    /// With a `claim_nonce`, the peers must sign their claims for it. No request is late within `minimum_timeout`.
    pub(super) fn new(
        setup: QuerySetup,
        allowance: Allowance,
        claim_nonce: Option<Nonce>,
        minimum_timeout: Duration,
    ) -> Self {
        let mut generator = StdRng::from_seed(setup.seed);
        let table = RequestTable::new(generator.random(), &setup.candidates, setup.budget.clone(), allowance)
            .with_websocket_entries(setup.websocket_entries.clone());
        let profile = LinkProfile { minimum_timeout, ..LinkProfile::default() };
        let mut protocol = RoundProtocol { claim_nonce, ..RoundProtocol::default() };
        protocol.timeouts.clock_mut().set_timer_resolution(setup.timer_resolution);
        Self {
            requests: RoundRequests { table, protocol },
            scheduler: Scheduler::new(profile, generator.random()),
            setup,
            exchanges: LiteMap::new(),
            hello_ids: Vec::new(),
            timeout: Duration::ZERO,
            upload_duration: Duration::ZERO,
            last_reply_time: None,
            has_reply: false,
            services: LiteMap::new(),
            interrupted_peers: BTreeSet::new(),
            refused_due_time: None,
            generator,
        }
    }

    pub(super) fn get_clock(&self) -> &LinkClock {
        self.requests.protocol.timeouts.clock()
    }

    /// Ends all exchanges, whose silence is the fault of the client's network, and records that `entries` get the queries.
    pub(super) fn replace_peers(&mut self, entries: Vec<Endpoint>) {
        self.close_all();
        self.services.clear();
        self.setup.entries = entries;
    }

    fn has_timely_entry(&self) -> bool {
        self.setup.entries.iter().any(|entry| {
            self.services.get(&entry.peer) == Some(&Service::Timely)
                && self.get_state(entry.peer) != ExchangeState::Pending
        })
    }

    /// Ends the rounds that outlast [`LATE_ENTRY_TIMEOUT`].
    pub(super) fn close_late_entries(&mut self) {
        for peer in Vec::from_iter(self.list_pending_peers().filter(|_| self.has_timely_entry())) {
            let late_time = self.find_late_time(peer).max(self.exchanges[&peer].start_time);
            let end_time = late_time.saturating_add(LATE_ENTRY_TIMEOUT);
            if self.find_due_time(peer).is_none()
                && self.scheduler.is_due(&self.requests.protocol.timeouts, end_time)
            {
                self.close(peer);
                self.services.insert(peer, Service::Slow);
            }
        }
    }

    /// Returns the entries for the call's next queries.
    pub(super) fn list_timely_entries(&self) -> Vec<Endpoint> {
        let is_slow = |entry: &Endpoint| self.services.get(&entry.peer) == Some(&Service::Slow);
        self.setup
            .entries
            .iter()
            .copied()
            .filter(|entry| !is_slow(entry) || !self.has_timely_entry())
            .collect()
    }

    /// Returns the driver's time until which every pending peer makes the call wait.
    pub(super) fn find_common_due_time(&self) -> Option<Duration> {
        self.list_pending_peers().map(|peer| self.find_due_time(peer)).min()?
    }

    pub(super) fn handle_input(&mut self, now: Duration, input: &Input<'_>) -> Option<Answer> {
        // An idle connection that a node closes belongs to no round.
        if let Some(Attempt { endpoint, .. }) = self.requests.handle_input(now, input) {
            self.record_event(endpoint, input);
        }
        if let Input::ReplicaCount { peer, count } = *input {
            self.setup.candidates[peer].replica_count = count;
        }
        let answer = self.requests.protocol.reply.take().and_then(|(id, reply)| self.handle_reply(id, reply));
        for id in self.requests.protocol.timeouts.expire_requests() {
            if let Some(attempt) = self.requests.protocol.attempts.get(&id) {
                self.fail_round(attempt.endpoint.peer);
            }
        }
        Vec::from_iter(self.list_pending_peers()).into_iter().for_each(|peer| self.check_wait(peer));
        for id in std::mem::take(&mut self.hello_ids) {
            let RoundRequests { table, protocol: RoundProtocol { timeouts, .. } } = &self.requests;
            match timeouts.is_open(id)
                && self.get_time()
                    < self.scheduler.find_late_time(table, timeouts, id, self.get_service_time())
            {
                true => self.hello_ids.push(id),
                false => self.requests.cancel(id),
            }
        }
        answer
    }

    /// Sends what is due, and sets the timer.
    pub(super) fn send_requests(&mut self) {
        for peer in Vec::from_iter(self.list_pending_peers()) {
            let (ids, upload_duration) = (self.requests.list_attempts(peer), self.get_upload_duration(peer));
            let next_machine = self.find_untried_machine(peer);
            let need = Need {
                requests: &ids,
                candidates: next_machine.as_slice(),
                priority: self.select_priority(peer, &ids),
                // An upload must not share the link with itself.
                service_time: self.get_service_time() + upload_duration,
            };
            let exchange = self.exchanges.get_mut(&peer).expect("a pending peer has an exchange");
            self.scheduler.serve_need(&mut self.requests, need, |requests, endpoint| {
                exchange.tried_replicas.push(endpoint.replica);
                requests.open_attempt(Attempt { endpoint, stage: Stage::AwaitingClaim }, self.timeout)
            });
            let times = [self.find_late_time(peer), self.exchanges[&peer].start_time + self.timeout];
            let timeouts = &mut self.requests.protocol.timeouts;
            ids.iter().for_each(|id| timeouts.set_extension(*id, upload_duration));
            times.into_iter().for_each(|time| _ = self.scheduler.is_due(timeouts, time));
        }
        for id in &self.hello_ids {
            self.scheduler.serve_requests(&mut self.requests, Need::new(&[*id], Priority::Once));
            let RoundRequests { table, protocol } = &self.requests;
            self.scheduler.wake_at(self.scheduler.find_late_time(
                table,
                &protocol.timeouts,
                *id,
                self.get_service_time(),
            ));
        }
        let wake_time = self.scheduler.finish_step(&mut self.requests);
        let timeouts = &mut self.requests.protocol.timeouts;
        let expiry_time = timeouts.find_next_expiry().unwrap_or(Duration::MAX);
        timeouts.clock_mut().set_timer(wake_time.min(expiry_time));
    }
}

impl Exchanges {
    fn get_exchange(&mut self, peer: usize) -> &mut Exchange {
        self.exchanges.get_mut(&peer).expect("each attempt has an exchange")
    }

    /// Sets the timer for the next change of the priority of the attempts `ids` at `peer`.
    fn select_priority(&mut self, peer: usize, ids: &[RequestId]) -> Priority {
        let RoundRequests { table, protocol } = &self.requests;
        if protocol.rounds[&peer].datagram_nonce.is_some() {
            Priority::Once
        } else if ids.iter().any(|id| table.entries().get(id).is_some_and(|entry| entry.uses_datagrams))
            && !self.scheduler.is_due(&protocol.timeouts, self.exchanges[&peer].full_attempt_time)
        {
            Priority::Normal
        } else {
            Priority::Timed
        }
    }

    /// A busy entry suggests that the other nodes have queues too.
    pub(super) fn has_busy_node(&self) -> bool {
        self.requests.table.machines().values().any(|machine| machine.is_busy)
    }

    fn get_service_time(&self) -> Duration {
        SERVICE_TIME + BUSY_DELAY * u32::from(self.has_busy_node())
    }

    fn get_upload_duration(&self, peer: usize) -> Duration {
        self.upload_duration * u32::from(!self.requests.protocol.rounds[&peer].transactions.is_empty())
    }

    fn find_untried_machine(&self, peer: usize) -> Option<Endpoint> {
        let mut replicas = 0..self.setup.candidates[peer].replica_count;
        let replica = replicas.find(|replica| !self.exchanges[&peer].tried_replicas.contains(replica))?;
        Some(Endpoint { peer, replica })
    }

    fn find_late_time(&self, peer: usize) -> Duration {
        let (RoundRequests { table, protocol }, service_time) =
            (&self.requests, self.get_service_time() + self.get_upload_duration(peer));
        let ids = self.requests.list_attempts(peer).into_iter();
        let times = ids.map(|id| match table.is_released(&protocol.timeouts, id) {
            true => Duration::MAX,
            false => self.scheduler.find_late_time(table, &protocol.timeouts, id, service_time),
        });
        times.max().unwrap_or(Duration::MAX)
    }

    /// Returns the driver's time of the first ticket of `peer`, if all its attempts wait for one.
    fn find_due_time(&self, peer: usize) -> Option<Duration> {
        let RoundRequests { table, protocol } = &self.requests;
        self.requests
            .list_attempts(peer)
            .into_iter()
            .map(|id| table.get_due_time(&protocol.timeouts, id))
            .min()?
    }

    /// A wait runs no timer. But the round ends if its ticket is due after the deadline, or if that would outlast its
    /// timeout although most peers have served theirs.
    fn check_wait(&mut self, peer: usize) {
        let Some(due_time) = self.find_due_time(peer).filter(|_| self.find_untried_machine(peer).is_none())
        else {
            return;
        };
        let end_time = self.get_time() + (due_time - self.get_clock().elapsed());
        let exchange = self.get_exchange(peer);
        (exchange.has_waited, exchange.full_attempt_time) = (true, end_time + BUSY_DELAY);
        let is_outlier = 2 * self.count_peers(Service::Timely) > self.exchanges.len()
            && end_time > self.exchanges[&peer].start_time + self.timeout;
        if is_outlier || due_time >= self.setup.deadline {
            self.refused_due_time = Some(due_time.min(self.refused_due_time.unwrap_or(due_time)));
            self.services.insert(peer, Service::Deferred);
            self.close(peer);
        }
    }

    /// Replaces any open round of that peer.
    fn start_round(&mut self, endpoint: Endpoint, round: Round) {
        self.requests.end_attempts(endpoint.peer, |_| true);
        let stage = match self.get_state(endpoint.peer) {
            ExchangeState::Idle(claim) => Stage::Ready(claim),
            _ => Stage::AwaitingClaim,
        };
        let exchange = Exchange {
            state: ExchangeState::Pending,
            endpoint,
            start_time: self.get_time(),
            full_attempt_time: self.get_time() + BUSY_DELAY,
            tried_replicas: vec![endpoint.replica],
            has_waited: false,
            failure_count: 0,
            first_failure_time: None,
            fallback: None,
            accepts_any_tip: false,
        };
        self.exchanges.insert(endpoint.peer, exchange);
        self.requests.protocol.rounds.insert(endpoint.peer, round);
        self.requests.open_attempt(Attempt { endpoint, stage }, self.timeout);
    }

    fn end_round(&mut self, peer: usize, state: ExchangeState) {
        if let Some(exchange) =
            self.exchanges.get(&peer).filter(|exchange| exchange.state == ExchangeState::Pending)
        {
            let has_requests = !self.requests.protocol.rounds[&peer].requests.is_empty();
            let is_slow = (has_requests && self.is_late(peer))
                || self.get_time()
                    >= exchange.start_time + SLOW_ROUND_DURATION + self.get_upload_duration(peer);
            let service = match (is_slow, exchange.has_waited) {
                (true, true) => Some(Service::Deferred),
                (true, false) => Some(Service::Slow),
                (false, _) => (state != ExchangeState::Closed).then_some(Service::Timely),
            };
            self.services
                .extend(service.max(self.services.get(&peer).copied()).map(|service| (peer, service)));
        }
        self.requests.end_attempts(peer, |_| true);
        self.exchanges.entry(peer).and_modify(|exchange| exchange.state = state);
    }

    /// Ends the round, unless a machine that lacks its tip can still answer.
    fn fail_round(&mut self, peer: usize) {
        self.close(peer);
        if let Some(endpoint) = self.get_exchange(peer).fallback {
            let round = self.requests.protocol.rounds.remove(&peer).expect("each exchange has a round");
            self.start_round(endpoint, round);
            self.get_exchange(peer).accepts_any_tip = true;
        }
    }

    /// Returns whether the attempt `id` was set aside, because `claim` is not for the round's tip and another
    /// machine of its peer may have that tip.
    fn defer_attempt(
        &mut self,
        id: RequestId,
        endpoint @ Endpoint { peer, .. }: Endpoint,
        claim: &Claim,
    ) -> bool {
        let is_deferred = (self.find_untried_machine(peer).is_some()
            || self.requests.list_attempts(peer).len() > 1)
            && !self.exchanges[&peer].accepts_any_tip
            && self.requests.protocol.rounds[&peer].tip.is_some_and(|tip| tip != claim.tip.compute_hash());
        if is_deferred {
            self.requests.end_attempts(peer, |other| other == id);
            self.get_exchange(peer).fallback = Some(endpoint);
        }
        is_deferred
    }

    fn record_event(&mut self, Endpoint { peer, .. }: Endpoint, input: &Input<'_>) {
        match *input {
            Input::Message(..) => {
                self.has_reply = true;
                self.interrupted_peers.remove(&peer);
            }
            Input::UnsentRequest(_) => _ = self.interrupted_peers.insert(peer),
            Input::Disconnect { failure, .. } => {
                self.interrupted_peers.extend((failure == ConnectionFailure::Local).then_some(peer));
                self.record_failure(
                    peer,
                    matches!(failure, ConnectionFailure::Unreachable | ConnectionFailure::Local),
                );
            }
            _ => {}
        }
    }

    fn record_failure(&mut self, peer: usize, is_unreachable: bool) {
        let (now, last_reply_time) = (self.get_time(), self.last_reply_time);
        let failure_limit = MAXIMUM_FAILURE_COUNT * self.setup.candidates[peer].replica_count;
        let mut entries = self.requests.table.entries().values();
        let has_connection = entries.any(|entry| entry.endpoint.peer == peer && entry.has_connection());
        let exchange = self.get_exchange(peer);
        let first_failure_time = *exchange.first_failure_time.get_or_insert(now);
        let may_be_outage = is_unreachable
            && last_reply_time.is_none_or(|time| time < first_failure_time)
            && now < first_failure_time + OUTAGE_DURATION;
        exchange.failure_count += usize::from(!may_be_outage);
        if exchange.failure_count >= failure_limit && !has_connection {
            self.fail_round(peer);
        }
    }

    /// The first machine that gives a response gets the rest of the round.
    fn handle_reply(&mut self, id: RequestId, reply: Reply) -> Option<Answer> {
        let endpoint @ Endpoint { peer, .. } = self.requests.protocol.attempts[&id].endpoint;
        (self.last_reply_time, self.has_reply) = (Some(self.get_time()), true);
        let (claim, answer) = match reply {
            Reply::Claim(claim) if self.defer_attempt(id, endpoint, &claim) => return None,
            Reply::Claim(claim) => (Some(claim), None),
            Reply::Response(claim, pair) => {
                (claim, Some(Answer { peer, claim, request: pair.0, response: pair.1 }))
            }
            Reply::Invalid => {
                self.close(peer);
                return None;
            }
        };
        let RoundRequests { table, protocol } = &mut self.requests;
        if protocol.rounds[&peer].requests.is_empty() {
            protocol.timeouts.record_answer(id);
            self.get_exchange(peer).endpoint = endpoint;
            self.end_round(peer, ExchangeState::Idle(claim));
        } else if answer.is_some() {
            self.requests.end_attempts(peer, |other| other != id);
        } else {
            // The requests follow the claim on the same connection.
            table.send(protocol, id, Carrier::Stream);
        }
        answer
    }
}
