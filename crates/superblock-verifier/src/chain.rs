//! An adopted chain, and what its verified headers are worth.

use superblock_chain::{BlockReference, Consensus, Work};
use superblock_proof::{Proof, compute_score};

use crate::{Evidence, PeerIndex};

/// An audit's result: the tip has at least `work`, given that the blocks up to `anchor` are real.
/// It serves the tip's descendants against rivals that contain `anchor` and are no heavier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RememberedAudit {
    /// The block after which the samples were drawn.
    pub anchor: BlockReference,
    /// The cumulative work that they show.
    pub work: Work,
}

/// What a client keeps between syncs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChain {
    /// The proof of the last adopted tip.
    pub proof: Proof,
    /// No later sync adopts less work.
    pub shown_work: Work,
    /// The work of one honest block, in which confirmations are counted.
    pub reference_difficulty: Work,
    /// The last costly audit of this chain.
    pub audit: Option<RememberedAudit>,
}

/// Returns the work of the tip, or of the start of a span with too few superblocks for its work.
pub(crate) fn compute_dense_work(consensus: &Consensus, proof: &Proof) -> Work {
    proof.find_sparse_span(consensus, 0).unwrap_or(proof.tip()).header.work
}

/// Returns the lowest difficulty among the last k blocks.
pub(crate) fn compute_recent_difficulty(consensus: &Consensus, proof: &Proof) -> Work {
    let headers = proof.get_headers_after(consensus.get_stable_height(proof.tip().header.height));
    headers.iter().map(|header| consensus.compute_block_work(&header.header)).min().unwrap_or(0)
}

/// Returns the hashes that the proof's headers above `height` cost in expectation. The best of several
/// levels overestimates them, so an estimate from superblocks is reduced by an eighth.
fn compute_shown_work(consensus: &Consensus, proof: &Proof, height: u64) -> Work {
    let headers = proof.get_headers_after(height);
    let committed_work = proof.tip().header.work - proof.find_at_or_below(height).header.work;
    let score = compute_score(consensus, headers, committed_work).get_capped_weight();
    let own_work: Work = headers.iter().map(|header| consensus.compute_block_work(&header.header)).sum();
    own_work.max(score - score / 8)
}

/// Returns the most blocks that may be counted above `height`: two for each `difficulty` of shown work.
fn count_shown_blocks(consensus: &Consensus, proof: &Proof, height: u64, difficulty: Work) -> u64 {
    let doubled_work = compute_shown_work(consensus, proof, height).saturating_mul(2);
    doubled_work.checked_div(difficulty).and_then(|count| count.try_into().ok()).unwrap_or(u64::MAX)
}

/// Returns the default reference difficulty of a new client: `minimum_work` over the blocks that are due by `unix_time`.
pub fn compute_mean_difficulty(consensus: &Consensus, minimum_work: Work, unix_time: u64) -> Work {
    let parameters = consensus.parameters();
    let block_count = unix_time.saturating_sub(parameters.genesis_timestamp) / parameters.block_interval;
    minimum_work / Work::from(block_count.max(1))
}

/// Returns the block k deep, or a deeper one if the blocks above it show too little work for k blocks of `difficulty`.
pub fn find_stable_tip(consensus: &Consensus, proof: &Proof, difficulty: Work) -> BlockReference {
    let stable_height = consensus.get_stable_height(proof.tip().header.height);
    let mut headers = proof.headers().iter().rev().skip_while(|header| header.header.height > stable_height);
    let stable_header = headers.find(|header| {
        count_shown_blocks(consensus, proof, header.header.height, difficulty) >= consensus.suffix_length()
    });
    stable_header.unwrap_or(&proof.headers()[0]).to_reference()
}

/// Returns the reference difficulty after a sync that began with `reference`, which held at `known_height`.
///
/// It follows a rising difficulty at once. It falls only with the work that is shown after the blocks that
/// had the higher difficulty, by half for a half-life of them, so honest work cannot pay for a forger's fall.
fn compute_next_reference(consensus: &Consensus, proof: &Proof, reference: Work, known_height: u64) -> Work {
    let headers = proof.get_headers_after(known_height).iter().rev();
    let difficulties =
        headers.map(|header| (header.header.height, consensus.compute_block_work(&header.header)));
    let mut next_reference = compute_recent_difficulty(consensus, proof);
    let mut highest = next_reference;
    for (height, difficulty) in difficulties.chain([(known_height, reference)]) {
        let difficulty = difficulty.min(reference);
        // Steps below a sixteenth are skipped, because each costs a score.
        if difficulty > highest + highest / 16 || (height == known_height && difficulty > highest) {
            highest = difficulty;
            let decay = compute_shown_work(consensus, proof, height)
                / Work::from(2 * consensus.parameters().half_life);
            next_reference = next_reference.max(difficulty.saturating_sub(decay));
        }
    }
    next_reference
}

/// Returns the reference difficulty that the headers up to `height` give. The work above them may have
/// lowered the stored reference in an earlier sync, and must not then be counted at the lower one.
fn compute_earlier_reference(consensus: &Consensus, proof: &Proof, height: u64) -> Work {
    let end_work = proof.find_at_or_below(height).header.work;
    let headers =
        proof.headers().iter().map(|header| &header.header).take_while(|header| header.height <= height);
    let references = headers.map(|header| {
        let decay = (end_work - header.work) / Work::from(2 * consensus.parameters().half_life);
        consensus.compute_block_work(header).saturating_sub(decay)
    });
    references.max().unwrap_or(0)
}

impl StoredChain {
    /// Returns the state of a client that has adopted only `proof`.
    pub fn new(consensus: &Consensus, proof: Proof) -> Self {
        Self {
            shown_work: compute_dense_work(consensus, &proof),
            reference_difficulty: compute_recent_difficulty(consensus, &proof),
            audit: None,
            proof,
        }
    }
}

/// What became of the stored tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredTipRelation {
    /// The adopted chain contains it.
    Extended,
    /// The adopted chain does not contain it.
    Reorged {
        /// A block that both chains contain, not necessarily the last one.
        common_block: BlockReference,
    },
}

/// A chain that [`Evidence::check_adoption`] has adopted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChain {
    chain: StoredChain,
    stable_tip: BlockReference,
    stored_tip_relation: Option<StoredTipRelation>,
    /// The reference difficulty with which the sync began, which the tip's miner cannot have chosen.
    difficulty: Work,
    /// Whether `difficulty` comes from an earlier sync, in which a forger may have lowered it.
    is_difficulty_stored: bool,
    pub(crate) overruled_peers: Vec<PeerIndex>,
}

impl VerifiedChain {
    pub(crate) fn new(
        evidence: &Evidence,
        unix_time: u64,
        proof: &Proof,
        stored_tip_relation: Option<StoredTipRelation>,
        audit: Option<RememberedAudit>,
    ) -> Self {
        let (consensus, policy, stored) = (evidence.consensus(), evidence.policy(), evidence.stored());
        let reference_chain = stored.filter(|stored| stored.shown_work >= policy.minimum_work);
        let (difficulty, known_height) = match reference_chain {
            Some(stored) => (stored.reference_difficulty, stored.proof.tip().header.height),
            None => {
                let mean = compute_mean_difficulty(consensus, policy.minimum_work, unix_time);
                let known = proof.headers().iter().find(|header| header.header.work >= policy.minimum_work);
                (policy.reference_difficulty.unwrap_or(mean), known.unwrap_or(proof.tip()).header.height)
            }
        };
        let mut chain = StoredChain { audit, ..StoredChain::new(consensus, proof.clone()) };
        chain.shown_work = chain.shown_work.max(stored.map_or(0, |stored| stored.shown_work));
        // After a reorg, the same work could pay for a fall twice.
        let is_reorg = matches!(stored_tip_relation, Some(StoredTipRelation::Reorged { .. }));
        let known_height = if is_reorg { proof.tip().header.height } else { known_height };
        chain.reference_difficulty = compute_next_reference(consensus, proof, difficulty, known_height);
        let stable_tip = find_stable_tip(consensus, proof, difficulty);
        Self {
            chain,
            stable_tip,
            stored_tip_relation,
            difficulty,
            is_difficulty_stored: reference_chain.is_some(),
            overruled_peers: Vec::new(),
        }
    }

    /// Returns the state to store.
    pub fn chain(&self) -> &StoredChain {
        &self.chain
    }

    /// Returns the tip's proof.
    pub fn proof(&self) -> &Proof {
        &self.chain.proof
    }

    /// Returns the tip.
    pub fn tip(&self) -> BlockReference {
        self.proof().tip().to_reference()
    }

    /// Returns the block k deep, or a deeper one if the blocks above it show too little work.
    pub fn stable_tip(&self) -> BlockReference {
        self.stable_tip
    }

    /// Returns what became of the stored tip, if the sync had one.
    pub fn stored_tip_relation(&self) -> Option<StoredTipRelation> {
        self.stored_tip_relation
    }

    /// Returns the peers whose unserved claims were overruled by supporters.
    pub fn overruled_peers(&self) -> &[PeerIndex] {
        &self.overruled_peers
    }

    /// Returns the confirmations of the block at `block_height`: its depth, limited to twice the honest
    /// blocks that the headers from `root_height` on cost. The caller must have verified that the proof
    /// header at `root_height` is that block or commits to it.
    pub fn count_confirmations(&self, consensus: &Consensus, block_height: u64, root_height: u64) -> u64 {
        let depth = (self.tip().height + 1).saturating_sub(block_height);
        let height = root_height.saturating_sub(1);
        let difficulty = self.difficulty.max(compute_earlier_reference(consensus, self.proof(), height));
        // Two half-lives of work can lower the reference to any value. They pay for twice as many confirmations, so
        // a higher count must hold at the highest difficulty of the proof. Without a stored reference, no header
        // above `height` has set one.
        let headers = self.proof().headers().iter();
        let headers =
            headers.take_while(|header| self.is_difficulty_stored || header.header.height <= height);
        let peak =
            headers.map(|header| consensus.compute_block_work(&header.header)).fold(difficulty, Work::max);
        let count_blocks = |difficulty| count_shown_blocks(consensus, self.proof(), height, difficulty);
        depth.min(count_blocks(difficulty)).min(count_blocks(peak).max(4 * consensus.parameters().half_life))
    }
}
