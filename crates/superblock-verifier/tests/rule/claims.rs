//! Steps 2 and 3: which claims stand, what refutes them, and which one leads.

use superblock_chain::ValidationError;
use superblock_proof::{Opening, OpeningRequest, ProofError};
use superblock_verifier::{Hearing, PeerIndex, Service, UndecidedReason, WrongReply};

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
fn opened_blocks_that_fail_the_pair_check_refute_all_claimants() {
    let miner = Miner::fork_honest(1900, 1).mine_at_level(1, BASE_LEVEL).mine_inflated(BASE_LEVEL, 1);
    let inflated = miner.mine_blocks(100).build_chain();
    let mut driver = Driver::from_chains(&[&inflated, &inflated]);
    driver.send_unrequested(&inflated, &[Request::Block(1902)]);
    assert_eq!(driver.get_wrong_reply(1), None);
    driver.send_unrequested(&inflated, &[Request::Block(1901)]);
    let (older_height, newer_height, minimum_work) = (1901, 1902, DIFFICULTY);
    let error =
        ValidationError::InfeasibleWork { older_height, newer_height, work: DIFFICULTY + 1, minimum_work };
    assert_eq!(driver.get_wrong_reply(1), Some(WrongReply::Audit(error.into())));
}

/// Returns the reply that refutes a second claimant of `chain`, in both orders of its proof and `height`.
fn find_contradiction(chain: &Chain, height: u64) -> Option<WrongReply> {
    let orders = [[WHOLE_PROOF, Request::Block(height)], [Request::Block(height), WHOLE_PROOF]];
    let [first, second] = orders.map(|requests| {
        let mut driver = Driver::from_chains(&[chain, chain]);
        requests.into_iter().for_each(|request| driver.send_unrequested(chain, &[request]));
        driver.get_wrong_reply(1)
    });
    assert_eq!(first, second);
    first
}

#[test]
fn a_history_that_does_not_end_with_the_proof_refutes_all_claimants() {
    let miner = Miner::fork_honest(1990, 1).mine_blocks(5).replace_history(&build_honest(1995));
    let height = TIP_HEIGHT - K;
    assert_eq!(
        find_contradiction(&miner.mine_blocks(5).build_chain(), height),
        Some(WrongReply::Audit(ProofError::UnboundHistory { height }))
    );
}

#[test]
fn an_opened_block_between_proof_headers_must_have_a_level_below_the_tag() {
    for level in [BASE_LEVEL, BASE_LEVEL + 1, BASE_LEVEL + 2] {
        let miner = Miner::fork_honest(1900, 1).mine_at_level(1, 8).mine_at_level(1, level);
        let miner = miner.mine_at_level(1, BASE_LEVEL).skip_interlink(1901).mine_at_level(1, 8);
        let chain = miner.mine_at_level(CONTIGUOUS_COUNT, BASE_LEVEL).build_chain();
        let tag = BASE_LEVEL + 1;
        let expected = (level >= tag).then_some(WrongReply::SkippedSuperblock { height: 1902, level, tag });
        assert_eq!(find_contradiction(&chain, 1902), expected);
    }
}

#[test]
fn a_contradiction_outlasts_later_openings_and_refutes_later_claimants() {
    let miner = Miner::fork_honest(1900, 1).mine_at_level(1, BASE_LEVEL).mine_inflated(BASE_LEVEL, 1);
    let inflated = miner.mine_blocks(100).build_chain();
    let mut driver = Driver::new([Peer::new(&inflated), Peer::without_claim(Hearing::Silent)]);
    driver.send_unrequested(&inflated, &[1901, 1902].map(Request::Block));
    let request = OpeningRequest { heights: vec![5], ..OpeningRequest::default() };
    let opening = Opening::build(&**inflated.view(), &request).unwrap();
    driver.evidence.add_opening(PeerIndex(0), driver.find_tip(&inflated), &request, &opening);
    driver.add_claim(1, &inflated);
    assert!(driver.get_wrong_reply(1).is_some());
    assert_eq!(driver.get_wrong_reply(1), driver.get_wrong_reply(0));
}
