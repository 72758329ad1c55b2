//! The status page in a browser. The tests need Chromium and ChromeDriver, so `.ci/run` runs them.

use std::{path::Path, time::Duration};

use futures_util::future::join_all;
use superblock_chain::{ChainView, Consensus, Parameters, Transaction};
use superblock_node::{Node, NodeConfig, NodeHandle, PeerConfig, Problem, http, server::*};
use superblock_wire::{NetworkFile, PeerAddress, Request};

use crate::{datagrams::Client, fixture::*, webdriver::Browser};

const HAS_GREEN: &str = "[...document.querySelectorAll('main *')].some(element => element.checkVisibility()
    && getComputedStyle(element).color == 'rgb(17, 99, 41)')";
pub const HAS_OVERFLOW: &str = "document.documentElement.scrollWidth > document.documentElement.clientWidth";

pub fn set_tip_age(node: &NodeHandle, age_seconds: u64) {
    let expected_time = node.load_snapshot().prover().sealed_tip().header.timestamp + age_seconds;
    let system_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    node.clock().set_offset(expected_time as i64 - system_time as i64);
}

fn open_healthy_page(limits: ServerLimits) -> (Fixture, Browser) {
    let (fixture, browser) = (Fixture::start(limits), Browser::start());
    set_tip_age(&fixture.node, 0);
    browser.open_page(fixture.http_address);
    assert_healthy(&browser);
    (fixture, browser)
}

fn assert_healthy(browser: &Browser) {
    assert_eq!(browser.read_text(".banner h2"), "Healthy");
    assert_eq!(browser.evaluate_expression(HAS_GREEN), true);
}

/// Waits until the only banner has `headline` and mentions `detail`.
async fn wait_for_unhealthy(browser: &Browser, headline: &str, detail: &str) {
    browser.wait_for_text(".banner", detail).await;
    assert_eq!(browser.read_text(".banner h2"), headline);
    assert!(browser.evaluate_expression("document.title").as_str().unwrap().starts_with(headline));
    assert_eq!(browser.evaluate_expression(HAS_GREEN), false);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn each_defect_replaces_the_healthy_banner() {
    let (fixture, browser) = open_healthy_page(create_limits());
    let problems = fixture.node.problems();
    set_tip_age(&fixture.node, 3 * 86_400);
    wait_for_unhealthy(&browser, "Stale tip", "mined 3 days ago").await;
    set_tip_age(&fixture.node, 0);
    let markup = "<img src=x onerror=alert(1)></li>";
    problems.report_problem(Problem::ReloadFailed, markup);
    wait_for_unhealthy(&browser, "Ready, with warnings", markup).await;
    problems.report_problem(Problem::CorruptHistory, "heights 1 to 9");
    wait_for_unhealthy(&browser, "Not ready: corrupt_history", "heights 1 to 9").await;
    problems.clear_problem(Problem::ReloadFailed);
    problems.clear_problem(Problem::CorruptHistory);
    browser.wait_for_text(".banner h2", "Healthy").await;
    browser.wait_for_text("#problems", "heights 1 to 9").await;
    fixture.publisher.publish_chain(false).unwrap();
    wait_for_unhealthy(&browser, "Not ready: catching_up", "catching_up").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_client_counts_once_and_refusals_count_as_overload() {
    let limits = ServerLimits { handshake_queue_timeout: Duration::ZERO, ..create_limits() };
    let (fixture, browser) = open_healthy_page(limits);
    let clients = join_all((0..5).map(|_| Client::connect(&fixture))).await;
    for client in clients.iter().cycle().take(20) {
        client.request_claim(None).await;
    }
    for (headline, detail) in
        [("Ready, with warnings", "1 of 21 requests"), ("Overloaded", "2 of 22 requests")]
    {
        assert!(fixture.connect(&Request::Claim).await.is_err());
        wait_for_unhealthy(&browser, headline, detail).await;
    }
    assert_eq!(browser.read_text("#summary div:nth-child(2) .value"), "5");
    wait_until(async || browser.evaluate_expression("!!document.querySelector('rect.refused')") == true)
        .await;
    browser.wait_for_text("#problems", "overload").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_dead_or_hung_node_is_reported_until_it_answers_again() {
    let (fixture, browser) = open_healthy_page(create_limits());
    let start_server =
        |listener| tokio::spawn(http::run(listener, fixture.node.clone(), fixture.metrics.clone()));
    let listener = bind_listener(FREE_ADDRESS).unwrap();
    let (address, server) = (listener.local_addr().unwrap(), start_server(listener));
    browser.open_page(address);
    assert_healthy(&browser);
    server.abort();
    server.await.unwrap_err();
    wait_for_unhealthy(&browser, "No response", "The request failed").await;
    // The kernel completes connections that the listener does not accept, as for a stopped process.
    let listener = bind_listener(address).unwrap();
    wait_for_unhealthy(&browser, "No response", "did not answer in 5 s").await;
    start_server(listener);
    browser.wait_for_text(".banner h2", "Healthy").await;
    assert_healthy(&browser);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_refresh_follows_a_download_and_keeps_typed_text() {
    let (fixture, browser) = open_healthy_page(create_limits());
    browser.type_text("input", "12");
    browser.click_element("a[download]");
    let path = browser.download_directory.path().join(format!("{BLOCK_COUNT}.proof"));
    wait_until(async || path.exists()).await;
    fixture.publish_reorg(1, 6);
    browser.wait_for_text("#summary a", &(BLOCK_COUNT + 1).to_string()).await;
    assert_eq!(browser.evaluate_expression("document.querySelector('input').value"), "12");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_selected_tip_hash_does_not_become_the_next_one() {
    let (fixture, browser) = open_healthy_page(create_limits());
    let get_tip_hash = || fixture.node.load_snapshot().tip().hash.to_string();
    browser.evaluate_expression(&format!(
        "getSelection().selectAllChildren([...document.querySelectorAll('#node code')].find(code => code.textContent == '{}'))",
        get_tip_hash()
    ));
    let read_selection = || browser.evaluate_expression("getSelection().toString()");
    assert_eq!(read_selection(), get_tip_hash());
    fixture.publish_reorg(0, 0);
    browser.wait_for_text("#node", &get_tip_hash()).await;
    assert_eq!(read_selection(), "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_refresh_keeps_the_focus_and_the_selection_in_a_table_that_changes() {
    let (fixture, browser) = open_healthy_page(create_limits());
    browser.set_width(1280);
    let read_state =
        || browser.evaluate_expression("[document.activeElement.textContent, getSelection().toString()]");
    browser.evaluate_expression(
        "(document.querySelector('#blocks a').focus(), getSelection().selectAllChildren(document.querySelector('#blocks code')))",
    );
    let hash = fixture.node.load_snapshot().tip().hash;
    let expected_state = serde_json::json!([BLOCK_COUNT.to_string(), format!("{hash:.16}")]);
    assert_eq!(read_state(), expected_state);
    fixture.publish_reorg(0, 0);
    browser.wait_for_text("#blocks tbody tr:first-child", &(BLOCK_COUNT + 1).to_string()).await;
    assert_eq!(read_state(), expected_state);
    browser.type_text("input", "2,500\n");
    browser.wait_for_text("#block h2", "Block 2500").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn the_proof_and_the_blocks_are_shown_at_any_width() {
    let (fixture, browser) = open_healthy_page(create_limits());
    let snapshot = fixture.node.load_snapshot();
    fixture.node.problems().report_problem(Problem::ReloadFailed, "x".repeat(300));
    for width in [1280, 320] {
        browser.set_width(width);
        browser.open_page(fixture.http_address);
        assert_eq!(browser.read_text("h1"), format!("{NETWORK_NAME} node"));
        assert!(browser.read_text(".legend").starts_with("● a header of this proof"));
        let point_count = browser.evaluate_expression(
            "[...document.querySelectorAll('circle')].filter(point => {
                const box = point.getBoundingClientRect(), picture = point.closest('svg').getBoundingClientRect();
                return box.width > 3 && box.left >= picture.left && box.right <= picture.right
                    && box.top >= picture.top && box.bottom <= picture.bottom;
            }).length",
        );
        assert_eq!(point_count, snapshot.prover().proof().headers().len());
        assert_eq!(browser.evaluate_expression(HAS_OVERFLOW), false);
        let hash = snapshot.view().read_record(77).unwrap().hash;
        let short_hash = browser.evaluate_expression("document.querySelector('#blocks code').textContent");
        browser.type_text("input", &format!("{}\n", short_hash.as_str().unwrap()));
        browser.wait_for_text("#block h2", &format!("Block {BLOCK_COUNT}")).await;
        browser.type_text("input", &format!(" {hash} "));
        for (selector, height) in
            [("button", 77), ("[rel=prev]", 76), ("[rel=next]", 77), ("#interlink tr:last-child a", 0)]
        {
            browser.click_element(selector);
            browser.wait_for_text("#block h2", &format!("Block {height}")).await;
            let expected_id = (height > 0).then(|| create_transaction(0, height).compute_id().to_string());
            assert_eq!(browser.read_text("#transactions li"), expected_id.unwrap_or_default());
            assert_eq!(browser.evaluate_expression(HAS_OVERFLOW), false);
        }
    }
    browser.type_text("input", "<i>7</i>\n");
    browser.wait_for_text(".banner", "block \"<i>7</i>\" is neither a height nor a hash").await;
}

async fn start_node(directory: &Path, is_discovery_enabled: bool) -> Node {
    let config = NodeConfig::new(NetworkFile::new(Consensus::new(Parameters::default()).unwrap()), directory);
    let peers = PeerConfig { is_discovery_enabled, ..config.peers };
    let config =
        NodeConfig { peers, http_address: Some(FREE_ADDRESS), server_limits: create_limits(), ..config };
    Node::start(config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs Chromium"]
async fn a_peer_has_one_row_with_its_state() {
    let browser = Browser::start();
    for is_discovery_enabled in [true, false] {
        let directories = [0; 2].map(|_| tempfile::tempdir().unwrap());
        let node = start_node(directories[0].path(), is_discovery_enabled).await;
        let peer = start_node(directories[1].path(), is_discovery_enabled).await;
        set_tip_age(node.handle(), 0);
        set_tip_age(peer.handle(), 0);
        node.handle().replace_seeds(vec![peer.address().clone()]);
        peer.handle().replace_seeds(vec![node.address().clone()]);
        browser.set_width(1280);
        browser.open_page(node.http_address().unwrap());
        browser.wait_for_text("#peers td", "both").await;
        browser.wait_for_text("#peers .healthy", "in sync").await;
        assert_eq!(browser.read_text("#summary div:nth-child(3) .value"), "1");
        browser.wait_for_text("#summary", &format!("{} connections", node.handle().list_peers().len())).await;
        peer.handle().set_draining(true);
        browser.wait_for_text("#peers .warning", "not ready").await;
        peer.shut_down().await.unwrap();
        browser.wait_for_text("#peers .fault", "unreachable").await;
        browser.wait_for_text(".banner", "1 of 1 seeds are unreachable").await;
        set_tip_age(node.handle(), 9000);
        browser.wait_for_text("#peers", "last connected 2 h ago, last attempt failed").await;
        browser.set_width(320);
        assert_eq!(browser.evaluate_expression(HAS_OVERFLOW), false);
        browser.wait_for_text(".banner", "no_peers").await;
        node.handle().replace_seeds(Vec::new());
        browser.wait_for_text("#problems", "no_peers").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs Chromium"]
async fn a_lost_peer_that_is_no_seed_keeps_its_row() {
    let (browser, directories) = (Browser::start(), [0; 2].map(|_| tempfile::tempdir().unwrap()));
    let node = start_node(directories[0].path(), true).await;
    let peer = start_node(directories[1].path(), true).await;
    peer.handle().replace_seeds(vec![node.address().clone()]);
    browser.open_page(node.http_address().unwrap());
    browser.wait_for_text("#peers td", "both").await;
    let expected_address = peer.address().to_socket_address().unwrap().to_string();
    peer.shut_down().await.unwrap();
    browser.wait_for_text("#summary", "0 in sync, 1 unreachable").await;
    assert_eq!(browser.read_text("#peers .address"), expected_address);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_silent_listed_peer_is_reported_with_its_port_on_one_line() {
    let (fixture, browser) = open_healthy_page(ServerLimits::default());
    browser.wait_for_text("#list", "lacks this node's key").await;
    let socket = std::net::UdpSocket::bind(FREE_ADDRESS).unwrap();
    let peer =
        PeerAddress::from_key_pair(&superblock_wire::KeyPair::generate(), socket.local_addr().unwrap());
    let network = NetworkFile::new(fixture.consensus.clone());
    fixture.node.peer_list().set_configured_peers(&network, &[fixture.address.clone(), peer]);
    wait_for_unhealthy(&browser, "Ready, with warnings", "1 of 1 listed peers do not answer by UDP").await;
    for width in [1280, 940, 320] {
        browser.set_width(width);
        let layout = browser.evaluate_expression(&format!(
            "(document.querySelector('.address span').textContent = 'x'.repeat(250),
                [document.querySelector('.port').getClientRects().length, {HAS_OVERFLOW}])"
        ));
        assert_eq!(layout, serde_json::json!([1, false]), "width {width}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn datagrams_that_the_kernel_drops_count_as_overload() {
    let (browser, sockets) = (Browser::start(), ServerSockets::bind(FREE_ADDRESS).unwrap());
    let sender = std::net::UdpSocket::bind(FREE_ADDRESS).unwrap();
    // No server reads the socket yet, and its buffer holds at most 8 MiB.
    for _ in 0..10_000 {
        sender.send_to(&[0; 1200], sockets.address()).unwrap();
    }
    let fixture = Fixture::start_with_sockets(create_limits(), sockets);
    set_tip_age(&fixture.node, 0);
    browser.open_page(fixture.http_address);
    wait_for_unhealthy(&browser, "Overloaded", "The kernel dropped").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_refused_post_is_reported_with_the_full_pool() {
    let (fixture, browser) = open_healthy_page(create_limits());
    let create_payment = |index: u32| Transaction(index.to_be_bytes().repeat(4096));
    let accepted_count =
        (0..).take_while(|index| fixture.node.submit_transaction(create_payment(*index)).is_ok()).count();
    wait_for_unhealthy(&browser, "Ready, with warnings", "refused 1 transaction").await;
    let summary = browser.read_text("#summary div:nth-child(4)");
    assert!(summary.contains(&accepted_count.to_string()) && summary.contains("pool 99% full"), "{summary}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium"]
async fn a_block_page_follows_the_tip_and_a_reorg() {
    let (fixture, browser) = open_healthy_page(create_limits());
    browser.click_element("#summary a");
    browser.wait_for_text("#block h2", &format!("Block {BLOCK_COUNT}")).await;
    fixture.publish_reorg(0, 0);
    browser.wait_for_text("#block nav", "Next").await;
    fixture.publish_reorg(1, 6);
    wait_for_unhealthy(&browser, "Cannot show the block", "is not in the chain").await;
}
