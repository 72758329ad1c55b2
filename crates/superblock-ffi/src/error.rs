//! The exceptions of the bindings.

use std::{fmt::Display, str::FromStr};

use superblock_client::ClientError;

/// A cancellation or a mistake in the setup. What peers do never causes one.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum WalletError {
    /// The call was cancelled.
    #[error("the call was cancelled")]
    Cancelled,
    /// An argument is malformed.
    #[error("{0}")]
    InvalidArgument(String),
    /// The network file is unreadable, invalid, has no peers, or names no publisher for a list.
    #[error("{0}")]
    NetworkFile(String),
    /// The state file is inaccessible, corrupt, newer than this release, of another network or full of sends.
    #[error("{0}")]
    StateFile(String),
    /// A listener threw an exception.
    #[error(transparent)]
    Listener(#[from] ListenerError),
    /// The operating system refused a resource.
    #[error("{0}")]
    System(String),
}

impl From<ClientError> for WalletError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::NetworkFile(_) | ClientError::NoPeers | ClientError::NoPublisher => {
                Self::NetworkFile(error.to_string())
            }
            ClientError::Transaction(_) | ClientError::PeerList(_) => {
                Self::InvalidArgument(error.to_string())
            }
            _ => Self::StateFile(error.to_string()),
        }
    }
}

/// Any exception that a listener throws.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum ListenerError {
    /// With the exception's text.
    #[error("the listener threw an exception: {0}")]
    Thrown(String),
}

impl From<uniffi::UnexpectedUniFFICallbackError> for ListenerError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Thrown(error.reason)
    }
}

pub(crate) fn parse_argument<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, WalletError> {
    text.trim().parse().map_err(|cause| {
        WalletError::InvalidArgument(format!("{name} has the invalid value {text:?}: {cause}"))
    })
}

pub(crate) fn parse_arguments<T: FromStr<Err: Display>>(
    name: &str,
    texts: &[String],
) -> Result<Vec<T>, WalletError> {
    texts.iter().map(|text| parse_argument(name, text)).collect()
}
