//! Times opening, requests and commits on histories from `superblock generate`, in alternating
//! rounds, and prints a Markdown table. The histories are not changed.
//!
//! ```text
//! cargo run --release -p superblock-store --example measure_store -- HISTORY_DIRECTORY...
//! ```

use std::{
    fs,
    hint::black_box,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{ChainState, ChainView, Hash, MemoryChain, Work};
use superblock_proof::{MAXIMUM_OPENED_BLOCKS, OpeningRequest, Proof, Prover};
use superblock_responder::respond;
use superblock_store::{Block, Store, StoreView, share_history};
use superblock_wire::Request;

const ROUND_COUNT: usize = 7;
const REQUEST_COUNT: usize = 300;
const REPEAT_COUNT: usize = 11;
const THREE_DAYS_BLOCK_COUNT: u64 = 4320;

/// Named durations in microseconds.
type Timings = Vec<(&'static str, f64)>;

/// Sorts `values` and returns the middle one.
fn compute_median(values: &mut [f64]) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Returns the median microseconds of `operation` over `inputs`, without dropping its output.
fn measure_median<I, O>(
    inputs: impl IntoIterator<Item = I>,
    mut operation: impl FnMut(I) -> Result<O>,
) -> Result<f64> {
    let measure_once = |input| {
        let start = Instant::now();
        let _output = black_box(operation(input)?);
        Ok(start.elapsed().as_secs_f64() * 1e6)
    };
    Ok(compute_median(&mut inputs.into_iter().map(measure_once).collect::<Result<Vec<_>>>()?))
}

/// Returns the first transaction at or above `height`.
fn find_next_transaction(view: &StoreView, height: u64) -> Result<Hash> {
    for height in height..=view.tip_height() {
        if let Some(transaction) = view.read_transactions(height)?.first() {
            return Ok(transaction.compute_id());
        }
    }
    anyhow::bail!("no block from height {height} on has a transaction")
}

fn build_audit_request(works: &RangeInclusive<Work>, random: &mut StdRng) -> Request {
    let work_points = (0..MAXIMUM_OPENED_BLOCKS).map(|_| random.random_range(works.clone())).collect();
    Request::Opening(OpeningRequest { work_points, ..OpeningRequest::default() })
}

/// Times each kind of request. Each runs once untimed, so that its pages are mapped.
fn measure_requests(store: &Store, random: &mut StdRng) -> Result<Timings> {
    let view = store.view();
    let prover = Prover::new(view.clone())?;
    let tip = prover.tip();
    let stable_height = view.consensus().get_stable_height(tip.height);
    let mut timings = Timings::new();
    let mut measure_kind = |name, build_request: &dyn Fn(&mut StdRng) -> Result<Request>| {
        let requests = (0..REQUEST_COUNT).map(|_| build_request(random)).collect::<Result<Vec<_>>>()?;
        let measure = || measure_median(&requests, |request| Ok(respond(&prover, true, request)?));
        measure().and_then(|_| measure()).map(|duration| timings.push((name, duration)))
    };
    measure_kind("full proof request", &|_| {
        Ok(Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: 999 })
    })?;
    measure_kind("update request, up to 3 days", &|random| {
        let depth = random.random_range(0..THREE_DAYS_BLOCK_COUNT);
        Ok(Request::Update { stored_height: tip.height.saturating_sub(depth) })
    })?;
    for (name, depth) in
        [("audit request, last 50,000 blocks", 50_000), ("audit request, whole chain", u64::MAX)]
    {
        let works = view.read_record(tip.height.saturating_sub(depth))?.header.work + 1..=tip.work;
        measure_kind(name, &|random| Ok(build_audit_request(&works, random)))?;
    }
    measure_kind("payment request, random depth", &|random| {
        let id = find_next_transaction(&view, random.random_range(0..tip.height))?;
        Ok(Request::Inclusion { id, stable_height })
    })?;
    measure_kind("payment request, unknown id", &|random| {
        Ok(Request::Inclusion { id: Hash(random.random()), stable_height })
    })?;
    Ok(timings)
}

/// Times commits that each replace `depth` blocks with `depth + 1`. Mining is not timed.
fn measure_commits(store: &Store, depth: u64, random: &mut StdRng) -> Result<f64> {
    let mine_branch = |_| {
        let fork_height = store.view().tip_height() - depth;
        let mut state = ChainState::load(&*store.view(), fork_height)?;
        let mine_block = |_| {
            let timestamp = state.tip().header.timestamp + random.random_range(1..120);
            Block { connected: state.mine_block(timestamp, Hash::ZERO), transactions: Vec::new() }
        };
        let blocks: Vec<_> = (0..=depth).map(mine_block).collect();
        measure_median([blocks], |blocks| Ok(store.commit(fork_height, blocks)?))
    };
    Ok(compute_median(&mut (0..REPEAT_COUNT).map(mine_branch).collect::<Result<Vec<_>>>()?))
}

/// Returns the proof of the tip's parent, as a node caches it.
fn build_proof_file(history: &Path) -> Result<Vec<u8>> {
    let view = StoreView::open(history)?;
    let parent_height = view.tip_height() - 1;
    Ok(Prover::new(Arc::new(MemoryChain::fork(view, parent_height)?))?.proof().encode_file())
}

fn restore_prover(view: Arc<StoreView>, proof_file: &[u8]) -> Result<Prover> {
    let known_proof = Proof::verify_file(view.consensus(), proof_file)?;
    Ok(Prover::with_known_proof(view, &known_proof)?)
}

fn measure_warm_round(history: &Path, seed: u64) -> Result<Timings> {
    let mut random = StdRng::seed_from_u64(seed);
    let consensus = StoreView::open(history)?.consensus().clone();
    // Hard links need the same file system.
    let parent = fs::canonicalize(history)?.parent().context("the history has no parent")?.to_owned();
    let directory = tempfile::tempdir_in(parent)?;
    share_history(history, &directory)?;

    let proof_file = build_proof_file(history)?;
    let open_duration = measure_median(0..REPEAT_COUNT, |_| {
        let store = Store::open(&directory, &consensus)?;
        Ok((Prover::new(store.view())?, store))
    })?;
    let restart_duration = measure_median(0..REPEAT_COUNT, |_| {
        let store = Store::open(&directory, &consensus)?;
        Ok((restore_prover(store.view(), &proof_file)?, store))
    })?;
    let mut timings = vec![
        ("open and first proof", open_duration),
        ("open and first proof, cached proof", restart_duration),
    ];
    let store = Store::open(&directory, &consensus)?;
    timings.push(("proof build", measure_median(0..REPEAT_COUNT, |_| Ok(Prover::new(store.view())?))?));
    let parent_proof = Proof::verify_file(&consensus, &proof_file)?;
    let build_prover = |_| Ok(Prover::with_known_proof(store.view(), &parent_proof)?);
    timings.push(("proof build from the parent's proof", measure_median(0..REPEAT_COUNT, build_prover)?));
    timings.extend(measure_requests(&store, &mut random)?);
    timings.push(("append and flush", measure_commits(&store, 0, &mut random)?));
    timings.push(("6-block reorg and flush", measure_commits(&store, 6, &mut random)?));
    Ok(timings)
}

/// Evicts the files of `history` from the page cache, with GNU `dd`.
fn evict_files(history: &Path) -> Result<()> {
    for entry in fs::read_dir(history)? {
        let mut command = Command::new("dd");
        command.args(["iflag=nocache", "count=0", "status=none"]).stdin(fs::File::open(entry?.path())?);
        ensure!(command.status()?.success(), "{command:?} failed");
    }
    Ok(())
}

/// Times the first proof and the first audit with a cold page cache.
fn measure_cold_round(history: &Path, seed: u64) -> Result<Timings> {
    let proof_file = build_proof_file(history)?;
    evict_files(history)?;
    let restart_duration = measure_median([()], |()| restore_prover(StoreView::open(history)?, &proof_file))?;
    evict_files(history)?;
    let start = Instant::now();
    let prover = Prover::new(StoreView::open(history)?)?;
    let open_duration = start.elapsed().as_secs_f64() * 1e6;
    let request = build_audit_request(&(1..=prover.tip().work), &mut StdRng::seed_from_u64(seed));
    let audit_duration = measure_median([request], |request| Ok(respond(&prover, true, &request)?))?;
    Ok(vec![
        ("cold open and first proof", open_duration),
        ("cold open and first proof, cached proof", restart_duration),
        ("cold audit request, whole chain", audit_duration),
    ])
}

fn main() -> Result<()> {
    let histories: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    ensure!(!histories.is_empty(), "usage: measure_store HISTORY_DIRECTORY...");
    // An earlier run leaves the page cache cold.
    for entry in histories.iter().map(fs::read_dir).collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
        std::io::copy(&mut fs::File::open(entry?.path())?, &mut std::io::sink())?;
    }
    let mut results = vec![vec![Timings::new(); ROUND_COUNT]; histories.len()];
    for measure_round in [measure_warm_round, measure_cold_round] {
        for round_index in 0..ROUND_COUNT {
            for (history, rounds) in histories.iter().zip(&mut results) {
                rounds[round_index].extend(measure_round(history, round_index as u64)?);
            }
        }
    }

    print!("| µs: median (worst) of {ROUND_COUNT} rounds |");
    for history in &histories {
        print!(" {} blocks |", StoreView::open(history)?.tip_height());
    }
    println!(" last / first |\n{}|", "|---".repeat(histories.len() + 2));
    for (index, (name, _)) in results[0][0].iter().enumerate() {
        print!("| {name} |");
        let mut medians = Vec::new();
        for rounds in &results {
            let mut durations: Vec<_> = rounds.iter().map(|timings| timings[index].1).collect();
            let median = compute_median(&mut durations);
            print!(" {median:.1} ({:.1}) |", durations[durations.len() - 1]);
            medians.push(median);
        }
        println!(" {:.2} |", medians[medians.len() - 1] / medians[0]);
    }
    Ok(())
}
