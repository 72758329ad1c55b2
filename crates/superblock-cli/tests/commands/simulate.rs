use crate::support::Workspace;

#[test]
fn experiments_print_their_rows_and_a_sync_can_be_replayed() {
    let workspace = Workspace::new();
    let forks = workspace.run_json("simulate forks --trials 2 --syncs-per-trial 5 --maximum-depth 200", 0);
    assert_eq!(forks["syncs"].as_object().unwrap().len(), 2);
    let replay = workspace.run_json("simulate replay 1 4 --maximum-depth 200", 0);
    assert!(replay["description"].as_str().unwrap().contains("peer 7: "), "{replay}");
    let partition = workspace.run_json("simulate partition --blocks 10000 --syncs 2", 0);
    assert_eq!(partition["rows"].as_array().unwrap().len(), 12);
    assert!(workspace.run_command("simulate partition --blocks 100", 2).stderr.contains("10000"));
}
