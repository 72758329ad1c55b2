//! The requests to undrawn machines about their own tips. The verifier sets their deadlines, which this module only extends.

use std::{collections::BTreeSet, time::Duration};

use litemap::LiteMap;
use superblock_verifier::{
    ADVISORY_MACHINE_LIMIT, AdvisoryGap, Endpoint, PeerIndex, RequestId, Round, TipIndex,
};

use super::{
    link_check::LinkCheck,
    rounds::{count_downloads, is_redundant, select_proof_range},
    state::{Purpose, SyncState},
};
use crate::{
    entries::WebSocketUse,
    requests::{BUSY_DELAY, Carrier},
    scheduler::{Need, Priority, Scheduler},
    sync::plan::Plan,
};

/// The most *down* peers that a sync asks, and the most *faulty* ones, on an idle and on a loaded network. Dead ones must not hide those behind a partition.
const IDLE_DOWN_PEER_COUNT: usize = 8;
const LOADED_DOWN_PEER_COUNT: usize = 3;

/// A round with up to this many blocks, such as a screen, goes to all claimants of its tip at once.
const SMALL_ROUND_BLOCK_COUNT: usize = 16;
/// A request is sent again after this time, because its deadline has no room for a retransmission timeout.
const REPEAT_DELAY: Duration = Duration::from_millis(150);
/// The interval and the limit of its further flights. The marked machines share that limit, because each flight can cause a flood.
const REPEAT_INTERVAL: Duration = Duration::from_millis(40);
const FLIGHT_LIMIT: u32 = 16;
/// Their least share.
const MARKED_FLIGHT_LIMIT: u32 = 2;
/// The limits for a *down* peer that has not answered. Every sync asks it, so under load a third flight would take all its time when it returns.
const SILENT_FLIGHT_LIMIT: u32 = 5;
const LOADED_FLIGHT_LIMIT: u32 = 2;
/// The time for TCP's retransmissions of one segment: two or three for a marked machine, and three for any other.
const MARKED_RETRANSMISSION_DURATION: Duration = Duration::from_millis(1500);
const RETRANSMISSION_DURATION: Duration = Duration::from_millis(2100);
/// The further timeouts of a request that opens a WebSocket. TCP, TLS and the upgrade take up to four round trips, which can be longer than the nearest machine's.
const WEBSOCKET_SETUP_TIMEOUT_COUNT: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct AdvisoryRequests {
    /// Whether a quorum has shown that the link works.
    has_had_quorum: bool,
    link_check: LinkCheck,
    /// The link time at which each tip's first open round was opened.
    round_times: LiteMap<TipIndex, Duration>,
}

impl SyncState {
    /// Selects the machines that may be the other side of a partition: *down* and *faulty* peers in the random order of the draw, the
    /// monitors if no relay has reached most of them, and the listed entries that have missed their hellos. A sync
    /// that may have no path to those asks further WebSocket entries.
    pub(super) fn select_advisory_machines(&mut self) {
        let (evidence, is_loaded) = (self.evidence(), self.may_be_loaded());
        let (peer_count, other_count) =
            if is_loaded { (LOADED_DOWN_PEER_COUNT, 1) } else { (IDLE_DOWN_PEER_COUNT, usize::MAX) };
        // A faulty peer's audits may have failed on its link to the monitors. Each kind has its own limit, so stallers hide no *down* peer.
        let peers = [false, true]
            .into_iter()
            .flat_map(|is_faulty| evidence.list_marked_peers(is_faulty).take(peer_count))
            .chain(evidence.list_unheard_monitors().take(other_count));
        let machines = peers.flat_map(|peer| self.list_machines(peer).take(ADVISORY_MACHINE_LIMIT));
        let entries = self.entries.order.list_chosen_entries().filter(|entry| {
            self.list_machines(PeerIndex(entry.peer))
                .all(|own| self.table.get_machine(own).greeting.is_none())
        });
        let mut endpoints = Vec::from_iter(machines.chain(entries.take(other_count)));
        if self.reaches_only_websockets() {
            endpoints.retain(|endpoint| !self.entries.order.is_listed_entry(*endpoint));
            let is_partitioned = !endpoints.is_empty();
            // Unless an earlier call has met the firewall too, an outage may have ended just before the WebSocket's connect.
            endpoints.retain(|_| self.options.websocket_use == WebSocketUse::Fallback);
            endpoints.extend(
                self.entries
                    .list_unheard_websockets(&self.table)
                    .take(other_count * usize::from(is_partitioned)),
            );
        }
        for endpoint in endpoints {
            self.verifier.await_advisory_claim(endpoint, is_loaded);
            if self.table.get_machine(endpoint).greeting.is_none() {
                self.down_machines.insert(endpoint);
            }
        }
    }

    /// Passes the tips of the hello replies to the verifier. An entry of an earlier call's ticket has answered without one.
    pub(super) fn record_answering_machines(&mut self) {
        for (endpoint, machine) in self.table.machines() {
            if machine.stated_tip.is_some() || (machine.greeting.is_some() && machine.answered_at.is_some()) {
                self.verifier.record_answering_machine(*endpoint, machine.stated_tip);
            }
        }
    }

    /// Returns whether the sync has a listed entry that is at most k blocks behind the monitors. Such entries can be idle while
    /// their wallets together overload a peer.
    pub(super) fn has_current_listed_entry(&self) -> bool {
        let Some(header) = self.evidence().find_attested_header() else { return false };
        let least_work = header.work.saturating_sub(self.evidence().compute_suffix_work(header));
        self.list_entries().any(|entry| {
            self.entries.order.is_listed_entry(entry)
                && self.table.get_machine(entry).stated_tip.is_some_and(|tip| tip.work >= least_work)
        })
    }

    /// Returns whether the *down* machine `endpoint` has given its tip to an earlier sync of the call, so it is not dead.
    fn has_inherited_tip(&self, endpoint: Endpoint) -> bool {
        self.down_machines.contains(&endpoint) && self.evidence().has_stated_tip(endpoint)
    }

    /// Returns whether the request for the claim of `endpoint` is repeated under load too: its hello reply reports no load, or it is
    /// *down* and a listed entry would have relayed its claim.
    fn accepts_repeats(&self, endpoint: Endpoint) -> bool {
        let machine = self.table.get_machine(endpoint);
        match machine.greeting {
            Some(_) => !machine.is_busy,
            None => self.down_machines.contains(&endpoint) && self.has_current_listed_entry(),
        }
    }

    /// Returns whether the entry `endpoint` has stated no tip, or one that its queue may have outdated. A relay request then fetches its claim.
    fn lacks_current_tip(&self, endpoint: Endpoint) -> bool {
        let machine = self.table.get_machine(endpoint);
        machine.greeting.is_some() && (machine.stated_tip.is_none() || machine.wait_count > 0)
    }

    /// Returns the nodes of those entries for which `relay` can answer.
    pub(super) fn list_relayed_entries(&self, relay: Endpoint) -> impl Iterator<Item = PeerIndex> {
        let machines = self.table.machines().keys().copied().filter(move |endpoint| {
            self.lacks_current_tip(*endpoint)
                && self.evidence().lacks_advisory_claim(*endpoint)
                && self.evidence().find_relayed_machine(relay, PeerIndex(endpoint.peer)) == Some(*endpoint)
        });
        machines.map(|endpoint| PeerIndex(endpoint.peer))
    }

    pub(super) fn list_advisory_requests(
        &self,
    ) -> impl Iterator<Item = (RequestId, Endpoint, Option<TipIndex>)> {
        self.list_requests().filter_map(|(id, entry, purpose)| match purpose {
            Purpose::Advisory { tip, .. } => Some((id, entry.endpoint, tip)),
            _ => None,
        })
    }

    /// Returns whether an unmarked machine without a disputed tip reports a load, so that the tickets of others may be honest.
    fn has_load_witness(&self, plan: &Plan) -> bool {
        let is_witness = |endpoint: &Endpoint| {
            !self.is_marked(*endpoint)
                && plan.advisory.gaps.iter().all(|(other, _)| other.peer != endpoint.peer)
        };
        self.may_be_loaded()
            && self.table.machines().iter().any(|(endpoint, machine)| machine.is_busy && is_witness(endpoint))
    }

    /// Returns whether an overload could explain that `endpoint` is slow. The few nodes on the heavier side of a partition get the
    /// audits of all clients, so they can be the slowest before they say that they are busy. Without attestations, no mark speaks against it.
    fn may_be_swamped(&self, endpoint: Endpoint) -> bool {
        // Most monitors have found a faulty peer stalling while no other was overloaded, so only its own report counts.
        let is_faulty = self.evidence().is_faulty(PeerIndex(endpoint.peer));
        let mut machines = (self.table.machines().iter())
            .filter(|(other, _)| other.peer == endpoint.peer || !(is_faulty || self.is_marked(**other)));
        machines.any(|(_, machine)| machine.is_busy || machine.wait_count > 0)
            || (self.evidence().has_monitors() && !self.evidence().is_attested())
    }

    /// Returns the driver's time until which the sync waits for the ticket of an undrawn machine with a heavier tip.
    pub(super) fn find_advisory_ticket(&self, plan: &Plan) -> Option<Duration> {
        let gaps = plan.advisory.gaps.iter().filter(|(_, gap)| matches!(gap, AdvisoryGap::Heavier(_)));
        let due_times =
            gaps.map(|(endpoint, _)| self.table.get_machine(*endpoint).get_due_time(self.clock().elapsed()));
        due_times.min()?.filter(|_| self.has_load_witness(plan))
    }
}

impl AdvisoryRequests {
    /// Opens, sends and cancels the requests that `plan` needs.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, scheduler: &mut Scheduler, plan: &Plan) {
        let gaps = &plan.advisory.gaps;
        let claim_gaps =
            gaps.iter().filter(|(_, gap)| *gap == AdvisoryGap::Claim).map(|(endpoint, _)| *endpoint);
        let mut unheard = BTreeSet::from_iter(state.evidence().list_unheard_machines().chain(claim_gaps));
        let held_peers = state.hold_down_peers(scheduler);
        unheard.retain(|endpoint| !held_peers.contains(&PeerIndex(endpoint.peer)));
        // The relay request for the quorum brings those claims too.
        unheard.retain(|endpoint| !state.lacks_current_tip(*endpoint) || state.has_quorum());
        let timeout = state.verifier.get_advisory_timeout();
        // An outage that has delayed the quorum may have hidden these answers too, so they get a new request.
        let is_first_quorum = state.has_quorum() && !std::mem::replace(&mut self.has_had_quorum, true);
        let has_ended_outage = self.link_check.has_ended_outage(state);
        state.cancel_requests(|state, id, purpose| {
            let Purpose::Advisory { tip, .. } = purpose else {
                return false;
            };
            let is_outdated = has_ended_outage
                || (is_first_quorum && state.table.entries()[&id].pending_since + timeout <= state.now());
            is_outdated
                || !state.verifier.is_advisory_request(id)
                || tip.is_some_and(|tip| is_redundant(state, id, tip))
        });
        for endpoint in unheard {
            if state.list_advisory_requests().all(|(_, other, _)| other != endpoint) {
                state.open_advisory_claim_request(endpoint);
            }
        }
        self.round_times
            .retain(|tip, _| state.list_advisory_requests().any(|(.., other)| other == Some(*tip)));
        for &(endpoint, gap) in gaps {
            if let AdvisoryGap::Heavier(tip) | AdvisoryGap::Lighter(tip) = gap {
                self.open_round(state, scheduler, plan, endpoint, tip);
            }
        }
        let marked_rounds = state
            .list_advisory_requests()
            .filter(|(_, endpoint, tip)| tip.is_some() && state.is_marked(*endpoint));
        let marked_count = marked_rounds.count() as u32;
        for (id, endpoint, tip) in Vec::from_iter(state.list_advisory_requests()) {
            if state.table.get_machine(endpoint).answered_at.is_some() {
                state.verifier.record_direct_advisory_answer(endpoint);
            }
            let extension = compute_extension(state, plan, id);
            state.verifier.extend_advisory_deadline(endpoint, extension);
            let is_down = tip.is_none()
                && state.down_machines.contains(&endpoint)
                && !state.has_inherited_tip(endpoint);
            // A full attempt would move the next round to a connection, on which the client cannot repeat it.
            let has_datagram_answer = state.table.get_machine(endpoint).has_datagram_answer
                && !state.table.entries()[&id].has_datagram_failure;
            let priority = match state.may_be_loaded() || has_datagram_answer {
                _ if is_down => Priority::Once,
                true => Priority::Normal,
                false => Priority::Timed,
            };
            scheduler.serve_requests(state, Need::new(&[id], priority));
            add_connection(state, scheduler, id, tip.is_some());
            let flight_limit = match state.is_marked(endpoint) {
                _ if is_down && state.may_be_loaded() => LOADED_FLIGHT_LIMIT,
                _ if is_down => SILENT_FLIGHT_LIMIT,
                true => (FLIGHT_LIMIT / marked_count.max(1)).max(MARKED_FLIGHT_LIMIT),
                false => FLIGHT_LIMIT,
            };
            // A marked machine gets no time for losses. Unless others can stand in, its round is repeated before an answer can arrive.
            let is_urgent = state.is_marked(endpoint) && tip.is_some() && marked_count <= 2;
            let entry = &state.table.entries()[&id];
            let delay = if entry.flight_count <= 1 && !is_urgent { REPEAT_DELAY } else { REPEAT_INTERVAL };
            let repeat_time = match entry.progress_at {
                None => Some(entry.flight_at + delay),
                Some(time) => entry.has_last_chunks().then_some(time + REPEAT_INTERVAL),
            };
            if (u32::from(!has_datagram_answer)..flight_limit).contains(&entry.flight_count)
                && entry.is_sent()
                && !entry.has_datagram_failure
                && entry.uses_datagrams
                && (!state.may_be_loaded() || (tip.is_none() && state.accepts_repeats(endpoint)))
                && repeat_time.is_some_and(|time| scheduler.is_due(state.verifier.timeouts(), time))
            {
                state.table.send(&mut state.verifier, id, Carrier::Datagram);
                scheduler.wake_at(state.now() + REPEAT_INTERVAL);
            }
        }
        let start_time =
            state.list_advisory_requests().map(|(id, ..)| state.table.entries()[&id].pending_since).max();
        // A hello takes a position in the queue of a busy machine.
        let check_time = start_time.filter(|_| !state.may_be_loaded()).map(|time| time + REPEAT_DELAY);
        let is_pending = self.link_check.send_hellos(state, scheduler, check_time);
        state.verifier.pause_advisory_deadlines(is_pending || !self.has_had_quorum);
    }

    /// Each answer costs headers. So a round goes to one claimant of `tip`, and to the others only if it is small or late.
    fn open_round(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        plan: &Plan,
        endpoint: Endpoint,
        tip: TipIndex,
    ) {
        let Some(query) = plan.advisory.queries.get(&tip) else { return };
        let is_small = query.extent.is_none()
            && state.evidence().get_tip(tip).unanswered_points().len() + query.round.heights.len()
                <= SMALL_ROUND_BLOCK_COUNT;
        let hedge_time =
            self.round_times.get(&tip).map(|time| *time + state.verifier.get_advisory_timeout() / 2);
        if state.list_advisory_requests().any(|(_, other, _)| other == endpoint)
            || hedge_time.is_some_and(|time| !is_small && !scheduler.is_due(state.verifier.timeouts(), time))
        {
            return;
        }
        let select_range =
            |extent| select_proof_range(state.evidence(), tip, extent, count_downloads(state, endpoint, tip));
        let (proof, update) = query.extent.map(select_range).unzip();
        let round = Round { proof, ..query.round.clone() };
        if state.open_advisory_round(endpoint, tip, &round, query.extent, update.flatten()).is_some() {
            self.round_times.entry(tip).or_insert(state.now());
        }
    }
}

/// Sends `id` over Noise too, if the client's link may drop its datagrams: another request has needed a connection or a WebSocket, or `id` `is_round`
/// and has made no progress. An answer to the link check's small hello does not show that large ones pass.
fn add_connection(state: &mut SyncState, scheduler: &mut Scheduler, id: RequestId, is_round: bool) {
    let (entry, timeouts) = (&state.table.entries()[&id], state.verifier.timeouts());
    let Some(time) = entry.progress_at.max(entry.resent_at).filter(|_| entry.is_sent()) else { return };
    let delay = if state.may_be_loaded() { BUSY_DELAY } else { REPEAT_DELAY };
    if entry.first_attempt_at.is_none()
        && state.table.get_due_time(timeouts, id).is_none()
        && (state.table.has_fallback_answer()
            || state.reaches_only_websockets()
            || (is_round && scheduler.is_due(timeouts, time + delay)))
    {
        state.table.send(&mut state.verifier, id, Carrier::Stream);
    }
}

/// Returns the time that the machine of the request `id` gets beyond the verifier's deadline.
fn compute_extension(state: &SyncState, plan: &Plan, id: RequestId) -> Duration {
    let (entry, policy) = (&state.table.entries()[&id], state.evidence().policy());
    let (endpoint, machine) = (entry.endpoint, state.table.get_machine(entry.endpoint));
    // The rest of a partial answer takes another round trip, and so does the first answer after a connect.
    let is_connected = entry.get_stream_activity().is_some_and(|(_, is_connected)| is_connected);
    let has_local_delay = state.get_machine(endpoint).has_local_delay && machine.answered_at.is_none();
    let gap = plan.advisory.gaps.iter().find_map(|(other, gap)| (*other == endpoint).then_some(*gap));
    // A round about a heavier tip already has the time for TCP's retransmissions.
    let needs_setup_time = state.table.is_websocket(endpoint)
        && !matches!(gap, Some(AdvisoryGap::Heavier(_)))
        && !is_connected
        && (entry.has_connection() || !state.table.has_idle_connection(endpoint));
    let timeout_count =
        u32::from(entry.progress_at.is_some() || (is_connected && machine.answered_at.is_none()))
            .max(2 * u32::from(has_local_delay))
            + WEBSOCKET_SETUP_TIMEOUT_COUNT * u32::from(needs_setup_time);
    let half_timeout_count = (2 * timeout_count).max(u32::from(is_connected && machine.has_datagram_answer));
    let has_queued = state.table.machines().values().any(|other| other.wait_count > 0);
    let is_claim = matches!(state.get_request(id), Some((_, Purpose::Advisory { tip: None, .. })));
    state.verifier.get_advisory_timeout() / 2 * half_timeout_count
        + state.table.get_spread_allowance() * u32::from(machine.answered_at.is_some())
        + match gap {
            // Under load, the other side of a partition cannot be told from a staller, and a refusal is the safe result.
            Some(AdvisoryGap::Heavier(_)) if machine.wait_count > 0 && state.has_load_witness(plan) => {
                state.options.deadline
            }
            Some(AdvisoryGap::Heavier(tip))
                if plan.advisory.costly_tips.contains(&tip) || state.may_be_swamped(endpoint) =>
            {
                policy.request_timeout
            }
            // It has answered the call before a restart, whose lookup is pending. A resolver repeats a lost query after 5 s.
            Some(AdvisoryGap::Claim) if has_local_delay && state.evidence().has_stated_tip(endpoint) => {
                policy.request_timeout
            }
            Some(AdvisoryGap::Heavier(_)) => compute_loss_allowance(state, id),
            // A restart may have interrupted its audit, whose round had this time.
            Some(AdvisoryGap::Claim)
                if state.has_inherited_tip(endpoint) && state.may_be_swamped(endpoint) =>
            {
                policy.request_timeout
            }
            // A machine that is too busy to answer cannot say so. Once the sync has waited in a queue, it gets the window of a drawn peer.
            _ if is_claim && (machine.is_busy || (state.may_be_loaded() && has_queued)) => {
                policy.claim_timeout
            }
            _ if is_claim && state.may_be_loaded() => BUSY_DELAY,
            _ => Duration::ZERO,
        }
}

/// Returns the time in which the lost packets of `id`, a round about a heavier tip, can be repeated.
fn compute_loss_allowance(state: &SyncState, id: RequestId) -> Duration {
    let entry = &state.table.entries()[&id];
    let is_marked = state.is_marked(entry.endpoint);
    match state.has_datagram_answer() {
        _ if is_marked && state.get_machine(entry.endpoint).answered_rounds.is_empty() => Duration::ZERO,
        true if entry.has_datagram_failure || (is_marked && entry.progress_at.is_none()) => Duration::ZERO,
        true => state.verifier.get_advisory_timeout(),
        // The client cannot repeat a lost TCP segment, and the kernel's retransmissions are slow.
        false if is_marked => MARKED_RETRANSMISSION_DURATION,
        false => RETRANSMISSION_DURATION,
    }
}
