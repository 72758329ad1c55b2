//! The HTTP routes.

use std::time::Duration;

use serde_json::{Value, json};
use superblock_chain::{ChainView, Hash, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_node::{Problem, server::ServerLimits};
use superblock_proof::Proof;
use superblock_wire::{encode, message::encode_batch};
use ureq::http::{Request, Response, header};

use crate::{datagrams::Client, fixture::*};

fn parse_json(response: Response<Vec<u8>>, expected_status: u16) -> Value {
    assert_eq!(response.status(), expected_status, "{}", String::from_utf8_lossy(response.body()));
    assert_eq!(response.headers()[header::CONTENT_TYPE], "application/json");
    serde_json::from_slice(response.body()).unwrap()
}

#[tokio::test]
async fn status_health_and_metrics_follow_the_snapshot() {
    let fixture = Fixture::start(create_limits());
    for (is_ready, expected_health) in [(true, 200), (false, 503)] {
        fixture.publish_reorg(is_ready.into(), 3);
        fixture.publisher.publish_chain(is_ready).unwrap();
        let tip = fixture.node.load_snapshot().tip();
        let status = parse_json(fixture.get_http("/v1/status").await, 200);
        let expected_tip =
            json!({"hash": tip.hash.to_string(), "height": tip.height, "work": tip.work.to_string()});
        assert_eq!(
            [&status["ready"], &status["tip"], &status["peer_count"]],
            [&json!(is_ready), &expected_tip, &json!(0)]
        );
        assert_eq!(fixture.get_http("/health").await.status(), expected_health);
        assert_eq!(fixture.read_metric("superblock_ready").await, f64::from(is_ready));
        assert_eq!(fixture.read_metric("superblock_tip_height").await, tip.height as f64);
    }
    fixture.connect_with_claim().await;
    assert_eq!(fixture.read_metric("superblock_request_seconds_count{request=\"claim\"}").await, 1.0);
    assert!(fixture.read_metric("process_cpu_seconds_total").await > 0.0);
}

#[tokio::test]
async fn every_metric_of_the_alert_rules_is_exported() {
    let fixture = Fixture::start(create_limits());
    let mut network = superblock_wire::NetworkFile::new(fixture.consensus.clone());
    network.roles.monitors.push(fixture.address.clone());
    fixture.node.peer_list().set_configured_peers(&network, &[]);
    wait_until(async || fixture.get_http("/v1/peers").await.status() == 200).await;
    let metrics = String::from_utf8(fixture.get_http("/metrics").await.into_body()).unwrap();
    // Only a marked peer has a series, which the tests of monitors check.
    let metrics = metrics.replace("# TYPE superblock_monitor_mark ", "superblock_monitor_mark ");
    let exported_names = Vec::from_iter(metrics.lines().filter_map(|line| line.split([' ', '{']).next()));
    let rules =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_alphabetic() && character != '_');
    for name in words.filter(|word| word.starts_with("superblock_")) {
        assert!(exported_names.contains(&name), "the node does not export {name}");
    }
    assert_eq!(fixture.read_metric("superblock_reorg_depth_bucket{le=\"16.0\"}").await, 0.0);
}

#[tokio::test]
async fn a_problem_between_two_scrapes_is_counted() {
    let fixture = Fixture::start(create_limits());
    for message in [Some("for 3 s"), Some("for 4 s"), None] {
        fixture.node.problems().update_problem(Problem::ChainStalled, message.map(str::to_owned));
    }
    assert_eq!(fixture.read_metric("superblock_problem{code=\"chain_stalled\"}").await, 0.0);
    assert_eq!(fixture.read_metric("superblock_problem_reports_total{code=\"chain_stalled\"}").await, 1.0);
}

#[tokio::test]
async fn a_block_is_found_by_height_and_by_hash_until_it_is_orphaned() {
    let fixture = Fixture::start(create_limits());
    let view = fixture.node.load_snapshot().view().clone();
    for height in [1, 1000, BLOCK_COUNT] {
        let (hash, parent_hash) =
            (view.read_record(height).unwrap().hash, view.read_record(height - 1).unwrap().hash);
        let block = parse_json(fixture.get_http(&format!("/v1/blocks/{height}")).await, 200);
        assert_eq!(
            [&block["hash"], &block["height"], &block["parent_hash"]],
            [&json!(hash), &json!(height), &json!(parent_hash)]
        );
        assert_eq!(block["level"], fixture.consensus.compute_level(&hash));
        assert_eq!(block["transactions"], json!([create_transaction(0, height).compute_id()]));
        let interlink = block["interlink"].as_array().unwrap();
        assert_eq!([&interlink[0]["height"], &interlink.last().unwrap()["height"]], [height - 1, 0]);
        for text in [hash.to_string(), hash.to_string().to_uppercase(), format!("{hash:.16}")] {
            assert_eq!(parse_json(fixture.get_http(&format!("/v1/blocks/{text}")).await, 200), block);
        }
    }
    assert_eq!(parse_json(fixture.get_http("/v1/blocks/0").await, 200)["parent_hash"], Value::Null);
    fixture.publish_reorg(1, 1);
    parse_json(fixture.get_http(&format!("/v1/blocks/{}", view.read_tip().unwrap().hash)).await, 404);
}

#[tokio::test]
async fn transaction_bytes_are_served_by_id_and_by_block_until_they_are_orphaned() {
    let fixture = Fixture::start(create_limits());
    let format_path =
        |branch| format!("/v1/transactions/{}", create_transaction(branch, BLOCK_COUNT).compute_id());
    for branch in [0, 1] {
        let view = fixture.node.load_snapshot().view().clone();
        let [parent, block] =
            [BLOCK_COUNT - 1, BLOCK_COUNT].map(|height| view.read_record(height).unwrap().to_reference());
        let transaction = create_transaction(branch, BLOCK_COUNT);
        let id = transaction.compute_id();
        let bytes = String::from_iter(transaction.0.iter().map(|byte| format!("{byte:02x}")));
        let reply = parse_json(fixture.get_http(&format_path(branch)).await, 200);
        assert_eq!(reply, json!({"id": id, "bytes": bytes, "block": block}));
        let mut expected = json!(block);
        expected["parent_hash"] = json!(parent.hash);
        expected["transactions"] = json!([{"id": id, "bytes": bytes}]);
        for text in [block.height.to_string(), block.hash.to_string()] {
            let response = fixture.get_http(&format!("/v1/blocks/{text}/transactions")).await;
            assert_eq!(parse_json(response, 200), expected);
        }
        fixture.publish_reorg(branch + 1, view.tip_height() - parent.height);
        parse_json(fixture.get_http(&format_path(branch)).await, 404);
    }
    let genesis = parse_json(fixture.get_http("/v1/blocks/0/transactions").await, 200);
    assert_eq!([&genesis["parent_hash"], &genesis["transactions"]], [&Value::Null, &json!([])]);
}

#[tokio::test]
async fn the_proof_file_verifies_and_its_etag_changes_with_the_tip() {
    let fixture = Fixture::start(create_limits());
    let etag = fixture.get_http("/v1/proof").await.headers()[header::ETAG].clone();
    let revalidate =
        || fixture.send_http(Request::get("/v1/proof").header(header::IF_NONE_MATCH, &etag), Vec::new());
    assert_eq!(revalidate().await.status(), 304);
    fixture.publish_reorg(1, 6);
    let response = revalidate().await;
    assert_ne!(response.headers()[header::ETAG], etag);
    let proof = Proof::verify_file(&fixture.consensus, response.body()).unwrap();
    assert_eq!(proof.tip().to_reference(), fixture.node.load_snapshot().tip());
}

#[tokio::test]
async fn a_transaction_is_queued_once() {
    let fixture = Fixture::start(create_limits());
    let transaction = Transaction(vec![0xff; MAXIMUM_TRANSACTION_BYTES]);
    for _ in 0..2 {
        let response = fixture.send_http(Request::post("/v1/transactions"), transaction.0.clone()).await;
        assert_eq!(parse_json(response, 200), json!({"id": transaction.compute_id()}));
    }
    assert_eq!(fixture.read_metric("superblock_pool_transactions").await, 1.0);
}

#[tokio::test]
async fn each_error_names_its_cause() {
    let fixture = Fixture::start(create_limits());
    for (request, body_length, expected_status, expected_text) in [
        (Request::get("/v1/blocks/3001"), 0, 404, "tip has height 3000"),
        (Request::get(format!("/v1/blocks/{}", Hash::ZERO)), 0, 404, "not in the chain"),
        (Request::get("/v1/blocks/-1"), 0, 400, "neither a height nor a hash"),
        (Request::get("/v1/blocks/%ff"), 0, 400, "UTF-8"),
        (Request::get("/v1/blocks/3001/transactions"), 0, 404, "tip has height 3000"),
        (Request::get("/v1/blocks/x/transactions"), 0, 400, "neither a height nor a hash"),
        (Request::get("/v1/transactions/12"), 0, 400, "not 64 hexadecimal digits"),
        (Request::get(format!("/v1/transactions/{}", Hash::ZERO)), 0, 404, "not in the chain"),
        (Request::get("/v2/status"), 0, 404, "/v2/status"),
        (Request::get("/v1/transactions"), 0, 405, "GET"),
        (Request::post("/v1/transactions"), 0, 400, "0 bytes"),
        (Request::post("/v1/transactions"), MAXIMUM_TRANSACTION_BYTES + 1, 413, "16384 bytes"),
        (Request::post("/v1/transactions").header(header::ORIGIN, "null"), 1, 403, "web page"),
    ] {
        let reply = parse_json(fixture.send_http(request, vec![0; body_length]).await, expected_status);
        assert!(reply["error"].as_str().unwrap().contains(expected_text), "{reply}");
    }
}

#[tokio::test]
async fn request_headers_are_limited_to_32_kib() {
    let fixture = Fixture::start(create_limits());
    for (byte_count, expected_status) in [(32_000, 200), (34_000, 431)] {
        let request = Request::get("/health").header("padding", "x".repeat(byte_count));
        assert_eq!(fixture.send_http(request, Vec::new()).await.status(), expected_status);
    }
}

#[tokio::test]
async fn a_client_whose_request_is_dropped_is_not_counted() {
    let fixture = Fixture::start(ServerLimits { datagram_queue_timeout: Duration::ZERO, ..create_limits() });
    let request = superblock_wire::datagram::DatagramRequest::Claim {
        tag: crate::datagrams::TAG,
        nonce: [1; 16],
        stripe: None,
    };
    Client::connect(&fixture).await.socket.send(&request.encode()).await.unwrap();
    wait_until(async || fixture.read_metric("superblock_datagrams_total{outcome=\"dropped\"}").await > 0.0)
        .await;
    assert_eq!(fixture.read_counter("clients").await, 0);
}

#[tokio::test]
async fn syncs_by_tcp_are_counted_beside_one_by_udp_from_the_same_address() {
    let fixture = Fixture::start(create_limits());
    Client::connect(&fixture).await.request_claim(None).await;
    // The last connection is a query of a call that has been counted.
    for request in [
        superblock_wire::Request::Details,
        superblock_wire::Request::Details,
        superblock_wire::Request::Claim,
    ] {
        let batch = encode_batch(None, &mut vec![encode(&request)]);
        fixture.send_first_request(fixture.connect_tcp().await, &batch).await.unwrap();
    }
    assert_eq!(fixture.read_counter("clients").await, 3);
}
