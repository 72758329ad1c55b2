use superblock_chain::{ChainView, MemoryChain};
use superblock_proof::{Comparison, compare_proofs, compute_limited_score, compute_score};

use crate::fixture::{append_levels, build_proof, create_chain, extend_chain, fork_chain};

fn compare_chains(leader: &MemoryChain, rival: &MemoryChain) -> Comparison {
    compare_proofs(leader.consensus(), &build_proof(leader), &build_proof(rival))
}

#[test]
fn a_level_counts_only_with_m_superblocks() {
    for (count, expected_level, expected_weight) in [(2, 0, 12 * 4), (3, 6, 3 * 128)] {
        let chain = append_levels(create_chain(3, 20), 10, |level| level == 1);
        let chain = append_levels(chain, count, |level| level == 6);
        let score = compute_score(chain.consensus(), &build_proof(&chain).headers()[1..], 100);
        assert_eq!((score.level, score.weight), (expected_level, expected_weight));
        assert_eq!(score.get_capped_weight(), expected_weight.min(100));
    }
}

#[test]
fn a_shallow_fork_is_compared_exactly() {
    let base = extend_chain(create_chain(15, 12), 1000, 0);
    let [leader, rival] = [8, 6].map(|count| extend_chain(base.clone(), count, count));
    let comparison = compare_chains(&leader, &rival);
    assert_eq!(comparison.fork_point, base.state().tip().to_reference());
    assert_eq!((comparison.fork_level, comparison.security_bits), (0, f64::INFINITY));
    for (score, chain) in [(comparison.leader, leader), (comparison.rival, rival)] {
        let work = chain.state().tip().header.work - comparison.fork_point.work;
        assert_eq!((score.committed_work, score.weight), (work, work));
    }
    assert_eq!(compare_chains(&base, &create_chain(15, 12)).security_bits, f64::INFINITY);
}

#[test]
fn superblocks_beyond_the_committed_work_gain_nothing() {
    let base = extend_chain(create_chain(15, 12), 100, 0);
    let honest = extend_chain(base.clone(), 3000, 1);
    let comparison = compare_chains(&honest, &append_levels(base, 100, |level| level >= 8));
    assert!(comparison.fork_level > 0);
    assert!(comparison.rival.weight > comparison.leader.weight);
    assert!(comparison.rival.get_capped_weight() < comparison.leader.get_capped_weight());
}

/// The rival's work yields 2 superblocks of level 4 on average, and the leader shows 6.
#[test]
fn security_bits_are_the_poisson_tail_with_a_union_bound() {
    let base = create_chain(2, 1);
    let leader = append_levels(append_levels(base.clone(), 30, |level| level == 1), 6, |level| level == 4);
    let rival = append_levels(base, 16, |level| level == 2);
    let tail_bound = 2.0_f64.powi(6) * (-2.0_f64).exp() / 720.0 / (1.0 - 2.0 / 7.0);
    for low_level_count in [0, 3] {
        let comparison =
            compare_chains(&append_levels(leader.clone(), low_level_count, |level| level == 1), &rival);
        assert!((comparison.security_bits + (5.0 * tail_bound).log2()).abs() < 1e-9, "{comparison:?}");
    }
}

#[test]
fn only_a_span_without_its_superblocks_is_sparse() {
    let base = extend_chain(create_chain(15, 12), 3000, 0);
    let consensus = base.consensus();
    assert_eq!(build_proof(&base).find_sparse_span(consensus, 0), None);
    let suppressed = build_proof(&append_levels(fork_chain(&base, 3000), 3000, |level| level < 6));
    assert!(suppressed.find_sparse_span(consensus, 0).unwrap().header.height <= 3000);
    assert_eq!(suppressed.find_sparse_span(consensus, 5900), None);
    let recovered = append_levels(create_chain(15, 12), 3000, |level| level < 6);
    let recovered = build_proof(&extend_chain(recovered, 300, 1));
    assert_eq!(recovered.find_sparse_span(consensus, 0), Some(&recovered.headers()[0]));
}

/// Each block has work 4, and level 2 has work 8. The tail falls below 2^-20 at a mean of 13.9
/// without a superblock, and of 16.7 with one, whose own work does not count.
#[test]
fn a_span_is_sparse_from_exactly_20_bits() {
    for (superblock_count, block_count, is_sparse) in
        [(0, 27, false), (0, 28, true), (1, 33, false), (1, 34, true)]
    {
        let chain = append_levels(create_chain(2, 1), superblock_count, |level| level == 2);
        let chain = append_levels(chain, block_count, |level| level == 1);
        let start_height =
            build_proof(&chain).find_sparse_span(chain.consensus(), 0).map(|start| start.header.height);
        assert_eq!(start_height, is_sparse.then_some(0), "{block_count} blocks");
    }
}

#[test]
fn chains_with_equal_work_have_0_security_bits() {
    let leader = append_levels(create_chain(2, 1), 100, |level| level == 1);
    let rival = append_levels(create_chain(2, 1), 100, |level| level == 2);
    assert_eq!(compare_chains(&leader, &rival).security_bits, 0.0);
}

/// Each block has work 4, and level 0 has work 2.
#[test]
fn the_block_work_limit_caps_each_headers_own_work() {
    let chain = append_levels(create_chain(15, 12), 10, |_| true);
    let proof = build_proof(&chain);
    let weights = [1, 3, 5]
        .map(|limit| compute_limited_score(chain.consensus(), &proof.headers()[1..], 40, limit).weight);
    assert_eq!(weights, [20, 30, 40]);
}
