//! The gate of a real server. A client closes it for its own address, by reporting that each request follows a loss.

use std::{net::SocketAddr, time::Duration};

use superblock_wire::{EntryStatus, Request, Response, StreamHello, Ticket, datagram::*, decode, encode};
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};

use crate::{
    datagrams::{Client, TAG},
    fixture::*,
};

async fn send_request(client: &Client<'_>, request: DatagramRequest, follows_loss: bool) -> Vec<u8> {
    let flags = RequestFlags { accepts_overload_mark: true, follows_loss, accepts_wait: true };
    client.socket.send(&request.encode_with_flags(flags)).await.unwrap();
    client.receive_datagram().await
}

async fn send_hello(client: &Client<'_>) -> EntryStatus {
    let hello = DatagramRequest::Hello { tag: TAG, nonce: [0; 16], wait_limit_ms: None, attest: None };
    match DatagramReply::decode(&send_request(client, hello, false).await) {
        Some(DatagramReply::Hello { status, .. }) => status,
        reply => panic!("{reply:?}"),
    }
}

/// Returns the new ticket, or `None` if the request is served.
async fn request_data(client: &Client<'_>, status: EntryStatus, follows_loss: bool) -> Option<Ticket> {
    let range = ByteRange { rounded_height: 0, offset: 0, length: 10 };
    let request = DatagramRequest::Data {
        tag: TAG,
        tip: status.tip,
        range,
        cookie: status.ticket.cookie,
        checksum: None,
    };
    match DatagramReply::decode(&send_request(client, request, follows_loss).await) {
        Some(DatagramReply::Wait { ticket, .. }) => Some(ticket),
        Some(DatagramReply::Data { .. }) => None,
        reply => panic!("{reply:?}"),
    }
}

/// Starts sessions until one has to wait for a second.
pub async fn fetch_ticket(client: &Client<'_>) -> EntryStatus {
    let search = async {
        loop {
            let status = send_hello(client).await;
            if let Some(ticket) =
                request_data(client, status, true).await.filter(|ticket| ticket.wait_ms > 1000)
            {
                return EntryStatus { ticket, ..status };
            }
        }
    };
    timeout(TIMEOUT, search).await.unwrap()
}

async fn has_mark(client: &Client<'_>) -> bool {
    let request = DatagramRequest::Claim { tag: TAG, nonce: rand::random(), stripe: None };
    has_overload_mark(&send_request(client, request, false).await)
}

#[tokio::test]
async fn an_idle_node_admits_at_once_on_both_carriers() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    let status = send_hello(&client).await;
    assert_eq!((status.ticket.wait_ms, status.is_busy, status.is_ready), (0, false, true));
    assert_eq!(request_data(&client, status, false).await, None);
    assert!(!has_mark(&client).await);
    let hello = StreamHello { cookie: Some(status.ticket.cookie) }.to_request();
    assert_eq!(fixture.connect(&hello).await.unwrap().1, encode(&Response::Hello(status)));
}

#[tokio::test]
async fn a_ticket_defers_both_carriers_and_is_served_later_from_another_port() {
    let fixture = Fixture::start(create_limits());
    let mut status = fetch_ticket(&Client::connect(&fixture).await).await;
    let requests = [Request::Claim, StreamHello { cookie: Some(status.ticket.cookie) }.to_request()];
    let batch = Request::Batch { tip: None, requests: requests.iter().map(encode).collect() };
    let response: Response = decode(&fixture.connect(&batch).await.unwrap().1).unwrap();
    assert!(
        matches!(response, Response::Wait(wait) if wait.ticket.cookie == status.ticket.cookie),
        "{response:?}"
    );
    let client = Client::connect(&fixture).await;
    while let Some(ticket) = request_data(&client, status, false).await {
        assert!(ticket.get_wait() < TIMEOUT);
        sleep(ticket.get_wait() + Duration::from_millis(1)).await;
        status.ticket = ticket;
    }
}

#[tokio::test]
async fn claim_requests_that_follow_losses_cause_the_mark_and_no_wait() {
    let fixture = Fixture::start(create_limits());
    let client = Client::connect(&fixture).await;
    for _ in 0..32 {
        send_request(&client, DatagramRequest::Claim { tag: TAG, nonce: rand::random(), stripe: None }, true)
            .await;
    }
    assert!(has_mark(&client).await);
    let status = send_hello(&client).await;
    assert_eq!((status.is_busy, status.ticket.wait_ms), (true, 0));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn losses_that_one_source_reports_neither_delay_nor_mark_another() {
    let fixture = Fixture::start(create_limits());
    let [client, mut other_client] = [Client::connect(&fixture).await, Client::connect(&fixture).await];
    other_client.socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 3], 0))).await.unwrap();
    other_client.socket.connect(client.socket.peer_addr().unwrap()).await.unwrap();
    fetch_ticket(&client).await;
    let status = send_hello(&other_client).await;
    assert_eq!((status.ticket.wait_ms, request_data(&other_client, status, false).await), (0, None));
    assert_eq!([has_mark(&client).await, has_mark(&other_client).await], [true, false]);

    let request = DatagramRequest::Claim { tag: TAG, nonce: rand::random(), stripe: None };
    client.socket.send(&request.encode()).await.unwrap();
    assert!(!has_overload_mark(&client.receive_datagram().await), "the request accepts no mark");
}
