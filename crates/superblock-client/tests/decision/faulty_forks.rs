//! Each hostile strategy's chain, combined with each fault that withholds or delays responses.

use superblock_client_core::sync::UndecidedReason;
use superblock_testkit::adversary::Fault;
use superblock_testkit::adversary::Strategy;
use superblock_simulator::Oracle;
use superblock_simulator::SimulatedPeer;

use super::setup::*;
use crate::fixture::*;

/// Runs new and returning clients whose first eight peers are seven hostile ones and an honest one.
/// Each must adopt the honest tip, or refuse for a reason that the fault or the real work justifies.
fn check_fault(fault: Fault) {
    let (oracle, stored) = (Oracle::new(&**HONEST.view()), build_fork(2 * FORK_DEPTH, 0));
    let is_withholding = matches!(fault, Fault::Silence | Fault::Reset | Fault::Drip);
    for &strategy in Strategy::ALL {
        for seed in 0..3 {
            let adversary = build_adversary(strategy, fault, seed);
            let facts = oracle.measure_chain(&**adversary.prover().view());
            let has_higher_score = facts.real_work > HONEST.tip().work;
            for replacement_count in [0, 12] {
                let first_peers = outnumber_honest_peer(SimulatedPeer::from_adversary(&adversary));
                let peers = [first_peers, list_peers(&HONEST, replacement_count)].concat();
                let lacks_peers = is_withholding && replacement_count == 0;
                let setups = [set_up_new_client(peers.clone()), set_up_returning_client(&stored, peers)];
                for (setup, supporter_count) in setups.iter().flat_map(|setup| [(setup, None), (setup, Some(12))]) {
                    let setup = setup.clone().with_supporter_count(supporter_count);
                    let result = setup.run_sync().outcome.result.map(|adopted| adopted.tip());
                    let is_expected = match &result {
                        Ok(tip) => *tip == HONEST.tip(),
                        Err(UndecidedReason::TooFewPeers { .. }) => lacks_peers,
                        Err(UndecidedReason::SilentHigherClaim { .. }) => {
                            lacks_peers || (is_withholding && (has_higher_score || supporter_count.is_none()))
                        }
                        Err(UndecidedReason::CloseRace { .. }) => strategy == Strategy::CloseRace,
                        Err(_) => false,
                    };
                    assert!(
                        is_expected,
                        "{strategy} ({}) with {replacement_count} replacements, {supporter_count:?}: {result:?}",
                        adversary.variant()
                    );
                }
            }
        }
    }
}

#[test]
fn each_valid_fork_that_answers_in_time_wins_without_an_honest_peer() {
    for &strategy in Strategy::ALL.iter().filter(|strategy| strategy.has_adoptable_fork()) {
        let adversary = build_adversary(strategy, Fault::Delay, 0);
        let record = set_up_new_client(vec![SimulatedPeer::from_adversary(&adversary); 8]).run_sync();
        assert_adopts(&record, adversary.prover());
    }
}

#[test]
fn no_silent_fork_is_adopted() {
    check_fault(Fault::Silence);
}

#[test]
fn no_fork_that_resets_its_connections_is_adopted() {
    check_fault(Fault::Reset);
}

#[test]
fn no_dripping_fork_is_adopted() {
    check_fault(Fault::Drip);
}

#[test]
fn forks_that_answer_just_before_the_timeout_lose() {
    [Fault::Trickle, Fault::Delay].into_iter().for_each(check_fault);
}
