//! Which attestations count, and what their marks do to the draw.

use std::{iter, ops::Range};

use superblock_chain::Hash;
use superblock_verifier::{Candidate, PeerIndex};
use superblock_wire::{
    Attestation, Marks, RelayedAttestations,
    datagram::Nonce,
    relay::{KeyPrefix, RelayBatch, shorten_key},
};

use crate::{chains::*, harness::*};

/// The index in [`KEY_PAIRS`] of the first monitor.
const MONITOR_KEY_INDEX: usize = 90;

pub fn name_keys(indexes: Range<usize>) -> Vec<KeyPrefix> {
    KEY_PAIRS[indexes].iter().map(|key_pair| shorten_key(&key_pair.public_key())).collect()
}

fn list_monitors(monitor_count: usize) -> Vec<Candidate> {
    let key_pairs = KEY_PAIRS[MONITOR_KEY_INDEX..].iter().take(monitor_count);
    Vec::from_iter(key_pairs.map(|key_pair| Candidate {
        key: key_pair.public_key(),
        signing_key: Some(key_pair.signing_key()),
        replica_count: 1,
        is_remembered: false,
    }))
}

/// Returns a sync that has drawn nobody.
pub fn create_driver(peers: Vec<Peer>, monitor_count: usize) -> Driver {
    let mut driver = Driver::without_draw(build_policy(), None, peers);
    driver.verifier = driver.verifier.with_monitors(&list_monitors(monitor_count));
    driver
}

fn create_honest_driver(peer_count: usize, monitor_count: usize) -> Driver {
    create_driver(vec![Peer::new(&build_honest(100)); peer_count], monitor_count)
}

/// Returns an attestation of the claim of `node`, without marks.
pub fn build_attestation(node: &Peer) -> Attestation {
    Attestation { claim: node.claim, details: node.details, marks: Marks::default(), challenge: [0; 8] }
}

fn build_marks(faulty: Range<usize>, down: Range<usize>) -> Attestation {
    let marks = Marks { faulty: name_keys(faulty), down: name_keys(down) };
    Attestation { marks, ..build_attestation(&Peer::new(&build_honest(100))) }
}

fn build_unready() -> Attestation {
    let mut attestation = build_marks(0..1, 1..2);
    attestation.claim.is_ready = false;
    attestation
}

/// Returns the reply for `nonce` that has `attestation` at `position`, signed by the monitor at `signer`.
fn build_reply(
    genesis: Hash,
    nonce: Nonce,
    position: usize,
    signer: usize,
    attestation: Attestation,
) -> RelayedAttestations {
    let batch = RelayBatch::new(&[[1; 16], nonce]);
    let signed = attestation.sign(&genesis, &KEY_PAIRS[MONITOR_KEY_INDEX + signer], &batch.root());
    batch.build_attestation_reply(1, [(position, &signed)])
}

/// Makes each of the monitors at `indexes` answer a new request with `attestation`.
pub fn add_attestations(driver: &mut Driver, indexes: Range<usize>, attestation: &Attestation) {
    for index in indexes {
        let (nonce, genesis) =
            (driver.verifier.create_attestation_request().nonce, read_block(&build_honest(100), 0).hash);
        let attestation =
            Attestation { challenge: [attestation.challenge[0] + index as u8; 8], ..attestation.clone() };
        driver.verifier.add_attestations(nonce, &build_reply(genesis, nonce, index, index, attestation));
    }
}

fn list_excluded_peers(driver: &Driver) -> Vec<usize> {
    let peers = driver.evidence().peers();
    (0..peers.len()).filter(|index| peers[*index].is_excluded).collect()
}

#[test]
fn a_request_names_every_monitor_and_has_a_new_nonce() {
    let mut driver = create_honest_driver(8, 3);
    let [first, second] = [(); 2].map(|()| driver.verifier.create_attestation_request());
    assert_eq!(first.peers, name_keys(MONITOR_KEY_INDEX..MONITOR_KEY_INDEX + 3));
    assert_ne!(first.nonce, second.nonce);
    assert_eq!([0, 1].map(|count| create_honest_driver(8, count).evidence().has_monitors()), [false, true]);
}

#[test]
fn a_sync_is_attested_by_ready_attestations_of_more_than_half_of_the_monitors() {
    for (monitor_count, majority_count) in [(1, 1), (2, 2), (3, 2), (4, 3), (5, 3), (7, 4)] {
        let mut driver = create_honest_driver(8, monitor_count);
        add_attestations(&mut driver, 0..monitor_count, &build_unready());
        (0..2).for_each(|_| add_attestations(&mut driver, 1..majority_count, &build_marks(0..0, 0..0)));
        assert!(!driver.evidence().is_attested(), "monitor_count is {monitor_count}");
        add_attestations(&mut driver, 0..1, &build_marks(0..0, 0..0));
        assert!(driver.evidence().is_attested(), "monitor_count is {monitor_count}");
    }
    assert!(!create_honest_driver(8, 0).evidence().is_attested());
}

#[test]
fn an_attestation_for_another_nonce_network_or_monitor_has_no_effect() {
    let genesis = read_block(&build_honest(100), 0).hash;
    let is_accepted = |build_answer: &dyn Fn(Nonce, Nonce) -> (Nonce, RelayedAttestations)| {
        let mut driver = create_honest_driver(8, 1);
        let [nonce, other_nonce] = [(); 2].map(|()| driver.verifier.create_attestation_request().nonce);
        let (nonce, reply) = build_answer(nonce, other_nonce);
        driver.verifier.add_attestations(nonce, &reply);
        driver.evidence().is_attested()
    };
    let sign = |genesis, nonce, position, signer| {
        build_reply(genesis, nonce, position, signer, build_marks(0..0, 0..0))
    };
    assert!(is_accepted(&|nonce, _| (nonce, sign(genesis, nonce, 0, 0))));
    assert!(is_accepted(&|_, nonce| (nonce, sign(genesis, nonce, 0, 0))));
    assert!(!is_accepted(&|nonce, other_nonce| (nonce, sign(genesis, other_nonce, 0, 0))));
    assert!(!is_accepted(&|_, _| ([9; 16], sign(genesis, [9; 16], 0, 0))));
    assert!(!is_accepted(&|nonce, _| (nonce, sign(Hash::ZERO, nonce, 0, 0))));
    assert!(!is_accepted(&|nonce, _| (nonce, sign(genesis, nonce, 0, 1))));
    assert!(!is_accepted(&|nonce, _| (nonce, sign(genesis, nonce, 1, 1))));
}

#[test]
fn a_request_takes_one_answer() {
    let mut driver = create_honest_driver(8, 1);
    let (nonce, genesis) =
        (driver.verifier.create_attestation_request().nonce, read_block(&build_honest(100), 0).hash);
    driver.verifier.add_attestations(nonce, &RelayedAttestations::default());
    driver.verifier.add_attestations(nonce, &build_reply(genesis, nonce, 0, 0, build_marks(0..0, 0..0)));
    assert!(!driver.evidence().is_attested());
}

#[test]
fn the_attested_list_version_is_the_highest_that_a_majority_has_reached() {
    let cases: [(&[u64], u64); 5] =
        [(&[9], 0), (&[9, 5], 5), (&[5, u64::MAX, 7], 7), (&[7, 2, 7], 7), (&[], 0)];
    for (versions, expected) in cases {
        let mut driver = create_honest_driver(8, 3);
        for (index, version) in versions.iter().enumerate() {
            let mut attestation = build_marks(0..0, 0..0);
            attestation.details.list_version = *version;
            add_attestations(&mut driver, index..index + 1, &attestation);
        }
        assert_eq!(driver.evidence().find_attested_list_version(), expected, "{versions:?}");
    }
}

#[test]
fn a_peer_is_marked_by_the_last_ready_attestations_of_a_majority_with_either_mark() {
    let mut driver = create_honest_driver(8, 3);
    let list_marked = |driver: &Driver| {
        Vec::from_iter((0..8).filter(|index| driver.evidence().is_marked(PeerIndex(*index))))
    };
    add_attestations(&mut driver, 0..1, &build_marks(0..3, 2..6));
    add_attestations(&mut driver, 1..3, &build_unready());
    assert_eq!(list_marked(&driver), []);
    add_attestations(&mut driver, 1..2, &build_marks(5..7, 0..1));
    add_attestations(&mut driver, 0..1, &build_unready());
    assert_eq!(list_marked(&driver), [0, 5]);
    add_attestations(&mut driver, 0..1, &build_marks(6..8, 0..0));
    assert_eq!(list_marked(&driver), [6]);
}

#[test]
fn attestations_are_lacking_while_the_unheard_monitors_could_complete_a_majority() {
    let (plain, marking, unready) = (build_marks(0..0, 0..0), build_marks(0..0, 3..4), build_unready());
    let cases: [(usize, &[&Attestation], bool); 10] = [
        (3, &[], true),
        (3, &[&plain], true),
        (3, &[&plain, &plain], false),
        (3, &[&marking, &marking], false),
        (3, &[&marking, &plain], true),
        (3, &[&marking, &plain, &plain], false),
        (3, &[&unready, &plain], true),
        (3, &[&unready, &unready], false),
        (5, &[&marking, &plain, &plain], true),
        (5, &[&marking, &plain, &plain, &plain], false),
    ];
    for (case_index, (monitor_count, attestations, expected)) in cases.into_iter().enumerate() {
        let mut driver = create_honest_driver(8, monitor_count);
        for (index, attestation) in attestations.iter().enumerate() {
            add_attestations(&mut driver, index..index + 1, attestation);
        }
        assert_eq!(driver.evidence().lacks_attestations(), expected, "case {case_index}");
    }
}

#[test]
fn marks_exclude_at_most_two_fifths_leave_eight_peers_and_enlarge_the_draw() {
    for (peer_count, marked_count, excluded_count, draw_count) in [
        (24, 0, 0, 8),
        (24, 1, 1, 9),
        (24, 2, 2, 9),
        (24, 7, 7, 12),
        (24, 24, 9, 13),
        (25, 25, 10, 13),
        (12, 12, 4, 12),
        (9, 9, 1, 10),
        (8, 8, 0, 8),
        (5, 5, 0, 8),
    ] {
        let mut driver = create_honest_driver(peer_count, 3);
        add_attestations(&mut driver, 0..2, &build_marks(0..0, 0..marked_count));
        driver.verifier.exclude_marked_peers();
        let (evidence, eligible_count) = (driver.evidence(), peer_count - excluded_count);
        assert_eq!(evidence.policy().peer_count, draw_count, "{marked_count} of {peer_count}");
        assert_eq!(
            (evidence.count_eligible_peers(), evidence.count_undrawn_peers()),
            (eligible_count, eligible_count)
        );
        assert_eq!(evidence.count_missing_peers(|_| false), draw_count.min(eligible_count));
        let drawn = Vec::from_iter(iter::from_fn(|| driver.verifier.draw_peer()).map(|peer| peer.0));
        assert_eq!(drawn, Vec::from_iter(excluded_count..peer_count));
    }
}

#[test]
fn peers_that_a_majority_marks_as_faulty_are_excluded_first() {
    let mut driver = create_honest_driver(12, 3);
    add_attestations(&mut driver, 0..1, &build_marks(5..12, 0..5));
    add_attestations(&mut driver, 1..3, &build_marks(0..0, 0..12));
    add_attestations(&mut driver, 2..3, &build_marks(10..12, 0..10));
    driver.verifier.exclude_marked_peers();
    assert_eq!(list_excluded_peers(&driver), [0, 1, 10, 11]);

    let mut driver = create_honest_driver(12, 3);
    add_attestations(&mut driver, 0..2, &build_marks(6..10, 0..6));
    add_attestations(&mut driver, 2..3, &build_marks(8..10, 0..0));
    add_attestations(&mut driver, 1..2, &build_marks(6..11, 0..6));
    driver.verifier.exclude_marked_peers();
    assert_eq!(list_excluded_peers(&driver), [6, 7, 8, 9]);
}

#[test]
fn down_peers_are_excluded_in_the_order_in_which_a_majority_names_them() {
    // The median indexes of the peers are 4, 3, 2, 1 and 1.
    let orders = [[4, 3, 2, 1, 0], [0, 4, 3, 1, 2], [1, 3, 2, 4, 0]];
    for (peer_count, expected) in [(10, vec![3, 4]), (11, vec![2, 3, 4]), (12, vec![1, 2, 3, 4])] {
        let mut driver = create_honest_driver(peer_count, 3);
        for (index, order) in orders.iter().enumerate() {
            let mut attestation = build_marks(0..0, 0..0);
            attestation.marks.down = order.iter().flat_map(|peer| name_keys(*peer..peer + 1)).collect();
            add_attestations(&mut driver, index..index + 1, &attestation);
        }
        driver.verifier.exclude_marked_peers();
        assert_eq!(list_excluded_peers(&driver), expected, "peer_count is {peer_count}");
    }
}

#[test]
fn marks_apply_once_and_to_no_drawn_peer() {
    let mut driver = create_honest_driver(24, 1);
    driver.verifier.draw_peer();
    add_attestations(&mut driver, 0..1, &build_marks(0..3, 0..0));
    driver.verifier.exclude_marked_peers();
    add_attestations(&mut driver, 0..1, &build_marks(0..6, 0..0));
    driver.verifier.exclude_marked_peers();
    assert_eq!((list_excluded_peers(&driver), driver.evidence().policy().peer_count), (vec![1, 2], 9));
}

#[test]
fn the_end_of_the_exclusions_draws_the_excluded_peers_that_precede_a_drawn_one() {
    let mut driver = create_honest_driver(24, 1);
    add_attestations(&mut driver, 0..1, &build_marks(1..3, 5..6));
    driver.verifier.exclude_marked_peers();
    assert_eq!([(); 2].map(|()| driver.verifier.draw_peer()), [0, 3].map(|index| Some(PeerIndex(index))));
    assert_eq!([(); 2].map(|()| driver.verifier.include_marked_peers()), [true, false]);
    let drawn = Vec::from_iter(driver.evidence().list_drawn_peers().map(|(peer, _)| peer.0));
    assert_eq!((drawn, list_excluded_peers(&driver)), (vec![0, 1, 2, 3], vec![]));
}

#[test]
fn delisted_peers_do_not_raise_the_limit_on_exclusions() {
    let mut driver = create_honest_driver(24, 1);
    (10..24).for_each(|index| driver.verifier.mark_delisted(PeerIndex(index)));
    add_attestations(&mut driver, 0..1, &build_marks(0..9, 0..0));
    driver.verifier.exclude_marked_peers();
    assert_eq!((list_excluded_peers(&driver), driver.evidence().policy().peer_count), (vec![0, 1], 11));
}

#[test]
fn marks_exclude_nobody_if_every_peer_is_delisted() {
    let mut driver = create_honest_driver(2, 1);
    (0..2).for_each(|index| driver.verifier.mark_delisted(PeerIndex(index)));
    add_attestations(&mut driver, 0..1, &build_marks(0..2, 0..0));
    driver.verifier.exclude_marked_peers();
    assert_eq!((list_excluded_peers(&driver), driver.evidence().policy().peer_count), (vec![], 8));
}

#[test]
fn a_list_with_monitors_has_no_quorum_and_skips_no_peer() {
    for (monitor_count, expected) in [(0, true), (1, false)] {
        let driver =
            Driver::without_draw(build_quorum_policy(), None, vec![Peer::without_claim(PeerState::Skipped)]);
        let verifier = driver.verifier.with_monitors(&list_monitors(monitor_count));
        let evidence = verifier.evidence();
        assert_eq!([evidence.policy().allows_overruling(), evidence.peers()[0].is_skipped()], [expected; 2]);
    }
}
