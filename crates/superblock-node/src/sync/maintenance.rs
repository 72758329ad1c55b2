//! The store's background work. Each kind has its own loop, so that none waits for another.

use std::{sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_store::{ScrubCursor, StoreError};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{SyncContext, future_chains::restore_kept_chains, repair::repair_segments};
use crate::{
    Problem, blocking::run_blocking, chain_service::ChainService, priority::run_on_idle_time,
    readiness::renew_start_record, sleep_aligned,
};

const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MERGE_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces that while no snapshot is published.
const IDLE_MERGE_INTERVAL: Duration = Duration::from_secs(30);
/// The end of a merge also starts an update, because no index file covers the merged segment.
const INDEX_INTERVAL: Duration = Duration::from_secs(60);
const FUTURE_CHAIN_INTERVAL: Duration = Duration::from_secs(2);
const POOL_INTERVAL: Duration = Duration::from_secs(1);
const PROOF_SAVE_INTERVAL: Duration = Duration::from_secs(60);
const SCRUB_STEP_BYTES: u64 = 1 << 20;
/// The first pass is fast and has normal priority, because nothing is known about the time during which the node was stopped.
const FIRST_SCRUB_BYTES_PER_SECOND: f64 = (128 << 20) as f64;
const SCRUB_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// The pause between passes doubles between these, which keeps a node with a short chain idle.
const INITIAL_SCRUB_PAUSE: Duration = Duration::from_secs(2);
const MAXIMUM_SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// The pause after each step while the proof server is starved. A low priority frees no time if the server has it too.
const STARVED_SCRUB_PAUSE: Duration = Duration::from_secs(2);

pub(crate) async fn maintain_store(context: Arc<SyncContext>, corrupt_heights: mpsc::Receiver<u64>) {
    let (chain, merges) = (&context.chain, Notify::new());
    let merge_loop = async {
        let mut snapshots = chain.handle.subscribe_snapshots();
        loop {
            sleep_aligned(MERGE_INTERVAL).await;
            while let Some(is_merged) = run_job(chain, merge_segments).await {
                if !is_merged {
                    timeout(IDLE_MERGE_INTERVAL, snapshots.changed()).await.ok();
                    break;
                }
                merges.notify_one();
            }
        }
    };
    let index_loop = async {
        loop {
            timeout(INDEX_INTERVAL, merges.notified()).await.ok();
            run_job(chain, index_segments).await;
        }
    };
    let pool_loop = async {
        let load_overflow_file =
            |chain: &ChainService| Ok(chain.handle.pool().load_overflow_file(|| chain.store.view()));
        loop {
            sleep_aligned(POOL_INTERVAL).await;
            chain.handle.pool().log_evictions();
            while chain.handle.pool().has_overflow_file()
                && run_job(chain, load_overflow_file).await == Some(true)
            {}
        }
    };
    let future_chain_loop = async {
        loop {
            let context = context.clone();
            run_blocking(move || restore_kept_chains(&context)).await;
            sleep_aligned(FUTURE_CHAIN_INTERVAL).await;
        }
    };
    tokio::join!(
        future_chain_loop,
        repair_segments(&context, corrupt_heights),
        scrub_store(chain),
        merge_loop,
        index_loop,
        pool_loop,
        repeat_job(chain, FILE_CHECK_INTERVAL, |chain| {
            chain.expire_disk_problem();
            chain.store.check_files().inspect(|()| chain.report_damage())
        }),
        repeat_job(chain, PROOF_SAVE_INTERVAL, |chain| {
            chain.save_proof();
            renew_start_record(&chain.directory, chain.store.view().get_tip());
            Ok(())
        }),
    );
}

async fn repeat_job(
    chain: &Arc<ChainService>,
    interval: Duration,
    job: fn(&ChainService) -> Result<(), StoreError>,
) {
    loop {
        sleep_aligned(interval).await;
        run_job(chain, job).await;
    }
}

/// Runs `job` on a thread that may block, and reports its error.
fn run_job<T: Send + 'static>(
    chain: &Arc<ChainService>,
    job: impl FnOnce(&ChainService) -> Result<T, StoreError> + Send + 'static,
) -> impl Future<Output = Option<T>> {
    let chain = chain.clone();
    run_blocking(move || job(&chain).inspect_err(|error| chain.report_error(error)).ok())
}

fn merge_segments(chain: &ChainService) -> Result<bool, StoreError> {
    let is_merged = chain.store.merge_segments()?;
    if is_merged {
        chain.refresh_view();
    }
    Ok(is_merged)
}

/// Lookups work without the index, so a failed write of it does not stop the node.
fn index_segments(chain: &ChainService) -> Result<(), StoreError> {
    let result = loop {
        match chain.store.index_segments() {
            // The store has recorded that damage, and skips the segment from now on.
            Err(StoreError::Read(_)) => {}
            result => break result,
        }
    };
    chain.refresh_view();
    let message = result.err().map(|error| format!("cannot extend the transaction index: {error}"));
    chain.handle.problems().update_problem(Problem::MaintenanceFailed, message);
    Ok(())
}

async fn yield_to_server(chain: &ChainService) {
    if chain.handle.take_starvation_report() {
        sleep(STARVED_SCRUB_PAUSE).await;
    }
}

async fn scrub_store(chain: &Arc<ChainService>) {
    // The proof's blocks are spread over the whole chain, so they show extensive damage at once.
    run_job(chain, |chain| Ok(Prover::new(chain.store.view()).map(drop)?)).await;
    // These are the likeliest to be damaged.
    let scrub_changes = |chain: &ChainService| Ok(chain.store.scrub_changed_segments(SCRUB_STEP_BYTES));
    while let Some(Some(byte_count)) = run_job(chain, scrub_changes).await {
        chain.handle.metrics().scrubbed_byte_count.inc_by(byte_count);
        sleep(Duration::from_secs_f64(byte_count as f64 / FIRST_SCRUB_BYTES_PER_SECOND)).await;
        yield_to_server(chain).await;
    }
    let (mut cursor, mut is_first_pass, mut pause) = (ScrubCursor::default(), true, INITIAL_SCRUB_PAUSE);
    loop {
        let start_time = Instant::now();
        let scrub_next = move |chain: &ChainService| {
            let is_at_log = cursor.is_at_log(&chain.store.view());
            let mut run_step = || chain.store.scrub_next(&mut cursor, SCRUB_STEP_BYTES);
            let step = if is_at_log || is_first_pass { run_step() } else { run_on_idle_time(run_step) }?;
            Ok((step, cursor))
        };
        // The store has failed, which stops the node.
        let Some((step, next_cursor)) = run_job(chain, scrub_next).await else { return };
        cursor = next_cursor;
        let metrics = chain.handle.metrics();
        metrics.scrubbed_byte_count.inc_by(step.byte_count);
        let bytes_per_second =
            if is_first_pass { FIRST_SCRUB_BYTES_PER_SECOND } else { SCRUB_BYTES_PER_SECOND };
        sleep_until(start_time + Duration::from_secs_f64(step.byte_count as f64 / bytes_per_second)).await;
        yield_to_server(chain).await;
        if step.is_pass_complete {
            metrics.scrub_pass_count.inc();
            is_first_pass = false;
            sleep(pause).await;
            pause = MAXIMUM_SCRUB_PAUSE.min(2 * pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, Parameters};
    use superblock_store::{DirectoryLock, Store};

    use super::*;

    /// Returns the time of the first two scrub passes over an empty store.
    async fn measure_scrub_passes(is_starved: bool) -> Duration {
        let directory = tempfile::tempdir().unwrap();
        let lock = DirectoryLock::acquire(directory.path()).unwrap();
        let store =
            Store::open_with_lock(lock.clone(), &Consensus::new(Parameters::default()).unwrap()).unwrap();
        let (chain, _inbox) = ChainService::start(store, lock.to_directory(), mpsc::channel(1).0);
        let run_monitor = async {
            let start_time = Instant::now();
            while chain.handle.metrics().scrub_pass_count.get() < 2 {
                assert!(start_time.elapsed() < Duration::from_secs(60), "the scrub has stopped");
                if is_starved {
                    chain.handle.report_starvation();
                }
                sleep(Duration::from_millis(500)).await;
            }
            start_time.elapsed()
        };
        tokio::select! {
            () = scrub_store(&chain) => panic!("the scrub has ended"),
            duration = run_monitor => duration,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_starved_server_slows_the_scrub_and_does_not_stop_it() {
        let durations = [measure_scrub_passes(false).await, measure_scrub_passes(true).await];
        assert!(2 * durations[1] > 3 * durations[0], "without starvation and with it: {durations:?}");
    }
}
