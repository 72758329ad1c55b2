//! The tips that a node serves by hash: those that it claimed recently, and its last 2k blocks.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_chain::{ChainView, ReadError};
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_wire::message::{ShortHash, shorten_hash};

use super::cached_view::ViewCaches;
use crate::Snapshot;

/// The number of tips that are kept besides the last 2k blocks.
const RETAINED_TIP_LIMIT: u64 = 64;

struct Entry {
    prover: Arc<Prover>,
    renewed_at: Instant,
}

pub(super) struct TipCache {
    entries: Mutex<HashMap<ShortHash, Entry>>,
    /// Makes concurrent requests for one block wait for one build.
    build_lock: Mutex<()>,
    retention: Duration,
    view_caches: Arc<ViewCaches>,
    /// The latest snapshot's prover, and the same proof on a cached view.
    current: Mutex<(Weak<Prover>, Weak<Prover>)>,
}

fn count_served_ancestors(view: &dyn ChainView) -> u64 {
    2 * view.consensus().suffix_length()
}

/// Returns the chain of `snapshot` up to `tip`, if that is one of its served ancestors.
fn find_prefix(snapshot: &Snapshot, tip: &ShortHash) -> Result<Option<Arc<StoreView>>, ReadError> {
    let view = snapshot.view();
    for height in (view.tip_height().saturating_sub(count_served_ancestors(&**view))..view.tip_height()).rev()
    {
        if shorten_hash(&view.read_record(height)?.hash) == *tip {
            return Ok(Some(Arc::new(view.to_prefix(height)?)));
        }
    }
    Ok(None)
}

impl TipCache {
    pub(super) fn new(retention: Duration) -> Self {
        Self {
            entries: Mutex::default(),
            build_lock: Mutex::default(),
            retention,
            view_caches: Arc::default(),
            current: Mutex::default(),
        }
    }

    /// Returns the prover of the tip of `snapshot`, and keeps it for the retention time. This must precede the
    /// sending of its claim.
    pub(super) fn retain_tip(&self, snapshot: &Snapshot, now: Instant) -> Arc<Prover> {
        let (original, mut current) = (snapshot.shared_prover(), self.current.lock());
        let prover = current.1.upgrade().filter(|_| current.0.as_ptr() == Arc::as_ptr(original));
        let prover = prover.unwrap_or_else(|| {
            let prover = original.with_view(self.view_caches.wrap_view(snapshot.view().clone()));
            let prover = prover.map_or_else(|| original.clone(), Arc::new);
            *current = (Arc::downgrade(original), Arc::downgrade(&prover));
            prover
        });
        self.retain_prover(&prover, now);
        prover
    }

    /// Updates the caches for the chain of `snapshot`. It can wait for the disk.
    pub(super) fn refresh_caches(&self, snapshot: &Snapshot) -> Result<(), ReadError> {
        if self.view_caches.refresh_history(snapshot.view())? {
            *self.current.lock() = Default::default();
        }
        Ok(())
    }

    /// Returns whether [`Self::refresh_caches`] or [`Self::remove_expired`] has work.
    pub(super) fn needs_maintenance(&self, now: Instant) -> bool {
        self.view_caches.has_recent_audit()
            || self.entries.lock().values().any(|entry| self.is_expired(entry, now))
    }

    fn is_expired(&self, entry: &Entry, now: Instant) -> bool {
        now.duration_since(entry.renewed_at) >= self.retention
    }

    pub(super) fn retain_prover(&self, prover: &Arc<Prover>, now: Instant) {
        let mut entries = self.entries.lock();
        entries.insert(shorten_hash(&prover.tip().hash), Entry { prover: prover.clone(), renewed_at: now });
        if entries.len() as u64 > RETAINED_TIP_LIMIT + count_served_ancestors(&**prover.view()) {
            let oldest = entries.iter().min_by_key(|(_, entry)| entry.renewed_at).map(|(tip, _)| *tip);
            entries.remove(&oldest.expect("the cache is not empty"));
        }
    }

    pub(super) fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        self.entries.lock().get(tip).map(|entry| entry.prover.clone())
    }

    /// Returns the prover of `tip` if that is at most 2k blocks below the tip of `snapshot`. Calls
    /// `report_build` if it was not cached. It can wait for the disk.
    pub(super) fn load_ancestor(
        &self,
        snapshot: &Snapshot,
        tip: &ShortHash,
        report_build: impl FnOnce(),
    ) -> Result<Option<Arc<Prover>>, ReadError> {
        let Some(prefix) = find_prefix(snapshot, tip)? else { return Ok(None) };
        let _guard = self.build_lock.lock();
        if let Some(prover) = self.find_prover(tip) {
            return Ok(Some(prover));
        }
        let prover = Arc::new(Prover::with_known_proof(
            self.view_caches.wrap_view(prefix),
            snapshot.prover().proof(),
        )?);
        self.retain_prover(&prover, Instant::now());
        report_build();
        Ok(Some(prover))
    }

    /// Releases the files of expired tips. An ancestor that is still served keeps its proof, and
    /// moves to the files of `snapshot`. It can wait for the disk.
    pub(super) fn remove_expired(&self, snapshot: &Snapshot, now: Instant) {
        let is_expired = |entry: &Entry| self.is_expired(entry, now);
        let expired: Vec<_> = (self.entries.lock().iter())
            .filter(|(_, entry)| is_expired(entry))
            .map(|(tip, entry)| (*tip, entry.prover.clone()))
            .collect();
        for (tip, prover) in &expired {
            if let Some(prover) = find_prefix(snapshot, tip)
                .ok()
                .flatten()
                .and_then(|view| prover.with_view(self.view_caches.wrap_view(view)))
            {
                self.retain_prover(&Arc::new(prover), now);
            }
        }
        // `expired` outlives the lock, so no file is unmapped under it.
        self.entries.lock().retain(|_, entry| !is_expired(entry));
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{ChainState, Consensus, Parameters, payload};
    use superblock_store::{Block, Store};

    use super::*;

    const RETENTION: Duration = Duration::from_secs(60);

    /// Returns the snapshots of `count` consecutive tips, with k = 2.
    fn create_snapshots(count: u64) -> Vec<Snapshot> {
        let directory = tempfile::tempdir().unwrap();
        let consensus = Consensus::new(Parameters { k: 2, ..Parameters::default() }).unwrap();
        let store = Store::open(&directory, &consensus).unwrap();
        let mut state = ChainState::load(&*store.view(), 0).unwrap();
        let commit_block = |height| {
            let connected = state.mine_block(state.tip().header.timestamp + 60, payload::compute_root(&[]));
            let view = store.commit(height, [Block { connected, transactions: Vec::new() }]).unwrap();
            Snapshot::new(view, true).unwrap()
        };
        (0..count).map(commit_block).collect()
    }

    fn is_cached(cache: &TipCache, snapshot: &Snapshot) -> bool {
        let found = cache.find_prover(&shorten_hash(&snapshot.tip().hash));
        found.is_some_and(|found| found.proof() == snapshot.prover().proof())
    }

    #[test]
    fn only_distinct_tips_beyond_the_limit_evict_the_oldest() {
        let (cache, snapshots) = (TipCache::new(RETENTION), create_snapshots(RETAINED_TIP_LIMIT + 4 + 1));
        let times = (0..).map(|seconds| Instant::now() + Duration::from_secs(seconds));
        for (snapshot, now) in snapshots.iter().flat_map(|snapshot| [snapshot; 2]).zip(times) {
            cache.retain_prover(snapshot.shared_prover(), now);
        }
        assert!(snapshots[1..].iter().all(|snapshot| is_cached(&cache, snapshot)));
        assert_eq!(Arc::strong_count(snapshots[0].shared_prover()), 1);
    }

    #[test]
    fn a_tip_expires_after_its_last_claim_and_a_served_ancestor_releases_only_its_files() {
        let (cache, snapshots, start) = (TipCache::new(RETENTION), create_snapshots(7), Instant::now());
        snapshots[..3].iter().for_each(|snapshot| cache.retain_prover(snapshot.shared_prover(), start));
        cache.retain_prover(snapshots[0].shared_prover(), start + RETENTION / 2);
        for (age, expected) in [
            (RETENTION / 2, [true, true, true]),
            (RETENTION, [true, false, true]),
            (RETENTION * 3 / 2, [false, false, true]),
        ] {
            cache.remove_expired(&snapshots[6], start + age);
            assert_eq!([0, 1, 2].map(|index| is_cached(&cache, &snapshots[index])), expected);
        }
        assert_eq!(Arc::strong_count(snapshots[2].shared_prover()), 1);
    }
}
