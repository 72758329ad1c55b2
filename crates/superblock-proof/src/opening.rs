//! Openings of a tip's history: prefix roots, blocks by height and blocks by work.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use superblock_chain::{
    BlockRecord, ChainView, Consensus, Hash, Header, ReadError, Work,
    history::{Accumulator, NodePosition},
    interlink::{InterlinkEntry, Witness, compute_content_hash},
};

use crate::{Interlink, Proof, ProofError, multiproof::Cuts};

/// The limit on heights plus work points in one request.
pub const MAXIMUM_OPENED_BLOCKS: usize = 32;
/// The limit on prefix sizes in one request.
pub const MAXIMUM_PREFIX_SIZES: usize = 64;

/// The parts of a tip's history to open. Genesis and the tip are never part of the answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningRequest {
    /// Block counts whose history roots are requested.
    pub prefix_sizes: Vec<u64>,
    /// Heights whose blocks are requested.
    pub heights: Vec<u64>,
    /// For each point, the block whose parent's work is below it and whose own work reaches it.
    pub work_points: Vec<Work>,
}

impl OpeningRequest {
    /// Returns the most blocks that an answer can have.
    pub fn count_blocks(&self) -> usize {
        self.heights.len() + self.work_points.len()
    }

    /// Returns a bound on the encoded size of an honest answer for the tip with `tip_header`.
    ///
    /// Opening a leaf splits one subtree into at most one node per depth. An interlink has at most
    /// one entry per level, and on average one per two doublings of the work.
    pub fn compute_byte_limit(&self, tip_header: &Header) -> usize {
        const FIELD_BYTES: usize = 100;
        const INTERLINK_MARGIN: usize = 16;
        let tree_depth = (u64::BITS - tip_header.height.leading_zeros()) as usize;
        let interlink_length = (Work::BITS - tip_header.work.leading_zeros()) as usize + INTERLINK_MARGIN;
        let prefix_node_count = Cuts::new(tip_header.height, &self.prefix_sizes, []).list_positions().count();
        let hash_count =
            prefix_node_count + self.count_blocks() * (tree_depth + interlink_length) + interlink_length;
        hash_count * size_of::<Hash>() + (self.count_blocks() + 1) * FIELD_BYTES
    }
}

/// What a block hash covers besides the numeric fields and the history root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockContent {
    /// The Merkle root of the transactions.
    pub payload_root: Hash,
    /// The interlink entries, newest first, that are newer than the preceding opened block or
    /// genesis. The others follow from that block, which saves bytes and binds the two together.
    pub interlink: Vec<Hash>,
}

impl BlockContent {
    fn read(view: &dyn ChainView, record: &BlockRecord, preceding_height: u64) -> Result<Self, ReadError> {
        let entries = view.read_partial_interlink(record.header.height, preceding_height + 1)?;
        Ok(Self {
            payload_root: record.payload_root,
            interlink: entries.iter().map(|entry| entry.hash).collect(),
        })
    }

    /// Returns the hash of the block with `header`, this content and the history `tree`.
    /// `interlink` is that of the preceding opened block's child, and becomes this block's.
    pub(crate) fn compute_hash(
        &self,
        consensus: &Consensus,
        header: &Header,
        tree: &mut Accumulator,
        interlink: &mut Interlink,
    ) -> Result<Hash, ProofError> {
        *interlink = interlink.extend(consensus, &self.interlink)?;
        let witness = Witness::new(compute_content_hash(&self.payload_root, &tree.compute_root()));
        Ok(header.compute_hash(&witness.absorb(interlink.iter()).hash))
    }
}

/// A block without its history root. The verifier takes that root from the tree being opened,
/// which forces the block to commit to that tree's prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedBlock {
    /// The numeric fields.
    pub header: Header,
    /// The payload root and interlink.
    pub content: BlockContent,
}

impl OpenedBlock {
    /// Reads the block at `height` for a verifier that has opened the one at `preceding_height`.
    pub fn read(view: &dyn ChainView, height: u64, preceding_height: u64) -> Result<Self, ReadError> {
        let record = view.read_record(height)?;
        Ok(Self { header: record.header, content: BlockContent::read(view, &record, preceding_height)? })
    }

    /// Like [`Self::read`] for each of the ascending `records`. An interlink is a chain of dependent
    /// reads, so all advance by one entry per round, and the cache misses of a round overlap.
    fn read_all(view: &dyn ChainView, records: &[BlockRecord]) -> Result<Vec<Self>, ReadError> {
        let open_block = |record: &BlockRecord| Self {
            header: record.header,
            content: BlockContent { payload_root: record.payload_root, interlink: Vec::with_capacity(16) },
        };
        let mut blocks: Vec<_> = records.iter().map(open_block).collect();
        let preceding_heights = [0].into_iter().chain(records.iter().map(|record| record.header.height));
        // Each walk holds its next height, the preceding opened height and the entries so far.
        let mut walks: Vec<_> = (blocks.iter_mut().zip(preceding_heights))
            .map(|(block, preceding_height)| {
                (block.header.height.saturating_sub(1), preceding_height, &mut block.content.interlink)
            })
            .collect();
        while !walks.is_empty() {
            walks.retain(|(height, preceding_height, _)| height > preceding_height);
            view.preload_nodes(&mut walks.iter().map(|(height, ..)| NodePosition::from_height(*height)));
            for (height, _, interlink) in &mut walks {
                let (hash, higher_level_height) = view.read_link(*height)?;
                interlink.push(hash);
                *height = higher_level_height.min(*height - 1);
            }
        }
        Ok(blocks)
    }
}

/// The answer to an [`OpeningRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Links the history root to the tip's hash.
    pub tip: BlockContent,
    /// The distinct requested blocks by ascending height.
    pub blocks: Vec<OpenedBlock>,
    /// The subtrees between the opened blocks and prefixes, from oldest to newest.
    pub nodes: Vec<Hash>,
}

/// The facts that an [`Opening`] has established about a tip.
#[derive(Clone, Debug, Default)]
pub struct VerifiedOpening {
    /// History roots by block count. Includes the tip's own, and the one that also covers the tip.
    pub prefix_roots: BTreeMap<u64, Hash>,
    /// Each opened block with its hash. All have a valid puzzle.
    pub blocks: Vec<(Header, Hash)>,
    /// The tip's interlink.
    pub tip_interlink: Interlink,
    /// The history up to and including the block k deep, if that block was opened.
    stable_tree: Option<Accumulator>,
}

impl Opening {
    /// Answers `request` for the tip of `view`.
    pub fn build(view: &dyn ChainView, request: &OpeningRequest) -> Result<Self, ReadError> {
        let tip = view.read_tip()?;
        let tip_height = tip.header.height;
        let mut heights: BTreeSet<u64> = request.heights.iter().copied().collect();
        heights.extend(view.find_heights_by_work(&request.work_points)?);
        heights.retain(|height| (1..tip_height).contains(height));
        view.preload_nodes(&mut heights.iter().copied().map(NodePosition::from_height));
        let records = heights.iter().map(|height| view.read_record(*height)).chain([Ok(tip)]);
        let mut blocks = OpenedBlock::read_all(view, &records.collect::<Result<Vec<_>, _>>()?)?;
        Ok(Self {
            tip: blocks.pop().expect("the last record is the tip's").content,
            blocks,
            nodes: Cuts::new(tip_height, &request.prefix_sizes, heights).read_nodes(view)?,
        })
    }

    /// Returns `bytes` followed by the `postcard` encoding. It copies whole hashes, which `serde` would write byte by byte.
    pub fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        fn append_value(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
            postcard::to_extend(value, bytes).expect("postcard supports numbers")
        }
        let append_hashes = |bytes, hashes: &[Hash]| {
            let mut bytes = append_value(bytes, &hashes.len());
            hashes.iter().for_each(|hash| bytes.extend_from_slice(&hash.0));
            bytes
        };
        let append_content = |mut bytes: Vec<u8>, content: &BlockContent| {
            bytes.extend_from_slice(&content.payload_root.0);
            append_hashes(bytes, &content.interlink)
        };
        let bytes = append_value(append_content(bytes, &self.tip), &self.blocks.len());
        let append_block =
            |bytes, block: &OpenedBlock| append_content(append_value(bytes, &block.header), &block.content);
        append_hashes(self.blocks.iter().fold(bytes, append_block), &self.nodes)
    }

    /// Checks that this is the answer to `request` for the tip with `tip_header` and `tip_hash`,
    /// which must not be genesis. The caller applies the pair check, with [`crate::KnownHeaders`].
    pub fn verify(
        &self,
        consensus: &Consensus,
        tip_header: &Header,
        tip_hash: Hash,
        request: &OpeningRequest,
    ) -> Result<VerifiedOpening, ProofError> {
        self.check_selection(consensus, tip_header, request)?;
        let mut verified = VerifiedOpening::default();
        let mut interlink = Interlink::from_genesis(consensus);
        let heights = self.blocks.iter().map(|block| block.header.height);
        let cuts = Cuts::new(tip_header.height, &request.prefix_sizes, heights);
        let mut tree = cuts.rebuild_tree(&self.nodes, |tree, is_leaf| {
            verified.prefix_roots.insert(tree.leaf_count(), tree.compute_root());
            if is_leaf {
                let OpenedBlock { header, content } = &self.blocks[verified.blocks.len()];
                let hash = content.compute_hash(consensus, header, tree, &mut interlink)?;
                interlink = interlink.push(InterlinkEntry { hash, level: consensus.compute_level(&hash) });
                tree.append_subtree(0, hash);
                verified.blocks.push((*header, hash));
                if header.height == consensus.get_stable_height(tip_header.height) {
                    verified.stable_tree = Some(tree.clone());
                }
            }
            Ok(())
        })?;
        if self.tip.compute_hash(consensus, tip_header, &mut tree, &mut interlink)? != tip_hash {
            return Err(ProofError::WrongHistory { hash: tip_hash });
        }
        verified.blocks.iter().try_for_each(|(header, hash)| consensus.check_header(header, hash))?;
        verified.tip_interlink = interlink;
        tree.append_subtree(0, tip_hash);
        verified.prefix_roots.insert(tree.leaf_count(), tree.compute_root());
        Ok(verified)
    }

    /// Checks that the blocks are exactly the requested ones, by ascending height.
    fn check_selection(
        &self,
        consensus: &Consensus,
        tip_header: &Header,
        request: &OpeningRequest,
    ) -> Result<(), ProofError> {
        let mut heights = request.heights.clone();
        let mut points = request.work_points.clone();
        heights.retain(|height| (1..tip_header.height).contains(height));
        points.retain(|point| !covers_point(consensus, tip_header, *point));
        let mut previous_height = 0;
        for OpenedBlock { header, .. } in &self.blocks {
            let unanswered_count = heights.len() + points.len();
            heights.retain(|height| *height != header.height);
            points.retain(|point| !covers_point(consensus, header, *point));
            let is_ordered = previous_height < header.height && header.height < tip_header.height;
            if !is_ordered || heights.len() + points.len() == unanswered_count {
                return Err(points
                    .first()
                    .filter(|_| is_ordered)
                    .map_or(ProofError::UnrequestedBlock { height: header.height }, |point| {
                        ProofError::UncoveredWork { point: *point }
                    }));
            }
            previous_height = header.height;
        }
        match (heights.first(), points.first()) {
            (Some(&height), _) => Err(ProofError::MissingBlock { height }),
            (_, Some(&point)) => Err(ProofError::UncoveredWork { point }),
            _ => Ok(()),
        }
    }
}

/// Returns whether `point` lies in the work interval of the block with `header`.
fn covers_point(consensus: &Consensus, header: &Header, point: Work) -> bool {
    header.work.checked_sub(point).is_some_and(|distance| distance < consensus.compute_block_work(header))
}

impl VerifiedOpening {
    /// If the block k deep was opened, checks that the tip's history is that block's history
    /// followed by the blocks of `proof`, and returns true.
    pub fn check_suffix(&self, proof: &Proof) -> Result<bool, ProofError> {
        let Some(mut tree) = self.stable_tree.clone() else { return Ok(false) };
        let height = tree.leaf_count() - 1;
        for header in proof.get_headers_after(height) {
            tree.append_subtree(0, header.hash);
        }
        let is_bound = self.prefix_roots.get(&tree.leaf_count()) == Some(&tree.compute_root());
        if is_bound { Ok(true) } else { Err(ProofError::UnboundHistory { height }) }
    }
}
