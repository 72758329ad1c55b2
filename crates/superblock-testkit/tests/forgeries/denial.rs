//! Peers with little or no hash power that try to cause a refusal or a delay.

use std::time::Duration;

use clap::ValueEnum;
use superblock_client::{PeerOutcome, UndecidedReason};
use superblock_testkit::{
    adversary::{Adversary, DatagramFault, Fault, Strategy, build_cheap_tip},
    simulator::SimulatedPeer,
};

use crate::fixture::*;

#[test]
fn an_update_with_cheap_blocks_and_no_ancestry_is_overruled() {
    let forger = build_forger(build_cheap_extension(0, false, None).0, Fault::WithholdAncestry);
    let peers = [list_hostile_peers(&forger, 1), list_honest_peers(&HONEST, 31)].concat();
    for (age, seed) in [1, 100, 1440, 4320].into_iter().flat_map(|age| (0..5).map(move |seed| (age, seed))) {
        let record = run_sync(&HONEST, &peers, Some(&build_state(age)), seed);
        assert_adopts(&record, &HONEST);
        let report = &record.outcome.peers[0];
        assert_eq!((report.tip, report.outcome, report.is_overruled), (Some(forger.tip()), PeerOutcome::Silent, true));
    }
}

#[test]
fn the_same_update_blocks_a_list_without_12_supporters() {
    let forger = build_forger(build_cheap_extension(0, false, None).0, Fault::WithholdAncestry);
    let peers = [list_hostile_peers(&forger, 1), list_honest_peers(&HONEST, 11)].concat();
    let (claimed_work, work) = (forger.tip().work, HONEST.tip().work);
    let expected_reason = UndecidedReason::SilentHigherClaim { claimed_work, work, peers: vec![0] };
    assert_eq!(run_sync(&HONEST, &peers, Some(&build_state(100)), 0).outcome.result.err(), Some(expected_reason));
}

#[test]
fn two_peers_that_share_a_cheap_tip_cannot_spend_the_header_budget() {
    let chain = build_cheap_tip(HONEST.view().clone(), 15, 0).unwrap();
    let [streamer, voucher] = [(0, Fault::Overrun), (1, Fault::Reset)].map(|(seed, fault)| {
        let options = build_options(Strategy::SharedCheapTip, seed, fault);
        Adversary::from_chain(options, HONEST.view().clone(), chain.clone()).unwrap()
    });
    assert!(streamer.prover().proof().headers().len() + HONEST.proof().headers().len() > 1000);
    for hostile in [[&streamer, &voucher], [&voucher, &streamer], [&streamer, &streamer], [&voucher, &voucher]] {
        let peers = [hostile.map(SimulatedPeer::from_adversary).to_vec(), list_honest_peers(&HONEST, 30)].concat();
        for (stored, seed) in [None, Some(build_state(4320))].iter().flat_map(|stored| (0..5).map(move |seed| (stored, seed))) {
            let record = run_sync(&HONEST, &peers, stored.as_ref(), seed);
            assert_adopts(&record, &HONEST);
            assert!(record.outcome.header_count <= 600, "{} headers", record.outcome.header_count);
            for report in &record.outcome.peers[..2] {
                assert!(report.is_overruled || report.outcome == PeerOutcome::WrongReply, "{report:?}");
            }
        }
    }
}

/// Returns the longest of the syncs against 1, 3 and 7 of 20 peers, each with its own fork.
fn measure_longest_sync(strategy: Strategy, fault: Fault, datagram_fault: DatagramFault, round_trip: Duration) -> Duration {
    let build_peer = |seed| {
        let mut options = build_options(strategy, seed, fault);
        options.datagram_fault = Some(datagram_fault);
        SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap())
    };
    let hostile: Vec<_> = (0..7).map(build_peer).collect();
    let mut longest = Duration::ZERO;
    for (range, stored) in [0..1, 1..4, 0..7].into_iter().flat_map(|range| [(range.clone(), None), (range, Some(build_state(4320)))]) {
        let mut peers = [hostile[range.clone()].to_vec(), list_honest_peers(&HONEST, 20 - range.len())].concat();
        peers.iter_mut().for_each(|peer| peer.round_trip = round_trip);
        let record = run_sync(&HONEST, &peers, stored.as_ref(), 0);
        let (result, is_returning) = (record.outcome.result.map(|verified| verified.tip()), stored.is_some());
        let case = format!("{strategy}, {fault}, {datagram_fault}, seeds {range:?}, {round_trip:?}, returning: {is_returning}");
        assert_eq!(result, Ok(HONEST.tip()), "{case}, after {:?}", record.elapsed);
        longest = longest.max(record.elapsed);
    }
    longest
}

fn assert_bounded_delay(strategy: Strategy, fault: Fault, datagram_fault: DatagramFault) {
    let longest = measure_longest_sync(strategy, fault, datagram_fault, Duration::from_millis(100));
    assert!(longest <= Duration::from_secs(20), "{strategy}, {fault}, {datagram_fault}: {longest:?}");
    measure_longest_sync(strategy, fault, datagram_fault, Duration::from_millis(400));
}

const SLOW_FAULTS: [Fault; 8] = [
    Fault::ClaimOnly,
    Fault::Reset,
    Fault::Drip,
    Fault::Trickle,
    Fault::Delay,
    Fault::DelayThenSilence,
    Fault::UnknownTip,
    Fault::ClaimsInTurn,
];

#[test]
fn heavier_claims_that_are_late_or_made_in_turn_delay_a_sync_by_at_most_20_seconds() {
    SLOW_FAULTS.into_iter().for_each(|fault| assert_bounded_delay(Strategy::Stall, fault, DatagramFault::None));
}

#[test]
fn lighter_claims_that_stall_delay_a_sync_by_at_most_20_seconds() {
    SLOW_FAULTS.into_iter().for_each(|fault| assert_bounded_delay(Strategy::StallingRival, fault, DatagramFault::None));
}

#[test]
fn no_datagram_fault_causes_a_refusal() {
    for &datagram_fault in DatagramFault::value_variants() {
        assert_bounded_delay(Strategy::Impostor, Fault::None, datagram_fault);
        assert_bounded_delay(Strategy::Stall, Fault::ClaimsInTurn, datagram_fault);
    }
}
