//! Samples, the close race and sparse proofs.

use std::collections::BTreeSet;

use superblock_client_core::sync::{PeerOutcome, UndecidedReason};
use superblock_testkit::adversary::Action;
use superblock_testkit::adversary::Fault;
use superblock_testkit::adversary::Strategy;
use superblock_simulator::PeerRecord;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

fn list_points(peer: &PeerRecord) -> Vec<u128> {
    let points = peer.requests.iter().flat_map(|request| match request {
        Request::Opening(opening) => opening.work_points.clone(),
        _ => Vec::new(),
    });
    points.collect()
}

#[test]
fn the_leader_answers_enough_samples_for_the_security_level() {
    let fork = build_fork(FORK_DEPTH, FORK_DEPTH / 3);
    let record = set_up_new_client(outnumber_honest_peer(SimulatedPeer::from_prover(&fork))).run_sync();
    assert_adopts(&record, &HONEST);
    let fork_work = record.outcome.peers[0].fork.unwrap().fork_point.work;
    let ratio = (fork.tip().work - fork_work) as f64 / (HONEST.tip().work - fork_work) as f64;
    let sample_count = list_points(&record.peers[7]).iter().filter(|point| **point > fork_work).count();
    let bits = -ratio.log2() * sample_count as f64;
    assert!((64.0..100.0).contains(&bits), "{sample_count} samples at ratio {ratio} give {bits} bits");
}

#[test]
fn samples_depend_on_the_seed() {
    let setup = set_up_new_client(outnumber_honest_peer(SimulatedPeer::from_prover(&build_fork(3000, 900))));
    let [first, second] = [1, 2].map(|seed| SyncSetup { seed, ..setup.clone() }.run_sync());
    assert_ne!(list_points(&first.peers[7]), list_points(&second.peers[7]));
}

#[test]
fn an_inflated_claim_is_refuted_before_its_proof_is_downloaded_unless_a_third_of_the_peers_share_it() {
    for seed in 0..6 {
        let forger = SimulatedPeer::from_adversary(&build_adversary(Strategy::InflatedSuperblocks, Fault::None, seed));
        for (forger_count, header_limit) in [(2, HONEST.proof().headers().len() + 64), (7, 550)] {
            let record = set_up_new_client([vec![forger.clone(); forger_count], list_peers(&HONEST, 8 - forger_count)].concat()).run_sync();
            assert_adopts(&record, &HONEST);
            assert_eq!(list_outcomes(&record)[..forger_count], vec![PeerOutcome::WrongReply; forger_count]);
            let header_count = record.outcome.header_count;
            assert!(header_count <= header_limit, "seed {seed}, {forger_count} forgers: {header_count}");
        }
    }
}

#[test]
fn a_forger_is_exposed_within_three_requests() {
    for strategy in [Strategy::InflatedWork, Strategy::InflatedSuperblocks, Strategy::DifficultyRaising] {
        for seed in 0..6 {
            let forger = SimulatedPeer::from_adversary(&build_adversary(strategy, Fault::None, seed));
            let record = set_up_new_client([vec![forger], list_peers(&HONEST, 7)].concat()).run_sync();
            assert_adopts_honest_tip(&record);
            let round_count = record.peers[0].message_count + 1 - CLAIM_ROUND_TRIP_COUNT;
            assert_eq!(record.outcome.peers[0].outcome, PeerOutcome::WrongReply);
            assert!(round_count <= 3, "{strategy} with seed {seed}: {round_count} requests");
        }
    }
}

#[test]
fn seven_forgers_are_examined_in_parallel() {
    let run_sync = |forger_count| {
        let forgers = (0..forger_count).map(|seed| {
            SimulatedPeer::from_adversary(&build_adversary(Strategy::InflatedWork, Fault::None, seed))
        });
        set_up_new_client(forgers.chain(list_peers(&HONEST, 8 - forger_count as usize)).collect()).run_sync()
    };
    let [one, seven] = [1, 7].map(run_sync);
    assert_adopts_honest_tip(&seven);
    // The honest proof takes one more round trip unless an honest entry has sent it in advance.
    assert_ends_within(&seven, 2 * one.elapsed.as_millis() as u64 + 100);
}

#[test]
fn a_rival_with_a_higher_score_costs_samples_and_no_refusal() {
    let mut adoptable_count = 0;
    for seed in 0..6 {
        let adversary = build_adversary(Strategy::SuperblockFork, Fault::None, seed);
        let rival = SimulatedPeer::from_adversary(&adversary);
        let control = set_up_new_client(vec![rival.clone(); 7]).run_sync().outcome.result;
        adoptable_count += usize::from(control.is_ok_and(|adopted| adopted.tip() == adversary.tip()));
        let record = set_up_new_client(outnumber_honest_peer(rival)).run_sync();
        assert_adopts_honest_tip(&record);
        assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::Lighter; 7]);
    }
    assert!(adoptable_count > 0, "no seed gives a fork that wins without the honest peer");
}

#[test]
fn reconnecting_draws_no_new_samples() {
    let reconnecting_peer = replace_responses(&HONEST, is_sample_request, vec![Action::Close]);
    let record = set_up_new_client([vec![reconnecting_peer], list_peers(&build_fork(3000, 900), 7)].concat()).run_sync();
    let points = list_points(&record.peers[0]);
    let distinct_count = points.iter().collect::<BTreeSet<_>>().len();
    let connection_count = record.peers[0].connection_count;
    assert!(connection_count >= 3 && points.len() >= (connection_count - 1) * distinct_count, "{points:?}");
    assert_refuses(&record, "silent_higher_claim");
}

#[test]
fn a_real_close_race_is_not_decided() {
    let rival = SimulatedPeer::from_prover(&build_fork(200, 185));
    let record = set_up_new_client(outnumber_honest_peer(rival)).run_sync();
    assert_refuses(&record, "close_race");
    assert_eq!(list_outcomes(&record), [PeerOutcome::Undecided; 8]);
}

#[test]
fn a_false_close_race_does_not_prevent_a_decision() {
    for seed in 0..6 {
        let forger = SimulatedPeer::from_adversary(&build_adversary(Strategy::NearClaim, Fault::None, seed));
        assert_adopts(&set_up_new_client(outnumber_honest_peer(forger)).run_sync(), &HONEST);
    }
}

#[test]
fn a_history_that_the_proof_does_not_follow_is_refuted() {
    for strategy in [Strategy::ChainSewing, Strategy::HiddenForkPoint, Strategy::DifficultyRaising] {
        for seed in 0..8 {
            let forger = SimulatedPeer::from_adversary(&build_adversary(strategy, Fault::None, seed));
            assert_adopts(&set_up_new_client(outnumber_honest_peer(forger)).run_sync(), &HONEST);
        }
    }
}

#[test]
fn an_unopposed_sparse_proof_is_audited() {
    for seed in 0..6 {
        let adversary = build_adversary(Strategy::InflatedWork, Fault::None, seed);
        let record = set_up_new_client(vec![SimulatedPeer::from_adversary(&adversary); 8]).run_sync();
        let expected = UndecidedReason::NoVerifiableProof { tried_count: 8 };
        assert_eq!(assert_refuses(&record, "no_verifiable_proof"), &expected, "{}", adversary.variant());
    }
}

#[test]
fn rivals_do_not_use_up_the_time_of_a_slow_leader() {
    let rivals = (1..8).map(|index| SimulatedPeer::from_prover(&build_fork(index * 700, index * 200)));
    let leader = delay_rounds(&HONEST, to_duration(4000));
    let record = set_up_new_client(rivals.chain([leader]).collect()).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(record.peers[7].connection_count, 1);
}
