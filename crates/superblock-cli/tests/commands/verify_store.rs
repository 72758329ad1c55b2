use std::fs;

use crate::support::Workspace;

#[test]
fn flipped_bit_is_reported_with_its_file() {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 5000 --output-directory history", 0);
    let command_line = "verify-store --data-directory history";
    assert_eq!(workspace.run_json(command_line, 0)["verified_block_count"], 5001);

    let paths = fs::read_dir(workspace.get_path("history")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[500_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    let report = workspace.run_json(command_line, 1);
    assert_eq!(report["status"], "corrupt");
    assert!(path.ends_with(report["defects"][0]["file_name"].as_str().unwrap()), "{report}");
}

#[test]
fn missing_directory_and_other_network_are_errors() {
    let workspace = Workspace::new();
    workspace.assert_error("verify-store --data-directory missing", &["missing is not a data directory"]);
    assert!(!workspace.get_path("missing").exists());
    workspace.run_command("generate --blocks 10 --output-directory first", 0);
    workspace.run_command("generate --blocks 10 --output-directory second --name second", 0);
    workspace.assert_error(
        "verify-store --data-directory first --network second/network.toml",
        &["first belongs to network", "expected network \"second\""],
    );
}
