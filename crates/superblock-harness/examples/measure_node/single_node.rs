//! One node beside three peers on loopback.

use std::{path::Path, sync::Arc, time::Instant};

use anyhow::ensure;
use superblock_chain::ChainView;
use superblock_harness::devnet::Devnet;
use superblock_node::peer::submit_chain;
use superblock_store::{Store, StoreView, share_history};
use superblock_testkit::{branch::read_blocks, interrupt::Interrupt};
use tokio::runtime::Runtime;

use crate::{TIMEOUT, mine_branch, read_private_memory, summarize_values};

pub const DEVNET_SIZE: usize = 4;
const REPEAT_COUNT: usize = 3;
const FORK_DEPTH: u64 = 50_000;

pub fn run(mut devnet: Devnet, runtime: &Runtime, interrupt: &Interrupt) -> anyhow::Result<()> {
    devnet.start_nodes(interrupt)?;
    let history = StoreView::open(devnet.history_directory())?;
    let (tip, history_directory) =
        (history.read_tip()?.to_reference(), devnet.history_directory().to_owned());
    let (node, peers) = devnet.nodes.split_last_mut().expect("DEVNET_SIZE is not 0");
    let interval = history.consensus().parameters().block_interval;

    let mut start_times = Vec::new();
    for _ in 0..20 {
        node.kill()?;
        let start_time = Instant::now();
        node.start()?;
        while node.fetch_body("/v1/proof").is_err() {
            ensure!(start_time.elapsed() < TIMEOUT, "no proof within {TIMEOUT:?}");
        }
        start_times.push(start_time.elapsed().as_secs_f64() * 1e3);
    }
    println!("start to first proof: {}", summarize_values(start_times, "ms"));
    println!("private memory after a start: {:.1} MB", read_private_memory(node)?);

    for _ in 0..REPEAT_COUNT {
        node.kill()?;
        node.erase_disk()?;
        let start_time = Instant::now();
        node.start()?;
        ensure!(node.wait_until(|_| true, TIMEOUT, interrupt)?.tip == tip, "ready at another tip");
        let (duration, memory) = (start_time.elapsed(), read_private_memory(node)?);
        println!("empty directory to ready at height {}: {duration:.2?}, {memory:.1} MB private", tip.height);
    }
    for peer in peers.iter() {
        println!(
            "header batches served by a peer: {}",
            peer.fetch_metric("superblock_served_header_batches_total")?
        );
    }

    // Slower blocks lower the difficulty, so the fork has less work.
    let fork_height = tip.height - FORK_DEPTH.min(tip.height / 2);
    let fork = mine_branch(history.clone(), fork_height, tip.height - fork_height, interval + 1)?;
    ensure!(fork.read_tip()?.header.work < tip.work, "the fork has more work than the history");
    for _ in 0..REPEAT_COUNT {
        node.kill()?;
        node.erase_disk()?;
        share_history(&history_directory, node.get_data_directory())?;
        store_branch(&node.get_data_directory(), &fork, fork_height)?;
        let start_time = Instant::now();
        node.start()?;
        ensure!(node.wait_until(|_| true, TIMEOUT, interrupt)?.tip == tip, "ready at another tip");
        println!(
            "start on a fork of {} blocks to ready: {:.2?}",
            tip.height - fork_height,
            start_time.elapsed()
        );
    }

    let (mut chain, mut publish_times): (Arc<dyn ChainView>, _) = (history, Vec::new());
    for _ in 0..200 {
        chain = Arc::new(mine_branch(chain.clone(), chain.tip_height(), 1, 1)?);
        let previous_sum = node.fetch_metric("superblock_publish_seconds_sum")?;
        let previous_count = node.fetch_metric("superblock_publish_seconds_count")?;
        runtime.block_on(submit_chain(node.peer_address(), &*chain, TIMEOUT))?;
        // The node announces the block before it records the time.
        while node.fetch_metric("superblock_publish_seconds_count")? == previous_count {
            interrupt.check()?;
        }
        publish_times.push((node.fetch_metric("superblock_publish_seconds_sum")? - previous_sum) * 1e3);
    }
    println!("block flushed to proof published: {}", summarize_values(publish_times, "ms"));
    Ok(())
}

/// Replaces the blocks of `directory` above `fork_height` with those of `chain`.
fn store_branch(directory: &Path, chain: &dyn ChainView, fork_height: u64) -> anyhow::Result<()> {
    Store::open(directory, chain.consensus())?.commit(fork_height, read_blocks(chain, fork_height)?)?;
    Ok(())
}
