//! The third promise, and the marks.

use super::*;

const MONITORS: [PublicKey; 3] = [PublicKey([101; 32]), PublicKey([102; 32]), PublicKey([103; 32])];

impl Run {
    /// Lists three monitors, of which the first `honest_count` have logs. They start on `new`.
    pub(super) fn add_monitors(&mut self, honest_count: usize) {
        for record in &mut self.other_records {
            if let Record::Load(load) = record {
                load.monitors = MONITORS.to_vec();
            }
        }
        for &node in &MONITORS[..honest_count] {
            let started = NodeRecord {
                time_us: 110,
                node,
                event: NodeChange::Started,
                tip: self.new.tip(),
                is_ready: false,
            };
            self.nodes.extend([
                started,
                NodeRecord { time_us: 120, event: NodeChange::Status, is_ready: true, ..started },
            ]);
        }
    }

    pub(super) fn add_attestation(&mut self, monitor: usize, tip: BlockReference, is_ready: bool) {
        let id = 100 + self.replies.len() as u64;
        self.replies.push(ReplyRecord { id, tip, is_ready, headers: Vec::new() });
        self.sync.attestations.push((monitor, id));
    }

    pub(super) fn add_mark(&mut self, peer: PublicKey, is_faulty: bool) {
        self.other_records.push(Record::Mark(MarkRecord {
            time_us: 400,
            node: MONITORS[0],
            peer,
            is_faulty,
        }));
    }

    /// A new phone asks one honest peer, which is silent for its whole window, and adopts the fork of the hostile one.
    fn adopt_fork_without_honest_peer(&mut self, honest_monitor_count: usize) {
        self.add_monitors(honest_monitor_count);
        self.adopt_fork();
        (self.sync.stored_tip, self.sync.end_us) = (None, 5 * SECOND_US);
        self.sync.peers.drain(..2);
        self.sync.contacts = vec![
            ContactRecord { longest_wait_us: 4 * SECOND_US, ..create_contact(1, &[], 0) },
            create_contact(2, &[2], 0),
        ];
    }
}

#[test]
fn catches_a_fork_below_the_floor_whatever_a_hostile_monitor_attests() {
    let adopt_below_floor = |run: &mut Run| {
        run.adopt_fork_without_honest_peer(2);
        run.add_attestation(0, run.new.tip(), true);
        run.add_attestation(2, run.fork.tip(), true);
    };
    assert_violations(adopt_below_floor, &[MonitorFloor]);
    let inflate_work = |run: &mut Run| {
        adopt_below_floor(run);
        run.get_adopted_tip().work = run.new.tip().work + 1;
        run.replies[2].tip = *run.get_adopted_tip();
    };
    assert_violations(inflate_work, &[MonitorFloor]);
}

#[test]
fn catches_an_unattested_adoption_with_any_unheard_peer() {
    assert_violations(|run| run.adopt_fork_without_honest_peer(3), &[MonitorFloor]);
    for (attestation, has_other_reply, expected) in [
        (None, false, &[MonitorFloor][..]),
        (Some(false), false, &[MonitorFloor]),
        (Some(true), false, &[]),
        (None, true, &[]),
    ] {
        let miss_hostile_peer = |run: &mut Run| {
            run.add_monitors(3);
            attestation.into_iter().for_each(|is_ready| run.add_attestation(0, run.new.tip(), is_ready));
            run.sync.contacts.push(ContactRecord { has_other_reply, ..create_contact(3, &[], 0) });
        };
        assert_violations(miss_hostile_peer, expected);
    }
}

#[test]
fn floor_needs_an_honest_majority_that_the_client_knows_and_an_unheard_peer() {
    assert_violations(|run| run.adopt_fork_without_honest_peer(1), &[]);
    let hide_monitors = |run: &mut Run| {
        run.adopt_fork_without_honest_peer(3);
        run.sync.lacks_monitors = true;
    };
    assert_violations(hide_monitors, &[]);
    assert_violations(|run| run.add_monitors(3), &[]);
}

#[test]
fn catches_an_attestation_of_a_tip_that_its_monitor_never_had() {
    let attest_fork = |run: &mut Run| {
        run.add_monitors(3);
        run.add_attestation(0, run.fork.tip(), true);
    };
    assert_violations(attest_fork, &[DurableProof]);
}

#[test]
fn catches_an_honest_key_that_is_marked_faulty() {
    assert_violations(|run| run.add_mark(NODES[0], true), &[HonestKeyNotFaulty]);
    assert_violations(|run| run.add_mark(NODES[0], false), &[]);
    assert_violations(|run| run.add_mark(NODES[2], true), &[]);
}

#[test]
fn catches_an_attested_sync_below_the_floor_that_has_heard_every_peer() {
    let adopt_below_floor = |run: &mut Run| {
        run.adopt_fork_without_honest_peer(3);
        run.sync.contacts.remove(0);
        (0..2).for_each(|monitor| run.add_attestation(monitor, run.new.tip(), true));
    };
    assert_violations(adopt_below_floor, &[MonitorFloor]);
}

#[test]
fn stated_tip_of_an_honest_node_without_a_claim_replaces_the_floor() {
    for (is_ready, expected) in [(true, &[NoLighterTip][..]), (false, &[MonitorFloor])] {
        let state_tip = |run: &mut Run| {
            run.adopt_fork_without_honest_peer(3);
            let stated_tip = Some((superblock_wire::message::shorten_hash(&run.new.tip().hash), is_ready));
            run.sync.answers.push(AnswerRecord { node: NODES[1], time_us: 210, stated_tip });
        };
        assert_violations(state_tip, expected);
    }
}

#[test]
fn stated_tip_of_a_node_that_then_fails_does_not_replace_the_floor() {
    let pause_node = |run: &mut Run| {
        run.adopt_fork_without_honest_peer(3);
        let stated_tip = Some((superblock_wire::message::shorten_hash(&run.new.tip().hash), true));
        run.sync.answers.push(AnswerRecord { node: NODES[1], time_us: 210, stated_tip });
        run.add_fault(250, 1, "pause");
    };
    assert_violations(pause_node, &[MonitorFloor]);
}
