//! The messages with which a node tells a client when it will be served.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use superblock_chain::{Hash, Work};

use crate::{Request, datagram::Cookie, decode, message::ShortHash};

/// The start of the id in a [`StreamHello`]. The cookie follows it.
const STREAM_HELLO_PREFIX: &[u8; 24] = b"superblock stream hello\0";

/// A cookie and the time until it may be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Replaces the client's earlier cookie of the same machine.
    pub cookie: Cookie,
    /// Counts from the arrival of the reply. An earlier request gets the remaining wait.
    pub wait_ms: u32,
}

impl Ticket {
    /// Rounds `wait` up to a millisecond.
    pub fn new(cookie: Cookie, wait: Duration) -> Self {
        Self { cookie, wait_ms: wait.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX) }
    }

    /// Returns `wait_ms`.
    pub fn get_wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms.into())
    }
}

/// The answer to a hello. It has no claim, so a node that the client has not drawn cannot prevent a decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryStatus {
    /// Its wait is 0 if the client may continue at once.
    pub ticket: Ticket,
    /// The version of the node's signed list, or 0.
    pub list_version: u64,
    /// Whether the client should take its claims through this node's relay.
    pub is_busy: bool,
    /// False while the node is catching up.
    pub is_ready: bool,
    /// The node's tip. It only tells the client which data to request.
    pub tip: ShortHash,
    /// The work of `tip`. It only tells the client whether to look for another entry.
    pub work: Work,
    /// Whether the attestations that a hello datagram has asked for will follow. The reply's type byte carries it.
    #[serde(skip)]
    pub is_attesting: bool,
}

impl EntryStatus {
    /// The size limit of its encoding.
    pub(crate) const MAXIMUM_SIZE: usize = size_of::<Cookie>() + 5 + 10 + 2 + size_of::<ShortHash>() + 19;
}

/// States that a connection's client accepts a [`Response::Wait`](crate::Response::Wait).
///
/// It is the first request, or any element of a first batch. It is encoded as a [`Request::Pending`], which release 0.4.0
/// answers with [`Response::Pending`](crate::Response::Pending).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamHello {
    /// The last cookie of the same machine, from either carrier. An invalid one counts as none.
    pub cookie: Option<Cookie>,
}

impl StreamHello {
    /// Returns the request that [`Response::Hello`](crate::Response::Hello) answers.
    pub fn to_request(self) -> Request {
        let mut id = [0; 32];
        let (prefix, cookie) = id.split_at_mut(STREAM_HELLO_PREFIX.len());
        prefix.copy_from_slice(STREAM_HELLO_PREFIX);
        cookie.copy_from_slice(&self.cookie.unwrap_or_default().0);
        Request::Pending { ids: vec![Hash(id)] }
    }

    /// The inverse of [`Self::to_request`].
    pub fn from_request(request: &Request) -> Option<Self> {
        let Request::Pending { ids } = request else { return None };
        let [Hash(id)] = &ids[..] else { return None };
        let cookie = Cookie(id.strip_prefix(STREAM_HELLO_PREFIX)?.try_into().ok()?);
        Some(Self { cookie: Some(cookie).filter(|cookie| *cookie != Cookie::default()) })
    }

    /// Returns the hello that `request` is or contains.
    pub fn find_in_request(request: &Request) -> Option<Self> {
        match request {
            Request::Batch { requests, .. } | Request::SignedBatch { requests, .. } => {
                requests.iter().find_map(|bytes| Self::from_request(&decode(bytes).ok()?))
            }
            request => Self::from_request(request),
        }
    }
}
