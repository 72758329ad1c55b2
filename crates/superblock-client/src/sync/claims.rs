//! The requests for claims: first ones, those to further replicas, and those for fresh support.

use std::time::Duration;

use superblock_verifier::{Endpoint, PeerIndex, Window};

use super::{
    plan::Plan,
    state::{Purpose, SyncState},
};

/// While a decision lacks support, a peer that has given none is asked again at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Returns whether `peer` has just been asked on one machine, so that its others can wait.
fn is_answer_imminent(state: &SyncState, peer: usize) -> bool {
    let mut requests =
        state.list_machines(PeerIndex(peer)).filter_map(|endpoint| state.get_machine(endpoint).claim_request);
    !state.evidence().peers()[peer].has_answered()
        && requests.next().and_then(|(id, _)| state.table.entries().get(&id)).is_some_and(|entry| {
            let is_late = entry
                .first_attempt_at
                .is_some_and(|time| state.now() >= time + state.table.get_retransmission_timeout() * 3 / 2);
            entry.flight_count < 2 && entry.failed_attempt_count == 0 && !is_late
        })
}

pub(super) fn open_claim_requests(state: &mut SyncState, plan: &Plan) {
    state.cancel_requests(|state, id, purpose| {
        let entry = &state.table.entries()[&id];
        let peer = &state.evidence().peers()[entry.endpoint.peer];
        let lacks_only_update = purpose == Purpose::Claim { includes_update: true }
            && peer.windows[entry.endpoint.replica] == Window::Answered;
        peer.wrong_reply.is_some() || (lacks_only_update && state.is_overdue(entry, purpose))
    });
    for &endpoint in &plan.awaited_machines {
        if state.get_machine(endpoint).claim_request.is_none() && !is_answer_imminent(state, endpoint.peer) {
            // Without UDP, the update that comes with the first claim saves a round trip.
            let includes_update = state.verifier.timeouts().next_id() == Default::default()
                && state.evidence().stored().is_some()
                && !state.evidence().policy().uses_datagrams;
            state.open_claim_request(endpoint, Purpose::Claim { includes_update });
        }
    }
    let machines: Vec<Endpoint> =
        plan.refreshed_peers.iter().flat_map(|peer| state.list_machines(*peer)).collect();
    for endpoint in machines {
        let last_request = state.get_machine(endpoint).claim_request;
        let is_due = last_request.is_none_or(|(id, time)| match state.table.entries().contains_key(&id) {
            true => id < plan.fresh_from && !plan.awaited_machines.contains(&endpoint),
            false => id < plan.fresh_from || state.now() >= time + REFRESH_INTERVAL,
        });
        if is_due {
            state.cancel_requests(|_, id, _| last_request.is_some_and(|(last_id, _)| id == last_id));
            state.open_claim_request(endpoint, Purpose::Claim { includes_update: false });
        }
    }
}
