//! The supporters and the score that decide whether an unserved heavier claim is overruled.

use superblock_testkit::adversary::Action;
use superblock_testkit::adversary::ForgedChain;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncRecord;
use superblock_testkit::chains::build_branch;
use superblock_testkit::chains::build_false_claim;
use superblock_wire::Request;

use super::setup::*;
use crate::fixture::*;

/// Syncs with one peer that claims the honest tip and sends no data, followed by `others`.
fn run_against_silent_claim(others: &[Vec<SimulatedPeer>]) -> SyncRecord {
    set_up_new_client([vec![stop_after_claim(&HONEST)], others.concat()].concat()).run_with_quorum(&HONEST)
}

#[track_caller]
fn assert_overruled_if(record: &SyncRecord, is_expected: bool) {
    if is_expected {
        assert_adopts(record, &LIGHTER);
    } else {
        assert_blocked_by(record, [0]);
    }
}

#[test]
fn twelve_supporters_are_needed() {
    assert_blocked_by(&run_against_silent_claim(&[list_peers(&LIGHTER, 11)]), [0]);
    assert_adopts(&run_against_silent_claim(&[list_peers(&LIGHTER, 12)]), &LIGHTER);
}

#[test]
fn supporters_must_be_three_fifths_of_a_sample_that_includes_silent_peers() {
    let run_sync =
        |count| run_against_silent_claim(&[list_peers(&LIGHTER, count), list_silent_peers(29 - count)]);
    assert_blocked_by(&run_sync(17), [0]);
    assert_adopts(&run_sync(18), &LIGHTER);
}

#[test]
fn seven_stallers_block_a_list_of_20_with_two_honest_peers_down() {
    let run_sync = |down_count| {
        let stallers = vec![stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)); 7];
        set_up_new_client(
            [stallers, list_silent_peers(down_count), list_peers(&HONEST, 13 - down_count)].concat(),
        )
        .run_with_quorum(&HONEST)
    };
    assert_adopts_honest_tip(&run_sync(1));
    let record = run_sync(2);
    assert_blocked_by(&record, 0..7);
    assert_ends_within(&record, 20_000);
}

#[test]
fn a_supporter_is_ready_and_among_the_last_k_blocks() {
    let build_ancestor = |depth| build_branch(&LIGHTER, LIGHTER.tip().height - depth, 0, 0);
    let sibling = build_branch(&LIGHTER, LIGHTER.tip().height - 3, 2, 1);
    for (twelfth, is_supporter) in [
        (SimulatedPeer::from_prover(&build_ancestor(31)), true),
        (SimulatedPeer::from_prover(&sibling), false),
        (SimulatedPeer::from_prover(&build_ancestor(33)), false),
        (SimulatedPeer::from_syncing_prover(&LIGHTER), false),
    ] {
        let record = run_against_silent_claim(&[list_peers(&LIGHTER, 11), vec![twelfth]]);
        assert_overruled_if(&record, is_supporter);
    }
}

#[test]
fn refuted_unready_and_third_chain_peers_are_replaced_up_to_96_in_all() {
    let refuted =
        SimulatedPeer::from_prover(&LIGHTER).alter_responses(|_, _, _| vec![Action::Send(vec![0xff; 9])]);
    let refuted = SimulatedPeer { is_signing_key_known: false, ..refuted };
    let third = SimulatedPeer::from_prover(&build_fork(2000, 100));
    for peer in [refuted, SimulatedPeer::from_syncing_prover(&LIGHTER), third] {
        let run_sync = |count| {
            run_against_silent_claim(&[
                list_peers(&LIGHTER, 7),
                vec![peer.clone(); count],
                list_peers(&LIGHTER, 20),
            ])
        };
        assert_adopts(&run_sync(83), &LIGHTER);
        let record = run_sync(84);
        assert_blocked_by(&record, [0]);
        assert_eq!(record.count_asked_peers(), 96);
    }
}

#[test]
fn a_wallet_may_raise_the_supporter_count_up_to_never_but_not_lower_it() {
    for (supporter_count, peer_count, is_overruled) in
        [(20, 19, false), (20, 20, true), (usize::MAX, 60, false), (1, 11, false)]
    {
        let mut setup = set_up_new_client(oppose_peer(stop_after_claim(&HONEST), peer_count));
        setup.options.supporter_count = supporter_count;
        let record = setup.run_sync();
        assert_overruled_if(&record, is_overruled);
    }
}

#[test]
fn supporters_never_select_a_tip_that_is_not_served() {
    let peers =
        [vec![stop_after_claim(&HONEST); 7], list_peers(&LIGHTER, 1), vec![stop_after_claim(&HONEST); 24]];
    assert_blocked_by(&set_up_new_client(peers.concat()).run_sync(), (0..32).filter(|index| *index != 7));
}

#[test]
fn the_score_of_a_silent_claim_prevents_a_decision_against_any_number_of_supporters() {
    // Only the audit of a downloaded proof opens the block k deep.
    let is_audit = |request: &Request| matches!(request, Request::Opening(opening) if opening.heights.contains(&(HONEST_HEIGHT - 32)));
    let peer = replace_responses(&HONEST, is_audit, vec![Action::StaySilent]);
    run_both_clients(oppose_peer(peer, 39)).iter().for_each(|record| assert_blocked_by(record, [0]));
}

#[test]
fn a_private_lead_blocks_adoption_only_with_more_than_half_of_k_blocks() {
    let run_sync = |lead: u64| {
        // The proof arrives, and what would relate it to the stored chain does not.
        let private = build_fork(2, 2 + lead);
        let miner = SimulatedPeer::from_prover(&private).withhold_datagram_data();
        let miner = miner.alter_responses(|_, request, mut actions| {
            if matches!(request, Request::Update { .. } | Request::Ancestry { .. }) {
                *actions.last_mut().unwrap() = Action::StaySilent;
            }
            actions
        });
        let setup = set_up_returning_client(&build_fork(1000, 0), [vec![miner], list_peers(&HONEST, 19)].concat());
        // The miner is marked, and only by datagram does it serve all that proves its valid chain heavier.
        let is_served = setup.options.transport == superblock_client_core::sync::Transport::Datagrams;
        setup.run_with_monitored_tip(&HONEST, &HONEST, if is_served { &private } else { &HONEST })
    };
    assert_adopts_honest_tip(&run_sync(2));
    assert_adopts_honest_tip(&run_sync(8));
    assert_blocked_by(&run_sync(30), [0]);
}

#[test]
fn neither_cheap_blocks_nor_one_lucky_block_prevent_adoption() {
    let start_forgery = || ForgedChain::new(HONEST.view().clone(), HONEST_HEIGHT, false).unwrap();
    let mut cheap = start_forgery();
    cheap.append_padding(132, 600, None);
    cheap.mine_blocks(64, 60);
    let mut lucky = cheap.clone();
    lucky.mine_superblocks(1, 14);
    for chain in [cheap, lucky] {
        let peer = serve_forgery(chain).withhold_datagram_data().alter_responses(|_, request, actions| {
            if matches!(request, Request::Opening(_)) { vec![Action::StaySilent] } else { actions }
        });
        run_both_with_quorum([vec![peer], list_peers(&HONEST, 19)].concat())
            .iter()
            .for_each(assert_adopts_honest_tip);
    }
}
