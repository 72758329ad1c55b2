//! The size of honest proofs by chain length, under suppression and after steps in the hash rate.

use std::fmt;

use indicatif::{HumanCount, ProgressBar};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_proof::Proof;
use superblock_testkit::{
    adversary::build_suppression_filter,
    chains::{build_branch, build_history_options, build_prover},
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan},
    plot::{Plot, Series},
    table::format_markdown_table,
};

/// The number of measured tips at equal distances, and again at distances that grow geometrically.
const TIP_COUNT: u32 = 500;

/// What happens to a history at half of its length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum HistoryKind {
    /// Nothing: the default, varying hash rate continues.
    #[strum(to_string = "varying hash rate")]
    Varying,
    /// Most superblocks of the high levels are orphaned from then on.
    #[strum(to_string = "suppression")]
    Suppression,
    /// The hash rate steps from 2 to 200 hashes per block interval.
    #[strum(to_string = "100-fold rise")]
    Rise,
    /// The hash rate steps from 200 to 2 hashes per block interval.
    #[strum(to_string = "100-fold fall")]
    Fall,
}

/// The proofs of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ProofSize {
    /// The kind of history.
    pub kind: HistoryKind,
    /// Its length.
    pub block_count: u64,
    /// The headers in the proof of its tip, genesis included.
    pub header_count: usize,
    /// The size of that proof's file.
    pub byte_count: usize,
    /// The most headers in the proofs of the tips measured in its second half.
    pub maximum_header_count: usize,
}

/// The result of [`run_proof_size`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ProofSizeReport {
    /// One entry per length and kind, in that order.
    pub sizes: Vec<ProofSize>,
}

fn measure_history(kind: HistoryKind, block_count: u64, seed: u64) -> anyhow::Result<ProofSize> {
    let schedule = match kind {
        HistoryKind::Varying | HistoryKind::Suppression => HashRateSchedule::default(),
        HistoryKind::Rise => HashRateSchedule::from_points([(0.5, 2.0), (0.5, 200.0)]),
        HistoryKind::Fall => HashRateSchedule::from_points([(0.5, 200.0), (0.5, 2.0)]),
    };
    let plan = HistoryPlan::new(HistoryOptions { schedule, ..build_history_options(block_count, seed) })?;
    let half_count = block_count / 2;
    let mut is_kept = build_suppression_filter(&plan, half_count);
    let prover = build_prover(
        plan.build_memory_chain(|height, level| kind != HistoryKind::Suppression || is_kept(height, level)),
    );
    let fractions = (1..=TIP_COUNT).map(|index| f64::from(index) / f64::from(TIP_COUNT));
    let offsets =
        fractions.flat_map(|fraction| [half_count as f64 * fraction, libm::pow(half_count as f64, fraction)]);
    let mut maximum_header_count = prover.proof().headers().len();
    for offset in offsets {
        let file =
            build_branch(&prover, block_count.min(half_count + offset as u64), 0, 0).proof().encode_file();
        maximum_header_count =
            maximum_header_count.max(Proof::verify_file(plan.consensus(), &file)?.headers().len());
    }
    let (header_count, byte_count) = (prover.proof().headers().len(), prover.proof().encode_file().len());
    Ok(ProofSize { kind, block_count, header_count, byte_count, maximum_header_count })
}

/// Mines each kind of history at each of `block_counts`, and advances `progress` by one per length.
/// The four histories of one length are in memory together, at about 200 bytes per block each.
pub fn run_proof_size(
    seed: u64,
    block_counts: &[u64],
    progress: &ProgressBar,
) -> anyhow::Result<ProofSizeReport> {
    let mut sizes = Vec::new();
    for &block_count in block_counts {
        let measured = HistoryKind::VARIANTS.par_iter().map(|kind| measure_history(*kind, block_count, seed));
        sizes.extend(measured.collect::<anyhow::Result<Vec<_>>>()?);
        progress.inc(1);
    }
    Ok(ProofSizeReport { sizes })
}

impl ProofSizeReport {
    /// Returns the SVG plot of the largest proof against the chain length.
    pub fn draw_plot(&self) -> anyhow::Result<String> {
        let series = HistoryKind::VARIANTS.iter().map(|kind| {
            let sizes = self.sizes.iter().filter(|size| size.kind == *kind);
            let points = sizes.map(|size| (size.block_count as f64, size.maximum_header_count as f64));
            Series { label: kind.to_string(), points: points.collect() }
        });
        Plot {
            title: "Largest honest proof (the limit is 1,000 headers)",
            x_label: "chain length (blocks)",
            y_label: "headers",
            y_range: 0.0..1000.0,
            series: series.collect(),
        }
        .draw_svg()
    }
}

impl fmt::Display for ProofSizeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.sizes.as_chunks::<4>().0.iter().map(|sizes| {
            let [varying, suppression, rise, fall] = sizes.map(|size| size.maximum_header_count.to_string());
            let ProofSize { block_count, header_count, byte_count, .. } = sizes[0];
            let kilobytes = format!("{:.1}", byte_count as f64 / 1000.0);
            [
                HumanCount(block_count).to_string(),
                header_count.to_string(),
                kilobytes,
                varying,
                suppression,
                rise,
                fall,
            ]
        });
        let header = [
            "blocks",
            "headers at the tip",
            "KB at the tip",
            "most: varying",
            "most: suppression",
            "most: rise",
            "most: fall",
        ];
        formatter.write_str(&format_markdown_table(header, rows))
    }
}
