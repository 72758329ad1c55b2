//! The snapshots whose claims went out in datagrams, kept for the clients that resume them.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_wire::message::{ShortHash, shorten_hash};

use crate::Snapshot;

/// How long a snapshot stays after its last announcement. It exceeds a client's default deadline.
pub(super) const RETENTION: Duration = Duration::from_secs(60);
const SNAPSHOT_LIMIT: usize = 64;

struct Entry {
    snapshot: Arc<Snapshot>,
    announced_at: Instant,
}

/// Ordered by first announcement.
#[derive(Default)]
pub(super) struct AnnouncedSnapshots(Mutex<VecDeque<Entry>>);

impl AnnouncedSnapshots {
    /// Must precede the sending of the claim of `snapshot`.
    pub(super) fn record_announcement(&self, snapshot: &Arc<Snapshot>, now: Instant) {
        let mut entries = self.0.lock();
        match entries.iter_mut().rev().find(|entry| Arc::ptr_eq(&entry.snapshot, snapshot)) {
            Some(entry) => entry.announced_at = now,
            None => entries.push_back(Entry { snapshot: snapshot.clone(), announced_at: now }),
        }
        if entries.len() > SNAPSHOT_LIMIT {
            entries.pop_front();
        }
    }

    pub(super) fn find_snapshot(&self, tip: &ShortHash) -> Option<Arc<Snapshot>> {
        let entries = self.0.lock();
        let entry = entries.iter().rev().find(|entry| shorten_hash(&entry.snapshot.tip().hash) == *tip)?;
        Some(entry.snapshot.clone())
    }

    pub(super) fn remove_expired(&self, now: Instant) {
        self.0.lock().retain(|entry| now < entry.announced_at + RETENTION);
    }
}
