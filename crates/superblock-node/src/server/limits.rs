//! The proof server's limits.

use std::time::Duration;

/// Bounds on what clients can cost. Every default is well above the needs of a real sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerLimits {
    /// The time that a datagram waits for its turn before it is dropped. By then its client is
    /// about to repeat it. One with a valid cookie waits four times as long, and a hello eight times.
    pub datagram_queue_timeout: Duration,
    /// How long a tip is served by hash after its last claim, if it is not among the last 2k blocks.
    pub tip_retention: Duration,
    /// Open client connections. One more evicts one of the source that has most.
    pub connection_count: usize,
    /// Response bytes, over all connections, that wait for slow readers. More evict likewise.
    pub unsent_byte_count: usize,
    /// The time that a request waits for its key exchange before it is dropped.
    pub handshake_queue_timeout: Duration,
    /// The time that a request of an established connection waits before that is closed. With
    /// `handshake_queue_timeout`, it adds up to the 5 s that a client waits.
    pub read_queue_timeout: Duration,
    /// The time in which the request of a public HTTP connection must arrive and be answered.
    pub upgrade_timeout: Duration,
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
    /// The least time between two batches of relay requests, unless the second is full.
    pub relay_batch_interval: Duration,
    /// The time from the start of a batch until the claims that it lacks are omitted.
    pub relay_timeout: Duration,
    /// The hellos a second from which a relay that is not busy marks omitted claims as pending. Below that, the direct requests of
    /// even 128 entries' wallets overload no peer, and a mark would only delay them.
    pub relay_pending_hello_rate: u32,
    /// How long the socket for another relay stays open after its last request, unless clients cause a backlog.
    pub relay_link_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            datagram_queue_timeout: Duration::from_millis(250),
            tip_retention: Duration::from_secs(60),
            connection_count: 16_384,
            unsent_byte_count: 32 << 20,
            handshake_queue_timeout: Duration::from_secs(3),
            read_queue_timeout: Duration::from_secs(2),
            upgrade_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(30),
            write_timeout: Duration::from_secs(30),
            connection_lifetime: Duration::from_secs(300),
            request_count: 512,
            response_byte_count: 2 << 20,
            relay_batch_interval: Duration::from_millis(50),
            relay_timeout: Duration::from_millis(400),
            relay_pending_hello_rate: 20,
            relay_link_timeout: Duration::from_secs(4),
        }
    }
}
