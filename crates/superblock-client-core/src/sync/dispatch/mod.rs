//! Turns a [`Plan`] into requests, and those into the [`Need`]s of the [`Scheduler`].
//!
//! | module | job |
//! |---|---|
//! | `state`, `machines` | the open requests, and how each machine has answered |
//! | `load`, `holds` | whether the network is loaded, and what then waits for the entry |
//! | `attestations`, `prefetch` | what the entry is asked before the draw |
//! | `claims`, `relays`, `rounds`, `updates` | which machines get the plan's requests |
//! | `advisory` | what undrawn machines are asked about their own tips |
//! | `controls`, `link_check` | whether silence is the fault of the client's link |
//! | `backoff` | the same on a loaded network, and when a sync stops adding to that load |
//! | `complaints`, `report` | what the monitors and the caller learn about the peers |
//!
//! The table, the tickets and the scheduler are private to this module. The planner sees only what is `pub(in crate::sync)`.

mod advisory;
mod attestations;
mod backoff;
mod claims;
mod complaints;
mod controls;
mod holds;
mod link_check;
mod load;
mod machines;
mod prefetch;
#[cfg(feature = "random-policy")]
mod random_policy;
mod relays;
mod report;
mod rounds;
mod state;
mod updates;

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{Endpoint, UndecidedReason, VerifiedChain};

#[cfg(feature = "random-policy")]
pub(super) use self::random_policy::RandomPolicy;
pub use self::report::{ForkReport, PeerFault, PeerOutcome, PeerReport, SyncOutcome};
use self::{
    advisory::AdvisoryRequests, attestations::AttestationFetch, backoff::Backoff, complaints::Complaints,
    controls::Controls, relays::Relays,
};
pub(super) use self::{machines::Service, state::SyncState};
use super::{CandidateList, Transport, plan::Plan};
use crate::{
    entries::Admission,
    scheduler::{LinkProfile, Scheduler},
};

/// The planner, which reads this module's state and is therefore passed in.
type PlanBuilder = fn(&mut SyncState) -> Plan;

/// What follows a step before the draw.
pub(super) enum Preparation {
    Wait,
    Draw,
    /// These machines are to be asked for the list with this version.
    NewerList(u64, Vec<Endpoint>),
}

#[derive(Debug)]
pub(super) struct Dispatcher {
    scheduler: Scheduler,
    /// `None` for a list without monitors.
    monitors: Option<(AttestationFetch, Complaints)>,
    relays: Relays,
    advisory: AdvisoryRequests,
    backoff: Backoff,
    controls: Controls,
    /// The last result of the search for an entry, if the last step needed one.
    admission: Option<Admission>,
    /// The link time at which the last ticket before the draw is due.
    queue_end: Duration,
    /// The link time of the first step after the draw.
    draw_time: Option<Duration>,
}

impl Dispatcher {
    pub(super) fn new(list: &CandidateList, state: &mut SyncState) -> Self {
        let options = &state.options;
        let profile = LinkProfile {
            has_used_datagrams: options.has_used_datagrams,
            defers_datagrams: options.defers_datagrams,
            minimum_timeout: match options.transport {
                Transport::Proxy => machines::PROXY_ROUND_TRIP,
                _ => Duration::ZERO,
            },
        };
        Self {
            scheduler: Scheduler::new(profile, state.generator.random()),
            monitors: (!list.monitors.is_empty())
                .then(|| (AttestationFetch::new(list.monitors.len()), Complaints::new(list))),
            relays: Relays::default(),
            advisory: AdvisoryRequests::default(),
            backoff: Backoff::default(),
            controls: Controls::default(),
            admission: None,
            queue_end: Duration::ZERO,
            draw_time: None,
        }
    }

    /// Takes what the entries have sent since the last step. Returns whether that can change the plan.
    pub(super) fn start_step(&mut self, state: &mut SyncState) -> bool {
        self.admission = None;
        if state.table.has_datagram_answer() {
            state.verifier.resume_datagrams();
        }
        self.monitors.as_mut().is_some_and(|(fetch, _)| fetch.add_replies(state))
    }

    pub(super) fn get_retransmission_timeout(&self, state: &SyncState) -> Duration {
        state.table.get_retransmission_timeout()
    }

    /// Returns the link time of the next step.
    pub(super) fn finish_step(&mut self, state: &mut SyncState) -> Duration {
        self.scheduler.finish_step(state)
    }

    /// Finds an entry, and asks it for the attestations.
    ///
    /// A call that gets no reply at all draws after a while, so that its refusal can name the peers and their errors.
    pub(super) fn prepare_draw(&mut self, state: &mut SyncState) -> Preparation {
        if !state.starts_with_hello() {
            return Preparation::Draw;
        }
        let claim_timeout = state.evidence().policy().claim_timeout;
        let latest_time = (state.options.deadline / 4).min(claim_timeout.saturating_mul(3));
        let admission = self.seek_entry(state);
        // An entry that has died during the wait still counts as one, so any ticket counts.
        if let Some((due_time, _)) = state.entries.find_ticket(&state.table, state.verifier.timeouts()) {
            self.queue_end = state.now() + due_time.saturating_sub(state.clock().elapsed());
        }
        // A draw without the marks can cost the whole sync, so its limits start after any wait.
        let (latest_time, search_end) = match self.monitors {
            Some(_) => {
                let time = self.queue_end + latest_time;
                (time, time.max(state.options.deadline / 3 * 2))
            }
            None => (latest_time, latest_time),
        };
        let entry = match admission {
            Admission::Admitted(entry) => Some(entry),
            Admission::Exhausted => None,
            Admission::Pending
                if state.is_offline() || self.scheduler.is_due(state.verifier.timeouts(), search_end) =>
            {
                None
            }
            _ => return Preparation::Wait,
        };
        if let Some((fetch, _)) = &mut self.monitors {
            if entry.is_some() && !fetch.has_finished(state, &mut self.scheduler, latest_time) {
                fetch.send_requests(state, &mut self.scheduler);
                if entry.is_some_and(|entry| state.ignores_ticket(entry)) {
                    self.admission = Some(Admission::Pending);
                }
                return Preparation::Wait;
            }
            fetch.reject_silent_entries(state);
            let version = state.evidence().find_attested_list_version();
            if state.list_version.is_some_and(|own| own < version) {
                return Preparation::NewerList(version, state.select_list_sources());
            }
        }
        // A newer list may have replaced the monitors. The peers must then be asked for their versions, which under load
        // and behind a firewall only their relayed claims do.
        let is_checked = entry.is_some()
            && !state.evidence().is_attested()
            && !state.reaches_only_websockets()
            && (self.monitors.is_some() || !state.is_loaded());
        let machines = state.table.machines().iter().filter(|_| is_checked);
        if let Some((version, source)) =
            machines.filter_map(|(source, machine)| Some((machine.greeting?.list_version, *source))).max()
            && state.list_version.is_some_and(|own| own < version)
        {
            return Preparation::NewerList(version, vec![source]);
        }
        state.apply_marks();
        let tail = self.monitors.as_mut().and_then(|(fetch, _)| fetch.take_tail());
        prefetch::start_prefetch(state, &mut self.scheduler, tail);
        Preparation::Draw
    }

    /// Returns the entries that have named a newer list, once a sync that reaches no peer has had half a window
    /// for the relayed claims. Its nodes may all be retired. Each must deliver its own version, and one that most of those claims do not exceed.
    pub(super) fn find_relayed_list(&mut self, state: &SyncState) -> Option<Vec<(Endpoint, u64)>> {
        let (evidence, draw_time) = (state.evidence(), *self.draw_time.get_or_insert(state.now()));
        let own_version =
            state.list_version.filter(|_| state.reaches_only_websockets() && !evidence.is_attested())?;
        let peers = evidence.list_drawn_peers().filter(|(_, peer)| peer.has_answered());
        let mut versions = Vec::from_iter(peers.map(|(_, peer)| peer.list_version));
        versions.sort_unstable();
        let median = versions.get(versions.len() / 2).copied().unwrap_or(0);
        let sources = Vec::from_iter(state.table.machines().iter().filter_map(|(source, machine)| {
            let version = machine.greeting?.list_version;
            (version > own_version).then_some((*source, version.max(median)))
        }));
        let due_time = draw_time.saturating_add(evidence.policy().claim_timeout / 2);
        (!sources.is_empty() && self.scheduler.is_due(state.verifier.timeouts(), due_time)).then_some(sources)
    }

    fn seek_entry(&mut self, state: &mut SyncState) -> Admission {
        *self.admission.insert(state.seek_entry(&mut self.scheduler))
    }

    /// Sends the control requests that are due, without a step. Returns the time at which more are.
    pub(super) fn send_controls(&mut self, state: &mut SyncState) -> Duration {
        self.controls.send_requests(state, false, true)
    }

    /// Returns a new plan, and opens its requests.
    pub(super) fn replace_plan(&mut self, state: &mut SyncState, build_plan: PlanBuilder) -> Plan {
        self.relays.record_answers(state);
        state.select_advisory_machines();
        rounds::cancel_failed_entry_rounds(state);
        let mut plan = build_plan(state);
        if prefetch::add_prefetched_update(state, &plan) {
            plan = build_plan(state);
        }
        state.minority_cache = Default::default();
        if plan.result.is_none() {
            claims::open_claim_requests(state, &plan);
            rounds::open_rounds(state, &plan);
        }
        plan
    }

    /// Sends what is due of the requests that `plan` needs.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, plan: &Plan) {
        let scheduler = &mut self.scheduler;
        if self.backoff.check_load(state, scheduler) {
            return;
        }
        state.entries.update_fallback(&mut (&mut state.table, &mut state.verifier), scheduler);
        let (claim_needs, mut needs_entry) = self.relays.send_requests(state, scheduler, plan);
        prefetch::continue_prefetch(state, scheduler, plan);
        needs_entry |= rounds::send_rounds(state, scheduler, plan);
        if let Some((fetch, complaints)) = &mut self.monitors {
            complaints.send_complaints(state, scheduler, plan);
            if plan.needs_attestations || !state.evidence().is_attested() {
                needs_entry |= !fetch.send_requests(state, scheduler);
            }
        }
        if needs_entry {
            // The machines that are left to ask may all be dead, or answer only on a connection.
            let end_time = match relays::suspects_overload(state) {
                true => state.options.deadline / 3,
                false => state.evidence().policy().claim_timeout.saturating_mul(2),
            };
            if self.seek_entry(state) == Admission::Exhausted
                || (state.has_answer()
                    && !state.may_be_loaded()
                    && self.scheduler.is_due(state.verifier.timeouts(), end_time))
            {
                self.relays.record_lack_of_entries(&mut self.scheduler);
            }
        } else {
            state.entries.cancel_hellos(&mut (&mut state.table, &mut state.verifier));
        }
        claims::send_claim_requests(state, &mut self.scheduler, &claim_needs);
        self.advisory.send_requests(state, &mut self.scheduler, plan);
        if let Some(due_time) = state.find_advisory_ticket(plan) {
            let is_late = due_time >= state.options.deadline;
            self.admission = Some(if is_late {
                Admission::Overloaded { due_time }
            } else {
                Admission::Queued { due_time }
            });
        }
        let has_checks = self.backoff.send_due_check(state, &mut self.scheduler);
        let control_time = self.controls.send_requests(state, has_checks, plan.blocker.is_some());
        self.scheduler
            .wake_at(control_time.min(state.find_next_change()).min(claims::find_refresh_time(state, plan)));
    }

    /// Replaces [`Self::replace_plan`] and [`Self::send_requests`].
    #[cfg(feature = "random-policy")]
    pub(super) fn run_random_step(
        &mut self,
        state: &mut SyncState,
        policy: &mut RandomPolicy,
        build_plan: PlanBuilder,
    ) -> Option<Result<VerifiedChain, UndecidedReason>> {
        state.verifier.expire_requests();
        state.update_machines();
        if let Some((fetch, _)) = &mut self.monitors
            && (policy.draw_mistake() || !state.evidence().is_attested())
        {
            fetch.send_requests(state, &mut self.scheduler);
        }
        let result = policy.run_step(state, &mut self.scheduler, &mut self.advisory, build_plan);
        if result.is_none() && !policy.draw_mistake() {
            self.scheduler.wake_at(self.controls.send_requests(state, false, true));
        }
        result
    }

    /// Returns the driver's time until which the sync waits for its admission, and whether that is too late for its deadline.
    pub(super) fn find_queue_end(&self, state: &SyncState) -> Option<(Duration, bool)> {
        match self.admission? {
            Admission::Overloaded { due_time } => Some((due_time, true)),
            Admission::Queued { due_time } => Some((due_time, false)),
            Admission::Pending => {
                Some((state.entries.find_ticket(&state.table, state.verifier.timeouts())?.0, false))
            }
            _ => None,
        }
    }

    /// Ends all requests, and returns the outcome.
    pub(super) fn finish_sync(
        &mut self,
        state: &mut SyncState,
        result: Result<VerifiedChain, UndecidedReason>,
    ) -> SyncOutcome {
        if result.is_ok() {
            state.table.discard_unused_tickets();
        }
        let due_time = self.find_queue_end(state).map(|(time, _)| time);
        let outcome = report::build_outcome(state, result, due_time);
        state.cancel_all_requests();
        state.hold_times = Default::default();
        (self.relays, self.advisory, self.backoff, self.controls, self.admission) = Default::default();
        outcome
    }
}
