use rand::{SeedableRng, rngs::StdRng};
use superblock_wire::{PeerAddress, PublicKey, SigningKey};

use super::*;
use crate::sync::{Candidate, PeerOutcome, PeerReport};

const UNIX_TIME: u64 = 1_800_000_000;
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// No test connects to these peers.
fn build_peer(key_byte: u8, host: &str) -> PeerAddress {
    PeerAddress { key: PublicKey([key_byte; 32]), signing_key: None, host: host.parse().unwrap(), port: 7000 }
}

fn build_peers(key_bytes: std::ops::Range<u8>) -> Vec<PeerAddress> {
    key_bytes.map(|key_byte| build_peer(key_byte, &format!("240.{key_byte}.0.1"))).collect()
}

/// Returns the first byte of each drawn address's key.
fn draw_key_bytes(list: &[PeerAddress], memory: &PeerMemory, seed: u64) -> Vec<u8> {
    let is_avoided = |key: &PublicKey| memory.has_wrong_reply(key, UNIX_TIME);
    draw_peers(list, is_avoided, &mut StdRng::seed_from_u64(seed)).iter().map(|peer| peer.key.0[0]).collect()
}

fn build_candidate(key_byte: u8) -> Candidate {
    Candidate { key: PublicKey([key_byte; 32]), signing_key: None, replica_count: 1, is_remembered: false }
}

fn build_report(outcome: PeerOutcome, is_overruled: bool) -> PeerReport {
    PeerReport {
        fault: None,
        peer: 0,
        replica: 0,
        tip: None,
        outcome,
        cause: None,
        fork: None,
        sample_count: 0,
        header_count: 0,
        signing_key: None,
        list_version: 0,
        is_overruled,
    }
}

fn annotate_list(memory: &PeerMemory, unix_time: u64) -> Vec<Candidate> {
    let mut candidates: Vec<_> = (0..20).rev().map(build_candidate).collect();
    memory.annotate_candidates(&mut candidates, unix_time);
    candidates.reverse();
    candidates
}

/// Returns the remembered keys of a list of 20.
fn list_remembered(memory: &PeerMemory, unix_time: u64) -> Vec<u8> {
    let remembered = annotate_list(memory, unix_time).into_iter().filter(|candidate| candidate.is_remembered);
    remembered.map(|candidate| candidate.key.0[0]).collect()
}

#[test]
fn first_eight_keys_are_uniform_whatever_their_replica_counts() {
    let (mut list, mut counts) = (build_peers(0..20), [0; 20]);
    list.extend((100..110).map(|byte| build_peer(0, &format!("240.{byte}.0.1"))));
    for seed in 0..5000 {
        let mut key_bytes = draw_key_bytes(&list, &PeerMemory::default(), seed);
        assert_eq!(key_bytes.len(), 30);
        key_bytes.dedup();
        key_bytes[..8].iter().for_each(|key_byte| counts[usize::from(*key_byte)] += 1);
    }
    // The mean is 2000 and the standard deviation 35.
    assert!(counts.iter().all(|count| (1850..2150).contains(count)), "{counts:?}");
}

#[test]
fn network_groups_order_the_draw_and_remove_no_peer() {
    let same_groups = [
        ["192.0.2.1", "192.0.9.9"],
        ["192.0.2.1", "[::ffff:192.0.2.2]"],
        ["192.0.2.1", "[64:ff9b::c000:202]"],
        ["192.0.2.1", "[2002:c000:202::1]"],
        ["[2001:db8:1::1]", "[2001:db8:2::1]"],
        ["a.example", "a.example"],
    ];
    let is_one_always_last = |hosts: [&str; 2]| {
        let list = [build_peer(1, hosts[0]), build_peer(2, hosts[1]), build_peer(3, "198.51.100.1")];
        (0..32).all(|seed| draw_key_bytes(&list, &PeerMemory::default(), seed)[2] != 3)
    };
    for hosts in same_groups {
        assert!(is_one_always_last(hosts), "{hosts:?}");
    }
    for hosts in
        [["a.example", "b.example"], ["127.0.0.1"; 2], ["10.0.0.1"; 2], ["[::1]"; 2], ["[fd00::1]"; 2]]
    {
        assert!(!is_one_always_last(hosts), "{hosts:?}");
    }
}

#[test]
fn repeated_address_is_one_replica() {
    let list = [build_peer(1, "a.example"), build_peer(1, "a.example"), build_peer(1, "b.example")];
    assert_eq!(draw_key_bytes(&list, &PeerMemory::default(), 0), [1, 1]);
}

#[test]
fn wrong_replies_move_peers_last_and_expire() {
    let list = build_peers(0..20);
    for (time, is_avoided) in [
        (UNIX_TIME - DAY_SECONDS, true),
        (UNIX_TIME - 7 * DAY_SECONDS, false),
        (UNIX_TIME + 7 * DAY_SECONDS, false),
    ] {
        let mut memory = PeerMemory::default();
        list[..12].iter().for_each(|peer| memory.record_wrong_reply(peer.key, time));
        let key_bytes = draw_key_bytes(&list, &memory, 1);
        assert_eq!((key_bytes.len(), key_bytes[..8].iter().all(|byte| *byte >= 12)), (20, is_avoided));
    }
}

#[test]
fn at_most_a_quarter_is_remembered_for_silence_and_two_fifths_in_all() {
    for (silent_count, overruled_count, expected) in [
        (10, 0, vec![0, 1, 2, 3, 4]),
        (0, 10, (10..18).collect()),
        (10, 7, vec![0, 10, 11, 12, 13, 14, 15, 16]),
    ] {
        let mut memory = PeerMemory::default();
        for key_byte in (0..silent_count).chain(10..10 + overruled_count) {
            let (report, time) =
                (build_report(PeerOutcome::Silent, key_byte >= 10), UNIX_TIME + u64::from(key_byte));
            memory.record_report(&build_candidate(key_byte), &report, true, time);
        }
        assert_eq!(list_remembered(&memory, UNIX_TIME), expected);
    }
}

#[test]
fn fault_needs_a_verified_sync_and_lasts_until_an_answer_or_a_doubling_backoff() {
    let (mut memory, candidate, mut time) = (PeerMemory::default(), build_candidate(0), UNIX_TIME);
    let silent = build_report(PeerOutcome::Silent, false);
    memory.record_report(&candidate, &silent, false, time);
    assert!(list_remembered(&memory, time).is_empty());
    for day_count in [7, 14, 28, 28] {
        memory.record_report(&candidate, &silent, true, time);
        time += day_count * DAY_SECONDS;
        // Nobody waited for it, so this silence does not extend the backoff.
        memory.record_report(&candidate, &silent, true, time - 1);
        assert_eq!((list_remembered(&memory, time - 1), list_remembered(&memory, time)), (vec![0], vec![]));
    }
    memory.record_report(&candidate, &silent, true, time);
    memory.record_report(&candidate, &build_report(PeerOutcome::Behind, false), true, time);
    memory.prune_records(|_| true);
    assert_eq!(memory, PeerMemory::default());
}

#[test]
fn signing_key_is_kept_until_its_peer_leaves_the_list() {
    let (mut memory, signing_key) = (PeerMemory::default(), Some(SigningKey([9; 32])));
    let report = PeerReport { signing_key, ..build_report(PeerOutcome::Undecided, false) };
    memory.record_report(&build_candidate(0), &report, false, UNIX_TIME);
    assert_eq!(annotate_list(&memory, UNIX_TIME)[0].signing_key, signing_key);
    memory.prune_records(|key| key.0[0] != 0);
    assert_eq!(memory, PeerMemory::default());
}
