//! A claim that was heard stands, and its peer has one allowance of time.

use std::time::Duration;

use superblock_client_core::sync::PeerOutcome;
use superblock_testkit::adversary::Action;
use superblock_simulator::FOREVER;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;
use superblock_testkit::chains::build_branch;
use superblock_wire::{Request, Response, decode, encode};

use super::setup::*;
use crate::fixture::*;

#[test]
fn a_lighter_claim_does_not_withdraw_a_heavier_one() {
    let restart = CLAIMED_TIME..CLAIMED_TIME + to_duration(10);
    let peer = SimulatedPeer::from_tip_change(&HONEST, restart.start, &LIGHTER)
        .withhold_datagram_data()
        .add_outage(restart);
    let record = set_up_new_client(oppose_peer(peer, 7)).run_sync();
    assert_eq!(record.peers[0].claims.last().unwrap().claim.tip, *LIGHTER.sealed_tip());
    assert_blocked_by(&record, [0]);
}

#[test]
fn a_second_claim_with_equal_work_stands_too() {
    let build_sibling = |seed| build_branch(&HONEST, HONEST_HEIGHT - 1, 2, seed);
    let (child, restart) = (build_branch(&HONEST, HONEST_HEIGHT, 1, 0), CLAIMED_TIME..CLAIMED_TIME + to_duration(10));
    let sibling = (0..1000).map(build_sibling).find(|sibling| sibling.tip().work == child.tip().work).unwrap();
    let peer = SimulatedPeer::from_tip_change(&child, restart.start, &sibling).withhold_datagram_data().add_outage(restart);
    let record = set_up_new_client([vec![peer], list_peers(&HONEST, 6), vec![start_late(&HONEST, to_duration(2000))]].concat()).run_sync();
    assert_eq!(record.peers[0].claims.last().unwrap().claim.tip, *sibling.sealed_tip());
    assert_adopts(&record, &sibling);
}

#[test]
fn any_claimant_of_a_tip_can_serve_it() {
    let mut peers = [vec![stop_after_claim(&HONEST)], list_peers(&HONEST, 7)].concat();
    peers[0].round_trip /= 2;
    let record = set_up_new_client(peers).run_sync();
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 1000);

    let peers = [
        vec![stop_after_claim(&HONEST); 6],
        list_peers(&LIGHTER, 1),
        vec![start_late(&HONEST, to_duration(300))],
    ];
    run_both_clients(peers.concat()).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_claimed_tip_is_served_after_its_node_has_moved_on_and_restarted() {
    let (claimed, restart) = (build_fork(2, 0), CLAIMED_TIME..CLAIMED_TIME + to_duration(10));
    let peer = SimulatedPeer::from_tip_change(&claimed, restart.start, &HONEST).add_outage(restart);
    let record = set_up_new_client(oppose_peer(peer, 7)).run_sync();
    let has_new_claim =
        record.peers[0].claims.iter().any(|delivered| delivered.claim.tip == *HONEST.sealed_tip());
    assert_adopts(&record, if has_new_claim { &HONEST } else { &claimed });
}

#[test]
fn the_client_widens_until_a_peer_serves_the_claim() {
    let peers = [oppose_peer(stop_after_claim(&HONEST), 30), list_peers(&HONEST, 1)].concat();
    run_both_clients(peers).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_claimant_is_overruled_only_after_a_request_was_pending_over_noise_for_5_s() {
    let closed =
        SimulatedPeer::from_prover(&HONEST).withhold_datagram_data().add_outage(CLAIMED_TIME..FOREVER);
    let resetting = replace_responses(&HONEST, is_data_request, vec![Action::Close]);
    for peer in [stop_after_claim(&HONEST), closed, resetting] {
        let record = set_up_new_client(oppose_peer(peer, 31)).run_with_quorum(&HONEST);
        assert_adopts(&record, &LIGHTER);
        assert!(record.outcome.peers[0].is_overruled && record.peers[0].connection_count > 0);
        assert!(record.elapsed >= record.peers[0].claims[0].time + ROUND_TIMEOUT, "{:?}", record.elapsed);
        assert_ends_within(&record, 8000);
    }
}

#[test]
fn every_claimant_of_a_tip_is_asked_before_it_is_overruled() {
    let peers = [
        vec![stop_after_claim(&HONEST); 7],
        vec![delay_rounds(&HONEST, to_duration(4500))],
        list_peers(&LIGHTER, 24),
    ];
    assert_adopts_honest_tip(&set_up_new_client(peers.concat()).run_sync());
}

#[test]
fn a_claimant_that_meets_its_timeouts_is_never_overruled() {
    let run_syncs = |delay| run_both_clients(oppose_peer(delay_rounds(&HONEST, to_duration(delay)), 31));
    [3000, 4500, 4700].into_iter().flat_map(run_syncs).for_each(|record| assert_adopts_honest_tip(&record));
}

#[test]
fn time_on_a_busy_link_is_not_counted() {
    let peers = oppose_peer(delay_rounds(&HONEST, to_duration(2000)), 31);
    assert_adopts_honest_tip(
        &SyncSetup { link_bits_per_second: 64_000, ..set_up_new_client(peers) }.run_sync(),
    );
}

#[test]
fn time_in_a_stalled_client_is_not_counted() {
    for seed in 0..8 {
        let suspensions = vec![to_duration(400)..to_duration(6400)];
        let peers = oppose_peer(delay_rounds(&HONEST, to_duration(2000)), 31);
        let record = SyncSetup { suspensions, seed, ..set_up_new_client(peers) }.run_sync();
        if record.outcome.result.is_ok() {
            assert_adopts_honest_tip(&record);
        } else {
            assert_refuses(&record, "suspended");
        }
    }
}

#[test]
fn a_late_claim_needs_supporters_and_gets_its_whole_timeout() {
    // The second peer keeps the sync running until the first one's claim arrives.
    let late = stop_after_claim(&HONEST).add_pause(Duration::ZERO..to_duration(4600));
    let set_up = |count| {
        set_up_new_client(
            [vec![late.clone(), stop_after_claim(&build_fork(1000, 400))], list_peers(&LIGHTER, count)]
                .concat(),
        )
    };
    let record = set_up(30).run_with_quorum(&HONEST);
    assert_adopts(&record, &LIGHTER);
    assert!(record.elapsed >= record.peers[0].claims[0].time + ROUND_TIMEOUT, "{:?}", record.elapsed);
    assert_ends_within(&record, 12_000);
assert_blocked_by(&set_up(11).run_with_quorum(&HONEST), [0, 1]);
}

#[test]
fn a_claim_that_names_the_winner_as_an_ancestor_is_exempt() {
    for lead in 1..=3 {
        let peers =
            [vec![stop_after_claim(&build_branch(&HONEST, HONEST_HEIGHT, lead, 1))], list_peers(&HONEST, 7)];
        let record = set_up_new_client(peers.concat()).run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 2000);
    }
    let peers = [vec![stop_after_claim(&build_fork(1, 3))], list_peers(&HONEST, 7)];
    assert_blocked_by(&set_up_new_client(peers.concat()).run_sync(), [0]);
}

#[test]
fn one_claimant_cannot_exempt_a_claim_for_another() {
    let claimed = build_fork(1, 3);
    let forger = stop_after_claim(&claimed).alter_responses(|_, request, actions| {
        let Request::Details = request else { return actions };
        let Ok(Response::Details { mut details, signing_key }) = decode(actions[0].get_message().unwrap())
        else {
            panic!("the answer to {request:?} is {actions:?}")
        };
        details.parents[1] = superblock_wire::message::shorten_hash(&HONEST.tip().hash);
        vec![Action::Send(encode(&Response::Details { details, signing_key }))]
    });
    let forger = SimulatedPeer { is_signing_key_known: false, ..forger };
    let set_up = |claimants| set_up_new_client([claimants, list_peers(&HONEST, 6)].concat());
    assert_adopts_honest_tip(&set_up(vec![forger.clone(), forger.clone()]).run_sync());
    assert_blocked_by(&set_up(vec![forger, stop_after_claim(&claimed)]).run_sync(), [0, 1]);
}

#[test]
fn silent_claims_time_out_in_parallel() {
    let distinct_tips = (1..8).map(|lead| stop_after_claim(&build_fork(1, 1 + lead))).collect();
    for silent_peers in [distinct_tips, vec![stop_after_claim(&build_fork(1, 3)); 7]] {
        let record = set_up_new_client([silent_peers, list_peers(&HONEST, 13)].concat()).run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_eq!(list_outcomes(&record)[..7], [PeerOutcome::Silent; 7]);
        assert_ends_within(&record, 7500);
    }
}

#[test]
fn closed_idle_connections_never_set_a_claim_aside() {
    let honest =
        SimulatedPeer::from_prover_sequence(vec![build_fork(2, 0), build_fork(1, 0), HONEST.clone()]);
    let outages = [250, 700, 10_000].map(to_duration).map(|time| time..time).to_vec();
    let peers = [
        vec![SimulatedPeer { outages, ..honest }, start_late(&LIGHTER, to_duration(15_000))],
        list_peers(&LIGHTER, 18),
    ];
    let mut setup = set_up_new_client(peers.concat());
    setup.options.claim_timeout = Duration::from_secs(20);
    let record = setup.run_sync();
    let claimed_work = record.peers[0].claims.iter().map(|delivered| delivered.claim.tip.header.work).max();
    assert_eq!(record.outcome.result.map(|adopted| adopted.tip().work).ok(), claimed_work);
}
