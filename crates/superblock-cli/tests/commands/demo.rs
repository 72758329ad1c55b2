use std::fs;

use crate::support::Workspace;

#[test]
fn every_phone_adopts_the_honest_tip_and_no_file_remains() {
    let workspace = Workspace::new();
    let report = workspace.run_json("demo --blocks 20000", 0);
    assert_eq!(report["honest_tip"]["height"], 20_000);
    let syncs = &report["syncs"];
    for phone in ["new", "returning", "one_honest_peer"] {
        assert_eq!(syncs[phone]["tip"], report["honest_tip"], "{phone}");
    }
    for phone in ["new", "returning"] {
        assert!(
            syncs[phone]["excluded_peers"].as_array().unwrap().contains(&report["staller"]),
            "{}",
            syncs[phone]
        );
    }
    let refusal = &report["dead_honest_peer"];
    assert!(
        ["below_attested_work", "unattested"].contains(&refusal["reason"].as_str().unwrap()),
        "{refusal}"
    );
    assert_eq!(syncs["returning"]["previous_tip"]["height"], 20_000 - 4320);
    let peers = syncs["one_honest_peer"]["peers"].as_array().unwrap();
    let hostile_peers: Vec<_> = peers.iter().filter(|peer| peer["outcome"] == "lighter").collect();
    assert_eq!(hostile_peers.len(), 7);
    // The fork starts after height 10,000, and the client locates it to a quarter of its depth, so at or above
    // 6,667. The report names the last proof header at or below that. Their gaps are random, and can exceed 4,000.
    let heights: Vec<u64> = serde_json::from_value(report["proof_heights"].clone()).unwrap();
    let expected_heights = &heights[heights.partition_point(|height| *height <= 6667) - 1
        ..heights.partition_point(|height| *height <= 10_000)];
    for peer in hostile_peers {
        assert_eq!(peer["tip"], report["control_tip"]);
        let fork_height = peer["fork"]["fork_point"]["height"].as_u64().unwrap();
        assert!(expected_heights.contains(&fork_height), "{expected_heights:?}: {peer}");
    }
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 0);
}
