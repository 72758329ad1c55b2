//! What one forgery gains against one simulated phone.

use std::sync::Arc;

use superblock_chain::{ChainView, Work};
use superblock_client_core::sync::{StoredChain, SyncOptions, VerifiedChain};
use superblock_proof::{BlockLocation, InclusionProof, Prover};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, Strategy},
    chains::{HISTORY_END_TIME, build_branch, build_stored_chain},
    client_state::OFFLINE_BLOCK_COUNT,
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan},
};

use super::plan::{Plan, create_payment};
use crate::{SimulatedPeer, SyncSetup};

/// The honest height at the time of the forgery.
const HONEST_HEIGHT: u64 = 20_000;
/// The honest blocks after that. A longer lockout counts as this long.
const FUTURE_BLOCK_COUNT: u64 = 20_000;
/// The hashes per block interval. It is far above the minimum difficulty, so that timestamps can lower it.
const HASH_RATE: f64 = 256.0;
/// The lags of the honest peer, in blocks.
const HONEST_LAGS: [u64; 3] = [0, 60, 1440];
const PEER_COUNT: usize = 8;

/// An honest chain at a steady hash rate, with its past and its future.
pub(super) struct World {
    future: Arc<Prover>,
    pub honest: Arc<Prover>,
    /// The tip of the network file.
    earlier: Arc<Prover>,
    lagging: [Arc<Prover>; HONEST_LAGS.len()],
    /// The honest chain after 0, 1, 2 and more blocks, in steps of a tenth.
    later: Vec<Arc<Prover>>,
}

/// A phone and its peers: 7 forgers, and an eighth or an honest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub(super) struct Victim {
    /// The age of the stored tip in blocks, or `None` for a new phone.
    stored_age: Option<u64>,
    pub honest_lag: Option<u64>,
}

/// The result of one forgery against one victim. All work is in honest blocks: of the phone's reference
/// difficulty, or of the fork point's if that is lower.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Gain {
    /// The expected hashes of all stages.
    pub cost: f64,
    pub is_adopted: bool,
    pub confirmation_count: u64,
    /// k if the stable tip is forged, and otherwise 0.
    pub stable_block_count: u64,
    /// The work that the honest chain must gain until the phone always adopts it.
    pub lockout: f64,
}

pub(super) fn list_victims() -> Vec<Victim> {
    let lags = || [None].into_iter().chain(HONEST_LAGS.map(Some));
    let stored_ages = [None, Some(100), Some(OFFLINE_BLOCK_COUNT)].into_iter();
    stored_ages
        .flat_map(|stored_age| lags().map(move |honest_lag| Victim { stored_age, honest_lag }))
        .collect()
}

impl World {
    pub fn new(seed: u64) -> anyhow::Result<Self> {
        let options = HistoryOptions {
            end_time: Some(HISTORY_END_TIME),
            schedule: HashRateSchedule::from_points([(0.0, HASH_RATE)]),
            ..HistoryOptions::new(HONEST_HEIGHT + FUTURE_BLOCK_COUNT, seed)
        };
        let future =
            Arc::new(Prover::new(Arc::new(HistoryPlan::new(options)?.build_memory_chain(|_, _| true)))?);
        let build_at = |height| build_branch(&future, height, 0, 0);
        let block_counts = std::iter::successors(Some(0), |count| Some(count + 1 + count / 10));
        let block_counts =
            block_counts.take_while(|count| *count < FUTURE_BLOCK_COUNT).chain([FUTURE_BLOCK_COUNT]);
        Ok(Self {
            honest: build_at(HONEST_HEIGHT),
            earlier: build_at(HONEST_HEIGHT - OFFLINE_BLOCK_COUNT),
            lagging: HONEST_LAGS.map(|lag| build_at(HONEST_HEIGHT - lag)),
            later: block_counts.map(|count| build_at(HONEST_HEIGHT + count)).collect(),
            future,
        })
    }

    fn compute_reference_difficulty(&self) -> Work {
        self.earlier.view().consensus().compute_block_work(&self.earlier.proof().tip().header)
    }

    fn run_sync(
        &self,
        now: &Prover,
        peers: Vec<SimulatedPeer>,
        stored: Option<StoredChain>,
        seed: u64,
    ) -> Option<VerifiedChain> {
        let options = SyncOptions {
            minimum_work: self.earlier.tip().work,
            supporter_count: SyncOptions::MINIMUM_SUPPORTER_COUNT,
            reference_difficulty: Some(self.compute_reference_difficulty()),
            ..SyncOptions::default()
        };
        SyncSetup { options, stored, seed, ..SyncSetup::new(now, peers) }.run_sync().outcome.result.ok()
    }

    /// Mines `plan` once, and returns its gain against each of `victims`.
    pub fn run_trial(&self, plan: &Plan, victims: &[Victim], seed: u64) -> anyhow::Result<Vec<Gain>> {
        let chains = plan.mine_stages(self.honest.view(), seed)?;
        let hash_count = chains.last().expect("a plan has a stage").get_expected_hash_count();
        let options = AdversaryOptions {
            fault: Some(Fault::None),
            ..AdversaryOptions::new(Strategy::CheapExtension, seed)
        };
        let stages =
            chains.into_iter().map(|chain| Adversary::from_chain(options, self.honest.view().clone(), chain));
        let stages = stages.collect::<Result<Vec<_>, _>>()?;
        let fork_point = self.honest.view().read_record(stages[0].fork_height())?.header;
        let fork_difficulty = self.honest.view().consensus().compute_block_work(&fork_point);
        let mut lockouts: Vec<(StoredChain, Work)> = Vec::new();
        let measure_gain = |victim: &Victim| {
            let mut stored = victim
                .stored_age
                .map(|age| build_stored_chain(&build_branch(&self.honest, HONEST_HEIGHT - age, 0, 0)));
            let reference = stored
                .as_ref()
                .map_or(self.compute_reference_difficulty(), |stored| stored.reference_difficulty);
            let unit = reference.min(fork_difficulty) as f64;
            let mut gain = Gain { cost: hash_count as f64 / unit, ..Gain::default() };
            for forger in &stages {
                let Some(verified) =
                    self.run_sync(&self.honest, self.list_peers(victim, forger), stored.clone(), seed)
                else {
                    continue;
                };
                gain.is_adopted |= verified.tip() == forger.tip();
                gain.confirmation_count = gain.confirmation_count.max(count_confirmations(&verified, forger));
                if !self.contains_block(&verified.stable_tip()) {
                    gain.stable_block_count = self.honest.view().consensus().suffix_length();
                }
                stored = Some(verified.chain().clone());
            }
            if let Some(stored) = stored.filter(|_| gain.is_adopted) {
                let known = lockouts.iter().find(|(known, _)| *known == stored).map(|(_, lockout)| *lockout);
                let lockout = known.unwrap_or_else(|| self.measure_lockout(&stored));
                gain.lockout = lockout as f64 / unit;
                lockouts.push((stored, lockout));
            }
            gain
        };
        Ok(victims.iter().map(measure_gain).collect())
    }

    fn list_peers(&self, victim: &Victim, forger: &Arc<Adversary>) -> Vec<SimulatedPeer> {
        let mut peers = vec![SimulatedPeer::from_adversary(forger); PEER_COUNT];
        if let Some(index) = HONEST_LAGS.iter().position(|lag| Some(*lag) == victim.honest_lag) {
            peers[PEER_COUNT - 1] = SimulatedPeer::from_prover(&self.lagging[index]);
        }
        peers
    }

    fn contains_block(&self, block: &superblock_chain::BlockReference) -> bool {
        self.future.view().read_record(block.height).is_ok_and(|record| record.hash == block.hash)
    }

    /// Returns the work that the honest chain has gained at the first step after its last refusal.
    /// A refusal may follow an adoption, so the search continues to twice the stored tip's lead.
    fn measure_lockout(&self, stored: &StoredChain) -> Work {
        let start_work = self.honest.tip().work;
        let suffix_work =
            Work::from(self.honest.view().consensus().suffix_length()) * self.compute_reference_difficulty();
        let end_work = 2 * (stored.proof.tip().header.work.saturating_sub(start_work) + suffix_work);
        let (mut lockout, mut was_refused) = (0, false);
        for later in &self.later {
            let gained_work = later.tip().work - start_work;
            if was_refused {
                lockout = gained_work;
            } else if gained_work > end_work {
                break;
            }
            let peers = vec![SimulatedPeer::from_prover(later); PEER_COUNT];
            was_refused = self.run_sync(later, peers, Some(stored.clone()), 0).is_none();
        }
        lockout
    }
}

/// Returns the confirmations that a wallet reports for the forged payment.
fn count_confirmations(verified: &VerifiedChain, forger: &Adversary) -> u64 {
    let (history, id): (&dyn ChainView, _) =
        (&**forger.history_prover().view(), create_payment().compute_id());
    let consensus = history.consensus();
    let count_for_root = |root_height| {
        let inclusion = InclusionProof::build(history, &id, root_height).ok()??;
        let block = inclusion.verify(consensus, verified.proof(), &id).ok()?;
        let root_height = match inclusion.location {
            BlockLocation::Suffix { height, .. } => height,
            BlockLocation::History { path, .. } => path.root_height,
        };
        Some(verified.count_confirmations(consensus, block.height, root_height))
    };
    // The forger chooses the root of the path. The oldest that verifies is the best.
    let heights = verified.proof().headers().iter().filter(|header| header.get_content_hash().is_some());
    let path_count = heights.map(|header| header.header.height).find_map(count_for_root);
    // It can also open the first proof header from the payment on, if that is one of its own.
    let height = history.find_transaction(&id).ok().flatten().filter(|_| verified.tip() == forger.tip());
    let anchor_count = height.and_then(|height| {
        let anchor_height = verified.proof().get_headers_after(height - 1).first()?.header.height;
        (anchor_height > forger.fork_height())
            .then(|| verified.count_confirmations(consensus, height, anchor_height))
    });
    path_count.max(anchor_count).unwrap_or(0)
}
