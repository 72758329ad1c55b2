//! A hostile claimant of the honest tip, whose answers cancel the rounds of a distant honest peer.

use superblock_client_core::sync::{PeerFault, Transport};
use superblock_simulator::SimulatedPeer;
use superblock_testkit::adversary::Action;
use superblock_wire::Request;

use crate::fixture::*;

/// Returns a claimant of the honest tip that sends one segment of its proof per `interval` until `stop_time`.
fn delay_segments(interval: u64, stop_time: u64) -> SimulatedPeer {
    SimulatedPeer::from_prover(&HONEST).alter_responses(move |context, request, actions| {
        let remaining = stop_time.saturating_sub(context.now.as_millis() as u64);
        match request {
            Request::Proof { .. } => {
                let segments = actions[..actions.len() - 1].iter().take((remaining / interval) as usize);
                let actions =
                    segments.flat_map(|segment| [Action::Delay(to_duration(interval)), segment.clone()]);
                actions.chain([Action::StaySilent]).collect()
            }
            Request::Opening(_) if remaining == 0 => vec![Action::StaySilent],
            _ => actions,
        }
    })
}

#[test]
fn cancelled_rounds_do_not_shorten_a_later_timeout() {
    let mut failures = Vec::new();
    for round_trip in [2700, 3000, 3300] {
        let distant =
            SimulatedPeer { round_trip: to_duration(round_trip), ..SimulatedPeer::from_prover(&HONEST) };
        let mut setup = create_setup(&HONEST, oppose_peer(distant, 13));
        setup.options.transport = Transport::Streams;
        assert_adopts_honest_tip(&setup.run_sync());
        for interval in [3400, 3800, 4200, 4700] {
            for stop_time in [8000, 10_000, 12_000, 14_000, 16_000] {
                let delayed =
                    delay_rounds(&HONEST, to_duration(interval)).withhold_data_from(to_duration(stop_time));
                for (index, hostile) in [delay_segments(interval, stop_time), delayed].into_iter().enumerate()
                {
                    setup.peers[1] = hostile;
                    let outcome = setup.run_sync().outcome;
                    if outcome.peers[0].fault == Some(PeerFault::Stall) {
                        failures.push((
                            round_trip,
                            interval,
                            stop_time,
                            index,
                            outcome.peers[0].is_overruled,
                        ));
                    }
                }
            }
        }
    }
    assert_eq!(
        failures,
        [],
        "(round_trip, interval, stop_time, strategy index, is_overruled) of each honest stall"
    );
}
