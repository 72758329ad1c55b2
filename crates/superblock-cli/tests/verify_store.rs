//! `superblock verify-store` on generated histories.

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use serde_json::Value;

fn run_superblock(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_superblock"));
    command.current_dir(directory).args(arguments.split(' ')).arg("--json").output().unwrap()
}

fn parse_report(output: &Output, expected_status: i32) -> Value {
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn intact_history_is_valid_and_a_flipped_bit_names_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments| run_superblock(directory.path(), arguments);
    let generated = parse_report(&run("generate --blocks 5000 --output-directory history"), 0);
    let report =
        parse_report(&run("verify-store --data-directory history --network history/network.toml"), 0);
    assert_eq!((&report["tip"], &report["verified_block_count"]), (&generated["tip"], &5001.into()));

    let paths = fs::read_dir(directory.path().join("history")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[500_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    let report = parse_report(&run("verify-store --data-directory history"), 1);
    assert_eq!(report["status"], "corrupt");
    assert!(path.ends_with(report["defects"][0]["file_name"].as_str().unwrap()), "{report}");
}

#[test]
fn missing_directory_and_other_network_are_errors() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments| run_superblock(directory.path(), arguments);
    parse_report(&run("generate --blocks 10 --output-directory first"), 0);
    parse_report(&run("generate --blocks 10 --output-directory second --name second"), 0);
    for (arguments, expected_message) in [
        ("verify-store --data-directory missing", "missing is not a data directory"),
        ("verify-store --data-directory first --network second/network.toml", "first belongs to network"),
    ] {
        let output = run(arguments);
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected_message), "{output:?}");
    }
    assert!(!directory.path().join("missing").exists());
}
