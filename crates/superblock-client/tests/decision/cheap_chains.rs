//! Hostile chains that cost a few hashes.

use std::sync::Arc;

use superblock_proof::Prover;
use superblock_testkit::adversary::{Adversary, AdversaryOptions, Fault, ForgedChain, Strategy};

use crate::fixture::{HONEST, HONEST_HEIGHT};

pub fn build_forged_prover(chain: ForgedChain) -> Arc<Prover> {
    let options =
        AdversaryOptions { fault: Some(Fault::None), ..AdversaryOptions::new(Strategy::InflatedWork, 0) };
    let adversary = Adversary::from_chain(options, HONEST.view().clone(), chain).unwrap();
    Arc::new(Prover::new(adversary.prover().view().clone()).unwrap())
}

/// Returns the honest chain, unmined blocks and 2k cheap ones. The committed work rises with `index`.
pub fn build_cheap_extension(index: u64) -> Arc<Prover> {
    let mut chain = ForgedChain::with_skipped_depth(HONEST.view().clone(), HONEST_HEIGHT, 0, index).unwrap();
    chain.append_padding(132, 600, Some(HONEST.tip().work + 10_000 + 1000 * u128::from(index)));
    chain.mine_blocks(64, 60);
    build_forged_prover(chain)
}
