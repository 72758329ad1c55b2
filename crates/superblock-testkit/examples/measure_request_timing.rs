//! Compares when a returning phone asks for its update, and hedge delays, on the simulator's virtual
//! clock. It prints a Markdown table, which depends only on the seeds.
//!
//! ```text
//! cargo run --release -p superblock-testkit --example measure_request_timing
//! ```

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use superblock_client::decision::SyncOptions;
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{Action, Adversary, AdversaryOptions, Strategy},
    percentile::compute_percentiles,
    simulator::{
        SimulatedPeer, SyncRecord, SyncSetup, Transport, build_branch, build_history, build_honest_actions,
        build_stored_chain,
    },
};
use superblock_wire::Request;

const BLOCK_COUNT: u64 = 200_000;
const OFFLINE_BLOCK_COUNT: u64 = 4320;
const PEER_COUNT: usize = 20;
const SYNC_COUNT: u64 = 4000;
const HEDGE_DELAYS_MS: [u64; 5] = [100, 200, 400, 800, 1600];

/// The round trip in milliseconds, the bits per second and the loss probability.
type Link = (u64, u64, f64);
const FAST_LINK: Link = (100, 20_000_000, 0.0);
const LOSSY_LINK: Link = (100, 20_000_000, 0.02);
const SLOW_LINK: Link = (400, 400_000, 0.02);

/// Returns a peer that announces its tip and then withholds every header.
fn build_withholding_peer(prover: &Arc<Prover>) -> SimulatedPeer {
    let prover = prover.clone();
    SimulatedPeer::from_function(move |_, request| match request {
        Request::Claim => build_honest_actions(&prover, true, request),
        Request::Update { .. } => {
            [build_honest_actions(&prover, true, &Request::Claim), vec![Action::StaySilent]].concat()
        }
        _ => vec![Action::StaySilent],
    })
}

/// Shuffles the peers, and gives each a round trip of 0.8 to 1.2 times the link's.
fn run_sync(setup: &SyncSetup, round_trip_ms: u64, seed: u64) -> SyncRecord {
    let (mut setup, mut random) = (SyncSetup { seed, ..setup.clone() }, Pcg64Mcg::seed_from_u64(seed));
    setup.peers.shuffle(&mut random);
    for peer in &mut setup.peers {
        peer.round_trip = Duration::from_millis(round_trip_ms).mul_f64(random.random_range(0.8..1.2));
    }
    setup.run_sync()
}

/// Returns the table cells of `records`.
fn summarize_records(records: Vec<SyncRecord>) -> String {
    let times_ms = records.iter().map(|record| record.elapsed.as_millis() as f64);
    let [p50, p90, p99] = compute_percentiles(times_ms, [50, 90, 99]);
    let compute_mean = |count: fn(&SyncRecord) -> usize| {
        records.iter().map(count).sum::<usize>() as f64 / records.len() as f64
    };
    format!(
        "{p50} | {p90} | {p99} | {:.1} | {:.2} | {}",
        compute_mean(SyncRecord::count_bytes) / 1e3,
        compute_mean(|record| record.peers.iter().map(|peer| peer.connection_count).sum()),
        records.iter().filter(|record| record.outcome.result.is_err()).count(),
    )
}

fn main() -> anyhow::Result<()> {
    let honest = build_history(BLOCK_COUNT, 1);
    let stored = build_stored_chain(&build_branch(&honest, BLOCK_COUNT - OFFLINE_BLOCK_COUNT, 0, 1));
    let build_hostile_peer = |strategy| {
        let adversary = Adversary::build(AdversaryOptions::new(strategy, 1), honest.view().clone())?;
        anyhow::Ok(SimulatedPeer::from_adversary(&adversary))
    };
    let honest_peer = SimulatedPeer::from_prover(&honest);
    let straggler = SimulatedPeer { jitter: Duration::from_secs(2), ..honest_peer.clone() };
    let stale_peer = SimulatedPeer::from_prover(&build_branch(&honest, BLOCK_COUNT - 7, 6, 2));
    let cases = [
        ("honest", FAST_LINK, 0, honest_peer.clone()),
        ("2% loss", LOSSY_LINK, 0, honest_peer.clone()),
        ("400 ms, 400 kbit/s, 2% loss", SLOW_LINK, 0, honest_peer.clone()),
        ("2 stragglers of up to 2 s", FAST_LINK, 2, straggler),
        ("2 silent", FAST_LINK, 2, SimulatedPeer::new_silent()),
        ("10 before a 6-block reorg", FAST_LINK, 10, stale_peer),
        ("7 withhold headers", FAST_LINK, 7, build_withholding_peer(&honest)),
        ("7 superblock-fork", FAST_LINK, 7, build_hostile_peer(Strategy::SuperblockFork)?),
        ("7 inflated-work", FAST_LINK, 7, build_hostile_peer(Strategy::InflatedWork)?),
    ];

    println!("| case | update first | hedge ms | p50 ms | p90 | p99 | mean KB | connections | refusals |");
    println!("{}|", "|---".repeat(9));
    for (name, (round_trip_ms, link_bits_per_second, loss_probability), other_count, other_peer) in cases {
        let mut peers = vec![other_peer; other_count];
        peers.resize(PEER_COUNT, honest_peer.clone());
        let stored = Some(stored.clone());
        let mut setup = SyncSetup {
            stored,
            transport: Transport::Tcp,
            link_bits_per_second,
            loss_probability,
            ..SyncSetup::new(&honest, peers)
        };
        let default_delay_ms = SyncOptions::default().hedge_delay.as_millis() as u64;
        let variants = HEDGE_DELAYS_MS.map(|delay_ms| (true, delay_ms));
        for (requests_update_first, delay_ms) in [(false, default_delay_ms)].into_iter().chain(variants) {
            let hedge_delay = Duration::from_millis(delay_ms);
            setup.options = SyncOptions { requests_update_first, hedge_delay, ..SyncOptions::default() };
            let records = (0..SYNC_COUNT).into_par_iter().map(|seed| run_sync(&setup, round_trip_ms, seed));
            println!(
                "| {name} | {requests_update_first} | {delay_ms} | {} |",
                summarize_records(records.collect())
            );
        }
    }
    Ok(())
}
