//! The pass rate of the best possible forger, at security levels low enough to count passes.

use std::{fmt, sync::Arc};

use indicatif::ProgressBar;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;
use superblock_chain::{ChainView, Hash, MemoryChain, Work};
use superblock_client_core::sync::SyncOptions;
use superblock_proof::Prover;
use superblock_testkit::{
    chains::{build_history, build_prover},
    table::format_markdown_table,
};

use super::{compute_fraction, format_percent};
use crate::{Oracle, SimulatedPeer, SyncSetup, random::derive_random};

/// Each row's `R/L` and `security_bits`.
pub const AUDIT_CASES: [(f64, u32); 8] =
    [(0.6, 2), (0.7, 2), (0.8, 2), (0.8, 6), (0.9, 2), (0.9, 4), (0.9, 8), (0.95, 2)];
const HONEST_BLOCK_COUNT: u64 = 3000;
/// The forger's real work as a fraction of the honest chain's. At 1 the bound is an equality, and
/// sampling noise alone would exceed it half of the time.
const REAL_WORK_FRACTION: f64 = 0.99;
const SYNCS_PER_FORGER: u64 = 500;

/// The result for one ratio and security level.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct AuditRow {
    /// The honest work divided by the forger's claim, `R/L`.
    pub work_ratio: f64,
    /// The lowered security level.
    pub security_bits: u32,
    /// The number of syncs.
    pub sync_count: u64,
    /// The syncs that adopted the forger's tip.
    pub pass_count: u64,
    /// The fewest samples that a forger had answered when it was adopted, `t`.
    pub sample_count: Option<usize>,
}

/// The result of [`run_audit_bound`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AuditReport {
    /// One row per case.
    pub rows: Vec<AuditRow>,
}

impl AuditRow {
    /// Returns `(R/L)^t`, if any forger passed.
    fn compute_bound(&self) -> Option<f64> {
        self.sample_count.map(|sample_count| self.work_ratio.powi(sample_count as i32))
    }

    /// Returns whether the passes exceed `(R/L)^t` or `2^-security_bits` by 4 standard deviations.
    pub fn is_violation(&self) -> bool {
        let bound = self.compute_bound().unwrap_or(1.0).min((-f64::from(self.security_bits)).exp2());
        let expected_count = bound * self.sync_count as f64;
        self.pass_count as f64 > expected_count + 4.0 * expected_count.sqrt() + 1.0
    }
}

/// Returns a fork at genesis, so that the client's fork point is exact. Its first block has no proof
/// of work and commits to all the work that the later, valid blocks lack.
fn build_forger(honest: &Prover, work_ratio: f64, seed: u64) -> Arc<Prover> {
    let (consensus, honest_tip) = (honest.view().consensus(), honest.proof().tip().header);
    let claimed_work = (honest_tip.work as f64 / work_ratio).ceil() as Work;
    let mut chain = MemoryChain::new(consensus.clone());
    let payload_root = Hash(derive_random(seed, 0).random());
    let mut padding = chain.state().build_template(consensus.genesis().header.timestamp + 1, payload_root);
    padding.header.work = claimed_work - (honest_tip.work as f64 * REAL_WORK_FRACTION) as Work;
    padding.find_nonce(0..u64::MAX, |hash| !hash.meets_difficulty(consensus.parameters().minimum_difficulty));
    chain.append_unchecked(&padding, Vec::new());
    while chain.state().tip().header.work < claimed_work {
        let honest_block = honest.view().read_record(chain.tip_height() + 1);
        chain.mine_block(honest_block.map_or(u64::MAX, |block| block.header.timestamp), Vec::new());
    }
    build_prover(chain)
}

/// Returns the sample count of each of `sync_count` syncs that adopts a new forger.
fn run_forger(work_ratio: f64, security_bits: u32, sync_count: u64, random: &mut impl Rng) -> Vec<usize> {
    let honest = build_history(HONEST_BLOCK_COUNT, random.random());
    let forger = build_forger(&honest, work_ratio, random.random());
    let real_work = Oracle::new(&**honest.view()).measure_chain(&**forger.view()).real_work;
    assert!(
        real_work < honest.tip().work,
        "the forger has real work {real_work}, expected less than the honest chain"
    );
    let options =
        SyncOptions { peer_count: 2, security_bits, close_race_ratio: 1.0, ..SyncOptions::default() };
    let peers = [&forger, &honest].map(SimulatedPeer::from_prover).to_vec();
    let mut setup = SyncSetup { options, ..SyncSetup::new(&honest, peers) };
    let sample_counts = (0..sync_count).filter_map(|_| {
        setup.seed = random.random();
        let outcome = setup.run_sync().outcome;
        outcome
            .result
            .is_ok_and(|adopted| adopted.tip() == forger.tip())
            .then_some(outcome.peers[0].sample_count)
    });
    sample_counts.collect()
}

/// Runs `sync_count` syncs for each of `cases`, and advances `progress` by one for each sync.
pub fn run_audit_bound(
    seed: u64,
    cases: &[(f64, u32)],
    sync_count: u64,
    progress: &ProgressBar,
) -> AuditReport {
    let rows = cases.iter().zip(0..).map(|(&(work_ratio, security_bits), case_index)| {
        let case_seed = derive_random(seed, case_index).random();
        let forgers =
            (0..sync_count.div_ceil(SYNCS_PER_FORGER)).into_par_iter().flat_map_iter(|forger_index| {
                let count = SYNCS_PER_FORGER.min(sync_count - forger_index * SYNCS_PER_FORGER);
                progress.inc(count);
                run_forger(work_ratio, security_bits, count, &mut derive_random(case_seed, forger_index))
            });
        let sample_counts: Vec<usize> = forgers.collect();
        let (pass_count, sample_count) = (sample_counts.len() as u64, sample_counts.into_iter().min());
        AuditRow { work_ratio, security_bits, sync_count, pass_count, sample_count }
    });
    AuditReport { rows: rows.collect() }
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().map(|row| {
            [
                row.work_ratio.to_string(),
                row.security_bits.to_string(),
                row.sample_count.map_or("-".to_owned(), |count| count.to_string()),
                format!("{} of {}", row.pass_count, row.sync_count),
                format_percent(compute_fraction(row.pass_count, row.sync_count)),
                row.compute_bound().map_or("-".to_owned(), format_percent),
                format_percent((-f64::from(row.security_bits)).exp2()),
            ]
        });
        let header = ["R/L", "security bits", "t", "forger adopted", "measured", "(R/L)^t", "2^-bits"];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
