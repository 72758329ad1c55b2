//! Ranking of claims, and whom a reply is held against.

use std::time::Duration;

use superblock_client_core::sync::{PeerOutcome, UndecidedReason};
use superblock_testkit::adversary::Action;
use superblock_testkit::adversary::Fault;
use superblock_testkit::adversary::Strategy;
use superblock_simulator::SimulatedPeer;
use superblock_testkit::chains::build_branch;
use superblock_testkit::chains::build_history;

use super::setup::*;
use crate::fixture::*;

#[test]
fn agreeing_peers_cost_one_proof() {
    let record = set_up_new_client(list_peers(&HONEST, 20)).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(list_outcomes(&record), [PeerOutcome::Agreed; 8]);
    assert_eq!(record.outcome.header_count, 8 + HONEST.proof().headers().len() - 1);
    // By datagram, the entry's data arrives together with the claims.
    assert_eq!(record.outcome.round_trip_count, CLAIM_ROUND_TRIP_COUNT + usize::from(!record.outcome.has_datagram_answer));
}

#[test]
fn chains_around_the_suffix_length_are_adopted() {
    let base = build_history(40, 2);
    let k = base.view().consensus().suffix_length();
    for height in [0, 1, k - 1, k, k + 1] {
        let chain = build_branch(&base, height, 0, 0);
        let peers = [list_peers(&build_branch(&base, height / 2, 0, 0), 4), list_peers(&chain, 4)].concat();
        let record = set_up_sync(&chain, peers).run_sync();
        assert_eq!(assert_adopts(&record, &chain).stable_tip().height, height.saturating_sub(k));
    }
}

#[test]
fn seven_peers_do_not_outvote_one() {
    let fork = build_fork(FORK_DEPTH, FORK_DEPTH / 3);
    let record = set_up_new_client(outnumber_honest_peer(SimulatedPeer::from_prover(&fork))).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::Lighter; 7]);
    let fork_height = record.outcome.peers[0].fork.unwrap().fork_point.height;
    assert!((FORK_DEPTH..FORK_DEPTH * 5 / 4).contains(&(HONEST.tip().height - fork_height)));
}

#[test]
fn work_decides_and_not_height() {
    let adversaries = (0..8).map(|seed| build_adversary(Strategy::EasyFork, Fault::None, seed));
    let longer = adversaries.into_iter().find(|adversary| adversary.tip().height > HONEST.tip().height);
    let peer = SimulatedPeer::from_adversary(&longer.unwrap());
    assert_adopts(&set_up_new_client(outnumber_honest_peer(peer)).run_sync(), &HONEST);
}

#[test]
fn a_shallow_reorg_needs_no_audit_and_blames_nobody() {
    for (depth, block_count, expected) in [(6, 5, PeerOutcome::Lighter), (3, 0, PeerOutcome::Behind)] {
        let peer = SimulatedPeer::from_prover(&build_fork(depth, block_count));
        let record = set_up_new_client(outnumber_honest_peer(peer)).run_sync();
        assert_adopts(&record, &HONEST);
        assert_eq!(list_outcomes(&record)[..7], [expected; 7]);
        assert_eq!(
            (record.outcome.round_trip_count, record.outcome.peers[7].sample_count),
            (CLAIM_ROUND_TRIP_COUNT + 1, 0)
        );
    }
}

#[test]
fn a_wrong_reply_eliminates_the_peer_and_not_its_tip() {
    let impostor = replace_responses(&HONEST, is_data_request, vec![Action::Send(vec![0xff; 9])]);
    let mut peers = outnumber_honest_peer(impostor);
    peers[7] = SimulatedPeer::from_prover(&HONEST).withhold_datagram_data();
peers[7].round_trip *= 2;
    let record = set_up_new_client(peers).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::WrongReply; 7]);
}

#[test]
fn impostors_that_fail_in_turn_cost_one_round_trip_each() {
    let impostor = replace_responses(&HONEST, is_data_request, vec![Action::Send(vec![0xff; 9])]);
    let record = set_up_new_client(outnumber_honest_peer(impostor)).run_sync();
    assert_adopts(&record, &HONEST);
    assert!(record.elapsed < Duration::from_millis(1050), "{:?}", record.elapsed);
}

#[test]
fn a_tip_falls_with_its_last_peer() {
    for fault in [Fault::Thin, Fault::Truncate, Fault::Mix] {
        let peer = SimulatedPeer::from_adversary(&build_adversary(Strategy::Impostor, fault, 0));
        let record = set_up_new_client(vec![peer]).run_sync();
        assert_eq!(
            assert_refuses(&record, "no_verifiable_proof"),
            &UndecidedReason::NoVerifiableProof { tried_count: 1 },
            "{fault}"
        );
    }
}

#[test]
fn a_tip_that_changes_across_a_restart_is_no_wrong_reply() {
    let restart = CLAIMED_TIME..CLAIMED_TIME + Duration::from_millis(50);
    let changing = SimulatedPeer::from_tip_change(&build_fork(6, 5), restart.start, &HONEST).withhold_datagram_data();
    let record = set_up_new_client(vec![SimulatedPeer { outages: vec![restart], ..changing }]).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(list_outcomes(&record), [PeerOutcome::Agreed]);
}

#[test]
fn a_late_claim_a_few_blocks_ahead_does_not_repeat_the_download() {
    for lead in [1, 5] {
        let earlier = build_fork(lead, 0);
        let peers = [list_peers(&earlier, 7), vec![start_late(&HONEST, to_duration(700))]];
        let record = set_up_new_client(peers.concat()).run_sync();
        let is_exempt =
            record.outcome.result.as_ref().is_ok_and(|adopted| lead == 1 && adopted.tip() == earlier.tip());
        assert_adopts(&record, if is_exempt { &earlier } else { &HONEST });
        assert_ne!(record.outcome.peers[7].outcome, PeerOutcome::Silent, "lead = {lead}");
        let (header_count, proof_length) = (record.outcome.header_count, HONEST.proof().headers().len());
        assert!(header_count <= proof_length + 64, "{header_count} headers for a proof of {proof_length}");
    }
}

#[test]
fn a_syncing_peer_defeats_lighter_forks_but_vouches_for_nothing() {
    let mut peers = outnumber_honest_peer(SimulatedPeer::from_prover(&build_fork(1000, 300)));
    peers[7] = SimulatedPeer::from_syncing_prover(&HONEST);
    assert_refuses(&set_up_new_client(peers.clone()).run_sync(), "no_ready_peer");
    peers.extend(list_peers(&HONEST, 1));
    let record = set_up_new_client(peers).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(list_outcomes(&record)[7..], [PeerOutcome::Syncing, PeerOutcome::Agreed]);
}
