//! The validated blocks of one download, from their release until their write.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use superblock_chain::{BlockRecord, Hash, Transaction, payload::MAXIMUM_PAYLOAD_BYTES};
use superblock_store::Block;

use crate::peer::protocol::MAXIMUM_BATCH_LENGTH;

/// The bodies in a request while their size is unknown.
const FIRST_REQUEST_LENGTH: usize = 128;
/// More than the blocks of an announcement.
const TAKEN_HASH_COUNT: usize = 16;

fn get_height(block: &Block) -> u64 {
    block.connected.record.header.height
}

/// Returns the memory that `body` takes.
pub(super) fn count_body_bytes(body: &[Transaction]) -> u64 {
    body.iter().map(|transaction| (transaction.0.len() + 2 * size_of::<Transaction>()) as u64).sum()
}

#[derive(Default)]
pub(super) struct BlockQueue {
    /// Consecutive blocks. No chunk is empty.
    chunks: VecDeque<Vec<Block>>,
    /// The payload roots of the bodies that have not arrived, by height.
    missing_roots: BTreeMap<u64, Hash>,
    unrequested_heights: BTreeSet<u64>,
    /// The hashes of the last blocks that have left the queue.
    taken_hashes: VecDeque<Hash>,
    pub body_byte_count: u64,
    /// The moving average of a body's size.
    mean_body_bytes: Option<u64>,
}

impl BlockQueue {
    /// Appends `blocks`. The bodies for which `is_stored` holds are not requested.
    pub fn push_blocks(&mut self, blocks: Vec<Block>, is_stored: impl Fn(&BlockRecord) -> bool) {
        for record in blocks.iter().map(|block| &block.connected.record) {
            if record.payload_root != Hash::ZERO && !is_stored(record) {
                self.missing_roots.insert(record.header.height, record.payload_root);
                self.unrequested_heights.insert(record.header.height);
            }
        }
        self.chunks.extend(Some(blocks).filter(|blocks| !blocks.is_empty()));
    }

    pub fn count_blocks(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }

    fn locate_block(&self, height: u64) -> Option<(usize, usize)> {
        let chunk_index =
            self.chunks.partition_point(|chunk| get_height(&chunk[0]) <= height).checked_sub(1)?;
        let chunk = &self.chunks[chunk_index];
        let index = height - get_height(&chunk[0]);
        (index < chunk.len() as u64).then_some((chunk_index, index as usize))
    }

    fn find_record(&self, height: u64) -> Option<&BlockRecord> {
        self.locate_block(height)
            .map(|(chunk_index, index)| &self.chunks[chunk_index][index].connected.record)
    }

    /// Returns whether the block is in the queue or has just left it.
    pub fn contains_block(&self, height: u64, hash: Hash) -> bool {
        self.find_record(height).is_some_and(|record| record.hash == hash)
            || self.taken_hashes.contains(&hash)
    }

    /// Returns the first block that lacks its body.
    pub fn find_incomplete_block(&self) -> Option<&BlockRecord> {
        self.find_record(*self.missing_roots.keys().next()?)
    }

    /// Returns whether the first block lacks the body at `height`, so that no memory is freed without it.
    pub fn is_blocked_by(&self, height: u64) -> bool {
        self.chunks.front().is_some_and(|chunk| get_height(&chunk[0]) == height)
    }

    /// Returns the size that `body_count` bodies are expected to have in one response.
    pub fn estimate_response_bytes(&self, body_count: usize) -> u64 {
        let limit = MAXIMUM_PAYLOAD_BYTES as u64;
        self.mean_body_bytes.map_or(limit, |mean| limit.min(mean * body_count as u64))
    }

    /// Returns the first unrequested bodies, as many as should fit one response.
    /// With `must_be_full` it returns none rather than fewer.
    pub fn list_unrequested_bodies(&self, must_be_full: bool) -> Vec<(u64, Hash)> {
        let count_bodies =
            |mean: u64| (MAXIMUM_PAYLOAD_BYTES / mean.max(1) as usize).clamp(1, MAXIMUM_BATCH_LENGTH);
        let length = self.mean_body_bytes.map_or(FIRST_REQUEST_LENGTH, count_bodies);
        let length = if must_be_full && self.unrequested_heights.len() < length { 0 } else { length };
        self.unrequested_heights
            .iter()
            .take(length)
            .map(|height| (*height, self.missing_roots[height]))
            .collect()
    }

    pub fn set_requested(&mut self, bodies: &[(u64, Hash)], is_requested: bool) {
        for (height, _) in bodies {
            match is_requested || !self.missing_roots.contains_key(height) {
                true => self.unrequested_heights.remove(height),
                false => self.unrequested_heights.insert(*height),
            };
        }
    }

    /// Stores the verified `bodies` of the first blocks of `request`, up to `byte_limit`. Returns whether any was missing.
    pub fn insert_bodies(
        &mut self,
        request: &[(u64, Hash)],
        bodies: Vec<Vec<Transaction>>,
        byte_limit: u64,
    ) -> bool {
        let mean = bodies.iter().map(|body| count_body_bytes(body)).sum::<u64>() / bodies.len() as u64;
        self.mean_body_bytes = Some(self.mean_body_bytes.map_or(mean, |old_mean| (3 * old_mean + mean) / 4));
        let missing_count = self.missing_roots.len();
        for (&(height, _), body) in request.iter().zip(bodies) {
            if (self.body_byte_count < byte_limit || self.is_blocked_by(height))
                && let Some((chunk_index, index)) = self.locate_block(height)
                && self.missing_roots.remove(&height).is_some()
            {
                self.unrequested_heights.remove(&height);
                self.body_byte_count += count_body_bytes(&body);
                self.chunks[chunk_index][index].transactions = body;
            }
        }
        self.missing_roots.len() < missing_count
    }

    /// Removes the first blocks, if they are complete: at most one chunk, up to `last_height`.
    pub fn take_complete_blocks(&mut self, last_height: u64) -> Option<Vec<Block>> {
        let end_height =
            self.missing_roots.keys().next().map_or(u64::MAX, |height| *height).min(last_height + 1);
        let mut blocks = self.chunks.pop_front_if(|chunk| get_height(&chunk[0]) < end_height)?;
        let count = blocks.partition_point(|block| get_height(block) < end_height);
        if count < blocks.len() {
            let complete_blocks = blocks.drain(..count).collect();
            self.chunks.push_front(std::mem::replace(&mut blocks, complete_blocks));
        }
        self.body_byte_count -= blocks.iter().map(|block| count_body_bytes(&block.transactions)).sum::<u64>();
        self.taken_hashes.extend(
            blocks.iter().rev().take(TAKEN_HASH_COUNT).rev().map(|block| block.connected.record.hash),
        );
        self.taken_hashes.drain(..self.taken_hashes.len().saturating_sub(TAKEN_HASH_COUNT));
        Some(blocks)
    }
}
