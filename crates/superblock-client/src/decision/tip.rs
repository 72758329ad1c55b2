//! The evidence about one claimed tip, shared by all peers that claim it.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use superblock_chain::{BlockReference, Consensus, Hash, Header, Work};
use superblock_proof::{
    AncestryProof, Interlink, KnownHeaders, MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, Opening,
    OpeningRequest, Proof, ProofError, ProofHeader, ProofWalk, SampleLog, VerifiedOpening,
};

/// A request for this many blocks is cheap enough to be sent to all claimants of a tip.
pub(super) const EXCERPT_BLOCK_COUNT: usize = 4;

/// Openings are queued here and then sent to any claimant. They outlive connections and peers, so
/// no peer can obtain new samples by reconnecting.
#[derive(Debug)]
pub(super) struct Tip {
    pub(super) header: Header,
    pub(super) hash: Hash,
    pub(super) walk: ProofWalk,
    pub(super) proof: Option<Proof>,
    /// An ancestry proof that waits for the proof, with the peer that sent it.
    pub(super) unchecked_ancestry: Option<(usize, AncestryProof)>,
    /// Whether this chain contains the stored tip, once known.
    pub(super) contains_stored_tip: Option<bool>,
    /// The height after which the best argument is requested.
    pub(super) argument_height: Option<u64>,
    pub(super) argument: Option<Vec<ProofHeader>>,
    /// The tip's interlink, once any opening has shown it.
    pub(super) interlink: Interlink,
    pub(super) samples: SampleLog,
    pub(super) prefix_roots: BTreeMap<u64, Hash>,
    /// Whether one of its claimants gave a wrong reply.
    pub(super) has_wrong_reply: bool,
    known_headers: KnownHeaders,
    /// The number of the walk's headers that are in `known_headers`.
    cross_checked_count: usize,
    opened_heights: BTreeSet<u64>,
    stable_opening: Option<VerifiedOpening>,
    requested_prefix_sizes: BTreeSet<u64>,
    requested_heights: BTreeSet<u64>,
    /// What is requested but not yet part of an element of `openings`.
    queue: OpeningRequest,
    /// Each request, until it is answered.
    openings: Vec<Option<UnansweredOpening>>,
}

#[derive(Debug)]
struct UnansweredOpening {
    request: OpeningRequest,
    attempt_count: usize,
    /// The indexes of the requests for parts of this one.
    excerpts: Vec<usize>,
}

impl Tip {
    pub(super) fn new(consensus: &Consensus, header: Header, hash: Hash) -> Result<Self, ProofError> {
        Ok(Self {
            known_headers: KnownHeaders::new(consensus, header, hash)?,
            header,
            hash,
            walk: ProofWalk::new(consensus, hash),
            proof: None,
            unchecked_ancestry: None,
            contains_stored_tip: None,
            argument_height: None,
            argument: None,
            interlink: Interlink::default(),
            samples: SampleLog::new(header.work),
            prefix_roots: BTreeMap::new(),
            has_wrong_reply: false,
            cross_checked_count: 0,
            opened_heights: BTreeSet::from([0, header.height]),
            stable_opening: None,
            requested_prefix_sizes: BTreeSet::new(),
            requested_heights: BTreeSet::new(),
            queue: OpeningRequest::default(),
            openings: Vec::new(),
        })
    }

    pub(super) fn to_reference(&self) -> BlockReference {
        self.header.to_reference(self.hash)
    }

    /// Returns the ancestor at `height` if the verified headers are contiguous from it to the tip.
    pub(super) fn find_contiguous_ancestor(&self, height: u64) -> Option<&ProofHeader> {
        let depth = usize::try_from(self.header.height.checked_sub(height)?).ok()?;
        self.walk.headers().get(depth).filter(|ancestor| ancestor.header.height == height)
    }

    /// Returns the block that the history has at `height`, or else queues its opening.
    pub(super) fn require_block(&mut self, height: u64) -> Option<BlockReference> {
        if self.opened_heights.contains(&height) {
            return self.known_headers.get_header(height).map(|(header, hash)| header.to_reference(*hash));
        }
        if self.requested_heights.insert(height) {
            self.queue.heights.push(height);
        }
        None
    }

    /// Returns whether the history roots of all `sizes` are known, and queues the others.
    pub(super) fn require_prefix_roots(&mut self, sizes: &[u64]) -> bool {
        let mut is_complete = true;
        for size in sizes.iter().filter(|size| !self.prefix_roots.contains_key(size)) {
            is_complete = false;
            if self.requested_prefix_sizes.insert(*size) {
                self.queue.prefix_sizes.push(*size);
            }
        }
        is_complete
    }

    fn is_exhaustive_cheaper(&self, start: &BlockReference, sample_count: usize) -> bool {
        self.header.height.saturating_sub(start.height) <= sample_count as u64
    }

    /// Returns the most headers that [`Self::require_samples`] would add to the download.
    pub(super) fn count_required_blocks(&self, start: &BlockReference, count: usize) -> usize {
        if self.is_exhaustive_cheaper(start, count) {
            (self.header.height + 1 - start.height) as usize
                - self.opened_heights.range(start.height..).count()
        } else {
            count
        }
    }

    /// Queues `count` samples after `start`, or every block after it if that is fewer. Returns
    /// whether all that this requires has been answered.
    pub(super) fn require_samples(
        &mut self,
        start: &BlockReference,
        count: usize,
        rng: &mut impl Rng,
    ) -> bool {
        if self.is_exhaustive_cheaper(start, count) {
            let heights = start.height..self.header.height;
            return heights.filter(|height| self.require_block(*height).is_none()).count() == 0
                && !self.has_open_samples();
        }
        let points: Vec<Work> = self.samples.draw_points(start.work, count, rng);
        self.queue.work_points.extend(points);
        !self.has_open_samples()
    }

    pub(super) fn has_open_samples(&self) -> bool {
        let requests = self.openings.iter().flatten().map(|opening| &opening.request);
        requests.chain([&self.queue]).any(|request| !request.work_points.is_empty())
    }

    /// Returns whether the history is shown to end with the blocks of `proof` from the block k
    /// deep onwards, and queues the opening that shows it.
    pub(super) fn require_bound_history(
        &mut self,
        consensus: &Consensus,
        proof: &Proof,
    ) -> Result<bool, ProofError> {
        self.require_block(consensus.get_stable_height(self.header.height));
        self.stable_opening.as_ref().map_or(Ok(false), |opening| opening.check_suffix(proof))
    }

    /// Checks the proof headers so far against all blocks that are or will be opened. A tip
    /// without openings is skipped. An error shows that the tip's commitments are inconsistent.
    pub(super) fn cross_check_walk(&mut self, consensus: &Consensus) -> Result<(), ProofError> {
        if !self.openings.is_empty() {
            for header in &self.walk.headers()[self.cross_checked_count..] {
                self.known_headers.insert_header(consensus, header.header, header.hash)?;
                self.cross_checked_count += 1;
            }
        }
        Ok(())
    }

    /// Splits the queue into requests.
    pub(super) fn flush_openings(&mut self) {
        fn take_front<T>(values: &mut Vec<T>, limit: usize) -> Vec<T> {
            values.drain(..limit.min(values.len())).collect()
        }
        self.queue.work_points.sort_unstable();
        while self.queue != OpeningRequest::default() {
            let prefix_sizes = take_front(&mut self.queue.prefix_sizes, MAXIMUM_PREFIX_SIZES);
            let heights = take_front(&mut self.queue.heights, MAXIMUM_OPENED_BLOCKS);
            let work_points = take_front(&mut self.queue.work_points, MAXIMUM_OPENED_BLOCKS - heights.len());
            self.push_opening(OpeningRequest { prefix_sizes, heights, work_points });
        }
    }

    fn push_opening(&mut self, request: OpeningRequest) -> usize {
        self.openings.push(Some(UnansweredOpening { request, attempt_count: 0, excerpts: Vec::new() }));
        self.openings.len() - 1
    }

    /// Returns the request at `index`, which is about to be sent.
    pub(super) fn start_attempt(&mut self, index: usize) -> OpeningRequest {
        let opening = self.openings[index].as_mut().expect("only unanswered openings are sent");
        opening.attempt_count += 1;
        opening.request.clone()
    }

    /// After each failed attempt at the request at `index`, adds a request for another
    /// [`EXCERPT_BLOCK_COUNT`] of its blocks, and returns that request's index.
    pub(super) fn add_excerpt(&mut self, index: usize) -> Option<usize> {
        let UnansweredOpening { request, attempt_count, excerpts } = self.openings[index].as_ref()?;
        let stride = request.count_blocks().div_ceil(EXCERPT_BLOCK_COUNT);
        let is_waiting = excerpts.last().is_some_and(|excerpt| self.openings[*excerpt].is_some());
        if stride <= 1 || is_waiting || excerpts.len() >= stride.min(*attempt_count) {
            return None;
        }
        let mut excerpt = OpeningRequest { prefix_sizes: Vec::new(), ..request.clone() };
        let mut selection = (0..).map(|position| position % stride == excerpts.len());
        excerpt.heights.retain(|_| selection.next() == Some(true));
        excerpt.work_points.retain(|_| selection.next() == Some(true));
        let excerpt_index = self.push_opening(excerpt);
        self.openings[index].as_mut()?.excerpts.push(excerpt_index);
        Some(excerpt_index)
    }

    /// Returns the indexes of the unanswered requests.
    pub(super) fn list_unanswered_openings(&self) -> Vec<usize> {
        (0..self.openings.len()).filter(|index| self.openings[*index].is_some()).collect()
    }

    /// Returns the request at `index` unless it has been answered.
    pub(super) fn get_opening_request(&self, index: usize) -> Option<&OpeningRequest> {
        self.openings[index].as_ref().map(|opening| &opening.request)
    }

    /// Verifies the answer to the request at `index`. A second answer is ignored.
    pub(super) fn accept_opening(
        &mut self,
        consensus: &Consensus,
        index: usize,
        opening: &Opening,
    ) -> Result<(), ProofError> {
        let Some(request) = self.get_opening_request(index) else { return Ok(()) };
        let verified = opening.verify(consensus, &self.header, self.hash, request)?;
        for (header, hash) in &verified.blocks {
            self.known_headers.insert_header(consensus, *header, *hash)?;
        }
        self.openings[index] = None;
        self.interlink = verified.tip_interlink.clone();
        self.prefix_roots.extend(&verified.prefix_roots);
        self.opened_heights.extend(verified.blocks.iter().map(|(header, _)| header.height));
        let stable_height = consensus.get_stable_height(self.header.height);
        if verified.blocks.iter().any(|(header, _)| header.height == stable_height) {
            self.stable_opening = Some(verified);
        }
        Ok(())
    }
}
