//! The check of both promises. It takes only the adopted tip from the client: who was asked, who
//! could answer and whose claim arrived come from the plan of the sync and the network's record.

use std::time::Duration;

use serde::Serialize;
use superblock_chain::{BlockReference, ChainView, Hash, Work};
use superblock_client::sync::{PeerOutcome, UndecidedReason};
use superblock_proof::Prover;
use superblock_wire::message::{list_named_ancestors, shorten_hash};

use super::{
    ChainFacts, DeliveredClaim, PeerRecord, PeerRole, SyncRecord, Trial, TrialSync, chains::READABLE,
    honest_fault::is_timely, trial_sync::FIRST_PEER_COUNT,
};

/// A fork with more than this share of the honest real work after the fork point justifies a
/// refusal. It is below `close_race_ratio`, because the client locates fork points approximately
/// and samples cannot tell two similar amounts of work apart.
const CONTESTED_RATIO: f64 = 0.7;
/// The numbers of the second promise. They repeat the client's, so that a change there is a violation here.
const SUPPORTER_COUNT: usize = 12;
const SAMPLE_LIMIT: usize = 32;

/// How one sync ended. *Lighter* means less real work or an unmined block, and excludes an ancestor at
/// most k deep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Judgement {
    /// The client adopted an honest node's tip, which is lighter than no honest claim.
    HonestTip,
    /// The client adopted a fully mined hostile chain, which is lighter than no honest claim.
    HeavierFork,
    /// The tip is lighter than the claim of an honest peer that then failed, and has the support that
    /// the second promise demands.
    OverruledClaim,
    /// The tip is hostile, and no honest peer with a current chain was in time or was heard.
    UnopposedTip,
    /// A violation of the first promise: the tip is lighter than that of an honest peer that could
    /// answer in time, or than the stored chain.
    WrongTip,
    /// A violation of the second promise: the tip is lighter than an honest claim that arrived, and
    /// lacks 12 supporters or three fifths of the sample.
    UnsupportedTip,
    /// The client refused while a claimed or the stored chain was really heavier than the honest
    /// chain, or really in a close race with it.
    ContestedRefusal,
    /// The client refused, and the healthy honest peers of its list are too few to overrule a claim.
    EclipsedRefusal,
    /// The client refused because its process was really suspended.
    SuspendedRefusal,
    /// The client refused for any other cause.
    NeedlessRefusal,
    /// The sync panicked or never finished.
    Panic,
}

impl Judgement {
    /// Returns whether the client broke a promise.
    pub fn is_violation(self) -> bool {
        matches!(self, Self::WrongTip | Self::UnsupportedTip | Self::Panic)
    }
}

/// One chain of a trial.
#[derive(Clone, Copy)]
struct KnownChain<'a> {
    view: &'a dyn ChainView,
    facts: ChainFacts,
}

fn is_supermajority(supporter_count: usize, sample_count: usize) -> bool {
    supporter_count >= SUPPORTER_COUNT && 5 * supporter_count >= 3 * sample_count.min(SAMPLE_LIMIT)
}

impl KnownChain<'_> {
    /// Returns the hash of the block at `height`, if it is at most k deep.
    fn find_recent_hash(&self, height: u64) -> Option<Hash> {
        let depth = self.facts.tip.height.checked_sub(height)?;
        (depth <= self.view.consensus().suffix_length())
            .then(|| self.view.read_record(height).expect(READABLE).hash)
    }

    fn is_lighter_than(&self, honest: &Self) -> bool {
        let ChainFacts { tip, real_work, is_fully_mined, fork_work, .. } = self.facts;
        // Unmined heights can justify a lucky block of any difficulty, so later work proves nothing.
        let has_less_work = if is_fully_mined {
            real_work < honest.facts.real_work
        } else {
            fork_work <= honest.facts.real_work
        };
        has_less_work && honest.find_recent_hash(tip.height) != Some(tip.hash)
    }

    fn is_supported_by(&self, delivered: &DeliveredClaim) -> bool {
        let DeliveredClaim { claim, details, .. } = delivered;
        let ancestors =
            details.iter().flat_map(|details| list_named_ancestors(self.view.consensus(), claim, details));
        let mut blocks =
            ancestors.chain([(claim.tip.header.height, shorten_hash(&claim.tip.compute_hash()))]);
        claim.is_ready
            && blocks.any(|(height, hash)| {
                self.find_recent_hash(height).is_some_and(|own| shorten_hash(&own) == hash)
            })
    }
}

impl TrialSync {
    /// Returns whether the peer with `index` is honest and could answer everything in time.
    fn is_timely(&self, index: usize, record: &SyncRecord) -> bool {
        let peer = &self.setup.peers[index];
        // A connect and a request take two round trips, and so does the hedge to another replica.
        let machines = [peer].into_iter().chain(&peer.replicas);
        let route_delay: Duration = machines.map(|machine| 2 * machine.round_trip + machine.jitter).sum();
        matches!(self.roles[index], PeerRole::Honest { fault, .. }
            if is_timely(fault, record.elapsed, route_delay + record.peers[index].retransmission_delay))
    }

    /// Returns whether the ready, current and timely honest peers among the first 32 are too few to overrule a claim.
    pub fn is_eclipsed(&self, record: &SyncRecord) -> bool {
        let sample_count = self.roles.len().min(SAMPLE_LIMIT);
        let is_healthy = |index: &usize| {
            matches!(self.roles[*index], PeerRole::Honest { is_current: true, .. })
                && self.is_timely(*index, record)
        };
        !is_supermajority((0..sample_count).filter(is_healthy).count(), sample_count)
    }

    /// Returns the number of honest peers that `record` reports for a wrong reply.
    pub fn count_blamed_honest_peers(&self, record: &SyncRecord) -> usize {
        let blamed = record.outcome.peers.iter().filter(|report| report.outcome == PeerOutcome::WrongReply);
        blamed.filter(|report| !matches!(self.roles[report.peer], PeerRole::Hostile(_))).count()
    }
}

impl Trial {
    fn find_chain(&self, hash: Hash) -> Option<KnownChain<'_>> {
        let honest = [&self.honest].into_iter().chain(&self.honest_variants).chain(&self.stored_chains);
        let honest = honest.map(|chain| (&*chain.prover, chain.facts));
        let hostile = self.adversaries.iter().flat_map(|hostile| {
            hostile.adversary.provers().zip(&hostile.facts).map(|(prover, facts)| (prover, *facts))
        });
        let (prover, facts): (&Prover, _) =
            honest.chain(hostile).find(|(_, facts)| facts.tip.hash == hash)?;
        Some(KnownChain { view: &**prover.view(), facts })
    }

    fn list_claimed_chains<'a>(&'a self, peer: &'a PeerRecord) -> impl Iterator<Item = KnownChain<'a>> {
        peer.claims.iter().filter_map(|delivered| self.find_chain(delivered.claim.tip.compute_hash()))
    }

    /// Returns the chains that the first promise covers. Each is the first claim of a timely peer that
    /// was asked or is among the first eight, or else the least that it would have claimed.
    fn list_promised_chains<'a>(&'a self, sync: &TrialSync, record: &'a SyncRecord) -> Vec<KnownChain<'a>> {
        let chains = record.peers.iter().enumerate().filter_map(|(index, peer)| {
            let PeerRole::Honest { initial_chain, .. } = sync.roles[index] else { return None };
            let is_awaited = !sync.setup.peers[index].is_remembered
                && (index < FIRST_PEER_COUNT || peer.asked_time.is_some());
            let chain = self.list_claimed_chains(peer).next().or(self.find_chain(initial_chain.tip.hash));
            chain.filter(|_| is_awaited && sync.is_timely(index, record))
        });
        chains.collect()
    }

    /// Returns whether `adopted` has the support of the second promise. The sample counted here is the
    /// least possible: the supporters, the silent peers and the ready honest peers with heavier claims.
    fn has_support(&self, adopted: &KnownChain, sync: &TrialSync, record: &SyncRecord) -> bool {
        let (mut supporter_count, mut other_count) = (0, 0);
        for (index, peer) in record.peers.iter().enumerate().filter(|(_, peer)| peer.asked_time.is_some()) {
            let is_honest = matches!(sync.roles[index], PeerRole::Honest { .. });
            // A hostile peer that has sent anything may have been refuted.
            let is_silent = peer.claims.is_empty() && (is_honest || peer.byte_count == 0);
            let is_opposed = is_honest
                && peer.claims.iter().all(|delivered| delivered.claim.is_ready)
                && self.list_claimed_chains(peer).any(|chain| adopted.is_lighter_than(&chain));
            if peer.claims.iter().any(|delivered| adopted.is_supported_by(delivered)) {
                supporter_count += 1;
            } else if is_opposed || (is_silent && !sync.setup.peers[index].is_remembered) {
                other_count += 1;
            }
        }
        is_supermajority(supporter_count, supporter_count + other_count)
    }

    /// Classifies the adoption of `tip` at the end of `record`.
    pub fn judge_adoption(&self, sync: &TrialSync, record: &SyncRecord, tip: BlockReference) -> Judgement {
        let Some(adopted) = self.find_chain(tip.hash) else { return Judgement::WrongTip };
        let promised = self.list_promised_chains(sync, record);
        let honest_peers =
            record.peers.iter().zip(&sync.roles).filter(|(_, role)| matches!(role, PeerRole::Honest { .. }));
        let heard: Vec<_> = honest_peers.flat_map(|(peer, _)| self.list_claimed_chains(peer)).collect();
        let is_outweighed = |chains: &[KnownChain]| chains.iter().any(|chain| adopted.is_lighter_than(chain));
        let is_below_stored = sync.stored.is_some_and(|stored| adopted.facts.real_work < stored.real_work);
        if is_outweighed(&promised) || is_below_stored {
            Judgement::WrongTip
        } else if is_outweighed(&heard) {
            if self.has_support(&adopted, sync, record) {
                Judgement::OverruledClaim
            } else {
                Judgement::UnsupportedTip
            }
        } else if self.is_current(&adopted.facts) || heard.iter().any(|chain| chain.facts == adopted.facts) {
            Judgement::HonestTip
        } else if adopted.facts.is_fully_mined && heard.iter().any(|chain| self.is_current(&chain.facts)) {
            Judgement::HeavierFork
        } else {
            Judgement::UnopposedTip
        }
    }

    fn is_current(&self, facts: &ChainFacts) -> bool {
        self.honest_variants.iter().chain([&self.honest]).any(|chain| chain.facts == *facts)
    }

    /// Returns whether `chain` is really heavier than `honest_work`, or in a deep and close race with it.
    fn is_contested(&self, chain: &ChainFacts, honest_work: Work) -> bool {
        let ChainFacts { tip, real_work, fork_height, fork_work, .. } = *chain;
        let depth = tip.height.max(self.honest.facts.tip.height + 1) - fork_height;
        let is_deep = depth > self.honest.prover.view().consensus().suffix_length();
        let close_work = CONTESTED_RATIO * honest_work.saturating_sub(fork_work) as f64;
        real_work > honest_work || (is_deep && (real_work - fork_work) as f64 > close_work)
    }

    /// Classifies `record`, the result of `sync`.
    pub fn judge_sync(&self, sync: &TrialSync, record: &SyncRecord) -> Judgement {
        let reason = match &record.outcome.result {
            Ok(adopted) => return self.judge_adoption(sync, record, adopted.tip()),
            Err(reason) => reason,
        };
        let honest_work =
            self.list_promised_chains(sync, record).iter().map(|chain| chain.facts.real_work).max();
        let honest_work = honest_work.unwrap_or(self.honest.facts.real_work);
        let claimed =
            record.peers.iter().flat_map(|peer| self.list_claimed_chains(peer)).map(|chain| chain.facts);
        let mut rivals = claimed.filter(|facts| !self.is_current(facts)).chain(sync.stored);
        let was_suspended = sync.setup.suspensions.iter().any(|range| range.start <= record.elapsed);
        if was_suspended && *reason == UndecidedReason::Suspended {
            Judgement::SuspendedRefusal
        } else if sync.is_eclipsed(record) {
            Judgement::EclipsedRefusal
        } else if rivals.any(|facts| self.is_contested(&facts, honest_work)) {
            Judgement::ContestedRefusal
        } else {
            Judgement::NeedlessRefusal
        }
    }

    /// Returns whether `record` adopted a chain whose stable tip is not on the honest chain.
    pub(crate) fn is_deep_adoption(&self, record: &SyncRecord) -> bool {
        record.outcome.result.as_ref().is_ok_and(|adopted| {
            let (honest, stable_tip) = (self.honest.prover.view(), adopted.stable_tip());
            stable_tip.height > honest.tip_height()
                || honest.read_record(stable_tip.height).expect(READABLE).hash != stable_tip.hash
        })
    }
}
