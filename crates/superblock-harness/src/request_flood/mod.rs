//! Valid requests of one kind, sent as fast as possible from many loopback addresses to nodes on loopback.

mod kind;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use superblock_chain::{ChainView, Hash};
use superblock_net::transport::{self, ByteCounter};
use superblock_wire::{
    PeerAddress, Request, Response,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE},
    decode, encode,
    message::{MAXIMUM_BATCH_LENGTH, MAXIMUM_MESSAGE_BYTES, MAXIMUM_REQUEST_BYTES},
    relay::{MAXIMUM_RELAYED_PEERS, shorten_key},
};
use tokio::{
    net::{TcpSocket, UdpSocket},
    runtime::{Builder, Runtime},
    task::yield_now,
    time::{sleep, timeout},
};

pub use self::kind::FloodKind;
use self::kind::KnownIds;

/// Above the addresses of a load's clients. Only Linux has these on loopback by default.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 200, 0, 1);
/// The time over which the connections are opened.
const RAMP_DURATION: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const COOKIE_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The batches that a connection sends before it reads. With 64 requests each, they are a node's quota.
const PIPELINED_BATCH_COUNT: usize = 8;

/// Describes a flood.
#[derive(Clone, Copy, Debug)]
pub struct FloodOptions {
    /// What is requested.
    pub kind: FloodKind,
    /// The number of source addresses.
    pub address_count: u32,
    /// The connections or UDP sockets, over all addresses and targets.
    pub socket_count: u64,
    /// The threads that send.
    pub thread_count: usize,
}

/// A running flood, with threads of its own. Dropping it ends the flood.
pub struct RequestFlood {
    _runtime: Runtime,
}

/// One socket of a flood.
struct Sender {
    kind: FloodKind,
    source: SocketAddr,
    destination: SocketAddr,
    target: PeerAddress,
    genesis_hash: Hash,
    ids: Arc<KnownIds>,
}

impl RequestFlood {
    /// Floods `targets`, which serve `chain`, relay for `listed_peers` and must have IPv4 loopback addresses.
    pub fn start(
        options: FloodOptions,
        targets: &[PeerAddress],
        listed_peers: &[PeerAddress],
        chain: &dyn ChainView,
    ) -> anyhow::Result<Self> {
        let mut transaction_ids = Vec::new();
        for height in (0..=chain.tip_height()).rev().take(1000) {
            transaction_ids.extend(chain.read_transactions(height)?.last().map(|last| last.compute_id()));
        }
        let peers =
            listed_peers.iter().take(MAXIMUM_RELAYED_PEERS).map(|peer| shorten_key(&peer.key)).collect();
        let ids = Arc::new(KnownIds { transaction_ids, peers });
        let runtime =
            Builder::new_multi_thread().worker_threads(options.thread_count).enable_all().build()?;
        let socket_count = options.socket_count.div_ceil(targets.len().max(1) as u64);
        for target in targets {
            let destination = (target.to_socket_address())
                .filter(|address| address.is_ipv4() && address.ip().is_loopback())
                .with_context(|| format!("the target {target} has no IPv4 loopback address"))?;
            for (index, offset) in (0..socket_count).zip((0..options.address_count).cycle()) {
                let sender = Sender {
                    kind: options.kind,
                    source: (Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + offset), 0).into(),
                    destination,
                    target: target.clone(),
                    genesis_hash: chain.consensus().genesis().hash,
                    ids: ids.clone(),
                };
                runtime.spawn(sender.run_sender(RAMP_DURATION.mul_f64(index as f64 / socket_count as f64)));
            }
        }
        Ok(Self { _runtime: runtime })
    }
}

impl Sender {
    async fn run_sender(self, start_delay: Duration) {
        sleep(start_delay).await;
        loop {
            let retry_time = tokio::time::Instant::now() + RETRY_DELAY;
            let result = match self.kind.is_datagram() {
                true => self.send_datagrams().await,
                false => self.use_connection().await,
            };
            if result.is_err() {
                tokio::time::sleep_until(retry_time).await;
            }
        }
    }

    /// Gets a cookie, and sends requests without reading their replies.
    async fn send_datagrams(&self) -> anyhow::Result<()> {
        let (socket, mut reply) = (UdpSocket::bind(self.source).await?, vec![0; MAXIMUM_DATAGRAM_SIZE]);
        socket.connect(self.destination).await?;
        let nonce = rand::random();
        socket
            .send(&DatagramRequest::Claim { tag: Default::default(), nonce, stripe: None }.encode())
            .await?;
        let length = timeout(10 * RETRY_DELAY, socket.recv(&mut reply)).await??;
        let Some(DatagramReply::Claim { signed, cookie, .. }) = DatagramReply::decode(&reply[..length])
        else {
            bail!("expected a claim")
        };
        let verify_claim =
            |signing_key| signed.verify(&self.genesis_hash, &self.target.key, &signing_key, &nonce);
        let (claim, _) = self.target.signing_key.and_then(verify_claim).context("expected a signed claim")?;
        let start_time = Instant::now();
        while start_time.elapsed() < COOKIE_RENEWAL_INTERVAL {
            for _ in 0..16 {
                socket.send(&self.kind.draw_datagram(&claim, &self.ids, cookie).encode()).await?;
            }
            yield_now().await;
        }
        Ok(())
    }

    /// Sends requests and reads their responses until the node closes the connection.
    async fn use_connection(&self) -> anyhow::Result<()> {
        let Self { kind, genesis_hash, target, .. } = self;
        let stream = connect_from(self.source, self.destination).await?;
        let is_join = *kind == FloodKind::JoinPeerNetwork;
        let first_request = encode(if is_join { &Request::JoinPeerNetwork } else { &Request::Claim });
        let (limit, counter) = (MAXIMUM_MESSAGE_BYTES, ByteCounter::default());
        let (mut connection, response) =
            transport::connect(stream, genesis_hash, &target.key, &first_request, limit, counter).await?;
        let claim = match decode(&response) {
            _ if *kind == FloodKind::Handshake => return Ok(()),
            Ok(Response::Claim(claim)) => claim,
            _ => loop {
                connection.reader.read_message(limit).await?;
            },
        };
        let draw_request = || encode(&kind.draw_request(&claim, &self.ids));
        let attachment = kind.create_attachment();
        if attachment.is_some() || *kind == FloodKind::UnknownTip {
            loop {
                let messages = Vec::from_iter([draw_request()].into_iter().chain(attachment.clone()));
                connection.writer.write_messages(&messages).await?;
                connection.reader.read_message(limit).await?;
            }
        }
        let batch_length =
            (MAXIMUM_REQUEST_BYTES / (draw_request().len() * 9 / 8 + 4)).clamp(1, MAXIMUM_BATCH_LENGTH);
        let draw_batch = |_| {
            encode(&Request::Batch {
                tip: None,
                requests: (0..batch_length).map(|_| draw_request()).collect(),
            })
        };
        // A request has at least one response, so the node always has further requests to answer.
        for batch_count in std::iter::once(PIPELINED_BATCH_COUNT).chain(std::iter::repeat(1)) {
            connection.writer.write_messages(&Vec::from_iter((0..batch_count).map(draw_batch))).await?;
            for _ in 0..batch_length {
                connection.reader.read_message(limit).await?;
            }
        }
        Ok(())
    }
}

/// Connects from `source`. The close is a reset, which frees the port at once.
pub async fn connect_from(source: SocketAddr, destination: SocketAddr) -> io::Result<tokio::net::TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    socket.bind(source)?;
    socket.connect(destination).await
}
