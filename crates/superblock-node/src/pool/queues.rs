//! The pool's transactions, one queue per source, and eviction from the longest queue.
//!
//! A transaction is in the queue of every source that offered it, and stays until its last offer is
//! evicted. No source can therefore delay or evict a transaction by offering it too.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use superblock_chain::{Hash, Transaction};

use super::{
    ShortId, SubmitError,
    eviction_index::EvictionIndex,
    rank_class::RankClass,
    source::{Group, Origin, RECOVERED_BYTE_LIMIT, SHARED_BYTE_LIMIT, Source},
};

/// The memory that is charged for a transaction besides its bytes, for an offer, and for a queue.
pub(super) const ENTRY_OVERHEAD: usize = 256;
const OFFER_OVERHEAD: usize = 96;
const QUEUE_OVERHEAD: usize = 512;

/// Returns the pool space that `transaction` uses.
pub(super) fn count_entry_bytes(transaction: &Transaction) -> usize {
    transaction.0.len() + ENTRY_OVERHEAD
}

/// Identifies an entry. Keys ascend in order of arrival.
pub(super) type EntryKey = u64;

pub(super) struct Entry {
    pub id: Hash,
    pub transaction: Transaction,
    /// Sorted by source.
    pub offers: Vec<(Source, RankClass)>,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        count_entry_bytes(&self.transaction)
    }

    fn find_offer(&self, source: Source) -> Result<usize, usize> {
        self.offers.binary_search_by_key(&source, |(source, _)| *source)
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// In the order of the class that the source stated, and then of arrival.
    pub offers: BTreeSet<(RankClass, EntryKey)>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct SourceQueues {
    entries: HashMap<EntryKey, Entry>,
    keys: HashMap<Hash, EntryKey>,
    /// Of colliding entries, it has at most one.
    short_keys: HashMap<ShortId, EntryKey>,
    next_key: EntryKey,
    /// No queue is empty.
    queues: BTreeMap<Source, Queue>,
    /// Exists from an eviction until the pool is half empty, because it doubles the cost of an offer.
    eviction_index: Option<EvictionIndex>,
    /// The memory of all entries, offers and queues.
    byte_count: usize,
    /// The last entry that was read from the disk at the start, and the part of `byte_count` for those that remain.
    last_restored_key: EntryKey,
    restored_byte_count: usize,
    /// The accepted transactions that were evicted since the pool last took this list.
    pub evicted_ids: Vec<Hash>,
    /// The transactions that got a new offer or a lower class since the pool last took this list.
    pub offered_ids: Vec<Hash>,
}

impl SourceQueues {
    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, key: EntryKey) -> &Entry {
        &self.entries[&key]
    }

    pub fn find_transaction(&self, id: &Hash) -> Option<&Transaction> {
        self.keys.get(id).map(|key| &self.entries[key].transaction)
    }

    pub fn find_key(&self, id: &Hash) -> Option<EntryKey> {
        self.keys.get(id).copied()
    }

    pub fn find_short_key(&self, id: ShortId) -> Option<EntryKey> {
        self.short_keys.get(&id).copied()
    }

    pub fn get_last_key(&self) -> EntryKey {
        self.next_key
    }

    pub fn list_ids(&self) -> Vec<Hash> {
        self.keys.keys().copied().collect()
    }

    /// The queues of one group are adjacent.
    pub fn iter_queues(&self) -> impl Iterator<Item = (&Source, &Queue)> {
        self.queues.iter()
    }

    /// Returns the least class that `entry` may be announced with: the best of its offers, each limited by its backlog.
    pub fn compute_least_class(&self, entry: &Entry) -> RankClass {
        let compute_class = |&(source, class): &(Source, RankClass)| match source.group {
            Group::Wallets(_) | Group::InboundPeers(_) => {
                class.max(RankClass::from_backlog(self.queues[&source].offers.len() - 1))
            }
            _ => class,
        };
        entry.offers.iter().map(compute_class).min().unwrap_or_default()
    }

    /// Adds `transaction` unless it is present, and then acts as [`Self::add_offer`].
    pub fn insert(
        &mut self,
        id: Hash,
        transaction: Transaction,
        source: Source,
        class: RankClass,
    ) -> Result<(), SubmitError> {
        if !self.keys.contains_key(&id) {
            if let Some(byte_limit) = self.find_exceeded_reservation(source, &transaction) {
                return Err(SubmitError::PoolFull { byte_limit });
            }
            self.insert_entry(id, transaction);
        }
        match self.add_offer(&id, source, class) {
            true => Ok(()),
            false => Err(SubmitError::PoolFull { byte_limit: SHARED_BYTE_LIMIT }),
        }
    }

    /// Adds a transaction of the previous run as recovered, even beyond the space of that group. Its file must remain until the
    /// pool is saved. Calls precede all other insertions.
    pub fn restore_transaction(&mut self, transaction: Transaction) {
        let id = transaction.compute_id();
        if !self.keys.contains_key(&id) {
            self.restored_byte_count += count_entry_bytes(&transaction) + OFFER_OVERHEAD;
            let key = self.insert_entry(id, transaction);
            self.last_restored_key = key;
            self.insert_offer(key, 0, Origin::Recovered.into(), RankClass::default());
        }
    }

    pub fn count_free_recovered_bytes(&self) -> usize {
        RECOVERED_BYTE_LIMIT.saturating_sub(self.count_group_bytes(Group::Recovered))
    }

    /// Returns the memory of the whole pool, which exceeds the size of its file.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Like [`Self::count_bytes`], without the transactions of [`Self::restore_transaction`].
    pub fn count_unsaved_bytes(&self) -> usize {
        self.byte_count - self.restored_byte_count
    }

    /// Returns the transactions that are not from [`Self::restore_transaction`], in order of arrival.
    pub fn list_unsaved_transactions(&self) -> Vec<Transaction> {
        let keys = BTreeSet::from_iter(self.entries.keys().filter(|key| **key > self.last_restored_key));
        keys.into_iter().map(|key| self.entries[key].transaction.clone()).collect()
    }

    /// Returns whether the transaction with `id` is from [`Self::restore_transaction`].
    pub fn is_restored(&self, id: &Hash) -> bool {
        self.find_key(id).is_some_and(|key| key <= self.last_restored_key)
    }

    fn insert_entry(&mut self, id: Hash, mut transaction: Transaction) -> EntryKey {
        transaction.0.shrink_to_fit();
        self.next_key += 1;
        self.byte_count += count_entry_bytes(&transaction);
        self.keys.insert(id, self.next_key);
        self.short_keys.insert(ShortId::from(&id), self.next_key);
        self.entries.insert(self.next_key, Entry { id, transaction, offers: Vec::with_capacity(1) });
        self.next_key
    }

    fn insert_offer(&mut self, key: EntryKey, offer_index: usize, source: Source, class: RankClass) {
        let entry = self.entries.get_mut(&key).expect("each key has an entry");
        entry.offers.insert(offer_index, (source, class));
        self.offered_ids.push(entry.id);
        let byte_count = entry.count_bytes();
        self.byte_count += OFFER_OVERHEAD;
        self.change_queue(source, |queue| {
            queue.offers.insert((class, key));
            queue.byte_count += byte_count;
        });
    }

    /// Puts the transaction with `id` in the queue of `source` too, and evicts what exceeds the shared
    /// space. Returns whether the transaction is present afterwards.
    pub fn add_offer(&mut self, id: &Hash, source: Source, class: RankClass) -> bool {
        self.find_key(id).is_some_and(|key| self.add_entry_offer(key, source, class))
    }

    /// Acts as [`Self::add_offer`] for the entry with `key`.
    pub fn add_entry_offer(&mut self, key: EntryKey, source: Source, class: RankClass) -> bool {
        if self.find_exceeded_reservation(source, &self.entries[&key].transaction).is_some() {
            return true;
        }
        let entry = self.entries.get_mut(&key).expect("each key has an entry");
        let id = entry.id;
        match entry.find_offer(source) {
            Ok(index) if entry.offers[index].1 == class => return true,
            Ok(index) => {
                self.offered_ids.extend((class < entry.offers[index].1).then_some(id));
                let offers = &mut self.queues.get_mut(&source).expect("each offer has a queue").offers;
                offers.remove(&(std::mem::replace(&mut entry.offers[index].1, class), key));
                offers.insert((class, key));
            }
            Err(index) => {
                let is_new = entry.offers.is_empty();
                self.insert_offer(key, index, source, class);
                self.evict_excess(source);
                // A new transaction that does not fit is refused, not evicted.
                self.evicted_ids.retain(|evicted_id| !is_new || *evicted_id != id);
            }
        }
        self.entries.contains_key(&key)
    }

    pub fn remove(&mut self, id: &Hash) {
        let Some(key) = self.find_key(id) else { return };
        let entry = self.remove_entry(key);
        for &(source, class) in &entry.offers {
            self.dequeue_offer(source, (class, key), entry.count_bytes());
        }
        if self.eviction_index.is_some() && self.count_shared_bytes() < SHARED_BYTE_LIMIT / 2 {
            self.eviction_index = None;
        }
    }

    fn find_exceeded_reservation(&self, source: Source, transaction: &Transaction) -> Option<usize> {
        let byte_limit = source.group.get_reserved_bytes()?;
        (self.count_group_bytes(source.group) + count_entry_bytes(transaction) > byte_limit)
            .then_some(byte_limit)
    }

    /// Returns the bytes of a `group` with reserved space, which has one queue.
    pub fn count_group_bytes(&self, group: Group) -> usize {
        self.queues.get(&Source { group, member: 0 }).map_or(0, |queue| queue.byte_count)
    }

    /// Returns the memory that no reserved space accounts for.
    pub fn count_shared_bytes(&self) -> usize {
        let reserved_queues = [Group::Local, Group::Recovered]
            .into_iter()
            .filter_map(|group| self.queues.get(&Source { group, member: 0 }));
        let count_bytes =
            |queue: &Queue| queue.byte_count + queue.offers.len() * OFFER_OVERHEAD + QUEUE_OVERHEAD;
        self.byte_count.saturating_sub(reserved_queues.map(count_bytes).sum())
    }

    /// Evicts the last offers of the longest queue in the most loaded group. `new_source` loses a tie,
    /// so that equal sources do not keep replacing each other's transactions.
    fn evict_excess(&mut self, new_source: Source) {
        while self.byte_count > SHARED_BYTE_LIMIT && self.count_shared_bytes() > SHARED_BYTE_LIMIT {
            let index = self.eviction_index.get_or_insert_with(|| {
                let mut index = EvictionIndex::default();
                self.queues
                    .iter()
                    .for_each(|(source, queue)| index.resize_queue(*source, 0, queue.byte_count));
                index
            });
            let longest = index.find_largest_source().expect("some group uses the shared space");
            let (source, queue) = [longest, new_source]
                .into_iter()
                .filter(|source| source.group.get_reserved_bytes().is_none())
                .filter_map(|source| Some((source, self.queues.get(&source)?)))
                .max_by_key(|(source, queue)| (index.compute_load(source.group), queue.byte_count))
                .expect("the longest queue exists");
            let (_, key) = *queue.offers.last().expect("no queue is empty");
            let entry = &self.entries[&key];
            self.evicted_ids.extend((entry.offers.len() == 1).then_some(entry.id));
            self.remove_offer(key, source);
        }
    }

    fn remove_offer(&mut self, key: EntryKey, source: Source) {
        let entry = self.entries.get_mut(&key).expect("each offer has an entry");
        let (_, class) = entry.offers.remove(entry.find_offer(source).expect("the entry lists its offers"));
        entry.offers.shrink_to(2 * entry.offers.len());
        let byte_count = entry.count_bytes();
        if entry.offers.is_empty() {
            self.remove_entry(key);
        }
        self.dequeue_offer(source, (class, key), byte_count);
    }

    fn remove_entry(&mut self, key: EntryKey) -> Entry {
        let entry = self.entries.remove(&key).expect("each key has an entry");
        self.keys.remove(&entry.id);
        self.short_keys.remove(&ShortId::from(&entry.id));
        self.byte_count -= entry.count_bytes();
        if key <= self.last_restored_key {
            self.restored_byte_count -= entry.count_bytes() + OFFER_OVERHEAD;
        }
        entry
    }

    fn dequeue_offer(&mut self, source: Source, offer: (RankClass, EntryKey), byte_count: usize) {
        self.byte_count -= OFFER_OVERHEAD;
        self.change_queue(source, |queue| {
            queue.offers.remove(&offer);
            queue.byte_count -= byte_count;
        });
    }

    fn change_queue(&mut self, source: Source, change: impl FnOnce(&mut Queue)) {
        self.byte_count -= self.queues.len() * QUEUE_OVERHEAD;
        let queue = self.queues.entry(source).or_default();
        let old_byte_count = queue.byte_count;
        change(queue);
        if let Some(index) = &mut self.eviction_index {
            index.resize_queue(source, old_byte_count, queue.byte_count);
        }
        if queue.offers.is_empty() {
            self.queues.remove(&source);
        }
        self.byte_count += self.queues.len() * QUEUE_OVERHEAD;
    }
}
