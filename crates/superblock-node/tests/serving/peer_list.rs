//! The signed list of peers on whole nodes.

use std::{fs, path::Path};

use superblock_chain::{Consensus, Hash, Parameters};
use superblock_net::{
    dial::connect_tcp,
    transport::{self, ByteCounter, Connection},
};
use superblock_node::{AdoptListError, Node, NodeConfig, PeerConfig};
use superblock_wire::{
    KeyPair, KeyRotation, MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, PeerList, PeerListError,
    Request, Response, Roles, SignedPeerList, decode, encode, message::MAXIMUM_MESSAGE_BYTES,
};

use crate::fixture::*;

/// Saved by a node of release 0.3.0, with the private key 1 as the publisher. Never regenerate it.
const RELEASED_LIST: &[u8] = include_bytes!("../fixtures/release-0.3.0-peer-list.toml");

fn create_key_pair(byte: u8) -> KeyPair {
    KeyPair::from_private_key([byte; 32])
}

fn create_network() -> NetworkFile {
    let network = NetworkFile::new(Consensus::new(Parameters::default()).unwrap());
    NetworkFile { publisher: Some(create_key_pair(1).signing_key()), ..network }
}

fn create_list(version: u64) -> PeerList {
    PeerList::new(version, vec![PeerAddress::from_key_pair(&create_key_pair(9), ([127, 0, 0, 1], 9).into())])
}

fn sign_list(version: u64, publisher_byte: u8) -> Vec<u8> {
    create_list(version)
        .sign(create_network().genesis_hash(), &create_key_pair(publisher_byte))
        .unwrap()
        .to_toml()
}

/// Returns a list whose signer succeeds the network file's publisher.
fn sign_rotated_list(version: u64, successor_byte: u8) -> Vec<u8> {
    let (genesis_hash, [first, successor]) =
        (create_network().genesis_hash(), [1, successor_byte].map(create_key_pair));
    let rotations = vec![KeyRotation::sign(&genesis_hash, &first, &successor.signing_key())];
    create_list(version).sign_with_rotations(genesis_hash, &successor, rotations).unwrap().to_toml()
}

fn remove_network(bytes: &[u8]) -> Vec<u8> {
    str::from_utf8(bytes).unwrap().split_once("[network]").unwrap().0.into()
}

#[track_caller]
fn assert_refusal(node: &Node, bytes: Vec<u8>, expected_error: impl ToString) {
    assert_eq!(
        node.handle().peer_list().adopt_list(bytes).unwrap_err().to_string(),
        expected_error.to_string()
    );
}

async fn start_node(directory: &Path, seed: Option<&Node>) -> Node {
    let peers = Vec::from_iter(seed.map(|seed| seed.address().clone()));
    let config = NodeConfig::new(NetworkFile { peers, ..create_network() }, directory);
    let peers = PeerConfig { is_discovery_enabled: false, ..config.peers };
    Node::start(NodeConfig { peers, server_limits: create_limits(), ..config }).await.unwrap()
}

async fn request_list(node: &Node) -> (Connection, Option<Vec<u8>>) {
    send_list_request(node, Request::NamedPeerList).await
}

async fn send_list_request(node: &Node, request: Request) -> (Connection, Option<Vec<u8>>) {
    let (stream, genesis_hash) =
        (connect_tcp(node.address()).await.unwrap(), create_network().genesis_hash());
    let (key, request) = (node.address().key, encode(&request));
    let exchange = transport::connect(
        stream,
        &genesis_hash,
        &key,
        &request,
        MAXIMUM_MESSAGE_BYTES,
        ByteCounter::default(),
    );
    let (connection, response) = exchange.await.unwrap();
    let Response::PeerList(bytes) = decode(&response).unwrap() else { panic!("expected a list") };
    (connection, bytes)
}

#[tokio::test]
async fn a_list_spreads_along_and_against_connections_and_survives_a_restart() {
    let directories = [0; 3].map(|_| tempfile::tempdir().unwrap());
    let first = start_node(directories[0].path(), None).await;
    let middle = start_node(directories[1].path(), Some(&first)).await;
    let last = start_node(directories[2].path(), Some(&middle)).await;
    for (version, origin, destination) in [(5, &first, &last), (6, &last, &first)] {
        origin.handle().peer_list().adopt_list(sign_list(version, 1)).unwrap();
        wait_until(async || request_list(destination).await.1 == Some(sign_list(version, 1))).await;
    }
    for node in [first, middle, last] {
        node.shut_down().await.unwrap();
    }
    assert_eq!(request_list(&start_node(directories[1].path(), None).await).await.1, Some(sign_list(6, 1)));
}

#[tokio::test]
async fn a_stale_replayed_unsigned_or_oversized_list_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path(), None).await;
    let store = node.handle().peer_list();
    store.adopt_list([b"# unsigned text\r\n".to_vec(), sign_list(5, 1)].concat()).unwrap();
    let altered =
        String::from_utf8(sign_list(5, 1)).unwrap().replace("version = 5", "version = 6").into_bytes();
    let oversized = [sign_list(6, 1), vec![b'\n'; MAXIMUM_PEER_LIST_BYTES]].concat();
    let (genesis_hash, expected_hash) = (Hash([1; 32]), create_network().genesis_hash());
    let foreign = create_list(6).sign(genesis_hash, &create_key_pair(1)).unwrap().to_toml();
    for (bytes, expected_error) in [
        (remove_network(&foreign), PeerListError::Unnamed.into()),
        (foreign, PeerListError::WrongNetwork { genesis_hash, expected_hash }.into()),
        (sign_list(4, 1), AdoptListError::Stale { version: 4, current_version: 5 }),
        (sign_list(5, 1), AdoptListError::Stale { version: 5, current_version: 5 }),
        (sign_list(6, 2), PeerListError::WrongSignature(create_key_pair(1).signing_key()).into()),
        (altered, PeerListError::WrongSignature(create_key_pair(1).signing_key()).into()),
        (
            b"version = 6\npeers = []".to_vec(),
            PeerListError::Malformed("missing field `signature`".into()).into(),
        ),
        (oversized.clone(), PeerListError::TooLarge(oversized.len()).into()),
    ] {
        assert_refusal(&node, bytes.clone(), expected_error);
        let (mut connection, _) = request_list(&node).await;
        connection.writer.write_messages(&[encode(&Request::OfferPeerList), bytes.clone()]).await.ok();
        assert_eq!(read_messages(&mut connection, 1).await.is_err(), bytes == oversized);
        assert_eq!(request_list(&node).await.1, Some(sign_list(5, 1)));
    }
}

#[tokio::test]
async fn a_list_of_release_0_3_0_is_kept_until_a_named_one_arrives_in_either_direction() {
    let released_version = SignedPeerList::parse(RELEASED_LIST).unwrap().version();
    for (version, is_pushed) in [(released_version, true), (released_version, false), (5, false)] {
        let [released_directory, named_directory] = [RELEASED_LIST, &sign_list(version, 1)].map(|bytes| {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join("peer-list.toml"), bytes).unwrap();
            directory
        });
        let node = start_node(released_directory.path(), None).await;
        assert_eq!(node.handle().peer_list().get_version(), released_version);
        assert_eq!(request_list(&node).await.1, None);
        let origin = start_node(named_directory.path(), is_pushed.then_some(&node)).await;
        if !is_pushed {
            node.handle().replace_seeds(vec![origin.address().clone()]);
        }
        wait_until(async || request_list(&node).await.1 == Some(sign_list(version, 1))).await;
        assert_eq!(send_list_request(&node, Request::PeerList).await.1, None);
    }
}

#[tokio::test]
async fn roles_spread_in_either_direction_and_complete_a_list_that_release_0_4_0_has_stored() {
    let monitors = vec![PeerAddress::from_key_pair(&create_key_pair(8), ([127, 0, 0, 1], 8).into())];
    let list = PeerList { roles: Roles { monitors, entries: Vec::new() }, ..create_list(5) };
    let list = list.sign(create_network().genesis_hash(), &create_key_pair(1)).unwrap();
    let (whole_bytes, partial_bytes) = (list.to_toml(), list.remove_roles().to_toml());
    for (is_stored, is_pushed) in [(false, false), (false, true), (true, false), (true, true)] {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(directories[0].path().join("peer-list.toml"), &whole_bytes).unwrap();
        if is_stored {
            fs::write(directories[1].path().join("peer-list.toml"), &partial_bytes).unwrap();
        }
        let node = start_node(directories[1].path(), None).await;
        assert_refusal(&node, partial_bytes.clone(), PeerListError::WrongRoles);
        assert_eq!(request_list(&node).await.1, is_stored.then(|| partial_bytes.clone()));
        let origin = start_node(directories[0].path(), is_pushed.then_some(&node)).await;
        if !is_pushed {
            node.handle().replace_seeds(vec![origin.address().clone()]);
        }
        let fetch_whole_list = async || send_list_request(&node, Request::PeerListWithRoles).await.1;
        wait_until(async || fetch_whole_list().await.as_ref() == Some(&whole_bytes)).await;
        assert_eq!(request_list(&node).await.1.as_ref(), Some(&partial_bytes));
        assert_eq!(fs::read(directories[1].path().join("peer-list.toml")).unwrap(), whole_bytes);
        assert_eq!(fs::read(directories[1].path().join("node.peer-list")).unwrap(), partial_bytes);
        assert_refusal(&node, whole_bytes.clone(), AdoptListError::Stale { version: 5, current_version: 5 });
    }
}

#[tokio::test]
async fn node_whose_seeds_are_gone_dials_the_listed_peers() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let listed_node = start_node(directories[0].path(), None).await;
    let old_seed = PeerAddress {
        key: create_key_pair(9).public_key(),
        signing_key: None,
        ..listed_node.address().clone()
    };
    let config =
        NodeConfig::new(NetworkFile { peers: vec![old_seed], ..create_network() }, directories[1].path());
    let node = Node::start(NodeConfig { server_limits: create_limits(), ..config }).await.unwrap();
    let list = PeerList::new(1, vec![listed_node.address().clone()]);
    let list = list.sign(create_network().genesis_hash(), &create_key_pair(1)).unwrap();
    node.handle().peer_list().adopt_list(list.to_toml()).unwrap();
    wait_until(async || node.handle().list_peers().iter().any(|info| info.peer.is_some())).await;
}

#[tokio::test]
async fn a_retired_key_stays_retired_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path(), None).await;
    assert_refusal(&node, RELEASED_LIST.to_vec(), PeerListError::Unnamed);
    for bytes in [sign_list(5, 1), sign_rotated_list(6, 2)] {
        node.handle().peer_list().adopt_list(bytes).unwrap();
    }
    node.shut_down().await.unwrap();
    let node = start_node(directory.path(), None).await;
    for bytes in [sign_list(7, 1), sign_rotated_list(7, 3)] {
        assert_refusal(&node, bytes, PeerListError::WrongSignature(create_key_pair(2).signing_key()));
    }
    assert_refusal(&node, remove_network(&sign_list(7, 1)), PeerListError::Unnamed);
    let (key, path) = (create_key_pair(1).signing_key(), directory.path().join("peer-list.toml"));
    assert_refusal(&node, sign_list(7, 2), AdoptListError::MissingRotation { key, path });
    node.handle().peer_list().adopt_list(sign_rotated_list(7, 2)).unwrap();
}

#[tokio::test]
async fn a_stopped_node_saves_no_list() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path(), None).await;
    let handle = node.handle().clone();
    node.shut_down().await.unwrap();
    let result = handle.peer_list().adopt_list(sign_list(6, 1));
    assert!(matches!(result, Err(AdoptListError::Save { .. })), "{result:?}");
    assert!(superblock_node::PEER_LIST_FILE_NAMES.iter().all(|name| !directory.path().join(name).exists()));
}

#[tokio::test]
async fn a_new_publisher_keeps_only_its_own_list() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path(), None).await;
    let store = node.handle().peer_list();
    store.adopt_list(sign_rotated_list(6, 2)).unwrap();
    for (key_byte, expected_version) in [(Some(2), 6), (None, 0), (Some(1), 6), (Some(3), 0)] {
        let publisher = key_byte.map(|byte| create_key_pair(byte).signing_key());
        store.set_publisher(&NetworkFile { publisher, ..create_network() }, node.data_directory());
        assert_eq!(store.get_version(), expected_version);
    }
    assert_refusal(
        &node,
        sign_rotated_list(7, 2),
        PeerListError::WrongSignature(create_key_pair(3).signing_key()),
    );
    store.adopt_list(sign_list(1, 3)).unwrap();
}
