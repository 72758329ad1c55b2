//! Slow, lossy and filtered links.

use std::time::Duration;

use superblock_client_core::sync::Transport;
use superblock_simulator::{ReplyFilter, SimulatedPeer, SyncSetup};
use superblock_testkit::chains::build_false_claim;

use super::{fill_list, set_up_clients};
use crate::fixture::*;

/// Asserts that each client leaves out 4 marked stallers and 2 dead peers on the link of `set_link`, and has the honest tip within
/// `limit_milliseconds`. Returns the longest time.
#[track_caller]
fn assert_marks_arrive(
    round_trip: u64,
    limit_milliseconds: u64,
    set_link: impl Fn(&mut SyncSetup),
) -> Duration {
    let stallers = vec![stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)); 4];
    let (mut failures, mut longest_time) = (Vec::new(), Duration::ZERO);
    for (index, setup) in
        set_up_clients(&fill_list(&[stallers, list_silent_peers(2)].concat())).into_iter().enumerate()
    {
        let mut setup = setup.with_probing_monitors(&HONEST);
        setup.peers.iter_mut().for_each(|peer| peer.round_trip = to_duration(round_trip));
        set_link(&mut setup);
        for seed in 0..25 {
            let record = SyncSetup { seed, ..setup.clone() }.run_sync();
            longest_time = longest_time.max(record.elapsed);
            let result = record.outcome.result.map(|chain| chain.tip());
            if result != Ok(HONEST.tip()) || record.elapsed > to_duration(limit_milliseconds) {
                failures.push((
                    index,
                    seed,
                    record.elapsed,
                    record.outcome.excluded_peers.len(),
                    result.err().map(|reason| reason.get_code()),
                ));
            }
        }
    }
    assert_eq!(failures, [], "(client index, seed, elapsed, excluded_count, reason)");
    longest_time
}

#[test]
fn marks_arrive_with_a_round_trip_of_600_ms() {
    assert_marks_arrive(600, 6000, |_| {});
}

#[test]
fn marks_arrive_at_16_kbit_per_second() {
    assert_marks_arrive(600, 45_000, |setup| setup.link_bits_per_second = 16_000);
}

#[test]
fn marks_arrive_with_10_percent_loss() {
    assert_marks_arrive(100, 20_000, |setup| setup.loss_probability = 0.1);
}

#[test]
fn marks_arrive_with_10_percent_loss_and_a_round_trip_of_600_ms() {
    assert_marks_arrive(600, 30_000, |setup| setup.loss_probability = 0.1);
}

#[test]
fn marks_arrive_while_udp_is_blocked() {
    assert_marks_arrive(100, 4000, |setup| setup.blocks_udp = true);
}

/// Where UDP has worked before, the first connect follows the fourth hello, after 4.5 s.
#[test]
#[should_panic(expected = "T67: ")]
fn attestations_over_noise_show_that_udp_is_no_longer_passed() {
    let longest_time = assert_marks_arrive(100, 6000, |setup| {
        (setup.blocks_udp, setup.options.has_used_datagrams) = (true, true)
    });
    assert_meets_released_limit(longest_time, 4000);
}

#[test]
fn marks_arrive_while_udp_is_blocked_on_a_slow_link() {
    assert_marks_arrive(600, 10_000, |setup| setup.blocks_udp = true);
}

#[test]
fn marks_arrive_if_only_the_first_datagram_passes() {
    assert_marks_arrive(100, 10_000, |setup| setup.reply_filter = ReplyFilter::First(1));
}

/// A connection that is reset during its hello is replaced only by the next hedge, and the intervals of the hedges double.
#[test]
#[should_panic(expected = "T67: ")]
fn marks_arrive_while_the_link_resets_half_of_all_connections() {
    let longest_time =
        assert_marks_arrive(100, 20_000, |setup| (setup.blocks_udp, setup.reset_probability) = (true, 0.5));
    assert_meets_released_limit(longest_time, 10_000);
}

#[test]
fn marks_arrive_through_a_proxy() {
    assert_marks_arrive(1500, 14_000, |setup| {
        setup.options.transport = Transport::Proxy;
        setup.peers.iter_mut().for_each(|peer| peer.connect_delay += to_duration(2000));
    });
}

#[test]
fn marks_arrive_after_an_outage_at_the_start() {
    assert_marks_arrive(100, 15_000, |setup| {
        let add_outage = |peer: &SimulatedPeer| peer.clone().add_partition(to_duration(0)..to_duration(5000));
        setup.peers = setup.peers.iter().map(add_outage).collect();
    });
}
