use std::path::Path;

use superblock_chain::{Consensus, Hash};
use superblock_wire::{NetworkFile, PublicKey, TextFile};

use super::{format::*, *};
use crate::sync::RememberedAudit;

/// Written by `superblock sync --state` of release 0.2.0. Never regenerate it.
const RELEASED_STATE: &[u8] = include_bytes!("../../../superblock-client/tests/fixtures/release-0.2.0.state");
const RELEASED_NETWORK: &str = include_str!("../../../superblock-client/tests/fixtures/release-0.2.0.toml");

/// Written by release 0.3.0 after a sync of 8 peers with a signed list. The first was listed without its
/// signing key, and the last was down. Never regenerate it.
const STATE_WITH_PEERS: &[u8] =
    include_bytes!("../../../superblock-client/tests/fixtures/release-0.3.0.state");
const NETWORK_WITH_PEERS: &str = include_str!("../../../superblock-client/tests/fixtures/release-0.3.0.toml");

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
    let saved_bytes = encode_state(&state, &SendLedger::default(), &network.consensus);
    assert_eq!((STATE_WITH_PEERS[4], saved_bytes[4]), (2, 5));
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
    state.prefers_websocket = true;
    let mut sends = Sends::default();
    sends.begin_attempt(tip.hash, &[3], 5).unwrap();
    sends.withdraw_send(Hash::ZERO);
    let tip_notice = Some(TipNotice {
        previous_tip: Some(tip),
        reorg: Some(Reorg { orphaned_tip: tip, common_block: tip }),
    });
    let ledger =
        SendLedger { chain: state.chain.clone(), sends, tip_notice, state_recovery: Some("lost".into()) };
    let mut resumed = ledger.clone();
    resumed.sends.resume_send(Hash::ZERO, &[4]).unwrap();
    // Release 0.5.0 reads no later version than 5.
    for ledger in [ledger, resumed] {
        let bytes = encode_state(&state, &ledger, &consensus);
        assert_eq!((bytes[4], decode_state(&bytes, &consensus).ok()), (5, Some((state.clone(), ledger))));
    }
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
fn full_state_evicts_only_stable_sends() {
    let (mut sends, bytes) = (Sends::default(), vec![0; 16 * 1024]);
    (0..128).for_each(|index| sends.begin_attempt(Hash([index; 32]), &bytes, 0).unwrap());
    assert_eq!(sends.begin_attempt(Hash([200; 32]), &[0], 0), Err(CapacityError));
    sends.begin_attempt(Hash([0; 32]), &bytes, 0).unwrap();
    sends.withdraw_send(Hash([1; 32])).unwrap();
    sends.iter_mut().nth(1).unwrap().payment.is_stable = true;
    let mut unreported = sends.clone();
    unreported.iter_mut().for_each(|send| send.is_unreported = true);
    let results = [200, 201].map(|index| unreported.begin_attempt(Hash([index; 32]), &bytes, 0));
    assert_eq!(results, [Ok(()), Err(CapacityError)], "W66");
    (200..202).for_each(|index| sends.begin_attempt(Hash([index; 32]), &bytes, 0).unwrap());
    assert!(sends.iter().map(|send| send.payment.id.0[0]).eq([0].into_iter().chain(3..128).chain(200..202)));
}

#[test]
fn full_state_of_version_3_accepts_sends_before_its_first_sync() {
    let build_send = |index| {
        let (id, block) = (Hash([index; 32]), Some(BlockId { height: 7, hash: Hash::ZERO }));
        let payment = SentPayment { block, is_stable: index > 0, ..SentPayment::new(id) };
        (payment, vec![0_u8; 16 * 1024], 1_u32, 0_u64)
    };
    let bytes = superblock_wire::encode(&Vec::from_iter((0..128).map(build_send)));
    let mut sends =
        migration::convert_version_3(&State::default(), superblock_wire::decode(&bytes).unwrap()).sends;
    sends.begin_attempt(Hash([200; 32]), &[0], 0).unwrap();
    assert!(sends.iter().map(|send| send.payment.id.0[0]).eq([0].into_iter().chain(2..128).chain([200])));
}

#[test]
fn stored_send_with_fewer_than_k_confirmations_is_checked_again() {
    let ((consensus, state), mut ledger) = (open_released_state(), SendLedger::default());
    ledger.sends.begin_attempt(Hash::ZERO, &[0], 0).unwrap();
    for (count, is_active) in [(consensus.suffix_length() - 1, true), (consensus.suffix_length(), false)] {
        let payment = &mut ledger.sends.iter_mut().next().unwrap().payment;
        (payment.confirmation_count, payment.is_stable) = (Some(count), true);
        let (_, decoded) = decode_state(&encode_state(&state, &ledger, &consensus), &consensus).ok().unwrap();
        assert_eq!(decoded.sends.iter().all(|send| !send.payment.is_stable), is_active);
    }
}

fn create_id(index: usize) -> Hash {
    superblock_chain::Transaction(index.to_le_bytes().to_vec()).compute_id()
}

fn fill_sends(is_stable: bool) -> Sends {
    let mut sends = Sends::default();
    (0..MAXIMUM_SEND_COUNT).for_each(|index| sends.begin_attempt(create_id(index), &[0], 0).unwrap());
    sends.iter_mut().for_each(|send| send.payment.is_stable = is_stable);
    sends
}

#[test]
fn sends_evict_no_withdrawal_and_withdrawals_evict_no_send() {
    for is_stable in [true, false] {
        let mut sends = fill_sends(is_stable);
        let absent_ids = Vec::from_iter((0..=MAXIMUM_SEND_COUNT).map(|index| create_id(10_000 + index)));
        assert!(absent_ids.iter().all(|id| sends.withdraw_send(*id).is_none()));
        assert_eq!(sends.begin_attempt(create_id(5000), &[0], 0).is_ok(), is_stable);
        absent_ids[1..].iter().for_each(|id| sends.begin_attempt(*id, &[0], 0).unwrap());
        assert_eq!(
            (sends.iter().count(), &sends.withdrawn_ids[..]),
            (MAXIMUM_SEND_COUNT, &absent_ids[1..]),
            "W42"
        );
        assert!(sends.find_send(absent_ids[1]).is_none());
    }
}

#[test]
fn evictions_and_resumptions_are_no_loss_but_their_rollback_is() {
    let mut earlier = fill_sends(true);
    earlier.withdraw_send(create_id(5000));
    let mut later = earlier.clone();
    later.resume_send(create_id(5000), &[0]).unwrap();
    later.withdraw_send(create_id(7));
    (6000..6003).for_each(|index| later.begin_attempt(create_id(index), &[0], 0).unwrap());
    assert!(!later.clone().restore_lost_records(&earlier));
    // Release 0.5.0 only counts its removals.
    let removal_count = later.removals.len() as u64;
    assert!(!Sends { removals: Vec::new(), removal_count, ..later.clone() }.restore_lost_records(&earlier));
    let mut resumed = Sends { removal_count: later.removal_count + 1, ..later.clone() };
    resumed.withdrawn_ids.clear();
    assert!(!resumed.restore_lost_records(&later));
    assert!(earlier.restore_lost_records(&later));
    assert!(
        earlier.is_withdrawn(create_id(7)) && earlier.find_send(create_id(6002)).unwrap().is_resend_disabled
    );
}

#[test]
fn repair_by_release_0_5_evicts_no_withdrawal() {
    let mut sends = Sends::default();
    sends.withdraw_send(create_id(0));
    for _ in 0..2 * MAXIMUM_SEND_COUNT {
        sends.withdraw_send(create_id(1));
        sends.resume_send(create_id(1), &[0]).unwrap();
    }
    // That release reads the removals as withdrawals, and repeats those that a restored state lacks.
    let mut restored = Sends { withdrawn_ids: vec![create_id(0)], ..Sends::default() };
    sends.removals.iter().for_each(|removal| _ = restored.withdraw_send(removal.0));
    assert!(restored.is_withdrawn(create_id(0)), "W65");
}

#[test]
fn deferred_erasure_keeps_an_equal_state_recovery_of_release_0_5() {
    let (consensus, state) = open_released_state();
    let ledger =
        SendLedger { state_recovery: Some("state file was deleted".to_owned()), ..SendLedger::default() };
    let old_bytes = encode_state(&state, &ledger, &consensus);
    let mut tracker = StateTracker::new(consensus, "state file".to_owned(), 7);
    for _ in 0..2 {
        tracker.handle_load(Some(&old_bytes), None).unwrap();
        if tracker.has_unsaved_changes() {
            tracker.finish_write(tracker.prepare_write(|_, _| ()).0);
        }
        assert!(tracker.stage_update(|ledger| ledger.state_recovery.take()).is_some(), "W66");
    }
}

#[test]
fn list_of_release_0_4_keeps_the_entries_of_the_network_file() {
    let text = include_str!("../../../superblock-cli/tests/fixtures/release-0.4.0/network.toml");
    let bytes = include_bytes!("../../../superblock-cli/tests/fixtures/release-0.4.0/peers.toml");
    let mut network = NetworkFile::parse(&TextFile::new(Path::new("network.toml"), text.into())).unwrap();
    let key = superblock_wire::KeyPair::from_private_key([7; 32]).public_key();
    network.roles.entries = vec![format!("{key}@wss://entry.example").parse().unwrap()];
    let (rules, mut state) = (ListRules { network: &network, given_peers: &[] }, State::default());
    assert_eq!(rules.import_list(&mut state, bytes), Some(Ok(true)));
    let list = rules.select_list(&state);
    assert!(list.version > 0);
    assert_eq!(list.roles, network.roles);
}
