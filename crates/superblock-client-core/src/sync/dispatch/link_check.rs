//! The probes that show, before a window closes, that the client's link still works.
//!
//! A link that drops or queues all packets reports no error. It differs from a dead peer only in that the other machines are silent too.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{ClaimKind, Endpoint, RequestId, Timeouts};

use super::state::{Purpose, SyncState};
use crate::requests::{Carrier, Entry};

/// The number of probes in each of the first steps of a check. A later step, or one on a loaded network, has one.
const STEP_PROBE_COUNTS: [usize; 3] = [1, 3, 8];
/// One of this many steps also has a probe over Noise.
const STREAM_STEP_INTERVAL: usize = 3;
/// The least time between the later steps.
const LATE_STEP_INTERVAL: Duration = Duration::from_secs(1);

/// A probe that takes longer has waited through an outage.
const LONGEST_LINK_DELAY: Duration = Duration::from_secs(4);

#[derive(Debug)]
struct Probe {
    id: RequestId,
    endpoint: Endpoint,
    sent_at: Duration,
    /// The requests whose windows were then about to close.
    ending_ids: BTreeSet<RequestId>,
}

#[derive(Debug, Default)]
pub(super) struct LinkCheck {
    open_probes: Vec<Probe>,
    /// The requests whose windows may close, because a probe from near their end has been answered.
    confirmed_ids: BTreeSet<RequestId>,
    /// The steps and the probes since the last answer.
    step_count: usize,
    probe_count: usize,
    next_step_time: Duration,
    /// Whether a window would have closed since then.
    is_link_lost: bool,
    /// The longest time that a late answer to a probe has taken. Each window and each check is that much longer.
    link_delay: Duration,
}

impl LinkCheck {
    /// Restarts the windows that would close without an answered probe. This must precede each expiry of requests.
    pub(super) fn restart_unconfirmed_windows(&mut self, state: &mut SyncState) {
        let was_link_lost = self.is_link_lost;
        self.record_answers(state);
        let ids = list_window_requests(state);
        ids.iter().for_each(|id| state.verifier.timeouts_mut().set_extension(*id, self.link_delay));
        // A window that has restarted needs another probe.
        self.confirmed_ids = &self.confirmed_ids & &self.list_ending_windows(state);
        self.is_link_lost |= self
            .find_unconfirmed_expiry(state, Timeouts::find_expiry)
            .is_some_and(|time| time <= state.now());
        if was_link_lost || self.is_link_lost {
            for id in ids {
                state.verifier.timeouts_mut().restart_request(id);
                // The kernel repeats the packets of an old connection too rarely.
                if !self.is_link_lost {
                    state.table.close_connection(state.verifier.timeouts_mut(), id);
                }
            }
        }
    }

    /// Sends the probes that are due. Returns the time at which more are.
    pub(super) fn send_probes(&mut self, state: &mut SyncState) -> Duration {
        let start_time = match self.find_unconfirmed_expiry(state, Timeouts::estimate_expiry) {
            _ if self.is_link_lost && !list_window_requests(state).is_empty() => Duration::ZERO,
            Some(time) => time.saturating_sub(compute_check_duration(state) + self.link_delay),
            None => return Duration::MAX,
        };
        let (now, due_time) = (state.now(), start_time.max(self.next_step_time));
        if now < due_time {
            return due_time;
        }
        let machines = list_probe_targets(state);
        let count = STEP_PROBE_COUNTS.get(self.step_count).filter(|_| !state.is_loaded);
        let endpoints = machines.iter().cycle().skip(self.probe_count);
        for &endpoint in endpoints.take(count.map_or(1, |count| machines.len().min(*count))) {
            self.probe_count += 1;
            let machine = state.table.get_machine(endpoint);
            let has_datagram_answer =
                machine.has_datagram_answer || (machine.answered_at.is_none() && state.has_datagram_answer());
            let uses_datagram = has_datagram_answer
                && state.verifier.uses_datagrams(endpoint)
                && !state.table.has_idle_connection(endpoint);
            self.send_probe(state, endpoint, if uses_datagram { Carrier::Datagram } else { Carrier::Stream });
        }
        // The link may have begun to filter datagrams.
        if self.step_count % STREAM_STEP_INTERVAL == STREAM_STEP_INTERVAL - 1
            && let Some(&endpoint) = machines.iter().cycle().nth(self.step_count / STREAM_STEP_INTERVAL)
        {
            self.send_probe(state, endpoint, Carrier::Stream);
        }
        self.step_count += 1;
        let interval = state.table.get_retransmission_timeout();
        let is_late = self.step_count >= STEP_PROBE_COUNTS.len();
        self.next_step_time = now + if is_late { interval.max(LATE_STEP_INTERVAL) } else { interval };
        self.next_step_time
    }

    fn send_probe(&mut self, state: &mut SyncState, endpoint: Endpoint, carrier: Carrier) {
        // A NAT may have forgotten the connection of an older probe.
        let has_connection = self.open_probes.iter().any(|probe| {
            probe.endpoint == endpoint
                && state.now() < probe.sent_at + compute_check_duration(state)
                && state.table.entries().get(&probe.id).is_some_and(Entry::has_connection)
        });
        if carrier == Carrier::Datagram || !has_connection {
            let id = state.open_claim_request(endpoint, Purpose::LinkProbe);
            let ending_ids = self.list_ending_windows(state);
            self.open_probes.push(Probe { id, endpoint, sent_at: state.now(), ending_ids });
            state.table.send(&mut state.verifier, id, carrier);
        }
    }

    fn record_answers(&mut self, state: &mut SyncState) {
        // Only a refutation of its peer cancels a probe.
        let ended = self.open_probes.extract_if(.., |probe| !state.table.entries().contains_key(&probe.id));
        let answered = ended.filter(|probe| !state.is_refuted(probe.endpoint));
        let Some(probe) = answered.max_by_key(|probe| probe.id) else { return };
        state.cancel_requests(|_, _, purpose| purpose == Purpose::LinkProbe);
        let delay = state.now().saturating_sub(probe.sent_at).min(LONGEST_LINK_DELAY);
        let link_delay = self.link_delay.max(delay * u32::from(self.is_link_lost));
        *self =
            Self { confirmed_ids: &self.confirmed_ids | &probe.ending_ids, link_delay, ..Self::default() };
    }

    fn list_ending_windows(&self, state: &SyncState) -> BTreeSet<RequestId> {
        let limit = state.now() + compute_check_duration(state) * 3 / 2 + self.link_delay;
        let is_ending =
            |id: &RequestId| state.verifier.timeouts().estimate_expiry(*id).is_some_and(|time| time <= limit);
        list_window_requests(state).into_iter().filter(is_ending).collect()
    }

    /// Returns the earliest time at which a window closes that no probe has confirmed.
    fn find_unconfirmed_expiry(
        &self,
        state: &SyncState,
        get_expiry: fn(&Timeouts, RequestId) -> Option<Duration>,
    ) -> Option<Duration> {
        let requests = list_window_requests(state).into_iter().filter(|id| !self.confirmed_ids.contains(id));
        let time = requests.filter_map(|id| get_expiry(state.verifier.timeouts(), id)).min();
        time.filter(|_| !list_probe_targets(state).is_empty())
    }
}

/// Returns how long before the end of a window its check starts.
fn compute_check_duration(state: &SyncState) -> Duration {
    (state.evidence().policy().claim_timeout / 4).max(3 * state.table.get_retransmission_timeout())
}

/// Returns the requests with a full attempt whose timeouts would close a window.
fn list_window_requests(state: &SyncState) -> Vec<RequestId> {
    let requests = state.list_requests().filter(|(id, entry, purpose)| {
        matches!(purpose, Purpose::Claim(ClaimKind::First | ClaimKind::FirstWithUpdate))
            && entry.first_attempt_at.is_some()
            && !state.verifier.timeouts().has_expired(*id)
    });
    requests.map(|(id, ..)| id).collect()
}

/// Returns the unrefuted machines of drawn peers that have answered, in the order of their first claims. If only relays
/// have brought claims, it returns the machines of those peers.
fn list_probe_targets(state: &SyncState) -> Vec<Endpoint> {
    let evidence = state.evidence();
    let is_target = |endpoint: &Endpoint| {
        evidence.find_drawn_peer(*endpoint).is_some_and(|peer| evidence.peers()[peer.0].has_answered())
            && !state.is_refuted(*endpoint)
    };
    let mut machines = Vec::from_iter(state.table.list_answering_machines().filter(is_target));
    if machines.is_empty() {
        machines.extend(
            evidence.list_drawn_peers().flat_map(|(peer, _)| state.list_machines(peer)).filter(is_target),
        );
    }
    machines.sort_by_cached_key(|endpoint| {
        let mut claims = evidence.claims().iter();
        claims
            .position(|claim| claim.peer.0 == endpoint.peer && claim.replica == Some(endpoint.replica))
            .unwrap_or(usize::MAX)
    });
    machines
}
