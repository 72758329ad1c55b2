//! Which claims stand, what refutes them, and which one leads.

use superblock_chain::{Parameters, ValidationError};
use superblock_proof::{Opening, OpeningRequest, ProofError};
use superblock_verifier::{ClaimKind, Missing, WrongReply};
use superblock_wire::Response;

use crate::{chains::*, harness::*};

fn list_ranked_work(driver: &Driver) -> Vec<u128> {
    driver.evidence().rank_tips().into_iter().map(|tip| driver.evidence().get_tip(tip).block().work).collect()
}

#[test]
fn one_heavier_claim_beats_seven_lighter_ones() {
    let (honest, lighter) = (build_honest(TIP_HEIGHT), build_fork(1800, 100));
    let mut driver = Driver::new(repeat_peers([(7, Peer::new(&lighter)), (1, Peer::new(&honest))]));
    driver.expect_adoption(&honest);
    driver.expect_missing_comparison(&lighter, &[&honest]);
}

#[test]
fn work_decides_and_height_does_not() {
    let honest = build_honest(TIP_HEIGHT);
    let longer = Miner::fork_honest(1800, 1).set_step(600).mine_blocks(250).build_chain();
    Driver::from_chains(&[&honest, &longer]).expect_adoption(&honest);
}

#[test]
fn a_lighter_or_repeated_claim_of_the_same_peer_withdraws_nothing() {
    let [honest, lighter] = [build_honest(TIP_HEIGHT), build_fork(1900, 50)];
    let mut driver = Driver::from_chains(&[&honest]);
    assert_eq!(driver.get_tip(&honest).header(), &honest.sealed_tip().header);
    for chain in [&honest, &lighter] {
        driver.add_claim(0, chain);
    }
    assert_eq!((driver.evidence().claims().len(), driver.evidence().count_headers()), (2, 2));
    driver.expect_missing_comparison(&lighter, &[&honest]);
}

#[test]
fn a_heavier_claim_of_the_same_peer_leaves_its_earlier_one_standing() {
    let [older, newer] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver = Driver::from_chains(&[&older, &older]);
    driver.add_claim(0, &newer);
    assert_eq!(list_ranked_work(&driver), [newer.tip().work, older.tip().work]);
}

#[test]
fn a_second_tip_of_equal_work_stands_too() {
    let [first, second] = [1, 2].map(|id| Miner::fork_honest(TIP_HEIGHT, id).mine_blocks(1).build_chain());
    let mut driver = Driver::from_chains(&[&first]);
    driver.add_claim(0, &second);
    assert_eq!(list_ranked_work(&driver), [first.tip().work; 2]);
}

#[test]
fn a_claim_after_the_window_is_recorded() {
    let [honest, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 200)];
    let mut driver = Driver::new([Peer::without_claim(PeerState::Silent), Peer::new(&honest)]);
    driver.send_claim(to_endpoint(0), ClaimKind::First, &Peer::new(&heavier));
    assert!(driver.evidence().peers()[0].has_answered());
    driver.expect_missing_comparison(&honest, &[&heavier]);
}

#[test]
fn among_equal_tips_the_stored_one_leads_and_then_one_with_a_proof() {
    let [first, second] = [1, 2].map(|id| Miner::fork_honest(TIP_HEIGHT, id).mine_blocks(1).build_chain());
    let peers = [Peer::new(&first), Peer::new(&second)];
    let mut driver = Driver::new(peers.clone());
    assert_eq!(driver.evidence().rank_tips(), driver.find_tips(&[&first, &second]));
    driver.expect_adoption(&second);
    assert_eq!(driver.evidence().rank_tips(), driver.find_tips(&[&second, &first]));
    let mut driver = Driver::with_stored(store_chain(&second), peers);
    driver.fetch_data(&first, &[WHOLE_PROOF]);
    assert_eq!(driver.evidence().rank_tips(), driver.find_tips(&[&second, &first]));
}

#[test]
fn an_unmined_tip_refutes_its_claimant() {
    let unmined = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).build_chain();
    let driver = Driver::from_chains(&[&unmined]);
    assert!(driver.evidence().claims().is_empty());
    let error =
        ValidationError::Puzzle { height: TIP_HEIGHT + 1, hash: unmined.tip().hash, difficulty: DIFFICULTY };
    assert_eq!(driver.get_wrong_reply(0), Some(WrongReply::Proof(error.into())));
}

#[test]
fn an_invalid_proof_header_refutes_all_claimants_of_its_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let invalid = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).mine_blocks(5).build_chain();
    let mut driver = Driver::new([Peer::new(&invalid), Peer::without_data(&invalid), Peer::new(&honest)]);
    driver.fetch_data(&invalid, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    let (height, hash) = (TIP_HEIGHT + 1, read_block(&invalid, TIP_HEIGHT + 1).hash);
    let expected = WrongReply::Proof(ValidationError::Puzzle { height, hash, difficulty: DIFFICULTY }.into());
    assert_eq!(
        [0, 1, 2].map(|peer| driver.get_wrong_reply(peer)),
        [Some(expected.clone()), Some(expected), None]
    );
}

#[test]
fn a_segment_of_another_chain_refutes_only_its_sender() {
    let [honest, other] = [build_honest(TIP_HEIGHT), build_fork(1990, 10)];
    let mut driver = Driver::from_chains(&[&honest, &honest]);
    let segment = other.slice_segment(other.find_header_range(0, u64::MAX, 4));
    let id = driver.open_round(to_endpoint(0), &honest, &[Request::Proof(4)]).unwrap();
    driver.send_responses(id, &[Response::Segment { segment, is_last: true }]);
    driver.expect_adoption(&honest);
    let (hash, expected_hash) = (other.tip().hash, honest.tip().hash);
    let error = ProofError::UnexpectedHeader { height: TIP_HEIGHT, hash, expected_hash };
    assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [Some(error.into()), None]);
}

#[test]
fn an_opening_of_another_chain_refutes_only_its_sender_and_answers_nothing() {
    let [honest, other] = [build_honest(TIP_HEIGHT), build_fork(1990, 10)];
    let mut driver = Driver::from_chains(&[&honest, &honest]);
    let request = OpeningRequest { heights: vec![1995], ..OpeningRequest::default() };
    let opening = Opening::build(&**other.view(), &request).unwrap();
    let id = driver.open_round(to_endpoint(0), &honest, &[Request::Block(1995)]).unwrap();
    driver.send_responses(id, &[Response::Opening(opening)]);
    assert!(!driver.get_tip(&honest).has_answered(&request));
    driver.expect_adoption(&honest);
    let expected = WrongReply::Audit(ProofError::WrongHistory { hash: honest.tip().hash });
    assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [Some(expected), None]);
}

#[test]
fn a_wrong_reply_removes_all_claims_of_its_peer_and_the_first_reason_is_kept() {
    let newer = build_honest(TIP_HEIGHT + 1);
    let mut driver = Driver::from_chains(&[&build_honest(TIP_HEIGHT)]);
    driver.add_claim(0, &newer);
    driver.expect_adoption(&newer);
    driver.refute_peer(0);
    driver.add_claim(0, &Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).build_chain());
    assert_eq!(
        (list_ranked_work(&driver), driver.get_wrong_reply(0)),
        (vec![], Some(build_unrequested_error()))
    );
    assert_eq!(driver.find_missing(&newer), Some(Missing::Proof));
}

#[test]
fn a_false_ancestor_refutes_only_the_peer_that_named_it() {
    let honest = build_honest(TIP_HEIGHT);
    let mut forger = Peer::new(&honest);
    forger.claim.ancestors[0][19] ^= 1;
    let mut driver = Driver::new([Peer::new(&honest), forger]);
    driver.send_answers(1, &honest, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    let expected = WrongReply::FalseAncestor { height: TIP_HEIGHT - 10 };
    assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [None, Some(expected)]);
}

#[test]
fn an_ancestor_below_the_contiguous_headers_refutes_nobody() {
    let miner = Miner::new(Parameters { m: 1, k: 1, ..Parameters::default() });
    let honest = miner.mine_at_level(2, 8).mine_at_level(5, BASE_LEVEL).mine_at_level(2, 8).build_chain();
    assert_eq!(find_proof_height(&honest, honest.tip().height - 3), 2);
    let mut peer = Peer::new(&honest);
    peer.details.parents[2] = read_short_hash(&honest, honest.tip().height - 3);
    Driver::new([peer]).expect_adoption(&honest);
}

#[test]
fn a_peer_is_ready_if_any_of_its_claims_of_the_tip_is() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([Peer::new(&honest).mark_unready()]);
    let ids = [(); 3].map(|()| driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh));
    for (index, is_ready, list_version) in [(1, true, 7), (2, false, 9), (0, true, 8)] {
        let mut peer = Peer::new(&honest);
        (peer.claim.is_ready, peer.details.list_version) = (is_ready, list_version);
        driver.answer_claim_request(ids[index], &peer);
    }
    let claim = &driver.evidence().claims()[0];
    assert_eq!(
        (claim.request, claim.ready_request, driver.evidence().peers()[0].list_version),
        (ids[2], Some(ids[1]), 9)
    );
    driver.expect_adoption(&honest);
}
