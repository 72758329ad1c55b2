//! The records and conversions that several results share.

use std::time::Duration;

use superblock_client::BlockReference;

use crate::error::{WalletError, parse_argument};

pub(crate) fn convert_delay(delay: Duration) -> u64 {
    delay.as_millis() as u64
}

/// Returns the name that `variant` has in the command line's JSON.
pub(crate) fn get_code(variant: &impl serde::Serialize) -> String {
    serde_variant::to_variant_name(variant).expect("the caller passes an enum").to_owned()
}

pub(crate) fn convert_duration(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

pub(crate) fn convert_all<T: Into<R>, R>(items: Vec<T>) -> Vec<R> {
    items.into_iter().map(T::into).collect()
}

/// Identifies a block.
#[derive(uniffi::Record)]
pub struct Block {
    /// The hash in lowercase hexadecimal.
    hash: String,
    /// The number of ancestors.
    height: u64,
    /// The cumulative work in decimal. It can exceed 64 bits.
    work: String,
}

impl Block {
    pub(crate) fn parse(&self, argument_name: &str) -> Result<BlockReference, WalletError> {
        let (hash, work) =
            (parse_argument(argument_name, &self.hash)?, parse_argument(argument_name, &self.work)?);
        Ok(BlockReference { hash, height: self.height, work })
    }
}

impl From<BlockReference> for Block {
    fn from(block: BlockReference) -> Self {
        Self { hash: block.hash.to_string(), height: block.height, work: block.work.to_string() }
    }
}

/// Why no peer was reached.
#[derive(uniffi::Record)]
pub struct NetworkFailure {
    /// The stable, machine-readable cause: `no_network`, `captive_portal`, `proxy_unreachable` or a later one.
    reason: String,
    /// The cause in English.
    message: String,
}

impl From<superblock_client::NetworkFailure> for NetworkFailure {
    fn from(failure: superblock_client::NetworkFailure) -> Self {
        Self { reason: failure.get_code().to_owned(), message: failure.to_string() }
    }
}

/// What an app stores of a block.
#[derive(uniffi::Record)]
pub struct BlockId {
    /// The number of ancestors.
    height: u64,
    /// The hash in hexadecimal.
    hash: String,
}

impl BlockId {
    pub(crate) fn parse(&self, argument_name: &str) -> Result<superblock_client::BlockId, WalletError> {
        Ok(superblock_client::BlockId {
            height: self.height,
            hash: parse_argument(argument_name, &self.hash)?,
        })
    }
}

impl From<superblock_client::BlockId> for BlockId {
    fn from(block: superblock_client::BlockId) -> Self {
        Self { height: block.height, hash: block.hash.to_string() }
    }
}
