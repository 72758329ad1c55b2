//! The fair order in which transactions are mined and relayed.
//!
//! A transaction's *rank* is the block space that its source gets before it. A relayed transaction
//! keeps at least the class of the rank that the peer stated, so a flood gains nothing by spreading
//! over honest nodes, and a peer that understates ranks only reorders its own queue.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashSet, btree_set},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use superblock_chain::payload::MAXIMUM_PAYLOAD_BYTES;

use super::{
    queues::{Entry, EntryKey, SourceQueues},
    rank_class::{MINIMUM_WEIGHT, RankClass},
    source::{Group, Source},
};

fn get_weight(entry: &Entry) -> usize {
    entry.transaction.0.len().max(MINIMUM_WEIGHT)
}

/// A transaction is ranked by one of its bytes, which `seed` selects. One that exceeds its source's
/// share of a block is thus mined with a proportional probability, without state between blocks.
fn compute_offset(queues: &SourceQueues, key: EntryKey, seed: u64) -> usize {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, key)) as usize
        % get_weight(queues.get_entry(key))
}

pub(super) struct RankedEntry<'a> {
    pub rank: usize,
    pub key: EntryKey,
    pub entry: &'a Entry,
    /// The offer whose share the entry uses.
    offer: (Source, RankClass),
    /// The rank within that source, before the limit on its group.
    source_rank: usize,
}

/// A weight for each class.
#[derive(Default)]
struct ClassWeights([u32; RankClass::COUNT as usize]);

impl ClassWeights {
    fn add_weight(&mut self, class: RankClass, weight: usize) {
        self.0[class.to_index()] += weight as u32;
    }

    fn sum_up_to(&self, class: RankClass) -> usize {
        self.0[..=class.to_index()].iter().sum::<u32>() as usize
    }
}

/// What ranked entries use of each share, so that a further entry can be ranked without repeating [`rank_entries`].
#[derive(Default)]
pub(super) struct UsedShares {
    /// By the class of the offer.
    sources: BTreeMap<Source, ClassWeights>,
    /// By the class of the rank within the source.
    groups: BTreeMap<Group, ClassWeights>,
    pub total_weight: usize,
    pub highest_rank: usize,
}

impl UsedShares {
    pub fn add_entry(&mut self, ranked: &RankedEntry) {
        let ((source, class), weight) = (ranked.offer, get_weight(ranked.entry));
        self.sources.entry(source).or_default().add_weight(class, weight);
        let source_class = RankClass::from_rank(ranked.source_rank);
        self.groups.entry(source.group).or_default().add_weight(source_class, weight);
        self.total_weight += weight;
        self.highest_rank = self.highest_rank.max(ranked.rank);
    }

    /// Ranks the entry with `key` by its best offer, behind all that use that share with no higher class.
    pub fn rank_entry<'a>(&self, queues: &'a SourceQueues, key: EntryKey, seed: u64) -> RankedEntry<'a> {
        let (entry, offset) = (queues.get_entry(key), compute_offset(queues, key, seed));
        let rank_offer = |&(source, class): &(Source, RankClass)| {
            let source_weight = self.sources.get(&source).map_or(0, |weights| weights.sum_up_to(class));
            let source_rank = class.to_rank().max(source_weight + offset);
            let group_weights = self.groups.get(&source.group);
            let group_weight =
                group_weights.map_or(0, |weights| weights.sum_up_to(RankClass::from_rank(source_rank)));
            let rank = source_rank.max((group_weight + offset) / source.group.get_share_count());
            RankedEntry { rank, key, entry, offer: (source, class), source_rank }
        };
        entry.offers.iter().map(rank_offer).min_by_key(|ranked| ranked.rank).expect("each entry has an offer")
    }
}

/// The next offer of one queue.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    rank: usize,
    key: EntryKey,
    /// The part of `rank` that lies within the transaction.
    offset: usize,
    queue_index: usize,
    class: RankClass,
}

struct QueueCursor<'a> {
    source: Source,
    offers: btree_set::Iter<'a, (RankClass, EntryKey)>,
    used_weight: usize,
}

struct GroupCursor<'a> {
    group: Group,
    queues: Vec<QueueCursor<'a>>,
    candidates: BinaryHeap<Reverse<Candidate>>,
    used_weight: usize,
}

impl GroupCursor<'_> {
    fn advance_queue(&mut self, queue_index: usize, queues: &SourceQueues, seed: u64) {
        let queue = &mut self.queues[queue_index];
        if let Some(&(class, key)) = queue.offers.next() {
            let offset = compute_offset(queues, key, seed);
            let rank = class.to_rank().max(queue.used_weight + offset);
            self.candidates.push(Reverse(Candidate { rank, key, offset, queue_index, class }));
        }
    }

    fn get_next_rank(&self) -> Option<usize> {
        let Reverse(candidate) = self.candidates.peek()?;
        Some(candidate.rank.max((self.used_weight + candidate.offset) / self.group.get_share_count()))
    }
}

/// Returns the entries that fill `block_count` blocks with their ranks, the lowest first. An entry in
/// several queues uses the share of only the first source that reaches it.
pub(super) fn rank_entries(queues: &SourceQueues, block_count: usize, seed: u64) -> Vec<RankedEntry<'_>> {
    let mut cursors: Vec<GroupCursor> = Vec::new();
    for (source, queue) in queues.iter_queues() {
        let group = source.group;
        if cursors.last().is_none_or(|cursor| cursor.group != group) {
            cursors.push(GroupCursor {
                group,
                queues: Vec::new(),
                candidates: BinaryHeap::new(),
                used_weight: 0,
            });
        }
        let cursor = cursors.last_mut().expect("the group has a cursor");
        cursor.queues.push(QueueCursor { source: *source, offers: queue.offers.iter(), used_weight: 0 });
        cursor.advance_queue(cursor.queues.len() - 1, queues, seed);
    }
    let create_turn =
        |(index, cursor): (usize, &GroupCursor)| Some(Reverse((cursor.get_next_rank()?, index)));
    let mut turns: BinaryHeap<_> = cursors.iter().enumerate().filter_map(create_turn).collect();
    let (mut ranked, mut ranked_keys, mut total_weight) = (Vec::new(), HashSet::new(), 0);
    while total_weight / MAXIMUM_PAYLOAD_BYTES < block_count
        && let Some(Reverse((rank, index))) = turns.pop()
    {
        let cursor = &mut cursors[index];
        let Reverse(candidate) = cursor.candidates.pop().expect("a group with a turn has a candidate");
        if ranked_keys.insert(candidate.key) {
            let entry = queues.get_entry(candidate.key);
            cursor.queues[candidate.queue_index].used_weight += get_weight(entry);
            cursor.used_weight += get_weight(entry);
            total_weight += get_weight(entry);
            let offer = (cursor.queues[candidate.queue_index].source, candidate.class);
            ranked.push(RankedEntry { rank, key: candidate.key, entry, offer, source_rank: candidate.rank });
        }
        cursor.advance_queue(candidate.queue_index, queues, seed);
        turns.extend(create_turn((index, cursor)));
    }
    ranked
}
