//! The proof server's limits.

use std::time::Duration;

/// Descriptors kept for the store, the peer network and the HTTP API.
const RESERVED_DESCRIPTOR_COUNT: usize = 1024;

/// Bounds on what clients can cost. Every default is well above the needs of a real sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerLimits {
    /// The time that a datagram waits for its turn before it is dropped. By then its client is
    /// about to repeat it.
    pub datagram_queue_timeout: Duration,
    /// The time that a datagram waits for an update that is not in memory. After it, a claim goes
    /// out without its stripe.
    pub update_timeout: Duration,
    /// How long a tip is served by hash after its last claim, if it is not among the last 2k blocks.
    pub tip_retention: Duration,
    /// Open client connections. One more evicts the least recently active.
    pub connection_count: usize,
    /// Response bytes, over all connections, that wait for slow readers. More evict the oldest.
    pub unsent_byte_count: usize,
    /// The time that a request waits for its key exchange before it is dropped.
    pub handshake_queue_timeout: Duration,
    /// The time that a request waits for a thread of a read pool before it is dropped. With
    /// `handshake_queue_timeout`, it adds up to the 5 s that a client waits.
    pub read_queue_timeout: Duration,
    /// The time in which the whole next request must arrive.
    pub idle_timeout: Duration,
    /// The time in which the client must read the responses to one request.
    pub write_timeout: Duration,
    /// The age at which a connection is closed, which releases its snapshot.
    pub connection_lifetime: Duration,
    /// Requests per connection.
    pub request_count: usize,
    /// Response bytes per connection, after which no further request is answered.
    pub response_byte_count: usize,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            datagram_queue_timeout: Duration::from_millis(250),
            update_timeout: Duration::from_millis(50),
            tip_retention: Duration::from_secs(60),
            connection_count: 16_384,
            unsent_byte_count: 32 << 20,
            handshake_queue_timeout: Duration::from_secs(3),
            read_queue_timeout: Duration::from_secs(2),
            idle_timeout: Duration::from_secs(30),
            write_timeout: Duration::from_secs(30),
            connection_lifetime: Duration::from_secs(300),
            request_count: 512,
            response_byte_count: 2 << 20,
        }
    }
}

/// Raises the descriptor limit and returns `connection_count`, or less if the limit is too low.
pub(super) fn fit_descriptor_limit(connection_count: usize) -> usize {
    let descriptor_limit = match rlimit::increase_nofile_limit(u64::MAX) {
        Ok(limit) => usize::try_from(limit).unwrap_or(usize::MAX),
        Err(error) => {
            tracing::warn!(%error, "cannot raise the descriptor limit");
            RESERVED_DESCRIPTOR_COUNT
        }
    };
    let available_count = descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2);
    if available_count < connection_count {
        tracing::warn!(
            descriptor_limit,
            connection_limit = available_count,
            "the descriptor limit bounds client connections"
        );
    }
    connection_count.min(available_count)
}
