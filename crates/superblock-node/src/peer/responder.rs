//! Answers a peer's request from one chain and the transaction pool.

use std::sync::Arc;

use superblock_chain::{ChainState, ChainView, Hash, ReadError, Transaction, payload::MAXIMUM_PAYLOAD_BYTES};
use superblock_store::StoreView;
use tokio::sync::Semaphore;

use super::{
    Peer,
    head_start::HeadStart,
    protocol::{
        HeaderBatch, MAXIMUM_BATCH_LENGTH, MAXIMUM_MESSAGE_BYTES, PeerRequest, PeerResponse, PendingChain,
    },
    relay::{select_transactions, shorten_body},
};
use crate::{blocking::run_blocking, chain_service::ChainService, sync::read_pending_batch};

/// The longest encoding of a transaction's length.
const LENGTH_PREFIX_BYTES: usize = 3;

/// Answers the requests of a node's peers, on threads that no wallet and no download uses.
pub(crate) struct Responder {
    chain: Arc<ChainService>,
    /// All inbound peers share one thread, and outbound peers two others, in first-in, first-out order.
    inbound_threads: Arc<Semaphore>,
    outbound_threads: Arc<Semaphore>,
    head_start: Arc<HeadStart>,
}

impl Responder {
    pub fn new(chain: Arc<ChainService>) -> Self {
        let [inbound_threads, outbound_threads] = [1, 2].map(|count| Arc::new(Semaphore::new(count)));
        Self { chain, inbound_threads, outbound_threads, head_start: Arc::default() }
    }

    pub async fn respond(&self, peer: &Peer, request: PeerRequest) -> PeerResponse {
        if request == PeerRequest::TIME {
            return PeerResponse::Time(self.chain.handle.clock().read_time().as_secs());
        }
        if request == PeerRequest::ask_pending_chain() {
            let (chain, range) =
                (*self.chain.pending_chain.lock(), self.chain.pending_headers.lock().get_range());
            return PeerResponse::PendingChain(chain.map(|chain| PendingChain { range, ..chain }));
        }
        let first_height = match &request {
            PeerRequest::Bodies(blocks) => blocks.first().map(|(height, _)| *height),
            PeerRequest::BodyPart(height, ..) => Some(*height),
            _ => None,
        };
        let threads = if peer.is_outbound() { &self.outbound_threads } else { &self.inbound_threads };
        let (permit, chain) = (threads.clone().acquire_owned().await, self.chain.clone());
        let response = run_blocking(move || (respond_from_node(&chain, &request), permit).0).await;
        let tip = self.chain.handle.load_snapshot().tip();
        let bodies = match &response {
            PeerResponse::Bodies(bodies) => &bodies[..],
            PeerResponse::BodyPart(transactions) => std::slice::from_ref(transactions),
            _ => &[],
        };
        if first_height == Some(tip.height) {
            let byte_count = bodies.iter().flatten().map(|transaction| transaction.0.len()).sum();
            self.head_start.wait_for_turn(tip, byte_count, peer.announcement.subscribe()).await;
        }
        response
    }
}

/// Returns the response to a request for chain data. Requests for the pool or for pending headers get `Unavailable`.
pub fn respond_from_chain(view: &dyn ChainView, request: &PeerRequest) -> Result<PeerResponse, ReadError> {
    match read_response(view, request) {
        Err(ReadError::AboveTip { .. }) => Ok(PeerResponse::Unavailable),
        result => result,
    }
}

fn read_response(view: &dyn ChainView, request: &PeerRequest) -> Result<PeerResponse, ReadError> {
    let read_hash = |height: u64| view.read_record(height).map(|record| record.hash);
    let is_stable = |height: u64| height <= view.consensus().get_stable_height(view.tip_height());
    Ok(match request {
        PeerRequest::Hashes(heights) => {
            PeerResponse::Hashes(heights.iter().copied().map(read_hash).collect::<Result<_, _>>()?)
        }
        PeerRequest::Headers(range) | PeerRequest::SummarizedHeaders(range) => {
            let hash = read_hash(range.last_height)?;
            if range.last_hash.is_some_and(|expected_hash| expected_hash != hash) {
                return Ok(PeerResponse::Unavailable);
            }
            // A peer that repairs its own chain knows the parent.
            let parent_hash = match read_hash(range.parent_height) {
                Err(ReadError::Corrupt { .. }) => Hash::ZERO,
                result => result?,
            };
            let batch = HeaderBatch::read_after(view, range.parent_height, parent_hash, range.last_height)?;
            let load_state = || ChainState::load(view, range.parent_height).ok();
            match matches!(request, PeerRequest::SummarizedHeaders(_)).then(load_state).flatten() {
                Some(state) => PeerResponse::SummarizedHeaders(batch, Box::new(state.to_summary())),
                None => PeerResponse::Headers(batch),
            }
        }
        PeerRequest::Bodies(blocks) => match read_bodies(view, blocks)? {
            bodies if bodies.is_empty() => PeerResponse::Unavailable,
            bodies => PeerResponse::Bodies(bodies),
        },
        // A short response must not cost the read of a full block that may not be in the page cache.
        PeerRequest::ShortBody(height, payload_root, _) if is_stable(*height) => {
            read_response(view, &PeerRequest::Bodies(vec![(*height, *payload_root)]))?
        }
        PeerRequest::BodyPart(height, ..) if is_stable(*height) => PeerResponse::Unavailable,
        PeerRequest::ShortBody(height, payload_root, salt) => read_bodies(view, &[(*height, *payload_root)])?
            .pop()
            .map_or(PeerResponse::Unavailable, |body| shorten_body(body, *salt)),
        PeerRequest::BodyPart(height, payload_root, indexes) => {
            read_bodies(view, &[(*height, *payload_root)])?
                .pop()
                .map_or(PeerResponse::Unavailable, |body| select_transactions(body, indexes))
        }
        PeerRequest::TransactionIds(_)
        | PeerRequest::Transactions(_)
        | PeerRequest::OfferedTransactions(_)
        | PeerRequest::PendingHeaders(_) => PeerResponse::Unavailable,
    })
}

/// Returns the bodies of the longest prefix of `blocks` that `view` can read and that fits a message.
fn read_bodies(view: &dyn ChainView, blocks: &[(u64, Hash)]) -> Result<Vec<Vec<Transaction>>, ReadError> {
    let (mut bodies, mut byte_count) = (Vec::new(), 0);
    for &(height, payload_root) in blocks {
        let is_held = view.read_record(height).is_ok_and(|record| record.payload_root == payload_root);
        let Some(Ok(body)) = is_held.then(|| view.read_transactions(height)) else { break };
        byte_count += body.iter().map(|transaction| transaction.0.len() + LENGTH_PREFIX_BYTES).sum::<usize>();
        if byte_count > MAXIMUM_PAYLOAD_BYTES && !bodies.is_empty() {
            break;
        }
        bodies.push(body);
    }
    Ok(bodies)
}

/// Starts to read about as much as the response to `request` can hold.
fn prefetch_response(view: &StoreView, request: &PeerRequest) {
    match request {
        PeerRequest::Headers(range) | PeerRequest::SummarizedHeaders(range) => {
            view.prefetch_prefix(range.parent_height..range.last_height, 0)
        }
        PeerRequest::Bodies(blocks) if !blocks.is_empty() => {
            let (first_height, last_height) = (blocks[0].0, blocks[blocks.len() - 1].0);
            let end_height =
                last_height.saturating_add(1).min(first_height.saturating_add(MAXIMUM_BATCH_LENGTH as u64));
            view.prefetch_prefix(first_height..end_height, MAXIMUM_MESSAGE_BYTES as u64);
        }
        _ => {}
    }
}

/// Returns a node's response, and reports corrupt data for repair. It reads the stored chain, which is
/// longer than the published one while damage prevents a proof.
fn respond_from_node(chain: &ChainService, request: &PeerRequest) -> PeerResponse {
    let handle = &chain.handle;
    match request {
        PeerRequest::TransactionIds(sequence) => {
            PeerResponse::TransactionIds(handle.pool().list_ids(*sequence, MAXIMUM_BATCH_LENGTH))
        }
        PeerRequest::Transactions(ids) => {
            let (id_count, transactions) = handle.pool().read_transactions(ids);
            PeerResponse::Transactions { id_count, transactions }
        }
        PeerRequest::OfferedTransactions(ids) => {
            let (id_count, transactions) = handle.pool().read_short_transactions(ids);
            PeerResponse::Transactions { id_count, transactions }
        }
        PeerRequest::PendingHeaders(range) => {
            read_pending_batch(&chain.pending_headers, &chain.store.view(), *range)
                .map_or(PeerResponse::Unavailable, PeerResponse::Headers)
        }
        _ => {
            let view = chain.store.view();
            prefetch_response(&view, request);
            let response = respond_from_chain(&*view, request)
                .inspect_err(|error| handle.report_read_error(error))
                .unwrap_or(PeerResponse::Unavailable);
            if matches!(response, PeerResponse::Headers(_) | PeerResponse::SummarizedHeaders(..)) {
                handle.metrics().served_batch_count.inc();
            }
            response
        }
    }
}
