use rand::{SeedableRng, rngs::StdRng};
use superblock_wire::{PeerAddress, PublicKey, SigningKey};

use super::*;
use crate::sync::{Candidate, PeerFault};

const UNIX_TIME: u64 = 1_800_000_000;
const DAY_SECONDS: u64 = 24 * 60 * 60;

fn build_key(key_byte: u8) -> PublicKey {
    PublicKey([key_byte; 32])
}

/// No test connects to these peers.
fn build_peer(key_byte: u8, host: &str) -> PeerAddress {
    PeerAddress { key: build_key(key_byte), signing_key: None, host: host.parse().unwrap(), port: 7000 }
}

/// Returns the first byte of each drawn address's key.
fn draw_key_bytes(list: &[PeerAddress], seed: u64) -> Vec<u8> {
    draw_peers(list, &mut StdRng::seed_from_u64(seed)).iter().map(|peer| peer.key.0[0]).collect()
}

/// Returns a list of 20 in which each key byte is the index.
fn annotate_list(memory: &PeerMemory, unix_time: u64) -> Vec<Candidate> {
    let build_candidate =
        |byte| Candidate { key: build_key(byte), signing_key: None, replica_count: 1, is_remembered: false };
    let mut candidates: Vec<_> = (0..20).rev().map(build_candidate).collect();
    memory.annotate_candidates(&mut candidates, unix_time);
    candidates.reverse();
    candidates
}

fn list_remembered(memory: &PeerMemory, unix_time: u64) -> Vec<u8> {
    let remembered = annotate_list(memory, unix_time).into_iter().filter(|candidate| candidate.is_remembered);
    remembered.map(|candidate| candidate.key.0[0]).collect()
}

#[test]
fn first_eight_keys_are_uniform_whatever_their_replica_counts_and_prefixes() {
    let build_host = |byte| if byte < 14 { format!("240.0.0.{byte}") } else { format!("240.{byte}.0.1") };
    let mut list: Vec<_> = (0..20).map(|byte| build_peer(byte, &build_host(byte))).collect();
    list.extend((100..110).map(|byte| build_peer(0, &build_host(byte))));
    let mut counts = [0; 20];
    for seed in 0..5000 {
        let mut key_bytes = draw_key_bytes(&list, seed);
        assert_eq!(key_bytes.len(), 30);
        key_bytes.dedup();
        key_bytes[..8].iter().for_each(|key_byte| counts[usize::from(*key_byte)] += 1);
    }
    // The mean is 2000 and the standard deviation 35.
    assert!(counts.iter().all(|count| (1850..2150).contains(count)), "{counts:?}");
}

#[test]
fn each_replica_is_drawn_first_in_half_of_the_draws() {
    let list = [build_peer(1, "a.example"), build_peer(1, "b.example")];
    let is_first = |seed: &u64| draw_peers(&list, &mut StdRng::seed_from_u64(*seed))[0] == list[0];
    assert!((450..550).contains(&(0..1000).filter(is_first).count()));
}

#[test]
fn repeated_address_is_one_replica() {
    let list = [build_peer(1, "a.example"), build_peer(1, "a.example"), build_peer(1, "b.example")];
    assert_eq!(draw_key_bytes(&list, 0), [1, 1]);
}

#[test]
fn at_most_two_fifths_are_remembered_with_the_oldest_faults_first_and_silence_last() {
    for (silent_count, wrong_count, expected) in [
        (10, 0, (2..10).collect()),
        (0, 10, (12..20).collect()),
        (10, 7, vec![9, 10, 11, 12, 13, 14, 15, 16]),
    ] {
        let mut memory = PeerMemory::default();
        for key_byte in (0..silent_count).chain(10..10 + wrong_count) {
            let fault = if key_byte < 10 { PeerFault::Silence } else { PeerFault::WrongReply };
            memory.record_sync_fault(build_key(key_byte), fault, UNIX_TIME - u64::from(key_byte));
        }
        assert_eq!(list_remembered(&memory, UNIX_TIME), expected);
    }
}

#[test]
fn fault_lasts_a_day_doubles_to_a_week_and_starts_again_after_a_week_without_one() {
    let (mut memory, mut time) = (PeerMemory::default(), UNIX_TIME);
    for (faultless_day_count, day_count) in [(0, 1), (0, 2), (6, 4), (0, 7), (0, 7), (7, 1)] {
        time += faultless_day_count * DAY_SECONDS;
        memory.record_sync_fault(build_key(0), PeerFault::Silence, time);
        time += day_count * DAY_SECONDS;
        memory.record_sync_fault(build_key(0), PeerFault::Silence, time - 1);
        assert_eq!((list_remembered(&memory, time - 1), list_remembered(&memory, time)), (vec![0], vec![]));
    }
}

#[test]
fn fault_that_was_recorded_with_a_clock_in_the_future_has_expired() {
    let mut memory = PeerMemory::default();
    memory.record_sync_fault(build_key(0), PeerFault::WrongReply, UNIX_TIME + DAY_SECONDS);
    assert!(list_remembered(&memory, UNIX_TIME).is_empty());
}

#[test]
fn payment_fault_lets_no_sync_skip_a_peer() {
    let mut memory = PeerMemory::default();
    memory.record_payment_fault(build_key(1), UNIX_TIME);
    memory.record_sync_fault(build_key(2), PeerFault::Silence, UNIX_TIME);
    assert_eq!(list_remembered(&memory, UNIX_TIME), [2]);
    let candidates = annotate_list(&memory, UNIX_TIME);
    assert_eq!(memory.list_unreliable_peers(&candidates, UNIX_TIME, |_| false), [1, 2].into());
    assert_eq!(memory.list_unreliable_peers(&candidates, UNIX_TIME, |_| true), [1].into());
}

#[test]
fn signing_key_is_kept_until_its_peer_leaves_the_list() {
    let (mut memory, signing_key) = (PeerMemory::default(), Some(SigningKey([9; 32])));
    memory.get_record(build_key(0)).signing_key = signing_key;
    assert_eq!(annotate_list(&memory, UNIX_TIME)[0].signing_key, signing_key);
    memory.prune_records(|key| key.0[0] != 0);
    assert_eq!(memory, PeerMemory::default());
}
