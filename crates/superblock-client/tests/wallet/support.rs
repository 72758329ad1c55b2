//! A network of mock peers behind in-memory streams and datagrams, on the runtime's virtual clock.

use std::{
    fs, io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicI64, AtomicU64, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters, Transaction};
use superblock_client::{
    Client, ClientError, ClientOptions, Clock, DatagramSocket, Dialer, Environment, NetworkFile, PeerAddress,
    SendOptions, SendReport, Stream, SyncOptions, VerifiedTip,
};
use superblock_proof::Prover;
use superblock_wire::{Request, datagram::DatagramRequest};
use tokio::{sync::mpsc, time::Instant};

pub use crate::mock_peer::*;

pub const TIMEOUT: Duration = Duration::from_secs(45);
pub const TIP_HEIGHT: u64 = 3000;
pub const SUFFIX_LENGTH: u64 = 24;
/// Builds the options with datagrams, which are the default, and those without.
pub const TRANSPORTS: [fn(&TestNetwork) -> ClientOptions; 2] =
    [TestNetwork::build_options, TestNetwork::build_tcp_options];
const GENESIS_TIMESTAMP: u64 = 1_500_000_000;

/// Every parameter is explicit, because the state fixture belongs to this network.
pub fn build_consensus(name: &str) -> Consensus {
    let parameters = Parameters {
        name: name.to_owned(),
        genesis_timestamp: GENESIS_TIMESTAMP,
        block_interval: 60,
        half_life: 288,
        initial_difficulty: 16,
        minimum_difficulty: 2,
        m: 15,
        k: SUFFIX_LENGTH as u32,
    };
    Consensus::new(parameters).unwrap()
}

/// Returns the transaction of the block at `height` on `branch`.
pub fn build_transaction(branch: &str, height: u64) -> Transaction {
    Transaction(format!("{branch} {height}").into_bytes())
}

pub fn extend_chain(chain: &mut MemoryChain, branch: &str, tip_height: u64) {
    for height in chain.tip_height() + 1..=tip_height {
        chain.mine_block(GENESIS_TIMESTAMP + 60 * height, vec![build_transaction(branch, height)]);
    }
}

/// Returns the main chain up to `fork_height`, then `branch` up to `tip_height`.
pub fn build_branch(branch: &str, fork_height: u64, tip_height: u64) -> MemoryChain {
    static MAIN_CHAIN: LazyLock<Arc<MemoryChain>> = LazyLock::new(|| {
        let mut chain = MemoryChain::new(build_consensus("test"));
        extend_chain(&mut chain, "main", TIP_HEIGHT + 1000);
        Arc::new(chain)
    });
    let mut chain = MemoryChain::fork(MAIN_CHAIN.clone(), fork_height).unwrap();
    extend_chain(&mut chain, branch, tip_height);
    chain
}

/// Returns two forks at [`TIP_HEIGHT`]: 20 blocks of the branch "easy", and 17 of "hard" that have more work.
pub fn build_longer_and_heavier_chains() -> [MemoryChain; 2] {
    let [mut easy_chain, mut hard_chain] = [(); 2].map(|()| build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    let fork_time = easy_chain.read_tip().unwrap().header.timestamp;
    for offset in 1..=20 {
        easy_chain.mine_block(fork_time + 30_000 + offset, vec![build_transaction("easy", offset)]);
    }
    extend_chain(&mut hard_chain, "hard", TIP_HEIGHT + 17);
    [easy_chain, hard_chain]
}

pub fn build_prover(chain: MemoryChain) -> Arc<Prover> {
    Arc::new(Prover::new(Arc::new(chain)).unwrap())
}

pub fn build_main_prover(tip_height: u64) -> Arc<Prover> {
    build_prover(build_branch("main", tip_height, tip_height))
}

pub struct TestClock {
    start: Instant,
    /// Time that the runtime's timers do not see, as on a suspended phone.
    suspended_seconds: AtomicU64,
    pub offset_seconds: AtomicI64,
}

impl TestClock {
    pub fn suspend_for(&self, seconds: u64) {
        self.suspended_seconds.fetch_add(seconds, Ordering::Relaxed);
    }
}

impl Clock for TestClock {
    fn get_elapsed_time(&self) -> Duration {
        self.start.elapsed() + Duration::from_secs(self.suspended_seconds.load(Ordering::Relaxed))
    }

    fn get_unix_time(&self) -> u64 {
        (GENESIS_TIMESTAMP + 60 * TIP_HEIGHT + self.get_elapsed_time().as_secs())
            .saturating_add_signed(self.offset_seconds.load(Ordering::Relaxed))
    }
}

pub struct TestNetwork {
    pub peers: Vec<Arc<MockPeer>>,
    pub network_file: NetworkFile,
    pub clock: Arc<TestClock>,
    pub directory: tempfile::TempDir,
    pub sync_options: SyncOptions,
}

impl TestNetwork {
    /// Returns honest peers whose tip is the main chain's block at [`TIP_HEIGHT`].
    pub fn new(peer_count: u8) -> Self {
        let prover = build_main_prover(TIP_HEIGHT);
        let peers: Vec<_> = (0..peer_count).map(|index| Arc::new(MockPeer::new(index, &prover))).collect();
        link_relays(&peers);
        let build_address = |(peer, port): (&Arc<MockPeer>, u16)| {
            PeerAddress::from_key_pair(&peer.key_pair, ([127, 0, 0, 1], port).into())
        };
        let addresses = peers.iter().zip(1..).map(build_address).collect();
        let clock =
            TestClock { start: Instant::now(), suspended_seconds: 0.into(), offset_seconds: 0.into() };
        Self {
            peers,
            network_file: NetworkFile { peers: addresses, ..NetworkFile::new(build_consensus("test")) },
            clock: Arc::new(clock),
            sync_options: SyncOptions::default(),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    /// Lists another machine with the key of the peer at `index`.
    pub fn add_replica(&mut self, index: u8) {
        let peer = Arc::new(MockPeer::new(index, &build_main_prover(TIP_HEIGHT)));
        let address = ([127, 0, 0, 1], self.peers.len() as u16 + 1).into();
        self.network_file.peers.push(PeerAddress::from_key_pair(&peer.key_pair, address));
        self.peers.push(peer);
        link_relays(&self.peers);
    }

    /// Lists `count` monitors. They follow the peers in `self.peers`.
    pub fn with_monitors(mut self, count: u8) -> Self {
        let first_index = self.peers.len();
        for index in first_index as u8..first_index as u8 + count {
            let monitor = Arc::new(MockPeer::new(index, &build_main_prover(TIP_HEIGHT)));
            let address =
                PeerAddress::from_key_pair(&monitor.key_pair, ([127, 0, 0, 1], u16::from(index) + 1).into());
            self.network_file.roles.monitors.push(address);
            self.peers.push(monitor);
        }
        let monitors = Vec::from_iter(self.peers[first_index..].iter().map(Arc::downgrade));
        self.peers.iter().for_each(|peer| peer.monitors.lock().unwrap().clone_from(&monitors));
        self
    }

    pub fn get_monitors(&self) -> &[Arc<MockPeer>] {
        &self.peers[self.peers.len() - self.network_file.roles.monitors.len()..]
    }

    /// Makes every peer omit every claim that it is asked to relay.
    pub fn disable_relays(&self) {
        self.peers.iter().for_each(|peer| peer.relay_targets.lock().unwrap().clear());
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        self.peers.iter().for_each(|peer| *peer.round_trip.lock().unwrap() = round_trip);
    }

    pub fn count_requests(&self, is_counted: impl Fn(&Request) -> bool) -> usize {
        let count = |peer: &Arc<MockPeer>| {
            peer.requests.lock().unwrap().iter().filter(|request| is_counted(request)).count()
        };
        self.peers.iter().map(count).sum()
    }

    pub fn set_prover(&self, prover: &Arc<Prover>) {
        self.peers.iter().for_each(|peer| peer.set_prover(prover));
    }

    pub fn set_behavior(&self, behavior: impl Fn(&Request) -> Reaction + Clone + Send + Sync + 'static) {
        self.peers.iter().for_each(|peer| peer.set_behavior(behavior.clone()));
    }

    pub fn list_datagrams(&self) -> Vec<DatagramRequest> {
        self.peers.iter().flat_map(|peer| peer.datagrams.lock().unwrap().clone()).collect()
    }

    pub fn count_connections(&self) -> u64 {
        self.peers.iter().map(|peer| peer.connection_count.load(Ordering::Relaxed)).sum()
    }

    pub fn count_open_connections(&self) -> u64 {
        self.peers.iter().map(|peer| peer.open_connection_count.load(Ordering::Relaxed)).sum()
    }

    /// Returns the network with a `supporter_count` of 12 for its clients.
    pub fn with_quorum(mut self) -> Self {
        self.sync_options.supporter_count = SyncOptions::MINIMUM_SUPPORTER_COUNT;
        self
    }

    /// Returns a network with default settings, and one with a quorum.
    pub fn create_twins(create: impl Fn() -> Self) -> [Self; 2] {
        [create(), create().with_quorum()]
    }

    /// Asserts that syncs with default settings adopt the main chain, or refuse and name only peers among the first
    /// `staller_count`. They use no state file.
    pub async fn assert_default_syncs_are_safe(&self, staller_count: usize) {
        let options = ClientOptions { sync: SyncOptions::default(), ..self.build_options() };
        let client = Client::new(self.network_file.clone(), None, options).unwrap();
        for _ in 0..10 {
            let report = client.sync(TIMEOUT).await.unwrap();
            let stallers = &self.network_file.peers[..staller_count];
            let is_expected = match &report.result {
                Ok(verified) => verified.tip == build_main_prover(TIP_HEIGHT).tip(),
                Err(reason) => reason.get_code() == "silent_higher_claim" && !report.stalled_peers.is_empty(),
            };
            assert!(
                is_expected && report.stalled_peers.iter().all(|peer| stallers.contains(peer)),
                "{report:?}"
            );
        }
    }

    pub fn get_state_path(&self) -> PathBuf {
        self.directory.path().join("wallet.state")
    }

    /// Makes each write of the state fail before it replaces the file, or lets writes succeed again.
    pub fn set_state_writable(&self, is_writable: bool) {
        let path = self.get_state_path().with_added_extension("tmp");
        if is_writable { fs::remove_dir(path) } else { fs::create_dir(path) }.unwrap();
    }

    /// Returns options whose streams and datagrams reach the peers without a socket.
    pub fn build_options(&self) -> ClientOptions {
        let peers = self.peers.clone();
        let mut options = self.build_tcp_options();
        options.environment.datagram_socket = Some(Arc::new(move || {
            let (sender, receiver) = mpsc::unbounded_channel();
            Box::new(MemorySocket { peers: peers.clone(), sender, receiver })
        }));
        options
    }

    /// Returns options with only a dialer, so that the client sends no datagram.
    pub fn build_tcp_options(&self) -> ClientOptions {
        let peers = self.peers.clone();
        let dialer: Dialer = Arc::new(move |address| {
            let (peer, (stream, peer_stream)) = (find_peer(&peers, address), tokio::io::duplex(1 << 16));
            Box::pin(async move {
                peer.wait_for_round_trip().await;
                tokio::spawn(peer.serve_stream(peer_stream));
                Ok(Box::new(stream) as Box<dyn Stream>)
            })
        });
        let environment =
            Environment { clock: self.clock.clone(), dialer: Some(dialer), ..Environment::default() };
        ClientOptions { environment, sync: self.sync_options.clone(), ..ClientOptions::default() }
    }

    pub fn open_with_options(&self, options: ClientOptions) -> Client {
        Client::new(self.network_file.clone(), Some(&self.get_state_path()), options).unwrap()
    }

    pub fn open_client(&self) -> Client {
        self.open_with_options(self.build_options())
    }
}

fn link_relays(peers: &[Arc<MockPeer>]) {
    peers
        .iter()
        .for_each(|peer| *peer.relay_targets.lock().unwrap() = peers.iter().map(Arc::downgrade).collect());
}

/// A peer's port is its index plus one.
pub fn find_peer(peers: &[Arc<MockPeer>], address: &PeerAddress) -> Arc<MockPeer> {
    peers[usize::from(address.port) - 1].clone()
}

struct MemorySocket {
    peers: Vec<Arc<MockPeer>>,
    sender: mpsc::UnboundedSender<(SocketAddr, Vec<u8>)>,
    receiver: mpsc::UnboundedReceiver<(SocketAddr, Vec<u8>)>,
}

impl DatagramSocket for MemorySocket {
    fn send_datagram(&mut self, address: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        for datagram in superblock_wire::datagram::split_bundle(datagram) {
            let (peer, sender, datagram) =
                (find_peer(&self.peers, address), self.sender.clone(), datagram.to_vec());
            let source = address.to_socket_address().unwrap();
            tokio::spawn(async move {
                peer.answer_datagram(&datagram)
                    .await
                    .into_iter()
                    .try_for_each(|reply| sender.send((source, reply)))
            });
        }
        Ok(())
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.receiver.poll_recv(context).map(Option::unwrap)
    }
}

pub async fn send_first_attempt(
    client: &Client,
    bytes: &[u8],
    timeout: Duration,
) -> Result<SendReport, ClientError> {
    client.send_with_options(bytes, timeout, SendOptions { is_first_attempt: true }).await
}

pub async fn expect_verified(client: &Client) -> VerifiedTip {
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!((&report.state_recovery, &report.save_error), (&None, &None));
    report.result.unwrap()
}
