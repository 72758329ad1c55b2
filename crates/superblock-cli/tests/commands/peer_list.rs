use std::{
    fs,
    os::unix::fs::PermissionsExt,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;
use superblock_net::StoredFile;
use superblock_wire::{KeyPair, NetworkFile, PeerList, SignedPeerList};

use crate::{
    list_network::{ListNetwork, wait_for_list_version},
    support::{Workspace, fetch_status, wait_until},
};

/// Writes `network.toml`, which names `publisher.key`, and returns the public keys of `node.key`.
pub fn create_network(workspace: &Workspace) -> String {
    workspace.run_command("generate --blocks 100 --output-directory history", 0);
    let publisher = workspace.run_command("key generate publisher.key", 0).stdout;
    let command = "network-file --network history/network.toml --output network.toml --publisher";
    let output = workspace.run_command(&format!("{command} {}", &publisher[..64]), 2);
    assert!(output.stderr.contains("128 hexadecimal digits"), "{}", output.stderr);
    workspace.run_command(&format!("{command} {publisher}"), 0);
    workspace.run_command("key generate node.key", 0).stdout.trim().to_owned()
}

/// Returns `peers.toml`, verified as a new wallet with `network.toml` does.
pub fn read_list(workspace: &Workspace) -> PeerList {
    let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
    parse_list(workspace).verify(&network.genesis_hash(), &network.publisher.unwrap()).unwrap()
}

pub fn parse_list(workspace: &Workspace) -> SignedPeerList {
    SignedPeerList::parse(&fs::read(workspace.get_path("peers.toml")).unwrap()).unwrap()
}

#[test]
fn network_file_lists_replicas_and_keeps_the_signing_key_of_a_moved_peer() {
    let workspace = Workspace::new();
    let keys = create_network(&workspace);
    let (command, key) = ("network-file --network network.toml --output network.toml", &keys[..64]);
    workspace.run_command(&format!("{command} --peer {keys}@a.example:1"), 0);
    workspace.run_command(&format!("{command} --peer {key}@b.example:1 --peer {key}@c.example:1"), 0);
    let conflict = format!("{command} --peer {keys}@a.example:1 --peer {key}{key}@b.example:1");
    workspace.assert_error(&conflict, &[key, "two signing keys"]);
    let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
    let addresses = Vec::from_iter(network.peers.iter().map(ToString::to_string));
    assert_eq!(addresses, ["b", "c"].map(|host| format!("{keys}@{host}.example:1")));
    let publisher = KeyPair::load(&workspace.get_path("publisher.key")).unwrap();
    assert_eq!(network.publisher, Some(publisher.signing_key()));
    assert!(network.reference_difficulty.is_some());
}

#[test]
fn a_signed_list_verifies_and_replaces_only_a_list() {
    let workspace = Workspace::new();
    let peer = format!("{}@a.example:1", create_network(&workspace));
    let command = format!("peer-list sign --key-file publisher.key --peer {peer} --output");
    let [first, second] = [0; 2].map(|_| {
        workspace.run_command(&format!("{command} peers.toml"), 0);
        read_list(&workspace)
    });
    assert!(first.version < second.version);
    assert_eq!(second.peers, [peer.parse().unwrap()]);
    workspace.assert_error(&format!("{command} publisher.key"), &["publisher.key", "not a peer list"]);
    let many_peers: String = (2..400).map(|port| format!(" --peer {peer}{port}")).collect();
    workspace.assert_error(&format!("{command} peers.toml{many_peers}"), &["the limit is 50000"]);
}

#[test]
fn a_node_loads_its_list_at_the_start_and_on_sighup_and_keeps_it_after_a_bad_one() {
    let workspace = Workspace::new();
    let peer = format!("{}@a.example:1", create_network(&workspace));
    let sign_list = || {
        workspace.write_file("peers.toml", "");
        workspace.run_command(
            &format!("peer-list sign --key-file publisher.key --peer {peer} --output peers.toml"),
            0,
        );
        fs::read(workspace.get_path("peers.toml")).unwrap()
    };
    let genesis_hash = NetworkFile::load(&workspace.get_path("network.toml")).unwrap().genesis_hash();
    let foreign_list = PeerList::new(1 << 60, vec![peer.parse().unwrap()]);
    let foreign_list = foreign_list.sign(genesis_hash, &KeyPair::generate()).unwrap().to_toml();
    let read_saved_list = || fs::read(workspace.get_path("history/peer-list.toml")).unwrap();
    let command = "node --data-directory history --key-file node.key --listen 127.0.0.1:0 --http 127.0.0.1:0 \
        --peer-list peers.toml --network";
    workspace.write_file("peers.toml", &foreign_list);
    workspace
        .assert_error(&format!("{command} network.toml"), &["peers.toml", "not signed by the publisher"]);
    let first_list = sign_list();
    workspace.assert_error(&format!("{command} history/network.toml"), &["names no publisher"]);

    let (mut process, node) = workspace.start_server(&format!("{command} network.toml"));
    assert_eq!(read_saved_list(), first_list);
    let second_list = sign_list();
    process.send_signal(Signal::HUP);
    wait_until("the node adopts the list", || (read_saved_list() == second_list).then_some(()));
    workspace.write_file("peers.toml", &foreign_list);
    process.send_signal(Signal::HUP);
    wait_until("the node warns", || {
        fetch_status(&node).to_string().contains("not signed by the publisher").then_some(())
    });
    assert!(process.stop_with_signal(Signal::INT).success());

    workspace.write_file("peers.toml", first_list);
    let (_process, node) = workspace.start_server(&format!("{command} network.toml"));
    let status = fetch_status(&node);
    let version_line = format!("version = {}\n", status["peer_list_version"]);
    assert!(second_list.starts_with(version_line.as_bytes()), "{status}");
    assert_eq!(read_saved_list(), second_list);
}

#[test]
fn a_version_exceeds_the_replaced_one_whatever_the_clock_says() {
    let workspace = Workspace::new();
    let keys = create_network(&workspace);
    let command = format!(
        "peer-list sign --network network.toml --key-file publisher.key --peer {keys}@a.example:1 --output peers.toml"
    );
    let future_version = 9_000_000_000_000_u64;
    workspace.run_command(&format!("{command} --version {future_version}"), 0);
    assert_eq!(workspace.run_json(&command, 0)["version"], future_version + 1);
    workspace.assert_error(
        &format!("{command} --version {}", future_version + 1),
        &["must exceed the version 9000000000001"],
    );
    assert!(workspace.run_command(&format!("{command} --version 0"), 2).stderr.contains("0 is not in 1.."));

    workspace
        .run_command("network-file --network network.toml --output network.toml --peer-list peers.toml", 0);
    let network = NetworkFile::load(&workspace.get_path("network.toml")).unwrap();
    assert_eq!(
        (network.minimum_list_version, network.peers),
        (future_version + 1, read_list(&workspace).peers)
    );
    fs::remove_file(workspace.get_path("peers.toml")).unwrap();
    workspace.assert_error(&format!("{command} --version 5"), &["minimum_list_version is 9000000000001"]);
    assert_eq!(workspace.run_json(&command, 0)["version"], future_version + 2);
    workspace.run_command(&format!("{command} --version {}", i64::MAX), 0);
    workspace.assert_error(&command, &["expected 1 to"]);
}

#[test]
fn a_list_is_signed_only_for_one_network_that_names_the_key() {
    let workspace = Workspace::new();
    let command = format!(
        "peer-list sign --peer {}@a.example:1 --output peers.toml --key-file",
        create_network(&workspace)
    );
    workspace.assert_error(&format!("{command} node.key"), &["must name its network", "--network"]);
    workspace.assert_error(
        &format!("{command} node.key --network network.toml"),
        &["not signed by the publisher"],
    );
    workspace.assert_error(
        &format!("{command} publisher.key --network history/network.toml"),
        &["names no publisher"],
    );
    let (default_path, other_path) = (workspace.get_path("network.toml"), workspace.get_path("app.toml"));
    std::fs::rename(&default_path, &other_path).unwrap();
    workspace.run_command(&format!("{command} publisher.key"), 0);
    std::fs::rename(other_path, default_path).unwrap();
    let publisher = workspace.run_command("key show publisher.key", 0).stdout;
    workspace.run_command("generate --blocks 200 --output-directory other", 0);
    workspace.run_command(
        &format!(
            "network-file --network other/network.toml --output other/network.toml --publisher {publisher}"
        ),
        0,
    );
    workspace
        .assert_error(&format!("{command} publisher.key"), &["other/network.toml are different networks"]);
    workspace.run_command(&format!("{command} publisher.key --network other/network.toml"), 0);
    let command = "network-file --network network.toml --output network.toml --peer-list peers.toml";
    workspace.assert_error(command, &["peers.toml", "is for the network with the genesis hash"]);
}

#[test]
fn replicas_count_as_one_peer_and_an_address_has_one_key() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let derive_key = |index: usize| KeyPair::from_private_key([index as u8; 32]).public_key();
    for index in (0..24).chain([99]) {
        workspace.write_file(&format!("{index}.pub"), derive_key(index).to_string());
    }
    let format_flag = |index: usize, port: usize| format!(" --peer {}@a.example:{port}", derive_key(index));
    let flags: String = (1..=27).map(|port| format_flag(port % 24, port)).collect();
    let network_command = "network-file --network network.toml --output network.toml";
    for command in ["peer-list sign --key-file publisher.key --output peers.toml", network_command] {
        let stderr = workspace.run_command(&format!("{command}{}", format_flag(1, 1)), 0).stderr;
        assert!(stderr.contains("lists only 1 peer; wallets need 24"), "{stderr}");
        let output = workspace.run_command(&format!("{command}{flags}"), 0);
        assert!(output.stdout.contains("24 peers at 27 addresses"), "{}", output.stdout);
        assert_eq!(output.stderr, "");
        let result = workspace.run_json(&format!("{command}{flags}"), 0);
        assert_eq!([&result["peer_count"], &result["address_count"]], [24, 27]);
        workspace
            .assert_error(&format!("{command}{flags}{}", format_flag(99, 5)), &["a.example:5 with two keys"]);
    }
    let output = workspace.run_command(&format!("{network_command}{}", format_flag(99, 5)), 0);
    assert!(
        output.stderr.contains(&format!("replaced the key {} at a.example:5", derive_key(5))),
        "{}",
        output.stderr
    );
    assert!(output.stdout.contains("24 peers at 27 addresses"), "{}", output.stdout);
}

#[test]
fn rotations_stay_in_later_lists_and_only_the_last_key_signs() {
    let workspace = Workspace::new();
    let command = format!(
        "peer-list sign --network network.toml --peer {}@a.example:1 --output peers.toml --key-file",
        create_network(&workspace)
    );
    workspace.run_command("key generate second.key", 0);
    let third_key = workspace.run_json("key generate third.key", 0)["signing_key"].clone();
    // The keys, and either the rotation count or the error.
    for (keys, expected) in [
        ("publisher.key", Ok(0)),
        ("second.key", Err("give it as --previous-key-file")),
        ("publisher.key --previous-key-file publisher.key", Err("hold the same key")),
        ("second.key --previous-key-file publisher.key", Ok(1)),
        ("second.key --previous-key-file publisher.key", Ok(1)),
        ("second.key", Ok(1)),
        ("publisher.key", Err("was retired")),
        ("third.key --previous-key-file publisher.key", Err("give it as --previous-key-file")),
        ("third.key --previous-key-file second.key", Ok(2)),
        ("third.key --previous-key-file publisher.key", Ok(2)),
    ] {
        let command = format!("{command} {keys}");
        if let Err(cause) = expected {
            workspace.assert_error(&command, &[cause]);
            continue;
        }
        assert_eq!(workspace.run_json(&command, 0)["version"], read_list(&workspace).version);
        assert_eq!(Ok(parse_list(&workspace).rotations().len()), expected, "{keys}");
    }
    workspace.run_command("network-file --network network.toml --output app.toml --peer-list peers.toml", 0);
    assert_eq!(
        third_key,
        NetworkFile::load(&workspace.get_path("app.toml")).unwrap().publisher.unwrap().to_string()
    );
}

#[test]
fn sighup_replaces_the_publisher_even_if_the_list_file_has_the_old_one() {
    let workspace = Workspace::new();
    let keys = create_network(&workspace);
    let command = format!("peer-list sign --peer {keys}@a.example:1 --output peers.toml");
    workspace.run_command(&format!("{command} --key-file publisher.key --version 9"), 0);
    let (process, node) = workspace.start_server(
        "node --data-directory history --listen 127.0.0.1:0 --http 127.0.0.1:0 --peer-list peers.toml --network network.toml",
    );
    let reload_node = |expected_version: u64| {
        process.send_signal(Signal::HUP);
        wait_for_list_version(&node, expected_version);
    };
    reload_node(9);
    workspace.run_command(
        &format!("network-file --network network.toml --output network.toml --publisher {keys}"),
        0,
    );
    reload_node(0);
    fs::remove_file(workspace.get_path("peers.toml")).unwrap();
    workspace.run_command(&format!("{command} --key-file node.key --version 3"), 0);
    reload_node(3);
}

#[test]
fn a_node_warns_about_another_list_with_its_own_version() {
    let workspace = Workspace::new();
    let command = format!(
        "peer-list sign --key-file publisher.key --version 9 --peer {}@a.example",
        create_network(&workspace)
    );
    workspace.run_command(&format!("{command}:1 --output history/peer-list.toml"), 0);
    workspace.run_command(&format!("{command}:2 --output peers.toml"), 0);
    for (path, expects_warning) in [("history/peer-list.toml", false), ("peers.toml", true)] {
        let command = format!(
            "node --network network.toml --data-directory history --listen 127.0.0.1:0 --peer-list {path}"
        );
        let (mut process, _) =
            workspace.start_logged_server(&command, workspace.create_file("node.log").into());
        assert!(process.stop_with_signal(Signal::TERM).success());
        let log = fs::read_to_string(workspace.get_path("node.log")).unwrap();
        assert_eq!(log.contains("has version 9, but the node has version 9"), expects_warning, "{log}");
    }
}

#[test]
fn a_private_key_is_not_published_as_a_peer() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let mut private_keys = Vec::from_iter((0..100).map(|index| {
        let path = workspace.get_path(format!("generated-{index}"));
        KeyPair::generate().save(&path).unwrap();
        fs::read_to_string(path).unwrap()
    }));
    // One in 32 private keys of earlier releases is also a valid public key. Only its file reveals it.
    private_keys.push(KeyPair::generate().public_key().to_string());
    workspace.write_file("history/old.key", &private_keys[100]);
    for command in ["network-file", "peer-list sign --key-file publisher.key"] {
        for key in private_keys.iter().map(|key| key.trim()) {
            let command =
                format!("{command} --network network.toml --output public.toml --peer {key}@a.example:1");
            let stderr = workspace.run_command(&command, 1).stderr;
            assert!(stderr.contains("private key") && !stderr.contains(key), "{stderr}");
        }
    }
    assert!(!workspace.get_path("public.toml").exists());
}

#[test]
fn swapped_key_files_in_a_first_rotation_are_refused() {
    let workspace = Workspace::new();
    let command =
        format!("peer-list sign --peer {}@a.example:1 --output peers.toml", create_network(&workspace));
    workspace.run_command("key generate next.key", 0);
    // The first attempt has no list in --output.
    for _ in 0..2 {
        workspace.assert_error(
            &format!("{command} --key-file publisher.key --previous-key-file next.key"),
            &["swapped"],
        );
        workspace.run_command(&format!("{command} --key-file publisher.key"), 0);
    }
    let rotation = format!("{command} --key-file next.key --previous-key-file publisher.key");
    workspace.run_command(&rotation, 0);
    workspace
        .run_command("network-file --network network.toml --output network.toml --peer-list peers.toml", 0);
    workspace.run_command(&rotation, 0);
}

#[test]
fn a_reload_reports_a_damaged_list_with_the_version_of_the_node() {
    let network = ListNetwork::start(1, "");
    network.publish_list("--key-file publisher.key", &[network.get_address(0)]);
    let text = String::from_utf8(network.workspace.read_file("peers.toml")).unwrap();
    let (prefix, _) = text.rsplit_once("signature = ").unwrap();
    network.workspace.write_file("peers.toml", format!("{prefix}signature = \"{}\"", "0".repeat(128)));
    let (process, node) = &network.nodes[0];
    process.send_signal(Signal::HUP);
    wait_until("the node warns", || fetch_status(node).to_string().contains("reload_failed").then_some(()));
}

#[test]
fn an_earlier_private_key_that_is_also_a_valid_public_key_is_refused_without_its_file() {
    let workspace = Workspace::new();
    create_network(&workspace);
    let key = KeyPair::generate().public_key();
    workspace.write_file("secret", key.to_string());
    // The command would compare an owner-only file, which a umask of 077 creates.
    fs::set_permissions(workspace.get_path("secret"), fs::Permissions::from_mode(0o644)).unwrap();
    workspace.run_command("key show secret", 0);
    let command =
        format!("network-file --network network.toml --output public.toml --peer {key}@a.example:1");
    workspace.assert_error(&command, &["private key", "key show"]);
    assert!(!workspace.get_path("public.toml").exists());
}

#[test]
fn a_key_of_64_digits_is_accepted_if_the_network_file_or_the_last_list_has_it() {
    let workspace = Workspace::new();
    create_network(&workspace);
    for command in
        ["network-file --output network.toml", "peer-list sign --key-file publisher.key --output peers.toml"]
    {
        let key = KeyPair::generate().public_key();
        let command = format!("{command} --network network.toml --peer {key}@a.example:1");
        workspace.assert_error(&command, &["private key"]);
        workspace.write_file("node.pub", format!("{key}\n"));
        workspace.run_command(&command, 0);
        fs::remove_file(workspace.get_path("node.pub")).unwrap();
        workspace.run_command(&command, 0);
    }
}

/// Makes `next.key` the publisher without a record of the earlier one, as an editor does. Returns a `sign` command
/// without keys.
fn edit_publisher(workspace: &Workspace) -> String {
    let peer_key = create_network(workspace);
    workspace.write_file("network.toml", workspace.read_file("history/network.toml"));
    name_next_publisher(workspace);
    format!("peer-list sign --peer {peer_key}@a.example:1 --output peers.toml --network network.toml")
}

#[test]
fn a_rotation_to_an_older_key_file_needs_the_last_list() {
    let workspace = Workspace::new();
    let command = edit_publisher(&workspace);
    let key_file = fs::File::open(workspace.get_path("publisher.key")).unwrap();
    key_file.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    let rotation = format!("{command} --key-file publisher.key --previous-key-file next.key");
    workspace.assert_error(&rotation, &["no list shows", "swapped"]);
    workspace.run_command(&format!("{command} --key-file next.key"), 0);
    workspace.run_command(&rotation, 0);
}

#[test]
fn a_key_of_64_digits_keeps_its_signing_key_from_the_last_list() {
    let workspace = Workspace::new();
    let keys = create_network(&workspace);
    for key in [&keys, &keys[..64]] {
        let command = "peer-list sign --key-file publisher.key --output peers.toml";
        workspace.run_command(&format!("{command} --peer {key}@a.example:1"), 0);
        assert!(String::from_utf8(workspace.read_file("peers.toml")).unwrap().contains(&keys));
    }
}

#[test]
fn swapped_key_files_of_equal_age_are_refused_without_any_record_of_the_old_key() {
    let workspace = Workspace::new();
    let command = edit_publisher(&workspace) + " --key-file publisher.key --previous-key-file next.key";
    for name in ["publisher.key", "next.key"] {
        fs::File::open(workspace.get_path(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    let output = workspace.build_command(&command).output().unwrap();
    assert!(!output.status.success(), "a rotation from the new key to the old key was signed");
}

/// Generates `next.key`, and makes it the publisher of `network.toml`.
fn name_next_publisher(workspace: &Workspace) {
    let next_key = workspace.run_command("key generate next.key", 0).stdout;
    workspace.run_command(
        &format!("network-file --network network.toml --output network.toml --publisher {next_key}"),
        0,
    );
}

#[test]
fn no_first_rotation_is_signed_while_the_network_file_and_the_list_have_different_keys() {
    let workspace = Workspace::new();
    let command =
        format!("peer-list sign --peer {}@a.example:1 --output peers.toml", create_network(&workspace));
    workspace.run_command(&format!("{command} --key-file publisher.key"), 0);
    name_next_publisher(&workspace);
    for keys in ["next.key --previous-key-file publisher.key", "publisher.key --previous-key-file next.key"] {
        workspace.assert_error(&format!("{command} --key-file {keys}"), &["--previous-key-file"]);
    }
}

#[test]
fn swapped_key_files_are_refused_without_a_list_when_the_network_file_names_the_new_key() {
    let workspace = Workspace::new();
    let peer_key = create_network(&workspace);
    name_next_publisher(&workspace);
    let command = format!(
        "peer-list sign --peer {peer_key}@a.example:1 --output peers.toml --network network.toml \
         --key-file publisher.key --previous-key-file next.key"
    );
    let output = workspace.build_command(&command).output().unwrap();
    assert!(!output.status.success(), "a rotation from the new key to the old key was signed");
}

#[test]
fn an_earlier_private_key_is_refused_if_its_file_has_any_name_or_is_beside_an_argument() {
    let (workspace, configuration) = (Workspace::new(), Workspace::new());
    create_network(&workspace);
    configuration.write_file("network.toml", workspace.read_file("network.toml"));
    let flags =
        format!("--network {} --output public.toml", configuration.get_path("network.toml").display());
    for directory in [&workspace, &configuration] {
        let key = KeyPair::generate().public_key();
        KeyPair::from_private_key(key.0).save(&directory.get_path("secret")).unwrap();
        for command in ["network-file", "peer-list sign --key-file publisher.key"] {
            workspace.assert_error(&format!("{command} {flags} --peer {key}@a.example:1"), &["private key"]);
        }
    }
}

#[test]
fn a_network_file_keeps_its_earlier_publishers_until_it_returns_to_one() {
    let workspace = Workspace::new();
    let peer = format!("--peer {}@a.example:1", create_network(&workspace));
    let sign = format!("peer-list sign {peer} --network network.toml --output");
    let rewrite = "network-file --network network.toml --output network.toml";
    name_next_publisher(&workspace);
    let first_key = workspace.run_command("key show publisher.key", 0).stdout;
    workspace.run_command(&format!("{rewrite} --publisher {first_key}"), 0);
    workspace.run_command(&format!("{sign} peers.toml --key-file publisher.key"), 0);
    workspace
        .run_command(&format!("{sign} peers.toml --key-file next.key --previous-key-file publisher.key"), 0);
    for flags in ["--peer-list peers.toml", &peer] {
        workspace.run_command(&format!("{rewrite} {flags}"), 0);
        workspace.assert_error(
            &format!("{sign} new.toml --key-file publisher.key --previous-key-file next.key"),
            &["swapped"],
        );
    }
}

#[test]
fn a_public_key_in_an_owner_only_file_is_accepted_if_its_extension_or_its_key_file_identifies_it() {
    let workspace = Workspace::new();
    let nearby_key = create_network(&workspace)[..64].parse().unwrap();
    for (name, key) in [("node.pub", KeyPair::generate().public_key()), ("node.txt", nearby_key)] {
        KeyPair::from_private_key(key.0).save(&workspace.get_path(name)).unwrap();
        workspace.run_command(
            &format!("network-file --network network.toml --output public.toml --peer {key}@a.example:1"),
            0,
        );
    }
}

/// Otherwise a list from a peer can arrive first, and fail the start.
#[test]
fn a_node_saves_its_configured_list_and_its_new_key_before_it_listens() {
    let network = ListNetwork::start(1, "");
    let peer = network.get_address(0);
    network.sign_list("--key-file publisher.key", std::slice::from_ref(&peer));
    let (workspace, (_, used_address)) = (&network.workspace, peer.split_once('@').unwrap());
    let command = "node --network network.toml --data-directory data --peer-list peers.toml --listen";
    workspace.assert_error(&format!("{command} {used_address}"), &["cannot listen"]);
    assert_eq!(workspace.read_file("data/peer-list.toml"), workspace.read_file("peers.toml"));
    workspace.run_command("key show data/node.key", 0);
}

#[test]
fn phones_of_a_load_fetch_a_newer_list_only_with_old_list_share() {
    let network = ListNetwork::start(2, "");
    let (workspace, (old_process, old_node)) = (&network.workspace, &network.nodes[0]);
    network.write_app_file(&[network.get_address(0)]);
    network.publish_list("--key-file publisher.key", &[network.get_address(1)]);
    workspace.write_file("node.toml", "peer_list = \"peers.toml\"\ndrain = true");
    old_process.send_signal(Signal::HUP);
    wait_until("the delisted node is unready", || (fetch_status(old_node)["ready"] == false).then_some(()));
    // The phones of a burst get tickets, and then the new peer's claim from the old one's relay.
    let cases = [
        ("--rate 20 --duration 1s --old-list-share 0 --timeout 1s", "undecided"),
        ("--rate 20 --duration 1s --old-list-share 1 --timeout 45s", "verified"),
        ("--rate 5000 --duration 10ms --old-list-share 1 --timeout 45s", "verified"),
    ];
    for (index, (flags, expected_result)) in cases.into_iter().enumerate() {
        workspace
            .run_command(&format!("load --network app.toml --seed 1 {flags} --history {index}.jsonl"), 0);
        let history = String::from_utf8(workspace.read_file(&format!("{index}.jsonl"))).unwrap();
        let syncs = Vec::from_iter(history.lines().filter(|line| line.starts_with(r#"{"type":"sync""#)));
        assert!(!syncs.is_empty() && syncs.iter().all(|sync| sync.contains(expected_result)), "{history}");
    }
}
