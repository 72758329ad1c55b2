//! Writes a history as a data directory with its network file.

use std::{fs, path::Path, sync::mpsc, thread};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use superblock_chain::{BlockReference, ChainView, Level};
use superblock_net::StoredFile;
use superblock_store::{Block, Store};
use superblock_wire::NetworkFile;

use super::HistoryPlan;
use crate::interrupt::Interrupt;

/// The name of the network file in a history or devnet directory.
pub const NETWORK_FILE_NAME: &str = "network.toml";
/// The network file's `minimum_work` is that of the block this deep, or of the middle block of a
/// shorter history. It stands for a wallet released some weeks before the tip.
const MINIMUM_WORK_DEPTH: u64 = 100_000;
/// The number of blocks that the miner passes to the writer at once.
const BATCH_LENGTH: usize = 512;
/// The queue holds about a second of mining, so that a segment's flush does not stall the miner.
const QUEUE_LENGTH: usize = 512;

/// Mines `plan` into `directory`, which must be missing or empty, and returns the tip.
///
/// The result is a node's data directory that also holds [`NETWORK_FILE_NAME`], which is written
/// last. After an error or an interrupt the directory is empty. `is_kept` is as in
/// [`HistoryPlan::mine_blocks`]. A progress bar is drawn if standard error is a terminal.
pub fn write_history(
    plan: &HistoryPlan,
    directory: &Path,
    is_kept: impl FnMut(u64, Level) -> bool,
    interrupt: &Interrupt,
) -> anyhow::Result<BlockReference> {
    let describe_directory = || format!("cannot use {} as the output directory", directory.display());
    fs::create_dir_all(directory).with_context(describe_directory)?;
    let is_empty = fs::read_dir(directory).with_context(describe_directory)?.next().is_none();
    ensure!(is_empty, "{}: it is not empty", describe_directory());
    let store = Store::open(directory, plan.consensus())?;
    fill_store(plan, &store, is_kept, interrupt).and_then(|()| save_network(&store, directory)).inspect_err(
        |_| {
            for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
                let _ = fs::remove_file(entry.path());
            }
        },
    )
}

/// Mines on this thread while another one writes.
fn fill_store(
    plan: &HistoryPlan,
    store: &Store,
    is_kept: impl FnMut(u64, Level) -> bool,
    interrupt: &Interrupt,
) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("mining {wide_bar} {human_pos}/{human_len} blocks, {eta} left")?;
    let progress_bar =
        ProgressBar::new(plan.options().block_count).with_style(style).with_finish(ProgressFinish::AndClear);
    let (sender, receiver) = mpsc::sync_channel(QUEUE_LENGTH);
    thread::scope(|scope| {
        let writer = scope.spawn(move || anyhow::Ok(store.commit(0, receiver.into_iter().flatten())?));
        let mut blocks = plan
            .mine_blocks(is_kept)
            .take_while(|_| interrupt.check().is_ok())
            .map(|generated| Block { connected: generated.block, transactions: generated.transactions });
        loop {
            let mut batch = Vec::with_capacity(BATCH_LENGTH);
            batch.extend(blocks.by_ref().take(BATCH_LENGTH));
            progress_bar.inc(batch.len() as u64);
            if batch.is_empty() || sender.send(batch).is_err() {
                break;
            }
        }
        drop(sender);
        writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    interrupt.check()?;
    store.index_segments()?;
    Ok(())
}

fn save_network(store: &Store, directory: &Path) -> anyhow::Result<BlockReference> {
    let view = store.view();
    let tip = view.read_tip()?.to_reference();
    let mut network = NetworkFile::new(view.consensus().clone());
    network.raise_minimum_work(&*view, tip.height - MINIMUM_WORK_DEPTH.min(tip.height.div_ceil(2)))?;
    network.save(&directory.join(NETWORK_FILE_NAME))?;
    Ok(tip)
}
