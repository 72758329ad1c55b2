//! Violations of the consensus rules.

use crate::{Hash, Work};

/// A header or block that no valid chain contains.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ValidationError {
    #[error("block {hash} at height 0 is not this network's genesis block")]
    WrongGenesis { hash: Hash },
    #[error("height {height} or timestamp {timestamp} exceeds 2^40")]
    OutOfRange { height: u64, timestamp: u64 },
    #[error(
        "timestamp {timestamp} at height {height} is not 1 to {maximum_step} s after the parent's {parent_timestamp}"
    )]
    TimestampStep { height: u64, timestamp: u64, parent_timestamp: u64, maximum_step: u64 },
    #[error("block {hash:.16} at height {height} has no proof of work for difficulty {difficulty}")]
    Puzzle { height: u64, hash: Hash, difficulty: Work },
    #[error("height {newer_height} does not follow height {older_height}")]
    HeightOrder { older_height: u64, newer_height: u64 },
    #[error(
        "parent timestamp {parent_timestamp} at height {newer_height} is not reachable from timestamp {older_timestamp} at height {older_height}"
    )]
    InfeasibleTimestamps { older_height: u64, newer_height: u64, older_timestamp: u64, parent_timestamp: u64 },
    #[error(
        "work {work} from height {older_height} to {newer_height} contradicts the difficulty rule, which gives {minimum_work}"
    )]
    InfeasibleWork { older_height: u64, newer_height: u64, work: Work, minimum_work: Work },
    #[error(
        "block {hash} at height {height} has a wrong parent, work, interlink, history root or payload root: its ancestors give {expected_hash}"
    )]
    WrongCommitment { height: u64, hash: Hash, expected_hash: Hash },
    #[error("transaction has {byte_count} bytes, expected 1 to {maximum_byte_count}")]
    TransactionSize { byte_count: usize, maximum_byte_count: usize },
    #[error(
        "payload has {transaction_count} transactions in {byte_count} bytes, above the limit of 1024 transactions or 262144 bytes"
    )]
    PayloadSize { transaction_count: usize, byte_count: usize },
    #[error("transactions have root {root}, but the header commits to {expected_root}")]
    WrongPayload { root: Hash, expected_root: Hash },
}
