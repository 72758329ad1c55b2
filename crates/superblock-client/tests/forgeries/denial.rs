//! Peers with little or no hash power that try to cause a refusal or a delay.

use std::time::Duration;

use clap::ValueEnum;
use superblock_client::{PeerOutcome, UndecidedReason};
use superblock_simulator::SimulatedPeer;
use superblock_testkit::adversary::{Adversary, DatagramFault, Fault, Strategy, build_cheap_tip};

use crate::{fixture::*, quorum::RunWithQuorum};

#[test]
fn an_update_with_cheap_blocks_and_no_ancestry_is_overruled() {
    let forger = build_forger(build_cheap_extension(0, false, None).0, Fault::WithholdAncestry);
    let peers = [list_hostile_peers(&forger, 1), list_honest_peers(&HONEST, 31)].concat();
    for (age, seed) in [1, 100, 1440, 4320].into_iter().flat_map(|age| (0..5).map(move |seed| (age, seed))) {
        let record = set_up_sync(&HONEST, &peers, Some(&build_state(age)), seed).run_with_quorum(&HONEST);
        assert_adopts(&record, &HONEST);
        let report = &record.outcome.peers[0];
        assert_eq!(
            (report.tip, report.outcome, report.is_overruled),
            (Some(forger.tip()), PeerOutcome::Silent, true)
        );
    }
}

#[test]
fn the_same_update_blocks_a_list_without_12_supporters() {
    let forger = build_forger(build_cheap_extension(0, false, None).0, Fault::WithholdAncestry);
    let peers = [list_hostile_peers(&forger, 1), list_honest_peers(&HONEST, 11)].concat();
    let (claimed_work, work) = (forger.tip().work, HONEST.tip().work);
    let expected_reason = UndecidedReason::SilentHigherClaim { claimed_work, work, peers: vec![0] };
    assert_eq!(
        set_up_sync(&HONEST, &peers, Some(&build_state(100)), 0)
            .run_with_quorum(&HONEST)
            .outcome
            .result
            .err(),
        Some(expected_reason)
    );
}

#[test]
fn two_peers_that_share_a_cheap_tip_cannot_spend_the_header_budget() {
    let chain = build_cheap_tip(HONEST.view().clone(), 16, 0).unwrap();
    let [streamer, voucher] = [(0, Fault::Overrun), (1, Fault::Reset)].map(|(seed, fault)| {
        let options = build_options(Strategy::SharedCheapTip, seed, fault);
        Adversary::from_chain(options, HONEST.view().clone(), chain.clone()).unwrap()
    });
    assert!(streamer.prover().proof().headers().len() + HONEST.proof().headers().len() > 1000);
    for hostile in
        [[&streamer, &voucher], [&voucher, &streamer], [&streamer, &streamer], [&voucher, &voucher]]
    {
        let peers =
            [hostile.map(SimulatedPeer::from_adversary).to_vec(), list_honest_peers(&HONEST, 30)].concat();
        for (stored, seed) in
            [None, Some(build_state(4320))].iter().flat_map(|stored| (0..5).map(move |seed| (stored, seed)))
        {
            let record = set_up_sync(&HONEST, &peers, stored.as_ref(), seed).run_with_quorum(&HONEST);
            assert_adopts(&record, &HONEST);
            assert!(record.outcome.header_count <= 600, "{} headers", record.outcome.header_count);
            for report in &record.outcome.peers[..2] {
                assert!(report.is_overruled || report.outcome == PeerOutcome::WrongReply, "{report:?}");
            }
        }
    }
}

/// Their proof scores above the honest work, which would prevent a decision if it arrived.
#[test]
fn many_claimants_of_inflated_superblocks_must_answer_samples_before_their_proof_counts() {
    for seed in 0..8 {
        let options = build_options(Strategy::InflatedSuperblocks, seed, Fault::Silence);
        let forger = Adversary::build(options, HONEST.view().clone()).unwrap();
        let peers = [list_hostile_peers(&forger, 7), list_honest_peers(&HONEST, 13)].concat();
        for stored in [None, Some(build_state(4320))] {
            assert_adopts(
                &set_up_sync(&HONEST, &peers, stored.as_ref(), seed).run_with_quorum(&HONEST),
                &HONEST,
            );
        }
    }
}

/// Syncs against 1, 3 and 7 of 20 peers, each with its own fork, and describes each sync that lacks the
/// honest tip, or takes more than 20 s on a link of 100 ms.
fn list_misses(strategy: Strategy, fault: Fault, datagram_fault: DatagramFault) -> Vec<String> {
    let build_peer = |seed| {
        let mut options = build_options(strategy, seed, fault);
        options.datagram_fault = Some(datagram_fault);
        SimulatedPeer::from_adversary(&Adversary::build(options, HONEST.view().clone()).unwrap())
    };
    let (hostile, mut misses) = (Vec::from_iter((0..7).map(build_peer)), Vec::new());
    for (seeds, round_trip_ms) in
        [0..1, 1..4, 0..7].into_iter().flat_map(|seeds| [(seeds.clone(), 100), (seeds, 400)])
    {
        let mut peers =
            [hostile[seeds.clone()].to_vec(), list_honest_peers(&HONEST, 20 - seeds.len())].concat();
        peers.iter_mut().for_each(|peer| peer.round_trip = Duration::from_millis(round_trip_ms));
        for stored in [None, Some(build_state(4320))] {
            let record = set_up_sync(&HONEST, &peers, stored.as_ref(), 0).run_with_quorum(&HONEST);
            let result = record.outcome.result.map(|verified| verified.tip() == HONEST.tip());
            if result != Ok(true) || (round_trip_ms == 100 && record.elapsed > Duration::from_secs(20)) {
                let case =
                    format!("{strategy}, {fault}, {datagram_fault}, seeds {seeds:?}, {round_trip_ms} ms");
                misses.push(format!(
                    "{case}, returning {}: {result:?} after {:.1?}",
                    stored.is_some(),
                    record.elapsed
                ));
            }
        }
    }
    misses
}

#[track_caller]
fn assert_bounded_delays(cases: impl IntoIterator<Item = (Strategy, Fault, DatagramFault)>) {
    let misses: Vec<_> = cases
        .into_iter()
        .flat_map(|(strategy, fault, datagram_fault)| list_misses(strategy, fault, datagram_fault))
        .collect();
    assert!(misses.is_empty(), "{}", misses.join("\n"));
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
    assert_bounded_delays(SLOW_FAULTS.map(|fault| (Strategy::Stall, fault, DatagramFault::None)));
}

#[test]
fn lighter_claims_that_stall_delay_a_sync_by_at_most_20_seconds() {
    assert_bounded_delays(SLOW_FAULTS.map(|fault| (Strategy::StallingRival, fault, DatagramFault::None)));
}

#[test]
fn no_datagram_fault_causes_a_refusal() {
    assert_bounded_delays(DatagramFault::value_variants().iter().flat_map(|&fault| {
        [
            (Strategy::Impostor, Fault::None, fault),
            (Strategy::Stall, Fault::ClaimOnly, fault),
            (Strategy::Stall, Fault::ClaimsInTurn, fault),
        ]
    }));
}
