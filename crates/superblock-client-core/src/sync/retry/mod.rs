//! When each request is sent, and by which carrier.
//!
//! A phone cannot tell an overloaded node from a dead one, and more traffic keeps an overloaded one silent. So:
//!
//! 1. The drawn peers are asked directly, once.
//! 2. A machine that answers is a *source*. It relays the missing claims and serves the data.
//! 3. If it fails or omits a claim, another source is taken at once.
//! 4. With no source left, one request follows each of a series of growing, random backoffs.
//! 5. Only once a quorum has been heard do omitted peers, and the claimants of a minority's tip, get the full
//!    attempt after which they can time out.
//! 6. During [congestion](super::congestion), each loss starts a backoff, and full attempts need a budget.
//! 7. Without UDP, connects that have lost packets delay the next one.
//!
//! Steps 4 to 7 prevent a collapse, and small changes undo that: test each with `simulate population` and on real processes.

mod backoff;
mod budget;
mod fallback;
mod link_check;
mod probes;
mod relays;
mod stall_check;

use std::time::Duration;

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, PeerIndex, RequestId, TipIndex, UndecidedReason};

use self::{
    backoff::Backoff, budget::AttemptBudget, fallback::Fallback, link_check::LinkCheck, probes::Probes,
    relays::Relays, stall_check::StallCheck,
};
use super::{
    claims::is_awaiting_claim,
    plan::Plan,
    state::{Purpose, SyncState},
};
use crate::requests::{Carrier, Entry};

/// This many unreachable machines without any answer show that the cause is no overload.
const FAILED_REQUEST_COUNT: usize = 3;
/// By this time, each peer has had one direct request. No relay brings the claim of one that is slower than its timeout.
const DIRECT_REQUEST_TIME: Duration = Duration::from_secs(20);
/// From this many backoffs on, a refusal suggests an overload.
const OVERLOAD_BACKOFF_COUNT: u32 = 4;
/// A node drops a datagram that has waited for this long.
const NODE_QUEUE_TIMEOUT: Duration = Duration::from_millis(250);
/// The most that slow peers add to the wait for a direct claim, before a source is asked for it.
const CLAIM_SPREAD_ALLOWANCE: Duration = Duration::from_millis(50);

/// The connects that a closed port refuses within the timeout of one round.
const TIMEOUT_FAILURE_COUNT: u32 = 20;

#[derive(Debug, Default)]
pub(super) struct RetryPolicy {
    has_started: bool,
    has_loss: bool,
    relays: Relays,
    backoff: Backoff,
    probes: Probes,
    fallback: Fallback,
    budget: AttemptBudget,
    stall_check: StallCheck,
    link_check: LinkCheck,
}

/// How a request that the plan needs is sent.
enum SendMode {
    /// It gets the full attempt, and can time out.
    FullAttempt,
    /// The same if the budget allows it.
    BudgetedAttempt,
    /// It is sent once, now.
    Once,
    /// It waits for a relay or a backoff.
    Deferred,
}

impl RetryPolicy {
    /// Sends what is due of the requests that `plan` needs. Returns the time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, plan: &Plan) -> Duration {
        self.probes.send_probe(state);
        self.backoff.abandon_connects(state);
        self.budget.abandon_connects(state);
        self.fallback.abandon_connects(state);
        let needed = state.list_requests().filter_map(|(id, _, purpose)| match purpose {
            Purpose::Claim(_) => is_awaiting_claim(state, plan, id).then_some((id, None)),
            Purpose::Round { tip, .. } => plan.queries.contains_key(&tip).then_some((id, Some(tip))),
            Purpose::Relay | Purpose::Probe | Purpose::LinkProbe => None,
        });
        let requests: Vec<_> = needed.collect();
        let claim_ids: Vec<_> = requests.iter().filter(|(_, tip)| tip.is_none()).map(|(id, _)| *id).collect();
        self.has_loss |= requests.iter().any(|(id, tip)| {
            state.table.entries()[id].is_sent()
                && !is_in_flight(state, *id)
                && !tip.is_some_and(|tip| state.is_minority_tip(tip))
        });
        self.send_first_requests(state, &claim_ids);
        let mut wake_time = self.relays.send_requests(state, &claim_ids);

        let is_data_pending = requests.iter().any(|(id, tip)| {
            state.table.entries()[id].is_sent() && tip.is_some_and(|tip| state.may_be_overloaded(tip))
        });
        let skips_backoff = should_bypass_backoff(state);
        let mut deferred_ids = Vec::new();
        for (id, tip) in requests {
            if state.table.has_stopped_repeats(state.verifier.timeouts(), id) {
                continue;
            }
            let entry = &state.table.entries()[&id];
            let peer = PeerIndex(entry.endpoint.peer);
            let send_mode = match tip {
                _ if skips_backoff || entry.has_datagram_failure => SendMode::FullAttempt,
                Some(tip) => self.classify_round(state, id, tip),
                None => {
                    // While the majority's machines have not sent their data, the omitted ones may be as busy.
                    let is_omitted = !is_data_pending && self.relays.is_omitted(state, id, claim_ids.len());
                    classify_claim(state, plan, entry, is_omitted)
                }
            };
            if entry.first_attempt_at.is_none()
                && is_connect_held(state, id)
                && !self.relays.list_dead_machines(state).contains(&entry.endpoint)
            {
                continue;
            }
            let send_mode = match send_mode {
                SendMode::BudgetedAttempt => match self.budget.start_attempt(state, id, &self.relays) {
                    Ok(()) => SendMode::FullAttempt,
                    Err(time) => {
                        wake_time = wake_time.min(time);
                        if tip.is_some() { self.classify_flight(state, id) } else { SendMode::Deferred }
                    }
                },
                other => other,
            };
            wake_time = find_gap_time(state, id)
                .filter(|time| *time > state.now())
                .map_or(wake_time, |time| time.min(wake_time));
            match send_mode {
                SendMode::FullAttempt | SendMode::BudgetedAttempt => {
                    wake_time = wake_time.min(send_full_attempt(state, id));
                    continue;
                }
                SendMode::Once => send_once(state, id),
                SendMode::Deferred => {}
            }
            if tip.is_some() || !self.relays.is_pending(state, peer) {
                deferred_ids.push(id);
            }
        }
        wake_time = wake_time.min(self.fallback.send_request(state, &deferred_ids));
        let wake_time = match claim_ids
            .iter()
            .find(|id| state.evidence().claims().is_empty() && is_in_flight(state, **id))
        {
            Some(id) => wake_time.min(compute_loss_time(state, *id)),
            None => wake_time.min(self.backoff.send_request(state, &deferred_ids, &mut self.relays)),
        };
        let connect_time = state.find_next_connect_time().unwrap_or(Duration::MAX);
        wake_time
            .min(self.backoff.find_connect_deadline())
            .min(self.stall_check.send_flight(state))
            .min(self.link_check.send_probes(state))
            .min(connect_time)
    }

    /// Keeps the windows open while the link may be down. This must precede each expiry of requests.
    pub(super) fn check_link(&mut self, state: &mut SyncState) {
        self.link_check.restart_unconfirmed_windows(state);
    }

    /// A sync with congestion, connect losses, a local failure or no budget has held requests back, so a slow peer may be honest. This removes those peers
    /// from `reason` that have neither timed out, nor failed as many connects as in a timeout, nor failed the stall check,
    /// nor named a known tip.
    pub(super) fn remove_unproven_stalls(
        &self,
        state: &SyncState,
        plan: &Plan,
        mut reason: UndecidedReason,
    ) -> UndecidedReason {
        let UndecidedReason::SilentHigherClaim { peers, .. } = &mut reason else { return reason };
        if !state.is_congested
            && !state.has_connect_losses()
            && !state.table.is_over_budget()
            && !state.table.has_local_failure()
        {
            return reason;
        }
        let evidence = state.evidence();
        peers.retain(|peer| {
            let entries = state.table.entries().values().filter(|entry| entry.endpoint.peer == *peer);
            evidence.list_peer_claims(PeerIndex(*peer)).any(|claim| evidence.has_expired(claim))
                || entries.map(|entry| entry.remote_failure_count).sum::<u32>() >= TIMEOUT_FAILURE_COUNT
                || state.has_failed_stall_check(*peer)
                || plan.known_tip_peers.contains(&PeerIndex(*peer))
        });
        if peers.is_empty() { UndecidedReason::Deadline } else { reason }
    }

    /// Returns whether the sync has backed off as often as only an overload or an outage causes.
    pub(super) fn suggests_overload(&self, state: &SyncState) -> bool {
        self.backoff.count_backoffs(state) >= OVERLOAD_BACKOFF_COUNT
            || state.is_congested
            || state.table.is_over_budget()
    }

    /// Sends those of the unsent `claim_ids` that go directly to their peers, and not through a relay.
    fn send_first_requests(&mut self, state: &mut SyncState, claim_ids: &[RequestId]) {
        let direct_peer_count =
            if state.options.follows_overload { 1 } else { state.options.direct_peer_count.max(1) };
        let asks_all = direct_peer_count >= state.options.peer_count;
        // Until something is lost, further peers are asked like the first, so that no hostile source delays them.
        let is_healthy = asks_all && !self.has_loss && state.has_datagram_answer();
        let is_old = state.clock().run_time() >= DIRECT_REQUEST_TIME
            && self.relays.count_answering_sources() > 0
            && !state.is_congested;
        let count = match std::mem::replace(&mut self.has_started, true) {
            false if !asks_all => direct_peer_count,
            true if !is_healthy && !is_old => 0,
            _ => usize::MAX,
        };
        let unsent_ids: Vec<_> =
            claim_ids.iter().filter(|id| !state.table.entries()[id].is_sent()).take(count).collect();
        unsent_ids.into_iter().for_each(|id| send_once(state, *id));
    }

    fn classify_round(&mut self, state: &SyncState, id: RequestId, tip: TipIndex) -> SendMode {
        let entry = &state.table.entries()[&id];
        let uses_stream = !entry.uses_datagrams
            || state.reuses_connection(entry.endpoint)
            || (entry.is_sent() && entry.flight_count == 0);
        // During congestion, the repeats count as flights too, and the other chunks of their answer may be about to arrive.
        let has_gap = !state.is_congested
            || entry.first_attempt_at.is_some()
            || find_gap_time(state, id) <= Some(state.now());
        let has_heavy_loss =
            entry.flight_count > ATTEMPT_DATAGRAM_COUNT && entry.has_partial_body() && has_gap;
        if uses_stream || has_heavy_loss {
            SendMode::FullAttempt
        } else if has_quorum(state) && state.is_minority_tip(tip) {
            SendMode::BudgetedAttempt
        } else {
            self.classify_flight(state, id)
        }
    }

    /// Decides about a round that gets no full attempt.
    fn classify_flight(&mut self, state: &SyncState, id: RequestId) -> SendMode {
        let entry = &state.table.entries()[&id];
        if find_gap_time(state, id).is_some_and(|time| time <= state.now())
            || (!entry.is_sent()
                && (state.is_source(entry.endpoint)
                    || (!state.is_congested && self.backoff.take_allowance(&self.relays))))
        {
            SendMode::Once
        } else {
            SendMode::Deferred
        }
    }
}

fn classify_claim(state: &SyncState, plan: &Plan, entry: &Entry, is_omitted: bool) -> SendMode {
    let (peer, has_attempt) =
        (&state.evidence().peers()[entry.endpoint.peer], entry.first_attempt_at.is_some());
    let needs_stream = peer.candidate.signing_key.is_none()
        || (has_attempt && (!entry.uses_datagrams || is_udp_blocked(state)));
    // No relay can ask one particular machine.
    let is_further_machine = plan.awaited_machines.contains(&entry.endpoint)
        && (peer.has_answered() || entry.endpoint.replica > 0);
    if needs_stream {
        SendMode::FullAttempt
    } else if is_overload_unlikely(state) || ((has_attempt || is_omitted) && has_quorum(state)) {
        SendMode::BudgetedAttempt
    } else if is_further_machine && !entry.is_sent() && has_quorum(state) {
        SendMode::Once
    } else {
        SendMode::Deferred
    }
}

/// Returns whether all claims are within one block of each other.
fn is_undisputed(state: &SyncState) -> bool {
    let evidence = state.evidence();
    evidence.claims().windows(2).all(|pair| {
        let [first, second] = [0, 1].map(|index| evidence.get_tip(pair[index].tip).block().height);
        pair[0].tip == pair[1].tip || first.abs_diff(second) == 1
    })
}

/// Returns how long before its retransmission timeout a missing claim is relayed, and the data requested. A busy node
/// serves the newest request first, so a late claim has probably been dropped.
pub(super) fn compute_relay_lead(state: &SyncState) -> Duration {
    state.table.get_spread_allowance().saturating_sub(CLAIM_SPREAD_ALLOWANCE)
        * u32::from(is_undisputed(state))
}

/// Returns whether an old sync lacks a quorum although over two fifths of the asked peers have answered directly,
/// and have not failed since.
fn is_overload_unlikely(state: &SyncState) -> bool {
    state.clock().run_time() >= DIRECT_REQUEST_TIME
        && matches!(state.evidence().check_quorum(), Err(UndecidedReason::TooFewPeers { tried_count, .. })
            if 5 * (state.table.list_answering_machines().count() - state.count_failed_sources()) > 2 * tried_count)
}

fn has_quorum(state: &SyncState) -> bool {
    state.evidence().check_quorum().is_ok()
}

/// Returns whether the phone has no route to the network, or a flood stops the clock and with it every backoff.
fn should_bypass_backoff(state: &SyncState) -> bool {
    let unreachable_count = state.list_requests().filter(|(_, entry, _)| entry.is_unreachable).count();
    state.is_flooded() || (state.evidence().claims().is_empty() && unreachable_count >= FAILED_REQUEST_COUNT)
}

/// Returns the time at which the rest of a partial answer to `id` is requested again.
fn find_gap_time(state: &SyncState, id: RequestId) -> Option<Duration> {
    let entry = &state.table.entries()[&id];
    (entry.progress_at.is_some() || entry.has_partial_body())
        .then(|| state.table.compute_loss_time(state.verifier.timeouts(), id))
}

fn send_full_attempt(state: &mut SyncState, id: RequestId) -> Duration {
    let entry = &state.table.entries()[&id];
    // The timer of a machine that has been slow before starts as early as it can.
    let is_slow_round = entry.is_data_request() && state.get_machine(entry.endpoint).is_slow;
    if entry.first_attempt_at.is_none() && (is_slow_round || is_udp_blocked(state)) {
        let allowance = state.table.select_attempt_allowance(id);
        state.table.send_with_allowance(&mut state.verifier, id, Carrier::Stream, allowance);
    }
    state.table.send_full_attempt(&mut state.verifier, id)
}

/// Returns whether machines have answered, and none of them by datagram.
fn is_udp_blocked(state: &SyncState) -> bool {
    !state.has_datagram_answer()
        && state
            .table
            .list_answering_machines()
            .any(|endpoint| state.evidence().uses_datagrams(PeerIndex(endpoint.peer)))
}

fn send_once(state: &mut SyncState, id: RequestId) {
    let carrier = if state.table.entries()[&id].uses_datagrams && !is_udp_blocked(state) {
        Carrier::Datagram
    } else {
        Carrier::Stream
    };
    if carrier == Carrier::Datagram || !is_connect_held(state, id) {
        state.table.send(&mut state.verifier, id, carrier);
    }
}

/// Returns whether `id` would need a new connection, which must wait.
fn is_connect_held(state: &SyncState, id: RequestId) -> bool {
    !state.table.has_idle_connection(state.table.entries()[&id].endpoint)
        && state.find_next_connect_time().is_some()
}

/// Returns the further time for which a round about the majority's tip may wait in a busy node. It doubles with
/// each earlier round that is unanswered. An audit is too costly to repeat without it.
fn compute_queue_delay(state: &SyncState, id: RequestId) -> Duration {
    let find_waiting_tip = |entry: &Entry, purpose| match purpose {
        Purpose::Round { tip, .. } if entry.progress_at.is_none() && !entry.has_datagram_failure => Some(tip),
        _ => None,
    };
    let entry = &state.table.entries()[&id];
    let tip = state.get_request(id).and_then(|(_, purpose)| find_waiting_tip(entry, purpose));
    let Some(tip) = tip.filter(|tip| entry.is_data_request() && state.may_be_overloaded(*tip)) else {
        return Duration::ZERO;
    };
    let earlier = state.list_requests().take_while(|(other, ..)| *other < id);
    let earlier_count =
        earlier.filter(|(_, entry, purpose)| find_waiting_tip(entry, *purpose) == Some(tip)).count();
    if state.suspects_impostors(earlier_count + 1) {
        return Duration::ZERO;
    }
    let is_audit = !state.evidence().get_tip(tip).unanswered_points().is_empty();
    let factor = (1 << (earlier_count + usize::from(is_audit)).min(4)) / 2;
    // An overloaded node answers most rounds just before their queue timeout, which is twice that of a claim.
    NODE_QUEUE_TIMEOUT * u32::max(factor, 2 * u32::from(state.is_congested))
}

/// Returns the time at which all that has been sent of `id` counts as lost.
fn compute_loss_time(state: &SyncState, id: RequestId) -> Duration {
    let entry = &state.table.entries()[&id];
    match (entry.flight_count, entry.first_attempt_at) {
        (0, Some(time)) if entry.failed_attempt_count == 0 => {
            time + state.table.get_retransmission_timeout() * 3 / 2
        }
        (0, _) => Duration::ZERO,
        (_, attempt_time) => {
            let handshake_end = attempt_time
                .filter(|_| entry.failed_attempt_count == 0)
                .map(|time| time + state.table.get_retransmission_timeout());
            (state.table.compute_loss_time(state.verifier.timeouts(), id) + compute_queue_delay(state, id))
                .max(handshake_end.unwrap_or_default())
        }
    }
}

/// Returns whether `id` is open, and has been sent too recently to count as lost.
pub(super) fn is_in_flight(state: &SyncState, id: RequestId) -> bool {
    state.table.entries().contains_key(&id) && state.now() < compute_loss_time(state, id)
}
