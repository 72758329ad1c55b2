//! Unauthenticated proof data: it verifies itself, and blames nobody.

use superblock_proof::Update;
use superblock_verifier::{HEADER_BUDGET, Missing, StoredTipRelation, UndecidedReason};
use superblock_wire::encode;

use crate::{chains::*, harness::*};

fn add_update(driver: &mut Driver, chain: &Chain, update: Update) -> bool {
    let id = driver.open_round(to_endpoint(0), chain, &[WHOLE_PROOF, Request::Ancestry]).unwrap();
    let is_accepted = driver.verifier.add_update(id, &encode(&update), u16::MAX);
    assert_eq!(driver.is_open(id), !is_accepted);
    is_accepted
}

/// Asserts that `update` is discarded whole: it adds no header, spends no budget and refutes no peer.
#[track_caller]
fn check_discarded(mut driver: Driver, chain: &Chain, update: Update, expected: Missing) {
    let count_headers =
        |driver: &Driver| (driver.evidence().count_headers(), driver.get_tip(chain).walk().headers().len());
    let header_counts = count_headers(&driver);
    assert!(!add_update(&mut driver, chain, update));
    assert_eq!((count_headers(&driver), driver.get_wrong_reply(0)), (header_counts, None));
    assert_eq!(driver.find_missing(chain), Some(expected));
}

#[test]
fn an_update_is_all_that_a_new_or_returning_client_needs() {
    let honest = build_honest(TIP_HEIGHT);
    for stored_height in [None, Some(1509), Some(1990)] {
        let stored = stored_height.map(|height| store_chain(&build_honest(height)));
        let mut driver = Driver::with_stored(stored, [Peer::new(&honest)]);
        let rounded_height = Update::round_height(honest.view().consensus(), stored_height.unwrap_or(0));
        let update = Update::build(&honest, rounded_height).unwrap();
        let header_count = update.segment.header_count as usize;
        assert!(add_update(&mut driver, &honest, update));
        assert_eq!(driver.find_missing(&honest), None);
        let relation = driver.expect_adoption(&honest).stored_tip_relation();
        assert_eq!(relation, stored_height.map(|_| StoredTipRelation::Extended));
        assert_eq!(
            (driver.list_answered(&honest), driver.evidence().peers()[0].header_count),
            (vec![], 1 + header_count)
        );
    }
}

#[test]
fn a_prefetched_update_counts_only_for_its_own_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    for (chain, expected) in [(build_fork(1900, 50), Some(Missing::Proof)), (honest.clone(), None)] {
        let (tip, body) = (driver.find_tip(&honest), encode(&Update::build(&chain, 0).unwrap()));
        let is_accepted = driver.verifier.add_prefetched_update(to_endpoint(0), tip, &body, u16::MAX);
        assert_eq!((is_accepted, driver.find_missing(&honest)), (expected.is_none(), expected));
    }
}

#[test]
fn an_update_serves_a_later_tip_of_the_same_chain() {
    let [older, newer] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver =
        Driver::with_stored(store_chain(&build_honest(1509)), [Peer::new(&older), Peer::new(&newer)]);
    assert!(add_update(&mut driver, &older, Update::build(&older, 1504).unwrap()));
    driver.fetch_data(&newer, &[Request::Proof(1)]);
    assert_eq!(driver.find_missing(&newer), None);
}

#[test]
fn a_wrong_ancestry_in_an_update_is_ignored() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::with_stored(store_chain(&build_honest(1509)), [Peer::new(&honest)]);
    let mut update = Update::build(&honest, 1504).unwrap();
    update.later_hashes[4].0[0] ^= 1;
    add_update(&mut driver, &honest, update);
    assert_eq!((driver.find_missing(&honest), driver.get_wrong_reply(0)), (Some(Missing::Proof), None));
}

#[test]
fn a_malformed_empty_or_foreign_update_is_discarded() {
    let honest = build_honest(TIP_HEIGHT);
    let [mut malformed, mut empty] = [(); 2].map(|()| Update::build(&honest, 0).unwrap());
    malformed.segment.body.pop();
    empty.segment = honest.slice_segment(1..1);
    for update in [malformed, empty, Update::build(&build_fork(1999, 1), 0).unwrap()] {
        check_discarded(Driver::from_chains(&[&honest]), &honest, update, Missing::Proof);
    }
}

#[test]
fn an_update_that_would_refute_a_tip_or_a_claimant_is_discarded() {
    let invalid = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).mine_blocks(5).build_chain();
    check_discarded(
        Driver::from_chains(&[&invalid]),
        &invalid,
        Update::build(&invalid, 0).unwrap(),
        Missing::Proof,
    );

    let honest = build_honest(TIP_HEIGHT);
    let forger = Peer::new(&honest).replace_parent([0; 20]);
    check_discarded(
        Driver::new([forger, Peer::new(&honest)]),
        &honest,
        Update::build(&honest, 0).unwrap(),
        Missing::Proof,
    );

    let miner = Miner::fork_honest(1990, 1).mine_blocks(5).replace_history(&build_honest(1995));
    let unbound = miner.mine_blocks(5).build_chain();
    let mut driver = Driver::from_chains(&[&unbound]);
    driver.fetch_data(&unbound, &[Request::Block(TIP_HEIGHT - K)]);
    check_discarded(driver, &unbound, Update::build(&unbound, 0).unwrap(), Missing::Proof);
}

#[test]
fn an_update_cannot_exceed_the_budget() {
    let honest = build_honest(TIP_HEIGHT);
    let update = Update::build(&honest, 0).unwrap();
    let mut driver = Driver::from_chains(&[&honest]);
    driver.spend_headers(&honest, HEADER_BUDGET - update.segment.header_count as usize);
    assert!(add_update(&mut driver, &honest, update.clone()));
    let mut driver = Driver::from_chains(&[&honest]);
    driver.spend_headers(&honest, HEADER_BUDGET - update.segment.header_count as usize + 1);
    check_discarded(driver, &honest, update, Missing::Eligibility(UndecidedReason::HeaderBudget));
}

#[test]
fn an_update_must_be_within_its_header_limit_and_answers_no_opening_or_claim_request() {
    let honest = build_honest(TIP_HEIGHT);
    let update = Update::build(&honest, 0).unwrap();
    let (body, header_count) = (encode(&update), update.segment.header_count as u16);
    let mut driver = Driver::from_chains(&[&honest]);
    let claim_id =
        driver.verifier.open_claim_request(to_endpoint(0), superblock_verifier::ClaimKind::Refresh);
    assert!(!driver.verifier.add_update(claim_id, &body, header_count));
    let id = driver.open_round(to_endpoint(0), &honest, &[WHOLE_PROOF, Request::Block(5)]).unwrap();
    assert!(!driver.verifier.add_update(id, &body, header_count - 1));
    assert!(!driver.verifier.add_update(id, &body[1..], header_count));
    assert!(driver.verifier.add_update(id, &body, header_count));
    let questions = Vec::from_iter(driver.verifier.list_questions(id));
    assert!(driver.is_open(id) && matches!(questions[..], [superblock_wire::Request::Opening(_)]));
}

#[test]
fn the_ancestry_of_a_discarded_update_is_not_kept() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::with_stored(store_chain(&build_honest(1509)), [Peer::new(&honest)]);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    let update = Update { segment: honest.slice_segment(1..1), ..Update::build(&honest, 1504).unwrap() };
    check_discarded(driver, &honest, update, Missing::Proof);
}
