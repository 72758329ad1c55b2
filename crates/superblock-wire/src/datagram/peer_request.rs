//! A relay's request for the claim of a listed peer, or for the attestation of a listed monitor.
//!
//! It is an ordinary request with the sender's name, a cookie and a MAC in its padding. A node that
//! cannot authenticate it answers it like a client's.
//!
//! The MAC's key comes from the two signing keys, because the Noise specification reserves a static key for Noise. Release
//! 0.4.0 knows only a *legacy MAC*, whose key comes from the Noise keys. A node derives that key only when a request has no
//! other MAC, and adds the legacy MAC only for a peer that has sent such a request. Listed peers probe each other, so a peer
//! of 0.4.0 does that within seconds.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use sha2::{Digest, Sha256};
use siphasher::sip128::SipHasher24;
use superblock_chain::Hash;
use zeroize::Zeroizing;

use super::{
    ATTESTATION_REQUEST, CLAIM_REQUEST, Cookie, DatagramRequest, LoadReport, Nonce, Tag, encode_datagram,
    split_header,
};
use crate::{
    KeyPair, PublicKey, SigningKey,
    relay::{KeyPrefix, shorten_key},
};

/// An absent stripe, and a byte that is zero in a client's padding.
const MARKER: [u8; 2] = [0, 1];
const KEY_DOMAIN: &[u8] = b"superblock relay request 2\0";
const LEGACY_KEY_DOMAIN: &[u8] = b"superblock relay request\0";

type Mac = [u8; 16];
const ABSENT_MAC: Mac = [0; 16];

/// What a relay fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// As for [`DatagramRequest::Claim`].
    Claim,
    /// As for [`DatagramRequest::Attestation`].
    Attestation,
}

/// A request that [`PeerAuthenticator::verify_request`] has not checked yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerRequest {
    /// Selects the type byte.
    pub subject: Subject,
    /// Echoed in the reply.
    pub tag: Tag,
    /// The root of a [`RelayBatch`](crate::relay::RelayBatch).
    pub nonce: Nonce,
    /// The relay's key.
    pub sender: KeyPrefix,
    /// From the last reply to the same socket, so that a replay from another address has no priority.
    pub cookie: Cookie,
    legacy_mac: Mac,
    mac: Mac,
    /// The sender's. The MAC does not cover it.
    pub load_report: Option<LoadReport>,
}

impl PeerRequest {
    /// Returns what [`DatagramRequest::decode`] reads from the same datagram.
    pub fn to_client_request(&self) -> DatagramRequest {
        let Self { tag, nonce, .. } = *self;
        match self.subject {
            Subject::Claim => DatagramRequest::Claim { tag, nonce, stripe: None },
            Subject::Attestation => DatagramRequest::Attestation { tag, nonce },
        }
    }

    /// Returns the bytes that precede and determine `legacy_mac`.
    fn encode_fields(&self) -> Vec<u8> {
        let kind = if self.subject == Subject::Claim { CLAIM_REQUEST } else { ATTESTATION_REQUEST };
        encode_datagram(kind, self.tag, &(self.nonce, MARKER, self.sender, self.cookie))
    }

    /// Returns the bytes that precede and determine `mac`.
    fn encode_legacy_request(&self) -> Vec<u8> {
        let mut bytes = self.encode_fields();
        bytes.extend(self.legacy_mac);
        bytes
    }

    /// Returns the datagram, padded to pay for its reply.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = self.encode_legacy_request();
        datagram.extend(self.mac);
        datagram.extend(crate::encode(&self.load_report));
        // The last byte holds the flags.
        datagram.resize(self.to_client_request().get_minimum_size().max(datagram.len() + 1), 0);
        datagram
    }

    /// Returns `None` for any other datagram, a client's claim request included.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (subject, tag, fields) = match split_header(datagram)? {
            (CLAIM_REQUEST, tag, fields) => (Subject::Claim, tag, fields),
            (ATTESTATION_REQUEST, tag, fields) => (Subject::Attestation, tag, fields),
            _ => return None,
        };
        let (&nonce, fields) = fields.split_first_chunk()?;
        let ((sender, cookie, legacy_mac, mac), padding) =
            postcard::take_from_bytes(fields.strip_prefix(&MARKER)?).ok()?;
        let load_report = postcard::from_bytes(padding).unwrap_or(None);
        let request = Self { subject, tag, nonce, sender, cookie, legacy_mac, mac, load_report };
        (datagram.len() >= request.to_client_request().get_minimum_size()).then_some(request)
    }
}

/// One key for each direction.
struct MacKeys {
    outbound_key: Zeroizing<[u8; 16]>,
    inbound_key: Zeroizing<[u8; 16]>,
}

impl MacKeys {
    fn derive(
        domain: &[u8],
        genesis: &Hash,
        secret: &[u8; 32],
        local_key: &PublicKey,
        peer_key: &PublicKey,
    ) -> Self {
        let derive_key = |sender: &PublicKey, receiver: &PublicKey| {
            let parts = [&genesis.0, secret, &sender.0, &receiver.0];
            let digest = parts.iter().fold(Sha256::new_with_prefix(domain), Sha256::chain_update).finalize();
            Zeroizing::new(std::array::from_fn(|index| digest[index]))
        };
        Self { outbound_key: derive_key(local_key, peer_key), inbound_key: derive_key(peer_key, local_key) }
    }

    fn compute_mac(&self, bytes: &[u8]) -> Mac {
        SipHasher24::new_with_key(&self.outbound_key).hash(bytes).as_bytes()
    }

    fn verify_mac(&self, bytes: &[u8], mac: Mac) -> bool {
        let expected_mac = SipHasher24::new_with_key(&self.inbound_key).hash(bytes).as_bytes();
        // One comparison of integers takes constant time.
        u128::from_le_bytes(expected_mac) == u128::from_le_bytes(mac)
    }
}

/// Authenticates the requests between the local node and one peer.
pub struct PeerAuthenticator {
    genesis: Hash,
    key_pair: KeyPair,
    peer_key: PublicKey,
    /// `None` without a valid signing key of the peer.
    keys: Option<MacKeys>,
    legacy_keys: OnceLock<MacKeys>,
    /// Never cleared, because the peer's machines can have different releases.
    has_legacy_machine: AtomicBool,
}

impl PeerAuthenticator {
    /// Derives the keys from an X25519 exchange between the signing keys of `key_pair` and of the peer.
    pub fn new(
        genesis: &Hash,
        key_pair: &KeyPair,
        peer_key: &PublicKey,
        peer_signing_key: Option<&SigningKey>,
    ) -> Self {
        let secret = peer_signing_key.and_then(|key| key_pair.exchange_signing_keys(key));
        Self {
            genesis: *genesis,
            key_pair: key_pair.clone(),
            peer_key: *peer_key,
            keys: secret.map(|secret| {
                MacKeys::derive(KEY_DOMAIN, genesis, &secret, &key_pair.public_key(), peer_key)
            }),
            legacy_keys: OnceLock::new(),
            has_legacy_machine: AtomicBool::new(false),
        }
    }

    fn get_legacy_keys(&self) -> &MacKeys {
        let Self { genesis, key_pair, peer_key, .. } = self;
        self.legacy_keys.get_or_init(|| {
            let secret = key_pair.exchange_noise_keys(peer_key);
            MacKeys::derive(LEGACY_KEY_DOMAIN, genesis, &secret, &key_pair.public_key(), peer_key)
        })
    }

    /// Returns a request to the peer.
    pub fn create_request(&self, subject: Subject, tag: Tag, nonce: Nonce, cookie: Cookie) -> PeerRequest {
        let sender = shorten_key(&self.key_pair.public_key());
        let mut request = PeerRequest {
            subject,
            tag,
            nonce,
            sender,
            cookie,
            legacy_mac: ABSENT_MAC,
            mac: ABSENT_MAC,
            load_report: None,
        };
        if self.has_legacy_machine.load(Relaxed) {
            request.legacy_mac = self.get_legacy_keys().compute_mac(&request.encode_fields());
        }
        if let Some(keys) = &self.keys {
            request.mac = keys.compute_mac(&request.encode_legacy_request());
        }
        request
    }

    /// Returns whether the peer created `request` for the local node.
    pub fn verify_request(&self, request: &PeerRequest) -> bool {
        if request.mac != ABSENT_MAC {
            return self
                .keys
                .as_ref()
                .is_some_and(|keys| keys.verify_mac(&request.encode_legacy_request(), request.mac));
        }
        let is_valid = self.get_legacy_keys().verify_mac(&request.encode_fields(), request.legacy_mac);
        self.has_legacy_machine.fetch_or(is_valid, Relaxed);
        is_valid
    }
}
