//! The targets for 24 peers and 3 monitors on 100 ms links, once the monitors have had the time to probe and to read complaints.

use std::time::Duration;

use clap::ValueEnum;
use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use strum::VariantArray;
use superblock_simulator::{FOREVER, SimulatedMonitor, SimulatedPeer, SyncSetup};
use superblock_testkit::{
    adversary::{
        Action, Adversary, AdversaryOptions, AttestationFault, DatagramFault, Fault, RelayFault, Strategy,
    },
    chains::{build_branch, build_false_claim, build_stored_chain},
    percentile::compute_percentiles,
};
use superblock_wire::{Request, datagram::DatagramRequest};

use super::fill_list;
use crate::fixture::*;

const HOSTILE_COUNT: usize = 7;
const HOSTILE_LIMIT: Duration = Duration::from_secs(2);
const FAILURE_LIMIT: Duration = Duration::from_secs(1);

/// The results of some syncs.
#[derive(Debug, Default)]
struct Tally {
    seconds: Vec<f64>,
    refusals: Vec<String>,
    slowest: (Duration, String),
}

/// Returns a list with `peers`, whose monitors have probed it.
fn set_up_network(peers: &[SimulatedPeer]) -> SyncSetup {
    let peers = fill_list(peers).into_iter().enumerate();
    let peers = peers.map(|(index, peer)| SimulatedPeer { key_index: Some(index), ..peer });
    SyncSetup::new(&HONEST, peers.collect()).with_probing_monitors(&HONEST)
}

impl Tally {
    /// Adds `sync_count` random draws from `network`. A sync whose complaints lead to a first mark precedes those that count.
    fn add_syncs(&mut self, name: &str, mut network: SyncSetup, sync_count: usize) {
        let (stored, expected_length) =
            (build_stored_chain(&build_fork(4320, 0)), self.seconds.len() + sync_count);
        for seed in self.seconds.len() as u64.. {
            network.peers.shuffle(&mut Pcg64Mcg::seed_from_u64(seed));
            (network.seed, network.stored) = (seed, (seed % 4 > 0).then(|| stored.clone()));
            let record = network.run_sync();
            if record.outcome.result.is_ok() {
                assert_adopts_honest_tip(&record);
            }
            if network.apply_complaints(&record, &HONEST) {
                continue;
            }
            let name = format!("{name}, seed {seed}");
            self.refusals.extend(record.outcome.result.err().map(|reason| format!("{name}: {reason}")));
            self.slowest = self.slowest.clone().max((record.elapsed, name));
            self.seconds.push(record.elapsed.as_secs_f64());
            if self.seconds.len() == expected_length {
                break;
            }
        }
    }

    #[track_caller]
    fn assert_targets(&self, refusal_limit_percent: usize, time_limit: Duration) {
        let [median, p99] = compute_percentiles(self.seconds.iter().copied(), [50, 99]);
        let summary = format!(
            "{} syncs, median {median} s, p99 {p99} s, slowest {:?}, refusals {:?}",
            self.seconds.len(),
            self.slowest,
            self.refusals
        );
        assert!(100 * self.refusals.len() <= refusal_limit_percent * self.seconds.len(), "{summary}");
        assert!(p99 < time_limit.as_secs_f64(), "{summary}");
    }
}

/// Asserts the target in each of `networks` by itself.
#[track_caller]
fn assert_hostile_target(networks: impl IntoIterator<Item = (String, SyncSetup)>, sync_count: usize) {
    for (name, network) in networks {
        let mut tally = Tally::default();
        tally.add_syncs(&name, network, sync_count);
        tally.assert_targets(1, HOSTILE_LIMIT);
    }
}

/// Returns a list with 7 peers of the adversary with `options`. As entries, they have each fault in turn.
fn set_up_attack(options: AdversaryOptions) -> (String, SyncSetup) {
    let adversary =
        Adversary::build(AdversaryOptions { fork_depth: 1000, ..options }, HONEST.view().clone()).unwrap();
    let faults =
        AttestationFault::VARIANTS.iter().cycle().skip(adversary.options().seed as usize).take(HOSTILE_COUNT);
    let peers = faults.map(|fault| SimulatedPeer {
        attestation_fault: *fault,
        ..SimulatedPeer::from_adversary(&adversary)
    });
    (
        format!("{} {}", adversary.options().strategy, adversary.variant()),
        set_up_network(&Vec::from_iter(peers)),
    )
}

#[test]
fn seven_peers_with_any_strategy_and_fault_meet_the_target() {
    let cases = Strategy::ALL
        .iter()
        .flat_map(|strategy| strategy.list_faults().iter().map(|fault| (*strategy, *fault)));
    let options = cases.zip(0..).map(|((strategy, fault), seed)| AdversaryOptions {
        fault: Some(fault),
        ..AdversaryOptions::new(strategy, seed)
    });
    assert_hostile_target(options.map(set_up_attack), 10);
}

#[test]
fn seven_peers_with_any_datagram_fault_meet_the_target() {
    for strategy in [Strategy::Impostor, Strategy::InflatedWork] {
        let options = DatagramFault::value_variants().iter().zip(0..).map(|(fault, seed)| AdversaryOptions {
            datagram_fault: Some(*fault),
            ..AdversaryOptions::new(strategy, seed)
        });
        assert_hostile_target(options.map(set_up_attack), 10);
    }
}

fn build_staller(index: usize) -> SimulatedPeer {
    stop_after_claim(&build_false_claim(&HONEST, 1000 + 100 * index as u64, 2.0))
}

/// A hostile entry can be nearer than any honest one.
#[test]
fn seven_stallers_with_any_fault_as_entries_meet_the_target() {
    let staller = build_staller(0);
    for (fault, round_trip) in
        AttestationFault::VARIANTS.iter().flat_map(|fault| [(*fault, 5), (*fault, 100)])
    {
        let peer = SimulatedPeer {
            attestation_fault: fault,
            round_trip: to_duration(round_trip),
            ..staller.clone()
        };
        assert_hostile_target(
            [(format!("{fault} at {round_trip} ms"), set_up_network(&vec![peer; HOSTILE_COUNT]))],
            100,
        );
    }
}

#[test]
fn seven_peers_that_withhold_the_honest_tips_data_meet_the_target() {
    let networks =
        RelayFault::VARIANTS.iter().zip([100, 20].into_iter().cycle()).map(|(fault, round_trip)| {
            let peer = SimulatedPeer {
                relay_fault: *fault,
                attestation_fault: AttestationFault::Ignore,
                round_trip: to_duration(round_trip),
                ..stop_after_claim(&HONEST)
            };
            (fault.to_string(), set_up_network(&vec![peer; HOSTILE_COUNT]))
        });
    assert_hostile_target(networks, 200);
}

/// The honest peers are busy, so the sync prefers the idle impostor for its data. The monitors mark the six stallers.
fn run_syncs_with_a_corrupting_entry(has_failed_audit: bool) -> Tally {
    let options = AdversaryOptions {
        fault: Some(Fault::Delay),
        datagram_fault: Some(DatagramFault::CorruptData),
        ..AdversaryOptions::new(Strategy::Impostor, 2)
    };
    let impostor = SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap());
    let staller = SimulatedPeer { attestation_fault: AttestationFault::OmitAll, ..build_staller(0) };
    let busy = SimulatedPeer::from_prover(&HONEST).add_overload_marks();
    let mut network = set_up_network(&[vec![impostor], vec![staller; 6], vec![busy; 17]].concat());
    let marks = (1..7).partition(|_| has_failed_audit);
    network
        .monitors
        .iter_mut()
        .for_each(|monitor| (monitor.faulty_keys, monitor.down_keys) = Clone::clone(&marks));
    let mut tally = Tally::default();
    tally.add_syncs("corrupt data", network, 300);
    tally
}

/// A monitor names a staller that it reaches as faulty after three audits.
#[test]
fn an_entry_that_corrupts_its_data_on_a_busy_network_causes_no_refusal() {
    run_syncs_with_a_corrupting_entry(true).assert_targets(0, HOSTILE_LIMIT);
}

/// Each gets a round's whole timeout, like the swamped side of a partition.
#[test]
#[should_panic(expected = "T75: ")]
fn stallers_that_no_monitor_reaches_meet_the_target_on_a_busy_network() {
    let tally = run_syncs_with_a_corrupting_entry(false);
    tally.assert_targets(0, HOSTILE_LIMIT + ROUND_TIMEOUT);
    let [p99] = compute_percentiles(tally.seconds.iter().copied(), [99]);
    assert!(
        p99 < HOSTILE_LIMIT.as_secs_f64(),
        "T75: marked stallers delay the syncs of a busy network: p99 {p99} s"
    );
}

#[test]
fn peers_that_stall_only_phones_are_marked_after_complaints() {
    let mut network =
        set_up_network(&Vec::from_iter((0..HOSTILE_COUNT).map(build_staller))).with_monitors(&HONEST);
    let record = network.run_sync();
    assert_refuses(&record, "silent_higher_claim");
    assert_eq!(record.complaints.len(), HOSTILE_COUNT * network.monitors.len());
    network.apply_complaints(&record, &HONEST);
    for monitor in &network.monitors {
        let mut keys = monitor.down_keys.clone();
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(0..HOSTILE_COUNT));
    }
    assert_hostile_target([("marked".to_owned(), network)], 100);
}

/// Six peers claim siblings of the honest tip, which no monitor marks. The staller's claim arrives after theirs are forwarded.
#[test]
fn harmless_claims_do_not_displace_the_complaint_about_a_blocking_one() {
    let siblings = (0..6).map(|seed| SimulatedPeer {
        round_trip: to_duration(5),
        ..stop_after_claim(&build_branch(&HONEST, HONEST_HEIGHT - 1, 1, 100 + seed))
    });
    let staller = SimulatedPeer { response_delay: to_duration(2000), ..build_staller(0) };
    let mut network =
        set_up_network(&Vec::from_iter([staller].into_iter().chain(siblings))).with_monitors(&HONEST);
    let record = network.run_sync();
    assert_refuses(&record, "silent_higher_claim");
    network.apply_complaints(&record, &HONEST);
    assert!(network.monitors.iter().all(|monitor| monitor.down_keys == [0]), "{:?}", record.complaints);
}

#[test]
fn peers_that_lie_only_to_phones_meet_the_target() {
    let liars = [
        ("fork", SimulatedPeer::from_prover(&LIGHTER)),
        ("silent fork", stop_after_claim(&LIGHTER)),
        ("slow fork", delay_rounds(&build_fork(2000, 1500), to_duration(4700))),
        ("close race", SimulatedPeer::from_prover(&build_fork(1000, 950))),
        ("lighter false claim", stop_after_claim(&build_false_claim(&HONEST, 3000, 0.9))),
        ("heavier false claim", SimulatedPeer::from_prover(&build_false_claim(&HONEST, 3000, 2.0))),
        ("stale", stop_after_claim(&build_fork(500, 0))),
        ("unready", SimulatedPeer::from_syncing_prover(&build_fork(500, 0))),
    ];
    let networks = liars.map(|(name, peer)| {
        (name.to_owned(), set_up_network(&vec![peer; HOSTILE_COUNT]).with_monitors(&HONEST))
    });
    assert_hostile_target(networks, 30);
}

/// Such a peer answers every relay and monitor, whose simulated requests have the default tag or nonce.
fn build_peer_that_ignores_phones() -> SimulatedPeer {
    SimulatedPeer::from_prover(&HONEST)
        .alter_datagrams(|_, request, actions| match request {
            DatagramRequest::Claim { tag, .. } if *tag == Default::default() => actions,
            _ => Vec::new(),
        })
        .alter_responses(|_, request, actions| match request {
            Request::SignedClaim { nonce } if *nonce == [0; 16] => actions,
            _ => vec![Action::StaySilent],
        })
}

#[test]
fn peers_that_ignore_only_phones_meet_the_target() {
    let network = set_up_network(&vec![build_peer_that_ignores_phones(); HOSTILE_COUNT]);
    assert!(network.monitors.iter().all(|monitor| monitor.down_keys.is_empty()));
    assert_hostile_target([("silent".to_owned(), network)], 100);
}

#[test]
#[should_panic(expected = "K26: a second machine that ignores only phones delays their syncs")]
fn second_machine_that_ignores_only_phones_delays_no_sync() {
    let peer = SimulatedPeer {
        replicas: vec![build_peer_that_ignores_phones()],
        ..SimulatedPeer::from_prover(&HONEST)
    };
    let mut tally = Tally::default();
    tally.add_syncs("second machine", set_up_network(&[peer]), 20);
    assert!(
        tally.slowest.0 < HOSTILE_LIMIT,
        "K26: a second machine that ignores only phones delays their syncs: {tally:?}"
    );
}

#[test]
#[should_panic(expected = "K25: one dead and one compromised monitor of three make syncs refuse")]
fn one_dead_and_one_compromised_monitor_of_three_cause_no_refusal() {
    let refusals = run_with_faulty_monitors(3).refusals;
    assert!(
        refusals.is_empty(),
        "K25: one dead and one compromised monitor of three make syncs refuse: {refusals:?}"
    );
}

#[test]
fn one_dead_and_one_compromised_monitor_of_five_cause_no_refusal() {
    run_with_faulty_monitors(5).assert_targets(0, HOSTILE_LIMIT);
}

/// Returns syncs with `monitor_count` monitors, of which one is dead and one attests a huge false tip.
fn run_with_faulty_monitors(monitor_count: usize) -> Tally {
    let (mut network, mut tally) = (set_up_network(&[]), Tally::default());
    network.monitors.resize(monitor_count, SimulatedMonitor::from_prover(&HONEST));
    network.monitors[0].node = SimulatedPeer::new_silent();
    network.monitors[1] = SimulatedMonitor {
        is_compromised: true,
        ..SimulatedMonitor::from_prover(&build_false_claim(&HONEST, 3000, 1e9))
    };
    tally.add_syncs("two faulty monitors", network, 10);
    tally
}

#[test]
fn one_compromised_monitor_changes_nothing() {
    let stallers = Vec::from_iter((0..HOSTILE_COUNT).map(build_staller));
    let tips = [
        ("huge", build_false_claim(&HONEST, 3000, 1e9)),
        ("fork", LIGHTER.clone()),
        ("near", build_fork(3, 2)),
        ("genesis", build_fork(HONEST_HEIGHT, 0)),
    ];
    let networks = tips.iter().flat_map(|tip| [(tip, 0..0), (tip, HOSTILE_COUNT..24)]).map(
        |((name, tip), marked_keys)| {
            let (name, mut network) =
                (format!("{name}, marks on {marked_keys:?}"), set_up_network(&stallers));
            network.peers[..HOSTILE_COUNT]
                .iter_mut()
                .for_each(|peer| peer.attestation_fault = AttestationFault::ChooseMajority);
            network.monitors[0] = SimulatedMonitor {
                faulty_keys: marked_keys.collect(),
                is_compromised: true,
                ..SimulatedMonitor::from_prover(tip)
            };
            (name, network)
        },
    );
    assert_hostile_target(networks, 50);
}

#[test]
fn two_dead_or_hung_peers_and_a_dead_monitor_cause_no_refusal_and_cost_less_than_a_second() {
    let nodes = [
        ("off", SimulatedPeer::new_silent()),
        ("closed", SimulatedPeer::new_unreachable()),
        ("hung", start_late(&HONEST, FOREVER)),
    ];
    for (name, node) in nodes {
        let (mut network, mut tally) = (set_up_network(&[node.clone(), node.clone()]), Tally::default());
        network.monitors[0].node = node;
        tally.add_syncs(name, network, 300);
        tally.assert_targets(0, FAILURE_LIMIT);
    }
}

/// Only the dead monitor could complete the majority for that mark.
#[test]
fn a_dead_monitor_and_a_disputed_mark_leave_the_download_at_the_entries_and_add_few_bytes() {
    let stored = Some(build_stored_chain(&build_fork(4320, 0)));
    for (entry_count, seed) in [0, 1, 4].into_iter().flat_map(|count| (0..10).map(move |seed| (count, seed)))
    {
        let entries = list_peers(&HONEST, entry_count);
        let mut setup = SyncSetup { entries, stored: stored.clone(), seed, ..set_up_network(&[]) };
        setup.monitors[1].down_keys = vec![0];
        let usual_count = setup.run_sync().count_bytes();
        setup.monitors[0].node = SimulatedPeer::new_silent();
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 900);
        let (byte_count, name) = (record.count_bytes(), format!("{entry_count} entries, seed {seed}"));
        let mut requests = record.peers.iter().flat_map(|peer| &peer.datagrams);
        assert!(entry_count == 0 || requests.next().is_none(), "{name}: a peer is asked");
        assert!(byte_count < usual_count + 1000, "{name}: {byte_count} bytes instead of {usual_count}");
    }
}

#[test]
fn a_dead_monitor_and_a_disputed_mark_leave_the_download_at_a_busy_entry() {
    for seed in 0..10 {
        let entries = vec![SimulatedPeer::from_prover(&HONEST).add_overload_marks()];
        let mut setup = SyncSetup { entries, seed, ..set_up_network(&[]) };
        (setup.monitors[0].node, setup.monitors[1].down_keys) = (SimulatedPeer::new_silent(), vec![0]);
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        for (_, request) in record.peers.iter().flat_map(|peer| &peer.datagrams) {
            assert!(
                matches!(request, DatagramRequest::Hello { .. } | DatagramRequest::Attest { .. }),
                "seed {seed}: {request:?}"
            );
        }
        assert!(record.monitors[0].datagrams.is_empty());
    }
}

#[test]
fn hostile_listed_entries_cannot_hide_the_monitor_that_completes_a_mark() {
    let entry = SimulatedPeer {
        attestation_fault: AttestationFault::ChooseMajority,
        ..SimulatedPeer::from_prover(&HONEST)
    };
    let networks = (0..3).map(|index| {
        let stallers = [build_staller(0), build_staller(1)];
        let mut network = SyncSetup { entries: vec![entry.clone(); 4], ..set_up_network(&stallers) };
        network.monitors[index] =
            SimulatedMonitor { is_compromised: true, ..SimulatedMonitor::from_prover(&HONEST) };
        (format!("monitor {index}"), network)
    });
    assert_hostile_target(networks, 20);
}

#[test]
fn syncs_verify_while_all_monitors_are_dead_or_unready() {
    for node in [SimulatedPeer::new_silent(), SimulatedPeer::from_syncing_prover(&LIGHTER)] {
        let (mut network, mut tally) = (set_up_network(&[]), Tally::default());
        network.monitors.fill(SimulatedMonitor::new(node));
        tally.add_syncs("no monitor", network, 20);
        tally.assert_targets(0, to_duration(2500));
    }
}

#[test]
fn hostile_listed_entries_meet_the_target() {
    let networks = AttestationFault::VARIANTS.iter().map(|fault| {
        let entry = SimulatedPeer { attestation_fault: *fault, ..SimulatedPeer::from_prover(&LIGHTER) };
        let network =
            SyncSetup { entries: vec![entry; 4], ..set_up_network(&[build_staller(0), build_staller(1)]) };
        (fault.to_string(), network)
    });
    assert_hostile_target(networks, 10);
}
