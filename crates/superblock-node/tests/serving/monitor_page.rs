//! What the status page says of listed peers and monitors. Most tests need Chromium, like those of `browser`.

use superblock_node::server::ServerLimits;
use superblock_wire::{NetworkFile, PeerAddress, Roles};

use crate::{browser::*, fixture::*, webdriver::Browser};

/// Returns `peer_count` peers and then the monitors. They have no peer network, so none obtains another's blocks.
fn start_network(peer_count: usize, monitor_count: usize) -> Vec<Fixture> {
    let nodes =
        Vec::from_iter((0..peer_count + monitor_count).map(|_| Fixture::start(ServerLimits::default())));
    let mut peers = Vec::from_iter(nodes.iter().map(|node| node.address.clone()));
    let roles = Roles { monitors: peers.split_off(peer_count), entries: Vec::new() };
    let network = NetworkFile { peers, roles, ..NetworkFile::new(nodes[0].consensus.clone()) };
    for fixture in &nodes {
        set_tip_age(&fixture.node, 0);
        fixture.node.peer_list().set_configured_peers(&network, &[]);
    }
    nodes
}

fn name_machine(fixture: &Fixture) -> String {
    format!("{:.12} at {}", fixture.address.key, fixture.address.to_socket_address().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_peer_shows_each_listed_peer_and_names_the_one_that_makes_wallets_refuse() {
    let (nodes, browser) = (start_network(3, 0), Browser::start());
    browser.open_page(nodes[0].http_address);
    browser.wait_for_text("#peers .healthy", "in sync\nin sync").await;
    browser.wait_for_text(".banner h2", "Healthy").await;
    nodes[1].publish_reorg(1, 0);
    let message = "claims more work than this node can obtain. Wallets that draw it refuse";
    browser.wait_for_text(".banner", &format!("{} {message}", name_machine(&nodes[1]))).await;
    assert_eq!(browser.read_text(".banner h2"), "Wallets refuse");
    nodes.iter().step_by(2).for_each(|node| node.publish_reorg(1, 0));
    browser.wait_for_text(".banner h2", "Healthy").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_monitor_shows_every_mark_and_a_peer_notices_its_loss() {
    let (mut nodes, browser) = (start_network(10, 1), Browser::start());
    let (monitor, dead_name) = (nodes.pop().unwrap(), name_machine(&nodes.pop().unwrap()));
    nodes[1].publish_reorg(1, 0);
    browser.set_width(1280);
    browser.open_page(monitor.http_address);
    let message = "is down: it claims a heavier tip and does not serve it. Wallets do not draw it";
    browser.wait_for_text(".banner", &format!("{} {message}", name_machine(&nodes[1]))).await;
    browser.wait_for_text(".banner", &format!("{dead_name} is down: it does not answer by")).await;
    let expected_marks = [["down"; 2].as_slice(), &["none"; 8]].concat();
    wait_until(async || {
        let text = browser.read_text("#peers .mark");
        let mut marks = Vec::from_iter(text.lines());
        marks.sort_unstable();
        marks == expected_marks
    })
    .await;
    browser.set_width(320);
    assert_eq!(browser.evaluate_expression(HAS_OVERFLOW), false);

    browser.open_page(nodes[0].http_address);
    browser
        .wait_for_text(".banner", &format!("{dead_name} does not answer by UDP. Wallets do not draw it"))
        .await;
    let monitor_name = name_machine(&monitor);
    drop(monitor);
    browser.wait_for_text(".banner", &format!("The monitor {monitor_name} does not answer")).await;
    browser
        .wait_for_text(".banner", &format!("{dead_name} does not answer by UDP. Wallets that draw it refuse"))
        .await;
    assert_eq!(browser.read_text(".banner h2"), "Wallets refuse");
}

/// The relay probes one machine in 4 s, so it has last heard the other monitor before that was ready.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_first_view_of_a_monitors_page_shows_its_latest_probes() {
    let nodes = start_network(3, 2);
    wait_until(async || {
        let body = nodes[4].get_http("/v1/peers").await.into_body();
        serde_json::from_slice::<serde_json::Value>(&body).is_ok_and(|report| report["ready"] == true)
    })
    .await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let page = String::from_utf8(nodes[3].get_http("/").await.into_body()).unwrap();
    assert!(!page.contains(&format!("The monitor {}", name_machine(&nodes[4]))), "{page}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_page_warns_of_each_transport_whose_entries_are_all_down() {
    let (nodes, entry) = (start_network(1, 0), Fixture::start(ServerLimits::default()));
    let port = superblock_testkit::port::ReservedPort::reserve().unwrap();
    let key = entry.address.to_string()[..128].to_owned();
    let [dead_address, dead_url] = ["", "ws://"].map(|scheme| format!("{key}@{scheme}{}", port.address()));
    for (addresses, expected) in [
        ([entry.address.to_string(), dead_address.clone(), dead_url].as_slice(), [true, false]),
        (&[dead_address], [false, true]),
    ] {
        let entries = addresses.iter().map(|address| address.parse().unwrap()).collect();
        let (peers, roles) = (vec![nodes[0].address.clone()], Roles { monitors: Vec::new(), entries });
        let network = NetworkFile { peers, roles, ..NetworkFile::new(entry.consensus.clone()) };
        nodes[0].node.peer_list().set_configured_peers(&network, &[]);
        wait_until(async || {
            let page = String::from_utf8(nodes[0].get_http("/").await.into_body()).unwrap();
            ["No WebSocket entry answers", "No entry answers"].map(|text| page.contains(text)) == expected
                && !page.contains("<h2>Healthy")
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_first_view_is_not_healthy_while_the_only_entry_is_dead_or_hung() {
    let (entry, port) =
        (Fixture::start(create_limits()), superblock_testkit::port::ReservedPort::reserve().unwrap());
    let hung_listener = superblock_node::server::bind_listener(FREE_ADDRESS).unwrap();
    for address in [port.address(), hung_listener.local_addr().unwrap()] {
        let nodes = start_network(1, 0);
        let entries = vec![PeerAddress { port: address.port(), ..entry.address.clone() }.into()];
        let (peers, roles) = (vec![nodes[0].address.clone()], Roles { monitors: Vec::new(), entries });
        let network = NetworkFile { peers, roles, ..NetworkFile::new(entry.consensus.clone()) };
        nodes[0].node.peer_list().set_configured_peers(&network, &[]);
        let page = String::from_utf8(nodes[0].get_http("/").await.into_body()).unwrap();
        assert!(
            page.contains("No entry answers") || page.contains("test of the entries"),
            "{address}: {page}"
        );
        assert!(!page.contains("<h2>Healthy"), "{address}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_staller_that_ignores_udp_is_not_described_as_a_delay() {
    let (nodes, staller, browser) = (start_network(1, 0), Fixture::start(create_limits()), Browser::start());
    let port = superblock_testkit::port::ReservedPort::reserve().unwrap();
    let listener = superblock_node::server::bind_listener(port.address()).unwrap();
    let address = staller.address.to_socket_address().unwrap();
    tokio::spawn(async move { forward_connections(&listener, address).await });
    let peers = vec![
        nodes[0].address.clone(),
        PeerAddress { port: port.address().port(), ..staller.address.clone() },
    ];
    let network = NetworkFile { peers, ..NetworkFile::new(staller.consensus.clone()) };
    nodes[0].node.peer_list().set_configured_peers(&network, &[]);
    browser.open_page(nodes[0].http_address);
    browser.wait_for_text(".banner", "does not answer by UDP. It delays the wallets that draw it").await;
    staller.publish_reorg(1, 0);
    browser
        .wait_for_text(".banner", "claims more work than this node can obtain. Wallets that draw it refuse")
        .await;
    assert_eq!(browser.read_text(".banner h2"), "Wallets refuse");
}
