//! Tickets, and entries that abuse them. Each test has several seeds, because the entry is random.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use superblock_client_core::sync::{Transport, UndecidedReason};
use superblock_proof::Prover;
use superblock_responder::AdmissionStage;
use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{Action, RelayFault},
    chains::{build_false_claim, build_stored_chain},
};
use superblock_wire::{
    Request, Response, StreamHello,
    datagram::{DatagramReply, DatagramRequest},
    encode,
};

use crate::{datagrams::setup::set_up_both_clients, fixture::*};

const LIST_LENGTH: usize = 24;
const HOSTILE_COUNT: usize = 7;

/// Returns an honest node whose queue ends at `end_seconds`.
fn build_queueing_peer(end_seconds: u64) -> SimulatedPeer {
    SimulatedPeer::from_queue(&HONEST, move |now, _| Duration::from_secs(end_seconds).saturating_sub(now))
}

/// Returns [`HOSTILE_COUNT`] of `hostile`, and then `honest` ones.
fn mix_peers(hostile: &SimulatedPeer, honest: &SimulatedPeer) -> Vec<SimulatedPeer> {
    [vec![hostile.clone(); HOSTILE_COUNT], vec![honest.clone(); LIST_LENGTH - HOSTILE_COUNT]].concat()
}

fn shuffle_peers(setup: &mut SyncSetup) {
    setup.peers.shuffle(&mut StdRng::seed_from_u64(setup.seed));
}

fn run_syncs(
    peers: Vec<SimulatedPeer>,
    sync_count: u64,
    configure: impl Fn(&mut SyncSetup),
) -> Vec<SyncRecord> {
    let setups = set_up_both_clients(peers);
    let run_sync = |(setup, seed): (&SyncSetup, u64)| {
        let mut setup = SyncSetup { seed, ..setup.clone() };
        setup.options.has_used_datagrams = true;
        configure(&mut setup);
        setup.run_sync()
    };
    setups.iter().cycle().zip(0..sync_count).map(run_sync).collect()
}

fn remember_blocked_udp(setup: &mut SyncSetup) {
    (setup.blocks_udp, setup.options.defers_datagrams) = (true, true);
    (setup.options.transport, setup.options.direct_peer_count) = (Transport::Streams, 1);
}

fn list_datagrams(record: &SyncRecord) -> Vec<&(Duration, DatagramRequest)> {
    record.peers.iter().flat_map(|peer| &peer.datagrams).collect()
}

fn count_claim_requests(record: &SyncRecord) -> usize {
    list_datagrams(record)
        .iter()
        .filter(|(_, request)| matches!(request, DatagramRequest::Claim { .. }))
        .count()
}

fn count_connects(record: &SyncRecord) -> usize {
    record.peers.iter().map(|peer| peer.connection_count).sum()
}

#[test]
fn an_admitted_sync_needs_only_its_entry() {
    for record in run_syncs(vec![build_queueing_peer(0); LIST_LENGTH], 20, |_| {}) {
        assert_adopts_honest_tip(&record);
        assert_eq!(record.peers[record.outcome.entry.unwrap().peer].datagrams.len(), 3);
        assert_eq!((list_datagrams(&record).len(), count_connects(&record)), (3, 0));
        assert_eq!((record.outcome.round_trip_count, record.outcome.queued_duration), (2, Duration::ZERO));
    }
}

#[test]
fn with_listed_entries_only_an_omitted_peer_is_asked_directly() {
    let add_entries = |setup: &mut SyncSetup| setup.entries = list_peers(&HONEST, 2);
    let add_roles = |setup: &mut SyncSetup| {
        *setup = setup.clone().with_monitors(&HONEST);
        add_entries(setup);
    };
    let use_streams = |setup: &mut SyncSetup| {
        setup.options.transport = Transport::Streams;
        add_entries(setup);
    };
    for configure in [&add_entries as &dyn Fn(&mut SyncSetup), &add_roles, &use_streams] {
        for record in run_syncs(list_peers(&HONEST, LIST_LENGTH), 10, configure) {
            assert_adopts_honest_tip(&record);
            let peers = &record.peers[..LIST_LENGTH];
            assert!(peers.iter().all(|peer| peer.datagrams.is_empty() && peer.connection_count == 0));
        }
    }
    for record in run_syncs([list_silent_peers(1), list_peers(&HONEST, 7)].concat(), 10, add_entries) {
        assert_adopts_honest_tip(&record);
        assert!(record.peers[0].datagrams.len() >= 3 && record.peers[0].connection_count > 0);
    }
}

#[test]
fn a_queued_sync_sends_nothing_until_its_ticket_is_due() {
    for record in run_syncs(vec![build_queueing_peer(30); LIST_LENGTH], 10, |_| {}) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 30_500);
        let datagrams = list_datagrams(&record);
        assert!(!datagrams.iter().any(|(time, _)| (to_duration(600)..to_duration(30_000)).contains(time)));
        assert_eq!((datagrams.len(), count_connects(&record)), (5, 0));
        assert!(record.outcome.queued_duration.abs_diff(to_duration(30_000)) < to_duration(100));
        assert!(record.timeout_count <= 16, "timeout_count is {}", record.timeout_count);
    }
}

#[test]
fn a_sync_without_udp_or_with_monitors_waits_for_its_ticket_too() {
    let peers = vec![build_queueing_peer(30); LIST_LENGTH];
    let add_monitors = |setup: &mut SyncSetup| *setup = setup.clone().with_monitors(&HONEST);
    for record in
        [run_syncs(peers.clone(), 10, remember_blocked_udp), run_syncs(peers, 10, add_monitors)].concat()
    {
        assert_adopts_honest_tip(&record);
        assert!((to_duration(30_000)..to_duration(31_000)).contains(&record.elapsed), "{:?}", record.elapsed);
        assert_eq!(count_claim_requests(&record), 0);
        assert!(count_connects(&record) <= 5, "{} connects", count_connects(&record));
    }
}

#[test]
fn after_any_wait_the_attested_tip_is_fetched_with_the_claims() {
    let peers = [400, 30_000].map(|milliseconds| {
        SimulatedPeer::from_queue(&HONEST, move |now, _| to_duration(milliseconds).saturating_sub(now))
    });
    let add_monitors = |setup: &mut SyncSetup| *setup = setup.clone().with_monitors(&HONEST);
    for record in peers.into_iter().flat_map(|peer| run_syncs(vec![peer; LIST_LENGTH], 10, add_monitors)) {
        assert_adopts_honest_tip(&record);
        let datagrams = list_datagrams(&record);
        let [.., (update_time, DatagramRequest::Data { .. }), (relay_time, DatagramRequest::Relay { .. })] =
            record.peers[record.outcome.entry.unwrap().peer].datagrams[..]
        else {
            panic!("{datagrams:?}")
        };
        assert!(update_time.abs_diff(relay_time) < to_duration(20), "{datagrams:?}");
    }
}

#[test]
fn a_wait_beyond_the_deadline_is_refused_at_once_with_its_due_time() {
    let peers = vec![build_queueing_peer(100); LIST_LENGTH];
    for record in [run_syncs(peers.clone(), 10, |_| {}), run_syncs(peers, 10, remember_blocked_udp)].concat()
    {
        assert_refuses(&record, "overloaded");
        assert_ends_within(&record, 1000);
        let retry_time = record.elapsed + record.outcome.retry_after.unwrap();
        assert!((to_duration(100_000)..to_duration(100_100)).contains(&retry_time), "{retry_time:?}");
    }
}

#[test]
fn a_ticket_that_follows_the_admission_times_no_peer_out() {
    let peer = SimulatedPeer::from_queue(&HONEST, |now, stage| match stage {
        AdmissionStage::Request => Duration::from_secs(25).saturating_sub(now),
        _ => Duration::ZERO,
    });
    // The further hellos are admitted too, so the sync gets up to five tickets.
    for record in run_syncs(vec![peer; LIST_LENGTH], 10, |_| {}) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 26_000);
        assert!(
            record.outcome.peers.len() == 8 && record.outcome.peers.iter().all(|peer| peer.fault.is_none())
        );
        assert!(list_datagrams(&record).len() <= 12, "{:?}", list_datagrams(&record));
    }
}

/// Three random entries are all hostile in 10 of 600 syncs.
#[test]
#[should_panic(expected = "T68: ")]
fn hostile_entries_that_refuse_or_delay_cost_little() {
    type GetWait = fn(Duration, AdmissionStage) -> Duration;
    let strategies: [GetWait; 4] = [
        |_, _| Duration::from_secs(900),
        |_, _| Duration::from_secs(20),
        |_, _| to_duration(300),
        |_, stage| if stage == AdmissionStage::Hello { Duration::ZERO } else { Duration::from_secs(900) },
    ];
    let mut maximum_late_count = 0;
    for (index, get_wait) in strategies.into_iter().enumerate() {
        let peers =
            mix_peers(&SimulatedPeer::from_queue(&HONEST, get_wait), &SimulatedPeer::from_prover(&HONEST));
        let records = run_syncs(peers, 600, shuffle_peers);
        records.iter().filter(|record| record.outcome.result.is_ok()).for_each(assert_adopts_honest_tip);
        let is_late =
            |record: &&SyncRecord| record.outcome.result.is_err() || record.elapsed > to_duration(2500);
        let late_times = Vec::from_iter(records.iter().filter(is_late).map(|record| record.elapsed));
        assert!(late_times.len() <= 18, "strategy {index}: {late_times:?}");
        maximum_late_count = maximum_late_count.max(late_times.len());
    }
    assert!(maximum_late_count <= 6, "T68: {maximum_late_count} of 600 syncs are late, expected at most 1%");
}

/// Returns entries that admit every sync, and then omit its claims, ignore it, or withhold its data.
fn list_lures(is_busy: bool) -> [SimulatedPeer; 3] {
    let peer = SimulatedPeer::from_prover(&HONEST);
    let peer = if is_busy { peer.add_overload_marks() } else { peer }.withhold_data_from(Duration::ZERO);
    [RelayFault::OmitAll, RelayFault::Ignore, RelayFault::None]
        .map(|relay_fault| SimulatedPeer { relay_fault, ..peer.clone() })
}

#[test]
#[should_panic(expected = "T68: ")]
fn hostile_entries_that_admit_and_omit_cost_little() {
    let mut maximum_late_count = 0;
    for (index, lure) in [list_lures(false), list_lures(true)].concat().iter().enumerate() {
        let records = run_syncs(mix_peers(lure, &SimulatedPeer::from_prover(&HONEST)), 100, shuffle_peers);
        records.iter().for_each(assert_adopts_honest_tip);
        let late_count = records.iter().filter(|record| record.elapsed > to_duration(4000)).count();
        assert!(late_count <= 7, "lure {index}: late_count is {late_count}");
        maximum_late_count = maximum_late_count.max(late_count);
    }
    assert!(maximum_late_count <= 3, "T68: {maximum_late_count} of 100 syncs are late, expected at most 3");
}

#[test]
#[should_panic(expected = "T68: ")]
fn a_lured_sync_falls_back_on_its_ticket() {
    let (mut longest_time, mut maximum_connect_count) = (Duration::ZERO, 0);
    for (index, lure) in [list_lures(false), list_lures(true)].concat().iter().enumerate() {
        for record in run_syncs(mix_peers(lure, &build_queueing_peer(20)), 40, shuffle_peers) {
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, 25_000);
            let (datagram_count, connect_count) = (list_datagrams(&record).len(), count_connects(&record));
            assert!(
                datagram_count <= 30 && connect_count <= 4,
                "lure {index}: {datagram_count}, {connect_count}"
            );
            longest_time = longest_time.max(record.elapsed);
            maximum_connect_count = maximum_connect_count.max(connect_count);
        }
    }
    assert!(
        longest_time <= to_duration(21_000) && maximum_connect_count <= 2,
        "T68: {longest_time:?} and {maximum_connect_count} connects, expected at most 21 s and 2"
    );
}

/// The honest peers are too overloaded to answer. Each further packet would keep them so.
#[test]
fn a_lured_sync_asks_each_silent_peer_for_its_claim_at_most_once() {
    let lure = SimulatedPeer { relay_fault: RelayFault::OmitAll, ..SimulatedPeer::from_prover(&LIGHTER) };
    let peers = [vec![lure; 3], vec![start_late(&HONEST, to_duration(7000)); 7]].concat();
    for (setup, seed) in set_up_both_clients(peers).iter().cycle().zip(0..40) {
        let mut setup = SyncSetup { seed, ..setup.clone() };
        setup.options.has_used_datagrams = true;
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        let counts = Vec::from_iter(record.peers[3..].iter().map(|peer| {
            let early_datagrams = peer.datagrams.iter().filter(|(time, _)| *time < to_duration(7000));
            early_datagrams.filter(|(_, request)| matches!(request, DatagramRequest::Claim { .. })).count()
        }));
        assert!(counts.iter().all(|count| *count <= 1), "seed {seed}: {counts:?}");
        // A returning phone asks none of the replacements directly.
        assert!(setup.stored.is_none() || counts[5..] == [0, 0], "seed {seed}: {counts:?}");
    }
}

#[test]
fn a_lured_sync_that_finds_a_busy_entry_takes_its_claims_there() {
    let lure = SimulatedPeer { relay_fault: RelayFault::OmitAll, ..SimulatedPeer::from_prover(&LIGHTER) };
    let honest = build_queueing_peer(0).add_partition(Duration::ZERO..to_duration(3000));
    let peers = [vec![lure; 3], vec![honest; 7]].concat();
    for (setup, seed) in
        set_up_both_clients(peers).iter().filter(|setup| setup.stored.is_some()).cycle().zip(0..40)
    {
        let mut setup = SyncSetup { seed, ..setup.clone() };
        setup.options.has_used_datagrams = true;
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        let mut datagrams = record.peers[3..].iter().flat_map(|peer| &peer.datagrams);
        let late_claim = datagrams.find(|(time, request)| {
            *time >= to_duration(3000) && matches!(request, DatagramRequest::Claim { .. })
        });
        assert_eq!(late_claim, None, "seed {seed}");
    }
}

#[test]
fn a_staller_behind_tickets_is_named_and_complained_about() {
    let false_claim = build_false_claim(&HONEST, 3000, 2.0);
    for wait in [1, 400, 3000, 900_000].map(to_duration) {
        let staller = SimulatedPeer::from_queue(&false_claim, move |_, _| wait);
        let peers = [vec![staller], list_peers(&HONEST, LIST_LENGTH - 1)].concat();
        for record in run_syncs(peers.clone(), 10, |_| {}) {
            assert_blocked_by(&record, [0]);
            assert_ends_within(&record, 14_000);
        }
        for record in run_syncs(peers, 10, |setup| *setup = setup.clone().with_monitors(&HONEST)) {
            assert_blocked_by(&record, [0]);
            assert_eq!(Vec::from_iter(record.complaints.iter().map(|complaint| complaint.peer)), [0; 3]);
        }
    }
}

#[test]
fn a_peer_with_the_attested_tip_is_not_named_for_its_ticket() {
    let peers = oppose_peer(build_queueing_peer(60), 7);
    for record in run_syncs(peers, 10, |setup| *setup = setup.clone().with_monitors(&HONEST)) {
        assert!(record.outcome.is_attested);
        let is_named = matches!(record.outcome.result, Err(UndecidedReason::SilentHigherClaim { .. }));
        assert!(!is_named, "an honest peer is named for its ticket");
        assert_refuses(&record, "overloaded");
    }
}

#[test]
fn slow_honest_peers_are_not_named_beside_hostile_entries_with_tickets() {
    let mut failures = Vec::new();
    for (wait, round_trip) in
        [400, 3000, 20_000, 900_000].into_iter().flat_map(|wait| [(wait, 800), (wait, 1500)])
    {
        let hostile = SimulatedPeer::from_queue(&HONEST, move |_, _| to_duration(wait));
        let honest =
            SimulatedPeer { round_trip: to_duration(round_trip), ..SimulatedPeer::from_prover(&HONEST) };
        for deadline in [10_000, 45_000] {
            let records = run_syncs(mix_peers(&hostile, &honest), 40, |setup| {
                shuffle_peers(setup);
                setup.options.deadline = to_duration(deadline);
            });
            let reasons = records.into_iter().filter_map(|record| record.outcome.result.err());
            let named = reasons.filter(|reason| matches!(reason, UndecidedReason::SilentHigherClaim { .. }));
            failures.extend(named.map(|reason| (wait, round_trip, deadline, reason)));
        }
    }
    assert_eq!(failures, [], "(wait, round_trip, deadline, reason)");
}

/// The near peers set the expected round trip, and each round of the others starts with a connect.
#[test]
fn a_distant_honest_majority_is_not_named_beside_a_near_fork_with_tickets() {
    let hostile = SimulatedPeer::from_queue(&LIGHTER, |now, _| to_duration(900).saturating_sub(now));
    for round_trip in [800, 1500] {
        let honest =
            SimulatedPeer { round_trip: to_duration(round_trip), ..SimulatedPeer::from_prover(&HONEST) };
        let records = run_syncs(mix_peers(&hostile, &honest), 60, |setup| {
            shuffle_peers(setup);
            (setup.options.transport, setup.options.deadline) = (Transport::Streams, to_duration(5000));
        });
        for reason in records.into_iter().filter_map(|record| record.outcome.result.err()) {
            assert!(
                !matches!(reason, UndecidedReason::SilentHigherClaim { .. }),
                "{round_trip} ms: {reason:?}"
            );
        }
    }
}

/// A staller can send the same bytes, and the list's publisher needs its name.
#[test]
#[should_panic(expected = "L9: ")]
fn an_honest_peer_against_a_fork_is_not_named_for_its_ticket() {
    for record in run_syncs(oppose_peer(build_queueing_peer(60), 7), 10, |_| {}) {
        let is_named = matches!(record.outcome.result, Err(UndecidedReason::SilentHigherClaim { .. }));
        assert!(!is_named, "L9: an honest peer is named for its ticket");
    }
}

/// Each node has booked too much, so its first ticket is due in the middle of its queue.
#[test]
#[should_panic(expected = "K17: ")]
fn the_advised_retry_follows_a_further_deferral() {
    let queue_end = Duration::from_secs(110);
    let peer = SimulatedPeer::from_queue(&HONEST, move |now, stage| {
        queue_end.saturating_sub(now) / if stage == AdmissionStage::DueTicket { 1 } else { 2 }
    });
    for record in run_syncs(vec![peer; LIST_LENGTH], 4, |_| {}) {
        assert_refuses(&record, "overloaded");
        let retry_time = record.elapsed + record.outcome.retry_after.unwrap();
        assert!(retry_time >= queue_end, "K17: retry_time is {retry_time:?}, expected {queue_end:?}");
    }
}

#[test]
fn a_sync_whose_entry_dies_during_its_wait_draws_with_the_marks() {
    let dying_peer = build_queueing_peer(15).add_outage(Duration::from_secs(5)..Duration::MAX);
    for end_seconds in [15, 30] {
        let peers =
            [vec![dying_peer.clone(); 2], vec![build_queueing_peer(end_seconds); LIST_LENGTH - 2]].concat();
        let records = run_syncs(peers, 60, |setup| {
            *setup = setup.clone().with_monitors(&HONEST);
            setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys.extend([0, 1]));
        });
        let has_returned = |record: &SyncRecord| {
            record.peers[0]
                .datagrams
                .iter()
                .filter(|(_, request)| !matches!(request, DatagramRequest::Claim { .. }))
                .count()
                > 1
        };
        assert!(records.iter().any(has_returned), "no sync had a dying entry");
        for mut record in records {
            assert_adopts_honest_tip(&record);
            // Each down peer gets one request for its claim.
            for peer in &mut record.peers[..2] {
                peer.datagrams
                    .iter()
                    .position(|(_, request)| matches!(request, DatagramRequest::Claim { .. }))
                    .map(|index| peer.datagrams.remove(index));
            }
            assert_eq!(
                (count_claim_requests(&record), count_connects(&record)),
                (0, 0),
                "{:?}",
                record.elapsed
            );
        }
    }
}

#[test]
fn a_sync_whose_entry_dies_during_its_wait_reports_its_next_ticket() {
    let dying_peer = build_queueing_peer(15).add_partition(Duration::from_secs(5)..Duration::from_secs(1000));
    let live_peer = SimulatedPeer::from_queue(&HONEST, |now, _| {
        Duration::from_secs(if now.as_secs() < 5 { 15 } else { 60 }).saturating_sub(now)
    });
    let records = run_syncs([vec![dying_peer; 2], vec![live_peer; LIST_LENGTH - 2]].concat(), 60, |setup| {
        *setup = setup.clone().with_monitors(&HONEST);
        setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys.extend([0, 1]));
    });
    let records = Vec::from_iter(
        records.iter().filter(|record| record.peers[..2].iter().any(|own| own.datagrams.len() > 2)),
    );
    assert!(!records.is_empty(), "no sync had a dying entry");
    for record in records {
        assert_refuses(record, "overloaded");
        let due_time = record.elapsed + record.outcome.retry_after.unwrap();
        assert!(due_time.abs_diff(Duration::from_secs(60)) < to_duration(200), "{due_time:?}");
        let live_count: usize = record.peers[2..].iter().map(|peer| peer.datagrams.len()).sum();
        assert!(live_count <= 3 && count_connects(record) == 0, "{live_count} datagrams");
    }
}

#[test]
fn monitors_let_a_sync_name_a_staller_behind_tickets_on_a_busy_network() {
    let false_claim = build_false_claim(&HONEST, 3000, 2.0);
    let staller = SimulatedPeer::from_queue(&false_claim, |_, _| Duration::from_secs(900));
    let peers = [vec![staller], vec![build_queueing_peer(0); LIST_LENGTH - 1]].concat();
    for record in run_syncs(peers, 10, |setup| *setup = setup.clone().with_monitors(&HONEST)) {
        assert_blocked_by(&record, [0]);
    }
}

#[test]
fn the_only_honest_peer_is_not_overruled_while_its_ticket_is_pending() {
    for wait_seconds in [3, 8, 30] {
        let peers = oppose_peer(build_queueing_peer(wait_seconds), LIST_LENGTH - 1);
        for record in run_syncs(peers, 10, |setup| *setup = setup.clone().with_quorum()) {
            match wait_seconds {
                30 => assert_honest_or_blocked_by(&record, [0]),
                _ => assert_adopts_honest_tip(&record),
            }
        }
    }
}

#[test]
#[should_panic(expected = "L18: ")]
fn failed_relays_cost_one_direct_request_for_each_claim() {
    let mut longest_time = Duration::ZERO;
    for relay_fault in [RelayFault::OmitAll, RelayFault::Ignore] {
        let peer = SimulatedPeer { relay_fault, ..build_queueing_peer(0) };
        for record in run_syncs(vec![peer; LIST_LENGTH], 10, |_| {}) {
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, 5000);
            assert_eq!(count_claim_requests(&record), 8);
            assert!(list_datagrams(&record).len() <= 15 && count_connects(&record) <= 1, "{relay_fault}");
            longest_time = longest_time.max(record.elapsed);
        }
    }
    assert!(longest_time <= to_duration(4000), "L18: longest_time is {longest_time:?}, expected at most 4 s");
}

#[test]
fn a_suspension_during_the_wait_ends_the_sync_without_a_packet() {
    let suspend = |setup: &mut SyncSetup| setup.suspensions = vec![to_duration(2000)..to_duration(25_000)];
    for record in run_syncs(vec![build_queueing_peer(20); LIST_LENGTH], 4, suspend) {
        assert_refuses(&record, "suspended");
        assert_eq!(list_datagrams(&record).len(), 3);
    }
}

/// Returns `peer` with the replies of release 0.4.0, which reads a hello as another request.
fn remove_hellos(peer: SimulatedPeer) -> SimulatedPeer {
    let SimulatedPeer { accept_connection, answer_datagram, .. } = peer;
    let accept_connection = move |context| {
        let mut respond = accept_connection(context);
        Box::new(move |context, request: &Request| {
            let mut actions = respond(context, request);
            if StreamHello::find_in_request(request).is_some() {
                actions[0] = Action::Send(encode(&Response::Pending(vec![false])));
            }
            actions
        }) as _
    };
    SimulatedPeer::new(accept_connection, move |context, datagram| match DatagramRequest::decode(datagram) {
        Some(DatagramRequest::Hello { tag, nonce, .. }) => {
            let actions =
                answer_datagram(context, &DatagramRequest::Claim { tag, nonce, stripe: None }.encode());
            assert!(matches!(
                actions[0].get_message().and_then(DatagramReply::decode),
                Some(DatagramReply::Claim { .. })
            ));
            actions
        }
        _ => answer_datagram(context, datagram),
    })
}

#[test]
fn nodes_of_release_0_4_are_entries_too() {
    let (new, old) =
        (SimulatedPeer::from_prover(&HONEST), remove_hellos(SimulatedPeer::from_prover(&HONEST)));
    for peers in [vec![old.clone(); LIST_LENGTH], mix_peers(&new, &old)] {
        for (configure, limit_milliseconds) in
            [((|_| {}) as fn(&mut SyncSetup), 220), (remember_blocked_udp, 500)]
        {
            for record in run_syncs(peers.clone(), 10, configure) {
                assert_adopts_honest_tip(&record);
                assert_ends_within(&record, limit_milliseconds);
            }
        }
    }
}

#[test]
fn an_undrawn_entry_of_a_heavier_false_chain_has_no_veto() {
    let forger = SimulatedPeer::from_prover(&build_false_claim(&HONEST, 3000, 2.0));
    for forger in [forger.clone(), remove_hellos(forger.clone()), forger.add_overload_marks()] {
        let peers = [list_peers(&HONEST, 8), vec![forger; 16]].concat();
        for record in
            [run_syncs(peers.clone(), 10, |_| {}), run_syncs(peers, 10, remember_blocked_udp)].concat()
        {
            assert_adopts_honest_tip(&record);
            assert_eq!(record.outcome.peers.len(), 8);
            // The entry fails its first 4 samples.
            assert!(record.outcome.header_count < 8 + 4 + HONEST.proof().headers().len());
        }
    }
}

/// Every third peer is idle on a deep fork, and the others are busy. Returns the datagrams that each of those others has
/// received, for the syncs that have sent a hello to the fork.
fn run_syncs_during_fork(stored: Option<&Prover>) -> Vec<Vec<Vec<DatagramRequest>>> {
    let (rival, honest) = (build_fork(5000, 2100), SimulatedPeer::from_prover(&HONEST).add_overload_marks());
    let peers = [SimulatedPeer::from_prover(&rival), honest.clone(), honest];
    let peers = peers.into_iter().cycle().take(LIST_LENGTH).collect();
    let records = run_syncs(peers, 30, |setup| setup.stored = stored.map(build_stored_chain));
    records.iter().for_each(assert_adopts_honest_tip);
    let has_hello_to_fork = |record: &&SyncRecord| {
        let mut datagrams = record.peers.iter().step_by(3).flat_map(|peer| &peer.datagrams);
        datagrams.any(|(_, request)| matches!(request, DatagramRequest::Hello { .. }))
    };
    let datagrams = Vec::from_iter(records.iter().filter(has_hello_to_fork).map(|record| {
        let honest_peers = record.peers.chunks(3).flat_map(|peers| &peers[1..]);
        honest_peers.map(|peer| peer.datagrams.iter().map(|(_, request)| request.clone()).collect()).collect()
    }));
    assert!(datagrams.len() >= 5);
    datagrams
}

#[test]
fn an_idle_entry_below_the_stored_chain_is_replaced_before_any_direct_claim() {
    for peers in run_syncs_during_fork(Some(&build_fork(1000, 0))) {
        assert_eq!(peers.iter().filter(|datagrams| !datagrams.is_empty()).count(), 1, "{peers:?}");
    }
}

#[test]
fn a_new_phone_whose_entry_lacks_the_tip_still_locates_the_fork_in_one_round() {
    let is_search = |request: &&DatagramRequest| matches!(request, DatagramRequest::Query { request: Request::Opening(own), .. } if !own.prefix_sizes.is_empty());
    for peers in run_syncs_during_fork(None) {
        assert_eq!(peers.iter().flatten().filter(is_search).count(), 1);
    }
}

#[test]
fn a_stored_chain_above_every_entry_costs_at_most_4_hellos() {
    let peers = list_peers(&build_fork(1000, 0), LIST_LENGTH);
    for record in run_syncs(peers, 2, |setup| setup.stored = Some(build_stored_chain(&HONEST))) {
        assert!(matches!(record.outcome.result, Err(UndecidedReason::BelowStoredWork { .. })));
        let is_hello = |(_, request): &&(_, _)| matches!(request, DatagramRequest::Hello { .. });
        assert_eq!(list_datagrams(&record).into_iter().filter(is_hello).count(), 4);
    }
}

#[test]
fn a_busy_entry_serves_only_its_own_side_of_a_fork_however_many_drawn_peers_are_on_the_other() {
    let (rival, honest) = (build_fork(5000, 2100), SimulatedPeer::from_prover(&HONEST).add_overload_marks());
    for fork_count in [3, 4, 5] {
        let peers = [list_peers(&rival, fork_count), vec![honest.clone(); LIST_LENGTH - fork_count]].concat();
        let stored = build_stored_chain(&build_fork(1000, 0));
        for record in run_syncs(peers, 10, |setup| setup.stored = Some(stored.clone())) {
            assert_adopts_honest_tip(&record);
            let honest_datagrams = record.peers[fork_count..].iter().map(|peer| &peer.datagrams);
            let datagram_counts = honest_datagrams.map(Vec::len).filter(|count| *count > 0);
            // The hello, the update, the relayed claims, the fork search and two openings of samples.
            assert_eq!(Vec::from_iter(datagram_counts), [6], "{fork_count} peers on the fork");
        }
    }
}
