//! Unauthenticated proof data: it verifies itself, and blames nobody.

use superblock_proof::Update;
use superblock_verifier::{HEADER_BUDGET, PeerIndex, StoredTipRelation};

use crate::{chains::*, harness::*};

fn add_update(driver: &mut Driver, chain: &Chain, update: Update) -> bool {
    driver.evidence.add_update(PeerIndex(0), driver.find_tip(chain), update, false)
}

/// Asserts that `update` is discarded whole: it adds no header, spends no budget and refutes no peer.
#[track_caller]
fn check_discarded(mut driver: Driver, chain: &Chain, update: Update) {
    let count_headers =
        |driver: &Driver| (driver.evidence.count_headers(), driver.get_tip(chain).walk().headers().len());
    let header_counts = count_headers(&driver);
    assert!(!add_update(&mut driver, chain, update));
    assert_eq!((count_headers(&driver), driver.get_wrong_reply(0)), (header_counts, None));
    assert_eq!(driver.list_pending(chain), [WHOLE_PROOF]);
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
        assert!(driver.get_tip(&honest).proof().is_some());
        let relation = driver.expect_adoption(&honest).stored_tip_relation();
        assert_eq!(relation, stored_height.map(|_| StoredTipRelation::Extended));
        assert_eq!(
            (driver.round_count, driver.evidence.get_header_count(PeerIndex(0))),
            (0, 1 + header_count)
        );
    }
}

#[test]
fn an_update_serves_a_later_tip_of_the_same_chain() {
    let [older, newer] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver =
        Driver::with_stored(store_chain(&build_honest(1509)), [Peer::new(&older), Peer::new(&newer)]);
    assert!(add_update(&mut driver, &older, Update::build(&older, 1504).unwrap()));
    driver.send_headers(PeerIndex(1), &newer, 1);
    driver.expect_adoption(&newer);
    assert_eq!(driver.round_count, 0);
}

#[test]
fn a_wrong_ancestry_in_an_update_is_ignored() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::with_stored(store_chain(&build_honest(1509)), [Peer::new(&honest)]);
    let mut update = Update::build(&honest, 1504).unwrap();
    update.later_hashes[4].0[0] ^= 1;
    add_update(&mut driver, &honest, update);
    assert_eq!((driver.list_pending(&honest), driver.get_wrong_reply(0)), (vec![Request::Ancestry], None));
}

#[test]
fn a_malformed_empty_or_foreign_update_is_discarded() {
    let honest = build_honest(TIP_HEIGHT);
    let [mut malformed, mut empty] = [(); 2].map(|()| Update::build(&honest, 0).unwrap());
    malformed.segment.body.pop();
    empty.segment = honest.slice_segment(1..1);
    for update in [malformed, empty, Update::build(&build_fork(1999, 1), 0).unwrap()] {
        check_discarded(Driver::from_chains(&[&honest]), &honest, update);
    }
}

#[test]
fn an_update_that_would_refute_a_tip_or_a_claimant_is_discarded() {
    let invalid = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).mine_blocks(5).build_chain();
    check_discarded(Driver::from_chains(&[&invalid]), &invalid, Update::build(&invalid, 0).unwrap());

    let honest = build_honest(TIP_HEIGHT);
    let liar = Peer::new(&honest).alter_claim(|claim| claim.ancestors[0].1 = [0; 20]);
    check_discarded(Driver::new([liar, Peer::new(&honest)]), &honest, Update::build(&honest, 0).unwrap());

    let miner = Miner::fork_honest(1990, 1).mine_blocks(5).replace_history(&build_honest(1995));
    let unbound = miner.mine_blocks(5).build_chain();
    let mut driver = Driver::from_chains(&[&unbound]);
    driver.send_unrequested(&unbound, &[Request::Block(TIP_HEIGHT - K)]);
    check_discarded(driver, &unbound, Update::build(&unbound, 0).unwrap());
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
    check_discarded(driver, &honest, update);
}
