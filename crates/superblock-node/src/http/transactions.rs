//! The routes that serve the bytes of mined transactions.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State, rejection::PathRejection},
    http::StatusCode,
};
use serde::Serialize;
use serde_with::{hex::Hex, serde_as};
use superblock_chain::{BlockReference, ChainView, Hash, Transaction};

use super::{
    ApiError, HttpState,
    api::{BlockSelector, search_chain},
};

#[serde_as]
#[derive(Serialize)]
struct TransactionBytes {
    id: Hash,
    #[serde_as(as = "Hex")]
    bytes: Vec<u8>,
}

impl From<Transaction> for TransactionBytes {
    fn from(transaction: Transaction) -> Self {
        Self { id: transaction.compute_id(), bytes: transaction.0 }
    }
}

#[derive(Serialize)]
pub(super) struct MinedTransaction {
    #[serde(flatten)]
    transaction: TransactionBytes,
    block: BlockReference,
}

pub(super) async fn get_transaction(
    State(state): State<Arc<HttpState>>,
    path: Result<Path<String>, PathRejection>,
) -> Result<Json<MinedTransaction>, ApiError> {
    let Path(text) = path?;
    let id: Hash = text.parse().map_err(|_| {
        ApiError::new(
            StatusCode::BAD_REQUEST,
            format!("transaction id {text:?} is not 64 hexadecimal digits"),
        )
    })?;
    let search =
        search_chain(&state.node, state.node.load_snapshot(), format!("transaction {id}"), move |view| {
            let Some(height) = view.find_transaction(&id)? else { return Ok(None) };
            let block = view.read_record(height)?.to_reference();
            let mut transactions = view.read_transactions(height)?.into_iter().map(TransactionBytes::from);
            Ok(transactions
                .find(|other| other.id == id)
                .map(|transaction| MinedTransaction { transaction, block }))
        });
    search.await.map(Json)
}

/// With the hashes, a reader detects a reorg between two requests.
#[derive(Serialize)]
pub(super) struct BlockTransactions {
    #[serde(flatten)]
    block: BlockReference,
    parent_hash: Option<Hash>,
    transactions: Vec<TransactionBytes>,
}

pub(super) async fn get_block_transactions(
    State(state): State<Arc<HttpState>>,
    path: Result<Path<String>, PathRejection>,
) -> Result<Json<BlockTransactions>, ApiError> {
    let Path(text) = path?;
    let selector: BlockSelector = text.parse()?;
    let search =
        search_chain(&state.node, state.node.load_snapshot(), format!("block {text}"), move |view| {
            let Some(height) = selector.find_height(view)? else { return Ok(None) };
            let parent = height.checked_sub(1).map(|height| view.read_record(height)).transpose()?;
            Ok(Some(BlockTransactions {
                block: view.read_record(height)?.to_reference(),
                parent_hash: parent.map(|parent| parent.hash),
                transactions: view.read_transactions(height)?.into_iter().map(Into::into).collect(),
            }))
        });
    search.await.map(Json)
}
