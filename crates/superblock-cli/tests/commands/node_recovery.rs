//! A node process that repairs, catches up and reorganizes with full blocks.

use std::{
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use rustix::{
    process::Signal,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use serde_json::Value;
use superblock_chain::{ChainState, Hash, Transaction, payload};
use superblock_net::StoredFile;
use superblock_store::{Block, Store};
use superblock_wire::NetworkFile;

use crate::{
    node_operations::{NODE_COMMAND, create_workspace, get_peer, post_payments, start_node},
    support::{Process, Workspace, fetch_body, fetch_tip, read_metric, wait_until},
};

const TRANSACTIONS_PER_BLOCK: u64 = 16;

/// Returns the largest payload. `label` distinguishes the branches.
fn build_payload(label: u64, height: u64) -> Vec<Transaction> {
    let build_bytes = |index| [label, height, index, 0].map(u64::to_le_bytes).concat().repeat(512);
    (0..TRANSACTIONS_PER_BLOCK).map(|index| Transaction(build_bytes(index))).collect()
}

/// Appends the full blocks at `heights` to the directory `name`.
pub fn append_full_blocks(workspace: &Workspace, name: &str, label: u64, heights: Range<u64>) {
    let consensus = NetworkFile::load(&workspace.get_path("history/network.toml")).unwrap().consensus;
    let store = Store::open(workspace.get_path(name), &consensus).unwrap();
    let mut state = ChainState::load(&*store.view(), heights.start - 1).unwrap();
    let now = superblock_testkit::generator::get_unix_time();
    let blocks = heights.clone().map(|height| {
        let transactions = build_payload(label, height);
        let mut template =
            state.build_template(state.clamp_timestamp(now), payload::compute_root(&transactions));
        let difficulty = consensus.compute_block_work(&template.header);
        let hash = template.find_nonce(0..u64::MAX, |hash: &Hash| hash.meets_difficulty(difficulty)).unwrap();
        Block { connected: state.connect_unchecked(&template, hash), transactions }
    });
    store.commit(heights.start - 1, blocks).unwrap();
}

fn list_files(workspace: &Workspace, name: &str, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(workspace.get_path(name)).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == extension)));
    paths.sort();
    paths
}

/// Gives the new directory `name` the chain of `source_name`, with hard links to its segments.
fn link_chain(workspace: &Workspace, source_name: &str, name: &str) {
    let directory = workspace.get_path(name);
    fs::create_dir(&directory).unwrap();
    fs::copy(workspace.get_path(source_name).join("chain.log"), directory.join("chain.log")).unwrap();
    for path in list_files(workspace, source_name, "segment") {
        fs::hard_link(&path, directory.join(path.file_name().unwrap())).unwrap();
    }
}

/// Overwrites 8 bytes of a block in the middle of the file.
fn damage_segment(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"damaged!", file.metadata().unwrap().len() / 2).unwrap();
}

/// Returns the directories `loser` and `winner`, whose chains fork after `trunk_count` full blocks, and the trunk's segments in `loser`.
fn create_chains(trunk_count: u64, loser_count: u64, winner_count: u64) -> (Workspace, Vec<PathBuf>) {
    let workspace = create_workspace();
    let mut trunk_paths = Vec::new();
    for (name, label, block_count) in [("winner", 1, winner_count), ("loser", 2, loser_count)] {
        append_full_blocks(&workspace, name, 0, 1..trunk_count + 1);
        trunk_paths = list_files(&workspace, name, "segment");
        append_full_blocks(&workspace, name, label, trunk_count + 1..trunk_count + 1 + block_count);
    }
    (workspace, trunk_paths)
}

/// Stops `process` and asserts that it met its deadline: it fails only if the alarm after 8 s has ended it.
fn terminate_node(workspace: &Workspace, process: &mut Process) {
    let start_time = Instant::now();
    let status = process.stop_with_signal(Signal::TERM);
    println!("{status} after {:?}", start_time.elapsed());
    let log = String::from_utf8(workspace.read_file("log")).unwrap();
    assert!(status.success() || log.contains("did not stop within 8 s"), "{status}: {log}");
}

/// Mines the pool of `loser`, and asserts that its chain then has `transactions`.
fn assert_mined(workspace: &Workspace, transactions: impl Iterator<Item = Transaction>) {
    let (_process, node) = start_node(workspace, "loser --mine --mining-interval 10ms");
    for id in transactions.map(|transaction| transaction.compute_id()) {
        wait_until(&format!("transaction {id} is mined"), || {
            let body = fetch_body(&node, &format!("/v1/transactions/{id}"))?;
            serde_json::from_slice::<Value>(&body).unwrap()["block"]["height"].as_u64()
        });
    }
}

#[test]
fn sigterm_during_a_start_a_repair_a_download_or_a_reorg_loses_no_transaction() {
    const PAYMENT_COUNT: u32 = 20;
    // The replaced transactions exceed the pool's 16 MiB for them.
    let (trunk_count, loser_count) = (40, 80);
    let (workspace, trunk_paths) = create_chains(trunk_count, loser_count, 160);
    link_chain(&workspace, "winner", "seed");
    let (seed_process, seed) = start_node(&workspace, "seed");
    let command_line = format!("{NODE_COMMAND} --data-directory loser --no-discovery --config node.toml");
    let list_names = |extension| list_files(&workspace, "loser", extension);
    let mut payment_count = 0;
    // Each run ends at the first new file with that extension: one of a repair or a download, or one for replaced transactions.
    for (is_damaged, extension) in [(true, "segment"), (false, "segment"), (false, "overflow")] {
        workspace.write_file("node.toml", "");
        let (mut process, node) =
            workspace.start_logged_server(&command_line, workspace.create_file("log").into());
        post_payments(&node, payment_count..payment_count + PAYMENT_COUNT);
        payment_count += PAYMENT_COUNT;
        let old_names = list_names(extension);
        if is_damaged {
            damage_segment(&trunk_paths[0]);
        }
        workspace.write_file("node.toml", format!("peers = [{:?}]", get_peer(&seed)));
        process.send_signal(Signal::HUP);
        wait_until("the node writes a file or has finished", || {
            let has_new_file = list_names(extension).iter().any(|name| !old_names.contains(name));
            (has_new_file || fetch_tip(&node).is_some_and(|tip| tip == seed["tip"])).then_some(())
        });
        terminate_node(&workspace, &mut process);

        // A start has installed its handlers before it writes a new log.
        let old_log = workspace.read_file("loser/chain.log");
        let mut process = Process::spawn(
            workspace.build_command(&command_line).stdout(Stdio::null()).stderr(workspace.create_file("log")),
        );
        wait_until("the node has opened its store", || {
            (workspace.read_file("loser/chain.log") != old_log).then_some(())
        });
        terminate_node(&workspace, &mut process);
    }
    let (mut process, node) = start_node(&workspace, &format!("loser --peer {}", get_peer(&seed)));
    wait_until("the node has the winner", || fetch_tip(&node).filter(|tip| *tip == seed["tip"]));
    process.stop_with_signal(Signal::TERM);
    drop(seed_process);
    let payments = (0..payment_count).map(|index| Transaction(format!("payment {index}").into_bytes()));
    let replaced = (trunk_count + 1..=trunk_count + loser_count).flat_map(|height| build_payload(2, height));
    assert_mined(&workspace, payments.chain(replaced));
}

/// The limits are those of `docs/architecture.md`.
#[test]
fn repair_catch_up_and_deep_reorg_together_stay_within_the_stated_limits() {
    const SEED_COUNT: usize = 10;
    let (workspace, trunk_paths) = create_chains(520, 200, 600);
    trunk_paths.iter().for_each(|path| damage_segment(path));
    let seeds = Vec::from_iter((0..SEED_COUNT).map(|index| {
        link_chain(&workspace, "winner", &format!("seed-{index}"));
        start_node(&workspace, &format!("seed-{index} --no-discovery"))
    }));
    let (all_cores, mut cores) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|index| all_cores.is_set(*index)).take(4).for_each(|index| cores.set(index));
    sched_setaffinity(None, &cores).unwrap();
    let flags = String::from_iter(seeds.iter().map(|(_, seed)| format!(" --peer {}", get_peer(seed))));
    let (process, node) = start_node(&workspace, &format!("loser --no-discovery{flags}"));
    sched_setaffinity(None, &all_cores).unwrap();
    let directory = PathBuf::from(format!("/proc/{}", process.get_pid().as_raw_nonzero()));
    let read_memory_bytes = || {
        let text = fs::read_to_string(directory.join("status")).unwrap();
        let field = text.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        1024 * field.trim_end_matches("kB").trim().parse::<u64>().unwrap()
    };
    let (mut peaks, deadline) = ([0; 3], Instant::now() + Duration::from_secs(600));
    let expected_count = 200 * TRANSACTIONS_PER_BLOCK;
    while fetch_tip(&node).is_none_or(|tip| tip != seeds[0].1["tip"])
        || trunk_paths.iter().any(|path| path.exists())
        || read_metric(&node, "pool_transactions") < expected_count
    {
        let descriptor_count = fs::read_dir(directory.join("fd")).unwrap().count() as u64;
        let values = [read_memory_bytes(), descriptor_count, read_metric(&node, "peers")];
        peaks = std::array::from_fn(|index| peaks[index].max(values[index]));
        assert!(Instant::now() < deadline, "the node has not recovered");
        thread::sleep(Duration::from_millis(10));
    }
    println!("bytes, descriptors and outbound peers: {peaks:?}");
    let [byte_count, descriptor_count, outbound_count] = peaks;
    assert!(byte_count <= 300_000_000, "{byte_count} bytes of private memory");
    // Clients and inbound peers can take all others.
    assert!(descriptor_count <= 128, "{descriptor_count} descriptors");
    assert!((1..=8).contains(&outbound_count), "{outbound_count} outbound peers");
}
