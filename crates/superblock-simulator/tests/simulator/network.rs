//! The simulated network.

use std::time::Duration;

use strum::VariantArray;
use superblock_client_core::sync::PeerOutcome;
use superblock_simulator::{PeerRecord, ReplyFilter, SimulatedPeer, SyncSetup};
use superblock_testkit::{adversary::RelayFault, chains::build_history};

#[test]
fn the_link_filters_and_duplicates_replies_and_resets_connections() {
    let honest = build_history(2000, 1);
    let mut setup = SyncSetup::new(&honest, vec![SimulatedPeer::from_prover(&honest); 8]);
    setup.peers[7].round_trip = Duration::from_millis(400);
    // An up-to-date phone fetches no update, so the hello's reply is the only one that is no claim.
    setup.stored = Some(superblock_testkit::chains::build_stored_chain(&honest));
    let sum_counts = |setup: SyncSetup, get_count: fn(&PeerRecord) -> usize| {
        setup.run_sync().peers.iter().map(get_count).sum::<usize>()
    };
    let count_prompt_claims = |peer: &PeerRecord| {
        peer.claims.iter().filter(|claim| claim.time < Duration::from_millis(250)).count()
    };
    for (reply_filter, duplicate_probability, expected_count) in [
        (ReplyFilter::All, 0.0, 7),
        (ReplyFilter::All, 1.0, 14),
        (ReplyFilter::First(3), 0.0, 2),
        (ReplyFilter::OneIn(4), 0.0, 1),
    ] {
        let setup = SyncSetup { reply_filter, duplicate_probability, ..setup.clone() };
        assert_eq!(sum_counts(setup, count_prompt_claims), expected_count, "{reply_filter:?}");
    }
    let resetting = SyncSetup { reset_probability: 0.5, blocks_udp: true, ..setup };
    assert!(sum_counts(resetting, |peer| peer.link_reset_count as usize) > 0);
}

#[test]
fn the_network_applies_round_trips_bandwidth_loss_and_outages() {
    let honest = build_history(2000, 1);
    let setup = SyncSetup::new(&honest, vec![SimulatedPeer::from_prover(&honest); 8]);
    let fast = SyncSetup { link_bits_per_second: u64::MAX, ..setup.clone() }.run_sync();
    assert_eq!(fast.elapsed, Duration::from_millis(100) * fast.outcome.round_trip_count as u32);

    let slow = SyncSetup { link_bits_per_second: 400_000, ..setup.clone() }.run_sync();
    let transfer_duration = Duration::from_micros(20) * slow.count_bytes() as u32;
    assert!(
        (transfer_duration..fast.elapsed + 2 * transfer_duration).contains(&slow.elapsed),
        "{:?}",
        slow.elapsed
    );

    let lossy = SyncSetup { loss_probability: 0.3, blocks_udp: true, ..setup.clone() }.run_sync();
    assert!(lossy.peers.iter().any(|peer| peer.retransmission_delay >= Duration::from_secs(1)));

    let mut faulty = setup;
    faulty.peers[0].pauses.push(Duration::ZERO..Duration::from_secs(2));
    faulty.peers[1] = SimulatedPeer::new_unreachable();
    let record = faulty.run_sync();
    assert_eq!(record.peers[0].claims[0].time.as_millis(), 2050);
    assert_eq!((record.peers[1].byte_count, record.outcome.peers[1].outcome), (0, PeerOutcome::Silent));
}

#[test]
fn the_network_records_only_the_authentic_claims_that_a_relay_delivers() {
    let honest = build_history(2000, 1);
    for &relay_fault in RelayFault::VARIANTS {
        let peer = SimulatedPeer { relay_fault, ..SimulatedPeer::from_prover(&honest) };
        let mut setup = SyncSetup::new(&honest, vec![peer; 8]);
        (setup.options.direct_peer_count, setup.options.deadline) = (1, Duration::from_millis(280));
        let record = setup.run_sync();
        let is_relayed = |peer: &&PeerRecord| !peer.claims.is_empty();
        let expected_count = match relay_fault {
            RelayFault::None | RelayFault::OmitOtherTips => 8,
            // The entry's own claim is authentic.
            RelayFault::OmitAllButOne | RelayFault::Forge => 1,
            _ => 0,
        };
        assert_eq!(record.peers.iter().filter(is_relayed).count(), expected_count, "{relay_fault}");
        assert_eq!(record.count_asked_peers(), 8);
    }
}
