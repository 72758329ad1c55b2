//! An in-memory transport for tests with paused time. A node's store, downloads and connection drivers are the real ones.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::{BlockReference, ChainView, Consensus, Hash, MemoryChain, Parameters, Transaction};
use superblock_net::transport::{self, ByteCounter};
use superblock_store::{DirectoryLock, Limits, Store};
use superblock_testkit::branch::read_blocks;
use superblock_wire::{KeyPair, NetworkFile, PeerAddress};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split},
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    NodeConfig,
    chain_service::ChainService,
    clock::read_system_time,
    peer::{
        LocalFeeds, Peer, PeerError,
        link::Link,
        protocol::{Announcement, Message, POOL_UPDATE_MARKER, PeerRequest, PeerResponse, SyncStatus},
        respond_from_chain,
    },
    readiness::ChainEvent,
    sync::{SyncContext, follow_peer, run_downloads},
};

const BLOCK_INTERVAL: u64 = 60;
const BUFFER_LENGTH: usize = 64 << 10;
pub const UNLIMITED_RATE: u64 = 10 << 30;

/// Returns the genesis block of a network whose chain is on schedule now with `block_count` blocks.
pub fn create_genesis(block_count: u64) -> MemoryChain {
    let genesis_timestamp = read_system_time().as_secs() - block_count * BLOCK_INTERVAL;
    MemoryChain::new(Consensus::new(Parameters { genesis_timestamp, ..Parameters::default() }).unwrap())
}

/// Returns `base` with `block_count` more blocks on schedule, each with `byte_count` bytes of transactions.
pub fn mine_blocks(base: &MemoryChain, block_count: u64, byte_count: usize) -> MemoryChain {
    let mut chain = base.clone();
    for _ in 0..block_count {
        let header = chain.state().tip().header;
        let bytes = Vec::from_iter(header.height.to_le_bytes().into_iter().cycle().take(byte_count));
        let transactions = bytes.chunks(16 << 10).map(|bytes| Transaction(bytes.to_vec()));
        chain.mine_block(header.timestamp + BLOCK_INTERVAL, transactions.collect());
    }
    chain
}

/// A bottleneck that connections share equally, in each direction.
pub struct MemoryLink {
    bytes_per_second: AtomicU64,
    /// When each direction has sent its queue.
    idle_times: [Mutex<Instant>; 2],
    received_byte_count: AtomicU64,
}

impl MemoryLink {
    pub fn new(bytes_per_second: u64) -> Arc<Self> {
        let idle_times = [(); 2].map(|()| Mutex::new(Instant::now()));
        Arc::new(Self {
            bytes_per_second: bytes_per_second.into(),
            idle_times,
            received_byte_count: AtomicU64::new(0),
        })
    }

    pub fn set_rate(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Returns the bytes that have crossed the link towards the node.
    pub fn count_received_bytes(&self) -> u64 {
        self.received_byte_count.load(Relaxed)
    }

    /// Returns when `byte_count` more bytes have crossed the link.
    fn queue_bytes(&self, byte_count: usize, is_to_node: bool) -> Instant {
        self.received_byte_count.fetch_add(byte_count as u64 * u64::from(is_to_node), Relaxed);
        let mut idle_time = self.idle_times[usize::from(is_to_node)].lock();
        let duration =
            Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second.load(Relaxed) as f64);
        *idle_time = Instant::now().max(*idle_time) + duration;
        *idle_time
    }
}

async fn forward_bytes(
    (mut reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    links: &[Arc<MemoryLink>],
    delay: Duration,
    is_to_node: bool,
) {
    // A timer has a resolution of 1 ms, so a packet of a fast link holds the bytes of 10 ms.
    let rate = links.iter().map(|link| link.bytes_per_second.load(Relaxed)).min().unwrap_or(UNLIMITED_RATE);
    let mut buffer = vec![0; (rate as usize / 100).clamp(500, BUFFER_LENGTH)];
    let (sender, mut packets) = mpsc::unbounded_channel();
    let send_packets = async move {
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let time = links.iter().map(|link| link.queue_bytes(length, is_to_node)).max();
            let time = time.unwrap_or_else(Instant::now);
            sender.send((time + delay, buffer[..length].to_vec())).ok();
            sleep_until(time - Duration::from_millis(2)).await;
        }
    };
    let deliver_packets = async {
        while let Some((time, bytes)) = packets.recv().await {
            sleep_until(time).await;
            writer.write_all(&bytes).await.ok();
        }
        writer.shutdown().await.ok();
    };
    tokio::join!(send_packets, deliver_packets);
}

/// Returns the node's and the peer's end of an encrypted connection across `links`.
pub async fn open_link(links: Vec<Arc<MemoryLink>>, round_trip: Duration) -> [Link<DuplexStream>; 2] {
    let [(node_stream, node_side), (peer_stream, peer_side)] = [(); 2].map(|()| duplex(BUFFER_LENGTH));
    tokio::spawn(async move {
        let ((node_reader, node_writer), (peer_reader, peer_writer)) = (split(node_side), split(peer_side));
        tokio::join!(
            forward_bytes((peer_reader, node_writer), &links, round_trip / 2, true),
            forward_bytes((node_reader, peer_writer), &links, round_trip / 2, false)
        )
    });
    let key_pair = KeyPair::generate();
    let key = key_pair.public_key();
    let (connected, accepted) = tokio::join!(
        transport::connect(node_stream, &Hash::ZERO, &key, &[], 0, ByteCounter::default()),
        async {
            let accept = transport::accept(peer_stream, &Hash::ZERO, &key_pair, 0, ByteCounter::default());
            accept.await?.0.respond(&[[]]).await
        }
    );
    [connected.unwrap().0.into(), accepted.unwrap().into()]
}

/// Replaces the truthful response to a request. After `None` the connection answers nothing more.
type ResponseFilter = dyn Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync;

/// The far end of connections. Its clones share the chain.
#[derive(Clone)]
pub struct MockPeer {
    pub state: watch::Sender<(Arc<MemoryChain>, Announcement)>,
    pub filter: Arc<ResponseFilter>,
    pub is_outbound: bool,
    /// Whether it sends the marker that 0.4.0 does not.
    pub has_marker: bool,
    pub round_trip: Duration,
    pub uplink: Arc<MemoryLink>,
}

impl MockPeer {
    /// Returns an honest, ready, outbound peer that is 100 ms away.
    pub fn new(chain: &MemoryChain) -> Self {
        let announcement = Announcement::read(chain, SyncStatus::Ready).unwrap();
        Self {
            state: watch::Sender::new((Arc::new(chain.clone()), announcement)),
            filter: Arc::new(|_, response| Some(response)),
            is_outbound: true,
            has_marker: false,
            round_trip: Duration::from_millis(100),
            uplink: MemoryLink::new(UNLIMITED_RATE),
        }
    }

    /// Serves and announces `chain`.
    pub fn replace_chain(&self, chain: &MemoryChain) {
        self.state.send_replace(Self::new(chain).state.borrow().clone());
    }

    async fn run_session(
        self,
        Link { mut reader, mut writer }: Link<DuplexStream>,
        mut states: watch::Receiver<(Arc<MemoryChain>, Announcement)>,
    ) -> Result<(), PeerError> {
        let (sender, mut responses) = mpsc::unbounded_channel();
        let read_messages = async {
            let mut is_answering = true;
            loop {
                if let Message::Request(request) = reader.read_message().await?
                    && is_answering
                {
                    let response = respond_from_chain(&*self.state.borrow().0, &request).unwrap();
                    is_answering =
                        (self.filter)(&request, response).map(|it| drop(sender.send(it))).is_some();
                }
            }
        };
        let write_messages = async {
            if self.has_marker {
                writer.write_message(&Message::PoolSequence(POOL_UPDATE_MARKER)).await?;
            }
            loop {
                let message = tokio::select! {
                    biased;
                    Ok(()) = states.changed() => Message::Announcement(states.borrow().1.clone()),
                    Some(response) = responses.recv() => Message::Response(response),
                    () = sleep(Duration::from_millis(2500)) => Message::PoolSequence(0),
                };
                writer.write_message(&message).await?;
            }
        };
        tokio::select! {
            result = read_messages => result,
            result = write_messages => result,
        }
    }
}

/// The part of a node that follows peers.
pub struct MemoryNode {
    pub context: Arc<SyncContext>,
    pub config: NodeConfig,
    pub events: mpsc::UnboundedReceiver<ChainEvent>,
    pub link: Arc<MemoryLink>,
    next_peer_id: AtomicU64,
    _directory: TempDir,
}

impl MemoryNode {
    /// Starts a node that stores `chain`, behind a link of `bytes_per_second`. `configure` runs before the store is opened.
    pub fn start(
        chain: &MemoryChain,
        bytes_per_second: u64,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Self {
        let (directory, consensus) = (TempDir::new().unwrap(), chain.consensus());
        let limits = Limits { tail_byte_count: 0, ..Limits::default() };
        let blocks = read_blocks(chain, 0).unwrap();
        Store::open_with_limits(&directory, consensus, limits).unwrap().commit(0, blocks).unwrap();
        let mut config = NodeConfig::new(NetworkFile::new(consensus.clone()), directory.path());
        configure(&mut config);
        let lock = DirectoryLock::acquire(directory.path()).unwrap();
        let store = Store::open_with_lock(lock.clone(), consensus).unwrap();
        let (service, _inbox) = ChainService::start(store, lock.to_directory(), mpsc::channel(1).0);
        let (event_sender, events) = mpsc::unbounded_channel();
        let context = Arc::new(SyncContext::new(service, &config, event_sender));
        tokio::spawn(run_downloads(context.clone()));
        let (link, next_peer_id) = (MemoryLink::new(bytes_per_second), AtomicU64::new(1));
        Self { context, config, events, link, next_peer_id, _directory: directory }
    }

    /// Opens a connection to `mock`, which takes one round trip. The node answers its requests with `Unavailable`.
    pub async fn connect(&self, mock: &MockPeer) -> Arc<Peer> {
        let [link, mock_link] =
            open_link(vec![self.link.clone(), mock.uplink.clone()], mock.round_trip).await;
        let id = self.next_peer_id.fetch_add(1, Relaxed);
        let socket_address = SocketAddr::from(([127, 0, 0, 1], id as u16));
        let address =
            mock.is_outbound.then(|| PeerAddress::from_key_pair(&KeyPair::generate(), socket_address));
        let (peer, driver) =
            Peer::new(id, socket_address, address, mock.state.borrow().1.clone(), mock.round_trip);
        tokio::spawn(mock.clone().run_session(mock_link, mock.state.subscribe()));
        let (context, followed_peer, timeout) =
            (self.context.clone(), peer.clone(), self.config.peers.timeout);
        let announcement = Announcement::from_genesis(&self.config.network.consensus);
        let feeds = LocalFeeds { announcement: watch::channel(announcement).1, node: None };
        context.chain.handle.insert_peer(peer.clone());
        tokio::spawn(async move {
            let run_connection = async {
                let error = driver.run(link, feeds, timeout, |_| async { PeerResponse::Unavailable }).await;
                context.chain.handle.record_disconnection(id, &error);
            };
            tokio::join!(run_connection, follow_peer(&context, &followed_peer));
        });
        peer
    }

    pub fn get_tip(&self) -> BlockReference {
        self.context.chain.handle.load_snapshot().tip()
    }

    /// Returns the time until the node has published the tip of `chain`.
    pub async fn wait_for_chain(&self, chain: &MemoryChain) -> Duration {
        let (start_time, hash) = (Instant::now(), chain.state().tip().hash);
        let snapshot = self.context.chain.handle.wait_for_snapshot(|snapshot| snapshot.tip().hash == hash);
        let result = timeout(Duration::from_secs(3600), snapshot).await;
        assert!(result.is_ok(), "after an hour the tip is {:?}", self.get_tip());
        start_time.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn full_block_takes_one_round_trip_and_its_transfer_time() {
    let genesis = create_genesis(1);
    let (mut node, mock) = (MemoryNode::start(&genesis, 128 << 10, |_| {}), MockPeer::new(&genesis));
    node.connect(&mock).await;
    let chain = mine_blocks(&genesis, 1, 256 << 10);
    mock.replace_chain(&chain);
    let duration = node.wait_for_chain(&chain).await;
    assert!((2150..2250).contains(&duration.as_millis()), "duration is {duration:?}");
    assert!(node.link.count_received_bytes() < 258 << 10);
    assert!(matches!(node.events.try_recv(), Ok(ChainEvent::HeadersValidated { .. })));
}
