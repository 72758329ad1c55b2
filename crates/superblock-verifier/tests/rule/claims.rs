//! Steps 2 and 3: which claims stand, what refutes them, and which one leads.

use superblock_chain::ValidationError;
use superblock_proof::{Opening, OpeningRequest, ProofError};
use superblock_verifier::{Claim, Hearing, PeerIndex, Service, UndecidedReason, WrongReply};

use crate::{chains::*, harness::*};

fn list_ranked_work(driver: &Driver) -> Vec<u128> {
    driver.evidence.rank_tips().into_iter().map(|tip| driver.evidence.get_tip(tip).block().work).collect()
}

#[test]
fn one_heavier_claim_beats_seven_lighter_ones() {
    let (honest, lighter) = (build_honest(TIP_HEIGHT), build_fork(1800, 100));
    Driver::new(repeat_peers([(7, Peer::new(&lighter)), (1, Peer::new(&honest))])).expect_adoption(&honest);
}

#[test]
fn work_decides_and_height_does_not() {
    let honest = build_honest(TIP_HEIGHT);
    let longer = Miner::fork_honest(1800, 1).set_step(600).mine_blocks(250).build_chain();
    Driver::from_chains(&[&honest, &longer]).expect_adoption(&honest);
}

#[test]
fn a_lighter_or_repeated_claim_of_the_same_peer_changes_nothing() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    assert_eq!(driver.get_tip(&honest).header(), &honest.sealed_tip().header);
    for chain in [&build_honest(TIP_HEIGHT - 1), &honest] {
        driver.add_claim(0, chain);
    }
    assert_eq!((list_ranked_work(&driver), driver.evidence.claims().len()), (vec![honest.tip().work], 1));
}

#[test]
fn a_heavier_claim_of_the_same_peer_leaves_its_earlier_one_standing() {
    let [older, newer] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver = Driver::from_chains(&[&older, &older]);
    driver.add_claim(0, &newer);
    assert_eq!(list_ranked_work(&driver), [newer.tip().work, older.tip().work]);
    let heaviest = [0, 1].map(|peer| driver.evidence.find_heaviest_claim(PeerIndex(peer)).unwrap().tip);
    assert_eq!(heaviest, [driver.find_tip(&newer), driver.find_tip(&older)]);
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
    let mut driver = Driver::new([Peer::without_claim(Hearing::Silent), Peer::new(&honest)]);
    driver.evidence.add_claim(PeerIndex(0), build_claim(&heavier), Service::Stalled);
    assert_eq!(driver.evidence.get_hearing(PeerIndex(0)), Hearing::Answered);
    assert_eq!(
        driver.expect_pending().blocker.unwrap().reason,
        build_silent_claim_reason(&heavier, &honest, &[0])
    );
}

#[test]
fn the_service_of_a_claim_never_improves() {
    let mut driver = Driver::from_chains(&[&build_honest(TIP_HEIGHT)]);
    for service in [Service::Slow, Service::Prompt] {
        driver.evidence.lower_service(0, service);
        assert_eq!(driver.evidence.claims()[0].service, Service::Slow);
    }
}

#[test]
fn among_equal_tips_the_stored_one_leads_and_then_one_with_a_proof() {
    let [first, second] = [1, 2].map(|id| Miner::fork_honest(TIP_HEIGHT, id).mine_blocks(1).build_chain());
    let peers = [Peer::new(&first), Peer::new(&second)];
    Driver::new(peers.clone()).expect_adoption(&first);
    let mut driver = Driver::new(peers.clone());
    driver.send_unrequested(&second, &[WHOLE_PROOF]);
    driver.expect_adoption(&second);
    let mut driver = Driver::with_stored(store_chain(&second), peers);
    driver.send_unrequested(&first, &[WHOLE_PROOF]);
    driver.expect_adoption(&second);
}

#[test]
fn an_unmined_tip_refutes_its_claimant() {
    let unmined = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).build_chain();
    let mut driver = Driver::from_chains(&[&unmined]);
    assert_eq!(driver.expect_refusal(), UndecidedReason::NoVerifiableProof { tried_count: 1 });
    let error =
        ValidationError::Puzzle { height: TIP_HEIGHT + 1, hash: unmined.tip().hash, difficulty: DIFFICULTY };
    assert_eq!(driver.get_wrong_reply(0), Some(WrongReply::Proof(error.into())));
}

#[test]
fn an_invalid_proof_header_refutes_all_claimants_of_its_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let invalid = Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).mine_blocks(5).build_chain();
    let mut driver =
        Driver::new([Peer::new(&invalid), Peer::without_data(&invalid, Service::Prompt), Peer::new(&honest)]);
    driver.send_unrequested(&invalid, &[WHOLE_PROOF]);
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
    driver.evidence.add_segment(PeerIndex(0), driver.find_tip(&honest), 0, &segment);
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
    driver.evidence.add_opening(PeerIndex(0), driver.find_tip(&honest), &request, &opening);
    assert!(!driver.get_tip(&honest).has_answered(&request));
    driver.expect_adoption(&honest);
    let expected = WrongReply::Audit(ProofError::WrongHistory { hash: honest.tip().hash });
    assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [Some(expected), None]);
}

#[test]
fn a_wrong_reply_removes_all_claims_of_its_peer_and_the_first_reason_is_kept() {
    let mut driver = Driver::from_chains(&[&build_honest(TIP_HEIGHT)]);
    driver.add_claim(0, &build_honest(TIP_HEIGHT + 1));
    let replies = ["first", "second"].map(|cause| WrongReply::Malformed(cause.to_owned()));
    replies.iter().for_each(|reply| driver.evidence.refute_peer(PeerIndex(0), reply.clone()));
    assert_eq!((list_ranked_work(&driver), driver.get_wrong_reply(0)), (vec![], Some(replies[0].clone())));
}

#[test]
fn a_false_ancestor_refutes_only_the_peer_that_named_it() {
    let honest = build_honest(TIP_HEIGHT);
    let liar = Peer::new(&honest).alter_claim(|claim| claim.ancestors[3].1[19] ^= 1);
    let mut driver = Driver::new([Peer::new(&honest), liar]);
    driver.expect_adoption(&honest);
    let expected = WrongReply::FalseAncestor { height: TIP_HEIGHT - 10 };
    assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [None, Some(expected)]);
}

#[test]
fn an_ancestor_below_the_contiguous_headers_refutes_nobody() {
    let honest = build_honest(TIP_HEIGHT);
    let peer =
        Peer::new(&honest).alter_claim(|claim| claim.ancestors[4] = name_block(&honest, TIP_HEIGHT - 100));
    Driver::new([peer]).expect_adoption(&honest);
}

#[test]
fn a_peer_is_ready_if_any_of_its_claims_of_the_tip_is() {
    let [honest, older] = [build_honest(TIP_HEIGHT), build_honest(1000)];
    let [unready, ready] = [false, true].map(|is_ready| Claim { is_ready, ..build_claim(&honest) });
    let mut driver = Driver::new(vec![Peer::new(&honest).mark_unready(); 2]);
    driver.add_claim(1, &older);
    for claim in [ready, unready] {
        driver.evidence.add_claim(PeerIndex(0), claim, Service::Prompt);
    }
    assert_eq!(
        Vec::from_iter(driver.evidence.claims().iter().map(|heard| heard.claim.is_ready)),
        [true, false]
    );
}
