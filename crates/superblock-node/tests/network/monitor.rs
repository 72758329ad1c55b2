//! Monitors on whole nodes. The tests of the judge cover the times and the hostile strategies.

use std::{sync::Arc, time::Duration};

use serde_json::Value;
use superblock_chain::{ChainView, MemoryChain};
use superblock_net::{
    dial::connect_tcp,
    transport::{self, ByteCounter},
};
use superblock_proof::Prover;
use superblock_responder::TipSource;
use superblock_wire::{
    Attestation, Challenge, Complaint, KeyPair, NetworkFile, NonceSeed, PeerAddress, PeerList, Request,
    Response, Roles,
    datagram::{DatagramRequest, SignedClaim, Tag},
    decode, encode,
    message::MAXIMUM_MESSAGE_BYTES,
    relay::{RelayRequest, shorten_key},
};
use tokio::time::{sleep, timeout};

use crate::{
    fixture::*,
    mock_peer::{MockPeer, build_prover},
};

/// Nodes without seeds, which share no peer connection.
struct Network {
    chain: MemoryChain,
    publisher: KeyPair,
    peers: Vec<TestNode>,
    monitors: Vec<TestNode>,
    mock: MockPeer,
}

async fn wait_for<T>(description: &str, find_result: impl AsyncFn() -> Option<T>) -> T {
    let poll = async {
        loop {
            match find_result().await {
                Some(result) => return result,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    // A faulty mark takes about 15 s.
    timeout(2 * TIMEOUT, poll).await.unwrap_or_else(|_| panic!("timeout waiting until {description}"))
}

async fn fetch_text(node: &TestNode, path: &str) -> (u16, String) {
    let url = format!("http://{}{path}", node.node.http_address().unwrap());
    let fetch = move || {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
        let mut response = ureq::Agent::from(config).get(url).call().unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    tokio::task::spawn_blocking(fetch).await.unwrap()
}

/// Waits until `monitor` gives `peer` the `expected` status and cause, and returns that row.
async fn wait_for_status(monitor: &TestNode, peer: &PeerAddress, expected: (&str, &[&str])) -> Value {
    wait_for(&format!("{peer} is {expected:?}"), async || {
        let body: Value = serde_json::from_str(&fetch_text(monitor, "/v1/peers").await.1).unwrap();
        let row = body["peers"].as_array()?.iter().find(|row| row["peer"] == peer.to_string())?;
        let has_cause = row["cause"].as_str().is_none_or(|cause| expected.1.contains(&cause));
        (row["status"] == expected.0 && has_cause).then(|| row.clone())
    })
    .await
}

async fn wait_for_complaints(monitor: &TestNode, outcome: &str, expected_count: usize) {
    let line = format!("superblock_monitor_complaints_total{{outcome=\"{outcome}\"}} {expected_count}\n");
    wait_for(&line, async || fetch_text(monitor, "/metrics").await.1.contains(&line).then_some(())).await;
}

impl Network {
    /// Returns once each monitor is ready.
    async fn start(monitor_count: usize) -> Self {
        let (chain, publisher) = (create_chain(200, 20), KeyPair::generate());
        let mut peers = Vec::new();
        for _ in 0..4 + monitor_count {
            let setup = NodeSetup::new(&chain, &[]).change_config(|config| {
                config.network.publisher = Some(publisher.signing_key());
                config.http_address = Some(([127, 0, 0, 1], 0).into());
                config.peers.is_discovery_enabled = false;
                config.peers.source_ip = Some([127, 0, 0, 1].into());
            });
            peers.push(setup.reserve_port().start().await);
        }
        let network = Self {
            monitors: peers.split_off(4),
            peers,
            mock: MockPeer::start(&chain).await,
            chain,
            publisher,
        };
        assert_eq!(fetch_text(&network.monitors[0], "/v1/peers").await.0, 404);
        network.assign_roles(&network.monitors);
        for index in 0..monitor_count {
            network.wait_for_attestation(index, |_| true).await;
        }
        network
    }

    fn create_list(&self, version: u64, monitors: &[TestNode]) -> PeerList {
        let peers = self.peers.iter().map(TestNode::address).chain([&self.mock.address]).cloned().collect();
        let monitors = monitors.iter().map(TestNode::address).cloned().collect();
        PeerList { version, peers, roles: Roles { monitors, entries: Vec::new() } }
    }

    /// Uses the network file, because the mock claims the list version 0.
    fn assign_roles(&self, monitors: &[TestNode]) {
        self.configure_list(self.create_list(0, monitors));
    }

    fn configure_list(&self, PeerList { peers, roles, .. }: PeerList) {
        let network = NetworkFile { peers, roles, ..NetworkFile::new(self.chain.consensus().clone()) };
        for node in self.peers.iter().chain(&self.monitors) {
            node.node.handle().peer_list().set_configured_peers(&network, &[]);
        }
    }

    fn publish_list(&self, version: u64, monitors: &[TestNode]) {
        let list =
            self.create_list(version, monitors).sign(self.chain.consensus().genesis().hash, &self.publisher);
        for node in self.peers.iter().chain(&self.monitors) {
            // A node may have fetched the list from an earlier one.
            let result = node.node.handle().peer_list().adopt_list(list.as_ref().unwrap().to_toml());
            assert!(
                result.is_ok()
                    || matches!(result, Err(superblock_node::AdoptListError::Stale { current_version, .. }) if current_version == version),
                "{result:?}"
            );
        }
    }

    async fn send_request(&self, address: &PeerAddress, request: Request) -> Response {
        let (stream, hash) = (connect_tcp(address).await.unwrap(), self.chain.consensus().genesis().hash);
        let request = encode(&request);
        let exchange = transport::connect(
            stream,
            &hash,
            &address.key,
            &request,
            MAXIMUM_MESSAGE_BYTES,
            ByteCounter::default(),
        );
        decode(&exchange.await.unwrap().1).unwrap()
    }

    /// Returns the first ready attestation of a monitor that the first peer relays, and that satisfies `predicate`.
    async fn wait_for_attestation(
        &self,
        index: usize,
        predicate: impl Fn(&Attestation) -> bool,
    ) -> Attestation {
        let PeerAddress { key, signing_key, .. } = self.monitors[index].address();
        wait_for("the attestation is as expected", async || {
            let (nonce, hash) = (rand::random(), self.chain.consensus().genesis().hash);
            let request = Request::Attest(RelayRequest { nonce, peers: vec![shorten_key(key)] });
            let response = self.send_request(self.peers[0].address(), request).await;
            let Response::Attestations(relayed) = response else { panic!("{response:?}") };
            let (root, (_, signed)) = (relayed.compute_root(&nonce)?, relayed.list_attestations().next()?);
            let attestation = signed.verify(&hash, key, &signing_key.unwrap(), &root).unwrap().clone();
            (attestation.claim.is_ready && predicate(&attestation)).then_some(attestation)
        })
        .await
    }

    /// Returns a complaint about the mock, whose claim of `prover` has the signature of `signer`.
    fn create_complaint(
        &self,
        prover: &Arc<Prover>,
        signer: &KeyPair,
        challenges: Vec<Challenge>,
    ) -> Box<Complaint> {
        let (seed, (claim, details)) = (NonceSeed { salt: rand::random(), challenges }, prover.get_claim());
        let hash = self.chain.consensus().genesis().hash;
        let signed = SignedClaim::sign_batch(&hash, signer, claim, details, &[seed.derive_nonce()]).remove(0);
        Box::new(Complaint::new(&self.mock.address.key, seed, None, signed))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopped_peer_is_down_until_it_has_restarted() {
    let mut network = Network::start(1).await;
    let address = network.peers[3].address().clone();
    let setup = network.peers.pop().unwrap().stop().await;
    wait_for_status(&network.monitors[0], &address, ("down", &["silent_udp", "silent_tcp"])).await;
    let is_marked = |attestation: &Attestation| attestation.marks.down.contains(&shorten_key(&address.key));
    let attestation = network.wait_for_attestation(0, is_marked).await;
    assert_eq!(attestation.claim.tip.compute_hash(), get_tip(&network.chain).hash);
    let _peer = setup.start().await;
    network.wait_for_attestation(0, |attestation| !is_marked(attestation)).await;
    wait_for_status(&network.monitors[0], &address, ("healthy", &[])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn staller_stays_faulty_after_a_restart_of_the_monitor_and_a_change_of_its_role() {
    let mut network = Network::start(2).await;
    network.mock.behavior.lock().prover = build_prover(&extend_chain(&network.chain, 5));
    wait_for("a down key is attested as down", async || {
        let report: Value =
            serde_json::from_str(&fetch_text(&network.monitors[0], "/v1/peers").await.1).ok()?;
        let mut rows = report["peers"].as_array()?.iter();
        rows.any(|row| row["status"] == "down" && row["attested_status"] == "down").then_some(())
    })
    .await;
    let expected = ("faulty", &["unserved_claim"][..]);
    let row = wait_for_status(&network.monitors[0], &network.mock.address, expected).await;
    let labels = format!("peer=\"{}\",status=\"faulty\",cause=\"unserved_claim\"", network.mock.address.key);
    assert!(
        fetch_text(&network.monitors[0], "/metrics")
            .await
            .1
            .contains(&format!("superblock_monitor_mark{{{labels}}}"))
    );
    network.mock.behavior.lock().prover = build_prover(&network.chain);
    let path = network.monitors[0].setup.config.data_directory.join("monitor-marks.json");
    wait_for("the mark is saved", async || {
        let contents: Value = serde_json::from_slice(&std::fs::read(&path).ok()?).unwrap();
        contents["peers"][network.mock.address.key.to_string()]["faulty"]["mark"].as_object().map(drop)
    })
    .await;
    network.publish_list(1, &network.monitors);
    let monitor = network.monitors.remove(0).stop().await.start().await;
    network.monitors.insert(0, monitor);
    let attestation =
        network.wait_for_attestation(0, |attestation| attestation.details.list_version == 1).await;
    assert_eq!(attestation.marks.faulty, [shorten_key(&network.mock.address.key)]);

    network.publish_list(2, &network.monitors[1..]);
    wait_for("the role has ended", async || {
        (fetch_text(&network.monitors[0], "/v1/peers").await.0 == 404).then_some(())
    })
    .await;
    network.publish_list(3, &network.monitors);
    assert_eq!(
        wait_for_status(&network.monitors[0], &network.mock.address, expected).await["since"],
        row["since"]
    );

    let setup = network.monitors.remove(0).stop().await;
    let genesis_hash = network.chain.consensus().genesis().hash.to_string();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&genesis_hash, &"0".repeat(64)))
        .unwrap();
    network.monitors.insert(0, setup.start().await);
    assert!(
        network.wait_for_attestation(0, |_| true).await.marks.faulty.is_empty(),
        "the file is of another network"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peer_that_answers_only_the_monitor_or_only_by_udp_is_down() {
    let network = Network::start(1).await;
    let (monitor, mock) = (&network.monitors[0], &network.mock);
    mock.behavior.lock().only_sender = Some(shorten_key(&monitor.address().key));
    wait_for_status(monitor, &mock.address, ("down", &["not_relayed"])).await;
    mock.behavior.lock().only_sender = None;
    mock.behavior.lock().answers_tcp = false;
    wait_for_status(monitor, &mock.address, ("down", &["silent_tcp"])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn monitor_fetches_the_blocks_of_a_peer_that_is_not_connected() {
    let network = Network::start(1).await;
    let chain = extend_chain(&network.chain, 3);
    assert!(network.monitors[0].node.handle().list_peers().is_empty());
    network.peers[2].submit_chain(&chain).await;
    network
        .wait_for_attestation(0, |attestation| attestation.claim.tip.compute_hash() == get_tip(&chain).hash)
        .await;
    wait_for_status(&network.monitors[0], &network.mock.address, ("down", &["behind"])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_fresh_authentic_complaint_about_a_blocking_claim_marks_a_peer() {
    let network = Network::start(3).await;
    let (monitors, mock) = (&network.monitors, &network.mock);
    let [honest, heavier] =
        [0, 5].map(|block_count| build_prover(&extend_chain(&network.chain, block_count)));
    let fetch_challenge = async |index| network.wait_for_attestation(index, |_| true).await.challenge;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for (prover, signer, challenges, outcome) in [
        (&heavier, &mock.key_pair, vec![[0; 8], fetch_challenge(1).await], "stale"),
        (&honest, &mock.key_pair, vec![fetch_challenge(0).await], "harmless"),
        (&heavier, &network.publisher, vec![fetch_challenge(0).await], "invalid"),
        (&heavier, &mock.key_pair, vec![fetch_challenge(0).await], "accepted"),
    ] {
        let request = DatagramRequest::Complaint {
            tag: Tag::default(),
            complaint: network.create_complaint(prover, signer, challenges),
        };
        socket.send_to(&request.encode(), monitors[0].address().to_socket_address().unwrap()).unwrap();
        wait_for_complaints(&monitors[0], outcome, 1).await;
    }
    wait_for_status(&monitors[0], &mock.address, ("down", &["unserved_claim"])).await;

    // The third monitor accepts the challenges of the other two, once it has seen them.
    wait_for("the third monitor accepts a complaint", async || {
        let complaint = network.create_complaint(
            &heavier,
            &mock.key_pair,
            vec![fetch_challenge(0).await, fetch_challenge(1).await],
        );
        network.send_request(monitors[2].address(), Request::Complaint(complaint)).await;
        (!fetch_text(&monitors[2], "/metrics").await.1.contains("outcome=\"accepted\"} 0")).then_some(())
    })
    .await;
    wait_for_status(&monitors[2], &mock.address, ("down", &["unserved_claim"])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entry_forwards_a_complaint_to_the_monitors() {
    let network = Network::start(1).await;
    let (mut list, monitor) = (network.create_list(0, &network.monitors), &network.monitors[0]);
    let entry = list.peers.remove(3);
    list.roles.entries.push(entry.clone().into());
    network.configure_list(list);
    let heavier = build_prover(&extend_chain(&network.chain, 5));
    wait_for("the monitor accepts a complaint", async || {
        let challenge = network.wait_for_attestation(0, |_| true).await.challenge;
        let complaint = network.create_complaint(&heavier, &network.mock.key_pair, vec![challenge]);
        network.send_request(&entry, Request::Complaint(complaint)).await;
        (!fetch_text(monitor, "/metrics").await.1.contains("outcome=\"accepted\"} 0")).then_some(())
    })
    .await;
    wait_for_status(monitor, &network.mock.address, ("down", &["unserved_claim"])).await;
}

/// The monitor's source address is of IPv4.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn address_that_the_monitor_cannot_send_to_marks_nobody() {
    let network = Network::start(1).await;
    let (mut list, peer) = (network.create_list(0, &network.monitors), network.peers[0].address());
    let host = superblock_wire::Host::Ip(std::net::Ipv6Addr::LOCALHOST.into());
    list.peers.push(PeerAddress { host, ..peer.clone() });
    network.configure_list(list);
    // This mark takes longer than that of a machine which is silent on both carriers.
    network.mock.behavior.lock().answers_tcp = false;
    let mock_key = shorten_key(&network.mock.address.key);
    let attestation = network.wait_for_attestation(0, |own| own.marks.down.contains(&mock_key)).await;
    assert_eq!(attestation.marks.down, [mock_key]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_monitor_is_healthy_only_once_it_attests() {
    let mut network = Network::start(1).await;
    network.publish_list(1, &network.monitors);
    let monitor = network.monitors.remove(0).stop().await.start().await;
    wait_for("/health succeeds", async || (fetch_text(&monitor, "/health").await.0 == 200).then_some(()))
        .await;
    let body: Value = serde_json::from_str(&fetch_text(&monitor, "/v1/peers").await.1).unwrap();
    assert_eq!(body["ready"], true);
}

#[tokio::test]
async fn monitor_fetches_a_newer_list_from_the_peer_that_has_claimed_it() {
    let network = Network::start(1).await;
    let genesis_hash = network.chain.consensus().genesis().hash;
    let list = network.create_list(5, &network.monitors).sign(genesis_hash, &network.publisher).unwrap();
    network.peers[0].node.handle().peer_list().adopt_list(list.to_toml()).unwrap();
    let store = network.monitors[0].node.handle().peer_list();
    wait_until("the monitor has the list", || store.get_version() == 5).await;
    assert_eq!(store.get_whole_bytes(), Some(list.to_toml()));
}
