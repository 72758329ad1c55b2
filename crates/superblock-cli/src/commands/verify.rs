//! `superblock verify`.

use std::{
    fmt,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::Context;
use indicatif::HumanCount;
use serde::Serialize;
use superblock_chain::{BlockReference, Consensus};
use superblock_client::Environment;
use superblock_client_core::sync::{SyncOptions, compute_mean_difficulty, find_stable_tip};
use superblock_net::StoredFile;
use superblock_node::drawing::{ForkMarker, ProofDrawing, draw_proofs};
use superblock_proof::{Comparison, MAXIMUM_FILE_BYTES, Proof, Score, compare_proofs};
use superblock_wire::NetworkFile;

use crate::{
    output::{ExitStatus, Output},
    output_files::write_svg,
};

/// Verify proof files and compare them, with no network.
///
/// The leader is the proof that commits to the most work. Files cannot be audited, so it is
/// verified only if its superblocks alone exclude every rival. Otherwise the exit status is 3, and
/// `superblock sync` can decide. An invalid file is an error.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    curl -o first.proof http://127.0.0.1:8080/v1/proof\n  \
    superblock verify --network network.toml first.proof second.proof --svg proofs.svg")]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The leader wins only if a miner with a rival's work finds its superblocks with probability
    /// below 2^-BITS.
    #[arg(long, value_name = "BITS", default_value_t = SyncOptions::default().security_bits)]
    security_bits: u32,
    /// Draw the proofs, with their fork points and fork levels, to this file.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// Replies to GET /v1/proof.
    #[arg(value_name = "PROOF_FILE", required = true)]
    proof_files: Vec<PathBuf>,
}

/// One valid proof file.
#[derive(Serialize)]
struct ProofReport {
    file: String,
    tip: BlockReference,
    header_count: usize,
    byte_count: usize,
    elapsed_ms: f64,
    /// `None` for the leader's tip.
    comparison: Option<Comparison>,
    #[serde(skip)]
    proof: Proof,
}

/// Why the files do not establish the leader's tip.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum UndecidedReason {
    BelowMinimumWork,
    EqualWork,
    SparseProof,
    TooFewSecurityBits,
}

#[derive(Serialize)]
struct Report {
    status: &'static str,
    reason: Option<UndecidedReason>,
    tip: Option<BlockReference>,
    stable_tip: Option<BlockReference>,
    /// The file with the best score, whatever the security level reached.
    winner: String,
    /// The minimum over all rivals. Infinite, which is `null` in JSON, when the result is exact.
    security_bits: f64,
    required_security_bits: u32,
    /// In descending order of committed work.
    proofs: Vec<ProofReport>,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let network = NetworkFile::load(&arguments.network)?;
    let proofs = arguments.proof_files.iter().map(|path| {
        verify_file(&network.consensus, path).with_context(|| format!("cannot verify {}", path.display()))
    });
    let report = build_report(&network, proofs.collect::<Result<_, _>>()?, arguments.security_bits);
    if let Some(path) = &arguments.svg {
        write_svg("--svg", path, &draw_report(&report))?;
    }
    output.print_result(&report, &report)?;
    Ok(if report.reason.is_none() { ExitStatus::Success } else { ExitStatus::Undecided })
}

fn verify_file(consensus: &Consensus, path: &Path) -> anyhow::Result<ProofReport> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAXIMUM_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    let start = Instant::now();
    let proof = Proof::verify_file(consensus, &bytes)?;
    Ok(ProofReport {
        elapsed_ms: start.elapsed().as_secs_f64() * 1e3,
        file: path.display().to_string(),
        tip: proof.tip().to_reference(),
        header_count: proof.headers().len(),
        byte_count: bytes.len(),
        comparison: None,
        proof,
    })
}

/// Ranks `proofs`, which must not be empty, and compares the leader with every other tip.
fn build_report(network: &NetworkFile, mut proofs: Vec<ProofReport>, required_security_bits: u32) -> Report {
    let consensus = &network.consensus;
    proofs.sort_by_key(|report| std::cmp::Reverse(report.tip.work));
    let (leader, tip) = (proofs[0].proof.clone(), proofs[0].tip);
    for rival in proofs.iter_mut().filter(|rival| rival.tip != tip) {
        rival.comparison = Some(compare_proofs(consensus, &leader, &rival.proof));
    }
    let rivals = || proofs.iter().filter_map(|rival| Some((rival, rival.comparison?)));
    let security_bits =
        rivals().map(|(_, comparison)| comparison.security_bits).fold(f64::INFINITY, f64::min);
    let winner = rivals()
        .filter(|(_, comparison)| {
            comparison.security_bits.is_finite()
                && comparison.rival.get_capped_weight() > comparison.leader.get_capped_weight()
        })
        .max_by_key(|(_, comparison)| comparison.fork_point.work + comparison.rival.get_capped_weight())
        .map_or(&proofs[0], |(rival, _)| rival);

    let reason = if tip.work < network.minimum_work {
        Some(UndecidedReason::BelowMinimumWork)
    } else if rivals().any(|(rival, _)| rival.tip.work == tip.work) {
        Some(UndecidedReason::EqualWork)
    } else if leader.find_sparse_span(consensus, 0).is_some() {
        Some(UndecidedReason::SparseProof)
    } else if security_bits < f64::from(required_security_bits) || winner.tip != tip {
        Some(UndecidedReason::TooFewSecurityBits)
    } else {
        None
    };
    let difficulty = network.reference_difficulty.unwrap_or_else(|| {
        compute_mean_difficulty(consensus, network.minimum_work, Environment::default().clock.get_unix_time())
    });
    Report {
        status: if reason.is_none() { "verified" } else { "undecided" },
        reason,
        tip: reason.is_none().then_some(tip),
        stable_tip: reason.is_none().then(|| find_stable_tip(consensus, &leader, difficulty)),
        winner: winner.file.clone(),
        security_bits,
        required_security_bits,
        proofs,
    }
}

/// The leader's panel marks its fork point with the first rival.
fn draw_report(report: &Report) -> String {
    let first_comparison = report.proofs.iter().find_map(|proof| proof.comparison);
    let drawings = report.proofs.iter().map(|proof| {
        let comparison = proof.comparison.or(first_comparison);
        let score = proof.comparison.map(|own| own.rival).or(first_comparison.map(|first| first.leader));
        ProofDrawing {
            label: score
                .map_or(proof.file.clone(), |score| format!("{}: {}", proof.file, format_score(&score))),
            proof: &proof.proof,
            fork: comparison
                .map(|found| ForkMarker { height: found.fork_point.height, level: found.fork_level }),
        }
    });
    draw_proofs(&drawings.collect::<Vec<_>>())
}

fn format_score(score: &Score) -> String {
    let Score { level, count, weight, committed_work } = score;
    let capped_weight = score.get_capped_weight();
    format!("score {capped_weight} ({count} level-{level} superblocks weigh {weight}, work {committed_work})")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leader = &self.proofs[0];
        for ProofReport { file, tip, header_count, byte_count, comparison, .. } in &self.proofs {
            writeln!(formatter, "{file}: valid, {header_count} headers, {byte_count} bytes")?;
            writeln!(
                formatter,
                "  tip {} at height {}, work {}",
                tip.hash,
                HumanCount(tip.height),
                tip.work
            )?;
            if let Some(Comparison { fork_point, fork_level, leader: leader_score, rival, .. }) = comparison {
                let height = HumanCount(fork_point.height);
                writeln!(
                    formatter,
                    "  last header shared with {}: height {height}, fork level {fork_level}",
                    leader.file
                )?;
                writeln!(formatter, "  after it, {}: {}", leader.file, format_score(leader_score))?;
                writeln!(formatter, "  after it, {file}: {}", format_score(rival))?;
            }
        }
        let Self { winner, security_bits, required_security_bits, .. } = self;
        if self.proofs.iter().any(|proof| proof.comparison.is_some()) {
            if security_bits.is_finite() {
                writeln!(
                    formatter,
                    "{winner} wins the comparison; a score is capped at the committed work.\n{} reaches {security_bits:.1} security bits.",
                    leader.file
                )?;
            } else if !matches!(self.reason, Some(UndecidedReason::EqualWork)) {
                writeln!(formatter, "{winner} wins the comparison, which is exact.")?;
            }
        }
        let cause = match self.reason {
            None => return write!(formatter, "Verified: tip {}", leader.tip.hash),
            Some(UndecidedReason::BelowMinimumWork) => {
                "no proof reaches the network's minimum_work".to_owned()
            }
            Some(UndecidedReason::EqualWork) => "two tips commit to the same work".to_owned(),
            Some(UndecidedReason::SparseProof) => {
                format!("{} has too few superblocks for its committed work", leader.file)
            }
            Some(UndecidedReason::TooFewSecurityBits) => format!(
                "superblocks alone do not exclude every rival at --security-bits {required_security_bits}"
            ),
        };
        write!(formatter, "Cannot decide: {cause}. `superblock sync` can ask and audit running nodes.")
    }
}
