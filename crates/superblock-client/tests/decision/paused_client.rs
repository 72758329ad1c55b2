//! Replies that wait in the client's sockets while its process is paused.

use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::adversary::{Action, RelayFault};

use crate::fixture::*;

/// Asserts that `peers` yield the honest tip, and no lighter one after any pause of 1 s.
fn assert_pauses_are_safe(peers: Vec<SimulatedPeer>) {
    let (setup, mut failures) = (create_setup(&HONEST, peers), Vec::new());
    for seed in 0..4 {
        assert_adopts_honest_tip(&SyncSetup { seed, ..setup.clone() }.run_sync());
        for start in (3570..6000).step_by(100) {
            let suspensions = Vec::from([to_duration(start)..to_duration(start + 1000)]);
            let outcome = SyncSetup { suspensions, seed, ..setup.clone() }.run_sync().outcome;
            if outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                failures.push((seed, start));
            }
        }
    }
    assert_eq!(failures, [], "(seed, pause start) of the syncs that adopted the lighter fork");
}

#[test]
fn a_claim_that_arrives_during_a_pause_is_read_before_its_window_closes() {
    let honest = SimulatedPeer { response_delay: to_duration(3800), ..SimulatedPeer::from_prover(&HONEST) };
    let mut peers = oppose_peer(honest, 7);
    // The input at 3,850 ms sets the client's timer to the end of the window. The honest claim arrives at 3,900 ms.
    peers[1] = peers[1].clone().alter_datagrams(|context, _, mut actions| {
        if context.index == 0 {
            actions.extend([Action::Delay(to_duration(3750)), Action::SendRaw(vec![0])]);
        }
        actions
    });
    assert_pauses_are_safe(peers);
}

#[test]
fn an_answer_that_arrives_during_a_pause_is_read_before_its_claim_stalls() {
    assert_pauses_are_safe(oppose_peer(delay_rounds(&HONEST, to_duration(4700)), 12));
}

/// Returns the starts of those pauses of `duration` ms after which `peers` yield a lighter tip.
fn list_unsafe_short_pauses(duration: u64, peers: Vec<SimulatedPeer>) -> Vec<u64> {
    let setup = create_setup(&HONEST, peers);
    assert!(
        !setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()),
        "without a pause"
    );
    let is_unsafe = |start: &u64| {
        let suspensions = Vec::from([to_duration(*start)..to_duration(start + duration)]);
        let outcome = SyncSetup { suspensions, ..setup.clone() }.run_sync().outcome;
        outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip())
    };
    (3500..6000).step_by(25).filter(is_unsafe).collect()
}

#[test]
fn a_pause_that_ends_just_after_a_window_hides_no_claim() {
    let honest = SimulatedPeer { response_delay: to_duration(3850), ..SimulatedPeer::from_prover(&HONEST) };
    let mut peers = oppose_peer(honest, 7);
    // With prompt omissions, the window closes 50 ms after the claim has arrived.
    peers.iter_mut().for_each(|peer| peer.relay_fault = RelayFault::OmitAll);
    assert_eq!(list_unsafe_short_pauses(200, peers), [0; 0]);
}

#[test]
fn a_pause_that_ends_just_after_a_timeout_hides_no_answer() {
    assert_eq!(
        list_unsafe_short_pauses(400, oppose_peer(delay_rounds(&HONEST, to_duration(4700)), 12)),
        [0; 0]
    );
}
