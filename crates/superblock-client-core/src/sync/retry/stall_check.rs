//! The datagrams with which a congested sync tells a stall from losses, before it names any peer.
//!
//! Such a sync holds back its full attempts, and its few repeats can all be lost. Overloaded nodes and lossy links pass one of
//! many flights, and stallers pass none.

use std::{collections::BTreeMap, time::Duration};

use superblock_verifier::{Endpoint, RequestId};

use crate::sync::state::{Purpose, SyncState};

/// The unanswered flights in a row that show a stall. A link that loses 25% each way gives that once in 20,000 checks.
const STALL_FLIGHT_COUNT: u32 = 12;
/// The flights of one sync's checks, the answered ones included.
const MAXIMUM_FLIGHT_COUNT: u32 = 48;
/// The flights that show a stall end this long before the deadline.
const DEADLINE_MARGIN: Duration = Duration::from_secs(3);
/// The same with `supporter_count`, which leaves the time to overrule the stallers.
const OVERRULING_MARGIN: Duration = Duration::from_secs(30);

/// A later deadline does not delay the check.
const LATEST_END_TIME: Duration = Duration::from_secs(45);

#[derive(Debug, Default)]
pub(super) struct StallCheck {
    flight_count: u32,
    /// By machine, the flights since data last arrived.
    unanswered_counts: BTreeMap<Endpoint, u32>,
    /// The result of [`SyncState::count_data_replies`] at the last step.
    reply_count: usize,
    /// The time at which the last flight counts as lost.
    loss_time: Duration,
}

impl StallCheck {
    /// Near the deadline, repeats the rounds of an unserved tip one at a time. Returns the time at which more is due.
    pub(super) fn send_flight(&mut self, state: &mut SyncState) -> Duration {
        if !state.is_congested {
            return Duration::MAX;
        }
        if std::mem::replace(&mut self.reply_count, state.count_data_replies()) != self.reply_count {
            self.unanswered_counts.clear();
        }
        let (now, timeout) = (state.now(), state.table.get_retransmission_timeout());
        let margin =
            if state.evidence().policy().allows_overruling() { OVERRULING_MARGIN } else { DEADLINE_MARGIN };
        let deadline = state.options.deadline.min(LATEST_END_TIME);
        let start_time = deadline.saturating_sub(timeout * STALL_FLIGHT_COUNT + margin).max(deadline / 4);
        let due_time = self.loss_time.max(now + start_time.saturating_sub(state.clock().elapsed()));
        if now < due_time {
            return due_time;
        }
        if self.unanswered_counts.values().sum::<u32>() >= STALL_FLIGHT_COUNT {
            let peers = self.unanswered_counts.keys().map(|endpoint| endpoint.peer);
            let new_peers = Vec::from_iter(peers.filter(|peer| !state.has_failed_stall_check(*peer)));
            state.stall_times.extend(new_peers.iter().map(|peer| (*peer, now)));
            if !new_peers.is_empty() {
                // That can end the congestion.
                return now;
            }
        }
        let Some((id, endpoint)) = self.select_round(state) else { return Duration::MAX };
        state.table.send_whole_flight(&mut state.verifier, id);
        self.flight_count += 1;
        *self.unanswered_counts.entry(endpoint).or_default() += 1;
        self.loss_time = state.table.compute_loss_time(state.verifier.timeouts(), id).max(now + timeout);
        self.loss_time
    }

    /// Returns the round at the least tried claimant that has not failed the check.
    fn select_round(&self, state: &SyncState) -> Option<(RequestId, Endpoint)> {
        let (leader, _) = state.find_unserved_tip().filter(|_| self.flight_count < MAXIMUM_FLIGHT_COUNT)?;
        let rounds = state.list_requests().filter(|(_, entry, purpose)| {
            matches!(purpose, Purpose::Round { tip, .. } if *tip == leader)
                && entry.uses_datagrams
                && !state.has_failed_stall_check(entry.endpoint.peer)
        });
        let count_peer_flights = |peer| -> u32 {
            self.unanswered_counts
                .iter()
                .filter(|(endpoint, _)| endpoint.peer == peer)
                .map(|(_, count)| count)
                .sum()
        };
        rounds.map(|(id, entry, _)| (id, entry.endpoint)).min_by_key(|(_, endpoint)| {
            (
                count_peer_flights(endpoint.peer),
                self.unanswered_counts.get(endpoint),
                !state.table.has_cookie(*endpoint),
            )
        })
    }
}
