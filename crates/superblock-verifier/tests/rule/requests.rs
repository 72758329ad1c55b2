//! The questions of a request: whatever the caller asks for, an honest node answers them.

use superblock_proof::OpeningRequest;
use superblock_responder::respond;
use superblock_verifier::{ClaimKind, ProofRange, RequestId, Round};
use superblock_wire::{
    Request as WireRequest, Response, encode,
    message::{MAXIMUM_MESSAGE_BYTES, MAXIMUM_REQUEST_BYTES},
};

use crate::{chains::*, harness::*};

/// Returns a sync of two honest peers, on a client that has stored their chain up to height 1500.
pub fn start_returning_sync() -> (Driver, Chain) {
    let honest = build_honest(TIP_HEIGHT);
    (Driver::with_stored(store_chain(&build_honest(1500)), vec![Peer::new(&honest); 2]), honest)
}

pub fn list_questions(driver: &Driver, id: RequestId) -> Vec<WireRequest> {
    driver.verifier.list_questions(id).cloned().collect()
}

/// Opens `round`, and returns its openings once an honest node has answered it.
fn run_round(driver: &mut Driver, chain: &Chain, round: &Round) -> Vec<OpeningRequest> {
    let id = driver.verifier.open_round(to_endpoint(0), driver.find_tip(chain), round).unwrap();
    let questions = list_questions(driver, id);
    assert!(driver.verifier.start_attempt(id).len() <= MAXIMUM_REQUEST_BYTES);
    driver.answer_request(id, chain);
    assert_eq!(
        (driver.get_wrong_reply(0), driver.is_open(id), driver.verifier.get_read_limit(id)),
        (None, false, 0)
    );
    let find_opening =
        |question| if let WireRequest::Opening(opening) = question { Some(opening) } else { None };
    questions.into_iter().filter_map(find_opening).collect()
}

#[test]
fn nothing_is_requested_twice_or_beyond_a_tip() {
    let (mut driver, honest) = start_returning_sync();
    let values = [0, 1, TIP_HEIGHT - 1, TIP_HEIGHT, TIP_HEIGHT + 1];
    let round = Round {
        prefix_sizes: values.into(),
        heights: values.into(),
        proof: Some(ProofRange { after_height: 0, header_limit: u16::MAX }),
        needs_ancestry: true,
        ..Round::default()
    };
    let expected = OpeningRequest {
        prefix_sizes: values[1..4].to_vec(),
        heights: values[1..3].to_vec(),
        work_points: vec![],
    };
    assert_eq!(run_round(&mut driver, &honest, &round), [expected]);
    assert_eq!(driver.verifier.open_round(to_endpoint(0), driver.find_tip(&honest), &round), None);
}

#[test]
fn the_first_opening_has_the_selected_samples_and_none_exceeds_a_nodes_limits() {
    for (is_abridged, expected) in
        [(false, &[(64, 20, 12), (6, 0, 32), (0, 10, 4)][..]), (true, &[(64, 20, 12)])]
    {
        let (mut driver, honest) = start_returning_sync();
        (0..2).for_each(|_| driver.draw_samples(&honest, 100, 24));
        let mut points = driver.get_tip(&honest).unanswered_points().to_vec();
        points.sort_unstable();
        let round = Round {
            prefix_sizes: (1..=70).collect(),
            heights: (1..=30).collect(),
            first_points: points.iter().copied().step_by(4).chain([1]).collect(),
            is_abridged,
            ..Round::default()
        };
        let openings = run_round(&mut driver, &honest, &round);
        let sizes = openings
            .iter()
            .map(|opening| (opening.prefix_sizes.len(), opening.heights.len(), opening.work_points.len()));
        assert_eq!(Vec::from_iter(sizes), expected);
        assert!(openings[0].work_points.iter().eq(points.iter().step_by(4)));
        let tip = driver.get_tip(&honest);
        assert_eq!(
            (tip.unanswered_points().len(), tip.has_prefix(70)),
            if is_abridged { (36, false) } else { (0, true) }
        );
    }
}

#[test]
fn a_round_has_only_the_questions_that_fit_one_batch() {
    let (mut driver, honest) = start_returning_sync();
    let openings = run_round(
        &mut driver,
        &honest,
        &Round { prefix_sizes: (128..TIP_HEIGHT).collect(), ..Round::default() },
    );
    assert_eq!(openings.len(), 15);
}

#[test]
fn an_honest_answer_to_any_proof_range_is_accepted() {
    let honest = build_honest(TIP_HEIGHT);
    for after_height in [0, 1900, TIP_HEIGHT - 1, TIP_HEIGHT, u64::MAX] {
        for header_limit in [0, 1, 48, 49, 96, u16::MAX] {
            let mut driver = Driver::from_chains(&[&honest]);
            run_round(
                &mut driver,
                &honest,
                &Round { proof: Some(ProofRange { after_height, header_limit }), ..Round::default() },
            );
            let expected_count =
                honest.proof().get_headers_after(after_height).len().min(header_limit.into());
            assert_eq!(driver.evidence().count_headers(), 1 + expected_count);
        }
    }
}

#[test]
fn each_response_has_its_own_size_limit_and_proof_position() {
    let (mut driver, honest) = start_returning_sync();
    driver.fetch_data(&honest, &[Request::Proof(3)]);
    let id = driver
        .open_round(to_endpoint(0), &honest, &[Request::Block(5), Request::Proof(50), Request::Ancestry])
        .unwrap();
    assert_eq!((driver.verifier.get_read_limit(id), driver.verifier.get_proof_position(id)), (0, Some(3)));
    driver.verifier.start_attempt(id);
    let messages = list_questions(&driver, id)
        .into_iter()
        .flat_map(|question| respond(&honest, true, &question).unwrap());
    let states = messages.map(|message| {
        let state = (driver.verifier.get_read_limit(id), driver.verifier.get_proof_position(id));
        driver.verifier.add_message(id, &message);
        state
    });
    let opening_limit = OpeningRequest { heights: vec![5], ..OpeningRequest::default() }
        .compute_byte_limit(&honest.sealed_tip().header);
    assert_eq!(
        Vec::from_iter(states),
        [(opening_limit, Some(3)), (4300 + 48 * 80, Some(3)), (4300 + 2 * 80, Some(51)), (4300, None)]
    );
}

#[test]
fn a_further_attempt_repeats_only_the_unanswered_questions_of_a_round() {
    let (mut driver, honest) = start_returning_sync();
    let id = driver
        .open_round(to_endpoint(0), &honest, &[Request::Block(5), WHOLE_PROOF, Request::Ancestry])
        .unwrap();
    let questions = list_questions(&driver, id);
    driver.verifier.start_attempt(id);
    questions[..2]
        .iter()
        .for_each(|question| driver.verifier.add_message(id, &respond(&honest, true, question).unwrap()[0]));
    assert_eq!(list_questions(&driver, id), questions[1..]);
    driver.answer_request(id, &honest);
    assert_eq!((driver.get_wrong_reply(0), driver.find_missing(&honest)), (None, None));
}

#[test]
fn a_further_attempt_at_a_claim_repeats_its_details() {
    let (mut driver, _) = start_returning_sync();
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
    driver.send_responses(
        id,
        &[Response::Details { details: driver.peers[0].details, signing_key: KEY_PAIRS[0].signing_key() }],
    );
    assert_eq!(driver.verifier.get_read_limit(id), 256);
    let newer = build_honest(TIP_HEIGHT + 1);
    driver.answer_request(id, &newer);
    driver.verifier.add_message(id, &encode(&Response::PeerList(None)));
    driver.fetch_data(&newer, &[WHOLE_PROOF, Request::Ancestry]);
    assert_eq!((driver.get_wrong_reply(0), driver.find_missing(&newer)), (None, None));
}

#[test]
fn a_first_claim_request_can_bring_the_whole_update_of_a_stored_chain() {
    let (mut driver, honest) = start_returning_sync();
    for (kind, expected) in [
        (ClaimKind::First, WireRequest::Claim),
        (ClaimKind::FirstWithUpdate, WireRequest::Update { stored_height: 1500 }),
    ] {
        let id = driver.verifier.open_claim_request(to_endpoint(0), kind);
        assert_eq!(list_questions(&driver, id), [WireRequest::Details, expected]);
        driver.answer_request(id, &honest);
        assert!(!driver.is_open(id));
    }
    assert_eq!(driver.find_missing(&honest), None);
}

#[test]
fn an_update_needs_no_ancestry_or_header_that_its_tip_lacks() {
    for height in [1000, 1500 + K] {
        let (mut driver, _) = start_returning_sync();
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::FirstWithUpdate);
        driver.answer_request(id, &build_honest(height));
        assert_eq!((driver.get_wrong_reply(0), driver.is_open(id)), (None, false));
    }
}

#[test]
fn no_size_limit_exceeds_that_of_a_message() {
    let honest = build_honest(TIP_HEIGHT + 400);
    let mut driver = Driver::from_chains(&[&honest]);
    let requests = (0..64).map(|index| Request::Prefix(36 * index + 1)).chain((1..=32).map(Request::Block));
    let id = driver.open_round(to_endpoint(0), &honest, &Vec::from_iter(requests)).unwrap();
    driver.verifier.start_attempt(id);
    assert_eq!(driver.verifier.get_read_limit(id), MAXIMUM_MESSAGE_BYTES);
}
