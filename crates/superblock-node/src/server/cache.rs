//! Immutable values, within a budget of bytes.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    sync::Arc,
};

use parking_lot::RwLock;

/// What an entry costs besides its value: the key twice, the counts and the allocator's header.
const ENTRY_OVERHEAD: usize = 128;

struct State<K, V: ?Sized> {
    values: HashMap<K, Arc<V>>,
    /// Each key with its entry's bytes.
    insertion_order: VecDeque<(K, usize)>,
    byte_count: usize,
}

/// Evicts the oldest entries, which belong to earlier tips. A key must determine its value.
pub(super) struct Cache<K, V: ?Sized> {
    state: RwLock<State<K, V>>,
    byte_limit: usize,
}

impl<K: Copy + Eq + Hash, V: ?Sized> Cache<K, V> {
    pub(super) fn new(byte_limit: usize) -> Self {
        let state = State { values: HashMap::new(), insertion_order: VecDeque::new(), byte_count: 0 };
        Self { state: RwLock::new(state), byte_limit }
    }

    pub(super) fn find_value(&self, key: &K) -> Option<Arc<V>> {
        self.state.read().values.get(key).cloned()
    }

    pub(super) fn insert_value(&self, key: K, value: Arc<V>, byte_count: usize) {
        let (mut state, byte_count) = (self.state.write(), byte_count + ENTRY_OVERHEAD);
        if state.values.insert(key, value).is_none() {
            state.insertion_order.push_back((key, byte_count));
            state.byte_count += byte_count;
        }
        while state.byte_count > self.byte_limit
            && let Some((oldest, byte_count)) = state.insertion_order.pop_front()
        {
            state.values.remove(&oldest);
            state.byte_count -= byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_values_beyond_the_budget_evict_the_oldest() {
        let (cache, keys) = (Cache::new(3 * (1000 + ENTRY_OVERHEAD)), [0, 16, 32, 48]);
        for key in keys.into_iter().flat_map(|key| [key; 2]) {
            cache.insert_value(key, Arc::new(()), 1000);
        }
        assert_eq!(keys.map(|key| cache.find_value(&key).is_some()), [false, true, true, true]);
    }
}
