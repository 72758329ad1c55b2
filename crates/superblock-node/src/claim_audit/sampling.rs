//! Chooses the blocks that a claimed tip must open, and bounds its real work by the answers. This module performs no I/O.
//!
//! The first request opens blocks at growing depths below the local tip. An opened block that the local chain has too commits
//! to all earlier ones, so the samples are drawn after the last such block. Samples that hit common blocks advance it.

use rand::Rng;
use superblock_chain::{BlockReference, ChainView, Hash, Header, Work};
use superblock_proof::{
    KnownHeaders, MAXIMUM_OPENED_BLOCKS, MINIMUM_SAMPLE_COUNT, Opening, OpeningRequest, ProofError, Prover,
    SampleLog,
};

use super::LocalTip;

/// An audit overstates the real work with a probability below 2^-20. Unlike a wallet's, it selects no tip.
const SECURITY_BITS: f64 = 20.0;
/// These samples show about 90% of the work after the common block.
const MAXIMUM_SAMPLE_COUNT: usize = 128;
/// The ratio of two neighbouring depths in the first request.
const DEPTH_RATIO: u64 = 4;

/// A tip that has answered every sample that was drawn for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuditedChain {
    /// The tip, with the work that it commits to.
    pub tip: BlockReference,
    /// The timestamp of the tip, which the audit does not compare with any clock.
    pub timestamp: u64,
    /// The last opened block that the local chain has too.
    pub common_block: BlockReference,
    /// An opened block that differs from the local one at its height, which is at least k deep.
    pub replacing_block: Option<BlockReference>,
    /// The cumulative work that the samples show to be real.
    pub proven_work: Work,
}

pub(super) struct ChainAudit<'a> {
    local_chain: &'a dyn ChainView,
    local_tip: LocalTip,
    header: Header,
    chain: AuditedChain,
    known_headers: KnownHeaders,
    samples: SampleLog,
    /// The heights of the first request, until it is created.
    pending_heights: Vec<u64>,
}

impl<'a> ChainAudit<'a> {
    /// Starts the audit of the tip with `header` and `hash`. Fails if that header is invalid.
    pub fn new(local: &'a Prover, header: Header, hash: Hash) -> Result<Self, ProofError> {
        let (local_chain, local_tip) = (&**local.view(), LocalTip::from(local));
        let (consensus, tip) = (local_chain.consensus(), header.to_reference(hash));
        let depths =
            std::iter::successors(Some(consensus.suffix_length()), |depth| depth.checked_mul(DEPTH_RATIO));
        let heights =
            [0].into_iter().chain(depths).map_while(|depth| local_tip.block.height.checked_sub(depth));
        let mut audit = Self {
            local_chain,
            local_tip,
            header,
            chain: AuditedChain {
                tip,
                timestamp: header.timestamp,
                common_block: consensus.genesis().to_reference(),
                replacing_block: None,
                proven_work: 0,
            },
            known_headers: KnownHeaders::new(consensus, header, hash)?,
            samples: SampleLog::new(header.work),
            pending_heights: heights.filter(|height| (1..header.height).contains(height)).collect(),
        };
        audit.compare_block(tip);
        Ok(audit)
    }

    /// A block whose height the local chain cannot read shows nothing.
    fn compare_block(&mut self, block: BlockReference) {
        let Ok(local_record) = self.local_chain.read_record(block.height) else { return };
        if local_record.hash == block.hash {
            self.chain.common_block =
                std::cmp::max_by_key(self.chain.common_block, block, |block| block.height);
        } else if block.height <= self.local_chain.consensus().get_stable_height(self.local_tip.block.height)
        {
            self.chain.replacing_block.get_or_insert(block);
        }
    }

    fn count_missing_samples(&self, work: Work) -> usize {
        self.samples.count_missing_samples(self.chain.common_block.work, work, SECURITY_BITS)
    }

    /// Returns the next request, or `None` once the audit is complete. Its answer must be added before the next call.
    pub fn create_request(&mut self, generator: &mut impl Rng) -> Option<OpeningRequest> {
        let AuditedChain { tip, common_block, replacing_block, .. } = self.chain;
        if common_block.work >= tip.work {
            return None;
        }
        if !self.pending_heights.is_empty() {
            return Some(OpeningRequest {
                heights: std::mem::take(&mut self.pending_heights),
                ..Default::default()
            });
        }
        let required_work = match replacing_block {
            Some(_) => self.local_tip.block.work + 1,
            None => self.local_tip.get_leading_work(),
        };
        let sample_count =
            (if tip.work >= required_work { self.count_missing_samples(required_work) } else { 0 }).max(
                MINIMUM_SAMPLE_COUNT.saturating_sub(self.samples.count_samples_after(common_block.work)),
            );
        // A round trip costs more than a few samples.
        let sample_count = (sample_count > 0)
            .then_some(sample_count.clamp(MINIMUM_SAMPLE_COUNT, MAXIMUM_OPENED_BLOCKS))?
            .min(MAXIMUM_SAMPLE_COUNT - self.samples.sample_count());
        let work_points = self.samples.draw_points(common_block.work, sample_count, generator);
        (!work_points.is_empty()).then_some(OpeningRequest { work_points, ..Default::default() })
    }

    /// Adds the answer to `request`. An error refutes the tip.
    pub fn add_opening(&mut self, request: &OpeningRequest, opening: &Opening) -> Result<(), ProofError> {
        let consensus = self.local_chain.consensus();
        for (header, hash) in opening.verify(consensus, &self.header, self.chain.tip.hash, request)?.blocks {
            self.known_headers.insert_header(consensus, header, hash)?;
            self.compare_block(header.to_reference(hash));
        }
        Ok(())
    }

    /// Returns what the answers have shown.
    pub fn summarize_chain(&self) -> AuditedChain {
        let (mut proven_work, mut unproven_work) = (self.chain.common_block.work, self.chain.tip.work);
        while unproven_work.saturating_sub(proven_work) > 1 {
            let work = proven_work.midpoint(unproven_work);
            if self.count_missing_samples(work) == 0 { proven_work = work } else { unproven_work = work }
        }
        AuditedChain { proven_work, ..self.chain }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use superblock_testkit::chains::{build_branch, build_false_claim, build_forged_race, build_history};

    use super::*;

    /// Returns the result with the number of requests. A request that `claimant` cannot answer is `None`.
    fn run_audit(local: &Prover, claimant: &Prover, seed: u64) -> Option<(AuditedChain, usize)> {
        let (header, mut generator) = (claimant.sealed_tip().header, StdRng::seed_from_u64(seed));
        let mut audit = ChainAudit::new(local, header, claimant.tip().hash).ok()?;
        let mut request_count = 0;
        while let Some(request) = audit.create_request(&mut generator) {
            audit.add_opening(&request, &Opening::build(&**claimant.view(), &request).ok()?).ok()?;
            request_count += 1;
        }
        Some((audit.summarize_chain(), request_count))
    }

    #[test]
    fn valid_chain_proves_its_lead_in_a_few_requests() {
        let local = build_history(20_000, 1);
        for (fork_depth, block_count) in
            [(0, 100), (0, 5000), (10, 200), (40, 80), (3000, 5000), (20_000, 80_000)]
        {
            let claimant = build_branch(&local, 20_000 - fork_depth, block_count, 2);
            let is_deep = fork_depth > local.view().consensus().suffix_length();
            let required_work =
                if is_deep { local.tip().work + 1 } else { LocalTip::from(&*local).get_leading_work() };
            for seed in 0..4 {
                let (chain, request_count) = run_audit(&local, &claimant, seed).unwrap();
                assert!(
                    (required_work..=claimant.tip().work).contains(&chain.proven_work),
                    "{fork_depth}: {chain:?}"
                );
                assert!(
                    chain.common_block.height <= 20_000 - fork_depth && request_count <= 5,
                    "{request_count}"
                );
                assert_eq!(chain.replacing_block.is_some(), is_deep);
            }
        }
    }

    #[test]
    fn close_race_proves_most_of_its_work_but_no_lead() {
        let local = build_history(20_000, 1);
        let mut branches =
            (3000..).step_by(20).map(|block_count| build_branch(&local, 17_000, block_count, 2));
        let claimant = branches.find(|branch| branch.tip().work > local.tip().work).unwrap();
        let (AuditedChain { common_block, proven_work, .. }, _) = run_audit(&local, &claimant, 0).unwrap();
        let ratio = (proven_work - common_block.work) as f64 / (local.tip().work - common_block.work) as f64;
        assert!((0.8..1.0).contains(&ratio), "{ratio}");
    }

    #[test]
    fn unmined_work_fails() {
        let local = build_history(20_000, 1);
        let claimants = [(100, 1.1), (3000, 2.0), (20_000, 1000.0)]
            .map(|(depth, work_ratio)| build_false_claim(&local, depth, work_ratio));
        for claimant in claimants.iter().chain(&build_forged_race(&local, 1000)) {
            assert_eq!((0..8).find_map(|seed| run_audit(&local, claimant, seed)), None);
        }
    }

    #[test]
    fn stored_block_needs_no_request() {
        let local = build_history(1000, 1);
        let ancestor = build_branch(&local, 500, 0, 2);
        let (chain, request_count) = run_audit(&local, &ancestor, 0).unwrap();
        assert_eq!((chain.proven_work, request_count), (ancestor.tip().work, 0));
    }
}
