use superblock_chain::Hash;
use superblock_wire::{KeyRotation, PeerAddress, PeerList, PeerListError, SignedPeerList, SigningKey};

use crate::fixture::{create_key_pair, get_genesis_hash};

const GENESIS_HASH: Hash = Hash([7; 32]);
const OTHER_HASH: Hash = Hash([8; 32]);
const UNNAMED_LIST: &[u8] = include_bytes!("../fixtures/release-0.3.0-peer-list.toml");
const LIST_WITHOUT_COMMITMENT: &[u8] = include_bytes!("../fixtures/release-0.4.0-peer-list.toml");

fn get_key(key_byte: u8) -> SigningKey {
    create_key_pair(key_byte).signing_key()
}

fn create_list() -> PeerList {
    PeerList::new(7, vec![PeerAddress::from_key_pair(&create_key_pair(9), ([127, 0, 0, 1], 9).into())])
}

fn sign_rotation(previous_byte: u8, next_byte: u8) -> KeyRotation {
    KeyRotation::sign(&GENESIS_HASH, &create_key_pair(previous_byte), &get_key(next_byte))
}

fn sign_list(rotations: Vec<KeyRotation>, key_byte: u8) -> Result<SignedPeerList, PeerListError> {
    create_list().sign_with_rotations(GENESIS_HASH, &create_key_pair(key_byte), rotations)
}

fn sign_twice_rotated_list() -> SignedPeerList {
    sign_list(vec![sign_rotation(1, 2), sign_rotation(2, 3)], 3).unwrap()
}

#[test]
fn a_signed_list_survives_reformatting_and_no_other_change() {
    let released_peer = PeerAddress::from_key_pair(&create_key_pair(1), ([127, 0, 0, 1], 7400).into());
    let released_list = PeerList::new(1_800_000_000_000, vec![released_peer]);
    let released_cases = [UNNAMED_LIST, LIST_WITHOUT_COMMITMENT]
        .map(|bytes| (SignedPeerList::parse(bytes).unwrap(), get_genesis_hash(), released_list.clone()));
    for (signed, genesis_hash, expected) in
        released_cases.into_iter().chain([(sign_twice_rotated_list(), GENESIS_HASH, create_list())])
    {
        let verify_bytes =
            |bytes: &[u8]| SignedPeerList::parse(bytes)?.verify_any_format(&genesis_hash, &get_key(1));
        let bytes = signed.to_toml();
        let reformatted =
            format!("\u{feff}# note\n{}", String::from_utf8_lossy(&bytes)).replace('\n', "\r\n");
        assert_eq!(verify_bytes(reformatted.as_bytes()), Ok(expected));
        assert_eq!(SignedPeerList::parse(reformatted.as_bytes()).unwrap().to_toml(), bytes);
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(verify_bytes(&changed).is_err(), "{index}");
        }
        assert_eq!(
            signed.verify_any_format(&genesis_hash, &get_key(4)),
            Err(PeerListError::WrongSignature(get_key(4)))
        );
    }
}

#[test]
fn a_list_verifies_only_for_the_network_that_it_names() {
    let signed = sign_list(Vec::new(), 1).unwrap();
    assert_eq!(signed.verify(&GENESIS_HASH, &get_key(1)), Ok(create_list()));
    let expected = PeerListError::WrongNetwork { genesis_hash: GENESIS_HASH, expected_hash: OTHER_HASH };
    assert_eq!(signed.verify_any_format(&OTHER_HASH, &get_key(1)), Err(expected));
    assert!(signed.has_role_commitment());
    assert_eq!(
        SignedPeerList::parse(UNNAMED_LIST).unwrap().verify(&GENESIS_HASH, &get_key(1)),
        Err(PeerListError::Unnamed)
    );
    let renamed = String::from_utf8(signed.to_toml())
        .unwrap()
        .replace(&GENESIS_HASH.to_string(), &OTHER_HASH.to_string());
    let result = SignedPeerList::parse(renamed.as_bytes()).unwrap().verify(&OTHER_HASH, &get_key(1));
    assert_eq!(result, Err(PeerListError::WrongSignature(get_key(1))));
}

#[test]
fn every_key_of_a_rotation_verifies_the_list_of_the_last() {
    for key_byte in 1..=3 {
        assert_eq!(sign_twice_rotated_list().verify(&GENESIS_HASH, &get_key(key_byte)), Ok(create_list()));
    }
}

#[test]
fn a_rotation_holds_only_for_its_successor_and_network() {
    let foreign_rotation = KeyRotation::sign(&OTHER_HASH, &create_key_pair(1), &get_key(4));
    for (rotations, failing_byte) in [
        (vec![sign_rotation(1, 2)], 1),
        (vec![foreign_rotation], 1),
        (vec![sign_rotation(3, 4)], 1),
        (vec![sign_rotation(1, 2), sign_rotation(3, 4)], 1),
        (vec![sign_rotation(1, 2), sign_rotation(2, 3)], 2),
    ] {
        let result = sign_list(rotations, 4).unwrap().verify(&GENESIS_HASH, &get_key(1));
        assert_eq!(result, Err(PeerListError::WrongSignature(get_key(failing_byte))));
    }
}

#[test]
fn a_list_outside_the_limits_is_not_signed() {
    assert_eq!(
        sign_list(vec![sign_rotation(1, 2), sign_rotation(2, 1)], 1),
        Err(PeerListError::RetiredKey(get_key(1)))
    );
    let sign_rotations =
        |count: u8| sign_list((0..count).map(|byte| sign_rotation(byte, byte + 1)).collect(), count);
    assert_eq!(sign_rotations(32).unwrap().verify(&GENESIS_HASH, &get_key(0)), Ok(create_list()));
    assert_eq!(sign_rotations(33), Err(PeerListError::TooManyRotations(33)));
    for (list, expected) in [
        (PeerList { peers: Vec::new(), ..create_list() }, PeerListError::Empty),
        (PeerList { version: 0, ..create_list() }, PeerListError::VersionRange(0)),
        (PeerList { version: 1 << 63, ..create_list() }, PeerListError::VersionRange(1 << 63)),
    ] {
        assert_eq!(list.sign(GENESIS_HASH, &create_key_pair(1)), Err(expected));
    }
}

#[test]
fn a_malformed_list_names_the_line_and_the_cause() {
    let text = String::from_utf8(sign_twice_rotated_list().to_toml()).unwrap().replace(":9", ":0");
    let message = SignedPeerList::parse(text.as_bytes()).unwrap_err().to_string();
    assert!(message.contains("line 2: peer has the invalid port"), "{message}");
}

#[test]
fn nested_lists_are_refused_on_a_small_stack() {
    for depth in [8, 9, 80] {
        let format_key = |part_count| vec!["a"; part_count].join(".");
        let headers: String = (1..=depth).map(|count| format!("[[{}]]\n", format_key(count))).collect();
        let key = format_key(depth);
        let text = format!("{headers}{}{key}=1{}", format!("{key}={{").repeat(depth), "}".repeat(depth));
        let thread = std::thread::Builder::new().stack_size(256 << 10);
        let result = thread.spawn(move || SignedPeerList::parse(text.as_bytes())).unwrap().join().unwrap();
        let message = result.unwrap_err().to_string();
        assert_eq!(message.contains("nesting limit of 8"), depth > 8, "{message}");
    }
}
