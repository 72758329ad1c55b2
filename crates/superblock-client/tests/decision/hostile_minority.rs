//! A minority without hash power that tries to make syncs refuse.

use std::time::Duration;

use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::{
    adversary::{Action, ForgedChain},
    chains::{build_false_claim, build_stored_chain},
};

use crate::{cheap_chains::build_forged_prover, fixture::*};

/// Asserts the honest tip within `limit_milliseconds` for a client with a quorum, in random draws from a list of 20
/// that has `hostile`. With default settings, the same syncs may refuse. Returns the longest time.
#[track_caller]
fn assert_adopts_with_quorum(hostile: &[SimulatedPeer], limit_milliseconds: u64) -> Duration {
    let (stored, mut longest_time) = (build_stored_chain(&build_fork(4320, 0)), Duration::ZERO);
    for seed in 0..40 {
        let mut peers = [hostile, &list_peers(&HONEST, 20 - hostile.len())].concat();
        peers.shuffle(&mut Pcg64Mcg::seed_from_u64(seed));
        let record = SyncSetup { seed, stored: Some(stored.clone()), ..create_setup(&HONEST, peers) }
            .run_with_quorum(&HONEST);
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, limit_milliseconds);
        longest_time = longest_time.max(record.elapsed);
    }
    longest_time
}

#[test]
fn a_client_with_a_quorum_adopts_despite_a_flood_of_25_kilobytes_per_second() {
    let flooder = SimulatedPeer::new_silent().alter_datagrams(|context, _, _| {
        let steps = [Action::Delay(to_duration(4)), Action::SendRaw(vec![0; 100])];
        steps.into_iter().cycle().take(if context.index == 0 { 24_000 } else { 0 }).collect()
    });
    for flooder_count in [1, 7] {
        assert_adopts_with_quorum(&vec![flooder.clone(); flooder_count], 10_000);
    }
}

/// Returns a peer that claims the honest tip until `change_time`. Then it claims more work after `claim_delay`,
/// answers each round just in time, and ignores samples.
fn stall_from(change_time: Duration, claim_delay: Duration, depth: u64) -> SimulatedPeer {
    let peer = SimulatedPeer::from_tip_change(&HONEST, change_time, &build_false_claim(&HONEST, depth, 2.0));
    let peer = peer.withhold_datagram_data().alter_responses(|_, request, actions| {
        if is_data_request(request) && !is_sample_request(request) {
            actions
        } else {
            vec![Action::StaySilent]
        }
    });
    peer.delay_messages(|_, _| to_duration(4750)).alter_datagrams(move |context, _, actions| {
        [vec![Action::Delay(claim_delay * u32::from(context.now >= change_time))], actions].concat()
    })
}

#[test]
fn a_quorum_overrules_false_claims_at_the_ends_of_two_windows() {
    let mut longest_time = Duration::ZERO;
    for delays in [[4050, 5250], [3800, 3800]].map(|delays| delays.map(to_duration)) {
        for hostile_count in [2, 7] {
            let mut hostile = vec![stall_from(to_duration(4000), delays[1], 2000); hostile_count];
            hostile[0] = stall_from(Duration::ZERO, delays[0], 1000);
            longest_time = longest_time.max(assert_adopts_with_quorum(&hostile, 22_000));
        }
    }
    assert!(longest_time < to_duration(20_250), "longest_time is {longest_time:?}, above its ceiling");
    assert_meets_delay_target(longest_time);
}

#[test]
#[should_panic(expected = "T13: hostile peers delayed a sync by 20 s or more")]
fn a_quorum_overrules_peers_with_consecutive_late_claims_within_20_s() {
    let changing = (0..7).map(|index| stall_from(to_duration(5000 * index), Duration::ZERO, 1000 + index));
    // Each of these peers has answered in time so far, so its new claim gets the whole timeout.
    let longest_time = assert_adopts_with_quorum(&Vec::from_iter(changing), 40_000);
    let delayed =
        (0..7).map(|index| stall_from(Duration::ZERO, to_duration(3500 + 4500 * index), 1000 + index));
    assert_adopts_with_quorum(&Vec::from_iter(delayed), 20_000);
    assert_meets_delay_target(longest_time);
}

#[test]
fn a_client_with_a_quorum_adopts_despite_a_close_race_between_two_forged_tips() {
    let mut base = ForgedChain::new(HONEST.view().clone(), HONEST_HEIGHT - 3000, false).unwrap();
    base.append_padding(400, 600, Some(2 * HONEST.tip().work));
    base.mine_blocks(40, 60);
    let sides = [(40, 60), (38, 61)].map(|(block_count, step_seconds)| {
        let mut chain = base.clone();
        chain.mine_blocks(block_count, step_seconds);
        SimulatedPeer::from_prover(&build_forged_prover(chain))
    });
    for round_trip in [20, 100].map(to_duration) {
        let hostile = (0..7).map(|index| SimulatedPeer { round_trip, ..sides[index % 2].clone() });
        assert_adopts_with_quorum(&Vec::from_iter(hostile), 3000);
    }
}

#[test]
fn claims_from_before_and_after_a_deep_reorg_are_no_close_race() {
    let abandoned = build_fork(51, 50);
    let run_sync = |change_time| {
        let moving = SimulatedPeer::from_tip_change(&abandoned, to_duration(change_time), &HONEST);
        create_setup(&HONEST, [list_silent_peers(1), vec![moving; 7], list_peers(&HONEST, 2)].concat())
            .run_sync()
    };
    assert_adopts_honest_tip(&run_sync(300));
    assert_refuses(&run_sync(60_000), "close_race");
}

#[test]
fn a_slow_rival_does_not_delay_the_refusal_that_a_heavier_staller_causes() {
    let hostile = vec![
        stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)),
        delay_rounds(&build_fork(2000, 1900), to_duration(4700)),
        delay_rounds(&build_fork(700, 500), to_duration(4700)),
    ];
    let hostile = hostile.into_iter().map(|peer| SimulatedPeer { connect_delay: to_duration(4000), ..peer });
    let record = SyncSetup::new(&HONEST, hostile.chain(list_peers(&HONEST, 17)).collect()).run_sync();
    assert_meets_delay_target(record.elapsed);
    assert_blocked_by(&record, [0]);
}
