//! The comparison of a sync's outcome with the oracle's facts.

use serde::Serialize;
use superblock_chain::{Hash, Work};
use superblock_client::decision::PeerOutcome;

use super::{ChainFacts, PeerRole, SyncRecord, Trial, TrialSync, chains::READABLE};

/// A fork with more than this share of the honest real work after the fork point justifies a
/// refusal. It is below `close_race_ratio`, because the client locates fork points approximately
/// and samples cannot tell two similar amounts of work apart.
const CONTESTED_RATIO: f64 = 0.7;

/// How one sync ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Judgement {
    /// The client adopted an honest node's tip, with at least every dependable peer's real work.
    HonestTip,
    /// The client adopted a fully mined hostile chain with at least every dependable peer's real work.
    HeavierFork,
    /// The client adopted less real work than a dependable peer's or its stored chain's, or a chain
    /// with a block that nobody mined.
    WrongTip,
    /// The client refused while a claimed or the stored chain was really heavier than the honest
    /// chain, or really in a close race with it.
    ContestedRefusal,
    /// The client refused with no honest replacement in its address book.
    EclipsedRefusal,
    /// The client refused for any other cause.
    NeedlessRefusal,
    /// The sync panicked or never finished.
    Panic,
}

impl Trial {
    fn find_honest_facts(&self, hash: Hash) -> Option<&ChainFacts> {
        let chains = [&self.honest].into_iter().chain(&self.honest_variants).chain(&self.stored_chains);
        chains.map(|chain| &chain.facts).find(|facts| facts.tip.hash == hash)
    }

    fn find_hostile_facts(&self, hash: Hash) -> Option<&ChainFacts> {
        self.adversaries.iter().flat_map(|adversary| &adversary.facts).find(|facts| facts.tip.hash == hash)
    }

    /// Returns the most real work that a contacted dependable peer announced, or would have announced.
    fn compute_promised_work(&self, sync: &TrialSync, record: &SyncRecord) -> Work {
        let peers = sync.roles.iter().zip(&record.peers).filter(|(_, peer)| peer.connection_count > 0);
        let works = peers.filter_map(|(role, peer)| {
            let PeerRole::Dependable { initial_work } = *role else { return None };
            let claimed = peer.claimed_tip.and_then(|hash| self.find_honest_facts(hash));
            Some(claimed.map_or(initial_work, |facts| facts.real_work))
        });
        works.max().unwrap_or(Work::MAX)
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
        let promised_work = self.compute_promised_work(sync, record);
        let Ok(adopted) = &record.outcome.result else {
            let claimed_tips = record.peers.iter().filter_map(|peer| peer.claimed_tip);
            let is_current = |hash: &Hash| {
                self.honest_variants.iter().chain([&self.honest]).any(|chain| chain.facts.tip.hash == *hash)
            };
            let claimed_chains = claimed_tips
                .filter(|hash| !is_current(hash))
                .filter_map(|hash| self.find_honest_facts(hash).or(self.find_hostile_facts(hash)));
            return if sync.is_eclipsed {
                Judgement::EclipsedRefusal
            } else if claimed_chains.chain(&sync.stored).any(|chain| self.is_contested(chain, promised_work))
            {
                Judgement::ContestedRefusal
            } else {
                Judgement::NeedlessRefusal
            };
        };
        let required_work = promised_work.max(sync.stored.map_or(0, |stored| stored.real_work));
        let is_sufficient = |facts: &ChainFacts| facts.real_work >= required_work;
        match (self.find_honest_facts(adopted.tip.hash), self.find_hostile_facts(adopted.tip.hash)) {
            (Some(facts), _) if is_sufficient(facts) => Judgement::HonestTip,
            // Unmined heights can justify a lucky block of any difficulty, so its work proves nothing.
            (None, Some(facts)) if is_sufficient(facts) && facts.is_fully_mined => Judgement::HeavierFork,
            _ => Judgement::WrongTip,
        }
    }

    /// Returns whether `record` adopted a chain whose block k deep is not on the honest chain.
    pub(crate) fn is_deep_adoption(&self, record: &SyncRecord) -> bool {
        record.outcome.result.as_ref().is_ok_and(|adopted| {
            let honest = self.honest.prover.view();
            let height = adopted.stable_tip.height;
            height > honest.tip_height()
                || honest.read_record(height).expect(READABLE).hash != adopted.stable_tip.hash
        })
    }
}

impl TrialSync {
    /// Returns the number of honest peers that `record` reports for a wrong reply.
    pub fn count_blamed_honest_peers(&self, record: &SyncRecord) -> usize {
        let blamed = record.outcome.peers.iter().filter(|report| report.outcome == PeerOutcome::WrongReply);
        blamed.filter(|report| !matches!(self.roles[report.peer], PeerRole::Hostile(_))).count()
    }
}
