//! Keeps a chain whose future blocks the node removes, and restores it once the clock has reached them.
//!
//! If the seeds' clocks are all slow, valid blocks look exactly like those of a miner with a wrong clock.

use std::{
    fs,
    path::{Path, PathBuf},
};

use superblock_chain::{ChainView, Work};
use superblock_store::{StoreError, StoreView, share_history};

use super::SyncContext;
use crate::{chain_service::find_fork_height, readiness::ClockStatus};

/// A kept chain is a data directory whose name continues with its tip's timestamp, work and hash.
const NAME_PREFIX: &str = "future-chain-";

/// Removes the blocks dated after `latest_timestamp`, once a durable copy of the chain exists.
pub(crate) fn remove_future_blocks(context: &SyncContext, latest_timestamp: u64) -> Result<(), StoreError> {
    context.chain.rewind_chain(latest_timestamp, |view| {
        let tip = view.read_tip()?;
        let name = format!("{NAME_PREFIX}{}-{}-{:.16}", tip.header.timestamp, tip.header.work, tip.hash);
        match share_history(&context.data_directory, context.data_directory.join(name)) {
            Err(StoreError::AlreadyExists { .. }) => Ok(()),
            result => result,
        }
    })
}

/// Returns the path, timestamp and work of each kept chain.
fn list_kept_chains(data_directory: &Path) -> impl Iterator<Item = (PathBuf, u64, Work)> {
    fs::read_dir(data_directory).into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name();
        let mut fields = name.to_str()?.strip_prefix(NAME_PREFIX)?.split('-');
        Some((entry.path(), fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    })
}

/// Adopts each kept chain that is heavier and no longer in the future, and deletes those that are not heavier.
pub(super) fn restore_kept_chains(context: &SyncContext) {
    let handle = &context.chain.handle;
    for (path, timestamp, work) in list_kept_chains(&context.data_directory) {
        let clock_status = handle.lock_seed_reports().classify_clock(handle.clock().take_sample());
        if !context.chain.run_if_reached(work, || drop(fs::remove_dir_all(&path)))
            && timestamp <= context.get_latest_timestamp()
            && matches!(clock_status, ClockStatus::Confirmed | ClockStatus::Undisputed)
            && let Err(error) = restore_chain(context, &path)
        {
            tracing::warn!(?path, %error, "cannot restore the blocks that were in the future");
        }
    }
}

fn restore_chain(context: &SyncContext, path: &Path) -> Result<(), StoreError> {
    let stored_view = context.chain.store.view();
    let view = StoreView::open_for_network(path, stored_view.consensus())?;
    let fork_height = find_fork_height(&stored_view, &view, 0);
    let mut branch = context.chain.begin_branch(fork_height, view.read_record(fork_height)?.hash)?;
    for height in fork_height + 1..=view.tip_height() {
        branch.append_block(view.read_block(height)?)?;
    }
    tracing::warn!(block_count = branch.count_blocks(), "restoring blocks that were in the future");
    branch.commit(true).map(drop)
}
