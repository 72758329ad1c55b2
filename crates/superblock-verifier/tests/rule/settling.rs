//! Lighter claims that the leader's last k blocks decide.

use superblock_verifier::{Missing, WrongReply};

use crate::{chains::*, harness::*};

/// Returns whether the honest chain wins against `rivals` with nothing but its proof.
fn is_settled_by_proof(rivals: &[Peer]) -> bool {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([&[Peer::new(&honest)], rivals].concat());
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    let is_settled =
        driver.evidence().is_settled(driver.find_tip(&honest), driver.evidence().claims()[1].tip);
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
    for (depth, block_count, expected) in
        [(K, 3, true), (K + 1, 3, false), (K, 4, false), (30, 29, true), (31, 30, false), (5, 1, true)]
    {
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
    let named = read_short_hash(&build_honest(TIP_HEIGHT), 1974);
    let forger = Peer::new(&rival).replace_parent(named);
    assert!(is_settled_by_proof(std::slice::from_ref(&forger)));
    assert!(!is_settled_by_proof(&[forger, Peer::new(&rival)]));
}

#[test]
fn a_leader_that_names_the_rival_needs_only_its_proof() {
    let [honest, parent] = [TIP_HEIGHT, TIP_HEIGHT - 1].map(build_honest);
    let mut driver = Driver::new([Peer::new(&honest), Peer::new_stalled(&parent)]);
    assert!(driver.evidence().is_settled(driver.find_tip(&honest), driver.find_tip(&parent)));
    assert_eq!(driver.find_missing(&honest), Some(Missing::Proof));
    assert_eq!(driver.expect_adoption(&honest).overruled_peers(), []);
}

#[test]
fn a_forger_cannot_settle_the_honest_claim_by_naming_it() {
    let [honest, forgery] = [build_honest(TIP_HEIGHT), build_forgery(1800, 201)];
    let forger = Peer::new(&forgery).replace_parent(read_short_hash(&honest, TIP_HEIGHT));
    let driver = Driver::new([forger.clone(), Peer::new(&forgery), Peer::new(&honest)]);
    assert!(!driver.evidence().is_settled(driver.find_tip(&forgery), driver.find_tip(&honest)));
    let mut driver = Driver::new([forger, Peer::new(&honest)]);
    driver.expect_adoption(&honest);
    assert_eq!(driver.get_wrong_reply(0), Some(WrongReply::FalseAncestor { height: TIP_HEIGHT }));
}

#[test]
fn a_claim_that_names_a_tip_is_near_it_before_any_header_arrives() {
    let [tip, descendant] = [TIP_HEIGHT, TIP_HEIGHT + 20].map(build_honest);
    let driver = Driver::from_chains(&[&tip, &descendant]);
    assert!(driver.evidence().is_settled(driver.find_tip(&tip), driver.find_tip(&descendant)));
}

#[test]
fn a_false_ancestor_settles_nothing_if_another_peer_serves_the_proof() {
    let [honest, fork] = [build_honest(TIP_HEIGHT), build_fork(1800, 201)];
    let forger = Peer::without_data(&fork).replace_parent(read_short_hash(&honest, TIP_HEIGHT));
    let mut driver = Driver::new([forger, Peer::new(&honest), Peer::without_claim(PeerState::Silent)]);
    driver.send_answers(2, &fork, &[WHOLE_PROOF]);
    driver.expect_missing_comparison(&fork, &[&honest]);
}

#[test]
fn a_rival_is_settled_by_a_claim_of_the_same_peer_that_is_near_and_no_lighter() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 190)];
    for (index, other, expected) in [
        (1, build_honest(1990), true),
        (1, build_fork(1995, 1), true),
        (1, build_honest(TIP_HEIGHT + K), true),
        (1, build_honest(1989), false),
        (2, build_honest(1990), false),
    ] {
        let mut driver = Driver::from_chains(&[&honest, &rival, &honest]);
        driver.add_claim(index, &other);
        let expected = (!expected).then(|| Missing::Comparison(driver.find_tips(&[&rival])));
        assert_eq!(driver.run_sync(&honest).err(), expected);
    }
}

#[test]
fn an_audit_against_a_rival_beats_only_the_lighter_claims_of_the_same_peer() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1000, 300)];
    for (index, audited_fork, is_beaten) in
        [(1, (1500, 50), true), (2, (1500, 50), false), (1, (1250, 20), false), (1, (1250, 50), false)]
    {
        let audited = build_fork(audited_fork.0, audited_fork.1);
        let mut driver = Driver::from_chains(&[&honest, &rival, &honest]);
        driver.add_claim(index, &audited);
        driver.fetch_data(&honest, &[WHOLE_PROOF]);
        driver.locate_fork([&honest, &audited], audited_fork.0);
        driver.run_audit(&honest, &driver.build_requirement(&honest, &audited));
        let expected = (!is_beaten).then(|| Missing::Comparison(driver.find_tips(&[&rival])));
        assert_eq!(driver.find_missing(&honest), expected, "{index}, {audited_fork:?}");
    }
}

#[test]
fn a_heavier_claim_of_one_claimant_does_not_supersede_the_same_tip_of_another() {
    let [honest, rival, audited] = [build_honest(TIP_HEIGHT), build_fork(1000, 300), build_fork(1500, 50)];
    for (indexes, is_beaten) in [(&[1][..], false), (&[2], false), (&[1, 2], true)] {
        let mut driver = Driver::from_chains(&[&honest, &rival, &rival]);
        for index in indexes {
            driver.add_claim(*index, &audited);
        }
        driver.fetch_data(&honest, &[WHOLE_PROOF]);
        driver.locate_fork([&honest, &audited], 1500);
        driver.run_audit(&honest, &driver.build_requirement(&honest, &audited));
        let expected = (!is_beaten).then(|| Missing::Comparison(driver.find_tips(&[&rival])));
        assert_eq!(driver.find_missing(&honest), expected, "{indexes:?}");
    }
}

#[test]
fn only_a_tip_itself_is_on_its_chain_before_any_header_arrives() {
    let [tip, parent] = [TIP_HEIGHT, TIP_HEIGHT - 1].map(build_honest);
    let driver = Driver::from_chains(&[&tip, &parent]);
    let is_on_chain = |other| driver.evidence().is_on_chain(driver.find_tip(&tip), driver.find_tip(other));
    assert_eq!([&tip, &parent].map(is_on_chain), [true, false]);
}
