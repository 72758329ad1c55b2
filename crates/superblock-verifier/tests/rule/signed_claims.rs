//! Claims by datagram and through a relay.

use superblock_chain::Hash;
use superblock_responder::build_unknown_tip;
use superblock_verifier::{ClaimKind, Endpoint, Missing, PeerIndex, RequestId, Window};
use superblock_wire::{
    Request as WireRequest, Response,
    datagram::{Nonce, SignedClaim},
    relay::{MAXIMUM_RELAYED_CLAIMS_BYTES, RelayBatch, RelayRequest, RelayedClaims, shorten_key},
};

use crate::{chains::*, harness::*};

/// Returns the claim of `peer`, signed with the key at `key_index`.
pub fn sign_claim(peer: &Peer, key_index: usize, nonce: Nonce) -> SignedClaim {
    let genesis = read_block(&peer.chain, 0).hash;
    SignedClaim::sign_batch(&genesis, &KEY_PAIRS[key_index], peer.claim, peer.details, &[nonce]).remove(0)
}

/// Returns a sync that has drawn all `peers`, and asked none.
fn draw_peers(peers: Vec<Peer>) -> Driver {
    let mut driver = Driver::without_draw(build_policy(), None, peers);
    (0..driver.peers.len()).for_each(|_| assert!(driver.verifier.draw_peer().is_some()));
    driver
}

fn open_relay_request(driver: &mut Driver, peers: impl IntoIterator<Item = usize>) -> RequestId {
    driver.verifier.open_relay_request(to_endpoint(0), &peers.into_iter().map(PeerIndex).collect())
}

/// Returns a reply to `id` with the claim of each peer in `entries`, which pairs a position with a peer's index.
fn build_relayed(driver: &Driver, id: RequestId, entries: &[(usize, usize)]) -> RelayedClaims {
    let batch = RelayBatch::new(&[[1; 16], driver.verifier.get_nonce(id), [2; 16]]);
    let claims = Vec::from_iter(
        entries.iter().map(|&(_, index)| sign_claim(&driver.peers[index], index, batch.root())),
    );
    batch.build_reply(1, entries.iter().map(|(position, _)| *position).zip(&claims))
}

/// Makes the first peer relay the claims of all peers.
pub fn relay_all_claims(driver: &mut Driver) {
    let indexes = 0..driver.peers.len();
    let id = open_relay_request(driver, indexes.clone());
    let relayed = build_relayed(driver, id, &Vec::from_iter(indexes.enumerate()));
    driver.verifier.add_relayed_claims(id, &relayed);
}

fn list_claimants(driver: &Driver) -> Vec<usize> {
    assert!(driver.evidence().peers().iter().all(|peer| peer.wrong_reply.is_none()));
    driver.evidence().claims().iter().map(|claim| claim.peer.0).collect()
}

#[test]
fn a_signed_claim_arrives_also_after_its_request_has_ended() {
    let peer = Peer::new(&build_honest(TIP_HEIGHT));
    for has_ended in [false, true] {
        let mut driver = draw_peers(vec![peer.clone()]);
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
        if has_ended {
            driver.time_out_requests(&[id]);
            driver.verifier.timeouts_mut().cancel_request(id);
        }
        assert!(driver.verifier.add_signed_claim(id, &sign_claim(&peer, 0, driver.verifier.get_nonce(id))));
        assert_eq!((driver.is_open(id), driver.evidence().peers()[0].windows[0]), (false, Window::Answered));
        driver.expect_adoption(&peer.chain);
    }
}

#[test]
fn a_claim_for_another_nonce_key_or_network_or_of_an_unmined_tip_has_no_effect() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = draw_peers(vec![peer.clone(); 2]);
    let [id, other_id] =
        [(); 2].map(|()| driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First));
    let nonce = driver.verifier.get_nonce(id);
    for signed in [
        sign_claim(&peer, 0, driver.verifier.get_nonce(other_id)),
        sign_claim(&peer, 1, nonce),
        SignedClaim::sign_batch(&Hash::ZERO, &KEY_PAIRS[0], peer.claim, peer.details, &[nonce]).remove(0),
        sign_claim(&Peer::new(&Miner::fork_honest(100, 1).append_unmined(1).build_chain()), 0, nonce),
    ] {
        assert!(!driver.verifier.add_signed_claim(id, &signed));
        assert_eq!((list_claimants(&driver), driver.is_open(id)), (vec![], true));
    }
}

#[test]
fn a_peer_without_a_listed_signing_key_has_no_signed_claims() {
    let peer = Peer { has_signing_key: false, ..Peer::new(&build_honest(100)) };
    let mut driver = Driver::new([peer.clone()]);
    assert_eq!(driver.evidence().peers()[0].stated_signing_key, Some(KEY_PAIRS[0].signing_key()));
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
    assert!(!driver.verifier.add_signed_claim(id, &sign_claim(&peer, 0, driver.verifier.get_nonce(id))));
}

#[test]
fn a_signed_claim_does_not_answer_a_round() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = Driver::new([peer.clone()]);
    let id = driver.open_any_round(to_endpoint(0), &peer.chain);
    assert!(driver.verifier.add_signed_claim(id, &sign_claim(&peer, 0, driver.verifier.get_nonce(id))));
    assert!(driver.is_open(id));
}

#[test]
fn a_relay_request_names_at_most_32_drawn_peers_which_count_as_asked() {
    for (drawn_count, named_end) in [(5, 5), (40, 33)] {
        let mut driver =
            Driver::without_draw(build_policy(), None, vec![Peer::without_claim(PeerState::Skipped); 40]);
        driver.ask_peers(drawn_count);
        let id = open_relay_request(&mut driver, 1..40);
        let peers =
            KEY_PAIRS[1..named_end].iter().map(|key_pair| shorten_key(&key_pair.public_key())).collect();
        let expected = WireRequest::Relay(RelayRequest { nonce: driver.verifier.get_nonce(id), peers });
        assert!(driver.verifier.list_questions(id).eq([&expected]));
        assert!(
            driver
                .evidence()
                .peers()
                .iter()
                .map(|peer| peer.is_asked)
                .eq((0..40).map(|index| index < named_end))
        );
    }
}

#[test]
fn relayed_support_replaces_direct_answers_on_both_carriers() {
    let honest = build_honest(TIP_HEIGHT);
    for uses_noise in [false, true] {
        let mut driver = draw_peers(vec![Peer::new(&honest), Peer::new(&honest)]);
        let id = open_relay_request(&mut driver, 0..2);
        let relayed = build_relayed(&driver, id, &[(0, 0), (1, 1)]);
        if uses_noise {
            driver.verifier.start_attempt(id);
            assert_eq!(driver.verifier.get_read_limit(id), MAXIMUM_RELAYED_CLAIMS_BYTES);
            driver.send_responses(id, &[Response::RelayedClaims(relayed)]);
        } else {
            driver.verifier.add_relayed_claims(id, &relayed);
        }
        assert_eq!((list_claimants(&driver), driver.is_open(id)), (vec![0, 1], false));
        driver.expect_adoption(&honest);
    }
}

#[test]
fn a_relayed_heavier_claim_has_arrived_and_is_not_late() {
    let [honest, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 150)];
    let mut driver = draw_peers(vec![Peer::new(&honest), Peer::without_data(&heavier)]);
    relay_all_claims(&mut driver);
    driver.expect_missing_comparison(&honest, &[&heavier]);
    let claim = &driver.evidence().claims()[1];
    assert_eq!((claim.is_late, claim.replica), (false, None));
}

#[test]
fn a_peer_whose_relayed_claim_is_unready_or_behind_must_be_asked_directly() {
    let honest = build_honest(TIP_HEIGHT);
    let [lagging, stale] = [TIP_HEIGHT - 1, 1000].map(|height| Peer::new(&build_honest(height)));
    for other in [Peer::new(&honest).mark_unready(), lagging, stale] {
        let mut driver = draw_peers(vec![Peer::new(&honest), other.clone()]);
        relay_all_claims(&mut driver);
        assert_eq!(driver.expect_missing(&honest), Missing::Claims);
        driver.send_claim(to_endpoint(1), ClaimKind::First, &other);
        driver.expect_adoption(&honest);
    }
}

#[test]
fn neither_an_omission_nor_the_timeout_of_a_relay_closes_a_window() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = draw_peers(vec![Peer::new(&honest); 3]);
    let ids = [(); 2].map(|()| open_relay_request(&mut driver, 0..3));
    driver.verifier.add_relayed_claims(ids[0], &build_relayed(&driver, ids[0], &[(1, 1), (2, 2)]));
    driver.time_out_requests(&ids);
    assert_eq!(driver.expect_missing(&honest), Missing::Claims);
}

#[test]
fn a_replayed_misattributed_unrequested_or_repeated_entry_is_an_omission() {
    let mut driver = draw_peers(vec![Peer::new(&build_honest(100)); 4]);
    let [earlier_id, replayed_id, id] = [(); 3].map(|()| open_relay_request(&mut driver, [1, 2]));
    driver.send_responses(
        replayed_id,
        &[Response::RelayedClaims(build_relayed(&driver, earlier_id, &[(0, 1), (1, 2)]))],
    );
    assert_eq!(list_claimants(&driver), []);
    // Each named peer costs at most one signature check.
    for entries in [&[(0, 2), (0, 1), (2, 3), (1, 2)][..], &[(0, 1)]] {
        driver.verifier.add_relayed_claims(id, &build_relayed(&driver, id, entries));
        assert_eq!(list_claimants(&driver), [2]);
    }
}

#[test]
fn a_relay_request_names_no_peer_whose_claim_cannot_be_verified() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = draw_peers(vec![peer.clone(), Peer { has_signing_key: false, ..peer }]);
    let id = open_relay_request(&mut driver, 0..2);
    let request = RelayRequest {
        nonce: driver.verifier.get_nonce(id),
        peers: vec![shorten_key(&KEY_PAIRS[0].public_key())],
    };
    assert!(driver.verifier.list_questions(id).eq([&WireRequest::Relay(request)]));
}

/// Makes the only peer claim `chain`, through a relay or from its first machine.
fn deliver_claim(driver: &mut Driver, chain: &Chain, is_relayed: bool) {
    driver.peers[0] = Peer::new(chain);
    if is_relayed { relay_all_claims(driver) } else { driver.refresh_claims([0]) }
}

fn has_last_claimant_failed(driver: &Driver) -> bool {
    driver.evidence().has_failed_claimant(driver.evidence().claims().last().unwrap())
}

#[test]
fn the_claimant_of_a_relayed_claim_has_failed_only_if_every_machine_has() {
    let [first, late] = [100, 101].map(build_honest);
    for (is_relayed, is_replica_silent, expected) in
        [(false, false, true), (true, false, false), (true, true, true)]
    {
        let mut driver = Driver::new([Peer { replica_count: 2, ..Peer::new(&first) }]);
        let ids = [0, 1].map(|replica| driver.open_any_round(Endpoint { peer: 0, replica }, &first));
        if !is_replica_silent {
            driver.send_responses(ids[1], &[build_unknown_tip(&build_honest(10))]);
        }
        driver.time_out_requests(&ids);
        deliver_claim(&mut driver, &late, is_relayed);
        assert_eq!(
            has_last_claimant_failed(&driver),
            expected,
            "is_relayed {is_relayed}, is_replica_silent {is_replica_silent}"
        );
    }
}

#[test]
fn a_lost_tip_counts_against_a_machine_only_if_no_other_can_have_claimed_it() {
    let chains = [100, 101, 102].map(build_honest);
    for (replica_count, is_relayed, expected) in [(1, true, true), (2, false, true), (2, true, false)] {
        let mut driver = draw_peers(vec![Peer { replica_count, ..Peer::new(&chains[0]) }]);
        deliver_claim(&mut driver, &chains[0], is_relayed);
        chains.windows(2).for_each(|pair| driver.lose_tip(&pair[0], &pair[1]));
        (1..replica_count)
            .for_each(|replica| driver.time_out_round(Endpoint { peer: 0, replica }, &chains[0]));
        driver.advance_time(5000);
        assert_eq!(
            has_last_claimant_failed(&driver),
            expected,
            "replica_count {replica_count}, is_relayed {is_relayed}"
        );
    }
}
