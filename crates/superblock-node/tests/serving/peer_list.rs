//! The signed list of peers on whole nodes.

use std::path::Path;

use superblock_chain::{Consensus, Parameters};
use superblock_node::{AdoptListError, Node, NodeConfig, PeerConfig};
use superblock_wire::{
    KeyPair, MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, PeerList, PeerListError, Request, Response,
    decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
    transport::{self, ByteCounter, Connection},
};

use crate::fixture::*;

fn create_key_pair(byte: u8) -> KeyPair {
    KeyPair::from_private_key([byte; 32])
}

fn create_network() -> NetworkFile {
    let network = NetworkFile::new(Consensus::new(Parameters::default()).unwrap());
    NetworkFile { publisher: Some(create_key_pair(1).signing_key()), ..network }
}

fn sign_list(version: u64, publisher_byte: u8) -> Vec<u8> {
    let peers = vec![PeerAddress::from_key_pair(&create_key_pair(9), ([127, 0, 0, 1], 9).into())];
    PeerList { version, peers }.sign(&create_key_pair(publisher_byte))
}

async fn start_node(directory: &Path, seed: Option<&Node>) -> Node {
    let peers = Vec::from_iter(seed.map(|seed| seed.address().clone()));
    let config = NodeConfig::new(NetworkFile { peers, ..create_network() }, directory);
    let peers = PeerConfig { is_discovery_enabled: false, ..config.peers };
    Node::start(NodeConfig { peers, server_limits: create_limits(), ..config }).await.unwrap()
}

async fn request_list(node: &Node) -> (Connection, Option<Vec<u8>>) {
    let (stream, genesis_hash) =
        (node.address().connect_tcp().await.unwrap(), create_network().genesis_hash());
    let (key, request) = (node.address().key, encode(&Request::PeerList));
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
    for (bytes, expected_error) in [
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
        assert_eq!(store.adopt_list(bytes.clone()).unwrap_err().to_string(), expected_error.to_string());
        let (mut connection, _) = request_list(&node).await;
        connection.writer.write_messages(&[encode(&Request::OfferPeerList), bytes.clone()]).await.ok();
        assert_eq!(read_messages(&mut connection, 1).await.is_err(), bytes == oversized);
        assert_eq!(request_list(&node).await.1, Some(sign_list(5, 1)));
    }
}
