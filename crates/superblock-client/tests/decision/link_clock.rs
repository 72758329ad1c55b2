//! Hostile bytes on the client's link, which stop the clock of the timeouts.

use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::{adversary::Action, chains::build_false_claim};
use superblock_wire::{Request, message::MAXIMUM_MESSAGE_BYTES};

use crate::fixture::*;

#[test]
fn frames_that_fail_authentication_delay_a_sync_by_at_most_20_seconds() {
    let build_peer = |index: u64| {
        let prover = build_false_claim(&HONEST, 3000 + 100 * index, 2.0);
        let tip = prover.proof().tip().header;
        SimulatedPeer::from_prover(&prover).withhold_datagram_data().alter_responses(
            move |_, request, actions| match request {
                Request::Opening(opening) if opening.count_blocks() > 0 => {
                    vec![Action::SendRaw(vec![
                        0;
                        opening.compute_byte_limit(&tip).min(MAXIMUM_MESSAGE_BYTES)
                    ])]
                }
                Request::Opening(_) => [vec![Action::Delay(to_duration(4000))], actions].concat(),
                _ => actions,
            },
        )
    };
    let peers = [(0..7).map(build_peer).collect(), list_peers(&HONEST, 13)].concat();
    // The simulator cannot pace such a frame, so the link does.
    let record =
        SyncSetup { link_bits_per_second: 400_000, ..create_setup(&HONEST, peers) }.run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 20_000);
}

#[test]
fn the_time_of_an_earlier_flood_does_not_shorten_a_later_timeout() {
    for delay in [2500, 3500, 4300] {
        let flooder = SimulatedPeer::from_prover(&LIGHTER).add_flood(2000);
        let peers = [oppose_peer(delay_rounds(&HONEST, to_duration(delay)), 6), vec![flooder]].concat();
        let setup = create_setup(&HONEST, [peers, list_peers(&LIGHTER, 12)].concat());
        let outcome = SyncSetup { link_bits_per_second: 4_000_000, ..setup }.run_sync().outcome;
        assert!(
            !outcome.peers[0].is_overruled,
            "delay {delay}: {:?}",
            outcome.result.map(|chain| chain.tip())
        );
    }
}

/// Returns an honest peer that claims after 1 s, and seven peers of [`LIGHTER`]. One of those sends `datagram_count`
/// datagrams of `length` bytes after 600 ms.
fn set_up_flood(link_bits_per_second: u64, datagram_count: usize, length: usize) -> SyncSetup {
    let honest = SimulatedPeer { response_delay: to_duration(900), ..SimulatedPeer::from_prover(&HONEST) };
    let mut peers = oppose_peer(honest, 7);
    peers[1] = peers[1].clone().alter_datagrams(move |context, _, mut actions| {
        if context.index == 0 {
            actions.push(Action::Delay(to_duration(500)));
            actions.extend(vec![Action::SendRaw(vec![0; length]); datagram_count]);
        }
        actions
    });
    let stored = Some(superblock_testkit::chains::build_stored_chain(&LIGHTER));
    SyncSetup { link_bits_per_second, stored, ..create_setup(&HONEST, peers) }
}

#[track_caller]
fn assert_no_lighter_tip(setup: &SyncSetup) {
    let record = setup.run_sync();
    let is_lighter = record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip());
    assert!(!is_lighter, "the lighter fork was adopted after {:?}", record.elapsed);
}

#[test]
fn empty_datagrams_that_fill_the_link_close_no_window() {
    // Either flood occupies the link for 5.6 s.
    assert_adopts_honest_tip(&set_up_flood(400_000, 233, 1200).run_sync());
    assert_no_lighter_tip(&set_up_flood(400_000, 10_000, 0));
}

#[test]
fn bytes_that_arrive_during_a_pause_do_not_raise_the_assumed_link_rate() {
    let setup = set_up_flood(64_000, 100, 1200);
    assert_adopts_honest_tip(&setup.run_sync());
    assert_no_lighter_tip(&SyncSetup {
        suspensions: Vec::from([to_duration(600)..to_duration(1600)]),
        ..setup
    });
}
