//! The requests that an outage before the sync's first answer has disabled.

use superblock_verifier::RequestId;

use super::state::{Purpose, SyncState};

/// Replaces the requests for claims that had no route, because those have stopped their datagrams, and the connects whose
/// SYNs have become rarer than the window. The verifier has restarted all timers.
pub(in crate::sync) fn replace_failed_requests(state: &mut SyncState) {
    state.cancel_requests(|state, id, purpose| {
        let entry = &state.table.entries()[&id];
        let was_offline = entry.is_unreachable || (entry.has_send_error && entry.flight_count > 1);
        matches!(purpose, Purpose::Claim(_)) && entry.has_datagram_failure && was_offline
    });
    let age_limit = state.evidence().policy().claim_timeout / 4 * 3;
    let old_requests = state.list_requests().filter(|(_, entry, _)| {
        entry.first_attempt_at.is_some_and(|time| state.now().saturating_sub(time) >= age_limit)
    });
    for id in old_requests.map(|(id, ..)| id).collect::<Vec<RequestId>>() {
        state.table.abandon_connect(state.verifier.timeouts_mut(), id);
    }
}
