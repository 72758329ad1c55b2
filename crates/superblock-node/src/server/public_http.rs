//! The HTTP listener for the public: the WebSocket, `/health` and `/live`.
//!
//! A connection has one request, which is a job of the scheduler unless a trusted proxy sends it. See `journal/entries.md`.

use std::{
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures_util::FutureExt;
use hyper::{
    HeaderMap, Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use ipnet::IpNet;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{TcpStream, tcp::OwnedReadHalf},
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use super::{
    Server, connection,
    connection_table::{ConnectionSlot, get_source},
    metrics::Refusal,
    websocket::{MessageStream, open_stream},
};
use crate::http::describe_readiness;

/// The size limit of a request's headers. Browsers add the site's cookies, and common proxies forward up to 64 KiB.
const MAXIMUM_HEADER_BYTES: usize = 72 << 10;
/// A longer request counts toward the table's limit on buffered bytes.
const USUAL_HEADER_BYTES: usize = 4 << 10;
/// An open WebSocket is closed when [`RELEASE_CHECK_COUNT`] checks in a row, at this interval, find the node unready.
/// So a usual sync finishes, and a wallet that needs longer continues at another machine.
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const RELEASE_CHECK_COUNT: u32 = 3;

/// Records the bytes of an unfinished request in the connection table.
struct HeaderReader<'a> {
    reader: OwnedReadHalf,
    slot: &'a mut ConnectionSlot,
    byte_count: usize,
}

impl AsyncRead for HeaderReader<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let old_length = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        let Self { slot, byte_count, .. } = &mut *self;
        *byte_count += buffer.filled().len() - old_length;
        if *byte_count > USUAL_HEADER_BYTES {
            // The parser's buffer grows by doubling.
            slot.record_activity(2 * *byte_count);
        }
        Poll::Ready(Ok(()))
    }
}

fn is_trusted(address: IpAddr, trusted_proxies: &[IpNet]) -> bool {
    trusted_proxies.iter().any(|network| network.contains(&address.to_canonical()))
}

/// Returns the last address in `X-Forwarded-For` that a trusted proxy has written. The client writes the earlier ones.
fn find_client_ip(remote_ip: IpAddr, headers: &HeaderMap, trusted_proxies: &[IpNet]) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").into_iter();
    let hops = lines.flat_map(|line| line.as_bytes().split(|byte| *byte == b',')).rev();
    let mut addresses = hops.map(|hop| {
        let text = str::from_utf8(hop).ok()?.trim();
        text.parse().or_else(|_| text.parse().map(|address: SocketAddr| address.ip())).ok()
    });
    let mut client_ip = remote_ip;
    while is_trusted(client_ip, trusted_proxies)
        && let Some(Some(address)) = addresses.next()
    {
        client_ip = address;
    }
    client_ip
}

/// A proxy need not rewrite the path, so any other than those of the probes leads to the WebSocket.
fn build_response(server: &Server, request: &Request<Incoming>) -> Response<String> {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
    let (status, text) = match request.uri().path() {
        "/live" if is_read => (StatusCode::OK, "live".to_owned()),
        "/health" if is_read => describe_readiness(&server.node),
        _ if request.headers().contains_key(header::UPGRADE) => {
            match create_response_with_body(request, String::new) {
                // The proxy then tries the next machine.
                Ok(response) => match describe_readiness(&server.node) {
                    (StatusCode::OK, _) => return response,
                    refusal => refusal,
                },
                Err(error) => (StatusCode::BAD_REQUEST, error.to_string()),
            }
        }
        _ => (StatusCode::NOT_FOUND, "expected a WebSocket request, GET /health or GET /live".to_owned()),
    };
    let response = Response::builder().status(status).header(header::CONNECTION, "close");
    response.header(header::CONTENT_TYPE, "text/plain").body(text + "\n").expect("the headers are valid")
}

/// Answers one request. After an upgrade, returns the stream, and `slot` with the client's address.
async fn answer_request(
    server: Arc<Server>,
    trusted_proxies: Arc<[IpNet]>,
    stream: TcpStream,
    mut slot: ConnectionSlot,
) -> Option<(MessageStream, ConnectionSlot)> {
    let (remote_address, client_ip) = (slot.remote_address(), OnceLock::new());
    let service = service_fn(|request| {
        let response = build_response(&server, &request);
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            client_ip
                .get_or_init(|| find_client_ip(remote_address.ip(), request.headers(), &trusted_proxies));
        }
        std::future::ready(Ok::<_, Infallible>(response))
    });
    let (reader, writer) = stream.into_split();
    let stream = tokio::io::join(HeaderReader { reader, slot: &mut slot, byte_count: 0 }, writer);
    let exchange = http1::Builder::new()
        .max_buf_size(MAXIMUM_HEADER_BYTES)
        .max_header_size(MAXIMUM_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .without_shutdown();
    let result = timeout(server.limits.upgrade_timeout, exchange).await;
    let refusal = match result {
        // The stream would keep such a buffer. A client sends at most a short message before the response.
        Ok(Ok(parts)) if parts.read_buf.len() > USUAL_HEADER_BYTES => Refusal::Invalid,
        Ok(Ok(parts)) => {
            let received_bytes = parts.read_buf.to_vec();
            let (HeaderReader { reader, .. }, writer) = parts.io.into_inner().into_inner();
            slot.set_remote_address(SocketAddr::new(*client_ip.get()?, remote_address.port()));
            return Some((open_stream(reader, writer, received_bytes).await, slot));
        }
        Ok(Err(error)) if error.is_parse() => Refusal::Invalid,
        Ok(Err(_)) => return None,
        Err(_) => Refusal::Timeout,
    };
    server.metrics.record_refusal(refusal);
    None
}

async fn wait_until_unready(server: &Server) {
    let mut unready_count = 0;
    while unready_count < RELEASE_CHECK_COUNT {
        sleep(RELEASE_CHECK_INTERVAL).await;
        // A terminating entry finishes its admitted syncs, and its exit closes the rest.
        let is_serving = describe_readiness(&server.node).0 == StatusCode::OK || server.node.is_terminating();
        unready_count = if is_serving { 0 } else { unready_count + 1 };
    }
}

/// Serves one connection. After an upgrade, it is treated like one of the node's own port.
pub(super) async fn serve(
    server: Arc<Server>,
    trusted_proxies: Arc<[IpNet]>,
    stream: TcpStream,
    mut slot: ConnectionSlot,
) {
    slot.mark_public();
    let (remote_address, (sender, receiver)) = (slot.remote_address(), oneshot::channel());
    let is_proxy = is_trusted(remote_address.ip(), &trusted_proxies);
    let answer = answer_request(server.clone(), trusted_proxies, stream, slot);
    // Boxed, so that an open WebSocket does not keep its memory.
    let answer = Box::pin(answer.map(|upgrade| drop(sender.send(upgrade))));
    // In the scheduler, all wallets of a proxy would have the share of one source.
    if is_proxy {
        answer.await;
    } else if !server.scheduler.run_connection(get_source(remote_address), |_| answer).await {
        return server.metrics.record_refusal(Refusal::Overload);
    }
    let Ok(Some((stream, slot))) = receiver.await else { return };
    tokio::select! {
        () = connection::serve(server.clone(), stream, slot) => {}
        () = wait_until_unready(&server) => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_trusted_proxies_name_the_client() {
        let trusted_proxies = ["10.0.0.0/8".parse().unwrap()];
        for (remote_ip, lines, expected_ip) in [
            ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &["192.0.2.9, 192.0.2.2"], "192.0.2.2"),
            ("::ffff:10.0.0.1", &["10.0.0.9", "192.0.2.2:80 , 10.0.0.2"], "192.0.2.2"),
            ("10.0.0.1", &["unknown, 2001:db8::1"], "2001:db8::1"),
            ("10.0.0.1", &["192.0.2.9, unknown"], "10.0.0.1"),
        ] {
            let create_header = |line: &&str| ("x-forwarded-for".parse().unwrap(), line.parse().unwrap());
            let headers = HeaderMap::from_iter(lines.iter().map(create_header));
            let client_ip = find_client_ip(remote_ip.parse().unwrap(), &headers, &trusted_proxies);
            assert_eq!(client_ip.to_string(), expected_ip, "{lines:?}");
        }
    }
}
