//! One sync as a state machine without I/O, clock or global random generator.
//!
//! The [`Verifier`] validates every reply, judges every timeout and alone adopts a tip. This module only
//! chooses what to ask, whom and when, so a mistake here can cost time or cause a refusal, but no wrong tip.
//!
//! | module | job |
//! |---|---|
//! | `monitors` | the attestations before the draw and after it, and complaints |
//! | `plan` | what to ask next: screens, the fork search, audits, further peers |
//! | `claims`, `rounds` | which machines get those requests |
//! | `retry` | when each request is sent, and by which carrier |
//! | `congestion` | whether the nodes report an overload |
//! | `state`, `machines` | the open requests, and how each machine has answered |

mod candidates;
mod claims;
mod congestion;
mod first_answer;
mod machines;
mod monitors;
mod options;
mod plan;
#[cfg(feature = "random-policy")]
mod random_policy;
mod report;
mod retry;
mod rounds;
mod state;

use std::time::Duration;

pub use candidates::CandidateList;
pub use options::{SyncOptions, Transport};
use rand::{Rng, SeedableRng, rngs::StdRng};
pub use report::{ForkReport, PeerFault, PeerOutcome, PeerReport, SyncOutcome};
use superblock_chain::{Consensus, Hash};
pub use superblock_verifier::{
    CLOCK_POLL_INTERVAL, Candidate, ConnectionFailure, Endpoint, HEADER_BUDGET, MAXIMUM_ASKED_PEERS,
    RememberedAudit, SUSPENSION_THRESHOLD, StoredChain, StoredTipRelation, UndecidedReason, VerifiedChain,
    compute_mean_difficulty, find_stable_tip,
};
use superblock_verifier::{Evidence, PeerIndex, StandingClaim, Verifier};
use superblock_wire::{Response, datagram::Nonce};

use self::{
    monitors::{MonitorClient, Preparation},
    plan::{Plan, build_plan},
    retry::RetryPolicy,
    state::SyncState,
};
use crate::requests::TrafficBudget;
pub use crate::{
    peers::{PeerMemory, draw_peers},
    requests::{Action, ConnectionId, Input, StateMachine},
};

/// The timeouts that end a suspended sync. A whole pass over the driver's sockets lies between two of them.
pub const DRAIN_TIMEOUT_COUNT: u8 = 2;

/// A plan's cost grows with the square of the open requests, and their failures with their number. So beyond this many,
/// the inputs of each [`BATCH_INTERVAL`] share one plan.
const UNBATCHED_REQUEST_COUNT: usize = 128;
const BATCH_INTERVAL: Duration = Duration::from_millis(125);

/// After its first answer, a sync waits for this long, or for half of its deadline, for a silent machine that completes connects.
/// That machine may be overloaded.
const OVERLOAD_DEADLINE: Duration = Duration::from_secs(13);

/// One sync.
#[derive(Debug)]
pub struct SyncMachine {
    state: SyncState,
    plan: Plan,
    retry_policy: RetryPolicy,
    /// `None` for a list without monitors.
    monitor_client: Option<Box<MonitorClient>>,
    newer_sources: Vec<(Endpoint, u64)>,
    /// The link time at which something is due.
    wake_time: Duration,
    /// The run time at which the monitor client has something due.
    monitor_wake_time: Duration,
    /// The run time of the last step, and whether an input since then needs a new plan.
    advanced_at: Duration,
    has_batched_news: bool,
    #[cfg(feature = "random-policy")]
    random_policy: Option<random_policy::RandomPolicy>,
    /// The timeouts since a suspension was noticed. Until the last, the queued claims are read for the next sync.
    drain_timeout_count: Option<u8>,
    is_finished: bool,
    /// The time since the creation at which the driver's time was last zero.
    resumed_at: Duration,
    outcome: Option<SyncOutcome>,
}

impl SyncMachine {
    /// Starts a sync with `candidates`, the whole list.
    ///
    /// `seed` determines the nonces and the audit's samples, so no peer may be able to predict it.
    pub fn new(
        consensus: Consensus,
        options: SyncOptions,
        candidates: impl Into<CandidateList>,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
    ) -> Self {
        Self::new_with_budget(
            consensus,
            options,
            candidates,
            stored,
            unix_time,
            seed,
            TrafficBudget::default(),
        )
    }

    /// Like [`Self::new`], for a sync that shares the `budget` of its call.
    pub fn new_with_budget(
        consensus: Consensus,
        options: SyncOptions,
        candidates: impl Into<CandidateList>,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
        budget: TrafficBudget,
    ) -> Self {
        let mut machine =
            Self::create_idle(consensus, options, &candidates.into(), stored, unix_time, seed, budget);
        machine.advance(true);
        machine
    }

    fn create_idle(
        consensus: Consensus,
        options: SyncOptions,
        candidates: &CandidateList,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
        budget: TrafficBudget,
    ) -> Self {
        let mut generator = StdRng::from_seed(seed);
        let mut verifier =
            Verifier::new(consensus, options.to_policy(), &candidates.peers, stored, generator.random())
                .with_monitors(&candidates.monitors);
        verifier.set_overload_deadline(OVERLOAD_DEADLINE.min(options.deadline / 2));
        if options.defers_datagrams {
            verifier.defer_datagrams();
        }
        let mut state = SyncState::new(verifier, options, unix_time, generator, budget);
        Self {
            monitor_client: MonitorClient::new(candidates, &mut state).map(Box::new),
            newer_sources: Vec::new(),
            state,
            plan: Plan::default(),
            retry_policy: RetryPolicy::default(),
            wake_time: Duration::ZERO,
            monitor_wake_time: Duration::MAX,
            advanced_at: Duration::ZERO,
            has_batched_news: false,
            #[cfg(feature = "random-policy")]
            random_policy: None,
            drain_timeout_count: None,
            is_finished: false,
            resumed_at: Duration::ZERO,
            outcome: None,
        }
    }

    /// Adds the `claims` of an earlier sync of the same call, and draws its first `drawn_count` peers again. This must
    /// precede the first input.
    pub fn inherit_evidence(&mut self, claims: &[StandingClaim], drawn_count: usize) {
        let verifier = &mut self.state.verifier;
        claims.iter().for_each(|claim| verifier.inherit_claim(claim));
        while verifier.evidence().list_drawn_peers().count() < drawn_count && verifier.draw_peer().is_some() {
        }
        if drawn_count > 0 && !self.is_finished {
            self.advance(true);
        }
    }

    /// Records that the current list lacks the candidate at `peer`.
    pub fn mark_delisted(&mut self, peer: usize) {
        self.state.verifier.mark_delisted(PeerIndex(peer));
    }

    /// Records that the machines of the candidate at `peer` are unknown until an [`Input::ReplicaCount`].
    pub fn mark_unresolved(&mut self, peer: usize) {
        self.state.verifier.mark_unresolved(PeerIndex(peer));
    }

    /// Takes what concerns the finished sync from `input`, which a later machine has got on the same sockets: the claim in a
    /// datagram, or the machines of a peer's name. The driver reports a lookup only once.
    pub fn add_late_input(&mut self, input: &Input<'_>) {
        let is_relevant = matches!(
            input,
            Input::Datagram(_) | Input::ReplicaCount { .. } | Input::Lookup { is_pending: false, .. }
        );
        if is_relevant && input.get_peer().is_none_or(|peer| peer < self.evidence().peers().len()) {
            self.route_input(self.state.clock().elapsed(), input.clone());
        }
    }

    /// Returns the nonce for which the claims in further queries must be signed, if the list has monitors.
    pub fn create_query_nonce(&mut self) -> Option<Nonce> {
        self.state.verifier.create_query_nonce()
    }

    /// Adds the claim with which the candidate at `peer` has answered a query.
    pub fn add_query_response(&mut self, peer: usize, response: &Response) {
        self.state.verifier.add_query_response(PeerIndex(peer), response);
    }

    /// Returns whether all the evidence so far permits the adoption of the tip with `hash`.
    pub fn permits_adoption(&self, hash: Hash) -> bool {
        let evidence = self.evidence();
        let mut tips = evidence.rank_tips().into_iter();
        tips.any(|tip| {
            evidence.get_tip(tip).block().hash == hash
                && evidence.check_adoption(tip, self.state.get_unix_time()).is_ok()
        })
    }

    /// Continues a finished sync, whose connections are closed, against the claims that have been added since. `elapsed` is the
    /// time since its creation. The driver's times start again at zero.
    pub fn resume(&mut self, elapsed: Duration) {
        self.state.verifier.timeouts_mut().clock_mut().skip_to(elapsed);
        self.state.table.remove_idle_connections();
        while self.poll_action().is_some() {}
        (self.is_finished, self.resumed_at, self.retry_policy) =
            (false, self.state.clock().elapsed(), RetryPolicy::default());
        self.advance(true);
    }

    pub(crate) fn get_retransmission_timeout(&self) -> Duration {
        self.state.table.get_retransmission_timeout()
    }

    /// Returns what the sync has learned.
    pub fn evidence(&self) -> &Evidence {
        self.state.evidence()
    }

    /// Returns each peer that has claimed so far, with the version of its signed list.
    pub fn list_answers(&self) -> impl Iterator<Item = (Endpoint, u64)> {
        let evidence = self.state.evidence();
        evidence.list_drawn_peers().filter_map(|(index, peer)| {
            let claim = evidence.list_peer_claims(index).last().filter(|_| peer.has_answered())?;
            Some((Endpoint { peer: index.0, replica: claim.replica.unwrap_or(0) }, peer.list_version))
        })
    }

    /// Returns the machines to ask for a list, each with the version that a majority of the monitors has, if the sync has ended
    /// before its draw for that.
    pub fn list_newer_sources(&self) -> &[(Endpoint, u64)] {
        &self.newer_sources
    }

    /// Returns the remaining time until its admission, while the sync waits for that.
    pub fn get_expected_wait(&self) -> Option<Duration> {
        None
    }

    /// Returns the number of peers that the sync has drawn so far.
    pub fn count_drawn_peers(&self) -> usize {
        self.state.evidence().list_drawn_peers().count()
    }

    /// Makes the sync refuse at the driver's time `deadline`, if that is earlier than its option.
    pub fn shorten_deadline(&mut self, deadline: Duration) {
        self.state.options.deadline =
            self.state.options.deadline.min(self.resumed_at.saturating_add(deadline));
    }

    /// Sends what is due, or ends the sync. Unless `has_news`, the last plan still holds.
    fn advance(&mut self, has_news: bool) {
        let is_first_plan = self.is_draw_pending();
        if is_first_plan && !self.prepare_draw() {
            return;
        }
        self.check_link();
        self.state.verifier.expire_requests();
        self.state.minority_cache = Default::default();
        let was_congested = self.state.is_congested;
        self.state.update_machines();
        match self.run_policy(has_news || is_first_plan || self.state.is_congested != was_congested) {
            Some(result) => self.finish(result),
            None if self.state.clock().elapsed() >= self.state.options.deadline
                || self.state.table.is_over_budget() =>
            {
                let reason = self.plan.explain_deadline(&self.state);
                self.finish(Err(self.retry_policy.remove_unproven_stalls(&self.state, &self.plan, reason)))
            }
            None => {
                if let Some(client) = &mut self.monitor_client {
                    let due_time = client.send_requests(&mut self.state, &self.plan);
                    self.monitor_wake_time = due_time;
                }
                self.set_timer(self.wake_time);
            }
        }
    }

    /// Expects the next input at `link_time`, or when a request for attestations or a complaint is due.
    fn set_timer(&mut self, link_time: Duration) {
        let clock = self.state.verifier.timeouts_mut().clock_mut();
        let delay = self.monitor_wake_time.saturating_sub(clock.run_time());
        clock.set_timer(link_time.min(clock.now().saturating_add(delay)));
    }

    fn is_draw_pending(&self) -> bool {
        self.monitor_client.as_ref().is_some_and(|client| client.is_draw_pending)
    }

    /// Returns whether the draw is due.
    fn prepare_draw(&mut self) -> bool {
        let Some(client) = &mut self.monitor_client else { return true };
        #[cfg(feature = "random-policy")]
        if self.random_policy.as_mut().is_some_and(random_policy::RandomPolicy::draw_mistake) {
            client.is_draw_pending = false;
            return true;
        }
        match client.prepare_draw(&mut self.state) {
            Ok(Preparation::Draw) => return true,
            Ok(Preparation::NewerList(version, sources)) => {
                self.newer_sources = sources.into_iter().map(|source| (source, version)).collect();
                self.finish(Err(UndecidedReason::Deadline));
            }
            Err(_) if self.state.clock().elapsed() >= self.state.options.deadline => {
                self.finish(Err(UndecidedReason::Deadline))
            }
            Err(due_time) => {
                self.monitor_wake_time = due_time;
                self.set_timer(Duration::MAX);
            }
        }
        false
    }

    /// Passes `input` to the requests that it concerns. Returns false if it cannot change the plan.
    fn route_input(&mut self, now: Duration, input: Input<'_>) -> bool {
        if let Some(client) = &mut self.monitor_client {
            self.state.verifier.timeouts_mut().clock_mut().advance_to(now);
            if client.take_input(&mut self.state, &input) {
                let byte_count = match input {
                    Input::Datagram(bytes) => bytes.len(),
                    Input::Bytes { byte_count, .. } => byte_count,
                    _ => 0,
                };
                // Before the draw no timer runs, and the clock would take the relay's delay for a slow link.
                if byte_count > 0 && !client.is_draw_pending {
                    self.state.handle_input(now, Input::Bytes { connection: None, byte_count });
                }
                return true;
            }
        }
        self.state.handle_input(now, input)
    }

    fn check_link(&mut self) {
        #[cfg(feature = "random-policy")]
        if self.random_policy.is_some() {
            return;
        }
        self.retry_policy.check_link(&mut self.state);
    }

    fn run_policy(&mut self, has_news: bool) -> Option<Result<VerifiedChain, UndecidedReason>> {
        #[cfg(feature = "random-policy")]
        if let Some(policy) = &mut self.random_policy {
            self.plan.needs_attestations = self.monitor_client.is_some() && policy.draw_mistake();
            return policy.run_step(&mut self.state, &mut self.wake_time);
        }
        if has_news {
            self.plan = build_plan(&mut self.state);
            self.state.minority_cache = Default::default();
            if let Some(result) = self.plan.result.take() {
                return Some(result);
            }
            claims::open_claim_requests(&mut self.state, &self.plan);
            rounds::open_rounds(&mut self.state, &self.plan);
        }
        self.wake_time =
            self.retry_policy.send_requests(&mut self.state, &self.plan).min(self.state.find_next_change());
        self.wake_time = self.wake_time.min(claims::find_refresh_time(&self.state, &self.plan));
        None
    }

    fn finish(&mut self, result: Result<VerifiedChain, UndecidedReason>) {
        self.is_finished = true;
        let suggests_overload = result.is_err() && self.retry_policy.suggests_overload(&self.state);
        self.outcome = Some(report::build_outcome(&mut self.state, result, suggests_overload));
        self.state.cancel_requests(|_, _, _| true);
        self.monitor_client.iter_mut().for_each(|client| client.close_connections(&mut self.state));
    }
}

impl StateMachine for SyncMachine {
    type Outcome = SyncOutcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        if self.is_finished {
            return;
        }
        let now = self.resumed_at.saturating_add(now);
        let (is_timeout, had_answer) = (input == Input::Timeout, self.state.verifier.has_answer());
        let mut has_news = self.route_input(now, input);
        if self.state.clock().is_suspended() {
            self.drain_timeout_count =
                Some(self.drain_timeout_count.map_or(0, |count| count + u8::from(is_timeout)));
            if self.drain_timeout_count == Some(DRAIN_TIMEOUT_COUNT) {
                self.finish(Err(UndecidedReason::Suspended));
            }
            return;
        }
        if !had_answer && self.state.verifier.has_answer() {
            first_answer::replace_failed_requests(&mut self.state);
            has_news = true;
        }
        // Most wake-ups during a backoff only read the clock.
        if is_timeout
            && (self.state.evidence().claims().is_empty()
                || (self.state.is_congested && !self.has_batched_news))
            && self.state.now() < self.wake_time
            && self.state.clock().run_time() < self.monitor_wake_time
            && now < self.state.options.deadline
        {
            return self.set_timer(self.wake_time);
        }
        self.has_batched_news |= has_news;
        let batch_delay = (self.advanced_at + BATCH_INTERVAL).saturating_sub(self.state.clock().run_time());
        if self.state.table.entries().len() > UNBATCHED_REQUEST_COUNT
            && !batch_delay.is_zero()
            && now < self.state.options.deadline
        {
            let batch_end = self.state.now() + batch_delay;
            return self.state.verifier.timeouts_mut().clock_mut().set_timer(batch_end);
        }
        self.advanced_at = self.state.clock().run_time();
        let has_news = std::mem::take(&mut self.has_batched_news);
        self.advance(has_news || self.state.now() >= self.wake_time);
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.state.table.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        let time = match self.drain_timeout_count {
            Some(_) => self.state.clock().elapsed(),
            None => self.state.clock().wake_time().min(self.state.options.deadline),
        };
        time.saturating_sub(self.resumed_at)
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.outcome.take()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        let limit = self.monitor_client.as_ref().and_then(|client| client.get_read_limit(connection));
        limit.unwrap_or_else(|| self.state.table.get_read_limit(&self.state.verifier, connection))
    }
}
