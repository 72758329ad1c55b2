//! Decides whether a node has heard the peers that it knows, which it must before it mines on an old tip or vouches for one. This
//! module performs no I/O and reads no clock.
//!
//! A peer is *heard* once it answers a poll with no more work than the tip, and is not catching up. The *voters* are the listed
//! peers, or else the seeds, or else the remembered peers. Without a time limit, the node needs the operator to trust the tip, or:
//!
//! | node | needs |
//! |---|---|
//! | a miner with a restored directory, or one that has lacked over k old blocks | every voter, because any of them may have its tip from this miner |
//! | another miner | over half of the voters, itself included if it is listed |
//! | any miner without voters | the blocks of a *witness*, a peer that was ready with more work when it dialed, and every peer that a witness knows |
//! | a node that does not mine | over half of the voters, or a ready listed peer, or two ready peers instead of remembered voters |
//!
//! From then on a miner waits `minority_timeout` for the other voters, and a restored one for all known peers. Otherwise one pass
//! of polls suffices. A voter can have several *machines*, and so can the miner's own key. A miner waits for each like for a voter.
//! A restored one also needs the listed monitors, and a single address of its own key, which may be another machine's.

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
use crate::{claim_audit::LocalTip, peer::protocol::SyncStatus};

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
    /// The machines that have answered with no more work than the tip, even while they were catching up.
    reached_machines: HashSet<PeerAddress>,
    /// Those of them that were not catching up.
    heard_machines: HashSet<PeerAddress>,
    /// The polled peers whose last answer had more work than the tip.
    claimants: HashMap<PublicKey, PeerObservation>,
    /// The indexes of the addresses that have not been polled in this pass.
    queue: VecDeque<usize>,
    /// The passes over all unheard addresses that have begun.
    pass_count: u32,
    round_end_time: Option<Instant>,
    has_finished_pass: bool,
    /// The least work of a peer that was ready and ahead of the tip when it connected. That readiness is not due to this node.
    witnessed_work: Option<Work>,
    /// Since when one of the module's conditions has held.
    sufficient_since: Option<Instant>,
    is_complete: bool,
}

#[derive(Default)]
pub(super) struct KnownPeers {
    addresses: Vec<PeerAddress>,
    /// For a miner, the voters' addresses, and those of its own key if that has several. It answers one of those itself.
    machines: HashSet<PeerAddress>,
    /// The further addresses that a miner needs while `is_restored`.
    restore_machines: HashSet<PeerAddress>,
    /// Each other key of `addresses`, and whether it is a voter.
    keys: HashMap<PublicKey, bool>,
    voter_count: usize,
    has_own_vote: bool,
    has_remembered_voters: bool,
    /// Whether the voters are those of witnesses.
    has_witness_voters: bool,
    /// Whether the data directory is from a backup or has lacked over k old blocks, and has had no recent tip since.
    pub is_restored: bool,
    /// The least work that leads by over k blocks the first tip, or the last one on which a miner could mine.
    leading_work: Option<Work>,
    answers: Answers,
    /// Whether the last decision lacked answers.
    needs_polls: bool,
}

impl KnownPeers {
    /// Sets the listed peers, the seeds and the remembered peers.
    pub fn replace_peers(&mut self, mut groups: [Vec<PeerAddress>; 3], own_key: PublicKey, is_miner: bool) {
        let own_addresses = groups.each_ref().map(|group| {
            HashSet::<_>::from_iter(
                group.iter().filter(|peer| peer.key == own_key).cloned().map(PeerAddress::remove_signing_key),
            )
        });
        let has_own_key = own_addresses.each_ref().map(|addresses| !addresses.is_empty());
        groups.iter_mut().for_each(|group| group.retain(|peer| peer.key != own_key));
        let voter_index = groups.iter().position(|group| !group.is_empty()).unwrap_or(0);
        self.has_own_vote = if is_miner {
            voter_index < 2 && has_own_key[voter_index]
        } else {
            has_own_key[..2].contains(&true)
        };
        let voters = HashSet::<_>::from_iter(groups[voter_index].iter().map(|peer| peer.key));
        let replicas = own_addresses.into_iter().take(2).find(|addresses| addresses.len() > 1);
        let voter_addresses = groups[voter_index].iter().cloned().map(PeerAddress::remove_signing_key);
        self.machines = voter_addresses.chain(replicas.into_iter().flatten()).filter(|_| is_miner).collect();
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
        self.addresses.extend(self.machines.iter().filter(|peer| peer.key == own_key).cloned());
        (self.voter_count, self.has_remembered_voters) = (voters.len().min(limit), voter_index == 2);
        self.has_witness_voters = false;
        self.restore_machines.clear();
        self.answers = Answers { is_complete: self.answers.is_complete, ..Answers::default() };
    }

    /// Adds `addresses` to those that a restored miner needs, until the next [`Self::replace_peers`].
    pub fn add_restore_machines(&mut self, addresses: Vec<PeerAddress>) {
        for address in addresses.into_iter().map(PeerAddress::remove_signing_key) {
            if !self.addresses.contains(&address) {
                self.addresses.push(address.clone());
            }
            self.restore_machines.insert(address);
        }
    }

    /// Records a miner's tip, and returns whether that newly shows that its directory was outdated, as a snapshot or a new copy of
    /// the history is. Its own vote then repeats that of the peer which had the blocks.
    pub fn record_miner_tip(&mut self, tip: LocalTip, is_tip_recent: bool) -> bool {
        self.leading_work.take_if(|_| is_tip_recent || self.answers.is_complete);
        tip.block.work >= *self.leading_work.get_or_insert(tip.get_leading_work())
            && !std::mem::replace(&mut self.is_restored, true)
    }

    /// Makes the node hear its peers again.
    pub fn forget_answers(&mut self) {
        self.answers = Answers::default();
    }

    /// Returns the peers whose claims of more work the polls have found.
    pub fn list_claimants(&self) -> impl Iterator<Item = PeerObservation> {
        self.answers.claimants.values().copied()
    }

    /// Records the answer of `peer` at `address`, while the tip has `tip_work`.
    pub fn record_answer(&mut self, address: &PeerAddress, peer: PeerObservation, tip_work: Work) {
        let (answers, is_voter) = (&mut self.answers, self.keys.get(&address.key));
        let machine = self.machines.get(address).or(self.restore_machines.get(address));
        if answers.is_complete || (is_voter.is_none() && machine.is_none()) {
            return;
        }
        if peer.claimed_work > tip_work {
            answers.claimants.insert(address.key, peer);
            return;
        }
        answers.reached_machines.extend(machine.cloned());
        if peer.status == SyncStatus::Behind {
            return;
        }
        answers.heard_machines.extend(machine.cloned());
        if let Some(&is_voter) = is_voter
            && answers.heard_keys.insert(address.key)
        {
            answers.heard_voter_count += usize::from(is_voter);
        }
    }

    /// Records the first announcement of a miner's inbound peer, which knows `peers`, while the tip has `tip_work`.
    pub fn record_hello(
        &mut self,
        claimed_work: Work,
        status: SyncStatus,
        mut peers: Vec<PeerAddress>,
        tip_work: Work,
    ) {
        peers.retain(|peer| !self.addresses.contains(peer));
        if status != SyncStatus::Ready
            || claimed_work <= tip_work
            || (self.voter_count > 0 && !self.has_witness_voters)
            || self.answers.is_complete
            || self.addresses.len() + peers.len() > ROUND_SIZE
        {
            return;
        }
        let witnessed_work = self.answers.witnessed_work.get_or_insert(claimed_work);
        *witnessed_work = claimed_work.min(*witnessed_work);
        self.keys.extend(peers.iter().map(|peer| (peer.key, true)));
        self.machines.extend(peers.iter().cloned());
        self.addresses.extend(peers);
        (self.voter_count, self.has_witness_voters) = (self.keys.len(), true);
    }

    pub fn finish_round(&mut self, now: Instant) {
        // A round from before the answers were forgotten does not count.
        self.answers.round_end_time = (self.answers.pass_count > 0).then_some(now);
        self.answers.has_finished_pass |= self.answers.pass_count > 0 && self.answers.queue.is_empty();
    }

    /// Returns the addresses to poll, if a round is due. The previous one must have finished.
    pub fn begin_round(&mut self, is_tip_recent: bool, timer: &mut Timer) -> Vec<PeerAddress> {
        let answers = &self.answers;
        let backoff = (INITIAL_BACKOFF * (1 << answers.pass_count.saturating_sub(1).min(16)))
            .min(if is_tip_recent { RECENT_TIP_BACKOFF } else { OLD_TIP_BACKOFF });
        let is_new_pass = answers.queue.is_empty();
        if !std::mem::take(&mut self.needs_polls)
            || (is_new_pass && answers.round_end_time.is_some_and(|time| !timer.has_passed(time + backoff)))
        {
            return Vec::new();
        }
        if is_new_pass {
            let machines = HashSet::<_>::from_iter(self.list_missing_machines(&answers.heard_machines));
            let is_unheard = |index: &usize| {
                let address = &self.addresses[*index];
                (self.keys.contains_key(&address.key) && !answers.heard_keys.contains(&address.key))
                    || machines.contains(address)
            };
            self.answers.queue = (0..self.addresses.len()).filter(is_unheard).collect();
            self.answers.pass_count += 1;
        }
        let queue = &mut self.answers.queue;
        let indexes = queue.drain(..queue.len().min(ROUND_SIZE));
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
        let has_heard_enough = match rules.is_miner {
            true => self.has_miner_heard_enough(rules, state, timer),
            false => state.is_ready || self.has_follower_heard_enough(rules, state, timer),
        };
        if has_heard_enough || state.is_tip_trusted {
            (self.answers.is_complete, self.answers.claimants) = (true, HashMap::new());
        }
        self.request_polls(rules, state);
        let tip_hash = state.tip.block.hash;
        (!self.answers.is_complete && !state.is_tip_recent).then(|| match self.voter_count {
            0 => Stage::NoKnownPeers { tip_hash },
            voter_count => Stage::UnheardPeers {
                tip_hash,
                heard_count: self.answers.heard_voter_count,
                required_count: self.count_required_voters(rules),
                voter_count,
                unreached_count: self.list_missing_machines(&self.answers.heard_machines).count(),
            },
        })
    }

    /// Returns the status to announce in `stage`. A restored miner supports its tip at other nodes only once it has reached
    /// every machine. It does not wait until those are heard, because two such miners would then wait for each other.
    pub fn get_status(&self, rules: &ReadinessRules, stage: Stage) -> SyncStatus {
        let lacks_machine = self.list_missing_machines(&self.answers.reached_machines).next().is_some();
        match stage {
            Stage::UnheardPeers { .. } if rules.is_miner && self.is_restored && lacks_machine => {
                SyncStatus::Behind
            }
            _ => stage.get_status(),
        }
    }

    fn count_required_voters(&self, rules: &ReadinessRules) -> usize {
        match rules.is_miner && (self.is_restored || self.has_witness_voters) {
            true => self.voter_count,
            false => (self.voter_count + 2 - usize::from(self.has_own_vote)) / 2,
        }
    }

    /// Returns the machines that the node awaits and `answered_machines` lacks.
    fn list_missing_machines(
        &self,
        answered_machines: &HashSet<PeerAddress>,
    ) -> impl Iterator<Item = &PeerAddress> {
        let restore_machines = self.restore_machines.difference(&self.machines).filter(|_| self.is_restored);
        self.machines.iter().chain(restore_machines).filter(|address| !answered_machines.contains(address))
    }

    fn has_heard_all_peers(&self) -> bool {
        self.answers.heard_keys.len() == self.keys.len()
    }

    /// Returns whether `is_sufficient` has held for `minority_timeout`.
    fn has_awaited_minority(
        &mut self,
        is_sufficient: bool,
        rules: &ReadinessRules,
        timer: &mut Timer,
    ) -> bool {
        let since = &mut self.answers.sufficient_since;
        *since = is_sufficient.then(|| since.unwrap_or(timer.now));
        since.is_some_and(|time| timer.has_passed(time + rules.minority_timeout))
    }

    fn has_miner_heard_enough(
        &mut self,
        rules: &ReadinessRules,
        state: &Observation,
        timer: &mut Timer,
    ) -> bool {
        let Answers { heard_voter_count, has_finished_pass, witnessed_work, .. } = self.answers;
        if self.voter_count == 0 || self.has_witness_voters {
            return state.is_tip_recent
                || (witnessed_work.is_some_and(|work| work <= state.tip.block.work)
                    && self.has_heard_all_peers());
        }
        let has_all_machines = self.list_missing_machines(&self.answers.heard_machines).next().is_none();
        let is_sufficient =
            heard_voter_count >= self.count_required_voters(rules) && (has_all_machines || !self.is_restored);
        self.has_awaited_minority(is_sufficient, rules, timer)
            || (has_all_machines
                && (self.has_heard_all_peers()
                    || (heard_voter_count == self.voter_count && has_finished_pass && !self.is_restored)))
    }

    fn has_follower_heard_enough(
        &mut self,
        rules: &ReadinessRules,
        state: &Observation,
        timer: &mut Timer,
    ) -> bool {
        let has_majority = self.answers.heard_voter_count >= self.count_required_voters(rules);
        let has_ready_peer = match self.has_remembered_voters {
            true => {
                // One node can be both an outbound and an inbound peer.
                let outbound_count = state.count_ready_supporters(PeerKind::Discovered);
                outbound_count.max(state.count_ready_supporters(PeerKind::Inbound) - outbound_count) >= 2
            }
            false => state.count_ready_supporters(PeerKind::Listed) > 0,
        };
        let needs_one_round = has_majority || (has_ready_peer && !self.has_remembered_voters);
        self.has_awaited_minority(has_majority || has_ready_peer, rules, timer)
            || self.has_heard_all_peers()
            || (needs_one_round && self.answers.round_end_time.is_some())
    }
}
