//! The stored chains with which returning clients start.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::RwLock;
use rand::Rng;
use superblock_chain::{ChainView, MemoryChain, ReadError};
use superblock_client_core::sync::StoredChain;
use superblock_proof::Prover;
use superblock_testkit::{branch::mine_branch, chains::build_stored_chain};

use super::ClientGroup;

/// The distinct stored chains per group. Each takes about 100 kB at 4 million blocks.
const POOL_SIZE: usize = 256;
/// An abandoned branch ends at least this far below the tip, so that it has less work.
const ABANDONED_TIP_DEPTH: u64 = 3;

/// Stored chains that any number of clients share.
#[derive(Default)]
pub(super) struct StoredChains(RwLock<VecDeque<StoredChain>>);

impl StoredChains {
    /// Returns earlier states of `chain`, with the offline times and abandoned branches of `group`.
    pub(super) fn build_from_chain(
        chain: &Arc<dyn ChainView>,
        group: &ClientGroup,
        random: &mut impl Rng,
    ) -> Result<Self, ReadError> {
        let interval = chain.consensus().parameters().block_interval as f64;
        let [minimum, maximum] =
            [group.minimum_offline, group.maximum_offline].map(|time| time.as_secs_f64().max(1.0));
        let build_entry = |index: usize| {
            // Stratified, so that the pool covers the whole distribution.
            let quantile = (index as f64 + random.random::<f64>()) / POOL_SIZE as f64;
            let offline_depth = (minimum * (maximum / minimum).powf(quantile) / interval).round() as u64;
            let is_abandoned = random.random_bool(group.abandoned_share);
            let depth = if is_abandoned { offline_depth.max(ABANDONED_TIP_DEPTH) } else { offline_depth };
            let mut view = MemoryChain::fork(chain.clone(), chain.tip_height().saturating_sub(depth))?;
            if is_abandoned && view.tip_height() > 0 {
                let branch_depth = random.random_range(1..=group.abandoned_depth);
                view = mine_branch(Arc::new(view), branch_depth, 1.0, random.random())?.chain;
            }
            Ok(build_stored_chain(&Prover::new(Arc::new(view))?))
        };
        (0..POOL_SIZE).map(build_entry).collect::<Result<_, _>>().map(|chains| Self(RwLock::new(chains)))
    }

    /// Returns a uniformly random chain, unless there is none yet.
    pub(super) fn draw_chain(&self, random: &mut impl Rng) -> Option<StoredChain> {
        let chains = self.0.read();
        chains.get(random.random_range(0..chains.len().max(1))).cloned()
    }

    /// Adds `chain` if its tip is new, in place of the oldest one if the pool is full.
    pub(super) fn insert_chain(&self, chain: &StoredChain) {
        let hash = chain.proof.tip().hash;
        if !self.0.read().iter().rev().any(|known| known.proof.tip().hash == hash) {
            let mut chains = self.0.write();
            if chains.len() == POOL_SIZE {
                chains.pop_front();
            }
            chains.push_back(chain.clone());
        }
    }
}
