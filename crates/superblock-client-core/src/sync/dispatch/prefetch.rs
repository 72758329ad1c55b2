//! The update for the entry's or the monitors' tip, which leaves together with the requests for claims. It is only held until the plan asks
//! for the proof of a claimed tip with that hash, so an entry cannot spend the header budget.

use std::time::Duration;

use superblock_verifier::{Endpoint, Evidence, RequestId, TipIndex};
use superblock_wire::{UpdateTail, datagram::TailRequest, message::shorten_hash};

use super::{
    state::{Prefetch, SyncState},
    updates::{build_update_part, get_header_limit},
};
use crate::{
    requests::{BUSY_DELAY, Entry, Part, PlainRequest},
    scheduler::{Need, Priority, Scheduler},
    sync::plan::{Plan, ProofExtent},
};

fn build_prefetch_part(evidence: &Evidence) -> Part {
    build_update_part(evidence, evidence.get_stored_height().unwrap_or(0), u16::MAX)
}

/// Returns what lets `endpoint` fill the packet of its attestations, if the prefetch will be joint.
pub(super) fn build_tail_request(state: &SyncState, endpoint: Endpoint) -> Option<TailRequest> {
    let Part::Update { rounded_height, checksum, .. } = build_prefetch_part(state.evidence()) else {
        return None;
    };
    let request =
        TailRequest { rounded_height, checksum, allows_large_chunk: state.table.allows_large_chunks() };
    let is_drawn = state.evidence().list_drawn_peers().next().is_some();
    (state.table.get_machine(endpoint).has_given_ticket() && !is_drawn).then_some(request)
}

/// Sends the request, if an entry has just answered by datagram. An attested tip is newer than its hello reply, and outlasts a ticket.
pub(super) fn start_prefetch(
    state: &mut SyncState,
    scheduler: &mut Scheduler,
    tail: Option<(Endpoint, UpdateTail)>,
) {
    let evidence = state.verifier.evidence();
    let stored_tip = evidence.stored().map(|stored| shorten_hash(&stored.proof.tip().hash));
    // A hedge for attestations can have made a peer a further entry.
    let listed_entries = state.list_entries().filter(|entry| state.entries.order.is_listed_entry(*entry));
    let hint = listed_entries.chain(state.list_entries()).find_map(|endpoint| {
        let machine = state.table.get_machine(endpoint);
        let greeting = machine.greeting.filter(|own| machine.has_datagram_answer && !own.is_catching_up)?;
        let attested = evidence.find_attested_tip().filter(|_| machine.queued_at.is_none());
        Some((endpoint, attested.into_iter().chain(greeting.tip).max_by_key(|(_, work)| *work)?.0))
    });
    let Some((endpoint, tip)) = hint.filter(|(_, tip)| Some(*tip) != stored_tip) else { return };
    let part = Some((tip, build_prefetch_part(evidence)));
    let request = PlainRequest::Data { message: None, part };
    let id = state.table.insert_plain(state.verifier.timeouts_mut(), endpoint, request, true);
    // A node with a queue relays slowly, so a new block would often waste an update that preceded the claims.
    if state.table.get_machine(endpoint).has_given_ticket() {
        let tail = tail.filter(|(source, tail)| (*source, tail.tip) == (endpoint, tip));
        state.table.mark_joint_request(id, tail.map(|(_, tail)| tail.chunk));
    }
    state.prefetch = Some(Prefetch { id, endpoint, tip });
    scheduler.serve_requests(state, Need::new(&[id], Priority::Once));
}

impl SyncState {
    /// Returns the time of an unanswered prefetch that the round `entry` repeats.
    pub(super) fn find_prefetch_time(&self, entry: &Entry) -> Option<Duration> {
        let prefetch = self.table.entries().get(&self.prefetch?.id)?;
        let is_repeat = prefetch.endpoint == entry.endpoint
            && !prefetch.has_partial_body()
            && !prefetch.has_failed()
            && self.get_machine(entry.endpoint).answered_rounds.is_empty()
            && !entry.has_partial_body();
        prefetch
            .resent_at
            .filter(|_| is_repeat && entry.is_sent())
            .max(entry.first_sent_at.map(|time| time.saturating_sub(2 * BUSY_DELAY)).filter(|_| is_repeat))
    }
}

/// Returns the prefetch with its tip and extent, if `plan` asks for that proof and the update adds no duplicates.
fn find_needed_prefetch(state: &SyncState, plan: &Plan) -> Option<(Prefetch, TipIndex, ProofExtent)> {
    let prefetch = state.prefetch?;
    // A joint answer can be for a newer tip, so a complete one is tried once for any.
    let fits_any_tip =
        state.table.joint_request == Some(prefetch.id) && state.table.get_plain_reply(prefetch.id).is_some();
    plan.queries.iter().find_map(|(index, query)| {
        let (tip, extent) = (state.evidence().get_tip(*index), query.extent?);
        let is_needed = extent >= ProofExtent::Prefetch
            && (fits_any_tip || shorten_hash(&tip.block().hash) == prefetch.tip)
            && tip.walk().headers().is_empty()
            && state
                .evidence()
                .claims()
                .iter()
                .all(|claim| state.evidence().get_tip(claim.tip).proof().is_none());
        is_needed.then_some((prefetch, *index, extent))
    })
}

/// Passes the update to the verifier, if it has arrived and `plan` needs it. Returns whether that has added headers.
pub(super) fn add_prefetched_update(state: &mut SyncState, plan: &Plan) -> bool {
    let Some((prefetch @ Prefetch { id, endpoint, .. }, tip, extent)) = find_needed_prefetch(state, plan)
    else {
        return false;
    };
    let Some(body) = state.table.get_plain_reply(id) else { return false };
    let header_limit = get_header_limit(state.evidence(), tip, extent);
    let is_valid = state.verifier.add_prefetched_update(endpoint, tip, body, header_limit);
    state.table.joint_request = None;
    if is_valid || shorten_hash(&state.evidence().get_tip(tip).block().hash) == prefetch.tip {
        state.table.take_plain_reply(id);
    }
    if is_valid {
        state.first_download.get_or_insert(id);
        state.record_answered_round(endpoint, tip, Some(extent));
    }
    is_valid
}

/// Returns the tip whose proof needs no round, because its prefetch is on time.
pub(super) fn find_prefetching_tip(state: &SyncState, plan: &Plan) -> Option<TipIndex> {
    let (prefetch, tip, _) = find_needed_prefetch(state, plan)?;
    (state.now() < find_late_time(state, prefetch.id)? && !state.entries.is_rejected(prefetch.endpoint))
        .then_some(tip)
}

/// An entry cannot prolong that time with its chunks, except by stopping the link's clock.
fn find_late_time(state: &SyncState, id: RequestId) -> Option<Duration> {
    let entry = state.table.entries().get(&id).filter(|entry| entry.is_sent() && !entry.has_failed())?;
    let delay = state.get_hedge_delay().saturating_add(BUSY_DELAY * u32::from(state.is_loaded()));
    let overdue_time = entry.first_sent_at?.saturating_add(delay);
    Some(if entry.progress_at.is_some() { overdue_time } else { overdue_time.min(state.find_loss_time(id)) })
}

/// Asks for the rest of a partial update that `plan` needs. A round replaces a request that has had no reply.
pub(super) fn continue_prefetch(state: &mut SyncState, scheduler: &mut Scheduler, plan: &Plan) {
    let Some((Prefetch { id, endpoint, .. }, ..)) = find_needed_prefetch(state, plan) else { return };
    if find_late_time(state, id).is_some_and(|time| state.now() < time) {
        scheduler.serve_requests(state, Need::new(&[id], Priority::Once));
        scheduler.wake_at(find_late_time(state, id).unwrap_or(Duration::MAX));
    } else if state.is_loaded() && !state.table.get_machine(endpoint).is_busy {
        // It has lied about the load, or does not share it.
        state.entries.reject_entry(endpoint);
    }
}
