//! The connections with which an old sync asks the machines whose datagrams stay unanswered.
//!
//! Without a quorum no machine gets a full attempt, and one datagram follows each backoff. A link or a node that filters datagrams
//! would thus prevent the quorum until the deadline.

use std::{collections::BTreeMap, time::Duration};

use superblock_verifier::{Endpoint, RequestId};

use super::{DIRECT_REQUEST_TIME, has_quorum};
use crate::{
    requests::Carrier,
    sync::{Transport, state::SyncState},
};

/// The connects that each machine with a direct answer allows. Under overload few answer, so few are made.
const CONNECTS_PER_ANSWER: usize = 4;
/// The connects of a sync without any answer on a network that may block UDP. The backoff's few may all go to dead peers.
const UNANSWERED_CONNECT_LIMIT: usize = 8;
/// The connects to one machine, if it has reset the earlier ones.
const MACHINE_CONNECT_LIMIT: usize = 3;
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// A connect repeats its SYN after 1 s.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(950);

#[derive(Debug, Default)]
pub(super) struct Fallback {
    connect_counts: BTreeMap<Endpoint, usize>,
    has_datagram_answer: bool,
    next_time: Duration,
    /// The pending connects, each with the time at which it is abandoned.
    connect_deadlines: Vec<(RequestId, Duration)>,
}

impl Fallback {
    /// Ends each connect at its deadline, unless a quorum has made it part of a full attempt.
    pub(super) fn abandon_connects(&mut self, state: &mut SyncState) {
        let now = state.now();
        for (id, _) in self.connect_deadlines.extract_if(.., |(_, time)| *time <= now) {
            if state.is_congested || !has_quorum(state) {
                state.table.abandon_connect(state.verifier.timeouts_mut(), id);
            }
        }
    }

    /// Sends one of `ids` on a connection, if the connect limit allows it and no machine reports an overload.
    /// Returns the time at which more is due.
    pub(super) fn send_request(&mut self, state: &mut SyncState, ids: &[RequestId]) -> Duration {
        if !self.has_datagram_answer && state.has_datagram_answer() {
            // The earlier connects may have been lost in an outage.
            (self.has_datagram_answer, self.connect_counts) = (true, BTreeMap::new());
        }
        let mut wake_time = Duration::MAX;
        if let Some(id) = self.select_request(state, ids) {
            let now = state.now();
            wake_time =
                self.next_time.max(now + DIRECT_REQUEST_TIME.saturating_sub(state.clock().run_time()));
            wake_time = wake_time.max(state.find_next_connect_time().unwrap_or_default());
            if wake_time <= now {
                *self.connect_counts.entry(state.table.entries()[&id].endpoint).or_default() += 1;
                state.table.send(&mut state.verifier, id, Carrier::Stream);
                // The link may filter TCP instead, and have lost the earlier datagrams in an outage.
                if state.has_datagram_answer() {
                    state.table.send(&mut state.verifier, id, Carrier::Datagram);
                }
                let round_trip = state.verifier.timeouts().round_trip().unwrap_or_default();
                self.connect_deadlines.push((id, now + CONNECT_TIMEOUT.max(2 * round_trip)));
                self.next_time = now + CONNECT_INTERVAL;
                wake_time = self.next_time;
            }
        }
        self.connect_deadlines.iter().map(|(_, time)| *time).fold(wake_time, Duration::min)
    }

    fn select_request(&self, state: &SyncState, ids: &[RequestId]) -> Option<RequestId> {
        let (table, entries) = (&state.table, state.table.entries());
        if self.connect_counts.values().sum::<usize>() >= compute_connect_limit(state)
            || table.list_answering_machines().any(|endpoint| table.get_overload_mark(endpoint) == Some(true))
        {
            return None;
        }
        let count_connects =
            |id: &RequestId| self.connect_counts.get(&entries[id].endpoint).copied().unwrap_or(0);
        let candidates = ids.iter().copied().filter(|id| {
            let entry = &entries[id];
            let is_reachable = (entry.failed_attempt_count > 0 && !entry.is_unreachable)
                || table.get_answer_time(entry.endpoint).is_some();
            !entry.has_connection()
                && (!entry.is_data_request() || !has_quorum(state))
                && count_connects(id) < if is_reachable { MACHINE_CONNECT_LIMIT } else { 1 }
        });
        // A further machine of a peer that has answered adds nothing to the quorum.
        candidates.min_by_key(|id| {
            let entry = &entries[id];
            let is_further_machine =
                !entry.is_data_request() && state.evidence().peers()[entry.endpoint.peer].has_answered();
            (is_further_machine, count_connects(id), entry.endpoint.replica)
        })
    }
}

fn compute_connect_limit(state: &SyncState) -> usize {
    let (options, answer_count) = (&state.options, state.table.list_answering_machines().count());
    if state.has_datagram_answer() {
        return CONNECTS_PER_ANSWER * answer_count;
    }
    let may_lack_udp =
        options.transport == Transport::Datagrams && !options.has_used_datagrams && !options.follows_overload;
    if answer_count == 0 && may_lack_udp { UNANSWERED_CONNECT_LIMIT } else { 0 }
}
