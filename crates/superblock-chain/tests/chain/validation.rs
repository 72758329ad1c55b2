use std::collections::HashSet;

use superblock_chain::{
    BlockTemplate, ChainState, ChainView, CompactHeader, Consensus, Hash, Header, Parameters, ValidationError,
};

use crate::{create_chain, extend_chain};

#[test]
fn validation_reproduces_the_mined_records() {
    let chain = extend_chain(create_chain(), 500, 1);
    let mut state = ChainState::new(chain.consensus().clone());
    for height in 1..=500 {
        let record = chain.read_record(height).unwrap();
        let block = state.connect_header(&record.to_compact_header(), Some(record.hash)).unwrap();
        assert_eq!(block.record, record);
    }
}

/// Solves or fails the puzzle of a changed next block, and returns the error of connecting it.
fn connect_changed_block(is_solved: bool, change: impl FnOnce(&mut BlockTemplate)) -> ValidationError {
    let mut state = extend_chain(create_chain(), 20, 1).state().clone();
    let tip = *state.tip();
    let mut template = state.build_template(tip.header.timestamp + 60, Hash::ZERO);
    let difficulty = state.consensus().compute_block_work(&template.header);
    change(&mut template);
    let hash = template.find_nonce(0..u64::MAX, |hash| hash.meets_difficulty(difficulty) == is_solved);
    let Header { timestamp, nonce, .. } = template.header;
    let compact = CompactHeader { timestamp, nonce, payload_root: template.payload_root };
    let error = state.connect_header(&compact, hash).unwrap_err();
    assert_eq!(*state.tip(), tip);
    error
}

#[test]
fn an_unsolved_puzzle_is_rejected() {
    assert!(matches!(connect_changed_block(false, |_| ()), ValidationError::Puzzle { height: 21, .. }));
}

#[test]
fn a_wrong_commitment_is_rejected() {
    let changes: [fn(&mut BlockTemplate); 5] = [
        |template| template.header.height += 1,
        |template| template.header.parent_timestamp += 1,
        |template| template.header.work += 1,
        |template| template.interlink_root.0[0] ^= 1,
        |template| template.payload_root.0[0] ^= 1,
    ];
    for change in changes {
        assert!(matches!(connect_changed_block(true, change), ValidationError::WrongCommitment { .. }));
    }
}

#[test]
fn timestamps_advance_by_1_second_to_10_intervals() {
    for step in [-1, 0, 601] {
        let error = connect_changed_block(true, |BlockTemplate { header, .. }| {
            header.timestamp = header.parent_timestamp.saturating_add_signed(step);
        });
        assert!(matches!(error, ValidationError::TimestampStep { maximum_step: 600, .. }), "{error}");
    }
    let mut chain = create_chain();
    for (timestamp, expected_step) in [(0, 1), (u64::MAX, 600)] {
        let record = chain.mine_block(timestamp, Vec::new());
        assert_eq!(record.header.timestamp - record.header.parent_timestamp, expected_step);
        assert_eq!(chain.consensus().check_header(&record.header, &record.hash), Ok(()));
    }
}

#[test]
fn heights_and_timestamps_are_bounded() {
    let chain = create_chain();
    let check_coordinates = |height, timestamp| {
        let header = Header { height, timestamp, parent_timestamp: timestamp - 1, ..Header::default() };
        chain.consensus().check_header(&header, &Hash::ZERO)
    };
    let limit = 1 << 40;
    assert_eq!(check_coordinates(limit, limit), Ok(()));
    assert!(matches!(check_coordinates(limit + 1, limit), Err(ValidationError::OutOfRange { .. })));
    assert!(matches!(check_coordinates(limit, limit + 1), Err(ValidationError::OutOfRange { .. })));
    assert!(matches!(check_coordinates(0, 1), Err(ValidationError::WrongGenesis { .. })));
    let genesis = chain.consensus().genesis();
    assert_eq!(chain.consensus().check_header(&genesis.header, &genesis.hash), Ok(()));
}

type ParameterChange = fn(&mut Parameters);

fn change_parameters(change: ParameterChange) -> Parameters {
    let mut parameters = Parameters::default();
    change(&mut parameters);
    parameters
}

#[test]
fn genesis_commits_to_every_parameter() {
    let changes: [ParameterChange; 9] = [
        |_| (),
        |parameters| parameters.name.push('2'),
        |parameters| parameters.genesis_timestamp += 1,
        |parameters| parameters.block_interval += 1,
        |parameters| parameters.half_life += 1,
        |parameters| parameters.initial_difficulty += 1,
        |parameters| parameters.minimum_difficulty += 1,
        |parameters| parameters.m += 1,
        |parameters| parameters.k += 1,
    ];
    let hashes = changes.map(|change| Consensus::new(change_parameters(change)).unwrap().genesis().hash);
    assert_eq!(HashSet::from(hashes).len(), changes.len());
}

#[test]
fn a_parameter_out_of_range_is_named() {
    let changes: [(&str, ParameterChange); 8] = [
        ("genesis_timestamp", |parameters| parameters.genesis_timestamp = u64::MAX),
        ("block_interval", |parameters| parameters.block_interval = 0),
        ("half_life", |parameters| parameters.half_life = 0),
        ("minimum_difficulty", |parameters| parameters.minimum_difficulty = 0),
        ("initial_difficulty", |parameters| parameters.initial_difficulty = 1),
        ("initial_difficulty", |parameters| parameters.initial_difficulty = (1 << 87) + 1),
        ("m", |parameters| parameters.m = 65),
        ("k", |parameters| parameters.k = 0),
    ];
    for (name, change) in changes {
        assert_eq!(Consensus::new(change_parameters(change)).unwrap_err().name, name);
    }
}

#[test]
fn the_suffix_follows_from_m_and_k() {
    for (m, k, expected_count) in [(15, 32, 18), (3, 3, 1), (4, 3, 0), (64, 3, 0)] {
        let consensus = Consensus::new(Parameters { m, k, ..Parameters::default() }).unwrap();
        assert_eq!(consensus.parameters().count_uncompressed_headers(), expected_count);
        let tip_heights = [0, k, k + 1, k + 100].map(u64::from);
        assert_eq!(tip_heights.map(|height| consensus.get_stable_height(height)), [0, 0, 1, 100]);
    }
}

#[test]
fn every_nonce_below_the_mined_one_fails_the_puzzle() {
    let chain = extend_chain(create_chain(), 20, 1);
    for height in 1..=20 {
        let mut state = ChainState::load(&chain, height - 1).unwrap();
        let mined = chain.read_record(height).unwrap().to_compact_header();
        for nonce in 0..mined.nonce {
            let result = state.connect_header(&CompactHeader { nonce, ..mined }, None);
            assert!(matches!(result, Err(ValidationError::Puzzle { .. })), "nonce {nonce}: {result:?}");
        }
        assert_eq!(state.connect_header(&mined, None).unwrap().record.header.height, height);
    }
}

#[test]
fn reconnecting_a_header_gives_the_same_block_as_validating_it() {
    let chain = extend_chain(create_chain(), 50, 1);
    let [mut validated, mut reconnected] = [(); 2].map(|()| ChainState::new(chain.consensus().clone()));
    for height in 1..=50 {
        let record = chain.read_record(height).unwrap();
        let expected = validated.connect_header(&record.to_compact_header(), None).unwrap();
        assert_eq!(reconnected.reconnect_header(&record.to_compact_header(), record.hash), expected);
    }
}
