//! Step 10: the waiver for a slow claim that names the winner as an ancestor.

use superblock_verifier::{Decision, PeerIndex, Service, WrongReply};

use crate::{chains::*, harness::*};

/// Returns whether one honest peer suffices against `claimants` of a heavier tip.
fn is_waived(claimants: &[Peer]) -> bool {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([claimants, &[Peer::new(&winner)]].concat());
    match driver.run_sync() {
        Decision::Adopt(chain) => chain.tip() == winner.tip() && chain.overruled_peers().is_empty(),
        _ => driver.expect_needs().blocker.map(|_| false).expect("the slow claim is the reason"),
    }
}

#[test]
fn a_slow_claim_is_waived_if_it_names_the_winner_at_most_k_deep() {
    let named = name_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT);
    for (depth, expected) in [(1, true), (K, true), (K + 1, false)] {
        let claimant = Peer::without_data(&build_honest(TIP_HEIGHT + depth), Service::Slow);
        assert_eq!(
            is_waived(&[claimant.alter_claim(|claim| claim.ancestors[4] = named)]),
            expected,
            "{depth}"
        );
    }
}

#[test]
fn the_waiver_needs_every_claimant_to_name_the_winner() {
    let claimant = Peer::without_data(&build_fork(1900, 150), Service::Stalled);
    let named = name_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT);
    let heavier = Peer::without_data(&build_fork(1990, 11), Service::Stalled);
    let liar = heavier.clone().alter_claim(|claim| claim.ancestors[0] = named);
    assert!(is_waived(std::slice::from_ref(&liar)));
    assert!(!is_waived(&[liar.clone(), heavier]));
    assert!(!is_waived(&[liar, claimant]));
}

#[test]
fn a_prompt_claim_is_not_waived() {
    let [winner, child] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver = Driver::new([Peer::without_data(&child, Service::Prompt), Peer::new(&winner)]);
    driver.send_unrequested(&winner, &[WHOLE_PROOF]);
    assert_eq!(driver.list_pending(&child), [WHOLE_PROOF]);
    driver.evidence.refute_peer(PeerIndex(0), WrongReply::Malformed(String::new()));
    driver.expect_adoption(&winner);
}
