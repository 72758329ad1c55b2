//! Checks that forgers send well-formed responses, and that each fault has its effect.

use std::time::Duration;

use clap::ValueEnum;
use superblock_proof::{OpeningRequest, Proof};
use superblock_responder::{DatagramResponder, StreamResponder, build_claim};
use superblock_wire::{
    KeyPair, Request, Response,
    datagram::{ByteRange, DatagramReply, DatagramRequest, STRIPE_LENGTH, Tag},
    decode, encode,
    message::{encode_batch, shorten_hash},
};

use super::{
    super::*,
    chains::{HONEST, build_adversaries, build_options, describe_adversary},
};

const NONCE: [u8; 16] = [7; 16];

fn create_key_pair() -> KeyPair {
    KeyPair::from_private_key([1; 32])
}

fn build_batch(tip: Option<BlockReference>, requests: &[Request]) -> Request {
    let tip = tip.map(|tip| shorten_hash(&tip.hash));
    decode(&encode_batch(tip, &mut requests.iter().map(encode).collect())).unwrap()
}

fn build_adversary(strategy: Strategy, fault: Fault, datagram_fault: DatagramFault) -> Arc<Adversary> {
    let (fault, datagram_fault) = (Some(fault), Some(datagram_fault));
    let options = AdversaryOptions { fault, datagram_fault, ..build_options(strategy, 1) };
    Adversary::build(options, HONEST.view().clone()).unwrap()
}

fn start_session(adversary: &Arc<Adversary>) -> Session {
    Session::new(adversary.clone(), create_key_pair(), 1)
}

fn decode_last_response(actions: &[Action]) -> Response {
    decode(actions.last().unwrap().get_message().unwrap()).unwrap()
}

/// A forger that is eliminated for its encoding tests no rule of the client.
#[test]
fn every_forger_opens_each_block_that_it_can() {
    let consensus = HONEST.view().consensus();
    let strategies =
        Strategy::ALL.iter().filter(|strategy| !matches!(strategy, Strategy::Stale | Strategy::Mixed));
    for (&strategy, seed) in strategies.flat_map(|strategy| (0..12).map(move |seed| (strategy, seed))) {
        let options = AdversaryOptions { fault: Some(Fault::None), ..build_options(strategy, seed) };
        let adversary = Adversary::build(options, HONEST.view().clone()).unwrap();
        let (history, tip) = (adversary.tips[0].history_prover.view(), adversary.prover().proof().tip());
        let is_forged_and_solved = |height: &u64| {
            let record = history.read_record(*height).unwrap();
            HONEST.view().read_record(*height) != Ok(record)
                && consensus.check_header(&record.header, &record.hash).is_ok()
        };
        let last_common_height = adversary.fork_height().min(tip.header.height - 1);
        let mut height_lists = vec![Vec::new(), vec![last_common_height]];
        if is_forged_and_solved(&(tip.header.height - 1)) {
            height_lists.push(vec![last_common_height, tip.header.height - 1]);
        }
        for heights in height_lists {
            let request =
                OpeningRequest { heights, prefix_sizes: vec![last_common_height], work_points: Vec::new() };
            let actions = start_session(&adversary).respond(&Request::Opening(request.clone()));
            let Response::Opening(opening) = decode_last_response(&actions) else { panic!("{actions:?}") };
            let result = opening.verify(consensus, &tip.header, tip.hash, &request).map(drop);
            assert_eq!(result, Ok(()), "{request:?} {}", describe_adversary(&adversary));
        }
    }
}

#[test]
fn every_fault_changes_the_impostors_answers() {
    let proof_request = Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: 200 };
    let requests = [
        build_batch(None, &[Request::Details, Request::Claim]),
        build_batch(
            Some(HONEST.tip()),
            &[proof_request.clone(), proof_request, Request::Ancestry { stored_height: 100 }],
        ),
    ];
    let mut responder = StreamResponder::new(create_key_pair());
    let honest_actions = requests.each_ref().map(|request| {
        responder
            .respond(&*HONEST, &encode(request))
            .unwrap()
            .into_iter()
            .map(Action::Send)
            .collect::<Vec<_>>()
    });
    for &fault in Fault::value_variants() {
        let mut session = start_session(&build_adversary(Strategy::Impostor, fault, DatagramFault::None));
        let actions = requests.each_ref().map(|request| session.respond(request));
        assert!(actions[0].ends_with(&honest_actions[0]), "{fault}");
        assert_eq!(actions[1] == honest_actions[1], fault == Fault::None, "{fault}");
    }
}

#[test]
fn an_unknown_tip_comes_with_an_ever_heavier_claim_whose_proof_verifies() {
    let adversary = build_adversary(Strategy::Impostor, Fault::UnknownTip, DatagramFault::None);
    let (mut session, tips) = (start_session(&adversary), Vec::from_iter(adversary.provers()));
    let requests = vec![Request::Ancestry { stored_height: 100 }; 8];
    for [claimed, next] in tips.array_windows() {
        let actions = session.respond(&build_batch(Some(claimed.tip()), &requests));
        let Response::UnknownTip { claim, .. } = decode_last_response(&actions) else {
            panic!("{actions:?}")
        };
        assert_eq!(claim, build_claim(next, true));
        assert!(next.tip().work > claimed.tip().work);
        assert_eq!(
            Proof::verify_file(HONEST.view().consensus(), &next.proof().encode_file()).map(drop),
            Ok(())
        );
    }
    let actions = session.respond(&build_batch(Some(tips[RISING_TIP_COUNT - 1].tip()), &requests));
    assert_eq!(actions.last(), Some(&Action::StaySilent));
}

#[test]
fn late_responses_meet_the_clients_timeouts() {
    let options = superblock_client_core::sync::SyncOptions::default();
    for adversary in build_adversaries(Strategy::Stall).chain(build_adversaries(Strategy::StallingRival)) {
        let requests = [Request::Ancestry { stored_height: 100 }, Request::Ancestry { stored_height: 200 }];
        let actions = start_session(&adversary).respond(&build_batch(Some(adversary.tip()), &requests));
        let delays = actions.iter().filter_map(|action| match action {
            Action::Delay(delay) => Some(*delay),
            _ => None,
        });
        let delay: Duration = delays.sum();
        let is_just_in_time = (options.request_timeout * 4 / 5..options.request_timeout).contains(&delay);
        assert!(delay.is_zero() || is_just_in_time, "{delay:?} {}", describe_adversary(&adversary));
    }
}

#[test]
fn every_datagram_fault_changes_the_impostors_replies_or_its_streams() {
    let (key_pair, genesis) = (create_key_pair(), HONEST.view().consensus().genesis().hash);
    let range = ByteRange { rounded_height: 1024, offset: 0, length: STRIPE_LENGTH };
    let responder = DatagramResponder::new(genesis, key_pair.clone(), [0; 16]);
    let respond_honestly = |request: &[u8]| {
        responder.respond_to_datagram(&*HONEST, Duration::ZERO, "127.0.0.1:0".parse().unwrap(), request)
    };
    let (tag, tip) = (Tag::default(), shorten_hash(&HONEST.tip().hash));
    let claim_request = DatagramRequest::Claim { tag, nonce: NONCE, stripe: Some(range) }.encode();
    let Some(DatagramReply::Claim { cookie, .. }) =
        DatagramReply::decode(&respond_honestly(&claim_request)[0])
    else {
        panic!("expected a claim")
    };
    let requests =
        [claim_request, DatagramRequest::Data { tag, tip, range, cookie, checksum: None }.encode()];
    let honest_replies = requests.each_ref().map(|request| {
        Vec::from_iter(respond_honestly(request).into_iter().map(|reply| (Duration::ZERO, reply)))
    });
    let batch = build_batch(Some(HONEST.tip()), &[Request::Claim]);
    let honest_actions = [Action::Send(encode(&Response::Claim(build_claim(&HONEST, true))))];
    for &fault in DatagramFault::value_variants() {
        use DatagramFault::*;
        let adversary = build_adversary(Strategy::Impostor, Fault::None, fault);
        let replies = requests.each_ref().map(|request| adversary.respond_to_datagram(&key_pair, request, 1));
        let has_authentic_claim = replies[0].iter().any(|(_, reply)| match DatagramReply::decode(reply) {
            Some(DatagramReply::Claim { signed, .. }) => {
                signed.verify(&genesis, &key_pair.public_key(), &key_pair.signing_key(), &NONCE).is_some()
            }
            _ => false,
        });
        let is_unauthentic =
            matches!(fault, Ignore | LateFallback | Garbage | Oversized | BadSignature | Replay);
        assert_eq!(has_authentic_claim, !is_unauthentic, "{fault}");
        let is_stream_fault = matches!(fault, RefuseStream | ResetStream | SilentStream | LateStream);
        assert_eq!(replies == honest_replies, is_stream_fault || fault == None, "{fault}");
        let actions = start_session(&adversary).respond(&batch);
        assert_eq!(actions != honest_actions, is_stream_fault || fault == OtherTip, "{fault}");
    }
}

#[test]
fn every_fault_changes_the_impostors_replies_to_queries() {
    let key_pair = create_key_pair();
    let list_replies = |fault| {
        let adversary = build_adversary(Strategy::Impostor, fault, DatagramFault::None);
        let claim_request = DatagramRequest::Claim { tag: Tag::default(), nonce: NONCE, stripe: None };
        let claim = adversary.respond_to_datagram(&key_pair, &claim_request.encode(), 1);
        let Some(DatagramReply::Claim { cookie, .. }) = DatagramReply::decode(&claim[0].1) else {
            panic!("{fault} sent no claim")
        };
        let requests = [
            Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: 100 },
            Request::Ancestry { stored_height: 100 },
        ];
        let queries = (0..16).zip(requests.into_iter().cycle()).map(|(session, request)| {
            let (tag, tip) = (Tag { session, request: 0 }, shorten_hash(&HONEST.tip().hash));
            DatagramRequest::Query { tag, tip, cookie, offset: 0, length: u32::MAX, request }.encode()
        });
        Vec::from_iter(queries.map(|query| (adversary.respond_to_datagram(&key_pair, &query, 1), query)))
    };
    let responder =
        DatagramResponder::new(HONEST.view().consensus().genesis().hash, key_pair.clone(), [0; 16]);
    for &fault in Fault::value_variants() {
        let is_honest = list_replies(fault).into_iter().all(|(replies, query)| {
            let address = "127.0.0.1:0".parse().unwrap();
            let expected = responder.respond_to_datagram(&*HONEST, Duration::ZERO, address, &query);
            replies.into_iter().eq(expected.into_iter().map(|reply| (Duration::ZERO, reply)))
        });
        assert_eq!(is_honest, fault == Fault::None, "{fault}");
    }
}

/// An unsigned claim, or silence towards a hello, would eliminate a staller before it has stalled anything.
#[test]
fn staller_signs_each_claim_over_noise_and_answers_as_an_entry() {
    let (key_pair, genesis) = (create_key_pair(), HONEST.view().consensus().genesis().hash);
    let verify_work = |actions: &[Action]| {
        let Response::SignedClaim { signed, .. } = decode_last_response(actions) else {
            panic!("{actions:?}")
        };
        signed
            .verify(&genesis, &key_pair.public_key(), &key_pair.signing_key(), &NONCE)
            .unwrap()
            .0
            .tip
            .header
            .work
    };
    let options = (0..).map(|seed| AdversaryOptions {
        fault: Some(Fault::UnknownTip),
        ..build_options(Strategy::Stall, seed)
    });
    let mut adversaries = options.map(|options| Adversary::build(options, HONEST.view().clone()).unwrap());
    let adversary = adversaries.find(|adversary| adversary.variant().contains("FromResponse(1)")).unwrap();
    let (mut session, work) = (start_session(&adversary), adversary.tip().work);
    assert_eq!(
        verify_work(&session.respond(&build_batch(None, &[Request::SignedClaim { nonce: NONCE }]))),
        work
    );
    let requests = vec![encode(&Request::Ancestry { stored_height: 1 })];
    let batch = Request::SignedBatch { nonce: NONCE, tip: shorten_hash(&adversary.tip().hash), requests };
    assert!(verify_work(&session.respond(&batch)) > work);

    let adversary = build_adversary(Strategy::Stall, Fault::Silence, DatagramFault::Ignore);
    let request = Request::Attest(superblock_wire::relay::RelayRequest { nonce: NONCE, peers: Vec::new() });
    assert!(matches!(
        decode_last_response(&start_session(&adversary).respond(&request)),
        Response::Attestations(_)
    ));
    let replies = adversary.respond_to_datagram(
        &key_pair,
        &DatagramRequest::Hello { tag: Tag::default(), nonce: [0; 16], wait_limit_ms: None, attest: None }
            .encode(),
        1,
    );
    assert!(matches!(DatagramReply::decode(&replies[0].1), Some(DatagramReply::Hello { .. })));
}
