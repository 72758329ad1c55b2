//! A proof server and an HTTP API on a stored chain, without a peer network.

use std::{
    collections::BTreeSet,
    fs::OpenOptions,
    io::Write,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_chain::{ChainState, ChainView, Consensus, MemoryChain, Parameters, Transaction, payload};
use superblock_net::{
    dial::connect_tcp,
    transport::{self, ByteCounter, Connection, TransportError},
};
use superblock_node::{
    NodeHandle, NodeInbox, StorePublisher, http,
    server::{self, ServerLimits, ServerMetrics, ServerSockets, bind_listener},
};
use superblock_proof::Prover;
use superblock_store::{Block, Limits, Store};
use superblock_wire::{
    KeyPair, PeerAddress, Request, Response, decode, encode, message::MAXIMUM_MESSAGE_BYTES,
};
use tempfile::TempDir;
use tokio::{net::TcpStream, task::JoinSet};

pub const BLOCK_COUNT: u64 = 3000;
/// HTML metacharacters, which the status page must show as text.
pub const NETWORK_NAME: &str = "<b>test</b> & co";
pub const FULL_PROOF_REQUEST: Request =
    Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: u16::MAX };
pub const FREE_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub consensus: Consensus,
    pub node: NodeHandle,
    pub inbox: NodeInbox,
    pub metrics: ServerMetrics,
    pub address: PeerAddress,
    pub http_address: SocketAddr,
    pub data_directory: TempDir,
    pub publisher: StorePublisher,
    _tasks: JoinSet<()>,
}

/// Returns the only transaction of the block at `height` on the branch with `branch_id`.
pub fn create_transaction(branch_id: u8, height: u64) -> Transaction {
    Transaction(format!("{branch_id} {height}").into_bytes())
}

fn commit_branch(store: &Store, branch_id: u8, fork_height: u64, tip_height: u64) {
    let mut state = ChainState::load(&*store.view(), fork_height).unwrap();
    let blocks = (fork_height + 1..=tip_height).map(|height| {
        let transactions = vec![create_transaction(branch_id, height)];
        let timestamp = state.tip().header.timestamp + 60;
        Block { connected: state.mine_block(timestamp, payload::compute_root(&transactions)), transactions }
    });
    store.commit(fork_height, blocks).unwrap();
}

impl Fixture {
    pub fn start(limits: ServerLimits) -> Self {
        Self::start_with_sockets(limits, ServerSockets::bind(FREE_ADDRESS).unwrap())
    }

    pub fn start_with_sockets(limits: ServerLimits, sockets: ServerSockets) -> Self {
        let consensus =
            Consensus::new(Parameters { name: NETWORK_NAME.into(), ..Parameters::default() }).unwrap();
        let data_directory = tempfile::tempdir().unwrap();
        let store_limits = Limits { tail_byte_count: 64 << 10, ..Limits::default() };
        let store = Store::open_with_limits(&data_directory, &consensus, store_limits).unwrap();
        commit_branch(&store, 0, 0, BLOCK_COUNT);
        let (publisher, inbox) = StorePublisher::new(store, true).unwrap();
        let node = publisher.handle().clone();
        let http_listener = bind_listener(FREE_ADDRESS).unwrap();
        let (key_pair, metrics) = (KeyPair::generate(), ServerMetrics::default());
        let address = PeerAddress::from_key_pair(&key_pair, sockets.address());
        let http_address = http_listener.local_addr().unwrap();
        let mut tasks = JoinSet::new();
        tasks.spawn(server::start(sockets, key_pair, node.clone(), metrics.clone(), limits).unwrap());
        tasks.spawn(http::run(http_listener, node.clone(), metrics.clone()));
        Self {
            consensus,
            node,
            inbox,
            metrics,
            address,
            http_address,
            data_directory,
            publisher,
            _tasks: tasks,
        }
    }

    /// Replaces the last `depth` blocks with `depth + 1` others.
    pub fn publish_reorg(&self, branch_id: u8, depth: u64) {
        let tip_height = self.publisher.store().view().tip_height();
        commit_branch(self.publisher.store(), branch_id, tip_height - depth, tip_height + 1);
        self.publisher.publish_chain(true).unwrap();
    }

    /// Returns the prover of the current chain's block `depth` below the tip, built by another route
    /// than the server's.
    pub fn build_ancestor_prover(&self, depth: u64) -> Prover {
        let view = self.publisher.store().view();
        let height = view.tip_height() - depth;
        Prover::new(Arc::new(MemoryChain::fork(view, height).unwrap())).unwrap()
    }

    /// Overwrites the start of the segment file with `index`.
    pub fn corrupt_segment(&self, index: usize) {
        let paths = self.data_directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        let segments: BTreeSet<_> =
            paths.filter(|path| path.extension().is_some_and(|name| name == "segment")).collect();
        let segment = segments.iter().nth(index).unwrap();
        let mut permissions = segment.metadata().unwrap().permissions();
        #[expect(clippy::permissions_set_readonly_false, reason = "the directory is private")]
        permissions.set_readonly(false);
        std::fs::set_permissions(segment, permissions).unwrap();
        OpenOptions::new().write(true).open(segment).unwrap().write_all(&[0; 4096]).unwrap();
    }

    pub async fn connect_tcp(&self) -> TcpStream {
        connect_tcp(&self.address).await.unwrap()
    }

    /// Returns the connection and the first response to `first_request`.
    pub async fn send_first_request(
        &self,
        stream: TcpStream,
        first_request: &[u8],
    ) -> Result<(Connection, Vec<u8>), TransportError> {
        let (genesis_hash, counter) = (self.consensus.genesis().hash, ByteCounter::default());
        transport::connect(
            stream,
            &genesis_hash,
            &self.address.key,
            first_request,
            MAXIMUM_MESSAGE_BYTES,
            counter,
        )
        .await
    }

    pub async fn connect(&self, first_request: &Request) -> Result<(Connection, Vec<u8>), TransportError> {
        self.send_first_request(self.connect_tcp().await, &encode(first_request)).await
    }

    /// Opens a connection and checks that it announces the current tip.
    pub async fn connect_with_claim(&self) -> Connection {
        let (connection, message) = self.connect(&Request::Claim).await.unwrap();
        let Response::Claim(claim) = decode(&message).unwrap() else { panic!("expected a claim") };
        assert_eq!(claim.tip, *self.node.load_snapshot().prover().sealed_tip());
        connection
    }

    pub async fn send_http(
        &self,
        request: ureq::http::request::Builder,
        body: Vec<u8>,
    ) -> ureq::http::Response<Vec<u8>> {
        let url = format!("http://{}{}", self.http_address, request.uri_ref().unwrap());
        let request = request.uri(url).body(body).unwrap();
        let send_request = move || {
            let (parts, mut body) = create_http_agent().run(request).unwrap().into_parts();
            ureq::http::Response::from_parts(parts, body.read_to_vec().unwrap())
        };
        tokio::task::spawn_blocking(send_request).await.unwrap()
    }

    pub async fn get_http(&self, path: &str) -> ureq::http::Response<Vec<u8>> {
        self.send_http(ureq::http::Request::get(path), Vec::new()).await
    }

    /// Returns the value of the series with `name`, labels included.
    pub async fn read_metric(&self, name: &str) -> f64 {
        let text = String::from_utf8(self.get_http("/metrics").await.into_body()).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("metric {name} is missing from {text}")).parse().unwrap()
    }

    /// Returns the counter `superblock_{name}_total`.
    pub async fn read_counter(&self, name: &str) -> u64 {
        self.read_metric(&format!("superblock_{name}_total")).await as u64
    }

    pub async fn count_refusals(&self, reason: &str) -> u64 {
        self.read_metric(&format!("superblock_refused_connections_total{{reason=\"{reason}\"}}")).await as u64
    }

    pub async fn wait_for_refusals(&self, reason: &str, expected_count: u64) {
        wait_until(async || self.count_refusals(reason).await >= expected_count).await;
    }
}

pub fn create_http_agent() -> ureq::Agent {
    ureq::Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None)
        .timeout_global(Some(TIMEOUT))
        .build()
        .into()
}

/// Returns the default limits without the queue timeouts, which a loaded test machine could reach.
pub fn create_limits() -> ServerLimits {
    ServerLimits {
        handshake_queue_timeout: TIMEOUT,
        read_queue_timeout: TIMEOUT,
        datagram_queue_timeout: TIMEOUT,
        ..ServerLimits::default()
    }
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition was false for {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Sends `request` and reads `response_count` messages.
pub async fn exchange_messages(
    connection: &mut Connection,
    request: &Request,
    response_count: usize,
) -> Result<Vec<Vec<u8>>, TransportError> {
    connection.writer.write_message(&encode(request)).await?;
    read_messages(connection, response_count).await
}

pub async fn read_messages(
    connection: &mut Connection,
    count: usize,
) -> Result<Vec<Vec<u8>>, TransportError> {
    let mut messages = Vec::new();
    for _ in 0..count {
        messages.push(connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await?);
    }
    Ok(messages)
}

pub async fn forward_connections(listener: &tokio::net::TcpListener, address: SocketAddr) {
    while let Ok((mut stream, _)) = listener.accept().await {
        let mut upstream = TcpStream::connect(address).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
    }
}
