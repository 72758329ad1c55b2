//! The control requests of a sync on a loaded network, and its pause if its full attempts add to an overload.
//!
//! Those attempts take no token and no admission, and those of many syncs can keep the nodes from answering anyone. So their control
//! requests, here *checks*, leave one at a time and as late as the verifier allows. If the answers are not prompt, the sync ends the attempts and
//! sends only checks, at doubling intervals. The attempts then start anew, so no report of a load shortens a window. See `journal/window-rule.md`.

use std::{cmp::Reverse, time::Duration};

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, Endpoint, PeerIndex, RequestId};

use super::{
    controls::list_machines,
    state::{Purpose, SyncState},
};
use crate::{requests::Carrier, scheduler::Scheduler};

/// An answer is prompt within this time beyond the lowest round trip. Even a starved node answers most claim requests later.
/// The limit grows after [`STREAM_BACKOFF_COUNT`], because all peers may be farther away than an entry.
const DELAY_LIMIT: Duration = Duration::from_millis(200);
/// A check leaves a round trip and this time before its deadline. On a link of 100 ms, a window then needs three.
/// After a failure it is three times as long, which leaves time for a second repeat.
const REPEAT_ALLOWANCE: Duration = Duration::from_millis(140);
/// A repeat leaves this long before the deadline, because timers fire late.
const DEADLINE_MARGIN: Duration = Duration::from_millis(20);
/// The wait for a late answer after each failure but the first.
const REPEAT_DELAY: Duration = Duration::from_millis(300);
/// The failed checks in a row that start a pause, and the prompt ones that end it.
const PAUSE_FAILURE_COUNT: u32 = 3;
const RESUME_ANSWER_COUNT: u32 = 3;
/// The mean time after the first failure of a pause. It doubles with each further one, up to a quarter of the timeout.
const FIRST_BACKOFF: Duration = Duration::from_secs(2);
/// The check after this many of those travels over Noise. A prompt answer shows that the link filters datagrams, and ends all checks.
const STREAM_BACKOFF_COUNT: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Backoff {
    is_paused: bool,
    is_disabled: bool,
    /// The open check, with its machine and the link time at which it fails.
    check: Option<(RequestId, Endpoint, Duration)>,
    /// The earliest link time of the next one.
    check_time: Duration,
    /// The machines whose last checks have failed, in that order.
    failed_machines: Vec<Endpoint>,
    /// The last checks that have all failed, or all been answered.
    failure_count: u32,
    answer_count: u32,
    /// The checks that have failed during any pause, or started one.
    backoff_count: u32,
}

impl Backoff {
    /// Judges the open check. Returns whether the sync is paused, and sends only checks.
    pub(super) fn check_load(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) -> bool {
        let is_needed = self.is_needed(state);
        if let Some((id, endpoint, late_time)) = self.check {
            let is_answered = state.get_request(id).is_none();
            if !is_needed || is_answered || scheduler.is_due(state.verifier.timeouts(), late_time) {
                self.check = None;
                state.cancel_requests(|_, other, _| other == id);
                self.failed_machines.retain(|other| *other != endpoint);
                self.failed_machines.extend((!is_answered).then_some(endpoint));
                if is_answered {
                    self.record_answer()
                } else if is_needed {
                    self.record_failure(state, scheduler)
                }
            }
        }
        if !is_needed {
            (self.is_paused, self.failure_count, self.check_time) = (false, 0, Duration::ZERO);
        }
        self.is_paused && self.send_due_check(state, scheduler)
    }

    fn is_needed(&self, state: &SyncState) -> bool {
        let has_attempt = || {
            state.list_requests().any(|(id, entry, purpose)| {
                matches!(purpose, Purpose::Claim(_))
                    && entry.first_attempt_at.is_some()
                    && entry.flight_count >= ATTEMPT_DATAGRAM_COUNT
                    && state.verifier.timeouts().estimate_expiry(id).is_some()
            })
        };
        !self.is_disabled
            && (self.is_paused || has_attempt())
            && state.has_datagram_answer()
            && state.may_be_loaded()
    }

    /// Sends the check that is due. Returns whether checks replace the control requests by datagram.
    pub(super) fn send_due_check(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) -> bool {
        if !self.is_needed(state) {
            return false;
        }
        let times = if self.is_paused {
            Some(Default::default())
        } else {
            find_check_times(state, !self.failed_machines.is_empty())
        };
        let Some((due_time, repeat_time)) = times else { return false };
        if self.check.is_some() || !scheduler.is_due(state.verifier.timeouts(), due_time.max(self.check_time))
        {
            return true;
        }
        let machines = list_machines(state, Carrier::Datagram).into_iter();
        let Some(endpoint) = machines.min_by_key(|endpoint| {
            let failure_index = self.failed_machines.iter().position(|other| other == endpoint);
            (
                failure_index,
                state.get_machine(*endpoint).is_overdue,
                Reverse(state.table.get_machine(*endpoint).answered_at),
                Reverse(
                    state
                        .evidence()
                        .list_peer_claims(PeerIndex(endpoint.peer))
                        .map(|claim| claim.request)
                        .max(),
                ),
            )
        }) else {
            self.is_paused = false;
            return false;
        };
        let (id, carrier) = (state.open_claim_request(endpoint, Purpose::Control), self.select_carrier());
        state.table.send(&mut state.verifier, id, carrier);
        let round_trip = state.verifier.timeouts().round_trip().unwrap_or_default();
        let limit = DELAY_LIMIT * (1 + self.backoff_count.saturating_sub(STREAM_BACKOFF_COUNT));
        let mut late_time = state.now() + (round_trip + limit) * (1 + u32::from(carrier == Carrier::Stream));
        if repeat_time > state.now() + round_trip {
            late_time = late_time.min(repeat_time);
        }
        scheduler.wake_at(late_time);
        self.check = Some((id, endpoint, late_time));
        true
    }

    fn select_carrier(&self) -> Carrier {
        let is_stream = self.is_paused && self.backoff_count == STREAM_BACKOFF_COUNT;
        if is_stream { Carrier::Stream } else { Carrier::Datagram }
    }

    fn record_answer(&mut self) {
        self.is_disabled = self.select_carrier() == Carrier::Stream;
        (self.answer_count, self.failure_count) = (self.answer_count + 1, 0);
        self.is_paused &= self.answer_count < RESUME_ANSWER_COUNT && !self.is_disabled;
    }

    fn record_failure(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) {
        (self.answer_count, self.failure_count) = (0, self.failure_count + 1);
        if !self.is_paused && self.failure_count < PAUSE_FAILURE_COUNT {
            self.check_time = state.now() + REPEAT_DELAY * (self.failure_count - 1);
            return;
        }
        self.is_paused = true;
        state.entries.cancel_hellos(&mut (&mut state.table, &mut state.verifier));
        for id in Vec::from_iter(list_attempts(state)) {
            match state.verifier.timeouts().has_expired(id) {
                true => state.table.close_connection(state.verifier.timeouts_mut(), id),
                false => state.table.restart_request(state.verifier.timeouts_mut(), id),
            }
        }
        let delay = (FIRST_BACKOFF * (1 << self.backoff_count.min(16))).min(state.options.deadline / 4);
        self.backoff_count += 1;
        self.check_time = state.now() + delay.mul_f64(2.0 * scheduler.draw_jitter() - 1.0);
    }
}

/// Returns the link times of the next check and of its last repeat. The full attempts share their first check and their last one,
/// so neither is due while a further attempt may follow.
fn find_check_times(state: &SyncState, has_loss: bool) -> Option<(Duration, Duration)> {
    let timeouts = state.verifier.timeouts();
    let controls = Vec::from_iter(
        timeouts.list_due_controls(Carrier::Datagram).filter(|control| control.permits_adoption),
    );
    let deadline = controls.iter().map(|control| control.deadline).min()?;
    let (_, due_time) = controls.iter().map(|control| (control.is_first, control.due_time)).max()?;
    let expects_attempt = state.list_requests().any(|(_, entry, purpose)| match purpose {
        Purpose::Claim(_) => {
            entry.is_sent()
                && entry.first_attempt_at.is_none()
                && !state.evidence().nodes()[entry.endpoint.peer].has_answered()
        }
        _ => purpose == Purpose::Relay,
    });
    let allowance = REPEAT_ALLOWANCE * if has_loss { 3 } else { 1 };
    let latest_time = deadline.saturating_sub(timeouts.round_trip().unwrap_or_default() + allowance);
    let time = if expects_attempt { latest_time } else { latest_time.min(due_time) };
    Some((time, deadline.saturating_sub(DEADLINE_MARGIN)))
}

/// Returns the requests that have had a connection, and can be sent again.
fn list_attempts(state: &SyncState) -> impl Iterator<Item = RequestId> {
    let requests = state.list_requests().filter(|(_, entry, purpose)| {
        entry.first_attempt_at.is_some() && matches!(purpose, Purpose::Claim(_) | Purpose::Round { .. })
    });
    requests.map(|(id, ..)| id)
}
