//! The transactions of generated histories.

use superblock_chain::Transaction;

/// Every block whose height is a multiple of this holds payments.
pub const PAYMENT_INTERVAL: u64 = 100;
/// Each of this many blocks at the end of a history holds payments. It exceeds every permitted k.
pub const RECENT_PAYMENT_COUNT: u64 = 256;

/// Returns payment `index` of the block at `height`. A block with payments holds at least index 0.
pub fn build_payment(seed: u64, height: u64, index: u64) -> Transaction {
    Transaction(format!("payment seed={seed} height={height} index={index}").into_bytes())
}

/// Returns the transactions of the block at `height` in a history of `block_count` blocks.
pub(super) fn build_transactions(seed: u64, height: u64, block_count: u64) -> Vec<Transaction> {
    let has_payments = height.is_multiple_of(PAYMENT_INTERVAL) || height + RECENT_PAYMENT_COUNT > block_count;
    let payment_count = if has_payments { 1 + height % 3 } else { 0 };
    (0..payment_count).map(|index| build_payment(seed, height, index)).collect()
}
