//! A heavier claim whose recent ancestor is the winner.

use superblock_chain::Parameters;
use superblock_verifier::Missing;

use crate::{chains::*, harness::*};

/// Returns whether one peer of `winner` suffices against `claimants` of a heavier tip.
fn is_exempt(winner: &Chain, claimants: &[Peer]) -> bool {
    let mut driver = Driver::new([claimants, &[Peer::new(winner)]].concat());
    let result = driver.run_sync(winner);
    match &result {
        Ok(chain) => assert_eq!(chain.overruled_peers(), []),
        Err(missing) => {
            assert_eq!(*missing, Missing::Comparison(driver.find_tips(&[&claimants.last().unwrap().chain])));
        }
    }
    result.is_ok()
}

#[test]
fn a_claim_is_exempt_if_its_headers_have_the_winner_at_most_k_deep() {
    for (depth, expected) in [(1, true), (K, true), (K + 1, false)] {
        let claimant = Peer::new(&build_honest(TIP_HEIGHT + depth));
        assert_eq!(is_exempt(&build_honest(TIP_HEIGHT), &[claimant]), expected, "{depth}");
    }
}

#[test]
fn an_unserved_claim_is_exempt_if_it_names_the_winner() {
    for (depth, expected) in [(1, true), (3, true), (4, false), (29, true), (30, false)] {
        let claimant = Peer::without_data(&build_honest(TIP_HEIGHT + depth));
        assert_eq!(is_exempt(&build_honest(TIP_HEIGHT), &[claimant]), expected, "{depth}");
    }
}

#[test]
fn the_named_winner_must_be_at_most_k_deep() {
    let miner = Miner::new(Parameters { m: 2, k: 2, ..Parameters::default() }).mine_blocks(5);
    for (depth, expected) in [(2, true), (3, false)] {
        let claimant = Peer::without_data(&miner.clone().mine_blocks(depth).build_chain());
        assert_eq!(is_exempt(&miner.clone().build_chain(), &[claimant]), expected, "{depth}");
    }
}

#[test]
fn the_exemption_needs_every_claimant_to_name_the_winner() {
    let winner = build_honest(TIP_HEIGHT);
    let claimant = Peer::without_data(&build_fork(1900, 150));
    let heavier = Peer::without_data(&build_fork(1990, 11));
    let forger = heavier.clone().replace_parent(read_short_hash(&winner, TIP_HEIGHT));
    assert!(is_exempt(&winner, std::slice::from_ref(&forger)));
    assert!(!is_exempt(&winner, &[forger.clone(), heavier]));
    assert!(!is_exempt(&winner, &[forger, claimant]));
}
