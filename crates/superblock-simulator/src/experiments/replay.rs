//! One sync of an experiment in detail.

use std::fmt::{self, Write};

use anyhow::{Context, ensure};
use strum::VariantArray;
use superblock_chain::BlockReference;
use superblock_testkit::chains::build_history;
use superblock_wire::Claim;
use tracing::subscriber::{NoSubscriber, with_default};

use super::{
    delay::{self, DELAY_CASES},
    denial::{SYNCS_PER_PHONE, list_attacks, run_phone},
    hostile_pool::{HostilePool, SHORT_BLOCK_COUNT},
    many_forks::ForkMix,
    partition::{Partition, list_partition_cases},
};
use crate::{PeerRole, SimulatedMonitor, SyncPlan, SyncRecord, Trial, plan::RETRY_INTERVAL};

/// An experiment whose syncs can be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[expect(missing_docs, reason = "each variant is the subcommand of its name")]
pub enum ReplayedExperiment {
    Forks,
    RandomPolicy,
    Delay,
    Denial,
    ManyForks,
    Partition,
}

/// Selects one sync.
#[derive(Clone, Copy, Debug)]
pub struct ReplayOptions {
    /// The experiment.
    pub experiment: ReplayedExperiment,
    /// The seed of its run.
    pub seed: u64,
    /// The `supporter_count` of the clients; `None` is the default.
    pub supporter_count: Option<usize>,
    /// Whether lists have monitors, for `forks`, `random-policy` and `denial`.
    pub has_monitors: bool,
    /// The deepest fork, for `forks`.
    pub maximum_depth: u64,
    /// The chain's length, for `many-forks` and `partition`.
    pub block_count: u64,
    /// The index of the trial, or of the report's row.
    pub trial_index: u64,
    /// The sync's index in that trial or row.
    pub sync_index: u64,
}

fn select_row<T: Copy>(rows: &[T], index: u64) -> anyhow::Result<T> {
    let row = rows.get(index as usize).copied();
    row.with_context(|| format!("row {index} does not exist: the experiment has {} rows", rows.len()))
}

fn build_plan(options: ReplayOptions) -> anyhow::Result<SyncPlan> {
    let ReplayOptions { seed, supporter_count, has_monitors, block_count, trial_index, sync_index, .. } =
        options;
    Ok(match options.experiment {
        ReplayedExperiment::Forks | ReplayedExperiment::RandomPolicy => {
            let uses_random_policy = options.experiment == ReplayedExperiment::RandomPolicy;
            let trial = Trial {
                uses_random_policy,
                supporter_count,
                has_monitors,
                ..Trial::build(seed, trial_index, options.maximum_depth)
            };
            trial.run_syncs(sync_index).next().expect("a trial's syncs are endless").0
        }
        ReplayedExperiment::Delay => {
            let case = select_row(&DELAY_CASES, trial_index)?;
            delay::build_sync(&HostilePool::build(seed, supporter_count, SHORT_BLOCK_COUNT), case, sync_index)
        }
        ReplayedExperiment::Denial => {
            let attack = select_row(&list_attacks(), trial_index)?;
            let pool = HostilePool::build(seed, supporter_count, SHORT_BLOCK_COUNT);
            let mut syncs = run_phone(&pool, attack, has_monitors, sync_index / SYNCS_PER_PHONE as u64);
            syncs.nth(sync_index as usize % SYNCS_PER_PHONE).expect("a phone has SYNCS_PER_PHONE syncs").0
        }
        ReplayedExperiment::ManyForks => {
            ensure!(
                block_count >= SHORT_BLOCK_COUNT,
                "--blocks is {block_count}, expected at least {SHORT_BLOCK_COUNT}"
            );
            select_row(ForkMix::VARIANTS, trial_index)?
                .build_sync(&HostilePool::build(seed, supporter_count, block_count), sync_index)
        }
        ReplayedExperiment::Partition => {
            let (work_ratio, phase) = select_row(&list_partition_cases(), trial_index)?;
            Partition::build(&build_history(block_count, seed), work_ratio, seed)
                .build_sync(phase, sync_index)
        }
    })
}

fn describe_tip(plan: &SyncPlan, tip: BlockReference) -> String {
    let text = format!("{:.6} height {} work {}", tip.hash.to_string(), tip.height, tip.work);
    let facts = plan.chains.find_chain(&tip.hash).map(|chain| chain.facts);
    match facts {
        Some(facts) => format!("[{text} real {} fork height {}]", facts.real_work, facts.fork_height),
        None => format!("[{text}]"),
    }
}

fn describe_peer(text: &mut String, plan: &SyncPlan, record: &SyncRecord, index: usize) -> fmt::Result {
    let (peer, role, traffic) = (&plan.setup.peers[index], &plan.roles[index], &record.peers[index]);
    let name = match role {
        PeerRole::Honest(_) => "honest".to_owned(),
        PeerRole::Colluder(_) => "accomplice".to_owned(),
        PeerRole::Hostile(description, timing) => format!("hostile, {description}, {timing:?}"),
    };
    writeln!(
        text,
        "peer {index}: {name}, remembered {}, signing key known {}, relay fault {}, attestation fault {}",
        peer.is_remembered, peer.is_signing_key_known, peer.relay_fault, peer.attestation_fault
    )?;
    for replica in 0..=peer.replicas.len() {
        let route = peer.get_replica(replica);
        write!(
            text,
            "  machine {replica}: round trip {:?}, datagrams {:?}",
            route.round_trip, route.datagrams
        )?;
        if let Some(machine) = role.list_machines().get(replica) {
            let is_timely = plan.list_timely_machines(record, index).any(|(timely, _)| timely == replica);
            let tip = describe_tip(plan, machine.initial_tip);
            write!(
                text,
                ", timely {is_timely}, ready {}, fault {:?}, starts at {tip}",
                machine.is_ready, machine.fault
            )?;
        }
        writeln!(text)?;
    }
    writeln!(
        text,
        "  asked at {:.3?}: {} datagrams, {} connections, {} link resets, {} messages, TCP loss {:?}, longest wait {:.3?}",
        traffic.asked_time,
        traffic.datagrams.len(),
        traffic.connection_count,
        traffic.link_reset_count,
        traffic.message_count,
        traffic.retransmission_delay,
        traffic.measure_longest_wait(RETRY_INTERVAL),
    )?;
    for delivered in &traffic.claims {
        let (tip, time, request_time) =
            (describe_tip(plan, delivered.compute_tip()), delivered.time, delivered.request_time);
        writeln!(
            text,
            "  claim of machine {} at {time:.3?}, requested at {request_time:.3?}: {tip}",
            delivered.replica
        )?;
    }
    for report in record.outcome.peers.iter().filter(|report| report.peer == index) {
        writeln!(
            text,
            "  reported as {:?} {:?}, fault {:?}: {} headers, {} samples",
            report.outcome, report.cause, report.fault, report.header_count, report.sample_count
        )?;
    }
    Ok(())
}

fn describe_monitor(text: &mut String, plan: &SyncPlan, record: &SyncRecord, index: usize) -> fmt::Result {
    let SimulatedMonitor { faulty_keys, down_keys, is_compromised, .. } = &plan.setup.monitors[index];
    writeln!(
        text,
        "monitor {index}: compromised {is_compromised}, faulty keys {faulty_keys:?}, down keys {down_keys:?}"
    )?;
    for delivered in record.attestations.iter().filter(|delivered| delivered.monitor == index) {
        let Claim { tip, is_ready, .. } = delivered.attestation.claim;
        let tip =
            BlockReference { hash: tip.compute_hash(), height: tip.header.height, work: tip.header.work };
        writeln!(
            text,
            "  attestation at {:.3?}, ready {is_ready}: {}",
            delivered.time,
            describe_tip(plan, tip)
        )?;
    }
    Ok(())
}

/// Repeats one sync and describes its peers and its outcome. Only that sync is traced, and not the earlier
/// ones of its phone.
pub fn describe_sync(options: ReplayOptions) -> anyhow::Result<String> {
    let plan = with_default(NoSubscriber::new(), || build_plan(options))?;
    let (setup, record) = (&plan.setup, plan.setup.run_sync());
    let mut text = format!("judgement: {} after {:?}\n", plan.classify_sync(&record), record.elapsed);
    writeln!(
        text,
        "result: {:?}",
        record.outcome.result.as_ref().map(|adopted| describe_tip(&plan, adopted.tip()))
    )?;
    writeln!(text, "download: {} headers, {} bytes", record.outcome.header_count, record.count_bytes())?;
    writeln!(
        text,
        "link: {} bit/s, loss {:.3}, UDP blocked {}, replies {:?}, duplicates {}, resets {}",
        setup.link_bits_per_second,
        setup.loss_probability,
        setup.blocks_udp,
        setup.reply_filter,
        setup.duplicate_probability,
        setup.reset_probability
    )?;
    let stored_tip =
        setup.stored.as_ref().map(|stored| describe_tip(&plan, stored.proof.tip().to_reference()));
    writeln!(
        text,
        "client: {:?}, {} direct peers, suspensions {:?}, list of {}, skipped {}, stored {stored_tip:?}",
        setup.options.transport,
        setup.options.direct_peer_count,
        setup.suspensions,
        setup.peers.len(),
        plan.count_skipped_peers(&record)
    )?;
    (0..setup.monitors.len()).try_for_each(|index| describe_monitor(&mut text, &plan, &record, index))?;
    plan.list_awaited_peers(&record)
        .into_iter()
        .try_for_each(|index| describe_peer(&mut text, &plan, &record, index))?;
    Ok(text)
}
