//! Replaces damaged segments, each in a task of its own, from local data or with blocks from peers.

use std::{collections::HashSet, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_store::{Defect, StoreError};
use tokio::{
    sync::{Notify, Semaphore, mpsc},
    time::{sleep, timeout},
};

use super::{SyncContext, SyncError, segment_download::SegmentDownload};
use crate::blocking::run_blocking;

/// How often the store's record of damage is read, which needs no I/O.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(4);
/// Bounds the memory and the disk rate. Attempts take turns in first-in, first-out order.
const CONCURRENT_ATTEMPT_COUNT: usize = 2;

struct Repairs<'a> {
    context: &'a SyncContext,
    attempt_permits: Semaphore,
    /// Validating a segment needs some older blocks, so one repair can enable another.
    completions: Notify,
}

/// Reports and repairs all damage that the store records. `corrupt_heights` only ends the wait for
/// the next poll, because a height can stem from an old snapshot whose segment is already replaced.
pub(super) async fn repair_segments(context: &SyncContext, mut corrupt_heights: mpsc::Receiver<u64>) {
    let attempt_permits = Semaphore::new(CONCURRENT_ATTEMPT_COUNT);
    let repairs = &Repairs { context, attempt_permits, completions: Notify::new() };
    let (mut tasks, mut active_names) = (FuturesUnordered::new(), HashSet::new());
    loop {
        context.chain.report_damage();
        for Defect { file_name, first_height, cause, .. } in context.chain.store.view().list_damage() {
            if active_names.insert(file_name.clone()) {
                tracing::error!(
                    height = first_height,
                    cause,
                    "sealed history is corrupt; repairing its segment"
                );
                tasks.push(async move {
                    repairs.repair_file(&file_name).await;
                    file_name
                });
            }
        }
        tokio::select! {
            Some(file_name) = tasks.next() => drop(active_names.remove(&file_name)),
            Some(_) = corrupt_heights.recv() => {}
            () = crate::sleep_aligned(POLL_INTERVAL) => {}
        }
    }
}

impl Repairs<'_> {
    /// Returns once the chain no longer has the damaged file `file_name`.
    async fn repair_file(&self, file_name: &str) {
        let chain = &self.context.chain;
        let (mut backoff, mut download) = (INITIAL_BACKOFF, SegmentDownload::new(self.context));
        let find_defect =
            || chain.store.view().list_damage().into_iter().find(|defect| defect.file_name == file_name);
        loop {
            let permit = self.attempt_permits.acquire().await.expect("the semaphore is never closed");
            let Some(Defect { first_height, last_height, .. }) = find_defect() else { break };
            let completion = self.completions.notified();
            let result = self.attempt_repair(first_height, last_height, &mut download).await;
            drop(permit);
            match result {
                Ok(()) if find_defect().is_none() => {
                    chain.handle.metrics().repair_count.inc();
                    tracing::info!(first_height, end_height = last_height + 1, "repaired a segment");
                    break;
                }
                Err(SyncError::Store(StoreError::Read(_))) => drop(timeout(backoff, completion).await),
                Err(SyncError::Store(error)) => {
                    chain.report_error(&error);
                    sleep(backoff).await;
                }
                _ => sleep(backoff).await,
            }
            backoff = (backoff * 2).min(MAXIMUM_BACKOFF);
        }
        self.completions.notify_waiters();
        let chain = chain.clone();
        run_blocking(move || chain.republish_chain()).await;
    }

    /// Tries the local data, and then the peers.
    async fn attempt_repair(
        &self,
        first_height: u64,
        last_height: u64,
        download: &mut SegmentDownload<'_>,
    ) -> Result<(), SyncError> {
        let chain = self.context.chain.clone();
        match run_blocking(move || chain.store.rewrite_segment(first_height)).await {
            Err(StoreError::Read(_)) => download.replace_segment(first_height, last_height).await,
            result => Ok(result.map(drop)?),
        }
    }
}
