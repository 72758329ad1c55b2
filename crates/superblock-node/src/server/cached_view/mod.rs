//! A stored chain with the caches that make openings and inclusion proofs cheap.

mod recent_history;

use std::{
    hint::black_box,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arc_swap::ArcSwap;
use superblock_chain::{
    BlockRecord, ChainView, Consensus, Hash, ReadError, Transaction, Work, history::NodePosition,
    payload::PayloadTree,
};
use superblock_store::StoreView;

use self::recent_history::RecentHistory;
use super::{cache::Cache, source::RECENT_BLOCK_COUNT};

/// The recent history ends at a multiple of this height, and at least this far below the tip, so that
/// it is rebuilt rarely and survives most reorgs.
const REBUILD_INTERVAL: u64 = 256;

/// What the views of all served tips share.
pub(super) struct ViewCaches {
    history: ArcSwap<RecentHistory>,
    /// A node that gets no audits spends no memory on them.
    has_recent_audit: AtomicBool,
    /// By payload root. The budget holds 250 full blocks.
    payload_trees: Cache<Hash, PayloadTree>,
}

impl Default for ViewCaches {
    fn default() -> Self {
        Self {
            history: ArcSwap::default(),
            has_recent_audit: false.into(),
            payload_trees: Cache::new(16 << 20),
        }
    }
}

impl ViewCaches {
    /// Returns a view with the same results as `view`.
    pub(super) fn wrap_view(self: &Arc<Self>, view: Arc<StoreView>) -> Arc<dyn ChainView> {
        let history = Some(self.history.load_full()).filter(|history| history.is_part_of(&*view));
        Arc::new(CachedView { view, history: history.unwrap_or_default(), caches: self.clone() })
    }

    pub(super) fn has_recent_audit(&self) -> bool {
        self.has_recent_audit.load(Relaxed)
    }

    /// Copies the recent history of `view` for later views, if audits need that. Returns whether it did.
    /// It can wait for the disk.
    pub(super) fn refresh_history(&self, view: &StoreView) -> Result<bool, ReadError> {
        let end_height = (view.tip_height() / REBUILD_INTERVAL).saturating_sub(1) * REBUILD_INTERVAL;
        let history = self.history.load_full();
        let is_current = || history.get_end_height() == end_height && history.is_part_of(view);
        if !self.has_recent_audit.swap(false, Relaxed) || end_height == 0 || is_current() {
            return Ok(false);
        }
        let heights = end_height.saturating_sub(RECENT_BLOCK_COUNT)..end_height;
        self.history.store(Arc::new(RecentHistory::read_blocks(view, heights)?));
        Ok(true)
    }
}

struct CachedView {
    view: Arc<StoreView>,
    /// A part of `view`, or empty.
    history: Arc<RecentHistory>,
    caches: Arc<ViewCaches>,
}

impl ChainView for CachedView {
    fn consensus(&self) -> &Consensus {
        self.view.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.view.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        self.view.read_record(height)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.view.read_transactions(height)
    }

    fn read_link(&self, height: u64) -> Result<(Hash, u64), ReadError> {
        self.history.find_link(height).copied().map_or_else(|| self.view.read_link(height), Ok)
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.history.find_node(position).copied().map_or_else(|| self.view.read_history_node(position), Ok)
    }

    fn preload_nodes(&self, positions: &mut dyn Iterator<Item = NodePosition>) {
        let mut nodes = Vec::with_capacity(positions.size_hint().0);
        let is_missing = |position: &NodePosition| {
            self.history.find_node(*position).map(|node| nodes.push(node)).is_none()
        };
        self.view.preload_nodes(&mut positions.filter(is_missing));
        // A loop of nothing but independent loads lets the CPU keep many misses in flight.
        black_box(nodes.into_iter().fold(0, |sum, Hash([first, .., last])| sum ^ first ^ last));
    }

    fn find_heights_by_work(&self, works: &[Work]) -> Result<Vec<u64>, ReadError> {
        self.caches.has_recent_audit.fetch_or(!works.is_empty(), Relaxed);
        let heights = self.history.find_heights(works);
        let other_works = Vec::from_iter(
            works.iter().zip(&heights).filter(|(_, height)| height.is_none()).map(|(work, _)| *work),
        );
        let mut other_heights = self.view.find_heights_by_work(&other_works)?.into_iter();
        // An opening reads the whole records of these blocks next.
        self.view.preload_nodes(&mut heights.iter().flatten().copied().map(NodePosition::from_height));
        Ok(heights.into_iter().filter_map(|height| height.or_else(|| other_heights.next())).collect())
    }

    fn read_payload_tree(&self, height: u64) -> Result<Arc<PayloadTree>, ReadError> {
        let (root, trees) = (self.read_record(height)?.payload_root, &self.caches.payload_trees);
        let read_tree = || {
            let tree = self.view.read_payload_tree(height)?;
            trees.insert_value(root, tree.clone(), tree.count_bytes());
            Ok(tree)
        };
        trees.find_value(&root).map_or_else(read_tree, Ok)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.view
            .find_transaction_with(id, |height| Ok(self.read_payload_tree(height)?.find_index(id).is_some()))
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{ChainState, Parameters, payload};
    use superblock_proof::{InclusionProof, Opening, OpeningRequest};
    use superblock_store::{Block, Limits, Store};

    use super::*;

    fn create_transaction(branch_id: u64, height: u64, index: u64) -> Transaction {
        Transaction(format!("{branch_id} {height} {index}").into_bytes())
    }

    fn commit_branch(store: &Store, fork_height: u64, tip_height: u64) -> Arc<StoreView> {
        let mut state = ChainState::load(&*store.view(), fork_height).unwrap();
        let blocks = (fork_height + 1..=tip_height).map(|height| {
            // Transaction 0 repeats in two blocks, of which the older one counts.
            let create =
                |index| create_transaction(fork_height, if index == 0 { height & !1 } else { height }, index);
            let transactions = Vec::from_iter((0..height % 7).map(create));
            let timestamp = state.tip().header.timestamp + 60;
            Block {
                connected: state.mine_block(timestamp, payload::compute_root(&transactions)),
                transactions,
            }
        });
        store.commit(fork_height, blocks).unwrap()
    }

    fn assert_same_proofs(cached: &dyn ChainView, view: &StoreView) {
        for height in 0..=view.tip_height() {
            let work = view.read_record(height).unwrap().header.work;
            let request = OpeningRequest {
                prefix_sizes: vec![height / 2],
                heights: vec![height / 3],
                work_points: vec![work + 1, work / 5, work],
            };
            assert_eq!(Opening::build(cached, &request), Ok(Opening::build(view, &request).unwrap()));
            for (branch_id, index) in [(0, 0), (0, 3), (700, 1)] {
                let id = create_transaction(branch_id, height, index).compute_id();
                let expected = InclusionProof::build(view, &id, 1200).unwrap();
                assert_eq!(InclusionProof::build(cached, &id, 1200), Ok(expected));
            }
        }
    }

    #[test]
    fn a_cached_view_gives_the_proofs_of_its_own_chain_across_a_deep_reorg() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let limits = Limits { tail_byte_count: 64 << 10, ..Limits::default() };
        let store = Store::open_with_limits(&directory, &consensus, limits).unwrap();
        let (caches, views) =
            (Arc::new(ViewCaches::default()), [0, 700].map(|height| commit_branch(&store, height, 1300)));
        assert_eq!(caches.refresh_history(&views[0]), Ok(false));
        for view in &views {
            for is_rebuilt in [true, false] {
                assert_same_proofs(&*caches.wrap_view(view.clone()), view);
                assert_eq!(caches.refresh_history(view), Ok(is_rebuilt));
            }
        }
        caches.history.store(Arc::new(RecentHistory::read_blocks(&*views[0], 333..701).unwrap()));
        views.iter().for_each(|view| assert_same_proofs(&*caches.wrap_view(view.clone()), view));
    }
}
