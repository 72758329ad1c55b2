//! The chain that a devnet's nodes start with.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
use superblock_chain::{BlockReference, ChainState, ChainView, Hash};
use superblock_net::StoredFile;
use superblock_store::{Block, Store, StoreView, share_history};
use superblock_testkit::{
    adversary::{Strategy, build_suppression_filter},
    generator::{BlockTimeModel, HistoryPlan, NETWORK_FILE_NAME, get_unix_time, write_history},
    interrupt::Interrupt,
};
use superblock_wire::NetworkFile;

use super::{DevnetOptions, node::remove_directory};

/// A chain whose tip is older than this many seconds is extended before the nodes start.
const MAXIMUM_TIP_AGE: u64 = 3600;

/// Creates the history `directory` unless it exists. It appears atomically.
pub(super) fn prepare_history(
    options: &DevnetOptions,
    directory: &Path,
    interrupt: &Interrupt,
) -> anyhow::Result<()> {
    if directory.exists() {
        tracing::info!("reusing the history in {}", directory.display());
        return Ok(());
    }
    let partial_directory = directory.with_extension("partial");
    remove_directory(&partial_directory)?;
    if let Some(source) = &options.history_directory {
        let network = NetworkFile::load(&source.join(NETWORK_FILE_NAME))?;
        share_history(source, &partial_directory)?;
        network.save(&partial_directory.join(NETWORK_FILE_NAME))?;
    } else {
        let plan = HistoryPlan::new(options.history.clone())?;
        let suppressor =
            options.adversaries.iter().find(|adversary| adversary.strategy == Strategy::Suppression);
        let is_kept = build_suppression_filter(&plan, suppressor.map_or(0, |adversary| adversary.fork_depth));
        write_history(&plan, &partial_directory, is_kept, interrupt)?;
    }
    fs::rename(&partial_directory, directory)
        .with_context(|| format!("cannot create {}", directory.display()))
}

/// Mines the heaviest chain of `data_directories` up to the current time if its tip is old, and
/// returns its tip. The other nodes download the new blocks.
///
/// Clients refuse a chain that is more than a day old, and a rate-limited miner would need hours to
/// bridge that gap within the timestamp step limit.
pub(super) fn extend_heaviest_chain(
    data_directories: impl Iterator<Item = PathBuf>,
    seed: u64,
) -> anyhow::Result<Option<BlockReference>> {
    let mut chains = Vec::new();
    for directory in data_directories {
        let view = StoreView::open(&directory)?;
        chains.push((view.read_tip()?, view, directory));
    }
    let Some((tip, view, directory)) = chains.into_iter().max_by_key(|(tip, ..)| tip.header.work) else {
        return Ok(None);
    };
    let now = get_unix_time();
    if tip.header.timestamp + MAXIMUM_TIP_AGE >= now {
        return Ok(Some(tip.to_reference()));
    }
    let consensus = view.consensus();
    let mut state = ChainState::load(&*view, tip.header.height)?;
    let mut model = BlockTimeModel::new(seed, tip.header.timestamp);
    let hash_rate = consensus.compute_difficulty(tip.header.height + 1, tip.header.timestamp) as f64;
    let blocks = std::iter::from_fn(|| {
        let timestamp = model.draw_timestamp(consensus, &state.tip().header, hash_rate);
        (timestamp <= now).then(|| Block::from((state.mine_block(timestamp, Hash::ZERO), Vec::new())))
    });
    let new_tip = Store::open(&directory, consensus)?.commit(tip.header.height, blocks)?.read_tip()?;
    tracing::info!(
        "mined {} blocks to extend the chain to the current time",
        new_tip.header.height - tip.header.height
    );
    Ok(Some(new_tip.to_reference()))
}
