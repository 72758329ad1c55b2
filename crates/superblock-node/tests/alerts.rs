//! The alert rules and the manual cover every problem that a node can report.

use std::{fs, path::Path, process::Command};

use serde_json::json;
use superblock_node::Problem;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn manual_explains_every_problem() {
    let manual = fs::read_to_string(Path::new(REPOSITORY).join("docs/operations.md")).unwrap();
    for code in Problem::ALL.iter().map(|problem| problem.get_code()) {
        assert!(manual.contains(&format!("`{code}`")), "docs/operations.md lacks {code}");
    }
}

#[test]
#[ignore = "needs promtool"]
fn every_problem_fires_one_alert() {
    let (deploy_directory, test_file) =
        (Path::new(REPOSITORY).join("deploy"), tempfile::NamedTempFile::new().unwrap());
    let build_case = |problem: &Problem| {
        let labels = format!("{{code={:?}}}", problem.get_code());
        json!({
            "interval": "1m",
            "input_series": [{ "series": format!("superblock_problem{labels}"), "values": "1x180" }],
            "promql_expr_test": [{
                "expr": "sum by (code) (ALERTS{alertstate=\"firing\"})",
                "eval_time": "3h",
                "exp_samples": [{ "labels": labels, "value": 1 }],
            }],
        })
    };
    let cases = Vec::from_iter(Problem::ALL.iter().map(build_case));
    fs::write(
        &test_file,
        json!({ "rule_files": [deploy_directory.join("alerts.yml")], "tests": cases }).to_string(),
    )
    .unwrap();
    let mut command = Command::new("promtool");
    command.args(["test", "rules"]).arg(test_file.path()).arg(deploy_directory.join("alerts.test.yml"));
    assert!(command.status().expect("promtool is installed").success());
}
