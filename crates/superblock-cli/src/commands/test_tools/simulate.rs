//! `superblock simulate`.

use std::{
    fmt::Display,
    panic::resume_unwind,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use clap::{builder::RangedU64ValueParser, value_parser};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::json;
use superblock_simulator::{
    EVENT_CPU_LIMIT, SyncId,
    experiments::{
        audit_bound::{AUDIT_CASES, AuditRow, run_audit_bound},
        delay::{DELAY_CASES, DelayRow, run_delay},
        denial::{DenialRow, list_attacks, run_denial},
        forks::{ForksOptions, ForksReport, run_forks},
        many_forks::{MANY_FORKS_ROW_COUNT, ManyForksRow, run_many_forks},
        partition::{PARTITION_ROW_COUNT, PartitionRow, run_partition},
        population::{PopulationCase, PopulationOptions, PopulationRow, run_population},
        proof_size::run_proof_size,
        race::{GOAL_COUNT, RaceOptions, run_race},
        replay::{ReplayOptions, ReplayedExperiment, describe_sync},
        silent_score::{FORK_DEPTHS, run_silent_score},
    },
    find_spinning_sync,
};
use tracing::info;

use crate::{
    output::{ExitStatus, Output},
    output_files::write_svg,
};

/// The limit on every count, far above any run that finishes.
const COUNT_LIMIT: u64 = 1_000_000_000;
/// A collapsed network keeps all its phones in memory.
const PHONE_LIMIT: u64 = 100_000;
const MONITOR_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(30);
/// An honest proof must have fewer headers.
const PROOF_HEADER_LIMIT: usize = 1000;

/// Run the real client against honest and hostile peers on a virtual clock, and check every outcome.
///
/// The exit status is 1 if a promise is violated or a limit is exceeded. Results depend on the seed, not on the threads.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock simulate forks --trials 1000 --plot forks.svg")]
pub struct Arguments {
    /// Determines every chain and sync.
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// The clients' --supporter-count in forks, random-policy, delay, denial, many-forks and their replays [default: never].
    #[arg(long, global = true, value_name = "N", value_parser = RangedU64ValueParser::<usize>::new().range(12..=COUNT_LIMIT))]
    supporter_count: Option<usize>,
    /// List no monitors in forks, random-policy, denial and their replays. --supporter-count implies it.
    #[arg(long, global = true)]
    no_monitors: bool,
    /// The number of worker threads [default: one per core].
    #[arg(long = "threads", global = true, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
    #[command(subcommand)]
    experiment: Experiment,
}

#[derive(clap::Args)]
struct DepthArguments {
    /// The deepest fork, in honest blocks.
    #[arg(long, value_name = "BLOCKS", default_value_t = 50_000, value_parser = value_parser!(u64).range(2..=4_000_000))]
    maximum_depth: u64,
}

#[derive(clap::Args)]
struct TrialArguments {
    /// The number of honest histories, each with its own forks.
    #[arg(long = "trials", value_name = "N", default_value_t = 1000, value_parser = create_count_parser())]
    trial_count: u64,
    /// The number of syncs in each trial.
    #[arg(long, value_name = "N", default_value_t = 42, value_parser = create_count_parser())]
    syncs_per_trial: u64,
    #[command(flatten)]
    depth: DepthArguments,
}

impl TrialArguments {
    fn run_trials(
        self,
        seed: u64,
        supporter_count: Option<usize>,
        has_monitors: bool,
        uses_random_policy: bool,
        progress: &ProgressBar,
    ) -> ForksReport {
        let Self { trial_count, syncs_per_trial, depth: DepthArguments { maximum_depth } } = self;
        let options = ForksOptions {
            seed,
            trial_count,
            syncs_per_trial,
            maximum_depth,
            uses_random_policy,
            supporter_count,
            has_monitors,
        };
        run_forks(&options, start_progress(progress, trial_count))
    }
}

#[derive(clap::Args)]
struct LengthArguments {
    /// The chain's length. A run needs 200 bytes of memory per block.
    #[arg(long = "blocks", value_name = "N", default_value_t = 4_000_000, value_parser = value_parser!(u64).range(10_000..=40_000_000))]
    block_count: u64,
}

#[derive(clap::Subcommand)]
enum Experiment {
    /// Count wrong tips and refusals against every strategy, beside the plain best-argument rule.
    Forks {
        #[command(flatten)]
        trials: TrialArguments,
        /// Write an SVG plot to this file.
        #[arg(long, value_name = "FILE")]
        plot: Option<PathBuf>,
    },
    /// Like `forks`, with clients that plan and retry at random. They may refuse, and must adopt no wrong tip.
    RandomPolicy(TrialArguments),
    /// Repeat one sync and describe its peers and its outcome. RUST_LOG=trace adds its packets.
    Replay {
        /// The trial's index, or the row's.
        trial: u64,
        /// The sync's index in the trial or row.
        #[arg(value_parser = value_parser!(u64).range(..=COUNT_LIMIT))]
        sync: u64,
        /// The experiment.
        #[arg(long, value_enum, default_value = "forks")]
        experiment: ReplayedExperiment,
        #[command(flatten)]
        depth: DepthArguments,
        #[command(flatten)]
        length: LengthArguments,
    },
    /// Sync phones 16 times each with 7 hostile peers of 24, or of 20 without monitors, under every strategy and timing.
    Denial {
        /// The number of phones in each row.
        #[arg(long = "phones", value_name = "N", default_value_t = 200, value_parser = create_count_parser())]
        phone_count: u64,
    },
    /// Count the headers of syncs when a third of 100 peers serve distinct forks and lies.
    ManyForks {
        /// The chain's length.
        #[arg(long = "blocks", value_name = "N", default_value_t = 4_000_000, value_parser = value_parser!(u64).range(30_000..=40_000_000))]
        block_count: u64,
        /// The number of syncs in each row.
        #[arg(long = "syncs", value_name = "N", default_value_t = 2000, value_parser = create_count_parser())]
        sync_count: u64,
    },
    /// Search for the longest delay that hostile peers cause, on 100 ms and 400 ms links.
    Delay {
        /// The number of syncs in each row.
        #[arg(long = "syncs", value_name = "N", default_value_t = 2000, value_parser = create_count_parser())]
        sync_count: u64,
    },
    /// Count the headers of syncs during and after a partition with a losing branch of 3,700 blocks.
    Partition {
        #[command(flatten)]
        length: LengthArguments,
        /// The number of syncs in each row.
        #[arg(long = "syncs", value_name = "N", default_value_t = 2000, value_parser = create_count_parser())]
        sync_count: u64,
    },
    /// Run thousands of phones on one clock against 20 nodes of finite capacity. 99% must verify a tip.
    Population {
        /// What happens to the network.
        #[arg(
            long,
            value_enum,
            value_delimiter = ',',
            default_value = "steady,overload,burst,power-loss,fork,hostile-sources"
        )]
        cases: Vec<PopulationCase>,
        /// The syncs per second and the length of each phase [default: by case].
        #[arg(long, value_name = "RATE:SECONDS", value_delimiter = ',', value_parser = parse_phase)]
        phases: Vec<(u32, u32)>,
        /// One simulated phone stands for this many, and nodes are that much slower.
        #[arg(long, value_name = "N", default_value_t = 50, value_parser = value_parser!(u32).range(1..=1000))]
        scale: u32,
        /// Let every node omit all relayed claims, as a control.
        #[arg(long)]
        no_relays: bool,
        /// List 3 monitors.
        #[arg(long = "monitors")]
        has_monitors: bool,
        /// List 4 entries of 16 cores each.
        #[arg(long = "entries")]
        has_entries: bool,
        /// The peers that a phone asks directly at first.
        #[arg(long = "direct-peers", value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(1..=8))]
        direct_peer_count: u8,
    },
    /// Compare a forger's pass rate with the audit's bound, at lowered security levels.
    AuditBound {
        /// The number of syncs in each row.
        #[arg(long = "syncs", value_name = "N", default_value_t = 10_000, value_parser = create_count_parser())]
        sync_count: u64,
    },
    /// Count deep adoptions and refusals against a miner that forks continuously.
    Race {
        /// The miner's fraction of all hash power.
        #[arg(long, default_value_t = 0.3)]
        hash_share: f64,
        /// The suffix lengths.
        #[arg(short = 'k', value_name = "K", value_delimiter = ',', default_value = "12,16,24,32,48")]
        suffix_lengths: Vec<u32>,
        /// The close-race thresholds.
        #[arg(
            long = "thresholds",
            value_name = "RATIO",
            value_delimiter = ',',
            default_value = "0.7,0.8,0.9"
        )]
        close_race_ratios: Vec<f64>,
        /// The number of syncs in each cell.
        #[arg(long = "syncs", value_name = "N", default_value_t = 5000, value_parser = create_count_parser())]
        sync_count: u64,
    },
    /// Count refusals against a miner that claims more work than it has and then goes silent.
    SilentScore {
        /// The miner's fraction of all hash power.
        #[arg(long, default_value_t = 0.3)]
        hash_share: f64,
        /// The number of forks in each cell.
        #[arg(long = "forks", value_name = "N", default_value_t = 1000, value_parser = create_count_parser())]
        fork_count: u64,
    },
    /// Measure honest proofs, also under suppression and after 100-fold steps in the hash rate.
    ProofSize {
        /// The chain lengths. A run needs 800 bytes of memory per block of the longest.
        #[arg(
            long = "blocks",
            value_name = "N",
            value_delimiter = ',',
            default_value = "1000,10000,100000,1000000"
        )]
        block_counts: Vec<u64>,
        /// Write an SVG plot to this file.
        #[arg(long, value_name = "FILE")]
        plot: Option<PathBuf>,
    },
}

fn create_count_parser() -> RangedU64ValueParser {
    value_parser!(u64).range(1..=COUNT_LIMIT)
}

fn parse_phase(text: &str) -> anyhow::Result<(u32, u32)> {
    let phase = text.split_once(':').and_then(|(rate, seconds)| rate.parse().ok().zip(seconds.parse().ok()));
    let phase = phase.filter(|phase| matches!(phase, (0..=1_000_000, 1..=600)));
    phase.context("expected RATE:SECONDS, with a rate of up to 1000000 and 1 to 600 seconds")
}

fn write_plot(path: Option<&Path>, draw_plot: impl FnOnce() -> anyhow::Result<String>) -> anyhow::Result<()> {
    let Some(path) = path else { return Ok(()) };
    write_svg("--plot", path, &draw_plot()?)
}

fn start_progress(progress: &ProgressBar, length: u64) -> &ProgressBar {
    progress.set_length(length);
    progress
}

fn print_report(
    report: &(impl Serialize + Display),
    progress: &ProgressBar,
    output: Output,
) -> anyhow::Result<()> {
    progress.finish_and_clear();
    output.print_result(report, report)
}

/// Prints the experiment's report and returns whether it shows a violation.
fn run_experiment(
    experiment: Experiment,
    seed: u64,
    supporter_count: Option<usize>,
    has_monitors: bool,
    progress: &ProgressBar,
    output: Output,
) -> anyhow::Result<bool> {
    match experiment {
        Experiment::Forks { trials, plot } => {
            let report = trials.run_trials(seed, supporter_count, has_monitors, false, progress);
            print_report(&report, progress, output)?;
            write_plot(plot.as_deref(), || report.draw_plot())?;
            Ok(report.count_violations() > 0)
        }
        Experiment::RandomPolicy(trials) => {
            let report = trials.run_trials(seed, supporter_count, has_monitors, true, progress);
            print_report(&report, progress, output)?;
            Ok(report.count_violations() > 0)
        }
        Experiment::Replay { trial, sync, experiment, depth, length } => {
            let description = describe_sync(ReplayOptions {
                experiment,
                seed,
                supporter_count,
                has_monitors,
                maximum_depth: depth.maximum_depth,
                block_count: length.block_count,
                trial_index: trial,
                sync_index: sync,
            })?;
            output.print_result(&json!({ "description": description }), &description)?;
            Ok(false)
        }
        Experiment::Denial { phone_count } => {
            let report = run_denial(
                seed,
                supporter_count,
                has_monitors,
                phone_count,
                start_progress(progress, phone_count * list_attacks().len() as u64),
            );
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(DenialRow::is_violation))
        }
        Experiment::ManyForks { block_count, sync_count } => {
            let progress = start_progress(progress, sync_count * MANY_FORKS_ROW_COUNT as u64);
            let report = run_many_forks(seed, supporter_count, block_count, sync_count, progress);
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(ManyForksRow::is_violation))
        }
        Experiment::Delay { sync_count } => {
            let report = run_delay(
                seed,
                supporter_count,
                sync_count,
                start_progress(progress, sync_count * DELAY_CASES.len() as u64),
            );
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(DelayRow::is_violation))
        }
        Experiment::Partition { length: LengthArguments { block_count }, sync_count } => {
            let progress = start_progress(progress, sync_count * PARTITION_ROW_COUNT as u64);
            let report = run_partition(seed, block_count, sync_count, progress);
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(PartitionRow::is_violation))
        }
        Experiment::Population {
            cases,
            phases,
            scale,
            no_relays,
            has_monitors,
            has_entries,
            direct_peer_count,
        } => {
            let counts = cases.iter().map(|case| {
                let phases = if phases.is_empty() { case.list_phases() } else { &phases };
                phases.iter().map(|(rate, seconds)| u64::from(rate * seconds / scale)).sum::<u64>()
            });
            let phone_count = counts.max().unwrap_or(0);
            ensure!(
                phone_count <= PHONE_LIMIT,
                "a case has {phone_count} phones, expected at most {PHONE_LIMIT}: raise --scale"
            );
            let progress = start_progress(progress, cases.len() as u64);
            let (has_relays, direct_peer_count) = (!no_relays, direct_peer_count.into());
            let options = PopulationOptions {
                seed,
                cases,
                phases,
                scale,
                has_relays,
                has_monitors,
                has_entries,
                direct_peer_count,
            };
            let report = run_population(&options, progress);
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(PopulationRow::is_violation))
        }
        Experiment::AuditBound { sync_count } => {
            let progress = start_progress(progress, sync_count * AUDIT_CASES.len() as u64);
            let report = run_audit_bound(seed, &AUDIT_CASES, sync_count, progress);
            print_report(&report, progress, output)?;
            Ok(report.rows.iter().any(AuditRow::is_violation))
        }
        Experiment::Race { hash_share, suffix_lengths, close_race_ratios, sync_count } => {
            let row_count = (suffix_lengths.len() * close_race_ratios.len()) as u64;
            let options = RaceOptions { seed, hash_share, suffix_lengths, close_race_ratios, sync_count };
            let report = run_race(&options, start_progress(progress, row_count * GOAL_COUNT * sync_count))?;
            print_report(&report, progress, output)?;
            Ok(false)
        }
        Experiment::SilentScore { hash_share, fork_count } => {
            let progress = start_progress(progress, fork_count * FORK_DEPTHS.len() as u64);
            let report = run_silent_score(seed, hash_share, fork_count, progress)?;
            print_report(&report, progress, output)?;
            Ok(false)
        }
        Experiment::ProofSize { block_counts, plot } => {
            let report =
                run_proof_size(seed, &block_counts, start_progress(progress, block_counts.len() as u64))?;
            print_report(&report, progress, output)?;
            write_plot(plot.as_deref(), || report.draw_plot())?;
            Ok(report.sizes.iter().any(|size| size.maximum_header_count >= PROOF_HEADER_LIMIT))
        }
    }
}

/// Waits until `is_finished`, and fails if a sync spins. Without a terminal for the bar, it logs `progress`.
fn monitor_experiment(
    seed: u64,
    progress: &ProgressBar,
    is_finished: impl Fn() -> bool,
) -> anyhow::Result<()> {
    let mut log_time = PROGRESS_LOG_INTERVAL;
    while !is_finished() {
        if let Some(SyncId { trial_index, sync_index }) = find_spinning_sync() {
            progress.abandon();
            bail!(
                "violation: sync {sync_index} of trial or row {trial_index} with --seed {seed} spins: one event has taken \
                 {EVENT_CPU_LIMIT:?} of CPU time. `superblock simulate replay` repeats it."
            );
        }
        if progress.is_hidden() && progress.elapsed() >= log_time {
            log_time += PROGRESS_LOG_INTERVAL;
            let (position, length) = (progress.position(), progress.length());
            info!(position, length, remaining_seconds = progress.eta().as_secs(), "simulating");
        }
        thread::sleep(MONITOR_INTERVAL);
    }
    Ok(())
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let thread_count = arguments.thread_count.map_or(0, usize::from);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let style = ProgressStyle::with_template("simulating {wide_bar} {human_pos}/{human_len}, {eta} left")?;
    let progress = ProgressBar::no_length().with_style(style);
    let (Arguments { seed, supporter_count, no_monitors, experiment, .. }, worker_progress) =
        (arguments, progress.clone());
    let has_monitors = !no_monitors && supporter_count.is_none();
    let worker = thread::spawn(move || {
        pool.install(|| {
            run_experiment(experiment, seed, supporter_count, has_monitors, &worker_progress, output)
        })
    });
    monitor_experiment(seed, &progress, || worker.is_finished())?;
    let is_violation = worker.join().unwrap_or_else(|payload| resume_unwind(payload))?;
    Ok(if is_violation { ExitStatus::Failure } else { ExitStatus::Success })
}
