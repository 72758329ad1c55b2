//! Requests the transactions of a peer that no push link has delivered.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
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
        protocol::{MAXIMUM_BATCH_LENGTH, PeerRequest, PeerResponse},
    },
    pool::{Offer, Origin, RankClass, ShortId},
};

/// The pause between two lists of ids, which batches transactions and limits a peer's rate.
const LIST_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before the same ids are requested again, after the chain could not be searched.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often a list checks the requests or the download for which it waits.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const CHAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a download of several blocks delays one request for transactions.
const MAXIMUM_DOWNLOAD_WAIT: Duration = Duration::from_secs(30);

/// A peer announces about half as many at a time, and repeats them after each block.
const MAXIMUM_MISSING_COUNT: usize = 4 * MAXIMUM_BATCH_LENGTH;

/// What must be requested from one peer.
#[derive(Default)]
pub(super) struct MissingOffers {
    /// The lowest class first, so that a flood delays no payment.
    offers: Mutex<Vec<Offer>>,
    /// The last `PoolSequence` of a node of 0.4.0.
    sequence: AtomicU64,
    changes: Notify,
}

impl MissingOffers {
    pub fn record_sequence(&self, sequence: u64) {
        if self.sequence.swap(sequence, Relaxed) != sequence {
            self.changes.notify_one();
        }
    }

    pub fn add_offers(&self, new_offers: impl IntoIterator<Item = Offer>) {
        let mut offers = self.offers.lock();
        offers.extend(new_offers);
        offers.sort_by_key(|(class, _)| *class);
        offers.truncate(MAXIMUM_MISSING_COUNT);
        self.changes.notify_one();
    }

    fn take_batch(&self) -> Vec<Offer> {
        let mut offers = self.offers.lock();
        let rest = offers.get(MAXIMUM_BATCH_LENGTH..).unwrap_or_default().to_vec();
        offers.truncate(MAXIMUM_BATCH_LENGTH);
        std::mem::replace(&mut offers, rest)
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
        let (missing, mut copied_sequence) = (&peer.relay.missing_offers, 0);
        loop {
            let (offers, announced_sequence) = (missing.take_batch(), missing.sequence.load(Relaxed));
            let result = if !offers.is_empty() {
                let result =
                    self.copy_offers(handle, peer, offers.clone(), PeerRequest::OfferedTransactions).await;
                result.inspect_err(|_| missing.add_offers(offers))
            } else if announced_sequence > copied_sequence {
                let result = self.copy_list(handle, peer, copied_sequence).await;
                result.map(|last_sequence| copied_sequence = last_sequence.unwrap_or(announced_sequence))
            } else {
                missing.changes.notified().await;
                continue;
            };
            match result {
                Ok(()) => sleep(LIST_INTERVAL).await,
                Err(SubmitError::Invalid(error)) => return Err(Violation::from(error).into()),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Copies one list of ids above `after_sequence` from a node of 0.4.0, and returns its last sequence number.
    async fn copy_list(
        &self,
        handle: &NodeHandle,
        peer: &Arc<Peer>,
        after_sequence: u64,
    ) -> Result<Option<u64>, SubmitError> {
        wait_for_chain(handle, peer).await;
        let PeerResponse::TransactionIds(entries) =
            peer.send_request(PeerRequest::TransactionIds(after_sequence)).await
        else {
            return Ok(None);
        };
        let ids: HashMap<ShortId, Hash> = entries.iter().map(|(_, id)| (id.into(), *id)).collect();
        let offers = entries.iter().map(|(sequence, id)| (RankClass::from_sequence(*sequence), id.into()));
        let build_request =
            |short_ids: Vec<ShortId>| PeerRequest::Transactions(short_ids.iter().map(|id| ids[id]).collect());
        self.copy_offers(handle, peer, offers.collect(), build_request).await?;
        Ok(entries.last().map(|(sequence, _)| *sequence))
    }

    /// Requests those of `entries` that are unknown, except while another peer is delivering them.
    async fn copy_offers(
        &self,
        handle: &NodeHandle,
        peer: &Arc<Peer>,
        mut entries: Vec<Offer>,
        build_request: impl Fn(Vec<ShortId>) -> PeerRequest,
    ) -> Result<(), SubmitError> {
        let worker = if peer.is_outbound() { &self.outbound_worker } else { &self.inbound_worker };
        let origin = get_origin(peer);
        let mut transactions = Vec::new();
        let (mut answered_count, mut reservation, mut wait_duration) = (0, None, Duration::ZERO);
        while !entries.is_empty() {
            let job_handle = handle.clone();
            let add_response = move || {
                let handle = job_handle;
                let classes = entries.drain(..answered_count).map(|(class, id)| (id, class)).collect();
                insert_transactions(&handle, origin, transactions, &classes)?;
                handle.pool().add_short_offers(&mut entries, origin);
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
            let ids = Vec::from_iter(entries.iter().map(|(_, id)| *id));
            while reservation.is_none() && handle.pool().count_pending(&ids) == 0 {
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
            let request = build_request(reservation.ids.clone());
            (answered_count, transactions) = match peer.send_request(request).await {
                PeerResponse::Transactions { id_count, transactions } => (id_count, transactions),
                _ => break,
            };
        }
        Ok(())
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

/// Queues those of `transactions` that were requested, which are the ones in `classes`.
fn insert_transactions(
    handle: &NodeHandle,
    origin: Origin,
    transactions: Vec<Transaction>,
    classes: &HashMap<ShortId, RankClass>,
) -> Result<(), SubmitError> {
    for transaction in transactions {
        transaction.check_size()?;
        let Some(&class) = classes.get(&ShortId::from(&transaction.compute_id())) else { continue };
        insert_transaction(handle, transaction, origin, class)?;
    }
    Ok(())
}
