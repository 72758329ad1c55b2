//! A relay's reply to a client, and its request to a peer.

use std::sync::LazyLock;

use superblock_responder::TipSource;
use superblock_wire::{
    KeyPair,
    datagram::{Cookie, DatagramRequest, PeerAuthenticator, PeerRequest, SignedClaim, Subject, Tag},
    relay::{MAXIMUM_RELAYED_PEERS, RelayBatch, RelayRequest, RelayedClaims, shorten_key},
};

use crate::{
    fixture::{CONSENSUS, HONEST},
    messages::{KEY_PAIR, NONCE, decode_checked},
};

/// The only authentic request, and its receiver's keys.
pub(crate) static PEER_EXCHANGE: LazyLock<(PeerRequest, PeerAuthenticator)> = LazyLock::new(|| {
    let (genesis, sender) = (CONSENSUS.genesis().hash, KeyPair::from_private_key([2; 32]));
    let create_authenticator = |local: &KeyPair, peer: &KeyPair| {
        PeerAuthenticator::new(&genesis, local, &peer.public_key(), Some(&peer.signing_key()))
    };
    let request = create_authenticator(&sender, &KEY_PAIR).create_request(
        Subject::Claim,
        Tag::default(),
        NONCE,
        Cookie::default(),
    );
    (request, create_authenticator(&KEY_PAIR, &sender))
});

pub(crate) fn create_relay_request() -> RelayRequest {
    RelayRequest { nonce: NONCE, peers: vec![shorten_key(&KEY_PAIR.public_key()); 2] }
}

pub(crate) fn create_relayed_claims(batch_length: usize) -> RelayedClaims {
    let (batch, (claim, details)) = (RelayBatch::new(&vec![NONCE; batch_length]), HONEST.get_claim());
    let claims =
        SignedClaim::sign_batch(&CONSENSUS.genesis().hash, &KEY_PAIR, claim, details, &[batch.root(); 2]);
    batch.build_reply(batch_length - 1, claims.iter().enumerate())
}

/// Only the signed claim verifies, and only for a nonce of its batch.
pub fn check_relayed_claims(bytes: &[u8]) {
    let Some(reply) = decode_checked::<RelayedClaims>(bytes) else { return };
    assert!(reply.list_claims().count() <= MAXIMUM_RELAYED_PEERS);
    for (_, signed) in reply.list_claims() {
        let verify_claim = |nonce| {
            signed.verify(
                &CONSENSUS.genesis().hash,
                &KEY_PAIR.public_key(),
                &KEY_PAIR.signing_key(),
                &reply.compute_root(nonce)?,
            )
        };
        assert!(verify_claim(&NONCE).is_none_or(|claim| claim == HONEST.get_claim()));
        assert_eq!(verify_claim(&[0; 16]), None);
    }
}

/// Only the sender's request is authentic, and each is also a claim request.
pub fn check_peer_request(bytes: &[u8]) {
    let (Some(request), (authentic, receiver)) = (PeerRequest::decode(bytes), &*PEER_EXCHANGE) else {
        return;
    };
    assert_eq!(PeerRequest::decode(&request.encode()), Some(request));
    assert_eq!(DatagramRequest::decode(bytes), Some(request.to_client_request()));
    assert_eq!(receiver.verify_request(&request), request == *authentic);
}
