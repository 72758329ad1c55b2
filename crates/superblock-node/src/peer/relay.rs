//! Copies the transactions in a peer's pool that the local pool lacks.

use std::{convert::Infallible, time::Duration};

use tokio::time::sleep;

use super::{
    Peer, PeerError, Violation,
    protocol::{PeerRequest, PeerResponse},
};
use crate::{NodeHandle, SubmitError, pool::Origin};

/// The pause between two id lists, which batches transactions and limits a peer's rate.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before the same ids are requested again, after the pool had no room.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn pull_transactions(handle: &NodeHandle, peer: &Peer) -> Result<Infallible, PeerError> {
    let mut pool_sequence = peer.pool_sequence.subscribe();
    let mut copied_sequence = 0;
    loop {
        let announced_sequence = *pool_sequence
            .wait_for(|sequence| *sequence > copied_sequence)
            .await
            .expect("peer holds the sender");
        match copy_transactions(handle, peer, copied_sequence).await {
            Ok(last_sequence) => copied_sequence = last_sequence.unwrap_or(announced_sequence),
            Err(SubmitError::Invalid(error)) => return Err(Violation::from(error).into()),
            Err(SubmitError::PoolFull { .. } | SubmitError::Read(_)) => sleep(RETRY_INTERVAL).await,
        }
        sleep(REQUEST_INTERVAL).await;
    }
}

/// Copies one list of ids above `after_sequence`, and returns its last sequence number.
async fn copy_transactions(
    handle: &NodeHandle,
    peer: &Peer,
    after_sequence: u64,
) -> Result<Option<u64>, SubmitError> {
    let PeerResponse::TransactionIds(entries) =
        peer.send_request(PeerRequest::TransactionIds(after_sequence)).await
    else {
        return Ok(None);
    };
    let mut ids: Vec<_> = entries.iter().map(|(_, id)| *id).collect();
    loop {
        ids.retain(|id| !handle.pool().contains(id));
        if !ids.is_empty()
            && let PeerResponse::Transactions { id_count, transactions } =
                peer.send_request(PeerRequest::Transactions(ids.clone())).await
        {
            ids.drain(..id_count);
            for transaction in transactions {
                handle.queue_transaction(transaction, Origin::Peer)?;
            }
        } else {
            return Ok(entries.last().map(|(sequence, _)| *sequence));
        }
    }
}
