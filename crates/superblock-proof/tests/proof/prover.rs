//! The prover against the definition of a proof, and merged proofs against fresh ones.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{BlockRecord, ChainView, Consensus, MemoryChain, Parameters};
use superblock_proof::{
    HeaderPool, MAXIMUM_ARGUMENT_HEADERS, Proof, ProofError, ProofWalk, Prover, compute_score,
};

use crate::fixture::{
    InterceptedChain, append_levels, build_proof, build_prover, create_chain, extend_chain, fork_chain,
};

/// Returns k + 1 - m, computed independently of the code under test.
fn count_uncompressed_blocks(chain: &MemoryChain) -> u64 {
    let parameters = chain.consensus().parameters();
    (parameters.k + 1).saturating_sub(parameters.m).into()
}

/// Scans the whole chain: genesis, the last k + 1 - m blocks, and at each level the last 2m
/// superblocks of the rest, extended back to the m-th last of the level above and capped at 3m.
fn select_heights_naively(chain: &MemoryChain) -> Vec<u64> {
    let consensus = chain.consensus();
    let m = consensus.parameters().m as usize;
    let compressed_height = chain.tip_height().saturating_sub(count_uncompressed_blocks(chain));
    let get_level = |height| consensus.compute_level(&chain.read_record(height).unwrap().hash);
    let mut heights: BTreeSet<u64> = (compressed_height + 1..=chain.tip_height()).chain([0]).collect();
    let mut superblocks: Vec<u64> = (1..=compressed_height).rev().collect();
    for level in 0..=128 {
        let higher: Vec<u64> =
            superblocks.iter().copied().filter(|height| get_level(*height) > level).collect();
        let start_height = higher.get(m - 1).copied().unwrap_or(0);
        let extended_count = superblocks.iter().filter(|height| **height >= start_height).count();
        heights.extend(superblocks.iter().take(extended_count.clamp(2 * m, 3 * m)));
        superblocks = higher;
    }
    heights.into_iter().collect()
}

fn check_prover(chain: &MemoryChain) {
    let prover = build_prover(chain);
    let proof = prover.proof();
    let expected = select_heights_naively(chain).into_iter().map(|height| chain.read_record(height).unwrap());
    assert_eq!(
        proof.headers().iter().map(|header| (header.header, header.hash)).collect::<Vec<_>>(),
        expected.map(|record| (record.header, record.hash)).collect::<Vec<_>>()
    );
    assert_eq!(Proof::verify_file(chain.consensus(), &proof.encode_file()).as_ref(), Ok(proof));
    assert_eq!(prover.sealed_tip().compute_hash(), prover.tip().hash);
    let stable_height = chain.consensus().get_stable_height(chain.tip_height());
    assert_eq!(proof.get_stable_header(chain.consensus()).header.height, stable_height);
    assert_eq!(proof.compute_fork_level(stable_height.saturating_sub(1)), 0);
}

#[test]
fn every_short_chain_has_the_defined_proof() {
    for (m, k) in [(1, 1), (2, 5), (15, 12), (15, 32)] {
        let mut chain = create_chain(m, k);
        for seed in 0..300 {
            check_prover(&chain);
            chain = extend_chain(chain, 1, seed);
        }
    }
}

#[test]
fn suppressed_and_stuffed_chains_have_the_defined_proof() {
    let mut chain = extend_chain(create_chain(3, 4), 300, 0);
    for (count, levels) in [(200, 0..=1), (30, 6..=128), (100, 0..=2), (40, 4..=4), (20, 0..=128)] {
        for _ in 0..10 {
            chain = append_levels(chain, count / 10, |level| levels.contains(&level));
            check_prover(&chain);
        }
    }
}

/// Updates `stored` to the tip of `chain` and returns the number of extra requests.
fn merge_update(stored: &Proof, chain: &MemoryChain, after_height: u64) -> usize {
    let (consensus, prover) = (chain.consensus(), build_prover(chain));
    let mut pool = HeaderPool::default();
    pool.insert_headers(stored.headers());
    let mut walk = ProofWalk::new(consensus, prover.tip().hash);
    let mut indexes = prover.find_header_range(after_height, u64::MAX, usize::MAX);
    for request_count in 0..200 {
        let headers = prover.slice_segment(indexes).decode(consensus).unwrap();
        walk.accept_headers(consensus, walk.headers().len(), &headers).unwrap();
        walk.extend_from_pool(consensus, &pool).unwrap();
        if walk.is_complete() {
            assert_eq!(walk.to_proof().as_ref(), Ok(prover.proof()));
            return request_count;
        }
        let before_height = walk.headers().last().map_or(u64::MAX, |oldest| oldest.header.height);
        indexes = prover.find_header_range(0, before_height, 3);
        assert!((1..=3).contains(&indexes.len()));
    }
    panic!("the walk did not reach genesis");
}

/// Returns whether `stored` has each header of `proof` up to `maximum_height`, with at least as much
/// of its interlink.
fn has_needed_headers(stored: &Proof, proof: &Proof, maximum_height: u64) -> bool {
    proof.headers().iter().filter(|needed| needed.header.height <= maximum_height).all(|needed| {
        let known = stored.find_at_or_below(needed.header.height);
        known.hash == needed.hash && known.witness.tag <= needed.witness.tag
    })
}

#[test]
fn proofs_match_and_merge_across_random_extensions_and_reorgs() {
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut chain = create_chain(rng.random_range(1..=8), rng.random_range(1..=8));
        for _ in 0..25 {
            let stored = build_proof(&chain);
            let [depth, block_count] = [8, 10].map(|maximum_bits| {
                let bits = rng.random_range(0..maximum_bits);
                rng.random_range(0..1 << bits)
            });
            let fork_height = chain.tip_height().saturating_sub(depth);
            chain = extend_chain(fork_chain(&chain, fork_height), block_count, rng.random());
            check_prover(&chain);
            let stable_height = stored.get_stable_header(chain.consensus()).header.height;
            let request_count = merge_update(&stored, &chain, stable_height);
            let is_mergeable = has_needed_headers(&stored, &build_proof(&chain), stable_height);
            assert_eq!(request_count == 0, is_mergeable, "{request_count} extra requests with seed {seed}");
            if depth <= count_uncompressed_blocks(&chain) && block_count >= depth {
                assert_eq!(request_count, 0, "the compression is not online with seed {seed}");
            }
        }
    }
}

#[test]
fn the_compression_is_online_up_to_exactly_the_uncompressed_depth() {
    for (m, k) in [(1, 1), (1, 8), (2, 5), (4, 8), (8, 3), (15, 32)] {
        let mut chain = extend_chain(create_chain(m, k), 300, 0);
        let online_depth = count_uncompressed_blocks(&chain);
        let mut needs_request_by_depth = vec![false; online_depth as usize + 2];
        for seed in 1..=40 {
            chain = extend_chain(chain, 7, seed);
            let stored = build_proof(&chain);
            let stable_height = stored.get_stable_header(chain.consensus()).header.height;
            for (depth, needs_request) in (0..).zip(&mut needs_request_by_depth) {
                let fork = fork_chain(&chain, chain.tip_height() - depth);
                let fork = extend_chain(fork, depth + seed % 3, u64::MAX - seed);
                *needs_request |= merge_update(&stored, &fork, stable_height) > 0;
            }
        }
        let first_depth = needs_request_by_depth.iter().position(|needs_request| *needs_request);
        assert_eq!(first_depth, Some(online_depth as usize + 1), "m = {m}, k = {k}");
    }
}

#[test]
fn the_pool_keeps_the_copy_that_shows_more_of_its_interlink() {
    let chain = extend_chain(create_chain(2, 3), 200, 0);
    let (older, newer) = (build_proof(&chain), build_proof(&extend_chain(chain.clone(), 30, 1)));
    let orders = [[&older, &newer], [&newer, &older]];
    for (proofs, initial_count) in orders.into_iter().flat_map(|proofs| [(proofs, 0), (proofs, 1)]) {
        let mut pool = HeaderPool::new((initial_count == 1).then(|| proofs[0].clone()));
        proofs[initial_count..].iter().for_each(|proof| pool.insert_headers(proof.headers()));
        let mut walk = ProofWalk::new(chain.consensus(), older.tip().hash);
        walk.extend_from_pool(chain.consensus(), &pool).unwrap();
        assert_eq!(walk.to_proof().as_ref(), Ok(&older));
    }
}

#[test]
fn overlapping_segments_are_accepted_once() {
    let chain = extend_chain(create_chain(2, 3), 200, 0);
    let proof = build_proof(&chain);
    let headers = proof.headers();
    let mut walk = ProofWalk::new(chain.consensus(), proof.tip().hash);
    walk.accept_headers(chain.consensus(), 0, &headers[10..]).unwrap();
    let (hash, expected_hash) = (proof.tip().hash, proof.find_at_or_below(199).hash);
    assert_eq!(
        walk.accept_headers(chain.consensus(), 1, &headers[10..]),
        Err(ProofError::UnexpectedHeader { height: 200, hash, expected_hash })
    );
    walk.accept_headers(chain.consensus(), 2, &headers[1..headers.len() - 2]).unwrap();
    assert_eq!(walk.to_proof(), Ok(proof));
}

#[test]
fn an_argument_has_the_score_of_the_proof() {
    let chain = extend_chain(create_chain(15, 12), 5000, 0);
    let (consensus, prover) = (chain.consensus(), build_prover(&chain));
    for after_height in (0..5000).step_by(97).chain(4950..=5001) {
        let argument = prover.build_argument(after_height).decode(consensus).unwrap();
        assert!(argument.len() <= MAXIMUM_ARGUMENT_HEADERS);
        for header in &argument {
            assert!(header.header.height > after_height);
            assert_eq!(header.hash, chain.read_record(header.header.height).unwrap().hash);
        }
        let expected_score = compute_score(consensus, prover.proof().get_headers_after(after_height), 0);
        if expected_score.count <= MAXIMUM_ARGUMENT_HEADERS {
            assert_eq!(compute_score(consensus, &argument, 0), expected_score);
        }
    }
}

#[test]
fn known_proof_of_an_ancestor_a_descendant_or_a_fork_does_not_change_the_result() {
    for (seed, (m, k)) in (0..).zip([(1, 1), (2, 6), (3, 3), (15, 32)]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let trunk = extend_chain(create_chain(m, k), 2000, seed);
        let mut chains = vec![fork_chain(&trunk, 0), trunk.clone()];
        for depth in [0, 1, 2, 6, 40, 300, 1999] {
            chains.push(fork_chain(&trunk, 2000 - depth));
            chains.push(extend_chain(
                fork_chain(&trunk, 2000 - depth),
                rng.random_range(1..=2 * depth + 1),
                99,
            ));
        }
        let proofs: Vec<_> = chains.iter().map(build_proof).collect();
        for (chain, expected_proof) in chains.into_iter().map(Arc::new).zip(&proofs) {
            for known_proof in &proofs {
                let prover = Prover::with_known_proof(chain.clone(), known_proof).unwrap();
                assert_eq!(prover.proof().headers(), expected_proof.headers());
            }
        }
    }
}

#[test]
fn a_proof_moves_only_to_a_view_with_its_tip() {
    let mine_chain = |block_count: u64| {
        let mut chain = MemoryChain::new(Consensus::new(Parameters::default()).unwrap());
        for height in 1..=block_count {
            chain.mine_block(chain.consensus().genesis().header.timestamp + 60 * height, Vec::new());
        }
        Arc::new(chain) as Arc<dyn ChainView>
    };
    let (prover, same_chain) = (Prover::new(mine_chain(50)).unwrap(), mine_chain(50));
    let moved = prover.with_view(same_chain.clone()).unwrap();
    assert!(Arc::ptr_eq(moved.view(), &same_chain) && moved.proof() == prover.proof());
    assert!(prover.with_view(mine_chain(51)).is_none());
}

#[test]
fn an_argument_is_limited_to_its_newest_headers() {
    let chain = append_levels(create_chain(64, 32), 100, |level| level == 1);
    let argument = build_prover(&chain).build_argument(0).decode(chain.consensus()).unwrap();
    let heights: Vec<_> = argument.iter().map(|header| header.header.height).collect();
    assert_eq!(heights, Vec::from_iter(37..=100));
}

#[test]
fn only_a_header_that_follows_its_parent_has_a_content_hash() {
    let chain = extend_chain(create_chain(2, 3), 200, 0);
    for [older, newer] in build_proof(&chain).headers().array_windows() {
        let content_hash = chain.read_record(newer.header.height).unwrap().content_hash;
        let is_child = newer.header.height == older.header.height + 1;
        assert_eq!(newer.get_content_hash(), is_child.then_some(content_hash));
    }
}

#[test]
fn the_parents_proof_limits_reads_to_the_tip_and_its_parent() {
    let parent_chain = extend_chain(create_chain(2, 3), 200, 0);
    let read_heights = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_heights = read_heights.clone();
    let intercept_record = move |record: BlockRecord| {
        recorded_heights.lock().unwrap().insert(record.header.height);
        record
    };
    let view = InterceptedChain { chain: extend_chain(parent_chain.clone(), 1, 1), intercept_record };
    Prover::with_known_proof(Arc::new(view), &build_proof(&parent_chain)).unwrap();
    assert_eq!(*read_heights.lock().unwrap(), BTreeSet::from([200, 201]));
}
