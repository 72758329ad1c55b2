//! A complete proof.

use std::sync::Arc;

use superblock_chain::{BlockReference, Consensus, Level};

use crate::{ProofHeader, poisson};

/// A window is sparse if an honest chain has so few superblocks with probability below `2^-20`.
const SPARSE_BITS: f64 = 20.0;

fn is_sparse(superblock_count: usize, expected_count: f64) -> bool {
    poisson::compute_deficit_bits(superblock_count, expected_count) > SPARSE_BITS
}

/// The one valid proof of a tip: either verified, or built from a trusted chain. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    headers: Arc<[ProofHeader]>,
}

impl Proof {
    pub(crate) fn from_headers(headers: Arc<[ProofHeader]>) -> Self {
        Self { headers }
    }

    /// Returns the headers from genesis to the tip.
    pub fn headers(&self) -> &[ProofHeader] {
        &self.headers
    }

    /// Returns the last header.
    pub fn tip(&self) -> &ProofHeader {
        &self.headers[self.headers.len() - 1]
    }

    /// Returns the header k deep, or genesis on a shorter chain.
    pub fn get_stable_header(&self, consensus: &Consensus) -> &ProofHeader {
        self.find_at_or_below(consensus.get_stable_height(self.tip().header.height))
    }

    /// Returns the last header whose height is at most `height`.
    pub fn find_at_or_below(&self, height: u64) -> &ProofHeader {
        &self.headers[self.count_up_to(height) - 1]
    }

    /// Returns the header at exactly `height`, if the proof has it.
    pub fn find_header(&self, height: u64) -> Option<&ProofHeader> {
        Some(self.find_at_or_below(height)).filter(|found| found.header.height == height)
    }

    /// Returns the headers above `height`.
    pub fn get_headers_after(&self, height: u64) -> &[ProofHeader] {
        &self.headers[self.count_up_to(height)..]
    }

    /// Returns the number of headers, genesis included, whose height is at most `height`.
    pub(crate) fn count_up_to(&self, height: u64) -> usize {
        self.headers.partition_point(|header| header.header.height <= height)
    }

    /// Returns whether `block` is one of the headers.
    pub fn contains_block(&self, block: &BlockReference) -> bool {
        self.find_header(block.height).is_some_and(|found| found.hash == block.hash)
    }

    /// Returns the last header of this proof that `other` also has.
    pub fn find_common_header(&self, other: &Self) -> &ProofHeader {
        let common = self.headers.iter().rfind(|header| other.contains_block(&header.to_reference()));
        common.unwrap_or(&self.headers[0])
    }

    /// Returns the lowest level of which the proof has every superblock above `height`. At level 0
    /// it has every block, so the work after `height` is exact.
    pub fn compute_fork_level(&self, height: u64) -> Level {
        self.get_headers_after(height).iter().map(|header| header.witness.tag).max().unwrap_or(0)
    }

    /// Returns the first header of the longest span, from `height` or later to the tip, that has
    /// too few superblocks for its committed work. That is a reason to audit, never to reject.
    pub fn find_sparse_span(&self, consensus: &Consensus, height: u64) -> Option<&ProofHeader> {
        let headers = &self.headers[self.count_up_to(height) - 1..];
        (1..=self.compute_fork_level(height)).rev().find_map(|level| {
            let start = headers.iter().rposition(|header| header.witness.tag > level).unwrap_or(0);
            let superblocks = headers[start + 1..].iter().filter(|header| header.level >= level);
            let (count, shown_work) = superblocks.fold((0, 0), |(count, work), header| {
                (count + 1, work + consensus.compute_block_work(&header.header))
            });
            let omitted_work =
                (self.tip().header.work - headers[start].header.work).saturating_sub(shown_work);
            let expected_count = omitted_work as f64 / consensus.compute_level_work(level) as f64;
            is_sparse(count, expected_count).then_some(&headers[start])
        })
    }
}
