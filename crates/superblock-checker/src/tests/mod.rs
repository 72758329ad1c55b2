//! Plants one fault at a time in a correct history, and expects exactly the promises that it breaks.

mod adoption;
mod answers;
mod health;
mod monitors;
mod reachability;

use std::sync::Arc;

use superblock_chain::{BlockReference, ChainView, MemoryChain};
use superblock_client::PeerOutcome;
use superblock_proof::Prover;
use superblock_testkit::{
    branch::mine_branch,
    generator::{HistoryOptions, HistoryPlan},
};
use superblock_wire::{PeerAddress, PublicKey};

use super::{Promise::*, *};
use crate::recording::*;

const SECOND_US: u64 = 1_000_000;
const NODES: [PublicKey; 3] = [PublicKey([1; 32]), PublicKey([2; 32]), PublicKey([3; 32])];

fn list_headers(prover: &Prover) -> Vec<HeaderId> {
    prover.proof().headers().iter().map(|header| (header.header.height, header.hash)).collect()
}

/// Two honest nodes change from `old` to `new` in a 6-block reorg at time 100, and a client then
/// asks both and a hostile node that serves `fork`. Node 0 restarts at time 500.
struct Run {
    old: Prover,
    new: Prover,
    fork: Prover,
    nodes: Vec<NodeRecord>,
    /// The claim and the segment of `new`, then the claim of `fork`.
    replies: Vec<ReplyRecord>,
    proof: ProofRecord,
    sync: SyncRecord,
    disk: DiskRecord,
    other_records: Vec<Record>,
}

impl Run {
    fn new() -> Self {
        let chain =
            Arc::new(HistoryPlan::new(HistoryOptions::new(500, 1)).unwrap().build_memory_chain(|_, _| true));
        let build_prover = |depth, work_ratio| {
            Prover::new(Arc::new(mine_branch(chain.clone(), depth, work_ratio, 1).unwrap().chain)).unwrap()
        };
        let (old, new, fork) =
            (Prover::new(chain.clone()).unwrap(), build_prover(6, 1.0), build_prover(200, 0.4));
        let create_event = |time_us, node: usize, event, prover: &Prover, is_ready| NodeRecord {
            time_us,
            node: NODES[node],
            event,
            tip: prover.tip(),
            is_ready,
        };
        let mut nodes = Vec::new();
        for node in 0..2 {
            nodes.push(create_event(10, node, NodeChange::Started, &old, false));
            nodes.push(create_event(20, node, NodeChange::Status, &old, true));
            nodes.push(create_event(100, node, NodeChange::Saved { fork_height: 494 }, &new, true));
        }
        nodes.push(create_event(500, 0, NodeChange::Started, &new, false));
        nodes.push(create_event(600, 0, NodeChange::Status, &new, true));
        let create_reply =
            |id, prover: &Prover, headers| ReplyRecord { id, tip: prover.tip(), is_ready: true, headers };
        let create_peer = |peer, outcome, replies| PeerRecord { peer, outcome, cause: None, replies };
        let sync = SyncRecord {
            supporter_count: None,
            lacks_monitors: false,
            attestations: Vec::new(),
            answers: Vec::new(),
            candidate_count: 0,
            load: 9,
            group: "phones".to_owned(),
            scheduled_us: 190,
            start_us: 200,
            end_us: 300,
            timeout_us: 5000,
            attempt: 0,
            is_retried: false,
            stored_tip: Some(old.tip()),
            reference_difficulty: Some(1.0),
            result: adopt_tip(&new),
            queued_ms: 0,
            retry_after_ms: None,
            header_count: 150,
            byte_count: 8000,
            peers: vec![
                create_peer(0, PeerOutcome::Agreed, vec![0, 1]),
                create_peer(1, PeerOutcome::Agreed, vec![0]),
                create_peer(2, PeerOutcome::Lighter, vec![2]),
            ],
            contacts: vec![
                create_contact(0, &[0], 0),
                create_contact(1, &[0], 0),
                create_contact(2, &[2], 0),
            ],
        };
        Self {
            replies: vec![
                create_reply(0, &new, Vec::new()),
                create_reply(1, &new, list_headers(&new)),
                create_reply(2, &fork, Vec::new()),
            ],
            proof: ProofRecord { id: 3, headers: list_headers(&new), suffix_work: 32.0, error: None },
            disk: DiskRecord { time_us: 900, node: NODES[1], tip: Some(new.tip()), defects: Vec::new() },
            other_records: describe_network(&chain, &new),
            old,
            new,
            fork,
            nodes,
            sync,
        }
    }

    fn check(&self) -> anyhow::Result<Report> {
        let file = tempfile::NamedTempFile::new()?;
        let recorder = Recorder::create(file.path())?;
        [Record::Sync(self.sync.clone()), Record::Proof(self.proof.clone()), Record::Disk(self.disk.clone())]
            .into_iter()
            .chain(self.nodes.iter().copied().map(Record::Node))
            .chain(self.replies.iter().cloned().map(Record::Reply))
            .chain(self.other_records.iter().cloned())
            .for_each(|record| recorder.write_record(&record));
        recorder.flush()?;
        check_history(Evidence::read_files(&[&file])?, &[&file], Duration::ZERO)
    }

    fn adopt_fork(&mut self) {
        (self.sync.result, self.proof.headers) = (adopt_tip(&self.fork), list_headers(&self.fork));
    }

    fn get_adopted_tip(&mut self) -> &mut BlockReference {
        let SyncResult::Verified { tip, .. } = &mut self.sync.result else { panic!("the sync is undecided") };
        tip
    }
}

/// The peer's `claims` answer a request that follows its first one by `request_us`.
fn create_contact(peer: usize, claims: &[RecordId], request_us: u64) -> ContactRecord {
    let answered_us = claims.first().map(|_| 250);
    let claims = Some(claims.iter().map(|id| (*id, request_us, request_us + 50)).collect());
    ContactRecord {
        peer,
        asked_us: 200,
        answered_us,
        longest_wait_us: 50,
        claims,
        ..ContactRecord::default()
    }
}

fn adopt_tip(prover: &Prover) -> SyncResult {
    let stable_tip = prover.proof().get_stable_header(prover.view().consensus()).to_reference();
    SyncResult::Verified { tip: prover.tip(), stable_tip, proof: 3, is_stored_tip_reorged: true }
}

fn describe_network(chain: &MemoryChain, new: &Prover) -> Vec<Record> {
    let peers =
        (1..=32).map(|byte| PeerAddress::new(PublicKey([byte; 32]), ([127, 0, 0, 1], 1).into())).collect();
    let consensus = chain.consensus();
    let load = LoadRecord {
        id: 9,
        genesis_hash: consensus.genesis().hash,
        k: consensus.suffix_length(),
        peers,
        monitors: Vec::new(),
    };
    let headers = (0..=500).map(|height| (height, chain.read_record(height).unwrap().hash)).collect();
    let blocks = (495..=new.tip().height)
        .map(|height| Record::Block(BlockRecord::read(&**new.view(), height).unwrap()));
    blocks.chain([Record::Load(load), Record::Chain(ChainRecord { headers })]).collect()
}

#[track_caller]
fn assert_violations(plant_fault: impl FnOnce(&mut Run), expected: &[Promise]) {
    let mut run = Run::new();
    plant_fault(&mut run);
    let report = run.check().unwrap();
    let violated = report.promises.0.iter().filter(|(_, result)| result.violation_count > 0);
    assert_eq!(violated.map(|(promise, _)| *promise).collect::<Vec<_>>(), expected, "{report}");
    assert_eq!(report.is_success(), expected.is_empty());
}

#[test]
fn correct_history_passes_a_check_of_every_promise() {
    let mut run = Run::new();
    run.add_fault(700, 1, "block_log");
    run.add_problem(800, 1, "log_blocked");
    run.add_monitors(2);
    run.add_attestation(0, run.new.tip(), true);
    run.add_mark(NODES[2], true);
    run.sync.contacts.push(create_contact(3, &[], 0));
    let report = run.check().unwrap();
    for (promise, result) in &report.promises.0 {
        assert!(
            result.check_count > 0 && result.unchecked_count + result.violation_count == 0,
            "{promise}: {result:?}"
        );
    }
    assert_eq!(
        (report.nodes.reorg_count, report.nodes.max_reorg_depth, report.nodes.restart_count),
        (2, 6, 1)
    );
    assert_eq!((report.syncs.p99_ms, report.syncs.max_lag_ms), (0.11, 0.01));
}

#[test]
fn catches_a_mixed_fork_proof() {
    let build_mixed_headers = |run: &Run| {
        let mut headers = list_headers(&run.new);
        let header = headers.iter_mut().find(|(height, _)| *height == 497).unwrap();
        header.1 = run.old.view().read_record(497).unwrap().hash;
        headers
    };
    assert_violations(|run| run.replies[1].headers = build_mixed_headers(run), &[SingleChainProof]);
    assert_violations(|run| run.replies[1].headers = list_headers(&run.old), &[SingleChainProof]);
    assert_violations(|run| run.proof.headers = build_mixed_headers(run), &[VerifiedProof]);
}

#[test]
fn catches_an_acknowledgement_before_the_flush() {
    assert_violations(|run| run.nodes[6].tip = run.old.tip(), &[SavedBlocksSurvive]);
    assert_violations(|run| run.disk.tip = Some(run.old.tip()), &[SavedBlocksSurvive]);
    assert_violations(|run| run.disk.defects.push("wrong interlink".to_owned()), &[SavedBlocksSurvive]);
}

#[test]
fn catches_a_tip_served_before_its_acknowledgement() {
    assert_violations(|run| run.nodes[5].time_us = 301, &[DurableProof]);
}

#[test]
fn catches_a_lighter_tip() {
    assert_violations(Run::adopt_fork, &[TipNearHonestPeer, NoLighterTip, LighterForkNeedsSupport]);
    assert_violations(
        |run| run.sync.stored_tip.as_mut().unwrap().work = run.new.tip().work + 1,
        &[NoLighterTip],
    );
    let save_fork = |run: &mut Run| {
        let event = NodeChange::Saved { fork_height: 300 };
        run.nodes.push(NodeRecord { time_us: 700, event, tip: run.fork.tip(), ..run.nodes[0] });
    };
    assert_violations(save_fork, &[NoLighterTip]);
}

#[test]
fn unheard_peer_needs_its_window_unless_it_is_marked_and_dead() {
    const ASKED_US: u64 = 1_000_000;
    // The times of the kill and of the next start, the marks of three monitors, and whether the peer is reported as drawn.
    for (kill_us, start_us, mark_count, is_drawn, is_violated) in [
        (1000, None, 2, false, false),
        (1000, Some(ASKED_US + 50), 2, false, false),
        (1000, None, 1, false, true),
        (1000, None, 2, true, true),
        (1000, Some(ASKED_US - 50), 2, false, true),
        (ASKED_US - 50, None, 2, false, true),
    ] {
        let mut run = Run::new();
        run.adopt_fork();
        (run.sync.stored_tip, run.sync.start_us, run.sync.end_us) = (None, ASKED_US, ASKED_US + 100);
        run.sync.contacts = vec![create_contact(1, &[], 0), create_contact(2, &[2], 0)];
        run.sync.contacts.iter_mut().for_each(|contact| contact.asked_us = ASKED_US);
        run.sync.peers.retain(|record| record.peer == 2 || (record.peer == 1 && is_drawn));
        run.sync.peers.iter_mut().filter(|record| record.peer == 1).for_each(|record| {
            (record.outcome, record.replies) = (PeerOutcome::Silent, Vec::new());
        });
        let (node, event, tip) = (NODES[1], NodeChange::Started, run.new.tip());
        let monitors = [101, 102, 103].map(|byte| PublicKey([byte; 32]));
        for record in &mut run.other_records {
            if let Record::Load(load) = record {
                load.monitors = monitors.to_vec();
            }
        }
        let kill =
            FaultRecord { time_us: kill_us, action: "kill".to_owned(), nodes: vec![node], heights: None };
        let marks = monitors[..mark_count].iter().map(|monitor| {
            Record::Mark(MarkRecord { time_us: 2000, node: *monitor, peer: node, is_faulty: false })
        });
        run.other_records.extend(marks.chain([Record::Fault(kill)]));
        run.nodes.extend(start_us.map(|time_us| NodeRecord { time_us, node, event, tip, is_ready: false }));
        let report = run.check().unwrap();
        let has_violation = report.promises.0[&NoLighterTip].violation_count > 0;
        assert_eq!(has_violation, is_violated, "{kill_us}, {start_us:?}, {mark_count}, {is_drawn}: {report}");
    }
}

#[test]
fn catches_a_fork_that_lies_about_its_work() {
    let adopt_inflated_fork = |run: &mut Run| {
        run.adopt_fork();
        run.get_adopted_tip().work = run.new.tip().work + 1;
        run.replies[2].tip = *run.get_adopted_tip();
    };
    assert_violations(adopt_inflated_fork, &[TipNearHonestPeer]);
}

#[test]
fn catches_a_tip_without_a_complete_proof() {
    assert_violations(|run| run.proof.error = Some("thinned".to_owned()), &[VerifiedProof]);
    assert_violations(|run| run.proof.headers = run.proof.headers.split_off(10), &[VerifiedProof]);
    assert_violations(
        |run| run.replies.iter_mut().for_each(|reply| reply.is_ready = false),
        &[VerifiedProof],
    );
}

#[test]
fn stable_tip_is_deeper_than_k_only_if_the_last_k_blocks_are_cheap() {
    for (depth, reference_difficulty, expected) in
        [(33, 2.1, &[][..]), (33, 1.9, &[VerifiedProof]), (31, 2.1, &[VerifiedProof])]
    {
        let move_stable_tip = |run: &mut Run| {
            let SyncResult::Verified { tip, stable_tip, .. } = &mut run.sync.result else { unreachable!() };
            *stable_tip = run.new.view().read_record(tip.height - depth).unwrap().to_reference();
            run.sync.reference_difficulty = Some(reference_difficulty);
        };
        assert_violations(move_stable_tip, expected);
    }
}

#[test]
fn syncing_peers_tip_needs_a_ready_peer_that_has_its_stable_tip() {
    let set_ready_tip = |run: &mut Run, depth: u64| {
        run.replies[..2].iter_mut().for_each(|reply| reply.is_ready = false);
        run.replies[2].tip = run.old.view().read_record(500 - depth).unwrap().to_reference();
    };
    assert_violations(|run| set_ready_tip(run, 0), &[]);
    assert_violations(|run| set_ready_tip(run, 100), &[VerifiedProof]);
}

#[test]
fn catches_a_blamed_honest_peer_and_an_oversized_sync() {
    assert_violations(|run| run.sync.peers[1].outcome = PeerOutcome::WrongReply, &[HonestPeerNotBlamed]);
    assert_violations(|run| run.sync.peers[2].outcome = PeerOutcome::WrongReply, &[]);
    assert_violations(|run| run.sync.header_count = 1000, &[ProofSize]);
}

#[test]
fn old_disk_excuses_lost_blocks_but_not_early_readiness() {
    let restore_old_disk = |run: &mut Run| {
        run.add_fault(400, 0, REPLACE_DISK_ACTION);
        run.nodes[6].tip = run.old.tip();
    };
    assert_violations(restore_old_disk, &[]);
    let vouch_for_old_disk = |run: &mut Run| {
        restore_old_disk(run);
        run.nodes[7].tip = run.old.tip();
    };
    assert_violations(vouch_for_old_disk, &[ReadyAfterCatchUp]);
    assert_violations(|run| run.nodes[5].is_ready = false, &[ReadyAfterCatchUp]);
}

#[test]
fn catches_a_confirmation_in_another_block_and_counts_a_missing_one_as_its_timeout() {
    let add_confirmation = |run: &mut Run, block| {
        let call = PaymentCall::Confirm { block, expected_block: run.new.tip() };
        run.other_records.push(Record::Payment(PaymentRecord {
            scheduled_us: 0,
            end_us: 1,
            timeout_us: 9000,
            call,
        }));
    };
    assert_violations(|run| add_confirmation(run, Some(run.new.tip())), &[]);
    assert_violations(|run| add_confirmation(run, Some(run.fork.tip())), &[VerifiedProof]);
    let mut run = Run::new();
    add_confirmation(&mut run, None);
    let CallSummary { miss_count, p99_ms, .. } = run.check().unwrap().confirmations;
    assert_eq!((miss_count, p99_ms), (1, 9.0));
}

#[test]
fn refusal_counts_as_its_timeout() {
    let mut run = Run::new();
    run.sync.result = SyncResult::Undecided { reason: "close_race".to_owned() };
    let syncs = run.check().unwrap().syncs;
    assert_eq!((syncs.undecided_count, syncs.misses["close_race"], syncs.p50_ms.round()), (1, 1, 5.0));
}

#[test]
fn overloaded_refusal_is_a_miss_and_its_duration_is_reported() {
    let mut run = Run::new();
    run.sync.queued_ms = 7;
    let syncs = run.check().unwrap().syncs;
    assert_eq!((syncs.p99_queued_ms, syncs.max_overloaded_ms), (7, 0.0));
    run.sync.result = SyncResult::Undecided { reason: "overloaded".to_owned() };
    let syncs = run.check().unwrap().syncs;
    assert_eq!((syncs.other_refusal_count, syncs.p50_ms.round(), syncs.max_overloaded_ms), (1, 5.0, 0.1));
}

#[test]
fn retry_counts_in_the_phase_of_its_start_and_its_miss_in_the_phase_of_its_end() {
    let mut run = Run::new();
    let phases = [(150, "first"), (250, "second"), (350, "third")];
    run.other_records
        .extend(phases.map(|(time_us, name)| Record::Phase(PhaseRecord { time_us, name: name.to_owned() })));
    let list_counts = |run: &Run| -> Vec<_> {
        let phases = run.check().unwrap().phases;
        phases.iter().map(|(_, phase)| (phase.syncs.retry_count, phase.ended_miss_count)).collect()
    };
    assert_eq!(list_counts(&run), [(0, 0); 3]);
    run.sync.result = SyncResult::Undecided { reason: "too_few_peers".to_owned() };
    run.sync.is_retried = true;
    assert_eq!(list_counts(&run), [(1, 0), (0, 1), (0, 0)]);
    run.sync.end_us = 249;
    assert_eq!(list_counts(&run), [(1, 1), (0, 0), (0, 0)]);
}

#[test]
fn missing_evidence_is_reported_and_never_passes_as_checked() {
    let mut run = Run::new();
    run.other_records.retain(|record| !matches!(record, Record::Chain(_)));
    let result = &run.check().unwrap().promises.0[&SingleChainProof];
    assert_eq!((result.check_count, result.unchecked_count), (0, 1));
    run.replies.pop();
    assert!(format!("{:#}", run.check().unwrap_err()).ends_with("line 1: reply 2 is missing"));
}
