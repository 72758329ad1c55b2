//! With monitors, claims over Noise are signed, and each can be forwarded as a complaint.

use superblock_responder::{StreamResponder, TipSource, build_unknown_tip};
use superblock_verifier::{ClaimKind, PeerIndex, StandingClaim, Window, WrongReply};
use superblock_wire::{
    Complaint, KnownTip, Request as WireRequest, Response, datagram::Nonce, decode,
    message::MAXIMUM_SIGNED_CLAIM_BYTES,
};

use crate::{
    attestations::{add_attestations, build_attestation, create_driver},
    chains::*,
    floor::{send_signed_claim, start_sync},
    harness::*,
    signed_claims::{relay_all_claims, sign_claim},
};

fn build_signed_response(peer: &Peer, key_index: usize, nonce: Nonce) -> Response {
    Response::SignedClaim { signed: sign_claim(peer, key_index, nonce), known_tips: Vec::new() }
}

fn list_claimed_heights(driver: &Driver) -> Vec<u64> {
    driver
        .evidence()
        .claims()
        .iter()
        .map(|claim| driver.evidence().get_tip(claim.tip).block().height)
        .collect()
}

fn draw_peer(peer: &Peer, monitor_count: usize) -> Driver {
    let mut driver = create_driver(vec![peer.clone(); 2], monitor_count);
    driver.verifier.draw_peer();
    driver
}

#[test]
fn a_claim_over_noise_is_signed_for_its_request() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = draw_peer(&peer, 3);
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
    assert_eq!(driver.verifier.get_read_limit(id), 0);
    driver.verifier.start_attempt(id);
    assert_eq!(driver.verifier.get_read_limit(id), MAXIMUM_SIGNED_CLAIM_BYTES);
    driver.answer_request(id, &peer.chain);
    assert_eq!((driver.is_open(id), driver.evidence().peers()[0].windows[0]), (false, Window::Answered));
    assert_eq!((list_claimed_heights(&driver), driver.get_wrong_reply(0)), (vec![100], None));
}

#[test]
fn an_unsigned_or_wrongly_signed_claim_over_noise_refutes_its_peer() {
    let (peer, next) = (Peer::new(&build_honest(100)), Peer::new(&build_honest(101)));
    let invalid_error = WrongReply::Malformed("it sent an invalid signed claim".to_owned());
    for (is_round, case_index) in
        [false, true].into_iter().flat_map(|is_round| (0..4).map(move |index| (is_round, index)))
    {
        let mut driver = start_sync(vec![peer.clone(); 2]);
        let id = match is_round {
            true => driver.open_any_round(to_endpoint(0), &peer.chain),
            false => driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh),
        };
        let (response, expected) = match case_index {
            0 => (Response::Claim(next.claim), build_unrequested_error()),
            1 => (build_unknown_tip(&next.chain), build_unrequested_error()),
            2 => (build_signed_response(&next, 1, driver.verifier.get_nonce(id)), invalid_error.clone()),
            _ => (build_signed_response(&next, 0, [0; 16]), invalid_error.clone()),
        };
        driver.send_responses(id, &[response]);
        assert_eq!(
            (driver.get_wrong_reply(0), list_claimed_heights(&driver)),
            (Some(expected), vec![100; 2])
        );
    }
}

#[test]
fn a_signed_claim_is_unrequested_without_monitors_and_in_place_of_relayed_claims() {
    let peer = Peer::new(&build_honest(100));
    let (mut plain, mut monitored) = (Driver::new([peer.clone()]), start_sync(vec![peer.clone(); 2]));
    let round_id = plain.open_any_round(to_endpoint(0), &peer.chain);
    let relay_id = monitored.verifier.open_relay_request(to_endpoint(0), &[PeerIndex(1)].into());
    for (driver, id) in [(&mut plain, round_id), (&mut monitored, relay_id)] {
        driver.send_responses(id, &[build_signed_response(&peer, 0, driver.verifier.get_nonce(id))]);
        assert_eq!(driver.get_wrong_reply(0), Some(build_unrequested_error()));
    }
}

#[test]
fn a_round_about_an_unknown_tip_brings_a_signed_claim_and_stays_open() {
    let (lost, current) = (build_fork(50, 10), build_honest(100));
    let mut driver = start_sync(vec![Peer::new(&lost)]);
    let id = driver.open_any_round(to_endpoint(0), &lost);
    let message = decode(&driver.verifier.start_attempt(id)).unwrap();
    assert!(
        matches!(message, WireRequest::SignedBatch { nonce, .. } if nonce == driver.verifier.get_nonce(id))
    );
    assert!(driver.verifier.get_read_limit(id) >= MAXIMUM_SIGNED_CLAIM_BYTES);
    driver.answer_request(id, &current);
    assert_eq!((list_claimed_heights(&driver), driver.get_wrong_reply(0)), (vec![60, 100], None));
    assert_eq!((driver.is_open(id), driver.verifier.get_read_limit(id)), (true, 0));
}

#[test]
fn only_a_signed_claim_for_a_query_nonce_counts_with_monitors_and_only_an_unsigned_one_without() {
    let peer = Peer::new(&build_honest(100));
    for has_monitors in [false, true] {
        for case_index in 0..6 {
            let mut driver = draw_peer(&peer, usize::from(has_monitors));
            let nonces = [(); 2].map(|()| driver.verifier.create_query_nonce());
            assert_eq!(nonces.map(|nonce| nonce.is_some()), [has_monitors; 2]);
            let (response, expected) = match case_index {
                0 => (Response::Claim(peer.claim), !has_monitors),
                1 => (build_unknown_tip(&peer.chain), !has_monitors),
                2 | 3 => (
                    build_signed_response(&peer, 1, nonces[case_index - 2].unwrap_or_default()),
                    has_monitors,
                ),
                4 => (build_signed_response(&peer, 0, nonces[0].unwrap_or_default()), false),
                _ => (build_signed_response(&peer, 1, [0; 16]), false),
            };
            driver
                .verifier
                .add_query_response(superblock_verifier::Endpoint { peer: 1, replica: 0 }, &response);
            let record = &driver.evidence().peers()[1];
            let flags = [
                !driver.evidence().claims().is_empty(),
                driver.evidence().list_drawn_peers().count() == 2,
                record.is_asked,
            ];
            assert_eq!(flags, [expected; 3], "has_monitors is {has_monitors}, case {case_index}");
        }
    }
}

#[test]
fn a_peers_first_claim_reopens_its_window_if_it_is_unready_and_answers_a_query() {
    let ready = Peer::new(&build_honest(TIP_HEIGHT));
    let (unready, silent) = (ready.clone().mark_unready(), Peer::without_claim(PeerState::Silent));
    for (first, second, expected) in [
        (&silent, &unready, Window::Open),
        (&silent, &ready, Window::Closed),
        (&unready, &unready, Window::Answered),
    ] {
        let mut driver = start_sync(vec![ready.clone(), first.clone()]);
        let nonce = driver.verifier.create_query_nonce().unwrap();
        driver.verifier.add_query_response(
            superblock_verifier::Endpoint { peer: 1, replica: 0 },
            &build_signed_response(second, 1, nonce),
        );
        assert_eq!(driver.evidence().peers()[1].windows, [expected]);
    }
}

fn get_complaint(driver: &Driver, index: usize) -> Option<Complaint> {
    driver.evidence().claims()[index].complaint.as_deref().cloned()
}

#[test]
fn a_claim_after_an_attestation_has_a_complaint_with_the_last_challenges() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = start_sync(vec![peer.clone(); 2]);
    assert_eq!(get_complaint(&driver, 0), None);
    add_attestations(&mut driver, 1..3, &build_attestation(&peer));
    add_attestations(
        &mut driver,
        2..3,
        &superblock_wire::Attestation { challenge: [5; 8], ..build_attestation(&peer) },
    );
    send_signed_claim(&mut driver, to_endpoint(0), ClaimKind::Refresh, &peer);
    let direct = get_complaint(&driver, 0);
    relay_all_claims(&mut driver);
    assert_eq!(get_complaint(&driver, 0), direct);
    for (index, key_pair) in KEY_PAIRS[..2].iter().enumerate() {
        let (complaint, genesis) = (get_complaint(&driver, index).unwrap(), read_block(&peer.chain, 0).hash);
        assert_eq!(complaint.seed.challenges, [[1; 8], [7; 8]]);
        assert_eq!(
            complaint.verify(&genesis, &key_pair.public_key(), &key_pair.signing_key()),
            Some((peer.claim, peer.details))
        );
    }
}

#[test]
fn the_first_complaint_about_a_ready_claim_stays_and_passes_to_the_next_sync() {
    let peer = Peer::new(&build_honest(100));
    let mut driver = draw_peer(&peer, 3);
    add_attestations(&mut driver, 0..1, &build_attestation(&peer));
    let [first, second] = [ClaimKind::First, ClaimKind::Refresh].map(|kind| {
        send_signed_claim(&mut driver, to_endpoint(0), kind, &peer);
        get_complaint(&driver, 0)
    });
    assert!(first.is_some() && second == first);
    let (consensus, key) = (driver.evidence().consensus(), KEY_PAIRS[0].public_key());
    let claim = StandingClaim::new(consensus, key, &peer.claim, None).unwrap().with_complaint(first.clone());
    let mut next_driver = create_driver(vec![peer], 3);
    next_driver.verifier.inherit_claim(&claim);
    assert_eq!(get_complaint(&next_driver, 0), first);
}

/// A node that is catching up, and knows of a tip with this work.
struct CatchingUpSource(Chain, u128);

impl TipSource for CatchingUpSource {
    fn get_current_prover(&self) -> Chain {
        self.0.clone()
    }

    fn is_ready(&self) -> bool {
        false
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        vec![KnownTip { work: self.1, ancestor: None }]
    }
}

#[test]
fn a_claim_with_known_tips_replaces_the_complaint_and_its_tips_count() {
    let peer = Peer::new(&build_honest(100));
    let (mut driver, known_work) = (draw_peer(&peer, 3), compute_work(500));
    add_attestations(&mut driver, 0..1, &build_attestation(&peer));
    send_signed_claim(&mut driver, to_endpoint(0), ClaimKind::First, &peer);
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
    let (source, request) =
        (CatchingUpSource(peer.chain.clone(), known_work), driver.verifier.start_attempt(id));
    driver
        .verifier
        .add_message(id, &StreamResponder::new(KEY_PAIRS[0].clone()).respond(&source, &request).unwrap()[0]);
    assert!(
        get_complaint(&driver, 0).unwrap().signed.known_tips().iter().any(|known| known.work == known_work)
    );
    let unbeaten = driver.evidence().list_unbeaten_tips(driver.find_tip(&peer.chain), peer.chain.proof());
    assert_eq!(Vec::from_iter(unbeaten.iter().map(|tip| tip.work)), [known_work]);
}
