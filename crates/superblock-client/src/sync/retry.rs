//! When each request is sent, and by which carrier.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use superblock_verifier::{PeerIndex, RequestId};

use super::{
    plan::Plan,
    state::{Purpose, SyncState},
};
use crate::requests::Carrier;

const FIRST_BACKOFF_LIMIT: Duration = Duration::from_millis(500);
const LONGEST_BACKOFF_LIMIT: Duration = Duration::from_secs(16);
/// From this many backoffs on, one connection is tried too.
const CONNECTION_BACKOFF_COUNT: u32 = 3;
/// This many failed connections without any answer show that the cause is no overload.
const FAILED_REQUEST_COUNT: usize = 3;
/// Probes start when unrequested bytes have stopped the clock for this long.
const FLOOD_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct RetryPolicy {
    backoff_count: u32,
    backoff_end: Option<Duration>,
    probe_count: usize,
    /// The run time of the last probe.
    probe_time: Duration,
}

impl RetryPolicy {
    /// Sends what is due of the requests that `plan` needs. Returns the time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, plan: &Plan) -> Duration {
        self.send_probe(state);
        let needed =
            state.list_requests().filter(|(_, entry, purpose)| plan.needs_request(entry.endpoint, *purpose));
        let ids: Vec<_> = needed.map(|(id, ..)| id).collect();
        let failed_count =
            state.list_requests().filter(|(_, entry, _)| entry.failed_attempt_count > 0).count();
        let has_answer =
            state.has_connected || state.evidence().list_drawn_peers().any(|(_, peer)| peer.has_answered());
        let (mut wake_time, mut deferred_ids) = (Duration::MAX, Vec::new());
        for id in ids {
            let entry = &state.table.entries()[&id];
            if !has_answer
                && failed_count < FAILED_REQUEST_COUNT
                && entry.flight_count > 0
                && !entry.has_datagram_failure
            {
                deferred_ids.push(id);
                continue;
            } else if has_answer
                && entry.first_attempt_at.is_none()
                && !state.has_datagram_answer()
                && state.now() >= state.table.get_retransmission_timeout()
            {
                state.table.send(&mut state.verifier, id, Carrier::Stream);
            }
            wake_time = wake_time.min(state.table.send_full_attempt(&mut state.verifier, id));
        }
        wake_time.min(self.send_after_backoff(state, &deferred_ids, failed_count))
    }

    /// While nobody answers, repeats one of `ids` after each backoff.
    fn send_after_backoff(
        &mut self,
        state: &mut SyncState,
        ids: &[RequestId],
        failed_count: usize,
    ) -> Duration {
        let loss_times = ids.iter().map(|id| state.table.compute_loss_time(state.verifier.timeouts(), *id));
        let Some(loss_time) = loss_times.max() else { return Duration::MAX };
        if state.now() < loss_time {
            return loss_time;
        }
        let limit = (FIRST_BACKOFF_LIMIT * 3_u32.pow(self.backoff_count.min(4))).min(LONGEST_BACKOFF_LIMIT);
        let backoff_end =
            *self.backoff_end.get_or_insert_with(|| loss_time + limit.mul_f64(state.generator.random()));
        let is_due = state.now() >= backoff_end;
        self.backoff_count += u32::from(is_due);
        let attempt_limit = failed_count
            + usize::from(!state.options.has_used_datagrams)
            + (self.backoff_count + 1).saturating_sub(CONNECTION_BACKOFF_COUNT) as usize;
        let untried: Vec<_> =
            ids.iter().filter(|id| state.table.entries()[id].first_attempt_at.is_none()).collect();
        if let Some(id) = untried.first().filter(|_| ids.len() - untried.len() < attempt_limit) {
            state.table.send(&mut state.verifier, **id, Carrier::Stream);
        }
        if !is_due {
            return backoff_end;
        }
        self.backoff_end = None;
        let id = *ids.choose(&mut state.generator).expect("`ids` has a loss time");
        state.table.send(&mut state.verifier, id, Carrier::Datagram);
        state.table.compute_loss_time(state.verifier.timeouts(), id)
    }

    /// During a flood, asks the machines in turn for a claim. A prompt answer lets the timeouts run again.
    fn send_probe(&mut self, state: &mut SyncState) {
        let (run_time, threshold) = (
            state.clock().run_time(),
            if self.probe_count == 0 { FLOOD_DURATION } else { FLOOD_DURATION / 20 },
        );
        if state.clock().refundable_duration() < threshold
            || run_time < self.probe_time + state.get_hedge_delay() / 4
        {
            return;
        }
        // A peer that answers each probe with another tip is soon left out.
        let sources = state.table.list_datagram_sources();
        let sources = sources
            .filter(|endpoint| state.evidence().list_peer_claims(PeerIndex(endpoint.peer)).count() <= 2);
        let Some(endpoint) = sources.cycle().nth(self.probe_count) else { return };
        (self.probe_count, self.probe_time) = (self.probe_count + 1, run_time);
        state.cancel_requests(|state, id, purpose| {
            purpose == Purpose::Probe && state.table.entries()[&id].endpoint == endpoint
        });
        let id = state.open_claim_request(endpoint, Purpose::Probe);
        state.table.send(&mut state.verifier, id, Carrier::Datagram);
    }
}
