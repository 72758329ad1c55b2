//! The choice of the machines that get the plan's queries. One round has all that is needed about one tip.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use superblock_verifier::{
    ClaimKind, ClaimRecord, Endpoint, Evidence, ProofRange, RequestId, Round, TipIndex,
};
use superblock_wire::{Request, message::SEGMENT_HEADER_LIMIT};

use super::{
    holds::compute_retry_delay,
    prefetch::find_prefetching_tip,
    state::{Purpose, SyncState},
    updates::{build_update_part, get_header_limit},
};
use crate::{
    requests::Part,
    scheduler::{Need, Priority, Scheduler},
    sync::{
        openings::{find_challenge, select_first_points},
        plan::{Plan, ProofExtent, Query, has_large_audit, has_passed_screen, may_extend},
    },
};

/// The headers that a claimant is asked for first, once another claimant of its tip has given a wrong reply.
const TRIAL_HEADER_COUNT: u16 = 4;
/// The limit of a second request for a proof, when the first ended too early for a merge.
const MERGE_RETRY_HEADER_COUNT: u16 = SEGMENT_HEADER_LIMIT as u16;
/// A machine with this many open rounds gets none for a late claim, which bounds the claims that it can add.
const OPEN_ROUND_LIMIT: usize = 3;
/// Beyond this many open rounds about one tip, a machine's first gets only a trial of the proof.
const FULL_ROUND_LIMIT: usize = 7;
/// A node drops a datagram that has waited for this long.
const NODE_QUEUE_TIMEOUT: Duration = Duration::from_millis(250);
/// An entry that lacks a tip gets this long for the new block, before it is asked once more.
const BLOCK_RELAY_DURATION: Duration = Duration::from_secs(1);

pub(super) fn open_rounds(state: &mut SyncState, plan: &Plan) {
    state.cancel_requests(|state, id, purpose| {
        let Purpose::Round { tip, extent } = purpose else { return false };
        // A proof that the plan no longer asks for, as before a screen, costs too many headers.
        let is_duplicate = extent >= Some(ProofExtent::Prefetch) && has_duplicate_proof(state, id, tip);
        let is_withdrawn = extent >= Some(ProofExtent::Prefetch)
            && plan.queries.get(&tip).is_some_and(|query| query.extent < Some(ProofExtent::Prefetch))
            && state.evidence().get_tip(tip).proof().is_none()
            && (extent == Some(ProofExtent::Prefetch) || !has_passed_screen(state.evidence().get_tip(tip)));
        // A sync that waits for its ticket sends nothing to the machines that have lured it.
        let is_abandoned = state.is_queued()
            && state.entries.is_rejected(state.table.entries()[&id].endpoint)
            && !state.is_disputed(tip);
        is_withdrawn || is_duplicate || is_abandoned || is_redundant(state, id, tip)
    });
    let mut queries: Vec<_> = plan.queries.iter().collect();
    queries.sort_by_key(|(tip, _)| {
        (state.get_service(**tip), Reverse(state.evidence().get_tip(**tip).block().work))
    });
    queries.into_iter().for_each(|(tip, query)| open_tip_rounds(state, plan, *tip, query));
}

/// Passes the rounds that `plan` needs to `scheduler`. Returns whether one lacks a machine until the sync has an entry.
pub(super) fn send_rounds(state: &mut SyncState, scheduler: &mut Scheduler, plan: &Plan) -> bool {
    let mut needs_entry = false;
    for (&tip, query) in &plan.queries {
        let rounds = state.list_requests().filter(|(_, entry, purpose)| {
            let is_idle = entry.is_sent() && !entry.has_connection();
            is_round_for(*purpose, tip) && !(is_idle && is_suspended_source(state, entry.endpoint, tip))
        });
        // The stalls of a majority would change nothing, and full attempts would add to an overload.
        let (timed_ids, other_ids): (Vec<_>, Vec<_>) = rounds.map(|(id, ..)| id).partition(|id| {
            let entry = &state.table.entries()[id];
            state.table.prefers_stream(entry)
                || state.is_flooded()
                || (is_claimant(state, entry.endpoint, tip)
                    && state.has_quorum()
                    && state.is_minority_tip(tip))
        });
        for id in &timed_ids {
            let is_slow = state.get_machine(state.table.entries()[id].endpoint).is_slow;
            scheduler.serve_requests(
                state,
                Need::new(&[*id], if is_slow { Priority::Overdue } else { Priority::Timed }),
            );
        }
        // Busy machines can use up the tokens, so one that has said that it is idle is asked without.
        let has_busy_machine = state.list_busy_machines().next().is_some();
        for id in other_ids.iter().filter(|_| has_busy_machine) {
            let entry = &state.table.entries()[id];
            let machine = state.table.get_machine(entry.endpoint);
            if !entry.is_sent() && !machine.is_busy && machine.answered_at.is_some() {
                scheduler.serve_requests(state, Need::new(&[*id], Priority::Once));
            }
        }
        scheduler.serve_requests(state, Need::new(&other_ids, Priority::Normal));
        for id in other_ids.iter().filter(|id| state.is_in_flight(**id)) {
            scheduler.wake_at(state.find_loss_time(*id));
        }
        scheduler.is_due(state.verifier.timeouts(), find_hedge_time(state, tip));
        let has_questions = query.extent.is_some()
            || query.round.needs_ancestry
            || !query.round.heights.is_empty()
            || !query.round.prefix_sizes.is_empty()
            || !state.evidence().get_tip(tip).unanswered_points().is_empty();
        needs_entry |= has_questions
            && state.is_queued()
            && !state.is_disputed(tip)
            && !timed_ids.iter().chain(&other_ids).any(|id| state.is_in_flight(*id));
        let is_held = has_questions && state.is_awaited_block(tip);
        if is_held {
            state.record_hold(scheduler);
        }
        for entry in state.machines.keys().filter(|_| is_held || state.reaches_only_websockets()) {
            scheduler.is_due(state.verifier.timeouts(), find_retry_time(state, *entry, tip));
        }
    }
    needs_entry
}

/// Returns whether `endpoint` is probably behind a firewall. Its connects can hang, so no other round waits for its rounds.
fn is_firewalled(state: &SyncState, endpoint: Endpoint) -> bool {
    !state.table.is_websocket(endpoint) && state.reaches_only_websockets()
}

/// Returns whether the rounds about `tip` to `endpoint` are not repeated. On a loaded network, the tokens are kept from the
/// machines that are idle and yet have missed a round, for as long as the sync has another source.
fn is_suspended_source(state: &SyncState, endpoint: Endpoint, tip: TipIndex) -> bool {
    state.is_loaded()
        && state.entries.is_rejected(endpoint)
        && !state.table.get_machine(endpoint).is_busy
        && !state.is_disputed(tip)
        && (state.has_ticket()
            || state.list_entries().next().is_some()
            || state.list_requests().any(|(_, entry, purpose)| {
                is_round_for(purpose, tip) && state.table.get_machine(entry.endpoint).is_busy
            }))
}

fn is_claimant(state: &SyncState, endpoint: Endpoint, tip: TipIndex) -> bool {
    state.evidence().list_claims(tip).any(|claim| claim.peer.0 == endpoint.peer)
}

/// Returns the time from which `entry` is asked again about `tip`, if it has lacked that.
fn find_retry_time(state: &SyncState, entry: Endpoint, tip: TipIndex) -> Duration {
    let failures = state.get_machine(entry).unserved_tips.iter().filter(|(other, _)| *other == tip);
    let Some((_, time)) = failures.clone().next_back() else { return Duration::ZERO };
    *time
        + if state.is_awaited_block(tip) {
            compute_retry_delay(failures.count() as u32)
        } else {
            BLOCK_RELAY_DURATION
        }
}

/// Returns whether `entry`, which has not claimed `tip`, is worth a round about it.
fn may_serve_tip(state: &SyncState, entry: Endpoint, tip: TipIndex) -> bool {
    let has_round = state
        .list_requests()
        .any(|(_, other, purpose)| other.endpoint == entry && is_round_for(purpose, tip));
    state.table.get_machine(entry).greeting.is_some_and(|greeting| !greeting.is_catching_up)
        && !has_round
        && !is_claimant(state, entry, tip)
        && !state.is_refuted(entry)
        && find_retry_time(state, entry, tip) <= state.now()
        && (!state.is_disputed(tip)
            || state.reaches_only_websockets()
            || state.is_awaited_block(tip)
            || (state.table.get_machine(entry).is_busy && state.has_stated_tip(entry, tip))
            || list_served_tips(state, entry).any(|other| other == tip))
}

fn list_served_tips(state: &SyncState, endpoint: Endpoint) -> impl Iterator<Item = TipIndex> {
    state.get_machine(endpoint).answered_rounds.iter().map(|(tip, _)| *tip)
}

/// Ends the rounds that an entry cannot serve. Nothing could come of their timeouts.
pub(super) fn cancel_failed_entry_rounds(state: &mut SyncState) {
    let failed = state.list_requests().filter_map(|(id, entry, purpose)| match purpose {
        Purpose::Round { tip, .. }
            if entry.has_failed()
                && state.table.get_machine(entry.endpoint).greeting.is_some()
                && !is_claimant(state, entry.endpoint, tip) =>
        {
            Some((id, entry.endpoint, tip))
        }
        _ => None,
    });
    for (id, endpoint, tip) in failed.collect::<Vec<_>>() {
        state.cancel_requests(|_, other, _| other == id);
        state.first_download.take_if(|first_id| *first_id == id);
        let is_awaited = state.is_awaited_block(tip);
        let (now, unserved_tips) =
            (state.now(), &mut state.machines.entry(endpoint).or_default().unserved_tips);
        if !is_awaited && unserved_tips.iter().any(|(other, _)| *other == tip) {
            state.entries.reject_entry(endpoint);
        }
        unserved_tips.push((tip, now));
    }
}

/// Returns whether the download `id` still asks for headers that have arrived meanwhile, for its tip or a related one.
fn has_duplicate_proof(state: &SyncState, id: RequestId, index: TipIndex) -> bool {
    let (evidence, tip) = (state.evidence(), state.evidence().get_tip(index));
    state.verifier.list_questions(id).enumerate().any(|(position, request)| match *request {
        Request::Proof { .. } if tip.proof().is_some() => position > 0,
        Request::Proof { after_height, .. } => {
            tip.walk().headers().len() as u64 <= evidence.consensus().suffix_length() + 1
                // A new round would restart its timer, and over Noise the first segment makes it redundant.
                && state.table.entries()[&id].first_attempt_at.is_none()
                && count_downloads(state, state.table.entries()[&id].endpoint, index) == 0
                && after_height.saturating_add(2 * evidence.consensus().suffix_length())
                    < select_proof_range(evidence, index, ProofExtent::Whole, 0).0.after_height
        }
        _ => false,
    })
}

pub(super) fn count_downloads(state: &SyncState, endpoint: Endpoint, tip: TipIndex) -> usize {
    let rounds = state.get_machine(endpoint).answered_rounds.iter();
    rounds.filter(|(other, extent)| *other == tip && *extent >= Some(ProofExtent::Prefetch)).count()
}

/// Returns whether `tip` has unanswered samples, and one round to another peer than `peer` has them all.
fn has_full_round(state: &SyncState, tip: TipIndex, peer: usize) -> bool {
    let points = state.evidence().get_tip(tip).unanswered_points();
    let has_point = |id, point| {
        let mut questions = state.verifier.list_questions(id);
        questions.any(
            |request| matches!(request, Request::Opening(opening) if opening.work_points.contains(point)),
        )
    };
    let mut rounds = state
        .list_requests()
        .filter(|(_, entry, purpose)| is_round_for(*purpose, tip) && entry.endpoint.peer != peer);
    !points.is_empty() && rounds.any(|(id, ..)| points.iter().all(|point| has_point(id, point)))
}

/// Returns whether others have answered the round `id`, or have overtaken it in the proof.
pub(super) fn is_redundant(state: &SyncState, id: RequestId, index: TipIndex) -> bool {
    let (evidence, tip) = (state.evidence(), state.evidence().get_tip(index));
    let mut questions = state.verifier.list_questions(id).peekable();
    if matches!(questions.peek(), Some(Request::Proof { .. })) {
        // The supplier of a merged update is about to send the ancestry, which another round would repeat.
        let is_update = matches!(questions.next(), Some(Request::Proof { after_height: 1.., .. }));
        let is_ancestry_pending = is_update && questions.next().is_some() && evidence.lacks_ancestry(index);
        return match tip.proof() {
            Some(_) => !is_ancestry_pending,
            None => state.verifier.get_proof_position(id) < Some(tip.walk().headers().len()),
        };
    }
    questions.all(|request| match request {
        Request::Opening(request) => tip.has_answered(request),
        Request::Ancestry { .. } => !evidence.lacks_ancestry(index),
        _ => tip.proof().is_some(),
    })
}

fn has_timely_request(
    state: &SyncState,
    plan: &Plan,
    is_selected: impl Fn(Endpoint, Purpose) -> bool,
) -> bool {
    let mut requests = state.list_requests().filter(|(_, entry, purpose)| {
        is_selected(entry.endpoint, *purpose) && !is_firewalled(state, entry.endpoint)
    });
    requests.any(|(id, entry, purpose)| {
        // A busy machine's lost round is first repeated, because another one would have to admit the sync.
        let is_lost = entry.flight_count > 0
            && entry.uses_datagrams
            && entry.progress_at.is_none()
            && !entry.has_connection()
            && !state.table.get_machine(entry.endpoint).is_busy
            && !state.is_in_flight(id);
        let is_deferred = !entry.is_sent() && state.find_loss_time(id) <= state.now();
        // Nothing carries such a round any further, so it would never be overdue.
        let is_abandoned = entry.has_datagram_failure
            && entry.first_attempt_at.is_none()
            && matches!(purpose, Purpose::Round { tip, .. }
                if !plan.queries.contains_key(&tip) || is_suspended_source(state, entry.endpoint, tip));
        !is_lost && !is_deferred && !is_abandoned && !state.is_overdue(entry, purpose)
    })
}

fn is_round_for(purpose: Purpose, tip: TipIndex) -> bool {
    matches!(purpose, Purpose::Round { tip: other, .. } if other == tip)
}

fn count_refuted_claimants(evidence: &Evidence, tip: TipIndex) -> usize {
    evidence.claims().iter().filter(|claim| claim.tip == tip).count() - evidence.list_claims(tip).count()
}

/// Returns the time until which the rounds about the majority's `tip` may still be answered. A busy node's share of that doubles with
/// each round. An audit is too costly to repeat without one.
fn find_hedge_time(state: &SyncState, tip: TipIndex) -> Duration {
    let rounds = state.list_requests().filter(|(_, entry, purpose)| {
        is_round_for(*purpose, tip)
            && entry.is_sent()
            && !entry.has_datagram_failure
            && !entry.has_failed()
            && !is_firewalled(state, entry.endpoint)
    });
    let (count, is_audit) =
        (rounds.clone().count(), !state.evidence().get_tip(tip).unanswered_points().is_empty());
    let Some((id, entry, _)) = rounds.clone().last() else { return Duration::ZERO };
    let is_busy = state.table.get_machine(entry.endpoint).is_busy;
    let factor = match state.suspects_impostors(count) {
        true if rounds.clone().all(|(_, entry, _)| !entry.has_partial_body()) => return Duration::ZERO,
        true => 0,
        false => (1 << ((count + usize::from(is_audit)).min(5) + 2 * usize::from(is_busy))) / 4,
    };
    let queue_delay = if entry.progress_at.is_none() { NODE_QUEUE_TIMEOUT * factor } else { Duration::ZERO };
    let start_time = entry.resent_at.filter(|_| entry.flight_count > 1 && !entry.has_partial_body());
    start_time
        .map_or(state.find_loss_time(id), |time| time + state.table.get_retransmission_timeout())
        .saturating_add(queue_delay)
}

/// Returns the machines to ask about `tip` now: none while one is on time, one at first, and for each that has
/// been slow or wrong two, or six if the round is small.
fn select_machines(state: &SyncState, plan: &Plan, tip: TipIndex, is_download: bool) -> Vec<Endpoint> {
    // The majority may be overloaded, and its stalls would change nothing.
    let may_be_busy = state.starts_with_hello() && !state.is_minority_tip(tip);
    let open_count = state.list_rounds().filter(|round| round.tip == tip).count();
    let is_hedge = open_count > 0;
    if has_timely_request(state, plan, |_, purpose| is_round_for(purpose, tip))
        || (may_be_busy && state.now() < find_hedge_time(state, tip))
    {
        return Vec::new();
    }
    let mut machines: Vec<(&ClaimRecord, Endpoint)> = (state.evidence().list_claims(tip))
        .flat_map(|claim| state.list_machines(claim.peer).map(move |endpoint| (claim, endpoint)))
        .collect();
    let failed_count = count_refuted_claimants(state.evidence(), tip)
        + machines.iter().filter(|(_, endpoint)| state.get_machine(*endpoint).is_slow).count();
    if has_large_audit(state.evidence().get_tip(tip)) {
        let (evidence, get_height) = (state.evidence(), |tip| state.evidence().get_tip(tip).block().height);
        let mut peers = BTreeSet::from_iter(machines.iter().map(|(claim, _)| claim.peer));
        let claims = evidence.list_valid_claims().filter(|claim| {
            get_height(claim.tip) > get_height(tip)
                && evidence.is_on_chain(claim.tip, tip)
                && peers.insert(claim.peer)
        });
        machines.extend(
            claims.flat_map(|claim| state.list_machines(claim.peer).map(move |endpoint| (claim, endpoint))),
        );
    }
    let open_rounds = Vec::from_iter(state.list_requests().filter(|(_, entry, purpose)| {
        matches!(purpose, Purpose::Round { .. })
            && machines.iter().any(|(_, endpoint)| *endpoint == entry.endpoint)
    }));
    machines.retain(|(claim, endpoint)| {
        let mut rounds = open_rounds.iter().copied().filter(|(_, entry, _)| entry.endpoint == *endpoint);
        // Without a further round, the claims of a peer that has only lost earlier tips would never stall.
        let is_counted = |(id, ..): &(RequestId, _, _)| {
            state.evidence().has_failed_claimant(claim) || !state.verifier.timeouts().has_expired(*id)
        };
        (!claim.is_late || rounds.clone().filter(is_counted).count() < OPEN_ROUND_LIMIT)
            && !rounds.any(|(.., purpose)| is_round_for(purpose, tip))
    });
    let entries = state.list_entries().filter(|entry| {
        machines.iter().all(|(_, endpoint)| endpoint != entry) && may_serve_tip(state, *entry, tip)
    });
    let entries = Vec::from_iter(entries.map(|entry| (None, entry)));
    let mut machines =
        Vec::from_iter(machines.into_iter().map(|(claim, endpoint)| (Some(claim), endpoint)).chain(entries));
    // Each machine of a loaded network would only add a ticket.
    let has_ready_entry = || {
        state
            .list_entries()
            .any(|entry| state.table.get_machine(entry).greeting.is_some_and(|own| !own.is_catching_up))
    };
    if state.has_ticket()
        && !state.is_disputed(tip)
        && (state.is_queued() || (state.is_loaded() && has_ready_entry()))
    {
        machines.retain(|(_, endpoint)| state.has_room(*endpoint));
    }
    if state.is_awaited_block(tip) {
        machines.retain(|(_, endpoint)| state.list_entries().any(|entry| entry == *endpoint));
    }
    machines.sort_by_key(|(claim, endpoint)| {
        let (machine, evidence) = (state.get_machine(*endpoint), state.evidence());
        let is_heavier_fork = |other| {
            evidence.get_tip(other).block().work > evidence.get_tip(tip).block().work
                && !evidence.is_recent_ancestor(tip, other)
        };
        (
            is_firewalled(state, *endpoint),
            // An entry that has served a heavier fork has left the chain of `tip`.
            claim.is_none() && list_served_tips(state, *endpoint).any(is_heavier_fork),
            !(state.table.has_idle_connection(*endpoint) && state.has_datagram_answer()),
            machine.is_slow,
            !state.has_room(*endpoint),
            !state.is_source(*endpoint),
            !state.has_data_request(*endpoint),
            !state.table.has_idle_connection(*endpoint),
            machine.answered_rounds.is_empty(),
            claim.is_none_or(|claim| Some(endpoint.replica) != claim.replica),
            claim.is_none(),
            // Hostile peers can always claim first, so later choices follow the random draw.
            is_hedge.then_some(endpoint.peer),
        )
    });
    let is_prompt_round =
        |endpoint, purpose| matches!(purpose, Purpose::Round { .. }) && !state.get_machine(endpoint).is_slow;
    let machine_count = match machines.first().map(|(_, endpoint)| state.get_machine(*endpoint)) {
        // A challenge is small, and its failure refutes a claimant.
        _ if find_challenge(state.evidence(), tip).is_some() => usize::MAX,
        // No entry is left, and a rival tip is examined only once every claimant of `tip` has been slow.
        Some(_) if is_firewalled(state, machines[0].1) => usize::MAX,
        Some(best) if !best.is_slow && !best.answered_rounds.is_empty() => 1,
        // Each round has its own timeout, so a slow machine waits for what prompt ones will add to it.
        Some(best) if best.is_slow && has_timely_request(state, plan, is_prompt_round) => 0,
        _ if may_be_busy && is_hedge && state.suspects_impostors(open_count) => 2,
        _ if may_be_busy => (2 * count_refuted_claimants(state.evidence(), tip)).max(1),
        _ => (failed_count * if is_download { 2 } else { 6 }).max(1),
    };
    machines.into_iter().map(|(_, endpoint)| endpoint).take(machine_count).collect()
}

fn open_tip_rounds(state: &mut SyncState, plan: &Plan, tip: TipIndex, query: &Query) {
    // Proofs share most of their headers, so one is downloaded at a time.
    let is_downloading = find_prefetching_tip(state, plan).is_some()
        || has_timely_request(state, plan, |_, purpose| match purpose {
            Purpose::Round { extent, .. } => extent >= Some(ProofExtent::Prefetch),
            _ => purpose == Purpose::Claim(ClaimKind::FirstWithUpdate),
        });
    let extent = query.extent.filter(|extent| !is_downloading || *extent <= ProofExtent::Suffix);
    if let Some(challenge) = find_challenge(state.evidence(), tip) {
        for endpoint in select_machines(state, plan, tip, false) {
            state.open_round(endpoint, tip, &challenge, None, None);
        }
        return;
    }
    let has_wrong_reply = count_refuted_claimants(state.evidence(), tip) > 0;
    for (position, endpoint) in
        select_machines(state, plan, tip, extent >= Some(ProofExtent::Prefetch)).into_iter().enumerate()
    {
        let answered_rounds = &state.get_machine(endpoint).answered_rounds;
        // A few samples refute the further claimants of a forger. One that keeps answering them gets the whole round.
        if state.get_machine(endpoint).is_slow
            && answered_rounds.len() < 2
            && has_full_round(state, tip, endpoint.peer)
        {
            let first_points = select_first_points(state.evidence().get_tip(tip), &query.round, true);
            state.open_round(
                endpoint,
                tip,
                &Round { first_points, is_abridged: true, ..Round::default() },
                None,
                None,
            );
            continue;
        }
        let is_trial = (has_wrong_reply && answered_rounds.is_empty()) || is_firewalled(state, endpoint);
        let is_at_round_limit = answered_rounds.is_empty()
            && state.list_requests().filter(|(.., purpose)| is_round_for(*purpose, tip)).count()
                >= FULL_ROUND_LIMIT;
        let extent = extent.map(|extent| {
            if is_at_round_limit || (is_trial && extent >= ProofExtent::Prefetch) {
                ProofExtent::Trial
            } else {
                extent
            }
        });
        let download_count = count_downloads(state, endpoint, tip);
        let (proof, update) =
            extent.map(|extent| select_proof_range(state.evidence(), tip, extent, download_count)).unzip();
        let is_abridged = (position > 0 && answered_rounds.is_empty()) || is_trial;
        let round = Round {
            first_points: select_first_points(
                state.evidence().get_tip(tip),
                &query.round,
                is_abridged || state.get_machine(endpoint).is_slow,
            ),
            is_abridged,
            proof,
            needs_ancestry: query.round.needs_ancestry && !is_downloading,
            ..query.round.clone()
        };
        let id = state.open_round(endpoint, tip, &round, extent, update.flatten());
        state.first_download = state.first_download.or(id.filter(|_| extent >= Some(ProofExtent::Prefetch)));
    }
}

/// Returns the highest height up to which the known headers probably are those of the proof of `tip`.
fn find_shared_height(evidence: &Evidence, tip: TipIndex) -> u64 {
    let proven_tips = evidence.claims().iter().map(|claim| claim.tip).filter(|other| {
        // The start of a sibling's proof counts too, or each slow sibling would cost a whole update.
        let (own, other) = (evidence.get_tip(tip), evidence.get_tip(*other));
        other.proof().is_some()
            || (own.walk().headers().is_empty()
                && other.walk().headers().len() as u64 > 2 * evidence.consensus().suffix_length())
    });
    let heights = proven_tips.map(|other| {
        let is_near = |leader, rival| {
            may_extend(evidence, leader, rival)
                || evidence.list_claims(rival).any(|claim| evidence.is_near(leader, claim))
        };
        match evidence.list_claims(other).next().is_some()
            && evidence.list_claims(tip).next().is_some()
            && (is_near(tip, other) || is_near(other, tip) || evidence.is_settled(tip, other))
        {
            true => evidence.get_tip(other).block().height,
            false => evidence.locate_fork(tip, other).common_height,
        }
    });
    heights.chain(evidence.get_stored_height()).max().unwrap_or(0).min(evidence.get_tip(tip).block().height)
}

/// A machine is asked first for the headers above the shared height, which a node has cached as an update. If the
/// merge fails, after a deep reorg for example, it is asked for more, and then for all.
pub(super) fn select_proof_range(
    evidence: &Evidence,
    index: TipIndex,
    extent: ProofExtent,
    download_count: usize,
) -> (ProofRange, Option<Part>) {
    let (consensus, tip) = (evidence.consensus(), evidence.get_tip(index));
    let (parameters, headers, shared_height) =
        (consensus.parameters(), tip.walk().headers(), find_shared_height(evidence, index));
    let (after_height, suffix_length) = (consensus.get_stable_height(shared_height), parameters.k as u16 + 1);
    let before_height = headers.last().map_or(u64::MAX, |oldest| oldest.header.height);
    let whole_limit = get_header_limit(evidence, index, extent);
    let (after_height, header_limit) = match (extent, download_count) {
        (ProofExtent::Suffix, _) => (0, suffix_length),
        (ProofExtent::Extension(header_count), _) => (0, header_count),
        (ProofExtent::Trial, _) => (0, TRIAL_HEADER_COUNT),
        (_, 0) if (1..before_height.saturating_sub(1)).contains(&after_height) => (after_height, whole_limit),
        (_, 0 | 1) if after_height > 0 => (0, MERGE_RETRY_HEADER_COUNT),
        _ => (0, whole_limit),
    };
    let is_update =
        extent >= ProofExtent::Prefetch && download_count == 0 && headers.len() <= suffix_length.into();
    (
        ProofRange { after_height, header_limit },
        is_update.then(|| build_update_part(evidence, shared_height, whole_limit)),
    )
}
