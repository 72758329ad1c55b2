//! Rebuilds a new block's transactions from the pool, so that they do not cross the link a second time.

use std::sync::atomic::Ordering::Relaxed;

use superblock_chain::{Hash, Transaction, payload};

use crate::{
    NodeHandle,
    blocking::run_blocking,
    peer::{
        Peer,
        protocol::{PeerRequest, PeerResponse, SaltedId},
    },
};

/// A body up to this size fits TCP's initial window, so it is sent whole: short ids can cost a second round trip.
const MAXIMUM_WHOLE_BYTES: usize = 12 << 10;

/// Acts as [`Peer::send_request`], but takes the transactions of a next block from the pool where it can.
pub(crate) async fn request_block_data(
    handle: &NodeHandle,
    peer: &Peer,
    request: PeerRequest,
) -> PeerResponse {
    if let PeerRequest::Bodies(blocks) = &request
        && let [(height, payload_root)] = blocks[..]
        && peer.relay.accepts_updates.load(Relaxed)
        && matches!(height.checked_sub(handle.load_snapshot().tip().height), Some(0 | 1))
        && let Some(response) = rebuild_body(handle, peer, height, payload_root).await
    {
        return response;
    }
    peer.send_request(request).await
}

/// Returns `None` if the result does not have `payload_root`, which a collision of short ids can cause.
async fn rebuild_body(
    handle: &NodeHandle,
    peer: &Peer,
    height: u64,
    payload_root: Hash,
) -> Option<PeerResponse> {
    let salt = rand::random();
    let ids = match peer.send_request(PeerRequest::ShortBody(height, payload_root, salt)).await {
        PeerResponse::ShortBody(ids) => ids,
        response => return Some(response),
    };
    let slots = handle.pool().find_transactions(&ids, salt)?;
    let indexes =
        Vec::from_iter((0..).zip(&slots).filter(|(_, slot)| slot.is_none()).map(|(index, _)| index));
    let mut missing = Vec::new().into_iter();
    if !indexes.is_empty() {
        match peer.send_request(PeerRequest::BodyPart(height, payload_root, indexes)).await {
            PeerResponse::BodyPart(transactions) => missing = transactions.into_iter(),
            response => return Some(response),
        }
    }
    let body: Vec<_> =
        slots.into_iter().map(|slot| slot.or_else(|| missing.next())).collect::<Option<_>>()?;
    run_blocking(move || {
        (payload::compute_root(&body) == payload_root).then(|| PeerResponse::Bodies(vec![body]))
    })
    .await
}

/// Returns the response to [`PeerRequest::ShortBody`].
pub(in crate::peer) fn shorten_body(body: Vec<Transaction>, salt: u128) -> PeerResponse {
    if body.iter().map(|transaction| transaction.0.len()).sum::<usize>() <= MAXIMUM_WHOLE_BYTES {
        return PeerResponse::Bodies(vec![body]);
    }
    PeerResponse::ShortBody(
        body.iter().map(|transaction| SaltedId::new(&transaction.compute_id(), salt)).collect(),
    )
}

/// Returns the response to [`PeerRequest::BodyPart`].
pub(in crate::peer) fn select_transactions(body: Vec<Transaction>, indexes: &[u16]) -> PeerResponse {
    let selected = (0..).zip(body).filter(|(index, _)| indexes.binary_search(index).is_ok());
    PeerResponse::BodyPart(selected.map(|(_, transaction)| transaction).collect())
}
