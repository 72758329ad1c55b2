//! Edits of a signed list, its roles, and rotations of its key.

use std::fs;

use serde_json::{Value, json};
use superblock_net::StoredFile;
use superblock_wire::{KeyPair, NetworkFile, PeerAddress};

use crate::{
    list_network::ListNetwork,
    peer_list::{create_network, parse_list, read_list},
    support::{Workspace, wait_until},
};

const SIGN_COMMAND: &str = "peer-list sign --key-file publisher.key --output peers.toml";
const ROTATE_COMMAND: &str = "peer-list rotate --key-file publisher.key --new-key-file next.key";

/// Returns a workspace with `network.toml`, and addresses whose ports count from 1.
fn create_workspace() -> (Workspace, [String; 5]) {
    let workspace = Workspace::new();
    create_network(&workspace);
    (
        workspace,
        [1, 2, 3, 4, 5].map(|port| format!("{}@a.example:{port}", KeyPair::generate().format_public_keys())),
    )
}

fn list_ports(roles: [&[PeerAddress]; 3]) -> Value {
    json!(roles.map(|addresses| Vec::from_iter(addresses.iter().map(|address| address.port))))
}

/// Returns the ports of the peers, the monitors and the entries of `peers.toml`.
fn read_ports(workspace: &Workspace) -> Value {
    let list = read_list(workspace);
    list_ports([&list.peers, &list.roles.monitors, &list.roles.list_direct_entries()])
}

#[test]
fn first_monitors_of_a_released_network_file_need_the_last_list() {
    let (workspace, [peer, monitor, ..]) = create_workspace();
    let command = "network-file --network network.toml --output network.toml";
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {peer}"), 0);
    workspace.run_command(&format!("{command} --peer-list peers.toml"), 0);
    let stderr = workspace.run_command(&format!("{command} --monitor {monitor}"), 1).stderr;
    assert!(stderr.contains("give the last list with --peer-list"), "{stderr}");
    workspace.run_command(&format!("{command} --monitor {monitor} --peer-list peers.toml"), 0);
}

#[test]
fn monitors_that_the_network_file_has_added_to_the_last_list_outlast_the_next_release_and_edit() {
    let (workspace, [peer, monitor, other_peer, ..]) = create_workspace();
    let command = "network-file --network network.toml --output network.toml --peer-list peers.toml";
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {peer}"), 0);
    workspace.run_command(&format!("{command} --monitor {monitor}"), 0);
    assert_eq!(workspace.run_json(command, 0)["monitor_count"], 1);
    workspace.run_command(&format!("{SIGN_COMMAND} --add {other_peer}"), 0);
    assert_eq!(read_ports(&workspace), json!([[1, 3], [2], []]));
    workspace.run_command(&format!("{SIGN_COMMAND} --remove {monitor}"), 0);
    assert_eq!(workspace.run_json(command, 0)["monitor_count"], 0);
}

#[test]
fn edits_and_rotations_keep_the_roles_and_print_the_changes() {
    let (workspace, [first, second, monitor, entry, third]) = create_workspace();
    workspace.run_command(
        &format!("{SIGN_COMMAND} --peer {first} {second} --monitor {monitor} --entry {entry}"),
        0,
    );
    let report = workspace.run_json(&format!("{SIGN_COMMAND} --add {third} --remove {}", &first[..64]), 0);
    assert_eq!(report["added"], json!([{ "role": "peer", "peer": third }]));
    assert_eq!(report["removed"], json!([{ "role": "peer", "peer": first }]));
    assert_eq!(read_ports(&workspace), json!([[2, 5], [3], [4]]));
    let replica = format!("{}@a.example:6", &second[..64]);
    workspace.run_command(&format!("{SIGN_COMMAND} --add {replica}"), 0);
    let stdout =
        workspace.run_command(&format!("{SIGN_COMMAND} --remove {second} {}", &entry[..128]), 0).stdout;
    assert!(stdout.contains(&format!("Removed entry {}@a.example:4", &entry[..8])), "{stdout}");
    workspace.run_command(&format!("{SIGN_COMMAND} --remove {third} --entry {third}"), 0);
    assert_eq!(read_ports(&workspace), json!([[6], [3], [5]]));

    let report = workspace.run_json(ROTATE_COMMAND, 0);
    assert_eq!([&report["added"], &report["removed"]], [&json!([]); 2]);
    assert_eq!(report["publisher"], workspace.run_json("key show next.key", 0)["signing_key"]);
    assert_eq!(read_ports(&workspace), json!([[6], [3], [5]]));
    workspace.assert_error(&format!("{SIGN_COMMAND} --add {first}"), &["was retired"]);
    let report = workspace.run_json(&format!("peer-list sign --key-file next.key --peer {first}"), 0);
    assert_eq!(report["removed"].as_array().unwrap().len(), 3);
    assert_eq!(read_ports(&workspace), json!([[1], [], []]));
}

#[test]
fn a_removal_takes_the_printed_digits_if_they_match_one_key() {
    let (workspace, [first, second, third, fourth, monitor]) = create_workspace();
    let similar = format!("{}{}", &first[..8], &fourth[8..]);
    workspace.run_command(
        &format!("{SIGN_COMMAND} --peer {first} {second} {third} {similar} --monitor {monitor}"),
        0,
    );
    workspace.assert_error(&format!("{SIGN_COMMAND} --remove {}", &first[..8]), &["matches 2 keys"]);
    workspace.assert_error(&format!("{SIGN_COMMAND} --remove {}@a.example:3", &second[..8]), &["matches no"]);
    workspace
        .run_command(&format!("{SIGN_COMMAND} --remove {} {}@a.example:4", &second[..8], &first[..8]), 0);
    assert_eq!(read_ports(&workspace), json!([[1, 3], [5], []]));
}

#[test]
fn an_edit_warns_without_a_last_list_and_with_fewer_than_three_monitors() {
    let (workspace, [peer, monitors @ .., _]) = create_workspace();
    let run_edit = |flags: &str| {
        let stderr = workspace.run_command(&format!("{SIGN_COMMAND} {flags}"), 0).stderr;
        ["peers.toml holds no current list", "recommended monitors"].map(|text| stderr.contains(text))
    };
    assert_eq!(run_edit(&format!("--add {peer}")), [true, false]);
    for (monitor, expected) in monitors.iter().zip([true, true, false]) {
        assert_eq!(run_edit(&format!("--monitor {monitor}")), [false, expected]);
    }
}

#[test]
fn a_wrong_edit_changes_nothing() {
    let (workspace, [first, second, monitor, ..]) = create_workspace();
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {first} --monitor {monitor}"), 0);
    let expected_bytes = workspace.read_file("peers.toml");
    for (flags, expected_cause) in [
        (format!("--add {first}"), "twice"),
        (format!("--add {}", second.replace(":2", ":1")), "with two keys"),
        (format!("--add {}", monitor.replace(":3", ":9")), "two roles"),
        (format!("--remove {}", &second[..128]), "matches no listed key"),
        (format!("--remove {}", &first[..128]), "has no peer"),
    ] {
        workspace.assert_error(&format!("{SIGN_COMMAND} {flags}"), &[expected_cause]);
    }
    workspace.run_command(SIGN_COMMAND, 2);
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {first} --add {second}"), 2);
    let command = format!("peer-list sign --key-file publisher.key --add {second} --output");
    workspace.assert_error(&format!("{command} mistyped.toml"), &["peers.toml is newer"]);
    assert_eq!(workspace.read_file("peers.toml"), expected_bytes);
    workspace.write_file("peers.toml", String::from_utf8(expected_bytes).unwrap().replace(":1\"", ":7\""));
    workspace.assert_error(&format!("{command} peers.toml"), &["cannot continue", "not signed"]);
}

#[test]
fn only_an_entry_can_have_urls() {
    let (workspace, [peer, entry, ..]) = create_workspace();
    let [first_url, second_url] =
        ["wss://a.example/a", "wss://a.example/b"].map(|url| entry.replace("a.example:2", url));
    let command = "network-file --network network.toml --output network.toml";
    workspace.run_command(&format!("{command} --peer {peer} --entry {entry} --entry {first_url}"), 0);
    let report = workspace.run_json(&format!("{SIGN_COMMAND} --remove {first_url} --entry {second_url}"), 0);
    assert_eq!(report["added"], json!([{ "role": "entry", "peer": second_url }]));
    assert_eq!(report["entry_count"], 1);
    assert_eq!(json!(read_list(&workspace).roles.entries), json!([entry, second_url]));
    workspace.assert_error(&format!("{SIGN_COMMAND} --entry {second_url}"), &["twice"]);
    for (flag, url, expected_text) in [
        ("--peer", first_url.clone(), "only an entry"),
        ("--monitor", first_url.clone(), "only an entry"),
        ("--entry", first_url.replace("wss", "https"), "ws or wss"),
    ] {
        let output = workspace.run_command(&format!("{command} {flag} {url}"), 2);
        assert!(output.stderr.contains(expected_text), "{}", output.stderr);
    }
}

#[test]
fn a_network_file_has_roles_and_is_the_base_of_the_first_list() {
    let (workspace, [first, second, monitor, entry, _]) = create_workspace();
    let command = "network-file --network network.toml --output network.toml";
    let read_network_ports = || {
        let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
        list_ports([&network.peers, &network.roles.monitors, &network.roles.list_direct_entries()])
    };
    workspace.run_command(&format!("{command} --peer {first} --monitor {monitor} --entry {entry}"), 0);
    workspace.run_command(&format!("{command} --monitor {}@a.example:6", &monitor[..64]), 0);
    workspace.assert_error(&format!("{command} --monitor {first}"), &["two roles"]);
    assert_eq!(read_network_ports(), json!([[1], [6], [4]]));
    workspace.run_command(&format!("{SIGN_COMMAND} --add {second} --remove {entry}"), 0);
    workspace.run_command(&format!("{command} --peer-list peers.toml"), 0);
    assert_eq!(read_network_ports(), json!([[1, 2], [6], []]));
}

#[test]
fn a_refused_or_failed_rotation_creates_and_replaces_no_key() {
    let (workspace, [peer, ..]) = create_workspace();
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {peer}"), 0);
    let expected_files = ["peers.toml", "publisher.key"].map(|name| workspace.read_file(name));
    for (flags, expected_cause) in [
        ("--key-file next.key --new-key-file publisher.key".to_owned(), "exists"),
        ("--key-file node.key --new-key-file next.key".to_owned(), "is signed by"),
        (
            format!("--key-file publisher.key --new-key-file next.key --peer {peer} --output next.key"),
            "are both",
        ),
        (
            format!(
                "--key-file publisher.key --new-key-file next.key --peer {peer} --output missing/peers.toml"
            ),
            "cannot write",
        ),
        ("--key-file publisher.key --new-key-file missing/next.key".to_owned(), "cannot write"),
    ] {
        workspace.assert_error(&format!("peer-list rotate {flags}"), &[expected_cause]);
        assert!(!workspace.get_path("next.key").exists(), "{flags}");
        assert_eq!(["peers.toml", "publisher.key"].map(|name| workspace.read_file(name)), expected_files);
    }
    workspace.run_command(ROTATE_COMMAND, 0);
    let command = format!("peer-list rotate --key-file publisher.key --new-key-file third.key --peer {peer}");
    workspace.assert_error(&format!("{command} --output other.toml"), &["already retired"]);
    workspace.run_command("peer-list rotate --key-file next.key --new-key-file third.key", 0);
    assert_eq!((parse_list(&workspace).rotations().len(), read_ports(&workspace)), (2, json!([[1], [], []])));
}

#[test]
fn a_nearby_list_or_a_network_file_from_one_confirms_a_first_rotation() {
    let (workspace, [peer, ..]) = create_workspace();
    workspace.run_command("key generate next.key", 0);
    let command = format!(
        "peer-list sign --network network.toml --key-file next.key --previous-key-file publisher.key --peer {peer} --output new.toml"
    );
    let remove_file = |name| fs::remove_file(workspace.get_path(name)).unwrap();
    workspace.assert_error(&command, &["no list shows", "peer-list rotate"]);
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {peer}"), 0);
    workspace.run_command(&command, 0);
    workspace
        .run_command("network-file --network network.toml --output network.toml --peer-list peers.toml", 0);
    ["peers.toml", "new.toml"].into_iter().for_each(remove_file);
    workspace.run_command(&command, 0);
}

#[test]
fn the_check_shows_each_role_and_reports_a_monitor_without_an_attestation() {
    let network = ListNetwork::start(3, "");
    let (workspace, [peer, monitor, entry]) =
        (&network.workspace, [0, 1, 2].map(|index| network.get_address(index)));
    network.write_app_file(std::slice::from_ref(&peer));
    // No node has this list, so none is a monitor.
    workspace.run_command(&format!("{SIGN_COMMAND} --peer {peer} --monitor {monitor} --entry {entry}"), 0);
    let command = "peer-list check --network app.toml";
    let list_statuses = |report: Value| {
        json!(Vec::from_iter(
            report["machines"]
                .as_array()
                .unwrap()
                .iter()
                .map(|machine| [&machine["role"], &machine["status"]])
        ))
    };
    let report = workspace.run_json(&format!("{command} --peer-list peers.toml"), 3);
    assert_eq!(
        list_statuses(report),
        json!([["peer", "healthy"], ["monitor", "unattested"], ["entry", "healthy"]])
    );
    network.publish_list(&format!("--key-file publisher.key --monitor {monitor} --entry {entry}"), &[peer]);
    let output = wait_until("the monitor is ready", || {
        workspace
            .build_command(&format!("{command} --json"))
            .output()
            .ok()
            .filter(|output| output.status.success())
    });
    let expected = json!([["peer", "healthy"], ["monitor", "healthy"], ["entry", "healthy"]]);
    assert_eq!(list_statuses(serde_json::from_slice(&output.stdout).unwrap()), expected);
}
