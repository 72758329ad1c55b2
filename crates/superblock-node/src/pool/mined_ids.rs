//! The transactions that have just left the pool for a block. A wallet whose tip precedes that block has no proof
//! of them yet, so they remain pending.

use std::{
    collections::{HashSet, VecDeque},
    time::{Duration, Instant},
};

use superblock_chain::Hash;

use super::ShortId;

/// Exceeds the time between a wallet's choice of a tip and its last request, with the default timeout.
const RETENTION: Duration = Duration::from_secs(60);
/// The transactions of 64 full blocks.
const CAPACITY: usize = 1 << 16;

#[derive(Default)]
pub(super) struct MinedIds {
    ids: HashSet<ShortId>,
    /// The same ids with their times of insertion, the oldest first.
    queue: VecDeque<(Instant, ShortId)>,
}

impl MinedIds {
    pub fn insert(&mut self, id: Hash, now: Instant) {
        let id = ShortId::from(&id);
        if self.ids.insert(id) {
            self.queue.push_back((now, id));
        }
        self.expire_ids(now);
    }

    pub fn contains(&mut self, id: &Hash, now: Instant) -> bool {
        self.expire_ids(now);
        self.contains_short_id(id.into())
    }

    pub fn contains_short_id(&self, id: ShortId) -> bool {
        self.ids.contains(&id)
    }

    fn expire_ids(&mut self, now: Instant) {
        while let Some(&(time, id)) = self.queue.front()
            && (self.queue.len() > CAPACITY || now.duration_since(time) > RETENTION)
        {
            self.queue.pop_front();
            self.ids.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::Transaction;

    use super::*;

    #[test]
    fn ids_expire_by_count_and_by_age() {
        let (mut mined, start) = (MinedIds::default(), Instant::now());
        let compute_id = |index: usize| Transaction(index.to_le_bytes().into()).compute_id();
        (0..=CAPACITY).for_each(|index| mined.insert(compute_id(index), start));
        assert!(!mined.contains(&compute_id(0), start));
        assert!(mined.contains(&compute_id(1), start + RETENTION));
        assert!(!mined.contains(&compute_id(CAPACITY), start + 2 * RETENTION));
    }
}
