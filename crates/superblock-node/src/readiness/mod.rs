//! Decides when a node has caught up. This module performs no I/O and reads no clock.
//!
//! Only outbound peers, whose keys are authenticated, can show that the local tip is current. Any
//! of them may lie in both directions, so a claim of more work delays readiness for a bounded time,
//! and a claim of no more work suffices only if enough other evidence agrees.

mod problems;
mod watchdog;

use std::{collections::HashMap, time::Duration};

use superblock_chain::Work;
use superblock_wire::PublicKey;
use tokio::time::Instant;

pub use self::problems::{Problem, ProblemSet};
pub(crate) use self::{
    problems::ProblemGauges,
    watchdog::{ChainProgress, run_watchdog},
};
use crate::peer::protocol::SyncStatus;

/// How long unfinished connection attempts delay readiness after the first one succeeded.
const DIAL_GRACE: Duration = Duration::from_secs(3);
/// How long a claim of more work delays readiness without any progress.
const CLAIM_GRACE: Duration = Duration::from_secs(5);
/// The time that each validated header adds to [`CLAIM_GRACE`], for a deep fork.
const GRACE_PER_HEADER: Duration = Duration::from_micros(10);
const MAXIMUM_HEADER_GRACE: Duration = Duration::from_secs(30);
/// The number of keys beyond which only seeds' claims delay readiness, since keys cost nothing.
const MAXIMUM_CLAIMANT_COUNT: usize = 16;
/// How long a quorum of settled peers must last, so that a heavier chain can cross a few hops.
const SETTLED_GRACE: Duration = Duration::from_millis(500);

/// The fixed inputs of the decision.
#[derive(Clone, Copy)]
pub(crate) struct ReadinessRules {
    pub minimum_work: Work,
    pub seed_count: usize,
    pub outbound_limit: usize,
    /// How long a node that hears only a minority of its seeds waits before it trusts that minority.
    pub minority_timeout: Duration,
}

/// One connected peer.
#[derive(Clone, Copy)]
pub(crate) struct PeerObservation {
    /// The key of an outbound peer.
    pub key: Option<PublicKey>,
    pub is_seed: bool,
    pub claimed_work: Work,
    pub status: SyncStatus,
    pub is_deferred: bool,
    pub validated_header_count: u64,
}

/// The node's current state.
pub(crate) struct Observation {
    pub is_ready: bool,
    pub tip_work: Work,
    /// Whether the tip's timestamp is within one maximal step of the clock.
    pub is_tip_recent: bool,
    pub is_dialing: bool,
    /// When the node last flushed a part of a longer heavier chain.
    pub last_partial_commit_time: Option<Instant>,
    pub peers: Vec<PeerObservation>,
}

/// The start times of the conditions that have held since the node last had no peers or was ready.
#[derive(Default)]
pub(crate) struct ReadinessTracker {
    connected_since: Option<Instant>,
    supported_since: Option<Instant>,
    quorum_since: Option<Instant>,
    /// Never refreshed, so that reconnecting or raising a claim gains no time.
    claim_times: HashMap<PublicKey, Instant>,
}

impl ReadinessTracker {
    /// Returns the status at `now`, which must not decrease between calls.
    pub fn update_status(&mut self, rules: &ReadinessRules, state: &Observation, now: Instant) -> SyncStatus {
        let outbound_peers = || state.peers.iter().filter(|peer| peer.key.is_some());
        let is_isolated = rules.seed_count > 0 && outbound_peers().next().is_none();
        if is_isolated || state.tip_work < rules.minimum_work {
            *self = Self::default();
            return SyncStatus::Behind;
        }
        if state.is_ready {
            *self = Self::default();
            return SyncStatus::Ready;
        }
        let connected_since = *self.connected_since.get_or_insert(now);
        let claim_deadline =
            state.peers.iter().filter_map(|peer| self.get_claim_deadline(peer, state, now)).max();
        if claim_deadline > Some(now) || (state.is_dialing && now < connected_since + DIAL_GRACE) {
            (self.supported_since, self.quorum_since) = (None, None);
            return SyncStatus::Behind;
        }
        if rules.seed_count == 0 {
            return SyncStatus::Ready;
        }

        let is_supporter = |peer: &PeerObservation| peer.claimed_work <= state.tip_work;
        let Some(support) = outbound_peers()
            .filter(|peer| is_supporter(peer) && peer.status != SyncStatus::Behind)
            .map(|peer| peer.status)
            .max_by_key(|status| *status == SyncStatus::Ready)
        else {
            return SyncStatus::Settled;
        };
        // A peer that is catching up has not said yet how much work it knows of.
        let heard_peers =
            || outbound_peers().filter(|peer| peer.status != SyncStatus::Behind || !is_supporter(peer));
        let heard_seed_count = heard_peers().filter(|peer| peer.is_seed).count();
        let has_quorum = 2 * (heard_seed_count + 1) > rules.seed_count + 1
            || (outbound_peers().count() >= rules.outbound_limit
                && 2 * heard_peers().count() > rules.outbound_limit);
        self.quorum_since = has_quorum.then(|| self.quorum_since.unwrap_or(now));
        let supported_since = *self.supported_since.get_or_insert(now);
        let is_ready = (support == SyncStatus::Ready && (has_quorum || state.is_tip_recent))
            || self.quorum_since.is_some_and(|since| now >= since + SETTLED_GRACE)
            || now >= supported_since + rules.minority_timeout;
        if is_ready { SyncStatus::Ready } else { SyncStatus::Settled }
    }

    /// Returns the time until which `peer`'s claim of more work delays readiness.
    fn get_claim_deadline(
        &mut self,
        peer: &PeerObservation,
        state: &Observation,
        now: Instant,
    ) -> Option<Instant> {
        if peer.claimed_work <= state.tip_work || peer.is_deferred {
            return None;
        }
        let claim_time = peer.key.and_then(|key| {
            if peer.is_seed || self.claim_times.len() < MAXIMUM_CLAIMANT_COUNT {
                self.claim_times.entry(key).or_insert(now);
            }
            self.claim_times.get(&key).copied()
        });
        let header_count = peer.validated_header_count.try_into().unwrap_or(u32::MAX);
        let header_grace = (GRACE_PER_HEADER * header_count).min(MAXIMUM_HEADER_GRACE);
        Some(claim_time.max(state.last_partial_commit_time)? + CLAIM_GRACE + header_grace)
    }
}

#[cfg(test)]
mod tests;
