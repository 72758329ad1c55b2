//! Entries and *down* peers whose keys are not drawn: what an honest one protects, and what a hostile one costs.

use std::time::Duration;

use superblock_client_core::sync::Transport;
use superblock_simulator::{SimulatedMonitor, SimulatedPeer, SyncSetup, is_round};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, Strategy},
    chains::{build_branch, build_false_claim},
};
use superblock_wire::datagram::DatagramRequest;

use super::{LIST_LENGTH, fill_list, set_up_clients};
use crate::fixture::*;

const HOSTILE_COUNT: usize = 7;

fn list_hostile_nodes() -> Vec<(String, SimulatedPeer)> {
    let cases = Strategy::ALL
        .iter()
        .flat_map(|strategy| strategy.list_faults().iter().map(|fault| (*strategy, *fault)));
    let adversaries = cases.zip(0..).map(|((strategy, fault), seed)| {
        let options = AdversaryOptions {
            fault: Some(fault),
            fork_depth: 1000,
            ..AdversaryOptions::new(strategy, seed)
        };
        let adversary = Adversary::build(options, HONEST.view().clone()).unwrap();
        (format!("{strategy} {}", adversary.variant()), SimulatedPeer::from_adversary(&adversary))
    });
    let (heavier, close) = (build_false_claim(&HONEST, 1000, 2.0), build_fork(1000, 950));
    let others = [
        ("staller", stop_after_claim(&heavier)),
        ("flooding staller", stop_after_claim(&heavier).add_flood(200)),
        ("tickets", SimulatedPeer::from_queue(&heavier, |_, _| Duration::from_secs(20))),
        ("close race", SimulatedPeer::from_prover(&close)),
        (
            "dripping close race",
            SimulatedPeer { response_delay: to_duration(280), ..SimulatedPeer::from_prover(&close) },
        ),
        ("unready", SimulatedPeer::from_syncing_prover(&build_fork(500, 0))),
    ];
    adversaries.chain(others.map(|(name, node)| (name.to_owned(), node))).collect()
}

#[track_caller]
fn assert_no_veto(limit_milliseconds: u64, add_node: impl Fn(&mut SyncSetup, &SimulatedPeer)) {
    let mut failures = Vec::new();
    for (name, node) in list_hostile_nodes() {
        for (index, mut setup) in set_up_clients(&fill_list(&[])).into_iter().enumerate() {
            add_node(&mut setup, &node);
            // A machine that says that it is busy gets the whole timeout of a round.
            let limit_milliseconds = if name == "tickets" { 6500 } else { limit_milliseconds };
            let record = setup.run_sync();
            let (result, header_count) =
                (record.outcome.result.map(|chain| chain.tip()), record.outcome.header_count);
            if result != Ok(HONEST.tip())
                || record.elapsed > to_duration(limit_milliseconds)
                || header_count > 650
            {
                let result = result.map(|tip| tip.height);
                failures.push(format!(
                    "{name}, client {index}: {result:?} after {:?}, {header_count} headers",
                    record.elapsed
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{} syncs failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn hostile_down_peers_have_no_veto_and_cost_little_time() {
    assert_no_veto(3000, |setup, node| {
        setup.entries = list_peers(&HONEST, 1);
        setup.peers[..HOSTILE_COUNT].fill(node.clone());
        setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys = (0..HOSTILE_COUNT).collect());
    });
}

#[test]
fn a_hostile_entry_has_no_veto_and_costs_little_time() {
    assert_no_veto(5000, |setup, node| setup.entries = vec![node.clone()]);
}

/// Such a chain answers every sample, because only its last blocks and its proof are forged. Returns the `sewn_block_count` of each
/// sync's forger, with that sync's duration.
fn measure_syncs_with_sewn_chains() -> Vec<(u64, Duration)> {
    let mut durations = Vec::new();
    for seed in 0..24 {
        let options = AdversaryOptions {
            fault: Some(Fault::None),
            fork_depth: 100,
            ..AdversaryOptions::new(Strategy::ChainSewing, seed)
        };
        let adversary = Adversary::build(options, HONEST.view().clone()).unwrap();
        let variant = adversary.variant().to_string();
        let Some(block_count) = variant.split(' ').find_map(|field| field.strip_prefix("sewn_block_count="))
        else {
            continue;
        };
        let mut setup = set_up_clients(&fill_list(&[])).swap_remove(0);
        setup.peers[0] =
            SimulatedPeer::from_adversary(&adversary).alter_datagrams(|_, request, actions| match request {
                DatagramRequest::Data { .. } => Vec::new(),
                _ => actions,
            });
        setup.peers[0].accepts_streams = false;
        setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys = vec![0]);
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        durations.push((block_count.parse().unwrap(), record.elapsed));
    }
    assert!(durations.len() >= 6, "{durations:?}");
    durations
}

/// One sewn block lies on top of the honest tip. More are a fork that has really outmined it.
#[test]
fn a_sewn_block_delays_no_sync_by_2_s_and_a_sewn_fork_by_one_timeout_more() {
    let durations = measure_syncs_with_sewn_chains();
    assert!(durations.iter().any(|(block_count, _)| *block_count == 1), "{durations:?}");
    for (block_count, duration) in durations {
        let limit = to_duration(2000) + ROUND_TIMEOUT * u32::from(block_count > 1);
        assert!(duration < limit, "{block_count} blocks: {duration:?}");
    }
}

/// Until its proof arrives, it answers like the honest peer of `a_short_heavier_fork_gets_5_s_for_its_proof`.
#[test]
#[should_panic(expected = "T75: ")]
fn a_down_peer_with_a_sewn_chain_delays_no_sync_by_2_s() {
    for (block_count, duration) in measure_syncs_with_sewn_chains() {
        assert!(
            duration < to_duration(2000),
            "T75: {block_count} sewn blocks have delayed a sync by {duration:?}"
        );
    }
}

/// It answers like the honest entry of `the_rounds_of_a_slow_heavier_entry_may_exceed_5_s_in_an_unattested_sync`.
#[test]
#[should_panic(expected = "T75: ")]
fn the_rounds_of_a_slow_entry_share_one_timeout_in_an_unattested_sync() {
    let entry = SimulatedPeer::from_prover(&HONEST);
    let options = AdversaryOptions {
        fault: Some(Fault::None),
        fork_depth: 100,
        ..AdversaryOptions::new(Strategy::ChainSewing, 89)
    };
    let forger = SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap());
    let delay = to_duration(4000);
    let forger = forger.delay_messages(move |message, _| delay * u32::from(is_round(message)));
    for setup in set_up_clients(&fill_list(&[]))
        .into_iter()
        .filter(|setup| setup.options.transport == Transport::Streams)
    {
        let monitors = vec![SimulatedMonitor::new(SimulatedPeer::new_silent()); 3];
        let [control, record] = [&entry, &forger].map(|entry| {
            SyncSetup { monitors: monitors.clone(), entries: vec![entry.clone()], ..setup.clone() }.run_sync()
        });
        assert_adopts_honest_tip(&record);
        assert!(record.elapsed < control.elapsed + 6 * ROUND_TIMEOUT, "{:?}", record.elapsed);
        assert!(
            record.elapsed < control.elapsed + ROUND_TIMEOUT + to_duration(2500),
            "T75: a slow entry has delayed a sync to {:?} against {:?}",
            record.elapsed,
            control.elapsed
        );
    }
}

/// The forger claims more work than the honest chain has, and the monitors attest that.
#[test]
fn an_honest_entry_or_down_peer_exposes_inflated_work() {
    let mut control_count = 0;
    for (strategy, seed) in [Strategy::InflatedWork, Strategy::InflatedSuperblocks]
        .into_iter()
        .flat_map(|strategy| (0..12).map(move |seed| (strategy, seed)))
    {
        let options = AdversaryOptions {
            fault: Some(Fault::None),
            fork_depth: 200,
            ..AdversaryOptions::new(strategy, seed)
        };
        let forger =
            SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap());
        let mut setup = SyncSetup::new(&HONEST, vec![forger.clone(); LIST_LENGTH]).with_monitors(&HONEST);
        setup.monitors.fill(SimulatedMonitor {
            down_keys: vec![0],
            is_compromised: true,
            ..SimulatedMonitor::new(forger)
        });
        control_count += usize::from(
            setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip().work > HONEST.tip().work),
        );
        let mut with_entry = setup.clone();
        (with_entry.entries, setup.peers[0]) = (list_peers(&HONEST, 1), SimulatedPeer::from_prover(&HONEST));
        for setup in [with_entry, setup] {
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert!(result.is_err() || result == Ok(HONEST.tip()), "{strategy}, seed {seed}: {result:?}");
        }
    }
    assert!(control_count > 0, "no forger wins without the honest machine");
}

#[test]
fn an_entry_up_to_k_blocks_behind_is_not_asked_for_its_claim() {
    for depth in [0, 1, 32] {
        let entry = SimulatedPeer::from_tip_change(
            &build_branch(&HONEST, HONEST_HEIGHT - depth, 0, 0),
            to_duration(100),
            &HONEST,
        );
        for setup in set_up_clients(&fill_list(&[])) {
            let record = SyncSetup { entries: vec![entry.clone()], ..setup }.run_sync();
            assert_adopts_honest_tip(&record);
            let entry = &record.entries[0];
            assert!(entry.claims.is_empty(), "depth {depth}");
            assert!(
                !entry.datagrams.iter().any(|(_, request)| matches!(request, DatagramRequest::Claim { .. }))
            );
        }
    }
}

/// The tip in the entry's hello is none of the winner's last blocks.
#[test]
fn an_entry_with_a_queue_gives_its_claim_in_the_relay_request() {
    let sibling = build_fork(3, 1);
    let entry = SimulatedPeer::from_queue(&sibling, |now, _| to_duration(800).saturating_sub(now));
    for mut setup in set_up_clients(&fill_list(&[])).into_iter().step_by(2) {
        (setup.entries, setup.options.has_used_datagrams) = (vec![entry.clone()], true);
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        let entry = &record.entries[0];
        assert!(entry.claims.iter().any(|claim| claim.compute_tip() == sibling.tip()));
        assert!(!entry.datagrams.iter().any(|(_, request)| matches!(request, DatagramRequest::Claim { .. })));
    }
}

/// Idle entries together can overload it.
#[test]
fn a_live_down_peer_is_asked_only_through_an_idle_listed_entry() {
    for mut setup in set_up_clients(&fill_list(&[])) {
        (setup.entries, setup.options.has_used_datagrams) = (list_peers(&HONEST, 1), true);
        setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys = vec![0]);
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        let peer = &record.peers[0];
        assert_eq!((peer.claims.len(), peer.datagrams.len(), peer.connection_count), (1, 0, 0));
    }
}
