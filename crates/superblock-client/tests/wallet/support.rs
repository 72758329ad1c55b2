//! Mock peers behind in-memory streams, on the runtime's virtual clock.

use std::{
    path::PathBuf,
    sync::{
        Arc, LazyLock, Mutex,
        atomic::{AtomicI64, AtomicU64, Ordering},
    },
    time::Duration,
};

use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters, Transaction};
use superblock_client::{
    Client, ClientOptions, Clock, Environment, NetworkFile, PeerAddress, Stream, VerifiedTip,
};
use superblock_proof::Prover;
use superblock_wire::{
    KeyPair, Request, Response, build_responses, decode, encode,
    transport::{self, ByteCounter},
};
use tokio::time::{Instant, sleep};

pub const TIMEOUT: Duration = Duration::from_secs(45);
pub const TIP_HEIGHT: u64 = 3000;
pub const SUFFIX_LENGTH: u64 = 24;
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

pub fn build_prover(chain: MemoryChain) -> Arc<Prover> {
    Arc::new(Prover::new(Arc::new(chain)).unwrap())
}

pub fn build_main_prover(tip_height: u64) -> Arc<Prover> {
    build_prover(build_branch("main", tip_height, tip_height))
}

pub enum Reaction {
    Answer,
    AnswerAfter(Duration),
    Replace(Box<Response>),
    Ignore,
    Disconnect,
}

type Behavior = Arc<dyn Fn(&Request) -> Reaction + Send + Sync>;

pub struct MockPeer {
    key_pair: KeyPair,
    prover: Mutex<Arc<Prover>>,
    behavior: Mutex<Behavior>,
    pub connection_count: AtomicU64,
    pub open_connection_count: AtomicU64,
}

impl MockPeer {
    pub fn set_prover(&self, prover: &Arc<Prover>) {
        *self.prover.lock().unwrap() = prover.clone();
    }

    /// Affects only later connections.
    pub fn set_behavior(&self, behavior: impl Fn(&Request) -> Reaction + Send + Sync + 'static) {
        *self.behavior.lock().unwrap() = Arc::new(behavior);
    }

    pub async fn serve_stream(self: Arc<Self>, stream: impl Stream) {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.open_connection_count.fetch_add(1, Ordering::Relaxed);
        self.answer_requests(stream).await;
        self.open_connection_count.fetch_sub(1, Ordering::Relaxed);
    }

    async fn answer_requests(&self, mut stream: impl Stream) -> Option<()> {
        let (prover, behavior) = (self.prover.lock().unwrap().clone(), self.behavior.lock().unwrap().clone());
        let build_messages = async |request: Vec<u8>| -> Option<Vec<Vec<u8>>> {
            let request = decode(&request).unwrap();
            match behavior(&request) {
                Reaction::Answer => {}
                Reaction::AnswerAfter(delay) => sleep(delay).await,
                Reaction::Replace(response) => return Some(vec![encode(&response)]),
                Reaction::Ignore => return Some(Vec::new()),
                Reaction::Disconnect => return None,
            }
            Some(build_responses(&prover, true, &request).unwrap().iter().map(encode).collect())
        };
        let genesis_hash = prover.view().consensus().genesis().hash;
        let (incoming, request) =
            transport::accept(&mut stream, &genesis_hash, &self.key_pair, 4096, ByteCounter::default())
                .await
                .ok()?;
        let messages = build_messages(request).await?;
        if messages.is_empty() {
            drop(incoming);
            return tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok().map(drop);
        }
        let mut connection = incoming.respond(&messages).await.ok()?;
        loop {
            let messages = build_messages(connection.reader.read_message(4096).await.ok()?).await?;
            connection.writer.write_messages(&messages).await.ok()?;
        }
    }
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
}

impl TestNetwork {
    /// Returns honest peers whose tip is the main chain's block at [`TIP_HEIGHT`].
    pub fn new(peer_count: u8) -> Self {
        let prover = build_main_prover(TIP_HEIGHT);
        let build_peer = |index| MockPeer {
            key_pair: KeyPair::from_private_key([index; 32]),
            prover: Mutex::new(prover.clone()),
            behavior: Mutex::new(Arc::new(|_| Reaction::Answer)),
            connection_count: AtomicU64::new(0),
            open_connection_count: AtomicU64::new(0),
        };
        let peers: Vec<_> = (0..peer_count).map(build_peer).map(Arc::new).collect();
        let build_address = |(peer, port): (&Arc<MockPeer>, u16)| {
            PeerAddress::new(peer.key_pair.public_key(), ([127, 0, 0, 1], port).into())
        };
        let addresses = peers.iter().zip(1..).map(build_address).collect();
        let clock =
            TestClock { start: Instant::now(), suspended_seconds: 0.into(), offset_seconds: 0.into() };
        Self {
            peers,
            network_file: NetworkFile { peers: addresses, ..NetworkFile::new(build_consensus("test")) },
            clock: Arc::new(clock),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    pub fn set_prover(&self, prover: &Arc<Prover>) {
        self.peers.iter().for_each(|peer| peer.set_prover(prover));
    }

    pub fn set_behavior(&self, behavior: impl Fn(&Request) -> Reaction + Clone + Send + Sync + 'static) {
        self.peers.iter().for_each(|peer| peer.set_behavior(behavior.clone()));
    }

    pub fn count_open_connections(&self) -> u64 {
        self.peers.iter().map(|peer| peer.open_connection_count.load(Ordering::Relaxed)).sum()
    }

    pub fn get_state_path(&self) -> PathBuf {
        self.directory.path().join("wallet.state")
    }

    /// Returns options whose dialer opens no socket: port `n` is the peer at index `n - 1`.
    pub fn build_options(&self) -> ClientOptions {
        let peers = self.peers.clone();
        let dialer: superblock_client::Dialer = Arc::new(move |address| {
            let (stream, peer_stream) = tokio::io::duplex(1 << 16);
            tokio::spawn(peers[usize::from(address.port) - 1].clone().serve_stream(peer_stream));
            Box::pin(async { Ok(Box::new(stream) as Box<dyn Stream>) })
        });
        let environment =
            Environment { clock: self.clock.clone(), dialer: Some(dialer), ..Environment::default() };
        ClientOptions { environment, ..ClientOptions::default() }
    }

    pub fn open_with_options(&self, options: ClientOptions) -> Client {
        Client::new(self.network_file.clone(), Some(&self.get_state_path()), options).unwrap()
    }

    pub fn open_client(&self) -> Client {
        self.open_with_options(self.build_options())
    }
}

pub async fn expect_verified(client: &Client) -> VerifiedTip {
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!((&report.state_recovery, &report.save_error), (&None, &None));
    report.result.unwrap()
}
