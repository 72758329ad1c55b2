//! Authenticated, encrypted messages over any byte stream: `Noise_NK_25519_ChaChaPoly_SHA256`.
//!
//! A frame is a 2-byte big-endian length and one Noise message. The client's first request is the
//! payload of handshake message 1 and the server's first response is the payload of message 2, so
//! the handshake adds no round trip. The prologue binds the protocol version and the genesis hash.
//! A server that cannot decrypt message 1 sends one byte and closes the connection.
//!
//! The client calls [`connect`]. The server calls [`accept`], then [`IncomingConnection::respond`].
//! Both get a [`Connection`]. Nothing here has a timeout; callers set their own.
//!
//! The first request can be replayed, so it must have no side effect. No response can be replayed.

#[cfg(feature = "aws-lc")]
mod aws_lc;
mod connection;
mod frame;
mod handshake;
#[cfg(not(feature = "aws-lc"))]
mod pure_rust;
mod resolver;

#[cfg(feature = "aws-lc")]
use aws_lc as backend;
pub use connection::{Connection, MessageReader, MessageWriter};
pub use frame::ByteCounter;
pub use handshake::{EncryptedRequest, IncomingConnection, accept, connect};
#[cfg(not(feature = "aws-lc"))]
use pure_rust as backend;
pub(crate) use resolver::ImportedKey;

/// The version of the transport and the messages. Peers with different versions cannot connect.
pub const PROTOCOL_VERSION: u8 = 1;

const LENGTH_PREFIX_SIZE: usize = 2;
const TAG_SIZE: usize = 16;
const EPHEMERAL_KEY_SIZE: usize = 32;

/// The bytes that each message adds on the wire, after the first in each direction.
pub const MESSAGE_OVERHEAD: usize = LENGTH_PREFIX_SIZE + TAG_SIZE;
/// The bytes that the first message in each direction adds on the wire.
pub const HANDSHAKE_OVERHEAD: usize = MESSAGE_OVERHEAD + EPHEMERAL_KEY_SIZE;
/// The longest message that fits any frame.
pub const MAXIMUM_MESSAGE_LENGTH: usize = u16::MAX as usize - TAG_SIZE - EPHEMERAL_KEY_SIZE;

/// A connection failed and must be dropped.
///
/// Length prefixes are not authenticated, so an on-path attacker can cause any of these errors.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum TransportError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error(
        "the peer closed the connection during the handshake: it is overloaded, or has another key, network or protocol version"
    )]
    HandshakeClosed,
    #[error("the peer could not decrypt the handshake: it has another key, network or protocol version")]
    HandshakeRefused,
    #[error("a message of {length} bytes exceeds the limit of {limit} bytes")]
    MessageTooLong { length: usize, limit: usize },
    #[error("a message failed authentication")]
    Authentication,
}
