//! Comparison of two proofs after their fork point.

use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};
use superblock_chain::{BlockReference, Consensus, Level, Work};

use crate::{Proof, ProofHeader, poisson};

/// One chain's best argument after a fork point.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Score {
    /// The level that gives the highest score.
    pub level: Level,
    /// The number of superblocks of that level.
    pub count: usize,
    /// Their total weight. Each weighs the level's expected hashes or its own work, if larger.
    #[serde_as(as = "DisplayFromStr")]
    pub weight: Work,
    /// The work after the fork point that the tip commits to.
    #[serde_as(as = "DisplayFromStr")]
    pub committed_work: Work,
}

impl Score {
    /// Returns the weight, capped so that superblocks beyond the committed work gain nothing.
    pub fn get_capped_weight(&self) -> Work {
        self.weight.min(self.committed_work)
    }
}

/// Returns the best argument of `headers`: the heaviest level that has m superblocks, or level 0.
pub fn compute_score(consensus: &Consensus, headers: &[ProofHeader], committed_work: Work) -> Score {
    compute_limited_score(consensus, headers, committed_work, Work::MAX)
}

/// Like [`compute_score`], but no header's own work counts for more than `block_work_limit`.
pub fn compute_limited_score(
    consensus: &Consensus,
    headers: &[ProofHeader],
    committed_work: Work,
    block_work_limit: Work,
) -> Score {
    let compute_own_work =
        |header: &ProofHeader| consensus.compute_block_work(&header.header).min(block_work_limit);
    let mut blocks: Vec<(Level, Work)> =
        headers.iter().map(|header| (header.level, compute_own_work(header))).collect();
    let mut best = Score { level: 0, count: 0, weight: 0, committed_work };
    for level in 0..=Level::MAX {
        blocks.retain(|(block_level, _)| *block_level >= level);
        if level > 0 && blocks.len() < consensus.parameters().m as usize {
            break;
        }
        let level_work = consensus.compute_level_work(level);
        let weight = blocks.iter().fold(0, |sum: Work, (_, work)| sum.saturating_add(level_work.max(*work)));
        if weight > best.weight {
            best = Score { level, count: blocks.len(), weight, committed_work };
        }
    }
    best
}

/// What two proofs show without an audit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Comparison {
    /// The last header that both proofs have.
    pub fork_point: BlockReference,
    /// The lowest level of which the leader's proof has every superblock after the fork point.
    pub fork_level: Level,
    /// The leader's best argument.
    pub leader: Score,
    /// The rival's best argument.
    pub rival: Score,
    /// A miner with the rival's work finds the leader's superblocks with probability below
    /// `2^-security_bits`. Infinite, which is `null` in JSON, when the result is exact.
    pub security_bits: f64,
}

/// Compares `leader`, whose tip commits to at least as much work, with `rival`.
pub fn compare_proofs(consensus: &Consensus, leader: &Proof, rival: &Proof) -> Comparison {
    let fork_point = leader.find_common_header(rival).to_reference();
    let [leader_score, rival_score] = [leader, rival].map(|proof| {
        compute_score(
            consensus,
            proof.get_headers_after(fork_point.height),
            proof.tip().header.work - fork_point.work,
        )
    });
    let fork_level = leader.compute_fork_level(fork_point.height);
    let headers = leader.get_headers_after(fork_point.height);
    let security_bits = if fork_level == 0 {
        f64::INFINITY
    } else {
        compute_security_bits(consensus, headers, rival_score.committed_work)
    };
    Comparison { fork_point, fork_level, leader: leader_score, rival: rival_score, security_bits }
}

/// Returns the best level's Poisson tail on superblock counts, with a union bound over the levels.
fn compute_security_bits(consensus: &Consensus, headers: &[ProofHeader], rival_work: Work) -> f64 {
    let top_level = headers.iter().map(|header| header.level).max().unwrap_or(0);
    let level_bits = (0..=top_level).map(|level| {
        let count = headers.iter().filter(|header| header.level >= level).count();
        poisson::compute_excess_bits(count, rival_work as f64 / consensus.compute_level_work(level) as f64)
    });
    (level_bits.fold(0.0, f64::max) - (f64::from(top_level) + 1.0).log2()).max(0.0)
}
