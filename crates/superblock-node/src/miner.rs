//! The rate-limited miner. It mines only while the node is ready or a heavier chain's download has stalled, and its clock is not disputed.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use superblock_chain::{ChainState, ChainView, Hash, Transaction, Work, payload};
use superblock_proof::Prover;
use superblock_store::{Block, StoreError};
use tokio::time::sleep;

use crate::{
    MinerConfig, NodeEvent, Snapshot,
    blocking::run_blocking,
    chain_service::{ChainService, StagedBranch},
    mining_clock::MiningClock,
    readiness::ClockStatus,
    sync::MAXIMUM_CLOCK_DRIFT,
};

/// The nonces per job, after which the miner checks for a new tip and for shutdown.
const NONCES_PER_JOB: u64 = 1 << 20;
/// The blocks per commit while filling a timestamp gap.
const GAP_COMMIT_BLOCK_LIMIT: u64 = 1 << 16;
/// The pause after an error, and while the clock permits no block.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An interval below the network's raises the difficulty without bound. Beyond this factor the
/// interval grows instead of the hash rate.
const MAXIMUM_HASH_RATE_GROWTH: f64 = 1024.0;
/// The depth, in half-lives, to which a starting miner searches for an outage. Up to that depth the difficulty may still be recovering.
const OUTAGE_SEARCH_HALF_LIVES: u64 = 64;

/// The result of one job.
enum Progress {
    /// A block at the current time was committed, or no timestamp gap remains.
    Finished,
    /// No solution was found, a timestamp gap was filled, or another block arrived first.
    Unfinished,
    /// The clock is disputed, or the next timestamp would be too far ahead of it.
    AwaitingClock,
}

pub(crate) async fn run_miner(chain: Arc<ChainService>, config: MinerConfig) {
    let (snapshot, directory) = (wait_for_mining_tip(&chain).await, chain.directory.clone());
    let reference_difficulty = run_blocking(move || find_reference_difficulty(snapshot.prover())).await;
    let clock = Arc::new(Mutex::new(run_blocking(move || MiningClock::load(directory)).await));
    loop {
        run_jobs(&chain, &clock, fill_timestamp_gap).await;
        let snapshot = chain.handle.load_snapshot();
        let consensus = snapshot.view().consensus();
        let relative_difficulty =
            compute_next_difficulty(snapshot.prover()) as f64 / reference_difficulty as f64;
        let mean_seconds = config
            .block_interval
            .map_or(consensus.parameters().block_interval as f64 * relative_difficulty, |interval| {
                interval.as_secs_f64() * (relative_difficulty / MAXIMUM_HASH_RATE_GROWTH).max(1.0)
            });
        drop(snapshot);
        let seconds = -mean_seconds * (1.0 - rand::random::<f64>()).ln();
        sleep(Duration::try_from_secs_f64(seconds.abs()).unwrap_or(Duration::MAX)).await;
        run_jobs(&chain, &clock, mine_block).await;
    }
}

fn compute_next_difficulty(prover: &Prover) -> Work {
    let tip = prover.sealed_tip().header;
    prover.view().consensus().compute_difficulty(tip.height + 1, tip.timestamp)
}

/// Returns the difficulty that the miner solves once in a block interval. The blocks that fill an outage have maximal timestamp
/// steps and lower the difficulty, which recovers only if the miners keep their earlier hash rate.
fn find_reference_difficulty(prover: &Prover) -> Work {
    let (view, consensus) = (prover.view(), prover.view().consensus());
    let depth = OUTAGE_SEARCH_HALF_LIVES.saturating_mul(consensus.parameters().half_life);
    (view.tip_height().saturating_sub(depth) + 1..=view.tip_height())
        .filter_map(|height| Some(view.read_record(height).ok()?.header))
        .filter(|header| header.timestamp - header.parent_timestamp == consensus.maximum_timestamp_step())
        .map(|header| consensus.compute_block_work(&header))
        .fold(compute_next_difficulty(prover), Work::max)
}

/// Runs `job` on the current tip, with the Unix time of `clock`, until it is finished.
async fn run_jobs(
    chain: &Arc<ChainService>,
    clock: &Arc<Mutex<MiningClock>>,
    job: fn(&Arc<ChainService>, ChainState, &Snapshot, u64) -> Result<Progress, StoreError>,
) {
    loop {
        let (service, snapshot) = (chain.clone(), wait_for_mining_tip(chain).await);
        let clock = clock.clone();
        let run_job = move || {
            let Some(wall_time) = read_undisputed_time(&service) else { return Ok(Progress::AwaitingClock) };
            let now = clock.lock().filter_time(wall_time, snapshot.prover().sealed_tip().header.timestamp);
            job(&service, ChainState::load(&**snapshot.view(), snapshot.tip().height)?, &snapshot, now)
        };
        match run_blocking(run_job).await {
            Ok(Progress::Finished) => return,
            Ok(Progress::Unfinished) | Err(StoreError::StaleBranch { .. }) => continue,
            Ok(Progress::AwaitingClock) => {}
            Err(error) => chain.report_error(&error),
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the next snapshot on whose tip the node may mine.
async fn wait_for_mining_tip(chain: &ChainService) -> Arc<Snapshot> {
    let handle = &chain.handle;
    let (mut snapshots, mut unready_tips) =
        (handle.subscribe_snapshots(), chain.unready_mining_tip.subscribe());
    loop {
        let snapshot = handle.load_snapshot();
        let is_permitted = *unready_tips.borrow_and_update() == Some(snapshot.tip());
        let has_fault = handle.progress().lease.is_expired() || handle.problems().has_fault();
        if handle.is_ready(&snapshot) || (is_permitted && !has_fault) {
            return snapshot;
        }
        let needs_retry = is_permitted || snapshot.is_ready();
        drop(snapshot);
        tokio::select! {
            _ = snapshots.changed() => {}
            _ = unready_tips.changed() => {}
            // The fault may end before a decision has noticed it.
            () = sleep(RETRY_INTERVAL), if needs_retry => {}
        }
    }
}

/// Returns the Unix time unless the seeds dispute it. Readiness alone would notice a step too late.
fn read_undisputed_time(chain: &ChainService) -> Option<u64> {
    let local = chain.handle.clock().take_sample();
    let clock_status = chain.handle.lock_seed_reports().classify_clock(local);
    matches!(clock_status, ClockStatus::Confirmed | ClockStatus::Undisputed).then_some(local.unix_seconds)
}

/// Mines empty blocks in maximal timestamp steps until the clock is within one step.
fn fill_timestamp_gap(
    chain: &Arc<ChainService>,
    mut state: ChainState,
    _: &Snapshot,
    now: u64,
) -> Result<Progress, StoreError> {
    let mut branch = chain.begin_branch(state.tip().header.height, state.tip().hash)?;
    let mut is_solved = true;
    while is_solved && state.clamp_timestamp(now) < now && branch.count_blocks() < GAP_COMMIT_BLOCK_LIMIT {
        // Miners that start at nonce 0 find the same blocks, so a pause causes no deep fork.
        is_solved = append_block(&mut state, &mut branch, now, Vec::new(), 0)?
            || append_block(&mut state, &mut branch, now, Vec::new(), draw_nonce())?;
    }
    let block_count = branch.count_blocks();
    if block_count == 0 {
        return Ok(if is_solved { Progress::Finished } else { Progress::Unfinished });
    }
    tracing::info!(block_count, "filling a timestamp gap in maximal steps");
    commit_blocks(chain, branch).map(|_| Progress::Unfinished)
}

/// Mines one block at the current time with the pool's transactions of lowest rank.
fn mine_block(
    chain: &Arc<ChainService>,
    mut state: ChainState,
    snapshot: &Snapshot,
    now: u64,
) -> Result<Progress, StoreError> {
    if state.clamp_timestamp(now) < now {
        return fill_timestamp_gap(chain, state, snapshot, now).map(|_| Progress::Unfinished);
    }
    // Any margin below the limit of validation would let one accepted block stop every miner.
    if state.clamp_timestamp(now) > (chain.handle.clock().read_time() + MAXIMUM_CLOCK_DRIFT).as_secs() {
        return Ok(Progress::AwaitingClock);
    }
    let transactions = chain.handle.pool().select_payload(&**snapshot.view())?;
    let mut branch = chain.begin_branch(snapshot.tip().height, state.tip().hash)?;
    if !append_block(&mut state, &mut branch, now, transactions, draw_nonce())? {
        return Ok(Progress::Unfinished);
    }
    commit_blocks(chain, branch)
}

/// Returns a first nonce at which two miners almost never meet.
fn draw_nonce() -> u64 {
    rand::random::<u32>().into()
}

/// Searches one job's nonces for the next block, and returns whether it appended one.
fn append_block(
    state: &mut ChainState,
    branch: &mut StagedBranch,
    now: u64,
    transactions: Vec<Transaction>,
    first_nonce: u64,
) -> Result<bool, StoreError> {
    let mut template = state.build_template(state.clamp_timestamp(now), payload::compute_root(&transactions));
    let difficulty = state.consensus().compute_block_work(&template.header);
    let is_solution = |hash: &Hash| hash.meets_difficulty(difficulty);
    let Some(hash) = template.find_nonce(first_nonce..first_nonce + NONCES_PER_JOB, is_solution) else {
        return Ok(false);
    };
    let parent_hash = state.tip().hash;
    branch.append_block(Block { connected: state.connect_unchecked(&template, hash), transactions })?;
    let (block, header) = (state.tip().to_reference(), state.tip().to_compact_header());
    NodeEvent::BlockMined { block, parent_hash, header }.log();
    Ok(true)
}

fn commit_blocks(chain: &ChainService, branch: StagedBranch) -> Result<Progress, StoreError> {
    let block_count = branch.count_blocks();
    if !branch.commit(false)? {
        return Ok(Progress::Unfinished);
    }
    chain.handle.metrics().mined_block_count.inc_by(block_count);
    Ok(Progress::Finished)
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, MemoryChain, Parameters};
    use superblock_testkit::chains::build_prover;

    use super::*;

    #[test]
    fn reference_difficulty_is_the_one_before_an_outage_until_the_difficulty_exceeds_it() {
        let mut chain = MemoryChain::new(Consensus::new(Parameters::default()).unwrap());
        let maximum_step = chain.consensus().maximum_timestamp_step();
        let mut mine_blocks = |block_count, step_seconds| {
            for _ in 0..block_count {
                chain.mine_block(chain.state().tip().header.timestamp + step_seconds, Vec::new());
            }
            let prover = build_prover(chain.clone());
            (compute_next_difficulty(&prover), find_reference_difficulty(&prover))
        };
        assert_eq!(mine_blocks(100, 60), (16, 16));
        assert_eq!(mine_blocks(480, maximum_step), (2, 16));
        assert_eq!(mine_blocks(1000, 1), (2, 16));
        let (difficulty, reference_difficulty) = mine_blocks(4000, 1);
        assert!(
            difficulty > 16 && reference_difficulty == difficulty,
            "{difficulty}, {reference_difficulty}"
        );
    }
}
