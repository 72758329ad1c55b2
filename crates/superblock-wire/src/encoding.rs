//! The binary encoding of messages.

use serde::{Serialize, de::DeserializeOwned};

/// The bytes are not a message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not follow the message's layout.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// More bytes follow a complete message.
    #[error("malformed message: {0} bytes follow its end")]
    TrailingBytes(usize),
}

/// Returns the encoding of `message`.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages contain only types that postcard supports")
}

/// Returns the message that `bytes` encode.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (message, []) => Ok(message),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}
