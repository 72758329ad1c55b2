//! An audit's result as evidence in later syncs.

use superblock_verifier::{Missing, Policy, RememberedAudit, StoredChain};

use crate::{
    audit::{build_leader, compute_required_bits},
    chains::*,
    harness::*,
};

/// Returns the audit that a sync stores after rivals with `block_counts` at the same fork, and its samples.
fn summarize_audit(block_counts: &[u64], security_bits: u32) -> (Option<RememberedAudit>, usize) {
    let (honest, fork_height) = build_leader();
    let rivals: Vec<_> =
        block_counts.iter().map(|block_count| build_fork(fork_height, *block_count)).collect();
    let peers = Vec::from_iter([&honest].into_iter().chain(&rivals).map(Peer::new));
    let mut driver = Driver::with_policy(Policy { security_bits, ..Policy::default() }, peers);
    rivals.iter().for_each(|rival| driver.locate_fork([&honest, rival], fork_height));
    (driver.expect_adoption(&honest).chain().audit, driver.count_samples(&honest))
}

#[test]
fn the_most_work_that_the_samples_show_is_remembered() {
    let (honest, fork_height) = build_leader();
    let anchor = read_block(&honest, fork_height);
    for (block_counts, security_bits) in [(&[300][..], 64), (&[100, 300], 64), (&[100], 4)] {
        let (audit, sample_count) = summarize_audit(block_counts, security_bits);
        let bits = compute_required_bits(1) - f64::from(64 - security_bits);
        let shown_work = (honest.tip().work - anchor.work) as f64 * (-bits / sample_count as f64).exp2();
        let RememberedAudit { anchor: stored_anchor, work } = audit.unwrap();
        assert_eq!(stored_anchor, anchor);
        assert!(
            (shown_work - 2.0..=shown_work).contains(&((work - anchor.work) as f64)),
            "{work}, {shown_work}"
        );
    }
}

/// Contiguous headers decide the fork 40 deep without an audit. The audit of the one 100 deep opens all blocks.
#[test]
fn only_an_audit_above_a_ratio_of_one_tenth_is_remembered() {
    let honest = build_honest(TIP_HEIGHT);
    for (depth, block_count, expected) in
        [(500, 50, false), (500, 51, true), (40, 30, false), (100, 80, true)]
    {
        let rival = build_fork(TIP_HEIGHT - depth, block_count);
        let mut driver = Driver::from_chains(&[&honest, &rival]);
        driver.locate_fork([&honest, &rival], TIP_HEIGHT - depth);
        assert_eq!(
            driver.expect_adoption(&honest).chain().audit.is_some(),
            expected,
            "{depth}, {block_count}"
        );
    }
}

const ANCHOR_HEIGHT: u64 = 1500;

/// Returns the honest chain at height 1990, audited for 200 blocks after the anchor.
fn build_stored() -> StoredChain {
    let chain = build_honest(1990);
    let audit = RememberedAudit {
        anchor: read_block(&chain, ANCHOR_HEIGHT),
        work: compute_work(ANCHOR_HEIGHT + 200),
    };
    StoredChain { audit: Some(audit), ..store_chain(&chain) }
}

#[test]
fn a_remembered_audit_serves_a_descendant_once_the_rival_has_opened_the_anchor() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(ANCHOR_HEIGHT, 200)];
    let mut driver = Driver::with_stored(build_stored(), [Peer::new(&honest), Peer::without_data(&rival)]);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    assert_eq!(driver.find_missing(&honest), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
    driver.fetch_data(&rival, &[Request::Block(ANCHOR_HEIGHT)]);
    assert_eq!(driver.expect_adoption(&honest).chain().audit, build_stored().audit);
    assert_eq!(driver.list_answered(&honest), [WHOLE_PROOF]);
}

#[test]
fn a_rival_that_is_heavier_or_lacks_the_anchor_requires_a_new_audit() {
    let honest = build_honest(TIP_HEIGHT);
    for rival in [build_fork(ANCHOR_HEIGHT, 201), build_fork(ANCHOR_HEIGHT - 1, 200), build_fork(1000, 200)] {
        let mut driver = Driver::with_stored(build_stored(), [Peer::new(&honest), Peer::new(&rival)]);
        driver.fetch_data(&rival, &[Request::Block(ANCHOR_HEIGHT)]);
        assert_ne!(driver.expect_adoption(&honest).chain().audit, build_stored().audit);
        assert!(driver.count_samples(&honest) >= 16);
    }
}

#[test]
fn a_rival_that_stalls_before_it_opens_the_anchor_is_treated_like_any_other() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(ANCHOR_HEIGHT, 200)];
    let mut driver = Driver::with_stored(build_stored(), [Peer::new(&honest), Peer::new_stalled(&rival)]);
    driver.expect_missing_support(&honest, &[&rival]);
}

#[test]
fn a_leader_that_replaces_the_stored_tip_neither_uses_nor_inherits_the_audit() {
    let [leader, rival] = [build_fork(1980, 20), build_fork(ANCHOR_HEIGHT, 200)];
    assert_eq!(
        Driver::with_stored(build_stored(), [Peer::new(&leader)]).expect_adoption(&leader).chain().audit,
        None
    );
    let mut driver = Driver::with_stored(build_stored(), [Peer::new(&leader), Peer::new(&rival)]);
    driver.fetch_data(&rival, &[Request::Block(ANCHOR_HEIGHT)]);
    driver.expect_adoption(&leader);
    assert!(driver.count_samples(&leader) >= 50);
}

#[test]
fn the_audit_is_offered_but_not_used_while_the_ancestry_of_the_stored_tip_is_missing() {
    let [honest, rival] = [build_honest(2300), build_fork(ANCHOR_HEIGHT, 200)];
    let mut driver = Driver::with_stored(build_stored(), [Peer::new(&honest), Peer::new(&rival)]);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    let audit = driver.evidence().find_remembered_audit(driver.find_tip(&honest), driver.find_tip(&rival));
    assert_eq!(audit, build_stored().audit);
    driver.fetch_data(&rival, &[Request::Block(ANCHOR_HEIGHT)]);
    assert_eq!(driver.find_missing(&honest), Some(Missing::Proof));
    driver.expect_adoption(&honest);
    assert_eq!(driver.list_answered(&honest), [WHOLE_PROOF, Request::Ancestry]);
}

#[test]
fn an_audit_of_all_blocks_shows_all_the_work_and_no_more() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1900, 80)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.locate_fork([&honest, &rival], 1900);
    let shortfall = honest.tip().work - driver.expect_adoption(&honest).chain().audit.unwrap().work;
    assert!(shortfall < DIFFICULTY);
}
