//! Requests and replies of one UDP datagram each: the admission probe and the claim.
//!
//! A claim request is the one message of `Noise_N_25519_ChaChaPoly_SHA256`. Its payload is a fresh
//! key, under which the node encrypts its claim. Only the owner of the node's private key learns
//! that key, so a reply is authentic and newer than the request. It costs the node one X25519
//! exchange and no state. A probe and its reply are not authenticated: they only delay a sync.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
use superblock_chain::Hash;

use super::{
    EPHEMERAL_KEY_SIZE, TAG_SIZE, TransportError,
    handshake::{Role, start_handshake},
};
use crate::{KeyPair, PublicKey, key::draw_random_bytes, message::MAXIMUM_CLAIM_BYTES};

const NOISE_PROTOCOL: &str = "Noise_N_25519_ChaChaPoly_SHA256";
const REPLY_KEY_SIZE: usize = 32;
const NONCE_SIZE: usize = 12;
const NOISE_MESSAGE_SIZE: usize = EPHEMERAL_KEY_SIZE + REPLY_KEY_SIZE + TAG_SIZE;

// The first byte of a datagram. No reply is a valid request, so two nodes cannot answer each other.
const FIRST_PROBE: u8 = 0x01;
const REPEATED_PROBE: u8 = 0x02;
const CLAIM_REQUEST: u8 = 0x03;
const EXPLICIT_PROBE: u8 = 0x04;
const ADMITTED: u8 = 0x81;
const BUSY: u8 = 0x82;
const CLAIM_REPLY: u8 = 0x83;

/// The size of the largest request.
pub const MAXIMUM_REQUEST_SIZE: usize = 1 + NOISE_MESSAGE_SIZE;
/// The size of the largest reply.
pub const MAXIMUM_REPLY_SIZE: usize = 1 + NONCE_SIZE + MAXIMUM_CLAIM_BYTES + TAG_SIZE;
// A forged source address gains less than the factor of 3 that RFC 9000 permits.
const _: () = assert!(MAXIMUM_REPLY_SIZE < 3 * MAXIMUM_REQUEST_SIZE);

/// Asks a node whether it has the capacity for one more sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Probe {
    /// The sync's first probe, which has priority.
    First = FIRST_PROBE,
    /// A later probe. A busy node does not answer it, because the reply is most of a probe's cost.
    Repeated = REPEATED_PROBE,
    /// A later probe that a busy node answers too.
    Explicit = EXPLICIT_PROBE,
}

impl Probe {
    /// Returns the datagram.
    pub fn encode(self) -> [u8; 1] {
        [self as u8]
    }
}

/// The reply to a [`Probe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The sync may start.
    Admitted,
    /// The client should probe again later.
    Busy,
}

impl Admission {
    /// Returns the datagram.
    pub fn encode(self) -> [u8; 1] {
        [if self == Self::Admitted { ADMITTED } else { BUSY }]
    }

    /// Returns `None` for any other datagram.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        [Self::Admitted, Self::Busy].into_iter().find(|admission| admission.encode() == datagram)
    }
}

/// A datagram that a node answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramRequest {
    /// Answered by an [`Admission`].
    Probe(Probe),
    /// Answered by [`ClaimRequest::encrypt_reply`].
    Claim(ClaimRequest),
}

impl DatagramRequest {
    /// Returns `None` if `datagram` is not a request. A node does not answer it.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        match datagram {
            [FIRST_PROBE] => Some(Self::Probe(Probe::First)),
            [REPEATED_PROBE] => Some(Self::Probe(Probe::Repeated)),
            [EXPLICIT_PROBE] => Some(Self::Probe(Probe::Explicit)),
            [CLAIM_REQUEST, message @ ..] => Some(Self::Claim(ClaimRequest(message.try_into().ok()?))),
            _ => None,
        }
    }
}

/// An encrypted request for a node's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimRequest([u8; NOISE_MESSAGE_SIZE]);

impl ClaimRequest {
    /// Returns a request to the node that owns `server_key`, and the key of its reply.
    pub fn create(genesis_hash: &Hash, server_key: &PublicKey) -> Result<(Self, ReplyKey), TransportError> {
        let (reply_key, mut message) = (draw_random_bytes(), [0; NOISE_MESSAGE_SIZE]);
        start_handshake(NOISE_PROTOCOL, genesis_hash, Role::Client { server_key })
            .write_message(&reply_key, &mut message)
            .map_err(|_| TransportError::Authentication)?;
        Ok((Self(message), ReplyKey(reply_key)))
    }

    /// Returns the datagram. It may be sent more than once.
    pub fn encode(&self) -> Vec<u8> {
        [&[CLAIM_REQUEST], self.0.as_slice()].concat()
    }

    /// Runs the key exchange and returns the datagram that carries `claim`.
    pub fn encrypt_reply(
        &self,
        genesis_hash: &Hash,
        key_pair: &KeyPair,
        claim: &[u8],
    ) -> Result<Vec<u8>, TransportError> {
        let mut reply_key = [0; REPLY_KEY_SIZE];
        start_handshake(NOISE_PROTOCOL, genesis_hash, Role::Server { key_pair })
            .read_message(&self.0, &mut reply_key)
            .map_err(|_| TransportError::Authentication)?;
        // A replayed request repeats the key, perhaps for another claim, so the nonce is random.
        let nonce = draw_random_bytes::<NONCE_SIZE>();
        let ciphertext = ChaCha20Poly1305::new(&reply_key.into())
            .encrypt(&nonce.into(), claim)
            .expect("a claim is far below the cipher's size limit");
        Ok([&[CLAIM_REPLY], nonce.as_slice(), &ciphertext].concat())
    }
}

/// The key of the replies to one [`ClaimRequest`].
pub struct ReplyKey([u8; REPLY_KEY_SIZE]);

impl ReplyKey {
    /// Returns the encoded response in `datagram`, unless it fails authentication.
    pub fn decrypt_reply(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = datagram.strip_prefix(&[CLAIM_REPLY])?.split_first_chunk::<NONCE_SIZE>()?;
        ChaCha20Poly1305::new(&self.0.into()).decrypt(nonce.into(), ciphertext).ok()
    }
}
