//! The floor of an attested sync, and the rule without attestations.

use superblock_verifier::{ClaimKind, Endpoint, FloorGap, KnownTipGap, Missing, PeerIndex};
use superblock_wire::{KnownTip, datagram::SignedClaim};

use crate::{
    attestations::{add_attestations, build_attestation, create_driver},
    chains::*,
    harness::*,
    signed_claims::sign_claim,
};

/// Makes `endpoint` answer a request of `kind` with the claim of `peer`, by datagram.
pub fn send_signed_claim(driver: &mut Driver, endpoint: Endpoint, kind: ClaimKind, peer: &Peer) {
    let id = driver.verifier.open_claim_request(endpoint, kind);
    assert!(
        driver.verifier.add_signed_claim(id, &sign_claim(peer, endpoint.peer, driver.verifier.get_nonce(id)))
    );
}

/// Returns a sync with 3 monitors that has drawn all `peers`. Their first machines have answered, are awaited or are silent.
pub fn start_sync(peers: Vec<Peer>) -> Driver {
    let (mut driver, mut silent_ids) = (create_driver(peers.clone(), 3), Vec::new());
    for (index, peer) in peers.iter().enumerate() {
        driver.verifier.draw_peer();
        if peer.state == PeerState::Answered {
            send_signed_claim(&mut driver, to_endpoint(index), ClaimKind::First, peer);
        } else {
            let id = driver.verifier.open_claim_request(to_endpoint(index), ClaimKind::First);
            silent_ids.extend((peer.state == PeerState::Silent).then_some(id));
        }
    }
    driver.time_out_requests(&silent_ids);
    driver
}

/// Returns a sync in which two peers serve `winner` and one is silent. The monitors have attested `tips`, in order.
fn start_attested_sync(winner: &Chain, tips: &[&Chain]) -> Driver {
    let mut driver =
        start_sync(vec![Peer::new(winner), Peer::new(winner), Peer::without_claim(PeerState::Silent)]);
    for (index, tip) in tips.iter().enumerate() {
        add_attestations(&mut driver, index..index + 1, &build_attestation(&Peer::new(tip)));
    }
    driver
}

fn list_gaps(driver: &mut Driver, winner: &Chain) -> Vec<FloorGap> {
    match driver.run_sync(winner) {
        Ok(_) => Vec::new(),
        Err(Missing::Floor(gaps)) => gaps,
        Err(missing) => panic!("expected Missing::Floor, got {missing:?}"),
    }
}

/// Opens the blocks that the floor requires of `winner`, and returns the other gaps.
fn open_blocks(driver: &mut Driver, winner: &Chain) -> Vec<FloorGap> {
    for _ in 0..8 {
        let gaps = list_gaps(driver, winner);
        let find_height =
            |floor: &FloorGap| if let KnownTipGap::Block(height) = floor.gap { Some(height) } else { None };
        let Some(height) = gaps.iter().find_map(find_height) else { return gaps };
        driver.fetch_data(winner, &[Request::Block(height)]);
    }
    panic!("the floor requires more than 8 blocks");
}

fn build_work_gap(tip: &Chain) -> FloorGap {
    FloorGap { work: tip.tip().work, gap: KnownTipGap::Work }
}

#[test]
fn a_winner_needs_the_work_of_a_majority_of_the_listed_monitors() {
    let [old, winner, next, last] =
        [TIP_HEIGHT - 3, TIP_HEIGHT - 2, TIP_HEIGHT - 1, TIP_HEIGHT].map(build_honest);
    let cases: [(&[&Chain], &[&Chain]); 6] = [
        (&[&winner, &winner], &[]),
        (&[&last, &old, &winner], &[]),
        (&[&next, &next], &[&next, &next]),
        (&[&last, &old], &[&last]),
        (&[&last, &winner, &next], &[&next]),
        (&[&last, &next, &last], &[&next, &last]),
    ];
    for (tips, unbeaten) in cases {
        let expected = Vec::from_iter(unbeaten.iter().copied().map(build_work_gap));
        assert_eq!(list_gaps(&mut start_attested_sync(&winner, tips), &winner), expected);
    }
}

#[test]
fn the_floor_holds_also_when_every_drawn_machine_is_heard() {
    let (winner, attested) = (build_fork(TIP_HEIGHT - 500, 499), build_honest(TIP_HEIGHT));
    let mut driver = start_sync(vec![Peer::new(&winner); 8]);
    add_attestations(&mut driver, 0..1, &build_attestation(&Peer::new(&attested)));
    driver.expect_adoption(&winner);
    add_attestations(&mut driver, 1..2, &build_attestation(&Peer::new(&attested)));
    assert_eq!(list_gaps(&mut driver, &winner), [build_work_gap(&attested); 2]);
}

#[test]
fn any_ready_attestation_of_a_monitor_counts_and_no_unready_one() {
    let (winner, heavier) = (build_honest(TIP_HEIGHT - 1), build_honest(TIP_HEIGHT));
    let mut driver = start_attested_sync(&winner, &[&heavier, &winner]);
    add_attestations(&mut driver, 0..3, &build_attestation(&Peer::new(&winner).mark_unready()));
    assert_eq!(list_gaps(&mut driver, &winner), [build_work_gap(&heavier)]);
    add_attestations(&mut driver, 0..1, &build_attestation(&Peer::new(&winner)));
    add_attestations(&mut driver, 0..3, &build_attestation(&Peer::new(&heavier)));
    driver.expect_adoption(&winner);
}

#[test]
fn a_winner_with_a_named_block_among_its_last_k_needs_no_audit() {
    let attested = build_honest(TIP_HEIGHT);
    // The attestation names the heights 2000 to 1997, 1990 and 1980.
    for winner in [build_fork(TIP_HEIGHT, K), build_fork(1997, 3), build_fork(1980, K)] {
        let mut driver = start_attested_sync(&winner, &[&attested, &attested]);
        driver.expect_adoption(&winner);
        assert_eq!(driver.count_samples(&winner), 0);
    }
}

#[test]
fn any_other_winner_is_audited_after_the_attested_tip_its_oldest_named_block_or_genesis() {
    let attested = build_honest(TIP_HEIGHT);
    for (fork_height, block_count, start_height) in
        [(TIP_HEIGHT, 200, TIP_HEIGHT), (1995, 200, 1980), (1979, 2000, 0)]
    {
        let winner = build_fork(fork_height, block_count);
        let mut driver = start_attested_sync(&winner, &[&attested, &attested]);
        let gaps = open_blocks(&mut driver, &winner);
        let [FloorGap { work, gap: KnownTipGap::Audit(requirement) }, _] = gaps[..] else {
            panic!("{gaps:?}")
        };
        assert_eq!(
            (work, requirement.work, requirement.start.height),
            (attested.tip().work, attested.tip().work, start_height)
        );
        driver.run_audit(&winner, &requirement);
        driver.expect_adoption(&winner);
    }
}

#[test]
fn the_gaps_are_those_of_the_cheapest_majority() {
    let winner = build_honest(TIP_HEIGHT);
    let (behind, forked, heavier) = (build_honest(1500), build_fork(500, 700), build_fork(TIP_HEIGHT, 1));
    let list_works = |gaps: &[FloorGap]| Vec::from_iter(gaps.iter().map(|floor| floor.work));
    let mut driver = start_attested_sync(&winner, &[&heavier, &forked, &behind]);
    assert_eq!(list_works(&list_gaps(&mut driver, &winner)), [forked.tip().work, behind.tip().work]);
    assert_eq!(list_works(&open_blocks(&mut driver, &winner)), [behind.tip().work, forked.tip().work]);
}

#[test]
fn an_attested_block_is_one_that_most_monitors_have_as_their_tip_or_name_while_ready() {
    let chains = [2000, 1999, 1996, 1980].map(build_honest);
    let mut driver = start_sync(chains.iter().map(Peer::new).collect());
    let list_flags = |driver: &Driver| {
        chains.each_ref().map(|chain| driver.evidence().is_attested_block(driver.find_tip(chain)))
    };
    add_attestations(&mut driver, 0..1, &build_attestation(&Peer::new(&chains[0]).mark_unready()));
    add_attestations(&mut driver, 1..2, &build_attestation(&Peer::new(&chains[0])));
    assert_eq!(list_flags(&driver), [false; 4]);
    add_attestations(&mut driver, 2..3, &build_attestation(&Peer::new(&chains[0])));
    assert_eq!(list_flags(&driver), [true, true, false, true]);
}

#[test]
fn without_attestations_every_drawn_machine_must_be_heard_and_ready() {
    let winner = build_honest(TIP_HEIGHT);
    let (current, behind) = (Peer::new(&winner), Peer::new(&build_honest(TIP_HEIGHT - 1)));
    let start_with = |peer: Peer| start_sync(vec![current.clone(), current.clone(), peer]);
    start_with(behind.clone()).expect_adoption(&winner);
    let mut unready_driver = start_with(Peer::without_claim(PeerState::Awaited));
    let id = unready_driver.verifier.open_claim_request(to_endpoint(2), ClaimKind::First);
    // Without a list of known tips, an unready claim would block every winner.
    let signed = SignedClaim::sign_with_known_tips(
        &read_block(&winner, 0).hash,
        &KEY_PAIRS[2],
        current.clone().mark_unready().claim,
        current.details,
        &[KnownTip::from_process_id([0; 20])],
        &[unready_driver.verifier.get_nonce(id)],
    );
    assert!(unready_driver.verifier.add_signed_claim(id, &signed[0]));
    for mut driver in [start_with(Peer::without_claim(PeerState::Silent)), unready_driver] {
        add_attestations(&mut driver, 0..1, &build_attestation(&current));
        assert_eq!(driver.expect_missing(&winner), Missing::Attestations);
        add_attestations(&mut driver, 1..2, &build_attestation(&current));
        driver.expect_adoption(&winner);
    }

    let (mut driver, replica) =
        (start_with(Peer { replica_count: 2, ..current.clone() }), Endpoint { peer: 2, replica: 1 });
    let id = driver.verifier.open_claim_request(replica, ClaimKind::First);
    driver.time_out_requests(&[id]);
    assert_eq!(driver.expect_missing(&winner), Missing::Attestations);
    send_signed_claim(&mut driver, replica, ClaimKind::Refresh, &behind);
    driver.expect_adoption(&winner);
    driver.verifier.mark_unresolved(PeerIndex(2));
    assert_eq!(driver.expect_missing(&winner), Missing::Attestations);
}

#[test]
fn without_attestations_a_refuted_or_delisted_peer_need_not_be_heard() {
    let winner = build_honest(TIP_HEIGHT);
    let start = || start_attested_sync(&winner, &[]);
    let (mut refuted, mut delisted) = (start(), start());
    refuted.refute_peer(2);
    refuted.expect_adoption(&winner);
    delisted.verifier.mark_delisted(PeerIndex(2));
    delisted.expect_adoption(&winner);
}

#[test]
fn without_attestations_a_relayed_claim_of_the_winner_answers_for_a_single_machine() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver = start_attested_sync(&winner, &[]);
    crate::signed_claims::relay_all_claims(&mut driver);
    driver.expect_adoption(&winner);
}

#[test]
fn the_floor_replaces_only_the_window_of_a_machine_without_an_address() {
    let winner = build_honest(TIP_HEIGHT);
    let (peer, endpoint) = (Peer::new(&winner), to_endpoint(2));
    let mut driver = start_sync(vec![peer.clone(), peer.clone(), Peer::without_claim(PeerState::Awaited)]);
    driver.verifier.record_failed_lookup(endpoint);
    driver.advance_time(4100);
    driver.verifier.record_failed_lookup(endpoint);
    assert_eq!(driver.expect_missing(&winner), Missing::Claims);
    add_attestations(&mut driver, 0..2, &build_attestation(&peer));
    driver.expect_adoption(&winner);
    driver.verifier.record_address(endpoint);
    assert_eq!(driver.expect_missing(&winner), Missing::Claims);
}
