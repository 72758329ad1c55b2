use std::{net::SocketAddr, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Hash, Header};
use superblock_proof::Prover;
use superblock_responder::{DatagramResponder, TipSource, build_responses, encode_update};
use superblock_wire::{
    Claim, ClaimDetails, Request, SigningKey,
    datagram::*,
    decode, encode,
    message::{ShortHash, shorten_hash},
    relay::RelayRequest,
};

use crate::fixture::{PROVER, create_key_pair, get_genesis_hash};

const TAG: Tag = Tag { session: 0x0102_0304, request: 5 };
const WHOLE_PROOF: ByteRange = ByteRange { rounded_height: 0, offset: 0, length: u32::MAX };
const PROOF_REQUEST: Request = Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: 200 };

fn get_tip() -> ShortHash {
    shorten_hash(&PROVER.tip().hash)
}

fn create_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn create_responder(secret_byte: u8) -> DatagramResponder {
    DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [secret_byte; 16])
}

fn sign_claims(count: u8) -> Vec<SignedClaim> {
    let (claim, details) = PROVER.get_claim();
    let nonces: Vec<Nonce> = (0..count).map(|index| [index; 16]).collect();
    SignedClaim::sign_batch(&get_genesis_hash(), &create_key_pair(1), claim, details, &nonces)
}

fn verify_claim(signed: &SignedClaim, nonce_byte: u8) -> Option<(Claim, ClaimDetails)> {
    let key_pair = create_key_pair(1);
    signed.verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key(), &[nonce_byte; 16])
}

fn request_cookie(responder: &DatagramResponder, now: Duration) -> Cookie {
    let request = DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: None }.encode();
    match DatagramReply::decode(&responder.respond_to_datagram(&*PROVER, now, create_address(1), &request)[0])
    {
        Some(DatagramReply::Claim { cookie, .. }) => cookie,
        reply => panic!("{reply:?}"),
    }
}

#[test]
fn each_claim_of_a_batch_verifies_only_for_its_own_nonce() {
    for count in [1, 2, 3, 5, 31, 32, 33, 70] {
        let signed_claims = sign_claims(count);
        assert_eq!(signed_claims.len(), usize::from(count));
        for (index, signed) in (0..).zip(&signed_claims) {
            assert_eq!(verify_claim(signed, index), Some(PROVER.get_claim()));
            assert_eq!([index ^ 1, 200].map(|nonce_byte| verify_claim(signed, nonce_byte)), [None; 2]);
        }
    }
}

#[test]
fn a_claim_is_bound_to_its_network_and_both_keys() {
    let (signed, own, other) = (&sign_claims(1)[0], create_key_pair(1), create_key_pair(2));
    for (genesis, key, signing_key) in [
        (Hash::ZERO, own.public_key(), own.signing_key()),
        (get_genesis_hash(), other.public_key(), own.signing_key()),
        (get_genesis_hash(), own.public_key(), other.signing_key()),
    ] {
        assert_eq!(signed.verify(&genesis, &key, &signing_key, &[0; 16]), None);
    }
}

#[test]
fn every_changed_bit_of_a_signed_claim_is_rejected() {
    let bytes = encode(&sign_claims(7)[5]);
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(decode(&changed).ok().and_then(|signed| verify_claim(&signed, 5)), None, "bit {bit}");
    }
}

/// Under the neutral element as the key, this signature satisfies the equation for any message.
#[test]
fn a_signing_key_of_small_order_verifies_nothing() {
    let neutral_element: [u8; 32] = std::array::from_fn(|index| u8::from(index == 0));
    let signed: SignedClaim =
        decode(&encode(&(PROVER.get_claim(), neutral_element, [0_u8; 32], 0_u8, 0_u8))).unwrap();
    assert_eq!(
        signed.verify(&Hash::ZERO, &create_key_pair(1).public_key(), &SigningKey(neutral_element), &[0; 16]),
        None
    );
}

/// The longest encoding of every integer, and an update of the largest size.
pub struct LargestSource;

impl TipSource for LargestSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        PROVER.clone()
    }

    fn get_claim(&self) -> (Claim, ClaimDetails) {
        let (mut claim, details) = PROVER.get_claim();
        let limit = u64::MAX;
        claim.tip.header = Header {
            height: limit,
            timestamp: limit,
            parent_timestamp: limit,
            work: u128::MAX,
            nonce: limit,
        };
        (claim, ClaimDetails { list_version: limit, ..details })
    }

    fn find_update(&self, _: &[u8; 20], _: u64, _: Option<BlockChecksum>) -> Option<Arc<[u8]>> {
        Some(vec![0; MAXIMUM_UPDATE_LENGTH as usize].into())
    }
}

#[test]
fn no_request_without_a_valid_cookie_is_amplified_and_the_largest_claim_fills_a_datagram() {
    let mut requests = vec![DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: None }];
    for length in (0..=STRIPE_LENGTH + 1).chain([u32::MAX]) {
        let (range, tip, cookie) = (ByteRange { length, ..WHOLE_PROOF }, get_tip(), Cookie::default());
        requests.push(DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: Some(range) });
        requests.push(DatagramRequest::Data { tag: TAG, tip, range, cookie, checksum: None });
        requests.push(DatagramRequest::Query {
            tag: TAG,
            tip,
            cookie,
            offset: 0,
            length,
            request: PROOF_REQUEST,
        });
    }
    let mut largest_size = 0;
    for request in requests {
        let datagram = request.encode();
        assert_eq!(
            (DatagramRequest::decode(&datagram), read_session(&datagram)),
            (Some(request.clone()), Some(TAG.session))
        );
        assert_eq!(DatagramRequest::decode(&datagram[..datagram.len() - 1]), None);
        let (batch, mut sizes) =
            (vec![(create_address(1), request.clone()); MAXIMUM_SIGNED_BATCH_LENGTH], Vec::new());
        create_responder(0).respond(&LargestSource, Duration::ZERO, &batch, |index, reply| {
            let bytes = reply.encode();
            assert_eq!((DatagramReply::decode(&bytes), DatagramRequest::decode(&bytes)), (Some(reply), None));
            sizes.extend((index == 0).then_some(bytes.len()));
        });
        assert!(sizes.iter().sum::<usize>() <= AMPLIFICATION_LIMIT * datagram.len(), "{request:?}");
        largest_size = sizes[0].max(largest_size);
    }
    assert_eq!(largest_size, MAXIMUM_DATAGRAM_SIZE);
}

#[test]
fn a_range_is_clipped_to_its_body() {
    let (responder, tip) = (create_responder(0), get_tip());
    let cookie = request_cookie(&responder, Duration::ZERO);
    assert_ranges_are_clipped(&encode_update(&PROVER, 0).unwrap(), |offset, length| DatagramRequest::Data {
        tag: TAG,
        tip,
        range: ByteRange { offset, length, ..WHOLE_PROOF },
        cookie,
        checksum: None,
    });
    let body = encode(&build_responses(&PROVER, true, &PROOF_REQUEST).unwrap());
    assert_ranges_are_clipped(&body, |offset, length| DatagramRequest::Query {
        tag: TAG,
        tip,
        cookie,
        offset,
        length,
        request: PROOF_REQUEST,
    });
}

fn respond_to_request(request: &DatagramRequest) -> Vec<Vec<u8>> {
    create_responder(0).respond_to_datagram(&*PROVER, Duration::ZERO, create_address(1), &request.encode())
}

fn assert_ranges_are_clipped(body: &[u8], create_request: impl Fn(u32, u32) -> DatagramRequest) {
    let body_length = body.len() as u32;
    for (offset, length) in [
        (0, u32::MAX),
        (0, LARGE_CHUNKS_LENGTH),
        (5, CHUNK_LENGTH),
        (7, 0),
        (body_length - 1, 9),
        (u32::MAX, u32::MAX),
    ] {
        let mut next_offset = offset.min(body_length);
        let replies = respond_to_request(&create_request(offset, length));
        let size = if length == LARGE_CHUNKS_LENGTH { LARGE_DATAGRAM_SIZE } else { MAXIMUM_DATAGRAM_SIZE };
        assert!(replies[..replies.len() - 1].iter().all(|reply| reply.len() == size));
        assert_eq!(get_segment_size(&replies.concat()), size);
        for reply in replies {
            let Some(DatagramReply::Data { tag: TAG, chunk }) = DatagramReply::decode(&reply) else {
                panic!("expected data")
            };
            assert_eq!((chunk.offset, chunk.body_length), (next_offset, body_length));
            assert!(body[next_offset as usize..].starts_with(&chunk.bytes));
            next_offset += chunk.bytes.len() as u32;
        }
        assert_eq!(next_offset, offset.saturating_add(length).min(body_length));
    }
}

#[test]
fn a_query_of_another_kind_or_about_an_unknown_tip_is_unavailable() {
    let cookie = request_cookie(&create_responder(0), Duration::ZERO);
    for (tip, request) in [
        ([0; 20], PROOF_REQUEST),
        (get_tip(), Request::Claim),
        (get_tip(), Request::Argument { after_height: 0 }),
        (get_tip(), Request::Inclusion { id: Hash::ZERO, stable_height: 0 }),
    ] {
        let query = DatagramRequest::Query { tag: TAG, tip, cookie, offset: 0, length: 1, request };
        assert_eq!(respond_to_request(&query), [DatagramReply::Unavailable { tag: TAG }.encode()]);
    }
}

#[test]
fn a_data_request_decodes_only_with_a_tip_and_a_cookie() {
    for (tip, cookie) in
        [(None, None), (Some([1_u8; 20]), None), (None, Some([2_u8; 8])), (Some([1; 20]), Some([2; 8]))]
    {
        let datagram = encode(&(0x12_u8, [0_u8; 8], tip, WHOLE_PROOF, cookie));
        let expected = tip.and(cookie).map(|_| datagram.clone());
        let padded_datagram = [datagram, vec![0; 1100]].concat();
        assert_eq!(DatagramRequest::decode(&padded_datagram).map(|request| request.encode()), expected);
    }
}

#[test]
fn a_chunk_outside_its_body_does_not_decode() {
    for (body_length, offset) in [(10, 9), (10, u32::MAX), (MAXIMUM_BODY_LENGTH + 1, 0)] {
        let chunk = Chunk { body_length, offset, bytes: vec![0; 2] };
        assert_eq!(DatagramReply::decode(&DatagramReply::Data { tag: TAG, chunk }.encode()), None);
    }
}

#[test]
fn a_cookie_binds_the_address_and_the_machine_and_expires() {
    let cookie = request_cookie(&create_responder(0), COOKIE_LIFETIME / 2);
    let request =
        DatagramRequest::Data { tag: TAG, tip: get_tip(), range: WHOLE_PROOF, cookie, checksum: None }
            .encode();
    for (secret_byte, address, now, is_valid) in [
        (0, create_address(1), COOKIE_LIFETIME * 3 / 2 - Duration::from_secs(1), true),
        (0, create_address(1), COOKIE_LIFETIME * 3 / 2, false),
        (0, create_address(2), COOKIE_LIFETIME, false),
        (0, ([127, 0, 0, 2], 1).into(), COOKIE_LIFETIME, false),
        (1, create_address(1), COOKIE_LIFETIME, false),
    ] {
        let replies = create_responder(secret_byte).respond_to_datagram(&*PROVER, now, address, &request);
        assert_eq!(replies != [DatagramReply::Unavailable { tag: TAG }.encode()], is_valid);
    }
}

#[test]
fn flags_change_no_field_of_a_request() {
    let claim = DatagramRequest::Claim { tag: TAG, nonce: [255; 16], stripe: None };
    let cookie = decode(&[255; 8]).unwrap();
    let data = DatagramRequest::Data { tag: TAG, tip: get_tip(), range: WHOLE_PROOF, cookie, checksum: None };
    for (request, accepts_overload_mark) in [(&claim, true), (&claim, false), (&data, false)] {
        for (follows_loss, accepts_wait) in [(false, false), (true, false), (false, true)] {
            let flags = RequestFlags { accepts_overload_mark, follows_loss, accepts_wait };
            let datagram = request.encode_with_flags(flags);
            assert_eq!(DatagramRequest::decode_with_flags(&datagram), Some((request.clone(), flags)));
            assert_eq!(datagram == request.encode(), flags == RequestFlags::default());
        }
    }
}

#[test]
fn a_bundle_returns_any_requests_with_a_cookie_that_fit_and_gets_their_replies() {
    let (cookie, mut random) =
        (request_cookie(&create_responder(0), Duration::ZERO), StdRng::seed_from_u64(1));
    let respond = |packet: &[u8]| {
        create_responder(0).respond_to_datagram(&*PROVER, Duration::ZERO, create_address(1), packet)
    };
    for _ in 0..200 {
        let mut build_request = || {
            let peers = vec![random.random(); random.random_range(0..=32)];
            let (tag, request) =
                (Tag { request: random.random(), ..TAG }, RelayRequest { nonce: random.random(), peers });
            DatagramRequest::Relay { tag, cookie, request }.encode()
        };
        let mut requests = vec![build_request()];
        let mut packet = requests[0].clone();
        for request in std::iter::repeat_with(build_request) {
            let Some(bundle) = extend_bundle(&packet, &request) else { break };
            requests.push(request);
            packet = bundle;
            assert!(packet.len() <= MAXIMUM_DATAGRAM_SIZE && DatagramRequest::decode(&packet).is_none());
            assert_eq!(Vec::from_iter(split_bundle(&packet)), requests);
            assert_eq!(
                respond(&packet),
                Vec::from_iter(requests.iter().flat_map(|request| respond(request)))
            );
            assert!(respond(&packet[..packet.len() - 1]).is_empty());
        }
        assert_eq!(requests.len(), MAXIMUM_BUNDLE_LENGTH);
    }
}

#[test]
fn a_bundle_that_nests_or_has_a_request_without_a_cookie_or_five_requests_gets_no_reply() {
    let data = DatagramRequest::Data {
        tag: TAG,
        tip: get_tip(),
        range: WHOLE_PROOF,
        cookie: Cookie::default(),
        checksum: None,
    }
    .encode();
    let claim = DatagramRequest::Claim { tag: TAG, nonce: [0; 16], stripe: None }.encode();
    let bundle = extend_bundle(&data, &data).unwrap();
    assert_eq!([extend_bundle(&data, &claim), extend_bundle(&claim, &data)], [None, None]);
    for (requests, expected_count) in
        [(vec![&data; 4], 4), (vec![&data; 5], 0), (vec![&data, &claim], 0), (vec![&data, &bundle], 0)]
    {
        let packet = [&bundle[..9], &encode(&requests)].concat();
        let replies =
            create_responder(0).respond_to_datagram(&*PROVER, Duration::ZERO, create_address(1), &packet);
        assert_eq!(replies.len(), expected_count);
        assert!(replies.concat().len() < packet.len());
    }
}

#[test]
fn a_checksum_is_padding_and_leaves_the_last_byte_to_the_flags() {
    let create_request = |checksum| DatagramRequest::Data {
        tag: TAG,
        tip: get_tip(),
        range: WHOLE_PROOF,
        cookie: Cookie::default(),
        checksum,
    };
    for checksum in (0..=u16::MAX).step_by(257).map(|value| Some(value.to_be_bytes())).chain([None]) {
        for (follows_loss, accepts_wait) in [(false, false), (true, false), (false, true)] {
            let flags = RequestFlags { follows_loss, accepts_wait, ..RequestFlags::default() };
            let datagram = create_request(checksum).encode_with_flags(flags);
            assert!(datagram.starts_with(&create_request(None).encode()));
            assert_eq!(
                DatagramRequest::decode_with_flags(&datagram),
                Some((create_request(checksum), flags))
            );
        }
    }
}

#[test]
fn only_a_data_request_and_a_relay_request_form_a_joint_bundle_which_gets_the_same_replies() {
    let (responder, tip) = (create_responder(0), get_tip());
    let cookie = request_cookie(&responder, Duration::ZERO);
    let data = DatagramRequest::Data { tag: TAG, tip, range: WHOLE_PROOF, cookie, checksum: None }.encode();
    let request = RelayRequest { nonce: [1; 16], peers: vec![[2; 8]] };
    let relay = DatagramRequest::Relay { tag: TAG, cookie, request }.encode();
    let respond =
        |packet: &[u8]| responder.respond_to_datagram(&*PROVER, Duration::ZERO, create_address(1), packet);
    for (first, second, expected) in [(&data, &relay, true), (&relay, &data, false), (&data, &data, false)] {
        let bundle = extend_bundle(first, second).unwrap();
        let mut packet = bundle.clone();
        mark_joint_bundle(&mut packet, 700);
        assert_eq!(
            [&bundle, &packet].map(|own| find_joint_tail_length(own)),
            [None, expected.then_some(700)]
        );
        assert_eq!(respond(&packet), respond(&bundle));
        assert_eq!(find_joint_tail_length(&extend_bundle(&packet, &data).unwrap()), None);
    }
}

#[test]
fn a_reply_is_packed_exactly_if_the_last_packet_has_room_and_is_split_off_again() {
    let encode_body = |body: &[u8], length| {
        Vec::from_iter(superblock_responder::split_body(TAG, body, 0, length).map(|reply| reply.encode()))
    };
    let claims = encode_body(&[0x92; 700], MAXIMUM_BODY_LENGTH).remove(0);
    for (body_length, length) in
        (1..3000).flat_map(|count| [(count, MAXIMUM_BODY_LENGTH), (count, LARGE_CHUNKS_LENGTH)])
    {
        let mut expected = encode_body(&vec![0x92; body_length], length);
        let (mut replies, size) = (expected.concat(), expected[0].len().max(MAXIMUM_DATAGRAM_SIZE));
        let (packet_count, fits) = (expected.len(), expected.last().unwrap().len() + claims.len() <= size);
        assert_eq!(pack_reply(&mut replies, &claims), fits, "body_length is {body_length}");
        expected.extend(fits.then(|| claims.clone()));
        let packets = replies.chunks(get_segment_size(&replies));
        assert_eq!(packets.len(), packet_count);
        assert_eq!(Vec::from_iter(packets.flat_map(split_replies)), expected);
    }
}
