//! Leaders whose history contains the honest tip, followed by a suffix at a lowered difficulty.

use std::sync::Arc;

use superblock_chain::Work;
use superblock_proof::Prover;
use superblock_testkit::simulator::{SimulatedPeer, SyncSetup, build_branch, build_stored_chain};

use super::setup::*;
use crate::{
    fixture::{HONEST, assert_adopts_honest_tip},
    forgery::ForgedChain,
};

const SUFFIX_BLOCK_COUNT: u64 = 64;

/// Returns a chain whose unmined blocks advance the timestamp by 22 h and commit to `padding_work`,
/// with the work of its solved blocks.
fn build_cheap_extension(fork_depth: u64, padding_work: Work) -> (Arc<Prover>, Work) {
    let mut chain = ForgedChain::new(HONEST.tip().height - fork_depth);
    chain.append_padding(132, 600, padding_work);
    let solved_work = chain.mine_blocks(SUFFIX_BLOCK_COUNT);
    (chain.into_prover(), solved_work)
}

/// Syncs new and returning clients with one peer of `forged` and seven honest peers.
#[track_caller]
fn assert_refuted(forged: &Arc<Prover>) {
    let peers =
        [vec![SimulatedPeer::from_prover(&HONEST); 7], vec![SimulatedPeer::from_prover(forged)]].concat();
    let earlier = build_branch(&HONEST, HONEST.tip().height - 1000, 0, 0);
    for stored in [None, Some(build_stored_chain(&earlier))] {
        for seed in 0..20 {
            let setup = SyncSetup { stored: stored.clone(), seed, ..set_up_sync(&HONEST, peers.clone()) };
            assert_adopts_honest_tip(&setup.run_sync());
        }
    }
}

#[test]
fn a_cheap_suffix_after_the_honest_tip_does_not_become_stable() {
    let (forged, _) = build_cheap_extension(0, HONEST.tip().work);
    assert_refuted(&forged);
}

#[test]
fn a_cheap_suffix_with_a_lead_of_one_hash_does_not_prevent_a_decision() {
    let (_, solved_work) = build_cheap_extension(0, HONEST.tip().work);
    assert_refuted(&build_cheap_extension(0, HONEST.tip().work + 1 - solved_work).0);
}

#[test]
fn a_cheap_suffix_in_place_of_the_honest_tip_is_refuted() {
    for fork_depth in [1, 2, 40] {
        let fork_work = HONEST.view().read_record(HONEST.tip().height - fork_depth).unwrap().header.work;
        for padding_work in [fork_work, HONEST.tip().work] {
            assert_refuted(&build_cheap_extension(fork_depth, padding_work).0);
        }
    }
}
