//! Attestations, complaints, and the datagrams and signed claims that lists with monitors use.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use superblock_chain::Hash;
use superblock_proof::Prover;
use superblock_responder::{DatagramResponder, StreamResponder, TipSource, split_body};
use superblock_wire::{
    Attestation, Complaint, MAXIMUM_MARK_COUNT, MAXIMUM_MONITOR_COUNT, MAXIMUM_RELAYED_ATTESTATIONS_BYTES,
    Marks, NonceSeed, RelayedAttestations, Request, Response, SignedAttestation,
    datagram::*,
    decode, encode, mark_nonce,
    message::{MAXIMUM_REQUEST_BYTES, MAXIMUM_SIGNED_CLAIM_BYTES, shorten_hash},
    relay::*,
};

use crate::{
    datagram::LargestSource,
    fixture::{PROVER, create_key_pair, get_genesis_hash},
    known_tips::{create_source, request_claim},
    relay::{create_authenticator, create_batch, create_nonce, sign_root},
};

const TAG: Tag = Tag { session: 1, request: 2 };

pub fn create_attestation(source: &dyn TipSource, faulty_count: usize, down_count: usize) -> Attestation {
    let ((claim, details), name_key) = (source.get_claim(), |index| [index as u8; 8]);
    let marks = Marks {
        faulty: (0..faulty_count).map(name_key).collect(),
        down: (faulty_count..faulty_count + down_count).map(name_key).collect(),
    };
    Attestation { claim, details, marks, challenge: [7; 8] }
}

pub fn sign_attestation(attestation: Attestation, nonce: Nonce) -> SignedAttestation {
    attestation.sign(&get_genesis_hash(), &create_key_pair(1), &nonce)
}

fn is_authentic(signed: &SignedAttestation, nonce: Nonce) -> bool {
    let key_pair = create_key_pair(1);
    signed.verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key(), &nonce).is_some()
}

/// Returns `bytes` with each one of its bits changed in turn.
fn flip_bits(bytes: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * bytes.len()).map(move |bit| {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        changed
    })
}

#[test]
fn an_attestation_is_bound_to_its_nonce_its_network_and_both_keys() {
    let attestation = create_attestation(&*PROVER, 1, 2);
    let (signed, genesis) = (sign_attestation(attestation.clone(), [1; 16]), get_genesis_hash());
    let [(key, signing_key), (other_key, other_signing_key)] =
        [1, 2].map(create_key_pair).map(|pair| (pair.public_key(), pair.signing_key()));
    assert_eq!(signed.verify(&genesis, &key, &signing_key, &[1; 16]), Some(&attestation));
    assert_eq!(signed.verify(&genesis, &key, &signing_key, &[2; 16]), None);
    assert_eq!(signed.verify(&Hash::ZERO, &key, &signing_key, &[1; 16]), None);
    assert_eq!(signed.verify(&genesis, &other_key, &signing_key, &[1; 16]), None);
    assert_eq!(signed.verify(&genesis, &key, &other_signing_key, &[1; 16]), None);
}

#[test]
fn every_changed_bit_of_an_attestation_is_rejected() {
    for bytes in flip_bits(encode(&sign_attestation(create_attestation(&*PROVER, 1, 2), [1; 16]))) {
        assert!(!decode(&bytes).is_ok_and(|signed| is_authentic(&signed, [1; 16])));
    }
}

#[test]
fn an_attestation_has_at_most_104_marks_of_both_kinds() {
    for (faulty_count, down_count, expected) in
        [(104, 0, true), (50, 54, true), (105, 0, false), (50, 55, false)]
    {
        let signed = sign_attestation(create_attestation(&*PROVER, faulty_count, down_count), [1; 16]);
        assert_eq!(is_authentic(&signed, [1; 16]), expected, "{faulty_count} and {down_count}");
    }
}

#[test]
fn relayed_attestations_verify_only_for_the_nonce_of_their_leaf() {
    let batch = create_batch(5);
    let signed = sign_attestation(create_attestation(&*PROVER, 0, 1), batch.root());
    let reply: RelayedAttestations =
        decode(&encode(&batch.build_attestation_reply(3, [(2, &signed)]))).unwrap();
    assert_eq!(Vec::from_iter(reply.list_attestations()), [(2, &signed)]);
    let is_valid =
        |index| reply.compute_root(&create_nonce(index)).is_some_and(|root| is_authentic(&signed, root));
    assert_eq!([2, 3, 4].map(is_valid), [false, true, false]);
}

#[test]
fn the_largest_reply_of_a_relay_is_within_its_limit_and_further_attestations_are_ignored() {
    let batch = create_batch(MAXIMUM_RELAY_BATCH_LENGTH);
    let signed =
        sign_attestation(create_attestation(&LargestSource, 50, MAXIMUM_MARK_COUNT - 50), batch.root());
    let build_reply = |count| {
        batch.build_attestation_reply(
            MAXIMUM_RELAY_BATCH_LENGTH - 1,
            (0..count).map(|position| (position, &signed)),
        )
    };
    let length = encode(&Response::Attestations(build_reply(MAXIMUM_MONITOR_COUNT))).len();
    assert!(length <= MAXIMUM_RELAYED_ATTESTATIONS_BYTES, "length is {length}");
    assert_eq!(build_reply(MAXIMUM_MONITOR_COUNT + 1).list_attestations().count(), MAXIMUM_MONITOR_COUNT);
}

/// A monitor with the largest attestation, which also relays its own.
#[derive(Default)]
struct MonitorSource(Mutex<Vec<Complaint>>);

impl TipSource for MonitorSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        PROVER.clone()
    }

    fn get_list_version(&self) -> u64 {
        u64::MAX
    }

    fn build_attestation(&self) -> Option<Attestation> {
        Some(create_attestation(&LargestSource, 50, MAXIMUM_MARK_COUNT - 50))
    }

    fn relay_attestations(&self, request: &RelayRequest) -> RelayedAttestations {
        let batch = RelayBatch::new(&[request.nonce]);
        let signed = sign_attestation(self.build_attestation().unwrap(), batch.root());
        batch.build_attestation_reply(0, (0..request.peers.len()).map(|position| (position, &signed)))
    }

    fn add_complaint(&self, complaint: &Complaint) {
        self.0.lock().unwrap().push(complaint.clone());
    }
}

/// Returns the replies to `request`. They must not amplify one without a cookie, which is invalid without its padding.
fn send_datagram(source: &dyn TipSource, request: &DatagramRequest) -> Vec<DatagramReply> {
    let (responder, datagram) =
        (DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [0; 16]), request.encode());
    assert_eq!(DatagramRequest::decode(&datagram).as_ref(), Some(request));
    assert_eq!(DatagramRequest::decode(&datagram[..datagram.len() - 1]), None);
    assert_eq!(COOKIELESS_REQUESTS.contains(&datagram[0]), request.get_cookie().is_none());
    let replies = responder.respond_to_datagram(
        source,
        Duration::ZERO,
        SocketAddr::from(([127, 0, 0, 1], 1)),
        &datagram,
    );
    assert!(request.get_cookie().is_some() || replies.concat().len() <= AMPLIFICATION_LIMIT * datagram.len());
    assert!(replies.iter().all(|reply| DatagramRequest::decode(reply).is_none()));
    replies.iter().map(|reply| DatagramReply::decode(reply).unwrap()).collect()
}

#[test]
fn a_hello_gives_the_list_version_and_the_cookie_without_which_no_attestation_is_relayed() {
    let source = MonitorSource::default();
    let replies = send_datagram(
        &source,
        &DatagramRequest::Hello { tag: TAG, nonce: [0; 16], wait_limit_ms: None, attest: None },
    );
    let [DatagramReply::Hello { tag: TAG, status }] = replies[..] else { panic!("{replies:?}") };
    let cookie = status.ticket.cookie;
    assert_eq!(status.list_version, u64::MAX);
    let request = RelayRequest { nonce: [1; 16], peers: vec![[0; 8]; MAXIMUM_MONITOR_COUNT] };
    let request_attestations = |cookie| {
        send_datagram(
            &source,
            &DatagramRequest::Attest { tag: TAG, cookie, request: request.clone(), tail: None },
        )
    };
    assert_eq!(request_attestations(Cookie::default()), [DatagramReply::Unavailable { tag: TAG }]);
    let body = encode(&source.relay_attestations(&request));
    assert_eq!(request_attestations(cookie), Vec::from_iter(split_body(TAG, &body, 0, u32::MAX)));
}

#[test]
fn a_hello_pays_for_one_datagram_of_attestations() {
    let create_hello = |monitor_count| {
        let attest = Some(RelayRequest { nonce: [1; 16], peers: vec![[0; 8]; monitor_count] });
        DatagramRequest::Hello { tag: TAG, nonce: [0; 16], wait_limit_ms: None, attest }
    };
    let replies = send_datagram(&*PROVER, &create_hello(3));
    assert!(
        matches!(replies[..], [DatagramReply::Hello { status, .. }, DatagramReply::Data { .. }] if status.is_attesting)
    );
    let replies = send_datagram(&MonitorSource::default(), &create_hello(MAXIMUM_MONITOR_COUNT));
    let [DatagramReply::Hello { .. }, DatagramReply::Data { chunk, .. }] = &replies[..] else {
        panic!("{replies:?}")
    };
    assert_eq!(decode::<RelayedAttestations>(&chunk.bytes).unwrap().list_attestations().count(), 1);
    let datagram = create_hello(3).encode();
    assert!(AMPLIFICATION_LIMIT * datagram.len() >= replies[0].encode().len() + MAXIMUM_DATAGRAM_SIZE);
    assert_eq!(DatagramRequest::decode(&datagram[..datagram.len() - 1]), None);
    assert_eq!(DatagramRequest::decode(&create_hello(MAXIMUM_MONITOR_COUNT + 1).encode()), None);
}

#[test]
fn an_attestation_with_the_most_marks_displaces_no_other() {
    let batch = RelayBatch::new(&[[1; 16]]);
    let signed = [MAXIMUM_MARK_COUNT, 9, 9]
        .map(|count| sign_attestation(create_attestation(&*PROVER, count, 0), batch.root()));
    let bytes =
        batch.build_attestation_reply(0, signed.iter().enumerate()).encode_within(CHUNK_LENGTH as usize);
    let reply = decode::<RelayedAttestations>(&bytes).unwrap();
    assert_eq!(Vec::from_iter(reply.list_attestations().map(|(position, _)| position)), [1, 2]);
}

#[test]
fn a_request_for_attestations_names_at_most_7_monitors() {
    let request = RelayRequest { nonce: [1; 16], peers: vec![[0; 8]; MAXIMUM_MONITOR_COUNT + 1] };
    assert_eq!(
        DatagramRequest::decode(
            &DatagramRequest::Attest { tag: TAG, cookie: Cookie::default(), request, tail: None }.encode()
        ),
        None
    );
}

#[test]
fn only_a_monitor_attests_and_its_largest_attestation_fits_one_datagram() {
    let request = DatagramRequest::Attestation { tag: TAG, nonce: [1; 16] };
    assert_eq!(send_datagram(&*PROVER, &request), [DatagramReply::Unavailable { tag: TAG }]);
    let replies = send_datagram(&MonitorSource::default(), &request);
    assert!(
        matches!(&replies[..], [DatagramReply::Attestation { tag: TAG, signed, .. }] if is_authentic(signed, [1; 16]))
    );
}

#[test]
fn the_mac_of_a_relays_request_covers_its_subject() {
    let [sender, receiver] =
        [(1, 2), (2, 1)].map(|(local, peer)| create_authenticator(&get_genesis_hash(), local, peer));
    let mut request = sender.create_request(Subject::Attestation, TAG, [1; 16], Cookie::default());
    assert_eq!(PeerRequest::decode(&request.encode()), Some(request));
    assert_eq!(
        DatagramRequest::decode(&request.encode()),
        Some(DatagramRequest::Attestation { tag: TAG, nonce: [1; 16] })
    );
    assert!(receiver.verify_request(&request));
    request.subject = Subject::Claim;
    assert!(!receiver.verify_request(&request));
}

pub fn create_seed(challenge_count: usize) -> NonceSeed {
    NonceSeed { salt: [3; 16], challenges: (0..challenge_count).map(|index| [index as u8; 8]).collect() }
}

/// Returns a complaint about a claim with known tips.
pub fn create_direct_complaint(seed: NonceSeed) -> Complaint {
    let reply = DatagramReply::decode(&request_claim(&create_source(5), seed.derive_nonce()).1);
    let Some(DatagramReply::Claim { signed, .. }) = reply else { panic!("{reply:?}") };
    Complaint::new(&create_key_pair(1).public_key(), seed, None, signed)
}

/// Returns a complaint about a claim that a relay has fetched for `batch_length` clients.
pub fn create_relayed_complaint(seed: NonceSeed, batch_length: usize) -> Complaint {
    let batch =
        RelayBatch::new(&Vec::from_iter((1..batch_length).map(create_nonce).chain([seed.derive_nonce()])));
    let signed = sign_root(1, 0, batch.root(), batch_length.min(MAXIMUM_SIGNED_BATCH_LENGTH));
    let reply = batch.build_reply(batch_length - 1, [(0, &signed)]);
    Complaint::new(&create_key_pair(1).public_key(), seed, Some(&reply), signed)
}

fn verify_complaint(complaint: &Complaint, key_byte: u8) -> bool {
    let key_pair = create_key_pair(key_byte);
    complaint.peer == shorten_key(&key_pair.public_key())
        && complaint.verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key()).is_some()
}

#[test]
fn a_derived_nonce_asks_for_known_tips_and_depends_on_the_salt_and_each_challenge() {
    let other_salt = NonceSeed { salt: [4; 16], ..create_seed(2) };
    let other_challenge = NonceSeed { challenges: vec![[9; 8], [1; 8]], ..create_seed(2) };
    let mut nonces = Vec::from(
        [create_seed(1), create_seed(2), other_salt, other_challenge].map(|seed| seed.derive_nonce()),
    );
    assert!(nonces.iter().all(|nonce| mark_nonce(*nonce) == *nonce));
    nonces.sort_unstable();
    nonces.dedup();
    assert_eq!(nonces.len(), 4);
}

#[test]
fn every_changed_bit_of_a_complaint_is_rejected() {
    for complaint in [create_direct_complaint(create_seed(2)), create_relayed_complaint(create_seed(2), 4)] {
        assert_eq!([1, 2].map(|key_byte| verify_complaint(&complaint, key_byte)), [true, false]);
        assert_eq!(decode(&encode(&complaint)).as_ref(), Ok(&complaint));
        for bytes in flip_bits(encode(&complaint)) {
            assert!(!decode(&bytes).is_ok_and(|changed| verify_complaint(&changed, 1)));
        }
    }
}

#[test]
fn the_largest_complaints_reach_a_monitor_by_either_carrier() {
    let seed = create_seed(MAXIMUM_MONITOR_COUNT);
    for complaint in
        [create_direct_complaint(seed.clone()), create_relayed_complaint(seed, MAXIMUM_RELAY_BATCH_LENGTH)]
    {
        let (source, boxed) = (MonitorSource::default(), Box::new(complaint.clone()));
        assert_eq!(
            send_datagram(&source, &DatagramRequest::Complaint { tag: TAG, complaint: boxed.clone() }),
            []
        );
        let message = encode(&Request::Complaint(boxed));
        assert!(message.len() <= MAXIMUM_REQUEST_BYTES, "the message has {} bytes", message.len());
        assert!(matches!(send_message(&source, &message)[..], [Response::Details { .. }]));
        assert_eq!(*source.0.lock().unwrap(), [complaint.clone(), complaint]);
    }
}

fn send_message(source: &dyn TipSource, message: &[u8]) -> Vec<Response> {
    let messages = StreamResponder::new(create_key_pair(1)).respond(source, message).unwrap();
    messages.iter().map(|message| decode(message).unwrap()).collect()
}

/// A claim of a selected older tip would let anyone complain about an honest peer.
#[test]
fn a_node_signs_only_its_current_claim_with_its_known_tips() {
    let (source, key_pair, nonce) = (create_source(5), create_key_pair(1), mark_nonce([1; 16]));
    let requests = vec![encode(&Request::Ancestry { stored_height: 5 })];
    let create_batch = |tip| Request::SignedBatch { nonce, tip, requests: requests.clone() };
    for request in [Request::SignedClaim { nonce }, create_batch([0; 20])] {
        let responses = send_message(&source, &encode(&request));
        let [response @ Response::SignedClaim { signed, known_tips }] = &responses[..] else {
            panic!("{responses:?}")
        };
        assert!(encode(response).len() <= MAXIMUM_SIGNED_CLAIM_BYTES && !known_tips.is_empty());
        let verify_claim = |signed: SignedClaim| {
            signed.verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key(), &nonce)
        };
        assert_eq!(
            verify_claim(signed.clone().with_known_tips(known_tips.clone())),
            Some(source.get_claim())
        );
        assert_eq!(verify_claim(signed.clone()), None);
    }
    let responses = send_message(&source, &encode(&create_batch(shorten_hash(&PROVER.tip().hash))));
    assert!(matches!(responses[..], [Response::Ancestry(_)]), "{responses:?}");
}

#[test]
fn the_requests_of_lists_with_monitors_keep_their_documented_numbers() {
    let requests = [
        Request::PeerListWithRoles,
        Request::Attest(RelayRequest { nonce: [0; 16], peers: Vec::new() }),
        Request::SignedClaim { nonce: [0; 16] },
        Request::SignedBatch { nonce: [0; 16], tip: [0; 20], requests: Vec::new() },
        Request::Complaint(create_direct_complaint(create_seed(1)).into()),
    ];
    assert_eq!(requests.map(|request| encode(&request)[0]), [16, 17, 18, 19, 20]);
}
