//! Peers that fail or time out.

use std::{sync::Arc, time::Duration};

use superblock_client::decision::{PeerOutcome, SyncOptions, UndecidedReason};
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::Action,
    simulator::{SimulatedPeer, SyncSetup, build_honest_actions},
};
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

fn stop_after_claim(prover: &Arc<Prover>) -> SimulatedPeer {
    replace_responses(prover, |request| *request != Request::Claim, vec![Action::StaySilent])
}

#[test]
fn silent_and_unreachable_peers_are_replaced_in_parallel() {
    for (peer, time_limit) in
        [(SimulatedPeer::new_silent(), SILENT_CLAIM_LIMIT_MS), (SimulatedPeer::new_unreachable(), 700)]
    {
        let record = set_up_new_client([vec![peer; 7], list_peers(&HONEST, 13)].concat()).run_sync();
        assert_adopts(&record, &HONEST);
        assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::Silent; 7]);
        assert!(record.elapsed < Duration::from_millis(time_limit), "{:?}", record.elapsed);
    }
}

#[test]
fn one_late_peer_gets_one_replacement_and_two_get_five() {
    let late_peer =
        SimulatedPeer { first_response_delay: Duration::from_secs(2), ..SimulatedPeer::from_prover(&HONEST) };
    for (late_count, expected_contact_count) in [(0, 8), (1, 9), (2, 13)] {
        let peers = [vec![late_peer.clone(); late_count], list_peers(&HONEST, 20 - late_count)].concat();
        let record = set_up_new_client(peers).run_sync();
        assert_adopts(&record, &HONEST);
        assert_eq!(record.outcome.peers.len(), expected_contact_count, "late_count = {late_count}");
    }
}

#[test]
fn without_replacements_more_than_half_must_complete() {
    let set_up = |silent_count| {
        let silent_peers = vec![SimulatedPeer::new_silent(); silent_count];
        set_up_new_client([silent_peers, list_peers(&HONEST, 8 - silent_count)].concat())
    };
    assert_adopts(&set_up(3).run_sync(), &HONEST);
    let expected = UndecidedReason::TooFewPeers { completed_count: 4, tried_count: 8 };
    assert_eq!(get_reason(&set_up(4).run_sync()), &expected);
    let options = SyncOptions { minimum_peers: Some(1), ..SyncOptions::default() };
    assert_adopts(&SyncSetup { options, ..set_up(7) }.run_sync(), &HONEST);
}

#[test]
fn a_silent_higher_claim_is_set_aside_only_after_eight_others_complete() {
    let lighter = build_fork(1000, 300);
    let set_up =
        |count| set_up_new_client([vec![stop_after_claim(&HONEST)], list_peers(&lighter, count)].concat());
    assert!(matches!(get_reason(&set_up(7).run_sync()), UndecidedReason::SilentHigherClaim { .. }));
    assert_adopts(&set_up(8).run_sync(), &lighter);
}

#[test]
fn a_silent_peer_with_a_verified_proof_stays_a_rival() {
    let is_audit =
        |request: &Request| matches!(request, Request::Opening(opening) if opening.work_points.len() > 16);
    let peer = replace_responses(&HONEST, is_audit, vec![Action::StaySilent]);
    let record = set_up_new_client([vec![peer], list_peers(&build_fork(3000, 900), 19)].concat()).run_sync();
    assert!(matches!(get_reason(&record), UndecidedReason::SilentHigherClaim { .. }));
    assert!(record.outcome.peers.iter().filter(|peer| peer.outcome != PeerOutcome::Silent).count() >= 8);
}

#[test]
fn a_silent_peer_with_a_private_lead_forces_no_refusal() {
    let is_ancestry = |request: &Request| matches!(request, Request::Ancestry { .. });
    let miner = replace_responses(&build_fork(2, 4), is_ancestry, vec![Action::StaySilent]);
    let peers = [list_peers(&HONEST, 1), vec![miner], list_peers(&HONEST, 18)].concat();
    let record = set_up_returning_client(&build_fork(1000, 0), peers).run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(record.outcome.peers[1].outcome, PeerOutcome::Silent);
}

#[test]
fn silent_claims_that_a_statement_settles_time_out_in_parallel() {
    let distinct_tips = (1..8).map(|lead| stop_after_claim(&build_fork(1, 1 + lead))).collect();
    for silent_peers in [distinct_tips, vec![stop_after_claim(&build_fork(1, 3)); 7]] {
        let record = set_up_new_client([silent_peers, list_peers(&HONEST, 13)].concat()).run_sync();
        assert_adopts(&record, &HONEST);
        assert!(record.elapsed < Duration::from_secs(5), "{:?}", record.elapsed);
    }
}

#[test]
fn an_idle_timeout_never_sets_a_claim_aside() {
    // The honest peer changes its tip twice across resets, and then closes its idle connection.
    let chains = [build_fork(2, 0), build_fork(1, 0), HONEST.clone()];
    let honest = SimulatedPeer::from_function(move |context, request| {
        build_honest_actions(&chains[context.connection_index.min(2)], true, request)
    });
    let outages = [250, 700, 10_000].map(Duration::from_millis).map(|time| time..time).to_vec();
    let fork = build_fork(900, 300);
    let late =
        SimulatedPeer { first_response_delay: Duration::from_secs(15), ..SimulatedPeer::from_prover(&fork) };
    let peers = [vec![SimulatedPeer { outages, ..honest }, late], list_peers(&fork, 18)];
    let options = SyncOptions { claim_timeout: Duration::from_secs(20), ..SyncOptions::default() };
    let record = SyncSetup { options, ..set_up_new_client(peers.concat()) }.run_sync();
    assert_adopts(&record, &HONEST);
    assert_eq!(record.peers[0].connection_count, 4);
}

#[test]
fn a_slow_proof_is_requested_from_another_peer() {
    let mut peers = [vec![stop_after_claim(&HONEST)], list_peers(&HONEST, 7)].concat();
    peers[0].round_trip /= 2;
    let record = set_up_new_client(peers).run_sync();
    assert_adopts(&record, &HONEST);
    assert!(record.peers[0].requests.len() > 1 && record.elapsed < Duration::from_secs(1), "{record:?}");
}

#[test]
fn a_higher_claimant_within_its_timeout_prevents_a_decision_at_the_deadline() {
    let peers =
        [vec![delay_responses(&HONEST, Duration::from_secs(2))], list_peers(&build_fork(1000, 300), 19)];
    let options = SyncOptions { deadline: Duration::from_secs(3), ..SyncOptions::default() };
    let record = SyncSetup { options, ..set_up_new_client(peers.concat()) }.run_sync();
    assert_eq!(get_reason(&record), &UndecidedReason::Deadline);
}

#[test]
fn claims_expire_during_a_suspension() {
    let suspension = Some((DOWNLOAD_TIME, Duration::from_secs(3600)));
    let record = SyncSetup { suspension, ..set_up_new_client(list_peers(&HONEST, 8)) }.run_sync();
    assert_eq!(get_reason(&record), &UndecidedReason::Suspended);
}
