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

#[cfg(test)]
mod tests {
    use superblock_chain::{ChainState, Consensus, Parameters, payload};
    use superblock_store::{Block, Store};

    use super::*;

    /// Returns the snapshots of `count` consecutive tips.
    fn create_snapshots(count: usize) -> Vec<Arc<Snapshot>> {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory, &Consensus::new(Parameters::default()).unwrap()).unwrap();
        let mut state = ChainState::load(&*store.view(), 0).unwrap();
        let commit_block = |height| {
            let connected = state.mine_block(state.tip().header.timestamp + 60, payload::compute_root(&[]));
            let view = store.commit(height, [Block { connected, transactions: Vec::new() }]).unwrap();
            Arc::new(Snapshot::new(view, true).unwrap())
        };
        (0..count as u64).map(commit_block).collect()
    }

    fn is_resumable(announced: &AnnouncedSnapshots, snapshot: &Arc<Snapshot>) -> bool {
        let found = announced.find_snapshot(&shorten_hash(&snapshot.tip().hash));
        found.is_some_and(|found| Arc::ptr_eq(&found, snapshot))
    }

    #[test]
    fn only_distinct_snapshots_beyond_the_limit_evict_the_oldest() {
        let (announced, snapshots) = (AnnouncedSnapshots::default(), create_snapshots(SNAPSHOT_LIMIT + 1));
        for snapshot in snapshots.iter().flat_map(|snapshot| [snapshot; 2]) {
            announced.record_announcement(snapshot, Instant::now());
        }
        assert!(snapshots[1..].iter().all(|snapshot| is_resumable(&announced, snapshot)));
        assert_eq!(Arc::strong_count(&snapshots[0]), 1);
    }

    #[test]
    fn a_snapshot_expires_after_its_last_announcement() {
        let (announced, snapshots, start) =
            (AnnouncedSnapshots::default(), create_snapshots(2), Instant::now());
        snapshots.iter().for_each(|snapshot| announced.record_announcement(snapshot, start));
        announced.record_announcement(&snapshots[0], start + RETENTION / 2);
        for (age, expected) in
            [(RETENTION / 2, [true, true]), (RETENTION, [true, false]), (RETENTION * 3 / 2, [false, false])]
        {
            announced.remove_expired(start + age);
            assert_eq!([0, 1].map(|index| is_resumable(&announced, &snapshots[index])), expected);
        }
    }
}
