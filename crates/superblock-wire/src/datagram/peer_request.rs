//! A relay's claim request to a listed peer.
//!
//! It is an ordinary claim request with the sender's name, a cookie and a MAC in its padding. A node that
//! cannot authenticate it, or that has release 0.3.0, answers it like a client's.

use sha2::{Digest, Sha256};
use siphasher::sip128::SipHasher24;
use superblock_chain::Hash;
use zeroize::Zeroizing;

use super::{CLAIM_REQUEST, Cookie, DatagramRequest, Nonce, Tag, encode_datagram, split_header};
use crate::{
    KeyPair, PublicKey,
    relay::{KeyPrefix, shorten_key},
};

/// An absent stripe, and a byte that is zero in a client's padding.
const MARKER: [u8; 2] = [0, 1];
const KEY_DOMAIN: &[u8] = b"superblock relay request\0";

/// A request that [`PeerAuthenticator::verify_request`] has not checked yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerRequest {
    /// Echoed in the reply.
    pub tag: Tag,
    /// The root of a [`RelayBatch`](crate::relay::RelayBatch).
    pub nonce: Nonce,
    /// The relay's key.
    pub sender: KeyPrefix,
    /// From the last reply to the same socket, so that a replay from another address has no priority.
    pub cookie: Cookie,
    mac: [u8; 16],
}

impl PeerRequest {
    /// Returns what [`DatagramRequest::decode`] reads from the same datagram.
    pub fn to_claim_request(&self) -> DatagramRequest {
        DatagramRequest::Claim { tag: self.tag, nonce: self.nonce, stripe: None }
    }

    fn encode_authenticated_part(&self) -> Vec<u8> {
        encode_datagram(CLAIM_REQUEST, self.tag, &(self.nonce, MARKER, self.sender, self.cookie))
    }

    fn compute_mac(&self, key: &[u8; 16]) -> [u8; 16] {
        SipHasher24::new_with_key(key).hash(&self.encode_authenticated_part()).as_bytes()
    }

    /// Returns the datagram, padded to pay for its reply.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = self.encode_authenticated_part();
        datagram.extend(self.mac);
        datagram.resize(self.to_claim_request().get_minimum_size(), 0);
        datagram
    }

    /// Returns `None` for any other datagram, a client's claim request included.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (CLAIM_REQUEST, tag, fields) = split_header(datagram)? else { return None };
        let (&nonce, fields) = fields.split_first_chunk()?;
        let (sender, cookie, mac) = postcard::from_bytes(fields.strip_prefix(&MARKER)?).ok()?;
        let request = Self { tag, nonce, sender, cookie, mac };
        (datagram.len() >= request.to_claim_request().get_minimum_size()).then_some(request)
    }
}

/// The MAC keys between the local node and one peer, one for each direction.
pub struct PeerAuthenticator {
    local_prefix: KeyPrefix,
    outbound_key: Zeroizing<[u8; 16]>,
    inbound_key: Zeroizing<[u8; 16]>,
}

impl PeerAuthenticator {
    /// Derives the keys from an X25519 exchange between `key_pair` and `peer_key`.
    pub fn new(genesis: &Hash, key_pair: &KeyPair, peer_key: &PublicKey) -> Self {
        let (local_key, secret) = (key_pair.public_key(), key_pair.compute_shared_secret(peer_key));
        let derive_key = |sender: &PublicKey, receiver: &PublicKey| {
            let parts = [&genesis.0, &*secret, &sender.0, &receiver.0];
            let digest =
                parts.iter().fold(Sha256::new_with_prefix(KEY_DOMAIN), Sha256::chain_update).finalize();
            Zeroizing::new(std::array::from_fn(|index| digest[index]))
        };
        Self {
            local_prefix: shorten_key(&local_key),
            outbound_key: derive_key(&local_key, peer_key),
            inbound_key: derive_key(peer_key, &local_key),
        }
    }

    /// Returns a request to the peer.
    pub fn create_request(&self, tag: Tag, nonce: Nonce, cookie: Cookie) -> PeerRequest {
        let request = PeerRequest { tag, nonce, sender: self.local_prefix, cookie, mac: [0; 16] };
        PeerRequest { mac: request.compute_mac(&self.outbound_key), ..request }
    }

    /// Returns whether the peer created `request` for the local node.
    pub fn verify_request(&self, request: &PeerRequest) -> bool {
        // One comparison of integers takes constant time.
        u128::from_le_bytes(request.compute_mac(&self.inbound_key)) == u128::from_le_bytes(request.mac)
    }
}
