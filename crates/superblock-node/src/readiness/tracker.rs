//! Decides when a node has caught up. This module performs no I/O and reads no clock.
//!
//! Only outbound peers, whose keys are authenticated, can show that the local tip is current. Any
//! of them may lie in both directions, so a claim of more work delays readiness for a bounded time,
//! and a claim of no more work suffices only if enough other evidence agrees. A seed's claim lasts
//! while new blocks of a heavier chain arrive, or the headers of a deep fork. If the tip may be over k blocks from that chain, this
//! also ends readiness. A minority's headers do either for one grace only, until they show more work.
//! All other keys share one grace, since keys cost nothing.
//! After a seed's headers have shown more work, or while most seeds claim more, `Settled` peers confirm nothing until `minority_timeout` has passed
//! without progress. No peer confirms a tip that is far behind most seeds.
//!
//! One outbound peer must claim no more work than the node has. The node is then ready:
//!
//! - at once, if that peer is `Ready`, and there is a quorum, or 3 such seeds, or a recent tip;
//! - after a short delay, if it is `Settled`, as after a simultaneous start, and there is a quorum;
//! - otherwise after `minority_timeout`.
//!
//! A quorum is a majority of the node and its seeds, or of a full set of outbound peers. A node without seeds needs no peer.

use std::{cmp::Ordering, collections::HashMap, time::Duration};

use superblock_chain::Work;
use superblock_wire::PublicKey;
use tokio::time::Instant;

use super::{Problem, fork_downloads::ForkDownloads};
use crate::{config::DEFAULT_PEER_TIMEOUT, peer::protocol::SyncStatus};

/// How long unfinished connection attempts delay readiness after the first one succeeded.
const DIAL_GRACE: Duration = Duration::from_secs(3);
/// How long a claim of more work delays readiness without any progress.
const CLAIM_GRACE: Duration = Duration::from_secs(5);
/// The time that each validated header adds to [`CLAIM_GRACE`], for a deep fork.
const GRACE_PER_HEADER: Duration = Duration::from_micros(10);
const MAXIMUM_HEADER_GRACE: Duration = Duration::from_secs(30);
/// How long a seed's fork keeps a starting node from mining. A cheap fork must not stop the honest miners.
const FORK_MINING_DELAY: Duration = Duration::from_secs(300);
/// Replaces [`CLAIM_GRACE`] for a seed while validated headers show more work. It exceeds the default
/// timeout of a response, so it does not end between two responses of a slow download.
pub(super) const DOWNLOAD_GRACE: Duration = DEFAULT_PEER_TIMEOUT.saturating_add(Duration::from_secs(2));
/// Replaces [`DOWNLOAD_GRACE`] until the first block arrives, unless most seeds claim more work.
const FIRST_BLOCK_GRACE: Duration = Duration::from_secs(8);
/// How long a quorum of settled peers must last, so that a heavier chain can cross a few hops.
const SETTLED_GRACE: Duration = Duration::from_millis(500);
/// The ready seeds that confirm a tip while most others do not answer.
const SUFFICIENT_READY_SEED_COUNT: usize = 3;

/// What a node that has not caught up waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Stage {
    #[error("none of {seed_count} seeds, and no other outbound peer, is connected")]
    NoPeers { seed_count: usize },
    #[error("the tip has work {tip_work}, and the network requires {minimum_work}")]
    BelowMinimumWork { tip_work: Work, minimum_work: Work },
    #[error("waiting for the first replies of more peers")]
    Connecting,
    #[error("the tip has work {tip_work}, and a peer claims {claimed_work}")]
    CatchingUp { tip_work: Work, claimed_work: Work },
    #[error(
        "{supporter_count} outbound peers confirm the tip, and {answered_seed_count} of {seed_count} seeds were heard"
    )]
    UnconfirmedTip { supporter_count: usize, answered_seed_count: usize, seed_count: usize },
}

impl Stage {
    pub fn get_status(self) -> SyncStatus {
        if matches!(self, Self::UnconfirmedTip { .. }) { SyncStatus::Settled } else { SyncStatus::Behind }
    }

    pub fn get_problem(self) -> Problem {
        match self {
            Self::NoPeers { .. } => Problem::NoPeers,
            Self::BelowMinimumWork { .. } => Problem::BelowMinimumWork,
            Self::Connecting => Problem::Connecting,
            Self::CatchingUp { .. } => Problem::CatchingUp,
            Self::UnconfirmedTip { .. } => Problem::UnconfirmedTip,
        }
    }
}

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
    /// Whether the current download replaces a full batch of stored blocks or more.
    pub has_deep_fork: bool,
    /// Whether its heavier chain replaces over k stored blocks.
    pub replaces_stable_block: bool,
    /// Whether a response with its bodies has begun to arrive.
    pub has_body_bytes: bool,
    /// The id of the peer that leads it, if that is another one.
    pub leader_id: Option<u64>,
    pub validated_header_count: u64,
    /// The work that the validated headers of the current download have shown, or 0.
    pub proven_work: Work,
    /// The work of the last block that was staged for this peer's chain, or 0.
    pub staged_work: Work,
}

impl PeerObservation {
    /// Returns the key of a seed. All other peers share `None`.
    pub(super) fn get_seed_key(&self) -> Option<PublicKey> {
        self.key.filter(|_| self.is_seed)
    }
}

/// The node's current state.
pub(crate) struct Observation {
    pub is_ready: bool,
    pub tip_work: Work,
    /// The work of k blocks at the tip's difficulty.
    pub suffix_work: Work,
    /// Whether the tip's timestamp is within one maximal step of the clock.
    pub is_tip_recent: bool,
    /// Whether a connection attempt, or the first request for a peer's time, is unfinished.
    pub is_dialing: bool,
    /// Whether the clock is disputed until a survey, which has a timeout, ends.
    pub is_awaiting_survey: bool,
    /// When the node last flushed a part of a longer heavier chain.
    pub last_partial_commit_time: Option<Instant>,
    /// The work of validated headers that lead the tip by over k blocks, if most seeds claim more work too, or that of
    /// a kept chain that the node is restoring.
    pub distant_work: Option<Work>,
    /// Whether most seeds that were heard claim more work.
    pub is_outvoted: bool,
    /// How the number of seeds with a lasting claim of more work compares with that of the other seeds.
    pub claimant_ordering: Ordering,
    pub peers: Vec<PeerObservation>,
}

/// The start times of the conditions that have held since the node last had no peers or was ready.
#[derive(Default)]
pub(crate) struct ReadinessTracker {
    connected_since: Option<Instant>,
    supported_since: Option<Instant>,
    quorum_since: Option<Instant>,
    /// Never refreshed, so that reconnecting or raising a claim gains no time. Indexed by seed key.
    claim_times: HashMap<Option<PublicKey>, Instant>,
    /// The highest `staged_work` by seed key, so that repeating a download is no progress.
    staged_works: HashMap<Option<PublicKey>, Work>,
    last_progress_time: Option<Instant>,
    /// The highest `validated_header_count` of any seed, and when it last rose.
    header_count: u64,
    last_header_time: Option<Instant>,
    /// The highest `proven_work` of any seed, which outlasts a failed attempt and a reconnect.
    proven_work: Work,
    /// When a deep fork point was first found, by seed key. On a slow link, the first batch can take longer than [`CLAIM_GRACE`].
    fork_point_times: HashMap<PublicKey, Instant>,
    /// The only field that outlasts readiness.
    pub(super) fork_downloads: ForkDownloads,
    /// When `fork_downloads` first prevented readiness, and whether the node was ready until then.
    fork_wait: Option<(Instant, bool)>,
}

impl ReadinessTracker {
    /// Returns `None` if the node has caught up at `now`, which must not decrease between calls.
    pub fn find_stage(&mut self, rules: &ReadinessRules, state: &Observation, now: Instant) -> Option<Stage> {
        let (ReadinessRules { seed_count, minimum_work, .. }, tip_work) = (*rules, state.tip_work);
        let is_isolated = seed_count > 0 && state.peers.iter().all(|peer| peer.key.is_none());
        self.fork_downloads.record_observation(state, now);
        let was_ready = state.is_ready || self.fork_wait.is_some_and(|(_, was_ready)| was_ready);
        let has_seed_support =
            if was_ready { state.claimant_ordering.is_gt() } else { state.claimant_ordering.is_ge() };
        let fork_work =
            self.fork_downloads.find_progress(tip_work, has_seed_support, now).map(|progress| progress.work);
        if is_isolated || tip_work < minimum_work || (state.is_ready && fork_work.is_none()) {
            self.reset_conditions();
            return match is_isolated {
                true => Some(Stage::NoPeers { seed_count }),
                false => {
                    (tip_work < minimum_work).then_some(Stage::BelowMinimumWork { tip_work, minimum_work })
                }
            };
        }
        let connected_since = *self.connected_since.get_or_insert(now);
        self.record_progress(state, now);
        if fork_work.is_some() {
            self.fork_wait.get_or_insert((now, state.is_ready));
        }
        let claimants =
            state.peers.iter().filter(|peer| self.get_claim_deadline(peer, state, now) > Some(now));
        let claimed_work = claimants.map(|peer| peer.claimed_work).max().or(fork_work);
        let claimed_work = claimed_work.or(state.distant_work).or(self.find_awaited_work(rules, state, now));
        let is_connecting =
            state.is_awaiting_survey || (state.is_dialing && now < connected_since + DIAL_GRACE);
        if claimed_work.is_some() || is_connecting {
            (self.supported_since, self.quorum_since) = (None, None);
            return Some(
                claimed_work
                    .map_or(Stage::Connecting, |claimed_work| Stage::CatchingUp { tip_work, claimed_work }),
            );
        }
        if seed_count == 0 { None } else { self.check_support(rules, state, now) }
    }

    /// Gives the peers' claims their whole grace again, but not their forks.
    pub fn reset_conditions(&mut self) {
        *self = Self { fork_downloads: std::mem::take(&mut self.fork_downloads), ..Self::default() };
    }

    /// Returns whether an unready node may mine on its tip, because it waits for a seed's download that may never end in a
    /// heavier chain.
    pub fn permits_mining(&self, state: &Observation, now: Instant) -> bool {
        self.fork_wait.is_some_and(|(start_time, was_ready)| {
            (was_ready || now >= start_time + FORK_MINING_DELAY)
                && state.last_partial_commit_time < Some(start_time)
        }) && state.distant_work.is_none()
            && state.peers.iter().any(|peer| peer.key.is_some() && peer.claimed_work <= state.tip_work)
    }

    /// Returns the work that a seed has proved or most seeds claim, while no ready peer confirms the lighter tip.
    fn find_awaited_work(&self, rules: &ReadinessRules, state: &Observation, now: Instant) -> Option<Work> {
        let start_time =
            self.connected_since.max(self.last_progress_time).max(state.last_partial_commit_time)?;
        let is_ready_supporter = |peer: &PeerObservation| {
            peer.key.is_some() && peer.status == SyncStatus::Ready && peer.claimed_work <= state.tip_work
        };
        let seeds = state.peers.iter().filter(|peer| peer.is_seed);
        let heavier_seeds = seeds
            .clone()
            .filter(|peer| peer.status == SyncStatus::Ready && peer.claimed_work > state.tip_work);
        // `state.is_outvoted` counts the node's own vote, which must not break a tie with ready seeds.
        let is_outvoted = state.is_outvoted || 2 * heavier_seeds.count() > seeds.clone().count();
        let seed_claims = seeds.filter(|peer| !peer.is_deferred && is_outvoted);
        let awaited_work = seed_claims.map(|peer| peer.claimed_work).fold(self.proven_work, Work::max);
        let start_time =
            self.last_header_time.filter(|_| is_outvoted).map_or(start_time, |time| time.max(start_time));
        let is_awaited = awaited_work > state.tip_work
            && now < start_time + rules.minority_timeout
            && !state.peers.iter().any(is_ready_supporter);
        is_awaited.then_some(awaited_work)
    }

    fn record_progress(&mut self, state: &Observation, now: Instant) {
        for peer in &state.peers {
            if let Some(key) = peer.get_seed_key()
                && peer.has_deep_fork
                && (peer.proven_work..peer.claimed_work).contains(&state.tip_work)
            {
                self.fork_point_times.entry(key).or_insert(now);
            }
            if peer.is_seed {
                if peer.validated_header_count > self.header_count {
                    (self.header_count, self.last_header_time) = (peer.validated_header_count, Some(now));
                }
                self.proven_work = self.proven_work.max(peer.proven_work).max(peer.staged_work);
            }
            let staged_work = self.staged_works.entry(peer.get_seed_key()).or_default();
            if peer.staged_work > *staged_work {
                *staged_work = peer.staged_work;
                // A completed download, such as that of each new block, must not renew a stalled claim.
                if peer.proven_work > 0
                    && peer.staged_work < peer.claimed_work
                    && peer.staged_work != state.tip_work
                {
                    self.last_progress_time = Some(now);
                }
            }
        }
    }

    /// Returns `None` if enough outbound peers confirm the tip.
    fn check_support(&mut self, rules: &ReadinessRules, state: &Observation, now: Instant) -> Option<Stage> {
        let outbound_peers = || state.peers.iter().filter(|peer| peer.key.is_some());
        let is_lighter = |peer: &PeerObservation| peer.claimed_work <= state.tip_work;
        let supporters =
            || outbound_peers().filter(|peer| is_lighter(peer) && peer.status != SyncStatus::Behind);
        let ready_supporters = || supporters().filter(|peer| peer.status == SyncStatus::Ready);
        // A peer that is catching up has not said yet how much work it knows of.
        let heard_peers =
            || outbound_peers().filter(|peer| peer.status != SyncStatus::Behind || !is_lighter(peer));
        let answered_seed_count = heard_peers().filter(|peer| peer.is_seed).count();
        let (supporter_count, seed_count) = (supporters().count(), rules.seed_count);
        let stage = Stage::UnconfirmedTip { supporter_count, answered_seed_count, seed_count };
        if supporter_count == 0 {
            return Some(stage);
        }
        let has_quorum = 2 * (answered_seed_count + 1) > seed_count + 1
            || (outbound_peers().count() >= rules.outbound_limit
                && 2 * heard_peers().count() > rules.outbound_limit);
        self.quorum_since = has_quorum.then(|| self.quorum_since.unwrap_or(now));
        let supported_since = *self.supported_since.get_or_insert(now);
        let is_ready = (ready_supporters().next().is_some() && (has_quorum || state.is_tip_recent))
            || ready_supporters().filter(|peer| peer.is_seed).count() >= SUFFICIENT_READY_SEED_COUNT
            || self.quorum_since.is_some_and(|since| now >= since + SETTLED_GRACE)
            || now >= supported_since + rules.minority_timeout;
        (!is_ready).then_some(stage)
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
        let claim_time = peer.key.map(|_| *self.claim_times.entry(peer.get_seed_key()).or_insert(now));
        let header_count = peer.validated_header_count.try_into().unwrap_or(u32::MAX);
        let header_grace = (GRACE_PER_HEADER * header_count).min(MAXIMUM_HEADER_GRACE);
        let start_time = claim_time.max(state.last_partial_commit_time);
        let is_downloading = peer.is_seed && self.proven_work > state.tip_work;
        let has_progress = self.last_progress_time.or(state.last_partial_commit_time).is_some();
        let download_grace =
            if has_progress || state.is_outvoted { DOWNLOAD_GRACE } else { FIRST_BLOCK_GRACE };
        let download_deadline = start_time
            .max(self.last_progress_time)
            .filter(|_| is_downloading)
            .map(|time| time + download_grace);
        let fork_time = peer.get_seed_key().and_then(|key| self.fork_point_times.get(&key).copied());
        let fork_deadline = fork_time.map(|time| time + DOWNLOAD_GRACE);
        Some(start_time? + CLAIM_GRACE + header_grace).max(download_deadline).max(fork_deadline)
    }
}

#[cfg(test)]
mod tests;
