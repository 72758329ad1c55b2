//! Large audits after a deep reorg, while the honest peers receive further blocks.

use std::{ops::Range, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_client_core::sync::UndecidedReason;
use superblock_proof::Prover;
use superblock_simulator::{FOREVER, SimulatedPeer, SyncSetup};
use superblock_testkit::chains::{build_branch, build_stored_chain};

use crate::fixture::*;

/// Returns a peer that moves from one of `tips` to a later one, and may pause for up to 3 s.
fn draw_peer(tips: &[&Arc<Prover>], random: &mut StdRng) -> SimulatedPeer {
    let (index, change_time) = (random.random_range(0..6), to_duration(random.random_range(0..3000)));
    let peer =
        SimulatedPeer::from_tip_change(tips[index], change_time, tips[index + random.random_range(1..10)]);
    let peer = SimulatedPeer { round_trip: to_duration(random.random_range(50..300)), ..peer };
    let start = random.random_range(0..2000u64).saturating_sub(500);
    match random.random_bool(0.3) {
        true => peer.add_pause(to_duration(start)..to_duration(start + random.random_range(0..3000))),
        false => peer,
    }
}

/// Returns the refusals among `seeds`. The peers' tips are the last 16 blocks, of which `orphan_share` are orphaned.
fn list_refusals(
    seeds: Range<u64>,
    orphan_share: f64,
    add_fork: impl Fn(&mut SyncSetup),
) -> Vec<(u64, UndecidedReason)> {
    let tips = Vec::from_iter((0..16).map(|index| {
        [build_fork(16 - index, 0), build_branch(&HONEST, HONEST_HEIGHT - 17 + index, 1, 900 + index)]
    }));
    let find_refusal = |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let tips =
            Vec::from_iter(tips.iter().map(|pair| &pair[usize::from(random.random_bool(orphan_share))]));
        let peers = (0..20).map(|_| draw_peer(&tips, random)).collect();
        let mut setup = SyncSetup {
            seed,
            loss_probability: 0.02,
            link_bits_per_second: 2_000_000,
            ..create_setup(&HONEST, peers)
        };
        add_fork(&mut setup);
        let result = setup.run_sync().outcome.result.map(|adopted| adopted.tip());
        assert!(result.is_err() || tips.iter().any(|tip| result == Ok(tip.tip())), "seed {seed}: {result:?}");
        Some((seed, result.err()?))
    };
    seeds.filter_map(find_refusal).collect()
}

#[test]
fn a_pause_during_a_large_audit_causes_no_refusal() {
    let fork = build_fork(2000, 1560);
    assert_eq!(
        list_refusals(5000..5300, 0.0, |setup| setup.peers[3] = SimulatedPeer::from_prover(&fork)),
        []
    );
}

fn list_refusals_after_close_race() -> Vec<(u64, UndecidedReason)> {
    let stored = build_stored_chain(&build_fork(2000, 1800));
    list_refusals(2000..3000, 0.25, |setup| setup.stored = Some(stored.clone()))
}

/// An audit against the stored chain that would exceed the budget is reported as a close race.
fn is_over_budget((_, reason): &(u64, UndecidedReason)) -> bool {
    matches!(reason, UndecidedReason::HeaderBudget | UndecidedReason::CloseRace { .. })
}

#[test]
fn a_slow_heaviest_tip_in_a_close_race_with_the_stored_chain_causes_no_deadlock() {
    let refusals = list_refusals_after_close_race();
    assert!(refusals.iter().all(is_over_budget), "{refusals:?}");
}

#[test]
fn reorgs_of_one_block_during_a_large_audit_cause_no_refusal() {
    let mut refusals = list_refusals_after_close_race();
    refusals.retain(is_over_budget);
    assert!(refusals.is_empty(), "T13: reorgs during a large audit exceed the header budget: {refusals:?}");
}

#[test]
fn the_orphaned_tip_of_a_dead_peer_blocks_no_sync_once_the_others_have_more_work() {
    let (orphan, early) = (build_fork(4, 2), build_fork(3, 0));
    assert!(early.tip().work < orphan.tip().work && orphan.tip().work < HONEST.tip().work);
    let dead = stop_after_claim(&orphan).add_outage(to_duration(220)..FOREVER);
    for (change_time, time_limit) in [(1000, 7000), (9000, 12_000)] {
        let live = SimulatedPeer::from_tip_change(&early, to_duration(change_time), &HONEST);
        let record = create_setup(&HONEST, [vec![dead.clone()], vec![live; 7]].concat()).run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, time_limit);
    }
}

#[test]
fn a_reorg_after_the_entrys_hello_reply_costs_one_round_trip() {
    let (old, round_trip) = (build_fork(7, 6), to_duration(600));
    let build_peer =
        |time| SimulatedPeer { round_trip, ..SimulatedPeer::from_tip_change(&old, time, &HONEST) };
    for seed in 0..10 {
        let measure_sync = |change_time| {
            let record =
                SyncSetup { seed, ..SyncSetup::new(&HONEST, vec![build_peer(change_time); 20]) }.run_sync();
            assert_adopts_honest_tip(&record);
            record.elapsed
        };
        let delay = measure_sync(to_duration(850)) - measure_sync(to_duration(0));
        assert!(delay < round_trip * 3 / 2, "seed {seed}: {delay:?}");
    }
}
