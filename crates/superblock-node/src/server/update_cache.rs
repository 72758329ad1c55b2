//! Encoded updates, within a budget of bytes.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::RwLock;
use superblock_wire::message::ShortHash;

/// What an entry costs besides its update: the key twice, the counts and the allocator's header.
const ENTRY_OVERHEAD: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct UpdateKey {
    pub tip: ShortHash,
    pub rounded_height: u64,
}

#[derive(Default)]
struct State {
    updates: HashMap<UpdateKey, Arc<[u8]>>,
    insertion_order: VecDeque<UpdateKey>,
    byte_count: usize,
}

/// Evicts the oldest entries, which belong to earlier tips.
pub(super) struct UpdateCache {
    state: RwLock<State>,
    byte_limit: usize,
}

impl UpdateCache {
    pub(super) fn new(byte_limit: usize) -> Self {
        Self { state: RwLock::default(), byte_limit }
    }

    pub(super) fn find_update(&self, key: &UpdateKey) -> Option<Arc<[u8]>> {
        self.state.read().updates.get(key).cloned()
    }

    pub(super) fn insert_update(&self, key: UpdateKey, update: Arc<[u8]>) {
        let (mut state, byte_count) = (self.state.write(), update.len() + ENTRY_OVERHEAD);
        // A key determines its update, so a replacement has the same length.
        if state.updates.insert(key, update).is_none() {
            state.insertion_order.push_back(key);
            state.byte_count += byte_count;
        }
        while state.byte_count > self.byte_limit
            && let Some(oldest) = state.insertion_order.pop_front()
        {
            state.byte_count -=
                state.updates.remove(&oldest).map_or(0, |update| update.len() + ENTRY_OVERHEAD);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_updates_beyond_the_budget_evict_the_oldest() {
        let cache = UpdateCache::new(3 * (1000 + ENTRY_OVERHEAD));
        let keys = [0, 16, 32, 48].map(|rounded_height| UpdateKey { tip: [7; 20], rounded_height });
        for key in keys.into_iter().flat_map(|key| [key; 2]) {
            cache.insert_update(key, vec![0; 1000].into());
        }
        assert_eq!(keys.map(|key| cache.find_update(&key).is_some()), [false, true, true, true]);
    }
}
