//! The wallet of an operating system.

use std::{fs, io, ops::Deref, path::Path, sync::Arc, time::Duration};

use futures_lite::future::block_on;
use superblock_chain::Consensus;
use superblock_client_core::{
    sync::{StoredChain, SyncOptions},
    wallet::{self, Wallet, WalletOptions},
};
use superblock_net::{
    StoredFile,
    dial::{Resolver, invalidate_lookups},
};
use superblock_wire::{FileError, NetworkFile, PeerAddress, TextFile};

use crate::{ClientError, Environment, ProgressListener, file_storage::FileStorage};

/// The result of [`Client::follow`].
pub type Follower<'a> = wallet::Follower<Environment>;

/// The optional settings of a [`Client`]. Fields are added over time, so end each literal with
/// `..ClientOptions::default()`.
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// If not empty, the only peers that are contacted.
    pub peers: Vec<PeerAddress>,
    /// The SOCKS5 proxy, the clock and the resolver.
    pub environment: Environment,
    /// The decision's settings. Each call's timeout replaces `deadline`.
    pub sync: SyncOptions,
    /// Receives progress events.
    pub on_progress: Option<ProgressListener>,
    /// Whether suspended time counts toward a call's timeout, as a background task needs. Otherwise a
    /// suspension restarts the timeout.
    pub is_timeout_strict: bool,
}

/// A light client for one network. Its calls are those of [`Wallet`].
///
/// It holds no connection, thread or lock between calls. Calls need a Tokio runtime and run one at
/// a time. To cancel a call, drop its future: that closes its connections, and a reorg that it
/// found is reported by the next call.
///
/// A result's reorg, stable sends and `state_recovery` stay in the state file until the next call, or until the client and
/// its followers are dropped. So a new client repeats them after a crash.
pub struct Client {
    wallet: Arc<Wallet<Environment>>,
    resolver: Resolver,
    storage: Option<Arc<FileStorage>>,
}

impl Deref for Client {
    type Target = Wallet<Environment>;

    fn deref(&self) -> &Self::Target {
        &self.wallet
    }
}

impl Client {
    /// Opens a client with default options. The state file is created by the first sync.
    pub fn open(network_path: impl AsRef<Path>, state_path: impl AsRef<Path>) -> Result<Self, ClientError> {
        Self::open_with_options(network_path.as_ref(), Some(state_path.as_ref()), ClientOptions::default())
    }

    /// Opens a client. Without `state_path`, the state stays in memory.
    pub fn open_with_options(
        network_path: &Path,
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let network = NetworkFile::load(network_path)?;
        if let Some(Ok(path)) = state_path.map(fs::canonicalize)
            && fs::canonicalize(network_path).is_ok_and(|network_path| network_path == path)
        {
            return Err(ClientError::StateIsNetworkFile { path });
        }
        Self::new(network, state_path, options)
    }

    /// Like [`Self::open_with_options`], for the contents of a network file, such as an app's asset.
    pub fn open_with_network_bytes(
        network_bytes: &[u8],
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let path = Path::new("the network bytes");
        let text = io::read_to_string(network_bytes)
            .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
        Self::new(NetworkFile::parse(&TextFile::new(path, text))?, state_path, options)
    }

    /// Like [`Self::open_with_options`], for a network file that is already parsed.
    pub fn new(
        network: NetworkFile,
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let ClientOptions { peers, environment, sync, on_progress, is_timeout_strict } = options;
        let (resolver, storage) =
            (environment.resolver.clone(), state_path.map(FileStorage::open).transpose()?);
        let options = WalletOptions { peers, sync, on_progress, is_timeout_strict };
        Ok(Self {
            wallet: Arc::new(Wallet::new(environment, network, storage.clone(), options)?),
            resolver,
            storage,
        })
    }

    /// Returns how long the oldest running operation on the state file has taken. It blocks a call, so only another
    /// thread can notice that.
    #[doc(hidden)]
    pub fn get_storage_wait(&self) -> Duration {
        self.storage.as_ref().map_or(Duration::ZERO, |storage| storage.timer.get_wait())
    }

    /// Restarts a running call on new connections and wakes a waiting follower. Call it when the
    /// device changes its network; otherwise the old connections fail only by timeout.
    pub fn notify_network_change(&self) {
        invalidate_lookups(&self.resolver);
        self.wallet.notify_network_change();
    }

    /// Returns a follower that looks for a new tip every `interval`. `timeout` limits each sync.
    pub fn follow(&self, interval: Duration, timeout: Duration) -> Follower<'static> {
        Follower::new(self.wallet.clone(), interval, timeout)
    }

    /// The same as [`Self::follow`], whose follower may outlive its client too.
    pub fn follow_shared(self: &Arc<Self>, interval: Duration, timeout: Duration) -> Follower<'static> {
        self.follow(interval, timeout)
    }
}

/// Stores `chain` at `path` as if a client had adopted and reported it, unless the file holds a heavier chain.
/// No later sync adopts less work, so `chain` must come from a trusted source.
pub fn import_chain(path: &Path, consensus: &Consensus, chain: StoredChain) -> Result<(), ClientError> {
    block_on(wallet::import_chain(FileStorage::open(path)?, consensus, chain))
}
