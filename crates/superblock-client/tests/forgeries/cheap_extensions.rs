//! Forgers that extend the honest chain with unmined blocks and a suffix at the difficulty that those lower.

use superblock_client::UndecidedReason;
use superblock_client_core::sync::SyncOptions;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::adversary::{Fault, ForgedChain};

use crate::fixture::*;

/// A sample hit an unmined block.
const UNSOLVED_PUZZLE: &str = "has no proof of work";
const SKIPPED_SUPERBLOCK: &str = "but its proof omits only levels below";
/// The pair check: the unmined blocks commit to less than their timestamps require.
const INFEASIBLE_WORK: &str = "contradicts the difficulty rule";

#[test]
fn a_cheap_extension_is_refuted_whatever_the_honest_peers_lag() {
    for skips_interlink in [false, true] {
        let forger = build_forger(build_cheap_extension(0, skips_interlink, None).0, Fault::None);
        let expected_causes = &[UNSOLVED_PUZZLE, SKIPPED_SUPERBLOCK][..1 + usize::from(skips_interlink)];
        for (lag, forger_count) in [0, 10, 60, 360, 1000].into_iter().flat_map(|lag| [(lag, 1), (lag, 7)]) {
            let lagging = build_honest_chain(HEIGHT - lag);
            let peers =
                [list_hostile_peers(&forger, forger_count), list_honest_peers(&lagging, 8 - forger_count)]
                    .concat();
            for (stored, seed) in [None, Some(build_state(1440))]
                .iter()
                .flat_map(|stored| (0..5).map(move |seed| (stored, seed)))
            {
                let record = run_sync(&HONEST, &peers, stored.as_ref(), seed);
                assert_adopts(&record, &lagging);
                assert_refuted(&record, 0, expected_causes);
            }
        }
    }
}

/// Nearly all samples hit honest blocks, so only the levels of those expose the forger.
#[test]
fn a_skipping_interlink_cannot_borrow_the_work_of_a_day() {
    let forger = build_forger(build_cheap_extension(0, true, None).0, Fault::None);
    let lagging = build_honest_chain(HEIGHT - 1440);
    for honest in [SimulatedPeer::from_prover(&lagging), SimulatedPeer::from_syncing_prover(&lagging)] {
        let peers = [list_hostile_peers(&forger, 1), vec![honest; 7]].concat();
        let records = (0..40).map(|seed| run_sync(&HONEST, &peers, Some(&build_state(1440)), seed));
        let causes = records.map(|record| assert_refuted(&record, 0, &[UNSOLVED_PUZZLE, SKIPPED_SUPERBLOCK]));
        assert!(causes.filter(|cause| *cause == SKIPPED_SUPERBLOCK).count() >= 10);
    }
}

#[test]
fn a_phone_with_no_honest_peer_refuses_a_cheap_extension() {
    let options =
        SyncOptions { minimum_work: build_honest_chain(HEIGHT - 750).tip().work, ..SyncOptions::default() };
    for (fork_depth, skips_interlink) in [(0, false), (0, true), (75, true), (300, true)] {
        let mut chain =
            ForgedChain::new(HONEST.view().clone(), HEIGHT - fork_depth, skips_interlink).unwrap();
        chain.append_padding(132 + fork_depth / 10, 600, None);
        chain.mine_blocks(64, 60);
        let peers = list_hostile_peers(&build_forger(chain, Fault::None), 8);
        for (stored, seed) in [None, Some(build_state(400))]
            .iter()
            .flat_map(|stored| (0..10).map(move |seed| (stored.clone(), seed)))
        {
            let record = SyncSetup {
                options: options.clone(),
                stored,
                seed,
                ..SyncSetup::new(&HONEST, peers.clone())
            }
            .run_sync();
            assert_eq!(
                record.outcome.result.as_ref().err(),
                Some(&UndecidedReason::NoVerifiableProof { tried_count: 8 })
            );
            assert_refuted(&record, 0, &[UNSOLVED_PUZZLE, SKIPPED_SUPERBLOCK]);
        }
    }
}

/// The unmined blocks commit to no work of their own, so no sample can hit them. The proof passes
/// the pair check, because it skips to a much older block.
#[test]
fn unmined_blocks_without_work_fail_the_pair_check_with_the_honest_tip() {
    let honest_work = HONEST.tip().work;
    let (_, mined_work) = build_cheap_extension(0, true, Some(honest_work));
    for padding_work in [honest_work, honest_work + 1 - mined_work] {
        let forger = build_forger(build_cheap_extension(0, true, Some(padding_work)).0, Fault::None);
        let peers = [list_hostile_peers(&forger, 1), list_honest_peers(&HONEST, 7)].concat();
        for (stored, seed) in
            [None, Some(build_state(1000))].iter().flat_map(|stored| (0..10).map(move |seed| (stored, seed)))
        {
            let record = run_sync(&HONEST, &peers, stored.as_ref(), seed);
            assert_adopts(&record, &HONEST);
            assert_refuted(&record, 0, &[INFEASIBLE_WORK]);
        }
    }
}
