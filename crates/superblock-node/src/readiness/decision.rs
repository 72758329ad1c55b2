//! Decides when a node has caught up, and when it may mine. This module performs no I/O and reads no clock.
//!
//! A peer may lie in both directions. So more work counts only once it is [proved](super::heavier_chains), and a claim of no more
//! work only if enough other evidence agrees. A node is ready when all of these hold:
//!
//! 1. **No distant chain is proved.** That ends the readiness of a ready node too, whichever peer has proved it.
//!    A miner also gets the proof from a peer that still downloads the chain. If no outbound peer supports it, a listed peer's
//!    report of such a download suffices.
//! 2. **Each claim of more work has had its wait** of [`CLAIM_TIMEOUT`], which only new blocks restart. All keys but the seeds'
//!    and the listed ones share one wait, since keys cost nothing. An inbound peer has no key, and delays only a miner with an old tip.
//! 3. **An outbound peer confirms the tip**, unless the node has no seeds:
//!    - at once, if that peer is `Ready`, and there is a quorum, or 3 such seeds, or a recent tip;
//!    - after [`SETTLED_DELAY`], if it is `Settled`, as after a simultaneous start, and a quorum does not outvote it;
//!    - otherwise after `minority_timeout`, or at once if the operator trusts the tip.
//! 4. **With an old tip, it has [heard the peers that it knows](super::known_peers).** A miner also gives the peers that know it
//!    [`LISTENING_DURATION`] to connect.
//!
//! A quorum is a majority of the node and its seeds, or of a full set of outbound peers. A ready node needs only 1, 4 and an
//! outbound peer.

use std::{collections::HashMap, time::Duration};

use superblock_chain::{Hash, Work};
use superblock_wire::PublicKey;
use tokio::time::Instant;

use super::{Problem, heavier_chains::HeavierChains, known_peers::KnownPeers, timer::Timer};
use crate::{claim_audit::LocalTip, peer::protocol::SyncStatus};

/// How long unfinished connection attempts delay readiness after the first one succeeded.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The time in which a claim of more work must be proved.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(8);
/// Replaces that for a listed peer while valid headers or opened blocks of a deep fork keep arriving, as on a slow link.
const SLOW_CLAIM_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit on all such waits together, which hostile seeds could otherwise take in turn.
const TOTAL_SLOW_CLAIM_TIMEOUT: Duration = Duration::from_secs(300);
/// The longest gap between two such arrivals. On a full link of 24 kbit/s, one lost packet causes a gap of over 8 s.
const FORK_DATA_TIMEOUT: Duration = Duration::from_secs(20);
/// A node redials its seed each second, and a lost connect is repeated after at most 3 s.
const LISTENING_DURATION: Duration = Duration::from_secs(4);
/// How long a quorum of settled peers must last, so that a heavier chain can cross a few hops.
const SETTLED_DELAY: Duration = Duration::from_millis(500);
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
    AwaitingProof { tip_work: Work, claimed_work: Work },
    #[error("the tip has work {tip_work}, and another chain has {proven_work}")]
    CatchingUp { tip_work: Work, proven_work: Work },
    #[error(
        "{supporter_count} outbound peers confirm the tip, and {heard_count} of {seed_count} seeds were heard"
    )]
    UnconfirmedTip { supporter_count: usize, heard_count: usize, seed_count: usize },
    #[error(
        "the tip is old, and {heard_count} of {voter_count} listed or earlier peers have no newer blocks; the node needs \
         {required_count}, and briefly awaits the rest; {unreached_count} addresses that a miner awaits have not answered so; if they are gone for good, remove them from its list, or set `trusted_tip` to {tip_hash}"
    )]
    UnheardPeers {
        tip_hash: Hash,
        heard_count: usize,
        required_count: usize,
        voter_count: usize,
        unreached_count: usize,
    },
    #[error(
        "the tip is old, and this miner knows no peer that could have newer blocks; add the network's nodes to `peers`, \
         or if none has newer blocks, set `trusted_tip` to {tip_hash}"
    )]
    NoKnownPeers { tip_hash: Hash },
}

impl Stage {
    pub fn get_status(self) -> SyncStatus {
        match self {
            Self::UnconfirmedTip { .. } | Self::UnheardPeers { .. } | Self::NoKnownPeers { .. } => {
                SyncStatus::Settled
            }
            _ => SyncStatus::Behind,
        }
    }

    pub fn get_problem(self) -> Problem {
        match self {
            Self::NoPeers { .. } => Problem::NoPeers,
            Self::BelowMinimumWork { .. } => Problem::BelowMinimumWork,
            Self::Connecting => Problem::Connecting,
            Self::AwaitingProof { .. } | Self::CatchingUp { .. } => Problem::CatchingUp,
            Self::UnconfirmedTip { .. } => Problem::UnconfirmedTip,
            Self::UnheardPeers { .. } | Self::NoKnownPeers { .. } => Problem::UnheardPeers,
        }
    }
}

/// The inputs of the decision that the configuration sets.
#[derive(Clone, Copy)]
pub(super) struct ReadinessRules {
    pub minimum_work: Work,
    pub seed_count: usize,
    pub outbound_limit: usize,
    /// See [`crate::PeerConfig::minority_timeout`].
    pub minority_timeout: Duration,
    pub is_miner: bool,
}

/// How a node knows a connected peer. Each variant but the first has an authenticated key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PeerKind {
    Inbound,
    Discovered,
    /// The network file or the signed list names it.
    Listed,
    Seed,
}

/// One connected peer.
#[derive(Clone, Copy)]
pub(super) struct PeerObservation {
    pub kind: PeerKind,
    /// The key of a seed or listed peer.
    pub listed_key: Option<PublicKey>,
    pub claimed_work: Work,
    pub status: SyncStatus,
    /// Whether its chain continues with a block from the future.
    pub is_deferred: bool,
    /// The work of the distant chain that it says it downloads, or 0. Only a miner asks.
    pub pending_work: Work,
}

/// The node's current state.
pub(super) struct Observation {
    pub is_ready: bool,
    pub has_fault: bool,
    pub tip: LocalTip,
    /// Whether the tip's timestamp is within one maximal step of the clock.
    pub is_tip_recent: bool,
    /// Whether the operator has stated that no peer has newer blocks.
    pub is_tip_trusted: bool,
    /// Whether a connection attempt, or the first request for a peer's time, is unfinished.
    pub is_dialing: bool,
    /// Whether the clock is disputed until a survey, which has a timeout, ends.
    pub is_awaiting_survey: bool,
    /// The work of a heavier chain that the node had set aside, and is restoring.
    pub kept_work: Option<Work>,
    /// Whether the seeds that claim more work outnumber the node and the other seeds that were heard.
    pub has_heavier_majority: bool,
    pub peers: Vec<PeerObservation>,
}

impl Observation {
    /// Returns the peers of at least `kind`.
    fn list_peers(&self, kind: PeerKind) -> impl Iterator<Item = &PeerObservation> + Clone {
        self.peers.iter().filter(move |peer| peer.kind >= kind)
    }

    fn list_claimants(&self, kind: PeerKind) -> impl Iterator<Item = &PeerObservation> {
        self.list_peers(kind).filter(|peer| peer.claimed_work > self.tip.block.work && !peer.is_deferred)
    }

    fn list_supporters(&self, kind: PeerKind) -> impl Iterator<Item = &PeerObservation> + Clone {
        self.list_peers(kind)
            .filter(|peer| peer.claimed_work <= self.tip.block.work && peer.status != SyncStatus::Behind)
    }

    pub fn count_ready_supporters(&self, kind: PeerKind) -> usize {
        self.list_supporters(kind).filter(|peer| peer.status == SyncStatus::Ready).count()
    }

    /// Returns the most work above the tip that a listed peer downloads. That is unproved, so one supporter overrules it.
    fn find_pending_work(&self) -> Option<Work> {
        let peers = self.list_peers(PeerKind::Listed).filter(|peer| peer.status == SyncStatus::Behind);
        peers.map(|peer| peer.pending_work).max().filter(|work| {
            *work > self.tip.block.work && self.list_supporters(PeerKind::Discovered).next().is_none()
        })
    }

    /// A peer that is catching up has not said yet how much work it knows of.
    fn count_heard_peers(&self, kind: PeerKind) -> usize {
        self.list_peers(kind)
            .filter(|peer| peer.status != SyncStatus::Behind || peer.claimed_work > self.tip.block.work)
            .count()
    }

    /// Returns whether the node has heard a quorum.
    fn has_quorum(&self, &ReadinessRules { seed_count, outbound_limit, .. }: &ReadinessRules) -> bool {
        2 * (self.count_heard_peers(PeerKind::Seed) + 1) > seed_count + 1
            || (self.list_peers(PeerKind::Discovered).count() >= outbound_limit
                && 2 * self.count_heard_peers(PeerKind::Discovered) > outbound_limit)
    }

    /// The node's own vote breaks no tie with ready seeds.
    fn is_outvoted(&self) -> bool {
        let ready_claimants =
            self.list_claimants(PeerKind::Seed).filter(|peer| peer.status == SyncStatus::Ready);
        (self.has_heavier_majority && self.list_claimants(PeerKind::Seed).next().is_some())
            || 2 * ready_claimants.count() > self.list_peers(PeerKind::Seed).count()
    }
}

/// The start times of the conditions that have held since the node was last ready, isolated or faulty.
#[derive(Default)]
struct Conditions {
    connected_since: Option<Instant>,
    supported_since: Option<Instant>,
    quorum_since: Option<Instant>,
    /// Whether a peer's download ended the readiness. Repeated blocks can keep all peers behind for ever.
    is_stopped_by_peers: bool,
    /// By `listed_key`. Reconnecting or raising a claim gains no time.
    claim_times: HashMap<Option<PublicKey>, Instant>,
}

#[derive(Default)]
pub(super) struct ReadinessDecision {
    pub heavier_chains: HeavierChains,
    pub known_peers: KnownPeers,
    conditions: Conditions,
    /// Whether the node has been ready since its start.
    pub has_been_ready: bool,
}

impl ReadinessDecision {
    /// Returns `None` if the node has caught up at the time of `timer`, which must not decrease between calls.
    pub fn find_stage(
        &mut self,
        rules: &ReadinessRules,
        state: &Observation,
        timer: &mut Timer,
    ) -> Option<Stage> {
        let now = timer.now;
        let (ReadinessRules { seed_count, minimum_work, .. }, tip_work) = (*rules, state.tip.block.work);
        if seed_count > 0 && state.list_peers(PeerKind::Discovered).next().is_none() {
            self.reset_conditions(rules);
            return Some(Stage::NoPeers { seed_count });
        }
        if tip_work < minimum_work {
            self.reset_conditions(rules);
            return Some(Stage::BelowMinimumWork { tip_work, minimum_work });
        }
        self.heavier_chains.list_deadlines().for_each(|deadline| timer.schedule_update(deadline));
        let proven_work = self.heavier_chains.list_chains(now).map(|chain| chain.tip.work).max();
        let pending_work = state.find_pending_work();
        if state.is_ready {
            self.has_been_ready = true;
            self.conditions =
                Conditions { is_stopped_by_peers: pending_work.is_some(), ..Conditions::default() };
            self.heavier_chains.reset_progress();
            let stage = (proven_work.map(|proven_work| Stage::CatchingUp { tip_work, proven_work }))
                .or(pending_work.map(|claimed_work| Stage::AwaitingProof { tip_work, claimed_work }));
            return stage.or_else(|| self.known_peers.find_stage(rules, state, timer));
        }
        let connected_since = *self.conditions.connected_since.get_or_insert(now);
        let is_stale_miner = rules.is_miner && !state.is_tip_recent && !state.has_fault;
        let is_connecting = state.is_awaiting_survey
            || (state.is_dialing && !timer.has_passed(connected_since + DIAL_TIMEOUT))
            || (is_stale_miner && !timer.has_passed(connected_since + LISTENING_DURATION));
        let claimants =
            state.list_claimants(if is_stale_miner { PeerKind::Inbound } else { PeerKind::Discovered });
        let polled_claimants = self.known_peers.list_claimants().filter(|peer| peer.claimed_work > tip_work);
        let claimed_work = Vec::from_iter(claimants.copied().chain(polled_claimants))
            .iter()
            .filter(|peer| !timer.has_passed(self.get_claim_deadline(peer, now)))
            .map(|peer| peer.claimed_work)
            .chain(pending_work)
            .max();
        if pending_work.is_some() {
            // The end of a peer's download brings a new claim, which needs its whole wait.
            self.conditions.claim_times.clear();
        }
        let stage =
            (proven_work.max(state.kept_work).map(|proven_work| Stage::CatchingUp { tip_work, proven_work }))
                .or(claimed_work.map(|claimed_work| Stage::AwaitingProof { tip_work, claimed_work }))
                .or(is_connecting.then_some(Stage::Connecting));
        if stage == Some(Stage::Connecting) {
            self.known_peers.request_polls(rules, state);
        }
        if stage.is_some() {
            (self.conditions.supported_since, self.conditions.quorum_since) = (None, None);
            return stage;
        }
        let support_stage = self.check_support(rules, state, timer).filter(|_| !state.is_tip_trusted);
        self.known_peers.find_stage(rules, state, timer).or(support_stage)
    }

    /// Gives each claim its whole wait again, and stops the miner until the node is ready. A miner may have missed blocks
    /// meanwhile, or have been resumed from a snapshot, so it hears its peers again.
    pub fn reset_conditions(&mut self, rules: &ReadinessRules) {
        self.conditions = Conditions::default();
        if rules.is_miner {
            self.known_peers.forget_answers();
        }
    }

    /// Returns whether a node that a distant chain keeps unready, directly or through its peers, may mine on its own tip, which an
    /// outbound peer must share. That chain may have stable blocks, so the miner competes with it only once its download has stopped advancing.
    pub fn permits_mining(&mut self, rules: &ReadinessRules, state: &Observation, timer: &mut Timer) -> bool {
        let now = timer.now;
        if state.kept_work.or(state.find_pending_work()).is_some() {
            return false;
        }
        // A peer's download also ends by its success, which the peer then claims.
        let has_awaited_peers = self.conditions.is_stopped_by_peers
            && state
                .list_claimants(PeerKind::Discovered)
                .all(|peer| timer.has_passed(self.get_claim_deadline(peer, now)));
        (has_awaited_peers || self.heavier_chains.list_chains(now).next().is_some())
            && !self.heavier_chains.has_advancing_chain(now)
            && state.list_peers(PeerKind::Discovered).any(|peer| peer.claimed_work <= state.tip.block.work)
            && self.known_peers.find_stage(rules, state, timer).is_none()
    }

    /// Returns the time until which the claim of `peer` delays readiness without a proof.
    fn get_claim_deadline(&mut self, peer: &PeerObservation, now: Instant) -> Instant {
        let claim_time = *self.conditions.claim_times.entry(peer.listed_key).or_insert(now);
        let first_claim_time = self.conditions.claim_times.values().copied().fold(claim_time, Instant::min);
        let [start_time, first_start_time] = [claim_time, first_claim_time]
            .map(|time| self.heavier_chains.block_time.map_or(time, |block_time| block_time.max(time)));
        let slow_deadline =
            (start_time + SLOW_CLAIM_TIMEOUT).min(first_start_time + TOTAL_SLOW_CLAIM_TIMEOUT);
        let data_time = self.heavier_chains.fork_data_time.filter(|_| peer.listed_key.is_some());
        let data_deadline = data_time.map(|time| (time + FORK_DATA_TIMEOUT).min(slow_deadline));
        (start_time + CLAIM_TIMEOUT).max(data_deadline.unwrap_or(start_time))
    }

    /// Returns `None` if the node has no seeds, or enough outbound peers confirm the tip.
    fn check_support(
        &mut self,
        rules: &ReadinessRules,
        state: &Observation,
        timer: &mut Timer,
    ) -> Option<Stage> {
        let now = timer.now;
        let (supporter_count, seed_count) =
            (state.list_supporters(PeerKind::Discovered).count(), rules.seed_count);
        let stage = Stage::UnconfirmedTip {
            supporter_count,
            heard_count: state.count_heard_peers(PeerKind::Seed),
            seed_count,
        };
        if seed_count == 0 || supporter_count == 0 {
            return (seed_count > 0).then_some(stage);
        }
        let Conditions { supported_since, quorum_since, .. } = &mut self.conditions;
        let has_quorum = state.has_quorum(rules);
        *quorum_since = (has_quorum && !state.is_outvoted()).then(|| quorum_since.unwrap_or(now));
        let is_confirmed = (state.count_ready_supporters(PeerKind::Discovered) > 0
            && (has_quorum || state.is_tip_recent))
            || state.count_ready_supporters(PeerKind::Seed) >= SUFFICIENT_READY_SEED_COUNT
            || quorum_since.is_some_and(|since| timer.has_passed(since + SETTLED_DELAY))
            || timer.has_passed(*supported_since.get_or_insert(now) + rules.minority_timeout);
        (!is_confirmed).then_some(stage)
    }
}

#[cfg(test)]
mod tests;
