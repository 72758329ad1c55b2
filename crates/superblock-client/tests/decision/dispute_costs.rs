//! The samples and headers that a dispute costs.

use superblock_client_core::sync::{HEADER_BUDGET, Transport};
use superblock_proof::Prover;
use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{Action, build_cheap_tip, build_suppression_filter},
    chains::{
        build_branch, build_false_claim, build_history, build_history_options, build_prover,
        build_stored_chain,
    },
    generator::HistoryPlan,
};
use superblock_wire::Request;

use crate::{cheap_chains::*, fixture::*};

fn count_samples(record: &SyncRecord, peer: usize) -> usize {
    let count_points = |request: &Request| {
        if let Request::Opening(opening) = request { opening.work_points.len() } else { 0 }
    };
    record.peers[peer].requests.iter().map(count_points).sum()
}

/// Returns the samples that the first tip of a sync needs against `rival`, if their fork point is known exactly.
fn compute_minimum_samples(leader: &Prover, rival: &Prover, fork_height: u64) -> usize {
    let fork_work = leader.view().read_record(fork_height).unwrap().header.work;
    let ratio = (rival.tip().work - fork_work) as f64 / (leader.tip().work - fork_work) as f64;
    (65.0 / -ratio.log2()).ceil() as usize
}

#[test]
fn an_audit_takes_one_round_and_at_most_a_sixth_more_samples_than_the_bound() {
    for depth in [3000, 4100, 7777, 20_000] {
        let rival = build_fork(depth, depth * 3 / 7);
        let record =
            create_setup(&HONEST, [list_peers(&HONEST, 3), list_peers(&rival, 5)].concat()).run_sync();
        assert_adopts_honest_tip(&record);
        let (count, minimum) = (
            (0..3).map(|peer| count_samples(&record, peer)).sum(),
            compute_minimum_samples(&HONEST, &rival, HONEST_HEIGHT - depth),
        );
        assert!((minimum..=minimum + minimum / 6).contains(&count), "depth {depth}: {count} for {minimum}");
        assert_eq!(record.outcome.round_trip_count, 4, "depth {depth}");
    }
}

#[test]
fn a_weekly_swing_of_the_hash_rate_repeats_no_samples() {
    let honest = build_history(200_000, 1);
    for depth in (44_000..=50_000).step_by(2000) {
        let rival = build_branch(&honest, 200_000 - depth, depth * 2 / 7, 1);
        let record =
            create_setup(&honest, [list_peers(&honest, 3), list_peers(&rival, 5)].concat()).run_sync();
        assert_adopts(&record, &honest);
        assert_eq!(record.outcome.round_trip_count, 4, "depth {depth}");
    }
}

#[test]
fn a_tip_whose_score_does_not_beat_the_rivals_work_answers_64_more_samples() {
    let (fork_height, plan) = (27_000, HistoryPlan::new(build_history_options(HONEST_HEIGHT, 1)).unwrap());
    for (is_suppressed, expected) in [(false, 0..=16), (true, 64..=64 + 16)] {
        let is_kept = build_suppression_filter(&plan, 3000 * u64::from(is_suppressed));
        let leader = build_prover(plan.build_memory_chain(is_kept));
        let rival = build_branch(&leader, fork_height, 1500, 1);
        // A stored span gets no audit of its own for being sparse.
        let stored = Some(build_stored_chain(&build_branch(&leader, HONEST_HEIGHT - 5, 0, 0)));
        let peers = [list_peers(&leader, 1), list_peers(&rival, 1)].concat();
        let record = SyncSetup { stored, ..create_setup(&leader, peers) }.run_sync();
        assert_adopts(&record, &leader);
        let extra_count = count_samples(&record, 0) - compute_minimum_samples(&leader, &rival, fork_height);
        assert!(expected.contains(&extra_count), "is_suppressed {is_suppressed}: {extra_count}");
    }
}

#[test]
fn the_sample_that_refutes_one_claimant_refutes_the_others() {
    let peers = outnumber_honest_peer(SimulatedPeer::from_prover(&build_false_claim(&HONEST, 3000, 2.0)));
    let record = create_setup(&HONEST, peers).run_sync();
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 1200);
    // Once by datagram, and once over Noise.
    assert_eq!((0..7).filter(|peer| count_samples(&record, *peer) == 2).count(), 6);
}

#[test]
fn blocks_that_arrive_during_an_audit_start_no_other() {
    // An extension inherits the audit against a rival, and the one against the stored chain.
    let fork = build_fork(2000, 1450);
    for is_stored in [false, true] {
        let build_peer = |index: u64| {
            let peer = SimulatedPeer::from_prover(&build_fork(5 * (5 - index), 0));
            peer.add_pause(to_duration(0)..to_duration(300 * index))
        };
        let peers = [(0..6).map(build_peer).collect(), list_peers(&fork, usize::from(!is_stored))].concat();
        let stored = is_stored.then(|| build_stored_chain(&fork));
        let record =
            SyncSetup { stored, link_bits_per_second: 1_000_000, ..create_setup(&HONEST, peers) }.run_sync();
        let audited_peers = Vec::from_iter((0..6).filter(|peer| count_samples(&record, *peer as usize) > 32));
        assert!(matches!(audited_peers[..], [0..5]), "is_stored {is_stored}: {audited_peers:?}");
        assert_adopts_honest_tip(&record);
    }
}

fn count_hostile_headers(record: &SyncRecord) -> usize {
    record.outcome.peers.iter().filter(|report| report.peer < 7).map(|report| report.header_count).sum()
}

#[test]
fn early_downloads_end_at_half_of_the_budget() {
    let tips =
        [0, 1].map(|seed| build_forged_prover(build_cheap_tip(HONEST.view().clone(), 16, seed).unwrap()));
    assert!(tips[0].proof().headers().len() > HEADER_BUDGET / 2);
    for tip_count in [1, 2] {
        let hostile = (0..7).map(|index| SimulatedPeer::from_prover(&tips[index % tip_count]));
        let peers = hostile.chain([start_late(&HONEST, to_duration(3000))]).collect();
        let mut setup = create_setup(&HONEST, peers);
        assert_adopts_honest_tip(&setup.run_sync());
        setup.options.deadline = to_duration(2900);
        let header_count = count_hostile_headers(&setup.run_sync());
        assert!((200..=HEADER_BUDGET / 2).contains(&header_count), "{tip_count} tips: {header_count}");
    }
}

#[test]
fn lighter_proofs_leave_the_budget_to_a_slow_heavier_tip() {
    let forks = (0..7).map(|index| delay_rounds(&build_fork(29_000 - 100 * index, 9000), to_duration(600)));
    let peers = forks.chain([delay_rounds(&HONEST, to_duration(3000))]).collect();
    let record = create_setup(&HONEST, peers).run_sync();
    assert_adopts_honest_tip(&record);
    let reports = &record.outcome.peers[..7];
    assert_eq!(reports.iter().filter(|report| report.header_count > 150).count(), 0, "{reports:?}");
}

#[test]
fn a_long_list_is_drawn_to_32_only_if_more_than_four_peers_are_slow() {
    let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0));
    for (staller_count, list_length, expected_count) in
        [(1, 100, 18), (2, 100, 18), (4, 100, 20), (5, 100, 32), (1, 32, 32)]
    {
        let peers = [vec![staller.clone(); staller_count], list_peers(&HONEST, list_length - staller_count)];
        let record = create_setup(&HONEST, peers.concat()).run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 10_000);
        assert_eq!(record.outcome.peers.len(), expected_count, "{staller_count} of {list_length}");
    }
}

#[test]
fn an_orphaned_tip_between_an_audited_tip_and_its_extension_blocks_neither() {
    // The unserved claim widens the sample once the screen of the oldest tip has begun.
    let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0));
    let first_peers = [vec![staller], list_peers(&build_fork(10, 0), 5), list_peers(&LIGHTER, 2)].concat();
    let peers =
        [first_peers, vec![delay_rounds(&build_fork(12, 7), to_duration(600))], list_peers(&HONEST, 15)];
    let record = create_setup(&HONEST, peers.concat()).run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 10_000);
}

#[test]
fn the_claimants_of_an_extension_finish_a_large_audit_whose_tip_has_a_slow_claimant() {
    let base = build_fork(5, 0);
    let is_audit =
        |request: &Request| matches!(request, Request::Opening(opening) if opening.work_points.len() == 32);
    let claimant = replace_responses(&base, is_audit, vec![Action::StaySilent]);
    let peers = [vec![claimant], list_peers(&build_fork(40, 0), 7), list_peers(&HONEST, 3)];
    let stored = Some(build_stored_chain(&build_fork(2000, 1750)));
    let mut setup = SyncSetup { stored, ..create_setup(&HONEST, peers.concat()) };
    setup.options.transport = Transport::Streams;
    let record = setup.run_sync();
    assert_adopts(&record, &base);
    assert!((8..11).map(|peer| count_samples(&record, peer)).sum::<usize>() > 128);
}
