//! One sync as a state machine without I/O, clock or global random generator.
//!
//! The [`Verifier`] validates every reply, judges every timeout and alone adopts a tip. This module only
//! chooses what to ask, whom and when, so a mistake here can cost time or cause a refusal, but no wrong tip.
//!
//! | module | job |
//! |---|---|
//! | `planner` | what to ask next: screens, the fork search, audits, further peers |
//! | `plan`, `openings` | the planner's result, and its division into requests |
//! | `dispatch` | which machines get those requests |
//! | `crate::entries` | which machine admits the call |
//! | `crate::scheduler` | when each request is sent, and by which carrier |

mod dispatch;
mod openings;
mod options;
mod plan;
mod planner;

use std::time::Duration;

pub use dispatch::{ForkReport, PeerFault, PeerOutcome, PeerReport, SyncOutcome};
pub use options::{SyncOptions, Transport};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, Hash};
pub use superblock_verifier::{
    CLOCK_POLL_INTERVAL, Candidate, ConnectionFailure, Endpoint, HEADER_BUDGET, MAXIMUM_ASKED_PEERS,
    RememberedAudit, SUSPENSION_THRESHOLD, StoredChain, StoredTipRelation, UndecidedReason, VerifiedChain,
    compute_mean_difficulty, find_stable_tip,
};
use superblock_verifier::{Evidence, HeardMachine, PeerIndex, StandingClaim, Verifier};
use superblock_wire::{Response, datagram::Nonce};

use self::{
    dispatch::{Dispatcher, Preparation, SyncState},
    plan::Plan,
    planner::build_plan,
};
use crate::requests::TrafficBudget;
pub use crate::{
    candidates::CandidateList,
    entries::WebSocketUse,
    requests::{Action, ConnectionId, Input, StateMachine},
};

/// The timeouts that end a suspended sync. A whole pass over the driver's sockets lies between two of them.
pub const DRAIN_TIMEOUT_COUNT: u8 = 2;

/// A plan's cost grows with the square of the open requests, and their failures with their number. So beyond this many,
/// the inputs of each interval share one plan. That interval is 125 ms at this count, and grows with it.
const UNBATCHED_REQUEST_COUNT: usize = 128;
const BATCH_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(977);

/// After its first answer, a sync waits for this long, or for half of its deadline, for a silent machine that completes connects.
/// That machine may be overloaded.
const OVERLOAD_DEADLINE: Duration = Duration::from_secs(13);

fn compute_overload_deadline(sync_deadline: Duration) -> Duration {
    OVERLOAD_DEADLINE.min(sync_deadline / 2)
}

/// The runtime's timers stop while a phone is suspended, so even a sync that waits for a ticket reads the clock at this interval.
const LONGEST_SLEEP: Duration = Duration::from_secs(4);

/// One sync.
#[derive(Debug)]
pub struct SyncMachine {
    state: SyncState,
    plan: Plan,
    dispatcher: Dispatcher,
    is_draw_pending: bool,
    newer_sources: Vec<(Endpoint, u64)>,
    /// The link time at which something is due.
    wake_time: Duration,
    /// While the sync only waits for a ticket, the driver's time of its next step. The link's clock stands still until then, so
    /// that a wait counts for no time limit of the rule or the plan.
    sleep_end: Option<Duration>,
    /// The time that it has waited for tickets, up to the driver's time of a last step in which it still did.
    queued_duration: Duration,
    queued_at: Option<Duration>,
    /// The run time of the last step, and whether an input since then needs a new plan.
    advanced_at: Duration,
    has_batched_news: bool,
    #[cfg(feature = "random-policy")]
    random_policy: Option<dispatch::RandomPolicy>,
    /// The timeouts since a suspension was noticed. Until the last, the queued claims are read for the next sync.
    drain_timeout_count: Option<u8>,
    /// A tip that was verified while connections owed replies, and the timeouts since then. Until the last, those replies are
    /// read, because one may hold a claim.
    pending_adoption: Option<(Box<VerifiedChain>, u8)>,
    is_finished: bool,
    /// The time since the creation at which the driver's time was last zero.
    resumed_at: Duration,
    outcome: Option<SyncOutcome>,
}

impl SyncMachine {
    /// Starts a sync with `candidates`, the whole list, that shares the `budget` of its call.
    ///
    /// `seed` determines the nonces and the audit's samples, so no peer may be able to predict it.
    pub fn new(
        consensus: Consensus,
        options: SyncOptions,
        candidates: CandidateList,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
        budget: TrafficBudget,
    ) -> Self {
        let mut machine = Self::create_idle(consensus, options, &candidates, stored, unix_time, seed, budget);
        machine.advance(true);
        machine
    }

    /// Like [`Self::new`], but requests are added, omitted, delayed, repeated and cancelled at random, and the
    /// lightest tip that the verifier permits is adopted at once. The draw and the marks also have random times.
    #[cfg(feature = "random-policy")]
    pub fn new_with_random_policy(
        consensus: Consensus,
        options: SyncOptions,
        candidates: CandidateList,
        stored: Option<StoredChain>,
        unix_time: u64,
        seed: [u8; 32],
        budget: TrafficBudget,
    ) -> Self {
        let mut machine = Self::create_idle(consensus, options, &candidates, stored, unix_time, seed, budget);
        machine.random_policy = Some(dispatch::RandomPolicy::new(&mut machine.state));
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
                .with_monitors(&candidates.monitors)
                .with_other_nodes(candidates.list_nodes().skip(candidates.peers.len()).copied());
        verifier.set_overload_deadline(compute_overload_deadline(options.deadline));
        verifier.timeouts_mut().clock_mut().set_timer_resolution(options.timer_resolution);
        if options.defers_datagrams {
            verifier.defer_datagrams();
        }
        let mut state = SyncState::new(verifier, options, candidates, unix_time, generator, budget);
        Self {
            dispatcher: Dispatcher::new(candidates, &mut state),
            is_draw_pending: true,
            newer_sources: Vec::new(),
            state,
            plan: Plan::default(),
            wake_time: Duration::ZERO,
            sleep_end: None,
            queued_duration: Duration::ZERO,
            queued_at: None,
            advanced_at: Duration::ZERO,
            has_batched_news: false,
            #[cfg(feature = "random-policy")]
            random_policy: None,
            drain_timeout_count: None,
            pending_adoption: None,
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

    /// Adds the undrawn `machines` that have answered earlier in the call.
    pub fn inherit_heard_machines(&mut self, machines: Vec<HeardMachine>) {
        self.state.verifier.inherit_heard_machines(machines);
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
            self.state.handle_input(self.state.clock().elapsed(), input.clone());
        }
    }

    /// Returns the nonce for which the claims in further queries must be signed, if the list has monitors.
    pub fn create_query_nonce(&mut self) -> Option<Nonce> {
        self.state.verifier.create_query_nonce()
    }

    /// Adds the claim with which `endpoint` has answered a query.
    pub fn add_query_response(&mut self, endpoint: Endpoint, response: &Response) {
        self.state.verifier.add_query_response(endpoint, response);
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
        self.state.remove_connections();
        (self.is_finished, self.resumed_at) = (false, self.state.clock().elapsed());
        self.advance(true);
    }

    pub(crate) fn get_retransmission_timeout(&self) -> Duration {
        self.dispatcher.get_retransmission_timeout(&self.state)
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

    /// Returns the machines to ask for a list, each with the version that a majority of the monitors has, or else an entry, if the sync has ended
    /// for that.
    pub fn list_newer_sources(&self) -> &[(Endpoint, u64)] {
        &self.newer_sources
    }

    /// Returns the remaining time until its admission, while the sync waits for that.
    pub fn get_expected_wait(&self) -> Option<Duration> {
        let (due_time, _) = self.dispatcher.find_queue_end(&self.state)?;
        Some(due_time.saturating_sub(self.state.clock().elapsed()))
    }

    /// Returns the number of peers that the sync has drawn so far.
    pub fn count_drawn_peers(&self) -> usize {
        self.state.evidence().list_drawn_peers().count()
    }

    /// Returns whether the sync has drawn the peer of `endpoint`.
    pub fn is_drawn(&self, endpoint: Endpoint) -> bool {
        self.state.evidence().list_drawn_peers().any(|(peer, _)| peer.0 == endpoint.peer)
    }

    /// Makes the sync refuse at the driver's time `deadline`, if that is earlier than its option.
    pub fn shorten_deadline(&mut self, deadline: Duration) {
        self.state.options.deadline =
            self.state.options.deadline.min(self.resumed_at.saturating_add(deadline));
    }

    /// Sends what is due, or ends the sync. Unless `has_news`, the last plan still holds.
    fn advance(&mut self, has_news: bool) {
        let result = self.run_step(has_news);
        self.wake_time = self.dispatcher.finish_step(&mut self.state);
        let (queue_end, now) = (self.dispatcher.find_queue_end(&self.state), self.state.clock().elapsed());
        self.queued_duration += self.queued_at.map_or(Duration::ZERO, |time| now - time);
        self.queued_at = queue_end.map(|_| now);
        let is_over = now >= self.state.options.deadline || self.state.is_over_budget();
        match (result, queue_end) {
            (Some(Ok(chain)), _) if self.state.has_connection() => {
                self.pending_adoption = Some((chain.into(), 0))
            }
            (Some(result), _) => self.finish(result),
            (None, Some((_, is_late))) if is_late || is_over => self.finish(Err(UndecidedReason::Overloaded)),
            _ if is_over => self.finish(Err(self.state.explain_deadline(&self.plan))),
            _ => {
                let idle_end = now.saturating_add(self.wake_time.saturating_sub(self.state.now()));
                self.sleep_end = queue_end
                    .filter(|(time, _)| *time <= idle_end && !self.state.has_connection())
                    .map(|(time, _)| time.min(now + LONGEST_SLEEP));
                self.state.verifier.timeouts_mut().clock_mut().set_timer(self.wake_time);
            }
        }
    }

    fn run_step(&mut self, mut has_news: bool) -> Option<Result<VerifiedChain, UndecidedReason>> {
        has_news |= self.dispatcher.start_step(&mut self.state) || self.is_draw_pending;
        #[cfg(feature = "random-policy")]
        if let Some(policy) = &mut self.random_policy {
            self.is_draw_pending &= !policy.draw_mistake();
            if !self.is_draw_pending {
                return self.dispatcher.run_random_step(&mut self.state, policy, build_plan);
            }
        }
        if self.is_draw_pending {
            self.state.update_machines();
            match self.dispatcher.prepare_draw(&mut self.state) {
                Preparation::Wait => return None,
                Preparation::Draw => self.is_draw_pending = false,
                Preparation::NewerList(version, sources) => {
                    return self.request_list(sources.into_iter().map(|source| (source, version)).collect());
                }
            }
        }
        self.state.verifier.expire_requests();
        self.state.update_machines();
        if has_news {
            self.plan = self.dispatcher.replace_plan(&mut self.state, build_plan);
        }
        let result = self.plan.result.take();
        if result.is_none() {
            if let Some(sources) = self.dispatcher.find_relayed_list(&self.state) {
                return self.request_list(sources);
            }
            self.dispatcher.send_requests(&mut self.state, &self.plan);
        }
        result
    }

    /// Ends the sync, so that the call fetches the list from `sources`, each with its version, and starts again.
    fn request_list(
        &mut self,
        sources: Vec<(Endpoint, u64)>,
    ) -> Option<Result<VerifiedChain, UndecidedReason>> {
        self.newer_sources = sources;
        Some(Err(UndecidedReason::Deadline))
    }

    fn finish(&mut self, result: Result<VerifiedChain, UndecidedReason>) {
        let outcome = self.dispatcher.finish_sync(&mut self.state, result);
        self.outcome = Some(SyncOutcome { queued_duration: self.queued_duration, ..outcome });
        (self.is_finished, self.queued_at) = (true, None);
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
        if let Some(time) = self.sleep_end.take() {
            let clock = self.state.verifier.timeouts_mut().clock_mut();
            clock.skip_to(now);
            if now > time + SUSPENSION_THRESHOLD {
                clock.record_interruption();
            }
        }
        let mut has_news = self.state.handle_input(now, input);
        if self.state.clock().is_suspended() {
            self.drain_timeout_count =
                Some(self.drain_timeout_count.map_or(0, |count| count + u8::from(is_timeout)));
            if self.drain_timeout_count == Some(DRAIN_TIMEOUT_COUNT) {
                self.finish(Err(UndecidedReason::Suspended));
            }
            return;
        }
        if let Some((chain, timeout_count)) = self.pending_adoption.take() {
            return match timeout_count + u8::from(is_timeout) {
                DRAIN_TIMEOUT_COUNT if self.permits_adoption(chain.tip().hash) => self.finish(Ok(*chain)),
                DRAIN_TIMEOUT_COUNT => self.advance(true),
                count => self.pending_adoption = Some((chain, count)),
            };
        }
        has_news |= !had_answer && self.state.verifier.has_answer();
        // Most wake-ups before the first claim only read the clock.
        if is_timeout
            && self.state.evidence().claims().is_empty()
            && self.queued_at.is_none()
            && self.state.now() < self.wake_time
            && now < self.state.options.deadline
        {
            return self.state.verifier.timeouts_mut().clock_mut().set_timer(self.wake_time);
        }
        self.has_batched_news |= has_news;
        let batch_interval = BATCH_INTERVAL_PER_REQUEST * self.state.count_requests() as u32;
        let batch_delay = (self.advanced_at + batch_interval).saturating_sub(self.state.clock().run_time());
        if self.state.count_requests() > UNBATCHED_REQUEST_COUNT
            && !batch_delay.is_zero()
            && now < self.state.options.deadline
        {
            let batch_end =
                (self.state.now() + batch_delay).min(self.dispatcher.send_controls(&mut self.state));
            return self.state.verifier.timeouts_mut().clock_mut().set_timer(batch_end);
        }
        self.advanced_at = self.state.clock().run_time();
        let has_news = std::mem::take(&mut self.has_batched_news);
        self.advance(has_news || self.state.now() >= self.wake_time);
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.state.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        let time = match self.drain_timeout_count.is_some() || self.pending_adoption.is_some() {
            true => self.state.clock().elapsed(),
            false => {
                self.sleep_end.unwrap_or(self.state.clock().wake_time()).min(self.state.options.deadline)
            }
        };
        time.saturating_sub(self.resumed_at)
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.outcome.take()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.state.get_read_limit(connection)
    }
}
