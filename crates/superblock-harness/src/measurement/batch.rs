//! One devnet whose seven hostile peers serve one fork or seven, and all the syncs against it.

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
use superblock_wire::{PeerAddress, Roles};
use tokio::{task::JoinSet, time::sleep};

use super::{
    HONEST_COUNT, HOSTILE_COUNT, MARK_TIMEOUT, START_INTERVAL,
    client_memory::measure_client_memory,
    trial::{Condition, HostileSet, Trial, TrialResult},
};
use crate::devnet::{Devnet, DevnetNode, DevnetOptions};

/// The syncs of a batch for each condition and kind of client.
const REPEAT_COUNT: usize = 7;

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

pub(super) fn run_batch(
    options: &DevnetOptions,
    fork_count: usize,
    interrupt: &Interrupt,
) -> anyhow::Result<BatchResult> {
    let devnet = Devnet::start(options, interrupt)?;
    devnet.wait_for_marks(HONEST_COUNT..HONEST_COUNT + HOSTILE_COUNT, MARK_TIMEOUT, interrupt)?;
    let hostile = Arc::new(describe_hostile_peers(&devnet, options, fork_count)?);
    let trials = list_trials(&devnet, &hostile, options.adversaries[0].seed)?;
    thread::scope(|scope| {
        let (peers, network_path) =
            (hostile.peers.iter().chain([devnet.nodes[0].peer_address()]), devnet.get_network_path());
        let memory_thread =
            scope.spawn(move || measure_client_memory(&options.executable, &network_path, peers));
        let trials = tokio::runtime::Runtime::new()?.block_on(run_trials(trials));
        let peak_memory_bytes = memory_thread.join().expect("the thread does not panic")?;
        interrupt.check()?;
        Ok(BatchResult { strategy: options.adversaries[0].strategy, trials, peak_memory_bytes })
    })
}

fn describe_hostile_peers(
    devnet: &Devnet,
    options: &DevnetOptions,
    fork_count: usize,
) -> anyhow::Result<HostileSet> {
    let (indexes, adversary) = (HONEST_COUNT..HONEST_COUNT + HOSTILE_COUNT, &options.adversaries[0]);
    let fetch_status = |node: &DevnetNode| Ok(serde_json::from_slice(&node.fetch_body("/v1/status")?)?);
    let statuses = devnet.nodes[indexes.clone()]
        .iter()
        .map(fetch_status)
        .collect::<anyhow::Result<Vec<HostileStatus>>>()?;
    let HostileStatus { strategy, variant, .. } = &statuses[0];
    Ok(HostileSet {
        peers: devnet.list_addresses(indexes),
        fork_count,
        is_adoptable: fork_count == 1
            && strategy.has_adoptable_fork()
            && (adversary.has_forged_ancestors, adversary.fault, adversary.datagram_fault)
                == (Some(false), Some(Fault::None), None),
        responsiveness: statuses.iter().map(|status| status.responsiveness).max().expect("a batch has forks"),
        has_close_race: adversary.strategy == Strategy::CloseRace,
        description: match fork_count {
            1 => format!("{strategy} with seed {} ({variant})", adversary.seed),
            _ => format!("{fork_count} forks from seed {}", adversary.seed),
        },
    })
}

fn list_trials(devnet: &Devnet, hostile: &Arc<HostileSet>, seed: u64) -> anyhow::Result<Vec<Trial>> {
    let honest = Arc::new(Prover::new(StoreView::open(devnet.nodes[0].get_data_directory())?)?);
    let earlier = build_branch(&honest, honest.tip().height.saturating_sub(OFFLINE_BLOCK_COUNT), 0, 0);
    let mut honest_peers: Vec<PeerAddress> = devnet.network.peers[..HONEST_COUNT].to_vec();
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let mut trials = Vec::new();
    for _ in 0..REPEAT_COUNT {
        for &condition in Condition::VARIANTS {
            // Every hostile chain has less real work than the honest tip.
            let stored = if condition == Condition::NoHonestPeer { &honest } else { &earlier };
            for stored in [None, Some(build_stored_chain(stored))] {
                honest_peers.shuffle(&mut random);
                trials.push(Trial {
                    condition,
                    candidates: condition.draw_candidates(&hostile.peers, &honest_peers, &mut random),
                    roles: if condition == Condition::NoHonestPeer {
                        Roles::default()
                    } else {
                        devnet.network.roles.clone()
                    },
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
