//! A first-in, first-out lock per key.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use tokio::sync::{Mutex, OwnedMutexGuard};

/// Holds memory only for the keys that are locked or awaited.
pub(super) struct KeyedMutex<K>(parking_lot::Mutex<HashMap<K, Weak<Mutex<()>>>>);

impl<K> Default for KeyedMutex<K> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Hash + Eq> KeyedMutex<K> {
    pub async fn lock_key(&self, key: K) -> OwnedMutexGuard<()> {
        let mutex = {
            let mut mutexes = self.0.lock();
            mutexes.retain(|_, mutex| mutex.strong_count() > 0);
            let mutex = mutexes.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            mutexes.insert(key, Arc::downgrade(&mutex));
            mutex
        };
        mutex.lock_owned().await
    }
}
