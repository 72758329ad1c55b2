use std::{fs, path::Path};

use superblock_chain::{Consensus, Parameters};
use superblock_net::{StoredFile, load_or_generate_key};
use superblock_wire::{FileError, KeyPair, NetworkFile, PeerAddress, TextFile};

fn create_key_pair(byte: u8) -> KeyPair {
    KeyPair::from_private_key([byte; 32])
}

fn create_peer_text(endpoint: &str) -> String {
    format!("{}@{endpoint}", "ab".repeat(32))
}

fn create_network_file() -> NetworkFile {
    NetworkFile {
        reference_difficulty: Some(1 << 80),
        publisher: Some(create_key_pair(1).signing_key()),
        minimum_list_version: 5,
        roles: Default::default(),
        consensus: Consensus::new(Parameters::default()).unwrap(),
        minimum_work: 1 << 100,
        peers: ["node.example:7000", "[::1]:7001"].map(|text| create_peer_text(text).parse().unwrap()).into(),
    }
}

fn parse_network_file(text: String) -> Result<NetworkFile, FileError> {
    NetworkFile::parse(&TextFile::new(Path::new("network.toml"), text))
}

#[test]
fn peer_addresses_round_trip_in_canonical_form() {
    for endpoint in ["127.0.0.1:1", "[2001:db8::1]:65535", "node-1.example.:80", "localhost:7000"] {
        let text = create_peer_text(endpoint);
        let peer: PeerAddress = format!(" {} ", text.to_uppercase()).parse().unwrap();
        assert_eq!(peer.to_string(), text);
    }
}

#[test]
fn malformed_peer_addresses_name_the_cause() {
    let cases = [
        ("127.0.0.1:7000".to_owned(), "key@host:port"),
        ("abcd@127.0.0.1:7000".to_owned(), "invalid key"),
        (create_peer_text("127.0.0.1"), "key@host:port"),
        (create_peer_text("[::1]"), "key@host:port"),
        (create_peer_text("::1:7000"), "in brackets"),
        (create_peer_text("127.0.0.256:7000"), "invalid host"),
        (create_peer_text("<b>:7000"), "invalid host"),
        (create_peer_text(":7000"), "invalid host"),
        (create_peer_text("localhost:0"), "invalid port"),
        (create_peer_text("localhost:65536"), "invalid port"),
    ];
    for (text, expected_cause) in cases {
        let message = text.parse::<PeerAddress>().unwrap_err().to_string();
        assert!(message.contains(expected_cause), "{text}: {message}");
    }
}

#[test]
fn a_network_file_round_trips_and_replaces_the_old_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("network.toml");
    fs::write(&path, "old").unwrap();
    create_network_file().save(&path).unwrap();
    assert_eq!(NetworkFile::load(&path).unwrap(), create_network_file());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn a_network_file_saved_on_windows_loads() {
    let text = format!("\u{feff}# comment\n\n{}", create_network_file().to_toml()).replace('\n', "\r\n");
    assert_eq!(parse_network_file(text).unwrap(), create_network_file());
}

#[test]
fn network_file_errors_name_the_file_the_line_and_the_cause() {
    // The text to replace, its replacement, text on the faulty line, and the cause.
    let cases = [
        ("format_version = 1", "format_version = 2\nnew_key = 1", "format_version", "reads only version 1"),
        ("peers =", "pears =", "pears", "unknown field `pears`"),
        ("half_life", "halflife", "halflife", "unknown field `halflife`"),
        (":7001", ":70001", ":70001", "invalid port \"70001\""),
        ("m = 15", "m = 16", "genesis_hash", "the [parameters] table gives"),
        ("list_version = 5", "list_version = 9223372036854775808", "list_version", "exceeds the limit"),
        ("m = 15", "m = 0", "[parameters]", "parameter m is 0"),
        ("minimum_work = \"", "minimum_work = \"x", "minimum_work", "invalid digit"),
    ];
    for (original, replacement, line_marker, expected_cause) in cases {
        let text = create_network_file().to_toml().replace(original, replacement);
        let line_number = 1 + text.lines().position(|line| line.contains(line_marker)).unwrap();
        let message = parse_network_file(text).unwrap_err().to_string();
        assert!(message.starts_with(&format!("network.toml, line {line_number}: ")), "{message}");
        assert!(message.contains(expected_cause), "{message}");
    }
}

#[test]
fn a_key_file_is_private_and_never_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.key");
    let public_key = load_or_generate_key(&path).unwrap().public_key();
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&fs::metadata(&path).unwrap()) & 0o777, 0o600);
    assert!(KeyPair::generate().save(&path).is_err());
    fs::write(&path, fs::read_to_string(&path).unwrap().to_uppercase().replace('\n', "\r\n")).unwrap();
    assert_eq!(load_or_generate_key(&path).unwrap().public_key(), public_key);

    fs::write(&path, "abcd").unwrap();
    assert!(load_or_generate_key(&path).unwrap_err().to_string().contains("64 hexadecimal digits"));
    assert_eq!(fs::read_to_string(&path).unwrap(), "abcd");
}

#[test]
fn a_peer_address_keeps_its_signing_key() {
    let key_pair = create_key_pair(1);
    let text = format!("{}@127.0.0.1:1", key_pair.format_public_keys());
    let peer: PeerAddress = text.parse().unwrap();
    assert_eq!(peer, PeerAddress::from_key_pair(&key_pair, ([127, 0, 0, 1], 1).into()));
    assert_eq!(peer.to_string(), text);
    for keys in ["a".repeat(127), "a".repeat(130), format!("{}é{}", "a".repeat(63), "a".repeat(63))] {
        let message = format!("{keys}@127.0.0.1:1").parse::<PeerAddress>().unwrap_err().to_string();
        assert!(message.contains("128 with the signing key"), "{message}");
    }
}

#[test]
fn a_network_file_may_omit_the_publisher_and_the_reference_difficulty_but_not_set_it_to_zero() {
    let network = NetworkFile {
        publisher: None,
        minimum_list_version: 0,
        reference_difficulty: None,
        ..create_network_file()
    };
    assert!(["publisher", "list_version", "reference"].iter().all(|key| !network.to_toml().contains(key)));
    assert_eq!(parse_network_file(network.to_toml()).unwrap(), network);
    let error =
        parse_network_file(format!("reference_difficulty = \"0\"\n{}", network.to_toml())).unwrap_err();
    assert!(error.to_string().contains("zero"), "{error}");
}

#[test]
#[cfg(unix)]
fn saved_file_keeps_its_mode_and_its_link() {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use superblock_net::{FileAccess, write_atomically};

    let directory = tempfile::tempdir().unwrap();
    let [link, target, cycle] = ["link", "target", "cycle"].map(|name| directory.path().join(name));
    symlink("target", &link).unwrap();
    write_atomically(&link, b"first", FileAccess::Public).unwrap();
    std::fs::set_permissions(&target, PermissionsExt::from_mode(0o640)).unwrap();
    write_atomically(&link, b"second", FileAccess::Public).unwrap();
    assert!(link.is_symlink());
    assert_eq!(std::fs::read(&target).unwrap(), b"second");
    assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    symlink("cycle", &cycle).unwrap();
    let error = write_atomically(&cycle, b"", FileAccess::Public).unwrap_err();
    assert!(error.to_string().contains("symbolic links"), "{error}");
}
