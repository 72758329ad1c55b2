use super::*;
use crate::{
    peer::protocol::MAXIMUM_BATCH_LENGTH,
    readiness::fork_downloads::{DISTANT_CHAIN_GRACE, READY_FORK_GRACE, RESTART_LIMIT, STARTING_FORK_GRACE},
};

const TIP_WORK: Work = 100;
const RULES: ReadinessRules = ReadinessRules {
    minimum_work: 50,
    seed_count: 4,
    outbound_limit: 8,
    minority_timeout: Duration::from_secs(60),
};

fn create_seed(index: u8, claimed_work: Work, status: SyncStatus) -> PeerObservation {
    let key = Some(PublicKey([index; 32]));
    PeerObservation {
        key,
        is_seed: true,
        claimed_work,
        status,
        is_deferred: false,
        has_deep_fork: false,
        replaces_stable_block: false,
        has_body_bytes: false,
        leader_id: None,
        validated_header_count: 0,
        proven_work: 0,
        staged_work: 0,
    }
}

fn create_observation(peers: &[PeerObservation]) -> Observation {
    Observation {
        is_ready: false,
        tip_work: TIP_WORK,
        suffix_work: 32,
        is_tip_recent: false,
        is_dialing: false,
        is_awaiting_survey: false,
        last_partial_commit_time: None,
        distant_work: None,
        is_outvoted: false,
        claimant_ordering: Ordering::Less,
        peers: peers.to_vec(),
    }
}

/// Returns the time until the node is ready, if that is under 10 minutes. `observe` gets the
/// elapsed time and the clock.
fn find_ready_time(mut observe: impl FnMut(Duration, Instant) -> Observation) -> Option<Duration> {
    let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
    (0..6000).map(|step| Duration::from_millis(100 * step)).find(|&elapsed| {
        tracker.find_stage(&RULES, &observe(elapsed, start + elapsed), start + elapsed).is_none()
    })
}

fn create_quorum(status: SyncStatus) -> Vec<PeerObservation> {
    vec![create_seed(1, TIP_WORK, status), create_seed(2, TIP_WORK, status)]
}

#[test]
fn quorum_confirms_the_tip() {
    for (status, expected) in [
        (SyncStatus::Ready, Some(Duration::ZERO)),
        (SyncStatus::Settled, Some(SETTLED_GRACE)),
        (SyncStatus::Behind, None),
    ] {
        assert_eq!(
            find_ready_time(|_, _| create_observation(&create_quorum(status))),
            expected,
            "{status:?}"
        );
    }
}

#[test]
fn minority_confirms_only_a_recent_tip_at_once() {
    let peers = [create_seed(1, TIP_WORK, SyncStatus::Ready)];
    for (is_tip_recent, expected) in [(true, Duration::ZERO), (false, RULES.minority_timeout)] {
        assert_eq!(
            find_ready_time(|_, _| Observation { is_tip_recent, ..create_observation(&peers) }),
            Some(expected)
        );
    }
}

#[test]
fn three_ready_seeds_confirm_an_old_tip_while_most_seeds_are_silent() {
    let rules = ReadinessRules { seed_count: 12, ..RULES };
    let unconfirmed = Stage::UnconfirmedTip { supporter_count: 2, answered_seed_count: 2, seed_count: 12 };
    for (ready_count, expected) in [(2, Some(unconfirmed)), (3, None)] {
        let peers =
            Vec::from_iter((0..ready_count).map(|index| create_seed(index, TIP_WORK, SyncStatus::Ready)));
        let stage =
            ReadinessTracker::default().find_stage(&rules, &create_observation(&peers), Instant::now());
        assert_eq!(stage, expected);
    }
}

#[test]
fn inbound_peers_neither_confirm_nor_delay() {
    let create_inbound =
        |work| PeerObservation { key: None, is_seed: false, ..create_seed(0, work, SyncStatus::Ready) };
    let peers = [create_inbound(TIP_WORK); 8];
    assert_eq!(find_ready_time(|_, _| Observation { is_ready: true, ..create_observation(&peers) }), None);
    let peers = [create_quorum(SyncStatus::Ready), vec![create_inbound(Work::MAX)]].concat();
    assert_eq!(find_ready_time(|_, _| create_observation(&peers)), Some(Duration::ZERO));
}

#[test]
fn node_is_never_ready_below_the_minimum_work_or_below_every_peer() {
    let peers = [create_seed(1, 0, SyncStatus::Ready), create_seed(2, 0, SyncStatus::Ready)];
    assert_eq!(find_ready_time(|_, _| Observation { tip_work: 49, ..create_observation(&peers) }), None);
    let peers = create_quorum(SyncStatus::Ready);
    assert_eq!(
        find_ready_time(|_, _| Observation { tip_work: TIP_WORK - 1, ..create_observation(&peers) }),
        None
    );
}

#[test]
fn unfinished_dial_delays_for_a_bounded_time() {
    let peers = create_quorum(SyncStatus::Ready);
    assert_eq!(
        find_ready_time(|_, _| Observation { is_dialing: true, ..create_observation(&peers) }),
        Some(DIAL_GRACE)
    );
}

#[test]
fn rising_claim_delays_for_a_bounded_time() {
    for (validated_header_count, expected) in
        [(0, CLAIM_GRACE), (u64::MAX, CLAIM_GRACE + MAXIMUM_HEADER_GRACE)]
    {
        let ready_time = find_ready_time(|elapsed, _| {
            let claimant = create_seed(3, TIP_WORK + 1 + elapsed.as_millis(), SyncStatus::Ready);
            let claimant = PeerObservation { validated_header_count, ..claimant };
            create_observation(&[create_quorum(SyncStatus::Ready), vec![claimant]].concat())
        });
        assert_eq!(ready_time, Some(expected));
    }
}

#[test]
fn claims_under_fresh_keys_delay_for_a_bounded_time() {
    let ready_time = find_ready_time(|elapsed, _| {
        let claimant = create_seed(3 + (elapsed.as_secs() % 200) as u8, Work::MAX, SyncStatus::Ready);
        let claimant = PeerObservation { is_seed: false, ..claimant };
        create_observation(&[create_quorum(SyncStatus::Ready), vec![claimant]].concat())
    });
    assert_eq!(ready_time, Some(CLAIM_GRACE));
}

#[test]
fn repeated_blocks_of_a_heavier_chain_renew_the_claim_of_a_seed_for_a_bounded_time() {
    // The download stages one block every 10 s, and starts again after `block_count` blocks.
    for (is_seed, block_count, expected) in [
        (true, 1000, None),
        (true, 3, Some(Duration::from_secs(30 * RESTART_LIMIT + 20) + DISTANT_CHAIN_GRACE)),
        (false, 1000, Some(CLAIM_GRACE)),
    ] {
        let ready_time = find_ready_time(|elapsed, _| {
            let claimant = PeerObservation {
                is_seed,
                proven_work: 2000,
                staged_work: 1 + Work::from(elapsed.as_secs() / 10 % block_count),
                ..create_seed(3, 2000, SyncStatus::Ready)
            };
            create_observation(&[create_quorum(SyncStatus::Ready), vec![claimant]].concat())
        });
        assert_eq!(ready_time, expected);
    }
}

#[test]
fn stale_majority_cannot_end_a_download_that_makes_progress() {
    let peers =
        [create_quorum(SyncStatus::Ready), vec![create_seed(3, Work::MAX, SyncStatus::Ready)]].concat();
    let observe = |_, now| Observation { last_partial_commit_time: Some(now), ..create_observation(&peers) };
    assert_eq!(find_ready_time(observe), None);
}

#[test]
fn settled_peers_confirm_a_tip_below_proven_work_only_after_the_minority_timeout() {
    let ready_time = find_ready_time(|elapsed, _| {
        let mut peers = create_quorum(SyncStatus::Settled);
        // The claimant's link fails after 1 s.
        if elapsed < Duration::from_secs(1) {
            peers.push(PeerObservation { proven_work: 2000, ..create_seed(3, 2000, SyncStatus::Ready) });
        }
        create_observation(&peers)
    });
    assert_eq!(ready_time, Some(RULES.minority_timeout + SETTLED_GRACE));
}

#[test]
fn settled_peers_do_not_confirm_an_outvoted_tip_while_headers_arrive() {
    let download_duration = Duration::from_secs(100);
    let ready_time = find_ready_time(|elapsed, _| {
        let validated_header_count = elapsed.min(download_duration).as_secs();
        let claimant = PeerObservation { validated_header_count, ..create_seed(3, 2000, SyncStatus::Ready) };
        let peers = [create_quorum(SyncStatus::Settled), vec![claimant]].concat();
        Observation { is_outvoted: true, ..create_observation(&peers) }
    });
    assert_eq!(ready_time, Some(download_duration + RULES.minority_timeout + SETTLED_GRACE));
}

#[test]
fn minority_that_withholds_every_body_delays_a_start_by_less_than_ten_seconds() {
    let claimant = PeerObservation { proven_work: 2000, ..create_seed(3, 2000, SyncStatus::Ready) };
    let peers = [create_quorum(SyncStatus::Ready), vec![claimant]].concat();
    for (is_outvoted, expected_seconds) in [(false, 8), (true, 12)] {
        let ready_time = find_ready_time(|_, _| Observation { is_outvoted, ..create_observation(&peers) });
        assert_eq!(ready_time, Some(Duration::from_secs(expected_seconds)));
    }
}

/// A quorum confirms the tip, while one peer delivers a batch of a fork's headers each second for `duration`.
fn find_ready_time_with_fork_download(is_seed: bool, duration: Duration) -> Option<Duration> {
    find_ready_time(|elapsed, _| {
        let validated_header_count = (1 + elapsed.min(duration).as_secs()) * MAXIMUM_BATCH_LENGTH as u64;
        let claimant =
            PeerObservation { is_seed, validated_header_count, ..create_seed(3, 2000, SyncStatus::Ready) };
        create_observation(&[create_quorum(SyncStatus::Ready), vec![claimant]].concat())
    })
}

#[test]
fn headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_a_bounded_time() {
    let duration = Duration::from_secs(100);
    assert_eq!(find_ready_time_with_fork_download(true, duration), Some(duration + DOWNLOAD_GRACE));
    assert!(find_ready_time_with_fork_download(false, duration).is_some_and(|time| time < 2 * CLAIM_GRACE));
    assert_eq!(find_ready_time_with_fork_download(true, Duration::MAX), Some(STARTING_FORK_GRACE));
    // The seed repeats a fork of 50 batches without end.
    let unready_seconds = list_unready_seconds(false, |seconds, seed| {
        seed.validated_header_count = (1 + seconds) % 51 * MAXIMUM_BATCH_LENGTH as u64;
    });
    assert_eq!(unready_seconds, Vec::from_iter(0..3 * 51 - 2 + DOWNLOAD_GRACE.as_secs()));
}

#[test]
fn minority_that_drips_the_headers_of_a_fork_gets_one_grace() {
    for (is_ready, grace) in [(true, READY_FORK_GRACE), (false, STARTING_FORK_GRACE)] {
        let unready_seconds = list_unready_seconds(is_ready, |seconds, seed| {
            seed.validated_header_count = (1 + seconds / 11) * MAXIMUM_BATCH_LENGTH as u64;
            seed.has_deep_fork = true;
        });
        assert_eq!(unready_seconds, Vec::from_iter(0..grace.as_secs()));
    }
}

#[test]
fn headers_that_show_more_work_end_readiness_after_the_grace_too() {
    let unready_seconds = list_unready_seconds(true, |seconds, seed| {
        seed.validated_header_count = (1 + seconds.min(1000)) * MAXIMUM_BATCH_LENGTH as u64;
        (seed.has_deep_fork, seed.proven_work) = (true, if seconds < 500 { 0 } else { TIP_WORK + 1 });
    });
    assert_eq!(
        unready_seconds,
        Vec::from_iter((0..READY_FORK_GRACE.as_secs()).chain(500..1000 + DOWNLOAD_GRACE.as_secs()))
    );
}

#[test]
fn starting_node_awaits_the_whole_download_if_half_of_its_seeds_claim_more_work() {
    let ready_time = find_ready_time(|elapsed, _| {
        let validated_header_count = (1 + elapsed.as_secs().min(400)) * MAXIMUM_BATCH_LENGTH as u64;
        let claimants = [3, 4].map(|index| PeerObservation {
            validated_header_count,
            ..create_seed(index, 2000, SyncStatus::Ready)
        });
        let peers = [create_quorum(SyncStatus::Ready), claimants.into()].concat();
        Observation { claimant_ordering: Ordering::Equal, ..create_observation(&peers) }
    });
    assert_eq!(ready_time, Some(Duration::from_secs(400) + DOWNLOAD_GRACE));
}

/// Until the download ends, the inputs are those of `minority_that_drips_the_headers_of_a_fork_gets_one_grace`.
#[test]
#[should_panic(expected = "T29: the node became ready during the download")]
fn headers_of_a_deep_fork_renew_the_claim_of_a_seed_for_their_whole_download() {
    let duration = Duration::from_secs(400);
    let ready_time = find_ready_time_with_fork_download(true, duration).expect("the node becomes ready");
    assert!(ready_time > duration, "T29: the node became ready during the download");
}

/// Returns the seconds of one hour in which the node is catching up, while a quorum confirms its tip. `update_claimant` gets each
/// second, and a seed that claims more work.
fn list_unready_seconds(mut is_ready: bool, update_claimant: impl Fn(u64, &mut PeerObservation)) -> Vec<u64> {
    let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
    let mut peers =
        [create_quorum(SyncStatus::Ready), vec![create_seed(3, 2000, SyncStatus::Ready)]].concat();
    Vec::from_iter((0..3600).filter(|&seconds| {
        update_claimant(seconds, &mut peers[2]);
        let observation = Observation { is_ready, ..create_observation(&peers) };
        let stage = tracker.find_stage(&RULES, &observation, start + Duration::from_secs(seconds));
        assert!(matches!(stage, None | Some(Stage::CatchingUp { .. })), "{stage:?}");
        is_ready = stage.is_none();
        !is_ready
    }))
}

#[test]
fn ready_node_becomes_unready_while_a_seed_delivers_the_headers_of_a_deep_fork() {
    // One seed confirms the tip. Three claim more work, and one of those delivers a batch each second for 100 s.
    for mut is_ready in [false, true] {
        let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
        let mut peers = [(1, TIP_WORK), (2, 2000), (3, 2000), (4, 2000)]
            .map(|(index, work)| create_seed(index, work, SyncStatus::Ready));
        peers[3].has_deep_fork = true;
        for seconds in 0..=100 {
            peers[3].validated_header_count += MAXIMUM_BATCH_LENGTH as u64;
            let tip_work = if seconds < 100 { TIP_WORK } else { 2000 };
            let observation = Observation {
                is_ready,
                tip_work,
                is_outvoted: seconds < 100,
                claimant_ordering: 100.cmp(&seconds),
                ..create_observation(&peers)
            };
            let stage = tracker.find_stage(&RULES, &observation, start + Duration::from_secs(seconds));
            assert_eq!(stage, (seconds < 100).then_some(Stage::CatchingUp { tip_work, claimed_work: 2000 }));
            is_ready = stage.is_none();
        }
    }
}

#[test]
fn only_verified_progress_of_a_seed_ends_readiness() {
    let deliver_headers = |seconds, peer: &mut PeerObservation| {
        (peer.is_seed, peer.validated_header_count) = (false, seconds * MAXIMUM_BATCH_LENGTH as u64);
    };
    assert!(list_unready_seconds(true, deliver_headers).is_empty());
    assert!(list_unready_seconds(true, |seconds, seed| seed.has_deep_fork = seconds % 2 == 0).is_empty());
}

#[test]
fn new_blocks_of_a_heavier_chain_end_readiness_if_it_is_over_k_blocks_from_the_tip() {
    // The seed repeats 20 blocks without end.
    for (fork_work, proven_work, is_distant) in [(60, 101, true), (100, 133, true), (70, 132, false)] {
        let unready_seconds = list_unready_seconds(true, |seconds, seed| {
            (seed.proven_work, seed.staged_work) = (proven_work, fork_work + 1 + Work::from(seconds % 20));
        });
        let last_block_seconds = 20 * (1 + RESTART_LIMIT) - 1;
        let end_seconds = if is_distant { last_block_seconds + DISTANT_CHAIN_GRACE.as_secs() } else { 0 };
        assert_eq!(unready_seconds, Vec::from_iter(0..end_seconds));
    }
}

#[test]
fn headers_of_a_deep_fork_stop_no_running_miner_and_delay_a_starting_one() {
    for (was_ready, delay) in [(true, Duration::ZERO), (false, FORK_MINING_DELAY)] {
        let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
        let mut peers =
            [create_seed(1, TIP_WORK, SyncStatus::Behind), create_seed(2, 2000, SyncStatus::Ready)];
        for elapsed in (0..400).map(Duration::from_secs) {
            peers[1].validated_header_count += MAXIMUM_BATCH_LENGTH as u64;
            let (now, is_ready) = (start + elapsed, was_ready && elapsed.is_zero());
            let state =
                Observation { is_ready, claimant_ordering: Ordering::Greater, ..create_observation(&peers) };
            assert!(tracker.find_stage(&RULES, &state, now).is_some());
            assert_eq!(tracker.permits_mining(&state, now), elapsed >= delay);
            assert!(
                !tracker.permits_mining(&Observation { last_partial_commit_time: Some(now), ..state }, now)
            );
        }
    }
}

#[test]
fn a_deep_fork_point_renews_the_claim_of_a_seed_once() {
    let ready_time = find_ready_time(|elapsed, _| {
        let claimant = PeerObservation {
            has_deep_fork: elapsed.as_secs() % 2 == 1,
            ..create_seed(3, 2000, SyncStatus::Ready)
        };
        create_observation(&[create_quorum(SyncStatus::Ready), vec![claimant]].concat())
    });
    assert_eq!(ready_time, Some(Duration::from_secs(1) + DOWNLOAD_GRACE));
}

#[test]
fn one_settled_seed_confirms_a_tip_against_two_ready_ones_only_after_the_minority_timeout() {
    let peers = [
        create_seed(1, TIP_WORK, SyncStatus::Settled),
        create_seed(2, 2000, SyncStatus::Ready),
        create_seed(3, 2000, SyncStatus::Ready),
    ];
    assert_eq!(
        find_ready_time(|_, _| create_observation(&peers)),
        Some(RULES.minority_timeout + SETTLED_GRACE)
    );
}

#[test]
fn blocks_from_most_seeds_count_although_the_tip_passes_the_proven_work_or_the_download_restarts() {
    for (tip_growth, restart_seconds) in [(1, 1000), (0, 50)] {
        let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
        for seconds in 0..100 {
            let tip_work = 1000 + tip_growth * Work::from(seconds);
            let claimants = [2, 3].map(|index| PeerObservation {
                proven_work: 1010,
                staged_work: 1 + Work::from(seconds % restart_seconds),
                ..create_seed(index, 2000, SyncStatus::Ready)
            });
            let peers = [create_seed(1, tip_work, SyncStatus::Ready), claimants[0], claimants[1]];
            let state = Observation {
                is_ready: seconds == 0,
                tip_work,
                claimant_ordering: Ordering::Greater,
                ..create_observation(&peers)
            };
            let now = start + Duration::from_secs(seconds);
            assert!(tracker.find_stage(&RULES, &state, now).is_some(), "ready after {seconds} s");
            if seconds == 99 {
                assert_eq!(tracker.find_stage(&RULES, &Observation { tip_work: 2000, ..state }, now), None);
            }
        }
    }
}

#[test]
fn fault_renews_no_fork_grace() {
    let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
    let mut peers =
        [create_quorum(SyncStatus::Ready), vec![create_seed(3, 2000, SyncStatus::Ready)]].concat();
    let mut is_ready = true;
    for seconds in 0..110 {
        peers[2].validated_header_count += MAXIMUM_BATCH_LENGTH as u64;
        if seconds == 100 {
            tracker.reset_conditions();
            is_ready = false;
        }
        let state = Observation { is_ready, ..create_observation(&peers) };
        is_ready = tracker.find_stage(&RULES, &state, start + Duration::from_secs(seconds)).is_none();
    }
    assert!(is_ready);
}

#[test]
fn leaders_that_abandon_a_deep_fork_do_not_end_the_claim_of_a_waiting_seed() {
    // Each stage has a leader, and the batches that it validates. In the first schedule, one leader pauses three times.
    let pauses = (40..43).flat_map(|count| [(None, 1..2), (Some(9), count..count + 1)]);
    let schedules = [
        Vec::from_iter([(Some(9), 1..40)].into_iter().chain(pauses)),
        Vec::from_iter((0..7).map(|leader_id| (Some(leader_id), 1..49))),
    ];
    for (schedule, last_leader_id) in
        schedules.iter().flat_map(|schedule| [(schedule, None), (schedule, Some(20))])
    {
        let (mut tracker, mut now) = (ReadinessTracker::default(), Instant::now());
        let mut peers =
            [(1, TIP_WORK), (2, 2000)].map(|(index, work)| create_seed(index, work, SyncStatus::Ready));
        for (leader_id, batch_counts) in schedule.iter().cloned().chain([(last_leader_id, 1..50)]) {
            for batch_count in batch_counts {
                peers[1].leader_id = leader_id;
                peers[1].validated_header_count = batch_count * MAXIMUM_BATCH_LENGTH as u64;
                now += Duration::from_secs(1);
                let state =
                    Observation { claimant_ordering: Ordering::Greater, ..create_observation(&peers) };
                assert!(
                    tracker.find_stage(&RULES, &state, now).is_some(),
                    "ready at batch {batch_count} of leader {leader_id:?}"
                );
            }
        }
    }
}

#[test]
fn interrupted_download_of_a_minority_keeps_the_node_unready() {
    let unready_seconds = list_unready_seconds(true, |seconds, seed| {
        (seed.proven_work, seed.staged_work) = (TIP_WORK + 1, 1 + Work::from(seconds.min(79) % 40));
    });
    assert!(unready_seconds.contains(&39));
    assert!(unready_seconds.contains(&70), "T29: the node was ready while the download repeated its blocks");
}

#[test]
fn blocks_that_take_20_s_keep_the_node_unready() {
    let unready_seconds = list_unready_seconds(true, |seconds, seed| {
        (seed.proven_work, seed.staged_work) = (TIP_WORK + 1, Work::from(seconds.min(80) / 20));
    });
    assert!(unready_seconds.contains(&20));
    assert!(unready_seconds.contains(&39), "T29: the node was ready between two slow blocks");
}

#[test]
fn first_bytes_of_the_bodies_of_a_distant_chain_end_readiness_for_a_bounded_time() {
    // The seed never completes a block. Its attempts end after `attempt_seconds`.
    for (replaces_stable_block, attempt_seconds, end_seconds) in [
        (false, 100, 0),
        (true, 3600, DISTANT_CHAIN_GRACE.as_secs()),
        (true, 100, 100 * RESTART_LIMIT + DISTANT_CHAIN_GRACE.as_secs()),
    ] {
        let unready_seconds = list_unready_seconds(true, |seconds, seed| {
            seed.has_body_bytes = (seconds + 1) % attempt_seconds != 0;
            seed.proven_work = if seed.has_body_bytes { TIP_WORK + 1 } else { 0 };
            seed.replaces_stable_block = replaces_stable_block;
        });
        assert_eq!(unready_seconds, Vec::from_iter(0..end_seconds));
    }
}

#[test]
fn proof_of_a_distant_chain_outlasts_the_repeated_download_of_its_headers() {
    // One block arrives. The next attempt needs 400 s for its headers.
    let unready_seconds = list_unready_seconds(true, |seconds, seed| {
        (seed.proven_work, seed.staged_work) = if seconds == 0 { (TIP_WORK + 1, 1) } else { (0, 0) };
        seed.validated_header_count = seconds.min(400) * MAXIMUM_BATCH_LENGTH as u64;
    });
    assert_eq!(unready_seconds, Vec::from_iter(0..400 + DISTANT_CHAIN_GRACE.as_secs()));
}

#[test]
fn distant_chain_that_the_tip_has_reached_is_not_awaited_after_a_removal_of_blocks() {
    let (mut tracker, start) = (ReadinessTracker::default(), Instant::now());
    let claimant =
        PeerObservation { proven_work: 2000, staged_work: 101, ..create_seed(3, 2000, SyncStatus::Ready) };
    let stages = [(0, TIP_WORK, vec![claimant]), (1, 2000, Vec::new()), (20, TIP_WORK, Vec::new())].map(
        |(seconds, tip_work, claimants)| {
            let peers = [create_quorum(SyncStatus::Ready), claimants].concat();
            let state = Observation { tip_work, ..create_observation(&peers) };
            tracker.find_stage(&RULES, &state, start + Duration::from_secs(seconds))
        },
    );
    assert_eq!(stages.map(|stage| stage.is_none()), [false, true, true]);
}
