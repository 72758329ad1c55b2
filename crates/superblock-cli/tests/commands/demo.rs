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
    assert_eq!(syncs["returning"]["previous_tip"]["height"], 20_000 - 4320);
    let peers = syncs["one_honest_peer"]["peers"].as_array().unwrap();
    let hostile_peers: Vec<_> = peers.iter().filter(|peer| peer["outcome"] == "lighter").collect();
    assert_eq!(hostile_peers.len(), 7);
    for peer in hostile_peers {
        assert_eq!(peer["tip"], report["control_tip"]);
        // The fork starts after height 10,000, and the report names a proof header at or below that.
        let fork_height = peer["fork"]["fork_point"]["height"].as_u64().unwrap();
        assert!((2500..=10_000).contains(&fork_height), "{peer}");
    }
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 0);
}
