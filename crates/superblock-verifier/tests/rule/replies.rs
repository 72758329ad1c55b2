//! A wrong reply refutes its peer over Noise, and is discarded whole by datagram.

use superblock_proof::{AncestryProof, ProofError};
use superblock_responder::{build_responses, build_unknown_tip};
use superblock_verifier::{ClaimKind, Missing, ProofRange, Round, WrongReply};
use superblock_wire::{Request as WireRequest, Response, decode, encode};

use crate::{
    chains::*,
    harness::*,
    requests::{list_questions, start_returning_sync},
};

/// Returns a response with the newest `header_count` proof headers of `chain`.
fn build_segment(chain: &Chain, header_count: usize, is_last: bool) -> Response {
    Response::Segment {
        segment: chain.slice_segment(chain.find_header_range(0, u64::MAX, header_count)),
        is_last,
    }
}

fn build_proof_round(after_height: u64, header_limit: u16) -> Round {
    Round { proof: Some(ProofRange { after_height, header_limit }), ..Round::default() }
}

fn build_body(chain: &Chain, question: &WireRequest) -> Vec<u8> {
    encode(&build_responses(chain, true, question).unwrap())
}

/// Answers `round` with `response` on both carriers, after the other peer has answered `known`.
#[track_caller]
fn check_wrong_reply(known: &[Request], round: &Round, response: Response, expected: WrongReply) {
    let ((mut driver, honest), responses) = (start_returning_sync(), vec![response]);
    driver.send_answers(1, &honest, known);
    let id = driver.verifier.open_round(to_endpoint(0), driver.find_tip(&honest), round).unwrap();
    let count_headers =
        |driver: &Driver| (driver.evidence().count_headers(), driver.get_tip(&honest).walk().headers().len());
    let header_counts = count_headers(&driver);
    assert!(!driver.verifier.add_body(id, &list_questions(&driver, id)[0], &encode(&responses)));
    assert_eq!(
        (count_headers(&driver), driver.get_wrong_reply(0), driver.is_open(id)),
        (header_counts, None, true)
    );
    driver.send_responses(id, &responses);
    assert_eq!((driver.get_wrong_reply(0), driver.is_open(id)), (Some(expected), false));
    let header_limit = round.proof.map_or(0, |range| usize::from(range.header_limit));
    assert!(driver.evidence().count_headers() <= header_counts.0 + header_limit);
    driver.expect_adoption(&honest);
}

#[test]
fn a_segment_must_be_full_unless_it_is_the_last_and_never_exceeds_its_limit() {
    let honest = build_honest(TIP_HEIGHT);
    for (header_limit, header_count, is_last) in
        [(10_u16, 11, true), (10, 10, false), (100, 49, true), (100, 47, false)]
    {
        let message = format!(
            "it sent {header_count} headers in a message for which {} were requested",
            header_limit.min(48)
        );
        check_wrong_reply(
            &[],
            &build_proof_round(0, header_limit),
            build_segment(&honest, header_count, is_last),
            WrongReply::Malformed(message),
        );
    }
}

#[test]
fn a_proof_must_not_end_before_its_header_limit_or_omit_the_tip() {
    let honest = build_honest(TIP_HEIGHT);
    for (known, after_height, header_count, height) in [
        (&[][..], 0, 9, TIP_HEIGHT - 8),
        (&[Request::Proof(20)], 0, 0, TIP_HEIGHT - 19),
        (&[], TIP_HEIGHT - 1, 0, 0),
    ] {
        check_wrong_reply(
            known,
            &build_proof_round(after_height, 10),
            build_segment(&honest, header_count, true),
            ProofError::Truncated { height }.into(),
        );
    }
}

#[test]
fn an_ancestry_proof_must_be_present_and_of_its_tip() {
    let round = Round { needs_ancestry: true, ..Round::default() };
    let expected = WrongReply::Malformed("it withheld the ancestry proof for height 1500".to_owned());
    check_wrong_reply(&[WHOLE_PROOF], &round, Response::Ancestry(None), expected);
    let ancestry = AncestryProof::build(&**build_fork(1900, 100).view(), 1500).unwrap();
    let hash = read_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT - K).hash;
    check_wrong_reply(
        &[WHOLE_PROOF],
        &round,
        Response::Ancestry(ancestry),
        ProofError::WrongHistory { hash }.into(),
    );
}

#[test]
fn a_response_must_be_of_the_requested_kind() {
    let claim = Peer::new(&build_honest(TIP_HEIGHT)).claim;
    for response in
        [Response::Ancestry(None), Response::Claim(claim), Response::RelayedClaims(Default::default())]
    {
        check_wrong_reply(&[], &build_proof_round(0, 10), response, build_unrequested_error());
    }
}

#[test]
fn neither_an_undecodable_message_nor_an_unknown_tip_answers_a_claim_request() {
    let undecodable = WrongReply::Malformed(decode::<Response>(&[]).unwrap_err().to_string());
    for (message, expected) in
        [(vec![], undecodable), (encode(&build_unknown_tip(&build_honest(5))), build_unrequested_error())]
    {
        let (mut driver, _) = start_returning_sync();
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
        driver.verifier.start_attempt(id);
        driver.verifier.add_message(id, &message);
        assert_eq!(driver.get_wrong_reply(0), Some(expected));
    }
}

#[test]
fn each_datagram_answers_one_question_and_an_ancestry_only_after_the_proof() {
    let (mut driver, honest) = start_returning_sync();
    let id = driver
        .open_round(to_endpoint(0), &honest, &[Request::Block(5), WHOLE_PROOF, Request::Ancestry])
        .unwrap();
    let questions = list_questions(&driver, id);
    for (index, expected, open_count) in
        [(2, false, 3), (0, true, 2), (0, false, 2), (1, true, 1), (2, true, 0)]
    {
        assert_eq!(driver.find_missing(&honest), Some(Missing::Proof));
        assert_eq!(
            driver.verifier.add_body(id, &questions[index], &build_body(&honest, &questions[index])),
            expected
        );
        assert_eq!((list_questions(&driver, id).len(), driver.is_open(id)), (open_count, open_count > 0));
    }
    assert_eq!(driver.find_missing(&honest), None);
    assert_eq!(driver.evidence().peers()[0].header_count, 2 + honest.proof().get_headers_after(0).len());
}

#[test]
fn a_datagram_must_have_exactly_the_responses_of_its_question() {
    let (mut driver, honest) = start_returning_sync();
    let id = driver.open_round(to_endpoint(0), &honest, &[WHOLE_PROOF]).unwrap();
    let question = list_questions(&driver, id).remove(0);
    let responses = build_responses(&honest, true, &question).unwrap();
    for body in [
        vec![],
        encode(&&responses[..0]),
        encode(&&responses[..1]),
        encode(&[&responses, &responses[..1]].concat()),
    ] {
        assert!(!driver.verifier.add_body(id, &question, &body));
    }
    assert_eq!(
        (driver.evidence().count_headers(), driver.get_wrong_reply(0), driver.is_open(id)),
        (2, None, true)
    );
}

#[test]
fn an_unsigned_datagram_is_no_claim() {
    let (mut driver, _) = start_returning_sync();
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
    assert!(!driver.verifier.add_body(
        id,
        &WireRequest::Claim,
        &build_body(&build_honest(5), &WireRequest::Claim)
    ));
    assert_eq!(driver.evidence().claims().len(), 2);
}
