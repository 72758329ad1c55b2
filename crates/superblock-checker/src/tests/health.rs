//! Faults of a node's machine, and the figures of the other nodes.

use super::*;

impl Run {
    pub(super) fn add_fault(&mut self, time_us: u64, node: usize, action: &str) {
        let fault =
            FaultRecord { time_us, action: action.to_owned(), nodes: vec![NODES[node]], heights: None };
        self.other_records.push(Record::Fault(fault));
    }

    pub(super) fn add_problem(&mut self, time_us: u64, node: usize, code: &str) {
        self.other_records.push(Record::Problem(ProblemRecord {
            time_us,
            node: NODES[node],
            code: code.to_owned(),
        }));
    }
}

#[test]
fn affected_node_must_report_the_matching_cause_within_ten_seconds() {
    for (action, code) in [
        ("step_clock", "clock_skew"),
        ("block_log", "log_blocked"),
        ("corrupt", "corrupt_history"),
        (FLIP_BIT_ACTION, "corrupt_history"),
    ] {
        let report_problem = |run: &mut Run, time_us, node, code| {
            run.add_fault(SECOND_US, 1, action);
            run.add_problem(time_us, node, code);
        };
        assert_violations(|run| report_problem(run, 11 * SECOND_US, 1, code), &[]);
        assert_violations(|run| report_problem(run, 11 * SECOND_US + 1, 1, code), &[CauseReported]);
        assert_violations(|run| report_problem(run, SECOND_US - 1, 1, code), &[CauseReported]);
        assert_violations(|run| report_problem(run, 2 * SECOND_US, 0, code), &[CauseReported]);
        assert_violations(|run| report_problem(run, 2 * SECOND_US, 1, "no_peers"), &[CauseReported]);
    }
}

#[test]
fn fault_that_ends_before_its_deadline_is_unchecked() {
    let mut run = Run::new();
    run.add_fault(SECOND_US, 1, "step_clock");
    run.add_fault(2 * SECOND_US, 1, "reset_clock");
    let result = &run.check().unwrap().promises.0[&CauseReported];
    assert_eq!((result.check_count, result.unchecked_count), (0, 1));
}

#[test]
fn node_that_starts_with_damage_must_report_it_before_it_is_ready() {
    let start_with_damage = |run: &mut Run, report_us| {
        run.add_fault(400, 0, "kill");
        run.add_fault(450, 0, "corrupt");
        run.add_problem(report_us, 0, "corrupt_history");
    };
    assert_violations(|run| start_with_damage(run, 599), &[]);
    assert_violations(|run| start_with_damage(run, 601), &[CauseReported]);
}

#[test]
fn lag_and_unreadiness_count_only_for_nodes_without_a_fault() {
    let mut run = Run::new();
    let (mut late_start, mut late_save) = (run.nodes[1], run.nodes[2]);
    (late_start.node, late_save.node, late_save.time_us) = (NODES[2], NODES[2], 400);
    run.nodes.extend([late_start, late_save]);
    let mut blocks = run.other_records.iter_mut().filter_map(|record| match record {
        Record::Block(block) => Some(block),
        _ => None,
    });
    blocks.next().unwrap().mined = Some(MinedBlock { time_us: 90, node: NODES[2] });
    let list_figures = |run: &Run| {
        let healthy = run.check().unwrap().nodes.healthy;
        (healthy.mined_block_count, healthy.max_node_lag_ms, healthy.max_unready_ms)
    };
    assert_eq!(list_figures(&run), (1, 0.3, 0.1));
    run.add_fault(50, 2, "pause");
    run.add_fault(450, 0, "kill");
    assert_eq!(list_figures(&run), (0, 0.0, 0.0));
}

#[test]
fn tip_lag_is_the_time_since_most_nodes_had_more_work() {
    let mut run = Run::new();
    assert_eq!(run.check().unwrap().syncs.max_tip_lag_ms, 0.0);
    (run.sync.result, run.proof.headers) = (adopt_tip(&run.old), list_headers(&run.old));
    assert_eq!(run.check().unwrap().syncs.max_tip_lag_ms, 0.1);
}

#[test]
fn node_may_remove_only_the_blocks_of_a_clock_step_and_only_until_it_has_recovered() {
    // The step at time 90 follows height 500, and the clock is correct again after a second.
    for (stepped_node, height, seconds, is_paused, expected) in [
        (0, 500, 11, false, &[][..]),
        (1, 500, 11, false, &[NoLighterTip]),
        (0, 499, 11, false, &[NoLighterTip]),
        (0, 500, 12, false, &[NoLighterTip]),
        (0, 500, 12, true, &[]),
    ] {
        let remove_blocks = |run: &mut Run| {
            let tip = run.new.view().read_record(height).unwrap().to_reference();
            let event = NodeChange::Saved { fork_height: height };
            run.nodes.push(NodeRecord { time_us: seconds * SECOND_US, event, tip, ..run.nodes[0] });
            run.add_fault(90, stepped_node, "step_clock");
            run.add_problem(95, stepped_node, "clock_skew");
            run.add_fault(SECOND_US, stepped_node, "reset_clock");
            if is_paused {
                run.add_fault(2 * SECOND_US, 0, "pause");
                run.add_fault(3 * SECOND_US, 0, "resume");
            }
        };
        assert_violations(remove_blocks, expected);
    }
}

#[test]
fn start_at_height_zero_is_excused_only_while_the_segment_of_the_tip_is_damaged() {
    for (last_height, report_us, expected) in
        [(600, 750, &[][..]), (400, 750, &[SavedBlocksSurvive]), (600, 560, &[SavedBlocksSurvive])]
    {
        let restart_at_genesis = |run: &mut Run| {
            let tip = run.new.view().read_record(0).unwrap().to_reference();
            run.nodes.push(NodeRecord { time_us: 700, tip, ..run.nodes[6] });
            run.nodes.push(NodeRecord { time_us: 800, ..run.nodes[7] });
            let (action, heights) = ("corrupt".to_owned(), Some((0, last_height)));
            run.other_records.push(Record::Fault(FaultRecord {
                time_us: 550,
                action,
                nodes: vec![NODES[0]],
                heights,
            }));
            run.add_problem(report_us, 0, "corrupt_history");
        };
        assert_violations(restart_at_genesis, expected);
    }
}
