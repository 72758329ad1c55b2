//! The exchange with each peer: a sequence of rounds, each answered by any one of its machines.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Hash, Transaction};
use superblock_verifier::{Endpoint, LinkClock, RequestId, TimeLimit};
use superblock_wire::{
    Claim, KnownTip, Request,
    datagram::{Nonce, SignedClaim},
    mark_nonce,
};

use super::{
    Answer, Suspended,
    protocol::{Attempt, Reply, Round, RoundProtocol, Stage},
};
use crate::{
    requests::{Allowance, Carrier, ConnectionId, DatagramForm, Input, RequestTable, TrafficBudget},
    sync::{Candidate, ConnectionFailure, DRAIN_TIMEOUT_COUNT},
};

/// A round is late after this fraction of its timeout, or after two round trips.
const HEDGES_PER_TIMEOUT: u32 = 8;
/// A round ends after so many failed connections per machine, not counting those in a possible outage.
const MAXIMUM_FAILURE_COUNT: usize = 3;
/// While no peer answers, unreachable machines are retried for so long: the device may be changing networks.
const OUTAGE_DURATION: Duration = Duration::from_secs(3);

/// The start of the exchange with one peer.
#[derive(Clone)]
pub struct Query {
    /// The machine to try first.
    pub endpoint: Endpoint,
    /// The tip to answer for. A peer that does not serve it answers for its own.
    pub tip: Option<Hash>,
    /// Without it, the exchange is idle once it has the peer's claim.
    pub request: Option<Request>,
}

/// The limits of one [`QueryMachine`](super::QueryMachine).
#[derive(Clone, Copy)]
pub struct QueryLimits {
    /// The time for one round of requests, reconnects included, while the link is idle.
    pub timeout: Duration,
    /// The limit on the whole machine.
    pub deadline: Duration,
    /// The size limit of a response whose request implies none.
    pub response_bytes: usize,
}

/// The state of the exchange with one peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExchangeState {
    /// The peer owes its claim or a response.
    Busy,
    /// With the claim for which it answers.
    Idle(Claim),
    /// The last round has timed out.
    TimedOut,
    /// It was never opened, the handler closed it, or the peer failed.
    Closed,
}

struct Exchange {
    state: ExchangeState,
    /// The machine that answered last.
    endpoint: Endpoint,
    carrier: Carrier,
    /// The machines that the current round has tried, and when it goes to the next one as well.
    tried_replicas: Vec<usize>,
    hedge_time: Duration,
    failure_count: usize,
    first_failure_time: Option<Duration>,
    /// A machine that lacks the round's tip. It gets the round if no other one answers.
    fallback: Option<Endpoint>,
    accepts_any_tip: bool,
}

/// All times are link times.
pub struct Exchanges {
    pub(super) table: RequestTable,
    protocol: RoundProtocol,
    exchanges: BTreeMap<usize, Exchange>,
    candidates: Vec<Candidate>,
    limits: QueryLimits,
    last_reply_time: Option<Duration>,
    timer: Duration,
    /// Draws the nonces.
    generator: StdRng,
}

/// The methods for a handler.
impl Exchanges {
    /// Creates no exchange yet. `seed` determines the nonces, so no peer may be able to predict it.
    pub fn new(
        candidates: Vec<Candidate>,
        limits: QueryLimits,
        budget: TrafficBudget,
        allowance: Allowance,
        seed: [u8; 32],
    ) -> Self {
        let mut generator = StdRng::from_seed(seed);
        Self {
            table: RequestTable::new(generator.random(), &candidates, budget, allowance),
            generator,
            protocol: RoundProtocol { response_bytes: limits.response_bytes, ..RoundProtocol::default() },
            exchanges: BTreeMap::new(),
            candidates,
            limits,
            last_reply_time: None,
            timer: Duration::MAX,
        }
    }

    /// With a `nonce`, the peers must sign their claims for it. The caller verifies those.
    pub fn with_claim_nonce(mut self, nonce: Option<Nonce>) -> Self {
        self.protocol.claim_nonce = nonce;
        self
    }

    /// Returns the link time.
    pub fn get_time(&self) -> Duration {
        self.protocol.timeouts.clock().now()
    }

    /// Returns the time at which a round that starts now is late.
    pub fn get_hedge_time(&self) -> Duration {
        let round_trip = self.protocol.timeouts.round_trip().unwrap_or_default();
        self.get_time() + (self.limits.timeout / HEDGES_PER_TIMEOUT).max(2 * round_trip)
    }

    /// Returns the time for a round without an upload.
    pub fn get_timeout(&self) -> Duration {
        self.limits.timeout
    }

    /// An upload must not go to a second machine, and so share the link with itself, any sooner.
    fn get_round_hedge_time(&self, peer: usize) -> Duration {
        self.get_hedge_time() + self.protocol.rounds[&peer].upload_duration / HEDGES_PER_TIMEOUT
    }

    /// Makes the handler advance at `time` at the latest. Each input clears the timer.
    pub fn set_timer(&mut self, time: Duration) {
        self.timer = self.timer.min(time);
    }

    /// Returns the state of the exchange with `peer`.
    pub fn get_state(&self, peer: usize) -> ExchangeState {
        self.exchanges.get(&peer).map_or(ExchangeState::Closed, |exchange| exchange.state)
    }

    /// Starts an exchange over Noise.
    pub fn open(&mut self, Query { endpoint, tip, request }: Query) {
        let round = Round { tip, requests: request.into_iter().collect(), ..Round::default() };
        self.start_round(endpoint, Carrier::Stream, round);
    }

    /// Asks for a claim with one datagram per machine. Only the deadline ends the wait.
    pub fn open_by_datagram(&mut self, endpoint: Endpoint) {
        self.start_round(endpoint, Carrier::Datagram, Round::default());
    }

    /// Asks for a claim and the known tips over Noise.
    pub fn open_with_known_tips(&mut self, endpoint: Endpoint) {
        self.start_round(endpoint, Carrier::Stream, Round { requests_known_tips: true, ..Round::default() });
    }

    /// Returns the known tips in the answers to [`Self::open_with_known_tips`].
    pub fn get_known_tips(&self) -> &[KnownTip] {
        &self.protocol.known_tips
    }

    /// Returns the unverified answer to [`Self::open_by_datagram`], with the nonce that it must sign.
    pub fn get_signed_claim(&self) -> Option<&(SignedClaim, Nonce)> {
        self.protocol.signed_claim.as_ref()
    }

    /// Starts a round of `requests` to the idle `peer`.
    pub fn start_requests(&mut self, peer: usize, requests: Vec<Request>) {
        let round =
            Round { tip: self.protocol.rounds[&peer].tip, requests: requests.into(), ..Round::default() };
        self.start_round(self.exchanges[&peer].endpoint, Carrier::Stream, round);
    }

    /// Starts a round in which the idle `peer` gets `transactions`, with `upload_duration` more time.
    pub fn offer_transactions(
        &mut self,
        peer: usize,
        transactions: &[Transaction],
        upload_duration: Duration,
    ) {
        let round = Round {
            tip: None,
            requests: vec![Request::OfferTransaction; transactions.len()].into(),
            transactions: transactions.iter().map(|transaction| transaction.0.clone()).collect(),
            upload_duration,
            requests_known_tips: false,
        };
        self.start_round(self.exchanges[&peer].endpoint, Carrier::Stream, round);
    }

    /// Ends the exchange with `peer`.
    pub fn close(&mut self, peer: usize) {
        self.end_round(peer, ExchangeState::Closed);
    }

    /// Ends every exchange.
    pub fn close_all(&mut self) {
        self.cancel_attempts(|_, _| true);
        self.exchanges.clear();
    }
}

impl Exchanges {
    fn start_round(&mut self, endpoint: Endpoint, carrier: Carrier, round: Round) {
        let stage = match self.get_state(endpoint.peer) {
            ExchangeState::Idle(claim) => Stage::Ready(claim),
            _ => Stage::AwaitingClaim,
        };
        let exchange = Exchange {
            state: ExchangeState::Busy,
            endpoint,
            carrier,
            tried_replicas: Vec::new(),
            hedge_time: Duration::MAX,
            failure_count: 0,
            first_failure_time: None,
            fallback: None,
            accepts_any_tip: false,
        };
        self.exchanges.insert(endpoint.peer, exchange);
        self.protocol.rounds.insert(endpoint.peer, round);
        self.start_attempt(Attempt { endpoint, stage });
    }

    fn start_attempt(&mut self, attempt @ Attempt { endpoint, stage }: Attempt) {
        // A machine that does not even connect is soon followed by the next one.
        let connect_delay = self.table.get_retransmission_timeout();
        let (now, late_time) = (self.get_time(), self.get_round_hedge_time(endpoint.peer));
        let timeout = self.limits.timeout + self.protocol.rounds[&endpoint.peer].upload_duration;
        let exchange = self.get_exchange(endpoint.peer);
        exchange.tried_replicas.push(endpoint.replica);
        exchange.hedge_time = match stage {
            Stage::AwaitingClaim => late_time.min(now + connect_delay * exchange.tried_replicas.len() as u32),
            _ => late_time,
        };
        let carrier = exchange.carrier;
        let form = (carrier == Carrier::Datagram)
            .then(|| DatagramForm { nonce: Some(mark_nonce(self.generator.random())), data: None });
        let limit = TimeLimit { window: timeout, attempt_duration: timeout };
        let id = self.protocol.timeouts.open_request(endpoint, limit, form.is_some());
        self.protocol.attempts.insert(id, attempt);
        self.protocol.nonces.extend(form.as_ref().and_then(|form| Some((id, form.nonce?))));
        self.table.insert(&self.protocol.timeouts, id, endpoint, form);
        self.table.send(&mut self.protocol, id, carrier);
    }

    fn get_exchange(&mut self, peer: usize) -> &mut Exchange {
        self.exchanges.get_mut(&peer).expect("each attempt has an exchange")
    }

    fn cancel_attempts(&mut self, is_cancelled: impl Fn(RequestId, usize) -> bool) {
        let attempts =
            self.protocol.attempts.extract_if(.., |id, attempt| is_cancelled(*id, attempt.endpoint.peer));
        for (id, _) in attempts.collect::<Vec<_>>() {
            match self.table.entries().get(&id).is_some_and(|entry| entry.has_connection()) {
                true => _ = self.protocol.draining_requests.insert(id, 0),
                false => self.table.cancel(&mut self.protocol, id),
            }
        }
    }

    fn end_round(&mut self, peer: usize, state: ExchangeState) {
        self.cancel_attempts(|_, other| other == peer);
        self.exchanges.entry(peer).and_modify(|exchange| exchange.state = state);
    }

    /// Ends the round with `state`, unless a machine that lacks its tip can still answer.
    fn fail_round(&mut self, peer: usize, state: ExchangeState) {
        self.end_round(peer, state);
        if let Some(endpoint) = self.get_exchange(peer).fallback {
            let round = self.protocol.rounds.remove(&peer).expect("each exchange has a round");
            self.start_round(endpoint, Carrier::Stream, round);
            self.get_exchange(peer).accepts_any_tip = true;
        }
    }

    /// Returns whether the attempt `id` was set aside, because `claim` is not for the round's tip and another
    /// machine of its peer may have that tip.
    fn defer_attempt(&mut self, id: RequestId, claim: &Claim) -> bool {
        let (endpoint @ Endpoint { peer, .. }, now) = (self.protocol.attempts[&id].endpoint, self.get_time());
        let exchange = &self.exchanges[&peer];
        let has_other_machine = exchange.tried_replicas.len() < self.candidates[peer].replica_count
            || self
                .protocol
                .attempts
                .iter()
                .any(|(other, attempt)| *other != id && attempt.endpoint.peer == peer);
        let is_deferred = has_other_machine
            && !exchange.accepts_any_tip
            && self.protocol.rounds[&peer].tip.is_some_and(|tip| tip != claim.tip.compute_hash());
        if is_deferred {
            self.cancel_attempts(|other, _| other == id);
            let exchange = self.get_exchange(peer);
            (exchange.fallback, exchange.hedge_time) = (Some(endpoint), now);
        }
        is_deferred
    }

    pub(super) fn handle_input(&mut self, now: Duration, input: &Input<'_>) -> Option<Answer> {
        // An idle connection that a node closes belongs to no round.
        let is_in_round = |connection| {
            self.table.find_request(connection).is_some_and(|id| self.protocol.attempts.contains_key(&id))
        };
        let (connected, failed) = match *input {
            Input::Connected(connection) if is_in_round(connection) => (Some(connection.endpoint.peer), None),
            Input::Disconnect { connection, failure, .. } if is_in_round(connection) => (
                None,
                Some((
                    connection.endpoint,
                    matches!(failure, ConnectionFailure::Unreachable | ConnectionFailure::Local),
                )),
            ),
            _ => (None, None),
        };
        self.table.handle_input(&mut self.protocol, now, input);
        let drained = self.protocol.draining_requests.extract_if(.., |_, timeout_count| {
            *timeout_count += u8::from(*input == Input::Timeout);
            *timeout_count == DRAIN_TIMEOUT_COUNT
        });
        for (id, _) in drained.collect::<Vec<_>>() {
            self.table.cancel(&mut self.protocol, id);
        }
        if let Input::ReplicaCount { peer, count } = *input {
            self.candidates[peer].replica_count = count;
        }
        if let Some(peer) = connected {
            self.get_exchange(peer).hedge_time = self.get_round_hedge_time(peer);
        }
        if let Some((endpoint, is_unreachable)) = failed {
            self.record_failure(endpoint, is_unreachable);
        }
        let answer = self.protocol.reply.take().and_then(|(id, reply)| self.handle_reply(id, reply));
        for id in self.protocol.timeouts.expire_requests() {
            if let Some(attempt) = self.protocol.attempts.get(&id) {
                self.fail_round(attempt.endpoint.peer, ExchangeState::TimedOut);
            }
        }
        answer
    }

    fn record_failure(&mut self, Endpoint { peer, replica }: Endpoint, is_unreachable: bool) {
        let (now, last_reply_time) = (self.get_time(), self.last_reply_time);
        let failure_limit = MAXIMUM_FAILURE_COUNT * self.candidates[peer].replica_count;
        let has_connection =
            self.table.entries().values().any(|entry| entry.endpoint.peer == peer && entry.has_connection());
        let exchange = self.get_exchange(peer);
        let first_failure_time = *exchange.first_failure_time.get_or_insert(now);
        let may_be_outage = is_unreachable
            && last_reply_time.is_none_or(|time| time < first_failure_time)
            && now < first_failure_time + OUTAGE_DURATION;
        exchange.failure_count += usize::from(!may_be_outage);
        if exchange.tried_replicas.last() == Some(&replica) {
            exchange.hedge_time = now;
        }
        if exchange.failure_count >= failure_limit && !has_connection {
            self.fail_round(peer, ExchangeState::Closed);
        }
    }

    /// The first machine that gives a response gets the rest of the round.
    fn handle_reply(&mut self, id: RequestId, reply: Reply) -> Option<Answer> {
        let endpoint @ Endpoint { peer, .. } = self.protocol.attempts[&id].endpoint;
        self.last_reply_time = Some(self.get_time());
        let (claim, answer) = match reply {
            Reply::Claim(claim) if self.defer_attempt(id, &claim) => return None,
            Reply::Claim(claim) => (claim, None),
            Reply::Response(claim, pair) => {
                (claim, Some(Answer { peer, claim, request: pair.0, response: pair.1 }))
            }
            Reply::Invalid => {
                self.close(peer);
                return None;
            }
        };
        self.get_exchange(peer).hedge_time = self.get_round_hedge_time(peer);
        if self.protocol.rounds[&peer].requests.is_empty() {
            self.protocol.timeouts.record_answer(id);
            self.get_exchange(peer).endpoint = endpoint;
            self.end_round(peer, ExchangeState::Idle(claim));
        } else if answer.is_some() {
            self.cancel_attempts(|other_id, other_peer| other_peer == peer && other_id != id);
        }
        answer
    }

    /// Sends what is due, and sets the timer.
    pub(super) fn send_requests(&mut self) {
        let now = self.get_time();
        let peers: Vec<_> = self.exchanges.keys().copied().collect();
        for peer in peers {
            while let Exchange { state: ExchangeState::Busy, tried_replicas, hedge_time, .. } =
                &self.exchanges[&peer]
                && let Some(replica) =
                    (0..self.candidates[peer].replica_count).find(|replica| !tried_replicas.contains(replica))
            {
                if now < *hedge_time {
                    self.set_timer(*hedge_time);
                    break;
                }
                self.start_attempt(Attempt {
                    endpoint: Endpoint { peer, replica },
                    stage: Stage::AwaitingClaim,
                });
            }
        }
        for (id, Attempt { endpoint, stage }) in self.protocol.attempts.clone() {
            if self.exchanges[&endpoint.peer].carrier == Carrier::Stream {
                if matches!(stage, Stage::Ready(_)) {
                    self.table.send(&mut self.protocol, id, Carrier::Stream);
                }
                let due_time = self.table.send_full_attempt(&mut self.protocol, id);
                self.set_timer(due_time);
            }
        }
        let expiry_time = self.protocol.timeouts.find_next_expiry().unwrap_or(Duration::MAX);
        let timer = std::mem::replace(&mut self.timer, Duration::MAX).min(expiry_time);
        self.protocol.timeouts.clock_mut().set_timer(timer);
    }

    pub(super) fn get_clock(&self) -> &LinkClock {
        self.protocol.timeouts.clock()
    }

    pub(super) fn is_interrupted(&self) -> bool {
        let clock = self.protocol.timeouts.clock();
        clock.is_suspended() || clock.elapsed() >= self.limits.deadline || self.table.is_over_budget()
    }

    pub(super) fn get_wake_time(&self) -> Duration {
        match self.protocol.draining_requests.is_empty() {
            true => self.get_clock().wake_time().min(self.limits.deadline),
            false => self.get_clock().elapsed(),
        }
    }

    pub(super) fn get_outcome(&self) -> Option<Result<usize, Suspended>> {
        if self.protocol.timeouts.clock().is_suspended() {
            return Some(Err(Suspended));
        }
        (self.protocol.attempts.is_empty() && self.protocol.draining_requests.is_empty())
            .then(|| Ok(self.table.round_trip_count()))
    }

    pub(super) fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.table.get_read_limit(&self.protocol, connection)
    }
}
