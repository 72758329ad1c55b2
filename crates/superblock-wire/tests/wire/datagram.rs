//! Probes, claim requests and their replies.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
use superblock_chain::Hash;
use superblock_wire::{
    KeyPair,
    message::MAXIMUM_CLAIM_BYTES,
    transport::datagram::{
        Admission, ClaimRequest, DatagramRequest, MAXIMUM_REPLY_SIZE, MAXIMUM_REQUEST_SIZE, Probe, ReplyKey,
    },
};

const GENESIS_HASH: Hash = Hash([1; 32]);
const CLAIM: [u8; MAXIMUM_CLAIM_BYTES] = [7; MAXIMUM_CLAIM_BYTES];

fn create_server_key() -> KeyPair {
    KeyPair::from_private_key([2; 32])
}

fn create_request() -> (Vec<u8>, ReplyKey) {
    let (request, reply_key) =
        ClaimRequest::create(&GENESIS_HASH, &create_server_key().public_key()).unwrap();
    (request.encode(), reply_key)
}

fn build_reply(datagram: &[u8]) -> Option<Vec<u8>> {
    let DatagramRequest::Claim(request) = DatagramRequest::decode(datagram)? else { return None };
    request.encrypt_reply(&GENESIS_HASH, &create_server_key(), &CLAIM).ok()
}

/// Returns `datagram` with a bit flipped in each byte, truncated to each length, and extended.
fn list_mutations(datagram: &[u8]) -> Vec<Vec<u8>> {
    let mut mutations = vec![[datagram, &[0]].concat()];
    for index in 0..datagram.len() {
        for mask in [0x01, 0x80] {
            let mut mutation = datagram.to_vec();
            mutation[index] ^= mask;
            mutations.push(mutation);
        }
        mutations.push(datagram[..index].to_vec());
    }
    mutations
}

#[test]
fn the_largest_claim_is_decrypted_and_has_the_maximum_size() {
    let (request, reply_key) = create_request();
    let reply = build_reply(&request).unwrap();
    assert_eq!((request.len(), reply.len()), (MAXIMUM_REQUEST_SIZE, MAXIMUM_REPLY_SIZE));
    assert_eq!(reply_key.decrypt_reply(&reply).unwrap(), CLAIM);
}

#[test]
fn a_request_for_another_key_or_network_gets_no_reply() {
    for (genesis_hash, key_pair) in [(GENESIS_HASH, KeyPair::generate()), (Hash::ZERO, create_server_key())] {
        let (request, _) = ClaimRequest::create(&genesis_hash, &key_pair.public_key()).unwrap();
        assert_eq!(build_reply(&request.encode()), None);
    }
}

#[test]
fn any_altered_request_or_reply_is_rejected() {
    let (request, reply_key) = create_request();
    for mutation in list_mutations(&request) {
        assert_eq!(build_reply(&mutation), None, "{mutation:?}");
    }
    for mutation in list_mutations(&build_reply(&request).unwrap()) {
        assert_eq!(reply_key.decrypt_reply(&mutation), None, "{mutation:?}");
    }
}

#[test]
fn a_reply_to_another_request_is_rejected() {
    let ((request, _), (_, other_reply_key)) = (create_request(), create_request());
    assert_eq!(other_reply_key.decrypt_reply(&build_reply(&request).unwrap()), None);
}

#[test]
fn a_replayed_request_gets_another_nonce() {
    let (request, reply_key) = create_request();
    let replies = [(); 2].map(|()| build_reply(&request).unwrap());
    assert_ne!(replies[0][1..13], replies[1][1..13]);
    assert!(replies.iter().all(|reply| reply_key.decrypt_reply(reply).is_some()));
}

#[test]
fn no_reply_decodes_as_a_request() {
    let reply = build_reply(&create_request().0).unwrap();
    for length in 0..=reply.len() {
        assert_eq!(DatagramRequest::decode(&reply[..length]), None, "length {length}");
    }
    for admission in [Admission::Admitted, Admission::Busy] {
        assert_eq!(DatagramRequest::decode(&admission.encode()), None);
    }
}

#[test]
fn probes_and_admissions_have_the_documented_bytes() {
    for (probe, byte) in [(Probe::First, 0x01), (Probe::Repeated, 0x02), (Probe::Explicit, 0x04)] {
        assert_eq!(probe.encode(), [byte]);
        assert_eq!(DatagramRequest::decode(&[byte]), Some(DatagramRequest::Probe(probe)));
        assert_eq!((DatagramRequest::decode(&[byte, 0]), Admission::decode(&[byte])), (None, None));
    }
    for (admission, byte) in [(Admission::Admitted, 0x81), (Admission::Busy, 0x82)] {
        assert_eq!((Admission::decode(&[byte]), Admission::decode(&[byte, 0])), (Some(admission), None));
    }
}

/// This client follows `docs/protocol.md`, with the default primitives of `snow`.
#[test]
fn an_independent_client_is_served() {
    let prologue = [b"superblock".as_slice(), &[1], &GENESIS_HASH.0].concat();
    let (server_key, reply_key, mut request) = (create_server_key().public_key(), [9; 32], [0x03; 81]);
    let builder = snow::Builder::new("Noise_N_25519_ChaChaPoly_SHA256".parse().unwrap());
    let builder = builder.prologue(&prologue).unwrap().remote_public_key(&server_key.0).unwrap();
    builder.build_initiator().unwrap().write_message(&reply_key, &mut request[1..]).unwrap();
    let reply = build_reply(&request).unwrap();
    let (nonce, ciphertext) = reply.strip_prefix(&[0x83]).unwrap().split_first_chunk::<12>().unwrap();
    assert_eq!(ChaCha20Poly1305::new(&reply_key.into()).decrypt(nonce.into(), ciphertext).unwrap(), CLAIM);
}
