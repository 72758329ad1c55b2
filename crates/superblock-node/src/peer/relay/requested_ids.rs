//! The transactions that are in flight, so that each crosses the node's link once and not once per peer.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    peer::Peer,
    pool::{Offer, ShortId},
};

/// A transfer is stalled if it receives fewer bytes in this time.
pub(super) const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);
const ACTIVITY_BYTE_COUNT: u64 = 1024;
/// How long one request keeps its ids. Then one waiting peer takes them over.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
/// Multiplies both times for a repeated request, because on a slow link each repetition slows the others.
const REPETITION_FACTOR: u32 = 4;
/// How long a list of ids waits for other peers' requests, and an outbound peer's for those to inbound peers.
const MAXIMUM_WAIT: Duration = Duration::from_secs(30);
const MAXIMUM_INBOUND_WAIT: Duration = Duration::from_secs(1);
/// A peer waits for at least this many of its own response times. If those are long, the node's link delays all peers.
const LATENCY_FACTOR: u32 = 16;

/// The last time at which a transfer was seen to advance.
pub(super) struct TransferActivity {
    byte_count: u64,
    time: Instant,
}

impl TransferActivity {
    pub fn new(byte_count: u64) -> Self {
        Self { byte_count, time: Instant::now() }
    }

    /// Records the transfer's `byte_count`, and returns the time since it last advanced.
    pub fn record_bytes(&mut self, byte_count: u64) -> Duration {
        if byte_count.abs_diff(self.byte_count) >= ACTIVITY_BYTE_COUNT {
            *self = Self::new(byte_count);
        }
        self.time.elapsed()
    }
}

struct Transfer {
    peer: Arc<Peer>,
    start_time: Instant,
    timeout_factor: u32,
    activity: Mutex<TransferActivity>,
}

#[derive(Default)]
pub(super) struct RequestedIds(Mutex<HashMap<ShortId, Arc<Transfer>>>);

/// The ids of one request, for which other peers wait until this value is dropped.
pub(super) struct IdReservation<'a> {
    pub ids: Vec<ShortId>,
    requested_ids: &'a RequestedIds,
    transfer: Arc<Transfer>,
}

impl RequestedIds {
    /// Reserves those of `entries` that `peer` must be asked for now, and moves them to the front. The list has
    /// already waited for `wait_duration`.
    pub fn reserve_ids(
        &self,
        peer: &Arc<Peer>,
        entries: &mut Vec<Offer>,
        wait_duration: Duration,
    ) -> IdReservation<'_> {
        let minimum_wait = peer.estimate_delay() * LATENCY_FACTOR;
        let is_awaited = |transfer: &Arc<Transfer>| {
            let is_subordinate = peer.is_outbound() && !transfer.peer.is_outbound();
            wait_duration
                < if is_subordinate {
                    minimum_wait.clamp(MAXIMUM_INBOUND_WAIT, MAXIMUM_WAIT)
                } else {
                    MAXIMUM_WAIT
                }
                && transfer.start_time.elapsed()
                    < RESERVATION_LIFETIME.max(minimum_wait) * transfer.timeout_factor
                && transfer.activity.lock().record_bytes(transfer.peer.count_received_bytes())
                    < ACTIVITY_TIMEOUT.max(minimum_wait) * transfer.timeout_factor
        };
        let mut transfers = self.0.lock();
        let awaited_entries =
            Vec::from_iter(entries.extract_if(.., |(_, id)| transfers.get(id).is_some_and(is_awaited)));
        let ids = Vec::from_iter(entries.iter().map(|(_, id)| *id));
        entries.extend(awaited_entries);
        let activity = Mutex::new(TransferActivity::new(peer.count_received_bytes()));
        let timeout_factor =
            if ids.iter().any(|id| transfers.contains_key(id)) { REPETITION_FACTOR } else { 1 };
        let transfer =
            Arc::new(Transfer { peer: peer.clone(), start_time: Instant::now(), timeout_factor, activity });
        transfers.extend(ids.iter().map(|id| (*id, transfer.clone())));
        IdReservation { ids, requested_ids: self, transfer }
    }
}

impl Drop for IdReservation<'_> {
    fn drop(&mut self) {
        let mut transfers = self.requested_ids.0.lock();
        for id in &self.ids {
            if transfers.get(id).is_some_and(|transfer| Arc::ptr_eq(transfer, &self.transfer)) {
                transfers.remove(id);
            }
        }
    }
}
