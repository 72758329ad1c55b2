//! One devnet with seven forks, each served by seven nodes, and all the syncs against it.

use std::{sync::Arc, thread};

use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use serde::Deserialize;
use strum::VariantArray;
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_testkit::{
    adversary::{Fault, Responsiveness, Strategy},
    chains::{build_branch, build_stored_chain},
    client_state::OFFLINE_BLOCK_COUNT,
    interrupt::Interrupt,
};
use superblock_wire::PeerAddress;
use tokio::{task::JoinSet, time::sleep};

use super::{
    HONEST_COUNT, HOSTILE_COUNT, START_INTERVAL,
    client_memory::measure_client_memory,
    trial::{Condition, HostileSet, Trial, TrialResult},
};
use crate::devnet::{Devnet, DevnetOptions};

pub(super) struct BatchResult {
    pub strategy: Strategy,
    pub trials: Vec<TrialResult>,
    /// The most resident bytes of a client process.
    pub peak_memory_bytes: u64,
}

#[derive(Deserialize)]
struct HostileStatus {
    strategy: Strategy,
    variant: String,
    responsiveness: Responsiveness,
}

pub(super) fn run_batch(options: &DevnetOptions, interrupt: &Interrupt) -> anyhow::Result<BatchResult> {
    let devnet = Devnet::start(options, interrupt)?;
    let hostile_sets = list_hostile_sets(&devnet, options)?;
    let trials = list_trials(&devnet, &hostile_sets, options.adversaries[0].seed)?;
    let honest_peer = devnet.nodes[0].peer_address();
    thread::scope(|scope| {
        let memory_threads: Vec<_> = hostile_sets
            .iter()
            .map(|set| {
                let (peers, network_path) =
                    (set.peers.iter().chain([honest_peer]), devnet.get_network_path());
                scope.spawn(move || measure_client_memory(&options.executable, &network_path, peers))
            })
            .collect();
        let trials = tokio::runtime::Runtime::new()?.block_on(run_trials(trials));
        let peak_memory =
            memory_threads.into_iter().map(|thread| thread.join().expect("the thread does not panic"));
        let peak_memory_bytes =
            peak_memory.collect::<anyhow::Result<Vec<_>>>()?.into_iter().max().unwrap_or(0);
        interrupt.check()?;
        Ok(BatchResult { strategy: options.adversaries[0].strategy, trials, peak_memory_bytes })
    })
}

/// Returns the nodes of each fork, and as many sets with one node of every fork.
fn list_hostile_sets(devnet: &Devnet, options: &DevnetOptions) -> anyhow::Result<Vec<Arc<HostileSet>>> {
    let forks: Vec<_> = devnet.nodes[HONEST_COUNT..].chunks(HOSTILE_COUNT).collect();
    let has_close_race = options.adversaries[0].strategy == Strategy::CloseRace;
    let mut sets = Vec::new();
    for (nodes, adversary) in forks.iter().zip(options.adversaries.iter().step_by(HOSTILE_COUNT)) {
        let status: HostileStatus = serde_json::from_slice(&nodes[0].fetch_body("/v1/status")?)?;
        sets.push(Arc::new(HostileSet {
            peers: nodes.iter().map(|node| node.peer_address().clone()).collect(),
            fork_count: 1,
            is_adoptable: status.strategy.has_adoptable_fork()
                && (adversary.has_forged_ancestors, adversary.fault, adversary.datagram_fault)
                    == (Some(false), Some(Fault::None), None),
            responsiveness: status.responsiveness,
            has_close_race,
            description: format!("{} with seed {} ({})", status.strategy, adversary.seed, status.variant),
        }));
    }
    let responsiveness = sets.iter().map(|set| set.responsiveness).max().expect("a batch has forks");
    sets.extend((0..HOSTILE_COUNT).map(|index| {
        Arc::new(HostileSet {
            peers: forks.iter().map(|nodes| nodes[index].peer_address().clone()).collect(),
            fork_count: HOSTILE_COUNT,
            is_adoptable: false,
            responsiveness,
            has_close_race,
            description: format!("{HOSTILE_COUNT} forks from seed {}", options.adversaries[0].seed),
        })
    }));
    Ok(sets)
}

fn list_trials(devnet: &Devnet, hostile_sets: &[Arc<HostileSet>], seed: u64) -> anyhow::Result<Vec<Trial>> {
    let honest = Arc::new(Prover::new(StoreView::open(devnet.nodes[0].get_data_directory())?)?);
    let earlier = build_branch(&honest, honest.tip().height.saturating_sub(OFFLINE_BLOCK_COUNT), 0, 0);
    let mut honest_peers: Vec<PeerAddress> = devnet.network.peers[..HONEST_COUNT].to_vec();
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let mut trials = Vec::new();
    for hostile in hostile_sets {
        for &condition in Condition::VARIANTS {
            // Every hostile chain has less real work than the honest tip.
            let stored = if condition == Condition::NoHonestPeer { &honest } else { &earlier };
            for stored in [None, Some(build_stored_chain(stored))] {
                honest_peers.shuffle(&mut random);
                trials.push(Trial {
                    condition,
                    candidates: condition.draw_candidates(&hostile.peers, &honest_peers, &mut random),
                    hostile: hostile.clone(),
                    honest: honest.clone(),
                    minimum_work: devnet.network.minimum_work,
                    stored,
                    seed: seed.rotate_left(32) ^ trials.len() as u64,
                });
            }
        }
    }
    Ok(trials)
}

async fn run_trials(trials: Vec<Trial>) -> Vec<TrialResult> {
    let mut tasks = JoinSet::new();
    for trial in trials {
        tasks.spawn(trial.run_sync());
        sleep(START_INTERVAL).await;
    }
    tasks.join_all().await
}
