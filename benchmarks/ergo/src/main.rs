//! Compares this project with `ergo-nipopow` on the same block hashes.
//!
//! ```text
//! cargo run --release --manifest-path benchmarks/ergo/Cargo.toml [-- BLOCK_COUNT]
//! ```
//!
//! The exit status is 1 if a best-argument score differs or a proof does not verify.

mod cost;
mod ergo;
mod score;

use anyhow::{Context, Result};

const DEFAULT_BLOCK_COUNT: u64 = 4_000_000;

fn main() -> Result<()> {
    let block_count = std::env::args().nth(1).map(|text| text.parse()).transpose();
    let block_count = block_count.context("BLOCK_COUNT must be a whole number")?;
    score::compare_scores()?;
    cost::compare_costs(block_count.unwrap_or(DEFAULT_BLOCK_COUNT))
}
