//! The limits on the packets and connects of one call, over all its syncs, restarts and queries. They bound the full attempts,
//! which take no tokens.
//!
//! A packet is a datagram, or up to [`PACKET_LENGTH`] bytes of the requests on a connection. Nothing refills an allowance.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use superblock_verifier::RequestId;
use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;

use super::{RequestTable, Tickets};
use crate::bucket::Bucket;

const PACKET_LENGTH: usize = MAXIMUM_DATAGRAM_SIZE;
/// At least the bytes that the transport adds to a message, and to the first one of a connection.
const MESSAGE_OVERHEAD: usize = 24;
const HANDSHAKE_OVERHEAD: usize = 128;
/// Added to [`Allowance::Queries`] for each payment or block of the call. It covers the requests to 64 peers.
const PACKETS_PER_ITEM: usize = 4;
/// The full attempts at a peer with this many open requests, at this many machines, use [`Allowance::ParallelAttempts`].
const PARALLEL_REQUEST_COUNT: usize = 16;
const PARALLEL_MACHINE_COUNT: usize = 4;

/// An amount of outgoing traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub(crate) packet_count: usize,
    pub(crate) connect_count: usize,
}

impl Traffic {
    /// A connect with a short request.
    pub const HANDSHAKE: Self = Self { packet_count: 1, connect_count: 1 };

    /// Returns the traffic of `packet_count` datagrams.
    pub fn from_datagrams(packet_count: usize) -> Self {
        Self { packet_count, connect_count: 0 }
    }

    /// Returns the traffic of `messages` that are written together.
    pub(super) fn from_messages(messages: &[Vec<u8>], is_new_connection: bool) -> Self {
        let connect_count = usize::from(is_new_connection);
        let byte_count: usize = messages.iter().map(|message| message.len() + MESSAGE_OVERHEAD).sum();
        let packet_count = (byte_count + HANDSHAKE_OVERHEAD * connect_count).div_ceil(PACKET_LENGTH);
        Self { packet_count, connect_count }
    }
}

/// A part of the budget, which no other part can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    /// The requests of syncs, and the probes of the phone's network.
    Sync,
    /// The full attempts at a peer with many machines and rounds. Each of its claims must time out at each of its machines, so 8 machines
    /// with different tips need 64 full attempts.
    ParallelAttempts,
    /// Payments, sends and reorgs.
    Queries,
    /// One poll of a follower.
    Poll,
    /// The fetch of a newer peer list.
    PeerList,
}

impl Allowance {
    const COUNT: usize = Self::PeerList as usize + 1;

    /// `docs/architecture.md` states the sums of these limits.
    pub(super) fn get_limit(self, item_count: usize, has_new_list: bool) -> Traffic {
        let (packet_count, connect_count) = match self {
            // The retired peers of the earlier list may have used all of the usual limit.
            Self::Sync if has_new_list => (1888, 1088),
            Self::Sync => (1632, 960),
            Self::ParallelAttempts => (14_336, 10_240),
            Self::Queries => (PACKETS_PER_ITEM.saturating_mul(item_count).saturating_add(768), 256),
            Self::Poll => (32, 32),
            Self::PeerList => (256, 256),
        };
        Traffic { packet_count, connect_count }
    }
}

#[derive(Debug, Default)]
struct Usage {
    used_traffic: [Traffic; Allowance::COUNT],
    item_count: usize,
    has_new_list: bool,
}

/// What the state machines of one call share: the limits, the bucket for repeats, and the tickets. Its clones share them.
#[derive(Clone, Debug, Default)]
pub struct TrafficBudget {
    usage: Arc<Mutex<Usage>>,
    pub(crate) bucket: Bucket,
    /// Those of the client.
    pub tickets: Tickets,
    /// The reading of the client's clock at which the driver's time is zero.
    pub(crate) start_time: Duration,
}

impl TrafficBudget {
    /// Returns the budget of a new call, which can use the `tickets` of the client's earlier calls.
    pub fn new(tickets: Tickets) -> Self {
        tickets.remove_used_cookies();
        Self { tickets, ..Self::default() }
    }

    /// Returns a clone for a state machine that is created at `time`, a reading of the client's monotonic clock.
    pub fn clone_at(&self, time: Duration) -> Self {
        Self { start_time: time, ..self.clone() }
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock can panic")
    }

    /// Deducts `traffic` from `allowance`. Returns false, and deducts nothing, if that would exceed its limit.
    pub fn deduct_traffic(&self, allowance: Allowance, traffic: Traffic) -> bool {
        let mut usage = self.lock_usage();
        let (limit, used) = (
            allowance.get_limit(usage.item_count, usage.has_new_list),
            usage.used_traffic[allowance as usize],
        );
        let total = Traffic {
            packet_count: used.packet_count + traffic.packet_count,
            connect_count: used.connect_count + traffic.connect_count,
        };
        let is_within_limit =
            total.packet_count <= limit.packet_count && total.connect_count <= limit.connect_count;
        if is_within_limit {
            usage.used_traffic[allowance as usize] = total;
        }
        is_within_limit
    }

    /// Records that the call has fetched a newer peer list. Only the first one adds to the budget.
    pub fn record_new_list(&self) {
        self.lock_usage().has_new_list = true;
    }

    /// Records that the call asks about `item_count` payments and blocks. A restart that repeats them adds nothing.
    pub fn record_item_count(&self, item_count: usize) {
        let mut usage = self.lock_usage();
        usage.item_count = usage.item_count.max(item_count);
    }
}

impl RequestTable {
    /// Returns the allowance of a full attempt at `id`.
    pub(crate) fn select_attempt_allowance(&self, id: RequestId) -> Allowance {
        let peer = self.entries[&id].endpoint.peer;
        let requests = self.entries.values().filter(|entry| entry.endpoint.peer == peer);
        let is_parallel = requests.clone().count() >= PARALLEL_REQUEST_COUNT
            && BTreeSet::from_iter(requests.map(|entry| entry.endpoint)).len() >= PARALLEL_MACHINE_COUNT;
        match self.allowance {
            Allowance::Sync if is_parallel => Allowance::ParallelAttempts,
            other => other,
        }
    }
}
