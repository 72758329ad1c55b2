//! `scenario` with wrong clocks, blocked logs, damaged segments and hostile peers on a few nodes.

use serde_json::Value;

use crate::support::Workspace;

/// Runs `events` on five miners under load. No healthy node may become unready, and no phone refuse.
fn run_events(duration: &str, node_settings: &str, events: &str) -> Value {
    let workspace = Workspace::new();
    let scenario = format!(
        "duration = '{duration}'
        events = [{events}]
        chain = {{ block_count = 20_000, mining_interval = '300ms' }}
        nodes = {{ count = 5, {node_settings} }}
        clients = [{{ rate = 10 }}]
        [expect]
        unchecked_count = {{ maximum = 0 }}
        undecided_count = {{ maximum = 0 }}
        max_unready_ms = {{ maximum = 0 }}
        sync_count = {{ minimum = 1 }}
        mined_block_count = {{ minimum = 1 }}"
    );
    workspace.write_file("s.toml", scenario);
    workspace.run_json("scenario s.toml", 0)
}

#[track_caller]
fn assert_causes_reported(duration: &str, events: &str, expected_check_count: u64) {
    let report = run_events(duration, "zipf_exponent = 0.0", events);
    assert_eq!(report["promises"]["cause_reported"]["check_count"], expected_check_count);
}

#[test]
fn clock_steps_are_reported() {
    for offset_seconds in [172_800, -21_600] {
        let event =
            format!("{{ at = '1s', action = 'step_clock', nodes = [1], offset_seconds = {offset_seconds} }}");
        assert_causes_reported("11s", &event, 1);
    }
}

#[test]
fn blocked_log_is_reported() {
    assert_causes_reported("11s", "{ at = '1s', action = 'block_log', nodes = [1] }", 1);
}

#[test]
fn damage_under_running_nodes_is_reported_and_repaired() {
    let events = "{ at = '0s', action = 'corrupt', nodes = [1], damage = 'lost' },
        { at = '4s', action = 'wait_until_caught_up' },
        { at = '4s', action = 'corrupt', nodes = [2], damage = 'truncated' },
        { at = '8s', action = 'wait_until_caught_up' },
        { at = '8s', action = 'corrupt', nodes = [3], damage = 'bit-flip' }";
    assert_causes_reported("18s", events, 3);
}

#[test]
fn segment_lost_before_a_start_is_reported_before_readiness() {
    let events = "{ at = '0s', action = 'kill', nodes = [1] },
        { at = '0s', action = 'corrupt', nodes = [1], damage = 'lost' },
        { at = '0s', action = 'restart', nodes = [1] }";
    assert_causes_reported("10s", events, 2);
}

#[test]
fn hostile_peers_stop_no_node_and_no_phone() {
    let behaviours = [
        "false-time",
        "never-ready",
        "address-flood",
        "connection-flood",
        "unserved-work",
        "withheld-bodies",
        "future-blocks",
        "false-work",
        "invalid-blocks",
    ];
    let format_event = |(index, behaviour)| {
        format!("{{ at = '{}s', action = 'misbehave', behaviour = '{behaviour}' }},", 2 * index)
    };
    let events: String = behaviours.into_iter().enumerate().map(format_event).collect();
    assert_eq!(run_events("18s", "hostile_peer_count = 1", &events)["hostile_tip_count"], 0);
}
