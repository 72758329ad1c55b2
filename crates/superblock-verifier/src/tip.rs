//! The verified facts about one claimed tip, shared by all peers that claim it.

use std::collections::BTreeMap;

use superblock_chain::{BlockReference, Consensus, Hash, Header, Work};
use superblock_proof::{
    HeaderPool, KnownHeaders, Opening, OpeningRequest, Proof, ProofError, ProofHeader, ProofWalk, SampleLog,
    VerifiedOpening,
};

use crate::WrongReply;

/// The first 20 bytes of a block hash, with the block's height.
pub(crate) type NamedBlock = (u64, [u8; 20]);

/// One claimed tip. Its hash authenticates every fact here, whoever sent it.
#[derive(Clone, Debug)]
pub struct Tip {
    pub(crate) block: BlockReference,
    /// Its indexes in [`Evidence::claims`](crate::Evidence::claims).
    pub(crate) claim_indexes: Vec<usize>,
    header: Header,
    walk: ProofWalk,
    pub(crate) proof: Option<Proof>,
    /// Whether the history of its stable tip contains the stored tip, once an ancestry proof shows it.
    pub(crate) contains_stored_tip: Option<bool>,
    /// The leaves of its history that have been opened, with genesis and the tip itself.
    pub(crate) opened_blocks: BTreeMap<u64, BlockReference>,
    pub(crate) prefix_roots: BTreeMap<u64, Hash>,
    /// Samples belong to the tip, so no peer obtains new ones by reconnecting.
    pub(crate) samples: SampleLog,
    pub(crate) unanswered_points: Vec<Work>,
    known_headers: KnownHeaders,
    stable_opening: Option<VerifiedOpening>,
    /// Set if its own commitments contradict each other, which refutes all its claimants.
    pub(crate) contradiction: Option<WrongReply>,
}

impl Tip {
    pub(crate) fn new(consensus: &Consensus, header: Header, hash: Hash) -> Result<Self, ProofError> {
        let (block, genesis) = (header.to_reference(hash), consensus.genesis().to_reference());
        Ok(Self {
            known_headers: KnownHeaders::new(consensus, header, hash)?,
            block,
            header,
            walk: ProofWalk::new(consensus, hash),
            proof: None,
            claim_indexes: Vec::new(),
            contains_stored_tip: None,
            opened_blocks: BTreeMap::from([(0, genesis), (block.height, block)]),
            prefix_roots: BTreeMap::new(),
            samples: SampleLog::new(block.work),
            unanswered_points: Vec::new(),
            stable_opening: None,
            contradiction: None,
        })
    }

    /// Returns the tip's block.
    pub fn block(&self) -> BlockReference {
        self.block
    }

    /// Returns the tip's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the verified part of the proof.
    pub fn walk(&self) -> &ProofWalk {
        &self.walk
    }

    /// Returns the proof, once it is complete.
    pub fn proof(&self) -> Option<&Proof> {
        self.proof.as_ref()
    }

    /// Returns the samples that are drawn and not answered. The tip cannot be adopted while any remain.
    pub fn unanswered_points(&self) -> &[Work] {
        &self.unanswered_points
    }

    /// Returns the number of samples drawn.
    pub fn sample_count(&self) -> usize {
        self.samples.sample_count()
    }

    /// Returns the number of samples that are uniform over the work after `start`.
    pub fn count_samples_after(&self, start: &BlockReference) -> usize {
        self.samples.count_samples_after(start.work)
    }

    /// Returns whether the block at `height` has been opened.
    pub fn has_opened(&self, height: u64) -> bool {
        self.opened_blocks.contains_key(&height)
    }

    /// Returns whether the root of the first `size` blocks is known.
    pub fn has_prefix(&self, size: u64) -> bool {
        self.prefix_roots.contains_key(&size)
    }

    /// Returns whether `block` is the tip, or contiguous headers show it to be an ancestor at most k deep.
    pub(crate) fn has_recent_block(&self, consensus: &Consensus, block: &BlockReference) -> bool {
        *block == self.block
            || (block.height >= consensus.get_stable_height(self.block.height)
                && self.find_ancestor(block.height) == Some(block.hash))
    }

    /// Returns whether an answer to `request` would add nothing.
    pub fn has_answered(&self, request: &OpeningRequest) -> bool {
        request.prefix_sizes.iter().all(|size| self.prefix_roots.contains_key(size))
            && request.heights.iter().all(|height| self.opened_blocks.contains_key(height))
            && request.work_points.iter().all(|point| !self.unanswered_points.contains(point))
    }

    /// Returns the hash at `height`, if the verified headers are contiguous from there to the tip.
    fn find_ancestor(&self, height: u64) -> Option<Hash> {
        let depth = usize::try_from(self.block.height.checked_sub(height)?).ok()?;
        Some(self.walk.headers().get(depth).filter(|ancestor| ancestor.header.height == height)?.hash)
    }

    /// Returns whether the chain has the named block, if contiguous headers show that.
    pub(crate) fn check_ancestor(&self, (height, short_hash): NamedBlock) -> Option<bool> {
        Some(self.find_ancestor(height)?.0.starts_with(&short_hash))
    }

    pub(crate) fn to_named_block(&self) -> NamedBlock {
        (self.block.height, std::array::from_fn(|index| self.block.hash.0[index]))
    }

    /// Adds the proof headers that precede the newest `position` ones. An error is the sender's.
    pub(crate) fn add_headers(
        &mut self,
        consensus: &Consensus,
        position: usize,
        headers: &[ProofHeader],
    ) -> Result<(), ProofError> {
        self.walk.accept_headers(consensus, position, headers).inspect_err(|error| {
            if matches!(error, ProofError::Invalid(_)) {
                self.contradiction = Some(error.clone().into());
            }
        })
    }

    /// Continues the proof with headers that are already known. Returns whether that added a fact.
    pub(crate) fn merge_headers(&mut self, consensus: &Consensus, pool: &HeaderPool) -> bool {
        let summarize = |tip: &Self| (tip.walk.headers().len(), tip.contradiction.is_some());
        let summary = summarize(self);
        if let Err(error) = self.walk.extend_from_pool(consensus, pool) {
            self.contradiction = Some(error.into());
        }
        self.proof = self.proof.take().or_else(|| self.walk.to_proof().ok());
        self.record_contradiction(consensus, &[]);
        summarize(self) != summary
    }

    /// Adds the answer to `request`. An error is the sender's.
    pub(crate) fn add_opening(
        &mut self,
        consensus: &Consensus,
        request: &OpeningRequest,
        opening: &Opening,
    ) -> Result<(), ProofError> {
        let verified = opening.verify(consensus, &self.header, self.block.hash, request)?;
        self.unanswered_points.retain(|point| !request.work_points.contains(point));
        self.prefix_roots.extend(&verified.prefix_roots);
        let blocks = verified.blocks.clone();
        self.opened_blocks
            .extend(blocks.iter().map(|(header, hash)| (header.height, header.to_reference(*hash))));
        if blocks.iter().any(|(header, _)| header.height == consensus.get_stable_height(self.block.height)) {
            self.stable_opening = Some(verified);
        }
        self.record_contradiction(consensus, &blocks);
        Ok(())
    }

    fn record_contradiction(&mut self, consensus: &Consensus, new_blocks: &[(Header, Hash)]) {
        if self.contradiction.is_none() && !self.prefix_roots.is_empty() {
            let result = self.check_headers(consensus, new_blocks).map_err(WrongReply::Audit);
            self.contradiction = result.and_then(|()| self.check_levels(consensus)).err();
        }
    }

    /// Checks that the opened blocks and the proof's headers can be of one valid chain, and that the
    /// history ends with the proof's last k blocks.
    fn check_headers(
        &mut self,
        consensus: &Consensus,
        new_blocks: &[(Header, Hash)],
    ) -> Result<(), ProofError> {
        let proof_blocks = self.walk.headers().iter().map(|header| (header.header, header.hash));
        for (header, hash) in new_blocks.iter().copied().chain(proof_blocks) {
            self.known_headers.insert_header(consensus, header, hash)?;
        }
        let suffix = self.stable_opening.as_ref().zip(self.proof.as_ref());
        suffix.map_or(Ok(()), |(opening, proof)| opening.check_suffix(proof).map(drop))
    }

    /// Checks that each opened block between two proof headers has a level below the newer one's tag.
    /// Otherwise the proof skips part of its history, and the audit would pass on borrowed work.
    fn check_levels(&self, consensus: &Consensus) -> Result<(), WrongReply> {
        for pair in self.walk.headers().windows(2) {
            let (tag, heights) = (pair[0].witness.tag, pair[1].header.height + 1..pair[0].header.height);
            for (&height, block) in self.opened_blocks.range(heights) {
                let level = consensus.compute_level(&block.hash);
                if level >= tag {
                    return Err(WrongReply::SkippedSuperblock { height, level, tag });
                }
            }
        }
        Ok(())
    }
}
