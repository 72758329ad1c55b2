use crate::support::Workspace;

#[test]
fn experiments_print_their_rows_and_a_sync_can_be_replayed() {
    let workspace = Workspace::new();
    let forks = workspace.run_json("simulate forks --trials 2 --syncs-per-trial 5 --maximum-depth 200", 0);
    assert_eq!(forks["syncs"].as_object().unwrap().len(), 2);
    let replay = workspace.run_json("simulate replay 1 4 --maximum-depth 200", 0);
    assert!(replay["description"].as_str().unwrap().contains("peer 7: "), "{replay}");
    let partition = workspace.run_json("simulate partition --blocks 10000 --syncs 2", 0);
    assert_eq!(partition["rows"].as_array().unwrap().len(), 24);
    let replay = workspace.run_json("simulate replay --experiment partition 11 1 --blocks 10000", 0);
    assert!(replay["description"].as_str().unwrap().starts_with("judgement: honest_tip"), "{replay}");
    assert!(workspace.run_command("simulate replay --experiment delay 8 0", 1).stderr.contains("has 8 rows"));
    let population = workspace.run_json("simulate population --cases steady,fork --phases 1000:1,0:1", 0);
    assert_eq!(population["rows"].as_array().unwrap().len(), 4);
    assert!(workspace.run_command("simulate population --phases 1000", 2).stderr.contains("RATE:SECONDS"));
    assert!(workspace.run_command("simulate population --phases 1000000:600", 1).stderr.contains("--scale"));
    assert!(workspace.run_command("simulate partition --blocks 100", 2).stderr.contains("10000"));
}
