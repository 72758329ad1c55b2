//! Replaces damaged segments, each in a task of its own, from local data or with blocks from peers.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use superblock_chain::{ChainView, Hash, payload::check_payload};
use superblock_store::{Defect, StoreError, StoreView};
use superblock_wire::PublicKey;
use tokio::{
    sync::{Notify, Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{SyncContext, driver::Event, table::RepairPlan};
use crate::{
    blocking::run_blocking,
    peer::{
        Peer,
        protocol::{HeaderBatch, MAXIMUM_BATCH_LENGTH},
    },
};

/// How often the store's record of damage is read, which needs no I/O.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(4);
/// Bounds the memory and the disk rate. Attempts take turns in first-in, first-out order.
const CONCURRENT_ATTEMPT_COUNT: usize = 2;
const INBOUND_SOURCE_COUNT: usize = 4;

/// The attempts that each outbound key has led. Inbound peers cost nothing, so they share the key `None`.
/// The first attempt asks all peers at once and has no leader. One of another chain can make it fail.
type LeadCounts = Option<HashMap<Option<PublicKey>, u32>>;

/// Divides a segment into ranges, and finds its intact bodies. `uses_records` also supplies its readable headers.
fn plan_repair(
    view: &StoreView,
    first_height: u64,
    last_height: u64,
    uses_records: bool,
) -> Result<RepairPlan, StoreError> {
    let last_hash =
        view.find_segment_last_hash(last_height).ok_or(StoreError::NotSealed { height: last_height })?;
    let state = view.load_parent_state(first_height)?;
    let (mut ranges, mut stored_bodies) = (Vec::<(u64, Option<HeaderBatch>)>::new(), Vec::new());
    let (mut parent_height, has_file) = (state.tip().header.height, !view.is_in_missing_segment(last_height));
    for height in parent_height + 1..=last_height {
        let record = has_file.then(|| view.read_record(height).ok()).flatten();
        if let Some(root) = record.map(|record| record.payload_root).filter(|root| *root != Hash::ZERO)
            && view.read_transactions(height).is_ok_and(|body| check_payload(&body, root).is_ok())
        {
            stored_bodies.push((height, root));
        }
        let record = record.filter(|_| uses_records);
        if ranges.last().is_none_or(|(_, batch)| batch.is_some() != record.is_some())
            || height > parent_height + MAXIMUM_BATCH_LENGTH as u64
        {
            parent_height = height - 1;
            let batch = HeaderBatch {
                parent_height,
                parent_hash: Hash::ZERO,
                last_hash: Hash::ZERO,
                headers: Vec::new(),
            };
            ranges.push((height, record.map(|_| batch)));
        }
        let (range_height, batch) = ranges.last_mut().expect("the first height adds a range");
        *range_height = height;
        if let Some((batch, record)) = batch.as_mut().zip(record) {
            batch.headers.push(record.to_compact_header());
            batch.last_hash = record.hash;
        }
    }
    Ok(RepairPlan { state, last_hash, ranges, stored_bodies, inbound_ids: Vec::new(), leader_id: None })
}

/// Returns the next leader, and whether it uses local records. Each key leads once before any leads again. Local records repair
/// a segment whose last blocks are orphaned. Every second attempt of a leader omits them, because a wrong one can have a valid checksum.
fn choose_leader(lead_counts: &mut LeadCounts, peers: &[Arc<Peer>]) -> (Option<u64>, bool) {
    let Some(counts) = lead_counts else {
        *lead_counts = Some(HashMap::new());
        return (None, true);
    };
    let Some(leader) = peers.iter().min_by_key(|peer| counts.get(&peer.get_key())) else {
        return (None, true);
    };
    let count = counts.entry(leader.get_key()).or_default();
    *count += 1;
    (Some(leader.id), *count % 2 == 1)
}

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
        let (mut backoff, mut lead_counts) = (INITIAL_BACKOFF, None);
        let find_defect =
            || chain.store.view().list_damage().into_iter().find(|defect| defect.file_name == file_name);
        loop {
            let permit = self.attempt_permits.acquire().await.expect("the semaphore is never closed");
            let Some(Defect { first_height, last_height, .. }) = find_defect() else { break };
            let completion = self.completions.notified();
            let result = self.attempt_repair(first_height, last_height, &mut lead_counts).await;
            drop(permit);
            match result {
                Ok(true) if find_defect().is_none() => {
                    chain.handle.metrics().repair_count.inc();
                    tracing::info!(first_height, end_height = last_height + 1, "repaired a segment");
                    break;
                }
                Err(StoreError::Read(_)) => drop(timeout(backoff, completion).await),
                Err(error) => {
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

    /// Tries the local data, and then the peers. Returns whether it has replaced the segment.
    async fn attempt_repair(
        &self,
        first_height: u64,
        last_height: u64,
        lead_counts: &mut LeadCounts,
    ) -> Result<bool, StoreError> {
        let chain = self.context.chain.clone();
        let rewrite_segment = move || match last_height {
            0 => chain.store.repair_segment(0, []),
            _ => chain.store.rewrite_segment(first_height),
        };
        match run_blocking(rewrite_segment).await {
            Err(StoreError::Read(_)) => {}
            result => return result.map(|_| true),
        }
        let mut peers = self.context.chain.handle.list_connections();
        if peers.is_empty() {
            return Ok(false);
        }
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| !peer.is_outbound());
        peers.truncate(peers.partition_point(|peer| peer.is_outbound()) + INBOUND_SOURCE_COUNT);
        let ((leader_id, uses_records), view) =
            (choose_leader(lead_counts, &peers), self.context.chain.store.view());
        let plan = run_blocking(move || plan_repair(&view, first_height, last_height, uses_records)).await?;
        let plan = RepairPlan { inbound_ids: peers.iter().map(|peer| peer.id).collect(), leader_id, ..plan };
        let (sender, completion) = oneshot::channel();
        self.context.download_sender.send(Event::RepairRequested(Box::new(plan), sender)).await.ok();
        Ok(completion.await.is_ok())
    }
}
