//! The validated headers of the heaviest chain that the node downloads. They prove its work to a miner before its blocks are stored.

use std::collections::VecDeque;

use superblock_chain::{BlockReference, ChainView, CompactHeader, Hash, Work};
use superblock_store::StoreView;

use crate::{
    chain_service::{contains_block, is_replaced},
    peer::protocol::{HeaderBatch, HeaderRange, PendingRange},
};

/// These take 12 MiB, and are half a year of blocks by default.
const MAXIMUM_HEADER_COUNT: usize = 1 << 18;

/// Consecutive headers of a download whose chain has more work than the stored one.
pub(super) struct ReleasedHeaders {
    pub parent: (u64, Hash),
    pub headers: Vec<CompactHeader>,
    pub last_block: BlockReference,
    /// The last stored block of the download's chain.
    pub base: BlockReference,
    /// The work of its highest validated header.
    pub proven_work: Work,
}

#[derive(Default)]
pub(crate) struct PendingHeaders {
    range: Option<PendingRange>,
    parent_hash: Hash,
    headers: VecDeque<CompactHeader>,
    proven_work: Work,
}

impl PendingHeaders {
    pub fn get_range(&self) -> Option<PendingRange> {
        self.range
    }

    /// Keeps `released` if it continues the present headers, or starts a chain with as much work on the chain of `view`.
    pub(super) fn record_headers(&mut self, released: ReleasedHeaders, view: &StoreView) {
        let ReleasedHeaders { parent: (height, hash), headers, last_block, base, proven_work } = released;
        let (parent_height, parent_hash) = match self.range.filter(|range| range.last_block.hash == hash) {
            Some(range) => {
                let (parent_height, parent_hash) =
                    (range.parent_height, self.parent_hash).max((base.height, base.hash));
                if (last_block.height - parent_height) as usize > MAXIMUM_HEADER_COUNT {
                    return;
                }
                self.headers.drain(..(parent_height - range.parent_height) as usize);
                (parent_height, parent_hash)
            }
            None if proven_work >= self.proven_work
                && (height == 0 || contains_block(view, height, hash)) =>
            {
                self.headers.clear();
                (height, hash)
            }
            None => return,
        };
        self.headers.extend(headers);
        self.range = Some(PendingRange { parent_height, last_block });
        (self.parent_hash, self.proven_work) = (parent_hash, self.proven_work.max(proven_work));
    }

    /// Frees the headers once the chain of `view` has their work, or no longer has their parent.
    pub(super) fn record_view(&mut self, view: &StoreView) {
        if self.range.is_some_and(|range| {
            view.get_tip().work >= self.proven_work
                || is_replaced(view, range.parent_height, self.parent_hash)
        }) {
            *self = Self::default();
        }
    }

    /// Returns the last stored height of `range`, and the headers after it.
    fn copy_headers(&self, range: HeaderRange) -> Option<(u64, Vec<CompactHeader>)> {
        let PendingRange { parent_height, last_block } = self.range?;
        let [start_index, end_index] = [range.parent_height, range.last_height]
            .map(|height| height.saturating_sub(parent_height) as usize);
        (range.parent_height <= range.last_height && range.last_height <= last_block.height).then(|| {
            (
                parent_height.min(range.last_height),
                self.headers.range(start_index..end_index).copied().collect(),
            )
        })
    }
}

/// Returns `range` of the chain that `pending` continues from `view`, without hashes.
pub(crate) fn read_pending_batch(
    pending: &parking_lot::Mutex<PendingHeaders>,
    view: &StoreView,
    range: HeaderRange,
) -> Option<HeaderBatch> {
    let (stored_height, pending_headers) = pending.lock().copy_headers(range)?;
    let stored_headers = (range.parent_height..stored_height)
        .map(|height| Some(view.read_record(height + 1).ok()?.to_compact_header()));
    Some(HeaderBatch {
        parent_height: range.parent_height,
        parent_hash: Hash::ZERO,
        last_hash: Hash::ZERO,
        headers: stored_headers.chain(pending_headers.into_iter().map(Some)).collect::<Option<_>>()?,
    })
}
