//! The validated headers of the heaviest chain that the node downloads. They prove its work to a miner before its blocks are stored.

use std::collections::VecDeque;

use superblock_chain::{BlockReference, ChainView, CompactHeader, Hash, Work};
use superblock_store::StoreView;

use super::table::DownloadId;
use crate::{
    chain_service::{contains_block, is_replaced},
    peer::protocol::{HeaderBatch, HeaderRange, PendingRange},
};

/// The limit for one chain. These take 12 MiB, and are half a year of blocks by default.
const MAXIMUM_HEADER_COUNT: usize = 1 << 18;

/// Consecutive headers of a download whose chain has more work than the stored one.
pub(super) struct ReleasedHeaders {
    pub download_id: DownloadId,
    pub parent: (u64, Hash),
    pub headers: Vec<CompactHeader>,
    pub last_block: BlockReference,
    /// The last stored block of the download's chain.
    pub base: BlockReference,
    /// The work of its highest validated header.
    pub proven_work: Work,
}

struct HeaderChain {
    range: PendingRange,
    parent_hash: Hash,
    headers: VecDeque<CompactHeader>,
    /// The download that has released the last header.
    download_id: DownloadId,
    proven_work: Work,
}

/// The heaviest chain, which is shared, and the longest other one. A download releases no header twice, so its chain must outlast
/// the new blocks that take the lead from it.
#[derive(Default)]
pub(crate) struct PendingHeaders {
    /// Sorted by `proven_work`.
    chains: Vec<HeaderChain>,
}

impl PendingHeaders {
    pub fn get_range(&self) -> Option<PendingRange> {
        self.chains.last().map(|chain| chain.range)
    }

    /// Keeps `released` if it continues present headers or the chain of `view`.
    pub(super) fn record_headers(&mut self, released: ReleasedHeaders, view: &StoreView) {
        let ReleasedHeaders { download_id, parent: (height, hash), headers, last_block, base, proven_work } =
            released;
        match self.chains.iter_mut().rfind(|chain| chain.range.last_block.hash == hash) {
            Some(chain) => {
                let (parent_height, parent_hash) =
                    (chain.range.parent_height, chain.parent_hash).max((base.height, base.hash));
                if (last_block.height - parent_height) as usize > MAXIMUM_HEADER_COUNT {
                    return;
                }
                chain.headers.drain(..(parent_height - chain.range.parent_height) as usize);
                chain.headers.extend(headers);
                (chain.range, chain.parent_hash) = (PendingRange { parent_height, last_block }, parent_hash);
                (chain.download_id, chain.proven_work) = (download_id, chain.proven_work.max(proven_work));
            }
            None if height == 0 || contains_block(view, height, hash) => self.chains.push(HeaderChain {
                range: PendingRange { parent_height: height, last_block },
                parent_hash: hash,
                headers: headers.into(),
                download_id,
                proven_work,
            }),
            None => return,
        }
        self.chains.sort_by_key(|chain| chain.proven_work);
        if let [first, second, _] = &self.chains[..] {
            self.chains.remove(usize::from(first.headers.len() > second.headers.len()));
        }
    }

    /// Frees each chain whose parent `view` no longer has, or whose work it has once the download has ended.
    pub(super) fn record_view(&mut self, view: &StoreView, is_running: impl Fn(DownloadId) -> bool) {
        self.chains.retain(|chain| {
            (chain.proven_work > view.get_tip().work || is_running(chain.download_id))
                && !is_replaced(view, chain.range.parent_height, chain.parent_hash)
        });
    }

    /// Returns the last stored height of `range`, and the headers after it.
    fn copy_headers(&self, range: HeaderRange) -> Option<(u64, Vec<CompactHeader>)> {
        let chain = self.chains.last()?;
        let PendingRange { parent_height, last_block } = chain.range;
        let [start_index, end_index] = [range.parent_height, range.last_height]
            .map(|height| height.saturating_sub(parent_height) as usize);
        (range.parent_height <= range.last_height && range.last_height <= last_block.height).then(|| {
            (
                parent_height.min(range.last_height),
                chain.headers.range(start_index..end_index).copied().collect(),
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

#[cfg(test)]
mod tests {
    use superblock_chain::MemoryChain;
    use superblock_store::Store;
    use superblock_testkit::branch::read_blocks;

    use super::*;
    use crate::memory_network::{create_genesis, mine_blocks};

    #[test]
    fn headers_of_a_running_download_outlast_a_change_of_the_lead() {
        let (genesis, directory) = (create_genesis(30), tempfile::tempdir().unwrap());
        let (store, fork) =
            (Store::open(&directory, genesis.consensus()).unwrap(), mine_blocks(&genesis, 30, 8));
        let release_headers =
            |download_id, chain: &MemoryChain, [base_height, parent_height, last_height]: [u64; 3]| {
                let read_record = |height| chain.read_record(height).unwrap();
                ReleasedHeaders {
                    download_id,
                    parent: (parent_height, read_record(parent_height).hash),
                    headers: (parent_height + 1..=last_height)
                        .map(|height| read_record(height).to_compact_header())
                        .collect(),
                    last_block: read_record(last_height).to_reference(),
                    base: read_record(base_height).to_reference(),
                    proven_work: read_record(last_height).to_reference().work,
                }
            };
        let chain = mine_blocks(&genesis, 20, 0);
        let view = store.commit(0, read_blocks(&chain, 0).unwrap()).unwrap();
        for (is_running, expected_height) in [(true, Some(30)), (false, None)] {
            let mut pending = PendingHeaders::default();
            pending.record_headers(release_headers(1, &fork, [0, 0, 10]), &view);
            // Two further downloads take the lead, and are stored.
            pending.record_headers(release_headers(2, &chain, [17, 17, 19]), &view);
            pending.record_headers(release_headers(3, &chain, [18, 18, 20]), &view);
            assert_eq!(pending.get_range().map(|range| range.last_block.height), Some(20));
            pending.record_view(&view, |id| is_running && id == 1);
            pending.record_headers(release_headers(1, &fork, [0, 10, 30]), &view);
            assert_eq!(pending.get_range().map(|range| range.last_block.height), expected_height);
        }
    }
}
