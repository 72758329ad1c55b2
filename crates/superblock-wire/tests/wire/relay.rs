use superblock_chain::Hash;
use superblock_responder::TipSource;
use superblock_wire::{ClaimDetails, datagram::*, decode, encode, relay::*};

use crate::fixture::{PROVER, create_key_pair, get_genesis_hash};

pub fn create_nonce(index: usize) -> Nonce {
    (index as u128).to_be_bytes()
}

pub fn create_batch(length: usize) -> RelayBatch {
    RelayBatch::new(&Vec::from_iter((0..length).map(create_nonce)))
}

/// Returns the claim for `root` of the key with `key_byte`, as one of `nonce_count` under its signature.
pub fn sign_root(key_byte: u8, list_version: u64, root: Nonce, nonce_count: usize) -> SignedClaim {
    let (claim, details) = PROVER.get_claim();
    let details = ClaimDetails { list_version, ..details };
    let nonces = Vec::from_iter((1..nonce_count).map(create_nonce).chain([root]));
    SignedClaim::sign_batch(&get_genesis_hash(), &create_key_pair(key_byte), claim, details, &nonces)
        .remove(nonce_count - 1)
}

pub fn create_authenticator(genesis: &Hash, local_byte: u8, peer_byte: u8) -> PeerAuthenticator {
    let (key_pair, peer) = (create_key_pair(local_byte), create_key_pair(peer_byte));
    PeerAuthenticator::new(genesis, &key_pair, &peer.public_key(), Some(&peer.signing_key()))
}

/// Returns the positions whose claims verify, if each position is its signer's key byte.
fn list_verified(reply: &RelayedClaims, nonce: &Nonce) -> Vec<usize> {
    let Some(root) = reply.compute_root(nonce) else { return Vec::new() };
    let verify_claim = |(position, signed): (usize, SignedClaim)| {
        let key_pair = create_key_pair(position as u8);
        signed
            .verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key(), &root)
            .map(|_| position)
    };
    reply.list_claims().filter_map(verify_claim).collect()
}

#[test]
fn relayed_claims_verify_only_for_the_nonce_of_their_leaf() {
    for length in [1, 2, 3, 129, MAXIMUM_RELAY_BATCH_LENGTH] {
        let batch = create_batch(length);
        let claims =
            [(0, 7), (1, 8), (2, 7)].map(|(key_byte, version)| sign_root(key_byte, version, batch.root(), 1));
        for index in [0, length / 2, length - 1] {
            let reply = decode(&encode(&batch.build_reply(index, claims.iter().enumerate()))).unwrap();
            assert_eq!(list_verified(&reply, &create_nonce(index)), [0, 2, 1]);
            assert!(list_verified(&reply, &create_nonce(index ^ 1)).is_empty());
        }
    }
}

#[test]
fn every_changed_byte_omits_a_claim_and_a_direct_claim_is_no_relayed_one() {
    let batch = create_batch(5);
    let claims = [sign_root(0, 0, batch.root(), 1), sign_root(1, 0, batch.root(), 1)];
    let bytes = encode(&batch.build_reply(3, claims.iter().enumerate()));
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        let count = decode(&changed).map_or(0, |reply| list_verified(&reply, &create_nonce(3)).len());
        assert!(count < 2, "byte {index}");
    }
    let reply = create_batch(1).build_reply(0, [(0, &sign_root(0, 0, create_nonce(0), 1))]);
    assert!(list_verified(&reply, &create_nonce(0)).is_empty());
    assert_eq!(
        create_batch(MAXIMUM_RELAY_BATCH_LENGTH + 1).build_reply(0, []).compute_root(&create_nonce(0)),
        None
    );
}

#[test]
fn replies_are_bounded_and_eight_peers_on_two_tips_fit_one_datagram() {
    let batch = create_batch(MAXIMUM_RELAY_BATCH_LENGTH);
    let measure_reply = |peer_count: usize, group_count: u64, nonce_count| {
        let sign_claim = |index: usize| {
            sign_root(index as u8, u64::MAX - index as u64 % group_count, batch.root(), nonce_count)
        };
        let claims = Vec::from_iter((0..peer_count).map(sign_claim));
        encode(&batch.build_reply(MAXIMUM_RELAY_BATCH_LENGTH - 1, claims.iter().enumerate())).len()
    };
    // A header takes 17 bytes here and 59 with the longest integers.
    assert!(measure_reply(8, 2, 1) + 2 * 42 <= CHUNK_LENGTH as usize);
    let largest_size = measure_reply(MAXIMUM_RELAYED_PEERS, 32, MAXIMUM_SIGNED_BATCH_LENGTH) + 32 * 42;
    assert!(
        (MAXIMUM_RELAYED_CLAIMS_BYTES - 100..=MAXIMUM_RELAYED_CLAIMS_BYTES).contains(&largest_size),
        "{largest_size}"
    );
}

#[test]
fn a_relay_request_names_at_most_32_peers() {
    for (peer_count, is_valid) in
        [(0, true), (MAXIMUM_RELAYED_PEERS, true), (MAXIMUM_RELAYED_PEERS + 1, false)]
    {
        let request = RelayRequest { nonce: [1; 16], peers: vec![[2; 8]; peer_count] };
        let request = DatagramRequest::Relay { tag: Tag::default(), cookie: Cookie::default(), request };
        assert_eq!(DatagramRequest::decode(&request.encode()), is_valid.then_some(request));
    }
}

#[test]
fn a_peer_request_is_a_claim_request_that_only_its_receiver_authenticates() {
    let genesis = get_genesis_hash();
    let request = create_authenticator(&genesis, 1, 2).create_request(
        Subject::Claim,
        Tag::default(),
        [3; 16],
        Cookie::default(),
    );
    let (datagram, receiver) = (request.encode(), create_authenticator(&genesis, 2, 1));
    assert_eq!(DatagramRequest::decode(&datagram), Some(request.to_client_request()));
    assert_eq!(PeerRequest::decode(&request.to_client_request().encode()), None);
    assert_eq!(PeerRequest::decode(&datagram[..datagram.len() - 1]), None);
    for (genesis, local_byte, peer_byte) in
        [(Hash::ZERO, 2, 1), (genesis, 1, 2), (genesis, 3, 1), (genesis, 2, 3)]
    {
        assert!(!create_authenticator(&genesis, local_byte, peer_byte).verify_request(&request));
    }
    let mut changed = request;
    changed.subject = Subject::Attestation;
    assert_eq!(PeerRequest::decode(&changed.encode()), Some(changed));
    assert!(!receiver.verify_request(&changed));
    let is_valid_after_change = |index: &usize| {
        let mut changed = datagram.clone();
        changed[*index] ^= 1;
        PeerRequest::decode(&changed).is_some_and(|request| receiver.verify_request(&request))
    };
    // Only the padding can change.
    assert!((0..datagram.len()).filter(is_valid_after_change).eq(75..129));
    assert_eq!(datagram[43..59], [0; 16], "no MAC has a key from the Noise keys");
}

#[test]
fn a_node_and_a_peer_of_release_0_4_0_authenticate_each_other() {
    // From key 1 to key 2. That release neither writes nor reads the bytes after these 59.
    let released_bytes = hex::decode(
        "110000000100000002e6a78e6df6a2423aace5ef82c3af85840001a4e09292b651c278\
         0000000000000000e406c15f75b9a06f26664541bc929495",
    )
    .unwrap();
    let decode_as_released = |bytes: &[u8]| PeerRequest::decode(&[&bytes[..59], &[0; 70]].concat()).unwrap();
    let released = decode_as_released(&released_bytes);
    let [first, second] =
        [(1, 2), (2, 1)].map(|(local, peer)| create_authenticator(&get_genesis_hash(), local, peer));
    let repeat_request = |sender: &PeerAuthenticator| {
        sender.create_request(released.subject, released.tag, released.nonce, released.cookie)
    };

    assert!(!first.verify_request(&released));
    assert_eq!(repeat_request(&first).encode()[43..59], [0; 16]);
    assert!(second.verify_request(&released));
    // Another machine of that key can have the new release.
    assert!(first.verify_request(&repeat_request(&second)));
    assert_eq!(repeat_request(&first).encode()[43..59], [0; 16]);
    assert!(first.verify_request(&decode_as_released(&repeat_request(&second).encode())));
    assert_eq!(repeat_request(&first).encode()[..59], released_bytes);
}

#[test]
fn pending_marks_survive_the_encoding_and_are_no_claims() {
    let batch = create_batch(1);
    let claims = [sign_root(0, 0, batch.root(), 1)];
    for claim_count in [0, 1] {
        let mut reply = batch.build_reply(0, claims[..claim_count].iter().enumerate());
        reply.mark_pending(31, PROVER.get_claim());
        let reply: RelayedClaims = decode(&encode(&reply)).unwrap();
        assert_eq!(Vec::from_iter((0..MAXIMUM_RELAYED_PEERS).filter(|own| reply.is_pending(*own))), [31]);
        assert_eq!(reply.list_claims().count(), claim_count);
    }
}
