//! Returning clients: updates, reorgs and the floor.

use superblock_client_core::sync::StoredTipRelation;
use superblock_testkit::adversary::Fault;
use superblock_testkit::adversary::Strategy;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;
use superblock_testkit::chains::build_branch;
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

#[test]
fn an_update_takes_two_round_trips() {
    for offline_blocks in [0, 1, 31, 32, 33, 70, 1000, 4320] {
        let record =
            set_up_returning_client(&build_fork(offline_blocks, 0), list_peers(&HONEST, 8)).run_sync();
        let relation = assert_adopts(&record, &HONEST).stored_tip_relation();
        assert_eq!(relation, Some(StoredTipRelation::Extended));
        assert!(
            record.outcome.round_trip_count <= 2,
            "{offline_blocks}: {}",
            record.outcome.round_trip_count
        );
        assert!(record.outcome.header_count <= 200, "{offline_blocks}: {}", record.outcome.header_count);
    }
}

#[test]
fn an_update_merges_without_another_proof_request_after_a_reorg_of_up_to_18_blocks() {
    for depth in 1..=18 {
        for missed_count in (1..=10).map(|index| depth + index * index) {
            let stored = build_fork(missed_count, depth);
            let record = set_up_returning_client(&stored, list_peers(&HONEST, 8)).run_sync();
            assert_adopts(&record, &HONEST);
            let mut requests = record.peers.iter().flat_map(|peer| &peer.requests);
            let proof_request = requests.find(|request| matches!(request, Request::Proof { .. }));
            assert_eq!(proof_request, None, "depth = {depth}, missed_count = {missed_count}");
        }
    }
}

#[test]
fn a_reorged_tip_is_reported_with_a_common_block() {
    for (depth, block_count) in [(3, 2), (40, 30), (200, 3), (4000, 2), (4000, 1500), (HONEST_HEIGHT - 1, 50)]
    {
        let stored = build_fork(depth, block_count);
        let record = set_up_returning_client(&stored, list_peers(&HONEST, 8)).run_sync();
        let relation = assert_adopts(&record, &HONEST).stored_tip_relation();
        let Some(StoredTipRelation::Reorged { common_block }) = relation else {
            panic!("{depth}: {relation:?}")
        };
        for chain in [&stored, &*HONEST] {
            assert_eq!(chain.view().read_record(common_block.height).unwrap().hash, common_block.hash);
        }
    }
}

#[test]
fn a_lighter_chain_than_the_stored_one_is_refused() {
    for chain in [build_fork(1, 0), build_fork(1000, 300)] {
        let record = set_up_returning_client(&HONEST, list_peers(&chain, 8)).run_sync();
        assert_refuses(&record, "below_stored_work");
    }
}

#[test]
fn a_chain_below_the_minimum_work_is_refused() {
    let set_up = |minimum_work| {
        let mut setup = set_up_new_client(list_peers(&HONEST, 8));
        setup.options.minimum_work = minimum_work;
        setup
    };
    assert_adopts(&set_up(HONEST.tip().work).run_sync(), &HONEST);
    let record = set_up(HONEST.tip().work + 1).run_sync();
    assert_refuses(&record, "below_minimum_work");
}

#[test]
fn an_unopposed_leader_is_audited_against_the_stored_chain() {
    for strategy in [Strategy::InflatedSuperblocks, Strategy::ChainSewing] {
        for seed in 0..12 {
            let adversary = build_adversary(strategy, Fault::None, seed);
            let peers = vec![SimulatedPeer::from_adversary(&adversary); 8];
            let record = set_up_returning_client(&build_fork(100, 0), peers).run_sync();
            let code = record.outcome.result.map(|adopted| adopted.tip()).map_err(|reason| reason.get_code());
            assert!(
                matches!(code, Err("no_verifiable_proof" | "close_race")),
                "{strategy} {}: {code:?}",
                adversary.variant()
            );
        }
    }
}

#[test]
fn a_deep_reorg_with_a_small_lead_is_adopted() {
    let stored = build_fork(2000, 0);
    let longer = build_branch(&stored, stored.tip().height - 300, 330, 7);
    assert!(longer.tip().work > stored.tip().work);
    let setup = SyncSetup {
        stored: set_up_returning_client(&stored, Vec::new()).stored,
        ..set_up_sync(&longer, list_peers(&longer, 8))
    };
    assert_adopts(&setup.run_sync(), &longer);
}
