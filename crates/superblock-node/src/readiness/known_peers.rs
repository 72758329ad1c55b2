//! Decides whether a node has heard the peers that it knows, which it must before it mines on an old tip or vouches for one. This
//! module performs no I/O and reads no clock. `journal/readiness-by-proof.md` has the counterexamples to simpler rules.
//!
//! A peer is *heard* once it answers a poll with no more work than the tip, and is not catching up. The *voters* are the listed
//! peers, or else the seeds, or else the remembered peers. The node needs, without a time limit, one of these:
//!
//! - It has heard more than half of the voters. A listed node counts itself, unless it mines.
//! - A ready listed peer confirms the tip, which that peer vouches for anyway. This is not enough for a miner.
//! - Any two ready peers confirm it, if the voters are remembered peers. Those cost an attacker nothing, so they cannot have a veto.
//! - The operator trusts the tip.
//!
//! From then on a miner waits `minority_timeout` for all other known peers, and any other node for one round of polls.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::Duration,
};

use rand::seq::SliceRandom;
use superblock_chain::Work;
use superblock_wire::{PeerAddress, PublicKey};
use tokio::time::Instant;

use super::{
    decision::{Observation, PeerKind, PeerObservation, ReadinessRules, Stage},
    timer::Timer,
};
use crate::peer::protocol::SyncStatus;

/// The voters, and the other known peers, that a node draws unless it mines. So the cost of a joint start is linear in the list.
const SAMPLE_SIZE: usize = 32;
/// The limit on the polls of one round.
const ROUND_SIZE: usize = 2 * SAMPLE_SIZE;
/// The pause after a pass doubles from the first of these to the second, or to the third while the tip is recent.
const INITIAL_BACKOFF: Duration = Duration::from_millis(250);
const OLD_TIP_BACKOFF: Duration = Duration::from_secs(1);
const RECENT_TIP_BACKOFF: Duration = Duration::from_secs(64);

/// The answers since the node's start, or since a miner's last fault or isolation.
#[derive(Default)]
struct Answers {
    heard_keys: HashSet<PublicKey>,
    heard_voter_count: usize,
    /// The polled peers whose last answer had more work than the tip.
    claimants: HashMap<PublicKey, PeerObservation>,
    /// The indexes of the addresses that have not been polled in this pass.
    queue: VecDeque<usize>,
    /// The passes over all unheard addresses that have begun.
    pass_count: u32,
    round_end_time: Option<Instant>,
    /// Since when one of the module's conditions has held.
    sufficient_since: Option<Instant>,
    is_complete: bool,
}

#[derive(Default)]
pub(super) struct KnownPeers {
    addresses: Vec<PeerAddress>,
    /// Each key of `addresses`, and whether it is a voter.
    keys: HashMap<PublicKey, bool>,
    voter_count: usize,
    has_own_vote: bool,
    has_remembered_voters: bool,
    answers: Answers,
    /// Whether the last decision lacked answers.
    needs_polls: bool,
}

impl KnownPeers {
    /// Sets the listed peers, the seeds and the remembered peers.
    pub fn replace_peers(&mut self, mut groups: [Vec<PeerAddress>; 3], own_key: PublicKey, is_miner: bool) {
        self.has_own_vote = !is_miner && groups[..2].iter().flatten().any(|peer| peer.key == own_key);
        groups.iter_mut().for_each(|group| group.retain(|peer| peer.key != own_key));
        let voter_index = groups.iter().position(|group| !group.is_empty()).unwrap_or(0);
        let voters = HashSet::<_>::from_iter(groups[voter_index].iter().map(|peer| peer.key));
        let addresses =
            HashSet::<_>::from_iter(groups.into_iter().flatten().map(PeerAddress::remove_signing_key));
        let mut keys = Vec::from_iter(HashSet::<_>::from_iter(addresses.iter().map(|peer| peer.key)));
        keys.shuffle(&mut rand::rng());
        let limit = if is_miner { usize::MAX } else { SAMPLE_SIZE };
        let draw_keys = |is_voter| {
            let voters = &voters;
            keys.iter()
                .filter(move |key| voters.contains(key) == is_voter)
                .take(limit)
                .map(move |key| (*key, is_voter))
        };
        self.keys = draw_keys(true).chain(draw_keys(false)).collect();
        self.addresses = addresses.into_iter().filter(|peer| self.keys.contains_key(&peer.key)).collect();
        (self.voter_count, self.has_remembered_voters) = (voters.len().min(limit), voter_index == 2);
        self.answers = Answers { is_complete: self.answers.is_complete, ..Answers::default() };
    }

    /// Makes the node hear its peers again.
    pub fn forget_answers(&mut self) {
        self.answers = Answers::default();
    }

    /// Returns the peers whose claims of more work the polls have found.
    pub fn list_claimants(&self) -> impl Iterator<Item = PeerObservation> {
        self.answers.claimants.values().copied()
    }

    /// Records the answer of `peer`, which has `key`, while the tip has `tip_work`.
    pub fn record_answer(&mut self, key: PublicKey, peer: PeerObservation, tip_work: Work) {
        let answers = &mut self.answers;
        let Some(&is_voter) = self.keys.get(&key).filter(|_| !answers.is_complete) else { return };
        if peer.claimed_work > tip_work {
            answers.claimants.insert(key, peer);
        } else if peer.status != SyncStatus::Behind && answers.heard_keys.insert(key) {
            answers.heard_voter_count += usize::from(is_voter);
        }
    }

    pub fn finish_round(&mut self, now: Instant) {
        // A round from before the answers were forgotten does not count.
        self.answers.round_end_time = (self.answers.pass_count > 0).then_some(now);
    }

    /// Returns the addresses to poll, if a round is due. The previous one must have finished.
    pub fn begin_round(&mut self, is_tip_recent: bool, timer: &mut Timer) -> Vec<PeerAddress> {
        let answers = &mut self.answers;
        let backoff = (INITIAL_BACKOFF * (1 << answers.pass_count.saturating_sub(1).min(16)))
            .min(if is_tip_recent { RECENT_TIP_BACKOFF } else { OLD_TIP_BACKOFF });
        let is_new_pass = answers.queue.is_empty();
        if !std::mem::take(&mut self.needs_polls)
            || (is_new_pass && answers.round_end_time.is_some_and(|time| !timer.has_passed(time + backoff)))
        {
            return Vec::new();
        }
        if is_new_pass {
            let is_unheard = |index: &usize| !answers.heard_keys.contains(&self.addresses[*index].key);
            answers.queue = (0..self.addresses.len()).filter(is_unheard).collect();
            answers.pass_count += 1;
        }
        let indexes = answers.queue.drain(..answers.queue.len().min(ROUND_SIZE));
        indexes.map(|index| self.addresses[index].clone()).collect()
    }

    /// Lets the next [`Self::begin_round`] poll, if answers are missing.
    pub fn request_polls(&mut self, rules: &ReadinessRules, state: &Observation) {
        // A miner does not rely on a recent tip: its clock may be in the past until the time server answers.
        self.needs_polls =
            !self.answers.is_complete && if rules.is_miner { !state.has_fault } else { !state.is_tip_recent };
    }

    /// Returns `None` if the tip is recent or the node has heard enough. The node must have no claim of more work to await.
    pub fn find_stage(
        &mut self,
        rules: &ReadinessRules,
        state: &Observation,
        timer: &mut Timer,
    ) -> Option<Stage> {
        let answers = &mut self.answers;
        let has_majority = 2 * answers.heard_voter_count + usize::from(self.has_own_vote) > self.voter_count;
        let has_ready_peer = match self.has_remembered_voters {
            true => {
                // One node can be both an outbound and an inbound peer.
                let outbound_count = state.count_ready_supporters(PeerKind::Discovered);
                outbound_count.max(state.count_ready_supporters(PeerKind::Inbound) - outbound_count) >= 2
            }
            false => !rules.is_miner && state.count_ready_supporters(PeerKind::Listed) > 0,
        };
        answers.sufficient_since =
            (has_majority || has_ready_peer).then(|| answers.sufficient_since.unwrap_or(timer.now));
        let needs_one_round = !rules.is_miner && (has_majority || !self.has_remembered_voters);
        let has_waited = answers.sufficient_since.is_some_and(|time| {
            (needs_one_round && answers.round_end_time.is_some())
                || timer.has_passed(time + rules.minority_timeout)
        });
        let unheard_count = self.keys.len() - answers.heard_keys.len();
        if unheard_count == 0 || has_waited || state.is_tip_trusted || (state.is_ready && !rules.is_miner) {
            (answers.is_complete, answers.claimants) = (true, HashMap::new());
        }
        let stage = Stage::UnheardPeers {
            tip_hash: state.tip.block.hash,
            heard_count: answers.heard_voter_count,
            voter_count: self.voter_count,
        };
        self.request_polls(rules, state);
        (!self.answers.is_complete && !state.is_tip_recent).then_some(stage)
    }
}
