//! Keeps a chain whose future blocks the node removes, and restores it once the clock has reached them.
//!
//! If the seeds' clocks are all slow, valid blocks look exactly like those of a miner with a wrong clock.

use std::{fs, path::Path, sync::Arc};

use superblock_chain::{BlockRecord, ChainState, ChainView, Work};
use superblock_net::FileAccess;
use superblock_store::{Block, StoreError, StoreView, share_history};

use super::SyncContext;

/// A kept chain is a data directory whose name continues with its tip's timestamp, work and hash.
pub const KEPT_CHAIN_PREFIX: &str = "future-chain-";
/// With this before its name, an empty file stands for each kept chain, and shows if a directory or a backup lacks it.
const MARKER_PREFIX: &str = "node.";

struct KeptChain {
    name: String,
    timestamp: u64,
    work: Work,
}

/// Removes the blocks dated after `latest_timestamp`, once a durable copy of the chain exists.
pub(crate) fn remove_future_blocks(context: &SyncContext, latest_timestamp: u64) -> Result<(), StoreError> {
    let directory = &context.chain.directory;
    context.chain.rewind_chain(latest_timestamp, |view| {
        let tip = view.read_tip()?;
        let name =
            format!("{KEPT_CHAIN_PREFIX}{}-{}-{:.16}", tip.header.timestamp, tip.header.work, tip.hash);
        let path = directory.path().join(&name);
        let add_context = |cause| StoreError::Io { operation: "create", path: path.clone(), cause };
        // An earlier copy of this chain may be partly deleted.
        directory.remove_subdirectory(&name).map_err(add_context)?;
        share_history(directory.path(), &path)?;
        let marker_name = format!("{MARKER_PREFIX}{name}");
        directory.recreate_file(&marker_name, FileAccess::Public.to_mode()).map(drop).map_err(add_context)
    })
}

/// Returns the kept chains whose names occur in `data_directory` after `prefix`.
fn list_kept_chains(data_directory: &Path, prefix: &str) -> impl Iterator<Item = KeptChain> {
    fs::read_dir(data_directory).into_iter().flatten().flatten().filter_map(move |entry| {
        let name = entry.file_name().to_str()?.strip_prefix(prefix)?.to_owned();
        let mut fields = name.strip_prefix(KEPT_CHAIN_PREFIX)?.split('-');
        let (timestamp, work) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(KeptChain { name, timestamp, work })
    })
}

/// Returns the kept chains of `context` whose names occur after `prefix`, except those of another network.
fn list_own_chains(context: &SyncContext, prefix: &str) -> impl Iterator<Item = KeptChain> {
    let (directory, view) = (context.chain.directory.path(), context.chain.store.view());
    list_kept_chains(directory, prefix).filter(move |kept| {
        let result = StoreView::open_for_network(&directory.join(&kept.name), view.consensus());
        !matches!(result, Err(StoreError::OtherNetwork { .. }))
    })
}

/// Returns the heavier kept chains that are no longer in the future. As for a peer's blocks, only the local clock counts.
fn list_due_chains(context: &SyncContext) -> impl Iterator<Item = KeptChain> {
    list_own_chains(context, "").filter(|kept| {
        kept.timestamp <= context.get_latest_timestamp() && kept.work > context.get_stored_work()
    })
}

/// Makes an unready node name the work that it is about to restore, and stay unready until then.
pub(crate) fn record_kept_work(context: &SyncContext) {
    let work = list_due_chains(context).map(|kept| kept.work).max();
    context.chain.handle.lock_known_tips().kept_work = work;
}

/// Adopts each kept chain that is heavier and no longer in the future, and deletes those that are not heavier.
pub(super) fn restore_kept_chains(context: &SyncContext) {
    let (chain, directory) = (&context.chain, context.chain.directory.path());
    for kept in list_own_chains(context, "").chain(list_own_chains(context, MARKER_PREFIX)) {
        // The operator may have deleted the directory of a marker.
        let work = if matches!(directory.join(&kept.name).try_exists(), Ok(false)) { 0 } else { kept.work };
        chain.run_if_reached(work, || {
            chain.directory.remove_file(&format!("{MARKER_PREFIX}{}", kept.name)).ok();
            chain.directory.remove_subdirectory(&kept.name).ok();
        });
    }
    let mut pending_work = None;
    for kept in list_due_chains(context) {
        let (path, stored_view) = (directory.join(&kept.name), chain.store.view());
        if let Err(error) = restore_chain(context, &stored_view, &path) {
            tracing::warn!(?path, %error, "cannot restore the blocks that were in the future");
            // Damage to the copy alone is permanent, and must not keep the node unready.
            if !stored_view.list_damage().is_empty()
                || matches!(
                    error,
                    StoreError::NoSpace { .. }
                        | StoreError::NoSpaceForFork { .. }
                        | StoreError::StaleBranch { .. }
                )
            {
                pending_work = pending_work.max(Some(kept.work));
            }
        }
    }
    chain.handle.lock_known_tips().kept_work = pending_work;
}

/// Adopts the readable blocks of the chain at `path`, if they are heavier. Fails unless all are readable.
fn restore_chain(context: &SyncContext, stored_view: &StoreView, path: &Path) -> Result<(), StoreError> {
    let (chain, kept_branch) = (&context.chain, KeptBranch::open(stored_view, path)?);
    let (mut work, mut byte_count) = (0, 0);
    let read_result = kept_branch.read_blocks().try_for_each(|block| {
        let block = block?;
        work = block.connected.record.header.work;
        byte_count += block.estimate_size() as u64;
        Ok(())
    });
    if work > context.get_stored_work() {
        let mut known_tips = chain.handle.lock_known_tips();
        known_tips.kept_work = known_tips.kept_work.max(Some(work));
        drop(known_tips);
        // The log has two copies of each frame.
        let byte_count = 2 * byte_count;
        if chain.store.count_free_bytes().is_some_and(|free_byte_count| free_byte_count < byte_count) {
            let error = StoreError::NoSpace { directory: chain.directory.path().to_owned(), byte_count };
            chain.report_error(&error);
            return Err(error);
        }
        let fork = kept_branch.fork_state.tip();
        let mut branch = chain.begin_branch(fork.header.height, fork.hash)?;
        kept_branch.read_blocks().map_while(Result::ok).try_for_each(|block| branch.append_block(block))?;
        tracing::warn!(block_count = branch.count_blocks(), "restoring blocks that were in the future");
        branch.commit(true)?;
    }
    read_result
}

/// Returns the name and the defect of each chain that a node has set aside in `data_directory`, that is heavier than
/// `stored_view`, and that could not be restored completely.
pub fn verify_kept_chains(data_directory: &Path, stored_view: &StoreView) -> Vec<(String, StoreError)> {
    let missing_chains = list_kept_chains(data_directory, MARKER_PREFIX)
        .filter(|kept| !data_directory.join(&kept.name).exists());
    let verify_chain = |name: &str| {
        let branch = KeptBranch::open(stored_view, &data_directory.join(name))?;
        branch.read_blocks().try_for_each(|block| block.map(drop))
    };
    list_kept_chains(data_directory, "")
        .chain(missing_chains)
        .filter(|kept| kept.work > stored_view.get_tip().work)
        .filter_map(|kept| verify_chain(&kept.name).err().map(|error| (kept.name, error)))
        .collect()
}

/// The blocks of a kept chain that the stored chain lacks. It needs none of the copy's older blocks, which no repair reaches.
struct KeptBranch {
    view: Arc<StoreView>,
    fork_state: ChainState,
}

impl KeptBranch {
    fn open(stored_view: &StoreView, path: &Path) -> Result<Self, StoreError> {
        let view = StoreView::open_for_network(path, stored_view.consensus())?;
        let load_fork_state = |child: BlockRecord| {
            let parent_height = child.header.height - 1;
            if view
                .read_record(parent_height)
                .is_ok_and(|parent| stored_view.read_record(parent_height) != Ok(parent))
            {
                return None;
            }
            let state = stored_view.load_parent_state(child.header.height).ok()?;
            state
                .clone()
                .connect_header(&child.to_compact_header(), Some(child.hash))
                .is_ok()
                .then_some(state)
        };
        let fork_state = (2..=view.tip_height().min(stored_view.tip_height() + 1))
            .rev()
            .find_map(|height| load_fork_state(view.read_record(height).ok()?))
            .unwrap_or_else(|| ChainState::new(stored_view.consensus().clone()));
        Ok(Self { view, fork_state })
    }

    fn read_blocks(&self) -> impl Iterator<Item = Result<Block, StoreError>> {
        let mut state = self.fork_state.clone();
        (state.tip().header.height + 1..=self.view.tip_height()).map(move |height| {
            let (record, transactions) =
                (self.view.read_record(height)?, self.view.read_transactions(height)?);
            let connected = state.connect_header(&record.to_compact_header(), Some(record.hash))?;
            Ok(Block { connected, transactions })
        })
    }
}
