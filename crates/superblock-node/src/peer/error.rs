//! The reasons for which a peer connection ends.

use std::time::Duration;

use superblock_chain::{ValidationError, Work};
use superblock_net::transport::TransportError;

/// Data that no honest node sends. Its sender is banned.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum Violation {
    #[error("malformed message: {0}")]
    Encoding(String),
    #[error("{length} {name} exceed the limit of {limit}")]
    Limit { name: &'static str, length: usize, limit: usize },
    #[error("the first message, and no other, must be Hello")]
    MessageOrder,
    #[error("a response does not match the oldest pending request")]
    UnexpectedResponse,
    #[error(transparent)]
    InvalidData(#[from] ValidationError),
    #[error("the summary of the state at height {height} is wrong")]
    WrongSummary { height: u64 },
    #[error("the announced tip has work {work}, not the claimed {claimed_work}")]
    InflatedClaim { claimed_work: Work, work: Work },
}

/// A peer connection ended.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum PeerError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("no {expected} within {timeout:?}")]
    Timeout { expected: &'static str, timeout: Duration },
    #[error("the peer did not deliver its announced chain in {attempt_count} attempts")]
    UnprovenClaim { attempt_count: u32 },
    #[error("the connection was closed to make room for another")]
    Evicted,
    #[error(transparent)]
    Violation(#[from] Violation),
}

impl PeerError {
    /// Runs `future`, which produces `expected`, for at most `timeout`.
    pub(crate) async fn apply_timeout<T>(
        expected: &'static str,
        timeout: Duration,
        future: impl Future<Output = Result<T, Self>>,
    ) -> Result<T, Self> {
        tokio::time::timeout(timeout, future).await.map_err(|_| Self::Timeout { expected, timeout })?
    }
}
