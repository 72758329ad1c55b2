//! The JSON routes and the proof download.

use std::{str::FromStr, sync::Arc};

use axum::{
    Json,
    body::Bytes,
    extract::{
        Path, State,
        rejection::{BytesRejection, PathRejection},
    },
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use headers::{ETag, HeaderMapExt, IfNoneMatch};
use serde::Serialize;
use superblock_chain::{
    BlockReference, ChainView, Hash, Level, ReadError, Transaction, payload::MAXIMUM_TRANSACTION_BYTES,
};
use superblock_store::StoreView;

use super::{ApiError, HttpState};
use crate::{NodeHandle, Problem, Snapshot, SubmitError, blocking::run_blocking};

/// The hexadecimal digits of a hash that the pages print.
pub(super) const SHORT_HASH_LENGTH: usize = 16;
/// No index has short hashes, so only this many blocks below the tip are searched for one.
const SHORT_HASH_DEPTH: usize = 10_000;

#[derive(Serialize)]
pub(super) struct Status {
    ready: bool,
    reason: Option<&'static str>,
    warnings: Vec<String>,
    tip: BlockReference,
    tip_timestamp: u64,
    stable_tip: BlockReference,
    peer_count: usize,
    peer_list_version: u64,
    genesis_hash: Hash,
    version: &'static str,
}

pub(super) async fn get_status(State(state): State<Arc<HttpState>>) -> Json<Status> {
    let snapshot = state.node.load_snapshot();
    let consensus = snapshot.view().consensus();
    let reason = state.node.find_unready_reason(&snapshot);
    Json(Status {
        ready: reason.is_none(),
        reason: reason.map(Problem::get_code),
        warnings: state.node.problems().describe_problems(),
        tip: snapshot.tip(),
        tip_timestamp: snapshot.prover().sealed_tip().header.timestamp,
        stable_tip: snapshot.prover().proof().get_stable_header(consensus).to_reference(),
        peer_count: state.node.list_peers().len(),
        peer_list_version: state.node.peer_list().get_version(),
        genesis_hash: consensus.genesis().hash,
        version: env!("CARGO_PKG_VERSION"),
    })
}

/// Returns the status of `/health`, and its first line. A rolling restart must wait until a monitor attests.
pub(crate) fn describe_readiness(node: &crate::NodeHandle) -> (StatusCode, String) {
    match node.find_unready_reason(&node.load_snapshot()) {
        None if !node.monitor().is_unready() => (StatusCode::OK, "ready".to_owned()),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "syncing".to_owned()),
    }
}

/// The first line is the readiness, and each further line one problem.
pub(super) async fn get_health(State(state): State<Arc<HttpState>>) -> (StatusCode, String) {
    let (status, readiness) = describe_readiness(&state.node);
    let lines = [readiness].into_iter().chain(state.node.problems().describe_problems());
    (status, lines.map(|line| line + "\n").collect())
}

pub(super) async fn get_proof(State(state): State<Arc<HttpState>>, request_headers: HeaderMap) -> Response {
    let snapshot = state.node.load_snapshot();
    // A tip has exactly one proof, so its hash identifies the file.
    let etag: ETag =
        format!("\"{}\"", snapshot.tip().hash).parse().expect("hexadecimal digits form an entity tag");
    let condition = request_headers.typed_get::<IfNoneMatch>();
    let mut response = if condition.is_some_and(|condition| !condition.precondition_passes(&etag)) {
        StatusCode::NOT_MODIFIED.into_response()
    } else {
        let disposition = format!("attachment; filename=\"{}.proof\"", snapshot.tip().height);
        ([(header::CONTENT_DISPOSITION, disposition)], snapshot.prover().proof().encode_file())
            .into_response()
    };
    response.headers_mut().typed_insert(etag);
    response.headers_mut().typed_insert(headers::CacheControl::new().with_no_cache());
    response
}

#[derive(Clone, Copy)]
pub(super) enum BlockSelector {
    Height(u64),
    Hash(Hash),
    ShortHash(u64),
}

impl BlockSelector {
    pub(super) fn find_height(self, view: &StoreView) -> Result<Option<u64>, ReadError> {
        match self {
            Self::Height(height) => Ok(Some(height).filter(|height| *height <= view.tip_height())),
            Self::Hash(hash) => view.find_height(&hash),
            Self::ShortHash(prefix) => {
                for height in (0..=view.tip_height()).rev().take(SHORT_HASH_DEPTH) {
                    if view.read_record(height)?.hash.0.starts_with(&prefix.to_be_bytes()) {
                        return Ok(Some(height));
                    }
                }
                Ok(None)
            }
        }
    }
}

impl FromStr for BlockSelector {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        if let (SHORT_HASH_LENGTH, Ok(prefix)) = (text.len(), u64::from_str_radix(text, 16)) {
            return Ok(Self::ShortHash(prefix));
        }
        text.parse().map(Self::Hash).or_else(|_| text.parse().map(Self::Height)).map_err(|_| {
            let message = format!("block {text:?} is neither a height nor a hash of {SHORT_HASH_LENGTH} or 64 hexadecimal digits");
            ApiError::new(StatusCode::BAD_REQUEST, message)
        })
    }
}

#[derive(Serialize)]
pub(super) struct InterlinkBlock {
    pub hash: Hash,
    pub height: u64,
    pub level: Level,
}

#[derive(Serialize)]
pub(super) struct BlockDetails {
    #[serde(flatten)]
    pub reference: BlockReference,
    pub parent_hash: Option<Hash>,
    pub timestamp: u64,
    pub level: Level,
    pub interlink: Vec<InterlinkBlock>,
    pub transactions: Vec<Hash>,
}

fn read_block_details(view: &StoreView, selector: BlockSelector) -> Result<Option<BlockDetails>, ReadError> {
    let Some(height) = selector.find_height(view)? else { return Ok(None) };
    let (consensus, record) = (view.consensus(), view.read_record(height)?);
    let ancestors = view.read_interlink(height)?;
    let interlink = ancestors.iter().map(|ancestor| InterlinkBlock {
        hash: ancestor.hash,
        height: ancestor.header.height,
        level: consensus.compute_level(&ancestor.hash),
    });
    Ok(Some(BlockDetails {
        reference: record.to_reference(),
        parent_hash: ancestors.first().map(|parent| parent.hash),
        timestamp: record.header.timestamp,
        level: consensus.compute_level(&record.hash),
        interlink: interlink.collect(),
        transactions: view.read_transactions(height)?.iter().map(Transaction::compute_id).collect(),
    }))
}

pub(super) async fn get_block(
    State(state): State<Arc<HttpState>>,
    path: Result<Path<String>, PathRejection>,
) -> Result<Json<BlockDetails>, ApiError> {
    let Path(text) = path?;
    find_block(&state.node, state.node.load_snapshot(), &text).await.map(Json)
}

/// Returns the block of `snapshot` whose height or hash is `text`.
pub(super) async fn find_block(
    node: &NodeHandle,
    snapshot: Arc<Snapshot>,
    text: &str,
) -> Result<BlockDetails, ApiError> {
    let selector = text.parse()?;
    let subject = match selector {
        BlockSelector::ShortHash(_) => {
            format!("a block with short hash {text} and a depth below {SHORT_HASH_DEPTH}")
        }
        _ => format!("block {text}"),
    };
    search_chain(node, snapshot, subject, move |view| read_block_details(view, selector)).await
}

/// Returns what `search` finds in the chain of `snapshot`. Errors call it `subject`.
pub(super) async fn search_chain<T: Send + 'static>(
    node: &NodeHandle,
    snapshot: Arc<Snapshot>,
    subject: String,
    search: impl FnOnce(&StoreView) -> Result<Option<T>, ReadError> + Send + 'static,
) -> Result<T, ApiError> {
    let (tip_height, is_awaiting_repair) = (snapshot.tip().height, snapshot.is_awaiting_repair());
    let result = run_blocking(move || search(snapshot.view())).await;
    result.map_err(|error| report_read_error(node, &error))?.ok_or_else(|| {
        if is_awaiting_repair {
            let message = format!("{subject} is unavailable until the node has repaired its stored chain");
            return ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message);
        }
        ApiError::new(
            StatusCode::NOT_FOUND,
            format!("{subject} is not in the chain, whose tip has height {tip_height}"),
        )
    })
}

#[derive(Serialize)]
pub(super) struct QueuedTransaction {
    id: Hash,
}

pub(super) async fn post_transaction(
    State(state): State<Arc<HttpState>>,
    request_headers: HeaderMap,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<QueuedTransaction>, ApiError> {
    // Any site that an operator visits could otherwise post to a node on the loopback interface.
    if request_headers.contains_key(header::ORIGIN) {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "a web page may not submit transactions: omit the Origin header",
        ));
    }
    let body = body.map_err(|rejection| match rejection.status() {
        status @ StatusCode::PAYLOAD_TOO_LARGE => ApiError::new(
            status,
            format!("the transaction exceeds the limit of {MAXIMUM_TRANSACTION_BYTES} bytes"),
        ),
        status => ApiError::new(status, rejection.body_text()),
    })?;
    let node = state.node.clone();
    match state.node.pool().run_submission(move || node.submit_transaction(Transaction(body.into()))).await {
        Ok(id) => Ok(Json(QueuedTransaction { id })),
        Err(SubmitError::Invalid(error)) => Err(ApiError::new(StatusCode::BAD_REQUEST, error)),
        Err(SubmitError::Read(error)) => Err(report_read_error(&state.node, &error)),
        Err(error @ (SubmitError::PoolFull { .. } | SubmitError::Save(_))) => {
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error))
        }
    }
}

fn report_read_error(node: &NodeHandle, error: &ReadError) -> ApiError {
    node.report_read_error(error);
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error)
}
