//! The pause of a sync whose full attempts add to an overload.
//!
//! Those attempts take no token and no admission, and those of many syncs can keep the nodes from answering anyone. So during
//! them, a sync on a loaded network *checks* that the peers which have answered still do so promptly. If not, it ends the attempts
//! and sends only checks, at doubling intervals. The attempts then start anew, so no window is shortened. See `journal/scheduler.md`.

use std::time::Duration;

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, Endpoint, RequestId};

use super::state::{Purpose, SyncState};
use crate::{requests::Carrier, scheduler::Scheduler};

/// The time from the start of the attempts to the first check, and between answered ones.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(2500);
/// An answer is prompt within this time beyond the lowest round trip. Even a starved node answers most claim requests later.
const DELAY_LIMIT: Duration = Duration::from_millis(200);
/// The failed checks in a row that start a pause, and the prompt ones that end it.
const PAUSE_FAILURE_COUNT: u32 = 2;
const RESUME_ANSWER_COUNT: u32 = 3;
/// The mean time after the first failure of a pause. It doubles with each further one, up to a quarter of the timeout.
const FIRST_BACKOFF: Duration = Duration::from_secs(2);
/// The check after this many of those travels over Noise. A prompt answer shows that the link filters datagrams, and ends all checks.
const STREAM_BACKOFF_COUNT: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Backoff {
    is_paused: bool,
    is_disabled: bool,
    /// The open check, with the link time at which it fails.
    check: Option<(RequestId, Duration)>,
    /// The link time of the next one.
    check_time: Option<Duration>,
    check_count: usize,
    /// The last checks that have all failed, or all been answered.
    failure_count: u32,
    answer_count: u32,
    /// The checks that have failed during any pause, or started one.
    backoff_count: u32,
}

impl Backoff {
    /// Sends the check that is due. Returns whether the sync sends nothing else.
    pub(super) fn check_load(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) -> bool {
        let is_needed = self.is_paused
            || state.list_requests().any(|(id, entry, purpose)| {
                matches!(purpose, Purpose::Claim(_))
                    && entry.first_attempt_at.is_some()
                    && entry.flight_count >= ATTEMPT_DATAGRAM_COUNT
                    && !state.verifier.timeouts().has_expired(id)
            });
        if !is_needed || !state.may_be_loaded() || !state.has_datagram_answer() || self.is_disabled {
            (self.is_paused, self.check_time, self.failure_count) = (false, None, 0);
            self.cancel_check(state);
            return false;
        }
        if let Some((id, late_time)) = self.check {
            let is_answered = state.get_request(id).is_none();
            if !is_answered && !scheduler.is_due(state.verifier.timeouts(), late_time) {
                return self.is_paused;
            }
            self.cancel_check(state);
            let delay =
                if is_answered { self.record_answer() } else { self.record_failure(state, scheduler) };
            self.check_time = Some(state.now() + delay);
        }
        let check_time = *self.check_time.get_or_insert(state.now() + FIRST_CHECK_DELAY);
        if scheduler.is_due(state.verifier.timeouts(), check_time) {
            self.send_check(state, scheduler);
        }
        self.is_paused
    }

    fn select_carrier(&self) -> Carrier {
        let is_stream = self.is_paused && self.backoff_count == STREAM_BACKOFF_COUNT;
        if is_stream { Carrier::Stream } else { Carrier::Datagram }
    }

    fn cancel_check(&mut self, state: &mut SyncState) {
        if let Some((id, _)) = self.check.take() {
            state.cancel_requests(|_, other, _| other == id);
        }
    }

    /// Returns the time until the next check.
    fn record_answer(&mut self) -> Duration {
        self.is_disabled = self.select_carrier() == Carrier::Stream;
        (self.answer_count, self.failure_count) = (self.answer_count + 1, 0);
        self.is_paused &= self.answer_count < RESUME_ANSWER_COUNT && !self.is_disabled;
        if self.is_paused { Duration::ZERO } else { CHECK_INTERVAL }
    }

    /// Returns the time until the next check.
    fn record_failure(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) -> Duration {
        (self.answer_count, self.failure_count) = (0, self.failure_count + 1);
        if !self.is_paused && self.failure_count < PAUSE_FAILURE_COUNT {
            return Duration::ZERO;
        }
        self.is_paused = true;
        state.entries.cancel_hellos(&mut (&mut state.table, &mut state.verifier));
        for id in Vec::from_iter(list_attempts(state)) {
            match state.verifier.timeouts().has_expired(id) {
                true => state.table.close_connection(state.verifier.timeouts_mut(), id),
                false => state.table.restart_request(state.verifier.timeouts_mut(), id),
            }
        }
        let delay = FIRST_BACKOFF * (1 << self.backoff_count.min(16));
        self.backoff_count += 1;
        delay.min(state.options.deadline / 4).mul_f64(2.0 * scheduler.draw_jitter() - 1.0)
    }

    fn send_check(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) {
        let Some(endpoint) = list_machines(state).into_iter().cycle().nth(self.check_count) else {
            self.is_paused = false;
            return;
        };
        let id = state.open_claim_request(endpoint, Purpose::Control);
        let (carrier, round_trip) =
            (self.select_carrier(), state.verifier.timeouts().round_trip().unwrap_or_default());
        state.table.send(&mut state.verifier, id, carrier);
        let late_time =
            state.now() + (round_trip + DELAY_LIMIT) * (1 + u32::from(carrier == Carrier::Stream));
        scheduler.wake_at(late_time);
        (self.check, self.check_count) = (Some((id, late_time)), self.check_count + 1);
    }
}

/// Returns the requests that have had a connection, and can be sent again.
fn list_attempts(state: &SyncState) -> impl Iterator<Item = RequestId> {
    let requests = state.list_requests().filter(|(_, entry, purpose)| {
        entry.first_attempt_at.is_some() && matches!(purpose, Purpose::Claim(_) | Purpose::Round { .. })
    });
    requests.map(|(id, ..)| id)
}

/// Returns one machine of each unrefuted peer that has claimed.
fn list_machines(state: &SyncState) -> Vec<Endpoint> {
    let evidence = state.evidence();
    let peers = evidence
        .list_drawn_peers()
        .filter(|(index, peer)| peer.wrong_reply.is_none() && evidence.uses_datagrams(*index));
    let claims = peers.filter_map(|(index, _)| evidence.list_peer_claims(index).last());
    claims.map(|claim| Endpoint { peer: claim.peer.0, replica: claim.replica.unwrap_or(0) }).collect()
}
