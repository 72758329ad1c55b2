//! Syncs that adopt a lighter fork and report the honest peer as silent, as version 0.2.0 did.

use super::*;

const FIRST_PROMISE: &[Promise] = &[TipNearHonestPeer, NoLighterTip];
const BOTH_PROMISES: &[Promise] = &[TipNearHonestPeer, NoLighterTip, LighterForkNeedsSupport];

impl Run {
    /// A 10-second sync asks honest node 1 and `supporter_count` hostile nodes, and adopts their fork.
    fn overrule_honest_peer(&mut self, supporter_count: usize) {
        self.adopt_fork();
        self.sync.supporter_count = Some(12);
        (self.sync.stored_tip, self.sync.end_us) = (None, 10 * SECOND_US);
        (self.sync.peers, self.sync.contacts) = (Vec::new(), Vec::new());
        self.add_peer(1, PeerOutcome::Silent, vec![0]);
        (2..2 + supporter_count).for_each(|peer| self.add_peer(peer, PeerOutcome::Agreed, vec![2]));
    }

    fn overrule_stalled_peer(&mut self, supporter_count: usize) {
        self.overrule_honest_peer(supporter_count);
        self.sync.contacts[0].longest_wait_us = 5 * SECOND_US;
    }

    fn add_peer(&mut self, peer: usize, outcome: PeerOutcome, replies: Vec<RecordId>) {
        // Only the honest peer answers its first request.
        self.sync.contacts.push(create_contact(peer, &replies, if peer == 1 { 0 } else { 6 * SECOND_US }));
        self.sync.peers.push(PeerRecord { peer, outcome, cause: None, replies });
    }
}

#[test]
fn peer_that_exceeded_no_timeout_is_never_overruled() {
    let delay_replies = |run: &mut Run, supporter_count| {
        run.overrule_honest_peer(supporter_count);
        (run.sync.contacts[0].answered_us, run.sync.contacts[0].longest_wait_us) =
            (Some(2 * SECOND_US), 4 * SECOND_US);
    };
    assert_violations(|run| delay_replies(run, 8), BOTH_PROMISES);
    assert_violations(|run| delay_replies(run, 30), FIRST_PROMISE);
}

#[test]
fn peer_that_the_client_omits_from_its_report_is_checked_by_its_log() {
    let omit_peer = |run: &mut Run| {
        run.overrule_honest_peer(8);
        run.sync.peers.remove(0);
    };
    assert_violations(omit_peer, BOTH_PROMISES);
}

#[test]
fn drawn_peer_that_gets_no_request_for_its_claim_is_timely() {
    let omit_request = |run: &mut Run| {
        run.overrule_honest_peer(8);
        run.sync.contacts.remove(0);
        run.sync.peers[0].replies.clear();
    };
    assert_violations(omit_request, FIRST_PROMISE);
}

#[test]
fn peer_without_an_answer_is_excused_only_after_a_full_attempt() {
    let end_sync = |run: &mut Run, end_ms: u64, wait_ms: u64, has_failed| {
        run.overrule_honest_peer(8);
        (run.sync.peers[0].replies, run.sync.end_us) = (Vec::new(), end_ms * 1000);
        run.sync.contacts[0] =
            ContactRecord { longest_wait_us: wait_ms * 1000, has_failed, ..create_contact(1, &[], 0) };
    };
    assert_violations(|run| end_sync(run, 3400, 3400, false), FIRST_PROMISE);
    assert_violations(|run| end_sync(run, 9000, 3000, false), FIRST_PROMISE);
    assert_violations(|run| end_sync(run, 3000, 0, true), FIRST_PROMISE);
    assert_violations(|run| end_sync(run, 4000, 3400, false), &[]);
}

#[test]
fn claim_of_a_stalled_peer_needs_twelve_supporters() {
    let impairments: [fn(&mut [ContactRecord]); 2] = [
        |contacts| contacts[0].longest_wait_us = 5 * SECOND_US,
        // A reset in a history of version 0.3.
        |contacts| {
            contacts.iter_mut().for_each(|contact| (contact.has_failed, contact.claims) = (true, None))
        },
    ];
    for impair_peer in impairments {
        for (supporter_count, expected) in [(11, &[LighterForkNeedsSupport][..]), (12, &[])] {
            let plant_fault = |run: &mut Run| {
                run.overrule_honest_peer(supporter_count);
                impair_peer(&mut run.sync.contacts);
            };
            assert_violations(plant_fault, expected);
        }
    }
}

#[test]
fn late_claim_reset_or_short_pause_is_no_stall() {
    let impairments: [fn(&mut Run); 3] = [
        |run| run.sync.contacts[0].answered_us = Some(5 * SECOND_US),
        |run| run.sync.contacts[0].has_failed = true,
        |run| run.add_fault(260, 1, "pause"),
    ];
    for impair_peer in impairments {
        let plant_fault = |run: &mut Run| {
            run.overrule_honest_peer(12);
            impair_peer(run);
        };
        assert_violations(plant_fault, FIRST_PROMISE);
    }
}

#[test]
fn support_from_before_the_stall_does_not_count() {
    let reuse_first_claim = |run: &mut Run| {
        run.overrule_stalled_peer(12);
        run.sync.contacts[1] = create_contact(2, &[2], 4 * SECOND_US);
    };
    assert_violations(reuse_first_claim, &[LighterForkNeedsSupport]);
}

#[test]
fn every_lighter_adoption_is_reported_with_the_state_of_its_peer() {
    for was_answering in [false, true] {
        let mut run = Run::new();
        if was_answering {
            run.overrule_honest_peer(12)
        } else {
            run.overrule_stalled_peer(12)
        }
        let Report { syncs, lighter_adoptions, .. } = run.check().unwrap();
        assert_eq!(
            (syncs.lighter_adoption_count, syncs.overruled_answering_peer_count),
            (1, was_answering.into())
        );
        let LighterAdoption { tip, supporter_count, sample_size, ref claims, .. } = lighter_adoptions[0];
        assert_eq!((tip, supporter_count, sample_size), (run.fork.tip(), 12, 13));
        assert_eq!(
            (claims[0].peer, claims[0].tip, claims[0].was_answering),
            (1, run.new.tip(), was_answering)
        );
    }
}

#[test]
fn unready_claim_is_void_only_until_ten_seconds_after_a_clock_is_reset() {
    for (start_seconds, expected) in [(10, &[][..]), (11, &[NoLighterTip, LighterForkNeedsSupport])] {
        let plant_fault = |run: &mut Run| {
            run.overrule_honest_peer(8);
            run.replies[0].is_ready = false;
            (run.sync.start_us, run.sync.end_us) = (start_seconds * SECOND_US, 20 * SECOND_US);
            run.add_fault(110, 1, "step_clock");
            run.add_problem(120, 1, "clock_skew");
            run.add_fault(130, 1, "reset_clock");
        };
        assert_violations(plant_fault, expected);
    }
}

#[test]
fn damaged_peer_is_excused_only_until_its_repair() {
    for (report_us, expected) in [(2, FIRST_PROMISE), (SECOND_US, &[])] {
        let damage_peer = |run: &mut Run| {
            run.overrule_honest_peer(12);
            run.add_fault(1, 1, "corrupt");
            run.add_problem(report_us, 1, "corrupt_history");
        };
        assert_violations(damage_peer, expected);
    }
}

#[test]
fn supporters_are_ready_and_three_fifths_of_a_sample_that_includes_silent_peers() {
    let add_others = |run: &mut Run, count: usize, outcome| {
        run.overrule_stalled_peer(12);
        (14..14 + count).for_each(|peer| run.add_peer(peer, outcome, Vec::new()));
    };
    assert_violations(|run| add_others(run, 7, PeerOutcome::Silent), &[]);
    assert_violations(|run| add_others(run, 8, PeerOutcome::Silent), &[LighterForkNeedsSupport]);
    assert_violations(|run| add_others(run, 8, PeerOutcome::WrongReply), &[]);
    let add_unready_supporter = |run: &mut Run| {
        run.overrule_stalled_peer(11);
        run.replies.push(ReplyRecord { id: 4, is_ready: false, ..run.replies[2].clone() });
        run.add_peer(13, PeerOutcome::Syncing, vec![4]);
    };
    assert_violations(add_unready_supporter, &[LighterForkNeedsSupport]);
}

#[test]
fn ancestor_of_the_honest_tip_is_allowed_up_to_k_deep() {
    let adopt_ancestor = |run: &mut Run, excess_depth: u64| {
        let view = run.new.view().clone();
        let height = view.tip_height() - view.consensus().suffix_length() - excess_depth;
        run.fork = Prover::new(Arc::new(MemoryChain::fork(view, height).unwrap())).unwrap();
        run.replies[2].tip = run.fork.tip();
        run.overrule_honest_peer(1);
    };
    assert_violations(|run| adopt_ancestor(run, 0), &[]);
    assert_violations(|run| adopt_ancestor(run, 1), BOTH_PROMISES);
}

#[test]
fn history_without_contacts_leaves_the_first_promise_unchecked() {
    let mut run = Run::new();
    run.overrule_honest_peer(8);
    run.sync.contacts.clear();
    let results = run.check().unwrap().promises.0;
    assert_eq!(
        (results[&NoLighterTip].unchecked_count, results[&LighterForkNeedsSupport].violation_count),
        (1, 1)
    );
}

#[test]
fn accepted_hostile_claim_may_be_at_most_k_unknown_blocks_ahead() {
    for (lead, expected_violation_count) in [(32, 0), (33, 2)] {
        let mut run = Run::new();
        let BlockReference { height, work, .. } = run.new.tip();
        run.replies[2].tip = BlockReference { height: height + lead, work: work + 1, ..run.fork.tip() };
        run.sync.peers[2].outcome = PeerOutcome::Ahead;
        let report = run.check().unwrap();
        assert_eq!((report.violation_count, report.unchecked_count), (expected_violation_count, 0));
    }
}

#[test]
fn no_support_excuses_a_client_without_a_supporter_count_or_with_a_higher_one() {
    for supporter_count in [None, Some(31)] {
        let plant_fault = |run: &mut Run| {
            run.overrule_stalled_peer(30);
            run.sync.supporter_count = supporter_count;
        };
        assert_violations(plant_fault, &[LighterForkNeedsSupport]);
    }
}
