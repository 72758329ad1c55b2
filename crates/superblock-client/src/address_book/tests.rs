use rand::{SeedableRng, rngs::StdRng};

use super::*;

const UNIX_TIME: u64 = 1_800_000_000;

fn build_peer(key_byte: u8, host: &str) -> PeerAddress {
    PeerAddress { key: PublicKey([key_byte; 32]), host: host.parse().unwrap(), port: 7000 }
}

/// Returns peers in distinct network groups. No test connects to them.
fn build_peers(key_bytes: std::ops::Range<u8>) -> Vec<PeerAddress> {
    key_bytes.map(|key_byte| build_peer(key_byte, &format!("240.{key_byte}.0.1"))).collect()
}

fn select_with_seed(memory: &PeerMemory, shipped_peers: &[PeerAddress], seed: u64) -> Vec<PeerAddress> {
    let resolved_names = HashMap::from([("alias.example".to_owned(), vec!["192.0.2.9".parse().unwrap()])]);
    memory.select_candidates(
        shipped_peers,
        true,
        &resolved_names,
        UNIX_TIME,
        &mut StdRng::seed_from_u64(seed),
    )
}

fn learn_all(memory: &mut PeerMemory, source: &PeerAddress, peers: &[PeerAddress]) {
    for peer in peers {
        memory.learn_peers(&[], source, &[peer.to_string()], UNIX_TIME);
    }
}

#[test]
fn first_eight_are_uniform() {
    let (shipped_peers, mut counts) = (build_peers(0..20), [0; 20]);
    for seed in 0..5000 {
        for peer in &select_with_seed(&PeerMemory::default(), &shipped_peers, seed)[..8] {
            counts[usize::from(peer.key.0[0])] += 1;
        }
    }
    // The mean is 2000 and the standard deviation 35.
    assert!(counts.iter().all(|count| (1850..2150).contains(count)), "{counts:?}");
}

#[test]
fn keys_and_network_groups_are_distinct() {
    let count_candidates = |hosts: [&str; 2], second_key_byte| {
        let peers = [build_peer(1, hosts[0]), build_peer(second_key_byte, hosts[1])];
        select_with_seed(&PeerMemory::default(), &peers, 1).len()
    };
    assert_eq!(count_candidates(["192.0.2.1", "198.51.100.1"], 1), 1);
    for second_host in
        ["192.0.9.9", "[::ffff:192.0.2.2]", "[64:ff9b::c000:202]", "[2002:c000:202::1]", "alias.example"]
    {
        assert_eq!(count_candidates(["192.0.2.1", second_host], 2), 1, "{second_host}");
    }
    assert_eq!(count_candidates(["[2001:db8:1::1]", "[2001:db8:2::1]"], 2), 1);
    assert_eq!(count_candidates(["a.example", "a.example"], 2), 1);
    assert_eq!(count_candidates(["a.example", "b.example"], 2), 2);
    assert_eq!(count_candidates(["192.0.2.1", "198.51.100.1"], 2), 2);
    for host in ["127.0.0.1", "10.0.0.1", "192.168.0.1", "[::1]", "[fd00::1]"] {
        assert_eq!(count_candidates([host, host], 2), 2, "{host}");
    }
}

#[test]
fn learned_peers_fill_at_most_half_and_displace_no_shipped_peer() {
    let mut memory = PeerMemory::default();
    let source = build_peer(0, "192.0.2.1");
    learn_all(&mut memory, &source, &build_peers(100..200));
    learn_all(&mut memory, &source, &[build_peer(250, "240.0.9.9"), build_peer(1, "240.251.0.1")]);
    assert_eq!(memory.learned_peers.len(), MAXIMUM_LEARNED_PEERS);
    for (shipped_count, expected_learned_count) in [(0, 0), (2, 2), (20, 4)] {
        let shipped_peers = build_peers(0..shipped_count);
        for seed in 0..200 {
            let candidates = select_with_seed(&memory, &shipped_peers, seed);
            assert!(shipped_peers.iter().all(|peer| candidates.contains(peer)));
            assert_eq!(candidates.len() - shipped_peers.len(), expected_learned_count);
        }
    }
}

#[test]
fn wrong_replies_move_peers_last_and_expire() {
    let (shipped_peers, mut memory) = (build_peers(0..20), PeerMemory::default());
    for peer in &shipped_peers[..12] {
        memory.record_wrong_reply(peer.key, UNIX_TIME - DAY_SECONDS);
    }
    let avoids_them = |memory: &PeerMemory| {
        select_with_seed(memory, &shipped_peers, 1)[..8].iter().all(|peer| peer.key.0[0] >= 12)
    };
    assert!(avoids_them(&memory));
    memory.wrong_replies.iter_mut().for_each(|(_, time)| *time = UNIX_TIME + WRONG_REPLY_EXPIRY_SECONDS);
    assert!(!avoids_them(&memory));
    for peer in &shipped_peers {
        memory.record_wrong_reply(peer.key, UNIX_TIME);
    }
    assert_eq!(select_with_seed(&memory, &shipped_peers, 1).len(), 20);
}

#[test]
fn one_reply_adds_few_peers_and_no_name_or_local_address() {
    let mut memory = PeerMemory::default();
    let hosts =
        ["a.example", "127.0.0.1", "10.0.0.1", "[::ffff:10.0.0.1]", "[fe80::1]", "0.0.0.0", "224.0.0.1"];
    let peers = hosts.iter().map(|host| build_peer(9, host)).chain(build_peers(100..116));
    let addresses: Vec<String> =
        ["malformed".to_owned()].into_iter().chain(peers.map(|peer| peer.to_string())).collect();
    assert!(memory.is_discovery_due(UNIX_TIME));
    memory.learn_peers(&build_peers(100..101), &build_peer(0, "192.0.2.1"), &addresses, UNIX_TIME);
    assert_eq!(memory.learned_peers, build_peers(101..105));
    assert!(!memory.is_discovery_due(UNIX_TIME + DAY_SECONDS - 1));
    assert!(is_learnable(&build_peer(9, "10.0.0.1"), &build_peer(0, "10.0.0.2")));
    assert!(!is_learnable(&build_peer(9, "127.0.0.1"), &build_peer(0, "10.0.0.2")));
}
