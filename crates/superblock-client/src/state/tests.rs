use superblock_client_core::sync::RememberedAudit;
use superblock_wire::{NetworkFile, PublicKey, TextFile};

use super::{format::*, *};
use crate::{Hash, SendStatus};

/// Written by `superblock sync --state` of release 0.2.0. Never regenerate it.
const RELEASED_STATE: &[u8] = include_bytes!("../../tests/fixtures/release-0.2.0.state");
const RELEASED_NETWORK: &str = include_str!("../../tests/fixtures/release-0.2.0.toml");

/// Written by release 0.3.0 after a sync of 8 peers with a signed list. The first was listed without its
/// signing key, and the last was down. Never regenerate it.
const STATE_WITH_PEERS: &[u8] = include_bytes!("../../tests/fixtures/release-0.3.0.state");
const NETWORK_WITH_PEERS: &str = include_str!("../../tests/fixtures/release-0.3.0.toml");

fn open_state(network_text: &str, bytes: &[u8]) -> (NetworkFile, State) {
    let network = NetworkFile::parse(&TextFile::new(Path::new("network.toml"), network_text.to_owned()));
    let network = network.unwrap();
    let state = decode_state(bytes, &network.consensus).ok().unwrap().0;
    (network, state)
}

fn open_released_state() -> (Consensus, State) {
    let (network, state) = open_state(RELEASED_NETWORK, RELEASED_STATE);
    (network.consensus, state)
}

#[test]
fn version_2_keeps_its_chain_list_signing_key_and_fault() {
    let (network, mut state) = open_state(NETWORK_WITH_PEERS, STATE_WITH_PEERS);
    let saved_bytes = encode_state(&state, &Sends::default(), &network.consensus);
    assert_eq!((STATE_WITH_PEERS[4], saved_bytes[4]), (2, 4));
    assert_eq!(open_state(NETWORK_WITH_PEERS, &saved_bytes).1, state);
    assert_eq!(state.chain.unwrap().proof.tip().header.height, 1500);
    assert_eq!(state.peer_list.unwrap().version, 1_799_416_703_246);
    assert!(state.peer_memory.get_record(network.peers[0].key).signing_key.is_some());
    let fault = state.peer_memory.get_record(network.peers[7].key).sync_fault.unwrap();
    assert_eq!((fault.is_silence, fault.unix_time / 10, fault.day_count), (true, 179_941_670, 1));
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
    let mut sends = Sends::default();
    sends.begin_attempt(tip.hash, vec![3], 5, Some(9)).unwrap();
    assert_eq!(
        decode_state(&encode_state(&state, &sends, &consensus), &consensus).ok(),
        Some((state, sends))
    );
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
        state.merge_changes(&build_state(5), &build_state(theirs), None);
        assert_eq!(state, build_state(expected), "{ours} and {theirs}");
    }
    let mut state = build_state(5);
    state.merge_changes(&build_state(5), &State::default(), None);
    assert_eq!(state, build_state(5));
}

#[test]
fn full_state_evicts_only_stable_or_withdrawn_sends() {
    let (mut sends, bytes) = (Sends::default(), vec![0; 16 * 1024]);
    (0..128).for_each(|index| sends.begin_attempt(Hash([index; 32]), bytes.clone(), 0, Some(9)).unwrap());
    let error = sends.begin_attempt(Hash([200; 32]), vec![0], 0, Some(9)).unwrap_err();
    assert!(matches!(error, ClientError::TooManySends { .. }), "{error}");
    sends.begin_attempt(Hash([0; 32]), bytes.clone(), 0, Some(9)).unwrap();
    sends.withdraw_send(Hash([1; 32])).unwrap();
    sends.iter_mut().nth(1).unwrap().payment.is_stable = true;
    (200..202).for_each(|index| sends.begin_attempt(Hash([index; 32]), bytes.clone(), 0, Some(9)).unwrap());
    assert!(sends.iter().map(|send| send.payment.id.0[0]).eq([0].into_iter().chain(3..128).chain(200..202)));
}

#[test]
fn send_with_a_concurrent_attempt_is_never_discarded() {
    let (mut sends, id) = (Sends::default(), Hash::ZERO);
    (0..2).for_each(|_| sends.begin_attempt(id, vec![0], 0, Some(9)).unwrap());
    assert!(!sends.discard_send(id));
    assert_eq!(sends.finish_attempt(id, true, false), SendStatus::Unknown);
    assert_eq!(sends.iter().count(), 1);
}

#[test]
fn full_state_of_version_3_accepts_sends_before_its_first_sync() {
    let build_send = |index| {
        let (id, block) = (Hash([index; 32]), Some(crate::BlockId { height: 7, hash: Hash::ZERO }));
        let payment = crate::SentPayment { block, is_stable: index > 0, ..crate::SentPayment::new(id) };
        (payment, vec![0_u8; 16 * 1024], 1_u32, 0_u64)
    };
    let bytes = superblock_wire::encode(&Vec::from_iter((0..128).map(build_send)));
    let (_, mut sends) =
        migration::convert_version_3((State::default(), superblock_wire::decode(&bytes).unwrap()));
    sends.begin_attempt(Hash([200; 32]), vec![0], 0, Some(9)).unwrap();
    assert!(sends.iter().map(|send| send.payment.id.0[0]).eq([0].into_iter().chain(2..128).chain([200])));
    assert!(sends.has_record(Hash([1; 32])) && !sends.discard_send(Hash([200; 32])));
}

/// Commit a475eb0 converted version 2 to version 3 with no sends, and left no mark of the conversion.
#[test]
fn send_is_not_discarded_from_a_version_2_state_that_was_converted_to_version_3() {
    let state = open_state(NETWORK_WITH_PEERS, STATE_WITH_PEERS).1;
    let (_, mut sends) = migration::convert_version_3((state, Vec::new()));
    sends.begin_attempt(Hash::ZERO, vec![0], 0, Some(9)).unwrap();
    assert!(!sends.discard_send(Hash::ZERO), "W8: a transaction that 0.3.0 may have sent is not_sent");
}

#[test]
fn stored_send_with_fewer_than_k_confirmations_is_checked_again() {
    let ((consensus, state), mut sends) = (open_released_state(), Sends::default());
    sends.begin_attempt(Hash::ZERO, vec![0], 0, None).unwrap();
    for (count, is_active) in [(consensus.suffix_length() - 1, true), (consensus.suffix_length(), false)] {
        let payment = &mut sends.iter_mut().next().unwrap().payment;
        (payment.confirmation_count, payment.is_stable) = (Some(count), true);
        let (_, decoded) = decode_state(&encode_state(&state, &sends, &consensus), &consensus).ok().unwrap();
        assert_eq!(decoded.iter().all(StoredSend::is_active), is_active);
    }
}

#[test]
fn withdrawal_during_the_first_attempt_keeps_its_record() {
    let mut sends = Sends::default();
    sends.begin_attempt(Hash::ZERO, vec![0], 0, Some(9)).unwrap();
    sends.withdraw_send(Hash::ZERO).unwrap();
    assert!(!sends.discard_send(Hash::ZERO), "the bindings store a cancelled not_sent transaction again");
}

#[test]
fn copy_that_lacks_a_cancelled_send_needs_its_repeat() {
    let mut sends = Sends::default();
    sends.begin_attempt(Hash([1; 32]), vec![0], 0, Some(9)).unwrap();
    let (file, mut record) = (tempfile::NamedTempFile::new().unwrap(), send_record::SendRecord::default());
    record.record_sends(file.path(), file.as_file(), &sends);
    assert!(Sends::default().record_copy(&record));
}

#[test]
fn full_state_records_the_withdrawal_of_an_absent_id() {
    let create_id = |index: usize| crate::compute_transaction_id(&index.to_le_bytes());
    for has_stable_sends in [true, false] {
        let mut sends = Sends::default();
        for index in 0..sends::MAXIMUM_SEND_COUNT {
            sends.begin_attempt(create_id(index), vec![0], 0, None).unwrap();
        }
        sends.iter_mut().for_each(|send| send.payment.is_stable = has_stable_sends);
        for id in (5000..5003).map(create_id) {
            assert_eq!(sends.withdraw_send(id), None);
            assert!(sends.is_withdrawn(id), "W42: has_stable_sends {has_stable_sends}");
        }
        let expected_counts = if has_stable_sends { (4093, 3) } else { (4096, 1) };
        assert_eq!((sends.iter().count(), sends.list_withdrawn_ids().len()), expected_counts);
        assert!((0..3).chain(5000..5003).all(|index| sends.has_record(create_id(index))));
    }
}

#[tokio::test]
async fn cancelled_send_does_not_undo_an_evicted_withdrawal() {
    use futures_util::FutureExt;
    let create_id = |index: usize| crate::compute_transaction_id(&index.to_le_bytes());
    let ((network, state), mut sends) = (open_state(NETWORK_WITH_PEERS, STATE_WITH_PEERS), Sends::default());
    for index in 0..sends::MAXIMUM_SEND_COUNT {
        sends.begin_attempt(create_id(index), vec![0], 0, None).unwrap();
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    std::fs::write(&path, encode_state(&state, &sends, &network.consensus)).unwrap();
    let client = crate::Client::new(network, Some(&path), crate::ClientOptions::default()).unwrap();
    // The withdrawal of the absent id evicts that of the oldest send.
    for index in [0, 1, 5000] {
        client.withdraw_send(create_id(index)).await.unwrap();
    }
    for (index, is_stored) in [(0_usize, false), (5000, false), (5001, true)] {
        let (bytes, timeout) = (index.to_le_bytes(), std::time::Duration::from_secs(1));
        assert!(client.send_with_cancellation(&bytes, timeout, || true).now_or_never().is_none());
        let payments = client.list_sends().unwrap();
        assert_eq!(payments.iter().any(|payment| payment.id == create_id(index)), is_stored, "W42: {index}");
    }
}
