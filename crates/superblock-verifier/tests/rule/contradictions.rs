//! Commitments of one tip that contradict each other, and the level check.

use superblock_chain::ValidationError;
use superblock_proof::ProofError;
use superblock_verifier::WrongReply;

use crate::{chains::*, harness::*};

/// Returns the reply that refutes a second claimant of `chain`, in both orders of its proof and `height`.
fn find_contradiction(chain: &Chain, height: u64) -> Option<WrongReply> {
    let [block, other_block] = [height, 5].map(Request::Block);
    let orders = [[WHOLE_PROOF, other_block, block], [block, other_block, WHOLE_PROOF]];
    let [first, second] = orders.map(|requests| {
        let mut driver = Driver::from_chains(&[chain, chain]);
        requests.into_iter().for_each(|request| driver.fetch_data(chain, &[request]));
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

/// Returns a chain whose superblock at height 1902 commits to one hash too many, and the error.
fn build_inflated() -> (Chain, Option<WrongReply>) {
    let miner = Miner::fork_honest(1900, 1).mine_at_level(1, BASE_LEVEL).mine_with_work(8, DIFFICULTY + 1);
    let (older_height, newer_height, work) = (1901, 1902, DIFFICULTY + 1);
    let error =
        ValidationError::InfeasibleWork { older_height, newer_height, work, minimum_work: DIFFICULTY };
    (miner.mine_blocks(100).build_chain(), Some(WrongReply::Audit(error.into())))
}

#[test]
fn an_opened_block_must_pass_the_pair_check_with_the_proofs_headers() {
    let (inflated, expected) = build_inflated();
    assert_eq!(find_contradiction(&inflated, 1901), expected);
}

#[test]
fn opened_blocks_that_fail_the_pair_check_refute_all_claimants_also_later_ones() {
    let (inflated, expected) = build_inflated();
    let mut driver =
        Driver::new(repeat_peers([(2, Peer::new(&inflated)), (1, Peer::without_claim(PeerState::Silent))]));
    driver.fetch_data(&inflated, &[Request::Block(1902)]);
    assert_eq!(driver.get_wrong_reply(1), None);
    driver.fetch_data(&inflated, &[Request::Block(1901)]);
    driver.send_answers(0, &inflated, &[Request::Block(5)]);
    driver.add_claim(2, &inflated);
    assert_eq!([1, 2].map(|peer| driver.get_wrong_reply(peer)), [expected.clone(), expected]);
}

#[test]
fn the_headers_of_another_tip_can_refute_a_proof_that_continues_with_them() {
    let miner = Miner::fork_honest(1900, 1).mine_at_level(1, 8);
    let honest = miner.clone().build_chain();
    let invalid =
        miner.mine_with_work(BASE_LEVEL, 0).mine_at_level(CONTIGUOUS_COUNT, BASE_LEVEL).build_chain();
    let mut driver = Driver::from_chains(&[&invalid, &honest]);
    driver.fetch_data(&invalid, &[Request::Proof(CONTIGUOUS_COUNT as u16)]);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    assert_eq!(driver.get_wrong_reply(0), None);
    let tip = driver.find_tip(&invalid);
    assert_eq!([(); 2].map(|()| driver.verifier.merge_known_headers(tip)), [true, false]);
    let (older_height, newer_height, minimum_work) = (1901, 1903, 2 * DIFFICULTY);
    let error =
        ValidationError::InfeasibleWork { older_height, newer_height, work: DIFFICULTY, minimum_work };
    assert_eq!(
        (driver.get_wrong_reply(0), driver.find_missing(&honest)),
        (Some(WrongReply::Proof(error.into())), None)
    );
}
