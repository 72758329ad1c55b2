//! Full validation and mining of the next block.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    BlockRecord, ChainView, CompactHeader, Consensus, Hash, Header, ReadError, ValidationError, Work,
    hash::search_nonces,
    history::{Accumulator, InnerNodes, cover_range},
    interlink::{InterlinkEntry, Witness, compute_content_hash},
};

/// A block's contribution to a chain's indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectedBlock {
    /// The block.
    pub record: BlockRecord,
    /// The history nodes that this block's hash completes, at depths 1, 2 and so on.
    pub inner_nodes: InnerNodes,
}

/// A candidate for the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockTemplate {
    /// The numeric header fields.
    pub header: Header,
    /// The Merkle root of the transactions.
    pub payload_root: Hash,
    /// The commitment to `payload_root` and the history root.
    pub content_hash: Hash,
    /// The commitment to `content_hash` and the interlink.
    pub interlink_root: Hash,
}

impl BlockTemplate {
    /// Returns the block hash with the current nonce.
    pub fn compute_hash(&self) -> Hash {
        self.header.compute_hash(&self.interlink_root)
    }

    /// Sets the nonce to the first of `nonces` whose hash satisfies `is_solution`, and returns
    /// that hash.
    pub fn find_nonce(&mut self, nonces: Range<u64>, is_solution: impl FnMut(&Hash) -> bool) -> Option<Hash> {
        let preimage = self.header.encode_preimage(&self.interlink_root);
        let (nonce, hash) = search_nonces(&preimage, nonces, is_solution)?;
        self.header.nonce = nonce;
        Some(hash)
    }
}

/// An interlink with more entries needs a block with over 2^64 times the minimum work.
const MAXIMUM_SUMMARY_LENGTH: usize = 66;

/// All of a [`ChainState`] at a known height that determines the later blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSummary {
    timestamp: u64,
    work: Work,
    /// The hash and height of each entry, from genesis to the tip.
    interlink: Vec<(Hash, u64)>,
    peaks: Vec<Hash>,
}

impl StateSummary {
    /// Returns whether the lists have lengths that a state at `height` can have.
    pub fn has_valid_lengths(&self, height: u64) -> bool {
        (1..=MAXIMUM_SUMMARY_LENGTH).contains(&self.interlink.len())
            && height.checked_add(1).is_some_and(|count| count.count_ones() as usize == self.peaks.len())
    }
}

/// The O(log n) state at a tip that determines every commitment of the next block.
#[derive(Clone, Debug)]
pub struct ChainState {
    consensus: Consensus,
    tip: BlockRecord,
    /// The next block's interlink with each entry's height, from genesis to the tip.
    interlink: Vec<(InterlinkEntry, u64)>,
    history: Accumulator,
    history_root: Hash,
}

impl ChainState {
    /// Returns the state whose tip is the block of `view` at `height`.
    pub fn load(view: &(impl ChainView + ?Sized), height: u64) -> Result<Self, ReadError> {
        let consensus = view.consensus().clone();
        let tip = view.read_record(height)?;
        let records = view.read_interlink(height + 1)?;
        let interlink = records
            .iter()
            .rev()
            .map(|record| (record.to_interlink_entry(&consensus), record.header.height))
            .collect();
        let mut history = Accumulator::default();
        for position in cover_range(0..height + 1) {
            history.append_subtree(position.depth, view.read_history_node(position)?);
        }
        let history_root = history.compute_root();
        Ok(Self { consensus, tip, interlink, history, history_root })
    }

    /// Returns the state whose tip is the genesis block.
    pub fn new(consensus: Consensus) -> Self {
        let tip = *consensus.genesis();
        let mut history = Accumulator::default();
        history.append_subtree(0, tip.hash);
        let interlink = vec![(tip.to_interlink_entry(&consensus), 0)];
        Self { consensus, tip, interlink, history_root: history.compute_root(), history }
    }

    /// Returns the state at `height` that an untrusted `summary` describes, unless its lengths are invalid. It lets later headers be validated
    /// before the earlier ones. They are valid only if those lead to a state with the same summary. Its tip has no commitments.
    pub fn from_summary(consensus: Consensus, height: u64, summary: &StateSummary) -> Option<Self> {
        let (hash, _) = *summary.interlink.last().filter(|_| summary.has_valid_lengths(height))?;
        let header = Header { height, timestamp: summary.timestamp, work: summary.work, ..Header::default() };
        let tip = BlockRecord {
            header,
            hash,
            payload_root: Hash::ZERO,
            content_hash: Hash::ZERO,
            higher_level_height: 0,
        };
        let build_entry =
            |&(hash, height)| (InterlinkEntry { hash, level: consensus.compute_level(&hash) }, height);
        let (interlink, mut history) =
            (summary.interlink.iter().map(build_entry).collect(), Accumulator::default());
        for (position, peak) in cover_range(0..height + 1).zip(&summary.peaks) {
            history.append_subtree(position.depth, *peak);
        }
        Some(Self { consensus, tip, interlink, history_root: history.compute_root(), history })
    }

    /// Returns what [`Self::from_summary`] needs.
    pub fn to_summary(&self) -> StateSummary {
        StateSummary {
            timestamp: self.tip.header.timestamp,
            work: self.tip.header.work,
            interlink: self.interlink.iter().map(|(entry, height)| (entry.hash, *height)).collect(),
            peaks: self.history.peaks().to_vec(),
        }
    }

    /// Returns the network's rules.
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    /// Returns the last block.
    pub fn tip(&self) -> &BlockRecord {
        &self.tip
    }

    /// Returns the history root that the next block must commit to.
    pub fn history_root(&self) -> Hash {
        self.history_root
    }

    /// Returns the interlink root of a next block with `content_hash`.
    pub fn compute_interlink_root(&self, content_hash: Hash) -> Hash {
        Witness::new(content_hash).absorb(self.interlink.iter().rev().map(|(entry, _)| *entry)).hash
    }

    /// Returns the valid timestamp for the next block that is nearest to `timestamp`.
    pub fn clamp_timestamp(&self, timestamp: u64) -> u64 {
        let parent_timestamp = self.tip.header.timestamp;
        timestamp.clamp(parent_timestamp + 1, parent_timestamp + self.consensus.maximum_timestamp_step())
    }

    /// Returns the next block with nonce 0.
    pub fn build_template(&self, timestamp: u64, payload_root: Hash) -> BlockTemplate {
        let template = self.build_partial_template(timestamp, payload_root);
        BlockTemplate { interlink_root: self.compute_interlink_root(template.content_hash), ..template }
    }

    /// Leaves the interlink root zero, which costs most of a block's hashes.
    fn build_partial_template(&self, timestamp: u64, payload_root: Hash) -> BlockTemplate {
        let parent = &self.tip.header;
        let height = parent.height + 1;
        let work = parent.work.saturating_add(self.consensus.compute_difficulty(height, parent.timestamp));
        let header = Header { height, timestamp, parent_timestamp: parent.timestamp, work, nonce: 0 };
        let content_hash = compute_content_hash(&payload_root, &self.history_root);
        BlockTemplate { header, payload_root, content_hash, interlink_root: Hash::ZERO }
    }

    /// Validates the next header and makes it the tip. On error the state is unchanged.
    ///
    /// Work, interlink and history root are derived, so a block that commits to other values has
    /// another hash: `expected_hash`, if given, is compared with the derived one. Transactions are
    /// checked separately, by [`crate::payload::check_payload`].
    pub fn connect_header(
        &mut self,
        compact: &CompactHeader,
        expected_hash: Option<Hash>,
    ) -> Result<ConnectedBlock, ValidationError> {
        let mut template = self.build_template(compact.timestamp, compact.payload_root);
        template.header.nonce = compact.nonce;
        let derived_hash = template.compute_hash();
        if let Some(hash) = expected_hash.filter(|hash| *hash != derived_hash) {
            return Err(ValidationError::WrongCommitment {
                height: template.header.height,
                hash,
                expected_hash: derived_hash,
            });
        }
        self.consensus.check_header(&template.header, &derived_hash)?;
        Ok(self.connect_unchecked(&template, derived_hash))
    }

    /// Makes `compact` the tip without validating it again. [`Self::connect_header`] must have derived `hash` from an equal state.
    pub fn reconnect_header(&mut self, compact: &CompactHeader, hash: Hash) -> ConnectedBlock {
        let mut template = self.build_partial_template(compact.timestamp, compact.payload_root);
        template.header.nonce = compact.nonce;
        self.connect_unchecked(&template, hash)
    }

    /// Mines the next block, at the valid timestamp nearest to `timestamp`, and makes it the tip.
    pub fn mine_block(&mut self, timestamp: u64, payload_root: Hash) -> ConnectedBlock {
        let mut template = self.build_template(self.clamp_timestamp(timestamp), payload_root);
        let difficulty = template.header.work - self.tip.header.work;
        let hash = template
            .find_nonce(0..u64::MAX, |hash| hash.meets_difficulty(difficulty))
            .expect("searching 2^64 nonces takes centuries");
        self.connect_unchecked(&template, hash)
    }

    /// Makes `template`, whose hash is `hash`, the tip without validating it.
    pub fn connect_unchecked(&mut self, template: &BlockTemplate, hash: Hash) -> ConnectedBlock {
        let level = self.consensus.compute_level(&hash);
        while self.interlink.pop_if(|(entry, _)| entry.level <= level).is_some() {}
        let higher_level_height = self.interlink.last().map_or(0, |(_, height)| *height);
        self.interlink.push((InterlinkEntry { hash, level }, self.history.leaf_count()));
        let inner_nodes = self.history.append_subtree(0, hash);
        self.history_root = self.history.compute_root();
        let BlockTemplate { header, payload_root, content_hash, .. } = *template;
        self.tip = BlockRecord { header, hash, payload_root, content_hash, higher_level_height };
        ConnectedBlock { record: self.tip, inner_nodes }
    }
}
