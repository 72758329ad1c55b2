//! `superblock demo`.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Context;
use indicatif::HumanCount;
use serde_json::json;
use superblock_client::{Client, ClientOptions, SyncReport};
use superblock_client_core::sync::SyncOptions;
use superblock_harness::devnet::{Devnet, DevnetOptions, RoleOptions};
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_testkit::{
    adversary::{AdversaryOptions, AttestationFault, DEFAULT_FORK_DEPTH, Fault, Strategy},
    client_state::OFFLINE_BLOCK_COUNT,
    generator::HistoryOptions,
    interrupt::Interrupt,
};
use superblock_wire::{NetworkFile, Roles};

use crate::{
    explanation::SyncExplanation,
    output::{ExitStatus, Output},
};

const HONEST_COUNT: usize = 16;
/// One less than a sync's peers, so that every sync reaches an honest node.
const HOSTILE_COUNT: usize = 7;
/// The index of the one further hostile peer, which claims more work and never serves it.
const STALLER_INDEX: usize = HONEST_COUNT + HOSTILE_COUNT;
const MONITOR_COUNT: usize = 3;
/// Covers a loaded machine.
const MARK_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit on the sync that must refuse. It exceeds the window of a silent peer.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(8);

/// Generate a history, start 24 peers of which 8 are hostile and 3 monitors, and sync phones against them.
///
/// All files go to a directory in TMPDIR, about 200 bytes a block, which is removed at the end. The
/// exit status is 0 only if every phone with an honest peer adopts the honest tip, and a phone without
/// one adopts a valid fork only if it also lacks the monitors. Expect 3 under close-race, and under strategies whose nodes stop answering.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  superblock demo\n  superblock demo --blocks 200000 --strategy inflated-work"
)]
pub struct Arguments {
    /// The length of the history.
    #[arg(long = "blocks", value_name = "N", default_value_t = 4_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..))]
    block_count: u64,
    /// What the hostile nodes do.
    #[arg(long, value_name = "NAME", default_value_t = Strategy::SuperblockFork)]
    strategy: Strategy,
    /// Seeds the history and the hostile nodes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Arguments { block_count, strategy, seed } = arguments;
    let start = Instant::now();
    let interrupt = Interrupt::register_signals()?;
    let directory =
        tempfile::TempDir::with_prefix("superblock-demo-").context("cannot create a directory in TMPDIR")?;
    let [fork_depth, offline_block_count] =
        [DEFAULT_FORK_DEPTH, OFFLINE_BLOCK_COUNT].map(|count| count.min(block_count / 2));
    let history = HistoryOptions::new(block_count, seed);
    let mut options = DevnetOptions::new(&std::env::current_exe()?, directory.path(), history, HONEST_COUNT);
    options.adversaries = AdversaryOptions::list_for_nodes(strategy, seed, HOSTILE_COUNT);
    options.adversaries.push(AdversaryOptions {
        fault: Some(Fault::ClaimOnly),
        ..AdversaryOptions::new(Strategy::Stall, seed)
    });
    for adversary in &mut options.adversaries {
        (adversary.fork_depth, adversary.attestation_fault) =
            (fork_depth, Some(AttestationFault::ChooseMajority));
    }
    options.monitors = RoleOptions::new(MONITOR_COUNT);

    output
        .print_text(format_args!("1. Mining {} blocks with a varying hash rate", HumanCount(block_count)))?;
    let mut devnet = Devnet::prepare(&options, &interrupt)?;
    let generation_time = start.elapsed();
    let prover = Prover::new(StoreView::open(devnet.history_directory())?)?;
    let honest_tip = prover.tip();
    let proof_heights = Vec::from_iter(prover.proof().headers().iter().map(|header| header.header.height));
    output.print_text(format_args!(
        "Done in {generation_time:.1?}. The honest tip is {}.\n",
        honest_tip.hash
    ))?;

    output.print_text(format_args!(
        "2. Starting {HONEST_COUNT} honest peers, {HOSTILE_COUNT} hostile ones ({strategy}, {} blocks deep), a staller and \
         {MONITOR_COUNT} monitors",
        HumanCount(fork_depth)
    ))?;
    devnet.start_nodes(&interrupt)?;
    devnet.wait_for_marks(STALLER_INDEX..STALLER_INDEX + 1, MARK_TIMEOUT, &interrupt)?;
    let staller = devnet.nodes[STALLER_INDEX].peer_address().key;
    let startup_time = start.elapsed() - generation_time;
    output.print_text(format_args!(
        "All {} processes are ready after {startup_time:.1?}. The staller has the key {staller}.\n",
        devnet.nodes.len()
    ))?;

    let mut syncs = BTreeMap::new();
    let (network, default_timeout) = (devnet.network.clone(), SyncOptions::default().deadline);
    let run_phone = |title: &str, state_path: Option<&Path>, network: &NetworkFile, timeout| {
        interrupt.check()?;
        output.print_text(title)?;
        let report = sync_phone(network.clone(), state_path, timeout)?;
        output.print_text(format_args!("{}\n", SyncExplanation(&report).to_string().trim_end()))?;
        anyhow::Ok(report)
    };
    let title = "3. A new phone asks the monitors, and then random peers that they have not marked";
    syncs.insert("new", run_phone(title, None, &network, default_timeout)?);

    let state_path = directory.path().join("phone.state");
    devnet.write_client_state(offline_block_count, &state_path)?;
    let title = format!("4. A phone that missed {} blocks does the same", HumanCount(offline_block_count));
    syncs.insert("returning", run_phone(&title, Some(&state_path), &network, default_timeout)?);

    let short_list =
        NetworkFile { peers: network.peers[HONEST_COUNT - 1..STALLER_INDEX].to_vec(), ..network.clone() };
    let title = format!(
        "5. The worst case: a new phone without monitors asks 1 honest peer and the {HOSTILE_COUNT} hostile ones"
    );
    let unmonitored_list = NetworkFile { roles: Roles::default(), ..short_list.clone() };
    syncs.insert("one_honest_peer", run_phone(&title, None, &unmonitored_list, default_timeout)?);

    devnet.nodes[STALLER_INDEX].kill()?;
    let run_control = || {
        output.print_text(
            "6. The control: without that honest peer and without monitors, a new phone adopts the fork",
        )?;
        let fork_tip = devnet.check_unopposed_fork()?;
        output.print_text(format_args!("It adopted {}, with work {}.\n", fork_tip.hash, fork_tip.work))?;
        anyhow::Ok(fork_tip)
    };
    let control_tip = strategy.has_adoptable_fork().then(run_control).transpose()?;

    devnet.nodes[HONEST_COUNT - 1].kill()?;
    let title = "7. That honest peer is killed. With monitors, a new phone refuses instead";
    let dead_peer_report = run_phone(title, None, &short_list, REFUSAL_TIMEOUT)?;

    let node_count = devnet.nodes.len();
    drop(devnet);
    directory.close().context("cannot remove the demo's directory")?;
    let adopted_tips =
        || syncs.values().map(|report| report.result.as_ref().ok().map(|verified| verified.tip));
    let has_wrong_tip = adopted_tips().flatten().any(|tip| tip != honest_tip)
        || dead_peer_report.result.as_ref().is_ok_and(|verified| verified.tip != honest_tip);
    let (exit_status, status, summary) = if has_wrong_tip {
        (ExitStatus::Failure, "wrong_tip", "A phone adopted a tip other than the honest one.")
    } else if adopted_tips().any(|tip| tip.is_none()) {
        (ExitStatus::Undecided, "undecided", "A phone could not decide. None adopted a wrong tip.")
    } else {
        (ExitStatus::Success, "verified", "Every phone with an honest peer adopted the honest tip.")
    };
    let to_milliseconds = |duration: Duration| duration.as_secs_f64() * 1e3;
    let report = json!({
        "status": status,
        "honest_tip": honest_tip,
        "proof_heights": proof_heights,
        "node_count": node_count,
        "hostile_count": HOSTILE_COUNT + 1,
        "staller": staller,
        "dead_honest_peer": dead_peer_report,
        "strategy": strategy,
        "fork_depth": fork_depth,
        "generation_ms": to_milliseconds(generation_time),
        "startup_ms": to_milliseconds(startup_time),
        "elapsed_ms": to_milliseconds(start.elapsed()),
        "syncs": syncs,
        "control_tip": control_tip,
    });
    let text =
        format!("{summary} Stopped the nodes and removed their files; {:.1?} in all.", start.elapsed());
    output.print_result(&report, text)?;
    Ok(exit_status)
}

#[tokio::main(flavor = "current_thread")]
async fn sync_phone(
    network: NetworkFile,
    state_path: Option<&Path>,
    timeout: Duration,
) -> anyhow::Result<SyncReport> {
    let client = Client::new(network, state_path, ClientOptions::default())?;
    let mut report = client.sync(timeout).await?;
    client.explain_forks(&mut report).await;
    Ok(report)
}
