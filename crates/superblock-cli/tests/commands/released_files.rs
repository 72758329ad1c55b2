//! Files that earlier releases wrote, through `scripts/write-release-fixture`, open whole.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    time::Duration,
};

use serde_json::{Value, json};
use superblock_client::{Client, ClientOptions, Environment, PaymentStatus};
use superblock_net::StoredFile;
use superblock_testkit::generator::{build_payment, get_unix_time};
use superblock_wire::NetworkFile;

use crate::support::{Process, Workspace, copy_directory, fetch_body, fetch_tip, wait_until};

const VERSIONS: [&str; 4] = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"];
/// The version of the signed list of release 0.3.0.
const LIST_VERSION: u64 = 1_799_430_424_209;
const TIMEOUT: Duration = Duration::from_secs(60);

/// A copy of one release's files.
struct Fixture {
    workspace: Workspace,
    /// What that release printed.
    expected: Value,
}

impl Fixture {
    fn copy_release(version: &str) -> Self {
        let workspace = Workspace::new();
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/release-{version}"));
        copy_directory(&source, &workspace.get_path(""));
        let expected = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
        Self { workspace, expected }
    }

    fn start_ready_node(&self) -> (Process, Value) {
        let (process, node) = self.workspace.start_server(
            "node --network network.toml --data-directory data --listen 127.0.0.1:0 --http 127.0.0.1:0 \
             --advertise 127.0.0.1:17400 --no-replicas",
        );
        assert_eq!(wait_until("the node is ready", || fetch_tip(&node)), self.expected["tip"]);
        (process, node)
    }

    /// The client's clock starts at the tip's timestamp.
    fn open_client(&self, node: &Value) -> Client {
        let offset_seconds = self.expected["tip_timestamp"].as_i64().unwrap() - get_unix_time() as i64;
        let options = ClientOptions {
            peers: vec![node["peer"].as_str().unwrap().parse().unwrap()],
            environment: Environment::with_clock_offset(offset_seconds),
            ..ClientOptions::default()
        };
        let [network_path, state_path] =
            ["network.toml", "wallet.state"].map(|name| self.workspace.get_path(name));
        Client::open_with_options(&network_path, Some(&state_path), options).unwrap()
    }
}

#[test]
fn node_keeps_its_key_and_chain_and_serves_the_released_proof() {
    for fixture in VERSIONS.map(Fixture::copy_release) {
        let Fixture { workspace, expected } = &fixture;
        let report = workspace.run_json("verify-store --data-directory data --network network.toml", 0);
        assert_eq!(report["verified_block_count"], 121);
        let output = workspace.run_command("verify --network network.toml tip.proof --json", 0);
        assert!(output.stdout.contains(expected["tip"]["hash"].as_str().unwrap()), "{}", output.stdout);

        let expected_keys = expected["keys"].as_str().unwrap();
        let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
        assert_eq!(network.to_toml().into_bytes(), workspace.read_file("network.toml"));
        assert_eq!(json!(network.peers), json!([format!("{expected_keys}@127.0.0.1:17400")]));

        let (_process, node) = fixture.start_ready_node();
        assert!(node["peer"].as_str().unwrap().starts_with(expected_keys), "{node}");
        assert_eq!(fetch_body(&node, "/v1/proof"), Some(workspace.read_file("tip.proof")));
    }
}

#[test]
fn a_released_directory_restores_with_and_without_a_new_backup() {
    for fixture in VERSIONS.map(Fixture::copy_release) {
        let Fixture { workspace, expected } = &fixture;
        workspace.run_command("backup --data-directory data --output-directory new", 0);
        fs::rename(workspace.get_path("data"), workspace.get_path("copy")).unwrap();
        // Since release 0.5.0, a fixture has a backup of its own.
        for name in
            ["new", "copy"].into_iter().chain(workspace.get_path("backup").exists().then_some("backup"))
        {
            workspace.run_command(&format!("restore --backup-directory {name} --data-directory data"), 0);
            let (process, node) = fixture.start_ready_node();
            assert!(node["peer"].as_str().unwrap().starts_with(expected["keys"].as_str().unwrap()), "{node}");
            let has_list = |name: &str| workspace.get_path(name).join("peer-list.toml").exists();
            assert_eq!(has_list("data"), has_list("copy"));
            drop(process);
            fs::remove_dir_all(workspace.get_path("data")).unwrap();
        }
    }
}

/// An unnamed list does not state its signer.
#[test]
fn a_list_of_release_0_3_0_is_continued_and_a_rotation_must_start_at_its_signer() {
    let workspace = &Fixture::copy_release("0.3.0").workspace;
    let keys = workspace.run_command("key generate next.key", 0).stdout;
    let text = String::from_utf8(workspace.read_file("network.toml")).unwrap();
    let old_keys = workspace.run_command("key show publisher.key", 0).stdout;
    workspace.write_file("edited.toml", text.replace(&old_keys[64..128], &keys[64..128]));
    let command = format!("peer-list sign --add {}@a.example:1 --output peers.toml", keys.trim());
    workspace.assert_error(
        &format!("{command} --network edited.toml --key-file publisher.key --previous-key-file next.key"),
        &["only a rotation from that key"],
    );
    let flags = "--network network.toml --key-file next.key --previous-key-file publisher.key";
    assert_eq!(workspace.run_json(&format!("{command} {flags}"), 0)["peer_count"], 2);
}

#[test]
fn node_that_only_advertises_its_seed_keeps_its_tip_and_is_unready_without_no_replicas() {
    for fixture in VERSIONS.map(Fixture::copy_release) {
        let (_process, node) = fixture.workspace.start_server(
            "node --network network.toml --data-directory data --listen 127.0.0.1:0 --http 127.0.0.1:0 \
             --advertise 127.0.0.1:17400",
        );
        // Three failed dials, which make the seed local with `--no-replicas`, take 0.3 s.
        std::thread::sleep(Duration::from_secs(2));
        let status: Value = serde_json::from_slice(&fetch_body(&node, "/v1/status").unwrap()).unwrap();
        assert_eq!((&status["tip"], &status["reason"]), (&fixture.expected["tip"], &json!("no_peers")));
    }
}

#[tokio::test]
async fn wallet_keeps_its_tip_and_proves_a_stored_payment() {
    for fixture in VERSIONS.map(Fixture::copy_release) {
        let (_process, node) = fixture.start_ready_node();
        let id = build_payment(1, 50, 0).compute_id();
        let report = fixture.open_client(&node).confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.sync.state_recovery, None);
        assert_eq!(json!(report.sync.result.unwrap().previous_tip), fixture.expected["tip"]);
        assert_eq!(report.confirmation.unwrap().block.height, 50);
    }
}

#[tokio::test]
async fn node_keeps_its_signed_list_and_its_pool() {
    for fixture in VERSIONS[1..].iter().copied().map(Fixture::copy_release) {
        // A stored send would refill the pool.
        fs::remove_file(fixture.workspace.get_path("wallet.state")).unwrap();
        let (_process, node) = fixture.start_ready_node();
        let status: Value = serde_json::from_slice(&fetch_body(&node, "/v1/status").unwrap()).unwrap();
        let list = String::from_utf8(fixture.workspace.read_file("peers.toml")).unwrap();
        assert!(list.starts_with(&format!("version = {}\n", status["peer_list_version"])), "{status}");
        let id = fixture.expected["pending_id"].as_str().unwrap().parse().unwrap();
        let report = fixture.open_client(&node).confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.to_payment().status, PaymentStatus::Pending);
    }
}

#[test]
fn wallet_keeps_its_stored_send() {
    for Fixture { workspace, expected } in VERSIONS[2..].iter().copied().map(Fixture::copy_release) {
        let report = workspace.run_json("send --list --network network.toml --state wallet.state", 0);
        let [send] = &report["sends"].as_array().unwrap()[..] else { panic!("{report}") };
        assert_eq!((&send["id"], &send["status"]), (&expected["pending_id"], &json!("pending")));
    }
}

#[tokio::test]
async fn replaced_files_keep_their_modes_and_links() {
    let fixture = Fixture::copy_release("0.3.0");
    let workspace = &fixture.workspace;
    let old_files = ["network.toml", "peers.toml", "wallet.state"].map(|name| {
        let (link, target) = (workspace.get_path(name), workspace.get_path(format!("{name}.target")));
        fs::rename(&link, &target).unwrap();
        fs::set_permissions(&target, PermissionsExt::from_mode(0o640)).unwrap();
        symlink(target, link).unwrap();
        (name, workspace.read_file(name))
    });

    let (_process, node) = fixture.start_ready_node();
    let flags = format!("--network network.toml --peer {}", node["peer"].as_str().unwrap());
    workspace.run_command(&format!("network-file {flags} --output network.toml"), 0);
    let list = workspace
        .run_json(&format!("peer-list sign {flags} --key-file publisher.key --output peers.toml"), 0);
    assert!(list["version"].as_u64().unwrap() > LIST_VERSION, "{list}");
    let report = fixture.open_client(&node).send(b"new payment", TIMEOUT).await.unwrap();
    assert_eq!(report.accepted_peer_count, 1);

    for (name, old_contents) in old_files {
        let link = workspace.get_path(name);
        assert!(workspace.read_file(name) != old_contents, "{name} was not replaced");
        assert!(link.is_symlink(), "{name}");
        assert_eq!(link.metadata().unwrap().permissions().mode() & 0o777, 0o640, "{name}");
    }
}
