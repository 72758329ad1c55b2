//! Text formats and the wallet's state file.

use std::{fmt::Debug, fs, path::Path, str::FromStr, time::Duration};

use sha2::{Digest, Sha256};
use superblock_chain::Hash;
use superblock_checker::{Evidence, check_history};
use superblock_client::import_chain;
use superblock_client_core::sync::StoredChain;
use superblock_harness::scenario::Scenario;
use superblock_net::StoredFile;
use superblock_wire::{
    KeyPair, KeyRotation, NetworkFile, PeerAddress, PeerList, PublicKey, SignedPeerList, TextFile,
};

use crate::{
    fixture::{CONSENSUS, RIVALS, write_file},
    messages::KEY_PAIR,
};

fn check_text_round_trip<T: FromStr + ToString + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

/// Also covers keys, key files and hashes.
pub fn check_peer_address(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    check_text_round_trip::<PeerAddress>(&text);
    check_text_round_trip::<PublicKey>(&text);
    check_text_round_trip::<Hash>(&text);
    let _ = KeyPair::load(&write_file("node.key", bytes));
}

pub fn check_network_file(bytes: &[u8]) {
    if let Ok(network) = NetworkFile::load(&write_file("network.toml", bytes)) {
        let text = network.to_toml();
        let copy = NetworkFile::parse(&TextFile::new(Path::new("copy.toml"), text.clone())).unwrap();
        assert_eq!((copy.genesis_hash(), copy.to_toml()), (network.genesis_hash(), text));
    }
}

/// The only list that the publisher signs.
pub(crate) fn create_peer_list() -> PeerList {
    let peers = ["127.0.0.1", "[::1]", "node.example"]
        .map(|host| format!("{}@{host}:7400", KEY_PAIR.format_public_keys()));
    PeerList::new(7, peers.iter().map(|peer| peer.parse().unwrap()).collect())
}

/// Returns that list, signed by the publisher and by its successor.
pub(crate) fn sign_peer_lists() -> [SignedPeerList; 2] {
    let (genesis_hash, successor) = (CONSENSUS.genesis().hash, KeyPair::from_private_key([99; 32]));
    let named = create_peer_list().sign(genesis_hash, &KEY_PAIR).unwrap();
    let rotations = vec![KeyRotation::sign(&genesis_hash, &KEY_PAIR, &successor.signing_key())];
    let rotated = create_peer_list().sign_with_rotations(genesis_hash, &successor, rotations);
    [named, rotated.unwrap()]
}

/// Only the signed values verify, and a node passes on exactly what the publisher wrote.
pub fn check_peer_list(bytes: &[u8]) {
    let Ok(signed) = SignedPeerList::parse(bytes) else { return };
    let normalized_bytes = signed.to_toml();
    if let Ok(list) = signed.verify_any_format(&CONSENSUS.genesis().hash, &KEY_PAIR.signing_key()) {
        assert_eq!(list, create_peer_list());
        assert!(sign_peer_lists().iter().any(|expected| expected.to_toml() == normalized_bytes));
    }
}

pub fn check_scenario_file(bytes: &[u8]) {
    let _ = Scenario::load(&write_file("scenario.toml", bytes));
}

/// Runs the whole checker on a history or a node log.
pub fn check_history_file(bytes: &[u8]) {
    let paths = [write_file("history.jsonl", bytes)];
    let _ = Evidence::read_files(&paths)
        .and_then(|evidence| check_history(evidence, &paths, Duration::from_millis(1)));
}

/// `bytes` lack the checksum. A file is either refused and kept, or replaced by one that is stable.
pub fn check_wallet_state(bytes: &[u8]) {
    let contents = [bytes, &Sha256::digest(bytes)].concat();
    let path = write_file("wallet.state", &contents);
    if save_wallet_state(&path) {
        let saved_contents = fs::read(&path).unwrap();
        assert!(save_wallet_state(&path));
        assert_eq!(fs::read(&path).unwrap(), saved_contents);
    } else {
        assert_eq!(fs::read(&path).unwrap(), contents);
    }
}

pub(crate) fn save_wallet_state(path: &Path) -> bool {
    let chain = StoredChain::new(&CONSENSUS, RIVALS[0].proof().clone());
    import_chain(path, &CONSENSUS, chain).is_ok()
}
