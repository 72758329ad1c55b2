//! The offers to a peer with a slow link. They wait for that peer's own, which make most of them needless.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

use crate::pool::{Offer, ShortId};

/// It exceeds the time until the peer has a transaction from its supplier and has offered it in a keepalive.
const DEFERRAL: Duration = Duration::from_secs(4);
/// How long a due offer waits for a keepalive that can carry it.
const MAXIMUM_LATENESS: Duration = Duration::from_millis(1200);
/// How many periods of [`DEFERRAL`] an id from the peer is kept. The peer repeats what it still has after each block.
const RETAINED_PERIOD_COUNT: u8 = 3;
/// The limit on each collection. It is the capacity of a hash table with 4,096 buckets.
const MAXIMUM_COUNT: usize = 3584;

#[derive(Default)]
pub(super) struct DeferredOffers {
    /// Batches with their due times, the oldest first.
    batches: VecDeque<(Instant, Vec<Offer>)>,
    /// The ids that the peer has offered, each with its remaining periods.
    received_ids: HashMap<ShortId, u8>,
    period_end: Option<Instant>,
}

impl DeferredOffers {
    pub fn record_received_ids(&mut self, ids: impl Iterator<Item = ShortId>) {
        for id in ids {
            if self.received_ids.len() < MAXIMUM_COUNT || self.received_ids.contains_key(&id) {
                self.received_ids.insert(id, RETAINED_PERIOD_COUNT);
            }
        }
    }

    pub fn has_received(&self, id: &ShortId) -> bool {
        self.received_ids.contains_key(id)
    }

    pub fn count_free_entries(&self) -> usize {
        MAXIMUM_COUNT.saturating_sub(self.batches.iter().map(|(_, offers)| offers.len()).sum())
    }

    /// Returns the time by which the oldest offer must be sent.
    pub fn get_latest_time(&self) -> Option<Instant> {
        self.batches.front().map(|(due_time, _)| *due_time + MAXIMUM_LATENESS)
    }

    pub fn defer_offers(&mut self, offers: Vec<Offer>) {
        self.batches.extend((!offers.is_empty()).then(|| (Instant::now() + DEFERRAL, offers)));
    }

    /// Removes up to `limit` offers that the peer has not made itself. They are the due ones, or any if `is_forced`.
    pub fn take_offers(&mut self, limit: usize, is_forced: bool) -> Vec<Offer> {
        let (now, mut taken) = (Instant::now(), Vec::new());
        for (due_time, offers) in &mut self.batches {
            offers.retain(|(_, id)| !self.received_ids.contains_key(id));
            if is_forced || *due_time <= now {
                taken.extend(offers.drain(..offers.len().min(limit - taken.len())));
            }
            offers.shrink_to_fit();
        }
        self.batches.retain(|(_, offers)| !offers.is_empty());
        if self.period_end.is_none_or(|time| time <= now) {
            self.period_end = Some(now + DEFERRAL);
            self.received_ids.retain(|_, period_count| {
                *period_count -= 1;
                *period_count > 0
            });
        }
        taken
    }
}
