//! The fair order in which transactions are mined and relayed.
//!
//! A transaction's *rank* is the block space that its source gets before it. A relayed transaction
//! keeps at least the class of the rank that the peer stated, so a flood gains nothing by spreading
//! over honest nodes, and a peer that understates ranks only reorders its own queue.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet, btree_set},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use superblock_chain::payload::MAXIMUM_PAYLOAD_BYTES;

use super::{
    queues::{Entry, EntryKey, SourceQueues},
    rank_class::{MINIMUM_WEIGHT, RankClass},
    source::Group,
};

fn get_weight(entry: &Entry) -> usize {
    entry.transaction.0.len().max(MINIMUM_WEIGHT)
}

/// The next offer of one queue.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    rank: usize,
    key: EntryKey,
    /// The part of `rank` that lies within the transaction.
    offset: usize,
    queue_index: usize,
}

struct QueueCursor<'a> {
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
    /// A transaction is ranked by one of its bytes, which `seed` selects. One that exceeds its source's
    /// share of a block is thus mined with a proportional probability, without state between blocks.
    fn advance_queue(&mut self, queue_index: usize, queues: &SourceQueues, seed: u64) {
        let queue = &mut self.queues[queue_index];
        if let Some(&(class, key)) = queue.offers.next() {
            let random = BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, key));
            let offset = random as usize % get_weight(queues.get_entry(key));
            let rank = class.to_rank().max(queue.used_weight + offset);
            self.candidates.push(Reverse(Candidate { rank, key, offset, queue_index }));
        }
    }

    fn get_next_rank(&self) -> Option<usize> {
        let Reverse(candidate) = self.candidates.peek()?;
        Some(candidate.rank.max((self.used_weight + candidate.offset) / self.group.get_share_count()))
    }
}

/// Returns the entries that fill `block_count` blocks with their ranks, the lowest first. An entry in
/// several queues uses the share of only the first source that reaches it.
pub(super) fn rank_entries(queues: &SourceQueues, block_count: usize, seed: u64) -> Vec<(usize, &Entry)> {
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
        cursor.queues.push(QueueCursor { offers: queue.offers.iter(), used_weight: 0 });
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
            ranked.push((rank, entry));
        }
        cursor.advance_queue(candidate.queue_index, queues, seed);
        turns.extend(create_turn((index, cursor)));
    }
    ranked
}
