//! Finds the last block that a peer's chain shares with the local one.

use superblock_chain::ChainView;
use superblock_store::StoreView;

use super::SyncError;
use crate::{
    chain_service::contains_block,
    peer::{
        Peer,
        protocol::{MAXIMUM_HASH_COUNT, PeerRequest, PeerResponse},
    },
};

/// Probes at doubling depths, then divides the remaining interval by 128 per round trip.
pub(super) async fn find_fork_height(
    view: &StoreView,
    peer: &Peer,
    peer_height: u64,
) -> Result<u64, SyncError> {
    let (mut common_height, mut last_candidate) = (0, view.tip_height().min(peer_height));
    let depths = (0..64).map(|exponent| (1 << exponent) - 1);
    let mut heights: Vec<u64> = depths.filter_map(|depth| last_candidate.checked_sub(depth)).rev().collect();
    while common_height < last_candidate {
        let PeerResponse::Hashes(hashes) = peer.send_request(PeerRequest::Hashes(heights.clone())).await
        else {
            return Err(SyncError::Undelivered);
        };
        // A shared block implies that all older ones are shared, also those that are unreadable here.
        let is_shared = |(height, hash): (&u64, _)| contains_block(view, *height, hash);
        let shared_count = heights.iter().zip(hashes).rposition(is_shared).map_or(0, |index| index + 1);
        let (shared_heights, other_heights) = heights.split_at(shared_count);
        common_height = shared_heights.last().copied().unwrap_or(common_height);
        last_candidate = other_heights.first().map_or(last_candidate, |height| height.saturating_sub(1));
        let step = (last_candidate - common_height).div_ceil(MAXIMUM_HASH_COUNT as u64).max(1);
        heights = (common_height + 1..=last_candidate).step_by(step as usize).collect();
    }
    Ok(common_height)
}
