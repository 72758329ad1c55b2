//! Text formats and the wallet's state file.

use std::{fmt::Debug, fs, path::Path, str::FromStr, time::Duration};

use sha2::{Digest, Sha256};
use superblock_chain::Hash;
use superblock_client::{decision::StoredChain, import_chain};
use superblock_testkit::{
    checker::{Evidence, check_history},
    scenario::Scenario,
};
use superblock_wire::{KeyPair, NetworkFile, PeerAddress, PublicKey, TextFile};

use crate::fixture::{CONSENSUS, RIVALS, write_file};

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
    let chain = StoredChain { proof: RIVALS[0].proof().clone(), shown_work: RIVALS[0].tip().work };
    import_chain(path, &CONSENSUS, chain).is_ok()
}
