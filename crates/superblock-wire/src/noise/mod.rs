//! The handshake and the frame sizes of `Noise_NK_25519_ChaChaPoly_SHA256`, without I/O.

#[cfg(feature = "aws-lc")]
mod aws_lc;
#[cfg(not(feature = "aws-lc"))]
mod pure_rust;
mod resolver;

#[cfg(feature = "aws-lc")]
use aws_lc as backend;
#[cfg(not(feature = "aws-lc"))]
use pure_rust as backend;
pub(crate) use resolver::ImportedKey;
use snow::{Builder, HandshakeState};
use superblock_chain::Hash;

use crate::{KeyPair, PublicKey};

const NOISE_PROTOCOL: &str = "Noise_NK_25519_ChaChaPoly_SHA256";

/// The version of the transport and the messages. Peers with different versions cannot connect.
pub const PROTOCOL_VERSION: u8 = 1;

/// The bytes of a frame before its Noise message.
pub const LENGTH_PREFIX_SIZE: usize = 2;
const TAG_SIZE: usize = 16;
const EPHEMERAL_KEY_SIZE: usize = 32;

/// The bytes that each message adds on the wire, after the first in each direction.
pub const MESSAGE_OVERHEAD: usize = LENGTH_PREFIX_SIZE + TAG_SIZE;
/// The bytes that the first message in each direction adds on the wire.
pub const HANDSHAKE_OVERHEAD: usize = MESSAGE_OVERHEAD + EPHEMERAL_KEY_SIZE;
/// The longest message that fits any frame.
pub const MAXIMUM_MESSAGE_LENGTH: usize = u16::MAX as usize - TAG_SIZE - EPHEMERAL_KEY_SIZE;

/// One side of a handshake.
#[expect(missing_docs, reason = "each variant documents its field")]
pub enum Role<'a> {
    /// The initiator, which knows `server_key`.
    Client { server_key: &'a PublicKey },
    /// The responder, which proves that it has `key_pair`.
    Server { key_pair: &'a KeyPair },
}

/// Returns a handshake whose prologue binds the protocol version and `genesis_hash`.
pub fn create_handshake(genesis_hash: &Hash, role: Role<'_>) -> HandshakeState {
    build_handshake(genesis_hash, role).expect("the protocol name and key sizes are constant")
}

fn build_handshake(genesis_hash: &Hash, role: Role<'_>) -> Result<HandshakeState, snow::Error> {
    let prologue = [b"superblock".as_slice(), &[PROTOCOL_VERSION], &genesis_hash.0].concat();
    let resolver = resolver::Resolver::new(match role {
        Role::Client { .. } => None,
        Role::Server { key_pair } => Some(key_pair),
    });
    let builder = Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(resolver)).prologue(&prologue)?;
    match role {
        Role::Client { server_key } => builder.remote_public_key(&server_key.0)?.build_initiator(),
        Role::Server { key_pair } => builder.local_private_key(key_pair.private_key())?.build_responder(),
    }
}
