//! The transactions that peers hear of: those of lowest rank, each with a sequence number that states its class.

use std::collections::{BTreeMap, HashMap};

use superblock_chain::{Hash, payload::MAXIMUM_PAYLOAD_BYTES};
use tokio::time::Instant;

use super::{
    queues::{EntryKey, SourceQueues},
    rank_class::RankClass,
    ranking::{RankedEntry, UsedShares, rank_entries},
};

/// Peers hear only of the transactions of so many blocks, so a flood spreads no faster than it is mined.
pub(super) const ANNOUNCED_BLOCK_COUNT: usize = 2;
const ANNOUNCED_WEIGHT: usize = ANNOUNCED_BLOCK_COUNT * MAXIMUM_PAYLOAD_BYTES;
/// Above this weight, a new ranking removes the transactions that later ones have displaced.
const MAXIMUM_WEIGHT: usize = ANNOUNCED_WEIGHT + ANNOUNCED_WEIGHT / 8;
/// For more new offers than this, the whole pool is ranked again.
const MAXIMUM_CANDIDATE_COUNT: usize = 256;
/// A node receives a transaction that peers push on two or three times. Above this size, a request costs fewer bytes.
const MAXIMUM_RELAYED_PUSH_BYTES: usize = 512;
/// The limit for a transaction that no peer has offered, whose push is the receiver's first copy.
const MAXIMUM_FIRST_PUSH_BYTES: usize = 2048;
/// Above so many bytes of pushable transactions a second, their duplicates take more packets than requests do.
const BUSY_RATE: f64 = 40e3;

#[derive(Clone, Copy)]
pub(crate) struct AnnouncedId {
    pub id: Hash,
    /// Whether the transaction has just entered the pool.
    pub is_new: bool,
    /// Whether the transaction is short and new, and so is sent without a request.
    pub is_pushed: bool,
}

#[derive(Default)]
pub(super) struct Announcements {
    pub ids: BTreeMap<u64, AnnouncedId>,
    sequences: HashMap<Hash, u64>,
    pub last_sequence: u64,
    /// What the announced transactions use, or `None` if the pool must be ranked again.
    shares: Option<UsedShares>,
    /// The unannounced transactions that were offered since the last update.
    candidates: Vec<Hash>,
    /// The newest entry at the last update.
    last_key: EntryKey,
    /// The bytes pushed since the last block. The classes of floods have their own count, so that they cannot use up that
    /// of single payments.
    pushed_byte_counts: [usize; 2],
    /// The pushable bytes per second, averaged with a time constant of 1 s, and the time of that value.
    push_rate: Option<(f64, Instant)>,
}

impl Announcements {
    fn compute_push_rate(&self, now: Instant) -> f64 {
        self.push_rate.map_or(0.0, |(rate, time)| rate * (-(now - time).as_secs_f64()).exp())
    }

    pub fn is_busy(&self) -> bool {
        self.compute_push_rate(Instant::now()) > BUSY_RATE
    }

    pub fn needs_update(&self) -> bool {
        self.shares.is_none() || !self.candidates.is_empty()
    }

    pub fn record_offer(&mut self, id: Hash) {
        if self.candidates.len() == MAXIMUM_CANDIDATE_COUNT {
            self.shares = None;
        } else if !self.sequences.contains_key(&id) {
            self.candidates.push(id);
        }
    }

    pub fn record_removal(&mut self, id: &Hash) {
        if let Some(sequence) = self.sequences.remove(id) {
            self.ids.remove(&sequence);
            self.shares = None;
        }
    }

    /// Makes the next update announce everything again: every rank has changed, and peers may have space for what they
    /// refused.
    pub fn record_block(&mut self) {
        let Self { last_sequence, last_key, push_rate, .. } = *self;
        *self = Self { last_sequence, last_key, push_rate, ..Self::default() };
    }

    /// Announces the transactions of lowest rank. The cost depends only on the new offers, unless the ranking is outdated.
    pub fn update_ids(&mut self, queues: &SourceQueues, seed: u64) {
        for id in std::mem::take(&mut self.candidates) {
            let Some(shares) = &mut self.shares else { break };
            let Some(key) = queues.find_key(&id).filter(|_| !self.sequences.contains_key(&id)) else {
                continue;
            };
            let ranked = shares.rank_entry(queues, key, seed);
            if shares.total_weight >= MAXIMUM_WEIGHT {
                self.shares = None;
            } else if shares.total_weight < ANNOUNCED_WEIGHT || ranked.rank < shares.highest_rank {
                shares.add_entry(&ranked);
                self.announce_entry(queues, &ranked);
            }
        }
        if self.shares.is_none() {
            self.rank_pool(queues, seed);
        }
        self.last_key = queues.get_last_key();
    }

    fn rank_pool(&mut self, queues: &SourceQueues, seed: u64) {
        let (mut old_sequences, mut shares) = (std::mem::take(&mut self.sequences), UsedShares::default());
        for ranked in rank_entries(queues, ANNOUNCED_BLOCK_COUNT, seed) {
            shares.add_entry(&ranked);
            match old_sequences.remove(&ranked.entry.id) {
                Some(sequence) => drop(self.sequences.insert(ranked.entry.id, sequence)),
                None => self.announce_entry(queues, &ranked),
            }
        }
        for sequence in old_sequences.values() {
            self.ids.remove(sequence);
        }
        self.shares = Some(shares);
    }

    fn announce_entry(&mut self, queues: &SourceQueues, ranked: &RankedEntry) {
        let (id, byte_count) = (ranked.entry.id, ranked.entry.transaction.0.len());
        let class = RankClass::from_rank(ranked.rank).max(queues.compute_least_class(ranked.entry));
        let pushed_byte_count = &mut self.pushed_byte_counts[usize::from(class.is_backlogged())];
        let is_relayed = ranked.entry.offers.iter().any(|(source, _)| source.group.is_peer_group());
        let is_new = ranked.key > self.last_key;
        let is_pushed = is_new
            && byte_count <= if is_relayed { MAXIMUM_RELAYED_PUSH_BYTES } else { MAXIMUM_FIRST_PUSH_BYTES }
            && *pushed_byte_count + byte_count <= ANNOUNCED_WEIGHT;
        if is_pushed {
            *pushed_byte_count += byte_count;
            let now = Instant::now();
            self.push_rate = Some((self.compute_push_rate(now) + byte_count as f64, now));
        }
        self.last_sequence = class.to_sequence(self.last_sequence);
        self.ids.insert(self.last_sequence, AnnouncedId { id, is_new, is_pushed });
        self.sequences.insert(id, self.last_sequence);
    }
}
