//! Tells random loss, as under an overload, from peers that are dead or withhold data.
//!
//! A *congested* sync repeats single datagrams instead of making full attempts, and keeps to its cheapest plan. That only
//! delays timeouts, so a wrong diagnosis costs time and never selects a tip. See `journal/l1-l2-lasting-collapse.md`.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::Endpoint;

use super::{retry::RELAY_DURATION, state::SyncState};
use crate::requests::DatagramKind::{self, Claim, Data, Relay};

/// The fewest lossy machines that show congestion, if one has lost a request for its claim.
const LOSSY_MACHINE_COUNT: usize = 3;
/// The same otherwise: more than the hostile third of a list of 20, which may withhold data.
const WITHHOLDING_MACHINE_COUNT: usize = 8;
/// A sync that has claims but no quorum at this time draws the whole sample, because its first peers may be hostile.
const WIDENING_TIME: Duration = Duration::from_secs(18);
/// The same for any congested sync.
const CONGESTED_WIDENING_TIME: Duration = Duration::from_secs(38);

impl SyncState {
    /// Returns the machines that have left a datagram of one of `kinds` unanswered. One that answers only over Noise has lost nothing.
    pub(super) fn list_lossy_machines(&self, kinds: &[DatagramKind]) -> BTreeSet<Endpoint> {
        let (table, timeout) = (&self.table, self.table.get_retransmission_timeout());
        let lost = table.list_unanswered_datagrams().filter(|(endpoint, kind, sent_at)| {
            kinds.contains(kind)
                && self.now() >= *sent_at + timeout + RELAY_DURATION * u32::from(*kind == Relay)
                && (table.has_answered_datagram(*endpoint) || table.get_answer_time(*endpoint).is_none())
        });
        lost.map(|(endpoint, ..)| endpoint).collect()
    }

    /// Returns whether a machine has served data and has lost no datagram, which a network that filters UDP rarely allows.
    pub(super) fn has_lossless_machine(&self) -> bool {
        let lossy = self.list_lossy_machines(&[Claim, Relay, Data]);
        self.table.list_datagram_sources().any(|endpoint| {
            !self.get_machine(endpoint).answered_rounds.is_empty() && !lossy.contains(&endpoint)
        })
    }

    /// Returns the number of lossy machines that a direct or a relayed claim shows to be up.
    fn count_live_lossy_machines(&self, kinds: &[DatagramKind]) -> usize {
        let is_live = |endpoint: &Endpoint| {
            let peer = &self.evidence().peers()[endpoint.peer];
            self.table.has_answered_datagram(*endpoint) || (peer.has_answered() && peer.windows.len() == 1)
        };
        self.list_lossy_machines(kinds).into_iter().filter(is_live).count()
    }

    /// Returns whether the losses have another probable cause than an overload, or the options need the usual timeouts.
    fn has_other_cause(&self) -> bool {
        let evidence = self.evidence();
        self.table.has_link_fault()
            || self.table.entries().values().any(|entry| entry.has_datagram_failure)
            || evidence.list_drawn_peers().any(|(_, peer)| peer.wrong_reply.is_some())
            || evidence.policy().allows_overruling()
            // Only full attempts reach a machine without UDP, or end the window of a dead replica.
            || evidence.list_drawn_peers().any(|(index, peer)| !evidence.uses_datagrams(index) || peer.windows.len() > 1)
            || self.options.direct_peer_count < self.options.peer_count
    }

    fn has_random_loss(&self) -> bool {
        let live_count = self.count_live_lossy_machines(&[Claim, Relay, Data]);
        if live_count == 0 || !self.has_datagram_answer() {
            return false;
        }
        // A silent machine counts until there is a quorum, and it has been omitted by a relay or missed a full attempt.
        let lacks_quorum = self.evidence().check_quorum().is_err();
        let is_silent = |endpoint: &Endpoint| {
            !self.evidence().peers()[endpoint.peer].has_answered()
                && (lacks_quorum || !self.get_machine(*endpoint).is_overdue)
        };
        let silent_count = self.list_lossy_machines(&[Claim]).into_iter().filter(is_silent).count();
        let answering_count = self.table.list_answering_machines().count();
        self.count_live_lossy_machines(&[Data]) >= WITHHOLDING_MACHINE_COUNT
            || (silent_count + self.count_live_lossy_machines(&[Claim]) > 0
                && silent_count + self.count_live_lossy_machines(&[Claim, Relay])
                    >= (answering_count / 3).max(2)
                && silent_count + live_count >= LOSSY_MACHINE_COUNT)
    }

    pub(super) fn update_congestion(&mut self) {
        self.is_congestion_excluded = self.is_congestion_excluded || self.has_other_cause();
        self.is_congested = !self.is_congestion_excluded && self.has_random_loss();
    }

    /// Returns the time from which lasting losses make the sync draw the whole sample.
    pub(super) fn find_widening_time(&self) -> Option<Duration> {
        if self.is_congested {
            return Some(CONGESTED_WIDENING_TIME);
        }
        (!self.evidence().claims().is_empty() && self.evidence().check_quorum().is_err())
            .then_some(WIDENING_TIME)
    }
}
