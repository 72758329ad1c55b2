//! What the client asks beyond the conditions of an adoption: the search for a fork, screens and further peers.

use std::sync::Arc;

use superblock_client_core::sync::UndecidedReason;
use superblock_proof::{MAXIMUM_PREFIX_SIZES, OpeningRequest, Prover};
use superblock_testkit::adversary::Action;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncRecord;
use superblock_testkit::chains::build_false_claim;
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

/// Runs the sync of a new client with one honest peer, followed by one peer for each of `rivals`.
fn run_against(rivals: &[Arc<Prover>]) -> SyncRecord {
    set_up_new_client([&*HONEST].into_iter().chain(rivals).map(SimulatedPeer::from_prover).collect())
        .run_sync()
}

fn list_openings(record: &SyncRecord, peer: usize) -> impl Iterator<Item = &OpeningRequest> {
    let requests = record.peers[peer].requests.iter();
    requests.filter_map(|request| if let Request::Opening(opening) = request { Some(opening) } else { None })
}

fn count_samples(record: &SyncRecord, peer: usize) -> usize {
    list_openings(record, peer).map(|opening| opening.work_points.len()).sum()
}

/// The search is close where that saves samples: to a 32nd of the depth above a ratio of 0.6, and
/// otherwise to a quarter.
#[test]
fn a_fork_of_any_depth_is_located_in_few_rounds() {
    for depth in [77, 150, 333, 700, 1201, 1999] {
        for (percentage, divisor, round_limit) in [(3, 4, 2), (30, 4, 2), (65, 32, 3)] {
            let record = run_against(&[build_fork(depth, depth * percentage / 100)]);
            assert_adopts_honest_tip(&record);
            let sizes = list_openings(&record, 1).flat_map(|opening| &opening.prefix_sizes);
            let located_depth =
                sizes.map(|size| HONEST_HEIGHT + 1 - size).filter(|other| *other >= depth).min().unwrap();
            let rounds = Vec::from_iter(
                list_openings(&record, 1)
                    .map(|opening| opening.prefix_sizes.len())
                    .filter(|count| *count > 0),
            );
            let case = format!(
                "depth {depth}, {percentage}%: located {located_depth} deep with {rounds:?} prefixes"
            );
            assert!((depth..=depth + located_depth / divisor).contains(&located_depth), "{case}");
            assert!(
                rounds.len() <= round_limit && rounds.iter().sum::<usize>() <= MAXIMUM_PREFIX_SIZES,
                "{case}"
            );
        }
    }
}

#[test]
fn a_rival_is_screened_above_a_ratio_of_six_tenths() {
    for (block_count, expected) in [(450, false), (650, true)] {
        let record = run_against(&[build_fork(1000, block_count)]);
        assert_adopts_honest_tip(&record);
        assert_eq!(count_samples(&record, 1) > 0, expected);
    }
}

#[test]
fn among_three_rivals_each_is_screened_unless_it_is_negligible() {
    let record = run_against(&[0, 200, 450].map(|block_count| build_fork(1000, block_count)));
    assert_adopts_honest_tip(&record);
    assert_eq!([1, 2, 3].map(|peer| count_samples(&record, peer) > 0), [false, true, true]);
}

#[test]
fn a_forged_rival_is_refuted_before_it_costs_the_leader_an_audit() {
    let record = run_against(&[build_false_claim(&HONEST, 1000, 0.75)]);
    assert_adopts_honest_tip(&record);
    assert!(count_samples(&record, 0) <= 24, "{}", count_samples(&record, 0));
}

#[test]
fn a_close_race_is_reported_at_the_located_fork_after_48_samples_of_each_side() {
    let record = run_against(&[build_fork(1000, 950)]);
    let reason = assert_refuses(&record, "close_race");
    assert!(matches!(reason, UndecidedReason::CloseRace { fork_height: 28_968..=29_000, .. }), "{reason:?}");
    assert!((0..2).all(|peer| count_samples(&record, peer) >= 48));
}

#[test]
fn a_rival_that_withholds_its_samples_is_named_instead_of_a_close_race() {
    let chains = [HONEST.clone(), build_fork(1000, 950)];
    let mut peers = Vec::from_iter(chains.iter().map(SimulatedPeer::from_prover));
    peers[1] = replace_responses(&chains[1], is_sample_request, vec![Action::Close]);
    assert_blocked_by(&set_up_new_client(peers).run_sync(), [1]);
}

#[test]
fn the_sample_is_widened_before_a_tip_below_minimum_work_is_refused() {
    let mut setup = set_up_new_client([list_peers(&LIGHTER, 31), list_peers(&HONEST, 1)].concat());
    setup.options.minimum_work = LIGHTER.tip().work + 1;
    assert_adopts_honest_tip(&setup.run_sync());
}

#[test]
fn only_a_costly_close_race_with_the_stored_chain_widens_the_sample() {
    for (block_count, expected_count) in [(1000, 8), (1900, 32)] {
        let record =
            set_up_returning_client(&build_fork(2000, block_count), list_peers(&HONEST, 50)).run_sync();
        assert_adopts_honest_tip(&record);
        assert_eq!(record.count_asked_peers(), expected_count);
        assert!(record.outcome.header_count <= 580, "{}", record.outcome.header_count);
    }
}
