//! Small versions of the pool floods, on node processes.

#![cfg(target_os = "linux")]

use crate::support::Workspace;

fn write_scenario(events: &str) -> Workspace {
    let workspace = Workspace::new();
    let settings =
        "duration = '1s'\nchain = { block_count = 2000, mining_interval = '1s' }\nnodes = { count = 2 }";
    workspace.write_file("flood.toml", format!("{settings}\nevents = [{events}]"));
    workspace
}

#[test]
fn payments_are_mined_while_either_flood_fills_the_pools() {
    for sender in ["wallet", "unlisted-node"] {
        let workspace = write_scenario(&format!(
            "{{ at = '0s', action = 'flood_pool', sender = '{sender}', transaction_bytes = 16384, rate = 300 }},
             {{ at = '0s', action = 'check_payments', count = 4 }}"
        ));
        assert_eq!(
            workspace.run_json("scenario flood.toml", 0)["missed_expectations"],
            serde_json::json!([])
        );
    }
}

#[test]
fn bad_settings_of_a_pool_flood_are_named() {
    for (keys, expected) in [
        ("action = 'flood_pool', prefix_count = 2", "prefix_count is 2"),
        ("action = 'flood_pool', rate = 0", "rate is 0"),
        ("action = 'flood_pool', size = 1", "unknown field `size`"),
        ("action = 'check_payments', transaction_bytes = 16385", "transaction_bytes is 16385"),
    ] {
        write_scenario(&format!("{{ at = '0s', {keys} }}")).assert_error("scenario flood.toml", &[expected]);
    }
}
