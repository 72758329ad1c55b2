//! The reported fork point of a deep fork, and the bytes that many distinct ones cost.

use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, ForgedChain, Strategy},
    chains::{build_false_claim, build_stored_chain},
};

use crate::fixture::*;

#[test]
fn forged_ancestors_do_not_raise_the_fork_point_of_a_deep_fork() {
    let fork_height = HONEST_HEIGHT - FORK_DEPTH;
    // The fork's claim names this header of the honest proof as its parent.
    let named_height = HONEST.proof().find_at_or_below(fork_height + FORK_DEPTH / 2).header.height;
    assert!(named_height > fork_height);
    let mut chain = ForgedChain::new(HONEST.view().clone(), fork_height, false).unwrap();
    chain.mine_blocks(named_height + 1 - fork_height, 60);
    let options = AdversaryOptions {
        fault: Some(Fault::None),
        has_forged_ancestors: Some(true),
        ..AdversaryOptions::new(Strategy::PrivateFork, 1)
    };
    let adversary = Adversary::from_chain(options, HONEST.view().clone(), chain).unwrap();
    let peers = outnumber_honest_peer(SimulatedPeer::from_adversary(&adversary));
    let record = create_setup(&HONEST, peers).run_sync();
    assert_adopts_honest_tip(&record);
    for report in &record.outcome.peers[..7] {
        assert!(report.fork.is_some_and(|fork| fork.fork_point.height <= fork_height), "{report:?}");
    }
}

#[test]
fn a_third_of_100_peers_with_distinct_forks_and_false_claims_cost_at_most_200_kilobytes() {
    let hostile = (1..=33).map(|index| {
        let depth = 300 * index;
        let prover = if index % 2 == 0 {
            build_fork(depth, depth * 3 / 10)
        } else {
            build_false_claim(&HONEST, depth, 2.0)
        };
        SimulatedPeer::from_prover(&prover)
    });
    let mut peers = Vec::from_iter(hostile.chain(list_peers(&HONEST, 67)));
    for seed in 0..100 {
        peers.shuffle(&mut Pcg64Mcg::seed_from_u64(seed));
        let record = SyncSetup { seed, ..create_setup(&HONEST, peers.clone()) }.run_sync();
        assert_adopts_honest_tip(&record);
        assert!(record.count_bytes() <= 200_000, "seed {seed}: {} bytes", record.count_bytes());
    }
}

/// No number of samples shows exactly the committed work, so the sync opens every block after the fork.
#[test]
fn a_stored_chain_with_exactly_the_winners_work_causes_no_overflow() {
    for depth in [100, 150, 200] {
        let mut stored = build_stored_chain(&build_fork(depth, depth + 1));
        stored.shown_work = HONEST.tip().work;
        let setup = SyncSetup { stored: Some(stored), ..create_setup(&HONEST, list_peers(&HONEST, 8)) };
        assert_adopts_honest_tip(&setup.run_sync());
    }
}
