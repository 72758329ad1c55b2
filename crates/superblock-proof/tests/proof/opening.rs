use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{
    BlockRecord, ChainState, ChainView, Hash, Header, MemoryChain, ValidationError,
    interlink::compute_content_hash,
};
use superblock_proof::{Opening, OpeningRequest, ProofError, VerifiedOpening};

use crate::fixture::{
    InterceptedChain, append_block, build_proof, create_chain, extend_chain, fork_chain, mutate_value,
};

fn verify_opening(
    chain: &MemoryChain,
    opening: &Opening,
    request: &OpeningRequest,
) -> Result<VerifiedOpening, ProofError> {
    let tip = chain.state().tip();
    opening.verify(chain.consensus(), &tip.header, tip.hash, request)
}

fn open_chain(chain: &MemoryChain, request: &OpeningRequest) -> Result<VerifiedOpening, ProofError> {
    verify_opening(chain, &Opening::build(chain, request).unwrap(), request)
}

fn request_heights(heights: &[u64]) -> OpeningRequest {
    OpeningRequest { heights: heights.to_vec(), ..OpeningRequest::default() }
}

fn request_point(point: u128) -> OpeningRequest {
    OpeningRequest { work_points: vec![point], ..OpeningRequest::default() }
}

#[test]
fn an_honest_chain_answers_every_request() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut chain = create_chain(2, 3);
    for tip_height in 1..300 {
        chain = extend_chain(chain, 1, tip_height);
        let records: Vec<_> = (0..=tip_height).map(|height| chain.read_record(height).unwrap()).collect();
        let tip_work = chain.state().tip().header.work;
        let request = OpeningRequest {
            prefix_sizes: (0..3).map(|_| rng.random_range(1..=tip_height + 1)).collect(),
            heights: (0..3).map(|_| rng.random_range(0..tip_height + 3)).collect(),
            work_points: (0..6).map(|_| rng.random_range(1..=tip_work)).collect(),
        };
        assert_eq!(request.count_blocks(), 9);
        let verified = open_chain(&chain, &request).unwrap();
        let expected_blocks = records[..records.len() - 1].windows(2).filter_map(|pair| {
            let interval = pair[0].header.work + 1..=pair[1].header.work;
            let is_requested = request.heights.contains(&pair[1].header.height)
                || request.work_points.iter().any(|point| interval.contains(point));
            is_requested.then_some((pair[1].header, pair[1].hash))
        });
        assert_eq!(verified.blocks, expected_blocks.collect::<Vec<_>>());
        for size in request.prefix_sizes {
            assert_eq!(
                verified.prefix_roots[&size],
                ChainState::load(&chain, size - 1).unwrap().history_root()
            );
        }
    }
}

#[test]
fn every_mutation_is_rejected() {
    let chain = extend_chain(create_chain(2, 3), 200, 1);
    let request = OpeningRequest { prefix_sizes: vec![77], heights: vec![1, 130], work_points: vec![300] };
    let opening = Opening::build(&chain, &request).unwrap();
    let changes: [fn(&mut Opening); 6] = [
        |opening| opening.nodes.push(Hash::ZERO),
        |opening| opening.nodes.truncate(3),
        |opening| opening.blocks.swap(0, 1),
        |opening| opening.blocks.truncate(2),
        |opening| opening.blocks.insert(0, opening.blocks[0].clone()),
        |opening| opening.tip.interlink.clear(),
    ];
    let mut mutations = mutate_value(&opening);
    mutations.extend(changes.map(|change| {
        let mut changed = opening.clone();
        change(&mut changed);
        changed
    }));
    for changed in mutations {
        assert!(verify_opening(&chain, &changed, &request).is_err());
    }
}

#[test]
fn a_valid_answer_to_another_request_is_rejected() {
    let chain = extend_chain(create_chain(2, 3), 200, 1);
    let get_error = |heights: &[u64], request: &OpeningRequest| {
        let opening = Opening::build(&chain, &request_heights(heights)).unwrap();
        verify_opening(&chain, &opening, request).unwrap_err()
    };
    assert_eq!(get_error(&[5], &request_heights(&[5, 9])), ProofError::MissingBlock { height: 9 });
    assert_eq!(get_error(&[5, 9], &request_heights(&[5])), ProofError::UnrequestedBlock { height: 9 });
    let last_point = chain.read_record(50).unwrap().header.work;
    for (heights, point) in [(&[][..], last_point), (&[51], last_point), (&[50], last_point + 1)] {
        assert_eq!(get_error(heights, &request_point(point)), ProofError::UncoveredWork { point });
    }
}

#[test]
fn blocks_must_ascend_strictly_between_genesis_and_the_tip() {
    let chain = extend_chain(create_chain(2, 3), 200, 1);
    let mut opening = Opening::build(&chain, &request_heights(&[5, 9])).unwrap();
    let work_points = opening.blocks.iter().map(|block| block.header.work).collect();
    let request = OpeningRequest { work_points, ..OpeningRequest::default() };
    for height in [4, 5, 200, 201] {
        opening.blocks[1].header.height = height;
        let error = verify_opening(&chain, &opening, &request).unwrap_err();
        assert_eq!(error, ProofError::UnrequestedBlock { height });
    }
}

#[test]
fn a_block_without_proof_of_work_is_rejected() {
    let mut chain = extend_chain(create_chain(2, 3), 50, 1);
    append_block(&mut chain, |_, _| (), |_, is_solved| !is_solved);
    let request = request_point(chain.state().tip().header.work);
    let error = open_chain(&extend_chain(chain, 50, 2), &request).unwrap_err();
    assert!(matches!(error, ProofError::Invalid(ValidationError::Puzzle { height: 51, .. })), "{error}");
}

#[test]
fn work_beyond_a_blocks_difficulty_is_uncovered() {
    let mut chain = extend_chain(create_chain(2, 3), 50, 1);
    let point = chain.state().tip().header.work + 1;
    append_block(&mut chain, |template, _| template.header.work += 1, |_, is_solved| is_solved);
    for depth in [0, 50] {
        let result = open_chain(&extend_chain(chain.clone(), depth, 2), &request_point(point));
        assert_eq!(result.unwrap_err(), ProofError::UncoveredWork { point });
    }
}

/// Appends a solved block that commits to the history of `other`.
fn append_foreign_history(chain: &mut MemoryChain, other: &MemoryChain) {
    let content_hash = compute_content_hash(&Hash::ZERO, &other.state().history_root());
    append_block(
        chain,
        |template, state| {
            template.content_hash = content_hash;
            template.interlink_root = state.compute_interlink_root(content_hash);
        },
        |_, is_solved| is_solved,
    );
}

#[test]
fn a_block_with_another_chains_history_is_rejected() {
    let [mut chain, other] = [1, 2].map(|seed| extend_chain(create_chain(2, 3), 50, seed));
    append_foreign_history(&mut chain, &other);
    let result = open_chain(&extend_chain(chain, 50, 3), &request_heights(&[51]));
    assert!(matches!(result, Err(ProofError::WrongHistory { .. })));
}

#[test]
fn the_history_must_end_with_the_proofs_suffix() {
    let chain = extend_chain(create_chain(2, 3), 100, 1);
    let proof = build_proof(&chain);
    assert_eq!(open_chain(&chain, &request_heights(&[96, 98])).unwrap().check_suffix(&proof), Ok(false));
    let verified = open_chain(&chain, &request_heights(&[50, 97])).unwrap();
    assert_eq!(verified.check_suffix(&proof), Ok(true));
    for fork_height in [50, 97, 99] {
        let other = extend_chain(fork_chain(&chain, fork_height), 100 - fork_height, 2);
        assert_eq!(
            verified.check_suffix(&build_proof(&other)),
            Err(ProofError::UnboundHistory { height: 97 })
        );
    }
}

#[test]
fn the_byte_limit_covers_an_honest_opening_and_stays_near_its_size() {
    let chain = extend_chain(create_chain(2, 3), 20_000, 1);
    let tip = chain.state().tip().header;
    for (prefix_count, block_count) in [(0, 0), (64, 0), (0, 1), (0, 32), (64, 32)] {
        let request = OpeningRequest {
            prefix_sizes: (1..=prefix_count).map(|index| index * 311).collect(),
            heights: (1..=block_count).map(|index| index * 607).collect(),
            work_points: Vec::new(),
        };
        let byte_count = postcard::to_stdvec(&Opening::build(&chain, &request).unwrap()).unwrap().len();
        let byte_limit = request.compute_byte_limit(&tip);
        assert!(
            (byte_count..4 * byte_count + 1000).contains(&byte_limit),
            "{byte_limit} for {byte_count} bytes"
        );
    }
}

/// The tree has depth 10, and an interlink at most 12 + 16 entries. Prefix size 512 adds no peak.
#[test]
fn the_byte_limit_counts_peaks_paths_interlinks_and_fields() {
    let tip = Header { height: 512 + 256 + 1, work: 4095, ..Header::default() };
    let request = OpeningRequest { prefix_sizes: vec![512], heights: vec![1, 2], work_points: vec![3, 4, 5] };
    let (tip_bytes, block_bytes) = ((3 + 28) * 32 + 100, (10 + 28) * 32 + 100);
    assert_eq!(request.compute_byte_limit(&tip), tip_bytes + 5 * block_bytes);
}

#[test]
fn a_duplicate_block_is_reported_before_an_uncovered_point() {
    let chain = extend_chain(create_chain(2, 3), 50, 1);
    let request = OpeningRequest { heights: vec![5], ..request_point(100) };
    let mut opening = Opening::build(&chain, &request).unwrap();
    opening.blocks[1] = opening.blocks[0].clone();
    assert_eq!(
        verify_opening(&chain, &opening, &request).unwrap_err(),
        ProofError::UnrequestedBlock { height: 5 }
    );
}

#[test]
fn building_terminates_on_a_cyclic_index() {
    let view = InterceptedChain {
        chain: extend_chain(create_chain(2, 3), 4, 1),
        intercept_record: |record: BlockRecord| BlockRecord {
            higher_level_height: record.header.height,
            ..record
        },
    };
    let opening = Opening::build(&view, &OpeningRequest::default()).unwrap();
    assert_eq!(opening.tip.interlink, [3, 2, 1].map(|height| view.read_record(height).unwrap().hash));
}
