//! Seven hostile peers of 20 that claim another tip in each reply.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use superblock_proof::Prover;
use superblock_responder::TipSource;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::{adversary::RelayFault, chains::build_false_claim};
use superblock_wire::message::ShortHash;

use crate::fixture::*;

struct ChangingTips {
    provers: Vec<Arc<Prover>>,
    index: usize,
    serves_tips: bool,
}

impl TipSource for ChangingTips {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.provers[self.index % self.provers.len()].clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        self.provers.iter().find_map(|prover| prover.find_prover(tip)).filter(|_| self.serves_tips)
    }

    fn is_ready(&self) -> bool {
        true
    }
}

/// Asserts the honest tip for a client with a quorum, against peers that answer one of `period` requests with "unknown tip".
fn assert_adopts_with_quorum(provers: Vec<Arc<Prover>>) {
    let mut failures = Vec::new();
    for (period, delay) in [1, 2, 3, usize::MAX]
        .into_iter()
        .flat_map(|period| [0, 100, 200, 400, 700].map(|delay| (period, delay)))
    {
        let hostile = provers.chunks(provers.len() / 7).map(|provers| {
            let (provers, request_count) = (provers.to_vec(), AtomicUsize::new(1));
            let peer = SimulatedPeer::from_source(move |_| {
                let index = request_count.fetch_add(1, Ordering::Relaxed);
                ChangingTips { provers: provers.clone(), index, serves_tips: !index.is_multiple_of(period) }
            });
            let peer = if period <= 3 { peer.withhold_datagram_data() } else { peer };
            peer.add_pause(to_duration(0)..to_duration(delay))
        });
        let record =
            create_setup(&HONEST, hostile.chain(list_peers(&HONEST, 13)).collect()).run_with_quorum(&HONEST);
        let result = record.outcome.result.map(|chain| chain.tip()).map_err(|reason| reason.get_code());
        let summary = format!(
            "period {period}, delay {delay}: {:?} after {:?} and {} headers",
            result.err(),
            record.elapsed,
            record.outcome.header_count
        );
        failures.extend((result != Ok(HONEST.tip())).then_some(summary));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_client_with_a_quorum_adopts_despite_changing_forks_of_one_block() {
    assert_adopts_with_quorum(
        (0..140).map(|index| build_fork((60.0 * 1.04_f64.powi(index * 37 % 140)) as u64, 1)).collect(),
    );
}

#[test]
fn a_client_with_a_quorum_adopts_despite_changing_false_claims() {
    assert_adopts_with_quorum(
        (0..140).map(|index| build_false_claim(&HONEST, 3000 + 10 * index, 2.0)).collect(),
    );
}

#[test]
fn failures_of_hundreds_of_rounds_share_their_plans() {
    let build_machine = |index: u64| SimulatedPeer {
        accepts_streams: false,
        relay_fault: RelayFault::OmitAll,
        round_trip: to_duration(1 + index % 7),
        ..stop_after_claim(&build_false_claim(&HONEST, 3000 + 10 * index, 2.0))
    };
    let hostile = (0..7).map(|peer| SimulatedPeer {
        replicas: (1..8).map(|replica| build_machine(8 * peer + replica)).collect(),
        ..build_machine(8 * peer)
    });
    let setup = SyncSetup::new(&HONEST, hostile.chain(list_peers(&HONEST, 13)).collect());
    let record = setup.run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    let exchanges = record.peers[..7].iter().flat_map(|peer| &peer.exchanges);
    let step_count = BTreeSet::from_iter(exchanges.map(|exchange| exchange.start_time)).len();
    assert!(step_count <= 150, "{step_count} steps have sent requests in {:?}", record.elapsed);
}
