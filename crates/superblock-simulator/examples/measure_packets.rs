//! Prints the mean packets and bytes that a relayed sync costs the honest nodes, by message and in both directions.
//!
//! `cargo run --release -p superblock-simulator --example measure_packets [BLOCK_COUNT]`

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use superblock_proof::Prover;
use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::chains::{build_branch, build_history, build_stored_chain};
use superblock_wire::{Request, datagram::DatagramRequest};

const SYNC_COUNT: u64 = 128;
const FORK_DEPTH: u64 = 50_000;
const HONEST_PEER_COUNT: usize = 5;

fn get_message_name(request: &DatagramRequest) -> &'static str {
    match request {
        DatagramRequest::Hello { .. } => "hello",
        DatagramRequest::Data { .. } => "update",
        DatagramRequest::Query { request: Request::Opening(opening), .. } => {
            if opening.work_points.is_empty() { "fork search" } else { "audit" }
        }
        DatagramRequest::Query { .. } => "proof",
        _ => "claims",
    }
}

/// Each `index` has another tip. Offline times are log-uniform from 10 minutes to 30 days, as in `superblock load`.
fn run_sync(history: &Prover, index: u64, is_returning: bool, has_fork: bool) -> SyncRecord {
    let honest = build_branch(history, history.tip().height - 997 * index, 0, 0);
    let build_peer = |prover: &Arc<Prover>| SimulatedPeer::from_prover(prover).add_overload_marks();
    let height = honest.tip().height;
    let fork = has_fork.then(|| build_branch(&honest, height - FORK_DEPTH, FORK_DEPTH * 3 / 7, index));
    let mut peers = vec![build_peer(&honest); HONEST_PEER_COUNT];
    peers.resize(8, build_peer(fork.as_ref().unwrap_or(&honest)));
    let offline_depth = (10.0 * 4320_f64.powf((index as f64 + 0.5) / SYNC_COUNT as f64)) as u64;
    let stored =
        is_returning.then(|| build_stored_chain(&build_branch(&honest, height - offline_depth, 0, 0)));
    let setup = SyncSetup { stored, seed: index, ..SyncSetup::new(&honest, peers) };
    // The entry is drawn at random, and only an honest one is counted.
    let mut records =
        (0..).map(|attempt| SyncSetup { seed: index + attempt * SYNC_COUNT, ..setup.clone() }.run_sync());
    let has_honest_entry = |record: &SyncRecord| {
        let mut requests = record.peers[HONEST_PEER_COUNT..].iter().flat_map(|peer| &peer.datagrams);
        !requests.any(|(_, request)| matches!(request, DatagramRequest::Hello { .. }))
    };
    records.find(has_honest_entry).expect("the sequence is infinite")
}

fn count_samples(record: &SyncRecord) -> usize {
    let requests = record.peers[..HONEST_PEER_COUNT].iter().flat_map(|peer| &peer.requests);
    requests
        .map(|request| if let Request::Opening(opening) = request { opening.work_points.len() } else { 0 })
        .sum()
}

fn print_costs(name: &str, records: &[SyncRecord]) {
    let mut totals = BTreeMap::<_, (usize, usize)>::new();
    for peer in records.iter().flat_map(|record| &record.peers[..HONEST_PEER_COUNT]) {
        for &(index, length) in &peer.packets {
            for message in [get_message_name(&peer.datagrams[index].1), "total"] {
                let (packet_count, byte_count) = totals.entry(message).or_default();
                (*packet_count, *byte_count) = (*packet_count + 1, *byte_count + length);
            }
        }
    }
    let compute_mean = |total: usize| total as f64 / records.len() as f64;
    let header_counts = records.iter().map(|record| record.outcome.header_count);
    println!(
        "{name}: {:.1} headers (at most {}), {:.1} samples, {:.2} round trips",
        compute_mean(header_counts.clone().sum()),
        header_counts.max().unwrap_or(0),
        compute_mean(records.iter().map(count_samples).sum()),
        compute_mean(records.iter().map(|record| record.outcome.round_trip_count).sum()),
    );
    for (message, (packet_count, byte_count)) in totals {
        println!(
            "  {message:12} {:6.2} packets {:6.0} bytes",
            compute_mean(packet_count),
            compute_mean(byte_count)
        );
    }
}

fn main() -> anyhow::Result<()> {
    let block_count = std::env::args().nth(1).map_or(Ok(4_000_000), |text| text.parse())?;
    anyhow::ensure!(block_count >= 200_000, "BLOCK_COUNT is {block_count}, expected at least 200000");
    let history = build_history(block_count, 1);
    for (name, is_returning, has_fork) in
        [("returning", true, false), ("new", false, false), ("fork", true, true)]
    {
        let indexes = (0..SYNC_COUNT).into_par_iter();
        let records: Vec<_> =
            indexes.map(|index| run_sync(&history, index, is_returning, has_fork)).collect();
        anyhow::ensure!(
            records.iter().all(|record| record.outcome.result.is_ok()),
            "a {name} sync has refused"
        );
        print_costs(name, &records);
    }
    Ok(())
}
