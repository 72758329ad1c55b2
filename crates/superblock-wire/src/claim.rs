//! What a node states about its tip.

use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash, SealedHeader};

/// The first 20 bytes of a block hash.
pub type ShortHash = [u8; 20];

/// Returns the first 20 bytes of `hash`.
pub fn shorten_hash(hash: &Hash) -> ShortHash {
    std::array::from_fn(|index| hash.0[index])
}

/// A node's statement of its tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The tip's header.
    pub tip: SealedHeader,
    /// False while the node is catching up.
    pub is_ready: bool,
    /// The blocks at [`get_ancestor_heights`]. They settle a shallow fork without a round trip.
    pub ancestors: [ShortHash; 2],
}

/// The second part of a claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimDetails {
    /// The blocks at [`get_parent_heights`].
    pub parents: [ShortHash; 3],
    /// The version of the node's signed list of peers, or 0.
    pub list_version: u64,
}

/// Returns the three heights below `tip_height`, the highest first, saturating at genesis.
pub fn get_parent_heights(tip_height: u64) -> [u64; 3] {
    [1, 2, 3].map(|depth| tip_height.saturating_sub(depth))
}

/// Returns the height and hash of each ancestor that a claim names: its parents, then its aligned
/// ancestors.
pub fn list_named_ancestors(
    consensus: &Consensus,
    claim: &Claim,
    details: &ClaimDetails,
) -> [(u64, ShortHash); 5] {
    let tip_height = claim.tip.header.height;
    let (parent_heights, aligned_heights) =
        (get_parent_heights(tip_height), get_ancestor_heights(consensus, tip_height));
    std::array::from_fn(|index| match index.checked_sub(parent_heights.len()) {
        None => (parent_heights[index], details.parents[index]),
        Some(index) => (aligned_heights[index], claim.ancestors[index]),
    })
}

/// Returns whether one of the `blocks` that a claim names is among the last k of a tip at `tip_height`, whose chain
/// `has_block` tests. Wallets and monitors must agree on this rule, or a claim could block the former unmarked.
pub fn names_recent_block(
    consensus: &Consensus,
    tip_height: u64,
    blocks: impl IntoIterator<Item = (u64, ShortHash)>,
    has_block: impl FnMut((u64, ShortHash)) -> bool,
) -> bool {
    let heights = consensus.get_stable_height(tip_height)..=tip_height;
    blocks.into_iter().filter(|(height, _)| heights.contains(height)).any(has_block)
}

/// Returns two heights at most k below `tip_height`, the higher first. They are aligned, so tips
/// whose heights differ by at most k/3 share one.
pub fn get_ancestor_heights(consensus: &Consensus, tip_height: u64) -> [u64; 2] {
    let suffix_length = consensus.suffix_length();
    let step = (suffix_length / 3).max(1);
    [1, 2].map(|step_count| (tip_height / step * step).saturating_sub((step_count * step).min(suffix_length)))
}
