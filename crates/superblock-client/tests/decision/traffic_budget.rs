//! The bound on the packets and connects of one sync, as the simulated network counts them.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use superblock_client_core::sync::{PeerFault, Transport};
use superblock_simulator::{ReplyFilter, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{adversary::Action, chains::build_false_claim};

use crate::{datagrams::setup::set_up_both_clients, fixture::*};

/// The sums of a sync's allowances in `requests::budget`.
const PACKET_LIMIT: usize = 1632;
const CONNECT_LIMIT: usize = 960;
/// The further allowance for peers with 16 open requests.
const PARALLEL_PACKET_LIMIT: usize = 14_336;
const PARALLEL_CONNECT_LIMIT: usize = 10_240;
const LONG_DEADLINE: Duration = Duration::from_secs(600);

fn count_traffic(record: &SyncRecord) -> (usize, usize) {
    let packet_counts = record.peers.iter().map(|peer| peer.datagrams.len() + peer.message_count);
    (packet_counts.sum(), record.peers.iter().map(|peer| peer.connection_count).sum())
}

fn list_faulty_peers() -> Vec<SimulatedPeer> {
    let mut peers = vec![SimulatedPeer::new_silent(), SimulatedPeer::new_unreachable()];
    for prover in [&*HONEST, &LIGHTER, &build_false_claim(&HONEST, 3000, 2.0)] {
        let stream_staller = SimulatedPeer::from_prover(prover).alter_responses(|_, request, proper| {
            if is_data_request(request) { vec![Action::Close] } else { proper }
        });
        peers.extend([
            stop_after_claim(prover),
            stop_after_claim(prover).add_flood(20),
            replace_responses(prover, is_data_request, vec![Action::Close]),
            SimulatedPeer { accepts_streams: false, ..stop_after_claim(prover) },
            stream_staller.alter_datagrams(|_, _, actions| actions.into_iter().take(1).collect()),
        ]);
    }
    peers
}

/// The first peer is honest.
fn draw_setup(faulty_peers: &[SimulatedPeer], seed: u64) -> SyncSetup {
    let random = &mut StdRng::seed_from_u64(seed);
    let (kind_count, replica_count) = (random.random_range(1..=3), *[0, 0, 1, 3].choose(random).unwrap());
    let kinds = Vec::from_iter(faulty_peers.choose_multiple(random, kind_count));
    let (peer_count, has_marks) = (*[8, 20, 40].choose(random).unwrap(), random.random_bool(0.25));
    let mut peers = list_peers(&HONEST, 1);
    peers.resize_with(peer_count, || {
        let peer = (*kinds.choose(random).unwrap()).clone();
        let peer = if has_marks { peer.add_overload_marks() } else { peer };
        SimulatedPeer { replicas: vec![peer.clone(); replica_count], ..peer }
    });
    let mut setup = set_up_both_clients(peers).choose(random).unwrap().clone();
    setup.loss_probability = *[0.0, 0.0, 0.05].choose(random).unwrap();
    setup.options.transport =
        if random.random_bool(0.25) { Transport::Streams } else { Transport::Datagrams };
    setup.options.deadline = LONG_DEADLINE;
    SyncSetup { seed, ..setup }.with_supporter_count(random.random_bool(0.5).then_some(12))
}

#[test]
fn no_peers_make_a_sync_exceed_its_budget_or_adopt_a_lighter_tip() {
    let (faulty_peers, mut highest_connect_count) = (list_faulty_peers(), 0);
    for seed in 0..150 {
        let record = draw_setup(&faulty_peers, seed).run_sync();
        let (packet_count, connect_count) = count_traffic(&record);
        assert!(
            packet_count <= PACKET_LIMIT && connect_count <= CONNECT_LIMIT,
            "seed {seed}: {packet_count} packets and {connect_count} connects"
        );
        match record.outcome.result {
            Ok(_) => assert_adopts_honest_tip(&record),
            Err(_) => assert!(record.outcome.retry_after.is_some(), "seed {seed}: no retry_after"),
        }
        highest_connect_count = highest_connect_count.max(connect_count);
    }
    assert!(highest_connect_count >= 768, "no sync has used its allowance for full attempts");
}

/// Returns syncs that draw `honest` and 31 peers of a lighter fork, whose closed ports soon use up the connects.
fn set_up_exhausting_syncs(honest: SimulatedPeer) -> [SyncSetup; 2] {
    let lighter = SimulatedPeer {
        replicas: vec![SimulatedPeer::new_unreachable(); 7],
        ..SimulatedPeer::from_prover(&LIGHTER)
    };
    set_up_both_clients([vec![honest], vec![lighter; 31]].concat()).map(|mut setup| {
        (setup.options.peer_count, setup.options.direct_peer_count) = (32, 32);
        setup
    })
}

#[test]
fn a_sync_that_has_used_its_budget_neither_times_out_nor_names_a_timely_peer() {
    let partitioned = SimulatedPeer::from_prover(&HONEST).add_partition(Duration::ZERO..to_duration(3000));
    for setup in
        [partitioned, delay_rounds(&HONEST, to_duration(4000))].into_iter().flat_map(set_up_exhausting_syncs)
    {
        let record = setup.run_sync();
        assert_refuses(&record, "deadline");
        assert!(count_traffic(&record).1 <= CONNECT_LIMIT);
        assert!(record.outcome.retry_after.is_some());
        assert!(!matches!(record.outcome.peers[0].fault, Some(PeerFault::Silence | PeerFault::Stall)));
    }
}

#[test]
fn lossy_slow_and_filtering_links_use_less_than_a_quarter_of_the_budget() {
    let peers = [
        list_silent_peers(1),
        vec![SimulatedPeer::new_unreachable()],
        list_peers(&LIGHTER, 2),
        list_peers(&HONEST, 20),
    ];
    for (setup, seed) in set_up_both_clients(peers.concat()).iter().cycle().zip(0..40) {
        let setup = SyncSetup { seed, ..setup.clone() };
        for setup in [
            SyncSetup { loss_probability: 0.25, ..setup.clone() },
            SyncSetup { link_bits_per_second: 50_000, ..setup.clone() },
            SyncSetup { blocks_udp: true, ..setup.clone() },
            SyncSetup { reply_filter: ReplyFilter::OneIn(4), ..setup.clone() },
        ] {
            let (packet_count, connect_count) = count_traffic(&setup.run_sync());
            assert!(
                packet_count < PACKET_LIMIT / 4 && connect_count < CONNECT_LIMIT / 4,
                "seed {seed}: {packet_count} packets and {connect_count} connects"
            );
        }
    }
}

/// Each of 8 machines claims another tip and resets every connection, so a peer has 64 rounds.
#[test]
fn stallers_with_many_tips_use_only_their_own_allowance_and_are_named() {
    let build_machine = |index: u64| SimulatedPeer {
        round_trip: to_duration(400),
        ..replace_responses(
            &build_false_claim(&HONEST, 3000 + 10 * index, 2.0),
            is_data_request,
            vec![Action::Close],
        )
    };
    let stallers = (0..7).map(|peer| SimulatedPeer {
        replicas: (1..8).map(|replica| build_machine(8 * peer + replica)).collect(),
        ..build_machine(8 * peer)
    });
    let record = SyncSetup::new(&HONEST, stallers.chain(list_peers(&HONEST, 13)).collect()).run_sync();
    let (packet_count, connect_count) = count_traffic(&record);
    assert!(
        packet_count <= PACKET_LIMIT + PARALLEL_PACKET_LIMIT
            && connect_count <= CONNECT_LIMIT + PARALLEL_CONNECT_LIMIT,
        "{packet_count} packets and {connect_count} connects"
    );
    assert_blocked_by(&record, 0..7);
}
