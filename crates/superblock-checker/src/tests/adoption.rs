//! Each rule of [`Adoption::check_promises`], with a planted violation and its control.

use std::time::Duration;

use superblock_chain::{BlockReference, Hash};

use crate::adoption::*;

const FORK_HEIGHT: u64 = 100;
const HONEST: u8 = 1;
const FORK: u8 = 2;
const THIRD: u8 = 3;
const UNKNOWN: u8 = 4;
const FRESH_SECONDS: u64 = 6;

/// All branches share the blocks up to `FORK_HEIGHT`, and each block has one unit of work.
fn create_block(branch: u8, height: u64) -> BlockReference {
    let mut hash = Hash([if height > FORK_HEIGHT { branch } else { 0 }; 32]);
    hash.0[1] = height as u8;
    BlockReference { height, hash, work: height.into() }
}

fn create_claim(branch: u8, height: u64, seconds: u64) -> ReceivedClaim {
    let time = Duration::from_secs(seconds);
    ReceivedClaim {
        tip: create_block(branch, height),
        is_ready: true,
        request_time: time,
        arrival_time: time,
    }
}

fn create_peer(is_honest: bool, claims: &[ReceivedClaim]) -> AskedPeer {
    AskedPeer { is_honest, claims: claims.to_vec(), ..AskedPeer::default() }
}

fn check_fork_adoption(peers: &[AskedPeer], skipped_peer_count: usize) -> AdoptionCheck {
    check_with_supporter_count(peers, skipped_peer_count, Some(12))
}

/// Checks the adoption of the fork at height 103.
fn check_with_supporter_count(
    peers: &[AskedPeer],
    skipped_peer_count: usize,
    supporter_count: Option<usize>,
) -> AdoptionCheck {
    let is_ancestor = |block: &BlockReference, tip: &BlockReference| {
        (tip.hash.0[0] != UNKNOWN).then(|| create_block(tip.hash.0[0], block.height) == *block)
    };
    let (tip, minimum_stall_delay) = (create_block(FORK, 103), ROUND_TIMEOUT);
    Adoption {
        tip,
        suffix_length: 6,
        peers,
        supporter_count,
        skipped_peer_count,
        minimum_stall_delay,
        is_ancestor: &is_ancestor,
    }
    .check_promises()
}

/// Returns a stalled honest claimant, 11 fresh supporters and `others`.
fn list_peers(others: &[AskedPeer]) -> Vec<AskedPeer> {
    let supporters = vec![create_peer(false, &[create_claim(FORK, 103, FRESH_SECONDS)]); 11];
    [&[create_peer(true, &[create_claim(HONEST, 105, 0)])], &supporters[..], others].concat()
}

#[test]
fn heavier_claim_is_reported_and_violates_the_first_promise_only_if_its_peer_is_timely() {
    let mut peers = list_peers(&[create_peer(false, &[create_claim(FORK, 103, FRESH_SECONDS)])]);
    for is_timely in [false, true] {
        peers[0].is_timely = is_timely;
        let (adoption_check, tip) = (check_fork_adoption(&peers, 0), create_block(HONEST, 105));
        assert_eq!(
            adoption_check.heavier_tips,
            [HeavierTip { peer_index: 0, tip, has_arrived: true, is_timely }]
        );
        assert_eq!(adoption_check.keeps_first_promise(), Some(!is_timely));
        assert_eq!(adoption_check.keeps_second_promise(), Some(true));
    }
}

#[test]
fn ancestor_at_most_k_deep_is_not_lighter() {
    for (branch, height, expected) in
        [(FORK, 109, Some(true)), (FORK, 110, Some(false)), (UNKNOWN, 109, None)]
    {
        let peer = AskedPeer { is_timely: true, ..create_peer(true, &[create_claim(branch, height, 0)]) };
        let adoption_check = check_fork_adoption(&[peer], 0);
        assert_eq!(
            [adoption_check.keeps_first_promise(), adoption_check.keeps_second_promise()],
            [expected; 2]
        );
    }
}

#[test]
fn supporter_is_ready_fresh_on_the_adopted_chain_and_no_claimant_of_the_overruled_tip() {
    let fresh_claim = create_claim(FORK, 103, FRESH_SECONDS);
    for (claims, expected) in [
        (vec![fresh_claim], Some(true)),
        (vec![create_claim(FORK, 97, FRESH_SECONDS)], Some(true)),
        (vec![create_claim(FORK, 96, FRESH_SECONDS)], Some(false)),
        (vec![create_claim(FORK, 109, FRESH_SECONDS)], Some(true)),
        (vec![create_claim(FORK, 110, FRESH_SECONDS)], Some(false)),
        (vec![create_claim(THIRD, 102, FRESH_SECONDS)], Some(false)),
        (vec![create_claim(UNKNOWN, 104, FRESH_SECONDS)], None),
        (vec![ReceivedClaim { is_ready: false, ..fresh_claim }], Some(false)),
        (vec![ReceivedClaim { request_time: Duration::from_secs(4), ..fresh_claim }], Some(false)),
        (vec![create_claim(HONEST, 105, 0), fresh_claim], Some(false)),
    ] {
        let adoption_check = check_fork_adoption(&list_peers(&[create_peer(false, &claims)]), 0);
        assert_eq!(adoption_check.keeps_second_promise(), expected, "{claims:?}");
    }
}

#[test]
fn support_must_follow_the_stall_of_the_last_honest_claimant() {
    let supporter = create_peer(false, &[create_claim(FORK, 103, FRESH_SECONDS)]);
    for (seconds, expected) in [(1, true), (2, false)] {
        let peers =
            list_peers(&[supporter.clone(), create_peer(true, &[create_claim(HONEST, 105, seconds)])]);
        assert_eq!(check_fork_adoption(&peers, 0).keeps_second_promise(), Some(expected));
    }
}

#[test]
fn only_refuted_unready_and_third_chain_peers_leave_the_sample() {
    let stale_claim = create_claim(FORK, 103, 0);
    for (peer, expected_size) in [
        (create_peer(true, &[]), 13),
        (create_peer(false, &[stale_claim]), 13),
        (AskedPeer { may_be_refuted: true, ..create_peer(true, &[]) }, 13),
        (AskedPeer { may_be_refuted: true, ..create_peer(false, &[]) }, 12),
        (create_peer(true, &[ReceivedClaim { is_ready: false, ..stale_claim }]), 12),
        (create_peer(false, &[create_claim(THIRD, 102, 0)]), 12),
    ] {
        let expected = Support { supporter_count: 11, uncertain_count: 0, sample_size: expected_size };
        assert_eq!(check_fork_adoption(&list_peers(&[peer]), 0).overruling_support, Some(expected));
    }
}

#[test]
fn unheard_machine_counts_unless_another_one_is_ready_and_has_the_adopted_tip() {
    for (claims, expected) in [
        (vec![], false),
        (vec![create_claim(HONEST, 50, 0)], false),
        (vec![create_claim(HONEST, 100, 0)], false),
        (vec![create_claim(FORK, 102, 0)], false),
        (vec![ReceivedClaim { is_ready: false, ..create_claim(FORK, 103, 0) }], false),
        (vec![create_claim(FORK, 103, 0)], true),
        (vec![create_claim(FORK, 104, 0)], true),
    ] {
        let unheard_tips = vec![create_block(HONEST, 105)];
        let adoption_check = check_fork_adoption(
            &[AskedPeer { is_timely: true, unheard_tips, ..create_peer(true, &claims) }],
            0,
        );
        assert_eq!(
            (adoption_check.keeps_first_promise(), adoption_check.overruling_support),
            (Some(expected), None)
        );
    }
}

#[test]
fn skipping_needs_the_quorum_with_skipped_peers_as_silent() {
    for (supporter_count, skipped_peer_count, expected) in
        [(8, 0, true), (11, 1, false), (12, 8, true), (12, 9, false)]
    {
        let peers = vec![create_peer(false, &[create_claim(FORK, 103, 0)]); supporter_count];
        assert_eq!(check_fork_adoption(&peers, skipped_peer_count).keeps_skipping_rule(), Some(expected));
    }
}

#[test]
fn default_rule_excuses_no_quorum_skipped_peer_or_replica() {
    let supporter = create_peer(false, &[create_claim(FORK, 103, FRESH_SECONDS)]);
    let replicated = AskedPeer {
        is_timely: true,
        unheard_tips: vec![create_block(HONEST, 105)],
        ..create_peer(true, &[create_claim(FORK, 103, 0)])
    };
    for (supporter_count, expected) in [(Some(12), true), (None, false)] {
        let peers = list_peers(&[vec![supporter.clone(); 20], vec![replicated.clone()]].concat());
        let check = check_with_supporter_count(&peers, 1, supporter_count);
        assert_eq!(
            [check.keeps_first_promise(), check.keeps_second_promise(), check.keeps_skipping_rule()],
            [Some(expected); 3]
        );
    }
}
