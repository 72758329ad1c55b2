//! Which answers add and remove a known tip, and which supporters overrule it.

use superblock_chain::Work;
use superblock_verifier::{ClaimKind, Endpoint, Missing, PeerIndex, StandingClaim, UndecidedReason};
use superblock_wire::{KnownTip, Response, datagram::SignedClaim, relay::RelayBatch};

use crate::{chains::*, harness::*};

const CLAIMED_HEIGHT: u64 = TIP_HEIGHT - 1;
const HEAVIER_TIP: KnownTip = KnownTip { work: 3000 * DIFFICULTY, ancestor: None };

fn build_lagging_peer(is_ready: bool) -> Peer {
    let mut peer = Peer { state: PeerState::Awaited, ..Peer::new(&build_honest(CLAIMED_HEIGHT)) };
    peer.claim.is_ready = is_ready;
    peer
}

/// Returns a sync whose first peer has served the winner. Two more with `replica_count` machines are awaited.
fn start_sync(replica_count: usize) -> (Driver, Chain) {
    let (winner, peer) = (build_honest(TIP_HEIGHT), Peer { replica_count, ..build_lagging_peer(false) });
    let mut driver = Driver::new(repeat_peers([(1, Peer::new(&winner)), (2, peer)]));
    driver.fetch_data(&winner, &[WHOLE_PROOF]);
    (driver, winner)
}

fn send_known_tips(driver: &mut Driver, endpoint: Endpoint, is_ready: bool, known_tips: &[KnownTip]) {
    let Peer { claim, details, .. } = build_lagging_peer(is_ready);
    let (signing_key, known_tips) = (KEY_PAIRS[endpoint.peer].signing_key(), known_tips.to_vec());
    let id = driver.verifier.open_claim_request(endpoint, ClaimKind::First);
    driver.send_responses(
        id,
        &[Response::KnownTips { details, signing_key, known_tips }, Response::Claim(claim)],
    );
    assert_eq!(driver.get_wrong_reply(endpoint.peer), None);
    assert_eq!(driver.evidence().peers()[endpoint.peer].stated_signing_key, Some(signing_key));
}

/// Returns the peer and the work of each known tip that `winner` has not beaten.
fn list_unbeaten_tips(driver: &Driver, winner: &Chain) -> Vec<(usize, Work)> {
    let unbeaten = driver.evidence().list_unbeaten_tips(driver.find_tip(winner), winner.proof());
    unbeaten.iter().map(|tip| (tip.peer.0, tip.work)).collect()
}

#[test]
fn only_the_machine_that_named_a_known_tip_withdraws_it() {
    let (mut driver, winner) = start_sync(2);
    for peer in [1, 2] {
        send_known_tips(&mut driver, Endpoint { peer, replica: 1 }, false, &[HEAVIER_TIP]);
    }
    for (replica, expected_peers) in [(0, &[1, 2][..]), (1, &[2])] {
        send_known_tips(&mut driver, Endpoint { peer: 1, replica }, true, &[HEAVIER_TIP]);
        let expected = Vec::from_iter(expected_peers.iter().map(|peer| (*peer, HEAVIER_TIP.work)));
        assert_eq!(list_unbeaten_tips(&driver, &winner), expected);
    }
}

#[test]
fn an_inherited_known_tip_is_withdrawn_only_by_a_peer_with_one_machine() {
    for (replica_count, expected_count) in [(1, 0), (2, 1)] {
        let (mut earlier, _) = start_sync(replica_count);
        send_known_tips(&mut earlier, to_endpoint(1), false, &[HEAVIER_TIP]);
        let (mut driver, winner) = start_sync(replica_count);
        driver.verifier.inherit_claim(&earlier.evidence().list_standing_claims()[1]);
        assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, HEAVIER_TIP.work)]);
        send_known_tips(&mut driver, to_endpoint(1), true, &[HEAVIER_TIP]);
        assert_eq!(list_unbeaten_tips(&driver, &winner).len(), expected_count);
    }
}

#[test]
fn an_unheard_network_blocks_each_winner_until_a_machine_of_that_peer_has_heard_it() {
    for is_ready in [false, true] {
        let (mut driver, winner) = start_sync(2);
        for replica in [0, 0] {
            send_known_tips(&mut driver, Endpoint { peer: 1, replica }, false, &[KnownTip::UNHEARD]);
            assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, 0)]);
        }
        for _ in 0..2 {
            driver.send_claim(
                Endpoint { peer: 1, replica: 1 },
                ClaimKind::First,
                &build_lagging_peer(is_ready),
            );
            send_known_tips(&mut driver, to_endpoint(1), false, &[KnownTip::UNHEARD]);
            assert_eq!(list_unbeaten_tips(&driver, &winner), []);
        }
    }
}

#[test]
fn a_delisted_peer_keeps_each_known_tip_but_the_unheard_one() {
    let (mut driver, winner) = start_sync(1);
    send_known_tips(&mut driver, to_endpoint(1), false, &[HEAVIER_TIP, KnownTip::UNHEARD]);
    assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, HEAVIER_TIP.work), (1, 0)]);
    driver.verifier.mark_delisted(PeerIndex(1));
    assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, HEAVIER_TIP.work)]);
}

#[test]
fn a_relayed_claim_shows_that_its_peer_has_heard_the_network_only_if_it_is_ready() {
    for is_ready in [false, true] {
        let (mut driver, winner) = start_sync(1);
        send_known_tips(&mut driver, to_endpoint(1), false, &[KnownTip::UNHEARD]);
        let id = driver.verifier.open_relay_request(to_endpoint(0), &[PeerIndex(1)].into());
        let (batch, peer) = (RelayBatch::new(&[driver.verifier.get_nonce(id)]), build_lagging_peer(is_ready));
        let genesis = read_block(&winner, 0).hash;
        let claims =
            SignedClaim::sign_batch(&genesis, &KEY_PAIRS[1], peer.claim, peer.details, &[batch.root()]);
        driver.verifier.add_relayed_claims(id, &batch.build_reply(0, claims.iter().enumerate()));
        assert_eq!(driver.evidence().claims()[1].request, id);
        assert_eq!(list_unbeaten_tips(&driver, &winner).is_empty(), is_ready);
    }
}

#[test]
fn the_supporter_quorum_overrules_known_tips_and_each_of_their_peers_is_listed_once() {
    let winner = build_honest(TIP_HEIGHT);
    for supporter_count in [11, 12] {
        let peers = repeat_peers([(2, build_lagging_peer(false)), (supporter_count, Peer::new(&winner))]);
        let mut driver = Driver::with_policy(build_quorum_policy(), peers);
        for peer in [1, 0] {
            send_known_tips(&mut driver, to_endpoint(peer), false, &[HEAVIER_TIP, KnownTip::UNHEARD]);
        }
        if supporter_count == 12 {
            assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [0, 1].map(PeerIndex));
        } else {
            assert!(matches!(driver.expect_missing(&winner), Missing::KnownTips(_)));
        }
    }
}

#[test]
fn a_claim_from_before_a_sync_keeps_its_known_tips_and_names_only_the_ancestors_that_it_states() {
    let peer = build_lagging_peer(false);
    for (details, heights) in
        [(Some(&peer.details), [1998, 1997, 1996, 1980, 1970]), (None, [1980, 1980, 1980, 1980, 1970])]
    {
        let (mut driver, winner) = start_sync(1);
        let claim = StandingClaim::new(
            driver.evidence().consensus(),
            KEY_PAIRS[1].public_key(),
            &peer.claim,
            details,
        );
        driver.verifier.inherit_claim(&claim.unwrap().with_known_tips(&[HEAVIER_TIP]));
        let record = &driver.evidence().claims()[1];
        assert_eq!(record.ancestors, heights.map(|height| (height, read_short_hash(&winner, height))));
        assert_eq!((record.is_inherited, record.is_late), (true, false));
        assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, HEAVIER_TIP.work)]);
        assert_eq!(driver.evidence().count_undrawn_peers(), 0);
    }
}

#[test]
fn the_first_request_after_a_known_tip_can_withdraw_it() {
    let (mut driver, winner) = start_sync(1);
    for is_ready in [false, true] {
        send_known_tips(&mut driver, to_endpoint(1), is_ready, &[HEAVIER_TIP]);
        assert_eq!(list_unbeaten_tips(&driver, &winner).is_empty(), is_ready);
    }
}

#[test]
fn the_refusal_for_an_unheard_network_names_no_claimed_work() {
    for (claimed_work, expected) in [(KnownTip::UNHEARD.work, "had not heard"), (7, "claimed up to work 7")] {
        let message =
            UndecidedReason::SilentHigherClaim { claimed_work, work: 5, peers: vec![1] }.to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn only_the_process_that_named_a_known_tip_withdraws_it() {
    let build_list = |byte| [HEAVIER_TIP, KnownTip::from_process_id([byte; 20])];
    for is_inherited in [false, true] {
        let (mut driver, winner) = start_sync(1);
        send_known_tips(&mut driver, to_endpoint(1), false, &build_list(1));
        if is_inherited {
            let claim = driver.evidence().list_standing_claims().remove(1);
            driver = start_sync(1).0;
            driver.verifier.inherit_claim(&claim);
        }
        for withdrawal in [&build_list(2)[..], &[HEAVIER_TIP]] {
            send_known_tips(&mut driver, to_endpoint(1), true, withdrawal);
            assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, HEAVIER_TIP.work)]);
        }
        send_known_tips(&mut driver, to_endpoint(1), true, &build_list(1));
        assert_eq!(list_unbeaten_tips(&driver, &winner), []);
    }
}

/// Makes the second peer claim `chain` as an unready node of a release without known tips does.
fn send_claim_without_known_tips(driver: &mut Driver, chain: &Chain) {
    let Peer { claim, details, .. } = Peer::new(chain).mark_unready();
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    let details = Response::Details { details, signing_key: KEY_PAIRS[1].signing_key() };
    driver.send_responses(id, &[details, Response::Claim(claim)]);
}

#[test]
fn an_unready_claim_without_known_tips_blocks_every_winner() {
    for later_chain in [build_fork(TIP_HEIGHT - 1, 1), build_honest(TIP_HEIGHT), build_honest(TIP_HEIGHT + 1)]
    {
        let (mut driver, winner) = start_sync(1);
        send_claim_without_known_tips(&mut driver, &build_honest(CLAIMED_HEIGHT));
        assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, 0)]);
        send_claim_without_known_tips(&mut driver, &later_chain);
        assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, 0); 2]);
    }
}

#[test]
fn an_unready_claim_without_known_tips_stands_until_its_peer_has_heard_the_network() {
    for has_heard_network in [false, true] {
        let (mut earlier, winner) = start_sync(1);
        send_claim_without_known_tips(&mut earlier, &build_honest(CLAIMED_HEIGHT));
        if has_heard_network {
            send_known_tips(&mut earlier, to_endpoint(1), false, &[KnownTip::from_process_id([1; 20])]);
        }
        let (mut driver, _) = start_sync(1);
        earlier
            .evidence()
            .list_standing_claims()
            .iter()
            .for_each(|claim| driver.verifier.inherit_claim(claim));
        for driver in [earlier, driver] {
            assert_eq!(list_unbeaten_tips(&driver, &winner).is_empty(), has_heard_network);
        }
    }
}

#[test]
fn only_a_direct_claim_shows_that_its_peer_lacks_known_tips() {
    let (peer, (mut driver, winner)) = (build_lagging_peer(false), start_sync(1));
    let id = driver.verifier.open_relay_request(to_endpoint(0), &[PeerIndex(1)].into());
    let (batch, genesis) = (RelayBatch::new(&[driver.verifier.get_nonce(id)]), read_block(&winner, 0).hash);
    let claims = SignedClaim::sign_batch(&genesis, &KEY_PAIRS[1], peer.claim, peer.details, &[batch.root()]);
    driver.verifier.add_relayed_claims(id, &batch.build_reply(0, claims.iter().enumerate()));
    let polled =
        StandingClaim::new(driver.evidence().consensus(), KEY_PAIRS[1].public_key(), &peer.claim, None)
            .unwrap();
    for claim in [driver.evidence().list_standing_claims().remove(1), polled.clone()] {
        driver.verifier.inherit_claim(&claim);
        assert_eq!(list_unbeaten_tips(&driver, &winner), []);
    }
    driver.verifier.inherit_claim(&polled.with_known_tips(&[]));
    assert_eq!(list_unbeaten_tips(&driver, &winner), [(1, 0)]);
}
