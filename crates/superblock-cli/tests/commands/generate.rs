use std::fs;

use crate::support::Workspace;

#[test]
fn history_is_reproducible_and_passes_full_validation() {
    let workspace = Workspace::new();
    let generate_tip = |flags: &str| {
        let command_line = format!("generate --blocks 20000 {flags}");
        workspace.run_json(&command_line, 0)["tip"].clone()
    };
    let tip = generate_tip("--seed 5 --end-time 1700000000 --output-directory first");
    assert_eq!(tip["height"], 20_000);
    assert_eq!(generate_tip("--seed 5 --end-time 2023-11-14T22:13:20Z --output-directory second"), tip);
    assert_eq!(generate_tip("--seed 5 --end-time 2023-11-14T22:13:20 --output-directory utc"), tip);
    assert_eq!(generate_tip("--seed 5 --end-time 2023-11-14T23:13:20+01:00 --output-directory offset"), tip);
    assert_ne!(generate_tip("--seed 6 --end-time 1700000000 --output-directory third"), tip);
    let report = workspace.run_json("verify-store --data-directory first --network second/network.toml", 0);
    assert_eq!(report["tip"], tip);
}

#[test]
fn output_directory_with_files_is_refused_and_unchanged() {
    let workspace = Workspace::new();
    workspace.write_file("notes.txt", "contents");
    workspace.assert_error("generate --blocks 10 --output-directory .", &["not empty"]);
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(workspace.get_path("notes.txt")).unwrap(), "contents");
}

#[test]
fn invalid_options_create_nothing() {
    let workspace = Workspace::new();
    let prefix = "generate --output-directory history --blocks";
    workspace.assert_error(&format!("{prefix} 999999999999"), &["block count is 999999999999"]);
    workspace.assert_error(&format!("{prefix} 1000 --end-time 5"), &["do not fit"]);
    workspace.run_command(&format!("{prefix} 10 --end-time 1700000000000"), 2);
    workspace.run_command(&format!("{prefix} many"), 2);
    assert!(!workspace.get_path("history").exists());
}
