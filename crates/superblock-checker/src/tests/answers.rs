//! Syncs that adopt the fork of their only drawn peer, after a reply of an honest node that they have not drawn.

use superblock_wire::message::shorten_hash;

use super::*;

impl Run {
    /// Node 1 answers with `is_ready` in the reply to a hello, or with `None` by a reply without a tip.
    fn ignore_answer(&mut self, is_ready: Option<bool>) {
        self.adopt_fork();
        self.sync.stored_tip = None;
        self.sync.peers.drain(..2);
        self.sync.contacts.drain(..2);
        let stated_tip = is_ready.map(|is_ready| (shorten_hash(&self.new.tip().hash), is_ready));
        self.sync.answers.push(AnswerRecord { node: NODES[1], time_us: 210, stated_tip });
    }
}

#[test]
fn catches_a_tip_that_is_lighter_than_an_undrawn_nodes() {
    assert_violations(|run| run.ignore_answer(Some(true)), &[NoLighterTip]);
    assert_violations(|run| run.ignore_answer(None), &[NoLighterTip]);
    assert_violations(|run| run.ignore_answer(Some(false)), &[]);
    let inflate_work = |run: &mut Run| {
        run.ignore_answer(Some(true));
        run.get_adopted_tip().work = run.new.tip().work + 1;
        run.replies[2].tip = *run.get_adopted_tip();
    };
    assert_violations(inflate_work, &[NoLighterTip]);
}

#[test]
fn only_a_fault_of_the_node_during_the_sync_excuses_its_answer() {
    for (time_us, node, action, expected) in [
        (250, 1, "pause", &[][..]),
        (301, 1, "pause", &[NoLighterTip]),
        (250, 0, "pause", &[NoLighterTip]),
        (250, 1, "partition", &[NoLighterTip]),
    ] {
        let add_fault = |run: &mut Run| {
            run.ignore_answer(Some(true));
            run.add_fault(time_us, node, action);
        };
        assert_violations(add_fault, expected);
    }
}

#[test]
fn drawn_peer_that_answers_only_a_hello_is_overruled_only_with_a_supporter_count() {
    for (supporter_count, expected) in [(None, &[NoLighterTip][..]), (Some(12), &[])] {
        let time_out_peer = |run: &mut Run| {
            run.ignore_answer(Some(true));
            (run.sync.supporter_count, run.sync.end_us) = (supporter_count, 20 * SECOND_US);
            run.sync
                .contacts
                .push(ContactRecord { longest_wait_us: 13 * SECOND_US, ..create_contact(1, &[], 0) });
        };
        assert_violations(time_out_peer, expected);
    }
}

#[test]
fn lighter_tip_is_counted_without_any_answer() {
    let mut run = Run::new();
    assert_eq!(run.check().unwrap().syncs.lighter_tip_count, 0);
    run.ignore_answer(None);
    run.sync.answers.clear();
    let report = run.check().unwrap();
    assert_eq!((report.syncs.lighter_tip_count, report.violation_count), (1, 0));
}

#[test]
fn catches_a_sync_that_asks_too_few_of_its_peers() {
    assert_violations(|run| run.sync.candidate_count = 3, &[]);
    assert_violations(|run| run.sync.candidate_count = 4, &[NoLighterTip]);
}

#[test]
fn tip_that_a_node_has_left_long_ago_is_no_excuse() {
    for (start_seconds, expected) in [(1, &[][..]), (6, &[NoLighterTip])] {
        let leave_fork = |run: &mut Run| {
            run.ignore_answer(None);
            run.nodes[3..5].iter_mut().for_each(|state| state.tip = run.fork.tip());
            let time_us = start_seconds * SECOND_US;
            (run.sync.start_us, run.sync.answers[0].time_us, run.sync.end_us) = (time_us, time_us, time_us);
        };
        assert_violations(leave_fork, expected);
    }
}

#[test]
fn deep_reorg_after_the_claim_of_a_peer_binds_by_a_hello_or_another_claim() {
    for (claims, expected) in [
        (&[2][..], &[NoLighterTip][..]),
        (&[2, 0], &[TipNearHonestPeer, NoLighterTip, LighterForkNeedsSupport]),
    ] {
        let reorganize_peer = |run: &mut Run| {
            run.ignore_answer(Some(true));
            run.nodes[3..5].iter_mut().for_each(|state| state.tip = run.fork.tip());
            run.nodes[5].time_us = 205;
            run.sync.contacts.push(create_contact(1, claims, 0));
        };
        assert_violations(reorganize_peer, expected);
    }
}

#[test]
fn shallow_reorg_binds_by_a_hello_only_without_a_claim() {
    for (has_claim, expected) in [(true, &[][..]), (false, &[NoLighterTip])] {
        let reorganize_peer = |run: &mut Run| {
            assert!(run.old.tip().work < run.new.tip().work);
            run.fork = Prover::new(run.old.view().clone()).unwrap();
            run.replies[2].tip = run.old.tip();
            run.ignore_answer(Some(true));
            run.nodes[5].time_us = 205;
            run.sync.contacts.extend(has_claim.then(|| create_contact(1, &[2], 0)));
        };
        assert_violations(reorganize_peer, expected);
    }
}
