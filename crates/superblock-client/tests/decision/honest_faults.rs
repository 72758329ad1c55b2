//! Honest peers that stall, restart, are overloaded or are damaged, beside a lighter fork.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_simulator::HonestFault;
use superblock_simulator::HonestFaultKind;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;

use super::setup::*;
use crate::fixture::*;

fn build_faulty_peer(kind: HonestFaultKind, start: Duration, duration_milliseconds: u64) -> SimulatedPeer {
    HonestFault { kind, start, duration: to_duration(duration_milliseconds) }
        .apply_to(SimulatedPeer::from_prover(&HONEST))
}

#[test]
fn the_only_honest_peer_wins_after_a_stall_a_restart_or_a_reset_at_any_time() {
    use HonestFaultKind::*;
    for (kind, duration) in
        [(Pause, 3600), (Restart, 500), (Restart, 1500), (Restart, 3500), (Reset, 0), (Latency, 1900)]
    {
        for start in (0..1000).step_by(40).map(|offset| CLAIMED_TIME + to_duration(offset)) {
            for record in run_both_clients(oppose_peer(build_faulty_peer(kind, start, duration), 31)) {
                let tip = record.outcome.result.map(|adopted| adopted.tip());
                assert_eq!(tip, Ok(HONEST.tip()), "{kind:?} of {duration} ms at {start:?}");
            }
        }
    }
}

#[test]
fn eight_peers_of_a_lighter_fork_never_win_once_an_honest_claim_has_arrived() {
    use HonestFaultKind::*;
    for kind in [Crash, Freeze, Overload, Damage] {
        for start in (0..1000).step_by(40).map(|offset| CLAIMED_TIME + to_duration(offset)) {
            for record in run_both_clients(oppose_peer(build_faulty_peer(kind, start, 0), 8)) {
                assert_honest_or_blocked_by(&record, [0]);
            }
        }
    }
}

#[test]
fn other_honest_peers_serve_the_claim_of_a_failed_one() {
    use HonestFaultKind::*;
    for kind in [Crash, Freeze, Overload, Damage] {
        let peers = [oppose_peer(build_faulty_peer(kind, CLAIMED_TIME, 0), 8), list_peers(&HONEST, 20)];
        run_both_clients(peers.concat()).iter().for_each(assert_adopts_honest_tip);
    }
}

#[test]
fn a_reset_just_before_the_deadline_gives_no_lighter_tip() {
    for time in (2300..3200).step_by(20).map(to_duration) {
        let honest = delay_rounds(&HONEST, to_duration(700)).add_outage(time..time);
        let peers = [vec![honest, start_late(&LIGHTER, to_duration(1900))], list_peers(&LIGHTER, 30)];
        for mut setup in set_up_both_clients(peers.concat()) {
            setup.options.deadline = to_duration(3200);
            assert_honest_or_blocked_by(&setup.run_sync(), [0]);
        }
    }
}

#[test]
fn overloaded_honest_peers_with_heavier_claims_prevent_a_lighter_tip() {
    for seed in 0..100 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let is_hostile: Vec<bool> = (0..64).map(|index| index > 0 && random.random_bool(0.3)).collect();
        let build_peer = |is_hostile: &bool| {
            if *is_hostile { SimulatedPeer::from_prover(&LIGHTER) } else { stop_after_claim(&HONEST) }
        };
        let record =
            SyncSetup { seed, ..set_up_new_client(is_hostile.iter().map(build_peer).collect()) }.run_sync();
        // The claim of an undrawn entry is advisory, and blocks nothing.
let is_drawn_claimant = |index: &usize| record.peers[*index].asked_time.is_some() && !record.peers[*index].claims.is_empty();
assert_blocked_by(&record, (0..64).filter(|index| !is_hostile[*index]).filter(is_drawn_claimant));
    }
}

#[test]
fn a_damaged_honest_peer_that_closes_on_every_audit_is_not_blamed_and_blocks_a_lighter_tip() {
    for record in
        run_both_clients(oppose_peer(build_faulty_peer(HonestFaultKind::Damage, Duration::ZERO, 0), 11))
    {
        assert_blocked_by(&record, [0]);
        assert_eq!(record.outcome.peers[0].outcome, superblock_client_core::sync::PeerOutcome::Silent);
    }
}
