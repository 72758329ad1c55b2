//! Signed lists with roles.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use superblock_client::{ClientError, PeerListError};
use superblock_wire::{
    KeyPair, NetworkFile, PeerList, Request, Response, Roles, SignedPeerList,
    datagram::{DatagramReply, DatagramRequest},
    encode,
};
use tokio::time::Instant;

use crate::support::*;

fn create_publisher() -> KeyPair {
    KeyPair::from_private_key([200; 32])
}

fn create_network() -> TestNetwork {
    let mut network = TestNetwork::new(16).with_monitors(3);
    network.network_file.publisher = Some(create_publisher().signing_key());
    network
}

fn sign_list(network: &TestNetwork, version: u64, peers: Range<usize>, roles: Roles) -> SignedPeerList {
    let list = PeerList { version, peers: network.network_file.peers[peers].to_vec(), roles };
    list.sign(network.network_file.genesis_hash(), &create_publisher()).unwrap()
}

pub fn starts_list_download(request: &DatagramRequest) -> bool {
    is_list_query(request) && matches!(request, DatagramRequest::Query { offset: 0, .. })
}

fn is_list_query(request: &DatagramRequest) -> bool {
    matches!(
        request,
        DatagramRequest::Query { request: Request::NamedPeerList | Request::PeerListWithRoles, .. }
    )
}

fn publish_list(network: &TestNetwork, list: &SignedPeerList) {
    network
        .peers
        .iter()
        .for_each(|node| *node.peer_list.lock().unwrap() = (list.version(), Some(list.to_toml())));
}

#[tokio::test(start_paused = true)]
async fn list_that_the_monitors_name_is_fetched_before_the_draw() {
    let network = create_network();
    publish_list(&network, &sign_list(&network, 5, 8..16, network.network_file.roles.clone()));
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok() && report.is_attested && report.list_version == 5, "{report:?}");
    for delisted in &network.peers[..8] {
        assert!(
            !delisted
                .datagrams
                .lock()
                .unwrap()
                .iter()
                .any(|request| matches!(request, DatagramRequest::Claim { .. }))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn new_list_is_downloaded_once_with_monitors_or_under_load() {
    for (has_monitors, is_busy) in [(true, true), (true, false), (false, true)].repeat(4) {
        let mut network = create_network();
        if !has_monitors {
            network.network_file.roles = Roles::default();
        }
        network.peers.iter().for_each(|node| node.is_busy.store(is_busy, Ordering::Relaxed));
        publish_list(&network, &sign_list(&network, 5, 0..15, network.network_file.roles.clone()));
        let client = network.open_client();
        expect_verified(&client).await;
        let query_count = network.list_datagrams().into_iter().filter(starts_list_download).count();
        assert_eq!(
            (query_count, network.count_connections()),
            (1, 0),
            "has_monitors {has_monitors}, is_busy {is_busy}"
        );
        assert_eq!(client.sync(TIMEOUT).await.unwrap().list_version, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn list_comes_by_tcp_if_its_datagrams_are_unavailable_lost_corrupt_or_replayed() {
    for (fault, is_busy) in
        ["unavailable", "lost", "corrupt", "replayed"].map(|fault| [(fault, false), (fault, true)]).concat()
    {
        let network = create_network();
        let [old_list, list] =
            [4, 5].map(|version| sign_list(&network, version, 0..15, network.network_file.roles.clone()));
        publish_list(&network, &list);
        let old_body = encode(&vec![Response::PeerList(Some(old_list.to_toml()))]);
        for node in &network.peers {
            let old_body = old_body.clone();
            node.is_busy.store(is_busy, Ordering::Relaxed);
            node.set_datagram_filter(move |request, reply| match DatagramReply::decode(&reply) {
                Some(DatagramReply::Data { tag, mut chunk }) if is_list_query(request) => {
                    let length = chunk.bytes.len();
                    match fault {
                        "unavailable" => return Some(DatagramReply::Unavailable { tag }.encode()),
                        "lost" => return None,
                        "corrupt" => chunk.bytes[length / 2..].fill(b'0'),
                        _ => chunk.bytes.copy_from_slice(&old_body[chunk.offset as usize..][..length]),
                    }
                    Some(DatagramReply::Data { tag, chunk }.encode())
                }
                _ => Some(reply),
            });
        }
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok() && report.list_version == 5, "{fault}, is_busy {is_busy}: {report:?}");
        assert!(network.list_datagrams().iter().any(is_list_query) && network.count_connections() > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn listed_entry_gets_no_connection_while_it_lacks_the_list_or_defers_the_download() {
    for (entry_version, wait) in [(0, Duration::ZERO), (4, Duration::ZERO), (5, Duration::from_millis(1900))]
    {
        let mut network = create_network();
        let entry_address = network.network_file.peers.remove(15);
        network.network_file.roles.entries = vec![entry_address.into()];
        let sign_version = |version| sign_list(&network, version, 0..15, network.network_file.roles.clone());
        publish_list(&network, &sign_version(5));
        let entry = &network.peers[15];
        *entry.peer_list.lock().unwrap() =
            (entry_version, (entry_version > 0).then(|| sign_version(entry_version).to_toml()));
        let (weak_entry, due_time) = (Arc::downgrade(entry), Instant::now() + wait);
        entry.set_behavior(move |request| {
            if *request == Request::PeerListWithRoles {
                *weak_entry.upgrade().unwrap().admission_time.lock().unwrap() = Some(due_time);
            }
            Reaction::Answer
        });
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(
            report.list_version == 5 && report.elapsed >= wait,
            "entry_version {entry_version}: {report:?}"
        );
        assert!(entry.datagrams.lock().unwrap().iter().any(is_list_query), "entry_version {entry_version}");
        assert_eq!(network.count_connections(), 0, "entry_version {entry_version}");
    }
}

/// The wallet has no monitors, or they are gone. Over TCP it may use a proxy.
#[tokio::test(start_paused = true)]
async fn list_that_an_entry_names_is_fetched_before_an_unattested_draw() {
    for (build_options, has_monitors) in
        TRANSPORTS.into_iter().flat_map(|build| [(build, false), (build, true)])
    {
        let mut network = create_network();
        network.get_monitors().iter().for_each(|monitor| monitor.set_behavior(|_| Reaction::Ignore));
        if !has_monitors {
            network.network_file.roles = Roles::default();
        }
        publish_list(&network, &sign_list(&network, 5, 8..16, Roles::default()));
        let client =
            superblock_client::Client::new(network.network_file.clone(), None, build_options(&network))
                .unwrap();
        let report = client.sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok() && report.list_version == 5, "{report:?}");
        assert!(
            report.peers.iter().all(|peer| network.network_file.peers[8..].contains(&peer.peer)),
            "{report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn list_that_nobody_delivers_prevents_no_sync() {
    let network = create_network();
    network.get_monitors().iter().for_each(|monitor| monitor.peer_list.lock().unwrap().0 = 5);
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok() && report.is_attested && report.list_version == 0, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn wallet_without_monitors_learns_them_and_stores_no_list_without_its_roles() {
    let mut network = create_network();
    let roles = std::mem::take(&mut network.network_file.roles);
    let list = sign_list(&network, 5, 0..16, roles);
    for (served, expected) in [(list.remove_roles(), (0, false)), (list, (5, true))] {
        publish_list(&network, &served);
        let client =
            superblock_client::Client::new(network.network_file.clone(), None, network.build_options())
                .unwrap();
        expect_verified(&client).await;
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.list_version, report.is_attested), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_list_newer_than_the_network_file_removes_its_monitors() {
    for (minimum_list_version, is_attested) in [(0, true), (5, true), (4, false)] {
        let mut network = create_network();
        network.network_file.minimum_list_version = minimum_list_version;
        let client = network.open_client();
        client.import_peer_list(&sign_list(&network, 5, 8..16, Roles::default()).to_toml()).await.unwrap();
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!((report.list_version, report.is_attested), (5, is_attested), "{minimum_list_version}");
    }
}

#[tokio::test(start_paused = true)]
async fn list_from_before_a_peer_became_a_monitor_is_not_used() {
    let network = create_network();
    let NetworkFile { peers, roles, .. } = &network.network_file;
    let list = PeerList::new(5, [peers.as_slice(), &roles.monitors].concat());
    let bytes = list.sign(network.network_file.genesis_hash(), &create_publisher()).unwrap().to_toml();
    let client = network.open_client();
    client.import_peer_list(&bytes).await.unwrap();
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!((report.list_version, report.is_attested), (0, true));
}

#[tokio::test(start_paused = true)]
async fn repeated_import_stores_the_list_that_could_not_be_saved() {
    let network = create_network();
    let (client, bytes) =
        (network.open_client(), sign_list(&network, 5, 8..16, Default::default()).to_toml());
    network.set_state_writable(false);
    for _ in 0..2 {
        let result = client.import_peer_list(&bytes).await;
        assert!(matches!(result, Err(ClientError::UnsavedList(_))), "{result:?}");
    }
    network.set_state_writable(true);
    client.import_peer_list(&bytes).await.unwrap();
    assert_eq!(network.open_client().sync(TIMEOUT).await.unwrap().list_version, 5);
}

#[tokio::test(start_paused = true)]
async fn imported_list_is_stored_if_it_is_newer_and_whole() {
    let network = create_network();
    let (client, list) =
        (network.open_client(), sign_list(&network, 5, 8..16, network.network_file.roles.clone()));
    let result = client.import_peer_list(&list.remove_roles().to_toml()).await;
    assert!(matches!(result, Err(ClientError::PeerList(PeerListError::WrongRoles))), "{result:?}");
    let foreign = PeerList::new(9, network.network_file.peers.clone());
    let foreign = foreign.sign(network.network_file.genesis_hash(), &KeyPair::from_private_key([201; 32]));
    let result = client.import_peer_list(&foreign.unwrap().to_toml()).await;
    assert!(matches!(result, Err(ClientError::PeerList(PeerListError::WrongSignature(_)))), "{result:?}");
    assert!(client.import_peer_list(&list.to_toml()).await.unwrap());
    assert!(!client.import_peer_list(&list.to_toml()).await.unwrap());
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok() && report.list_version == 5, "{report:?}");
    assert!(network.peers[..8].iter().all(|delisted| delisted.datagrams.lock().unwrap().is_empty()));
}
