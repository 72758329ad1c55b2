//! The effect of remembered, delisted and lying peers, and of those that have only an inherited claim.

use superblock_verifier::{Missing, PeerIndex, RequestId, Support};

use crate::{chains::*, harness::*};

#[test]
fn the_default_policy_skips_no_remembered_peer() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver =
        Driver::new(repeat_peers([(12, Peer::new(&winner)), (1, Peer::without_claim(PeerState::Skipped))]));
    assert_eq!(driver.expect_missing(&winner), Missing::Claims);
}

#[test]
fn a_delisted_peer_is_no_supporter_and_one_with_only_an_inherited_claim_is_silent() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver =
        Driver::new(repeat_peers([(3, Peer::new(&winner)), (1, Peer::without_claim(PeerState::Awaited))]));
    driver.verifier.mark_delisted(PeerIndex(0));
    driver.verifier.inherit_claim(&Driver::from_chains(&[&winner; 4]).evidence().list_standing_claims()[3]);
    let support = driver.evidence().count_support(driver.find_tip(&winner), &[], RequestId::default());
    assert_eq!(support, Support { supporter_count: 2, sample_size: 3 });
}

#[test]
fn a_false_ancestor_of_one_claimant_does_not_move_the_fork_point_of_a_shared_tip() {
    let (leader, rival) = (build_honest(TIP_HEIGHT), build_fork(1500, 2));
    let liar = Peer::without_data(&rival).replace_parent(read_short_hash(&leader, 1501));
    let mut driver = Driver::new([Peer::new(&leader), liar, Peer::without_data(&rival)]);
    driver.fetch_data(&leader, &[Request::Block(1500), Request::Block(1501)]);
    let fork = driver.evidence().locate_fork(driver.find_tip(&leader), driver.find_tip(&rival));
    assert_eq!(fork.common_height, 1500);
}
