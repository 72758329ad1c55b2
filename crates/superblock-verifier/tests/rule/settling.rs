//! Step 4: lighter claims that the leader's last k blocks decide.

use superblock_verifier::{Service, WrongReply};

use crate::{chains::*, harness::*};

/// Returns whether the honest chain wins against `rivals` with nothing but its proof.
fn is_settled_by_proof(rivals: &[Peer]) -> bool {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([&[Peer::new(&honest)], rivals].concat());
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    let is_settled = driver.evidence.is_settled(driver.find_tip(&honest), driver.evidence.claims()[1].tip);
    driver.expect_adoption(&honest);
    assert_eq!(driver.list_answered(&honest) == [WHOLE_PROOF], is_settled);
    is_settled
}

#[test]
fn a_tip_is_settled_down_to_k_deep() {
    for (depth, expected) in [(1, true), (K, true), (K + 1, false)] {
        assert_eq!(is_settled_by_proof(&[Peer::new(&build_honest(TIP_HEIGHT - depth))]), expected, "{depth}");
    }
}

#[test]
fn a_fork_is_settled_by_a_named_ancestor_down_to_k_deep() {
    for (depth, block_count, expected) in [(K, 20, true), (K + 1, 20, false), (K, 21, false), (5, 1, true)] {
        let rival = Peer::new(&build_fork(TIP_HEIGHT - depth, block_count));
        assert_eq!(is_settled_by_proof(&[rival]), expected, "{depth}, {block_count}");
    }
}

#[test]
fn genesis_is_settled() {
    assert!(is_settled_by_proof(&[Peer::new(&build_honest(0))]));
}

#[test]
fn a_false_ancestor_does_not_settle_the_claim_of_another_peer() {
    let rival = build_fork(1900, 75);
    let named = name_block(&build_honest(TIP_HEIGHT), 1974);
    let liar = Peer::new(&rival).alter_claim(|claim| claim.ancestors[0] = named);
    assert!(is_settled_by_proof(std::slice::from_ref(&liar)));
    assert!(!is_settled_by_proof(&[liar, Peer::new(&rival)]));
}

#[test]
fn a_leader_that_names_the_rival_is_asked_only_for_its_proof() {
    let [honest, parent] = [TIP_HEIGHT, TIP_HEIGHT - 1].map(build_honest);
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&parent, Service::Stalled)]);
    assert_eq!((driver.list_pending(&honest), driver.list_pending(&parent)), (vec![WHOLE_PROOF], vec![]));
    assert_eq!(driver.expect_adoption(&honest).overruled_peers(), []);
}

#[test]
fn a_forger_cannot_settle_the_honest_claim_by_naming_it() {
    let [honest, forgery] = [build_honest(TIP_HEIGHT), build_forgery(1800, 201)];
    let forger =
        Peer::new(&forgery).alter_claim(|claim| claim.ancestors[0] = name_block(&honest, TIP_HEIGHT));
    let driver = Driver::new([forger.clone(), Peer::new(&forgery), Peer::new(&honest)]);
    assert!(!driver.evidence.is_settled(driver.find_tip(&forgery), driver.find_tip(&honest)));
    let mut driver = Driver::new([forger, Peer::new(&honest)]);
    driver.expect_adoption(&honest);
    assert_eq!(driver.get_wrong_reply(0), Some(WrongReply::FalseAncestor { height: TIP_HEIGHT }));
}

#[test]
fn a_claim_that_names_a_tip_is_near_it_before_any_header_arrives() {
    let [tip, descendant] = [TIP_HEIGHT, TIP_HEIGHT + 20].map(build_honest);
    let driver = Driver::from_chains(&[&tip, &descendant]);
    assert!(driver.evidence.is_settled(driver.find_tip(&tip), driver.find_tip(&descendant)));
}
