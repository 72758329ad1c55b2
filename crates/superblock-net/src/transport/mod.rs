//! Authenticated, encrypted messages over any byte stream, by [`superblock_wire::noise`].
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

mod client;
mod connection;
mod frame;
mod handshake;

pub use client::ClientConnection;
pub use connection::{Connection, MessageReader, MessageWriter};
pub use frame::ByteCounter;
pub use handshake::{EncryptedRequest, IncomingConnection, accept, connect};

#[cfg(not(target_family = "wasm"))]
type DefaultStream = tokio::net::TcpStream;
#[cfg(target_family = "wasm")]
type DefaultStream = std::convert::Infallible;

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
