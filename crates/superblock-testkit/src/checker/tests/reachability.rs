//! Syncs that adopt a lighter fork and report the honest peer as silent, as version 0.2.0 did.

use super::*;

const BOTH_PROMISES: &[Promise] = &[TipNearHonestPeer, NoLighterTip, LighterForkNeedsSupport];

impl Run {
    /// A 10-second sync asks honest node 1 and `supporter_count` hostile nodes, and adopts their fork.
    fn overrule_honest_peer(&mut self, supporter_count: usize) {
        self.adopt_fork();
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
        let answered_us = create_contact(peer).answered_us.filter(|_| !replies.is_empty());
        self.sync.contacts.push(ContactRecord { answered_us, ..create_contact(peer) });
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
    assert_violations(|run| delay_replies(run, 30), &[TipNearHonestPeer, NoLighterTip]);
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
fn peer_without_an_answer_is_excused_only_after_its_window_or_a_closed_port() {
    let end_sync = |run: &mut Run, end_us, has_failed| {
        run.overrule_honest_peer(8);
        (run.sync.peers[0].replies, run.sync.end_us) = (Vec::new(), end_us);
        run.sync.contacts[0] = ContactRecord { answered_us: None, has_failed, ..run.sync.contacts[0] };
    };
    assert_violations(|run| end_sync(run, 3 * SECOND_US, false), &[TipNearHonestPeer, NoLighterTip]);
    assert_violations(|run| end_sync(run, 3 * SECOND_US, true), &[]);
    assert_violations(|run| end_sync(run, 4 * SECOND_US, false), &[]);
}

#[test]
fn claim_of_a_stalled_late_closed_or_paused_peer_needs_twelve_supporters() {
    let impairments: [fn(&mut Run); 4] = [
        |run| run.sync.contacts[0].longest_wait_us = 5 * SECOND_US,
        |run| run.sync.contacts[0].answered_us = Some(5 * SECOND_US),
        |run| run.sync.contacts[0].has_failed = true,
        |run| run.add_fault(260, 1, "pause"),
    ];
    for impair_peer in impairments {
        for (supporter_count, expected) in [(11, &[LighterForkNeedsSupport][..]), (12, &[])] {
            let plant_fault = |run: &mut Run| {
                run.overrule_honest_peer(supporter_count);
                impair_peer(run);
            };
            assert_violations(plant_fault, expected);
        }
    }
}

#[test]
fn damaged_peer_is_excused_only_until_its_repair() {
    for (report_us, expected) in [(2, &[TipNearHonestPeer, NoLighterTip][..]), (SECOND_US, &[])] {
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
