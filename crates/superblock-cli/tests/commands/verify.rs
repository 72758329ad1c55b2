use std::{fs, sync::Arc};

use serde_json::{Value, json};
use superblock_chain::{ChainView, MemoryChain};
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Strategy},
    generator::{HistoryOptions, HistoryPlan},
};
use superblock_wire::NetworkFile;

use crate::support::Workspace;

const BLOCK_COUNT: u64 = 20_000;

/// A directory with `network.toml` and the proof file `honest`.
struct Fixture {
    workspace: Workspace,
    honest: Arc<dyn ChainView>,
}

impl Fixture {
    fn new() -> Self {
        let options = HistoryOptions { end_time: Some(1_700_000_000), ..HistoryOptions::new(BLOCK_COUNT, 1) };
        let honest = Arc::new(HistoryPlan::new(options).unwrap().build_memory_chain(|_, _| true));
        let fixture = Self { workspace: Workspace::new(), honest };
        fixture.write_network(0);
        fixture.write_prefix("honest", BLOCK_COUNT);
        fixture
    }

    fn write_network(&self, minimum_work: u128) {
        let network = NetworkFile { minimum_work, ..NetworkFile::new(self.honest.consensus().clone()) };
        self.workspace.write_file("network.toml", network.to_toml());
    }

    fn write_prefix(&self, name: &str, height: u64) {
        let chain = Arc::new(MemoryChain::fork(self.honest.clone(), height).unwrap());
        self.workspace.write_file(name, Prover::new(chain).unwrap().proof().encode_file());
    }

    fn write_fork(&self, name: &str, strategy: Strategy, fork_depth: u64) {
        let options = AdversaryOptions { fork_depth, ..AdversaryOptions::new(strategy, 1) };
        let adversary = Adversary::build(options, self.honest.clone()).unwrap();
        self.workspace.write_file(name, adversary.prover().proof().encode_file());
    }

    #[track_caller]
    fn run_verify(&self, arguments: &str, expected_status: i32) -> Value {
        self.workspace.run_json(&format!("verify --network network.toml {arguments}"), expected_status)
    }
}

#[test]
fn shallow_forks_and_ancestors_lose_exactly_in_any_order() {
    let fixture = Fixture::new();
    fixture.write_fork("fork", Strategy::PrivateFork, 6);
    fixture.write_prefix("ancestor", BLOCK_COUNT - 10);
    assert_eq!(fixture.run_verify("fork ancestor", 0)["winner"], "fork");
    let expected_tip = json!(fixture.honest.read_tip().unwrap().to_reference());
    for files in ["honest", "honest honest", "fork ancestor honest", "honest fork"] {
        let report = fixture.run_verify(files, 0);
        assert_eq!((&report["tip"], &report["winner"]), (&expected_tip, &json!("honest")));
        assert_eq!(report["security_bits"], Value::Null);
    }
}

#[test]
fn svg_without_a_file_name_does_not_replace_a_proof() {
    let fixture = Fixture::new();
    fixture.write_prefix("ancestor", BLOCK_COUNT - 10);
    fixture
        .workspace
        .assert_error("verify --network network.toml --svg honest ancestor", &["--svg", "honest"]);
    fixture.run_verify("honest", 0);
}

#[test]
fn superblock_fork_loses_with_the_security_bits_reached() {
    let fixture = Fixture::new();
    fixture.write_fork("<fork>", Strategy::SuperblockFork, 5000);
    assert_eq!(fixture.run_verify("<fork>", 0)["winner"], "<fork>");
    let report = fixture.run_verify("<fork> honest --svg proofs.svg", 3);
    assert_eq!((&report["winner"], &report["tip"]), (&json!("honest"), &Value::Null));
    assert_eq!(report["reason"], "too_few_security_bits");
    let comparison = &report["proofs"][1]["comparison"];
    let get_weight = |side: &str| comparison[side]["weight"].as_str().unwrap().parse::<u128>().unwrap();
    assert!(get_weight("rival") > get_weight("leader"), "the uncapped score favours the fork");

    let reached_bits = report["security_bits"].as_f64().unwrap() as u32;
    fixture.run_verify(&format!("<fork> honest --security-bits {reached_bits}"), 0);
    fixture.run_verify(&format!("<fork> honest --security-bits {}", reached_bits + 1), 3);
    let svg = fs::read_to_string(fixture.workspace.get_path("proofs.svg")).unwrap();
    assert!(svg.contains("&lt;fork&gt;") && svg.contains(&comparison["fork_point"]["height"].to_string()));
}

#[test]
fn inflated_claims_are_not_verified() {
    let fixture = Fixture::new();
    for strategy in [Strategy::InflatedWork, Strategy::InflatedSuperblocks] {
        fixture.write_fork("inflated", strategy, 5000);
        let report = fixture.run_verify("honest inflated", 3);
        assert_eq!((&report["proofs"][0]["file"], &report["tip"]), (&json!("inflated"), &Value::Null));
    }
}

#[test]
fn proof_below_minimum_work_is_not_verified() {
    let fixture = Fixture::new();
    fixture.write_network(fixture.honest.read_tip().unwrap().header.work + 1);
    assert_eq!(fixture.run_verify("honest", 3)["reason"], "below_minimum_work");
}

#[test]
fn invalid_files_are_named_with_the_cause() {
    let Fixture { workspace, .. } = Fixture::new();
    let bytes = fs::read(workspace.get_path("honest")).unwrap();
    let mut flipped_bytes = bytes.clone();
    flipped_bytes[bytes.len() / 2] ^= 1;
    for (contents, expected_cause) in [
        (&flipped_bytes[..], "height"),
        (&bytes[..bytes.len() - 1], "malformed"),
        (b"<html>404</html>", "not a proof file"),
        (b"", "not a proof file"),
    ] {
        workspace.write_file("corrupt", contents);
        workspace.assert_error("verify --network network.toml honest corrupt", &["corrupt", expected_cause]);
    }
    workspace.assert_error("verify --network network.toml missing", &["missing", "No such file"]);
    workspace.run_command("generate --blocks 1 --output-directory other", 0);
    workspace.assert_error("verify --network other/network.toml honest", &["belongs to the network"]);
}

#[test]
fn stable_tip_is_deeper_if_the_last_blocks_have_less_than_the_reference_difficulty() {
    let fixture = Fixture::new();
    let (consensus, tip) = (fixture.honest.consensus(), fixture.honest.read_tip().unwrap().header);
    let [usual_depth, cheap_depth] = [1, 8].map(|factor| {
        let reference_difficulty = Some(factor * consensus.compute_block_work(&tip));
        let network = NetworkFile { reference_difficulty, ..NetworkFile::new(consensus.clone()) };
        fixture.workspace.write_file("network.toml", network.to_toml());
        BLOCK_COUNT - fixture.run_verify("honest", 0)["stable_tip"]["height"].as_u64().unwrap()
    });
    assert_eq!(usual_depth, consensus.suffix_length());
    assert!(cheap_depth > 2 * usual_depth, "{cheap_depth}");
}
