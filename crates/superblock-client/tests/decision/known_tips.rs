//! A peer that is catching up names the heavier tips that it knows of.

use std::{sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_simulator::SimulatedPeer;
use superblock_testkit::{
    adversary::{Action, ForgedChain},
    chains::build_branch,
};
use superblock_wire::{KnownTip, ProcessId, Response, datagram::{DatagramReply, DatagramRequest, SignedClaim}, decode, encode, message::shorten_hash};
use superblock_responder::TipSource;

use super::setup::*;
use crate::fixture::*;

#[derive(Clone)]
struct CatchingUpSource {
    prover: Arc<Prover>,
    known_tips: Vec<KnownTip>,
}

impl TipSource for CatchingUpSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.prover.clone()
    }

    fn is_ready(&self) -> bool {
        self.prover.tip() == HONEST.tip()
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        self.known_tips.clone()
    }

    fn get_named_work(&self) -> u128 {
        self.known_tips.iter().map(|tip| tip.work).max().unwrap_or(0)
    }
}

/// One of the machines behind a load balancer.
struct ProcessSource(CatchingUpSource, ProcessId);

impl TipSource for ProcessSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.0.get_current_prover()
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        self.0.list_known_tips()
    }

    fn get_named_work(&self) -> u128 {
        self.0.get_named_work()
    }

    fn get_process_id(&self) -> ProcessId {
        self.1
    }
}

/// Returns `peer` with the answers of a release that has no known tips.
fn remove_known_tips(peer: SimulatedPeer) -> SimulatedPeer {
    let SimulatedPeer { accept_connection, answer_datagram, .. } = peer;
    SimulatedPeer::new(
        move |context| {
            let mut respond = accept_connection(context);
            Box::new(move |context, request| {
                let convert = |action: Action| match action.get_message().map(decode) {
                    Some(Ok(Response::KnownTips { details, signing_key, .. })) => {
                        Action::Send(encode(&Response::Details { details, signing_key }))
                    }
                    _ => action,
                };
                respond(context, request).into_iter().map(convert).collect()
            })
        },
        move |context, datagram| {
            let actions = answer_datagram(context, datagram);
            let Some(DatagramRequest::Claim { nonce, .. }) = DatagramRequest::decode(datagram) else { return actions };
            let reply = actions[0].get_message().and_then(DatagramReply::decode);
            let Some(DatagramReply::Claim { tag, signed, cookie, stripe }) = reply else { return actions };
            let ((claim, details), genesis) = (signed.get_unverified_claim(), HONEST.view().consensus().genesis().hash);
            let signed = SignedClaim::sign_batch(&genesis, context.key_pair, claim, details, &[nonce]).remove(0);
            vec![Action::Send(DatagramReply::Claim { tag, signed, cookie, stripe }.encode())]
        },
    )
}

/// Returns what a node learns from the announcement of `prover`.
fn announce_tip(prover: &Prover) -> KnownTip {
    let ancestor = prover.proof().find_at_or_below(prover.tip().height - 8);
    KnownTip { work: prover.tip().work, ancestor: Some((ancestor.header.height, shorten_hash(&ancestor.hash))) }
}

/// Returns a peer that has the honest chain up to `height`, and the whole chain from `ready_time` on.
fn create_unready_peer(height: u64, known_tips: Vec<KnownTip>, ready_time: Duration) -> SimulatedPeer {
    let source = CatchingUpSource { prover: build_branch(&HONEST, height, 0, 0), known_tips };
    SimulatedPeer::from_source(move |context| match context.now < ready_time {
        true => source.clone(),
        false => CatchingUpSource { prover: HONEST.clone(), ..source.clone() },
    })
}

fn create_catching_up_peer(height: u64, known_tips: Vec<KnownTip>) -> SimulatedPeer {
    create_unready_peer(height, known_tips, Duration::MAX)
}

#[test]
fn a_catching_up_peer_prevents_a_lighter_fork() {
    for (height, hostile_count) in [(0, 7), (20_000, 7), (0, 23)] {
        let peer = create_catching_up_peer(height, vec![announce_tip(&HONEST)]);
        for record in run_both_clients(oppose_peer(peer, hostile_count)) {
            assert_blocked_by(&record, [0]);
            assert_ends_within(&record, 18_000);
        }
    }
}

#[test]
fn a_relay_cannot_remove_a_known_tip() {
    let peer = create_catching_up_peer(0, vec![announce_tip(&HONEST)]);
    let mut setup = set_up_new_client([list_peers(&LIGHTER, 7), vec![peer]].concat());
    setup.options.direct_peer_count = 1;
    assert_blocked_by(&setup.run_sync(), [7]);
}

#[test]
fn the_tips_of_hostile_seeds_do_not_displace_the_honest_one() {
    let create_false_tip = |excess| KnownTip { work: HONEST.tip().work + excess, ..announce_tip(&LIGHTER) };
    for false_count in [1, 2, 3, 7] {
        let known_tips = (1..=false_count).map(create_false_tip).chain([announce_tip(&HONEST)]).collect();
        for record in run_both_clients(oppose_peer(create_catching_up_peer(0, known_tips), 7)) {
            assert_blocked_by(&record, [0]);
        }
    }
}

#[test]
fn a_false_ancestor_does_not_excuse_a_much_lighter_fork() {
    let peer = create_catching_up_peer(0, vec![KnownTip { work: HONEST.tip().work + 1, ..announce_tip(&LIGHTER) }]);
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(|record| assert_blocked_by(record, [0]));
}

#[test]
fn a_fork_with_inflated_work_is_audited_against_the_known_tip() {
    let mut chain = ForgedChain::new(HONEST.view().clone(), HONEST_HEIGHT - 200, false).unwrap();
    chain.append_padding(40, 60, None);
    chain.mine_blocks(180, 60);
    assert!(chain.tip().work > HONEST.tip().work);
    let hostile = serve_forgery(chain);
    for (known_tips, is_adopted) in [(Vec::new(), true), (vec![announce_tip(&HONEST)], false)] {
        let peer = create_catching_up_peer(0, known_tips);
        for record in run_both_clients([vec![peer], vec![hostile.clone(); 7]].concat()) {
            assert_eq!(record.outcome.result.is_ok(), is_adopted);
        }
    }
}

#[test]
fn a_known_tip_near_the_winner_costs_no_round_trip() {
    let control = run_both_clients([vec![create_catching_up_peer(0, Vec::new())], list_peers(&HONEST, 7)].concat());
    for known in [HONEST.clone(), build_fork(3, 0), build_fork(3, 2)] {
        let peer = create_catching_up_peer(0, vec![announce_tip(&known)]);
        for (record, control) in run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()).iter().zip(&control) {
            assert_adopts_honest_tip(record);
            assert_eq!(record.outcome.round_trip_count, control.outcome.round_trip_count);
        }
    }
}

#[test]
fn an_audit_beats_a_lighter_known_tip_without_its_source() {
    let unnamed = KnownTip { work: HONEST.tip().work / 2, ancestor: None };
    for (height, known) in [(0, announce_tip(&build_fork(100, 0))), (29_000, announce_tip(&LIGHTER)), (0, unnamed)] {
        let peer = create_catching_up_peer(height, vec![known]);
        for record in run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()) {
            assert_adopts_honest_tip(&record);
            assert!(record.outcome.peers[1].sample_count >= 16);
        }
    }
}

#[test]
fn a_peer_that_catches_up_during_the_sync_is_asked_again() {
    let peer = create_unready_peer(0, vec![announce_tip(&HONEST)], to_duration(5000));
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_known_tip_expires_when_its_own_machine_becomes_ready() {
    let known_tips = vec![KnownTip { work: 2 * HONEST.tip().work, ancestor: None }];
    let peer = create_unready_peer(HONEST_HEIGHT - 2, known_tips.clone(), to_duration(12_000));
    run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()).iter().for_each(assert_adopts_honest_tip);

    let peer = SimulatedPeer { replicas: list_peers(&HONEST, 1), ..create_catching_up_peer(0, known_tips) };
    for record in run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()) {
        assert_blocked_by(&record, [0]);
    }
}

#[test]
fn only_the_supporter_quorum_overrules_a_false_known_tip() {
    let peer = create_catching_up_peer(0, vec![KnownTip { work: 2 * HONEST.tip().work, ancestor: None }]);
    let list_honest_peers = |count| [vec![peer.clone()], list_peers(&HONEST, count)].concat();
    run_both_with_quorum(list_honest_peers(23)).iter().for_each(assert_adopts_honest_tip);
    for record in run_both_with_quorum(list_honest_peers(11)).iter().chain(&run_both_clients(list_honest_peers(23))) {
        assert_blocked_by(record, [0]);
    }
}

#[test]
fn a_catching_up_peer_prevents_a_lighter_fork_of_the_last_blocks_of_its_known_tip() {
    for (depth, block_count) in [(2, 1), (6, 3), (8, 1)] {
        let peer = create_catching_up_peer(0, vec![announce_tip(&HONEST)]);
        for record in run_both_clients([vec![peer], list_peers(&build_fork(depth, block_count), 7)].concat()) {
            assert_blocked_by(&record, [0]);
        }
    }
}

#[test]
fn peers_that_lag_behind_a_known_tip_are_asked_again() {
    let lagging_prover = build_fork(2, 0);
    let lagging = SimulatedPeer::from_source(move |context| match context.now < to_duration(1000) {
        true => lagging_prover.clone(),
        false => HONEST.clone(),
    });
    let peer = create_catching_up_peer(0, vec![announce_tip(&HONEST)]);
    for record in run_both_clients([vec![peer], vec![lagging; 7]].concat()) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 3000);
    }
}

#[test]
fn a_peer_that_knows_of_no_tip_prevents_a_lighter_fork() {
    for height in [0, 20_000] {
        for record in run_both_clients(oppose_peer(create_catching_up_peer(height, vec![KnownTip::UNHEARD]), 7)) {
            assert_blocked_by(&record, [0]);
        }
    }
}

/// The wallet has the inputs of `a_peer_that_knows_of_no_tip_prevents_a_lighter_fork`.
#[test]
#[should_panic(expected = "T7: ")]
fn a_peer_without_a_ready_seed_causes_no_refusal() {
    let peer = create_catching_up_peer(0, vec![KnownTip::UNHEARD]);
    let record = set_up_new_client([vec![peer], list_peers(&HONEST, 7)].concat()).run_sync();
    assert!(record.outcome.result.is_ok(), "T7: one peer that has heard no seed caused a refusal");
}

#[test]
fn a_sync_waits_until_a_starting_peer_has_heard_a_seed() {
    let peer = create_unready_peer(20_000, vec![KnownTip::UNHEARD], to_duration(3000));
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(assert_adopts_honest_tip);

    let prover = build_branch(&HONEST, 0, 0, 0);
    let peer = SimulatedPeer::from_source(move |context| {
        let known = if context.now < to_duration(3000) { KnownTip::UNHEARD } else { announce_tip(&HONEST) };
        CatchingUpSource { prover: prover.clone(), known_tips: vec![known] }
    });
    for silent_count in [0, 1] {
        let peers = [vec![peer.clone()], list_silent_peers(silent_count), list_peers(&HONEST, 7)];
        for record in run_both_clients(peers.concat()) {
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, 7000);
        }
    }
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(|record| assert_blocked_by(record, [0]));
}

#[test]
fn a_peer_that_restarts_late_in_its_window_costs_no_whole_refresh_interval() {
    let peer = create_unready_peer(HONEST_HEIGHT - 1, vec![KnownTip::UNHEARD], to_duration(3800));
    let peer = peer.add_pause(Duration::ZERO..to_duration(3500));
    for record in run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 4600);
    }
}

#[test]
fn a_congested_sync_asks_a_starting_peer_again() {
    let peer = create_unready_peer(HONEST_HEIGHT - 1, vec![KnownTip::UNHEARD], to_duration(1000));
    let peers = [vec![peer], list_peers(&HONEST, 23)].concat();
    for record in run_both_clients(peers.into_iter().map(SimulatedPeer::add_overload_marks).collect()) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 4000);
    }
}

#[test]
fn a_hold_does_not_shorten_the_wait_for_a_starting_peer() {
    let peer = create_unready_peer(HONEST_HEIGHT - 1, vec![KnownTip::UNHEARD], to_duration(19_000));
    let peer = peer.add_outage(to_duration(50)..to_duration(9000));
    for mut setup in set_up_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()) {
        setup.entries = vec![SimulatedPeer::from_prover(&HONEST).add_overload_marks()];
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

#[test]
fn a_starting_machine_with_a_ready_replica_blocks_no_sync() {
    let starting = create_catching_up_peer(0, vec![KnownTip::UNHEARD]);
    let peer = SimulatedPeer { replicas: list_peers(&HONEST, 1), ..starting };
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn another_machine_behind_the_same_address_does_not_expire_a_known_tip() {
    let (prover, known_tips) = (build_branch(&HONEST, 0, 0, 0), vec![announce_tip(&build_fork(100, 300))]);
    let balancer = SimulatedPeer::from_source(move |context| match context.now < to_duration(1000) {
        true => CatchingUpSource { prover: prover.clone(), known_tips: known_tips.clone() },
        false => CatchingUpSource { prover: HONEST.clone(), known_tips: Vec::new() },
    });
    for record in run_both_clients([vec![balancer], list_peers(&HONEST, 7)].concat()) {
        assert_blocked_by(&record, [0]);
    }
}

#[test]
fn the_wait_for_a_known_tip_does_not_use_up_the_budget_with_many_machines() {
    let replicated = SimulatedPeer { replicas: list_peers(&HONEST, 3), ..SimulatedPeer::from_prover(&HONEST) };
    for known in [KnownTip::UNHEARD, KnownTip { work: 2 * HONEST.tip().work, ancestor: None }] {
        let peer = create_unready_peer(HONEST_HEIGHT - 2, vec![known], to_duration(13_000));
        assert_adopts_honest_tip(&set_up_new_client([vec![peer], vec![replicated.clone(); 31]].concat()).run_sync());
    }
}

#[test]
fn a_known_tip_is_awaited_and_named_despite_many_machines_or_overload_marks() {
    let lighter = SimulatedPeer::from_prover(&LIGHTER);
    let replicated = SimulatedPeer { replicas: vec![lighter.clone(); 3], ..lighter.clone() };
    for other in [replicated, lighter.add_overload_marks()] {
        let peer = create_catching_up_peer(0, vec![announce_tip(&HONEST)]);
        for record in run_both_clients([vec![peer], vec![other; 31]].concat()) {
            assert_blocked_by(&record, [0]);
            assert!(record.elapsed >= to_duration(16_000), "the sync ended after {:?}", record.elapsed);
        }
    }
}

#[test]
fn an_unready_peer_of_release_0_3_0_prevents_a_lighter_fork() {
    for (height, fork) in [(0, LIGHTER.clone()), (20_000, LIGHTER.clone()), (HONEST_HEIGHT - 3, build_fork(3, 1))] {
        let peer = remove_known_tips(create_catching_up_peer(height, Vec::new()));
        for record in run_both_clients([vec![peer], list_peers(&fork, 7)].concat()) {
            assert_blocked_by(&record, [0]);
        }
    }
}

#[test]
fn an_unready_peer_without_known_tips_prevents_the_adoption_of_its_own_stale_tip() {
    let (height, stale) = (HONEST_HEIGHT - 500, build_branch(&HONEST, HONEST_HEIGHT - 500, 0, 0));
    let peer = remove_known_tips(create_catching_up_peer(height, vec![announce_tip(&HONEST)]));
    let setup = set_up_new_client([vec![peer], list_peers(&stale, 7)].concat());
    assert_blocked_by(&setup.run_sync(), [0]);
    let mut setup = setup.with_monitors(&HONEST);
    setup.peers[0] = SimulatedPeer::from_syncing_prover(&stale);
    assert_refuses(&setup.run_sync(), "below_attested_work");
    setup.monitors.iter_mut().for_each(|monitor| monitor.node = SimulatedPeer::new_silent());
    assert_refuses(&setup.run_sync(), "unattested");
}

#[test]
fn a_drained_peer_costs_no_time_unless_it_lags() {
    for (height, time_limit) in [(HONEST_HEIGHT, 1000), (HONEST_HEIGHT - 1, 3000)] {
        let provers = [build_branch(&HONEST, height, 0, 0), HONEST.clone()];
        let [early, late] = provers.map(|prover| SimulatedPeer::from_syncing_prover(&prover));
        let select_peer = move |now| if now < to_duration(1000) { early.clone() } else { late.clone() };
        let select_datagram_peer = select_peer.clone();
        let peer = SimulatedPeer::new(
            move |context| {
                let mut responders = [Duration::ZERO, Duration::MAX].map(|now| (select_peer(now).accept_connection)(context));
                Box::new(move |context, request| responders[usize::from(context.now >= to_duration(1000))](context, request))
            },
            move |context, datagram| (select_datagram_peer(context.now).answer_datagram)(context, datagram),
        );
        for record in run_both_clients([vec![peer], list_peers(&HONEST, 7)].concat()) {
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, time_limit);
        }
    }
}

#[test]
fn a_heavier_withdrawal_of_another_machine_behind_the_same_address_does_not_expire_a_known_tip() {
    let known = announce_tip(&build_fork(100, 300));
    let run_with_withdrawal = |work, process_id| {
        let prover = build_branch(&HONEST, 0, 0, 0);
        let balancer = SimulatedPeer::from_source(move |context| match context.now < to_duration(1000) {
            true => ProcessSource(CatchingUpSource { prover: prover.clone(), known_tips: vec![known] }, [1; 20]),
            false => {
                let known_tips = vec![KnownTip { work, ancestor: None }];
                ProcessSource(CatchingUpSource { prover: HONEST.clone(), known_tips }, process_id)
            }
        });
        set_up_new_client([vec![balancer], list_peers(&HONEST, 7)].concat()).run_sync()
    };
    for work in [known.work - 1, known.work, 2 * known.work] {
        assert_blocked_by(&run_with_withdrawal(work, [2; 20]), [0]);
    }
    assert_blocked_by(&run_with_withdrawal(known.work - 1, [1; 20]), [0]);
    assert_adopts_honest_tip(&run_with_withdrawal(2 * known.work, [1; 20]));
}

/// The peer serves genesis, and names its stored tip by the block k / 2 below it, as a node does that awaits a repair.
#[test]
#[should_panic(expected = "T34: an orphaned stored tip caused a refusal")]
fn a_stored_tip_that_is_orphaned_over_16_blocks_deep_causes_no_refusal() {
    let run_with_orphaned_blocks = |block_count| {
        let stored = build_fork(block_count + 1, block_count);
        let block = stored.proof().find_at_or_below(stored.tip().height - 16);
        let ancestor = Some((block.header.height, shorten_hash(&block.hash)));
        let peer = create_catching_up_peer(0, vec![KnownTip { work: stored.tip().work, ancestor }]);
        set_up_new_client([vec![peer], list_peers(&HONEST, 7)].concat()).run_sync()
    };
    assert_adopts_honest_tip(&run_with_orphaned_blocks(16));
    let record = run_with_orphaned_blocks(17);
    if record.outcome.result.is_err() {
        assert_blocked_by(&record, [0]);
        panic!("T34: an orphaned stored tip caused a refusal");
    }
    assert_adopts_honest_tip(&record);
}
