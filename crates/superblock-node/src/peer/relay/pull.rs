//! Requests the transactions of a peer that no push link has delivered.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::{Hash, Transaction};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{
    get_origin, insert_transaction,
    requested_ids::{ACTIVITY_TIMEOUT, RequestedIds, TransferActivity},
    worker::ThrottledWorker,
};
use crate::{
    NodeHandle, SubmitError,
    chain_service::contains_block,
    peer::{
        Peer, PeerError, Violation,
        protocol::{PeerRequest, PeerResponse, PoolUpdate},
    },
    pool::{Origin, RankClass},
};

/// The pause between two id lists, which batches transactions and limits a peer's rate.
const LIST_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before the same ids are requested again, after the chain could not be searched.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often a list checks the requests or the download for which it waits.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const CHAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a download of several blocks delays one request for transactions.
const MAXIMUM_DOWNLOAD_WAIT: Duration = Duration::from_secs(30);

/// The sequence numbers of a peer whose ids must be listed.
#[derive(Default)]
pub(super) struct MissingSequences {
    /// The number after which they start, if that is not the end of the last list, and the last number.
    range: Mutex<(Option<u64>, u64)>,
    changes: Notify,
}

impl MissingSequences {
    /// Adds all numbers from the end of the last list up to `sequence`.
    pub fn extend_to(&self, sequence: u64) {
        self.range.lock().1 = sequence;
        self.changes.notify_one();
    }

    /// Adds the numbers that `update` covers.
    pub fn add_range(&self, update: &PoolUpdate) {
        let (after_sequence, last_sequence) = &mut *self.range.lock();
        *after_sequence = Some(update.after_sequence.min(after_sequence.unwrap_or(u64::MAX)));
        *last_sequence = update.last_sequence.max(*last_sequence);
        self.changes.notify_one();
    }

    async fn take_range(&self) -> (Option<u64>, u64) {
        self.changes.notified().await;
        std::mem::take(&mut self.range.lock())
    }
}

/// The workers that add peers' transactions. Inbound peers cost nothing, so they cannot delay outbound ones.
#[derive(Default)]
pub(in crate::peer) struct TransactionRelay {
    inbound_worker: ThrottledWorker,
    outbound_worker: ThrottledWorker,
    requested_ids: RequestedIds,
}

impl TransactionRelay {
    pub async fn pull_transactions(
        &self,
        handle: &NodeHandle,
        peer: &Arc<Peer>,
    ) -> Result<Infallible, PeerError> {
        let mut copied_sequence = 0;
        loop {
            let (after_sequence, announced_sequence) = peer.relay.missing_sequences.take_range().await;
            copied_sequence = after_sequence.unwrap_or(copied_sequence);
            while copied_sequence < announced_sequence {
                match self.copy_transactions(handle, peer, copied_sequence).await {
                    Ok(last_sequence) => copied_sequence = last_sequence.unwrap_or(announced_sequence),
                    Err(SubmitError::Invalid(error)) => return Err(Violation::from(error).into()),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
                sleep(LIST_INTERVAL).await;
            }
        }
    }

    /// Copies one list of ids above `after_sequence`, and returns its last sequence number.
    async fn copy_transactions(
        &self,
        handle: &NodeHandle,
        peer: &Arc<Peer>,
        after_sequence: u64,
    ) -> Result<Option<u64>, SubmitError> {
        wait_for_chain(handle, peer).await;
        let PeerResponse::TransactionIds(mut entries) =
            peer.send_request(PeerRequest::TransactionIds(after_sequence)).await
        else {
            return Ok(None);
        };
        let worker = if peer.is_outbound() { &self.outbound_worker } else { &self.inbound_worker };
        let origin = get_origin(peer);
        let (last_sequence, mut transactions) = (entries.last().map(|(sequence, _)| *sequence), Vec::new());
        let (mut answered_count, mut reservation, mut wait_duration) = (0, None, Duration::ZERO);
        while !entries.is_empty() {
            let job_handle = handle.clone();
            let add_response = move || {
                let handle = job_handle;
                let sequences: HashMap<Hash, u64> =
                    entries.drain(..answered_count).map(|(sequence, id)| (id, sequence)).collect();
                insert_transactions(&handle, origin, transactions, &sequences)?;
                entries.retain(|(sequence, id)| {
                    !handle.pool().add_offer(id, origin, RankClass::from_sequence(*sequence))
                });
                Ok::<_, SubmitError>(entries)
            };
            entries = worker.run_job(add_response).await?;
            drop(reservation.take());
            if entries.is_empty() {
                break;
            }
            wait_for_chain(handle, peer).await;
            wait_for_downloads(handle).await;
            // Another peer may have delivered some of the transactions since the job.
            let has_pooled_id =
                |entries: &[(u64, Hash)]| handle.pool().contains_any(entries.iter().map(|(_, id)| id));
            while reservation.is_none() && !has_pooled_id(&entries) {
                reservation = Some(self.requested_ids.reserve_ids(peer, &mut entries, wait_duration))
                    .filter(|reservation| !reservation.ids.is_empty());
                if reservation.is_none() {
                    sleep(POLL_INTERVAL).await;
                    wait_duration += POLL_INTERVAL;
                }
            }
            let Some(reservation) = &reservation else {
                (answered_count, transactions) = (0, Vec::new());
                continue;
            };
            let request = PeerRequest::Transactions(reservation.ids.clone());
            (answered_count, transactions) = match peer.send_request(request).await {
                PeerResponse::Transactions { id_count, transactions } => (id_count, transactions),
                _ => break,
            };
        }
        Ok(last_sequence)
    }
}

/// Waits while `peer` has a heavier chain whose announced headers do not connect. Responses keep their order, so its
/// transactions would delay the headers on which readiness depends.
async fn wait_for_chain(handle: &NodeHandle, peer: &Peer) {
    let is_awaited = || {
        let (snapshot, announcement) = (handle.load_snapshot(), peer.announcement.borrow());
        announcement.tip.work > snapshot.tip().work
            && peer.deferred_timestamp.load(Relaxed) == 0
            && !contains_block(
                snapshot.view(),
                announcement.recent.parent_height,
                announcement.recent.parent_hash,
            )
    };
    while is_awaited() {
        sleep(CHAIN_POLL_INTERVAL).await;
    }
}

/// Leaves the link to the outbound peers while they deliver a heavier chain that is not just the next block.
async fn wait_for_downloads(handle: &NodeHandle) {
    let count_download_bytes = || {
        let tip = handle.load_snapshot().tip();
        let is_source = |peer: &&Arc<Peer>| {
            peer.is_outbound()
                && peer
                    .proven_tip
                    .lock()
                    .is_some_and(|proven| proven.work > tip.work && proven.height != tip.height + 1)
        };
        handle
            .list_connections()
            .iter()
            .filter(is_source)
            .map(|peer| peer.count_received_bytes())
            .reduce(u64::wrapping_add)
    };
    let Some(mut activity) = count_download_bytes().map(TransferActivity::new) else { return };
    let deadline = Instant::now() + MAXIMUM_DOWNLOAD_WAIT;
    while Instant::now() < deadline
        && count_download_bytes().is_some_and(|count| activity.record_bytes(count) < ACTIVITY_TIMEOUT)
    {
        sleep(POLL_INTERVAL).await;
    }
}

/// Queues those of `transactions` that were requested, which are the ones in `sequences`.
fn insert_transactions(
    handle: &NodeHandle,
    origin: Origin,
    transactions: Vec<Transaction>,
    sequences: &HashMap<Hash, u64>,
) -> Result<(), SubmitError> {
    for transaction in transactions {
        transaction.check_size()?;
        let Some(&sequence) = sequences.get(&transaction.compute_id()) else { continue };
        insert_transaction(handle, transaction, origin, RankClass::from_sequence(sequence))?;
    }
    Ok(())
}
