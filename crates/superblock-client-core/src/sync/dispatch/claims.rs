//! The requests for claims: first ones, those to further replicas, and those for fresh support.

use std::time::Duration;

use superblock_verifier::{ClaimKind, Endpoint, PeerIndex, RequestId, Window};

use super::state::{Purpose, SyncState};
use crate::{
    scheduler::{Need, Priority, Scheduler},
    sync::plan::Plan,
};

/// While a decision lacks support, a peer that has given none is asked again at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// A starting node hears its seeds within a fraction of a second. So a peer with known tips is asked again twice at this
/// interval, which then doubles up to [`REFRESH_INTERVAL`].
const FIRST_KNOWN_TIP_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether the first machine of `peer` is being asked, or a relay for it, so that its others can wait.
fn is_claim_in_flight(state: &SyncState, peer: usize) -> bool {
    let machine = state.get_machine(Endpoint { peer, replica: 0 });
    let is_pending = |(id, _)| {
        state.is_in_flight(id) || state.table.entries().get(&id).is_some_and(|entry| !entry.is_sent())
    };
    !state.evidence().nodes()[peer].has_answered()
        && !machine.is_overdue
        && machine.claim_request.is_some_and(is_pending)
}

pub(super) fn open_claim_requests(state: &mut SyncState, plan: &Plan) {
    state.cancel_requests(|state, id, purpose| {
        let entry = &state.table.entries()[&id];
        let lacks_only_update = purpose == Purpose::Claim(ClaimKind::FirstWithUpdate)
            && state.evidence().nodes()[entry.endpoint.peer].windows[entry.endpoint.replica]
                == Window::Answered;
        (state.is_refuted(entry.endpoint) && purpose != Purpose::Relay)
            || state.verifier.needs_datagrams(id)
            || (lacks_only_update && state.is_overdue(entry, purpose))
    });
    for &endpoint in &plan.awaited_machines {
        let is_asked = state.list_requests().any(|(_, entry, purpose)| {
            entry.endpoint == endpoint
                && matches!(purpose, Purpose::Claim(ClaimKind::First | ClaimKind::FirstWithUpdate))
        });
        if !is_asked && !is_claim_in_flight(state, endpoint.peer) {
            // Without UDP, the update that comes with the first claim saves a round trip.
            let includes_update = state.verifier.timeouts().next_id() == Default::default()
                && state.evidence().stored().is_some()
                && !state.evidence().has_monitors()
                && !state.evidence().policy().uses_datagrams;
            state.open_claim_request(
                endpoint,
                Purpose::Claim(if includes_update { ClaimKind::FirstWithUpdate } else { ClaimKind::First }),
            );
        }
    }
    let machines: Vec<Endpoint> =
        plan.refreshed_peers.iter().flat_map(|peer| state.list_machines(*peer)).collect();
    for endpoint in machines {
        let last_request = state.get_machine(endpoint).claim_request;
        let interval = get_refresh_interval(state, plan, endpoint);
        let is_due = last_request.is_none_or(|(id, time)| match is_awaiting_claim(state, plan, id) {
            true => {
                id < plan.fresh_from
                    && state.get_request(id) == Some((endpoint, Purpose::Claim(ClaimKind::Refresh)))
            }
            false => id < plan.fresh_from || state.now() >= time + interval,
        });
        if is_due {
            state.cancel_requests(|_, id, _| last_request.is_some_and(|(last_id, _)| id == last_id));
            state.open_claim_request(endpoint, Purpose::Claim(ClaimKind::Refresh));
            state.machines.entry(endpoint).or_default().known_tip_refresh_count +=
                u32::from(plan.known_tip_peers.contains(&PeerIndex(endpoint.peer)));
        }
    }
}

/// Passes each of the direct requests in `needs` to `scheduler`.
pub(super) fn send_claim_requests(
    state: &mut SyncState,
    scheduler: &mut Scheduler,
    needs: &[(RequestId, Priority)],
) {
    for (id, priority) in needs {
        let was_sent = state.table.entries()[id].is_sent();
        scheduler.serve_requests(state, Need::new(&[*id], *priority));
        if !was_sent {
            scheduler.wake_at(state.find_loss_time(*id));
        }
    }
}

fn get_refresh_interval(state: &SyncState, plan: &Plan, endpoint: Endpoint) -> Duration {
    if state.is_loaded() || !plan.known_tip_peers.contains(&PeerIndex(endpoint.peer)) {
        return REFRESH_INTERVAL;
    }
    let factor = 2u32.saturating_pow(state.get_machine(endpoint).known_tip_refresh_count.saturating_sub(1));
    FIRST_KNOWN_TIP_INTERVAL.saturating_mul(factor).min(REFRESH_INTERVAL)
}

/// Returns the time by which peers are asked again. A sync may build no plan before then.
pub(super) fn find_refresh_time(state: &SyncState, plan: &Plan) -> Duration {
    let peers = match state.evidence().policy().allows_overruling() {
        true => &plan.known_tip_peers,
        false => &plan.refreshed_peers,
    };
    let times = peers.iter().flat_map(|peer| state.list_machines(*peer)).filter_map(|endpoint| {
        let (_, time) = state.get_machine(endpoint).claim_request?;
        Some(time + get_refresh_interval(state, plan, endpoint))
    });
    times.filter(|time| *time > state.now()).min().unwrap_or(Duration::MAX)
}

/// Returns whether `plan` needs the answer to `id`, a request for a claim. A relayed claim can replace the refresh of a peer's
/// only machine, unless its known tips are needed.
pub(super) fn is_awaiting_claim(state: &SyncState, plan: &Plan, id: RequestId) -> bool {
    match state.get_request(id) {
        Some((endpoint, Purpose::Claim(ClaimKind::Refresh))) => {
            let peer = PeerIndex(endpoint.peer);
            plan.refreshed_peers.contains(&peer)
                && (state.list_machines(peer).count() > 1
                    || plan.known_tip_peers.contains(&peer)
                    || state.evidence().list_peer_claims(peer).all(|claim| claim.request < id))
        }
        Some((endpoint, _)) => plan.awaited_machines.contains(&endpoint),
        None => false,
    }
}
