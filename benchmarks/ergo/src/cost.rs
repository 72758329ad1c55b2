//! Proof size and verification time of both protocols on the same generated histories.

use std::{hint::black_box, sync::Arc, thread, time::Instant};

use anyhow::{Result, ensure};
use ergo_nipopow::NipopowProof;
use sigma_ser::ScorexSerializable;
use superblock_chain::{ChainView, Consensus};
use superblock_proof::{Proof, Prover};
use superblock_testkit::generator::{HistoryOptions, HistoryPlan};

use crate::ergo;

const SEEDS: [u64; 3] = [1, 2, 3];
const END_TIME: u64 = 1_800_000_000;
const RUN_COUNT: usize = 101;

/// Both encoded proofs of one history.
struct ProofFiles {
    consensus: Consensus,
    bytes: Vec<u8>,
    ergo_bytes: Vec<u8>,
}

fn build_files(block_count: u64, seed: u64) -> Result<ProofFiles> {
    let options = HistoryOptions { end_time: Some(END_TIME), ..HistoryOptions::new(block_count, seed) };
    let chain = Arc::new(HistoryPlan::new(options)?.build_memory_chain(|_, _| true));
    Ok(ProofFiles {
        consensus: chain.consensus().clone(),
        ergo_bytes: ergo::build_proof(&*chain)?.scorex_serialize_bytes()?,
        bytes: Prover::new(chain)?.proof().encode_file(),
    })
}

/// Runs `operation` and adds its milliseconds to `durations`.
fn record_duration<T>(durations: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(operation());
    durations.push(start.elapsed().as_secs_f64() * 1e3);
    result
}

/// Returns the median and the maximum.
fn summarize_durations(mut durations: Vec<f64>) -> (f64, f64) {
    durations.sort_by(f64::total_cmp);
    (durations[durations.len() / 2], durations[durations.len() - 1])
}

/// Verifies both proofs alternately and prints their table row.
fn print_row(seed: u64, ProofFiles { consensus, bytes, ergo_bytes }: &ProofFiles) -> Result<()> {
    let (mut durations, mut parse_durations, mut check_durations) = Default::default();
    let (mut header_count, mut ergo_header_count) = (0, 0);
    for _ in 0..RUN_COUNT {
        header_count =
            record_duration(&mut durations, || Proof::verify_file(consensus, bytes))?.headers().len();
        let proof = record_duration(&mut parse_durations, || NipopowProof::scorex_parse_bytes(ergo_bytes))?;
        record_duration(&mut check_durations, || ergo::check_proof(&proof))?;
        ergo_header_count = proof.prefix.len() + 1 + proof.suffix_tail.len();
    }
    let totals = parse_durations.iter().zip(&check_durations).map(|(parse, check)| parse + check).collect();
    let [(median, worst), (ergo_median, ergo_worst), (parse_median, _)] =
        [durations, totals, parse_durations].map(summarize_durations);
    let (byte_count, ergo_byte_count) = (bytes.len(), ergo_bytes.len());
    println!(
        "| {seed} | {header_count} | {ergo_header_count} | {byte_count} | {ergo_byte_count} | {:.1} \
         | {median:.3} ({worst:.3}) | {ergo_median:.2} ({ergo_worst:.2}) | {parse_median:.2} | {:.1} |",
        ergo_byte_count as f64 / byte_count as f64,
        ergo_median / median,
    );
    Ok(())
}

/// Prints a Markdown table with one row per seed.
pub fn compare_costs(block_count: u64) -> Result<()> {
    ensure!(block_count >= 100, "BLOCK_COUNT is {block_count}, expected at least 100");
    let files = SEEDS
        .map(|seed| thread::spawn(move || build_files(block_count, seed)))
        .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
    println!("{block_count} blocks. Times are the median (worst) of {RUN_COUNT} alternating runs.\n");
    println!(
        "| seed | headers | Ergo headers | bytes | Ergo bytes | ratio | ms | Ergo ms | of which parsing | ratio |"
    );
    println!("{}|", "|---".repeat(10));
    SEEDS.into_iter().zip(files).try_for_each(|(seed, files)| print_row(seed, &files?))
}
