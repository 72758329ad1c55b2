//! Announces the local pool's next transactions to peers, and copies theirs.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use superblock_chain::{Hash, Transaction};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Peer, PeerError, Violation,
    protocol::{PeerRequest, PeerResponse},
    requested_ids::{ACTIVITY_TIMEOUT, RequestedIds, TransferActivity},
};
use crate::{
    NodeHandle, SubmitError,
    blocking::run_blocking,
    chain_service::contains_block,
    pool::{Origin, RankClass},
};

/// The pause between two id lists, which batches transactions and limits a peer's rate.
const LIST_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before the same ids are requested again, after the chain could not be searched.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The time from the start of one job to the start of the next, per unit of the job's CPU time.
const PERIOD_RATIO: u32 = 8;
/// How often a list checks the requests or the download for which it waits.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const CHAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a download of several blocks delays one request for transactions.
const MAXIMUM_DOWNLOAD_WAIT: Duration = Duration::from_secs(30);

/// Runs blocking jobs in first-in, first-out order on at most `1 / PERIOD_RATIO` of a core.
#[derive(Default)]
struct ThrottledWorker {
    next_start_time: Arc<Mutex<Option<Instant>>>,
}

impl ThrottledWorker {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let mut next_start_time = self.next_start_time.clone().lock_owned().await;
        if let Some(time) = next_start_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        // The job owns the lock, so a peer cannot avoid the pause by disconnecting.
        run_blocking(move || {
            let (start_time, cpu_time) = (Instant::now(), cpu_time::ThreadTime::now());
            let output = job();
            *next_start_time = Some(start_time + cpu_time.elapsed() * PERIOD_RATIO);
            output
        })
        .await
    }
}

/// Keeps the pool's announced ids current.
pub(crate) async fn announce_transactions(handle: NodeHandle) {
    let worker = ThrottledWorker::default();
    loop {
        handle.pool().wait_for_change().await;
        let handle = handle.clone();
        worker.run_job(move || handle.pool().update_announced_ids()).await;
        sleep(LIST_INTERVAL).await;
    }
}

/// The workers that add peers' transactions. Inbound peers cost nothing, so they cannot delay outbound ones.
#[derive(Default)]
pub(super) struct TransactionRelay {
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
        let mut pool_sequence = peer.pool_sequence.subscribe();
        let mut copied_sequence = 0;
        loop {
            let announced_sequence = *pool_sequence
                .wait_for(|sequence| *sequence > copied_sequence)
                .await
                .expect("peer holds the sender");
            match self.copy_transactions(handle, peer, copied_sequence).await {
                Ok(last_sequence) => copied_sequence = last_sequence.unwrap_or(announced_sequence),
                Err(SubmitError::Invalid(error)) => return Err(Violation::from(error).into()),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
            sleep(LIST_INTERVAL).await;
        }
    }

    /// Copies one list of ids above `after_sequence`, and returns its last sequence number. What exceeds
    /// the peer's share is skipped: the peer announces it again after the next block.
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
        let (worker, origin) = match peer.get_key() {
            Some(key) => (&self.outbound_worker, Origin::OutboundPeer(peer.socket_address.ip(), key)),
            None => (&self.inbound_worker, Origin::InboundPeer(peer.socket_address.ip())),
        };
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
        let load_view = || handle.load_snapshot().view().clone() as _;
        match handle.pool().insert(transaction, origin, RankClass::from_sequence(sequence), load_view) {
            Ok(_) | Err(SubmitError::PoolFull { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
