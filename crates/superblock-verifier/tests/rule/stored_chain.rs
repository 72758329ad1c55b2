//! The stored chain as a floor, as an ancestor and as a rival.

use superblock_chain::Work;
use superblock_proof::{AncestryProof, ProofError};
use superblock_verifier::{
    Missing, PeerIndex, Policy, StoredChain, StoredTipRelation, UndecidedReason, WrongReply,
};
use superblock_wire::Response;

use crate::{
    audit::{build_leader, compute_required_bits, compute_sample_bits},
    chains::*,
    harness::*,
};

fn start_sync(stored: &Chain, leader: &Chain, list_size: usize) -> Driver {
    Driver::with_stored(store_chain(stored), vec![Peer::new(leader); list_size])
}

#[test]
fn no_tip_below_the_stored_work_is_adopted() {
    let [stored, parent, sibling] =
        [build_honest(TIP_HEIGHT), build_honest(TIP_HEIGHT - 1), build_fork(TIP_HEIGHT - 1, 1)];
    let (work, stored_work) = (parent.tip().work, stored.tip().work);
    assert_eq!(
        start_sync(&stored, &parent, 8).expect_missing(&parent),
        Missing::Eligibility(UndecidedReason::BelowStoredWork { work, stored_work })
    );
    let common_block = parent.tip();
    let relation = start_sync(&stored, &sibling, 8).expect_adoption(&sibling).stored_tip_relation();
    assert_eq!(relation, Some(StoredTipRelation::Reorged { common_block }));
}

#[test]
fn an_ancestry_proof_is_needed_only_below_the_block_k_deep() {
    let honest = build_honest(TIP_HEIGHT);
    for (depth, expected) in [
        (0, vec![]),
        (K, vec![WHOLE_PROOF]),
        (K + 1, vec![WHOLE_PROOF, Request::Ancestry]),
        (900, vec![WHOLE_PROOF, Request::Ancestry]),
    ] {
        let mut driver = start_sync(&build_honest(TIP_HEIGHT - depth), &honest, 1);
        let chain = driver.expect_adoption(&honest);
        assert_eq!(chain.stored_tip_relation(), Some(StoredTipRelation::Extended));
        assert_eq!(chain.chain(), &store_chain(&honest));
        assert_eq!(driver.list_answered(&honest), expected);
    }
}

#[test]
fn the_proof_and_the_ancestry_are_both_required_in_either_order() {
    let honest = build_honest(TIP_HEIGHT);
    for [first, second] in [[WHOLE_PROOF, Request::Ancestry], [Request::Ancestry, WHOLE_PROOF]] {
        let mut driver = start_sync(&build_honest(1500), &honest, 1);
        driver.fetch_data(&honest, &[first]);
        assert_eq!(driver.find_missing(&honest), Some(Missing::Proof));
        driver.fetch_data(&honest, &[second]);
        assert_eq!(driver.find_missing(&honest), None);
    }
}

#[test]
fn an_ancestry_proof_serves_only_its_own_tip() {
    let [honest, other] = [build_honest(TIP_HEIGHT), build_fork(1999, 1)];
    let mut driver =
        Driver::with_stored(store_chain(&build_honest(1500)), [Peer::new(&honest), Peer::new(&other)]);
    driver.fetch_data(&other, &[Request::Ancestry]);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    assert_eq!((driver.find_missing(&honest), driver.get_wrong_reply(1)), (Some(Missing::Proof), None));
}

#[test]
fn a_wrong_ancestry_proof_refutes_only_its_sender() {
    let honest = build_honest(TIP_HEIGHT);
    for known in [&[][..], &[WHOLE_PROOF]] {
        let mut driver = start_sync(&build_honest(1500), &honest, 2);
        driver.fetch_data(&honest, known);
        let ancestry = AncestryProof::build(&**build_fork(1400, 600).view(), 1500).unwrap().unwrap();
        let id = driver.open_round(to_endpoint(0), &honest, &[Request::Ancestry]).unwrap();
        driver.send_responses(id, &[Response::Ancestry(Some(ancestry))]);
        assert_eq!(driver.expect_adoption(&honest).stored_tip_relation(), Some(StoredTipRelation::Extended));
        let expected =
            WrongReply::Proof(ProofError::WrongHistory { hash: read_block(&honest, TIP_HEIGHT - K).hash });
        assert_eq!([0, 1].map(|peer| driver.get_wrong_reply(peer)), [Some(expected), None]);
    }
}

#[test]
fn a_replaced_stored_tip_is_a_reorg_even_if_no_proof_header_shows_it() {
    let (honest, fork_height) = build_leader();
    let stored = build_fork(fork_height, 1);
    assert_eq!(find_proof_height(&honest, fork_height + 1), fork_height);
    let relation = start_sync(&stored, &honest, 1).expect_adoption(&honest).stored_tip_relation();
    assert_eq!(relation, Some(StoredTipRelation::Reorged { common_block: read_block(&honest, fork_height) }));
}

#[test]
fn a_proof_that_bypasses_the_stored_chain_is_a_reorg_whatever_its_history_has() {
    let stored = build_honest(1900);
    let miner = Miner::fork_honest(1880, 1).mine_at_level(20, 5).replace_history(&stored);
    let forgery = miner.mine_blocks(60).build_chain();
    let mut driver = start_sync(&stored, &forgery, 1);
    driver.fetch_data(&forgery, &[WHOLE_PROOF]);
    let mut ancestry = AncestryProof::build(&**forgery.view(), 1900).unwrap().unwrap();
    let record = stored.view().read_tip().unwrap();
    (ancestry.hash, ancestry.payload_root) = (record.hash, record.payload_root);
    let id = driver.open_round(to_endpoint(0), &forgery, &[Request::Ancestry]).unwrap();
    driver.send_responses(id, &[Response::Ancestry(Some(ancestry))]);
    assert_eq!(driver.find_missing(&forgery), Some(Missing::Audit));
}

#[test]
fn a_contiguous_reorg_needs_no_opening() {
    let [stored, honest] = [build_fork(1960, 30), build_honest(TIP_HEIGHT)];
    let mut driver = start_sync(&stored, &honest, 1);
    driver.expect_adoption(&honest);
    assert_eq!(driver.list_answered(&honest), [WHOLE_PROOF]);
}

#[test]
fn a_forgery_that_does_not_extend_the_stored_tip_fails_its_audit() {
    let forgery = Miner::fork_honest(1800, 1).append_unmined(150).mine_at_level(150, 6).build_chain();
    Driver::from_chains(&[&forgery]).expect_adoption(&forgery);
    let mut driver = start_sync(&build_honest(TIP_HEIGHT), &forgery, 1);
    assert_eq!(driver.expect_missing(&forgery), Missing::Proof);
    assert!(has_unmined_block(driver.get_wrong_reply(0)));
}

/// Returns the samples that show `work` after the last header that both proofs have.
fn compute_sample_count(stored: &Chain, leader: &Chain, work: Work) -> usize {
    let height = leader.proof().find_common_header(stored.proof()).header.height;
    let sample_bits = compute_sample_bits((work / DIFFICULTY) as u64 - height, leader.tip().height - height);
    (compute_required_bits(1) / sample_bits).ceil() as usize
}

#[test]
fn a_reorg_is_audited_against_the_stored_floor() {
    let (honest, fork_height) = build_leader();
    let stored = build_fork(fork_height, 300);
    for shown_work in [stored.tip().work, stored.tip().work - compute_work(100)] {
        let state = StoredChain { shown_work, ..store_chain(&stored) };
        let mut driver = Driver::with_stored(state, vec![Peer::new(&honest); 12]);
        assert_eq!(driver.expect_adoption(&honest).chain().audit, None);
        assert_eq!(driver.count_samples(&honest), compute_sample_count(&stored, &honest, shown_work));
    }
}

#[test]
fn a_stored_forgery_is_neither_a_floor_nor_a_rival_beyond_its_sparse_span() {
    let [forgery, honest] = [build_forgery(1000, 3000), build_honest(TIP_HEIGHT)];
    assert!(store_chain(&forgery).shown_work <= compute_work(1000));
    for shown_work in [store_chain(&forgery).shown_work, honest.tip().work] {
        let mut driver =
            Driver::with_stored(StoredChain { shown_work, ..store_chain(&forgery) }, [Peer::new(&honest)]);
        assert_eq!(driver.expect_adoption(&honest).chain().shown_work, honest.tip().work);
        assert!(driver.count_samples(&honest) <= 32);
    }
}

#[test]
fn the_floor_never_falls() {
    let stored = build_honest(TIP_HEIGHT);
    let sparse = Miner::fork_chain(&stored, TIP_HEIGHT, 1).mine_at_level(300, BASE_LEVEL).build_chain();
    assert!(store_chain(&sparse).shown_work < stored.tip().work);
    assert_eq!(
        start_sync(&stored, &sparse, 1).expect_adoption(&sparse).chain().shown_work,
        stored.tip().work
    );
}

/// Returns a stored chain and a leader that fork at genesis, with `stored_count` and 1000 blocks.
fn build_race(stored_count: u64) -> (Chain, Chain) {
    (build_fork(0, stored_count), build_honest(1000))
}

#[test]
fn a_stored_close_race_within_580_headers_is_audited_in_full_despite_supporters() {
    let (stored, leader) = build_race(850);
    let mut driver = start_sync(&stored, &leader, 50);
    driver.expect_adoption(&leader);
    assert_eq!(driver.count_samples(&leader), compute_sample_count(&stored, &leader, stored.tip().work));
}

#[test]
fn with_twelve_supporters_a_costlier_stored_close_race_is_audited_up_to_the_ratio() {
    let (stored, leader) = build_race(930);
    for (list_size, work) in [(11, stored.tip().work), (12, compute_work(800)), (50, compute_work(800))] {
        let mut driver = start_sync(&stored, &leader, list_size);
        driver.expect_adoption(&leader);
        assert_eq!(driver.count_samples(&leader), compute_sample_count(&stored, &leader, work));
    }
}

#[test]
fn the_ratio_of_a_stored_close_race_is_measured_from_the_common_block() {
    let (honest, fork_height) = build_leader();
    let stored = build_fork(fork_height, TIP_HEIGHT - fork_height - 1);
    let mut driver = start_sync(&stored, &honest, 12);
    driver.expect_adoption(&honest);
    assert_eq!(
        driver.count_samples(&honest),
        (compute_required_bits(1) / compute_sample_bits(8, 10)).ceil() as usize
    );
}

#[test]
fn a_stored_close_race_beyond_the_budget_is_refused_without_supporters() {
    let (stored, leader) = build_race(990);
    let (leader_work, rival_work) = (leader.tip().work, stored.tip().work);
    let expected = UndecidedReason::CloseRace { fork_height: 0, leader_work, rival_work };
    let mut driver = start_sync(&stored, &leader, 11);
    assert_eq!(driver.expect_missing(&leader), Missing::Audit);
    let (evidence, tip) = (driver.evidence(), driver.find_tip(&leader));
    let requirement = evidence.find_stored_requirement(tip).unwrap();
    assert_eq!(evidence.find_audit_gap(tip, leader.proof(), &requirement), None);
    assert_eq!(evidence.find_close_race(tip, &requirement), Some(expected));
}

#[test]
fn a_costly_reorg_that_is_no_close_race_is_audited_as_usual() {
    let (stored, leader) = build_race(500);
    let mut driver = start_sync(&stored, &leader, 50);
    driver.spend_headers(&leader, 580);
    driver.expect_adoption(&leader);
    assert_eq!(driver.count_samples(&leader), 66);
}

#[test]
fn a_stored_close_race_is_audited_in_full_below_the_supporter_count_of_the_policy() {
    let (stored, leader) = build_race(930);
    let policy = Policy { supporter_count: 13, ..build_policy() };
    let mut driver = Driver::start_sync(policy, Some(store_chain(&stored)), vec![Peer::new(&leader); 12]);
    driver.expect_adoption(&leader);
    assert_eq!(driver.count_samples(&leader), compute_sample_count(&stored, &leader, stored.tip().work));
}

/// Returns a sync that has audited `audited` against `stored`, before its peer claims `leader` and serves that proof.
fn replace_audited_tip(stored: &Chain, audited: &Chain, leader: &Chain) -> Driver {
    let mut driver = start_sync(stored, audited, 1);
    driver.expect_adoption(audited);
    driver.add_claim(0, leader);
    driver.fetch_data(leader, &[WHOLE_PROOF]);
    driver.fetch_data(leader, &[Request::Ancestry]);
    driver
}

#[test]
fn a_tip_inherits_the_audit_against_the_stored_chain_only_through_a_block_among_the_last_k_of_both() {
    let (stored, audited) = build_race(500);
    for (depth, block_count, is_inherited) in
        [(0, 1, true), (1, 2, true), (0, K, true), (K, K, true), (1, K + 1, false), (K + 1, K, false)]
    {
        let leader = build_fork(1000 - depth, block_count);
        let missing = replace_audited_tip(&stored, &audited, &leader).find_missing(&leader);
        assert_eq!(missing != Some(Missing::Audit), is_inherited, "depth {depth}, block_count {block_count}");
    }
}

#[test]
fn a_substitute_audit_must_show_more_work_by_its_lead_over_the_winner() {
    let (stored, audited) = build_race(500);
    for block_count in [1, 30] {
        let leader = build_fork(980, block_count);
        let driver = replace_audited_tip(&stored, &audited, &leader);
        let (evidence, tip) = (driver.evidence(), driver.find_tip(&leader));
        let requirement = evidence.find_stored_requirement(tip).unwrap();
        let works = evidence.list_substitute_audits(tip, requirement).map(|(_, own)| own.work);
        assert_eq!(Vec::from_iter(works), [compute_work(520 - block_count), compute_work(500)]);
        assert_eq!(evidence.meets_stored_requirement(tip, requirement), block_count == 30);
    }
}

#[test]
fn an_incomplete_or_contradicted_audit_against_the_stored_chain_is_not_inherited() {
    let miner = Miner::fork_honest(700, 1).mine_with_work(BASE_LEVEL, DIFFICULTY + 1).mine_blocks(299);
    let [audited, leader] = [miner.clone(), miner.mine_blocks(1)].map(Miner::build_chain);
    for is_contradicted in [false, true] {
        let mut driver = Driver::with_stored(
            store_chain(&build_fork(0, 100)),
            [Peer::new(&audited), Peer::new(&build_honest(0))],
        );
        driver.expect_adoption(&audited);
        driver.add_claim(1, &leader);
        driver.fetch_data(&leader, &[WHOLE_PROOF]);
        driver.fetch_data(&leader, &[Request::Ancestry]);
        assert_eq!(driver.find_missing(&leader), None);
        match is_contradicted {
            true => driver.fetch_data(&audited, &[700, 701].map(Request::Block)),
            false => driver.draw_samples(&audited, 0, 1),
        }
        assert_eq!(driver.find_missing(&leader), Some(Missing::Audit));
    }
}

#[test]
fn by_default_the_quorum_of_a_stored_close_race_counts_the_ready_listed_peers_on_siblings() {
    let (stored, leader) = build_race(930);
    let (sibling, silent) = (Peer::new(&build_fork(998, 1)), Peer::without_claim(PeerState::Awaited));
    for (last_peer, silent_count, is_delisted, has_quorum) in [
        (sibling.clone(), 8, false, true),
        (sibling.clone(), 9, false, false),
        (sibling.clone(), 0, true, false),
        (sibling.clone().mark_unready(), 0, false, false),
        (Peer::new(&build_fork(900, 1)), 0, false, false),
    ] {
        let peers = repeat_peers([
            (1, Peer::new(&leader)),
            (10, sibling.clone()),
            (1, last_peer),
            (silent_count, silent.clone()),
        ]);
        let mut driver = Driver::start_sync(Policy::default(), Some(store_chain(&stored)), peers);
        if is_delisted {
            driver.verifier.mark_delisted(PeerIndex(11));
        }
        driver.fetch_data(&leader, &[WHOLE_PROOF]);
        driver.fetch_data(&leader, &[Request::Ancestry]);
        let requirement = driver.evidence().find_stored_requirement(driver.find_tip(&leader)).unwrap();
        assert_eq!(requirement.work, compute_work(if has_quorum { 800 } else { 930 }));
    }
}
