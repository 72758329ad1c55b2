//! Claims from an earlier sync of the same call.

use superblock_verifier::{ClaimKind, Missing, PeerIndex, UndecidedReason};

use crate::{chains::*, harness::*};

#[test]
fn an_inherited_claim_draws_its_peer_and_blocks_a_lighter_tip() {
    let (winner, heavier) = (build_honest(TIP_HEIGHT), build_fork(1900, 150));
    let peers =
        repeat_peers([(2, Peer::new(&winner)), (1, Peer::without_data(&heavier)), (1, Peer::new(&winner))]);
    let claim = &Driver::new(peers.clone()).evidence().list_standing_claims()[2];
    assert_eq!(claim.key(), KEY_PAIRS[2].public_key());

    let mut driver = Driver::without_draw(build_policy(), None, peers);
    driver.verifier.inherit_claim(claim);
    assert_eq!(driver.verifier.draw_peer(), Some(PeerIndex(3)));
    for index in [0, 1, 3] {
        driver.send_claim(to_endpoint(index), ClaimKind::First, &Peer::new(&winner));
    }
    driver.expect_missing_comparison(&winner, &[&heavier]);
    assert_eq!(driver.evidence().list_claimants(&[driver.find_tip(&heavier)]), [PeerIndex(2)]);
}

#[test]
fn a_delisted_peer_vouches_for_no_tip() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&winner]);
    driver.verifier.mark_delisted(PeerIndex(0));
    assert_eq!(driver.expect_missing(&winner), Missing::Eligibility(UndecidedReason::NoReadyPeer));
}

#[test]
fn a_delisted_peer_counts_for_no_quorum() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver =
        Driver::new(repeat_peers([(2, Peer::new(&winner)), (1, Peer::without_claim(PeerState::Silent))]));
    driver.expect_adoption(&winner);
    driver.verifier.mark_delisted(PeerIndex(0));
    let reason = UndecidedReason::TooFewPeers { completed_count: 1, tried_count: 2 };
    assert_eq!(driver.expect_missing(&winner), Missing::Quorum(reason));
}

#[test]
fn a_named_ancestor_that_the_leader_has_opened_locates_the_fork_without_the_rival() {
    let (leader, rival) = (build_honest(TIP_HEIGHT), build_fork(1500, 1));
    let mut driver = Driver::new([Peer::new(&leader), Peer::without_data(&rival)]);
    let locate_fork =
        |driver: &Driver| driver.evidence().locate_fork(driver.find_tip(&leader), driver.find_tip(&rival));
    assert_eq!(locate_fork(&driver).common_height, 0);
    driver.fetch_data(&leader, &[Request::Block(1500)]);
    assert_eq!(locate_fork(&driver).common_height, 1500);
}
