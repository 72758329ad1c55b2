use superblock_wire::{NetworkFile, PublicKey, TextFile};

use super::{format::*, *};
use crate::sync::RememberedAudit;

/// Written by `superblock sync --state` of release 0.2.0. Never regenerate it.
const RELEASED_STATE: &[u8] = include_bytes!("../../tests/fixtures/release-0.2.0.state");
const RELEASED_NETWORK: &str = include_str!("../../tests/fixtures/release-0.2.0.toml");

fn open_released_state() -> (Consensus, State) {
    let network = NetworkFile::parse(&TextFile::new(Path::new("network.toml"), RELEASED_NETWORK.to_owned()));
    let consensus = network.unwrap().consensus;
    let state = decode_state(RELEASED_STATE, &consensus).ok().unwrap();
    (consensus, state)
}

#[test]
fn released_state_opens_and_every_field_survives_a_save() {
    let (consensus, mut state) = open_released_state();
    let chain = state.chain.as_mut().unwrap();
    let tip = chain.proof.tip().to_reference();
    assert_eq!(tip.hash.to_string(), "036b04c3984bfb6aac1efad296b08265d5c0b277a2f79a505f62133da46b73a8");
    assert_eq!((chain.shown_work, chain.audit), (32166, None));
    assert!((8..32).contains(&chain.reference_difficulty));

    (chain.reference_difficulty, chain.audit) = (u128::MAX, Some(RememberedAudit { anchor: tip, work: 7 }));
    state.peer_memory.record_list_failure(PublicKey([1; 32]), 5);
    (state.peer_list, state.is_udp_blocked) = (Some(SignedList { version: 9, bytes: vec![1, 2] }), true);
    assert_eq!(decode_state(&encode_state(&state, &consensus), &consensus).ok(), Some(state));
}

#[test]
fn merge_takes_only_a_changed_and_heavier_chain_or_newer_list() {
    let chain = open_released_state().1.chain.unwrap();
    let build_state = |rank: u64| State {
        chain: Some(StoredChain { shown_work: rank.into(), ..chain.clone() }),
        peer_list: Some(SignedList { version: rank, bytes: Vec::new() }),
        ..State::default()
    };
    for (ours, theirs, expected) in [(5, 6, 6), (5, 4, 5), (4, 5, 4), (7, 6, 7), (6, 7, 7)] {
        let mut state = build_state(ours);
        state.merge_changes(&build_state(5), &build_state(theirs));
        assert_eq!(state, build_state(expected), "{ours} and {theirs}");
    }
    let mut state = build_state(5);
    state.merge_changes(&build_state(5), &State::default());
    assert_eq!(state, build_state(5));
}
