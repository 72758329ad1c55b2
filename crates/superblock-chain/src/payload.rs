//! Opaque transactions and their Merkle tree. A node without a sibling moves up unchanged.

use serde::{Deserialize, Serialize};

use crate::{Hash, ValidationError, hash::Domain};

/// The size limit of one transaction.
pub const MAXIMUM_TRANSACTION_BYTES: usize = 16 * 1024;
/// The limit on the total size of one block's transactions.
pub const MAXIMUM_PAYLOAD_BYTES: usize = 256 * 1024;
/// The limit on the number of transactions in one block.
pub const MAXIMUM_TRANSACTION_COUNT: usize = 1024;

/// A byte string that the chain orders but does not interpret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl Transaction {
    /// Returns the transaction id.
    pub fn compute_id(&self) -> Hash {
        Hash::compute(Domain::Transaction, &[&self.0])
    }

    /// Checks that the transaction is neither empty nor above [`MAXIMUM_TRANSACTION_BYTES`].
    pub fn check_size(&self) -> Result<(), ValidationError> {
        let (byte_count, maximum_byte_count) = (self.0.len(), MAXIMUM_TRANSACTION_BYTES);
        if byte_count == 0 || byte_count > maximum_byte_count {
            return Err(ValidationError::TransactionSize { byte_count, maximum_byte_count });
        }
        Ok(())
    }
}

/// One sibling on the path from a transaction to the payload root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathStep {
    /// The sibling is the left child.
    Left(Hash),
    /// The sibling is the right child.
    Right(Hash),
}

/// Hashing the id again keeps an inner node, or the zero root, from passing as an id.
fn compute_leaf(id: &Hash) -> Hash {
    Hash::compute(Domain::PayloadLeaf, &[&id.0])
}

fn compute_leaf_row(transactions: &[Transaction]) -> Vec<Hash> {
    transactions.iter().map(|transaction| compute_leaf(&transaction.compute_id())).collect()
}

fn compute_parent(left: &Hash, right: &Hash) -> Hash {
    Hash::compute(Domain::PayloadNode, &[&left.0, &right.0])
}

fn compute_parent_row(row: &[Hash]) -> Vec<Hash> {
    row.chunks(2).map(|pair| pair.get(1).map_or(pair[0], |right| compute_parent(&pair[0], right))).collect()
}

/// Returns the payload root, which is zero without transactions.
pub fn compute_root(transactions: &[Transaction]) -> Hash {
    let mut row = compute_leaf_row(transactions);
    while row.len() > 1 {
        row = compute_parent_row(&row);
    }
    row.pop().unwrap_or(Hash::ZERO)
}

/// Checks the size limits and that `transactions` have `expected_root`.
pub fn check_payload(transactions: &[Transaction], expected_root: Hash) -> Result<(), ValidationError> {
    transactions.iter().try_for_each(Transaction::check_size)?;
    let transaction_count = transactions.len();
    let byte_count = transactions.iter().map(|transaction| transaction.0.len()).sum();
    if transaction_count > MAXIMUM_TRANSACTION_COUNT || byte_count > MAXIMUM_PAYLOAD_BYTES {
        return Err(ValidationError::PayloadSize { transaction_count, byte_count });
    }
    let root = compute_root(transactions);
    (root == expected_root).then_some(()).ok_or(ValidationError::WrongPayload { root, expected_root })
}

/// The Merkle tree of one block's transactions.
#[derive(Clone, Debug)]
pub struct PayloadTree {
    /// From the leaves to the root.
    rows: Vec<Vec<Hash>>,
}

impl PayloadTree {
    /// Hashes `transactions`.
    pub fn new(transactions: &[Transaction]) -> Self {
        let compute_next_row = |row: &Vec<Hash>| (row.len() > 1).then(|| compute_parent_row(row));
        Self { rows: std::iter::successors(Some(compute_leaf_row(transactions)), compute_next_row).collect() }
    }

    /// Returns the memory that the tree occupies.
    pub fn count_bytes(&self) -> usize {
        self.rows.iter().map(|row| size_of_val(row) + size_of_val(row.as_slice())).sum()
    }

    /// Returns the first index of the transaction with `id`.
    pub fn find_index(&self, id: &Hash) -> Option<usize> {
        let expected_leaf = compute_leaf(id);
        self.rows[0].iter().position(|leaf| *leaf == expected_leaf)
    }

    /// Returns the path of the transaction with `id`, or `None` if the block lacks it.
    pub fn build_path(&self, id: &Hash) -> Option<Vec<PathStep>> {
        let leaf_index = self.find_index(id)?;
        let steps = self.rows.iter().enumerate().filter_map(|(depth, row)| {
            let index = leaf_index >> depth;
            row.get(index ^ 1).copied().map(if index % 2 == 0 { PathStep::Right } else { PathStep::Left })
        });
        Some(steps.collect())
    }
}

/// Returns the path of the transaction with `id`, or `None` if `transactions` lack it.
pub fn build_path(transactions: &[Transaction], id: &Hash) -> Option<Vec<PathStep>> {
    PayloadTree::new(transactions).build_path(id)
}

/// Returns the payload root that `path` leads to from the transaction with `id`.
pub fn compute_path_root(id: &Hash, path: &[PathStep]) -> Hash {
    path.iter().fold(compute_leaf(id), |node, step| match step {
        PathStep::Left(sibling) => compute_parent(sibling, &node),
        PathStep::Right(sibling) => compute_parent(&node, sibling),
    })
}
